//! Divides a long series of commits into push requests.
//!
//! The remote merges each request by itself and in bounded memory. A copied commit stays with the
//! header of its entry, and a commit with the part of a resolution that follows it.

use anabranch_history::{Commit, CommitKind, WRITE_OVERHEAD};
use itertools::Itertools;

/// The approximate decoded size at which a batch ends.
const BATCH_SIZE: usize = 8 << 20;
/// The size up to which a batch grows to reach the header of a copied entry.
pub(crate) const MAX_BATCH_SIZE: usize = 32 << 20;
/// A request with conflicts grows to this many batches, in case later commits remove the conflicts.
const MAX_BATCH_COUNT: usize = 8;
/// The approximate memory of a decoded commit beyond its encoded length.
const COMMIT_OVERHEAD: usize = 512;

pub(crate) fn estimate_decoded_size(commit: &Commit) -> usize {
    commit.as_bytes().len() + COMMIT_OVERHEAD + WRITE_OVERHEAD * commit.count_writes()
}

/// Returns how many leading `commits` form the next batch; at least one, if there is any.
pub(crate) fn count_batch_commits(commits: &[impl AsRef<Commit>]) -> usize {
    let iter_from = |index| commits[index..].iter().map(AsRef::as_ref);
    let mut size = 0;
    let is_last = |commit: &Commit| {
        size += estimate_decoded_size(commit);
        // Stashed changes leave only together with the commit that the user made of them.
        (size >= BATCH_SIZE && commit.kind != CommitKind::Stashed) || commit.is_resolution_part()
    };
    let Some(last_index) = iter_from(0).position(is_last) else { return commits.len() };

    let last = commits[last_index].as_ref().to_parent();
    let mut following = iter_from(last_index + 1).take_while(|commit| {
        size += estimate_decoded_size(commit);
        size < MAX_BATCH_SIZE
    });
    // The first parent of a header is the previous entry, and the others are the entry's commits.
    let is_its_header = |it: &Commit| it.is_header() && it.parents.iter().skip(1).contains(&last);
    let count = last_index + 1 + following.position(is_its_header).map_or(0, |offset| offset + 1);
    count + iter_from(count).take_while(|commit| commit.is_resolution_part()).count()
}

/// The size of one request, as it adapts to the remote's refusals.
pub(crate) struct RequestSize {
    pub commit_count: usize,
    batch_count: usize,
    /// The remote has refused this many commits as too large.
    refused_count: usize,
}

impl RequestSize {
    /// Returns the size of the first attempt to push the start of `commits`.
    pub fn new(commits: &[impl AsRef<Commit>]) -> Self {
        Self {
            commit_count: count_batch_commits(commits),
            batch_count: 1,
            refused_count: usize::MAX,
        }
    }

    /// Doubles the number of batches. Returns whether that adds a commit that may still fit.
    pub fn try_grow(&mut self, commits: &[impl AsRef<Commit>]) -> bool {
        let mut count = self.commit_count;
        for _ in 0..self.batch_count.min(MAX_BATCH_COUNT - self.batch_count) {
            count += count_batch_commits(&commits[count..]);
            self.batch_count += 1;
        }
        count = count.min(self.commit_count.midpoint(self.refused_count));
        std::mem::replace(&mut self.commit_count, count) < count
    }

    /// Halves the number of commits. Returns whether that leaves any.
    pub fn try_shrink(&mut self) -> bool {
        self.refused_count = self.commit_count;
        self.commit_count /= 2;
        self.commit_count > 0
    }
}
