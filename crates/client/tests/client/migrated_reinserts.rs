//! A row that was deleted and inserted again is another row, also across a migration that changes keys.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT)";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'old')";

fn list_migrations() -> [String; 4] {
    let unrelated = "a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";
    let rekey = "a publish ALTER TABLE issues REKEY uid FROM (id)";
    [
        unrelated.into(),
        rekey.into(),
        format!("{unrelated}\n{rekey}"),
        format!("{rekey}\n{unrelated}"),
    ]
}

#[test]
fn late_delete_leaves_a_reinsert_after_a_delete_at_another_version() {
    let (unrelated, rekey) = (&list_migrations()[0], &list_migrations()[1]);
    for deletes in [
        format!("b commit DELETE FROM issues\n{unrelated}\na push DELETE FROM issues"),
        format!(
            "c commit DELETE FROM issues\n{unrelated}\nb migrate\nb commit DELETE FROM issues
            c migrate\nc sync\na sync"
        ),
    ] {
        let script = format!(
            "{deletes}
            {rekey}
            a push INSERT INTO issues (id, title) VALUES (1, 'new')
            b migrate
            b sync
            remote SELECT title FROM issues => new"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn update_of_an_undone_reinsert_does_not_pass_to_the_restored_row() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM)";
    for migration in list_migrations() {
        for (first, second, side, expected) in [
            ("a", "b", "theirs", "new|25"),
            ("a", "b", "ours", "old|10"),
            ("b", "a", "theirs", "old|10"),
            ("b", "a", "ours", "new|25"),
        ] {
            let script = format!(
                "b push DELETE FROM issues
                b push INSERT INTO issues VALUES (1, 'new', 20)
                a sync
                b revert HEAD
                b revert HEAD~2
                {migration}
                a commit UPDATE issues SET views = views + 5
                b migrate
                {first} sync
                {second} sync => conflict
                {second} choose {side}
                remote SELECT title, views FROM issues => {expected}"
            );
            run_scenario(schema, "INSERT INTO issues VALUES (1, 'old', 10)", &script);
        }
    }
}

#[test]
fn undone_delete_discards_the_edited_row_that_took_its_content_key() {
    let schema = "CREATE TABLE issues (id UUID, name TEXT, title TEXT, views INTEGER, \
        CONTENT KEY id FROM (name, title))";
    let insert = "INSERT INTO issues (name, title, views) VALUES ('a', 'old', 0)";
    let select = "remote SELECT name, title, views FROM issues ORDER BY name";
    let script = format!(
        "b commit UPDATE issues SET views = 4
        a push DELETE FROM issues
        a publish CREATE UNIQUE INDEX by_name ON issues (name); \
            CREATE TABLE notes (id UUID PRIMARY KEY); INSERT INTO notes SELECT id FROM issues
        a push {insert}
        a push UPDATE issues SET title = 'new'
        b migrate
        b stop => existence: issues
        b resolve ours
        b sync
        {select} => a|old|4
        b repeat UPDATE issues SET name = 'b'; INSERT INTO issues (name, title, views) VALUES ('a', 'new', 0)
        {select} => a|new|0, b|old|4"
    );
    run_scenario(schema, insert, &script);
}

#[test]
fn undone_move_of_a_parent_keeps_an_increment_after_a_table_split() {
    run_scenario(
        "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, views INTEGER NOT NULL MERGE SUM);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue TEXT REFERENCES issues)",
        "INSERT INTO issues VALUES ('a', 'old', 0)",
        "b commit UPDATE issues SET title = 'new'
        a publish CREATE TABLE notes (id TEXT PRIMARY KEY); INSERT INTO notes SELECT id FROM issues
        b migrate
        b commit UPDATE issues SET views = views + 1
        a publish ALTER TABLE issues REKEY id FROM (title)
        a commit INSERT INTO comments SELECT 1, id FROM issues
        b migrate
        b sync
        a choose ours
        remote SELECT title, views FROM issues JOIN comments ON issue = issues.id => old|1",
    );
}
