//! Uncommitted changes keep their meaning through migrations, pulls and resets.

use anabranch_client::{Error, MigrationSource, ResultSet, ScriptOptions, Side};
use itertools::iproduct;

use crate::crashes::checker::map_in_parallel;
use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, TestClone, assert_converged};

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
fn clone_is_clean_once_every_stashed_write_is_undone() {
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
fn undoing_a_stashed_write_keeps_what_a_migration_derived_from_it() {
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
        b commit UPDATE t SET title = 'final'
        a edit UPDATE t SET title = 'draft'
        a edit UPDATE t SET title = 'final'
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
        // The delete had the reverted increment.
        let pull = match sql.contains("ROLLBACK") {
            true => "a pull",
            false => "a stop => existence: t 1\na pull ours",
        };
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
             {pull}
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

#[test]
fn cancelled_write_stays_cancelled_after_a_reset_a_revert_or_an_abort() {
    let cases = [
        ("a commit\n a reset HEAD~1\n a commit\n a publish", "one|1"),
        ("a commit\n a revert HEAD\n a publish", "one|0"),
        ("a commit\n a revert HEAD\n a revert HEAD\n a publish", "one|1"),
        ("a abort\n a commit", "one|1"),
    ];
    map_in_parallel(&cases, |(commands, rows)| {
        let script = format!(
            "a edit UPDATE t SET n = n + 1; INSERT INTO t (id, name) VALUES ('2', 'two')
             a apply {REKEY}
             a edit DELETE FROM t WHERE name = 'two'
             {commands}
             a sync
             fresh SELECT name, n FROM t => {rows}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    });
}

#[test]
fn bulk_write_can_be_hidden_and_partly_cancelled() {
    let insert = "INSERT INTO t (id, name) WITH RECURSIVE series (n) AS \
        (SELECT 2 UNION ALL SELECT n + 1 FROM series WHERE n < 10005) SELECT 'k' || n, 'k' || n FROM series";
    let hidden = format!(
        "a edit {insert}
         b push {insert}
         a pull
         b revert HEAD
         b sync
         a commit
         a sync
         fresh SELECT count(*) FROM t => 10005"
    );
    let cancelled = format!(
        "a edit {insert}
         c publish {REKEY}
         a migrate
         a push DELETE FROM t WHERE name = 'k2'
         b commit INSERT INTO t (id, name) VALUES ('k2', 'other')
         b migrate
         b sync
         fresh SELECT count(*), sum(name = 'other') FROM t => 10005|1"
    );
    map_in_parallel(&[hidden, cancelled], |script| run_scenario(SCHEMA, ROWS, script));
}

#[test]
fn uncommitted_rows_must_meet_a_new_constraint() {
    let remote = Remote::start(&[SCHEMA, "CREATE UNIQUE INDEX by_name ON t (name)"], ROWS);
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO t (id, name) VALUES ('2', 'one')");
    let error = clone.migrate(MigrationSource::Files(&clone.migrations), None).unwrap_err();
    assert!(error.to_string().contains("UNIQUE"), "{error}");

    clone.run_sql("UPDATE t SET name = 'two' WHERE id = '2'");
    clone.migrate_to(2);
    clone.collect_garbage(false).unwrap();
    assert_eq!(clone.query("SELECT id FROM t WHERE name = 'two'"), "2");
    clone.verify().unwrap();
}

#[test]
fn reinsert_in_a_claim_is_no_decrement() {
    for (children_sql, child_count) in [("", 0), ("INSERT INTO children VALUES ('new', '1')", 1)] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [reverter, winner, loser] =
            ["reverter", "winner", "loser"].map(|name| remote.create_clone(name));
        let increment = reverter.commit_sql("UPDATE t SET n = n + 1");
        assert_converged(&remote, &[&reverter, &winner, &loser]);
        let run_claim = |clone: &TestClone| {
            let options = ScriptOptions {
                commit_message: Some("Reset"),
                is_claim: true,
                ..Default::default()
            };
            let sql = format!("DELETE FROM t WHERE id = '1'; {ROWS}; {children_sql}");
            clone.connect_sql()?.execute_script(&sql, options, &mut ResultSet::default()).map(drop)
        };
        run_claim(&winner).unwrap();
        assert_eq!(winner.count_unpushed(), 0);
        assert!(matches!(run_claim(&loser), Err(Error::ClaimLost(_))));
        assert_eq!(loser.query("SELECT n, dirty FROM t, anabranch_status"), "1|false");

        reverter.revert(&increment.to_string()).unwrap().unwrap();
        assert_eq!(remote.sync_until_conflict(&reverter), "existence: t 1");
        reverter.resolve(Side::Theirs, None, &[]).unwrap();
        assert_converged(&remote, &[&reverter, &winner, &loser]);
        let rows = loser.query("SELECT n, (SELECT count(*) FROM children) FROM t");
        assert_eq!(rows, format!("0|{child_count}"));
    }
}

#[test]
fn reset_keeps_a_removed_delete_apart_from_an_uncommitted_reinsert() {
    let script = format!(
        "b push UPDATE t SET n = n + 1
         a sync
         a commit DELETE FROM t
         a edit {ROWS}
         a reset HEAD~1
         a commit
         b revert HEAD
         b sync
         a stop => existence: t 1
         a choose ours
         fresh SELECT n FROM t => 0"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}
