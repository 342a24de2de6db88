//! Undoing a commit with a new one.

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitContent, CommitId, CommitKind, RowDelta};
use anabranch_sql::ReadLog;
use anabranch_table::Key;
use itertools::Itertools;

use super::deltas::create_conflict_error;
use super::{Precedence, apply_deltas, list_row_deltas};
use crate::merging::widen_branch;
use crate::storage::{Update, Workspace};
use crate::sync::MissingHistory;
use crate::{Error, Repository, Result};

impl Repository {
    /// Makes a commit that undoes the last commit of `revision`. It writes to the version that the
    /// commit was written at, so the change passes through later migrations. Returns `None` if the
    /// rows are already as before that commit.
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
        let mut missing = MissingHistory::default();
        let id = loop {
            let mut edited = Workspace::clone(&update);
            match self.undo_parts(&mut edited, &parts, &message) {
                Ok(id) => {
                    *update = edited;
                    break id;
                }
                Err(error) => missing.add(error)?,
            }
            widen_branch(&mut update, missing)?;
        };
        update.finish().map(|()| id)
    }

    /// Undoes each changeset, newest first, as a carried change, and commits them together.
    fn undo_parts(
        &self,
        workspace: &mut Workspace,
        parts: &[Commit],
        message: &str,
    ) -> Result<Option<CommitId>> {
        let history = workspace.get_history().clone();
        for changeset in parts.iter().flat_map(|commit| &commit.changesets).rev() {
            let branch = workspace.get_clean_branch().clone();
            let mut rows = history.get_head_at(&branch, changeset.version)?;
            for (table, writes) in &changeset.tables {
                let table = rows.schema.require_table(*table)?.clone();
                let deltas = list_row_deltas(history.get_nodes(), &table, writes);
                // A resolution may delete a row that no side had; its delta then has no valid row.
                let is_invertible = |(key, delta): &(Key, RowDelta)| match delta {
                    RowDelta::Delete(row) => table.decode_untrusted_row(key, row).is_ok(),
                    _ => true,
                };
                let deltas =
                    deltas.filter_ok(is_invertible).map_ok(|(key, delta)| (key, delta.invert()));
                apply_deltas(history.get_nodes(), &mut rows, &table, deltas, Precedence::Row)?;
            }
            let Some(changeset) = history.record_changeset(&branch, &rows, &ReadLog::default())?
            else {
                continue;
            };
            let content = self.describe_commit(&branch, CommitKind::Carried, "");
            let commit = Commit::new(CommitContent {
                parents: workspace.list_parents(),
                changesets: vec![changeset],
                ..content
            });
            let commits = std::slice::from_ref(&commit);
            let branch =
                self.merge_commits(&history, &branch, commits, &[])?.map_err(|conflict| {
                    create_conflict_error(format!(
                        "the commit cannot be reverted: {}",
                        conflict.message
                    ))
                })?;
            workspace.carry(commit, branch);
        }
        self.commit_workspace(workspace, message)
    }
}
