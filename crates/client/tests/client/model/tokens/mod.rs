//! Follows each row by an immutable token through key updates, foreign key actions, resolutions and
//! reverts. A failing history is minimized and printed.
//!
//! A history has up to 40 steps on three clones. Its schema has UNIQUE columns, `ON DELETE CASCADE`
//! and `SET NULL`, `ON UPDATE CASCADE`, a child of two parents with a composite key, and local
//! tables. The steps update, swap and shift keys, revert commits, merge branches and publish
//! migrations. Conflicts are resolved by `resolve` with and without a table, by `--sql` and by
//! `--on-conflict`. Three of four histories have `MERGE SUM` counters. Each row has an immutable
//! token, and the record has the token of the parent that each reference was meant for. After every
//! step, these properties must hold:
//!
//! 1. Every value is on the token that its author addressed, and no token is duplicated.
//! 2. Every reference leads to its parent's token.
//! 3. A write disappears only through a later write, a revert, or a resolution that lists it as
//!    discarded. Local rows never disappear.
//! 4. A foreign key action is in effect only while its cause is.
//! 5. A reverted or discarded write is invisible, until a resolution lists it as kept or its revert
//!    is reverted. At the end all commits are reverted, which restores the initial rows unless the
//!    history has a resolution.
//! 6. A resolution discards no write of the winning side. A revert lists as skipped exactly the
//!    writes that were not in effect.
//! 7. A resolution discards only the statements that compete with the other side for a row, a cell,
//!    a key or a UNIQUE value, and those that depend on them.
//! 8. Either side can win every conflict, and the resolution can be pushed. A choice is refused
//!    only after a different one in the same merge, and then changes nothing and names `merge
//!    --abort`.
//!
//! A policy must give the same rows as `resolve` does in a copy of the clone, and only `ours` may
//! stop.
//!
//! `ANABRANCH_TOKEN_HISTORY=FILE` replays the printed steps, and `ANABRANCH_SKIP_MINIMIZATION`
//! turns the minimization off. The histories in `fixed_bugs` must pass.

mod decisions;
mod edits;
mod generator;
mod lazy;
mod ledger;
mod merges;
mod properties;
mod runner;
mod schema;
mod scope;
mod statements;
mod steps;

use std::sync::mpsc::channel;

use self::generator::Generator;
use self::runner::run_history;
use self::steps::{Step, format_steps, parse_steps};
use super::Counts;
use super::seeds::{
    ExpectedFailure, assert_still_failing, describe_failure, get_failure_kind, list_seeds,
    run_seeds, run_with_timeout,
};

/// Has a minimized history for each fixed bug. Its first line is `# ` and the kind of the failure.
const FIXED_BUGS_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/client/model/tokens/fixed_bugs");

/// The seeds that `journal/bugs/open/model-failures.md` describes.
const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    (
        100584,
        "repeated_revert_omits_skipped_insert",
        "property 6, skipped write that is not listed",
    ),
    (101744, "model_cancels_increment_that_a_choice_kept", "property 5, discarded increment"),
];

fn run_steps(steps: &[Step]) -> Result<Counts, String> {
    let mut steps = Vec::from(steps).into_iter();
    run_with_timeout(move || run_history(|_| steps.next()))
}

/// Returns the steps that were run, and the result.
fn run_seed(seed: u64) -> (Vec<Step>, Result<Counts, String>) {
    let (mut generator, (sender, receiver)) = (Generator::new(seed), channel());
    let result = run_with_timeout(move || {
        run_history(|runner| {
            generator.draw_step(runner).inspect(|it| drop(sender.send(it.clone())))
        })
    });
    (receiver.try_iter().collect(), result)
}

/// Removes steps until none can go without changing the kind of `failure`, and describes the rest.
fn minimize_failure(mut steps: Vec<Step>, mut failure: String) -> String {
    let mut previous_length = 0;
    while std::mem::replace(&mut previous_length, steps.len()) != steps.len() {
        for index in (0..steps.len()).rev() {
            let shorter = [&steps[..index], &steps[index + 1..]].concat();
            if let Err(other) = run_steps(&shorter)
                && get_failure_kind(&other) == get_failure_kind(&failure)
            {
                (steps, failure) = (shorter, other);
            }
        }
    }
    format!("{failure}\nThe steps, for ANABRANCH_TOKEN_HISTORY:\n{}", format_steps(&steps))
}

#[test]
fn random_edits_stay_on_their_rows_and_references_on_their_parents() {
    if let Ok(path) = std::env::var("ANABRANCH_TOKEN_HISTORY") {
        let steps = parse_steps(&std::fs::read_to_string(path).unwrap());
        return run_steps(&steps).map(drop).unwrap_or_else(|failure| panic!("{failure}"));
    }
    run_seeds(list_seeds("ANABRANCH_TOKEN_SEEDS", 0..100, &[]), |seed| {
        let (steps, result) = run_seed(seed);
        result.map_err(|failure| describe_failure(failure, |it| minimize_failure(steps, it)))
    });
}

#[test]
fn edits_that_met_fixed_bugs_pass() {
    for entry in std::fs::read_dir(FIXED_BUGS_DIRECTORY).unwrap() {
        let path = entry.unwrap().path();
        let steps = parse_steps(&std::fs::read_to_string(&path).unwrap());
        run_steps(&steps).unwrap_or_else(|failure| panic!("{}: {failure}", path.display()));
    }
}

#[test]
fn seed_that_met_a_fixed_bug_passes() {
    run_seeds(vec![9608], |seed| run_seed(seed).1);
}

#[test]
fn edits_that_meet_open_bugs_still_fail() {
    assert_still_failing(EXPECTED_FAILURES, |seed| run_seed(seed).1);
}
