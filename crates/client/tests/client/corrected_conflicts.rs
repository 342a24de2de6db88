//! A conflict that a later write has removed is not reported.

use crate::scenario::run_scenario;

#[test]
fn uncommitted_delete_and_insert_of_a_parent_take_a_pulled_child_only_by_assignment() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER MERGE SUM);
        CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)";
    let rows = "INSERT INTO issues VALUES ('a-1', 'old', 10), ('a-2', 'other', 0)";
    let select = "SELECT title, views, comments.id FROM issues LEFT JOIN comments ON issue = issues.id \
        ORDER BY issues.id";
    for separator in ["; ", "\nb edit "] {
        for (theirs, pull) in [
            ("other", "b stop => foreign_key: comments c-1, issues a-1"),
            ("theirs", "b stop => cell: issues a-2\nb resolve ours\nb conflicts => foreign_key"),
        ] {
            let script = format!(
                "b edit DELETE FROM issues WHERE id = 'a-1'{separator}INSERT INTO issues VALUES ('a-1', 'new', 0)
                 b edit UPDATE issues SET title = 'ours' WHERE id = 'a-2'
                 a push INSERT INTO comments VALUES ('c-1', 'a-1'); UPDATE issues SET title = '{theirs}' WHERE id = 'a-2'
                 {pull}
                 b resolve UPDATE comments SET issue = 'a-1'
                 b commit
                 b sync
                 remote {select} => new|0|c-1, ours|0|NULL"
            );
            run_scenario(schema, rows, &script);
        }
    }
}

const USERS: &str = "CREATE TABLE teams (id INTEGER PRIMARY KEY);
    CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, team INTEGER REFERENCES teams)";
const USER_ROWS: &str = "INSERT INTO teams VALUES (1); INSERT INTO users VALUES (1, 'ada', NULL)";
const SELECT_USERS: &str = "SELECT * FROM users ORDER BY id";
const INSERT_USER: &str = "INSERT INTO users VALUES (2, 'sam', 1)";

#[test]
fn corrected_violation_is_resolved_by_repeating_the_correction() {
    let correction = "UPDATE users SET login = 'sam2' WHERE id = 2";
    let script = format!(
        "a push UPDATE users SET login = 'sam'
         b commit {INSERT_USER}
         all migrate
         b commit {correction}
         b sync => conflict
         b resolve {correction}
         b sync
         remote {SELECT_USERS} => 1|sam|NULL, 2|sam2|1"
    );
    run_scenario(USERS, USER_ROWS, &script);
}

#[test]
fn correction_that_needs_a_new_parent_leaves_a_resolvable_conflict() {
    let script = format!(
        "b commit DELETE FROM teams WHERE id = 1
         a push {INSERT_USER}
         all migrate
         a push INSERT INTO teams VALUES (3); UPDATE users SET team = 3 WHERE id = 2
         b sync => conflict
         b conflicts => foreign_key
         b resolve theirs
         b sync
         remote {SELECT_USERS} => 1|ada|NULL, 2|sam|3
         remote SELECT * FROM teams => 1, 3"
    );
    run_scenario(USERS, USER_ROWS, &script);
}

#[test]
fn losing_row_does_not_retract_the_parent_of_its_correction() {
    let script = format!(
        "a push DELETE FROM teams WHERE id = 1
         b commit {INSERT_USER}
         all migrate
         b commit INSERT INTO teams VALUES (3); INSERT INTO users VALUES (3, 'kim', 3)
         b commit UPDATE users SET team = 3 WHERE id = 2
         b choose theirs
         remote {SELECT_USERS} => 1|ada|NULL, 3|kim|3"
    );
    run_scenario(USERS, USER_ROWS, &script);
}
