//! The most recent changes, against which the leader checks the fence of a request.

use std::collections::VecDeque;

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_protocol::{Change, Fence};
use serde::{Deserialize, Serialize};

/// A fence that is older than this many changes is superseded, whatever their subjects.
const MAX_RECORD_COUNT: usize = 1024;

/// What a change concerns. Names are hashed, because those of a refused request can have any length.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Nodes,
    Tokens,
    /// One branch, or the database with all of its branches.
    Database {
        name: [u8; HASH_LENGTH],
        branch: Option<[u8; HASH_LENGTH]>,
    },
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum ChangeOutcome {
    /// The change continues outside this state, and a further attempt may repeat it.
    Started,
    Applied,
    Refused,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ChangeRecord {
    pub fence_id: [u8; 16],
    pub subject: Subject,
    pub outcome: ChangeOutcome,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChangeLog {
    total_count: u64,
    /// Oldest first.
    recent: VecDeque<ChangeRecord>,
}

impl Subject {
    pub fn from_change(change: &Change) -> Self {
        let hash = |name: &String| compute_hash(&encode(name));
        match change {
            Change::StartUpgrade { path, .. }
            | Change::CancelUpgrade { path }
            | Change::RetireVersion { path, .. }
            | Change::CreateBranch { path, .. }
            | Change::RecoverBranch { path, .. }
            | Change::DeleteBranch { path } => {
                Self::Database { name: hash(&path.database), branch: Some(hash(&path.branch)) }
            }
            Change::CreateDatabase { database, .. }
            | Change::RecoverDatabase { database, .. }
            | Change::DeleteDatabase { database, .. }
            | Change::SetFrozen { database, .. }
            | Change::ForgetClones { database, .. }
            | Change::RestoreDatabase { database, .. } => {
                Self::Database { name: hash(database), branch: None }
            }
            Change::AddNode { .. } | Change::RemoveNode { .. } => Self::Nodes,
            Change::CreateToken { .. } | Change::RevokeToken { .. } => Self::Tokens,
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Database { name, branch: None }, Self::Database { name: other, .. })
            | (Self::Database { name, .. }, Self::Database { name: other, branch: None }) => {
                name == other
            }
            _ => self == other,
        }
    }
}

impl ChangeLog {
    pub fn get_total_count(&self) -> u64 {
        self.total_count
    }

    pub fn add_record(&mut self, record: ChangeRecord) {
        if self.recent.len() == MAX_RECORD_COUNT {
            self.recent.pop_front();
        }
        self.recent.push_back(record);
        self.total_count += 1;
    }

    /// Returns whether an attempt with `fence` has been applied.
    pub fn is_applied(&self, fence: &Fence) -> bool {
        (self.recent.iter())
            .any(|record| record.fence_id == fence.id && record.outcome == ChangeOutcome::Applied)
    }

    /// Returns whether an attempt with `fence` may change `subject`.
    pub fn is_current(&self, fence: &Fence, subject: &Subject) -> bool {
        let is_harmless = |record: &ChangeRecord| match record.fence_id == fence.id {
            true => record.outcome == ChangeOutcome::Started,
            false => record.outcome == ChangeOutcome::Refused || !record.subject.overlaps(subject),
        };
        self.total_count.checked_sub(fence.change_count).is_some_and(|later_count| {
            later_count <= self.recent.len() as u64
                && self.recent.iter().rev().take(later_count as usize).all(is_harmless)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_outside_the_recorded_changes_is_superseded() {
        let (mut log, fence) = (ChangeLog::default(), Fence::default());
        assert!(!log.is_current(&Fence { change_count: 1, ..fence }, &Subject::Nodes));
        let (subject, outcome) = (Subject::Tokens, ChangeOutcome::Applied);
        for _ in 0..=MAX_RECORD_COUNT {
            assert!(log.is_current(&fence, &Subject::Nodes));
            log.add_record(ChangeRecord { fence_id: [1; 16], subject, outcome });
        }
        assert!(!log.is_current(&fence, &Subject::Nodes));
    }
}
