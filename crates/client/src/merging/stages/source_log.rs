//! Finds the part of another branch's log that a merge has to read.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, EntryReference, HistoryError, Parent};
use anabranch_tree::NodeStore;

use crate::{Error, Result};

/// The log of the branch that is being merged.
pub(super) struct SourceLog<'a> {
    pub nodes: &'a NodeStore,
    pub branch: Branch,
    /// Returns its argument with the log complete from the entry with the given index.
    pub extend_log: &'a dyn Fn(&Branch, u64) -> Result<Branch>,
}

impl SourceLog<'_> {
    /// Returns the index of the last entry that `target` has too, either as its own or as a header
    /// that an earlier merge copied. It reads the log of `target` only back to that point.
    pub fn find_merge_base(&mut self, target: &Branch) -> Result<u64> {
        let (mut reference, mut is_log_lost) = (target.get_tip(), false);
        while !self.contains_entry(reference, &mut is_log_lost)? {
            let entry = target.get_entry(self.nodes, reference.index)?;
            for accepted in entry.commits.iter().rev() {
                if let Parent::Entry(copied) = accepted.commit.to_parent()
                    && self.contains_entry(copied, &mut is_log_lost)?
                {
                    return Ok(copied.index);
                }
            }
            reference = entry.previous;
        }
        Ok(reference.index)
    }

    /// Sets `is_log_lost` if the remote no longer has the older entries. Those then count as absent,
    /// which can only give an older base, and a merge from there fails if it needs them.
    fn contains_entry(&mut self, entry: EntryReference, is_log_lost: &mut bool) -> Result<bool> {
        let nodes = self.nodes;
        if !*is_log_lost {
            match self.read_log(|branch| Ok(branch.contains_entry(nodes, &entry)?)) {
                Err(error)
                    if matches!(
                        error.get_code(),
                        ErrorCode::HistoryMismatch | ErrorCode::NotFound
                    ) =>
                {
                    *is_log_lost = true;
                }
                result => return result,
            }
        }
        match self.branch.contains_entry(nodes, &entry) {
            Err(HistoryError::EntryNotHeld(_)) => Ok(false),
            result => Ok(result?),
        }
    }

    /// Runs `read`, and fetches the older entries that it turns out to need.
    pub fn read_log<T>(&mut self, read: impl Fn(&Branch) -> Result<T>) -> Result<T> {
        loop {
            match read(&self.branch) {
                Err(Error::History(HistoryError::EntryNotHeld(index))) => {
                    self.branch = (self.extend_log)(&self.branch, index)?;
                }
                result => return result,
            }
        }
    }
}
