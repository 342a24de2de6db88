//! Uploads of whole trees: bulk commits and restores.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_protocol::{MAX_CHUNK_BATCH_LENGTH, MAX_HASH_COUNT, validate_database_name};
use anabranch_store::{ChunkHash, ChunkStore, PackedChunks};

use super::fence::FencedChange;
use crate::admission::Admission;
use crate::chunk_access::ChunkAccess;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::peer::CopyScope;
use crate::pipeline::Round;
use crate::state::{Command, Database};
use crate::storage::Storage;
use crate::task::run_blocking;

pub(crate) struct UploadHandler {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub admission: Arc<Admission>,
}

impl UploadHandler {
    pub(super) fn find_missing_chunks(
        &self,
        access: &ChunkAccess,
        hashes: Vec<ChunkHash>,
    ) -> Result<Vec<ChunkHash>> {
        check_limit("hashes", hashes.len(), MAX_HASH_COUNT)?;
        self.cluster.get_leadership()?;
        self.storage.leases.record_upload();
        let (disk, mut missing) = (self.storage.get_disk(), Vec::new());
        let unproven = HashSet::<_>::from_iter(access.list_unproven(&hashes)?);
        for hash in hashes {
            // Most chunks are absent, and only `find_chunk` has a cheap miss.
            if unproven.contains(&hash)
                || disk.find_chunk(&hash).is_none()
                || !disk.contains_chunk(&hash)?
            {
                missing.push(hash);
            }
        }
        Ok(missing)
    }

    pub(super) fn put_chunks(&self, access: &ChunkAccess, chunks: &PackedChunks) -> Result<()> {
        self.cluster.get_leadership()?;
        if self.storage.require_free_space().is_err() {
            let message = "the leader's disk has no space for an upload";
            return Err(ServerError::refuse(ErrorCode::DiskFull, message));
        }
        let chunks = chunks.unpack(MAX_CHUNK_BATCH_LENGTH);
        let chunks =
            chunks.map_err(|e| ServerError::refuse(ErrorCode::InvalidInput, e.to_string()))?;
        self.storage.leases.record_upload();
        self.storage.get_disk().put_chunks(&chunks)?;
        access.record_upload(&chunks);
        Ok(())
    }

    pub(super) async fn restore_database(
        self: Arc<Self>,
        attempt: FencedChange,
        database: String,
        root: ChunkHash,
    ) -> Result<()> {
        validate_database_name(&database)?;
        self.cluster.get_leadership()?;
        let _guard = self.storage.get_disk().begin_write()?;
        run_blocking(&self.storage, move |storage| {
            storage.adopt_upload(vec![root], CopyScope::AllChunks)
        })
        .await?;
        let reservation = self.admission.reserve_max_size().await;
        let max_size = reservation.decoded_size;
        let load = move |storage: &Storage| {
            let database = Database::load_backup(storage.get_nodes(), &root, max_size)?;
            // Loading an older format writes a new index, which the command must not do again.
            let current_root = database.persist(storage.get_nodes(), &mut Default::default())?;
            if current_root != root {
                storage.sync_chunks()?;
            }
            Ok((database, current_root))
        };
        let identify = |database: &Database| -> (_, Vec<_>) {
            (database.id, database.branches.values().map(|log| log.branch.get_tip()).collect())
        };
        let (restored, root) =
            run_blocking(&self.storage, load).await.map(|(it, root)| (identify(&it), root))?;
        drop(reservation);
        self.cluster.distribute_chunks(vec![root], CopyScope::AllChunks).await?;
        let change = move |round: &mut Round| match round.state.find_database(&database)? {
            None => round.execute_command(Command::RestoreDatabase { database, root }),
            Some(other) if identify(other) == restored => Ok(()),
            Some(_) => {
                let message = format!(
                    "database {database:?} exists; use another name or `remote delete-database`"
                );
                Err(ServerError::refuse(ErrorCode::Usage, message))
            }
        };
        attempt.submit_change(change).await
    }
}
