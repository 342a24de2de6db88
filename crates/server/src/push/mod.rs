//! Decides when and on which path a push enters the pipeline.
//!
//! An ordinary push enters at once. A large one first waits for checkpoints (`throttle`), and an
//! expensive one is first merged on a thread of its own (`preparation`).

mod preparation;
mod throttle;

use std::sync::Arc;

use anabranch_protocol::{PushStatus, ScriptStatus};
use tokio::sync::Semaphore;

use self::preparation::Preparer;
use self::throttle::throttle_push;
use crate::backlog::CheckpointBacklog;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::pipeline::{Pipeline, PushOutcome, PushRequest};
use crate::scripts::{ScriptCall, process_scripts};
use crate::state::{BranchLog, State};
use crate::state_store::StateStore;
use crate::storage::Storage;

/// The most late commits in uncommitted rounds. Each passes through the migrations, so a burst
/// would otherwise make a round, and the ordinary pushes in it, arbitrarily slow.
const MAX_PENDING_LATE_COMMIT_COUNT: usize = 256;

pub(crate) struct PushScheduler {
    cluster: Arc<ClusterHandle>,
    storage: Arc<Storage>,
    backlog: Arc<CheckpointBacklog>,
    pipeline: Arc<Pipeline>,
    preparer: Arc<Preparer>,
    late_commit_permits: Semaphore,
}

impl PushScheduler {
    pub fn new(
        cluster: Arc<ClusterHandle>,
        storage: Arc<Storage>,
        states: Arc<StateStore>,
        backlog: Arc<CheckpointBacklog>,
        pipeline: Arc<Pipeline>,
    ) -> Self {
        let preparer = Arc::new(Preparer {
            cluster: Arc::clone(&cluster),
            storage: Arc::clone(&storage),
            states,
            backlog: Arc::clone(&backlog),
            pipeline: Arc::clone(&pipeline),
            limits: Default::default(),
        });
        let late_commit_permits = Semaphore::new(MAX_PENDING_LATE_COMMIT_COUNT);
        Self { cluster, storage, backlog, pipeline, preparer, late_commit_permits }
    }

    /// Like [`Self::process_push`], for scripts.
    pub async fn process_scripts(&self, state: &State, call: ScriptCall) -> Result<ScriptStatus> {
        self.cluster.get_leadership()?;
        process_scripts(&self.pipeline, state, call).await
    }

    /// Returns the status of a push, once the head that it rests on is committed. `state` is any
    /// committed state.
    pub async fn process_push(
        &self,
        state: &State,
        mut request: PushRequest,
    ) -> Result<PushStatus> {
        self.cluster.get_leadership()?;
        throttle_push(&self.cluster, &self.backlog, request.reservation.decoded_size).await?;
        self.backlog.require_free_memory()?;
        let mut permit = self.pipeline.admit_job()?;
        let BranchLog { branch, preparation_lock, switch_lock, .. } =
            &**state.get_log(&request.path)?;
        // Versions only advance, so any committed state proves that a client is too old.
        if request.clone.version < branch.get_version() {
            return Ok(PushStatus::VersionMismatch);
        }
        let _switch_lock = switch_lock.read().await;
        if !self.storage.history.is_expensive(branch, &request.push)? {
            let permit_count = request.push.commits.len().min(MAX_PENDING_LATE_COMMIT_COUNT) as u32;
            let _late_guards = match request.push.is_late(branch) {
                true => Some((
                    preparation_lock.read().await,
                    self.late_commit_permits.acquire_many(permit_count).await,
                )),
                false => None,
            };
            match self.pipeline.submit_push(request, None, permit).await? {
                PushOutcome::Decided(status) => return Ok(status),
                PushOutcome::Unprepared(returned) => request = *returned,
            }
            permit = self.pipeline.admit_job()?;
        }
        // A task keeps the preparation's locks until its commit, even if the client disconnects.
        let (preparer, lock) = (Arc::clone(&self.preparer), Arc::clone(preparation_lock));
        tokio::spawn(preparer.process_push(request, lock, permit)).await?
    }
}
