//! Writes the applied state to the store, and loads it again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::Record;
use anabranch_consensus::{ApplicationError, CheckpointWriter};
use anabranch_protocol::TokenHash;
use anabranch_store::{ChunkHash, WriteGuard};
use bytes::Bytes;
use parking_lot::Mutex;

use super::startup::repair_lost_files;
use crate::builds::Builds;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::metrics::Metrics;
use crate::state::{FlushedIndexes, LogObjects, Manifest, State};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::StopSignal;

pub(crate) struct Checkpointer {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub metrics: Arc<Metrics>,
    /// A larger checkpoint is overdue, and takes the whole disk.
    pub max_paced_bytes: u64,
    pub last_start_time: Mutex<Instant>,
    /// No checkpoint starts while it is locked.
    #[cfg(feature = "testing")]
    pub gate: Arc<tokio::sync::Mutex<()>>,
    pub initial_token_hash: TokenHash,
    pub stop_signal: StopSignal,
    /// The root of the last checkpoint that this process has written, and the objects of its logs.
    pub last_objects: Mutex<Option<(ChunkHash, LogObjects)>>,
}

impl Checkpointer {
    pub(super) fn capture_checkpoint(self: Arc<Self>) -> CheckpointWriter {
        let guard = self.storage.get_disk().begin_write().map_err(ServerError::from);
        let state = self.states.get_applied();
        // Only a write index is read, and a damaged one is rebuilt.
        let convert = |error: ServerError| ApplicationError::Transient(error.to_string());
        Box::new(move || self.write_checkpoint(&state, guard?).map_err(convert))
    }

    fn write_checkpoint(&self, state: &State, _guard: WriteGuard) -> Result<Bytes> {
        #[cfg(feature = "testing")]
        drop(self.gate.blocking_lock());
        let start_time = Instant::now();
        // Only `checkpoint_root` keeps those objects from being collected.
        let retained_root = *self.storage.checkpoint_root.lock();
        let last = self.last_objects.lock().take().filter(|(root, _)| Some(*root) == retained_root);
        let mut flushed =
            FlushedIndexes::from_previous_objects(last.map(|it| it.1).unwrap_or_default());
        // Half of the interval leaves the other half for the rest, before the next checkpoint is due.
        let previous_start_time = std::mem::replace(&mut *self.last_start_time.lock(), start_time);
        let spread_time = match state.get_unpersisted_bytes() <= self.max_paced_bytes {
            true => (start_time - previous_start_time) / 2,
            false => Duration::ZERO,
        };
        let manifest = self.storage.background_writer.run_write(spread_time, || -> Result<_> {
            let manifest = state.persist(self.storage.get_nodes(), &mut flushed)?;
            // No checkpoint names the leader's staged runs, but their memory grows with every push too.
            for run in self.states.list_live_states().1 {
                self.storage.persist_trees(&run)?;
            }
            self.storage.sync_chunks().map(|()| manifest)
        })?;
        self.states.amend_states(&|state| state.adopt_flushed(self.storage.get_nodes(), &flushed));
        if self.states.get_successor(state).is_ok() {
            *self.storage.checkpoint_root.lock() = Some(manifest.root);
            *self.last_objects.lock() = Some((manifest.root, flushed.into_objects()));
        }
        if self.cluster.is_serving() {
            self.builds.remove_finished_files(state);
        }
        self.metrics.checkpoint_duration.record(start_time.elapsed());
        tracing::debug!(duration = ?start_time.elapsed(), "wrote a checkpoint");
        Ok(manifest.to_record().into())
    }

    /// Returns the state of `manifest`, or the initial state. The caller holds a write guard.
    pub(super) fn load_checkpoint(&self, manifest: Option<&Bytes>) -> Result<State> {
        let manifest = manifest.map(|manifest| Manifest::from_record(manifest)).transpose()?;
        let root = manifest.as_ref().map(|manifest| manifest.root);
        let mut roots = self.cluster.list_retained_roots()?.dependencies;
        roots.extend(root);
        repair_lost_files(&self.storage, &self.builds, &self.metrics, &self.stop_signal, &roots)?;
        let state = match &manifest {
            Some(manifest) => State::load(self.storage.get_nodes(), manifest)?,
            None => {
                self.storage.leases.clear();
                State::new(self.initial_token_hash)
            }
        };
        *self.storage.checkpoint_root.lock() = root;
        Ok(state)
    }
}
