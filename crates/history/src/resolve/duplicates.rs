//! Moves one of two inserts that have taken the same content key to the next unused ordinal.
//!
//! The merge cannot do that, because its result depends only on the set of commits, and no such function
//! leaves the keys of acknowledged rows alone. So a resolution retracts the insert and adds a
//! [`WriteKind::Copy`]. A move never discards a user's write: it yields to whatever conflicts with it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anabranch_base::encode;
use anabranch_table::{
    DuplicateRule, Key, KeyDeriver, MergeRule, Row, RowId, SchemaVersion, Snapshot, TableSchema,
    Value, add_ordinal, encode_content_key, find_free_ordinal, list_ordinal_rows,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::reconciliation::{Reconciliation, reconcile_instances};
use super::restore::{Restore, RestoredWrite};
use super::sides::Sides;
use super::{ConflictedMerge, Resolution, Side};
use crate::base_view::BaseView;
use crate::history::get_table;
use crate::merge::DecodedWrite;
use crate::operation::AUTOMATIC_OPERATION_FLAG;
use crate::{
    AmendmentKind, Changeset, CommitId, Conflict, ConflictKind, ObservedBase, Result, RowDelta,
    RowWrite, WriteKind, WriteMetadata, WriteTarget,
};

/// The inserts that a resolution has moved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Moves {
    /// By the former key, in the order in which they were made.
    moves: BTreeMap<WriteTarget, Vec<Move>>,
    /// The inserts whose moves have caused a conflict.
    fixed_inserts: BTreeSet<(WriteTarget, CommitId)>,
    /// The amendments that end disputes about earlier moves.
    reconciliation: Reconciliation,
    /// The keys whose reconciliation has left a conflict.
    fixed_keys: BTreeSet<WriteTarget>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Move {
    insert: CommitId,
    retraction: RestoredWrite,
    /// `None` only in a stopped merge of an earlier release, for a row that the table has under another key.
    copy: Option<RowWrite>,
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.moves.is_empty() && self.reconciliation.is_empty()
    }

    /// Adds the retractions of the moved inserts to `restores`, and returns their copies. An insert that
    /// `restores` discard does not move. The indexes of new operations start at `first_index`.
    pub fn add_to_restores(
        &self,
        restores: &mut BTreeMap<WriteTarget, Restore>,
        first_index: u32,
    ) -> Vec<Changeset> {
        let mut copies = BTreeMap::<SchemaVersion, BTreeMap<RowId, RowWrite>>::new();
        if !self.reconciliation.keys().any(|key| restores.contains_key(key)) {
            restores.extend(self.reconciliation.iter().map(|(key, writes)| {
                let operation_index = Some(first_index | AUTOMATIC_OPERATION_FLAG);
                (
                    key.clone(),
                    Restore { operation_index, writes: writes.clone(), ..Restore::default() },
                )
            }));
        }
        for (index, (key, moves)) in (first_index + 1..).zip(&self.moves) {
            let restore = restores.entry(key.clone()).or_default();
            let index = *restore.operation_index.get_or_insert(index | AUTOMATIC_OPERATION_FLAG);
            for Move { retraction, copy, .. } in moves {
                if restore.add_retraction(retraction)
                    && let Some(mut copy) = copy.clone()
                {
                    copy.metadata.get_or_insert_default().operation_indexes = vec![(None, index)];
                    let row = RowId { table: key.row.table, key: copy.key.clone() };
                    copies.entry(key.version).or_default().insert(row, copy);
                }
            }
        }
        copies.iter().map(|(version, rows)| Changeset::from_rows(*version, rows)).collect()
    }

    /// Returns the new key of each move, with the former one.
    fn list_copies(&self) -> impl Iterator<Item = (WriteTarget, &WriteTarget)> {
        self.moves.iter().flat_map(|(former, moves)| {
            moves.iter().filter_map(|it| it.copy.as_ref()).map(move |copy| {
                let row = RowId { table: former.row.table, key: copy.key.clone() };
                (WriteTarget::from_key(former.version, row), former)
            })
        })
    }

    /// Cancels a move from or to a key that one of `conflicts` names, and returns whether there was one.
    /// This finds the inserts that have children, or that a newer version has written.
    fn cancel_conflicting(&mut self, conflicts: &[Conflict]) -> bool {
        let copies: HashMap<_, _> = self.list_copies().collect();
        let (collisions, others): (Vec<_>, Vec<_>) =
            conflicts.iter().partition(|it| it.kind == ConflictKind::KeyCollision);
        let causes = others.iter().flat_map(|conflict| &conflict.causes);
        let reconciled =
            causes.clone().filter(|it| self.reconciliation.contains_key(it)).collect_vec();
        let keys = causes.map(|cause| copies.get(cause).copied().unwrap_or(cause));
        let keys = keys.filter(|key| self.moves.contains_key(key)).unique().cloned().collect_vec();
        // A later decision at an older version can give a copy's key to a migrated row.
        let taken = collisions.iter().filter_map(|it| it.causes.first());
        let taken =
            taken.filter_map(|key| Some(((*copies.get(key)?).clone(), &key.row.key))).collect_vec();
        for (former, key) in &taken {
            let moves = self.moves.entry(former.clone()).or_default();
            moves.retain(|it| it.copy.as_ref().is_none_or(|copy| copy.key != **key));
        }
        for key in &keys {
            let moves = self.moves.entry(key.clone()).or_default();
            self.fixed_inserts.extend(moves.pop().map(|it| (key.clone(), it.insert)));
        }
        self.moves.retain(|_, moves| !moves.is_empty());
        if !reconciled.is_empty() {
            self.fixed_keys.extend(reconciled.iter().copied().cloned());
            self.reconciliation.clear();
        }
        !keys.is_empty() || !taken.is_empty() || !reconciled.is_empty()
    }
}

/// Returns the identity of every copy of the row that the commit `insert` inserted as `row`.
pub fn compute_copy_identity(row: &RowId, insert: CommitId) -> [u8; 16] {
    ObservedBase::compute_digest(&encode(&(row, insert)))
}

impl DecodedWrite {
    /// Returns the identity of the copies of this insert, whose key is that of `row`.
    pub(crate) fn get_copy_identity(&self, row: &RowId) -> [u8; 16] {
        match self.write.kind {
            WriteKind::Copy(identity) => identity,
            _ => compute_copy_identity(row, self.stamp.id),
        }
    }
}

impl Resolution {
    /// Resolves those of `conflicts` in which an insert can move to another content key, or in which a
    /// move can be discarded, and returns whether there are any. If the insert of either side can move,
    /// that of `moved_side` does.
    pub fn renumber_inserts(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        moved_side: Side,
    ) -> Result<bool> {
        let mut keys = Vec::new();
        for conflict in conflicts {
            let is_collision = conflict.kind == ConflictKind::KeyCollision;
            let causes = conflict.causes.iter().take(if is_collision { 1 } else { usize::MAX });
            for key in causes.filter(|cause| cause.column.is_none()) {
                let schema = merge.history.get_schema(merge.merged, key.version)?;
                if get_table(&schema, key.row.table)?.content_key.is_some() {
                    keys.push((key, is_collision));
                }
            }
        }
        if keys.is_empty() {
            return Ok(false);
        }
        if self.moves.cancel_conflicting(conflicts) {
            return Ok(true);
        }
        Sides::run(merge, |sides| {
            keys.retain(|(key, _)| sides.is_amendable(key.version));
            let others = keys.iter().filter(|it| !it.1).map(|it| it.0).unique().collect_vec();
            let mut is_changed = false;
            for key in &others {
                is_changed |= self.reconcile_key(sides, key, moved_side)?;
            }
            for key in if is_changed { &[] } else { &others[..] } {
                is_changed |= self.discard_moves(sides, moved_side, key)?
                    || self.discard_moves(sides, moved_side.to_opposite(), key)?;
            }
            let collisions = keys.iter().filter(|it| it.1 && !is_changed).map(|it| it.0);
            let disputes = conflicts.iter().filter(|it| it.kind == ConflictKind::Existence);
            let collisions = collisions.collect_vec();
            let Some(first) = collisions.first() else { return Ok(is_changed) };
            let mut mover = InsertMover {
                sides,
                rows: merge.history.get_head_at(merge.merged, first.version)?,
                new_keys: self.moves.list_copies().map(|(key, _)| key).collect(),
                next_ordinals: HashMap::new(),
                disputed_keys: disputes.flat_map(|it| &it.causes).collect(),
            };
            for key in collisions {
                if let Some(found) = mover.find_move(&self.moves, key, moved_side)? {
                    self.moves.moves.entry(key.clone()).or_default().push(found);
                    is_changed = true;
                }
            }
            Ok(is_changed)
        })
    }

    /// If the sides disagree about `key` only because of moves, ends that dispute and returns true.
    fn reconcile_key(
        &mut self,
        sides: &Sides,
        key: &WriteTarget,
        moved_side: Side,
    ) -> Result<bool> {
        let (history, moves) = (sides.read_target(key)?, &mut self.moves);
        let has_moved_twice = history.list_amended().any(|it| it.list_retractions().len() > 1);
        if !history.is_disputed() && !has_moved_twice {
            return Ok(false);
        }
        let is_decided = |key| {
            self.restores.contains_key(key)
                || moves.moves.contains_key(key)
                || moves.fixed_keys.contains(key)
        };
        let found = reconcile_instances(sides, key, moved_side)?.unwrap_or_default();
        if found.keys().any(is_decided) {
            return Ok(false);
        }
        let mut is_changed = false;
        for (key, mut writes) in found {
            let earlier = moves.reconciliation.entry(key).or_default();
            writes.retain(|write| !earlier.contains(write));
            is_changed |= !writes.is_empty();
            earlier.extend(writes);
        }
        Ok(is_changed)
    }

    /// Discards the moves that `loser` has made from or to `key`, and returns whether there are any. It
    /// discards none if that would affect a user's write.
    fn discard_moves(&mut self, sides: &Sides, loser: Side, key: &WriteTarget) -> Result<bool> {
        let (mut targets, mut pending) = (BTreeMap::new(), vec![key.clone()]);
        let mut kept_copies = Vec::new();
        while let Some(target) = pending.pop() {
            if targets.contains_key(&target) {
                continue;
            }
            let is_decided =
                |it: &Restore| it.loser == Some(loser.to_opposite()) || !it.is_automatic();
            if self.restores.get(&target).is_some_and(is_decided) {
                return Ok(false);
            }
            let (history, mut commits) = (sides.read_target(&target)?, Vec::new());
            let writes = &sides.read_key(target.version, &target.row)?.writes;
            for stamp in self.list_losing(sides, loser, &target, &history) {
                let write = history.list_writes().find(|write| write.stamp == *stamp);
                match sides.find_operation(stamp, &target)?.filter(|it| it.is_automatic) {
                    Some(operation) if !write.is_some_and(|copy| is_used(writes, copy)) => {
                        pending.extend(operation.targets.iter().cloned());
                        commits.push(stamp.id);
                    }
                    // The first insert of a key builds on nothing, so no side can disagree about it.
                    None if write
                        .is_some_and(|it| matches!(it.write.delta, RowDelta::Insert(_)))
                        && !writes.iter().any(|it| stamp.descends_from(&it.stamp)) => {}
                    _ => return Ok(false),
                }
            }
            // A concurrent merge that keeps the discarded copy instead must conflict with this one.
            for insert in history.list_writes().filter(|it| history.find_amended(it).is_some()) {
                let (identity, reader) =
                    (insert.get_copy_identity(&target.row), sides.writes.reader);
                let copies = reader.list_copies(target.version, &identity, sides.first_position)?;
                let copies = copies.into_iter().map(|(_, row)| row);
                kept_copies.extend(copies.map(|row| WriteTarget::from_key(target.version, row)));
            }
            targets.insert(target, commits);
        }
        if targets.values().all(Vec::is_empty) {
            return Ok(false);
        }
        for copy in kept_copies.into_iter().filter(|copy| !self.restores.contains_key(copy)) {
            if !sides.read_target(&copy)?.is_disputed() {
                targets.entry(copy).or_default();
            }
        }
        self.discard_automatically(sides, loser, targets).map(|()| true)
    }
}

/// Returns whether another of `writes`, which are to one key, has updated or deleted the row of `insert`.
pub(super) fn is_used(writes: &[DecodedWrite], insert: &DecodedWrite) -> bool {
    writes.iter().any(|write| {
        write.stamp.descends_from(&insert.stamp) && (write.is_update() || write.is_row_removal())
    })
}

/// Chooses the moves of one round.
struct InsertMover<'a> {
    sides: &'a Sides<'a>,
    /// The merged rows at the version of the collisions.
    rows: Snapshot,
    /// The keys that the moves so far take.
    new_keys: BTreeSet<WriteTarget>,
    /// For each table and content that has moved, an ordinal below which none is free.
    next_ordinals: HashMap<RowId, u64>,
    /// A further move of a copy under one of these keys would end the dispute on whether its row exists.
    disputed_keys: HashSet<&'a WriteTarget>,
}

impl InsertMover<'_> {
    /// Returns the move of one of the newest inserts of `key`, unless none can move.
    fn find_move(
        &mut self,
        earlier: &Moves,
        key: &WriteTarget,
        moved_side: Side,
    ) -> Result<Option<Move>> {
        let (sides, schema) = (self.sides, self.rows.schema.clone());
        let (ConflictedMerge { history, merged, .. }, table) =
            (*sides.merge, get_table(&schema, key.row.table)?);
        // A migrated row can collide with an insert that both sides have.
        let writes = match history.get_base_row(merged, key.version, &key.row)? {
            Some(_) => sides.writes.read_key(
                key.version,
                &key.row,
                merged.get_first_position(key.version),
            )?,
            None => sides.read_key(key.version, &key.row)?,
        };
        let target = writes.select_target(table, None);
        let mut inserts = target.list_newest(|_| true);
        inserts.retain(|insert| {
            matches!(insert.write.delta, RowDelta::Insert(_))
                && !insert.write.kind.is_resolution()
                && !insert.is_key_change()
                && (insert.write.original_key.is_none() || !self.disputed_keys.contains(key))
                && !sides.is_resolving(&insert.stamp)
                && !is_used(&writes.writes, insert)
                && !earlier.fixed_inserts.contains(&(key.clone(), insert.stamp.id))
                && !earlier
                    .moves
                    .get(key)
                    .into_iter()
                    .flatten()
                    .any(|it| it.insert == insert.stamp.id)
        });
        inserts.sort_by_key(|insert| sides.find_side(&insert.stamp) != Some(moved_side));
        for insert in inserts {
            let Some((row, content_key)) =
                insert.get_inserted_row().zip(table.content_key.as_ref())
            else {
                continue;
            };
            let mut deriver = KeyDeriver::new(table, content_key);
            let first_uuid = deriver.derive_uuid(row, 0);
            let mut holders = Vec::new();
            if content_key.on_duplicate != DuplicateRule::Keep {
                let (nodes, tree) = (history.get_nodes(), self.rows.get_rows_tree(table.id));
                holders = list_ordinal_rows(nodes, table, &tree, first_uuid)?;
                holders.retain(|(other, row)| {
                    *other != key.row.key && deriver.derive_uuid(row, 0) == first_uuid
                });
            }
            let copy = match holders.first() {
                None => self.create_copy(table, key, insert, first_uuid)?,
                // Without a write of its own there, the row would vanish with a revert of the holder.
                Some((holder_key, holder))
                    if !insert.is_computed_insert && adds_nothing(table, holder, row) =>
                {
                    let base = BaseView::new(history, merged, key.version, table)?;
                    create_copy_write(table, key, insert, (holder_key.clone(), holder))
                        .with_observed_base(&base)?
                }
                Some(_) => continue,
            };
            let retraction = RestoredWrite::new(insert, key, AmendmentKind::Retract);
            return Ok(Some(Move { insert: insert.stamp.id, retraction, copy: Some(copy) }));
        }
        Ok(None)
    }

    /// Returns the copy of `insert`, which is to `former`, at a free ordinal of `first_uuid`.
    fn create_copy(
        &mut self,
        table: &TableSchema,
        former: &WriteTarget,
        insert: &DecodedWrite,
        first_uuid: [u8; 16],
    ) -> Result<RowWrite> {
        let ConflictedMerge { history, merged, .. } = *self.sides.merge;
        let base = BaseView::new(history, merged, former.version, table)?;
        let get_row = |key: Key| RowId { table: table.id, key };
        let next =
            self.next_ordinals.entry(get_row(encode_content_key(first_uuid, 0))).or_default();
        // A revision of an earlier release keeps the ordinals with which that release has shown it.
        let reuses_keys =
            self.sides.merge.request.separation.is_some() && insert.write.metadata.is_none();
        let is_unused = |row: &RowId| -> Result<bool> {
            let history = self.sides.read_key(former.version, row)?;
            let newest = || history.select_target(table, None);
            Ok(history.writes.is_empty()
                || (reuses_keys && newest().list_newest(|_| true).iter().all(|it| it.is_delete())))
        };
        let (ordinal, row) = loop {
            let tree = self.rows.get_rows_tree(table.id);
            let ordinal = find_free_ordinal(history.get_nodes(), &tree, first_uuid, *next)?;
            let row = get_row(encode_content_key(first_uuid, ordinal));
            *next = ordinal + 1;
            // The merged rows can lack a key because it has a conflict.
            if base.get_row(&row.key)?.is_none()
                && is_unused(&row)?
                && self.new_keys.insert(WriteTarget::from_key(former.version, row.clone()))
            {
                break (ordinal, row);
            }
        };
        let mut cells = insert.get_inserted_row().cloned().unwrap_or_default();
        if let Some(index) = table.get_content_key_index() {
            cells[index] = Value::Uuid(add_ordinal(first_uuid, ordinal));
        }
        Ok(create_copy_write(table, former, insert, (row.key, &cells)))
    }
}

/// Returns the write that repeats `insert`, which is to `former`, as `row` under `key`.
fn create_copy_write(
    table: &TableSchema,
    former: &WriteTarget,
    insert: &DecodedWrite,
    (key, row): (Key, &Row),
) -> RowWrite {
    RowWrite {
        kind: WriteKind::Copy(insert.get_copy_identity(&former.row)),
        original_key: Some(former.row.key.clone()),
        metadata: Some(WriteMetadata { lacks_parents: true, ..WriteMetadata::default() }),
        ..RowWrite::from_delta(key, RowDelta::Insert(table.encode_row(row)))
    }
}

/// Returns whether merging an insert of `row` into `holder`, which has its content, would change nothing.
fn adds_nothing(table: &TableSchema, holder: &Row, row: &Row) -> bool {
    table.columns.iter().enumerate().all(|(index, column)| {
        table.is_content_key(index)
            || (holder[index] == row[index] && column.merge_rule != Some(MergeRule::Sum))
    })
}
