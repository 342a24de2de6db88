//! A description of a log from which two nodes can tell whether their histories have diverged.
//!
//! Raft keeps committed histories equal as long as its assumptions hold. When too many disks are
//! rolled back, or an operator forces a recovery, summaries keep the resulting histories apart, so
//! that neither overwrites the other. They rely on a log ID never naming two different entries.

use serde::{Deserialize, Serialize};

use crate::term::get_generation;
use crate::types::LogId;

/// How many elements of [`LogSummary::term_starts`] a checkpoint retains.
pub(crate) const MAX_TERM_START_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// The first known entry of each leader, in log order. It includes purged entries.
    pub term_starts: Vec<LogId>,
    pub last: Option<LogId>,
    /// The last entry that the node knows to be committed.
    pub committed: Option<LogId>,
}

impl LogSummary {
    pub fn get_generation(&self) -> u64 {
        get_generation(self.last)
    }

    /// Returns whether `log_id` is certainly not in this history.
    pub fn lacks_entry(&self, log_id: Option<LogId>) -> bool {
        let Some(log_id) = log_id else { return false };
        if self.last.is_none_or(|last| last.index < log_id.index) {
            return true;
        }
        match self.term_starts.iter().rfind(|start| start.index <= log_id.index) {
            Some(start) => start.leader_id != log_id.leader_id,
            None => self.term_starts.first().is_some_and(|first| *first < log_id),
        }
    }

    /// Returns whether `log_id` is certainly in this history.
    pub fn contains_entry(&self, log_id: Option<LogId>) -> bool {
        log_id >= self.term_starts.first().copied() && !self.lacks_entry(log_id)
    }

    /// Returns whether a leader with this log would remove a committed entry from `other`.
    pub fn would_overwrite(&self, other: &Self) -> bool {
        self.last >= other.committed && self.lacks_entry(other.committed)
    }

    /// Returns whether this log holds entries that may have been acknowledged, and that `other` can
    /// never receive.
    pub fn has_entries_lost_by(&self, other: &Self) -> bool {
        let (earlier, later) =
            if self.committed < other.committed { (self, other) } else { (other, self) };
        // A forced recovery chose its log without a quorum, so any greater log may be committed.
        later.lacks_entry(earlier.committed)
            || other
                .find_generation_end(self.get_generation())
                .is_some_and(|end| self.last > Some(end))
    }

    pub fn diverges_from(&self, other: &Self) -> bool {
        self.has_entries_lost_by(other) || other.has_entries_lost_by(self)
    }

    /// Returns the entry after which a forced recovery left `generation`.
    fn find_generation_end(&self, generation: u64) -> Option<LogId> {
        let index =
            self.term_starts.iter().position(|start| get_generation(Some(*start)) > generation)?;
        let leader_id = self.term_starts[..index].last()?.leader_id;
        Some(LogId::new(leader_id, self.term_starts[index].index.checked_sub(1)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    const FORCED: u64 = 1 << 48;

    fn create_log_id(term: u64, index: usize) -> LogId {
        LogId::new(LeaderId { term, node_id: 1 }, index as u64)
    }

    /// Returns the summary of a log whose entries have `terms`.
    fn create_summary(terms: &[u64], committed_index: usize) -> LogSummary {
        let mut log_ids: Vec<_> = (0..).zip(terms).map(|(i, &t)| create_log_id(t, i)).collect();
        let (last, committed) = (log_ids.last().copied(), Some(log_ids[committed_index]));
        log_ids.dedup_by_key(|log_id| log_id.leader_id);
        LogSummary { term_starts: log_ids, last, committed }
    }

    #[test]
    fn only_committed_entries_make_histories_diverge() {
        let cluster = create_summary(&[1, 1, 3, 3], 3);
        assert!(!create_summary(&[1], 0).diverges_from(&cluster));
        assert!(!create_summary(&[1, 1, 2, 2, 2], 1).diverges_from(&cluster));
        assert!(create_summary(&[1, 1, 1], 2).diverges_from(&cluster));
        assert!(create_summary(&[1, 1, 9], 2).diverges_from(&cluster));
        assert!(cluster.would_overwrite(&create_summary(&[1, 1, 1], 2)));
        assert!(!create_summary(&[1], 0).would_overwrite(&cluster));
    }

    #[test]
    fn log_beyond_a_forced_recovery_counts_as_committed() {
        let cluster = create_summary(&[1, 3, FORCED], 2);
        assert!(create_summary(&[1, 3, 3], 0).has_entries_lost_by(&cluster));
        assert!(!cluster.has_entries_lost_by(&create_summary(&[1, 3, 3], 0)));
        assert!(!create_summary(&[1, 3], 1).diverges_from(&cluster));
        assert!(!create_summary(&[1, 2, 2, 2], 0).diverges_from(&cluster));
    }

    #[test]
    fn entry_before_the_first_known_term_is_lacking_only_if_its_term_is_later() {
        let mut summary = create_summary(&[1, 2, 3], 2);
        summary.term_starts.drain(..2);
        assert!(!summary.lacks_entry(Some(create_log_id(1, 1))));
        assert!(summary.lacks_entry(Some(create_log_id(4, 1))));
    }
}
