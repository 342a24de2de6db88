//! Prepares, during a build, for the clones that still lack the previous upgrade.
//!
//! Such a clone pulls the commits between the two upgrades under work of an older version, which needs the
//! mirror of all those versions. If its work conflicts with them, it needs a run on the rows without them.
//! Both cost as much as those commits, and are the same for all clones of a store.
//! See `journal/decisions/skipping-a-version.md`.

use anabranch_history::Branch;
use anabranch_migrate::Plan;
use anabranch_table::SchemaVersion;

use crate::upgrade_builder::require_free_space;
use crate::{MirrorStore, Mirrors, RemoteLog, Result, RunCache, VersionRange};

/// Work over more commits is left to the first clone that needs it, because the switch waits for a build.
const MAX_COMMIT_COUNT: u64 = 1 << 17;
/// An estimate of the leaves that one commit of a few scattered rows rewrites.
const BYTES_PER_COMMIT: u64 = 16 << 10;

/// The part of one build that serves those clones.
#[derive(Default)]
pub(crate) struct SkipPreparation {
    has_tried_initial_run: bool,
    has_composition_failed: bool,
}

impl SkipPreparation {
    /// Does the outstanding work for `plan`, whose result the background view `store` has. Failed work is
    /// not repeated: the `migrate` that needs it does it, and reports the cause.
    pub fn advance(&mut self, store: &MirrorStore, remote: &RemoteLog, plan: &Plan) {
        if !std::mem::replace(&mut self.has_tried_initial_run, true) {
            prepare_initial_run(store, remote, plan).ok();
        }
        self.has_composition_failed = self.has_composition_failed
            || compose_older_versions(store, remote, plan.previous_schema().version).is_err();
    }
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
    let (_guard, priority) = (store.chunks.begin_write()?, store.get_awaited_priority());
    let context = store.history.get_context().clone().with_priority(priority);
    let store = &MirrorStore { history: store.history.with_context(context), ..store.clone() };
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
    store.run_in_pool(priority, || mirrors.get_catalog().compose_mirror(range))
}
