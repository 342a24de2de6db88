//! The path of expensive pushes: bulk commits, late commits that need recomputation, and commits whose
//! merged rows make a CHECK constraint slow.
//!
//! Such a push is merged into the committed state on its own thread and its chunks are copied to
//! the followers. That thread then catches up with the commits that were accepted meanwhile, so the
//! pipeline only accounts for the last few. Late commits to the branch wait until it is done,
//! because each would invalidate the preparation.

use std::sync::Arc;

use anabranch_history::{Commit, Upgrade};
use anabranch_protocol::{Failure, PushStatus};
use anabranch_store::{ChunkHash, ChunkStore};
use anabranch_tree::Tree;
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore};

use crate::backlog::CheckpointBacklog;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::peer::CopyScope;
use crate::pipeline::{Pipeline, PushOutcome, PushRequest, convert_result};
use crate::state::State;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

const MAX_WAITING_COUNT: usize = 256;
const MAX_RUNNING_COUNT: usize = 4;
/// A preparation that is at most this many commits behind costs the pipeline no more than a round.
const MAX_LAG_COMMIT_COUNT: u64 = 256;
/// The most preparations of one push, in case they cannot catch up.
const MAX_PASS_COUNT: usize = 8;

pub(super) struct PreparationLimits {
    waiting: Semaphore,
    running: Semaphore,
}

impl Default for PreparationLimits {
    fn default() -> Self {
        let (waiting, running) =
            (Semaphore::new(MAX_WAITING_COUNT), Semaphore::new(MAX_RUNNING_COUNT));
        Self { waiting, running }
    }
}

enum Preparation {
    /// The push with its preparation, and the roots of the chunks that followers will need.
    Ready(Box<PushRequest>, Vec<ChunkHash>),
    Decided(PushStatus),
}

pub(super) struct Preparer {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub backlog: Arc<CheckpointBacklog>,
    pub pipeline: Arc<Pipeline>,
    pub limits: PreparationLimits,
}

impl Preparer {
    pub async fn process_push(
        self: Arc<Self>,
        mut request: PushRequest,
        branch_lock: Arc<RwLock<()>>,
        permit: OwnedSemaphorePermit,
    ) -> Result<PushStatus> {
        let _waiting = self.limits.waiting.try_acquire().map_err(|_| {
            Failure::Overloaded(format!("{MAX_WAITING_COUNT} large pushes are pending"))
        })?;
        // A second expensive push to the branch would invalidate the preparation of the first.
        let _lock = branch_lock.write().await;
        let _running = self.limits.running.acquire().await;
        self.cluster.get_leadership()?;

        // The first round of a leadership stages the upgrades that the preparation must pass.
        if self.states.get_applied().find_active_upgrade(&request.path).is_some() {
            self.pipeline.submit_admitted_change(None, |_| Ok(())).await?;
        }
        let _guard = self.storage.get_disk().begin_write()?;
        let mut state = self.states.read_current().await?;
        if let Some(status) = request.find_refusal(&state, &self.storage.history, &self.backlog)? {
            return Ok(status);
        }
        let path = request.path.clone();
        let get_basis = |state: &State| -> Result<_> {
            Ok((state.get_log(&path)?.id, state.find_active_upgrade(&path).map(|it| it.id)))
        };
        let get_position =
            |state: &State| -> Result<_> { Ok(state.get_log(&path)?.branch.get_end_position()) };
        let basis = get_basis(&state)?;
        let trees = request.push.commits.iter().flat_map(Commit::list_trees);
        let mut uploaded = list_roots(trees.collect());
        if !uploaded.is_empty() {
            let roots = uploaded.clone();
            run_blocking(&self.storage, move |storage| {
                storage.adopt_upload(roots, CopyScope::NewChunks)
            })
            .await?;
        }
        for _ in 0..MAX_PASS_COUNT {
            let position = get_position(&state)?;
            let input = Arc::clone(&state);
            let prepare =
                run_blocking(&self, move |preparer| preparer.prepare_push(&input, request));
            // Followers only store the upload. No entry names it before it has been validated.
            let distribute =
                self.cluster.distribute_chunks(std::mem::take(&mut uploaded), CopyScope::NewChunks);
            let (preparation, distribution) = tokio::join!(prepare, distribute);
            distribution?;
            match preparation? {
                Preparation::Decided(status) => return Ok(status),
                Preparation::Ready(prepared, roots) => {
                    request = *prepared;
                    self.cluster.distribute_chunks(roots, CopyScope::NewChunks).await?;
                }
            }
            state = self.states.get_successor(&state)?;
            if get_basis(&state)? != basis
                || get_position(&state)? <= position + MAX_LAG_COMMIT_COUNT
            {
                break;
            }
        }
        match self.pipeline.submit_push(request, Some(basis), permit).await? {
            PushOutcome::Decided(status) => Ok(status),
            PushOutcome::Unprepared(_) => Err(ServerError::create_unavailable(
                "the branch or its staged upgrade changed while the push was prepared",
            )),
        }
    }

    /// `state` is committed and newer than the request, so a status on it can be released at once.
    /// An earlier preparation in `request` is brought up to `state`.
    fn prepare_push(&self, state: &State, mut request: PushRequest) -> Result<Preparation> {
        let log = state.get_log(&request.path)?;
        let staged: Option<Upgrade> = state
            .find_active_upgrade(&request.path)
            .and_then(|upgrade| self.states.find_staged(upgrade.id));
        let history = &self.storage.history;
        let prepare =
            || history.prepare_push(&log.branch, &log.index, &request.push, staged.as_ref());
        // Running inside the global thread pool makes the merge divide small batches too.
        match rayon::scope(|_| prepare()) {
            Ok(prepared) => {
                let roots = list_roots(prepared.list_trees());
                self.storage.get_disk().sync()?;
                request.push.prepared = Some(prepared);
                Ok(Preparation::Ready(Box::new(request), roots))
            }
            Err(result) => {
                convert_result(history.get_nodes(), &log.branch, result).map(Preparation::Decided)
            }
        }
    }
}

fn list_roots(trees: Vec<Tree>) -> Vec<ChunkHash> {
    trees.iter().filter_map(Tree::root_hash).collect()
}
