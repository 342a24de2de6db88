//! The clone state in format version 1, which release 0.1.0 wrote, and in versions 2 and 3.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anabranch_protocol::{CloneAncestry, CloneId, DEFAULT_BRANCH, DatabaseId};
use anabranch_sql::RecentDeletes;
use anabranch_store::ChunkHash;
use serde::Deserialize;

use super::{BranchState, CloneState, Location, MigrationMarker, RemoteConfig};

pub(super) type CloneStateVersion2 = CloneState<RemoteConfigVersion1, (), (), ()>;
pub(super) type CloneStateVersion3 = CloneState<RemoteConfig, RecentDeletes, (), ()>;

#[derive(Deserialize)]
pub(super) struct CloneStateVersion1 {
    id: CloneId,
    name: String,
    inode: u64,
    store_directory: Option<PathBuf>,
    remotes: BTreeMap<String, RemoteConfigVersion1>,
    branch_name: String,
    branch: BranchState,
    saved_branches: Option<(ChunkHash, ChunkHash)>,
    working_set: Option<ChunkHash>,
    stopped_merge: Option<(ChunkHash, Vec<ChunkHash>)>,
    claim_in_doubt: Option<ChunkHash>,
    migration: Option<MigrationMarker>,
}

#[derive(Deserialize)]
pub(super) struct RemoteConfigVersion1 {
    url: String,
    database_id: Option<DatabaseId>,
    leader_hint: Option<String>,
    push_epoch: u64,
}

impl From<CloneStateVersion3> for CloneState {
    fn from(old: CloneStateVersion3) -> Self {
        Self {
            id: old.id,
            name: old.name,
            ancestry: old.ancestry,
            location: old.location,
            store_directory: old.store_directory,
            remotes: old.remotes,
            branch_name: old.branch_name,
            branch: old.branch,
            saved_branches: old.saved_branches,
            working_set: old.working_set,
            stopped_merge: old.stopped_merge,
            claim_in_doubt: old.claim_in_doubt,
            migration: old.migration,
            pushed_commits: old.pushed_commits,
            disjoint_branches: old.disjoint_branches,
            push_count: old.push_count,
            deleted_parents: old.deleted_parents,
            mode: Default::default(),
            request_in_doubt: None,
        }
    }
}

impl From<CloneStateVersion2> for CloneStateVersion3 {
    fn from(old: CloneStateVersion2) -> Self {
        let upstream = old.branch.upstream.as_ref().filter(|_| old.branch_name == DEFAULT_BRANCH);
        let used_remote = upstream.map(|upstream| &upstream.remote);
        let convert_remote = |(name, old): (String, RemoteConfigVersion1)| {
            let RemoteConfigVersion1 { url, database_id, leader_hint, push_epoch } = old;
            let (is_first, unsettled_branches) = (used_remote == Some(&name), Default::default());
            (
                name,
                RemoteConfig {
                    url,
                    database_id,
                    leader_hint,
                    push_epoch,
                    is_first,
                    unsettled_branches,
                },
            )
        };
        Self {
            remotes: old.remotes.into_iter().map(convert_remote).collect(),
            id: old.id,
            name: old.name,
            ancestry: old.ancestry,
            location: old.location,
            store_directory: old.store_directory,
            branch_name: old.branch_name,
            branch: old.branch,
            saved_branches: old.saved_branches,
            working_set: old.working_set,
            stopped_merge: old.stopped_merge,
            claim_in_doubt: old.claim_in_doubt,
            migration: old.migration,
            pushed_commits: old.pushed_commits,
            disjoint_branches: old.disjoint_branches,
            push_count: old.push_count,
            deleted_parents: Default::default(),
            mode: (),
            request_in_doubt: (),
        }
    }
}

impl From<CloneStateVersion1> for CloneStateVersion2 {
    fn from(old: CloneStateVersion1) -> Self {
        Self {
            id: old.id,
            name: old.name,
            ancestry: CloneAncestry::default(),
            location: Location::Inode(old.inode),
            store_directory: old.store_directory,
            remotes: old.remotes,
            branch_name: old.branch_name,
            branch: old.branch,
            saved_branches: old.saved_branches,
            working_set: old.working_set,
            stopped_merge: old.stopped_merge,
            claim_in_doubt: old.claim_in_doubt,
            migration: old.migration,
            pushed_commits: None,
            disjoint_branches: None,
            // That release did not count its pushes.
            push_count: 1,
            deleted_parents: (),
            mode: (),
            request_in_doubt: (),
        }
    }
}
