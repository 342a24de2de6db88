//! Compares the logs of the two branches, and finds the work that an earlier merge has copied.

use std::collections::HashSet;

use anabranch_history::{Branch, Commit, CommitId};
use anabranch_tree::Direction;

use super::RenumberedBranch;
use crate::Result;
use crate::storage::BranchState;
use crate::upgrade::net_change::list_original_ids;

/// The part of the current branch's log that can have commits which the source lacks.
pub(super) struct UnseenLog {
    first_index: u64,
    /// Whether the clone holds the log back to an entry that both branches have.
    pub is_complete: bool,
    /// The source's commits after that entry.
    source_ids: HashSet<CommitId>,
}

/// The work of the source that the current branch lacks.
pub(super) struct RemainingWork {
    /// The commits that write or amend rows of the source's last version.
    pub originals: Vec<Commit>,
    /// The source as it was after the commits that are already copied, if there are any.
    pub copied_branch: Option<Branch>,
    /// All commits after those.
    pub commits: Vec<Commit>,
    /// The commits of the current branch that have the copied work.
    pub copy_ids: HashSet<CommitId>,
}

impl RenumberedBranch<'_> {
    /// Finds where the logs diverge. `state` is that of the source.
    pub(super) fn find_unseen_log(&self, state: &BranchState) -> Result<UnseenLog> {
        let (nodes, mut shared) = (self.history.get_nodes(), state.published);
        let first_held_index = self.head.find_first_held_index(nodes)?;
        let info = self.head.get_version_info(self.version).unwrap_or_default();
        if first_held_index > info.entry_index + 1 {
            return Err(
                self.create_error("this clone lacks the log that tells whether it has been copied")
            );
        }
        let min_index = first_held_index.max(self.source.find_first_held_index(nodes)?).max(1);
        while shared.index >= min_index && !self.head.contains_entry(nodes, &shared)? {
            shared = self.source.get_entry(nodes, shared.index)?.previous;
        }
        let mut source_ids = HashSet::new();
        let indexes = shared.index + 1..=u64::MAX;
        for entry in self.source.read_entries(nodes, indexes, Direction::Forward)? {
            source_ids.extend(entry?.commits.iter().map(|it| it.commit.id()));
        }
        Ok(UnseenLog {
            first_index: first_held_index.max(shared.index + 1).min(info.entry_index + 1),
            is_complete: self.head.contains_entry(nodes, &shared)?,
            source_ids,
        })
    }

    /// Calls `visit` with each commit of `log` that the source lacks.
    pub(super) fn visit_unseen_commits(
        &self,
        log: &UnseenLog,
        mut visit: impl FnMut(&Commit) -> Result<()>,
    ) -> Result<()> {
        let (nodes, indexes) = (self.history.get_nodes(), log.first_index..=u64::MAX);
        for entry in self.head.read_entries(nodes, indexes, Direction::Forward)? {
            let entry = entry?;
            let commits = entry.commits.iter().map(|it| &it.commit);
            commits.filter(|it| !log.source_ids.contains(&it.id())).try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Returns what remains to copy of `commits`, the unpublished commits of the source. Fails unless the
    /// current branch has all work up to one entry of the source, and none of the later work.
    pub(super) fn find_remaining_work(
        &self,
        log: &UnseenLog,
        state: &BranchState,
        commits: &[Commit],
    ) -> Result<RemainingWork> {
        let mut originals = self.list_originals(commits);
        let original_ids: HashSet<_> = originals.iter().flat_map(list_original_ids).collect();
        // A copy by an earlier release is recognized only by its nonce.
        let nonces = commits.iter().scan(0, |nonce, commit| {
            *nonce ^= commit.nonce;
            Some(*nonce)
        });
        let nonces = Vec::from_iter(nonces);
        let nonce_set: HashSet<_> = nonces.iter().filter(|nonce| **nonce != 0).collect();
        let (mut copied_ids, mut copy_ids) = (HashSet::new(), HashSet::new());
        self.visit_unseen_commits(log, |commit| {
            let named = list_original_ids(commit).filter(|id| original_ids.contains(id));
            let mut named = Vec::from_iter(named);
            if named.is_empty() && nonce_set.contains(&commit.nonce) {
                let count = nonces.iter().position(|it| *it == commit.nonce).map_or(0, |it| it + 1);
                let ids = commits[..count].iter().map(Commit::id);
                named.extend(ids.filter(|id| original_ids.contains(id)));
            }
            copy_ids.extend((!named.is_empty()).then(|| commit.id()));
            copied_ids.extend(named);
            Ok(())
        })?;
        let copied_count = originals.iter().take_while(|it| copied_ids.contains(&it.id())).count();
        let last_copied_id = originals.drain(..copied_count).next_back().map(|it| it.id());
        let create_error = |commit: &Commit| {
            self.create_error(format_args!(
                "an earlier merge has copied work that commit {:.12} cannot be separated from",
                commit.id()
            ))
        };
        let is_named = |it: &&Commit| list_original_ids(it).any(|id| copied_ids.contains(&id));
        if let Some(commit) = originals.iter().find(is_named) {
            return Err(create_error(commit));
        }
        let (Some(last_copied_id), Some(first)) = (last_copied_id, originals.first()) else {
            let commits = commits.to_vec();
            return Ok(RemainingWork { originals, copied_branch: None, commits, copy_ids });
        };
        let (nodes, indexes) = (self.history.get_nodes(), state.published.index + 1..=u64::MAX);
        let (mut copied_index, mut later) = (None, Vec::new());
        for entry in self.source.read_entries(nodes, indexes, Direction::Forward)? {
            let entry = entry?;
            if copied_index.is_some() {
                later.extend(entry.commits.into_iter().map(|it| it.commit));
            } else if entry.commits.iter().any(|it| it.commit.id() == last_copied_id) {
                copied_index = Some(entry.get_index());
            }
        }
        let is_separate = later.contains(first) && !later.iter().any(is_retracting_originals);
        let index = copied_index.filter(|_| is_separate).ok_or_else(|| create_error(first))?;
        let copied_branch = Some(self.history.rewind(self.source, index)?);
        Ok(RemainingWork { originals, copied_branch, commits: later, copy_ids })
    }

    /// Returns those of `commits` that affect the source's last version, unless an abort has replayed them.
    fn list_originals(&self, commits: &[Commit]) -> Vec<Commit> {
        let last = self.source.get_version();
        let retractions = commits.iter().filter(|it| is_retracting_originals(it));
        let retractions = retractions.flat_map(|it| &it.amendments);
        let replayed_ids: HashSet<_> =
            retractions.filter(|it| it.writes.version == last).map(|it| it.target).collect();
        let is_original = |commit: &&Commit| {
            commit.list_affected_changesets().any(|it| it.version == last)
                && !is_retracting_originals(commit)
                && !replayed_ids.contains(&commit.id())
        };
        commits.iter().filter(is_original).cloned().collect()
    }
}

/// Returns whether `commit` retracts commits because an abort has replayed them.
fn is_retracting_originals(commit: &Commit) -> bool {
    commit.replaced_commits.iter().any(|it| it.writes_digest.is_none())
}
