//! The path of expensive pushes.
//!
//! A group of them is merged into the speculative head on another thread, and the chunks of its trees are
//! made durable on a quorum. That thread then catches up with the commits that were accepted meanwhile,
//! so the pipeline only accounts for the last few. If even that exceeds the pipeline's budget, the group
//! excludes more of its branch's pushes, until the pipeline finds the head unchanged.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anabranch_consensus::Leadership;
use anabranch_history::{Commit, Preparation, Push, Upgrade};
use anabranch_protocol::{BranchPath, Failure, PushStatus};
use anabranch_store::ChunkHash;
use anabranch_table::TableId;
use anabranch_tree::{Tree, WorkBudget};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::queues::MAX_GROUP_COMMIT_COUNT;
use super::share::PushShare;
use crate::backlog::CheckpointBacklog;
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::peer::CopyScope;
use crate::pipeline::{
    Pipeline, PreparationBasis, PushMerger, PushRequest, Reply, Round, convert_result, get_basis,
};
use crate::state::State;
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

/// The most rehearsals that run at once. They mostly wait for the disk.
const MAX_CONCURRENT_REHEARSAL_COUNT: usize = 64;
/// The most preparations with a budget that run at once.
const MAX_SHORT_COUNT: usize = 32;
/// The most merges without a budget that run at once.
const MAX_LONG_COUNT: usize = 4;
/// A preparation does not wait for the long ones if it needs at most this work, and the second amount
/// for each of its commits.
const SHORT_WORK: (u64, u64) = (96 << 10, 2 << 10);
/// A preparation that is at most this many commits behind is submitted.
const MAX_LAG_COMMIT_COUNT: u64 = 16;
/// The most passes before a submission. They also end when the lag stops shrinking.
const MAX_PASS_COUNT: usize = 8;
/// A smaller group is merged on one thread, so that it does not wait for the pool.
const POOLED_PUSH_COUNT: usize = 8;
const MAX_SUBMISSION_COUNT: usize = 5;

/// The pushes to a branch that wait while a group is prepared and merged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Exclusion {
    None,
    /// Late and bulk pushes to related tables, each of which would invalidate the preparation.
    LatePushes,
    /// Those, and all others during the last pass.
    AllPushes,
}

pub(super) enum Decision {
    Committed(PushStatus),
    /// The status on the speculative head. It holds if this leadership commits a later round.
    Unconfirmed(PushStatus, Leadership),
}

/// Its queue starts the next group when this is dropped.
pub(super) type QueueGuard = oneshot::Sender<Infallible>;

pub(super) struct WaitingPush {
    pub request: PushRequest,
    pub reply: Reply<Decision>,
    pub permit: OwnedSemaphorePermit,
}

/// Pushes that are merged as one entry. The lists have the same order.
#[derive(Default)]
struct Group {
    requests: Vec<PushRequest>,
    /// Taken from `requests`. The first has the preparation.
    pushes: Vec<Push>,
    /// Whether a pass has exceeded [`SHORT_WORK`].
    is_long: bool,
    /// The permit of all passes under the branch's exclusive lock, which must not wait for one.
    permit: Option<OwnedSemaphorePermit>,
}

/// The parts of a group's pushes that stay with its task.
type Callers = Vec<(Reply<Decision>, OwnedSemaphorePermit)>;

enum GroupOutcome {
    Committed(PushStatus),
    /// The status of the group's only push, on the speculative head.
    Unconfirmed(PushStatus),
    /// These parts must be processed apart, in order.
    Divided(Vec<Vec<usize>>),
}

enum CatchUp {
    /// The group is only a few commits behind.
    Prepared(PreparationBasis),
    Ended(GroupOutcome),
    /// A pass under the exclusive lock has turned out to be long, and no permit for that is free.
    NeedsLongPermit,
}

pub(crate) struct PreparationLimits {
    pub(super) rehearsals: Arc<Semaphore>,
    short: Arc<Semaphore>,
    long: Arc<Semaphore>,
}

impl Default for PreparationLimits {
    fn default() -> Self {
        Self {
            rehearsals: Semaphore::new(MAX_CONCURRENT_REHEARSAL_COUNT).into(),
            short: Semaphore::new(MAX_SHORT_COUNT).into(),
            long: Semaphore::new(MAX_LONG_COUNT).into(),
        }
    }
}

impl PreparationLimits {
    pub async fn acquire_permit(&self, is_long: bool) -> OwnedSemaphorePermit {
        let limit = if is_long { &self.long } else { &self.short };
        Arc::clone(limit).acquire_owned().await.expect("the semaphore is never closed")
    }
}

pub(crate) struct Preparer {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub backlog: Arc<CheckpointBacklog>,
    pub pipeline: Arc<Pipeline>,
    pub merger: Arc<PushMerger>,
    pub limits: PreparationLimits,
    /// The pushes that have needed the disk.
    pub cold_pushes: PushShare,
}

impl Preparer {
    /// Replies to each of `pushes`, which all go to one branch and have the related `tables`.
    pub(super) async fn process_pushes(
        self: Arc<Self>,
        pushes: Vec<WaitingPush>,
        exclusion: Exclusion,
        tables: BTreeSet<TableId>,
        queue_guard: QueueGuard,
    ) {
        // A stack: the last part is processed first.
        let (mut parts, mut queue_guard) = (vec![pushes], Some(queue_guard));
        while let Some(pushes) = parts.pop() {
            let (mut group, mut callers) = (Group::default(), Callers::new());
            for WaitingPush { mut request, reply, permit } in pushes {
                group.pushes.push(std::mem::take(&mut request.push));
                group.requests.push(request);
                callers.push((reply, permit));
            }
            let queue_guard = if parts.is_empty() { &mut queue_guard } else { &mut None };
            let result = async {
                let leadership = self.cluster.get_leadership()?;
                Ok::<_, ServerError>((
                    self.process_group(&mut group, exclusion, &tables, queue_guard).await?,
                    leadership,
                ))
            };
            let reply_to_all = |callers: Callers, decide: &dyn Fn() -> Result<_, Failure>| {
                callers.into_iter().for_each(|(reply, _)| drop(reply.send(decide())));
            };
            match result.await.map_err(Failure::from) {
                Ok((GroupOutcome::Divided(indexes), _)) => {
                    parts.extend(group.divide(callers, indexes).into_iter().rev());
                }
                Ok((GroupOutcome::Committed(status), _)) => {
                    reply_to_all(callers, &|| Ok(Decision::Committed(status.clone())));
                }
                Ok((GroupOutcome::Unconfirmed(status), leadership)) => {
                    reply_to_all(callers, &|| {
                        Ok(Decision::Unconfirmed(status.clone(), leadership))
                    });
                }
                Err(failure) => reply_to_all(callers, &|| Err(failure.clone())),
            }
        }
    }

    /// After an error, `group` may be empty. `queue_guard` is dropped when a round has merged the group.
    async fn process_group(
        self: &Arc<Self>,
        group: &mut Group,
        mut exclusion: Exclusion,
        tables: &BTreeSet<TableId>,
        queue_guard: &mut Option<QueueGuard>,
    ) -> Result<GroupOutcome> {
        let path = group.requests[0].path.clone();
        let mut uploaded =
            list_roots(group.pushes.iter().flat_map(|it| &it.commits).flat_map(Commit::list_trees));
        group.is_long = !uploaded.is_empty();
        let (mut preparation_lock, mut write_guard) = (None, None);
        for _ in 0..MAX_SUBMISSION_COUNT {
            let log = Arc::clone(self.states.get_applied().get_log(&path)?);
            let (table_locks, switch_lock) =
                (log.preparation_locks.clone(), log.switch_lock.clone());
            drop(log);
            if exclusion >= Exclusion::LatePushes && preparation_lock.is_none() {
                preparation_lock = Some(table_locks.lock_tables(tables).await);
            }
            if write_guard.is_none() {
                write_guard = Some(self.storage.get_disk().begin_write()?);
            }
            let mut progress = self.catch_up(group, &path, &mut uploaded).await?;
            let (_shared_lock, _exclusive_lock);
            match progress {
                CatchUp::Prepared(_) if exclusion == Exclusion::AllPushes => {
                    group.permit = Some(self.limits.acquire_permit(group.is_long).await);
                    _exclusive_lock = switch_lock.write().await;
                    progress = self.catch_up(group, &path, &mut uploaded).await?;
                    group.permit = None;
                }
                CatchUp::Prepared(_) => _shared_lock = switch_lock.read().await,
                _ => {}
            }
            let basis = match progress {
                CatchUp::Prepared(basis) => basis,
                CatchUp::Ended(outcome) => return Ok(outcome),
                CatchUp::NeedsLongPermit => continue,
            };
            let (merger, submitted) = (Arc::clone(&self.merger), std::mem::take(group));
            let mut guards = (preparation_lock.take(), queue_guard.take());
            let merge = move |round: &mut Round| {
                let Group { requests, pushes, .. } = &submitted;
                let status = merger.merge_prepared(round, requests, pushes, basis)?;
                if status.is_some() {
                    round.guards.push(Box::new(std::mem::take(&mut guards)));
                }
                Ok((status, submitted, guards))
            };
            let status;
            (status, *group, (preparation_lock, *queue_guard)) =
                self.pipeline.submit_admitted_change(None, merge).await?;
            if let Some(status) = status {
                self.merger.metrics.prepared_pushes.add(group.pushes.len() as u64);
                return Ok(GroupOutcome::Committed(status));
            }
            exclusion = match exclusion {
                Exclusion::None => Exclusion::LatePushes,
                _ => Exclusion::AllPushes,
            };
        }
        Err(ServerError::create_unavailable("the branch kept changing while the push was prepared"))
    }

    /// Prepares `group` on the speculative head until it is only a few commits behind. The first
    /// pass also takes and distributes the roots in `uploaded`.
    async fn catch_up(
        self: &Arc<Self>,
        group: &mut Group,
        path: &BranchPath,
        uploaded: &mut Vec<ChunkHash>,
    ) -> Result<CatchUp> {
        let ((mut state, mut staged), mut previous_lag) = (self.get_head(path), u64::MAX);
        let get_position =
            |state: &State| -> Result<_> { Ok(state.get_log(path)?.branch.get_end_position()) };
        for pass_count in 1.. {
            if let Some(outcome) = self.find_refusal(group, &state)? {
                return Ok(CatchUp::Ended(outcome));
            }
            if !uploaded.is_empty() {
                let roots = uploaded.clone();
                let adopt = move |it: &Storage| it.adopt_upload(roots, CopyScope::NewChunks);
                run_blocking(&self.storage, adopt).await?;
            }
            // Followers only store the upload. No entry names it before it has been validated.
            let distribute =
                self.cluster.distribute_chunks(std::mem::take(uploaded), CopyScope::NewChunks);
            let (preparation, distribution) =
                tokio::join!(self.run_pass(group, &state, &staged), distribute);
            distribution?;
            let Some(preparation) = preparation? else { return Ok(CatchUp::NeedsLongPermit) };
            match preparation {
                Preparation::Ready(prepared) => {
                    let trees = prepared.list_trees();
                    group.pushes[0].prepared = Some(*prepared);
                    self.store_trees(trees).await?;
                }
                Preparation::Divided(parts) => {
                    return Ok(CatchUp::Ended(GroupOutcome::Divided(parts)));
                }
                Preparation::Decided(result) => {
                    let branch = &state.get_log(path)?.branch;
                    let status = convert_result(self.storage.get_nodes(), branch, result)?;
                    return Ok(CatchUp::Ended(GroupOutcome::Unconfirmed(status)));
                }
            }
            let (basis, position) = (get_basis(&state, path)?, get_position(&state)?);
            let generation = state.generation;
            (state, staged) = self.get_head(path);
            self.states.get_applied_of(generation)?;
            let lag = get_position(&state)?.saturating_sub(position);
            if get_basis(&state, path)? != basis {
                group.pushes[0].prepared = None;
            } else if lag <= MAX_LAG_COMMIT_COUNT
                || lag >= previous_lag
                || pass_count >= MAX_PASS_COUNT
            {
                return Ok(CatchUp::Prepared(basis));
            }
            previous_lag = lag;
        }
        unreachable!("the passes are unbounded")
    }

    /// Returns the newest state, and the upgrade that pushes to `path` are checked against in it.
    fn get_head(&self, path: &BranchPath) -> (Arc<State>, Option<Upgrade>) {
        let (state, mut staged) = self.states.get_head();
        let staged = state.find_active_upgrade(path).and_then(|it| staged.remove(&it.id));
        (state, staged)
    }

    /// Returns the outcome of `group` if `state` refuses one of its pushes unmerged.
    fn find_refusal(&self, group: &Group, state: &State) -> Result<Option<GroupOutcome>> {
        let find_refusal = |request: &PushRequest| {
            request.find_refusal(state, &self.storage.history, &self.backlog)
        };
        if let [request] = &group.requests[..] {
            return Ok(find_refusal(request)?.map(GroupOutcome::Unconfirmed));
        }
        let (admitted, refused): (Vec<_>, Vec<_>) = (0..group.requests.len())
            .partition(|&index| matches!(find_refusal(&group.requests[index]), Ok(None)));
        let parts = refused.iter().map(|&index| vec![index]).chain([admitted]);
        Ok((!refused.is_empty()).then(|| GroupOutcome::Divided(parts.collect())))
    }

    /// Merges `group` into `state`, first as a short merge unless that is known to fail. Returns `None`
    /// instead of waiting for a permit under the exclusive lock.
    async fn run_pass(
        self: &Arc<Self>,
        group: &mut Group,
        state: &Arc<State>,
        staged: &Option<Upgrade>,
    ) -> Result<Option<Preparation>> {
        loop {
            let _permit = match group.permit {
                Some(_) => None,
                None => Some(self.limits.acquire_permit(group.is_long).await),
            };
            let (input, state, staged) = (std::mem::take(group), Arc::clone(state), staged.clone());
            let prepare =
                move |it: &Self| Ok((it.prepare_group(&input, &state, staged.as_ref())?, input));
            let (preparation, start_time);
            start_time = Instant::now();
            (preparation, *group) = run_blocking(self, prepare).await?;
            self.merger.metrics.preparation_duration.record(start_time.elapsed());
            if preparation.is_some() {
                return Ok(preparation);
            }
            group.is_long = true;
            if let Some(permit) = &mut group.permit {
                let Ok(long) = Arc::clone(&self.limits.long).try_acquire_owned() else {
                    return Ok(None);
                };
                *permit = long;
            }
        }
    }

    /// Returns `None` if a short merge exceeds its budget.
    fn prepare_group(
        &self,
        group: &Group,
        state: &State,
        staged: Option<&Upgrade>,
    ) -> Result<Option<Preparation>> {
        let log = state.get_log(&group.requests[0].path)?;
        let time = get_wall_time().as_micros() as i64;
        let prepare = |history: &anabranch_history::History| {
            history.prepare_pushes((&log.branch, &log.index), &group.pushes, staged, time)
        };
        if group.is_long {
            self.merger.metrics.long_preparations.add(1);
            // Running inside the global thread pool makes the merge divide small batches too.
            return Ok(Some(rayon::scope(|_| prepare(&self.storage.history))));
        }
        let commit_count: usize = group.pushes.iter().map(|push| push.commits.len()).sum();
        let commit_count = commit_count.min(MAX_GROUP_COMMIT_COUNT) as u64;
        let budget = Arc::new(WorkBudget::new(SHORT_WORK.0 + SHORT_WORK.1 * commit_count));
        let nodes = self.storage.get_nodes().with_budget(&budget);
        let history = self.storage.history.with_nodes(&nodes);
        let preparation = match group.pushes.len() >= POOLED_PUSH_COUNT {
            true => rayon::scope(|_| prepare(&history)),
            false => prepare(&history),
        };
        // Pushes that were rehearsed have been counted, and read nothing now.
        let cold_count = budget.get_disk_read_count().min(group.pushes.len() as u64);
        (0..cold_count).for_each(|_| self.cold_pushes.record_push(true));
        Ok((!budget.is_exceeded()).then_some(preparation))
    }

    /// Makes the written chunks of `trees` durable on this node and on a quorum.
    pub async fn store_trees(&self, trees: Vec<Tree>) -> Result<()> {
        let roots = list_roots(trees);
        if roots.is_empty() {
            return Ok(());
        }
        let own_roots = roots.clone();
        let sync = run_blocking(&self.storage, move |storage| storage.sync_roots(own_roots));
        let (sync, distribution) =
            tokio::join!(sync, self.cluster.distribute_chunks(roots, CopyScope::NewChunks));
        sync.and(distribution)
    }
}

impl Group {
    /// Returns the non-empty ones of the `parts`, each of which lists indexes of pushes.
    fn divide(self, callers: Callers, parts: Vec<Vec<usize>>) -> Vec<Vec<WaitingPush>> {
        let members = self.requests.into_iter().zip(self.pushes).zip(callers);
        let mut members = Vec::from_iter(members.map(|((request, push), (reply, permit))| {
            let request = PushRequest { push: Push { prepared: None, ..push }, ..request };
            Some(WaitingPush { request, reply, permit })
        }));
        let parts = parts.into_iter().filter(|indexes| !indexes.is_empty());
        parts.map(|it| it.into_iter().filter_map(|index| members[index].take()).collect()).collect()
    }
}

fn list_roots(trees: impl IntoIterator<Item = Tree>) -> Vec<ChunkHash> {
    trees.into_iter().filter_map(|tree| tree.root_hash()).collect()
}
