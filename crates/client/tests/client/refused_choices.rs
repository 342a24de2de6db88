//! A choice is refused if it would discard more than its conflicts name, and the hint delivers the work.

use anabranch_client::{ConflictPolicy, Side};
use itertools::{Itertools, iproduct};

use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, assert_converged};

const SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, state TEXT,
      stock INTEGER DEFAULT 0 MERGE SUM, high INTEGER MERGE MAX, low INTEGER MERGE MIN,
      note TEXT MERGE LATEST);
    CREATE TABLE parts (id INTEGER PRIMARY KEY, item INTEGER REFERENCES items ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO items VALUES
    (1, 'one', 'open', 10, 10, 10, NULL), (2, 'two', 'open', 10, 10, 10, NULL)";
const PARENTS: &str = "remote SELECT title FROM parts p JOIN items i ON item = i.id ORDER BY p.id";

#[test]
fn ours_lists_a_new_row_that_loses_a_key_which_our_row_has_left() {
    let schema = [SCHEMA, "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)"];
    let children = ["; INSERT INTO parts VALUES (1, 7)", ""];
    for (child, is_committed, migration_index) in iproduct!(children, [true, false], 0..4) {
        let remote = Remote::start(&schema, ROWS);
        let [a, b] = ["a", "b"].map(|name| remote.create_clone(name));
        let migrate = |index| {
            if index == migration_index {
                remote.upgrade_to(2);
                [&a, &b].iter().for_each(|clone| _ = clone.migrate_to(2));
            }
        };
        let insert = format!("INSERT INTO items (id, title) VALUES (7, 'theirs'){child}");
        let their_commit = a.commit_sql(&insert);
        a.sync();
        migrate(0);
        b.commit_sql(
            "INSERT INTO items (id, title) VALUES (7, 'ours'); INSERT INTO parts VALUES (2, 7)",
        );
        migrate(1);
        b.run_sql("UPDATE items SET id = 8 WHERE id = 7");
        if is_committed {
            b.commit("Move").unwrap();
        }
        migrate(2);
        let discarded = b.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap().writes.discarded;
        assert!(discarded.iter().all(|write| write.commit == their_commit));
        let tables = discarded.iter().map(|write| &write.table).join(", ");
        assert_eq!(tables, if child.is_empty() { "items" } else { "items, parts" });
        assert_eq!(b.query("SELECT id, title FROM items WHERE id > 2"), "8|ours");
        b.commit_sql(&insert);
        assert_converged(&remote, &[&b, &a]);
        assert_eq!(a.query("SELECT id, title FROM items WHERE id > 2"), "7|theirs, 8|ours");
        let parents = if child.is_empty() { "ours" } else { "theirs, ours" };
        assert_eq!(a.query(&PARENTS.replace("remote ", "")), parents);
    }
}

#[test]
fn successor_of_a_row_that_we_have_moved_loses_with_its_key() {
    let script = "a push DELETE FROM items WHERE id = 1
         a push INSERT INTO items (id, title) VALUES (1, 'new')
         b commit UPDATE items SET id = 8 WHERE id = 1
         b stop => existence: items 1
         b choose ours
         remote SELECT id, title FROM items => 2|two, 8|one
         b push INSERT INTO items (id, title) VALUES (9, 'new')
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
fn ours_wins_against_a_key_update_with_an_edit_once_that_is_listed() {
    let writes = [
        ("UPDATE items SET title = 'ours' WHERE id = 4", "2|two, 4|ours"),
        ("DELETE FROM items WHERE id = 4", "2|two"),
    ];
    for ((write, expected), command) in iproduct!(writes, ["edit", "commit"]) {
        let script = format!(
            "a push UPDATE items SET id = 3, title = 'theirs' WHERE id = 1
             b {command} UPDATE items SET id = 4 WHERE id = 1
             b commit {write}
             b stop ours => existence: items 1
             b resolve ours
             b sync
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
fn ours_against_a_key_update_stops_for_its_edit_of_a_cell_with_a_merge_rule() {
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
             b stop ours => existence: items 1
             b resolve ours
             b sync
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
         b stop ours => existence: items 4
         b resolve ours
         b sync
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
fn late_cascade_wins_against_a_child_although_its_row_was_inserted_again() {
    let schema = "CREATE TABLE projects (id INTEGER PRIMARY KEY);
        CREATE TABLE issues (id INTEGER PRIMARY KEY,
          project INTEGER REFERENCES projects ON DELETE CASCADE, title TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)";
    let rows = "INSERT INTO projects VALUES (1); INSERT INTO issues VALUES (2, 1, 'old')";
    for (side, expected) in [("theirs", "old|1|1"), ("ours", "new|0|0")] {
        let script = format!(
            "a push INSERT INTO comments VALUES (1, 2)
             b commit DELETE FROM projects
             all migrate
             b commit INSERT INTO issues (id, title) VALUES (2, 'new')
             b stop => foreign_key: comments 1, issues 2
             b choose {side}
             remote SELECT title, (SELECT count(*) FROM projects), (SELECT count(*) FROM comments) \
               FROM issues => {expected}"
        );
        run_scenario(schema, rows, &script);
    }
}
