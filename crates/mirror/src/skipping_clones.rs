//! Prepares, during a build, for the clones that still lack the previous upgrade.
//!
//! Such a clone pulls the commits between the two upgrades under work of an older version, which needs the
//! mirror of all those versions. If its work conflicts with them, it needs a run on the rows without them.
//! Both cost as much as those commits, and are the same for all clones of a store.
//! The work has its own thread, so that it does not keep the build from following the mirror.
//! See `journal/decisions/skipping-a-version.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_history::Branch;
use anabranch_migrate::Plan;
use anabranch_store::BulkPriority;
use anabranch_table::SchemaVersion;

use crate::entry_indexes::extend_entry_index;
use crate::upgrade_builder::require_free_space;
use crate::{MirrorStore, Mirrors, RemoteLog, Result, RunCache, VersionRange};

/// Work over more commits is left to the first clone that needs it.
const MAX_COMMIT_COUNT: u64 = 1 << 17;
/// An estimate of the leaves that one commit of a few scattered rows rewrites.
const BYTES_PER_COMMIT: u64 = 16 << 10;

/// The pause between two passes, which ends early when the store gets the migration's result.
const PASS_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The thread of one build that serves those clones and extends the entry index. Dropping it cancels the work.
pub(crate) struct SkipPreparation {
    should_stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl SkipPreparation {
    /// Starts the work for `plan`. `is_running` is set until each part has been done once.
    pub fn start(
        store: &MirrorStore,
        remote: &RemoteLog,
        plan: &Arc<Plan>,
        is_running: &Arc<AtomicBool>,
    ) -> Self {
        let should_stop = Arc::<AtomicBool>::default();
        let (store, remote, plan) = (store.clone(), remote.clone(), Arc::clone(plan));
        let (stop_flag, running_flag) = (Arc::clone(&should_stop), Arc::clone(is_running));
        let run = move || {
            // The `migrate` that needs failed work does it, and reports the cause.
            run_passes(store, &remote, &plan, &stop_flag, &running_flag).ok();
            running_flag.store(false, Ordering::Relaxed);
        };
        is_running.store(true, Ordering::Relaxed);
        let thread = std::thread::Builder::new().name("skip-preparation".into()).spawn(run).ok();
        Self { should_stop, thread }
    }
}

impl Drop for SkipPreparation {
    fn drop(&mut self) {
        self.should_stop.store(true, Ordering::Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

fn run_passes(
    mut store: MirrorStore,
    remote: &RemoteLog,
    plan: &Plan,
    should_stop: &Arc<AtomicBool>,
    is_running: &AtomicBool,
) -> Result<()> {
    let (is_stopped, mut can_compose) = (|| should_stop.load(Ordering::Relaxed), true);
    while !is_stopped() {
        // An old view would keep removed segments open.
        let view = store.open_background_view()?;
        // Commands may wait for a composition, so it must not starve.
        let context = (view.history.get_context().clone())
            .with_priority(BulkPriority::Low)
            .with_cancellation(Arc::clone(should_stop));
        store = MirrorStore { history: view.history.with_context(context), ..view };
        let has_result = || RunCache::contains(&store, &plan.schema().chain_hash);
        let had_result = has_result()?;
        can_compose = can_compose
            && compose_older_versions(&store, remote, plan.previous_schema().version).is_ok();
        if had_result && !is_stopped() {
            extend_entry_index(&Mirrors::open(&store, remote.clone())?, plan).ok();
            if is_running.load(Ordering::Relaxed) && !is_stopped() {
                prepare_initial_run(&store, remote, plan).ok();
            }
            is_running.store(false, Ordering::Relaxed);
        }
        let end_time = Instant::now() + PASS_INTERVAL;
        while !is_stopped() && Instant::now() < end_time && (had_result || !has_result()?) {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Returns the mirror of `version`, and the range from the oldest live version that a mirror holds, if that is
/// an older one. A collection removes the mirrors of the versions that all clones have left.
fn find_wide_range(
    mirrors: &Mirrors,
    version: SchemaVersion,
) -> Result<Option<(Branch, VersionRange)>> {
    let catalog = mirrors.get_catalog();
    let Some(mirror) = catalog.read_mirror(VersionRange::from_version(version))? else {
        return Ok(None);
    };
    let older_versions = mirror.branch.get_first_live_version()..version;
    let held_versions = catalog.list_ranges()?.into_iter().map(|range| range.oldest);
    let oldest = held_versions.filter(|it| older_versions.contains(it)).min();
    Ok(oldest.map(|oldest| (mirror.branch, VersionRange { oldest, newest: version })))
}

/// Returns whether a build may work over the commits of `branch` from `first_position` on.
fn is_within_limits(store: &MirrorStore, branch: &Branch, first_position: u64) -> bool {
    let commit_count = branch.get_end_position().saturating_sub(first_position);
    commit_count <= MAX_COMMIT_COUNT
        && require_free_space(store, commit_count * BYTES_PER_COMMIT).is_ok()
}

fn get_upgrade_position(branch: &Branch) -> u64 {
    branch.get_chain().last().map_or(0, |info| info.first_position)
}

fn prepare_initial_run(store: &MirrorStore, remote: &RemoteLog, plan: &Plan) -> Result<()> {
    let (guard, version) = (store.chunks.begin_write()?, plan.previous_schema().version);
    let found = find_wide_range(&Mirrors::open(store, remote.clone())?, version)?;
    let Some((branch, _)) = found else { return Ok(()) };
    if !is_within_limits(store, &branch, get_upgrade_position(&branch)) {
        return Ok(());
    }
    let previous = store.history.get_plan(&branch, version)?;
    drop(guard);
    RunCache::new(store, plan).prepare_initial_run(&previous)
}

fn compose_older_versions(
    store: &MirrorStore,
    remote: &RemoteLog,
    version: SchemaVersion,
) -> Result<()> {
    let _guard = store.chunks.begin_write()?;
    let mirrors = Mirrors::open(store, remote.clone())?;
    let Some((branch, range)) = find_wide_range(&mirrors, version)? else { return Ok(()) };
    let first_position = match mirrors.get_catalog().read_mirror(range)? {
        // Without late commits, a composition reads no entry.
        Some(stored) if !branch.has_late_commits_after(&stored.branch) => return Ok(()),
        Some(stored) => stored.branch.get_end_position(),
        None => get_upgrade_position(&branch),
    };
    if !is_within_limits(store, &branch, first_position) {
        return Ok(());
    }
    store.run_in_full_pool(BulkPriority::Low, || mirrors.get_catalog().compose_mirror(range))
}
