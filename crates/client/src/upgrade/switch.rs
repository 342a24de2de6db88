//! Moves a workspace to the next schema version.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Upgrade};
use anabranch_migrate::{Dialect, MigrateError, MigrationFile, MigrationRun, Plan};
use anabranch_mirror::RunCache;
use anabranch_table::SchemaVersion;

use super::local_tables::migrate_local_tables;
use crate::commit::merge_commits;
use crate::commit_factory::CommitFactory;
use crate::storage::{WorkingSet, Workspace};
use crate::uncommitted::stash_edits;
use crate::{Error, Result};

/// Migrates the commits, the uncommitted changes and the local tables of `workspace`. `run` is
/// a run of `plan` on any input, and `edited_run` one whose input has the uncommitted changes.
/// Returns the run on the rows that the user saw.
///
/// If the migration reads or changes an edited table, the uncommitted changes stay writes of the old
/// version, so they merge with other clones' work as if they had been committed before it.
pub(super) fn switch_version(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    file: &MigrationFile,
    plan: &Plan,
    run: &MigrationRun,
    edited_run: Option<MigrationRun>,
) -> Result<MigrationRun> {
    let history = workspace.get_history().clone();
    let upgrade = |branch: &Branch, run: &MigrationRun| -> Result<(Branch, MigrationRun)> {
        let run = plan.propagate(history.get_context(), run, &history.get_head(branch)?)?;
        let upgrades = [Upgrade { file: file.clone(), run: run.clone() }];
        let merged = merge_commits(factory, &history, branch, &[], &upgrades)?;
        let message = "an upgrade without commits did not merge";
        Ok((merged.map_err(|_| Error::refuse(ErrorCode::Internal, message))?, run))
    };
    let (head, mut run) = upgrade(workspace.get_head(), run)?;
    run = edited_run.filter(|_| workspace.get_working_set().is_dirty()).unwrap_or(run);
    let WorkingSet { tables, reads, .. } = workspace.get_working_set();
    let mut edited_tables = tables.keys().chain(reads.operations.get_released_tables());
    if !edited_tables.all(|&table| plan.preserves_rows(table)) {
        stash_edits(factory, workspace)?;
    }
    let upgrade_stashed = |workspace: &Workspace| {
        let stashed = workspace.get_working_set().stashed.as_ref();
        stashed.map(|it| upgrade(&it.branch, &run)).transpose()
    };
    let upgraded = match upgrade_stashed(workspace) {
        // The edits can have corrected or deleted the stashed rows that fail.
        Err(Error::Migrate(MigrateError::RowsRejected { .. }))
            if !workspace.get_working_set().tables.is_empty() =>
        {
            stash_edits(factory, workspace)?;
            upgrade_stashed(workspace)?
        }
        result => result?,
    };
    let mut edited = history.get_head(workspace.get_clean_branch())?;
    let working_set = workspace.edit_working_set();
    if let Some((stashed, upgraded)) = working_set.stashed.as_mut().zip(upgraded) {
        (stashed.branch, run) = upgraded;
    }
    if !working_set.tables.is_empty() {
        // The edited rows must meet the new constraints and enter the new indexes.
        for (&table, trees) in &working_set.tables {
            edited.set_table_trees(table, trees.clone());
        }
        run = plan.propagate(history.get_context(), &run, &edited)?;
        let output = run.get_output(plan);
        for (&table, trees) in &mut working_set.tables {
            *trees = output.get_table_trees(table);
        }
    }
    migrate_local_tables(workspace, plan, &run)?;
    workspace.set_head(head);
    workspace.state.stopped_merge = None;
    Ok(run)
}

/// Makes `ddl` the next migration of a database that has no remote.
pub(crate) fn apply_ddl(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    ddl: &str,
) -> Result<()> {
    let version = SchemaVersion(workspace.get_version().0 + 1);
    if !workspace.state.remotes.is_empty() {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            "the schema of a database with a remote changes only through migrations",
            format!(
                "write the statement to {:04}_NAME.sql, then run `anabranch migrate --from DIRECTORY` \
                 and `anabranch push --upgrade`",
                version.0
            ),
        ));
    }
    let file = MigrationFile { version, name: "sql".to_owned(), text: ddl.to_owned() };
    migrate_workspace(factory, workspace, &file)
}

/// Runs the next migration and switches to it, while the caller holds the clone's lock.
pub(crate) fn migrate_workspace(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    file: &MigrationFile,
) -> Result<()> {
    let schema =
        workspace.get_history().get_schema(workspace.get_head(), workspace.get_version())?;
    let (file, plan) = Plan::compile_in_dialect(&schema, file, Dialect::Translated)?;
    let cached =
        workspace.get_or_compute_run(&RunCache::new(&workspace.stores.mirror_store, &plan))?;
    switch_version(factory, workspace, &file, &plan, &cached.run, None)?;
    workspace.add_pins(cached.pin)
}
