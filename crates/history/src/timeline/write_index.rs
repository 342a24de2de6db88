//! The remote's persistent timeline.
//!
//! New records collect in memory, in hashed layers of growing size, and reach the tree in
//! one batch for each checkpoint. Adding an entry therefore writes no tree node.

use std::ops::Bound;
use std::sync::Arc;

use anabranch_base::Record;
use anabranch_tree::{Direction, Edit, NodeStore, Tree, TreeBuilder, VisitTrees, persist_trees};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::layer::{RecordBlock, decode_record_key, encode_record_key};
use super::{Layer, Lookup, RecordVisitor, Timeline, list_entry_records, scan_layers};
use crate::memory::MAX_UNPERSISTED_SIZE;
use crate::{Branch, Entry, Result};

/// Removing a record rewrites a leaf, and costs about as much as copying this many records.
const REMOVAL_COST: u64 = 16;
/// A layer with more records is not merged again, because every push would wait for that.
const MAX_MERGED_RECORD_COUNT: usize = 32_768;

/// An index of every entry of one branch. Cloning is cheap, and clones are independent.
#[derive(Clone, Default)]
pub struct WriteIndex {
    stored: StoredWriteIndex,
    /// Oldest and largest first.
    layers: Vec<Arc<Layer>>,
}

/// The persistent form of a [`WriteIndex`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredWriteIndex {
    tree: Tree,
    /// The tree holds exactly the records below this position.
    end_position: u64,
}

impl From<StoredWriteIndex> for WriteIndex {
    fn from(stored: StoredWriteIndex) -> Self {
        Self { stored, layers: Vec::new() }
    }
}

impl WriteIndex {
    /// Adds the records of the branch's next entry.
    pub fn add_entry(&mut self, entry: &Entry) {
        let mut records = RecordBlock::default();
        list_entry_records(entry, &mut records);
        self.add_layer(Layer::new(records, entry.get_end_position()));
    }

    /// Adds `layer`, which holds the records of the branch's next entry.
    pub(crate) fn add_layer(&mut self, mut layer: Layer) {
        while let Some(older) = self.layers.pop_if(|older| {
            older.get_record_count() <= MAX_MERGED_RECORD_COUNT.min(2 * layer.get_record_count())
        }) {
            layer = older.merge(&layer);
        }
        self.layers.push(Arc::new(layer));
    }

    /// Returns the memory of the records that [`WriteIndex::flush`] would add to the tree, in bytes.
    pub fn get_unflushed_size(&self) -> usize {
        self.layers.iter().map(|layer| layer.get_size()).sum()
    }

    /// Returns the whole index as a tree, which the caller persists.
    pub fn flush(&self, nodes: &NodeStore) -> Result<StoredWriteIndex> {
        let Some(newest) = self.layers.last() else { return Ok(self.stored.clone()) };
        let edits = list_insertions(self.layers.iter().flat_map(|layer| layer.list_records()));
        let tree = self.stored.tree.apply(nodes, &edits)?;
        Ok(StoredWriteIndex { tree, end_position: newest.get_end_position() })
    }

    /// Replaces the in-memory records that `flushed` holds. `flushed` must be the result of
    /// [`WriteIndex::flush`] on an index of this log or of a prefix of it.
    pub fn adopt_flushed(&mut self, flushed: &StoredWriteIndex) {
        if flushed.end_position < self.stored.end_position {
            return;
        }
        self.layers.retain(|layer| layer.get_end_position() > flushed.end_position);
        if let Some(oldest) = self.layers.first_mut() {
            *oldest = Arc::new(oldest.remove_below(flushed.end_position));
        }
        self.stored = flushed.clone();
    }

    /// Returns the part of the index that is a tree.
    pub fn get_stored(&self) -> &StoredWriteIndex {
        &self.stored
    }

    /// Derives the whole index of `branch` from its log, and writes it without a sync.
    pub fn rebuild(nodes: &NodeStore, branch: &Branch) -> Result<StoredWriteIndex> {
        let mut index = Self::default();
        for batch in branch.read_entry_batches(nodes, 1..=u64::MAX, Direction::Forward)? {
            batch?.iter().for_each(|entry| index.add_entry(entry));
            index = index.flush(nodes)?.into();
            persist_trees(nodes, [&index.stored.tree])?;
            index.stored.tree = index.stored.tree.to_stored();
        }
        Ok(index.stored)
    }

    /// Returns the index of `branch` as it was at the entry with `index`.
    pub fn rewind(&self, nodes: &NodeStore, branch: &Branch, index: u64) -> Result<Self> {
        let mut stored = self.flush(nodes)?;
        let removed_count = branch.count_commits_after(nodes, index)?;
        stored.end_position = branch.end_position - removed_count;
        if removed_count * REMOVAL_COST > branch.end_position {
            stored.tree = copy_records_below(nodes, &stored.tree, stored.end_position)?;
            return Ok(stored.into());
        }
        for batch in branch.read_entry_batches(nodes, index + 1..=u64::MAX, Direction::Backward)? {
            let mut records = RecordBlock::default();
            batch?.iter().for_each(|entry| list_entry_records(entry, &mut records));
            let mut edits = list_insertions(Layer::new(records, u64::MAX).list_records());
            edits.iter_mut().for_each(|edit| edit.value = None);
            stored.tree = stored.tree.apply(nodes, &edits)?;
            if stored.tree.get_unpersisted_bytes() > MAX_UNPERSISTED_SIZE {
                persist_trees(nodes, [&stored.tree])?;
                stored.tree = stored.tree.to_stored();
            }
        }
        Ok(stored.into())
    }
}

/// Returns a tree of the records of `tree` below `end_position`, written without a sync.
fn copy_records_below(nodes: &NodeStore, tree: &Tree, end_position: u64) -> Result<Tree> {
    let (mut cursor, mut builder) = (tree.scan(nodes), TreeBuilder::new(nodes));
    while let Some((key, value)) = cursor.next()? {
        if decode_record_key(key).1 < end_position {
            builder.push(key, value)?;
        }
    }
    Ok(builder.finish()?)
}

impl Timeline for WriteIndex {
    fn is_complete(&self) -> bool {
        true
    }

    fn scan(
        &self,
        nodes: &NodeStore,
        _branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let &Lookup { subject, first_position, skipped } = lookup;
        if first_position < self.stored.end_position {
            let first = encode_record_key(subject, first_position);
            let last = encode_record_key(subject, u64::MAX);
            let (start, end) = (Bound::Included(&first[..]), Bound::Included(&last[..]));
            let mut cursor = self.stored.tree.range(nodes, start, end, Direction::Forward);
            while let Some((key, value)) = cursor.next()? {
                let Some(position) = skipped.find_range_end(decode_record_key(key).1) else {
                    visit(value)?;
                    continue;
                };
                let next = encode_record_key(subject, position);
                cursor.seek(Bound::Included(&next), end, Direction::Forward);
            }
        }
        scan_layers(self.layers.iter().map(|layer| &**layer), lookup, visit)
    }
}

/// Returns the sorted edits that insert `records`.
fn list_insertions(records: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<Edit> {
    let edits = records.map(|(key, value)| Edit::put(key, value));
    edits.sorted_unstable_by(|left, right| left.key.cmp(&right.key)).collect()
}

impl Record for StoredWriteIndex {
    const NAME: &'static str = "write index";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for StoredWriteIndex {
    fn visit_trees(&self, visit: &mut dyn FnMut(&Tree)) {
        visit(&self.tree);
    }
}
