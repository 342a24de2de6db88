//! The clients of `fleet throughput`: connections that push, and the long polls of stores.

use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_base::compute_hash;
use anabranch_history::{Branch, Commit, EntryReference};
use anabranch_protocol::{
    ClientOptions, CloneId, CloneIdentity, Credentials, DEFAULT_BRANCH, PullRequest, PushStatus,
    RemoteClient, RemoteUrl, SyncReply, SyncRequest,
};
use anabranch_store::ChunkStore;
use anabranch_table::{ChainHash, SchemaVersion};
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use super::report::PushTimes;
use crate::time::{get_time, sleep_until};

#[derive(Clone)]
pub struct Endpoint {
    pub url: RemoteUrl,
    pub credentials: Credentials,
}

impl Endpoint {
    pub fn create_client(&self, leader_hint: Option<String>) -> Result<RemoteClient> {
        let options = ClientOptions { leader_hint, ..ClientOptions::default() };
        Ok(RemoteClient::new(self.url.clone(), &self.credentials, options)?)
    }
}

pub struct ScheduledPush {
    pub agent: u32,
    pub commits: Vec<Commit>,
    /// The time after the start of the run at which the push is due. `None` in a closed loop.
    pub offset: Option<u64>,
}

/// What all clients of one run share.
pub struct Clients<'a> {
    endpoint: &'a Endpoint,
    /// The chunks of bulk commits.
    chunks: &'a dyn ChunkStore,
    /// Whether each push opens a new connection.
    is_one_shot: bool,
    /// The newest schema version that a reply has named, which all clones then report.
    version: Mutex<(SchemaVersion, ChainHash)>,
    /// The last entry that each store's long poll has received.
    store_tips: Vec<Mutex<EntryReference>>,
    is_finished: AtomicBool,
}

impl<'a> Clients<'a> {
    pub fn new(
        endpoint: &'a Endpoint,
        chunks: &'a dyn ChunkStore,
        origin: &Branch,
        store_count: usize,
        is_one_shot: bool,
    ) -> Self {
        let version = Mutex::new((origin.get_version(), origin.get_chain_hash()));
        let store_tips = (0..store_count).map(|_| Mutex::new(origin.get_tip())).collect();
        Self { endpoint, chunks, is_one_shot, version, store_tips, is_finished: false.into() }
    }

    /// Sends the pushes of one connection. Fails unless each is accepted.
    pub fn run_schedule(
        &self,
        schedule: Vec<ScheduledPush>,
        leader_hint: Option<String>,
        start_time: u64,
    ) -> Result<PushTimes> {
        let mut client = self.endpoint.create_client(leader_hint)?;
        client.get_node_status()?;
        let run_push = |push: ScheduledPush| {
            if self.is_one_shot {
                client = self.endpoint.create_client(client.get_leader_hint())?;
            }
            sleep_until(start_time + push.offset.unwrap_or(0))?;
            let due_time = push.offset.map_or_else(get_time, |offset| start_time + offset);
            self.send_push(&client, &push)?;
            Ok(due_time..get_time())
        };
        schedule.into_iter().map(run_push).collect()
    }

    /// Returns the accepting entry. After a switch of the remote's version, sends the same commits
    /// again as late commits.
    pub fn send_push(&self, client: &RemoteClient, push: &ScheduledPush) -> Result<EntryReference> {
        let (agent, (version, chain_hash)) = (push.agent, *self.version.lock());
        let (id, name) = (CloneId(compute_hash(&agent.to_le_bytes())), format!("agent-{agent}"));
        let store_index = (agent as usize).checked_rem(self.store_tips.len());
        let request = SyncRequest {
            receipt: Vec::new(),
            database_id: None,
            required_entry: None,
            clone: Some(CloneIdentity { id, name, version, chain_hash, ..Default::default() }),
            commits: push.commits.clone(),
            claim_guard: None,
            pull: store_index.map(|store_index| self.create_pull_request(store_index, false)),
        };
        let SyncReply { push_status, chain, .. } =
            client.sync(DEFAULT_BRANCH, request, self.chunks)?;
        let remote_version = SchemaVersion(chain.len() as u32);
        match (push_status, chain.last()) {
            (Some(PushStatus::Accepted(entry)), _) => Ok(entry),
            (Some(PushStatus::VersionMismatch), Some(newest)) if remote_version > version => {
                *self.version.lock() = (remote_version, newest.chain_hash);
                self.send_push(client, push)
            }
            (push_status, _) => {
                bail!("a push of agent {agent} got the push_status {push_status:?}")
            }
        }
    }

    /// Makes the requests of `fetch --follow`, without applying entries, until [`Self::finish`].
    pub fn run_long_poll(&self, store_index: usize) -> Result<()> {
        let client = self.endpoint.create_client(None)?;
        while !self.is_finished.load(Ordering::Relaxed) {
            let pull = Some(self.create_pull_request(store_index, true));
            let request = SyncRequest { pull, ..SyncRequest::default() };
            let reply = client.sync(DEFAULT_BRANCH, request, self.chunks);
            *self.store_tips[store_index].lock() = reply.context("a long poll failed")?.tip;
        }
        Ok(())
    }

    pub fn finish(&self) {
        self.is_finished.store(true, Ordering::Relaxed);
    }

    fn create_pull_request(&self, store_index: usize, should_wait: bool) -> PullRequest {
        let after = *self.store_tips[store_index].lock();
        PullRequest { after, should_wait, ..PullRequest::default() }
    }
}
