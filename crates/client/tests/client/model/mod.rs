//! Drives real clones and a real node with every command that changes state, and checks what a user
//! relies on. `docs/merging.md` lists the properties. A failing history is shortened and printed.

mod action;
mod commands;
mod fixed_histories;
mod fleet;
mod ledger;
mod schema;
mod user;

use std::collections::BTreeMap;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use self::action::{Command, Plan, create_plans};
use self::fleet::{Fleet, Outcome};

type Counts = BTreeMap<String, usize>;

/// A history takes a few seconds, so one that exceeds this does not end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(300);

/// Runs `plan` in a thread of its own, which is abandoned after [`HISTORY_TIMEOUT`].
fn run_plan(plan: &Plan) -> Result<Outcome, String> {
    let (plan, (sender, receiver)) = (plan.clone(), channel());
    std::thread::spawn(move || drop(sender.send(Fleet::run_plan(&plan))));
    match receiver.recv_timeout(HISTORY_TIMEOUT) {
        Ok(result) => result,
        Err(RecvTimeoutError::Timeout) => Err(format!("timeout: no end after {HISTORY_TIMEOUT:?}")),
        Err(RecvTimeoutError::Disconnected) => Err("panic: see above".into()),
    }
}

/// Runs `plans`, whose results must be equal. Returns how often each event occurred.
fn run_plans(plans: &[Plan]) -> Result<Counts, String> {
    let mut outcomes: Vec<_> = plans.iter().map(run_plan).try_collect()?;
    if let [expected, actual] = &outcomes[..]
        && (&expected.contents, &expected.conflicted_rows)
            != (&actual.contents, &actual.conflicted_rows)
    {
        return Err(format!(
            "an unrelated migration has an effect: \n{expected}\nbecame\n{actual}"
        ));
    }
    Ok(outcomes.remove(0).counts)
}

/// Removes each action without which `plans` still fail in the same way.
fn shorten_failure(mut plans: Vec<Plan>, mut failure: String) -> String {
    let is_shared =
        |action: &action::Action| !matches!(action.command, Command::InsertMigration(_));
    for index in (0..plans[0].actions.len()).rev() {
        let mut shorter = plans.clone();
        for plan in &mut shorter {
            plan.actions.remove(plan.actions.iter().positions(is_shared).nth(index).unwrap());
        }
        if let Err(other) = run_plans(&shorter)
            && other.split(':').next() == failure.split(':').next()
        {
            (plans, failure) = (shorter, other);
        }
    }
    failure
}

#[test]
fn random_commands_never_lose_repeat_or_strand_a_write() {
    let seeds = std::env::var("ANABRANCH_MODEL_SEEDS").unwrap_or("0..48".into());
    let (start, end) = seeds.split_once("..").expect("ANABRANCH_MODEL_SEEDS must be FIRST..END");
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let is_single = seeds.end - seeds.start == 1;
    let (seeds, results) = (Mutex::new(seeds), Mutex::new((Counts::new(), Vec::new())));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(seed) = { seeds.lock().next() } {
                    let plans = create_plans(seed);
                    match run_plans(&plans) {
                        Ok(counts) => counts.into_iter().for_each(|(name, count)| {
                            *results.lock().0.entry(name).or_default() += count;
                        }),
                        Err(failure) if is_single => panic!("{}", shorten_failure(plans, failure)),
                        Err(failure) => {
                            println!("seed {seed}: {:.300}", failure.lines().next().unwrap());
                            results.lock().1.push(seed);
                        }
                    }
                }
            });
        }
    });
    let (counts, failed_seeds) = results.into_inner();
    println!("{counts:?}");
    assert_eq!(failed_seeds, [0; 0], "run one seed alone to see its history");
}
