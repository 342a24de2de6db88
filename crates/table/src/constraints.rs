//! Violations of UNIQUE constraints and foreign keys.
//!
//! Checks run on a snapshot that already holds the changes, so their order does not matter. CHECK
//! constraints need SQL and are evaluated by a higher layer, which reports the same [`Violation`].

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use crate::key::format_values;
use crate::scan::list_positions;
use crate::schema::is_permutation;
use crate::{
    ColumnId, ForeignKey, Index, Key, Result, Row, RowChange, RowId, Snapshot, TableId,
    TableSchema, Value,
};

/// Bounds the memory and the messages of a violation, which may involve a whole table.
const MAX_VIOLATION_ROW_COUNT: usize = 10_000;
/// Once the violations of one check list this many rows, each further one lists only two.
const MAX_TOTAL_ROW_COUNT: usize = 250_000;

/// The kind of constraint that rows break. The variant order is part of the protocol: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViolationKind {
    /// Rows have equal cells in a primary key or a unique index.
    Unique,
    /// Rows refer to an absent parent.
    ForeignKey,
    /// A CHECK expression is false.
    Check,
    /// A NOT NULL column holds NULL.
    NotNull,
}

/// Rows that break one constraint. `Display` gives the message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The kind of constraint.
    pub kind: ViolationKind,
    /// The name of the constraint.
    pub constraint_name: String,
    /// The table that declares the constraint.
    pub table: TableId,
    /// The names of the constrained columns.
    pub columns: Vec<String>,
    /// The first 10,000 rows involved. For a foreign key: the referring rows, then the absent parent
    /// if its key is known.
    pub rows: Vec<RowId>,
    /// A description that names the table, the columns and the values.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

/// Returns the UNIQUE and foreign key violations that involve `changes` of `table`, as child or as
/// parent. `after` must already hold the changes.
pub fn find_violations(
    nodes: &NodeStore,
    after: &Snapshot,
    table: TableId,
    changes: &[RowChange],
) -> Result<Vec<Violation>> {
    let table = after.schema.require_table(table)?;
    let checker = Checker::new(nodes, after);
    let mut violations = Vec::new();
    for index in table.indexes.iter().filter(|index| index.is_unique) {
        let cells = list_changed_cells(table, &index.columns, changes, |change| &change.after);
        for values in cells.map(|(_, values)| values).collect::<BTreeSet<_>>() {
            violations.extend(checker.check_unique(table, index, &values)?);
        }
    }
    for foreign_key in &table.foreign_keys {
        let cells =
            list_changed_cells(table, &foreign_key.columns, changes, |change| &change.after);
        for values in cells.map(|(_, values)| values).collect::<BTreeSet<_>>() {
            violations.extend(checker.check_reference(table, foreign_key, &values, None)?);
        }
    }
    for (child, foreign_key) in after.schema.list_references_to(table.id) {
        let columns = &foreign_key.parent_columns;
        for (key, values) in list_changed_cells(table, columns, changes, |change| &change.before) {
            // A table that refers to itself can yield one violation from both sides.
            let violation = checker.check_reference(child, foreign_key, &values, Some(key))?;
            violations.extend(violation.filter(|violation| !violations.contains(violation)));
        }
    }
    Ok(violations)
}

/// Returns the cells in `columns` on one side of each change that affects them, unless one is NULL.
fn list_changed_cells<'a>(
    table: &'a TableSchema,
    columns: &'a [ColumnId],
    changes: &'a [RowChange],
    get_side: fn(&RowChange) -> &Option<Row>,
) -> impl Iterator<Item = (&'a Key, Vec<Value>)> {
    let affecting = changes.iter().filter(|change| change.affects_columns(table, columns));
    affecting.filter_map(move |change| {
        let cells = table.select_non_null_cells(columns, get_side(change).as_ref()?)?;
        Some((&change.key, cells.iter().map(|cell| cell.to_value()).collect()))
    })
}

/// Checks one constraint for one combination of values.
pub(crate) struct Checker<'a> {
    pub nodes: &'a NodeStore,
    pub snapshot: &'a Snapshot,
    /// The number of rows that the violations so far list.
    listed_row_count: AtomicUsize,
}

impl<'a> Checker<'a> {
    pub fn new(nodes: &'a NodeStore, snapshot: &'a Snapshot) -> Self {
        Self { nodes, snapshot, listed_row_count: AtomicUsize::new(0) }
    }

    /// Returns the most rows that the next violation lists. Two rows are enough to prove it.
    fn get_max_row_count(&self) -> usize {
        let listed_count = self.listed_row_count.load(Ordering::Relaxed);
        MAX_TOTAL_ROW_COUNT.saturating_sub(listed_count).clamp(2, MAX_VIOLATION_ROW_COUNT)
    }

    /// Checks that at most one row holds `values` in the columns of `index`.
    pub fn check_unique(
        &self,
        table: &TableSchema,
        index: &Index,
        values: &[Value],
    ) -> Result<Option<Violation>> {
        let max_row_count = self.get_max_row_count();
        let rows = self.find_rows(table, &index.columns, values, max_row_count)?;
        if rows.len() < 2 {
            return Ok(None);
        }
        self.listed_row_count.fetch_add(rows.len(), Ordering::Relaxed);
        let columns = table.get_column_names(&index.columns);
        let message = format!(
            "UNIQUE constraint failed: {}{} rows of {} have ({}) = ({})",
            if rows.len() == max_row_count { "at least " } else { "" },
            rows.len(),
            table.name,
            columns.join(", "),
            format_values(values)
        );
        let (kind, constraint_name) = (ViolationKind::Unique, index.name.clone());
        Ok(Some(Violation { kind, constraint_name, table: table.id, columns, rows, message }))
    }

    /// Checks that a parent holds `values`, or that no row of `child` refers to them.
    /// `former_parent` is the key of the row that held them before a change.
    pub fn check_reference(
        &self,
        child: &TableSchema,
        foreign_key: &ForeignKey,
        values: &[Value],
        former_parent: Option<&Key>,
    ) -> Result<Option<Violation>> {
        let parent = self.snapshot.schema.require_table(foreign_key.parent_table)?;
        if !self.find_rows(parent, &foreign_key.parent_columns, values, 1)?.is_empty() {
            return Ok(None);
        }
        let mut rows =
            self.find_rows(child, &foreign_key.columns, values, self.get_max_row_count())?;
        if rows.is_empty() {
            return Ok(None);
        }
        self.listed_row_count.fetch_add(rows.len(), Ordering::Relaxed);
        let columns = child.get_column_names(&foreign_key.columns);
        let message = format!(
            "FOREIGN KEY constraint failed: {} ({}) = ({}) has no matching row in {} ({})",
            child.name,
            columns.join(", "),
            format_values(values),
            parent.name,
            parent.get_column_names(&foreign_key.parent_columns).join(", ")
        );
        let parent_key = if is_permutation(&parent.primary_key, &foreign_key.parent_columns) {
            let positions = list_positions(&foreign_key.parent_columns, &parent.primary_key);
            Some(Key::from_values(positions.map(|position| &values[position])))
        } else {
            former_parent.cloned()
        };
        rows.extend(parent_key.map(|key| RowId { table: parent.id, key }));
        let (kind, constraint_name) = (ViolationKind::ForeignKey, foreign_key.name.clone());
        Ok(Some(Violation { kind, constraint_name, table: child.id, columns, rows, message }))
    }

    fn find_rows(
        &self,
        table: &TableSchema,
        columns: &[ColumnId],
        values: &[Value],
        limit: usize,
    ) -> Result<Vec<RowId>> {
        let keys = self.snapshot.find_keys(self.nodes, table, columns, values, limit)?;
        Ok(keys.into_iter().map(|key| RowId { table: table.id, key }).collect())
    }
}
