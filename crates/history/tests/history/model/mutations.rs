//! Each correction of the oracle has a mutation of the engine, which the corrected oracle must detect.

use anabranch_history::Mutation;
use itertools::Itertools;

use super::generator::{Generator, Mix};
use super::{ACTION_COUNT, run_generator, run_steps};

/// Asserts that the history `seed` passes, and fails with `expected` in its message under `mutation`.
fn assert_detected(mutation: Mutation, mix: Mix, seed: u64, expected: &str) {
    let steps = (0..ACTION_COUNT).collect_vec();
    assert_eq!(run_steps(seed, &mix, &steps).1, None);
    let mut generator = Generator::new(seed, mix);
    generator.world.history = generator.world.history.clone().with_mutation(Some(mutation));
    let message = run_generator(generator, &steps).1.expect("the oracle misses the mutation");
    assert!(message.contains(expected), "{message}");
}

#[test]
fn oracle_detects_two_instances_of_a_moved_insert() {
    assert_detected(
        Mutation::AcceptTwoInstances,
        Mix::DUPLICATES,
        4,
        "misses a conflict of the rule 'undone'",
    );
}

#[test]
fn oracle_detects_a_copy_that_outlives_a_concurrent_revert() {
    assert_detected(
        Mutation::IgnoreRevertOfMovedInsert,
        Mix::DUPLICATES,
        31,
        "misses a conflict of the rule 'undone'",
    );
}

#[test]
fn oracle_detects_a_delete_that_returns_implicitly() {
    assert_detected(
        Mutation::RestoreDeleteImplicitly,
        Mix::RESOLUTIONS,
        5,
        "the rows of note differ",
    );
}

#[test]
fn oracle_detects_another_row_under_a_dropped_key() {
    assert_detected(
        Mutation::AcceptAnyRowUnderDroppedKey,
        Mix::LATE_MOVES,
        144,
        "misses a conflict of the rule 'migration'",
    );
}
