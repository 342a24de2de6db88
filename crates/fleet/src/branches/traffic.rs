//! Pushes the fleet's ordinary traffic: each clone in turn makes two commits and syncs.
//!
//! The commits are made in memory. Their parent is the state that the clone pulled at its previous
//! sync, so each is concurrent with the last commits of nearly all other clones.

use std::ops::Range;

use anabranch_history::Branch;
use anabranch_protocol::{DEFAULT_BRANCH, RemoteClient};
use anyhow::Result;
use rayon::prelude::*;

use crate::cluster::Cluster;
use crate::dataset::Dataset;
use crate::driver::run_concurrently;
use crate::throughput::clients::{Clients, Endpoint, ScheduledPush};
use crate::throughput::commits::CommitFactory;
use crate::time::SECOND;
use crate::workload::Workload;
use crate::workload::edit::EditBuilder;

pub const COMMITS_PER_SYNC: u32 = 2;
/// This many consecutive syncs pull the same state, which bounds the states that are in memory.
const SYNCS_PER_PULL: u32 = 200;
/// With this few concurrent pushes, most syncs get a log entry of their own, as they do in the fleet.
const CONNECTION_COUNT: usize = 2;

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
        let endpoint = Endpoint::from_cluster(cluster)?;
        let (client, factory) = (endpoint.create_client(None)?, CommitFactory::new());
        let remote = factory.download_branch(&client, 1)?;
        let clones = vec![remote.clone(); workload.clone_count as usize];
        let dataset = workload.create_dataset();
        Ok(Self { workload, dataset, endpoint, client, factory, remote, clones, sync_count: 0 })
    }

    /// Returns the number of entries in the remote's log.
    pub fn get_entry_count(&self) -> u64 {
        self.remote.get_tip().index
    }

    /// Continues until the fleet has synced `total_count` times.
    pub fn run_syncs(&mut self, total_count: u32) -> Result<()> {
        // The pushes of the next group are made while the current one is sent, so no clone is in both.
        let group_size = SYNCS_PER_PULL.min(self.workload.clone_count / 2);
        let mut pushes = Vec::new();
        while self.sync_count < total_count || !pushes.is_empty() {
            let numbers = self.sync_count..total_count.min(self.sync_count + group_size);
            self.sync_count = numbers.end;
            let (next, remote) =
                rayon::join(|| self.create_pushes(numbers), || self.sync_group(&pushes));
            self.remote = remote?;
            pushes.iter().for_each(|push| self.clones[push.agent as usize] = self.remote.clone());
            pushes = next?;
        }
        Ok(())
    }

    fn create_pushes(&self, numbers: Range<u32>) -> Result<Vec<ScheduledPush>> {
        let create_push = |engine: &mut _, number: u32| {
            let Workload { clone_count, syncs_per_hour, .. } = *self.workload;
            let (agent, earlier_count) =
                (number % clone_count, number / clone_count * COMMITS_PER_SYNC);
            let offset = u64::from(number) * (3600 * SECOND / syncs_per_hour);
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
        numbers.map_init(|| self.factory.create_engine(), create_push).collect()
    }

    /// Sends `pushes`, and returns the remote's state after them.
    fn sync_group(&self, pushes: &[ScheduledPush]) -> Result<Branch> {
        let (history, mut remote) = (&self.factory.history, self.remote.clone());
        let chunks = &**history.get_nodes().get_chunk_store();
        let clients = &Clients::new(&self.endpoint, chunks, &remote, 0, false);
        let shares = pushes.chunks(pushes.len().div_ceil(CONNECTION_COUNT).max(1));
        let send_push = |push| clients.send_push(&self.client, push).map(drop);
        run_concurrently(shares.map(|share| move || share.iter().try_for_each(send_push)))?;

        let commit_count =
            remote.get_commit_count() + pushes.len() as u64 * u64::from(COMMITS_PER_SYNC);
        while remote.get_commit_count() < commit_count {
            let entries =
                self.client.get_entries(DEFAULT_BRANCH, remote.get_tip().index + 1..=u64::MAX)?;
            remote = history.apply_entries(&remote, &entries)?;
        }
        remote.release_log();
        Ok(remote)
    }
}
