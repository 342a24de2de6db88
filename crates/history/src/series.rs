//! Records a series of commits, each on the rows of the one before, without merging them.

use anabranch_sql::{DividedEdits, ReadLog};
use anabranch_table::Snapshot;

use crate::{Branch, Commit, CommitContent, CommitKind, History, Parent, Result};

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

    /// Adds the commit that turns [`Self::get_rows`] into `edited`, unless no synced row differs. Returns it after
    /// the stashed commits of `parts`. `reads` describes the statements, and `content` has the author, time,
    /// nonce and message.
    pub fn add_commit(
        &mut self,
        edited: Snapshot,
        (mut reads, mut parts): (ReadLog, DividedEdits),
        content: CommitContent,
    ) -> Result<Vec<Commit>> {
        // As in a clone, operations whose net change is empty make no commit.
        let start = self.get_rows()?;
        if edited.has_equal_tables(self.history.get_nodes(), &start)? {
            return Ok(Vec::new());
        }
        parts.omit_undone_updates(self.history.get_nodes(), &start, &edited)?;
        let content = CommitContent {
            parents: [Parent::Entry(self.branch.tip)].into_iter().chain(self.last_commit).collect(),
            schema_version: self.branch.get_version(),
            chain_hash: self.branch.get_chain_hash(),
            ..content
        };
        let mut commits = Vec::new();
        let record_all = || {
            if !parts.finished.is_empty() {
                let (kind, message) = (CommitKind::Stashed, String::new());
                let stashed = CommitContent { kind, message, ..content.clone() };
                for part in parts.finished {
                    reads.operations = part.operations;
                    self.record_rows(part.rows, &reads, stashed.clone(), &mut commits)?;
                }
                reads.operations = parts.current;
            }
            self.record_rows(edited, &reads, content, &mut commits)
        };
        if let Err(error) = record_all() {
            return self.set_rows(start).and(Err(error));
        }
        self.last_commit = commits.last().map(Commit::to_parent).or(self.last_commit);
        Ok(commits)
    }

    /// Makes `rows` the head, and appends their commit to `commits`, which are its stashed parents.
    fn record_rows(
        &mut self,
        rows: Snapshot,
        reads: &ReadLog,
        mut content: CommitContent,
        commits: &mut Vec<Commit>,
    ) -> Result<()> {
        content.changesets.extend(self.history.record_changeset(&self.branch, &rows, reads)?);
        // Without changes of its own, a visible commit still delivers the stashed ones.
        if content.has_writes() || (content.kind != CommitKind::Stashed && !commits.is_empty()) {
            content.parents.extend(commits.iter().map(Commit::to_parent));
            commits.push(Commit::new(content));
        }
        self.set_rows(rows)
    }

    fn set_rows(&mut self, rows: Snapshot) -> Result<()> {
        self.branch.get_state_mut(self.branch.get_version())?.head = rows.tables;
        Ok(())
    }
}
