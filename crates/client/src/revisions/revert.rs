//! Undoing commits with a new one.

use anabranch_base::ErrorCode;
use anabranch_history::resolve::WriteReport;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, Conflict, HistoryError, LogTimeline,
};
use anabranch_mirror::MissingHistory;
use itertools::Itertools;

use super::RevisionReader;
use super::diff::{is_merge_commit, list_commit_parts};
use super::rewrite::merge_separated;
use crate::announcement::finish_merge;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::widen_branch;
use crate::pending::find_tips;
use crate::remote::{list_work_versions, require_live_version};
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

/// Implements [`crate::Repository::revert_commits`].
pub(crate) fn revert_commits(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    revisions: &[&str],
) -> Result<RevertReport> {
    let mut update = Update::begin(storage)?;
    update.require_clean("a revert")?;
    let work_versions = list_work_versions(&update)?;
    let mut groups = Vec::new();
    for revision in revisions {
        groups.push(list_revertible_parts(&update, connections, revision)?);
    }
    let groups = groups.into_iter().unique_by(|(reverted, _)| reverted.id()).collect_vec();
    require_distinct_targets(&groups)?;
    let parts = groups.iter().flat_map(|(_, parts)| parts.iter().cloned());
    let parts = parts.unique_by(Commit::id).collect_vec();
    let header = CommitFactory::new(storage.get_options()).describe_commit(
        update.get_head(),
        CommitKind::Regular,
        &groups.iter().map(|(reverted, _)| reverted.format_revert_message()).join("\n\n"),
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
            "commit {} cannot be reverted, because other writes depend on it: {}",
            groups.iter().map(|(reverted, _)| format!("{:.12}", reverted.id())).join(" or "),
            conflict.message
        );
        let hint = "revert those commits first or in the same command, or make the change with `anabranch sql`";
        Error::refuse_with_hint(ErrorCode::Conflict, message, hint)
    })?;
    let (commit, writes) =
        (&commits[0], WriteListing::from_report(update.get_history(), &head, &report)?);
    // A write that another one hides is retracted too, although no row changes.
    if commit.amendments.is_empty() {
        return Ok(RevertReport { commit: None, writes });
    }
    if let Some(version) = commit.get_oldest_written_version() {
        let alternative = "print its rows with `anabranch show`, and make the opposite change with `anabranch sql`";
        require_live_version(&update, version, alternative)?;
    }
    update.set_head(head);
    update.state.branch.tips = find_tips(&commits);
    finish_merge(update, &work_versions)
        .map(|()| RevertReport { commit: Some(commit.id()), writes })
}

/// Returns the last commit of `revision` and the commits that hold its writes, unless it cannot be reverted.
fn list_revertible_parts(
    update: &Update,
    connections: &ConnectionCache,
    revision: &str,
) -> Result<(Commit, Vec<Commit>)> {
    let found = RevisionReader::new(update, connections).find_commit(revision)?;
    let reverted = found.get_commit().clone();
    let info = update.get_head().get_version_info(reverted.schema_version);
    if info.map(|info| info.chain_hash) != Some(reverted.chain_hash) {
        let message = format!(
            "commit {:.12} was written on a schema that this branch does not have",
            reverted.id()
        );
        return Err(Error::refuse(ErrorCode::SchemaVersion, message));
    }
    let parts = list_commit_parts(connections, update, found)?;
    if is_merge_commit(&parts) {
        let message =
            format!("commit {:.12} is a merge, and has no writes of its own", reverted.id());
        let hint = "revert the merged commits, which `anabranch log` lists, newest first";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    if reverted.is_resolution() {
        let message = format!(
            "commit {:.12} cannot be reverted, because the conflicts that it resolves would return",
            reverted.id()
        );
        let hint = "make the change with `anabranch sql`";
        return Err(Error::refuse_with_hint(ErrorCode::Conflict, message, hint));
    }
    Ok((reverted, parts))
}

/// Fails if two of the reverted commits amend one commit, because their revert could amend a write twice.
fn require_distinct_targets(groups: &[(Commit, Vec<Commit>)]) -> Result<()> {
    let targets = groups.iter().flat_map(|(_, parts)| {
        parts.iter().flat_map(|part| &part.amendments).map(|amendment| amendment.target).unique()
    });
    let Some(target) = targets.duplicates().next() else { return Ok(()) };
    let message = format!("several of these commits undo writes of commit {target:.12}");
    Err(Error::refuse_with_hint(ErrorCode::Usage, message, "revert them one at a time"))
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
    let absent = match history.list_missing_commits(head, &timeline, parts) {
        Err(HistoryError::UnknownParent { .. }) => parts.to_vec(),
        missing => missing?,
    };
    if !absent.is_empty() {
        let ids = absent
            .iter()
            .filter(|it| it.is_visible())
            .map(|it| format!("{:.12}", it.id()))
            .join(" or ");
        let message = format!("the current branch does not have commit {ids}");
        let hint = "run `anabranch switch` to a branch that has it";
        return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
    }
    let (amendments, report) = match history.create_revert(head, &timeline, parts)? {
        Ok(revert) => revert,
        Err(conflict) => return Ok(Err(conflict)),
    };
    let content = CommitContent { parents: update.list_parents(), amendments, ..header.clone() };
    let result = merge_separated(update, vec![Commit::new(content)], CommitKind::Regular)?;
    Ok(result.map(|(commits, head)| MergedRevert { commits, head, report }))
}
