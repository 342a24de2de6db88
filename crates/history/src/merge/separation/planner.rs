//! Decides which row of each collision moves, and to which key.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anabranch_base::encode;
use anabranch_table::{
    ContentKey, DuplicateRule, Key, KeyDeriver, MergeRule, Row, RowId, Snapshot, TableSchema,
    Value, add_ordinal, encode_content_key, find_free_ordinal, get_ordinal_range,
    list_ordinal_rows,
};
use itertools::Itertools;

use super::collision::Collision;
use super::copies::{MovedWrites, list_other_copies, list_reverted_copies};
use super::{RowMove, SeparationOptions};
use crate::base_view::BaseView;
use crate::history::get_table;
use crate::merge::amended::list_amended_writes;
use crate::merge::cell::{CellHeads, ColumnReference, DecodedWrite, Inherited};
use crate::merge::counter::merge_counter;
use crate::merge::row::RowMerger;
use crate::stamp::{Stamp, find_heads};
use crate::{
    AmendmentKind, CommitKind, Conflict, ConflictKind, Entry, ObservedBase, Result, RowDelta,
    RowWrite, WriteKind, compute_copy_identity,
};

const REFERENCED_REASON: &str = "was inserted on both sides and then edited, and neither row can \
    move to another key, because other rows refer to this one";

/// Returns the moves that end the `collisions`, and the conflicts of the rows that must be separated
/// but cannot move. `fused` has the rows after `entry` without the moves.
pub(crate) fn plan_moves(
    rows: &RowMerger,
    entry: &Entry,
    fused: &Snapshot,
    options: &SeparationOptions,
    collisions: &BTreeMap<RowId, u64>,
) -> Result<(Vec<RowMove>, Vec<Conflict>)> {
    let (mut moves, mut conflicts) = (Vec::new(), Vec::new());
    for (table_id, table_rows) in &collisions.iter().chunk_by(|(row, _)| row.table) {
        let table = get_table(&fused.schema, table_id)?;
        let content_key = table.content_key.as_ref().expect("only content keys collide");
        let mut planner = TablePlanner {
            rows,
            entry,
            conflicts: &mut conflicts,
            fused,
            options,
            colliding_rows: collisions,
            table,
            content_key,
            base: BaseView::new(rows.history, rows.branch, rows.version, table)?,
            deriver: KeyDeriver::new(table, content_key),
            next_ordinals: HashMap::new(),
            copies: BTreeMap::new(),
            amended: BTreeSet::new(),
            moved_writes: MovedWrites::default(),
        };
        let (table_rows, move_count) = (table_rows.collect_vec(), moves.len());
        for (row, _) in &table_rows {
            planner.remove_reverted_copies(row, &mut moves)?;
        }
        for &(row, &first_position) in &table_rows {
            for write in planner.list_writes(&row.key, first_position)? {
                moves.extend(planner.remove_second_copy(&write)?);
            }
        }
        // A third copy that moved now would descend from the kept one, and so escape the next round.
        if moves.len() > move_count {
            continue;
        }
        for (row, &first_position) in table_rows {
            planner.plan_row(row, first_position, &mut moves)?;
        }
    }
    Ok((moves, conflicts))
}

struct TablePlanner<'a> {
    rows: &'a RowMerger<'a>,
    entry: &'a Entry,
    conflicts: &'a mut Vec<Conflict>,
    fused: &'a Snapshot,
    options: &'a SeparationOptions,
    colliding_rows: &'a BTreeMap<RowId, u64>,
    table: &'a TableSchema,
    content_key: &'a ContentKey,
    base: BaseView<'a>,
    deriver: KeyDeriver,
    /// For each content key that a move has used, an ordinal below which none is free.
    next_ordinals: HashMap<[u8; 16], u64>,
    /// The rows that the moves so far insert.
    copies: BTreeMap<Key, Row>,
    /// The position and the key of each write that they amend.
    amended: BTreeSet<(u64, Key)>,
    moved_writes: MovedWrites,
}

impl TablePlanner<'_> {
    fn remove_reverted_copies(&mut self, row: &RowId, moves: &mut Vec<RowMove>) -> Result<()> {
        let RowMerger { reader, version, .. } = *self.rows;
        let amended =
            list_amended_writes(reader, version, self.table, &row.key, reader.branch.end_position)?;
        for (stamp, copy) in list_reverted_copies(self.rows, self.table, row, &amended)? {
            if let Some((false, insert)) = self.find_live_insert(&stamp, &copy.key)? {
                let amendments = vec![self.amend_write(&insert, AmendmentKind::Retract)];
                moves.push(RowMove { amendments, ..RowMove::default() });
            }
        }
        Ok(())
    }

    fn plan_row(
        &mut self,
        row: &RowId,
        first_position: u64,
        moves: &mut Vec<RowMove>,
    ) -> Result<()> {
        let mut writes = self.list_writes(&row.key, first_position)?;
        let base_row = self.base.get_row(&row.key)?.map(|(row, _)| row);
        while let Some(collisions) = self.rows.collisions
            && let Some(collision) = collisions.find_collision(
                self.rows,
                self.table,
                row,
                &writes,
                base_row.is_some(),
            )?
        {
            let (insert, other) = match collision {
                Collision::Inserts([first, second]) if self.options.keeps_incoming_keys => {
                    (first, Some(second))
                }
                Collision::Inserts([first, second]) => (second, Some(first)),
                Collision::Base(insert) => (insert, None),
            };
            let (stamp, other) = (insert.stamp.clone(), other.map(|it| it.stamp.clone()));
            let is_kept = |write: &mut DecodedWrite| match &other {
                Some(other) => write.stamp.includes(other),
                None => write.write.observed_base.is_some(),
            };
            let moved = writes.extract_if(.., |it| it.stamp.includes(&stamp)).collect_vec();
            let kept = writes.extract_if(.., is_kept).collect_vec();
            moves.extend(self.plan_move(
                row,
                &moved,
                &kept,
                base_row.as_ref(),
                writes.is_empty(),
            )?);
            writes.extend(kept);
            writes.sort_by_key(|write| write.stamp.position);
        }
        Ok(())
    }

    /// Separates the row of the `moved` writes from that of the `kept` ones, or else from `base_row`.
    /// Returns `None` if the two must merge as one row, usually with a conflict.
    fn plan_move(
        &mut self,
        row: &RowId,
        moved: &[DecodedWrite],
        kept: &[DecodedWrite],
        base_row: Option<&Row>,
        are_only_writes: bool,
    ) -> Result<Option<RowMove>> {
        let Some(moved_row) = self.merge_side(moved, base_row) else { return Ok(None) };
        let kept_row = self.merge_side(kept, base_row).flatten();
        let is_same_content = self.has_same_content(moved_row.as_ref(), kept_row.as_ref());
        let are_distinct = self.content_key.on_duplicate == DuplicateRule::Keep
            || (!is_same_content && moved_row.is_some() && kept_row.is_some());
        let is_incoming = moved[0].stamp.position >= self.rows.reader.branch.end_position;
        // A migrated row cannot be retracted, but it can be copied so that an edited row stays.
        let moves_base = kept.is_empty() && are_only_writes && !is_incoming && !is_same_content;
        // The children of a row that moves would silently refer to other content.
        let changes_parent = !is_same_content && moved_row.is_some();
        if !are_distinct {
            return Ok(None);
        }
        if changes_parent && self.has_children(row, is_incoming || moves_base)? {
            let is_reported = self.conflicts.last().is_some_and(|it| it.rows[0] == *row);
            if !is_reported && self.is_new_collision(row, &moved[0], kept)? {
                let (kind, rows) = (ConflictKind::Existence, vec![row.clone()]);
                let conflict = self.rows.create_conflict(
                    self.table,
                    kind,
                    rows,
                    Vec::new(),
                    REFERENCED_REASON,
                );
                self.conflicts.push(conflict);
            }
            return Ok(None);
        }
        match (moved_row, kept_row) {
            (Some(edited), Some(base_row)) if moves_base => {
                let identity =
                    ObservedBase::compute_digest(&encode(&(row, moved[0].stamp.id, "base")));
                let mut writes = Vec::from_iter(self.insert_copy(base_row, identity)?);
                writes.push(self.create_insert(&edited, WriteKind::Resolution)?);
                Ok(Some(RowMove { writes, ..RowMove::default() }))
            }
            (moved_row, _) => self.move_side(row, moved, moved_row).map(Some),
        }
    }

    /// Returns whether this merge is the first to meet both `insert` and the other `row`, which has the
    /// `kept` writes. Rows that a log of format version 2 or older has fused remain one row.
    fn is_new_collision(
        &self,
        row: &RowId,
        insert: &DecodedWrite,
        kept: &[DecodedWrite],
    ) -> Result<bool> {
        let RowMerger { history, reader, version, .. } = *self.rows;
        let other = kept.first().filter(|it| it.get_inserted_row().is_some());
        let is_incoming = |it: &DecodedWrite| it.stamp.position >= reader.branch.end_position;
        let is_other_incoming = match other {
            Some(other) => is_incoming(other),
            None if version > reader.branch.get_version() => true,
            None => {
                let base = BaseView::new(history, reader.branch, version, self.table)?;
                base.get_row(&row.key)?.is_none()
            }
        };
        let is_merged_in_source = self.entry.list_stamped_commits().any(|(stamp, commit)| {
            matches!(commit.kind, CommitKind::Entry { .. })
                && stamp.includes(&insert.stamp)
                && other.is_none_or(|it| stamp.includes(&it.stamp))
        });
        Ok(is_incoming(insert) != is_other_incoming && !is_merged_in_source)
    }

    /// Returns the live writes to `key` that no move has amended.
    fn list_writes(&self, key: &Key, first_position: u64) -> Result<Vec<DecodedWrite>> {
        let mut writes =
            self.rows.list_writes(self.rows.version, self.table, key, first_position)?;
        writes.retain(|it| !self.amended.contains(&(it.stamp.position, key.clone())));
        Ok(writes)
    }

    /// Returns the row or the absence that `writes` alone produce, or `None` if they conflict.
    fn merge_side(&self, writes: &[DecodedWrite], base_row: Option<&Row>) -> Option<Option<Row>> {
        let heads = find_heads(writes.iter(), |write| &write.stamp);
        if heads.iter().any(|head| head.is_delete()) {
            return heads.iter().all(|head| head.is_delete()).then_some(None);
        }
        let base_row =
            base_row.filter(|_| writes.iter().all(|it| it.write.observed_base.is_some()));
        let mut row = writes.iter().find_map(DecodedWrite::get_inserted_row).or(base_row)?.clone();
        for (index, column) in self.table.columns.iter().enumerate() {
            let at = ColumnReference { column, index };
            row[index] = match column.merge_rule {
                _ if !writes.iter().any(|write| write.is_writing(column.id)) => continue,
                Some(MergeRule::Sum) => {
                    merge_counter(writes, at, base_row.map(|row| &row[index]), None)?
                }
                _ => CellHeads::find(writes, at).merge(None, Inherited::default())?,
            };
        }
        Some(Some(row))
    }

    fn has_same_content(&self, left: Option<&Row>, right: Option<&Row>) -> bool {
        !self.table.has_changed_cells(&self.content_key.source_columns, left, right)
    }

    /// Returns whether the incoming commits, or else the branch, have a row that refers to `row`.
    fn has_children(&self, row: &RowId, is_incoming: bool) -> Result<bool> {
        let RowMerger { history, reader, version, .. } = *self.rows;
        let previous = match version <= reader.branch.get_version() {
            true => history.get_head_at(reader.branch, version)?,
            false => Snapshot::new(self.fused.schema.clone()),
        };
        let values = self.table.decode_key(&row.key)?;
        for (child, foreign_key) in self.fused.schema.list_references_to(row.table) {
            if foreign_key.parent_columns != self.table.primary_key {
                continue;
            }
            let find_keys = |rows: &Snapshot| {
                rows.find_keys(reader.nodes, child, &foreign_key.columns, &values, usize::MAX)
            };
            let previous_keys = BTreeSet::from_iter(find_keys(&previous)?);
            if find_keys(self.fused)?.iter().any(|key| previous_keys.contains(key) != is_incoming) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Retracts `writes`, which made `merged` of `row`, and inserts `merged` under another key.
    fn move_side(
        &mut self,
        row: &RowId,
        writes: &[DecodedWrite],
        merged: Option<Row>,
    ) -> Result<RowMove> {
        let mut inserts = writes.iter().filter(|it| it.get_inserted_row().is_some());
        let insert = inserts.next_back().expect("a side starts with an insert");
        let identity = match insert.write.kind {
            WriteKind::Copy(identity) => identity,
            _ => compute_copy_identity(row, insert.stamp.id),
        };
        // An insert that was restored concurrently with its move is live beside its copy.
        if writes.len() == 1 && insert.write.kind == WriteKind::Edit {
            let RowMerger { reader, version, .. } = *self.rows;
            for (stamp, copy) in reader.list_copies(version, &identity, insert.stamp.position)? {
                if let Some((_, copy)) = self.find_live_insert(&stamp, &copy.key)? {
                    return Ok(self.remove_duplicate(&copy, insert));
                }
            }
        }
        let copy = merged.map(|merged| self.insert_copy(merged, identity)).transpose()?;
        let amendments =
            writes.iter().map(|it| self.amend_write(it, AmendmentKind::Retract)).collect();
        Ok(RowMove { amendments, writes: Vec::from_iter(copy.flatten()) })
    }

    /// Two merges can move one row independently. If `copy` has such a twin, retracts one of the two
    /// that nobody has written since. Confirming the other makes the opposite choice a conflict.
    fn remove_second_copy(&mut self, copy: &DecodedWrite) -> Result<Option<RowMove>> {
        for (stamp, other_row) in list_other_copies(self.rows, self.table, copy)? {
            let mut pair = Vec::new();
            for (stamp, key) in [(&stamp, &other_row.key), (&copy.stamp, &copy.write.key)] {
                pair.extend(self.find_live_insert(stamp, key)?);
            }
            // A copy that one merge moved on is still live if another merge confirmed it.
            pair.sort_by_key(|(is_written, insert)| {
                (!is_written, stamp.descends_from(&insert.stamp), insert.stamp.position)
            });
            if let [(_, kept), (false, removed)] = &pair[..]
                && self.has_same_content(kept.get_inserted_row(), removed.get_inserted_row())
            {
                return Ok(Some(self.remove_duplicate(kept, removed)));
            }
            // One merge can have moved the row with edits that the other lacked.
            for ((_, kept), (is_written, removed)) in pair.iter().cartesian_product(&pair) {
                if !is_written
                    && self.moved_writes.is_outdated(self.rows, self.entry, removed, kept)?
                {
                    return Ok(Some(self.remove_duplicate(kept, removed)));
                }
            }
        }
        Ok(None)
    }

    /// Confirms `kept` and retracts `removed`, which are two inserts of one row.
    fn remove_duplicate(&mut self, kept: &DecodedWrite, removed: &DecodedWrite) -> RowMove {
        let decisions = [(kept, AmendmentKind::Confirm), (removed, AmendmentKind::Retract)];
        let amendments = decisions.map(|(write, kind)| self.amend_write(write, kind)).into();
        RowMove { amendments, ..RowMove::default() }
    }

    /// Returns the insert of `key` by the commit `stamp` unless it is retracted, preceded by whether
    /// a later commit has written that row.
    fn find_live_insert(&self, stamp: &Stamp, key: &Key) -> Result<Option<(bool, DecodedWrite)>> {
        let mut writes = self.list_writes(key, stamp.position)?.into_iter();
        let insert = writes.next().filter(|it| it.stamp == *stamp);
        Ok(insert.map(|it| (writes.any(|later| later.stamp.includes(stamp)), it)))
    }

    fn amend_write(&mut self, write: &DecodedWrite, kind: AmendmentKind) -> super::RowAmendment {
        let key = &write.write.key;
        self.amended.insert((write.stamp.position, key.clone()));
        (
            (write.stamp.id, kind),
            (RowId { table: self.table.id, key: key.clone() }, write.write.clone()),
        )
    }

    /// Returns the insert of `row` under the key that an `INSERT` of it would take, or `None` if the
    /// table stores equal rows once and has that row already.
    fn insert_copy(
        &mut self,
        mut row: Row,
        identity: [u8; 16],
    ) -> Result<Option<(RowId, RowWrite)>> {
        let (table, nodes) = (self.table, self.rows.reader.nodes);
        let (tree, first_uuid) =
            (self.fused.get_rows_tree(table.id), self.deriver.derive_uuid(&row, 0));
        let key_index = table.get_content_key_index().expect("the table has a content key");
        let is_written = |key: &Key| {
            Ok::<_, crate::HistoryError>(
                !self
                    .rows
                    .list_writes(
                        self.rows.version,
                        table,
                        key,
                        self.rows.reader.branch.end_position,
                    )?
                    .is_empty(),
            )
        };
        if self.content_key.on_duplicate != DuplicateRule::Keep {
            let range = get_ordinal_range(first_uuid);
            let copies = self.copies.range(Key(range.start.into())..Key(range.end.into()));
            let stored = list_ordinal_rows(nodes, table, &tree, first_uuid)?;
            for (key, other) in stored.iter().map(|(key, row)| (key, row)).chain(copies) {
                row[key_index] = other[key_index].clone();
                if row == *other
                    && !self
                        .colliding_rows
                        .contains_key(&RowId { table: table.id, key: key.clone() })
                {
                    return Ok(None);
                }
            }
        }
        let mut ordinal = self.next_ordinals.get(&first_uuid).copied().unwrap_or(0);
        let key = loop {
            ordinal = find_free_ordinal(nodes, &tree, first_uuid, ordinal)?;
            let key = encode_content_key(first_uuid, ordinal);
            // A row can be absent from the fused rows only because it has a conflict.
            if !is_written(&key)? && self.base.get_row(&key)?.is_none() {
                break key;
            }
            ordinal += 1;
        };
        self.next_ordinals.insert(first_uuid, ordinal + 1);
        row[key_index] = Value::Uuid(add_ordinal(first_uuid, ordinal));
        let insert = self.create_insert(&row, WriteKind::Copy(identity))?;
        self.copies.insert(key, row);
        Ok(Some(insert))
    }

    fn create_insert(&self, row: &Row, kind: WriteKind) -> Result<(RowId, RowWrite)> {
        let (key, delta) =
            (self.table.encode_key(row), RowDelta::Insert(self.table.encode_row(row)));
        let observed_base = self.base.observe(&key, &delta)?;
        let row = RowId { table: self.table.id, key: key.clone() };
        Ok((row, RowWrite { kind, observed_base, ..RowWrite::from_delta(key, delta) }))
    }
}
