//! Commits, log entries and the merge.
//!
//! A [`Branch`] is an immutable value: a log of [`Entry`] records and the trees that the log
//! produces at each live schema version. [`History`] derives one branch value from another:
//!
//! - [`History::merge`] evaluates new commits and appends an entry. The remote and the clones run
//!   the same function, and its result depends only on the set of commits.
//! - [`History::apply_entries`] and [`History::rewind`] replay the effects that entries record,
//!   without evaluating anything, and verify the resulting hashes.

mod amendment;
mod assignment;
mod base_view;
mod batch_merge;
mod branch;
mod changeset;
mod claim_guard;
mod commit;
mod compaction;
mod conflict;
mod downgrade;
mod dropped_rows;
mod effect;
mod entry;
mod entry_changes;
mod error;
mod group_testing;
mod history;
#[cfg(feature = "injected-faults")]
mod injected_fault;
mod legacy;
mod log;
mod log_records;
mod memory;
mod merge;
#[cfg(debug_assertions)]
mod mutation;
mod older_versions;
mod omitted_write;
mod operation;
mod preload;
mod push;
mod record;
mod replay;
mod reproduction;
pub mod resolve;
mod series;
mod stamp;
mod target;
mod timeline;

pub use amendment::{Amendment, AmendmentKind};
pub use assignment::Assignment;
pub use batch_merge::{BatchMerge, BatchResult};
pub use branch::{Branch, VersionInfo};
pub use changeset::{
    BulkRowMetadata, BulkWrite, CellChange, Changeset, InsertedChild, ObservedBase, ObservedParent,
    Origin, RowDelta, RowWrite, TableWrites, WriteKind, WriteMetadata,
};
pub use claim_guard::{ClaimGuard, RowGuard};
pub use commit::{Commit, CommitContent, CommitId, CommitKind, Parent, ReplacedCommit, find_tips};
pub use compaction::DeltaTotals;
pub use conflict::{Conflict, ConflictKind};
pub use entry::{AcceptedCommit, Entry, EntryKind, EntryReference};
pub use entry_changes::EntryChanges;
pub use error::{HistoryError, Result};
pub use history::History;
pub use log::{PARALLEL_ENTRY_COUNT, map_entries};
pub(crate) use merge::add_difference;
pub use merge::{
    Conflicted, MAX_CONFLICT_COUNT, MergeOutcome, MergeRequest, Merged, PreparedMerge,
    SeparationOptions, Upgrade, merge_rows, run_both,
};
#[cfg(debug_assertions)]
pub use mutation::Mutation;
pub use omitted_write::OmittedWrite;
pub use operation::{INEXACT_OPERATION_INDEX, MAX_LINKED_COUNT, Operation};
pub use push::{BatchOutcome, Preparation, Push, PushResult};
pub use record::{BULK_ROW_COUNT, WRITE_OVERHEAD};
pub use resolve::{ConflictOrigin, LateResolution, PushPolicy, Side, compute_copy_identity};
pub use series::CommitSeries;
pub use stamp::Ancestors;
pub use target::{WriteId, WriteTarget};
pub use timeline::{
    EntryIndex, IndexPartition, LogTimeline, Lookup, RecordVisitor, RecordingTimeline,
    RemoteLookups, RemoteTimeline, StoredWriteIndex, Timeline, TimelineQuery, TimelineRecords,
    TimelineSource, TracedMerge, WriteIndex,
};
