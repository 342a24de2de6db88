//! This node's run of one pending upgrade, as other threads see it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anabranch_migrate::{MigrateError, MigrationRun};
use anabranch_protocol::{BuildReport, UpgradeFailure, UpgradeProgress};
use anabranch_store::{FileSystem, OsFileSystem};
use anabranch_table::RootHash;
use parking_lot::{Condvar, Mutex};

use super::stores::{StoreBuilds, StoreCounts};
use super::switch_timers::{RunningTimers, SwitchTimers};
use crate::error::ServerError;

pub(crate) struct Build {
    pub(super) directory: PathBuf,
    pub start_time: Instant,
    /// The last time at which this node or a quorum was known to lack the result.
    unready_time: Mutex<Instant>,
    /// Set while a saved result is scrubbed. Clearing it ends that scrub.
    pub is_only_copy: AtomicBool,
    pub is_cancelled: Arc<AtomicBool>,
    status: Mutex<BuildStatus>,
    changed: Condvar,
    stores: Mutex<StoreBuilds>,
    /// Present while the switch waits for a store.
    pub store_progress: Mutex<Option<UpgradeProgress>>,
    timers: Mutex<RunningTimers>,
    /// Set once the node has to apply the switch. Later commands then wait for this build.
    pub(super) is_switched: AtomicBool,
}

#[derive(Clone, Default)]
pub(crate) struct BuildStatus {
    pub progress: UpgradeProgress,
    /// The run on a recent head. Once it is set, a run on some head is durable.
    pub run: Option<MigrationRun>,
    /// The run that an earlier release saved. Only it may give the result of that release's switch.
    pub outdated_run: Option<MigrationRun>,
    /// The root of the last head that was tried, and why the migration fails on it.
    pub failure: Option<(RootHash, UpgradeFailure)>,
    /// Set once a query has exceeded a limit. The builder continues, because a follower must finish
    /// what its leader has accepted. A leader ends the upgrade instead, which cancels every builder.
    pub exceeded_limit: Option<UpgradeFailure>,
    /// Set while the builder retries because the disk is full or fails.
    pub disk_error: Option<String>,
}

impl Build {
    pub(super) fn new(directory: PathBuf) -> Self {
        let (is_cancelled, status, changed, stores, store_progress) = Default::default();
        let start_time = Instant::now();
        let (unready_time, is_only_copy) = (start_time.into(), false.into());
        Self {
            directory,
            start_time,
            unready_time,
            is_only_copy,
            is_cancelled,
            status,
            changed,
            stores,
            store_progress,
            timers: RunningTimers::new(start_time).into(),
            is_switched: false.into(),
        }
    }

    pub fn record_unready_quorum(&self) {
        *self.unready_time.lock() = Instant::now();
    }

    /// Returns when a node that takes half as long again as a quorum has the result.
    pub fn get_straggler_time(&self) -> Instant {
        let time = *self.unready_time.lock();
        time + (time - self.start_time) / 2
    }

    pub fn get_progress(&self) -> UpgradeProgress {
        let store_progress = self.store_progress.lock().clone();
        store_progress.unwrap_or_else(|| self.status.lock().progress.clone())
    }

    pub(super) fn record_store_build(&self, report: BuildReport) {
        self.stores.lock().record_report(report, Instant::now());
    }

    pub fn count_stores(&self) -> StoreCounts {
        self.stores.lock().count_stores(Instant::now())
    }

    /// Adopts each deadline of `timers` that is earlier than this node's, and returns the result.
    pub fn merge_timers(&self, timers: SwitchTimers) -> SwitchTimers {
        self.timers.lock().merge_timers(timers, Instant::now())
    }

    pub fn get_timers(&self) -> SwitchTimers {
        self.merge_timers(SwitchTimers::default())
    }

    pub fn get_status(&self) -> BuildStatus {
        self.status.lock().clone()
    }

    /// Returns the status once it has a run, or after `timeout`.
    pub(super) fn wait_for_run(&self, timeout: Duration) -> BuildStatus {
        let mut status = self.status.lock();
        self.changed.wait_while_for(&mut status, |status| status.run.is_none(), timeout);
        status.clone()
    }

    pub fn is_durable(&self) -> bool {
        self.status.lock().run.is_some()
    }

    pub(super) fn update_status(&self, update: impl FnOnce(&mut BuildStatus)) {
        update(&mut self.status.lock());
        self.changed.notify_all();
    }

    /// Waits for `duration` or a cancellation, and returns whether the build is still needed.
    pub(super) fn wait_unless_cancelled(&self, duration: Duration) -> bool {
        let is_needed = || !self.is_cancelled.load(Ordering::Relaxed);
        self.changed.wait_while_for(&mut self.status.lock(), |_| is_needed(), duration);
        is_needed()
    }

    /// Makes the builder start again from the current head.
    pub(super) fn discard_result(&self) {
        self.update_status(|status| status.run = None);
        if let Err(error) = OsFileSystem.remove_directory_all(&self.directory) {
            tracing::warn!(%error, directory = ?self.directory, "cannot discard a migration result");
        }
    }

    pub(super) fn cancel(&self) {
        self.update_status(|_| self.is_cancelled.store(true, Ordering::Relaxed));
    }
}

pub(crate) fn describe_failure(error: ServerError) -> UpgradeFailure {
    let (code, message) = (error.get_code(), error.to_string());
    let failures = match error {
        ServerError::Migrate(MigrateError::RowsRejected { failures, .. }) => failures,
        _ => Vec::new(),
    };
    UpgradeFailure { code, message, failures }
}
