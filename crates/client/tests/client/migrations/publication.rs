//! Rows that other clones write while a migration is being published, and clones that appear then.

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource, Side};

use crate::support::{Remote, SWITCH, assert_fails};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, summary TEXT);
    CREATE INDEX by_text ON issues (title, summary)";
const ROWS: &str = "INSERT INTO issues VALUES (1, '1234', '')";

#[test]
fn a_switch_fails_for_a_pushed_row_that_the_migration_of_its_author_would_reject() {
    let conversion = "ALTER TABLE issues ALTER title TYPE INTEGER";
    let local_insert = "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY, title TEXT NOT NULL);
        INSERT INTO seen SELECT id, title FROM issues";
    for (migration, title) in [(conversion, "'01234'"), (local_insert, "NULL")] {
        let remote = Remote::start(&[SCHEMA, migration], ROWS);
        let [author, writer] = ["migrator", "writer"].map(|name| remote.create_clone(name));
        author.migrate_to(2);
        writer.commit_sql(&format!("INSERT INTO issues VALUES (2, {title}, '')"));
        writer.sync();
        assert_fails(author.push(SWITCH), ErrorCode::Constraint);
        writer.commit_sql("UPDATE issues SET title = '5' WHERE id = 2");
        writer.sync();
        author.push(SWITCH).unwrap();
        writer.migrate_from_remote();
        assert_eq!(writer.query("SELECT id, title FROM issues ORDER BY id"), "1|1234, 2|5");
    }
}

#[test]
fn a_late_row_whose_index_entry_a_rekey_makes_too_long_is_named() {
    let remote = Remote::start(&[SCHEMA, "ALTER TABLE issues REKEY id"], ROWS);
    let clone = remote.create_clone("clone");
    remote.upgrade_to(2);
    clone.commit_sql("INSERT INTO issues VALUES (2, printf('%.*c', 8176, 'a'), '')");
    let error = clone.migrate(MigrationSource::Remote, None).unwrap_err();
    assert!(format!("{error:?}").contains("issues (id = 2)"), "{error}");
}

#[test]
fn the_first_request_of_a_clone_is_recorded_before_its_reply() {
    let mut remote = Remote::start(&[SCHEMA], ROWS);
    let _clone = remote.create_clone("newcomer");
    remote.cluster.stop_node(0);
    remote.cluster.start_node(0);
    remote.cluster.wait_until_serving();
    let records = remote.cluster.create_client("tracker").list_clones().unwrap();
    assert!(records.iter().any(|record| record.name == "newcomer"));
}

#[test]
fn a_merged_row_whose_index_entry_is_too_long_is_a_conflict() {
    for (policy, expected_row) in [
        (ConflictPolicy::Choose(Side::Theirs), "5000|0"),
        (ConflictPolicy::Choose(Side::Ours), "4|5000"),
    ] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        first.commit_sql("UPDATE issues SET title = printf('%.*c', 5000, 'a')");
        first.sync();
        second.commit_sql("UPDATE issues SET summary = printf('%.*c', 5000, 'b')");
        assert_fails(second.try_sync(), ErrorCode::Conflict);
        second.repository.sync(None, policy).unwrap();
        first.sync();
        assert_eq!(first.query("SELECT length(title), length(summary) FROM issues"), expected_row);
    }
}
