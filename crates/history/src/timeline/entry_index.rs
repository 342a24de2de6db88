//! A stored index from the subjects of timeline records to the recent entries that have them.
//!
//! A [`LogTimeline`] decodes every entry that the merged commits have not seen. The clones of a store all do
//! that for the same entries when they upgrade. With this index, each decodes only the entries with records
//! that it looks up. It is a cache: without it, or if it is unreadable, a lookup has the same result.
//! See `journal/decisions/skipping-a-version.md`.

use std::collections::HashMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use anabranch_base::{Record, compute_hash, decode, encode};
use anabranch_tree::{
    Change, DeltaScope, Direction, Edit, LayeredTree, NodeStore, VisitTrees, map_batch,
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    Layer, LogTimeline, Lookup, RecordBlock, RecordVisitor, Timeline, list_entry_records,
    scan_layers,
};
use crate::log_records::{decode_index, read_records};
use crate::memory::list_batches;
use crate::{Branch, Entry, EntryReference, HistoryError, Result};

/// A new index ends with the batch of entries at which it has this many keys, or has read this many bytes.
const MAX_KEY_COUNT: u64 = 1 << 20;
const MAX_ENTRY_LENGTH: u64 = 256 << 20;
/// The number of keys that are inserted together.
const BATCH_KEY_COUNT: usize = 1 << 16;
/// From this many entries on, they are decoded by several threads.
const PARALLEL_DECODING_COUNT: usize = 64;
const HASH_PREFIX_LENGTH: usize = 8;

/// Another release may derive other records from an entry.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The hash of a subject, followed by the big-endian index of an entry.
type IndexKey = [u8; HASH_PREFIX_LENGTH + 8];

fn encode_key(subject: &[u8], entry_index: u64) -> IndexKey {
    let mut key = IndexKey::default();
    key[..HASH_PREFIX_LENGTH].copy_from_slice(&compute_hash(subject)[..HASH_PREFIX_LENGTH]);
    key[HASH_PREFIX_LENGTH..].copy_from_slice(&entry_index.to_be_bytes());
    key
}

/// The index of the entries after `start` and up to `end`. Each bound has the position after its entry.
#[derive(Clone, Serialize, Deserialize)]
pub struct EntryIndex {
    release: String,
    start: (EntryReference, u64),
    end: (EntryReference, u64),
    /// The encoded length of those entries.
    entry_length: u64,
    /// The end position of the entry of each [`IndexKey`].
    tree: LayeredTree,
}

impl EntryIndex {
    /// Returns an index of the last entries that `branch` holds. It extends `earlier`, unless that belongs
    /// to another log, is far behind, or has twice the size of a new index.
    pub fn build(nodes: &NodeStore, branch: &Branch, earlier: Option<&Self>) -> Result<Self> {
        let earlier = earlier.filter(|it| {
            it.tree.len() < 2 * MAX_KEY_COUNT
                && it.entry_length < 2 * MAX_ENTRY_LENGTH
                && it.is_usable(nodes, branch)
        });
        let end = (branch.tip, branch.end_position);
        let (mut start, mut entry_length, mut keys) = (end, 0, Vec::new());
        let indexes = earlier.map_or(0, |it| it.end.0.index) + 1..=branch.tip.index;
        let log = read_records(nodes, &branch.log, indexes, Direction::Backward, usize::MAX);
        for batch in list_batches(log, Bytes::len) {
            let batch = batch?;
            let lists: Result<Vec<_>> =
                map_batch(&batch, batch.len(), PARALLEL_DECODING_COUNT, |it| list_keys(it));
            keys.extend(lists?.into_iter().flatten());
            for encoded in &batch {
                let previous = Entry::decode_start(encoded)?;
                if previous.0.index + 1 != start.0.index {
                    return Err(HistoryError::EntryNotHeld(start.0.index));
                }
                (start, entry_length) = (previous, entry_length + encoded.len() as u64);
            }
            if keys.len() as u64 >= MAX_KEY_COUNT || entry_length >= MAX_ENTRY_LENGTH {
                break;
            }
        }
        keys.sort_unstable();
        keys.dedup();
        let (mut tree, mut nodes) = (LayeredTree::default(), nodes.clone());
        if let Some(earlier) = earlier.filter(|it| it.end == start) {
            // The keys are scattered, so each would otherwise rewrite a leaf.
            (tree, nodes) = (earlier.tree.clone(), nodes.with_deferred_edits(DeltaScope::Shared));
            (start, entry_length) = (earlier.start, earlier.entry_length + entry_length);
        }
        for batch in keys.chunks(BATCH_KEY_COUNT) {
            let create_change = |(key, end_position): &(IndexKey, u64)| Change {
                edit: Edit::put(key.to_vec(), encode(end_position)),
                existed: false,
            };
            tree = tree.apply_changes(&nodes, &Vec::from_iter(batch.iter().map(create_change)))?;
        }
        Ok(Self { release: RELEASE.to_owned(), start, end, entry_length, tree })
    }

    /// Returns the last indexed entry.
    pub fn get_last_entry(&self) -> EntryReference {
        self.end.0
    }

    fn is_usable(&self, nodes: &NodeStore, branch: &Branch) -> bool {
        self.release == RELEASE && branch.contains_entry(nodes, &self.end.0).unwrap_or(false)
    }

    /// Returns the indexes of the entries that may have records which `lookup` selects, in order.
    fn list_entry_indexes(&self, nodes: &NodeStore, lookup: &Lookup) -> Result<Vec<u64>> {
        let (first, last) = (encode_key(lookup.subject, 0), encode_key(lookup.subject, u64::MAX));
        let (first, last) = (Bound::Included(&first[..]), Bound::Included(&last[..]));
        let (mut cursor, mut indexes) =
            (self.tree.range(nodes, first, last, Direction::Backward), Vec::new());
        while let Some((key, value)) = cursor.next()?
            && decode::<u64>(Self::NAME, value)? > lookup.first_position
        {
            indexes.push(decode_index(key.get(HASH_PREFIX_LENGTH..).unwrap_or_default())?);
        }
        indexes.reverse();
        Ok(indexes)
    }
}

/// Returns the keys of the `encoded` entry, each with its value.
fn list_keys(encoded: &[u8]) -> Result<Vec<(IndexKey, u64)>> {
    let (entry, mut records) = (Entry::from_record(encoded)?, RecordBlock::default());
    list_entry_records(&entry, &mut records);
    let create_pair = |subject| (encode_key(subject, entry.get_index()), entry.get_end_position());
    Ok(records.list_subjects().map(create_pair).collect())
}

impl Record for EntryIndex {
    const NAME: &'static str = "entry index";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for EntryIndex {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.tree.visit_trees(visit);
    }
}

/// Answers the part of a lookup that precedes the end of an [`EntryIndex`]. One value serves one branch.
pub(super) struct IndexReader {
    index: EntryIndex,
    /// The timeline of the entries before the index.
    older: LogTimeline,
    /// The records of the entries without commits that directly follow the index. Their position is in it.
    /// `None` if the index does not belong to the branch.
    trailing_records: OnceLock<Option<Layer>>,
    /// The records of each subject that has any.
    subjects: Mutex<HashMap<Vec<u8>, SubjectRecords>>,
    /// The bytes of entries that lookups have decoded.
    decoded_length: AtomicU64,
}

/// A position, and all indexed records of one subject from there on.
type SubjectRecords = (u64, Arc<Layer>);

impl IndexReader {
    pub fn new(index: EntryIndex, older: LogTimeline) -> Self {
        let (trailing_records, subjects, decoded_length) = Default::default();
        Self { index, older, trailing_records, subjects, decoded_length }
    }

    pub fn count_records(&self) -> usize {
        let subjects = self.subjects.lock();
        self.older.count_records()
            + subjects.values().map(|(_, layer)| layer.get_record_count()).sum::<usize>()
    }

    /// Visits the records of `lookup` below some position, and returns that position.
    pub fn scan_start(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<u64> {
        let EntryIndex { start: (tip, start_position), end: (_, end_position), .. } = self.index;
        if lookup.first_position >= end_position {
            return Ok(lookup.first_position);
        }
        let read_trailing_records = || self.read_trailing_records(nodes, branch);
        let Some((trailing_records, records)) =
            (self.trailing_records.get_or_init(read_trailing_records).as_ref())
                .and_then(|it| Some((it, self.find_records(nodes, branch, lookup)?)))
        else {
            return Ok(lookup.first_position);
        };
        if lookup.first_position < start_position {
            // Not cached, because `branch` may have gained older entries since the previous lookup.
            let older_branch = Branch { tip, end_position: start_position, ..branch.clone() };
            self.older.scan(nodes, &older_branch, lookup, visit)?;
        }
        scan_layers([&*records], lookup, visit)?;
        scan_layers([trailing_records], lookup, visit).map(|()| end_position)
    }

    fn read_trailing_records(&self, nodes: &NodeStore, branch: &Branch) -> Option<Layer> {
        let (last, end_position) = self.index.end;
        if !self.index.is_usable(nodes, branch) {
            return None;
        }
        let mut records = RecordBlock::default();
        for index in last.index + 1..=branch.tip.index {
            if branch.find_entry_end(nodes, index).ok()??.1 > end_position {
                break;
            }
            let entry = branch.get_entry(nodes, index).ok()?;
            branch.require_trees(&entry).ok()?;
            list_entry_records(&entry, &mut records);
        }
        Some(Layer::new(records, end_position))
    }

    /// Returns the indexed records that `lookup` selects, and perhaps earlier ones. After `None` the caller
    /// decodes all entries, and so reports what is wrong with them. That is also cheaper once the lookups
    /// have decoded as much.
    fn find_records(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
    ) -> Option<Arc<Layer>> {
        if let Some((position, records)) = self.subjects.lock().get(lookup.subject)
            && *position <= lookup.first_position
        {
            return Some(Arc::clone(records));
        }
        if self.decoded_length.load(Ordering::Relaxed) >= self.index.entry_length {
            return None;
        }
        let indexes = self.index.list_entry_indexes(nodes, lookup).ok()?;
        let select_records = |&index: &u64| {
            let mut log =
                read_records(nodes, &branch.log, index..=index, Direction::Forward, usize::MAX);
            let (encoded, mut records) = (log.next()?.ok()?, RecordBlock::default());
            self.decoded_length.fetch_add(encoded.len() as u64, Ordering::Relaxed);
            let entry = Entry::from_record(&encoded).ok()?;
            branch.require_trees(&entry).ok()?;
            list_entry_records(&entry, &mut records);
            Some(records.select_subject(lookup.subject))
        };
        let blocks: Option<Vec<_>> =
            map_batch(&indexes, indexes.len(), PARALLEL_DECODING_COUNT, select_records);
        let records = Arc::new(Layer::new(RecordBlock::concatenate(blocks?), self.index.end.1));
        if !indexes.is_empty() {
            let cached = (lookup.first_position, Arc::clone(&records));
            self.subjects.lock().insert(lookup.subject.to_vec(), cached);
        }
        Some(records)
    }
}
