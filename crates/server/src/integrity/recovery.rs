//! Looks for new damage and for chunks that have returned, and retries what damage has stopped.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_store::{ChunkFetcher, ChunkHash, ChunkStore, InventoryStatus};

use super::replacement::replace_worse_state;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::Storage;
use crate::task::run_blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct DamageRecovery {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub reporter: Arc<StatusReporter>,
}

impl DamageRecovery {
    /// Runs until the runtime stops.
    pub async fn recover_repeatedly(self: Arc<Self>) {
        loop {
            // Nodes with the same damage must not act at the same moment.
            tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(1.0..3.0))).await;
            let start_time = Instant::now();
            let recover = async {
                run_blocking(&self, Self::look_for_changes).await?;
                run_blocking(&self, Self::resume_databases).await?;
                replace_worse_state(&self.cluster, self.reporter.get_node_status()).await
            };
            if let Err(error) = recover.await {
                tracing::debug!(%error, "a recovery step failed and will be retried");
            }
            // A backlog that keeps failing may be long, and may include a migration.
            tokio::time::sleep(start_time.elapsed() * 4).await;
        }
    }

    /// Requests a scrub if a file has disappeared, or if a lost chunk has become available.
    fn look_for_changes(&self) -> Result<()> {
        let repairer = &self.storage.repairer;
        let status = self.storage.repair_lost_files()?;
        let is_available = |hash: &ChunkHash| {
            self.storage.get_disk().find_chunk(hash).is_some()
                || repairer.fetch_chunks(&[*hash]).is_ok()
        };
        if !repairer.damage.is_scrub_requested()
            && (status != InventoryStatus::Complete
                || repairer.damage.sample_lost_chunks(8).iter().any(is_available))
        {
            repairer.damage.request_scrub();
        }
        Ok(())
    }

    /// Serves each suspended database again whose backlog can be applied now.
    fn resume_databases(&self) -> Result<()> {
        let _guard = self.storage.get_disk().begin_write()?;
        for (name, reference) in &self.states.get_applied().suspended {
            let Ok(database) = reference.apply_backlog(&self.storage.history, name) else {
                continue;
            };
            self.states.amend_states(&|state| {
                if state.suspended.get(name) == Some(reference) {
                    state.suspended.remove(name);
                    state.databases.insert(name.clone(), Arc::clone(&database));
                }
            });
        }
        Ok(())
    }
}
