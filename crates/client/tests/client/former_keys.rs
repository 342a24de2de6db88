//! A write to a key from which a concurrent update moved the row never reaches another row.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "
    CREATE TABLE steps (id INTEGER PRIMARY KEY, title TEXT, state TEXT,
      minutes INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE notes (id TEXT PRIMARY KEY,
      step INTEGER REFERENCES steps ON UPDATE CASCADE ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO steps VALUES (1, 'build', 'open', 10), (2, 'test', 'open', 30);
    INSERT INTO notes VALUES ('of build', 1), ('of test', 2)";
const SELECT_STEPS: &str = "SELECT id, title, state, minutes FROM steps ORDER BY id";
const SELECT_NOTES: &str =
    "SELECT notes.id, title FROM notes JOIN steps ON step = steps.id ORDER BY notes.id";

#[test]
fn renumbering_and_concurrent_update_conflict_and_either_is_undone_whole() {
    let renumberings = [
        ("UPDATE steps SET id = id + 1", "2|build|open|10, 3|test|open|30"),
        ("UPDATE steps SET id = 3 - id", "1|test|open|30, 2|build|open|10"),
    ];
    let updates = [
        ("UPDATE steps SET state = 'done' WHERE id = 2", "1|build|open|10, 2|test|done|30"),
        ("UPDATE steps SET minutes = minutes + 5 WHERE id = 2", "1|build|open|10, 2|test|open|35"),
    ];
    for renumbering in renumberings {
        for update in updates {
            for (theirs, ours) in [(renumbering, update), (update, renumbering)] {
                for (side, expected) in [("theirs", theirs.1), ("ours", ours.1)] {
                    let script = format!(
                        "a push {}
                         b commit {}
                         b choose {side}
                         remote {SELECT_STEPS} => {expected}
                         remote {SELECT_NOTES} => of build|build, of test|test",
                        theirs.0, ours.0
                    );
                    run_scenario_with_migrations(SCHEMA, ROWS, &script);
                }
            }
        }
    }
}

#[test]
fn later_update_is_undone_with_the_renumbering_that_it_follows() {
    let script = format!(
        "a push UPDATE steps SET state = 'done' WHERE id = 1
         b commit UPDATE steps SET id = 3 - id
         b commit UPDATE steps SET minutes = minutes + 1 WHERE title = 'build'
         b choose theirs
         remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn two_updates_of_one_key_leave_one_row() {
    for (side, expected) in [("theirs", 7), ("ours", 8)] {
        let script = format!(
            "a push UPDATE steps SET id = 7 WHERE id = 1
             b commit UPDATE steps SET id = 8 WHERE id = 1
             b choose {side}
             remote {SELECT_STEPS} => 2|test|open|30, {expected}|build|open|10
             remote {SELECT_NOTES} => of build|build, of test|test"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn row_and_its_children_follow_the_winner_of_a_delete_and_a_key_update() {
    let delete = ("DELETE FROM steps WHERE id = 1", "2", "of test|test");
    let update = ("UPDATE steps SET id = 7 WHERE id = 1", "2, 7", "of build|build, of test|test");
    for (theirs, ours) in [(delete, update), (update, delete)] {
        for (side, (_, ids, notes)) in [("theirs", theirs), ("ours", ours)] {
            let script = format!(
                "a push {}
                 b commit {}
                 b choose {side}
                 remote SELECT id FROM steps ORDER BY id => {ids}
                 remote {SELECT_NOTES} => {notes}",
                theirs.0, ours.0
            );
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn update_conflicts_with_the_undoing_of_the_renumbering_that_it_follows() {
    let script = format!(
        "a push UPDATE steps SET id = 3 - id
         c sync
         c commit UPDATE steps SET minutes = minutes + 1 WHERE title = 'build'
         b commit UPDATE steps SET state = 'done' WHERE id = 1
         b choose ours
         c choose theirs
         remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn successive_renumberings_are_undone_together() {
    let script = format!(
        "a push UPDATE steps SET state = 'done' WHERE id = 1
         b commit UPDATE steps SET id = id + 1
         b commit UPDATE steps SET id = id + 1
         b choose theirs
         remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn reverted_exchange_is_restored_whole() {
    let script = format!(
        "a push UPDATE steps SET id = 3 - id
         b sync
         a revert HEAD
         a sync
         b commit UPDATE steps SET state = 'done' WHERE title = 'test'
         b choose ours
         remote {SELECT_STEPS} => 1|test|done|30, 2|build|open|10
         remote {SELECT_NOTES} => of build|build, of test|test"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn revert_of_an_update_conflicts_with_a_later_exchange_of_its_key() {
    let script = format!(
        "a commit UPDATE steps SET minutes = minutes + 5 WHERE id = 2
         a commit UPDATE steps SET id = 3 - id
         a revert HEAD~1 => conflict
         a {SELECT_STEPS} => 1|test|open|35, 2|build|open|10"
    );
    run_scenario(SCHEMA, ROWS, &script);
}
