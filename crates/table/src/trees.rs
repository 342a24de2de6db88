//! The trees of one table, with or without deltas.

use std::collections::BTreeMap;

use anabranch_tree::{LayeredTree, NodeStore, Tree, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::{AccessPath, IndexId, Result, TableId};

/// The trees of one table. An index without an entry in `indexes` is empty.
///
/// Snapshots hold layered trees. Bulk jobs and migration runs hold `TableTrees<Tree>`, which is the
/// only form that compares equal exactly if the contents do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableTrees<T = LayeredTree> {
    /// Maps each primary key to the row's other cells.
    pub rows: T,
    /// The secondary indexes. Their values are empty.
    pub indexes: BTreeMap<IndexId, T>,
}

/// The canonical trees of each non-empty table.
pub type CanonicalTables = BTreeMap<TableId, TableTrees<Tree>>;

impl<T: VisitTrees> VisitTrees for TableTrees<T> {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.rows.visit_trees(visit);
        self.indexes.values().for_each(|tree| tree.visit_trees(visit));
    }
}

impl<T: Clone + Default + Into<LayeredTree>> TableTrees<T> {
    /// Returns the primary tree `rows` with its `indexes`.
    pub fn new(rows: T, indexes: BTreeMap<IndexId, T>) -> Self {
        let mut trees = Self { rows, indexes: BTreeMap::new() };
        indexes.into_iter().for_each(|(id, tree)| trees.set_tree(AccessPath::Index(id), tree));
        trees
    }

    /// Returns the primary tree or an index.
    pub fn get_tree(&self, path: AccessPath) -> T {
        match path {
            AccessPath::PrimaryKey => self.rows.clone(),
            AccessPath::Index(id) => self.indexes.get(&id).cloned().unwrap_or_default(),
        }
    }

    /// Replaces the primary tree or an index. An empty index is removed, so that equal canonical
    /// trees compare equal.
    pub fn set_tree(&mut self, path: AccessPath, tree: T) {
        match path {
            AccessPath::PrimaryKey => self.rows = tree,
            AccessPath::Index(id) if tree.clone().into().is_empty() => {
                drop(self.indexes.remove(&id))
            }
            AccessPath::Index(id) => drop(self.indexes.insert(id, tree)),
        }
    }

    /// Returns the result of `convert`, which must keep the entries, for each tree.
    pub fn map_trees<U>(&self, convert: impl Fn(&T) -> U) -> TableTrees<U> {
        let indexes = self.indexes.iter().map(|(&id, tree)| (id, convert(tree)));
        TableTrees { rows: convert(&self.rows), indexes: indexes.collect() }
    }
}

impl TableTrees {
    /// Returns the canonical trees, which costs nothing without deltas. Like a bulk job, this
    /// writes large results to the store, so the caller holds a write guard.
    pub fn compact(&self, nodes: &NodeStore) -> Result<TableTrees<Tree>> {
        let nodes = &nodes.with_write_through();
        let indexes = self.indexes.iter().map(|(&id, tree)| Ok((id, tree.compact(nodes)?)));
        Ok(TableTrees { rows: self.rows.compact(nodes)?, indexes: indexes.collect::<Result<_>>()? })
    }
}

impl From<TableTrees<Tree>> for TableTrees {
    fn from(trees: TableTrees<Tree>) -> Self {
        trees.map_trees(|tree| tree.clone().into())
    }
}
