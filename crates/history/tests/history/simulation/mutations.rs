//! Each correction of the oracle has a mutation of the engine, which the corrected oracle must detect.

use std::panic::catch_unwind;

use anabranch_history::{CommitKind, Mutation};

use super::{REPLICA_COUNT, Simulation};

/// Returns the message with which `run` fails on the simulation `seed` under `mutation`.
fn find_failure(run: fn(Simulation), seed: usize, mutation: Option<Mutation>) -> Option<String> {
    let result = catch_unwind(|| {
        let mut simulation = Simulation::new(seed);
        for history in [&mut simulation.checker.history, &mut simulation.checker.remote_history] {
            *history = history.clone().with_mutation(mutation);
        }
        run(simulation);
    });
    Some(result.err()?.downcast_ref::<String>().cloned().unwrap_or_default())
}

/// Asserts that `run` passes for `seed`, and fails with `expected` in its message under `mutation`.
fn assert_detected(mutation: Mutation, run: fn(Simulation), seed: usize, expected: &str) {
    assert_eq!(find_failure(run, seed, None), None);
    let message = find_failure(run, seed, Some(mutation)).expect("the oracle misses the mutation");
    assert!(message.contains(expected), "{message}");
}

/// All clones make late commits and resolve their conflicts before any of them pushes. The random
/// histories hardly ever have two concurrent acceptances of one row.
fn run_concurrent_acceptances(mut simulation: Simulation) {
    simulation.commit_edits(0, CommitKind::Regular);
    simulation.push(0, vec![0], 0.0);
    let indexes = Vec::from_iter((0..REPLICA_COUNT).step_by(simulation.remotes.len()));
    for &index in &indexes {
        simulation.pull(index);
        simulation.commit_edits(index, CommitKind::Regular);
    }
    for _ in 0..2 * simulation.checker.upgrades.len() {
        simulation.remotes[0].advance_upgrade(&simulation.checker);
    }
    for &index in &indexes {
        (1..simulation.remotes[0].get_version().0).for_each(|_| simulation.migrate(index));
        simulation.pull(index);
    }
    indexes.into_iter().for_each(|index| simulation.push(0, vec![index], 0.0));
    simulation.deliver_commits();
}

#[test]
fn oracle_detects_a_move_at_an_intermediate_version() {
    assert_detected(Mutation::IgnoreIntermediateMove, |it| _ = it.run(), 106, "kind: Moved");
}

#[test]
fn oracle_detects_an_acceptance_that_covers_a_concurrent_write() {
    assert_detected(
        Mutation::AcceptConcurrentLoss,
        run_concurrent_acceptances,
        37,
        "the consequences are {}",
    );
}

#[test]
fn oracle_detects_an_acceptance_that_covers_another_row() {
    assert_detected(
        Mutation::AcceptAnyOlderRow,
        |it| _ = it.run(),
        1108,
        "the consequences are {}",
    );
}
