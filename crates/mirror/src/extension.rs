//! Lets a clone apply a reply by itself, without writing to the shared store.
//!
//! Advancing a mirror waits for its lock and syncs a segment that other processes write. The fetch daemon
//! does that for the same entries a moment later. So the clone pins the durable mirror, and keeps the reply's
//! entries as private deltas. See `journal/decisions/private-extensions.md`.

use anabranch_history::{Branch, Entry, History};
use anabranch_protocol::{EntryBlock, SyncReply};
use anabranch_tree::{DeltaScope, Direction};

use crate::writer::APPLYING_PHASE;
use crate::{Mirror, Mirrors, PreparedPull, Result, VersionRange};

/// The most entries in an extension, and so in a reply beside a fetch daemon. A store is further behind only
/// while its daemon catches up, or if that has stopped.
pub(crate) const MAX_ENTRY_COUNT: u64 = 256;
/// The most bytes of encoded entries and the most changes in an extension. They leave most of the limits
/// of private deltas to the clone's own edits.
const MAX_SIZE: usize = 1 << 20;
const MAX_CHANGE_COUNT: usize = 8192;
/// A larger commit is applied and written once for the store, and not by each clone that syncs.
const MAX_COMMIT_SIZE: usize = 16 << 10;
/// An entry has only the changed cells of an updated row, but a delta has the whole row. The updated rows of an
/// extension may have this many bytes in total, and `ROW_SIZE_PER_CHANGE` more for each change.
const BASE_ROW_SIZE: usize = 256 << 10;
const ROW_SIZE_PER_CHANGE: usize = 512;

impl Mirrors {
    /// Returns the stored mirror, and its branch with the remaining entries of `reply` as private deltas
    /// of `history`. Returns `None` if the caller must call [`Mirrors::complete_pull`] instead.
    pub fn extend_privately(
        &self,
        pull: &PreparedPull,
        reply: &SyncReply,
        history: &History,
    ) -> Result<Option<(Mirror, Branch)>> {
        let is_eligible = pull.has_daemon
            && pull.range.oldest == pull.range.newest
            && self.get_store().tail_policy.admits_commits(MAX_ENTRY_COUNT);
        let Some(pulled) = reply.pulled.as_ref().filter(|_| is_eligible) else { return Ok(None) };
        let Some(mirror) = self.get_catalog().read_mirror(pull.range)? else { return Ok(None) };
        let start = &mirror.branch;
        if start.get_tip() == reply.tip {
            return Ok(Some((mirror.clone(), mirror.branch)));
        }
        let entry_count = reply.tip.index.saturating_sub(mirror.get_last_index());
        if !(1..=MAX_ENTRY_COUNT).contains(&entry_count) {
            return Ok(None);
        }
        if pulled.blocks.iter().map(EntryBlock::get_uncompressed_length).sum::<usize>() > MAX_SIZE {
            return Ok(None);
        }
        let mut entries = EntryBlock::decode_entries(&pulled.blocks)?;
        entries.retain(|entry| entry.get_index() > mirror.get_last_index());
        let change_count: usize = entries.iter().map(Entry::count_listed_changes).sum();
        let mut commits = entries.iter().flat_map(|entry| &entry.commits);
        if entries.len() as u64 != entry_count
            || commits.any(|accepted| accepted.commit.as_bytes().len() > MAX_COMMIT_SIZE)
            || !entries.iter().all(Entry::has_only_row_changes)
            || change_count > MAX_CHANGE_COUNT
        {
            return Ok(None);
        }
        // The replay looks up each updated row before it writes a delta, so it stops early at this limit.
        let max_row_size = BASE_ROW_SIZE + change_count * ROW_SIZE_PER_CHANGE;
        let history =
            history.with_nodes(&history.get_nodes().with_lookup_limit(max_row_size as u64));
        // `complete_pull` finds the cause of an error, which may be a mirror of another history.
        let extended = history.defer_entries(start, &entries, DeltaScope::Private).ok();
        let extended = extended.filter(|branch| branch.get_tip() == reply.tip);
        if extended.is_some() {
            self.get_store().report_progress(APPLYING_PHASE, entry_count, entry_count);
        }
        Ok(extended.map(|branch| (mirror, branch)))
    }

    /// Appends to the stored mirror the entries up to `last_index` that `branch` has as an extension, before
    /// its clone drops them. `branch` is read through `history`. The caller holds a write guard.
    pub fn store_extension(
        &self,
        history: &History,
        branch: &Branch,
        last_index: u64,
    ) -> Result<()> {
        let (catalog, store) = (self.get_catalog(), self.get_store());
        let version = branch.get_version_at(last_index);
        let Some(mirror) = catalog.read_mirror(VersionRange::from_version(version))? else {
            return Ok(());
        };
        if !(1..=MAX_ENTRY_COUNT).contains(&last_index.saturating_sub(mirror.get_last_index())) {
            return Ok(());
        }
        let indexes = mirror.get_last_index() + 1..=last_index;
        let entries = branch.read_entries(history.get_nodes(), indexes, Direction::Forward)?;
        let entries: Vec<Entry> = entries.collect::<Result<_, _>>()?;
        if entries.iter().all(Entry::has_only_row_changes) {
            let extended =
                store.history.defer_entries(&mirror.branch, &entries, DeltaScope::Shared)?;
            store.request_compaction(&catalog.publish_branch(&extended)?.branch);
        }
        Ok(())
    }
}
