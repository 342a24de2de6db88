//! What a write records beyond its net change: its operation, its parents and a reused key.

use anabranch_base::{decode, encode};
use anabranch_table::{ColumnId, Key, Row, RowId, TableSchema};
use anabranch_tree::{NodeStore, Tree};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::base_view::BaseView;
use crate::{BulkWrite, Origin, Result, RowDelta, RowWrite, WriteKind};

/// What a commit of format version 4 records about a write. The default is that of an ordinary
/// write, and takes no bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteMetadata {
    /// The operation of each linked cell, or with `None` that of the whole write. The writes and
    /// amendments of one commit that have the same index can only be discarded together. Any other
    /// cell or write is an operation by itself.
    pub operation_indexes: Vec<(Option<ColumnId>, u32)>,
    /// The parents of the written references. A reference is omitted if its values are the primary
    /// key of its parent and that parent has no origins.
    pub parents: Vec<ObservedParent>,
    /// Whether `parents` was not recorded, as in a row of a bulk write.
    pub lacks_parents: bool,
    /// The encoded row, if the delta is an update although the key has passed to another row.
    pub inserted_row: Option<Bytes>,
    /// For a delete, the children that its commit had inserted before it.
    pub inserted_children: Vec<InsertedChild>,
}

/// A row on which an `ON DELETE` action has run in the commit that inserted it, with the assigned column
/// unless the action deleted it. No write has its earlier state, so it is lost even if the delete is discarded.
pub type InsertedChild = (RowId, Option<ColumnId>);

impl WriteMetadata {
    /// Returns the operation index of the cell `column`, or with `None` of the whole write.
    pub fn get_operation_index(&self, column: Option<ColumnId>) -> Option<u32> {
        let mut indexes = self.operation_indexes.iter();
        indexes.find(|(linked, _)| linked.is_none() || *linked == column).map(|(_, index)| *index)
    }
}

/// The row to which a written reference led after its commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservedParent {
    /// The index of the foreign key in [`TableSchema::foreign_keys`] at the write's version.
    pub foreign_key_index: u32,
    /// The parent's primary key, unless the referring values are that key.
    pub key: Option<Key>,
    /// The origins of the migrated row under that key. Empty if the commit put the parent there.
    pub origins: Vec<Origin>,
}

/// The value of a key in [`BulkWrite::metadata`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkRowMetadata {
    /// See [`RowWrite::kind`].
    pub kind: WriteKind,
    /// See [`RowWrite::original_key`].
    pub original_key: Option<Key>,
    /// See [`WriteMetadata::operation_indexes`].
    pub operation_indexes: Vec<(Option<ColumnId>, u32)>,
    /// The referring columns that are written with their previous values, because they lead to
    /// another parent.
    pub rewritten_columns: Vec<ColumnId>,
    /// See [`WriteMetadata::inserted_children`].
    pub inserted_children: Vec<InsertedChild>,
}

impl Default for BulkRowMetadata {
    fn default() -> Self {
        let (original_key, operation_indexes, rewritten_columns, inserted_children) =
            Default::default();
        Self {
            kind: WriteKind::Edit,
            original_key,
            operation_indexes,
            rewritten_columns,
            inserted_children,
        }
    }
}

impl BulkRowMetadata {
    /// Returns the bytes that the tree stores.
    pub fn to_bytes(&self) -> Bytes {
        encode(self).into()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Ok(decode("metadata of a bulk write", bytes)?)
    }
}

impl RowWrite {
    /// Returns whether the write changes which row has its key: an insert, a delete, a reinsert or a
    /// part of a key change.
    pub fn is_structural(&self) -> bool {
        !matches!(self.delta, RowDelta::Update(_)) || self.kind.is_reusing_key()
    }

    /// Sets [`Self::observed_base`]. A write that reuses a key observes what an insert does.
    pub(crate) fn with_observed_base(self, base: &BaseView) -> Result<Self> {
        let insert = self.get_inserted_bytes().cloned().map(RowDelta::Insert);
        let observed_base = base.observe(&self.key, insert.as_ref().unwrap_or(&self.delta))?;
        Ok(Self { observed_base, ..self })
    }

    /// Returns the encoded row that this write puts under its key. It is `None` for an update of cells,
    /// for a delete, and for a key that a commit of format version 3 or older has reused.
    pub fn get_inserted_bytes(&self) -> Option<&Bytes> {
        match &self.delta {
            RowDelta::Insert(row) => Some(row),
            _ => self.metadata.as_ref()?.inserted_row.as_ref(),
        }
    }
}

impl BulkWrite {
    /// Returns whether a tree other than `before` and `after` says something about single keys.
    pub fn has_listed_keys(&self) -> bool {
        self.list_key_trees().any(|tree| !tree.is_empty())
    }

    /// Returns the trees that have every written key whose row is equal in `before` and `after`.
    pub fn list_key_trees(&self) -> impl Iterator<Item = &Tree> {
        std::iter::once(&self.key_updates).chain(&self.metadata)
    }

    /// Returns the entry of `key` in [`Self::metadata`]. A written key without one has the default.
    pub fn find_metadata(&self, nodes: &NodeStore, key: &Key) -> Result<Option<BulkRowMetadata>> {
        let Some(tree) = &self.metadata else { return Ok(None) };
        tree.get(nodes, key)?.map(|bytes| BulkRowMetadata::from_bytes(&bytes)).transpose()
    }

    /// Returns the entries of [`Self::metadata`], in key order.
    pub fn list_metadata(
        &self,
        nodes: &NodeStore,
    ) -> impl Iterator<Item = Result<(Key, BulkRowMetadata)>> + use<> {
        Tree::default().diff(nodes, &self.metadata.clone().unwrap_or_default()).map(|entry| {
            let entry = entry?;
            Ok((Key(entry.key), BulkRowMetadata::from_bytes(&entry.after.unwrap_or_default())?))
        })
    }

    /// Returns the write to `key` as a list would have it, but without [`RowWrite::observed_base`].
    pub fn find_row_write(
        &self,
        nodes: &NodeStore,
        table: &TableSchema,
        key: &Key,
    ) -> Result<Option<RowWrite>> {
        if self.metadata.is_none() {
            return self.find_unrecorded_write(nodes, table, key);
        }
        let before = super::read_row(nodes, table, &self.before, key)?;
        let after = super::read_row(nodes, table, &self.after, key)?;
        let entry = self.find_metadata(nodes, key)?.unwrap_or_default();
        let write = entry.create_write(table, key, before.as_ref(), after.as_ref());
        Ok(write.map(|mut write| {
            write.relative_columns = write.select_relative_columns(table, &self.read_columns);
            write.metadata.iter_mut().for_each(|metadata| metadata.lacks_parents = true);
            write
        }))
    }
}

impl BulkRowMetadata {
    /// Returns the write with this metadata that turns the row `before` into `after`, if there is one.
    pub(crate) fn create_write(
        self,
        table: &TableSchema,
        key: &Key,
        before: Option<&Row>,
        after: Option<&Row>,
    ) -> Option<RowWrite> {
        let Self { kind, original_key, operation_indexes, rewritten_columns, inserted_children } =
            self;
        let mut metadata =
            WriteMetadata { operation_indexes, inserted_children, ..WriteMetadata::default() };
        let delta = match before.zip(after) {
            Some((before, after)) if kind.is_reusing_key() => {
                metadata.inserted_row = Some(table.encode_row(after));
                RowDelta::compute(table, Some(before), Some(after))
                    .unwrap_or_else(|| RowDelta::from_equal_row(table, after))
            }
            Some((before, after)) => {
                RowDelta::compute_update(table, before, after, &rewritten_columns)?
            }
            None => RowDelta::compute(table, before, after)?,
        };
        let (metadata, write) = (Some(metadata), RowWrite::from_delta(key.clone(), delta));
        Some(RowWrite { kind, original_key, metadata, ..write })
    }
}
