//! The contents of a database at one moment.
//!
//! A snapshot is an immutable value: editing one replaces its trees and leaves its clones alone.
//! Each index holds exactly one entry for each row of its table. Constraints are not enforced here,
//! because a merge must be able to hold a violation in order to report it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_base::{Hasher, Record};
use anabranch_tree::{Edit, LayeredTree, NodeStore, Tree, VisitTrees};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AccessPath, AsValueRef, Index, IndexId, Key, Result, RootHash, Row, Schema, TableId,
    TableSchema,
};

/// The number of row changes from which trees are edited in parallel. Below it, starting the
/// thread pool costs a one-shot process more than it saves.
const PARALLEL_CHANGE_COUNT: usize = 64;

/// The trees of one table. An index without an entry in `indexes` is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableTrees {
    /// Maps each primary key to the row's other cells.
    pub rows: Tree,
    /// The secondary indexes. Their values are empty.
    pub indexes: BTreeMap<IndexId, Tree>,
}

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

impl VisitTrees for TableTrees {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        std::iter::once(&self.rows)
            .chain(self.indexes.values())
            .for_each(|tree| tree.visit_trees(visit));
    }
}

impl VisitTrees for Snapshot {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.tables.values().for_each(|trees| trees.visit_trees(visit));
    }
}

impl TableTrees {
    /// Returns the primary tree or an index.
    pub fn get_tree(&self, path: AccessPath) -> Tree {
        match path {
            AccessPath::PrimaryKey => self.rows.clone(),
            AccessPath::Index(id) => self.indexes.get(&id).cloned().unwrap_or_default(),
        }
    }

    /// Replaces the primary tree or an index. An empty index is removed, so that equal contents
    /// compare equal.
    pub fn set_tree(&mut self, path: AccessPath, tree: Tree) {
        match path {
            AccessPath::PrimaryKey => self.rows = tree,
            AccessPath::Index(id) if tree.is_empty() => drop(self.indexes.remove(&id)),
            AccessPath::Index(id) => drop(self.indexes.insert(id, tree)),
        }
    }

    /// Returns the same trees without their in-memory nodes. They must have been persisted.
    pub fn to_stored(&self) -> Self {
        let indexes = self.indexes.iter().map(|(&id, tree)| (id, tree.to_stored()));
        Self { rows: self.rows.to_stored(), indexes: indexes.collect() }
    }
}

impl Snapshot {
    /// Returns a snapshot whose tables are all empty.
    pub fn new(schema: Arc<Schema>) -> Self {
        Self { schema, tables: BTreeMap::new() }
    }

    /// Returns the primary tree or an index of `table`.
    pub fn get_tree(&self, table: TableId, path: AccessPath) -> Tree {
        self.tables.get(&table).map(|trees| trees.get_tree(path)).unwrap_or_default()
    }

    /// Returns the primary tree of `table`.
    pub fn get_rows_tree(&self, table: TableId) -> Tree {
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
        let run_job = |&(table, index, changes): &(&TableSchema, Option<&Index>, _)| {
            let (path, edits) = match index {
                None => (AccessPath::PrimaryKey, list_row_edits(table, changes)),
                Some(index) => {
                    (AccessPath::Index(index.id), list_index_edits(table, index, changes))
                }
            };
            Ok((table.id, path, self.get_tree(table.id, path).apply(nodes, &edits)?))
        };
        let change_count: usize = changes.iter().map(|(_, changes)| changes.as_ref().len()).sum();
        let edited_trees: Result<Vec<_>> =
            anabranch_tree::map_batch(&jobs, change_count, PARALLEL_CHANGE_COUNT, run_job);
        for (table, path, tree) in edited_trees? {
            self.tables.entry(table).or_default().set_tree(path, tree);
        }
        self.tables.retain(|_, trees| !trees.rows.is_empty());
        Ok(())
    }

    /// Returns the hash of the migration chain, which determines the schema, and of the primary
    /// trees of the non-local tables.
    pub fn compute_root_hash(&self) -> RootHash {
        let mut hasher = Hasher::with_domain("anabranch root");
        hasher.update(&self.schema.version.0.to_le_bytes()).update(&self.schema.chain_hash.0);
        for (&id, trees) in &self.tables {
            if let (Some(table), Some(hash)) = (self.schema.get_table(id), trees.rows.root_hash())
                && !table.is_local
            {
                hasher.update(&id.0.to_le_bytes()).update(&hash.0);
            }
        }
        RootHash(hasher.finalize())
    }
}

fn list_row_edits(table: &TableSchema, changes: &[RowChange]) -> Vec<Edit> {
    let edits = changes.iter().map(|change| Edit {
        key: change.key.0.clone(),
        value: change.after.as_ref().map(|row| table.encode_row(row)),
    });
    edits.collect()
}

/// Returns the sorted edits that bring `index` in line with `changes`.
fn list_index_edits(table: &TableSchema, index: &Index, changes: &[RowChange]) -> Vec<Edit> {
    let mut edits = Vec::new();
    for change in changes.iter().filter(|change| change.affects_columns(table, &index.columns)) {
        for (row, value) in [(&change.before, None), (&change.after, Some(Bytes::new()))] {
            if let Some(row) = row {
                edits.push(Edit { key: table.encode_index_entry(index, row, &change.key), value });
            }
        }
    }
    edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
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
    before: &Tree,
    after: &Tree,
) -> impl Iterator<Item = Result<RowChange>> + use<'a> {
    before.diff(nodes, after).map(|difference| {
        let difference = difference?;
        let key = Key(difference.key);
        let decode = |value: Option<Bytes>| value.map(|v| table.decode_row(&key, &v)).transpose();
        Ok(RowChange { before: decode(difference.before)?, after: decode(difference.after)?, key })
    })
}
