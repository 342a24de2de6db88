//! `migrate status`: the applied migrations and the progress of an unfinished one.

use itertools::Itertools;
use serde_json::json;

use crate::context::Context;
use crate::error::Result;

pub fn run(context: &mut Context) -> Result<()> {
    let (repository, output) = (context.open_repository()?, &mut context.output);
    let status = repository.get_migration_status()?;
    let migrations = status.applied.iter().map(|(file, chain_hash)| {
        json!({
            "version": file.version,
            "name": file.name,
            "schema_hash": chain_hash.to_string(),
            "published": file.version <= status.published_version,
            "sql": file.text,
        })
    });
    output.print_json(json!({
        "schema_version": status.applied.len(),
        "migrations": migrations.collect_vec(),
        "pending_version": status.pending_version,
        "running": status.is_running,
        "progress": status.progress,
    }))?;
    let rows = status.applied.iter().map(|(file, chain_hash)| {
        let state = if file.version <= status.published_version { "published" } else { "local" };
        [file.version.to_string(), file.name.clone(), format!("{chain_hash:.12}"), state.into()]
    });
    output.print_table(["version", "name", "schema hash", "state"], rows)?;
    if status.applied.len() > status.published_version.0 as usize
        && repository.get_status_without_root()?.remote_schema_version
            > Some(status.published_version)
    {
        output.print_hint("the states are those of the last pull; run `anabranch pull`")?;
    }
    let Some(version) = status.pending_version else { return Ok(()) };
    let state = if status.is_running { "is running" } else { "was interrupted" };
    let progress = status.progress.map_or(String::new(), |progress| {
        format!(": {}, {} of {}", progress.phase, progress.done, progress.total)
    });
    output.print_line(format_args!("The migration to version {version} {state}{progress}"))?;
    if status.is_running {
        return Ok(());
    }
    output.print_hint("repeat `anabranch migrate` to resume it, or run `anabranch migrate abort`")
}
