//! The hash table at the start of a segment.
//!
//! A bucket is one sector, so a power loss keeps or drops its update as a whole. Probing wraps
//! around within the bucket, and a slot is never changed once it is filled. A slot is a claim, not
//! a proof: after a power loss it may point to a record that was never written.

use super::record::{RECORD_ALIGNMENT, Record};
use crate::ChunkHash;
use crate::envelope::read_u64;

pub const SLOTS_PER_BUCKET: usize = 64;
pub const BUCKET_LENGTH: usize = SLOTS_PER_BUCKET * 8;
pub type Bucket = [u8; BUCKET_LENGTH];

// The fields of a slot, from its least significant bit.
const OFFSET_BITS: u32 = 27;
const REFERENCES_SHIFT: u32 = OFFSET_BITS;
const TAG_SHIFT: u32 = 28;
const TAG_MASK: u64 = (1 << 20) - 1;
const LENGTH_SHIFT: u32 = 48;
const PARITY_SHIFT: u32 = 56;

/// The exclusive upper bound of a record's offset within a segment's data.
pub const MAX_DATA_OFFSET: u64 = RECORD_ALIGNMENT << OFFSET_BITS;

/// The largest length class that is decoded, which covers the largest chunk.
const MAX_LENGTH_CLASS: u64 = 8 * 24;

/// The three independent parts of a hash that the index uses.
#[derive(Clone, Copy)]
pub struct IndexKey {
    bucket_selector: u64,
    first_slot: usize,
    tag: u64,
}

impl IndexKey {
    pub fn new(hash: &ChunkHash) -> Self {
        let (first, second) = (read_u64(&hash.0, 0), read_u64(&hash.0, 8));
        Self {
            bucket_selector: first & 0xffff_ffff,
            first_slot: (first >> 32) as usize % SLOTS_PER_BUCKET,
            tag: second & TAG_MASK,
        }
    }

    pub fn get_bucket_index(self, bucket_count: usize) -> usize {
        ((self.bucket_selector * bucket_count as u64) >> 32) as usize
    }

    /// Returns a number that orders keys by their bucket, whatever the number of buckets.
    pub fn get_bucket_selector(self) -> u64 {
        self.bucket_selector
    }

    /// Calls `visit` with each slot of the key's bucket that matches the key or is damaged, and
    /// returns the index of the empty slot that ends the probe, or `None` if the bucket is full.
    pub fn probe(
        self,
        get_slot: impl Fn(usize) -> Slot,
        mut visit: impl FnMut(usize, Slot),
    ) -> Option<usize> {
        for index in (0..SLOTS_PER_BUCKET).map(|step| (self.first_slot + step) % SLOTS_PER_BUCKET) {
            let slot = get_slot(index);
            if slot.0 == 0 {
                return Some(index);
            }
            if slot.0 >> TAG_SHIFT & TAG_MASK == self.tag || !slot.is_intact() {
                visit(index, slot);
            }
        }
        None
    }
}

/// The location of one record, or zero if the slot is empty.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Slot(pub u64);

impl Slot {
    /// Returns the slot for `record` at `data_offset`, which is aligned and in range.
    pub fn new(record: &Record, data_offset: u64) -> Self {
        let fields = (data_offset / RECORD_ALIGNMENT)
            | u64::from(record.has_references()) << REFERENCES_SHIFT
            | IndexKey::new(&record.hash()).tag << TAG_SHIFT
            | get_length_class(record.bytes().len() as u64) << LENGTH_SHIFT;
        Self(fields | u64::from(compute_parity(fields)) << PARITY_SHIFT)
    }

    pub fn read(bucket: &Bucket, index: usize) -> Self {
        Self(read_u64(bucket, index * 8))
    }

    pub fn write(self, bucket: &mut Bucket, index: usize) {
        bucket[index * 8..][..8].copy_from_slice(&self.0.to_le_bytes());
    }

    /// Returns whether the parity holds. It detects any change to a single byte.
    pub fn is_intact(self) -> bool {
        compute_parity(self.0) == 0
    }

    pub fn get_data_offset(self) -> u64 {
        self.0 % (1 << OFFSET_BITS) * RECORD_ALIGNMENT
    }

    pub fn has_references(self) -> bool {
        self.0 >> REFERENCES_SHIFT & 1 == 1
    }

    /// Returns the record's length, rounded up by at most an eighth.
    pub fn get_max_length(self) -> u64 {
        get_class_length((self.0 >> LENGTH_SHIFT & 0xff).min(MAX_LENGTH_CLASS))
    }
}

fn compute_parity(word: u64) -> u8 {
    word.to_le_bytes().into_iter().fold(0, |parity, byte| parity ^ byte)
}

/// A length class is a floating-point number with a three-bit mantissa. Class 0 is 32 bytes.
fn get_class_length(class: u64) -> u64 {
    (8 + class % 8) << (class / 8 + 2)
}

/// Returns the smallest class that is at least `length`, which is at least 32.
fn get_length_class(length: u64) -> u64 {
    let shift = u64::from(length.ilog2()) - 3;
    (shift - 2) * 8 + length.div_ceil(1 << shift) - 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn length_class_is_the_smallest_upper_bound() {
        for length in (48..20_000).chain([crate::MAX_CHUNK_LENGTH as u64 + 48]) {
            let class = get_length_class(length);
            assert!(class <= MAX_LENGTH_CLASS);
            assert!(get_class_length(class - 1) < length && length <= get_class_length(class));
        }
    }
}
