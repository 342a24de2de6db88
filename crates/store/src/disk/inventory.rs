//! An optional list of the store's segments, which reveals a deleted or truncated file without
//! reading any chunk.
//!
//! Every listed length is durable, and garbage collection takes a segment off the list before it
//! removes the file. No crash can therefore make an intact store look damaged.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{decode, encode};

use super::DiskStore;
use super::segment::{Segment, SegmentName, SegmentState};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::{IoResultExt, Lock, Result, StoreError};

pub(super) const FILE_NAME: &str = "inventory";
const MAGIC: Magic = *b"ABin";
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// The least length of each segment, by file name.
type Inventory = BTreeMap<String, u64>;

/// The result of [`DiskStore::check_inventory`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InventoryStatus {
    /// Every listed segment exists with at least its listed length.
    Complete,
    /// The store has no intact inventory.
    Absent,
    /// This segment was deleted or truncated.
    Incomplete(PathBuf),
}

impl DiskStore {
    /// Compares the segments with the inventory. A tracked store also reports a deletion without one.
    pub fn check_inventory(&self) -> Result<InventoryStatus> {
        let _lock = self.lock_inventory()?;
        if let Some(path) = self.find_unacknowledged_deletion()? {
            return Ok(InventoryStatus::Incomplete(path));
        }
        let Some(inventory) = self.read_inventory()? else { return Ok(InventoryStatus::Absent) };
        let lost_segment = self.find_lost_segment(&inventory)?;
        Ok(lost_segment.map_or(InventoryStatus::Complete, InventoryStatus::Incomplete))
    }

    /// Starts a new inventory. The caller has established that the store lacks nothing.
    pub fn create_inventory(&self) -> Result<()> {
        let _lock = self.lock_inventory()?;
        self.write_inventory(&self.list_segment_lengths(&Inventory::new(), &[])?)
    }

    /// Adds the current segments to the inventory, if there is one.
    ///
    /// # Errors
    ///
    /// [`StoreError::CorruptFile`] if a segment was lost. The inventory then stays as it is.
    pub fn update_inventory(&self) -> Result<()> {
        self.update_inventory_without(&self.lock_inventory()?, &[])
    }

    /// Durably removes the inventory, so that a repair that is interrupted starts again. It also
    /// ends the appends to open segments that were deleted, and the reports of the deletions so far.
    pub fn remove_inventory(&self) -> Result<()> {
        let lock = self.lock_inventory()?;
        self.remove_incomplete_copy()?;
        self.remove_inventory_file(&lock)?;
        while let Some(segment) = self.find_unlinked_open_segment()? {
            self.seal_deleted_segment(&segment)?;
        }
        self.acknowledge_deletions()
    }

    /// Returns whether the inventory lists the segment `name`.
    pub(super) fn is_in_inventory(&self, name: SegmentName) -> Result<bool> {
        Ok(self.read_inventory()?.is_some_and(|it| it.contains_key(&name.to_string())))
    }

    /// Returns whether every record that the inventory covers is in a segment that exists or is tracked.
    pub fn are_listed_records_readable(&self) -> Result<bool> {
        let _lock = self.lock_inventory()?;
        match self.list_complete_segments() {
            Err(StoreError::CorruptFile { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the current and the tracked segments, and the names of those that have no path. It fails if they lack
    /// a record that the inventory covers, since marking would take the chunks below such a record for garbage.
    /// The caller holds the collector's lock or the inventory's.
    pub(super) fn list_complete_segments(&self) -> Result<(Vec<Arc<Segment>>, Vec<SegmentName>)> {
        let (inventory, mut deleted) = (self.read_inventory()?, self.list_tracked_segments());
        let mut segments = self.view.refresh()?.to_vec();
        deleted.retain(|tracked| segments.iter().all(|it| it.name != tracked.name));
        let deleted_names = deleted.iter().map(|segment| segment.name).collect();
        segments.append(&mut deleted);
        let mut lengths = Inventory::new();
        for segment in segments.iter().filter(|_| inventory.is_some()) {
            lengths.insert(segment.name.to_string(), segment.get_length()?);
        }
        match inventory.iter().flatten().find(|(name, length)| lengths.get(*name) < Some(length)) {
            Some((name, _)) => Err(create_loss_error(self.view.directory.join(name))),
            None => Ok((segments, deleted_names)),
        }
    }

    /// Fails if a tracked segment is deleted whose name is not among `known_names`.
    pub(super) fn require_no_other_deletion(&self, known_names: &[SegmentName]) -> Result<()> {
        let deleted = self.list_deleted_segments()?;
        let other = deleted.iter().find(|it| !known_names.contains(&it.segment.name));
        other.map_or(Ok(()), |it| Err(create_loss_error(it.segment.path.clone())))
    }

    fn find_unacknowledged_deletion(&self) -> Result<Option<PathBuf>> {
        let deleted = self.list_deleted_segments()?;
        Ok(deleted.iter().find(|it| !it.is_deletion_acknowledged).map(|it| it.segment.path.clone()))
    }

    /// Prepares the removal of the segments with `names`. The caller holds the returned lock until
    /// they are gone, since another update would list them again.
    pub(super) fn remove_from_inventory(&self, names: &[SegmentName]) -> Result<Lock> {
        let lock = self.lock_inventory()?;
        match self.update_inventory_without(&lock, names) {
            // A full disk must still regain space.
            Err(StoreError::Io { .. }) => self.remove_inventory_file(&lock)?,
            result => result?,
        }
        Ok(lock)
    }

    fn remove_inventory_file(&self, _: &Lock) -> Result<()> {
        self.remove_file(&self.directory().join(FILE_NAME))?;
        self.sync_subdirectory("")
    }

    fn update_inventory_without(&self, _: &Lock, excluded_names: &[SegmentName]) -> Result<()> {
        if let Some(path) = self.find_unacknowledged_deletion()? {
            return Err(create_loss_error(path));
        }
        let Some(previous) = self.read_inventory()? else { return Ok(()) };
        if let Some(path) = self.find_lost_segment(&previous)? {
            return Err(create_loss_error(path));
        }
        let current = self.list_segment_lengths(&previous, excluded_names)?;
        if current == previous { Ok(()) } else { self.write_inventory(&current) }
    }

    fn find_lost_segment(&self, inventory: &Inventory) -> Result<Option<PathBuf>> {
        for (name, &length) in inventory {
            let path = self.view.directory.join(name);
            let metadata = ignore_not_found(self.shared.file_system.get_metadata(&path));
            if metadata.with_path("stat", &path)?.is_none_or(|metadata| metadata.length < length) {
                return Ok(Some(path));
            }
        }
        Ok(self.find_unlinked_open_segment()?.map(|segment| segment.path.clone()))
    }

    /// A collector seals a segment before it removes it, so another program has deleted the result.
    fn find_unlinked_open_segment(&self) -> Result<Option<Arc<Segment>>> {
        for segment in self.view.get_segments()?.iter() {
            if segment.file.get_metadata().with_path("stat", &segment.path)?.link_count == 0
                && segment.is_open_unless_unlinked()?
            {
                return Ok(Some(segment.clone()));
            }
        }
        Ok(None)
    }

    fn list_segment_lengths(
        &self,
        previous: &Inventory,
        excluded_names: &[SegmentName],
    ) -> Result<Inventory> {
        let mut inventory = Inventory::new();
        // Separate descriptors also see the locks of this process's writers.
        for segment in self.reopen()?.view.refresh()?.iter() {
            // A segment without records can be removed at any time.
            if excluded_names.contains(&segment.name)
                || segment.get_length()? <= segment.get_data_start()
            {
                continue;
            }
            let name = segment.name.to_string();
            let previous_length = previous.get(&name).copied().unwrap_or(0);
            // A bulk writer that fails truncates its segment.
            let may_shrink =
                segment.read_state()? != Some(SegmentState::Open) && segment.try_lock()?.is_none();
            let length = if may_shrink { previous_length } else { segment.get_length()? };
            if length != previous_length {
                segment.sync()?;
            }
            inventory.insert(name, length);
        }
        Ok(inventory)
    }

    fn read_inventory(&self) -> Result<Option<Inventory>> {
        let path = self.directory().join(FILE_NAME);
        let bytes = ignore_not_found(self.shared.file_system.read_file(&path));
        let bytes = bytes.with_path("read", &path)?.unwrap_or_default();
        Ok(envelope::decode(MAGIC, &bytes, &path)?.and_then(|body| decode(FILE_NAME, body).ok()))
    }

    fn write_inventory(&self, inventory: &Inventory) -> Result<()> {
        let path = self.directory().join(FILE_NAME);
        let bytes = envelope::encode(MAGIC, &encode(inventory));
        self.shared.file_system.write_file_atomically(&path, &bytes).with_path("write", &path)
    }

    pub(super) fn lock_inventory(&self) -> Result<Lock> {
        self.lock_with_timeout(FILE_NAME, LOCK_TIMEOUT)?.ok_or_else(|| {
            StoreError::Busy(format!("the inventory of {} is locked", self.directory().display()))
        })
    }
}

fn create_loss_error(path: PathBuf) -> StoreError {
    StoreError::CorruptFile { path, reason: "the file was deleted or truncated".into() }
}
