//! An in-memory database for tests.

use std::sync::Arc;

use anabranch_migrate::{Dialect, MigrateError, MigrationFile, Plan};
use anabranch_sql::{
    Engine, Outcome, ResultSet, SqlError, Statement, Transaction, parse_statements,
};
use anabranch_store::MemoryStore;
use anabranch_table::{Row, SchemaVersion, Snapshot, TableSchema, Value, ViolationKind};
use anabranch_tree::{BulkContext, DeltaScope, NodeStore};

/// 2026-03-01T12:00:00Z, the value of `now()`.
const START_TIME: i64 = 1_772_366_400_000_000;

pub struct Database {
    pub nodes: NodeStore,
    pub engine: Engine,
    pub transaction: Transaction,
}

impl Database {
    pub fn new(ddl: &str) -> Self {
        let nodes = NodeStore::new(Arc::new(MemoryStore::default()));
        let transaction =
            Transaction::with_start_time(Snapshot::new(Arc::default()), START_TIME, b"test");
        let mut database = Self { engine: Engine::new(nodes.clone()), nodes, transaction };
        if !ddl.is_empty() {
            database.migrate(ddl).unwrap();
        }
        database
    }

    pub fn migrate(&mut self, ddl: &str) -> Result<(), MigrateError> {
        let snapshot = &mut self.transaction.snapshot;
        let version = SchemaVersion(snapshot.schema.version.0 + 1);
        let (_, plan) = Plan::compile_in_dialect(
            &snapshot.schema,
            &MigrationFile { version, name: "test".into(), text: ddl.into() },
            Dialect::Translated,
        )?;
        *snapshot = plan.run(&BulkContext::new(&self.nodes), snapshot)?.get_output(&plan);
        Ok(())
    }

    /// Makes later statements write deltas of `scope`, and moves the rows so far to the store.
    pub fn defer_edits(&mut self, scope: DeltaScope) {
        let hash = self.nodes.put_object(&self.transaction.snapshot, &[]).unwrap();
        self.transaction.snapshot.tables = self.nodes.get_object::<Snapshot>(&hash).unwrap().tables;
        self.nodes = self.nodes.with_deferred_edits(scope);
        self.engine = Engine::new(self.nodes.clone());
    }

    pub fn has_deltas(&self) -> bool {
        self.transaction.snapshot.get_root_hash().is_none()
    }

    pub fn get_table(&self, name: &str) -> Arc<TableSchema> {
        self.transaction.snapshot.schema.find_table(name).unwrap().clone()
    }

    pub fn try_execute(
        &mut self,
        sql: &str,
        parameters: &[Value],
    ) -> Result<(Outcome, ResultSet), SqlError> {
        let mut result = ResultSet::default();
        let outcome = self.engine.execute(
            &mut self.transaction,
            &Statement::parse(sql)?,
            parameters,
            &mut result,
        )?;
        Ok((outcome, result))
    }

    /// Runs a script and returns the number of rows that its last statement changed.
    #[track_caller]
    pub fn execute(&mut self, script: &str) -> u64 {
        let mut changed_row_count = 0;
        for statement in parse_statements(script).unwrap() {
            match self.try_execute(statement.text(), &[]) {
                Ok((outcome, _)) => changed_row_count = outcome.changed_row_count,
                Err(error) => panic!("{}: {error:?}", statement.text()),
            }
        }
        changed_row_count
    }

    #[track_caller]
    pub fn query(&mut self, sql: &str) -> String {
        self.query_with(sql, &[])
    }

    /// Returns the result in the form of [`format_rows`].
    #[track_caller]
    pub fn query_with(&mut self, sql: &str, parameters: &[Value]) -> String {
        match self.try_execute(sql, parameters) {
            Ok((_, result)) => format_rows(&result.rows),
            Err(error) => panic!("{sql}: {error:?}"),
        }
    }

    /// Returns the error of `sql`, and asserts that the statement changed nothing.
    #[track_caller]
    pub fn get_error(&mut self, sql: &str) -> SqlError {
        let before = self.transaction.clone();
        let Err(error) = self.try_execute(sql, &[]) else { panic!("{sql} succeeded") };
        let [actual, expected] =
            [&self.transaction, &before].map(|it| it.snapshot.compact(&self.nodes).unwrap());
        assert!(actual == expected, "{sql} changed rows");
        assert_eq!(self.transaction.reads, before.reads);
        error
    }

    #[track_caller]
    pub fn get_violation(&mut self, sql: &str) -> ViolationKind {
        match self.get_error(sql) {
            SqlError::Constraint(violation) => violation.kind,
            other => panic!("{sql}: {other:?}"),
        }
    }

    /// Returns how `sql` reads each stored table, as `alias: plan`.
    #[track_caller]
    pub fn explain(&mut self, sql: &str) -> Vec<String> {
        let parameters = vec![Value::Null; 9];
        let (_, result) =
            self.try_execute(&format!("EXPLAIN QUERY PLAN {sql}"), &parameters).unwrap();
        let describe = |row: &Row| {
            let detail = row[3].to_string();
            if detail.contains("FOR ORDER BY") || detail.contains("OF ORDER BY") {
                return Some("sort".to_owned());
            }
            let (table, plan) = detail.split_once(" VIRTUAL TABLE INDEX ")?;
            let plan = plan.split_once(':')?.1.trim_end_matches(" LEFT-JOIN");
            Some(format!("{}: {plan}", table.split(' ').nth(1)?))
        };
        result.rows.iter().filter_map(describe).collect()
    }
}

/// Returns rows separated by `; ` and values by `|`, with NULL spelled out.
pub fn format_rows(rows: &[Row]) -> String {
    let format_value =
        |value: &Value| if value.is_null() { "NULL".into() } else { value.to_string() };
    let lines: Vec<_> =
        rows.iter().map(|row| row.iter().map(format_value).collect::<Vec<_>>().join("|")).collect();
    lines.join("; ")
}

/// Returns a WITH clause for the table `numbers (n)` of 1 to `count`.
pub fn format_numbers(count: u64) -> String {
    format!(
        "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {count})"
    )
}
