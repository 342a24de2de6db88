//! `fleet throughput`: acknowledged pushes a second, and the latency of ordinary pushes beside a
//! bulk commit, late commits, first clones, an upgrade or the restart of a node.
//!
//! Clients use the protocol library and push one prepared commit at a time. They never pull, so
//! each commit is concurrent with those of all other clones, the worst case for the merge.

pub mod clients;
pub mod commits;
mod report;

use std::ops::Range;
use std::path::{Path, PathBuf};

use anabranch_history::{Branch, Commit};
use anabranch_migrate::{compute_chain_hash, read_migration_directory};
use anabranch_protocol::{DEFAULT_BRANCH, UpgradeGoal, UpgradeState};
use anabranch_table::ChainHash;
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use self::clients::{Clients, Endpoint, ScheduledPush};
use self::commits::{CommitFactory, create_bulk_edit};
use self::report::{
    NodeCost, PushTimes, ThroughputReport, compute_least_served_fraction, summarize_pushes,
    write_samples,
};
use crate::check::check_edits;
use crate::cluster::{Cluster, Node};
use crate::dataset::Dataset;
use crate::dataset::schema::FINAL_VERSION;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, join_thread, run_concurrently};
use crate::files::evict_cached_pages;
use crate::product::Product;
use crate::rekey::usage::Usage;
use crate::time::{
    MILLISECOND, SECOND, convert_to_seconds, get_time, retry_until, sleep_for, sleep_until,
};
use crate::workload::Workload;
use crate::workload::edit::{Edit, EditBuilder};

/// The interval between the timestamps that consecutive edits write, in microseconds.
const EDIT_INTERVAL: u64 = 100;
/// How long restarted nodes run before their stores are removed from the page cache.
const WARM_UP_DURATION: u64 = 10 * SECOND;
/// The longest that a node may take to start or to catch up.
const NODE_TIMEOUT: u64 = 120 * SECOND;

#[derive(clap::Args)]
pub struct ThroughputOptions {
    /// Rows in the database before the run
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Clones, which take turns on the connections
    #[arg(long = "clones", value_name = "N", default_value_t = 3400)]
    clone_count: u32,
    /// Concurrent clients
    #[arg(long = "connections", value_name = "N", default_value_t = 850)]
    connection_count: u32,
    /// Commits of each clone
    #[arg(long = "commits", value_name = "N", default_value_t = 50)]
    commit_count: u32,
    /// The remote's schema version during the run
    #[arg(long, default_value_t = FINAL_VERSION)]
    version: u32,
    /// Start pushes on a schedule and time them from it [default: closed loop]
    #[arg(long = "rate", value_name = "PUSHES_PER_SECOND")]
    push_rate: Option<u64>,
    /// Open a new connection for each push, as the command line does
    #[arg(long = "one-shot")]
    is_one_shot: bool,
    /// Stores that hold a long poll. Each push then also pulls what its store lacks
    #[arg(long = "stores", value_name = "N", default_value_t = 0)]
    store_count: usize,
    /// Further clones that commit at an older version and each push once in the run's middle third
    #[arg(long = "late-clones", value_name = "N", default_value_t = 0, requires = "push_rate")]
    late_clone_count: u32,
    /// The version at which the late clones commit
    #[arg(long, value_name = "VERSION", default_value_t = 1)]
    late_version: u32,
    /// Commits of each late clone
    #[arg(long = "late-commits", value_name = "N", default_value_t = 3)]
    late_commit_count: u32,
    /// After a third of the run, push one commit that inserts this many events
    #[arg(long = "bulk-rows", value_name = "N", requires = "push_rate", group = "event")]
    bulk_row_count: Option<u64>,
    /// After a third of the run, download this many first clones at once
    #[arg(long = "first-clones", value_name = "N", requires = "push_rate", group = "event")]
    first_clone_count: Option<u32>,
    /// After a third of the run, upgrade the remote by one version. All later commits are late
    #[arg(long = "upgrade", requires = "push_rate", group = "event")]
    should_upgrade: bool,
    /// Stage the next version before the run, so that each push is checked against its migration
    #[arg(long = "stage")]
    should_stage: bool,
    /// Before the run, restart the nodes and remove their stores from the page cache
    #[arg(long = "cold")]
    is_cold: bool,
    /// Set a key of the nodes' `[limits]`
    #[arg(long = "limit", value_name = "KEY=NUMBER")]
    limits: Vec<String>,
    /// After a third of the run, kill a node, start it again and wait until it has caught up
    #[arg(long = "restart", value_name = "ROLE", requires = "push_rate", group = "event")]
    restarted_role: Option<NodeRole>,
    /// The time for which the killed node stays down
    #[arg(long = "downtime", value_name = "SECONDS", default_value_t = 2)]
    downtime_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum NodeRole {
    Leader,
    Follower,
}

struct Benchmark<'a> {
    options: &'a ThroughputOptions,
    workload: Workload,
    dataset: Dataset,
    endpoint: Endpoint,
    migration_directory: PathBuf,
    factory: CommitFactory,
    /// Every edit, with the version at which it was written.
    edits: Vec<(u32, Edit)>,
}

/// Fails if a push is refused or a final row is wrong.
pub fn measure_throughput(
    options: &ThroughputOptions,
    product: &Product,
) -> Result<ThroughputReport> {
    let ThroughputOptions { clone_count, connection_count, commit_count, version, .. } = *options;
    let max_version = FINAL_VERSION - u32::from(options.should_upgrade || options.should_stage);
    ensure!((1..=max_version).contains(&version), "--version must be 1 to {max_version}");
    ensure!((1..=version).contains(&options.late_version), "--late-version must be 1 to {version}");
    ensure!((1..=clone_count).contains(&connection_count), "--connections must be 1 to --clones");
    ensure!(commit_count > 0 && options.push_rate != Some(0), "--commits or --rate is 0");
    let agent_count = clone_count + options.late_clone_count;
    let workload = Workload::new_small(options.row_count, agent_count.max(2), 1, options.seed);
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let (work_directory, dataset) = (directories.work.path(), workload.create_dataset());
    let mut cluster = Cluster::create(product, &directories, 3, true)?;
    for limit in &options.limits {
        let (key, value) = limit.split_once('=').context("--limit must be KEY=NUMBER")?;
        cluster.replace_setting(key, value.parse().with_context(|| format!("--limit {limit}"))?)?;
    }
    cluster.start_nodes()?;
    cluster.wait_for_voters(NODE_TIMEOUT)?;
    load_database(&cluster.client, &workload, &cluster.database_url, work_directory, progress)?;
    let migration_directory = work_directory.join("migrations");
    workload.profile.write_migrations(&migration_directory)?;

    let endpoint = Endpoint::from_cluster(&cluster)?;
    let (factory, edits) = (CommitFactory::new(), Vec::new());
    let mut benchmark =
        Benchmark { options, workload, dataset, endpoint, migration_directory, factory, edits };
    benchmark.upgrade_remote(1..version, true)?;
    benchmark.upgrade_remote(version..version + u32::from(options.should_stage), false)?;
    let report = benchmark.run_pushes(&mut cluster, &directories.output, progress)?;
    progress.print_message(format_args!("Measured; checking the final rows\n{report}"));
    benchmark.upgrade_remote(version + u32::from(options.should_upgrade)..FINAL_VERSION, true)?;
    let Benchmark { dataset, edits, .. } = &benchmark;
    let directory = work_directory.join("final-clone");
    let clone = cluster.client.create_clone(&cluster.database_url, &directory, None)?;
    let edits: Vec<_> = edits.iter().map(|(version, edit)| (*version, edit)).collect();
    check_edits(&clone, dataset, &edits)?;
    progress.print_message("The final rows equal a replay in SQLite");
    Ok(report)
}

impl Benchmark<'_> {
    /// Builds the migration that follows each of `versions`.
    fn upgrade_remote(&self, versions: Range<u32>, should_switch: bool) -> Result<()> {
        let client = self.endpoint.create_client(None)?;
        let mut chain_hash = ChainHash::default();
        for (version, file) in (0..).zip(read_migration_directory(&self.migration_directory)?) {
            chain_hash = compute_chain_hash(&chain_hash, &file)?;
            if versions.contains(&version) {
                let state = client.upgrade(
                    DEFAULT_BRANCH,
                    Default::default(),
                    file,
                    chain_hash,
                    if should_switch {
                        UpgradeGoal::Switch { store_timeout: None }
                    } else {
                        UpgradeGoal::Stage
                    },
                    &mut |_| {},
                )?;
                let is_built =
                    matches!(state, UpgradeState::Switched { .. } | UpgradeState::Staged);
                ensure!(is_built, "upgrade: {state:?}");
            }
        }
        Ok(())
    }

    /// Returns `commit_count` commits of each of `agents`.
    fn create_commits(
        &mut self,
        origin: &Branch,
        agents: Range<u32>,
        commit_count: u32,
    ) -> Result<Vec<Vec<Commit>>> {
        let version = origin.get_version().0;
        let create_agent_commits = |agent: u32| {
            let create_edit = |sequence| {
                let offset = self.get_push_index(agent, sequence - 1) * EDIT_INTERVAL;
                EditBuilder::new(&self.workload, &self.dataset, (agent, sequence), version, offset)
                    .build_ordinary()
            };
            let edits: Vec<_> = (1..=commit_count).map(create_edit).collect();
            Ok((self.factory.create_commits(origin, agent, &edits)?, edits))
        };
        let (commits, edits): (Vec<_>, Vec<_>) =
            agents.into_par_iter().map(create_agent_commits).collect::<Result<_>>()?;
        self.edits.extend(edits.into_iter().flatten().map(|edit| (version, edit)));
        Ok(commits)
    }

    fn get_push_index(&self, agent: u32, commit_index: u32) -> u64 {
        u64::from(commit_index) * u64::from(self.options.clone_count) + u64::from(agent)
    }

    /// Returns the time after the start of the run at which an ordinary push is due.
    fn get_push_offset(&self, push_index: u64) -> Option<u64> {
        self.options.push_rate.map(|rate| push_index * SECOND / rate)
    }

    /// Returns a third of the duration of an open-loop run.
    fn get_event_offset(&self) -> u64 {
        self.get_push_offset(self.get_push_index(0, self.options.commit_count)).unwrap_or(0) / 3
    }

    /// Returns the pushes of each connection: first the ordinary ones, then one connection for each
    /// late clone.
    fn create_schedules(&mut self, origin: &Branch) -> Result<Vec<Vec<ScheduledPush>>> {
        let options = self.options;
        let ThroughputOptions { clone_count, connection_count, late_clone_count, .. } = *options;
        let mut schedules: Vec<_> = (0..connection_count).map(|_| Vec::new()).collect();
        let commits = self.create_commits(origin, 0..clone_count, options.commit_count)?;
        for commit_index in 0..options.commit_count {
            for (agent, commits) in (0..).zip(&commits) {
                let commits = vec![commits[commit_index as usize].clone()];
                let offset = self.get_push_offset(self.get_push_index(agent, commit_index));
                let push = ScheduledPush { agent, commits, offset };
                schedules[(agent % connection_count) as usize].push(push);
            }
        }
        if late_clone_count > 0 {
            let client = self.endpoint.create_client(None)?;
            let old_origin = self.factory.download_branch(&client, options.late_version)?;
            let agents = clone_count..clone_count + late_clone_count;
            let commits = self.create_commits(&old_origin, agents, options.late_commit_count)?;
            let third = self.get_event_offset();
            for (index, commits) in (0..).zip(commits) {
                let offset = Some(third + third * u64::from(index) / u64::from(late_clone_count));
                schedules.push(vec![ScheduledPush { agent: clone_count + index, commits, offset }]);
            }
        }
        Ok(schedules)
    }

    fn create_bulk_push(&mut self, origin: &Branch, row_count: u64) -> Result<ScheduledPush> {
        let ThroughputOptions { clone_count, late_clone_count, version, .. } = *self.options;
        let (agent, edits) =
            (clone_count + late_clone_count, [create_bulk_edit(row_count, version)]);
        let commits = self.factory.create_commits(origin, agent, &edits)?;
        self.edits.extend(edits.map(|edit| (version, edit)));
        Ok(ScheduledPush { agent, commits, offset: None })
    }

    /// Runs the event that the options select, and returns its start and end time.
    fn run_event(
        &self,
        cluster: &mut Cluster,
        clients: &Clients,
        bulk_push: Option<ScheduledPush>,
        event_time: u64,
    ) -> Result<Option<Range<u64>>> {
        sleep_until(event_time)?;
        if let Some(push) = bulk_push {
            clients.run_schedule(vec![push], None, event_time)?;
        } else if let Some(count) = self.options.first_clone_count {
            let (client, url) = (&cluster.client, &cluster.database_url);
            let create_clone = |index| {
                let directory = self.migration_directory.with_file_name(format!("clone-{index}"));
                move || client.create_clone(url, &directory, None).map(drop)
            };
            run_concurrently((0..count).map(create_clone))?;
        } else if self.options.should_upgrade {
            self.upgrade_remote(self.options.version..self.options.version + 1, true)?;
        } else if let Some(role) = self.options.restarted_role {
            let distance = usize::from(role == NodeRole::Follower);
            let node_index = (cluster.find_leader()? + distance) % cluster.nodes.len();
            cluster.nodes[node_index].kill_process();
            sleep_for(self.options.downtime_seconds * SECOND)?;
            cluster.start_nodes()?;
            self.wait_for_followers(cluster)?;
        } else {
            return Ok(None);
        }
        Ok(Some(event_time..get_time()))
    }

    fn run_pushes(
        &mut self,
        cluster: &mut Cluster,
        output_directory: &Path,
        progress: Progress,
    ) -> Result<ThroughputReport> {
        let ThroughputOptions { version, store_count, is_one_shot, .. } = *self.options;
        let origin = self.factory.download_branch(&self.endpoint.create_client(None)?, version)?;
        let schedules = self.create_schedules(&origin)?;
        let bulk_row_count = self.options.bulk_row_count;
        let bulk_push = bulk_row_count.map(|it| self.create_bulk_push(&origin, it)).transpose()?;
        if self.options.is_cold {
            self.restart_with_cold_caches(cluster)?;
        }
        progress.print_message(format_args!("Pushing {} commits", self.edits.len()));

        let chunks = &**self.factory.history.get_nodes().get_chunk_store();
        let clients = &Clients::new(&self.endpoint, chunks, &origin, store_count, is_one_shot);
        let leader_address = cluster.nodes[cluster.find_leader()?].description.address;
        cluster.reset_peak_memory()?;
        let usage_before = cluster.list_usage();
        let start_time = get_time() + SECOND;
        let (times, event) = std::thread::scope(|scope| -> Result<(Vec<PushTimes>, _)> {
            let spawn_poll = |index| scope.spawn(move || clients.run_long_poll(index));
            let polls: Vec<_> = (0..store_count).map(spawn_poll).collect();
            let spawn = |schedule| {
                let leader_hint = Some(leader_address.to_string());
                scope.spawn(move || clients.run_schedule(schedule, leader_hint, start_time))
            };
            let threads: Vec<_> = schedules.into_iter().map(spawn).collect();
            let event_time = start_time + self.get_event_offset();
            let event = self.run_event(cluster, clients, bulk_push, event_time);
            let times: Result<_> = threads.into_iter().map(join_thread).collect();
            clients.finish();
            polls.into_iter().try_for_each(join_thread)?;
            Ok((times?, event?))
        })?;
        let end_time = times.iter().flatten().map(|push| push.end).max().unwrap_or(start_time);
        let wait_start_time = get_time();
        self.wait_for_followers(cluster)?;
        let follower_lag_seconds = convert_to_seconds(get_time() - wait_start_time);

        let push_count = times.iter().map(Vec::len).sum::<usize>() as f64;
        let seconds = convert_to_seconds(end_time - start_time);
        let compute_cost = |(after, before): (Usage, Usage)| NodeCost {
            cpu_microseconds_per_push: (after.cpu_seconds - before.cpu_seconds) * 1e6 / push_count,
            dirtied_megabytes_per_second: after.written_bytes.saturating_sub(before.written_bytes)
                as f64
                / 1e6
                / seconds,
            peak_resident_mib: after.peak_resident_mib,
        };
        let mut nodes =
            Vec::from_iter(cluster.list_usage().into_iter().zip(usage_before).map(compute_cost));
        nodes.swap(0, cluster.find_leader()?);
        nodes.retain(|_| self.options.restarted_role.is_none());
        let (ordinary, late) = times.split_at(self.options.connection_count as usize);
        let classes = [("ordinary", ordinary), ("late", late)];
        write_samples(&output_directory.join("samples.csv"), &classes)?;
        Ok(ThroughputReport {
            pushes_per_second: push_count / seconds,
            ordinary_pushes: summarize_pushes(ordinary, 0..u64::MAX),
            late_pushes: summarize_pushes(late, 0..u64::MAX),
            event_seconds: event.as_ref().map(|event| convert_to_seconds(event.end - event.start)),
            pushes_during_event: summarize_pushes(ordinary, event.unwrap_or_default()),
            least_served_fraction: compute_least_served_fraction(ordinary),
            nodes,
            follower_lag_seconds,
        })
    }

    fn restart_with_cold_caches(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.nodes.iter_mut().for_each(Node::kill_process);
        cluster.start_nodes()?;
        cluster.wait_for_voters(NODE_TIMEOUT)?;
        self.wait_for_followers(cluster)?;
        sleep_for(WARM_UP_DURATION)?;
        let mut stores = cluster.nodes.iter().map(|it| it.description.data_directory.join("store"));
        stores.try_for_each(|directory| evict_cached_pages(&directory))
    }

    /// A node answers a request for the database's status only when it has applied every push.
    fn wait_for_followers(&self, cluster: &Cluster) -> Result<()> {
        for node in &cluster.nodes {
            let scheme = cluster.database_url.split_once("://").unwrap_or_default().0;
            let url = format!("{scheme}://{}/tracker", node.description.address).parse()?;
            let client = Endpoint { url, ..self.endpoint.clone() }.create_client(None)?;
            let get_status = || Ok(client.get_database_status()?);
            retry_until(get_time() + NODE_TIMEOUT, MILLISECOND, get_status)?;
        }
        Ok(())
    }
}
