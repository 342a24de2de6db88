//! Pulls and branch merges. At every conflict, both choices are run and checked.

use anabranch_history::resolve::ResolveOptions;
use anabranch_history::{
    Commit, Conflict, ConflictKind, HistoryError, LogTimeline, MergeOutcome, MergeRequest, Side,
    Timeline,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::migration::Migration;
use super::world::{Policy, Remote, Replica, State, World};
use crate::entry_index::ComparingTimeline;

/// A merge of `incoming` into a branch of the remote, as a clone runs it.
struct Merge {
    /// The branch, with the commits of `incoming` that it lacks as its pending commits.
    target: Replica,
    incoming: State,
    incoming_side: Side,
    /// The remote's index, or the log of a full clone.
    timeline: Box<dyn Timeline>,
}

impl Merge {
    fn get_side(&self, side: Side) -> &State {
        if side == self.incoming_side { &self.incoming } else { &self.target.state }
    }

    fn get_version(&self) -> usize {
        self.incoming.get_version().max(self.target.state.get_version())
    }
}

/// Why a resolution has no result that the oracle can merge.
enum Stop {
    Refusal,
    /// A key may still belong to another row after the losing side's writes are discarded.
    UnprovedSource,
    /// The choice accepts that a migration drops a row, for which the oracle has no rule.
    AcceptedLoss,
}

impl World {
    fn create_request<'a>(&'a self, merge: &'a Merge) -> MergeRequest<'a> {
        let upgrades =
            &self.upgrades[merge.target.state.get_version() + 1..merge.get_version() + 1];
        MergeRequest {
            commits: &merge.target.pending,
            upgrades,
            is_copied_upgrade: !upgrades.is_empty(),
            checks_late_commits: true,
            ..MergeRequest::default()
        }
    }

    /// Resolves the conflicts of `merge` by `policy`. Without one, only identical rows are renumbered.
    fn resolve_conflicts(
        &mut self,
        merge: &Merge,
        policy: Option<Policy>,
    ) -> Result<Replica, Stop> {
        let (nonce, version) = (self.oracle.log.commits.len(), merge.get_version());
        let mut header = merge.target.describe_commit(nonce);
        let newest = if merge.incoming.get_version() == version {
            &merge.incoming
        } else {
            &merge.target.state
        };
        (header.schema_version, header.chain_hash) =
            (newest.head.get_version(), newest.head.get_chain_hash());
        let is_sync = merge.incoming_side == Side::Ours;
        let options = ResolveOptions {
            header: &header,
            incoming_side: merge.incoming_side,
            incoming_branch: Some(&merge.incoming.head),
            is_unattended: is_sync && policy == Some(Policy::Side(Side::Theirs)),
        };
        let mut random = StdRng::seed_from_u64(nonce as u64);
        let choose_side = |_: &_| match policy? {
            Policy::Side(side) => Some(side),
            Policy::Mixed => [Side::Ours, Side::Theirs].choose(&mut random).copied(),
        };
        self.trace.push(format!("  trying {policy:?}"));
        let (head, request) = (&merge.target.state.head, self.create_request(merge));
        let resolved = match self.history.resolve_conflicts(
            head,
            &*merge.timeline,
            request,
            &options,
            choose_side,
        ) {
            Err(error @ HistoryError::RefusedChoice { .. }) => {
                self.trace.push(format!("  refused: {error}"));
                return Err(Stop::Refusal);
            }
            result => result.unwrap(),
        };
        let merged = match resolved.outcome {
            MergeOutcome::Merged(merged) => merged,
            MergeOutcome::Conflicted(result) => {
                self.trace.push(format!("  stopped: {}", result.conflicts[0].message));
                let commits = merge.target.state.commits.union(merge.incoming.commits);
                let is_unproved = |conflict: &_| {
                    matches!(conflict, Conflict { kind: ConflictKind::UntracedMove, .. })
                        && self.concerns_ranked_copy(commits, conflict)
                };
                return Err(
                    match self.allows_unproved_sources && result.conflicts.iter().all(is_unproved) {
                        true => Stop::UnprovedSource,
                        false => Stop::Refusal,
                    },
                );
            }
            MergeOutcome::Unchanged => panic!("a merge with conflicts changes nothing"),
        };
        let commit = resolved.commit.expect("a conflict needs a resolving commit");
        if !commit.accepted_consequences.is_empty() {
            self.trace.push("  accepts a loss in a migration".into());
            return Err(Stop::AcceptedLoss);
        }

        let sides = [Side::Ours, Side::Theirs].map(|side| merge.get_side(side));
        let index = self.add_resolution(&commit, &resolved.report, sides.map(|side| side.commits));
        let commits = sides[0].commits.union(sides[1].commits).with_commit(index);
        let mut replica =
            Replica { state: State { commits, head: merged.branch }, ..merge.target.clone() };
        replica.pending.push(commit);
        self.check_state(&replica.state);
        let [result, ours, theirs] = [&replica.state, sides[0], sides[1]].map(|state| {
            self.checker.check_state(&self.oracle, state.commits, state.get_version())
        });
        let winners: &[usize] = match policy {
            Some(Policy::Side(Side::Ours)) => &[0],
            Some(Policy::Side(Side::Theirs)) => &[1],
            Some(Policy::Mixed) => &[],
            None => &[0, 1],
        };
        result.check_resolution([&ours, &theirs], winners);
        Ok(replica)
    }

    /// Runs `merge`. If `policy` stops at a conflict, the other side wins.
    fn run_merge(&mut self, merge: &Merge, policy: Policy) -> Replica {
        let (target, version) = (&merge.target, merge.get_version());
        let commits = target.state.commits.union(merge.incoming.commits);
        let command = if merge.incoming_side == Side::Ours { "pull" } else { "branch merge" };
        match self
            .history
            .merge(&target.state.head, &*merge.timeline, self.create_request(merge))
            .unwrap()
        {
            MergeOutcome::Unchanged => return target.clone(),
            MergeOutcome::Merged(merged) => {
                let state = State { commits, head: merged.branch };
                self.check_state(&state);
                return Replica { state, ..target.clone() };
            }
            MergeOutcome::Conflicted(result) => {
                self.trace.push(format!("  conflict: {}", result.conflicts[0].message));
                self.check_conflicts(commits, version, &result.conflicts, command);
            }
        }
        if let Ok(replica) = self.resolve_conflicts(merge, None) {
            self.count_event("automatic renumberings");
            return replica;
        }
        self.trace.truncate(self.trace.len() - 2);
        self.count_event("merges that need a choice");
        let mut results = Vec::new();
        for (winner, loser) in [(Side::Ours, Side::Theirs), (Side::Theirs, Side::Ours)] {
            let result = self.resolve_conflicts(merge, Some(Policy::Side(winner)));
            if matches!(result, Err(Stop::Refusal)) {
                let is_older =
                    merge.get_side(winner).get_version() < merge.get_side(loser).get_version();
                assert!(
                    is_older,
                    "{winner:?} cannot win a {command} although it has the newest version"
                );
                self.count_event(&format!("stops of {winner:?} in a {command}"));
            }
            if matches!(result, Err(Stop::UnprovedSource)) {
                assert!(winner == merge.incoming_side, "the target cannot win a {command}");
                self.count_event("excused stops of the incoming side at a ranked copy");
            }
            results.extend(result.map(|replica| (Policy::Side(winner), replica)));
        }
        if policy == Policy::Mixed {
            results.extend(self.resolve_conflicts(merge, Some(policy)).map(|it| (policy, it)));
        }
        let (policy, replica) =
            results.swap_remove(results.iter().position(|it| it.0 == policy).unwrap_or(0));
        self.trace.push(format!("  takes {policy:?}"));
        replica
    }

    fn create_merge(
        &self,
        branch_index: usize,
        incoming: &State,
        commits: &[Commit],
        incoming_side: Side,
    ) -> Merge {
        let mut target = self.read_branch(branch_index);
        let timeline: Box<dyn Timeline> = match self.oracle.log.commits.len() % 12 {
            0 | 3 | 6 | 9 => Box::new(self.branches[branch_index].index.clone()),
            7 => Box::new(ComparingTimeline::new(&self.history, &target.state.head)),
            _ => Box::new(LogTimeline::default()),
        };
        target.pending =
            self.history.list_missing_commits(&target.state.head, &*timeline, commits).unwrap();
        Merge { target, incoming: incoming.clone(), incoming_side, timeline }
    }

    /// Takes the commits and the migrations of the clone's branch.
    pub fn pull_clone(&mut self, clone: usize, policy: Policy) {
        self.trace.push(format!("clone {clone} pulls"));
        let Replica { branch_index, state, pending, .. } = &self.clones[clone];
        let merge = self.create_merge(*branch_index, state, pending, Side::Ours);
        self.clones[clone] = self.run_merge(&merge, policy);
    }

    /// Merges `source`, a present or former head of another branch, into the branch `target`, whose side is ours.
    pub fn merge_branch(&mut self, target: usize, source: &Remote, policy: Policy) {
        self.trace.push(format!(
            "branch {target} merges v{} {:?}",
            source.state.get_version() + 1,
            source.state.commits
        ));
        let merge = self.create_merge(target, &source.state, &source.list_commits(), Side::Theirs);
        // The engine checks what a migration drops from a branch only when `main` merges that branch.

        let is_merged =
            merge.target.state.commits.iter().all(|it| source.state.commits.contains(it));
        let mut copied = self.oracle.migrations[..merge.get_version()]
            .iter()
            .skip(merge.target.state.get_version());
        if !is_merged && copied.any(|it| *it == Migration::Cleanup) {
            return;
        }
        let replica = self.run_merge(&merge, policy);
        assert!(self.push_commits(&replica), "the remote refuses a completed merge");
        self.count_event("branch merges");
    }
}
