//! A conflict that a later write has removed is not reported.

use crate::scenario::run_scenario;

#[test]
fn uncommitted_delete_and_insert_of_a_parent_merge_with_a_pulled_child() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER MERGE SUM);
        CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)";
    let rows = "INSERT INTO issues VALUES ('a-1', 'old', 10), ('a-2', 'other', 0)";
    let select = "SELECT title, views, comments.id FROM issues LEFT JOIN comments ON issue = issues.id \
        ORDER BY issues.id";
    for separator in ["; ", "\nb edit "] {
        for (theirs, pull) in [
            ("other", "b pull"),
            ("theirs", "b pull => conflict\nb conflicts => cell\nb resolve ours"),
        ] {
            let script = format!(
                "b edit DELETE FROM issues WHERE id = 'a-1'{separator}INSERT INTO issues VALUES ('a-1', 'new', 0)
                 b edit UPDATE issues SET title = 'ours' WHERE id = 'a-2'
                 a push INSERT INTO comments VALUES ('c-1', 'a-1'); UPDATE issues SET title = '{theirs}' WHERE id = 'a-2'
                 {pull}
                 b commit
                 b sync
                 remote {select} => new|0|c-1, ours|0|NULL"
            );
            run_scenario(schema, rows, &script);
        }
    }
}

const USERS: &str = "CREATE TABLE teams (id INTEGER PRIMARY KEY);
    CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, team INTEGER REFERENCES teams,
      low INTEGER, high INTEGER, CHECK (low <= high))";
const USER_ROWS: &str =
    "INSERT INTO teams VALUES (1), (2); INSERT INTO users VALUES (1, 'ada', NULL, 0, 9)";
const SELECT_USERS: &str = "SELECT * FROM users ORDER BY id";
const TAKE_LOGIN: &str = "UPDATE users SET login = 'sam'";
const INSERT_USER: &str = "INSERT INTO users VALUES (2, 'sam', 1, 0, 0)";

#[test]
fn violation_that_a_newer_version_corrects_is_no_conflict() {
    for (theirs, ours, correction, expected) in [
        (
            TAKE_LOGIN,
            INSERT_USER,
            "UPDATE users SET login = login || '2' WHERE id = 2",
            "1|sam|NULL|0|9, 2|sam2|1|0|0",
        ),
        (TAKE_LOGIN, INSERT_USER, "DELETE FROM users WHERE id = 2", "1|sam|NULL|0|9"),
        (
            "DELETE FROM teams WHERE id = 1",
            INSERT_USER,
            "UPDATE users SET team = 2 WHERE team = 1",
            "1|ada|NULL|0|9, 2|sam|2|0|0",
        ),
        (
            "UPDATE users SET high = 3",
            "UPDATE users SET low = 5",
            "UPDATE users SET low = 2",
            "1|ada|NULL|2|3",
        ),
    ] {
        for [first, second] in [["a", "b"], ["b", "a"]] {
            let script = format!(
                "a commit {theirs}
                 b commit {ours}
                 all migrate
                 b commit {correction}
                 {first} sync
                 {second} sync
                 remote {SELECT_USERS} => {expected}"
            );
            run_scenario(USERS, USER_ROWS, &script);
        }
    }
}

#[test]
fn corrected_violation_returns_with_a_revert_and_allows_later_writes() {
    let script = format!(
        "a push {TAKE_LOGIN}
         b commit {INSERT_USER}
         all migrate
         b commit UPDATE users SET login = 'sam2' WHERE id = 2
         b sync
         b revert HEAD~1 => conflict
         c sync
         c push UPDATE users SET login = login || '3' WHERE id = 2
         remote {SELECT_USERS} => 1|sam|NULL|0|9, 2|sam23|1|0|0"
    );
    run_scenario(USERS, USER_ROWS, &script);
}

#[test]
fn violating_row_that_a_migration_has_counted_is_not_removed_from_the_count() {
    let script = format!(
        "a push {TAKE_LOGIN}
         b commit {INSERT_USER}
         a publish ALTER TABLE teams ADD COLUMN size INTEGER NOT NULL DEFAULT 0 MERGE SUM; \
           UPDATE teams SET size = (SELECT count(*) FROM users WHERE team = teams.id)
         b migrate
         b commit DELETE FROM users WHERE id = 2; UPDATE teams SET size = size - 1 WHERE id = 1
         b sync => conflict
         b conflicts => unique"
    );
    run_scenario(USERS, USER_ROWS, &script);
}
