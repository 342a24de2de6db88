//! The simulated machines, the clients that use them, and the test of liveness.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::encode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::checker::{Checker, VALUES_PER_LEADERSHIP};
use super::executor::{self, ENVIRONMENT, ProcessId};
use super::machine::{Machine, NODE_DIRECTORY, Process};
use super::network::{change_network, format_address, parse_address};
use super::platform::draw_random;
use crate::{Config, Leadership, MemberRole, MemberStatus, Role, Status, WitnessLocation};

/// The simulated time within which a cluster without faults must have recovered.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct ClusterOptions {
    pub voter_count: usize,
    pub machine_count: usize,
    pub witness: Option<WitnessLocation>,
    /// Whether each request shows the receipt of the last response.
    pub has_receipts: bool,
    pub checkpoint_entry_count: u64,
}

pub struct Cluster {
    pub options: ClusterOptions,
    pub checker: Arc<Mutex<Checker>>,
    machines: Vec<RefCell<Machine>>,
    receipt: RefCell<Vec<u8>>,
    /// The current leadership of each process, and the next value that it proposes.
    next_values: RefCell<BTreeMap<ProcessId, (Leadership, u64)>>,
    /// When the last successful write, and the last successful read on each machine, started.
    write_time: Cell<Instant>,
    read_times: Vec<Cell<Instant>>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.get_mut().kill_process());
    }
}

impl Cluster {
    /// Creates the machines without starting their nodes, and starts the clients.
    pub fn create(options: ClusterOptions) -> Rc<Self> {
        drop(change_network(std::mem::take));
        let checker = Arc::<Mutex<Checker>>::default();
        let create_machine = |index| {
            let voters = (0..options.voter_count).map(format_address).collect();
            let directory = Path::new(NODE_DIRECTORY).join("data");
            let config = Config {
                witness: options.witness.clone(),
                checkpoint_entry_count: options.checkpoint_entry_count,
                max_backlog_bytes: options.checkpoint_entry_count as usize,
                segment_length: 2048,
                ..Config::new("id".into(), format_address(index), voters, directory, "key".into())
            };
            RefCell::new(Machine::new(config, checker.clone()))
        };
        let cluster = Rc::new(Self {
            machines: (0..options.machine_count).map(create_machine).collect(),
            read_times: vec![Cell::new(Instant::now()); options.machine_count],
            write_time: Cell::new(Instant::now()),
            receipt: RefCell::default(),
            next_values: RefCell::default(),
            options,
            checker,
        });
        executor::spawn_task(ENVIRONMENT, cluster.clone().run_clients());
        cluster
    }

    pub fn list_indexes(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn get_machine(&self, index: usize) -> RefMut<'_, Machine> {
        self.machines[index].borrow_mut()
    }

    pub fn get_process(&self, index: usize) -> Option<Process> {
        self.get_machine(index).process.clone()
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_process(index).map(|process| process.node.get_status()).unwrap_or_default()
    }

    pub fn list_leaders(&self) -> Vec<usize> {
        self.list_indexes().filter(|&index| self.get_status(index).role == Role::Leader).collect()
    }

    /// Writes to every node that believes that it leads, and reads from the others.
    async fn run_clients(self: Rc<Self>) {
        loop {
            sleep(Duration::from_millis(draw_random(1..200))).await;
            for index in self.list_indexes() {
                let Some(process) = self.get_process(index) else { continue };
                if !process.file_system.is_alive() {
                    self.get_machine(index).kill_process();
                    continue;
                }
                self.check_node(index, &process);
                if process.node.watch_leadership().borrow().is_some() {
                    let max_count = if draw_random(0..10) == 0 { 30 } else { 3 };
                    for _ in 0..draw_random(1..max_count) {
                        executor::spawn_task(process.id, self.clone().write_value(process.clone()));
                    }
                }
                if draw_random(0..2) == 0 {
                    executor::spawn_task(process.id, self.clone().read_values(index, process));
                }
            }
        }
    }

    fn check_node(&self, index: usize, process: &Process) {
        let context = &process.node.context;
        // openraft turns a failed assertion in its core into an error.
        let reason = context.recovery_reason.lock().clone().unwrap_or_default();
        assert!(!reason.contains("Panicked"), "invariant: node {index}: {reason}");
        let alarm = context.get_alarm().filter(|_| !self.checker.lock().may_diverge);
        assert_eq!(alarm, None, "safety: node {index} raised an alarm");
    }

    async fn write_value(self: Rc<Self>, process: Process) -> Option<()> {
        let (start_time, required_length) = self.begin_request(&process)?;
        let leadership = (*process.node.watch_leadership().borrow())?;
        let previous = self.next_values.borrow().get(&process.id).copied();
        let value = match previous {
            Some((previous, value)) if previous == leadership => value,
            _ => executor::allocate_id() * VALUES_PER_LEADERSHIP,
        };
        self.next_values.borrow_mut().insert(process.id, (leadership, value + 1));
        let has_dependencies = draw_random(0..10) == 0;
        process.node.propose(leadership, encode(&value).into(), has_dependencies).await.ok()?;
        let values = process.application.committed_values.lock();
        let index = values.iter().rposition(|applied| applied.1 == value);
        let index = index.expect("safety: an acknowledged value was not applied");
        self.finish_request(&process, index + 1, required_length + 1);
        self.write_time.set(start_time);
        Some(())
    }

    async fn read_values(self: Rc<Self>, index: usize, process: Process) -> Option<()> {
        let (start_time, required_length) = self.begin_request(&process)?;
        let session = process.node.context.get_session().ok()?;
        process.node.wait_for_read_barrier(READ_TIMEOUT).await.ok()?;
        // A reader must fail if a checkpoint was restored since its barrier.
        process.node.context.get_session().ok().filter(|now| Arc::ptr_eq(now, &session))?;
        let length = process.application.values.lock().len();
        self.finish_request(&process, length, required_length);
        self.read_times[index].set(start_time);
        Some(())
    }

    /// Returns the time and the number of observed values, unless the node refuses the receipt.
    fn begin_request(&self, process: &Process) -> Option<(Instant, usize)> {
        process.node.check_receipt(&self.receipt.borrow()).ok()?;
        Some((Instant::now(), self.checker.lock().observed_length))
    }

    fn finish_request(&self, process: &Process, length: usize, required_length: usize) {
        let mut checker = self.checker.lock();
        if self.options.has_receipts && (checker.may_diverge || length > checker.observed_length) {
            process.node.create_receipt().map(|receipt| self.receipt.replace(receipt));
        }
        checker.record_response(length, required_length);
    }

    /// Ends the faults of the network, of running processes and of their disks.
    pub fn end_faults(&self) {
        change_network(|network| network.blocked_routes.clear());
        for process in self.list_indexes().filter_map(|index| self.get_process(index)) {
            executor::resume_process(process.id);
        }
        self.list_indexes().for_each(|index| self.get_machine(index).disk.set_capacity(None));
    }

    /// Waits until a new write is acknowledged, and each member has its role and answers a new read.
    /// `intervene` is called meanwhile. Returns the members.
    pub async fn wait_until_recovered(
        &self,
        mut intervene: impl AsyncFnMut(),
    ) -> Vec<MemberStatus> {
        let start_time = Instant::now();
        while start_time.elapsed() < LIVENESS_TIMEOUT {
            sleep(Duration::from_millis(100)).await;
            if let Some(members) = self.find_recovered_members(start_time) {
                return members;
            }
            intervene().await;
        }
        let statuses: Vec<_> =
            self.list_indexes().map(|index| format!("{:?}", self.get_status(index))).collect();
        panic!("liveness: no recovery in {LIVENESS_TIMEOUT:?}\n{}", statuses.join("\n"));
    }

    fn find_recovered_members(&self, start_time: Instant) -> Option<Vec<MemberStatus>> {
        let [leader] = self.list_leaders()[..] else { return None };
        let session = self.get_process(leader)?.node.context.get_session().ok()?;
        let (membership, _) = session.log.get_memberships();
        let has_recovered = |member: &MemberStatus| {
            let index = parse_address(&member.address);
            let status = self.get_status(index);
            member.is_voting == (member.role == MemberRole::Voter)
                && status.node_id == Some(member.node_id)
                && status.is_serving
                && Some(status.applied_index) >= membership.log_id().map(|log_id| log_id.index)
                && self.read_times[index].get() > start_time
        };
        let members = self.get_status(leader).members;
        let is_joint = membership.membership().get_joint_config().len() > 1;
        (!is_joint && self.write_time.get() > start_time && members.iter().all(has_recovered))
            .then_some(members)
    }
}
