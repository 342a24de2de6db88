//! The requests that change a branch's schema versions.

use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, Record};
use anabranch_history::Branch;
use anabranch_migrate::{MigrationFile, compute_chain_hash};
use anabranch_protocol::{
    BranchPath, Change, DEFAULT_BRANCH, ExpectedHistory, Request, UpgradeState,
};
use anabranch_table::{ChainHash, SchemaVersion};

use super::fence::FencedChange;
use crate::builds::{Builds, SwitchTimers};
use crate::clock::get_wall_time;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::last_seen::LastSeenTracker;
use crate::pipeline::Round;
use crate::state::{Command, Database, EncodedEntries, PendingUpgrade, State, UpgradeId};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;
use crate::upgrade::require_no_pending_work;

/// How long a poll waits before it reports progress.
const POLL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct UpgradeHandler {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub builds: Arc<Builds>,
    pub last_seen: Arc<LastSeenTracker>,
}

impl UpgradeHandler {
    pub(super) async fn start_upgrade(
        &self,
        attempt: &FencedChange,
        state: Arc<State>,
        (path, history): (BranchPath, ExpectedHistory),
        migration: MigrationFile,
        chain_hash: ChainHash,
        should_switch: bool,
    ) -> Result<()> {
        migration.check_size()?;
        self.cluster.get_leadership()?;
        // A replacement of the branch or its database would supersede the fence.
        state.require_history(self.storage.get_nodes(), &path, &history)?;
        let branch = state.get_log(&path)?.branch.clone();
        let database = Arc::clone(state.get_database(&path.database)?);
        let compile = move |storage: &Storage| {
            if is_next_version(&branch, &migration, chain_hash)? {
                require_reproducible(&database, migration.version, chain_hash)?;
                storage.history.compile_plan(&branch, &migration)?;
            }
            Ok(migration)
        };
        let migration = run_blocking(&self.storage, compile).await?;
        let change = move |round: &mut Round| {
            if !is_next_version(&round.state.get_log(&path)?.branch, &migration, chain_hash)? {
                return Ok(());
            }
            round.state.check_unfrozen(&path.database)?;
            let upgrade = match round.state.find_active_upgrade(&path) {
                Some(active) if active.chain_hash != chain_hash => {
                    let MigrationFile { version, name, .. } = &active.migration;
                    let message = format!(
                        "another migration {version} ({name:?}) is staged on the remote; \
                         run `anabranch remote cancel-upgrade` first"
                    );
                    return Err(ServerError::refuse(ErrorCode::SchemaVersion, message));
                }
                Some(active) => {
                    let should_switch = should_switch || active.should_switch;
                    PendingUpgrade { should_switch, ..active.clone() }
                }
                None => {
                    let (id, is_built, failure) = (UpgradeId(rand::random()), false, None);
                    PendingUpgrade { id, migration, chain_hash, should_switch, is_built, failure }
                }
            };
            round.execute_command(Command::SetUpgrade { path, upgrade: Some(upgrade) })
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn poll_upgrade(
        &self,
        earlier: &State,
        path: &BranchPath,
        chain_hash: ChainHash,
        store_timeout: Option<Duration>,
    ) -> Result<UpgradeState> {
        self.cluster.get_leadership()?;
        let build = self.builds.find_active_build(earlier, path, chain_hash);
        if let Some(build) = build {
            build.merge_timers(SwitchTimers { timeout: store_timeout, ..SwitchTimers::default() });
        }
        let mut upgrades = self.states.watch_upgrades();
        let get_state = || {
            let state = self.states.get_successor(earlier)?;
            let mut chain = state.get_log(path)?.branch.get_chain().iter();
            let pending =
                state.upgrades.get(path).filter(|upgrade| upgrade.chain_hash == chain_hash);
            Ok(match chain.find(|info| info.chain_hash == chain_hash) {
                Some(info) => UpgradeState::Switched { entry_index: info.entry_index },
                None => pending
                    .map_or(UpgradeState::Absent, |upgrade| self.builds.describe_upgrade(upgrade)),
            })
        };
        if let Ok(UpgradeState::Building(_)) = get_state() {
            drop(tokio::time::timeout(POLL_TIMEOUT, upgrades.changed()).await);
        }
        get_state()
    }

    pub(super) async fn cancel_upgrade(
        &self,
        attempt: &FencedChange,
        path: BranchPath,
    ) -> Result<()> {
        let change = move |round: &mut Round| {
            round.state.get_log(&path)?;
            round.execute_command(Command::SetUpgrade { path, upgrade: None })
        };
        attempt.submit_change(change).await
    }

    pub(super) async fn retire_version(
        &self,
        attempt: &FencedChange,
        state: Arc<State>,
        path: BranchPath,
        version: SchemaVersion,
        is_forced: bool,
    ) -> Result<()> {
        let newest = state.get_log(&path)?.branch.get_version();
        if version >= newest {
            let message = format!("version {version} is not below the newest version, {newest}");
            return Err(ServerError::refuse(ErrorCode::Usage, message));
        }
        if !is_forced {
            let clones =
                self.last_seen.list_clones(Arc::clone(&state), path.database.clone()).await?;
            let (path, state) = (path.clone(), self.states.get_successor(&state)?);
            let check = move |storage: &Storage| {
                let (database, log) = (state.get_database(&path.database)?, state.get_log(&path)?);
                require_no_pending_work(&storage.history, database, log, version, &clones)
            };
            run_blocking(&self.storage, check).await?;
        }
        let change = move |round: &mut Round| {
            let branch = &round.state.get_log(&path)?.branch;
            if version < branch.get_first_live_version() {
                return Ok(());
            }
            round.state.check_unfrozen(&path.database)?;
            let time = get_wall_time().as_micros() as i64;
            let (_, entry) = round.history.retire_version(branch, version, time)?;
            let entries =
                EncodedEntries { records: vec![entry.to_record().into()], decoded: vec![entry] };
            round.execute_command(Command::AppendEntries { path, entries })
        };
        attempt.submit_change(change).await
    }
}

/// Returns true if `migration` extends the chain of `branch` to `chain_hash`, and false if the
/// branch has that version already.
fn is_next_version(
    branch: &Branch,
    migration: &MigrationFile,
    chain_hash: ChainHash,
) -> Result<bool> {
    let (version, newest) = (migration.version, branch.get_version());
    let message = match branch.get_version_info(version) {
        Some(info) if info.chain_hash == chain_hash => return Ok(false),
        Some(_) => {
            format!("the remote is at schema version {newest} and has another migration {version}")
        }
        None if version.0 - 1 != newest.0 => {
            format!(
                "the remote is at schema version {newest}, so migration {version} is not its next"
            )
        }
        None if compute_chain_hash(&branch.get_chain_hash(), migration)? != chain_hash => {
            format!("migration {version} follows another schema version {newest} than the remote's")
        }
        None => return Ok(true),
    };
    Err(ServerError::refuse(ErrorCode::SchemaVersion, message))
}

/// Returns whether `request` upgrades a branch by a migration that the default branch has published.
/// An admin has approved that migration, so any writer may do this.
pub(super) fn is_following_upgrade(state: &State, request: &Request) -> bool {
    let Request::Change(_, Change::StartUpgrade { path, migration, chain_hash, .. }) = request
    else {
        return false;
    };
    let default_path = BranchPath { branch: DEFAULT_BRANCH.to_owned(), ..path.clone() };
    *path != default_path
        && state
            .get_log(&default_path)
            .is_ok_and(|log| log.branch.has_version(migration.version, *chain_hash))
}

/// Fails if a branch of `database` has the migration with a result that cannot be computed again.
fn require_reproducible(
    database: &Database,
    version: SchemaVersion,
    chain_hash: ChainHash,
) -> Result<()> {
    for (name, log) in &database.branches {
        if log.branch.has_version(version, chain_hash)
            && log.branch.list_irreproducible_versions().any(|other| other == version)
        {
            let message = format!(
                "this release cannot reproduce migration {version} of the branch {name:?}; merge \
                 into that branch, or into a new one that starts from it"
            );
            return Err(ServerError::refuse(ErrorCode::SchemaVersion, message));
        }
    }
    Ok(())
}
