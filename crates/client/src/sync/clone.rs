//! Creating a clone of a remote database.

use std::path::Path;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{DEFAULT_BRANCH, RemoteUrl};
use anabranch_table::SchemaVersion;

use crate::announcement::announce_clone;
use crate::connections::ConnectionCache;
use crate::maintenance::remove_damaged_caches;
use crate::remote::{DEFAULT_REMOTE, RemoteBranch, open_client};
use crate::storage::{BranchState, CloneStorage, Maintenance, RemoteConfig, Upstream, WorkingSet};
use crate::upgrade::{BranchVersions, report_omissions};
use crate::{Error, Result};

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
    /// Whether the clone fetches rows when it reads them, instead of downloading all. It cannot share a store.
    pub is_lazy: bool,
    /// Whether the remote keeps no record of the clone, so that its work does not block a retirement.
    pub is_ephemeral: bool,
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
    if request.is_lazy && request.store_directory.is_some() {
        let hint =
            "omit `--store`, or omit `--lazy`: a further clone of a shared store downloads nothing";
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            "a lazy clone cannot share a store",
            hint,
        ));
    }
    let branch_name = request.branch.unwrap_or(DEFAULT_BRANCH).to_owned();
    let upstream = Upstream::new(DEFAULT_REMOTE, &branch_name);
    let client = open_client(url.clone(), options, None)?;
    let mut remote = RemoteBranch { client, upstream, database_id: None, identity: None };
    let newest = remote.find_newest_version().map_err(|error| match error {
        Error::Refused { code: ErrorCode::NotFound, message, hint: None } => {
            let hint = "run `anabranch remote status --url URL` to list the branches";
            Error::refuse_with_hint(ErrorCode::NotFound, message, hint)
        }
        error => error,
    })?;
    let version = request.schema_version.unwrap_or(newest);
    if version > newest {
        let message = format!(
            "schema version {version} was requested, but the remote is at version {newest}"
        );
        return Err(Error::refuse(ErrorCode::SchemaVersion, message));
    }

    let stores = if request.is_lazy {
        let client = Arc::clone(&remote.client);
        CloneStorage::create_lazy_stores(directory, Arc::new(move || Ok(client.clone())), options)?
    } else {
        CloneStorage::create_stores(directory, request.store_directory, options)?
    };
    let _guards = stores.begin_write()?;
    if stores.shared.find_unverified_fingerprint()?.is_some() {
        remove_damaged_caches(&stores)?;
    }
    let mirrors = remote.open_mirrors(&stores)?;
    mirrors.record_use();
    let mirror = mirrors.fetch_version(version)?;
    let fetch_version = |version| Ok(mirrors.fetch_version(version)?.branch);
    let (history, branch) = (&stores.history, &mirror.branch);
    let versions = BranchVersions {
        history,
        branch,
        mirror_store: &stores.mirror_store,
        fetch_version: &fetch_version,
    };
    let tables = report_omissions(&stores, versions.create_local_tables(branch.get_version())?);
    let mut working_set = None;
    if !tables.is_empty() {
        let local_tables = [(branch.get_chain_hash(), tables)].into();
        let object = WorkingSet { local_tables, ..WorkingSet::default() };
        working_set = Some(stores.get_nodes().put_object(&object, &[])?);
        stores.get_nodes().get_chunk_store().sync()?;
    }
    let mut branch =
        BranchState::from_published(&mirror.branch, mirror.hash, Some(remote.upstream.clone()));
    branch.progress.upstream_version = newest;
    let config = RemoteConfig {
        url: url.to_string(),
        database_id: remote.database_id,
        leader_hint: remote.client.get_leader_hint(),
        is_first: true,
    };
    let storage =
        CloneStorage::create(directory, stores, Arc::clone(options), maintenance, |state| {
            state.name = request.name.map_or(std::mem::take(&mut state.name), str::to_owned);
            state.remotes.insert(DEFAULT_REMOTE.to_owned(), config);
            (state.branch_name, state.branch) = (branch_name, branch);
            state.working_set = working_set;
            state.mode.is_ephemeral = request.is_ephemeral;
        })?;
    if remote.get_name() != DEFAULT_BRANCH {
        // The store keeps the verdicts of this reply, without which the branch cannot migrate offline.
        remote.upstream = Upstream::new(DEFAULT_REMOTE, DEFAULT_BRANCH);
        remote.request_status(&storage.get_stores()).ok();
    }
    connections.insert_client(remote.client);
    announce_clone(&storage, connections);
    Ok(storage)
}
