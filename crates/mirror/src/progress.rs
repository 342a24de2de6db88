//! Progress reports of long operations.

use std::sync::Arc;

/// How far a long operation has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Progress {
    /// What is being done.
    pub phase: String,
    /// The units of work finished in this phase.
    pub done: u64,
    /// The units of work in this phase, or 0 if that is not known.
    pub total: u64,
}

impl From<anabranch_tree::bulk::Progress<'_>> for Progress {
    fn from(progress: anabranch_tree::bulk::Progress) -> Self {
        Self { phase: progress.phase.to_owned(), done: progress.done, total: progress.total }
    }
}

/// Receives the progress of a download, an import or a migration, possibly from several threads.
pub type ProgressCallback = Arc<dyn Fn(&Progress) + Send + Sync>;
