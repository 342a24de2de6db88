//! Evaluates one row from the writes that concern it.
//!
//! An incoming commit supersedes every write that it saw. So while a row's base is unchanged, only
//! the cells that incoming commits write are evaluated, against the writes that they did not see.
//! When an older version changes underneath a row, every write of the row's version is evaluated.
//! `update` and `rebased_row` reach the same results from fewer writes where they can.

use std::collections::BTreeSet;

use anabranch_table::{Key, MergeRule, Row, RowChange, RowId, SchemaVersion, TableSchema};
use parking_lot::Mutex;

use super::cell::{CellHeads, ColumnReference, DecodedWrite};
use super::counter::{add_increments, merge_counter};
use super::update::merge_updates;
use crate::base_view::{BaseView, LineageView};
use crate::changeset::read_row;
use crate::effect::Observer;
use crate::record::record_write;
use crate::stamp::find_heads;
use crate::timeline::{TimelineReader, WriteFilter};
use crate::{Branch, Conflict, ConflictKind, History, Result, WriteKind};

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
    pub version: SchemaVersion,
    /// No commit at this position or a later one writes to an older version.
    pub older_write_end_position: u64,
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
        let (table, end_position) = (base.table, self.reader.branch.end_position);
        let row_id = RowId { table: table.id, key: key.clone() };
        let incoming = self.list_writes(self.version, table, key, end_position)?;
        let first_position = match incoming.iter().map(|w| w.stamp.ancestors.get_prefix()).min() {
            _ if is_rebased => self.branch.get_first_position(self.version),
            Some(prefix) => prefix.min(end_position),
            None => return Ok(RowOutcome { row: current.cloned(), conflict: None }),
        };
        let base_entry = base.get_row(key)?;
        if let Some(current) = current.filter(|_| !is_rebased)
            && let Some(row) = merge_updates(table, current, base_entry.as_ref(), &incoming)
            && self.find_move(&row_id, &find_heads(incoming.iter(), |w| &w.stamp))?.is_none()
        {
            return Ok(RowOutcome { row: Some(row), conflict: None });
        }
        if is_rebased
            && let (Some(current), Some((base_row, _))) = (current, &base_entry)
            && let Some(row) =
                self.merge_rebased_row(table, &row_id, current, base_row, &incoming)?
        {
            return Ok(RowOutcome { row: Some(row), conflict: None });
        }
        let is_included = &|position, sequence| {
            let has_seen =
                |w: &DecodedWrite| w.stamp.ancestors.contains_position(position, sequence);
            position < end_position && (is_rebased || !incoming.iter().all(has_seen))
        };
        // A delete has superseded every update of an absent row.
        let filter =
            WriteFilter { first_position, includes_overwrites: current.is_some(), is_included };
        let mut writes = self.select_writes(self.version, table, key, filter)?;
        let evaluated_index = if is_rebased { 0 } else { writes.len() };
        writes.extend(incoming);
        let (base_row, base_digest) = base_entry.unzip();
        if writes.is_empty() {
            return Ok(RowOutcome { row: base_row, conflict: None });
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
        let get_digest = |head: &DecodedWrite| head.write.observed_base.as_ref().map(|b| b.digest);
        let is_base_seen = heads.iter().any(|head| get_digest(head) == base_digest);
        let exists = !heads[0].is_delete();
        if heads.iter().any(|head| head.is_delete() == exists)
            || (!is_base_seen && base_row.is_some() != exists)
        {
            return report_conflict(ConflictKind::Existence, vec![row_id], EXISTENCE_REASON);
        }
        if !exists {
            return Ok(RowOutcome { row: None, conflict: None });
        }

        let evaluated = &writes[evaluated_index..];
        let is_reset = evaluated.iter().any(|write| !write.is_update());
        let unevaluated_row = if is_rebased { base_row.as_ref() } else { current };
        let inserted_row = || evaluated.iter().find_map(DecodedWrite::get_inserted_row);
        let Some(mut row) = unevaluated_row.or_else(inserted_row).cloned() else {
            return report_conflict(ConflictKind::Existence, vec![row_id], EXISTENCE_REASON);
        };
        let mut conflicting_columns = Vec::new();
        for (index, column) in table.columns.iter().enumerate() {
            if table.is_key_column(index) || !evaluated.iter().any(|w| w.is_writing(column.id)) {
                continue;
            }
            let at = ColumnReference { column, index };
            let base_cell = base_row.as_ref().map(|row| &row[index]);
            let merged = match column.merge_rule {
                Some(MergeRule::Sum) if is_reset => merge_counter(&writes, at, base_cell),
                Some(MergeRule::Sum) => add_increments(&row[index], evaluated, column.id),
                _ => {
                    let heads = CellHeads::find(&writes, at);
                    let inherited = match base_cell {
                        Some(_) => {
                            self.list_inherited(&row_id, column.id, heads.get_seen_prefix())?
                        }
                        None => Vec::new(),
                    };
                    heads.merge(base_cell, inherited)
                }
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
        Ok(RowOutcome { row: Some(row), conflict })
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
        Conflict { version: self.version, kind, rows, columns, message }
    }

    /// Returns the writes to one row, bulk writes included, oldest first.
    pub fn list_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        first_position: u64,
    ) -> Result<Vec<DecodedWrite>> {
        self.select_writes(version, table, key, WriteFilter::from_position(first_position))
    }

    /// Like [`Self::list_writes`], for the writes that `filter` selects.
    pub fn select_writes(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        key: &Key,
        filter: WriteFilter,
    ) -> Result<Vec<DecodedWrite>> {
        let listed = self.reader.list_row_writes(version, table.id, key, filter)?;
        let decode = |(stamp, write)| DecodedWrite::new(table, stamp, write, false);
        let mut writes = listed.into_iter().map(decode).collect::<Result<Vec<_>>>()?;
        for (stamp, bulk) in
            self.reader.list_bulk_writes(version, table.id, filter.first_position)?
        {
            if !(filter.is_included)(stamp.position, stamp.sequence) {
                continue;
            }
            let get_row = |tree| read_row(self.reader.nodes, table, tree, key);
            let (before, after) = (get_row(&bulk.before)?, get_row(&bulk.after)?);
            let lineage = LineageView { lineage: &bulk.lineage, ..self.get_lineage() };
            let base = BaseView { lineage, version, table, rows: bulk.base.clone() };
            let change = RowChange { key: key.clone(), before, after };
            if let Some(mut write) = record_write(&base, &change, &bulk.read_columns)? {
                if bulk.is_legacy {
                    write.kind = WriteKind::LegacyEdit;
                }
                let index = writes.partition_point(|other| other.stamp.position < stamp.position);
                writes.insert(index, DecodedWrite::new(table, stamp, write, true)?);
            }
        }
        Ok(writes)
    }

    pub fn get_lineage(&self) -> LineageView<'_> {
        LineageView::new(self.history, self.branch)
    }
}

const EXISTENCE_REASON: &str = "was deleted on one side and written on the other";
const MOVED_REASON: &str = "was written or deleted while an older schema version changed its key";
