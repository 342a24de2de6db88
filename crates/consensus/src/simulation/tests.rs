//! Runs schedules, and tests the simulation itself.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::layer::SubscriberExt;

use super::cluster::{Cluster, ClusterOptions};
use super::executor::{self, run_simulation};
use super::network::{Route, change_network, format_address};
use super::schedule::{EventCounts, run_schedule};
use super::{REINTRODUCED_FAULT, ReintroducedFault};

const DEFAULT_SEEDS: Range<u64> = 0..1000;
const MAX_THREAD_COUNT: usize = 8;
/// In each direction.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(60);

/// Returns the counts and the trace hash of `seed`, or the violation that it found.
fn run_seed(seed: u64) -> Result<(EventCounts, u64), String> {
    std::panic::catch_unwind(|| run_simulation(seed, run_schedule())).map_err(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default()
    })
}

fn read_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("ANABRANCH_FAULT_SEEDS") else { return DEFAULT_SEEDS };
    let (start, end) = text.split_once("..").expect("ANABRANCH_FAULT_SEEDS must be START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Prints this thread's log events, with the simulated time, if `ANABRANCH_SIMULATION_LOG` is set.
fn enable_logging() -> Option<tracing::subscriber::DefaultGuard> {
    let targets: Targets = std::env::var("ANABRANCH_SIMULATION_LOG").ok()?.parse().unwrap();
    let format_time: fn(&mut Writer<'_>) -> std::fmt::Result = |writer| {
        let (time, process) = (executor::get_elapsed_time(), executor::get_current_process());
        write!(writer, "{:.3} process {process}", time.as_secs_f64())
    };
    let layer = tracing_subscriber::fmt::layer().with_timer(format_time).with_target(false);
    Some(tracing::subscriber::set_default(tracing_subscriber::registry().with(layer).with(targets)))
}

#[test]
fn schedules_are_safe_and_recover() {
    let seeds = read_seeds();
    let remaining_seeds = Mutex::new(seeds.clone());
    let (totals, failures) = (Mutex::new(EventCounts::new()), Mutex::new(Vec::new()));
    let take_seed = || remaining_seeds.lock().next();
    let run_seeds = || {
        let _logging = enable_logging();
        while let Some(seed) = take_seed() {
            match run_seed(seed) {
                Ok((counts, _)) => counts.into_iter().for_each(|(name, count)| {
                    *totals.lock().entry(name).or_default() += count;
                }),
                Err(violation) => {
                    let summary = violation.lines().next().unwrap_or_default();
                    failures.lock().push(format!("seed {seed}: {summary}"));
                }
            }
        }
    };
    let thread_count = std::thread::available_parallelism().unwrap().get().min(MAX_THREAD_COUNT);
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_seeds)));
    let (totals, failures) = (totals.into_inner(), failures.into_inner());
    println!("seeds {seeds:?}: {totals:?}");
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
    if seeds == DEFAULT_SEEDS {
        for name in ["EmptyDisk", "DamageLog", "RestoreToSoleVoter", "ForcedRecovery", "Alarm"] {
            assert!(totals.get(name) >= Some(&20), "too few {name} events: {totals:?}");
        }
    }
}

#[test]
fn seed_replays_exactly() {
    let compute_trace = |seed| run_seed(seed).unwrap().1;
    let mut traces: Vec<_> = (0..40).map(compute_trace).collect();
    // Another thread and another order change the state of hash tables and of tokio's generator.
    let replay = std::thread::spawn(move || (0..40).rev().map(compute_trace).collect::<Vec<_>>());
    traces.reverse();
    assert_eq!(replay.join().unwrap(), traces);
    traces.sort_unstable();
    traces.dedup();
    assert_eq!(traces.len(), 40, "different seeds have the same trace");
}

#[test]
fn reintroduced_rollback_faults_are_found() {
    use ReintroducedFault::{TrustedMembership, WitnessInNodeDirectory};
    for fault in [TrustedMembership, WitnessInNodeDirectory] {
        REINTRODUCED_FAULT.set(Some(fault));
        let loses_data = |seed: &u64| run_seed(*seed).is_err_and(|it| it.contains("safety: two"));
        let seed = DEFAULT_SEEDS.into_iter().find(loses_data);
        let seed = seed.unwrap_or_else(|| panic!("no seed finds {fault:?}"));
        println!("seed {seed} finds {fault:?}");
        REINTRODUCED_FAULT.set(None);
        run_seed(seed).unwrap();
    }
}

fn create_cluster(voter_count: usize) -> Rc<Cluster> {
    Cluster::create(ClusterOptions {
        voter_count,
        machine_count: voter_count,
        witness: None,
        has_receipts: false,
        checkpoint_entry_count: 10_000,
    })
}

async fn start_cluster(voter_count: usize) -> Rc<Cluster> {
    let cluster = create_cluster(voter_count);
    cluster.list_indexes().for_each(|index| cluster.get_machine(index).start_process());
    cluster.wait_until_recovered(async || {}).await;
    cluster
}

/// Returns the simulated time from `fault` of the leader until another node takes proposals.
async fn measure_failover(voter_count: usize, fault: &str) -> Duration {
    let cluster = start_cluster(voter_count).await;
    let (leader, start_time) = (cluster.list_leaders()[0], Instant::now());
    let process = cluster.get_process(leader).unwrap();
    let others: Vec<_> = (0..voter_count).filter(|index| *index != leader).collect();
    let block_routes = |create_route: &dyn Fn(&usize) -> Route| {
        change_network(|network| network.blocked_routes.extend(others.iter().map(create_route)));
    };
    match fault {
        "killed" => cluster.get_machine(leader).kill_process(),
        "without power" => cluster.get_machine(leader).cut_power(),
        "paused" => executor::pause_process(process.id),
        "cannot receive" => block_routes(&|&other| (other, leader)),
        "cannot send" => block_routes(&|&other| (leader, other)),
        "slow" => _ = change_network(|network| network.delays.insert(leader, SLOW_LINK_DELAY)),
        _ => drop(executor::spawn_task(process.id, async move { process.node.shutdown().await })),
    }
    let is_leading = |index: &usize| {
        cluster.get_process(*index).unwrap().node.watch_leadership().borrow().is_some()
    };
    while !others.iter().any(is_leading) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    start_time.elapsed()
}

#[test]
fn failover_takes_less_than_a_second() {
    for fault in ["killed", "without power", "paused", "cannot receive", "cannot send", "shut down"]
    {
        let run_trial = |seed| run_simulation(seed, measure_failover(3, fault)).0;
        let mut gaps: Vec<_> = (0..100).map(run_trial).collect();
        gaps.sort();
        println!("{fault}: median {:?}, p95 {:?}, maximum {:?}", gaps[50], gaps[95], gaps[99]);
        let limit = match fault {
            // A transfer must be faster than the detection of a failure.
            "shut down" => crate::Timeouts::default().get_leader_timeout(),
            _ => Duration::from_secs(1),
        };
        assert!(gaps[95] < limit, "{fault}: p95 is {:?}, which exceeds {limit:?}", gaps[95]);
    }
}

#[test]
fn followers_replace_a_failed_or_slow_leader_before_the_election_timeout() {
    // One in 35 simulated transfers and disk operations takes up to 40 ms, and an election has about 20.
    let limits = [("killed", 150), ("without power", 500), ("paused", 500), ("slow", 5000)];
    for ((fault, limit), voter_count) in limits.into_iter().flat_map(|it| [(it, 3), (it, 5)]) {
        let run_trial = |seed| run_simulation(seed, measure_failover(voter_count, fault)).0;
        let mut gaps: Vec<_> = (0..100).map(run_trial).collect();
        gaps.sort();
        let [median, p90, maximum] = [50, 90, 99].map(|index| gaps[index]);
        println!("{fault}, {voter_count} voters: {median:?}, p90 {p90:?}, maximum {maximum:?}");
        assert!(p90.as_millis() < limit, "{fault}: p90 is {p90:?}, which exceeds {limit} ms");
    }
}

#[test]
fn leader_stays_while_a_quorum_hears_it_and_no_voter_is_faster() {
    let count_terms = async |fault: &str| {
        let cluster = start_cluster(3).await;
        let leader = cluster.list_leaders()[0];
        let (term, follower) = (cluster.get_status(leader).term, (leader + 1) % 3);
        change_network(|network| match fault {
            "one follower loses the leader" => {
                network.blocked_routes.extend([(leader, follower), (follower, leader)]);
            }
            "one follower is slow" => _ = network.delays.insert(follower, SLOW_LINK_DELAY),
            _ => network.delays.extend((0..3).map(|index| (index, SLOW_LINK_DELAY / 3))),
        });
        tokio::time::sleep(Duration::from_secs(8)).await;
        cluster.get_status(leader).term - term
    };
    for fault in ["one follower loses the leader", "one follower is slow", "all links are slow"] {
        let elections = (0..20).map(|seed| run_simulation(seed, count_terms(fault)).0);
        assert_eq!(elections.sum::<u64>(), 0, "{fault}");
    }
}

#[test]
fn network_distinguishes_closed_refused_and_silent_connections() {
    run_simulation(0, async {
        let cluster = create_cluster(2);
        cluster.get_machine(0).start_process();
        let process = cluster.get_process(0).unwrap();
        let start_call = || {
            let peer = process.node.get_peer(&format_address(1));
            executor::spawn_task(process.id, async move {
                let result = peer.call(Bytes::new(), Duration::from_secs(10)).await;
                result.map_or_else(|error| error.to_string(), |_| "success".into())
            })
        };
        let assert_outcome = async |expected: &str| {
            let outcome = start_call().await.unwrap();
            assert!(outcome.contains(expected), "expected {expected:?}, got {outcome:?}");
        };
        let restart_peer = async || {
            cluster.end_faults();
            cluster.get_machine(1).start_process();
            assert_outcome("success").await;
        };
        restart_peer().await;
        cluster.get_machine(1).kill_process();
        assert_outcome("closed").await;
        assert_outcome("refused").await;

        restart_peer().await;
        cluster.get_machine(1).cut_power();
        assert_outcome("did not respond").await;

        restart_peer().await;
        cluster.get_machine(1).cut_power();
        cluster.get_machine(1).start_process();
        assert_outcome("closed").await;

        restart_peer().await;
        change_network(|network| network.blocked_routes.insert((1, 0)));
        assert_outcome("did not respond").await;

        restart_peer().await;
        executor::pause_process(cluster.get_process(1).unwrap().id);
        assert_outcome("did not respond").await;
    });
}
