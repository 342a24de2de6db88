//! One authenticated client: the message loop, the simple query protocol and transactions.
//!
//! As in PostgreSQL, the statements of one `Query` message, or of the messages up to a `Sync`, are
//! one implicit transaction. A statement that is alone there runs under the clone's lock instead, so
//! it never fails to serialize. So does a pipeline that starts with a write and soon ends.

mod commit_settings;
mod cursors;
mod extended;
mod suspended;

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_client::{
    CallGuard, CommitMode, Connection, Receipt, Repository, TransactionStatus, has_side_effects,
    is_connection_setting,
};
use anabranch_sql::{ResultSet, RowSink, Statement, StatementKind};
use anabranch_table::{SchemaVersion, Value};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::response::{self, CommandComplete, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{BackendKeyData, ParameterStatus, SecretKey};

use self::commit_settings::{CommitDefaults, set_connection_setting};
use self::cursors::Cursor;
use self::extended::{Portal, PreparedStatement, get_plain_query};
use self::suspended::{SuspendedResult, create_spool};
use crate::catalog::{Identity, register_catalog};
use crate::command::{Command, CursorCommand, parse_commands};
use crate::error::{Result, WireError, sqlstate};
use crate::registry::Registration;
use crate::results::{ResultShape, ResultWriter};
use crate::settings::{Settings, get_setting_name, list_startup_settings};
use crate::startup::{StartupParameters, create_unexpected_message_error};
use crate::transport::Transport;

/// How long a client that does not read may keep other writers from the clone's lock.
const LOCKED_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after a write a client may take to send `Sync`, before other writers proceed.
const PROVISIONAL_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

const HEALTH_CHECK: &str = "SELECT 1";

pub(crate) struct Session<'a> {
    transport: &'a mut Transport,
    registration: &'a Registration<'a>,
    identity: Identity,
    executor: Executor,
    /// The handle that keeps this client's outcomes apart from those of others.
    repository: Repository,
    /// The outcomes in the responses that the client has not been sent yet.
    receipts: Vec<Receipt>,
    /// Set while an implicit transaction that ends as a claim awaits or holds the clone's lock.
    claim_call: Option<CallGuard>,
    portals: HashMap<String, Portal>,
    cursors: HashMap<String, Cursor>,
    /// The schema version of the connection when it was last told that the clone has another.
    outdated_version: Option<SchemaVersion>,
    /// Whether the server, not the client, began the open transaction.
    is_transaction_implicit: bool,
    /// Whether that transaction only gives one snapshot to the queries between remote writes.
    is_snapshot_only: bool,
    /// Set while that transaction holds the clone's lock only in case `Sync` follows by this time.
    lock_deadline: Option<Instant>,
    /// Whether a message of the extended protocol failed, so that all up to `Sync` are ignored.
    is_awaiting_sync: bool,
    /// Whether a `COMMIT` has succeeded since the client was last told that the session is ready.
    has_committed: bool,
    /// Whether the remote has committed a write since then, and since the last `COMMIT`.
    has_remote_write: bool,
}

/// The state that commands read and change.
struct Executor {
    connection: Connection,
    settings: Settings,
    /// The values that `RESET` restores.
    startup_settings: Settings,
    commit_defaults: CommitDefaults,
    statements: HashMap<String, Arc<PreparedStatement>>,
}

impl<'a> Session<'a> {
    pub fn start(
        transport: &'a mut Transport,
        registration: &'a Registration<'a>,
        repository: &Repository,
        parameters: &StartupParameters,
    ) -> Result<Self> {
        let peer = &registration.peer;
        let user = parameters.get("user").cloned().unwrap_or_default();
        let database = parameters.get("database").unwrap_or(&user).clone();
        let repository = repository.create_session(&user)?;
        let identity = Identity { user, database, process_id: peer.process_id };
        let (mut connection, mut settings) = (repository.connect_sql()?, Settings::default());
        register_catalog(&mut connection, &identity);
        let requested = list_startup_settings(parameters);
        for (name, value) in &requested {
            if is_connection_setting(name) {
                set_connection_setting(&mut connection, name, value)?;
            } else {
                settings.set_value(name, value)?;
            }
        }
        for (name, value) in settings.list_reported_values() {
            transport.send(&ParameterStatus::new(name.to_owned(), value.to_owned()))?;
        }
        transport.send(&BackendKeyData::new(peer.process_id, SecretKey::I32(peer.secret_key)))?;
        let startup_settings = settings.clone();
        Ok(Self {
            transport,
            registration,
            identity,
            executor: Executor {
                commit_defaults: CommitDefaults::new(&connection, requested),
                connection,
                settings,
                startup_settings,
                statements: HashMap::new(),
            },
            repository,
            receipts: Vec::new(),
            claim_call: None,
            portals: HashMap::new(),
            cursors: HashMap::new(),
            outdated_version: None,
            is_transaction_implicit: false,
            is_snapshot_only: false,
            lock_deadline: None,
            is_awaiting_sync: false,
            has_committed: false,
            has_remote_write: false,
        })
    }

    /// Serves the client until it leaves. An open transaction is then rolled back.
    pub fn run(mut self) -> Result<()> {
        self.finish_request()?;
        let mut is_ready = true;
        loop {
            self.wait_for_request()?;
            let request = self.transport.receive()?;
            if std::mem::take(&mut is_ready) {
                self.registration.peer.begin_request();
            }
            let ends_request = match request {
                Request::Terminate(_) => return Ok(()),
                Request::Sync(_) => true,
                _ if self.is_awaiting_sync => continue,
                _ => matches!(request, Request::Query(_)),
            };
            let result = match request {
                Request::Query(query) => self.run_simple_query(&query.query),
                Request::Parse(parse) => self.prepare_statement(parse),
                Request::Bind(bind) => self.bind_portal(bind),
                Request::Describe(describe) => self.describe_target(describe),
                Request::Execute(execute) => self.execute_portal(execute),
                Request::Close(close) => self.close_target(close),
                Request::Flush(_) => self.flush_responses(),
                Request::Sync(_) => Ok(()),
                _ => Err(create_unexpected_message_error("a query")),
            };
            self.registration.peer.end_statement();
            self.report_error(result)?;
            if ends_request {
                self.finish_request()?;
                is_ready = true;
            }
        }
    }

    /// Must precede each wait for a message. It releases a provisional lock whose time has passed.
    fn wait_for_request(&mut self) -> Result<()> {
        let Some(deadline) = self.lock_deadline else { return Ok(()) };
        let timeout = deadline.saturating_duration_since(Instant::now());
        let keeps_lock = match self.transport.peek_within(timeout.max(Duration::from_millis(1)))? {
            Some(Request::Sync(_)) => true,
            request => request.is_some() && !timeout.is_zero(),
        };
        if keeps_lock { Ok(()) } else { self.release_provisional_lock() }
    }

    fn release_provisional_lock(&mut self) -> Result<()> {
        self.claim_call = None;
        if self.lock_deadline.take().is_some() {
            self.executor.connection.release_lock()?;
            self.transport.set_write_timeout(None)?;
        }
        Ok(())
    }

    /// Sends the error of `result` and fails the transaction. Only a fatal error is returned.
    fn report_error(&mut self, result: Result<()>) -> Result<()> {
        self.collect_receipt(result.is_ok());
        let result = result.map_err(|error| match self.has_remote_write && !error.is_fatal {
            true => error.follow_remote_write(),
            false => error,
        });
        match result {
            // A pool that does not check its connections would otherwise keep this one forever.
            Err(error) if error.is_outdated_connection && self.record_outdated_version() => {
                Err(error.into_fatal())
            }
            Err(error) if !error.is_fatal => {
                self.executor.connection.fail_transaction();
                self.is_awaiting_sync = true;
                self.release_provisional_lock()?;
                let error = if self.has_committed { error.follow_commit() } else { error };
                self.transport.send(&error.into_response())
            }
            result => result,
        }
    }

    /// Keeps the receipt for the response that was just written, which has only an error unless `is_success`.
    fn collect_receipt(&mut self, is_success: bool) {
        self.receipts
            .extend(Some(self.repository.take_receipt(is_success)).filter(|it| !it.is_empty()));
    }

    /// Sends the responses, and lets the clone forget their outcomes. Those of a client that has stopped
    /// waiting stay for its next connection, because a write to its socket can still succeed.
    fn flush_responses(&mut self) -> Result<()> {
        let is_abandoned = !self.receipts.is_empty() && self.transport.is_closing();
        self.transport.flush()?;
        if is_abandoned {
            // The next connection would not wait for the later writes of a pipeline, so they must not run.
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        self.receipts.drain(..).for_each(Receipt::confirm);
        Ok(())
    }

    /// Returns whether the client has been told before that the connection's schema version is outdated.
    fn record_outdated_version(&mut self) -> bool {
        let version = Some(self.executor.connection.get_schema_version());
        std::mem::replace(&mut self.outdated_version, version) == version
    }

    /// Pools check a connection with an empty query or with `SELECT 1`, and replace one that closes.
    fn check_health(&mut self) -> Result<()> {
        if self.executor.connection.get_transaction_status() == TransactionStatus::Failed {
            return Ok(());
        }
        match self
            .executor
            .connection
            .describe(&Statement::parse(HEALTH_CHECK)?, &[])
            .map_err(WireError::from)
        {
            Err(error) if error.is_outdated_connection => Err(error.into_fatal()),
            _ => Ok(()),
        }
    }

    fn answer_empty_query(&mut self) -> Result<()> {
        self.check_health()?;
        self.transport.send(&EmptyQueryResponse::new())
    }

    /// Ends the implicit transaction, and tells the client that it may send the next request.
    fn finish_request(&mut self) -> Result<()> {
        let result = self.end_implicit_transaction();
        self.report_error(result)?;
        let is_successful = !self.is_awaiting_sync;
        (self.is_awaiting_sync, self.has_committed, self.has_remote_write) = (false, false, false);
        let status = match self.executor.connection.get_transaction_status() {
            TransactionStatus::Idle => {
                self.portals.clear();
                self.close_transaction_cursors(is_successful);
                response::TransactionStatus::Idle
            }
            TransactionStatus::Open => response::TransactionStatus::Transaction,
            TransactionStatus::Failed => response::TransactionStatus::Error,
        };
        self.transport.send(&ReadyForQuery::new(status))?;
        self.flush_responses()?;
        if self.registration.registry.is_stopping() {
            return Err(WireError::create_fatal(
                sqlstate::ADMIN_SHUTDOWN,
                "the server is stopping",
            ));
        }
        Ok(())
    }

    /// Begins an implicit transaction for `command`, if it needs one and none is open. Returns
    /// whether it did. `has_dependents` says that the request may go on to write or to roll back.
    fn begin_implicit_transaction(
        &mut self,
        command: &Command,
        is_exclusive: bool,
        has_dependents: bool,
    ) -> Result<bool> {
        let needs_transaction = matches!(
            command,
            Command::SetTransaction(_) | Command::Cursor(CursorCommand::Declare { .. })
        ) || matches!(
            command.get_kind(),
            Some(StatementKind::Query | StatementKind::Dml(_) | StatementKind::Ddl)
        );
        // The remote commits each write by itself. Where that differs from one transaction, the request
        // gets a transaction, which refuses the write before anything has changed.
        let connection = &self.executor.connection;
        let is_remote_write =
            command.get_statement().is_some_and(|it| connection.is_remote_write(it));
        let is_remote = connection.get_commit_mode() == CommitMode::Remote;
        let is_snapshot_only = is_remote && get_plain_query(command).is_some();
        let is_independent = is_remote
            && !is_snapshot_only
            && !matches!(command, Command::SetTransaction(_))
            && !(is_remote_write && (has_dependents || self.has_remote_write));
        if !needs_transaction
            || is_independent
            || self.executor.connection.get_transaction_status() != TransactionStatus::Idle
        {
            return Ok(false);
        }
        // A cancel request or the timeout can end the wait for the lock.
        self.begin_statement(command)?;
        let connection = &mut self.executor.connection;
        if is_exclusive && !is_snapshot_only {
            if connection.get_commit_mode() == CommitMode::Claim {
                self.claim_call = self.repository.begin_call();
            }
            connection.begin_exclusive_transaction()?;
            self.transport.set_write_timeout(Some(LOCKED_WRITE_TIMEOUT))?;
        } else {
            connection.query("BEGIN", &[])?;
        }
        (self.is_transaction_implicit, self.is_snapshot_only) = (true, is_snapshot_only);
        Ok(true)
    }

    /// Ends a transaction that is only a snapshot, unless `command` is a query or concerns no rows.
    fn end_snapshot_before(&mut self, command: &Command) -> Result<()> {
        let keeps_snapshot = match command.get_kind() {
            None => !matches!(command, Command::SetTransaction(_)),
            Some(StatementKind::Set { .. } | StatementKind::Show(_)) => true,
            Some(_) => get_plain_query(command).is_some(),
        };
        if self.is_snapshot_only && !keeps_snapshot {
            self.end_implicit_transaction()
        } else {
            Ok(())
        }
    }

    /// Commits the implicit transaction, or rolls it back if it has failed.
    fn end_implicit_transaction(&mut self) -> Result<()> {
        (self.lock_deadline, self.is_snapshot_only) = (None, false);
        let _claim_call = self.claim_call.take();
        if !std::mem::take(&mut self.is_transaction_implicit) {
            return Ok(());
        }
        self.transport.set_write_timeout(None)?;
        let connection = &mut self.executor.connection;
        let is_open = connection.get_transaction_status() == TransactionStatus::Open;
        Ok(connection.query(if is_open { "COMMIT" } else { "ROLLBACK" }, &[]).map(drop)?)
    }

    fn run_simple_query(&mut self, text: &str) -> Result<()> {
        let commands = parse_commands(text)?;
        if commands.is_empty() {
            return self.answer_empty_query();
        }
        if text.trim().trim_end_matches(';').eq_ignore_ascii_case(HEALTH_CHECK) {
            self.check_health()?;
        }
        // The lock must not outlive the message, which it would if the message had a BEGIN.
        let statements = || commands.iter().filter_map(Command::get_statement);
        let is_exclusive = statements().any(has_side_effects)
            && !statements()
                .any(|statement| matches!(statement.kind(), StatementKind::Begin { .. }));
        for (index, command) in commands.iter().enumerate() {
            let is_last = index + 1 == commands.len();
            self.end_snapshot_before(command)?;
            if !is_last {
                let is_remote = self.executor.connection.get_commit_mode() == CommitMode::Remote;
                let has_dependents = is_remote && has_dependents(&commands[index + 1..]);
                self.begin_implicit_transaction(command, is_exclusive, has_dependents)?;
            }
            let mut shape = ResultShape {
                should_describe: true,
                ..ResultShape::new(Some(command), Vec::new())
            };
            if let Some(query) =
                command.get_statement().filter(|s| *s.kind() == StatementKind::Query)
            {
                self.executor.require_no_failure()?;
                shape.columns = self.executor.connection.describe(query, &[])?.columns;
            }
            let tag = self.run_command(command, &[], shape)?;
            if is_last {
                self.end_implicit_transaction()?;
            }
            self.transport.send(&CommandComplete::new(tag))?;
            self.collect_receipt(true);
        }
        Ok(())
    }

    /// Runs `command`, sends all of its rows, and returns its tag.
    fn run_command(
        &mut self,
        command: &Command,
        parameters: &[Value],
        shape: ResultShape,
    ) -> Result<String> {
        if let Command::Cursor(command) = command {
            return self.run_cursor_command(command, parameters, &shape);
        }
        if command.get_statement().is_some_and(has_side_effects) {
            let mut result = self.run_into_spool(command, parameters, shape)?;
            let row_count = result.copy_rows(self.transport, None)?;
            return Ok(command.format_tag(result.finish(row_count)?));
        }
        if command.get_kind() == Some(&StatementKind::Commit)
            && self.executor.require_no_failure().is_err()
        {
            return self.run_command(
                &Command::Sql(Statement::parse("ROLLBACK")?),
                parameters,
                shape,
            );
        }
        if self.has_remote_write && command.get_kind() == Some(&StatementKind::Rollback) {
            let message = "with commit_mode = remote, ROLLBACK cannot undo a write";
            return Err(WireError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        self.begin_statement(command)?;
        let row_count = self.executor.execute(command, parameters, shape, self.transport);
        if let (Command::CloseAll | Command::DiscardAll, Ok(_)) = (command, &row_count) {
            self.cursors.clear();
        }
        if let (Command::CloseAll, Ok(_)) = (command, &row_count) {
            self.portals.clear();
        }
        if let Some(kind @ (StatementKind::Commit | StatementKind::Rollback)) = command.get_kind() {
            self.portals.clear();
            self.close_transaction_cursors(*kind == StatementKind::Commit && row_count.is_ok());
            self.end_implicit_transaction()?;
        }
        let row_count = row_count?;
        match command.get_kind() {
            Some(StatementKind::Commit) => {
                (self.has_committed, self.has_remote_write) = (true, false)
            }
            Some(StatementKind::Begin { .. }) => {
                self.is_transaction_implicit = false;
                self.release_provisional_lock()?;
            }
            _ => {}
        }
        Ok(command.format_tag(row_count))
    }

    /// Runs `command` to its end and keeps its rows, so that the clone's lock never waits for the
    /// client, and the client sees no row of a write that then fails.
    fn run_into_spool(
        &mut self,
        command: &Command,
        parameters: &[Value],
        shape: ResultShape,
    ) -> Result<SuspendedResult> {
        let mut spool = create_spool();
        self.begin_statement(command)?;
        let commits = self.executor.connection.get_transaction_status() == TransactionStatus::Idle;
        let row_count = self.executor.execute(command, parameters, shape, &mut spool);
        self.has_remote_write |= row_count.is_ok()
            && command
                .get_statement()
                .is_some_and(|it| self.executor.connection.is_remote_write(it));
        // Only the spool's errors are fatal here. Its last rows are written after the commit.
        row_count.and_then(|row_count| SuspendedResult::from_spool(spool, row_count)).map_err(
            |error| {
                if error.is_fatal { error.explain_spool_failure(commits) } else { error }
            },
        )
    }

    fn begin_statement(&mut self, command: &Command) -> Result<()> {
        let changes_rows = matches!(command.get_kind(), Some(StatementKind::RollbackTo(_)))
            || command.get_statement().is_some_and(has_side_effects);
        if changes_rows {
            self.keep_portal_snapshots()?;
        }
        let Executor { connection, settings, .. } = &self.executor;
        let timeout = settings.get_statement_timeout();
        Ok(self.registration.peer.begin_statement(connection.get_interrupt_handle(), timeout)?)
    }
}

/// Returns whether one of `later_commands` writes in the implicit transaction before them, or can roll it back.
fn has_dependents(later_commands: &[Command]) -> bool {
    let statements = later_commands.iter().filter_map(Command::get_statement);
    statements.take_while(|it| *it.kind() != StatementKind::Commit).any(|statement| {
        has_side_effects(statement)
            || matches!(statement.kind(), StatementKind::Begin { .. } | StatementKind::Rollback)
    })
}

impl Executor {
    fn require_no_failure(&self) -> Result<()> {
        match self.connection.get_transaction_status() {
            TransactionStatus::Failed => Err(anabranch_client::Error::FailedTransaction.into()),
            _ => Ok(()),
        }
    }

    /// Writes the messages of the result to `output`. Returns the row count for the tag.
    fn execute(
        &mut self,
        command: &Command,
        parameters: &[Value],
        shape: ResultShape,
        output: &mut dyn Write,
    ) -> Result<u64> {
        let mut writer = ResultWriter::new(output, shape);
        if self.require_no_failure().is_ok()
            && self.commit_defaults.apply_reset(command, &mut self.connection)?
        {
            return writer.finish();
        }
        match command {
            Command::Sql(statement) if !is_session_setting(statement) => {
                let outcome = self.connection.execute(statement, parameters, &mut writer).map_err(
                    |error| {
                        let error = WireError::from(error);
                        // A wrong `SET schema_version` has the same error, but the client can correct it.
                        let is_setting = matches!(statement.kind(), StatementKind::Set { .. });
                        error.with_outdated_connection(!is_setting)
                    },
                )?;
                return Ok(writer.finish()?.max(outcome.changed_row_count));
            }
            _ => self.require_no_failure()?,
        }
        match command {
            Command::Sql(statement) => self.run_setting_statement(statement, &mut writer)?,
            Command::SetTransaction(begin) => {
                if self.connection.get_transaction_status() == TransactionStatus::Open {
                    self.connection.execute(begin, &[], &mut ResultSet::default())?;
                }
            }
            Command::Reset(Some(name)) => self.reset_setting(name)?,
            Command::Reset(None) => self.settings = self.startup_settings.clone(),
            Command::Deallocate(Some(name)) => {
                self.find_statement(name)?;
                self.statements.remove(name);
            }
            Command::Deallocate(None) => self.statements.clear(),
            Command::CloseAll | Command::UnlistenAll | Command::Cursor(_) => {}
            Command::DiscardAll => {
                self.statements.clear();
                self.settings = self.startup_settings.clone();
            }
        }
        writer.finish()
    }

    fn run_setting_statement(
        &mut self,
        statement: &Statement,
        sink: &mut dyn RowSink,
    ) -> Result<()> {
        match statement.kind() {
            StatementKind::Set { name, value } if value.eq_ignore_ascii_case("DEFAULT") => {
                self.reset_setting(name)
            }
            StatementKind::Set { name, value } => self.settings.set_value(name, value),
            StatementKind::Show(name) => {
                sink.begin(&self.connection.describe(statement, &[])?.columns)?;
                let value = match get_setting_name(name)? {
                    "transaction_isolation" if self.connection.is_serializable() => "serializable",
                    "transaction_read_only" if self.connection.is_read_only() => "on",
                    _ => self.settings.get_value(name)?,
                };
                Ok(sink.push_row(&[value.into()])?)
            }
            _ => Ok(()),
        }
    }

    fn reset_setting(&mut self, name: &str) -> Result<()> {
        self.settings.set_value(name, self.startup_settings.get_value(name)?)
    }

    fn find_statement(&self, name: &str) -> Result<Arc<PreparedStatement>> {
        self.statements.get(name).cloned().ok_or_else(|| {
            let message = format!("prepared statement {name:?} does not exist");
            WireError::new(sqlstate::INVALID_SQL_STATEMENT_NAME, message)
        })
    }
}

fn is_session_setting(statement: &Statement) -> bool {
    matches!(
        statement.kind(),
        StatementKind::Set { name, .. } | StatementKind::Show(name) if !is_connection_setting(name)
    )
}
