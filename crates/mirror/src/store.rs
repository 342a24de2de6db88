//! The store that holds mirrors and migration results.

use std::path::PathBuf;
use std::sync::Arc;

use anabranch_history::History;
use anabranch_store::DiskStore;

use crate::{LazySource, Progress, ProgressCallback, Warning, WarningCallback};

const SCRATCH_DIRECTORY: &str = "scratch";

/// One view of a host's shared store.
#[derive(Clone)]
pub struct MirrorStore {
    /// The store's chunks, references and locks.
    pub chunks: Arc<DiskStore>,
    /// Reads and writes `chunks` alone.
    pub history: History,
    /// Another store of this host. A chunk that it has is copied from there and not downloaded.
    pub local_source: Option<Arc<DiskStore>>,
    /// Present if the store belongs to a lazy clone. `history` then also reads the remote's chunks.
    pub lazy_source: Option<Arc<LazySource>>,
    /// Receives progress reports.
    pub progress: Option<ProgressCallback>,
    /// Receives warnings.
    pub warnings: Option<WarningCallback>,
}

impl MirrorStore {
    pub(crate) fn report_progress(&self, phase: &str, done: u64, total: u64) {
        if let Some(callback) = &self.progress {
            callback(&Progress { phase: phase.to_owned(), done, total });
        }
    }

    pub(crate) fn report_warning(&self, warning: &Warning) {
        self.warnings.iter().for_each(|callback| callback(warning));
    }
}

/// Returns the directory for the spill files and checkpoints of work on `store`.
pub fn get_scratch_directory(store: &DiskStore) -> PathBuf {
    store.directory().join(SCRATCH_DIRECTORY)
}
