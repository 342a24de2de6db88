//! Checks UNIQUE, foreign key and CHECK constraints on merged rows. The rows before the merge
//! satisfy them, so only changed rows can take part in a violation.

use anabranch_sql::{estimate_check_cost, find_check_violations};
use anabranch_table::{
    RowChange, Snapshot, TableId, TableSchema, Violation, diff_rows, find_bulk_violations,
    find_violations,
};
use parking_lot::Mutex;

use super::validate::visit_batches;
use crate::history::get_table;
use crate::memory::list_batches;
use crate::{Conflict, History, HistoryError, Result};

/// Returns the CHECK violations of `changes`, unless finding them may take longer than `history` allows.
fn evaluate_checks(
    history: &History,
    table: &TableSchema,
    changes: &[RowChange],
) -> Result<Vec<Violation>> {
    if let Some(max_cost) = history.max_check_cost
        && estimate_check_cost(table, changes)? > max_cost
    {
        return Err(HistoryError::ExpensiveCheck);
    }
    Ok(find_check_violations(table, changes)?)
}

/// Returns the violations that `changes`, already applied to `head`, take part in.
pub(super) fn find_change_conflicts(
    history: &History,
    head: &Snapshot,
    table_id: TableId,
    changes: &[RowChange],
) -> Result<Vec<Conflict>> {
    let table = get_table(&head.schema, table_id)?;
    let mut violations = find_violations(history.get_nodes(), head, table_id, changes)?;
    violations.extend(evaluate_checks(history, table, changes)?);
    let convert = |violation| Conflict::from_violation(head.schema.version, violation);
    Ok(violations.into_iter().map(convert).collect())
}

/// Returns the violations that the rows which differ between `before` and `head` take part in.
pub(super) fn find_difference_conflicts(
    history: &History,
    before: &Snapshot,
    head: &Snapshot,
    table_id: TableId,
    max_count: usize,
) -> Result<Vec<Conflict>> {
    let table = get_table(&head.schema, table_id)?;
    let (before, after) = (before.get_rows_tree(table_id), head.get_rows_tree(table_id));
    let context = history.get_context();
    let violations = Mutex::new(find_bulk_violations(context, head, table_id, &before, max_count)?);
    if !table.checks.is_empty() {
        let batches = list_batches(
            diff_rows(history.get_nodes(), table, &before, &after),
            RowChange::get_size,
        );
        let batches = batches.take_while(|_| violations.lock().len() < max_count);
        visit_batches(batches, |batch| -> Result<()> {
            let found = evaluate_checks(history, table, &batch?)?;
            violations.lock().extend(found);
            Ok(())
        })?;
    }
    let convert = |violation| Conflict::from_violation(head.schema.version, violation);
    let mut conflicts: Vec<_> = violations.into_inner().into_iter().map(convert).collect();
    conflicts.sort_by(|left, right| left.rows.cmp(&right.rows));
    Ok(conflicts)
}
