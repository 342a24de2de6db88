//! Renumbers the colliding inserts of a merge that offers no choice, such as that of a reset or an abort.

use std::collections::HashSet;

use super::{ResolveOptions, Side};
use crate::{
    Branch, Commit, CommitContent, CommitKind, History, MergeOutcome, MergeRequest, Parent, Result,
    RowWrite, TableWrites, Timeline, WriteKind,
};

const AUTHOR: &str = "anabranch";
const MESSAGE: &str = "Separate rows that have the same content key";

/// How a merge separates rows.
#[derive(Clone, Debug)]
pub struct SeparationOptions {
    /// The parents of a commit that descends from the whole branch.
    pub branch_parents: Vec<Parent>,
    /// The kind of the separating commits.
    pub kind: CommitKind,
}

impl SeparationOptions {
    /// Returns the options for merging a clone's own commits again.
    pub fn for_clone(branch_parents: Vec<Parent>) -> Self {
        Self { branch_parents, kind: CommitKind::Regular }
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
        let options = ResolveOptions {
            header: &header,
            incoming_side: Side::Ours,
            incoming_branch: None,
            is_unattended: true,
        };
        let resolved = self.resolve_conflicts(branch, timeline, request, &options, |_| None)?;
        Ok((resolved.outcome, Vec::from_iter(resolved.commit)))
    }
}
