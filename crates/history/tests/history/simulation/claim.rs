//! A claim, and what must hold when the remote accepts or refuses it.

use std::collections::BTreeSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, ClaimGuard, Commit};
use anabranch_sql::{Engine, ReadColumns, ResultSet, SqlError, Statement, Transaction};
use anabranch_table::{ColumnId, DuplicateRule, Row, RowChange, SchemaVersion, Snapshot};

use super::checker::{Checker, find_column};
use crate::oracle::claim::MatchedRows;
use crate::oracle::schema::Rows;
use crate::oracle::{CommitSet, Conflict, WriteKind};

/// A statement that succeeded, and everything that its caller learned from it.
#[derive(Debug, PartialEq)]
pub struct Execution {
    sql: String,
    changed_row_count: u64,
    rows: Vec<Row>,
}

impl Execution {
    /// Runs `sql`. Returns `None` if it violates a constraint.
    pub fn run(engine: &mut Engine, transaction: &mut Transaction, sql: &str) -> Option<Self> {
        let mut result = ResultSet::default();
        let outcome =
            engine.execute(transaction, &Statement::parse(sql).unwrap(), &[], &mut result);
        let check_error = |error: &SqlError| {
            assert_eq!(error.get_code(), ErrorCode::Constraint, "{sql}: {error}")
        };
        let changed_row_count = outcome.inspect_err(check_error).ok()?.changed_row_count;
        Some(Self { sql: sql.to_owned(), changed_row_count, rows: result.rows })
    }
}

pub struct Claim {
    pub guard: ClaimGuard,
    pub number: usize,
    version: SchemaVersion,
    matched_rows: MatchedRows,
    executions: Vec<Execution>,
}

impl Claim {
    /// Describes `commit`, which `executions` wrote in `transaction` on `branch`.
    pub fn new(
        checker: &Checker,
        branch: &Branch,
        commit: &Commit,
        transaction: &Transaction,
        executions: Vec<Execution>,
    ) -> Self {
        let (number, version) = (commit.nonce as usize, commit.schema_version);
        let Transaction { snapshot, reads, read_set, .. } = transaction;
        let written = checker.oracle.commits[number].writes.values().flatten();
        let written = written.filter_map(|(name, write)| {
            let row = checker.get_row_id(version, name);
            let content_key = snapshot.schema.tables[&row.table].content_key.as_ref();
            let keeps_duplicates =
                content_key.is_some_and(|it| it.on_duplicate == DuplicateRule::Keep);
            (!keeps_duplicates || write.kind != WriteKind::Insert).then_some(row)
        });
        let mut matched_rows = MatchedRows::new();
        for row in reads.list_rows().chain(written) {
            let definition = snapshot.schema.require_table(row.table).unwrap();
            let (table, read) =
                (checker.find_table(version, definition).1, reads.get_read_columns(&row));
            let get_number =
                |id: &ColumnId| find_column(table, &definition.get_column(*id).unwrap().name);
            let operands = read
                .assignment
                .iter()
                .filter(|id| !ReadColumns::PSEUDOCOLUMNS.contains(id))
                .filter(|&&id| id != ReadColumns::COMPUTED_KEY)
                .map(get_number);
            let columns = operands.filter(|column| table.columns[column].rule.is_none());
            let columns = columns.chain(read.filter.iter().map(get_number));
            let columns = columns.filter(|column| !table.key.contains(column)).collect();
            matched_rows.insert(checker.get_row_name(version, &row), columns);
        }
        let guard = ClaimGuard::new(
            &checker.history,
            branch,
            std::slice::from_ref(commit),
            reads,
            read_set.clone().unwrap(),
        );
        Self { guard: guard.unwrap(), number, version, matched_rows, executions }
    }

    /// Returns the reasons why the claim is lost after the commits in `earlier`.
    pub fn find_taken_rows(&self, checker: &Checker, earlier: &CommitSet) -> BTreeSet<Conflict> {
        checker.oracle.find_taken_rows(earlier, self.number, self.version.0, &self.matched_rows)
    }

    /// Asserts that the claim could have run after the commits in `earlier`: on their rows, each
    /// statement has the same result, and every cell without a merge rule ends with the same value.
    pub fn check_acceptance(&self, checker: &Checker, earlier: &CommitSet) {
        assert_eq!(self.find_taken_rows(checker, earlier), BTreeSet::new());
        let state = checker.oracle.compute_state(earlier, self.version.0);
        if !state.conflicts.is_empty() {
            return;
        }
        let snapshot = build_snapshot(checker, self.version, &state.rows);
        let mut transaction = Transaction::with_start_time(snapshot, 0, b"");
        let mut engine = Engine::new(checker.history.get_nodes().clone());
        for expected in &self.executions {
            // The merge checks constraints only on the final rows.
            let Some(actual) = Execution::run(&mut engine, &mut transaction, &expected.sql) else {
                return;
            };
            assert_eq!(actual, *expected, "claim {} was stale after {earlier:?}", self.number);
        }
        let select_cells = |mut rows: Rows| {
            rows.retain(|name, cells| {
                let table = &state.base.schema[&name.0];
                cells.retain(|column, _| table.columns[column].rule.is_none());
                !table.has_content_key
            });
            rows
        };
        let merged =
            checker.oracle.compute_state(&(earlier | &[self.number].into()), self.version.0);
        let serial_rows = checker.read_rows(&transaction.snapshot);
        assert_eq!(select_cells(merged.rows.clone()), select_cells(serial_rows));
        checker.count_event("serializable claim");
    }
}

fn build_snapshot(checker: &Checker, version: SchemaVersion, rows: &Rows) -> Snapshot {
    let mut snapshot =
        Snapshot::new(checker.history.get_schema(&checker.empty_branch, version).unwrap());
    for (name, cells) in rows {
        let row = checker.get_row_id(version, name);
        let after = Some(cells.values().cloned().collect());
        let change = RowChange { key: row.key, before: None, after };
        snapshot.apply_changes(checker.history.get_nodes(), &[(row.table, [change])]).unwrap();
    }
    snapshot
}
