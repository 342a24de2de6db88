//! A session that runs statements one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_sql::{
    Description, Engine, ExternalFunction, ExternalTable, InterruptHandle, Outcome, ResultColumn,
    ResultSet, RowSink, SqlError, Statement, StatementKind, Transaction,
};
use anabranch_table::{ChainHash, ColumnType, SchemaVersion, Snapshot, TableId, Value};

use parking_lot::Mutex;

use super::claim_result::CopyingSink;
use super::commit_mode::{CommitMode, CommitSettings, MESSAGE_SETTING, MODE_SETTING};
use super::procedures::{Call, describe_partial_effect, explain_error, has_side_effects};
use super::system_tables::register_system_tables;
use super::transaction::OpenTransaction;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::revisions::RevisionReader;
use crate::storage::{CloneStorage, Workspace};
use crate::upgrade::apply_ddl;
use crate::{CommitId, Error, Result, SyncReport, VersionError};

const VERSION_SETTING: &str = "schema_version";
const BRANCH_SETTING: &str = "branch";
const SETTINGS: [&str; 4] = [VERSION_SETTING, BRANCH_SETTING, MODE_SETTING, MESSAGE_SETTING];

/// Whether a connection is inside `BEGIN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Each statement is its own transaction.
    Idle,
    /// A transaction is open.
    Open,
    /// A statement has failed the transaction, which only `ROLLBACK` ends.
    Failed,
}

/// An SQL session on a clone. It belongs to the schema version and the branch that it started with.
/// After a migration, its next transaction fails until it runs `SET schema_version = N`. After a switch
/// that it did not make, its statements fail until it runs `SET branch = NAME`.
pub struct Connection {
    pub(super) storage: CloneStorage,
    pub(super) connections: ConnectionCache,
    engine: Engine,
    /// The workspace whose stores `engine` reads, and which the system tables describe.
    engine_workspace: Arc<Mutex<Arc<Workspace>>>,
    pub(super) version: (SchemaVersion, ChainHash),
    /// The branch that its statements require, if they require one.
    pub(super) branch_name: Option<String>,
    /// Whether the next script decides `version` and `branch_name`.
    pub(super) is_version_deferred: bool,
    revision_rows: Option<RevisionRows>,
    pub(super) transaction: Option<OpenTransaction>,
    pub(super) commit_settings: CommitSettings,
    is_read_only: bool,
    is_failed: bool,
    /// Whether the last statement was a `COMMIT` that failed.
    has_failed_commit: bool,
}

/// What a connection to a fixed revision reads.
#[derive(Clone)]
struct RevisionRows {
    rows: Snapshot,
    /// An unsaved workspace whose head is the revision.
    workspace: Arc<Workspace>,
    /// See [`Transaction::unknown_tables`].
    unknown_tables: BTreeSet<TableId>,
}

/// Implements [`crate::Repository::connect_sql`].
pub(crate) fn connect_sql(
    storage: &CloneStorage,
    connections: &ConnectionCache,
) -> Result<Connection> {
    Ok(Connection::new(storage, connections, storage.load_workspace()?, None))
}

/// Implements [`crate::Repository::connect_sql_at`].
pub(crate) fn connect_sql_at(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    revision: &str,
) -> Result<Connection> {
    let workspace = storage.load_workspace()?;
    let (checkout, unknown_tables) =
        RevisionReader::new(&workspace, connections).check_out_known_tables(revision)?;
    let rows = workspace.get_history().get_head(&checkout.branch)?;
    let mut state = Workspace::clone(&workspace);
    (state.state.branch, state.state.stopped_merge) = (checkout.state, None);
    state.set_head(checkout.branch);
    state.edit_working_set().clear();
    Ok(Connection::new(
        storage,
        connections,
        workspace,
        Some(RevisionRows { rows, workspace: Arc::new(state), unknown_tables }),
    ))
}

impl Connection {
    fn new(
        storage: &CloneStorage,
        connections: &ConnectionCache,
        workspace: Arc<Workspace>,
        revision_rows: Option<RevisionRows>,
    ) -> Self {
        let mut engine = Engine::new(workspace.stores.get_nodes().clone());
        engine.set_bulk_context(workspace.get_history().get_context().clone());
        let version = match &revision_rows {
            Some(RevisionRows { rows, .. }) => (rows.schema.version, rows.schema.chain_hash),
            None => (workspace.get_version(), workspace.get_head().get_chain_hash()),
        };
        let branch_name = revision_rows.is_none().then(|| workspace.state.branch_name.clone());
        let engine_workspace = Arc::new(Mutex::new(workspace));
        // They would describe a state that lacks a commit.
        if revision_rows.as_ref().is_none_or(|revision| revision.unknown_tables.is_empty()) {
            let revision = revision_rows.as_ref().map(|revision| &revision.workspace);
            register_system_tables(&mut engine, connections, &engine_workspace, revision);
        }
        Self {
            storage: storage.clone(),
            connections: connections.clone(),
            engine,
            engine_workspace,
            version,
            branch_name,
            revision_rows,
            transaction: None,
            commit_settings: CommitSettings::default(),
            is_read_only: false,
            is_failed: false,
            has_failed_commit: false,
            is_version_deferred: false,
        }
    }

    /// Returns the schema version that the connection belongs to.
    pub fn get_schema_version(&self) -> SchemaVersion {
        self.version.0
    }

    /// Moves the connection to `version`, which must be the clone's.
    pub fn set_schema_version(&mut self, version: SchemaVersion) -> Result<()> {
        let current = match (&self.revision_rows, &self.transaction) {
            (None, None) => {
                let workspace = self.storage.load_workspace()?;
                (workspace.get_version(), workspace.get_head().get_chain_hash())
            }
            (None, Some(transaction)) if !transaction.is_used => transaction.get_version(),
            _ => self.version,
        };
        if current.0 != version {
            return Err(VersionError::Unexpected { local: current.0, expected: version }.into());
        }
        self.version = current;
        Ok(())
    }

    /// Moves the connection to the branch `name`, which must be the clone's current one.
    pub fn set_branch(&mut self, name: &str) -> Result<()> {
        if self.revision_rows.is_some() {
            return Err(Error::refuse(ErrorCode::Usage, "a revision has no branch"));
        }
        match &self.transaction {
            Some(transaction) => require_branch(transaction.get_workspace(), Some(name))?,
            None => require_branch(&*self.storage.load_workspace()?, Some(name))?,
        }
        self.branch_name = Some(name.to_owned());
        Ok(())
    }

    /// Returns whether the connection is inside `BEGIN`.
    pub fn get_transaction_status(&self) -> TransactionStatus {
        match (&self.transaction, self.is_failed) {
            (None, _) => TransactionStatus::Idle,
            (Some(_), false) => TransactionStatus::Open,
            (Some(_), true) => TransactionStatus::Failed,
        }
    }

    /// Returns a handle with which another thread cancels the running statement.
    pub fn get_interrupt_handle(&self) -> InterruptHandle {
        self.engine.get_interrupt_handle()
    }

    /// Makes `table` visible to this connection's later statements.
    pub fn register_table(&mut self, table: ExternalTable) {
        self.engine.register_table(table);
    }

    /// Makes `function` visible to this connection's later statements.
    pub fn register_function(&mut self, function: ExternalFunction) {
        self.engine.register_function(function);
    }

    /// Like `BEGIN`, but takes the clone's lock at once, so `COMMIT` cannot conflict. Every other
    /// writer waits until the transaction ends.
    pub fn begin_exclusive_transaction(&mut self) -> Result<()> {
        if self.transaction.is_some() {
            return Err(Error::refuse(ErrorCode::Usage, "a transaction is already open"));
        }
        self.has_failed_commit = false;
        self.engine.get_interrupt_handle().begin_statement()?;
        self.transaction.insert(self.begin(true)?).record_unchanged_rows();
        Ok(())
    }

    /// Lets other writers proceed after [`Self::begin_exclusive_transaction`], so that `COMMIT` can
    /// conflict again. After DDL or a version control function, the transaction keeps the lock.
    pub fn release_lock(&mut self) -> Result<()> {
        self.transaction.as_mut().map_or(Ok(()), OpenTransaction::continue_without_lock)
    }

    /// Returns whether the open transaction is `READ ONLY`, or the whole connection is.
    pub fn is_read_only(&self) -> bool {
        self.is_read_only || self.storage.get_options().is_sql_read_only
    }

    /// Returns whether a query can produce rows of a later snapshot before it fails for that reason.
    pub fn can_invalidate_rows(&self) -> bool {
        self.transaction.as_ref().is_some_and(OpenTransaction::has_concurrent_changes)
    }

    /// Returns whether the open transaction is `SERIALIZABLE`.
    pub fn is_serializable(&self) -> bool {
        self.transaction.as_ref().is_some_and(|transaction| transaction.is_serializable)
    }

    /// Ends the open transaction as a claim with `message`: the remote acknowledges it, or it is
    /// rolled back. Unlike a script, it cannot run again, so a stale read is [`Error::ClaimStale`].
    /// A claim that matched no row is checked too, but makes no commit.
    pub fn commit_as_claim(&mut self, message: &str) -> Result<(Option<CommitId>, SyncReport)> {
        self.require_writable()?;
        if self.is_failed {
            return Err(Error::FailedTransaction);
        }
        let create_error = || Error::refuse(ErrorCode::Usage, "a claim needs an open transaction");
        self.commit_settings.take_message();
        let transaction = self.transaction.take().ok_or_else(create_error)?;
        let (commit, mut report) =
            self.storage.check_fetches(|| transaction.push_as_claim(&self.connections, message))?;
        report.deliver_with_script(&self.storage);
        Ok((commit, report))
    }

    /// Fails the open transaction, if there is one, as a failed statement does.
    pub fn fail_transaction(&mut self) {
        self.is_failed = self.transaction.is_some();
    }

    /// Returns a connection in a read-only transaction that sees the rows that this one sees now.
    /// What it reads counts as read by this one. It lacks the registered tables and functions.
    pub fn fork_reader(&mut self) -> Result<Self> {
        let transaction = match &mut self.transaction {
            Some(_) if self.is_failed => return Err(Error::FailedTransaction),
            Some(transaction) => {
                require_version(transaction, self.version)?;
                transaction.is_used = true;
                transaction.fork()
            }
            None => self.begin(false)?,
        };
        let workspace = match self.revision_rows {
            Some(_) => Arc::clone(&self.engine_workspace.lock()),
            None => Arc::clone(transaction.get_workspace()),
        };
        let branch_name = self.branch_name.clone();
        let reader =
            Self::new(&self.storage, &self.connections, workspace, self.revision_rows.clone());
        let version = transaction.get_version();
        Ok(Self {
            transaction: Some(transaction),
            version,
            branch_name,
            is_read_only: true,
            ..reader
        })
    }

    /// Runs one statement and returns its rows. `parameters[0]` is the value of `$1`.
    pub fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<ResultSet> {
        let mut result = ResultSet::default();
        let statement = Statement::parse(sql).inspect_err(|_| self.fail_transaction())?;
        self.execute(&statement, parameters, &mut result)?;
        Ok(result)
    }

    /// Runs one statement and streams its rows to `sink`. Outside `BEGIN`, its changes are durable
    /// in the working set when this returns.
    pub fn execute(
        &mut self,
        statement: &Statement,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<Outcome> {
        let has_outcome = matches!(self.get_commit_mode(), CommitMode::Claim | CommitMode::Remote)
            && (is_write(statement) || *statement.kind() == StatementKind::Commit);
        let _call = has_outcome.then(|| self.storage.begin_call());
        self.check_fetches(|connection| connection.execute_statement(statement, parameters, sink))
    }

    /// Runs `operation`. In a lazy clone, any fetch that fails in it fails it and the open transaction.
    pub(super) fn check_fetches<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.storage.get_cache().get_lazy_source().is_none() {
            return operation(self);
        }
        let mut has_succeeded = false;
        let result = self
            .storage
            .clone()
            .check_read_fetches(|| operation(self).inspect(|_| has_succeeded = true));
        if has_succeeded && result.is_err() {
            self.fail_transaction();
        }
        result
    }

    fn execute_statement(
        &mut self,
        statement: &Statement,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<Outcome> {
        let kind = statement.kind();
        let has_failed_commit = std::mem::take(&mut self.has_failed_commit);
        if *kind != StatementKind::Rollback {
            self.engine
                .get_interrupt_handle()
                .begin_statement()
                .inspect_err(|_| self.fail_transaction())?;
        }
        match kind {
            StatementKind::Begin { is_read_only, is_serializable, is_immediate }
                if !self.is_failed =>
            {
                let was_open = self.transaction.is_some();
                let takes_lock = *is_immediate
                    && !is_read_only
                    && self.require_writable().is_ok()
                    && self.needs_locks();
                let transaction = self
                    .transaction
                    .take()
                    .map_or_else(|| self.begin_at_any_version(takes_lock), Ok)?;
                let transaction = self.transaction.insert(transaction);
                transaction.is_serializable |= is_serializable;
                self.is_read_only |= is_read_only;
                if takes_lock {
                    // Taking the lock in an open transaction uses it, which ends the checks of its version.
                    let result = match was_open {
                        true => require_version(transaction, self.version),
                        false => Ok(()),
                    };
                    result
                        .and_then(|()| transaction.keep_lock())
                        .inspect_err(|_| self.is_failed = true)?;
                }
                return Ok(Outcome::default());
            }
            StatementKind::Commit => {
                let result = self.run_commit(has_failed_commit);
                self.has_failed_commit = result.is_err();
                return result.map(|()| Outcome::default());
            }
            StatementKind::Rollback => {
                return self.end_transaction(false).map(|()| Outcome::default());
            }
            StatementKind::RollbackTo(_) => {}
            _ if self.is_failed => return Err(Error::FailedTransaction),
            _ => {}
        }
        if self.transaction.is_some() {
            let result = self.run_statement(statement, parameters, sink);
            self.is_failed = result.is_err();
            return result.map_err(|error| self.explain_failure(error));
        }
        match kind {
            StatementKind::Set { .. } | StatementKind::Show(_) => {
                self.run_statement(statement, parameters, sink)
            }
            StatementKind::Savepoint(_)
            | StatementKind::Release(_)
            | StatementKind::RollbackTo(_) => {
                Err(SqlError::Invalid("a savepoint needs a transaction; run BEGIN first".into())
                    .into())
            }
            _ if self.is_remote_write(statement) => {
                self.run_remote_statement(statement, parameters, sink)
            }
            _ => {
                let run = |connection: &mut Self, transaction, sink: &mut dyn RowSink| {
                    connection.transaction = Some(transaction);
                    connection.run_statement(statement, parameters, sink)
                };
                let (statements, is_exclusive) =
                    (std::slice::from_ref(statement), is_write(statement));
                let result = self.begin_and_run(statements, (is_exclusive, false), sink, run)?;
                let result = result.map_err(|error| self.explain_failure(error));
                self.end_transaction(result.is_ok() && has_side_effects(statement)).and(result)
            }
        }
    }

    /// Runs `COMMIT`, which ends the transaction in any case, and succeeds only if it has stored it.
    fn run_commit(&mut self, has_failed_commit: bool) -> Result<()> {
        let message = match (self.is_failed, has_failed_commit) {
            (true, _) => {
                "the transaction was rolled back, because one of its statements had failed"
            }
            (_, true) => "no transaction is open, because the previous COMMIT failed and ended it",
            _ => {
                return self.end_transaction(true).map_err(|error| match error.get_code() {
                    // Repeating only the COMMIT, as that class advises, would store nothing.
                    ErrorCode::Unavailable | ErrorCode::NotCached
                        if !matches!(error, Error::InDoubt(_)) =>
                    {
                        Error::Serialization(error.to_string())
                    }
                    _ => error,
                });
            }
        };
        self.end_transaction(false)?;
        Err(Error::refuse(ErrorCode::Sql, message))
    }

    /// Returns the error for a failure in the open transaction.
    pub(super) fn explain_failure(&self, error: Error) -> Error {
        let applied_calls = self.transaction.as_ref().map_or(&[][..], |it| &it.applied_calls);
        describe_partial_effect(error, applied_calls)
    }

    /// Returns the parameter types and the result columns of `statement`, without running it.
    /// `declared_types` has the types of the parameters that the caller knows.
    pub fn describe(
        &mut self,
        statement: &Statement,
        declared_types: &[Option<ColumnType>],
    ) -> Result<Description> {
        if let Some(call) = Call::find(statement) {
            let arguments = self.describe(&call.create_argument_query()?, declared_types)?;
            return Ok(Description { columns: vec![call.describe_result()], ..arguments });
        }
        match statement.kind() {
            StatementKind::Query | StatementKind::Dml(_) => {}
            StatementKind::Show(name) => {
                return Ok(Description {
                    columns: vec![describe_setting(name)],
                    ..Description::default()
                });
            }
            _ => return Ok(Description::default()),
        }
        let rows = match &self.transaction {
            Some(transaction) => {
                require_version(transaction, self.version)?;
                transaction.rows.snapshot.clone()
            }
            None => self.begin(false)?.rows.snapshot,
        };
        self.engine.describe(&rows, statement, declared_types).map_err(explain_error)
    }

    pub(super) fn begin(&self, is_exclusive: bool) -> Result<OpenTransaction> {
        let transaction = self.begin_at_any_version(is_exclusive)?;
        require_version(&transaction, self.version).map(|()| transaction)
    }

    /// Makes the next script use the clone's version at its start, instead of the connection's.
    pub fn defer_schema_version(&mut self) {
        self.is_version_deferred = true;
    }

    pub(super) fn begin_script(&mut self, is_exclusive: bool) -> Result<OpenTransaction> {
        if !std::mem::take(&mut self.is_version_deferred) {
            return self.begin(is_exclusive);
        }
        let transaction = self.begin_at_any_version(is_exclusive)?;
        self.version = transaction.get_version();
        if let Some(name) = &mut self.branch_name {
            name.clone_from(&transaction.get_workspace().state.branch_name);
        }
        Ok(transaction)
    }

    /// `BEGIN` leaves the version check to the first statement that reads rows, because a driver
    /// that begins transactions by itself also sends `BEGIN` before `SET schema_version`.
    fn begin_at_any_version(&self, is_exclusive: bool) -> Result<OpenTransaction> {
        let is_exclusive = is_exclusive
            && self.revision_rows.is_none()
            && !self.storage.get_options().is_sql_read_only;
        let mut transaction =
            OpenTransaction::begin(&self.storage, is_exclusive, self.get_interrupt_handle())?;
        if let Some(RevisionRows { rows, unknown_tables, .. }) = &self.revision_rows {
            transaction.rows = Transaction::new(rows.clone(), &[]);
            transaction.rows.has_local_rows = false;
            transaction.rows.unknown_tables.clone_from(unknown_tables);
        }
        Ok(transaction)
    }

    /// Ends the open transaction, if there is one. A failed one is rolled back in any case.
    pub(super) fn end_transaction(&mut self, should_commit: bool) -> Result<()> {
        let should_commit = should_commit && !self.is_failed && self.revision_rows.is_none();
        (self.is_failed, self.is_read_only) = (false, false);
        let message = self.commit_settings.take_message();
        let Some(mut transaction) =
            self.transaction.take().filter(|open| should_commit && open.is_used)
        else {
            return Ok(());
        };
        let applied_calls = std::mem::take(&mut transaction.applied_calls);
        let result = self.store_transaction(transaction, message);
        result.map_err(|error| describe_partial_effect(error, &applied_calls))
    }

    /// Runs a statement that neither begins nor ends the transaction.
    pub(super) fn run_statement(
        &mut self,
        statement: &Statement,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<Outcome> {
        if let Some(call) = Call::find(statement) {
            let _permit = self.storage.get_stores().permit_rebuilds();
            return self.run_call(&call, parameters, sink).map(|()| Outcome::default());
        }
        if is_write(statement) {
            self.require_writable()?;
            self.commit_settings.record_write(statement)?;
        }
        if statement.locks_rows() {
            self.require_writable()?;
        }
        let takes_lock = statement.locks_rows() && self.needs_locks();
        match (statement.kind(), &mut self.transaction) {
            (StatementKind::Set { name, value }, _) => self.set_setting(name, value)?,
            (StatementKind::Show(name), _) => self.show_setting(name, sink)?,
            (StatementKind::Savepoint(name), Some(transaction)) => transaction.add_savepoint(name),
            (StatementKind::Release(name), Some(transaction)) => {
                transaction.release_savepoint(name)?
            }
            (StatementKind::RollbackTo(name), Some(transaction)) => {
                transaction.roll_back_to(name)?
            }
            (StatementKind::Ddl, _) => self.run_ddl(statement.text())?,
            (StatementKind::Query | StatementKind::Dml(_), Some(transaction)) => {
                require_branch(transaction.get_workspace(), self.branch_name.as_deref())?;
                require_version(transaction, self.version)?;
                if takes_lock {
                    transaction.keep_lock()?;
                }
                if is_write(statement) {
                    transaction.prepare_write()?;
                }
                if self.is_read_only {
                    transaction.rows.read_set = None;
                }
                transaction.is_used = true;
                let workspace = transaction.get_workspace();
                if self.revision_rows.is_none()
                    && !Arc::ptr_eq(workspace, &self.engine_workspace.lock())
                {
                    self.engine.set_bulk_context(workspace.get_history().get_context().clone());
                    *self.engine_workspace.lock() = Arc::clone(workspace);
                }
                let statements = std::slice::from_ref(statement);
                let _scope = (self.revision_rows.is_none())
                    .then(|| super::tracing::begin_tracing(workspace, statements, parameters));
                let before = is_write(statement).then(|| transaction.rows.snapshot.clone());
                let copies_result = transaction.is_claim_script
                    || is_write(statement) && self.commit_settings.mode == CommitMode::Claim;
                let sink: &mut dyn RowSink = match copies_result {
                    true => &mut CopyingSink::new(sink, &mut transaction.claim_result),
                    false => sink,
                };
                let result =
                    self.engine.execute(&mut transaction.rows, statement, parameters, sink);
                transaction.finish_statement();
                before.map_or(Ok(()), |before| transaction.finish_write(before))?;
                let outcome = result.map_err(explain_error)?;
                return transaction.check_isolation(is_write(statement)).map(|()| outcome);
            }
            _ => {}
        }
        Ok(Outcome::default())
    }

    /// A claim needs no lock, because it fails if a row that it has read changes.
    fn needs_locks(&self) -> bool {
        self.get_commit_mode() != CommitMode::Claim
    }

    pub(super) fn run_ddl(&mut self, ddl: &str) -> Result<()> {
        self.require_writable()?;
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        require_branch(transaction.get_workspace(), self.branch_name.as_deref())?;
        require_version(transaction, self.version)?;
        transaction.change_workspace(|workspace| {
            apply_ddl(
                &CommitFactory::new(self.storage.get_options()),
                workspace,
                &format!("{ddl};\n"),
            )
        })
    }

    pub(super) fn require_writable(&self) -> Result<()> {
        match (&self.revision_rows, self.is_read_only()) {
            (None, false) => Ok(()),
            (None, true) => Err(Error::ReadOnlyTransaction),
            (Some(_), _) => Err(Error::refuse(ErrorCode::Usage, "a revision is read-only")),
        }
    }

    fn set_setting(&mut self, name: &str, value: &str) -> Result<()> {
        require_known_setting(name)?;
        match name.to_ascii_lowercase().as_str() {
            BRANCH_SETTING => return self.set_branch(value),
            MODE_SETTING => return self.set_commit_mode(value.parse()?),
            MESSAGE_SETTING => return self.set_commit_message(value),
            _ => {}
        }
        let create_error =
            |_| SqlError::Invalid(format!("{VERSION_SETTING} must be a number, not {value:?}"));
        self.set_schema_version(SchemaVersion(value.parse().map_err(create_error)?))
    }

    fn show_setting(&self, name: &str, sink: &mut dyn RowSink) -> Result<()> {
        require_known_setting(name)?;
        sink.begin(&[describe_setting(name)])?;
        let value = match name.to_ascii_lowercase().as_str() {
            BRANCH_SETTING => self.branch_name.clone().map_or(Value::Null, Value::Text),
            MODE_SETTING => self.get_commit_mode().as_str().into(),
            MESSAGE_SETTING => self.get_commit_message().into(),
            _ => Value::Text(self.version.0.to_string()),
        };
        Ok(sink.push_row(&[value])?)
    }
}

/// Checks that an unused `transaction` has the connection's `version`. DDL may change it later.
fn require_version(
    transaction: &OpenTransaction,
    (version, chain_hash): (SchemaVersion, ChainHash),
) -> Result<()> {
    let schema = &transaction.rows.snapshot.schema;
    if transaction.is_used || schema.chain_hash == chain_hash {
        return Ok(());
    }
    Err(VersionError::Unexpected { local: schema.version, expected: version }.into())
}

/// Checks that `workspace` is on the branch `expected`, if there is one.
pub(crate) fn require_branch(workspace: &Workspace, expected: Option<&str>) -> Result<()> {
    let current = &workspace.state.branch_name;
    match expected {
        Some(expected) if expected != current => Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!(
                "the connection requires the branch {expected:?}, but the clone is on {current:?}"
            ),
            format!(
                "run `SELECT anabranch_switch('{expected}')`, or `SET branch = '{current}'` to continue there"
            ),
        )),
        _ => Ok(()),
    }
}

pub(super) fn is_write(statement: &Statement) -> bool {
    matches!(statement.kind(), StatementKind::Dml(_) | StatementKind::Ddl)
}

fn describe_setting(name: &str) -> ResultColumn {
    ResultColumn { name: name.to_owned(), column_type: Some(ColumnType::Text), extended_type: None }
}

fn require_known_setting(name: &str) -> Result<()> {
    if is_connection_setting(name) {
        return Ok(());
    }
    let subject = format!("the setting {name:?} (there are {})", SETTINGS.join(", "));
    Err(SqlError::Unsupported(subject).into())
}

/// Returns whether a [`Connection`] implements `SET` and `SHOW` for the setting `name`.
pub fn is_connection_setting(name: &str) -> bool {
    SETTINGS.iter().any(|known| name.eq_ignore_ascii_case(known))
}
