//! IDs for the states of a branch that no commit names.
//!
//! A commit names its author's state. A branch can also have concurrent commits and later migrations.
//! The ID of such a state describes it, so that any clone with those commits can rebuild it:
//!
//! | Bytes | Content |
//! |---|---|
//! | 0..8 | The start of the ID of the newest listed commit, inverted so that it is no prefix of that ID |
//! | 8..12 | The schema version, big-endian |
//! | 12 | The number of parents, which are the log entry and the commits without a descendant |
//! | 13..16 | A digest of the parents' whole IDs and of the migration chain |
//! | 16..32 | An equally long start of each parent's ID |

use anabranch_base::{HASH_LENGTH, Hasher};
use anabranch_history::{Branch, CommitId, EntryReference, Parent};
use anabranch_table::{ChainHash, SchemaVersion};

use crate::storage::BranchState;

const COMMIT_PREFIX_LENGTH: usize = 8;
const PARENT_COUNT_OFFSET: usize = 12;
const PARENTS_OFFSET: usize = 16;

/// A shorter abbreviation, in hexadecimal digits, would too often match the prefix of a commit ID.
const MIN_ABBREVIATION_LENGTH: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct StateId(pub CommitId);

impl StateId {
    /// Returns the ID of `branch`, whose newest listed commit is `newest_commit`.
    pub fn from_branch(branch: &Branch, state: &BranchState, newest_commit: CommitId) -> Self {
        let mut parents = Vec::from_iter(state.list_parents().iter().map(Parent::get_id));
        // Every log has the empty start.
        parents.retain(|id| *id != EntryReference::default().id);
        Self::new(newest_commit, branch.get_version(), branch.get_chain_hash(), &parents)
    }

    pub fn new(
        newest_commit: CommitId,
        version: SchemaVersion,
        chain_hash: ChainHash,
        parents: &[CommitId],
    ) -> Self {
        let mut hasher = Hasher::with_domain("state");
        hasher.update(&chain_hash.0);
        parents.iter().for_each(|id| _ = hasher.update(&id.0));
        let mut bytes = invert_id(newest_commit).0[..COMMIT_PREFIX_LENGTH].to_vec();
        bytes.extend(version.0.to_be_bytes());
        bytes.push(u8::try_from(parents.len()).unwrap_or(u8::MAX));
        bytes.extend(&hasher.finalize()[..PARENTS_OFFSET - bytes.len()]);
        bytes.extend(parents.iter().flat_map(|id| &id.0[..get_prefix_length(parents.len())]));
        Self(CommitId(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))))
    }

    /// Returns the digits that the newest commit's ID starts with, if `digits` start a state ID.
    pub fn get_commit_prefix(digits: &str) -> Option<String> {
        let invert_digit = |digit: char| char::from_digit(15 - digit.to_digit(16)?, 16);
        let prefix = digits.chars().take(2 * COMMIT_PREFIX_LENGTH).map(invert_digit);
        prefix.collect::<Option<_>>().filter(|_| digits.len() >= MIN_ABBREVIATION_LENGTH)
    }

    pub fn get_version(&self) -> SchemaVersion {
        let bytes = std::array::from_fn(|index| self.0.0[COMMIT_PREFIX_LENGTH + index]);
        SchemaVersion(u32::from_be_bytes(bytes))
    }

    /// Returns the start of the ID of each parent.
    pub fn list_parent_prefixes(&self) -> Vec<&[u8]> {
        let count = usize::from(self.0.0[PARENT_COUNT_OFFSET]);
        let length = get_prefix_length(count);
        (0..count).map(|index| &self.0.0[PARENTS_OFFSET + index * length..][..length]).collect()
    }
}

fn invert_id(id: CommitId) -> CommitId {
    CommitId(id.0.map(|byte| !byte))
}

fn get_prefix_length(parent_count: usize) -> usize {
    (HASH_LENGTH - PARENTS_OFFSET) / parent_count.max(1)
}
