//! Undoing a commit with a new one.

use std::collections::BTreeMap;

use anabranch_base::ErrorCode;
use anabranch_history::resolve::WriteReport;
use anabranch_history::{
    Branch, Changeset, Commit, CommitContent, CommitId, CommitKind, Conflict, HistoryError,
    LogTimeline, RowDelta,
};
use anabranch_mirror::MissingHistory;
use anabranch_protocol::DEFAULT_BRANCH;

use super::RevisionReader;
use super::diff::{is_merge_commit, list_commit_parts};
use super::rewrite::merge_separated;
use crate::announcement::{create_short_timeout_connections, finish_merge};
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::widen_branch;
use crate::pending::{find_tips, list_pending_commits};
use crate::remote::list_work_versions;
use crate::storage::{CloneStorage, Update};
use crate::{Error, Result, WriteListing};

/// What a revert did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevertReport {
    /// The new commit, unless no write of the reverted one was in effect.
    pub commit: Option<CommitId>,
    /// The writes that it has skipped.
    pub writes: WriteListing,
}

/// Implements [`crate::Repository::revert_with_report`].
pub(crate) fn revert_commit(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    revision: &str,
) -> Result<RevertReport> {
    let mut update = Update::begin(storage)?;
    update.require_clean("a revert")?;
    let work_versions = list_work_versions(&update)?;
    let found = RevisionReader::new(&update, connections).find_commit(revision)?;
    let reverted = found.get_commit().clone();
    let info = update.get_head().get_version_info(reverted.schema_version);
    if info.map(|info| info.chain_hash) != Some(reverted.chain_hash) {
        let message = format!(
            "commit {:.12} was written on a schema that this branch does not have",
            reverted.id()
        );
        return Err(Error::refuse(ErrorCode::SchemaVersion, message));
    }
    let parts = list_commit_parts(connections, &update, found)?;
    if is_merge_commit(&parts) {
        let message =
            format!("commit {:.12} is a merge, and has no writes of its own", reverted.id());
        let hint = "revert the merged commits, which `anabranch log` lists, newest first";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    if !update.get_history().uses_guard() {
        require_pulled_inserts(&update, &parts)?;
    } else if reverted.is_resolution() {
        let message = format!(
            "commit {:.12} cannot be reverted, because the conflicts that it resolves would return",
            reverted.id()
        );
        let hint = "make the change with `anabranch sql`";
        return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
    }
    let header = CommitFactory::new(storage.get_options()).describe_commit(
        update.get_head(),
        CommitKind::Regular,
        &reverted.format_revert_message(),
    );
    let mut missing = MissingHistory::default();
    let merged = loop {
        match merge_revert(&update, &parts, &header) {
            Ok(merged) => break merged,
            Err(error) => error.record_missing_history(&mut missing)?,
        }
        widen_branch(&mut update, connections, missing)?;
    };
    let MergedRevert { commits, head, report } = merged.map_err(|conflict| {
        let message = format!(
            "commit {:.12} cannot be reverted, because other writes depend on it: {}",
            reverted.id(),
            conflict.message
        );
        let hint = "revert those commits first, or make the change with `anabranch sql`";
        Error::refuse_with_hint(ErrorCode::Conflict, message, hint)
    })?;
    let (commit, writes) =
        (&commits[0], WriteListing::from_report(update.get_history(), &head, &report)?);
    // A write that another one hides is retracted too, although no row changes.
    if commit.amendments.is_empty() {
        return Ok(RevertReport { commit: None, writes });
    }
    require_live_version(&update, commit)?;
    update.set_head(head);
    update.state.branch.tips = find_tips(&commits);
    finish_merge(update, &work_versions)
        .map(|()| RevertReport { commit: Some(commit.id()), writes })
}

/// Fails if `parts` update or delete a row with a content key whose insert was pushed but not pulled. The
/// remote may have moved that row to another key, and the copy would keep the reverted write.
fn require_pulled_inserts(update: &Update, parts: &[Commit]) -> Result<()> {
    let (history, head, state) = (update.get_history(), update.get_head(), &update.state.branch);
    let (nodes, mut edits) = (history.get_nodes(), BTreeMap::<_, Vec<_>>::new());
    for Changeset { version, tables } in parts.iter().flat_map(|commit| &commit.changesets) {
        let schema = history.get_schema(head, *version)?;
        for (id, writes) in tables {
            if let Some(table) = schema.get_table(*id).filter(|it| it.content_key.is_some()) {
                edits.entry((*version, *id)).or_default().push((table.clone(), writes));
            }
        }
    }
    let Some(upstream) = state.upstream.as_ref().filter(|_| !edits.is_empty()) else {
        return Ok(());
    };
    // A branch that was never pushed has the upstream of its source, and no remote branch to pull.
    let command = if upstream.branch == update.state.branch_name { "pull" } else { "sync" };
    let mut sent = list_pending_commits(nodes, head, state, state.published.index)?;
    sent.retain(|it| it.is_acknowledged(state) || state.progress.has_commits_in_doubt());
    if !sent.iter().any(|it| parts.contains(&it.commit)) {
        return Ok(());
    }
    for Changeset { version, tables } in sent.iter().flat_map(|it| &it.commit.changesets) {
        for (id, writes) in tables {
            for (table, edited) in edits.get(&(*version, *id)).into_iter().flatten() {
                for item in writes.list_deltas(nodes, table) {
                    if let (key, RowDelta::Insert(_)) = item?
                        && let Some(RowDelta::Update(_) | RowDelta::Delete(_)) =
                            edited.find_delta(nodes, table, &key)?
                    {
                        let message = format!(
                            "the remote may have moved row {} of {} to another content key",
                            table.format_key(&key),
                            table.name
                        );
                        let hint = format!("run `anabranch {command}`, then repeat the revert");
                        return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
                    }
                }
            }
        }
    }
    Ok(())
}

/// A revert that has no conflict.
struct MergedRevert {
    /// The reverting commit, and then any that moves a restored row to another content key.
    commits: Vec<Commit>,
    /// The head with `commits` merged.
    head: Branch,
    report: WriteReport,
}

fn merge_revert(
    update: &Update,
    parts: &[Commit],
    header: &CommitContent,
) -> Result<Result<MergedRevert, Conflict>> {
    let (history, head) = (update.get_history(), update.get_head());
    let timeline = LogTimeline::default();
    let is_present = match history.list_missing_commits(head, &timeline, parts) {
        Err(HistoryError::UnknownParent { .. }) => false,
        missing => missing?.is_empty(),
    };
    if let Some(reverted) = parts.last().filter(|_| !is_present) {
        let message = format!("the current branch does not have commit {:.12}", reverted.id());
        let hint = "run `anabranch switch` to a branch that has it";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    if history.uses_guard() {
        let (amendments, report) = match history.create_revert(head, &timeline, parts)? {
            Ok(revert) => revert,
            Err(conflict) => return Ok(Err(conflict)),
        };
        let content =
            CommitContent { parents: update.list_parents(), amendments, ..header.clone() };
        let result = merge_separated(update, vec![Commit::new(content)], CommitKind::Regular)?;
        return Ok(result.map(|(commits, head)| MergedRevert { commits, head, report }));
    }
    let amendments = match history.list_reverting_amendments(head, &timeline, parts)? {
        Ok(amendments) => amendments,
        Err(conflict) => return Ok(Err(conflict)),
    };
    let mut content =
        CommitContent { parents: update.list_parents(), amendments, ..header.clone() };
    loop {
        let commit = history.create_reverting_commit(head, &timeline, content.clone())?;
        let result = merge_separated(update, vec![commit], CommitKind::Regular)?;
        let result = result.map(|(commits, head)| MergedRevert {
            commits,
            head,
            report: WriteReport::default(),
        });
        let Ok(MergedRevert { head: merged, .. }) = &result else { return Ok(result) };
        let actions = history.list_uncaused_actions(merged, &content.amendments)?;
        if actions.is_empty() {
            return Ok(result);
        }
        content.amendments.extend(actions);
    }
}

/// Fails if `revert` writes to an older version that the remote's default branch has retired, so that it
/// could never merge this branch. A remote that does not answer prevents nothing.
fn require_live_version(update: &Update, revert: &Commit) -> Result<()> {
    let version = revert.get_oldest_written_version().filter(|it| *it < update.get_version());
    let Some((version, upstream)) = version.zip(update.state.branch.upstream.as_ref()) else {
        return Ok(());
    };
    let connections = create_short_timeout_connections(&update.storage);
    let remote = connections.get_remote_branch(update, Some(&upstream.remote));
    let Some(status) = remote.ok().and_then(|it| it.client.get_database_status().ok()) else {
        return Ok(());
    };
    let mut branches = status.branches.iter();
    if !branches.any(|it| it.name == DEFAULT_BRANCH && version < it.first_live_version) {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!(
            "the commit was written at schema version {version}, which the remote's branch \
             {DEFAULT_BRANCH:?} has retired"
        ),
        "print its rows with `anabranch show`, and make the opposite change with `anabranch sql`",
    ))
}
