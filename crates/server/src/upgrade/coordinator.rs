//! The leader's part in an upgrade. It keeps no state that a successor would need.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_protocol::{BranchPath, DEFAULT_BRANCH, UpgradeFailure};
use anabranch_table::Snapshot;

use super::checked_rows::find_inherited_run;
use super::store_wait::should_wait_for_stores;
use super::target::UpgradeTarget;
use crate::builds::{Build, Builds, SwitchTimers, describe_failure};
use crate::cluster_handle::{ClusterHandle, Member, count_quorum_peers};
use crate::error::{Result, ServerError};
use crate::peer::PeerRequest;
use crate::pipeline::{Pipeline, Round};
use crate::state::{PendingUpgrade, UpgradeId};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has not finished its run at the switch serves nothing until it has. Once a quorum is
/// ready, the leader waits for such nodes for half the time that the quorum took, and then this long. `--wait`
/// ends that wait earlier.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
/// A round propagates a new run over the first number of commits, or the second if the lag has stopped
/// shrinking. Every push waits for it.
const MAX_LAG_COMMIT_COUNTS: (u64, u64) = (32, 4096);

pub(crate) struct UpgradeCoordinator {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub pipeline: Arc<Pipeline>,
}

impl UpgradeCoordinator {
    /// Drives the pending upgrades whenever this node leads.
    pub async fn coordinate_upgrades(self) {
        let mut upgrades = self.states.watch_upgrades();
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            let state = self.states.get_applied();
            let active: Vec<_> = (state.list_active_upgrades())
                .map(|(path, upgrade)| (path.clone(), upgrade.clone()))
                .collect();
            drop(state);
            for (_, upgrade) in &active {
                self.end_needless_scrub(upgrade.id).await;
            }
            for (path, upgrade) in active.iter().filter(|_| self.cluster.get_leadership().is_ok()) {
                if let Err(error) = self.advance_upgrade(path, upgrade).await {
                    tracing::warn!(%error, branch = %path, "cannot advance an upgrade");
                }
            }
            tokio::select! {
                _ = upgrades.changed() => interval = MIN_POLL_INTERVAL,
                () = tokio::time::sleep(interval), if !active.is_empty() => {
                    interval = MAX_POLL_INTERVAL.min(interval.mul_f64(1.25));
                }
            }
        }
    }

    /// Lets a node that has restarted use its saved result unscrubbed, if another voter has the result.
    async fn end_needless_scrub(&self, id: UpgradeId) {
        if let Some(build) = self.builds.find_build(id)
            && build.is_only_copy.load(Ordering::Relaxed)
            && let Ok(replies) = self.cluster.ask_members(&PeerRequest::IsBuilt(id)).await
            && replies.iter().any(|(member, reply)| member.is_voting && *reply == Some(true))
        {
            build.is_only_copy.store(false, Ordering::Relaxed);
        }
    }

    /// Brings `run` close to the head, and has pushes checked against it. Returns `false` if the commits
    /// arrive faster than they are propagated.
    async fn stage_run(
        &self,
        target: &UpgradeTarget,
        plan: &Arc<Plan>,
        mut run: MigrationRun,
    ) -> Result<bool> {
        let _guard = self.storage.get_disk().begin_write()?;
        let get_branch =
            || -> Result<_> { Ok(self.states.get_applied().get_log(&target.path)?.branch.clone()) };
        let mut previous_lag = u64::MAX;
        loop {
            let branch = get_branch()?;
            let (position, head) =
                (branch.get_end_position(), self.storage.history.get_head(&branch)?);
            run = match self.compute_run(target, head, plan, Some(run), false).await? {
                Ok(run) => run,
                Err(failure) => return self.submit_failure(target, failure).await.map(|()| false),
            };
            let lag = get_branch()?.get_end_position().saturating_sub(position);
            if lag >= previous_lag && lag > MAX_LAG_COMMIT_COUNTS.1 {
                return Ok(false);
            } else if lag >= previous_lag || lag <= MAX_LAG_COMMIT_COUNTS.0 {
                break;
            }
            previous_lag = lag;
        }
        self.submit_change(target, |target, round| target.check_pushes(round, Some(run))).await?;
        Ok(true)
    }

    async fn advance_upgrade(&self, path: &BranchPath, upgrade: &PendingUpgrade) -> Result<()> {
        let Some(build) = self.builds.find_build(upgrade.id) else { return Ok(()) };
        let status = build.get_status();
        let target =
            &UpgradeTarget { path: path.clone(), id: upgrade.id, builds: Arc::clone(&self.builds) };
        let branch = self.states.get_applied().get_log(path)?.branch.clone();
        let plan = self.storage.history.compile_plan(&branch, &upgrade.migration);
        let plan = match plan.map_err(ServerError::from) {
            // An earlier release staged a migration that this one refuses.
            Err(error) if !error.is_local() => {
                return self.submit_failure(target, describe_failure(error)).await;
            }
            plan => plan?,
        };
        if self.states.find_staged(upgrade.id).is_none() {
            if let Some(failure) = status.failure.map(|it| it.1).or(status.exceeded_limit) {
                return self.submit_failure(target, failure).await;
            }
            let Some(run) = status.run else {
                return self.transfer_overdue_leadership(upgrade, &build).await;
            };
            // Checking each push against such a plan would repeat its bulk run for each.
            if !plan.needs_recomputation() && !self.stage_run(target, &plan, run).await? {
                return Ok(());
            }
        }
        if upgrade.is_built && !upgrade.should_switch {
            return Ok(());
        }

        let Some(replies) = self.poll_quorum(upgrade, &build).await? else { return Ok(()) };
        let timers = build.get_timers();
        if replies.iter().any(|(_, reply)| *reply == Some(false))
            && !timers.has_straggler_timed_out()
            && !timers.has_timed_out(Duration::ZERO)
        {
            return Ok(());
        }
        if upgrade.should_switch {
            let row_count = plan.count_input_rows(&self.storage.history.get_head(&branch)?);
            if should_wait_for_stores(&self.cluster, upgrade.id, &build, row_count).await? {
                return Ok(());
            }
            let (previous, file) = (Arc::clone(plan.previous_schema()), upgrade.migration.clone());
            let compile = move |_: &Storage| Ok(Plan::compile(&previous, &file).ok());
            let strict = match plan.has_lenient_conversions() {
                true => run_blocking(&self.storage, compile).await?,
                false => None,
            };
            if plan.needs_recomputation()
                || strict.is_some()
                || plan.has_local_steps_on_synced_rows()
            {
                return self.recompute_and_switch(target, plan, strict.map(Arc::new)).await;
            }
        }
        self.submit_change(target, |target, round| target.complete_upgrade(round, None)).await
    }

    /// Exchanges the timers with the other members. If a quorum has built the version, this starts the
    /// timers that no leader has started, and returns which members have built it.
    async fn poll_quorum(
        &self,
        upgrade: &PendingUpgrade,
        build: &Build,
    ) -> Result<Option<Vec<(Member, Option<bool>)>>> {
        let (id, cluster) = (upgrade.id, &self.cluster);
        let requests =
            [PeerRequest::IsBuilt(id), PeerRequest::MergeSwitchTimers(id, build.get_timers())];
        let (replies, timers) = tokio::try_join!(
            cluster.ask_members::<bool>(&requests[0]),
            cluster.ask_members::<SwitchTimers>(&requests[1])
        )?;
        for timers in timers.into_iter().filter_map(|(_, timers)| timers) {
            build.merge_timers(timers);
        }
        let ready_count = list_ready_voters(&replies).count() + usize::from(build.is_durable());
        if ready_count <= count_quorum_peers(replies.iter().map(|(member, _)| member)) {
            build.record_unready_quorum();
            return Ok(None);
        }
        let time = if upgrade.is_built { build.start_time } else { build.get_straggler_time() };
        let remaining = time.saturating_duration_since(Instant::now());
        build.merge_timers(SwitchTimers {
            elapsed: upgrade.should_switch.then_some(Duration::ZERO),
            timeout: None,
            straggler_timeout: Some(remaining + MIN_STRAGGLER_TIMEOUT),
        });
        Ok(Some(replies))
    }

    /// A leader without a run cannot switch. If a quorum of other voters has one, this leader is waited
    /// for like any other node, and then hands over to one of them.
    async fn transfer_overdue_leadership(
        &self,
        upgrade: &PendingUpgrade,
        build: &Build,
    ) -> Result<()> {
        if build.start_time.elapsed() < MIN_STRAGGLER_TIMEOUT
            || (upgrade.is_built && !upgrade.should_switch)
        {
            return Ok(());
        }
        let Some(replies) = self.poll_quorum(upgrade, build).await? else { return Ok(()) };
        let timers = build.get_timers();
        if timers.has_straggler_timed_out() || timers.has_timed_out(MIN_STRAGGLER_TIMEOUT) {
            // The call does nothing once this node has handed over.
            for member in list_ready_voters(&replies).filter(|_| !build.is_durable()) {
                self.cluster.get_node()?.transfer_leadership_to(member.peer.get_address()).await;
            }
        }
        Ok(())
    }

    /// Returns a run of the lenient `plan` on the rows of the target that need no strict check.
    async fn find_checked_run(
        &self,
        target: &UpgradeTarget,
        plan: &Arc<Plan>,
    ) -> Result<Option<MigrationRun>> {
        let (state, schema) = (self.states.get_applied(), plan.schema());
        let branches = &state.get_database(&target.path.database)?.branches;
        let followed = (branches.get(DEFAULT_BRANCH).map(|log| log.branch.clone()))
            .filter(|branch| branch.has_version(schema.version, schema.chain_hash));
        let Some(followed) = followed else { return Ok(None) };
        let branch = state.get_log(&target.path)?.branch.clone();
        let (id, builds, plan) = (target.id, Arc::clone(&self.builds), Arc::clone(plan));
        let find_run = move |storage: &Storage| {
            let run = builds.wait_for_run(id, None)?;
            find_inherited_run(&storage.history, (&branch, &followed), &plan, &run)
        };
        run_blocking(&self.storage, find_run).await
    }

    /// Holds back the pushes to this branch alone while the run is propagated to its final head. Local
    /// steps are verified before that, and again only if their inputs have changed meanwhile.
    async fn recompute_and_switch(
        &self,
        target: &UpgradeTarget,
        lenient_plan: Arc<Plan>,
        strict_plan: Option<Arc<Plan>>,
    ) -> Result<()> {
        let _guard = self.storage.get_disk().begin_write()?;
        let plan = strict_plan.unwrap_or_else(|| Arc::clone(&lenient_plan));
        let verifies_local_steps = plan.has_local_steps_on_synced_rows();
        let mut run = if plan.has_strict_conversions() {
            // The builders' plan has converted the rows that this one rejects.
            let checked = self.find_checked_run(target, &lenient_plan).await?;
            match self
                .compute_run(target, self.read_head(target).await?, &plan, checked, false)
                .await?
            {
                // This passes the pushes that arrived meanwhile, which may include bulk commits.
                Ok(run) if !plan.needs_recomputation() => {
                    self.compute_run(target, self.read_head(target).await?, &plan, Some(run), false)
                        .await?
                }
                result => result,
            }
        } else {
            let (id, builds) = (target.id, Arc::clone(&self.builds));
            Ok(run_blocking(&self.storage, move |_| builds.wait_for_run(id, None)).await?)
        };
        let mut verified_head = None;
        if let (Ok(recent_run), true) = (&run, verifies_local_steps) {
            let head = verified_head.insert(self.read_head(target).await?).clone();
            run = self.compute_run(target, head, &plan, Some(recent_run.clone()), true).await?;
        }
        let lock = Arc::clone(&self.states.get_applied().get_log(&target.path)?.switch_lock);
        let _lock;
        if let Ok(recent_run) = run {
            _lock = lock.write().await;
            let head = self.read_head(target).await?;
            let (inputs, final_head) = (Arc::clone(&plan), head.clone());
            let has_new_input = move |storage: &Storage| {
                let Some(verified) = verified_head else { return Ok(false) };
                let changed = verified.list_changed_tables(storage.get_nodes(), &final_head);
                let changed = changed.map_err(anabranch_history::HistoryError::from)?;
                Ok(changed.iter().any(|table| inputs.reads_table(table.id)))
            };
            let has_new_input = run_blocking(&self.storage, has_new_input).await?;
            run = self.compute_run(target, head, &plan, Some(recent_run), has_new_input).await?;
        }
        match run {
            Ok(run) => {
                self.submit_change(target, |target, round| {
                    target.complete_upgrade(round, Some(run))
                })
                .await
            }
            Err(failure) => self.submit_failure(target, failure).await,
        }
    }

    async fn read_head(&self, target: &UpgradeTarget) -> Result<Snapshot> {
        let branch = self.states.read_current().await?.get_log(&target.path)?.branch.clone();
        run_blocking(&self.storage, move |storage| Ok(storage.history.get_head(&branch)?)).await
    }

    /// Returns the run of `plan` on `head`, propagated from `previous_run` if there is one,
    /// or the reason why the upgrade must end: the migration fails on every node, or its run does not fit on
    /// this one's disk. It has no checkpoints, so each retry would write the same garbage again.
    async fn compute_run(
        &self,
        target: &UpgradeTarget,
        head: Snapshot,
        plan: &Arc<Plan>,
        previous_run: Option<MigrationRun>,
        verifies_local_steps: bool,
    ) -> Result<Result<MigrationRun, UpgradeFailure>> {
        let (plan, build) = (Arc::clone(plan), self.builds.find_build(target.id));
        let build =
            build.ok_or_else(|| ServerError::create_unavailable("the upgrade has ended"))?;
        let compute = move |storage: &Storage| {
            let context = &(storage.history.create_limited_context())
                .with_cancellation(Arc::clone(&build.is_cancelled))
                .with_space_reserve(&storage.get_disk());
            let result = match &previous_run {
                Some(run) => plan.propagate(context, run, &head),
                None => plan.run(context, &head),
            };
            let verify = |run| match verifies_local_steps {
                true => plan.verify_local_steps(context, &run).map(|()| run),
                false => Ok(run),
            };
            match result.and_then(verify).map_err(ServerError::from) {
                Err(error) if error.is_local() && error.get_code() != ErrorCode::DiskFull => {
                    Err(error)
                }
                result => Ok(result.map_err(describe_failure)),
            }
        };
        run_blocking(&self.storage, compute).await
    }

    async fn submit_failure(&self, target: &UpgradeTarget, failure: UpgradeFailure) -> Result<()> {
        self.submit_change(target, |target, round| target.fail_upgrade(round, failure)).await
    }

    /// Runs `change` in a round, unless the upgrade has ended by then.
    async fn submit_change(
        &self,
        target: &UpgradeTarget,
        change: impl FnOnce(&UpgradeTarget, &mut Round) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let target = target.clone();
        let run_change = move |round: &mut Round| match target.get_pending(round) {
            Ok(_) => change(&target, round),
            Err(_) => Ok(()),
        };
        self.pipeline.submit_admitted_change(None, run_change).await
    }
}

fn list_ready_voters(replies: &[(Member, Option<bool>)]) -> impl Iterator<Item = &Member> {
    let ready = replies.iter().filter(|(member, reply)| member.is_voting && *reply == Some(true));
    ready.map(|(member, _)| member)
}
