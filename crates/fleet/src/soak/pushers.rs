//! Library clients that commit on a recent state of the remote, which they share in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_history::Branch;
use anabranch_protocol::{DEFAULT_BRANCH, EntryBlock, PullRequest, SyncRequest};
use anabranch_tree::VisitTrees;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::lazy_reads::read_path;
use super::{FIRST_PUSHER, SCHEMA_VERSION, Soak};
use crate::cluster::Cluster;
use crate::driver::{join_thread, run_concurrently};
use crate::throughput::clients::{Clients, Endpoint, ScheduledPush};
use crate::throughput::commits::CommitFactory;
use crate::time::{MILLISECOND, sleep_for, sleep_until};

const CONNECTION_COUNT: u32 = 200;
const PULL_INTERVAL: u64 = 100 * MILLISECOND;
/// Below the size at which each connection's transaction would write the mirror's nodes itself.
const MAX_UNPERSISTED_BYTES: u64 = 48 << 20;

pub struct Pushers {
    endpoint: Endpoint,
    factory: CommitFactory,
    mirror: Mutex<Arc<Branch>>,
    is_stopped: AtomicBool,
}

impl Pushers {
    pub fn create(cluster: &Cluster) -> Result<Self> {
        let endpoint = Endpoint::from_cluster(cluster)?;
        let factory = CommitFactory::new();
        let branch = factory.download_branch(&endpoint.create_client(None)?, SCHEMA_VERSION)?;
        let mirror = Mutex::new(Arc::new(branch));
        Ok(Self { endpoint, factory, mirror, is_stopped: false.into() })
    }

    /// Returns when the remote has accepted every commit of the library clients.
    pub fn run(&self, soak: &Soak) -> Result<()> {
        let stop_after = |result: Result<()>| {
            self.is_stopped.store(true, Ordering::Relaxed);
            result
        };
        std::thread::scope(|scope| {
            let puller = scope.spawn(|| stop_after(self.pull_entries()));
            let connections = 0..CONNECTION_COUNT.min(soak.options.pusher_count);
            let tasks = connections.map(|index| move || self.run_connection(soak, index));
            let result = stop_after(run_concurrently(tasks));
            join_thread(puller).and(result)
        })
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    fn get_mirror(&self) -> Arc<Branch> {
        Arc::clone(&self.mirror.lock())
    }

    fn pull_entries(&self) -> Result<()> {
        let (client, history) = (self.endpoint.create_client(None)?, &self.factory.history);
        while !self.is_stopped() {
            let previous = self.get_mirror();
            let pull = PullRequest { after: previous.get_tip(), ..PullRequest::default() };
            let request = SyncRequest { pull: Some(pull), ..SyncRequest::default() };
            let chunks = history.get_nodes().get_chunk_store();
            let pulled = client.sync(DEFAULT_BRANCH, request, &**chunks)?.pulled;
            let blocks = pulled.context("the remote did not answer the pull")?.blocks;
            let mut branch =
                history.apply_entries(&previous, &EntryBlock::decode_entries(&blocks)?)?;
            branch.release_log();
            let mut unpersisted_bytes = 0;
            branch.visit_trees(&mut |tree| unpersisted_bytes += tree.get_unpersisted_bytes());
            if unpersisted_bytes > MAX_UNPERSISTED_BYTES {
                history.get_nodes().put_object(&branch, &[])?;
                branch = branch.to_stored()?;
            }
            *self.mirror.lock() = Arc::new(branch);
            sleep_for(PULL_INTERVAL)?;
        }
        Ok(())
    }

    fn run_connection(&self, soak: &Soak, connection_index: u32) -> Result<()> {
        let (factory, client) = (&self.factory, self.endpoint.create_client(None)?);
        let chunks = &**factory.history.get_nodes().get_chunk_store();
        let clients = Clients::new(&self.endpoint, chunks, &self.get_mirror(), 0, false);
        let mut engine = factory.create_engine();
        let agents = FIRST_PUSHER + connection_index..soak.workload.get_agent_count();
        // Each agent, with the index of the entry that has its last commit, and its root if it is lazy.
        let mut agents: Vec<_> =
            agents.step_by(CONNECTION_COUNT as usize).map(|agent| (agent, 0, None)).collect();
        for sequence in 1.. {
            for (agent, accepted_index, root) in &mut agents {
                let (offset, edit) = soak.create_edit(*agent, sequence);
                if offset >= soak.get_duration() {
                    return Ok(());
                }
                sleep_until(soak.start_time + offset)?;
                while self.get_mirror().get_tip().index < *accepted_index {
                    ensure!(!self.is_stopped(), "the pulls have stopped");
                    sleep_for(PULL_INTERVAL / 4)?;
                }
                let commits = factory.create_commits_with(
                    &mut engine,
                    &self.get_mirror(),
                    *agent,
                    &[edit],
                )?;
                if *agent % 100 < soak.options.lazy_percent {
                    let seed = u64::from(*agent) * 7919 + u64::from(sequence);
                    root.iter().try_for_each(|root| read_path(&client, root, seed))?;
                    let pulled = clients.push_and_pull_root(&client, *agent, commits)?;
                    (*accepted_index, *root) = (pulled.get_tip().index, Some(pulled));
                    continue;
                }
                let push = ScheduledPush { agent: *agent, commits, offset: None };
                *accepted_index = clients.send_push(&client, &push)?.index;
            }
        }
        Ok(())
    }
}
