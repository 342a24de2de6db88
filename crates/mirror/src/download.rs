//! Copies trees and old log entries from the remote into the shared store.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{Branch, Entry, History, map_entries};
use anabranch_store::{
    Chunk, ChunkFetcher, ChunkHash, ChunkStore, CopyOptions, CopyReport, StoreError,
    copy_missing_chunks,
};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, NodeStore, Tree, VisitTrees, count_leaf_entries};
use itertools::Itertools;

use crate::{MirrorStore, RemoteLog, Result, VersionRange};

/// The number of connections that a download uses.
const PARALLELISM: usize = 16;

/// A downloaded branch comes with this many entries, so that recent history is readable offline.
const RECENT_ENTRY_COUNT: u64 = 256;
/// It comes with fewer once they hold this many commits, since one entry can hold thousands.
const RECENT_COMMIT_COUNT: usize = 10_000;

/// The most commits after an earlier mirror's log that are downloaded in order to continue that log.
pub const MAX_GAP_COMMIT_COUNT: u64 = 50_000;

/// Older entries are fetched in batches of about this many commits and row writes.
const BATCH_WRITE_COUNT: u64 = 8192;
/// The most bytes of encoded entries in one of those batches, unless it has only one entry.
const BATCH_SIZE: usize = 4 << 20;
/// The number of entries in the first of those batches, and by which each may exceed the previous one.
/// The sizes of older entries are unknown.
const BATCH_ENTRY_INCREMENT: u64 = 32;

/// How often a download starts again from a newer state after its node has failed.
const MAX_RESTART_COUNT: usize = 5;

/// Copies from one remote branch. The caller holds a write guard.
pub struct Downloader<'a> {
    /// The destination.
    pub store: &'a MirrorStore,
    /// The source.
    pub remote: &'a RemoteLog,
}

/// Prefers [`MirrorStore::local_source`], which has the chunks that this host pushed.
impl ChunkFetcher for Downloader<'_> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        let find_chunk = |hash| self.store.local_source.as_ref()?.find_chunk(hash);
        let local: Vec<_> = hashes.iter().map_while(find_chunk).collect();
        if local.is_empty() { self.remote.client.fetch_chunks(hashes) } else { Ok(local) }
    }
}

/// Reports a download as tree entries, because their total is known in advance and the size is not.
/// Chunks that trees share, or that an earlier attempt copied, make it end before the total.
struct EntryCounter<'a> {
    downloader: &'a Downloader<'a>,
    copied_count: AtomicU64,
    total_count: u64,
}

impl ChunkFetcher for EntryCounter<'_> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>, StoreError> {
        let chunks = self.downloader.fetch_chunks(hashes)?;
        let entry_count: u64 = chunks.iter().map(count_leaf_entries).sum();
        let done = self.copied_count.fetch_add(entry_count, Ordering::Relaxed) + entry_count;
        let phase = "copying rows and index entries";
        self.downloader.store.report_progress(phase, done.min(self.total_count), self.total_count);
        Ok(chunks)
    }
}

impl Downloader<'_> {
    fn download_trees(&self, branch: &Branch, complete_roots: &[ChunkHash]) -> Result<()> {
        let mut trees = Vec::new();
        branch.visit_trees(&mut |tree| {
            trees.extend(tree.list_references().into_iter().map(|root| (root, tree.len())))
        });
        let (roots, lengths): (Vec<_>, Vec<u64>) = trees.into_iter().unique().unzip();
        if self.store.progress.is_none() || !complete_roots.is_empty() {
            return self.download_chunks(&roots, complete_roots);
        }
        let total_count = lengths.into_iter().fold(0, u64::saturating_add);
        let counter =
            EntryCounter { downloader: self, copied_count: AtomicU64::new(0), total_count };
        let options = CopyOptions { parallelism: PARALLELISM, ..CopyOptions::default() };
        copy_missing_chunks(&counter, &*self.store.chunks, &roots, &options)?;
        Ok(())
    }

    /// Copies everything below `roots`. The store is known to hold all of `complete_roots`.
    pub fn download_chunks(&self, roots: &[ChunkHash], complete_roots: &[ChunkHash]) -> Result<()> {
        // A lazy clone fetches them when it reads them.
        if self.store.lazy_source.is_some() {
            return Ok(());
        }
        let report =
            |report: &CopyReport| self.store.report_progress("downloading", report.copied_bytes, 0);
        let options = CopyOptions {
            parallelism: PARALLELISM,
            complete_roots,
            progress: Some(&report),
            ..CopyOptions::default()
        };
        copy_missing_chunks(self, &*self.store.chunks, roots, &options)?;
        Ok(())
    }

    /// Returns the remote's state with the live versions in `range`, or with its newest if that is
    /// older. All chunks are present. The store is known to hold everything below `complete_roots`.
    pub(crate) fn download_branch(
        &self,
        range: VersionRange,
        complete_roots: &[ChunkHash],
    ) -> Result<Branch> {
        let (client, name) = (&self.remote.client, &self.remote.branch_name);
        let version_count = client.get_migrations(name, range.newest)?.chain.len() as u32;
        let version = range.newest.min(SchemaVersion(version_count));
        let mut restart_count = 0;
        let mut branch = loop {
            let lease = client.get_branch_versions(name, Some(range.oldest), Some(version))?;
            self.remote.require_database(lease.database_id)?;
            let branch = lease.branch;
            let download = || self.download_trees(&branch, complete_roots);
            let chunks = &self.store.chunks;
            // The first download replaces nothing.
            match if complete_roots.is_empty() {
                chunks.run_live_write(download)
            } else {
                download()
            } {
                Err(error)
                    if error.get_code() == ErrorCode::Unavailable
                        && restart_count < MAX_RESTART_COUNT =>
                {
                    restart_count += 1;
                }
                result => break result.map(|()| branch)?,
            }
        };
        let entries = self.fetch_recent_entries(branch.get_tip().index)?;
        branch.prepend_entries(self.store.history.get_nodes(), &entries)?;
        Ok(branch)
    }

    /// Returns the entries that end at `last_index` and come with a downloaded branch. Their sizes
    /// are unknown, so each request quadruples their number.
    fn fetch_recent_entries(&self, last_index: u64) -> Result<Vec<Entry>> {
        let (mut entries, max_count) = (Vec::<Entry>::new(), last_index.min(RECENT_ENTRY_COUNT));
        while let count = entries.len() as u64
            && count < max_count
            && entries.iter().map(|entry| entry.commits.len()).sum::<usize>() < RECENT_COMMIT_COUNT
        {
            let first_index = last_index + 1 - (4 * count.max(1)).min(max_count);
            entries.splice(..0, self.remote.fetch_entries(first_index, last_index - count)?);
        }
        Ok(entries)
    }

    /// Returns the downloaded `branch` with the entries of its log that `earlier` holds, and with those
    /// in between. Returns `None` if there are none, or more than `max_gap` commits in between.
    pub(crate) fn continue_log(
        &self,
        branch: &Branch,
        earlier: &Branch,
        max_gap: u64,
    ) -> Result<Option<Branch>> {
        // The nodes of the added entries would fill the store's cache.
        let chunks = self.store.history.get_nodes().get_chunk_store();
        let nodes = &NodeStore::with_cache_size(chunks.clone(), BATCH_SIZE);
        let history = &self.store.history.with_nodes(nodes);
        let first_held = branch.find_first_held_index(nodes)?;
        let find_common_entry = |index: u64| -> Result<_> {
            let entry = match index + 1 >= first_held {
                true => branch.find_entry_reference(nodes, index)?.unwrap_or_default(),
                false => self.remote.fetch_entry_reference(index)?,
            };
            Ok(earlier.contains_entry(nodes, &entry)?.then_some(entry))
        };
        // The logs differ only after a restore, so the search starts at their end.
        let mut index = earlier.get_tip().index.min(branch.get_tip().index);
        let (mut candidates, mut common) = (earlier.find_first_held_index(nodes)?..index + 1, None);
        while !candidates.is_empty() {
            match find_common_entry(index)? {
                None => candidates.end = index,
                entry => (candidates.start, common) = (index + 1, entry),
            }
            index = candidates.start.midpoint(candidates.end);
        }
        let Some(common) = common else { return Ok(None) };
        let position =
            earlier.get_end_position() - earlier.count_commits_after(nodes, common.index)?;
        if branch.get_end_position().saturating_sub(position) > max_gap {
            return Ok(None);
        }
        let mut branch = branch.clone();
        self.prepend_entries(history, &mut branch, common.index + 1..first_held)?;
        branch.adopt_entries(nodes, earlier, common)?;
        Ok(Some(branch))
    }

    pub(crate) fn download_entry_trees(
        &self,
        entries: &[Entry],
        complete_roots: &[ChunkHash],
    ) -> Result<()> {
        let trees = map_entries(entries, Entry::list_trees);
        let roots: Vec<_> = trees.iter().flatten().filter_map(Tree::root_hash).collect();
        if roots.is_empty() { Ok(()) } else { self.download_chunks(&roots, complete_roots) }
    }

    /// Adds the entries with `indexes`, which end where the log of `branch` starts. Only a later
    /// entry verifies an earlier one, so this goes backward, in batches of bounded size.
    fn prepend_entries(
        &self,
        history: &History,
        branch: &mut Branch,
        mut indexes: Range<u64>,
    ) -> Result<()> {
        let (nodes, mut entry_count) = (history.get_nodes(), BATCH_ENTRY_INCREMENT);
        while !indexes.is_empty() {
            let first_index = indexes.end.saturating_sub(entry_count).max(indexes.start);
            let (entries, size) = self.fetch_last_entries(first_index..indexes.end)?;
            entry_count = entries.len() as u64;
            branch.prepend_entries(nodes, &entries)?;
            nodes.put_object(branch, &[])?;
            *branch = branch.to_stored()?;
            let commits = entries.iter().flat_map(|entry| &entry.commits);
            let write_count: usize = commits.map(|it| 1 + it.commit.count_writes()).sum();
            let fitting_count = entry_count * BATCH_WRITE_COUNT / write_count.max(1) as u64;
            let fitting_count = fitting_count.min(entry_count * BATCH_SIZE as u64 / size as u64);
            indexes.end -= entry_count;
            entry_count = fitting_count.clamp(1, entry_count + BATCH_ENTRY_INCREMENT);
        }
        Ok(())
    }

    /// Returns as many of the last entries with `indexes` as fit in [`BATCH_SIZE`], and their size.
    fn fetch_last_entries(&self, indexes: Range<u64>) -> Result<(Vec<Entry>, usize)> {
        let (mut entries, mut size) = (VecDeque::new(), 0);
        for entry in self.remote.stream_entries(indexes.start..=indexes.end - 1) {
            let entry = entry?;
            let length = entry.to_record().len();
            size += length;
            while size > BATCH_SIZE
                && let Some((_, removed_length)) = entries.pop_front()
            {
                size -= removed_length;
            }
            entries.push_back((entry, length));
        }
        Ok((entries.into_iter().map(|(entry, _)| entry).collect(), size))
    }

    /// Returns `branch` with its log complete from at least the entry with `index`. The held part
    /// at least doubles, so a caller that learns its need one entry at a time retries rarely.
    pub fn extend_log(
        &self,
        history: &History,
        branch: &Branch,
        index: u64,
        complete_roots: &[ChunkHash],
    ) -> Result<Branch> {
        let (nodes, mut branch) = (history.get_nodes(), branch.clone());
        let (first_held, last) = (branch.find_first_held_index(nodes)?, branch.get_tip().index);
        let index = index.max(1);
        if index < first_held {
            let doubled =
                first_held.saturating_sub((last + 1 - first_held).max(RECENT_ENTRY_COUNT));
            self.prepend_entries(history, &mut branch, index.min(doubled).max(1)..first_held)?;
        }
        for entry in branch.read_entries(nodes, index..=last, Direction::Forward)? {
            let entry = entry?;
            self.download_entry_trees(std::slice::from_ref(&entry), complete_roots)?;
            branch.retain_trees(&entry);
        }
        Ok(branch)
    }
}
