//! Keeps the mirrors of several versions current without replaying the newest version again.
//!
//! A clone needs such a mirror when work from before its upgrade has a conflict. That is rare, so the
//! mirror would be far behind. It is composed instead from the mirror of its newest version and the
//! older versions of an earlier mirror. See `journal/building-ahead.md`.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_table::SchemaVersion;

use crate::{Catalog, Mirror, Mirrors, Result, RunCache, VersionRange};

/// The time between two updates by a fetch daemon.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Without late commits, the daemon lets a mirror fall behind by this many entries. The next late
/// commit makes a composition read them all.
const MAX_IDLE_ENTRY_COUNT: u64 = 2000;

impl Catalog {
    /// Brings the mirror of `range` to the last entry of the mirror of `range.newest`, if the store has
    /// what that needs. With `is_optional`, it leaves a mirror that a later call updates cheaply.
    pub(crate) fn compose_mirror(&self, range: VersionRange, is_optional: bool) -> Result<()> {
        if range.oldest >= range.newest {
            return Ok(());
        }
        let (store, previous) = (&self.store, SchemaVersion(range.newest.0 - 1));
        let _guard = store.chunks.begin_write()?;
        let Some(newest) = self.read_mirror(VersionRange::from_version(range.newest))? else {
            return Ok(());
        };
        let is_current = |stored: &Mirror| {
            let lag = newest.get_last_index().saturating_sub(stored.get_last_index());
            match is_optional {
                true if !newest.branch.has_late_commits_after(&stored.branch) => {
                    lag < MAX_IDLE_ENTRY_COUNT
                }
                // The last mirror of a version is compacted after its last entry.
                _ => lag == 0 && (newest.branch.has_deltas() || !stored.branch.has_deltas()),
            }
        };
        let is_ahead = |stored: &Mirror| stored.get_last_index() > newest.get_last_index();
        if newest.branch.get_first_live_version() > range.oldest
            || self.read_mirror(range)?.is_some_and(|it| is_ahead(&it) || is_current(&it))
        {
            return Ok(());
        }
        let find_source = |version| -> Result<Option<Mirror>> {
            let mut sources = Vec::new();
            for held in self.list_ranges()? {
                if held.oldest <= range.oldest && held.newest == version {
                    sources.extend(self.read_mirror(held)?);
                }
            }
            sources.retain(|source| source.get_last_index() <= newest.get_last_index());
            Ok(sources.into_iter().max_by_key(Mirror::get_last_index))
        };
        let (mut source, run) = match find_source(range.newest)? {
            Some(source) => (source.branch.clone(), source.branch.get_run(range.newest).cloned()),
            None => {
                let plan = store.history.get_plan(&newest.branch, range.newest)?;
                let Some(cached) = RunCache::new(store, &plan).read_result()? else {
                    return Ok(());
                };
                self.compose_mirror(VersionRange { newest: previous, ..range }, false)?;
                // Only a compaction verifies a tail.
                let source = find_source(previous)?.filter(|it| !it.branch.has_deltas());
                let Some(source) = source else { return Ok(()) };
                (source.branch, Some(cached.run))
            }
        };
        source.release_versions_below(range.oldest);
        let branch = store.history.add_older_versions(&newest.branch, &source, run)?;
        self.publish_branch(&branch).map(drop)
    }
}

/// A fetch daemon's updates of the mirror that holds all versions of the store's clones.
#[derive(Default)]
pub(crate) struct WideMirrorRefresher {
    last_update: Option<(Instant, JoinHandle<()>)>,
}

impl WideMirrorRefresher {
    /// Starts an update for the versions up to `newest`, unless the last one is recent or running.
    pub fn start_if_due(&mut self, mirrors: &Mirrors, newest: SchemaVersion) {
        if self.last_update.as_ref().is_some_and(|(start_time, thread)| {
            start_time.elapsed() < REFRESH_INTERVAL || !thread.is_finished()
        }) {
            return;
        }
        let (store, remote) = (mirrors.get_store().clone(), mirrors.get_remote_log().clone());
        let update = move || -> Result<()> {
            let ranges = Mirrors::open(&store, remote.clone())?.get_catalog().list_ranges()?;
            // Garbage collection removes the mirror of a version once no clone is at it.
            let oldest =
                ranges.iter().filter(|it| it.oldest == it.newest).map(|it| it.oldest).min();
            let Some(oldest) = oldest.filter(|&oldest| oldest < newest) else { return Ok(()) };
            let mirrors = Mirrors::open(&store.open_background_view()?, remote)?;
            let catalog = mirrors.get_catalog();
            let mirror = catalog.read_mirror(VersionRange::from_version(newest))?;
            let first_live = mirror.map_or(newest, |it| it.branch.get_first_live_version());
            let range = VersionRange { oldest: oldest.max(first_live), newest };
            store.run_in_background(|| catalog.compose_mirror(range, true))
        };
        let run = move || {
            // A pull that needs the mirror replays the entries instead, and reports what fails.
            update().ok();
        };
        let thread = std::thread::Builder::new().name("wide-mirror".into()).spawn(run);
        self.last_update = thread.ok().map(|thread| (Instant::now(), thread));
    }
}
