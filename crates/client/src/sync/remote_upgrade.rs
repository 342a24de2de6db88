//! Publishing the clone's migrations.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitKind, Entry};
use anabranch_protocol::{ExpectedHistory, PushStatus, UpgradeGoal, UpgradeProgress, UpgradeState};
use anabranch_table::{RootHash, SchemaVersion};
use anabranch_tree::Direction;
use itertools::Itertools;

use super::batches::{PushPlan, push_batches};
use super::exchange::{Exchange, Interruption, StepResult};
use super::lost_migrations::report_changed_migration;
use super::pull::pull_entries;
use crate::remote::require_common_chain;
use crate::revisions::has_recovery_branch;
use crate::{ConflictPolicy, Error, Result};

/// What a push does with migrations that the remote lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UpgradeMode {
    /// The push fails with a version error.
    #[default]
    Refuse,
    /// The remote builds the next version and keeps accepting the current one.
    Stage,
    /// The remote builds each version, waits for the stores that build it too, and switches to it.
    Switch,
}

/// Advances the remote to the clone's version, or stages its next one. The commits written before
/// each migration go first, since the migration may succeed only on the rows that they corrected.
pub(super) fn upgrade_remote(
    exchange: &mut Exchange,
    mode: UpgradeMode,
    store_timeout: Option<Duration>,
) -> StepResult<()> {
    let goal = match mode {
        UpgradeMode::Switch => UpgradeGoal::Switch { store_timeout },
        UpgradeMode::Refuse | UpgradeMode::Stage => UpgradeGoal::Stage,
    };
    let chain = exchange.call_remote(|remote, stores| remote.request_status(stores))?.chain;
    let (head, options) = (exchange.update.get_head().clone(), exchange.connections.get_options());
    require_common_chain(&head, &chain, "the remote")?;
    let mut report_progress = |progress: &UpgradeProgress| {
        let phase = format!("remote: {}", progress.phase);
        options.report_progress(&phase, progress.done, progress.total);
    };
    for (index, info) in head.get_chain().iter().enumerate().skip(chain.len()) {
        let next = SchemaVersion(index as u32 + 1);
        push_older_commits(exchange, SchemaVersion(index as u32))?;
        let (history, current_head) = (exchange.update.get_history(), exchange.update.get_head());
        let file = history.get_migration(current_head, next)?;
        if let Err(error) = history.compile_plan(current_head, &file) {
            let hint = "an earlier release applied this migration; run `anabranch migrate abort`, \
                        correct the file, then migrate and push again";
            return Err(Error::refuse_with_hint(error.get_code(), error.to_string(), hint).into());
        }
        let entry = exchange.update.state.branch.get_last_upstream_entry();
        let (state, must_restart) = exchange.run_unlocked(|remote, _| {
            let history = ExpectedHistory { database_id: remote.database_id, entry };
            remote.client.upgrade(
                remote.get_name(),
                history,
                file,
                info.chain_hash,
                goal,
                &mut report_progress,
            )
        })?;
        match state? {
            UpgradeState::Switched { entry_index } => {
                exchange.report.upgraded_versions.push(next);
                if !must_restart {
                    check_repeated_upgrade(exchange, next, entry_index)?;
                }
            }
            UpgradeState::Staged => {
                exchange.report.staged_version = Some(next);
                return Ok(());
            }
            UpgradeState::Failed(failure) => {
                let message = format!("migration {next} failed on the remote: {}", failure.message);
                let hint = get_failure_hint(failure.code);
                return Err(Error::refuse_with_hint(failure.code, message, hint).into());
            }
            UpgradeState::Building(_) | UpgradeState::Absent => {
                let message =
                    format!("the remote's upgrade to schema version {next} was cancelled");
                return Err(Error::refuse(ErrorCode::Cancelled, message).into());
            }
        }
        if must_restart {
            return Err(Interruption::Restart);
        }
        exchange.update.state.branch.progress.upstream_version = next;
    }
    Ok(())
}

/// Fails if the remote's upgrade at `entry_index` has repeated the published one to `version` on equal
/// rows, with another result. A new local branch then keeps the rows that a pull would replace.
fn check_repeated_upgrade(
    exchange: &mut Exchange,
    version: SchemaVersion,
    entry_index: u64,
) -> Result<()> {
    let (nodes, head) = (exchange.update.stores.get_nodes(), exchange.update.get_head());
    let index = head.get_version_info(version).unwrap_or_default().entry_index;
    let first_held = head.find_first_held_index(nodes)?;
    if version > exchange.update.state.branch.published_version || index <= first_held {
        return Ok(());
    }
    let entries = head.read_entries(nodes, first_held..=index, Direction::Backward)?;
    let published = find_upgrade_roots(entries, version)?;
    let log = exchange.remote.to_log();
    let entries = (1..=entry_index).rev().map(|index| log.fetch_entries(index, index));
    let repeated = find_upgrade_roots(entries.flatten_ok(), version)?;
    if published.zip(repeated).is_none_or(|(old, new)| old.0 != new.0 || old.1 == new.1) {
        return Ok(());
    }
    // An earlier command has reported the change before the upgrade.
    if exchange.report.recovery_branch.is_none() && has_recovery_branch(exchange.update)? {
        return Ok(());
    }
    report_changed_migration(exchange, version)
}

/// Returns the root hashes before and after the upgrade to `version`. `entries` go backward from it.
fn find_upgrade_roots<E>(
    mut entries: impl Iterator<Item = Result<Entry, E>>,
    version: SchemaVersion,
) -> Result<Option<(RootHash, RootHash)>, E> {
    let after = entries.next().transpose()?.and_then(|entry| entry.get_root_hash(version));
    let mut roots =
        entries.filter_map_ok(|entry| entry.get_root_hash(SchemaVersion(version.0 - 1)));
    Ok(roots.next().transpose()?.zip(after))
}

fn get_failure_hint(code: ErrorCode) -> &'static str {
    match code {
        ErrorCode::Corrupt | ErrorCode::Missing => {
            "run `anabranch remote status`, repair the remote, then push again"
        }
        _ => {
            "run `anabranch migrate abort` and `anabranch pull`, correct the rows with a commit, \
             then migrate and push again"
        }
    }
}

/// Pushes the leading commits that were written at `version` or earlier, as a clone of that
/// version would. If they are refused, this fails unless a pull shows that a later commit resolves
/// that, and they then go with the later commits. If the remote has lost the next upgrade, the
/// commits that followed it in the lost log follow it again.
fn push_older_commits(exchange: &mut Exchange, version: SchemaVersion) -> StepResult<()> {
    let mut pending = exchange.update.list_unacknowledged_commits()?;
    let (head, next) = (exchange.update.get_head(), SchemaVersion(version.0 + 1));
    let is_published = next <= exchange.update.state.branch.published_version;
    let end_position =
        head.get_version_info(next).filter(|_| is_published).map(|it| it.first_position);
    let older = pending.iter().take_while(|it| {
        it.commit.get_required_version() <= version
            && end_position.is_none_or(|end| it.end_position <= end)
    });
    pending.truncate(older.count());
    // Stashed changes leave only together with the commit that the user made of them.
    while pending.pop_if(|last| last.commit.kind == CommitKind::Stashed).is_some() {}
    if pending.is_empty() {
        return Ok(());
    }
    let info = exchange.update.get_head().get_version_info(version).unwrap_or_default();
    let plan = PushPlan { schema: Some((version, info.chain_hash)), ..PushPlan::default() };
    match push_batches(exchange, &pending, plan, &mut false)?.reply.push_status {
        Some(
            PushStatus::Conflicted(_)
            | PushStatus::RetiredVersion(_)
            | PushStatus::IrreproducibleMigration(_),
        ) => pull_entries(exchange, None, ConflictPolicy::Stop, None),
        _ => Ok(()),
    }
}
