//! A complete run on one machine, and its three steps as commands for separate machines.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};

use crate::check::{FinalClone, RunRecords, check_run};
use crate::cluster::{Cluster, Node};
use crate::disk_peaks::measure_disk_peaks;
use crate::driver::host::Host;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, HostConfig, Progress, Task, join_thread, run_concurrently};
use crate::files::measure_disk_use;
use crate::node_logs::{NodeJobs, is_version_built};
use crate::product::Product;
use crate::report::{Report, write_samples};
use crate::simulation::Simulation;
use crate::throughput::clients::Endpoint;
use crate::time::{MILLISECOND, SECOND, convert_to_seconds, get_time, sleep_for, sleep_until};
use crate::workload::Workload;

/// Above this many agents on a host, processes each run several agents.
const DEFAULT_PROCESS_LIMIT: u32 = 500;

/// Options of any command that runs agents.
#[derive(clap::Args)]
pub struct AgentOptions {
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    directories: DirectoryOptions,
    /// Agent processes on this host; with fewer than agents, each runs several on threads
    #[arg(long = "processes", value_name = "N", default_value_t = DEFAULT_PROCESS_LIMIT)]
    process_count: u32,
    /// Create further shared stores as hard-link copies of the first, to save disk space
    #[arg(long = "link-stores")]
    links_stores: bool,
    /// Create the first shared store as a hard-link copy of this one, instead of downloading it
    #[arg(long, value_name = "DIRECTORY")]
    seed_store: Option<PathBuf>,
    /// Record where the time of each sync goes, for benchmarks/time_table.py
    #[arg(long = "timing")]
    has_timing: bool,
}

impl AgentOptions {
    fn apply_to(&self, config: HostConfig) -> HostConfig {
        HostConfig {
            process_count: self.process_count,
            has_timing: self.has_timing,
            links_stores: self.links_stores,
            seed_store: self.seed_store.clone(),
            ..config
        }
    }
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    agents: AgentOptions,
    /// A database to create on a running remote, with the admin token in ANABRANCH_TOKEN
    /// [default: start a local cluster]
    #[arg(long)]
    url: Option<String>,
    /// Nodes of the local cluster
    #[arg(long = "voters", value_name = "N", default_value_t = 3, conflicts_with = "url")]
    voter_count: usize,
    /// Add this round trip to each link of the local cluster, except those of simulated clones
    #[arg(long = "round-trip", value_name = "MILLISECONDS", conflicts_with = "url")]
    round_trip_ms: Option<u64>,
    /// Kill the leader of the local cluster at this time in the run, and restart it 5 s later
    #[arg(long = "kill-leader-at", value_name = "SECONDS", conflicts_with = "url")]
    leader_kill_seconds: Option<u64>,
    /// Instead, kill it as soon as all nodes have built the rekey
    #[arg(long = "kill-leader-after-build", conflicts_with_all = ["url", "leader_kill_seconds"])]
    kills_leader_after_build: bool,
}

impl RunOptions {
    /// Kills and restarts the leader if an option asks for it, and returns the time of the kill.
    fn restart_leader(
        &self,
        cluster: &mut Cluster,
        start_time: u64,
        progress: Progress,
    ) -> Result<Option<u64>> {
        let leader = if let Some(seconds) = self.leader_kill_seconds {
            sleep_until(start_time + seconds * SECOND)?;
            cluster.wait_for_leader()?
        } else if self.kills_leader_after_build {
            // The switch can follow within 0.1 s, so the leader is looked up before.
            let (mut leader, mut lookup_time) = (cluster.wait_for_leader()?, get_time());
            let deadline = start_time + self.agents.workload.get_duration();
            while !is_version_built(cluster, 2)? {
                ensure!(get_time() < deadline, "the nodes have not built version 2 during the run");
                if get_time() > lookup_time + SECOND {
                    let is_leader =
                        |node: &Node| node.read_metric("is_leader").is_ok_and(|it| it > 0.0);
                    leader = cluster.nodes.iter().position(is_leader).unwrap_or(leader);
                    lookup_time = get_time();
                }
                sleep_for(2 * MILLISECOND)?;
            }
            leader
        } else {
            return Ok(None);
        };
        let kill_time = get_time();
        cluster.restart_node(leader, 5 * SECOND, progress).map(|()| Some(kill_time))
    }
}

pub fn run_benchmark(options: &RunOptions, product: &Product) -> Result<Report> {
    let (workload, progress) = (&options.agents.workload, Progress::start());
    workload.validate()?;
    let directories = options.agents.directories.create_directories()?;
    let _link;
    let (mut cluster, client, url) = match &options.url {
        Some(url) => (None, product.clone(), url.clone()),
        None => {
            let cluster;
            (cluster, _link) = match options.round_trip_ms {
                Some(round_trip_ms) => Cluster::start_distant(
                    product,
                    &directories,
                    options.voter_count,
                    round_trip_ms,
                )
                .map(|(cluster, link)| (cluster, Some(link)))?,
                None => (Cluster::start(product, &directories, options.voter_count)?, None),
            };
            let (client, url) = (cluster.client.clone(), cluster.database_url.clone());
            (Some(cluster), client, url)
        }
    };
    load_database(&client, workload, &url, directories.work.path(), progress)?;
    let config = options.agents.apply_to(HostConfig::new(workload.clone(), url, &directories));
    let host = Host::create(config, client.clone(), progress)?;
    let simulation = (workload.simulated_clone_count > 0).then(|| {
        let endpoint = match &cluster {
            Some(cluster) => Endpoint::from_cluster(cluster)?,
            None => Endpoint::from_environment(&host.config.database_url)?,
        };
        ensure!(workload.simulator_count == 1, "several --simulators need `fleet simulate`");
        Simulation::create(workload, 0, endpoint, directories.work.path())
    });
    let simulation = simulation.transpose()?;
    let nodes = cluster.iter().flat_map(|cluster| &cluster.nodes);
    let node_directories =
        Vec::from_iter(nodes.map(|it| it.description.get_directory().to_owned()));
    let (times, node_peaks) = measure_disk_peaks(&node_directories, || {
        run_beside_workload(&host, |start_time| {
            let mut kill_time = None;
            let simulate =
                || simulation.map_or(Ok(()), |it| it.run(start_time, &directories.output));
            let restart_leader = || {
                if let Some(cluster) = &mut cluster {
                    kill_time = options.restart_leader(cluster, start_time, progress)?;
                }
                Ok(())
            };
            run_concurrently([Box::new(simulate) as Task, Box::new(restart_leader)])?;
            Ok((start_time, kill_time))
        })
    })?;
    let (start_time, kill_time) = times?;
    let remote_disk_bytes =
        cluster.as_ref().map(|it| measure_disk_use(&it.directory)).transpose()?;
    progress.print_message("Checking the history and the final rows");
    let mut report = check_local_run(&host.config, &client, true)?;
    report.remote_disk_bytes = remote_disk_bytes;
    report.node_peaks = node_peaks;
    report.node_jobs =
        cluster.as_ref().map(|it| NodeJobs::read(it, start_time, kill_time)).transpose()?;
    report.write_summary(&directories.output)?;
    Ok(report)
}

/// Runs the host's workload while `act` runs on this thread with the workload's start time.
pub fn run_beside_workload<T>(host: &Host, act: impl FnOnce(u64) -> Result<T>) -> Result<T> {
    let start_time = host.choose_start_time();
    std::thread::scope(|scope| {
        let workload = scope.spawn(|| host.run_workload(start_time));
        let result = act(start_time);
        join_thread(workload).and(result)
    })
}

/// Checks the run of a single host. With `reuses_store`, the final clone uses the first store.
pub fn check_local_run(
    config: &HostConfig,
    client: &Product,
    reuses_store: bool,
) -> Result<Report> {
    let run = RunRecords::read(std::slice::from_ref(&config.output_directory))?;
    write_samples(&run, &config.output_directory)?;
    let store = config.get_store_directory(0).filter(|_| reuses_store);
    let final_clone = FinalClone {
        product: client,
        database_url: &config.database_url,
        directory: config.work_directory.join("final-clone"),
        store: store.as_deref(),
    };
    Ok(Report::new(&run, check_run(&run, &final_clone, 0)?))
}

#[derive(clap::Args)]
pub struct LoadOptions {
    /// The database to create, with the admin token in ANABRANCH_TOKEN
    #[arg(long)]
    url: String,
    #[command(flatten)]
    workload: Workload,
    /// Parent of the temporary clone [default: the system's temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

pub fn run_load(options: LoadOptions, product: &Product) -> Result<()> {
    let LoadOptions { url, workload, work_directory } = options;
    workload.validate()?;
    let options = DirectoryOptions { work_directory, ..DirectoryOptions::default() };
    let directories = options.create_directories()?;
    load_database(product, &workload, &url, directories.work.path(), Progress::start())
}

#[derive(clap::Args)]
pub struct HostOptions {
    /// The database that `fleet load` created with the same workload options
    #[arg(long)]
    url: String,
    /// This host's position, from 0. Host 0 also runs the rollout
    #[arg(long, value_name = "N")]
    host_index: u32,
    /// Hosts in the run; at most the number of stores
    #[arg(long, value_name = "N")]
    host_count: u32,
    /// When the run starts on every host, late enough for all to have cloned
    #[arg(long, value_name = "UNIX_SECONDS", requires = "output_directory")]
    start_time: u32,
    /// Allow `fleet resume` after a power loss, which --output must survive. Not on host 0
    #[arg(long = "resumable")]
    is_resumable: bool,
    #[command(flatten)]
    agents: AgentOptions,
}

pub fn run_host(options: HostOptions, product: &Product) -> Result<()> {
    let HostOptions { url, host_index, host_count, start_time, is_resumable, agents } = options;
    ensure!(host_index > 0 || !is_resumable, "host 0 runs the rollout and cannot be --resumable");
    agents.workload.validate()?;
    let directories = agents.directories.create_directories()?;
    let config = agents.apply_to(HostConfig::new(agents.workload.clone(), url, &directories));
    let config = HostConfig { host_index, host_count, is_resumable, ..config };
    let host = Host::create(config, product.clone(), Progress::start())?;
    finish_workload(&host, convert_start_time(start_time)?)
}

/// Returns `--start-time` in microseconds, unless it has passed.
pub fn convert_start_time(unix_seconds: u32) -> Result<u64> {
    let start_time = u64::from(unix_seconds) * SECOND;
    let lateness = convert_to_seconds(get_time().saturating_sub(start_time));
    ensure!(lateness == 0.0, "cloning ended {lateness:.1} s after --start-time");
    Ok(start_time)
}

#[derive(clap::Args)]
pub struct SimulationOptions {
    /// The database of the run, with a token in ANABRANCH_TOKEN
    #[arg(long)]
    url: String,
    /// When the run starts on every host
    #[arg(long, value_name = "UNIX_SECONDS", requires = "output_directory")]
    start_time: u32,
    /// This process's position among the --simulators, from 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    simulator_index: u32,
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    directories: DirectoryOptions,
}

pub fn run_simulation(options: SimulationOptions) -> Result<()> {
    let SimulationOptions { url, start_time, simulator_index, workload, directories } = options;
    let (clone_count, progress) = (workload.simulated_clone_count, Progress::start());
    workload.validate()?;
    ensure!(clone_count > 0, "--simulated-clones must be at least 1");
    let (directories, endpoint) =
        (directories.create_directories()?, Endpoint::from_environment(&url)?);
    let simulation =
        Simulation::create(&workload, simulator_index, endpoint, directories.work.path())?;
    progress.print_message(format_args!("Created this share of {clone_count} simulated clones"));
    simulation.run(convert_start_time(start_time)?, &directories.output)
}

pub fn resume_host(output_directory: &Path, product: &Product) -> Result<()> {
    let (host, start_time) = Host::resume(output_directory, product.clone())?;
    finish_workload(&host, start_time)
}

fn finish_workload(host: &Host, start_time: u64) -> Result<()> {
    match host.run_workload(start_time)?.error {
        Some(error) => bail!(error),
        None => Ok(()),
    }
}

#[derive(clap::Args)]
pub struct CheckOptions {
    /// The database of the run
    #[arg(long)]
    url: String,
    /// The output directory of each host
    #[arg(required = true, value_name = "HOST_OUTPUT_DIRECTORY")]
    record_directories: Vec<PathBuf>,
    /// The largest difference between the clocks of two hosts
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 50)]
    clock_tolerance: u32,
    #[command(flatten)]
    directories: DirectoryOptions,
}

pub fn run_check(options: &CheckOptions, product: &Product) -> Result<Report> {
    let run = RunRecords::read(&options.record_directories)?;
    let directories = options.directories.create_directories()?;
    write_samples(&run, &directories.output)?;
    let directory = directories.work.path().join("final-clone");
    let final_clone = FinalClone { product, database_url: &options.url, directory, store: None };
    let clock_tolerance = u64::from(options.clock_tolerance) * MILLISECOND;
    let report = Report::new(&run, check_run(&run, &final_clone, clock_tolerance)?);
    report.write_summary(&directories.output)?;
    Ok(report)
}
