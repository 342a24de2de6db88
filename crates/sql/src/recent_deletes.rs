//! Remembers the newest deletes of referenced rows, which an insert of their keys would hide.

use std::collections::{BTreeMap, VecDeque};

use anabranch_base::{compute_hash, encode};
use anabranch_table::{RowId, TableId};
use serde::{Deserialize, Serialize};

/// The number of deletes whose rows are known.
const MAX_DIGEST_COUNT: usize = 32;

/// The end of a sequence of deletes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentDeletes {
    /// The length of the whole sequence.
    delete_count: u64,
    /// The table groups and the digests of the rows of the newest deletes, oldest first.
    digests: VecDeque<(u8, [u8; 4])>,
    /// For each table group, the length of the sequence up to its last delete of an unknown row.
    unknown_end_indexes: BTreeMap<u8, u64>,
}

impl RecentDeletes {
    /// Returns whether no delete is recorded.
    pub fn is_empty(&self) -> bool {
        self.delete_count == 0
    }

    pub(crate) fn record_delete(&mut self, row: &RowId) {
        self.push_digest((compute_group(row.table), compute_digest(row)));
    }

    /// Records that any row of `table` may have been deleted.
    pub fn record_unknown_deletes(&mut self, table: TableId) {
        self.push_digest((compute_group(table), [0; 4]));
        self.mark_unknown(compute_group(table), self.delete_count);
    }

    /// Adds the deletes of `later`.
    pub fn append_deletes(&mut self, later: &Self) {
        for (&group, end_index) in &later.unknown_end_indexes {
            self.mark_unknown(group, self.delete_count + end_index);
        }
        later.digests.iter().for_each(|&digest| self.push_digest(digest));
        self.delete_count += later.delete_count - later.digests.len() as u64;
    }

    fn push_digest(&mut self, digest: (u8, [u8; 4])) {
        self.delete_count += 1;
        self.digests.push_back(digest);
        if self.digests.len() > MAX_DIGEST_COUNT
            && let Some((group, _)) = self.digests.pop_front()
        {
            self.mark_unknown(group, self.delete_count - MAX_DIGEST_COUNT as u64);
        }
    }

    fn mark_unknown(&mut self, group: u8, end_index: u64) {
        let current = self.unknown_end_indexes.entry(group).or_default();
        *current = end_index.max(*current);
    }

    /// Returns whether `row` may be among the deletes that were added since this value was `earlier`.
    pub fn may_contain_since(&self, earlier: &Self, row: &RowId) -> bool {
        let Some(count) = self.delete_count.checked_sub(earlier.delete_count) else { return true };
        let digest = (compute_group(row.table), compute_digest(row));
        self.unknown_end_indexes.get(&digest.0).is_some_and(|&it| it > earlier.delete_count)
            || self.digests.iter().rev().take(count as usize).any(|it| *it == digest)
    }
}

/// Tables share 256 groups, which bounds the size of [`RecentDeletes`].
fn compute_group(table: TableId) -> u8 {
    table.0 as u8
}

fn compute_digest(row: &RowId) -> [u8; 4] {
    let hash = compute_hash(&encode(row));
    std::array::from_fn(|index| hash[index])
}
