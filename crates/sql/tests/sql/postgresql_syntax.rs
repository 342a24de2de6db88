//! PostgreSQL's syntax in statements, in new definitions and in applied migrations.

use anabranch_migrate::{Dialect, MigrationFile, Plan};
use anabranch_table::{SchemaVersion, Value};
use anabranch_tree::BulkContext;

use crate::support::Database;

const FIRST_DIALECT: &str = "PRAGMA anabranch_dialect = 1; ";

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
fn new_definitions_have_the_meaning_of_a_statement_and_applied_ones_keep_theirs() {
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
        ("m = json(m)", "1,2", ""),
        ("m IN (SELECT json(m) FROM d WHERE id = 2)", "2", ""),
        ("'is ' || (m ->> 'done') = 'is true'", "1", ""),
        ("m ->> 'done' = substr('true', id)", "1", ""),
        ("'A_É' ILIKE t || ''", "1,2", "1"),
        ("at > '2026-03-01 ' || (23 + 1) || ':00'", "2", "1,2"),
        ("at::text = '2026-03-02 00:00:00+00'", "2", ""),
    ] {
        let mut database = create_documents();
        assert_eq!(select_ids(&mut database, condition), in_statement, "{condition}");
        assert_eq!(select_ids_in_applied_migration(condition), in_applied_migration, "{condition}");
        for (pragma, expected) in [("", in_statement), (FIRST_DIALECT, in_applied_migration)] {
            assert_definitions_select(pragma, condition, expected);
        }
    }
    let mut database = create_documents();
    database
        .migrate("DELETE FROM d WHERE id = (SELECT id FROM d ORDER BY m -> 'n', id LIMIT 1)")
        .unwrap();
    assert_eq!(select_ids(&mut database, "TRUE"), "1");
}

/// Asserts that `condition` holds for the `expected` IDs in each kind of stored text that follows `pragma`.
fn assert_definitions_select(pragma: &str, condition: &str, expected: &str) {
    let view = format!("CREATE VIEW v AS SELECT id FROM d WHERE {condition}");
    for migration in [
        format!("DELETE FROM d WHERE ({condition}) IS NOT TRUE"),
        format!("{view}; DELETE FROM d WHERE id NOT IN v; DROP VIEW v"),
    ] {
        let mut database = create_documents();
        database.migrate(&format!("{pragma}{migration}")).unwrap();
        assert_eq!(select_ids(&mut database, "TRUE"), expected, "{pragma}{migration}");
    }
    let mut database = create_documents();
    database.migrate(&format!("{pragma}{view}")).unwrap();
    database.migrate("ALTER TABLE d RENAME m TO document").unwrap();
    // A statement orders the end of a day in every view.
    if pragma.is_empty() || !condition.starts_with("at >") {
        assert_eq!(select_ids(&mut database, "id IN v"), expected, "{pragma}{view}");
    }
    if !condition.contains("SELECT") {
        let mut database = create_documents();
        let columns = "id INTEGER PRIMARY KEY, m JSON, t TEXT, at TIMESTAMP";
        database
            .migrate(&format!("{pragma}CREATE TABLE c ({columns}, CHECK (({condition}) IS TRUE))"))
            .unwrap();
        database.migrate("ALTER TABLE c RENAME m TO document").unwrap();
        database.execute("INSERT OR IGNORE INTO c SELECT * FROM d");
        let ids = select_ids(&mut database, "id IN (SELECT id FROM c)");
        assert_eq!(ids, expected, "{pragma}CHECK ({condition})");
    }
}

#[test]
fn migration_never_keeps_an_arbitrary_spelling_of_equal_documents() {
    let mut database = create_documents();
    database.migrate("CREATE TABLE kinds (m JSON)").unwrap();
    database.execute(r#"UPDATE d SET m = iif(id = 1, '{"a": 1}', '{"a":1.0}')"#);
    for query in [
        "SELECT DISTINCT m FROM d",
        "SELECT m FROM d GROUP BY m",
        "SELECT m FROM d UNION SELECT NULL",
    ] {
        let error = database.migrate(&format!("INSERT INTO kinds {query}")).unwrap_err();
        assert!(error.get_hint().is_some_and(|hint| hint.contains("min(x)")), "{query}: {error}");
    }
    database.migrate("INSERT INTO kinds SELECT min(m) FROM d GROUP BY m").unwrap();
    assert_eq!(database.query("SELECT m FROM kinds"), r#"{"a": 1}"#);
}

#[test]
fn type_change_never_leaves_a_definition_with_another_meaning_than_a_statement() {
    let conversion = "ALTER TABLE e ALTER a TYPE JSON, ALTER b TYPE JSON";
    for definition in ["CREATE VIEW v AS SELECT a = b FROM e", "ALTER TABLE e ADD CHECK (a = b)"] {
        let mut database = Database::new("CREATE TABLE e (a TEXT, b TEXT)");
        database.migrate(definition).unwrap();
        let error = database.migrate(conversion).unwrap_err().to_string();
        assert!(error.contains("its meaning would change"), "{error}");
    }
    let mut database = Database::new("CREATE TABLE e (a TEXT, b TEXT)");
    database.migrate(&format!("ALTER TABLE e ADD CHECK (a = b); {conversion}")).unwrap();
    database.execute("INSERT INTO e VALUES ('[1]', '[ 1 ]')");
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
    database.migrate("DELETE FROM d WHERE at > t").unwrap();
    assert_eq!(select_ids(&mut database, "TRUE"), "1");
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

#[test]
fn intervals_work_in_migrations_and_views_but_are_no_results() {
    let mut database = create_documents();
    database
        .migrate(
            "UPDATE d SET at = at + interval '1 month' WHERE m @> '{\"done\": true}';
         CREATE VIEW ages AS SELECT id, at - '2026-03-01' AS age FROM d",
        )
        .unwrap();
    assert_eq!(
        database.query("SELECT age::text FROM ages ORDER BY age"),
        "1 day; 31 days 20:00:00"
    );
    assert!(database.get_error("SELECT * FROM ages").to_string().contains("extract(epoch"));
    let error = database.migrate("DELETE FROM d WHERE id = ANY('{1}')").unwrap_err().to_string();
    assert!(error.contains("= ANY, unnest() or LATERAL"), "{error}");
}

#[test]
fn dates_and_extracted_fields_keep_their_text_in_migrations_and_views() {
    let mut database = create_documents();
    let text = "extract(year FROM at) || ' ' || at::date";
    let expected = database.query(&format!("SELECT {text} FROM d ORDER BY id"));
    assert_eq!(expected, "2026 2026-03-01; 2026 2026-03-02");
    let view = "CREATE VIEW v AS SELECT id, extract(year FROM at) AS year, at::date AS day FROM d";
    database.migrate(&format!("UPDATE d SET t = {text}; {view}")).unwrap();
    assert_eq!(database.query("SELECT t FROM d ORDER BY id"), expected);
    assert_eq!(database.query("SELECT year || ' ' || day FROM v ORDER BY id"), expected);
}

#[test]
fn date_that_is_an_alternative_to_text_is_stored_without_a_time() {
    for (value, expected) in [
        ("CASE id WHEN 1 THEN at::date ELSE t END", "2026-03-01; 2026-01-01"),
        ("iif(id = 1, at::date, 'none')", "2026-03-01; none"),
        ("iif(id = 1, at::date, $1)", "2026-03-01; 2026-02-02"),
        ("coalesce(nullif(at::date, '2026-03-02'), t)", "2026-03-01; 2026-01-01"),
        ("coalesce(iif(id = 1, at::date, NULL), m ->> 'done')", "2026-03-01; false"),
        ("coalesce(at::date, t) || ''", "2026-03-01; 2026-03-02"),
        ("(SELECT day FROM (SELECT coalesce(at::date, t) AS day))", "2026-03-01; 2026-03-02"),
        ("(SELECT at::date UNION ALL SELECT t)", "2026-03-01; 2026-03-02"),
        ("max(at::date, t::date)", "2026-03-01; 2026-03-02"),
        ("coalesce(at::date, at)", "2026-03-01T00:00:00.000000Z; 2026-03-02T00:00:00.000000Z"),
    ] {
        let mut database = create_documents();
        database.execute("UPDATE d SET t = '2026-01-01'");
        let update = format!("UPDATE d SET t = {value} WHERE $1 <> '' RETURNING t");
        assert_eq!(database.query_with(&update, &["2026-02-02".into()]), expected, "{value}");
    }
    let mut database = create_documents();
    let error = database.get_error("UPDATE d SET t = max(t, at::date)").to_string();
    assert!(error.contains("can be a date or text"), "{error}");
    database.execute("UPDATE d SET at = coalesce(at::date, t)");
    assert_eq!(database.query("SELECT count(*) FROM d WHERE at = at::date"), "2");
}

#[test]
fn extracted_text_is_stored_unless_the_migration_was_applied_in_an_earlier_dialect() {
    const ROWS: &str = "SELECT group_concat(coalesce(t, 'NULL') ORDER BY id) FROM d";
    for (value, current, earlier) in [
        ("m ->> 'done'", "true,false", "1,0"),
        ("nullif(m ->> 'n', '9')", "10,NULL", "10,9"),
        ("nullif(m ->> 'n', 9)", "10,NULL", "10,NULL"),
        ("(SELECT count(*) FROM (SELECT '9' INTERSECT SELECT m ->> 'n'))", "0,1", "0,0"),
        ("jsonb_typeof((m ->> 'done')::jsonb)", "boolean,boolean", "number,number"),
        (
            "at::date",
            "2026-03-01,2026-03-02",
            "2026-03-01T00:00:00.000000Z,2026-03-02T00:00:00.000000Z",
        ),
        (
            "coalesce(at::date, t)",
            "2026-03-01,2026-03-02",
            "2026-03-01T00:00:00.000000Z,2026-03-02T00:00:00.000000Z",
        ),
    ] {
        let update = format!("UPDATE d SET t = {value}");
        let mut database = create_documents();
        database.execute(&update);
        assert_eq!(database.query(ROWS), current, "{value}");
        for (is_new, expected) in [(true, current), (false, earlier)] {
            let mut database = create_documents();
            let snapshot = &mut database.transaction.snapshot;
            let file = MigrationFile {
                version: SchemaVersion(2),
                name: String::new(),
                text: update.clone(),
            };
            let earlier_file = file.with_dialect(Dialect::Translated);
            assert!(
                Plan::compile(&snapshot.schema, &earlier_file)
                    .is_err_and(|it| it.is_missing_dialect())
            );
            let plan = match is_new {
                true => {
                    Plan::compile_in_dialect(&snapshot.schema, &file, Dialect::Translated)
                        .unwrap()
                        .1
                }
                false => Plan::compile_applied(&snapshot.schema, &earlier_file).unwrap(),
            };
            *snapshot =
                plan.run(&BulkContext::new(&database.nodes), snapshot).unwrap().get_output(&plan);
            assert_eq!(database.query(ROWS), expected, "{value}, is_new: {is_new}");
        }
    }
}

#[test]
fn date_beside_text_has_a_time_only_in_definitions_that_were_applied_in_dialect_2() {
    const DAY: &str = "coalesce(at::date, t)";
    for (text, statement, current, earlier) in [
        (
            format!("CREATE VIEW v AS SELECT id, {DAY} AS day FROM d"),
            "SELECT day FROM v WHERE id = 1",
            "2026-03-01",
            "2026-03-01T00:00:00.000000Z",
        ),
        (
            "CREATE VIEW v AS SELECT at::date AS day FROM d UNION SELECT 'none'".to_owned(),
            "SELECT max(length(day)) FROM v",
            "10",
            "27",
        ),
        (
            format!(
                "CREATE TABLE e (id INTEGER PRIMARY KEY, at TIMESTAMP, t TEXT, CHECK (length({DAY}) = id))"
            ),
            "INSERT OR IGNORE INTO e VALUES (10, '2026-03-01', NULL), (27, '2026-03-01', NULL) RETURNING id",
            "10",
            "27",
        ),
    ] {
        let file = MigrationFile { version: SchemaVersion(2), name: String::new(), text };
        for (is_new, expected) in [(true, current), (false, earlier)] {
            let mut database = create_documents();
            let snapshot = &mut database.transaction.snapshot;
            let stored = match is_new {
                true => {
                    Plan::compile_in_dialect(&snapshot.schema, &file, Dialect::Translated)
                        .unwrap()
                        .0
                }
                false => file.with_dialect(Dialect::Translated),
            };
            let plan = Plan::compile_applied(&snapshot.schema, &stored).unwrap();
            *snapshot =
                plan.run(&BulkContext::new(&database.nodes), snapshot).unwrap().get_output(&plan);
            assert_eq!(database.query(statement), expected, "{}", stored.text);
        }
    }
}

#[test]
fn new_view_is_refused_where_its_extracted_value_would_miss_equal_text() {
    let schema = create_documents().transaction.snapshot.schema.clone();
    let compile_view = |query: &str| {
        let text = format!("CREATE VIEW v AS {query}");
        let file = MigrationFile { version: SchemaVersion(2), name: String::new(), text };
        Plan::compile_applied(&schema, &file).unwrap();
        Plan::compile_in_dialect(&schema, &file, Dialect::Translated).map(drop)
    };
    for template in ["SELECT t FROM d EXCEPT SELECT # FROM d", "SELECT nullif(#, '9') AS n FROM d"]
    {
        let error = compile_view(&template.replace('#', "m ->> 'n'")).unwrap_err();
        assert!(error.to_string().contains("(x ->> 'key')::text"), "{error}");
        compile_view(&template.replace('#', "(m ->> 'n')::text")).unwrap();
    }
}

#[test]
fn stored_extracted_text_is_also_the_key_of_its_group() {
    for key in ["1", "m ->> 'v'"] {
        let insert = format!("INSERT INTO counts SELECT m ->> 'v', count(*) FROM d GROUP BY {key}");
        for is_migration in [false, true] {
            let mut database = Database::new(
                "CREATE TABLE d (id INTEGER PRIMARY KEY, m JSON); CREATE TABLE counts (v TEXT PRIMARY KEY, n INTEGER)",
            );
            database.execute(
                r#"INSERT INTO d VALUES (1, '{"v": true}'), (2, '{"v": 1}'), (3, '{"v": "1"}')"#,
            );
            if is_migration {
                let snapshot = &mut database.transaction.snapshot;
                let file = MigrationFile {
                    version: SchemaVersion(2),
                    name: String::new(),
                    text: insert.clone(),
                };
                let (_, plan) =
                    Plan::compile_in_dialect(&snapshot.schema, &file, Dialect::Translated).unwrap();
                *snapshot = plan
                    .run(&BulkContext::new(&database.nodes), snapshot)
                    .unwrap()
                    .get_output(&plan);
            } else {
                database.execute(&insert);
            }
            let counts =
                database.query("SELECT group_concat(v || ':' || n ORDER BY v) FROM counts");
            assert_eq!(counts, "1:2,true:1", "{insert}, is_migration: {is_migration}");
        }
    }
}
