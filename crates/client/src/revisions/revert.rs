//! Undoing a commit with a new one.

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, History, list_undoing_amendments,
};
use anabranch_table::SchemaVersion;

use crate::merging::widen_branch;
use crate::storage::Update;
use crate::sync::MissingHistory;
use crate::{Error, Repository, Result};

impl Repository {
    /// Makes a commit that undoes the last commit of `revision`. The rows become those of a
    /// history without that commit's writes. Returns `None` if that changes no row.
    pub fn revert(&self, revision: &str) -> Result<Option<CommitId>> {
        let mut update = Update::begin(self)?;
        update.require_clean("a revert")?;
        let found = self.find_commit(&update, revision)?;
        let reverted = found.get_commit().clone();
        let info = update.get_head().get_version_info(reverted.schema_version);
        if info.map(|info| info.chain_hash) != Some(reverted.chain_hash) {
            let message = format!(
                "commit {:.12} was written on a schema that this branch does not have",
                reverted.id()
            );
            return Err(Error::refuse(ErrorCode::SchemaVersion, message));
        }
        let parts = self.list_commit_parts(&update, found)?;
        let subject = reverted.message.lines().next().unwrap_or_default();
        let message = format!("Revert \"{subject}\"\n\nThis reverts commit {}.", reverted.id());
        let commit = Commit::new(CommitContent {
            parents: update.list_parents(),
            amendments: list_undoing_amendments(&parts),
            ..self.describe_commit(update.get_head(), CommitKind::Regular, &message)
        });
        let Some(oldest_version) = commit.get_oldest_written_version() else { return Ok(None) };
        let (commits, mut missing) = (std::slice::from_ref(&commit), MissingHistory::default());
        let merged = loop {
            match self.merge_commits(update.get_history(), update.get_head(), commits, &[]) {
                Ok(merged) => break merged,
                Err(error) => missing.add(error)?,
            }
            widen_branch(&mut update, missing)?;
        };
        let head = merged.map_err(|conflict| {
            let message = format!(
                "commit {:.12} cannot be reverted, because other writes depend on it: {}",
                reverted.id(),
                conflict.message
            );
            let hint = "revert those commits first, or make the change with `anabranch sql`";
            Error::refuse_with_hint(ErrorCode::Conflict, message, hint)
        })?;
        if has_equal_rows(update.get_history(), [update.get_head(), &head], oldest_version)? {
            return Ok(None);
        }
        update.set_head(head);
        update.state.branch.tips = vec![commit.to_parent()];
        update.finish().map(|()| Some(commit.id()))
    }
}

/// Returns whether two states of a branch have the same rows at `oldest_version` and later.
fn has_equal_rows(
    history: &History,
    [left, right]: [&Branch; 2],
    oldest_version: SchemaVersion,
) -> Result<bool> {
    for version in (oldest_version.0..=left.get_version().0).map(SchemaVersion) {
        let compute_root =
            |branch| history.get_head_at(branch, version).map(|it| it.compute_root_hash());
        if compute_root(left)? != compute_root(right)? {
            return Ok(false);
        }
    }
    Ok(true)
}
