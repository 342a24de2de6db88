//! Concurrent updates of one reference leave it with a parent that one of their authors meant.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const BOARDS: &str = "CREATE TABLE boards (project TEXT, name TEXT, PRIMARY KEY (project, name));
    CREATE TABLE cards (id INTEGER PRIMARY KEY, project TEXT, board TEXT, title TEXT,
      FOREIGN KEY (project, board) REFERENCES boards)";
const BOARD_ROWS: &str =
    "INSERT INTO boards VALUES ('web', 'todo'), ('web', 'done'), ('api', 'todo'),
    ('api', 'done'); INSERT INTO cards VALUES (1, 'web', 'todo', 'old')";

#[test]
fn updates_of_different_columns_of_one_foreign_key_conflict() {
    for (resolution, expected) in [
        ("b finish ours => cards 1 board", "api|todo"),
        ("b finish theirs => cards 1 project", "web|done"),
        (
            "b stop => foreign_key: cards 1\nb resolve UPDATE cards SET project = 'api', board = 'done'\nb sync",
            "api|done",
        ),
    ] {
        let script = format!(
            "b commit UPDATE cards SET project = 'api'
             a push UPDATE cards SET board = 'done'
             {resolution}
             remote SELECT project, board FROM cards => {expected}"
        );
        run_scenario_with_migrations(BOARDS, BOARD_ROWS, &script);
    }
}

#[test]
fn updates_of_a_foreign_key_merge_if_one_author_meant_the_result() {
    for pushed in ["project = 'api'", "project = 'api', board = 'done'", "title = 'new'"] {
        let script = format!(
            "b commit UPDATE cards SET project = 'api', board = 'done'
             a push UPDATE cards SET {pushed}
             b sync
             remote SELECT project, board FROM cards => api|done"
        );
        run_scenario_with_migrations(BOARDS, BOARD_ROWS, &script);
    }
}

#[test]
fn action_does_not_overwrite_an_assignment_under_a_merge_rule() {
    let rows =
        "INSERT INTO users VALUES ('ann'), ('bob'), ('cy'); INSERT INTO issues VALUES (1, 'ann')";
    for (rule, later, resolution, expected) in [
        (
            "LATEST",
            "UPDATE users SET name = 'zoe' WHERE name = 'ann'",
            "b finish theirs => issues 1 owner, users ann, users zoe",
            "bob",
        ),
        (
            "MAX",
            "UPDATE users SET name = 'zoe' WHERE name = 'ann'",
            "b finish ours => issues 1 owner",
            "zoe",
        ),
        (
            "LATEST",
            "DELETE FROM users WHERE name = 'ann'",
            "b finish theirs => issues 1 owner, users ann",
            "bob",
        ),
        ("MAX", "UPDATE users SET name = 'al' WHERE name = 'ann'", "b sync", "bob"),
        ("LATEST", "UPDATE issues SET owner = 'cy'", "b sync", "cy"),
    ] {
        let schema = format!(
            "CREATE TABLE users (name TEXT PRIMARY KEY); CREATE TABLE issues (id INTEGER PRIMARY KEY,
               owner TEXT MERGE {rule} REFERENCES users ON UPDATE CASCADE ON DELETE SET NULL)"
        );
        let script = format!(
            "a push UPDATE issues SET owner = 'bob'
             b commit {later}
             {resolution}
             remote SELECT owner FROM issues => {expected}"
        );
        run_scenario_with_migrations(&schema, rows, &script);
    }
}

#[test]
fn choice_discards_all_written_columns_of_a_reference() {
    let script = "b commit UPDATE cards SET project = 'api', board = 'done', title = 'new'
        a push INSERT INTO boards VALUES ('web', 'doing'); UPDATE cards SET board = 'doing'
        b finish theirs => cards 1 board, cards 1 project
        remote SELECT project, board, title FROM cards => web|doing|new";
    run_scenario_with_migrations(BOARDS, BOARD_ROWS, script);
}

#[test]
fn references_that_share_an_unchanged_column_are_written_and_reverted_separately() {
    let schema = "CREATE TABLE users (tenant TEXT, name TEXT, PRIMARY KEY (tenant, name));
        CREATE TABLE issues (id INTEGER PRIMARY KEY, tenant TEXT, owner TEXT, reviewer TEXT,
          FOREIGN KEY (tenant, owner) REFERENCES users, FOREIGN KEY (tenant, reviewer) REFERENCES users)";
    let rows = "INSERT INTO users VALUES ('t', 'ann'), ('t', 'bob');
        INSERT INTO issues VALUES (1, 't', 'ann', 'ann')";
    let script = "a push UPDATE issues SET owner = 'bob' WHERE tenant = 't'
        b push UPDATE issues SET reviewer = 'bob' WHERE tenant = 't'
        a revert HEAD
        a sync
        remote SELECT owner, reviewer FROM issues => ann|bob";
    run_scenario(schema, rows, script);
}
