//! `fleet mirror`: what one host pays for receiving the fleet's commits.
//!
//! Without a fetch daemon, it times the pull of a backlog and then queries over that tail of deltas,
//! beside the same queries over compacted trees. With one, it measures the host's CPU time, disk writes
//! and sync latency while the other clones push at a fixed rate.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use anabranch_client::{ConflictPolicy, GarbageCollector, Options, Repository, TailPolicy};
use anabranch_history::Branch;
use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde_json::Value;

use super::{Benchmark, time_command};
use crate::cluster::Cluster;
use crate::dataset::IssueId;
use crate::driver::cost::HostCost;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, join_thread, run_concurrently};
use crate::files::measure_disk_use;
use crate::process::{run_tool, stop_daemons};
use crate::product::Product;
use crate::record::SyncOutput;
use crate::report::Distribution;
use crate::throughput::clients::{Clients, Endpoint, ScheduledPush};
use crate::throughput::commits::CommitFactory;
use crate::time::{MILLISECOND, SECOND, get_time, sleep_until};
use crate::workload::Workload;

const CLONE_COUNT: u32 = 3400;
/// The first agents are the clones of the measured host, which makes their share of the commits.
const HOST_CLONE_COUNT: u32 = 34;
const CONNECTION_COUNT: u32 = 64;
/// The time for which each query is repeated, on each clone and through each interface.
const QUERY_DURATION: u64 = 2 * SECOND;

/// In each, `$issue` stands for a recent issue.
const QUERIES: [(&str, &str); 7] = [
    ("point select", "SELECT * FROM issues WHERE id = '$issue'"),
    (
        "indexed range",
        "SELECT * FROM events WHERE issue_id = '$issue' ORDER BY created_at LIMIT 50",
    ),
    ("latest events", "SELECT * FROM events ORDER BY created_at DESC, id DESC LIMIT 50"),
    (
        "page with joins",
        "SELECT id, (SELECT count(*) FROM comments WHERE issue_id = issues.id), \
         (SELECT count(*) FROM dependencies WHERE issue_id = issues.id) \
         FROM issues WHERE id >= '$issue' ORDER BY id LIMIT 50",
    ),
    (
        "ready work",
        "SELECT id FROM issues WHERE status = 'open' AND NOT EXISTS (SELECT 1 FROM dependencies d \
         JOIN issues b ON b.id = d.depends_on_id WHERE d.issue_id = issues.id AND b.status <> 'closed') \
         ORDER BY updated_at DESC, id LIMIT 50",
    ),
    ("search", "SELECT count(*) FROM issues WHERE title LIKE '%ab%'"),
    ("scan", "SELECT count(*) FROM events WHERE kind = 'updated'"),
];

#[derive(clap::Args)]
pub struct MirrorOptions {
    /// Rows in the database
    #[arg(long = "rows", value_name = "N", default_value_t = 6_000_000)]
    row_count: u64,
    /// Commits in each pull without a fetch daemon
    #[arg(long = "backlogs", value_name = "COMMITS", value_delimiter = ',')]
    backlog_counts: Vec<u32>,
    /// Time queries after each of those pulls
    #[arg(long = "queries")]
    times_queries: bool,
    /// Commits in each tail that grows as beside a fetch daemon that does not compact. Queries are timed on it
    #[arg(long = "tails", value_name = "COMMITS", value_delimiter = ',')]
    tail_counts: Vec<u32>,
    /// The fleet's commits a second in each run with a fetch daemon
    #[arg(long = "rates", value_name = "COMMITS_PER_SECOND", value_delimiter = ',')]
    rates: Vec<u32>,
    /// The length of each of those runs
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 120)]
    duration_seconds: u32,
    /// Parent of the host's directory. With the nodes on a tmpfs, the disk counts only the host's
    /// writes [default: the run's directory]
    #[arg(long, value_name = "DIRECTORY")]
    host_directory: Option<PathBuf>,
    /// The host's cores, in the syntax of `taskset --cpu-list` [default: all]
    #[arg(long, value_name = "LIST")]
    host_cores: Option<String>,
    /// Nodes of the remote
    #[arg(long = "nodes", value_name = "N", default_value_t = 3)]
    node_count: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    directories: DirectoryOptions,
}

struct Host<'a> {
    options: &'a MirrorOptions,
    benchmark: Benchmark<'a>,
    endpoint: Endpoint,
    factory: CommitFactory,
    /// The state on which the other clones commit. They never pull.
    origin: Branch,
}

/// Prints each measurement to stderr as it is taken, and fails at the first failed check.
pub fn measure_mirror(options: &MirrorOptions, product: &Product) -> Result<()> {
    ensure!(!options.rates.contains(&0), "--rates must be positive");
    let workload = Workload::new_small(options.row_count, CLONE_COUNT, 1, options.seed);
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let cluster = Cluster::start(product, &directories, options.node_count)?;
    let (client, url, work) = (&cluster.client, &cluster.database_url, directories.work.path());
    load_database(client, &workload, url, work, progress)?;
    let parent = options.host_directory.as_deref().unwrap_or(work);
    let directory = tempfile::Builder::new().prefix("host-").tempdir_in(parent)?;
    let benchmark = Benchmark {
        client,
        url,
        directory: directory.path().to_owned(),
        dataset: workload.create_dataset(),
        workload,
        progress,
        sequence: AtomicU32::new(1),
    };
    let (endpoint, factory) = (Endpoint::from_cluster(&cluster)?, CommitFactory::new());
    let mut host = Host { options, benchmark, endpoint, factory, origin: Branch::default() };
    let result = host.run_measurements();
    stop_daemons(directory.path());
    result
}

impl Host<'_> {
    fn run_measurements(&mut self) -> Result<()> {
        for &commit_count in &self.options.backlog_counts {
            self.update_origin()?;
            let pull = |clone: &Product, _: &Path| self.time_backlog(clone, commit_count);
            self.compare_with_compacted(self.options.times_queries, pull)?;
        }
        for &commit_count in &self.options.tail_counts {
            self.update_origin()?;
            self.compare_with_compacted(true, |_, directory| {
                self.grow_tail(directory, commit_count)
            })?;
        }
        for &rate in &self.options.rates {
            self.update_origin()?;
            self.follow_fleet(rate)?;
        }
        Ok(())
    }

    fn update_origin(&mut self) -> Result<()> {
        self.origin = self.factory.download_branch(&self.endpoint.create_client(None)?, 1)?;
        Ok(())
    }

    /// Calls `run` on a thread that has the host's cores, which the processes that it starts inherit.
    fn run_on_host<T: Send>(&self, run: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let run_pinned = || {
            if let Some(cores) = &self.options.host_cores {
                let thread = std::fs::read_link("/proc/thread-self")?;
                let thread_id = thread.file_name().unwrap_or_default();
                let mut command = Command::new("taskset");
                run_tool(command.args(["-cp", cores]).arg(thread_id).stdout(Stdio::null()))?;
            }
            run()
        };
        std::thread::scope(|scope| join_thread(scope.spawn(run_pinned)))
    }

    fn create_clone(&self, client: &Product, name: &str) -> Result<Product> {
        let Benchmark { url, directory, .. } = &self.benchmark;
        client.create_clone(url, &directory.join(name), Some(&directory.join("store")))
    }

    /// Returns `commit_count` pushes of one commit each, at `rate` a second or else without pauses.
    fn create_pushes(&self, commit_count: u32, rate: Option<u32>) -> Result<Vec<ScheduledPush>> {
        let agent_count = CLONE_COUNT - HOST_CLONE_COUNT;
        let round_count = commit_count.div_ceil(agent_count);
        let first_sequence = self.benchmark.sequence.fetch_add(round_count, Ordering::Relaxed);
        let create_agent_pushes = |number: u32| -> Result<Vec<_>> {
            let (agent, indexes) =
                (HOST_CLONE_COUNT + number, (number..commit_count).step_by(agent_count as usize));
            let sequences = (first_sequence..).take(indexes.len());
            let edits =
                Vec::from_iter(sequences.map(|it| self.benchmark.create_edit(agent, it, 1)));
            let commits = self.factory.create_commits(&self.origin, agent, &edits)?;
            let create_push = |(index, commit)| {
                let offset = rate.map(|rate| u64::from(index) * SECOND / u64::from(rate));
                (index, ScheduledPush { agent, commits: vec![commit], offset })
            };
            Ok(indexes.zip(commits).map(create_push).collect())
        };
        let pushes: Result<Vec<_>> =
            (0..agent_count).into_par_iter().map(create_agent_pushes).collect();
        let mut pushes = Vec::from_iter(pushes?.into_iter().flatten());
        pushes.sort_by_key(|(index, _)| *index);
        Ok(pushes.into_iter().map(|(_, push)| push).collect())
    }

    fn send_pushes(
        &self,
        pushes: Vec<ScheduledPush>,
        connection_count: u32,
        start_time: u64,
    ) -> Result<()> {
        let chunks = &**self.factory.history.get_nodes().get_chunk_store();
        let clients = &Clients::new(&self.endpoint, chunks, &self.origin, 0, false);
        let mut schedules: Vec<_> = (0..connection_count).map(|_| Vec::new()).collect();
        for push in pushes {
            schedules[(push.agent % connection_count) as usize].push(push);
        }
        let run = |schedule| move || clients.run_schedule(schedule, None, start_time).map(drop);
        run_concurrently(schedules.into_iter().map(run))
    }

    /// Fails unless the rows of `clone` have the remote's root hash.
    fn require_remote_root(&self, clone: &Product) -> Result<()> {
        let status = self.endpoint.create_client(None)?.get_database_status()?;
        let expected = status.branches[0].root_hash.to_string();
        let actual = &time_command::<Value>(clone, &["verify"])?.1["root_hash"];
        ensure!(actual == &expected, "the host has the root {actual}, not {expected}");
        Ok(())
    }

    fn time_backlog(&self, clone: &Product, commit_count: u32) -> Result<()> {
        // One connection gives each commit its own entry.
        self.send_pushes(self.create_pushes(commit_count, None)?, 1, get_time())?;
        let (duration, output) =
            self.run_on_host(|| time_command::<SyncOutput>(clone, &["pull"]))?;
        let (pulled_count, byte_count) = (output.pulled_commit_count, output.bytes_received);
        ensure!(pulled_count == u64::from(commit_count), "a pull brought {pulled_count} commits");
        self.benchmark.progress.print_message(format_args!(
            "Pull of {commit_count} commits without a daemon: {} ms, {byte_count} bytes",
            duration / MILLISECOND
        ));
        Ok(())
    }

    /// Pulls `commit_count` commits into the clone in `directory` while they are pushed, as deltas.
    fn grow_tail(&self, directory: &Path, commit_count: u32) -> Result<()> {
        let tail_policy = TailPolicy {
            assumes_daemon: true,
            commit_count: commit_count.into(),
            ..TailPolicy::default()
        };
        let (credentials, garbage_collector) =
            (Some(self.endpoint.credentials.clone()), GarbageCollector::Manual);
        let options = Options { tail_policy, credentials, garbage_collector, ..Options::default() };
        let (clone, pushes) =
            (Repository::open(directory, options)?, self.create_pushes(commit_count, None)?);
        let mut pull_count = 1;
        std::thread::scope(|scope| {
            let pusher = scope.spawn(|| self.send_pushes(pushes, CONNECTION_COUNT, get_time()));
            while !pusher.is_finished() {
                clone.pull(None, ConflictPolicy::Stop)?;
                pull_count += 1;
            }
            join_thread(pusher)
        })?;
        clone.pull(None, ConflictPolicy::Stop)?;
        let message = format_args!("A tail of {commit_count} commits, from {pull_count} pulls");
        self.benchmark.progress.print_message(message);
        Ok(())
    }

    /// Lets `pull` give a new clone a tail, and checks its rows. With `times_queries`, it compares queries
    /// on that clone and on one with the same rows and no tail.
    fn compare_with_compacted(
        &self,
        times_queries: bool,
        pull: impl FnOnce(&Product, &Path) -> Result<()>,
    ) -> Result<()> {
        let client = self.benchmark.client.without_daemon();
        let names = ["tail", "compacted"].map(|name| format!("{name}-{}", get_time()));
        let directories = names.each_ref().map(|name| self.benchmark.directory.join(name));
        let (tail, compacted) =
            (self.create_clone(&client, &names[0])?, self.create_clone(&client, &names[1])?);
        tail.execute_command(&["gc"])?;
        pull(&tail, &directories[0])?;
        compacted.execute_command(&["gc"])?;
        compacted.execute_command(&["pull"])?;
        if times_queries {
            let clones = [(&tail, &*directories[0]), (&compacted, &*directories[1])];
            self.run_on_host(|| QUERIES.iter().try_for_each(|it| self.time_query(clones, *it)))?;
        }
        self.require_remote_root(&tail)?;
        Ok(directories.iter().try_for_each(std::fs::remove_dir_all)?)
    }

    /// Runs a query alternately on a clone with a tail and on one without, and compares the results.
    fn time_query(&self, clones: [(&Product, &Path); 2], (name, text): (&str, &str)) -> Result<()> {
        let issue_count = self.benchmark.dataset.issue_count;
        let compare = |run: &mut dyn FnMut(usize, &str) -> Result<String>| -> Result<String> {
            let (mut durations, start_time) = ([Vec::new(), Vec::new()], get_time());
            for number in (0..).take_while(|&it| it < 3 || get_time() < start_time + QUERY_DURATION)
            {
                let issue = IssueId(issue_count - 1 - number * 7 % issue_count.min(1000));
                let (sql, mut results) = (text.replace("$issue", &issue.to_string()), Vec::new());
                for index in [number as usize % 2, (number as usize + 1) % 2] {
                    let query_time = std::time::Instant::now();
                    results.push(run(index, &sql)?);
                    durations[index].push(query_time.elapsed());
                }
                ensure!(results[0] == results[1], "{sql} has the results {results:?}");
            }
            let [tail, compacted] = durations.map(|mut durations| {
                durations.sort_unstable();
                durations[durations.len() / 2].as_secs_f64() * 1e3
            });
            Ok(format!("{tail:.3} against {compacted:.3} ms ({:.2})", tail / compacted))
        };
        let command_line = compare(&mut |index, sql| {
            Ok(time_command::<Value>(clones[index].0, &["sql", sql])?.1.to_string())
        })?;
        let connect =
            |(_, directory)| Repository::open(directory, Options::default())?.connect_sql();
        let mut connections = [connect(clones[0])?, connect(clones[1])?];
        let library = compare(&mut |index, sql| {
            Ok(format!("{:?}", connections[index].query(sql, &[])?.rows))
        })?;
        self.benchmark.progress.print_message(format_args!(
            "  {name}, with the tail against without: new process {command_line}; library {library}"
        ));
        Ok(())
    }

    fn follow_fleet(&self, rate: u32) -> Result<()> {
        let Benchmark { client, directory, progress, .. } = &self.benchmark;
        let create_clone = |agent| self.create_clone(client, &format!("agent-{rate}-{agent}"));
        let clones: Vec<_> = self.run_on_host(|| {
            let clones = (0..HOST_CLONE_COUNT).map(create_clone).collect::<Result<Vec<_>>>()?;
            clones[0].execute_command(&["gc"]).map(|()| clones)
        })?;
        let pushes = self.create_pushes(rate * self.options.duration_seconds, Some(rate))?;
        let start_time = get_time() + SECOND;
        let period = start_time..start_time + u64::from(self.options.duration_seconds) * SECOND;
        progress.print_message(format_args!("Pushing {rate} commits a second"));
        let (cost, durations) = std::thread::scope(|scope| -> Result<_> {
            let pusher = scope.spawn(|| self.send_pushes(pushes, CONNECTION_COUNT, start_time));
            let cost = scope.spawn(|| HostCost::measure(&client.binary, directory, period.clone()));
            let durations = self.run_on_host(|| self.time_syncs(&clones, rate, period.clone()));
            join_thread(pusher)?;
            Ok((join_thread(cost)?, durations?))
        })?;
        progress.print_message(format_args!(
            "At {rate} commits a second: {cost}; store {} MB; syncs {}; the last push {} ms late",
            measure_disk_use(&directory.join("store"))? / 1_000_000,
            Distribution::new(durations),
            get_time().saturating_sub(period.end) / MILLISECOND
        ));
        clones.iter().try_for_each(|clone| clone.execute_command(&["pull"]))?;
        self.require_remote_root(&clones[0])
    }

    /// Lets `clones` commit and sync in turn during `period`. Each sync is timed from its due time.
    fn time_syncs(&self, clones: &[Product], rate: u32, period: Range<u64>) -> Result<Vec<u64>> {
        let interval = SECOND * u64::from(CLONE_COUNT) / u64::from(rate);
        let run_agent = |agent: u32, clone: &Product| -> Result<Vec<u64>> {
            let first_time = period.start + interval * u64::from(agent) / clones.len() as u64;
            let time_sync = |due_time| {
                // The commit is made shortly before, as by an agent.
                sleep_until(due_time - interval.min(SECOND) / 2)?;
                self.benchmark.commit_edit(clone, agent)?;
                sleep_until(due_time)?;
                let (_, output) = time_command::<SyncOutput>(clone, &["sync"])?;
                ensure!(output.acknowledged_commits.len() == 1, "a sync did not push its commit");
                Ok(get_time() - due_time)
            };
            (first_time..period.end).step_by(interval as usize).map(time_sync).collect()
        };
        std::thread::scope(|scope| {
            let spawn = |(agent, clone)| scope.spawn(move || run_agent(agent, clone));
            let threads = Vec::from_iter((0..).zip(clones).map(spawn));
            let durations: Result<Vec<_>> = threads.into_iter().map(join_thread).collect();
            Ok(durations?.concat())
        })
    }
}
