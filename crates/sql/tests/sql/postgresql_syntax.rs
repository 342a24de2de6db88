//! PostgreSQL's syntax in statements, in new definitions and in applied migrations.

use anabranch_migrate::{MigrationFile, Plan};
use anabranch_table::{SchemaVersion, Value};
use anabranch_tree::BulkContext;

use crate::support::Database;

fn create_documents() -> Database {
    let mut database =
        Database::new("CREATE TABLE d (id INTEGER PRIMARY KEY, m JSON, t TEXT, at TIMESTAMP)");
    database.execute(
        r#"INSERT INTO d VALUES (1, '{"n": 10, "done": true}', 'a_É', '2026-03-01 20:00'),
                                (2, '{"n": 9, "done": false}', 'a\_é', '2026-03-02')"#,
    );
    database
}

fn select_ids(database: &mut Database, condition: &str) -> String {
    database.query(&format!(
        "SELECT coalesce(group_concat(id ORDER BY id), '') FROM d WHERE {condition}"
    ))
}

/// Returns the IDs of the rows that a published migration with `condition` keeps.
fn select_ids_in_applied_migration(condition: &str) -> String {
    let mut database = create_documents();
    let text = format!("DELETE FROM d WHERE ({condition}) IS NOT TRUE");
    let file = MigrationFile { version: SchemaVersion(2), name: String::new(), text };
    let snapshot = &mut database.transaction.snapshot;
    let plan = Plan::compile_applied(&snapshot.schema, &file).unwrap();
    assert!(!plan.is_refused(), "{condition}");
    *snapshot = plan.run(&BulkContext::new(&database.nodes), snapshot).unwrap().get_output(&plan);
    select_ids(&mut database, "TRUE")
}

#[test]
fn translated_syntax_is_refused_in_new_definitions_and_unchanged_in_applied_ones() {
    for (condition, in_statement, in_applied_migration) in [
        ("m -> 'n' > '9'::jsonb", "1", ""),
        ("m -> 'n' < '10'", "2", ""),
        (r#"m = '{"done":true,"n":10}'"#, "1", ""),
        ("m ->> 'done' = 'true'", "1", ""),
        ("m ->> 'n' IN ('9')", "2", ""),
        ("m::jsonb ->> 'done' LIKE 't%'", "1", ""),
        ("json_valid(m || '{}')", "1,2", ""),
        ("json_object('m', m::json) ->> '$.m.n' = 9", "2", ""),
        (r"t ILIKE 'a\_é'", "1", "2"),
        ("at::text = '2026-03-02 00:00:00+00'", "2", ""),
    ] {
        let mut database = create_documents();
        assert_eq!(select_ids(&mut database, condition), in_statement, "{condition}");
        assert_eq!(select_ids_in_applied_migration(condition), in_applied_migration, "{condition}");
        for definition in [
            format!("DELETE FROM d WHERE {condition}"),
            format!("CREATE VIEW v AS SELECT id FROM d WHERE {condition}"),
            format!("ALTER TABLE d ADD CHECK ({condition} OR TRUE)"),
        ] {
            let error = database.migrate(&definition).unwrap_err().to_string();
            assert!(error.contains("write "), "{definition}: {error}");
        }
    }
    let ranking = "DELETE FROM d WHERE id = (SELECT id FROM d ORDER BY m -> 'n', id LIMIT 1)";
    let error = create_documents().migrate(ranking).unwrap_err().to_string();
    assert!(error.contains("sorting or grouping by a JSON value"), "{error}");
}

#[test]
fn sqlite_syntax_has_one_meaning_in_statements_and_migrations() {
    for (condition, expected) in [
        ("m ->> 'n' > 9", "1"),
        ("m ->> 'done'", "1"),
        ("m ->> 'done' = 0", "2"),
        ("coalesce(m ->> 'n', 0) + 1 = 10", "2"),
        ("m -> 'done' = 'true'", "1"),
        ("m ->> '$.done' = 'true'", ""),
        ("m ->> 'n' = 'x' OR m = '{}' OR m = ''", ""),
        ("CAST(m AS TEXT) || '{}' LIKE '%e}{}'", "1,2"),
        (r"t LIKE 'a\_é'", "2"),
        ("t ILIKE 'A%' AND t ~ '^a.'", "1,2"),
        ("CAST(at AS TEXT) = '2026-03-02T00:00:00.000000Z'", "2"),
    ] {
        let mut database = create_documents();
        assert_eq!(select_ids(&mut database, condition), expected, "{condition}");
        database.migrate(&format!("DELETE FROM d WHERE ({condition}) IS NOT TRUE")).unwrap();
        assert_eq!(select_ids(&mut database, "TRUE"), expected, "{condition}");
    }
}

#[test]
fn json_text_is_never_compared_with_a_number() {
    let mut database = create_documents();
    for query in [
        "SELECT id FROM d WHERE m -> 'n' > 9",
        "SELECT id FROM d WHERE m::jsonb ->> 'n' > 9",
        "SELECT id FROM d WHERE m::jsonb ->> 'done'",
        "SELECT * FROM (SELECT m::json ->> 'n' AS n FROM d) WHERE 9 < n",
    ] {
        let error = database.try_execute(query, &[]).unwrap_err().to_string();
        assert!(error.contains("cast it"), "{query}: {error}");
    }
}

#[test]
fn end_of_day_follows_its_day_wherever_it_comes_from() {
    let mut database = create_documents();
    database.migrate("CREATE VIEW early AS SELECT id FROM d WHERE at <= t").unwrap();
    for time in ["2026-03-01 24:00:00", "2026-03-01 24:00", "2026-03-01 24:00:00+02:00"] {
        database.execute(&format!("UPDATE d SET t = '{time}'"));
        for condition in [
            "at <= t",
            "t > at",
            "at BETWEEN '2026' AND (SELECT max(t) FROM d)",
            "at < coalesce(substr(t, 1, 11) || substr(t, 12), '9999')",
            "(at, 1) < (t, 1)",
            "id IN (SELECT id FROM early)",
        ] {
            assert_eq!(select_ids(&mut database, condition), "1", "{time}: {condition}");
        }
    }
    let error = database.migrate("DELETE FROM d WHERE at > t").unwrap_err().to_string();
    assert!(error.contains("'2026-03-01 24:00:00+02:00' with a TIMESTAMP"), "{error}");
    assert_eq!(select_ids_in_applied_migration("at > '2026-03-01 ' || (23 + 1) || ':00'"), "1,2");
}

#[test]
fn statement_reads_the_clock_once_wherever_now_comes_from() {
    let mut database = Database::new(
        "CREATE TABLE words (word TEXT); INSERT INTO words VALUES ('NOW');
         CREATE TABLE times (time TEXT);
         CREATE VIEW clock AS SELECT datetime('now', 'subsec') AS time",
    );
    for time in [
        "datetime($1, 'subsec')",
        "(SELECT datetime(word, 'subsec') FROM words)",
        "(SELECT time FROM clock)",
        "datetime('subsec')",
    ] {
        // The recursion takes more than the clock's resolution of 1 ms.
        let sql = format!(
            "WITH RECURSIVE c AS (SELECT {time} AS time, $1),
               n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
             INSERT INTO times SELECT time FROM c, n WHERE time IS NOT NULL GROUP BY time
             RETURNING time = (SELECT time FROM c)"
        );
        assert_eq!(database.query_with(&sql, &[Value::from("now")]), "1", "{time}");
    }
}

#[test]
fn document_beyond_the_limits_of_jsonb_is_never_compared_by_its_text() {
    let mut database = create_documents();
    for document in ["[".repeat(1002) + &"]".repeat(1002), "1e999999".into()] {
        database.execute(&format!("UPDATE d SET m = '{document}' WHERE id = 1"));
        for query in [
            "SELECT id FROM d WHERE m = '{}'",
            "SELECT DISTINCT m FROM d",
            "SELECT m::jsonb FROM d UNION ALL SELECT NULL ORDER BY 1",
        ] {
            let error = database.try_execute(query, &[]).unwrap_err().to_string();
            assert!(error.contains("as jsonb"), "{query}: {error}");
        }
    }
}
