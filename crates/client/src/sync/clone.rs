//! Creating a clone of a remote database.

use std::path::Path;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{DEFAULT_BRANCH, RemoteUrl};
use anabranch_table::SchemaVersion;

use super::remote::open_client;
use super::{DEFAULT_REMOTE, Mirror, Mirrors, RemoteBranch, VersionRange};
use crate::connections::ConnectionCache;
use crate::maintenance::remove_damaged_caches;
use crate::storage::{BranchState, CloneStorage, Maintenance, RemoteConfig, Stores, Upstream};
use crate::upgrade::RunCache;
use crate::{Error, Options, Result};

/// What to clone, and where to keep its data.
#[derive(Clone, Copy, Debug, Default)]
pub struct CloneRequest<'a> {
    /// The store to share with other clones on this host.
    pub store_directory: Option<&'a Path>,
    /// An older schema version. The clone then has the state directly before the next upgrade.
    pub schema_version: Option<SchemaVersion>,
    /// The name that the remote shows for the clone. By default the directory's name.
    pub name: Option<&'a str>,
    /// The branch. By default `main`.
    pub branch: Option<&'a str>,
}

/// Implements [`crate::Repository::clone_from`].
pub(crate) fn create_clone(
    url: &str,
    directory: &Path,
    request: CloneRequest,
    connections: &ConnectionCache,
    maintenance: Box<dyn Maintenance>,
) -> Result<CloneStorage> {
    let options = connections.get_options();
    let url: RemoteUrl = url.parse()?;
    let branch_name = request.branch.unwrap_or(DEFAULT_BRANCH).to_owned();
    let upstream = Upstream { remote: DEFAULT_REMOTE.to_owned(), branch: branch_name.clone() };
    let client = Arc::new(open_client(url.clone(), options, None)?);
    let mut remote = RemoteBranch { client, upstream, database_id: None, identity: None };
    let newest = remote.find_newest_version()?;
    let version = request.schema_version.unwrap_or(newest);
    if version > newest {
        let message = format!(
            "schema version {version} was requested, but the remote is at version {newest}"
        );
        return Err(Error::refuse(ErrorCode::SchemaVersion, message));
    }

    let stores = CloneStorage::create_stores(directory, request.store_directory, options)?;
    let _guards = stores.begin_write()?;
    if stores.shared.find_unverified_fingerprint()?.is_some() {
        remove_damaged_caches(&stores)?;
    }
    let mirror = fetch_version(&stores, options, &mut remote, version)?;
    let mut branch =
        BranchState::from_published(&mirror.branch, mirror.hash, Some(remote.upstream.clone()));
    branch.progress.upstream_version = newest;
    let config = RemoteConfig {
        url: url.to_string(),
        database_id: remote.database_id,
        leader_hint: remote.client.get_leader_hint(),
        push_epoch: 0,
    };
    let storage =
        CloneStorage::create(directory, stores, Arc::clone(options), maintenance, |state| {
            state.name = request.name.map_or(std::mem::take(&mut state.name), str::to_owned);
            state.remotes.insert(DEFAULT_REMOTE.to_owned(), config);
            (state.branch_name, state.branch) = (branch_name, branch);
        })?;
    connections.insert_client(remote.client);
    announce_clone(&storage, connections);
    Ok(storage)
}

/// Tells the remote which versions the clone needs, so that none is retired unnoticed. The next
/// sync does the same, so a failure here loses nothing.
pub(crate) fn announce_clone(storage: &CloneStorage, connections: &ConnectionCache) {
    let announce = || -> Result<()> {
        let workspace = storage.load_workspace()?;
        let mut remote = connections.get_remote_branch(&workspace, None)?;
        // The remote records no request for a branch that was never pushed.
        remote.upstream = workspace.state.branch.upstream.clone().unwrap_or(remote.upstream);
        remote.request_status(&workspace.stores).map(drop)
    };
    announce().ok();
}

/// Returns a current mirror of `version`. It replays from an older version only if the store has
/// the results of the migrations in between, because copying is cheaper than migrating.
pub(crate) fn fetch_version(
    stores: &Stores,
    options: &Options,
    remote: &mut RemoteBranch,
    version: SchemaVersion,
) -> Result<Mirror> {
    let range = VersionRange::from_version(version);
    let (client, name) = (Arc::clone(&remote.client), remote.get_name().to_owned());
    let mirrors = Mirrors::open(stores, options, remote)?;
    let Some(start) = mirrors.find_start(range)? else { return mirrors.download(range) };
    if start.branch.get_version() < version {
        let chain = client.get_migrations(&name, version)?.chain;
        for info in
            chain.iter().take(version.0 as usize).skip(start.branch.get_version().0 as usize)
        {
            if !RunCache::contains(stores, &info.chain_hash)? {
                return mirrors.download(range);
            }
        }
    }
    Ok(mirrors.fetch(range)?.0)
}
