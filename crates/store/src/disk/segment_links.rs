//! Hard links that keep a clone's recent writes while another program moves its store.
//!
//! A move to another file system copies each segment and later deletes the original, which a write may have
//! extended in between. A link beside the store's directory keeps that original, and takes neither space nor
//! a sync. Its name identifies the directory of segments, so a link that names another one shows that the store
//! is a copy. See `journal/decisions/linking-written-segments.md`.

use std::path::PathBuf;
use std::time::Duration;

use anabranch_base::{compute_hash, encode, format_hash};

use super::DiskStore;
use super::index::{SLOTS_PER_BUCKET, Slot};
use super::segment::{Segment, SegmentName};
use crate::error::ignore_not_found;
use crate::file_system::get_parent;
use crate::{ChunkStore, IoResultExt, Result, StoreError};

/// How long after the last change of its segment a link is kept. It bounds the duration of a move.
const LINK_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const ADOPTION_LOCK: &str = "segment-links";
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(120);

/// A file named `STORE-link-DIRECTORY_ID-SEGMENT` in the parent directory of the store.
struct SegmentLink {
    path: PathBuf,
    directory_id: String,
    name: SegmentName,
}

impl DiskStore {
    /// Returns this view as one that links each segment in which it puts or confirms a chunk. The parent directory of
    /// the store must belong to the caller.
    pub fn with_segment_links(&self) -> Self {
        Self { links_segments: true, ..self.clone() }
    }

    /// If the store has been replaced by a copy, durably adds the records that only the linked originals have,
    /// and removes those links. It must succeed before a collection, which cannot trace absent records.
    pub fn adopt_linked_segments(&self) -> Result<()> {
        if self.list_foreign_links()?.is_empty() {
            return Ok(());
        }
        let _lock = self.lock_with_timeout(ADOPTION_LOCK, ADOPTION_TIMEOUT)?.ok_or_else(|| {
            let directory = self.directory().display();
            StoreError::Busy(format!("another process is completing the copied store {directory}"))
        })?;
        let (_guard, store) = (self.begin_write()?, self.reopen()?.with_segment_links());
        for link in self.list_foreign_links()? {
            store.copy_linked_records(&link)?;
            store.sync()?;
            self.remove_file(&link.path)?;
        }
        Ok(())
    }

    /// Links `segment` if this handle links segments. A failure only leaves the write without that protection,
    /// as when the store is on another file system than its parent directory.
    pub(super) fn link_segment(&self, segment: &Segment) {
        if self.links_segments
            && let Ok(path) = self.get_link_path(segment.name)
            && self.shared.file_system.create_hard_link(&segment.path, &path).is_ok()
        {
            self.remove_expired_links().ok();
        }
    }

    /// Returns whether the segment `name` has a link.
    pub(super) fn is_segment_linked(&self, name: SegmentName) -> bool {
        let path = self.get_link_path(name);
        path.is_ok_and(|path| self.shared.file_system.exists(&path).unwrap_or(false))
    }

    /// Removes the link of the segment `name`. After a failure it keeps the space until it expires.
    pub(super) fn remove_segment_link(&self, name: SegmentName) {
        if self.is_segment_linked(name) {
            self.get_link_path(name).and_then(|path| self.remove_file(&path)).ok();
        }
    }

    fn remove_expired_links(&self) -> Result<()> {
        let oldest_time = self.shared.file_system.get_time().saturating_sub(LINK_LIFETIME);
        let directory_id = self.compute_directory_id()?;
        for link in self.list_links()?.iter().filter(|link| link.directory_id == directory_id) {
            let metadata = self.get_optional_metadata(&link.path)?;
            if metadata.is_some_and(|it| it.modification_time < oldest_time.as_nanos() as i64) {
                self.remove_file(&link.path)?;
            }
        }
        Ok(())
    }

    /// Puts the intact records of `link` that the store lacks.
    fn copy_linked_records(&self, link: &SegmentLink) -> Result<()> {
        let file_system = &*self.shared.file_system;
        let Some(original) = Segment::open_path(file_system, link.path.clone(), link.name)? else {
            return Ok(());
        };
        let copy = match Segment::open(file_system, &self.view.directory, link.name)? {
            Some(copy) if copy.get_length()? == original.get_length()? => Some(copy),
            _ => None,
        };
        for bucket_index in 0..original.get_bucket_count() {
            let bucket = original.read_bucket(bucket_index)?;
            if copy.as_ref().map(|it| it.read_bucket(bucket_index)).transpose()? == Some(bucket) {
                continue;
            }
            let slots = (0..SLOTS_PER_BUCKET).map(|index| Slot::read(&bucket, index));
            for slot in slots.filter(|slot| slot.0 != 0) {
                if let Some(record) = original.read_record(slot)?
                    && !self.contains_chunk(&record.hash())?
                {
                    self.append_records(&[record])?;
                }
            }
        }
        Ok(())
    }

    /// Returns the links that were created for another directory of segments.
    fn list_foreign_links(&self) -> Result<Vec<SegmentLink>> {
        let mut links = self.list_links()?;
        if !links.is_empty() {
            let directory_id = self.compute_directory_id()?;
            links.retain(|link| link.directory_id != directory_id);
        }
        Ok(links)
    }

    fn list_links(&self) -> Result<Vec<SegmentLink>> {
        let (parent, prefix) = (get_parent(self.directory()), self.get_link_prefix());
        let names = ignore_not_found(self.shared.file_system.list_directory(parent));
        let parse_name = |file_name: &String| {
            let (directory_id, name) = file_name.strip_prefix(&prefix)?.split_once('-')?;
            let (path, name) = (parent.join(file_name), SegmentName::parse(name)?);
            Some(SegmentLink { path, directory_id: directory_id.to_owned(), name })
        };
        Ok(names.with_path("list", parent)?.iter().flatten().filter_map(parse_name).collect())
    }

    fn get_link_path(&self, name: SegmentName) -> Result<PathBuf> {
        let (prefix, directory_id) = (self.get_link_prefix(), self.compute_directory_id()?);
        Ok(get_parent(self.directory()).join(format!("{prefix}{directory_id}-{name}")))
    }

    fn get_link_prefix(&self) -> String {
        format!("{}-link-", self.directory().file_name().unwrap_or_default().display())
    }

    /// The result stays the same across renames and mounts, and differs for a copy.
    fn compute_directory_id(&self) -> Result<String> {
        let path = &self.view.directory;
        let identity = self.shared.file_system.get_metadata(path).with_path("stat", path)?.identity;
        let hash = compute_hash(&encode(&(identity.inode, identity.birth_time)));
        Ok(format!("{:.16}", format_hash(&hash)))
    }
}
