//! The leader's part in an upgrade. It keeps no state that a successor would need.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::{MergeOutcome, MergeRequest, Upgrade};
use anabranch_migrate::{MigrationRun, Plan, RowFailure};
use anabranch_protocol::{BranchPath, DEFAULT_BRANCH, UpgradeFailure};

use super::describe_failure;
use crate::context::{Context, get_wall_time};
use crate::error::{Result, ServerError};
use crate::peer::{PeerRequest, count_quorum_peers};
use crate::pipeline::Round;
use crate::state::{Command, PendingUpgrade, State, UpgradeId};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has not finished its run at the switch serves nothing until it has. Once a quorum is
/// ready, the leader waits for such nodes this long, plus half the time that the quorum took.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);

/// Drives the pending upgrades whenever this node leads.
pub(crate) async fn coordinate_upgrades(context: Arc<Context>) {
    let mut upgrades = context.replica.watch_upgrades();
    let mut straggler_deadlines = HashMap::new();
    let mut interval = MIN_POLL_INTERVAL;
    loop {
        let state = context.replica.get_state();
        let active: Vec<_> = (state.list_active_upgrades())
            .map(|(path, upgrade)| (path.clone(), upgrade.clone()))
            .collect();
        drop(state);
        straggler_deadlines.retain(|id, _| active.iter().any(|(_, upgrade)| upgrade.id == *id));
        for (path, upgrade) in active.iter().filter(|_| context.cluster.get_leadership().is_ok()) {
            if let Err(error) = advance(&context, path, upgrade, &mut straggler_deadlines).await {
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

async fn advance(
    context: &Arc<Context>,
    path: &BranchPath,
    upgrade: &PendingUpgrade,
    straggler_deadlines: &mut HashMap<UpgradeId, Instant>,
) -> Result<()> {
    let Some(build) = context.builds.find_build(upgrade.id) else { return Ok(()) };
    let status = build.get_status();
    let target = || UpgradeTarget { path: path.clone(), id: upgrade.id };
    let branch = context.replica.get_state().get_log(path)?.branch.clone();
    let plan = context.storage.history.compile_plan(&branch, &upgrade.migration);
    let plan = match plan.map_err(ServerError::from) {
        // An earlier release staged a migration that this one refuses.
        Err(error) if !error.is_local() => {
            let failure = describe_failure(error);
            return target().submit(context, |target, round| target.fail(round, failure)).await;
        }
        plan => plan?,
    };
    if context.pipeline.find_staged(upgrade.id).is_none() {
        if let Some((_, failure)) = status.failure {
            return target().submit(context, |target, round| target.fail(round, failure)).await;
        }
        if status.run.is_none() {
            return Ok(());
        }
        // Checking each push against such a plan would repeat its bulk run for each.
        if !plan.needs_recomputation() {
            target().submit(context, UpgradeTarget::check_pushes).await?;
        }
    }
    if upgrade.is_built && !upgrade.should_switch {
        return Ok(());
    }

    let replies = context.ask_members::<bool>(&PeerRequest::IsBuilt(upgrade.id)).await?;
    let ready = replies.iter().filter(|(member, reply)| member.is_voting && *reply == Some(true));
    if ready.count() < count_quorum_peers(replies.iter().map(|(member, _)| member)) {
        return Ok(());
    }
    let timeout = MIN_STRAGGLER_TIMEOUT + build.start_time.elapsed() / 2;
    let timeout = if upgrade.is_built { MIN_STRAGGLER_TIMEOUT } else { timeout };
    let deadline = straggler_deadlines.entry(upgrade.id).or_insert(Instant::now() + timeout);
    if replies.iter().any(|(_, reply)| *reply == Some(false)) && Instant::now() < *deadline {
        return Ok(());
    }
    if upgrade.should_switch && plan.needs_recomputation() {
        return target().recompute_and_switch(context, plan).await;
    }
    target().submit(context, |target, round| target.complete(round, None)).await
}

/// One attempt of an upgrade, which may have ended by the time a change runs.
struct UpgradeTarget {
    path: BranchPath,
    id: UpgradeId,
}

impl UpgradeTarget {
    async fn submit(
        self,
        context: &Context,
        change: impl FnOnce(&Self, &mut Round) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let run_change = move |round: &mut Round| match self.get_pending(round) {
            Ok(_) => change(&self, round),
            Err(_) => Ok(()),
        };
        context.pipeline.submit_change(run_change).await
    }

    /// Holds back the pushes to this branch alone while the run is repeated on its final head.
    async fn recompute_and_switch(self, context: &Arc<Context>, plan: Arc<Plan>) -> Result<()> {
        let lock = Arc::clone(&context.replica.get_state().get_log(&self.path)?.switch_lock);
        let _lock = lock.write().await;
        let _guard = context.storage.get_disk().begin_write()?;
        let branch = context.read_current_state().await?.get_log(&self.path)?.branch.clone();
        let id = self.id;
        let recompute = move |context: &Context| {
            let (history, run) = (&context.storage.history, context.builds.wait_for_run(id, None)?);
            let head = history.get_head(&branch)?;
            Ok(plan.propagate(history.get_context(), &run, &head).map_err(ServerError::from))
        };
        match context.run_blocking(recompute).await? {
            Ok(run) => {
                self.submit(context, |target, round| target.complete(round, Some(run))).await
            }
            Err(error) if error.is_local() => Err(error),
            Err(error) => {
                let failure = describe_failure(error);
                self.submit(context, |target, round| target.fail(round, failure)).await
            }
        }
    }

    fn get_pending(&self, round: &Round) -> Result<PendingUpgrade> {
        let upgrade = round.state.find_active_upgrade(&self.path);
        let upgrade = upgrade.filter(|upgrade| upgrade.id == self.id).cloned();
        upgrade.ok_or_else(|| ServerError::create_unavailable("the upgrade has ended"))
    }

    /// Returns the migration with the most recent run that this node has.
    fn get_upgrade(&self, round: &Round) -> Result<Upgrade> {
        if let Some(staged) = round.staged.get(&self.id) {
            return Ok(staged.clone());
        }
        let run = round.context.builds.wait_for_run(self.id, None)?;
        Ok(Upgrade { file: self.get_pending(round)?.migration, run })
    }

    fn set_pending(&self, round: &mut Round, upgrade: PendingUpgrade) -> Result<()> {
        round.execute(Command::SetUpgrade { path: self.path.clone(), upgrade: Some(upgrade) })
    }

    fn fail(&self, round: &mut Round, failure: UpgradeFailure) -> Result<()> {
        tracing::warn!(branch = %self.path, code = %failure.code, "an upgrade failed");
        self.set_pending(
            round,
            PendingUpgrade { failure: Some(failure), ..self.get_pending(round)? },
        )
    }

    /// From here on, a push that would make the migration fail is a conflict.
    fn check_pushes(&self, round: &mut Round) -> Result<()> {
        let Upgrade { file, run } = self.get_upgrade(round)?;
        let history = &round.context.storage.history;
        let branch = &round.state.get_log(&self.path)?.branch;
        let (plan, head) = (history.compile_plan(branch, &file)?, history.get_head(branch)?);
        match plan.propagate(history.get_context(), &run, &head).map_err(ServerError::from) {
            Ok(run) => drop(round.staged.insert(self.id, Upgrade { file, run })),
            Err(error) if error.is_local() => return Err(error),
            Err(error) => self.fail(round, describe_failure(error))?,
        }
        Ok(())
    }

    /// Returns whether another branch has published or staged the migration of `pending`. A migration
    /// of the default branch always counts as written for that branch.
    fn is_copied(&self, state: &State, pending: &PendingUpgrade) -> Result<bool> {
        let branches = &state.get_database(&self.path.database)?.branches;
        let mut others = branches.iter().filter(|(name, _)| **name != self.path.branch);
        Ok(self.path.branch != DEFAULT_BRANCH
            && others.any(|(name, log)| {
                let path = BranchPath { branch: name.clone(), ..self.path.clone() };
                let staged = state.find_active_upgrade(&path);
                log.branch.has_version(pending.migration.version, pending.chain_hash)
                    || staged.is_some_and(|staged| staged.chain_hash == pending.chain_hash)
            }))
    }

    /// Switches if that is requested, and otherwise records that the version is staged. `run`
    /// replaces this node's most recent run.
    fn complete(&self, round: &mut Round, run: Option<MigrationRun>) -> Result<()> {
        let pending = self.get_pending(round)?;
        if !pending.should_switch {
            return self.set_pending(round, PendingUpgrade { is_built: true, ..pending });
        }
        let Upgrade { file, run: recent_run } = self.get_upgrade(round)?;
        let upgrades = [Upgrade { file, run: run.unwrap_or(recent_run) }];
        let time = get_wall_time().as_micros() as i64;
        let is_copied_upgrade = self.is_copied(&round.state, &pending)?;
        let request = MergeRequest {
            upgrades: &upgrades,
            is_copied_upgrade,
            time,
            ..MergeRequest::default()
        };
        let log = round.state.get_log(&self.path)?;
        let outcome = round.context.storage.history.merge(&log.branch, &log.index, request);
        match outcome.map_err(ServerError::from) {
            Ok(MergeOutcome::Merged(merged)) => {
                let version = pending.migration.version.0;
                tracing::info!(branch = %self.path, version, "switching to a schema version");
                round.state.switch_version(&self.path, merged.branch, &merged.entry)?;
                let (path, id, entry) = (self.path.clone(), self.id, merged.entry);
                round.add_applied(Command::SwitchVersion { path, id, entry });
                Ok(())
            }
            Ok(MergeOutcome::Unchanged) => Ok(()),
            Ok(MergeOutcome::Conflicted(result)) => {
                let failures: Vec<_> = (result.conflicts.into_iter())
                    .map(|c| RowFailure { message: c.message, columns: c.columns, rows: c.rows })
                    .collect();
                let message = failures.first().map(|f| f.message.clone()).unwrap_or_default();
                self.fail(round, UpgradeFailure { code: ErrorCode::Constraint, message, failures })
            }
            Err(error) if error.is_local() => Err(error),
            Err(error) => self.fail(round, describe_failure(error)),
        }
    }
}
