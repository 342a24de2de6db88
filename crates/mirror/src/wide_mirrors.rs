//! Composes the mirrors of several versions on demand, without replaying the newest version again.
//!
//! A clone needs such a mirror when work from before its upgrade has a conflict. That is rare, so the
//! mirror would be far behind. It is composed instead from the mirror of its newest version and the
//! older versions of an earlier mirror. See `journal/decisions/deltas-for-late-rows.md`.

use std::time::Duration;

use anabranch_table::SchemaVersion;

use crate::lock::MIN_WRITER_TIMEOUT;
use crate::work_lock::WorkLock;
use crate::{Catalog, Mirror, Result, RunCache, VersionRange};

/// The time that another process's composition gets for each entry, before it is taken as paused.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(3);

impl Catalog {
    /// Returns the mirror of `range.newest` and the number of its entries that the mirror of `range` lacks,
    /// unless that needs no composition.
    fn find_newer_mirror(&self, range: VersionRange) -> Result<Option<(Mirror, u64)>> {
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
        // The last mirror of a version is compacted after its last entry.
        let is_current = lag == 0 && (newest.branch.has_deltas() || !stored.branch.has_deltas());
        Ok((!is_current).then_some((newest, lag)))
    }

    /// Brings the mirror of `range` to the last entry of the mirror of `range.newest`, if the store has
    /// what that needs.
    ///
    /// Each late commit rewrites leaves of the older versions and of the runs. One process at a time
    /// therefore composes, and it writes a large result sequentially to a segment that no pull syncs.
    pub(crate) fn compose_mirror(&self, range: VersionRange) -> Result<()> {
        if range.oldest >= range.newest {
            return Ok(());
        }
        let store = &self.store;
        let _guard = store.chunks.begin_write()?;
        let Some((_, lag)) = self.find_newer_mirror(range)? else { return Ok(()) };
        let timeout = MIN_WRITER_TIMEOUT + ENTRY_TIMEOUT * u32::try_from(lag).unwrap_or(u32::MAX);
        let name = format!("{}-composition", self.get_reference_name(range));
        WorkLock::new(&store.chunks, name, timeout).run(|| self.compose_under_lock(range))
    }

    fn compose_under_lock(&self, range: VersionRange) -> Result<()> {
        let (store, previous) = (&self.store, SchemaVersion(range.newest.0 - 1));
        let Some((newest, _)) = self.find_newer_mirror(range)? else { return Ok(()) };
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
                self.compose_mirror(VersionRange { newest: previous, ..range })?;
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
