//! The change feed: the commits of a branch, each with the rows that it changed on the remote.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{CommitId, EntryReference, RowDelta};
use anabranch_table::{RowId, Schema, SchemaVersion};
use serde::{Deserialize, Serialize};

use super::DatabaseId;
use crate::RemoteError;

/// The longest time for which a node holds a [`FeedRequest`] that has nothing to return.
pub const MAX_FEED_WAIT: Duration = Duration::from_secs(1);

/// A position between two commits of a log. The default is the start of every log.
///
/// It names an entry by its hash, so it means the same on every node and fits no other history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The entry that has the last commit before the position.
    pub entry: EntryReference,
    /// The number of the entry's commits after the position.
    pub remaining_count: u32,
}

impl From<EntryReference> for Cursor {
    fn from(entry: EntryReference) -> Self {
        Self { entry, remaining_count: 0 }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.entry.index, self.remaining_count, self.entry.id)
    }
}

impl FromStr for Cursor {
    type Err = RemoteError;

    fn from_str(text: &str) -> Result<Self, RemoteError> {
        let parse = || {
            let (index, rest) = text.split_once('-')?;
            let (remaining_count, id) = rest.split_once('-')?;
            let entry = EntryReference { index: index.parse().ok()?, id: id.parse().ok()? };
            Some(Self { entry, remaining_count: remaining_count.parse().ok()? })
        };
        parse().ok_or_else(|| {
            let message = format!("{text:.100?} is not the cursor of a line of `watch`");
            RemoteError::new(ErrorCode::Usage, message)
        })
    }
}

/// Which part of the feed a [`FeedRequest`] asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedSelection {
    /// The commits after the cursor, with their changes.
    #[default]
    Commits,
    /// The commits after the cursor, without their changes.
    CommitsWithoutChanges,
    /// The commit before the cursor, with its changes after this row.
    ChangesAfter(RowId),
}

/// Asks for one page of the feed. A node keeps nothing between two requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedRequest {
    /// If set, a database with another ID is a history mismatch.
    pub database_id: Option<DatabaseId>,
    /// A log without this position is a history mismatch. `None` is the end of the log.
    pub cursor: Option<Cursor>,
    /// What to return.
    pub selection: FeedSelection,
    /// If set, only the commits that affect this table are listed, with its changes.
    pub table: Option<String>,
    /// The version whose schema the caller has from an earlier page.
    pub known_version: Option<SchemaVersion>,
    /// How long to wait for a commit or an upgrade. [`MAX_FEED_WAIT`] limits it.
    pub max_wait: Duration,
}

/// Consecutive commits that the remote accepted at one schema version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedPage {
    /// The remote's newest version at `cursor`. All changes are of this version.
    pub version: SchemaVersion,
    /// The schema of `version`, unless the caller has it or needs none.
    pub schema: Option<Arc<Schema>>,
    /// The commits, in log order.
    pub commits: Vec<FeedCommit>,
    /// The position from which the next page continues.
    pub cursor: Cursor,
    /// Whether `cursor` was the end of the node's log. If the page has no commits, that log had every
    /// commit that was acknowledged before the request.
    pub is_at_end: bool,
}

/// A commit without its writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCommitInfo {
    /// The position directly after the commit.
    pub cursor: Cursor,
    /// The commit's ID.
    pub id: CommitId,
    /// The author's name.
    pub author: String,
    /// Microseconds since the Unix epoch, by the author's clock.
    pub time: i64,
    /// The author's description.
    pub message: String,
    /// The version that the commit was written at.
    pub schema_version: SchemaVersion,
    /// Whether this is a part of a later commit, which a long push has delivered separately.
    pub is_part: bool,
}

/// A commit and the first of its changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedCommit {
    /// The commit.
    pub info: FeedCommitInfo,
    /// The changes, ordered by row.
    pub changes: Vec<(RowId, RowDelta)>,
    /// If set, [`FeedSelection::ChangesAfter`] this row may have further changes.
    pub continuation: Option<RowId>,
}
