//! A conflict that a later write has removed is not reported.

use crate::scenario::run_scenario;

#[test]
fn uncommitted_delete_and_insert_of_a_parent_merge_with_a_pulled_child() {
    let schema = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER MERGE SUM);
        CREATE TABLE comments (id TEXT PRIMARY KEY, issue TEXT REFERENCES issues)";
    let rows = "INSERT INTO issues VALUES ('a-1', 'old', 10), ('a-2', 'other', 0)";
    let select = "SELECT title, views, comments.id FROM issues LEFT JOIN comments ON issue = issues.id \
        ORDER BY issues.id";
    for separator in ["; ", "\nb edit "] {
        for (theirs, pull) in [
            ("other", "b pull"),
            ("theirs", "b pull => conflict\nb conflicts => cell\nb resolve ours"),
        ] {
            let script = format!(
                "b edit DELETE FROM issues WHERE id = 'a-1'{separator}INSERT INTO issues VALUES ('a-1', 'new', 0)
                 b edit UPDATE issues SET title = 'ours' WHERE id = 'a-2'
                 a push INSERT INTO comments VALUES ('c-1', 'a-1'); UPDATE issues SET title = '{theirs}' WHERE id = 'a-2'
                 {pull}
                 b commit
                 b sync
                 remote {select} => new|0|c-1, ours|0|NULL"
            );
            run_scenario(schema, rows, &script);
        }
    }
}
