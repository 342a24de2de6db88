//! The trees of a write index, each with the records of one range of positions.
//!
//! Subjects are random, so adding a batch of records to a large tree rewrites a leaf for each. Only
//! the newest partition takes records, and it is small. Older ones are merged sequentially, at most
//! twice, so that a lookup far into the past reads few trees.

use std::ops::Bound;

use anabranch_tree::{Direction, LayeredTree, NodeStore, Tree, TreeBuilder, VisitTrees};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::layer::{decode_record_key, encode_record_key};
use super::{Lookup, RecordVisitor};
use crate::Result;

/// The sizes of merged partitions, as multiples of a full new one. A checkpoint waits for a merge, so
/// there is no larger size.
const MERGED_SIZE_FACTORS: [u64; 2] = [8, 64];

/// The records of consecutive entries. In format version 1, one partition is the whole index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexPartition {
    pub(super) tree: Tree,
    /// The position after the last of those entries.
    pub(super) end_position: u64,
}

impl IndexPartition {
    /// Visits the values that `lookup` selects, oldest first.
    pub(super) fn scan_records(
        &self,
        nodes: &NodeStore,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let &Lookup { subject, first_position, skipped } = lookup;
        let first = encode_record_key(subject, first_position);
        let last = encode_record_key(subject, u64::MAX);
        let (start, end) = (Bound::Included(&first[..]), Bound::Included(&last[..]));
        let mut cursor = self.tree.range(nodes, start, end, Direction::Forward);
        while let Some((key, value)) = cursor.next()? {
            let Some(position) = skipped.find_range_end(decode_record_key(key).1) else {
                visit(value)?;
                continue;
            };
            let next = encode_record_key(subject, position);
            cursor.seek(Bound::Included(&next), end, Direction::Forward);
        }
        Ok(())
    }

    /// Returns a tree of the records below `end_position`, written without a sync.
    pub(super) fn copy_records_below(&self, nodes: &NodeStore, end_position: u64) -> Result<Tree> {
        let (mut cursor, mut builder) = (self.tree.scan(nodes), TreeBuilder::new(nodes));
        while let Some((key, value)) = cursor.next()? {
            if decode_record_key(key).1 < end_position {
                builder.push(key, value)?;
            }
        }
        Ok(builder.finish()?)
    }
}

impl VisitTrees for IndexPartition {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.tree.visit_trees(visit);
    }
}

/// Merges the newest of `partitions` if together they have reached the next size. A new partition
/// is full at `full_record_count`. The result is written without a sync.
pub(super) fn merge_partitions(
    nodes: &NodeStore,
    partitions: &mut Vec<IndexPartition>,
    full_record_count: u64,
) -> Result<()> {
    for record_count in MERGED_SIZE_FACTORS.map(|factor| factor.saturating_mul(full_record_count)) {
        let last_large = partitions.iter().rposition(|it| it.tree.len() >= record_count);
        let first_index = last_large.map_or(0, |index| index + 1);
        let inputs = &partitions[first_index..];
        if let Some(&IndexPartition { end_position, .. }) = inputs.last()
            && inputs.iter().map(|input| input.tree.len()).sum::<u64>() >= record_count
        {
            let tree = merge_trees(nodes, inputs)?;
            partitions.splice(first_index.., [IndexPartition { tree, end_position }]);
        }
    }
    Ok(())
}

fn merge_trees(nodes: &NodeStore, inputs: &[IndexPartition]) -> Result<Tree> {
    let scans = inputs.iter().map(|input| input.tree.scan(nodes).into_entries());
    // An error sorts first.
    let records = scans.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
    let mut builder = TreeBuilder::new(nodes);
    records.process_results(|records| {
        records
            .dedup_by(|left, right| left.0 == right.0)
            .try_for_each(|(key, value)| builder.push(&key, &value))
    })??;
    Ok(builder.finish()?)
}
