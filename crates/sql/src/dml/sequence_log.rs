//! Finds the inserts whose keys depend on a sequence that their own transaction advances, before or after them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, TableId, TableSchema};

use super::computed_keys::is_counter;
use super::plan::DmlPlan;
use crate::{ConflictPolicy, DmlVerb, ReadLog};

/// Stored data from which a statement can compute a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sequence {
    /// A column that an assignment advances.
    Counter(TableId, ColumnId),
    /// The rows of a table, which an insert advances.
    Rows(TableId),
}

/// The sequences that the statements of one transaction have used.
#[derive(Clone, Debug, Default)]
pub struct SequenceLog {
    advanced: BTreeSet<Sequence>,
    /// The marks that inserts get once a statement advances one of the sequences.
    pending_marks: BTreeMap<BTreeSet<Sequence>, ReadLog>,
}

impl SequenceLog {
    /// Records that `plan` has run, and that `marks` names the rows whose keys it has computed from sequences.
    /// Adds the marks of all inserts whose sequences have now been advanced to `reads`.
    pub(super) fn record_statement(
        &mut self,
        plan: &DmlPlan,
        marks: &ReadLog,
        reads: &mut ReadLog,
    ) {
        self.advanced.extend(list_advanced_sequences(plan));
        if !marks.is_empty() {
            self.pending_marks.entry(plan.keys.sequences.clone()).or_default().merge_reads(marks);
        }
        let is_advanced = |it: &BTreeSet<Sequence>, _: &mut _| !it.is_disjoint(&self.advanced);
        for (_, marks) in self.pending_marks.extract_if(.., is_advanced) {
            reads.merge_reads(&marks);
        }
    }
}

/// A statement advances a counter if it computes the new value from the old one. Any assignment advances a local
/// counter or one with a merge rule, because no conflict would show that two clones took the same value.
fn list_advanced_sequences(plan: &DmlPlan) -> impl Iterator<Item = Sequence> {
    let table: &TableSchema = &plan.table;
    let overwrites =
        plan.verb == DmlVerb::Update || plan.conflict_policy == ConflictPolicy::Replace;
    let updates = plan.upserts.iter().filter_map(|upsert| upsert.update.as_ref());
    let updates = updates.map(|update| (&update.assigned_columns, &update.reads));
    let assignments = overwrites.then_some((&plan.assigned_columns, &plan.reads)).into_iter();
    let counters = assignments.chain(updates).flat_map(move |(indexes, reads)| {
        indexes.iter().map(|&index| &table.columns[index]).filter(move |column| {
            is_counter(table, column.id)
                && (table.is_local
                    || column.merge_rule.is_some()
                    || reads.assignment.contains(&column.id))
        })
    });
    let rows = (plan.verb == DmlVerb::Insert).then_some(Sequence::Rows(table.id));
    counters.map(|column| Sequence::Counter(table.id, column.id)).chain(rows)
}
