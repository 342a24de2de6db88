//! Reads a chunk as it is on the disk.

use anabranch_base::compute_hash;

use super::DiskStore;
use super::index::{IndexKey, Slot};
use super::record::Record;
use super::segment::{PAGE_LENGTH, Segment};
use crate::{Chunk, ChunkHash, FileSystem, OpenMode, get_aligned_pages};

/// Returns the chunk if `store` has a copy that a restart would find, and whose bytes have `hash`.
/// The page cache and open descriptors, which hide damaged and deleted files, are bypassed.
pub fn read_chunk_from_disk(store: &DiskStore, hash: &ChunkHash) -> Option<Chunk> {
    let search_segment = |segment: &std::sync::Arc<Segment>| {
        let mut candidates = Vec::new();
        segment.find_candidates(IndexKey::new(hash), &mut candidates).ok()?;
        candidates.iter().find_map(|candidate| {
            let record = read_record(&*store.shared.file_system, segment, candidate.slot)?;
            record.into_chunk().ok().filter(|chunk| compute_hash(chunk.bytes()) == hash.0)
        })
    };
    let known = store.view.get_segments().ok()?.iter().find_map(search_segment);
    // A collection may have moved the chunk.
    known.or_else(|| store.view.refresh().ok()?.iter().find_map(search_segment))
}

impl DiskStore {
    /// Returns whether the indexes have the chunk `hash` as one without references. It reads no record, so a
    /// chunk that is absent can be taken for another.
    pub fn is_indexed_as_leaf(&self, hash: &ChunkHash) -> bool {
        let (key, mut candidates) = (IndexKey::new(hash), Vec::new());
        let Ok(segments) = self.view.get_segments() else { return false };
        segments.iter().all(|segment| segment.find_candidates(key, &mut candidates).is_ok())
            && !candidates.is_empty()
            && candidates.iter().all(|it| it.slot.is_intact() && !it.slot.has_references())
    }
}

fn read_record(file_system: &dyn FileSystem, segment: &Segment, slot: Slot) -> Option<Record> {
    if !slot.is_intact() {
        return None;
    }
    let offset = segment.get_data_start() + slot.get_data_offset();
    let padding = offset % PAGE_LENGTH;
    let mut buffer = Vec::new();
    let pages = get_aligned_pages(&mut buffer, (padding + slot.get_max_length()) as usize);
    let file = file_system.open(&segment.path, OpenMode::Direct).ok()?;
    let length = file.read_at(pages, offset - padding).ok()?;
    Record::parse(pages.get(padding as usize..length)?.to_vec(), slot.has_references())
}
