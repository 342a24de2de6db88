//! Which statements are refused as non-deterministic, and which similar ones are accepted.

use anabranch_base::ErrorCode;

use crate::fixture::{Database, create_tracker};

fn create_database() -> Database {
    let schema = "
        CREATE LOCAL TABLE leases (issue_id TEXT PRIMARY KEY);
        CREATE TABLE stamps (id INTEGER PRIMARY KEY, at TIMESTAMP DEFAULT CURRENT_TIMESTAMP, token BLOB DEFAULT (randomblob(4)));
        CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT UNIQUE, name TEXT);
        CREATE VIEW recent AS SELECT id FROM events WHERE created_at > datetime('now', '-1 day');
        CREATE VIEW leased AS SELECT issue_id FROM leases;
        CREATE VIEW some_issues AS SELECT id FROM issues LIMIT 2";
    create_tracker().migrate(schema).get_output()
}

#[test]
fn each_cause_is_named() {
    let database = create_database();
    for (sql, cause) in [
        ("UPDATE issues SET priority = random()", "random() returns a random value"),
        ("UPDATE issues SET id = hex(randomblob(16))", "randomblob() returns a random value"),
        ("UPDATE issues SET kind = sqlite_version()", "sqlite_version()"),
        ("UPDATE events SET created_at = CURRENT_TIMESTAMP", "CURRENT_TIMESTAMP reads the clock"),
        ("UPDATE events SET created_at = now()", "now() reads the clock"),
        ("UPDATE events SET kind = date()", "date() without a time value"),
        ("UPDATE events SET kind = strftime('%s')", "strftime() without a time value"),
        ("UPDATE events SET kind = datetime(coalesce(created_at, 'NOW'))", "datetime('now')"),
        ("UPDATE events SET kind = unixepoch('subsec')", "unixepoch('subsec')"),
        ("UPDATE events SET kind = datetime(created_at, 'localtime')", "'localtime'"),
        (
            "ALTER TABLE events ADD COLUMN seen TIMESTAMP DEFAULT CURRENT_TIMESTAMP",
            "in the default of events.seen",
        ),
        ("INSERT INTO stamps (id, token) VALUES (1, NULL)", "in the default of stamps.at"),
        (
            "INSERT INTO stamps (id, at) SELECT id, NULL FROM events",
            "in the default of stamps.token",
        ),
        ("INSERT INTO stamps VALUES (1, DEFAULT, NULL)", "reads the clock"),
        ("UPDATE stamps SET at = DEFAULT", "in the default of stamps.at"),
        ("ALTER TABLE events ALTER COLUMN kind TYPE INTEGER USING random()", "random()"),
        ("ALTER TABLE events ADD CHECK (created_at < CURRENT_TIMESTAMP)", "in a CHECK constraint"),
        (
            "DELETE FROM events WHERE id IN (SELECT id FROM recent)",
            "in view recent, datetime('now')",
        ),
        ("DELETE FROM issues WHERE id IN (SELECT issue_id FROM leases)", "the local table leases"),
        ("INSERT INTO notes SELECT issue_id FROM leased", "the local table leases"),
        ("INSERT INTO notes SELECT id FROM issues LIMIT 1", "LIMIT"),
        ("INSERT INTO notes SELECT id FROM issues ORDER BY status LIMIT 1", "LIMIT"),
        ("INSERT INTO notes SELECT name FROM users ORDER BY email LIMIT 1", "LIMIT"),
        (
            "INSERT INTO notes SELECT id FROM issues UNION SELECT body FROM comments LIMIT 1",
            "LIMIT",
        ),
        ("INSERT INTO notes SELECT DISTINCT kind FROM issues ORDER BY id LIMIT 1", "LIMIT"),
        ("INSERT INTO notes SELECT * FROM some_issues", "in view some_issues, LIMIT"),
        ("DELETE FROM events LIMIT 1", "LIMIT"),
        ("INSERT INTO notes SELECT id FROM issues ORDER BY random()", "random()"),
        (
            "INSERT INTO notes SELECT group_concat(body) FROM comments",
            "group_concat() depends on row order",
        ),
        (
            "INSERT INTO notes SELECT json_group_array(body ORDER BY issue_id) FROM comments",
            "json_group_array()",
        ),
        (
            "UPDATE issues SET kind = (SELECT body FROM comments WHERE issue_id = issues.id)",
            "scalar subquery",
        ),
        (
            "UPDATE issues SET kind = (SELECT label FROM labels WHERE issue_id = issues.id)",
            "scalar subquery",
        ),
        (
            "UPDATE issues SET kind = (SELECT name FROM users WHERE email = issues.id COLLATE NOCASE)",
            "scalar subquery",
        ),
        (
            "UPDATE issues SET kind = comments.body FROM comments WHERE comments.issue_id = issues.id",
            "UPDATE ... FROM",
        ),
        (
            "INSERT INTO config SELECT issue_id, body FROM comments GROUP BY issue_id",
            "bare column body",
        ),
        ("INSERT INTO config SELECT body, max(id) FROM comments", "bare column body"),
        (
            "INSERT INTO notes SELECT sum(cost) FROM issues",
            "sum() of values that may be floating-point",
        ),
        (
            "INSERT INTO notes SELECT avg(priority * 0.1) FROM issues",
            "avg() of values that may be floating-point",
        ),
        (
            "INSERT INTO notes SELECT row_number() OVER (ORDER BY status) FROM issues",
            "row_number()",
        ),
        (
            "INSERT INTO notes SELECT count(*) OVER (ORDER BY status ROWS 1 PRECEDING) FROM issues",
            "ROWS frame",
        ),
        ("INSERT INTO notes SELECT min(kind COLLATE NOCASE) FROM issues", "COLLATE"),
        (
            "INSERT INTO notes SELECT tag.id FROM issues, json_each(tags) AS tag",
            "differs between SQLite releases",
        ),
        ("UPDATE OR IGNORE issues SET id = 'x'", "UPDATE OR IGNORE"),
        (
            "INSERT INTO config SELECT kind, id FROM issues WHERE true ON CONFLICT (key) DO UPDATE SET value = excluded.value",
            "DO UPDATE",
        ),
    ] {
        let error = database.get_compile_error(sql);
        assert_eq!(error.get_code(), ErrorCode::Nondeterministic, "{sql}: {error}");
        assert!(
            error.to_string().starts_with("0003_test.sql:1: ") && error.to_string().contains(cause),
            "{sql}: {error}"
        );
        assert!(error.get_hint().is_some(), "{sql}");
    }
}

#[test]
fn tables_outside_the_schema_are_refused() {
    for table in
        ["sqlite_schema", "pragma_table_list", "pragma_table_info('issues')", "anabranch_log"]
    {
        create_database()
            .get_compile_error(&format!("INSERT INTO notes SELECT count(*) FROM {table}"));
    }
}

#[test]
fn order_independent_queries_are_accepted() {
    let database = create_database();
    for (query, expected) in [
        ("SELECT id FROM issues ORDER BY status, id LIMIT 1", "b"),
        ("SELECT status FROM issues ORDER BY status LIMIT 1", "closed"),
        ("SELECT upper(kind) AS k FROM issues ORDER BY k DESC LIMIT 1 OFFSET 1", "BUG"),
        ("SELECT id FROM issues UNION SELECT body FROM comments ORDER BY 1 DESC LIMIT 1", "two"),
        (
            "SELECT status FROM issues GROUP BY status ORDER BY count(*) DESC, status LIMIT 1",
            "open",
        ),
        ("SELECT group_concat(body, '+' ORDER BY id DESC) FROM comments", "three+two+one"),
        (
            "SELECT json_group_array(label ORDER BY label) FROM labels WHERE issue_id = 'a'",
            r#"["red"]"#,
        ),
        ("SELECT group_concat(DISTINCT status ORDER BY status) FROM issues", "closed,open"),
        (
            "SELECT (SELECT kind FROM issues WHERE id = comments.issue_id) FROM comments",
            "agent; bug; bug",
        ),
        (
            "SELECT (SELECT name FROM users WHERE email = issues.id) FROM issues WHERE id = 'a'",
            "NULL",
        ),
        (
            "SELECT (SELECT body FROM comments c WHERE c.issue_id = i.id ORDER BY c.id DESC LIMIT 1) FROM issues i",
            "NULL; three; two",
        ),
        (
            "SELECT (SELECT i.kind FROM comments c JOIN issues i ON i.id = c.issue_id WHERE c.id = 3)",
            "agent",
        ),
        (
            "SELECT (SELECT n FROM (SELECT issue_id, count(*) n FROM comments GROUP BY 1) WHERE issue_id = 'a')",
            "2",
        ),
        (
            "SELECT (SELECT column2 FROM (VALUES ('a', 'x'), ('b', 'y')) WHERE column1 = id) FROM issues",
            "NULL; x; y",
        ),
        (
            "SELECT id FROM issues WHERE EXISTS (SELECT * FROM comments WHERE issue_id = issues.id LIMIT 1)",
            "a; c",
        ),
        (
            "SELECT i.kind || count(c.id) FROM issues i LEFT JOIN comments c ON c.issue_id = i.id GROUP BY i.id",
            "agent1; bug2; task0",
        ),
        (
            "SELECT sum(priority) + sum(CASE WHEN status = 'open' THEN 1 ELSE 0 END) FROM issues",
            "5",
        ),
        ("SELECT sum(cost ORDER BY id) FROM issues", "NULL"),
        (
            "SELECT id || row_number() OVER (PARTITION BY status ORDER BY id) FROM issues",
            "a1; b1; c2",
        ),
        ("SELECT rank() OVER w FROM issues WINDOW w AS (ORDER BY status)", "1; 2; 2"),
        ("SELECT id FROM issues WHERE kind = 'BUG' COLLATE NOCASE", "a"),
        ("SELECT label FROM labels NATURAL JOIN comments", "blue; red; red"),
        ("SELECT date(created_at, '+1 day') FROM events WHERE id = 1", "2026-01-02"),
    ] {
        let migration = database.migrate(&format!("INSERT INTO notes {query}"));
        assert_eq!(migration.query("SELECT * FROM notes"), expected, "{query}");
    }
}

#[test]
fn limited_update_and_update_from_need_only_a_unique_result() {
    let migration = create_database().migrate(
        "DELETE FROM events ORDER BY created_at DESC, id LIMIT 2;
         UPDATE issues SET priority = 9 FROM comments WHERE comments.issue_id = issues.id;
         UPDATE issues SET kind = c.n FROM (SELECT issue_id, count(*) AS n FROM comments GROUP BY issue_id) c WHERE c.issue_id = id",
    );
    assert_eq!(migration.query("SELECT id FROM events"), "1; 2");
    assert_eq!(migration.query("SELECT id, priority, kind FROM issues"), "a|9|2; b|2|task; c|9|1");
}

#[test]
fn clock_word_in_the_data_fails_at_run_time_and_names_its_row() {
    let mut migration = create_database().migrate("UPDATE comments SET body = date(body)");
    let failures = migration.list_late_failures("UPDATE comments SET body = 'now' WHERE id = 2");
    assert_eq!(failures.len(), 1);
    assert_eq!(failures[0].rows, [migration.input.get_row_id("comments", &["2"])]);
    assert!(failures[0].message.contains("is not deterministic"), "{failures:?}");
}

#[test]
fn window_function_is_not_evaluated_per_batch() {
    let error = create_database()
        .get_compile_error("UPDATE issues SET priority = rank() OVER (ORDER BY id)");
    assert!(error.to_string().contains("window function"), "{error}");
}

#[test]
fn tie_between_equal_values_is_refused_where_the_result_shows_it() {
    let database = create_database();
    let costs = "(SELECT coalesce(cost, 0) AS x FROM issues)";
    for query in [
        "SELECT json_object('cost', min(x)) FROM #",
        "SELECT max(x) FROM #",
        "SELECT 1 WHERE (SELECT min(x) FROM #) / 2 > 0",
        "SELECT id FROM issues WHERE kind = (SELECT min(x) FROM #)",
        "SELECT DISTINCT x FROM #",
        "SELECT typeof(x) FROM # GROUP BY x",
        "SELECT x FROM # ORDER BY x LIMIT 1",
        "SELECT sum(DISTINCT x ORDER BY x) FROM #",
        "SELECT group_concat(x ORDER BY x) FROM #",
        "SELECT min(x) OVER () FROM #",
        "SELECT priority FROM issues UNION SELECT cost FROM issues",
        "SELECT max(iif(kind = 'bug' COLLATE NOCASE, id, status)) FROM issues",
        "SELECT one.n FROM issues LEFT JOIN (SELECT 1 AS n) one ON priority = 1 LIMIT 1",
    ] {
        let sql = format!("INSERT INTO notes {}", query.replace('#', costs));
        assert_eq!(
            database.get_compile_error(&sql).get_code(),
            ErrorCode::Nondeterministic,
            "{sql}"
        );
        assert!(database.migrate_applied(&sql).plan.is_refused(), "{sql}");
    }
    for (value, expected) in [
        ("(SELECT min(x) FROM #)", "0.0"),
        ("(SELECT max(x) / 2.0 FROM #)", "0.0"),
        ("(SELECT CAST(min(x) AS INTEGER) || '' FROM #)", "0.0"),
        ("(SELECT count(DISTINCT x) FROM # WHERE x <= (SELECT min(x) FROM #))", "1.0"),
        ("(SELECT x FROM # ORDER BY x LIMIT 1)", "0.0"),
        ("(SELECT length(max(value)) FROM json_each(json_array(issues.id, 1, 1.0)))", "1.0"),
    ] {
        let sql = format!("UPDATE issues SET cost = {}", value.replace('#', costs));
        assert_eq!(
            database.migrate(&sql).query("SELECT DISTINCT cost FROM issues"),
            expected,
            "{sql}"
        );
    }
}

#[test]
fn two_spellings_of_a_number_in_the_data_refuse_only_a_new_migration() {
    let database = create_database();
    for sql in [
        "INSERT INTO notes SELECT DISTINCT value FROM issues, json_each(tags)",
        "INSERT INTO notes SELECT max(tags ->> 0) FROM issues",
        "UPDATE issues SET kind = (SELECT name FROM users WHERE email = issues.priority)",
    ] {
        assert_eq!(
            database.get_compile_error(sql).get_code(),
            ErrorCode::Nondeterministic,
            "{sql}"
        );
        assert!(!database.migrate_applied(sql).plan.is_refused(), "{sql}");
    }
    let migration = database.migrate(
        "INSERT INTO notes SELECT DISTINCT CAST(value AS TEXT) FROM issues, json_each(tags)",
    );
    assert_eq!(migration.query("SELECT * FROM notes"), "x; y");
}

#[test]
fn tie_between_the_two_zeros_is_stored_as_one_value() {
    let zero = "(SELECT min((id - 2) * 0.0) FROM events)";
    let migration =
        create_database().migrate(&format!("UPDATE issues SET kind = {zero}, tags = {zero}"));
    assert_eq!(migration.query("SELECT DISTINCT kind, tags FROM issues"), "0.0|0.0");
}
