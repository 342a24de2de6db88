//! Parallel, resumable tree builds in bounded memory.
//!
//! A [`Job`] is a sequence of stages, and a stage is a set of tasks that run in parallel. A task
//! writes to two kinds of output:
//!
//! - **Trees** take keys that ascend within a task and from each task to the next. Every task
//!   builds one part, and the parts are concatenated.
//! - **Streams** take records in any order. They are sorted in memory, spilled as compressed
//!   segments, and merged by [`Job::reduce`], whose tasks each receive one sampled key range.
//!
//! Tasks must be deterministic. The trees then do not depend on the thread count, the memory limit
//! or crashes. With [`BulkContext::with_checkpoints`], every finished task is recorded durably and
//! is skipped when the job runs again. A stage with few records runs on the calling thread and
//! touches no file.
//!
//! ```
//! # use std::sync::Arc;
//! # use anabranch_tree::{bulk::Stage, BulkContext, Edit, NodeStore, Tree, TreeError};
//! let nodes = NodeStore::new(Arc::new(anabranch_store::MemoryStore::default()));
//! let tree = Tree::default().apply(&nodes, &[Edit::put("a", "2"), Edit::put("b", "1")])?;
//! let inverse = BulkContext::new(&nodes).run_job([0; 32], |job| {
//!     let stage = Stage::new("invert").with_streams(1);
//!     let mut output = job.scan_tree(&stage, &tree, |entries, output| {
//!         while let Some((key, value)) = entries.next()? {
//!             output.emit(0, value, key)?;
//!         }
//!         Ok::<_, TreeError>(())
//!     })?;
//!     job.build_tree("build", &Tree::default(), output.streams.remove(0))
//! })?;
//! assert_eq!(inverse.get(&nodes, b"1")?.as_deref(), Some(&b"b"[..]));
//! # Ok::<_, TreeError>(())
//! ```

mod checkpoint;
mod context;
mod directory;
mod job;
mod merge;
mod output;
mod sample;
mod segment;
mod sort_buffer;
mod stage;
mod stream;
mod writers;

pub use context::{BulkContext, EvaluationLimits, Progress};
pub use job::Job;
pub use merge::SortedRecords;
pub use output::{StreamWriter, TaskOutput};
pub use stage::{Stage, StageOutput};
pub use stream::RecordStream;
