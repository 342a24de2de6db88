//! The clients of a clone's remotes. None of them connects before its first request.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_mirror::Mirrors;
use anabranch_protocol::{DEFAULT_BRANCH, RemoteClient, RemoteUrl};
use parking_lot::Mutex;

use crate::remote::{
    RemoteBranch, apply_relay_hint, create_identity, create_unknown_remote_error, open_client,
    read_leader_hint,
};
use crate::requests::ScriptQueue;
use crate::storage::{BranchState, CloneState, RemoteConfig, Stores, Upstream, Workspace};
use crate::{Error, Options, Result};

/// Copies of this handle share the clients. A function without it cannot reach the network,
/// except by reading a chunk that a lazy clone lacks.
#[derive(Clone)]
pub(crate) struct ConnectionCache {
    options: Arc<Options>,
    /// By URL.
    clients: Arc<Mutex<HashMap<String, Arc<RemoteClient>>>>,
    script_queue: Arc<ScriptQueue>,
}

/// Returns the leader that a clone of the store has last seen at `url`, which is that of `config`.
pub(crate) fn find_leader_hint(
    config: &RemoteConfig,
    url: &RemoteUrl,
    stores: Option<&Stores>,
) -> Option<String> {
    // An address that the URL does not list may belong to another cluster by now.
    let hint = config.leader_hint.clone().filter(|it| url.get_addresses().contains(it));
    stores.and_then(|stores| read_leader_hint(stores, url)).or(hint)
}

impl ConnectionCache {
    pub fn new(options: Arc<Options>) -> Self {
        Self { options, clients: Arc::default(), script_queue: Arc::default() }
    }

    pub fn get_options(&self) -> &Arc<Options> {
        &self.options
    }

    pub fn get_script_queue(&self) -> &ScriptQueue {
        &self.script_queue
    }

    pub fn insert_client(&self, client: Arc<RemoteClient>) {
        self.clients.lock().insert(client.get_url().to_string(), client);
    }

    /// Returns a second client of `url`. It lacks the leader's address, so waits spread over the nodes.
    pub fn get_waiting_client(&self, url: &RemoteUrl) -> Result<Arc<RemoteClient>> {
        Ok(Arc::clone(match self.clients.lock().entry(format!("waiting {url}")) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(open_client(url.clone(), &self.options, None)?),
        }))
    }

    /// Returns the total length of the responses that the clients have received.
    pub fn get_bytes_received(&self) -> u64 {
        self.clients.lock().values().map(|client| client.get_bytes_received()).sum()
    }

    /// Returns the remote branch that the current branch uses on `remote`, or on the default one.
    pub fn get_remote_branch(
        &self,
        workspace: &Workspace,
        remote: Option<&str>,
    ) -> Result<RemoteBranch> {
        let state = &workspace.state;
        let remote = remote.unwrap_or(state.get_default_remote());
        let mut connection = self.get_anonymous_branch(
            &workspace.stores,
            state,
            Upstream::new(remote, &state.branch_name),
        )?;
        connection.identity = Some(create_identity(workspace, remote)?);
        Ok(connection)
    }

    /// Returns an anonymous connection, which can read but not push.
    pub fn get_anonymous_branch(
        &self,
        stores: &Stores,
        state: &CloneState,
        upstream: Upstream,
    ) -> Result<RemoteBranch> {
        let client = self.get_client(state, &upstream.remote, Some(stores))?;
        let database_id = state.remotes[&upstream.remote].database_id;
        Ok(RemoteBranch { client, upstream, database_id, identity: None })
    }

    /// Returns the client of the default remote, for a clone without a shared store.
    pub fn get_default_client(&self, state: &CloneState) -> Result<Arc<RemoteClient>> {
        self.get_client(state, state.get_default_remote(), None)
    }

    fn get_client(
        &self,
        state: &CloneState,
        remote: &str,
        stores: Option<&Stores>,
    ) -> Result<Arc<RemoteClient>> {
        let config =
            state.remotes.get(remote).ok_or_else(|| create_unknown_remote_error(remote))?;
        let mut clients = self.clients.lock();
        let client = match clients.get(&config.url) {
            Some(client) => Arc::clone(client),
            None => {
                let url: RemoteUrl = config.url.parse()?;
                let hint = find_leader_hint(config, &url, stores);
                let client = open_client(url, &self.options, hint)?;
                stores.inspect(|stores| apply_relay_hint(stores, &client));
                client
            }
        };
        clients.insert(config.url.clone(), Arc::clone(&client));
        Ok(client)
    }

    /// Returns the branches of the remotes that the clone has used and that answer.
    pub fn list_remote_branches(
        &self,
        stores: &Stores,
        state: &CloneState,
    ) -> impl Iterator<Item = Upstream> {
        let remotes = state.remotes.iter().filter(|(_, config)| config.database_id.is_some());
        remotes.flat_map(move |(remote, _)| {
            let name_branch = move |branch: String| Upstream::new(remote, &branch);
            let connection =
                self.get_anonymous_branch(stores, state, name_branch(DEFAULT_BRANCH.to_owned()));
            let status = connection.ok().and_then(|it| it.client.get_database_status().ok());
            status.into_iter().flat_map(|it| it.branches).map(move |it| name_branch(it.name))
        })
    }

    /// Returns a remote branch that has the entries which `branch` has pulled. That is its upstream,
    /// unless it has taken another one since.
    pub fn find_published_branch(
        &self,
        stores: &Stores,
        state: &CloneState,
        branch: &BranchState,
    ) -> Result<RemoteBranch> {
        if branch.progress.common_index < branch.published.index {
            for upstream in self.list_remote_branches(stores, state) {
                let mut remote = self.get_anonymous_branch(stores, state, upstream)?;
                if remote.require_entry(stores, branch.published).is_ok() {
                    return Ok(remote);
                }
            }
        }
        self.get_origin_branch(stores, state, branch)
    }

    /// Returns the upstream of `branch`.
    pub fn get_origin_branch(
        &self,
        stores: &Stores,
        state: &CloneState,
        branch: &BranchState,
    ) -> Result<RemoteBranch> {
        let upstream = branch.upstream.clone().ok_or_else(|| {
            Error::refuse_with_hint(
                ErrorCode::Missing,
                "stored data is missing, and the branch has no remote to fetch it from",
                "restore the clone's directory from a copy",
            )
        })?;
        self.get_anonymous_branch(stores, state, upstream)
    }

    /// Returns the mirrors of the upstream of `branch`.
    pub fn open_origin_mirrors(
        &self,
        stores: &Stores,
        state: &CloneState,
        branch: &BranchState,
    ) -> Result<Mirrors> {
        self.get_origin_branch(stores, state, branch)?.open_mirrors(stores)
    }
}
