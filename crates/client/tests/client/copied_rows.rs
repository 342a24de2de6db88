//! A row that a migration only copies merges as if there were no migration, wherever that is applied.

use crate::scenario::run_scenario_with_migrations;

fn run_script(script: &str) {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT, peak INTEGER MERGE MAX,
            total INTEGER NOT NULL MERGE SUM);
        CREATE TABLE children (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE);
        CREATE TABLE tags (name TEXT PRIMARY KEY)";
    let rows = "INSERT INTO t VALUES (1, 'open', 0, 10); INSERT INTO tags VALUES ('bug')";
    run_scenario_with_migrations(schema, rows, script);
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
        a sync => conflict
        a choose theirs
        remote SELECT name FROM tags => bug",
    );
}

#[test]
fn two_reinserts_merge_without_the_deleted_counter() {
    run_script(
        "a commit DELETE FROM t
        a commit INSERT INTO t VALUES (1, 'new', 1, 1)
        b commit DELETE FROM t
        b push INSERT INTO t VALUES (1, 'new', 2, 2)
        a sync
        remote SELECT * FROM t => 1|new|2|3",
    );
}

#[test]
fn equal_values_merge_whatever_either_side_wrote_before() {
    run_script(
        "a commit UPDATE t SET state = 'closed'
        b push UPDATE t SET state = 'started'
        b push UPDATE t SET state = 'closed'
        a sync
        remote SELECT state FROM t => closed",
    );
}

#[test]
fn overwritten_update_of_a_deleted_row_can_be_reverted() {
    run_script(
        "a commit UPDATE t SET state = 'started'; DELETE FROM tags
        a branch first
        a commit UPDATE t SET state = 'closed'
        a commit DELETE FROM t
        a revert first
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
fn concurrent_child_refers_to_the_reinserted_parent() {
    run_script(
        "a commit INSERT INTO children VALUES (7, 1)
        b commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'open', -1, 2)
        b branch insertion
        b sync
        a sync
        remote SELECT * FROM t, children => 1|open|-1|2|7|1
        b sync
        b revert insertion => conflict
        b commit DELETE FROM children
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
        c sync => conflict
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
        a sync
        c revert HEAD
        c sync => conflict
        c choose ours
        remote SELECT peak FROM t => 1",
    );
}

#[test]
fn revert_of_a_superseded_delete_merges_with_a_concurrent_delete() {
    run_script(
        "a commit UPDATE t SET peak = 1
        b push DELETE FROM t
        a commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'new', 0, 0)
        b commit DELETE FROM t
        b revert HEAD~2
        a sync
        b sync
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
        b choose ours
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
        b choose ours => conflict
        b choose theirs
        remote SELECT * FROM t, children => 1|open|0|10|8|1",
    );
}

#[test]
fn resolving_a_disputed_update_keeps_the_writes_that_merge_by_a_rule() {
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
        remote SELECT total, peak FROM t => 14|4",
    );
}
