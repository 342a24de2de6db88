//! The first stage of a branch merge.

mod accepted_commits;
mod legacy_abort;
mod published_results;

use std::collections::HashSet;

use anabranch_history::{Branch, CommitKind, Parent, Side};
use anabranch_mirror::{Downloader, MissingHistory};
use anabranch_table::SchemaVersion;
use anabranch_tree::{Direction, Tree};

use self::accepted_commits::require_no_accepted_commit;
use self::legacy_abort::graft_replayed_commits;
use self::published_results::require_published_results;
use super::source_log::SourceLog;
use super::{OrStop, Stage, StageMerger, StageResult};
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::undeliverable::require_deliverable_source;
use crate::pending::{find_tips, list_pending_commits};
use crate::remote::require_common_chain;
use crate::revisions::merge_selection;
use crate::storage::{BranchState, Update, Workspace};
use crate::{Result, VersionError};

/// Merges the commits of the branch `name` into the current branch of `new`.
pub(super) fn merge_branch(
    merger: &StageMerger,
    new: &mut Workspace,
    name: &str,
    source_state: &BranchState,
) -> Result<OrStop<StageResult>> {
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
    let pending = log.read_log(|log| list_pending_commits(nodes, log, source_state, index))?;
    let mut commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    require_no_accepted_commit(merger, source_state, &commits)?;
    require_deliverable_source(old, source_state, &commits)?;
    if commits.iter().any(|commit| commit.has_legacy_writes()) {
        let indexes = head.find_first_held_index(nodes)?.max(index + 1)..=head.get_tip().index;
        let mut target_commits = Vec::new();
        for entry in head.read_entries(nodes, indexes, Direction::Forward)? {
            target_commits.extend(entry?.commits.iter().map(|accepted| accepted.commit.clone()));
        }
        graft_replayed_commits(name, &mut commits, &target_commits)?;
    }
    let source = log.branch;
    let stage = Stage {
        index: 0,
        start: head,
        start_parents: old.state.branch.list_parents(),
        commits: &commits,
        upgrades: &[],
        incoming: (Side::Theirs, &source),
        refusals: &[],
        kind: CommitKind::Regular,
        message: format!("Merge {name}"),
        needs_commit: index < head.get_tip().index,
    };
    let result = match merger.merge_stage(&stage)? {
        Ok(result) if !result.commits.is_empty() => result,
        Err(mut stop) if stop.get_version() < source.get_oldest_held_version() => {
            stop.incoming_branch = load_older_version(
                merger.update,
                merger.connections,
                &source,
                source_state,
                stop.get_version(),
            )?;
            return Ok(Err(stop));
        }
        other => return Ok(other),
    };
    require_published_results(old, (name, &source, source_state), &commits, &result.branch)?;
    let parents: HashSet<_> =
        result.commits.iter().flat_map(|c| &c.parents).map(Parent::get_id).collect();
    new.state.branch.tips.retain(|tip| !parents.contains(&tip.get_id()));
    new.state.branch.tips.extend(find_tips(&result.commits));
    if result.commits.iter().any(|commit| !commit.list_trees().is_empty()) {
        // A pin must be complete in the shared store, which the trees of own commits are not.
        let (mut pins, indexes) =
            (source_state.pins.clone(), index + 1..=source_state.published.index);
        for entry in source.read_entries(history.get_nodes(), indexes, Direction::Forward)? {
            pins.extend(entry?.list_trees().iter().filter_map(Tree::root_hash));
        }
        new.add_pins(pins)?;
    }
    new.set_head(result.branch.clone());
    Ok(Ok(result))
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
    let mirrors = connections
        .find_published_branch(&update.stores, &update.state, state)?
        .open_mirrors(&update.stores)?;
    let pending =
        list_pending_commits(update.stores.get_nodes(), branch, state, state.published.index)?;
    let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    let mut missing = MissingHistory { oldest_version: Some(version), first_index: None };
    loop {
        let start = mirrors.load_state(state.published, state.published_version, missing)?.branch;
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
