//! The clone state in format version 1, which release 0.1.0 wrote.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anabranch_protocol::{CloneAncestry, CloneId};
use anabranch_store::ChunkHash;
use serde::Deserialize;

use super::{BranchState, CloneState, Location, MigrationMarker, RemoteConfig};

#[derive(Deserialize)]
pub(super) struct CloneStateVersion1 {
    id: CloneId,
    name: String,
    inode: u64,
    store_directory: Option<PathBuf>,
    remotes: BTreeMap<String, RemoteConfig>,
    branch_name: String,
    branch: BranchState,
    saved_branches: Option<(ChunkHash, ChunkHash)>,
    working_set: Option<ChunkHash>,
    stopped_merge: Option<(ChunkHash, Vec<ChunkHash>)>,
    claim_in_doubt: Option<ChunkHash>,
    migration: Option<MigrationMarker>,
}

impl From<CloneStateVersion1> for CloneState {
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
            push_count: 0,
        }
    }
}
