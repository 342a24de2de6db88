//! The remote's persistent timeline.
//!
//! New records collect in memory, in hashed layers of growing size, and reach a tree in
//! one batch for each checkpoint. Adding an entry therefore writes no tree node.

use std::sync::Arc;

use anabranch_base::{DecodeError, Record, decode};
use anabranch_tree::{Direction, Edit, LayeredTree, NodeStore, Tree, VisitTrees, persist_trees};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::layer::RecordBlock;
use super::partition::{IndexPartition, merge_partitions};
use super::{Layer, Lookup, RecordVisitor, Timeline, list_entry_records, scan_layers};
use crate::memory::MAX_UNPERSISTED_SIZE;
use crate::{Branch, Entry, Result};

/// Removing a record rewrites a leaf, and costs about as much as copying this many records.
const REMOVAL_COST: u64 = 16;
/// A layer with more records is not merged again, because every push would wait for that.
const MAX_MERGED_RECORD_COUNT: usize = 32_768;
/// A partition with this many records takes no more.
const FULL_PARTITION_RECORD_COUNT: u64 = 131_072;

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
    /// Oldest first. Together they hold exactly the records below the end position of the last.
    partitions: Arc<Vec<IndexPartition>>,
}

impl StoredWriteIndex {
    fn get_end_position(&self) -> u64 {
        self.partitions.last().map_or(0, |partition| partition.end_position)
    }

    /// Returns the position at which the partition with `index` starts.
    fn get_start_position(&self, index: usize) -> u64 {
        self.partitions[..index].last().map_or(0, |previous| previous.end_position)
    }
}

impl From<IndexPartition> for StoredWriteIndex {
    fn from(partition: IndexPartition) -> Self {
        Self { partitions: Arc::new(vec![partition]) }
    }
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

    /// Returns the memory of the records that [`WriteIndex::flush`] would add to a tree, in bytes.
    pub fn get_unflushed_size(&self) -> usize {
        self.layers.iter().map(|layer| layer.get_size()).sum()
    }

    /// Returns whether an entry has been added that the stored part lacks.
    pub fn has_unflushed_entries(&self) -> bool {
        !self.layers.is_empty()
    }

    /// Returns the whole index as trees, which the caller persists. Some nodes are already written.
    pub fn flush(&self, nodes: &NodeStore) -> Result<StoredWriteIndex> {
        self.flush_with_partition_size(nodes, FULL_PARTITION_RECORD_COUNT)
    }

    /// Like [`WriteIndex::flush`], where a partition with `full_record_count` records takes no more.
    pub fn flush_with_partition_size(
        &self,
        nodes: &NodeStore,
        full_record_count: u64,
    ) -> Result<StoredWriteIndex> {
        let Some(newest) = self.layers.last() else { return Ok(self.stored.clone()) };
        let edits = list_insertions(self.layers.iter().flat_map(|layer| layer.list_records()));
        let mut partitions = self.stored.partitions.to_vec();
        let open = partitions.pop_if(|last| last.tree.len() < full_record_count);
        let tree = open.unwrap_or_default().tree.apply(nodes, &edits)?;
        partitions.push(IndexPartition { tree, end_position: newest.get_end_position() });
        merge_partitions(nodes, &mut partitions, full_record_count)?;
        debug_assert!(partitions.is_sorted_by_key(|partition| partition.end_position));
        Ok(StoredWriteIndex { partitions: partitions.into() })
    }

    /// Replaces the in-memory records that `flushed` holds. `flushed` must be the result of
    /// [`WriteIndex::flush`] on an index of this log or of a prefix of it.
    pub fn adopt_flushed(&mut self, flushed: &StoredWriteIndex) {
        let end_position = flushed.get_end_position();
        if end_position < self.stored.get_end_position() {
            return;
        }
        self.layers.retain(|layer| layer.get_end_position() > end_position);
        if let Some(oldest) = self.layers.first_mut() {
            *oldest = Arc::new(oldest.remove_below(end_position));
        }
        self.stored = flushed.clone();
    }

    /// Returns the part of the index that is in trees.
    pub fn get_stored(&self) -> &StoredWriteIndex {
        &self.stored
    }

    /// Returns the partitions that can have records at `positions`, oldest first.
    pub(super) fn list_partitions(&self, positions: std::ops::Range<u64>) -> &[IndexPartition] {
        let partitions = &self.stored.partitions;
        let start = partitions.partition_point(|it| it.end_position <= positions.start);
        let end = partitions.partition_point(|it| it.end_position < positions.end) + 1;
        partitions.get(start..end.min(partitions.len())).unwrap_or_default()
    }

    /// Returns the records that are only in memory, oldest first.
    pub(super) fn list_layers(&self) -> impl Iterator<Item = &Layer> {
        self.layers.iter().map(|layer| &**layer)
    }

    /// Like [`WriteIndex::flush`], but writes the trees without a sync and keeps none of their nodes.
    pub(crate) fn flush_to_store(&self, nodes: &NodeStore) -> Result<StoredWriteIndex> {
        let mut stored = self.flush(nodes)?;
        for partition in Arc::make_mut(&mut stored.partitions) {
            persist_trees(nodes, [&partition.tree])?;
            partition.tree = partition.tree.to_stored();
        }
        Ok(stored)
    }

    /// Derives the whole index of `branch` from its log, and writes it without a sync.
    pub fn rebuild(nodes: &NodeStore, branch: &Branch) -> Result<StoredWriteIndex> {
        let mut index = Self::default();
        for batch in branch.read_entry_batches(nodes, 1..=u64::MAX, Direction::Forward)? {
            batch?.iter().for_each(|entry| index.add_entry(entry));
            index = index.flush_to_store(nodes)?.into();
        }
        Ok(index.stored)
    }

    /// Returns the index of `branch` as it was at the entry with `index`.
    pub fn rewind(&self, nodes: &NodeStore, branch: &Branch, index: u64) -> Result<Self> {
        let stored = self.flush(nodes)?;
        let removed_count = branch.count_commits_after(nodes, index)?;
        let end_position = branch.end_position - removed_count;
        let kept_count = stored.partitions.partition_point(|it| it.end_position < end_position);
        let mut partitions = stored.partitions[..kept_count].to_vec();
        for (partition_index, partition) in stored.partitions.iter().enumerate().skip(kept_count) {
            let commit_count = partition.end_position - stored.get_start_position(partition_index);
            let tree = match removed_count * REMOVAL_COST > commit_count {
                true => partition.copy_records_below(nodes, end_position)?,
                false => remove_records_after(nodes, partition.tree.clone(), branch, index)?,
            };
            partitions.push(IndexPartition { tree, end_position });
            // At an equal position, the next partition can start with an entry without commits.
            if partition.end_position > end_position {
                break;
            }
        }
        Ok(StoredWriteIndex { partitions: partitions.into() }.into())
    }
}

/// Returns `tree` without the records of the entries of `branch` after `index`.
fn remove_records_after(
    nodes: &NodeStore,
    mut tree: Tree,
    branch: &Branch,
    index: u64,
) -> Result<Tree> {
    for batch in branch.read_entry_batches(nodes, index + 1..=u64::MAX, Direction::Backward)? {
        let mut records = RecordBlock::default();
        batch?.iter().for_each(|entry| list_entry_records(entry, &mut records));
        let mut edits = list_insertions(Layer::new(records, u64::MAX).list_records());
        edits.iter_mut().for_each(|edit| edit.value = None);
        tree = tree.apply(nodes, &edits)?;
        if tree.get_unpersisted_bytes() > MAX_UNPERSISTED_SIZE {
            persist_trees(nodes, [&tree])?;
            tree = tree.to_stored();
        }
    }
    Ok(tree)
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
        let (&Lookup { first_position, skipped, .. }, partitions) =
            (lookup, &self.stored.partitions);
        let first_index = partitions.partition_point(|it| it.end_position <= first_position);
        for (index, partition) in partitions.iter().enumerate().skip(first_index) {
            let position = first_position.max(self.stored.get_start_position(index));
            if skipped.find_range_end(position) < Some(partition.end_position) {
                partition.scan_records(nodes, lookup, visit)?;
            }
        }
        scan_layers(self.list_layers(), lookup, visit)
    }
}

/// Returns the sorted edits that insert `records`.
fn list_insertions(records: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<Edit> {
    let edits = records.map(|(key, value)| Edit::put(key, value));
    edits.sorted_unstable_by(|left, right| left.key.cmp(&right.key)).collect()
}

impl Record for StoredWriteIndex {
    const NAME: &'static str = "write index";
    const FORMAT_VERSION: u8 = 2;

    fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
        decode::<IndexPartition>(Self::NAME, body).map(Self::from)
    }
}

impl VisitTrees for StoredWriteIndex {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.partitions.iter().for_each(|partition| partition.visit_trees(visit));
    }
}
