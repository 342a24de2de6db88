//! The resolution of one stage so far, and the merge with it.
//!
//! Choices accumulate in a [`Resolution`]. Before a user's statements write rows, those choices are
//! sealed in a *part*, which is a stashed commit that descends from both sides. The writes follow in
//! further parts, and the stage's own commit descends from all of them.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_base::{HASH_LENGTH, compute_hash, encode};
use anabranch_history::resolve::{Resolution, Side, WriteReport};
use anabranch_history::{
    Assignment, Branch, Changeset, Commit, CommitContent, CommitKind, Conflict, History,
    LogTimeline, MergeOutcome, MergeRequest, Parent, WriteId,
};
use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::pending::find_tips;

/// The resolution of one stage so far.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Draft {
    /// The sealed choices and the writes of statements, oldest first.
    pub parts: Vec<Commit>,
    /// The choices since the last part.
    pub resolution: Resolution,
    /// Whether an insert has moved to another content key.
    pub has_renumbering: bool,
    /// The writes that `parts` decide on, each with whether it is kept.
    sealed_writes: BTreeMap<WriteId, bool>,
    /// The rows of the conflicts that a user or a policy has decided.
    decided_rows: BTreeSet<(SchemaVersion, RowId)>,
    /// The hash of each assignment that a choice has made.
    assignment_hashes: BTreeSet<[u8; HASH_LENGTH]>,
    /// The sides that a user or a policy has chosen, with `None` for statements.
    winners: Vec<Option<Side>>,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.resolution.is_empty()
    }

    /// Returns whether a user or a policy has contributed. Otherwise rows were only renumbered.
    pub fn has_choice(&self) -> bool {
        !self.winners.is_empty()
    }

    /// Returns whether a part has the writes of a user's statements.
    pub fn has_statements(&self) -> bool {
        self.winners.contains(&None)
    }

    /// Returns whether statements or the opposite of `winner` have decided a conflict.
    pub fn has_other_winner(&self, winner: Side) -> bool {
        self.winners.iter().any(|it| *it != Some(winner))
    }

    /// Records that a user or a policy has decided `conflicts`, for `winner` or else by statements.
    pub fn record_decisions<'a>(
        &mut self,
        conflicts: impl IntoIterator<Item = &'a Conflict>,
        winner: Option<Side>,
    ) {
        self.winners.extend((!self.winners.contains(&winner)).then_some(winner));
        for Conflict { version, rows, .. } in conflicts {
            self.decided_rows.extend(rows.iter().map(|row| (*version, row.clone())));
        }
    }

    /// Returns whether a decided conflict has named one of the rows of `conflict`.
    pub fn is_decided(&self, Conflict { version, rows, .. }: &Conflict) -> bool {
        rows.iter().any(|row| self.decided_rows.contains(&(*version, row.clone())))
    }

    /// Records that a choice makes `assignment` at `version`, and returns whether none has made it before.
    pub fn record_assignment(&mut self, version: SchemaVersion, assignment: &Assignment) -> bool {
        self.assignment_hashes.insert(compute_hash(&encode(&(version, assignment))))
    }

    /// Seals the choices so far, and adds a part with the writes of `changeset`.
    pub fn add_writes(&mut self, merge: &DraftMerge, changeset: Changeset) -> Result<()> {
        let header = CommitContent {
            kind: CommitKind::Stashed,
            message: String::new(),
            ..merge.header.clone()
        };
        if !self.resolution.is_empty() {
            self.sealed_writes = self.index_decided_writes();
            let content = std::mem::take(&mut self.resolution).to_commit_content(header.clone());
            self.parts.push(merge.create_commit(&self.parts, content)?);
        }
        let content = CommitContent { changesets: vec![changeset], ..header };
        self.parts.push(merge.create_commit(&self.parts, content)?);
        Ok(())
    }

    /// Records that the writes of a part have superseded `writes`, which therefore count as discarded.
    pub fn record_superseded_writes(&mut self, writes: Vec<WriteId>) {
        self.sealed_writes.extend(writes.into_iter().map(|write| (write, false)));
    }

    /// Returns the writes that the choices discard and keep, and the losses that they accept.
    pub fn create_report(&self) -> WriteReport {
        let sealed = self.parts.iter().flat_map(|part| part.accepted_consequences.iter().cloned());
        let losses =
            BTreeSet::from_iter(sealed.chain(self.resolution.create_report().accepted_losses));
        let mut report =
            WriteReport { accepted_losses: Vec::from_iter(losses), ..Default::default() };
        let writes = self.index_decided_writes().into_iter();
        for (write, is_kept) in
            writes.sorted_by(|(left, _), (right, _)| left.target.cmp(&right.target))
        {
            if is_kept { &mut report.kept } else { &mut report.discarded }.push(write);
        }
        report
    }

    fn index_decided_writes(&self) -> BTreeMap<WriteId, bool> {
        let WriteReport { discarded, kept, .. } = self.resolution.create_report();
        let mut writes = self.sealed_writes.clone();
        writes.extend(discarded.into_iter().map(|write| (write, false)));
        writes.extend(kept.into_iter().map(|write| (write, true)));
        writes
    }
}

/// The inputs of the merge of one stage, apart from its [`Draft`].
#[derive(Clone, Copy)]
pub(super) struct DraftMerge<'a> {
    pub history: &'a History,
    /// The current branch, which has every schema of the merge.
    pub head: &'a Branch,
    /// The branch that is merged into.
    pub start: &'a Branch,
    /// The parents of a commit that descends from all of `start`.
    pub start_parents: &'a [Parent],
    /// The timeline of `start`.
    pub timeline: &'a LogTimeline,
    /// The commits that `start` lacks, and the options of their merge.
    pub request: MergeRequest<'a>,
    /// The kind, the signature and the message of the stage's own commit.
    pub header: &'a CommitContent,
}

impl DraftMerge<'_> {
    /// Returns the commit with `content` that descends from both sides and from `parts`.
    pub fn create_commit(&self, parts: &[Commit], mut content: CommitContent) -> Result<Commit> {
        self.history.compact_amendments(self.head, &mut content.amendments)?;
        // A resolution below the clone's unpublished migrations must be pushable before them.
        let written = content.list_affected_changesets().map(|changeset| changeset.version);
        let required = self.request.commits.iter().chain(parts).map(Commit::get_required_version);
        let schema_version = required.chain(written).fold(self.start.get_version(), Ord::max);
        let mut parents = [self.start_parents, &find_tips(self.request.commits)].concat();
        // A commit shows and delivers only the stashed commits that it names itself.
        parents.extend(parts.iter().map(Commit::to_parent));
        let chain_hash = self.head.get_version_info(schema_version).unwrap_or_default().chain_hash;
        Ok(Commit::new(CommitContent { parents, schema_version, chain_hash, ..content }))
    }

    /// Returns the stage's own commit for `draft`.
    pub fn create_own_commit(&self, draft: &Draft) -> Result<Commit> {
        self.create_commit(&draft.parts, draft.resolution.to_commit_content(self.header.clone()))
    }

    /// Merges `commits` into the start, and returns the merged rows with their conflicts.
    pub fn merge_commits(&self, commits: &[Commit]) -> Result<(Branch, Vec<Conflict>)> {
        let request = MergeRequest { commits, keeps_conflicted_rows: true, ..self.request };
        let (branch, conflicts) = match self.history.merge(self.start, self.timeline, request)? {
            MergeOutcome::Merged(merged) => (Some(merged.branch), Vec::new()),
            MergeOutcome::Unchanged => (None, Vec::new()),
            MergeOutcome::Conflicted(conflicted) => (conflicted.branch, conflicted.conflicts),
        };
        Ok((branch.unwrap_or_else(|| self.start.clone()), conflicts))
    }
}
