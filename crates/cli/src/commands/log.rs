//! `log`: lists commits.

use anabranch_client::CommitInfo;
use itertools::{Either, Itertools};
use serde_json::json;

use super::diff::{convert_difference, print_difference};
use crate::context::Context;
use crate::error::Result;
use crate::output::{CYAN, Output, PLAIN, YELLOW};
use crate::quantity::format_time;

const EXAMPLES: &str = "\
Examples:
  anabranch log --oneline -n 20
  anabranch log origin/main --author ada
  anabranch log -- issues a-17    # who changed this row, and when
  anabranch log --json | jq -r '.commits[].message'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The branch or commit whose history to list [default: HEAD]
    revision: Option<String>,
    /// List at most this many commits [default: all]
    #[arg(short = 'n', long, visible_alias = "limit", value_name = "N")]
    max_count: Option<usize>,
    /// List only the commits whose author contains this text
    #[arg(long, value_name = "TEXT")]
    author: Option<String>,
    /// List only the commits whose message contains this text
    #[arg(long, value_name = "TEXT")]
    grep: Option<String>,
    /// Print one line for each commit
    #[arg(long)]
    oneline: bool,
    /// List the writes to one row, also under the keys that it had before a migration
    #[arg(last = true, num_args = 2.., value_names = ["TABLE", "KEY"])]
    row: Vec<String>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let (author, text) = (arguments.author.unwrap_or_default(), arguments.grep.unwrap_or_default());
    let revision = arguments.revision.as_deref();
    let commits = match arguments.row.split_first() {
        None => Either::Left(repository.read_log(revision)?.map_ok(|commit| (commit, None))),
        Some((table, key)) => {
            let writes = repository.read_row_history(revision, table, key)?;
            Either::Right(writes.map_ok(|write| (write.commit, Some(write.difference))))
        }
    };
    let commits = commits
        .filter_ok(|(commit, _)| commit.author.contains(&author) && commit.message.contains(&text))
        .take(arguments.max_count.unwrap_or(usize::MAX));
    if output.is_json() {
        let objects = commits.map(|item| {
            let (commit, difference) = item?;
            let mut object = convert_commit(&commit);
            if let Some(difference) = difference {
                object["change"] = convert_difference(&difference);
            }
            Ok(object)
        });
        return output.print_json_list("commits", objects);
    }
    for (index, item) in commits.enumerate() {
        let (commit, difference) = item?;
        if arguments.oneline {
            let subject = commit.message.lines().next().unwrap_or_default();
            let id = format!("{:.12} ", commit.id);
            output.print_spans(&[(YELLOW, &id), (PLAIN, subject), (CYAN, get_label(&commit))])?;
            continue;
        }
        if index > 0 {
            output.print_line("")?;
        }
        print_commit(&commit, output)?;
        if let Some(difference) = difference {
            output.print_line("")?;
            print_difference(&difference, output)?;
        }
    }
    Ok(())
}

fn get_label(commit: &CommitInfo) -> &'static str {
    if commit.is_pushed { "" } else { " (unpushed)" }
}

pub fn print_commit(commit: &CommitInfo, output: &mut Output) -> Result<()> {
    output.print_spans(&[(YELLOW, &format!("commit {}", commit.id)), (CYAN, get_label(commit))])?;
    if commit.commit_id != commit.id {
        output.print_line(format_args!("Newest: {}", commit.commit_id))?;
    }
    output.print_line(format_args!("Author: {}", commit.author))?;
    output.print_line(format_args!("Date:   {}", format_time(commit.time)))?;
    output.print_line(format_args!("Schema: version {}", commit.schema_version))?;
    output.print_line("")?;
    commit.message.lines().try_for_each(|line| output.print_line(format_args!("    {line}")))
}

pub fn convert_commit(commit: &CommitInfo) -> serde_json::Value {
    json!({
        "id": commit.id.to_string(),
        "message": commit.message,
        "author": commit.author,
        "time": format_time(commit.time),
        "schema_version": commit.schema_version,
        "parents": commit.parents.iter().map(ToString::to_string).collect_vec(),
        "pushed": commit.is_pushed,
        "claim": commit.is_claim,
        "token_id": commit.token_id,
    })
}
