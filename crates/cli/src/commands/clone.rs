//! `clone`: copies a database from a remote.

use std::path::PathBuf;

use anabranch_client::{CloneRequest, Repository, SchemaVersion};
use anabranch_protocol::RemoteUrl;

use super::status::{convert_status, print_upgrade_hint};
use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_count, parse_version};

const EXAMPLES: &str = "\
Examples:
  anabranch clone anabranch://db1:7400,db2:7400,db3:7400/tracker
  anabranch clone anabranch://db1:7400/tracker agent-7 --store /var/lib/anabranch/store
  anabranch clone anabranch://db1:7400/tracker sandbox --lazy --ephemeral

The token comes from ANABRANCH_TOKEN or the credentials file. To resume an interrupted clone,
repeat the command. To remove a clone, delete its directory.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// anabranch://HOST:PORT[,HOST:PORT...]/DATABASE
    url: String,
    /// The directory of the new clone [default: the database's name]
    #[arg(value_name = "DIRECTORY")]
    destination: Option<PathBuf>,
    /// Share this store with other clones on the host
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
    /// Clone an older version, as it was directly before its upgrade
    #[arg(long, value_name = "N", value_parser = parse_version)]
    schema_version: Option<SchemaVersion>,
    /// The name that `remote clones` shows [default: the directory's name]
    #[arg(long)]
    name: Option<String>,
    /// The remote branch [default: main]
    #[arg(short, long)]
    branch: Option<String>,
    /// Fetch rows when they are read, instead of downloading all of them
    #[arg(long)]
    lazy: bool,
    /// Leave no record on the remote, so that undelivered work does not block `retire-version`
    #[arg(long)]
    ephemeral: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let directory = match arguments.destination {
        Some(directory) => directory,
        None => arguments.url.parse::<RemoteUrl>()?.get_database()?.into(),
    };
    let request = CloneRequest {
        store_directory: arguments.store.as_deref(),
        schema_version: arguments.schema_version,
        name: arguments.name.as_deref(),
        branch: arguments.branch.as_deref(),
        is_lazy: arguments.lazy,
        is_ephemeral: arguments.ephemeral,
    };
    let options = context.create_options()?;
    let repository = Repository::clone_from(&arguments.url, &directory, request, options)?;
    context.record_repository(&repository);
    let status = repository.get_status()?;
    let mut json = convert_status(&repository, &status);
    json["bytes_received"] = repository.get_bytes_received().into();
    context.output.print_json(json)?;
    context.output.print_line(format_args!(
        "Cloned {} at schema version {} into {}",
        format_count(status.commit_count, "commit"),
        status.schema_version,
        directory.display()
    ))?;
    print_upgrade_hint(&status, &mut context.output)
}
