//! A write to a key from which a concurrent update moved the row never reaches another row.

use crate::scenario::{
    run_scenario, run_scenario_by_migration_index, run_scenario_with_migrations,
};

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

const INSERT_NOTE: &str = "INSERT INTO notes SELECT 'new', id FROM steps WHERE title = 'test'";

#[test]
fn new_child_conflicts_with_a_concurrent_reuse_of_its_parents_key() {
    let child = (INSERT_NOTE, "1|build, 2|test", "new|test, of build|build, of test|test");
    for (sql, steps) in [
        ("UPDATE steps SET id = 3 - id", "1|test, 2|build"),
        ("UPDATE steps SET id = id + 1", "2|build, 3|test"),
    ] {
        let renumbering = (sql, steps, "of build|build, of test|test");
        for (theirs, ours) in [(renumbering, child), (child, renumbering)] {
            for (side, (_, steps, notes)) in [("theirs", theirs), ("ours", ours)] {
                let script = format!(
                    "a push {}
                     b commit {}
                     b choose {side}
                     remote SELECT id, title FROM steps ORDER BY id => {steps}
                     remote {SELECT_NOTES} => {notes}",
                    theirs.0, ours.0
                );
                run_scenario_with_migrations(SCHEMA, ROWS, &script);
            }
        }
    }
}

#[test]
fn statements_give_a_child_the_new_key_of_its_parent() {
    let script = format!(
        "a push UPDATE steps SET id = 3 - id
         b commit {INSERT_NOTE}
         b sync => conflict
         b conflicts => foreign_key
         b resolve UPDATE notes SET step = 1 WHERE id = 'new'
         b sync
         remote {SELECT_NOTES} => new|test, of build|build, of test|test"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn later_child_is_retracted_with_the_renumbering_that_it_follows() {
    let script = format!(
        "a push UPDATE steps SET state = 'done' WHERE id = 1
         b commit UPDATE steps SET id = 3 - id
         b commit {INSERT_NOTE}
         b choose theirs
         remote {SELECT_NOTES} => of build|build, of test|test"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn revert_never_gives_a_child_another_parent() {
    for first in ["UPDATE steps SET id = 3 - id", "DELETE FROM notes"] {
        let second =
            if first.starts_with("UPDATE") { INSERT_NOTE } else { "UPDATE steps SET id = 3 - id" };
        let script = format!(
            "a commit {first}
             a commit {second}
             a revert HEAD~1 => conflict
             a revert HEAD
             a revert HEAD~2
             a {SELECT_NOTES} => of build|build, of test|test"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_follows_the_move_of_its_parent_from_a_key_with_other_content() {
    let schema = "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
        CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events (id))";
    let script = "
        a push INSERT INTO events (kind) VALUES ('failure')
        a push UPDATE events SET kind = 'success' WHERE kind = 'failure'
        b commit INSERT INTO events (kind) VALUES ('failure')
        b push
        b commit INSERT INTO notes SELECT 'note', id FROM events WHERE kind = 'failure'
        b sync
        remote SELECT kind FROM notes JOIN events ON event_id = events.id => failure";
    run_scenario(schema, "INSERT INTO events (kind) VALUES ('first')", script);
}

#[test]
fn row_that_was_deleted_under_its_new_key_returns_with_its_children() {
    let script = format!(
        "a push UPDATE steps SET id = 7 WHERE id = 1
         a push DELETE FROM steps WHERE id = 7
         b commit UPDATE steps SET state = 'done' WHERE id = 1
         @1 b choose ours
         @!1 b pull ours => conflict
         @!1 b finish ours => notes of build, notes of build step, steps 1, steps 7
         remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30
         remote {SELECT_NOTES} => of build|build, of test|test"
    );
    run_scenario_by_migration_index(SCHEMA, ROWS, &script);
}

#[test]
fn key_update_conflicts_with_a_write_across_a_migration_that_computes_cells_or_keys() {
    let schema = "CREATE TABLE steps (id INTEGER PRIMARY KEY, title TEXT, state TEXT)";
    let rows = "INSERT INTO steps VALUES (1, 'build', 'open'), (2, 'test', 'open')";
    let exchange = ("UPDATE steps SET id = 3 - CAST(id AS INTEGER)", "1|test|open, 2|build|open");
    let update =
        ("UPDATE steps SET state = 'done' WHERE title = 'test'", "1|build|open, 2|test|done");
    let first_move = ("UPDATE steps SET id = 7 WHERE title = 'test'", "1|build|open, 7|test|open");
    let second_move = ("UPDATE steps SET id = 8 WHERE title = 'test'", "1|build|open, 8|test|open");
    let delete = ("DELETE FROM steps WHERE title = 'test'", "1|build|open");
    for migration in
        ["UPDATE steps SET state = lower(state)", "ALTER TABLE steps ALTER COLUMN id TYPE TEXT"]
    {
        for (late, newer) in [(update, exchange), (first_move, second_move), (first_move, delete)] {
            for (side, expected) in [("theirs", newer.1), ("ours", late.1)] {
                let script = format!(
                    "b commit {}
                     a publish {migration}
                     a push {}
                     b migrate
                     b sync => conflict
                     b resolve {side}
                     b sync
                     remote SELECT * FROM steps ORDER BY id => {expected}",
                    late.0, newer.0
                );
                run_scenario(schema, rows, &script);
            }
        }
    }
}

#[test]
fn revert_of_an_update_conflicts_with_a_concurrent_key_update() {
    let (revert, update) = ("revert HEAD", "commit UPDATE steps SET id = 7 WHERE id = 2");
    let (revert, update) = ((revert, "2|test|open|30"), (update, "7|test|open|35"));
    for (theirs, ours) in [(revert, update), (update, revert)] {
        for (side, expected) in [("theirs", theirs.1), ("ours", ours.1)] {
            let script = format!(
                "a push UPDATE steps SET minutes = minutes + 5 WHERE id = 2
                 b sync
                 a {}
                 a sync
                 b {}
                 b choose {side}
                 remote {SELECT_STEPS} => 1|build|open|10, {expected}",
                theirs.0, ours.0
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn choice_keeps_one_of_two_updates_of_one_key() {
    for (side, discarded, kept) in [("ours", 7, 8), ("theirs", 8, 7)] {
        let script = format!(
            "a push DELETE FROM notes
             b sync
             a push UPDATE steps SET id = 7 WHERE id = 1
             b commit UPDATE steps SET id = 8 WHERE id = 1
             b stop => existence: steps 1
             b finish {side} => steps 1, steps {discarded}
             remote {SELECT_STEPS} => 2|test|open|30, {kept}|build|open|10"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn row_that_returns_from_a_temporary_key_merges_cell_by_cell() {
    for separator in ["; ", "\na edit "] {
        let statements = [
            "INSERT INTO steps VALUES (3, 'ship', 'open', 10)",
            "UPDATE steps SET id = -id",
            "UPDATE steps SET id = CASE id WHEN -1 THEN 3 WHEN -3 THEN 1 ELSE -id END",
            "UPDATE steps SET state = 'done' WHERE id = 2",
        ];
        let script = format!(
            "a edit {}
             a commit
             a sync
             b push UPDATE steps SET minutes = minutes + 5 WHERE id = 2
             remote {SELECT_STEPS} => 1|ship|open|10, 2|test|done|35, 3|build|open|10
             c commit UPDATE steps SET state = 'done' WHERE id = 1
             c sync => conflict",
            statements.join(separator)
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn update_conflicts_if_another_row_ends_under_its_key() {
    for statements in [
        "DELETE FROM steps WHERE id = 1; UPDATE steps SET id = id - 1",
        "UPDATE OR REPLACE steps SET id = 1 WHERE id = 2",
        "UPDATE steps SET id = 7 WHERE id = 1; INSERT INTO steps VALUES (1, 'plan', 'open', 10); \
         UPDATE steps SET id = 8 WHERE id = 1; UPDATE steps SET id = 1 WHERE id = 8",
    ] {
        let script = format!(
            "a push {statements}
             b commit UPDATE steps SET state = 'done' WHERE id = 1
             b sync => conflict
             b choose ours
             remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30
             remote {SELECT_NOTES} => of build|build, of test|test"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn update_conflicts_if_a_row_with_equal_cells_takes_its_key() {
    for renumbering in ["id + 1", "3 - id"] {
        let script = format!(
            "a push UPDATE steps SET title = 'step', minutes = 0
             b sync
             a push UPDATE steps SET id = {renumbering}
             b commit UPDATE steps SET state = 'done' WHERE id = 2
             b choose ours
             remote SELECT notes.id, step, state FROM notes JOIN steps ON step = steps.id \
                ORDER BY step => of build|1|open, of test|2|done"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

/// Returns a statement that adds steps with equal cells, from the key 3 to `last_id`.
fn render_equal_steps(last_id: usize) -> String {
    format!(
        "WITH RECURSIVE series(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM series WHERE i < {last_id}) \
         INSERT INTO steps SELECT i, 'step', 'open', 0 FROM series"
    )
}

#[test]
fn key_updates_within_a_bulk_write_conflict_only_in_their_rows() {
    let rows = format!("{ROWS}; {}", render_equal_steps(10_100));
    let select = "SELECT id, title, state, minutes FROM steps WHERE id < 4 ORDER BY id";
    let bulk = "UPDATE steps SET minutes = minutes + 1; UPDATE steps SET id = 3 - id WHERE id < 3";
    let update = "UPDATE steps SET state = 'done' WHERE id IN (1, 3)";
    let exchanged = "1|test|open|31, 2|build|open|11, 3|step|done|1";
    let updated = "1|build|done|10, 2|test|open|30, 3|step|done|1";
    // Undoing this exchange would also discard the increments of its two rows.
    run_scenario(
        SCHEMA,
        &rows,
        &format!("a push {bulk}\nb commit {update}\nb pull ours => conflict"),
    );
    for (theirs, ours, side, expected) in [
        (bulk, update, "theirs", exchanged),
        (&bulk.replace("minutes + 1", "minutes + 1 WHERE id > 2")[..], update, "ours", updated),
        (update, bulk, "theirs", updated),
    ] {
        let script = format!(
            "a push {theirs}
             b commit {ours}
             b sync => conflict
             b conflicts => existence
             b resolve {side}
             b sync
             remote {select} => {expected}
             remote {SELECT_NOTES} => of build|build, of test|test"
        );
        run_scenario(SCHEMA, &rows, &script);
    }
}

#[test]
fn long_renumbering_of_equal_rows_conflicts_with_an_update() {
    for last_id in [3000, 10_100] {
        let rows = format!(
            "{ROWS}; {}; INSERT INTO notes VALUES ('of 50', 50)",
            render_equal_steps(last_id)
        );
        let select =
            "SELECT notes.id, step FROM notes JOIN steps ON step = steps.id WHERE state = 'done'";
        let script = format!(
            "a edit UPDATE steps SET id = id + 1
             c push INSERT INTO steps VALUES (0, 'plan', 'open', 0)
             a pull
             a commit
             a sync
             b commit UPDATE steps SET state = 'done' WHERE id = 50
             b sync => conflict
             b resolve ours
             b sync
             remote {select} => of 50|50
             remote SELECT count(*), max(id) FROM steps => {}|{last_id}",
            last_id + 1
        );
        run_scenario(SCHEMA, &rows, &script);
    }
}

#[test]
fn revert_of_a_bulk_renumbering_conflicts_with_a_later_update_of_an_equal_row() {
    let script = "a push UPDATE steps SET id = id + 1
        b sync
        a revert HEAD
        a sync
        c push UPDATE steps SET state = 'done' WHERE id = 60
        b commit UPDATE steps SET state = 'done' WHERE id = 50
        b sync => conflict
        b resolve theirs
        b sync
        remote SELECT id FROM steps WHERE state = 'done' => 60";
    run_scenario(SCHEMA, &format!("{ROWS}; {}", render_equal_steps(10_100)), script);
}

#[test]
fn new_child_conflicts_with_an_exchange_in_a_table_of_keys() {
    let schema = "CREATE TABLE lists (id INTEGER PRIMARY KEY);
        CREATE TABLE items (id TEXT PRIMARY KEY, list INTEGER REFERENCES lists ON UPDATE CASCADE)";
    let rows = "INSERT INTO lists VALUES (1), (2); INSERT INTO items VALUES ('x', 1), ('y', 2)";
    let exchange = ("UPDATE lists SET id = 3 - id", "x|2, y|1");
    let insert = ("INSERT INTO items VALUES ('z', 2)", "x|1, y|2, z|2");
    for (theirs, ours) in [(exchange, insert), (insert, exchange)] {
        for (side, expected) in [("theirs", theirs.1), ("ours", ours.1)] {
            let script = format!(
                "a push {}
                 b commit {}
                 b choose {side}
                 remote SELECT * FROM items ORDER BY id => {expected}",
                theirs.0, ours.0
            );
            run_scenario(schema, rows, &script);
        }
    }
}

#[test]
fn row_that_was_inserted_over_a_moved_one_has_not_returned() {
    // A `REPLACE` of a primary key is an update of the row that has it.
    let replacements = [("DELETE FROM steps WHERE id = 7; INSERT", "build"), ("REPLACE", "plan")];
    for (separator, (verb, title)) in itertools::iproduct!(["; ", "\na edit "], replacements) {
        let statements = [
            "UPDATE steps SET id = 7 WHERE id = 1",
            &format!("{verb} INTO steps VALUES (7, 'plan', 'open', 10)"),
            "UPDATE steps SET id = 1 WHERE id = 7",
        ];
        let script = format!(
            "a edit {}
             a commit
             a sync
             b commit UPDATE steps SET state = 'done' WHERE id = 1
             b choose ours
             remote {SELECT_STEPS} => 1|{title}|done|10, 2|test|open|30",
            statements.join(separator)
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn new_row_under_the_key_of_a_moved_one_outlives_the_key_update() {
    for separator in ["; ", "\nb edit ", "\nb pull\nb edit ", "\nb commit\nb edit "] {
        let statements = [
            "UPDATE steps SET id = 7 WHERE id = 1",
            "DELETE FROM steps WHERE id = 7",
            "INSERT INTO steps VALUES (7, 'plan', 'open', 10)",
        ];
        // A choice discards all that the losing side's commits wrote to a key.
        let choice = match separator.contains("commit") {
            true => format!(
                "b finish theirs => notes of build, notes of build step, steps 1, steps 7\nb repeat {}",
                statements[2]
            ),
            false => "b choose theirs".to_owned(),
        };
        let script = format!(
            "b edit {}
             b commit
             a push UPDATE steps SET state = 'done' WHERE id = 1
             {choice}
             remote {SELECT_STEPS} => 1|build|done|10, 2|test|open|30, 7|plan|open|10
             remote {SELECT_NOTES} => of build|build, of test|test",
            statements.join(separator)
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn delete_of_another_row_does_not_resolve_two_updates_of_one_key() {
    for sql in ["DELETE FROM steps WHERE id = 9", "UPDATE steps SET id = 6 WHERE id = 8"] {
        let script = format!(
            "a push DELETE FROM notes
             b sync
             a push UPDATE steps SET id = 7 WHERE id = 1; INSERT INTO steps VALUES (9, 'ship', 'open', 0)
             b commit UPDATE steps SET id = 8 WHERE id = 1
             b sync => conflict
             b attempt {sql}
             b conflicts => existence"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn new_child_merges_with_key_updates_that_bring_its_parent_back() {
    let exchange = "UPDATE steps SET id = 3 - id";
    for (there, back) in [
        (
            "UPDATE steps SET id = 7 WHERE id = 2",
            "UPDATE steps SET id = 2, state = 'done' WHERE id = 7",
        ),
        (exchange, exchange),
    ] {
        let moves = format!("a commit {there}\na push {back}");
        let child = format!("b push {INSERT_NOTE}");
        for (first, second) in [(&moves, &child), (&child, &moves)] {
            let script = format!(
                "{first}
                 {second}
                 remote {SELECT_NOTES} => new|test, of build|build, of test|test"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn new_child_conflicts_with_a_row_that_moves_to_the_key_of_its_deleted_parent() {
    for removal in ["DELETE FROM steps WHERE id = 2", "UPDATE steps SET id = 7 WHERE id = 2"] {
        let script = format!(
            "a push {removal}
             a push UPDATE steps SET id = 2 WHERE id = 1
             b commit {INSERT_NOTE}
             b choose ours
             remote {SELECT_NOTES} => new|test, of build|build, of test|test"
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn key_update_of_a_resolution_conflicts_with_writes_to_the_former_key() {
    let keep_both =
        "UPDATE steps SET id = 4 WHERE id = 3; INSERT INTO steps VALUES (3, 'ours', 'open', 0)";
    for write in
        ["UPDATE steps SET minutes = 5 WHERE id = 3", "INSERT INTO notes VALUES ('new', 3)"]
    {
        let script = format!(
            "a push INSERT INTO steps VALUES (3, 'theirs', 'open', 0)
             b commit INSERT INTO steps VALUES (3, 'ours', 'open', 0)
             b sync => conflict
             b resolve {keep_both}
             b sync
             a commit {write}
             a sync => conflict
             a resolve theirs
             a sync
             remote SELECT id, title, minutes FROM steps WHERE id > 2 ORDER BY id => 3|ours|0, 4|theirs|0
             remote {SELECT_NOTES} => of build|build, of test|test"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn new_child_conflicts_with_an_exchange_across_a_migration_that_changes_keys() {
    let schema = "CREATE TABLE steps (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT, step INTEGER REFERENCES steps ON UPDATE CASCADE)";
    let select = "SELECT body, title FROM notes JOIN steps ON step = steps.id ORDER BY body";
    let exchange = "UPDATE steps SET id = 3 - CAST(id AS INTEGER)";
    let insert =
        "INSERT INTO notes (id, body, step) SELECT 'n', 'new', id FROM steps WHERE title = 'test'";
    let update =
        "UPDATE notes SET step = (SELECT id FROM steps WHERE title = 'test') WHERE body = 'free'";
    let rows = "INSERT INTO steps VALUES (1, 'build'), (2, 'test');
        INSERT INTO notes VALUES ('b', 'of build', 1), ('f', 'free', NULL)";
    let conversion = "ALTER TABLE steps ALTER COLUMN id TYPE TEXT";
    let rekey = "ALTER TABLE notes REKEY id FROM (body)";
    let copy = "CREATE TABLE copies (id TEXT PRIMARY KEY, body TEXT, step INTEGER REFERENCES steps ON UPDATE CASCADE); \
        INSERT INTO copies SELECT * FROM notes; DROP TABLE notes; ALTER TABLE copies RENAME TO notes";
    for (migration, late, newer) in [
        (copy, insert, exchange),
        (conversion, exchange, insert),
        (conversion, exchange, update),
        (conversion, insert, exchange),
        (conversion, update, exchange),
        (rekey, exchange, update),
        (rekey, insert, exchange),
        (rekey, update, exchange),
    ] {
        for [first, second] in [["a", "b"], ["b", "a"]] {
            let script = format!(
                "b commit {late}
                 a publish {migration}
                 a commit {newer}
                 b migrate
                 {first} sync
                 {second} sync => conflict
                 {second} resolve theirs
                 {second} sync
                 remote SELECT count(*) FROM ({select}) WHERE (body = 'of build') != (title = 'build') => 0"
            );
            run_scenario(schema, rows, &script);
        }
    }
}

#[test]
fn key_that_an_uncommitted_insert_has_left_is_no_former_key_of_a_pulled_row() {
    let script = format!(
        "a push INSERT INTO steps VALUES (3, 'theirs', 'open', 0)
         b edit INSERT INTO steps VALUES (3, 'ours', 'open', 0)
         b edit UPDATE steps SET id = 4 WHERE id = 3
         b pull
         b commit
         b sync
         a push UPDATE steps SET state = 'done' WHERE id = 3; INSERT INTO notes VALUES ('new', 3)
         remote SELECT id, title, state FROM steps WHERE id > 2 ORDER BY id => 3|theirs|done, 4|ours|open
         remote {SELECT_NOTES} => new|theirs, of build|build, of test|test"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn renumbering_of_any_size_cannot_be_reverted_after_a_delete_of_one_of_its_rows() {
    for last_id in [10, 3000, 10_100] {
        let script = format!(
            "a push UPDATE steps SET id = -id
             a push DELETE FROM steps WHERE id = -5
             a revert HEAD~1 => conflict
             a revert HEAD
             a revert HEAD~2
             a SELECT count(*), min(id) FROM steps => {last_id}|1"
        );
        run_scenario(SCHEMA, &format!("{ROWS}; {}", render_equal_steps(last_id)), &script);
    }
}

#[test]
fn ours_discards_their_insert_at_a_key_that_our_row_left_after_its_conversion() {
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)";
    let conversion = "UPDATE items SET id = id + 100";
    for migration in [format!("a publish {conversion}\nb migrate"), format!("b apply {conversion}")]
    {
        for (edit, resolution, expected) in [
            (
                "UPDATE items SET id = 108 WHERE id = 107",
                "\nb SELECT * FROM items => 101|pin, 108|nut\nb commit INSERT INTO items VALUES (107, 'bolt')",
                "101|pin, 107|bolt, 108|nut",
            ),
            ("UPDATE items SET id = 102 WHERE id = 101", "", "102|pin, 107|nut"),
            ("DELETE FROM items WHERE id = 107", "", "101|pin"),
        ] {
            let script = format!(
                "a push INSERT INTO items VALUES (7, 'bolt')
                 b commit INSERT INTO items VALUES (7, 'nut')
                 {migration}
                 b commit {edit}
                 b pull ours{resolution}
                 b SELECT * FROM items => {expected}"
            );
            run_scenario(schema, "INSERT INTO items VALUES (1, 'pin')", &script);
        }
    }
}

#[test]
fn ours_lists_their_insert_at_a_converted_key_that_an_uncommitted_update_has_vacated() {
    let script = "a push INSERT INTO items VALUES (7, 'bolt')
        b commit INSERT INTO items VALUES (7, 'nut')
        a publish UPDATE items SET id = id + 100
        b migrate
        b edit UPDATE items SET id = 108 WHERE id = 107
        b finish ours => items 7
        b SELECT * FROM items => 101|pin, 108|nut";
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT)";
    run_scenario(schema, "INSERT INTO items VALUES (1, 'pin')", script);
}
