//! The stored sets of ancestors equal the transitive closure of the parents, however logs are
//! copied into each other.

use std::collections::{HashMap, HashSet};

use anabranch_history::{
    AcceptedCommit, Branch, Commit, CommitContent, CommitId, CommitKind, Entry, History,
    LogTimeline, MergeOutcome, MergeRequest, Parent,
};
use anabranch_tree::Direction;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::create_history;

const LOG_COUNT: usize = 3;

/// A log of commits without writes.
#[derive(Clone)]
struct Log {
    history: History,
    branch: Branch,
}

impl Log {
    fn new() -> Self {
        Self { history: create_history(), branch: Branch::default() }
    }

    fn merge_commits(&mut self, commits: &[Commit]) {
        let request = MergeRequest { commits, ..MergeRequest::default() };
        let outcome = self.history.merge(&self.branch, &LogTimeline::default(), request).unwrap();
        if let MergeOutcome::Merged(merged) = outcome {
            self.branch = merged.branch;
        }
    }

    fn list_entries(&self) -> Vec<Entry> {
        let nodes = self.history.get_nodes();
        let entries = self.branch.read_entries(nodes, 1..=u64::MAX, Direction::Forward).unwrap();
        entries.map(Result::unwrap).collect()
    }

    /// Returns the commits and the header of each entry.
    fn copy_commits(&self) -> Vec<Commit> {
        let mut commits = Vec::new();
        for entry in self.list_entries() {
            commits.extend(entry.commits.iter().map(|accepted| accepted.commit.clone()));
            commits.push(entry.to_commit());
        }
        commits
    }

    fn list_accepted(&self) -> Vec<AcceptedCommit> {
        self.list_entries().into_iter().flat_map(|entry| entry.commits).collect()
    }

    #[track_caller]
    fn assert_exact_ancestors(&self, seed: u64) {
        // Each commit and entry with its ancestors.
        let mut closures = HashMap::from([(CommitId::default(), HashSet::new())]);
        for commit in self.copy_commits() {
            let parents = commit.parents.iter().flat_map(|parent| &closures[&parent.get_id()]);
            let closure: HashSet<_> = parents.copied().chain([commit.id()]).collect();
            if let CommitKind::Graft { missing } = commit.kind {
                closures.entry(missing).or_insert(closure.clone());
            }
            closures.insert(commit.id(), closure);
        }
        let accepted = self.list_accepted();
        let ids: HashSet<_> = accepted.iter().map(|accepted| accepted.commit.id()).collect();
        assert_eq!(ids.len(), accepted.len(), "seed {seed}: a commit is in the log twice");
        for (position, commit) in (0..).zip(&accepted) {
            let closure = &closures[&commit.commit.id()];
            for (other_position, other) in (0..).zip(&accepted) {
                assert_eq!(
                    commit.descends_from(other, other_position),
                    position != other_position && closure.contains(&other.commit.id()),
                    "seed {seed}: whether position {position} descends from {other_position}"
                );
            }
        }
    }
}

fn create_commit(kind: CommitKind, parents: Vec<Parent>, nonce: u64) -> Commit {
    Commit::new(CommitContent { kind, parents, nonce, ..CommitContent::default() })
}

/// Returns a commit with an old entry and any commits of `log` as parents. Some claim to be headers.
fn create_random_commit(random: &mut StdRng, log: &Log, pending: &[Commit]) -> Commit {
    let index = log.branch.get_tip().index.saturating_sub(random.random_range(0..4));
    let entry = log.branch.find_entry_reference(log.history.get_nodes(), index).unwrap().unwrap();
    let mut candidates: Vec<_> = log.list_accepted().into_iter().map(|it| it.commit).collect();
    candidates.extend_from_slice(pending);
    let recent = &candidates[candidates.len().saturating_sub(random.random_range(1..20))..];
    let mut parents = vec![Parent::Entry(entry)];
    for _ in 0..random.random_range(0..3) {
        // A forged header is sometimes named as an ordinary commit.
        parents.extend(recent.choose(random).map(|parent| match parent.nonce % 2 {
            0 => parent.to_parent(),
            _ => *[parent.to_parent(), Parent::Commit(parent.id())].choose(random).unwrap(),
        }));
    }
    let mut kind = CommitKind::Regular;
    if random.random_bool(0.1) {
        kind = CommitKind::Entry { index: index + 1, body_hash: [0; 32] };
        parents.reverse();
    }
    create_commit(kind, parents, random.random())
}

#[test]
fn ancestors_are_exact_after_random_merges_between_logs() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut logs = vec![Log::new(); LOG_COUNT];
        for _ in 0..40 {
            let [target, source] = [(); 2].map(|()| random.random_range(0..LOG_COUNT));
            let mut commits = Vec::new();
            if random.random_bool(0.4) {
                commits = logs[source].copy_commits();
            }
            for _ in 0..random.random_range(0..4) {
                commits.push(create_random_commit(&mut random, &logs[target], &commits));
            }
            if random.random_bool(0.3) {
                let length = commits.len().saturating_sub(random.random_range(1..10));
                logs[target].merge_commits(&commits[..length]);
            }
            logs[target].merge_commits(&commits);
        }
        logs.iter().for_each(|log| log.assert_exact_ancestors(seed));
    }
}

#[test]
fn commit_that_arrived_through_a_graft_is_not_added_again_with_its_parents() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut extend_log = |log: &mut Log| {
            for _ in 0..random.random_range(1..8) {
                log.merge_commits(&[create_random_commit(&mut random, log, &[])]);
            }
            log.clone()
        };
        let mut log = Log::new();
        let [mut restored, lost, complete] = [(); 3].map(|()| extend_log(&mut log));
        let (backup_length, lost_commits) = (restored.copy_commits().len(), lost.copy_commits());
        let base = vec![Parent::Entry(restored.branch.get_tip())];
        let create_graft = |lost: &Commit| {
            create_commit(CommitKind::Graft { missing: lost.id() }, base.clone(), 0)
        };
        let mut commits: Vec<_> = lost_commits[backup_length..].iter().map(create_graft).collect();
        if seed % 2 == 0 {
            restored.merge_commits(&commits);
        }
        commits.extend(complete.copy_commits().split_off(lost_commits.len()));
        restored.merge_commits(&commits);
        restored.merge_commits(&complete.copy_commits());
        for commit in complete.copy_commits() {
            restored.merge_commits(&[commit]);
        }
        restored.assert_exact_ancestors(seed);
    }
}
