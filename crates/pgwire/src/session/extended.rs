//! The extended query protocol: prepared statements and portals.
//!
//! A client cannot expect a reply before its next `Flush` or `Sync`, so a handler may wait for the
//! following message. That tells it whether a statement is alone in its transaction, and whether a
//! description can wait for the first rows.

use std::sync::Arc;
use std::time::Instant;

use anabranch_client::{Connection, TransactionStatus, has_side_effects};
use anabranch_sql::{
    Description, ParameterAmbiguity, ResultColumn, SqlError, Statement, StatementKind,
};
use anabranch_table::{ColumnType, Value};
use bytes::Bytes;
use itertools::{Itertools, izip};
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::CommandComplete;

use super::suspended::SuspendedResult;
use super::{PROVISIONAL_LOCK_TIMEOUT, Session};
use crate::catalog::register_catalog;
use crate::command::{Command, CursorCommand, parse_typed_commands};
use crate::error::{Result, WireError, sqlstate};
use crate::extended_types::ExtendedWireType;
use crate::numeric::parse_numeric;
use crate::results::ResultShape;
use crate::values::{DATE_OID, Format, LOCAL_TIME_OID, NUMERIC_OID, WireType, is_date_with_offset};

const MAX_STATEMENT_COUNT: usize = 10_000;
/// A suspended portal can own a thread.
const MAX_PORTAL_COUNT: usize = 64;
/// The type OIDs with which a client leaves the choice to the server.
const UNSPECIFIED_OIDS: [u32; 2] = [0, 705];

pub(super) struct PreparedStatement {
    /// `None` if the text is empty.
    command: Option<Command>,
    parameter_types: Vec<WireType>,
    /// For each parameter, the array or interval that it is. Its type above is then text.
    extended_types: Vec<Option<ExtendedWireType>>,
    /// The parameters that are text only for lack of a known type.
    untyped_parameters: Vec<usize>,
    /// The `numeric` parameters that become numbers. The others are used as text.
    numeric_parameters: Vec<usize>,
    /// Has those of `numeric_parameters` that are also used as text.
    text_parameters: Vec<usize>,
    /// What the statement implies about its parameters.
    description: Description,
    columns: Vec<ResultColumn>,
    /// `columns` as the client last received them, which the rows of a portal can have decided. A
    /// client that does not describe a later portal decodes its rows by those types.
    described_columns: Arc<Mutex<Vec<ResultColumn>>>,
}

pub(super) struct Portal {
    statement: Arc<PreparedStatement>,
    shape: ResultShape,
    state: PortalState,
    /// For a query that has not started, the rows from before the first write since its `Bind`.
    reader: Option<Box<Connection>>,
}

enum PortalState {
    Bound(Vec<Value>),
    Suspended(SuspendedResult),
    Finished,
    /// Its rows ended with an error, which `ROLLBACK TO` does not undo.
    Failed,
}

impl PreparedStatement {
    fn create_shape(&self, columns: Vec<ResultColumn>) -> ResultShape {
        let described_columns = Arc::clone(&self.described_columns);
        ResultShape { described_columns, ..ResultShape::new(self.command.as_ref(), columns) }
    }

    fn decode_parameters(&self, values: &[Option<Bytes>], codes: &[i16]) -> Result<Vec<Value>> {
        let (expected, actual) = (self.parameter_types.len(), values.len());
        if actual != expected {
            return Err(SqlError::ParameterCount { expected, actual }.into());
        }
        let decode = |(index, bytes, format): (usize, &Option<Bytes>, Format)| match (
            bytes,
            self.extended_types[index],
            format,
        ) {
            (None, ..) => Ok(Value::Null),
            (Some(bytes), Some(extended_type), Format::Binary) => {
                extended_type.decode_binary(bytes)
            }
            (Some(bytes), ..) => self.parameter_types[index].decode_value(bytes, format),
        };
        let formats = Format::expand_codes(codes, actual)?;
        let inputs = izip!(0.., values, formats.iter().copied());
        let mut parameters = inputs.map(decode).collect::<Result<Vec<_>>>()?;
        for &index in &self.numeric_parameters {
            if let Value::Text(text) = &parameters[index] {
                let number =
                    parse_numeric(text, self.description.has_division).map_err(SqlError::from)?;
                if self.text_parameters.binary_search(&index).is_ok()
                    && !ColumnType::Text
                        .coerce(number.clone())
                        .is_ok_and(|it| it == parameters[index])
                {
                    let hint = format!("write ${}::text where it is text", index + 1);
                    return Err(create_ambiguity_error(
                        index,
                        "would lose its spelling as a number",
                        hint,
                    ));
                }
                if matches!(number, Value::Real(real) if real.round() != real.round_ties_even())
                    && self.description.rounded_parameters.contains(&index)
                {
                    let hint = format!("write ${}::numeric::int", index + 1);
                    return Err(create_ambiguity_error(index, "could be rounded up or down", hint));
                }
                parameters[index] = number;
            }
        }
        let get_text =
            |index: usize| values[index].as_deref().filter(|_| formats[index] == Format::Text);
        for &index in &self.untyped_parameters {
            let digits = get_text(index).and_then(|text| text.strip_prefix(b"\\x"));
            if digits.is_some_and(|it| it.len() % 2 == 0 && it.iter().all(u8::is_ascii_hexdigit)) {
                let hint = format!("write ${}::bytea or ::text", index + 1);
                return Err(create_ambiguity_error(index, "could be bytes or text", hint));
            }
        }
        for &index in &self.description.time_parameters {
            if get_text(index).is_some_and(is_date_with_offset) {
                let problem = "could be a date or the time at which it starts in another zone";
                let hint = format!("write ${}::date, or pass a time of day", index + 1);
                return Err(create_ambiguity_error(index, problem, hint));
            }
        }
        for (index, value) in parameters.iter().enumerate() {
            let spelling = get_text(index).and_then(|bytes| str::from_utf8(bytes).ok());
            if let Some(ambiguity) = self.description.find_ambiguity(index, spelling, value) {
                return Err(convert_ambiguity(ambiguity));
            }
        }
        Ok(parameters)
    }
}

/// Returns the error for the parameter with `index`, of which `problem` is the predicate.
fn create_ambiguity_error(index: usize, problem: &str, hint: String) -> WireError {
    convert_ambiguity(ParameterAmbiguity::new(index, problem, hint))
}

fn convert_ambiguity(ParameterAmbiguity { message, hint }: ParameterAmbiguity) -> WireError {
    WireError::new(sqlstate::INDETERMINATE_DATATYPE, message).with_hint(hint)
}

/// Returns the statement of `command`, if it only reads rows.
pub(super) fn get_plain_query(command: &Command) -> Option<&Statement> {
    let statement = command.get_statement()?;
    let is_plain = !has_side_effects(statement) && !statement.locks_rows();
    (*statement.kind() == StatementKind::Query && is_plain).then_some(statement)
}

fn find_declared_type(oid: u32) -> Result<Option<WireType>> {
    match WireType::find_by_oid(oid) {
        None if ExtendedWireType::find_by_oid(oid).is_some() => {
            Ok(Some(WireType::from_column_type(ColumnType::Text)))
        }
        None if !UNSPECIFIED_OIDS.contains(&oid) => {
            Err(SqlError::Unsupported(format!("a parameter whose type has the OID {oid}")).into())
        }
        wire_type => Ok(wire_type),
    }
}

/// Returns the name of the type `oid`, if the engine cannot tell that type from the value of a parameter.
fn find_parameter_cast(oid: u32) -> Option<String> {
    match WireType::find_by_oid(oid) {
        Some(WireType { name, column_type, .. }) => {
            let is_implied =
                column_type != ColumnType::Json && ![DATE_OID, LOCAL_TIME_OID].contains(&oid);
            (!is_implied).then(|| name.into())
        }
        None => Some(ExtendedWireType::find_by_oid(oid)?.format_name()),
    }
}

fn require_capacity(subject: &str, count: usize, limit: usize) -> Result<()> {
    if count < limit {
        return Ok(());
    }
    Err(SqlError::Limit(format!("the connection already has {limit} {subject}")).into())
}

fn create_unknown_portal_error(name: &str) -> WireError {
    WireError::new(sqlstate::INVALID_CURSOR_NAME, format!("portal {name:?} does not exist"))
}

impl Session<'_> {
    pub(super) fn prepare_statement(&mut self, parse: Parse) -> Result<()> {
        let (name, executor) = (parse.name.unwrap_or_default(), &mut self.executor);
        if name.is_empty() {
            executor.statements.remove(&name);
        } else if executor.statements.contains_key(&name) {
            let message = format!("prepared statement {name:?} already exists");
            return Err(WireError::new(sqlstate::DUPLICATE_PREPARED_STATEMENT, message));
        }
        require_capacity("prepared statements", executor.statements.len(), MAX_STATEMENT_COUNT)?;
        let mut extended_types =
            parse.type_oids.iter().map(|oid| ExtendedWireType::find_by_oid(*oid)).collect_vec();
        let casts = parse.type_oids.iter().copied().map(find_parameter_cast).collect_vec();
        let mut commands = parse_typed_commands(&parse.query, &casts)?;
        let command = commands.pop();
        if !commands.is_empty() {
            return Err(SqlError::Syntax("a prepared statement has one command".into()).into());
        }
        let mut types =
            parse.type_oids.into_iter().map(find_declared_type).collect::<Result<Vec<_>>>()?;
        let statement = match &command {
            Some(Command::Cursor(CursorCommand::Declare { query, .. })) => Some(query),
            command => command.as_ref().and_then(Command::get_statement),
        };
        let mut declared_types: Vec<_> =
            types.iter().map(|known| Some(known.as_ref()?.column_type)).collect();
        let mut description = match statement {
            Some(statement) => executor.connection.describe(statement, &declared_types)?,
            None => Description::default(),
        };
        let is_numeric = |known: &Option<WireType>| known.is_some_and(|it| it.oid == NUMERIC_OID);
        let mut numeric_parameters = types.iter().positions(is_numeric).collect_vec();
        let mut text_parameters = Vec::new();
        if let Some(statement) = statement.filter(|_| !numeric_parameters.is_empty()) {
            numeric_parameters.iter().for_each(|&index| declared_types[index] = None);
            let implied = executor.connection.describe(statement, &declared_types)?;
            // An element is text only for lack of another type.
            numeric_parameters.retain(|index| {
                implied.parameter_types.get(*index) != Some(&Some(ColumnType::Text))
                    || implied.element_parameters.contains(index)
            });
            text_parameters = implied.text_parameters;
        }
        let mut columns = std::mem::take(&mut description.columns);
        let Description {
            parameter_types: inferred_types,
            date_parameters,
            local_time_parameters,
            extended_parameters,
            ..
        } = &description;
        types.resize(types.len().max(inferred_types.len()), None);
        extended_types.resize(types.len(), None);
        for (index, extended_type) in
            extended_parameters.iter().copied().filter(|(index, _)| types[*index].is_none())
        {
            let written = statement.and_then(|it| ExtendedWireType::find_cast(it.text(), index));
            extended_types[index] = written.or(Some(ExtendedWireType::from_type(extended_type)));
        }
        if let Some(Command::Cursor(command)) = &command {
            let cursor = if let CursorCommand::Fetch { name, .. } = command {
                self.cursors.get(name)
            } else {
                None
            };
            columns = cursor.map(|cursor| cursor.shape.columns.clone()).unwrap_or_default();
        }
        for (indexes, oid) in [(local_time_parameters, LOCAL_TIME_OID), (date_parameters, DATE_OID)]
        {
            indexes.iter().for_each(|&index| types[index] = WireType::find_by_oid(oid));
        }
        for (wire_type, inferred) in types.iter_mut().zip(inferred_types) {
            *wire_type = wire_type.or(inferred.map(WireType::from_column_type));
        }
        let untyped_parameters = types.iter().positions(Option::is_none).collect();
        let text_type = WireType::from_column_type(ColumnType::Text);
        let parameter_types = types.into_iter().map(|known| known.unwrap_or(text_type)).collect();
        let prepared = PreparedStatement {
            command,
            parameter_types,
            extended_types,
            untyped_parameters,
            numeric_parameters,
            text_parameters,
            description,
            described_columns: Arc::new(Mutex::new(columns.clone())),
            columns,
        };
        executor.statements.insert(name, Arc::new(prepared));
        self.transport.send(&ParseComplete::new())
    }

    pub(super) fn bind_portal(&mut self, bind: Bind) -> Result<()> {
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() && self.portals.contains_key(&name) {
            let message = format!("portal {name:?} already exists");
            return Err(WireError::new(sqlstate::DUPLICATE_CURSOR, message));
        }
        self.portals.remove(&name);
        require_capacity("portals", self.portals.len(), MAX_PORTAL_COUNT)?;
        let statement = self.executor.find_statement(&bind.statement_name.unwrap_or_default())?;
        let parameters =
            statement.decode_parameters(&bind.parameters, &bind.parameter_format_codes)?;
        let columns = statement.described_columns.lock().clone();
        let formats = Format::expand_codes(&bind.result_column_format_codes, columns.len())?;
        let shape = ResultShape { formats, ..statement.create_shape(columns) };
        self.portals.insert(
            name,
            Portal { statement, shape, state: PortalState::Bound(parameters), reader: None },
        );
        self.transport.send(&BindComplete::new())
    }

    /// Must precede a change of the transaction's rows. A query returns the rows from when it was bound.
    pub(super) fn keep_portal_snapshots(&mut self) -> Result<()> {
        let connection = &mut self.executor.connection;
        for portal in self.portals.values_mut().filter(|portal| portal.reader.is_none()) {
            if matches!(portal.state, PortalState::Bound(_))
                && portal.statement.command.as_ref().and_then(get_plain_query).is_some()
                && connection.get_transaction_status() == TransactionStatus::Open
            {
                portal.reader = Some(connection.fork_reader()?.into());
            }
        }
        Ok(())
    }

    pub(super) fn describe_target(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.as_deref().unwrap_or_default();
        self.wait_for_request()?;
        let shape = if describe.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let statement = self.executor.find_statement(name)?;
            let types = statement.parameter_types.iter().zip(&statement.extended_types);
            let oids = types
                .map(|(plain, extended)| extended.map_or(plain.oid, ExtendedWireType::get_oid))
                .collect();
            self.transport.send(&ParameterDescription::new(oids))?;
            &statement.create_shape(statement.columns.clone())
        } else if let (false, Ok(cursor)) =
            (self.portals.contains_key(name), self.find_cursor(name))
        {
            &cursor.shape.clone()
        } else {
            let portal =
                self.portals.get_mut(name).ok_or_else(|| create_unknown_portal_error(name))?;
            if matches!(portal.state, PortalState::Bound(_))
                && !portal.shape.columns.is_empty()
                && matches!(self.transport.peek()?, Request::Execute(next) if next.name == describe.name)
            {
                portal.shape.should_describe = true;
                portal.shape.columns.clone_from(&portal.statement.columns);
                return Ok(());
            }
            &portal.shape
        };
        if shape.columns.is_empty() {
            return self.transport.send(&NoData::new());
        }
        self.transport.send(&shape.create_description())
    }

    pub(super) fn close_target(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        if close.target_type == TARGET_TYPE_BYTE_STATEMENT {
            self.executor.statements.remove(&name);
        } else {
            self.portals.remove(&name);
        }
        self.transport.send(&CloseComplete::new())
    }

    /// Begins the implicit transaction that `command` needs unless it is alone in its request. Returns
    /// whether that has taken the clone's lock.
    fn begin_pipeline(&mut self, command: &Command) -> Result<bool> {
        self.end_snapshot_before(command)?;
        if self.executor.connection.get_transaction_status() != TransactionStatus::Idle {
            return Ok(false);
        }
        // After `Flush`, a client may wait for the result before it sends anything else.
        let has_dependents = match self.transport.peek_past_closes()? {
            Request::Sync(_) if !self.has_remote_write => return Ok(false),
            Request::Sync(_) | Request::Flush(_) => false,
            _ => true,
        };
        // `Sync` usually follows soon, and some drivers cannot handle a failure of its commit.
        let is_dml = matches!(command.get_kind(), Some(StatementKind::Dml(_)));
        Ok(self.begin_implicit_transaction(command, is_dml, has_dependents)? && is_dml)
    }

    pub(super) fn execute_portal(&mut self, execute: Execute) -> Result<()> {
        let mut is_lock_provisional = false;
        let result = self.run_portal(execute, &mut is_lock_provisional);
        if is_lock_provisional {
            self.lock_deadline = Some(Instant::now() + PROVISIONAL_LOCK_TIMEOUT);
        }
        result
    }

    fn run_portal(&mut self, execute: Execute, is_lock_provisional: &mut bool) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let portal =
            self.portals.get_mut(&name).ok_or_else(|| create_unknown_portal_error(&name))?;
        let (statement, shape) = (Arc::clone(&portal.statement), portal.shape.clone());
        let Some(command) = &statement.command else {
            return self.answer_empty_query();
        };
        let row_limit = u64::try_from(execute.max_rows).ok().filter(|limit| *limit > 0);
        if !matches!(portal.state, PortalState::Bound(_)) || portal.reader.is_some() {
            self.executor.require_no_failure()?;
        }
        let mut result = match std::mem::replace(&mut portal.state, PortalState::Failed) {
            PortalState::Bound(parameters) if let Some(reader) = portal.reader.take() => {
                self.start_limited_command(command, parameters, shape, Some(*reader))?
            }
            PortalState::Bound(parameters) => {
                *is_lock_provisional = self.begin_pipeline(command)?;
                if row_limit.is_none()
                    || shape.columns.is_empty()
                    || matches!(command, Command::Cursor(_))
                {
                    let tag = self.run_command(command, &parameters, shape)?;
                    return self.finish_portal(&name, tag);
                }
                self.start_limited_command(command, parameters, shape, None)?
            }
            PortalState::Suspended(result) => result,
            PortalState::Finished => return self.finish_portal(&name, command.format_tag(0)),
            PortalState::Failed => {
                let message = format!("portal {name:?} has failed and cannot be run");
                return Err(WireError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
        };
        let row_count = self.copy_rows(&mut result, row_limit)?;
        if Some(row_count) != row_limit {
            let tag = command.format_tag(result.finish(row_count)?);
            return self.finish_portal(&name, tag);
        }
        if let Some(portal) = self.portals.get_mut(&name) {
            portal.state = PortalState::Suspended(result);
        }
        self.transport.send(&PortalSuspended::new())
    }

    /// Sends up to `row_limit` rows of `result`, and returns their number.
    pub(super) fn copy_rows(
        &mut self,
        result: &mut SuspendedResult,
        row_limit: Option<u64>,
    ) -> Result<u64> {
        if let Some(interrupt) = result.get_interrupt_handle() {
            let timeout = self.executor.settings.get_statement_timeout();
            self.registration.peer.begin_statement(interrupt, timeout)?;
        }
        result.copy_rows(self.transport, row_limit)
    }

    fn finish_portal(&mut self, name: &str, tag: String) -> Result<()> {
        if let Some(portal) = self.portals.get_mut(name) {
            portal.state = PortalState::Finished;
        }
        // psycopg drops the SQLSTATE of an error that follows the last `CommandComplete` of a pipeline.
        if self.is_transaction_implicit {
            self.registration.peer.end_statement();
            self.wait_for_request()?;
            if matches!(self.transport.peek()?, Request::Sync(_)) {
                self.end_implicit_transaction()?;
            }
        }
        self.transport.send(&CommandComplete::new(tag))
    }

    /// Starts a command whose rows the client takes in parts, or a query that has its own `reader`.
    pub(super) fn start_limited_command(
        &mut self,
        command: &Command,
        parameters: Vec<Value>,
        shape: ResultShape,
        reader: Option<Connection>,
    ) -> Result<SuspendedResult> {
        match get_plain_query(command) {
            Some(query) => {
                let mut reader =
                    reader.map_or_else(|| self.executor.connection.fork_reader(), Ok)?;
                register_catalog(&mut reader, &self.identity);
                SuspendedResult::start_query(reader, query.clone(), parameters, shape)
            }
            _ => self.run_into_spool(command, &parameters, shape),
        }
    }
}
