//! `backup` and `restore`: one database, with all of its branches and history, in a directory.
//!
//! The directory holds a chunk store and a state file that names the root of the last complete
//! backup. A further backup copies only what is new or damaged, and an interrupted one leaves the
//! previous one intact.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_protocol::{BackupLease, DEFAULT_BRANCH, DatabaseStatus, RemoteClient};
use anabranch_store::{
    ChunkHash, CopyOptions, CopyReport, DiskStore, FileSystem, GcOptions, OsFileSystem, StateFile,
    StoreError, StoreKind, copy_missing_chunks,
};
use anabranch_tree::NodeStore;
use serde::{Deserialize, Serialize};

use crate::error::{Result, ServerError};
use crate::state::Database;

const STORE_DIRECTORY: &str = "store";
const MANIFEST_FILE: &str = "manifest";
/// How often a backup starts again from a newer state after the serving node has failed.
const MAX_ATTEMPT_COUNT: usize = 5;
const NODE_CACHE_BYTES: usize = 16 << 20;

/// The payload of the state file, whose one reference is the database object.
#[derive(Serialize, Deserialize)]
struct Manifest {
    database_id: anabranch_protocol::DatabaseId,
}

impl Record for Manifest {
    const NAME: &'static str = "backup manifest";
    /// An earlier release reads no chunk before it replaces a backup, so this version must rise with
    /// that of any record in the store.
    const FORMAT_VERSION: u8 = 2;

    fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
        decode(Self::NAME, body)
    }
}

/// Copies the database of `client` into `directory`, as it was at one moment during the call.
/// Returns what the backup holds.
pub fn back_up_database(
    client: &RemoteClient,
    directory: &Path,
    report_progress: &(dyn Fn(&CopyReport) + Sync),
) -> Result<DatabaseStatus> {
    let mut lease = client.get_backup()?;
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let manifest_path = directory.join(MANIFEST_FILE);
    let store_directory = directory.join(STORE_DIRECTORY);
    StoreKind::Backup.require(&file_system, &store_directory)?;
    let open_file = || StateFile::open(Arc::clone(&file_system), &manifest_path);
    // A file of that name may belong to something else, and then nothing must be written beside it.
    let existing = manifest_path.exists().then(open_file).transpose()?;
    // The manifest and the store are changed in place.
    if existing.is_some_and(|file| file.had_other_links()) {
        let message = format!(
            "{} is a hard link, so this backup would also change a copy of it; back up to a new \
             directory, and copy backups without hard links, as `cp -a` does",
            manifest_path.display()
        );
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    let open = if manifest_path.exists() { DiskStore::open_for_repair } else { DiskStore::create };
    let store = open(Arc::clone(&file_system), &store_directory)?;
    StoreKind::Backup.write_mark(&*file_system, &store_directory)?;
    let Some(_lock) = store.lock_with_timeout("backup", Duration::ZERO)? else {
        let message = format!("another backup is writing to {}", directory.display());
        return Err(ServerError::create_unavailable(message));
    };
    let file = manifest_path.exists().then(open_file).transpose()?;
    let previous = file.as_ref().map(StateFile::read).transpose()?;
    let previous = previous.map(|state| {
        Manifest::from_record(&state.payload).map(|manifest| (manifest, state.contents.references))
    });
    let previous = previous.transpose()?;
    let require_same_database = |lease: &BackupLease| match &previous {
        Some((previous, _)) if previous.database_id != lease.status.id => {
            let message = format!("{} holds a backup of another database", directory.display());
            Err(ServerError::refuse(ErrorCode::Usage, message))
        }
        _ => Ok(()),
    };
    require_same_database(&lease)?;

    // Nothing else reads a backup before it is needed, so the previous one is checked, not trusted.
    let options = CopyOptions { progress: Some(report_progress), ..Default::default() };
    let mut attempt_count = 1;
    while let Err(error) = copy_missing_chunks(client, &store, &[lease.root], &options) {
        if error.get_code() != ErrorCode::Unavailable || attempt_count == MAX_ATTEMPT_COUNT {
            return Err(error.into());
        }
        attempt_count += 1;
        lease = client.get_backup()?;
        require_same_database(&lease)?;
    }
    let BackupLease { root, status, .. } = lease;
    for previous_root in previous.iter().flat_map(|(_, roots)| roots) {
        require_continuation(&store, previous_root, &root, directory)?;
    }
    let manifest = Manifest { database_id: status.id }.to_record();
    match file {
        Some(file) => drop(file.write(&[root], &manifest)?),
        None => drop(StateFile::create(file_system, &manifest_path, &[root], &manifest)?),
    }
    if previous.is_some() && store.should_collect_garbage()? {
        let list_roots = || Ok(vec![root]);
        store
            .collect_garbage(&GcOptions { extra_roots: Some(&list_roots), ..Default::default() })?;
    }
    Ok(status)
}

/// Fails if the database `root` has lost an entry that a branch has in `previous_root`. The backup may
/// then be the last copy of that entry: a restore keeps the database's ID, and so does a forced recovery.
fn require_continuation(
    store: &DiskStore,
    previous_root: &ChunkHash,
    root: &ChunkHash,
    directory: &Path,
) -> Result<()> {
    if previous_root == root {
        return Ok(());
    }
    let nodes = NodeStore::with_cache_size(Arc::new(store.clone()), NODE_CACHE_BYTES);
    let previous = match Database::load(&nodes, previous_root) {
        // Such a backup cannot be restored, and replacing it is its repair.
        Err(error) if matches!(error.get_code(), ErrorCode::Corrupt | ErrorCode::Missing) => {
            return Ok(());
        }
        result => result?,
    };
    let current = Database::load(&nodes, root)?;
    let may_have_resumed = may_have_resumed(&previous, &current);
    for (name, old) in &previous.branches {
        let log = current.branches.get(name);
        // Before branches had IDs, only the default branch is known to be the same.
        let is_same_branch = log.is_some_and(|log| log.branch_id == old.branch_id)
            && (old.branch_id.is_some() || name == DEFAULT_BRANCH);
        // Without a restore or a recovery in between, the branch was deleted and not lost.
        if !is_same_branch && !may_have_resumed {
            continue;
        }
        let tip = old.branch.get_tip();
        if !log.map_or(Ok(false), |log| log.branch.contains_entry(&nodes, &tip))? {
            let message = format!(
                "the backup in {} has log entry {} of branch {name:?}, which this database lacks; \
                 keep that backup, and back up to a new directory",
                directory.display(),
                tip.index
            );
            return Err(ServerError::refuse(ErrorCode::HistoryMismatch, message));
        }
    }
    Ok(())
}

/// Returns whether a restore or a forced recovery can lie between `previous` and `current`, if the default
/// branch has lost no entry. Each marks the last entry of that branch, which may have had the mark already.
fn may_have_resumed(previous: &Database, current: &Database) -> bool {
    let [old, new] = [previous, current].map(|it| it.branches.get(DEFAULT_BRANCH));
    old.zip(new).is_none_or(|(old, new)| {
        old.resumption_indexes != new.resumption_indexes
            || old.resumption_indexes.last() == Some(&old.branch.get_tip().index)
    })
}

/// Creates the database of `client`, which must not exist, from the backup in `directory`. The
/// database keeps its ID, so its clones keep working. Returns its state.
pub fn restore_database(directory: &Path, client: &RemoteClient) -> Result<DatabaseStatus> {
    if !directory.join(MANIFEST_FILE).exists() {
        let message = format!("{} holds no complete backup", directory.display());
        return Err(ServerError::refuse(ErrorCode::NotFound, message));
    }
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    let state =
        StateFile::open(Arc::clone(&file_system), &directory.join(MANIFEST_FILE))?.read()?;
    Manifest::from_record(&state.payload)?;
    let [root] = state.references[..] else {
        let message = format!("the manifest in {} does not name one root", directory.display());
        return Err(ServerError::refuse(ErrorCode::Corrupt, message));
    };
    let store_directory = directory.join(STORE_DIRECTORY);
    let store = match DiskStore::open(Arc::clone(&file_system), &store_directory) {
        // The control file has no data. An intact backup is not written, so it can be read-only.
        Err(StoreError::CorruptFile { .. } | StoreError::NotFound(_))
            if store_directory.exists() =>
        {
            DiskStore::open_for_repair(file_system, &store_directory)?
        }
        result => result?,
    };
    client.restore_database(root, &store)?;
    Ok(client.get_database_status()?)
}
