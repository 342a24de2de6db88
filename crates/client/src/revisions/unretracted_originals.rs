//! Detects a prefix of a log that has a commit and its copy, but not the commit that retracts the original.
//!
//! `migrate abort` writes such a log: the copies, the originals, and then their retraction.

use std::collections::HashSet;

use anabranch_history::{Commit, CommitId};

use super::checkout::FoundCommit;
use crate::Result;

/// The commits in a prefix of a log that a later commit retracts because they were replaced.
#[derive(Default)]
pub(super) struct UnretractedOriginals {
    ids: HashSet<CommitId>,
}

impl UnretractedOriginals {
    /// Removes `commit` from the prefix. The commits of a log must be skipped newest first.
    pub fn skip_commit(&mut self, commit: &Commit) {
        self.ids.remove(&commit.id());
        let retracted = commit.replaced_commits.iter().filter(|it| it.writes_digest.is_none());
        self.ids.extend(retracted.map(|it| it.id));
    }

    /// Returns whether a copy of one of the originals precedes `end`, the last skipped commit.
    pub fn have_copy_before(&self, end: &FoundCommit) -> Result<bool> {
        if self.ids.is_empty() {
            return Ok(false);
        }
        let end_position = end.entry.first_position + end.offset as u64;
        // A copy is no ancestor of its original, so it follows the prefix of that one's ancestors.
        let (mut remaining_ids, mut first_position) = (self.ids.clone(), end_position);
        for entry in [Ok(end.entry.clone())].into_iter().chain(end.older_entries.fork()?) {
            let entry = entry?;
            for (_, accepted) in (entry.first_position..end_position).zip(&entry.commits) {
                let mut originals = accepted.commit.replaced_commits.iter();
                if originals.any(|it| it.writes_digest.is_some() && self.ids.contains(&it.id)) {
                    return Ok(true);
                }
                if remaining_ids.remove(&accepted.commit.id()) {
                    first_position = first_position.min(accepted.ancestors.get_prefix());
                }
            }
            if remaining_ids.is_empty() && entry.first_position <= first_position {
                break;
            }
        }
        Ok(false)
    }
}
