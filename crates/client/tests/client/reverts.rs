//! A revert that follows a resolution takes effect, or is refused.

use crate::scenario::run_scenario;
use crate::support::Remote;

const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT,
      score INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE tasks (id INTEGER PRIMARY KEY,
      owner INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO users VALUES (1, 'Ada', 10), (2, 'Bob', 20);
    INSERT INTO tasks VALUES (1, 1)";

#[test]
fn write_that_was_reverted_after_it_lost_does_not_return_with_its_row() {
    for write in
        ["UPDATE users SET score = score + 5 WHERE id = 2", "INSERT INTO tasks VALUES (2, 2)"]
    {
        let script = format!(
            "a commit DELETE FROM users WHERE id = 2
             b commit {write}
             b branch write
             b sync
             c sync
             a choose ours
             b sync
             b revert write
             b sync
             c commit UPDATE users SET name = 'Eve' WHERE id = 2
             c choose ours
             remote SELECT name, score, (SELECT count(*) FROM tasks) FROM users WHERE id = 2 => Eve|20|1"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_of_a_revert_does_not_restore_a_write_that_had_lost() {
    let script = "a push UPDATE users SET name = 'Eve' WHERE id = 2
         b commit UPDATE users SET name = 'Joe', score = 25 WHERE id = 2
         b branch write
         b choose theirs
         b revert write
         b SELECT name, score FROM users WHERE id = 2 => Eve|20
         b revert HEAD
         b sync
         remote SELECT name, score FROM users WHERE id = 2 => Eve|25";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn revert_of_a_key_update_is_refused_if_a_concurrent_child_would_pass_to_another_row() {
    let script = "a commit UPDATE users SET id = 3 - id
         a commit UPDATE users SET id = id + 1
         a branch shift
         b push INSERT INTO tasks VALUES (2, 2)
         a sync
         a revert shift => conflict
         a commit UPDATE tasks SET owner = NULL WHERE id = 2
         a revert shift
         a SELECT name FROM users ORDER BY id => Bob, Ada";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn revert_skips_a_losing_update_that_does_not_return_with_its_row() {
    for (first, second) in [("c", "b"), ("b", "c")] {
        let script = format!(
            "a commit DELETE FROM users WHERE id = 2
             b commit UPDATE users SET score = score + 5 WHERE id = 2
             b branch write
             b sync
             c sync
             a choose ours
             b sync
             b revert write
             c commit UPDATE users SET name = 'Eve' WHERE id = 2
             c pull ours
             {first} sync
             {second} sync
             remote SELECT name, score FROM users WHERE id = 2 => Eve|20"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn losing_half_of_a_transfer_returns_neither_with_its_row_nor_with_a_revert() {
    let cases = [
        ("b revert HEAD", "5, 20"),
        ("b revert HEAD\nb revert HEAD~1", "5, 20"),
        ("b revert HEAD\nb revert HEAD", "10, 20"),
        ("b revert HEAD\nb revert transfer", "10, 20"),
    ];
    for (further_reverts, scores) in cases {
        let script = format!(
            "a commit DELETE FROM users WHERE id = 2
             b commit UPDATE users SET score = score + 10 * id - 15
             b branch transfer
             b sync
             c sync
             a choose ours
             b sync
             b revert transfer
             {further_reverts}
             b sync
             c commit UPDATE users SET name = 'Eve' WHERE id = 2
             c choose ours
             remote SELECT score FROM users ORDER BY id => {scores}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_of_an_edit_of_a_pushed_row_with_a_content_key_needs_no_pull() {
    let script = "b commit INSERT INTO scores (peak) VALUES (50)
         b commit UPDATE scores SET peak = 7
         b branch edit
         b push
         b revert edit
         b sync
         remote SELECT peak FROM scores ORDER BY peak => 40, 50";
    run_scenario(
        "CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)",
        "INSERT INTO scores (peak) VALUES (40)",
        script,
    );
}

#[test]
fn revert_of_such_an_edit_on_an_unpushed_branch_needs_no_sync() {
    let remote = Remote::start(
        &["CREATE TABLE scores (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)"],
        "INSERT INTO scores (peak) VALUES (40)",
    );
    let clone = remote.create_clone("a");
    clone.commit_sql("INSERT INTO scores (peak) VALUES (50)");
    let edit = clone.commit_sql("UPDATE scores SET peak = 7").to_string();
    clone.push(Default::default()).unwrap();

    clone.create_branch("task", None, true).unwrap();
    clone.revert(&edit).unwrap().unwrap();
    clone.sync();
    assert_eq!(clone.query("SELECT peak FROM scores ORDER BY peak"), "40, 50");
}
