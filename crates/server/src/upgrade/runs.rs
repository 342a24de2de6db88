//! Keeps the runs of published migrations current in the background.
//!
//! Replay leaves runs behind, and a follower propagates them so that its first merge as the leader
//! is short. Every node also checks, once, each migration that an earlier release computed. Nodes
//! reach the same result without a command, because the inputs of a migration that fails the check
//! never change again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_table::SchemaVersion;

use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::state::BranchLog;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::{catch_panic, run_blocking};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct RunRefresher {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
}

impl RunRefresher {
    /// Runs until the runtime stops.
    pub async fn refresh_periodically(self: Arc<Self>) {
        loop {
            let start_time = Instant::now();
            if let Err(error) = run_blocking(&self, Self::refresh_runs).await {
                tracing::warn!(%error, "cannot propagate the runs of old migrations");
            }
            tokio::time::sleep(REFRESH_INTERVAL.max(start_time.elapsed())).await;
        }
    }

    fn refresh_runs(&self) -> Result<()> {
        let _guard = self.storage.get_disk().begin_write()?;
        for (database, contents) in &self.states.get_applied().databases {
            for (branch, log) in &contents.branches {
                if let Err(error) = catch_panic(|| self.refresh_log(database, branch, log)) {
                    tracing::warn!(%error, database, branch, "cannot propagate a migration's run");
                }
            }
        }
        Ok(())
    }

    fn refresh_log(&self, database: &str, branch: &str, log: &BranchLog) -> Result<()> {
        let history = &self.storage.history;
        if self.cluster.get_leadership().is_ok() && !history.has_outdated_runs(&log.branch)? {
            return Ok(());
        }
        let refreshed = history.refresh_runs(&log.branch)?;
        for version in (1..=refreshed.get_version().0).map(SchemaVersion) {
            let run = refreshed.get_run(version);
            if run == log.branch.get_run(version) {
                continue;
            }
            if run.is_none() {
                tracing::warn!(database, branch, %version, "a migration is irreproducible");
            }
            self.states.amend_log(log.id, &|log| log.branch.replace_run(version, run.cloned()));
        }
        Ok(())
    }
}
