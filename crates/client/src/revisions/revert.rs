//! Undoing a commit with a new one.

use anabranch_base::ErrorCode;
use anabranch_history::resolve::WriteReport;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, Conflict, HistoryError, LogTimeline,
};
use anabranch_mirror::MissingHistory;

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
    if reverted.is_resolution() {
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
    if let Some(version) = commit.get_oldest_written_version() {
        let alternative = "print its rows with `anabranch show`, and make the opposite change with `anabranch sql`";
        require_live_version(&update, version, alternative)?;
    }
    update.set_head(head);
    update.state.branch.tips = find_tips(&commits);
    finish_merge(update, &work_versions)
        .map(|()| RevertReport { commit: Some(commit.id()), writes })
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
    let (amendments, report) = match history.create_revert(head, &timeline, parts)? {
        Ok(revert) => revert,
        Err(conflict) => return Ok(Err(conflict)),
    };
    let content = CommitContent { parents: update.list_parents(), amendments, ..header.clone() };
    let result = merge_separated(update, vec![Commit::new(content)], CommitKind::Regular)?;
    Ok(result.map(|(commits, head)| MergedRevert { commits, head, report }))
}
