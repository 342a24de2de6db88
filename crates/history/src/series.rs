//! Records a series of commits, each on the rows of the one before, without merging them.

use anabranch_sql::ReadLog;
use anabranch_table::Snapshot;

use crate::{Branch, Commit, CommitContent, History, Parent, Result};

/// Commits that continue the tip of a branch. One merge of them all gives [`Self::get_rows`].
pub struct CommitSeries<'a> {
    history: &'a History,
    /// Its head has the writes of the commits, which its log lacks.
    branch: Branch,
    last_commit: Option<Parent>,
}

impl<'a> CommitSeries<'a> {
    /// Starts a series at the tip of `branch`.
    pub fn new(history: &'a History, branch: Branch) -> Self {
        Self { history, branch, last_commit: None }
    }

    /// Returns the rows after the commits so far.
    pub fn get_rows(&self) -> Result<Snapshot> {
        self.history.get_head(&self.branch)
    }

    /// Adds the commit that turns [`Self::get_rows`] into `edited`, unless no synced row differs.
    /// `reads` describes the statements, and `content` has the author, time, nonce and message.
    pub fn add_commit(
        &mut self,
        edited: Snapshot,
        reads: &ReadLog,
        content: CommitContent,
    ) -> Result<Option<Commit>> {
        // As in a clone, operations whose net change is empty make no commit.
        if edited.has_equal_tables(self.history.get_nodes(), &self.get_rows()?)? {
            return Ok(None);
        }
        let Some(changeset) = self.history.record_changeset(&self.branch, &edited, reads)? else {
            return Ok(None);
        };
        let version = self.branch.get_version();
        let commit = Commit::new(CommitContent {
            parents: [Parent::Entry(self.branch.tip)].into_iter().chain(self.last_commit).collect(),
            schema_version: version,
            chain_hash: self.branch.get_chain_hash(),
            changesets: vec![changeset],
            ..content
        });
        self.branch.get_state_mut(version)?.head = edited.tables;
        self.last_commit = Some(commit.to_parent());
        Ok(Some(commit))
    }
}
