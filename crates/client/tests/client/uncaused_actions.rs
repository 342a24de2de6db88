//! The `ON DELETE` actions on a child of several parents, when a resolution or a revert undoes a delete.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE,
      author INTEGER REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE votes (id INTEGER PRIMARY KEY, comment INTEGER REFERENCES comments ON DELETE CASCADE);
    CREATE TABLE tasks (id INTEGER PRIMARY KEY,
      owner INTEGER REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)";
const ROWS: &str = "INSERT INTO users VALUES (1, 'Ada'), (2, 'Bob');
    INSERT INTO issues VALUES (1, 'first');
    INSERT INTO comments VALUES (1, 1, 1);
    INSERT INTO votes VALUES (1, 1);
    INSERT INTO tasks VALUES (1, 1)";
const VOTED_AUTHORS: &str = "remote SELECT name FROM votes \
    JOIN comments ON comments.id = comment JOIN users ON users.id = author";

#[test]
fn child_that_a_resolution_has_deleted_does_not_return_with_its_other_parent() {
    let script = format!(
        "a commit DELETE FROM issues
         a push DELETE FROM users WHERE id = 1
         b commit UPDATE issues SET title = 'kept'
         b stop ours => foreign_key: comments 1, users 1
         b resolve DELETE FROM comments
         b sync
         {VOTED_AUTHORS}
         c commit UPDATE users SET name = 'Eve' WHERE id = 1
         c choose ours
         {VOTED_AUTHORS}
         c repeat INSERT INTO comments VALUES (1, 1, 1); INSERT INTO votes VALUES (1, 1)
         {VOTED_AUTHORS} => Eve"
    );
    run_scenario_with_migrations(SCHEMA, ROWS, &script);
}

#[test]
fn child_returns_to_a_parent_whose_key_was_updated_twice() {
    let script = format!(
        "a commit UPDATE users SET id = 3 WHERE id = 1
         a commit DELETE FROM issues
         a push UPDATE users SET id = 4 WHERE id = 3
         b commit UPDATE issues SET title = 'kept'
         b stop ours => foreign_key: comments 1, users 3
         b resolve UPDATE comments SET author = 4
         b sync
         {VOTED_AUTHORS} => Ada"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn restored_child_does_not_pass_to_another_row_with_the_key_of_its_deleted_parent() {
    let script = "a commit DELETE FROM issues
         a commit DELETE FROM users WHERE id = 1
         a push INSERT INTO users VALUES (1, 'Eve')
         b commit UPDATE issues SET title = 'kept'
         b stop ours => foreign_key: comments 1, users 1
         b resolve DELETE FROM comments
         b sync
         remote SELECT name FROM users => Eve, Bob
         remote SELECT count(*) FROM comments => 0";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn revert_does_not_reveal_the_null_of_a_losing_delete() {
    let script = "a commit DELETE FROM users WHERE id = 1
         a commit UPDATE tasks SET owner = 2
         a branch assignment
         a sync
         b commit UPDATE users SET name = 'Eve' WHERE id = 1
         b choose ours
         a sync
         a SELECT owner FROM tasks => 1
         a revert assignment
         a SELECT owner FROM tasks => 1
         a repeat UPDATE tasks SET owner = 2
         remote SELECT owner FROM tasks => 2";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn null_that_won_a_conflict_ends_with_its_delete() {
    let script = "b push UPDATE tasks SET owner = 2
         a commit DELETE FROM users WHERE id = 1
         a choose ours
         remote SELECT owner FROM tasks => NULL
         c commit UPDATE users SET name = 'Eve' WHERE id = 1
         c choose ours
         remote SELECT owner FROM tasks => 1";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn winning_assignment_conflicts_with_an_equal_one_that_overwrote_the_loser() {
    let script = "a push UPDATE tasks SET owner = NULL
         c sync
         b commit UPDATE users SET name = 'Eve' WHERE id = 2; UPDATE tasks SET owner = 2
         b pull ours
         b sync
         c commit UPDATE tasks SET owner = 2
         c stop => cell: tasks 1
         c resolve theirs
         c sync
         remote SELECT owner FROM tasks => 2";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn child_that_two_cascades_deleted_returns_with_its_other_parent() {
    let script = format!(
        "a commit DELETE FROM issues
         c push DELETE FROM issues
         a commit DELETE FROM users WHERE id = 1
         a branch delete
         a sync
         b commit UPDATE issues SET title = 'kept'
         b stop ours => foreign_key: comments 1, users 1
         b resolve ours
         b sync
         a sync
         a revert delete
         a sync
         {VOTED_AUTHORS} => Ada"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn cascade_that_a_resolution_restored_ends_when_the_other_parent_returns() {
    let script = format!(
        "a push DELETE FROM users WHERE id = 1
         b commit UPDATE users SET name = 'Eve' WHERE id = 1
         b choose ours
         a commit DELETE FROM issues
         a branch delete
         a stop ours => existence: users 1
         a choose theirs
         a repeat DELETE FROM issues
         a revert HEAD
         a sync
         {VOTED_AUTHORS} => Eve"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn reference_returns_with_a_parent_that_a_later_round_restores() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY);
        CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT,
          owner INTEGER REFERENCES users ON DELETE SET NULL);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE,
          author INTEGER REFERENCES users ON DELETE CASCADE);
        CREATE TABLE votes (id INTEGER PRIMARY KEY, score INTEGER,
          comment INTEGER REFERENCES comments ON DELETE CASCADE)";
    let rows =
        "INSERT INTO users VALUES (1), (2); INSERT INTO issues VALUES (1, NULL, 1), (2, NULL, 2);
        INSERT INTO comments VALUES (1, 1, 1); INSERT INTO votes VALUES (1, 0, 1)";
    let script = "a commit DELETE FROM issues
        a push DELETE FROM users
        b commit UPDATE issues SET title = 'new'; UPDATE votes SET score = 1
        b stop ours => foreign_key: comments 1, users 1; foreign_key: issues 1, users 1; foreign_key: issues 2, users 2
          b resolve ours users 1
          b resolve UPDATE issues SET owner = NULL WHERE id = 2
          b sync
        remote SELECT id FROM users => 1
        remote SELECT id, title, owner FROM issues ORDER BY 1 => 1|new|1, 2|new|NULL";
    run_scenario(schema, rows, script);
}
