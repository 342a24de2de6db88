//! A block: consecutive entries of a delta, which are read together.
//!
//! ```text
//! block = entry+
//! entry = varint(key length) varint(value code << 1 | existed) key value
//! ```
//!
//! The value code is 0 for a delete, and otherwise one more than the value's length. `existed` says
//! whether the layers below have the key, which makes lengths and ranks exact without reading them.

use std::sync::Arc;

use anabranch_base::read_varint;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::key_heads::KeyHeads;
use crate::node::{MAX_KEY_LENGTH, MAX_VALUE_LENGTH, write_entry};

/// The totals of a block or a delta.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    pub entry_count: u64,
    /// The length of the encoded entries.
    pub size: u64,
    /// The number of inserts minus the number of deletes.
    pub length_change: i64,
}

impl Summary {
    /// Saturates, because a stored summary is unchecked until its block is read.
    pub fn add(self, other: Self) -> Self {
        Self {
            entry_count: self.entry_count.saturating_add(other.entry_count),
            size: self.size.saturating_add(other.size),
            length_change: self.length_change.saturating_add(other.length_change),
        }
    }
}

/// Appends an entry to the encoding of a block. A delete requires `existed`.
pub(super) fn append_entry(bytes: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>, existed: bool) {
    let value_code = value.map_or(0, |value| value.len() as u64 + 1);
    write_entry(bytes, key, value_code << 1 | u64::from(existed), value.unwrap_or_default());
}

/// The position of an entry in a block.
#[derive(Clone, Copy)]
struct Slot {
    key_start: u32,
    value_length: u32,
    /// The length change of the entries before this one.
    rank_change: i32,
    key_length: u16,
    has_value: bool,
    existed: bool,
}

impl Slot {
    #[inline]
    fn get_key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.key_start as usize..][..self.key_length.into()]
    }
}

/// A decoded block. It has at least one entry, and its keys are strictly ascending.
pub(super) struct Block {
    bytes: Bytes,
    slots: Box<[Slot]>,
    key_heads: KeyHeads,
    length_change: i32,
}

impl Block {
    /// Decodes `bytes`, which are part of a chunk, or returns `None` if they are not a block.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (mut slots, mut offset, mut length_change) = (Vec::new(), 0, 0);
        let mut previous_key = None;
        while offset < bytes.len() {
            let key_length = read_varint(&bytes, &mut offset)?;
            let tag = read_varint(&bytes, &mut offset).filter(|&tag| tag != 0)?;
            let (value_length, has_value, existed) =
                ((tag >> 1).saturating_sub(1), tag > 1, tag & 1 == 1);
            if key_length > MAX_KEY_LENGTH as u64 || value_length > MAX_VALUE_LENGTH as u64 {
                return None;
            }
            let key = bytes.get(offset..offset + key_length as usize)?;
            if previous_key.replace(key) >= Some(key) {
                return None;
            }
            slots.push(Slot {
                key_start: offset as u32,
                value_length: value_length as u32,
                rank_change: length_change,
                key_length: key_length as u16,
                has_value,
                existed,
            });
            offset += (key_length + value_length) as usize;
            length_change += i32::from(has_value) - i32::from(existed);
        }
        let is_complete = offset == bytes.len() && !slots.is_empty();
        let key_heads = KeyHeads::new(&slots, |slot| slot.get_key(&bytes));
        is_complete.then(|| Self { bytes, slots: slots.into(), key_heads, length_change })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get_summary(&self) -> Summary {
        let (entry_count, size) = (self.len() as u64, self.bytes.len() as u64);
        Summary { entry_count, size, length_change: self.length_change.into() }
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        self.slots[index].get_key(&self.bytes)
    }

    /// Returns the value of an entry, or `None` if it is a delete.
    #[inline]
    pub fn get_value(&self, index: usize) -> Option<&[u8]> {
        let slot = &self.slots[index];
        let start = slot.key_start as usize + usize::from(slot.key_length);
        slot.has_value.then(|| &self.bytes[start..][..slot.value_length as usize])
    }

    /// Returns the length change of the entries before `index`.
    pub fn get_rank_change(&self, index: usize) -> i64 {
        self.slots.get(index).map_or(self.length_change, |slot| slot.rank_change).into()
    }

    /// Returns the number of leading entries whose keys satisfy `is_before`.
    #[inline]
    pub fn partition_point(&self, mut is_before: impl FnMut(&[u8]) -> bool) -> usize {
        self.slots.partition_point(|slot| is_before(slot.get_key(&self.bytes)))
    }

    /// Returns the number of entries whose key is less than `key`.
    #[inline]
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        self.key_heads.partition_point(&self.slots, key, |slot| slot.get_key(&self.bytes) < key)
    }

    /// Returns the number of entries whose key is at most `key`.
    #[inline]
    pub fn find_upper_bound(&self, key: &[u8]) -> usize {
        self.key_heads.partition_point(&self.slots, key, |slot| slot.get_key(&self.bytes) <= key)
    }

    /// Returns the index of the entry with `key`.
    #[inline]
    pub fn find_key(&self, key: &[u8]) -> Option<usize> {
        Some(self.find_lower_bound(key)).filter(|&it| it < self.len() && self.get_key(it) == key)
    }

    /// Returns a shared handle to `slice`, which this block returned.
    pub fn share_slice(&self, slice: &[u8]) -> Bytes {
        self.bytes.slice_ref(slice)
    }
}

/// The combined effect of one or more deltas on a key.
pub(super) struct Entry {
    /// The block with the newest edit of the key.
    pub block: Arc<Block>,
    pub index: usize,
    /// Whether the key exists below the oldest of the deltas.
    pub existed: bool,
}

impl Entry {
    #[inline]
    pub fn new(block: Arc<Block>, index: usize) -> Self {
        Self { existed: block.slots[index].existed, block, index }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.block.get_key(self.index)
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.block.get_value(self.index)
    }

    pub fn share_key(&self) -> Bytes {
        self.block.share_slice(self.key())
    }

    pub fn share_value(&self) -> Option<Bytes> {
        self.value().map(|value| self.block.share_slice(value))
    }
}
