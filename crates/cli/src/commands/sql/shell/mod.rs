//! The interactive shell.
//!
//! Unlike a script, the shell runs each statement as its own transaction until `BEGIN`. A dot
//! command that is not the shell's own runs the subcommand of that name.

mod editor;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anabranch_client::{Connection, Repository, TransactionStatus, has_side_effects};
use anabranch_sql::{StatementKind, parse_statements};
use clap::{Parser, ValueEnum};
use signal_hook::consts::SIGINT;
use signal_hook::iterator::Signals;

use self::editor::{LineEditor, split_input};
use super::results::{ResultFormat, ResultPrinter};
use super::{Arguments, describe_changes, read_script};
use crate::commands::Command;
use crate::commands::schema;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::output::describe_lost_result;

const HELP: &str = "\
End a statement with a semicolon. Tab completes names, and Ctrl-C cancels.
  .tables              List the tables and views
  .schema [NAME]       Show the definition of one table or view, or of all
  .mode table|csv|json Choose how results are printed
  .timer on|off        Show the duration of each statement
  .read FILE           Run the statements in a file
  .commit MESSAGE      Commit the working set
  .status, .log, ...   Run that anabranch command, such as `.diff --stat` or `.sync`
  .quit                Leave, as does Ctrl-D";

#[derive(Parser)]
#[command(name = "", no_binary_name = true, color = clap::ColorChoice::Never)]
struct DotCommand {
    #[command(subcommand)]
    command: Command,
}

struct Shell<'a> {
    repository: Repository,
    connection: Connection,
    arguments: Arguments,
    context: &'a mut Context,
    shows_duration: bool,
    /// While this is set, Ctrl-C ends the process, as it would end the subcommand by itself.
    is_running_subcommand: Arc<AtomicBool>,
}

pub fn run_shell(
    repository: Repository,
    arguments: Arguments,
    context: &mut Context,
) -> Result<()> {
    let connection = arguments.connect(&repository)?;
    let (interrupt_handle, mut signals) =
        (connection.get_interrupt_handle(), Signals::new([SIGINT])?);
    // Ctrl-C cancels all that remains of the input, also between two statements.
    std::thread::spawn(move || {
        signals.forever().for_each(|_| interrupt_handle.interrupt_until_resumed())
    });
    let is_running_subcommand = Arc::default();
    signal_hook::flag::register_conditional_default(SIGINT, Arc::clone(&is_running_subcommand))?;
    let mut editor = LineEditor::open()?;
    let mut shell = Shell {
        repository,
        connection,
        arguments,
        context,
        shows_duration: false,
        is_running_subcommand,
    };
    shell.context.output.print_hint("enter .help for instructions")?;
    let mut schema = shell.repository.read_snapshot(shell.arguments.as_of.as_deref())?.1.schema;
    let mut pending_parts = VecDeque::new();
    loop {
        if shell.arguments.as_of.is_none() {
            schema = shell.repository.read_snapshot(None)?.1.schema;
        }
        let Some(input) = pending_parts.pop_front() else {
            editor.set_schema(&schema);
            let Some(input) = editor.read_input(&shell.format_prompt()?)? else { break };
            shell.connection.get_interrupt_handle().resume();
            pending_parts.extend(split_input(&input).into_iter().map(str::to_owned));
            continue;
        };
        let result = match input.trim().strip_prefix('.') {
            Some("quit" | "exit" | "q") => break,
            Some(line) => shell.run_dot_command(line, &schema),
            None => shell.run_statements(&input),
        };
        shell.context.output.flush()?;
        if let Err(error) = &result {
            shell.context.output.print_error(error);
            // A pasted `.commit` must not commit the part of a script that precedes a failure.
            pending_parts.clear();
        }
        shell.context.confirm_outcomes(result.is_ok());
    }
    if shell.connection.get_transaction_status() != TransactionStatus::Idle {
        shell.context.output.print_line("Rolled back the open transaction")?;
    }
    Ok(())
}

impl Shell<'_> {
    fn format_prompt(&self) -> Result<String> {
        let name = match &self.arguments.as_of {
            Some(revision) => revision.clone(),
            None => self.repository.get_status_without_root()?.branch,
        };
        let marker = match self.connection.get_transaction_status() {
            TransactionStatus::Idle => "",
            TransactionStatus::Open => "*",
            TransactionStatus::Failed => "!",
        };
        Ok(format!("{}{marker}> ", crate::output::escape_text(&name)))
    }

    fn run_statements(&mut self, script: &str) -> Result<()> {
        let result = self.run_each_statement(script);
        // No error may leave a transaction in which `COMMIT` applies only some of the statements.
        result.inspect_err(|_| self.connection.fail_transaction())
    }

    fn run_each_statement(&mut self, script: &str) -> Result<()> {
        let (output, format) = (&mut self.context.output, self.arguments.format);
        for statement in parse_statements(script)? {
            let start_time = Instant::now();
            let mut is_applied = false;
            let mut execute = |printer: &mut ResultPrinter| {
                let outcome = self.connection.execute(&statement, &[], printer)?;
                is_applied = has_side_effects(&statement)
                    && self.connection.get_transaction_status() == TransactionStatus::Idle;
                Ok(outcome)
            };
            let outcome =
                ResultPrinter::print_results(output, format, statement.text(), false, &mut execute)
                    .map_err(
                        |error| if is_applied { describe_lost_result(&error) } else { error },
                    )?;
            if matches!(statement.kind(), StatementKind::Dml(_)) {
                output.print_line(describe_changes(outcome.changed_row_count))?;
            }
            if self.shows_duration {
                output.print_line(format_args!("Took {:.3?}", start_time.elapsed()))?;
            }
            output.flush()?;
        }
        Ok(())
    }

    fn run_dot_command(&mut self, line: &str, schema: &anabranch_table::Schema) -> Result<()> {
        let output = &mut self.context.output;
        let (name, argument) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        match (name, argument.trim()) {
            ("help", "") => HELP.lines().try_for_each(|line| output.print_line(line))?,
            ("tables", "") => {
                schema::list_names(schema).iter().try_for_each(|name| output.print_line(name))?
            }
            ("schema", name) => schema::print_definitions(schema, name, output)?,
            ("mode", format) => {
                self.arguments.format = ResultFormat::from_str(format, true)
                    .map_err(|_| CommandError::create_usage(".mode takes table, csv or json"))?;
            }
            ("timer", setting @ ("on" | "off")) => self.shows_duration = setting == "on",
            ("read", path) => {
                let script = read_script(Some(Path::new(path)));
                let script = script.inspect_err(|_| self.connection.fail_transaction())?;
                self.run_statements(&script)?
            }
            ("commit", message) if !message.is_empty() && !message.starts_with('-') => {
                let unquoted = shlex::split(message).filter(|words| words.len() == 1);
                self.run_subcommand([
                    "commit",
                    "-m",
                    unquoted.as_ref().map_or(message, |words| &words[0]),
                ])?;
            }
            _ => {
                let words = shlex::split(line)
                    .ok_or_else(|| CommandError::create_usage("a quote is not closed"))?;
                self.run_subcommand(words.iter().map(String::as_str))?;
            }
        }
        Ok(())
    }

    fn run_subcommand<'w>(&mut self, words: impl IntoIterator<Item = &'w str>) -> Result<()> {
        let command = match DotCommand::try_parse_from(words) {
            Ok(DotCommand { command }) => command,
            Err(error) if error.use_stderr() => {
                return Err(crate::arguments::create_usage_error(&error).with_hint("enter .help"));
            }
            Err(help) => {
                return help
                    .to_string()
                    .lines()
                    .try_for_each(|line| self.context.output.print_line(line));
            }
        };
        // An open transaction can hold the clone's lock, for which the command would wait.
        if self.connection.get_transaction_status() != TransactionStatus::Idle {
            return Err(CommandError::create_usage("a transaction is open")
                .with_hint("enter COMMIT; or ROLLBACK;"));
        }
        let can_move_clone = matches!(
            command,
            Command::Migrate(_) | Command::Switch(_) | Command::Import(_) | Command::Sync(_)
        );
        let is_switch = matches!(command, Command::Switch(_));
        self.is_running_subcommand.store(true, Ordering::SeqCst);
        let result = command.run(self.context);
        self.is_running_subcommand.store(false, Ordering::SeqCst);
        // A command can fail after it has migrated.
        if can_move_clone && self.arguments.as_of.is_none() {
            let status = self.repository.get_status_without_root()?;
            if is_switch && result.is_ok() {
                self.connection.set_branch(&status.branch)?;
            }
            let adoption = self.connection.set_schema_version(status.schema_version);
            return result.and(adoption.map_err(Into::into));
        }
        result
    }
}
