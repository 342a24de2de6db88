//! The durable record of a job's finished work.
//!
//! A checkpoint is a map from step ID to result, stored as a linked list of chunks. Each chunk
//! references the previous one and the trees in its result. A state file names the newest chunk
//! and is a pin of the store. It is written only after those chunks and the spill files that they
//! name are durable, so a crash loses whole steps and nothing else.

use std::collections::HashMap;
use std::sync::Arc;

use anabranch_base::{ErrorCode, Record, compute_hash, decode, define_hash_type, encode};
use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore, IoResultExt, StateFile};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::BulkContext;
use super::directory::{CHECKPOINT_PREFIX, LockedDirectory};
use super::writers::ChunkWriters;
use crate::error::{Result, TreeError};
use crate::tree::Tree;

const STATE_FILE_NAME: &str = "checkpoint";

define_hash_type!(
    /// Identifies a job, or a step of it, across attempts.
    StepId
);

impl StepId {
    /// Returns the ID of the step within this one that `discriminator` identifies.
    pub(super) fn derive(&self, discriminator: impl Serialize) -> Self {
        Self(compute_hash(&encode(&(self, discriminator))))
    }
}

#[derive(Serialize, Deserialize)]
struct StepRecord {
    previous: Option<ChunkHash>,
    step_id: StepId,
    result: Bytes,
}

impl Record for StepRecord {
    const NAME: &'static str = "bulk checkpoint record";
    const FORMAT_VERSION: u8 = 1;
}

pub(super) struct Checkpoint {
    pub directory: Arc<LockedDirectory>,
    pub store: DiskStore,
    state_file: StateFile,
    /// The results of earlier attempts that have not been asked for yet.
    results: Mutex<HashMap<StepId, Bytes>>,
    newest_record: Mutex<Option<ChunkHash>>,
    committed_record: Mutex<Option<ChunkHash>>,
}

impl Checkpoint {
    /// Opens or creates the checkpoint of a job. A damaged one is replaced. Returns `None` if the
    /// context has no checkpoints or another process is running the job.
    pub fn open(context: &BulkContext, job_id: &StepId) -> Result<Option<Self>> {
        let (Some(scratch), Some(store)) = (&context.scratch, &context.checkpoint_store) else {
            return Ok(None);
        };
        let number = job_id.0[..8].iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let Some(directory) = LockedDirectory::try_lock(scratch, CHECKPOINT_PREFIX, number)? else {
            return Ok(None);
        };
        let directory = Arc::new(directory);
        let chunks = &**context.nodes().get_chunk_store();
        let _guard = store.begin_write()?;
        match Self::load(&directory, store, chunks) {
            Err(error) if is_data_loss(&error) => {
                remove_checkpoint(&directory, store)?;
                Self::load(&directory, store, chunks).map(Some)
            }
            result => result.map(Some),
        }
    }

    fn load(
        directory: &Arc<LockedDirectory>,
        store: &DiskStore,
        chunks: &dyn ChunkStore,
    ) -> Result<Self> {
        directory.create()?;
        let (file_system, path) =
            (directory.file_system.clone(), directory.path.join(STATE_FILE_NAME));
        let state_file = match file_system.exists(&path).with_path("read", &path)? {
            true => StateFile::open(file_system, &path)?,
            false => StateFile::create(file_system, &path, &[], &[])?,
        };
        store.register_pin(&get_pin_id(directory), &state_file)?;
        // Spill files are about to be released on the strength of this state.
        let state = state_file.read()?;
        state_file.make_durable(&state)?;
        let newest_record = state.references.first().copied();
        let (mut results, mut next_hash) = (HashMap::new(), newest_record);
        while let Some(hash) = next_hash {
            let record = StepRecord::from_record(chunks.get_chunk(&hash)?.payload())?;
            results.entry(record.step_id).or_insert(record.result);
            next_hash = record.previous;
        }
        Ok(Self {
            directory: directory.clone(),
            store: store.clone(),
            state_file,
            results: Mutex::new(results),
            newest_record: Mutex::new(newest_record),
            committed_record: Mutex::new(newest_record),
        })
    }

    /// Returns the result that an earlier attempt recorded for a step. One that cannot be decoded
    /// counts as absent.
    pub fn take_result<T: DeserializeOwned>(&self, step_id: &StepId) -> Option<T> {
        decode(StepRecord::NAME, &self.results.lock().remove(step_id)?).ok()
    }

    /// Forgets the records since the last commit, whose writers may have failed.
    pub fn discard_uncommitted(&self) {
        *self.newest_record.lock() = *self.committed_record.lock();
    }

    /// Records the result of a step, which holds the persisted `trees`.
    pub fn append(
        &self,
        writers: &ChunkWriters,
        step_id: StepId,
        result: &impl Serialize,
        trees: &[Tree],
    ) -> Result<()> {
        let result = encode(result).into();
        let mut newest_record = self.newest_record.lock();
        let record = StepRecord { previous: *newest_record, step_id, result };
        let roots = trees.iter().filter_map(Tree::root_hash);
        let references: Vec<_> = record.previous.into_iter().chain(roots).collect();
        let chunk = Chunk::new(&references, &record.to_record());
        writers.get_record_store().put_chunks(std::slice::from_ref(&chunk))?;
        *newest_record = Some(chunk.hash());
        Ok(())
    }

    /// Makes the records appended so far durable.
    pub fn commit(&self, writers: &ChunkWriters) -> Result<()> {
        let mut committed_record = self.committed_record.lock();
        let newest_record = *self.newest_record.lock();
        if newest_record != *committed_record {
            let LockedDirectory { file_system, path, .. } = &*self.directory;
            writers.sync()?;
            file_system.sync_directory(path).with_path("sync", path)?;
            self.state_file.write(newest_record.as_slice(), &[])?;
            *committed_record = newest_record;
        }
        Ok(())
    }

    /// Removes the spill files of a finished job, including those of interrupted tasks.
    pub fn remove_spill_files(&self) -> Result<()> {
        let LockedDirectory { file_system, path, .. } = &*self.directory;
        let names = file_system.list_directory(path).with_path("list", path)?;
        for name in names.iter().filter(|name| *name != STATE_FILE_NAME) {
            let path = path.join(name);
            file_system.remove_file(&path).with_path("remove", &path)?;
        }
        Ok(())
    }
}

/// Returns whether `error` means that recorded work is unreadable and must be repeated.
pub(super) fn is_data_loss(error: &TreeError) -> bool {
    matches!(
        error.get_code(),
        ErrorCode::Corrupt | ErrorCode::Missing | ErrorCode::UnsupportedFormat
    )
}

/// Returns an ID that differs between scratch directories that share a store.
fn get_pin_id(directory: &LockedDirectory) -> String {
    format!("bulk-{:.32}", StepId(compute_hash(directory.path.as_os_str().as_encoded_bytes())))
}

/// Removes the state file durably before the pin, so that no crash leaves it unpinned.
pub(super) fn remove_checkpoint(directory: &LockedDirectory, store: &DiskStore) -> Result<()> {
    directory.remove()?;
    if let Some(parent) = directory.path.parent() {
        directory.file_system.sync_directory(parent).with_path("sync", parent)?;
    }
    Ok(store.unregister_pin(&get_pin_id(directory))?)
}

impl BulkContext {
    /// Removes the checkpoints and spill files of all jobs in the scratch directory that are not
    /// running. Call it once their results are pinned elsewhere or abandoned.
    pub fn clear_checkpoints(&self) -> Result<()> {
        let Some(scratch) = &self.scratch else { return Ok(()) };
        LockedDirectory::remove_temporary(scratch)?;
        let Some(store) = &self.checkpoint_store else { return Ok(()) };
        let remove = |directory: &LockedDirectory| remove_checkpoint(directory, store);
        LockedDirectory::remove_unowned(scratch, CHECKPOINT_PREFIX, remove)
    }
}
