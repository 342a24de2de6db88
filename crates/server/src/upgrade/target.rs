//! The changes by which the leader stages, switches or fails one upgrade.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{MergeOutcome, MergeRequest, Upgrade};
use anabranch_migrate::{MigrationRun, RowFailure};
use anabranch_protocol::{BranchPath, DEFAULT_BRANCH, UpgradeFailure};

use crate::builds::{Builds, describe_failure};
use crate::clock::get_wall_time;
use crate::error::{Result, ServerError};
use crate::pipeline::Round;
use crate::state::{Command, PendingUpgrade, State, UpgradeId};
use crate::task::catch_panic;

/// One attempt of an upgrade, which may have ended by the time a change runs.
#[derive(Clone)]
pub(super) struct UpgradeTarget {
    pub path: BranchPath,
    pub id: UpgradeId,
    pub builds: Arc<Builds>,
}

/// Has the pushes of a new leadership checked against each run that this node has, before the
/// coordinator's first poll. A failure leaves that upgrade to the coordinator.
pub(crate) fn stage_built_upgrades(builds: &Arc<Builds>, round: &mut Round) {
    for (path, upgrade) in Arc::clone(&round.state.upgrades).iter() {
        let target =
            UpgradeTarget { path: path.clone(), id: upgrade.id, builds: Arc::clone(builds) };
        let stage = || {
            let branch = &round.state.get_log(path)?.branch;
            match round.history.compile_plan(branch, &upgrade.migration)?.needs_recomputation() {
                true => Ok(()),
                false => target.check_pushes(round, None),
            }
        };
        if builds.find_build(upgrade.id).is_some_and(|build| build.is_durable())
            && let Err(error) = catch_panic(stage)
        {
            tracing::warn!(%error, branch = %path, "cannot check pushes against an upgrade");
        }
    }
}

impl UpgradeTarget {
    pub fn get_pending(&self, round: &Round) -> Result<PendingUpgrade> {
        let upgrade = round.state.find_active_upgrade(&self.path);
        let upgrade = upgrade.filter(|upgrade| upgrade.id == self.id).cloned();
        upgrade.ok_or_else(|| ServerError::create_unavailable("the upgrade has ended"))
    }

    /// Returns the migration with the most recent run that this node has.
    fn get_upgrade(&self, round: &Round) -> Result<Upgrade> {
        if let Some(staged) = round.staged.get(&self.id) {
            return Ok(staged.clone());
        }
        let run = self.builds.wait_for_run(self.id, None)?;
        Ok(Upgrade { file: self.get_pending(round)?.migration, run })
    }

    fn set_pending(&self, round: &mut Round, upgrade: PendingUpgrade) -> Result<()> {
        round.execute_command(Command::SetUpgrade {
            path: self.path.clone(),
            upgrade: Some(upgrade),
        })
    }

    pub fn fail_upgrade(&self, round: &mut Round, failure: UpgradeFailure) -> Result<()> {
        tracing::warn!(branch = %self.path, code = %failure.code, "an upgrade failed");
        self.set_pending(
            round,
            PendingUpgrade { failure: Some(failure), ..self.get_pending(round)? },
        )
    }

    /// From here on, a push that would make the migration fail is a conflict. `run` replaces this node's
    /// most recent run.
    pub fn check_pushes(&self, round: &mut Round, run: Option<MigrationRun>) -> Result<()> {
        let Upgrade { file, run: recent_run } = self.get_upgrade(round)?;
        let run = run.unwrap_or(recent_run);
        let history = round.history;
        let branch = &round.state.get_log(&self.path)?.branch;
        let (plan, head) = (history.compile_plan(branch, &file)?, history.get_head(branch)?);
        match plan
            .propagate(&history.create_limited_context(), &run, &head)
            .map_err(ServerError::from)
        {
            Ok(run) => drop(round.staged.insert(self.id, Upgrade { file, run })),
            Err(error) if error.is_local() => return Err(error),
            Err(error) => self.fail_upgrade(round, describe_failure(error))?,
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

    /// Switches if that is requested and the database is not frozen, and otherwise records that the
    /// version is staged. `run` replaces this node's most recent run.
    pub fn complete_upgrade(&self, round: &mut Round, run: Option<MigrationRun>) -> Result<()> {
        let pending = self.get_pending(round)?;
        // The switch is withdrawn and not postponed, because its command fails while frozen.
        if !pending.should_switch || round.state.get_database(&self.path.database)?.is_frozen {
            let staged = PendingUpgrade { is_built: true, should_switch: false, ..pending };
            return self.set_pending(round, staged);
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
        let outcome = round.history.merge(&log.branch, &log.index, request);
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
                self.fail_upgrade(
                    round,
                    UpgradeFailure { code: ErrorCode::Constraint, message, failures },
                )
            }
            Err(error) if error.is_local() => Err(error),
            Err(error) => self.fail_upgrade(round, describe_failure(error)),
        }
    }
}
