//! `sql`: runs a script as one transaction, or starts the shell.

mod results;
mod shell;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anabranch_client::{
    CommitId, Connection, Error as ClientError, Repository, SchemaVersion, ScriptOptions,
    SyncReport, Value,
};
use serde_json::json;

pub use self::results::print_result_tables;
use self::results::{ResultFormat, ResultPrinter};
use super::commit::describe_commit;
use super::merge::ConflictAction;
use super::sync::{print_outcomes, print_sync_report};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::quantity::{format_count, parse_version};

const EXAMPLES: &str = "\
Examples:
  anabranch sql
  anabranch sql 'SELECT * FROM issues' --format csv --as-of HEAD~3
  anabranch sql 'SELECT * FROM issues WHERE owner = $1 LIMIT $2' --param ada --param 10
  anabranch sql -f triage.sql --commit 'Triage the new issues' --sync
  anabranch sql \"UPDATE issues SET owner = 'me' WHERE id = 'a-1' AND owner IS NULL\" \\
      --commit 'Claim a-1' --push --expect-rows 1
  anabranch sql -f take_issue.sql --param ada --commit 'Take an issue' --on-remote --expect-rows 1";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The statements [default: stdin, or a shell on a terminal]
    #[arg(allow_hyphen_values = true, value_parser = parse_script)]
    sql: Option<String>,
    /// Read the statements from this file
    #[arg(short, long, conflicts_with = "sql")]
    file: Option<PathBuf>,
    /// The value of $1; repeat it for $2 and so on. It takes the type that the statement implies
    #[arg(long = "param", value_name = "VALUE", allow_hyphen_values = true)]
    parameters: Vec<String>,
    /// How to print results
    #[arg(long, default_value = "table")]
    format: ResultFormat,
    /// Commit the working set together with these changes
    #[arg(long, value_name = "MESSAGE", allow_hyphen_values = true)]
    commit: Option<String>,
    /// Make the commit a claim: the remote acknowledges it, or it is discarded with status 3
    #[arg(long, requires = "commit")]
    push: bool,
    /// Make the remote's leader run the script on its newest rows and commit it, as for a queue
    #[arg(long, requires = "commit", conflicts_with_all = ["push", "sync", "on_conflict"])]
    on_remote: bool,
    /// Sync after the commit. The commit stays if the sync fails
    #[arg(long, requires = "commit", conflicts_with_all = ["push", "as_of"])]
    sync: bool,
    /// What the sync does if rows conflict [default: stop]
    #[arg(long, value_name = "ACTION", requires = "sync", conflicts_with_all = ["push", "as_of"])]
    on_conflict: Option<ConflictAction>,
    /// Discard everything with status 3 unless the first write changes this many rows
    #[arg(long, value_name = "N")]
    expect_rows: Option<u64>,
    /// Read the rows of this commit or branch
    #[arg(long, value_name = "REVISION", conflicts_with = "commit")]
    as_of: Option<String>,
    /// Fail with status 4 unless the clone is at this version
    #[arg(long, value_name = "N", value_parser = parse_version)]
    schema_version: Option<SchemaVersion>,
}

/// A script may start with a `--` comment, but a misspelled option must not run as an empty one.
fn parse_script(text: &str) -> Result<String, &'static str> {
    match text.starts_with('-') && !text.contains('\n') && !text.starts_with("-- ") {
        true => Err("there is no such option"),
        false => Ok(text.to_owned()),
    }
}

impl Arguments {
    pub fn has_script(&self) -> bool {
        self.sql.is_some()
    }

    fn connect(&self, repository: &Repository) -> Result<Connection> {
        let mut connection = match &self.as_of {
            Some(revision) => repository.connect_sql_at(revision)?,
            None => repository.connect_sql()?,
        };
        if let Some(version) = self.schema_version {
            connection.set_schema_version(version)?;
        }
        Ok(connection)
    }
}

pub fn run(mut arguments: Arguments, context: &mut Context) -> Result<()> {
    let mut options = context.create_options()?;
    options.defers_push_marks |= arguments.sync;
    let repository = context.open_repository_with(options)?;
    let is_scripted = context.output.is_json()
        || arguments.commit.is_some()
        || arguments.expect_rows.is_some()
        || !arguments.parameters.is_empty();
    let script = match (arguments.sql.take(), arguments.file.as_deref()) {
        (Some(script), _) => script,
        (None, None) if !is_scripted && std::io::stdin().is_terminal() => {
            return shell::run_shell(repository, arguments, context);
        }
        (None, path) => read_script(path)?,
    };
    let mut connection = arguments.connect(&repository)?;
    if arguments.schema_version.is_none() {
        connection.defer_schema_version();
    }
    let parameters = Vec::from_iter(arguments.parameters.drain(..).map(Value::Text));
    let options = ScriptOptions {
        parameters: &parameters,
        infers_parameter_types: true,
        commit_message: arguments.commit.as_deref(),
        is_claim: arguments.push,
        is_on_remote: arguments.on_remote,
        expected_row_count: arguments.expect_rows,
    };
    let output = &mut context.output;
    let report = ResultPrinter::print_results(
        output,
        arguments.format,
        &script,
        arguments.commit.is_some() || arguments.expect_rows.is_some(),
        |printer| connection.execute_script(&script, options, printer),
    )?;
    drop(connection);
    let sync = || {
        let result =
            repository.sync_script(&report, arguments.on_conflict.unwrap_or_default().get_policy());
        result.map_err(|error| describe_sync_failure(error, report.commit))
    };
    let sync_report = arguments.sync.then(sync).transpose()?;
    let exchange_report = report.push.as_ref().or(sync_report.as_ref());
    if output.is_json() {
        let mut fields = exchange_report.map_or(json!({}), SyncReport::to_json);
        fields["changed_row_count"] = report.changed_row_count.into();
        fields["commit"] = report.commit.map(|id| id.to_string()).into();
        return output.print_remaining_fields(&fields);
    }
    if arguments.format != ResultFormat::Table {
        let print = |report| output.print_on_stderr(|output| print_outcomes(report, output));
        return exchange_report.map_or(Ok(()), print);
    }
    if report.changed_row_count > 0 {
        output.print_line(describe_changes(report.changed_row_count))?;
    }
    match report.commit {
        Some(id) if arguments.push => {
            output.print_line(format_args!("Committed and pushed {id:.12}"))
        }
        Some(id) if arguments.on_remote => {
            output.print_line(format_args!("The remote committed {id:.12}"))
        }
        id if arguments.commit.is_some() => output.print_line(describe_commit(id)),
        _ => Ok(()),
    }?;
    report.push.iter().try_for_each(|report| print_outcomes(report, output))?;
    sync_report.map_or(Ok(()), |report| print_sync_report(&report, output))
}

/// Names the `commit` that stays, so that the user does not run the script a second time.
fn describe_sync_failure(error: ClientError, commit: Option<CommitId>) -> CommandError {
    // A script without a commit can still have changed local tables.
    let effect = commit.map_or("the script was applied".into(), |id| format!("committed {id:.12}"));
    let cause = match &error {
        ClientError::AfterResolution { cause, .. } => cause,
        error => error,
    };
    if let ClientError::ClaimLost(_) | ClientError::ClaimStale(_) = cause {
        let message = format!("{effect} and synced, but an earlier claim has failed: {error}");
        return CommandError::new(error.get_code(), message)
            .with_hint("do not repeat the script; run `anabranch sync` for any further outcomes");
    }
    let error = CommandError::from(error);
    const RETRY_ADVICE: &str = "repeat the command";
    let hint = error.hint.as_deref().unwrap_or(RETRY_ADVICE);
    let hint = hint.replace(RETRY_ADVICE, "run `anabranch sync`");
    CommandError {
        message: format!("{effect}, but the sync failed: {}", error.message),
        hint: Some(format!("do not repeat the script; {hint}")),
        ..error
    }
}

fn describe_changes(row_count: u64) -> String {
    format!("Changed {}", format_count(row_count, "row"))
}

/// Reads the file at `path`, or stdin, without a byte order mark.
fn read_script(path: Option<&Path>) -> Result<String> {
    let (name, result) = match path.filter(|path| *path != Path::new("-")) {
        Some(path) => (path, std::fs::read_to_string(path)),
        None => (Path::new("stdin"), std::io::read_to_string(std::io::stdin())),
    };
    let mut script = result.map_err(|error| CommandError::from_file_error("read", name, &error))?;
    if script.starts_with('\u{feff}') {
        script.remove(0);
    }
    Ok(script)
}
