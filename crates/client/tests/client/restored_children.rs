//! A row that wins against its delete returns with the updates and the children that the winner has.

use crate::scenario::{run_scenario, run_scenario_with_migrations};

const SCHEMA: &str = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, owner TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue TEXT REFERENCES issues ON DELETE CASCADE)";
const ROWS: &str =
    "INSERT INTO issues VALUES ('a', 'old', NULL); INSERT INTO comments VALUES (1, 'a')";

#[test]
fn writes_that_the_winner_pulled_after_its_last_commit_return() {
    let script = "a commit DELETE FROM issues
         c push UPDATE issues SET owner = 'ada'; INSERT INTO comments VALUES (2, 'a')
         b commit UPDATE issues SET title = 'new'
         b pull
         a choose ours
         b choose ours
         remote SELECT title, owner, (SELECT count(*) FROM comments) FROM issues => new|ada|2";
    run_scenario_with_migrations(SCHEMA, ROWS, script);
}
