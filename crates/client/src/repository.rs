//! The public handle to a clone. It holds no logic: each method calls one function of the module
//! that owns the operation, with the parts of the handle that the operation needs. Each that can read
//! rows or history runs in `check_fetches`.

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_protocol::RemoteClient;
use anabranch_sql::Transaction;
use anabranch_store::DiskStore;
use anabranch_table::Snapshot;
use anabranch_tree::BulkContext;

use crate::connections::ConnectionCache;
use crate::feed::{self, FollowOptions, WatchOptions, Watcher};
use crate::maintenance::RemoteMaintenance;
use crate::revisions::{ReadView, Visitor};
use crate::storage::{CloneStorage, Maintenance};
use crate::{
    AbortReport, BranchInfo, CheckedMigration, CloneRequest, CommitId, CommitInfo, ConflictPolicy,
    ConflictReport, Connection, Format, GarbageReport, ImportOptions, ImportReport, MergeReport,
    MigrateReport, MigrationFile, MigrationSource, MigrationStatus, Options, PushOptions,
    ResetMode, ResolveReport, Result, RowDifference, RowRevision, SchemaVersion, Side,
    SqliteImportReport, Status, SyncReport, VerifyReport, commit, maintenance, merging, remote,
    revisions, sql, status, sync, transfer, upgrade,
};

/// A handle to a clone. Any number of handles, threads and processes may use one clone at once.
///
/// Cloning the handle is cheap. Opening takes constant time and never migrates.
#[derive(Clone)]
pub struct Repository {
    storage: CloneStorage,
    connections: ConnectionCache,
}

impl Repository {
    /// Creates an empty database in `directory`, at schema version 0 and on the branch `main`.
    /// With `store_directory`, the clone shares that store with the other clones that name it.
    pub fn init(
        directory: &Path,
        store_directory: Option<&Path>,
        options: Options,
    ) -> Result<Self> {
        Self::assemble(options, |options, _, maintenance| {
            CloneStorage::create_empty(directory, store_directory, options, maintenance)
        })
    }

    /// Opens the clone in `directory`, or in the nearest directory above it that is a clone.
    pub fn open(directory: &Path, options: Options) -> Result<Self> {
        Self::assemble(options, |options, _, maintenance| {
            CloneStorage::open(directory, options, maintenance, DiskStore::open)
        })
    }

    /// Like [`Repository::open`], but also opens a store that is deleted or damaged, so that
    /// [`Repository::repair`] can fill it.
    pub fn open_for_repair(directory: &Path, options: Options) -> Result<Self> {
        Self::assemble(options, |options, _, maintenance| {
            CloneStorage::require_store_directories(directory, &options)?;
            CloneStorage::open(directory, options, maintenance, DiskStore::open_for_repair)
        })
        .map_err(maintenance::explain_failed_repair)
    }

    /// Creates a clone of the database at `url` in `directory`. A repeat after an interruption
    /// downloads only what is still missing.
    pub fn clone_from(
        url: &str,
        directory: &Path,
        request: CloneRequest,
        options: Options,
    ) -> Result<Self> {
        Self::assemble(options, |_, connections, maintenance| {
            sync::create_clone(url, directory, request, connections, maintenance)
        })
    }

    /// Returns the shared store of the clone that [`Repository::open`] would open, or else the
    /// clone's own store. It reads only the state file.
    pub fn find_store_directory(directory: &Path) -> Result<PathBuf> {
        Ok(CloneStorage::inspect_clone(directory)?.0)
    }

    /// Like [`Repository::find_store_directory`], with a number that each durable change of the clone raises.
    pub fn inspect_clone(directory: &Path) -> Result<(PathBuf, u64)> {
        CloneStorage::inspect_clone(directory)
    }

    fn assemble(
        options: Options,
        open_storage: impl FnOnce(
            Arc<Options>,
            &ConnectionCache,
            Box<dyn Maintenance>,
        ) -> Result<CloneStorage>,
    ) -> Result<Self> {
        let options = Arc::new(options);
        let connections = ConnectionCache::new(Arc::clone(&options));
        let maintenance = Box::new(RemoteMaintenance { connections: connections.clone() });
        Ok(Self { storage: open_storage(options, &connections, maintenance)?, connections })
    }

    fn create_read_view(&self) -> Result<ReadView> {
        Ok(ReadView {
            workspace: self.storage.load_workspace()?,
            connections: self.connections.clone(),
        })
    }

    /// Returns a handle for one client of a process that serves several. The outcomes of its claims,
    /// scripts and resolutions are reported only to it. Once it and its connections are dropped, those
    /// that remain go to a later session with the same `name`. It defers its receipts.
    pub fn create_session(&self, name: &str) -> Result<Self> {
        Ok(Self { storage: self.storage.create_session(name)?, ..self.clone() })
    }

    /// Makes the next session with this one's name wait for its statements until the result is dropped, and
    /// inherit their outcomes. A single statement or script does that by itself.
    pub fn begin_call(&self) -> Option<crate::CallGuard> {
        self.storage.begin_call()
    }

    /// Leaves the undelivered outcomes of this session to a later one, although it has not been dropped.
    pub fn close_session(&self) {
        self.storage.get_requester().close_session();
    }

    /// Returns the receipt for the outcomes that the calls of this handle have returned since the last one,
    /// if it [defers its receipts](Options::defers_receipts). Unless `includes_results`, the reader gets
    /// only the errors of those calls, so the outcomes in their results are reported again.
    pub fn take_receipt(&self, includes_results: bool) -> crate::Receipt {
        self.storage.take_receipt(includes_results)
    }

    /// Returns the clone's directory.
    pub fn get_directory(&self) -> &Path {
        self.storage.get_directory()
    }

    /// Returns the settings of this handle.
    pub fn get_options(&self) -> &Options {
        self.storage.get_options()
    }

    /// Returns whether an operation of this handle, or of a clone of it, has changed the clone.
    pub fn has_written(&self) -> bool {
        self.storage.get_cache().write_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the state of the clone.
    ///
    /// After a write of this clone, the root hash takes time that follows the number of buffered edits.
    pub fn get_status(&self) -> Result<Status> {
        self.storage.check_read_fetches(|| status::get_status(&*self.storage.load_workspace()?))
    }

    /// Like [`Repository::get_status`], without the root hash and its cost.
    pub fn get_status_without_root(&self) -> Result<Status<()>> {
        self.storage
            .check_read_fetches(|| status::build_status(&*self.storage.load_workspace()?, ()))
    }

    /// Returns a connection to the working set.
    pub fn connect_sql(&self) -> Result<Connection> {
        self.storage.check_fetches(|| sql::connect_sql(&self.storage, &self.connections))
    }

    /// Returns a read-only connection to the rows of `revision`.
    pub fn connect_sql_at(&self, revision: &str) -> Result<Connection> {
        self.storage
            .check_fetches(|| sql::connect_sql_at(&self.storage, &self.connections, revision))
    }

    /// Returns the directory inside the clone that has its files.
    pub fn get_metadata_directory(&self) -> std::path::PathBuf {
        self.get_directory().join(crate::storage::METADATA_DIRECTORY)
    }

    /// Runs `edit` as one exclusive transaction on the working set, for edits that are not SQL
    /// statements. `edit` must keep the constraints. If it fails, nothing changes.
    pub fn edit_rows<T>(
        &self,
        edit: impl FnOnce(&BulkContext, &mut Transaction) -> Result<T>,
    ) -> Result<T> {
        self.storage.check_read_fetches(|| sql::edit_rows(&self.storage, edit))
    }

    /// Commits all uncommitted changes. Returns `None`, and makes no commit, if there are none.
    pub fn commit(&self, message: &str) -> Result<Option<CommitId>> {
        self.storage.check_fetches(|| commit::commit_changes(&self.storage, message))
    }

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
        self.storage.check_read_fetches(|| {
            let (nodes, snapshot) = self.read_snapshot(revision)?;
            if let Some(table) = snapshot.schema.find_table(table).filter(|_| revision.is_some()) {
                anabranch_sql::require_synced_table(table)?;
            }
            Ok(anabranch_transfer::export_rows(&nodes, &snapshot, table, output, format)?)
        })
    }

    /// Imports the SQLite database at `path` into a clone at schema version 0. Its schema becomes
    /// migration 1 and its rows become uncommitted changes, in one atomic step.
    pub fn import_sqlite(&self, path: &Path) -> Result<SqliteImportReport> {
        self.storage.check_fetches(|| transfer::import_sqlite(&self.storage, path))
    }

    /// Returns the rows at `revision`, or the working set without one.
    pub fn read_snapshot(
        &self,
        revision: Option<&str>,
    ) -> Result<(anabranch_tree::NodeStore, Snapshot)> {
        self.storage.check_fetches(|| revisions::read_snapshot(&self.create_read_view()?, revision))
    }

    /// Returns the commits of `revision`, or of the current branch, newest first. History that the
    /// clone does not hold is fetched from the remote as the iterator reaches it.
    pub fn read_log(
        &self,
        revision: Option<&str>,
    ) -> Result<impl Iterator<Item = Result<CommitInfo>> + use<>> {
        let items = self
            .storage
            .check_fetches(|| revisions::read_log(&self.create_read_view()?, revision))?;
        Ok(self.storage.check_each_fetch(items))
    }

    /// Returns the writes to one row in the commits of `revision` or of the current branch, newest
    /// first. `key` has the text of each primary key value at the revision's schema version. If a
    /// migration merged identical rows into this one, the writes to all of them are listed.
    ///
    /// The iterator reads the whole log, and fetches the part that the clone does not hold.
    pub fn read_row_history(
        &self,
        revision: Option<&str>,
        table: &str,
        key: &[impl AsRef<str>],
    ) -> Result<Box<dyn Iterator<Item = Result<RowRevision>>>> {
        let items = self.storage.check_fetches(|| {
            revisions::read_row_history(&self.create_read_view()?, revision, table, key)
        })?;
        Ok(Box::new(self.storage.check_each_fetch(items)))
    }

    /// Lists the rows that differ from `from` (by default `HEAD`) to `to` (by default the working
    /// set), in all synced tables or in `table`. The older of two schema versions is migrated
    /// first, so a migration by itself makes no difference.
    ///
    /// If `from` is `REVISION...`, it names the commits that `REVISION` shares with `to`.
    pub fn diff(
        &self,
        from: Option<&str>,
        to: Option<&str>,
        table: Option<&str>,
        visit: Visitor,
    ) -> Result<()> {
        self.read_diff(from, to, table)?.try_for_each(|difference| visit(difference?))
    }

    /// Returns the rows that [`Repository::diff`] lists, computing each on demand.
    pub fn read_diff(
        &self,
        from: Option<&str>,
        to: Option<&str>,
        table: Option<&str>,
    ) -> Result<impl Iterator<Item = Result<RowDifference>> + use<>> {
        let items = self
            .storage
            .check_fetches(|| revisions::read_diff(&self.create_read_view()?, from, to, table))?;
        Ok(self.storage.check_each_fetch(items))
    }

    /// Returns the last commit of `revision`. For a branch, its `id` names the branch's merged rows.
    pub fn describe_commit(&self, revision: &str) -> Result<CommitInfo> {
        self.storage
            .check_fetches(|| revisions::describe_commit(&self.create_read_view()?, revision))
    }

    /// Like [`Self::describe_commit`], and lists the commit's writes as its author made them.
    pub fn show(&self, revision: &str, visit: Visitor) -> Result<CommitInfo> {
        self.storage
            .check_fetches(|| revisions::show_commit(&self.create_read_view()?, revision, visit))
    }

    /// Returns the local branches, ordered by name.
    pub fn list_branches(&self) -> Result<Vec<BranchInfo>> {
        self.storage.check_fetches(|| revisions::list_branches(&*self.storage.load_workspace()?))
    }

    /// Creates a branch at `revision`, or at `HEAD`, and makes it current if `should_switch`.
    pub fn create_branch(
        &self,
        name: &str,
        revision: Option<&str>,
        should_switch: bool,
    ) -> Result<()> {
        self.storage.check_fetches(|| {
            revisions::create_branch(
                &self.storage,
                &self.connections,
                name,
                revision,
                should_switch,
            )
        })
    }

    /// Deletes a local branch. Unless `is_forced`, the remote or the current branch must have all
    /// of its commits.
    pub fn delete_branch(&self, name: &str, is_forced: bool) -> Result<()> {
        self.storage.check_fetches(|| {
            revisions::delete_branch(&self.storage, &self.connections, name, is_forced)
        })
    }

    /// Makes `name` the current branch. If only the remote has it, a local branch is created.
    pub fn switch_branch(&self, name: &str) -> Result<()> {
        self.storage
            .check_fetches(|| revisions::switch_branch(&self.storage, &self.connections, name))
    }

    /// Moves the current branch to `revision`. The schema version does not change. Commits in doubt
    /// are settled with the remote first, so that none can be applied twice.
    pub fn reset(&self, revision: &str, mode: ResetMode) -> Result<()> {
        self.storage.check_fetches(|| {
            revisions::reset_branch(&self.storage, &self.connections, revision, mode)
        })
    }

    /// Makes a commit that undoes the last commit of `revision`. The rows become those of a
    /// history without that commit's writes. Returns `None` if all of them are retracted already.
    pub fn revert(&self, revision: &str) -> Result<Option<CommitId>> {
        self.revert_with_report(revision).map(|report| report.commit)
    }

    /// Like [`Self::revert`], and also lists the writes that it skips because they are not in effect.
    pub fn revert_with_report(&self, revision: &str) -> Result<revisions::RevertReport> {
        self.revert_commits(&[revision])
    }

    /// Like [`Self::revert_with_report`], with one commit that undoes all of `revisions`. They may depend on each other.
    pub fn revert_commits(&self, revisions: &[&str]) -> Result<revisions::RevertReport> {
        self.storage.check_fetches(|| {
            revisions::revert_commits(&self.storage, &self.connections, revisions)
        })
    }

    /// Merges the commits of `revision` into the current branch. They may have been written at
    /// older schema versions, but `revision` must not be at a newer one.
    pub fn merge(&self, revision: &str, policy: ConflictPolicy) -> Result<MergeReport> {
        self.storage.check_fetches(|| {
            merging::merge_revision(&self.storage, &self.connections, revision, policy)
        })
    }

    /// Returns the conflicts of the stopped merge, or nothing if there is none.
    pub fn list_conflicts(&self) -> Result<Vec<ConflictReport>> {
        self.storage.check_fetches(|| merging::list_conflicts(&*self.storage.load_workspace()?))
    }

    /// Resolves listed conflicts with the rows of `side`: all of them, those of `table`, or those of
    /// the rows of `table` whose primary key values are `keys`. That can reveal further conflicts,
    /// which [`ResolveReport::remaining_count`] counts.
    pub fn resolve(
        &self,
        side: Side,
        table: Option<&str>,
        keys: &[String],
    ) -> Result<ResolveReport> {
        self.storage.check_fetches(|| {
            merging::resolve_conflicts(&self.storage, &self.connections, side, table, keys)
        })
    }

    /// Resolves conflicts with the rows that `sql` writes. It runs at the conflicts' schema version
    /// on the merged rows, where a conflicting cell has the remote's value in a pull and the
    /// current branch's value in a merge.
    pub fn resolve_with_sql(&self, sql: &str) -> Result<ResolveReport> {
        self.storage
            .check_fetches(|| merging::resolve_with_sql(&self.storage, &self.connections, sql))
    }

    /// Forgets the stopped merge and the resolutions made so far. Returns whether there was one.
    pub fn abort_merge(&self) -> Result<bool> {
        self.storage.check_fetches(|| merging::abort_merge(&self.storage))
    }

    /// Adds a remote. Nothing is sent until the first push or pull.
    pub fn add_remote(&self, name: &str, url: &str) -> Result<()> {
        self.storage.check_fetches(|| remote::add_remote(&self.storage, name, url))
    }

    /// Changes the address of a remote that still serves the same database.
    pub fn set_remote_url(&self, name: &str, url: &str) -> Result<()> {
        remote::set_remote_url(&self.storage, name, url)
    }

    /// Returns the name and the URL of each remote.
    pub fn list_remotes(&self) -> Result<Vec<(String, String)>> {
        Ok(remote::list_remotes(&self.storage.read_state()?))
    }

    /// Returns the total length of the responses that this handle has received from remotes.
    pub fn get_bytes_received(&self) -> u64 {
        self.connections.get_bytes_received()
    }

    /// Returns a client of the named remote, or of the current branch's, for administration.
    pub fn get_remote_client(&self, remote: Option<&str>) -> Result<Arc<RemoteClient>> {
        Ok(self.connections.get_remote_branch(&*self.storage.load_workspace()?, remote)?.client)
    }

    /// Pushes the unacknowledged commits, and then pulls everything that the remote acknowledged
    /// before this call. A refused push ends the call.
    pub fn sync(&self, remote: Option<&str>, policy: ConflictPolicy) -> Result<SyncReport> {
        self.storage
            .check_fetches(|| sync::sync_branch(&self.storage, &self.connections, remote, policy))
    }

    /// Like [`Repository::sync`], and first applies the migrations that the remote has published.
    pub fn migrate_and_sync(
        &self,
        remote: Option<&str>,
        policy: ConflictPolicy,
    ) -> Result<(MigrateReport, SyncReport)> {
        self.storage.check_fetches(|| {
            sync::migrate_and_sync(&self.storage, &self.connections, remote, policy)
        })
    }

    /// Like [`Repository::sync`], after the script that returned `report`. It fails with `cancelled` if
    /// another process has switched away from the script's branch since.
    pub fn sync_script(
        &self,
        report: &crate::ScriptReport,
        policy: ConflictPolicy,
    ) -> Result<SyncReport> {
        self.storage.check_fetches(|| {
            sync::sync_script(
                &self.storage,
                &self.connections,
                report.branch_name.as_deref(),
                policy,
            )
        })
    }

    /// Pushes the unacknowledged commits. What the clone reads does not change.
    pub fn push(&self, options: PushOptions) -> Result<SyncReport> {
        self.storage.check_fetches(|| sync::push_branch(&self.storage, &self.connections, options))
    }

    /// Merges everything that the remote acknowledged before this call with the clone's own
    /// commits and uncommitted changes. A clone on an older schema version pulls up to the upgrade
    /// and then gets a version error.
    pub fn pull(&self, remote: Option<&str>, policy: ConflictPolicy) -> Result<SyncReport> {
        self.storage
            .check_fetches(|| sync::pull_branch(&self.storage, &self.connections, remote, policy))
    }

    /// Like [`Repository::pull`]. If that brings no commit, it waits up to `timeout` for one, and pulls again.
    pub fn pull_with_wait(
        &self,
        remote: Option<&str>,
        policy: ConflictPolicy,
        timeout: Duration,
    ) -> Result<SyncReport> {
        self.storage.check_fetches(|| {
            feed::pull_after_waiting(&self.storage, &self.connections, remote, policy, timeout)
        })
    }

    /// Waits up to `timeout` until the remote has a commit or a migration that the clone has not
    /// pulled, and returns whether it has. The clone does not change.
    pub fn wait_for_commit(&self, remote: Option<&str>, timeout: Duration) -> Result<bool> {
        feed::wait_for_commit(&self.storage, &self.connections, remote, timeout)
    }

    /// Pulls each commit as the remote acknowledges it, until `should_stop` is set. A failure is a
    /// [`crate::Warning`], and the pulls resume once its cause is gone.
    pub fn keep_pulled(&self, options: FollowOptions, should_stop: &AtomicBool) {
        feed::keep_pulled(&self.storage, &self.connections, options, should_stop);
    }

    /// Returns the change feed of the current branch on a remote. The clone does not change, and
    /// may be at an older schema version.
    pub fn watch(&self, options: WatchOptions) -> Result<Watcher> {
        feed::start_watcher(&self.storage, &self.connections, options)
    }

    /// Brings the store up to date with the remote. What the clone reads does not change.
    pub fn fetch(&self, remote: Option<&str>) -> Result<SyncReport> {
        self.storage.check_fetches(|| sync::fetch_entries(&self.storage, &self.connections, remote))
    }

    /// Turns a lazy clone into a full one. What it reads does not change, but a stopped merge is forgotten.
    /// If the remote no longer has the rows of a branch, that keeps its commits as in [`Self::repair`], and
    /// the error names it.
    pub fn fetch_complete(&self) -> Result<SyncReport> {
        maintenance::complete_clone(&self.storage, &self.connections)
    }

    /// Applies entries to the store as the remote accepts them, until `should_stop` is set, which
    /// takes that work out of every sync on the store. It moves to a new schema version once the
    /// store has that migration's result. It outlasts an unavailable remote and a full disk; any
    /// other error ends it.
    pub fn follow(&self, remote: Option<&str>, should_stop: &AtomicBool) -> Result<()> {
        sync::follow_current_branch(&self.storage, &self.connections, remote, should_stop)
    }

    /// Returns what a fetch daemon would keep ready for this clone. That is `None` without a remote
    /// branch, and for a full clone that shares no store.
    pub fn get_daemon_target(&self) -> Result<Option<crate::DaemonTarget>> {
        sync::get_daemon_target(&self.storage)
    }

    /// Applies the migrations that the clone lacks, up to `target` or to the last one. Unpushed
    /// commits and uncommitted changes pass through them. Any number of processes may call this at
    /// once: one does the work and the others wait.
    pub fn migrate(
        &self,
        source: MigrationSource,
        target: Option<SchemaVersion>,
    ) -> Result<MigrateReport> {
        self.storage.check_fetches(|| {
            upgrade::migrate_clone(&self.storage, &self.connections, source, target)
        })
    }

    /// Builds the next version in the store without switching to it, so that a later
    /// [`Repository::migrate`] of any clone of the store is quick. From the remote, that is the next
    /// published version or else the staged one. Returns the version, if there is a next one.
    pub fn prepare_migration(&self, source: MigrationSource) -> Result<Option<SchemaVersion>> {
        self.storage
            .check_fetches(|| upgrade::prepare_migration(&self.storage, &self.connections, source))
    }

    /// Checks that `files` compile, are deterministic, and agree with the chains of the clone and
    /// of its remote. With `should_run`, also runs them on the clone's rows and discards the result.
    pub fn check_migrations(
        &self,
        files: &[MigrationFile],
        should_run: bool,
    ) -> Result<Vec<CheckedMigration>> {
        self.storage.check_fetches(|| {
            upgrade::check_migrations(&self.storage, &self.connections, files, should_run)
        })
    }

    /// Returns the applied migrations and the progress of a pending one.
    pub fn get_migration_status(&self) -> Result<MigrationStatus> {
        self.storage
            .check_fetches(|| upgrade::get_migration_status(&*self.storage.load_workspace()?))
    }

    /// Stops a running or interrupted migration, or else undoes the clone's newest migration if the
    /// remote does not have it.
    pub fn abort_migration(&self) -> Result<AbortReport> {
        self.storage.check_fetches(|| upgrade::abort_migration(&self.storage, &self.connections))
    }

    /// Checks the hash of every chunk in the clone's stores, and every row, index and constraint of
    /// the working set. Any damage is an error that names it.
    pub fn verify(&self) -> Result<VerifyReport> {
        maintenance::verify_clone(&self.storage)
    }

    /// Verifies the clone and, if data is damaged or missing, downloads it again and rebuilds the
    /// clone's own work on it. The rows that the clone reads do not change.
    pub fn repair(&self) -> Result<VerifyReport> {
        maintenance::repair_clone(&self.storage, &self.connections)
            .map_err(maintenance::explain_failed_repair)
    }

    /// Compacts the clone's stores as far as possible. With `is_dry_run`, only estimates the result.
    pub fn collect_garbage(&self, is_dry_run: bool) -> Result<GarbageReport> {
        maintenance::collect_garbage(&self.storage, is_dry_run)
    }

    /// Collects, at a limited rate, those of the clone's stores that have enough garbage.
    pub fn collect_due_garbage(&self) -> Result<GarbageReport> {
        maintenance::collect_due_garbage(&self.storage, false)
    }

    /// Like [`Self::collect_due_garbage`], for a process that outlives the write which started it.
    /// It leaves the removal of the clone's own segments to the next write, so the clone may be copied
    /// or restored meanwhile.
    pub fn collect_due_garbage_beside_copies(&self) -> Result<GarbageReport> {
        maintenance::collect_due_garbage(&self.storage, true)
    }
}

impl std::fmt::Debug for Repository {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Repository").field(&self.get_directory()).finish()
    }
}
