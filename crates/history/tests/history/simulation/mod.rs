//! Runs seeded random histories through the engine and compares every result with the oracle.
//!
//! `ANABRANCH_HISTORY_SEEDS=FIRST..END` selects the seeds. With one seed, a failure prints the
//! whole history.

mod chain;
mod checker;
mod claim;
mod consequence;
mod conversion;
#[cfg(debug_assertions)]
mod mutations;
mod remote;
mod remote_timeline;
mod replica;

mod statement;

use std::collections::HashSet;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_history::{
    BULK_ROW_COUNT, Branch, Commit, CommitKind, LogTimeline, MergeOutcome, MergeRequest, Push,
};
use anabranch_sql::Engine;
use anabranch_tree::DeltaScope;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use self::checker::{Checker, Statistics};
use self::remote::Remote;
use self::replica::Replica;
pub use self::replica::find_tips;
use crate::fixture::{create_file, create_history, create_upgrade, merge};
use crate::oracle::CommitSet;

const DEFAULT_SEEDS: &str = "0..2000";
/// How often each excuse of the oracle applies in the histories of [`DEFAULT_SEEDS`].
const EXPECTED_EXCUSES: &[(&str, u64)] = &[
    ("conflicts for a changed key", 1167),
    ("conflicts for a redirected key", 176),
    ("conflicts for a removed row with a late update", 194),
    ("conflicts for a reused key", 690),
    ("conflicts for a row with an amended source", 12),
    ("conflicts for an amended row", 18409),
    ("omissions beside a conflict on such a key", 183),
];
const MAX_THREAD_COUNT: usize = 12;
const ACTION_COUNT: usize = 54;
const REPLICA_COUNT: usize = 4;

/// Prints a line of the history if the test runs one seed.
macro_rules! trace {
    ($($argument:tt)*) => {
        if $crate::simulation::get_seeds().count() == 1 {
            println!($($argument)*);
        }
    };
}
use trace;

fn get_seeds() -> std::ops::Range<usize> {
    let seeds = std::env::var("ANABRANCH_HISTORY_SEEDS").unwrap_or(DEFAULT_SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("the seeds have the form FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

struct Simulation {
    random: StdRng,
    checker: Checker,
    engine: Engine,
    remotes: Vec<Remote>,
    replicas: Vec<Replica>,
    /// What the remotes record as the sender of each push.
    token_id: Option<u64>,
}

impl Simulation {
    fn new(seed: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed as u64);
        let bulk_row_count =
            *[0, 1, 2, BULK_ROW_COUNT, BULK_ROW_COUNT, BULK_ROW_COUNT].choose(&mut random).unwrap();
        let history = create_history().with_bulk_row_count(bulk_row_count);
        let (oracle, texts) = chain::generate_chain(&mut random);
        trace!("bulk_row_count = {bulk_row_count}\n{}", texts.join("-- next version\n"));
        let (mut upgrades, mut empty_branch) = (Vec::new(), Branch::default());
        for (version, text) in (1..).zip(&texts) {
            let upgrade = create_upgrade(&history, &empty_branch, create_file(version, text));
            empty_branch =
                merge(&history, &empty_branch, &[], std::slice::from_ref(&upgrade)).branch;
            upgrades.push(upgrade);
        }
        let nodes = history.get_nodes().with_deferred_edits(DeltaScope::Private);
        let (history, remote_history) = (history.with_nodes(&nodes), history);
        let engine = Engine::new(history.get_nodes().clone());
        let (claims, roots, statistics) = Default::default();
        let checker = Checker {
            history,
            remote_history,
            oracle,
            upgrades,
            empty_branch,
            lists_all_redirects: bulk_row_count == BULK_ROW_COUNT,
            claims,
            roots,
            statistics,
        };
        let remote_count = if random.random_bool(0.25) { 2 } else { 1 };
        let remotes = (0..remote_count).map(|_| Remote::new(&checker)).collect_vec();
        let replicas = (0..REPLICA_COUNT)
            .map(|index| Replica::new(index % remote_count, &remotes[index % remote_count]))
            .collect();
        Self { random, checker, engine, remotes, replicas, token_id: None }
    }

    fn commit_edits(&mut self, index: usize, kind: CommitKind) -> bool {
        let replica = &mut self.replicas[index];
        trace!("clone {index} commits at version {} ({kind:?})", replica.head.get_version());
        let remote = &self.remotes[replica.remote_index];
        replica.commit_edits(&mut self.checker, &mut self.random, &mut self.engine, remote, kind)
    }

    fn pull(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        trace!("clone {index} pulls at version {}", replica.head.get_version());
        replica.pull(&mut self.checker, &mut self.random, &self.remotes[replica.remote_index]);
    }

    fn migrate(&mut self, index: usize) {
        trace!("clone {index} migrates");
        self.replicas[index].migrate(&self.checker);
    }

    /// Pushes the work of those of `indexes` that have the remote's version, as one batch.
    fn push(&mut self, remote_index: usize, mut indexes: Vec<usize>, claim_probability: f64) {
        let version = self.remotes[remote_index].get_version();
        indexes.retain(|&index| {
            let replica = &self.replicas[index];
            replica.remote_index == remote_index && replica.head.get_version() == version
        });
        let before_claims = self.replicas.clone();
        let create_push = |&index: &usize| {
            let is_claim = self.random.random_bool(claim_probability)
                && self.commit_edits(index, CommitKind::Claim);
            let commits = self.replicas[index].pending.clone();
            let claim = commits.last().filter(|_| is_claim);
            let claim_guard =
                claim.map(|it| self.checker.claims[&(it.nonce as usize)].guard.clone());
            Push { commits, claim_guard, token_id: self.token_id, ..Push::default() }
        };
        let mut pushes = indexes.iter().map(create_push).collect_vec();
        let published =
            indexes.iter().map(|&index| self.replicas[index].published).max().unwrap_or(0);
        trace!("clones {indexes:?} push to remote {remote_index}");
        let results = self.remotes[remote_index].merge_pushes(
            &mut self.checker,
            &mut self.random,
            &mut pushes,
            published,
        );
        trace!("  accepted: {results:?}");
        for (index, push, is_accepted) in itertools::izip!(indexes, pushes, results) {
            if !is_accepted || push.claim_guard.is_some_and(|guard| !guard.has_matched_rows) {
                self.replicas[index] = before_claims[index].clone();
            }
        }
    }

    fn run_action(&mut self) {
        let mut indexes = (0..REPLICA_COUNT).collect_vec();
        indexes.shuffle(&mut self.random);
        let (index, other) = (indexes[0], self.replicas[indexes[1]].clone());
        let (remote_index, version) =
            (self.replicas[index].remote_index, self.replicas[index].head.get_version());
        match self.random.random_range(0..108) {
            0..38 => _ = self.commit_edits(index, CommitKind::Regular),
            // The last clone stays behind for longer, so that its commits cross several versions.
            38..52 if index + 1 < REPLICA_COUNT || self.random.random_bool(0.3) => {
                self.migrate(index)
            }
            52..66 => self.pull(index),
            66..80 => {
                indexes.truncate(self.random.random_range(1..=REPLICA_COUNT));
                self.push(remote_index, indexes, 0.2);
            }
            80..88 => {
                trace!("remote {remote_index} stages or upgrades");
                self.remotes[remote_index].advance_upgrade(&self.checker);
            }
            88..94 => self.remotes[remote_index].run_maintenance(&self.checker, &mut self.random),
            100.. => {
                trace!("clone {index} reverts a commit");
                let remote = &self.remotes[remote_index];
                self.replicas[index].revert_commit(&mut self.checker, &mut self.random, remote);
            }
            94.. if other.head.get_version() <= version => {
                trace!("clone {index} merges clone {}", indexes[1]);
                self.replicas[index].merge_replica(
                    &mut self.checker,
                    &mut self.random,
                    &self.remotes,
                    &other,
                );
            }
            _ => {}
        }
    }

    /// Delivers the remaining work of the first remote's clones, as far as migrations succeed.
    fn deliver_commits(&mut self) {
        (0..2 * self.checker.upgrades.len())
            .for_each(|_| self.remotes[0].advance_upgrade(&self.checker));
        for index in (0..REPLICA_COUNT).step_by(self.remotes.len()) {
            let version = self.replicas[index].head.get_version().0;
            (version..self.remotes[0].get_version().0).for_each(|_| self.migrate(index));
            self.push(0, vec![index], 0.0);
            self.pull(index);
            self.push(0, vec![index], 0.0);
        }
    }

    /// Merges the first remote's commits into an empty branch, in another order and other batches.
    fn check_reordering(&mut self) {
        let (remote, checker) = (&self.remotes[0], &self.checker);
        let mut remaining = remote.list_commits(0, remote.entries.len());
        let (mut branch, mut merged, mut batch) =
            (checker.empty_branch.clone(), CommitSet::new(), Vec::new());
        trace!("reordering");
        while !remaining.is_empty() {
            let ids: HashSet<_> = remaining.iter().map(Commit::id).collect();
            let ready = remaining
                .iter()
                .positions(|commit| !commit.parents.iter().any(|p| ids.contains(&p.get_id())));
            batch.push(remaining.remove(ready.choose(&mut self.random).unwrap()));
            if remaining.is_empty() || self.random.random_bool(0.3) {
                let commits = &merged | &checker.list_numbers(&batch);
                trace!("  merging {:?}", checker.list_numbers(&batch));
                let request = MergeRequest { commits: &batch, ..MergeRequest::default() };
                let outcome =
                    checker.history.merge(&branch, &LogTimeline::default(), request).unwrap();
                checker.check_outcome(&outcome, &commits, branch.get_version());
                if let MergeOutcome::Merged(result) = outcome {
                    (branch, merged, batch) = (result.branch, commits, Vec::new());
                }
            }
        }
        checker.check_runs(&branch, &merged);
    }

    /// Retires the old versions, and continues with new clones.
    fn check_retirement(&mut self) {
        trace!("retiring");
        self.remotes[0].retire_versions(&self.checker, &mut self.random);
        self.checker.count_event("retirement");
        self.replicas = vec![Replica::new(0, &self.remotes[0]); 2];
        (0..2).for_each(|index| _ = self.commit_edits(index, CommitKind::Regular));
        self.push(0, vec![0, 1], 0.2);
        self.pull(1);
        self.push(0, vec![1], 0.0);
    }

    fn run(mut self) -> Statistics {
        self.commit_edits(0, CommitKind::Regular);
        self.push(0, vec![0], 0.0);
        (1..REPLICA_COUNT).for_each(|index| self.pull(index));
        (0..ACTION_COUNT).for_each(|_| self.run_action());
        self.deliver_commits();
        self.check_reordering();
        if self.remotes[0].get_version().0 > 1 && self.random.random_bool(0.3) {
            self.check_retirement();
        }
        self.remotes.iter_mut().for_each(|remote| remote.update_follower(&self.checker));
        self.checker.count_event("history");
        self.checker.statistics.into_inner()
    }
}

#[test]
fn row_keeps_its_writes_if_only_an_intermediate_key_changes() {
    Simulation::new(3694).run();
}

#[test]
fn acceptance_of_a_dropped_row_covers_its_older_version() {
    Simulation::new(6707).run();
}

#[test]
fn random_histories_match_the_oracle() {
    let thread_count =
        std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let has_failed = AtomicBool::new(false);
    let run_seeds = |offset: usize| -> Vec<_> {
        let seeds = get_seeds().skip(offset).step_by(thread_count);
        let run_seed = |seed| {
            let result = catch_unwind(|| Simulation::new(seed).run());
            has_failed.fetch_or(result.is_err(), Ordering::Relaxed);
            let print_failure = |payload: &Box<dyn std::any::Any + Send>| {
                let message = payload.downcast_ref::<String>().map_or("", String::as_str);
                println!("ANABRANCH_HISTORY_SEEDS={seed}..{} failed: {message}", seed + 1)
            };
            result.inspect_err(print_failure).ok()
        };
        seeds.filter_map(run_seed).flatten().collect()
    };
    let statistics = std::thread::scope(|scope| {
        let threads =
            (0..thread_count).map(|offset| scope.spawn(move || run_seeds(offset))).collect_vec();
        let counts = threads.into_iter().flat_map(|thread| thread.join().unwrap());
        counts.into_grouping_map().sum().into_iter().collect::<Statistics>()
    });
    println!("{statistics:#?}");
    assert!(!has_failed.into_inner(), "a history differs from the oracle");
    let excuses = statistics
        .iter()
        .filter_map(|(event, &count)| Some((event.strip_prefix("excused ")?, count)));
    let excuses = excuses.collect_vec();
    if std::env::var("ANABRANCH_HISTORY_SEEDS").is_err() {
        assert_eq!(excuses, EXPECTED_EXCUSES, "the counts of excuses have changed");
    }
    if get_seeds().len() >= 500 {
        assert_eq!(
            statistics.len() - excuses.len(),
            30,
            "the histories do not cover every kind of event"
        );
    }
}
