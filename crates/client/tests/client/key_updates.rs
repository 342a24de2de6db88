//! An update of a key and a replacement of a row are undone with their foreign key actions.

use crate::scenario::{
    run_scenario, run_scenario_by_migration_index, run_scenario_with_migrations,
};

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
const UNNAMED_ROWS: &str =
    "INSERT INTO users (id) VALUES (1), (2); INSERT INTO roles VALUES (1, 'admin'), (2, 'admin')";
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
fn row_that_left_a_conflicting_key_is_listed_with_its_rejected_insert() {
    let script = "
        a push INSERT INTO users (id, name) VALUES (3, 'cat')
        b commit INSERT INTO users (id, name) VALUES (3, 'dan'); INSERT INTO roles VALUES (3, 'new')
        b commit UPDATE users SET id = 4 WHERE id = 3
        b finish theirs => roles 3 new, roles 4 new, users 3, users 4
        b repeat INSERT INTO users (id, name) VALUES (4, 'dan'); INSERT INTO roles VALUES (4, 'new')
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

#[test]
fn later_primary_key_updates_are_rejected_with_the_first() {
    for (author, other, choice) in [
        ("b commit", "a push", "b choose theirs"),
        (
            "a push",
            "b commit",
            "b pull ours => conflict\nb finish ours => POSTSroles 1 admin, roles 11 admin, roles 21 admin, roles 31 admin, \
             users 1, users 11, users 21, users 31",
        ),
    ] {
        let script = format!(
            "{other} {EDIT_NOTE}
             {author} UPDATE users SET id = id + 10
             {author} UPDATE users SET id = id + 10; INSERT INTO users (id) VALUES (1)
             {author} UPDATE users SET id = id + 10 WHERE id > 1
             {choice}
             remote SELECT id, note FROM users ORDER BY id => 1|edited, 32|NULL
             remote SELECT user_id FROM roles ORDER BY 1 => 1, 32"
        );
        run_scenario(SCHEMA, ROWS, &script.replace("POSTS", "posts 1 user_id, "));
        run_scenario_with_migrations(SCHEMA, UNNAMED_ROWS, &script.replace("POSTS", ""));
    }
}

#[test]
fn revert_conflicts_with_a_later_primary_key_update() {
    for (side, expected) in [("theirs", "1, 2"), ("ours", "2, 4")] {
        let script = format!(
            "a push UPDATE users SET id = 3 WHERE id = 1
             a branch first
             b sync
             b branch first
             b commit UPDATE users SET id = 4, note = 'x' WHERE id = 3; UPDATE users SET total = 6
             b reset HEAD~1
             b commit
             b revert first => conflict
             a revert first
             a sync
             b choose {side}
             remote SELECT id FROM users ORDER BY id => {expected}
             remote SELECT user_id FROM roles ORDER BY 1 => {expected}"
        );
        run_scenario(SCHEMA, UNNAMED_ROWS, &script);
    }
}

#[test]
fn counter_of_a_primary_key_update_conflicts_with_an_insert_at_any_version() {
    let (update, insert) =
        ("UPDATE users SET id = 3 WHERE id = 1", "INSERT INTO users (id, total) VALUES (3, 70)");
    let key_update = "roles 1 admin, roles 3 admin, users 1, users 3";
    for (theirs, ours, side, discarded, total) in [
        (update, insert, "theirs", "users 3", 6),
        (update, insert, "ours", &format!("{key_update}, users 3 total"), 70),
        (insert, update, "theirs", key_update, 71),
        (insert, update, "ours", "users 3, users 3 total", 5),
    ] {
        let increment = "UPDATE users SET total = total + 1 WHERE id = 3";
        let (theirs, ours) =
            (format!("a push {theirs}\na push {increment}"), format!("b commit {ours}"));
        for commits in [format!("{theirs}\n{ours}"), format!("{ours}\n{theirs}")] {
            let script = format!(
                "{commits}
                 b sync => conflict
                 b finish {side} => {discarded}
                 remote SELECT total FROM users WHERE id = 3 => {total}"
            );
            run_scenario_with_migrations(SCHEMA, UNNAMED_ROWS, &script);
            // An unattended choice stops at an increment that is newer than the discarded key update.
            let finish = format!("b finish {side} => {discarded}");
            let choice = match total == 70 && commits.starts_with("a push") {
                true => format!("@!2 b choose ours\n@2 b choose ours => conflict\n@2 {finish}"),
                false => format!("b choose {side}"),
            };
            run_scenario_by_migration_index(
                SCHEMA,
                UNNAMED_ROWS,
                &script.replace(&finish, &choice),
            );
        }
    }
}

#[test]
fn added_counter_of_a_primary_key_update_conflicts_with_a_newer_insert() {
    let script = "
        a publish ALTER TABLE t ADD total INTEGER NOT NULL DEFAULT 5 MERGE SUM
        b migrate
        b commit UPDATE t SET id = 2
        all migrate
        a push INSERT INTO t VALUES (2, 70)
        b sync => conflict
        b choose theirs
        remote SELECT id, total FROM t ORDER BY id => 1|5, 2|70";
    run_scenario("CREATE TABLE t (id INTEGER PRIMARY KEY)", "INSERT INTO t VALUES (1)", script);
}

const DELETE_ACTION_SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT);
    CREATE TABLE posts (id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users ON DELETE CASCADE);
    CREATE TABLE likes (id INTEGER PRIMARY KEY, post_id INTEGER REFERENCES posts ON DELETE CASCADE);
    CREATE TABLE pages (id INTEGER PRIMARY KEY, editor TEXT REFERENCES users (name) ON DELETE SET NULL)";
const DELETE_ACTION_ROWS: &str = "INSERT INTO users (id, name) VALUES (1, 'ann'), (2, 'bob');
    INSERT INTO posts VALUES (1, 1), (2, 2); INSERT INTO likes VALUES (1, 1), (2, 2);
    INSERT INTO pages VALUES (1, 'ann')";

#[test]
fn rejected_replacement_is_undone_with_its_delete_actions() {
    for replacement in [
        "REPLACE INTO users SELECT id, name, 'new' FROM users",
        "DELETE FROM users; INSERT INTO users VALUES (1, 'ann', 'new')",
        // The new name does not conflict, but belongs to the same operation.
        "REPLACE INTO users SELECT id, upper(name), 'new' FROM users",
    ] {
        for (theirs, ours, side) in
            [(EDIT_NOTE, replacement, "theirs"), (replacement, EDIT_NOTE, "ours")]
        {
            let script = format!(
                "a push {theirs}
                 b commit {ours}
                 b reset HEAD~1
                 b commit
                 b choose {side}
                 remote SELECT name, note FROM users WHERE id = 1 => ann|edited
                 remote SELECT posts.id, likes.id, editor FROM posts, likes, pages => 1|1|ann"
            );
            run_scenario_with_migrations(DELETE_ACTION_SCHEMA, DELETE_ACTION_ROWS, &script);
        }
    }
}

#[test]
fn explicit_delete_of_a_child_outlives_a_rejected_update_of_its_parent() {
    let script = format!(
        "a push {EDIT_NOTE}
         b commit UPDATE users SET note = 'new'; DELETE FROM posts; DELETE FROM users WHERE id = 2
         b choose theirs
         remote SELECT note, (SELECT count(*) FROM posts) FROM users => edited|0"
    );
    run_scenario(DELETE_ACTION_SCHEMA, DELETE_ACTION_ROWS, &script);
}

#[test]
fn one_row_of_a_bulk_replacement_is_rejected_after_an_abort() {
    let rows = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10001)
        INSERT INTO users (id) SELECT i FROM s; INSERT INTO posts VALUES (1, 1), (2, 2)";
    let script = format!(
        "a push {EDIT_NOTE}
         b apply ALTER TABLE users ADD unused TEXT
         b commit REPLACE INTO users (id, note) SELECT id, 'new' FROM users
         b abort
         b choose theirs
         remote SELECT id FROM posts => 1"
    );
    run_scenario(DELETE_ACTION_SCHEMA, rows, &script);
}

#[test]
fn update_cannot_be_reverted_after_its_row_has_got_another_key() {
    let script = format!(
        "a commit {EDIT_NOTE}
         a branch edit
         a commit UPDATE users SET id = 3 WHERE id = 1
         a branch move
         a revert edit => conflict
         a revert move
         a revert edit
         a SELECT id, note FROM users ORDER BY id => 1|NULL, 2|NULL"
    );
    run_scenario_with_migrations(SCHEMA, UNNAMED_ROWS, &script);
}

#[test]
fn delete_under_the_new_key_conflicts_with_the_undoing_of_the_key_update() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)";
    for (side, expected) in [("ours", "0"), ("theirs", "1")] {
        let script = format!(
            "a push UPDATE issues SET id = 5
             b sync
             b revert HEAD
             b sync
             a commit DELETE FROM issues WHERE id = 5
             a sync => conflict
             a choose {side}
             remote SELECT count(*) FROM issues => {expected}"
        );
        run_scenario(schema, "INSERT INTO issues VALUES (1, 'one')", &script);
    }
}

const SWAP_SCHEMA: &str = "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, project INTEGER REFERENCES projects ON UPDATE CASCADE)";
const SWAP_ROWS: &str = "INSERT INTO projects VALUES (1, 'web'), (2, 'app');
    INSERT INTO issues VALUES (1, 'one', 1), (2, 'two', 2)";

#[test]
fn undone_swap_of_children_takes_the_swap_of_their_parents_along() {
    let swaps = "UPDATE issues SET id = 3 - id; UPDATE projects SET id = 3 - id";
    for side in ["ours", "theirs"] {
        let script = format!(
            "{}\nremote SELECT title, name FROM issues JOIN projects ON projects.id = project => one|web",
            crate::resolution_scope::format_choice(
                &[swaps],
                "DELETE FROM issues WHERE id = 2",
                side
            )
        );
        run_scenario(SWAP_SCHEMA, SWAP_ROWS, &script);
    }
}

#[test]
fn ours_lists_a_later_key_update_of_a_child_with_a_swap_of_its_parents() {
    for resolution in [
        "b stop => foreign_key: issues 5, projects 1
         b resolve UPDATE issues SET project = 2 WHERE id = 5",
        "b finish ours => issues 1, issues 1 project, issues 2 project, issues 4, projects 1, projects 2
         b commit UPDATE issues SET id = 4 WHERE id = 1",
    ] {
        let script = format!(
            "a push UPDATE projects SET id = 3 - id
             a push UPDATE issues SET id = 4 WHERE id = 1
             b commit INSERT INTO issues VALUES (5, 'five', 1)
             {resolution}
             b sync
             remote SELECT issues.id FROM issues JOIN projects ON projects.id = project WHERE name = 'web' ORDER BY 1 => 4, 5"
        );
        run_scenario(SWAP_SCHEMA, SWAP_ROWS, &script);
    }
}
