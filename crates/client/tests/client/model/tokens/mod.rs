//! Follows each row by an immutable token through key updates, foreign key actions, resolutions and
//! reverts. `docs/testing.md` lists the properties. A failing history is minimized and printed.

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
mod steps;

use std::sync::mpsc::channel;

use self::generator::Generator;
use self::runner::run_history;
use self::steps::{Step, format_steps, parse_steps};
use super::Counts;
use super::seeds::{describe_failure, get_failure_kind, list_seeds, run_seeds, run_with_timeout};

/// Has a minimized history for each fixed bug. Its first line is `# ` and the kind of the failure.
const FIXED_BUGS_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/client/model/tokens/fixed_bugs");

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
