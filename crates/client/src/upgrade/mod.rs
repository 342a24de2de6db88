//! Migrating a clone.
//!
//! The expensive part runs without the clone's lock, so readers and writers continue on the old
//! version. The switch then propagates what they wrote meanwhile and replaces the clone's state in
//! one durable write. Until then only a marker records that a migration has started.

mod abort;
mod adoption;
mod apply;
mod branch_local_tables;
mod check;
mod common_ancestor;
mod dialect;
mod lazy_backlog;
mod local_tables;
mod net_change;
mod older_local_tables;
mod reassigned_keys;
mod renumbered;
mod replay;
mod switch;

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::{Dialect, MigrationFile, Plan, compute_chain_hash};
use anabranch_mirror::{RunCache, Verdicts, VersionRange, list_verdicts, read_verdicts};
use anabranch_protocol::{DEFAULT_BRANCH, Migrations};
use anabranch_table::SchemaVersion;

pub use self::abort::AbortReport;
pub(crate) use self::abort::abort_migration;
use self::adoption::find_publication;
use self::apply::apply_migration;
pub(crate) use self::branch_local_tables::{keep_local_writes, prepare_local_tables};
pub(crate) use self::check::check_migrations;
pub use self::check::{CheckedMigration, RowCountChange};
use self::dialect::select_dialects;
pub(crate) use self::local_tables::{BranchVersions, report_omissions};
pub(crate) use self::renumbered::merge_renumbered_work;
pub(crate) use self::switch::{apply_ddl, migrate_workspace};
use crate::announcement::{announce_clone, announce_if_online, create_short_timeout_connections};
use crate::connections::ConnectionCache;
use crate::remote::{RemoteBranch, require_common_chain};
use crate::revisions::RevisionReader;
use crate::storage::{CloneStorage, Update, Upstream, Workspace};
use crate::{Error, Progress, Result, VersionError};

/// The lock of the clone's own store that its one migrator holds.
const MIGRATOR_LOCK: &str = "migrator";

/// How often a waiting migrator checks whether its work has been done.
const WAIT_INTERVAL: Duration = Duration::from_millis(200);

/// A report lists at most this many rows that `ON DUPLICATE COLLAPSE` dropped.
const MAX_DROPPED_ROW_COUNT: usize = 100;

/// Where migrations come from.
#[derive(Clone, Copy, Debug)]
pub enum MigrationSource<'a> {
    /// Those that the remote has published. Before each, the clone pulls the commits that precede it
    /// on the remote, unless they conflict with its own work before or after the migration.
    Remote,
    /// These, in version order. Those that the clone has applied must be unchanged.
    Files(&'a [MigrationFile]),
    /// Those of this branch, such as `origin/main`.
    Branch(&'a str),
}

/// What [`crate::Repository::migrate`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MigrateReport {
    /// The versions that this call switched to.
    pub applied: Vec<SchemaVersion>,
    /// Whether it continued an interrupted migration.
    pub is_resumed: bool,
    /// The clone's version now.
    pub schema_version: SchemaVersion,
    /// The number of rows that `ON DUPLICATE COLLAPSE` dropped.
    pub dropped_row_count: u64,
    /// Descriptions of the first of them.
    pub dropped_rows: Vec<String>,
}

/// The migrations of a clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MigrationStatus {
    /// The applied migrations, each with the hash of the chain up to it.
    pub applied: Vec<(MigrationFile, anabranch_table::ChainHash)>,
    /// The newest version that the clone has pulled. Later ones exist only here, as far as it knows.
    pub published_version: SchemaVersion,
    /// The version of a migration that has started and not finished.
    pub pending_version: Option<SchemaVersion>,
    /// Whether a process is running it. Otherwise it was interrupted, and `migrate` resumes it.
    pub is_running: bool,
    /// Its last reported progress.
    pub progress: Option<Progress>,
}

/// The migrations that a clone lacks.
struct PendingMigrations {
    files: Vec<MigrationFile>,
    /// The remote's description of them, if they come from there.
    remote: Option<Migrations>,
}

/// Implements [`crate::Repository::migrate`].
pub(crate) fn migrate_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    source: MigrationSource,
    target: Option<SchemaVersion>,
) -> Result<MigrateReport> {
    let mut report = MigrateReport::default();
    apply_migrations(storage, connections, source, target, &mut report).map(|()| report)
}

/// Like [`migrate_clone`]. After a failure, `report` has the migrations that were applied before it.
pub(crate) fn apply_migrations(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    source: MigrationSource,
    target: Option<SchemaVersion>,
    report: &mut MigrateReport,
) -> Result<()> {
    let workspace = storage.load_workspace()?;
    let PendingMigrations { mut files, remote } =
        list_pending_migrations(storage, connections, &workspace, source, false)?;
    let newest = files.last().map_or(workspace.get_version(), |file| file.version);
    let target = target.unwrap_or(newest);
    if target > newest {
        let message = format!("there is no migration {target}: the last one is {newest}");
        return Err(Error::refuse(ErrorCode::NotFound, message));
    }
    files.retain(|file| file.version <= target);
    if remote.is_none() && !files.is_empty() {
        require_reproducible_on_main(storage, &workspace, &files)?;
    }
    let own_store = workspace.stores.get_own_store();
    let branch_name = &workspace.state.branch_name;
    let is_pending = || -> Result<bool> {
        let current = storage.load_workspace()?;
        apply::require_branch(&current, branch_name)?;
        Ok(current.get_version() < target)
    };
    while is_pending()? {
        let Some(_lock) = own_store.lock_with_timeout(MIGRATOR_LOCK, WAIT_INTERVAL)? else {
            storage.get_options().report_progress("waiting for another migrator", 0, 0);
            continue;
        };
        for file in &files {
            let remote = remote.as_ref();
            apply_migration(storage, connections, branch_name, file, source, remote, report)?;
        }
    }
    let workspace = storage.load_workspace()?;
    if !storage.get_state_file().is_durable()? {
        // The migrator that switched versions may have been killed before its sync.
        Update::begin(storage)?.save()?;
    }
    // Another process may have applied other migrations under the same numbers.
    list_unapplied_files(&workspace, &files)?;
    if !report.applied.is_empty() {
        if remote.is_some() {
            announce_clone(storage, connections);
        } else if matches!(source, MigrationSource::Branch(_)) {
            announce_if_online(storage);
        }
        storage.collect_garbage_if_due(&workspace.stores);
    }
    report.schema_version = workspace.get_version();
    Ok(())
}

/// Implements [`crate::Repository::prepare_migration`].
pub(crate) fn prepare_migration(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    source: MigrationSource,
) -> Result<Option<SchemaVersion>> {
    let workspace = storage.load_workspace()?;
    let PendingMigrations { files, remote } =
        list_pending_migrations(storage, connections, &workspace, source, true)?;
    let Some(file) = files.first() else { return Ok(None) };
    // A lazy clone takes the remote's result when it migrates.
    if workspace.state.mode.is_lazy {
        return Ok(Some(file.version));
    }
    let guards = workspace.stores.begin_write()?;
    let workspace = storage.load_workspace()?;
    if remote.is_some_and(|remote| remote.irreproducible_versions.contains(&file.version)) {
        let Workspace { stores, state, .. } = &*workspace;
        let mirrors = connections.open_origin_mirrors(stores, state, &state.branch)?;
        mirrors.fetch_mirror(VersionRange::from_version(file.version))?;
    } else if workspace.get_version() < file.version {
        let mut plan = workspace.get_history().compile_plan(workspace.get_head(), file)?;
        // A new file gets the checks of `migrate`, which takes this result.
        if matches!(source, MigrationSource::Files(_))
            && find_publication(connections, &workspace, file).is_none()
        {
            plan = Plan::compile(plan.previous_schema(), file)?.into();
        }
        workspace.prepare_result(&RunCache::new(&workspace.stores.mirror_store, &plan), guards)?;
        // This finds the result, unless the migration is small or its work was discarded meanwhile.
        let _guards = workspace.stores.begin_write()?;
        let current = storage.load_workspace()?;
        if current.get_head().get_chain_hash() == plan.previous_schema().chain_hash {
            current.get_or_compute_run(&RunCache::new(&current.stores.mirror_store, &plan))?;
        }
    }
    Ok(Some(file.version))
}

/// Implements [`crate::Repository::get_migration_status`].
pub(crate) fn get_migration_status(workspace: &Workspace) -> Result<MigrationStatus> {
    let head = workspace.get_head();
    let describe = |(version, info): (u32, &anabranch_history::VersionInfo)| -> Result<_> {
        Ok((workspace.get_history().get_migration(head, SchemaVersion(version))?, info.chain_hash))
    };
    let marker = workspace.state.migration.as_ref();
    Ok(MigrationStatus {
        applied: (1..).zip(head.get_chain()).map(describe).collect::<Result<_>>()?,
        published_version: workspace.state.branch.published_version,
        pending_version: marker.map(|marker| marker.version),
        is_running: marker.is_some()
            && workspace.stores.get_own_store().try_lock(MIGRATOR_LOCK)?.is_none(),
        progress: marker.and_then(|marker| {
            RunCache::read_progress(&workspace.stores.mirror_store, &marker.chain_hash)
        }),
    })
}

fn list_pending_migrations(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    workspace: &Workspace,
    source: MigrationSource,
    includes_staged: bool,
) -> Result<PendingMigrations> {
    match source {
        MigrationSource::Files(files) => {
            let files =
                select_dialects(storage, workspace, list_unapplied_files(workspace, files)?)?;
            Ok(PendingMigrations { files, remote: None })
        }
        MigrationSource::Branch(name) => {
            let checkout = RevisionReader::new(workspace, connections).check_out(name)?;
            let (history, branch) = (workspace.get_history(), checkout.branch);
            require_common_chain(workspace.get_head(), branch.get_chain(), name)?;
            let upstream = checkout.state.upstream;
            let remote = upstream.filter(|it| name.starts_with(&format!("{}/", it.remote)));
            require_reproducible(connections, workspace, name, &branch, remote)?;
            let versions = workspace.get_version().0 + 1..=branch.get_version().0;
            let files =
                versions.map(|version| history.get_migration(&branch, SchemaVersion(version)));
            Ok(PendingMigrations { files: files.collect::<Result<_, _>>()?, remote: None })
        }
        MigrationSource::Remote if workspace.state.remotes.is_empty() => {
            Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                "this clone has no remote to take migrations from",
                "run `anabranch migrate --from DIRECTORY`",
            ))
        }
        MigrationSource::Remote => {
            let remote = get_migration_branch(connections, workspace)?;
            let migrations =
                remote.client.get_migrations(remote.get_name(), workspace.get_version())?;
            require_common_chain(workspace.get_head(), &migrations.chain, "the remote")?;
            let staged = (migrations.staged.iter())
                .filter(|file| includes_staged && file.version > workspace.get_version());
            let files = migrations.published.iter().chain(staged).cloned().collect();
            let remote = workspace.state.branch.upstream.is_some().then_some(migrations);
            Ok(PendingMigrations { files, remote })
        }
    }
}

/// Fails if the clone lacks a migration of `source`, the branch `name`, whose stored result this
/// release does not compute. `remote` is present if `name` is a branch of a remote.
fn require_reproducible(
    connections: &ConnectionCache,
    workspace: &Workspace,
    name: &str,
    source: &Branch,
    remote: Option<Upstream>,
) -> Result<()> {
    if source.get_version() <= workspace.get_version() {
        return Ok(());
    }
    let mut versions = Vec::from_iter(source.list_irreproducible_versions());
    if let Some(upstream) = remote {
        let remote =
            connections.get_anonymous_branch(&workspace.stores, &workspace.state, upstream)?;
        let migrations =
            remote.client.get_migrations(remote.get_name(), workspace.get_version())?;
        versions.extend(migrations.irreproducible_versions);
    }
    match versions.into_iter().find(|&it| it > workspace.get_version()) {
        Some(version) => Err(create_irreproducible_error(workspace, version, name)),
        None => Ok(()),
    }
}

/// Fails if a branch other than `main` is to compute one of `files`, although the remote's `main` has
/// published it as irreproducible. If the remote does not answer, its last stored verdicts apply. Without
/// any, an earlier release can have published each of `files` since the clone's last contact.
fn require_reproducible_on_main(
    storage: &CloneStorage,
    workspace: &Workspace,
    files: &[MigrationFile],
) -> Result<()> {
    let state = &workspace.state;
    let upstream = state.branch.upstream.as_ref().filter(|_| state.branch_name != DEFAULT_BRANCH);
    let Some(Upstream { remote, .. }) = upstream else { return Ok(()) };
    let fetched = fetch_verdicts(storage, workspace, remote);
    let Some(verdicts) = fetched.or_else(|| read_remote_verdicts(workspace, remote)) else {
        return Err(create_missing_verdicts_error());
    };
    let mut chain_hash = workspace.get_head().get_chain_hash();
    for file in files {
        chain_hash = compute_chain_hash(&chain_hash, file)?;
        if verdicts.contains(&(chain_hash, false)) {
            let source = format!("{remote}/{DEFAULT_BRANCH}");
            return Err(create_irreproducible_error(workspace, file.version, &source));
        }
    }
    Ok(())
}

/// Returns whether the default branch must take the remote's result of `plan`. Fails if `plan` is
/// published, and the remote has never told this release whether it reproduces that.
fn needs_published_result(
    storage: &CloneStorage,
    workspace: &Workspace,
    plan: &Plan,
) -> Result<bool> {
    let (state, schema) = (&workspace.state, plan.schema());
    let upstream = state.branch.upstream.as_ref().filter(|_| state.branch_name == DEFAULT_BRANCH);
    let Some(Upstream { remote, .. }) = upstream else { return Ok(false) };
    let verdicts = match read_remote_verdicts(workspace, remote) {
        None if schema.version <= state.branch.progress.upstream_version => {
            fetch_verdicts(storage, workspace, remote).ok_or_else(create_missing_verdicts_error)?
        }
        stored => stored.unwrap_or_default(),
    };
    Ok(verdicts.contains(&(schema.chain_hash, false)))
}

/// Returns the verdicts of `remote` about its default branch, if it answers.
fn fetch_verdicts(storage: &CloneStorage, workspace: &Workspace, remote: &str) -> Option<Verdicts> {
    let (Workspace { stores, state, .. }, main) =
        (workspace, Upstream::new(remote, DEFAULT_BRANCH));
    let connections = create_short_timeout_connections(storage);
    let mut main = connections.get_anonymous_branch(stores, state, main).ok()?;
    Some(list_verdicts(&main.request_status(stores).ok()?))
}

fn create_missing_verdicts_error() -> Error {
    Error::refuse_with_hint(
        ErrorCode::Unavailable,
        "the remote has yet to tell this release which migrations it reproduces, and does not answer",
        "repeat the command when it answers",
    )
}

/// Returns the verdicts in the last reply of `remote` about its default branch.
pub(crate) fn read_remote_verdicts(workspace: &Workspace, remote: &str) -> Option<Verdicts> {
    read_verdicts(&workspace.stores.mirror_store, workspace.state.remotes.get(remote)?.database_id?)
}

/// The branch `source` has the stored result of the migration `version`.
fn create_irreproducible_error(
    workspace: &Workspace,
    version: SchemaVersion,
    source: &str,
) -> Error {
    let current = &workspace.state.branch_name;
    Error::refuse_with_hint(
        ErrorCode::SchemaVersion,
        format!("this release cannot reproduce migration {version} for the branch {current:?}"),
        format!("run `anabranch switch -c NAME {source}` and `anabranch merge {current}`"),
    )
}

/// A branch that was never pushed takes its migrations from the branch that it started from.
fn get_migration_branch(
    connections: &ConnectionCache,
    workspace: &Workspace,
) -> Result<RemoteBranch> {
    match &workspace.state.branch.upstream {
        Some(upstream) => {
            connections.get_anonymous_branch(&workspace.stores, &workspace.state, upstream.clone())
        }
        None => connections.get_remote_branch(workspace, None),
    }
}

/// Returns the `files` above the clone's version, after checking the others against its chain.
fn list_unapplied_files(
    workspace: &Workspace,
    files: &[MigrationFile],
) -> Result<Vec<MigrationFile>> {
    let (head, local) = (workspace.get_head(), workspace.get_version());
    let (applied, unapplied): (Vec<_>, Vec<_>) =
        files.iter().cloned().partition(|file| file.version <= local);
    for file in applied {
        let get_hash =
            |version| head.get_version_info(SchemaVersion(version)).unwrap_or_default().chain_hash;
        let is_applied = |file: &MigrationFile| -> Result<bool> {
            let previous = get_hash(file.version.0.saturating_sub(1));
            Ok(compute_chain_hash(&previous, file)? == get_hash(file.version.0))
        };
        let mut is_unchanged = is_applied(&file)?;
        for dialect in Dialect::IMPLICIT {
            is_unchanged = is_unchanged || is_applied(&file.with_dialect(dialect))?;
        }
        if !is_unchanged {
            let (file_name, version) = (file.get_file_name(), file.version);
            return Err(VersionError::ChangedFile { local, file_name, version }.into());
        }
    }
    Ok(unapplied)
}
