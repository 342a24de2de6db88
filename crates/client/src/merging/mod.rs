//! Merging the remote's state or another branch with the clone's work, and resolving conflicts.
//!
//! A merge that has conflicts changes nothing but the record of itself. Each resolution adds
//! to that record and repeats the merge, and the clone moves once the merge succeeds.

mod attempt;
mod choice;
mod draft;
mod older_formats;
mod repeated;
mod report;
mod resolve;
mod stages;
mod statements;
mod stop;
mod undeliverable;
mod widening;
mod write_listing;

use std::cell::OnceCell;

pub(crate) use self::resolve::{resolve_conflicts, resolve_with_sql};
use anabranch_base::ErrorCode;
pub use anabranch_history::Side;
use anabranch_history::{Branch, CommitId, Conflict};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, NodeStore};
use serde::{Deserialize, Serialize};

use self::attempt::Attempt;
use self::draft::Draft;
pub(crate) use self::repeated::keep_repeated_commits;
pub use self::report::{ConflictReport, NamedRow};
pub(crate) use self::report::{name_key, name_row};
pub use self::resolve::ResolveReport;
use self::stages::{STAGE_COUNT, StageTimelines};
use self::stop::{Stop, StoppedMerge};
pub(crate) use self::undeliverable::{
    keep_undeliverable_commits, list_keeping_branches, list_kept_parts,
};
pub(crate) use self::widening::{merge_into_state, widen_branch};
pub use self::write_listing::{AcceptedLoss, ListedWrite, WriteListing};
use crate::announcement::{finish_merge, finish_resolution};
use crate::commit_factory::{CommitFactory, Signature};
use crate::connections::ConnectionCache;
use crate::remote::list_work_versions;
use crate::revisions::{RevisionReader, require_complete_merge, require_related_database};
use crate::storage::{BranchState, CloneStorage, Update, Workspace};
use crate::{Error, Result};

/// What a merge does with conflicts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConflictPolicy {
    /// The merge fails, and the clone reads as before.
    #[default]
    Stop,
    /// Every conflict takes the rows of one side. The merge still stops where that would discard
    /// values because of an earlier choice, and not because of the winning side's writes.
    Choose(Side),
}

/// What a merge did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MergeReport {
    /// The number of commits that were merged in.
    pub merged_commit_count: u64,
    /// The number of conflicts that the policy resolved.
    pub resolved_conflict_count: usize,
    /// The merge commit or the resolving commit, if one was needed.
    pub commit: Option<CommitId>,
    /// The writes that the policy has discarded and kept.
    pub writes: WriteListing,
}

/// What is merged with the current branch.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum MergeSource {
    /// A mirror of the upstream. The clone's commits are merged into it.
    Remote {
        mirror: ChunkHash,
        /// Conflicts that the remote reported. The clone cannot find them all by itself: it may not
        /// have a staged migration, for example.
        refusals: Vec<Conflict>,
        /// Whether the merge reports the rows that migrations drop because of the clone's commits.
        /// Otherwise the next sync does, as it does after a branch merge.
        checks_late_commits: bool,
    },
    /// Another branch. Its commits are merged into the current one.
    Branch { name: String, state: Box<BranchState> },
}

impl MergeSource {
    /// Returns the source that rebuilds the branch on `mirror` for a command other than a pull.
    pub fn from_mirror(mirror: ChunkHash) -> Self {
        Self::Remote { mirror, refusals: Vec::new(), checks_late_commits: false }
    }
}

/// One merge in a locked clone.
pub(crate) struct Merging<'a> {
    update: &'a mut Update,
    connections: &'a ConnectionCache,
    source: MergeSource,
    /// The failures of the next migration on uncommitted rows. A stopped merge does not keep them.
    uncommitted_refusals: Vec<Conflict>,
    drafts: [Draft; STAGE_COUNT],
    /// `drafts` before this command.
    resumed_drafts: [Draft; STAGE_COUNT],
    timelines: StageTimelines,
    /// Whether choices of the stopped merge no longer applied when this command resumed it.
    has_discarded_choices: bool,
    /// Whether the last refused choice would succeed without renumbered inserts.
    is_blocked_by_renumbering: bool,
    /// Whether the last choice failed because its side cannot win, and not because it needs a user.
    is_side_refused: bool,
    renumbers_inserts: bool,
    /// This command has found that the versions below this one are retired.
    oldest_live_version: SchemaVersion,
    /// The oldest live version of the remote's default branch, once it was needed.
    default_branch_version: OnceCell<SchemaVersion>,
    signature: Signature,
    lists_all_conflicts: bool,
    fetches_history: bool,
    accepts_consequences: bool,
}

impl<'a> Merging<'a> {
    pub fn new(
        update: &'a mut Update,
        connections: &'a ConnectionCache,
        source: MergeSource,
    ) -> Self {
        let signature = CommitFactory::new(update.storage.get_options()).create_signature();
        Self {
            update,
            connections,
            source,
            uncommitted_refusals: Vec::new(),
            drafts: Default::default(),
            resumed_drafts: Default::default(),
            timelines: StageTimelines::default(),
            has_discarded_choices: false,
            is_blocked_by_renumbering: false,
            is_side_refused: false,
            renumbers_inserts: true,
            oldest_live_version: SchemaVersion(0),
            default_branch_version: OnceCell::new(),
            signature,
            lists_all_conflicts: false,
            fetches_history: true,
            accepts_consequences: false,
        }
    }

    /// Makes a merge with a mirror fail if that lacks a version or an entry, so that it never waits
    /// for the network.
    pub fn without_fetching(self) -> Self {
        Self { fetches_history: false, ..self }
    }

    /// Makes the merge treat `uncommitted_refusals` as conflicts of the uncommitted changes.
    pub fn with_uncommitted_refusals(self, uncommitted_refusals: Vec<Conflict>) -> Self {
        Self { uncommitted_refusals, ..self }
    }

    /// With `accepts_consequences`, rows that migrations drop or rekey because of the clone's writes are
    /// no conflict. That suits a clone that wrote all migrations, each after those writes.
    pub fn with_accepted_consequences(self, accepts_consequences: bool) -> Self {
        Self { accepts_consequences, ..self }
    }

    /// Continues the stopped merge, and returns the conflicts that it lists. The resolution of its commits
    /// outlasts later writes and commits other than reverts, but those of the uncommitted changes do not.
    fn resume(
        update: &'a mut Update,
        connections: &'a ConnectionCache,
    ) -> Result<(Self, Vec<ConflictReport>)> {
        let stopped = update.read_stopped_merge()?;
        let stopped = stopped
            .ok_or_else(|| Error::refuse(ErrorCode::Usage, "there is no conflict to resolve"))?;
        let is_current =
            stopped.resolved_objects == (update.state.branch.head, update.state.working_set);
        let (head, nodes) = (update.get_head(), update.stores.get_nodes());
        let has_commits = head.get_tip() == stopped.head_tip
            || (head.get_tip().index > stopped.head_tip.index
                && head.contains_entry(nodes, &stopped.head_tip).unwrap_or(false)
                && !has_later_amendment(head, nodes, stopped.head_tip.index)?);
        let kept_count = if is_current { STAGE_COUNT } else { has_commits.into() };
        let mut merging = Self::new(update, connections, stopped.source);
        merging.drafts[..kept_count].clone_from_slice(&stopped.drafts[..kept_count]);
        merging.renumbers_inserts = stopped.renumbers_inserts;
        merging.resumed_drafts = merging.drafts.clone();
        merging.has_discarded_choices = stopped.drafts[kept_count..].iter().any(Draft::has_choice)
            || stopped.has_discarded_choices;
        if is_current {
            merging.signature = stopped.signature.unwrap_or(merging.signature);
        }
        Ok((merging, stopped.reports))
    }

    /// Moves the workspace to the merged state, or records the conflicts in it and fails.
    pub fn run(mut self, policy: ConflictPolicy) -> Result<MergeReport> {
        self.lists_all_conflicts = policy != ConflictPolicy::Stop;
        let mut resolved_conflict_count = 0;
        loop {
            let is_first = resolved_conflict_count == 0;
            match self.fetch_and_retry(|merging| merging.apply_policy(policy, is_first))? {
                (Attempt::Merged(report), _) => {
                    return Ok(MergeReport { resolved_conflict_count, ..report });
                }
                (Attempt::Stopped(_), count) => resolved_conflict_count += count,
            }
        }
    }

    /// Attempts the merge. If it stops, this resolves conflicts by `policy` and returns their number,
    /// or fails.
    fn apply_policy(&mut self, policy: ConflictPolicy, is_first: bool) -> Result<(Attempt, usize)> {
        let attempt = self.attempt_merge()?;
        let Attempt::Stopped(stop) = &attempt else { return Ok((attempt, 0)) };
        let result = match policy {
            ConflictPolicy::Choose(side) => self.choose_unattended(stop, side, is_first),
            ConflictPolicy::Stop => {
                let first = stop.conflicts[0].message.clone();
                Err(Error::Conflict { conflict_count: stop.conflicts.len(), first })
            }
        };
        if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Conflict) {
            // The earlier rounds of a refused side must not outlast it.
            if std::mem::take(&mut self.is_side_refused) && !is_first {
                self.drafts.clone_from(&self.resumed_drafts);
                match self.attempt_merge()? {
                    Attempt::Stopped(first_stop) => self.record_stop(&first_stop)?,
                    merged => return Ok((merged, 0)),
                }
            } else {
                self.record_stop(stop)?;
            }
        }
        result.map(|count| (attempt, count))
    }

    fn record_stop(&mut self, stop: &Stop) -> Result<()> {
        self.update.store_objects()?;
        let (references, pins) = match &self.source {
            MergeSource::Remote { mirror, .. } => (Vec::new(), vec![*mirror]),
            MergeSource::Branch { state, .. } => (vec![state.head], state.pins.clone()),
        };
        let is_signature_used = !self.drafts[1..].iter().all(Draft::is_empty);
        let stopped = StoppedMerge {
            source: self.source.clone(),
            drafts: self.drafts.clone(),
            has_discarded_choices: false,
            renumbers_inserts: self.renumbers_inserts,
            head_tip: self.update.get_head().get_tip(),
            signature: is_signature_used.then(|| self.signature.clone()),
            resolved_objects: (self.update.state.branch.head, self.update.state.working_set),
            reports: stop.create_reports(self.update.get_history())?,
        };
        let object = self.update.stores.get_nodes().put_object(&stopped, &references)?;
        self.update.state.stopped_merge = Some((object, pins));
        Ok(())
    }
}

/// Returns whether a commit of `head` after the entry `index` amends a write. An earlier choice would
/// override that amendment, because the resolving commit descends from it.
fn has_later_amendment(head: &Branch, nodes: &NodeStore, index: u64) -> Result<bool> {
    for entry in head.read_entries(nodes, index + 1..=head.get_tip().index, Direction::Forward)? {
        if entry?.commits.iter().any(|it| !it.commit.amendments.is_empty()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Implements [`crate::Repository::merge`].
pub(crate) fn merge_revision(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    revision: &str,
    policy: ConflictPolicy,
) -> Result<MergeReport> {
    let mut update = Update::begin(storage)?;
    let work_versions = list_work_versions(&update)?;
    let mut checkout = RevisionReader::new(&update, connections).check_out(revision)?;
    if let Some(upstream) = &checkout.state.upstream
        && revision.starts_with(&format!("{}/", upstream.remote))
    {
        require_related_database(&update, connections, upstream)?;
    }
    if let Some(report) = crate::upgrade::merge_renumbered_work(
        &mut update,
        revision,
        &checkout.branch,
        &checkout.state,
    )? {
        return finish_merge(update, &work_versions).map(|()| report);
    }
    checkout.store(&mut update)?;
    let state = Box::new(checkout.state.clone());
    let source = MergeSource::Branch { name: revision.to_owned(), state };
    let result = Merging::new(&mut update, connections, source).run(policy);
    let result = result.map_err(|error| keep_repeated_commits(&mut update, &checkout.state, error));
    if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::RootExpired)
        && is_upstream_deleted(&update, connections, &checkout.state)
    {
        return Err(Error::refuse_with_hint(
            ErrorCode::RootExpired,
            format!(
                "this lazy clone has not fetched all commits of {revision:?}, and the remote has \
                 deleted that branch"
            ),
            format!(
                "print the rows of its unpushed commits with `anabranch show {revision}`, \
                 `anabranch show {revision}~1` and so on, and write them again"
            ),
        ));
    }
    if result.as_ref().is_ok_and(|report| report.merged_commit_count == 0) {
        require_complete_merge(&update, revision, &checkout.state)?;
    }
    match &result {
        Ok(MergeReport { resolved_conflict_count, writes, .. }) => {
            finish_resolution(update, &work_versions, *resolved_conflict_count, writes)?
        }
        Err(_) => finish_merge(update, &work_versions)?,
    }
    result
}

/// Returns whether the remote answers that the upstream of `branch` is gone, or is another branch of its name.
fn is_upstream_deleted(
    workspace: &Workspace,
    connections: &ConnectionCache,
    branch: &BranchState,
) -> bool {
    let Workspace { stores, state, .. } = workspace;
    let is_deletion = |code| matches!(code, ErrorCode::NotFound | ErrorCode::HistoryMismatch);
    branch.upstream.as_ref().is_some_and(|it| it.branch != DEFAULT_BRANCH)
        && (connections.get_origin_branch(stores, state, branch))
            .and_then(|mut remote| remote.require_entry(stores, branch.published))
            .is_err_and(|error| is_deletion(error.get_code()))
}

/// Records a stopped pull of `mirror`, with the `conflicts` that the next migration has with the
/// clone's commits. A resolution then retracts their causes at the clone's version.
pub(crate) fn record_migration_conflicts(
    update: &mut Update,
    connections: &ConnectionCache,
    mirror: ChunkHash,
    conflicts: Vec<Conflict>,
) -> Result<()> {
    let source = MergeSource::Remote { mirror, refusals: conflicts, checks_late_commits: true };
    // The commits can be of older versions than `mirror` holds.
    let mut merging = Merging::new(update, connections, source);
    match merging.fetch_and_retry(Merging::attempt_merge)? {
        Attempt::Stopped(stop) => merging.record_stop(&stop),
        Attempt::Merged(_) => update.discard_unsaved_changes(),
    }
}

/// Implements [`crate::Repository::list_conflicts`].
pub(crate) fn list_conflicts(workspace: &Workspace) -> Result<Vec<ConflictReport>> {
    Ok(workspace.read_stopped_merge()?.map_or(Vec::new(), |stopped| stopped.reports))
}

/// Implements [`crate::Repository::abort_merge`].
pub(crate) fn abort_merge(storage: &CloneStorage) -> Result<bool> {
    let mut update = Update::begin(storage)?;
    let had_merge = update.state.stopped_merge.take().is_some();
    update.finish().map(|()| had_merge)
}
