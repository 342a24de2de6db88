//! An in-memory history, with commits that are made through SQL.

use std::sync::Arc;

use anabranch_history::{
    Branch, Changeset, ClaimGuard, Commit, CommitContent, CommitKind, ConflictKind, History,
    LogTimeline, MergeOutcome, MergeRequest, Merged, Parent, Push, Upgrade, WriteIndex,
};
use anabranch_history::{Side, resolve::ResolveOptions};
use anabranch_migrate::MigrationFile;
use anabranch_sql::{Engine, ResultSet, SqlError, Transaction, parse_statements};
use anabranch_store::MemoryStore;
use anabranch_table::{SchemaVersion, Snapshot};
use anabranch_tree::{BulkContext, DeltaScope, NodeStore};

pub fn create_history() -> History {
    let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
    History::new(BulkContext::new(&nodes).with_thread_count(1))
}

pub fn create_file(version: u32, text: &str) -> MigrationFile {
    MigrationFile { version: SchemaVersion(version), name: "test".into(), text: text.into() }
}

/// Returns `file` with its run on an empty database. `previous` is the schema that it migrates.
pub fn create_upgrade(history: &History, previous: &Branch, file: MigrationFile) -> Upgrade {
    let plan = history.compile_plan(previous, &file);
    let plan = plan.unwrap_or_else(|error| panic!("{}: {error}", file.text));
    let input = Snapshot::new(plan.previous_schema().clone());
    Upgrade { run: plan.run(history.get_context(), &input).unwrap(), file }
}

pub fn execute(
    engine: &mut Engine,
    transaction: &mut Transaction,
    sql: &str,
) -> Result<(), SqlError> {
    for statement in parse_statements(sql)? {
        engine.execute(transaction, &statement, &[], &mut ResultSet::default())?;
    }
    Ok(())
}

/// Returns the fields of a commit without writes on the newest version of `branch`.
pub fn describe_commit(branch: &Branch, parents: Vec<Parent>, nonce: u64) -> CommitContent {
    CommitContent {
        kind: CommitKind::Regular,
        parents,
        schema_version: branch.get_version(),
        chain_hash: branch.get_chain_hash(),
        nonce,
        ..CommitContent::default()
    }
}

/// Merges `commits` and `upgrades`, which must not conflict.
#[track_caller]
pub fn merge(
    history: &History,
    branch: &Branch,
    commits: &[Commit],
    upgrades: &[Upgrade],
) -> Merged {
    let request = MergeRequest { commits, upgrades, ..MergeRequest::default() };
    match history.merge(branch, &LogTimeline::default(), request).unwrap() {
        MergeOutcome::Merged(merged) => *merged,
        MergeOutcome::Unchanged => panic!("the branch has every commit"),
        MergeOutcome::Conflicted(result) => panic!("unexpected {:?}", result.conflicts),
    }
}

/// One state of a branch. Each method returns another state.
#[derive(Clone)]
pub struct Database {
    pub history: History,
    pub branch: Branch,
}

impl Database {
    /// Returns a database whose first migration is `schema`.
    pub fn new(schema: &str) -> Self {
        Self { history: create_history(), branch: Branch::default() }.migrate(schema)
    }

    /// Returns the same state after a restart. Its edits become deltas of `scope`.
    pub fn with_deferred_edits(&self, scope: DeltaScope) -> Self {
        let hash = self.history.get_nodes().put_object(&self.branch, &[]).unwrap();
        let chunks = self.history.get_nodes().get_chunk_store().clone();
        let nodes = NodeStore::new(chunks).with_deferred_edits(scope);
        Self { history: self.history.with_nodes(&nodes), branch: nodes.get_object(&hash).unwrap() }
    }

    pub fn with_bulk_writes(&self) -> Self {
        Self { history: self.history.clone().with_bulk_row_count(0), ..self.clone() }
    }

    pub fn migrate(&self, text: &str) -> Self {
        let file = create_file(self.branch.get_version().0 + 1, text);
        let upgrade = create_upgrade(&self.history, &self.branch, file);
        Self { branch: merge(&self.history, &self.branch, &[], &[upgrade]).branch, ..self.clone() }
    }

    /// Returns a commit of `sql` whose parent is the last entry.
    pub fn commit(&self, sql: &str) -> Commit {
        self.create_commit(sql, CommitKind::Regular).0
    }

    /// Returns a revert of `commit` whose parent is the last entry, unless that is refused.
    pub fn describe_revert(&self, commit: &Commit) -> Option<CommitContent> {
        let (Self { history, branch }, parts) = (self, std::slice::from_ref(commit));
        let (amendments, _) =
            history.create_revert(branch, &self.build_write_index(), parts).unwrap().ok()?;
        let parents = vec![Parent::Entry(branch.get_tip())];
        Some(CommitContent { amendments, ..describe_commit(branch, parents, 0) })
    }

    /// Returns the push of a claim of `sql`.
    pub fn create_claim(&self, sql: &str) -> Push {
        let (commit, Transaction { reads, read_set, .. }) =
            self.create_commit(sql, CommitKind::Claim);
        let guard = ClaimGuard::new(
            &self.history,
            &self.branch,
            std::slice::from_ref(&commit),
            &reads,
            read_set.unwrap(),
        );
        Push { commits: vec![commit], claim_guard: Some(guard.unwrap()), ..Push::default() }
    }

    /// Runs `sql`, and returns its writes, if any.
    pub fn record_writes(&self, sql: &str) -> (Option<Changeset>, Transaction) {
        let Self { history, branch } = self;
        let mut transaction =
            Transaction::with_start_time(history.get_head(branch).unwrap(), 0, b"");
        execute(&mut Engine::new(history.get_nodes().clone()), &mut transaction, sql).unwrap();
        let changeset = history.record_changeset(branch, &transaction.snapshot, &transaction.reads);
        (changeset.unwrap(), transaction)
    }

    fn create_commit(&self, sql: &str, kind: CommitKind) -> (Commit, Transaction) {
        let ((changeset, transaction), branch) = (self.record_writes(sql), &self.branch);
        let commit = Commit::new(CommitContent {
            kind,
            changesets: vec![changeset.expect("the statement changes a row")],
            ..describe_commit(branch, vec![Parent::Entry(branch.get_tip())], 0)
        });
        (commit, transaction)
    }

    /// Returns the index that a remote has of the branch.
    pub fn build_write_index(&self) -> WriteIndex {
        let (mut index, nodes) = (WriteIndex::default(), self.history.get_nodes());
        (1..=self.branch.get_tip().index)
            .for_each(|i| index.add_entry(&self.branch.get_entry(nodes, i).unwrap()));
        index
    }

    pub fn merge(&self, commit: Commit) -> Self {
        Self { branch: merge(&self.history, &self.branch, &[commit], &[]).branch, ..self.clone() }
    }

    /// Merges `commits` as a pull does. It renumbers colliding inserts, and must need no other choice.
    pub fn merge_and_renumber(&self, commits: &[Commit]) -> Self {
        let Self { history, branch } = self;
        let parents =
            commits.iter().map(Commit::to_parent).chain([Parent::Entry(branch.get_tip())]);
        let header = &describe_commit(branch, parents.collect(), 0);
        let options = ResolveOptions {
            header,
            incoming_side: Side::Ours,
            incoming_branch: None,
            is_unattended: true,
        };
        let request = MergeRequest { commits, ..MergeRequest::default() };
        let resolved =
            history.resolve_conflicts(branch, &LogTimeline::default(), request, &options, |_| None);
        match resolved.unwrap().outcome {
            MergeOutcome::Merged(merged) => Self { branch: merged.branch, ..self.clone() },
            outcome => panic!("unexpected {outcome:?}"),
        }
    }

    pub fn execute(&self, sql: &str) -> Self {
        self.merge(self.commit(sql))
    }

    /// Returns the kinds of the conflicts that merging `commits` has.
    pub fn list_conflict_kinds(&self, commits: &[Commit]) -> Vec<ConflictKind> {
        let request = MergeRequest { commits, ..MergeRequest::default() };
        match self.history.merge(&self.branch, &LogTimeline::default(), request).unwrap() {
            MergeOutcome::Conflicted(result) => result.conflicts.iter().map(|c| c.kind).collect(),
            _ => Vec::new(),
        }
    }
}
