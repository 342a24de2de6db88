//! The clone's remotes, and a connection to one branch of one of them.

mod leader_hint;
mod relay_hint;
mod retired_versions;
mod work_versions;

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, CommitId, EntryReference, Parent, VersionInfo};
use anabranch_mirror::{Mirrors, RemoteLog};
use anabranch_protocol::{
    ClientOptions, CloneIdentity, DatabaseId, RemoteClient, RemoteError, RemoteUrl, Response,
    SyncReply, SyncRequest,
};
use anabranch_table::SchemaVersion;
use anabranch_tree::TraversalStore;

pub(crate) use self::leader_hint::read_leader_hint;
use self::leader_hint::write_leader_hint;
pub(crate) use self::relay_hint::apply_relay_hint;
use self::relay_hint::write_relay_hint;
pub(crate) use self::retired_versions::{
    fetch_first_live_version, find_oldest_written_version, require_live_version,
};
pub(crate) use self::work_versions::list_work_versions;
use self::work_versions::{find_delivered_entry, list_reported_versions};
use crate::storage::{
    CloneState, CloneStorage, RemoteConfig, Stores, Update, Upstream, Workspace, edit_configuration,
};
use crate::{Error, Options, Result, VersionError};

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

    /// Returns false if `remote set-url` has changed `config` since the connection was made.
    pub fn has_url_of(&self, config: &RemoteConfig) -> bool {
        config.url.parse().is_ok_and(|url: RemoteUrl| url == *self.client.get_url())
    }

    /// Fails unless the branch's log has `entry`.
    pub fn require_entry(&mut self, stores: &Stores, entry: EntryReference) -> Result<()> {
        self.request_tip(stores, Some(entry)).map(drop)
    }

    /// Returns the last entry of the branch's log. Fails if that log lacks `required_entry`.
    pub fn request_tip(
        &mut self,
        stores: &Stores,
        required_entry: Option<EntryReference>,
    ) -> Result<EntryReference> {
        let request = SyncRequest { required_entry, ..SyncRequest::default() };
        Ok(self.send_request(stores, request)?.reply.tip)
    }

    pub fn to_log(&self) -> RemoteLog {
        let (client, branch_name) = (Arc::clone(&self.client), self.upstream.branch.clone());
        RemoteLog { client, branch_name, database_id: self.database_id }
    }

    /// Returns the branch's mirrors, and learns the database's ID.
    pub fn open_mirrors(&mut self, stores: &Stores) -> Result<Mirrors> {
        let mirrors = Mirrors::open(&stores.mirror_store, self.to_log())?;
        self.database_id = mirrors.get_remote_log().database_id;
        Ok(mirrors)
    }

    /// Returns the branch's newest version, and learns the IDs of the database and the branch.
    pub fn find_newest_version(&mut self) -> Result<SchemaVersion> {
        let status = self.client.get_database_status()?;
        self.to_log().require_database(status.id)?;
        self.database_id = Some(status.id);
        let branch = status.branches.iter().find(|branch| branch.name == self.upstream.branch);
        let branch = branch.ok_or_else(|| {
            let message = format!("the remote has no branch {:?}", self.upstream.branch);
            Error::refuse(ErrorCode::NotFound, message)
        })?;
        self.upstream.branch_id = branch.id;
        Ok(SchemaVersion(branch.chain.len() as u32))
    }

    /// Sends `request`, by default with the caller's identity, and learns the database's ID.
    pub fn send_request(
        &mut self,
        stores: &Stores,
        mut request: SyncRequest,
    ) -> Result<Response<SyncReply>, RemoteError> {
        request.clone = request.clone.or_else(|| self.identity.clone());
        let (chunks, required_entry) =
            (TraversalStore::new(stores.get_nodes()), request.required_entry);
        let response = self.to_log().send_request(&stores.mirror_store, request, &chunks)?;
        self.database_id = Some(response.reply.database_id);
        // A branch that has the caller's last entry is the one that the caller continues.
        if required_entry.is_some() {
            self.upstream.branch_id = response.reply.branch_id;
        }
        Ok(response)
    }

    /// Returns the branch's tip and chain.
    pub fn request_status(&mut self, stores: &Stores) -> Result<SyncReply> {
        Ok(self.send_request(stores, SyncRequest::default())?.reply)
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
        write_relay_hint(&workspace.stores, &self.client);
        if let Some(config) = workspace.state.remotes.get_mut(&self.upstream.remote) {
            if self.has_url_of(config) {
                config.database_id = self.database_id.or(config.database_id);
                let upstream = workspace.state.branch.upstream.as_mut();
                if let Some(upstream) = upstream.filter(|it| **it == self.upstream) {
                    upstream.branch_id = self.upstream.branch_id.or(upstream.branch_id);
                }
                config.leader_hint = self.client.get_leader_hint().or(config.leader_hint.take());
            }
            let push_epoch = self.identity.as_ref().map_or(0, |identity| identity.push_epoch);
            workspace.state.delivery.advance_push_epoch(&self.upstream.remote, push_epoch);
        }
    }
}

/// Returns what the remote named `remote` learns of the clone from a request.
pub(crate) fn create_identity(workspace: &Workspace, remote: &str) -> Result<CloneIdentity> {
    let state = &workspace.state;
    Ok(CloneIdentity {
        id: state.id,
        name: state.name.clone(),
        version: workspace.get_version(),
        chain_hash: workspace.get_head().get_chain_hash(),
        push_epoch: state.delivery.get_push_epoch(remote),
        work_versions: list_reported_versions(workspace, remote)?,
        delivered_entry: find_delivered_entry(workspace, remote),
        ancestry: state.ancestry.clone(),
        is_ephemeral: state.mode.is_ephemeral,
    })
}

pub(crate) fn open_client(
    url: RemoteUrl,
    options: &Options,
    leader_hint: Option<String>,
) -> Result<Arc<RemoteClient>> {
    let mut client_options = ClientOptions { leader_hint, ..ClientOptions::default() };
    client_options.retry_timeout = options.retry_timeout.unwrap_or(client_options.retry_timeout);
    client_options.silence_timeout =
        options.silence_timeout.unwrap_or(client_options.silence_timeout);
    Ok(match (&options.client_factory, &options.credentials) {
        (Some(create_client), _) => create_client(url, client_options)?,
        (None, Some(credentials)) => RemoteClient::new(url, credentials, client_options)?.into(),
        (None, None) => RemoteClient::open(url, client_options)?.into(),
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

/// Returns the error for a push that the remote, whose migrations are `chain`, refused for its version.
pub(crate) fn create_version_error(branch: &Branch, chain: &[VersionInfo]) -> Error {
    require_same_version(branch, chain).err().unwrap_or_else(|| {
        Error::refuse(ErrorCode::Unavailable, "the remote switched schema versions during the push")
    })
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

/// Implements [`crate::Repository::add_remote`].
pub(crate) fn add_remote(storage: &CloneStorage, name: &str, url: &str) -> Result<()> {
    crate::revisions::validate_name("remote", name)?;
    let url = parse_database_url(url)?;
    let mut update = Update::begin(storage)?;
    update.require_full_clone("have a further remote")?;
    if update.state.remotes.contains_key(name) {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("the remote {name:?} already exists"),
            format!("run `anabranch remote set-url {name} URL` to change its address"),
        ));
    }
    let (saved, prefix) = (update.read_saved_branches()?.0, format!("{name}/"));
    let mut branch_names = saved.into_keys().chain([update.state.branch_name.clone()]);
    if let Some(branch) = branch_names.find(|branch| branch.starts_with(&prefix)) {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("the local branch {branch:?} would hide a branch of the remote {name:?}"),
            "choose another name for the remote, or copy that branch to another name and delete it",
        ));
    }
    if name == DEFAULT_REMOTE {
        update.require_no_claim("change the default remote")?;
    }
    if update.state.remotes.len() == 1 {
        // An older format has no record of that.
        update.state.remotes.values_mut().for_each(|config| config.is_first = true);
    }
    let config =
        RemoteConfig { url, is_first: update.state.remotes.is_empty(), ..Default::default() };
    update.state.remotes.insert(name.to_owned(), config);
    update.finish()
}

/// Implements [`crate::Repository::set_remote_url`].
pub(crate) fn set_remote_url(storage: &CloneStorage, name: &str, url: &str) -> Result<()> {
    let url = parse_database_url(url)?;
    // A clone that has lost chunks needs the new address to download them.
    edit_configuration(storage, |state| {
        let config =
            state.remotes.get_mut(name).ok_or_else(|| create_unknown_remote_error(name))?;
        (config.url, config.leader_hint) = (url, None);
        Ok(())
    })
}

/// Returns the name and the URL of each remote.
pub(crate) fn list_remotes(state: &CloneState) -> Vec<(String, String)> {
    state.remotes.iter().map(|(name, config)| (name.clone(), config.url.clone())).collect()
}

fn parse_database_url(url: &str) -> Result<String> {
    let url: RemoteUrl = url.parse()?;
    url.get_database()?;
    Ok(url.to_string())
}

pub(crate) fn create_unknown_remote_error(name: &str) -> Error {
    let hint = format!("run `anabranch remote add {name} URL`");
    Error::refuse_with_hint(ErrorCode::Usage, format!("this clone has no remote {name:?}"), hint)
}
