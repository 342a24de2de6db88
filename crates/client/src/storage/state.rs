//! The contents of a clone's state file.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anabranch_base::{DecodeError, Record, decode};
use anabranch_history::{Branch, EntryReference, Parent};
use anabranch_protocol::{CloneAncestry, CloneId, DatabaseId};
use anabranch_sql::RecentDeletes;
use anabranch_store::ChunkHash;
use anabranch_table::{ChainHash, RootHash, SchemaVersion};
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use super::version_1::{
    CloneStateVersion1, CloneStateVersion2, CloneStateVersion3, CloneStateVersion4,
};
use super::{DeliveryState, Location, PushProgress, Upstream};
use crate::remote::DEFAULT_REMOTE;

/// Everything that identifies the clone and names its current state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CloneState {
    pub id: CloneId,
    pub name: String,
    pub ancestry: CloneAncestry,
    /// A clone that is opened elsewhere takes a new `id`.
    pub location: Location,
    /// The shared store. Without one, the clone has a single store of its own.
    pub store_directory: Option<PathBuf>,
    pub remotes: BTreeMap<String, RemoteConfig>,
    pub branch_name: String,
    pub branch: BranchState,
    /// The object with the other branches, and a chunk of the shared store that pins for them.
    pub saved_branches: Option<(ChunkHash, ChunkHash)>,
    /// The `WorkingSet` object, unless it is empty.
    pub working_set: Option<ChunkHash>,
    /// The `StoppedMerge` object, and the roots in the shared store that it depends on.
    pub stopped_merge: Option<(ChunkHash, Vec<ChunkHash>)>,
    pub migration: Option<MigrationMarker>,
    pub delivery: DeliveryState,
    /// The deletes of referenced rows by all transactions, for those that are still open.
    pub deleted_parents: RecentDeletes,
    pub mode: CloneMode,
}

/// What kind of clone this is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CloneMode {
    /// Whether the clone's store lacks the remote's chunks, which are fetched on demand.
    pub is_lazy: bool,
    /// Whether the remote keeps no record of the clone.
    pub is_ephemeral: bool,
}

impl CloneState {
    /// Keeps the pushes of the current branch that are in doubt until a command reports their outcome.
    pub fn record_unreported_pushes(&mut self) {
        if let Some(upstream) = &self.branch.upstream {
            self.delivery.record_unreported_pushes(upstream, &self.branch.progress);
        }
    }

    /// Returns whether a push of the current branch may still reach the remote.
    pub fn has_push_in_doubt(&self) -> bool {
        self.branch.progress.has_commits_in_doubt() || self.delivery.claim_in_doubt.is_some()
    }

    /// Returns the remote of a command that names none: `origin`, or else the first that was added.
    pub fn get_default_remote(&self) -> &str {
        let is_first = |config: &RemoteConfig| config.is_first || self.remotes.len() == 1;
        match self.remotes.iter().find(|(_, config)| is_first(config)) {
            Some((name, _)) if !self.remotes.contains_key(DEFAULT_REMOTE) => name,
            _ => DEFAULT_REMOTE,
        }
    }

    /// Returns the garbage collection roots of the clone, for both of its stores.
    pub fn list_roots(&self) -> Vec<ChunkHash> {
        let mut roots = vec![self.branch.head];
        roots.extend(&self.branch.pins);
        roots.extend(self.saved_branches.iter().flat_map(|&(object, pins)| [object, pins]));
        roots.extend(self.working_set.into_iter().chain(self.delivery.list_roots()));
        if let Some((object, pins)) = &self.stopped_merge {
            roots.extend([object].into_iter().chain(pins));
        }
        roots.sort_unstable();
        roots.dedup();
        roots
    }

    /// Returns the roots whose descendants must all be in the shared store. Its collector cannot
    /// follow a reference through a chunk that only a private store has.
    pub fn list_shared_roots(&self) -> Vec<ChunkHash> {
        let mut roots = self.branch.pins.clone();
        roots.extend(self.saved_branches.map(|(_, pins)| pins));
        roots.extend(self.stopped_merge.iter().flat_map(|(_, pins)| pins));
        roots
    }
}

impl Record for CloneState {
    const NAME: &'static str = "clone state";
    const FORMAT_VERSION: u8 = 5;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        match version {
            1 => Ok(decode::<CloneStateVersion1>(Self::NAME, body)?.into()),
            2 => Ok(decode::<CloneStateVersion2>(Self::NAME, body)?.into()),
            3 => Ok(decode::<CloneStateVersion3>(Self::NAME, body)?.into()),
            4 => Ok(decode::<CloneStateVersion4>(Self::NAME, body)?.into()),
            _ => Err(DecodeError::from_unsupported_version::<Self>(version)),
        }
    }
}

/// One remote database.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RemoteConfig {
    pub url: String,
    /// Known after the first contact.
    pub database_id: Option<DatabaseId>,
    pub leader_hint: Option<String>,
    /// Whether the clone had no other remote when this one was added.
    pub is_first: bool,
}

/// One local branch. Its log continues a remote's log with entries of its own, which hold the
/// clone's commits and migrations and never leave the clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BranchState {
    /// The `Branch` object with every commit.
    pub head: ChunkHash,
    /// The last entry of the log that a remote wrote.
    pub published: EntryReference,
    /// The newest version at `published`.
    pub published_version: SchemaVersion,
    /// The commits after `published` that have no descendant.
    pub tips: Vec<Parent>,
    #[serde(with = "super::upstream")]
    pub upstream: Option<Upstream>,
    pub progress: PushProgress,
    /// Roots in the shared store that cover every shared chunk of `head` and of the working set.
    pub pins: Vec<ChunkHash>,
}

impl BranchState {
    /// Returns the state of a branch that equals the remote state `branch`, stored as `hash`.
    pub fn from_published(branch: &Branch, hash: ChunkHash, upstream: Option<Upstream>) -> Self {
        Self {
            head: hash,
            published: branch.get_tip(),
            published_version: branch.get_version(),
            tips: Vec::new(),
            upstream,
            progress: PushProgress::from_published(branch),
            pins: vec![hash],
        }
    }

    /// Returns the newest entry that the upstream is known to have had.
    pub fn get_last_upstream_entry(&self) -> Option<EntryReference> {
        let has_published = self.progress.common_index == self.published.index;
        self.progress.get_acknowledging_entry().or(has_published.then_some(self.published))
    }

    /// Returns the parents of the branch's next commit.
    pub fn list_parents(&self) -> Vec<Parent> {
        [Parent::Entry(self.published)].into_iter().chain(self.tips.iter().copied()).collect()
    }
}

/// The branches other than the current one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SavedBranches(pub BTreeMap<String, BranchState>);

impl Record for SavedBranches {
    const NAME: &'static str = "branch list";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for SavedBranches {
    fn visit_trees(&self, _visit: &mut dyn FnMut(&LayeredTree)) {}
}

/// States that this clone has started a migration and has not switched to its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MigrationMarker {
    pub version: SchemaVersion,
    pub chain_hash: ChainHash,
    /// Zero. Earlier releases stored the root hash of the migration's input here, and never read it.
    pub source_root: RootHash,
}
