//! What a store does once a tail has turned out to be wrong.
//!
//! It removes the branch's mirrors, so that the next pull downloads the remote's trees. Clones may
//! have read the tail already, so a file in the store tells each of them at its next request.

use anabranch_base::{compute_hash, encode, format_hash};
use anabranch_history::{Branch, HistoryError};
use anabranch_tree::TreeError;

use crate::catalog::{get_sibling_prefix, list_all_hashes};
use crate::hint_file::HintFile;
use crate::{MirrorError, MirrorStore, Result, Warning};

/// Opens the file with the cause why the tail of `branch` is wrong. Every state that continues that tail
/// has the same [`Branch::get_compacted_log`], whatever its branch or remote.
fn open_file<'a>(store: &'a MirrorStore, branch: &Branch) -> HintFile<'a> {
    let hash = format_hash(&compute_hash(&encode(&branch.get_compacted_log())));
    HintFile::new(store, &format!("mismatch-{hash:.32}"))
}

/// Records `error` if it shows that the tail of `branch` is wrong, and returns whether it does.
fn record_mismatch(store: &MirrorStore, branch: &Branch, error: &MirrorError) -> bool {
    let is_mismatch = matches!(
        error,
        MirrorError::Tree(TreeError::InvalidDelta { .. })
            | MirrorError::History(
                HistoryError::HashMismatch { .. }
                    | HistoryError::Tree(TreeError::InvalidDelta { .. })
            )
    );
    if is_mismatch {
        open_file(store, branch).write(&error.to_string());
    }
    is_mismatch
}

/// Verifies the tails of all mirrors, which no compaction does once they are removed.
pub(crate) fn record_wrong_tails(store: &MirrorStore) -> Result<()> {
    for hash in list_all_hashes(store)? {
        if let Ok(branch) = store.history.get_nodes().get_object::<Branch>(&hash)
            && branch.has_deltas()
            && let Err(error) = store.history.verify_head(&branch)
        {
            record_mismatch(store, &branch, &error.into());
        }
    }
    Ok(())
}

/// Removes the mirrors of the branch of `reference` if `error` shows that the tail of `branch` is
/// wrong. Returns the error to report.
pub(crate) fn reject_wrong_rows(
    store: &MirrorStore,
    reference: &str,
    branch: &Branch,
    error: MirrorError,
) -> MirrorError {
    if !record_mismatch(store, branch, &error) {
        return error;
    }
    // The mirrors of other versions and URLs may have been derived from this one.
    let remove_mirrors = || -> Result<()> {
        for (name, _) in store.chunks.list_references(get_sibling_prefix(reference))? {
            store.chunks.delete_reference(&name)?;
        }
        Ok(())
    };
    remove_mirrors().err().unwrap_or(MirrorError::WrongRows(error.to_string()))
}

impl MirrorStore {
    /// Reports a warning if `head`, the branch of a clone, continues a tail that has turned out wrong.
    pub fn warn_of_wrong_rows(&self, head: &Branch) {
        if head.has_deltas()
            && let Some(cause) = open_file(self, head).read()
        {
            self.report_warning(&Warning::WrongRows(cause));
        }
    }
}
