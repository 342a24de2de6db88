//! A minimal in-memory clone. It verifies every root hash that it pulls.

use std::sync::Arc;

use anabranch_history::{Branch, Commit, CommitContent, Entry, History, Parent};
use anabranch_migrate::{MigrationFile, compute_chain_hash};
use anabranch_protocol::{
    CloneId, CloneIdentity, DEFAULT_BRANCH, DatabaseId, EntryBlock, ExpectedHistory, PullRequest,
    PushStatus, RemoteClient, RemoteError, SyncReply, SyncRequest, UpgradeState,
};
use anabranch_sql::{Engine, ResultSet, Transaction, parse_statements};
use anabranch_store::{CopyOptions, MemoryStore, copy_missing_chunks};
use anabranch_table::{RootHash, SchemaVersion, Value};
use anabranch_tree::{BulkContext, NodeStore, Tree, VisitTrees, persist_trees};

pub struct TestClone {
    pub client: Arc<RemoteClient>,
    pub branch_name: String,
    /// The remote's branch as last pulled. Commits are not applied to it.
    pub branch: Branch,
    pub history: History,
    pub push_epoch: u64,
    pub id: CloneId,
    database_id: DatabaseId,
}

impl TestClone {
    pub fn download(client: Arc<RemoteClient>, version: Option<SchemaVersion>) -> Self {
        let lease = client.get_branch(DEFAULT_BRANCH, version).unwrap();
        let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
        let clone = Self {
            client,
            branch_name: DEFAULT_BRANCH.into(),
            branch: lease.branch,
            history: History::new(BulkContext::new(&nodes)),
            push_epoch: 0,
            id: CloneId(rand::random()),
            database_id: lease.database_id,
        };
        let mut trees = Vec::new();
        clone.branch.visit_trees(&mut |tree| trees.push(tree.as_canonical().unwrap().clone()));
        clone.fetch_trees(&trees);
        clone
    }

    fn fetch_trees(&self, trees: &[Tree]) {
        let roots: Vec<_> = trees.iter().filter_map(Tree::root_hash).collect();
        let store = self.history.get_nodes().get_chunk_store();
        copy_missing_chunks(&*self.client, &**store, &roots, &CopyOptions::default()).unwrap();
    }

    fn execute(&self, sql: &str) -> (Transaction, ResultSet) {
        let head = self.history.get_head(&self.branch).unwrap();
        let (mut transaction, mut result) =
            (Transaction::new(head, &self.id.0), ResultSet::default());
        let mut engine = Engine::new(self.history.get_nodes().clone());
        for statement in parse_statements(sql).unwrap() {
            engine.execute(&mut transaction, &statement, &[], &mut result).unwrap();
        }
        (transaction, result)
    }

    pub fn query_integer(&self, sql: &str) -> i64 {
        match self.execute(sql).1.rows[0][0] {
            Value::Integer(value) => value,
            ref value => panic!("{sql} returned {value}"),
        }
    }

    pub fn compute_root_hash(&self) -> RootHash {
        self.history.get_head(&self.branch).unwrap().get_root_hash().unwrap()
    }

    /// Returns a commit of the changes that `sql` makes to the last pulled state.
    pub fn commit(&self, sql: &str) -> Commit {
        let Transaction { snapshot, reads, .. } = self.execute(sql).0;
        let changeset = self.history.record_changeset(&self.branch, &snapshot, &reads);
        let commit = Commit::new(CommitContent {
            parents: vec![Parent::Entry(self.branch.get_tip())],
            schema_version: self.branch.get_version(),
            chain_hash: self.branch.get_chain_hash(),
            nonce: rand::random(),
            changesets: changeset.unwrap().into_iter().collect(),
            ..CommitContent::default()
        });
        persist_trees(self.history.get_nodes(), &commit.list_trees()).unwrap();
        commit
    }

    /// Returns a request that pushes `commits` and pulls up to this clone's version.
    pub fn create_request(&self, commits: &[Commit]) -> SyncRequest {
        let (version, chain_hash) = (self.branch.get_version(), self.branch.get_chain_hash());
        let (id, name, push_epoch) = (self.id, format!("{:.8}", self.id), self.push_epoch);
        let (after, max_version) = (self.branch.get_tip(), Some(version));
        SyncRequest {
            database_id: Some(self.database_id),
            clone: Some(CloneIdentity {
                id,
                name,
                version,
                chain_hash,
                push_epoch,
                ..Default::default()
            }),
            commits: commits.to_vec(),
            pull: Some(PullRequest { after, max_version, ..PullRequest::default() }),
            ..SyncRequest::default()
        }
    }

    pub fn send(&self, request: SyncRequest) -> Result<SyncReply, RemoteError> {
        self.client.sync(&self.branch_name, request, &**self.history.get_nodes().get_chunk_store())
    }

    pub fn sync(&mut self, commits: &[Commit]) -> Result<Option<PushStatus>, RemoteError> {
        let reply = self.send(self.create_request(commits))?;
        let pulled = reply.pulled.unwrap();
        let mut entries = EntryBlock::decode_entries(&pulled.blocks).unwrap();
        while !entries.is_empty() {
            self.fetch_trees(&entries.iter().flat_map(Entry::list_trees).collect::<Vec<_>>());
            self.branch = self.history.apply_entries(&self.branch, &entries).unwrap();
            let indexes = self.branch.get_tip().index + 1..=pulled.last_index;
            entries = self.client.get_entries(&self.branch_name, indexes)?;
        }
        Ok(reply.push_status)
    }

    pub fn pull(&mut self) {
        self.sync(&[]).unwrap();
    }

    pub fn push(&mut self, commit: &Commit) -> PushStatus {
        self.sync(std::slice::from_ref(commit)).unwrap().unwrap()
    }

    /// Commits and pushes `sql`, which must be accepted.
    pub fn write(&mut self, sql: &str) -> Commit {
        let commit = self.commit(sql);
        let status = self.push(&commit);
        assert!(matches!(status, PushStatus::Accepted(_)), "{sql}: {status:?}");
        commit
    }

    /// Asks the remote to build `text` as the version after this clone's.
    pub fn request_upgrade(
        &self,
        text: &str,
        should_switch: bool,
    ) -> Result<UpgradeState, RemoteError> {
        let version = SchemaVersion(self.branch.get_version().0 + 1);
        let file = MigrationFile { version, name: "test".into(), text: text.into() };
        let chain_hash = compute_chain_hash(&self.branch.get_chain_hash(), &file).unwrap();
        let entry = Some(self.branch.get_tip());
        let history = ExpectedHistory { database_id: Some(self.database_id), entry };
        self.client.upgrade(
            &self.branch_name,
            history,
            file,
            chain_hash,
            match should_switch {
                true => anabranch_protocol::UpgradeGoal::Switch { store_timeout: None },
                false => anabranch_protocol::UpgradeGoal::Stage,
            },
            &mut |_| {},
        )
    }

    /// Upgrades the remote and then this clone.
    pub fn upgrade(&mut self, text: &str) {
        let state = self.request_upgrade(text, true).unwrap();
        assert!(matches!(state, UpgradeState::Switched { .. }), "{state:?}");
        self.migrate();
    }

    /// Runs the remote's next migration and verifies the result against the upgrade entry.
    pub fn migrate(&mut self) {
        self.pull();
        let index = self.branch.get_tip().index + 1;
        let entry = self.client.get_entries(&self.branch_name, index..=index).unwrap().remove(0);
        let plan = self.history.compile_plan(&self.branch, &entry.upgrades[0]).unwrap();
        let head = self.history.get_head(&self.branch).unwrap();
        let run = plan.run(self.history.get_context(), &head).unwrap();
        self.branch = self.history.apply_upgrade(&self.branch, &entry, &run).unwrap();
        self.pull();
    }
}
