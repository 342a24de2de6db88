//! `status`: the state of the clone, without the network.

use anabranch_client::{ErrorCode, Repository, RootHash, Status};
use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::output::{BOLD, Output, PLAIN, RED, YELLOW};
use crate::quantity::format_count;

const EXAMPLES: &str = "\
Examples:
  anabranch status
  anabranch status --json | jq -r .root_hash";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {}

/// The hash of a lazy clone's own work needs the nodes that its edits replace.
const LAZY_ROOT_CODES: [ErrorCode; 2] = [ErrorCode::NotCached, ErrorCode::RootExpired];

pub fn run(_: Arguments, context: &mut Context) -> Result<()> {
    let repository = context.open_repository()?;
    let (status, output) = (repository.get_status_without_root()?, &mut context.output);
    print_status_object(&repository, output, &LAZY_ROOT_CODES)?;
    let version = format!(" at schema version {}", status.schema_version);
    output.print_spans(&[(PLAIN, "On branch "), (BOLD, &status.branch), (PLAIN, &version)])?;
    match (status.is_dirty, status.changed_tables.join(", ")) {
        (false, _) => output.print_line("No uncommitted changes")?,
        (true, tables) if tables.is_empty() => output.print_line("Uncommitted changes")?,
        (true, tables) => {
            output.print_spans(&[(PLAIN, "Uncommitted changes in "), (YELLOW, &tables)])?
        }
    }
    if status.unpushed_commit_count > 0 {
        output.print_line(format_count(status.unpushed_commit_count, "unpushed commit"))?;
    }
    if status.has_request_in_doubt {
        output.print_line(
            "A script for the remote is in doubt; `anabranch sync` prints its outcome",
        )?;
    }
    if let Some(id) = status.claim_in_doubt {
        output.print_line(format_args!("The claim {id:.12} is in doubt"))?;
        output.print_hint("run `anabranch sync` to settle it")?;
    }
    if status.conflict_count > 0 {
        let conflicts = format_count(status.conflict_count, "conflict");
        output.print_spans(&[(PLAIN, "A merge stopped with "), (RED, &conflicts)])?;
        output.print_hint("run `anabranch conflicts`, then `anabranch resolve`")?;
    }
    if let Some(version) = status.migrating_to {
        output.print_line(format_args!("The migration to version {version} has not finished"))?;
        output.print_hint("run `anabranch migrate status`")?;
    }
    print_upgrade_hint(&status, output)
}

/// Says so if the clone and the remote were at different versions at their last contact.
pub fn print_upgrade_hint<H>(status: &Status<H>, output: &mut Output) -> Result<()> {
    let local = status.schema_version;
    match status.remote_schema_version {
        Some(remote) if remote > local => {
            output.print_line(format_args!(
                "The remote is at schema version {remote}; this clone sees no commit after the \
                 upgrade from version {local}"
            ))?;
            output.print_hint("run `anabranch migrate`, then `anabranch sync`")
        }
        Some(remote) if remote < local => {
            output
                .print_line(format_args!("The remote was last seen at schema version {remote}"))?;
            output.print_hint(
                "run `anabranch sync`, or `anabranch push --upgrade` to publish the migration",
            )
        }
        _ => Ok(()),
    }
}

/// Prints the JSON form of the status, which alone has the root hash, if that form is selected.
pub fn print_json_status(repository: &Repository, output: &mut Output) -> Result<()> {
    // The command has taken effect, also on a branch whose rows no repair can restore.
    print_status_object(repository, output, &[&LAZY_ROOT_CODES[..], &[ErrorCode::Missing]].concat())
}

/// Omits the root hash if its computation fails with one of `tolerated_codes`.
fn print_status_object(
    repository: &Repository,
    output: &mut Output,
    tolerated_codes: &[ErrorCode],
) -> Result<()> {
    if !output.is_json() {
        return Ok(());
    }
    let json = match repository.get_status() {
        Err(error) if tolerated_codes.contains(&error.get_code()) => {
            convert_fields(repository, &repository.get_status_without_root()?, None)
        }
        status => convert_status(repository, &status?),
    };
    output.print_json(json)
}

pub fn convert_status(repository: &Repository, status: &Status) -> serde_json::Value {
    convert_fields(repository, status, Some(status.root_hash))
}

fn convert_fields<H>(
    repository: &Repository,
    status: &Status<H>,
    root_hash: Option<RootHash>,
) -> serde_json::Value {
    json!({
        "name": status.name,
        "directory": repository.get_directory().to_string_lossy(),
        "store_directory": status.store_directory.as_ref().map(|path| path.to_string_lossy()),
        "lazy": status.is_lazy,
        "ephemeral": status.is_ephemeral,
        "branch": status.branch,
        "schema_version": status.schema_version,
        "schema_hash": status.schema_hash.to_string(),
        "root_hash": root_hash.map(|hash| hash.to_string()),
        "dirty": status.is_dirty,
        "changed_tables": status.changed_tables,
        "commit_count": status.commit_count,
        "unpushed_commit_count": status.unpushed_commit_count,
        "conflict_count": status.conflict_count,
        "remote_schema_version": status.remote_schema_version,
        "request_in_doubt": status.has_request_in_doubt,
        "claim_in_doubt": status.claim_in_doubt.map(|id| id.to_string()),
        "migrating_to": status.migrating_to,
    })
}
