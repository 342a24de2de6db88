//! Applies one migration to a clone: marks it, builds it without the lock, and switches.

use anabranch_base::ErrorCode;
use anabranch_history::HistoryError;
use anabranch_migrate::{MigrateError, MigrationFile, MigrationRun, Plan};
use anabranch_mirror::{CachedRun, RunCache, VersionRange};
use anabranch_protocol::Migrations;
use anabranch_table::SchemaVersion;

use super::adoption::{adopt_version, find_publication};
use super::switch::switch_version;
use super::{MAX_DROPPED_ROW_COUNT, MigrateReport, MigrationSource, list_unapplied_files};
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::storage::{CloneState, CloneStorage, MigrationMarker, Update, Workspace};
use crate::{Error, Result};

/// One migration of one clone, by the clone's one migrator.
struct Migrator<'a> {
    storage: &'a CloneStorage,
    connections: &'a ConnectionCache,
    file: &'a MigrationFile,
    plan: &'a Plan,
    /// The clone when the migration started.
    start: Workspace,
}

/// Applies `file` unless the clone has it. With `remote`, the remote has published it.
pub(super) fn apply_migration(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    file: &MigrationFile,
    source: MigrationSource,
    remote: Option<&Migrations>,
    report: &mut MigrateReport,
) -> Result<()> {
    let _guards = storage.get_stores().begin_write()?;
    let start = storage.load_workspace()?;
    if list_unapplied_files(&start, std::slice::from_ref(file))?.is_empty() {
        return Ok(());
    }
    let plan = start.get_history().compile_plan(start.get_head(), file);
    let remote = match (remote.cloned(), plan) {
        (None, Ok(plan)) => {
            let mut remote = None;
            if let MigrationSource::Files(_) = source {
                let find_remote = || find_publication(connections, &start, file);
                match Plan::compile(plan.previous_schema(), file) {
                    Ok(strict) if strict.has_strict_conversions() => {
                        match compute_migration(storage, connections, file, &strict, false, report)
                        {
                            Err(error @ Error::Migrate(MigrateError::RowsRejected { .. })) => {
                                remote = Some(find_remote().ok_or(error)?);
                            }
                            result => return result,
                        }
                    }
                    Err(error) if !is_marked(&start.state, &plan) => {
                        remote = Some(find_remote().ok_or(error)?);
                    }
                    _ => {}
                }
            }
            match remote.filter(|it| it.irreproducible_versions.contains(&file.version)) {
                Some(remote) => remote,
                None => return compute_migration(storage, connections, file, &plan, false, report),
            }
        }
        (None, Err(error)) => find_publication(connections, &start, file)
            .filter(|remote| !remote.published.is_empty())
            .ok_or(error)?,
        (Some(remote), Ok(plan)) if !remote.irreproducible_versions.contains(&file.version) => {
            match compute_migration(storage, connections, file, &plan, true, report) {
                Err(Error::History(HistoryError::DivergedMigration { .. })) => remote,
                result => return result,
            }
        }
        (Some(remote), _) => remote,
    };
    let version = adopt_version(storage, connections, &remote, file.version)?;
    report.applied.extend((file.version.0..=version.0).map(SchemaVersion));
    Ok(())
}

fn compute_migration(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    file: &MigrationFile,
    plan: &Plan,
    is_published: bool,
    report: &mut MigrateReport,
) -> Result<()> {
    let mut update = Update::begin(storage)?;
    if list_unapplied_files(&update, std::slice::from_ref(file))?.is_empty() {
        return Ok(());
    }
    if update.get_head().get_chain_hash() != plan.previous_schema().chain_hash {
        return Err(create_cancellation_error(file));
    }
    if is_marked(&update.state, plan) {
        report.is_resumed = true;
    } else {
        let source_root = update.get_history().compute_root_hash(update.get_head())?;
        let (version, chain_hash) = (file.version, plan.schema().chain_hash);
        update.state.migration = Some(MigrationMarker { version, chain_hash, source_root });
        update.save()?;
    }
    let migrator = Migrator { storage, connections, file, plan, start: update.clone() };
    drop(update);

    let result = migrator.migrate(is_published, report);
    // A migration that the rows make fail cannot be resumed, so it leaves no trace.
    if let Err(Error::Migrate(error)) = &result
        && !matches!(error.get_code(), ErrorCode::DiskFull | ErrorCode::Io)
    {
        let mut update = Update::begin(storage)?;
        update.state.migration = None;
        update.save()?;
    }
    result
}

impl Migrator<'_> {
    fn migrate(&self, is_published: bool, report: &mut MigrateReport) -> Result<()> {
        let is_aborted =
            || self.storage.read_state().is_ok_and(|state| !is_marked(&state, self.plan));
        let cache = RunCache::new(&self.start.stores.mirror_store, self.plan)
            .with_cancellation(&is_aborted);
        let mut propagated = None;
        let is_published = match is_published.then(|| self.build_published(&cache)) {
            // The remote no longer serves the rows of a retired version.
            Some(Err(error)) if error.get_code() == ErrorCode::SchemaVersion => false,
            built => built.transpose()?.is_some(),
        };
        if !is_published {
            let (history, mut cached) =
                (self.start.get_history(), self.start.get_or_compute_run(&cache)?);
            let input = history.get_head(self.start.get_head())?;
            cached.run = self.plan.propagate(history.get_context(), &cached.run, &input)?;
            propagated = Some(cached);
        }

        let mut update = Update::begin(self.storage)?;
        self.require_marker(&update)?;
        // A pull meanwhile has released chunks of `start` that the propagated run may refer to.
        let propagated =
            propagated.filter(|_| update.state.branch.pins == self.start.state.branch.pins);
        let pulled = if is_published { self.pull_and_switch(&mut update)? } else { None };
        let run = match pulled {
            Some(run) => run,
            None => self.switch(&mut update, propagated)?,
        };
        update.state.migration = None;
        let dropped = self.plan.list_dropped_rows(
            update.stores.get_nodes(),
            &run,
            None,
            MAX_DROPPED_ROW_COUNT,
        )?;
        update.save()?;
        report.dropped_row_count += run.count_dropped_rows();
        report.dropped_rows.extend(dropped.into_iter().map(|row| row.message));
        report.applied.push(self.file.version);
        Ok(())
    }

    /// Fails if another process has ended the migration while the clone was not locked.
    fn require_marker(&self, workspace: &Workspace) -> Result<()> {
        let is_same_schema =
            workspace.get_head().get_chain_hash() == self.plan.previous_schema().chain_hash;
        if !is_marked(&workspace.state, self.plan) || !is_same_schema {
            return Err(create_cancellation_error(self.file));
        }
        Ok(())
    }

    /// Migrates the remote's state before the upgrade in the store, and verifies the result against
    /// the remote's root hash.
    fn build_published(&self, cache: &RunCache) -> Result<()> {
        let start = &self.start;
        let mirrors = self.connections.open_origin_mirrors(
            &start.stores,
            &start.state,
            &start.state.branch,
        )?;
        let (previous, _) =
            mirrors.fetch_mirror(VersionRange::from_version(start.get_version()))?;
        let index = previous.branch.get_tip().index + 1;
        for entry in mirrors.get_remote_log().fetch_entries(index, index)? {
            cache.apply_upgrade(&previous.branch, &entry, &[previous.hash])?;
        }
        mirrors.fetch_mirror(VersionRange::from_version(self.file.version))?;
        let pending = start.list_unacknowledged_commits()?;
        let range = start.get_pull_range(pending.iter().map(|pending| &pending.commit));
        if range.oldest < range.newest {
            mirrors.fetch_mirror(range)?;
        }
        Ok(())
    }

    /// The store has migrated the state before the upgrade entry. After pulling up to there, only
    /// the clone's own work remains to be propagated (`journal/upgrading-a-clone.md`). Returns
    /// `None` and changes nothing if that work conflicts with the pulled commits; a later sync
    /// then reports the conflicts.
    fn pull_and_switch(&self, update: &mut Update) -> Result<Option<MigrationRun>> {
        let pulled = update.pull_up_to_upgrade(self.connections);
        self.require_marker(update)?;
        match pulled.and_then(|()| self.switch(update, None)) {
            Err(Error::Conflict { .. } | Error::Migrate(MigrateError::RowsRejected { .. })) => {}
            // After a restore, the remote may have the clone's older commits only after the upgrade.
            Err(Error::History(HistoryError::UnknownParent { .. })) => {}
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => {}
            result => return result.map(Some),
        }
        update.discard_unsaved_changes().map(|()| None)
    }

    fn switch(&self, workspace: &mut Workspace, cached: Option<CachedRun>) -> Result<MigrationRun> {
        let CachedRun { run, pin } = match cached {
            Some(cached) => cached,
            None => workspace
                .get_or_compute_run(&RunCache::new(&workspace.stores.mirror_store, self.plan))?,
        };
        let run = switch_version(
            &CommitFactory::new(self.storage.get_options()),
            workspace,
            self.file,
            self.plan,
            &run,
        )?;
        workspace.add_pins(pin).map(|()| run)
    }
}

fn create_cancellation_error(file: &MigrationFile) -> Error {
    let message = format!("migration {} was aborted, or the clone switched branches", file.version);
    Error::refuse(ErrorCode::Cancelled, message)
}

fn is_marked(state: &CloneState, plan: &Plan) -> bool {
    state.migration.as_ref().is_some_and(|marker| marker.chain_hash == plan.schema().chain_hash)
}
