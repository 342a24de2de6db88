//! The contents of a database at one moment.
//!
//! A snapshot is an immutable value: editing one replaces its trees and leaves its clones alone.
//! Each index holds exactly one entry for each row of its table. Constraints are not enforced here,
//! because a merge must be able to hold a violation in order to report it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::{Hasher, Record};
use anabranch_store::ChunkHash;
use anabranch_tree::{Change, Edit, LayeredTree, NodeStore, Tree, VisitTrees};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AccessPath, AsValueRef, CanonicalTables, Index, Key, Result, RootHash, Row, Schema, TableId,
    TableSchema, TableTrees,
};

/// The number of row changes from which trees are edited in parallel. Below it, starting the
/// thread pool costs a one-shot process more than it saves.
const PARALLEL_CHANGE_COUNT: usize = 64;
/// The disk reads of this many changes are started for all trees at once.
const FEW_CHANGE_COUNT: usize = 32;

/// A schema and the trees of its tables. A table without an entry in `tables` is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    /// The schema that the rows conform to.
    pub schema: Arc<Schema>,
    /// The trees of each table.
    pub tables: BTreeMap<TableId, TableTrees>,
}

/// The change of one row. `None` means that the row is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChange {
    /// The primary key.
    pub key: Key,
    /// The row before the change.
    pub before: Option<Row>,
    /// The row after the change.
    pub after: Option<Row>,
}

impl Record for Snapshot {
    const NAME: &'static str = "snapshot";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Snapshot {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.tables.values().for_each(|trees| trees.visit_trees(visit));
    }
}

impl Snapshot {
    /// Returns a snapshot whose tables are all empty.
    pub fn new(schema: Arc<Schema>) -> Self {
        Self { schema, tables: BTreeMap::new() }
    }

    /// Returns a snapshot without deltas.
    pub fn from_canonical(schema: Arc<Schema>, tables: &CanonicalTables) -> Self {
        Self {
            schema,
            tables: tables.iter().map(|(&id, trees)| (id, trees.clone().into())).collect(),
        }
    }

    /// Returns [`TableTrees::compact`] of each table.
    pub fn compact(&self, nodes: &NodeStore) -> Result<CanonicalTables> {
        self.tables.iter().map(|(&id, trees)| Ok((id, trees.compact(nodes)?))).collect()
    }

    /// Returns the primary tree or an index of `table`.
    pub fn get_tree(&self, table: TableId, path: AccessPath) -> LayeredTree {
        self.tables.get(&table).map(|trees| trees.get_tree(path)).unwrap_or_default()
    }

    /// Returns the primary tree of `table`.
    pub fn get_rows_tree(&self, table: TableId) -> LayeredTree {
        self.get_tree(table, AccessPath::PrimaryKey)
    }

    /// Returns all the trees of `table`.
    pub fn get_table_trees(&self, table: TableId) -> TableTrees {
        self.tables.get(&table).cloned().unwrap_or_default()
    }

    /// Replaces all the trees of `table`. An empty table is removed from [`Self::tables`].
    pub fn set_table_trees(&mut self, table: TableId, trees: TableTrees) {
        if trees.rows.is_empty() {
            self.tables.remove(&table);
        } else {
            self.tables.insert(table, trees);
        }
    }

    /// Returns the number of rows in all tables.
    pub fn count_rows(&self) -> u64 {
        self.tables.values().map(|trees| trees.rows.len()).sum()
    }

    /// Returns whether `table` has the same rows in `other`. The cost is at most that of finding
    /// the first difference.
    pub fn has_equal_rows(&self, nodes: &NodeStore, table: TableId, other: &Self) -> Result<bool> {
        Ok(self.get_rows_tree(table).has_equal_entries(nodes, &other.get_rows_tree(table))?)
    }

    /// Returns whether every table has the same rows in `other`.
    pub fn has_equal_tables(&self, nodes: &NodeStore, other: &Self) -> Result<bool> {
        let added_tables = other.tables.keys().filter(|id| !self.tables.contains_key(id));
        for &table in self.tables.keys().chain(added_tables) {
            if !self.has_equal_rows(nodes, table, other)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the non-local tables whose rows differ in `other`.
    pub fn list_changed_tables(
        &self,
        nodes: &NodeStore,
        other: &Self,
    ) -> Result<Vec<&TableSchema>> {
        let mut changed = Vec::new();
        for table in self.schema.tables.values().filter(|table| !table.is_local) {
            if !self.has_equal_rows(nodes, table.id, other)? {
                changed.push(&**table);
            }
        }
        Ok(changed)
    }

    /// Returns [`diff_rows`] for `table`, from this snapshot to `after`.
    pub fn diff_table<'a>(
        &self,
        nodes: &NodeStore,
        table: &'a TableSchema,
        after: &Self,
    ) -> impl Iterator<Item = Result<RowChange>> + use<'a> {
        diff_rows(nodes, table, &self.get_rows_tree(table.id), &after.get_rows_tree(table.id))
    }

    /// Returns the row of `table` whose primary key is `key`.
    pub fn get_row(&self, nodes: &NodeStore, table: TableId, key: &Key) -> Result<Option<Row>> {
        let schema = self.schema.require_table(table)?;
        let Some(trees) = self.tables.get(&table) else { return Ok(None) };
        trees.rows.get(nodes, key)?.map(|value| schema.decode_row(key, &value)).transpose()
    }

    /// Applies row changes to the primary trees and the indexes, or fails and changes nothing.
    ///
    /// A table appears at most once, its changes are sorted by key without repeats, and each
    /// `before` is the current row. Neither rows nor constraints are checked.
    pub fn apply_changes(
        &mut self,
        nodes: &NodeStore,
        changes: &[(TableId, impl AsRef<[RowChange]>)],
    ) -> Result<()> {
        let mut jobs: Vec<(&TableSchema, Option<&Index>, &[RowChange])> = Vec::new();
        for (table, changes) in changes {
            let table = self.schema.require_table(*table)?;
            let indexes = std::iter::once(None).chain(table.indexes.iter().map(Some));
            jobs.extend(indexes.map(|index| (&**table, index, changes.as_ref())));
        }
        let list_edits = |&(table, index, changes): &(&TableSchema, Option<&Index>, _)| match index
        {
            None => (AccessPath::PrimaryKey, list_row_edits(table, changes)),
            Some(index) => (AccessPath::Index(index.id), list_index_edits(table, index, changes)),
        };
        let run_job = |job: &(&TableSchema, _, _)| {
            let (id, (path, edits)) = (job.0.id, list_edits(job));
            Ok((id, path, self.get_tree(id, path).apply_changes(nodes, &edits)?))
        };
        let change_count: usize = changes.iter().map(|(_, changes)| changes.as_ref().len()).sum();
        // The trees of a larger batch each have enough reads of their own to overlap.
        for job in
            jobs.iter().filter(|_| nodes.has_read_ahead() && change_count <= FEW_CHANGE_COUNT)
        {
            let (path, edits) = list_edits(job);
            let keys = edits.iter().map(|change| &change.edit.key);
            self.get_tree(job.0.id, path).get_canonical_layer().start_key_reads(nodes, keys)?;
        }
        let edited_trees: Result<Vec<_>> = anabranch_tree::map_batch(
            &jobs,
            change_count,
            nodes.scale_edit_count(PARALLEL_CHANGE_COUNT),
            run_job,
        );
        for (table, path, tree) in edited_trees? {
            self.tables.entry(table).or_default().set_tree(path, tree);
        }
        self.tables.retain(|_, trees| !trees.rows.is_empty());
        Ok(())
    }

    /// Returns the hash of the migration chain, which determines the schema, and of the primary
    /// trees of the non-local tables. The cost follows the number of edits in their deltas.
    pub fn compute_root_hash(&self, nodes: &NodeStore) -> Result<RootHash> {
        self.hash_roots(|rows| Ok(rows.compute_root_hash(nodes)?))
    }

    /// Returns [`Self::compute_root_hash`] if no tree that it covers has deltas.
    pub fn get_root_hash(&self) -> Option<RootHash> {
        self.hash_roots(|rows| rows.as_canonical().map(Tree::root_hash).ok_or(())).ok()
    }

    /// Returns the primary trees of the non-local tables.
    pub fn list_synced_rows_trees(&self) -> impl Iterator<Item = (TableId, &LayeredTree)> {
        let trees = self.tables.iter().map(|(&id, trees)| (id, &trees.rows));
        trees.filter(|(id, _)| self.schema.get_table(*id).is_some_and(|table| !table.is_local))
    }

    fn hash_roots<E>(
        &self,
        get_root: impl Fn(&LayeredTree) -> Result<Option<ChunkHash>, E>,
    ) -> Result<RootHash, E> {
        let mut hasher = Hasher::with_domain("anabranch root");
        hasher.update(&self.schema.version.0.to_le_bytes()).update(&self.schema.chain_hash.0);
        for (id, rows) in self.list_synced_rows_trees() {
            if let Some(hash) = get_root(rows)? {
                hasher.update(&id.0.to_le_bytes()).update(&hash.0);
            }
        }
        Ok(RootHash(hasher.finalize()))
    }
}

fn list_row_edits(table: &TableSchema, changes: &[RowChange]) -> Vec<Change> {
    let edits = changes.iter().map(|RowChange { key, before, after }| {
        let value = after.as_ref().map(|row| table.encode_row(row));
        Change { edit: Edit { key: key.0.clone(), value }, existed: before.is_some() }
    });
    edits.collect()
}

/// Returns the sorted edits that bring `index` in line with `changes`.
fn list_index_edits(table: &TableSchema, index: &Index, changes: &[RowChange]) -> Vec<Change> {
    let mut edits = Vec::new();
    for change in changes.iter().filter(|change| change.affects_columns(table, &index.columns)) {
        for (row, value) in [(&change.before, None), (&change.after, Some(Bytes::new()))] {
            if let Some(row) = row {
                let key = table.encode_index_entry(index, row, &change.key);
                edits.push(Change { existed: value.is_none(), edit: Edit { key, value } });
            }
        }
    }
    edits.sort_unstable_by(|left, right| left.edit.key.cmp(&right.edit.key));
    edits
}

impl RowChange {
    /// Returns the memory of the change, in bytes.
    pub fn get_size(&self) -> usize {
        let cells = self.before.iter().chain(&self.after).flatten();
        let sizes = cells.map(|cell| size_of_val(cell) + cell.as_value_ref().get_variable_length());
        size_of::<Self>() + self.key.len() + sizes.sum::<usize>()
    }

    /// Returns whether the change inserts or deletes the row, or changes one of `columns`.
    pub fn affects_columns(&self, table: &TableSchema, columns: &[crate::ColumnId]) -> bool {
        table.has_changed_cells(columns, self.before.as_ref(), self.after.as_ref())
    }
}

/// Returns the changes, in key order, that turn the primary tree `before` into `after`. The cost
/// follows the size of the difference.
pub fn diff_rows<'a>(
    nodes: &NodeStore,
    table: &'a TableSchema,
    before: &LayeredTree,
    after: &LayeredTree,
) -> impl Iterator<Item = Result<RowChange>> + use<'a> {
    before.diff(nodes, after).map(|difference| decode_difference(table, difference?))
}

/// Decodes one difference between two primary trees of `table`.
pub fn decode_difference(
    table: &TableSchema,
    difference: anabranch_tree::Difference,
) -> Result<RowChange> {
    let key = Key(difference.key);
    let decode = |value: Option<Bytes>| value.map(|v| table.decode_row(&key, &v)).transpose();
    Ok(RowChange { before: decode(difference.before)?, after: decode(difference.after)?, key })
}
