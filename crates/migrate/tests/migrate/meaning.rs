//! A statement does in a migration what it does in a transaction, or is refused.

use crate::fixture::Database;

fn create_database() -> Database {
    Database::new(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, owner TEXT, email TEXT);
         CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
         CREATE TABLE profiles (
           id INTEGER PRIMARY KEY REFERENCES users ON DELETE CASCADE ON UPDATE RESTRICT, address TEXT
         );
         CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES nodes ON UPDATE CASCADE)",
        "INSERT INTO issues VALUES (1, 'bob', NULL), (2, 'ada', NULL), (3, 'bob', NULL);
         INSERT INTO users VALUES (1, 'ada'), (2, 'bob'); INSERT INTO profiles VALUES (1, 'a@'), (2, 'b@');
         INSERT INTO nodes VALUES (1, NULL), (2, 1)",
    )
}

#[test]
fn statement_has_the_rows_of_a_transaction() {
    for (sql, expected) in [
        (
            "UPDATE issues SET email = address FROM users JOIN profiles USING (id) WHERE name = owner",
            "1|b@; 2|a@; 3|b@",
        ),
        (
            "UPDATE issues SET email = address FROM users NATURAL JOIN profiles WHERE name = owner",
            "1|b@; 2|a@; 3|b@",
        ),
        (
            "UPDATE issues SET email = name FROM profiles RIGHT JOIN users ON false WHERE users.id = issues.id",
            "1|ada; 2|bob; 3|NULL",
        ),
        (
            "DELETE FROM issues WHERE id NOT IN (SELECT a.id FROM issues a WHERE a.id =
               (SELECT b.id FROM issues b WHERE b.owner = a.owner ORDER BY b.id DESC LIMIT 0, 1))",
            "2|NULL; 3|NULL",
        ),
        ("WITH issues AS (SELECT 1 AS id) DELETE FROM issues ORDER BY id LIMIT 1, 2", "1|NULL"),
        (
            "UPDATE issues SET (owner, email, id, email) = (SELECT 1, 2, issues.id, name FROM users WHERE id = 1)",
            "1|ada; 2|ada; 3|ada",
        ),
        (
            "REPLACE INTO issues VALUES (1, '', 'x'), (-1, '', 'y'), (1, '', 'x')",
            "-1|y; 1|x; 2|NULL; 3|NULL",
        ),
    ] {
        let (mut database, query) = (create_database(), "SELECT id, email FROM issues");
        assert_eq!(database.migrate(sql).query(query), expected, "{sql}");
        database.execute(sql);
        assert_eq!(database.query(query), expected, "{sql}");
    }
}

#[test]
fn form_that_a_transaction_runs_differently_is_kept_only_for_applied_migrations() {
    let database = create_database();
    for (sql, query, applied_rows) in [
        ("INSERT OR IGNORE INTO users VALUES (3, 'z'), ('3', 'y')", "users WHERE id = 3", "3|y"),
        (
            "INSERT OR IGNORE INTO users SELECT 3, substr(owner, 1, 1) FROM issues ORDER BY id",
            "users WHERE id = 3",
            "3|a",
        ),
        (
            "REPLACE INTO nodes SELECT id, 1 FROM users UNION ALL SELECT id, 2 FROM users",
            "nodes",
            "1|1; 2|1",
        ),
        ("REPLACE INTO users VALUES (1, 'eve')", "profiles", "1|a@; 2|b@"),
        ("UPDATE users SET id = 3 - id", "users", "1|bob; 2|ada"),
        ("UPDATE nodes SET id = id + 1, parent = parent + 1", "nodes", "2|NULL; 3|2"),
    ] {
        assert!(database.get_compile_error(sql).get_hint().is_some(), "{sql}");
        let migration = database.migrate_applied(sql);
        assert!(!migration.plan.is_refused(), "{sql}");
        assert_eq!(migration.query(&format!("SELECT * FROM {query}")), applied_rows, "{sql}");
    }
}
