//! `fleet` generates a tracker database, drives a fleet of clones through a schema rollout, injects
//! faults, and checks what every client was told. See `docs/internals/testing.md`.

mod branches;
mod check;
mod cluster;
mod conflicts;
mod dataset;
mod demo;
mod disk_peaks;
mod driver;
mod faults;
mod files;
mod node_logs;
mod operations;
mod ports;
mod postgres_peer;
mod process;
mod procfs;
mod product;
mod queue;
mod random;
mod record;
mod rekey;
mod report;
mod roofline;
mod run;
mod sandboxes;
mod simulation;
mod soak;
mod throughput;
mod time;
mod watch;
mod workload;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::dataset::schema::Table;
use crate::driver::agent::AgentGroup;
use crate::product::{Product, find_binary};
use crate::report::Report;
use crate::time::SECOND;
use crate::workload::Workload;
use crate::workload::edit::EditBuilder;

/// Load driver, fault injector and history checker for Anabranch
///
/// Without a command: loads a database, runs the workload and the rollout on this machine, checks
/// every answer and prints the measurements. Exits with 1 if a check fails.
#[derive(Parser)]
#[command(name = "fleet", args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    run: run::RunOptions,
    /// The `anabranch` binary [default: the one beside this executable]
    #[arg(long, global = true, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long = "json", global = true)]
    prints_json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Roll three schema versions through 60 clones with failures, and check each promise
    Demo(driver::DirectoryOptions),
    /// Check each promise under seeded fault schedules
    Faults(faults::FaultOptions),
    /// Check merge rules, conflicts, branches, bulk pushes and tokens on a running remote
    Features(faults::features::FeatureOptions),
    /// Measure the gap in acknowledgements when the leader is killed, paused or cut off
    Failover(faults::failover::FailoverOptions),
    /// Measure throughput beyond the capacity, and the recovery from an outage
    Overload(simulation::overload::OverloadOptions),
    /// Time the import and the rekey of one clone, and kill and resume the rekey
    Rekey(rekey::RekeyOptions),
    /// Time single clones, commits, syncs, pulls and upgrades on an idle cluster
    Operations(operations::OperationOptions),
    /// Time syncs with and without a conflict, and let many clones write one cell
    Conflicts(conflicts::ConflictOptions),
    /// Measure what one host pays for the fleet's commits: pulls, reads, CPU time and disk writes
    Mirror(operations::mirror::MirrorOptions),
    /// Measure merging the fleet's commits into a branch, pushing it, and merging it back
    Branches(branches::BranchOptions),
    /// Measure acknowledged pushes a second on three nodes, and check the final rows
    Throughput(throughput::ThroughputOptions),
    /// Time a replicated write of one row, in turn with PostgreSQL
    Postgres(postgres_peer::PostgresOptions),
    /// Let agents take issues from one queue, check every answer, and measure claims a second
    Queue(queue::QueueOptions),
    /// Measure the time from an acknowledgement until each watcher has the commit
    Watch(watch::WatchBenchmarkOptions),
    /// Measure this machine's process start, network, hashing, compression and disk
    Roofline(roofline::RooflineOptions),
    /// Measure sync latency, memory and disk use over a million commits
    Soak(soak::SoakOptions),
    /// Measure short-lived lazy clones far from the remote, through a rollout
    Sandboxes(sandboxes::SandboxOptions),
    /// Put the link of `fleet sandboxes` in front of another server, and print its port
    Delay {
        server: std::net::SocketAddr,
        #[arg(long = "round-trip", value_name = "MILLISECONDS", default_value_t = 30)]
        round_trip_ms: u64,
    },
    /// Write the migrations and one CSV file for each table
    Generate {
        directory: PathBuf,
        #[command(flatten)]
        workload: Workload,
    },
    /// Print edits at schema version 1 as JSON Lines, for the clones in turn
    Edits {
        edit_count: u32,
        #[command(flatten)]
        workload: Workload,
    },
    /// Step 1 of a run on several machines: create and fill the database
    Load(run::LoadOptions),
    /// Step 2: run this machine's share of the agents
    Host(run::HostOptions),
    /// Beside step 2, on separate machines: run the --simulated-clones
    Simulate(run::SimulationOptions),
    /// Continue step 2 on a `--resumable` host that lost power before the end of its schedule
    Resume { output_directory: PathBuf },
    /// Step 3: check the records of all hosts, and print the measurements
    Check(run::CheckOptions),
    /// Run the agents that a host assigns to this process
    #[command(hide = true)]
    Agents { group_json: String },
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether all checks passed.
fn run_command(arguments: Arguments) -> Result<bool> {
    let Arguments { command, run: run_options, binary, prints_json } = arguments;
    time::install_signal_handlers()?;
    let find_product = || binary.clone().map_or_else(find_binary, Ok).map(Product::new);
    let print_report = |report: Report| {
        if prints_json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            print!("{report}");
        }
        Ok(report.checks.is_clean())
    };
    match command {
        None => return print_report(run::run_benchmark(&run_options, &find_product()?)?),
        Some(Command::Check(options)) => {
            return print_report(run::run_check(&options, &find_product()?)?);
        }
        Some(Command::Demo(options)) => return demo::run_demo(&options, &find_product()?),
        Some(Command::Faults(options)) => return faults::run_fault_schedules(&options, binary),
        Some(Command::Features(options)) => {
            return faults::features::run_features(&options, &find_product()?);
        }
        Some(Command::Failover(options)) => {
            return faults::failover::measure_failover(&options, &find_product()?);
        }
        Some(Command::Overload(options)) => {
            simulation::overload::measure_overload(&options, &find_product()?)?
        }
        Some(Command::Rekey(options)) => {
            let report = rekey::run_rekey_benchmark(&options, &find_product()?)?;
            if prints_json {
                println!("{}", serde_json::to_string(&report)?);
            }
        }
        Some(Command::Operations(options)) => {
            operations::measure_operations(&options, &find_product()?.without_daemon())?
        }
        Some(Command::Mirror(options)) => {
            operations::mirror::measure_mirror(&options, &find_product()?)?
        }
        Some(Command::Throughput(options)) => {
            let report = throughput::measure_throughput(&options, &find_product()?)?;
            if prints_json {
                println!("{}", serde_json::to_string(&report)?);
            }
        }
        Some(Command::Conflicts(options)) => {
            match conflicts::measure_conflicts(&options, &find_product()?)? {
                report if prints_json => println!("{}", serde_json::to_string(&report)?),
                report => print!("{report}"),
            }
        }
        Some(Command::Branches(options)) => branches::measure_branches(&options, &find_product()?)?,
        Some(Command::Postgres(options)) => {
            match postgres_peer::compare_with_postgres(&options, &find_product()?)? {
                report if prints_json => println!("{}", serde_json::to_string(&report)?),
                report => print!("{report}"),
            }
        }
        Some(Command::Queue(options)) => match queue::measure_queue(&options, &find_product()?)? {
            report if prints_json => println!("{}", serde_json::to_string(&report)?),
            report => print!("{report}"),
        },
        Some(Command::Watch(options)) => match watch::measure_watchers(&options, &find_product()?)?
        {
            report if prints_json => println!("{}", serde_json::to_string(&report)?),
            report => print!("{report}"),
        },
        Some(Command::Roofline(options)) => roofline::measure_primitives(options)?,
        Some(Command::Soak(options)) => match soak::run_soak(&options, &find_product()?)? {
            report if prints_json => println!("{}", serde_json::to_string(&report)?),
            report => println!("{report}"),
        },
        Some(Command::Sandboxes(options)) => {
            match sandboxes::measure_sandboxes(&options, &find_product()?)? {
                Some(report) if prints_json => println!("{}", serde_json::to_string(&report)?),
                report => report.iter().for_each(|report| print!("{report}")),
            }
        }
        Some(Command::Delay { server, round_trip_ms }) => {
            sandboxes::run_proxy(server, round_trip_ms)?
        }
        Some(Command::Generate { directory, workload }) => generate_files(&workload, &directory)?,
        Some(Command::Edits { edit_count, workload }) => print_edits(&workload, edit_count)?,
        Some(Command::Load(options)) => run::run_load(options, &find_product()?)?,
        Some(Command::Host(options)) => run::run_host(options, &find_product()?)?,
        Some(Command::Simulate(options)) => run::run_simulation(options)?,
        Some(Command::Resume { output_directory }) => {
            run::resume_host(&output_directory, &find_product()?)?;
        }
        Some(Command::Agents { group_json }) => {
            let group: AgentGroup = serde_json::from_str(&group_json)?;
            group.run_agents(&Product::new(group.binary.clone()))?;
        }
    }
    Ok(true)
}

fn generate_files(workload: &Workload, directory: &Path) -> Result<()> {
    workload.profile.write_migrations(&directory.join("migrations"))?;
    let dataset = workload.create_dataset();
    Table::ALL.into_iter().try_for_each(|table| {
        let path = directory.join(format!("{}.csv", table.get_name()));
        dataset.write_csv(table, &mut File::create(path)?)
    })
}

fn print_edits(workload: &Workload, edit_count: u32) -> Result<()> {
    workload.validate()?;
    let (dataset, mut output) = (workload.create_dataset(), std::io::stdout().lock());
    (0..edit_count).try_for_each(|index| {
        let agent_and_sequence = (index % workload.clone_count, index / workload.clone_count + 1);
        let offset = u64::from(index) * (3600 * SECOND / workload.syncs_per_hour);
        let builder = EditBuilder::new(workload, &dataset, agent_and_sequence, 1, offset);
        Ok(writeln!(output, "{}", serde_json::to_string(&builder.build_ordinary())?)?)
    })
}

#[test]
fn the_manual_names_only_existing_options() {
    let get_help = |path: &[&str]| {
        Arguments::try_parse_from([&["fleet"], path, &["--help"]].concat())
            .err()
            .unwrap()
            .to_string()
    };
    let program = anabranch_manual::Program {
        name: "fleet",
        package: "anabranch-fleet",
        is_implied: false,
        get_help: &get_help,
    };
    let pages = anabranch_manual::read_pages().unwrap();
    let defects: Vec<_> =
        pages.iter().flat_map(|page| program.find_unknown_options(page)).collect();
    assert!(defects.is_empty(), "{}", defects.join("\n"));

    let markdown = "`cargo run --release -p anabranch-fleet -- demo --absent`";
    let page = anabranch_manual::Page::parse(Path::new("broken.md"), markdown);
    assert!(program.find_unknown_options(&page)[0].contains("lacks --absent"));
}
