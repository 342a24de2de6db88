//! Garbage collection beside readers and writers, none of which it blocks.
//!
//! 1. **Condemn**: seal the segments that no writer has locked. Only these can be removed, and
//!    from now on no writer puts a chunk in them or relies on one through `contains_chunk`.
//! 2. **Scan** the roots ([`roots`]), so that every condemned chunk that any present or future root
//!    reaches is reachable from the result.
//! 3. **Mark** the reachable slots in bitmaps ([`mark`]).
//! 4. **Compact** the condemned segments that are mostly dead ([`compact`]).
//! 5. **Free** the space of the removed segments ([`free`]).
//!
//! A collector that dies at any point leaves nothing to undo.

mod compact;
mod deferral;
mod free;
mod mark;
mod roots;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use self::free::RemovedSegments;
use super::append::compute_max_capacity;
use super::control::{COLLECTOR_LOCK, Threshold};
use super::lease::{DEFAULT_LEASE_TIMEOUT, LeaseCollector};
use super::segment::{Segment, SegmentState};
use super::view::sum_segment_lengths;
use super::{DiskStore, Usage};
use crate::{
    BulkPriority, ChunkHash, ChunkStore, IoResultExt, Lock, LockMode, Result, StateFile, StoreError,
};

/// The growth below which no collection is due, however small the store is.
const MIN_GARBAGE_BYTES: u64 = 4 << 20;
/// A collection is due once the store has grown by this fraction, which bounds its peak size.
const GROWTH_DIVISOR: u64 = 16;
/// A smaller store may instead grow by the next fractions of its live size and of the size that the last
/// collection has kept, up to this many bytes.
const SMALL_STORE_GROWTH_BYTES: u64 = 128 << 20;
const SMALL_LIVE_DIVISOR: u64 = 2;
const SMALL_KEPT_DIVISOR: u64 = 8;
/// The number of new segments that makes a collection due, since each costs lookups a probe.
const MAX_NEW_SEGMENTS: u64 = 32;
/// A large store may instead gain a segment for each of this many bytes, since marking it takes minutes.
const BYTES_PER_NEW_SEGMENT: u64 = 160 << 20;

/// The polled lock of [`DiskStore::run_live_write`].
const LIVE_WRITE_LOCK: &str = "live-write";

/// The size of the collector's sequential reads. The kernel's readahead would queue megabytes, for
/// which the reads and syncs of other processes would wait.
const READ_WINDOW_BYTES: u64 = 256 << 10;
/// A collection is due early once the growth exceeds this fraction of the spare disk space.
const AVAILABLE_SPACE_DIVISOR: u64 = 3;
/// Even on a full disk, a store must grow by this fraction between two collections.
const MIN_GROWTH_DIVISOR: u64 = 64;

type ReleaseCallback<'a> = dyn Fn(&[PathBuf]) + Sync + 'a;

/// The parameters of [`DiskStore::collect_garbage`].
#[derive(Clone, Copy)]
pub struct GcOptions<'a> {
    /// Returns roots that are neither references nor pins. It is called several times after the
    /// segments are condemned, it may put chunks, and all of its results are kept.
    pub extra_roots: Option<&'a (dyn Fn() -> Result<Vec<ChunkHash>> + Sync)>,
    /// The store below this one in a [`LayeredStore`](crate::LayeredStore). A damaged chunk stops
    /// the collection, because its references are unknown, unless this store has a good copy.
    pub lower_layer: Option<&'a dyn ChunkStore>,
    /// Returns true for a damaged chunk that cannot be repaired. It does not stop the collection,
    /// which removes the chunks that only it refers to.
    pub is_lost: Option<&'a (dyn Fn(&ChunkHash) -> bool + Sync)>,
    /// Only estimates the result, and changes nothing.
    pub dry_run: bool,
    /// Rewrites every condemned segment, not only those that are mostly dead. It gives the smallest
    /// store, but copies all live data, so it suits an explicit request (`journal/decisions/garbage-collection.md`).
    pub is_exhaustive: bool,
    /// How long an unused [`Lease`](super::Lease) lasts if its holder is neither known to exist nor
    /// to be deleted. It is at most an hour while the free space is under half the store's size.
    pub lease_timeout: Duration,
    /// How long to wait for write guards. The calling thread must not hold one.
    pub writer_timeout: Duration,
    /// How long to wait for another collection to end.
    pub collector_timeout: Duration,
    /// Leaves the removal of segments to [`DiskStore::remove_deferred_segments`] by a writer of this state file.
    /// Until then, a program that copies or restores the directory finds every chunk.
    pub deferral_owner: Option<&'a StateFile>,
    /// Receives the paths of removed segments, so that the caller can close them with
    /// [`DiskStore::get_view_without`]. It can be called several times.
    pub release_views: Option<&'a ReleaseCallback<'a>>,
    /// The least time from the scan of the roots to a call of `release_views`, during which the caller's
    /// readers can finish with older roots. The next collection need not wait for it.
    pub release_delay: Duration,
    /// How long to wait for other views to close the removed segments, so that none of them has to
    /// free their space.
    pub reader_timeout: Duration,
    /// Stops the copying while readers keep open the originals of a sixteenth of a large store, and ends the
    /// collection if they still do after this time. With `None`, only the free space limits the copies.
    pub blocked_copy_timeout: Option<Duration>,
    /// Limits the rate of copying and freeing, to leave disk bandwidth to other processes. The
    /// collection then also runs with [`BulkPriority::Low`].
    pub max_bytes_per_second: Option<u64>,
    /// Stops the collection with [`StoreError::Cancelled`] once it returns true.
    pub is_cancelled: Option<&'a (dyn Fn() -> bool + Sync)>,
    /// Like `is_cancelled`, for a caller that keeps running: the segments that the collection has already
    /// removed are still released and freed.
    pub is_aborted: Option<&'a (dyn Fn() -> bool + Sync)>,
}

impl Default for GcOptions<'_> {
    fn default() -> Self {
        Self {
            extra_roots: None,
            lower_layer: None,
            is_lost: None,
            dry_run: false,
            is_exhaustive: false,
            lease_timeout: DEFAULT_LEASE_TIMEOUT,
            writer_timeout: Duration::from_secs(120),
            collector_timeout: Duration::ZERO,
            deferral_owner: None,
            release_views: None,
            release_delay: Duration::ZERO,
            reader_timeout: Duration::ZERO,
            blocked_copy_timeout: None,
            max_bytes_per_second: None,
            is_cancelled: None,
            is_aborted: None,
        }
    }
}

impl GcOptions<'_> {
    /// Returns the options for a collection that never waits.
    pub fn inline() -> Self {
        Self { writer_timeout: Duration::ZERO, ..Self::default() }
    }

    /// Sleeps until the rate allows `byte_count` bytes since `start`.
    fn limit_rate(&self, start: Instant, byte_count: u64) -> Result<()> {
        if let Some(rate) = self.max_bytes_per_second {
            let due = Duration::from_secs_f64(byte_count as f64 / rate.max(1) as f64);
            std::thread::sleep(due.saturating_sub(start.elapsed()));
        }
        self.check_cancellation()
    }

    fn check_cancellation(&self) -> Result<()> {
        match self.is_cancelled.iter().chain(&self.is_aborted).any(|is_set| is_set()) {
            true => Err(StoreError::Cancelled),
            false => Ok(()),
        }
    }
}

/// What a collection did, or in a dry run would do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GcReport {
    /// The size of the store at the start.
    pub bytes_before: u64,
    /// The size of the store at the end, concurrent writes included.
    pub bytes_after: u64,
    /// The stored size of the reachable chunks, estimated from their length classes.
    pub live_bytes: u64,
    /// The number of reachable chunks in this store.
    pub live_chunk_count: u64,
    /// The volume of live records that moved to new segments.
    pub copied_bytes: u64,
    /// The size of the removed segments.
    pub removed_bytes: u64,
    /// The size of the segments whose removal was deferred.
    pub deferred_bytes: u64,
    /// The number of segments removed.
    pub removed_segment_count: usize,
    /// The number of dead pins and ended leases removed.
    pub removed_pin_count: usize,
}

/// What a collection has left, apart from the segments that a job is still writing.
struct RemainingBytes {
    live_bytes: u64,
    /// The size of the store without the writes during the collection.
    kept_bytes: u64,
}

/// Returns `byte_count` plus the growth that makes a collection due. `small_divisor` gives that growth for a
/// small store.
fn compute_size_limit(byte_count: u64, small_divisor: u64) -> u64 {
    let small_growth = (byte_count / small_divisor).min(SMALL_STORE_GROWTH_BYTES);
    byte_count.saturating_add(small_growth.max(byte_count / GROWTH_DIVISOR))
}

impl DiskStore {
    /// Returns whether the store has grown enough since the last collection, relative to its live
    /// size or to the free disk space, and no collection is running. It reads no chunk and no index.
    pub fn should_collect_garbage(&self) -> Result<bool> {
        let threshold = self.shared.control.read_threshold()?;
        // The first test spares most calls the test of each segment's lock.
        Ok(self.exceeds_threshold(self.get_usage()?, threshold)
            && !self.is_collecting_garbage()?
            && !self.is_polled_lock_held(LIVE_WRITE_LOCK)?
            && self.exceeds_threshold(self.get_collectable_usage()?, threshold))
    }

    /// Returns the usage of the segments that a collection could condemn. The threshold refers to it.
    fn get_collectable_usage(&self) -> Result<Usage> {
        let mut segments = Vec::new();
        for segment in self.view.refresh()?.iter() {
            if !Self::is_segment_in_use(segment)? {
                segments.push(segment.clone());
            }
        }
        Ok(Usage { total_bytes: sum_segment_lengths(&segments)?, segment_count: segments.len() })
    }

    fn exceeds_threshold(&self, usage: Usage, threshold: Threshold) -> bool {
        let growth = usage.total_bytes.saturating_sub(threshold.base_byte_count);
        let max_new_segments =
            MAX_NEW_SEGMENTS.max(threshold.base_byte_count / BYTES_PER_NEW_SEGMENT);
        usage.total_bytes > threshold.byte_count.saturating_add(MIN_GARBAGE_BYTES)
            || usage.segment_count as u64 > threshold.segment_count.saturating_add(max_new_segments)
            || growth > MIN_GARBAGE_BYTES.max(usage.total_bytes / MIN_GROWTH_DIVISOR)
                && growth > self.get_spare_bytes(usage.total_bytes) / AVAILABLE_SPACE_DIVISOR
    }

    /// Returns the free disk space beyond that for the copy of one segment of a store of `store_bytes`.
    fn get_spare_bytes(&self, store_bytes: u64) -> u64 {
        let segment_bytes = compute_max_capacity(store_bytes).min(store_bytes);
        self.get_available_bytes().saturating_sub(segment_bytes)
    }

    /// Returns the free disk space, or `u64::MAX` if it is unknown.
    fn get_available_bytes(&self) -> u64 {
        self.shared.file_system.get_free_bytes(self.directory()).unwrap_or(u64::MAX)
    }

    /// Calls `write`, whose chunks stay reachable and replace none. No collection is due meanwhile,
    /// and afterwards the store counts as if the last collection had found them. That includes what others
    /// write meanwhile, so it suits only the first write to a store.
    pub fn run_live_write<T>(&self, write: impl FnOnce() -> T) -> T {
        // After an error here, a collection only runs sooner.
        let (lock, before) = (self.try_polled_lock(LIVE_WRITE_LOCK), self.get_usage());
        let result = write();
        if let (Ok(Some(_lock)), Ok(before), Ok(after)) = (lock, before, self.get_usage()) {
            let total_bytes = after.total_bytes.saturating_sub(before.total_bytes);
            let segment_count = after.segment_count.saturating_sub(before.segment_count);
            self.raise_threshold(Usage { total_bytes, segment_count }).ok();
        }
        result
    }

    /// Counts the `added` segments as if the last collection had found them live.
    pub(super) fn raise_threshold(&self, added: Usage) -> Result<()> {
        let (old, growth) = (self.shared.control.read_threshold()?, added.total_bytes);
        let base_byte_count = old.base_byte_count.saturating_add(growth);
        let increase = compute_size_limit(base_byte_count, SMALL_LIVE_DIVISOR)
            - compute_size_limit(old.base_byte_count, SMALL_LIVE_DIVISOR);
        self.shared.control.write_threshold(Threshold {
            byte_count: old.byte_count.saturating_add(increase),
            segment_count: old.segment_count.saturating_add(added.segment_count as u64),
            base_byte_count,
        })
    }

    /// Returns whether any process or thread is running a collection.
    pub fn is_collecting_garbage(&self) -> Result<bool> {
        self.shared.control.is_locked(COLLECTOR_LOCK)
    }

    /// Waits until no collection is running, or fails with [`StoreError::Busy`] after `timeout`.
    pub fn wait_for_collection(&self, timeout: Duration) -> Result<()> {
        self.lock_collector(timeout).map(drop)
    }

    /// Makes a collection due, unless the store is tiny. Call it after releasing a large root,
    /// which shrinks the live size without growing the store.
    pub fn request_garbage_collection(&self) -> Result<()> {
        self.shared.control.write_threshold(Threshold::default())
    }

    /// Removes chunks that no reference, pin, lease or extra root reaches. Absent chunks are
    /// ignored, because a private store refers to chunks of a shared one.
    ///
    /// # Errors
    ///
    /// [`StoreError::Busy`] if another collection or a write guard outlasts its timeout.
    pub fn collect_garbage(&self, options: &GcOptions<'_>) -> Result<GcReport> {
        if options.max_bytes_per_second.is_none() {
            return self.collect_on_current_thread(options);
        }
        BulkPriority::Low.run_thread(|| {
            BulkPriority::Low.apply_to_current_thread();
            self.collect_on_current_thread(options)
        })
    }

    fn collect_on_current_thread(&self, options: &GcOptions<'_>) -> Result<GcReport> {
        // A view of its own, so that the caller's does not keep removed segments open.
        let (store, mut removed) = (self.reopen()?, RemovedSegments::new());
        if options.dry_run {
            return Ok(store.run_collection(options, &mut removed)?.0);
        }
        let collector_lock = store.lock_collector(options.collector_timeout)?;
        // If this attempt fails or is killed, the next is due only after further growth.
        let threshold = store.postpone_collection(None)?;
        let result = store.run_collection(options, &mut removed).and_then(|(report, remaining)| {
            // A request during the collection may concern a root that it has kept.
            if store.shared.control.read_threshold()? == threshold {
                store.postpone_collection(remaining)?;
            }
            Ok(report)
        });
        // A collection that has failed on a full disk must also free what it has removed.
        let _collector_lock = options.release_delay.is_zero().then_some(collector_lock);
        let options = &GcOptions { is_aborted: None, ..*options };
        store.wait_for_freed_segments(&mut removed, 0, options.reader_timeout, options)?;
        result
    }

    fn run_collection(
        &self,
        options: &GcOptions<'_>,
        removed: &mut RemovedSegments,
    ) -> Result<(GcReport, Option<RemainingBytes>)> {
        let mut report =
            GcReport { bytes_before: self.get_usage()?.total_bytes, ..GcReport::default() };
        let fingerprint = self.read_fingerprint()?;
        if !options.dry_run {
            self.clear_deferral()?;
        }
        let (mut condemned, mut locked) = (Vec::new(), Vec::new());
        for segment in self.view.refresh()?.iter() {
            segment.file.disable_readahead();
            if options.dry_run || self.try_seal_segment(segment)? {
                condemned.push(segment.name);
            } else {
                locked.push((segment.name, segment.get_length()?));
            }
        }
        let leases = LeaseCollector::new(self, options.lease_timeout)?;
        report.removed_pin_count = leases.remove_ended_leases(options.dry_run)?;
        let mut roots = self.scan_roots(&leases, options)?;
        let owner = options.deferral_owner.filter(|_| !options.dry_run);
        let nonce = owner.map(|owner| self.tag_state(owner, &mut roots.hashes)).transpose()?;
        removed.release_time = Instant::now() + options.release_delay;
        condemned.retain(|name| name.sequence >= roots.end_sequence);
        let (segments, deleted_names) = match options.dry_run {
            true => (self.view.refresh()?.to_vec(), Vec::new()),
            false => self.list_complete_segments()?,
        };
        let marks =
            mark::mark_reachable(&segments, &deleted_names, &condemned, roots.hashes, options)?;
        drop(segments);
        report.live_bytes = marks.iter().map(|marks| marks.live_bytes).sum();
        report.live_chunk_count = marks.iter().map(|marks| marks.live_count).sum();
        let spare_bytes = self.get_spare_bytes(report.bytes_before);
        let victims =
            compact::select_victims(&marks, &condemned, options.is_exhaustive, spare_bytes);
        if options.dry_run {
            report.copied_bytes = victims.iter().map(|victim| victim.live_bytes).sum();
            report.removed_bytes = victims.iter().map(|victim| victim.total_bytes).sum();
            report.bytes_after =
                (report.bytes_before + report.copied_bytes).saturating_sub(report.removed_bytes);
            report.removed_segment_count = victims.len();
            report.removed_pin_count +=
                self.list_pins()?.iter().filter(|pin| !pin.is_alive).count();
            return Ok((report, None));
        }
        report.removed_pin_count += self.remove_dead_pins()?;
        if !victims.is_empty() {
            leases.sync_removals()?;
            let deferred = self.compact_segments(
                &marks,
                &victims,
                &deleted_names,
                options,
                &mut report,
                removed,
            )?;
            if let Some(nonce) = nonce.filter(|_| !deferred.is_empty()) {
                report.deferred_bytes = deferred.iter().map(|victim| victim.total_bytes).sum();
                self.defer_removal(nonce, fingerprint, &marks, &deferred)?;
            }
        }
        report.bytes_after = self.get_usage()?.total_bytes;
        let mut live_bytes = report.live_bytes;
        let mut kept_bytes = (report.bytes_before + report.copied_bytes)
            .saturating_sub(report.removed_bytes + report.deferred_bytes);
        for marks in &marks {
            if Self::is_segment_in_use(&marks.segment)? {
                let start = locked.iter().find(|(name, _)| *name == marks.segment.name);
                live_bytes -= marks.live_bytes;
                kept_bytes = kept_bytes.saturating_sub(start.map_or(0, |(_, length)| *length));
            }
        }
        Ok((report, Some(RemainingBytes { live_bytes, kept_bytes })))
    }

    fn postpone_collection(&self, remaining: Option<RemainingBytes>) -> Result<Threshold> {
        let Usage { total_bytes, segment_count } = self.get_collectable_usage()?;
        // What others have written during the collection counts as growth.
        let (live_bytes, kept_bytes) = remaining
            .map_or((0, total_bytes), |it| (it.live_bytes, total_bytes.min(it.kept_bytes)));
        let threshold = Threshold {
            byte_count: compute_size_limit(live_bytes, SMALL_LIVE_DIVISOR)
                .max(compute_size_limit(kept_bytes, SMALL_KEPT_DIVISOR)),
            segment_count: segment_count as u64,
            base_byte_count: total_bytes,
        };
        self.shared.control.write_threshold(threshold).map(|()| threshold)
    }

    pub(super) fn lock_collector(&self, timeout: Duration) -> Result<Lock> {
        let lock = self.shared.control.lock(COLLECTOR_LOCK, LockMode::Exclusive, timeout)?;
        lock.ok_or_else(|| {
            StoreError::Busy(format!(
                "a garbage collection of {} is running",
                self.directory().display()
            ))
        })
    }

    /// Ends all appends to `segment`. Returns false if a writer holds its lock or it is gone.
    pub(super) fn try_seal_segment(&self, segment: &Segment) -> Result<bool> {
        // A descriptor of its own, because writers in this process lock through the shared one.
        let segment = Segment::open(&*self.shared.file_system, &self.view.directory, segment.name)?;
        let Some(segment) = segment else { return Ok(false) };
        let Some(_lock) = segment.try_lock()? else { return Ok(false) };
        if segment.get_length()? < segment.get_data_start() && segment.read_state()?.is_none() {
            // Its creator died or has not locked it yet, and in that case notices the removal.
            self.remove_segment(segment.name)?;
            return Ok(false);
        }
        if matches!(segment.read_state()?, Some(SegmentState::Open) | None) {
            segment.write_state(SegmentState::Sealed).with_path("seal", &segment.path)?;
        }
        Ok(true)
    }
}

/// Brings one window of `segment` into the page cache. Errors are left to the actual reads.
fn load_window(segment: &Segment, offset: u64) {
    segment.file.prefetch(offset..offset + READ_WINDOW_BYTES);
    let _ = segment.file.read_at(&mut [0], offset + READ_WINDOW_BYTES - 1);
}
