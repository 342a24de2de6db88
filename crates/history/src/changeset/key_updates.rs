//! The key changes within a bulk write, and the marks by which earlier releases recorded them.

use anabranch_sql::ReadColumns;
use anabranch_table::{ColumnId, Key, TableSchema};
use anabranch_tree::{NodeStore, Tree};
use itertools::Itertools;

use super::read_row;
use crate::base_view::BaseView;
use crate::{BulkWrite, Result, RowDelta, RowWrite, WriteKind};

impl BulkWrite {
    /// Returns whether the key updates were too many to tell from the other writes, or have format version 2,
    /// which does not list them.
    pub(crate) fn has_only_key_updates(&self) -> bool {
        let marks = [ReadColumns::FORMER_KEY, ReadColumns::LEGACY_FORMER_KEY];
        marks.iter().any(|mark| self.read_columns.contains(mark))
    }

    /// Returns whether a write to `key` is a part of a key update, as far as the format tells.
    pub fn is_key_update(&self, nodes: &NodeStore, key: &Key) -> Result<bool> {
        Ok(self.has_only_key_updates()
            || self.key_updates.contains_key(nodes, key)?
            || self.find_metadata(nodes, key)?.is_some_and(|entry| entry.kind.is_key_update()))
    }

    /// Returns the listed parts of key updates, each with [`RowWrite::original_key`], in key order.
    pub fn list_key_updates(
        &self,
        nodes: &NodeStore,
    ) -> impl Iterator<Item = Result<(Key, Option<Key>)>> + use<> {
        let unrecorded = Tree::default().diff(nodes, &self.key_updates).map(|entry| {
            let entry = entry?;
            Ok((Key(entry.key), entry.after.filter(|bytes| !bytes.is_empty()).map(Key)))
        });
        let recorded = self.list_metadata(nodes).filter_ok(|(_, entry)| entry.kind.is_key_update());
        unrecorded.chain(recorded.map_ok(|(key, entry)| (key, entry.original_key)))
    }

    /// Returns the delta of the row with `key`, if it is written.
    pub fn find_delta(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        key: &Key,
    ) -> Result<Option<RowDelta>> {
        if self.metadata.is_some() {
            return Ok(self.find_row_write(nodes, table, key)?.map(|write| write.delta));
        }
        let before = read_row(nodes, table, &self.before, key)?;
        let after = read_row(nodes, table, &self.after, key)?;
        Ok(match (RowDelta::compute(table, before.as_ref(), after.as_ref()), after) {
            (None, Some(row)) if self.key_updates.contains_key(nodes, key)? => {
                Some(RowDelta::from_equal_row(table, &row))
            }
            (delta, _) => delta,
        })
    }

    /// Returns the deltas that the difference of the trees lacks, in key order.
    pub(super) fn list_equal_rows<'a>(
        &'a self,
        nodes: &NodeStore,
        table: &'a TableSchema,
    ) -> impl Iterator<Item = Result<(Key, RowDelta)>> + use<'a> {
        let keys = self.metadata.as_ref().unwrap_or(&self.key_updates);
        let (entries, nodes) = (Tree::default().diff(nodes, keys), nodes.clone());
        let find_equal_row = move |key: Key| {
            if self.before.get(&nodes, &key)? != self.after.get(&nodes, &key)? {
                return Ok(None);
            }
            Ok(self.find_delta(&nodes, table, &key)?.map(|delta| (key, delta)))
        };
        entries.map(move |entry| find_equal_row(Key(entry?.key))).filter_map(Result::transpose)
    }

    /// Returns the write to `key` as a list of writes would have it. `base` is the author's.
    pub(crate) fn find_write(&self, base: &BaseView, key: &Key) -> Result<Option<RowWrite>> {
        let nodes = base.lineage.history.get_nodes();
        self.find_row_write(nodes, base.table, key)?
            .map(|it| it.with_observed_base(base))
            .transpose()
    }

    /// Implements [`Self::find_row_write`] for a write without [`Self::metadata`].
    pub(super) fn find_unrecorded_write(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        key: &Key,
    ) -> Result<Option<RowWrite>> {
        let Some(delta) = self.find_delta(nodes, table, key)? else { return Ok(None) };
        let (entry, mut columns) = (self.key_updates.get(nodes, key)?, self.read_columns.clone());
        if entry.is_some() {
            columns.push(ReadColumns::FORMER_KEY);
        } else if !self.key_updates.is_empty() && !self.has_only_key_updates() {
            columns.retain(|column| !table.primary_key.contains(column));
        }
        let mut write = decode_pseudocolumns(table, key, delta, &columns);
        write.original_key = entry.filter(|bytes| !bytes.is_empty()).map(Key);
        if self.is_legacy {
            write.kind = self.get_legacy_kind(nodes, table, &write)?;
        }
        Ok(Some(write))
    }
}

/// Returns the write of `delta` to `key` with the kind that the pseudocolumns of `read_columns` give.
fn decode_pseudocolumns(
    table: &TableSchema,
    key: &Key,
    delta: RowDelta,
    read_columns: &[ColumnId],
) -> RowWrite {
    let is_logged = |column: &ColumnId| read_columns.contains(column);
    let mut relative_columns = delta.select_written_columns(read_columns);
    let kind = match delta {
        RowDelta::Insert(_) if table.primary_key.iter().any(is_logged) => WriteKind::KeyUpdate,
        RowDelta::Insert(_) => WriteKind::Edit,
        _ if is_logged(&ReadColumns::FORMER_KEY) => WriteKind::FormerKey,
        RowDelta::Update(_) if is_logged(&ReadColumns::LEGACY_FORMER_KEY) => WriteKind::FormerKey,
        RowDelta::Delete(_) if is_logged(&ReadColumns::LEGACY_FORMER_KEY) => WriteKind::KeyUpdate,
        RowDelta::Update(_) if is_logged(&ReadColumns::DELETED_PARENT) => WriteKind::Replacement,
        _ => WriteKind::Edit,
    };

    if matches!((kind, &delta), (WriteKind::KeyUpdate, RowDelta::Insert(_)))
        && is_logged(&ReadColumns::FORMER_KEY)
    {
        relative_columns.push(ReadColumns::FORMER_KEY);
    }
    RowWrite { kind, relative_columns, ..RowWrite::from_delta(key.clone(), delta) }
}

impl RowWrite {
    /// Returns whether this is an update whose `ON DELETE` actions ran, as those of a `REPLACE` do.
    pub(crate) fn is_replacement(&self) -> bool {
        matches!(self.kind, WriteKind::Replacement | WriteKind::Reinsert)
            || self.relative_columns.contains(&ReadColumns::DELETED_PARENT)
    }
}
