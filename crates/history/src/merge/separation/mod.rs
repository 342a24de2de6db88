//! Separates different rows that concurrent commits inserted under one content key.
//!
//! The merge itself fuses such rows, because its result depends only on the set of commits, and no
//! such function can leave the keys of acknowledged rows alone. So whoever merges first adds a
//! *separating commit*, which retracts one side's writes and inserts its row at a free ordinal.

mod collision;
mod copies;
mod planner;

use std::collections::{BTreeMap, HashSet};

use anabranch_table::{RowId, SchemaVersion};
use itertools::Itertools;

pub(super) use self::collision::Collisions;
pub(super) use self::planner::plan_moves;
use super::row::RowMerger;
use crate::resolve::{ResolveOptions, Side};
use crate::stamp::find_heads;
use crate::{
    Amendment, AmendmentKind, Branch, Changeset, Commit, CommitContent, CommitId, CommitKind,
    Entry, History, HistoryError, MergeOutcome, MergeRequest, Parent, Result, RowWrite,
    TableWrites, Timeline, WriteKind,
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

/// The target and the kind of an amendment, and one of the writes that it names.
type RowAmendment = ((CommitId, AmendmentKind), (RowId, RowWrite));

/// What a separating commit does to end one collision.
#[derive(Default)]
pub(super) struct RowMove {
    amendments: Vec<RowAmendment>,
    writes: Vec<(RowId, RowWrite)>,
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
        if self.uses_guard() {
            return self.merge_and_renumber(branch, timeline, request);
        }
        let (mut outcome, mut added) = (self.merge(branch, timeline, request)?, Vec::new());
        // A round either removes surplus copies or moves rows, and it covers one version.
        while let MergeOutcome::Conflicted(conflicted) = &mut outcome
            && !conflicted.separating_commits.is_empty()
        {
            let next = &conflicted.separating_commits[0];
            let is_repeated =
                |it: &Commit| it.amendments == next.amendments && it.changesets == next.changesets;
            if added.iter().any(is_repeated) {
                let message = format!("separating commit {:.12} has no effect", next.id());
                return Err(HistoryError::Inconsistent(message));
            }
            added.append(&mut conflicted.separating_commits);
            let commits = [request.commits, &added].concat();
            outcome =
                self.merge(branch, timeline, MergeRequest { commits: &commits, ..request })?;
        }
        Ok((outcome, added))
    }

    fn merge_and_renumber(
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

/// Returns the commits that make `moves` after the commits of `entry`.
pub(super) fn create_commits(
    rows: &RowMerger,
    entry: &Entry,
    options: &SeparationOptions,
    moves: Vec<RowMove>,
) -> Vec<Commit> {
    let (branch, merged, version) = (rows.reader.branch, rows.branch, rows.version);
    let stamped = entry.list_stamped_commits().collect_vec();
    let tips = find_heads(stamped.iter(), |(stamp, _)| stamp);
    let mut parents = options.branch_parents.clone();
    parents.extend(tips.iter().map(|(_, commit)| commit.to_parent()));
    // A commit below the clone's unpublished migrations must be pushable before them.
    let versions = stamped.iter().map(|(_, commit)| commit.get_required_version());
    let schema_version = versions.fold(branch.get_version().max(version), Ord::max);
    let header = CommitContent {
        kind: options.kind,
        schema_version,
        chain_hash: merged.get_version_info(schema_version).unwrap_or_default().chain_hash,
        author: AUTHOR.to_owned(),
        time: tips.iter().map(|(stamp, _)| stamp.time).max().unwrap_or(0),
        message: MESSAGE.to_owned(),
        ..CommitContent::default()
    };
    let create_commit = |moves: itertools::Chunk<'_, _>| {
        let (amendments, writes): (Vec<_>, Vec<_>) =
            moves.map(|it: RowMove| (it.amendments, it.writes)).unzip();
        let amendments = BTreeMap::from_iter(amendments.into_iter().flatten().into_group_map());
        let create_amendment = |((target, kind), writes)| Amendment {
            target,
            kind,
            writes: create_changeset(version, writes),
        };
        let changeset = create_changeset(version, writes.concat());
        let commit = Commit::new(CommitContent {
            parents: std::mem::take(&mut parents),
            changesets: Vec::from_iter(Some(changeset).filter(|it| !it.tables.is_empty())),
            amendments: amendments.into_iter().map(create_amendment).collect(),
            ..header.clone()
        });
        parents = [&options.branch_parents[..], &[commit.to_parent()]].concat();
        commit
    };
    moves.into_iter().chunks(MAX_MOVE_COUNT).into_iter().map(create_commit).collect()
}

fn create_changeset(version: SchemaVersion, writes: Vec<(RowId, RowWrite)>) -> Changeset {
    debug_assert!(writes.iter().map(|(row, _)| row).all_unique(), "a row is moved twice");
    Changeset::from_rows(version, &writes.into_iter().collect())
}
