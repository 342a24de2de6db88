//! Which published migrations the remote has found to be reproducible, for use while it is unavailable.
//!
//! A missing or damaged file gives no verdict, which only makes an offline migration wait for the
//! remote.

use anabranch_protocol::{DatabaseId, SyncReply};
use anabranch_table::{ChainHash, SchemaVersion};

use crate::MirrorStore;
use crate::hint_file::HintFile;

/// For each version of the default branch, its chain hash and whether its migration is reproducible.
pub type Verdicts = Vec<(ChainHash, bool)>;

/// Returns the verdicts in the last reply about the default branch that a user of `store` has received, if any.
pub fn read_verdicts(store: &MirrorStore, database_id: DatabaseId) -> Option<Verdicts> {
    open_file(store, database_id).read()
}

/// Returns the verdicts of `reply`, which describes the default branch.
pub fn list_verdicts(reply: &SyncReply) -> Verdicts {
    let is_reproducible =
        |version| !reply.irreproducible_versions.contains(&SchemaVersion(version));
    let versions = (1..).zip(&reply.chain);
    versions.map(|(version, info)| (info.chain_hash, is_reproducible(version))).collect()
}

/// Stores the verdicts of `reply`.
pub(crate) fn write_verdicts(store: &MirrorStore, reply: &SyncReply) {
    open_file(store, reply.database_id).write(&list_verdicts(reply));
}

fn open_file(store: &MirrorStore, database_id: DatabaseId) -> HintFile<'_> {
    HintFile::new(store, &format!("verdicts-{database_id:.24}"))
}
