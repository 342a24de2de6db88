//! Keeps the mirrors of several versions current without replaying the newest version again.
//!
//! A clone needs such a mirror when work from before its upgrade has a conflict. That is rare, so the
//! mirror would be far behind. It is composed instead from the mirror of its newest version and the
//! older versions of an earlier mirror. See `journal/decisions/building-ahead.md`.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_store::BulkPriority;
use anabranch_table::SchemaVersion;

use crate::lock::MIN_WRITER_TIMEOUT;
use crate::work_lock::WorkLock;
use crate::{Catalog, Mirror, Mirrors, Result, RunCache, VersionRange};

/// The time that another process's composition gets for each entry, before it is taken as paused.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(3);
/// A fetch daemon pauses for this many times the duration of an update, within these limits. The commits of
/// a longer pause share more of the nodes that they rewrite.
const REFRESH_PAUSE_FACTOR: u32 = 4;
const MIN_REFRESH_PAUSE: Duration = Duration::from_secs(2);
const MAX_REFRESH_PAUSE: Duration = Duration::from_secs(15);
/// Without late commits, the daemon lets a mirror fall behind by this many entries. The next late
/// commit makes a composition read them all.
const MAX_IDLE_ENTRY_COUNT: u64 = 2000;

impl Catalog {
    /// Returns the mirror of `range.newest` and the number of its entries that the mirror of `range` lacks,
    /// unless that needs no composition.
    fn find_newer_mirror(
        &self,
        range: VersionRange,
        is_optional: bool,
    ) -> Result<Option<(Mirror, u64)>> {
        let newest = self.read_mirror(VersionRange::from_version(range.newest))?;
        let Some(newest) = newest.filter(|it| it.branch.get_first_live_version() <= range.oldest)
        else {
            return Ok(None);
        };
        let Some(stored) = self.read_mirror(range)? else {
            let upgrade = newest.branch.get_version_info(range.newest).unwrap_or_default();
            let lag = newest.get_last_index().saturating_sub(upgrade.entry_index);
            return Ok(Some((newest, lag)));
        };
        let Some(lag) = newest.get_last_index().checked_sub(stored.get_last_index()) else {
            return Ok(None);
        };
        let is_current = match is_optional {
            true if !newest.branch.has_late_commits_after(&stored.branch) => {
                lag < MAX_IDLE_ENTRY_COUNT
            }
            // The last mirror of a version is compacted after its last entry.
            _ => lag == 0 && (newest.branch.has_deltas() || !stored.branch.has_deltas()),
        };
        Ok((!is_current).then_some((newest, lag)))
    }

    /// Brings the mirror of `range` to the last entry of the mirror of `range.newest`, if the store has
    /// what that needs. With `is_optional`, it leaves a mirror that a later call updates cheaply.
    ///
    /// Each late commit rewrites leaves of the older versions and of the runs. One process at a time
    /// therefore composes, and it writes a large result sequentially to a segment that no pull syncs.
    pub(crate) fn compose_mirror(&self, range: VersionRange, is_optional: bool) -> Result<()> {
        if range.oldest >= range.newest {
            return Ok(());
        }
        let store = &self.store;
        let _guard = store.chunks.begin_write()?;
        let Some((_, lag)) = self.find_newer_mirror(range, is_optional)? else { return Ok(()) };
        let timeout = MIN_WRITER_TIMEOUT + ENTRY_TIMEOUT * u32::try_from(lag).unwrap_or(u32::MAX);
        let name = format!("{}-composition", self.get_reference_name(range));
        WorkLock::new(&store.chunks, name, timeout)
            .run(|| self.compose_under_lock(range, is_optional))
    }

    fn compose_under_lock(&self, range: VersionRange, is_optional: bool) -> Result<()> {
        let (store, previous) = (&self.store, SchemaVersion(range.newest.0 - 1));
        let Some((newest, _)) = self.find_newer_mirror(range, is_optional)? else { return Ok(()) };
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
        let nodes = store.create_bulk_nodes()?;
        let branch =
            store.history.with_nodes(&nodes).add_older_versions(&newest.branch, &source, run)?;
        let hash = nodes.put_object(&branch, &[])?;
        nodes.get_chunk_store().sync()?;
        self.advance_reference(&Mirror { branch: branch.to_stored()?, hash })
    }
}

/// A fetch daemon's updates of the mirror that holds all versions of the store's clones.
#[derive(Default)]
pub(crate) struct WideMirrorRefresher {
    /// Runs an update, and returns the time at which the next one is due.
    thread: Option<JoinHandle<Instant>>,
    due_time: Option<Instant>,
}

impl WideMirrorRefresher {
    /// Starts an update for the versions up to `newest`, unless the last one is recent or running.
    pub fn start_if_due(&mut self, mirrors: &Mirrors, newest: SchemaVersion) {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            self.due_time = thread.join().ok();
        }
        if self.thread.is_some() || self.due_time.is_some_and(|time| Instant::now() < time) {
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
            store.run_in_pool(BulkPriority::Low, || catalog.compose_mirror(range, true))
        };
        let run = move || {
            let start_time = Instant::now();
            // A pull that needs the mirror replays the entries instead, and reports what fails.
            update().ok();
            let pause = start_time.elapsed() * REFRESH_PAUSE_FACTOR;
            Instant::now() + pause.clamp(MIN_REFRESH_PAUSE, MAX_REFRESH_PAUSE)
        };
        self.thread = std::thread::Builder::new().name("wide-mirror".into()).spawn(run).ok();
    }
}
