//! Moving the current branch back.

use std::collections::{BTreeSet, HashSet};

use anabranch_base::ErrorCode;
use anabranch_history::{
    BULK_ROW_COUNT, Commit, CommitContent, CommitKind, LogTimeline, MergeOutcome, MergeRequest,
    Parent, RowDelta, RowWrite, SeparationOptions, TableWrites, WriteKind,
};
use anabranch_mirror::{MissingHistory, find_upgrades};
use anabranch_table::TableId;
use itertools::Itertools;

use super::rewrite::merge_separated;
use super::{
    CommitRewriter, RevisionReader, list_shared_commits, merge_selection, record_pushed_commits,
    set_uncommitted_changes,
};
use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::widen_branch;
use crate::pending::{PendingCommit, find_tips, list_pending_commits};
use crate::storage::{BranchState, CloneStorage, Update, Workspace};
use crate::{Error, Result, VersionError};

/// What a reset does with the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ResetMode {
    /// The rows stay, and the changes of the removed commits become uncommitted.
    #[default]
    KeepChanges,
    /// The rows become those of the revision. Pushed commits return with the next pull.
    Hard,
}

/// Implements [`crate::Repository::reset`].
pub(crate) fn reset_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    revision: &str,
    mode: ResetMode,
) -> Result<()> {
    let mut update = Update::begin(storage)?;
    let is_head = revision.eq_ignore_ascii_case("HEAD");
    if !is_head {
        update.settle_before_discard(connections, "`reset`")?;
    }
    update.state.stopped_merge = None;
    if mode == ResetMode::Hard {
        let changesets =
            update.get_working_set().get_stashed_commits().iter().flat_map(|it| &it.changesets);
        let mut tables = BTreeSet::from_iter(changesets.flat_map(|it| &it.tables).map(|it| it.0));
        // The reset to `HEAD` must also discard damaged changes, whose tables then count as unknown.
        let updated_tables = list_only_updated_tables(storage, &update).unwrap_or_default();
        tables.extend(
            update.get_working_set().tables.keys().filter(|it| !updated_tables.contains(it)),
        );
        if !is_head {
            tables.extend(
                update
                    .get_history()
                    .get_schema(update.get_head(), update.get_version())?
                    .tables
                    .keys(),
            );
        }
        tables
            .into_iter()
            .for_each(|table| update.state.deleted_parents.record_unknown_deletes(table));
    }
    if is_head {
        if mode == ResetMode::Hard {
            update.edit_working_set().clear();
        }
        return update.finish();
    }
    let old = Workspace::clone(&update);
    // Kept changes build on the existing separating commits, which are added below.
    let reader = RevisionReader::new(&update, connections)
        .with_separation(mode == ResetMode::Hard)
        .with_retained_log();
    let checkout = reader.check_out(revision)?;
    if mode == ResetMode::Hard
        && let Some(merge) = reader.find_skipped_merge(revision)?
    {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!(
                "{revision} lacks the merge commit {:.12}, but has all the commits that it merged",
                merge.id()
            ),
            "run `anabranch log`, and reset to the ID of the commit that the branch should end with",
        ));
    }
    if checkout.branch.get_version() > old.get_version() {
        let (local, other_version) = (old.get_version(), checkout.branch.get_version());
        return Err(VersionError::Older { local, other: revision.to_owned(), other_version }.into());
    }
    let checkout =
        RevisionReader::new(&update, connections).upgrade_checkout(checkout, old.get_head())?;
    if checkout.state.published.index < old.state.branch.published.index {
        store_last_sync(&old, connections)?;
    }
    update.state.branch = checkout.state;
    update.set_head(checkout.branch);
    update.edit_working_set().clear();
    let pending = old.list_unacknowledged_commits()?;
    // The revision can lie between two identical inserts and the commit that moves or reverts one.
    let may_fuse_rows =
        old.get_snapshot()?.schema.tables.values().any(|it| it.content_key.is_some())
            && pending.iter().any(|it| it.commit.moves_rows() || !it.commit.amendments.is_empty());
    let mut removed = Vec::new();
    if mode == ResetMode::KeepChanges {
        let separating = pending.into_iter().map(|it| it.commit).filter(Commit::moves_rows);
        keep_mergeable_commits(&mut update, separating.collect())?;
        removed = list_removed_commits(&old, &update)?.ok_or_else(|| {
            Error::refuse_with_hint(
                ErrorCode::Usage,
                format!(
                    "{revision} differs from this branch in pushed commits, whose changes must not be committed again"
                ),
                "run `anabranch revert` to undo a pushed commit, or `anabranch reset --hard`",
            )
        })?;
        restore_published_entries(&mut update, connections, &old, &removed)?;
    }
    if may_fuse_rows && let Err(error) = separate_rows(&mut update) {
        let mut missing = MissingHistory::default();
        error.record_missing_history(&mut missing)?;
        widen_branch(&mut update, connections, missing)?;
    }
    if mode == ResetMode::KeepChanges {
        keep_changes(&mut update, connections, &old, &removed)?;
    }
    match update.settle_pulled_claim() {
        // The next pull fetches those entries.
        Err(Error::History(anabranch_history::HistoryError::EntryNotHeld(_))) => {}
        result => result?,
    }
    record_pushed_commits(&mut update, old.get_clean_branch(), &old.state.branch)?;
    update.add_pins([])?;
    update.finish()
}

/// Gives the store the entries of the last sync, if only the current branch has them. Otherwise its remote
/// branch would seem to move back with a reset while the remote is unavailable.
fn store_last_sync(workspace: &Workspace, connections: &ConnectionCache) -> Result<()> {
    let Workspace { stores, state, .. } = workspace;
    let BranchState { upstream, published, progress, .. } = &state.branch;
    let is_mirrored = !state.mode.is_lazy && progress.common_index == published.index;
    let Some(upstream) = upstream.clone().filter(|_| is_mirrored) else { return Ok(()) };
    let store = || -> Result<()> {
        let mut remote = connections.get_anonymous_branch(stores, state, upstream)?;
        if remote.database_id.is_some() {
            let (history, head) = (workspace.get_history(), workspace.get_head());
            remote.open_mirrors(stores)?.store_extension(history, head, published.index)?;
        }
        Ok(())
    };
    match store() {
        Err(error) if matches!(error.get_code(), ErrorCode::DiskFull | ErrorCode::Io) => Err(error),
        // The mirror may be damaged or have another history, and a reset needs no credentials.
        _ => Ok(()),
    }
}

/// Adds those of `commits` that merge into the head. One whose parents it lacks does not.
fn keep_mergeable_commits(update: &mut Update, commits: Vec<Commit>) -> Result<()> {
    for commit in commits {
        let (history, head) = (update.get_history(), update.get_head());
        let Ok(Ok(merged)) = merge_commits(
            &CommitFactory::new(update.storage.get_options()),
            history,
            head,
            &[commit],
            &[],
        ) else {
            continue;
        };
        let state = &update.state.branch;
        let pending =
            list_pending_commits(history.get_nodes(), &merged, state, state.published.index)?;
        update.state.branch.tips =
            find_tips(&pending.into_iter().map(|it| it.commit).collect_vec());
        update.set_head(merged);
    }
    Ok(())
}

/// Merges the pending commits again, and adds the separating commits that they need.
fn separate_rows(update: &mut Update) -> Result<()> {
    let (history, head, state) = (update.get_history(), update.get_head(), &update.state.branch);
    let start = history.rewind(head, state.published.index)?;
    let pending = list_pending_commits(history.get_nodes(), head, state, state.published.index)?;
    let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
    let (upgrades, pins) = find_upgrades(
        &update.stores.mirror_store,
        update.get_history(),
        &start,
        head,
        head.get_version(),
    )?;
    let separation = SeparationOptions::for_clone(vec![Parent::Entry(state.published)]);
    let request = MergeRequest {
        commits: &commits,
        upgrades: &upgrades,
        time: CommitFactory::new(update.storage.get_options()).get_time(),
        separation: Some(&separation),
        ..MergeRequest::default()
    };
    if let (MergeOutcome::Merged(merged), added) =
        history.allow_repetitions().merge_and_separate(&start, &LogTimeline::default(), request)?
        && !added.is_empty()
    {
        update.state.branch.tips = find_tips(&[commits, added].concat());
        update.state.branch.pins.extend(pins);
        update.set_head(merged.branch);
    }
    Ok(())
}

/// Returns the commits of `old` that `new` lacks, or `None` if they differ in what a remote has.
fn list_removed_commits(old: &Workspace, new: &Workspace) -> Result<Option<Vec<Commit>>> {
    let subtract = |left: &[PendingCommit], right: &[PendingCommit]| -> Vec<_> {
        let ids: HashSet<_> = right.iter().map(|pending| pending.commit.id()).collect();
        left.iter().map(|it| it.commit.clone()).filter(|it| !ids.contains(&it.id())).collect()
    };
    let (old_commits, commits) =
        (old.list_unacknowledged_commits()?, new.list_unacknowledged_commits()?);
    let (removed, added) = (subtract(&old_commits, &commits), subtract(&commits, &old_commits));
    // A merge of a remote branch brings its commits, and entry headers that name them as parents.
    let headers = old_commits.iter().chain(&commits).map(|pending| &pending.commit);
    let headers = headers.filter(|commit| matches!(commit.kind, CommitKind::Entry { .. }));
    let pushed_ids: HashSet<_> = headers.flat_map(|it| &it.parents).map(Parent::get_id).collect();
    let (old_state, state) = (&old.state.branch, &new.state.branch);
    let has_same_pushed_commits = state.upstream == old_state.upstream
        && state.progress.pushed_commit_count == old_state.progress.pushed_commit_count
        && !removed.iter().chain(&added).any(|it| it.is_visible() && pushed_ids.contains(&it.id()));
    Ok(has_same_pushed_commits.then_some(removed))
}

/// Gives `update` the entries that `old` has pulled since. They hold upgrades, or commits that `update`
/// has anyway, and the `removed` commits can descend from them.
fn restore_published_entries(
    update: &mut Update,
    connections: &ConnectionCache,
    old: &Workspace,
    removed: &[Commit],
) -> Result<()> {
    let (nodes, state) = (old.stores.get_nodes(), &old.state.branch);
    if update.state.branch.published.index >= state.published.index {
        return Ok(());
    }
    let removed_ids: HashSet<_> = removed.iter().map(Commit::id).collect();
    let mut pending = list_pending_commits(nodes, old.get_head(), state, state.published.index)?;
    pending.extend(update.list_unacknowledged_commits()?);
    let commits = pending.into_iter().map(|pending| pending.commit).unique_by(Commit::id);
    let commits: Vec<_> = commits.filter(|commit| !removed_ids.contains(&commit.id())).collect();
    let (mut start, mut pins) =
        (old.get_history().rewind(old.get_head(), state.published.index)?, Vec::new());
    let mut missing = MissingHistory::default();
    let (head, run_pins) = loop {
        match merge_selection(
            &CommitFactory::new(update.storage.get_options()),
            old,
            &start,
            old.get_head(),
            &commits,
            old.get_version(),
        ) {
            Ok(merged) => break merged,
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        let mirrors = connections
            .find_published_branch(&old.stores, &old.state, state)?
            .open_mirrors(&old.stores)?;
        let mirror = mirrors.load_state(state.published, state.published_version, missing)?;
        let mirror = old.continue_own_log(&mirrors, mirror)?;
        (start, pins) = (mirror.branch, vec![mirror.hash]);
    };
    update.state.branch = BranchState { tips: find_tips(&commits), ..state.clone() };
    update.set_head(head);
    update.add_pins(pins.into_iter().chain(run_pins))
}

/// Makes the `removed` commits and the uncommitted changes of `old` those of the clean `update`.
fn keep_changes(
    update: &mut Update,
    connections: &ConnectionCache,
    old: &Workspace,
    removed: &[Commit],
) -> Result<()> {
    let originals = [removed, old.get_working_set().get_stashed_commits()].concat();
    let shared_ids = list_shared_commits(old, &originals, &[])?;
    let (mut rewriter, mut commits) = (CommitRewriter::default(), Vec::new());
    let has_user_writes =
        |commit: &Commit| commit.is_visible() || commit.kind == CommitKind::Stashed;
    // A shared commit keeps its ID, so it also keeps the invisible commits that it descends from.
    let last_shared_index =
        originals.iter().rposition(|it| has_user_writes(it) && shared_ids.contains(&it.id()));
    for (index, commit) in originals.into_iter().enumerate() {
        let content = rewriter.relink_commit(&commit);
        // Where this branch has a graft, another one has the commit that it substitutes for.
        let is_shared = shared_ids.contains(&commit.id())
            || matches!(commit.kind, CommitKind::Graft { .. }) && content.parents == commit.parents;
        if is_shared && Some(index) <= last_shared_index {
            commits.push(commit);
        } else if !has_user_writes(&commit) {
            rewriter.remove_commit(&commit, content.parents);
        } else {
            let content =
                CommitContent { kind: CommitKind::Stashed, message: String::new(), ..content };
            commits.push(rewriter.replace_commit(commit.id(), content));
        }
    }
    let factory = CommitFactory::new(update.storage.get_options());
    let mut missing = MissingHistory::default();
    loop {
        // A revert among `commits` must also retract a copy that the head has of the reverted row.
        let result =
            merge_separated(update, commits.clone(), CommitKind::Stashed).and_then(|merged| {
                match merged {
                    Ok((commits, _)) => set_uncommitted_changes(&factory, update, &commits),
                    Err(conflict) => Ok(Err(conflict)),
                }
            });
        match result {
            Ok(Ok(())) => break,
            Ok(Err(conflict)) => {
                let message =
                    format!("the removed commits conflict with the revision: {}", conflict.message);
                let hint =
                    "run `anabranch merge` with that revision first, or `anabranch reset --hard`";
                return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
            }
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        widen_branch(update, connections, missing)?;
    }
    update.add_pins(old.state.branch.pins.iter().copied())?;
    let rows = old.get_snapshot()?;
    update.edit_working_set().replaced_commits.extend(&old.get_working_set().replaced_commits);
    update.set_snapshot(&rows, &old.get_working_set().reads)
}

/// Returns the tables in which each uncommitted write updates a row that keeps its key.
fn list_only_updated_tables(
    storage: &CloneStorage,
    workspace: &Workspace,
) -> Result<BTreeSet<TableId>> {
    let (head, nodes) = (workspace.get_head(), workspace.stores.get_nodes());
    let (committed, edited) = (
        workspace.get_history().get_head(workspace.get_clean_branch())?,
        workspace.get_snapshot()?,
    );
    // Recording a large change would make the reset as slow as its commit.
    for table in edited.schema.tables.values().filter(|table| !table.is_local) {
        if committed.diff_table(nodes, table, &edited).nth(BULK_ROW_COUNT).is_some() {
            return Ok(BTreeSet::new());
        }
    }
    let factory = CommitFactory::new(storage.get_options());
    let commit = workspace.record_commit(factory.describe_commit(head, CommitKind::Stashed, ""))?;
    let is_update = |write: &RowWrite| {
        write.kind == WriteKind::Edit && matches!(write.delta, RowDelta::Update(_))
    };
    let tables = commit.iter().flat_map(|it| &it.changesets).flat_map(|it| &it.tables);
    let tables = tables
        .filter(|(_, it)| matches!(it, TableWrites::Rows(writes) if writes.iter().all(is_update)));
    Ok(tables.map(|(table, _)| *table).collect())
}
