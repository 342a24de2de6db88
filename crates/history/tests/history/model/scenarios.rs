//! Fixed histories with exact outcomes. The oracle and the checker also inspect each state, and both
//! choices of each conflict.

use anabranch_history::{BULK_ROW_COUNT, Side};

use super::migration::{Migration, Selection};
use super::rules::executor::Edit;
use super::schema::{Address, Name, Values};
use super::statements::build_insert;
use super::world::{Policy, Statement, World};

const OURS: Policy = Policy::Side(Side::Ours);
const THEIRS: Policy = Policy::Side(Side::Theirs);
const FIRST: usize = 0;
const SECOND: usize = 1;

type Statements = Vec<Statement<'static>>;

fn convert_cells(cells: &[(Name, i64)]) -> Values {
    cells.iter().map(|&(column, value)| (column, Some(value))).collect()
}

fn insert_row(name: Name, key: i64, cells: &[(Name, i64)]) -> Statement<'static> {
    let cells = convert_cells(cells);
    Box::new(move |working_set| {
        let table = working_set.schema.get_table(name);
        let get_default = |&column: &Name| match column {
            "id" | "code" => (column, Some(key)),
            _ => (column, table.find_reference(column).is_none().then_some(0)),
        };
        build_insert(
            working_set,
            table,
            table.columns.iter().map(get_default).chain(cells.clone()).collect(),
        )
    })
}

fn insert_comment(key: i64, issue_id: i64) -> Statement<'static> {
    insert_row("comment", key, &[("issue_id", issue_id)])
}

fn update_row(table: Name, key: i64, cells: &[(Name, i64)]) -> Statement<'static> {
    let edit = Edit::Update(Address::new(table, key), convert_cells(cells));
    Box::new(move |_| vec![edit.clone()])
}

fn update_issue(key: i64, column: Name, value: i64) -> Statement<'static> {
    update_row("issue", key, &[(column, value)])
}

fn delete_row(table: Name, key: i64) -> Statement<'static> {
    Box::new(move |_| vec![Edit::Delete(Address::new(table, key))])
}

fn swap_issues() -> Statement<'static> {
    Box::new(|rows| [update_issue(1, "id", 2)(rows), update_issue(2, "id", 1)(rows)].concat())
}

/// Returns two synced clones with the issues 1 and 2, comment 1 of issue 1, and event 1.
fn create_world(migrations: &[Migration]) -> World {
    let mut world = World::new(migrations, false, BULK_ROW_COUNT);
    world.create_clone(0);
    let issues = [insert_row("issue", 1, &[("views", 10)]), insert_row("issue", 2, &[])];
    let others = [insert_comment(1, 1), insert_row("event", 1, &[])];
    world.commit_and_sync(FIRST, issues.into_iter().chain(others).collect());
    world.create_clone(0);
    world
}

/// Like [`create_world`], but `migration` is published and the first clone has applied it.
fn create_upgraded_world(migration: Migration) -> World {
    let mut world = create_world(&[migration]);
    world.publish_migration();
    world.sync_clone(FIRST, THEIRS);
    world
}

impl World {
    fn commit_and_sync(&mut self, clone: usize, statements: Statements) {
        self.commit_statements(clone, statements);
        self.sync_clone(clone, THEIRS);
    }

    fn commit_and_win(&mut self, clone: usize, statements: Statements) {
        self.commit_statements(clone, statements);
        self.sync_clone(clone, OURS);
    }

    /// Reverts the commit at `index` among those of `clone`.
    fn revert_at(&mut self, clone: usize, index: usize) -> bool {
        self.revert_commit(clone, self.clones[clone].state.commits.iter().nth(index).unwrap())
    }

    fn merge_head(&mut self, target: usize, source: usize, policy: Policy) {
        self.merge_branch(target, &self.branches[source].clone(), policy);
    }

    /// Asserts the key and the cell `column` of every row of `table`, on the last branch.
    #[track_caller]
    fn assert_column(&self, table: Name, column: Name, expected: &[(i64, i64)]) {
        let rows = self.get_rows(&self.branches.last().unwrap().state);
        let rows = rows.iter().filter(|(address, _)| address.table == table);
        let cells =
            rows.map(|(address, values)| (address.key[0].unwrap(), values[column].unwrap()));
        assert_eq!(Vec::from_iter(cells), expected, "{}", self.trace.join("\n"));
    }

    #[track_caller]
    fn assert_choice_count(&self, expected: usize) {
        let count = self.statistics.get("merges that need a choice").copied().unwrap_or(0);
        assert_eq!(count, expected, "{}", self.trace.join("\n"));
    }
}

// Histories in which a simpler rule loses or misplaces a row.

#[test]
fn update_after_discarded_swap_is_discarded() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_issue(1, "owner", 1)]);
    world.commit_statements(SECOND, vec![swap_issues()]);
    world.commit_and_sync(SECOND, vec![update_issue(1, "views", 5)]);
    world.assert_column("issue", "views", &[(1, 10), (2, 0)]);
}

#[test]
fn cascade_after_move_to_deleted_parent_keeps_its_cause() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![delete_row("issue", 2)]);
    world.commit_statements(SECOND, vec![update_row("comment", 1, &[("issue_id", 2)])]);
    world.commit_and_sync(SECOND, vec![delete_row("issue", 2)]);
    world.assert_choice_count(0);
    world.assert_column("comment", "issue_id", &[]);
    assert!(!world.revert_at(SECOND, 2));
}

#[test]
fn child_of_losing_insert_is_discarded() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![insert_row("issue", 3, &[("title", 1)])]);
    world.commit_and_sync(
        SECOND,
        vec![insert_row("issue", 3, &[("title", 2)]), insert_comment(2, 3)],
    );
    world.assert_column("issue", "title", &[(1, 0), (2, 0), (3, 1)]);
    world.assert_column("comment", "issue_id", &[(1, 1)]);
}

#[test]
fn two_clones_restore_one_row() {
    let mut world = create_world(&[]);
    let third = world.create_clone(0);
    world.commit_and_sync(FIRST, vec![delete_row("issue", 1)]);
    for (clone, key) in [(SECOND, 2), (third, 3)] {
        world.commit_statements(clone, vec![insert_comment(key, 1)]);
        world.pull_clone(clone, OURS);
    }
    world.sync_clone(SECOND, THEIRS);
    world.sync_clone(third, THEIRS);
    world.assert_choice_count(2);
    world.assert_column("issue", "views", &[(1, 10), (2, 0)]);
    world.assert_column("comment", "issue_id", &[(1, 1), (2, 1), (3, 1)]);
}

#[test]
fn ours_undoes_whole_swap() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![swap_issues()]);
    world.commit_and_win(SECOND, vec![update_issue(1, "title", 5)]);
    world.assert_column("issue", "title", &[(1, 5), (2, 0)]);
    world.assert_column("issue", "views", &[(1, 10), (2, 0)]);
}

#[test]
fn ours_in_two_copies_counts_once() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_issue(1, "id", 3)]);
    world.commit_statements(SECOND, vec![update_issue(1, "views", 15)]);
    let clones = [SECOND, world.copy_clone(SECOND)];
    clones.iter().for_each(|&clone| world.pull_clone(clone, OURS));
    clones.iter().for_each(|&clone| world.sync_clone(clone, THEIRS));
    world.assert_choice_count(2);
    world.assert_column("issue", "views", &[(1, 15), (2, 0)]);
}

#[test]
fn winning_late_insert_is_counted() {
    let mut world = create_upgraded_world(Migration::Backfill);
    world.commit_and_sync(FIRST, vec![delete_row("issue", 2)]);
    world.commit_and_win(SECOND, vec![insert_comment(2, 2)]);
    world.assert_column("issue", "comment_count", &[(1, 1), (2, 1)]);
}

#[test]
fn reordered_ranks_with_equal_values_conflict() {
    let mut world = create_upgraded_world(Migration::Ranking(Selection::Window));
    world.commit_statements(FIRST, vec![insert_row("pin", 1, &[("ranking_id", 0)])]);
    world.commit_and_sync(SECOND, vec![update_issue(1, "priority", 1)]);
    world.sync_clone(FIRST, THEIRS);
    world.assert_choice_count(1);
    world.assert_column("pin", "ranking_id", &[]);
}

#[test]
fn discarded_and_reverted_increment_is_subtracted_once() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_issue(1, "views", 4)]);
    world.commit_statements(SECOND, vec![update_issue(1, "views", 3)]);
    let copy = world.copy_clone(SECOND);
    assert!(world.revert_at(copy, 1));
    world.sync_clone(SECOND, THEIRS);
    world.sync_clone(copy, THEIRS);
    world.assert_column("issue", "views", &[(1, 4), (2, 0)]);
}

#[test]
fn reverted_claim_leaves_no_write() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_issue(1, "owner", 1)]);
    let claim =
        Edit::Claim(Address::new("issue", 1), convert_cells(&[("owner", 2), ("views", 15)]));
    world.commit_statements(SECOND, vec![Box::new(move |_| vec![claim.clone()])]);
    assert!(world.revert_at(SECOND, 1));
    world.sync_clone(SECOND, THEIRS);
    world.assert_column("issue", "views", &[(1, 10), (2, 0)]);
    world.assert_column("issue", "owner", &[(1, 1), (2, 0)]);
}

/// Each of two branches merges the other and keeps its own write. Then `main` wins the next merge.
fn run_opposite_choices(first: Statement<'static>, second: Statement<'static>) -> World {
    let mut world = create_world(&[]);
    let branch = world.create_branch();
    let other = world.create_clone(branch);
    world.commit_and_sync(FIRST, vec![first]);
    world.commit_and_sync(other, vec![second]);
    let former_main = world.branches[0].clone();
    world.merge_head(0, branch, OURS);
    world.merge_branch(branch, &former_main, OURS);
    world.merge_head(0, branch, OURS);
    world.merge_head(branch, 0, OURS);
    world.assert_choice_count(3);
    world
}

#[test]
fn opposite_choices_of_cell_conflict() {
    let world = run_opposite_choices(update_issue(1, "title", 1), update_issue(1, "title", 2));
    world.assert_column("issue", "title", &[(1, 1), (2, 0)]);
}

#[test]
fn opposite_choices_of_unique_value_conflict() {
    let [first, second] = [3, 4].map(|key| insert_row("issue", key, &[("code", 7)]));
    run_opposite_choices(first, second).assert_column("issue", "code", &[(1, 1), (2, 2), (3, 7)]);
}

#[test]
fn opposite_choices_of_decrement_conflict() {
    let world = run_opposite_choices(update_issue(1, "views", 4), update_issue(1, "views", 3));
    world.assert_column("issue", "views", &[(1, 4), (2, 0)]);
}

#[test]
fn key_change_after_discarded_set_null_is_discarded() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_row("comment", 1, &[("mentioned_code", 2)])]);
    let clone = world.create_clone(0);
    world.commit_and_sync(FIRST, vec![update_issue(2, "title", 1)]);
    world.commit_statements(clone, vec![delete_row("issue", 2)]);
    world.commit_and_sync(clone, vec![update_row("comment", 1, &[("id", 5)])]);
    world.assert_column("comment", "mentioned_code", &[(1, 2)]);
}

#[test]
fn revert_of_update_before_key_change_is_refused() {
    let mut world = create_world(&[]);
    world.commit_statements(FIRST, vec![update_issue(2, "views", 5)]);
    world.commit_statements(FIRST, vec![update_issue(2, "id", 3)]);
    assert!(!world.revert_at(FIRST, 1));
}

#[test]
fn late_move_does_not_revive_row_deleted_before_reinsert() {
    for migration in [Migration::KeyUpdate, Migration::Rekey] {
        let mut world = create_upgraded_world(migration);
        world.commit_statements(FIRST, vec![delete_row("issue", 2)]);
        world.commit_statements(FIRST, vec![insert_row("issue", 2, &[("title", 1)])]);
        world.commit_and_sync(FIRST, vec![delete_row("issue", 2)]);
        world.commit_and_sync(SECOND, vec![update_issue(2, "code", 7)]);
        world.assert_column("issue", "code", &[(1, 1)]);
    }
}

#[test]
fn key_change_conflicts_with_change_of_backfilled_count() {
    let mut world = create_world(&[Migration::Backfill]);
    world.commit_and_sync(FIRST, vec![insert_comment(2, 2)]);
    world.sync_clone(SECOND, THEIRS);
    world.publish_migration();
    world.sync_clone(FIRST, THEIRS);
    world.commit_statements(FIRST, vec![delete_row("comment", 2)]);
    world.commit_and_sync(FIRST, vec![update_issue(2, "id", 3)]);
    world.commit_and_sync(SECOND, vec![delete_row("comment", 2)]);
    world.assert_choice_count(1);
}

#[test]
fn child_conflicts_only_with_different_reinsert_within_one_commit() {
    for (title, choice_count, children) in [(0, 0, &[(1, 1), (2, 2)][..]), (1, 1, &[(1, 1)])] {
        let mut world = create_world(&[]);
        world.commit_and_sync(
            FIRST,
            vec![delete_row("issue", 2), insert_row("issue", 2, &[("title", title)])],
        );
        world.commit_and_sync(SECOND, vec![insert_comment(2, 2)]);
        world.assert_choice_count(choice_count);
        world.assert_column("comment", "issue_id", children);
    }
}

#[test]
fn equal_children_of_different_parents_conflict() {
    let mut world = create_world(&[]);
    world.commit_statements(FIRST, vec![swap_issues(), insert_comment(2, 2)]);
    world.commit_and_sync(FIRST, vec![update_row("comment", 2, &[("issue_id", 1)])]);
    world.commit_and_sync(SECOND, vec![insert_comment(2, 2)]);
    world.assert_choice_count(1);
}

#[test]
fn equal_insert_conflicts_with_replacement_of_late_row() {
    let mut world = create_upgraded_world(Migration::KeyUpdate);
    let third = world.create_clone(0);
    world.commit_and_sync(SECOND, vec![insert_row("issue", 3, &[])]);
    world.commit_statements(SECOND, vec![delete_row("issue", 3)]);
    world.commit_and_sync(SECOND, vec![insert_row("issue", 3, &[])]);
    world.commit_and_sync(third, vec![insert_row("issue", 3, &[])]);
    world.assert_choice_count(1);
}

#[test]
fn late_delete_conflicts_with_newer_reinsert() {
    let mut world = create_upgraded_world(Migration::Backfill);
    world.commit_statements(FIRST, vec![delete_row("issue", 2)]);
    world.commit_and_sync(FIRST, vec![insert_row("issue", 2, &[("title", 1)])]);
    world.commit_and_sync(SECOND, vec![delete_row("issue", 2)]);
    world.assert_choice_count(1);
    world.assert_column("issue", "title", &[(1, 0), (2, 1)]);
}

// Histories that must merge without a further choice.

#[test]
fn three_equal_inserts_share_their_children() {
    let mut world = create_world(&[]);
    for (key, clone) in (2..).zip([FIRST, SECOND, world.create_clone(0)]) {
        let issue = insert_row("issue", 3, &[("views", 1)]);
        world.commit_and_sync(clone, vec![issue, insert_comment(key, 3), insert_comment(9, 3)]);
    }
    world.assert_choice_count(0);
    world.assert_column("issue", "views", &[(1, 10), (2, 0), (3, 3)]);
    world.assert_column("comment", "issue_id", &[(1, 1), (2, 3), (3, 3), (4, 3), (9, 3)]);
}

#[test]
fn equal_inserts_at_two_versions_merge() {
    for migration in [Migration::KeyUpdate, Migration::Rekey] {
        let mut world = create_upgraded_world(migration);
        world.commit_and_sync(
            FIRST,
            vec![insert_row("issue", 7, &[("views", 1)]), insert_comment(2, 7)],
        );
        let late_insert = insert_row("issue", 3, &[("code", 7), ("views", 2)]);
        world.commit_and_sync(SECOND, vec![late_insert, insert_comment(3, 3)]);
        world.assert_choice_count(0);
        world.assert_column("issue", "views", &[(1, 10), (2, 0), (7, 3)]);
        world.assert_column("comment", "issue_id", &[(1, 1), (2, 7), (3, 7)]);
    }
}

#[test]
fn deletes_of_joined_inserts_at_two_versions_merge() {
    let mut world = create_upgraded_world(Migration::Backfill);
    world.commit_and_sync(FIRST, vec![insert_comment(3, 1)]);
    world.commit_statements(SECOND, vec![insert_comment(3, 1)]);
    assert!(world.push_commits(&world.clones[SECOND].clone()));
    world.sync_clone(FIRST, THEIRS);
    world.commit_and_sync(FIRST, vec![delete_row("comment", 3)]);
    world.commit_and_sync(SECOND, vec![delete_row("comment", 3)]);
    world.assert_choice_count(0);
    world.assert_column("comment", "issue_id", &[(1, 1)]);
}

#[test]
fn update_and_delete_merge_with_delete() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![delete_row("issue", 1)]);
    world.commit_statements(SECOND, vec![update_issue(1, "title", 1)]);
    world.commit_and_sync(SECOND, vec![delete_row("issue", 1)]);
    world.assert_choice_count(0);
    world.assert_column("issue", "title", &[(2, 0)]);
}

#[test]
fn late_member_merges_with_newer_increment_of_group() {
    let mut world = create_upgraded_world(Migration::Summary);
    world.commit_and_sync(FIRST, vec![update_row("summary", 0, &[("votes", 11)])]);
    world.commit_and_sync(SECOND, vec![insert_row("issue", 3, &[("views", 5)])]);
    world.assert_choice_count(0);
    world.assert_column("summary", "votes", &[(0, 16)]);
}

#[test]
fn reverts_of_one_increment_of_busy_counter_count_once() {
    let mut world = create_world(&[]);
    let third = world.create_clone(0);
    world.commit_and_sync(FIRST, vec![update_issue(1, "views", 110)]);
    world.commit_and_sync(SECOND, vec![update_issue(1, "views", 11)]);
    assert!(world.revert_at(FIRST, 1) && world.revert_at(SECOND, 1));
    world.commit_and_sync(third, vec![update_issue(1, "views", 12)]);
    world.sync_clone(FIRST, THEIRS);
    world.sync_clone(SECOND, THEIRS);
    world.assert_choice_count(0);
    world.assert_column("issue", "views", &[(1, 13), (2, 0)]);
}

#[test]
fn revert_succeeds_after_revert_of_later_write() {
    let mut world = create_world(&[]);
    world.commit_statements(FIRST, vec![update_issue(1, "title", 1)]);
    world.commit_statements(FIRST, vec![update_issue(1, "title", 2)]);
    assert_eq!([1, 2, 1, 4].map(|index| world.revert_at(FIRST, index)), [false, true, true, true]);
    world.sync_clone(FIRST, THEIRS);
    world.assert_column("issue", "title", &[(1, 1), (2, 0)]);
}

#[test]
fn ours_restores_counted_comment() {
    let mut world = create_world(&[Migration::Backfill]);
    let third = world.create_clone(0);
    world.publish_migration();
    world.commit_and_sync(SECOND, vec![delete_row("comment", 1)]);
    world.assert_column("issue", "comment_count", &[(1, 0), (2, 0)]);
    world.commit_and_win(third, vec![update_row("comment", 1, &[("body", 1)])]);
    world.assert_column("issue", "comment_count", &[(1, 1), (2, 0)]);
}

#[test]
fn two_late_clones_renumber_one_newer_insert() {
    let mut world = create_world(&[Migration::Keep]);
    let third = world.create_clone(0);
    world.publish_migration();
    world.sync_clone(FIRST, THEIRS);
    world.commit_and_sync(FIRST, vec![insert_row("event", 1, &[])]);
    for (clone, key) in [(SECOND, 2), (third, 3)] {
        world.commit_statements(clone, vec![insert_row("event", key, &[])]);
        world.pull_clone(clone, THEIRS);
    }
    world.sync_clone(SECOND, THEIRS);
    world.sync_clone(third, THEIRS);
    world.assert_choice_count(0);
    world.assert_column("event", "kind", &[(0, 0), (1, 0), (2, 0), (3, 0)]);
}

#[test]
fn identical_insert_with_child_keeps_its_key() {
    let mut world = create_upgraded_world(Migration::Keep);
    world.sync_clone(SECOND, THEIRS);
    world.commit_and_sync(FIRST, vec![insert_row("event", 1, &[])]);
    world.commit_and_sync(
        SECOND,
        vec![insert_row("event", 1, &[]), insert_row("note", 1, &[("event_id", 1)])],
    );
    world.assert_choice_count(0);
    world.assert_column("event", "kind", &[(0, 0), (1, 0), (2, 0)]);
    world.assert_column("note", "event_id", &[(1, 1)]);
}

#[test]
fn third_clone_merges_with_discarded_writes() {
    let mut world = create_world(&[]);
    world.commit_and_sync(FIRST, vec![update_issue(1, "title", 1), update_issue(2, "title", 1)]);
    world.commit_and_sync(SECOND, vec![delete_row("issue", 1), update_issue(2, "title", 2)]);
    world.commit_and_sync(
        FIRST,
        vec![update_issue(1, "title", 3), update_issue(2, "title", 3), insert_comment(2, 1)],
    );
    world.assert_choice_count(1);
    world.assert_column("issue", "title", &[(1, 3), (2, 3)]);
}

#[test]
fn criss_cross_with_equal_choices_merges() {
    let mut world = create_world(&[]);
    let branch = world.create_branch();
    let other = world.create_clone(branch);
    world.commit_and_sync(FIRST, vec![update_row("issue", 1, &[("title", 1), ("views", 11)])]);
    world.commit_and_sync(other, vec![update_row("issue", 1, &[("title", 2), ("views", 12)])]);
    let former_main = world.branches[0].clone();
    world.merge_head(0, branch, OURS);
    world.merge_branch(branch, &former_main, THEIRS);
    world.merge_head(branch, 0, THEIRS);
    world.assert_choice_count(2);
    world.assert_column("issue", "title", &[(1, 1), (2, 0)]);
    world.assert_column("issue", "views", &[(1, 13), (2, 0)]);
}

#[test]
fn copy_delivers_losing_commit_to_other_branch() {
    let mut world = create_world(&[]);
    let branch = world.create_branch();
    world.commit_and_sync(FIRST, vec![update_issue(1, "title", 1)]);
    world.commit_statements(SECOND, vec![update_row("issue", 1, &[("title", 2), ("views", 15)])]);
    let mut delayed = world.clones[SECOND].clone();
    world.sync_clone(SECOND, THEIRS);
    assert!(world.push_commits(&delayed));
    delayed.branch_index = branch;
    assert!(world.push_commits(&delayed));
    world.merge_head(branch, 0, OURS);
    world.assert_choice_count(1);
    world.assert_column("issue", "title", &[(1, 1), (2, 0)]);
    world.assert_column("issue", "views", &[(1, 15), (2, 0)]);
}

#[test]
fn increment_is_not_restored_to_a_row_that_has_taken_its_key() {
    for has_later_increment in [false, true] {
        let mut world = create_upgraded_world(Migration::KeyUpdate);
        world.commit_statements(FIRST, vec![update_issue(1, "views", 15)]);
        assert!(world.revert_at(FIRST, 1));
        let swap_codes: Statement = Box::new(|rows| {
            [update_issue(1, "code", 2)(rows), update_issue(2, "code", 1)(rows)].concat()
        });
        world.commit_and_sync(SECOND, vec![swap_codes]);
        world.sync_clone(FIRST, THEIRS);
        if has_later_increment {
            world.commit_and_sync(FIRST, vec![update_issue(1, "views", 1)]);
        }
        assert!(!world.revert_at(FIRST, 2));
        world.assert_column("issue", "views", &[(1, has_later_increment.into()), (2, 10)]);
    }
}

#[test]
fn increment_is_not_restored_to_a_late_reinsert() {
    let mut world = create_upgraded_world(Migration::Summary);
    world.commit_statements(FIRST, vec![update_issue(2, "views", 5)]);
    assert!(world.revert_at(FIRST, 1));
    world.commit_and_sync(
        SECOND,
        vec![delete_row("issue", 2), insert_row("issue", 2, &[("owner", 1)])],
    );
    world.sync_clone(FIRST, THEIRS);
    world.commit_and_sync(FIRST, vec![update_issue(2, "views", 1)]);
    assert!(!world.revert_at(FIRST, 2));
    world.assert_column("issue", "views", &[(1, 10), (2, 1)]);
}
