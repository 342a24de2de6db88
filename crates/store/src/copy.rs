//! Copies the chunks that are reachable from some roots and absent from a destination.
//!
//! An interrupted copy leaves chunks without their descendants, so presence alone never prunes the
//! traversal. A present chunk is skipped only if it is also reachable from a root that the caller
//! knows to be complete. Those roots are expanded breadth-first, around the subtrees that both
//! sides share, with a budget proportional to the work on the source side. The cost therefore
//! follows the difference between the two graphs.
//!
//! That expansion precedes the lookups of each level. A lookup reads a present chunk, and during a
//! garbage collection also writes it again, and most children of a changed node are unchanged.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Chunk, ChunkHash, ChunkStore, Result, StoreError};

/// The maximum number of hashes in each set that only avoids repeated work.
const MAX_REMEMBERED_HASHES: usize = 1 << 20;
/// The number of present chunks at which they are resolved before more are fetched.
const MAX_UNRESOLVED_HASHES: usize = 1 << 16;
/// The number of batches per thread between two synchronizations of the threads.
const BATCHES_PER_THREAD: usize = 4;
/// The reads under the complete roots that one chunk expanded on the source side pays for.
const READS_PER_EXPANSION: usize = 4;
/// The volume after which progress is made durable.
const SYNC_INTERVAL_BYTES: u64 = 256 << 20;

/// A source of chunks, usually across a network.
pub trait ChunkFetcher: Sync {
    /// Returns the chunks for `hashes` in order. To bound its size, the result may be a non-empty
    /// prefix.
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>>;
}

/// The volume after which a store that serves as a fetcher ends its result.
const MAX_FETCH_BYTES: usize = 4 << 20;

fn fetch_from_store<S: ChunkStore + ?Sized>(store: &S, hashes: &[ChunkHash]) -> Result<Vec<Chunk>> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    for hash in hashes {
        let chunk = match store.get_chunk(hash) {
            // An error thereby always concerns the first of `hashes`.
            Err(_) if !chunks.is_empty() => break,
            result => result?,
        };
        byte_count += chunk.bytes().len();
        chunks.push(chunk);
        if byte_count >= MAX_FETCH_BYTES {
            break;
        }
    }
    Ok(chunks)
}

impl<S: ChunkStore> ChunkFetcher for S {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>> {
        fetch_from_store(self, hashes)
    }
}

impl ChunkFetcher for Arc<dyn ChunkStore> {
    fn fetch_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Chunk>> {
        fetch_from_store(&**self, hashes)
    }
}

/// The parameters of [`copy_missing_chunks`].
#[derive(Clone, Copy)]
pub struct CopyOptions<'a> {
    /// The maximum number of concurrent fetches. A small copy starts no thread.
    pub parallelism: usize,
    /// The maximum number of hashes in one fetch.
    pub batch_size: usize,
    /// Roots whose descendants are all in the destination and pinned there. Leave it empty to
    /// repair a destination, so that every chunk is checked.
    pub complete_roots: &'a [ChunkHash],
    /// Receives each chunk for which the source fails with [`StoreError::Missing`]. The copy then
    /// continues without that chunk and its descendants, instead of failing.
    pub skip_missing: Option<&'a (dyn Fn(ChunkHash) + Sync)>,
    /// Receives the totals after each group of fetches.
    pub progress: Option<&'a (dyn Fn(&CopyReport) + Sync)>,
}

impl Default for CopyOptions<'_> {
    fn default() -> Self {
        Self {
            parallelism: 8,
            batch_size: 512,
            complete_roots: &[],
            skip_missing: None,
            progress: None,
        }
    }
}

/// The work that a copy has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyReport {
    /// The number of chunks fetched from the source.
    pub copied_chunk_count: u64,
    /// Their uncompressed length in bytes.
    pub copied_bytes: u64,
    /// The number of chunks of the destination that were read to follow their references.
    pub read_chunk_count: u64,
}

/// Makes every chunk that is reachable from `roots` present and durable in `destination`,
/// replacing damaged ones. A repeat after a failure fetches only the remainder.
///
/// If `destination` is garbage collected, hold its write guard until `roots` are published.
pub fn copy_missing_chunks(
    source: &dyn ChunkFetcher,
    destination: &dyn ChunkStore,
    roots: &[ChunkHash],
    options: &CopyOptions<'_>,
) -> Result<CopyReport> {
    let writer = destination.create_bulk_writer()?;
    let mut traversal = Traversal {
        source,
        destination,
        writer: &*writer,
        options,
        pending: roots.to_vec(),
        unresolved: Vec::new(),
        expanded: HashSet::new(),
        complete: options.complete_roots.iter().copied().collect(),
        complete_frontier: options.complete_roots.iter().copied().collect(),
        shared: HashSet::new(),
        read_budget: 64 + options.complete_roots.len(),
        report: CopyReport::default(),
    };
    let result = traversal.run();
    // Syncing after a failed fetch too keeps the progress for the next attempt.
    result.and(writer.sync()).and_then(|()| destination.sync())?;
    Ok(traversal.report)
}

struct Traversal<'a> {
    source: &'a dyn ChunkFetcher,
    destination: &'a dyn ChunkStore,
    writer: &'a dyn ChunkStore,
    options: &'a CopyOptions<'a>,
    /// Needed chunks that have not been looked up. A stack, so that its size stays bounded.
    pending: Vec<ChunkHash>,
    /// Needed chunks that are present, but whose descendants may not be.
    unresolved: Vec<ChunkHash>,
    /// Needed chunks whose references have been added to `pending`.
    expanded: HashSet<ChunkHash>,
    /// Chunks that are reachable from the complete roots.
    complete: HashSet<ChunkHash>,
    /// The members of `complete` whose references have not been read.
    complete_frontier: VecDeque<ChunkHash>,
    /// The members of `complete` that are needed, below which nothing is left to learn.
    shared: HashSet<ChunkHash>,
    read_budget: usize,
    report: CopyReport,
}

/// The outcome of one batch.
#[derive(Default)]
struct BatchResult {
    present: Vec<ChunkHash>,
    /// The fetched chunks that have references.
    parents: Vec<(ChunkHash, Vec<ChunkHash>)>,
    report: CopyReport,
}

impl Traversal<'_> {
    fn run(&mut self) -> Result<()> {
        let mut synced_bytes = 0;
        while !self.pending.is_empty() || !self.unresolved.is_empty() {
            if self.pending.is_empty() || self.unresolved.len() >= MAX_UNRESOLVED_HASHES {
                self.resolve_present_chunks()?;
            }
            self.prune_pending_chunks();
            self.copy_next_group()?;
            if self.report.copied_bytes - synced_bytes >= SYNC_INTERVAL_BYTES {
                self.writer.sync()?;
                synced_bytes = self.report.copied_bytes;
            }
            if let Some(progress) = self.options.progress {
                progress(&self.report);
            }
        }
        Ok(())
    }

    /// Expands the complete roots by one level, and drops the pending chunks that this reaches.
    fn prune_pending_chunks(&mut self) {
        if self.complete_frontier.is_empty() || self.complete.len() >= MAX_REMEMBERED_HASHES {
            return;
        }
        let (mut unproven, mut level_length) = (HashSet::new(), self.complete_frontier.len());
        for hash in &self.pending {
            match self.complete.contains(hash) {
                true => self.shared.insert(*hash),
                false => unproven.insert(*hash),
            };
        }
        while level_length > 0 && !unproven.is_empty() && self.read_budget > 0 {
            level_length -= 1;
            self.expand_complete_chunk(&mut unproven);
        }
        self.pending.retain(|hash| unproven.contains(hash));
    }

    /// Reads the next chunk of `complete_frontier`, and removes its references from `unproven`.
    fn expand_complete_chunk(&mut self, unproven: &mut HashSet<ChunkHash>) {
        let Some(hash) = self.complete_frontier.pop_front() else { return };
        if self.shared.contains(&hash) || self.complete.len() >= MAX_REMEMBERED_HASHES {
            return;
        }
        self.read_budget -= 1;
        // A chunk that cannot be read proves nothing, which only costs time.
        let Ok(chunk) = self.destination.get_chunk(&hash) else { return };
        self.report.read_chunk_count += 1;
        for reference in chunk.references() {
            let is_needed = unproven.remove(reference);
            // Most chunks are needed only once, so they leave room for those that are still unmatched.
            if is_needed && self.complete.len() < MAX_REMEMBERED_HASHES / 2 {
                self.complete.insert(*reference);
                self.shared.insert(*reference);
            } else if !is_needed && self.complete.insert(*reference) {
                self.complete_frontier.push_back(*reference);
            }
        }
    }

    fn copy_next_group(&mut self) -> Result<()> {
        let batch_size = self.options.batch_size.max(1);
        let parallelism = self.options.parallelism.max(1);
        let group_size = batch_size * parallelism * BATCHES_PER_THREAD;
        let mut group = self.pending.split_off(self.pending.len().saturating_sub(group_size));
        let mut seen = HashSet::with_capacity(group.len());
        group.retain(|hash| {
            if self.complete.contains(hash) {
                self.shared.insert(*hash);
                return false;
            }
            !self.expanded.contains(hash) && seen.insert(*hash)
        });

        let batches = Mutex::new(group.chunks(batch_size));
        let results = Mutex::new(Vec::new());
        let work = || {
            while let Some(batch) = { batches.lock().next() } {
                let result = self.copy_batch(batch);
                if result.is_err() {
                    batches.lock().by_ref().for_each(drop);
                }
                results.lock().push(result);
            }
        };
        std::thread::scope(|scope| {
            for _ in 1..parallelism.min(group.len().div_ceil(batch_size)) {
                scope.spawn(work);
            }
            work();
        });

        for result in results.into_inner() {
            let BatchResult { present, parents, report } = result?;
            self.unresolved.extend(present);
            self.report.copied_chunk_count += report.copied_chunk_count;
            self.report.copied_bytes += report.copied_bytes;
            self.read_budget += report.copied_chunk_count as usize * READS_PER_EXPANSION;
            for (hash, references) in parents {
                self.expand(hash, &references);
            }
        }
        Ok(())
    }

    fn copy_batch(&self, hashes: &[ChunkHash]) -> Result<BatchResult> {
        let mut result = BatchResult::default();
        let mut absent = Vec::new();
        for hash in hashes {
            // Most chunks are absent, and only `find_chunk` has a cheap miss.
            match self.destination.find_chunk(hash) {
                Some(chunk) if self.destination.contains_chunk(hash)? => {
                    // A chunk without references is complete, so nothing reads it again.
                    result.present.extend(chunk.references().first().map(|_| *hash));
                }
                _ => absent.push(*hash),
            }
        }
        let mut remainder = &absent[..];
        while let Some(first) = remainder.first() {
            let chunks = match (self.source.fetch_chunks(remainder), self.options.skip_missing) {
                (Err(StoreError::Missing(hash)), Some(skip_missing)) if hash == *first => {
                    skip_missing(hash);
                    remainder = &remainder[1..];
                    continue;
                }
                (result, _) => result?,
            };
            if chunks.is_empty() {
                return Err(StoreError::Missing(*first));
            }
            for chunk in &chunks {
                let hash = *remainder.split_off_first().unwrap_or(first);
                if chunk.hash() != hash {
                    let reason = format!("the source returned chunk {}", chunk.hash());
                    return Err(StoreError::Corrupt { hash, reason });
                }
                result.report.copied_chunk_count += 1;
                result.report.copied_bytes += chunk.bytes().len() as u64;
                if !chunk.references().is_empty() {
                    result.parents.push((hash, chunk.references().to_vec()));
                }
            }
            self.writer.put_chunks(&chunks)?;
        }
        Ok(result)
    }

    fn expand(&mut self, hash: ChunkHash, references: &[ChunkHash]) {
        if !references.is_empty() && self.expanded.len() < MAX_REMEMBERED_HASHES {
            self.expanded.insert(hash);
        }
        self.pending.extend(references);
    }

    /// Drops the unresolved chunks that turn out to be complete and expands the others.
    fn resolve_present_chunks(&mut self) -> Result<()> {
        let hashes = std::mem::take(&mut self.unresolved);
        let mut unproven: HashSet<_> = hashes.iter().copied().collect();
        while !unproven.is_empty() && self.read_budget > 0 && !self.complete_frontier.is_empty() {
            self.expand_complete_chunk(&mut unproven);
        }
        for hash in hashes.into_iter().filter(|hash| unproven.remove(hash)) {
            let chunk = self.destination.get_chunk(&hash)?;
            self.report.read_chunk_count += 1;
            self.read_budget += READS_PER_EXPANSION;
            self.expand(hash, chunk.references());
        }
        Ok(())
    }
}
