//! The conservative rule for the key updates of release 0.1.0, which recorded only the net change of each key.
//!
//! If a row took the key of another one, that change is an update whose new values another write of the commit
//! has removed. Such a commit may instead have exchanged cells, which nothing tells apart.

use std::collections::HashSet;

use anabranch_table::{encode_cell, split_encoded_cells};

use crate::{CommitContent, RowDelta, RowWrite, TableWrites, WriteKind};

impl CommitContent {
    /// If a write of release 0.1.0 may have given its key to another row, returns this content with such
    /// updates, and the inserts and deletes of their tables, as parts of key updates.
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
    if writes.len() < 2 || writes.iter().any(|write| write.kind != WriteKind::LegacyEdit) {
        return None;
    }
    // No schema is at hand, so the cells of a deleted row have no column.
    let mut removed_cells = HashSet::new();
    for write in writes {
        match &write.delta {
            RowDelta::Update(cells) => removed_cells
                .extend(cells.iter().map(|it| (Some(it.column), encode_cell(&it.before)))),
            RowDelta::Delete(row) => {
                removed_cells.extend(split_encoded_cells(row).map(|cell| (None, cell.to_vec())))
            }
            RowDelta::Insert(_) => {}
        }
    }
    // The commit may also have edited some cells of the moved row. An increment reads its cell.
    let is_reusing_key = |write: &RowWrite| {
        let RowDelta::Update(cells) = &write.delta else { return false };
        let assigned = cells.iter().filter(|cell| !write.relative_columns.contains(&cell.column));
        let moved = assigned.filter(|cell| {
            let mut columns = [Some(cell.column), None].into_iter();
            columns.any(|column| removed_cells.contains(&(column, encode_cell(&cell.after))))
        });
        2 * moved.count() >= cells.len()
    };
    let mark_write = |write: &RowWrite| {
        let kind = match write.delta {
            RowDelta::Insert(_) => WriteKind::KeyUpdate,
            RowDelta::Update(_) if !is_reusing_key(write) => write.kind,
            _ => WriteKind::FormerKey,
        };
        RowWrite { kind, ..write.clone() }
    };
    writes.iter().any(is_reusing_key).then(|| writes.iter().map(mark_write).collect())
}
