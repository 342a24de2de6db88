//! DDL, and the constraints that it verifies on existing and late rows.

use anabranch_base::ErrorCode;
use anabranch_table::AccessPath;

use crate::fixture::{Database, create_tracker};

#[test]
fn catalog_changes_have_no_steps_and_keep_every_tree() {
    let database = create_tracker();
    let migration = database.migrate(
        "BEGIN;
         ALTER TABLE issues ADD COLUMN weight INTEGER NOT NULL DEFAULT (2 + 3), ADD owner VARCHAR(40);
         ALTER TABLE issues RENAME COLUMN kind TO type; ALTER TABLE events RENAME TO history;
         ALTER TABLE issues ALTER COLUMN weight SET DEFAULT 7; ALTER TABLE issues ALTER status DROP NOT NULL;
         ALTER TABLE issues ALTER COLUMN type TYPE VARCHAR(500); ALTER TABLE issues ALTER COLUMN priority MERGE MAX;
         CREATE TABLE IF NOT EXISTS users (id INT PRIMARY KEY, email TEXT UNIQUE CHECK (email LIKE '%@%')) STRICT;
         CREATE INDEX users_by_email ON users (email DESC); DROP TABLE IF EXISTS absent;
         COMMIT",
    );
    assert_eq!(migration.plan.describe_steps(), []);
    let mut output = migration.get_output();
    assert_eq!(output.get_tables(), database.get_tables());
    output.execute("INSERT INTO issues (id) VALUES ('d')");
    assert_eq!(
        output.query("SELECT id, weight, type FROM issues WHERE id IN ('a', 'd')"),
        "a|5|bug; d|7|NULL"
    );
}

#[test]
fn update_keeps_the_trees_of_other_tables_and_unassigned_indexes() {
    let database = create_tracker();
    let output = database
        .migrate("UPDATE issues SET kind = 'x'; ALTER TABLE events DROP COLUMN kind")
        .get_output();
    for table in output.snapshot.schema.tables.values() {
        let is_written = ["issues", "events"].contains(&table.name.as_str());
        let [before, after] =
            [&database, &output].map(|it| it.get_tables().remove(&table.id).unwrap_or_default());
        assert_eq!(after.rows != before.rows, is_written);
        for path in table.indexes.iter().map(|index| AccessPath::Index(index.id)) {
            assert_eq!(after.get_tree(path), before.get_tree(path));
        }
    }
}

#[test]
fn renames_follow_into_checks_and_views() {
    let database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER CHECK (n > 0 AND t.n::text != 'n'));
         CREATE TABLE u (id INTEGER PRIMARY KEY, n INTEGER);
         CREATE VIEW v (a, b) AS SELECT (SELECT n FROM t WHERE t.id = u.id), n FROM u WHERE CURRENT_DATE > '2000';
         CREATE VIEW w AS SELECT a + b AS total FROM v",
        "INSERT INTO t VALUES (1, 10); INSERT INTO u VALUES (1, 5)",
    );
    let mut output = database
        .migrate(
            r#"ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME m TO "order";
               ALTER TABLE t RENAME TO items"#,
        )
        .get_output();
    assert_eq!(output.query("SELECT * FROM w"), "15");
    assert!(
        output.snapshot.schema.views[0]
            .query
            .contains(r#"(SELECT "order" FROM "items" WHERE "items".id = u.id), n FROM u"#)
    );
    assert!(
        output
            .try_execute("INSERT INTO items VALUES (2, 0)")
            .unwrap_err()
            .to_string()
            .contains("t_n_check")
    );
    output.execute("INSERT INTO items VALUES (2, 1)");
}

#[test]
fn dropped_column_takes_its_constraints_and_does_not_return() {
    let database = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER UNIQUE CHECK (a > 0), b TEXT CHECK (b != ''))",
        "INSERT INTO t VALUES (1, 2, 'x')",
    );
    let mut migration =
        database.migrate("ALTER TABLE t DROP COLUMN a; ALTER TABLE t ADD COLUMN a INTEGER");
    assert_eq!(
        migration.apply_late_change("INSERT INTO t VALUES (2, 3, 'y')").query("SELECT * FROM t"),
        "1|x|NULL; 2|y|NULL"
    );
    let table = migration.plan.schema().find_table("t").unwrap();
    assert_eq!((table.indexes.len(), table.checks.len()), (0, 1));
}

#[test]
fn type_change_converts_or_lists_the_rows() {
    let database = Database::new(
        "CREATE TABLE t (id TEXT PRIMARY KEY, n TEXT); CREATE INDEX t_n ON t (n)",
        "INSERT INTO t VALUES ('10', '7'), ('9', NULL)",
    );
    let mut migration = database.migrate(
        "ALTER TABLE t ALTER n TYPE INTEGER; ALTER TABLE t ALTER id TYPE INTEGER USING id + 1",
    );
    assert_eq!(migration.query("SELECT id, n, typeof(n) FROM t"), "10|NULL|null; 11|7|integer");
    let failures = migration.list_late_failures("INSERT INTO t VALUES ('1', 'seven')");
    assert_eq!(
        (&failures[0].columns[..], &failures[0].rows[..]),
        (&["n".to_owned()][..], &[database.get_row_id("t", &["1"])][..])
    );
    let failures = migration.list_late_failures("INSERT INTO t VALUES ('09', '1')");
    assert_eq!(
        failures[0].rows,
        [database.get_row_id("t", &["09"]), database.get_row_id("t", &["9"])]
    );
}

#[test]
fn added_constraints_list_the_violating_rows() {
    let database = create_tracker();
    for (sql, table, keys, cause) in [
        ("ALTER TABLE issues ALTER priority SET NOT NULL", "issues", &["c"][..], "NOT NULL"),
        ("ALTER TABLE issues ALTER priority MERGE SUM", "issues", &["c"], "NOT NULL"),
        ("ALTER TABLE config ADD COLUMN n INTEGER NOT NULL", "config", &["statuses"], "NOT NULL"),
        ("ALTER TABLE issues ADD CONSTRAINT low CHECK (priority < 2)", "issues", &["b"], "low"),
        ("CREATE UNIQUE INDEX one_status ON issues (status)", "issues", &["a", "c"], "UNIQUE"),
        (
            "ALTER TABLE events SET PRIMARY KEY (issue_id, kind)",
            "events",
            &["1", "2"],
            "duplicate key",
        ),
        ("UPDATE comments SET issue_id = 'z' WHERE id = 3", "comments", &["3"], "FOREIGN KEY"),
        (
            "UPDATE comments SET body = json(iif(id = 2, body, '1'))",
            "comments",
            &["2"],
            "malformed JSON",
        ),
        (
            "UPDATE events SET id = id + 10; ALTER TABLE events ADD CHECK (id < 14)",
            "events",
            &["4"],
            "CHECK",
        ),
    ] {
        let failures = database.list_failures(sql);
        let expected: Vec<_> = keys.iter().map(|key| database.get_row_id(table, &[key])).collect();
        assert!(
            failures.len() == 1
                && failures[0].rows.starts_with(&expected)
                && failures[0].message.contains(cause),
            "{sql}: {failures:?}"
        );
    }
}

#[test]
fn late_rows_are_held_to_added_constraints() {
    let mut migration = create_tracker().migrate(
        "ALTER TABLE comments ADD UNIQUE (body), ALTER body SET NOT NULL;
         ALTER TABLE issues ADD FOREIGN KEY (parent_id) REFERENCES issues",
    );
    assert_eq!(
        migration.list_late_failures("UPDATE comments SET body = 'one' WHERE id = 3")[0].rows.len(),
        2
    );
    assert_eq!(migration.list_late_failures("INSERT INTO comments (id) VALUES (4), (5)").len(), 2);
    let expected = ["c", "b"].map(|key| migration.input.get_row_id("issues", &[key]));
    assert_eq!(migration.list_late_failures("DELETE FROM issues WHERE id = 'b'")[0].rows, expected);
}

#[test]
fn index_entry_above_the_limit_names_its_row() {
    let mut migration =
        create_tracker().migrate("CREATE INDEX comments_by_body ON comments (body)");
    let failures =
        migration.list_late_failures("UPDATE comments SET body = hex(zeroblob(5000)) WHERE id = 2");
    assert_eq!(failures[0].rows, [migration.input.get_row_id("comments", &["2"])]);
}

#[test]
fn primary_key_replaces_a_hidden_key() {
    let mut database = create_tracker();
    database.execute("INSERT INTO notes VALUES ('x'), ('y')");
    let mut migration = database.migrate("ALTER TABLE notes SET PRIMARY KEY (body)");
    assert_eq!(
        migration
            .apply_late_change("UPDATE notes SET body = 'z' WHERE body = 'x'")
            .query("SELECT * FROM notes"),
        "y; z"
    );
    assert_eq!(migration.plan.schema().find_table("notes").unwrap().columns.len(), 1);
}

#[test]
fn changed_merge_rule_and_assignment_end_the_copying_of_a_cell() {
    let migration = create_tracker().migrate(
        "ALTER TABLE events ALTER created_at MERGE MAX; UPDATE events SET kind = 'x' WHERE id = 9",
    );
    let row = migration.input.get_row_id("events", &["1"]);
    let sources = migration.list_sources(&row);
    assert!(
        migration.plan.lineage_map().is_identity(row.table)
            && migration.run.get_lineage().is_empty()
    );
    assert_eq!(
        (
            &sources[0].row,
            Vec::from_iter(sources[0].copied_columns.iter().map(|(target, _)| target.0))
        ),
        (&row, vec![1])
    );
}

#[test]
fn invalid_statements_name_their_line_and_cause() {
    let database = create_tracker()
        .migrate("CREATE VIEW kinds AS SELECT kind FROM issues WHERE CURRENT_DATE > ''")
        .get_output();
    for (sql, cause) in [
        ("CREATE TABLE issues (id TEXT)", "already exists"),
        ("CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT)", "auto-increment"),
        ("CREATE TABLE t (id MONEY)", "unknown column type MONEY"),
        ("CREATE TABLE t (a INT PRIMARY KEY, b INT PRIMARY KEY)", "more than one primary key"),
        ("CREATE TABLE t (a INT DEFAULT 'x')", "not a valid INTEGER"),
        ("CREATE TABLE t (a INT CHECK (b > 0))", "no such column: b"),
        ("CREATE TABLE t (a INT CHECK (a IN (SELECT 1)))", "the subquery in"),
        ("CREATE TABLE t (a TEXT MERGE SUM)", "MERGE SUM"),
        ("CREATE TABLE t (a INT REFERENCES issues)", "is INTEGER"),
        ("CREATE INDEX i ON issues (lower(kind))", "an index on an expression"),
        ("DROP TABLE issues", "refers to it"),
        ("DROP INDEX absent", "no such index: absent"),
        ("ALTER TABLE issues DROP COLUMN id", "the primary key needs it"),
        ("ALTER TABLE issues DROP CONSTRAINT absent", "no constraint named absent"),
        ("ALTER TABLE issues RENAME kind TO status", "already exists"),
        (
            "ALTER TABLE issues SET PRIMARY KEY (kind)",
            "must refer to the primary key or a unique key",
        ),
        (
            "ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE KEEP",
            "must cover every other column",
        ),
        ("INSERT INTO config SELECT 1", "1 values for 2 columns"),
        ("UPDATE issues SET absent = 1", "no such column: issues.absent"),
        ("SELECT 1", "expected CREATE"),
    ] {
        let error = database.get_compile_error(&format!("-- comment\nDROP TABLE notes;\n\n{sql}"));
        assert!(
            error.to_string().starts_with("0003_test.sql:4: ") && error.to_string().contains(cause),
            "{sql}: {error}"
        );
        assert_ne!(error.get_code(), ErrorCode::Nondeterministic, "{sql}");
    }
    let error = database.get_compile_error("ALTER TABLE issues DROP COLUMN kind");
    assert!(error.to_string().contains("view kinds is invalid after the migration"), "{error}");
}

#[test]
fn type_change_names_the_default_that_no_longer_fits() {
    let database = create_tracker();
    let change = "ALTER status TYPE INTEGER USING length(status)";
    let error = database.get_compile_error(&format!("ALTER TABLE issues {change}"));
    assert!(
        error.to_string().contains("the default 'open' does not fit column issues.status"),
        "{error}"
    );
    assert!(error.get_hint().unwrap().contains("DROP DEFAULT"));
    let sql = format!(
        "ALTER TABLE issues ALTER status DROP DEFAULT, {change}, ALTER status SET DEFAULT 4"
    );
    assert_eq!(database.migrate(&sql).query("SELECT status FROM issues"), "4; 4; 6");
}

#[test]
fn rename_keeps_the_rows_of_a_view_or_is_refused() {
    let create_database =
        |query| create_tracker().migrate(&format!("CREATE VIEW v AS {query}")).get_output();
    for query in [
        "SELECT * FROM comments ORDER BY body LIMIT 1",
        "SELECT comments.* FROM main.comments WHERE comments.body ~* 'T' || 'WO'",
        "SELECT body FROM comments UNION SELECT body FROM notes ORDER BY body DESC LIMIT 1",
        "SELECT id AS body FROM comments ORDER BY body DESC LIMIT 1",
        "SELECT (SELECT body FROM notes comments), [body]::text FROM comments",
        "WITH comments AS (SELECT 1 AS body) SELECT comments.body FROM comments",
    ] {
        let database = create_database(query);
        let migration =
            database.migrate("ALTER TABLE comments RENAME body TO text, RENAME TO remarks");
        assert_eq!(
            migration.query("SELECT * FROM v"),
            database.query("SELECT * FROM v"),
            "{query}"
        );
    }
    for query in [
        "SELECT (SELECT kind FROM comments WHERE id = 1) FROM issues",
        "SELECT count(*) FROM comments NATURAL JOIN events",
        "SELECT body FROM comments, issues",
        "SELECT body FROM (SELECT body FROM comments)",
    ] {
        let error =
            create_database(query).get_compile_error("ALTER TABLE comments RENAME body TO kind");
        assert!(
            error.to_string().contains("renaming body to kind under view v"),
            "{query}: {error}"
        );
    }
}

#[test]
fn view_that_is_already_refused_blocks_no_migration() {
    let sql =
        "CREATE TABLE t (at TIMESTAMP PRIMARY KEY); CREATE VIEW v AS SELECT 1 FROM t WHERE at > 0";
    let mut database = create_tracker();
    let migration = database.migrate_applied(sql);
    database.snapshot = migration.run.get_output(&migration.plan);
    let migration = database
        .migrate("ALTER TABLE t ADD n INTEGER DEFAULT 7, RENAME at TO time; INSERT INTO t (time) VALUES ('2026-03-01')");
    assert_eq!(migration.query("SELECT n FROM t"), "7");
    let error = database.get_compile_error("CREATE VIEW w AS SELECT * FROM v");
    assert!(error.to_string().contains("view w is invalid"), "{error}");
}

#[test]
fn rename_or_conversion_may_not_change_the_meaning_of_a_check() {
    let table = "CREATE TABLE t (n INTEGER CHECK (n > 0), done BOOLEAN CHECK (done = TRUE))";
    for (alteration, constraint) in [
        ("RENAME n TO \"true\"", "t_done_check"),
        ("ALTER n TYPE TIMESTAMP USING datetime(n, 'unixepoch')", "t_n_check"),
    ] {
        let error =
            create_tracker().get_compile_error(&format!("{table}; ALTER TABLE t {alteration}"));
        assert!(error.to_string().contains(constraint), "{error}");
    }
}
