//! A dry run of migrations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_migrate::{MigrationFile, Plan, StepDescription, SyncedInput, UndeclaredReference};
use anabranch_table::{ChainHash, SchemaVersion, Snapshot};
use serde::Serialize;

use super::{MAX_DROPPED_ROW_COUNT, get_migration_branch, list_unapplied_files, select_dialects};
use crate::connections::ConnectionCache;
use crate::remote::require_common_chain;
use crate::storage::{CloneStorage, Workspace};
use crate::{Result, VersionError};

/// What a check found about one migration that the clone has not applied.
#[derive(Clone, Debug)]
pub struct CheckedMigration {
    /// The version that it creates.
    pub version: SchemaVersion,
    /// Its name.
    pub name: String,
    /// The hash of the chain up to it.
    pub chain_hash: ChainHash,
    /// Whether the remote has published or staged it; `None` without a remote.
    pub is_on_remote: Option<bool>,
    /// Its steps. Each says whether a late commit makes it run again in full.
    pub steps: Vec<StepDescription>,
    /// The time that it took on the clone's rows, if it was run.
    pub duration: Option<Duration>,
    /// The bytes that its result took on disk, if it was run.
    pub disk_bytes: Option<u64>,
    /// The tables whose row count it changed, if it was run.
    pub row_count_changes: Vec<RowCountChange>,
    /// The number of rows that `ON DUPLICATE COLLAPSE` dropped.
    pub dropped_row_count: u64,
    /// Descriptions of the first of them.
    pub dropped_rows: Vec<String>,
    /// The columns without a foreign key that hold keys which a `REKEY` replaces, if it was run.
    pub undeclared_references: Vec<UndeclaredReference>,
}

/// The row counts of one table on both sides of a migration. An absent table has no rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RowCountChange {
    /// The table's last name.
    pub table: String,
    /// Its row count in the old version.
    pub before: u64,
    /// Its row count in the new version.
    pub after: u64,
}

fn list_row_count_changes(input: &Snapshot, output: &Snapshot) -> Vec<RowCountChange> {
    let tables: BTreeMap<_, _> = input.schema.tables.iter().chain(&output.schema.tables).collect();
    let changes = tables.into_values().map(|table| {
        let [before, after] = [input, output].map(|rows| rows.get_rows_tree(table.id).len());
        RowCountChange { table: table.name.clone(), before, after }
    });
    changes.filter(|change| change.before != change.after).collect()
}

/// Implements [`crate::Repository::check_migrations`].
pub(crate) fn check_migrations(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    files: &[MigrationFile],
    should_run: bool,
) -> Result<Vec<CheckedMigration>> {
    let _guards = storage.get_stores().begin_write()?;
    let workspace = storage.load_workspace()?;
    if should_run {
        workspace.require_full_clone("run a migration on all rows")?;
    }
    let files = select_dialects(storage, &workspace, list_unapplied_files(&workspace, files)?)?;
    let mut schema = Arc::clone(&workspace.get_snapshot()?.schema);
    let is_on_remote = |plan: &Plan| {
        let chain = fetch_remote_chain(connections, &workspace).ok().flatten();
        chain.is_some_and(|chain| chain.contains(&plan.schema().chain_hash))
    };
    let mut plans = Vec::new();
    for file in &files {
        let plan = match Plan::compile(&schema, file) {
            // The rules for new migrations do not apply to one that the remote has.
            Err(error) => match Plan::compile_applied(&schema, file) {
                Ok(plan) if is_on_remote(&plan) => plan,
                _ => return Err(error.into()),
            },
            Ok(plan) if plan.has_strict_conversions() && is_on_remote(&plan) => {
                Plan::compile_applied(&schema, file)?
            }
            Ok(plan) => plan,
        };
        schema = Arc::clone(plans.push_mut(plan).schema());
    }
    let remote_chain = fetch_remote_chain(connections, &workspace)?;
    let (history, store) = (workspace.get_history(), workspace.stores.get_own_store());
    let context = history.get_context().clone().with_space_reserve(store);
    let mut rows = history.get_head(workspace.get_head())?;
    let (mut checked, mut local_tables) = (Vec::new(), workspace.get_local_tables());
    for (file, plan) in files.iter().zip(&plans) {
        let chain_hash = plan.schema().chain_hash;
        let remote_hash = remote_chain.as_ref().map(|chain| chain.get(file.version.0 as usize - 1));
        if let (Some(chain), Some(Some(other))) = (&remote_chain, remote_hash)
            && *other != chain_hash
        {
            let (local, other_version) =
                (workspace.get_version(), SchemaVersion(chain.len() as u32));
            return Err(VersionError::Diverged {
                local,
                other: "the remote".into(),
                other_version,
                first_different: file.version,
            }
            .into());
        }
        let mut migration = CheckedMigration {
            version: file.version,
            name: file.name.clone(),
            chain_hash,
            is_on_remote: remote_hash.map(|hash| hash.is_some()),
            steps: plan.describe_steps(),
            duration: None,
            disk_bytes: None,
            row_count_changes: Vec::new(),
            dropped_row_count: 0,
            dropped_rows: Vec::new(),
            undeclared_references: Vec::new(),
        };
        if should_run {
            let (start, old_bytes) = (Instant::now(), store.get_usage()?.total_bytes);
            let run = plan.run(&context, &rows)?;
            local_tables = plan
                .migrate_local_tables(&context, &SyncedInput::Run(run.clone()), &local_tables)?
                .tables;
            history.get_nodes().put_object(&run, &[])?;
            migration.duration = Some(start.elapsed());
            migration.disk_bytes = Some(store.get_usage()?.total_bytes.saturating_sub(old_bytes));
            migration.dropped_row_count = run.count_dropped_rows();
            let dropped =
                plan.list_dropped_rows(history.get_nodes(), &run, None, MAX_DROPPED_ROW_COUNT)?;
            migration.dropped_rows = dropped.into_iter().map(|row| row.message).collect();
            migration.undeclared_references =
                plan.find_undeclared_references(history.get_nodes(), &run)?;
            let output = run.get_output(plan);
            migration.row_count_changes = list_row_count_changes(&rows, &output);
            rows = output;
        }
        checked.push(migration);
    }
    Ok(checked)
}

/// Returns the remote's chain hashes, the staged one included, or `None` if there is no remote
/// database yet. Fails if they contradict the clone's.
fn fetch_remote_chain(
    connections: &ConnectionCache,
    workspace: &Workspace,
) -> Result<Option<Vec<ChainHash>>> {
    if workspace.state.remotes.is_empty() {
        return Ok(None);
    }
    let reply =
        match get_migration_branch(connections, workspace)?.request_status(&workspace.stores) {
            Err(error) if error.get_code() == ErrorCode::NotFound => return Ok(None),
            reply => reply?,
        };
    require_common_chain(workspace.get_head(), &reply.chain, "the remote")?;
    let published = reply.chain.iter().map(|info| info.chain_hash);
    Ok(Some(published.chain(reply.staged.map(|(_, chain_hash)| chain_hash)).collect()))
}
