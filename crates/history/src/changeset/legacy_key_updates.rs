//! Finds the keys that a commit of format version 1 or 2 has passed to another row.
//!
//! Version 1, of release 0.1.0, records only the net change of each key. If a row took the key of another one, that
//! change is an update whose new values another write of the commit has removed, or whose former values it has
//! inserted. Such a commit may instead have copied cells, which nothing tells apart.
//!
//! Version 2 gives that update the kind [`WriteKind::KeyUpdate`].

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_table::{ColumnId, RowChange, TableSchema, encode_cell, split_encoded_cells};
use anabranch_tree::NodeStore;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::{BulkWrite, CommitContent, Result, RowDelta, RowWrite, TableWrites, WriteKind};

/// In a bulk write that removes more distinct cells than this, every value counts as removed.
const MAX_REMOVED_CELL_COUNT: usize = 500_000;

const MAX_CACHED_WRITE_COUNT: usize = 16;

/// The hash of a bulk write and its table, and the result of [`BulkWrite::find_removed_cells`].
type ScannedWrite = ([u8; HASH_LENGTH], Option<Arc<RemovedCells>>);

/// A bulk write is decoded again for each of its rows, so it cannot keep the result of its scan.
static SCANNED_WRITES: Mutex<VecDeque<ScannedWrite>> = Mutex::new(VecDeque::new());

impl CommitContent {
    /// If a write of format version 1 or 2 may have given its key to another row, returns this content with
    /// the kinds that the present version gives to the parts of key updates.
    pub(crate) fn mark_legacy_key_updates(&self) -> Option<Self> {
        let mut marked = None;
        for (index, changeset) in self.changesets.iter().enumerate() {
            for (table_index, (_, writes)) in changeset.tables.iter().enumerate() {
                if let TableWrites::Rows(writes) = writes
                    && let Some(writes) = mark_writes(writes)
                {
                    let changeset =
                        &mut marked.get_or_insert_with(|| self.clone()).changesets[index];
                    changeset.tables[table_index].1 = TableWrites::Rows(writes);
                }
            }
        }
        marked
    }
}

fn mark_writes(writes: &[RowWrite]) -> Option<Vec<RowWrite>> {
    let is_reused_key = |write: &RowWrite| {
        write.kind == WriteKind::KeyUpdate && matches!(write.delta, RowDelta::Update(_))
    };
    if writes.iter().any(is_reused_key) {
        let mut marked = writes.to_vec();
        let reused = marked.iter_mut().filter(|write| is_reused_key(write));
        reused.for_each(|write| write.kind = WriteKind::FormerKey);
        return Some(marked);
    }
    if writes.len() < 2 || writes.iter().any(|write| write.kind != WriteKind::LegacyEdit) {
        return None;
    }
    let mut removed = RemovedCells::default();
    writes.iter().for_each(|write| removed.add_cells(write));
    let mark_write = |write: &RowWrite| RowWrite { kind: removed.get_kind(write), ..write.clone() };
    let has_key_update = writes.iter().any(|it| removed.is_reusing_key(it));
    has_key_update.then(|| writes.iter().map(mark_write).collect())
}

impl BulkWrite {
    /// Returns whether release 0.1.0 has made this write, and it may have changed the keys of rows.
    pub(crate) fn may_have_legacy_key_updates(&self) -> bool {
        // A statement that gives many rows new keys derives them from some column.
        self.is_legacy && !self.before.is_empty() && !self.read_columns.is_empty()
    }

    /// Returns the kind that `write`, which is a part of this write of release 0.1.0, would have in a list.
    pub(super) fn get_legacy_kind(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        write: &RowWrite,
    ) -> Result<WriteKind> {
        if !self.may_have_legacy_key_updates() {
            return Ok(WriteKind::LegacyEdit);
        }
        let key = compute_hash(&encode(&(self, table)));
        let cached = SCANNED_WRITES.lock().iter().find(|it| it.0 == key).map(|it| it.1.clone());
        let removed = match cached {
            Some(removed) => removed,
            None => {
                let removed = self.find_removed_cells(nodes, table)?.map(Arc::new);
                let mut cache = SCANNED_WRITES.lock();
                cache.truncate(MAX_CACHED_WRITE_COUNT - 1);
                cache.push_front((key, removed.clone()));
                removed
            }
        };
        Ok(removed.map_or(WriteKind::LegacyEdit, |removed| removed.get_kind(write)))
    }

    /// Returns the cells that this write has removed, if it may have given a key to another row.
    fn find_removed_cells(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
    ) -> Result<Option<RemovedCells>> {
        let list_writes = || {
            self.diff_rows(nodes, table).filter_map_ok(|RowChange { key, before, after }| {
                let delta = RowDelta::compute(table, before.as_ref(), after.as_ref())?;
                let relative_columns = delta.select_written_columns(&self.read_columns);
                Some(RowWrite { relative_columns, ..RowWrite::from_delta(key, delta) })
            })
        };
        let mut removed = RemovedCells::default();
        for write in list_writes() {
            removed.add_cells(&write?);
            if removed.hashes.len() + removed.moved_hashes.len() > MAX_REMOVED_CELL_COUNT {
                removed = RemovedCells { has_every_cell: true, ..RemovedCells::default() };
                break;
            }
        }
        let has_key_update =
            list_writes().process_results(|mut all| all.any(|it| removed.is_reusing_key(&it)))?;
        Ok(has_key_update.then_some(removed))
    }
}

/// The values that the writes of one commit have removed from one table.
#[derive(Default)]
struct RemovedCells {
    /// Of each encoded cell with its column. No schema is at hand, so those of a deleted row have none.
    hashes: HashSet<u64>,
    /// Of the cells of each inserted row that a statement has read. A key update reads the row that it moves.
    moved_hashes: HashSet<u64>,
    /// Whether they were too many, so that every value counts as removed.
    has_every_cell: bool,
}

impl RemovedCells {
    fn hash_cell(column: Option<ColumnId>, cell: &[u8]) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one((column, cell))
    }

    fn add_cells(&mut self, write: &RowWrite) {
        let hash_row = |row| split_encoded_cells(row).map(|cell| Self::hash_cell(None, cell));
        match &write.delta {
            RowDelta::Update(cells) => self.hashes.extend(
                cells.iter().map(|it| Self::hash_cell(Some(it.column), &encode_cell(&it.before))),
            ),
            RowDelta::Delete(row) => self.hashes.extend(hash_row(row)),
            RowDelta::Insert(_) if write.relative_columns.is_empty() => {}
            RowDelta::Insert(row) => self.moved_hashes.extend(hash_row(row)),
        }
    }

    /// The commit may also have edited some cells of the moved row. An increment reads its cell.
    fn is_reusing_key(&self, write: &RowWrite) -> bool {
        let RowDelta::Update(cells) = &write.delta else { return false };
        let assigned = cells.iter().filter(|cell| !write.relative_columns.contains(&cell.column));
        let departed = assigned.clone().filter(|cell| {
            self.moved_hashes.contains(&Self::hash_cell(None, &encode_cell(&cell.before)))
        });
        let arrived = assigned.filter(|cell| {
            let (value, mut columns) =
                (encode_cell(&cell.after), [Some(cell.column), None].into_iter());
            self.has_every_cell
                || columns.any(|column| self.hashes.contains(&Self::hash_cell(column, &value)))
        });
        2 * arrived.count().max(departed.count()) >= cells.len()
    }

    /// Returns the kind of `write`, given that some write of its table is reusing a key.
    fn get_kind(&self, write: &RowWrite) -> WriteKind {
        match write.delta {
            RowDelta::Insert(_) => WriteKind::KeyUpdate,
            RowDelta::Update(_) if !self.is_reusing_key(write) => WriteKind::LegacyEdit,
            _ => WriteKind::FormerKey,
        }
    }
}
