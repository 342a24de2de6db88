//! The clients of a clone's remotes. None of them connects before its first request.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_mirror::Mirrors;
use anabranch_protocol::RemoteClient;
use parking_lot::Mutex;

use crate::remote::{
    DEFAULT_REMOTE, RemoteBranch, create_identity, create_unknown_remote_error, open_client,
    read_leader_hint,
};
use crate::storage::{BranchState, CloneState, Stores, Upstream, Workspace};
use crate::{Error, Options, Result};

/// Copies of this handle share the clients. A function without it cannot reach the network.
#[derive(Clone)]
pub(crate) struct ConnectionCache {
    options: Arc<Options>,
    /// By URL.
    clients: Arc<Mutex<HashMap<String, Arc<RemoteClient>>>>,
}

impl ConnectionCache {
    pub fn new(options: Arc<Options>) -> Self {
        Self { options, clients: Arc::default() }
    }

    pub fn get_options(&self) -> &Arc<Options> {
        &self.options
    }

    pub fn insert_client(&self, client: Arc<RemoteClient>) {
        self.clients.lock().insert(client.get_url().to_string(), client);
    }

    /// Returns the total length of the responses that the clients have received.
    pub fn get_bytes_received(&self) -> u64 {
        self.clients.lock().values().map(|client| client.get_bytes_received()).sum()
    }

    /// Returns the remote branch that the current branch uses on `remote`, or on its own remote.
    pub fn get_remote_branch(
        &self,
        workspace: &Workspace,
        remote: Option<&str>,
    ) -> Result<RemoteBranch> {
        let state = &workspace.state;
        let current = state.branch.upstream.as_ref();
        let only_remote = state.remotes.keys().next().filter(|_| state.remotes.len() == 1);
        let default = current.map(|upstream| &upstream.remote).or(only_remote);
        let remote = remote.or(default.map(String::as_str)).unwrap_or(DEFAULT_REMOTE);
        let mut connection = self.get_anonymous_branch(
            &workspace.stores,
            state,
            Upstream { remote: remote.to_owned(), branch: state.branch_name.clone() },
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
        let config = state.remotes.get(&upstream.remote);
        let config = config.ok_or_else(|| create_unknown_remote_error(&upstream.remote))?;
        let mut clients = self.clients.lock();
        let client = match clients.get(&config.url) {
            Some(client) => Arc::clone(client),
            None => {
                let url = config.url.parse()?;
                let hint = read_leader_hint(stores, &url).or(config.leader_hint.clone());
                open_client(url, &self.options, hint)?
            }
        };
        clients.insert(config.url.clone(), Arc::clone(&client));
        Ok(RemoteBranch { client, upstream, database_id: config.database_id, identity: None })
    }

    /// Returns the remote branch whose log `branch` continues.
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

    /// Returns the mirrors of the remote branch whose log `branch` continues.
    pub fn open_origin_mirrors(
        &self,
        stores: &Stores,
        state: &CloneState,
        branch: &BranchState,
    ) -> Result<Mirrors> {
        self.get_origin_branch(stores, state, branch)?.open_mirrors(stores)
    }
}
