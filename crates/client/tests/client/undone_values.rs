//! The history of a row shows the result of an undone write only where the row had it.

use crate::scenario::run_scenario;

const SCHEMA: &str =
    "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER MERGE SUM)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'initial', 10)";

fn render_query(id: u32) -> String {
    format!("SELECT kind, after FROM anabranch_history('issues', {id}) LIMIT 1")
}

#[test]
fn retraction_of_a_conflicting_write_shows_no_new_value() {
    for (theirs, ours, id) in [
        ("UPDATE issues SET title = 'theirs'", "UPDATE issues SET title = 'ours'", 1),
        ("UPDATE issues SET title = 'theirs'", "DELETE FROM issues", 1),
        (
            "INSERT INTO issues VALUES (2, 'theirs', 0)",
            "INSERT INTO issues VALUES (2, 'ours', 0)",
            2,
        ),
    ] {
        let (query, kind) =
            (render_query(id), if ours.starts_with("DELETE") { "insert" } else { "update" });
        let script = format!(
            "a push {theirs}
             b commit {ours}
             b choose theirs
             b {query} => {kind}|{{}}
             remote {query} => {kind}|{{}}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_shows_the_former_values_of_the_cells_that_no_other_write_has_changed() {
    let query = render_query(1);
    let script = format!(
        r#"a push UPDATE issues SET title = 'first', views = views + 100
           a push UPDATE issues SET title = 'second'
           a push UPDATE issues SET views = views + 5
           a revert HEAD~1
           a {query} => update|{{"title":"first"}}
           a revert HEAD~3
           a sync
           remote {query} => update|{{"title":"initial"}}
           a revert HEAD
           a {query} => update|{{"title":"first"}}"#
    );
    run_scenario(SCHEMA, ROWS, &script);
}
