//! Keeps the internal nodes of the trees that pushes edit in the cache.
//!
//! They are about a fiftieth of the data, but half of the reads of a push whose rows are not in the page
//! cache. Those reads follow each other. See `journal/decisions/cold-pushes.md`.

use std::sync::Arc;
use std::time::Duration;

use anabranch_table::SchemaVersion;
use anabranch_tree::{LayeredTree, Preloader, VisitTrees};

use crate::builds::Builds;
use crate::error::Result;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

const INTERVAL: Duration = Duration::from_secs(10);
/// A pass reads this many nodes, one at a time. If more remain, the next follows after the pause.
const MAX_READ_COUNT: usize = 1000;
const READ_PAUSE: Duration = Duration::from_millis(500);
/// The few internal nodes of a smaller tree are cached by its first pushes.
const MIN_ROW_COUNT: u64 = 100_000;

pub(crate) struct CacheWarmer {
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    /// The most bytes of the cache to use.
    pub max_size: usize,
}

impl CacheWarmer {
    /// Runs until the runtime stops.
    pub async fn preload_periodically(self: Arc<Self>) {
        let mut pause = READ_PAUSE;
        loop {
            tokio::time::sleep(pause).await;
            let has_more = run_blocking(&self, Self::run_pass).await.unwrap_or(false);
            pause = if has_more { READ_PAUSE } else { INTERVAL };
        }
    }

    /// Returns whether nodes may remain to be read.
    fn run_pass(&self) -> Result<bool> {
        // A collection may have removed a chunk of these trees meanwhile, which is no damage.
        let history = &self.storage.unrepaired_history;
        let mut preloader = Preloader::new(history.get_nodes(), self.max_size, MAX_READ_COUNT);
        let mut preload = |tree: &LayeredTree| {
            if tree.len() >= MIN_ROW_COUNT {
                drop(preloader.preload_tree(tree.get_canonical_layer()));
            }
        };
        // The newest heads come first, then the staged versions, and last what only late commits edit.
        let state = self.states.get_applied();
        for head in state.list_logs().flat_map(|log| history.get_head(&log.branch)) {
            head.tables.values().for_each(|trees| trees.visit_trees(&mut preload));
        }
        self.builds.list_runs().iter().for_each(|run| run.visit_trees(&mut preload));
        for branch in state.list_logs().map(|log| &log.branch) {
            let versions = (branch.get_oldest_held_version().0..=branch.get_version().0).rev();
            let runs = versions.filter_map(|version| branch.get_run(SchemaVersion(version)));
            runs.for_each(|run| run.visit_trees(&mut preload));
        }
        // A node that has just started has not loaded its checkpoint yet.
        Ok(preloader.has_reached_read_limit() || state.databases.is_empty())
    }
}
