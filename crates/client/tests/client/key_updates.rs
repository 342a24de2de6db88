//! An update of a key is one write, together with the effects of its `ON UPDATE` actions.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT,
      total INTEGER NOT NULL DEFAULT 5 MERGE SUM);
    CREATE TABLE roles (
      user_id INTEGER REFERENCES users ON UPDATE CASCADE, role TEXT, PRIMARY KEY (user_id, role));
    CREATE TABLE posts (
      id INTEGER PRIMARY KEY,
      author TEXT REFERENCES users (name) ON UPDATE CASCADE,
      editor TEXT REFERENCES users (name) ON UPDATE SET NULL,
      user_id INTEGER, role TEXT,
      FOREIGN KEY (user_id, role) REFERENCES roles ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO users (id, name) VALUES (1, 'ann'), (2, 'bob');
    INSERT INTO roles VALUES (1, 'admin'), (2, 'admin');
    INSERT INTO posts VALUES (1, 'ann', 'ann', 1, 'admin'), (2, 'bob', 'bob', 2, 'admin')";
const EDIT_NOTE: &str = "UPDATE users SET note = 'edited' WHERE id = 1";

#[test]
fn rejected_update_is_undone_with_its_foreign_key_actions() {
    for theirs in [
        "INSERT INTO users (id, name) VALUES (3, 'ANN')",
        "INSERT INTO posts (id, author) VALUES (3, 'ann')",
    ] {
        let script = format!(
            "a push {theirs}
             b commit UPDATE users SET name = upper(name)
             b choose theirs
             remote SELECT author, editor FROM posts WHERE id < 3 => ann|ann, BOB|NULL"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn new_child_wins_against_the_removal_of_a_referenced_unique_value() {
    for removal in [
        "UPDATE users SET name = 'cat' WHERE id = 1",
        "DELETE FROM posts; DELETE FROM roles; DELETE FROM users WHERE id = 1",
    ] {
        let script = format!(
            "a push {removal}
             b commit INSERT INTO posts (id, author) VALUES (3, 'ann')
             b choose ours
             remote SELECT name FROM users ORDER BY id => ann, bob
             remote SELECT DISTINCT author FROM posts WHERE id <> 2 => ann"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn rejected_primary_key_update_leaves_the_row_only_at_its_old_key() {
    let update = "UPDATE users SET id = -id";
    for (theirs, ours, side) in [(EDIT_NOTE, update, "theirs"), (update, EDIT_NOTE, "ours")] {
        let script = format!(
            "a push {theirs}
             b commit {ours}
             b choose {side}
             remote SELECT id, note FROM users ORDER BY id => -2|NULL, 1|edited
             remote SELECT user_id FROM roles ORDER BY 1 => -2, 1
             remote SELECT user_id FROM posts ORDER BY id => 1, -2"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn row_returns_to_its_old_key_if_the_new_key_is_taken() {
    let script = "
        a push INSERT INTO users (id, name) VALUES (3, 'cat')
        b edit UPDATE users SET id = 3, note = 'moved' WHERE id = 1
        b commit
        b reset HEAD~1
        b commit
        b choose theirs
        remote SELECT id, name, total FROM users ORDER BY id => 1|ann|5, 2|bob|5, 3|cat|5
        remote SELECT user_id FROM roles ORDER BY 1 => 1, 2";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn row_that_left_a_conflicting_key_outlives_its_rejected_insert() {
    let script = "
        a push INSERT INTO users (id, name) VALUES (3, 'cat')
        b commit INSERT INTO users (id, name) VALUES (3, 'dan'); INSERT INTO roles VALUES (3, 'new')
        b commit UPDATE users SET id = 4 WHERE id = 3
        b choose theirs
        remote SELECT id, name FROM users WHERE id > 2 ORDER BY id => 3|cat, 4|dan
        remote SELECT user_id FROM roles WHERE role = 'new' => 4";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn equal_primary_key_updates_do_not_add_their_counters() {
    let script = "
        a push UPDATE users SET id = 3 WHERE id = 1
        b commit UPDATE users SET id = 3 WHERE id = 1
        b choose theirs
        remote SELECT id, total FROM users ORDER BY id => 2|5, 3|5
        remote SELECT user_id FROM posts ORDER BY id => 3, 2";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn insert_that_no_update_moved_outlives_a_rejected_delete() {
    let script = format!(
        "a push {EDIT_NOTE}
         b edit REPLACE INTO users (id) SELECT id + 1 FROM users; DELETE FROM users WHERE id = 1
         b commit UPDATE users SET note = id WHERE id = 2
         b choose theirs
         remote SELECT id, note FROM users ORDER BY id => 1|edited, 2|2"
    );
    run_scenario(SCHEMA, "INSERT INTO users (id) VALUES (1)", &script);
}

#[test]
fn one_row_of_a_bulk_primary_key_update_is_rejected() {
    let rows = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 6000)
        INSERT INTO users (id) SELECT i FROM s";
    let script = format!(
        "a push {EDIT_NOTE}
         b commit UPDATE users SET id = id + 10000
         b choose theirs
         remote SELECT id FROM users WHERE id < 10003 ORDER BY id => 1, 10002
         remote SELECT count(*) FROM users => 6000"
    );
    run_scenario(SCHEMA, rows, &script);
}
