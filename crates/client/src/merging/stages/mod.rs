//! The three stages of a merge: the commits, the stashed changes, and the other
//! uncommitted changes. Each stage has its own resolution, so resolving a conflict of uncommitted
//! changes commits nothing.

mod batches;
mod branch;
mod push_parts;
mod remote;
mod source_log;
mod uncommitted;

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;

use anabranch_base::ErrorCode;
use anabranch_history::resolve::ConflictedMerge;
use anabranch_history::{
    Branch, Commit, CommitKind, Conflict, EntryReference, History, LogTimeline, MergeRequest,
    Parent, Upgrade,
};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::SchemaVersion;

use self::branch::merge_branch;
use self::push_parts::distribute_resolution;
use self::remote::merge_into_mirror;
use self::uncommitted::merge_uncommitted;
use super::draft::{Draft, DraftMerge};
use super::statements::check_earlier_statements;
use super::stop::Stop;
use super::{MergeReport, MergeSource, Side, WriteListing};
use crate::commit_factory::CommitFactory;
use crate::commit_factory::Signature;
use crate::connections::ConnectionCache;
use crate::merging::undeliverable::list_deliverable_commits;
use crate::pending::{MAX_BATCH_SIZE, estimate_decoded_size};
use crate::remote::{find_oldest_written_version, require_live_version};
use crate::storage::{Update, Workspace};
use crate::uncommitted::drop_retracted_commits;
use crate::{Error, Result};

pub(super) const STAGE_COUNT: usize = 3;

/// The message of a commit that resolves only collisions of content keys.
const RENUMBERING_MESSAGE: &str = "Separate rows that have the same content key";

/// The commits of one stage, and the branch that they are merged into.
struct Stage<'a> {
    index: usize,
    start: &'a Branch,
    /// The parents of a commit that descends from all of `start`.
    start_parents: Vec<Parent>,
    commits: &'a [Commit],
    upgrades: &'a [Upgrade],
    /// The side that `commits` belong to, and its branch.
    incoming: (Side, &'a Branch),
    /// Conflicts that only the remote can find.
    refusals: &'a [Conflict],
    /// The kind and the message of the commit that holds the stage's resolution.
    kind: CommitKind,
    message: String,
    /// Whether that commit is made even without a resolution.
    needs_commit: bool,
}

/// A merged stage.
struct StageResult {
    branch: Branch,
    /// The commits that `start` lacked, and then those that the stage made.
    commits: Vec<Commit>,
    /// The number of users' commits that `start` lacked.
    merged_commit_count: u64,
    own_commit: Option<Commit>,
}

type OrStop<T> = std::result::Result<T, Box<Stop>>;

/// The timeline of each stage's last attempt, with the last entry that it describes. Filling one reads
/// every entry that the stage's commits have not seen.
pub(super) type StageTimelines = RefCell<[Option<(EntryReference, Rc<LogTimeline>)>; STAGE_COUNT]>;

/// Merges the stages with fixed resolutions, without changing the workspace.
pub(super) struct StageMerger<'a> {
    pub update: &'a Update,
    pub connections: &'a ConnectionCache,
    pub uncommitted_refusals: &'a [Conflict],
    pub drafts: &'a [Draft; STAGE_COUNT],
    pub timelines: &'a StageTimelines,
    pub signature: &'a Signature,
    pub lists_all_conflicts: bool,
    pub checks_late_commits: bool,
}

impl StageMerger<'_> {
    /// Returns the workspace with `source` merged.
    pub fn merge_stages(&self, source: &MergeSource) -> Result<OrStop<(Workspace, MergeReport)>> {
        let old: &Workspace = self.update;
        let mut new = old.clone();
        let committed = match source {
            MergeSource::Remote { mirror, refusals, .. } => {
                merge_into_mirror(self, &mut new, *mirror, refusals)?
            }
            MergeSource::Branch { name, state } => merge_branch(self, &mut new, name, state)?,
        };
        let committed = match committed {
            Ok(committed) => committed,
            Err(stop) => return Ok(Err(stop)),
        };
        let mut report = MergeReport {
            merged_commit_count: committed.merged_commit_count,
            resolved_conflict_count: 0,
            commit: committed.own_commit,
            writes: WriteListing::default(),
        };
        new.settle_pulled_claim()?;
        let result = merge_uncommitted(self, &mut new)?;
        if result.is_ok() {
            drop_retracted_commits(&mut new)?;
            let mut discarded = HashSet::new();
            for mut writes in self.drafts.iter().map(Draft::create_report) {
                // A choice for the uncommitted changes can repeat one for the commits.
                writes.discarded.retain(|write| discarded.insert(write.clone()));
                let listing =
                    WriteListing::from_report(old.get_history(), new.get_head(), &writes)?;
                report.writes.append_listing(listing);
            }
        }
        Ok(result.map(|()| (new, report)))
    }

    fn get_timeline(&self, stage: &Stage) -> Rc<LogTimeline> {
        let (history, head) = (self.update.get_history(), self.update.get_head());
        let (cached, tip) = (&mut self.timelines.borrow_mut()[stage.index], stage.start.get_tip());
        cached.take_if(|(cached_tip, _)| *cached_tip != tip);
        let create = || {
            let timeline = LogTimeline::for_commits(history, head, stage.commits);
            let index = (!stage.commits.is_empty()).then(|| self.update.find_entry_index());
            (tip, timeline.with_entry_index(index.flatten()).into())
        };
        Rc::clone(&cached.get_or_insert_with(create).1)
    }

    fn merge_stage(&self, stage: &Stage) -> Result<OrStop<StageResult>> {
        let (history, head) = (self.update.get_history(), self.update.get_head());
        let timeline = self.get_timeline(stage);
        let is_source_kept = stage.incoming.0 == Side::Theirs;
        let incoming = list_deliverable_commits(
            self.update,
            stage.start,
            &timeline,
            stage.commits,
            is_source_kept,
        )?;
        let merged_commit_count = incoming.iter().filter(|it| it.is_visible()).count() as u64;
        let draft = &self.drafts[stage.index];
        let has_resolution =
            !draft.is_empty() && (!incoming.is_empty() || !stage.upgrades.is_empty());
        // Entries without commits, such as upgrades, are merged without a trace in the user's log.
        let needs_merge_commit = stage.needs_commit && !incoming.iter().all(Commit::is_header);
        let is_described = needs_merge_commit || draft.has_choice() || stage.message.is_empty();
        let message = if is_described { &stage.message } else { RENUMBERING_MESSAGE };
        let header = self.signature.describe_commit(head, stage.kind, message);
        let merge = DraftMerge {
            history,
            head,
            start: stage.start,
            start_parents: &stage.start_parents,
            timeline: &timeline,
            request: MergeRequest {
                commits: &incoming,
                upgrades: stage.upgrades,
                time: CommitFactory::new(self.update.storage.get_options()).get_time(),
                checks_late_commits: self.checks_late_commits,
                lists_all_conflicts: self.lists_all_conflicts,
                ..MergeRequest::default()
            },
            header: &header,
        };
        let parts = if has_resolution { &draft.parts[..] } else { &[] };
        let needs_commit = has_resolution || needs_merge_commit;
        let mut own_commit = needs_commit.then(|| merge.create_own_commit(draft)).transpose()?;
        let mut commits = [&incoming, parts, own_commit.as_slice()].concat();
        let (mut branch, mut conflicts) = merge.merge_commits(&commits)?;
        let is_refusal = conflicts.is_empty() && !commits.is_empty();
        if is_refusal {
            conflicts.extend(stage.refusals.iter().filter(|it| !draft.is_decided(it)).cloned());
        }
        if !conflicts.is_empty() {
            return Ok(Err(Box::new(Stop {
                stage: stage.index,
                conflicts,
                is_refusal,
                start: stage.start.clone(),
                start_parents: stage.start_parents.clone(),
                timeline,
                commits,
                incoming_count: incoming.len(),
                part_ids: parts.iter().map(Commit::id).collect(),
                resolving_commit: own_commit.as_ref().map(Commit::id),
                header,
                upgrades: stage.upgrades.to_vec(),
                checks_late_commits: self.checks_late_commits,
                conflicted: branch,
                incoming_side: stage.incoming.0,
                incoming_branch: stage.incoming.1.clone(),
            })));
        }
        if draft.has_statements() {
            let conflicted = ConflictedMerge {
                history,
                branch: stage.start,
                timeline: &*timeline,
                request: MergeRequest { commits: &commits, ..merge.request },
                resolving_commit: own_commit.as_ref().map(Commit::id),
                parts: &Vec::from_iter(parts.iter().map(Commit::id)),
                oldest_live_version: stage.start.get_first_live_version(),
                merged: &branch,
                incoming_side: stage.incoming.0,
                incoming_branch: Some(stage.incoming.1),
                pulled_position: 0,
                allows_late_trials: true,
            };
            check_earlier_statements(&conflicted, &[])?;
        }
        if has_resolution
            && stage.kind == CommitKind::Regular
            && let Some(distributed) = distribute_resolution(&merge, draft)?
        {
            // Otherwise the remote refuses the first batch, and its conflicts need a side.
            let (other, conflicts) = merge.merge_commits(&distributed)?;
            if conflicts.is_empty() && has_equal_rows(history, &branch, &other)? {
                (branch, own_commit, commits) = (other, distributed.last().cloned(), distributed);
            }
        }
        require_deliverable_size(parts.iter().chain(&own_commit).map(estimate_decoded_size).sum())?;
        if draft.has_choice() {
            self.require_live_resolution(stage, parts.iter().chain(&own_commit))?;
        }
        Ok(Ok(StageResult { branch, commits, merged_commit_count, own_commit }))
    }

    /// Fails if the `resolution` of `stage` may write at a version that the default branch has retired. The
    /// choice avoids that only if the remote has answered it.
    fn require_live_resolution<'c>(
        &self,
        stage: &Stage,
        resolution: impl Iterator<Item = &'c Commit>,
    ) -> Result<()> {
        // Our own commits at such a version must still be able to lose.
        let ours = stage.commits.iter().filter(|_| stage.incoming.0 == Side::Ours);
        let is_new = |version: &_| find_oldest_written_version(ours).is_none_or(|it| *version < it);
        match find_oldest_written_version(resolution).filter(is_new) {
            Some(version) if self.update.state.branch_name != DEFAULT_BRANCH => {
                let alternative = "run `anabranch merge --abort`, and resolve the conflict again";
                require_live_version(self.update, version, alternative)
            }
            _ => Ok(()),
        }
    }
}

/// Returns whether two results of one merge have the same rows at every version.
fn has_equal_rows(history: &History, left: &Branch, right: &Branch) -> Result<bool> {
    for version in (left.get_oldest_held_version().0..=left.get_version().0).map(SchemaVersion) {
        let rows = history.get_head_at(left, version)?;
        if !rows.has_equal_tables(history.get_nodes(), &history.get_head_at(right, version)?)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Fails if a resolving commit of `size` bytes leaves no room in a request for the commits it resolves.
fn require_deliverable_size(size: usize) -> Result<()> {
    let max_size = 2 * MAX_BATCH_SIZE;
    if size <= max_size {
        return Ok(());
    }
    let message = format!(
        "the resolution writes about {} MiB of rows, but one push can deliver only {} MiB",
        size >> 20,
        max_size >> 20
    );
    let hint =
        "repeat the merge and resolve it with --theirs, then write the rows with `anabranch sql`";
    Err(Error::refuse_with_hint(ErrorCode::Limit, message, hint))
}
