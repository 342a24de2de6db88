//! The rules on one key and its cells within one version.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_table::{ColumnId, DuplicateRule, MergeRule, Row, TableSchema};
use itertools::Itertools;

use super::target_history::{KeyHistory, TargetWrite};
use super::violation::{Rule, Violation, Witness};
use crate::merge::amended::AmendedWrite;
use crate::merge::cell::{ColumnReference, DecodedWrite};
use crate::merge::row::RowMerger;
use crate::stamp::find_heads;
use crate::{Conflict, ConflictKind, Result, WriteKind, WriteTarget};

/// What the guard has found in one row.
#[derive(Default)]
pub(in crate::merge) struct RowFindings {
    /// The conflict that leaves the key without a merged row.
    pub key_conflict: Option<Conflict>,
    /// The columns whose writes conflict, whatever their values.
    pub conflicting_columns: Vec<ColumnId>,
}

impl RowFindings {
    pub fn is_empty(&self) -> bool {
        self.key_conflict.is_none() && self.conflicting_columns.is_empty()
    }
}

/// Checks the writes to one key.
pub(in crate::merge) struct KeyCheck<'a> {
    pub(super) rows: &'a RowMerger<'a>,
    pub(super) table: &'a TableSchema,
    pub(super) key: WriteTarget,
    /// The base row and its digest.
    pub(super) base: Option<&'a (Row, [u8; 16])>,
    pub(super) history: &'a KeyHistory,
    /// The inserts, deletes, reinserts and key changes in effect, in position order.
    pub(super) key_writes: Vec<TargetWrite<'a>>,
    pub(super) retracted_key_writes: Vec<TargetWrite<'a>>,
    /// The keys from which the base row comes, once the older versions are checked.
    pub(super) older_histories: Vec<Arc<KeyHistory>>,
    /// Those of `key_writes` that remove a row, without some that a later one supersedes.
    pub(super) removals: Vec<TargetWrite<'a>>,
    /// The writes in effect whose authors have accepted whatever they had under the key.
    pub(super) resolving_writes: Vec<&'a DecodedWrite>,
    /// Two concurrent inserts that cannot join because both are computed: the columns that both have read.
    computed_columns: Option<Vec<ColumnId>>,
    /// The causes of the new violations of each rule.
    causes: BTreeMap<Rule, Vec<WriteTarget>>,
}

impl<'a> KeyCheck<'a> {
    /// `history` needs the writes that the author of a new write lacked or had with another status.
    pub fn new(
        rows: &'a RowMerger<'a>,
        table: &'a TableSchema,
        key: WriteTarget,
        base: Option<&'a (Row, [u8; 16])>,
        history: &'a KeyHistory,
    ) -> Self {
        let (key_writes, retracted_key_writes): (Vec<_>, Vec<_>) =
            history.list_key_writes().partition(TargetWrite::is_effective);
        let resolving_writes = history.writes.iter().filter(|write| {
            (write.write.kind.is_resolution() || write.write.kind.is_legacy())
                && history.split_write(write).any(|it| it.is_effective())
        });
        Self {
            removals: list_removals(&key_writes),
            resolving_writes: resolving_writes.collect(),
            computed_columns: None,
            causes: BTreeMap::new(),
            older_histories: Vec::new(),
            rows,
            table,
            key,
            base,
            history,
            key_writes,
            retracted_key_writes,
        }
    }

    /// Applies all rules. The writes before `first_new_position` agree with the older versions.
    pub fn run(mut self, first_new_position: u64) -> Result<RowFindings> {
        self.check_disputes()?;
        self.check_moves()?;
        self.check_newest_key_writes()?;
        self.check_cell_writes()?;
        self.check_resolving_increments()?;
        self.check_older_versions(first_new_position)?;
        let conflicting_columns = self.causes.keys().filter_map(|rule| match rule {
            Rule::Cell(column) => Some(*column),
            _ => None,
        });
        let conflicting_columns = conflicting_columns.collect();
        Ok(RowFindings { key_conflict: self.create_key_conflict(), conflicting_columns })
    }

    pub(super) fn report(&mut self, violation: Violation) -> Result<()> {
        if !self.is_accepted(&violation)? {
            self.causes.entry(violation.rule).or_default().extend(violation.causes);
        }
        Ok(())
    }

    /// Rule 6: each newest commit of a key or cell must have had its writes with their present status.
    fn check_disputes(&mut self) -> Result<()> {
        let history = self.history;
        for column in history.amended.iter().map(AmendedWrite::get_target_column).unique() {
            let rule = column.map_or(Rule::DisputedKey, Rule::Cell);
            for (write, head) in history.list_disputes(column, self.is_sum(column)) {
                let witnesses = [Witness::from_amended(write), Witness::from_commit(head)];
                self.report(Violation::new(rule, witnesses))?;
            }
        }
        Ok(())
    }

    /// Rule 2: the newest writes to the key are deletes, or equal inserts.
    fn check_newest_key_writes(&mut self) -> Result<()> {
        let newest = self.history.list_newest_key_writes();
        let Some((&first, others)) = newest.split_last() else { return Ok(()) };
        for &other in others {
            let pair = [first, other];
            if !self.are_compatible(first, other)? {
                let rule = match pair.iter().find(|it| it.write.is_key_change()) {
                    Some(_) => Rule::KeyChange,
                    None if first.write.is_delete() != other.write.is_delete() => Rule::Delete,
                    None => Rule::DifferentRows,
                };
                self.report(Violation::new(rule, pair.map(Witness::from)))?;
            }
        }
        let computed = newest.iter().copied().filter(|it| it.write.is_computed_insert);
        for (first, second) in computed.tuple_windows() {
            self.record_computed_inserts([first.write, second.write]);
            self.report(Violation::new(Rule::DifferentRows, [first.into(), second.into()]))?;
        }
        Ok(())
    }

    /// Notes for the conflict's description that both of the concurrent `inserts` are computed.
    pub(super) fn record_computed_inserts(&mut self, inserts: [&DecodedWrite; 2]) {
        let [first, second] = inserts.map(|it| &it.write.relative_columns);
        let columns = first.iter().copied().filter(|id| second.contains(id));
        self.computed_columns.get_or_insert_default().extend(columns);
    }

    /// Returns the indexes of the cells in which two computed inserts conflict: those without a merge rule
    /// that both have read or, if only the key is computed, all.
    fn list_computed_cells(&self) -> Vec<usize> {
        let (Some(read), columns) = (&self.computed_columns, &self.table.columns) else {
            return Vec::new();
        };
        let cells = (0..columns.len()).filter(|&it| !self.table.is_key_column(it)).collect_vec();
        let is_read = |&index: &usize| {
            columns[index].merge_rule.is_none() && read.contains(&columns[index].id)
        };
        let read_cells = cells.iter().copied().filter(is_read).collect_vec();
        if read_cells.is_empty() { cells } else { read_cells }
    }

    fn are_compatible(&self, first: TargetWrite, second: TargetWrite) -> Result<bool> {
        let is_equal = match (first.write.get_inserted_row(), second.write.get_inserted_row()) {
            (Some(_), Some(row)) => {
                self.can_join(second.write) && self.is_equal_insert(first.write, row)
            }
            (first_row, second_row) => first_row.is_none() && second_row.is_none(),
        };
        let has_same_predecessors = || {
            let mut writes = self.key_writes.iter().chain(&self.retracted_key_writes);
            writes.all(|write| {
                write.is_effective_for(first.get_stamp())
                    == write.is_effective_for(second.get_stamp())
                    || [first, second].iter().any(|it| it.get_stamp() == write.get_stamp())
// Deletes leave no row, unless a key change has taken one away.
|| (first.write.is_delete() && write.is_effective() && !write.write.is_key_change())
            })
        };
        Ok(is_equal
            && !first.write.is_key_change()
            && !second.write.is_key_change()
            && first.write.has_base_row() == second.write.has_base_row()
            && has_same_predecessors()
            && (first.write.is_delete() || self.have_same_parents([first.write, second.write])?))
    }

    /// Returns whether `insert` may become one row with an equal insert.
    pub(super) fn can_join(&self, insert: &DecodedWrite) -> bool {
        let is_content_unique = match &self.table.content_key {
            Some(key) => {
                key.on_duplicate != DuplicateRule::Keep && !insert.write.kind.is_resolution()
            }
            None => true,
        };
        // A reinsert may have copied the counters of the removed row, which would count twice.
        is_content_unique && !insert.is_key_change() && !insert.is_row_removal()
    }

    /// Returns whether `insert` may become one row with another insert, which has put `row` there.
    pub(super) fn is_equal_insert(&self, insert: &DecodedWrite, row: &Row) -> bool {
        let differs = |inserted| self.list_different_columns(inserted, row).next().is_some();
        self.can_join(insert) && !insert.get_inserted_row().is_none_or(differs)
    }

    /// Returns the indexes of the columns without a merge rule in which two rows differ.
    fn list_different_columns(&self, left: &Row, right: &Row) -> impl Iterator<Item = usize> {
        let columns = self.table.columns.iter().enumerate();
        columns.filter(|(i, it)| it.merge_rule.is_none() && left[*i] != right[*i]).map(|it| it.0)
    }

    /// Rules 3 and 4: an update is of the row that has the key, or those who removed its row had it.
    fn check_cell_writes(&mut self) -> Result<()> {
        let history = self.history;
        let has_key_writes = !self.key_writes.is_empty() || !self.retracted_key_writes.is_empty();
        for update in history.list_cell_writes().filter(|_| has_key_writes) {
            let (stamp, cell) = (update.get_stamp(), self.key.with_column(update.column));
            let removals = self.list_later_removals(update);
            self.check_removals_of(update, &cell, &removals)?;
            if !update.is_effective() {
                continue;
            }
            let retracted = self.retracted_key_writes.iter().copied();
            let discarded = retracted.filter(|it| it.is_effective_for(stamp));
            let discarded = discarded.map(|it| (Rule::DiscardedWrite, it));
            // An insert that meets edited content is another row, which needs its own content key.
            let is_content = self.is_content_column(update.column);
            let mut unseen = Vec::new();
            if removals.is_empty() && (is_content || !self.resolving_writes.is_empty()) {
                unseen = self.history.list_newest_key_writes();
            }
            unseen.retain(|it| !it.is_effective_for(stamp) && !it.get_stamp().includes(stamp));
            let (writes, WriteTarget { version, row, .. }) = (self.rows.get_writes(), &self.key);
            for write in std::mem::take(&mut unseen) {
                if !self.rows.has_seen_repetition(stamp, write.get_stamp(), (*version, row))? {
                    unseen.push(write);
                }
            }
            if !is_content
                && !unseen.is_empty()
                && !writes.has_replacing_insert(*version, row, |it| stamp.includes(it))?
            {
                unseen.clear();
            }
            for (rule, write) in discarded
                .chain(unseen.into_iter().map(|it| (Rule::DifferentRows, it)))
                .collect_vec()
            {
                let violation = Violation::new(rule, [update.into(), write.into()]);
                self.report(violation.with_causes([cell.clone()]))?;
            }
        }
        Ok(())
    }

    /// Rule 4: those who removed the row of `write`, which is to `target`, must together have had it
    /// exactly if it is in effect.
    pub(super) fn check_removals_of(
        &mut self,
        write: TargetWrite,
        target: &WriteTarget,
        removals: &[TargetWrite],
    ) -> Result<()> {
        let has_write = |removal: &&TargetWrite| write.is_effective_for(removal.get_stamp());
        let violating = match write.is_effective() {
            true if removals.iter().any(|it| has_write(&it)) => return Ok(()),
            true => removals.iter().collect_vec(),
            false => removals.iter().filter(has_write).collect(),
        };
        for &removal in violating {
            let rule = match removal.write.is_key_change() {
                _ if !write.is_effective() => Rule::DiscardedWrite,
                true => Rule::KeyChange,
                false => Rule::Delete,
            };
            let violation = Violation::new(rule, [write.into(), removal.into()]);
            self.report(violation.with_causes([target.clone()]))?;
        }
        Ok(())
    }

    /// Returns the removals of the row that `update` addresses, and of its successors under the key.
    pub(super) fn list_later_removals(&self, update: TargetWrite) -> Vec<TargetWrite<'a>> {
        let removals = self.removals.iter().copied();
        removals.filter(|removal| !removal.is_effective_for(update.get_stamp())).collect()
    }

    /// A resolving update of a `MERGE SUM` cell corrects the merged value, so two concurrent ones would
    /// correct it twice.
    fn check_resolving_increments(&mut self) -> Result<()> {
        let resolving =
            self.resolving_writes.iter().filter(|it| it.write.kind == WriteKind::Resolution);
        let writes = resolving.flat_map(|write| self.history.split_write(write));
        let increments = writes.filter(|it| self.is_sum(it.column) && it.is_effective());
        for (column, increments) in increments.into_group_map_by(|it| it.column) {
            let newest = find_heads(increments.iter(), |it| it.get_stamp());
            for (first, second) in newest.into_iter().copied().tuple_windows() {
                let rule = column.map_or(Rule::DisputedKey, Rule::Cell);
                self.report(Violation::new(rule, [first.into(), second.into()]))?;
            }
        }
        Ok(())
    }

    pub(super) fn is_sum(&self, column: Option<ColumnId>) -> bool {
        let column = column.and_then(|id| self.table.get_column(id));
        column.is_some_and(|column| column.merge_rule == Some(MergeRule::Sum))
    }

    pub(super) fn is_content_column(&self, column: Option<ColumnId>) -> bool {
        let pair = self.table.content_key.as_ref().zip(column);
        pair.is_some_and(|(key, column)| key.source_columns.contains(&column))
    }

    /// Returns whether the conflict of the key can end if one of its inserts gets another ordinal.
    fn is_content_collision(&self, newest: &[TargetWrite]) -> bool {
        let Some(content_key) = &self.table.content_key else { return false };
        let has_different_content = |index| {
            let at = ColumnReference { column: &self.table.columns[index], index };
            let written = self.history.writes.iter().filter_map(|it| it.get_written_value(at));
            !written.chain(self.base.map(|(row, _)| &row[index])).all_equal()
        };
        let is_plain_insert = |it: &TargetWrite| {
            it.write.get_inserted_row().is_some()
                && !it.write.is_row_removal()
                && !it.write.write.kind.is_resolution()
        };
        let mut indexes = self.table.get_column_indexes(&content_key.source_columns);
        newest.iter().any(is_plain_insert)
            && (content_key.on_duplicate == DuplicateRule::Keep
                || indexes.any(has_different_content))
    }

    fn create_key_conflict(&self) -> Option<Conflict> {
        let (&rule, causes) = self.causes.first_key_value()?;
        let newest = self.history.list_newest_key_writes();
        let inserted = newest.iter().filter_map(|it| it.write.get_inserted_row());
        let joined = self.base.filter(|_| newest.iter().any(|it| !it.write.has_base_row()));
        let pairs = inserted.chain(joined.map(|(row, _)| row)).tuple_windows();
        let indexes = pairs.flat_map(|(left, right)| self.list_different_columns(left, right));
        let mut indexes = indexes.sorted().dedup().collect_vec();
        let is_computed = indexes.is_empty() && self.computed_columns.is_some();
        if is_computed {
            indexes = self.list_computed_cells();
        }
        let columns = indexes.into_iter().map(|index| self.table.columns[index].name.clone());
        let columns = columns.filter(|_| rule == Rule::DifferentRows).collect_vec();
        let has_reinsert = newest.iter().any(|it| !it.write.is_delete());
        let (kind, reason) = match rule {
            Rule::Cell(_) => return None,
            Rule::DisputedKey => (ConflictKind::Existence, DISPUTED_KEY_REASON.into()),
            Rule::DifferentRows if !columns.is_empty() => {
                let names = columns.join(", ");
                let cause = if is_computed { " from what each side had read" } else { "" };
                (
                    ConflictKind::Cell,
                    format!("was inserted twice{cause}, with concurrent writes to {names}"),
                )
            }
            Rule::DifferentRows => (ConflictKind::Existence, DIFFERENT_ROWS_REASON.into()),
            Rule::KeyChange => (ConflictKind::Existence, KEY_CHANGE_REASON.into()),
            Rule::Delete if has_reinsert && newest.len() == 1 => {
                (ConflictKind::Existence, REINSERT_REASON.into())
            }
            Rule::Delete => (ConflictKind::Existence, DELETE_REASON.into()),
            Rule::DiscardedWrite => (ConflictKind::Existence, DISCARDED_WRITE_REASON.into()),
        };
        let is_collision = (rule == Rule::DifferentRows
            || (rule == Rule::Delete && newest.len() > 1))
            && self.is_content_collision(&newest);
        let kind = if is_collision { ConflictKind::KeyCollision } else { kind };
        let rows = vec![self.key.row.clone()];
        let conflict = self.rows.create_conflict(self.table, kind, rows, columns, &reason);
        let causes = [&self.key].into_iter().chain(causes).unique().cloned().collect();
        Some(Conflict { causes, ..conflict })
    }
}

/// Returns those of the effective `key_writes` that remove a row. A removal that a later one descends
/// from is omitted unless it is amended, because the later author had all that it had.
pub(super) fn list_removals<'a>(key_writes: &[TargetWrite<'a>]) -> Vec<TargetWrite<'a>> {
    let newest = find_heads(key_writes.iter(), |it| it.get_stamp());
    let is_newest =
        |write: &TargetWrite| newest.iter().any(|it| it.get_stamp() == write.get_stamp());
    // Release 0.1.0 has merged updates with a delete that an insert followed.
    let removals = key_writes.iter().copied();
    let removals =
        removals.filter(|it| it.write.is_row_removal() || (it.write.is_delete() && is_newest(it)));
    let (amended, plain): (Vec<_>, Vec<_>) = removals.partition(|it| it.amended.is_some());
    find_heads(plain.iter(), |it| it.get_stamp()).into_iter().copied().chain(amended).collect()
}

pub(in crate::merge) const DELETE_REASON: &str = "was deleted on one side and written on the other";
const DISPUTED_KEY_REASON: &str =
    "had an insert, a delete or a key change undone on one side, and kept on the other";
const DIFFERENT_ROWS_REASON: &str = "is not the same row on both sides";
const KEY_CHANGE_REASON: &str =
    "was given another primary key by one side, and written under this key by the other";
const REINSERT_REASON: &str =
    "was deleted and inserted again on one side, and updated on the other";
const DISCARDED_WRITE_REASON: &str =
    "was written or deleted on one side after a write that the other has undone";
