//! Foreign key actions, and changes of the keys that foreign keys refer to.

use crate::fixture::{Database, create_tracker};

const FAMILY_SCHEMA: &str = "
    CREATE TABLE nodes (id INTEGER PRIMARY KEY, name TEXT, parent_id INTEGER REFERENCES nodes ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE slots (node_id INTEGER REFERENCES nodes ON DELETE CASCADE ON UPDATE CASCADE, n INTEGER, PRIMARY KEY (node_id, n));
    CREATE TABLE items (
      name TEXT PRIMARY KEY, node_id INTEGER, n INTEGER,
      FOREIGN KEY (node_id, n) REFERENCES slots ON DELETE SET NULL ON UPDATE CASCADE
    )";
const FAMILY_ROWS: &str = "
    INSERT INTO nodes VALUES (1, 'root', NULL), (2, 'child', 1), (3, 'grandchild', 2), (4, 'other', NULL);
    INSERT INTO slots VALUES (3, 1), (4, 1); INSERT INTO items VALUES ('x', 3, 1), ('y', 4, 1)";
const ITEM_OWNERS: &str =
    "SELECT items.name, nodes.name FROM items LEFT JOIN nodes ON nodes.id = items.node_id";
const PARENT_NAMES: &str = "SELECT child.name, parent.name FROM nodes child JOIN nodes parent ON parent.id = child.parent_id";

#[test]
fn deletion_cascades_through_a_self_reference() {
    let mut migration =
        Database::new(FAMILY_SCHEMA, FAMILY_ROWS).migrate("DELETE FROM nodes WHERE name = 'root'");
    assert_eq!(migration.query(ITEM_OWNERS), "x|NULL; y|other");
    migration.apply_late_change("UPDATE nodes SET parent_id = NULL WHERE id = 3; UPDATE nodes SET parent_id = 2 WHERE id = 4");
    assert_eq!(migration.query(ITEM_OWNERS), "x|grandchild; y|NULL");
}

#[test]
fn key_update_cascades_through_keys_that_contain_the_reference() {
    let mut migration = Database::new(FAMILY_SCHEMA, FAMILY_ROWS)
        .migrate("UPDATE nodes SET id = id + 1 WHERE id > 1");
    assert!(!migration.plan.needs_recomputation());
    migration
        .apply_late_change("INSERT INTO slots VALUES (2, 7); INSERT INTO items VALUES ('z', 2, 7)");
    assert_eq!(migration.query("SELECT * FROM items"), "x|4|1; y|5|1; z|3|7");
    assert_eq!(migration.query(PARENT_NAMES), "child|root; grandchild|child");
}

#[test]
fn rekey_and_type_change_rewrite_references_transitively() {
    for sql in [
        "ALTER TABLE nodes REKEY id FROM (name)",
        "ALTER TABLE nodes REKEY id ON DUPLICATE KEEP",
        "ALTER TABLE nodes ALTER id TYPE TEXT",
        "ALTER TABLE nodes ALTER id TYPE TEXT USING name || id",
    ] {
        let mut migration = Database::new(FAMILY_SCHEMA, FAMILY_ROWS).migrate(sql);
        assert!(!migration.plan.needs_recomputation());
        migration.apply_late_change("UPDATE nodes SET name = 'renamed' WHERE id = 3; INSERT INTO nodes VALUES (5, 'late', 3)");
        assert_eq!(migration.query(ITEM_OWNERS), "x|renamed; y|other", "{sql}");
        assert_eq!(
            migration.query(PARENT_NAMES),
            "child|root; late|renamed; renamed|child",
            "{sql}"
        );
        let slot = migration.input.get_row_id("slots", &["3", "1"]);
        assert_eq!(migration.list_sources(&migration.find_targets(&slot)[0])[0].row, slot, "{sql}");
    }
}

#[test]
fn children_of_collapsed_parents_follow_the_survivor() {
    let mut migration =
        create_tracker().migrate("ALTER TABLE issues REKEY id FROM (status) ON DUPLICATE COLLAPSE");
    migration.apply_late_change("INSERT INTO labels VALUES ('c', 'red')");
    assert_eq!(
        migration.query("SELECT status, label FROM labels JOIN issues ON id = issue_id"),
        "open|blue; open|red"
    );
    assert_eq!(migration.query("SELECT count(*), count(DISTINCT issue_id) FROM comments"), "3|1");
    assert_eq!(migration.run.count_dropped_rows(), 2);
}

#[test]
fn reference_without_an_action_rejects_the_deletion() {
    let database = Database::new(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT UNIQUE);
         CREATE TABLE posts (id INTEGER PRIMARY KEY, email TEXT REFERENCES users (email))",
        "INSERT INTO users VALUES (1, 'a'), (2, 'b')",
    );
    let mut migration = database.migrate("DELETE FROM users WHERE id = 1");
    let failures = migration.list_late_failures("INSERT INTO posts VALUES (7, 'a')");
    assert_eq!(failures[0].rows, [database.get_row_id("posts", &["7"])]);
}

const BOARD: &str = "CREATE TABLE cards (id TEXT PRIMARY KEY, code TEXT UNIQUE, parent TEXT REFERENCES cards);
    CREATE TABLE notes (id INTEGER PRIMARY KEY, code TEXT REFERENCES cards (code) ON DELETE CASCADE ON UPDATE CASCADE)";
const BOARD_ROWS: &str = "INSERT INTO cards VALUES ('a', 'A', NULL), ('b', 'B', 'a'); INSERT INTO notes VALUES (1, 'A'), (2, 'B')";

/// Returns the rebuild of `cards` as Prisma generates it, which copies the rows that satisfy `filter`.
fn format_rebuild(filter: &str) -> String {
    format!(
        "PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
         CREATE TABLE new_cards (id TEXT PRIMARY KEY, code TEXT NOT NULL, parent TEXT REFERENCES cards (id));
         INSERT INTO new_cards SELECT id, code, parent FROM cards WHERE {filter};
         DROP TABLE cards; ALTER TABLE new_cards RENAME TO cards;
         CREATE UNIQUE INDEX cards_code_key ON cards (code);
         PRAGMA foreign_key_check; PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;"
    )
}

#[test]
fn rebuild_between_foreign_key_pragmas_keeps_the_children_and_their_foreign_keys() {
    let database = Database::new(BOARD, BOARD_ROWS);
    let mut migration = database.migrate(&format_rebuild("TRUE"));
    migration.apply_late_change(
        "INSERT INTO cards VALUES ('c', 'C', 'b'); INSERT INTO notes VALUES (3, 'C')",
    );
    let mut output = migration.get_output();
    assert_eq!(output.query("SELECT * FROM notes"), "1|A; 2|B; 3|C");
    assert!(output.try_execute("DELETE FROM cards WHERE id = 'a'").is_err());
    output.execute("DELETE FROM cards WHERE id = 'c'");
    assert_eq!(output.query("SELECT * FROM notes"), "1|A; 2|B");
    let plan = database.compile(&format_rebuild("id = 'a'")).unwrap();
    assert!(plan.run(&database.create_context(), &database.snapshot).is_err());
}

#[test]
fn statement_is_refused_if_a_pragma_would_skip_its_foreign_key_action() {
    let database = Database::new(BOARD, BOARD_ROWS);
    for (sql, expected) in [
        ("DELETE FROM cards WHERE id = 'b'", "skipping the action of foreign key notes_code_fkey"),
        ("UPDATE cards SET code = lower(code)", "skipping the action"),
        ("DROP TABLE cards", "cannot drop table cards"),
    ] {
        let error =
            database.get_compile_error(&format!("PRAGMA foreign_keys = 0; {sql}")).to_string();
        assert!(error.contains(expected), "{sql}: {error}");
    }
    let sql = "PRAGMA foreign_keys = OFF; UPDATE cards SET parent = NULL; PRAGMA foreign_keys = ON;
        DELETE FROM cards WHERE id = 'a'";
    assert_eq!(database.migrate(sql).query("SELECT * FROM notes"), "2|B");
}
