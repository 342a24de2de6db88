//! Decides which writes count, and which authors relied on a decision that no longer holds.

use anabranch_history::AmendmentKind;

use super::schema::{ColumnNumber, RowName};
use super::{Commit, CommitSet};

/// A decision on an insert, on a delete, or on one cell of an update.
#[derive(Clone, Debug)]
pub struct Amendment {
    pub version: u32,
    pub row: RowName,
    pub target: usize,
    pub column: Option<ColumnNumber>,
    pub kind: AmendmentKind,
}

/// A write with all of its amendments.
#[derive(Clone, Debug)]
pub struct AmendedWrite {
    pub target: usize,
    pub column: Option<ColumnNumber>,
    /// Each amending commit with its decision.
    pub amendments: Vec<(usize, AmendmentKind)>,
}

impl AmendedWrite {
    /// Returns whether each of the newest amendments among `seen`, or among all, is a retraction.
    fn list_decisions(&self, commits: &[Commit], seen: Option<&CommitSet>) -> Vec<bool> {
        let known = self.amendments.iter().filter(|(n, _)| seen.is_none_or(|set| set.contains(n)));
        let is_superseded =
            |number| known.clone().any(|(other, _)| commits[*other].ancestors.contains(number));
        let newest = known.clone().filter(|(number, _)| !is_superseded(number));
        newest.map(|(_, kind)| *kind == AmendmentKind::Retract).collect()
    }

    pub fn is_retracted(&self, commits: &[Commit], seen: Option<&CommitSet>) -> bool {
        let decisions = self.list_decisions(commits, seen);
        decisions.contains(&true) && !decisions.contains(&false)
    }

    pub fn is_disputed(&self, commits: &[Commit], seen: Option<&CommitSet>) -> bool {
        let decisions = self.list_decisions(commits, seen);
        decisions.contains(&true) && decisions.contains(&false)
    }

    /// Returns whether an author who had the commits `seen` had the write with another status.
    pub fn is_stale(&self, commits: &[Commit], seen: &CommitSet) -> bool {
        seen.contains(&self.target)
            && (self.is_retracted(commits, Some(seen)) != self.is_retracted(commits, None)
                || (self.is_disputed(commits, None) && !self.is_disputed(commits, Some(seen))))
    }
}
