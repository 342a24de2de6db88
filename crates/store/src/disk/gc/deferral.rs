//! Leaves the removal of collected segments to a later process.
//!
//! The collector marks them as failed, so that no writer relies on their chunks again, and lists them in a
//! file. They stay readable, so a program that copies the directory finds every chunk. The list holds only
//! for the files that the collector has seen. Without it, the next collection finds those segments dead.
//!
//! The list also holds only for the state that the collector has marked, and for those that writers have
//! derived from it since. The tag names the last of them: each writer that replaces the state of the tag
//! moves the tag to the result. Any other state, such as a restored one, never gets it.

use std::time::Duration;

use anabranch_base::{HASH_LENGTH, compute_hash, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::mark::SegmentMarks;
use crate::disk::control::{COLLECTOR_LOCK, Threshold};
use crate::disk::segment::{Segment, SegmentName, SegmentState};
use crate::disk::view::search_segments;
use crate::disk::{DiskStore, StoreFingerprint};
use crate::envelope::{self, Magic};
use crate::error::ignore_not_found;
use crate::{ChunkHash, IoResultExt, LockMode, OpenMode, Result, State, StateFile};

const FILE_NAME: &str = "deferred-removal";
const TAG_FILE_NAME: &str = "collection-tag";
const MAGIC: Magic = *b"ABdr";
const TAG_MAGIC: Magic = *b"ABct";
/// How often a collector tags a state that a writer replaces at the same time.
const MAX_TAG_ATTEMPT_COUNT: usize = 16;

#[derive(PartialEq, Serialize, Deserialize)]
struct Tag {
    /// Distinguishes the collection from that of a tag in a backup.
    nonce: u64,
    /// The [`State::get_record_id`] of a state that needs no dead chunk of that collection.
    record_id: (u64, u64),
}

#[derive(Serialize, Deserialize)]
struct Deferral {
    /// The nonce of the collection's tag.
    nonce: u64,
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

    /// Removes the segments that the last collection has left, if the saved `state` has its tag and no
    /// program has changed their files since. Otherwise it makes another collection due. It does nothing
    /// while a collection is running. The caller must exclude the writers of the state file.
    pub fn remove_deferred_segments(&self, state: &State) -> Result<()> {
        if !self.has_deferred_removal()? {
            return Ok(());
        }
        let control = &self.shared.control;
        let Some(_lock) = control.lock(COLLECTOR_LOCK, LockMode::Exclusive, Duration::ZERO)? else {
            return Ok(());
        };
        // Another collection may have dropped the list before the lock was taken.
        if !self.has_deferred_removal()? {
            return Ok(());
        }
        let deferral = self.read_record::<Deferral>(FILE_NAME, MAGIC)?;
        let (tag, record_id) = (self.read_tag()?, state.get_record_id());
        match deferral.filter(|deferral| tag == Some(Tag { nonce: deferral.nonce, record_id })) {
            Some(deferral) if self.has_same_files(&deferral)? => self.remove_victims(&deferral)?,
            _ => self.request_garbage_collection()?,
        }
        self.clear_deferral()
    }

    /// Moves the tag to `new_state` if `old_state` has it. The caller must have replaced one by the other
    /// under a write guard, and must still exclude the other writers of the state file.
    pub fn advance_collection_tag(&self, old_state: &State, new_state: &State) -> Result<()> {
        match self.read_tag()?.filter(|tag| tag.record_id == old_state.get_record_id()) {
            Some(tag) => self.write_tag(&Tag { record_id: new_state.get_record_id(), ..tag }),
            None => Ok(()),
        }
    }

    /// Tags the state of `state_file`, adds its references to `roots`, and returns the tag's nonce.
    /// It must follow the scan of the roots, under the collector's lock.
    pub(super) fn tag_state(
        &self,
        state_file: &StateFile,
        roots: &mut Vec<ChunkHash>,
    ) -> Result<u64> {
        let (nonce, mut state) = (self.shared.file_system.generate_nonce(), state_file.read()?);
        for _ in 0..MAX_TAG_ATTEMPT_COUNT {
            roots.extend(&state.references);
            self.write_tag(&Tag { nonce, record_id: state.get_record_id() })?;
            // A writer that has replaced the state meanwhile may have missed the tag.
            if std::mem::replace(&mut state, state_file.read()?).has_same_record(&state) {
                break;
            }
        }
        Ok(nonce)
    }

    /// The file is not synced. A tag that is lost or torn only makes the list invalid.
    fn write_tag(&self, tag: &Tag) -> Result<()> {
        self.overwrite_file(TAG_FILE_NAME, &envelope::encode(TAG_MAGIC, &encode(tag)))
    }

    fn read_tag(&self) -> Result<Option<Tag>> {
        self.read_record(TAG_FILE_NAME, TAG_MAGIC)
    }

    /// Writes in place, because a temporary file would vanish under a program that copies the directory.
    fn overwrite_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.directory().join(name);
        let file = self.shared.file_system.open(&path, OpenMode::OpenOrCreate);
        file.and_then(|file| file.write_all_at(bytes, 0)).with_path("write", &path)
    }

    /// Returns `None` if the file is absent or not intact.
    fn read_record<T: DeserializeOwned>(
        &self,
        name: &'static str,
        magic: Magic,
    ) -> Result<Option<T>> {
        let path = self.directory().join(name);
        let bytes = ignore_not_found(self.shared.file_system.read_file(&path));
        let Some(bytes) = bytes.with_path("read", &path)? else { return Ok(None) };
        Ok(envelope::decode(magic, &bytes, &path)?.and_then(|body| decode(name, body).ok()))
    }

    fn has_same_files(&self, deferral: &Deferral) -> Result<bool> {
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
            self.remove_segment(*name)?;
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
        nonce: u64,
        fingerprint: Option<StoreFingerprint>,
        marks: &[SegmentMarks],
        victims: &[&SegmentMarks],
    ) -> Result<()> {
        if self.read_fingerprint()? != fingerprint {
            return self.request_garbage_collection();
        }
        let (victim_names, outputs, files_hash) = Default::default();
        let mut deferral = Deferral { nonce, victims: victim_names, outputs, files_hash };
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
        self.overwrite_file(FILE_NAME, &envelope::encode(MAGIC, &encode(&deferral)))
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
