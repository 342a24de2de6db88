//! Which published migrations the remote has found to be reproducible, for use while it is unavailable.
//!
//! A missing or damaged file gives no verdict, which only makes an offline migration wait for the
//! remote. Errors are therefore ignored, and the file is never synced.

use std::path::PathBuf;

use anabranch_base::{HASH_LENGTH, compute_hash, decode_prefix, encode};
use anabranch_protocol::{DatabaseId, SyncReply};
use anabranch_store::OpenMode;
use anabranch_table::{ChainHash, SchemaVersion};

use crate::MirrorStore;

/// For each version of the default branch, its chain hash and whether its migration is reproducible.
pub type Verdicts = Vec<(ChainHash, bool)>;

/// Returns the verdicts in the last reply about the default branch that a user of `store` has received, if any.
pub fn read_verdicts(store: &MirrorStore, database_id: DatabaseId) -> Option<Verdicts> {
    let bytes = store.chunks.get_file_system().read_file(&get_path(store, database_id));
    let record = bytes.ok().and_then(|bytes| decode_prefix("verdicts", &bytes).ok());
    let is_intact =
        |(verdicts, hash): &(Verdicts, [u8; HASH_LENGTH])| compute_hash(&encode(verdicts)) == *hash;
    record.filter(is_intact).map(|(verdicts, _)| verdicts)
}

/// Returns the verdicts of `reply`, which describes the default branch.
pub fn list_verdicts(reply: &SyncReply) -> Verdicts {
    let is_reproducible =
        |version| !reply.irreproducible_versions.contains(&SchemaVersion(version));
    let versions = (1..).zip(&reply.chain);
    versions.map(|(version, info)| (info.chain_hash, is_reproducible(version))).collect()
}

/// Stores the verdicts of `reply`.
pub(crate) fn write_verdicts(store: &MirrorStore, reply: &SyncReply) -> Option<()> {
    let verdicts = list_verdicts(reply);
    let bytes = encode(&(&verdicts, compute_hash(&encode(&verdicts))));
    let path = get_path(store, reply.database_id);
    let file = store.chunks.get_file_system().open(&path, OpenMode::OpenOrCreate).ok()?;
    let mut stored = vec![0; bytes.len()];
    if file.read_at(&mut stored, 0).ok()? < bytes.len() || stored != bytes {
        file.write_all_at(&bytes, 0).ok()?;
    }
    Some(())
}

fn get_path(store: &MirrorStore, database_id: DatabaseId) -> PathBuf {
    store.chunks.directory().join(format!("verdicts-{database_id:.24}"))
}
