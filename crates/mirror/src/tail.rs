//! Measures and limits a mirror's *tail*: the entries whose rows are deltas that no root hash has
//! verified yet. `journal/decisions/mirror-deltas.md` has the measurements behind the limits.

use std::time::Duration;

use anabranch_history::{Branch, DeltaTotals};
use anabranch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::MirrorStore;
use crate::hint_file::HintFile;

/// A tail may grow to this multiple of the size and the age at which its compaction is due. Only a
/// compaction that has stopped gets that far behind. Pulls that took over from a slow one would
/// saturate the disk with the same work.
const MAX_FACTOR: u32 = 20;
/// A pull without a fetch daemon starts a tail of less than this multiple.
const MAX_INITIAL_FACTOR: u64 = 2;

/// The edits and the bytes that count as one commit. Reads pay for those, whatever the commits.
const EDITS_PER_COMMIT: u64 = 10;
const BYTES_PER_COMMIT: u64 = 2048;

/// When the tail of a mirror is compacted and verified.
///
/// A fetch daemon starts that in the background at either limit. A pull does it itself rather than
/// leave a tail of 20 times that size or age.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TailPolicy {
    /// The number of commits. A large one counts as several. With 0, every pull verifies its rows.
    pub commit_count: u64,
    /// The time since the store received the tail's first entry.
    pub age: Duration,
    /// Makes pulls behave as they do beside a fetch daemon. It is for tests, which compact by hand.
    pub assumes_daemon: bool,
}

impl Default for TailPolicy {
    fn default() -> Self {
        Self { commit_count: 10_000, age: Duration::from_secs(120), assumes_daemon: false }
    }
}

impl TailPolicy {
    /// Returns whether a pull may start a tail of `commit_count` commits that no fetch daemon follows.
    pub(crate) fn admits_commits(&self, commit_count: u64) -> bool {
        commit_count < self.commit_count.saturating_mul(MAX_INITIAL_FACTOR)
    }

    /// Returns whether a background compaction of `tail` should start.
    pub(crate) fn is_due(&self, tail: &Tail) -> bool {
        tail.commit_count >= self.commit_count || tail.age >= self.age
    }

    /// Returns whether a mirror with `tail` must not be published.
    pub(crate) fn is_exceeded(&self, tail: &Tail) -> bool {
        tail.commit_count >= self.commit_count.saturating_mul(MAX_FACTOR.into())
            || tail.age >= self.age.saturating_mul(MAX_FACTOR)
    }
}

/// The extent of a tail.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tail {
    commit_count: u64,
    age: Duration,
}

/// Where and when a tail started. If it is lost, the tail counts as starting at that moment.
#[derive(Serialize, Deserialize)]
struct TailStart {
    /// See [`Branch::get_compacted_log`].
    compacted_log: Tree,
    position: u64,
    time: Duration,
}

impl Tail {
    /// Returns the tail of `branch`, which continues the state `earlier` of the mirror `reference`.
    pub fn measure(
        store: &MirrorStore,
        reference: &str,
        earlier: &Branch,
        branch: &Branch,
    ) -> Self {
        let file = HintFile::new(store, &format!("tail-{reference}"));
        let (compacted_log, time) =
            (branch.get_compacted_log(), store.chunks.get_file_system().get_time());
        let start = file.read().filter(|start: &TailStart| start.compacted_log == compacted_log);
        let start = start.unwrap_or_else(|| {
            let start = TailStart { compacted_log, position: earlier.get_end_position(), time };
            file.write(&start);
            start
        });
        let DeltaTotals { edit_count, size } = branch.sum_deltas();
        let commit_count = branch.get_end_position().saturating_sub(start.position);
        Self {
            commit_count: commit_count
                .max(edit_count / EDITS_PER_COMMIT)
                .max(size / BYTES_PER_COMMIT),
            // A clock that was set back must not extend the limit.
            age: time.abs_diff(start.time),
        }
    }
}
