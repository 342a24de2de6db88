//! The result of a migration on one input, with all that propagation needs.

use std::sync::Arc;

use anabranch_base::{HASH_LENGTH, Record};
use anabranch_table::{CanonicalTables, ChainHash, RootHash, Snapshot, TableId, TableTrees};
use anabranch_tree::{LayeredTree, Tree, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::{Lineage, Plan};

/// A migration applied to one input. Clones are cheap.
///
/// Its trees may own nodes that are not persisted; see [`anabranch_tree::persist_trees`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationRun(pub(crate) Arc<RunState>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunState {
    /// The chain hash of the output.
    pub chain_hash: ChainHash,
    /// Identifies how the migration was compiled, which may change between releases.
    pub plan_hash: [u8; HASH_LENGTH],
    pub input_root: RootHash,
    pub input: CanonicalTables,
    pub steps: Vec<StepState>,
    pub output: CanonicalTables,
    pub lineage: Lineage,
}

/// What one step produced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StepState {
    /// The trees of the step's table, unless the step only verifies it.
    pub trees: Option<TableTrees<Tree>>,
    pub lineage: Tree,
    /// The lineage entries of the rows that COLLAPSE dropped.
    pub dropped_rows: Tree,
}

impl StepState {
    /// Returns the primary tree of the step's table.
    pub fn get_rows(&self) -> Tree {
        self.trees.as_ref().map(|trees| trees.rows.clone()).unwrap_or_default()
    }
}

impl Record for MigrationRun {
    const NAME: &'static str = "migration run";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for MigrationRun {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        // The output and the lineage repeat trees of the input and of the steps.
        self.0.input.values().for_each(|trees| trees.visit_trees(visit));
        for step in &self.0.steps {
            step.trees.iter().for_each(|trees| trees.visit_trees(visit));
            step.lineage.visit_trees(visit);
            step.dropped_rows.visit_trees(visit);
        }
    }
}

impl MigrationRun {
    /// Returns the root hash of the input.
    pub fn get_input_root(&self) -> RootHash {
        self.0.input_root
    }

    /// Returns the migrated snapshot, with all its indexes. Local tables are empty in it.
    pub fn get_output(&self, plan: &Plan) -> Snapshot {
        Snapshot::from_canonical(plan.schema().clone(), &self.0.output)
    }

    /// Returns the trees of [`Self::get_output`].
    pub fn get_output_tables(&self) -> &CanonicalTables {
        &self.0.output
    }

    /// Returns the trees that [`LineageMap::get_sources`](crate::LineageMap::get_sources) reads.
    pub fn get_lineage(&self) -> &Lineage {
        &self.0.lineage
    }

    /// Returns the number of rows that `ON DUPLICATE COLLAPSE` dropped.
    pub fn count_dropped_rows(&self) -> u64 {
        self.0.steps.iter().map(|step| step.dropped_rows.len()).sum()
    }

    /// Returns the same run without its in-memory nodes. Its trees must have been persisted.
    pub fn to_stored(&self) -> Self {
        let RunState { input, steps, output, lineage, .. } = &*self.0;
        let store_trees = |trees: &TableTrees<Tree>| trees.map_trees(Tree::to_stored);
        let store_tables = |tables: &CanonicalTables| {
            tables.iter().map(|(&id, trees)| (id, store_trees(trees))).collect()
        };
        let store_step = |step: &StepState| StepState {
            trees: step.trees.as_ref().map(store_trees),
            lineage: step.lineage.to_stored(),
            dropped_rows: step.dropped_rows.to_stored(),
        };
        Self(Arc::new(RunState {
            input: store_tables(input),
            steps: steps.iter().map(store_step).collect(),
            output: store_tables(output),
            lineage: lineage.iter().map(|(&index, tree)| (index, tree.to_stored())).collect(),
            ..*self.0
        }))
    }
}

/// Returns the primary tree of `table`.
pub(crate) fn get_rows_tree(tables: &CanonicalTables, table: TableId) -> Tree {
    tables.get(&table).map(|trees| trees.rows.clone()).unwrap_or_default()
}
