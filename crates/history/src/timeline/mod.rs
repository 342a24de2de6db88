//! Lookups by row and by commit into the history of one log.
//!
//! The merge asks who wrote a row since some position. The remote answers from a persistent
//! [`WriteIndex`]; a clone indexes the end of its log on demand with a [`LogTimeline`]. Both hold
//! the same records, so the merge cannot tell them apart.

mod copies;
mod entry_index;
mod layer;
mod log_timeline;
mod partition;
mod queries;
mod reader;
mod records;
mod recovery_grafts;
mod remote;
mod superseded_values;
mod write_index;

pub(crate) use copies::{Excerpt, SkippedCopies};
pub use entry_index::EntryIndex;
use layer::scan_layers;
pub(crate) use layer::{Layer, RecordBlock};
pub use log_timeline::LogTimeline;
pub use partition::IndexPartition;
pub use queries::{RecordingTimeline, TimelineQuery, TimelineRecords};
pub(crate) use reader::{TimelineReader, WriteFilter};
pub(crate) use records::{list_commit_records, list_effect_records, list_entry_records};
pub(crate) use recovery_grafts::{RecoveryGraft, get_loss_time};
pub use remote::{RemoteLookups, RemoteTimeline, TimelineSource, TracedMerge};
pub use write_index::{StoredWriteIndex, WriteIndex};

use crate::{Branch, Result};
use anabranch_tree::NodeStore;

/// Receives the encoded value of each record that a scan finds.
pub type RecordVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

/// Selects the records of `subject` at `first_position` or later.
pub struct Lookup<'a> {
    subject: &'a [u8],
    first_position: u64,
    skipped: &'a SkippedCopies,
}

impl<'a> Lookup<'a> {
    /// Returns a lookup that skips no commit.
    pub fn new(subject: &'a [u8], first_position: u64) -> Self {
        Self { subject, first_position, skipped: &SkippedCopies::None }
    }

    /// Returns the first position at which the records of the commits copied from `source` are needed.
    fn get_first_position_of(&self, source: u64) -> u64 {
        self.first_position.max(self.skipped.get_end_position(source))
    }
}

/// A source of history records for one branch. A record's key is a subject and a position.
pub trait Timeline: Sync {
    /// Visits the records that `lookup` selects, oldest first.
    fn scan(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()>;

    /// Returns whether the whole log is indexed, so that a scan costs only the records it visits.
    fn is_complete(&self) -> bool {
        false
    }
}
