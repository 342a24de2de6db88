//! Commits that have the writes of others, which `reset` or `migrate abort` has removed.
//!
//! A copy of the clone can still push the originals. A log accepts both only with a retraction of the
//! original, so no write applies twice.

use std::collections::BTreeMap;

use anabranch_base::{compute_hash, encode};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{CommitContent, CommitId};

/// A commit whose writes a later one has taken over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedCommit {
    /// The ID of the original.
    pub id: CommitId,
    /// The [`CommitContent::compute_writes_digest`] of a commit that has those writes and no others.
    /// `None` if the later commit instead retracts them.
    pub writes_digest: Option<[u8; 16]>,
}

/// What a commit is to an original that it names.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Replacement {
    /// It has exactly the original's writes.
    Exact,
    /// It has other writes too, or lacks some.
    Different,
    /// It retracts the original, so that only a replacement counts.
    Retraction,
}

impl CommitContent {
    /// Returns a digest of the changesets and the amendments.
    pub fn compute_writes_digest(&self) -> [u8; 16] {
        let hash = compute_hash(&encode(&(&self.changesets, &self.amendments)));
        std::array::from_fn(|index| hash[index])
    }

    /// Returns whether the commit has anything that could apply twice. Equal amendments count once.
    pub fn has_writes(&self) -> bool {
        !self.changesets.is_empty()
    }

    /// Returns this commit, whose amendments retract originals because they have been replaced, with
    /// a record of that. A log can then have both those originals and their replacements.
    pub fn record_retracted_originals(mut self) -> Self {
        let targets = self.amendments.iter().map(|amendment| amendment.target).unique();
        self.replaced_commits =
            targets.map(|id| ReplacedCommit { id, writes_digest: None }).collect();
        self
    }

    /// Returns what this commit is to each of its `replaced_commits`.
    pub(crate) fn list_replacements(&self) -> BTreeMap<CommitId, Replacement> {
        let digest = (!self.replaced_commits.is_empty()).then(|| self.compute_writes_digest());
        // The writes of a squash can equal those of one original if the others cancel out.
        let mut digests = self.replaced_commits.iter().filter_map(|it| it.writes_digest);
        let is_exact = digests.all(|it| Some(it) == digest);
        let classify = |original: &ReplacedCommit| match original.writes_digest {
            None => Replacement::Retraction,
            Some(_) if is_exact => Replacement::Exact,
            Some(_) => Replacement::Different,
        };
        self.replaced_commits.iter().map(|it| (it.id, classify(it))).collect()
    }
}
