//! Every kind of conflict names its rows and has a way out.

use anabranch_client::{ConflictKind, ConflictPolicy, ErrorCode, PushOptions, Side, UpgradeMode};

use crate::support::{
    Remote, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged, assert_fails,
};

/// Returns a clone whose commit of `ours` the remote has refused because of `theirs`.
fn create_conflict(remote: &Remote, theirs: &str, ours: &str, kind: ConflictKind) -> TestClone {
    let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
    other.commit_sql(theirs);
    other.sync();
    clone.commit_sql(ours);
    let root = clone.get_root();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    assert_eq!(clone.get_root(), root);
    assert_eq!(clone.list_conflicts().unwrap()[0].kind, kind);
    clone
}

#[test]
fn sum_that_overflows_is_a_conflict() {
    let migrations = ["CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM)"];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1, 0)");
    let (theirs, ours) = ("UPDATE t SET n = 9223372036854775807", "UPDATE t SET n = 1");
    create_conflict(&remote, theirs, ours, ConflictKind::Cell);
    assert_eq!(remote.create_clone("fresh").query("SELECT n FROM t"), i64::MAX.to_string());
}

#[test]
fn either_side_resolves_each_kind() {
    let cases = [
        (
            "UPDATE issues SET title = 'T', status = 'done' WHERE id = 'a'",
            "UPDATE issues SET title = 'O' WHERE id = 'a'",
            ConflictKind::Cell,
            "SELECT title, status FROM issues WHERE id = 'a'",
            ["O|done", "T|done"],
        ),
        (
            "UPDATE issues SET status = 'taken' WHERE id = 'a' AND status = 'open'",
            "UPDATE issues SET status = 'taken' WHERE id = 'a' AND status = 'open'",
            ConflictKind::Cell,
            "SELECT status FROM issues WHERE id = 'a'",
            ["taken", "taken"],
        ),
        (
            "DELETE FROM issues WHERE id = 'a'",
            "UPDATE issues SET title = 'O' WHERE id = 'a'",
            ConflictKind::Existence,
            "SELECT id FROM issues",
            ["a, b", "b"],
        ),
        (
            "UPDATE issues SET slug = 's' WHERE id = 'a'",
            "UPDATE issues SET slug = 's' WHERE id = 'b'",
            ConflictKind::Unique,
            "SELECT id FROM issues WHERE slug = 's'",
            ["b", "a"],
        ),
        (
            "DELETE FROM issues WHERE id = 'a'",
            "INSERT INTO comments VALUES ('c', 'a')",
            ConflictKind::ForeignKey,
            "SELECT (SELECT count(*) FROM issues), (SELECT count(*) FROM comments)",
            ["2|1", "1|0"],
        ),
    ];
    for (theirs, ours, kind, query, expected) in cases {
        for (side, expected) in [Side::Ours, Side::Theirs].into_iter().zip(expected) {
            let remote = Remote::start_tracker();
            let clone = create_conflict(&remote, theirs, ours, kind);
            assert_eq!(clone.resolve(side, None, &[]).unwrap().remaining_count, 0);
            assert_converged(&remote, &[&clone]);
            assert_eq!(clone.query(query), expected, "{kind:?} {side:?}");
        }
    }
}

#[test]
fn conflicts_are_resolved_one_row_at_a_time() {
    let remote = Remote::start_tracker();
    let clone = create_conflict(
        &remote,
        "UPDATE issues SET title = 'T'",
        "UPDATE issues SET title = 'O'",
        ConflictKind::Cell,
    );
    let conflict = &clone.list_conflicts().unwrap()[0];
    assert_eq!(
        (conflict.table.as_str(), &conflict.columns[..]),
        ("issues", &["title".to_owned()][..])
    );
    assert!(conflict.ours.as_ref().unwrap().contains(&("title".into(), "O".into())));
    assert!(conflict.theirs.as_ref().unwrap().contains(&("title".into(), "T".into())));
    assert_eq!(
        clone.resolve(Side::Ours, Some("issues"), &["a".into()]).unwrap().remaining_count,
        1
    );
    assert_eq!(clone.get_status().unwrap().conflict_count, 1);
    // The statement chooses the value that the merged row already shows.
    assert_eq!(
        clone
            .resolve_with_sql("UPDATE issues SET title = 'T' WHERE id = 'b'")
            .unwrap()
            .remaining_count,
        0
    );
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT title FROM issues"), "O, T");
}

#[test]
fn resolved_increment_conflicts_with_a_concurrent_increment() {
    const INCREMENT: &str = "UPDATE t SET n = n + 1";
    for resolves_with_sql in [false, true] {
        let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER);";
        let remote = Remote::start(&[schema], "INSERT INTO t VALUES (1, 0)");
        let third = remote.create_clone("third");
        third.commit_sql(INCREMENT);
        let clone = create_conflict(&remote, INCREMENT, INCREMENT, ConflictKind::Cell);
        if resolves_with_sql {
            clone.resolve_with_sql(INCREMENT).unwrap();
            third.commit_sql(INCREMENT);
        } else {
            clone.resolve(Side::Theirs, None, &[]).unwrap();
        }
        clone.sync();
        assert_eq!(clone.query("SELECT n FROM t"), third.query("SELECT n FROM t"));
        assert_fails(third.try_sync(), ErrorCode::Conflict);
    }
}

#[test]
fn sql_that_misses_a_conflict_leaves_it_open() {
    let remote = Remote::start_tracker();
    let clone = create_conflict(
        &remote,
        "UPDATE issues SET title = 'T'",
        "UPDATE issues SET title = 'O'",
        ConflictKind::Cell,
    );
    let report = clone.resolve_with_sql(
        "UPDATE issues SET title = 'both' WHERE id = 'a'; UPDATE issues SET status = 'x'",
    );
    assert_eq!(report.unwrap().remaining_count, 1);
}

#[test]
fn policy_resolves_and_pushes_in_one_sync() {
    let remote = Remote::start_tracker();
    let clone = create_conflict(
        &remote,
        "UPDATE issues SET title = 'T'",
        "UPDATE issues SET title = 'O'",
        ConflictKind::Cell,
    );
    let report = clone.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    assert_eq!((report.resolved_conflict_count, report.acknowledged_commits.len()), (2, 2));
    assert_eq!(remote.create_clone("fresh").query("SELECT title FROM issues"), "O, O");
}

#[test]
fn resolving_uncommitted_changes_commits_nothing() {
    let remote = Remote::start_tracker();
    let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
    other.commit_sql("UPDATE issues SET title = 'T'");
    other.sync();
    clone.run_sql("UPDATE issues SET title = 'O' WHERE id = 'a'");
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    assert_eq!(clone.resolve(Side::Ours, None, &[]).unwrap().commit, None);
    assert_eq!(clone.query("SELECT title FROM issues"), "O, T");
    assert!(clone.get_status().unwrap().is_dirty && clone.count_unpushed() == 0);
}

#[test]
fn conflict_in_an_older_version_is_resolved_there() {
    let remote = Remote::start_tracker();
    let clones = ["first", "second"].map(|name| remote.create_clone(name));
    let [first, second] = &clones;
    first.commit_sql("UPDATE events SET kind = 'first' WHERE id = 'e1'");
    second.commit_sql("UPDATE events SET kind = 'second' WHERE id = 'e1'");
    remote.upgrade_to(3);
    first.migrate_from_remote();
    first.sync();
    second.migrate_from_remote();
    assert_fails(second.try_sync(), ErrorCode::Conflict);
    assert_eq!(second.list_conflicts().unwrap()[0].schema_version.0, 1);
    second.resolve_with_sql("UPDATE events SET kind = 'both' WHERE id = 'e1'").unwrap();
    assert_converged(&remote, &clones.each_ref());
    assert_eq!(first.query("SELECT kind FROM events WHERE issue_id = 'a'"), "both");
}

#[test]
fn late_edit_of_a_rekeyed_row_never_undoes_a_delete_or_leaves_two_copies() {
    for (side, expected) in [(Side::Ours, "edited"), (Side::Theirs, "")] {
        let remote = Remote::start_tracker();
        let late = remote.create_clone("late");
        late.commit_sql("UPDATE events SET kind = 'edited' WHERE id = 'e1'");
        let admin = remote.upgrade_to(3);
        admin.commit_sql("DELETE FROM events WHERE issue_id = 'a'");
        admin.sync();
        late.migrate_from_remote();
        assert_fails(late.try_sync(), ErrorCode::Conflict);
        assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Moved);
        late.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[&late, &admin]);
        assert_eq!(admin.query("SELECT kind FROM events WHERE issue_id = 'a'"), expected);
    }
}

#[test]
fn commit_that_breaks_a_migration_is_a_conflict_before_and_after_the_switch() {
    for upgrade in [UpgradeMode::Stage, UpgradeMode::Switch] {
        let migrations =
            [TRACKER_MIGRATIONS[0], "CREATE UNIQUE INDEX one_event ON events (issue_id, kind);"];
        let remote = Remote::start(&migrations, TRACKER_ROWS);
        let (admin, late) = (remote.create_clone("admin"), remote.create_clone("late"));
        admin.commit_sql("INSERT INTO events VALUES ('x', 'a', 'closed')");
        late.commit_sql("INSERT INTO events VALUES ('y', 'a', 'closed')");
        admin.migrate_to(2);
        admin.push(PushOptions { upgrade, ..PushOptions::default() }).unwrap();
        late.migrate_from_remote();
        assert_fails(late.try_sync(), ErrorCode::Conflict);
        assert_eq!(late.list_conflicts().unwrap()[0].kind, ConflictKind::Migration);
        late.resolve_with_sql("UPDATE events SET kind = 'reopened' WHERE id = 'y'").unwrap();
        late.sync();
        admin.push(PushOptions { upgrade: UpgradeMode::Switch, ..PushOptions::default() }).unwrap();
        late.migrate_from_remote();
        assert_converged(&remote, &[&admin, &late]);
        assert_eq!(admin.query("SELECT kind FROM events WHERE id > 'w'"), "closed, reopened");
    }
}

#[test]
fn refusal_is_not_listed_after_another_resolution_has_removed_its_cause() {
    let migrations = [
        "CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, n INTEGER DEFAULT 0 MERGE SUM)",
        "CREATE TABLE notes (id TEXT PRIMARY KEY, note TEXT);
         INSERT INTO notes SELECT id, note FROM t;
         ALTER TABLE t DROP COLUMN note",
    ];
    let remote = Remote::start(&migrations, "INSERT INTO t (id) VALUES ('a')");
    let late = remote.create_clone("late");
    late.commit_sql("UPDATE t SET n = n + 1");
    late.commit_sql("DELETE FROM t");
    let admin = remote.upgrade_to(2);
    admin.commit_sql("UPDATE t SET n = n + 4; UPDATE notes SET note = 'new'");
    admin.sync();
    late.migrate_from_remote();
    assert_fails(late.try_sync(), ErrorCode::Conflict);
    assert_eq!(late.list_conflicts().unwrap().len(), 2);

    assert_eq!(late.resolve(Side::Theirs, Some("t"), &[]).unwrap().remaining_count, 0);
    assert_converged(&remote, &[&late, &admin]);
    assert_eq!(admin.query("SELECT n, note FROM t, notes"), "5|new");
}

#[test]
fn write_that_won_its_cell_loses_the_next_conflict_only_in_a_new_merge() {
    let migrations = [
        "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT);
         CREATE TABLE children (id TEXT PRIMARY KEY, parent TEXT REFERENCES t (id))",
        "CREATE TABLE unrelated (id TEXT PRIMARY KEY)",
        "ALTER TABLE t REKEY id FROM (title)",
    ];
    for their_version in [1, 2] {
        let remote = Remote::start(&migrations, "INSERT INTO t VALUES ('a', 'old')");
        let [late, other] = ["late", "other"].map(|name| remote.create_clone(name));
        late.commit_sql("UPDATE t SET title = 'ours'");
        other.migrate_to(their_version);
        other.commit_sql("UPDATE t SET title = 'theirs'");
        remote.upgrade_to(3);
        other.migrate_from_remote();
        other.commit_sql("INSERT INTO children SELECT 'child', id FROM t");
        other.sync();
        late.migrate_from_remote();
        assert_fails(late.try_sync(), ErrorCode::Conflict);

        assert_eq!(late.resolve(Side::Ours, Some("t"), &[]).unwrap().remaining_count, 1);
        let root = late.get_root();
        let hint = late.resolve(Side::Theirs, Some("children"), &[]).unwrap_err().get_hint();
        assert!(hint.unwrap().contains("merge --abort"));
        assert_eq!(late.get_root(), root);
        late.abort_merge().unwrap();
        assert_eq!(remote.sync_until_conflict(&late), "cell: t a");
        assert_eq!(late.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
        assert_converged(&remote, &[&late, &other]);
        assert_eq!(other.query("SELECT title FROM t JOIN children ON parent = t.id"), "theirs");
    }
}

/// Returns a remote and a clone whose unpushed title conflicts with the last commit of a second one.
fn create_title_conflict() -> (Remote, [TestClone; 2]) {
    let remote = Remote::start_tracker();
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'a'");
    other.sync();
    clone.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    (remote, [clone, other])
}

#[test]
fn accepted_push_ends_the_stopped_sync_of_its_commits() {
    let (remote, [clone, other]) = create_title_conflict();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    other.revert("HEAD").unwrap();
    other.sync();
    clone.push(Default::default()).unwrap();
    assert_eq!(clone.list_conflicts().unwrap(), []);
    assert_fails(clone.resolve(Side::Theirs, None, &[]), ErrorCode::Usage);
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT title FROM issues WHERE id = 'a'"), "ours");
}

#[test]
fn error_reports_the_conflicts_that_the_policy_resolved_before_it() {
    let (remote, [clone, _]) = create_title_conflict();
    remote.upgrade_to(2);
    let error = clone.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::SchemaVersion);
    let listing = "the policy resolved 1 conflict(s); it discarded the update of title in issues \
        (id = 'a') by commit ";
    assert!(error.to_string().contains(listing), "{error}");
    assert!(error.get_hint().unwrap().contains("anabranch migrate"));
    clone.migrate_from_remote();
    assert_eq!(clone.sync().resolved_conflict_count, 0);
    assert_eq!(clone.query("SELECT title FROM issues WHERE id = 'a'"), "ours");
}

#[test]
fn merged_row_whose_check_is_expensive_is_accepted_or_conflicts_like_any_other() {
    let schema = "CREATE TABLE rules (id INTEGER PRIMARY KEY, pattern TEXT, example TEXT,
        CHECK (example NOT LIKE pattern))";
    let remote = Remote::start(&[schema], "INSERT INTO rules VALUES (1, 'x', 'y'), (2, 'x', 'y')");
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    first.commit_sql("UPDATE rules SET example = printf('%.*c', 9000, 'a')");
    first.sync();
    second.commit_sql("UPDATE rules SET pattern = '%ab' WHERE id = 1");
    second.push(Default::default()).unwrap();
    second.commit_sql("UPDATE rules SET pattern = '%aa' WHERE id = 2");
    assert_fails(second.try_sync(), ErrorCode::Conflict);
    assert_eq!(remote.create_clone("other").query("SELECT pattern FROM rules"), "%ab, x");
}
