//! How much of a local branch its upstream has.
//!
//! Commits are pushed in log order. The log therefore has three consecutive parts: acknowledged
//! commits, commits in doubt, and commits that were never sent. The size of this record does not
//! depend on the length of any of them.

use anabranch_history::{Branch, Commit, CommitId, EntryReference};
use anabranch_table::SchemaVersion;
use serde::{Deserialize, Deserializer, Serialize};

/// The most marks of commits in doubt that are read. They take a quarter of a clone's state file.
const MAX_MARK_COUNT: usize = 256;

/// What a branch knows about its upstream. Positions are those of the branch's own log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PushProgress {
    /// The index of the last entry that both logs have. It is below the branch's last published
    /// entry only while the branch is being pushed to a remote that lacks a part of its log.
    pub common_index: u64,
    /// The upstream has acknowledged every commit below this position.
    pub pushed_position: u64,
    /// The number of users' commits below `pushed_position`.
    pub pushed_commit_count: u64,
    /// An entry of the upstream that has the commits that are acknowledged and not yet pulled.
    acknowledging_entry: Option<EntryReference>,
    /// The last commit of each unanswered push that no later push included. Usually that is one.
    #[serde(deserialize_with = "deserialize_newest_marks")]
    last_commits_in_doubt: Vec<CommitId>,
    /// The newest version that the upstream was seen at.
    pub upstream_version: SchemaVersion,
}

impl PushProgress {
    /// Returns the progress of a branch whose log the upstream has up to the entry with
    /// `common_index`, which ends at `position` after `commit_count` users' commits.
    pub fn new(
        common_index: u64,
        position: u64,
        commit_count: u64,
        upstream_version: SchemaVersion,
    ) -> Self {
        Self {
            common_index,
            pushed_position: position,
            pushed_commit_count: commit_count,
            upstream_version,
            ..Self::default()
        }
    }

    /// Returns the progress of a branch that equals the upstream's state `branch`.
    pub fn from_published(branch: &Branch) -> Self {
        let (index, position) = (branch.get_tip().index, branch.get_end_position());
        Self::new(index, position, branch.get_commit_count(), branch.get_version())
    }

    /// Returns the progress after a pull of the upstream's state `target`, before [`Self::add_remaining`].
    pub fn rebase(&self, target: &Branch) -> Self {
        let mut rebased = Self::from_published(target);
        rebased.upstream_version = rebased.upstream_version.max(self.upstream_version);
        rebased
    }

    /// Records that a pull has put `commit` next on top of the upstream's state. `former` is the progress before it.
    pub fn add_remaining(&mut self, former: &Self, commit: &Commit, is_acknowledged: bool) {
        if is_acknowledged {
            self.acknowledging_entry = former.acknowledging_entry;
            self.mark_acknowledged(commit, self.pushed_position + 1);
        } else if former.last_commits_in_doubt.contains(&commit.id()) {
            self.last_commits_in_doubt = vec![commit.id()];
        }
    }

    pub fn get_acknowledging_entry(&self) -> Option<EntryReference> {
        self.acknowledging_entry
    }

    /// Records that the upstream's log up to `entry` has every acknowledged commit.
    pub fn set_acknowledging_entry(&mut self, entry: EntryReference) {
        self.acknowledging_entry = Some(entry);
    }

    /// Records that the upstream has `commit`, the oldest unacknowledged one, which ends at
    /// `end_position`.
    pub fn mark_acknowledged(&mut self, commit: &Commit, end_position: u64) {
        self.pushed_position = self.pushed_position.max(end_position);
        self.pushed_commit_count += u64::from(commit.is_visible());
        self.last_commits_in_doubt.retain(|id| *id != commit.id());
    }

    /// Records that `commits`, the oldest unacknowledged ones, are about to be sent.
    pub fn mark_in_doubt<'a>(&mut self, commits: impl IntoIterator<Item = &'a Commit>) {
        let mut last_id = None;
        for commit in commits {
            self.last_commits_in_doubt.retain(|id| *id != commit.id());
            last_id = Some(commit.id());
        }
        self.last_commits_in_doubt.extend(last_id);
    }

    /// Returns whether the upstream may have, or may still receive, an unacknowledged commit.
    pub fn has_commits_in_doubt(&self) -> bool {
        !self.last_commits_in_doubt.is_empty()
    }

    /// Returns the last commit of each unanswered push that no later push included.
    pub fn list_marks(&self) -> &[CommitId] {
        &self.last_commits_in_doubt
    }

    /// Returns whether the commit with `id` is the last one of an unanswered push.
    pub fn ends_push_in_doubt(&self, id: CommitId) -> bool {
        self.last_commits_in_doubt.contains(&id)
    }

    /// Makes exactly those commits in doubt that are so in `other`.
    pub fn copy_commits_in_doubt(&mut self, other: &Self) {
        self.last_commits_in_doubt.clone_from(&other.last_commits_in_doubt);
    }

    /// Records that no earlier push can deliver an unacknowledged commit any more.
    pub fn mark_settled(&mut self) {
        self.last_commits_in_doubt.clear();
    }
}

/// Release 0.1.0 added a mark for each unanswered push until its state file was full, although each
/// mark covers all earlier commits.
fn deserialize_newest_marks<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<CommitId>, D::Error> {
    let mut marks = Vec::deserialize(deserializer)?;
    marks.drain(..marks.len().saturating_sub(MAX_MARK_COUNT));
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use anabranch_base::{decode, encode};
    use anabranch_history::CommitContent;
    use anabranch_store::MAX_STATE_LENGTH;

    use super::*;

    #[test]
    fn marks_that_fill_a_state_file_are_reduced_to_the_newest() {
        let create_id = |time| Commit::new(CommitContent { time, ..CommitContent::default() }).id();
        let last_commits_in_doubt = (1..=1020).map(create_id).collect();
        let encoded = encode(&PushProgress { last_commits_in_doubt, ..PushProgress::default() });
        let progress: PushProgress = decode("push progress", &encoded).unwrap();
        assert!(progress.ends_push_in_doubt(create_id(1020)));
        assert!(encode(&progress).len() < MAX_STATE_LENGTH / 2);
    }
}
