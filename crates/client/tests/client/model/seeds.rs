//! Runs a range of seeded histories on all cores.

use std::ops::Range;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use parking_lot::Mutex;

use super::Counts;

/// A history takes a few seconds, so one that exceeds this does not end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(300);

/// Runs `history` in a thread of its own, which is abandoned after [`HISTORY_TIMEOUT`].
pub fn run_with_timeout<T: Send + 'static>(
    history: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, String> {
    let (sender, receiver) = channel();
    std::thread::spawn(move || drop(sender.send(history())));
    match receiver.recv_timeout(HISTORY_TIMEOUT) {
        Ok(result) => result,
        Err(RecvTimeoutError::Timeout) => Err(format!("timeout: no end after {HISTORY_TIMEOUT:?}")),
        Err(RecvTimeoutError::Disconnected) => Err("panic: see above".into()),
    }
}

/// Returns the text before the first colon, which does not depend on the rows.
pub fn get_failure_kind(failure: &str) -> &str {
    failure.split(':').next().unwrap()
}

/// Returns the result of `minimize`, or the first line of `failure` if `ANABRANCH_SKIP_MINIMIZATION` is set.
pub fn describe_failure(failure: String, minimize: impl FnOnce(String) -> String) -> String {
    match std::env::var("ANABRANCH_SKIP_MINIMIZATION") {
        Ok(_) => failure.lines().next().unwrap().to_owned(),
        Err(_) => minimize(failure),
    }
}

/// A seed that fails because of an open bug, the name of that bug, and the kind of the failure.
pub type ExpectedFailure = (u64, &'static str, &'static str);

/// Returns the seeds in the environment variable `name`, such as `3,10..20`. Without it, returns those of
/// `default` that are not in `expected_failures`.
pub fn list_seeds(
    name: &str,
    default: Range<u64>,
    expected_failures: &[ExpectedFailure],
) -> Vec<u64> {
    let Ok(text) = std::env::var(name) else {
        return default.filter(|seed| expected_failures.iter().all(|it| it.0 != *seed)).collect();
    };
    let parse_range = |text: &str| match text.split_once("..") {
        Some((start, end)) => start.parse().unwrap()..end.parse().unwrap(),
        None => text.parse().map(|seed: u64| seed..seed + 1).unwrap(),
    };
    text.split(',').flat_map(parse_range).collect()
}

/// Panics unless each of `expected_failures` still fails in its way.
pub fn assert_still_failing(
    expected_failures: &[ExpectedFailure],
    run_seed: impl Fn(u64) -> Result<Counts, String>,
) {
    let changed = expected_failures.iter().filter_map(|&(seed, bug, expected)| {
        let result = run_seed(seed);
        let actual = result.as_ref().map_or_else(|it| get_failure_kind(it), |_| "no failure");
        (actual != expected).then(|| format!("seed {seed} of the bug {bug} now has {actual}"))
    });
    let changed = Vec::from_iter(changed);
    assert!(changed.is_empty(), "update EXPECTED_FAILURES: {changed:#?}");
}

/// Prints the failure of each seed and the total of the counts. Panics if a seed has failed.
pub fn run_seeds(seeds: Vec<u64>, run_seed: impl Fn(u64) -> Result<Counts, String> + Sync) {
    let (seeds, results) = (Mutex::new(seeds.into_iter()), Mutex::new((Counts::new(), Vec::new())));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some(seed) = { seeds.lock().next() } {
                    match run_seed(seed) {
                        Ok(counts) => {
                            let totals = &mut results.lock().0;
                            for (name, count) in
                                counts.into_iter().chain([("passed seed".into(), 1)])
                            {
                                *totals.entry(name).or_default() += count;
                            }
                        }
                        Err(failure) => {
                            println!("seed {seed}: {failure}");
                            results.lock().1.push(seed);
                        }
                    }
                }
            });
        }
    });
    let (counts, mut failed_seeds) = results.into_inner();
    println!("{counts:?}");
    failed_seeds.sort();
    assert_eq!(failed_seeds, [0; 0], "{} seeds failed", failed_seeds.len());
}
