//! One SQL transaction over a workspace.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitContent, EntryReference};
use anabranch_sql::{
    InterruptHandle, ReadLog, ReadSet, SequenceLog, SqlError, Transaction, UnchangedRows,
    find_check_violations,
};
use anabranch_store::{LayeredStore, WriteGuard};
use anabranch_table::{
    ChainHash, DuplicateRule, Key, KeyDeriver, RowChange, RowId, SchemaVersion, Snapshot,
    TableSchema, Violation, find_violations, list_ordinal_rows,
};
use anabranch_tree::{BulkContext, NodeStore};
use itertools::Itertools;

use super::concurrent_changes::ConcurrentChanges;
use super::edit_parts::EditParts;
use super::moved_rows::MovedRows;
use super::numbered_tables::TableMarkers;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::storage::{CloneLock, CloneStorage, Update, Workspace, acquire_write_lock};
use crate::{CommitId, Error, Result, SyncReport, VersionError};

/// The number of changed rows that are checked or applied together.
pub(super) const BATCH_ROW_COUNT: usize = 16_384;

/// A transaction that has begun.
pub(crate) struct OpenTransaction {
    storage: CloneStorage,
    /// The workspace that `rows` started from.
    start: Arc<Workspace>,
    /// The last entry of the log when the transaction began.
    initial_tip: EntryReference,
    pub rows: Transaction,
    parts: EditParts,
    /// Present once the transaction holds the clone's lock. It then has the state of `start`.
    update: Option<Update>,
    /// Whether a statement has locked rows, so that `update` must last until the end.
    is_lock_kept: bool,
    /// Large statements write chunks before the transaction ends.
    guards: Vec<WriteGuard>,
    savepoints: Vec<Savepoint>,
    /// Ends a wait for the clone's lock.
    interrupt: InterruptHandle,
    /// What `start` has gained since the transaction began, if it has read some of those rows before.
    concurrent_changes: Option<Arc<ConcurrentChanges>>,
    /// The functions that have taken effect in it, and would have another effect if they ran again.
    pub applied_calls: Vec<&'static str>,
    /// The last commit that `anabranch_commit` has made in it.
    pub explicit_commit: Option<CommitId>,
    /// Whether a statement has read or written `rows`.
    pub is_used: bool,
    /// Whether any write of another transaction conflicts with a write of this one.
    pub is_serializable: bool,
    /// Whether it runs a script that ends as a claim.
    pub is_claim_script: bool,
    /// The last result of that script, or of a write with `commit_mode = claim`.
    pub claim_result: Option<crate::ResultSet>,
    /// Whether the edits in `rows` are those of another transaction.
    is_fork: bool,
}

struct Savepoint {
    name: String,
    start: Arc<Workspace>,
    snapshot: Snapshot,
    reads: ReadLog,
    sequences: SequenceLog,
    parts: EditParts,
    unchanged_row_count: usize,
    claim_result: Option<crate::ResultSet>,
}

impl OpenTransaction {
    /// Begins on the clone's current state, holding its lock if `is_exclusive`.
    pub fn begin(
        storage: &CloneStorage,
        is_exclusive: bool,
        interrupt: InterruptHandle,
    ) -> Result<Self> {
        let update = is_exclusive.then(|| begin_update(storage, &interrupt)).transpose()?;
        let start = storage.load_workspace()?;
        let markers =
            TableMarkers { storage: storage.clone(), version: start.get_head().get_version() };
        let rows = Transaction::new(start.get_snapshot()?, &start.state.id.0)
            .with_numbered_tables(Arc::new(markers));
        let mut transaction = Self { update, interrupt, ..Self::new(storage, start, rows) };
        if !is_exclusive {
            transaction.record_unchanged_rows();
        }
        Ok(transaction)
    }

    /// Gives the transaction the lock under which it has begun.
    pub fn with_update(mut self, update: Update) -> Self {
        self.rows.unchanged_rows = None;
        Self { update: Some(update), ..self }
    }

    /// Must precede the first write of a transaction that can be without the clone's lock.
    pub fn record_unchanged_rows(&mut self) {
        let start = self.rows.snapshot.clone();
        self.rows.unchanged_rows = Some(UnchangedRows { start, rows: Vec::new() });
    }

    fn list_unchanged_rows(&self) -> &[RowId] {
        self.rows.unchanged_rows.as_ref().map_or(&[], |unchanged| &unchanged.rows)
    }

    fn new(storage: &CloneStorage, start: Arc<Workspace>, rows: Transaction) -> Self {
        Self {
            storage: storage.clone(),
            initial_tip: start.get_head().get_tip(),
            start,
            rows,
            parts: EditParts::default(),
            update: None,
            is_lock_kept: false,
            guards: Vec::new(),
            is_claim_script: false,
            claim_result: None,
            savepoints: Vec::new(),
            interrupt: InterruptHandle::default(),
            concurrent_changes: None,
            applied_calls: Vec::new(),
            explicit_commit: None,
            is_used: false,
            is_serializable: false,
            is_fork: false,
        }
    }

    /// Returns a transaction that reads what this one reads now. Committing it stores nothing.
    pub fn fork(&self) -> Self {
        let mut fork = Self::new(&self.storage, Arc::clone(&self.start), self.rows.fork());
        fork.set_concurrent_changes(self.concurrent_changes.clone());
        Self { is_fork: true, ..fork }
    }

    fn set_concurrent_changes(&mut self, changes: Option<Arc<ConcurrentChanges>>) {
        self.rows.last_reads = changes.is_some().then(ReadSet::default);
        self.concurrent_changes = changes;
    }

    pub fn has_concurrent_changes(&self) -> bool {
        self.concurrent_changes.is_some()
    }

    /// Must follow each statement that succeeds. It fails one that has seen a later snapshot.
    pub fn check_isolation(&self, is_write: bool) -> Result<()> {
        match (&self.concurrent_changes, &self.rows.last_reads) {
            (Some(changes), Some(reads)) => {
                changes.check_reads(&self.rows.snapshot, reads, is_write)
            }
            _ => Ok(()),
        }
    }

    /// Releases the clone's lock, and returns whether it was held. The transaction must be unused.
    pub fn release_lock(&mut self) -> bool {
        self.update.take().is_some()
    }

    /// Releases the clone's lock, unless the transaction has locked rows or changed more than rows.
    pub fn continue_without_lock(&mut self) -> Result<()> {
        if !self.is_lock_kept && Arc::ptr_eq(&self.start, &self.storage.load_workspace()?) {
            // The lock's write guards must overlap the transaction's own.
            let _update = self.update.take();
            self.prepare_write()?;
            self.finish_statement();
        }
        Ok(())
    }

    /// Continues this unused transaction, with its savepoints, on the snapshot of `fresh`.
    pub fn restart(&mut self, mut fresh: Self) {
        self.savepoints.iter().for_each(|savepoint| fresh.add_savepoint(&savepoint.name));
        let applied_calls = std::mem::take(&mut self.applied_calls);
        *self = Self { is_serializable: self.is_serializable, applied_calls, ..fresh };
    }

    pub fn get_workspace(&self) -> &Arc<Workspace> {
        &self.start
    }

    pub fn get_version(&self) -> (SchemaVersion, ChainHash) {
        (self.rows.snapshot.schema.version, self.rows.snapshot.schema.chain_hash)
    }

    /// Must precede each statement that writes.
    pub fn prepare_write(&mut self) -> Result<()> {
        self.rows.uncommitted_reads = Some(self.start.clone());
        self.parts.begin_statement(&mut self.rows);
        if self.update.is_none() && self.guards.is_empty() {
            self.guards = self.start.stores.begin_write()?;
        }
        Ok(())
    }

    /// Must follow each statement that writes, with the rows `before` it. A failure undoes the statement.
    pub fn finish_write(&mut self, before: Snapshot) -> Result<()> {
        let (nodes, after) = (self.start.stores.get_nodes(), &self.rows.snapshot);
        let result = (self.concurrent_changes.as_ref())
            .map_or(Ok(()), |changes| changes.check_references(nodes, &before, after));
        let result =
            result.and_then(|()| self.parts.finish_statement(&self.start, &before, &mut self.rows));
        result.inspect_err(|_| self.rows.snapshot = before)
    }

    /// Must follow each statement. Rows that are only in memory need no guard, so a transaction
    /// that its client leaves open does not hold up garbage collection.
    pub fn finish_statement(&mut self) {
        if !self.rows.has_stored_chunks {
            self.guards.clear();
        }
    }

    /// Runs `change` on the workspace with the transaction's writes so far. It takes the clone's
    /// lock for the rest of the transaction.
    pub fn change_workspace<T>(
        &mut self,
        change: impl FnOnce(&mut Workspace) -> Result<T>,
    ) -> Result<T> {
        self.is_used = true;
        let start = Arc::clone(&self.start);
        let locked = self.lock();
        self.rows.collect_fork_reads();
        if let Some(reads) =
            self.rows.read_set.as_ref().filter(|_| !Arc::ptr_eq(&start, &self.start))
        {
            // If the stores were reopened meanwhile, neither reads the inline chunks of the other.
            let chunks =
                LayeredStore::new(self.start.stores.chunks.clone(), start.stores.chunks.clone());
            let nodes = start.stores.get_nodes().with_chunk_store(Arc::new(chunks));
            let current = self.start.get_snapshot()?;
            let changes = ConcurrentChanges::find(&nodes, start.get_snapshot()?, &current, reads)?;
            self.set_concurrent_changes(changes.map(Arc::new));
        }
        let mut workspace = locked?;
        let result = change(&mut workspace)?;
        (self.rows.snapshot, self.rows.reads) = (workspace.get_snapshot()?, ReadLog::default());
        (self.start, self.parts) = (Arc::new(workspace), EditParts::default());
        Ok(result)
    }

    /// Takes the clone's lock for the rest of the transaction, unless it has that lock.
    pub fn keep_lock(&mut self) -> Result<()> {
        if self.update.is_none() {
            self.change_workspace(|_| Ok(()))?;
        }
        self.is_lock_kept = true;
        Ok(())
    }

    /// Takes the lock, and returns the clone's state with the transaction's writes.
    fn lock(&mut self) -> Result<Workspace> {
        if self.update.is_none() {
            let update = begin_update(&self.storage, &self.interrupt)?;
            let current = self.storage.load_workspace()?;
            if !Arc::ptr_eq(&current, &self.start) {
                // A savepoint's rows would undo what others wrote before the lock was taken.
                let saved_snapshots: Vec<_> = (self.savepoints.iter())
                    .map(|savepoint| {
                        rebase(&savepoint.start, &savepoint.snapshot, &savepoint.reads, &current)
                    })
                    .try_collect()?;
                let rebased = rebase(&self.start, &self.rows.snapshot, &self.rows.reads, &current)?;
                let is_serializable = self.is_serializable
                    || self.list_unchanged_rows().len() > UnchangedRows::MAX_COUNT;
                self.check_unchanged_rows(&current)?;
                if is_serializable && self.differs_from_start(&current.get_snapshot()?)? {
                    return Err(Error::Serialization("another transaction changed rows".into()));
                }
                for (savepoint, snapshot) in self.savepoints.iter_mut().zip(saved_snapshots) {
                    (savepoint.start, savepoint.snapshot) = (Arc::clone(&current), snapshot);
                    savepoint.parts = EditParts::default();
                }
                let parts = (self.parts)
                    .rebase_rows(|rows| rebase(&self.start, rows, &self.rows.reads, &current))?;
                let reads = std::mem::take(&mut self.rows.reads);
                self.rows.replace_rows(current.get_snapshot()?, rebased, reads);
                (self.start, self.parts) = (current, parts);
            }
            self.update = Some(update);
        }
        self.rows.unchanged_rows = None;
        let mut workspace = Workspace::clone(&self.start);
        if self.is_changed()? {
            let factory = CommitFactory::new(self.storage.get_options());
            self.parts.apply_edits(&factory, &mut workspace, &self.rows)?;
            workspace.state.deleted_parents.append_deletes(&self.rows.reads.deleted_parents);
        }
        Ok(workspace)
    }

    /// Fails if `current` has changed a row that the transaction wrote without changing it.
    fn check_unchanged_rows(&self, current: &Workspace) -> Result<()> {
        let (original, latest) = (self.start.get_snapshot()?, current.get_snapshot()?);
        // The log would mark another transaction's row under a key that this one used and left.
        let nodes = self.start.stores.get_nodes();
        let used_keys = self.rows.reads.operations.list_sources(nodes).map_ok(|(row, _)| row);
        for row in self.list_unchanged_rows().iter().cloned().map(Ok).chain(used_keys) {
            let RowId { table, key } = row?;
            if original.get_row(nodes, table, &key)?
                != latest.get_row(current.stores.get_nodes(), table, &key)?
            {
                return Err(create_changed_row_error(original.schema.require_table(table)?, &key));
            }
        }
        Ok(())
    }

    fn is_changed(&self) -> Result<bool> {
        self.differs_from_start(&self.rows.snapshot)
    }

    fn differs_from_start(&self, rows: &Snapshot) -> Result<bool> {
        Ok(!self.start.get_snapshot()?.has_equal_tables(self.start.stores.get_nodes(), rows)?)
    }

    /// Returns the clone's unchanged state under its lock, and the state that the transaction made.
    fn into_parts(mut self) -> Result<(Update, Workspace)> {
        let workspace = self.lock()?;
        let update = self
            .update
            .take()
            .ok_or_else(|| Error::refuse(ErrorCode::Internal, "the transaction lost its lock"))?;
        Ok((update, workspace))
    }

    /// Fails unless the clone that the transaction started from can make a claim.
    pub fn require_claimable(&self, connections: &ConnectionCache) -> Result<()> {
        self.start.require_no_claim("make a claim")?;
        connections.get_remote_branch(&self.start, None)?;
        self.start.require_clean("a claim")
    }

    /// Ends the transaction as a claim: the remote acknowledges it, or it has no effect.
    pub fn push_as_claim(
        mut self,
        connections: &ConnectionCache,
        message: &str,
    ) -> Result<(Option<CommitId>, SyncReport)> {
        // The remote checks only what the clone has not pulled, so the clone's rows must still be
        // those that the transaction read.
        self.is_serializable = true;
        self.savepoints.clear();
        let edited = self.lock()?;
        // A claim may have no bulk write, and its net change can be smaller than a part.
        if self.parts.is_divided() && has_bulk_write(&edited)? {
            self.parts = EditParts::default();
        }
        // A version control function or DDL may have taken the lock earlier.
        if self.has_concurrent_changes() {
            return Err(Error::Serialization("another transaction changed rows".into()));
        }
        self.require_claimable(connections)?;
        self.rows.collect_fork_reads();
        let read_set = self.rows.read_set.take().ok_or(Error::ReadOnlyTransaction)?;
        let (matches, result) = (self.rows.reads.clone(), self.claim_result.take());
        let head = self.start.get_head().get_tip();
        // A commit without writes changes the log, but no row.
        let is_log_stale = read_set.has_read_log && head != self.initial_tip;
        let (update, edited) = self.into_parts()?;
        if update.get_head().get_tip() != head {
            return Err(Error::refuse(ErrorCode::Usage, "a claim cannot contain another commit"));
        }
        if is_log_stale {
            return Err(Error::Serialization("another transaction added a commit".into()));
        }
        update.push_as_claim(connections, edited, &matches, read_set, message, result)
    }

    pub fn commit(mut self) -> Result<()> {
        if self.is_fork
            || self.update.is_none()
                && self.list_unchanged_rows().is_empty()
                && !self.is_changed()?
        {
            return Ok(());
        }
        self.savepoints.clear();
        let (mut update, workspace) = self.into_parts()?;
        *update = workspace;
        update.finish()
    }

    pub fn add_savepoint(&mut self, name: &str) {
        let (start, snapshot, reads) =
            (Arc::clone(&self.start), self.rows.snapshot.clone(), self.rows.reads.clone());
        self.savepoints.push(Savepoint {
            name: name.to_owned(),
            claim_result: self.claim_result.clone(),
            start,
            snapshot,
            reads,
            sequences: self.rows.sequences.clone(),
            parts: self.parts.clone(),
            unchanged_row_count: self.list_unchanged_rows().len(),
        });
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let index =
            self.savepoints.iter().rposition(|savepoint| savepoint.name.eq_ignore_ascii_case(name));
        index.ok_or_else(|| SqlError::Invalid(format!("there is no savepoint {name:?}")).into())
    }

    pub fn release_savepoint(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.find_savepoint(name)?);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let index = self.find_savepoint(name)?;
        self.savepoints.truncate(index + 1);
        let Savepoint { start, snapshot, reads, unchanged_row_count, .. } = &self.savepoints[index];
        if let Some(read_set) = &mut self.rows.read_set {
            read_set.record_rollback(
                self.start.stores.get_nodes(),
                snapshot,
                &self.rows.snapshot,
            )?;
        }
        self.claim_result.clone_from(&self.savepoints[index].claim_result);
        self.rows.sequences.clone_from(&self.savepoints[index].sequences);
        self.parts.clone_from(&self.savepoints[index].parts);
        if let Some(unchanged) = &mut self.rows.unchanged_rows {
            unchanged.rows.truncate(*unchanged_row_count);
        }
        self.rows.replace_rows(start.get_snapshot()?, snapshot.clone(), reads.clone());
        self.start = Arc::clone(start);
        Ok(())
    }
}

/// Returns whether committing the working set of `workspace` would deliver a bulk write.
fn has_bulk_write(workspace: &Workspace) -> Result<bool> {
    let edits = workspace.record_commit(CommitContent::default())?;
    let mut commits = workspace.get_working_set().get_stashed_commits().iter().chain(&edits);
    Ok(commits.any(|commit| !commit.list_trees().is_empty()))
}

fn begin_update(storage: &CloneStorage, interrupt: &InterruptHandle) -> Result<Update> {
    let acquire = || CloneLock::acquire_unless(storage, || Ok(interrupt.check()?));
    Update::begin_with_lock(storage, acquire_write_lock(storage, acquire)?)
}

/// Returns the rows of `current` with the changes from the rows of `start` to `edited`, whose log is `reads`.
fn rebase(
    start: &Workspace,
    edited: &Snapshot,
    reads: &ReadLog,
    current: &Workspace,
) -> Result<Snapshot> {
    let (original, latest) = (start.get_snapshot()?, current.get_snapshot()?);
    if latest.schema.chain_hash != original.schema.chain_hash {
        return Err(VersionError::Unexpected {
            local: latest.schema.version,
            expected: original.schema.version,
        }
        .into());
    }
    if start.state.branch_name != current.state.branch_name {
        return Err(Error::Serialization(format!(
            "the clone switched to the branch {:?}",
            current.state.branch_name
        )));
    }
    // Rows are copied, not trees: the state that the edited trees share chunks with may be unpinned.
    let (old_nodes, nodes) = (start.stores.get_nodes(), current.stores.get_nodes());
    let mut rebased = latest.clone();
    let mut moved_rows = MovedRows::new([start, current], [&original, &latest]);
    for table in edited.schema.tables.values() {
        let content_key = table.content_key.as_ref();
        let content_key = content_key.filter(|it| it.on_duplicate != DuplicateRule::Keep);
        let mut deriver = content_key.map(|content_key| KeyDeriver::new(table, content_key));
        for batch in &original.diff_table(old_nodes, table, edited).chunks(BATCH_ROW_COUNT) {
            let batch: Vec<RowChange> = batch.try_collect()?;
            for change in &batch {
                if latest.get_row(nodes, table.id, &change.key)? != change.before {
                    return Err(create_changed_row_error(table, &change.key));
                }
                // The ordinal of a content key, and whether it is a duplicate, depend on its other holders.
                if let (Some(deriver), Some(row)) = (&mut deriver, &change.after) {
                    let uuid = deriver.derive_uuid(row, 0);
                    if list_ordinal_rows(old_nodes, table, &original.get_rows_tree(table.id), uuid)?
                        != list_ordinal_rows(nodes, table, &latest.get_rows_tree(table.id), uuid)?
                    {
                        return Err(create_changed_row_error(table, &change.key));
                    }
                }
            }
            moved_rows.check_references(table, &batch)?;
            rebased.apply_changes(nodes, &[(table.id, batch)])?;
        }
    }
    moved_rows.check_concurrent_references(edited, reads)?;
    match find_first_violation(nodes, &latest, &rebased)? {
        Some(violation) => {
            Err(Error::Serialization(format!("together with another transaction, {violation}")))
        }
        None => Ok(rebased),
    }
}

fn create_changed_row_error(table: &TableSchema, key: &Key) -> Error {
    let key = table.format_key(key);
    Error::Serialization(format!("another transaction changed row {key} of {}", table.name))
}

/// Returns a constraint violation among the rows that differ from `before` to `after`.
pub(crate) fn find_first_violation(
    nodes: &NodeStore,
    before: &Snapshot,
    after: &Snapshot,
) -> Result<Option<Violation>> {
    for table in after.schema.tables.values() {
        for batch in &before.diff_table(nodes, table, after).chunks(BATCH_ROW_COUNT) {
            let batch: Vec<RowChange> = batch.try_collect()?;
            let mut violations = find_violations(nodes, after, table.id, &batch)?;
            violations.extend(find_check_violations(table, &batch)?);
            if let Some(violation) = violations.into_iter().next() {
                return Ok(Some(violation));
            }
        }
    }
    Ok(None)
}

/// Implements [`crate::Repository::edit_rows`].
pub(crate) fn edit_rows<T>(
    storage: &CloneStorage,
    edit: impl FnOnce(&BulkContext, &mut Transaction) -> Result<T>,
) -> Result<T> {
    let mut transaction = OpenTransaction::begin(storage, true, InterruptHandle::default())?;
    let context = transaction.start.get_history().get_context().clone();
    let result = edit(&context, &mut transaction.rows)?;
    transaction.commit().map(|()| result)
}

impl AsRef<ReadLog> for Workspace {
    fn as_ref(&self) -> &ReadLog {
        &self.get_working_set().reads
    }
}
