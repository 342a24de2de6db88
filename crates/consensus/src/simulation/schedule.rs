//! The faults of one seed.
//!
//! A schedule first stays within what the manual promises to survive without an operator: any
//! combination of restarts, pauses, partitions and membership changes, with one lost, damaged or
//! rolled-back disk at a time. Some schedules then exceed those limits. There the histories may
//! diverge, but no node may erase what it has committed, and the manual's steps must restore service.

use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::ReintroducedFault;
use super::cluster::{Cluster, ClusterOptions};
use super::executor;
use super::machine::{DiskSnapshot, NODE_DIRECTORY, SEPARATE_DIRECTORY, VOLATILE_DIRECTORY};
use super::network::{change_network, format_address, parse_address};
use super::platform::draw_random;
use crate::{MemberRole, MemberStatus, NodeId, WitnessLocation, recovery};

/// How long a cluster has no leader before the operator forces a recovery.
const OPERATOR_DELAY: Duration = Duration::from_secs(6);

/// How often each kind of event happened.
pub type EventCounts = BTreeMap<String, u64>;

#[derive(Clone, Copy, Debug)]
enum Step {
    StartNode,
    StartAllNodes,
    Kill,
    KillDuringWrite,
    ShutDown,
    CutPower,
    CutAllPower,
    Pause,
    FillDisk,
    FailSync,
    Isolate,
    BlockOneWay,
    Partition,
    EndFaults,
    AddMember,
    RemoveOrDemoteMember,
    TakeSnapshot,
    RestoreSnapshot,
    EmptyDisk,
    DamageLog,
    DamageApplication,
    WaitForRecovery,
}

const STEP_WEIGHTS: [(Step, u32); 22] = [
    (Step::StartNode, 6),
    (Step::StartAllNodes, 4),
    (Step::Kill, 4),
    (Step::KillDuringWrite, 3),
    (Step::ShutDown, 2),
    (Step::CutPower, 4),
    (Step::CutAllPower, 1),
    (Step::Pause, 2),
    (Step::FillDisk, 1),
    (Step::FailSync, 1),
    (Step::Isolate, 4),
    (Step::BlockOneWay, 2),
    (Step::Partition, 3),
    (Step::EndFaults, 4),
    (Step::AddMember, 5),
    (Step::RemoveOrDemoteMember, 3),
    (Step::TakeSnapshot, 3),
    (Step::RestoreSnapshot, 8),
    (Step::EmptyDisk, 2),
    (Step::DamageLog, 2),
    (Step::DamageApplication, 1),
    (Step::WaitForRecovery, 2),
];

fn choose<T: Clone>(choices: &[T]) -> T {
    executor::with_random(|random| choices.choose(random).unwrap().clone())
}

fn draw_bool(percent: u64) -> bool {
    draw_random(0..100) < percent
}

/// Waits for a time that is shorter than a round trip, a heartbeat, or a few elections.
async fn sleep_randomly() {
    sleep(Duration::from_millis(draw_random(0..choose(&[5, 60, 400, 1500])))).await;
}

fn draw_options() -> ClusterOptions {
    let get_path = |directory| Path::new(directory).join("witness");
    let witness = match draw_random(0..10) {
        _ if ReintroducedFault::WitnessInNodeDirectory.is_active() => {
            Some(WitnessLocation::Persistent(get_path(NODE_DIRECTORY)))
        }
        0 => None,
        1 => Some(WitnessLocation::Persistent(get_path(SEPARATE_DIRECTORY))),
        _ => Some(WitnessLocation::Volatile(get_path(VOLATILE_DIRECTORY))),
    };
    let (voter_count, machine_count) = choose(&[(1, 3), (1, 4), (3, 3), (3, 3), (3, 5), (5, 5)]);
    let checkpoint_entry_count = choose(&[4, 20, 10_000]);
    let has_receipts = draw_bool(30);
    ClusterOptions { voter_count, machine_count, witness, has_receipts, checkpoint_entry_count }
}

#[derive(Clone)]
struct Snapshot {
    index: usize,
    disk: DiskSnapshot,
    node_id: NodeId,
    is_sole_voter: bool,
}

struct Schedule {
    cluster: Rc<Cluster>,
    snapshots: Vec<Snapshot>,
    /// The members at the last recovery.
    members: Vec<MemberStatus>,
    /// A lower bound on the number of voters in any membership since then.
    min_voter_count: usize,
    /// Whether a disk has lost data since then.
    has_disk_fault: bool,
    event_counts: EventCounts,
}

/// Runs one schedule. It panics if a property is violated.
pub async fn run_schedule() -> EventCounts {
    let cluster = Cluster::create(draw_options());
    tracing::info!(options = ?cluster.options);
    let is_sole_voter = cluster.options.voter_count == 1;
    let snapshots = (0..cluster.options.voter_count).map(|index| Snapshot {
        index,
        disk: cluster.get_machine(index).take_snapshot(),
        node_id: index as NodeId + 1,
        is_sole_voter,
    });
    let mut schedule = Schedule {
        snapshots: snapshots.filter(|_| draw_bool(30)).collect(),
        cluster: cluster.clone(),
        members: Vec::new(),
        min_voter_count: 0,
        has_disk_fault: false,
        event_counts: EventCounts::new(),
    };
    schedule.wait_for_recovery().await;
    (0..cluster.options.voter_count).for_each(|index| _ = schedule.take_snapshot(index));
    if is_sole_voter && draw_bool(70) {
        for index in [1, 2] {
            schedule.change_member(index, Some(MemberRole::Voter));
            sleep_randomly().await;
        }
        if draw_bool(60) {
            schedule.wait_for_recovery().await;
        }
    }
    if !is_sole_voter && draw_bool(10) {
        schedule.shrink_to_one_voter().await;
    }
    // Each seed omits some kinds of step, so that the others meet more often.
    let weights = STEP_WEIGHTS.map(|(step, weight)| (step, weight * choose(&[1, 100, 100])));
    for _ in 0..draw_random(4..20) {
        let chosen = executor::with_random(|random| weights.choose_weighted(random, |it| it.1));
        let step = chosen.unwrap().0;
        if schedule.run_step(step).await.is_some() {
            schedule.count_event(&format!("{step:?}"));
            sleep_randomly().await;
        }
    }
    schedule.wait_for_recovery().await;
    match draw_random(0..10) {
        0 => schedule.lose_quorum().await,
        1 | 2 => schedule.restore_isolated_sole_voter().await,
        _ => {}
    }
    let acknowledged_count = cluster.checker.lock().observed_length as u64;
    schedule.event_counts.insert("AcknowledgedValue".into(), acknowledged_count);
    schedule.event_counts.insert("SimulatedSecond".into(), executor::get_elapsed_time().as_secs());
    schedule.event_counts
}

impl Schedule {
    fn count_event(&mut self, name: &str) {
        *self.event_counts.entry(name.into()).or_default() += 1;
    }

    /// Returns `None` if the step is impossible now, or would exceed the limits.
    async fn run_step(&mut self, step: Step) -> Option<()> {
        let cluster = self.cluster.clone();
        let leader = cluster.list_leaders().pop().filter(|_| draw_bool(30));
        let index = leader.unwrap_or_else(|| choose(&Vec::from_iter(cluster.list_indexes())));
        tracing::info!(?step, index);
        match step {
            Step::StartNode => cluster.get_machine(index).start_process(),
            Step::StartAllNodes => self.start_all_nodes().await,
            Step::Kill | Step::KillDuringWrite | Step::ShutDown | Step::CutPower => {
                self.stop_node(step, index).await?;
                self.maybe_restart(index).await;
            }
            Step::CutAllPower => {
                cluster.list_indexes().for_each(|index| cluster.get_machine(index).cut_power());
                self.start_all_nodes().await;
            }
            Step::Pause => executor::pause_process(cluster.get_process(index)?.id),
            Step::FillDisk => {
                let disk = cluster.get_process(index)?.file_system;
                disk.set_capacity(Some(0));
            }
            Step::FailSync => cluster.get_process(index)?.file_system.fail_next_sync(),
            Step::Isolate => self.partition_network(&[index]),
            Step::Partition => {
                let side: Vec<_> = cluster.list_indexes().filter(|_| draw_bool(50)).collect();
                self.partition_network(&side);
            }
            Step::BlockOneWay => {
                let is_outgoing = draw_bool(50);
                let others = cluster.list_indexes().filter(|_| draw_bool(70));
                let routes = others.map(|it| if is_outgoing { (index, it) } else { (it, index) });
                change_network(|network| network.blocked_routes.extend(routes));
            }
            Step::EndFaults => cluster.end_faults(),
            Step::AddMember => self.change_member(index, Some(MemberRole::Voter))?,
            Step::RemoveOrDemoteMember => {
                (!self.has_disk_fault || self.min_voter_count > 3).then_some(())?;
                self.min_voter_count = self.min_voter_count.saturating_sub(1);
                self.change_member(index, choose(&[None, Some(MemberRole::Replica)]))?;
            }
            Step::TakeSnapshot => self.take_snapshot(index)?,
            Step::RestoreSnapshot => self.restore_within_limits().await?,
            Step::EmptyDisk | Step::DamageLog | Step::DamageApplication => {
                self.begin_disk_fault(None)?;
                match step {
                    Step::EmptyDisk => cluster.get_machine(index).restore_directory(None),
                    Step::DamageLog => cluster.get_machine(index).damage_log(),
                    _ => cluster.get_process(index)?.node.report_damage("simulated damage"),
                }
                self.maybe_restart(index).await;
            }
            Step::WaitForRecovery => self.wait_for_recovery().await,
        }
        Some(())
    }

    async fn stop_node(&self, step: Step, index: usize) -> Option<()> {
        let process = self.cluster.get_process(index)?;
        let mut is_power_lost = matches!(step, Step::CutPower);
        if matches!(step, Step::ShutDown) {
            let node = process.node.clone();
            let shutdown = executor::spawn_task(process.id, async move { node.shutdown().await });
            let _ = timeout(Duration::from_secs(2), shutdown).await;
        } else if matches!(step, Step::KillDuringWrite) {
            process.file_system.kill_after(draw_random(0..12));
            let deadline = Instant::now() + Duration::from_millis(500);
            while process.file_system.is_alive() && Instant::now() < deadline {
                sleep(Duration::from_millis(2)).await;
            }
            is_power_lost = draw_bool(50);
        }
        let mut machine = self.cluster.get_machine(index);
        if is_power_lost {
            machine.cut_power()
        } else {
            machine.kill_process()
        }
        Some(())
    }

    async fn maybe_restart(&self, index: usize) {
        if draw_bool(60) {
            sleep_randomly().await;
            tracing::info!(index, "restart");
            self.cluster.get_machine(index).start_process();
        }
    }

    async fn start_all_nodes(&self) {
        let mut indexes = Vec::from_iter(self.cluster.list_indexes());
        indexes.retain(|&index| self.cluster.get_process(index).is_none());
        executor::with_random(|random| indexes.shuffle(random));
        for index in indexes {
            tracing::info!(index, "start");
            self.cluster.get_machine(index).start_process();
            if draw_bool(30) {
                sleep_randomly().await;
            }
        }
    }

    /// Replaces the current partition with one between `side` and the other machines.
    fn partition_network(&self, side: &[usize]) {
        let others = self.cluster.list_indexes().filter(|index| !side.contains(index));
        let routes = others.flat_map(|a| side.iter().flat_map(move |&b| [(a, b), (b, a)]));
        tracing::info!(?side, "partition");
        change_network(|network| network.blocked_routes = routes.collect());
    }

    /// Starts to assign `role` to a machine, or to remove it.
    fn change_member(&self, index: usize, role: Option<MemberRole>) -> Option<()> {
        let mut serving = Vec::from_iter(self.cluster.list_indexes());
        serving.retain(|&index| self.cluster.get_status(index).is_serving);
        let via = executor::with_random(|random| serving.choose(random).copied())?;
        let process = self.cluster.get_process(via)?;
        executor::spawn_task(process.id, async move {
            match role {
                Some(role) => process.node.set_member(&format_address(index), role).await,
                None => process.node.remove_member(&format_address(index)).await,
            }
        });
        Some(())
    }

    fn take_snapshot(&mut self, index: usize) -> Option<()> {
        let log = self.cluster.get_process(index)?.node.context.get_log()?;
        let (node_id, is_sole_voter) = (log.get_node_id(), log.is_sole_voter());
        let disk = self.cluster.get_machine(index).take_snapshot();
        self.snapshots.push(Snapshot { index, disk, node_id, is_sole_voter });
        Some(())
    }

    /// `node_id` is the ID in the log that the fault leaves.
    fn begin_disk_fault(&mut self, node_id: Option<NodeId>) -> Option<()> {
        // Only a quorum of the other voters can replace an ID.
        let keeps_id = self.members.iter().any(|member| Some(member.node_id) == node_id);
        let required_voter_count = if keeps_id { 2 } else { 3 };
        (!self.has_disk_fault && self.min_voter_count >= required_voter_count).then(|| {
            self.has_disk_fault = true;
        })
    }

    /// Restores the node's directory or its whole machine. Returns whether a witness remains.
    fn restore_snapshot(&mut self, snapshot: &Snapshot) -> bool {
        let is_directory_only = draw_bool(50);
        tracing::info!(snapshot.index, snapshot.is_sole_voter, is_directory_only, "restore");
        let mut machine = self.cluster.get_machine(snapshot.index);
        match is_directory_only {
            true => machine.restore_directory(Some(&snapshot.disk)),
            false => machine.restore_disk(&snapshot.disk),
        }
        is_directory_only && self.cluster.options.witness.is_some()
    }

    async fn restore_within_limits(&mut self) -> Option<()> {
        let (cluster, snapshot) = (self.cluster.clone(), choose(&self.snapshots));
        if !snapshot.is_sole_voter {
            self.begin_disk_fault(Some(snapshot.node_id))?;
            // The worst case: the node is then left with one that missed what it acknowledged.
            let lagging = Some(choose(&Vec::from_iter(cluster.list_indexes())));
            let lagging = lagging.filter(|_| draw_bool(40));
            if let Some(lagging) = lagging {
                self.partition_network(&[lagging]);
                sleep_randomly().await;
            }
            self.restore_snapshot(&snapshot);
            lagging.inspect(|&lagging| self.partition_network(&[lagging, snapshot.index]));
            self.maybe_restart(snapshot.index).await;
            return Some(());
        }
        // Only a witness or a member can tell the node that it is no longer the sole voter.
        self.wait_for_recovery().await;
        self.members.iter().find(|member| parse_address(&member.address) == snapshot.index)?;
        self.begin_disk_fault(Some(snapshot.node_id))?;
        let has_witness = self.restore_snapshot(&snapshot);
        self.count_event("RestoreToSoleVoter");
        cluster.get_machine(snapshot.index).start_process();
        match has_witness {
            true if draw_bool(50) => self.partition_network(&[snapshot.index]),
            true => {}
            false => self.wait_for_recovery().await,
        }
        Some(())
    }

    /// Ends all faults, and requires the cluster to recover by itself.
    async fn wait_for_recovery(&mut self) {
        tracing::info!("waiting for recovery");
        self.cluster.end_faults();
        self.start_all_nodes().await;
        self.members = self.cluster.wait_until_recovered(async || {}).await;
        self.min_voter_count = self.members.iter().filter(|member| member.is_voting).count();
        self.has_disk_fault = false;
    }

    async fn shrink_to_one_voter(&mut self) {
        self.count_event("ShrinkToOneVoter");
        for index in 1..self.cluster.options.voter_count {
            self.change_member(index, choose(&[None, Some(MemberRole::Replica)]));
            sleep_randomly().await;
        }
        self.min_voter_count = 1;
    }

    /// Machines fail, the operator gives up on them, and then they return.
    async fn lose_quorum(&mut self) {
        self.count_event("LoseQuorum");
        let cluster = self.cluster.clone();
        let survivor = parse_address(&choose(&self.members).address);
        self.partition_network(&[survivor]);
        sleep_randomly().await;
        for index in cluster.list_indexes().filter(|_| draw_bool(70)) {
            tracing::info!(index, "lost");
            cluster.get_machine(index).cut_power();
        }
        cluster.end_faults();
        cluster.get_machine(survivor).start_process();
        sleep(Duration::from_secs(2)).await;
        self.force_recovery(survivor).await;
        sleep_randomly().await;
        self.recover_with_operator().await;
    }

    /// A past or present sole voter gets an old disk while no other member can reach it.
    async fn restore_isolated_sole_voter(&mut self) {
        let is_sole_voter = |index| {
            let process = self.cluster.get_process(index).unwrap();
            process.node.context.get_log().is_some_and(|log| log.is_sole_voter())
        };
        self.snapshots.retain(|snapshot| snapshot.is_sole_voter || is_sole_voter(snapshot.index));
        let is_member = |snapshot: &Snapshot| {
            self.members.iter().any(|member| parse_address(&member.address) == snapshot.index)
        };
        let snapshot = executor::with_random(|random| self.snapshots.choose(random).cloned());
        let Some(snapshot) = snapshot.filter(is_member) else { return };
        self.count_event("RestoreIsolatedSoleVoter");
        self.partition_network(&[snapshot.index]);
        let has_witness = self.restore_snapshot(&snapshot);
        self.cluster.checker.lock().may_diverge =
            !has_witness && !self.cluster.options.has_receipts;
        self.cluster.get_machine(snapshot.index).start_process();
        sleep(Duration::from_millis(draw_random(1500..4000))).await;
        self.recover_with_operator().await;
    }

    /// Ends all faults, and follows the manual until the cluster has recovered.
    async fn recover_with_operator(&mut self) {
        let cluster = self.cluster.clone();
        cluster.end_faults();
        self.start_all_nodes().await;
        let (mut leaders, mut change_time) = (Vec::new(), Instant::now());
        let intervene = async || {
            if leaders != cluster.list_leaders() {
                (leaders, change_time) = (cluster.list_leaders(), Instant::now());
            }
            if leaders.is_empty() && change_time.elapsed() > OPERATOR_DELAY {
                self.force_recovery(parse_address(&choose(&self.members).address)).await;
                change_time = Instant::now();
            } else if leaders.len() == 1 && change_time.elapsed() > OPERATOR_DELAY / 3 {
                let has_alarm = |index: &usize| cluster.get_status(*index).alarm.is_some();
                for index in cluster.list_indexes().filter(has_alarm) {
                    tracing::info!(index, "the operator empties a diverged node");
                    self.count_event("Alarm");
                    cluster.get_machine(index).restore_directory(None);
                    cluster.get_machine(index).start_process();
                }
            }
        };
        cluster.wait_until_recovered(intervene).await;
    }

    async fn force_recovery(&mut self, index: usize) {
        let Some(process) = self.cluster.get_process(index) else { return };
        let checker = self.cluster.checker.clone();
        let could_diverge = std::mem::replace(&mut checker.lock().may_diverge, true);
        let request = async move { recovery::force_recovery(&process.node.context, true).await };
        let result = executor::spawn_task(process.id, request).await.unwrap();
        tracing::info!(index, ?result, "the operator forced a recovery");
        match result {
            Ok(_) => self.count_event("ForcedRecovery"),
            Err(_) => checker.lock().may_diverge = could_diverge,
        }
    }
}
