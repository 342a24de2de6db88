//! A row that wins against its delete returns with its cascaded children, but not with writes that have lost.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE,
      body TEXT)";
const ROWS: &str = "INSERT INTO issues VALUES ('a', 'old', NULL); INSERT INTO comments (id, issue) VALUES (1, 'a')";

#[test]
fn writes_that_have_lost_to_a_delete_do_not_return_with_their_row() {
    let script = "a commit DELETE FROM issues
         c push UPDATE issues SET owner = 'ada'; INSERT INTO comments (id, issue) VALUES (2, 'a')
         b commit UPDATE issues SET title = 'new'
         b pull
         a choose ours
         b choose ours
         remote SELECT title, owner, (SELECT count(*) FROM comments) FROM issues => new|NULL|1
         b repeat UPDATE issues SET owner = 'ada'; INSERT INTO comments (id, issue) VALUES (2, 'a')
         remote SELECT title, owner, (SELECT count(*) FROM comments) FROM issues => new|ada|2";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}

#[test]
fn child_that_lost_to_a_late_delete_does_not_return_with_its_migrated_parent() {
    let split = "CREATE TABLE drafts (id TEXT PRIMARY KEY, title TEXT, owner TEXT); \
        INSERT INTO drafts SELECT * FROM issues WHERE title = 'draft'; DELETE FROM issues WHERE title = 'draft'";
    for migration in ["ALTER TABLE issues REKEY id FROM (title)", split] {
        let script = format!(
            "b commit DELETE FROM issues
             a publish {migration}
             a push INSERT INTO comments (id, issue) SELECT 2, id FROM issues
             b migrate
             b choose ours
             a commit INSERT INTO comments (id, issue) SELECT 3, id FROM issues
             a choose ours
             remote SELECT id FROM comments ORDER BY id => 1, 3
             a repeat INSERT INTO comments (id, issue) SELECT 2, id FROM issues
             remote SELECT id FROM comments ORDER BY id => 1, 2, 3"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_is_refused_if_the_cascade_of_a_retired_delete_would_stand() {
    let script = "a publish CREATE TABLE unrelated (id INTEGER)
         a sync
         b commit DELETE FROM issues
         b migrate
         b sync
         b retire 1
         a commit UPDATE issues SET title = 'new'; INSERT INTO comments (id, issue) VALUES (2, 'a')
         a choose ours => conflict
         a resolve INSERT OR REPLACE INTO issues VALUES ('a', 'new', NULL); INSERT OR REPLACE INTO comments (id, issue) VALUES (1, 'a'), (2, 'a')
         a sync
         remote SELECT title, (SELECT count(*) FROM comments) FROM issues => new|2";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn row_is_inserted_again_after_a_retired_delete_that_its_child_had_left() {
    let script = "a publish CREATE TABLE unrelated (id INTEGER)
         a sync
         b commit UPDATE comments SET issue = NULL
         b commit DELETE FROM issues
         b migrate
         b sync
         b retire 1
         a commit UPDATE issues SET title = 'new'
         a stop ours => existence: issues a
         a resolve theirs
         a push INSERT INTO issues VALUES ('a', 'new', NULL)
         remote SELECT title, issue FROM issues, comments => new|NULL";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn direct_delete_that_a_losing_cascade_had_hidden_needs_its_own_choice() {
    let script = "a push DELETE FROM comments
         b commit UPDATE comments SET body = 'edited'
         b push DELETE FROM issues
         c commit UPDATE issues SET title = 'new'
         c stop ours => existence: comments 1
         c resolve theirs => conflict
         c resolve ours
         c SELECT body FROM comments => edited
         c repeat DELETE FROM comments
         remote SELECT title, (SELECT count(*) FROM comments) FROM issues => new|0";
    run_scenario(SCHEMA, ROWS, script);
}
