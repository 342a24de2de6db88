//! The clone's remotes, and a connection to one branch of one of them.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{
    Branch, ClaimGuard, Commit, CommitId, EntryReference, Parent, VersionInfo,
};
use anabranch_protocol::{
    ClientOptions, CloneIdentity, DatabaseId, PullRequest, RemoteClient, RemoteUrl, SyncReply,
    SyncRequest,
};
use anabranch_table::SchemaVersion;

use super::Mirrors;
use super::leader_hint::{read_leader_hint, write_leader_hint};
use super::receipt::ReceiptFile;
use crate::storage::{
    BranchState, CloneState, RemoteConfig, Stores, Update, Upstream, Workspace, edit_configuration,
};
use crate::{Error, Options, Repository, Result, VersionError};

/// The name of the remote that `clone` creates and that commands use by default.
pub const DEFAULT_REMOTE: &str = "origin";

/// A connection to one remote branch.
#[derive(Clone)]
pub(crate) struct RemoteBranch {
    pub client: Arc<RemoteClient>,
    pub upstream: Upstream,
    /// `None` until the first contact.
    pub database_id: Option<DatabaseId>,
    /// The caller, for `remote clones`.
    pub identity: Option<CloneIdentity>,
}

impl RemoteBranch {
    pub fn get_name(&self) -> &str {
        &self.upstream.branch
    }

    /// Returns the database's ID, asking the remote if it is not known yet.
    pub fn get_database_id(&mut self) -> Result<DatabaseId> {
        let id = match self.database_id {
            Some(id) => id,
            None => self.client.get_database_status()?.id,
        };
        Ok(*self.database_id.insert(id))
    }

    /// Returns the branch's newest version, and learns the database's ID.
    pub fn find_newest_version(&mut self) -> Result<SchemaVersion> {
        let status = self.client.get_database_status()?;
        self.database_id = Some(status.id);
        let branch = status.branches.iter().find(|branch| branch.name == self.upstream.branch);
        let branch = branch.ok_or_else(|| {
            let message = format!("the remote has no branch {:?}", self.upstream.branch);
            Error::refuse(ErrorCode::NotFound, message)
        })?;
        Ok(SchemaVersion(branch.chain.len() as u32))
    }

    /// Pushes `commits` and asks for `pull`, in one round trip. Either may be empty.
    pub fn exchange(
        &self,
        stores: &Stores,
        commits: Vec<Commit>,
        claim_guard: Option<ClaimGuard>,
        pull: Option<PullRequest>,
    ) -> Result<SyncReply> {
        let file = self.database_id.and_then(|id| ReceiptFile::open(stores, id));
        let request = SyncRequest {
            database_id: self.database_id,
            clone: self.identity.clone(),
            commits,
            claim_guard,
            pull,
            receipt: file.as_ref().map(|file| file.receipt.clone()).unwrap_or_default(),
        };
        let chunks = stores.get_nodes().get_chunk_store();
        let reply = self.client.sync(self.get_name(), request, chunks.as_ref())?;
        if let Some(file) = file.or_else(|| ReceiptFile::open(stores, reply.database_id)) {
            file.replace_receipt(&reply.receipt);
        }
        Ok(reply)
    }

    /// Returns the branch's tip and chain, and learns the database's ID.
    pub fn request_status(&mut self, stores: &Stores) -> Result<SyncReply> {
        let reply = self.exchange(stores, Vec::new(), None, None)?;
        self.database_id = Some(reply.database_id);
        Ok(reply)
    }

    /// Fails unless the branch's log has `entry`.
    pub fn require_entry(&self, stores: &Stores, entry: EntryReference) -> Result<()> {
        // No entry belongs to version 0, so the reply has none.
        let max_version = Some(SchemaVersion(0));
        let pull = PullRequest { after: entry, max_version, ..PullRequest::default() };
        self.exchange(stores, Vec::new(), None, Some(pull)).map(drop)
    }

    /// Returns those of `commits` that the branch has. No earlier push of this clone can deliver
    /// the others afterwards.
    pub fn settle_commits(&mut self, commits: &[Parent]) -> Result<HashSet<CommitId>> {
        let Some(identity) = &mut self.identity else { return Ok(HashSet::new()) };
        let branch = &self.upstream.branch;
        let settlement = self.client.settle_commits(
            branch,
            identity.get_fence_id(),
            identity.push_epoch,
            commits,
        )?;
        identity.push_epoch = settlement.push_epoch;
        Ok(settlement.accepted.into_iter().collect())
    }

    /// Records what the connection has learned, to be saved with the next change of the clone.
    pub fn record_contact(&self, workspace: &mut Workspace) {
        write_leader_hint(&workspace.stores, &self.client);
        if let Some(config) = workspace.state.remotes.get_mut(&self.upstream.remote) {
            config.database_id = self.database_id;
            config.leader_hint = self.client.get_leader_hint().or(config.leader_hint.take());
            config.push_epoch =
                self.identity.as_ref().map_or(config.push_epoch, |identity| identity.push_epoch);
        }
    }
}

pub(crate) fn open_client(
    url: RemoteUrl,
    options: &Options,
    leader_hint: Option<String>,
) -> Result<RemoteClient> {
    let mut client_options = ClientOptions { leader_hint, ..ClientOptions::default() };
    client_options.retry_timeout = options.retry_timeout.unwrap_or(client_options.retry_timeout);
    Ok(match &options.credentials {
        Some(credentials) => RemoteClient::new(url, credentials, client_options)?,
        None => RemoteClient::open(url, client_options)?,
    })
}

/// Fails if the chain of `branch` and the `other` chain differ within their common length.
pub(crate) fn require_common_chain(
    branch: &Branch,
    other: &[VersionInfo],
    name: &str,
) -> Result<()> {
    let mut pairs = branch.get_chain().iter().zip(other);
    match pairs.position(|(local, other)| local.chain_hash != other.chain_hash) {
        None => Ok(()),
        Some(index) => Err(Error::from(VersionError::Diverged {
            local: branch.get_version(),
            other: name.to_owned(),
            other_version: SchemaVersion(other.len() as u32),
            first_different: SchemaVersion(index as u32 + 1),
        })),
    }
}

/// Fails unless `branch` is at the version that the remote's `chain` ends with.
pub(crate) fn require_same_version(branch: &Branch, chain: &[VersionInfo]) -> Result<()> {
    require_common_chain(branch, chain, "the remote")?;
    let (local, remote) = (branch.get_version(), SchemaVersion(chain.len() as u32));
    match local.cmp(&remote) {
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => Err(VersionError::Newer { local, remote }.into()),
        std::cmp::Ordering::Less => {
            Err(VersionError::Older { local, other: "the remote".into(), other_version: remote }
                .into())
        }
    }
}

impl Repository {
    /// Adds a remote. Nothing is sent until the first push or pull.
    pub fn add_remote(&self, name: &str, url: &str) -> Result<()> {
        crate::revisions::validate_name("remote", name)?;
        let url = parse_database_url(url)?;
        let mut update = Update::begin(self)?;
        if update.state.remotes.contains_key(name) {
            return Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!("the remote {name:?} already exists"),
                format!("run `anabranch remote set-url {name} URL` to change its address"),
            ));
        }
        let config = RemoteConfig { url, database_id: None, leader_hint: None, push_epoch: 0 };
        update.state.remotes.insert(name.to_owned(), config);
        update.finish()
    }

    /// Changes the address of a remote that still serves the same database.
    pub fn set_remote_url(&self, name: &str, url: &str) -> Result<()> {
        let url = parse_database_url(url)?;
        // A clone that has lost chunks needs the new address to download them.
        edit_configuration(self, |state| {
            let config =
                state.remotes.get_mut(name).ok_or_else(|| create_unknown_remote_error(name))?;
            (config.url, config.leader_hint) = (url, None);
            Ok(())
        })
    }

    /// Returns the name and the URL of each remote.
    pub fn list_remotes(&self) -> Result<Vec<(String, String)>> {
        Ok(self
            .read_state()?
            .remotes
            .into_iter()
            .map(|(name, config)| (name, config.url))
            .collect())
    }

    /// Returns the total length of the responses that this handle has received from remotes.
    pub fn get_bytes_received(&self) -> u64 {
        self.get_remote_clients().lock().values().map(|client| client.get_bytes_received()).sum()
    }

    /// Returns a client of the named remote, or of the current branch's, for administration.
    pub fn get_remote_client(&self, remote: Option<&str>) -> Result<Arc<RemoteClient>> {
        Ok(self.connect(&*self.load_workspace()?, remote)?.client)
    }

    /// Returns the remote branch that the current branch uses on `remote`, or on its own remote.
    pub(crate) fn connect(
        &self,
        workspace: &Workspace,
        remote: Option<&str>,
    ) -> Result<RemoteBranch> {
        let state = &workspace.state;
        let current = state.branch.upstream.as_ref();
        let only_remote = state.remotes.keys().next().filter(|_| state.remotes.len() == 1);
        let default = current.map(|upstream| &upstream.remote).or(only_remote);
        let remote = remote.or(default.map(String::as_str)).unwrap_or(DEFAULT_REMOTE);
        let mut connection = self.connect_to(
            state,
            Upstream { remote: remote.to_owned(), branch: state.branch_name.clone() },
        )?;
        connection.identity = Some(CloneIdentity {
            id: state.id,
            name: state.name.clone(),
            version: workspace.get_version(),
            chain_hash: workspace.get_head().get_chain_hash(),
            push_epoch: state.remotes.get(remote).map_or(0, |config| config.push_epoch),
            work_versions: crate::upgrade::list_work_versions(workspace)?,
            ancestry: state.ancestry.clone(),
        });
        Ok(connection)
    }

    /// Returns an anonymous connection, which can read but not push.
    pub(crate) fn connect_to(
        &self,
        state: &CloneState,
        upstream: Upstream,
    ) -> Result<RemoteBranch> {
        let config = state.remotes.get(&upstream.remote);
        let config = config.ok_or_else(|| create_unknown_remote_error(&upstream.remote))?;
        let mut clients = self.get_remote_clients().lock();
        let client = match clients.get(&config.url) {
            Some(client) => Arc::clone(client),
            None => {
                let url = config.url.parse()?;
                let hint =
                    read_leader_hint(&self.get_stores(), &url).or(config.leader_hint.clone());
                Arc::new(open_client(url, self.get_options(), hint)?)
            }
        };
        clients.insert(config.url.clone(), Arc::clone(&client));
        Ok(RemoteBranch { client, upstream, database_id: config.database_id, identity: None })
    }

    /// Returns the remote branch whose log `branch` continues.
    pub(crate) fn connect_to_origin(
        &self,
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
        self.connect_to(state, upstream)
    }

    /// Returns the mirrors of the remote branch whose log `branch` continues.
    pub(crate) fn open_origin_mirrors(
        &self,
        stores: &Stores,
        state: &CloneState,
        branch: &BranchState,
    ) -> Result<Mirrors> {
        Mirrors::open(stores, self.get_options(), &mut self.connect_to_origin(state, branch)?)
    }
}

fn parse_database_url(url: &str) -> Result<String> {
    let url: RemoteUrl = url.parse()?;
    url.get_database()?;
    Ok(url.to_string())
}

fn create_unknown_remote_error(name: &str) -> Error {
    let hint = format!("run `anabranch remote add {name} URL`");
    Error::refuse_with_hint(ErrorCode::Usage, format!("this clone has no remote {name:?}"), hint)
}
