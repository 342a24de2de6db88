//! Removes the mirrors of the branches that no clone of the store uses.
//!
//! A mirror keeps a whole state of its database. It stays while its branch is the upstream of a local
//! branch, while a fetch daemon follows it, and for some time after a command has read it by name.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_protocol::DatabaseId;
use serde::{Deserialize, Serialize};

use crate::catalog::{REFERENCE_PREFIX, format_sibling_prefix, get_sibling_prefix};
use crate::hint_file::HintFile;
use crate::lock::MirrorLock;
use crate::{MirrorStore, Mirrors, Result, VersionRange};

/// Identifies the mirrors of one branch of one database, under every URL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MirrorKey(pub(crate) String);

impl MirrorKey {
    /// Returns the key of the branch `branch_name` of the database with `database_id`.
    pub fn new(database_id: DatabaseId, branch_name: &str) -> Self {
        Self(format_sibling_prefix(database_id, branch_name))
    }

    pub(crate) fn from_reference(reference: &str) -> Self {
        Self(get_sibling_prefix(reference).to_owned())
    }

    /// Returns the file with the time of the last [`Mirrors::record_use`].
    fn open_use_file<'a>(&self, store: &'a MirrorStore) -> HintFile<'a> {
        HintFile::new(store, &format!("{}used", self.0))
    }
}

impl Mirrors {
    /// Records that a command has asked for this branch, which need not be an upstream for long.
    pub fn record_use(&self) {
        let store = self.get_store();
        if store.lazy_source.is_none() {
            let reference = self
                .get_catalog()
                .get_reference_name(VersionRange::from_version(Default::default()));
            let time = store.chunks.get_file_system().get_time();
            MirrorKey::from_reference(&reference).open_use_file(store).write(&time);
        }
    }
}

/// Removes the mirrors of each branch that is not among `upstreams`, that no fetch daemon follows, and
/// that has had no [`Mirrors::record_use`] within `timeout`.
pub fn remove_unused_mirrors(
    store: &MirrorStore,
    upstreams: &BTreeSet<MirrorKey>,
    timeout: Duration,
) -> Result<()> {
    let references = store.chunks.list_references(REFERENCE_PREFIX)?;
    let time = store.chunks.get_file_system().get_time();
    for group in references.chunk_by(|a, b| get_sibling_prefix(&a.0) == get_sibling_prefix(&b.0)) {
        let key = MirrorKey::from_reference(&group[0].0);
        let use_file = key.open_use_file(store);
        let has_daemon = |(reference, _): &(String, _)| {
            MirrorLock { store: &store.chunks, reference: reference.clone() }.has_daemon()
        };
        if upstreams.contains(&key)
            || use_file.read().is_some_and(|use_time| time.abs_diff(use_time) < timeout)
            || group.iter().any(has_daemon)
        {
            continue;
        }
        use_file.remove();
        for (reference, _) in group {
            store.chunks.delete_reference(reference)?;
        }
    }
    Ok(())
}
