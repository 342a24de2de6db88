//! Committing the working set.

use anabranch_history::{Commit, CommitContent, CommitId, CommitKind};

use crate::storage::{Update, Workspace};
use crate::{Repository, Result};

impl Workspace {
    /// Makes `commit`, which records the whole working set, the tip of the branch.
    pub(crate) fn append_commit(&mut self, commit: Commit) -> Result<()> {
        let tip = commit.to_parent();
        let head = self.get_history().append_commit(
            self.get_clean_branch(),
            commit,
            &self.get_snapshot()?,
        )?;
        self.set_head(head);
        self.state.branch.tips = vec![tip];
        self.edit_working_set().clear();
        Ok(())
    }

    /// Like [`Workspace::record_commit`], but returns a commit without writes if nothing changed.
    pub(crate) fn create_commit(&self, content: CommitContent) -> Result<Commit> {
        let create_empty =
            || Commit::new(CommitContent { parents: self.list_parents(), ..content.clone() });
        Ok(self.record_commit(content.clone())?.unwrap_or_else(create_empty))
    }

    /// Commits the working set, unless it is clean. `content` has all but parents and writes.
    pub(crate) fn commit(&mut self, content: CommitContent) -> Result<Option<CommitId>> {
        if !self.get_working_set().is_dirty() {
            return Ok(None);
        }
        // Without changes of its own, the commit only delivers the carried ones.
        let commit = self.create_commit(content)?;
        let id = commit.id();
        self.append_commit(commit)?;
        Ok(Some(id))
    }
}

impl Repository {
    /// Commits all uncommitted changes. Returns `None`, and makes no commit, if there are none.
    pub fn commit(&self, message: &str) -> Result<Option<CommitId>> {
        let mut update = Update::begin(self)?;
        let id = self.commit_workspace(&mut update, message)?;
        update.finish()?;
        Ok(id)
    }

    pub(crate) fn commit_workspace(
        &self,
        workspace: &mut Workspace,
        message: &str,
    ) -> Result<Option<CommitId>> {
        workspace.commit(self.describe_commit(workspace.get_head(), CommitKind::Regular, message))
    }
}
