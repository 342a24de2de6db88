//! Deletes and moves merge across a migration that changes keys as they do within one version.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, tags JSON)";
const ROWS: &str = r#"INSERT INTO issues VALUES (1, 'old', '["bug","ui"]')"#;
const UNRELATED: &str = "a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";
const REKEY: &str = "a publish ALTER TABLE issues REKEY uid FROM (id)";
const SPLIT_TAGS: &str = "a publish CREATE TABLE labels (issue_id INTEGER, name TEXT, PRIMARY KEY (issue_id, name)); \
    INSERT INTO labels SELECT issues.id, tag.value FROM issues, json_each(issues.tags) AS tag; \
    ALTER TABLE issues DROP COLUMN tags";

fn list_rekeys() -> [String; 3] {
    [REKEY.to_owned(), format!("{UNRELATED}\n{REKEY}"), format!("{REKEY}\n{UNRELATED}")]
}

#[test]
fn late_delete_leaves_a_reinsert_under_the_new_key_in_both_orders() {
    for rekey in list_rekeys() {
        let start =
            format!("b commit DELETE FROM issues\na push DELETE FROM issues\n{rekey}\nb migrate");
        let insert = "INSERT INTO issues (id, title) VALUES (1, 'new')";
        let late_delete = format!(
            "{start}
            a push {insert}
            b sync
            remote SELECT title FROM issues => new"
        );
        let late_insert = format!(
            "{start}
            a commit {insert}
            b sync
            a sync
            remote SELECT title FROM issues => new"
        );
        let other_insert = format!(
            "{start}
            a push INSERT INTO issues (id, title) VALUES (2, 'other')
            b sync
            b push {insert}
            remote SELECT title FROM issues ORDER BY id => new, other"
        );
        for script in [late_delete, late_insert, other_insert] {
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn update_needs_a_choice_even_if_both_sides_have_deleted_its_row() {
    for rekey in list_rekeys() {
        let start = format!(
            "b commit DELETE FROM issues
            a push UPDATE issues SET title = 'new'
            {rekey}
            a push DELETE FROM issues
            b migrate"
        );
        for side in ["ours", "theirs"] {
            let script = format!(
                "{start}
                b stop => existence: issues 1
                b choose {side}
                remote SELECT count(*) FROM issues => 0"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
        let script = format!(
            "{start}
            a push INSERT INTO issues (id) VALUES (1)
            b stop => existence: issues 1
            b choose theirs
            remote SELECT id, title FROM issues => 1|NULL"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn delete_of_a_derived_row_conflicts_with_a_late_change_of_its_list() {
    for (update, rows, labels) in [
        (r#"tags = '["bug"]'"#, "labels 1 ui, issues 1, labels 1 bug", "bug"),
        (r#"tags = '["bug","ux"]'"#, "labels 1 ui, issues 1, labels 1 bug, labels 1 ux", "bug, ux"),
    ] {
        for separator in ["", &format!("\n{UNRELATED}")] {
            let start =
                format!("{SPLIT_TAGS}{separator}\nb commit UPDATE issues SET {update}\nb migrate");
            let delete = "DELETE FROM labels WHERE name = 'ui'";
            for (deliveries, second, side) in [
                (format!("a push {delete}"), "b", "ours"),
                (format!("a commit {delete}\nb sync"), "a", "theirs"),
            ] {
                let script = format!(
                    "{start}
                    {deliveries}
                    {second} stop => moved: {rows}
                    {second} choose {side}
                    remote SELECT name FROM labels ORDER BY name => {labels}"
                );
                run_scenario(SCHEMA, ROWS, &script);
            }
        }
    }
}

#[test]
fn late_write_to_a_dropped_column_conflicts_with_a_delete_at_its_version() {
    for assignments in ["tags = '[]'", "tags = '[]', title = 'new'"] {
        let writes = [format!("UPDATE issues SET {assignments}"), "DELETE FROM issues".to_owned()];
        for (late, early, side) in
            [(&writes[0], &writes[1], "theirs"), (&writes[1], &writes[0], "ours")]
        {
            let script = format!(
                "b commit {late}
                a push {early}
                a publish ALTER TABLE issues DROP COLUMN tags
                b migrate
                b stop => existence: issues 1
                b choose {side}
                remote SELECT count(*) FROM issues => 0"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn child_that_a_later_migration_rekeys_moves_with_its_parent() {
    run_scenario(
        "CREATE TABLE parents (id TEXT PRIMARY KEY, name TEXT);
         CREATE TABLE children (id TEXT PRIMARY KEY, parent_id TEXT REFERENCES parents (id), name TEXT)",
        "INSERT INTO parents VALUES ('p', 'old'); INSERT INTO children VALUES ('c', 'p', 'child')",
        "b commit UPDATE parents SET name = 'new'
        a publish ALTER TABLE parents REKEY id
        a publish ALTER TABLE children REKEY id
        b migrate
        b sync
        remote SELECT p.name, c.name FROM children c JOIN parents p ON p.id = parent_id => new|child",
    );
}

#[test]
fn rekeyed_children_follow_a_delete_that_wins_against_a_late_set_null() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY);
        CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE, body TEXT)";
    let rows = "INSERT INTO users VALUES (1); INSERT INTO issues VALUES (1, 1), (2, 1);
        INSERT INTO comments VALUES (1, 1, 'first'), (2, 1, 'second'), (3, 2, 'other')";
    let select = "SELECT (SELECT count(*) FROM users), issues.id, owner, body \
        FROM issues LEFT JOIN comments ON issue = issues.id ORDER BY body";
    for migration in [UNRELATED, "a publish ALTER TABLE comments REKEY id FROM (body)"] {
        // The losing SET NULL is discarded with the delete that caused it, which `a` then repeats.
        let repetition = format!("remote {select} => 1|2|1|other\na repeat DELETE FROM users");
        for (side, repetition, expected) in [
            ("ours", &repetition[..], "0|2|NULL|other"),
            ("theirs", "a sync", "0|1|NULL|first, 0|2|NULL|other, 0|1|NULL|second"),
        ] {
            let script = format!(
                "b commit DELETE FROM users
                {migration}
                a commit DELETE FROM issues WHERE id = 1
                b migrate
                b sync
                a pull {side}
                a sync
                {repetition}
                remote {select} => {expected}"
            );
            run_scenario(schema, rows, &script);
        }
    }
}

/// Deletes an issue and, after a migration has counted it in that issue, its concurrent comment.
fn delete_orphan_that_its_deleted_parent_counts(delivery: &str) {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues)";
    let script = format!(
        "b commit DELETE FROM issues
        a push INSERT INTO comments VALUES (1, 1)
        a publish ALTER TABLE issues ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM; \
            UPDATE issues SET total = (SELECT count(*) FROM comments WHERE issue = issues.id)
        a push DELETE FROM comments
        b migrate
        {delivery}
        remote SELECT count(*), (SELECT count(*) FROM comments) FROM issues => 0|0"
    );
    run_scenario(schema, "INSERT INTO issues VALUES (1)", &script);
}

/// The false conflict is open; see journal/bugs/fixed/deleted-orphan-subtracted-twice.md.
#[test]
#[should_panic(expected = "b sync\n  left: \"the merge has 1 conflict")]
fn deleted_orphan_does_not_conflict_if_only_its_deleted_parent_counts_it() {
    delete_orphan_that_its_deleted_parent_counts("b sync");
}

#[test]
fn ours_delivers_the_delete_of_a_parent_that_counts_a_deleted_orphan() {
    delete_orphan_that_its_deleted_parent_counts("b choose ours");
}

#[test]
fn deleted_orphan_is_not_subtracted_twice_from_a_migrated_count() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY); CREATE TABLE issues (id INTEGER PRIMARY KEY);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, target INTEGER)";
    let rows = "INSERT INTO users VALUES (2); INSERT INTO issues VALUES (1), (2);
        INSERT INTO comments VALUES (2, 2, NULL)";
    for table in ["users", "issues", "comments"] {
        let script = format!(
            "b commit DELETE FROM issues WHERE id = 1
            a push INSERT INTO comments VALUES (1, 1, 2)
            a publish ALTER TABLE {table} ADD COLUMN total INTEGER NOT NULL DEFAULT 0 MERGE SUM; \
                UPDATE {table} SET total = (SELECT count(*) FROM comments c WHERE c.target = {table}.id)
            a push DELETE FROM comments WHERE id = 1; UPDATE {table} SET total = total - 1 WHERE id = 2
            b migrate
            b sync => conflict
            b choose theirs
            remote SELECT total FROM {table} WHERE id = 2 => 0"
        );
        run_scenario(schema, rows, &script);
    }
}

#[test]
fn key_swap_conflicts_with_a_delete_if_the_rows_differ_only_in_a_dropped_column() {
    let script = "b commit DELETE FROM issues WHERE id = 1
        a push UPDATE issues SET id = 3 - id
        a publish ALTER TABLE issues DROP COLUMN tags
        b migrate
        b sync => conflict
        b choose theirs
        remote SELECT id FROM issues => 1, 2";
    run_scenario(SCHEMA, &format!("{ROWS}, (2, 'old', '[]')"), script);
}

#[test]
fn delete_of_a_split_off_row_wins_only_against_the_updates_of_its_columns() {
    let copy = "CREATE TABLE details (id INTEGER PRIMARY KEY, tags JSON); \
        INSERT INTO details SELECT id, tags FROM issues";
    let split = format!("a publish {copy}; ALTER TABLE issues DROP COLUMN tags");
    let format_rebuild = |table, column, column_type| {
        format!(
            "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, {column} {column_type}); \
             INSERT INTO rebuilt SELECT id, {column} FROM {table}; \
             DROP TABLE {table}; ALTER TABLE rebuilt RENAME TO {table}"
        )
    };
    for migrations in [
        split.clone(),
        format!("{UNRELATED}\n{split}"),
        format!("{REKEY}\n{split}"),
        format!("{split}\na publish {}", format_rebuild("details", "tags", "JSON")),
        format!("a publish {copy}; {}", format_rebuild("issues", "title", "TEXT")),
    ] {
        let late_update = "b commit UPDATE issues SET title = 'new', tags = '[]'";
        let expected = "remote SELECT title, (SELECT count(*) FROM details) FROM issues => new|0";
        for choice in [
            "a push DELETE FROM details\nb migrate\nb choose theirs",
            "a commit DELETE FROM details\nb migrate\nb sync\na choose ours",
        ] {
            run_scenario(
                SCHEMA,
                ROWS,
                &format!("{late_update}\n{migrations}\n{choice}\n{expected}"),
            );
        }
    }
}
