//! Turns the deltas of a branch's log, heads, bases and lineages into canonical trees.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{AccessPath, TableTrees};
use anabranch_tree::{LayeredTree, NodeStore, Tree, map_batch};

use crate::{Branch, History, Result};

/// The amount of deltas in a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeltaTotals {
    /// The edits of rows, index entries and lineage entries.
    pub edit_count: u64,
    /// Their size and that of the log's deltas, in bytes.
    pub size: u64,
}

impl Branch {
    /// Returns the trees, other than the log, that can have deltas.
    fn list_data_trees(&self) -> impl Iterator<Item = &LayeredTree> {
        let tables = self.versions.values().flat_map(|state| state.head.values());
        let heads = tables.flat_map(|trees| trees.indexes.values().chain([&trees.rows]));
        heads.chain(self.list_base_trees())
    }

    /// Returns whether the log, a head, a base or a lineage has deltas.
    pub fn has_deltas(&self) -> bool {
        self.list_data_trees().chain([&self.log]).any(|tree| tree.as_canonical().is_none())
    }

    /// Returns the amount of deltas, without reading any.
    pub fn sum_deltas(&self) -> DeltaTotals {
        let trees = || self.list_data_trees();
        DeltaTotals {
            edit_count: trees().map(LayeredTree::get_delta_entry_count).sum(),
            size: trees().chain([&self.log]).map(LayeredTree::get_delta_size).sum(),
        }
    }

    /// Returns the log without its deltas. All states between two compactions share it.
    pub fn get_compacted_log(&self) -> Tree {
        self.log.get_canonical_layer().to_stored()
    }

    /// Returns the same state as edits of `new_base`, which has the log and the rows of `old_base`.
    /// See [`LayeredTree::move_edits`].
    pub fn move_edits(&self, nodes: &NodeStore, old_base: &Self, new_base: &Self) -> Result<Self> {
        let log = self.log.move_edits(nodes, &old_base.log, &new_base.log)?;
        let mut moved = Self { log, ..self.clone() };
        for (version, state) in &mut moved.versions {
            for (table, trees) in &mut state.head {
                let [old, new] = [old_base, new_base].map(|base| -> TableTrees {
                    let head = base.versions.get(version).map(|state| &state.head);
                    head.and_then(|head| head.get(table)).cloned().unwrap_or_default()
                });
                let indexes = BTreeSet::from_iter(trees.indexes.keys().copied());
                for path in
                    indexes.into_iter().map(AccessPath::Index).chain([AccessPath::PrimaryKey])
                {
                    let [tree, old, new] = [&*trees, &old, &new].map(|it| it.get_tree(path));
                    trees.set_tree(path, tree.move_edits(nodes, &old, &new)?);
                }
            }
            let [old, new] = [old_base, new_base].map(|it| Some(&it.versions.get(version)?.base));
            move_tree_edits(nodes, &mut state.base, old, new)?;
        }
        for (version, lineage) in &mut moved.lineage {
            let [old, new] = [old_base, new_base].map(|it| it.lineage.get(version));
            move_tree_edits(nodes, lineage, old, new)?;
        }
        Ok(moved)
    }
}

/// Applies [`LayeredTree::move_edits`] to each tree of a base or of a lineage.
fn move_tree_edits<K: Ord>(
    nodes: &NodeStore,
    trees: &mut BTreeMap<K, LayeredTree>,
    old_base: Option<&BTreeMap<K, LayeredTree>>,
    new_base: Option<&BTreeMap<K, LayeredTree>>,
) -> Result<()> {
    for (key, tree) in trees {
        let [old, new] = [old_base, new_base]
            .map(|trees| trees.and_then(|trees| trees.get(key)).cloned().unwrap_or_default());
        *tree = tree.move_edits(nodes, &old, &new)?;
    }
    Ok(())
}

impl History {
    /// Returns `branch` without deltas, after the checks of [`History::verify_head`]. Large results are
    /// written at once, so the caller holds a write guard until it has published the branch.
    pub fn compact_branch(&self, branch: &Branch) -> Result<Branch> {
        /// Fewer edits than this are applied on the calling thread.
        const PARALLEL_EDIT_COUNT: usize = 256;
        let (nodes, mut compacted) = (self.get_nodes().with_write_through(), branch.clone());
        let mut trees = Vec::new();
        for state in compacted.versions.values_mut() {
            for TableTrees { rows, indexes } in state.head.values_mut() {
                trees.extend(indexes.values_mut().chain([rows]));
            }
            trees.extend(state.base.values_mut());
        }
        trees.extend(compacted.lineage.values_mut().flat_map(|lineage| lineage.values_mut()));
        trees.push(&mut compacted.log);
        let edit_count = branch.sum_deltas().edit_count as usize;
        let results: Result<Vec<_>, _> =
            map_batch(&trees, edit_count, PARALLEL_EDIT_COUNT, |tree| tree.compact(&nodes));
        trees.into_iter().zip(results?).for_each(|(tree, result)| *tree = result.into());
        self.verify_newest_root(&compacted)?;
        self.verify_deferred_bases(&compacted, branch).map(|()| compacted)
    }
}
