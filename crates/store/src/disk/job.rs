//! Long writes that hold no write guard, so that garbage collection continues beside them.
//!
//! A job has a handle of its own. That appends only to segments which it has created, and keeps their
//! locks, and a collector condemns no locked segment. The job's owner pins what the job reads.
//! See `journal/decisions/collecting-during-a-build.md`.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use super::segment::{Segment, SegmentState};
use super::{DiskStore, Usage, WriteGuard};
use crate::{ChunkStore, Lock, Result};

/// The interval at which a job closes removed segments. A collector waits longer for their readers.
const CLOSE_INTERVAL: Duration = Duration::from_secs(1);

/// A segment and the right to append to it.
pub(super) type LockedSegment = (Arc<Segment>, Arc<Lock>);

/// A write of unlimited duration. Its chunks stay until it is finished or dropped.
///
/// Every other chunk that it reads or refers to must stay reachable from a reference or a pin until
/// [`StoreJob::finish`] has returned.
pub struct StoreJob {
    store: DiskStore,
    /// The thread that closes removed segments. It ends when the sender is dropped.
    closer: Option<(Sender<()>, JoinHandle<()>)>,
}

impl StoreJob {
    /// Returns the handle through which the job reads and writes.
    pub fn get_store(&self) -> &DiskStore {
        &self.store
    }

    /// Declares that the chunks written so far stay reachable and replace none. The store then counts
    /// as if the last collection had found them. After an error, a collection only runs sooner.
    pub fn count_as_live(&self) {
        let segments = self.store.shared.job_segments.lock().clone().unwrap_or_default();
        let total_bytes = segments.iter().filter_map(|(it, _)| it.get_length().ok()).sum();
        self.store.raise_threshold(Usage { total_bytes, segment_count: segments.len() }).ok();
    }

    /// Returns a guard that keeps the job's chunks until its result is published. The job's handle is an
    /// ordinary one from then on.
    pub fn finish(self) -> Result<WriteGuard> {
        self.store.sync()?;
        self.store.begin_write()
    }
}

impl Drop for StoreJob {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.closer.take() {
            drop(sender);
            drop(thread.join());
        }
        *self.store.shared.job_segments.lock() = None;
    }
}

impl DiskStore {
    /// Starts a job. The calling thread should hold no write guard while it runs.
    pub fn begin_job(&self) -> Result<StoreJob> {
        let store = self.reopen()?;
        *store.shared.job_segments.lock() = Some(Vec::new());
        let ((sender, receiver), handle) = (channel(), store.clone());
        let close_segments = move || {
            while receiver.recv_timeout(CLOSE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // The job's own reads report a directory that cannot be listed.
                handle.close_removed_segments().ok();
            }
        };
        // Without the thread, the space of removed segments is freed when the job ends.
        let thread = std::thread::Builder::new().name("store-job".into()).spawn(close_segments);
        Ok(StoreJob { store, closer: thread.ok().map(|thread| (sender, thread)) })
    }

    /// Returns whether this is the handle of a running [`StoreJob`], whose puts need no write guard.
    pub fn is_job_handle(&self) -> bool {
        self.shared.job_segments.lock().is_some()
    }

    /// Closes the segments that garbage collection has removed, which frees their space. This view and its
    /// clones can then read only the chunks that are still reachable.
    pub fn close_removed_segments(&self) -> Result<()> {
        self.view.remove_vanished_segments()
    }

    /// Returns whether a running job or bulk writer of another handle keeps `segment` from being collected.
    pub(super) fn is_segment_in_use(segment: &Segment) -> Result<bool> {
        Ok(segment.is_locked()? && segment.read_state()? == Some(SegmentState::Sealed))
    }

    /// Returns `segment` with its lock if this handle's job has created it, and no sync of it has failed.
    pub(super) fn find_job_segment(&self, segment: &Segment) -> Result<Option<LockedSegment>> {
        let segments = self.shared.job_segments.lock();
        let found = segments.iter().flatten().find(|(it, _)| it.name == segment.name).cloned();
        drop(segments);
        Ok(match found {
            Some(found) if segment.read_state()? == Some(SegmentState::Sealed) => Some(found),
            _ => None,
        })
    }
}
