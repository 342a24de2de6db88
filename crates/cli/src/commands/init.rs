//! `init`: creates an empty database.

use std::path::PathBuf;

use anabranch_client::Repository;

use super::status::print_json_status;
use crate::context::Context;
use crate::error::Result;

const EXAMPLES: &str = "\
Examples:
  anabranch init tracker
  anabranch init tracker --store /var/lib/anabranch/store";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The directory of the new clone [default: the current directory]
    #[arg(value_name = "DIRECTORY")]
    destination: Option<PathBuf>,
    /// Share this store with other clones on the host
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let directory = arguments.destination.unwrap_or_else(|| context.get_directory().to_owned());
    let options = context.create_options()?;
    let repository = Repository::init(&directory, arguments.store.as_deref(), options)?;
    print_json_status(&repository, &mut context.output)?;
    context.output.print_line(format_args!(
        "Created an empty database in {}",
        repository.get_directory().display()
    ))
}
