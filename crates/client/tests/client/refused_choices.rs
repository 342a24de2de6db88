//! A choice is refused if it would discard more than its conflicts name, and the hint delivers the work.

use itertools::iproduct;

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, state TEXT,
      stock INTEGER DEFAULT 0 MERGE SUM, high INTEGER MERGE MAX, low INTEGER MERGE MIN,
      note TEXT MERGE LATEST);
    CREATE TABLE parts (id INTEGER PRIMARY KEY, item INTEGER REFERENCES items ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO items VALUES
    (1, 'one', 'open', 10, 10, 10, NULL), (2, 'two', 'open', 10, 10, 10, NULL)";
const PARENTS: &str = "remote SELECT title FROM parts p JOIN items i ON item = i.id ORDER BY p.id";

#[test]
fn ours_does_not_delete_a_new_row_under_a_key_that_our_row_has_left() {
    for (command, commit) in [("commit", ""), ("edit", "\nb commit")] {
        let script = format!(
            "a push INSERT INTO items (id, title) VALUES (7, 'theirs'); INSERT INTO parts VALUES (1, 7)
             b commit INSERT INTO items (id, title) VALUES (7, 'ours'); INSERT INTO parts VALUES (2, 7)
             b {command} UPDATE items SET id = 8 WHERE id = 7
             b pull ours => conflict{commit}
             b choose theirs
             remote SELECT id, title FROM items WHERE id > 2 => 7|theirs, 8|ours"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &format!("{script}\n{PARENTS} => theirs, ours"));
        let script = script.replace("; INSERT INTO parts VALUES (1, 7)", "");
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_does_not_delete_the_successor_of_a_row_that_we_have_moved() {
    let script = "a push DELETE FROM items WHERE id = 1
         a push INSERT INTO items (id, title) VALUES (1, 'new')
         b commit UPDATE items SET id = 8 WHERE id = 1
         b pull ours => conflict
         b resolve UPDATE items SET id = 9 WHERE id = 1
         b sync
         remote SELECT id, title FROM items => 2|two, 8|one, 9|new";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn ours_moves_a_row_that_both_sides_have_inserted() {
    let script = "a push INSERT INTO items (id, title) VALUES (7, 'equal')
         b commit INSERT INTO items (id, title) VALUES (7, 'equal')
         b commit UPDATE items SET id = 8 WHERE id = 7
         b choose ours
         remote SELECT id FROM items => 1, 2, 8";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn ours_does_not_discard_the_other_cells_of_a_row_that_both_sides_have_moved() {
    let script = "a push UPDATE items SET id = 3, title = 'new', stock = stock + 100 WHERE id = 1
         b commit UPDATE items SET id = 4 WHERE id = 1
         b commit UPDATE items SET id = 5 WHERE id = 4
         b choose ours => conflict
         b choose theirs
         remote SELECT id, title, stock FROM items => 2|two|10, 3|new|110";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn ours_wins_against_a_key_update_if_it_has_written_the_same_cells_or_deleted_the_row() {
    let writes = [
        ("UPDATE items SET title = 'ours' WHERE id = 4", "2|two, 4|ours"),
        ("DELETE FROM items WHERE id = 4", "2|two"),
    ];
    for ((write, expected), command) in iproduct!(writes, ["edit", "commit"]) {
        let script = format!(
            "a push UPDATE items SET id = 3, title = 'theirs' WHERE id = 1
             b {command} UPDATE items SET id = 4 WHERE id = 1
             b commit {write}
             b choose ours
             remote SELECT id, title FROM items => {expected}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_does_not_discard_a_cell_that_the_net_change_of_a_swap_omits() {
    let script =
        "a commit UPDATE items SET id = 3 - id; UPDATE items SET state = 'done' WHERE id = 2
         b commit UPDATE items SET note = 'ours' WHERE id = 2
         a sync
         b choose ours => conflict
         b choose theirs
         remote SELECT id, title, state FROM items => 1|two|open, 2|one|done";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn ours_against_a_key_update_follows_the_merge_rules_of_the_other_cells() {
    for (column, prevailing, other) in [("high", 99, 20), ("low", 1, 5)] {
        let script = format!(
            "a push UPDATE items SET id = 3, {column} = {prevailing} WHERE id = 1
             b commit UPDATE items SET {column} = {other} WHERE id = 1
             b pull ours => conflict
             b resolve UPDATE items SET id = 1 WHERE id = 3
             b sync
             remote SELECT id, {column} FROM items => 1|{prevailing}, 2|10"
        );
        run_scenario(SCHEMA, ROWS, &script);
        let script = format!(
            "a push UPDATE items SET id = 3, {column} = {other} WHERE id = 1
             b commit UPDATE items SET {column} = {prevailing} WHERE id = 1
             b choose ours
             remote SELECT id, {column} FROM items => 1|{prevailing}, 2|10"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_does_not_discard_the_other_cells_of_a_moved_row_that_we_never_had() {
    let script = "a commit INSERT INTO items (id, title) VALUES (7, 'theirs')
         a commit UPDATE items SET id = 8, stock = 100 WHERE id = 7
         b commit INSERT INTO items (id, title) VALUES (8, 'ours')
         a sync
         b choose ours => conflict
         b choose theirs
         remote SELECT id, stock FROM items WHERE title = 'theirs' => 8|100";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn ours_does_not_compare_maximums_across_a_migration_that_computes_them() {
    let script = "a push UPDATE items SET id = 3, high = 99 WHERE id = 1
         b commit UPDATE items SET title = 'ours' WHERE id = 1
         a publish UPDATE items SET high = high * 100
         b migrate
         b commit UPDATE items SET high = 2000 WHERE id = 1
         b choose ours => conflict
         b choose theirs
         remote SELECT high FROM items WHERE id = 3 => 9900";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn ours_deletes_a_row_whose_key_update_has_lost() {
    let script = "b push UPDATE items SET id = 4 WHERE id = 1
         a commit UPDATE items SET id = 5, title = 'theirs' WHERE id = 1
         b commit DELETE FROM items WHERE id = 4
         a choose ours
         b choose ours
         remote SELECT id FROM items => 2";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn child_merges_with_the_restoration_of_an_equal_key_update() {
    let script = format!(
        "a push UPDATE items SET id = 3 WHERE id = 1
         b commit UPDATE items SET id = 3 WHERE id = 1
         b choose ours
         a commit UPDATE items SET state = 'done' WHERE id = 3
         a choose ours
         b push INSERT INTO parts VALUES (1, 3)
         {PARENTS} => one"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn choice_that_an_automatic_resolution_undoes_is_refused() {
    let schema = "CREATE TABLE projects (id INTEGER PRIMARY KEY);
        CREATE TABLE issues (id INTEGER PRIMARY KEY,
          project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)";
    let rows = "INSERT INTO projects VALUES (1); INSERT INTO issues VALUES (2, 1, 'old')";
    for (resolution, expected) in [("theirs", "old|1|1"), ("DELETE FROM issues", "new|0|0")] {
        let script = format!(
            "a push INSERT INTO comments VALUES (1, 2)
             b commit DELETE FROM projects
             all migrate
             b commit INSERT INTO issues (id, title) VALUES (2, 'new')
             b choose ours => conflict
             b resolve ours => conflict
             b resolve ours issues => conflict
             b conflicts => foreign_key
             b SELECT title FROM issues => new
             b resolve {resolution}
             b sync
             remote SELECT title, (SELECT count(*) FROM projects), (SELECT count(*) FROM comments) \
               FROM issues => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}
