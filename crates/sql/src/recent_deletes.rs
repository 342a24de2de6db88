//! Remembers the newest deletes of referenced rows, which an insert of their keys would hide.

use std::collections::VecDeque;

use anabranch_base::{compute_hash, encode};
use anabranch_table::RowId;
use serde::{Deserialize, Serialize};

/// The number of deletes whose rows are known.
const MAX_DIGEST_COUNT: usize = 32;

/// The end of a sequence of deletes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentDeletes {
    /// The length of the whole sequence.
    delete_count: u64,
    /// Identifies the rows of the newest deletes, oldest first.
    digests: VecDeque<[u8; 4]>,
}

impl RecentDeletes {
    /// Returns whether no delete is recorded.
    pub fn is_empty(&self) -> bool {
        self.delete_count == 0
    }

    pub(crate) fn record_delete(&mut self, row: &RowId) {
        self.delete_count += 1;
        self.push_digest(compute_digest(row));
    }

    /// Adds the deletes of `later`.
    pub fn append_deletes(&mut self, later: &Self) {
        self.delete_count += later.delete_count;
        later.digests.iter().for_each(|&digest| self.push_digest(digest));
    }

    fn push_digest(&mut self, digest: [u8; 4]) {
        if self.digests.len() == MAX_DIGEST_COUNT {
            self.digests.pop_front();
        }
        self.digests.push_back(digest);
    }

    /// Returns whether `row` may be among the deletes that were added since this value was `earlier`.
    pub fn may_contain_since(&self, earlier: &Self, row: &RowId) -> bool {
        match self.delete_count.checked_sub(earlier.delete_count) {
            Some(count) if count <= self.digests.len() as u64 => {
                let digest = compute_digest(row);
                self.digests.iter().rev().take(count as usize).any(|it| *it == digest)
            }
            _ => true,
        }
    }
}

fn compute_digest(row: &RowId) -> [u8; 4] {
    let hash = compute_hash(&encode(row));
    std::array::from_fn(|index| hash[index])
}
