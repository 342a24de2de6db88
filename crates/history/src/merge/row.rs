//! Evaluates one row from the writes that concern it.
//!
//! An incoming commit supersedes every write that it saw. So while a row's base is unchanged, only
//! the cells that incoming commits write are evaluated, against the writes that they did not see.
//! When an older version changes underneath a row, every write of the row's version is evaluated.
//! So it is when a write in the log is amended, unless `rewound` has the row from before that write.
//! `update` and `rebased_row` reach the same results from fewer writes where they can.

use std::collections::BTreeSet;

use anabranch_table::{Key, MergeRule, Row, RowId, SchemaVersion, TableSchema};
use parking_lot::Mutex;

use super::amended::{AmendedWrite, AmendmentReader, list_amended_writes, remove_retracted};
use super::cell::{CellHeads, ColumnReference, DecodedWrite};
use super::counter::{add_increments, has_key_update_across_versions, merge_counter};
use super::existence::RowHeads;
use super::former_keys::{has_concurrent_key_update, has_outdated_key_update};
use super::key_writes::KeyWrites;
use super::recovery::{has_insert_over_lost_row, list_possibly_replaced_values};
use super::reinsert::{
    find_concurrent_counters, has_reinsert_over_updated_base, has_restored_update_of_deleted_row,
    has_update_of_deleted_row, may_delete_older_row, remove_updates_of_deleted_row,
};
use super::rewound::RewoundRows;
use super::separation::Collisions;
use super::untraced_moves::has_untraced_move;
use super::update::merge_updates;
use super::writes::WriteReader;
use crate::base_view::{BaseView, LineageView};
use crate::effect::Observer;
use crate::stamp::find_heads;
use crate::timeline::{SkippedCopies, TimelineReader, WriteFilter};
use crate::{Branch, Conflict, ConflictKind, Entry, History, Result, WriteKind};

/// The merged row. With a conflict, conflicting cells keep the branch's values.
pub(crate) struct RowOutcome {
    pub row: Option<Row>,
    pub conflict: Option<Conflict>,
}

/// Evaluates rows of one version.
pub(crate) struct RowMerger<'a> {
    pub history: &'a History,
    /// The merge's result so far: older versions, and this version's base and run, are final.
    pub branch: &'a Branch,
    pub reader: &'a TimelineReader<'a>,
    /// The incoming commits.
    pub entry: &'a Entry,
    pub version: SchemaVersion,
    /// No commit at this position or a later one writes to an older version.
    pub older_write_end_position: u64,
    pub rewound: Option<&'a RewoundRows>,
    /// Collects the keys whose rows must be separated, if the merge does that.
    pub collisions: Option<&'a Collisions>,
    /// Collects [`crate::effect::VersionEffect::observers`].
    pub observers: &'a Mutex<BTreeSet<Observer>>,
}

impl RowMerger<'_> {
    /// Returns the merged row with `key`. `current` is the row before the merge, and `is_rebased`
    /// states that older versions may have changed underneath it.
    pub fn merge_row(
        &self,
        base: &BaseView,
        key: &Key,
        current: Option<&Row>,
        is_rebased: bool,
    ) -> Result<RowOutcome> {
        if self.history.uses_guard() {
            return self.merge_guarded_row(base, key, current, is_rebased);
        }
        let (table, end_position) = (base.table, self.reader.branch.end_position);
        let row_id = RowId { table: table.id, key: key.clone() };
        let amendments = AmendmentReader { reader: self.reader, version: self.version, table, key };
        let filter = WriteFilter::from_position(end_position);
        let mut incoming = self.get_writes().select_all(self.version, table, key, filter)?;
        let seen = self.reader.find_seen_copies(incoming.iter().map(|it| &it.stamp.ancestors))?;
        let position = find_first_unseen_position(&incoming, end_position);
        let mut amended = amendments.list_writes(position, &seen)?;
        let base_entry = base.get_row(key)?;
        let is_affecting = |write: &AmendedWrite| {
            write.is_amended_since(end_position) || incoming.iter().any(|it| write.is_stale_for(it))
        };
        let grafts = &self.reader.recovery_grafts;
        if let Some(current) =
            current.filter(|_| grafts.is_empty() && !amended.iter().any(is_affecting))
        {
            if !is_rebased
                && let Some(row) = merge_updates(table, current, base_entry.as_ref(), &incoming)
                && let heads = find_heads(incoming.iter(), |write| &write.stamp)
                && self.find_move(&row_id, &heads)?.is_none()
                && !has_untraced_move(self, &row_id, &heads, base_entry.as_ref().map(|it| it.1))?
                && !has_update_of_deleted_row(self, table, &row_id, &incoming)?
            {
                return Ok(RowOutcome { row: Some(row), conflict: None });
            }
            if is_rebased
                && let Some((base_row, _)) = &base_entry
                && let Some(row) =
                    self.merge_rebased_row(table, &row_id, current, base_row, &incoming)?
                && !may_delete_older_row(self, &row_id)?
                && !has_update_of_deleted_row(self, table, &row_id, &incoming)?
            {
                return Ok(RowOutcome { row: Some(row), conflict: None });
            }
        }
        let (base_row, base_digest) = base_entry.unzip();

        // The writes from `start_position` on are evaluated over `start_row`.
        let start = match is_rebased {
            true => None,
            false => self.find_start(table, key, current, &amended)?,
        };
        let version_position = self.branch.get_first_position(self.version);
        let is_partial = start.is_some();
        let (start_position, start_row) = start.unwrap_or_else(|| (0, base_row.clone()));
        if is_partial && start_position < end_position {
            let filter = WriteFilter::from_position(start_position);
            incoming = self.get_writes().select_all(self.version, table, key, filter)?;
        }
        let (first_position, incoming_position) = match is_partial {
            true => (find_first_unseen_position(&incoming, start_position), start_position),
            false => (version_position, end_position),
        };
        if start_position < end_position {
            amended = amendments.list_writes(first_position, &SkippedCopies::None)?;
        }
        let is_included = &|position, sequence| {
            let has_seen =
                |w: &DecodedWrite| w.stamp.ancestors.contains_position(position, sequence);
            position < incoming_position && !(is_partial && incoming.iter().all(has_seen))
        };
        // A delete has superseded every update of an absent row.
        let includes_overwrites = current.is_some() || !amended.is_empty();
        let skipped =
            if is_partial && start_position == end_position { &seen } else { &SkippedCopies::None };
        let filter = WriteFilter {
            first_position,
            includes_overwrites,
            is_included,
            skipped,
            drops_superseded_values: true,
        };
        let mut writes = self.get_writes().select_all(self.version, table, key, filter)?;
        writes.extend(incoming);
        remove_retracted(&mut writes, &amended, |_| true);
        if let Some(collisions) = self.collisions {
            collisions.check_row(self, table, &row_id, base_row.as_ref(), &writes, &amended)?;
        }
        let evaluated = &writes[writes.partition_point(|it| it.stamp.position < start_position)..];
        if evaluated.is_empty() {
            return Ok(RowOutcome { row: start_row, conflict: None });
        }
        let report_conflict = |kind, rows, reason: &str| {
            let conflict = self.create_conflict(table, kind, rows, Vec::new(), reason);
            Ok(RowOutcome { row: current.cloned(), conflict: Some(conflict) })
        };

        let heads = find_heads(writes.iter(), |write| &write.stamp);
        if let Some(targets) = self.find_move(&row_id, &heads)? {
            let rows = [row_id].into_iter().chain(targets).collect();
            return report_conflict(ConflictKind::Moved, rows, MOVED_REASON);
        }
        if has_untraced_move(self, &row_id, &heads, base_digest)? {
            return report_conflict(ConflictKind::UntracedMove, vec![row_id], UNTRACED_MOVE_REASON);
        }
        let get_digest = |head: &DecodedWrite| head.write.observed_base.as_ref().map(|b| b.digest);
        let is_base_seen = heads.iter().any(|head| get_digest(head) == base_digest);
        let exists = !heads[0].is_delete();
        let row_heads = RowHeads {
            rows: self,
            table,
            row: &row_id,
            heads: &heads,
            base_row: base_row.as_ref(),
            is_base_seen,
        };
        if heads.iter().any(|head| head.is_delete() == exists)
            || amended.iter().any(|it| heads.iter().any(|head| it.has_existence_conflict(head)))
            || row_heads.has_conflict_with_base(start_position)?
            || (exists
                && base_row.is_some()
                && self.is_restored_under_insert(table, &row_id, &heads)?)
        {
            return report_conflict(ConflictKind::Existence, vec![row_id], EXISTENCE_REASON);
        }
        if has_concurrent_key_update(self, &row_id, &writes, &heads)?
            || has_outdated_key_update(&row_heads, &writes, &mut amended)?
        {
            return report_conflict(ConflictKind::Existence, vec![row_id], KEY_UPDATE_REASON);
        }
        if !exists {
            return Ok(RowOutcome { row: None, conflict: None });
        }
        if has_update_of_deleted_row(self, table, &row_id, heads.iter().copied())?
            || has_restored_update_of_deleted_row(&writes, &heads, &amended)
            || has_reinsert_over_updated_base(&row_heads, &writes)?
        {
            return report_conflict(ConflictKind::Existence, vec![row_id], REINSERT_REASON);
        }
        // An update that saw the base does not show that the resolution beneath it did.
        let has_unseen_base = |insert: &DecodedWrite| {
            base_row.is_some()
                && (!is_base_seen
                    || (insert.write.kind == WriteKind::Resolution
                        && get_digest(insert) != base_digest))
        };
        if has_insert_over_lost_row(grafts, table, &writes, has_unseen_base) {
            return report_conflict(ConflictKind::Existence, vec![row_id], LOST_ROW_REASON);
        }

        let is_reset = evaluated.iter().any(|write| !write.is_update());
        let inserted_row = || evaluated.iter().find_map(DecodedWrite::get_inserted_row).cloned();
        let Some(mut row) = start_row.or_else(inserted_row) else {
            return report_conflict(ConflictKind::Existence, vec![row_id], EXISTENCE_REASON);
        };
        let mark_replaced_updates = |amended: &mut [AmendedWrite]| {
            self.get_writes().mark_replaced_updates(self.version, table, key, amended)
        };
        mark_replaced_updates(&mut amended)?;
        let mut conflicting_columns = Vec::new();
        for (index, column) in table.columns.iter().enumerate() {
            if table.is_key_column(index) || !evaluated.iter().any(|w| w.is_writing(column.id)) {
                continue;
            }
            let at = ColumnReference { column, index };
            let base_cell = base_row.as_ref().map(|row| &row[index]);
            let has_undo_conflict = || {
                let heads = CellHeads::find(&writes, at);
                amended.iter().any(|it| it.is_writing(column.id) && heads.has_conflict_with(it))
            };
            let merged = match column.merge_rule {
                _ if !amended.is_empty() && has_undo_conflict() => None,
                Some(MergeRule::Sum) if is_reset => {
                    let concurrent = find_concurrent_counters(self, &row_id, &writes, at)?;
                    let has_conflict = base_cell.is_some()
                        && has_key_update_across_versions(self, &row_id, &writes, column.id)?;
                    merge_counter(&writes, at, base_cell, concurrent).filter(|_| !has_conflict)
                }
                Some(MergeRule::Sum) => add_increments(&row[index], evaluated, column.id),
                _ => {
                    let heads = CellHeads::find(&writes, at);
                    let prefix = heads.get_seen_prefix();
                    let older = match base_cell.is_some() && heads.has_observed_row() {
                        true => KeyWrites::default(),
                        false => KeyWrites::read_older(self, &row_id, prefix)?,
                    };
                    // The cells of a provisional row are no values that a migration computed.
                    let is_base_final =
                        older.provisional_inserts.iter().all(|it| heads.has_seen(it));
                    let mut inherited = match base_cell {
                        Some(_) => self.list_inherited(&row_id, column.id, prefix)?,
                        None => older.into_inherited(column.id),
                    };
                    mark_replaced_updates(&mut inherited.amended)?;
                    if base_cell.is_some_and(|cell| heads.has_observed(cell)) {
                        remove_updates_of_deleted_row(
                            self,
                            table,
                            &row_id,
                            &heads.heads,
                            &mut inherited.candidates,
                        )?;
                    }
                    let is_untouched = !is_partial
                        && inherited.is_empty()
                        && !writes.iter().any(|it| {
                            it.stamp.position >= end_position && it.is_writing(column.id)
                        })
                        && !amended.iter().any(|it| {
                            it.is_amended_since(end_position) && it.is_writing(column.id)
                        });
                    match current.zip(base_cell).filter(|_| is_untouched) {
                        Some((current, cell))
                            if self.keeps_retired_base(table, &row_id, index, cell)? =>
                        {
                            Some(current[index].clone())
                        }
                        _ => {
                            let replaced = list_possibly_replaced_values(
                                grafts,
                                &writes,
                                at,
                                (base_cell, &inherited),
                            );
                            heads
                                .merge(base_cell.filter(|_| is_base_final), inherited)
                                .filter(|it| !replaced.contains(it))
                        }
                    }
                }
            };
            let is_discarded =
                || self.history.is_column_discarded(self.branch, self.version, table.id, column.id);
            let merged = match merged {
                // No newer version has the value, so any rule serves that ignores the merge order.
                None if column.merge_rule.is_none() && is_discarded()? => {
                    CellHeads::find(&writes, at).find_greatest_value()
                }
                merged => merged,
            };
            match merged {
                Some(value) => row[index] = value,
                None => {
                    conflicting_columns.push(column.name.clone());
                    row[index] = current.unwrap_or(&row)[index].clone();
                }
            }
        }
        let conflict = if conflicting_columns.is_empty() {
            table.validate_row(&row).err().map(|error| {
                let reason = format!("is invalid after the merge: {error}");
                self.create_conflict(table, ConflictKind::Check, vec![row_id], Vec::new(), &reason)
            })
        } else {
            let reason = format!("has concurrent writes to {}", conflicting_columns.join(", "));
            let kind = ConflictKind::Cell;
            Some(self.create_conflict(table, kind, vec![row_id], conflicting_columns, &reason))
        };
        // A row over a size limit cannot be stored, not even until its conflict is resolved.
        if conflict.is_some() && table.validate_row_size(&row).is_err() {
            return Ok(RowOutcome { row: current.cloned(), conflict });
        }
        Ok(RowOutcome { row: Some(row), conflict })
    }

    /// Returns a position and the merge of the row's writes before it, such that no later commit
    /// amends one of those writes. Returns `None` if no such row is known.
    fn find_start(
        &self,
        table: &TableSchema,
        key: &Key,
        current: Option<&Row>,
        amended: &[AmendedWrite],
    ) -> Result<Option<(u64, Option<Row>)>> {
        let is_final_before = |amended: &[AmendedWrite], position| {
            !amended.iter().any(|it| it.target.position < position && it.is_amended_since(position))
        };
        let end_position = self.reader.branch.end_position;
        if is_final_before(amended, end_position) {
            return Ok(Some((end_position, current.cloned())));
        }
        let Some(rewound) = self.rewound else { return Ok(None) };
        let amended = list_amended_writes(self.reader, self.version, table, key, rewound.position)?;
        if !is_final_before(&amended, rewound.position) {
            return Ok(None);
        }
        Ok(rewound.find_row(self.reader.nodes, table, key)?.map(|row| (rewound.position, row)))
    }

    /// Returns a conflict on `rows`, of which the first is a row of `table`.
    pub fn create_conflict(
        &self,
        table: &TableSchema,
        kind: ConflictKind,
        rows: Vec<RowId>,
        columns: Vec<String>,
        reason: &str,
    ) -> Conflict {
        let message = format!("row {} of {} {reason}", table.format_key(&rows[0].key), table.name);
        Conflict {
            version: self.version,
            kind,
            rows,
            columns,
            message,
            consequences: Vec::new(),
            causes: Vec::new(),
        }
    }

    /// Returns the writes to one row that are not retracted, bulk writes included, oldest first.
    pub fn list_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        first_position: u64,
    ) -> Result<Vec<DecodedWrite>> {
        Ok(self.get_writes().list_live(version, table, key, first_position, |_| true)?.0)
    }

    pub fn get_writes(&self) -> WriteReader<'_> {
        WriteReader { history: self.history, branch: self.branch, reader: self.reader }
    }

    pub fn get_lineage(&self) -> LineageView<'_> {
        LineageView::new(self.history, self.branch)
    }
}

/// Returns a position, at most `limit`, below which the authors of `writes` had every commit.
fn find_first_unseen_position(writes: &[DecodedWrite], limit: u64) -> u64 {
    writes.iter().map(|write| write.stamp.ancestors.get_prefix()).fold(limit, u64::min)
}

const EXISTENCE_REASON: &str = "was deleted on one side and written on the other";
const KEY_UPDATE_REASON: &str =
    "was given another primary key by one side, and written under this key by the other";
const REINSERT_REASON: &str =
    "was deleted and inserted again on one side, and updated on the other";
const LOST_ROW_REASON: &str =
    "was inserted after commits that a restore lost, and has other values from before them";
const MOVED_REASON: &str = "was written or deleted while an older schema version changed its key";
const UNTRACED_MOVE_REASON: &str = "was written or deleted, but may have another key because of an \
    older schema version that can no longer be traced";
