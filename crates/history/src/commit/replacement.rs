//! Commits that have the writes of others, which `reset` or `migrate abort` has removed.
//!
//! A copy of the clone can still push the originals. A log accepts both only with a retraction of the
//! original, so no write applies twice. Uncommitted changes are an original too, because each copy of
//! the clone can commit them.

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

impl ReplacedCommit {
    /// The digest of uncommitted changes, whose writes differ from one transaction to the next.
    const UNKNOWN_DIGEST: [u8; 16] = [0; 16];

    /// Returns the original that stands for the uncommitted changes with the random `id`.
    pub fn for_uncommitted_changes(id: CommitId) -> Self {
        Self { id, writes_digest: Some(Self::UNKNOWN_DIGEST) }
    }

    /// Returns whether this is a result of [`Self::for_uncommitted_changes`].
    pub fn is_uncommitted(&self) -> bool {
        self.writes_digest == Some(Self::UNKNOWN_DIGEST)
    }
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

    /// Returns what this commit is to each of its `replaced_commits`. Uncommitted changes also yield
    /// an exact original that only the commits with equal writes share.
    pub(crate) fn list_replacements(&self) -> BTreeMap<CommitId, Replacement> {
        let digest = (!self.replaced_commits.is_empty()).then(|| self.compute_writes_digest());
        let (uncommitted, commits): (Vec<&ReplacedCommit>, Vec<_>) =
            self.replaced_commits.iter().partition(|it| it.is_uncommitted());
        // The writes of a squash can equal those of one original if the others cancel out.
        let is_exact =
            commits.iter().filter_map(|it| it.writes_digest).all(|it| Some(it) == digest);
        let classify = |original: &ReplacedCommit| match original.writes_digest {
            None => Replacement::Retraction,
            Some(_) if is_exact && !original.is_uncommitted() => Replacement::Exact,
            Some(_) => Replacement::Different,
        };
        let exact = (uncommitted.iter())
            .map(|it| (CommitId(compute_hash(&encode(&(it.id, digest)))), Replacement::Exact));
        self.replaced_commits.iter().map(|it| (it.id, classify(it))).chain(exact).collect()
    }
}
