//! A resolution discards a losing write together with its foreign key actions, and runs no action itself.

use itertools::iproduct;

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE,
      author TEXT REFERENCES users ON DELETE CASCADE);
    CREATE TABLE votes (id INTEGER PRIMARY KEY, comment INTEGER REFERENCES comments ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'first'), (2, 'second');
    INSERT INTO users VALUES ('ada', 'Ada'), ('bob', 'Bob');
    INSERT INTO comments VALUES (1, 1, 'ada'), (2, 1, 'bob');
    INSERT INTO votes VALUES (1, 1), (2, 2)";
const CHILDREN: &str =
    "remote SELECT (SELECT group_concat(id) FROM comments), (SELECT group_concat(id) FROM votes)";

#[test]
fn directly_deleted_child_stays_deleted_when_the_delete_of_its_parent_loses() {
    let deletes = [("WHERE id = 2", "1|1"), ("", "NULL|NULL")];
    let orders = [("a", "b", "ours"), ("b", "a", "theirs")];
    for ((filter, expected), (first, second, side)) in iproduct!(deletes, orders) {
        let script = format!(
            "a edit DELETE FROM comments {filter}
             a commit DELETE FROM issues WHERE id = 1
             b commit UPDATE issues SET title = 'new'
             {first} sync
             {second} choose {side}
             {CHILDREN} => {expected}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn direct_delete_keeps_its_mark_through_a_reset_and_a_pull() {
    let script = format!(
        "a commit DELETE FROM comments; DELETE FROM issues WHERE id = 1
         a reset HEAD~1
         b push UPDATE issues SET title = 'new' WHERE id = 2
         a pull
         b push UPDATE issues SET title = 'new' WHERE id = 1
         a pull theirs
         a commit
         a sync
         {CHILDREN} => NULL|NULL"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn cascaded_children_return_beside_many_direct_deletes() {
    let rows = format!(
        "{ROWS}; WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < 5000)
         INSERT INTO comments SELECT i, 1, NULL FROM s"
    );
    let script = format!(
        "a push DELETE FROM comments WHERE id > 2; DELETE FROM issues WHERE id = 1
         b commit UPDATE issues SET title = 'new'
         b pull ours
         b sync
         {CHILDREN} => 1,2|1,2"
    );
    run_scenario(SCHEMA, &rows, &script);
}

#[test]
fn losing_replace_of_an_sql_resolution_restores_its_children() {
    let script = format!(
        "a push UPDATE issues SET title = 'a' WHERE id = 1
         b commit UPDATE issues SET title = 'b' WHERE id = 1
         b sync => conflict
         b resolve REPLACE INTO issues VALUES (1, 'both')
         a push UPDATE issues SET title = 'later' WHERE id = 1
         b choose theirs
         remote SELECT title FROM issues WHERE id = 1 => later
         {CHILDREN} => 1,2|1,2"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn restored_child_needs_a_choice_for_a_parent_that_was_deleted_after_a_rekey() {
    for (first, second, side) in [("a", "b", "ours"), ("b", "a", "theirs")] {
        let script = format!(
            "a commit DELETE FROM issues WHERE id = 1
             b commit UPDATE issues SET title = 'new'
             c publish ALTER TABLE users REKEY id FROM (name)
             a migrate
             a commit DELETE FROM users WHERE name = 'Bob'
             b migrate
             {first} sync
             {second} stop => existence: issues 1
             {second} resolve {side}
             {second} conflicts => foreign_key
             {second} resolve DELETE FROM comments WHERE id = 2
             {second} sync
             remote SELECT name FROM users => Ada
             {CHILDREN} => 1|1"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_discards_their_new_child_instead_of_running_the_action_of_our_write() {
    let (delete, rename) = ("DELETE FROM users WHERE id = 'ada'", "UPDATE users SET");
    for (reference, write, expected) in [
        ("(id) ON DELETE SET DEFAULT", delete.to_owned(), "nobody"),
        ("(id) ON UPDATE SET NULL", format!("{rename} id = 'eve' WHERE id = 'ada'"), "NULL"),
        ("(id) ON UPDATE CASCADE", format!("{rename} id = 'eve' WHERE id = 'ada'"), "eve"),
        ("(login) ON UPDATE CASCADE", format!("{rename} login = 'eve' WHERE id = 'ada'"), "eve"),
    ] {
        let schema = format!(
            "CREATE TABLE users (id TEXT PRIMARY KEY, login TEXT UNIQUE);
             CREATE TABLE issues (id INTEGER PRIMARY KEY,
               owner TEXT DEFAULT 'nobody' REFERENCES users {reference})"
        );
        let rows = "INSERT INTO users VALUES ('nobody', 'nobody'), ('ada', 'ada')";
        let script = format!(
            "a push INSERT INTO issues VALUES (1, 'ada')
             b commit {write}
             b choose ours
             remote SELECT count(*) FROM issues => 0
             b repeat INSERT INTO issues VALUES (1, nullif('{expected}', 'NULL'))
             remote SELECT owner FROM issues => {expected}"
        );
        run_scenario_with_migrations(&schema, rows, &script);
    }
}

#[test]
fn restored_child_needs_a_choice_for_a_parent_with_new_referenced_values() {
    let children = ["PRIMARY KEY (issue, watcher)", "PRIMARY KEY (issue)"];
    let references = [("id", "ON UPDATE CASCADE"), ("id", ""), ("login", "ON UPDATE CASCADE")];
    let orders = [("a", "b", "ours"), ("b", "a", "theirs")];
    for (key, (column, action), (first, second, side)) in iproduct!(children, references, orders) {
        let schema = format!(
            "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
             CREATE TABLE users (id INTEGER PRIMARY KEY, login INTEGER UNIQUE);
             CREATE TABLE watches (issue INTEGER REFERENCES issues ON DELETE CASCADE,
               watcher INTEGER REFERENCES users ({column}) {action}, {key})"
        );
        let rows = "INSERT INTO issues VALUES (1, NULL); INSERT INTO users VALUES (2, 2);
            INSERT INTO watches VALUES (1, 2)";
        let script = format!(
            "a commit DELETE FROM issues
             a commit UPDATE users SET {column} = 3
             a commit UPDATE users SET {column} = 4
             b commit UPDATE issues SET title = 'edited'
             {first} sync
             {second} stop => existence: issues 1
             {second} resolve {side}
             {second} conflicts => foreign_key
             {second} resolve UPDATE watches SET watcher = 4
             {second} sync
             remote SELECT issue, watcher, {column} FROM watches, users => 1|4|4"
        );
        run_scenario(&schema, rows, &script);
    }
}

#[test]
fn child_of_two_concurrent_cascades_returns_when_one_loses_and_the_other_is_reverted() {
    let script = format!(
        "b commit UPDATE users SET name = 'Robert' WHERE id = 'bob'
         b commit DELETE FROM issues WHERE id = 1
         b branch deletion
         a push DELETE FROM users WHERE id = 'bob'
         b pull ours
         b revert deletion
         b sync
         {CHILDREN} => 1,2|1,2"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

const RENAME_SCHEMA: &str = "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM,
      owner TEXT REFERENCES users ON DELETE SET NULL);
    CREATE TABLE comments (id INTEGER PRIMARY KEY,
      issue TEXT REFERENCES issues ON UPDATE CASCADE ON DELETE CASCADE)";
const RENAME_ROWS: &str = "INSERT INTO users VALUES ('ada', 'Ada');
    INSERT INTO issues VALUES ('a-1', 'old', 10, 'ada'); INSERT INTO comments VALUES (1, 'a-1')";
const ISSUES: &str = "remote SELECT * FROM issues";

#[test]
fn ours_does_not_discard_the_other_cells_of_a_key_update() {
    for (write, assignments, expected) in [
        ("INSERT INTO comments VALUES (2, 'a-1')", "", "new|110"),
        (
            "UPDATE issues SET title = 'ours', views = views + 1",
            ", title = 'ours', views = views + 1",
            "ours|111",
        ),
    ] {
        let script = format!(
            "a push UPDATE issues SET id = 'b-1', title = 'new', views = views + 100
             b commit {write}
             b pull ours => conflict
             b resolve UPDATE issues SET id = 'a-1'{assignments} WHERE id = 'b-1'
             b sync
             {ISSUES} => a-1|{expected}|ada"
        );
        run_scenario(RENAME_SCHEMA, RENAME_ROWS, &script);
        // A migration at any other line would end the stopped merge.
        for line in ["b commit", "b pull", "b sync", "remote"] {
            run_scenario(
                RENAME_SCHEMA,
                RENAME_ROWS,
                &script.replace(line, &format!("all migrate\n{line}")),
            );
        }
    }
}

#[test]
fn losing_delete_is_discarded_with_the_key_update_of_the_child_that_it_changed() {
    for choice in [
        "a sync\nb stop ours => existence: users ada\nb resolve ours\nb sync",
        "b sync\na choose theirs",
    ] {
        let script = format!(
            "a commit UPDATE issues SET id = 'b-1', title = 'new'; DELETE FROM users
             b commit UPDATE users SET name = 'Ada L.'
             {choice}
             {ISSUES} => a-1|old|10|ada
             a sync
             a repeat UPDATE issues SET id = 'b-1', title = 'new'
             {ISSUES} => b-1|new|10|ada
             remote SELECT issue FROM comments => b-1"
        );
        run_scenario_with_migrations(RENAME_SCHEMA, RENAME_ROWS, &script);
    }
}

#[test]
fn sql_cannot_cascade_through_a_conflicting_reference() {
    let delete = "DELETE FROM issues WHERE id = 'theirs'";
    let script = format!(
        "a push UPDATE issues SET id = 'theirs'
         b commit UPDATE issues SET id = 'ours'
         b sync => conflict
         b resolve {delete} => refused
         b resolve theirs
         b push UPDATE issues SET id = 'ours'
         remote SELECT issues.id FROM issues JOIN comments ON issue = issues.id => ours"
    );
    run_scenario(RENAME_SCHEMA, RENAME_ROWS, &script);
}

#[test]
fn theirs_keeps_the_siblings_of_a_row_whose_key_update_loses() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT,
        epic TEXT REFERENCES issues ON UPDATE CASCADE)";
    let rows =
        "INSERT INTO issues VALUES ('1', 'epic', NULL), ('2', 'two', '1'), ('3', 'three', '1')";
    let script = "b commit UPDATE issues SET id = 'web-' || id
         a push UPDATE issues SET title = 'edited' WHERE id = '2'
         b pull theirs
         b SELECT id, epic FROM issues ORDER BY 1 => 1|NULL, 2|1, 3|1
         b SELECT title FROM issues ORDER BY 1 => edited, epic, three";
    run_scenario(schema, rows, script);
}

#[test]
fn row_returns_to_a_former_key_under_which_another_row_was_inserted_and_deleted() {
    let script = format!(
        "a commit UPDATE issues SET id = 3 WHERE id = 2
         a commit INSERT INTO issues VALUES (2, 'temporary'); INSERT INTO comments VALUES (3, 2, 'ada')
         a push DELETE FROM issues WHERE id = 2
         b commit INSERT INTO issues VALUES (3, 'third')
         b stop ours => existence: issues 3
         b resolve ours
         b sync
         remote SELECT * FROM issues => 1|first, 2|second, 3|third
         {CHILDREN} => 1,2|1,2"
    );
    let schema = SCHEMA.replace("title TEXT", "title TEXT, views INTEGER DEFAULT 1 MERGE SUM");
    let name_columns = |sql: &str| {
        sql.replace("issues VALUES", "issues (id, title) VALUES").replace('*', "id, title")
    };
    run_scenario(&schema, &name_columns(ROWS), &name_columns(&script));
}

#[test]
fn ours_stops_before_a_cascaded_child_restores_its_other_parent() {
    let script = format!(
        "a push DELETE FROM issues WHERE id = 1
         a push DELETE FROM users WHERE id = 'bob'
         a push DELETE FROM users WHERE id = 'ada'
         a branch delete
         b commit UPDATE issues SET title = 'new'
         b stop ours => foreign_key: comments 1, users ada; foreign_key: comments 2, users bob
         b resolve DELETE FROM comments
         b sync
         remote SELECT count(*) FROM users => 0
         {CHILDREN} => NULL|NULL
         a sync
         a revert delete
         a sync
         {CHILDREN} => NULL|NULL
         a repeat INSERT INTO comments VALUES (1, 1, 'ada'); INSERT INTO votes VALUES (1, 1)
         {CHILDREN} => 1|1"
    );
    run_scenario(SCHEMA, ROWS, &script.replace("a revert", "all migrate\na revert"));
    run_scenario(
        SCHEMA,
        ROWS,
        &format!("{script}\na revert HEAD\na sync\n{CHILDREN} => NULL|NULL"),
    );
}

#[test]
fn revert_of_a_delete_is_refused_while_a_second_delete_of_its_key_stands() {
    let script = "a push DELETE FROM issues WHERE id = 2
         a push INSERT INTO issues VALUES (2, 'new')
         a push DELETE FROM issues WHERE id = 2
         a revert HEAD~1 => conflict
         a revert HEAD~2 => conflict
         a revert HEAD
         a revert HEAD~3 => conflict
         a revert HEAD~2
         a revert HEAD~4
         a sync
         remote SELECT title FROM issues WHERE id = 2 => second";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn revert_of_a_delete_restores_its_references_but_not_the_child_that_lost_to_it() {
    let script = "a push INSERT INTO comments VALUES (3, 1, 'ada')
         b commit DELETE FROM users WHERE id = 'ada'
         b branch delete
         b choose ours
         remote SELECT author FROM comments => NULL, bob
         b revert delete
         b sync
         remote SELECT author FROM comments => ada, bob
         b repeat INSERT INTO comments VALUES (3, 1, 'ada')
         remote SELECT author FROM comments => ada, bob, ada";
    let schema = SCHEMA.replace("users ON DELETE CASCADE", "users ON DELETE SET NULL");
    run_scenario(&schema, ROWS, &script.replace("FROM comments", "FROM comments ORDER BY id"));
}

#[test]
fn child_of_a_losing_insert_does_not_follow_the_key_update_of_another_row() {
    for write in ["INSERT INTO issues VALUES (3, 'ours')", "UPDATE issues SET id = 3 WHERE id = 2"]
    {
        let script = format!(
            "a push INSERT INTO issues VALUES (3, 'theirs'); INSERT INTO comments VALUES (3, 3, 'ada')
             b commit {write}
             b commit UPDATE issues SET id = 4 WHERE id = 3
             b stop => existence: issues 3
    b choose theirs
             remote SELECT c.id, title FROM comments c JOIN issues i ON issue = i.id ORDER BY 1 => 1|first, 2|first, 3|theirs
             remote SELECT id, title FROM issues WHERE id > 1 => 2|second, 3|theirs
             b repeat INSERT INTO issues VALUES (4, 'ours')
             remote SELECT id, title FROM issues WHERE id > 1 => 2|second, 3|theirs, 4|ours
             remote SELECT id FROM votes => 1, 2"
        );
        let schema = SCHEMA.replace("issues ON", "issues ON UPDATE CASCADE ON");
        run_scenario(&schema, ROWS, &script);
        let (writes, _) = script.split_once("b choose").unwrap();
        run_scenario(&schema, ROWS, &format!("{writes}b choose ours\n{CHILDREN} => 1,2|1,2"));
    }
}

#[test]
fn ours_does_not_discard_the_other_cells_of_rows_that_took_each_others_keys() {
    let script = "a push UPDATE items SET id = id + 1, stock = stock + 5
         b commit UPDATE items SET title = 'second' WHERE id = 2
         b choose ours => conflict
         b choose theirs
         remote SELECT stock FROM items => 15, 25";
    let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, title TEXT, stock INTEGER MERGE SUM)";
    run_scenario(schema, "INSERT INTO items VALUES (1, 'one', 10), (2, 'two', 20)", script);
}

#[test]
fn child_of_a_deleted_parent_does_not_follow_the_unique_value_of_the_next_row_with_its_key() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE);
        CREATE TABLE posts (id INTEGER PRIMARY KEY,
          author TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)";
    let script = "a push INSERT INTO posts VALUES (1, 'ada')
         b edit DELETE FROM users
         b commit INSERT INTO users VALUES (1, 'bob')
         b choose ours
         remote SELECT author FROM posts";
    run_scenario(schema, "INSERT INTO users VALUES (1, 'ada')", script);
}
