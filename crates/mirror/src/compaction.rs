//! Compacts and verifies the tails of mirrors, while other processes extend them.
//!
//! A compaction builds the canonical trees of one state without any writer's lock. It then moves the
//! later edits onto those trees, which changes no row, and replaces the mirror. A crash at any step
//! leaves the old mirror or the new one, and chunks for the garbage collector.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_store::{BulkPriority, ChunkStore};
use anabranch_tree::{DeltaScope, NodeStore};

use crate::catalog::{REFERENCE_PREFIX, narrow_reference};
use crate::lock::{MIN_WRITER_TIMEOUT, MirrorLock, WaitOptions};
use crate::mismatch::reject_wrong_rows;
use crate::space_limit::{SpaceLimitedWriter, get_free_bytes};
use crate::tail::Tail;
use crate::work_lock::WorkLock;
use crate::{Mirror, MirrorError, MirrorStore, Mirrors, Result, VersionRange, Warning};

/// The time that another process's compaction gets for each edit, before it is taken as paused. One on
/// a throttled disk with a cold page cache takes 200 µs.
const EDIT_TIMEOUT: Duration = Duration::from_millis(1);
/// The time from a failed background compaction to the next.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The same after a lack of space, unless the free space grows by half.
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// From this many edits on, the result gets a segment of its own and is written sequentially. In the
/// segment that pulls sync, each chunk would dirty an index page, which the next pull would wait for.
const MIN_BULK_EDIT_COUNT: u64 = 2000;
/// The nodes that a compaction reads twice are those near the root and where two parts meet.
const CACHE_SIZE: usize = 32 << 20;

/// Compacts the mirrors of `store` that no fetch daemon follows, at low priority.
pub fn compact_mirrors(store: &MirrorStore) -> Result<()> {
    for (reference, _) in store.chunks.list_references(REFERENCE_PREFIX)? {
        // A damaged mirror is left to the repair.
        let mirror = Mirror::read(store, &reference).ok().flatten();
        // A mirror of several versions shares the tail of its newest.
        let newest = MirrorLock { store: &store.chunks, reference: narrow_reference(&reference) };
        if mirror.is_some_and(|it| it.branch.has_deltas()) && !newest.has_daemon() {
            Compactor::new(store, reference).compact(BulkPriority::Low)?;
        }
    }
    Ok(())
}

impl Mirrors {
    /// Compacts the stored mirror of `range`, and returns a state of it that has no deltas and every
    /// entry that the mirror had before the call. The caller holds a write guard.
    pub fn compact_mirror(&self, range: VersionRange) -> Result<Option<Mirror>> {
        let compactor =
            Compactor::new(self.get_store(), self.get_catalog().get_reference_name(range));
        compactor.compact(self.get_store().history.get_context().get_priority())
    }

    /// Returns `mirror` without deltas. If it is the stored one, the store keeps the result.
    pub fn compact_state(&self, mirror: Mirror) -> Result<Mirror> {
        if !mirror.branch.has_deltas() {
            return Ok(mirror);
        }
        let range = VersionRange::from_branch(&mirror.branch);
        match self.compact_mirror(range)? {
            Some(stored) if stored.branch.get_tip() == mirror.branch.get_tip() => Ok(stored),
            _ => Compactor::new(self.get_store(), self.get_catalog().get_reference_name(range))
                .build_trees(&mirror.branch, BulkPriority::Normal),
        }
    }
}

/// The compaction of one stored mirror.
struct Compactor<'a> {
    store: &'a MirrorStore,
    lock: MirrorLock<'a>,
}

impl<'a> Compactor<'a> {
    fn new(store: &'a MirrorStore, reference: String) -> Self {
        Self { store, lock: MirrorLock { store: &store.chunks, reference } }
    }

    fn read_mirror(&self) -> Result<Option<Mirror>> {
        Mirror::read(self.store, &self.lock.reference)
    }

    /// Only the trees are built at `priority`, because pulls may wait for their publication.
    fn compact(&self, priority: BulkPriority) -> Result<Option<Mirror>> {
        let _guard = self.store.chunks.begin_write()?;
        let Some(start) = self.read_mirror()? else { return Ok(None) };
        if !start.branch.has_deltas() {
            return Ok(Some(start));
        }
        let edit_count = u32::try_from(start.branch.sum_deltas().edit_count).unwrap_or(u32::MAX);
        let (name, timeout) = (
            format!("{}-compaction", self.lock.reference),
            MIN_WRITER_TIMEOUT + EDIT_TIMEOUT * edit_count,
        );
        WorkLock::new(&self.store.chunks, name, timeout).run(|| match self.read_mirror()? {
            Some(source) if source.branch.has_deltas() => {
                let build_trees = || self.build_trees(&source.branch, priority);
                let compacted = match priority {
                    BulkPriority::Normal => build_trees()?,
                    _ => self.store.run_in_pool(BulkPriority::Low, build_trees)?,
                };
                self.publish_trees(source, compacted.clone()).map(|()| Some(compacted))
            }
            mirror => Ok(mirror),
        })
    }

    /// Returns the durable and verified state of `source` without deltas. Below normal `priority`, it does not
    /// fill the disk.
    fn build_trees(&self, source: &Branch, priority: BulkPriority) -> Result<Mirror> {
        let mut writer: Arc<dyn ChunkStore> = match source.sum_deltas().edit_count {
            ..MIN_BULK_EDIT_COUNT => self.store.chunks.clone(),
            _ => self.store.chunks.create_bulk_writer()?,
        };
        if priority != BulkPriority::Normal {
            writer = Arc::new(SpaceLimitedWriter::new(writer, &self.store.chunks));
        }
        let nodes = NodeStore::with_cache_size(writer.clone(), CACHE_SIZE);
        let compacted = self.store.history.with_nodes(&nodes).compact_branch(source);
        let compacted = compacted.map_err(|error| {
            reject_wrong_rows(self.store, &self.lock.reference, source, error.into())
        })?;
        let hash = nodes.put_object(&compacted, &[])?;
        writer.sync()?;
        Ok(Mirror { branch: compacted.to_stored()?, hash })
    }

    /// Makes the stored mirror use the trees of `compacted`, which has the rows of `source`.
    fn publish_trees(&self, source: Mirror, compacted: Mirror) -> Result<()> {
        let nodes = self.store.history.get_nodes().with_deferred_edits(DeltaScope::Shared);
        let move_edits = |latest: &Mirror, old: &Mirror, new: Mirror| -> Result<Mirror> {
            if latest.hash == old.hash {
                return Ok(new);
            }
            let moved = latest.branch.move_edits(&nodes, &old.branch, &new.branch)?;
            Mirror::write(self.store, &moved)
        };
        // Most later edits move before the lock is taken, so that pulls wait only for the last few.
        let Some(recent) = self.read_mirror()? else { return Ok(()) };
        let moved = move_edits(&recent, &source, compacted)?;
        let options = WaitOptions { last_index: u64::MAX, timeout: MIN_WRITER_TIMEOUT };
        let acquired = self.lock.acquire(&recent, &options, || self.read_mirror())?;
        let Some((latest, _lock)) = acquired else { return Ok(()) };
        let moved = move_edits(&latest, &recent, moved)?;
        Ok(self.store.chunks.write_reference(&self.lock.reference, &moved.hash)?)
    }
}

/// The fetch daemon's compactions, one at a time.
#[derive(Default)]
pub(crate) struct BackgroundCompactor {
    thread: Option<JoinHandle<Option<SpaceShortage>>>,
    shortage: Option<SpaceShortage>,
}

/// A compaction that has failed for lack of disk space.
struct SpaceShortage {
    time: Instant,
    /// The free space at its start.
    free_bytes: u64,
}

impl BackgroundCompactor {
    /// Starts to compact the mirror `reference` if its tail is due, or with `is_final` if it has one.
    pub fn start_if_due(&mut self, store: &MirrorStore, reference: &str, is_final: bool) {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            self.shortage = thread.join().ok().flatten();
        }
        let would_fail = |shortage: &SpaceShortage| {
            shortage.time.elapsed() < FULL_DISK_RETRY_INTERVAL
                && get_free_bytes(&store.chunks) / 3 <= shortage.free_bytes / 2
        };
        if self.thread.is_some() || self.shortage.as_ref().is_some_and(would_fail) {
            return;
        }
        // The pull reports a mirror that cannot be read.
        let Ok(Some(Mirror { branch, .. })) = Mirror::read(store, reference) else { return };
        let is_due =
            || store.tail_policy.is_due(&Tail::measure(store, reference, &branch, &branch));
        if branch.has_deltas() && (is_final || is_due()) {
            let (store, reference) = (store.clone(), reference.to_owned());
            let compact = move || {
                let free_bytes = get_free_bytes(&store.chunks);
                match Compactor::new(&store, reference).compact(BulkPriority::Low).err()? {
                    MirrorError::WrongRows(cause) => {
                        store.report_warning(&Warning::WrongRows(cause));
                        None
                    }
                    error => {
                        store.report_warning(&Warning::CompactionFailed(error.to_string()));
                        std::thread::sleep(RETRY_INTERVAL);
                        (error.get_code() == ErrorCode::DiskFull && free_bytes < u64::MAX)
                            .then(|| SpaceShortage { time: Instant::now(), free_bytes })
                    }
                }
            };
            // If the system refuses a thread, the next call tries again.
            self.thread = std::thread::Builder::new().name("compaction".into()).spawn(compact).ok();
        }
    }
}
