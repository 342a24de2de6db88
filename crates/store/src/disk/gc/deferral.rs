//! Leaves the removal of collected segments to a later process.
//!
//! The collector marks them as failed, so that no writer relies on their chunks again, and lists them in a
//! file. They stay readable, so a program that copies the directory finds every chunk. The list holds only
//! for the files that the collector has seen. Without it, the next collection finds those segments dead.

use std::time::Duration;

use anabranch_base::{HASH_LENGTH, compute_hash, decode, encode};
use serde::{Deserialize, Serialize};

use super::mark::SegmentMarks;
use crate::disk::control::{COLLECTOR_LOCK, Threshold};
use crate::disk::segment::{Segment, SegmentName, SegmentState};
use crate::disk::view::search_segments;
use crate::disk::{DiskStore, StoreFingerprint};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::{IoResultExt, LockMode, OpenMode, Result};

const FILE_NAME: &str = "deferred-removal";
/// Holds the tag from the start of a collection, until a writer refuses it.
const TAG_FILE_NAME: &str = "collection-tag";
const MAGIC: Magic = *b"ABdr";

#[derive(Serialize, Deserialize)]
struct Deferral {
    /// The value of [`GcOptions::deferral_tag`](super::GcOptions::deferral_tag).
    tag: Vec<u8>,
    /// The segments to remove.
    victims: Vec<String>,
    /// The segments that have received their live records.
    outputs: Vec<String>,
    /// Covers the store's fingerprint before the collection, and the attributes of those segments after it.
    files_hash: [u8; HASH_LENGTH],
}

impl DiskStore {
    /// Returns whether a collection has left segments to [`DiskStore::remove_deferred_segments`].
    pub fn has_deferred_removal(&self) -> Result<bool> {
        Ok(self.get_optional_metadata(&self.directory().join(FILE_NAME))?.is_some())
    }

    /// Removes the segments that the last collection has left, if `is_tag_valid` accepts its tag and no
    /// program has changed their files since. Otherwise it makes another collection due. While a
    /// collection is running, it removes no segment, but a refusal of that collection's tag is final.
    pub fn remove_deferred_segments(&self, is_tag_valid: impl FnOnce(&[u8]) -> bool) -> Result<()> {
        if self.is_collecting_garbage()? {
            // Further writes could make a restored state look like a descendant before the list exists.
            if self.read_tag()?.is_some_and(|tag| !is_tag_valid(&tag)) {
                self.remove_file(&self.directory().join(TAG_FILE_NAME))?;
            }
            return Ok(());
        }
        if !self.has_deferred_removal()? {
            return Ok(());
        }
        let (control, path) = (&self.shared.control, self.directory().join(FILE_NAME));
        let Some(_lock) = control.lock(COLLECTOR_LOCK, LockMode::Exclusive, Duration::ZERO)? else {
            return Ok(());
        };
        let bytes = ignore_not_found(self.shared.file_system.read_file(&path));
        let Some(bytes) = bytes.with_path("read", &path)? else { return Ok(()) };
        let body = envelope::decode(MAGIC, &bytes, &path)?;
        let deferral = body.and_then(|body| decode::<Deferral>(FILE_NAME, body).ok());
        match deferral.filter(|deferral| is_tag_valid(&deferral.tag)) {
            Some(deferral) if self.has_same_files(&deferral)? => self.remove_victims(&deferral)?,
            _ => self.request_garbage_collection()?,
        }
        self.clear_deferral()
    }

    /// Must precede the scan of the roots, under the collector's lock.
    pub(super) fn write_tag(&self, tag: &[u8]) -> Result<()> {
        let path = self.directory().join(TAG_FILE_NAME);
        let file = self.shared.file_system.open(&path, OpenMode::OpenOrCreate);
        file.and_then(|file| {
            file.write_all_at(tag, 0).and_then(|()| file.set_length(tag.len() as u64))
        })
        .with_path("write", &path)
    }

    fn read_tag(&self) -> Result<Option<Vec<u8>>> {
        let path = self.directory().join(TAG_FILE_NAME);
        ignore_not_found(self.shared.file_system.read_file(&path)).with_path("read", &path)
    }

    fn has_same_files(&self, deferral: &Deferral) -> Result<bool> {
        if self.read_tag()?.as_ref() != Some(&deferral.tag) {
            return Ok(false);
        }
        for name in deferral.list_victims() {
            // A power loss can undo the mark, after which a writer may rely on a dead chunk.
            let segment = Segment::open(&*self.shared.file_system, &self.view.directory, name)?;
            if segment.map(|it| it.read_state()).transpose()? != Some(Some(SegmentState::Failed)) {
                return Ok(false);
            }
        }
        Ok(self.compute_files_hash(self.read_fingerprint()?, deferral)? == deferral.files_hash)
    }

    fn remove_victims(&self, deferral: &Deferral) -> Result<()> {
        let names: Vec<_> = deferral.list_victims().collect();
        let (_inventory_lock, mut byte_count) = (self.remove_from_inventory(&names)?, 0);
        for name in &names {
            let path = self.view.directory.join(name.to_string());
            byte_count += self.get_optional_metadata(&path)?.map_or(0, |it| it.length);
            self.remove_file(&path)?;
        }
        let old = self.shared.control.read_threshold()?;
        self.shared.control.write_threshold(Threshold {
            segment_count: old.segment_count.saturating_sub(names.len() as u64),
            base_byte_count: old.base_byte_count.saturating_sub(byte_count),
            ..old
        })
    }

    fn compute_files_hash(
        &self,
        fingerprint: Option<StoreFingerprint>,
        deferral: &Deferral,
    ) -> Result<[u8; HASH_LENGTH]> {
        let mut attributes = Vec::new();
        for name in deferral.victims.iter().chain(&deferral.outputs) {
            let metadata = self.get_optional_metadata(&self.view.directory.join(name))?;
            attributes.push(metadata.map(|it| (it.identity, it.change_time, it.length)));
        }
        Ok(compute_hash(&encode(&(fingerprint, attributes))))
    }

    /// Lists `victims`, whose live records are durable in the segments that `marks` lacks. The store had
    /// `fingerprint` before it was marked.
    pub(super) fn defer_removal(
        &self,
        tag: &[u8],
        fingerprint: Option<StoreFingerprint>,
        marks: &[SegmentMarks],
        victims: &[&SegmentMarks],
    ) -> Result<()> {
        if self.read_fingerprint()? != fingerprint {
            return self.request_garbage_collection();
        }
        let (victim_names, outputs, files_hash) = Default::default();
        let mut deferral =
            Deferral { tag: tag.to_vec(), victims: victim_names, outputs, files_hash };
        for SegmentMarks { segment, total_bytes, .. } in victims {
            // Only a restore in place changes a sealed segment.
            if segment.is_replaced(&*self.shared.file_system)?
                || segment.get_length()? != *total_bytes
                || segment.read_state()? == Some(SegmentState::Open)
            {
                return self.request_garbage_collection();
            }
            segment.write_state(SegmentState::Failed).with_path("write", &segment.path)?;
            deferral.victims.push(segment.name.to_string());
        }
        for segment in self.view.refresh()?.iter() {
            if marks.iter().all(|marks| marks.segment.name != segment.name)
                && segment.read_state()? == Some(SegmentState::Sealed)
            {
                deferral.outputs.push(segment.name.to_string());
            }
        }
        deferral.files_hash = self.compute_files_hash(fingerprint, &deferral)?;
        // `files_hash` reveals only later changes.
        if !self.has_live_records_outside(marks, victims)? {
            return self.request_garbage_collection();
        }
        // A temporary file would vanish under a program that copies the directory.
        let path = self.directory().join(FILE_NAME);
        let file = self.shared.file_system.open(&path, OpenMode::OpenOrCreate);
        let bytes = envelope::encode(MAGIC, &encode(&deferral));
        file.and_then(|file| file.write_all_at(&bytes, 0)).with_path("write", &path)
    }

    /// Returns whether the directory has all live records outside `victims`. A restore during the collection
    /// can delete or overwrite the newer segments without touching the victims or the fingerprint.
    fn has_live_records_outside(
        &self,
        marks: &[SegmentMarks],
        victims: &[&SegmentMarks],
    ) -> Result<bool> {
        // The collector's own view still has the files that were deleted or replaced.
        let mut others = self.reopen()?.view.refresh()?.to_vec();
        others.retain(|other| victims.iter().all(|victim| victim.segment.name != other.name));
        for marks in marks.iter().filter(|marks| marks.live_count > 0) {
            let segment = &marks.segment;
            if let Some(other) = others.iter().find(|other| other.name == segment.name) {
                if other.get_length()? < marks.total_bytes {
                    return Ok(false);
                }
                continue;
            }
            for slot in marks.list_live_slots()? {
                let Some(record) = segment.read_record(slot)? else { return Ok(false) };
                if !matches!(search_segments(&others, &record.hash(), u64::MAX), Ok(Some(_))) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    pub(super) fn clear_deferral(&self) -> Result<()> {
        match self.has_deferred_removal()? {
            true => self.remove_file(&self.directory().join(FILE_NAME)),
            false => Ok(()),
        }
    }
}

impl Deferral {
    fn list_victims(&self) -> impl Iterator<Item = SegmentName> {
        self.victims.iter().filter_map(|name| SegmentName::parse(name))
    }
}
