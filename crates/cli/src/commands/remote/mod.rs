//! `remote`: the clone's list of remotes, and the administration of a remote.

mod membership;
mod status;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::SchemaVersion;
use anabranch_protocol::{DEFAULT_BRANCH, DatabaseId, RemoteClient};
use itertools::Itertools;
use serde_json::json;

pub use self::status::print_database;
use crate::context::Context;
use crate::error::Result;
use crate::quantity::{format_count, parse_duration, parse_version};

const EXAMPLES: &str = "\
Examples:
  anabranch remote add origin anabranch://db1:7400,db2:7400,db3:7400/tracker
  anabranch remote status
  anabranch remote clones
  anabranch remote forget-clones --inactive-for 7d
  anabranch remote retire-version 1
  anabranch remote add-node db4:7400 --url anabranch://db1:7400";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    remote: RemoteSelection,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Args)]
pub struct RemoteSelection {
    /// The remote to ask. With a URL, no clone is needed [default: the clone's default remote]
    #[arg(long, visible_alias = "url", global = true, value_name = "NAME_OR_URL")]
    remote: Option<String>,
}

impl RemoteSelection {
    pub fn connect(&self, context: &Context) -> Result<Arc<RemoteClient>> {
        context.connect_remote(self.remote.as_deref())
    }
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the clone's remotes (the default)
    List,
    /// Add a remote. The first push, with an admin token, creates the database
    Add(NamedUrl),
    /// Change the addresses of a remote
    SetUrl(NamedUrl),
    /// Show the nodes, the schema versions and the staged upgrade
    Status,
    /// Show each clone's name, schema version, last contact and last refusal
    Clones,
    /// Remove inactive clones from `remote clones`, so that they no longer block `retire-version`
    ForgetClones {
        /// The time since a clone's last push or pull, such as 7d
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        inactive_for: Duration,
    },
    /// Refuse pushes, upgrades, retirements and changes of branches as unavailable
    Freeze,
    /// Accept pushes again
    Unfreeze,
    /// Stop accepting commits that were written at this version or an older one
    RetireVersion {
        /// The newest version to retire
        #[arg(value_name = "N", value_parser = parse_version)]
        version: SchemaVersion,
        /// The branch whose version to retire
        #[arg(long, default_value = DEFAULT_BRANCH)]
        branch: String,
        /// Retire it even if clones or branches may hold work at it
        #[arg(long)]
        force: bool,
    },
    /// Discard the staged or running upgrade
    CancelUpgrade {
        /// The branch whose upgrade to discard
        #[arg(long, default_value = DEFAULT_BRANCH)]
        branch: String,
    },
    /// Delete a branch of the remote
    DeleteBranch {
        /// The branch, which cannot be `main`
        branch: String,
    },
    /// Delete the database with all of its history
    DeleteDatabase {
        /// The database's ID from `remote status --json`, as a confirmation
        #[arg(long)]
        id: DatabaseId,
    },
    /// Add a running node to the cluster
    AddNode {
        /// The node's address
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// Add it as a replica, which serves pulls and clones but does not vote
        #[arg(long)]
        replica: bool,
    },
    /// Remove a node from the cluster
    RemoveNode {
        /// The node's address
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
}

#[derive(clap::Args)]
struct NamedUrl {
    /// The remote's name. The default remote is `origin`
    name: String,
    /// anabranch://HOST:PORT[,HOST:PORT...]/DATABASE
    #[arg(value_name = "URL")]
    database_url: String,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let connect = || arguments.remote.connect(context);
    let (object, message) = match arguments.action.unwrap_or(Action::List) {
        Action::List => return list_remotes(context),
        Action::Status => return status::print_status(&*connect()?, &mut context.output),
        Action::Clones => return status::print_clones(&*connect()?, &mut context.output),
        Action::Add(NamedUrl { name, database_url }) => {
            context.open_repository()?.add_remote(&name, &database_url)?;
            (json!({ "name": name, "url": database_url }), format!("Added the remote {name}"))
        }
        Action::SetUrl(NamedUrl { name, database_url }) => {
            context.open_repository()?.set_remote_url(&name, &database_url)?;
            (json!({ "name": name, "url": database_url }), format!("Changed the URL of {name}"))
        }
        Action::ForgetClones { inactive_for } => {
            let client = connect()?;
            let mut clones = client.list_clones()?;
            client.forget_clones(inactive_for)?;
            let remaining_ids: HashSet<_> = client.list_clones()?.iter().map(|it| it.id).collect();
            clones.retain(|clone| !remaining_ids.contains(&clone.id));
            let objects =
                clones.iter().map(|it| json!({ "id": it.id.to_string(), "name": it.name }));
            let object =
                json!({ "forgotten_clone_count": clones.len(), "clones": objects.collect_vec() });
            (object, format!("Forgot {}", format_count(clones.len(), "clone")))
        }
        Action::Freeze => {
            connect()?.set_frozen(true)?;
            (
                json!({ "frozen": true }),
                "The database refuses pushes until `remote unfreeze`".into(),
            )
        }
        Action::Unfreeze => {
            connect()?.set_frozen(false)?;
            (json!({ "frozen": false }), "The database accepts pushes".into())
        }
        Action::RetireVersion { version, branch, force } => {
            connect()?.retire_version(&branch, version, force)?;
            let message = format!("Retired the versions of {branch} up to {version}");
            (json!({ "branch": branch, "retired_version": version }), message)
        }
        Action::CancelUpgrade { branch } => {
            connect()?.cancel_upgrade(&branch)?;
            (json!({ "branch": branch }), format!("The branch {branch} has no pending upgrade now"))
        }
        Action::DeleteBranch { branch } => {
            connect()?.delete_branch(&branch)?;
            (json!({ "branch": branch }), format!("Deleted the remote's branch {branch}"))
        }
        Action::DeleteDatabase { id } => {
            let client = connect()?;
            status::check_database_id(&client, id)?;
            client.delete_database(id)?;
            (json!({ "id": id.to_string() }), "Deleted the database".into())
        }
        Action::AddNode { address, replica } => {
            let client = connect()?;
            client.add_node(&address, !replica)?;
            membership::wait_until_node_answers(&client, &address)?;
            (json!({ "address": address, "voter": !replica }), format!("Added the node {address}"))
        }
        Action::RemoveNode { address } => {
            let client = connect()?;
            let members = client.get_cluster_status()?.nodes.into_iter().map(|node| node.address);
            let members = members.collect_vec();
            // This also supersedes an `add-node` of that address which has yet to arrive.
            client.remove_node(&address)?;
            let message = match members.contains(&address) {
                true => format!("Removed the node {address}"),
                false => {
                    format!("{address} is not a member; the members are {}", members.join(", "))
                }
            };
            (json!({ "address": address }), message)
        }
    };
    context.output.print_json(object)?;
    context.output.print_line(message)
}

fn list_remotes(context: &mut Context) -> Result<()> {
    let remotes = context.open_repository()?.list_remotes()?;
    let objects = remotes.iter().map(|(name, url)| json!({ "name": name, "url": url }));
    context.output.print_json(json!({ "remotes": objects.collect_vec() }))?;
    remotes
        .iter()
        .try_for_each(|(name, url)| context.output.print_line(format_args!("{name} {url}")))
}
