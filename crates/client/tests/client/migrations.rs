//! Migrations are deterministic, cost what they change, and have a way out of every failure.

mod local_tables;
mod publication;
mod rehearsals;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_client::{
    ConflictKind, ErrorCode, MigrationSource, Options, ProgressCallback, SchemaVersion, Side,
};
use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_store::{Chunk, ChunkStore, DiskStore, OsFileSystem};

use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged,
    assert_fails, copy_directory, create_migrations, format_event_insert, measure_directory,
    run_with_both_stores,
};

/// Enough rows that the clones of a store share the result of a migration.
const SHARED_ROW_COUNT: usize = 6000;

fn start_with_many_events(migrations: &[&str]) -> Remote {
    Remote::start(migrations, &format!("{TRACKER_ROWS} {}", format_event_insert(SHARED_ROW_COUNT)))
}

#[test]
fn randomness_clocks_and_local_rows_are_refused_before_anything_changes() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let status = clone.get_status().unwrap();
    for text in [
        "UPDATE events SET id = hex(randomblob(16));",
        "UPDATE issues SET updated_at = unixepoch();",
        "INSERT INTO issues (id) SELECT row_number() OVER (ORDER BY id) FROM events;",
        "ALTER TABLE issues ADD COLUMN seen_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP;",
        "CREATE TABLE audit (id TEXT PRIMARY KEY, at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);
         INSERT INTO audit (id) SELECT id FROM issues;",
        "UPDATE issues SET status = 'leased' WHERE id IN (SELECT issue_id FROM leases);",
    ] {
        let files = create_migrations(&[TRACKER_MIGRATIONS[0], text]);
        assert_fails(clone.check_migrations(&files, false), ErrorCode::Nondeterministic);
        let error = clone.migrate(MigrationSource::Files(&files), None).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Nondeterministic);
        assert!(error.get_hint().is_some(), "{error}");
        assert_eq!(clone.get_status().unwrap(), status);
    }
}

#[test]
fn root_depends_on_neither_thread_count_nor_memory_limit() {
    let remote = Remote::start_tracker();
    let source = remote.init("source");
    source.migrate_to(1);
    // 70 MB of rows, which exceed the smaller limit.
    source.commit_sql(
        "INSERT INTO events WITH RECURSIVE series (n) AS
           (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 70000)
         SELECT 'n' || n, 'issue-' || (n % 997), printf('%01000d', n - (n % 10 = 0)) FROM series",
    );
    let roots = [(1, 64), (32, 64), (1, 2048), (32, 2048)].map(|(thread_count, memory_mib)| {
        let name = format!("{thread_count}-{memory_mib}");
        copy_directory(source.get_directory(), &remote.get_path(&name));
        let scratch_directory = remote.get_path(&name).join(".anabranch/store/scratch");
        let spilled_bytes = Arc::new(AtomicU64::new(0));
        let peak = Arc::clone(&spilled_bytes);
        let progress: ProgressCallback = Arc::new(move |_| {
            peak.fetch_max(measure_directory(&scratch_directory), Ordering::Relaxed);
        });
        let options = Options {
            thread_count: Some(thread_count),
            memory_limit: Some(memory_mib << 20),
            progress: Some(progress),
            ..remote.get_options()
        };
        let clone = remote.open_clone(&name, options);
        clone.migrate_to(3);
        assert!(memory_mib > 64 || spilled_bytes.load(Ordering::Relaxed) > 1 << 20);
        clone.verify().unwrap().root_hash
    });
    assert_eq!(roots, [roots[0]; 4]);
}

#[test]
fn new_database_is_identical_to_an_upgraded_one() {
    let remote = Remote::start_tracker();
    let (upgraded, new) = (remote.upgrade_to(3), remote.init("new"));
    new.migrate_to(3);
    new.commit_sql(
        "INSERT INTO issues (id) VALUES ('b'), ('a');
         INSERT INTO events (issue_id, kind) VALUES ('b', 'created'), ('a', 'created')",
    );
    let [upgraded, new] = [upgraded, new].map(|clone| clone.get_status().unwrap());
    assert_eq!((new.schema_hash, new.root_hash), (upgraded.schema_hash, upgraded.root_hash));
}

#[test]
fn clones_that_rekey_at_the_same_commit_have_one_root_and_nothing_to_push() {
    let remote = start_with_many_events(&TRACKER_MIGRATIONS);
    let clones = ["first", "second"].map(|name| remote.create_clone(name));
    clones.iter().for_each(|clone| drop(clone.migrate_to(2)));
    let root = clones[0].get_root();
    assert!(clones[0].push(SWITCH).unwrap().acknowledged_commits.is_empty());
    let report = clones[1].sync();
    assert_eq!((report.acknowledged_commits.len(), report.pulled_commit_count), (0, 0));
    assert_converged(&remote, &clones.each_ref());
    assert_eq!(clones[1].get_root(), root);
    assert_eq!(clones[1].commit("nothing has changed").unwrap(), None);
}

#[test]
fn old_keys_never_reach_a_rekeyed_table() {
    for (alteration, key) in [
        ("", "id"),
        ("ALTER TABLE events ADD COLUMN actor TEXT;", "id"),
        ("ALTER TABLE events RENAME COLUMN id TO event_key;", "event_key"),
    ] {
        let migration = format!("{} {alteration}", TRACKER_MIGRATIONS[1]);
        let remote = Remote::start(&[TRACKER_MIGRATIONS[0], &migration], TRACKER_ROWS);
        let [old, ahead] = ["old", "ahead"].map(|name| remote.create_clone(name));
        ahead.commit_sql("DELETE FROM events WHERE id = 'e2'");
        ahead.migrate_to(2);
        let admin = remote.upgrade_to(2);
        old.commit_sql(
            "INSERT INTO events VALUES ('r1', 'a', 'late'), ('r2', 'a', 'late'), ('r3', 'b', 'late');
             UPDATE events SET kind = 'edited' WHERE id = 'e1'",
        );
        assert_fails(old.try_sync(), ErrorCode::SchemaVersion);
        assert_fails(old.try_pull(), ErrorCode::SchemaVersion);
        let reopened = remote.open_clone("old", remote.get_options());
        assert_eq!(reopened.query("SELECT count(*) FROM events WHERE id LIKE 'r%'"), "3");
        assert_eq!(admin.sync().pulled_commit_count, 0);

        old.migrate_from_remote();
        assert_converged(&remote, &[&old, &ahead, &admin]);
        assert_eq!(
            admin.query(&format!("SELECT kind, length({key}) FROM events ORDER BY kind")),
            "edited|36, late|36, late|36, late|36"
        );
    }
}

#[test]
fn clone_that_is_21_versions_behind_upgrades_by_itself_and_delivers_its_work() {
    let additions: Vec<_> = (4..=22)
        .map(|version| {
            format!(
                "ALTER TABLE issues ADD COLUMN c{version} INTEGER;
                 UPDATE issues SET c{version} = comment_count + {version};"
            )
        })
        .collect();
    let migrations: Vec<_> =
        TRACKER_MIGRATIONS.into_iter().chain(additions.iter().map(String::as_str)).collect();
    let remote = Remote::start(&migrations, TRACKER_ROWS);
    let old = remote.create_clone("old");
    old.commit_sql("INSERT INTO comments VALUES ('committed', 'a')");
    old.run_sql("INSERT INTO comments VALUES ('uncommitted', 'a')");
    let admin = remote.upgrade_to(22);
    assert_eq!(old.migrate_from_remote().applied.len(), 21);
    old.commit("the rest").unwrap().unwrap();
    assert_converged(&remote, &[&old, &admin]);
    assert_eq!(admin.query("SELECT c4, c22 FROM issues"), "6|24, 4|22");
}

#[test]
fn catalog_changes_write_no_rows_and_a_rekey_transfers_none() {
    let catalog_changes = "ALTER TABLE events ADD COLUMN actor TEXT NOT NULL DEFAULT 'nobody',
        ALTER COLUMN kind TYPE VARCHAR(4000), RENAME COLUMN kind TO category;";
    let migrations = [TRACKER_MIGRATIONS[0], catalog_changes, "-- Nothing.", TRACKER_MIGRATIONS[1]];
    let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(30_000));
    let remote = Remote::start(&migrations, &rows_sql);
    let clone = remote.create_clone("clone");
    let client = clone.get_remote_client(None).unwrap();
    let (store_bytes, cloned_bytes) =
        (measure_directory(clone.get_directory()), client.get_bytes_received());
    remote.upgrade_to(3);
    clone.migrate_from_remote();
    clone.sync();
    assert!(measure_directory(clone.get_directory()) - store_bytes < 32 << 10);

    let admin = remote.upgrade_to(4);
    clone.migrate_from_remote();
    clone.sync();
    assert!(cloned_bytes > 200 << 10 && client.get_bytes_received() - cloned_bytes < 16 << 10);
    assert_eq!(clone.get_root(), admin.get_root());
}

#[test]
fn local_table_definitions_are_versioned_and_their_rows_are_migrated_in_place() {
    let migration = "ALTER TABLE leases ADD COLUMN owner TEXT; UPDATE leases SET owner = 'me';";
    let remote = Remote::start(&[TRACKER_MIGRATIONS[0], migration], TRACKER_ROWS);
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO leases VALUES ('a')");
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    let fresh = remote.create_clone("fresh");
    fresh.run_sql("INSERT INTO leases VALUES ('a', 'you')");
    assert_converged(&remote, &[&clone, &fresh]);
    assert_eq!([clone, fresh].map(|clone| clone.query("SELECT * FROM leases")), ["a|me", "a|you"]);
}

#[test]
fn migration_that_fails_on_the_rows_lists_them_and_succeeds_after_a_correction() {
    // With many rows, the store keeps the input of the failed run.
    for (event_count, shares_store) in [(1, false), (SHARED_ROW_COUNT, true)] {
        let migrations = [TRACKER_MIGRATIONS[0], "ALTER TABLE issues REKEY id FROM (title);"];
        let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(event_count));
        let remote = Remote { shares_store, ..Remote::start(&migrations, &rows_sql) };
        let (admin, other) = (remote.create_clone("admin"), remote.create_clone("other"));
        let status = admin.get_status().unwrap();
        let error = admin.migrate(MigrationSource::Files(&remote.migrations), None).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Constraint);
        assert!(error.to_string().contains("issues (id = 'a'), issues (id = 'b')"), "{error}");
        assert_eq!(admin.get_status().unwrap(), status);

        admin.commit_sql("UPDATE issues SET title = id");
        admin.migrate_to(2);
        admin.push(SWITCH).unwrap();
        // The other clone has not pulled the correction.
        other.commit_sql("INSERT INTO comments VALUES ('c', 'b')");
        other.migrate_from_remote();
        assert_converged(&remote, &[&admin, &other]);
        assert_eq!(admin.query("SELECT title FROM comments JOIN issues i ON i.id = issue_id"), "b");
    }
}

#[test]
fn upgrade_that_fails_on_rows_of_the_remote_succeeds_after_a_correction() {
    const CORRECTION: &str = "UPDATE events SET kind = 'twin' WHERE id = 'twin'";
    let migrations = [TRACKER_MIGRATIONS[0], "CREATE UNIQUE INDEX one ON events (issue_id, kind);"];
    for should_abort in [false, true] {
        let remote = Remote::start(&migrations, TRACKER_ROWS);
        let (admin, other) = (remote.create_clone("admin"), remote.create_clone("other"));
        admin.commit_sql(INCREMENT);
        admin.migrate_to(2);
        other.commit_sql("INSERT INTO events VALUES ('twin', 'a', 'created')");
        other.sync();
        assert_fails(admin.push(SWITCH), ErrorCode::Constraint);
        if should_abort {
            admin.commit_sql(INCREMENT);
            admin.abort_migration().unwrap();
            admin.try_pull().unwrap();
            admin.commit_sql(CORRECTION);
            admin.migrate_to(2);
        } else {
            assert_fails(admin.try_pull(), ErrorCode::Conflict);
            assert_eq!(admin.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
            admin.resolve_with_sql(CORRECTION).unwrap();
            admin.commit_sql(INCREMENT);
        }
        admin.push(SWITCH).unwrap();
        other.migrate_from_remote();
        assert_converged(&remote, &[&admin, &other]);
        assert_eq!(other.query("SELECT kind FROM events ORDER BY id"), "created, created, twin");
        assert_eq!(other.query("SELECT view_count FROM issues"), "2, 2");
    }
}

#[test]
fn late_duplicate_follows_the_rule_of_the_bulk_run_and_is_never_dropped_silently() {
    let create_late_clone = |rule: &str| {
        let migration = format!("ALTER TABLE events REKEY id FROM (issue_id) ON DUPLICATE {rule};");
        let remote = Remote::start(&[TRACKER_MIGRATIONS[0], &migration], TRACKER_ROWS);
        let (admin, late) = (remote.create_clone("admin"), remote.create_clone("late"));
        admin.commit_sql("INSERT INTO events VALUES ('x', 'c', 'first')");
        admin.sync();
        late.commit_sql("INSERT INTO events VALUES ('y', 'c', 'other')");
        remote.upgrade_to(2);
        (remote, late)
    };
    let query = "SELECT kind FROM events WHERE issue_id = 'c'";

    let (remote, late) = create_late_clone("COLLAPSE");
    late.try_pull().unwrap_err();
    let report = late.migrate_from_remote();
    assert_eq!((report.dropped_row_count, report.dropped_rows.len()), (1, 1));
    assert_converged(&remote, &[&late]);
    assert_eq!(late.query(query), "first");

    let (remote, late) = create_late_clone("FAIL");
    late.migrate_from_remote();
    assert_fails(late.try_sync(), ErrorCode::Conflict);
    assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
    late.resolve(Side::Ours, None, &[]).unwrap();
    assert_converged(&remote, &[&late]);
    assert_eq!(late.query(query), "other");
}

#[test]
fn second_author_of_migration_4_aborts_renumbers_and_loses_nothing() {
    const FIRST: &str = "ALTER TABLE issues ADD COLUMN owner TEXT;";
    const SECOND: &str = "ALTER TABLE issues ADD COLUMN rank INTEGER;";
    run_with_both_stores(|remote| {
        remote.upgrade_to(3);
        let create_chain = |last: &[&str]| create_migrations(&[&TRACKER_MIGRATIONS, last].concat());
        let [first, mut second] = [("first", FIRST), ("second", SECOND)].map(|(name, text)| {
            let clone =
                TestClone { migrations: create_chain(&[text]), ..remote.create_clone(name) };
            clone.migrate_to(4);
            clone
                .commit_sql(&format!("INSERT INTO events (issue_id, kind) VALUES ('a', '{name}')"));
            clone
        });
        first.push(SWITCH).unwrap();
        assert_fails(second.check_migrations(&second.migrations, false), ErrorCode::SchemaVersion);
        assert_fails(second.push(SWITCH), ErrorCode::SchemaVersion);
        assert_fails(second.try_sync(), ErrorCode::SchemaVersion);
        assert_fails(second.migrate(MigrationSource::Remote, None), ErrorCode::SchemaVersion);
        assert_eq!(first.sync().pulled_commit_count, 0);

        assert_eq!(second.abort_migration().unwrap().replayed_commits.len(), 1);
        second.migrations = create_chain(&[FIRST, SECOND]);
        second.migrate_to(5);
        assert_eq!(second.push(SWITCH).unwrap().upgraded_versions, [SchemaVersion(5)]);
        first.migrate_from_remote();
        assert_converged(remote, &[&first, &second]);
        assert_eq!(
            first.query("SELECT kind, owner, rank FROM events, issues WHERE issues.id = 'a' AND kind > 'd' ORDER BY 1"),
            "first|NULL|NULL, second|NULL|NULL"
        );
    });
}

#[test]
fn abort_skips_a_null_that_the_older_schema_refuses_and_replays_later_writes() {
    let remote = Remote::start(
        &[
            "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT NOT NULL, time INTEGER MERGE MAX);",
            "ALTER TABLE t ALTER title DROP NOT NULL;",
        ],
        "INSERT INTO t VALUES (1, 'a', 1)",
    );
    let clone = remote.create_clone("clone");
    clone.migrate_to(2);
    clone.commit_sql("UPDATE t SET title = NULL, time = 2");
    clone.commit_sql("UPDATE t SET time = 3");

    let report = clone.abort_migration().unwrap();
    assert_eq!((report.skipped_commits.len(), report.replayed_commits.len()), (1, 1));
    assert_eq!(clone.query("SELECT title, time FROM t"), "a|3");
    clone.verify().unwrap();
}

#[test]
fn abort_skips_writes_to_a_column_that_the_migration_computed() {
    let remote = Remote::start(
        &[
            "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, price INTEGER);",
            "UPDATE t SET price = price * 100;",
        ],
        "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2)",
    );
    let clone = remote.create_clone("clone");
    clone.commit_sql("UPDATE t SET price = 3 WHERE id = 1");
    clone.run_sql("INSERT INTO t VALUES (5, 'stashed', 5)");
    clone.migrate_to(2);
    clone.commit_sql("UPDATE t SET title = 'new' WHERE id = 1");
    let expected = ["INSERT INTO t VALUES (4, 'd', 400)", "UPDATE t SET price = 600 WHERE id = 1"]
        .map(|sql| clone.commit_sql(sql));

    let report = clone.abort_migration().unwrap();
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT * FROM t"), "1|new|300, 2|b|200, 5|stashed|500");
    assert_eq!(report.skipped_commits, expected);
}

#[test]
fn abort_restores_the_local_tables_that_the_migration_wrote_and_keeps_their_rows_on_a_branch() {
    let remote = Remote::start(
        &[
            "CREATE TABLE t (id INTEGER PRIMARY KEY);
             CREATE LOCAL TABLE prices (id INTEGER PRIMARY KEY, price INTEGER);
             CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY);",
            "UPDATE prices SET price = price * 100;",
        ],
        "INSERT INTO t VALUES (1)",
    );
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO prices VALUES (1, 4)");
    clone.migrate_to(2);
    clone.run_sql("INSERT INTO prices VALUES (2, 500); INSERT INTO notes VALUES (7)");

    let report = clone.abort_migration().unwrap();
    assert_eq!(clone.query("SELECT * FROM prices"), "1|4");
    assert_eq!(clone.query("SELECT * FROM notes"), "7");
    clone.switch_branch(&report.kept_branch.unwrap()).unwrap();
    assert_eq!(clone.query("SELECT * FROM prices"), "1|400, 2|500");
    clone.switch_branch(DEFAULT_BRANCH).unwrap();
    clone.run_sql("DELETE FROM notes");
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT * FROM prices"), "1|400, 2|500");
    assert_eq!(clone.query("SELECT count(*) FROM notes"), "0");
}

/// The second migration changes the local table `topics` and not its child `notes`.
const NOTE_MIGRATIONS: [&str; 2] = [
    "CREATE TABLE t (id INTEGER PRIMARY KEY);
     CREATE LOCAL TABLE topics (id INTEGER PRIMARY KEY, name TEXT);
     CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT, topic_id INTEGER REFERENCES topics);",
    "UPDATE topics SET name = upper(name);",
];

#[test]
fn abort_keeps_the_local_rows_that_an_older_branch_wrote_after_the_migration() {
    const NOTES: &str = "SELECT id, body FROM notes";
    let remote = Remote::start(&NOTE_MIGRATIONS, "INSERT INTO t VALUES (1)");
    let write_on_both_versions = |older_id: u32| {
        let clone = remote.create_clone(&format!("clone-{older_id}"));
        clone.run_sql("INSERT INTO notes (id, body) VALUES (1, 'base')");
        clone.create_branch("older", None, false).unwrap();
        clone.migrate_to(2);
        clone.run_sql("DELETE FROM notes; INSERT INTO notes (id, body) VALUES (2, 'newer')");
        clone.switch_branch("older").unwrap();
        clone.run_sql(&format!("INSERT INTO notes (id, body) VALUES ({older_id}, 'older')"));
        clone.switch_branch(DEFAULT_BRANCH).unwrap();
        clone
    };
    let clone = write_on_both_versions(3);
    assert_eq!(clone.abort_migration().unwrap().kept_branch, None);
    assert_eq!(clone.query(NOTES), "2|newer, 3|older");
    clone.migrate_to(2);
    assert_eq!(clone.query(NOTES), "2|newer, 3|older");

    let conflicting = write_on_both_versions(2);
    let report = conflicting.abort_migration().unwrap();
    assert_eq!(conflicting.query(NOTES), "1|base, 2|older");
    conflicting.switch_branch(&report.kept_branch.unwrap()).unwrap();
    assert_eq!(conflicting.query(NOTES), "2|newer");
}

#[test]
fn second_branch_adds_its_derived_local_rows_although_the_first_derived_none() {
    let migrations = [
        "CREATE TABLE t (id INTEGER PRIMARY KEY)",
        "CREATE LOCAL TABLE seen (id INTEGER PRIMARY KEY);
         INSERT INTO seen SELECT id FROM t WHERE id > 1",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.create_branch("older", None, false).unwrap();
    clone.migrate_to(2);
    clone.run_sql("INSERT INTO seen VALUES (9)");
    clone.switch_branch("older").unwrap();
    clone.commit_sql("INSERT INTO t VALUES (2)");
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT id FROM seen"), "2, 9");
}

#[test]
fn abort_leaves_no_local_row_without_its_parent() {
    let remote = Remote::start(&NOTE_MIGRATIONS, "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.migrate_to(2);
    clone.run_sql("INSERT INTO topics VALUES (1, 'A'); INSERT INTO notes VALUES (1, 'newer', 1)");
    let report = clone.abort_migration().unwrap();
    clone.verify().unwrap();
    clone.switch_branch(&report.kept_branch.unwrap()).unwrap();
    assert_eq!(clone.query("SELECT * FROM notes"), "1|newer|1");
}

#[test]
fn migration_of_an_older_branch_merges_its_local_rows_with_those_of_the_newer_version() {
    let migrations = [
        "CREATE TABLE t (id INTEGER PRIMARY KEY);
         CREATE LOCAL TABLE prices (id INTEGER PRIMARY KEY, price INTEGER);",
        "UPDATE prices SET price = price * 100;",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO prices VALUES (1, 1), (2, 2), (3, 3)");
    clone.create_branch("older", None, false).unwrap();
    clone.migrate_to(2);
    clone.run_sql("DELETE FROM prices WHERE id = 1; INSERT INTO prices VALUES (4, 400)");

    clone.switch_branch("older").unwrap();
    clone.run_sql("UPDATE prices SET price = 7 WHERE id = 2; INSERT INTO prices VALUES (4, 5)");
    let files = create_migrations(&migrations);
    assert_fails(clone.migrate(MigrationSource::Files(&files), None), ErrorCode::Conflict);
    clone.run_sql("UPDATE prices SET id = 5 WHERE id = 4");
    clone.collect_garbage(false).unwrap();
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT * FROM prices"), "2|700, 3|300, 4|400, 5|500");
}

#[test]
fn local_rows_of_two_versions_merge_by_the_rules_of_their_columns() {
    let migrations = [
        "CREATE TABLE t (id INTEGER PRIMARY KEY);
         CREATE LOCAL TABLE stats (id INTEGER PRIMARY KEY, high INTEGER MERGE MAX, low INTEGER MERGE MIN,
             total INTEGER NOT NULL DEFAULT 0 MERGE SUM, state TEXT MERGE LATEST)",
        "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO stats VALUES (1, 5, 5, 5, 'base')");
    clone.create_branch("older", None, false).unwrap();
    clone.migrate_to(2);
    let insert = "INSERT INTO stats (id, total) VALUES (2, 1)";
    clone.run_sql(&format!(
        "UPDATE stats SET high = 9, low = 1, total = 6, state = 'newer'; {insert}"
    ));
    clone.switch_branch("older").unwrap();
    clone.run_sql(&format!(
        "UPDATE stats SET high = 7, low = 3, total = 7, state = 'older'; {insert}"
    ));
    let files = create_migrations(&migrations);
    assert_fails(clone.migrate(MigrationSource::Files(&files), None), ErrorCode::Conflict);
    clone.run_sql("UPDATE stats SET state = 'base' WHERE id = 1");
    clone.migrate_to(2);
    assert_eq!(clone.query("SELECT * FROM stats"), "1|9|1|8|newer, 2|NULL|NULL|2|NULL");
}

#[test]
fn branch_that_is_two_published_versions_behind_adds_only_its_own_local_writes() {
    let migrations = [
        "CREATE TABLE t (id INTEGER PRIMARY KEY);
         CREATE LOCAL TABLE stats (id INTEGER PRIMARY KEY, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)",
        "CREATE TABLE second (id INTEGER PRIMARY KEY)",
        "CREATE TABLE third (id INTEGER PRIMARY KEY)",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO stats VALUES (1, 1), (2, 2)");
    clone.create_branch("older", None, false).unwrap();
    clone.migrate_to(3);
    clone.push(SWITCH).unwrap();
    clone.sync();
    clone.run_sql("DELETE FROM stats WHERE id = 1");
    clone.switch_branch("older").unwrap();
    clone.run_sql("INSERT INTO stats VALUES (3, 3)");
    clone.migrate_to(3);
    assert_eq!(clone.query("SELECT * FROM stats"), "2|2, 3|3");
}

#[test]
fn switch_during_a_running_migration_leaves_the_other_branch_unmigrated() {
    let remote = start_with_many_events(&TRACKER_MIGRATIONS);
    let clone = remote.create_clone("clone");
    clone.create_branch("draft", None, false).unwrap();
    let (other, switch_once) = (clone.repository.clone(), std::sync::Once::new());
    let progress: ProgressCallback =
        Arc::new(move |_| switch_once.call_once(|| other.switch_branch("draft").unwrap()));
    let migrator =
        remote.open_clone("clone", Options { progress: Some(progress), ..remote.get_options() });
    let source = MigrationSource::Files(&remote.migrations);
    assert_fails(migrator.migrate(source, None), ErrorCode::Cancelled);
    assert!(clone.list_branches().unwrap().iter().all(|branch| branch.schema_version.0 == 1));
    clone.switch_branch("main").unwrap();
    assert!(clone.migrate_to(2).is_resumed);
}

#[test]
fn abort_stops_a_running_migration_and_leaves_the_clone_as_it_was() {
    let remote = start_with_many_events(&TRACKER_MIGRATIONS);
    let clone = remote.create_clone("clone");
    clone.run_sql("DELETE FROM events WHERE id = 'e1'; INSERT INTO leases VALUES ('a')");
    let (status, other) = (clone.get_status().unwrap(), clone.repository.clone());
    let abort_once = std::sync::Once::new();
    let progress: ProgressCallback = Arc::new(move |_| {
        abort_once.call_once(|| assert_eq!(other.abort_migration().unwrap().aborted_version.0, 2));
    });
    let migrator =
        remote.open_clone("clone", Options { progress: Some(progress), ..remote.get_options() });
    let source = MigrationSource::Files(&remote.migrations);
    assert_fails(migrator.migrate(source, None), ErrorCode::Cancelled);
    assert_eq!(clone.get_status().unwrap(), status);

    assert!(!clone.migrate_to(2).is_resumed);
    clone.abort_migration().unwrap();
    assert_eq!(clone.get_root(), status.root_hash);
    assert_eq!(clone.query("SELECT * FROM leases"), "a");
}

#[test]
fn commits_of_a_retired_version_get_a_version_error_and_stay_on_a_branch() {
    run_with_both_stores(|remote| {
        let [late, idle] = ["late", "idle"].map(|name| remote.create_clone(name));
        late.commit_sql("INSERT INTO events VALUES ('x', 'a', 'late')");
        late.run_sql("INSERT INTO leases VALUES ('a')");
        let admin = remote.upgrade_to(3);
        admin.commit_sql("UPDATE issues SET title = 'new'");
        admin.sync();
        let client = admin.get_remote_client(None).unwrap();
        client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), false).unwrap_err();
        client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap();

        assert_eq!(late.migrate_from_remote().schema_version, SchemaVersion(3));
        assert_fails(late.try_sync(), ErrorCode::SchemaVersion);
        idle.migrate_from_remote();
        assert_converged(remote, &[&late, &idle, &admin]);
        late.collect_garbage(false).unwrap();
        let query = "SELECT issue_id FROM events WHERE kind = 'late'";
        assert_eq!([late.query_at("retired-version-1", query), admin.query(query)], ["a", ""]);
        assert_eq!(late.query("SELECT * FROM leases"), "a");
    });
}

#[test]
fn migration_result_that_differs_from_the_root_of_the_remote_is_evicted() {
    let [correct, wrong] =
        ["correct", "wrong"].map(|kind| format!("UPDATE events SET kind = '{kind}';"));
    for is_from_remote in [true, false] {
        let remote = start_with_many_events(&[TRACKER_MIGRATIONS[0], &correct]);
        let admin = remote.upgrade_to(1);
        let remote = Remote { shares_store: true, ..remote };
        let clone = remote.create_clone("clone");
        // Another migration stands in for an engine that computes other rows.
        let store = DiskStore::open(Arc::new(OsFileSystem), &remote.get_store_directory().unwrap());
        let store = store.unwrap();
        let [(_, mut bytes, header), (name, correct_bytes, correct_header)] = [&wrong, &correct]
            .map(|text| {
                let files = create_migrations(&[TRACKER_MIGRATIONS[0], text]);
                clone.prepare_migration(MigrationSource::Files(&files)).unwrap();
                let (name, root) = store.list_references("migration-").unwrap().remove(0);
                store.delete_reference(&name).unwrap();
                // A result starts with the hashes of its chain and of its plan.
                let hash = clone.check_migrations(&files, false).unwrap()[0].chain_hash.0;
                let bytes = store.get_chunk(&root).unwrap().bytes().to_vec();
                let offset = bytes.windows(hash.len()).position(|window| window == hash).unwrap();
                (name, bytes, offset..offset + 2 * hash.len())
            });
        bytes[header].copy_from_slice(&correct_bytes[correct_header]);
        let result = Chunk::from_bytes(bytes.into()).unwrap();
        store.put_chunks(std::slice::from_ref(&result)).unwrap();
        store.write_reference(&name, &result.hash()).unwrap();
        admin.migrate_to(2);
        admin.push(SWITCH).unwrap();

        let query = "SELECT DISTINCT kind FROM events";
        if is_from_remote {
            clone.migrate_from_remote();
            assert_eq!(clone.query(query), "correct");
        } else {
            clone.migrate_to(2);
            assert_eq!(clone.query(query), "wrong");
        }
        clone.commit_sql("UPDATE issues SET title = 'new'");
        assert_converged(&remote, &[&clone, &admin]);
        assert_eq!([clone.query(query), admin.query(query)], ["correct"; 2]);
    }
}
