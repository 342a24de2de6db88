//! A key may not depend on other rows, because a late commit would then change it.

use anabranch_base::ErrorCode;

use crate::fixture::create_tracker;

const KINDS: &str = "CREATE TABLE kinds (id INTEGER PRIMARY KEY, name TEXT);\n";
const RANK: &str = "(SELECT count(*) FROM events other WHERE other.id <= events.id)";

#[test]
fn key_that_depends_on_other_rows_is_refused_at_its_statement() {
    let database = create_tracker();
    for (statements, key) in [
        ("INSERT INTO kinds SELECT row_number() OVER (ORDER BY kind), kind FROM events GROUP BY kind", "kinds.id"),
        ("INSERT INTO kinds SELECT n + 9, kind FROM (SELECT rank() OVER (ORDER BY id) n, kind FROM events)", "kinds.id"),
        ("INSERT INTO kinds SELECT min(id), kind FROM events GROUP BY kind", "kinds.id"),
        ("INSERT INTO kinds SELECT #, kind FROM events", "kinds.id"),
        ("INSERT INTO events (id) VALUES ((SELECT max(id) + 1 FROM events))", "events.id"),
        ("INSERT INTO events (id) VALUES (1 + (SELECT id FROM events ORDER BY id DESC LIMIT 1))", "events.id"),
        ("INSERT INTO events (id, kind) SELECT id + 1, kind FROM events ORDER BY id DESC LIMIT 1", "events.id"),
        ("INSERT INTO events (id) SELECT id + 2 FROM events ORDER BY id DESC LIMIT 2", "events.id"),
        ("INSERT INTO events (id) SELECT id + 1 FROM events UNION SELECT 1 ORDER BY 1 DESC LIMIT 1", "events.id"),
        ("INSERT INTO kinds SELECT id, 'last' FROM events ORDER BY id DESC LIMIT 1", "kinds.id"),
        ("UPDATE events SET id = -id WHERE # > 2", "events.id"),
        ("INSERT INTO kinds SELECT key, value FROM json_each((SELECT json_group_array(id ORDER BY id) FROM issues))", "kinds.id"),
        ("INSERT INTO kinds SELECT column1, kind FROM events JOIN (VALUES (1), (2)) ON column1 = #", "kinds.id"),
        ("ALTER TABLE events ALTER id TYPE TEXT USING 'e' || #", "events.id"),
        ("UPDATE events SET kind = #;\nALTER TABLE events SET PRIMARY KEY (kind)", "events.kind"),
        ("INSERT INTO notes SELECT # FROM events; INSERT INTO kinds (id) SELECT body FROM notes", "kinds.id"),
        (
            "UPDATE events SET kind = #; ALTER TABLE events ADD UNIQUE (kind);
             ALTER TABLE kinds ADD FOREIGN KEY (name) REFERENCES events (kind)",
            "events.kind",
        ),
        (
            "WITH RECURSIVE walk (n, name) AS (
               SELECT 0, '' UNION ALL SELECT n + 1, (SELECT min(kind) FROM events WHERE kind > name) FROM walk WHERE name NOTNULL
             ) INSERT INTO kinds SELECT * FROM walk",
            "kinds.id",
        ),
        (
            "WITH RECURSIVE tree (depth, id) AS (
               SELECT 0, 'a' UNION ALL SELECT depth + 1, i.id FROM issues i JOIN tree ON parent_id = tree.id
             ) INSERT INTO kinds SELECT * FROM tree",
            "kinds.id",
        ),
    ] {
        let sql = KINDS.to_owned() + &statements.replace('#', RANK);
        let error = database.get_compile_error(&sql);
        let message = error.to_string();
        assert_eq!(error.get_code(), ErrorCode::Nondeterministic, "{sql}: {message}");
        assert!(message.starts_with("0002_test.sql:2: "), "{sql}: {message}");
        assert!(message.contains(&format!("the key {key} depends on other rows")), "{sql}: {message}");
        assert!(error.get_hint().unwrap().contains("CONTENT KEY"));
        assert!(database.migrate_applied(&sql).plan.is_refused(), "{sql}");
    }
}

#[test]
fn content_key_over_an_aggregate_refuses_only_a_new_migration() {
    let (database, sql) =
        (create_tracker(), format!("UPDATE events SET kind = {RANK}; ALTER TABLE events REKEY id"));
    assert_eq!(database.get_compile_error(&sql).get_code(), ErrorCode::Nondeterministic);
    assert!(!database.migrate_applied(&sql).plan.is_refused());
}

#[test]
fn key_from_its_own_row_a_lookup_or_constants_is_accepted() {
    for (statements, expected) in [
        ("INSERT INTO kinds SELECT id, # FROM events WHERE id > 2", "3|3; 4|4"),
        ("INSERT INTO kinds SELECT 9, kind FROM events ORDER BY id DESC LIMIT 1", "9|closed"),
        ("INSERT INTO kinds SELECT id + 1, kind FROM events WHERE id = 4 LIMIT 1", "5|closed"),
        ("INSERT INTO kinds SELECT id, kind FROM events ORDER BY id DESC LIMIT 2", "3|created; 4|closed"),
        (
            "INSERT INTO kinds SELECT id, kind FROM events WHERE id IN (SELECT min(id) FROM events GROUP BY kind)",
            "1|created; 4|closed",
        ),
        (
            "INSERT INTO kinds SELECT (SELECT priority FROM issues WHERE id = issue_id), body FROM comments WHERE id = 2",
            "1|two",
        ),
        (
            "CREATE TABLE names (name TEXT PRIMARY KEY); INSERT INTO names VALUES ('b'), ('a');
             INSERT INTO kinds SELECT row_number() OVER (ORDER BY name), name FROM names",
            "1|a; 2|b",
        ),
        (
            "INSERT INTO kinds SELECT row_number() OVER (PARTITION BY issues.id ORDER BY key), value
             FROM issues, json_each(tags)",
            "1|x; 2|y",
        ),
        (
            "CREATE TABLE ranks (n INTEGER PRIMARY KEY, id INTEGER); INSERT INTO ranks SELECT #, id FROM events;
             INSERT INTO kinds SELECT id, n FROM ranks WHERE n = 1; DROP TABLE ranks",
            "1|1",
        ),
        ("CREATE LOCAL TABLE ranks (n INTEGER PRIMARY KEY); INSERT INTO ranks SELECT # FROM events", ""),
    ] {
        let migration = create_tracker().migrate(&(KINDS.to_owned() + &statements.replace('#', RANK)));
        assert_eq!(migration.query("SELECT * FROM kinds"), expected, "{statements}");
    }
}

#[test]
fn content_key_of_the_hint_survives_a_late_row() {
    let mut migration = create_tracker().migrate(
        "CREATE TABLE kinds (id UUID, name TEXT, CONTENT KEY id FROM (name));
         INSERT INTO kinds (name) SELECT DISTINCT kind FROM events",
    );
    let query = "SELECT * FROM kinds WHERE name <> 'added'";
    let expected = migration.query(query);
    migration.apply_late_change("INSERT INTO events (id, kind) VALUES (0, 'added')");
    assert_eq!(migration.query(query), expected);
    assert_eq!(migration.query("SELECT name FROM kinds"), "added; closed; created");
}
