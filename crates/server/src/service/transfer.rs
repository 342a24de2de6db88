//! Downloads and uploads of whole trees: clones, bulk commits, backups and restores.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::HistoryError;
use anabranch_protocol::{
    BackupLease, BranchLease, BranchPath, MAX_CHUNK_BATCH_LENGTH, MAX_HASH_COUNT,
    validate_database_name,
};
use anabranch_store::{ChunkHash, ChunkStore, IoResultExt, PackedChunks};
use anabranch_table::SchemaVersion;

use super::check_limit;
use super::sync::get_version_end;
use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::pipeline::Round;
use crate::state::{Command, Database, State};
use crate::storage::{CopyScope, LeasePurpose};

/// Uploads are refused below this much free disk space, which the Raft log may need.
const MIN_FREE_BYTES: u64 = 128 << 20;

impl Context {
    pub(super) async fn lease_branch(
        self: &Arc<Self>,
        state: Arc<State>,
        path: BranchPath,
        version: Option<SchemaVersion>,
        oldest_version: Option<SchemaVersion>,
    ) -> Result<BranchLease> {
        // Rewinding to an older version is slow, and all who wait for it can share one result.
        let _lock = match version {
            Some(_) => Some(self.rewind_lock.lock().await),
            None => None,
        };
        self.run_blocking(move |context| {
            context.persist_branch(&state, &path, version, oldest_version)
        })
        .await
    }

    fn persist_branch(
        &self,
        earlier: &State,
        path: &BranchPath,
        version: Option<SchemaVersion>,
        oldest_version: Option<SchemaVersion>,
    ) -> Result<BranchLease> {
        let _guard = self.storage.get_disk().begin_write()?;
        let state = self.replica.get_successor(earlier)?;
        let (database_id, log) = (state.get_database(&path.database)?.id, state.get_log(path)?);
        let newest_version = log.branch.get_version();
        let version = version.unwrap_or(newest_version);
        if version > newest_version {
            let message = format!(
                "the remote is at schema version {newest_version} and has no version {version}"
            );
            return Err(ServerError::refuse(ErrorCode::SchemaVersion, message));
        }
        if version < log.branch.get_first_live_version() {
            return Err(HistoryError::RetiredVersion(version).into());
        }
        let oldest =
            oldest_version.unwrap_or(version).clamp(log.branch.get_first_live_version(), version);
        let entry_index = get_version_end(&log.branch, version);
        // A state that was leased before a retirement claims that the retired version is live.
        let leased =
            self.storage.leases.renew_branch(log.id, entry_index, oldest).filter(|(_, branch)| {
                branch.get_first_live_version() == log.branch.get_first_live_version()
            });
        let (lease, branch) = match leased {
            Some(leased) => leased,
            None => {
                let mut branch = log.branch.clone();
                branch.release_versions_below(oldest);
                if version < newest_version {
                    branch = self.storage.history.rewind(&branch, entry_index)?;
                }
                branch.release_log();
                let roots = self.storage.persist_trees(&branch)?;
                let branch = branch.to_stored()?;
                let purpose = LeasePurpose::Branch(log.id, Box::new(branch.clone()));
                (self.storage.leases.grant(purpose, roots), branch)
            }
        };
        Ok(BranchLease { database_id, branch, newest_version, lease })
    }

    pub(super) fn lease_backup(&self, earlier: &State, database: &str) -> Result<BackupLease> {
        let _guard = self.storage.get_disk().begin_write()?;
        let state = self.replica.get_successor(earlier)?;
        let root =
            state.get_database(database)?.persist(self.storage.get_nodes(), &mut Vec::new())?;
        let lease = self.storage.leases.grant(LeasePurpose::Backup, vec![root]);
        Ok(BackupLease { root, status: self.get_database_status(&state, database)?, lease })
    }

    pub(super) fn find_missing_chunks(&self, hashes: Vec<ChunkHash>) -> Result<Vec<ChunkHash>> {
        check_limit("hashes", hashes.len(), MAX_HASH_COUNT)?;
        self.cluster.get_leadership()?;
        self.storage.leases.record_upload();
        let (disk, mut missing) = (self.storage.get_disk(), Vec::new());
        for hash in hashes {
            // Most chunks are absent, and only `find_chunk` has a cheap miss.
            if disk.find_chunk(&hash).is_none() || !disk.contains_chunk(&hash)? {
                missing.push(hash);
            }
        }
        Ok(missing)
    }

    pub(super) fn put_chunks(&self, chunks: &PackedChunks) -> Result<()> {
        self.cluster.get_leadership()?;
        let directory = &self.config.data_directory;
        let usage =
            rustix::fs::statvfs(directory).map_err(Into::into).with_path("query", directory)?;
        if usage.f_bavail.saturating_mul(usage.f_frsize) < MIN_FREE_BYTES {
            let message = "the leader's disk has no space for an upload";
            return Err(ServerError::refuse(ErrorCode::DiskFull, message));
        }
        let chunks = chunks.unpack(MAX_CHUNK_BATCH_LENGTH);
        let chunks =
            chunks.map_err(|e| ServerError::refuse(ErrorCode::InvalidInput, e.to_string()))?;
        self.storage.leases.record_upload();
        Ok(self.storage.get_disk().put_chunks(&chunks)?)
    }

    pub(super) async fn restore_database(
        self: Arc<Self>,
        database: String,
        root: ChunkHash,
    ) -> Result<()> {
        validate_database_name(&database)?;
        self.cluster.get_leadership()?;
        let _guard = self.storage.get_disk().begin_write()?;
        self.run_blocking(move |context| {
            context.storage.adopt_upload(vec![root], CopyScope::AllChunks)
        })
        .await?;
        let reservation = self.admission.reserve_max_size().await;
        let max_size = reservation.decoded_size;
        let load = move |context: &Context| {
            Database::load_backup(context.storage.get_nodes(), &root, max_size)
        };
        let identify = |database: &Database| -> (_, Vec<_>) {
            (database.id, database.branches.values().map(|log| log.branch.get_tip()).collect())
        };
        let restored = identify(&self.run_blocking(load).await?);
        drop(reservation);
        self.distribute_chunks(vec![root], CopyScope::AllChunks).await?;
        let change = move |round: &mut Round| match round.state.find_database(&database)? {
            None => round.execute(Command::RestoreDatabase { database, root }),
            Some(other) if identify(other) == restored => Ok(()),
            Some(_) => {
                let message = format!(
                    "database {database:?} exists; use another name or `remote delete-database`"
                );
                Err(ServerError::refuse(ErrorCode::Usage, message))
            }
        };
        self.pipeline.submit_change(change).await
    }
}
