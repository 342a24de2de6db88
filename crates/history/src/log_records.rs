//! The layout of encoded entries in a branch's log tree.
//!
//! An entry can have any size, since a clone merges its whole backlog as one entry, while a tree's
//! values are limited. A long record is therefore split into parts. The key of the first part is the
//! entry's index, and the keys of the others append a part number. The first part of a split record
//! is short, so that reading the entry's leading fields costs little.
//!
//! The keys of excerpts have a prefix that puts them after all entries.

use std::ops::{Bound, RangeInclusive};

use anabranch_base::{decode, encode};
use anabranch_tree::{Change, Direction, Edit, LayeredCursor, LayeredTree, NodeStore};
use bytes::Bytes;

use crate::timeline::Excerpt;
use crate::{HistoryError, Result};

const EXCERPT_PREFIX: &[u8] = &[0xff];
/// The keys of entries stay below [`EXCERPT_PREFIX`].
const MAX_INDEX: u64 = u64::MAX >> 1;
const MAX_UNSPLIT_LENGTH: usize = 256 << 10;
const FIRST_PART_LENGTH: usize = 128;
const MAX_PART_LENGTH: usize = 1 << 20;

/// Returns the key of the first part of the entry with `index`.
pub(crate) fn encode_first_key(index: u64) -> [u8; 8] {
    index.to_be_bytes()
}

pub(crate) fn encode_part_key(index: u64, part_number: u32) -> Vec<u8> {
    [&encode_first_key(index)[..], &part_number.to_be_bytes()].concat()
}

fn encode_excerpt_key(index: u64) -> Vec<u8> {
    [EXCERPT_PREFIX, &encode_first_key(index)].concat()
}

/// Returns the edit that stores the excerpt of the entry with `index`.
pub(crate) fn create_excerpt_insertion(index: u64, excerpt: &Excerpt) -> Edit {
    Edit::put(encode_excerpt_key(index), encode(excerpt))
}

/// Returns the last excerpt of an entry up to `last_index`, with the entry's index.
pub(crate) fn find_last_excerpt(
    nodes: &NodeStore,
    log: &LayeredTree,
    last_index: u64,
) -> Result<Option<(u64, Excerpt)>> {
    let mut excerpts = scan_excerpts(nodes, log, 0..=last_index, Direction::Backward);
    let Some((key, value)) = excerpts.next()? else { return Ok(None) };
    Ok(Some((decode_index(&key[EXCERPT_PREFIX.len()..])?, decode("entry excerpt", value)?)))
}

/// Returns the index of the entry that `key` belongs to.
pub(crate) fn decode_index(key: &[u8]) -> Result<u64> {
    let index = key.first_chunk().copied().map(u64::from_be_bytes);
    index.ok_or_else(|| HistoryError::Inconsistent(format!("the log has the invalid key {key:?}")))
}

/// Returns the sorted edits that store `record` as the entry with `index`.
pub(crate) fn list_insertions(index: u64, mut record: Bytes) -> Vec<Edit> {
    let length = if record.len() <= MAX_UNSPLIT_LENGTH { record.len() } else { FIRST_PART_LENGTH };
    let mut edits = vec![Edit::put(encode_first_key(index).to_vec(), record.split_to(length))];
    for (part_number, part) in (1..).zip(record.chunks(MAX_PART_LENGTH)) {
        edits.push(Edit::put(encode_part_key(index, part_number), record.slice_ref(part)));
    }
    edits
}

/// Returns `log` without the entries with the given indexes.
pub(crate) fn remove_records(
    nodes: &NodeStore,
    log: &LayeredTree,
    indexes: RangeInclusive<u64>,
) -> Result<LayeredTree> {
    let mut edits = Vec::new();
    for scan in [scan_parts, scan_excerpts] {
        let mut cursor = scan(nodes, log, indexes.clone(), Direction::Forward);
        while let Some(key) = cursor.next_key()? {
            edits.push(Change { edit: Edit::delete(Bytes::copy_from_slice(key)), existed: true });
        }
    }
    Ok(log.apply_changes(nodes, &edits)?)
}

/// Returns the records that `log` has of the entries with the given indexes, in `direction`, up to
/// the first that is longer than `max_length`.
pub(crate) fn read_records(
    nodes: &NodeStore,
    log: &LayeredTree,
    indexes: RangeInclusive<u64>,
    direction: Direction,
    max_length: usize,
) -> impl Iterator<Item = Result<Bytes>> + use<> {
    let mut parts = scan_parts(nodes, log, indexes, direction).into_entries().peekable();
    let mut read_record = move || {
        let Some((key, value)) = parts.next().transpose()? else { return Ok(None) };
        let index = encode_first_key(decode_index(&key)?);
        let (mut values, mut length) = (Vec::new(), value.len());
        // An unreadable part may belong to this record.
        while length <= max_length
            && let Some(part) =
                parts.next_if(|part| !part.as_ref().is_ok_and(|(key, _)| !key.starts_with(&index)))
        {
            let (_, part) = part?;
            length += part.len();
            values.push(part);
        }
        if length > max_length {
            return Ok(None);
        }
        if values.is_empty() {
            return Ok(Some(value));
        }
        values.insert(0, value);
        if direction == Direction::Backward {
            values.reverse();
        }
        Ok(Some(values.concat().into()))
    };
    std::iter::from_fn(move || read_record().transpose()).fuse()
}

fn scan_parts(
    nodes: &NodeStore,
    log: &LayeredTree,
    indexes: RangeInclusive<u64>,
    direction: Direction,
) -> LayeredCursor {
    let (first, last) = (
        encode_first_key(*indexes.start()),
        encode_part_key(MAX_INDEX.min(*indexes.end()), u32::MAX),
    );
    log.range(nodes, Bound::Included(&first[..]), Bound::Included(&last[..]), direction)
}

fn scan_excerpts(
    nodes: &NodeStore,
    log: &LayeredTree,
    indexes: RangeInclusive<u64>,
    direction: Direction,
) -> LayeredCursor {
    let (first, last) = (encode_excerpt_key(*indexes.start()), encode_excerpt_key(*indexes.end()));
    log.range(nodes, Bound::Included(&first[..]), Bound::Included(&last[..]), direction)
}
