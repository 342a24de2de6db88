//! The clone state in format version 1, which release 0.1.0 wrote, and in versions 2 to 4.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anabranch_protocol::{CloneAncestry, CloneId, DEFAULT_BRANCH, DatabaseId};
use anabranch_sql::RecentDeletes;
use anabranch_store::ChunkHash;
use serde::Deserialize;

use super::delivery::DeliveryStateVersion4;
use super::state::CloneMode;
use super::{BranchState, CloneState, DeliveryState, Location, MigrationMarker, RemoteConfig};

pub(super) type CloneStateVersion1 = OldCloneState<u64, RemoteConfigVersion1, ()>;
pub(super) type CloneStateVersion2 = OldCloneState<Placement, RemoteConfigVersion1, PushRecord>;
pub(super) type CloneStateVersion3 =
    OldCloneState<Placement, (RemoteConfigVersion1, RemoteFlags), (PushRecord, RecentDeletes)>;

type Placement = (CloneAncestry, Location);
/// The fields `pushed_commits`, `disjoint_branches` and `push_count`.
type PushRecord = (Option<ChunkHash>, Option<ChunkHash>, u64);
/// Whether the remote is the first one, and its unsettled branches.
type RemoteFlags = (bool, BTreeSet<String>);

/// The encoding of a tuple is that of its fields, so the type parameters stand for the fields that differ.
#[derive(Deserialize)]
pub(super) struct OldCloneState<P, R, T> {
    id: CloneId,
    name: String,
    /// In version 1, the inode number of the state file.
    placement: P,
    store_directory: Option<PathBuf>,
    remotes: BTreeMap<String, R>,
    branch_name: String,
    branch: BranchState,
    saved_branches: Option<(ChunkHash, ChunkHash)>,
    working_set: Option<ChunkHash>,
    stopped_merge: Option<(ChunkHash, Vec<ChunkHash>)>,
    claim_in_doubt: Option<ChunkHash>,
    migration: Option<MigrationMarker>,
    tail: T,
}

#[derive(Deserialize)]
pub(super) struct RemoteConfigVersion1 {
    url: String,
    database_id: Option<DatabaseId>,
    leader_hint: Option<String>,
    push_epoch: u64,
}

impl<P, R, T> OldCloneState<P, R, T> {
    /// Each function converts one type parameter. `convert_remote` also receives whether the remote is
    /// the upstream of a current `main`, which is the first remote unless the format records that.
    fn convert(
        self,
        convert_placement: impl FnOnce(P) -> Placement,
        convert_remote: impl Fn(R, bool) -> (RemoteConfigVersion1, RemoteFlags),
        convert_tail: impl FnOnce(T) -> (PushRecord, RecentDeletes),
    ) -> CloneState {
        let (ancestry, location) = convert_placement(self.placement);
        let ((pushed_commits, disjoint_branches, push_count), deleted_parents) =
            convert_tail(self.tail);
        let mut delivery = DeliveryState::from_push_count(push_count);
        (delivery.pushed_commits, delivery.disjoint_branches) = (pushed_commits, disjoint_branches);
        delivery.claim_in_doubt = self.claim_in_doubt;
        let upstream = self.branch.upstream.as_ref().filter(|_| self.branch_name == DEFAULT_BRANCH);
        let mut remotes = BTreeMap::new();
        for (name, old) in self.remotes {
            let (old, (is_first, unsettled_branches)) =
                convert_remote(old, upstream.is_some_and(|upstream| upstream.remote == name));
            let RemoteConfigVersion1 { url, database_id, leader_hint, push_epoch } = old;
            delivery.advance_push_epoch(&name, push_epoch);
            unsettled_branches.iter().for_each(|it| delivery.record_unsettled_branch(&name, it));
            remotes.insert(name, RemoteConfig { url, database_id, leader_hint, is_first });
        }
        CloneState {
            id: self.id,
            name: self.name,
            ancestry,
            location,
            store_directory: self.store_directory,
            remotes,
            branch_name: self.branch_name,
            branch: self.branch,
            saved_branches: self.saved_branches,
            working_set: self.working_set,
            stopped_merge: self.stopped_merge,
            migration: self.migration,
            delivery,
            deleted_parents,
            mode: Default::default(),
        }
    }
}

fn add_flags(old: RemoteConfigVersion1, is_first: bool) -> (RemoteConfigVersion1, RemoteFlags) {
    (old, (is_first, BTreeSet::new()))
}

#[derive(Deserialize)]
pub(super) struct CloneStateVersion4 {
    id: CloneId,
    name: String,
    placement: Placement,
    store_directory: Option<PathBuf>,
    remotes: BTreeMap<String, RemoteConfig>,
    branch_name: String,
    branch: BranchState,
    saved_branches: Option<(ChunkHash, ChunkHash)>,
    working_set: Option<ChunkHash>,
    stopped_merge: Option<(ChunkHash, Vec<ChunkHash>)>,
    migration: Option<MigrationMarker>,
    delivery: DeliveryStateVersion4,
    deleted_parents: RecentDeletes,
    mode: CloneMode,
}

impl From<CloneStateVersion4> for CloneState {
    fn from(old: CloneStateVersion4) -> Self {
        let (ancestry, location) = old.placement;
        Self {
            id: old.id,
            name: old.name,
            ancestry,
            location,
            store_directory: old.store_directory,
            remotes: old.remotes,
            branch_name: old.branch_name,
            branch: old.branch,
            saved_branches: old.saved_branches,
            working_set: old.working_set,
            stopped_merge: old.stopped_merge,
            migration: old.migration,
            delivery: old.delivery.into(),
            deleted_parents: old.deleted_parents,
            mode: old.mode,
        }
    }
}

impl From<CloneStateVersion3> for CloneState {
    fn from(old: CloneStateVersion3) -> Self {
        old.convert(|placement| placement, |remote, _| remote, |tail| tail)
    }
}

impl From<CloneStateVersion2> for CloneState {
    fn from(old: CloneStateVersion2) -> Self {
        old.convert(|placement| placement, add_flags, |record| (record, RecentDeletes::default()))
    }
}

impl From<CloneStateVersion1> for CloneState {
    fn from(old: CloneStateVersion1) -> Self {
        let convert_inode = |inode| (CloneAncestry::default(), Location::Inode(inode));
        // That release did not count its pushes.
        old.convert(convert_inode, add_flags, |()| ((None, None, 1), RecentDeletes::default()))
    }
}
