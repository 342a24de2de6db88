//! Undoing or restoring an update of a primary key loses, repeats and redirects no row.

use crate::scenario::run_scenario;

const SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, login TEXT UNIQUE,
      total INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT,
      owner INTEGER REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE);
    CREATE TABLE roles (
      owner INTEGER REFERENCES users ON UPDATE CASCADE, role TEXT, PRIMARY KEY (owner, role))";
const ROWS: &str = "INSERT INTO users (id, name) VALUES (1, 'ann'), (2, 'bob'), (3, 'eve');
    INSERT INTO issues VALUES (1, 'one', 3)";
const USERS: &str = "SELECT id, name FROM users ORDER BY id";
const OWNERS: &str =
    "SELECT title, name FROM issues LEFT JOIN users ON users.id = owner ORDER BY 1";

fn run_script(script: &str) {
    run_scenario(SCHEMA, ROWS, &script.replace("USERS", USERS).replace("OWNERS", OWNERS));
}

#[test]
fn row_that_returns_to_its_key_survives_the_delete_of_another_row_with_that_key() {
    run_script(
        "a push UPDATE users SET id = 5 WHERE id = 1
         a push INSERT INTO users (id, name) VALUES (1, 'guest')
         a push DELETE FROM users WHERE name = 'guest'
         b commit INSERT INTO users (id, name) VALUES (5, 'joe')
         b pull ours => conflict
         b finish ours => users 1, users 5
         remote USERS => 1|ann, 2|bob, 3|eve, 5|joe",
    );
}

#[test]
fn opposite_choice_for_a_later_edit_does_not_leave_a_row_under_both_keys() {
    run_script(
        "a push UPDATE users SET id = 5 WHERE id = 1
         a push UPDATE users SET total = 1 WHERE id = 5
         b commit UPDATE users SET name = 'anna' WHERE id = 1
         b sync => conflict
         b resolve ours
         b resolve theirs => conflict
         b resolve ours
         b USERS => 1|anna, 2|bob, 3|eve",
    );
}

#[test]
fn restored_key_update_does_not_discard_the_row_that_has_taken_its_key() {
    run_script(
        "a push UPDATE users SET id = 5 WHERE id = 1
         b commit INSERT INTO users (id, name) VALUES (5, 'joe')
         b choose ours
         a commit UPDATE users SET id = 1 WHERE id = 2
         a pull ours => conflict
         a conflicts => existence
         remote USERS => 1|ann, 2|bob, 3|eve, 5|joe",
    );
}

#[test]
fn restored_key_update_does_not_restore_a_deleted_child_unasked() {
    run_script(
        "a push INSERT INTO roles VALUES (1, 'admin')
         b sync
         a push UPDATE users SET id = 5 WHERE id = 1
         b commit UPDATE users SET name = 'anna' WHERE id = 1; DELETE FROM roles
         b choose ours
         a commit UPDATE users SET total = 1 WHERE id = 5
         a sync => conflict
         a resolve ours
         a conflicts => existence
         a finish ours => roles 1 admin, users 1 name
         remote USERS => 2|bob, 3|eve, 5|ann
         remote SELECT * FROM roles => 5|admin",
    );
}

#[test]
fn former_unique_value_does_not_discard_an_unlisted_row() {
    run_script(
        "a push UPDATE users SET login = 'old' WHERE id = 1
         b sync
         a push UPDATE users SET login = 'new' WHERE id = 1
         a push INSERT INTO users (id, name, login) VALUES (4, 'joe', 'old')
         b commit INSERT INTO users (id, name, login) VALUES (5, 'kim', 'new')
         b sync => conflict
         b resolve ours
         b conflicts => unique
         b resolve UPDATE users SET login = 'ann' WHERE id = 1
         b SELECT name, login FROM users WHERE login NOTNULL ORDER BY id => ann|ann, joe|old, kim|new",
    );
}

#[test]
fn undone_swap_leaves_a_directly_deleted_child_deleted() {
    run_script(
        "a push DELETE FROM issues; UPDATE users SET id = 5 - id WHERE id > 1
         b commit UPDATE users SET name = 'rob' WHERE id = 2
         b choose ours
         remote USERS => 1|ann, 2|rob, 3|eve
         remote SELECT count(*) FROM issues => 0",
    );
}

#[test]
fn undone_swap_lists_a_cleared_reference() {
    run_script(
        "a push UPDATE users SET id = 5 - id WHERE id > 1
         a push UPDATE issues SET owner = NULL
         a branch cleared
         b commit UPDATE users SET name = 'rob' WHERE id = 2
         b finish ours => issues 1 owner, users 2, users 3
         a sync
         a OWNERS => one|eve
         a commit UPDATE issues SET owner = NULL
         a revert cleared
         a SELECT count(owner) FROM issues => 0",
    );
}

#[test]
fn losing_key_update_of_a_child_lists_that_of_its_parent() {
    run_script(
        "a push INSERT INTO issues VALUES (2, 'two', 1)
         b commit UPDATE users SET id = 7 WHERE id = 3; UPDATE issues SET id = 2
         b finish theirs => issues 1, issues 2, users 3, users 7
         b commit UPDATE users SET id = 7 WHERE id = 3
         b USERS => 1|ann, 2|bob, 7|eve
         b OWNERS => one|eve, two|ann",
    );
}

#[test]
fn winning_reference_keeps_its_parent_against_a_swap() {
    run_script(
        "a push UPDATE issues SET owner = NULL
         a push UPDATE users SET id = 3 - id WHERE id < 3
         b commit UPDATE issues SET owner = 2
         b finish ours => issues 1 owner, users 1, users 2
         b OWNERS => one|bob",
    );
}

#[test]
fn revert_restores_no_reference_to_a_key_that_another_row_has_taken() {
    for removal in ["DELETE FROM issues", "UPDATE issues SET owner = 1"] {
        run_script(&format!(
            "a commit {removal}
             a commit UPDATE users SET id = 7 WHERE id = 3
             a commit INSERT INTO users (id, name) VALUES (3, 'joe')
             a revert HEAD~2 => conflict
             a revert HEAD
             a revert HEAD~2
             a revert HEAD~4
             a OWNERS => one|eve"
        ));
    }
    run_script(
        "a push INSERT INTO users (id, name) VALUES (4, 'joe'); INSERT INTO issues VALUES (2, 'two', 4)
         a push DELETE FROM issues WHERE id = 2
         a branch deleted
         b commit INSERT INTO users (id, name) VALUES (4, 'kim')
         b choose ours
         a sync
         a revert deleted => conflict",
    );
}

#[test]
fn revert_of_a_retracted_edit_is_refused_while_a_key_update_has_its_value() {
    run_script(
        "a push UPDATE users SET name = 'anna' WHERE id = 1
         a branch edited
         b commit UPDATE users SET id = 5 WHERE id = 1
         b pull ours
         b sync
         a commit UPDATE users SET id = 6 WHERE id = 1
         a commit INSERT INTO users (id, name) VALUES (1, 'joe')
         a sync => conflict
         a resolve ours
         a USERS => 1|joe, 2|bob, 3|eve, 6|anna
         a revert edited => conflict",
    );
}

#[test]
fn insert_that_wins_a_key_does_not_overwrite_the_row_that_moved_there() {
    run_scenario(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)",
        "INSERT INTO users VALUES (1, 'ann')",
        "a push UPDATE users SET id = 5
         b commit INSERT INTO users VALUES (5, 'joe')
         b choose ours
         remote SELECT * FROM users ORDER BY id => 1|ann, 5|joe",
    );
}

#[test]
fn undone_swap_of_children_leaves_a_swap_of_other_parents() {
    run_script(
        "a push INSERT INTO issues VALUES (2, 'two', 3)
         b sync
         b commit UPDATE users SET id = 3 - id WHERE id < 3; UPDATE issues SET id = 3 - id
         b commit UPDATE users SET name = 'anna' WHERE name = 'ann'
         a push UPDATE issues SET title = 'first' WHERE id = 1
         b choose theirs
         remote USERS => 1|bob, 2|anna, 3|eve",
    );
}

#[test]
fn delete_under_an_undone_key_is_repeated_under_the_former_key() {
    run_script(
        "a push UPDATE users SET id = 5 WHERE id = 1
         b sync
         b commit DELETE FROM users WHERE id = 5
         a revert HEAD
         a sync
         b stop => existence: users 5
         b finish theirs => users 5
         b push DELETE FROM users WHERE id = 1
         remote USERS => 2|bob, 3|eve",
    );
}

#[test]
fn reverted_write_stays_reverted_when_the_uncommitted_edit_that_beat_it_is_reverted() {
    for pull in ["a sync", "a SELECT 1 => 1"] {
        run_script(&format!(
            "a push DELETE FROM users WHERE id = 1
             a branch deleted
             b edit UPDATE users SET name = 'anna' WHERE id = 1
             b pull ours
             b commit
             b branch edited
             b sync
             {pull}
             a revert deleted
             a sync
             b sync
             b revert edited
             b USERS => 1|ann, 2|bob, 3|eve"
        ));
    }
}

#[test]
fn revert_of_an_uncommitted_winner_gives_the_rows_of_its_parent() {
    for (theirs, ours, users, owners) in [
        (
            "UPDATE users SET name = 'eva' WHERE id = 3",
            "UPDATE users SET name = 'evi' WHERE id = 3",
            "1|ann, 2|bob, 3|eva",
            "one|eva",
        ),
        (
            "DELETE FROM users WHERE id = 3",
            "UPDATE users SET name = 'evi' WHERE id = 3",
            "1|ann, 2|bob",
            "",
        ),
        (
            "UPDATE users SET name = 'eva' WHERE id = 3",
            "DELETE FROM users WHERE id = 3",
            "1|ann, 2|bob, 3|eva",
            "one|eva",
        ),
        (
            "UPDATE users SET id = 4 WHERE id = 3",
            "UPDATE users SET name = 'evi' WHERE id = 3",
            "1|ann, 2|bob, 4|eve",
            "one|eve",
        ),
        (
            "INSERT INTO users (id, name) VALUES (4, 'dan')",
            "INSERT INTO users (id, name) VALUES (4, 'kim')",
            "1|ann, 2|bob, 3|eve, 4|dan",
            "one|eve",
        ),
    ] {
        let parent_rows =
            format!("fresh USERS => {users}\nfresh OWNERS => {owners}").replace(" => \n", "\n");
        let parent_rows = parent_rows.trim_end_matches(" => ");
        run_script(&format!(
            "a push {theirs}
             b edit {ours}
             b pull ours
             b commit
             b revert HEAD
             b sync
             {parent_rows}
             b revert HEAD
             b revert HEAD
             b sync
             {parent_rows}"
        ));
    }
}

#[test]
fn revert_of_an_uncommitted_winner_restores_the_last_of_several_pulled_writes() {
    run_script(
        "a push UPDATE users SET name = 'first' WHERE id = 1
         b edit UPDATE users SET name = 'ours' WHERE id = 1
         b pull ours
         c sync
         c push UPDATE users SET name = 'second' WHERE id = 1
         b pull ours
         b commit
         b revert HEAD
         b sync
         fresh USERS => 1|second, 2|bob, 3|eve",
    );
}

#[test]
fn revert_of_an_uncommitted_winner_discards_a_reverted_write_again() {
    run_script(
        "a push UPDATE users SET name = 'anna' WHERE id = 1
         b sync
         a revert HEAD
         a sync
         b edit UPDATE users SET name = 'anne' WHERE id = 1
         b pull ours
         b commit
         b revert HEAD
         b sync
         fresh USERS => 1|ann, 2|bob, 3|eve",
    );
}
