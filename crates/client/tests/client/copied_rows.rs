//! A row that a migration only copies merges as if there were no migration, wherever that is applied.
//!
//! The exception is a conflict that exists at only one of the two versions, or that a newer write supersedes.

use crate::scenario::run_scenario_by_migration_index;

fn run_script(script: &str) {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT, peak INTEGER MERGE MAX,
            total INTEGER NOT NULL MERGE SUM);
        CREATE TABLE children (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE);
        CREATE TABLE tags (name TEXT PRIMARY KEY)";
    let rows = "INSERT INTO t VALUES (1, 'open', 0, 10); INSERT INTO tags VALUES ('bug')";
    run_scenario_by_migration_index(schema, rows, script);
}

#[test]
fn delete_conflicts_with_an_update_that_changes_no_value() {
    run_script(
        "a commit UPDATE t SET peak = 2
        b commit UPDATE t SET peak = 3
        b push DELETE FROM t
        a sync => conflict
        a choose ours
        remote SELECT peak FROM t => 3",
    );
}

#[test]
fn delete_conflicts_with_a_reinsert() {
    run_script(
        "a commit DELETE FROM tags
        b commit DELETE FROM tags
        b push INSERT INTO tags VALUES ('bug')
        @!2 a sync => conflict
        @2 a sync
        a choose theirs
        remote SELECT name FROM tags => bug",
    );
}

#[test]
fn losing_reinsert_leaves_the_other_without_the_deleted_counter() {
    run_script(
        "a commit DELETE FROM t
        a commit INSERT INTO t VALUES (1, 'new', 1, 1)
        b commit DELETE FROM t
        b push INSERT INTO t VALUES (1, 'new', 2, 2)
        a stop => existence: t 1
        a finish theirs => t 1
        remote SELECT * FROM t => 1|new|2|2
        a repeat UPDATE t SET total = total + 1
        remote SELECT * FROM t => 1|new|2|3",
    );
}

#[test]
fn equal_values_merge_whatever_either_side_wrote_before_at_their_version() {
    run_script(
        "a commit UPDATE t SET state = 'closed'
        b push UPDATE t SET state = 'started'
        b push UPDATE t SET state = 'closed'
        @!2 a sync
        @2 a stop => cell: t 1
        @2 a finish theirs => t 1 state
        remote SELECT state FROM t => closed",
    );
}

#[test]
fn overwritten_update_of_a_deleted_row_is_reverted_after_the_later_commits() {
    run_script(
        "a commit UPDATE t SET state = 'started'; DELETE FROM tags
        a branch first
        a commit UPDATE t SET state = 'closed'
        a branch second
        a commit DELETE FROM t
        a revert first => conflict
        a revert HEAD
        a revert second
        a revert first
        a SELECT state FROM t => open
        a commit DELETE FROM t
        a sync
        remote SELECT name, (SELECT count(*) FROM t) FROM tags => bug|0",
    );
}

#[test]
fn losing_reinsert_keeps_the_updates_before_its_delete() {
    run_script(
        "b push UPDATE t SET total = total + 1
        a commit UPDATE t SET peak = 5
        a commit DELETE FROM t
        a commit INSERT INTO t VALUES (1, 'new', 0, 0)
        a commit UPDATE t SET state = 'closed'
        a choose theirs
        remote SELECT * FROM t => 1|open|5|11",
    );
}

#[test]
fn concurrent_child_conflicts_with_the_reinserted_parent() {
    run_script(
        "a commit INSERT INTO children VALUES (7, 1)
        b commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'open', -1, 2)
        b branch insertion
        b sync
        a stop => foreign_key: children 7, t 1
        a finish theirs => children 7
        a repeat INSERT INTO children VALUES (7, 1)
        remote SELECT * FROM t, children => 1|open|-1|2|7|1
        b sync
        b revert insertion => conflict
        b commit DELETE FROM children
        @8,9,10,11 b revert insertion => conflict
        @8,9,10,11 b reset --hard HEAD~1
        @8,9,10,11 a revert HEAD
        @8,9,10,11 a sync
        @8,9,10,11 b sync
        b revert insertion
        b sync
        remote SELECT count(*) FROM t => 0",
    );
}

#[test]
fn branch_merge_confirms_a_winning_delete_of_an_older_version() {
    run_script(
        "a branch topic
        b commit DELETE FROM t
        c commit UPDATE t SET total = total + 1
        b sync
        a switch topic
        a commit UPDATE t SET state = 'topic'
        a switch main
        a sync
        a merge topic ours
        c choose ours
        a sync => conflict
        a choose ours
        remote SELECT count(*) FROM t => 0",
    );
}

#[test]
fn revert_conflicts_with_a_branch_merge_that_its_write_won() {
    run_script(
        "a branch topic
        a switch topic
        a commit DELETE FROM t
        b push UPDATE t SET peak = 1
        c push UPDATE t SET total = total + 1
        c revert HEAD
        a switch main
        a sync
        a merge topic ours
        a sync
        @!4 c sync => conflict
        @4 c sync
        c choose ours
        remote SELECT peak, total FROM t => 1|10",
    );
}

#[test]
fn side_whose_delete_won_keeps_it_against_the_opposite_resolution() {
    run_script(
        "b commit UPDATE t SET state = 'b'
        a commit DELETE FROM t
        a branch topic
        b sync
        a switch topic
        a merge origin/main theirs
        a switch main
        a choose ours
        a merge topic => conflict
        a merge topic ours
        a sync
        remote SELECT count(*) FROM t => 0",
    );
}

#[test]
fn reverted_delete_exposes_an_update_that_other_deletes_did_not_see() {
    run_script(
        "c commit UPDATE t SET peak = 1
        a commit DELETE FROM t
        c push DELETE FROM t
        b push DELETE FROM t
        @!2 a sync
        @2 a stop => existence: t 1
        @2 a finish theirs => t 1
        c revert HEAD
        c sync => conflict
        c choose ours
        remote SELECT peak FROM t => 1",
    );
}

#[test]
fn revert_of_a_superseded_delete_is_refused() {
    run_script(
        "a commit UPDATE t SET peak = 1
        b push DELETE FROM t
        a commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'new', 0, 0)
        b commit DELETE FROM t
        b revert HEAD~2 => conflict
        @!2 a sync
        @2 a finish theirs => t 1, t 1 peak
        @!4 b sync
        @4 b stop => existence: t 1
        @4 b finish theirs => t 1
        remote SELECT count(*) FROM t => 0",
    );
}

#[test]
fn reinsert_wins_against_a_child_that_restored_the_row() {
    run_script(
        "a push INSERT INTO children VALUES (7, 1)
        b sync
        a commit INSERT INTO children VALUES (8, 1)
        b push DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'open', 0, 0)
        a choose ours
        b finish ours => children 8
        remote SELECT *, (SELECT count(*) FROM children) FROM t => 1|open|0|0|0
        b repeat INSERT INTO children VALUES (8, 1)
        remote SELECT * FROM t, children => 1|open|0|0|8|1",
    );
}

#[test]
fn different_reinsert_does_not_take_a_child_that_restored_the_row() {
    run_script(
        "a commit INSERT INTO children VALUES (8, 1)
        b push DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'new', 0, 0)
        a choose ours
        @!2 b stop => existence: t 1
        @2 b stop => cell: t 1
        b finish theirs => t 1
        remote SELECT * FROM t, children => 1|open|0|10|8|1",
    );
}

#[test]
fn resolving_a_disputed_update_keeps_the_other_increments() {
    run_script(
        "b push UPDATE t SET total = total + 1, peak = 1
        a sync
        c sync
        b commit UPDATE t SET total = total + 4, peak = 4
        b commit DELETE FROM t
        a revert HEAD
        c revert HEAD
        c commit INSERT INTO children VALUES (7, 1)
        a push UPDATE t SET state = 'closed'
        b sync => conflict
        b choose ours
        c sync => conflict
        c choose ours
        @!1,2,3 remote SELECT total, peak FROM t => 14|0
        @!1,2,3 c repeat UPDATE t SET peak = 4
        remote SELECT total, peak FROM t => 14|4",
    );
}
