//! Rows that other clones write while a migration is being published, and clones that appear then.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anabranch_client::{
    ConflictPolicy, ErrorCode, MigrationSource, Options, Progress, SchemaVersion, Side,
};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;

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
fn a_late_row_that_a_published_migration_rejects_is_resolved_or_corrected() {
    for (is_resolved, expected_rows) in [(true, "4, 5"), (false, "4, 5, 6")] {
        let remote = Remote::start(&[SCHEMA, "ALTER TABLE issues REKEY id"], ROWS);
        let clone = remote.create_clone("clone");
        remote.upgrade_to(2);
        clone.commit_sql(
            "INSERT INTO issues VALUES (2, printf('%.*c', 8176, 'a'), ''), (3, 'short', '')",
        );
        assert_fails(clone.migrate(MigrationSource::Remote, None), ErrorCode::Constraint);
        assert_eq!(clone.list_conflicts().unwrap().len(), 1);
        if is_resolved {
            assert_fails(clone.resolve(Side::Ours, None, &[]), ErrorCode::Conflict);
            clone.resolve(Side::Theirs, None, &[]).unwrap();
        } else {
            clone.commit_sql("UPDATE issues SET title = 'longer' WHERE id = 2");
        }
        clone.migrate_from_remote();
        assert!(clone.list_conflicts().unwrap().is_empty());
        clone.sync();
        let select = "SELECT length(title) FROM issues ORDER BY 1";
        assert_eq!(remote.create_clone("reader").query(select), expected_rows);
    }
}

#[test]
fn a_step_is_recomputed_for_unpushed_work_while_the_clone_is_not_locked() {
    let migration = "CREATE TABLE ranks (id INTEGER PRIMARY KEY, rank INTEGER);
        INSERT INTO ranks SELECT id, row_number() OVER (ORDER BY title, id) FROM issues";
    let remote = Remote::start(&[SCHEMA, migration], ROWS);
    let clone = remote.create_clone("clone");
    remote.upgrade_to(2);
    clone.commit_sql("INSERT INTO issues VALUES (2, '1', '')");
    clone.run_sql("INSERT INTO issues VALUES (3, '0', '')");
    let options = Options { lock_timeout: Duration::ZERO, ..remote.get_options() };
    let (probe, lock_states) =
        (remote.open_clone("clone", options), Arc::new(Mutex::new(Vec::new())));
    let sink = Arc::clone(&lock_states);
    let record_lock_state = move |progress: &Progress| {
        if progress.phase.contains("ranks") {
            sink.lock().unwrap().push(probe.abort_merge().is_err());
        }
    };
    let options = Options { progress: Some(Arc::new(record_lock_state)), ..remote.get_options() };
    remote.open_clone("clone", options).migrate_from_remote();
    assert_eq!(clone.query("SELECT * FROM ranks"), "1|3, 2|2, 3|1");
    let lock_states = lock_states.lock().unwrap();
    assert!(!lock_states.is_empty() && !lock_states.contains(&true), "{lock_states:?}");
}

#[test]
fn our_side_of_a_branch_merge_retracts_the_child_of_an_undeliverable_parent() {
    let schema = format!(
        "{SCHEMA}; CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues)"
    );
    let remote = Remote::start(&[&schema, "ALTER TABLE issues ADD owner TEXT"], ROWS);
    let clone = remote.create_clone("clone");
    clone.create_branch("topic", None, true).unwrap();
    clone.commit_sql("INSERT INTO issues (id) VALUES (2)");
    let client = remote.upgrade_to(2).get_remote_client(None).unwrap();
    clone.migrate_from_remote();
    clone.commit_sql("INSERT INTO comments VALUES (1, 2), (2, 1)");
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap();
    clone.switch_branch("main").unwrap();
    clone.migrate_from_remote();
    clone.sync();
    assert_fails(clone.merge("topic", ConflictPolicy::Stop), ErrorCode::SchemaVersion);
    assert_fails(clone.merge("topic", ConflictPolicy::Stop), ErrorCode::Conflict);
    assert_fails(clone.merge("topic", ConflictPolicy::Choose(Side::Ours)), ErrorCode::Conflict);
    clone.resolve(Side::Ours, None, &[]).unwrap();
    clone.sync();
    assert_eq!(remote.create_clone("reader").query("SELECT * FROM comments"), "2|1");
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

#[test]
fn a_node_refuses_an_upgrade_or_a_late_commit_whose_query_exceeds_its_limit() {
    let migration = "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER);
        INSERT INTO totals SELECT 1, count(*) FROM issues a, issues b, issues c, issues d, issues e
        WHERE a.title || b.title || c.title || d.title || e.title <> ''";
    let insert =
        "WITH RECURSIVE series(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM series WHERE i < 500)
        INSERT INTO issues SELECT i, i, '' FROM series";
    let limits = Limits { query_cpu_seconds: 1, ..Limits::default() };
    let remote =
        Remote::start_on(TestCluster::start_with(1, false, limits), &[SCHEMA, migration], ROWS);
    let [author, writer] = ["migrator", "writer"].map(|it| remote.create_clone(it));
    author.migrate_to(2);
    writer.commit_sql(insert);
    writer.sync();
    assert_fails(author.push(SWITCH), ErrorCode::Limit);
    writer.commit_sql("DELETE FROM issues WHERE id > 1");
    writer.sync();
    author.push(SWITCH).unwrap();

    // No clone can finish that query, so two clones each bring rows for only some of its tables.
    let migration = "CREATE TABLE totals (id INTEGER PRIMARY KEY, total INTEGER);
        INSERT INTO totals SELECT 1, count(*) FROM flags CROSS JOIN issues a CROSS JOIN issues b
        CROSS JOIN issues c CROSS JOIN issues d WHERE a.title || b.title || c.title || d.title <> ''";
    let schema = format!("{SCHEMA}; CREATE TABLE flags (id INTEGER PRIMARY KEY)");
    let limits = Limits { query_cpu_seconds: 1, ..Limits::default() };
    let remote =
        Remote::start_on(TestCluster::start_with(1, false, limits), &[&schema, migration], ROWS);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    remote.upgrade_to(2);
    first.commit_sql(insert);
    second.commit_sql("INSERT INTO flags VALUES (1)");
    first.migrate_from_remote();
    second.migrate_from_remote();
    first.sync();
    assert_fails(second.push(Default::default()), ErrorCode::Limit);
    first.commit_sql("INSERT INTO flags VALUES (2)");
    first.sync();
}
