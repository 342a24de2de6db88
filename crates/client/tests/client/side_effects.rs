//! The result of a resolution is checked. What no conflict has named is reported as a further conflict.

use anabranch_client::{ConflictPolicy, Side};

use crate::resolution_scope::format_choice;
use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::Remote;

const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, login TEXT UNIQUE);
    CREATE TABLE posts (id INTEGER PRIMARY KEY, title TEXT,
      author INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO users (id, name) VALUES (1, 'ada'), (2, 'bob'), (3, 'cy');
    INSERT INTO posts VALUES (1, 'first', 1)";
const AUTHORS: &str =
    "remote SELECT p.id, name FROM posts p JOIN users u ON author = u.id ORDER BY 1";

/// Runs `script`, and again with a migration before its line `stop`.
fn run_with_migration(script: &str, stop: &str) {
    run_scenario(SCHEMA, ROWS, script);
    run_scenario(SCHEMA, ROWS, &script.replacen(stop, &format!("all migrate\n{stop}"), 1));
}

#[test]
fn key_update_that_no_conflict_names_is_undone_only_with_consent() {
    let keys = "SELECT (SELECT group_concat(id) FROM users), (SELECT group_concat(id) FROM posts)";
    for (losing, winning, moved_keys) in [
        (
            "UPDATE users SET id = 3 - id WHERE id < 3; UPDATE users SET id = 9 WHERE id = 3",
            "UPDATE users SET login = 'x' WHERE id = 1",
            "1,2,9|1",
        ),
        (
            "UPDATE users SET id = 9 WHERE id = 1; UPDATE posts SET id = 5",
            "UPDATE users SET login = 'x' WHERE id = 1",
            "2,3,9|5",
        ),
    ] {
        for (theirs, ours, side, opposite) in
            [(losing, winning, "ours", "theirs"), (winning, losing, "theirs", "ours")]
        {
            for (ending, expected) in [
                (format!("b resolve {opposite} => conflict\nb resolve {side}"), "1,2,3|1"),
                (format!("b pull {opposite}"), moved_keys),
            ] {
                let script = format!(
                    "b commit {ours}
                     a push {theirs}
                     b pull {side} => conflict
                     b conflicts => undone
                     {ending}
                     b sync
                     remote {keys} => {expected}"
                );
                run_with_migration(&script, "a push");
                let script =
                    script.replace("b commit", "b edit").replace("remote SELECT", "b SELECT");
                run_scenario(SCHEMA, ROWS, &script);
            }
        }
    }
}

#[test]
fn restored_swap_does_not_give_a_child_to_another_row() {
    let script = format!(
        "b commit INSERT INTO posts VALUES (2, 'second', 1)
         a push UPDATE users SET id = 3 - id WHERE id < 3
         b pull ours
         b sync
         a commit UPDATE users SET id = 6 WHERE id = 1
         a pull ours => conflict
         a conflicts => foreign_key
         a resolve ours => conflict
         a resolve theirs => conflict
         a resolve UPDATE posts SET author = 2 WHERE id = 2
         a sync
         {AUTHORS} => 1|ada, 2|ada
         remote SELECT id, name FROM users => 2|ada, 3|cy, 6|bob"
    );
    run_with_migration(&script, "a pull");
}

#[test]
fn losing_insert_keeps_the_key_update_that_freed_its_key() {
    let losing =
        ["UPDATE users SET id = 9 WHERE id = 1", "INSERT INTO users VALUES (1, 'new', 'x')"];
    for side in ["ours", "theirs"] {
        let choice = format_choice(&losing, "UPDATE users SET login = 'x' WHERE id = 2", side);
        let script =
            format!("{choice}\nremote SELECT * FROM users => 2|bob|x, 3|cy|NULL, 9|ada|NULL");
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn undone_swap_keeps_the_later_delete_of_a_child() {
    let (swap, delete) = ("UPDATE users SET id = 3 - id WHERE id < 3", "DELETE FROM posts");
    for (losing, expected) in [
        (&[swap, delete][..], ""),
        (&[swap, delete, "INSERT INTO posts VALUES (1, 'new', 3)"], " => 1|cy"),
        (&[swap, "DELETE FROM users WHERE name = 'ada'"], " => 1|ada"),
    ] {
        for side in ["ours", "theirs"] {
            let choice = format_choice(losing, "UPDATE users SET login = 'x' WHERE id = 1", side);
            run_scenario_with_migrations(SCHEMA, ROWS, &format!("{choice}\n{AUTHORS}{expected}"));
        }
    }
}

#[test]
fn policy_completes_a_delete_against_updates_under_two_keys() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, state TEXT, owner TEXT)";
    let script = "b commit DELETE FROM issues
         a push UPDATE issues SET state = 'active'
         a publish ALTER TABLE issues REKEY id FROM (title)
         a push UPDATE issues SET owner = 'ada'
         b migrate
         b choose ours
         remote SELECT count(*) FROM issues => 0";
    run_scenario(schema, "INSERT INTO issues VALUES ('1', 'one', 'open', NULL)", script);
}

#[test]
fn choice_does_not_silently_subtract_a_deleted_child_again() {
    let script = "b commit DELETE FROM users WHERE id = 3
         a push INSERT INTO posts VALUES (2, 'second', 3)
         a publish CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER MERGE SUM); INSERT INTO totals SELECT 1, count(*) FROM posts
         a push DELETE FROM posts WHERE id = 2; UPDATE totals SET total = total - 1
         b migrate
         b pull ours => conflict
         b conflicts => undone";
    for ending in [
        "b pull theirs\nb push DELETE FROM users WHERE id = 3",
        "b resolve ours\nb push UPDATE totals SET total = total + 1",
    ] {
        let query = "remote SELECT total, (SELECT count(*) FROM users) FROM totals => 1|2";
        run_scenario(SCHEMA, ROWS, &format!("{script}\n{ending}\n{query}"));
    }
}

#[test]
fn partly_overruled_resolution_restores_a_unique_value() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [a, b] = ["a", "b"].map(|name| remote.create_clone(name));
    let [their_id, our_id] = [(&a, 1), (&b, 2)].map(|(clone, id)| {
        clone.commit_sql(&format!(
            "UPDATE users SET login = 'x' WHERE id = {id}; UPDATE users SET name = '{id}' WHERE id = 3"
        ));
        clone.query("SELECT id FROM anabranch_log LIMIT 1")
    });
    a.sync();
    b.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
    b.create_branch("feature", Some(&our_id), false).unwrap();
    b.switch_branch("feature").unwrap();
    b.merge(&their_id, ConflictPolicy::Stop).unwrap_err();
    b.resolve(Side::Theirs, Some("users"), &["3".to_owned()]).unwrap();
    b.resolve(Side::Ours, None, &[]).unwrap();
    b.switch_branch("main").unwrap();
    b.merge("feature", ConflictPolicy::Choose(Side::Ours)).unwrap();
    assert_eq!(b.query("SELECT * FROM users"), "1|ada|x, 2|bob|NULL, 3|1|NULL");
}

#[test]
fn policy_restores_the_new_parent_that_was_deleted_together_with_a_row() {
    let delete = "DELETE FROM posts; DELETE FROM users WHERE id = 2";
    for side in ["ours", "theirs"] {
        let choice = format_choice(&[delete], "UPDATE posts SET author = 2", side);
        run_scenario(SCHEMA, ROWS, &format!("{choice}\n{AUTHORS} => 1|bob"));
    }
}

#[test]
fn counter_that_no_migration_computes_does_not_stop_a_policy() {
    let script = "b commit INSERT INTO posts VALUES (2, 'second', 3)
         a push DELETE FROM users WHERE id = 3
         a publish UPDATE users SET name = (SELECT max(title) FROM posts WHERE author = users.id)
         b migrate
         b commit DELETE FROM posts WHERE id = 2; UPDATE users SET views = views + 1 WHERE id = 1
         b choose theirs
         remote SELECT views FROM users => 1, 0";
    run_scenario(
        &SCHEMA.replace("login TEXT UNIQUE", "views INTEGER DEFAULT 0 MERGE SUM"),
        ROWS,
        script,
    );
}

#[test]
fn child_of_a_winning_insert_is_not_reported() {
    for (first, second, side) in [("a", "b", "ours"), ("b", "a", "theirs")] {
        let (winning, losing) = (
            "b commit INSERT INTO users VALUES (4, 'won', NULL); INSERT INTO posts VALUES (2, NULL, 4)",
            "a commit INSERT INTO users VALUES (4, 'lost', NULL)",
        );
        for commits in [[winning, losing], [losing, winning]].map(|lines| lines.join("\n")) {
            let script = format!(
                "{commits}\n{first} sync\n{second} choose {side}\n{AUTHORS} => 1|ada, 2|won"
            );
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn restored_cascade_that_replaces_a_later_assignment_is_reported() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE tasks (id INTEGER PRIMARY KEY,
          owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)";
    let rows = "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)";
    for (resolution, owner) in [("UPDATE tasks SET owner = 2", "Bob"), ("theirs", "Ada")] {
        let script = format!(
            "a commit UPDATE users SET id = 10 WHERE id = 1
            a push UPDATE tasks SET owner = 2
            b branch unused
            b commit UPDATE users SET id = 20 WHERE id = 1
            b choose ours
            a commit INSERT INTO users VALUES (1, 'Eve')
            a pull ours => conflict
            a SELECT owner FROM tasks => 2
            a conflicts => undone
            a resolve {resolution}
            a sync
            fresh SELECT name FROM users ORDER BY id => Eve, Bob, Ada
            fresh SELECT name FROM tasks JOIN users ON users.id = owner => {owner}"
        );
        run_scenario(schema, rows, &script);
    }
}
