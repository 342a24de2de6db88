//! `cluster`: the files of a new cluster, and a cluster of processes on this host.

use std::path::PathBuf;

use anabranch_server::cluster::{
    ClusterReport, InitOptions, RecoveryReport, UpOptions, get_cluster_status, initialize_cluster,
    recover_cluster, start_cluster, stop_cluster,
};

use crate::context::Context;
use crate::error::Result;
use crate::output::{Output, RED, YELLOW};

const EXAMPLES: &str = "\
Examples:
  anabranch cluster up --data cluster
  export ANABRANCH_TOKEN=$(cat cluster/admin.token)
  anabranch cluster down --data cluster
  anabranch cluster init --data cluster --addresses db1:7400,db2:7400,db3:7400
  anabranch cluster recover --config cluster/node1/config.toml --accept-data-loss";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Location {
    /// The directory of the cluster's configuration and data
    #[arg(long = "data", value_name = "DIRECTORY")]
    directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write each node's configuration and certificate, and the first admin token
    Init {
        #[command(flatten)]
        location: Location,
        /// The nodes. For an existing cluster, further addresses get files for `remote add-node`
        #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
        addresses: Vec<String>,
        /// Use TLS even if all addresses are on loopback
        #[arg(long)]
        tls: bool,
    },
    /// Start a cluster on this host, or restart its nodes that are down, and wait until it serves
    Up {
        #[command(flatten)]
        location: Location,
        /// The number of nodes of a new cluster [default: 3]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
        nodes: Option<u8>,
        /// The first node's port, which the others follow [default: free ports]
        #[arg(long, value_name = "N")]
        base_port: Option<u16>,
    },
    /// Show each node's process and role
    Status(Location),
    /// Stop the nodes and keep their data
    Down(Location),
    /// Resume without the nodes that will not return, and lose the writes that only they hold
    Recover {
        /// The configuration of a surviving node, which must be running
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Confirm that acknowledged pushes may be lost
        #[arg(long, required = true)]
        accept_data_loss: bool,
        /// Where to reach the node [default: its configured address]
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<String>,
    },
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let (report, location, should_explain) = match arguments.action {
        Action::Init { location, addresses, tls } => {
            let options = InitOptions { addresses, is_tls_forced: tls, ..InitOptions::default() };
            (initialize_cluster(&location.directory, &options)?, location, true)
        }
        Action::Up { location, nodes, base_port } => {
            let options = UpOptions { node_count: nodes.map(usize::from), base_port };
            (start_cluster(&location.directory, &options)?, location, true)
        }
        Action::Status(location) => (get_cluster_status(&location.directory)?, location, false),
        Action::Down(location) => (stop_cluster(&location.directory)?, location, false),
        Action::Recover { config, address, .. } => {
            let report = recover_cluster(&config, address.as_deref())?;
            return print_recovery(&report, &mut context.output);
        }
    };
    print_report(&report, &mut context.output)?;
    if !should_explain {
        return Ok(());
    }
    let token_path = std::path::absolute(location.directory)?.join("admin.token");
    let mut hint = format!("run `export ANABRANCH_TOKEN=$(cat {})`", token_path.display());
    if let Some(ca_file) = &report.ca_file {
        hint += &format!(" and `export ANABRANCH_CA_FILE={}`", ca_file.display());
    }
    if report.nodes.iter().all(|node| node.pid.is_none()) {
        hint += "\nstart each node with `anabranch server --config FILE`";
    }
    context.output.print_hint(&hint)
}

fn print_recovery(report: &RecoveryReport, output: &mut Output) -> Result<()> {
    let RecoveryReport { leader_address, last_index, unreachable_addresses } = report;
    output.print_json(report)?;
    output.print_line(format!("Resumed from Raft entry {last_index} of {leader_address}"))?;
    if !unreachable_addresses.is_empty() {
        output.print_line(format!("Unreachable: {}", unreachable_addresses.join(", ")))?;
    }
    output.print_hint("clones that hold lost commits restore them with `anabranch push --recover`")
}

fn print_report(report: &ClusterReport, output: &mut Output) -> Result<()> {
    output.print_json(report)?;
    output.print_line(&report.url)?;
    let rows = report.nodes.iter().map(|node| {
        let pid = node.pid.map(|pid| pid.to_string()).unwrap_or_default();
        [node.address.clone(), node.role.to_string(), pid, node.config_file.display().to_string()]
    });
    output.print_table(["address", "role", "pid", "configuration"], rows)?;
    report.nodes.iter().try_for_each(|node| {
        print_node_problem(&node.address, &node.alarm, &node.recovery_reason, output)
    })
}

/// Prints the alarm of the node at `address`, or else the reason for which it is recovering.
pub fn print_node_problem(
    address: &str,
    alarm: &Option<String>,
    recovery_reason: &Option<String>,
    output: &mut Output,
) -> Result<()> {
    match (alarm, recovery_reason) {
        (Some(alarm), _) => output.print_spans(&[(RED, &format!("Alarm on {address}: {alarm}"))]),
        (_, Some(reason)) => {
            output.print_spans(&[(YELLOW, &format!("Node {address} is recovering: {reason}"))])
        }
        (None, None) => Ok(()),
    }
}
