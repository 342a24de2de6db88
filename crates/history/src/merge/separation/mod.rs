//! Separates different rows that concurrent commits inserted under one content key.
//!
//! The merge itself fuses such rows, because its result depends only on the set of commits, and no
//! such function can leave the keys of acknowledged rows alone. So whoever merges first adds a
//! *separating commit*, which retracts one side's writes and inserts its row at a free ordinal.

use std::collections::HashSet;

use crate::resolve::{ResolveOptions, Side};
use crate::{
    Branch, Commit, CommitContent, CommitKind, History, MergeOutcome, MergeRequest, Parent, Result,
    RowWrite, TableWrites, Timeline, WriteKind,
};

/// The number of rows that one separating commit moves at most.
const MAX_MOVE_COUNT: usize = 1024;

const AUTHOR: &str = "anabranch";
const MESSAGE: &str = "Separate rows that have the same content key";

/// How a merge separates rows.
#[derive(Clone, Debug)]
pub struct SeparationOptions {
    /// The parents of a commit that descends from the whole branch.
    pub branch_parents: Vec<Parent>,
    /// The kind of the separating commits.
    pub kind: CommitKind,
    /// Whether an incoming row keeps its key. Otherwise the branch's row does.
    pub keeps_incoming_keys: bool,
    /// With more colliding keys than this, the merge reports them and separates nothing.
    pub max_collision_count: usize,
}

impl SeparationOptions {
    /// Returns the options for merging a clone's own commits again.
    pub fn for_clone(branch_parents: Vec<Parent>) -> Self {
        Self {
            branch_parents,
            kind: CommitKind::Regular,
            keeps_incoming_keys: false,
            max_collision_count: usize::MAX,
        }
    }

    /// Returns the options of the remote, which leaves a large separation to the pushing clone.
    /// So it does any separation for an expensive push, which would have to be merged twice.
    pub fn for_remote(branch: &Branch, is_expensive: bool) -> Self {
        Self {
            branch_parents: vec![Parent::Entry(branch.tip)],
            kind: CommitKind::Regular,
            keeps_incoming_keys: false,
            max_collision_count: if is_expensive { 0 } else { MAX_MOVE_COUNT },
        }
    }
}

impl Commit {
    /// Returns whether the commit moves a row to another content key.
    pub fn moves_rows(&self) -> bool {
        let mut tables = self.changesets.iter().flat_map(|changeset| &changeset.tables);
        let is_copy = |write: &RowWrite| matches!(write.kind, WriteKind::Copy(_));
        tables.any(|(_, writes)| matches!(writes, TableWrites::Rows(it) if it.iter().any(is_copy)))
    }
}

impl History {
    /// Like [`History::merge`], but adds the separating commits that [`MergeRequest::separation`]
    /// asks for, and returns them too. Equal requests add equal commits.
    pub fn merge_and_separate(
        &self,
        branch: &Branch,
        timeline: &dyn Timeline,
        request: MergeRequest,
    ) -> Result<(MergeOutcome, Vec<Commit>)> {
        let Some(options) = request.separation else {
            return Ok((self.merge(branch, timeline, request)?, Vec::new()));
        };
        let named = request.commits.iter().flat_map(|commit| &commit.parents).map(Parent::get_id);
        let named: HashSet<_> = named.collect();
        let tips = request.commits.iter().filter(|commit| !named.contains(&commit.id()));
        // A commit below the clone's unpublished migrations must be pushable before them.
        let mut versions = vec![(branch.get_version(), branch.get_chain_hash())];
        versions
            .extend(request.commits.iter().map(|it| (it.get_required_version(), it.chain_hash)));
        let (schema_version, chain_hash) =
            versions.into_iter().rev().max_by_key(|it| it.0).unwrap_or_default();
        let header = CommitContent {
            kind: options.kind,
            parents: options
                .branch_parents
                .iter()
                .copied()
                .chain(tips.map(Commit::to_parent))
                .collect(),
            schema_version,
            chain_hash,
            author: AUTHOR.to_owned(),
            time: request.commits.iter().map(|commit| commit.time).max().unwrap_or(0),
            message: MESSAGE.to_owned(),
            ..CommitContent::default()
        };
        let incoming_side = if options.keeps_incoming_keys { Side::Theirs } else { Side::Ours };
        let options = ResolveOptions {
            header: &header,
            incoming_side,
            incoming_branch: None,
            is_unattended: true,
        };
        let resolved = self.resolve_conflicts(branch, timeline, request, &options, |_| None)?;
        Ok((resolved.outcome, Vec::from_iter(resolved.commit)))
    }
}
