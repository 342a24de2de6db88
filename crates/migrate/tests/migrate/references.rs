//! Each child stays with its own parent, and each value keeps its digits, or the migration fails.

use anabranch_migrate::RowFailure;

use crate::fixture::Database;

#[track_caller]
fn assert_rejected(failures: &[RowFailure], expected_parts: &[&str]) {
    let [failure] = failures else { panic!("not one failure: {failures:?}") };
    assert!(expected_parts.iter().all(|part| failure.message.contains(part)), "{failure:?}");
}

/// Returns both orders in which the actions of `tasks` can run: by `teams` or by `projects` first.
fn list_tenant_schemas() -> [String; 2] {
    let teams = "CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT);";
    let projects = "CREATE TABLE projects (team INTEGER REFERENCES teams ON UPDATE CASCADE,
        number INTEGER, name TEXT, PRIMARY KEY (team, number));";
    let tasks = "CREATE TABLE tasks (title TEXT PRIMARY KEY,
        team INTEGER REFERENCES teams ON UPDATE CASCADE, project INTEGER);";
    let key =
        "ALTER TABLE tasks ADD FOREIGN KEY (team, project) REFERENCES projects ON UPDATE CASCADE";
    [[teams, projects, tasks, key].concat(), [teams, tasks, projects, key].concat()]
}

#[test]
fn a_column_of_two_foreign_keys_follows_its_parent_once() {
    let rows = "INSERT INTO teams VALUES (1, 'red'), (2, 'green'), (3, 'blue');
        INSERT INTO projects SELECT id, 1, name FROM teams;
        INSERT INTO tasks SELECT name, id, 1 FROM teams; INSERT INTO tasks VALUES ('unfiled', 3, NULL)";
    let query =
        "SELECT title, teams.name, projects.name FROM tasks JOIN teams ON teams.id = tasks.team
        LEFT JOIN projects ON (projects.team, number) = (tasks.team, project)";
    for schema in list_tenant_schemas() {
        for assignment in ["id - 1", "id + 100", "4 - id", "id - 1 WHERE id < 3"] {
            let mut migration = Database::new(&schema, rows)
                .migrate(&format!("UPDATE teams SET id = {assignment}"));
            assert!(!migration.plan.needs_recomputation());
            migration.apply_late_change("INSERT INTO tasks VALUES ('late', 2, 1)");
            assert_eq!(
                migration.query(query),
                "blue|blue|blue; green|green|green; late|green|green; red|red|red; unfiled|blue|NULL",
                "{assignment}"
            );
        }
    }
}

#[test]
fn two_actions_that_disagree_about_a_row_fail() {
    let database = Database::new(
        "CREATE TABLE slots (row INTEGER UNIQUE, seat INTEGER, PRIMARY KEY (row, seat));
         CREATE TABLE tickets (id INTEGER PRIMARY KEY, row INTEGER REFERENCES slots (row) ON UPDATE CASCADE,
           seat INTEGER, FOREIGN KEY (row, seat) REFERENCES slots ON UPDATE CASCADE)",
        "INSERT INTO slots VALUES (1, 1), (2, 2); INSERT INTO tickets VALUES (7, 1, 1)",
    );
    let failures = database.list_failures("UPDATE slots SET row = row + 1, seat = seat + 1");
    assert_rejected(&failures, &["change a row of tickets differently", "tickets (id = 7)"]);
}

#[test]
fn using_that_splits_a_referenced_value_fails() {
    let mut database = Database::new(
        "CREATE TABLE issues (project TEXT, number INTEGER, code TEXT, PRIMARY KEY (project, number));
         CREATE TABLE comments (id INTEGER PRIMARY KEY, project TEXT, number INTEGER,
           FOREIGN KEY (project, number) REFERENCES issues)",
        "INSERT INTO issues VALUES ('api', 1, 'A'), ('api', 2, 'B'), ('web', 1, 'B'), ('web', 2, 'A');
         INSERT INTO comments VALUES (1, 'web', 2)",
    );
    let (sql, insert) = (
        "ALTER TABLE issues ALTER number TYPE TEXT USING code",
        "INSERT INTO comments VALUES (2, 'api', 2)",
    );
    let expected_parts = ["several new ones", "comments (id = 2)"];
    let mut migration = database.migrate(sql);
    assert_eq!(migration.query("SELECT * FROM comments"), "1|web|A");
    assert_rejected(&migration.list_late_failures(insert), &expected_parts);
    database.execute(insert);
    assert_rejected(&database.list_failures(sql), &expected_parts);
    let migration =
        database.migrate("ALTER TABLE issues ALTER number TYPE TEXT USING '#' || number");
    assert_eq!(migration.query("SELECT * FROM comments"), "1|web|#2; 2|api|#2");
}

#[test]
fn a_partly_null_reference_without_a_new_value_fails() {
    let database = Database::new(
        "CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT);
         CREATE TABLE milestones (team INTEGER REFERENCES teams, name TEXT, PRIMARY KEY (team, name));
         CREATE TABLE issues (id INTEGER PRIMARY KEY, team INTEGER, milestone TEXT,
           FOREIGN KEY (team, milestone) REFERENCES milestones)",
        "INSERT INTO teams VALUES (1, 'red'), (2, 'green'); INSERT INTO milestones VALUES (1, 'v1');
         INSERT INTO issues VALUES (1, 1, 'v1'), (2, 2, NULL), (3, NULL, NULL)",
    );
    for sql in ["ALTER TABLE teams ALTER id TYPE TEXT USING name", "ALTER TABLE teams REKEY id"] {
        let migration = database.migrate(sql);
        let query = "SELECT issues.id, name FROM issues LEFT JOIN teams ON teams.id = team";
        assert_eq!(migration.query(query), "1|red; 2|green; 3|NULL");
        for change in ["DELETE FROM teams WHERE id = 2", "UPDATE issues SET team = 9 WHERE id = 2"]
        {
            let failures = migration.clone().list_late_failures(change);
            assert_rejected(&failures, &["its new value is unknown", "issues (id = 2)"]);
        }
    }
}

#[test]
fn collapsing_a_child_that_others_refer_to_by_a_unique_key_fails() {
    let database = Database::new(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
         CREATE TABLE comments (issue_id INTEGER REFERENCES issues, number INTEGER, slug TEXT UNIQUE,
           PRIMARY KEY (issue_id, number));
         CREATE TABLE reactions (id INTEGER PRIMARY KEY, slug TEXT REFERENCES comments (slug))",
        "INSERT INTO issues VALUES (1, 'same'), (2, 'same');
         INSERT INTO comments VALUES (1, 1, 'a'), (2, 1, 'b'); INSERT INTO reactions VALUES (1, 'a'), (2, 'b')",
    );
    let failures =
        database.list_failures("ALTER TABLE issues REKEY id FROM (title) ON DUPLICATE COLLAPSE");
    assert_rejected(&failures, &["reactions (id = 2)"]);
}

const INVOICE_SCHEMA: &str = "CREATE TABLE owners (id INTEGER PRIMARY KEY);
    CREATE TABLE projects (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES owners ON DELETE CASCADE);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE);
    CREATE TABLE invoices (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE RESTRICT,
      issue INTEGER REFERENCES issues ON DELETE CASCADE)";

#[test]
fn restrict_applies_before_a_cascade_removes_the_child() {
    let rows = "INSERT INTO owners VALUES (1); INSERT INTO projects VALUES (1, 1); INSERT INTO issues VALUES (1, 1)";
    let (insert, expected_parts) =
        ("INSERT INTO invoices VALUES (5, 1, 1)", ["ON DELETE RESTRICT", "invoices (id = 5)"]);
    for sql in ["DELETE FROM projects", "DELETE FROM owners"] {
        let mut database = Database::new(INVOICE_SCHEMA, rows);
        assert_rejected(&database.migrate(sql).list_late_failures(insert), &expected_parts);
        database.execute(insert);
        assert!(database.try_execute(sql).is_err());
        assert_rejected(&database.list_failures(sql), &expected_parts);
    }
}

#[test]
fn restrict_allows_a_child_that_a_sibling_cascade_deletes() {
    let database = Database::new(
        "CREATE TABLE teams (id INTEGER PRIMARY KEY);
         CREATE TABLE users (id INTEGER PRIMARY KEY, team INTEGER REFERENCES teams ON DELETE CASCADE);
         CREATE TABLE tokens (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users ON DELETE CASCADE);
         CREATE TABLE issues (id INTEGER PRIMARY KEY, team INTEGER REFERENCES teams ON DELETE CASCADE,
           author INTEGER REFERENCES users ON DELETE RESTRICT)",
        "INSERT INTO teams VALUES (1); INSERT INTO users VALUES (1, 1); INSERT INTO issues VALUES (1, 1, 1)",
    );
    assert_eq!(database.migrate("DELETE FROM teams").query("SELECT count(*) FROM issues"), "0");
}

#[test]
fn a_content_key_of_converted_columns_must_be_derived_again() {
    let database = Database::new(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
         CREATE TABLE labels (id UUID, issue_id INTEGER REFERENCES issues, rank INTEGER,
           CONTENT KEY id FROM (issue_id, rank) ON DUPLICATE COLLAPSE)",
        "INSERT INTO issues VALUES (1, 'crash'); INSERT INTO labels (issue_id, rank) VALUES (1, 3)",
    );
    for sql in
        ["ALTER TABLE issues REKEY id FROM (title)", "ALTER TABLE labels ALTER rank TYPE TEXT"]
    {
        let message = database.get_compile_error(sql).to_string();
        let rekey = message.split('`').nth(1).unwrap_or_else(|| panic!("{message}"));
        let mut output = database.migrate(&format!("{sql}; {rekey}")).get_output();
        output.execute("INSERT OR IGNORE INTO labels (issue_id, rank) SELECT id, 3 FROM issues");
        assert_eq!(output.query("SELECT count(*) FROM labels"), "1");
        assert!(!database.migrate_applied(sql).plan.is_refused());
    }
}

fn create_text_database(text: &str) -> Database {
    Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, value TEXT)",
        &format!("INSERT INTO t VALUES (1, '{text}')"),
    )
}

#[test]
fn text_that_would_become_another_number_has_no_conversion() {
    for text in ["1234567890123456789", "-9007199254740993", "1e400", "1e-400"] {
        let mut database = create_text_database(text);
        let failures = database.list_failures("ALTER TABLE t ALTER value TYPE REAL");
        assert_rejected(&failures, &[text, "is not a valid REAL"]);
        database = database.migrate("ALTER TABLE t ADD COLUMN number REAL").get_output();
        assert!(database.try_execute("UPDATE t SET number = value").is_err());
    }
}

#[test]
fn only_a_new_conversion_without_using_must_keep_every_digit() {
    for (text, column_type, converted) in [
        ("01234", "INTEGER", "1234"),
        ("+4930123", "INTEGER", "4930123"),
        ("-007.5", "REAL", "-7.5"),
        ("0.12345678901234567890123", "REAL", "0.12345678901234568"),
    ] {
        let (database, sql) =
            (create_text_database(text), format!("ALTER TABLE t ALTER value TYPE {column_type}"));
        assert_rejected(&database.list_failures(&sql), &[text, "add USING"]);
        let cast = format!("{sql} USING CAST(value AS {column_type})");
        for migration in [database.migrate_applied(&sql), database.migrate(&cast)] {
            assert_eq!(migration.query("SELECT value FROM t"), converted);
        }
    }
    for text in
        ["0", "-0.50", "1.10", " 12 ", "1e3", "0.10000000000000001", "9007199254740992", "inf"]
    {
        let migration = create_text_database(text).migrate("ALTER TABLE t ALTER value TYPE REAL");
        let expected = text.trim().parse::<f64>().unwrap();
        assert_eq!(migration.get_output().execute("SELECT value FROM t").rows, [[expected.into()]]);
    }
}

#[test]
fn a_primary_key_column_may_follow_two_foreign_keys() {
    let rows = "INSERT INTO teams VALUES (1, 'red'), (2, 'green');
        INSERT INTO projects SELECT id, 1, name FROM teams; INSERT INTO tasks SELECT name, id, 1 FROM teams";
    for schema in list_tenant_schemas() {
        let schema = schema
            .replace("title TEXT PRIMARY KEY", "title TEXT")
            .replace("project INTEGER)", "project INTEGER, PRIMARY KEY (team, title))");
        let mut migration = Database::new(&schema, rows).migrate("UPDATE teams SET id = id - 1");
        migration.apply_late_change("INSERT INTO tasks VALUES ('late', 2, 1)");
        assert_eq!(migration.query("SELECT team, title FROM tasks"), "0|red; 1|green; 1|late");
    }
}
