//! The messages of lazy clones, which hold a root and fetch its chunks on demand.

use anabranch_history::{Branch, EntryReference};
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::SchemaVersion;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most queries in one `GetPaths` or `ScanTimeline`, and the most [`RootRequest::warm_paths`].
pub const MAX_QUERY_COUNT: usize = 1024;
/// The most roots that one `GetPaths` names.
pub const MAX_ROOT_COUNT: usize = 16;

/// Names a root. Its trees are the same on every node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RootId {
    /// The remote's branch.
    pub branch: String,
    /// The root's last entry.
    pub entry: EntryReference,
    /// The oldest version whose trees the root holds.
    pub oldest_version: SchemaVersion,
}

impl RootId {
    /// Returns the ID of `root`, which the remote has sent for its `branch`.
    pub fn new(branch: &str, root: &Branch) -> Self {
        let (entry, oldest_version) = (root.get_tip(), root.get_oldest_held_version());
        Self { branch: branch.to_owned(), entry, oldest_version }
    }
}

/// Asks for a root.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RootRequest {
    /// If set, the root is not after the entry with this index.
    pub max_entry_index: Option<u64>,
    /// If set, the root is before the entry that creates the next version.
    pub max_version: Option<SchemaVersion>,
    /// If set, the root also holds the live versions from this one on, with their runs.
    pub oldest_version: Option<SchemaVersion>,
    /// The caller's present root. The reply omits the chunks that the two share.
    pub previous: Option<RootId>,
    /// Paths of `previous` whose successors the reply should have, most important first.
    pub warm_paths: Vec<WarmPath>,
}

/// A path that a lazy clone has read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WarmPath {
    /// The root hash of a table's or an index's tree in [`RootRequest::previous`].
    pub tree: ChunkHash,
    /// The key that the path leads to.
    pub key: Bytes,
}

/// A branch at one entry, whose chunks the nodes retain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Root {
    /// The requested versions and the whole log.
    pub branch: Branch,
    /// Chunks that the caller is likely to read next. Any of them may be omitted.
    pub chunks: PackedChunks,
}
