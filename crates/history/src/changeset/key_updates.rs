//! The updates of primary keys within a bulk write.

use anabranch_sql::ReadColumns;
use anabranch_table::{Key, TableSchema};
use anabranch_tree::{Edit, NodeStore, Tree, persist_trees};
use itertools::Itertools;

use super::read_row;
use crate::base_view::BaseView;
use crate::record::record_delta;
use crate::{BulkWrite, Result, RowDelta, RowWrite, WriteKind};

impl BulkWrite {
    /// Returns whether the key updates were too many to tell from the other writes.
    pub(crate) fn has_only_key_updates(&self) -> bool {
        self.read_columns.contains(&ReadColumns::FORMER_KEY)
    }

    /// Returns whether a write to `key` is a part of a key update, as far as the format tells.
    pub fn is_key_update(&self, nodes: &NodeStore, key: &Key) -> Result<bool> {
        Ok(self.has_only_key_updates() || self.key_updates.contains_key(nodes, key)?)
    }

    /// Returns the entries of [`Self::key_updates`], in key order.
    pub fn list_key_updates(
        &self,
        nodes: &NodeStore,
    ) -> impl Iterator<Item = Result<(Key, Option<Key>)>> + use<> {
        Tree::default().diff(nodes, &self.key_updates).map(|entry| {
            let entry = entry?;
            Ok((Key(entry.key), entry.after.filter(|bytes| !bytes.is_empty()).map(Key)))
        })
    }

    /// Adds those of `writes`, which are in key order, that are parts of key updates.
    pub(crate) fn add_key_updates(&mut self, nodes: &NodeStore, writes: &[RowWrite]) -> Result<()> {
        let create_edit = |write: &RowWrite| {
            Edit::put(write.key.0.clone(), write.original_key.clone().unwrap_or_default().0)
        };
        let edits = writes.iter().filter(|it| it.kind.is_key_update()).map(create_edit);
        self.edit_key_updates(nodes, &edits.collect_vec())
    }

    pub(crate) fn edit_key_updates(&mut self, nodes: &NodeStore, edits: &[Edit]) -> Result<()> {
        if !edits.is_empty() {
            self.key_updates = self.key_updates.apply(nodes, edits)?;
            persist_trees(nodes, [&self.key_updates])?;
        }
        Ok(())
    }

    /// Returns the delta of the row with `key`, if it is written.
    pub fn find_delta(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        key: &Key,
    ) -> Result<Option<RowDelta>> {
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
        let (entries, nodes) = (self.list_key_updates(nodes), nodes.clone());
        let find_equal_row = move |entry: Result<(Key, _)>| {
            let (key, _) = entry?;
            let before = read_row(&nodes, table, &self.before, &key)?;
            let after = read_row(&nodes, table, &self.after, &key)?;
            let row = before.filter(|row| after.as_ref() == Some(row));
            Ok(row.map(|row| (key, RowDelta::from_equal_row(table, &row))))
        };
        entries.map(find_equal_row).filter_map(Result::transpose)
    }

    /// Returns the write to `key` as a list of writes would have it. `base` is the author's.
    pub(crate) fn find_write(&self, base: &BaseView, key: &Key) -> Result<Option<RowWrite>> {
        let (nodes, table) = (base.lineage.history.get_nodes(), base.table);
        let Some(delta) = self.find_delta(nodes, table, key)? else { return Ok(None) };
        let (entry, mut columns) = (self.key_updates.get(nodes, key)?, self.read_columns.clone());
        if entry.is_some() {
            columns.push(ReadColumns::FORMER_KEY);
        } else if !self.key_updates.is_empty() && !self.has_only_key_updates() {
            columns.retain(|column| !table.primary_key.contains(column));
        }
        let mut write = record_delta(base, key, delta, &columns)?;
        write.original_key = entry.filter(|bytes| !bytes.is_empty()).map(Key);
        if self.is_legacy {
            write.kind = WriteKind::LegacyEdit;
        }
        Ok(Some(write))
    }
}
