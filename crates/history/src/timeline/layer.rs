//! An immutable in-memory set of history records, indexed by the hash of their subject.
//!
//! Records stay in the block that they were created in, and a block is one allocation. Merging two
//! layers copies only their fixed-size slots. Most lookups find nothing, and read one bucket.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use anabranch_base::append_encoded;
use bytes::Bytes;
use itertools::Itertools;
use serde::Serialize;

use super::{Lookup, RecordVisitor};
use crate::Result;

/// The length of the big-endian position that ends every record key.
const POSITION_LENGTH: usize = 8;
const SLOTS_PER_BUCKET: usize = 4;

/// Clients choose the subjects, so the hash function has a secret key.
static SUBJECT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The records of a future [`Layer`]. The key of a record is its subject followed by its position.
#[derive(Default)]
pub(crate) struct RecordBlock {
    /// The key and then the value of each record.
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

impl RecordBlock {
    /// Returns an empty block that holds the records of a typical commit without growing.
    pub fn with_commit_capacity() -> Self {
        Self { bytes: Vec::with_capacity(1024), slots: Vec::with_capacity(8) }
    }

    pub fn add_record(&mut self, subject: &[u8], position: u64, value: &impl Serialize) {
        let offset = self.bytes.len();
        self.bytes.extend_from_slice(subject);
        self.bytes.extend_from_slice(&position.to_be_bytes());
        append_encoded(value, &mut self.bytes);
        self.add_slot(subject, position, offset);
    }

    /// Adds a record that [`Layer::list_records`] returned.
    pub fn add_encoded(&mut self, key: &[u8], value: &[u8]) {
        let (offset, (subject, position)) = (self.bytes.len(), decode_record_key(key));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.add_slot(subject, position, offset);
    }

    /// Indexes the record from `offset` to the end of the block.
    fn add_slot(&mut self, subject: &[u8], position: u64, offset: usize) {
        self.slots.push(Slot {
            subject_hash: hash_subject(subject),
            position,
            block_index: 0,
            offset,
            subject_length: subject.len() as u32,
            record_length: (self.bytes.len() - offset) as u32,
        });
    }

    /// Returns the subject of each record.
    pub fn list_subjects(&self) -> impl Iterator<Item = &[u8]> {
        self.slots.iter().map(|slot| &self.bytes[slot.offset..][..slot.subject_length as usize])
    }

    /// Returns a block with the records of `subject` alone.
    pub fn select_subject(&self, subject: &[u8]) -> Self {
        let mut selected = Self::default();
        for (slot, _) in self.slots.iter().zip(self.list_subjects()).filter(|it| it.1 == subject) {
            let record = &self.bytes[slot.offset..][..slot.record_length as usize];
            let (key, value) = record.split_at(subject.len() + POSITION_LENGTH);
            selected.add_encoded(key, value);
        }
        selected
    }

    pub fn concatenate(blocks: Vec<Self>) -> Self {
        let mut bytes = Vec::with_capacity(blocks.iter().map(|block| block.bytes.len()).sum());
        let mut slots = Vec::with_capacity(blocks.iter().map(|block| block.slots.len()).sum());
        for block in blocks {
            let move_slot = |slot: &Slot| Slot { offset: slot.offset + bytes.len(), ..*slot };
            slots.extend(block.slots.iter().map(move_slot));
            bytes.extend_from_slice(&block.bytes);
        }
        Self { bytes, slots }
    }
}

/// Returns the key of the record of `subject` at `position`.
pub(crate) fn encode_record_key(subject: &[u8], position: u64) -> Vec<u8> {
    [subject, &position.to_be_bytes()].concat()
}

/// Returns the subject and the position of a record's key.
pub(crate) fn decode_record_key(key: &[u8]) -> (&[u8], u64) {
    key.split_last_chunk().map_or((key, 0), |(subject, last)| (subject, u64::from_be_bytes(*last)))
}

fn hash_subject(subject: &[u8]) -> u32 {
    SUBJECT_HASHER.hash_one(subject) as u32
}

/// Locates one record. The field order is the sort order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    subject_hash: u32,
    position: u64,
    block_index: u32,
    offset: usize,
    subject_length: u32,
    record_length: u32,
}

/// The slots of one range of hashes.
#[derive(Clone, Copy, Default)]
struct Bucket {
    first_slot_index: u32,
    /// A Bloom filter: the union of [`get_filter_bits`] of the slots.
    filter: u32,
}

fn get_filter_bits(subject_hash: u32) -> u32 {
    1 << (subject_hash % 32) | 1 << (subject_hash / 32 % 32)
}

fn get_bucket_index(subject_hash: u32, bucket_count: usize) -> usize {
    ((u64::from(subject_hash) * bucket_count as u64) >> 32) as usize
}

/// The records of a consecutive range of positions.
#[derive(Clone, Default)]
pub(crate) struct Layer {
    /// Oldest first. Each has the position that follows its records.
    blocks: Vec<(Bytes, u64)>,
    /// Sorted.
    slots: Vec<Slot>,
    buckets: Vec<Bucket>,
}

impl std::fmt::Debug for Layer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Layer({} records)", self.get_record_count())
    }
}

impl Layer {
    /// Every record's position must be below `end_position`.
    pub fn new(mut records: RecordBlock, end_position: u64) -> Self {
        records.slots.sort_unstable();
        records.bytes.shrink_to_fit();
        Self::from_sorted_slots(vec![(records.bytes.into(), end_position)], records.slots)
    }

    fn from_sorted_slots(blocks: Vec<(Bytes, u64)>, slots: Vec<Slot>) -> Self {
        let bucket_count = slots.len().div_ceil(SLOTS_PER_BUCKET);
        let mut buckets = vec![Bucket::default(); bucket_count];
        for (slot_index, slot) in slots.iter().enumerate().rev() {
            let bucket = &mut buckets[get_bucket_index(slot.subject_hash, bucket_count)];
            bucket.first_slot_index = slot_index as u32;
            bucket.filter |= get_filter_bits(slot.subject_hash);
        }
        Self { blocks, slots, buckets }
    }

    pub fn get_end_position(&self) -> u64 {
        self.blocks.last().map_or(0, |(_, end_position)| *end_position)
    }

    /// Returns the memory of the layer, in bytes.
    pub fn get_size(&self) -> usize {
        self.blocks.iter().map(|(bytes, _)| bytes.len()).sum::<usize>()
            + size_of_val(&self.slots[..])
    }

    pub fn get_record_count(&self) -> usize {
        self.slots.len()
    }

    /// Returns the key and the value of each record, in no particular order.
    pub fn list_records(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        self.slots.iter().map(|slot| {
            let mut value =
                self.blocks[slot.block_index as usize].0.slice_ref(self.get_record(slot));
            (value.split_to(slot.subject_length as usize + POSITION_LENGTH), value)
        })
    }

    fn get_record(&self, slot: &Slot) -> &[u8] {
        &self.blocks[slot.block_index as usize].0[slot.offset..][..slot.record_length as usize]
    }

    /// Returns the slots with `hash` at `first_position` or later.
    fn find_slots(&self, hash: u32, first_position: u64) -> impl Iterator<Item = &Slot> {
        let (bucket, bits) =
            (self.buckets.get(get_bucket_index(hash, self.buckets.len())), get_filter_bits(hash));
        let bucket = bucket.filter(|bucket| bucket.filter & bits == bits);
        let slots =
            bucket.map_or(&[][..], |bucket| &self.slots[bucket.first_slot_index as usize..]);
        // The bucket of a frequent subject is long, so this is an exponential search.
        let is_before = |slot: &Slot| (slot.subject_hash, slot.position) < (hash, first_position);
        let mut length = 1;
        while slots.get(length - 1).is_some_and(is_before) {
            length *= 2;
        }
        let first_index = slots[..length.min(slots.len())].partition_point(is_before);
        slots[first_index..].iter().take_while(move |slot| slot.subject_hash == hash)
    }

    /// Returns the position and the value of each record of `subject` from `first_position` on.
    pub fn find_records<'a>(
        &'a self,
        subject: &'a [u8],
        first_position: u64,
    ) -> impl Iterator<Item = (u64, &'a [u8])> {
        self.find_slots(hash_subject(subject), first_position).filter_map(move |slot| {
            let (found, rest) = self.get_record(slot).split_at(slot.subject_length as usize);
            (found == subject).then(|| (slot.position, &rest[POSITION_LENGTH..]))
        })
    }

    /// Returns the union of this layer and the `newer` one.
    pub fn merge(&self, newer: &Self) -> Self {
        let offset = self.blocks.len() as u32;
        let newer_slots =
            newer.slots.iter().map(|slot| Slot { block_index: slot.block_index + offset, ..*slot });
        let slots = self.slots.iter().copied().merge(newer_slots).collect();
        Self::from_sorted_slots([&self.blocks[..], &newer.blocks].concat(), slots)
    }

    /// Returns the layer without the records below `position`.
    pub fn remove_below(&self, position: u64) -> Self {
        let offset = self.blocks.partition_point(|(_, end_position)| *end_position <= position);
        let slots = self.slots.iter().filter(|slot| slot.position >= position);
        let slots =
            slots.map(|slot| Slot { block_index: slot.block_index - offset as u32, ..*slot });
        Self::from_sorted_slots(self.blocks[offset..].to_vec(), slots.collect())
    }
}

/// Visits the values that `lookup` selects. `layers` are given oldest first.
pub(crate) fn scan_layers<'a>(
    layers: impl IntoIterator<Item = &'a Layer>,
    lookup: &Lookup,
    visit: RecordVisitor,
) -> Result<()> {
    let (hash, mut first_position) = (hash_subject(lookup.subject), lookup.first_position);
    for layer in layers {
        if layer.get_end_position() <= first_position {
            continue;
        }
        let mut slots = layer.find_slots(hash, first_position);
        while let Some(slot) = slots.next() {
            if let Some(end_position) = lookup.skipped.find_range_end(slot.position) {
                (first_position, slots) = (end_position, layer.find_slots(hash, end_position));
                continue;
            }
            let (subject, rest) = layer.get_record(slot).split_at(slot.subject_length as usize);
            if subject == lookup.subject {
                visit(&rest[POSITION_LENGTH..])?;
            }
        }
    }
    Ok(())
}
