//! What a choice discards in addition to the writes that its conflicts name.

use anabranch_client::{ConflictPolicy, Side};

use crate::resolution_scope::format_choice;
use crate::scenario::{insert_migration, run_scenario, run_scenario_with_migrations};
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
fn key_update_that_no_conflict_names_stands() {
    let keys = "SELECT (SELECT group_concat(id) FROM users), (SELECT group_concat(id) FROM posts)";
    let winning = "UPDATE users SET login = 'x' WHERE id = 1";
    for (losing, remaining_keys, moved_keys) in [
        (
            "UPDATE users SET id = 3 - id WHERE id < 3; UPDATE users SET id = 9 WHERE id = 3",
            "1,2,9|1",
            "1,2,9|1",
        ),
        // The cascade has written the moved post, so its key update is a part of the operation.
        ("UPDATE users SET id = 9 WHERE id = 1; UPDATE posts SET id = 5", "1,2,3|1", "2,3,9|5"),
    ] {
        for (theirs, ours, side, opposite) in
            [(losing, winning, "ours", "theirs"), (winning, losing, "theirs", "ours")]
        {
            for (winner, expected, login) in
                [(side, remaining_keys, "x"), (opposite, moved_keys, "NULL")]
            {
                let script = format!(
                    "b commit {ours}
                     a push {theirs}
                     b pull {winner}
                     b sync
                     remote {keys} => {expected}
                     remote SELECT login FROM users WHERE name = 'ada' => {login}"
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
         a pull ours
         a sync
         {AUTHORS} => 1|ada
         a repeat INSERT INTO posts VALUES (2, 'second', 2)
         {AUTHORS} => 1|ada, 2|ada
         remote SELECT id, name FROM users => 2|ada, 3|cy, 6|bob"
    );
    run_with_migration(&script, "a pull");
}

#[test]
fn losing_insert_is_discarded_with_the_key_update_that_freed_its_key() {
    let losing =
        ["UPDATE users SET id = 9 WHERE id = 1", "INSERT INTO users VALUES (1, 'new', 'x')"];
    for side in ["ours", "theirs"] {
        let choice = format_choice(&losing, "UPDATE users SET login = 'x' WHERE id = 2", side);
        let expected = "remote SELECT * FROM users => 2|bob|x, 3|cy|NULL, 9|ada|NULL";
        let script = format!(
            "{choice}
             remote SELECT * FROM users => 1|ada|NULL, 2|bob|x, 3|cy|NULL
             b repeat {}
             {expected}",
            losing[0]
        );
        run_scenario(SCHEMA, ROWS, &script);
        for line in ["b choose", "remote SELECT"] {
            run_with_migration(&script, line);
        }
        // A key has separate writes at each schema version.
        let (first, others) = choice.split_once('\n').unwrap();
        run_scenario(SCHEMA, ROWS, &format!("{first}\nall migrate\n{others}\n{expected}"));
    }
}

#[test]
fn undone_swap_discards_the_later_delete_of_a_child_that_it_had_updated() {
    let (swap, delete) = ("UPDATE users SET id = 3 - id WHERE id < 3", "DELETE FROM posts");
    let winning = "UPDATE users SET login = 'x' WHERE id = 1";
    for (later, expected) in
        [(&[delete][..], ""), (&[delete, "INSERT INTO posts VALUES (1, 'new', 3)"], " => 1|cy")]
    {
        for side in ["ours", "theirs"] {
            let (choice, repeated) =
                (format_choice(&[&[swap], later].concat(), winning, side), later.join("; "));
            let script =
                format!("{choice}\n{AUTHORS} => 1|ada\nb repeat {repeated}\n{AUTHORS}{expected}");
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
    let losing = [swap, "DELETE FROM users WHERE name = 'ada'"];
    let format_script =
        |side| format!("{}\n{AUTHORS} => 1|ada", format_choice(&losing, winning, side));
    run_scenario_with_migrations(SCHEMA, ROWS, &format_script("theirs"));
    run_scenario(SCHEMA, ROWS, &insert_migration(&format_script("ours"), 1));
    // Another commit has written a key of the swap at its version, so an unattended `ours` stops.
    for line_count in [2, 3, 7] {
        let rounds = "b stop ours => existence: users 1\nb resolve ours\nb sync";
        let script = format_script("ours").replace("b choose ours", rounds);
        run_scenario(SCHEMA, ROWS, &insert_migration(&script, line_count));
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
         b stop ours => existence: posts 2";
    for ending in [
        "b pull theirs\nb repeat DELETE FROM users WHERE id = 3",
        "b resolve ours\nb SELECT total FROM totals => 0\nb push UPDATE totals SET total = total + 1",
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
fn restored_cascade_does_not_replace_a_later_assignment() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE tasks (id INTEGER PRIMARY KEY,
          owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)";
    let rows = "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob'); INSERT INTO tasks VALUES (1, 1)";
    for ending in ["a pull ours\na sync", "a choose ours"] {
        let script = format!(
            "a commit UPDATE users SET id = 10 WHERE id = 1
            a push UPDATE tasks SET owner = 2
            b branch unused
            b commit UPDATE users SET id = 20 WHERE id = 1
            b choose ours
            a commit INSERT INTO users VALUES (1, 'Eve')
            {ending}
            fresh SELECT name FROM users ORDER BY id => Eve, Bob, Ada
            fresh SELECT name FROM tasks JOIN users ON users.id = owner => Bob"
        );
        run_scenario(schema, rows, &script);
    }
}
