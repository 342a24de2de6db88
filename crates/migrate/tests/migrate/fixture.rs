//! An in-memory database, and migrations whose propagation is checked against full runs.

use std::sync::Arc;

use anabranch_migrate::{
    Dialect, MigrateError, MigrationFile, MigrationRun, Plan, Result, RowFailure,
};
use anabranch_sql::{Engine, ResultSet, SqlError, Transaction, parse_statements};
use anabranch_store::MemoryStore;
use anabranch_table::{CanonicalTables, RowId, SchemaVersion, Snapshot};
use anabranch_tree::{BulkContext, DeltaScope, NodeStore};

#[derive(Clone)]
pub struct Database {
    pub nodes: NodeStore,
    pub snapshot: Snapshot,
    transaction_count: i64,
}

/// A migration that has run on `input`.
#[derive(Clone)]
pub struct Migration {
    pub input: Database,
    pub plan: Arc<Plan>,
    pub run: MigrationRun,
}

impl Default for Database {
    fn default() -> Self {
        let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
        Self { nodes, snapshot: Snapshot::default(), transaction_count: 0 }
    }
}

impl Database {
    /// Returns a database at version 1, whose migration is `schema`, after the statements `rows`.
    pub fn new(schema: &str, rows: &str) -> Self {
        Self::with_nodes(Self::default().nodes, schema, rows)
    }

    pub fn with_nodes(nodes: NodeStore, schema: &str, rows: &str) -> Self {
        let empty = Self { nodes, ..Self::default() };
        let mut database = empty.migrate(schema).get_output();
        database.execute(rows);
        database
    }

    pub fn with_deferred_edits(self) -> Self {
        Self { nodes: self.nodes.with_deferred_edits(DeltaScope::Private), ..self }
    }

    pub fn create_context(&self) -> BulkContext {
        BulkContext::new(&self.nodes)
    }

    /// Runs statements, all or none of them, and returns the result of the last.
    pub fn try_execute(&mut self, sql: &str) -> Result<ResultSet, SqlError> {
        self.transaction_count += 1;
        let mut transaction =
            Transaction::with_start_time(self.snapshot.clone(), self.transaction_count, b"test");
        let (mut engine, mut result) = (Engine::new(self.nodes.clone()), ResultSet::default());
        for statement in parse_statements(sql)? {
            result = ResultSet::default();
            engine.execute(&mut transaction, &statement, &[], &mut result)?;
        }
        self.snapshot = transaction.snapshot;
        Ok(result)
    }

    #[track_caller]
    pub fn execute(&mut self, sql: &str) -> ResultSet {
        self.try_execute(sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// Returns the sorted rows of a query, with `|` between cells and `; ` between rows.
    #[track_caller]
    pub fn query(&self, sql: &str) -> String {
        let format_row = |row: &Vec<anabranch_table::Value>| {
            let cells = row
                .iter()
                .map(|value| if value.is_null() { "NULL".into() } else { value.to_string() });
            cells.collect::<Vec<String>>().join("|")
        };
        let mut rows: Vec<String> = self.clone().execute(sql).rows.iter().map(format_row).collect();
        rows.sort();
        rows.join("; ")
    }

    pub fn get_row_id(&self, table: &str, key: &[&str]) -> RowId {
        let table = self.snapshot.schema.find_table(table).unwrap();
        RowId { table: table.id, key: table.parse_key(key).unwrap() }
    }

    pub fn create_file(&self, sql: &str) -> MigrationFile {
        let version = SchemaVersion(self.snapshot.schema.version.0 + 1);
        MigrationFile { version, name: "test".into(), text: sql.into() }
    }

    pub fn compile(&self, sql: &str) -> Result<Plan> {
        let file = self.create_file(sql);
        Ok(Plan::compile_in_dialect(&self.snapshot.schema, &file, Dialect::Translated)?.1)
    }

    /// Runs `sql` as a migration that an earlier release published.
    #[track_caller]
    pub fn migrate_applied(&self, sql: &str) -> Migration {
        let plan = Plan::compile_applied(&self.snapshot.schema, &self.create_file(sql));
        plan.and_then(|plan| self.run_plan(plan)).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    #[track_caller]
    pub fn get_compile_error(&self, sql: &str) -> MigrateError {
        self.compile(sql).expect_err(sql)
    }

    pub fn try_migrate(&self, sql: &str) -> Result<Migration> {
        self.run_plan(self.compile(sql)?)
    }

    fn run_plan(&self, plan: Plan) -> Result<Migration> {
        let plan = Arc::new(plan);
        let run = plan.run(&self.create_context(), &self.snapshot)?;
        Ok(Migration { input: self.clone(), plan, run })
    }

    pub fn get_tables(&self) -> CanonicalTables {
        self.snapshot.compact(&self.nodes).unwrap()
    }

    #[track_caller]
    pub fn migrate(&self, sql: &str) -> Migration {
        self.try_migrate(sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    #[track_caller]
    pub fn list_failures(&self, sql: &str) -> Vec<RowFailure> {
        unwrap_failures(self.try_migrate(sql).map(|migration| migration.run))
    }
}

impl Migration {
    /// Returns the output after verifying its rows, indexes and keys.
    #[track_caller]
    pub fn get_output(&self) -> Database {
        let snapshot = self.run.get_output(&self.plan);
        let problems = snapshot.verify(&self.input.create_context(), 10).unwrap();
        assert!(problems.is_empty(), "{problems:?}");
        Database { snapshot, ..self.input.clone() }
    }

    #[track_caller]
    pub fn query(&self, sql: &str) -> String {
        self.get_output().query(sql)
    }

    /// Propagates to `input`, and asserts that a full run has the same result or failure.
    #[track_caller]
    pub fn propagate_to(&mut self, input: Database) -> Result<MigrationRun> {
        let context = input.create_context();
        let propagated = self.plan.propagate(&context, &self.run, &input.snapshot);
        match (&propagated, self.plan.run(&context, &input.snapshot)) {
            (Ok(run), Ok(expected)) => {
                assert_eq!(*run, expected);
                (self.input, self.run) = (input, run.clone());
            }
            (Err(error @ MigrateError::RowsRejected { .. }), Err(expected)) => {
                assert_eq!(format!("{error:?}"), format!("{expected:?}"))
            }
            (actual, expected) => {
                panic!("propagation gave {actual:?}, but a full run gave {expected:?}")
            }
        }
        propagated
    }

    #[track_caller]
    fn try_late_change(&mut self, sql: &str) -> Result<MigrationRun> {
        let mut input = self.input.clone();
        input.execute(sql);
        self.propagate_to(input)
    }

    /// Applies `sql` to the input and propagates it.
    #[track_caller]
    pub fn apply_late_change(&mut self, sql: &str) -> &Self {
        self.try_late_change(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        self
    }

    #[track_caller]
    pub fn list_late_failures(&mut self, sql: &str) -> Vec<RowFailure> {
        unwrap_failures(self.try_late_change(sql))
    }

    pub fn list_sources(&self, target: &RowId) -> Vec<anabranch_migrate::Source> {
        self.plan
            .lineage_map()
            .get_sources(&self.input.nodes, self.run.get_lineage(), target)
            .unwrap()
    }

    pub fn find_targets(&self, source: &RowId) -> Vec<RowId> {
        self.plan.find_targets(&self.input.nodes, &self.run, source).unwrap()
    }
}

#[track_caller]
fn unwrap_failures(result: Result<MigrationRun>) -> Vec<RowFailure> {
    match result {
        Err(MigrateError::RowsRejected { failures, .. }) => failures,
        other => panic!("expected rejected rows, got {:?}", other.map(drop)),
    }
}

/// The schema of a small work tracker.
pub const TRACKER_SCHEMA: &str = "
    CREATE TABLE issues (
      id TEXT PRIMARY KEY, status TEXT NOT NULL DEFAULT 'open', kind TEXT, priority INTEGER,
      parent_id TEXT, tags JSON, cost REAL
    );
    CREATE INDEX issues_by_status ON issues (status);
    CREATE TABLE comments (
      id INTEGER PRIMARY KEY, issue_id TEXT REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE,
      body TEXT
    );
    CREATE TABLE labels (
      issue_id TEXT REFERENCES issues ON DELETE CASCADE ON UPDATE CASCADE, label TEXT,
      PRIMARY KEY (issue_id, label)
    );
    CREATE TABLE dependencies (issue_id TEXT, target TEXT, kind TEXT, PRIMARY KEY (issue_id, target));
    CREATE TABLE events (id INTEGER PRIMARY KEY, issue_id TEXT, kind TEXT, created_at TIMESTAMP);
    CREATE INDEX events_by_time ON events (created_at);
    CREATE TABLE config (key TEXT PRIMARY KEY, value TEXT);
    CREATE TABLE notes (body TEXT);
";

pub fn create_tracker() -> Database {
    Database::new(
        TRACKER_SCHEMA,
        r#"INSERT INTO issues (id, status, kind, priority, parent_id, tags) VALUES
             ('a', 'open', 'bug', 1, NULL, '["x","y"]'), ('b', 'closed', 'task', 2, 'a', '[]'),
             ('c', 'open', 'agent', NULL, 'b', NULL);
           INSERT INTO comments VALUES (1, 'a', 'one'), (2, 'a', 'two'), (3, 'c', 'three');
           INSERT INTO labels VALUES ('a', 'red'), ('c', 'blue');
           INSERT INTO dependencies VALUES ('a', 'b', 'blocks'), ('c', 'external:1', 'blocks');
           INSERT INTO events VALUES (1, 'a', 'created', '2026-01-01'), (2, 'a', 'created', '2026-01-01'),
             (3, 'c', 'created', '2026-01-02'), (4, 'gone', 'closed', '2026-01-03');
           INSERT INTO config VALUES ('statuses', '["review","parked"]')"#,
    )
}

/// Returns a tracker with `row_count` issues, and as many events and comments.
pub fn create_large_tracker(nodes: NodeStore, row_count: usize) -> Database {
    let rows = format!(
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
         INSERT INTO issues (id, kind, priority, tags) SELECT 'issue-' || n, 'task', n, json_array('tag', printf('%040d', n)) FROM series;
         INSERT INTO events SELECT priority, id, printf('%060d', priority), datetime(priority, 'unixepoch') FROM issues;
         INSERT INTO comments SELECT priority, id, 'text' FROM issues;
         INSERT INTO config VALUES ('count', NULL)"
    );
    Database::with_nodes(nodes, TRACKER_SCHEMA, &rows)
}
