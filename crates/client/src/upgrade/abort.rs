//! Undoes a migration that is unfinished or that the remote does not have.

use std::collections::HashSet;

use anabranch_base::{ErrorCode, Hasher};
use anabranch_history::{
    Amendment, AmendmentKind, Assignment, Branch, Commit, CommitContent, CommitId, CommitKind,
    Conflict, ConflictKind, Conflicted, HistoryError, LogTimeline, MergeOutcome, MergeRequest,
    SeparationOptions, Side,
};
use anabranch_mirror::{MissingHistory, RunCache, find_upgrades, remove_unpublished_result};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::{RowId, SchemaVersion};

use super::get_migration_branch;
use super::local_tables::restore_local_tables;
use super::net_change::{commit_net_change, describe_net_change, list_original_ids};
use super::replay::{CommitGroup, Replay, skip_conflicting_groups};
use crate::announcement::create_short_timeout_connections;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::{list_keeping_branches, widen_branch};
use crate::pending::{find_tips, list_pending_commits};
use crate::revisions::{
    RevisionReader, keep_on_new_branch, list_shared_commits, merge_selection,
    record_pushed_commits, record_reads, set_uncommitted_changes,
};
use crate::storage::{CloneStorage, Update, Workspace};
use crate::{Error, Result};

/// What [`crate::Repository::abort_migration`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AbortReport {
    /// The version that was undone.
    pub aborted_version: SchemaVersion,
    /// The branch that keeps the work written on that version, if there was any.
    pub kept_branch: Option<String>,
    /// The commits that were made again on the older schema.
    pub replayed_commits: Vec<CommitId>,
    /// The commits that do not fit the older schema. Only `kept_branch` has them.
    pub skipped_commits: Vec<CommitId>,
    /// Whether uncommitted changes did not fit. They are the last commit of `kept_branch`.
    pub has_skipped_changes: bool,
}

/// Implements [`crate::Repository::abort_migration`].
pub(crate) fn abort_migration(
    storage: &CloneStorage,
    connections: &ConnectionCache,
) -> Result<AbortReport> {
    let mut update = Update::begin(storage)?;
    if let Some(marker) = update.state.migration.take() {
        // A running migrator notices that its marker is gone and cleans up by itself.
        update.save()?;
        RunCache::discard_unfinished(
            &update.stores.mirror_store,
            marker.version,
            &marker.chain_hash,
        )?;
        return update
            .finish()
            .map(|()| AbortReport { aborted_version: marker.version, ..AbortReport::default() });
    }
    let is_staged = require_unpublished(storage, connections, &update)?;
    let (store, chain_hash) =
        (update.stores.mirror_store.clone(), update.get_head().get_chain_hash());
    update.settle_before_discard(connections, "`migrate abort`")?;
    if update.get_version() == update.state.branch.published_version {
        rewind_lost_migration(&mut update, connections)?;
    }
    let (keeping_branches, mut missing) =
        (list_keeping_branches(&update)?, MissingHistory::default());
    let (factory, is_lost) =
        (CommitFactory::new(storage.get_options()), is_version_lost(connections, &update)?);
    let (workspace, report) = loop {
        match undo_version(&factory, &update, &keeping_branches, is_lost) {
            Ok(result) => break result,
            Err(error) if error.get_code() == ErrorCode::Conflict => {
                break rewind_to_older_commits(&factory, connections, &update)?.ok_or(error)?;
            }
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        widen_branch(&mut update, connections, missing)?;
    };
    *update = workspace;
    update.finish()?;
    // The store's clones will need the result of a staged version. A kept branch has pinned it.
    if !is_staged {
        // After a failure, it is released when the clones pass its version.
        remove_unpublished_result(&store, report.aborted_version, chain_hash).ok();
    }
    Ok(report)
}

/// Returns whether the remote has staged the migration.
fn require_unpublished(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    workspace: &Workspace,
) -> Result<bool> {
    let (version, state) = (workspace.get_version(), &workspace.state.branch);
    let mut is_staged = false;
    let mut has_remote_version = |connections| -> Result<bool> {
        let status =
            get_migration_branch(connections, workspace)?.request_status(&workspace.stores)?;
        is_staged = status.staged == Some((version, workspace.get_head().get_chain_hash()));
        let remote_hash = status.chain.get(version.0 as usize - 1).map(|info| info.chain_hash);
        Ok(remote_hash == Some(workspace.get_head().get_chain_hash()))
    };
    let short_connections = create_short_timeout_connections(storage);
    let is_published = match version == state.published_version {
        was_published if version.0 == 0 || state.upstream.is_none() => was_published,
        // A restore from a backup can have lost it, but only the remote's answer shows that.
        true => has_remote_version(&short_connections).unwrap_or(true),
        false => has_remote_version(connections)?,
    };
    match (is_published, version.0) {
        (false, _) => Ok(is_staged),
        (true, 0) => Err(Error::refuse(ErrorCode::Usage, "there is no migration to abort")),
        (true, _) => Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("no migration is running, and the remote has published migration {version}"),
            format!("correct it with migration {}", version.0 + 1),
        )),
    }
}

/// Makes the newest migration of `update`, which its upstream has lost, an unpublished one.
fn rewind_lost_migration(update: &mut Update, connections: &ConnectionCache) -> Result<()> {
    let version = update.get_version();
    update.rewind_to_common_entry(connections).map_err(|error| match error.get_code() {
        ErrorCode::HistoryMismatch | ErrorCode::Missing => Error::refuse_with_hint(
            ErrorCode::HistoryMismatch,
            format!(
                "the remote has lost migration {version}, and this clone lacks the commits that \
                 give the rows from before it: {error}"
            ),
            "run `anabranch migrate abort` and `anabranch push` in an older clone; print the \
             unpushed commits of this one with `anabranch show`, and write them again in a new clone",
        ),
        _ => error,
    })
}

/// Returns whether a remote had published the newest version of `workspace`, and has no branch with
/// it since a restore.
fn is_version_lost(connections: &ConnectionCache, workspace: &Workspace) -> Result<bool> {
    let (version, state) = (workspace.get_version(), &workspace.state.branch);
    let commits = list_commits_after(workspace, state.published.index)?;
    if state.upstream.is_none()
        || !commits.iter().any(|commit| commit.is_header() && commit.schema_version >= version)
    {
        return Ok(false);
    }
    let client = get_migration_branch(connections, workspace)?.client;
    let branches = client.get_database_status()?.branches;
    let mut chains = branches.iter().flat_map(|branch| &branch.chain);
    Ok(branches.iter().any(|it| it.name == DEFAULT_BRANCH && !it.resumption_indexes.is_empty())
        && !chains.any(|info| info.chain_hash == workspace.get_head().get_chain_hash()))
}

/// Returns `old` at the previous version, with copies of the commits that fit it. A commit is
/// copied even if one of `keeping_branches` has it, and that branch then retracts the original.
/// If the version `is_lost`, every clone copies its commits, and a merge keeps one copy of each.
fn undo_version(
    factory: &CommitFactory,
    old: &Workspace,
    keeping_branches: &[String],
    is_lost: bool,
) -> Result<(Workspace, AbortReport)> {
    let (history, head, version) = (old.get_history(), old.get_head(), old.get_version());
    let index = find_last_older_index(old)?;
    let (start, commits) = (history.rewind(head, index)?, list_commits_after(old, index)?);
    let header = factory.describe_commit(head, CommitKind::Stashed, "");
    let mut uncommitted = old.get_working_set().get_stashed_commits().to_vec();
    uncommitted.extend(old.record_commit(header.clone())?);
    let originals = [&commits[..], &uncommitted].concat();
    let shared_ids = match is_lost {
        true => HashSet::new(),
        false => list_shared_commits(old, &originals, keeping_branches)?,
    };
    let groups = commits.split_inclusive(|commit| commit.kind != CommitKind::Stashed);
    let mut groups: Vec<_> = groups.map(|it| CommitGroup::new(it, &shared_ids, version)).collect();

    let (mut new, mut kept, mut replay) = loop {
        let (new, replay) = replay_groups(old, &start, &mut groups, &header)?;
        match retract_replayed_commits(factory, old, &new, &commits, &replay.retractions)? {
            Some(kept) => break (new, kept, replay),
            // The migration fails on the copies, so no branch could have them and their originals.
            None => groups.iter_mut().for_each(|group| group.drop_if_aborted(version)),
        }
    };
    let mut changes = CommitGroup::new(&uncommitted, &shared_ids, version);
    // A copy would no longer follow the skipped commit, so the earlier write could win a later merge.
    for group in groups.iter().filter(|group| group.is_skipped) {
        changes.is_skipped |= changes.overwrites(history, old.get_clean_branch(), group)?;
    }
    let committed_retraction_count = replay.retractions.len();
    replay.commits.clear();
    replay.add_group(old.get_clean_branch(), &mut changes)?;
    let has_skipped_changes =
        changes.is_skipped || set_uncommitted_changes(factory, &mut new, &replay.commits)?.is_err();

    let mut report =
        AbortReport { aborted_version: version, has_skipped_changes, ..AbortReport::default() };
    for group in &groups {
        let ids = if group.is_skipped {
            &mut report.skipped_commits
        } else {
            &mut report.replayed_commits
        };
        ids.extend(group.find_aborted_commit(version));
    }
    if has_skipped_changes || !report.skipped_commits.is_empty() {
        // This writes again what a skipped commit lost when the commit beneath it was retracted.
        commits.iter().try_for_each(|commit| record_reads(commit, &mut kept))?;
        kept.set_synced_rows(&history.get_head(head)?)?;
        commit_kept_changes(factory, &mut kept, &groups)?;
    }
    if has_skipped_changes {
        keep_uncommitted_changes(factory, &mut kept, old)?;
        replay.retractions.truncate(committed_retraction_count);
    }
    let has_local_rows = restore_local_tables(&mut new, &*history.get_plan(head, version)?)?;
    if has_local_rows
        || has_skipped_changes
        || kept.get_head().get_commit_count() > new.get_head().get_commit_count()
    {
        let prefix = format!("aborted-migration-{version}");
        report.kept_branch = Some(keep_on_new_branch(factory, &mut new, kept, &prefix)?);
    }
    for name in keeping_branches {
        if !retract_on_branch(factory, &mut new, name, &originals, &replay.retractions)? {
            return undo_version(factory, old, &[], is_lost);
        }
    }
    record_pushed_commits(&mut new, old.get_clean_branch(), &old.state.branch)?;
    Ok((new, report))
}

/// Commits the edits of `kept`, which repeat writes of the skipped `groups`. An abort in a copy of the clone
/// makes another such commit, so both name originals that are derived from the skipped commits.
fn commit_kept_changes(
    factory: &CommitFactory,
    kept: &mut Workspace,
    groups: &[CommitGroup],
) -> Result<()> {
    let skipped = groups.iter().filter(|it| it.is_skipped).flat_map(|it| &it.commits);
    let derive_id =
        |id: CommitId| CommitId(Hasher::with_domain("kept changes").update(&id.0).finalize());
    let ids = skipped.filter(|it| it.has_writes()).flat_map(list_original_ids).map(derive_id);
    let message = "Keep the changes to replayed rows";
    let content = factory.describe_commit(kept.get_head(), CommitKind::Regular, message);
    commit_net_change(kept, content, ids.collect()).map(drop)
}

/// Returns `old` as it was at its last own commit of an older version, for older commits that merge
/// with pulled ones only through the migration or a resolution that cannot be copied. The next pull
/// reports their conflicts. Nothing is copied, so a branch keeps `old` as it is. Returns `None` if
/// that would leave out an older commit, or an amendment of a commit that remains.
fn rewind_to_older_commits(
    factory: &CommitFactory,
    connections: &ConnectionCache,
    old: &Workspace,
) -> Result<Option<(Workspace, AbortReport)>> {
    let (history, head, version) = (old.get_history(), old.get_head(), old.get_version());
    let mut commits = list_commits_after(old, old.state.branch.published.index)?;
    commits.retain(Commit::is_visible);
    let Some(last) = commits.iter().rfind(|it| it.schema_version < version) else {
        return Ok(None);
    };
    let checkout = RevisionReader::new(old, connections).check_out(&last.id().to_string())?;
    let previous = SchemaVersion(version.0 - 1);
    let (branch, pins) = merge_selection(factory, old, &checkout.branch, head, &[], previous)?;
    let mut new = old.clone();
    new.state.branch = checkout.state;
    let mut new = replace_head(&new, branch)?;
    new.add_pins(pins)?;
    restore_local_tables(&mut new, &*history.get_plan(head, version)?)?;
    let prefix = format!("aborted-migration-{version}");
    let remaining = list_commits_after(&new, new.state.branch.published.index)?;
    let remaining_ids: HashSet<_> = remaining.iter().map(Commit::id).collect();
    let is_required = |commit: &Commit| {
        // A confirmation changes no row.
        let is_amending = (commit.amendments.iter())
            .any(|it| it.kind != AmendmentKind::Confirm && remaining_ids.contains(&it.target));
        commit.schema_version < version || is_amending
    };
    if commits.iter().any(|it| !remaining_ids.contains(&it.id()) && is_required(it)) {
        return Ok(None);
    }
    let report = AbortReport {
        aborted_version: version,
        kept_branch: Some(keep_on_new_branch(factory, &mut new, old.clone(), &prefix)?),
        replayed_commits: Vec::new(),
        skipped_commits: commits
            .iter()
            .map(Commit::id)
            .filter(|id| !remaining_ids.contains(id))
            .collect(),
        has_skipped_changes: old.get_working_set().is_dirty(),
    };
    record_pushed_commits(&mut new, old.get_clean_branch(), &old.state.branch)?;
    Ok(Some((new, report)))
}

/// Returns the index of the last entry that has nothing of the newest version. Stashed changes
/// precede the upgrade, but belong to the commit that follows it.
fn find_last_older_index(workspace: &Workspace) -> Result<u64> {
    let head = workspace.get_head();
    let mut index = head.get_version_info(head.get_version()).unwrap_or_default().entry_index - 1;
    let mut last_older_index = index;
    while index > workspace.state.branch.published.index {
        match head.get_entry(workspace.stores.get_nodes(), index)?.commits.last() {
            Some(last) if last.commit.kind != CommitKind::Stashed => break,
            Some(_) => last_older_index = index - 1,
            None => {}
        }
        index -= 1;
    }
    Ok(last_older_index)
}

fn list_commits_after(workspace: &Workspace, index: u64) -> Result<Vec<Commit>> {
    let (nodes, state) = (workspace.stores.get_nodes(), &workspace.state.branch);
    let pending = list_pending_commits(nodes, workspace.get_head(), state, index)?;
    Ok(pending.into_iter().map(|pending| pending.commit).collect())
}

/// Returns `workspace` with `head` as its branch, and without uncommitted changes.
fn replace_head(workspace: &Workspace, head: Branch) -> Result<Workspace> {
    let mut new = workspace.clone();
    new.set_head(head);
    new.edit_working_set().clear();
    new.state.stopped_merge = None;
    new.state.branch.tips = find_tips(&list_commits_after(&new, new.state.branch.published.index)?);
    Ok(new)
}

/// Merges the copies of `groups` into `start`, at the version before that of `old`. It skips the
/// groups that do not fit or that conflict there. `header` supplies the time and a nonce.
fn replay_groups<'a>(
    old: &'a Workspace,
    start: &Branch,
    groups: &mut [CommitGroup],
    header: &CommitContent,
) -> Result<(Workspace, Replay<'a>)> {
    let (history, head, version) = (old.get_history(), old.get_head(), old.get_version());
    let (upgrades, pins) = find_upgrades(
        &old.stores.mirror_store,
        old.get_history(),
        start,
        head,
        SchemaVersion(version.0 - 1),
    )?;
    let parents = replace_head(old, start.clone())?.state.branch.list_parents();
    let separation = Some(&SeparationOptions::for_clone(parents.clone()));
    let merge_commits = |commits: &[Commit]| -> Result<MergeOutcome> {
        let request = MergeRequest {
            commits,
            upgrades: &upgrades,
            separation,
            time: header.time,
            keeps_conflicted_rows: true,
            lists_all_conflicts: true,
            ..MergeRequest::default()
        };
        Ok(history.merge_and_separate(start, &LogTimeline::default(), request)?.0)
    };
    loop {
        let mut replay = Replay::new(history, header.nonce);
        groups.iter_mut().try_for_each(|group| replay.add_group(head, group))?;
        let mut outcome = merge_commits(&replay.commits)?;
        if let MergeOutcome::Conflicted(conflicted) = &outcome
            && let Some(mut content) = confirm_deletes(old, groups, conflicted, header)?
        {
            content.parents = [parents.clone(), find_tips(&replay.commits)].concat();
            replay.commits.push(Commit::new(content));
            outcome = merge_commits(&replay.commits)?;
        }
        let branch = match outcome {
            MergeOutcome::Merged(merged) => merged.branch,
            MergeOutcome::Unchanged => start.clone(),
            MergeOutcome::Conflicted(conflicted) => {
                if skip_conflicting_groups(history, groups, &conflicted.conflicts, version)? {
                    continue;
                }
                let message = format!(
                    "the older commits conflict without those of version {version}: {}",
                    conflicted.conflicts[0].message
                );
                let hint = "keep them with `anabranch branch NAME`, and run `anabranch reset --hard` to an earlier commit";
                return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
            }
        };
        let mut new = replace_head(old, branch)?;
        return new.add_pins(pins).map(|()| (new, replay));
    }
}

/// Returns a resolution, without parents, of the conflicts of replayed deletes that `old` has merged.
/// An older update that leaves a row as a delete found it conflicts only once they share a version.
/// A conflict with an update that the migration has hidden from the delete is not resolved.
fn confirm_deletes(
    old: &Workspace,
    groups: &[CommitGroup],
    conflicted: &Conflicted,
    header: &CommitContent,
) -> Result<Option<CommitContent>> {
    let Some(branch) = &conflicted.branch else { return Ok(None) };
    let (history, version) = (old.get_history(), SchemaVersion(old.get_version().0 - 1));
    let is_selected = |it: &&Conflict| it.kind == ConflictKind::Existence && it.version == version;
    let rows = conflicted.conflicts.iter().filter(is_selected).flat_map(|it| &it.rows).collect();
    let (old_rows, mut deletes) = (history.get_head(old.get_head())?, Vec::new());
    for group in groups.iter().filter(|it| !it.is_skipped && it.has_version(old.get_version())) {
        for row in group.select_written_rows(history, &rows)? {
            if !old_rows.get_rows_tree(row.table).contains_key(history.get_nodes(), &row.key)?
                && !has_hidden_cells(old, &row)?
            {
                deletes.push(Assignment {
                    row,
                    cells: None,
                    column_indexes: None,
                    is_provisional: false,
                });
            }
        }
    }
    let content = CommitContent {
        changesets: vec![history.record_assignments(branch, version, &deletes)?],
        kind: CommitKind::Regular,
        message: "Confirm the replayed deletes".to_owned(),
        schema_version: version,
        chain_hash: old.get_head().get_version_info(version).unwrap_or_default().chain_hash,
        ..header.clone()
    };
    Ok((!deletes.is_empty()).then_some(content))
}

/// Returns whether the newest migration of `old` drops the older `row`, or does not copy one of its cells.
fn has_hidden_cells(old: &Workspace, row: &RowId) -> Result<bool> {
    let (history, head, version) = (old.get_history(), old.get_head(), old.get_version());
    let older = history.get_head_at(head, SchemaVersion(version.0 - 1))?;
    if !older.get_rows_tree(row.table).contains_key(history.get_nodes(), &row.key)? {
        return Ok(false);
    }
    let (table, sources) =
        (older.schema.require_table(row.table)?, history.list_sources(head, version, row)?);
    let is_copied = |id| {
        table.primary_key.contains(&id)
            || sources.iter().any(|it| it.row == *row && it.copied_columns.contains(&(id, id)))
    };
    Ok(history.get_base_row(head, version, row)?.is_none()
        || !table.columns.iter().all(|column| is_copied(column.id)))
}

/// Returns a branch at the aborted version that has `new`, the original `commits` and their
/// `retractions`, so that merging it later applies no write twice. Returns `None` if the migration
/// fails on the rows of `new`.
fn retract_replayed_commits(
    factory: &CommitFactory,
    old: &Workspace,
    new: &Workspace,
    commits: &[Commit],
    retractions: &[Amendment],
) -> Result<Option<Workspace>> {
    let head = old.get_head();
    if retractions.is_empty() {
        return replace_head(old, head.clone()).map(Some);
    }
    let describe_commit = |message| factory.describe_commit(head, CommitKind::Regular, message);
    let retraction = Commit::new(
        CommitContent {
            parents: [old.state.branch.list_parents(), new.state.branch.tips.clone()].concat(),
            amendments: retractions.to_vec(),
            ..describe_commit("Retract the commits that were replayed")
        }
        .record_retracted_originals(),
    );
    let header = CommitContent {
        parents: vec![old.state.branch.list_parents()[0], retraction.to_parent()],
        ..describe_commit("Retract the changes to replayed rows")
    };
    let (upgrades, pins) = find_upgrades(
        &old.stores.mirror_store,
        old.get_history(),
        new.get_head(),
        head,
        head.get_version(),
    )?;
    let (commits, timeline) = (&[commits, &[retraction]].concat(), LogTimeline::default());
    let request =
        MergeRequest { commits, upgrades: &upgrades, time: header.time, ..MergeRequest::default() };
    let outcome = old.get_history().merge_and_resolve(
        new.get_head(),
        &timeline,
        request,
        &header,
        Side::Theirs,
    );
    let merged = match outcome {
        Ok(MergeOutcome::Merged(merged)) => merged,
        Ok(_) => return Ok(None),
        // This release may be unable to compute a migration that an earlier one applied.
        Err(HistoryError::Migrate(_))
            if old.get_history().get_plan(head, head.get_version())?.is_refused() =>
        {
            return Ok(None);
        }
        Err(error) => return Err(error.into()),
    };
    let mut kept = replace_head(new, merged.branch)?;
    kept.add_pins(pins).map(|()| Some(kept))
}

/// Commits those of `retractions` whose target the saved branch `name` has to that branch. Returns
/// false if it has writes that are not among `originals`, which may depend on the retracted ones.
fn retract_on_branch(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    name: &str,
    originals: &[Commit],
    retractions: &[Amendment],
) -> Result<bool> {
    let (mut branches, mut old) = (workspace.read_saved_branches()?, workspace.clone());
    let state = &branches.0[name];
    old.edit_working_set().clear();
    old.set_stored_branch(state.clone(), workspace.stores.get_nodes().get_object(&state.head)?);
    let commits = list_commits_after(&old, state.published.index)?;
    let [ids, original_ids]: [HashSet<_>; 2] =
        [&commits, originals].map(|commits| commits.iter().map(Commit::id).collect());
    let retractions = retractions.iter().filter(|it| ids.contains(&it.target));
    let retractions: Vec<_> = retractions.cloned().collect();
    let Some(first) = retractions.first() else { return Ok(true) };
    let later = commits.iter().skip_while(|commit| commit.id() != first.target);
    let mut others = later.filter(|commit| !original_ids.contains(&commit.id()));
    if others.any(|it| !it.changesets.is_empty()) {
        return Ok(false);
    }
    let Some(mut new) = retract_replayed_commits(factory, &old, &old, &[], &retractions)? else {
        return Ok(false);
    };
    new.store_objects()?;
    branches.0.insert(name.to_owned(), new.state.branch);
    workspace.write_saved_branches(&branches).map(|()| true)
}

/// Gives the clean workspace `kept` the uncommitted changes of `old`.
fn keep_uncommitted_changes(
    factory: &CommitFactory,
    kept: &mut Workspace,
    old: &Workspace,
) -> Result<()> {
    // Stashed changes that depend on a replayed commit conflict, and become plain edits instead.
    let (working_set, mut originals) = (old.get_working_set(), Vec::new());
    if set_uncommitted_changes(factory, kept, working_set.get_stashed_commits())?.is_err() {
        let stashed = working_set.get_stashed_commits().iter().filter(|it| it.has_writes());
        originals = describe_net_change(stashed.flat_map(list_original_ids).collect());
    }
    kept.set_snapshot(&old.get_snapshot()?, &working_set.reads)?;
    // A copy of the clone can commit the same edits.
    if !kept.get_working_set().tables.is_empty() {
        originals.extend(&working_set.replaced_commits);
        kept.edit_working_set().replaced_commits.extend(originals);
    }
    Ok(())
}
