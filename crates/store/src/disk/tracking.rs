//! Keeps every segment open in the process that is the only one to write and collect a store.
//!
//! A segment is tracked from its creation until a collection removes it. A tracked segment without a
//! path was therefore deleted by another program, whether or not an inventory lists it or a view has it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::DiskStore;
use super::segment::{Segment, SegmentName};
use crate::Result;

/// The state that a handle shares with the results of [`DiskStore::reopen`]. It is `None` without tracking.
pub(super) type SegmentTracker = Arc<Mutex<Option<BTreeMap<SegmentName, TrackedSegment>>>>;

#[derive(Clone)]
pub(super) struct TrackedSegment {
    /// No writer locks through this descriptor, so it sees the locks of all of them.
    pub segment: Arc<Segment>,
    /// Whether [`DiskStore::remove_inventory`] has followed the deletion, which is then no longer reported.
    pub is_deletion_acknowledged: bool,
}

impl DiskStore {
    /// Starts to track the segments, so that the deletion of any of them is reported and can be undone. From now on,
    /// only this handle and those derived from it may collect the store. No other thread may use them during the call.
    pub fn start_tracking_segments(&self) -> Result<()> {
        let segments = self.reopen()?.view.refresh()?;
        *self.shared.tracker.lock() = Some(BTreeMap::new());
        segments.iter().try_for_each(|segment| self.track_segment(segment.name).map(drop))
    }

    pub(super) fn is_tracked(&self) -> bool {
        self.shared.tracker.lock().is_some()
    }

    /// Tracks the current file of the segment `name`, if the store is tracked. Returns false if that file is absent.
    pub(super) fn track_segment(&self, name: SegmentName) -> Result<bool> {
        let Some(tracked) = &mut *self.shared.tracker.lock() else { return Ok(true) };
        let segment = Segment::open(&*self.shared.file_system, &self.view.directory, name)?;
        let Some(segment) = segment else { return Ok(false) };
        tracked.insert(name, TrackedSegment { segment, is_deletion_acknowledged: false });
        Ok(true)
    }

    /// Removes a segment that a collection has found to be garbage.
    pub(super) fn remove_segment(&self, name: SegmentName) -> Result<()> {
        // Closing the file can take long, so it happens outside the lock.
        let _tracked = self.shared.tracker.lock().as_mut().and_then(|it| it.remove(&name));
        self.remove_file(&self.view.directory.join(name.to_string()))
    }

    pub(super) fn list_tracked_segments(&self) -> Vec<Arc<Segment>> {
        let tracker = self.shared.tracker.lock();
        tracker.iter().flatten().map(|(_, tracked)| tracked.segment.clone()).collect()
    }

    /// Returns the tracked segments that another program has deleted.
    pub(super) fn list_deleted_segments(&self) -> Result<Vec<TrackedSegment>> {
        let mut deleted = Vec::new();
        for segment in self.list_tracked_segments() {
            // A collection ends the tracking before it removes the file, so these tests have the opposite order.
            if self.get_optional_metadata(&segment.path)?.is_none() {
                let tracker = self.shared.tracker.lock();
                let tracked = tracker.as_ref().and_then(|it| it.get(&segment.name));
                deleted.extend(tracked.filter(|it| Arc::ptr_eq(&it.segment, &segment)).cloned());
            }
        }
        Ok(deleted)
    }

    /// Ends the reports of the segments that are deleted now. They stay tracked until they are restored.
    pub(super) fn acknowledge_deletions(&self) -> Result<()> {
        for deleted in self.list_deleted_segments()? {
            let mut tracker = self.shared.tracker.lock();
            if let Some(tracked) = tracker.as_mut().and_then(|it| it.get_mut(&deleted.segment.name))
            {
                tracked.is_deletion_acknowledged = true;
            }
        }
        Ok(())
    }
}
