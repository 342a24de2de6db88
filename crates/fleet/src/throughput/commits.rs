//! Makes the workload's commits in memory, so that the timed part only pushes.

use std::sync::Arc;

use anabranch_history::{Branch, Commit, CommitContent, History, Parent};
use anabranch_protocol::{DEFAULT_BRANCH, RemoteClient};
use anabranch_sql::{Engine, ResultSet, Transaction, parse_statements};
use anabranch_store::{CopyOptions, MemoryStore, copy_missing_chunks};
use anabranch_table::{SchemaVersion, Snapshot};
use anabranch_tree::{BulkContext, NodeStore, VisitTrees};
use anyhow::Result;

use crate::dataset::{HISTORY_END, IssueId, Timestamp};
use crate::workload::edit::{Edit, format_commit_message};

/// Holds the chunks of all simulated clones.
pub struct CommitFactory {
    pub history: History,
}

impl CommitFactory {
    pub fn new() -> Self {
        let nodes = NodeStore::with_cache_size(Arc::new(MemoryStore::default()), 8 << 30);
        Self { history: History::new(BulkContext::new(&nodes)) }
    }

    /// Returns a factory for many small databases, whose migrations start no threads.
    pub fn new_small() -> Self {
        let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
        Self { history: History::new(BulkContext::new(&nodes).with_thread_count(1)) }
    }

    /// Returns the remote's branch at `version`, with all its chunks.
    pub fn download_branch(&self, client: &RemoteClient, version: u32) -> Result<Branch> {
        let branch = client.get_branch(DEFAULT_BRANCH, Some(SchemaVersion(version)))?.branch;
        let mut roots = Vec::new();
        branch.visit_trees(&mut |tree| roots.extend(tree.list_references()));
        let store = self.history.get_nodes().get_chunk_store();
        copy_missing_chunks(client, &**store, &roots, &CopyOptions::default())?;
        Ok(branch)
    }

    /// Returns one commit for each of `edits`, as made by a clone of `origin` that never pulls.
    pub fn create_commits(
        &self,
        origin: &Branch,
        agent: u32,
        edits: &[Edit],
    ) -> Result<Vec<Commit>> {
        self.create_commits_with(&mut self.create_engine(), origin, agent, edits)
    }

    pub fn create_engine(&self) -> Engine {
        Engine::new(self.history.get_nodes().clone())
    }

    /// Like `create_commits`, with an `engine` that the caller reuses.
    pub fn create_commits_with(
        &self,
        engine: &mut Engine,
        origin: &Branch,
        agent: u32,
        edits: &[Edit],
    ) -> Result<Vec<Commit>> {
        let history = &self.history;
        let (mut branch, mut commits) = (origin.clone(), Vec::<Commit>::new());
        for edit in edits {
            let (content, snapshot) = self.record_edit(engine, &branch, agent, edit)?;
            let mut parents = vec![Parent::Entry(origin.get_tip())];
            parents.extend(commits.last().map(Commit::to_parent));
            let commit = Commit::new(CommitContent { parents, ..content });
            if commits.len() + 1 < edits.len() {
                branch = history.append_commit(&branch, commit.clone(), &snapshot)?;
            }
            commits.push(commit);
        }
        Ok(commits)
    }

    /// Runs `edit` on the head of `branch`. Returns its commit without parents, and the new rows.
    pub fn record_edit(
        &self,
        engine: &mut Engine,
        branch: &Branch,
        agent: u32,
        edit: &Edit,
    ) -> Result<(CommitContent, Snapshot)> {
        let mut transaction =
            Transaction::new(self.history.get_head(branch)?, &agent.to_le_bytes());
        for statement in parse_statements(&edit.sql)? {
            engine.execute(&mut transaction, &statement, &[], &mut ResultSet::default())?;
        }
        let Transaction { snapshot, reads, .. } = transaction;
        let changeset = self.history.record_changeset(branch, &snapshot, &reads)?;
        let content = CommitContent {
            schema_version: branch.get_version(),
            chain_hash: branch.get_chain_hash(),
            author: format!("agent-{agent}"),
            message: format_commit_message(agent, edit.sequence),
            changesets: changeset.into_iter().collect(),
            ..CommitContent::default()
        };
        Ok((content, snapshot))
    }
}

/// Returns an edit that inserts `row_count` events at schema `version`.
pub fn create_bulk_edit(row_count: u64, version: u32) -> Edit {
    let (id_column, id_value) = if version == 1 { ("id, ", "'bulk-' || i, ") } else { ("", "") };
    let sql = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count}) \
         INSERT INTO events ({id_column}issue_id, kind, actor, new_value, created_at) \
         SELECT {id_value}'{}', 'imported', 'importer', printf('%0120d', i), '{}' FROM n",
        IssueId(0),
        Timestamp(HISTORY_END)
    );
    Edit { sequence: 1, sql, ..Edit::default() }
}
