//! Clients of the protocol library: connections that push, and the long polls of stores.

use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_base::{ErrorCode, compute_hash};
use anabranch_history::{Branch, Commit, EntryReference};
use anabranch_protocol::{
    ClientOptions, CloneId, CloneIdentity, Credentials, DEFAULT_BRANCH, PullRequest, PushStatus,
    RemoteClient, RemoteError, RemoteUrl, RootRequest, SyncReply, SyncRequest,
};
use anabranch_store::ChunkStore;
use anabranch_table::{ChainHash, SchemaVersion};
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use super::report::PushTimes;
use crate::cluster::Cluster;
use crate::time::{MILLISECOND, get_time, sleep_until};

/// The least time between two requests of a store's long poll, as in the fetch daemon.
const MIN_POLL_INTERVAL: u64 = 100 * MILLISECOND;
/// The most entries in the reply to a clone's sync, as beside a fetch daemon.
const MAX_REPLY_ENTRY_COUNT: u64 = 256;

/// A schema version with the hash of the migrations that lead to it.
pub type ChainPosition = (SchemaVersion, ChainHash);

#[derive(Clone)]
pub struct Endpoint {
    pub url: RemoteUrl,
    pub credentials: Credentials,
}

impl Endpoint {
    pub fn from_cluster(cluster: &Cluster) -> Result<Self> {
        let ca_certificate = cluster.ca_file.as_ref().map(std::fs::read).transpose()?;
        let credentials = Credentials { token: cluster.token.clone(), ca_certificate };
        Ok(Self { url: cluster.database_url.parse()?, credentials })
    }

    /// Takes the credentials from where the command line takes them.
    pub fn from_environment(url: &str) -> Result<Self> {
        let url = url.parse()?;
        Ok(Self { credentials: Credentials::load(&url)?, url })
    }

    /// Returns the remote's branch without its chunks.
    pub fn fetch_branch(&self) -> Result<Branch> {
        Ok(self.create_client(None)?.get_branch(DEFAULT_BRANCH, None)?.branch)
    }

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
    version: Mutex<ChainPosition>,
    /// The last entry that each store's long poll has received.
    store_tips: Vec<Mutex<EntryReference>>,
    /// Held by the one clone of each store that fetches the entries which its reply has omitted.
    fetch_locks: Vec<Mutex<()>>,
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
        let fetch_locks = (0..store_count).map(|_| Mutex::default()).collect();
        Self {
            endpoint,
            chunks,
            is_one_shot,
            version,
            store_tips,
            fetch_locks,
            is_finished: false.into(),
        }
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
        let (agent, position) = (push.agent, *self.version.lock());
        match self.send_sync(client, agent, position, &push.commits)?.push_status {
            Some(PushStatus::Accepted(entry)) => Ok(entry),
            Some(PushStatus::VersionMismatch) if self.get_remote_version() > position.0.0 => {
                self.send_push(client, push)
            }
            status => bail!("a push of agent {agent} ended as {status:?}"),
        }
    }

    /// Pushes `commits` from a clone at `position`, and pulls what the store of `agent` lacks.
    pub fn send_sync(
        &self,
        client: &RemoteClient,
        agent: u32,
        position: ChainPosition,
        commits: &[Commit],
    ) -> Result<SyncReply, RemoteError> {
        let request = create_push(agent, position, commits.to_vec());
        self.send_request(client, request, (agent as usize).checked_rem(self.store_tips.len()))
    }

    /// Pushes `commits` as a lazy clone does, and returns the root of the reply.
    pub fn push_and_pull_root(
        &self,
        client: &RemoteClient,
        agent: u32,
        commits: Vec<Commit>,
    ) -> Result<Branch> {
        let push = create_push(agent, *self.version.lock(), commits);
        let request = SyncRequest { root: Some(RootRequest::default()), ..push };
        let reply = self.send_request(client, request, None)?;
        match (reply.push_status, reply.root) {
            (Some(PushStatus::Accepted(_)), Some(root)) => Ok(root.branch),
            (status, _) => bail!("a push of agent {agent} ended as {status:?}, or without a root"),
        }
    }

    /// Sends `request` with a pull for `store_index`, and returns once that store has the entries.
    fn send_request(
        &self,
        client: &RemoteClient,
        request: SyncRequest,
        store_index: Option<usize>,
    ) -> Result<SyncReply, RemoteError> {
        let pull =
            PullRequest { max_entry_count: Some(MAX_REPLY_ENTRY_COUNT), ..Default::default() };
        let reply = self.send_pull(client, request, store_index, pull)?;
        if let Some(index) = store_index {
            let is_behind = || self.store_tips[index].lock().index < reply.tip.index;
            let _lock = is_behind().then(|| self.fetch_locks[index].lock());
            if is_behind() {
                self.send_pull(client, SyncRequest::default(), store_index, Default::default())?;
            }
        }
        Ok(reply)
    }

    /// Sends `request` with `pull`, from the last entry of `store_index`.
    fn send_pull(
        &self,
        client: &RemoteClient,
        request: SyncRequest,
        store_index: Option<usize>,
        pull: PullRequest,
    ) -> Result<SyncReply, RemoteError> {
        let tip = store_index.map(|it| &self.store_tips[it]);
        let pull = tip.map(|tip| PullRequest { after: *tip.lock(), ..pull });
        let reply = client.sync(DEFAULT_BRANCH, SyncRequest { pull, ..request }, self.chunks)?;
        let has_entries = reply.pulled.as_ref().is_some_and(|pulled| !pulled.blocks.is_empty());
        if let Some(mut tip) = tip.map(Mutex::lock).filter(|tip| tip.index < reply.tip.index)
            && has_entries
        {
            *tip = reply.tip;
        }
        let (mut known, version) = (self.version.lock(), SchemaVersion(reply.chain.len() as u32));
        if let Some(newest) = reply.chain.last().filter(|_| version > known.0) {
            *known = (version, newest.chain_hash);
        }
        Ok(reply)
    }

    pub fn get_remote_version(&self) -> u32 {
        self.version.lock().0.0
    }

    /// Makes the requests of `fetch --follow`, without applying entries, until [`Self::finish`].
    pub fn run_long_poll(&self, store_index: usize) -> Result<()> {
        let client = self.endpoint.create_client(None)?;
        while !self.is_finished.load(Ordering::Relaxed) {
            let pull = PullRequest { should_wait: true, ..Default::default() };
            match self.send_pull(&client, SyncRequest::default(), Some(store_index), pull) {
                Err(error) if error.get_code() == ErrorCode::Unavailable => {}
                result => drop(result.context("a long poll failed")?),
            }
            sleep_until(get_time() + MIN_POLL_INTERVAL)?;
        }
        Ok(())
    }

    pub fn finish(&self) {
        self.is_finished.store(true, Ordering::Relaxed);
    }
}

fn create_push(
    agent: u32,
    (version, chain_hash): ChainPosition,
    commits: Vec<Commit>,
) -> SyncRequest {
    let (id, name) = (CloneId(compute_hash(&agent.to_le_bytes())), format!("agent-{agent}"));
    let clone = Some(CloneIdentity { id, name, version, chain_hash, ..Default::default() });
    SyncRequest { clone, commits, ..SyncRequest::default() }
}
