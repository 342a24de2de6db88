//! A snapshot with buffered row changes.
//!
//! Lookups by key and by unique index see the buffer. Changes reach the trees in sorted batches, and
//! large trees are written to the chunk store, so memory does not grow with the number of rows.
//!
//! A batch of scattered index entries rewrites one leaf per row. So once a statement outgrows the
//! buffer, its non-unique indexes are left behind and brought in line by one external sort.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anabranch_table::{
    AccessPath, Index, IndexId, Key, KeyRange, Row, RowChange, Snapshot, TableId, TableSchema,
    TableTrees, Value, encode_content_key, has_ordinal_of, list_ordinal_rows, update_indexes,
};
use anabranch_tree::{BulkContext, Direction, LayeredTree, NodeStore, VisitTrees, persist_trees};

use crate::SqlError;
use crate::metered::{charge_fetched_row, charge_written_row, is_metered};

/// The size of the buffered rows at which they are applied.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// The size of the unwritten tree nodes at which they are written.
const MAX_UNPERSISTED_BYTES: u64 = 64 << 20;

#[derive(Default)]
struct TableBuffer {
    /// The row in the trees and the current row, by key.
    rows: BTreeMap<Key, (Option<Row>, Option<Row>)>,
    /// The key of the current buffered row that holds each value of a unique index.
    unique_holders: HashMap<(IndexId, Key), Key>,
}

pub(super) struct WriteBuffer<'a> {
    pub(super) nodes: &'a NodeStore,
    context: &'a BulkContext,
    snapshot: Snapshot,
    /// For each table whose non-unique indexes are behind, the trees when they were last current.
    deferred_tables: BTreeMap<TableId, TableTrees>,
    tables: BTreeMap<TableId, TableBuffer>,
    buffered_bytes: usize,
    /// A row that was found absent since the last write. It saves an insert a second search.
    absent_row: Option<(TableId, Key)>,
    /// Set before anything is written to the store.
    pub(super) has_stored_chunks: &'a mut bool,
}

impl<'a> WriteBuffer<'a> {
    pub(super) fn new(
        context: &'a BulkContext,
        snapshot: Snapshot,
        has_stored_chunks: &'a mut bool,
    ) -> Self {
        Self {
            nodes: context.nodes(),
            context,
            snapshot,
            deferred_tables: BTreeMap::new(),
            tables: BTreeMap::new(),
            buffered_bytes: 0,
            absent_row: None,
            has_stored_chunks,
        }
    }

    fn find_buffered_row(&self, table: TableId, key: &Key) -> Option<&Option<Row>> {
        self.tables.get(&table)?.rows.get(key).map(|(_, current)| current)
    }

    pub(super) fn get_row(&self, table: TableId, key: &Key) -> Result<Option<Row>, SqlError> {
        match self.find_buffered_row(table, key) {
            Some(row) => Ok(row.clone()),
            None => {
                let row = self.snapshot.get_row(self.nodes, table, key)?;
                charge_fetched_row(row.as_deref()).map(|()| row)
            }
        }
    }

    pub(super) fn contains_row(&self, table: TableId, key: &Key) -> Result<bool, SqlError> {
        if self.absent_row.as_ref().is_some_and(|absent| absent.0 == table && absent.1 == *key) {
            return Ok(false);
        }
        match self.find_buffered_row(table, key) {
            Some(row) => Ok(row.is_some()),
            None => Ok(self.snapshot.get_rows_tree(table).contains_key(self.nodes, key)?),
        }
    }

    /// Returns the current rows that hold an ordinal of the content key `first_uuid`.
    pub(super) fn list_ordinal_rows(
        &mut self,
        table: &TableSchema,
        first_uuid: [u8; 16],
    ) -> Result<BTreeMap<Key, Row>, SqlError> {
        let tree = self.snapshot.get_rows_tree(table.id);
        let mut rows =
            BTreeMap::from_iter(list_ordinal_rows(self.nodes, table, &tree, first_uuid)?);
        rows.values().try_for_each(|row| charge_fetched_row(Some(row)))?;
        let first_key = encode_content_key(first_uuid, 0);
        let buffered = self.tables.get(&table.id).map(|buffer| buffer.rows.range(&first_key..));
        let is_ordinal = |key: &Key| has_ordinal_of(key, first_uuid);
        for (key, (_, current)) in
            buffered.into_iter().flatten().take_while(|(key, _)| is_ordinal(key))
        {
            match current {
                Some(row) => rows.insert(key.clone(), row.clone()),
                None => rows.remove(key),
            };
        }
        self.absent_row = rows.is_empty().then_some((table.id, first_key));
        Ok(rows)
    }

    /// Returns the key of a row that has the cells of `row` in the unique `index`.
    pub(super) fn find_unique_holder(
        &self,
        table: &TableSchema,
        index: &Index,
        row: &[Value],
    ) -> Result<Option<Key>, SqlError> {
        let Some(cells) = table.select_non_null_cells(&index.columns, row) else {
            return Ok(None);
        };
        let buffer = self.tables.get(&table.id);
        if let Some(holder) = buffer
            .and_then(|buffer| buffer.unique_holders.get(&(index.id, Key::from_values(&cells))))
        {
            return Ok(Some(holder.clone()));
        }
        // Another index can start with the same columns, and be behind.
        let tree = self.snapshot.get_tree(table.id, AccessPath::Index(index.id));
        let mut entries =
            KeyRange::from_prefix(&cells).open_cursor(self.nodes, &tree, Direction::Forward);
        while let Some((entry, _)) = entries.next()? {
            let key = Key::from_slice(index.get_primary_key(entry)?);
            if self.find_buffered_row(table.id, &key).is_none() {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// Replaces the current row `before` with `after`. Both have the primary key `key`.
    pub(super) fn write_row(
        &mut self,
        table: &TableSchema,
        key: Key,
        before: Option<Row>,
        after: Option<Row>,
    ) -> Result<(), SqlError> {
        self.absent_row = None;
        let buffer = self.tables.entry(table.id).or_default();
        for index in table.indexes.iter().filter(|index| index.is_unique) {
            let get_entry = |row: &Option<Row>| {
                Some((
                    index.id,
                    Key::from_values(table.select_non_null_cells(&index.columns, row.as_ref()?)?),
                ))
            };
            if let Some(entry) = get_entry(&before) {
                buffer.unique_holders.remove(&entry);
            }
            buffer.unique_holders.extend(get_entry(&after).map(|entry| (entry, key.clone())));
        }
        let byte_count = before.iter().chain(&after).flatten().map(Value::estimate_size).sum();
        if is_metered() {
            let cells = before.iter().flatten().zip(after.iter().flatten());
            let unchanged = cells.filter(|(old, new)| old == new);
            let sizes = unchanged.map(|(old, new)| old.estimate_size() + new.estimate_size());
            charge_written_row(byte_count, sizes.sum())?;
        }
        self.buffered_bytes += byte_count;
        buffer.rows.entry(key).or_insert((before, None)).1 = after;
        if self.buffered_bytes > MAX_BUFFERED_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Returns a snapshot in which `table` and its indexes are current.
    pub(super) fn flush_table(&mut self, table: TableId) -> Result<&Snapshot, SqlError> {
        if self.tables.contains_key(&table) {
            self.flush()?;
        }
        self.update_deferred_indexes(table)?;
        Ok(&self.snapshot)
    }

    pub(super) fn into_snapshot(mut self) -> Result<Snapshot, SqlError> {
        self.flush()?;
        while let Some(&table) = self.deferred_tables.keys().next() {
            self.update_deferred_indexes(table)?;
        }
        Ok(self.snapshot)
    }

    fn update_deferred_indexes(&mut self, table: TableId) -> Result<(), SqlError> {
        let Some(previous) = self.deferred_tables.remove(&table) else { return Ok(()) };
        *self.has_stored_chunks = true;
        let schema = self.snapshot.schema.require_table(table)?;
        let indexes: Vec<_> = list_non_unique_indexes(schema).map(|index| index.id).collect();
        let (previous, mut trees) =
            (previous.compact(self.nodes)?, self.snapshot.get_table_trees(table));
        let rows = trees.rows.compact(self.nodes)?;
        for (id, tree) in update_indexes(self.context, schema, &indexes, &previous, &rows)? {
            trees.set_tree(AccessPath::Index(id), tree.into());
        }
        trees.rows = rows.into();
        self.snapshot.set_table_trees(table, trees);
        Ok(())
    }

    /// Applies `changes` to every tree that is not deferred.
    fn apply_changes(
        &mut self,
        changes: &[(TableId, Vec<RowChange>)],
        should_defer: bool,
    ) -> Result<(), SqlError> {
        let mut snapshot = self.snapshot.clone();
        for (id, changes) in changes.iter().filter(|_| should_defer) {
            let table = snapshot.schema.require_table(*id)?;
            let is_affected = |index: &Index| {
                changes.iter().any(|change| change.affects_columns(table, &index.columns))
            };
            if list_non_unique_indexes(table).any(is_affected) {
                self.deferred_tables.entry(*id).or_insert_with(|| snapshot.get_table_trees(*id));
            }
        }
        for &table in self.deferred_tables.keys() {
            Arc::make_mut(&mut snapshot.schema)
                .get_table_mut(table)?
                .indexes
                .retain(|index| index.is_unique);
        }
        snapshot.apply_changes(self.nodes, changes)?;
        self.snapshot.tables = snapshot.tables;
        Ok(())
    }

    fn flush(&mut self) -> Result<(), SqlError> {
        let list_changes = |buffer: TableBuffer| {
            let changed = buffer.rows.into_iter().filter(|(_, (before, after))| before != after);
            changed
                .map(|(key, (before, after))| RowChange { key, before, after })
                .collect::<Vec<_>>()
        };
        let changes: Vec<_> = std::mem::take(&mut self.tables)
            .into_iter()
            .map(|(table, buffer)| (table, list_changes(buffer)))
            .collect();
        let is_full = std::mem::take(&mut self.buffered_bytes) > MAX_BUFFERED_BYTES;
        self.apply_changes(&changes, is_full)?;
        let mut trees = Vec::new();
        self.snapshot.visit_trees(&mut |tree| trees.push(tree.clone()));
        if trees.iter().map(|tree| tree.get_unpersisted_bytes()).sum::<u64>()
            > MAX_UNPERSISTED_BYTES
        {
            *self.has_stored_chunks = true;
            persist_trees(self.nodes, &trees)?;
            for trees in self.snapshot.tables.values_mut() {
                *trees = trees.map_trees(LayeredTree::to_stored);
            }
        }
        Ok(())
    }
}

fn list_non_unique_indexes(table: &TableSchema) -> impl Iterator<Item = &Index> {
    table.indexes.iter().filter(|index| !index.is_unique)
}
