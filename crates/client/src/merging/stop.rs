//! A merge that has stopped at conflicts, in memory and as the clone stores it.

use std::rc::Rc;

use anabranch_base::{DecodeError, Record};
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, Conflict, EntryReference, History, LogTimeline,
    MergeRequest, Parent, Upgrade,
};
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::draft::{Draft, DraftMerge};
use super::older_formats::decode_stopped_merge;
use super::stages::STAGE_COUNT;
use super::{ConflictReport, MergeSource, Side};
use crate::Result;
use crate::commit_factory::Signature;
use crate::storage::Workspace;

/// The conflicts of one stage, with the merge that found them. See [`ConflictedMerge`].
pub(super) struct Stop {
    pub stage: usize,
    pub conflicts: Vec<Conflict>,
    /// Whether only the remote has found `conflicts`.
    pub is_refusal: bool,
    pub start: Branch,
    pub start_parents: Vec<Parent>,
    pub timeline: Rc<LogTimeline>,
    /// The incoming commits, followed by the parts of the resolution and by the resolving commit.
    pub commits: Vec<Commit>,
    pub incoming_count: usize,
    pub part_ids: Vec<CommitId>,
    /// See [`DraftMerge::header`].
    pub header: CommitContent,
    pub checks_late_commits: bool,
    pub upgrades: Vec<Upgrade>,
    pub resolving_commit: Option<CommitId>,
    /// The merged rows, with the values of `start` in conflicting cells.
    pub conflicted: Branch,
    pub incoming_side: Side,
    pub incoming_branch: Branch,
}

impl Stop {
    /// Returns the version whose rows conflict.
    pub fn get_version(&self) -> SchemaVersion {
        self.conflicts[0].version
    }

    /// Returns whether `side` wins `conflict` by accepting that a migration drops or rekeys rows.
    pub fn accepts_consequences(&self, conflict: &Conflict, side: Side) -> bool {
        !conflict.consequences.is_empty() && side == self.incoming_side
    }

    /// Returns the commits that the start lacks, without those of the resolution.
    pub fn get_incoming_commits(&self) -> &[Commit] {
        &self.commits[..self.incoming_count]
    }

    fn create_request<'a>(&'a self, commits: &'a [Commit]) -> MergeRequest<'a> {
        let (upgrades, checks_late_commits) = (&self.upgrades, self.checks_late_commits);
        MergeRequest { commits, upgrades, checks_late_commits, ..MergeRequest::default() }
    }

    pub fn to_merge<'a>(&'a self, history: &'a History) -> ConflictedMerge<'a> {
        ConflictedMerge {
            history,
            branch: &self.start,
            timeline: &*self.timeline,
            request: self.create_request(&self.commits),
            resolving_commit: self.resolving_commit,
            parts: &self.part_ids,
            oldest_live_version: self.start.get_first_live_version(),
            merged: &self.conflicted,
            incoming_side: self.incoming_side,
            incoming_branch: Some(&self.incoming_branch),
            pulled_position: 0,
            allows_late_trials: true,
        }
    }

    pub fn to_draft_merge<'a>(&'a self, workspace: &'a Workspace) -> DraftMerge<'a> {
        DraftMerge {
            history: workspace.get_history(),
            head: workspace.get_head(),
            start: &self.start,
            start_parents: &self.start_parents,
            timeline: &self.timeline,
            request: self.create_request(self.get_incoming_commits()),
            header: &self.header,
        }
    }
}

/// The record of a merge that stopped.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoppedMerge {
    pub(super) source: MergeSource,
    pub(super) drafts: [Draft; STAGE_COUNT],
    /// Whether an earlier release had made choices, which `drafts` lack.
    #[serde(skip)]
    pub(super) has_discarded_choices: bool,
    /// False once renumbered inserts have blocked a choice. Their collisions then need a choice too.
    pub(super) renumbers_inserts: bool,
    /// The last entry of the head in `resolved_objects`.
    pub(super) head_tip: EntryReference,
    /// Present once `drafts` depend on it.
    pub(super) signature: Option<Signature>,
    /// The head and the working set that `drafts` were made for.
    pub(super) resolved_objects: (ChunkHash, Option<ChunkHash>),
    pub reports: Vec<ConflictReport>,
}

impl StoppedMerge {
    /// Returns whether the merge is with the remote, and not with another branch.
    pub fn is_pull(&self) -> bool {
        matches!(self.source, MergeSource::Remote { .. })
    }

    /// Returns the conflicts that the remote or a migration has found, unless the clone has other commits now.
    pub fn into_refusals(self, workspace: &Workspace) -> Vec<Conflict> {
        match self.source {
            MergeSource::Remote { refusals, .. }
                if self.head_tip == workspace.get_head().get_tip() =>
            {
                refusals
            }
            _ => Vec::new(),
        }
    }

    /// Returns whether this is a pull without choices whose clone has changed, so that its conflicts may be gone.
    pub fn is_outdated_pull(&self, workspace: &Workspace) -> bool {
        let objects = (workspace.state.branch.head, workspace.state.working_set);
        self.is_pull() && self.signature.is_none() && self.resolved_objects != objects
    }
}

impl Record for StoppedMerge {
    const NAME: &'static str = "stopped merge";
    const FORMAT_VERSION: u8 = 4;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        decode_stopped_merge(version, body)
    }
}

impl VisitTrees for StoppedMerge {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        let parts = self.drafts.iter().flat_map(|draft| &draft.parts);
        parts.flat_map(Commit::list_trees).for_each(|tree| visit(&tree.into()));
    }
}

impl Workspace {
    pub(crate) fn read_stopped_merge(&self) -> Result<Option<StoppedMerge>> {
        let object = self.state.stopped_merge.as_ref().map(|(object, _)| object);
        Ok(object.map(|hash| self.stores.get_nodes().get_object(hash)).transpose()?)
    }
}
