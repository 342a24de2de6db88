//! `fleet watch`: the time from a commit's acknowledgement until every watcher has it.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anabranch_client::{
    CloneRequest, CommitId, ConflictPolicy, Credentials, GarbageCollector, Options, PushOptions,
    Repository, ResultSet, ScriptOptions, WatchOptions,
};
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Serialize;

use crate::cluster::Cluster;
use crate::driver::{DirectoryOptions, Progress, join_thread};
use crate::process::Process;
use crate::procfs::read_machine_cpu_seconds;
use crate::product::{Product, convert_path};
use crate::report::Distribution;
use crate::time::{
    MILLISECOND, SECOND, check_interrupt, convert_to_seconds, get_time, retry_until, sleep_until,
};

const SCHEMA: &str = "CREATE TABLE issues (id BIGINT PRIMARY KEY, title TEXT NOT NULL)";
const WRITER_COUNT: usize = 16;
/// The time that the watchers have for their start, and for the last commit.
const TIMEOUT: u64 = 120 * SECOND;
const LEADER_DOWNTIME: u64 = SECOND;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Interface {
    /// A process of `anabranch watch` for each watcher
    Command,
    /// A thread with a `Watcher` for each watcher
    Library,
}

#[derive(clap::Args)]
pub struct WatchBenchmarkOptions {
    /// What the watchers use
    #[arg(long, default_value = "command")]
    interface: Interface,
    #[arg(long = "watchers", value_name = "N", default_value_t = 1000)]
    watcher_count: usize,
    /// Further processes of `anabranch watch`, whose output is never read
    #[arg(long = "stalled", value_name = "N", default_value_t = 0)]
    stalled_count: usize,
    #[arg(long = "commits", value_name = "N", default_value_t = 2000)]
    commit_count: usize,
    /// Commits a second, on a fixed schedule
    #[arg(long, value_name = "N", default_value_t = 28)]
    rate: u64,
    /// Kill the leader after a third of the commits, and pause the next one after two thirds
    #[arg(long = "faults")]
    has_faults: bool,
    #[command(flatten)]
    directories: DirectoryOptions,
}

#[derive(Serialize)]
pub struct WatchReport {
    /// From the return of a push until the last watcher has its commit.
    last_watcher: Distribution,
    /// The same for each watcher.
    each_watcher: Distribution,
    /// From the time at which a commit was due until its push returned.
    push: Distribution,
    /// The processor time of all nodes together, and of the whole machine, for each second.
    node_core_count: Option<f64>,
    machine_core_count: Option<f64>,
    node_peak_mib: u64,
}

impl std::fmt::Display for WatchReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(formatter, "Last watcher: {}", self.last_watcher)?;
        writeln!(formatter, "Each watcher: {}", self.each_watcher)?;
        writeln!(formatter, "Push: {}", self.push)?;
        if let Some((nodes, machine)) = self.node_core_count.zip(self.machine_core_count) {
            write!(formatter, "Cores: {nodes:.2} of the nodes, {machine:.2} in all; ")?;
        }
        writeln!(formatter, "largest node: {} MiB", self.node_peak_mib)
    }
}

/// The commits that one watcher has received, each with the time of its arrival.
type Arrivals = Vec<(CommitId, u64)>;

struct Push {
    commit_id: CommitId,
    due_time: u64,
    end_time: u64,
}

/// Fails unless each watcher receives exactly the commits of the remote's log, in order.
pub fn measure_watchers(options: &WatchBenchmarkOptions, product: &Product) -> Result<WatchReport> {
    ensure!(options.rate > 0, "--rate must be positive");
    let directories = options.directories.create_directories()?;
    let mut cluster = Cluster::start_with_tls(product, &directories, &[])?;
    let get_path = |name: &str| directories.work.path().join(name);
    create_database(&cluster, &get_path("founder"))?;
    let clone = create_clone(&cluster, get_path("watched"))?;
    let writers =
        (0..WRITER_COUNT).map(|index| create_clone(&cluster, get_path(&format!("writer-{index}"))));
    let writers = writers.collect::<Result<Vec<_>>>()?;
    let command = cluster.client.with_clone_directory(clone.get_directory());
    let spawn_watcher =
        |_| Process::spawn(command.create_command(&["watch"]).stdout(Stdio::piped()));
    let process_count =
        options.watcher_count * usize::from(options.interface == Interface::Command);
    let mut processes = (0..process_count + options.stalled_count)
        .map(spawn_watcher)
        .collect::<Result<Vec<_>>>()?;

    // The first commit is not timed. It shows that each watcher is connected.
    let (started_count, finished_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let receive = |read_commit: &mut dyn FnMut() -> Result<CommitId>| -> Result<Arrivals> {
        read_commit()?;
        started_count.fetch_add(1, Ordering::Relaxed);
        let arrivals =
            (0..options.commit_count).map(|_| Ok((read_commit()?, get_time()))).collect();
        finished_count.fetch_add(1, Ordering::Relaxed);
        arrivals
    };
    let wait_for_watchers = |count: &AtomicUsize| {
        retry_until(get_time() + TIMEOUT, 10 * MILLISECOND, || {
            let count = count.load(Ordering::Relaxed);
            ensure!(count == options.watcher_count, "only {count} watchers have all commits");
            Ok(())
        })
    };
    let (pushes, arrivals, core_counts) = std::thread::scope(|scope| {
        let mut outputs = processes.iter_mut().take(process_count).map(|it| it.child.stdout.take());
        let spawn_reader = |_| match outputs.next().flatten() {
            Some(output) => scope.spawn(|| read_lines(BufReader::new(output), receive)),
            None => scope.spawn(|| read_feed(&clone, receive)),
        };
        let readers = Vec::from_iter((0..options.watcher_count).map(spawn_reader));
        let mut run_writers = || {
            push_row(&writers[0], -1)?;
            wait_for_watchers(&started_count)?;
            let (start_time, start_seconds) = (get_time(), read_cpu_seconds(&cluster));
            let pushes = push_commits(options, &writers, &mut cluster)?;
            let (seconds, end_seconds) =
                (convert_to_seconds(get_time() - start_time), read_cpu_seconds(&cluster));
            let core_counts =
                [0, 1].map(|index| (end_seconds[index] - start_seconds[index]) / seconds);
            wait_for_watchers(&finished_count).map(|()| (pushes, core_counts))
        };
        let result = run_writers();
        processes.clear();
        let arrivals = readers.into_iter().map(join_thread).collect::<Result<Vec<_>>>();
        result.and_then(|(pushes, core_counts)| Ok((pushes, arrivals?, core_counts)))
    })?;
    check_arrivals(&clone, &pushes, &arrivals)?;

    let end_times = HashMap::<_, _>::from_iter(pushes.iter().map(|it| (it.commit_id, it.end_time)));
    let get_delay = |(id, time): &(CommitId, u64)| time.saturating_sub(end_times[id]);
    let get_last_delay = |index: usize| arrivals.iter().map(|it| get_delay(&it[index])).max();
    let [node_core_count, machine_core_count] =
        core_counts.map(|it| (!options.has_faults).then_some(it));
    Ok(WatchReport {
        last_watcher: Distribution::new((0..pushes.len()).filter_map(get_last_delay).collect()),
        each_watcher: Distribution::new(arrivals.iter().flatten().map(get_delay).collect()),
        push: Distribution::new(pushes.iter().map(|it| it.end_time - it.due_time).collect()),
        node_core_count,
        machine_core_count,
        node_peak_mib: cluster.read_peak_mib(),
    })
}

fn read_cpu_seconds(cluster: &Cluster) -> [f64; 2] {
    [cluster.list_cpu_seconds().iter().sum(), read_machine_cpu_seconds().unwrap_or_default()]
}

fn create_database(cluster: &Cluster, path: &Path) -> Result<()> {
    cluster.client.execute_command(&["init", convert_path(path)?])?;
    let founder = cluster.client.with_clone_directory(path);
    founder.execute_command(&["sql", SCHEMA])?;
    founder.execute_command(&["remote", "add", "origin", &cluster.database_url])?;
    founder.execute_command(&["push"])
}

fn create_clone(cluster: &Cluster, path: PathBuf) -> Result<Repository> {
    let ca_certificate = cluster.ca_file.as_ref().map(std::fs::read).transpose()?;
    let options = Options {
        credentials: Some(Credentials { token: cluster.token.clone(), ca_certificate }),
        garbage_collector: GarbageCollector::Manual,
        ..Options::default()
    };
    Ok(Repository::clone_from(&cluster.database_url, &path, CloneRequest::default(), options)?)
}

fn push_row(writer: &Repository, id: i64) -> Result<CommitId> {
    let options = ScriptOptions {
        commit_message: Some("Add an issue"),
        parameters: &[id.into()],
        ..Default::default()
    };
    let sql = "INSERT INTO issues VALUES ($1, printf('%80d', $1))";
    let report = writer.connect_sql()?.execute_script(sql, options, &mut ResultSet::default())?;
    writer.push(PushOptions::default())?;
    report.commit.context("the insert made no commit")
}

fn push_commits(
    options: &WatchBenchmarkOptions,
    writers: &[Repository],
    cluster: &mut Cluster,
) -> Result<Vec<Push>> {
    let (start_time, next_index) = (get_time(), AtomicUsize::new(0));
    let get_due_time = |index: usize| start_time + index as u64 * SECOND / options.rate;
    let run_writer = |writer: &Repository| -> Result<Vec<Push>> {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        let push = |index| {
            sleep_until(get_due_time(index))?;
            let commit_id = push_row(writer, index as i64)?;
            Ok(Push { commit_id, due_time: get_due_time(index), end_time: get_time() })
        };
        indexes.take_while(|index| *index < options.commit_count).map(push).collect()
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(writers.iter().map(|it| scope.spawn(|| run_writer(it))));
        if options.has_faults {
            sleep_until(get_due_time(options.commit_count / 3))?;
            cluster.restart_leader(LEADER_DOWNTIME, Progress::default())?;
            cluster.wait_for_voters(TIMEOUT)?;
            sleep_until(get_due_time(options.commit_count * 2 / 3))?;
            let leader = cluster.find_leader()?;
            cluster.nodes[leader].send_signal(Signal::STOP);
            let result = sleep_until(get_time() + LEADER_DOWNTIME);
            cluster.nodes[leader].send_signal(Signal::CONT);
            result?;
        }
        let pushes = threads.into_iter().map(join_thread).collect::<Result<Vec<_>>>()?;
        Ok(pushes.into_iter().flatten().collect())
    })
}

type Receiver<'a> = &'a mut dyn FnMut() -> Result<CommitId>;

fn read_lines(
    output: impl BufRead,
    receive: impl Fn(Receiver) -> Result<Arrivals>,
) -> Result<Arrivals> {
    let mut lines = output.lines();
    receive(&mut || {
        let line = lines.next().context("a watcher has exited")??;
        ensure!(line.matches(r#""kind":"insert""#).count() == 1, "unexpected changes: {line}");
        let id = line.split_once(r#""id":""#).and_then(|(_, rest)| rest.split_once('"'));
        id.and_then(|(id, _)| id.parse().ok()).with_context(|| format!("no commit ID: {line}"))
    })
}

fn read_feed(
    clone: &Repository,
    receive: impl Fn(Receiver) -> Result<Arrivals>,
) -> Result<Arrivals> {
    let mut watcher = clone.watch(WatchOptions::default())?;
    receive(&mut || {
        let deadline = get_time() + TIMEOUT;
        loop {
            if let Some(commit) = watcher.wait_for_commit(Duration::from_secs(1))? {
                let changes = commit.changes.collect::<Result<Vec<_>, _>>()?;
                ensure!(changes.len() == 1, "unexpected changes: {changes:?}");
                return Ok(commit.info.id);
            }
            check_interrupt()?;
            ensure!(get_time() < deadline, "a watcher has received no further commit");
        }
    })
}

fn check_arrivals(clone: &Repository, pushes: &[Push], arrivals: &[Arrivals]) -> Result<()> {
    clone.pull(None, ConflictPolicy::Stop)?;
    let log = clone.read_log(None)?.map(|commit| Ok(commit?.commit_id));
    let mut expected = log.collect::<Result<Vec<_>>>()?;
    expected.pop();
    expected.reverse();
    for (index, arrivals) in arrivals.iter().enumerate() {
        ensure!(
            arrivals.iter().map(|it| &it.0).eq(&expected),
            "watcher {index} differs from the log"
        );
    }
    let mut acknowledged = Vec::from_iter(pushes.iter().map(|push| push.commit_id));
    acknowledged.sort();
    expected.sort();
    ensure!(acknowledged == expected, "the log differs from the acknowledged commits");
    Ok(())
}
