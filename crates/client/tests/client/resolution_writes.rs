//! A resolution neither discards writes that have no conflict, nor counts its own writes wrongly.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT,
      state TEXT MERGE MAX, budget INTEGER NOT NULL MERGE SUM CHECK (budget >= 0));
    CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
    CREATE TABLE tags (id INTEGER PRIMARY KEY, event UUID REFERENCES events)";
const ROWS: &str = "INSERT INTO issues VALUES (1, NULL, NULL, 100)";
const INSERT: &str = "INSERT INTO issues VALUES (2, NULL, NULL, 0)";

#[test]
fn losing_side_of_equal_inserts_keeps_its_writes_to_other_cells() {
    for (side, owner) in [("theirs", "a"), ("ours", "b")] {
        let script = format!(
            "a commit {INSERT}
             b commit {INSERT}
             a push UPDATE issues SET owner = 'a', budget = budget + 1 WHERE id = 2
             b commit UPDATE issues SET state = 'closed', budget = budget + 4 WHERE id = 2
             b commit UPDATE issues SET owner = 'b' WHERE id = 2
             b choose {side}
             remote SELECT owner, state, budget FROM issues WHERE id = 2 => {owner}|closed|5"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn equal_insert_keeps_its_uncommitted_writes_to_other_cells() {
    let script = format!(
        "a commit {INSERT}
         b commit {INSERT}
         a push UPDATE issues SET owner = 'a' WHERE id = 2
         b edit UPDATE issues SET state = 'closed' WHERE id = 2
         b pull theirs
         b SELECT owner, state FROM issues WHERE id = 2 => a|closed"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn two_resolutions_of_one_conflict_do_not_both_change_a_counter() {
    let increment = "\nb commit UPDATE issues SET budget = budget + 1";
    for (resolution, later, ours, theirs) in [
        ("UPDATE issues SET budget = 0", "", 0, 0),
        ("UPDATE issues SET budget = 5", increment, 0, 6),
        ("theirs", "", 0, 30),
    ] {
        for (choice, expected) in
            [("ours", ours), ("theirs", theirs), ("UPDATE issues SET budget = 7", 7)]
        {
            let script = format!(
                "a push UPDATE issues SET budget = budget - 70
                 b commit UPDATE issues SET budget = budget - 60
                 b branch feature
                 b switch feature
                 b merge origin/main => conflict
                 b resolve {resolution}{later}
                 b switch main
                 b sync => conflict
                 b resolve UPDATE issues SET budget = 0
                 b merge feature => conflict
                 b conflicts => cell
                 b resolve {choice}
                 b sync
                 remote SELECT budget FROM issues => {expected}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn uncommitted_increment_is_resolved_with_sql() {
    let script = "a push UPDATE issues SET budget = budget - 70
         b edit UPDATE issues SET budget = budget - 60
         b pull => conflict
         b resolve UPDATE issues SET budget = 0
         b commit
         b sync
         remote SELECT budget FROM issues => 0";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn resolutions_of_different_conflicts_change_one_counter_only_in_turn() {
    let script = "a push UPDATE issues SET owner = 'a'
         b commit UPDATE issues SET owner = 'b'
         c commit UPDATE issues SET owner = 'c'
         b sync => conflict
         c sync => conflict
         b resolve UPDATE issues SET owner = 'all', budget = budget + 1
         c resolve UPDATE issues SET owner = 'all', budget = budget + 1
         b sync
         c stop => cell: issues 1
         c resolve UPDATE issues SET budget = budget + 1
         c sync
         remote SELECT owner, budget FROM issues => all|102";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn insert_of_an_sql_resolution_is_a_row_of_its_own_under_keep() {
    let insert = "INSERT INTO events (kind) VALUES ('edited')";
    for (first, second) in [("a", "b"), ("b", "a")] {
        let script = format!(
            "a push UPDATE issues SET owner = 'a'
             b commit UPDATE issues SET owner = 'b'
             b sync => conflict
             b resolve UPDATE issues SET owner = 'both'; {insert}
             a commit {insert}
             {first} sync
             {second} sync
             remote SELECT count(*) FROM events => 2"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_that_follows_the_push_of_its_parent_does_not_pass_to_an_identical_row() {
    let insert = "INSERT INTO events (kind) VALUES ('edited')";
    let script = format!(
        "a push {insert}
         b commit {insert}
         b push
         b SELECT count(*) FROM events => 2
         b push INSERT INTO tags SELECT 1, max(id) FROM events
         a push INSERT INTO tags SELECT 2, id FROM events
         remote SELECT count(DISTINCT event) FROM tags => 2"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn opposite_choices_about_one_key_update_do_not_duplicate_its_row() {
    let histories = [
        "a push UPDATE issues SET id = 2
         a push UPDATE issues SET title = 'theirs'
         b commit UPDATE issues SET title = 'ours'",
        "b push UPDATE issues SET id = 2
         a commit UPDATE issues SET title = 'theirs'
         a pull ours
         a sync
         b commit UPDATE issues SET title = 'ours'",
    ];
    let endings = [("b resolve ours\nb sync", "ours"), ("b pull theirs\nb sync", "theirs")];
    for (history, (ending, title)) in itertools::iproduct!(histories, endings) {
        let script = format!(
            "{history}
             b pull ours => conflict
             b resolve theirs => conflict
             {ending}
             remote SELECT title FROM issues => {title}"
        );
        let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)";
        run_scenario(schema, "INSERT INTO issues VALUES (1, 'first')", &script);
    }
}
