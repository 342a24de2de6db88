//! `migrate abort` replays no write or reference to a key that a skipped commit has reassigned.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, owner TEXT);
    CREATE TABLE links (id TEXT PRIMARY KEY, issue INTEGER REFERENCES issues,
        slug TEXT REFERENCES issues (slug))";
const ROWS: &str = "INSERT INTO issues VALUES (1, 'a', NULL), (2, 'b', NULL), (3, 'c', NULL);
    INSERT INTO links VALUES ('old', 3, 'c')";
const ADD_STATE: &str = "ALTER TABLE issues ADD COLUMN state TEXT";
const SET_STATE: &str = "UPDATE issues SET state = 'open' WHERE id = 3";
const SELECT: &str = "SELECT (SELECT count(owner) FROM issues), count(*), min(issue), min(slug) \
    FROM links";

#[test]
fn commit_that_uses_a_reassigned_key_is_kept_on_the_branch() {
    let by_id = [
        ("UPDATE issues SET owner = 'ada' WHERE id = 1", "1|1|3|c"),
        ("INSERT INTO links VALUES ('new', 1, NULL)", "0|2|1|c"),
        ("UPDATE links SET issue = 1", "0|1|1|c"),
    ];
    let by_slug = [
        ("INSERT INTO links VALUES ('new', NULL, 'a')", "0|2|3|a"),
        ("UPDATE links SET slug = 'a'", "0|1|3|a"),
    ];
    for (skipped, writes) in [
        ("UPDATE issues SET id = 3 - id WHERE id < 3".to_owned(), &by_id[..]),
        (
            "UPDATE issues SET id = 4 WHERE id = 1; INSERT INTO issues (id) VALUES (1)".into(),
            &by_id,
        ),
        (
            format!(
                "DELETE FROM issues WHERE id = 1; {SET_STATE}
                a commit INSERT INTO issues (id, slug) VALUES (1, 'd')"
            ),
            &by_id,
        ),
        ("UPDATE issues SET slug = iif(id = 1, 'z', 'a') WHERE id < 3".into(), &by_slug),
    ] {
        for (write, expected) in writes {
            let script = format!(
                "a apply {ADD_STATE}
                a commit {SET_STATE}; {skipped}
                a commit {write}
                a abort
                a {SELECT} => 0|1|3|c
                a SELECT id, slug FROM issues ORDER BY id => 1|a, 2|b, 3|c
                a apply
                a merge aborted-migration-2
                a {SELECT} => {expected}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn commit_that_uses_other_keys_is_replayed() {
    let script = format!(
        "a apply {ADD_STATE}
        a commit UPDATE issues SET state = 'open'; UPDATE issues SET id = 4 WHERE id = 2
        a commit UPDATE issues SET owner = 'ada' WHERE id = 1; INSERT INTO links VALUES ('new', 1, 'a')
        a abort
        a {SELECT} => 1|2|1|a"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn key_swap_in_a_bulk_write_keeps_only_the_writes_to_its_keys_on_the_branch() {
    let rows = format!(
        "{ROWS}; WITH RECURSIVE series(i) AS (SELECT 4 UNION ALL SELECT i + 1 FROM series \
         WHERE i < 10100) INSERT INTO issues (id) SELECT i FROM series"
    );
    for (id, replayed_count) in [(1, 0), (4, 1)] {
        let script = format!(
            "a apply {ADD_STATE}
            a commit UPDATE issues SET state = 'open'; UPDATE issues SET id = 3 - id WHERE id < 3
            a commit UPDATE issues SET owner = 'ada' WHERE id = {id}
            a abort
            a SELECT count(owner) FROM issues => {replayed_count}"
        );
        run_scenario(SCHEMA, &rows, &script);
    }
}

#[test]
fn conflict_that_a_skipped_commit_would_have_made_obsolete_remains() {
    let schema =
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL MERGE SUM);
        CREATE TABLE cards (id INTEGER PRIMARY KEY, account INTEGER REFERENCES accounts)";
    let (delete_parent, insert_child) = ("DELETE FROM accounts", "INSERT INTO cards VALUES (1, 1)");
    let select = "SELECT sum(balance), (SELECT count(*) FROM cards) FROM accounts";
    for (theirs, ours, newer, side, [pulled_rows, merged_rows]) in [
        (
            insert_child,
            delete_parent,
            "INSERT INTO accounts VALUES (1, 70)",
            "theirs",
            ["100|1", "70|1"],
        ),
        (delete_parent, insert_child, "DELETE FROM cards", "ours", ["NULL|0"; 2]),
    ] {
        let start = format!(
            "a push {theirs}
            b commit {ours}
            b apply CREATE TABLE notes (id INTEGER PRIMARY KEY)
            b commit {newer}; INSERT INTO notes VALUES (1)
            b pull => conflict
            b abort"
        );
        for end in [
            format!("b sync => conflict\nb choose {side}\nremote {select} => 100|1"),
            format!(
                "b apply
                b merge aborted-migration-2
                b pull => conflict
                b pull theirs
                b {select} => {pulled_rows}
                b commit UPDATE accounts SET balance = 70; INSERT INTO notes VALUES (2)
                b publish
                remote {select} => {merged_rows}"
            ),
        ] {
            run_scenario(
                schema,
                "INSERT INTO accounts VALUES (1, 100)",
                &format!("{start}\n{end}"),
            );
        }
    }
}
