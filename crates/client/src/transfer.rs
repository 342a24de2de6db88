//! Import and export of files. An import is one transaction on the working set.

use std::io::{Read, Write};
use std::path::Path;

use anabranch_base::ErrorCode;
use anabranch_migrate::MigrationFile;
use anabranch_transfer::{Format, ImportOptions, ImportReport, SqliteDatabase};

use crate::sql::OpenTransaction;
use crate::{Error, Repository, Result};

/// What [`Repository::import_sqlite`] did.
#[derive(Clone, Debug)]
pub struct SqliteImportReport {
    /// The translated schema, which is now migration 1.
    pub migration: MigrationFile,
    /// A sentence for each definition that was dropped or changed.
    pub notices: Vec<String>,
    /// The rows of each table.
    pub tables: Vec<ImportReport>,
}

impl Repository {
    /// Inserts all rows of `input` into `table` as uncommitted changes, or none of them.
    pub fn import_rows(
        &self,
        table: &str,
        input: impl Read + Send,
        options: &ImportOptions,
    ) -> Result<ImportReport> {
        self.edit_rows(|context, transaction| {
            Ok(anabranch_transfer::import_rows(context, transaction, table, input, options)?)
        })
    }

    /// Writes the rows of `table` at `revision`, or in the working set, to `output` in key order.
    /// Returns the number of rows.
    pub fn export_rows(
        &self,
        table: &str,
        revision: Option<&str>,
        output: impl Write,
        format: Format,
    ) -> Result<u64> {
        let (nodes, snapshot) = self.read_snapshot(revision)?;
        Ok(anabranch_transfer::export_rows(&nodes, &snapshot, table, output, format)?)
    }

    /// Imports the SQLite database at `path` into a clone at schema version 0. Its schema becomes
    /// migration 1 and its rows become uncommitted changes, in one atomic step.
    pub fn import_sqlite(&self, path: &Path) -> Result<SqliteImportReport> {
        let mut transaction = OpenTransaction::begin(self, true)?;
        let version = transaction.get_workspace().get_version();
        if version.0 != 0 {
            return Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!(
                    "an SQLite import needs schema version 0, but this clone is at version {version}"
                ),
                "import into a new database, which `anabranch init` creates",
            ));
        }
        let mut database = SqliteDatabase::open(path)?;
        let migration = database.get_migration().clone();
        transaction.change_workspace(|workspace| self.migrate_workspace(workspace, &migration))?;
        let context = transaction.get_workspace().get_history().get_context().clone();
        let tables = database.import_rows(&context, &mut transaction.rows)?;
        let mut notices = database.get_notices().to_vec();
        notices.extend(database.compare_views(context.nodes(), &transaction.rows, &tables));
        transaction.commit()?;
        Ok(SqliteImportReport { migration, notices, tables })
    }
}
