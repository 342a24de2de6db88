//! Foreign keys and their actions.

use anabranch_table::ViolationKind;

use crate::support::{Database, format_numbers};

fn create_database(action: &str) -> Database {
    let mut database = Database::new(&format!(
        "CREATE TABLE p (id INTEGER PRIMARY KEY);
        CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER DEFAULT 3 REFERENCES p (id) ON DELETE {action} ON UPDATE {action})"
    ));
    database.execute(
        "INSERT INTO p VALUES (1), (2), (3); INSERT INTO c VALUES (10, 1), (20, 2), (30, NULL)",
    );
    database
}

#[test]
fn each_action_has_its_effect() {
    for (action, expected) in [
        ("CASCADE", "20|5; 30|NULL"),
        ("SET NULL", "10|NULL; 20|NULL; 30|NULL"),
        ("SET DEFAULT", "10|3; 20|3; 30|NULL"),
    ] {
        let mut database = create_database(action);
        assert_eq!(
            database.execute("DELETE FROM p WHERE id = 1; UPDATE p SET id = 5 WHERE id = 2"),
            1
        );
        assert_eq!(database.query("SELECT * FROM c"), expected, "{action}");
    }
}

#[test]
fn dangling_references_are_refused() {
    for action in ["NO ACTION", "RESTRICT"] {
        let mut database = create_database(action);
        for sql in [
            "INSERT INTO c VALUES (40, 9)",
            "INSERT OR IGNORE INTO c VALUES (40, 9)",
            "UPDATE c SET p = 9",
            "DELETE FROM p",
            "UPDATE p SET id = 9 WHERE id = 1",
        ] {
            assert_eq!(database.get_violation(sql), ViolationKind::ForeignKey, "{action}: {sql}");
        }
        assert_eq!(database.execute("DELETE FROM p WHERE id = 3"), 1);
    }
}

#[test]
fn only_restrict_refuses_a_swap_of_parents() {
    let swap = "UPDATE p SET id = 3 - id WHERE id < 3";
    assert_eq!(create_database("NO ACTION").execute(swap), 2);
    assert_eq!(create_database("RESTRICT").get_violation(swap), ViolationKind::ForeignKey);
}

#[test]
fn replace_runs_delete_actions() {
    let mut database = create_database("CASCADE");
    database.execute("REPLACE INTO p VALUES (1)");
    assert_eq!(database.query("SELECT id FROM c"), "20; 30");
}

#[test]
fn shifted_parents_move_each_child_once() {
    let mut database = Database::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY);
        CREATE TABLE edges (a INTEGER REFERENCES p (id) ON UPDATE CASCADE, b INTEGER REFERENCES p (id) ON UPDATE CASCADE, PRIMARY KEY (a, b))",
    );
    database.execute("INSERT INTO p VALUES (1), (2), (3); INSERT INTO edges VALUES (1, 2), (2, 2), (2, 3); UPDATE p SET id = id + 1");
    assert_eq!(database.query("SELECT * FROM edges"), "2|3; 3|3; 3|4");
}

#[test]
fn delete_cascades_down_a_long_chain() {
    let mut database = Database::new(
        "CREATE TABLE n (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES n (id) ON DELETE CASCADE)",
    );
    // Children come before their parents, which the check at the end of the statement allows.
    database.execute(&format!(
        "{} INSERT INTO n SELECT n, nullif(n + 1, 3001) FROM numbers",
        format_numbers(3000)
    ));
    assert_eq!(database.execute("DELETE FROM n WHERE id = 2999"), 1);
    assert_eq!(database.query("SELECT id FROM n"), "3000");
}

#[test]
fn action_that_breaks_another_constraint_fails_the_statement() {
    let mut database = create_database("SET DEFAULT");
    assert_eq!(database.get_violation("DELETE FROM p"), ViolationKind::ForeignKey);
}

#[test]
fn cascade_sees_the_indexes_of_a_statement_larger_than_the_write_buffer() {
    let mut database = Database::new(
        "CREATE TABLE n (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES n (id) ON DELETE CASCADE ON UPDATE CASCADE, padding TEXT)",
    );
    database.execute(&format!(
        "{} INSERT INTO n SELECT n, nullif(n / 2, 0), hex(zeroblob(2000)) FROM numbers",
        format_numbers(16_383)
    ));
    database.execute("UPDATE n SET id = -id");
    assert_eq!(
        database.query("SELECT count(*) FROM n WHERE parent < 0 AND parent = id / 2"),
        "16382"
    );
    database.execute("DELETE FROM n WHERE id = -3");
    assert_eq!(
        database.query("SELECT count(*), (SELECT count(*) FROM n) FROM n WHERE parent < 0"),
        "8191|8192"
    );
    database.execute("DELETE FROM n");
    assert!(database.transaction.snapshot.tables.is_empty());
}

#[test]
fn column_that_two_foreign_keys_share_moves_once() {
    let references = [
        "FOREIGN KEY (team) REFERENCES teams ON UPDATE CASCADE",
        "FOREIGN KEY (team, project) REFERENCES projects ON UPDATE CASCADE",
    ];
    for [first, second] in [references, [references[1], references[0]]] {
        for key in ["title", "team, project, title"] {
            for new_id in ["id - 1", "id + 1", "4 - id"] {
                let mut database = Database::new(&format!(
                    "CREATE TABLE teams (id INTEGER PRIMARY KEY, name TEXT);
                    CREATE TABLE projects (team INTEGER REFERENCES teams ON UPDATE CASCADE, number INTEGER, PRIMARY KEY (team, number));
                    CREATE TABLE tasks (team INTEGER, project INTEGER, title TEXT, PRIMARY KEY ({key}), {first}, {second})"
                ));
                database.execute(&format!(
                    "INSERT INTO teams VALUES (1, 'a'), (2, 'b'), (3, 'c');
                    INSERT INTO projects SELECT id, 1 FROM teams;
                    INSERT INTO tasks SELECT id, 1, name FROM teams;
                    UPDATE teams SET id = {new_id}"
                ));
                let query = "SELECT title, name FROM tasks JOIN teams ON id = team ORDER BY title";
                assert_eq!(database.query(query), "a|a; b|b; c|c", "{first}, {key}, {new_id}");
            }
        }
    }
}

#[test]
fn child_follows_a_parent_whose_key_changes_in_two_steps() {
    let mut database = Database::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY);
        CREATE TABLE edges (a INTEGER REFERENCES p ON UPDATE CASCADE, b INTEGER REFERENCES p ON UPDATE CASCADE, label TEXT, PRIMARY KEY (a, b));
        CREATE TABLE notes (label TEXT PRIMARY KEY, a INTEGER, b INTEGER, FOREIGN KEY (a, b) REFERENCES edges ON UPDATE CASCADE)",
    );
    database.execute(
        "INSERT INTO p VALUES (1), (2), (3);
        INSERT INTO edges SELECT x.id, y.id, x.id || y.id FROM p x, p y;
        INSERT INTO notes SELECT label, a, b FROM edges;
        UPDATE p SET id = id + 1",
    );
    assert_eq!(database.query("SELECT count(*) FROM notes JOIN edges USING (a, b, label)"), "9");
}

#[test]
fn row_that_the_statement_moves_with_its_parent_is_not_moved_again() {
    for (assignments, expected) in [
        ("tenant = tenant + 1", "2|1|NULL; 2|2|1; 3|1|NULL; 3|2|1"),
        ("tenant = 3 - tenant, id = id + 10", "1|11|NULL; 1|12|11; 2|11|NULL; 2|12|11"),
        ("id = id - 1, parent = parent - 1", "1|0|NULL; 1|1|0; 2|0|NULL; 2|1|0"),
        ("id = id + 10, parent = 2", "1|11|12; 1|12|12; 2|11|12; 2|12|12"),
    ] {
        let mut database = Database::new(
            "CREATE TABLE n (tenant INTEGER, id INTEGER, parent INTEGER, PRIMARY KEY (tenant, id),
                FOREIGN KEY (tenant, parent) REFERENCES n ON UPDATE CASCADE)",
        );
        database.execute(&format!(
            "INSERT INTO n VALUES (1, 1, NULL), (1, 2, 1), (2, 1, NULL), (2, 2, 1); UPDATE n SET {assignments}"
        ));
        assert_eq!(database.query("SELECT * FROM n"), expected, "{assignments}");
    }
}

#[test]
fn updated_row_that_is_then_replaced_runs_its_delete_actions() {
    let mut database = Database::new(
        "CREATE TABLE users (name TEXT PRIMARY KEY, role TEXT);
        CREATE TABLE tokens (id TEXT PRIMARY KEY, owner TEXT REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE)",
    );
    database.execute(
        "INSERT INTO users VALUES ('ADA', 'guest'), ('Ada', 'admin');
        INSERT INTO tokens SELECT role, name FROM users;
        UPDATE OR REPLACE users SET name = lower(name)",
    );
    assert_eq!(database.query("SELECT role, id FROM users, tokens"), "admin|admin");
}

#[test]
fn restrict_precedes_a_cascade_that_would_remove_the_child() {
    let columns = [
        "project INTEGER REFERENCES projects ON DELETE RESTRICT",
        "issue INTEGER REFERENCES issues ON DELETE CASCADE",
    ];
    for [first, second] in [columns, [columns[1], columns[0]]] {
        let mut database = Database::new(&format!(
            "CREATE TABLE projects (id INTEGER PRIMARY KEY);
            CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects ON DELETE CASCADE);
            CREATE TABLE invoices ({first}, {second})"
        ));
        database.execute("INSERT INTO projects VALUES (1); INSERT INTO issues VALUES (1, 1); INSERT INTO invoices VALUES (1, 1)");
        assert_eq!(
            database.get_violation("DELETE FROM projects"),
            ViolationKind::ForeignKey,
            "{first}"
        );
    }
}

#[test]
fn large_delete_in_a_cycle_of_tables_counts_each_of_its_rows() {
    let mut database = Database::new(
        "CREATE TABLE a (id INTEGER PRIMARY KEY, b INTEGER);
        CREATE TABLE b (id INTEGER PRIMARY KEY REFERENCES a ON DELETE CASCADE);
        ALTER TABLE a ADD FOREIGN KEY (b) REFERENCES b ON DELETE CASCADE",
    );
    database.execute(&format!(
        "{} INSERT INTO a SELECT n, NULL FROM numbers; INSERT INTO b VALUES (1); UPDATE a SET b = 1 WHERE id = 100001",
        format_numbers(100_001)
    ));
    assert_eq!(database.execute("DELETE FROM a"), 100_001);
}

#[test]
fn child_that_a_cascade_has_moved_with_its_parent_is_not_set_to_null() {
    let mut database = Database::new(
        "CREATE TABLE tenants (id INTEGER PRIMARY KEY);
        CREATE TABLE users (tenant INTEGER REFERENCES tenants ON UPDATE CASCADE, id INTEGER, PRIMARY KEY (tenant, id));
        CREATE TABLE issues (tenant INTEGER REFERENCES tenants ON UPDATE CASCADE, owner INTEGER,
            FOREIGN KEY (tenant, owner) REFERENCES users ON UPDATE SET NULL)",
    );
    database.execute(
        "INSERT INTO tenants VALUES (1); INSERT INTO users VALUES (1, 7); INSERT INTO issues VALUES (1, 7);
        UPDATE tenants SET id = 10",
    );
    assert_eq!(database.query("SELECT * FROM issues"), "10|7");
}
