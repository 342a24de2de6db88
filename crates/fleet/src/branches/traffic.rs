//! Pushes the fleet's ordinary traffic: each clone in turn makes two commits and syncs.
//!
//! The commits are made in memory. Their parent is the state that the clone pulled at its previous
//! sync, so each is concurrent with the last commits of nearly all other clones.

use anabranch_history::Branch;
use anabranch_protocol::{Credentials, DEFAULT_BRANCH, RemoteClient};
use anyhow::Result;
use rayon::prelude::*;

use crate::cluster::Cluster;
use crate::dataset::Dataset;
use crate::throughput::clients::{Clients, Endpoint, ScheduledPush};
use crate::throughput::commits::CommitFactory;
use crate::time::SECOND;
use crate::workload::Workload;
use crate::workload::edit::EditBuilder;

pub const COMMITS_PER_SYNC: u32 = 2;
/// This many consecutive syncs pull the same state, which bounds the states that are in memory.
const SYNCS_PER_PULL: u32 = 100;

pub struct Traffic<'a> {
    workload: &'a Workload,
    dataset: Dataset,
    endpoint: Endpoint,
    client: RemoteClient,
    factory: CommitFactory,
    remote: Branch,
    /// What each clone pulled last.
    clones: Vec<Branch>,
    sync_count: u32,
}

impl<'a> Traffic<'a> {
    pub fn new(workload: &'a Workload, cluster: &Cluster) -> Result<Self> {
        let credentials = Credentials::from_token(&cluster.token);
        let endpoint = Endpoint { url: cluster.database_url.parse()?, credentials };
        let (client, factory) = (endpoint.create_client(None)?, CommitFactory::new());
        let remote = factory.download_branch(&client, 1)?;
        let clones = vec![remote.clone(); workload.clone_count as usize];
        let dataset = workload.create_dataset();
        Ok(Self { workload, dataset, endpoint, client, factory, remote, clones, sync_count: 0 })
    }

    /// Continues until the fleet has synced `total_count` times, with one log entry for each sync.
    pub fn run_syncs(&mut self, total_count: u32) -> Result<()> {
        while self.sync_count < total_count {
            let numbers = self.sync_count..total_count.min(self.sync_count + SYNCS_PER_PULL);
            self.sync_count = numbers.end;
            let create_push = |engine: &mut _, number: u32| {
                let clone_count = self.workload.clone_count;
                let (agent, earlier_count) =
                    (number % clone_count, number / clone_count * COMMITS_PER_SYNC);
                let offset = u64::from(number) * 3600 * SECOND / self.workload.syncs_per_hour;
                let create_edit = |index| {
                    let id = (agent, earlier_count + index);
                    EditBuilder::new(self.workload, &self.dataset, id, 1, offset).build_ordinary()
                };
                let edits: Vec<_> = (1..=COMMITS_PER_SYNC).map(create_edit).collect();
                let origin = &self.clones[agent as usize];
                let commits = self.factory.create_commits_with(engine, origin, agent, &edits)?;
                Ok(ScheduledPush { agent, commits, offset: None })
            };
            let numbers = numbers.into_par_iter().with_min_len(SYNCS_PER_PULL as usize / 8);
            let pushes = numbers.map_init(|| self.factory.create_engine(), create_push);
            let pushes = pushes.collect::<Result<Vec<_>>>()?;

            let history = &self.factory.history;
            let chunks = &**history.get_nodes().get_chunk_store();
            let clients = Clients::new(&self.endpoint, chunks, &self.remote, 0, false);
            let mut last_index = 0;
            for push in &pushes {
                last_index = clients.send_push(&self.client, push)?.index;
            }
            while self.remote.get_tip().index < last_index {
                let indexes = self.remote.get_tip().index + 1..=last_index;
                let entries = self.client.get_entries(DEFAULT_BRANCH, indexes)?;
                self.remote = history.apply_entries(&self.remote, &entries)?;
            }
            self.remote.release_log();
            pushes.iter().for_each(|push| self.clones[push.agent as usize] = self.remote.clone());
        }
        Ok(())
    }
}
