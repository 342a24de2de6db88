//! This node's runs of the pending upgrades.

mod build;
mod builder;
mod queue;
mod space_shortage;
mod stores;
mod switch_timers;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Entry, HistoryError};
use anabranch_migrate::MigrationRun;
use anabranch_protocol::{BranchPath, BuildReport, UpgradeState};
use anabranch_store::{FileSystem, OsFileSystem};
use anabranch_table::{ChainHash, RootHash};
use parking_lot::Mutex;

use self::build::BuildStatus;
pub(crate) use self::build::{Build, describe_failure};
use self::builder::Builder;
use self::queue::BuildQueue;
pub(crate) use self::stores::StoreCounts;
pub(crate) use self::switch_timers::SwitchTimers;
use crate::error::{Result, ServerError};
use crate::metrics::Metrics;
use crate::state::{PendingUpgrade, State, UpgradeId};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::StopSignal;

/// How long one attempt to apply a switch waits for this node's run.
const RUN_TIMEOUT: Duration = Duration::from_millis(250);

type BuildMap = Mutex<HashMap<UpgradeId, Arc<Build>>>;

pub(crate) struct Builds {
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    metrics: Arc<Metrics>,
    stop_signal: StopSignal,
    /// Holds one directory for each upgrade. It outlives the upgrade until the next checkpoint, so
    /// that replaying the switch after a restart does not run the migration again.
    directory: PathBuf,
    builds: Arc<BuildMap>,
    pub queue: Arc<BuildQueue>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Builds {
    pub fn new(
        storage: Arc<Storage>,
        states: Arc<StateStore>,
        metrics: Arc<Metrics>,
        stop_signal: StopSignal,
        directory: PathBuf,
    ) -> Self {
        let (builds, queue, threads) = Default::default();
        Self { storage, states, metrics, stop_signal, directory, builds, queue, threads }
    }

    pub fn find_build(&self, id: UpgradeId) -> Option<Arc<Build>> {
        self.builds.lock().get(&id).cloned()
    }

    /// Returns the build of the active upgrade of `path`, if that leads to `chain_hash`.
    pub fn find_active_build(
        &self,
        state: &State,
        path: &BranchPath,
        chain_hash: ChainHash,
    ) -> Option<Arc<Build>> {
        let upgrade = state.find_active_upgrade(path).filter(|it| it.chain_hash == chain_hash)?;
        self.find_build(upgrade.id)
    }

    pub fn record_store_build(&self, path: &BranchPath, report: BuildReport) {
        let state = self.states.get_applied();
        if let Some(build) = self.find_active_build(&state, path, report.chain_hash) {
            build.record_store_build(report);
        }
    }

    pub fn describe_upgrade(&self, upgrade: &PendingUpgrade) -> UpgradeState {
        match &upgrade.failure {
            Some(failure) => UpgradeState::Failed(failure.clone()),
            None if upgrade.is_built && !upgrade.should_switch => UpgradeState::Staged,
            None => {
                let progress = self.find_build(upgrade.id).map(|build| build.get_progress());
                UpgradeState::Building(progress.unwrap_or_default())
            }
        }
    }

    /// Returns the error of a build that this node's disk keeps from finishing.
    pub fn find_disk_error(&self) -> Option<String> {
        self.builds.lock().values().find_map(|build| build.get_status().disk_error)
    }

    pub fn has_unfinished_build(&self) -> bool {
        self.builds.lock().values().any(|build| !build.is_durable())
    }

    pub fn list_runs(&self) -> Vec<MigrationRun> {
        let statuses: Vec<_> =
            self.builds.lock().values().map(|build| build.get_status()).collect();
        statuses
            .into_iter()
            .flat_map(|status| [status.run, status.outdated_run])
            .flatten()
            .collect()
    }

    /// Returns this node's run of the upgrade `id`, or `unavailable` if it is not ready soon.
    ///
    /// The leader has switched on the head with `switched_root`, if that is given, so a failure of
    /// the migration on that head shows that this node's state is damaged.
    pub fn wait_for_run(
        &self,
        id: UpgradeId,
        switched_root: Option<RootHash>,
    ) -> Result<MigrationRun> {
        let status = self.find_build(id).map(|build| build.wait_for_run(RUN_TIMEOUT));
        match status.unwrap_or_default() {
            BuildStatus { run: Some(run), .. } => Ok(run),
            BuildStatus { failure: Some((root, failure)), .. } if Some(root) == switched_root => {
                Err(ServerError::refuse(ErrorCode::Corrupt, failure.message))
            }
            BuildStatus { disk_error: Some(error), .. } => Err(ServerError::create_unavailable(
                format!("the node cannot build a schema version: {error}"),
            )),
            _ => Err(ServerError::create_unavailable("the node is building a schema version")),
        }
    }

    /// Returns the run from which the committed switch `entry` of the upgrade `id` is applied to
    /// `branch`. An error is transient only if this node can still obtain such a run.
    pub fn wait_for_switch_run(
        &self,
        id: UpgradeId,
        branch: &Branch,
        entry: &Entry,
    ) -> Result<MigrationRun> {
        let history = &self.storage.history;
        // A later command may be the one that cancels the build at the front of the queue.
        self.find_build(id).inspect(|build| build.is_switched.store(true, Ordering::Relaxed));
        let run = self.wait_for_run(id, Some(history.compute_root_hash(branch)?));
        let outdated = self.find_build(id).and_then(|build| build.get_status().outdated_run);
        let candidates = match (history.compile_applied_plan(branch, &entry.upgrades[0]), outdated)
        {
            // Not even the schema can be derived, so no build will ever finish.
            (Err(HistoryError::Migrate(_)), _) => Vec::new(),
            (_, Some(outdated)) => vec![Ok(outdated), run],
            (_, None) => return run,
        };
        for run in candidates {
            match run.and_then(|run| Ok(history.apply_upgrade(branch, entry, &run).map(|_| run)?)) {
                Err(error) if !error.is_transient() => {}
                result => return result,
            }
        }
        // This code is not transient, so the node suspends this database and serves the others.
        let message = format!(
            "the result of the upgrade at log entry {} was not stored, and this release cannot \
             compute it again; see docs/upgrading.md",
            entry.get_index()
        );
        Err(ServerError::refuse(ErrorCode::SchemaVersion, message))
    }

    /// Starts and cancels builds so that there is one for each active upgrade of `state`.
    pub fn follow_state(&self, state: &State) {
        let mut builds = self.builds.lock();
        let mut previous = std::mem::take(&mut *builds);
        for (path, upgrade) in state.list_active_upgrades().filter(|_| !self.stop_signal.is_set()) {
            let build = previous.remove(&upgrade.id).unwrap_or_else(|| {
                let directory = self.directory.join(format_directory_name(upgrade.id));
                let build = Arc::new(Build::new(directory));
                let builder = Builder::new(self, &build, path, upgrade);
                let mut threads = self.threads.lock();
                threads.retain(|thread| !thread.is_finished());
                threads.push(std::thread::spawn(|| builder.run_until_cancelled()));
                build
            });
            builds.insert(upgrade.id, build);
        }
        previous.values().for_each(|build| build.cancel());
    }

    /// Deletes the files of the upgrades that are pending neither in `checkpoint` nor now.
    pub fn remove_finished_files(&self, checkpoint: &State) {
        let mut ids: Vec<_> = self.builds.lock().keys().copied().collect();
        ids.extend(checkpoint.list_active_upgrades().map(|(_, upgrade)| upgrade.id));
        self.remove_files_except(&ids);
    }

    /// Deletes the files of all upgrades but `ids`, and requests a collection of what they have pinned. A
    /// failure leaves them for the next call.
    pub fn remove_files_except(&self, ids: &[UpgradeId]) {
        for name in OsFileSystem.list_directory(&self.directory).unwrap_or_default() {
            if ids.iter().any(|&id| format_directory_name(id) == name) {
                continue;
            }
            match OsFileSystem.remove_directory_all(&self.directory.join(&name)) {
                Ok(()) => drop(self.storage.get_disk().request_garbage_collection()),
                Err(error) => {
                    tracing::warn!(%error, name, "cannot remove the files of a finished upgrade")
                }
            }
        }
    }

    /// Cancels all builds and waits for their threads. Their files stay, so a restart resumes.
    pub fn stop(&self) {
        self.builds.lock().drain().for_each(|(_, build)| build.cancel());
        let threads = std::mem::take(&mut *self.threads.lock());
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

fn format_directory_name(id: UpgradeId) -> String {
    format!("{:016x}", id.0)
}
