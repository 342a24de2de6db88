//! Processes pushes: first whether the client may push at all, then whether its commits merge.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_history::{Branch, HistoryError, Push, PushResult};
use anabranch_protocol::{
    BranchPath, CloneIdentity, DatabaseId, Failure, PushStatus, Role, TokenHash,
};
use anabranch_tree::Direction;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::throttle::throttle_push;
use super::{Job, MAX_PENDING_LATE_COMMIT_COUNT, Reply, Round, catch_panic, wait_for_result};
use crate::context::{Context, get_wall_time};
use crate::error::{Result, ServerError};
use crate::injected_fault::InjectedFault;
use crate::service::Reservation;
use crate::state::{BranchLog, Command, EncodedEntries, LogId, State, UpgradeId};

/// A smaller batch is merged on the pipeline's thread, which saves two thread switches.
const POOLED_PUSH_COUNT: usize = 8;

/// A push as a client sent it.
pub(crate) struct PushRequest {
    pub path: BranchPath,
    /// The database that the request has been checked against.
    pub database_id: DatabaseId,
    pub clone: CloneIdentity,
    pub token_hash: TokenHash,
    pub push: Push,
    pub reservation: Reservation,
}

/// The log and the staged upgrade that a push was prepared with.
pub(super) type PreparationBasis = (LogId, Option<UpgradeId>);

pub(super) struct PushJob {
    pub request: PushRequest,
    pub basis: Option<PreparationBasis>,
    pub reply: Reply<PushStatus>,
    _permit: OwnedSemaphorePermit,
}

impl Context {
    /// Returns the status of a push, once the head that it rests on is committed. `state` is any
    /// committed state.
    pub async fn process_push(
        self: &Arc<Self>,
        state: &State,
        request: PushRequest,
    ) -> Result<PushStatus> {
        self.cluster.get_leadership()?;
        throttle_push(self, request.reservation.decoded_size).await?;
        let permit = self.pipeline.admit_push()?;
        let BranchLog { branch, preparation_lock, switch_lock, .. } =
            &**state.get_log(&request.path)?;
        // Versions only advance, so any committed state proves that a client is too old.
        if request.clone.version < branch.get_version()
            && !InjectedFault::AcceptOldClient.is_active()
        {
            return Ok(PushStatus::VersionMismatch);
        }
        let _switch_lock = switch_lock.read().await;
        if !self.storage.history.is_expensive(branch, &request.push)? {
            let permit_count = request.push.commits.len().min(MAX_PENDING_LATE_COMMIT_COUNT) as u32;
            let _late_guards = match request.push.is_late(branch) {
                true => Some((
                    preparation_lock.read().await,
                    self.pipeline.late_commit_permits.acquire_many(permit_count).await,
                )),
                false => None,
            };
            return self.submit_push(request, None, permit).await;
        }
        // A task keeps the preparation's locks until its commit, even if the client disconnects.
        let lock = Arc::clone(preparation_lock);
        tokio::spawn(Arc::clone(self).process_expensive_push(request, lock, permit)).await?
    }

    pub(super) async fn submit_push(
        &self,
        request: PushRequest,
        basis: Option<PreparationBasis>,
        permit: OwnedSemaphorePermit,
    ) -> Result<PushStatus> {
        let (reply, result) = oneshot::channel();
        let job = Job::Push(Box::new(PushJob { request, basis, reply, _permit: permit }));
        self.pipeline.queue_job(job)?;
        let _raft_polling = self.cluster.get_node().ok().and_then(|node| node.start_polling());
        let _service_polling = self.pipeline.poller.start_polling();
        wait_for_result(result).await
    }

    /// Returns the status or the error that keeps `request` from being merged into `state`.
    pub(super) fn find_refusal(
        &self,
        state: &State,
        request: &PushRequest,
    ) -> Result<Option<PushStatus>> {
        let PushRequest { path, clone, .. } = request;
        state.tokens.authorize(&request.token_hash, Role::Write, get_wall_time().as_secs())?;
        let database = state.get_database(&path.database)?;
        if database.id != request.database_id {
            return Err(ServerError::create_unavailable("the database has just been replaced"));
        }
        let branch = &state.get_log(path)?.branch;
        let is_current =
            (clone.version, clone.chain_hash) == (branch.get_version(), branch.get_chain_hash());
        let is_injected =
            clone.version < branch.get_version() && InjectedFault::AcceptOldClient.is_active();
        if !is_current && !is_injected {
            return Ok(Some(PushStatus::VersionMismatch));
        }
        self.pipeline.require_free_memory()?;
        state.check_unfrozen(&path.database)?;
        let push_epoch =
            database.clones.get_push_epoch(self.storage.get_nodes(), &clone.get_fence_id())?;
        Ok((clone.push_epoch < push_epoch).then_some(PushStatus::Fenced { push_epoch }))
    }

    /// Converts the `status` of a merge whose result is `branch`.
    pub(super) fn convert_result(&self, branch: &Branch, status: PushResult) -> Result<PushStatus> {
        match status {
            PushResult::Accepted { entry_index } => {
                let entry = branch.find_entry_reference(self.storage.get_nodes(), entry_index)?;
                Ok(PushStatus::Accepted(entry.unwrap_or(branch.get_tip())))
            }
            PushResult::Conflicted(conflicts) => Ok(PushStatus::Conflicted(conflicts)),
            PushResult::Failed(HistoryError::RetiredVersion(version)) => {
                Ok(PushStatus::RetiredVersion(version))
            }
            PushResult::Failed(HistoryError::IrreproducibleMigration { version, .. }) => {
                Ok(PushStatus::IrreproducibleMigration(version))
            }
            PushResult::Failed(error) => Err(error.into()),
        }
    }
}

impl Round<'_> {
    pub(super) fn merge_pushes(&mut self, jobs: Vec<PushJob>) {
        let mut batches: BTreeMap<BranchPath, Vec<PushJob>> = BTreeMap::new();
        for job in jobs.into_iter().filter(|job| !job.reply.is_closed()) {
            match self.context.find_refusal(&self.state, &job.request).transpose() {
                Some(refusal) => self.add_result(job.reply, refusal.map_err(Failure::from)),
                None => batches.entry(job.request.path.clone()).or_default().push(job),
            }
        }
        for (path, jobs) in batches {
            let start_time = Instant::now();
            self.merge_batch(&path, jobs);
            self.context.metrics.merge_duration.record(start_time.elapsed());
        }
    }

    fn merge_batch(&mut self, path: &BranchPath, jobs: Vec<PushJob>) {
        let upgrade_id = self.state.find_active_upgrade(path).map(|upgrade| upgrade.id);
        let log_id = self.state.get_log(path).map(|log| log.id).ok();
        let skips_quorum = InjectedFault::AcknowledgeBeforeQuorum.is_active()
            && self.state.get_log(path).is_ok_and(|log| log.branch.get_commit_count() > 0);
        let (mut pushes, mut replies) = (Vec::new(), Vec::new());
        for PushJob { request: PushRequest { mut push, reservation, .. }, basis, reply, .. } in jobs
        {
            // Replication holds copies of the commits until the round is committed.
            self.completions.push(Box::new(|_| drop(reservation)));
            push.prepared.take_if(|_| basis != log_id.map(|log_id| (log_id, upgrade_id)));
            pushes.push(push);
            replies.push(reply);
        }
        let statuses = catch_panic(|| self.merge_into_log(path, upgrade_id, &pushes));
        // After a panic, merging each push alone confines the failure to the one that causes it.
        let statuses = statuses.unwrap_or_else(|_| {
            let merge_alone =
                |push| catch_panic(|| self.merge_into_log(path, upgrade_id, push))?.remove(0);
            pushes.chunks(1).map(merge_alone).collect()
        });
        for (reply, status) in replies.into_iter().zip(statuses) {
            match status.map_err(Failure::from) {
                result if skips_quorum => drop(reply.send(result)),
                result => self.add_result(reply, result),
            }
        }
    }

    fn merge_into_log(
        &mut self,
        path: &BranchPath,
        upgrade_id: Option<UpgradeId>,
        pushes: &[Push],
    ) -> Result<Vec<Result<PushStatus>>> {
        let context = self.context;
        let staged = upgrade_id.and_then(|id| self.staged.get(&id));
        let log = self.state.get_log_mut(path)?;
        let time = get_wall_time().as_micros() as i64;
        let merge =
            || context.storage.history.merge_pushes(&log.branch, &log.index, pushes, staged, time);
        let is_pooled = pushes.len() >= POOLED_PUSH_COUNT;
        let outcome = if is_pooled { context.merge_threads.install(merge) } else { merge() };
        let convert = |status| context.convert_result(&outcome.branch, status);
        let statuses = outcome.results.into_iter().map(convert).collect();
        let (nodes, first_index) = (context.storage.get_nodes(), log.branch.get_tip().index + 1);
        let records = outcome.branch.read_encoded_entries(
            nodes,
            first_index..=u64::MAX,
            Direction::Forward,
        )?;
        let records = records.collect::<Result<_, _>>()?;
        (log.branch, log.index) = (outcome.branch, outcome.index);
        self.staged.extend(upgrade_id.zip(outcome.staged));
        if !outcome.entries.is_empty() {
            let entries = EncodedEntries { decoded: outcome.entries, records };
            assert_eq!(
                entries.decoded.len(),
                entries.records.len(),
                "followers must get each entry"
            );
            self.add_applied(Command::AppendEntries { path: path.clone(), entries });
        }
        Ok(statuses)
    }
}
