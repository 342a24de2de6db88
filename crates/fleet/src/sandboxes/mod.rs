//! `fleet sandboxes`: short-lived agents with lazy, ephemeral clones, far from the remote.
//!
//! Sandboxes start at a fixed rate, whatever the earlier ones take. Each command is a process of its
//! own, which connects with TLS through its sandbox's delaying proxy. Any failed command fails the run.

pub mod link;
mod report;
mod sandbox;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use self::link::DelayedLink;
use self::report::SandboxReport;
use self::sandbox::{Sandbox, SandboxResult};
use crate::cluster::Cluster;
use crate::dataset::schema::FINAL_VERSION;
use crate::dataset::{Dataset, IssueId};
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, join_thread};
use crate::faults::shim::{ShimControl, build_shim};
use crate::files::measure_disk_use;
use crate::product::{BULK_TIMEOUT, Product, convert_path};
use crate::record::LogEntry;
use crate::time::{SECOND, get_time, sleep_for, sleep_until};
use crate::workload::Workload;

#[derive(clap::Args)]
pub struct SandboxOptions {
    /// Rows in the database before the run
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Sandboxes in the whole run
    #[arg(long = "sandboxes", value_name = "N", default_value_t = 2000)]
    sandbox_count: u32,
    /// Sandboxes that start in an hour
    #[arg(long = "rate", value_name = "PER_HOUR", default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    sandboxes_per_hour: u64,
    /// The time from a sandbox's clone until its last sync
    #[arg(long = "lifetime", value_name = "SECONDS", default_value_t = 60)]
    lifetime_seconds: u64,
    /// The round trip between a sandbox and a node
    #[arg(long = "round-trip", value_name = "MILLISECONDS", default_value_t = 30)]
    round_trip_ms: u64,
    /// Kill the leader between the two upgrades, and restart it 5 s later
    #[arg(long = "kill-leader")]
    kills_leader: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

/// What all sandboxes of a run share.
struct Run<'a> {
    workload: &'a Workload,
    dataset: &'a Dataset,
    client: &'a Product,
    database_url: &'a str,
    node_addresses: Vec<SocketAddr>,
    round_trip: Duration,
    lifetime: u64,
    shim_library: PathBuf,
    shim_control: ShimControl,
    sandbox_directory: PathBuf,
}

pub fn measure_sandboxes(options: &SandboxOptions, product: &Product) -> Result<SandboxReport> {
    let interval = 3600 * SECOND / options.sandboxes_per_hour;
    let duration = interval * u64::from(options.sandbox_count);
    let seconds = duration.div_ceil(SECOND);
    let workload =
        Workload::new_small(options.row_count, options.sandbox_count, seconds, options.seed);
    workload.validate()?;
    let (dataset, progress) = (workload.create_dataset(), Progress::start());
    let issues = Vec::from_iter(dataset.get_open_issues().take(options.sandbox_count as usize));
    ensure!(issues.len() == options.sandbox_count as usize, "--rows has too few open issues");

    let directories = options.directories.create_directories()?;
    let work_directory = directories.work.path();
    let mut cluster = Cluster::create(product, &directories, 3, true)?;
    cluster.start_nodes()?;
    cluster.wait_for_voters(60 * SECOND)?;
    let (client, database_url) = (cluster.client.clone(), cluster.database_url.clone());
    load_database(&client, &workload, &database_url, work_directory, progress)?;
    let admin = client.create_clone(&database_url, &work_directory.join("admin"), None)?;
    let migrations = work_directory.join("migrations");
    workload.profile.write_migrations(&migrations)?;
    let run = &Run {
        workload: &workload,
        dataset: &dataset,
        client: &client,
        database_url: &database_url,
        node_addresses: cluster.nodes.iter().map(|node| node.description.address).collect(),
        round_trip: Duration::from_millis(options.round_trip_ms),
        lifetime: options.lifetime_seconds * SECOND,
        shim_library: build_shim(work_directory)?,
        shim_control: ShimControl::create(work_directory.join("shim-control"))?,
        sandbox_directory: work_directory.join("sandboxes"),
    };

    let (initial_bytes, start_time) = (measure_disk_use(&cluster.directory)?, get_time() + SECOND);
    let results = std::thread::scope(|scope| {
        let rollout = scope.spawn(|| {
            let cluster = options.kills_leader.then_some(&mut cluster);
            run_rollout(&admin, &migrations, cluster, start_time..start_time + duration, progress)
        });
        let mut threads = Vec::new();
        for (index, &issue) in (0..).zip(&issues) {
            let due_time = start_time + interval * u64::from(index);
            sleep_until(due_time - SECOND / 2)?;
            let run_sandbox = move || Sandbox::create(run, index, issue)?.run_lifetime(due_time);
            threads.push(scope.spawn(move || run_sandbox().context(format!("sandbox {index}"))));
        }
        let results: Result<Vec<_>> = threads.into_iter().map(join_thread).collect();
        join_thread(rollout).and(results)
    })?;
    let growth = measure_disk_use(&cluster.directory)? as i64 - initial_bytes as i64;
    let cpu_seconds = cluster.list_cpu_seconds();
    progress.print_message("Checking the log, the claims and the list of clones");
    check_results(&admin, &results)?;
    let samples = Vec::from_iter(results.into_iter().flat_map(|result| result.samples));
    Ok(SandboxReport::new(&samples, cpu_seconds, growth))
}

/// Starts an upgrade after a quarter and after half of `period`.
fn run_rollout(
    admin: &Product,
    migrations: &Path,
    mut failing_cluster: Option<&mut Cluster>,
    period: std::ops::Range<u64>,
    progress: Progress,
) -> Result<()> {
    let quarter = (period.end - period.start) / 4;
    for version in 2..=FINAL_VERSION {
        sleep_until(period.start + quarter * u64::from(version - 1))?;
        admin.execute_command(&["pull"])?;
        let target = version.to_string();
        admin.execute_command(&[
            "migrate",
            "--from",
            convert_path(migrations)?,
            "--to",
            &target,
        ])?;
        admin.execute_command(&["push", "--upgrade"])?;
        progress.print_message(format_args!("The remote is at version {version}"));
        if let Some(cluster) = failing_cluster.take() {
            sleep_for(quarter / 8)?;
            cluster.restart_leader(5 * SECOND, progress)?;
        }
    }
    Ok(())
}

/// Checks that each acknowledged commit is in the log and in the rows once, that each sandbox holds
/// its issue, and that the remote has recorded no sandbox.
fn check_results(admin: &Product, results: &[SandboxResult]) -> Result<()> {
    admin.execute_command(&["pull"])?;
    admin.execute_command(&["verify"])?;
    let mut log: Value = admin.query_json(&["log"], BULK_TIMEOUT)?;
    let log: Vec<LogEntry> = serde_json::from_value(log["commits"].take())?;
    let mut logged =
        Vec::from_iter(log.iter().map(|it| &it.message).filter(|it| it.starts_with("agent ")));
    let mut acknowledged =
        Vec::from_iter(results.iter().flat_map(|result| &result.commit_messages));
    logged.sort();
    acknowledged.sort();
    ensure!(
        logged == acknowledged,
        "the log has {} commits, not {}",
        logged.len(),
        acknowledged.len()
    );

    let query = "SELECT commit_count, (SELECT group_concat(id) FROM issues \
                 WHERE assignee = 'agent-' || agents.id AND status = 'in_progress') AS issue \
                 FROM agents ORDER BY id";
    let output: Value = admin.query_json(&["sql", query], BULK_TIMEOUT)?;
    for (index, result) in results.iter().enumerate() {
        let (row, issue) = (&output["rows"][index], IssueId(result.claimed_issue).to_string());
        let is_expected =
            row["commit_count"] == result.commit_messages.len() && row["issue"] == issue;
        ensure!(is_expected, "sandbox {index} has the row {row}");
    }
    let clones: Value = admin.query_json(&["remote", "clones"], BULK_TIMEOUT)?;
    ensure!(!clones.to_string().contains("sandbox-"), "the remote has recorded a sandbox");
    Ok(())
}

/// Runs a proxy for `server` until stdin ends. Prints its port, and then the round trips and the
/// bytes since the previous line for each line of stdin.
pub fn run_proxy(server: SocketAddr, round_trip_ms: u64) -> Result<()> {
    let link = DelayedLink::start(&[server], Duration::from_millis(round_trip_ms))?;
    println!("{}", link.port_map[0].1);
    for line in std::io::stdin().lines() {
        let traffic = line.map(|_| link.take_traffic())?;
        println!("{} {}", traffic.round_trip_count, traffic.byte_count);
    }
    Ok(())
}
