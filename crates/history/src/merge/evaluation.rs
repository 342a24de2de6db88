//! Evaluates one row from the writes that concern it, and passes them to the guard.
//!
//! An incoming commit supersedes every write that it saw. So while a row's base is unchanged, only
//! the cells that incoming commits write are evaluated, against the writes that they did not see.
//! When an older version changes underneath a row, every write of the row's version is evaluated.
//! So it is when a write in the log changes its status, unless `rewound` has the row from before that write.
//! `update` and `rebased_row` reach the same results from fewer writes where they can.

use anabranch_table::{ColumnId, Key, MergeRule, Row, RowId, TableSchema, Value};
use itertools::Itertools;

use super::amended::{
    AmendedWrite, AmendmentReader, WriteStatus, list_amended_writes, remove_retracted,
};
use super::cell::{CellHeads, ColumnReference, DecodedWrite, Inherited};
use super::counter::{add_difference, add_increments, find_concurrent_counters, merge_counter};
use super::guard::{DELETE_REASON, KeyHistory, ReadExtent, RowFindings, find_least_prefix};
use super::inheritance::remove_updates_of_deleted_row;
use super::key_writes::KeyWrites;
use super::rebased_row::may_delete_older_row;
use super::recovery::{has_insert_over_lost_row, list_possibly_replaced_values};
use super::row::{RowMerger, RowOutcome};
use super::untraced_moves::has_untraced_move;
use super::update::merge_updates;
use crate::base_view::BaseView;
use crate::stamp::find_heads;
use crate::timeline::{SkippedCopies, WriteFilter};
use crate::{Conflict, ConflictKind, Result, WriteKind, WriteTarget};

/// The merge of one row.
struct RowEvaluation<'a> {
    rows: &'a RowMerger<'a>,
    table: &'a TableSchema,
    row: RowId,
    /// The row before the merge.
    current: Option<&'a Row>,
    /// The base row and its digest.
    base: Option<(Row, [u8; 16])>,
    is_rebased: bool,
}

/// The merge of a row's writes before `position`. No later commit changes the status of one of them.
struct Start {
    position: u64,
    row: Option<Row>,
}

/// The writes in effect that are evaluated, after the earlier ones that their authors lacked.
struct EvaluatedWrites<'a> {
    history: &'a KeyHistory,
    /// The writes from the start on.
    new: &'a [DecodedWrite],
    /// Whether those are all writes of the version.
    is_complete: bool,
}

impl RowMerger<'_> {
    /// Returns the merged row with `key`. `current` is the row before the merge, and `is_rebased`
    /// states that older versions may have changed underneath it.
    pub(super) fn merge_row(
        &self,
        base: &BaseView,
        key: &Key,
        current: Option<&Row>,
        is_rebased: bool,
    ) -> Result<RowOutcome> {
        let (table, row) = (base.table, RowId { table: base.table.id, key: key.clone() });
        RowEvaluation { rows: self, table, row, current, base: base.get_row(key)?, is_rebased }
            .run()
    }
}

impl RowEvaluation<'_> {
    fn run(&self) -> Result<RowOutcome> {
        let (reader, end_position) = (self.rows.reader, self.rows.reader.branch.end_position);
        let writes = self.read_writes(WriteFilter::from_position(end_position))?;
        let seen = reader.find_seen_copies(writes.iter().map(|it| &it.stamp.ancestors))?;
        let position = find_least_prefix(writes.iter().map(|it| &it.stamp), end_position);
        let incoming = KeyHistory { writes, amended: self.read_amended(position, &seen)? };
        if let Some(row) = self.merge_without_window(&incoming, position, &seen)? {
            return Ok(RowOutcome { row: Some(row), conflict: None });
        }

        let start = self.find_start(&incoming)?;
        let mut history = self.read_window(incoming, start.as_ref(), &seen)?;
        let extent = if start.is_some() { ReadExtent::Unseen } else { ReadExtent::All };
        let findings = self.guard_writes(&history, extent)?;
        remove_retracted(&mut history.writes, &history.amended, |_| true);
        let heads = find_heads(history.writes.iter(), |write| &write.stamp);
        let is_complete = start.is_none();
        let Start { position, row } =
            start.unwrap_or_else(|| Start { position: 0, row: self.get_base_row().cloned() });
        let new =
            &history.writes[history.writes.partition_point(|it| it.stamp.position < position)..];

        let moved = if new.is_empty() { None } else { self.find_move_conflict(&history)? };
        if let Some(conflict) = moved.or(findings.key_conflict) {
            return Ok(RowOutcome { row: self.current.cloned(), conflict: Some(conflict) });
        }
        let mut columns = findings.conflicting_columns;
        let mut row = row;
        if !new.is_empty() {
            let exists = !heads[0].is_delete();
            let inserted = || new.iter().find_map(DecodedWrite::get_inserted_row).cloned();
            row = row.or_else(inserted).filter(|_| exists);
            // Only a log of an earlier release, or a merge without the guard, can have such writes.
            if heads.iter().any(|head| head.is_delete() == exists) || row.is_some() != exists {
                return Ok(self.report_key_conflict(DELETE_REASON));
            }
            if exists && self.has_insert_over_lost_row(&history.writes, &heads) {
                return Ok(self.report_key_conflict(LOST_ROW_REASON));
            }
        }
        let writes = EvaluatedWrites { history: &history, new, is_complete };
        for (index, column) in self.table.columns.iter().enumerate() {
            let at = ColumnReference { column, index };
            let is_written =
                !self.table.is_key_column(index) && new.iter().any(|it| it.is_writing(column.id));
            let mut merged = None;
            if let Some(row) = row.as_ref().filter(|_| is_written) {
                merged = self.merge_cell(&writes, at, &row[index])?;
                columns.extend(merged.is_none().then_some(column.id));
            }
            if columns.contains(&column.id) {
                let RowMerger { history, branch, version, .. } = *self.rows;
                merged = self.current.map(|current| current[index].clone());
                // No newer version has the value, so any rule serves that ignores the merge order.
                if column.merge_rule.is_none()
                    && history.is_column_discarded(branch, version, self.table.id, column.id)?
                {
                    columns.retain(|id| *id != column.id);
                    merged = CellHeads::find(&writes.history.writes, at)
                        .find_greatest_value()
                        .filter(|_| is_written);
                }
            }
            if let Some((row, value)) = row.as_mut().zip(merged) {
                row[index] = value;
            }
        }
        self.create_outcome(row, &columns)
    }

    fn get_key(&self) -> WriteTarget {
        WriteTarget::from_key(self.rows.version, self.row.clone())
    }

    fn get_base_row(&self) -> Option<&Row> {
        self.base.as_ref().map(|(row, _)| row)
    }

    fn get_base_digest(&self) -> Option<[u8; 16]> {
        self.base.as_ref().map(|(_, digest)| *digest)
    }

    fn read_writes(&self, filter: WriteFilter) -> Result<Vec<DecodedWrite>> {
        self.rows.get_writes().select_all(self.rows.version, self.table, &self.row.key, filter)
    }

    fn read_amended(&self, position: u64, skipped: &SkippedCopies) -> Result<Vec<AmendedWrite>> {
        let (&RowMerger { reader, version, .. }, table) = (self.rows, self.table);
        AmendmentReader { reader, version, table, key: &self.row.key }
            .list_writes(position, skipped)
    }

    fn guard_writes(&self, history: &KeyHistory, extent: ReadExtent) -> Result<RowFindings> {
        self.rows.guard_row(self.table, self.get_key(), self.base.as_ref(), (history, extent))
    }

    /// Returns the merged row if it follows from the current one and the `incoming` updates. Their
    /// authors had the commits before `position`, and those of `seen`.
    fn merge_without_window(
        &self,
        incoming: &KeyHistory,
        position: u64,
        seen: &SkippedCopies,
    ) -> Result<Option<Row>> {
        let Self { rows, table, ref row, .. } = *self;
        let (reader, writes) = (rows.reader, &incoming.writes);
        let is_plain = reader.recovery_grafts.is_empty()
            && !incoming.has_new_amendments(reader.branch.end_position);
        let Some(current) = self.current.filter(|_| is_plain) else { return Ok(None) };
        let merged = match (self.is_rebased, self.get_base_row()) {
            (false, _) => merge_updates(table, current, self.base.as_ref(), writes),
            (true, Some(base_row)) => {
                rows.merge_rebased_row(table, row, current, base_row, writes)?
            }
            (true, None) => None,
        };
        if merged.is_none() || rows.reader.may_have_delete(rows.version, row, position, seen)? {
            return Ok(None);
        }
        let may_be_other_row = match self.is_rebased {
            true => may_delete_older_row(rows, row)?,
            false => self.find_move_conflict(incoming)?.is_some(),
        };
        let is_admitted =
            !may_be_other_row && self.guard_writes(incoming, ReadExtent::Unseen)?.is_empty();
        Ok(merged.filter(|_| is_admitted))
    }

    /// Returns `None` if all writes of the version must be evaluated over the base row.
    fn find_start(&self, incoming: &KeyHistory) -> Result<Option<Start>> {
        let (&RowMerger { reader, version, .. }, key) = (self.rows, &self.row.key);
        let position = reader.branch.end_position;
        let changed = incoming.amended.iter().filter(|it| it.has_changed_since(position));
        let changed = Vec::from_iter(changed);
        if self.is_rebased {
            return Ok(None);
        }
        if changed.iter().all(|write| self.is_replaced(write, incoming)) {
            return Ok(Some(Start { position, row: self.current.cloned() }));
        }
        if let Some(row) = self.amend_increments(&changed)? {
            return Ok(Some(Start { position, row: Some(row) }));
        }
        let Some(rewound) = self.rows.rewound else { return Ok(None) };
        let position = rewound.position;
        let amended = list_amended_writes(reader, version, self.table, key, position)?;
        if amended.iter().any(|it| it.has_changed_since(position)) {
            return Ok(None);
        }
        Ok(rewound.find_row(reader.nodes, self.table, key)?.map(|row| Start { position, row }))
    }

    /// Returns whether `write` is an update of a cell that one of the `incoming` updates sets. That one
    /// supersedes what a retracted `write` had hidden, apart from the writes that it has not seen. It
    /// supersedes a restored `write` if it descends from it.
    fn is_replaced(&self, write: &AmendedWrite, incoming: &KeyHistory) -> bool {
        let column = write.get_target_column().and_then(|id| self.table.get_column(id));
        let Some(column) = column.filter(|it| it.merge_rule != Some(MergeRule::Sum)) else {
            return false;
        };
        let is_retracted = write.get_status() == WriteStatus::Retracted;
        self.current.is_some()
            && incoming.list_key_writes().next().is_none()
            && incoming.list_cell_writes().any(|it| {
                it.column == Some(column.id)
                    && it.is_effective()
                    && (is_retracted || it.get_stamp().descends_from(&write.target))
            })
    }

    /// If all `changed` writes are increments of the current row, returns it with their new status.
    fn amend_increments(&self, changed: &[&AmendedWrite]) -> Result<Option<Row>> {
        let find_counter = |write: &AmendedWrite| {
            let index = self.table.get_column_index(write.get_target_column()?)?;
            (self.table.columns[index].merge_rule == Some(MergeRule::Sum)).then_some(index)
        };
        let indexes: Option<Vec<_>> = changed.iter().map(|it| find_counter(it)).collect();
        let Some((indexes, current)) = indexes.zip(self.current) else { return Ok(None) };
        let filter = WriteFilter::from_position(changed[0].target.position);
        let writes = self.read_writes(WriteFilter { drops_superseded_values: true, ..filter })?;
        if writes.iter().any(DecodedWrite::is_structural) {
            return Ok(None);
        }
        let amend_increment = |mut row: Row, (amended, index): (&&AmendedWrite, usize)| {
            let found =
                writes.binary_search_by_key(&amended.target.position, |it| it.stamp.position);
            let write = &writes[found.ok()?];
            let cell = write.find_cell_change(self.table.columns[index].id)?;
            row[index] = match amended.get_status() {
                WriteStatus::Retracted => add_difference(&row[index], &cell.after, &cell.before)?,
                // Another row may have taken the key of a migrated one.
                _ if write.list_origins().next().is_some() => return None,
                _ => add_difference(&row[index], &cell.before, &cell.after)?,
            };
            Some(row)
        };
        Ok(changed.iter().zip(indexes).try_fold(current.clone(), amend_increment))
    }

    /// Returns the writes from `start` on, after the earlier ones that one of their authors lacked.
    fn read_window(
        &self,
        incoming: KeyHistory,
        start: Option<&Start>,
        seen: &SkippedCopies,
    ) -> Result<KeyHistory> {
        let end_position = self.rows.reader.branch.end_position;
        let KeyHistory { writes: mut new, mut amended } = incoming;
        let new_position = start.map_or(end_position, |start| start.position);
        if new_position < end_position {
            new = self.read_writes(WriteFilter::from_position(new_position))?;
        }
        let first_position = match start {
            Some(_) => find_least_prefix(new.iter().map(|it| &it.stamp), new_position),
            None => self.rows.branch.get_first_position(self.rows.version),
        };
        let mut skipped = seen;
        if start.is_none() || new_position < end_position {
            skipped = &SkippedCopies::None;
            amended = self.read_amended(first_position, skipped)?;
        }
        let is_included = &|position, sequence| {
            let has_seen =
                |it: &DecodedWrite| it.stamp.ancestors.contains_position(position, sequence);
            position < new_position && !(start.is_some() && new.iter().all(has_seen))
        };
        let filter = WriteFilter {
            first_position,
            // A delete has superseded every update of an absent row.
            includes_overwrites: self.current.is_some() || !amended.is_empty(),
            is_included,
            skipped,
            drops_superseded_values: true,
            columns: None,
        };
        // Among plain edits of one row, only those of the same cell meet.
        let is_edit = |it: &DecodedWrite| it.write.is_cell_edit();
        let mut edits = None;
        if start.is_some() && amended.is_empty() && new.iter().all(is_edit) {
            let columns = new.iter().flat_map(DecodedWrite::list_target_columns).flatten();
            let columns = Vec::from_iter(columns.unique());
            edits = Some(self.read_writes(WriteFilter { columns: Some(&columns), ..filter })?);
        }
        let edits = edits.filter(|writes| writes.iter().all(is_edit));
        let mut writes = edits.map_or_else(|| self.read_writes(filter), Ok)?;
        writes.extend(new);
        Ok(KeyHistory { writes, amended })
    }

    /// Returns the conflict of the newest and the amended writes with a late commit that may have given
    /// their row another key. `history` has no retracted write.
    fn find_move_conflict(&self, history: &KeyHistory) -> Result<Option<Conflict>> {
        let Self { rows, table, ref row, .. } = *self;
        // The author of a later write may have had an amended update as discarded.
        let is_amended = |write: &&DecodedWrite| {
            write.is_update() && history.amended.iter().any(|it| it.target == write.stamp)
        };
        let mut heads = find_heads(history.writes.iter(), |write| &write.stamp);
        heads.extend(history.writes.iter().filter(is_amended));
        let (heads, mut moved_heads) = (&heads, Vec::new());

        for &head in heads {
            if rows.find_move(row, &[head])?.is_some()
                && !rows.is_accepted_move(row, head, history)?
            {
                moved_heads.push(head);
            }
        }
        let (kind, targets, reason) = match rows.find_move(row, &moved_heads)? {
            Some(targets) => (ConflictKind::Moved, targets, MOVED_REASON),
            None if has_untraced_move(rows, row, heads, self.get_base_digest())? => {
                (ConflictKind::UntracedMove, Vec::new(), UNTRACED_MOVE_REASON)
            }
            None => return Ok(None),
        };
        let named_rows = [row.clone()].into_iter().chain(targets).collect();
        Ok(Some(rows.create_conflict(table, kind, named_rows, Vec::new(), reason)))
    }

    fn has_insert_over_lost_row(&self, writes: &[DecodedWrite], heads: &[&DecodedWrite]) -> bool {
        let has_seen_base = |write: &DecodedWrite| {
            write.write.observed_base.as_ref().map(|base| base.digest) == self.get_base_digest()
        };
        // An update that saw the base does not show that the resolution beneath it did.
        let has_unseen_base = |insert: &DecodedWrite| {
            self.base.is_some()
                && (!heads.iter().any(|head| has_seen_base(head))
                    || (insert.write.kind == WriteKind::Resolution && !has_seen_base(insert)))
        };
        has_insert_over_lost_row(
            &self.rows.reader.recovery_grafts,
            self.table,
            writes,
            has_unseen_base,
        )
    }

    /// Returns the merged cell `at`, whose value at the start was `start`, or `None` for a conflict.
    fn merge_cell(
        &self,
        evaluated: &EvaluatedWrites,
        at: ColumnReference,
        start: &Value,
    ) -> Result<Option<Value>> {
        let Self { rows, table, ref row, .. } = *self;
        let (KeyHistory { writes, amended }, column) = (evaluated.history, at.column.id);
        let base_cell = self.get_base_row().map(|row| &row[at.index]);
        if at.column.merge_rule == Some(MergeRule::Sum) {
            return Ok(match evaluated.new.iter().all(DecodedWrite::is_update) {
                true => add_increments(start, evaluated.new, column),
                false => merge_counter(
                    writes,
                    at,
                    base_cell,
                    find_concurrent_counters(rows, row, writes, at)?,
                ),
            });
        }
        let heads = CellHeads::find(writes, at);
        let prefix = heads.get_seen_prefix();
        let Some(base_cell) = base_cell else {
            return Ok(self.select_value(&heads, writes, None, Default::default()));
        };
        let mut inherited = rows.list_inherited(row, column, prefix)?;
        if heads.has_observed(base_cell) {
            remove_updates_of_deleted_row(
                rows,
                table,
                row,
                &heads.heads,
                &mut inherited.candidates,
            )?;
        }
        let end_position = rows.reader.branch.end_position;
        let is_untouched = evaluated.is_complete
            && inherited.is_empty()
            && !writes.iter().any(|it| it.stamp.position >= end_position && it.is_writing(column))
            && !amended.iter().any(|it| it.is_amended_since(end_position) && it.is_writing(column));
        if let Some(current) = self.current.filter(|_| is_untouched)
            && rows.keeps_retired_base(table, row, at.index, base_cell)?
        {
            return Ok(Some(current[at.index].clone()));
        }
        // The cells of a provisional row are no values that a migration computed.
        let is_base_final = heads.has_observed_row()
            || KeyWrites::read_older(rows, row, prefix)?
                .provisional_inserts
                .iter()
                .all(|it| heads.has_seen(it));
        Ok(self.select_value(&heads, writes, is_base_final.then_some(base_cell), inherited))
    }

    /// Merges `heads`, unless the result is a value that a lost commit may have replaced.
    fn select_value(
        &self,
        heads: &CellHeads,
        writes: &[DecodedWrite],
        base: Option<&Value>,
        inherited: Inherited,
    ) -> Option<Value> {
        let grafts = &self.rows.reader.recovery_grafts;
        let replaced = list_possibly_replaced_values(grafts, writes, heads.at, (base, &inherited));
        heads.merge(base, inherited).filter(|value| !replaced.contains(value))
    }

    fn report_key_conflict(&self, reason: &str) -> RowOutcome {
        let rows = vec![self.row.clone()];
        let conflict = self.rows.create_conflict(
            self.table,
            ConflictKind::Existence,
            rows,
            Vec::new(),
            reason,
        );
        let conflict = Conflict { causes: vec![self.get_key()], ..conflict };
        RowOutcome { row: self.current.cloned(), conflict: Some(conflict) }
    }

    /// Returns the merged `row` with the conflict of `columns`, or with its violation of a constraint.
    fn create_outcome(&self, row: Option<Row>, columns: &[ColumnId]) -> Result<RowOutcome> {
        let Self { rows, table, .. } = *self;
        let create_conflict = |kind, names, reason: &str| {
            rows.create_conflict(table, kind, vec![self.row.clone()], names, reason)
        };
        let conflict = if columns.is_empty() {
            let is_changed = |row: &&Row| self.current != Some(*row);
            let error =
                row.as_ref().filter(is_changed).and_then(|row| table.validate_row(row).err());
            error.map(|error| {
                create_conflict(
                    ConflictKind::Check,
                    Vec::new(),
                    &format!("is invalid after the merge: {error}"),
                )
            })
        } else {
            let (key, mut names, mut causes) = (self.get_key(), Vec::new(), Vec::new());
            for column in table.columns.iter().filter(|column| columns.contains(&column.id)) {
                names.push(column.name.clone());
                causes.push(key.with_column(Some(column.id)));
                causes.extend(rows.list_older_cells(&key, column.id)?);
            }
            let reason = format!("has concurrent writes to {}", names.join(", "));
            Some(Conflict { causes, ..create_conflict(ConflictKind::Cell, names, &reason) })
        };
        // A row over a size limit cannot be stored, not even until its conflict is resolved.
        let is_too_large = conflict.is_some()
            && row.as_ref().is_some_and(|it| table.validate_row_size(it).is_err());
        Ok(RowOutcome { row: if is_too_large { self.current.cloned() } else { row }, conflict })
    }
}

const LOST_ROW_REASON: &str =
    "was inserted after commits that a restore lost, and has other values from before them";
const MOVED_REASON: &str = "was written or deleted while an older schema version changed its key";
const UNTRACED_MOVE_REASON: &str = "was written or deleted, but may have another key because of an \
    older schema version that can no longer be traced";
