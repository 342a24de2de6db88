//! Histories that the generator once produced, written out so that it can change.

use anabranch_client::Side::{Ours, Theirs};

use super::action::Command::*;
use super::action::Edit::*;
use super::action::Resolution::{self, Policy, Sql};
use super::action::{Action, Command, Plan, insert_migration};
use super::schema::Migration::{self, *};
use super::seeds::get_failure_kind;
use super::{Counts, MIGRATION_EFFECT, run_plans};

/// The fields of an [`Action`].
type Step = (usize, Command, usize, Resolution);

/// Runs `steps` with and without the unrelated migration `inserted`, which comes before the step at its index.
fn compare_histories(
    shares_store: bool,
    migrations: [Migration; 4],
    steps: &[Step],
    inserted: (usize, Migration),
) -> Result<Counts, String> {
    let create_action =
        |&(clone, command, selector, resolution)| Action { clone, command, selector, resolution };
    let plan = Plan {
        shares_store,
        migrations: migrations.into(),
        actions: steps.iter().map(create_action).collect(),
    };
    let other_plan = insert_migration(&plan, inserted.0, inserted.1);
    run_plans(&[plan, other_plan])
}

#[test]
fn opposite_resolutions_of_a_move_do_not_depend_on_an_unrelated_migration() {
    let migrations = [DeleteSpam, SplitNotes, RekeyIssues { uses_title: true }, RekeyComments];
    compare_histories(false, migrations, SEED_6870, (41, AddColumn))
        .unwrap_or_else(|failure| panic!("{failure}"));
}

/// An open bug: whether a discarded update of the winner returns depends on its schema version.
#[test]
fn an_undone_move_still_depends_on_an_unrelated_migration() {
    let migrations = [DeleteSpam, SplitNotes, RekeyComments, RekeyIssues { uses_title: true }];
    let failure = compare_histories(true, migrations, SEED_9102, (40, AddTable)).unwrap_err();
    assert_eq!(get_failure_kind(&failure), MIGRATION_EFFECT, "{failure}");
}

#[rustfmt::skip]
const SEED_6870: &[Step] = &[
    (0, Write { edit: InsertComment { is_spam: false }, should_commit: true }, 530, Resolution::Command(Ours)),
    (1, ToggleBranch, 169, Resolution::Command(Ours)),
    (0, Revert, 171, Policy(Theirs)),
    (1, Stage, 589, Policy(Ours)),
    (3, Write { edit: InsertComment { is_spam: false }, should_commit: true }, 284, Resolution::Command(Theirs)),
    (2, Sync, 219, Sql(Theirs)),
    (2, Sync, 364, Policy(Ours)),
    (2, Write { edit: InsertComment { is_spam: false }, should_commit: true }, 404, Resolution::Command(Ours)),
    (3, Sync, 530, Sql(Theirs)),
    (1, Retire { is_forced: false }, 620, Resolution::Command(Ours)),
    (1, CollectGarbage, 105, Sql(Theirs)),
    (0, Write { edit: Increment, should_commit: true }, 441, Resolution::Command(Ours)),
    (1, Upgrade, 674, Resolution::Command(Theirs)),
    (0, Sync, 537, Resolution::Command(Ours)),
    (3, Sync, 274, Sql(Theirs)),
    (1, Write { edit: Set("title"), should_commit: true }, 639, Resolution::Command(Theirs)),
    (1, Upgrade, 972, Resolution::Command(Theirs)),
    (0, MergeRemoteMain, 352, Policy(Ours)),
    (1, Write { edit: UpdateComment { is_spam: false }, should_commit: true }, 677, Policy(Ours)),
    (0, Write { edit: Increment, should_commit: true }, 810, Policy(Ours)),
    (1, Sync, 51, Policy(Ours)),
    (0, Write { edit: InsertComment { is_spam: false }, should_commit: false }, 355, Sql(Ours)),
    (0, Write { edit: Increment, should_commit: true }, 191, Policy(Ours)),
    (2, ToggleBranch, 155, Policy(Theirs)),
    (1, Sync, 773, Policy(Ours)),
    (3, Retire { is_forced: false }, 542, Sql(Ours)),
    (3, Retire { is_forced: false }, 509, Resolution::Command(Ours)),
    (3, Sync, 267, Policy(Theirs)),
    (0, ToggleBranch, 705, Policy(Ours)),
    (1, Write { edit: Set("title"), should_commit: true }, 380, Sql(Theirs)),
    (1, Sync, 488, Resolution::Command(Theirs)),
    (2, Write { edit: Set("priority"), should_commit: true }, 478, Policy(Theirs)),
    (3, Sync, 635, Resolution::Command(Theirs)),
    (0, Write { edit: Set("title"), should_commit: true }, 34, Resolution::Command(Theirs)),
    (2, Revert, 329, Resolution::Command(Ours)),
    (0, Revert, 671, Sql(Ours)),
    (3, Sync, 766, Sql(Theirs)),
    (1, ToggleBranch, 479, Sql(Theirs)),
    (2, Write { edit: Set("title"), should_commit: false }, 517, Resolution::Command(Ours)),
    (3, Sync, 86, Policy(Ours)),
    (2, Sync, 246, Resolution::Command(Ours)),
    (0, Write { edit: Set("title"), should_commit: true }, 572, Resolution::Command(Theirs)),
    (2, MergeRemoteMain, 796, Resolution::Command(Ours)),
    (1, Write { edit: InsertComment { is_spam: true }, should_commit: true }, 189, Policy(Ours)),
    (2, CollectGarbage, 76, Resolution::Command(Theirs)),
    (0, Write { edit: Increment, should_commit: false }, 652, Policy(Theirs)),
    (3, Reset { is_hard: false }, 86, Sql(Ours)),
    (1, Write { edit: Set("title"), should_commit: false }, 737, Resolution::Command(Theirs)),
    (3, Revert, 26, Policy(Ours)),
    (3, Retire { is_forced: false }, 866, Sql(Theirs)),
    (3, Write { edit: Set("title"), should_commit: true }, 951, Sql(Ours)),
    (2, Reset { is_hard: false }, 73, Policy(Theirs)),
    (2, ToggleBranch, 858, Sql(Ours)),
    (2, Write { edit: Set("priority"), should_commit: false }, 921, Resolution::Command(Theirs)),
    (3, MergeRemoteMain, 600, Sql(Ours)),
    (1, Write { edit: Set("title"), should_commit: true }, 585, Sql(Theirs)),
    (2, Write { edit: Set("title"), should_commit: false }, 130, Resolution::Command(Theirs)),
    (1, Write { edit: Increment, should_commit: true }, 114, Policy(Ours)),
    (1, Write { edit: UpdateComment { is_spam: false }, should_commit: true }, 45, Policy(Theirs)),
    (3, Write { edit: Set("title"), should_commit: true }, 621, Resolution::Command(Theirs)),
];

#[rustfmt::skip]
const SEED_9102: &[Step] = &[
    (0, Write { edit: DeleteIssue, should_commit: false }, 763, Policy(Ours)),
    (2, MergeRemoteMain, 870, Resolution::Command(Ours)),
    (1, Write { edit: UpdateComment { is_spam: false }, should_commit: true }, 896, Policy(Theirs)),
    (2, Write { edit: Set("title"), should_commit: true }, 284, Resolution::Command(Ours)),
    (3, Write { edit: Set("priority"), should_commit: true }, 284, Sql(Theirs)),
    (3, MergeRemoteMain, 665, Resolution::Command(Ours)),
    (3, ToggleBranch, 65, Resolution::Command(Theirs)),
    (2, Sync, 826, Sql(Theirs)),
    (0, Write { edit: Increment, should_commit: true }, 976, Sql(Theirs)),
    (0, Write { edit: Set("title"), should_commit: true }, 608, Sql(Theirs)),
    (0, Write { edit: UpdateComment { is_spam: true }, should_commit: true }, 999, Resolution::Command(Ours)),
    (0, Write { edit: Set("title"), should_commit: true }, 396, Resolution::Command(Ours)),
    (3, ToggleExperiment, 431, Sql(Theirs)),
    (0, Write { edit: InsertNewIssue, should_commit: false }, 366, Resolution::Command(Ours)),
    (2, Write { edit: UpdateComment { is_spam: false }, should_commit: false }, 98, Sql(Ours)),
    (1, Reset { is_hard: true }, 518, Policy(Ours)),
    (2, Claim, 337, Sql(Theirs)),
    (3, Write { edit: Set("title"), should_commit: true }, 485, Policy(Theirs)),
    (0, Write { edit: UpdateComment { is_spam: false }, should_commit: false }, 686, Resolution::Command(Theirs)),
    (1, Write { edit: UpdateComment { is_spam: false }, should_commit: true }, 96, Resolution::Command(Ours)),
    (1, Sync, 913, Policy(Theirs)),
    (2, CollectGarbage, 215, Resolution::Command(Ours)),
    (2, Sync, 727, Policy(Ours)),
    (2, Upgrade, 479, Policy(Ours)),
    (0, Sync, 359, Policy(Ours)),
    (1, Write { edit: Increment, should_commit: true }, 313, Sql(Ours)),
    (0, Write { edit: Set("priority"), should_commit: true }, 261, Sql(Ours)),
    (2, Sync, 748, Resolution::Command(Theirs)),
    (3, Write { edit: UpdateComment { is_spam: true }, should_commit: false }, 213, Sql(Theirs)),
    (2, Write { edit: DeleteIssue, should_commit: true }, 854, Resolution::Command(Ours)),
    (3, Write { edit: Increment, should_commit: true }, 694, Sql(Ours)),
    (2, Write { edit: Set("title"), should_commit: true }, 391, Resolution::Command(Ours)),
    (1, Write { edit: Set("title"), should_commit: false }, 971, Policy(Ours)),
    (2, Revert, 759, Policy(Theirs)),
    (2, Sync, 684, Sql(Ours)),
    (1, Write { edit: UpdateComment { is_spam: false }, should_commit: true }, 681, Resolution::Command(Ours)),
    (0, Write { edit: Set("title"), should_commit: true }, 727, Resolution::Command(Theirs)),
    (2, Sync, 389, Sql(Ours)),
    (1, Write { edit: DeleteIssue, should_commit: true }, 976, Sql(Theirs)),
    (1, Sync, 650, Sql(Theirs)),
    (2, MergeRemoteMain, 996, Policy(Theirs)),
    (1, Claim, 579, Sql(Ours)),
    (3, Write { edit: Set("note"), should_commit: true }, 301, Sql(Theirs)),
    (0, Sync, 270, Sql(Theirs)),
    (2, Write { edit: Increment, should_commit: true }, 932, Resolution::Command(Ours)),
    (3, Sync, 954, Resolution::Command(Ours)),
    (2, Write { edit: Increment, should_commit: true }, 890, Policy(Theirs)),
    (2, Write { edit: Set("note"), should_commit: false }, 851, Resolution::Command(Theirs)),
    (0, Write { edit: UpdateComment { is_spam: true }, should_commit: false }, 101, Resolution::Command(Ours)),
    (2, Write { edit: InsertComment { is_spam: true }, should_commit: false }, 543, Sql(Theirs)),
    (3, ToggleBranch, 551, Sql(Theirs)),
    (1, Write { edit: Increment, should_commit: true }, 397, Policy(Ours)),
    (3, ToggleExperiment, 285, Sql(Ours)),
    (1, MergeRemoteMain, 805, Policy(Theirs)),
    (3, Sync, 554, Policy(Theirs)),
    (1, Write { edit: Set("note"), should_commit: true }, 102, Policy(Ours)),
    (2, Revert, 406, Resolution::Command(Theirs)),
    (2, Reset { is_hard: false }, 357, Policy(Theirs)),
    (1, ToggleExperiment, 391, Resolution::Command(Ours)),
    (3, Write { edit: Set("title"), should_commit: false }, 889, Resolution::Command(Theirs)),
];
