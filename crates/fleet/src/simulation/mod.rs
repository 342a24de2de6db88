//! Simulated clones: the unmeasured part of a fleet, without its rows.
//!
//! They follow the agents' schedules through the protocol library. The remote sees each one's
//! pushes, refusals, late commits and pulls, and the long poll of each of their stores. Several
//! *simulators* can share them. All clones of a store are then in one simulator.

mod agent;
pub mod overload;
mod partial_clone;
pub mod record;
mod scheduler;

use std::path::Path;

use anabranch_history::Branch;
use anabranch_migrate::read_migration_directory;
use anabranch_protocol::RemoteClient;
use anabranch_store::MemoryStore;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::agent::Agent;
use self::partial_clone::PartialCloneFactory;
use self::record::{SimulatedSync, SimulationRecords, create_edit};
use self::scheduler::run_steps;
use crate::dataset::Dataset;
use crate::driver::{join_thread, run_concurrently};
use crate::throughput::clients::{Clients, Endpoint};
use crate::time::{SECOND, get_time, sleep_until};
use crate::workload::Workload;
use crate::workload::schedule::{Action, Schedule, create_schedule};

/// The share of one simulator.
pub struct Simulation {
    workload: Workload,
    simulator_index: u32,
    endpoint: Endpoint,
    factory: PartialCloneFactory,
    origin: Branch,
    agents: Vec<Agent>,
}

impl Simulation {
    /// Builds the rows of each simulated clone of the simulator.
    pub fn create(
        workload: &Workload,
        simulator_index: u32,
        endpoint: Endpoint,
        work_directory: &Path,
    ) -> Result<Self> {
        let create_actions = |dataset: &Dataset, agent| create_schedule(workload, dataset, agent);
        Self::create_with(workload, simulator_index, endpoint, work_directory, create_actions)
    }

    /// Each clone has the rows for as many commits as `create_actions` returns actions.
    fn create_with(
        workload: &Workload,
        simulator_index: u32,
        endpoint: Endpoint,
        work_directory: &Path,
        create_actions: impl Fn(&Dataset, u32) -> Vec<(u64, Action)> + Sync,
    ) -> Result<Self> {
        let count = workload.simulator_count;
        ensure!(simulator_index < count, "--simulator-index must be below --simulators {count}");
        // While the remote stalls, each clone may hold a connection.
        crate::process::raise_descriptor_limit();
        let directory = work_directory.join("migrations");
        workload.profile.write_migrations(&directory)?;
        let factory = PartialCloneFactory::new(
            workload.create_dataset(),
            read_migration_directory(&directory)?,
        );
        let origin = endpoint.fetch_branch()?;
        let create_agent = |agent| {
            let actions = create_actions(&factory.dataset, agent);
            // An edit touches the same generated rows at any version and time.
            let edits = (1..=actions.len() as u32)
                .map(|sequence| create_edit(workload, &factory.dataset, (agent, sequence), 1, 0));
            let clone = factory.create_clone(agent, &edits.collect::<Vec<_>>())?;
            Ok(Agent::new(clone, Schedule::new(actions), origin.get_tip()))
        };
        let store_count = workload.get_simulated_store_count() as u32;
        let agents = workload.get_simulated_agents().into_par_iter();
        let agents = agents.filter(|agent| agent % store_count % count == simulator_index);
        let agents = agents.map(create_agent).collect::<Result<_>>()?;
        Ok(Self { workload: workload.clone(), simulator_index, endpoint, factory, origin, agents })
    }

    /// Runs until every commit is acknowledged, and writes the records even after a failure.
    pub fn run(mut self, start_time: u64, output_directory: &Path) -> Result<()> {
        let (result, syncs) = self.run_beside_long_polls(start_time, |fleet, agents| {
            let first_time = |agent: &Agent| agent.find_next_time(fleet);
            let result = run_steps(agents, first_time, |agent| {
                agent.run_next_action(fleet).map(|()| agent.find_next_time(fleet))
            });
            // The hosts wait for this commit, so it also follows a failure.
            result.and(agents[0].commit_completion(fleet))
        })?;
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        SimulationRecords { workload: self.workload, start_time, error, syncs }
            .write(output_directory, self.simulator_index)?;
        result
    }

    /// Returns the result of `run_agents`, and the syncs that it made.
    fn run_beside_long_polls<T>(
        &mut self,
        start_time: u64,
        run_agents: impl FnOnce(&Fleet, &mut [Agent]) -> Result<T>,
    ) -> Result<(Result<T>, Vec<SimulatedSync>)> {
        let Self { workload, simulator_index, endpoint, factory, origin, agents } = self;
        let (store_count, chunks) = (workload.get_simulated_store_count(), MemoryStore::new());
        let clients = &Clients::new(endpoint, &chunks, origin, store_count, false);
        let daemon_count = if workload.has_fetch_daemons { store_count } else { 0 };
        let daemon_clients = (0..daemon_count).map(|_| endpoint.create_client(None));
        let fleet = Fleet {
            workload,
            endpoint,
            factory,
            clients,
            daemon_clients: daemon_clients.collect::<Result<_>>()?,
            leader_hint: Mutex::default(),
            start_time,
            syncs: Mutex::default(),
        };
        sleep_until(start_time - SECOND)?;
        let result = std::thread::scope(|scope| {
            let store_indexes = (*simulator_index as usize..daemon_count)
                .step_by(workload.simulator_count as usize);
            let polls = store_indexes.map(|index| move || clients.run_long_poll(index));
            let polling = scope.spawn(|| run_concurrently(polls));
            let result = run_agents(&fleet, agents);
            clients.finish();
            let polling_result = join_thread(polling);
            result.and_then(|value| polling_result.map(|()| value))
        });
        Ok((result, fleet.syncs.into_inner()))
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
