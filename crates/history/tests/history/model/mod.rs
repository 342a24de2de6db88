//! Runs histories of commits, reverts, resolutions and migrations through the engine and through an
//! oracle of the merge rules, and checks the oracle by following each row with a hidden token.
//!
//! `ANABRANCH_ORACLE_SEEDS` selects the seeds, as in `7,100..200`. `ANABRANCH_ORACLE_ACTION_COUNT` sets the
//! length of a history, and `ANABRANCH_ORACLE_THREAD_COUNT` the parallelism. The first failing histories are
//! minimized and printed, as many as `ANABRANCH_ORACLE_PRINTED_COUNT` says.

mod agreement;
mod checker;
mod generator;
mod merges;
mod migration;
#[cfg(debug_assertions)]
mod mutations;
mod regressions;
mod restores;
mod rules;
mod scenarios;
mod schema;
mod statements;
mod translation;
mod world;

use std::fmt::Debug;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::str::FromStr;
use std::sync::Mutex;

use itertools::Itertools;

use self::generator::{Generator, Mix};
use self::world::{Statistics, World};

/// The histories that `journal/bugs/open/oracle-histories.md` describes, each with the kind of its failure.
const EXPECTED_FAILURES: &[(Mix, u64, &str)] = &[
    (Mix::HOSTILE, 176, "the engine has a false Migration conflict in a reordered log"),
    (Mix::HOSTILE, 2200, "the engine has a false Migration conflict in a reordered log"),
    (Mix::HOSTILE, 2548, "Ours cannot win a pull although it has the newest version"),
    (Mix::HOSTILE, 15456, "the engine has a false Moved conflict in a branch merge"),
    (Mix::HOSTILE, 33892, "the engine has a false ReusedKey conflict in a push"),
    (Mix::RESOLUTIONS, 17702, "the engine has a false Cell conflict in a push"),
];

const ACTION_COUNT: u64 = 50;
const MAX_PRINTED_FAILURE_COUNT: usize = 100;

/// Returns the world after `steps` of the history `seed`, and the message of its failure.
fn run_steps(seed: u64, mix: &Mix, steps: &[u64]) -> (World, Option<String>) {
    run_generator(Generator::new(seed, mix.clone()), steps)
}

fn run_generator(mut generator: Generator, steps: &[u64]) -> (World, Option<String>) {
    let failure = catch_unwind(AssertUnwindSafe(|| generator.run_history(steps))).err();
    let message = failure.map(|payload| match payload.downcast::<String>() {
        Ok(message) => *message,
        Err(payload) => payload.downcast_ref::<&str>().unwrap_or(&"").to_string(),
    });
    (generator.world, message)
}

/// Defines a test for each minimized history, given by its mix, its seed and its remaining steps.
macro_rules! pin_histories {
    ($($(#[$attribute:meta])* $name:ident: $mix:ident $seed:literal $steps:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let (world, message) = super::run_steps($seed, &super::Mix::$mix, &$steps);
            println!("{}", world.trace.join("\n"));
            assert_eq!(message, None);
        }
    )*};
}
use pin_histories;

/// Returns the start of a failure's message, which does not depend on the rows.
fn get_failure_kind(message: &str) -> String {
    message
        .chars()
        .take_while(|it| !":[\n".contains(*it))
        .filter(|it| !it.is_ascii_digit())
        .collect()
}

/// Returns the commands and the failure of a history, without the steps that the failure does not need.
fn describe_failure(seed: u64, mix: &Mix, mut steps: Vec<u64>, kind: &str) -> String {
    let has_failure = |steps: &[u64]| {
        run_steps(seed, mix, steps).1.is_some_and(|it| get_failure_kind(&it) == kind)
    };
    // Some steps can be removed only together, such as a commit and its revert.
    for length in [8, 4, 1, 2, 1, 1] {
        for end in (length..=steps.len()).rev() {
            let Some(remaining) = steps.get(end..) else { continue };
            let shorter = [&steps[..end - length], remaining].concat();
            if has_failure(&shorter) {
                steps = shorter;
            }
        }
    }
    let (world, message) = run_steps(seed, mix, &steps);
    let trace = world.trace.join("\n");
    format!("=== seed {seed}, steps {steps:?}: {kind}\n{trace}\n{}", message.unwrap_or_default())
}

fn read_variable<T: FromStr<Err: Debug>>(name: &str) -> Option<T> {
    std::env::var(name).ok().map(|text| text.parse().expect(name))
}

/// Parses seeds and ranges of seeds that commas separate.
fn parse_seeds(text: String) -> Vec<u64> {
    let parse_range = |text: &str| match text.split_once("..") {
        Some((first, end)) => first.parse().unwrap()..=end.parse::<u64>().unwrap() - 1,
        None => text.parse().unwrap()..=text.parse().unwrap(),
    };
    text.split(',').flat_map(parse_range).collect()
}

/// Runs the histories `seeds` of `mix`, and prints how often each event has occurred. Unless a variable
/// selects other histories, the oracle must excuse exactly `expected_excuses`.
fn run_histories(mix: Mix, seeds: Range<u64>, expected_excuses: &[(&str, usize)]) {
    let is_passing = |seed: &u64| !EXPECTED_FAILURES.iter().any(|it| it.0 == mix && it.1 == *seed);
    let seeds = read_variable("ANABRANCH_ORACLE_SEEDS")
        .map_or_else(|| seeds.filter(is_passing).collect(), parse_seeds);
    let action_count = read_variable("ANABRANCH_ORACLE_ACTION_COUNT").unwrap_or(ACTION_COUNT);
    let max_printed_count =
        read_variable("ANABRANCH_ORACLE_PRINTED_COUNT").unwrap_or(MAX_PRINTED_FAILURE_COUNT);
    let (steps, results) =
        ((0..action_count).collect_vec(), Mutex::new((Statistics::new(), Vec::new())));
    let (seed_count, seeds) = (seeds.len(), Mutex::new(seeds.into_iter()));
    let run_seeds = || {
        while let Some(seed) = { seeds.lock().unwrap().next() } {
            let (world, message) = run_steps(seed, &mix, &steps);
            let kind = message.as_deref().map(get_failure_kind);
            let failure_count = {
                let (statistics, failures) = &mut *results.lock().unwrap();
                for (event, count) in world.statistics {
                    *statistics.entry(event).or_default() += count;
                }
                failures.extend(kind.clone().map(|kind| (kind, seed)));
                failures.len()
            };
            if let Some(kind) = kind.filter(|_| failure_count <= max_printed_count) {
                println!("\n{}", describe_failure(seed, &mix, steps.clone(), &kind));
            }
        }
    };
    let thread_count = read_variable("ANABRANCH_ORACLE_THREAD_COUNT")
        .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_seeds)));

    let (statistics, failures) = results.into_inner().unwrap();
    println!("\n=== statistics\n{statistics:#?}");
    let failure_count = failures.len();
    for (kind, seeds) in failures.into_iter().sorted().into_group_map().into_iter().sorted() {
        println!("{kind}: seeds {}", seeds.iter().join(","));
    }
    assert_eq!(failure_count, 0, "{failure_count} of {seed_count} histories fail");
    if ["ANABRANCH_ORACLE_SEEDS", "ANABRANCH_ORACLE_ACTION_COUNT"]
        .iter()
        .all(|it| std::env::var(it).is_err())
    {
        let excuses = statistics
            .iter()
            .filter_map(|(event, &count)| Some((event.strip_prefix("excused ")?, count)));
        assert_eq!(excuses.collect_vec(), expected_excuses, "the counts of excuses have changed");
    }
}

#[test]
fn hostile_histories_match_the_oracle() {
    run_histories(
        Mix::HOSTILE,
        0..1000,
        &[
            ("conflicts for a ranked copy or group behind a late commit", 2),
            ("conflicts for a reference that a migration computes", 3),
            ("conflicts for a row that a migration drops", 49),
        ],
    );
}

#[test]
fn tracker_histories_match_the_oracle() {
    run_histories(Mix::TRACKER, 0..200, &[]);
}

#[test]
fn repeated_resolutions_match_the_oracle() {
    run_histories(
        Mix::RESOLUTIONS,
        0..600,
        &[
            ("conflicts for a ranked copy or group behind a late commit", 2),
            ("conflicts for a row that a migration drops", 16),
        ],
    );
}

#[test]
fn short_windows_match_the_oracle() {
    run_histories(Mix::SHORT_WINDOWS, 0..400, &[]);
}

#[test]
fn late_moves_match_the_oracle() {
    run_histories(
        Mix::LATE_MOVES,
        0..300,
        &[
            ("conflicts for a row of a bulk write", 2),
            ("conflicts for a row that a migration drops", 40),
        ],
    );
}

#[test]
fn rankings_match_the_oracle() {
    run_histories(
        Mix::RANKINGS,
        0..600,
        &[
            ("conflicts for a ranked copy or group behind a late commit", 176),
            ("conflicts for a row that a migration drops", 68),
            ("conflicts for a source whose key an older version has reused", 4),
            ("conflicts for equal inserts whose parent is a copy without lineage", 2),
            ("stops of the incoming side at a ranked copy", 8),
        ],
    );
}

#[test]
fn identical_inserts_match_the_oracle() {
    run_histories(Mix::DUPLICATES, 0..100, &[]);
}

#[test]
fn histories_that_meet_open_bugs_still_fail() {
    for (mix, seed, expected) in EXPECTED_FAILURES {
        let (_, message) = run_steps(*seed, mix, &(0..ACTION_COUNT).collect_vec());
        assert_eq!(
            message.as_deref().map(get_failure_kind).as_deref(),
            Some(*expected),
            "seed {seed}"
        );
    }
}
