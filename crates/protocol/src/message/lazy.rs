//! The messages of lazy clones, which hold a root and fetch its chunks on demand.

use anabranch_history::{Branch, EntryReference, TimelineQuery, TimelineRecords, TracedMerge};
use anabranch_sql::Script;
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::SchemaVersion;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most queries in one `GetPaths` or `ScanTimeline`, and the most [`RootRequest::warm_paths`].
pub const MAX_QUERY_COUNT: usize = 1024;
/// The most roots that one `GetPaths` names.
pub const MAX_ROOT_COUNT: usize = 16;
/// The most [`TraceRequest::known_chunks`].
pub const MAX_KNOWN_CHUNK_COUNT: usize = 4096;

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

/// Asks a node to repeat work without any effect, and to send what that work reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceRequest {
    /// The work.
    pub work: TracedWork,
    /// The results of [`get_hash_prefix`] for chunks that the reply should omit.
    pub known_chunks: Vec<u32>,
}

/// What a lazy clone is about to compute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TracedWork {
    /// Statements on the rows of a root.
    Script {
        /// The root's last entry.
        entry: EntryReference,
        /// The oldest version that the root holds.
        oldest_version: SchemaVersion,
        /// The statements.
        script: Script,
    },
    /// A merge of commits, none of which has a bulk write.
    Merge(TracedMerge),
}

/// What the work of a [`TraceRequest`] has read until it ended, failed or met a limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    /// The chunks.
    pub chunks: PackedChunks,
    /// The lookups of history records, with their answers up to [`TracedMerge::entry`].
    pub lookups: Vec<(TimelineQuery, TimelineRecords)>,
    /// Whether the work ended because `chunks` were full.
    pub is_truncated: bool,
}

/// Returns the first four bytes of `hash`. A collision only makes a trace omit a chunk.
pub fn get_hash_prefix(hash: &ChunkHash) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}
