//! Import and export of files. An import is one transaction on the working set.

use std::path::Path;

use anabranch_base::ErrorCode;
use anabranch_migrate::MigrationFile;
use anabranch_transfer::{ImportReport, SqliteDatabase};

use crate::commit_factory::CommitFactory;
use crate::sql::OpenTransaction;
use crate::storage::CloneStorage;
use crate::upgrade::migrate_workspace;
use crate::{Error, Result};

/// What [`crate::Repository::import_sqlite`] did.
#[derive(Clone, Debug)]
pub struct SqliteImportReport {
    /// The translated schema, which is now migration 1.
    pub migration: MigrationFile,
    /// A sentence for each definition that was dropped or changed.
    pub notices: Vec<String>,
    /// The rows of each table.
    pub tables: Vec<ImportReport>,
}

/// Implements [`crate::Repository::import_sqlite`].
pub(crate) fn import_sqlite(storage: &CloneStorage, path: &Path) -> Result<SqliteImportReport> {
    let mut transaction = OpenTransaction::begin(storage, true, Default::default())?;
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
    transaction.change_workspace(|workspace| {
        migrate_workspace(&CommitFactory::new(storage.get_options()), workspace, &migration)
    })?;
    let context = transaction.get_workspace().get_history().get_context().clone();
    let tables = database.import_rows(&context, &mut transaction.rows)?;
    let mut notices = database.get_notices().to_vec();
    notices.extend(database.compare_views(context.nodes(), &transaction.rows, &tables));
    transaction.commit()?;
    Ok(SqliteImportReport { migration, notices, tables })
}
