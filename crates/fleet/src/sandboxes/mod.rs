//! `fleet sandboxes`: short-lived agents with lazy, ephemeral clones, far from the remote.
//!
//! Sandboxes start at a fixed rate, whatever the earlier ones take. Each command is a process of its
//! own, which connects with TLS through its sandbox's delaying proxy. Any failed command fails the run.

mod administrator;
mod check;
pub mod link;
mod report;
mod sandbox;
mod steps;
mod timer;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};

use self::administrator::Administrator;
use self::check::FinalState;
use self::link::DelayedLink;
use self::report::{SandboxReport, write_samples};
use self::sandbox::{Sandbox, SandboxResult};
use self::steps::Step;
use crate::cluster::Cluster;
use crate::dataset::Dataset;
use crate::driver::{DirectoryOptions, Progress, join_thread};
use crate::faults::shim::{ShimControl, build_shim};
use crate::files::measure_disk_use;
use crate::process::raise_descriptor_limit;
use crate::product::Product;
use crate::time::{SECOND, get_time, sleep_until};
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
    /// The round trip that the proxies add between a sandbox and a node
    #[arg(long = "round-trip", value_name = "MILLISECONDS", default_value_t = 30)]
    round_trip_ms: u64,
    /// Kill the leader between the two upgrades, and restart it 5 s later
    #[arg(long = "kill-leader")]
    kills_leader: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Record in samples.csv where the time of each step goes
    #[arg(long = "timing")]
    has_timing: bool,
    #[command(flatten)]
    directories: DirectoryOptions,
    /// One step of a run on separate machines [default: a whole run on this one]
    #[command(subcommand)]
    step: Option<Step>,
}

impl SandboxOptions {
    /// Returns the time between the starts of two sandboxes.
    fn get_interval(&self) -> u64 {
        3600 * SECOND / self.sandboxes_per_hour
    }

    /// Returns the period in which sandboxes start.
    fn get_period(&self, start_time: u64) -> Range<u64> {
        start_time..start_time + self.get_interval() * u64::from(self.sandbox_count)
    }

    fn create_workload(&self) -> Result<Workload> {
        let seconds = self.get_period(0).end.div_ceil(SECOND);
        let workload = Workload::new_small(self.row_count, self.sandbox_count, seconds, self.seed);
        workload.validate().map(|()| workload)
    }
}

/// What all sandboxes of a run share.
struct Run<'a> {
    options: &'a SandboxOptions,
    workload: Workload,
    dataset: Dataset,
    /// The issue that each sandbox claims.
    issues: Vec<u64>,
    client: &'a Product,
    database_url: &'a str,
    node_addresses: Vec<SocketAddr>,
    shim_library: PathBuf,
    shim_control: ShimControl,
    sandbox_directory: PathBuf,
}

impl<'a> Run<'a> {
    fn new(
        options: &'a SandboxOptions,
        client: &'a Product,
        database_url: &'a str,
        node_addresses: Vec<SocketAddr>,
        work_directory: &Path,
    ) -> Result<Self> {
        raise_descriptor_limit();
        let (workload, sandbox_count) =
            (options.create_workload()?, options.sandbox_count as usize);
        let dataset = workload.create_dataset();
        let issues = Vec::from_iter(dataset.get_open_issues().take(sandbox_count));
        ensure!(issues.len() == sandbox_count, "--rows has too few open issues");
        Ok(Self {
            options,
            workload,
            dataset,
            issues,
            client,
            database_url,
            node_addresses,
            shim_library: build_shim(work_directory)?,
            shim_control: ShimControl::create(work_directory.join("shim-control"))?,
            sandbox_directory: work_directory.join("sandboxes"),
        })
    }

    /// Runs the sandboxes with the ascending `indexes`. The one with index 0 is due at `start_time`.
    fn run_sandboxes(
        &self,
        indexes: impl Iterator<Item = u32>,
        start_time: u64,
    ) -> Result<Vec<SandboxResult>> {
        std::thread::scope(|scope| {
            let mut threads = Vec::new();
            for index in indexes {
                let due_time = start_time + self.options.get_interval() * u64::from(index);
                sleep_until(due_time - SECOND / 2)?;
                threads.push(scope.spawn(move || Ok(Sandbox::create(self, index)?.run(due_time))));
            }
            threads.into_iter().map(join_thread).collect()
        })
    }
}

/// Returns `None` for a step that has no report.
pub fn measure_sandboxes(
    options: &SandboxOptions,
    product: &Product,
) -> Result<Option<SandboxReport>> {
    if let Some(step) = &options.step {
        return step.run(options, product);
    }
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let (mut cluster, work) = (Cluster::start(product, &directories, 3)?, directories.work.path());
    let (client, url) = (cluster.client.clone(), cluster.database_url.clone());
    let addresses = cluster.nodes.iter().map(|node| node.description.address).collect();
    let run = Run::new(options, &client, &url, addresses, work)?;
    let admin = Administrator::new(&client, &work.join("admin"), progress);
    let admin = admin.load_database(&client, &run.workload, &url)?;
    // An administrator's rekey does not take the cores of the sandboxes or of the nodes.
    admin.migrate_clone(2)?;

    let (initial_bytes, start_time) = (measure_disk_use(&cluster.directory)?, get_time() + SECOND);
    let results = std::thread::scope(|scope| {
        let failing_cluster = options.kills_leader.then_some(&mut cluster);
        let rollout =
            scope.spawn(|| admin.run_rollout(options.get_period(start_time), 0, failing_cluster));
        let results = run.run_sandboxes(0..options.sandbox_count, start_time);
        join_thread(rollout).and(results)
    })?;
    let growth = measure_disk_use(&cluster.directory)? as i64 - initial_bytes as i64;
    let report = SandboxReport::new(&results).with_nodes(cluster.list_cpu_seconds(), growth);
    write_samples(&results, &directories.output)?;
    progress.print_message("Checking the log, the claims and the list of clones");
    FinalState::read(&admin.clone)?.check_results(&results)?;
    Ok(Some(report))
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
