//! Simulated clones: the unmeasured part of a fleet, on one machine and without its rows.
//!
//! They follow the agents' schedules through the protocol library. The remote sees each one's
//! pushes, refusals, late commits and pulls, and the long poll of each of their stores.

mod partial_clone;
pub mod record;

use std::path::Path;

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, EntryReference, Parent};
use anabranch_migrate::read_migration_directory;
use anabranch_protocol::{PushStatus, RemoteClient};
use anabranch_store::MemoryStore;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::partial_clone::{PartialClone, PartialCloneFactory};
use self::record::{SimulatedSync, SimulationRecords, SyncStatus, create_edit};
use crate::driver::host::COMPLETION_SEQUENCE;
use crate::driver::{join_thread, run_concurrently};
use crate::throughput::clients::{Clients, Endpoint};
use crate::time::{SECOND, get_time, sleep_for, sleep_until};
use crate::workload::Workload;
use crate::workload::schedule::{Action, Schedule, create_schedule};

/// The time within which the remote must accept a sync that follows an upgrade or ends the run.
const DELIVERY_TIMEOUT: u64 = 1800 * SECOND;

pub struct Simulation {
    workload: Workload,
    endpoint: Endpoint,
    factory: PartialCloneFactory,
    clones: Vec<PartialClone>,
}

impl Simulation {
    /// Builds the rows of each simulated clone.
    pub fn create(workload: &Workload, endpoint: Endpoint, work_directory: &Path) -> Result<Self> {
        // While the remote stalls, each clone may hold a connection.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let directory = work_directory.join("migrations");
        workload.profile.write_migrations(&directory)?;
        let factory = PartialCloneFactory::new(
            workload.create_dataset(),
            read_migration_directory(&directory)?,
        );
        let create_clone = |agent| {
            // An edit touches the same generated rows at any version and time.
            let sequences = 1..=create_schedule(workload, &factory.dataset, agent).len() as u32;
            let edits =
                sequences.map(|it| create_edit(workload, &factory.dataset, (agent, it), 1, 0));
            factory.create_clone(agent, &edits.collect::<Vec<_>>())
        };
        let clones = workload.get_simulated_agents().into_par_iter().map(create_clone);
        let clones = clones.collect::<Result<_>>()?;
        Ok(Self { workload: workload.clone(), endpoint, factory, clones })
    }

    /// Runs until every commit is acknowledged, and writes the records even after a failure.
    pub fn run(self, start_time: u64, output_directory: &Path) -> Result<()> {
        let Self { ref workload, ref endpoint, ref factory, clones } = self;
        let (store_count, chunks) = (workload.get_simulated_store_count(), MemoryStore::new());
        let origin = endpoint.fetch_branch()?;
        let clients = &Clients::new(endpoint, &chunks, &origin, store_count, false);
        let daemon_count = if workload.has_fetch_daemons { store_count } else { 0 };
        let daemon_clients = (0..daemon_count).map(|_| endpoint.create_client(None));
        let fleet = &Fleet {
            workload,
            endpoint,
            factory,
            clients,
            daemon_clients: daemon_clients.collect::<Result<_>>()?,
            leader_hint: Mutex::default(),
            start_time,
            syncs: Mutex::default(),
        };
        let create_agent =
            |clone| Agent { fleet, clone, sequence: 0, tip: origin.get_tip(), pending: Vec::new() };
        let mut agents: Vec<_> = clones.into_iter().map(create_agent).collect();
        sleep_until(start_time - SECOND)?;
        let result = std::thread::scope(|scope| {
            let polls = (0..daemon_count).map(|index| move || clients.run_long_poll(index));
            let polling = scope.spawn(|| run_concurrently(polls));
            let result = run_concurrently(agents.iter_mut().map(|agent| || agent.run_schedule()));
            clients.finish();
            // The hosts wait for this commit, so it also follows a failure.
            let completion = agents[0].commit_completion();
            result.and(completion).and(join_thread(polling))
        });
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let syncs = std::mem::take(&mut *fleet.syncs.lock());
        SimulationRecords { workload: workload.clone(), start_time, error, syncs }
            .write(output_directory)?;
        result
    }
}

/// What the agents of a running simulation share.
struct Fleet<'a> {
    workload: &'a Workload,
    endpoint: &'a Endpoint,
    factory: &'a PartialCloneFactory,
    clients: &'a Clients<'a>,
    /// The connections that the fetch daemon of each store keeps. Without one, each sync connects.
    daemon_clients: Vec<RemoteClient>,
    leader_hint: Mutex<Option<String>>,
    start_time: u64,
    syncs: Mutex<Vec<SimulatedSync>>,
}

impl Fleet<'_> {
    fn get_offset(&self) -> u64 {
        get_time().saturating_sub(self.start_time)
    }
}

struct Agent<'a> {
    fleet: &'a Fleet<'a>,
    clone: PartialClone,
    sequence: u32,
    /// The entry that the last successful sync reached. New commits descend from it.
    tip: EntryReference,
    pending: Vec<Commit>,
}

impl Agent<'_> {
    fn run_schedule(&mut self) -> Result<()> {
        let Fleet { workload, factory, clients, start_time, .. } = *self.fleet;
        let mut schedule =
            Schedule::new(create_schedule(workload, &factory.dataset, self.clone.agent));
        while let Some((offset, action)) = schedule.take_next() {
            sleep_until(start_time + offset)?;
            match action {
                Action::CommitAndSync { .. } => {
                    self.sequence += 1;
                    self.commit_edit(offset)?;
                    self.run_sync(Some(offset))?;
                }
                Action::Upgrade { version } if self.clone.get_version() < version => {
                    if self.clone.get_version() < clients.get_remote_version() {
                        self.upgrade_and_deliver()?;
                    }
                    schedule.add_retry(workload, self.fleet.get_offset(), action);
                }
                Action::Upgrade { .. } | Action::Claim { .. } => {}
            }
        }
        sleep_until(start_time + workload.get_duration())?;
        if self.pending.is_empty() { Ok(()) } else { self.upgrade_and_deliver() }
    }

    fn commit_edit(&mut self, offset: u64) -> Result<()> {
        let Fleet { workload, factory, .. } = *self.fleet;
        let (id, version) = ((self.clone.agent, self.sequence), self.clone.get_version());
        let edit = create_edit(workload, &factory.dataset, id, version, offset);
        let mut parents = vec![Parent::Entry(self.tip)];
        parents.extend(self.pending.last().map(Commit::to_parent));
        self.pending.push(factory.commit_edit(&mut self.clone, &edit, parents)?);
        Ok(())
    }

    fn commit_completion(&mut self) -> Result<()> {
        let offset = self.fleet.get_offset();
        self.sequence = COMPLETION_SEQUENCE;
        self.commit_edit(offset)?;
        self.run_sync(Some(offset))?;
        self.upgrade_and_deliver()
    }

    fn upgrade_and_deliver(&mut self) -> Result<()> {
        let deadline = get_time() + DELIVERY_TIMEOUT;
        loop {
            let version = self.fleet.clients.get_remote_version();
            self.fleet.factory.upgrade_clone(&mut self.clone, version)?;
            let status = self.run_sync(None)?;
            if status == SyncStatus::Accepted {
                return Ok(());
            }
            let agent = self.clone.agent;
            ensure!(
                get_time() < deadline,
                "the syncs of simulated clone {agent} end as {status:?}"
            );
            sleep_for(self.fleet.workload.get_retry_interval())?;
        }
    }

    /// `commit_offset` is that of the commit which directly precedes this sync, if there is one.
    fn run_sync(&mut self, commit_offset: Option<u64>) -> Result<SyncStatus> {
        let Fleet { endpoint, clients, daemon_clients, leader_hint, syncs, .. } = self.fleet;
        let (agent, version, start) =
            (self.clone.agent, self.clone.get_version(), self.fleet.get_offset());
        let hint = leader_hint.lock().clone();
        let client = match (agent as usize).checked_rem(daemon_clients.len()) {
            Some(store_index) => &daemon_clients[store_index],
            None => &endpoint.create_client(hint)?,
        };
        let chain_position = self.clone.get_chain_position();
        let (status, tip) = match clients.send_sync(client, agent, chain_position, &self.pending) {
            Err(error) if error.get_code() == ErrorCode::Unavailable => (SyncStatus::Failed, None),
            Err(error) => return Err(error.into()),
            Ok(reply) => match reply.push_status {
                Some(PushStatus::Accepted(entry)) => (SyncStatus::Accepted, Some(entry)),
                None if reply.chain.len() == version as usize => {
                    (SyncStatus::Accepted, Some(reply.tip))
                }
                None | Some(PushStatus::VersionMismatch) => (SyncStatus::Refused, None),
                Some(status) => bail!("a push of simulated clone {agent} ended as {status:?}"),
            },
        };
        if let Some(tip) = tip {
            (self.tip, self.pending) = (tip, Vec::new());
        }
        if let Some(hint) = client.get_leader_hint() {
            *leader_hint.lock() = Some(hint);
        }
        let (commit, end) = (commit_offset.map(|it| (self.sequence, it)), self.fleet.get_offset());
        syncs.lock().push(SimulatedSync { agent, version, commit, start, end, status });
        Ok(status)
    }
}
