//! Finds the part of another branch's log that a merge has to read.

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
        let mut reference = target.get_tip();
        while !self.contains_entry(reference)? {
            let entry = target.get_entry(self.nodes, reference.index)?;
            for accepted in entry.commits.iter().rev() {
                if let Parent::Entry(copied) = accepted.commit.to_parent()
                    && self.contains_entry(copied)?
                {
                    return Ok(copied.index);
                }
            }
            reference = entry.previous;
        }
        Ok(reference.index)
    }

    fn contains_entry(&mut self, entry: EntryReference) -> Result<bool> {
        let nodes = self.nodes;
        self.read_log(|branch| Ok(branch.contains_entry(nodes, &entry)?))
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
