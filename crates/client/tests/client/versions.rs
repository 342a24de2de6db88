//! A clone against a remote branch on the same, a newer, an older or a different schema version.

use anabranch_client::{
    CloneRequest, ErrorCode, MigrationSource, PushOptions, Repository, SchemaVersion, UpgradeMode,
};

use crate::support::{
    Remote, SWITCH, TRACKER_MIGRATIONS, TestClone, assert_converged, assert_fails,
    create_migrations, run_with_both_stores,
};

#[test]
fn older_clone_is_refused_and_delivers_its_work_after_upgrading() {
    run_with_both_stores(|remote| {
        let (old, other) = (remote.create_clone("old"), remote.create_clone("other"));
        other.commit_sql("UPDATE issues SET title = 'before the upgrade' WHERE id = 'b'");
        other.sync();
        let admin = remote.upgrade_to(3);
        admin.commit_sql("INSERT INTO comments VALUES ('new', 'a'); UPDATE issues SET comment_count = comment_count + 1 WHERE id = 'a'");
        admin.sync();

        old.commit_sql(
            "INSERT INTO comments VALUES ('committed', 'a'); DELETE FROM events WHERE id = 'e2'",
        );
        old.run_sql(
            "INSERT INTO comments VALUES ('uncommitted', 'a'); INSERT INTO leases VALUES ('a')",
        );
        assert_fails(old.try_sync(), ErrorCode::SchemaVersion);
        assert_eq!(admin.sync().pulled_commit_count, 0);
        assert_fails(old.try_pull(), ErrorCode::SchemaVersion);
        assert_eq!(old.query("SELECT title FROM issues WHERE id = 'b'"), "before the upgrade");

        assert_eq!(old.migrate_from_remote().applied, [SchemaVersion(2), SchemaVersion(3)]);
        assert_eq!(old.query("SELECT comment_count FROM issues WHERE id = 'a'"), "2");
        assert_eq!(old.sync().acknowledged_commits.len(), 1);
        assert_eq!(old.query("SELECT comment_count FROM issues WHERE id = 'a'"), "3");
        admin.sync();
        assert_eq!(admin.query("SELECT id FROM comments"), "committed, new");
        old.commit("the rest").unwrap().unwrap();
        assert_converged(remote, &[&old, &admin]);
        assert_eq!(
            admin.query(
                "SELECT comment_count, (SELECT count(*) FROM events) FROM issues WHERE id = 'a'"
            ),
            "3|1"
        );
        assert_eq!(old.query("SELECT * FROM leases"), "a");
        assert_eq!(admin.read_log(None).unwrap().count(), 5);
    });
}

#[test]
fn newer_clone_pulls_by_propagation_and_pushes_only_with_an_upgrade() {
    run_with_both_stores(|remote| {
        let (ahead, other) = (remote.create_clone("ahead"), remote.create_clone("other"));
        ahead.migrate_to(3);
        ahead.commit_sql("INSERT INTO events (issue_id, kind) VALUES ('a', 'ahead')");
        for id in ["c1", "c2"] {
            other.commit_sql(&format!("INSERT INTO comments VALUES ('{id}', 'a')"));
            other.sync();
            ahead.try_pull().unwrap();
        }
        assert_eq!(ahead.query("SELECT comment_count FROM issues WHERE id = 'a'"), "2");
        assert_fails(ahead.try_sync(), ErrorCode::SchemaVersion);
        assert_eq!(ahead.push(SWITCH).unwrap().upgraded_versions.len(), 2);
        other.migrate_from_remote();
        assert_converged(remote, &[&ahead, &other]);
    });
}

#[test]
fn clones_that_migrate_at_different_commits_converge_without_conflicts() {
    run_with_both_stores(|remote| {
        let clones = ["first", "second", "third"].map(|name| remote.create_clone(name));
        let [first, second, third] = &clones;
        first.commit_sql("DELETE FROM events WHERE id = 'e1'");
        second.commit_sql("UPDATE events SET kind = 'edited' WHERE id = 'e2'");
        third.commit_sql("INSERT INTO events VALUES ('e3', 'a', 'twin'), ('e4', 'a', 'twin')");
        for clone in &clones {
            clone.migrate_to(2);
            clone.commit_sql("UPDATE issues SET view_count = view_count + 1");
        }
        first.push(SWITCH).unwrap();
        assert_converged(remote, &clones.each_ref());
        assert_eq!(first.query("SELECT kind FROM events ORDER BY kind"), "edited, twin, twin");
        assert_eq!(first.query("SELECT view_count FROM issues"), "3, 3");
    });
}

#[test]
fn different_migration_under_the_same_number_is_aborted_and_its_commits_replayed() {
    let remote = Remote::start_tracker();
    let mut rival = remote.create_clone("rival");
    rival.commit_sql("UPDATE issues SET status = 'early' WHERE id = 'a'");
    rival.migrations =
        create_migrations(&[TRACKER_MIGRATIONS[0], "ALTER TABLE issues ADD COLUMN rank INTEGER;"]);
    rival.migrate_to(2);
    let fitting = rival.commit_sql("UPDATE issues SET title = 'fits' WHERE id = 'a'");
    let misfit = rival.commit_sql("UPDATE issues SET rank = 1 WHERE id = 'a'");
    rival.run_sql("INSERT INTO issues (id) VALUES ('uncommitted')");
    let admin = remote.upgrade_to(2);
    assert_fails(rival.try_pull(), ErrorCode::SchemaVersion);
    assert_fails(rival.push(SWITCH), ErrorCode::SchemaVersion);
    assert_fails(admin.abort_migration(), ErrorCode::Usage);

    let report = rival.abort_migration().unwrap();
    assert_eq!((report.replayed_commits, report.skipped_commits), (vec![fitting], vec![misfit]));
    assert_eq!(
        rival.query_at(&report.kept_branch.unwrap(), "SELECT rank FROM issues WHERE id = 'a'"),
        "1"
    );
    rival.migrate_from_remote();
    rival.commit("the rest").unwrap();
    assert_converged(&remote, &[&rival, &admin]);
    assert_eq!(
        admin.query("SELECT id, title, status FROM issues WHERE id <> 'b'"),
        "a|fits|early, uncommitted||open"
    );
}

#[test]
fn edited_migration_file_is_refused() {
    let remote = Remote::start_tracker();
    let files = create_migrations(&["CREATE TABLE other (id TEXT PRIMARY KEY);"]);
    assert_fails(
        remote.create_clone("clone").migrate(MigrationSource::Files(&files), None),
        ErrorCode::SchemaVersion,
    );
}

#[test]
fn clone_of_an_older_version_has_the_rows_at_its_upgrade() {
    run_with_both_stores(|remote| {
        let admin = remote.upgrade_to(2);
        admin.commit_sql("DELETE FROM issues WHERE id = 'a'");
        admin.sync();
        let request =
            CloneRequest { schema_version: Some(SchemaVersion(1)), ..CloneRequest::default() };
        let old = remote.create_clone_with("old", request);
        assert_eq!(old.query("SELECT id FROM issues"), "a, b");
        assert_eq!(old.get_status().unwrap().remote_schema_version, Some(SchemaVersion(2)));
        old.commit_sql("INSERT INTO events VALUES ('late', 'b', 'late')");
        old.migrate_from_remote();
        assert_converged(remote, &[&old, &admin]);
    });
}

#[test]
fn staged_version_is_prepared_and_does_not_stop_pushes() {
    let remote = Remote::start_tracker();
    let (admin, other) = (remote.create_clone("admin"), remote.create_clone("other"));
    admin.migrate_to(2);
    let report = admin.push(PushOptions { upgrade: UpgradeMode::Stage, ..SWITCH }).unwrap();
    assert_eq!(report.staged_version, Some(SchemaVersion(2)));
    assert_eq!(other.prepare_migration(MigrationSource::Remote).unwrap(), Some(SchemaVersion(2)));
    assert!(other.migrate_from_remote().applied.is_empty());
    other.commit_sql("INSERT INTO events VALUES ('x', 'a', 'while staged')");
    other.sync();
    admin.push(SWITCH).unwrap();
    other.migrate_from_remote();
    assert_converged(&remote, &[&admin, &other]);
}

#[test]
fn migrating_from_the_remote_pulls_up_to_the_upgrade_unless_that_conflicts() {
    let remote = Remote::start_tracker();
    let [other, clean, conflicting] =
        ["other", "clean", "conflicting"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE issues SET title = 'other'");
    other.sync();
    conflicting.commit_sql("UPDATE issues SET title = 'own' WHERE id = 'a'");
    let admin = remote.upgrade_to(2);
    admin.commit_sql("UPDATE issues SET title = 'after the upgrade' WHERE id = 'b'");
    admin.sync();
    for (clone, expected) in [(&clean, "other, other"), (&conflicting, "own, ")] {
        assert_eq!(clone.migrate_from_remote().applied, [SchemaVersion(2)]);
        assert_eq!(clone.query("SELECT title FROM issues"), expected);
        assert_eq!(clone.get_status().unwrap().conflict_count, 0);
    }
}

#[test]
fn clones_of_a_database_spell_names_as_its_remote_does() {
    let create_files = |name: &str| {
        let addition = format!("ALTER TABLE t ADD {name} TEXT");
        create_migrations(&["CREATE TABLE t (id INTEGER PRIMARY KEY)", &addition])
    };
    let migrate = |clone: &TestClone, name| {
        clone.migrate(MigrationSource::Files(&create_files(name)), None).unwrap()
    };
    let read_name = |clone: &TestClone| {
        clone.connect_sql().unwrap().query("SELECT * FROM t", &[]).unwrap().columns.remove(1).name
    };
    let remote = Remote::start(&[&create_files("")[0].text], "INSERT INTO t VALUES (1)");
    let (author, other) = (remote.create_clone("author"), remote.create_clone("other"));
    migrate(&author, "Title");
    author.push(SWITCH).unwrap();
    migrate(&other, "title");
    other.sync();
    assert_eq!(read_name(&other), "Title");

    // A second database on the same node has the same chain hashes.
    let (founder, url) = (remote.init("second"), remote.cluster.get_url("second").to_string());
    founder.migrate_to(1);
    founder.add_remote("origin", &url).unwrap();
    founder.push(PushOptions::default()).unwrap();
    migrate(&founder, "TITLE");
    founder.push(SWITCH).unwrap();
    let (path, options) = (remote.get_path("reader"), remote.get_options());
    let reader = Repository::clone_from(&url, &path, CloneRequest::default(), options).unwrap();
    assert_eq!(read_name(&remote.wrap(reader)), "TITLE");
}
