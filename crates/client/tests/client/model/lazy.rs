//! Runs each history of the models with full and with lazy clones, which must give equal transcripts. Those
//! have each command's outcome, each conflict, and the root hash after each step.

use itertools::Itertools;

use super::Counts;
use super::action::create_plans;
use super::fleet::Fleet;
use super::seeds::{get_failure_kind, list_seeds, run_seeds, run_with_timeout};
use crate::support::{CLONE_KIND, CloneKind};

/// The last line of a transcript whose history has all properties.
const PASSED: &str = "passed";

/// Replaces the IDs of commits, which are random, and other long hexadecimal numbers.
pub fn mask_ids(text: &str) -> String {
    let groups = text.chars().chunk_by(char::is_ascii_hexdigit);
    let words = groups.into_iter().map(|(is_hex, group)| (is_hex, String::from_iter(group)));
    words
        .map(|(is_hex, word)| if is_hex && word.len() >= 12 { "ID".into() } else { word })
        .collect()
}

/// Sorts each list of discarded or kept writes, whose order depends on the IDs of commits.
fn sort_listings(text: &str) -> String {
    let mut lines = Vec::from_iter(text.lines());
    let is_listed = |line: &str| {
        ["discarded ", "kept ", "skipped "].iter().any(|it| line.trim_start().starts_with(it))
    };
    lines
        .chunk_by_mut(|left, right| is_listed(left) && is_listed(right))
        .for_each(<[_]>::sort_unstable);
    lines.join("\n")
}

/// Fails unless `run_history`, which returns a transcript, gives the same one with full and lazy clones.
pub fn compare_clone_kinds(
    seed: u64,
    run_history: impl Fn() -> String + Clone + Send + 'static,
) -> Result<Counts, String> {
    let run_with_kind = |kind| {
        let run_history = run_history.clone();
        run_with_timeout(move || {
            CLONE_KIND.set(kind);
            Ok(sort_listings(&mask_ids(&run_history())))
        })
    };
    let kind = if seed % 4 < 2 { CloneKind::Lazy } else { CloneKind::Uncached };
    let (expected, actual) = (run_with_kind(CloneKind::Full)?, run_with_kind(kind)?);
    let common_count = expected.lines().zip(actual.lines()).take_while(|it| it.0 == it.1).count();
    if expected == actual {
        return Ok([("equal lines".into(), common_count)].into());
    }
    let common = expected.lines().take(common_count).join("\n");
    // The one listed difference: a lazy clone cannot migrate the rows of a retired version, and adopts the
    // remote's. The model then still checks each of its properties.
    let get_end = |text: &str| text.lines().last().map(|it| get_failure_kind(it).to_owned());
    if common.contains("forced retirement")
        && [Some(PASSED.into()), get_end(&expected)].contains(&get_end(&actual))
    {
        return Ok(
            [("equal lines".into(), common_count), ("adoption of a version".into(), 1)].into()
        );
    }
    let [expected, actual] =
        [&expected, &actual].map(|text| text.lines().skip(common_count).take(5).join("\n"));
    Err(format!(
        "difference: after\n{common}\nfull clones give\n{expected}\nbut {kind:?} ones give\n{actual}"
    ))
}

#[test]
fn lazy_clones_give_the_results_of_full_ones() {
    run_seeds(list_seeds("ANABRANCH_MODEL_SEEDS", 0..48, &[]), |seed| {
        compare_clone_kinds(seed, move || match Fleet::run_plan(&create_plans(seed)[0]) {
            Ok(outcome) => format!("{outcome}\n{PASSED}"),
            Err(failure) => move_first_line_to_end(&failure),
        })
    });
}

/// Puts the kind of a failure after its transcript, so that the first difference is found.
pub fn move_first_line_to_end(failure: &str) -> String {
    failure.split_once('\n').map_or(failure.to_owned(), |(first, rest)| format!("{rest}\n{first}"))
}
