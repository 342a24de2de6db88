//! `fleet overload`: throughput at a multiple of the capacity, and the return to normal latency after
//! an outage, for simulated clones on a local cluster with TLS.
//!
//! The nodes get few processors, so that the clients on the others can overload them.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::agent::Agent;
use super::record::SyncStatus;
use super::scheduler::run_steps;
use super::{Fleet, Simulation};
use crate::cluster::Cluster;
use crate::driver::load::load_database;
use crate::driver::{DirectoryOptions, Progress, join_thread, run_concurrently};
use crate::product::{BULK_TIMEOUT, Product, get_first_cell};
use crate::random::{Random, Stream};
use crate::report::Distribution;
use crate::throughput::clients::Endpoint;
use crate::time::{MILLISECOND, SECOND, convert_to_seconds, get_time, sleep_for, sleep_until};
use crate::workload::Workload;
use crate::workload::schedule::Action;

const MAX_COMMITS_PER_CLONE: usize = 120;
/// The capacity is the best throughput among these numbers of clients in a closed loop.
const CLOSED_LOOP_CLIENT_COUNTS: [usize; 2] = [64, 256];
const CLOSED_LOOP_DURATION: u64 = 5 * SECOND;
const OVERLOAD_DURATION: u64 = 20 * SECOND;
/// The time before and after the outage.
const NORMAL_DURATION: u64 = 10 * SECOND;
/// A sync that takes longer does not have normal latency.
const MAX_NORMAL_LATENCY: u64 = 250 * MILLISECOND;
const RETRY_INTERVAL: u64 = SECOND;

#[derive(clap::Args)]
pub struct OverloadOptions {
    #[arg(long = "clones", value_name = "N", default_value_t = 3400)]
    clone_count: u32,
    /// Processors of each node
    #[arg(long = "node-cores", value_name = "N", default_value_t = 1)]
    node_core_count: usize,
    /// The offered load as a multiple of the capacity; 0 omits that part
    #[arg(long = "factor", value_name = "N", default_value_t = 3)]
    load_factor: u32,
    /// Pause all nodes for this long; 0 omits that part
    #[arg(long = "outage", value_name = "SECONDS", default_value_t = 180)]
    outage_seconds: u64,
    /// The load around the outage
    #[arg(long = "rate", value_name = "SYNCS_PER_SECOND", default_value_t = 150)]
    normal_rate: u32,
    /// Open a new connection for each sync, and run no long polls, as stores without a daemon do
    #[arg(long = "one-shot")]
    is_one_shot: bool,
    #[command(flatten)]
    directories: DirectoryOptions,
}

/// Prints the measurements. Fails if the remote has lost or repeated a commit.
pub fn measure_overload(options: &OverloadOptions, product: &Product) -> Result<()> {
    let workload = Workload {
        simulated_clone_count: options.clone_count,
        has_fetch_daemons: !options.is_one_shot,
        ..Workload::new_small(180 * u64::from(options.clone_count + 2), 2, 1, 1)
    };
    workload.validate()?;
    let (directories, progress) = (options.directories.create_directories()?, Progress::start());
    let work_directory = directories.work.path();
    let mut cluster = Cluster::create(product, &directories, 3, true)?;
    start_pinned_nodes(&mut cluster, options.node_core_count)?;
    load_database(&cluster.client, &workload, &cluster.database_url, work_directory, progress)?;
    let endpoint = Endpoint::from_cluster(&cluster)?;
    let action = (0, Action::CommitAndSync { contested_issue: None });
    let mut simulation =
        Simulation::create_with(&workload, 0, endpoint, work_directory, |_, _| {
            vec![action; MAX_COMMITS_PER_CLONE]
        })?;
    let (result, _) = simulation.run_beside_long_polls(get_time(), |fleet, agents| {
        // The first sync of a clone also registers it.
        run_closed_loop(fleet, agents, CLOSED_LOOP_CLIENT_COUNTS[1], 0)?;
        if options.load_factor > 0 {
            exceed_capacity(fleet, agents, options.load_factor)?;
        }
        if options.outage_seconds > 0 {
            pause_nodes(fleet, agents, &mut cluster, options)?;
        }
        agents
            .iter_mut()
            .filter(|it| !it.pending.is_empty())
            .try_for_each(|agent| agent.upgrade_and_deliver(fleet))?;
        Ok(agents.iter().map(|agent| u64::from(agent.sequence)).sum::<u64>())
    })?;
    let expected_count = result?;
    let clone =
        cluster.client.create_lazy_clone(&cluster.database_url, &work_directory.join("final"))?;
    let json = clone.query_json(&["sql", "SELECT sum(commit_count) FROM agents"], BULK_TIMEOUT)?;
    let is_exact = get_first_cell(&json).is_some_and(|cell| cell == expected_count);
    ensure!(is_exact, "the clones made {expected_count} commits, but the remote has {json}");
    println!("The remote has applied each of {expected_count} commits once");
    Ok(())
}

/// Gives each node `core_count` of this thread's processors, and keeps the others.
fn start_pinned_nodes(cluster: &mut Cluster, core_count: usize) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    let total_count = core_count * cluster.nodes.len();
    ensure!((1..cores.len()).contains(&total_count), "--node-cores must leave processors free");
    let pin_thread = |cores: &[usize]| {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        sched_setaffinity(None, &set)
    };
    for (node, cores) in cluster.nodes.iter_mut().zip(cores.chunks(core_count)) {
        pin_thread(cores)?;
        node.start_process()?;
    }
    pin_thread(&cores[total_count..])?;
    cluster.wait_for_voters(60 * SECOND)
}

fn commit_and_sync(fleet: &Fleet, agent: &mut Agent, due_time: u64) -> Result<SyncStatus> {
    let has_rows = (agent.sequence as usize) < MAX_COMMITS_PER_CLONE;
    ensure!(has_rows, "a clone has made {MAX_COMMITS_PER_CLONE} commits; raise --clones");
    agent.commit_and_sync(fleet, due_time - fleet.start_time)
}

/// Returns the accepted syncs that end in `period`, as ranges of time.
fn list_accepted_syncs(fleet: &Fleet, period: &Range<u64>) -> Vec<Range<u64>> {
    let syncs = fleet.syncs.lock();
    let accepted = syncs.iter().filter(|sync| sync.status == SyncStatus::Accepted);
    let times = accepted.map(|sync| fleet.start_time + sync.start..fleet.start_time + sync.end);
    times.filter(|time| period.contains(&time.end)).collect()
}

/// Prints and returns the accepted syncs a second in `period`.
fn report_period(fleet: &Fleet, name: &str, period: Range<u64>) -> f64 {
    let syncs = list_accepted_syncs(fleet, &period);
    let rate = syncs.len() as f64 / convert_to_seconds(period.end - period.start);
    let latency = Distribution::new(syncs.iter().map(|time| time.end - time.start).collect());
    println!("{name}: {rate:.0} syncs a second; {latency}");
    rate
}

/// Each client syncs its clones in turn: for `duration`, or each once if that is 0.
fn run_closed_loop(
    fleet: &Fleet,
    agents: &mut [Agent],
    client_count: usize,
    duration: u64,
) -> Result<()> {
    let end_time = get_time() + duration;
    let groups = agents.chunks_mut(agents.len().div_ceil(client_count));
    run_concurrently(groups.map(|agents| {
        move || {
            let step_count = if duration == 0 { agents.len() } else { usize::MAX };
            for step in (0..step_count).take_while(|_| duration == 0 || get_time() < end_time) {
                commit_and_sync(fleet, &mut agents[step % agents.len()], get_time())?;
            }
            Ok(())
        }
    }))
}

/// Each clone syncs as a Poisson process during `period`. One that is behind its schedule skips what it
/// has missed, and one that has failed repeats its sync.
fn run_open_loop(fleet: &Fleet, agents: &mut [Agent], rate: f64, period: Range<u64>) -> Result<()> {
    let mean_interval = agents.len() as f64 / rate * SECOND as f64;
    let draw_time = |agent: &Agent, earlier_time: u64| {
        let mut random = Random::new(earlier_time, Stream::Arrivals, agent.get_index().into());
        earlier_time + (-(1.0 - random.draw_fraction()).ln() * mean_interval) as u64
    };
    let first_time = |agent: &Agent| Some(draw_time(agent, period.start));
    let first_time = |agent: &Agent| first_time(agent).filter(|time| period.contains(time));
    run_steps(agents, first_time, |agent| {
        let start_time = get_time();
        let status = match agent.pending.is_empty() {
            true => commit_and_sync(fleet, agent, start_time)?,
            false => agent.run_sync(fleet, None)?,
        };
        let time = match status {
            SyncStatus::Accepted => draw_time(agent, start_time).max(get_time()),
            _ => get_time() + RETRY_INTERVAL,
        };
        Ok(Some(time).filter(|time| *time < period.end))
    })
}

fn exceed_capacity(fleet: &Fleet, agents: &mut [Agent], load_factor: u32) -> Result<()> {
    let mut capacity = 0.0;
    for client_count in CLOSED_LOOP_CLIENT_COUNTS {
        let start_time = get_time();
        run_closed_loop(fleet, agents, client_count, CLOSED_LOOP_DURATION)?;
        let name = format!("Closed loop of {client_count} clients");
        capacity = report_period(fleet, &name, start_time..get_time()).max(capacity);
    }
    let period = get_time()..get_time() + OVERLOAD_DURATION;
    run_open_loop(fleet, agents, capacity * f64::from(load_factor), period.clone())?;
    let name = format!("Offering {load_factor} times the capacity");
    let rate = report_period(fleet, &name, period);
    let failure_count =
        fleet.syncs.lock().iter().filter(|it| it.status == SyncStatus::Failed).count();
    println!(
        "That is {:.0}% of the capacity; {failure_count} syncs failed",
        100.0 * rate / capacity
    );
    Ok(())
}

fn pause_nodes(
    fleet: &Fleet,
    agents: &mut [Agent],
    cluster: &mut Cluster,
    options: &OverloadOptions,
) -> Result<()> {
    let start_time = get_time();
    let pause_time = start_time + NORMAL_DURATION;
    let resume_time = pause_time + options.outage_seconds * SECOND;
    let end_time = resume_time + 2 * NORMAL_DURATION;
    std::thread::scope(|scope| {
        let rate = options.normal_rate.into();
        let load = scope.spawn(move || run_open_loop(fleet, agents, rate, start_time..end_time));
        sleep_until(pause_time)?;
        cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::STOP));
        let result = sleep_for(resume_time - pause_time);
        cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::CONT));
        result.and(join_thread(load))
    })?;
    report_period(fleet, "Before the outage", start_time..pause_time);
    let syncs = fleet.syncs.lock();
    let (mut waiting_agents, mut last_slow_time) = (std::collections::BTreeSet::new(), resume_time);
    for sync in syncs.iter() {
        let [start, end] = [sync.start, sync.end].map(|offset| fleet.start_time + offset);
        if (pause_time..resume_time).contains(&start) {
            waiting_agents.insert(sync.agent);
        }
        // A sync without a commit repeats a failed one.
        if end - start > MAX_NORMAL_LATENCY || sync.commit.is_none() {
            last_slow_time = last_slow_time.max(end);
        }
    }
    drop(syncs);
    let first_time =
        list_accepted_syncs(fleet, &(resume_time..u64::MAX)).into_iter().map(|it| it.end).min();
    let [first, last] = [first_time.context("no sync succeeded after the outage")?, last_slow_time]
        .map(|time| convert_to_seconds(time - resume_time));
    println!(
        "After the outage, with {} waiting clones: the first sync ends after {first:.2} s, and the \
         last one that was repeated or slower than {} ms after {last:.2} s",
        waiting_agents.len(),
        MAX_NORMAL_LATENCY / MILLISECOND
    );
    report_period(fleet, "From 3 s after the outage", resume_time + 3 * SECOND..end_time);
    Ok(())
}
