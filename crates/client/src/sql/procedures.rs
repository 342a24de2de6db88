//! The version control functions that change the clone.
//!
//! SQLite never learns of them. A call is recognized only as a whole statement, `SELECT f(...)`, and
//! runs after SQLite has evaluated its arguments. So it runs exactly once, and no view, CHECK
//! constraint or migration can reach it.

use anabranch_base::ErrorCode;
use anabranch_sql::{
    ResultColumn, ResultSet, RowSink, SqlError, Statement, StatementKind, TokenReader,
    get_source_text, tokenize,
};
use anabranch_table::{ColumnType, SchemaVersion, Value};
use itertools::Itertools;
use serde_json::json;

use super::Connection;
use super::connection::is_write;
use super::json::convert_json;
use crate::commit::commit_workspace;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::storage::CloneStorage;
use crate::{
    CommitId, CommitMode, ConflictPolicy, Error, MigrationSource, PushOptions, ResetMode,
    ResolveReport, Result, Side, SyncReport, UpgradeMode, merging, revisions, sync, upgrade,
};

const NAME_PREFIX: &str = "anabranch_";
const SIDES: [(&str, Side); 2] = [("ours", Side::Ours), ("theirs", Side::Theirs)];

/// The procedures that succeed with a further effect if they are called again.
const UNREPEATABLE_NAMES: [&str; 4] = ["reset", "resolve", "resolve_sql", "revert"];

/// The procedures that commit changes of rows, after which every mode but [`CommitMode::Manual`] syncs.
const SYNCED_NAMES: [&str; 2] = ["merge", "revert"];

struct Procedure {
    /// The name without [`NAME_PREFIX`].
    name: &'static str,
    /// The name of each parameter. The last may end in `...` and then repeats.
    parameters: &'static [&'static str],
    result_type: ColumnType,
    action: Action,
}

#[derive(Clone, Copy)]
enum Action {
    /// Commits the working set with the transaction's changes, as a part of the transaction.
    Commit,
    /// Takes effect at once, and the transaction continues on the new state.
    Run(Body),
    /// Like `Run`, and moves the connection to the schema version that results.
    ChangeVersion(Body),
}

type Body = fn(&CloneStorage, &ConnectionCache, &Arguments) -> Result<Value>;

const PROCEDURES: [Procedure; 15] = {
    use Action::{ChangeVersion, Commit, Run};
    use ColumnType::{Json, Text};
    const fn define(
        name: &'static str,
        parameters: &'static [&'static str],
        result_type: ColumnType,
        action: Action,
    ) -> Procedure {
        Procedure { name, parameters, result_type, action }
    }
    [
        define("commit", &["message"], Text, Commit),
        define("sync", &["on_conflict", "remote"], Json, Run(sync_clone)),
        define("pull", &["on_conflict", "remote"], Json, Run(pull_commits)),
        define("push", &["upgrade", "remote"], Json, Run(push_commits)),
        define("fetch", &["remote"], Json, Run(fetch_commits)),
        define("migrate", &["version"], Json, ChangeVersion(migrate_clone)),
        define("merge", &["revision", "on_conflict"], Json, Run(merge_revision)),
        define("abort_merge", &[], ColumnType::Boolean, Run(abort_merge)),
        define("resolve", &["side", "table", "key..."], Json, Run(resolve_with_side)),
        define("resolve_sql", &["sql"], Json, Run(resolve_with_sql)),
        define("create_branch", &["name", "revision"], Text, Run(create_branch)),
        define("delete_branch", &["name", "mode"], Text, Run(delete_branch)),
        define("switch", &["name"], Text, ChangeVersion(switch_branch)),
        define("reset", &["revision", "mode"], Text, Run(reset_branch)),
        define("revert", &["revision"], Text, Run(revert_commit)),
    ]
};

fn find_procedure(name: &str) -> Option<&'static Procedure> {
    let (prefix, name) = name.split_at_checked(NAME_PREFIX.len())?;
    let procedure = PROCEDURES.iter().find(|procedure| procedure.name.eq_ignore_ascii_case(name));
    procedure.filter(|_| prefix.eq_ignore_ascii_case(NAME_PREFIX))
}

/// Returns whether `statement` is DML, DDL or a call of a function that changes the clone.
pub fn has_side_effects(statement: &Statement) -> bool {
    is_write(statement) || Call::find(statement).is_some()
}

/// A statement that calls a procedure.
pub(super) struct Call<'a> {
    procedure: &'static Procedure,
    statement: &'a Statement,
    argument_list: &'a str,
    column_name: String,
}

impl<'a> Call<'a> {
    /// Recognizes `SELECT name(arguments) [[AS] alias]`.
    pub fn find(statement: &'a Statement) -> Option<Self> {
        let text = statement.text();
        let mut windows = text.as_bytes().windows(NAME_PREFIX.len());
        if *statement.kind() != StatementKind::Query
            || !windows.any(|window| window.eq_ignore_ascii_case(NAME_PREFIX.as_bytes()))
        {
            return None;
        }
        let tokens = tokenize(text).ok()?;
        let mut reader = TokenReader::new(&tokens);
        reader.expect("SELECT").ok()?;
        let name = reader.expect_identifier().ok()?;
        let procedure = find_procedure(&name)?;
        let argument_list = get_source_text(text, reader.take_group().ok()?);
        reader.accept("AS");
        let column_name = reader.expect_identifier().unwrap_or(name);
        reader.peek().is_none().then_some(Self { procedure, statement, argument_list, column_name })
    }

    /// Returns the query whose one row is NULL, followed by the arguments.
    pub fn create_argument_query(&self) -> Result<Statement> {
        let separator = if self.argument_list.is_empty() { "" } else { "," };
        Ok(self
            .statement
            .parse_derived(&format!("VALUES (NULL{separator} {})", self.argument_list))?)
    }

    pub fn describe_result(&self) -> ResultColumn {
        ResultColumn {
            extended_type: None,
            name: self.column_name.clone(),
            column_type: Some(self.procedure.result_type),
        }
    }
}

/// Converts the error of a statement that SQLite ran.
pub(super) fn explain_error(error: SqlError) -> Error {
    match error {
        SqlError::UnknownFunction(name) if find_procedure(&name).is_some() => {
            let message = format!("{name} changes the clone, so it must be a statement of its own");
            Error::refuse_with_hint(ErrorCode::Sql, message, format!("run `SELECT {name}(...)`"))
        }
        SqlError::External { code, cause } => match cause.downcast() {
            Ok(error) => *error,
            Err(cause) => SqlError::External { code, cause }.into(),
        },
        error => error.into(),
    }
}

/// Keeps `error` from advising a retry of statements that include the `applied_calls`.
pub(super) fn describe_partial_effect(error: Error, applied_calls: &[&str]) -> Error {
    let advises_retry = matches!(error, Error::Serialization(_))
        || matches!(
            error.get_code(),
            ErrorCode::Unavailable
                | ErrorCode::DiskFull
                | ErrorCode::NotCached
                | ErrorCode::RootExpired
        );
    if applied_calls.is_empty() || !advises_retry {
        return error;
    }
    let names: Vec<_> = applied_calls.iter().map(|name| format!("{NAME_PREFIX}{name}")).collect();
    let message = format!("{} took effect, but what followed failed: {error}", names.join(" and "));
    Error::refuse_with_hint(
        ErrorCode::InDoubt,
        message,
        "repeat only the statements after that call",
    )
}

fn describe_failed_sync(procedure_name: &str, error: &Error) -> Error {
    Error::refuse_with_hint(
        ErrorCode::InDoubt,
        format!("{NAME_PREFIX}{procedure_name} took effect, but the sync failed: {error}"),
        "do not repeat the call; run `SELECT anabranch_sync()`",
    )
}

impl Connection {
    /// Runs `call` in the open transaction.
    pub(super) fn run_call(
        &mut self,
        call: &Call,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> Result<()> {
        self.require_writable()?;
        let was_used = self.transaction.as_ref().is_some_and(|transaction| transaction.is_used);
        let mut result = ResultSet::default();
        let argument_query = call.create_argument_query()?;
        // A connection may switch from any branch.
        let own_branch = self.branch_name.take_if(|_| call.procedure.name == "switch");
        let outcome = self.run_statement(&argument_query, parameters, &mut result);
        self.branch_name = own_branch.or(self.branch_name.take());
        outcome?;
        let arguments = Arguments::new(call.procedure, result.rows.iter().flatten().skip(1))?;
        let value = match (call.procedure.action, &mut self.transaction) {
            (Action::Commit, Some(transaction)) => {
                let message = arguments.require_text(0)?;
                let factory = CommitFactory::new(self.storage.get_options());
                let commit =
                    transaction.change_workspace(|it| commit_workspace(&factory, it, message))?;
                transaction.explicit_commit = commit.or(transaction.explicit_commit);
                convert_commit(commit)
            }
            (Action::Run(body) | Action::ChangeVersion(body), Some(transaction)) if !was_used => {
                let name = call.procedure.name;
                let expected_branch = match name {
                    "switch" => arguments.require_text(0)?.to_owned(),
                    _ => transaction.get_workspace().state.branch_name.clone(),
                };
                let is_exclusive = transaction.release_lock();
                let value = body(&self.storage, &self.connections, &arguments)?;
                transaction
                    .applied_calls
                    .extend(UNREPEATABLE_NAMES.contains(&name).then_some(name));
                // A rollback cannot undo the call, so the sync does not wait for the transaction's end.
                if SYNCED_NAMES.contains(&name) && self.commit_settings.mode != CommitMode::Manual {
                    sync::sync_transaction(&self.storage, &self.connections, &expected_branch)
                        .map_err(|error| describe_failed_sync(name, &error))?;
                }
                if matches!(call.procedure.action, Action::ChangeVersion(_)) {
                    let workspace = self.storage.load_workspace()?;
                    self.version = (workspace.get_version(), workspace.get_head().get_chain_hash());
                }
                self.branch_name = Some(expected_branch.clone());
                let fresh = self.begin(is_exclusive)?;
                // Another process may have switched while the clone was not locked.
                let branch_name = &fresh.get_workspace().state.branch_name;
                if *branch_name != expected_branch {
                    let message = format!("the clone switched to the branch {branch_name:?}");
                    return Err(Error::Serialization(message));
                }
                if let Some(transaction) = &mut self.transaction {
                    transaction.restart(fresh);
                }
                value
            }
            _ => {
                let message = format!(
                    "{NAME_PREFIX}{} cannot be rolled back, so it cannot follow a statement that \
                     read or wrote rows in the same transaction or script",
                    call.procedure.name
                );
                let hint = "end the transaction first, or call it in a separate command";
                return Err(Error::refuse_with_hint(ErrorCode::Usage, message, hint));
            }
        };
        sink.begin(&[call.describe_result()])?;
        Ok(sink.push_row(&[value])?)
    }
}

/// The arguments of one call, as text. An omitted one is NULL.
struct Arguments {
    procedure: &'static Procedure,
    texts: Vec<Option<String>>,
}

impl Arguments {
    fn new<'a>(
        procedure: &'static Procedure,
        values: impl Iterator<Item = &'a Value>,
    ) -> Result<Self> {
        let arguments = Self { procedure, texts: values.map(convert_to_text).collect() };
        let is_variadic = procedure.parameters.last().is_some_and(|name| name.ends_with("..."));
        if arguments.texts.len() > procedure.parameters.len() && !is_variadic {
            let count = arguments.texts.len();
            return Err(arguments.create_error(format!("does not take {count} argument(s)")));
        }
        Ok(arguments)
    }

    fn create_error(&self, problem: String) -> Error {
        let Procedure { name, parameters, .. } = self.procedure;
        SqlError::Invalid(format!("{NAME_PREFIX}{name}({}) {problem}", parameters.join(", ")))
            .into()
    }

    fn get_text(&self, index: usize) -> Option<&str> {
        self.texts.get(index)?.as_deref()
    }

    fn require_text(&self, index: usize) -> Result<&str> {
        let name = self.procedure.parameters[index];
        self.get_text(index).ok_or_else(|| self.create_error(format!("needs a value for {name}")))
    }

    /// Returns the element of `choices` that the argument names, or `None` if it is NULL.
    fn parse_choice<T: Copy>(&self, index: usize, choices: &[(&str, T)]) -> Result<Option<T>> {
        let Some(text) = self.get_text(index) else { return Ok(None) };
        let choice = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
        choice.map(|(_, choice)| Some(*choice)).ok_or_else(|| {
            let names = choices.iter().map(|(name, _)| format!("'{name}'")).join(" or ");
            let parameter = self.procedure.parameters[index];
            self.create_error(format!("takes {names} for {parameter}, not {text:?}"))
        })
    }

    fn parse_policy(&self, index: usize) -> Result<ConflictPolicy> {
        let [ours, theirs] = SIDES.map(|(name, side)| (name, ConflictPolicy::Choose(side)));
        let policy = self.parse_choice(index, &[("stop", ConflictPolicy::Stop), ours, theirs])?;
        Ok(policy.unwrap_or_default())
    }
}

/// Returns the output spelling of `value`, or `None` for NULL.
pub(super) fn convert_to_text(value: &Value) -> Option<String> {
    (!value.is_null()).then(|| value.to_string())
}

fn convert_commit(id: Option<CommitId>) -> Value {
    id.map(|id| id.to_string()).into()
}

/// Returns the object `report` without the fields that only the command line has.
fn omit_fields(mut report: serde_json::Value, field_names: &[&str]) -> Value {
    if let Some(fields) = report.as_object_mut() {
        fields.retain(|name, _| !field_names.contains(&name.as_str()));
    }
    convert_json(report)
}

fn convert_sync_report(report: SyncReport) -> Value {
    omit_fields(report.to_json(), &["upgraded_versions", "staged_version", "dirty"])
}

fn convert_resolve_report(report: ResolveReport) -> Value {
    convert_json(report.add_to_json(json!({
        "resolved_count": report.resolved_count,
        "remaining_count": report.remaining_count,
        "commit": report.commit.map(|id| id.to_string()),
    })))
}

fn sync_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    sync::sync_branch(storage, connections, arguments.get_text(1), arguments.parse_policy(0)?)
        .map(convert_sync_report)
}

fn pull_commits(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    sync::pull_branch(storage, connections, arguments.get_text(1), arguments.parse_policy(0)?)
        .map(convert_sync_report)
}

fn push_commits(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let modes = [("upgrade", UpgradeMode::Switch), ("stage", UpgradeMode::Stage)];
    let upgrade = arguments.parse_choice(0, &modes)?.unwrap_or_default();
    let options = PushOptions { remote: arguments.get_text(1), upgrade, ..PushOptions::default() };
    sync::push_branch(storage, connections, options).map(convert_sync_report)
}

fn fetch_commits(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    sync::fetch_entries(storage, connections, arguments.get_text(0)).map(convert_sync_report)
}

fn migrate_clone(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let parse_version = |text: &str| {
        let create_error = |_| arguments.create_error(format!("takes a number, not {text:?}"));
        text.parse().map(SchemaVersion).map_err(create_error)
    };
    let target = arguments.get_text(0).map(parse_version).transpose()?;
    let report = upgrade::migrate_clone(storage, connections, MigrationSource::Remote, target)?;
    Ok(omit_fields(report.to_json(), &["dropped_row_count", "dropped_rows"]))
}

fn merge_revision(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let report = merging::merge_revision(
        storage,
        connections,
        arguments.require_text(0)?,
        arguments.parse_policy(1)?,
    )?;
    Ok(convert_json(report.to_json()))
}

fn abort_merge(storage: &CloneStorage, _: &ConnectionCache, _: &Arguments) -> Result<Value> {
    merging::abort_merge(storage).map(Value::from)
}

fn resolve_with_side(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let side = arguments.parse_choice(0, &SIDES)?;
    let side = side.ok_or_else(|| arguments.create_error("needs a value for side".into()))?;
    // A NULL must not widen the selection to a whole table, or to all tables.
    let selection: Option<Vec<String>> = arguments.texts.iter().skip(1).cloned().collect();
    let selection = selection.ok_or_else(|| arguments.create_error("does not take NULL".into()))?;
    let keys = selection.get(1..).unwrap_or_default();
    merging::resolve_conflicts(storage, connections, side, arguments.get_text(1), keys)
        .map(convert_resolve_report)
}

fn resolve_with_sql(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    merging::resolve_with_sql(storage, connections, arguments.require_text(0)?)
        .map(convert_resolve_report)
}

fn create_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let name = arguments.require_text(0)?;
    revisions::create_branch(storage, connections, name, arguments.get_text(1), false)
        .map(|()| name.into())
}

fn delete_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let name = arguments.require_text(0)?;
    let is_forced = arguments.parse_choice(1, &[("force", ())])?.is_some();
    revisions::delete_branch(storage, connections, name, is_forced).map(|()| name.into())
}

fn switch_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let name = arguments.require_text(0)?;
    revisions::switch_branch(storage, connections, name).map(|()| name.into())
}

fn reset_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let revision = arguments.require_text(0)?;
    let mode = arguments.parse_choice(1, &[("hard", ResetMode::Hard)])?.unwrap_or_default();
    revisions::reset_branch(storage, connections, revision, mode).map(|()| revision.into())
}

fn revert_commit(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    arguments: &Arguments,
) -> Result<Value> {
    let report = revisions::revert_commits(storage, connections, &[arguments.require_text(0)?])?;
    Ok(convert_commit(report.commit))
}
