//! Marks one copy of each reachable chunk, with one bit for each index slot.
//!
//! A chunk that matches a single slot, and has no references according to it, is marked without
//! being read. If the match is a false positive, the chunk is absent and some garbage survives.

use std::sync::Arc;

use super::{GcOptions, READ_WINDOW_BYTES, load_window};
use crate::disk::index::{IndexKey, SLOTS_PER_BUCKET, Slot};
use crate::disk::segment::{Candidate, Segment, SegmentName, SegmentState};
use crate::{ChunkHash, Result};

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

/// Traces the chunks of `segments` depth-first from `roots`.
pub fn mark_reachable(
    segments: &[Arc<Segment>],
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
            is_unreliable.then(|| !condemned.contains(&segment.name)),
            segment.name,
            index,
        ));
    }
    order.sort_unstable();
    let mut pending = roots;
    let (mut candidates, mut matches) = (Vec::new(), Vec::new());
    while let Some(hash) = pending.pop() {
        let key = IndexKey::new(&hash);
        std::hint::black_box(segments.iter().fold(0, |sum, it| sum ^ it.load_first_slot(key)));
        matches.clear();
        for &(_, _, index) in &order {
            segments[index].find_candidates(key, &mut candidates)?;
            matches.extend(candidates.drain(..).map(|candidate| (index, candidate)));
        }
        if let [(index, only)] = &matches[..]
            && only.slot.is_intact()
            && (!only.slot.has_references() || marks[*index].is_marked(only))
        {
            marks[*index].mark(only);
            continue;
        }
        options.check_cancellation()?;
        let mut damage = None;
        for (index, candidate) in &matches {
            match segments[*index].read_matching_record(candidate.slot, &hash) {
                Ok(Some(record)) => {
                    if marks[*index].mark(candidate) && record.has_references() {
                        pending.extend(record.into_chunk()?.references());
                    }
                    damage = None;
                    break;
                }
                Ok(None) => {}
                Err(error) => damage = Some(error),
            }
        }
        if let Some(error) = damage
            && !options.is_lost.is_some_and(|is_lost| is_lost(&hash))
        {
            let good_copy = options.lower_layer.and_then(|lower| lower.get_chunk(&hash).ok());
            pending.extend(good_copy.ok_or(error)?.references());
        }
    }
    Ok(marks)
}
