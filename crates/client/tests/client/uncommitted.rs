//! Uncommitted changes keep their meaning through migrations, pulls and resets.

use itertools::iproduct;

use crate::crashes::checker::map_in_parallel;
use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "
    CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, title TEXT, n INTEGER DEFAULT 0 MERGE SUM, top INTEGER MERGE MAX);
    CREATE TABLE children (id TEXT PRIMARY KEY, parent TEXT REFERENCES t (id) ON DELETE CASCADE)";

const ROWS: &str = "INSERT INTO t VALUES ('1', 'one', 'old', 0, 0)";

const UNRELATED_MIGRATIONS: [&str; 3] = [
    "CREATE TABLE unrelated (id TEXT PRIMARY KEY)",
    "ALTER TABLE t ADD COLUMN unused TEXT DEFAULT 'x'",
    "CREATE INDEX by_title ON t (title)",
];

const REKEY: &str = "ALTER TABLE t REKEY id FROM (name)";

#[test]
fn edit_after_a_migration_cancels_an_uncommitted_write() {
    let edits = [
        (
            "INSERT INTO t (id, name, title) VALUES ('2', 'two', 'a')",
            "DELETE FROM t WHERE title = 'a'",
            "INSERT INTO t (id, name, title) VALUES ('2', 'two', 'b')",
            "one|old|1, two|b|0",
        ),
        (
            "UPDATE t SET title = 'a'",
            "UPDATE t SET title = 'old'",
            "UPDATE t SET title = 'b'",
            "one|b|1",
        ),
    ];
    let cases = iproduct!(UNRELATED_MIGRATIONS.into_iter().chain([REKEY]), edits, [false, true]);
    map_in_parallel(
        &Vec::from_iter(cases),
        |&(migration, (edit, undo, other, rows), should_reset)| {
            let (command, next) =
                if should_reset { ("commit", "HEAD~1") } else { ("edit", "HEAD") };
            let script = format!(
                "a {command} UPDATE t SET n = n + 1; {edit}
             c publish {migration}
             a migrate
             a reset {next}
             a edit {undo}
             a commit
             b commit {other}
             b migrate
             b sync
             a sync
             fresh SELECT name, title, n FROM t ORDER BY name => {rows}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        },
    );
}

#[test]
fn clone_is_clean_once_every_carried_write_is_undone() {
    let script = format!(
        "a edit DELETE FROM t
         c publish {REKEY}
         a migrate
         a revert HEAD => refused
         a edit INSERT INTO t VALUES (NULL, 'one', 'old', 0, 0)
         a SELECT dirty FROM anabranch_status => false
         b commit UPDATE t SET title = 'b'
         b migrate
         b sync
         a sync
         a SELECT title FROM t => b"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn undoing_a_carried_write_keeps_what_a_migration_derived_from_it() {
    let script = "
        a edit INSERT INTO children VALUES ('c', '1')
        c publish UPDATE t SET n = (SELECT count(*) FROM children WHERE parent = t.id)
        a migrate
        a push DELETE FROM children
        fresh SELECT n, (SELECT count(*) FROM children) FROM t => 1|0";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn only_the_last_uncommitted_value_meets_a_concurrent_write() {
    let script = "
        a edit UPDATE t SET title = 'draft'
        a edit UPDATE t SET title = 'final'
        b commit UPDATE t SET title = 'final'
        a commit
        b sync
        a sync
        fresh SELECT title FROM t => final";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn write_that_a_pull_hides_outlasts_the_revert_of_the_pulled_write() {
    let repeat = |sql, rows| (sql, sql, rows);
    let cases = [
        repeat("DELETE FROM t", "0|NULL|NULL"),
        repeat("UPDATE t SET title = 'new'", "1|new|0"),
        repeat("INSERT INTO t VALUES ('2', 'two', 'second', 0, 0)", "2|second|0"),
        ("UPDATE t SET top = 3", "UPDATE t SET top = 5", "1|old|3"),
    ];
    map_in_parallel(&cases, |(hidden, pulled, rows)| {
        let script = format!(
            "a edit {hidden}
             b push {pulled}
             a pull
             b revert HEAD
             b sync
             a pull
             a commit
             a sync
             fresh SELECT count(*), max(title), max(top) FROM t => {rows}"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    });
}

#[test]
fn clone_is_clean_once_every_uncommitted_write_has_lost() {
    let script = "
        a edit UPDATE t SET title = 'a'
        b push UPDATE t SET title = 'b'
        a pull theirs
        a SELECT title, dirty FROM t, anabranch_status => b|false";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn reinsert_in_the_transaction_of_its_delete_is_no_decrement() {
    let cases = [
        (format!("DELETE FROM t; {ROWS}"), "0|NULL"),
        (format!("DELETE FROM t; {ROWS}; UPDATE t SET n = n + 2"), "2|NULL"),
        (format!("DELETE FROM t; {ROWS}; INSERT INTO children VALUES ('new', '1')"), "0|new"),
        (
            format!("SAVEPOINT s; DELETE FROM t; {ROWS}; ROLLBACK TO s; UPDATE t SET n = n + 2"),
            "2|old",
        ),
    ];
    map_in_parallel(&cases, |(sql, rows)| {
        let script = format!(
            "b push INSERT INTO children VALUES ('old', '1')
             b push UPDATE t SET n = n + 1
             a sync
             a edit BEGIN; {sql}; COMMIT
             a pull
             a commit
             a reset HEAD~1
             b revert HEAD
             b sync
             a pull
             a commit
             a sync
             fresh SELECT n, (SELECT id FROM children) FROM t => {rows}"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    });
}

#[test]
fn increment_conflicts_with_a_reinsert_in_the_transaction_of_its_delete() {
    map_in_parallel(&[("ours", "0|NULL"), ("theirs", "3|old")], |(side, rows)| {
        let script = format!(
            "b push UPDATE t SET n = n + 1; INSERT INTO children VALUES ('old', '1')
             a sync
             a commit DELETE FROM t; {ROWS}
             b push UPDATE t SET n = n + 2
             a sync => conflict
             a choose {side}
             fresh SELECT n, (SELECT id FROM children) FROM t => {rows}"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    });
}
