//! A write conflicts where a retirement has removed what its merge would need.

use crate::scenario::run_scenario;

const SCHEMA: &str =
    "CREATE TABLE issues (id INTEGER PRIMARY KEY, level INTEGER MERGE MAX, owner TEXT)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 9, NULL)";
const MIGRATIONS: [&str; 2] = [
    "ALTER TABLE issues REKEY uid FROM (id)",
    "CREATE TABLE copy (id INTEGER PRIMARY KEY, level INTEGER MERGE MAX, owner TEXT); \
     INSERT INTO copy SELECT * FROM issues; DROP TABLE issues; ALTER TABLE copy RENAME TO issues",
];

/// Runs `script` in clone `b`, which lacks the `late` commands of a retired version.
fn run_after_retirement(late: &str, script: &str) {
    for migration in MIGRATIONS {
        let script = format!(
            "{late}
            a sync
            a publish {migration}
            b migrate
            b sync
            c migrate
            c sync
            a retire 1
            {script}"
        );
        run_scenario(SCHEMA, "INSERT INTO issues VALUES (1, 0, NULL)", &script);
    }
}

const HIDDEN_MAXIMUM: &str =
    "c commit UPDATE issues SET level = 5\na push UPDATE issues SET level = 9";
const RESTORED_OWNER: &str =
    "c commit UPDATE issues SET owner = 'cy'\nc commit UPDATE issues SET owner = NULL";

#[test]
fn write_below_a_hidden_retired_maximum_conflicts() {
    for (side, level) in [("ours", 3), ("theirs", 9)] {
        let script = format!(
            "b commit UPDATE issues SET level = 3
            b sync => conflict
            b conflicts => cell
            b pull {side}
            b sync
            remote SELECT level FROM issues => {level}"
        );
        run_after_retirement(HIDDEN_MAXIMUM, &script);
    }
}

#[test]
fn sql_resolution_of_a_hidden_retired_maximum_starts_from_the_remote_value() {
    run_after_retirement(
        HIDDEN_MAXIMUM,
        "b commit UPDATE issues SET level = 3, owner = 'bob'
        b sync => conflict
        b resolve UPDATE issues SET level = level - 1
        b sync
        remote SELECT level, owner FROM issues => 8|bob",
    );
}

#[test]
fn write_that_agrees_with_the_retired_writes_merges() {
    run_after_retirement(
        HIDDEN_MAXIMUM,
        "b push UPDATE issues SET level = 7, owner = 'bob'\nremote SELECT level, owner FROM issues => 7|bob",
    );
}

#[test]
fn write_conflicts_with_retired_writes_that_restored_a_value() {
    for (sql, kind, result) in [
        ("UPDATE issues SET owner = 'bob'", "cell", "1|bob"),
        ("DELETE FROM issues", "existence", "0|NULL"),
    ] {
        let ours = match kind {
            "cell" => "b pull ours".to_owned(),
            _ => format!("b pull ours => conflict\nb pull theirs\nb commit {sql}"),
        };
        for (choice, expected) in [(&*ours, result), ("b pull theirs", "1|NULL")] {
            let script = format!(
                "b commit {sql}
                b sync => conflict
                b conflicts => {kind}
                {choice}
                b sync
                remote SELECT count(*), max(owner) FROM issues => {expected}"
            );
            run_after_retirement(RESTORED_OWNER, &script);
        }
    }
}

#[test]
fn write_that_lowers_an_undeliverable_maximum_conflicts() {
    for migration in ["CREATE TABLE unrelated (id INTEGER PRIMARY KEY)", MIGRATIONS[0]] {
        for (side, level) in [("ours", 5), ("theirs", 9)] {
            let script = format!(
                "b commit UPDATE issues SET level = 20
                a publish {migration}
                b migrate
                b commit UPDATE issues SET level = 5
                a retire 1
                b sync => version
                b sync => conflict
                b pull {side}
                b sync
                remote SELECT level FROM issues => {level}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn exchange_of_retired_parents_conflicts_with_their_children() {
    let schema = "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT, name TEXT);
        CREATE TABLE roles (user_id TEXT PRIMARY KEY REFERENCES users, role TEXT);
        CREATE TABLE posts (id INTEGER PRIMARY KEY, user_id TEXT REFERENCES users)";
    let rows =
        "INSERT INTO users VALUES ('1', 'sam', 'Ito'), ('2', 'kim', 'Roy'), ('3', 'ann', 'Lee');
        INSERT INTO roles SELECT id, 'guest' FROM users";
    for sql in [
        "UPDATE roles SET role = 'admin' WHERE user_id = (SELECT id FROM users WHERE name = ?)",
        "DELETE FROM roles WHERE user_id = (SELECT id FROM users WHERE name = ?)",
        "INSERT INTO posts SELECT 1, id FROM users WHERE name = ?",
    ] {
        for (name, outcome, count) in [("'Ito'", " => conflict", 0), ("'Lee'", "", 1)] {
            let script = format!(
                "b push UPDATE users SET login = iif(id = '1', 'kim', 'sam') WHERE id < '3'
                a publish ALTER TABLE users REKEY id FROM (login)
                a commit {}
                a retire 1
                a sync{outcome}
                a pull theirs
                a sync
                remote SELECT 3 - count(*) + (SELECT count(*) FROM posts) FROM roles WHERE role = 'guest' => {count}",
                sql.replace('?', name)
            );
            run_scenario(schema, rows, &script);
        }
    }
}

#[test]
fn hints_work_after_ours_is_refused_against_a_retired_cascade() {
    const RESTORE: &str =
        "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1, 'new'), (2, 1, 'new')";
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY); CREATE TABLE comments
        (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)";
    let rows = "INSERT INTO issues VALUES (1), (2);
        INSERT INTO comments VALUES (1, 1, NULL), (2, 1, NULL), (3, 2, NULL)";
    for (resolution, expected) in [("theirs", "3|new"), (RESTORE, "1|new, 2|new, 3|new")] {
        let script = format!(
            "b commit DELETE FROM issues WHERE id = 1
            all migrate
            a sync
            b sync
            a retire 1
            a commit UPDATE comments SET body = 'new'
            a pull ours => conflict
            a resolve {resolution}
            a sync
            remote SELECT id, body FROM comments => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn row_is_not_written_again_if_a_backfill_has_counted_its_retired_delete() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, body TEXT)";
    let rows = "INSERT INTO issues VALUES (1); INSERT INTO comments VALUES (1, 1, NULL)";
    let restoration =
        "REPLACE INTO comments VALUES (1, 1, 'edited'); UPDATE issues SET total = total + 1";
    for (resolution, expected) in [("theirs", "0|NULL"), (restoration, "1|edited")] {
        let script = format!(
            "b commit DELETE FROM comments
            a publish ALTER TABLE issues ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM; \
                UPDATE issues SET total = (SELECT count(*) FROM comments WHERE issue = issues.id)
            a sync
            b migrate
            b sync
            a retire 1
            a commit UPDATE comments SET body = 'edited'
            a pull ours => conflict
            a resolve {resolution}
            a sync
            remote SELECT total, (SELECT body FROM comments) FROM issues => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn child_is_not_written_again_for_a_row_that_replaced_its_parent() {
    let schema = "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT); CREATE TABLE grants
        (id INTEGER PRIMARY KEY, holder TEXT REFERENCES users ON DELETE CASCADE, role TEXT)";
    let rows =
        "INSERT INTO users VALUES ('al', 'Alice'); INSERT INTO grants VALUES (1, 'al', 'reader')";
    let insert = "INSERT INTO users VALUES ('al', 'Albert')";
    for (late, repetition, expected) in [
        (format!("DELETE FROM users\nb commit {insert}"), "a sync", "NULL"),
        (format!("DELETE FROM users; {insert}"), "a sync", "NULL"),
        (
            "DELETE FROM grants; UPDATE users SET name = 'Ali'".to_owned(),
            "a push INSERT INTO grants VALUES (1, 'al', 'admin')",
            "Ali",
        ),
    ] {
        let script = format!(
            "b commit {late}
            all migrate
            a sync
            b sync
            a retire 1
            a commit UPDATE grants SET role = 'admin'
            a stop => existence: grants 1
            a pull ours => conflict
            a pull theirs
            {repetition}
            remote SELECT max(name) FROM grants JOIN users ON holder = users.id => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn cascade_that_is_repeated_after_a_retired_write_ends_with_its_delete() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments
        (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)";
    let rows = "INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, NULL)";
    let update = "UPDATE issues SET title = 'kept'";
    for choices in [
        format!("a choose ours\nb commit {update}\nb choose ours"),
        format!("a pull ours\nb push {update}\na choose theirs"),
        format!("a branch delete\na choose ours\na revert delete\na push {update}"),
        format!(
            "a branch delete\na choose ours\na revert delete\na revert HEAD
             a SELECT count(*) FROM comments => 0\na revert HEAD\na repeat {update}"
        ),
    ] {
        let script = format!(
            "b commit UPDATE comments SET body = 'edited'
            all migrate
            a sync
            b sync
            a retire 1
            a commit DELETE FROM issues
            a stop => existence: comments 1
            a pull ours => conflict
            a pull theirs
            a commit DELETE FROM issues
            {choices}
            remote SELECT title, body FROM comments JOIN issues ON issues.id = issue => kept|edited"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn directly_deleted_child_does_not_return_unattended_with_a_parent_whose_cascade_met_a_retired_write()
 {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments
        (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)";
    let rows = "INSERT INTO issues VALUES (1, NULL); INSERT INTO comments VALUES (1, 1, NULL)";
    let update = "UPDATE issues SET title = 'kept'";
    for choices in [
        format!(
            "b commit {update}\nb pull ours => conflict\nb stop => existence: issues 1
             b resolve ours\nb repeat DELETE FROM comments"
        ),
        format!(
            "a sync\na revert delete => conflict\na commit INSERT INTO issues VALUES (1, NULL)
             a push {update}"
        ),
    ] {
        let script = format!(
            "b commit UPDATE comments SET body = 'edited'
            all migrate
            a sync
            c sync
            b sync
            a retire 1
            a commit DELETE FROM issues
            a stop => existence: comments 1
            a pull ours => conflict
            a pull theirs
            a commit DELETE FROM issues
            a branch delete
            a sync
            c repeat DELETE FROM comments
            {choices}
            remote SELECT title, (SELECT count(*) FROM comments) FROM issues => kept|0"
        );
        run_scenario(schema, rows, &script);
    }
}
