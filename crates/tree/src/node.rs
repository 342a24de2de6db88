//! The node encoding and its decoded form.
//!
//! ```text
//! payload        = version:u8 level:u8 entry+
//! leaf entry     = varint(key length) varint(value length << 1 | is out of line) key inline-value
//! internal entry = varint(key length) varint(subtree entry count) last-key-of-subtree
//! value payload  = version:u8 0xff value
//! ```
//!
//! Each internal entry and each out-of-line value takes the next reference of the chunk. Entries
//! hold no offsets, so a run of them is copied to another node unchanged. [`Node::decode`] checks
//! every length, which makes the accessors safe on any chunk. It does not check the key order.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_base::{HASH_LENGTH, read_varint, write_varint};
use anabranch_store::{Chunk, ChunkHash};
use bytes::Bytes;

use crate::boundary::FORCED_BOUNDARY_SIZE;
use crate::cache::CacheItem;
use crate::error::{Result, TreeError};

/// The largest key, in bytes.
pub const MAX_KEY_LENGTH: usize = 8 << 10;
/// The largest value, in bytes.
pub const MAX_VALUE_LENGTH: usize = 64 << 20;
/// Longer values are stored out of line, in a value node.
pub(crate) const MAX_INLINE_VALUE_LENGTH: usize = 4 << 10;
pub(crate) const FORMAT_VERSION: u8 = 1;
pub(crate) const HEADER_LENGTH: usize = 2;
/// The level byte of a node that holds one out-of-line value.
pub(crate) const VALUE_LEVEL: u8 = 0xff;
/// Each level at least halves the number of entries, which fits in 64 bits.
const MAX_LEVEL: u8 = 64;

/// The in-memory targets of a node's references. Empty if there are none.
pub(crate) type Children = Vec<Option<Arc<Node>>>;

/// A reference to a subtree, or to a value node (whose `entry_count` is its length in bytes).
#[derive(Clone)]
pub(crate) struct Link {
    pub hash: ChunkHash,
    pub entry_count: u64,
    /// The target, if it was created in memory and may not have been written yet.
    pub node: Option<Arc<Node>>,
}

impl Link {
    pub fn from_node(node: Node) -> Self {
        Self { hash: node.hash(), entry_count: node.entry_count, node: Some(Arc::new(node)) }
    }
}

/// The position of an entry in the payload.
#[derive(Clone, Copy)]
struct Slot {
    key_start: u16,
    key_end: u16,
    end: u16,
    /// The number of references taken by this entry and those before it.
    reference_end: u16,
}

/// A decoded chunk. A leaf or internal node has at least one entry.
pub(crate) struct Node {
    chunk: Chunk,
    payload: Bytes,
    level: u8,
    entry_count: u64,
    slots: Box<[Slot]>,
    children: Children,
    /// The chunk bytes of this node and of its in-memory descendants.
    retained_bytes: u64,
    /// The ID of the node store that this node was last written to, or 0.
    store_id: AtomicU64,
}

/// Returns the number of entries in `chunk` if it is a leaf, and otherwise 0. The sum over a tree's
/// chunks is its length, so this measures the progress of a copy.
pub fn count_leaf_entries(chunk: &Chunk) -> u64 {
    let node = Node::decode(chunk.clone(), Children::new()).ok();
    node.filter(Node::is_leaf).map_or(0, |leaf| leaf.entry_count)
}

/// What a chunk is in a tree, as far as its header tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkKind {
    /// A long value.
    Value,
    /// A node whose references are all leaves.
    ParentOfLeaves,
    /// Any other node, or no part of a tree.
    Other,
}

/// Returns the kind of `chunk`.
pub fn classify_chunk(chunk: &Chunk) -> ChunkKind {
    match Node::decode(chunk.clone(), Children::new()).map(|node| node.level()) {
        Ok(VALUE_LEVEL) => ChunkKind::Value,
        Ok(1) => ChunkKind::ParentOfLeaves,
        _ => ChunkKind::Other,
    }
}

impl Node {
    /// Decodes `chunk`. `children` is empty or has one element per reference.
    pub fn decode(chunk: Chunk, children: Children) -> Result<Self> {
        let (hash, chunk) = (chunk.hash(), chunk.without_body());
        let payload = chunk.payload_bytes();
        let (level, parsed) = match payload[..] {
            [FORMAT_VERSION, VALUE_LEVEL, ..] => (VALUE_LEVEL, parse_value(&chunk)),
            [FORMAT_VERSION, level @ 0..=MAX_LEVEL, _, ..] => (level, parse_entries(&chunk, level)),
            [] | [FORMAT_VERSION, ..] => (0, None),
            [actual, ..] => return Err(TreeError::UnsupportedVersion { hash, actual }),
        };
        let reason = "its encoding is malformed or exceeds a size limit";
        let (slots, entry_count) = parsed.ok_or(TreeError::InvalidNode { hash, reason })?;
        let child_bytes: u64 = children.iter().flatten().map(|child| child.retained_bytes).sum();
        let retained_bytes = chunk.bytes().len() as u64 + child_bytes;
        let store_id = AtomicU64::new(0);
        Ok(Self { chunk, payload, level, entry_count, slots, children, retained_bytes, store_id })
    }

    /// Returns the value node for `value`.
    pub fn from_value(value: &[u8]) -> Result<Self> {
        let payload = [&[FORMAT_VERSION, VALUE_LEVEL], value].concat();
        Self::decode(Chunk::new(&[], &payload), Children::new())
    }

    /// Returns an equal node that keeps no other node alive.
    pub fn to_childless(self: &Arc<Self>) -> Arc<Self> {
        if self.children.is_empty() {
            return self.clone();
        }
        Arc::new(Self {
            chunk: self.chunk.clone(),
            payload: self.payload.clone(),
            slots: self.slots.clone(),
            children: Children::new(),
            retained_bytes: self.chunk.bytes().len() as u64,
            store_id: AtomicU64::new(0),
            ..**self
        })
    }

    pub fn chunk(&self) -> &Chunk {
        &self.chunk
    }

    pub fn hash(&self) -> ChunkHash {
        self.chunk.hash()
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn is_leaf(&self) -> bool {
        self.level == 0
    }

    /// The number of entries in this node.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// The number of leaf entries in this subtree.
    pub fn entry_count(&self) -> u64 {
        self.entry_count
    }

    pub fn children(&self) -> &[Option<Arc<Node>>] {
        &self.children
    }

    pub fn retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    pub fn get_store_id(&self) -> u64 {
        self.store_id.load(Ordering::Acquire)
    }

    pub fn set_store_id(&self, store_id: u64) {
        self.store_id.store(store_id, Ordering::Release);
    }

    #[inline]
    fn get_slot_key(&self, slot: &Slot) -> &[u8] {
        &self.payload[slot.key_start.into()..slot.key_end.into()]
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        self.get_slot_key(&self.slots[index])
    }

    pub fn get_last_key(&self) -> &[u8] {
        self.get_key(self.len() - 1)
    }

    /// Returns the value of a leaf entry, or `None` if it is out of line.
    #[inline]
    pub fn get_inline_value(&self, index: usize) -> Option<&[u8]> {
        let slot = self.slots[index];
        let is_inline =
            slot.end > slot.key_end || self.get_reference_range(index..index + 1).is_empty();
        is_inline.then(|| &self.payload[slot.key_end.into()..slot.end.into()])
    }

    /// Returns the contents of a value node.
    pub fn get_contents(&self) -> &[u8] {
        &self.payload[HEADER_LENGTH..]
    }

    /// Returns a shared handle to `slice`, which this node returned.
    pub fn share_slice(&self, slice: &[u8]) -> Bytes {
        self.payload.slice_ref(slice)
    }

    /// Loads the node into the processor's cache. These loads are independent and overlap, whereas
    /// each miss of a binary search waits for the previous one. See `journal/decisions/tree-node-format.md`.
    #[inline]
    pub fn prefetch(&self) {
        const CACHE_LINE_SIZE: usize = 64;
        let slots = self.slots.iter().step_by(CACHE_LINE_SIZE / size_of::<Slot>());
        let bytes = self.chunk.bytes().iter().step_by(CACHE_LINE_SIZE).copied();
        std::hint::black_box(
            slots.map(|slot| slot.end as u8).chain(bytes).fold(0, u8::wrapping_add),
        );
    }

    /// Returns the number of entries whose key is less than `key`.
    #[inline]
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        self.slots.partition_point(|slot| self.get_slot_key(slot) < key)
    }

    /// Returns the index of the entry with `key`, or else the index where it would be inserted.
    #[inline]
    pub fn find_key(&self, key: &[u8]) -> Result<usize, usize> {
        let index = self.find_lower_bound(key);
        if index < self.len() && self.get_key(index) == key { Ok(index) } else { Err(index) }
    }

    /// Returns the number of entries whose key is at most `key`.
    #[inline]
    pub fn find_upper_bound(&self, key: &[u8]) -> usize {
        self.slots.partition_point(|slot| self.get_slot_key(slot) <= key)
    }

    /// Returns the index of the child that holds `key`, or would hold it after an insert.
    #[inline]
    pub fn find_child(&self, key: &[u8]) -> usize {
        self.find_lower_bound(key).min(self.len() - 1)
    }

    /// Returns the payload offset and the reference index at which entry `index` starts.
    #[inline]
    fn get_start(&self, index: usize) -> (usize, usize) {
        match index.checked_sub(1).map(|previous| self.slots[previous]) {
            Some(slot) => (slot.end.into(), slot.reference_end.into()),
            None => (HEADER_LENGTH, 0),
        }
    }

    /// Returns the size of the first `count` entries, as the boundary rule measures it.
    #[inline]
    pub fn get_prefix_size(&self, count: usize) -> usize {
        let (offset, reference_count) = self.get_start(count);
        compute_size(offset, reference_count)
    }

    pub fn get_encoded_entries(&self, entries: Range<usize>) -> &[u8] {
        &self.payload[self.get_start(entries.start).0..self.get_start(entries.end).0]
    }

    #[inline]
    pub fn get_reference_range(&self, entries: Range<usize>) -> Range<usize> {
        self.get_start(entries.start).1..self.get_start(entries.end).1
    }

    pub fn get_references(&self, entries: Range<usize>) -> &[ChunkHash] {
        &self.chunk.references()[self.get_reference_range(entries)]
    }

    /// Returns the entry count of a child, or the length of an out-of-line value.
    #[inline]
    pub fn get_child_count(&self, index: usize) -> u64 {
        let mut offset = self.get_start(index).0;
        read_varint(&self.payload, &mut offset);
        let tag = read_varint(&self.payload, &mut offset).expect("decode checked every entry");
        if self.is_leaf() { tag >> 1 } else { tag }
    }

    /// Returns the link of an internal entry or of an out-of-line value.
    #[inline]
    pub fn get_link(&self, index: usize) -> Link {
        let reference_index = self.get_start(index).1;
        Link {
            hash: self.chunk.references()[reference_index],
            entry_count: self.get_child_count(index),
            node: self.children.get(reference_index).cloned().flatten(),
        }
    }

    /// Returns the level that the targets of this node's references must have.
    pub fn get_child_level(&self) -> u8 {
        self.level.checked_sub(1).unwrap_or(VALUE_LEVEL)
    }

    /// Returns whether two entries have equal keys, and equal values or subtrees.
    pub fn is_entry_equal(&self, index: usize, other: &Node, other_index: usize) -> bool {
        let (entry, other_entry) = (index..index + 1, other_index..other_index + 1);
        self.get_encoded_entries(entry.clone()) == other.get_encoded_entries(other_entry.clone())
            && self.get_references(entry) == other.get_references(other_entry)
    }

    /// Returns the number of consecutive entries from `index` on that equal those of `other` from
    /// `other_index` on. An entry starts with its lengths, so equal bytes divide into the same entries.
    pub fn count_equal_entries(&self, index: usize, other: &Node, other_index: usize) -> usize {
        let (offset, reference_index) = self.get_start(index);
        let (other_offset, other_reference_index) = other.get_start(other_index);
        let references = self.chunk.references()[reference_index..].iter();
        let references = references.zip(&other.chunk.references()[other_reference_index..]);
        let reference_end = reference_index + references.take_while(|it| it.0 == it.1).count();
        let slots = &self.slots[index..];
        let count = slots.partition_point(|slot| usize::from(slot.reference_end) <= reference_end);
        let bytes = self.get_encoded_entries(index..index + count);
        let end = offset + count_equal_bytes(bytes, &other.payload[other_offset..]);
        slots[..count].partition_point(|slot| usize::from(slot.end) <= end)
    }

    pub fn create_error(&self, reason: &'static str) -> TreeError {
        TreeError::InvalidNode { hash: self.hash(), reason }
    }
}

impl CacheItem for Node {
    fn get_hash(&self) -> ChunkHash {
        self.hash()
    }

    fn get_memory_size(&self) -> usize {
        size_of::<Self>() + self.chunk.bytes().len() + size_of_val(&*self.slots)
    }
}

/// Returns the length of the common prefix.
fn count_equal_bytes(left: &[u8], right: &[u8]) -> usize {
    const BLOCK_LENGTH: usize = 16;
    let blocks = left.as_chunks::<BLOCK_LENGTH>().0.iter().zip(right.as_chunks().0);
    let start = BLOCK_LENGTH * blocks.take_while(|it| it.0 == it.1).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|it| it.0 == it.1).count()
}

/// Returns the size of a node's entries, as the boundary rule measures it.
#[inline]
pub(crate) fn compute_size(payload_length: usize, reference_count: usize) -> usize {
    payload_length - HEADER_LENGTH + reference_count * HASH_LENGTH
}

/// Appends an entry to `payload`. `tag` is its second integer.
#[inline]
pub(crate) fn write_entry(payload: &mut Vec<u8>, key: &[u8], tag: u64, inline_value: &[u8]) {
    write_varint(payload, key.len() as u64);
    write_varint(payload, tag);
    payload.extend_from_slice(key);
    payload.extend_from_slice(inline_value);
}

/// Returns the tag of a leaf entry whose value has `value_length` bytes.
#[inline]
pub(crate) fn compute_leaf_tag(value_length: u64) -> u64 {
    value_length << 1 | u64::from(value_length > MAX_INLINE_VALUE_LENGTH as u64)
}

/// Returns an error if `key` or `value` exceeds its limit.
#[inline]
pub(crate) fn check_lengths(key: &[u8], value: &[u8]) -> Result<()> {
    if key.len() > MAX_KEY_LENGTH {
        return Err(TreeError::KeyTooLong { length: key.len() });
    }
    if value.len() > MAX_VALUE_LENGTH {
        return Err(TreeError::ValueTooLong { length: value.len() });
    }
    Ok(())
}

fn parse_value(chunk: &Chunk) -> Option<(Box<[Slot]>, u64)> {
    let length = chunk.payload().len() - HEADER_LENGTH;
    chunk.references().is_empty().then(|| (Box::default(), length as u64))
}

/// Returns the slots and the number of leaf entries in the subtree.
fn parse_entries(chunk: &Chunk, level: u8) -> Option<(Box<[Slot]>, u64)> {
    let payload = chunk.payload();
    let mut slots = Vec::with_capacity(128);
    let (mut offset, mut reference_count, mut entry_count) = (HEADER_LENGTH, 0, 0u64);
    while offset < payload.len() {
        // With the length limits below, this keeps every offset within 16 bits.
        if compute_size(offset, reference_count) >= FORCED_BOUNDARY_SIZE {
            return None;
        }
        let key_length = read_varint(payload, &mut offset)?;
        let tag = read_varint(payload, &mut offset)?;
        let is_tag_valid = match level {
            0 => tag >> 1 <= MAX_VALUE_LENGTH as u64 && tag == compute_leaf_tag(tag >> 1),
            _ => tag > 0,
        };
        if key_length > MAX_KEY_LENGTH as u64 || !is_tag_valid {
            return None;
        }
        let (key_start, key_end) = (offset, offset + key_length as usize);
        let has_reference = level > 0 || tag & 1 == 1;
        offset = if has_reference { key_end } else { key_end + (tag >> 1) as usize };
        reference_count += usize::from(has_reference);
        entry_count = entry_count.checked_add(if level > 0 { tag } else { 1 })?;
        slots.push(Slot {
            key_start: key_start as u16,
            key_end: key_end as u16,
            end: offset as u16,
            reference_end: reference_count as u16,
        });
    }
    let is_complete = offset == payload.len() && reference_count == chunk.references().len();
    is_complete.then(|| (slots.as_slice().into(), entry_count))
}
