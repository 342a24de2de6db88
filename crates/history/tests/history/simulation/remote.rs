//! A remote branch: a leader that merges pushes, and a follower that replays its entries.

use anabranch_base::Record;
use anabranch_history::{
    Branch, Commit, ConflictKind, Entry, History, MergeOutcome, MergeRequest, Push, PushResult,
    Upgrade, WriteIndex,
};
use anabranch_table::SchemaVersion;
use anabranch_tree::{VisitTrees, persist_trees};
use rand::RngExt;
use rand::rngs::StdRng;

use super::checker::Checker;
use super::claim::Claim;
use super::consequence::{ExpectedConsequences, check_references};
use crate::oracle::CommitSet;

/// No clone uses this time, so an entry of a remote never equals an unpublished entry of a clone.
const ENTRY_TIME: i64 = -1;

/// The remote after one entry.
#[derive(Clone, Default)]
pub struct RemoteState {
    pub branch: Branch,
    pub commits: CommitSet,
    index: WriteIndex,
}

pub struct Remote {
    /// Element `n` is the state after `n` entries.
    pub states: Vec<RemoteState>,
    pub entries: Vec<Entry>,
    staged: Option<Upgrade>,
    follower: Branch,
}

/// Returns `value` as it is after a restart.
fn reload<T: Record + VisitTrees>(checker: &Checker, value: &T) -> T {
    value.visit_trees(&mut |tree| {
        persist_trees(checker.remote_history.get_nodes(), [tree]).unwrap()
    });
    T::from_record(&value.to_record()).unwrap()
}

/// Applies `entries` to `branch`, as a node that did not merge them does.
pub fn replay_entries(
    checker: &Checker,
    history: &History,
    branch: &Branch,
    entries: &[Entry],
) -> Branch {
    let mut branch = branch.clone();
    for group in
        entries.chunk_by(|left, right| left.upgrades.is_empty() && right.upgrades.is_empty())
    {
        branch = match group[0].upgrades.first() {
            Some(file) => {
                let run = &checker.upgrades[file.version.0 as usize - 1].run;
                history.apply_upgrade(&branch, &group[0], run).unwrap()
            }
            None => history.apply_entries(&branch, group).unwrap(),
        };
    }
    branch
}

fn find_claim<'a>(checker: &'a Checker, push: &Push) -> Option<&'a Claim> {
    let commit = push.commits.last().filter(|_| push.claim_guard.is_some())?;
    checker.claims.get(&(commit.nonce as usize))
}

impl Remote {
    pub fn new(checker: &Checker) -> Self {
        let states = vec![RemoteState::default()];
        let mut remote =
            Self { states, entries: Vec::new(), staged: None, follower: Branch::default() };
        remote.advance_upgrade(checker);
        remote.advance_upgrade(checker);
        remote
    }

    pub fn get_state(&self) -> &RemoteState {
        self.states.last().unwrap()
    }

    pub fn get_version(&self) -> SchemaVersion {
        self.get_state().branch.get_version()
    }

    /// Returns the commits and the header of each entry from `first_index + 1` to `last_index`.
    pub fn list_commits(&self, first_index: usize, last_index: usize) -> Vec<Commit> {
        let list_commits = |entry: &Entry| -> Vec<_> {
            entry
                .commits
                .iter()
                .map(|accepted| accepted.commit.clone())
                .chain([entry.to_commit()])
                .collect()
        };
        self.entries[first_index..last_index].iter().flat_map(list_commits).collect()
    }

    fn append_entry(&mut self, checker: &Checker, entry: &Entry, branch: Branch) {
        let RemoteState { mut commits, mut index, .. } = self.get_state().clone();
        commits.extend(checker.list_numbers(entry.commits.iter().map(|accepted| &accepted.commit)));
        index.add_entry(entry);
        checker.check_branch(&branch, &commits);
        self.states.push(RemoteState { branch, commits, index });
        self.entries.push(Entry::from_record(&entry.to_record()).unwrap());
    }

    /// Stages the next migration, or switches to the staged one.
    pub fn advance_upgrade(&mut self, checker: &Checker) {
        let Some(next) = checker.upgrades.get(self.get_version().0 as usize) else { return };
        let (was_staged, state) = (self.staged.is_some(), self.get_state().clone());
        let upgrades = [self.staged.take().unwrap_or(next.clone())];
        let request =
            MergeRequest { upgrades: &upgrades, time: ENTRY_TIME, ..MergeRequest::default() };
        let outcome = checker.remote_history.merge(&state.branch, &state.index, request).unwrap();
        checker.check_outcome(&outcome, &state.commits, next.file.version);
        match outcome {
            MergeOutcome::Merged(merged) if was_staged => {
                self.append_entry(checker, &merged.entry, merged.branch)
            }
            MergeOutcome::Merged(_) => self.staged = Some(next.clone()),
            _ => assert!(!was_staged, "a push made the staged migration fail"),
        }
    }

    /// Retires some or all of the old versions.
    pub fn retire_versions(&mut self, checker: &Checker, random: &mut StdRng) {
        let version = SchemaVersion(random.random_range(1..self.get_version().0));
        let (branch, entry) = checker
            .remote_history
            .retire_version(&self.get_state().branch, version, ENTRY_TIME)
            .unwrap();
        self.append_entry(checker, &entry, branch);
    }

    /// Merges one batch and returns whether each push was accepted.
    pub fn merge_pushes(
        &mut self,
        checker: &mut Checker,
        random: &mut StdRng,
        pushes: &mut [Push],
        published: usize,
    ) -> Vec<bool> {
        let (history, first_index) = (checker.remote_history.clone(), self.entries.len());
        for push in pushes.iter_mut().filter(|_| random.random_bool(0.3)).collect::<Vec<_>>() {
            let earlier = &self.states[random.random_range(published..=first_index)];
            push.prepared = history
                .prepare_pushes(
                    (&earlier.branch, &earlier.index),
                    std::slice::from_ref(push),
                    self.staged.as_ref(),
                    ENTRY_TIME,
                )
                .into_ready();
            checker.count_event(if push.prepared.is_some() {
                "prepared push"
            } else {
                "unprepared push"
            });
        }
        let state = self.get_state();
        let outcome = history.merge_pushes(
            &state.branch,
            &state.index,
            pushes,
            self.staged.as_ref(),
            ENTRY_TIME,
        );
        for (index, entry) in outcome.entries.iter().enumerate() {
            let branch = match index + 1 == outcome.entries.len() {
                true => outcome.branch.clone(),
                false => replay_entries(
                    checker,
                    &checker.remote_history,
                    &self.get_state().branch,
                    std::slice::from_ref(entry),
                ),
            };
            let commits: Vec<_> = entry.commits.iter().map(|it| it.commit.clone()).collect();
            ExpectedConsequences::new(
                checker,
                &self.get_state().commits,
                &commits,
                self.get_version(),
            )
            .check_causes(checker, &[]);
            let existing = &self.get_state().commits;
            let merged = existing | &checker.list_numbers(&commits);
            check_references(checker, existing, &merged, self.get_version());
            self.append_entry(checker, entry, branch);
        }
        self.staged = outcome.staged;
        let check_result = |(push, result)| self.check_result(checker, push, result, first_index);
        pushes.iter().zip(&outcome.results).map(check_result).collect()
    }

    /// Asserts that `result` holds at one of the states from `first_index` on.
    fn check_result(
        &self,
        checker: &mut Checker,
        push: &Push,
        result: &PushResult,
        first_index: usize,
    ) -> bool {
        let (pushed, version) = (checker.list_numbers(&push.commits), self.get_version().0);
        let claim = find_claim(checker, push);
        let list_earlier = |state: &RemoteState, claim: &Claim| {
            &(&state.commits | &pushed) - &[claim.number].into()
        };
        let conflicts = match result {
            PushResult::Accepted { entry_index } => {
                let state = &self.states[*entry_index as usize];
                let unlogged = claim.filter(|claim| !claim.guard.has_matched_rows);
                assert_eq!(&pushed - &state.commits, unlogged.iter().map(|it| it.number).collect());

                if let Some(claim) = claim {
                    let mut earlier = list_earlier(state, claim);
                    earlier.retain(|&it| {
                        !checker.oracle.commits[it].ancestors.contains(&claim.number)
                    });
                    claim.check_acceptance(checker, &earlier);
                }
                return true;
            }
            PushResult::Conflicted(conflicts) if !conflicts[0].consequences.is_empty() => {
                let expected: Vec<_> = (self.states[first_index..].iter())
                    .map(|it| {
                        ExpectedConsequences::new(
                            checker,
                            &it.commits,
                            &push.commits,
                            self.get_version(),
                        )
                    })
                    .collect();
                let is_expected = expected.iter().any(|it| it.is_refusal(checker, conflicts));
                assert!(
                    is_expected,
                    "push {pushed:?} has {conflicts:?}, expected one of {expected:?}"
                );
                return false;
            }
            PushResult::Conflicted(conflicts) => conflicts,
            PushResult::Failed(error) => panic!("a valid push failed: {error}"),
        };
        let is_stale = conflicts.iter().all(|conflict| conflict.kind == ConflictKind::StaleRead);
        let is_expected = |state: &RemoteState| {
            let (commits, last_version) =
                (&state.commits | &pushed, version + u32::from(self.staged.is_some()));
            let merged = checker.oracle.compute_state_in_chain(&commits, last_version, version);
            if let Some(claim) = claim.filter(|_| merged.version >= version) {
                let earlier = list_earlier(state, claim);
                let taken_rows = claim.find_taken_rows(checker, &earlier);
                // The engine may call a claim stale whenever it has missed a commit.
                if (!taken_rows.is_empty()
                    && checker.convert_conflicts(conflicts) == (version, taken_rows))
                    || (is_stale && earlier != checker.oracle.commits[claim.number].ancestors)
                {
                    return true;
                }
            }
            checker.are_conflicts_expected(conflicts, &commits, &merged)
        };
        assert!(
            self.states[first_index..].iter().any(is_expected),
            "a push has unexpected conflicts: {pushed:?} {conflicts:?}"
        );
        false
    }

    /// Does one of the things that must not change any later result.
    pub fn run_maintenance(&mut self, checker: &Checker, random: &mut StdRng) {
        let (history, last_index) = (&checker.remote_history, self.entries.len());
        let earlier_index = random.random_range(1..=last_index);
        let (earlier, current) = (self.states[earlier_index].clone(), self.get_state().clone());
        match random.random_range(0..4) {
            0 => {
                let flushed = earlier.index.flush_with_partition_size(history.get_nodes(), 8);
                let flushed = reload(checker, &flushed.unwrap());
                self.states[last_index].index.adopt_flushed(&flushed);
            }
            1 => {
                self.update_follower(checker);
                self.states[last_index].branch = reload(checker, &self.follower);
                checker.count_event("failover");
            }
            2 if earlier.branch.get_first_live_version()
                == current.branch.get_first_live_version() =>
            {
                let branch = history.rewind(&current.branch, earlier_index as u64).unwrap();
                assert_eq!(branch.get_tip(), earlier.branch.get_tip());
                checker.check_branch(&branch, &earlier.commits);
                let index = current.index.rewind(
                    history.get_nodes(),
                    &current.branch,
                    earlier_index as u64,
                );
                let mut index = index.unwrap();
                self.entries[earlier_index..].iter().for_each(|entry| index.add_entry(entry));
                let branch = replay_entries(
                    checker,
                    &checker.remote_history,
                    &branch,
                    &self.entries[earlier_index..],
                );
                checker.check_branch(&branch, &current.commits);
                self.states[last_index] = RemoteState { branch, index, ..current };
                checker.count_event("rewind");
            }
            _ => checker.check_runs(&current.branch, &current.commits),
        }
    }

    pub fn update_follower(&mut self, checker: &Checker) {
        let entries = &self.entries[self.follower.get_tip().index as usize..];
        self.follower = replay_entries(checker, &checker.remote_history, &self.follower, entries);
        checker.check_branch(&self.follower, &self.get_state().commits);
    }
}
