//! What a store does once a tail has turned out to be wrong.
//!
//! It removes the branch's mirrors, so that the next pull downloads the remote's trees. Clones may
//! have read the tail already, so a file in the store tells each of them at its next request.

use anabranch_history::{Branch, HistoryError};
use anabranch_tree::{Tree, TreeError};

use crate::catalog::get_sibling_prefix;
use crate::hint_file::HintFile;
use crate::{MirrorError, MirrorStore, Mirrors, Result, VersionRange, Warning};

/// The [`Branch::get_compacted_log`] of the states with the wrong tail, and the cause.
type Mismatch = (Tree, String);

fn open_file<'a>(store: &'a MirrorStore, reference: &str) -> HintFile<'a> {
    HintFile::new(store, &format!("{}mismatch", get_sibling_prefix(reference)))
}

/// Removes the mirrors of the branch of `reference` if `error` shows that the tail of `branch` is
/// wrong. Returns the error to report.
pub(crate) fn reject_wrong_rows(
    store: &MirrorStore,
    reference: &str,
    branch: &Branch,
    error: MirrorError,
) -> MirrorError {
    let (MirrorError::Tree(TreeError::InvalidDelta { .. })
    | MirrorError::History(
        HistoryError::HashMismatch { .. } | HistoryError::Tree(TreeError::InvalidDelta { .. }),
    )) = error
    else {
        return error;
    };
    let mismatch: Mismatch = (branch.get_compacted_log(), error.to_string());
    open_file(store, reference).write(&mismatch);
    // The mirrors of other versions and URLs may have been derived from this one.
    let remove_mirrors = || -> Result<()> {
        for (name, _) in store.chunks.list_references(get_sibling_prefix(reference))? {
            store.chunks.delete_reference(&name)?;
        }
        Ok(())
    };
    remove_mirrors().err().unwrap_or(MirrorError::WrongRows(mismatch.1))
}

impl Mirrors {
    /// Reports a warning if `head`, the branch of a clone, continues a tail that has turned out wrong.
    pub fn warn_of_wrong_rows(&self, head: &Branch) {
        let (store, range) = (self.get_store(), VersionRange::from_branch(head));
        if head.has_deltas()
            && let Some((compacted_log, cause)) =
                open_file(store, &self.get_catalog().get_reference_name(range)).read::<Mismatch>()
            && compacted_log == head.get_compacted_log()
        {
            store.report_warning(&Warning::WrongRows(cause));
        }
    }
}
