//! A merge that has stopped at conflicts, in memory and as the clone stores it.

use anabranch_base::{DecodeError, Record, decode};
use anabranch_history::{
    Branch, Commit, CommitId, Conflict, ConflictKind, ConflictedMerge, History, LogTimeline,
    MergeRequest, Resolution, ResolvingWrites, Upgrade, Version2Resolution,
};
use anabranch_store::ChunkHash;
use anabranch_table::{RowId, SchemaVersion};
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::stages::STAGE_COUNT;
use super::{ConflictReport, MergeSource, Side};
use crate::Result;
use crate::commit_factory::Signature;
use crate::storage::{BranchState, Workspace};

/// The conflicts of one stage, with the merge that found them. See [`ConflictedMerge`].
pub(super) struct Stop {
    pub stage: usize,
    pub conflicts: Vec<Conflict>,
    /// Whether only the remote has found `conflicts`.
    pub is_refusal: bool,
    /// Whether the merge has succeeded, and [`Resolution::check_result`] has found `conflicts`.
    pub is_side_effect: bool,
    pub start: Branch,
    pub timeline: LogTimeline,
    pub commits: Vec<Commit>,
    pub upgrades: Vec<Upgrade>,
    pub resolving_commit: Option<CommitId>,
    /// The content of that commit, if the merge has added to the resolution of the stage.
    pub extended_resolution: Option<Resolution>,
    pub separating_commits: Vec<CommitId>,
    /// The merged rows, with the values of `start` in conflicting cells.
    pub conflicted: Branch,
    pub incoming_side: Side,
    pub incoming_branch: Branch,
    pub has_unmerged_writes: bool,
    pub has_shared_commits: bool,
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

    pub fn to_merge<'a>(&'a self, history: &'a History) -> ConflictedMerge<'a> {
        let (commits, upgrades) = (&self.commits, &self.upgrades);
        ConflictedMerge {
            history,
            branch: &self.start,
            timeline: &self.timeline,
            request: MergeRequest { commits, upgrades, ..MergeRequest::default() },
            resolving_commit: self.resolving_commit,
            separating_commits: &self.separating_commits,
            merged: &self.conflicted,
            incoming_side: self.incoming_side,
            incoming_branch: Some(&self.incoming_branch),
            has_unmerged_writes: self.has_unmerged_writes,
            has_shared_commits: self.has_shared_commits,
        }
    }
}

/// The record of a merge that stopped.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoppedMerge {
    pub(super) source: MergeSource,
    pub(super) resolutions: [Resolution; STAGE_COUNT],
    /// Present once `resolutions` depend on it.
    pub(super) signature: Option<Signature>,
    /// The head and the working set that `resolutions` were made for.
    pub(super) resolved_objects: (ChunkHash, Option<ChunkHash>),
    pub reports: Vec<ConflictReport>,
}

impl StoppedMerge {
    /// Returns whether the merge is with the remote, and not with another branch.
    pub fn is_pull(&self) -> bool {
        matches!(self.source, MergeSource::Remote { .. })
    }
}

type Version1Conflict = (SchemaVersion, ConflictKind, Vec<RowId>, Vec<String>, String);

#[derive(Deserialize)]
enum Version1Source {
    Remote(ChunkHash, Vec<Version1Conflict>),
    Branch(String, Box<BranchState>),
}

impl Record for StoppedMerge {
    const NAME: &'static str = "stopped merge";
    const FORMAT_VERSION: u8 = 4;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        if version == 3 {
            return decode(Self::NAME, body);
        }
        if version == 2 {
            let (source, resolutions, signature, resolved_objects, reports) =
                decode(Self::NAME, body)?;
            let resolutions =
                <[Version2Resolution; STAGE_COUNT]>::map(resolutions, Resolution::from);
            return Ok(Self { source, resolutions, signature, resolved_objects, reports });
        }
        let (source, writes, resolved_objects, reports): (_, [ResolvingWrites; STAGE_COUNT], _, _) =
            decode(Self::NAME, body)?;
        let convert_conflict = |(version, kind, rows, columns, message)| Conflict {
            version,
            kind,
            rows,
            columns,
            message,
            consequences: Vec::new(),
            causes: Vec::new(),
        };
        let source = match source {
            Version1Source::Remote(mirror, refusals) => {
                let refusals = refusals.into_iter().map(convert_conflict).collect();
                MergeSource::Remote { mirror, refusals, checks_late_commits: true }
            }
            Version1Source::Branch(name, state) => MergeSource::Branch { name, state },
        };
        let resolutions = writes.map(Resolution::from);
        Ok(Self { source, resolutions, signature: None, resolved_objects, reports })
    }
}

impl VisitTrees for StoppedMerge {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

impl Workspace {
    pub(crate) fn read_stopped_merge(&self) -> Result<Option<StoppedMerge>> {
        let object = self.state.stopped_merge.as_ref().map(|(object, _)| object);
        Ok(object.map(|hash| self.stores.get_nodes().get_object(hash)).transpose()?)
    }
}
