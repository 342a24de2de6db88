//! Moves a workspace to the next schema version.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, CommitKind, Upgrade};
use anabranch_migrate::{MigrationFile, MigrationRun, Plan};
use anabranch_table::SchemaVersion;

use super::RunCache;
use super::local_tables::migrate_local_tables;
use crate::storage::{Carried, Workspace};
use crate::{Error, Repository, Result};

impl Repository {
    /// Migrates the commits, the uncommitted changes and the local tables of `workspace`. `run` is
    /// a run of the migration on any input. Returns the run on the rows that the user saw.
    ///
    /// Uncommitted changes stay writes of the old version, so they merge with other clones' work
    /// exactly as if they had been committed before the migration.
    pub(super) fn switch_version(
        &self,
        workspace: &mut Workspace,
        file: &MigrationFile,
        run: &MigrationRun,
    ) -> Result<MigrationRun> {
        let history = workspace.get_history().clone();
        let plan = history.compile_plan(workspace.get_head(), file)?;
        let upgrade = |branch: &Branch, run: &MigrationRun| -> Result<(Branch, MigrationRun)> {
            let run = plan.propagate(history.get_context(), run, &history.get_head(branch)?)?;
            let upgrades = [Upgrade { file: file.clone(), run: run.clone() }];
            let merged = self.merge_commits(&history, branch, &[], &upgrades)?;
            let message = "an upgrade without commits did not merge";
            Ok((merged.map_err(|_| Error::refuse(ErrorCode::Internal, message))?, run))
        };
        let (head, mut run) = upgrade(workspace.get_head(), run)?;
        let mut carried = carry_uncommitted_changes(self, workspace)?;
        if let Some(carried) = &mut carried {
            (carried.branch, run) = upgrade(&carried.branch, &run)?;
        }
        workspace.edit_working_set().carried = carried;
        migrate_local_tables(workspace, &plan, &run)?;
        workspace.set_head(head);
        workspace.state.stopped_merge = None;
        Ok(run)
    }

    /// Makes `ddl` the next migration of a database that has no remote.
    pub(crate) fn apply_ddl(&self, workspace: &mut Workspace, ddl: &str) -> Result<()> {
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
        self.migrate_workspace(workspace, &file)
    }

    /// Runs the next migration and switches to it, while the caller holds the clone's lock.
    pub(crate) fn migrate_workspace(
        &self,
        workspace: &mut Workspace,
        file: &MigrationFile,
    ) -> Result<()> {
        let schema =
            workspace.get_history().get_schema(workspace.get_head(), workspace.get_version())?;
        let plan = Plan::compile(&schema, file)?;
        let cached = RunCache::new(&workspace.stores, &plan).obtain_for(workspace)?;
        self.switch_version(workspace, file, &cached.run)?;
        workspace.add_pins(cached.pin)
    }
}

/// Takes all uncommitted changes of synced tables out of `workspace`, as writes of its version.
pub(super) fn carry_uncommitted_changes(
    repository: &Repository,
    workspace: &mut Workspace,
) -> Result<Option<Carried>> {
    let content = repository.describe_commit(workspace.get_head(), CommitKind::Carried, "");
    if let Some(commit) = workspace.record_commit(content)? {
        let (clean, edited) = (workspace.get_clean_branch(), workspace.get_snapshot()?);
        let branch = workspace.get_history().append_commit(clean, commit.clone(), &edited)?;
        workspace.carry(commit, branch);
    }
    let working_set = workspace.edit_working_set();
    let carried = working_set.carried.take();
    working_set.clear();
    Ok(carried)
}
