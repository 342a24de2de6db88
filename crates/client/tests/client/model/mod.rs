//! Drives real clones and a real node with every command that changes state, and checks what a user
//! relies on. A failing history is shortened and printed.
//!
//! A history has 60 commands on four clones, including claims, resets, branches, migrations, aborts
//! and retirements. It checks that:
//!
//! - An acknowledged write is visible, unless a later write, a revert or a migration replaced it,
//!   or a resolution listed it as discarded.
//! - A reverted or discarded write is invisible, and no increment counts twice. Each cell that
//!   `resolve --sql` assigns is a write of its own.
//! - No discarded write belongs to the winning side, and each meets a write of the other side, a
//!   migration, or another discarded write.
//! - `theirs` wins every conflict of a sync. It also wins those of a branch merge, unless a version
//!   is retired.
//! - An unrelated migration at a random step changes neither the rows nor the conflicts. Some
//!   histories are expected to fail this check.
//! - Following the hints of the errors leads every clone to the remote's rows.
//!
//! The open failures have seeds in `EXPECTED_FAILURES`. The default run leaves those out, and
//! another test asserts that they still fail. A history ends at its first failure. No model
//! requires an update that its author overwrote or deleted before the commit.

mod action;
mod commands;
mod composite_references;
mod computed_inserts;
mod decisions;
mod fixed_histories;
mod fleet;
pub mod lazy;
mod ledger;
mod migrated_rows;
mod reused_keys;
mod schema;
pub mod seeds;
mod tokens;
mod user;

use std::collections::BTreeMap;

use itertools::Itertools;

use self::action::{Command, Plan, create_plans};
use self::fleet::{Fleet, Outcome};
use self::seeds::{
    ExpectedFailure, assert_still_failing, describe_failure, get_failure_kind, list_seeds,
    run_seeds, run_with_timeout,
};

pub type Counts = BTreeMap<String, usize>;

/// The kind of failure in which the two runs have reported other conflicts or listed other writes.
const MIGRATION_EFFECT: &str = "an unrelated migration changes a conflict";

const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    (192, "late_delete_meets_no_reinsert", MIGRATION_EFFECT),
    (966, "choice_spares_write_of_newer_version", MIGRATION_EFFECT),
    (1344, "obsolete_conflict_of_older_version", MIGRATION_EFFECT),
    (
        1731,
        "undeliverable_write_of_merged_branch_blocks_reference",
        "abort skips a write that fits",
    ),
    (2126, "choice_discards_identical_insert_of_disputed_key", "wrong event count"),
    (2350, "model_confuses_restored_row_with_deleted_reinsert", "update of a deleted row"),
    (2400, "model_ignores_statement_on_counter", "visible loser of a conflict"),
    (100278, "undone_delete_keeps_reverted_insert", "an unrelated migration changes the rows"),
];

fn run_plan(plan: &Plan) -> Result<Outcome, String> {
    let plan = plan.clone();
    run_with_timeout(move || Fleet::run_plan(&plan))
}

/// Runs `plans`, whose results must be equal. Returns how often each event occurred.
fn run_plans(plans: &[Plan]) -> Result<Counts, String> {
    let mut outcomes: Vec<_> = plans.iter().map(run_plan).try_collect()?;
    if let [expected, actual] = &outcomes[..]
        && (&expected.contents, &expected.conflicted_rows)
            != (&actual.contents, &actual.conflicted_rows)
    {
        let is_silent = (&expected.conflicted_rows, &expected.decisions)
            == (&actual.conflicted_rows, &actual.decisions);
        let kind =
            if is_silent { "an unrelated migration changes the rows" } else { MIGRATION_EFFECT };
        return Err(format!("{kind}: \n{expected}\nbecame\n{actual}"));
    }
    Ok(outcomes.remove(0).counts)
}

/// Removes each action without which `plans` still fail in the same way.
fn shorten_failure(mut plans: Vec<Plan>, mut failure: String) -> String {
    let is_shared =
        |action: &action::Action| !matches!(action.command, Command::InsertMigration(_));
    for length in [8, 3, 1] {
        for start in (0..plans[0].actions.len()).step_by(length).rev() {
            let mut shorter = plans.clone();
            for plan in &mut shorter {
                let indexes = plan.actions.iter().positions(is_shared).skip(start).take(length);
                indexes.collect_vec().into_iter().rev().for_each(|it| _ = plan.actions.remove(it));
            }
            if !shorter[0].actions.is_empty()
                && let Err(other) = run_plans(&shorter)
                && get_failure_kind(&other) == get_failure_kind(&failure)
            {
                (plans, failure) = (shorter, other);
            }
        }
    }
    failure
}

#[test]
fn random_commands_never_lose_repeat_or_strand_a_write() {
    run_seeds(list_seeds("ANABRANCH_MODEL_SEEDS", 0..48, EXPECTED_FAILURES), |seed| {
        let plans = create_plans(seed);
        run_plans(&plans)
            .map_err(|failure| describe_failure(failure, |it| shorten_failure(plans, it)))
    });
}

#[test]
fn commands_that_need_a_hint_or_met_a_fixed_bug_pass() {
    run_seeds(
        vec![
            113, 141, 160, 177, 299, 303, 355, 447, 823, 908, 952, 1101, 1184, 1324, 1372, 1392,
            1435, 1443, 1726, 1834, 1855, 1865, 1932, 2051, 2123, 2571, 3179, 3676, 100650, 100804,
            101219,
        ],
        |seed| run_plans(&create_plans(seed)),
    );
}

#[test]
fn commands_that_meet_open_bugs_still_fail() {
    assert_still_failing(EXPECTED_FAILURES, |seed| run_plans(&create_plans(seed)));
}
