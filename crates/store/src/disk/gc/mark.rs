//! Marks one copy of each reachable chunk, with one bit for each index slot.
//!
//! A chunk that matches a single slot, and has no references according to it, is marked without
//! being read. If the match is a false positive, the chunk is absent and some garbage survives.

use std::cmp::Reverse;
use std::sync::Arc;

use super::{GcOptions, READ_WINDOW_BYTES, load_window};
use crate::disk::index::{IndexKey, SLOTS_PER_BUCKET, Slot};
use crate::disk::segment::{Candidate, Segment, SegmentName, SegmentState};
use crate::{ChunkHash, Result};

/// The number of chunks that are looked up together.
const BATCH_LENGTH: usize = 1 << 17;

/// The marked slots of one segment.
pub struct SegmentMarks {
    pub segment: Arc<Segment>,
    /// One word for each bucket.
    bitmap: Vec<u64>,
    pub live_count: u64,
    pub live_bytes: u64,
    /// The length of the file before marking.
    pub total_bytes: u64,
    /// Whether a sync may have failed, so that a readable record may not be on disk.
    pub is_unreliable: bool,
}

impl SegmentMarks {
    fn is_marked(&self, candidate: &Candidate) -> bool {
        self.bitmap[candidate.bucket_index] >> candidate.slot_index & 1 == 1
    }

    /// Marks a slot, and returns whether it was unmarked.
    fn mark(&mut self, candidate: &Candidate) -> bool {
        let is_new = !self.is_marked(candidate);
        if is_new {
            self.bitmap[candidate.bucket_index] |= 1 << candidate.slot_index;
            self.live_count += 1;
            // The middle of the length class.
            self.live_bytes += candidate.slot.get_max_length() * 23 / 24;
        }
        is_new
    }

    /// Returns the marked slots in the order of their records.
    pub fn list_live_slots(&self) -> Result<Vec<Slot>> {
        let mut slots = Vec::with_capacity(self.live_count as usize);
        for (bucket_index, word) in self.bitmap.iter().enumerate().filter(|(_, word)| **word != 0) {
            let bucket = self.segment.read_bucket(bucket_index)?;
            let indexes = (0..SLOTS_PER_BUCKET).filter(|index| word >> index & 1 == 1);
            slots.extend(indexes.map(|index| Slot::read(&bucket, index)));
        }
        slots.sort_unstable_by_key(|slot| slot.get_data_offset());
        Ok(slots)
    }
}

/// Traces the chunks of `segments` from `roots`. Those with `deleted_names` only supply references, and have no
/// marks in the result.
pub fn mark_reachable(
    segments: &[Arc<Segment>],
    deleted_names: &[SegmentName],
    condemned: &[SegmentName],
    roots: Vec<ChunkHash>,
    options: &GcOptions<'_>,
) -> Result<Vec<SegmentMarks>> {
    let create_marks = |segment: &Arc<Segment>| {
        let index_offsets = (0..segment.get_data_start()).step_by(READ_WINDOW_BYTES as usize);
        index_offsets.for_each(|offset| load_window(segment, offset));
        let (bitmap, total_bytes) = (vec![0; segment.get_bucket_count()], segment.get_length()?);
        Ok(SegmentMarks {
            segment: segment.clone(),
            bitmap,
            live_count: 0,
            live_bytes: 0,
            total_bytes,
            is_unreliable: segment.may_have_unwritten_records()?
                || segment.read_state()? == Some(SegmentState::Failed),
        })
    };
    let mut marks = segments.iter().map(create_marks).collect::<Result<Vec<_>>>()?;
    // Oldest first, since keeping the copy among old chunks lets young segments die whole. A copy
    // in an unreliable segment is the last choice, above all if it is not going to be rewritten.
    let mut order = Vec::with_capacity(segments.len());
    for (index, SegmentMarks { segment, is_unreliable, .. }) in marks.iter().enumerate() {
        order.push((
            // A copy in a deleted segment is not durable, so it must not replace any other.
            deleted_names.contains(&segment.name),
            is_unreliable.then(|| !condemned.contains(&segment.name)),
            segment.name,
            index,
        ));
    }
    order.sort_unstable();
    let order: Vec<_> = order.into_iter().map(|(.., index)| index).collect();
    let (mut pending, mut unread) = (roots, Vec::new());
    while !pending.is_empty() || !unread.is_empty() {
        options.check_cancellation()?;
        probe_batch(&mut marks, &order, &mut pending, &mut unread)?;
        while pending.len() < BATCH_LENGTH
            && let Some(chunk) = unread.pop()
        {
            read_and_mark(&mut marks, &chunk, &mut pending, options)?;
        }
    }
    marks.retain(|marks| !deleted_names.contains(&marks.segment.name));
    Ok(marks)
}

/// A chunk that its slots alone do not identify, or whose references are unknown.
struct UnreadChunk {
    hash: ChunkHash,
    /// Each has the index of its segment. The preferred copy is first.
    matches: Vec<(usize, Candidate)>,
}

/// Marks the only match of a chunk, and returns true, if that needs no read.
fn try_mark_unread(marks: &mut [SegmentMarks], matches: &[(usize, Candidate)]) -> bool {
    let [(index, only)] = matches else { return false };
    let is_complete =
        only.slot.is_intact() && (!only.slot.has_references() || marks[*index].is_marked(only));
    if is_complete {
        marks[*index].mark(only);
    }
    is_complete
}

/// Looks up and removes all of `hashes`. Each chunk is marked, or added to `unread`.
fn probe_batch(
    marks: &mut [SegmentMarks],
    segment_order: &[usize],
    hashes: &mut Vec<ChunkHash>,
    unread: &mut Vec<UnreadChunk>,
) -> Result<()> {
    // In this order, the probes pass through each index once from its start to its end.
    hashes.sort_unstable_by_key(|hash| (IndexKey::new(hash).get_bucket_selector(), *hash));
    hashes.dedup();
    let keys: Vec<_> = hashes.iter().map(IndexKey::new).collect();
    let (mut candidates, mut all_matches) = (Vec::new(), Vec::with_capacity(keys.len()));
    for &segment_index in segment_order {
        for (hash_index, key) in keys.iter().enumerate() {
            marks[segment_index].segment.find_candidates(*key, &mut candidates)?;
            all_matches.extend(candidates.drain(..).map(|it| (hash_index, (segment_index, it))));
        }
    }
    // The sort is stable, so it keeps the order of the segments.
    all_matches.sort_by_key(|(hash_index, _)| *hash_index);
    let (start, mut matches) = (unread.len(), Vec::new());
    for group in all_matches.chunk_by(|left, right| left.0 == right.0) {
        matches.clear();
        matches.extend(group.iter().map(|(_, found)| *found));
        if !try_mark_unread(marks, &matches) {
            unread.push(UnreadChunk { hash: hashes[group[0].0], matches: matches.clone() });
        }
    }
    // They are read from the end of the list, and so in the order of each file.
    unread[start..].sort_unstable_by_key(|chunk| {
        Reverse((chunk.matches[0].0, chunk.matches[0].1.slot.get_data_offset()))
    });
    hashes.clear();
    Ok(())
}

/// Marks the first intact copy of `chunk`, and adds its references to `pending` if it was unmarked.
fn read_and_mark(
    marks: &mut [SegmentMarks],
    UnreadChunk { hash, matches }: &UnreadChunk,
    pending: &mut Vec<ChunkHash>,
    options: &GcOptions<'_>,
) -> Result<()> {
    if try_mark_unread(marks, matches) {
        return Ok(());
    }
    options.check_cancellation()?;
    let mut damage = None;
    for (index, candidate) in matches {
        match marks[*index].segment.read_matching_record(candidate.slot, hash) {
            Ok(Some(record)) => {
                if marks[*index].mark(candidate) && record.has_references() {
                    pending.extend(record.into_chunk()?.references());
                }
                return Ok(());
            }
            Ok(None) => {}
            Err(error) => damage = Some(error),
        }
    }
    if let Some(error) = damage
        && !options.is_lost.is_some_and(|is_lost| is_lost(hash))
    {
        let good_copy = options.lower_layer.and_then(|lower| lower.get_chunk(hash).ok());
        pending.extend(good_copy.ok_or(error)?.references());
    }
    Ok(())
}
