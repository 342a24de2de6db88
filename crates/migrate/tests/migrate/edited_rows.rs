//! An insert of a migration treats the edited holder of its content key as `sql` does.

use crate::fixture::Database;

const SCHEMA: &str =
    "CREATE TABLE labels (id UUID, name TEXT, color TEXT, CONTENT KEY id FROM (name));
    CREATE TABLE defaults (name TEXT PRIMARY KEY, color TEXT)";
const ROWS: &str = "INSERT INTO defaults VALUES ('bug', 'red')";
const INSERT: &str = "INSERT INTO labels (name) VALUES ('bug')";

#[test]
fn inserts_give_the_rows_and_keys_of_sql_after_every_late_change() {
    let changes = [
        INSERT,
        "UPDATE labels SET name = 'defect'",
        INSERT,
        "UPDATE labels SET name = 'fault' WHERE name = 'bug'",
        "DELETE FROM labels WHERE name = 'defect'",
        "UPDATE labels SET name = 'bug'",
        "DELETE FROM defaults",
        ROWS,
        "DELETE FROM labels",
    ];
    for verb in ["INSERT OR IGNORE", "REPLACE"] {
        let sql = format!("{verb} INTO labels (name, color) SELECT name, color FROM defaults");
        let mut migration = Database::new(SCHEMA, ROWS).migrate(&sql);
        for change in changes {
            migration.apply_late_change(change);
            let mut expected = migration.input.clone();
            expected.execute(&sql);
            let query = "SELECT * FROM labels";
            assert_eq!(migration.query(query), expected.query(query), "{verb}, after {change}");
        }
    }
}

#[test]
fn a_plain_insert_fails_only_on_equal_content() {
    let rows = format!("{INSERT}; UPDATE labels SET name = 'defect'");
    let mut migration = Database::new(SCHEMA, &rows).migrate(INSERT);
    assert_eq!(migration.query("SELECT name FROM labels"), "bug; defect");
    assert!(migration.list_late_failures(INSERT)[0].message.contains("duplicate key"));
}
