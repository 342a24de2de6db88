//! Imports and exports files through the public API.

mod csv;
mod json_lines;
mod round_trip;
mod sqlite;

use std::sync::Arc;

use anabranch_migrate::{MigrationFile, Plan};
use anabranch_sql::{Engine, ResultSet, Transaction, parse_statements};
use anabranch_store::MemoryStore;
use anabranch_table::{Row, SchemaVersion, Snapshot};
use anabranch_transfer::{Format, ImportOptions, ImportReport, Result, export_rows, import_rows};
use anabranch_tree::{BulkContext, NodeStore};

/// A database in memory. Its helpers act on the table `t`.
struct Database {
    context: BulkContext,
    transaction: Transaction,
}

impl Database {
    fn new(ddl: &str) -> Self {
        let file =
            MigrationFile { version: SchemaVersion(1), name: "create".into(), text: ddl.into() };
        let schema = Plan::compile(&Arc::default(), &file).unwrap().schema().clone();
        let context = BulkContext::new(&NodeStore::new(Arc::new(MemoryStore::default())));
        let transaction =
            Transaction::with_start_time(Snapshot::new(schema), 1_700_000_000_000_000, b"");
        Self { context: context.with_thread_count(4), transaction }
    }

    fn import_with(
        &mut self,
        input: impl AsRef<[u8]>,
        options: &ImportOptions,
    ) -> Result<ImportReport> {
        let root_hash = self.transaction.snapshot.get_root_hash().unwrap();
        let result =
            import_rows(&self.context, &mut self.transaction, "t", input.as_ref(), options);
        assert_eq!(self.transaction.snapshot.verify(&self.context, 1).unwrap(), []);
        if result.is_err() {
            assert_eq!(self.transaction.snapshot.get_root_hash().unwrap(), root_hash);
        }
        result
    }

    fn import(&mut self, input: impl AsRef<[u8]>, format: Format) -> Result<ImportReport> {
        self.import_with(input, &ImportOptions { format, ..ImportOptions::default() })
    }

    /// Returns the lines of the error of an import that must fail, then its hint.
    fn describe_rejection(&mut self, input: impl AsRef<[u8]>, format: Format) -> String {
        let error = self.import(input, format).unwrap_err();
        let message = error.to_string();
        let lines = message.lines().skip(1).map(str::trim).chain(error.get_hint());
        lines.collect::<Vec<_>>().join("\n")
    }

    fn export(&self, format: Format) -> String {
        let mut output = Vec::new();
        export_rows(self.context.nodes(), &self.transaction.snapshot, "t", &mut output, format)
            .unwrap();
        String::from_utf8(output).unwrap()
    }

    fn query(&mut self, sql: &str) -> Vec<Row> {
        let (mut engine, mut result) =
            (Engine::new(self.context.nodes().clone()), ResultSet::default());
        engine
            .execute(&mut self.transaction, &parse_statements(sql).unwrap()[0], &[], &mut result)
            .unwrap();
        result.rows
    }

    /// Returns the rows of a query as SQL literals, with `;` between rows.
    fn query_literals(&mut self, sql: &str) -> String {
        let rows = self.query(sql).into_iter().map(|row| {
            row.iter().map(|value| value.to_sql_literal()).collect::<Vec<_>>().join(",")
        });
        rows.collect::<Vec<_>>().join(";")
    }
}
