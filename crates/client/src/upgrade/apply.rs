//! Applies one migration to a clone: marks it, builds it without the lock, and switches.

use std::mem::take;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Conflict, EntryIndex, HistoryError};
use anabranch_migrate::{MigrateError, MigrationFile, MigrationRun, Plan};
use anabranch_mirror::{CachedRun, Mirror, MirrorKey, RunCache, VersionRange, read_entry_index};
use anabranch_protocol::{DEFAULT_BRANCH, Migrations};
use anabranch_store::{ChunkHash, WriteGuard};
use anabranch_table::SchemaVersion;
use itertools::Itertools;

use super::adoption::{adopt_version, find_publication};
use super::common_ancestor::ignore_unavailable;
use super::lazy_backlog::require_short_backlog;
use super::switch::switch_version;
use super::{
    MAX_DROPPED_ROW_COUNT, MigrateReport, MigrationSource, list_unapplied_files,
    needs_published_result,
};
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::merging::record_migration_conflicts;
use crate::pending::list_pending_commits;
use crate::revisions::merge_selection;
use crate::storage::{CloneState, CloneStorage, MigrationMarker, Update, Workspace, is_data_loss};
use crate::uncommitted::stash_edits;
use crate::{Error, Result};

/// This many writes are propagated under the clone's lock, because preparing them repeats their merge.
const MAX_UNPREPARED_WRITE_COUNT: usize = 256;

/// One migration of one clone, by the clone's one migrator.
struct Migrator<'a> {
    storage: &'a CloneStorage,
    connections: &'a ConnectionCache,
    file: &'a MigrationFile,
    plan: &'a Plan,
    /// The clone when the migration started, or when the store had its result.
    start: Workspace,
}

/// Runs that were propagated to the clone's work without its lock, because that can repeat a bulk step.
struct PreparedRuns {
    run: MigrationRun,
    /// The run with the uncommitted changes, if the plan recomputes a step.
    edited_run: Option<MigrationRun>,
    /// The roots of their chunks in the shared store. A pull may have released some from the clone since.
    pins: Vec<ChunkHash>,
}

/// Applies `file` unless `branch_name` has it. With `remote`, the remote has published it.
pub(super) fn apply_migration(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    branch_name: &str,
    file: &MigrationFile,
    source: MigrationSource,
    remote: Option<&Migrations>,
    report: &mut MigrateReport,
) -> Result<()> {
    let guards = &mut storage.get_stores().begin_write()?;
    let start = storage.load_workspace()?;
    require_branch(&start, branch_name)?;
    if list_unapplied_files(&start, std::slice::from_ref(file))?.is_empty() {
        return Ok(());
    }
    let plan = start.get_history().compile_plan(start.get_head(), file);
    let mut compute = |plan: &Plan, is_published| {
        let Some(start) = mark_migration(storage, branch_name, file, plan, report)? else {
            return Ok(());
        };
        Migrator { storage, connections, file, plan, start }.run(is_published, guards, report)
    };
    let remote = match (remote.cloned(), plan) {
        (None, Ok(plan)) if needs_published_result(storage, &start, &plan)? => {
            find_publication(connections, &start, file).ok_or_else(|| {
                let message = format!(
                    "this release cannot reproduce migration {}, and the remote that has its result does not answer",
                    file.version
                );
                let hint = "repeat the command when it answers";
                Error::refuse_with_hint(ErrorCode::Unavailable, message, hint)
            })?
        }
        (None, Ok(plan)) => {
            let mut remote = None;
            if let MigrationSource::Files(_) = source {
                let find_remote = || find_publication(connections, &start, file);
                match Plan::compile(plan.previous_schema(), file) {
                    Ok(strict) if strict.has_strict_conversions() => {
match compute(&strict, false) {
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
                None => return compute(&plan, false),
            }
        }
        (None, Err(error)) => find_publication(connections, &start, file)
            .filter(|remote| !remote.published.is_empty())
            .ok_or(error)?,
        // The input of the migration is retired, so a lazy clone cannot read it.
        (Some(remote), _)
            if start.state.mode.is_lazy && file.version <= remote.first_live_version =>
        {
            remote
        }
        (Some(remote), Ok(plan)) if !remote.irreproducible_versions.contains(&file.version) => {
            match compute(&plan, true) {
                Err(Error::History(HistoryError::DivergedMigration { .. })) => remote,
                // No repair can download the input of this migration again.
                Err(error)
                    if is_data_loss(error.get_code())
                        && file.version <= remote.first_live_version =>
                {
                    remote
                }
                result => return result,
            }
        }
        (Some(remote), _) => remote,
    };
    let version = adopt_version(storage, connections, &remote, file.version)?;
    report.applied.extend((file.version.0..=version.0).map(SchemaVersion));
    Ok(())
}

/// Records in the clone that `file` is being applied, and returns that state. Returns `None` if `branch_name`
/// has the migration.
fn mark_migration(
    storage: &CloneStorage,
    branch_name: &str,
    file: &MigrationFile,
    plan: &Plan,
    report: &mut MigrateReport,
) -> Result<Option<Workspace>> {
    let mut update = Update::begin(storage)?;
    require_branch(&update, branch_name)?;
    if list_unapplied_files(&update, std::slice::from_ref(file))?.is_empty() {
        return Ok(None);
    }
    if update.get_head().get_chain_hash() != plan.previous_schema().chain_hash {
        return Err(create_cancellation_error(file));
    }
    if is_marked(&update.state, plan) {
        report.is_resumed = true;
    } else {
        let (version, chain_hash) = (file.version, plan.schema().chain_hash);
        let source_root = Default::default();
        update.state.migration = Some(MigrationMarker { version, chain_hash, source_root });
        update.save()?;
    }
    Ok(Some(update.clone()))
}

impl Migrator<'_> {
    /// `guards` have kept `self.start`. They are replaced if the migration has bulk work.
    fn run(
        mut self,
        is_published: bool,
        guards: &mut Vec<WriteGuard>,
        report: &mut MigrateReport,
    ) -> Result<()> {
        let (storage, plan) = (self.storage, self.plan);
        let is_aborted = || storage.read_state().is_ok_and(|state| !is_marked(&state, plan));
        let result = (self.prepare_result(is_published, &is_aborted, guards))
            .and_then(|()| self.migrate(is_published, &is_aborted, report));
        // A migration that the rows make fail cannot be resumed, so it leaves no trace.
        // Neither can one that a lazy clone refuses. After a failed fetch, this write is refused too.
        if let Err(error @ (Error::Migrate(_) | Error::Refused { code: ErrorCode::Limit, .. })) =
            &result
            && !matches!(error.get_code(), ErrorCode::DiskFull | ErrorCode::Io)
        {
            let mut update = Update::begin(storage)?;
            update.state.migration = None;
            update.save()?;
        }
        result
    }

    /// Gives the store the migration's result, if that takes bulk work. No guard is held meanwhile, so the
    /// clone is read again afterwards.
    fn prepare_result(
        &mut self,
        is_published: bool,
        is_aborted: &(dyn Fn() -> bool + Sync),
        guards: &mut Vec<WriteGuard>,
    ) -> Result<()> {
        let (start, store) = (&self.start, &self.start.stores.mirror_store);
        let cache = RunCache::new(store, self.plan).with_cancellation(is_aborted);
        if !cache.needs_preparation(&start.get_history().get_head(start.get_head())?)? {
            return Ok(());
        }
        let result = if is_published {
            let Some(previous) = self.fetch_unmigrated_input()? else { return Ok(()) };
            let input = store.history.get_head(&previous.branch)?;
            match cache.prepare_result(&store.history, &input, &[previous.hash], take(guards)) {
                // The remote has migrated these rows, so `build_published` reports a divergence.
                Err(error)
                    if matches!(error.get_code(), ErrorCode::Constraint | ErrorCode::Sql) =>
                {
                    Ok(())
                }
                result => result.map_err(Error::from),
            }
        } else {
            start.prepare_result(&cache, take(guards))
        };
        *guards = self.storage.get_stores().begin_write()?;
        result?;
        let current = self.storage.load_workspace()?;
        self.require_marker(&current)?;
        self.start = Workspace::clone(&current);
        Ok(())
    }

    /// Returns the remote's state before the upgrade, unless the store has passed it or it is retired.
    fn fetch_unmigrated_input(&self) -> Result<Option<Mirror>> {
        let Workspace { stores, state, .. } = &self.start;
        let mirrors = self.connections.open_origin_mirrors(stores, state, &state.branch)?;
        if mirrors.get_catalog().find_upgrade(self.plan)?.is_some() {
            return Ok(None);
        }
        match mirrors.fetch_mirror(VersionRange::from_version(self.start.get_version())) {
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => Ok(None),
            result => Ok(Some(mirrors.compact_state(result?.0)?)),
        }
    }

    fn migrate(
        &self,
        is_published: bool,
        is_aborted: &(dyn Fn() -> bool + Sync),
        report: &mut MigrateReport,
    ) -> Result<()> {
        let cache =
            RunCache::new(&self.start.stores.mirror_store, self.plan).with_cancellation(is_aborted);
        let previous = match is_published.then(|| self.build_published(&cache)) {
            // The remote no longer serves the rows of a retired version.
            Some(Err(error)) if error.get_code() == ErrorCode::SchemaVersion => None,
            built => built.transpose()?,
        };
        let prepared = match &previous {
            Some(previous) => self.prepare_pulled_runs(&cache, previous)?,
            None => {
                if self.start.state.mode.is_lazy {
                    require_short_backlog(
                        &self.start,
                        self.plan,
                        &self.start.get_or_compute_run(&cache)?,
                    )?;
                }
                Some(self.prepare_runs(&cache, self.start.get_head())?)
            }
        };

        let mut update = Update::begin(self.storage)?;
        self.require_marker(&update)?;
        let run = match &previous {
            Some(previous) => self.pull_and_switch(&mut update, previous, prepared)?,
            None => self.switch(&mut update, prepared, false)?,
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

    /// Fails if another process has ended the migration or switched the branch while the clone was not locked.
    fn require_marker(&self, workspace: &Workspace) -> Result<()> {
        require_branch(workspace, &self.start.state.branch_name)?;
        let is_same_schema =
            workspace.get_head().get_chain_hash() == self.plan.previous_schema().chain_hash;
        if !is_marked(&workspace.state, self.plan) || !is_same_schema {
            return Err(create_cancellation_error(self.file));
        }
        Ok(())
    }

    /// Migrates the remote's state before the upgrade in the store, and verifies the result against
    /// the remote's root hash. Returns the state before the upgrade.
    fn build_published(&self, cache: &RunCache) -> Result<Mirror> {
        let start = &self.start;
        let mirrors = self.connections.open_origin_mirrors(
            &start.stores,
            &start.state,
            &start.state.branch,
        )?;
        if !start.state.mode.is_lazy
            && let Some((previous, entry)) = mirrors.get_catalog().find_upgrade(self.plan)?
        {
            let previous = mirrors.compact_state(previous)?;
            cache.apply_upgrade(&previous.branch, &entry, &[previous.hash])?;
            return Ok(previous);
        }
        let (previous, _) =
            mirrors.fetch_mirror(VersionRange::from_version(start.get_version()))?;
        if let Some(source) = start.stores.get_lazy_source() {
            mirrors.fetch_published_run(source, self.plan, &previous)?;
            return Ok(previous);
        }
        let previous = mirrors.compact_state(previous)?;
        let index = previous.branch.get_tip().index + 1;
        for entry in mirrors.get_remote_log().fetch_entries(index, index)? {
            cache.apply_upgrade(&previous.branch, &entry, &[previous.hash])?;
        }
        mirrors.fetch_mirror(VersionRange::from_version(self.file.version))?;
        Ok(previous)
    }

    /// Propagates the stored run to `head`, and to `head` with the clone's uncommitted changes.
    fn prepare_runs(&self, cache: &RunCache, head: &Branch) -> Result<PreparedRuns> {
        let (start, factory) = (&self.start, CommitFactory::new(self.storage.get_options()));
        let (history, CachedRun { run, pin }) =
            (start.get_history(), start.get_or_compute_run(cache)?);
        let propagate = |run: &MigrationRun, branch: &Branch| -> Result<MigrationRun> {
            Ok(self.plan.propagate(history.get_context(), run, &history.get_head(branch)?)?)
        };
        let run = propagate(&run, head)?;
        let mut edited_run = None;
        if start.get_working_set().is_dirty() && self.plan.needs_recomputation() {
            let mut edited = start.clone();
            stash_edits(&factory, &mut edited)?;
            let commits = edited.get_working_set().get_stashed_commits();
            let merged = merge_selection(&factory, start, head, head, commits, head.get_version());
            edited_run = ignore_unavailable(merged.and_then(|(it, _)| propagate(&run, &it)))?;
        }
        let pins = start.state.branch.pins.iter().copied().chain(pin).collect();
        Ok(PreparedRuns { run, edited_run, pins })
    }

    /// Like [`Self::prepare_runs`], for the clone's work on top of `previous`. Returns `None` if it has
    /// little, or if that state has a conflict, which the switch will meet too.
    fn prepare_pulled_runs(
        &self,
        cache: &RunCache,
        previous: &Mirror,
    ) -> Result<Option<PreparedRuns>> {
        let (start, factory) = (&self.start, CommitFactory::new(self.storage.get_options()));
        let (head, state) = (start.get_head(), &start.state.branch);
        let (mut write_count, mut has_bulk_write) = (0, false);
        for pending in start.list_unacknowledged_commits()? {
            write_count += pending.commit.count_writes();
            has_bulk_write |= !pending.commit.list_trees().is_empty();
        }
        let is_cheap = write_count <= MAX_UNPREPARED_WRITE_COUNT
            && !has_bulk_write
            && !start.state.mode.is_lazy
            && !self.plan.needs_recomputation();
        if (is_cheap || !start.has_unacknowledged_commits()) && !start.get_working_set().is_dirty()
        {
            return Ok(None);
        }
        let prepare = || {
            let nodes = start.stores.get_nodes();
            let pending = list_pending_commits(nodes, head, state, state.progress.common_index)?;
            let commits: Vec<_> = pending.into_iter().map(|pending| pending.commit).collect();
            start.get_history().prefetch_merge(&previous.branch, &commits)?;
            let (pulled, _) = merge_selection(
                &factory,
                start,
                &previous.branch,
                head,
                &commits,
                head.get_version(),
            )?;
            let mut prepared = self.prepare_runs(cache, &pulled)?;
            prepared.pins.push(previous.hash);
            Ok(prepared)
        };
        ignore_unavailable(prepare())
    }

    /// The store has migrated `previous`, the state before the upgrade entry. After pulling up to there,
    /// only the clone's own work remains to be propagated (`journal/decisions/upgrading-a-clone.md`). If that work
    /// conflicts with the pulled commits, the clone switches without them, and a later sync reports it.
    fn pull_and_switch(
        &self,
        update: &mut Update,
        previous: &Mirror,
        prepared: Option<PreparedRuns>,
    ) -> Result<MigrationRun> {
        let pulled = update.pull_up_to_upgrade(self.connections);
        self.require_marker(update)?;
        let mut rejected_head = None;
        match pulled.and_then(|()| self.switch(update, prepared, false)) {
            Err(Error::Migrate(MigrateError::RowsRejected { .. })) => {
                rejected_head = Some(update.get_head().clone());
            }
            Err(Error::Conflict { .. }) => {}
            // After a restore, the remote may have the clone's older commits only after the upgrade.
            Err(Error::History(HistoryError::UnknownParent { .. })) => {}
            Err(error) if error.get_code() == ErrorCode::SchemaVersion => {}
            result => return result,
        }
        update.discard_unsaved_changes()?;
        let is_behind = !update.state.mode.is_lazy;
        let result = self.switch(update, None, is_behind);
        if let (Err(Error::Migrate(MigrateError::RowsRejected { .. })), Some(head)) =
            (&result, rejected_head)
        {
            update.discard_unsaved_changes()?;
            ignore_unavailable(self.record_conflicts(update, previous, &head))?;
        }
        result
    }

    /// If the migration fails on `head`, the clone's commits on top of `previous`, saves those failures as
    /// the conflicts of a stopped pull. Failures of uncommitted or local rows are none.
    fn record_conflicts(
        &self,
        update: &mut Update,
        previous: &Mirror,
        head: &Branch,
    ) -> Result<()> {
        let (history, pins) = (update.get_history(), &update.state.branch.pins);
        let (cache, rows) =
            (RunCache::new(&update.stores.mirror_store, self.plan), history.get_head(head)?);
        let propagate = || -> Result<MigrationRun> {
            let run = cache.get_or_compute_run(history, &rows, pins)?.run;
            Ok(self.plan.propagate(history.get_context(), &run, &rows)?)
        };
        let failures = match propagate() {
            Err(Error::Migrate(MigrateError::RowsRejected { failures, .. })) => failures,
            result => return result.map(drop),
        };
        let convert = |failure| Conflict::from_failure(head.get_version(), failure);
        let conflicts = failures.into_iter().map(convert).collect();
        record_migration_conflicts(update, self.connections, previous.hash, conflicts)?;
        update.save()
    }

    /// `is_behind` says that a conflict has kept the clone from pulling up to the upgrade.
    fn switch(
        &self,
        workspace: &mut Workspace,
        prepared: Option<PreparedRuns>,
        is_behind: bool,
    ) -> Result<MigrationRun> {
        let PreparedRuns { run, edited_run, pins } = match prepared {
            Some(prepared) => prepared,
            None => {
                let cache = RunCache::new(&workspace.stores.mirror_store, self.plan);
                let (history, pins) = (workspace.get_history(), &workspace.state.branch.pins);
                let rows = history.get_head(workspace.get_head())?;
                let cached = match is_behind {
                    true => {
                        let pulled_version = workspace.state.branch.published_version;
                        cache.propagate_in_store(history, &rows, pins, pulled_version)?
                    }
                    false => workspace.get_or_compute_run(&cache)?,
                };
                require_short_backlog(workspace, self.plan, &cached)?;
                let CachedRun { run, pin } = cached;
                PreparedRuns { run, edited_run: None, pins: Vec::from_iter(pin) }
            }
        };
        let factory = CommitFactory::new(self.storage.get_options());
        let run = switch_version(&factory, workspace, self.file, self.plan, &run, edited_run)?;
        workspace.add_pins(pins).map(|()| run)
    }
}

impl Workspace {
    /// Returns the store's index of the entries before the running upgrade, or else before the last one.
    /// That is the upstream's index, or else that of a default branch, from which this branch may have forked.
    pub(crate) fn find_entry_index(&self) -> Option<EntryIndex> {
        let running = self.state.migration.as_ref().map(|it| (it.version, it.chain_hash));
        let last = (self.get_version(), self.get_head().get_chain_hash());
        let remotes = &self.state.remotes;
        let upstream = self.state.branch.upstream.iter().map(|it| (&it.remote, &it.branch[..]));
        let branches = upstream.chain(remotes.keys().map(|remote| (remote, DEFAULT_BRANCH)));
        let keys = Vec::from_iter(branches.unique().filter_map(|(remote, branch)| {
            Some(MirrorKey::new(remotes.get(remote)?.database_id?, branch))
        }));
        running.into_iter().chain([last]).find_map(|(version, chain_hash)| {
            let store = &self.stores.mirror_store;
            keys.iter().find_map(|key| read_entry_index(store, key, version, &chain_hash))
        })
    }
}

/// Fails if another process has switched away from the branch `name`, for which the migrations were listed.
pub(super) fn require_branch(workspace: &Workspace, name: &str) -> Result<()> {
    let current_name = &workspace.state.branch_name;
    if current_name == name {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Cancelled,
        format!("another process switched from the branch {name:?} to {current_name:?}"),
        format!("run `anabranch switch {name}`, then repeat the command"),
    ))
}

fn create_cancellation_error(file: &MigrationFile) -> Error {
    let message = format!("migration {} was aborted, or the clone switched branches", file.version);
    Error::refuse(ErrorCode::Cancelled, message)
}

fn is_marked(state: &CloneState, plan: &Plan) -> bool {
    state.migration.as_ref().is_some_and(|marker| marker.chain_hash == plan.schema().chain_hash)
}
