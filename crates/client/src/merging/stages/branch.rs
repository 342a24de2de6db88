//! The first stage of a branch merge.

mod accepted_commits;
mod legacy_abort;
mod published_results;

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, Commit, CommitKind, EntryReference, LogTimeline, MergeRequest, Side,
};
use anabranch_mirror::{Downloader, MissingHistory};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, Tree};

use self::accepted_commits::require_no_accepted_commit;
use self::legacy_abort::graft_replayed_commits;
use self::published_results::require_published_results;
use super::batches::{MergedSeries, list_short_series};
use super::source_log::SourceLog;
use super::{OrStop, Stage, StageMerger, StageResult};
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::draft::DraftMerge;
use crate::merging::is_upstream_deleted;
use crate::merging::undeliverable::require_deliverable_source;
use crate::pending::{PendingCommit, PendingLog, list_pending_commits};
use crate::remote::{RemoteBranch, require_common_chain};
use crate::revisions::merge_selection;
use crate::storage::{BranchState, Update, Workspace};
use crate::{Result, VersionError};

/// Merges the commits of the branch `name` into the current branch of `new`.
pub(super) fn merge_branch(
    merger: &StageMerger,
    new: &mut Workspace,
    name: &str,
    source_state: &BranchState,
) -> Result<OrStop<MergedSeries>> {
    let old: &Workspace = merger.update;
    let (history, head) = (old.get_history(), old.get_head());
    let source: Branch = history.get_nodes().get_object(&source_state.head)?;
    require_common_chain(head, source.get_chain(), name)?;
    if source.get_version() > head.get_version() {
        let (local, source_version) = (head.get_version(), source.get_version());
        return Err(VersionError::OlderThanSource {
            local,
            source_name: name.to_owned(),
            source_version,
        }
        .into());
    }
    let extend_log = |branch: &Branch, index| download_log(merger, source_state, branch, index);
    let nodes = history.get_nodes();
    let mut log = SourceLog { nodes, branch: source, extend_log: &extend_log };
    let index = log.find_merge_base(head)?;
    let short_series = log.read_log(|branch| {
        list_short_series(PendingLog { nodes, branch, state: source_state, index })
    })?;
    let source = log.branch;
    let merge = BranchMerge {
        merger,
        name,
        log: PendingLog { nodes, branch: &source, state: source_state, index },
    };
    let (mut source_ids, mut merged) = (HashSet::new(), None);
    if short_series.is_none() {
        let visit = |pending: &PendingCommit, _| _ = source_ids.insert(pending.commit.id());
        merged = merger.merge_batches(head, merge.log, visit, |it| merge.create_commit(it))?;
    }
    let (merged, series) = match merged {
        Some(merged) => merged,
        None => {
            let pending = short_series.map_or_else(|| merge.log.list_commits(), Ok)?;
            let mut commits = Vec::from_iter(pending.into_iter().map(|pending| pending.commit));
            let result = match merge.merge_at_once(&mut commits)? {
                Ok(result) => result,
                Err(stop) => return Ok(Err(stop)),
            };
            source_ids = commits.iter().map(Commit::id).collect();
            merger.summarize_stage(result)
        }
    };
    if series.tips.is_empty() {
        return Ok(Ok(series));
    }
    require_published_results(old, (name, &source, source_state), source_ids, &merged)?;
    new.state.branch.tips.retain(|tip| !series.former_tips.contains(tip));
    new.state.branch.tips.extend(series.tips.iter().map(Commit::to_parent));
    if series.has_trees {
        // A pin must be complete in the shared store, which the trees of own commits are not.
        let (mut pins, indexes) =
            (source_state.pins.clone(), index + 1..=source_state.published.index);
        for entry in source.read_entries(history.get_nodes(), indexes, Direction::Forward)? {
            pins.extend(entry?.list_trees().iter().filter_map(Tree::root_hash));
        }
        new.add_pins(pins)?;
    }
    new.set_head(merged);
    Ok(Ok(series))
}

/// The merge of `log`, which is that of the branch `name` after the merge base.
struct BranchMerge<'a> {
    merger: &'a StageMerger<'a>,
    name: &'a str,
    log: PendingLog<'a>,
}

impl BranchMerge<'_> {
    fn create_stage<'s>(&'s self, commits: &'s [Commit]) -> Stage<'s> {
        let head = self.merger.update.get_head();
        Stage {
            index: 0,
            start: head,
            start_parents: self.merger.update.state.branch.list_parents(),
            commits,
            upgrades: &[],
            incoming: (Side::Theirs, self.log.branch),
            refusals: &[],
            kind: CommitKind::Regular,
            message: format!("Merge {}", self.name),
            needs_commit: self.log.index < head.get_tip().index,
        }
    }

    /// Returns the merge commit that follows `series`, if one is needed.
    fn create_commit(&self, series: &MergedSeries) -> Result<Option<Commit>> {
        let (stage, merger) = (self.create_stage(&series.tips), self.merger);
        let merge = DraftMerge {
            history: merger.update.get_history(),
            head: stage.start,
            start: stage.start,
            start_parents: &stage.start_parents,
            timeline: &LogTimeline::default(),
            request: MergeRequest { commits: stage.commits, ..MergeRequest::default() },
            header: &merger.signature.describe_commit(stage.start, stage.kind, &stage.message),
        };
        let needs_commit = stage.needs_commit && series.has_commits;
        needs_commit.then(|| merge.create_own_commit(&merger.drafts[0])).transpose()
    }

    /// Merges `commits`, which are all of the log, as one entry. Grafts may replace some of them.
    fn merge_at_once(&self, commits: &mut [Commit]) -> Result<OrStop<StageResult>> {
        let Self { merger, name, log: PendingLog { nodes, branch: source, state, index } } = *self;
        let head = merger.update.get_head();
        require_no_accepted_commit(merger, state, commits)?;
        require_deliverable_source(merger.update, state, commits)?;
        if commits.iter().any(|commit| commit.has_legacy_writes()) {
            let indexes = head.find_first_held_index(nodes)?.max(index + 1)..=head.get_tip().index;
            let mut target_commits = Vec::new();
            for entry in head.read_entries(nodes, indexes, Direction::Forward)? {
                target_commits.extend(entry?.commits.iter().map(|it| it.commit.clone()));
            }
            graft_replayed_commits(name, commits, &target_commits)?;
        }
        // Only a conflict and its resolution read the rows of the source.
        let (mut stage, is_resolving) = (self.create_stage(commits), !merger.drafts[0].is_empty());
        let rebuild_source = || rebuild_deleted_source(merger, self.log);
        let rebuilt = if is_resolving { rebuild_source()? } else { None };
        stage.incoming.1 = rebuilt.as_ref().unwrap_or(source);
        let mut result = merger.merge_stage(&stage)?;
        if let Err(stop) = &mut result
            && !is_resolving
            && let Some(rebuilt) = rebuild_source()?
        {
            stop.incoming_branch = rebuilt;
        }
        if let Err(stop) = &mut result
            && stop.get_version() < stop.incoming_branch.get_oldest_held_version()
        {
            let (update, version) = (merger.update, stop.get_version());
            stop.incoming_branch =
                load_older_version(update, merger.connections, source, state, version)?;
        }
        Ok(result)
    }
}

/// Returns `branch`, which `state` describes, with the remote's entries from `index` on.
fn download_log(
    merger: &StageMerger,
    state: &BranchState,
    branch: &Branch,
    index: u64,
) -> Result<Branch> {
    let stores = &merger.update.stores;
    let remote = merger.connections.find_published_branch(stores, &merger.update.state, state)?;
    let downloader = Downloader { store: &stores.mirror_store, remote: &remote.to_log() };
    Ok(downloader.extend_log(&stores.history, branch, index, &state.pins)?)
}

/// Returns `branch`, which `state` describes, with the rows of the older `version`.
fn load_older_version(
    update: &Update,
    connections: &ConnectionCache,
    branch: &Branch,
    state: &BranchState,
    version: SchemaVersion,
) -> Result<Branch> {
    let remote = connections.find_published_branch(&update.stores, &update.state, state)?;
    rebuild_on_entry(update, remote, state.published, (branch, state), version)
}

/// Returns the branch of `log` with rows that a lazy clone can read, if its remote branch is deleted. No node
/// rebuilds the root of such a branch, so its commits are merged into the last entry that the target has too.
fn rebuild_deleted_source(merger: &StageMerger, log: PendingLog) -> Result<Option<Branch>> {
    let (update, PendingLog { nodes, branch, state, index }) = (merger.update, log);
    // Without an answer of the remote, the cache may still have the rows.
    if !update.state.mode.is_lazy || !is_upstream_deleted(update, merger.connections, state) {
        return Ok(None);
    }
    let target = &update.state.branch;
    let mut entry = EntryReference::default();
    for index in (1..=index.min(target.published.index).min(state.published.index)).rev() {
        if let Some(found) = branch.find_entry_reference(nodes, index)?
            && update.get_head().contains_entry(nodes, &found)?
        {
            entry = found;
            break;
        }
    }
    let version = branch.get_version_at(entry.index);
    let remote = merger.connections.get_origin_branch(&update.stores, &update.state, target)?;
    match rebuild_on_entry(update, remote, entry, (branch, state), version) {
        // The root may not have expired yet.
        Err(error) if error.get_code() != ErrorCode::Unavailable => Ok(None),
        rebuilt => rebuilt.map(Some),
    }
}

/// Merges the commits of `branch` after `entry` into the state of `remote` at that entry, with the rows from
/// `version` on. `state` describes `branch`.
fn rebuild_on_entry(
    update: &Update,
    mut remote: RemoteBranch,
    entry: EntryReference,
    (branch, state): (&Branch, &BranchState),
    version: SchemaVersion,
) -> Result<Branch> {
    let mirrors = remote.open_mirrors(&update.stores)?;
    let pending = list_pending_commits(update.stores.get_nodes(), branch, state, entry.index)?;
    let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    let mut missing = MissingHistory { oldest_version: Some(version), first_index: None };
    loop {
        let start = mirrors.load_state(entry, branch.get_version_at(entry.index), missing)?.branch;
        let newest = branch.get_version();
        match merge_selection(
            &CommitFactory::new(update.storage.get_options()),
            update,
            &start,
            branch,
            &commits,
            newest,
        ) {
            Ok((merged, _)) => return Ok(merged),
            Err(error) => error.record_missing_history(&mut missing)?,
        }
    }
}
