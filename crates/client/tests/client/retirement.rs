//! Retiring a schema version while clones and branches still have work.

mod ephemeral;
mod late_commits;
mod reports;

use anabranch_client::{
    ConflictPolicy, Credentials, ErrorCode, MigrationSource, Options, ResetMode, SchemaVersion,
    Side,
};
use anabranch_protocol::{DEFAULT_BRANCH, Role};

use crate::support::*;

const MIGRATIONS: [&str; 4] = [
    "CREATE TABLE notes (id TEXT PRIMARY KEY);
     CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, state TEXT)",
    "ALTER TABLE users REKEY id FROM (name)",
    "ALTER TABLE notes ADD COLUMN title TEXT",
    "ALTER TABLE notes ADD COLUMN body TEXT",
];
/// Makes migration 2 keep all uncommitted changes as writes of version 1.
const EDIT_REKEYED_TABLE: &str = "UPDATE users SET state = 'edited'";
const SELECT_NOTES: &str = "SELECT id FROM notes";

fn start_remote() -> (Remote, TestClone) {
    let remote = Remote::start(&MIGRATIONS, "INSERT INTO users VALUES ('1', 'ada', 'open')");
    let founder = remote.open_clone("founder", remote.get_options());
    (remote, founder)
}

fn start_remote_with_counter(third_migration: &str) -> (Remote, TestClone) {
    let schema = format!(
        "{}; ALTER TABLE users ADD COLUMN visits INTEGER NOT NULL DEFAULT 0 MERGE SUM",
        MIGRATIONS[0]
    );
    let remote = Remote::start(
        &[&schema, MIGRATIONS[1], third_migration],
        "INSERT INTO users VALUES ('1', 'ada', 'open', 0)",
    );
    let founder = remote.open_clone("founder", remote.get_options());
    (remote, founder)
}

/// Asserts that a sync of `clone` stops at `expected` and that `ours` is refused, and takes `theirs`.
#[track_caller]
fn take_theirs_instead_of_ours(remote: &Remote, clone: &TestClone, expected: &str) {
    assert_eq!(remote.sync_until_conflict(clone), expected);
    let hint = clone.resolve(Side::Ours, None, &[]).unwrap_err().get_hint().unwrap();
    assert!(hint.starts_with("choose the other side"), "{hint}");
    assert_eq!(clone.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
}

fn publish_version(admin: &TestClone, version: u32) {
    admin.migrate_to(version);
    admin.push(SWITCH).unwrap();
    admin.sync();
}

fn commit_note(clone: &TestClone, id: &str) {
    clone.commit_sql(&format!("INSERT INTO notes (id) VALUES ('{id}')"));
}

/// Returns whether the remote retired version 1.
fn try_retire(remote: &Remote, is_forced: bool) -> bool {
    let client = remote.cluster.create_client("tracker");
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), is_forced).is_ok()
}

#[test]
fn old_work_of_an_upgraded_clone_blocks_retirement_until_it_is_delivered() {
    for should_commit in [true, false] {
        let (remote, admin) = start_remote();
        let late = remote.create_clone("late");
        late.run_sql("INSERT INTO notes VALUES ('old')");
        if should_commit {
            late.commit("Old").unwrap();
        } else {
            late.run_sql(EDIT_REKEYED_TABLE);
        }
        publish_version(&admin, 2);
        late.migrate_from_remote();
        late.try_pull().unwrap();
        assert!(!try_retire(&remote, false));

        commit_note(&late, "new");
        late.sync();
        assert!(try_retire(&remote, false));
        assert_converged(&remote, &[&late, &admin]);
        assert_eq!(admin.query(SELECT_NOTES), "new, old");
    }
}

#[test]
fn version_that_a_clone_took_from_a_branch_blocks_retirement() {
    for is_on_topic in [false, true] {
        let (remote, admin) = start_remote();
        let late = remote.create_clone("late");
        if is_on_topic {
            late.create_branch("topic", None, true).unwrap();
        }
        publish_version(&admin, 2);
        late.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
        commit_note(&late, "old");
        publish_version(&admin, 3);
        assert!(try_retire(&remote, true));
        let client = remote.cluster.create_client("tracker");
        assert!(client.retire_version(DEFAULT_BRANCH, SchemaVersion(2), false).is_err());
        if is_on_topic {
            late.switch_branch(DEFAULT_BRANCH).unwrap();
        }
        late.migrate_from_remote();
        if is_on_topic {
            late.merge("topic", ConflictPolicy::Stop).unwrap();
            late.delete_branch("topic", true).unwrap();
        }
        assert_converged(&remote, &[&late, &admin]);
        client.retire_version(DEFAULT_BRANCH, SchemaVersion(2), false).unwrap();
        assert_eq!(admin.query(SELECT_NOTES), "old");
    }
}

#[test]
fn revert_of_an_old_commit_blocks_retirement_until_it_is_delivered() {
    let (remote, admin) = start_remote();
    let commit = admin.commit_sql("INSERT INTO notes VALUES ('old')");
    publish_version(&admin, 2);
    admin.revert(&commit.to_string()).unwrap();
    assert!(!try_retire(&remote, false));
    assert_converged(&remote, &[&admin]);
    assert!(try_retire(&remote, false));
    assert_eq!(admin.query(SELECT_NOTES), "");
}

#[test]
fn pushed_branch_blocks_retirement() {
    let (remote, admin) = start_remote();
    admin.create_branch("topic", None, true).unwrap();
    commit_note(&admin, "old");
    admin.sync();
    admin.switch_branch(DEFAULT_BRANCH).unwrap();
    publish_version(&admin, 2);
    assert!(!try_retire(&remote, false));
    admin.merge("origin/topic", ConflictPolicy::Stop).unwrap();
    // Now only the unpushed merge has the commit.
    remote.cluster.create_client("tracker").delete_branch("topic").unwrap();
    assert!(!try_retire(&remote, false));
    assert_converged(&remote, &[&admin]);
    assert!(try_retire(&remote, false));
    assert_eq!(admin.query(SELECT_NOTES), "old");
}

#[test]
fn merged_branch_blocks_retirement_until_it_is_deleted_or_upgraded() {
    for is_deleted in [true, false] {
        let (remote, admin) = start_remote();
        admin.create_branch("topic", None, true).unwrap();
        commit_note(&admin, "old");
        admin.sync();
        admin.switch_branch(DEFAULT_BRANCH).unwrap();
        admin.merge("topic", ConflictPolicy::Stop).unwrap();
        admin.sync();
        publish_version(&admin, 2);
        admin.sync();
        assert!(!try_retire(&remote, false));
        if is_deleted {
            remote.cluster.create_client("tracker").delete_branch("topic").unwrap();
        } else {
            admin.switch_branch("topic").unwrap();
            publish_version(&admin, 2);
            admin.sync();
        }
        assert!(try_retire(&remote, false));
    }
}

#[test]
fn author_of_a_rekey_delivers_after_a_forced_retirement() {
    let (remote, admin) = start_remote();
    admin.migrate_to(2);
    admin.push(SWITCH).unwrap();
    assert!(try_retire(&remote, true));
    admin.commit_sql("UPDATE users SET state = 'closed'");
    assert_converged(&remote, &[&admin]);
    assert_eq!(admin.query("SELECT state FROM users"), "closed");
}

#[test]
fn branch_of_a_retired_version_delivers_its_live_commits_through_a_merge() {
    for is_pushed in [true, false] {
        let (remote, admin) = start_remote();
        let late = remote.create_clone("late");
        late.create_branch("topic", None, true).unwrap();
        commit_note(&late, "old");
        if is_pushed {
            late.sync();
        }
        publish_version(&admin, 2);
        assert!(try_retire(&remote, true));
        late.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
        commit_note(&late, "new");
        if !is_pushed {
            let hint = late.try_sync().unwrap_err().get_hint().unwrap();
            assert!(hint.contains("`anabranch merge topic`"), "{hint}");
        }

        late.switch_branch(DEFAULT_BRANCH).unwrap();
        late.migrate_from_remote();
        late.sync();
        let message = late.merge("topic", ConflictPolicy::Stop).unwrap_err().to_string();
        assert!(message.starts_with("1 commit(s)") && message.contains("retired-version-1"));
        late.merge("topic", ConflictPolicy::Stop).unwrap();
        late.delete_branch("topic", true).unwrap();
        assert_converged(&remote, &[&late, &admin]);
        assert_eq!(admin.query(SELECT_NOTES), "new");
        assert_eq!(late.query_at("retired-version-1", SELECT_NOTES), "new, old");
    }
}

#[test]
fn live_commit_is_delivered_behind_one_of_a_retired_version() {
    let (remote, admin) = start_remote();
    let [committed, dirty, mixed] =
        ["committed", "dirty", "mixed"].map(|name| remote.create_clone(name));
    mixed.run_sql("INSERT INTO notes VALUES ('retired')");
    commit_note(&committed, "old");
    dirty.run_sql("INSERT INTO notes VALUES ('uncommitted')");
    mixed.run_sql(EDIT_REKEYED_TABLE);
    dirty.run_sql(EDIT_REKEYED_TABLE);
    publish_version(&admin, 2);
    committed.migrate_from_remote();
    commit_note(&committed, "new");
    assert!(try_retire(&remote, true));
    dirty.migrate_from_remote();
    for (clone, expected) in [(&committed, "new, old"), (&dirty, "uncommitted")] {
        assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
        assert!(!clone.sync().has_uncommitted_changes);
        assert_eq!(clone.query(SELECT_NOTES), "new");
        assert_eq!(clone.query_at("retired-version-1", SELECT_NOTES), expected);
    }
    mixed.migrate_from_remote();
    mixed.run_sql("INSERT INTO notes VALUES ('live')");
    assert_fails(mixed.try_sync(), ErrorCode::SchemaVersion);
    assert!(mixed.sync().has_uncommitted_changes);
    mixed.commit("Live").unwrap();
    assert_converged(&remote, &[&committed, &dirty, &mixed, &admin]);
    assert_eq!(admin.query(SELECT_NOTES), "live, new");
}

#[test]
fn clone_with_a_live_late_commit_migrates_after_an_older_version_is_retired() {
    let (remote, admin) = start_remote();
    let oldest = remote.create_clone("oldest");
    oldest.commit_sql("INSERT INTO users VALUES ('2', 'bob', 'open')");
    publish_version(&admin, 2);
    let late = remote.create_clone("late");
    commit_note(&late, "live");
    publish_version(&admin, 3);
    oldest.migrate_from_remote();
    oldest.sync();
    late.migrate_from_remote();
    late.try_pull().unwrap();
    late.collect_garbage(false).unwrap();
    publish_version(&admin, 4);
    assert!(try_retire(&remote, true));
    late.migrate_from_remote();
    assert_converged(&remote, &[&late, &admin]);
    assert_eq!(admin.query(SELECT_NOTES), "live");
}

#[test]
fn writer_upgrades_a_pushed_branch_only_with_migrations_of_the_default_branch() {
    let (remote, admin) = start_remote();
    let token = remote.cluster.create_client("tracker").create_token(Role::Write, "writer", None);
    let credentials = Credentials { token: token.unwrap().0, ..remote.cluster.get_credentials() };
    remote.create_clone("writer");
    let options = Options { credentials: Some(credentials), ..remote.get_options() };
    let writer = remote.open_clone("writer", options);
    writer.create_branch("topic", None, true).unwrap();
    commit_note(&writer, "topic");
    writer.sync();
    commit_note(&admin, "main");
    publish_version(&admin, 2);

    let hint = writer.merge("origin/main", ConflictPolicy::Stop).unwrap_err().get_hint().unwrap();
    assert!(hint.starts_with("run `anabranch migrate --from-branch origin/main`"), "{hint}");
    writer.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
    writer.merge("origin/main", ConflictPolicy::Stop).unwrap();
    writer.push(SWITCH).unwrap();
    assert_eq!(admin.query_at("origin/topic", SELECT_NOTES), "main, topic");
    writer.migrate_to(3);
    assert_fails(writer.push(SWITCH), ErrorCode::Unauthorized);
}

#[test]
fn pending_work_blocks_retirement_although_a_copy_of_its_clone_has_upgraded() {
    let (remote, admin) = start_remote();
    let [early, late] = ["early", "late"].map(|name| remote.get_path(name));
    let clone = remote.create_clone("clone");
    copy_directory(clone.get_directory(), &early);
    commit_note(&clone, "pushed");
    clone.sync();
    commit_note(&clone, "pending");
    copy_directory(clone.get_directory(), &late);
    publish_version(&admin, 2);
    // The files keep their inodes, as those of a disk image do.
    let restore_image = |image: &std::path::Path| {
        copy_directory(&image.join("."), clone.get_directory());
        let restored = remote.open_clone("clone", remote.get_options());
        restored.migrate_from_remote();
        restored.sync();
    };
    restore_image(&early);
    assert!(!try_retire(&remote, false));
    restore_image(&late);
    admin.sync();
    assert_eq!(admin.query(SELECT_NOTES), "pending, pushed");
}

#[test]
fn download_of_an_older_version_shows_a_retirement_since_the_previous_download() {
    let (remote, admin) = start_remote();
    publish_version(&admin, 3);
    let (client, version) = (remote.cluster.create_client("tracker"), SchemaVersion(2));
    let get_branch =
        || client.get_branch_versions(DEFAULT_BRANCH, None, Some(version)).unwrap().branch;
    assert!(get_branch().get_first_live_version() < version);
    assert!(try_retire(&remote, true));
    assert_eq!(get_branch().get_first_live_version(), version);
}

#[test]
fn ours_does_not_duplicate_a_row_that_an_undeliverable_commit_moved() {
    for (sql, is_moved, expected) in [
        ("UPDATE users SET name = 'bob'", true, "ada|open"),
        ("INSERT INTO users VALUES ('2', 'bob', 'open')", false, "ada|open, bob|closed"),
    ] {
        for should_commit in [true, false] {
            let (remote, admin) = start_remote();
            let late = remote.create_clone("late");
            late.commit_sql(sql);
            publish_version(&admin, 2);
            late.migrate_from_remote();
            late.run_sql("UPDATE users SET state = 'closed' WHERE name = 'bob'");
            if should_commit {
                late.commit("Close").unwrap();
            }
            assert!(try_retire(&remote, true));
            assert_fails(late.try_sync(), ErrorCode::SchemaVersion);
            take_theirs_instead_of_ours(&remote, &late, "existence: users");
            if !is_moved {
                late.run_sql("INSERT INTO users (name, state) VALUES ('bob', 'closed')");
            }
            late.commit("Close").unwrap();
            assert_converged(&remote, &[&late, &admin]);
            assert_eq!(admin.query("SELECT name, state FROM users ORDER BY name"), expected);
        }
    }
}

#[test]
fn writes_that_merged_before_a_retirement_do_not_conflict_afterwards() {
    for (sql, is_late) in [
        ("UPDATE users SET state = 'banned'", false),
        ("DELETE FROM users", false),
        ("UPDATE users SET note = 'late'", true),
    ] {
        let schema = "CREATE TABLE notes (id TEXT PRIMARY KEY);
            CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, state TEXT MERGE LATEST, note TEXT)";
        let remote = Remote::start(
            &[schema, MIGRATIONS[1], MIGRATIONS[2]],
            "INSERT INTO users VALUES ('1', 'ada', 'open', 'old')",
        );
        let late = remote.create_clone("late");
        let admin = remote.open_clone("founder", remote.get_options());
        publish_version(&admin, 2);
        admin.migrate_to(3);
        late.commit_sql("UPDATE users SET state = 'waiting'");
        admin.commit_sql("UPDATE users SET state = 'closed'");
        late.migrate_from_remote();
        late.sync();
        publish_version(&admin, 3);
        assert!(try_retire(&remote, false));

        if is_late {
            late.commit_sql(sql);
        } else {
            admin.commit_sql(sql);
            admin.sync();
            admin.revert("HEAD").unwrap();
        }
        late.migrate_from_remote();
        assert_converged(&remote, &[&admin, &late]);
        let expected = if is_late { "closed|late" } else { "closed|old" };
        assert_eq!(late.query("SELECT state, note FROM users"), expected);
    }
}

#[test]
fn reinsert_conflicts_with_an_update_from_a_retired_version() {
    for (side, expected) in [(Side::Ours, "ada|open"), (Side::Theirs, "ada|waiting")] {
        let schema = "CREATE TABLE users (id TEXT PRIMARY KEY, name TEXT, state TEXT MERGE MAX)";
        let remote = Remote::start(
            &[schema, MIGRATIONS[1]],
            "INSERT INTO users VALUES ('1', 'ada', 'open')",
        );
        let late = remote.create_clone("late");
        let admin = remote.open_clone("founder", remote.get_options());
        publish_version(&admin, 2);
        admin.commit_sql("DELETE FROM users");
        admin.commit_sql("INSERT INTO users (name, state) VALUES ('ada', 'open')");
        late.commit_sql("UPDATE users SET state = 'waiting'");
        late.migrate_from_remote();
        late.sync();
        assert!(try_retire(&remote, false));

        take_theirs_instead_of_ours(&remote, &admin, "existence: users");
        if side == Side::Ours {
            admin.commit_sql("DELETE FROM users");
            admin.commit_sql("INSERT INTO users (name, state) VALUES ('ada', 'open')");
        }
        assert_converged(&remote, &[&admin, &late]);
        assert_eq!(late.query("SELECT name, state FROM users"), expected);
    }
}

#[test]
fn update_is_repeated_on_a_split_row_that_a_retired_version_moved() {
    let split = "CREATE TABLE names (name TEXT PRIMARY KEY, state TEXT);
        INSERT INTO names SELECT name, state FROM users";
    let migrations = [MIGRATIONS[0], MIGRATIONS[1], split];
    let remote = Remote::start(&migrations, "INSERT INTO users VALUES ('1', 'ada', 'open')");
    let late = remote.create_clone("late");
    let admin = remote.open_clone("founder", remote.get_options());
    publish_version(&admin, 3);
    admin.commit_sql("UPDATE users SET state = 'closed'");
    late.commit_sql("UPDATE users SET name = 'grace'");
    late.migrate_from_remote();
    late.sync();
    assert!(try_retire(&remote, false));

    take_theirs_instead_of_ours(&remote, &admin, "moved: users, users, names grace");
    admin.commit_sql("UPDATE users SET state = 'closed'");
    assert_converged(&remote, &[&admin, &late]);
    assert_eq!(late.query("SELECT name, state FROM users"), "grace|closed");
    assert_eq!(late.query("SELECT name FROM names"), "grace");
}

#[test]
fn abort_delivers_once_a_commit_that_the_branch_of_an_undeliverable_one_has() {
    for (is_revert, is_dirty, pulls_again) in
        itertools::iproduct!([false, true], [false, true], [false, true])
    {
        let (remote, admin) = start_remote_with_counter(MIGRATIONS[2]);
        let late = remote.create_clone("late");
        let old_commit = late.commit_sql("INSERT INTO notes VALUES ('old')");
        if is_revert {
            late.sync();
        }
        publish_version(&admin, 2);
        late.migrate_to(3);
        let commit = late.commit_sql("UPDATE users SET state = 'waiting', visits = visits + 1");
        if is_revert {
            late.revert(&old_commit.to_string()).unwrap();
        }
        if is_dirty {
            late.run_sql("UPDATE users SET state = 'closed'");
        }
        assert!(try_retire(&remote, true));
        assert_fails(late.try_pull(), ErrorCode::SchemaVersion);
        if pulls_again {
            late.try_pull().unwrap();
        }
        assert!(late.abort_migration().unwrap().replayed_commits.contains(&commit));
        late.commit("Close").unwrap();
        let expected = if is_dirty { "closed|1" } else { "waiting|1" };
        assert_converged(&remote, &[&late, &admin]);
        assert_eq!(admin.query("SELECT state, visits FROM users"), expected);
        let kept_notes = if is_revert { "" } else { "old" };
        assert_eq!(late.query_at("retired-version-1", SELECT_NOTES), kept_notes);

        late.migrate_to(3);
        late.merge("retired-version-1", ConflictPolicy::Stop).unwrap();
        assert_eq!(late.query("SELECT state, visits FROM users"), expected);
    }
}

#[test]
fn uncommitted_increment_counts_once_after_merging_the_branch_of_an_undeliverable_commit() {
    for (command, pulls_again, (third_migration, unreplayable_sql)) in itertools::iproduct!(
        ["none", "reset", "abort", "abort without replay"],
        [false, true],
        [
            (MIGRATIONS[2], "INSERT INTO notes VALUES ('new', 'title')"),
            ("UPDATE users SET state = upper(state)", "UPDATE users SET state = 'CLOSED'"),
        ]
    ) {
        let (remote, admin) = start_remote_with_counter(third_migration);
        let late = remote.create_clone("late");
        commit_note(&late, "old");
        publish_version(&admin, 2);
        late.migrate_to(2);
        late.run_sql("UPDATE users SET visits = visits + 1");
        late.migrate_to(3);
        late.run_sql("UPDATE users SET visits = visits + 10");
        assert!(try_retire(&remote, true));
        assert_fails(late.try_pull(), ErrorCode::SchemaVersion);
        if pulls_again {
            late.try_pull().unwrap();
        }
        let mut branches = vec!["retired-version-1".to_owned()];
        if command == "reset" {
            late.commit("Count").unwrap();
            late.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
        } else if command == "abort" {
            assert!(!late.abort_migration().unwrap().has_skipped_changes);
        } else if command == "abort without replay" {
            late.run_sql(unreplayable_sql);
            branches.push(late.abort_migration().unwrap().kept_branch.unwrap());
        }
        late.commit_sql("UPDATE users SET visits = visits + 100");
        publish_version(&admin, 3);
        late.migrate_from_remote();
        late.sync();
        for branch in &branches {
            late.merge(branch, ConflictPolicy::Stop).unwrap();
        }
        assert_converged(&remote, &[&late, &admin]);
        let visits = admin.query("SELECT visits FROM users");
        assert_eq!(visits, "111", "{command}, {pulls_again}, {third_migration}");
    }
}

#[test]
fn abort_keeps_a_commit_that_a_user_built_on_in_the_branch_of_an_undeliverable_one() {
    let (remote, admin) = start_remote();
    let late = remote.create_clone("late");
    commit_note(&late, "old");
    publish_version(&admin, 2);
    assert!(try_retire(&remote, true));
    late.migrate_to(3);
    let commit = late.commit_sql("INSERT INTO notes (id) VALUES ('new')");
    assert_fails(late.try_pull(), ErrorCode::SchemaVersion);
    late.switch_branch("retired-version-1").unwrap();
    late.commit_sql("UPDATE notes SET title = 'edited'");
    late.switch_branch(DEFAULT_BRANCH).unwrap();
    let report = late.abort_migration().unwrap();
    assert_eq!(report.skipped_commits, [commit]);
    assert_converged(&remote, &[&late, &admin]);
    assert_eq!(late.query_at(&report.kept_branch.unwrap(), SELECT_NOTES), "new");
    assert_eq!(late.query_at("retired-version-1", SELECT_NOTES), "new, old");
}

#[test]
fn merge_takes_the_commits_that_the_remote_accepted_at_a_retired_version() {
    for (branch, source) in [("main", "origin/main"), ("topic", "origin/main"), ("topic", "main")] {
        let (remote, admin) = start_remote();
        let late = remote.create_clone("late");
        commit_note(&late, "old");
        publish_version(&admin, 2);
        late.migrate_from_remote();
        late.commit_sql("UPDATE notes SET id = 'renamed'");
        publish_version(&admin, 3);
        admin.create_branch("topic", None, false).unwrap();
        late.migrate_from_remote();
        late.sync();
        assert!(try_retire(&remote, false));
        if source == DEFAULT_BRANCH {
            admin.sync();
            admin.commit_sql("UPDATE users SET state = 'closed'");
        }
        admin.switch_branch(branch).unwrap();
        commit_note(&admin, "own");
        if source == DEFAULT_BRANCH {
            let hint = admin.merge(source, ConflictPolicy::Stop).unwrap_err().get_hint().unwrap();
            assert!(hint.starts_with("run `anabranch merge origin/main`"), "{hint}");
            admin.merge("origin/main", ConflictPolicy::Stop).unwrap();
        }
        admin.merge(source, ConflictPolicy::Stop).unwrap();
        assert_eq!(admin.query(SELECT_NOTES), "own, renamed");
        admin.sync();
        assert_eq!(late.query_at(&format!("origin/{branch}"), SELECT_NOTES), "own, renamed");
    }
}

#[test]
fn reset_removes_commits_that_descend_from_an_undeliverable_one() {
    for (is_own, is_shared) in [(false, false), (true, false), (true, true)] {
        let (remote, admin) = start_remote();
        let late = remote.create_clone("late");
        let old_commit = late.commit_sql("INSERT INTO notes VALUES ('old')");
        if is_own {
            late.sync();
        }
        publish_version(&admin, 2);
        commit_note(&admin, "first");
        if is_own {
            admin.revert(&old_commit.to_string()).unwrap();
        }
        commit_note(&admin, "second");
        assert!(try_retire(&remote, true));
        late.migrate_from_remote();
        if is_own {
            assert_fails(admin.try_pull(), ErrorCode::SchemaVersion);
            admin.try_pull().unwrap();
            if !is_shared {
                admin.delete_branch("retired-version-1", true).unwrap();
            }
        } else {
            assert_fails(late.try_sync(), ErrorCode::SchemaVersion);
            late.sync();
            admin.merge("origin/main", ConflictPolicy::Stop).unwrap();
        }
        admin.reset(if is_own { "HEAD~2" } else { "HEAD~3" }, ResetMode::KeepChanges).unwrap();
        admin.commit("Both").unwrap();
        assert_converged(&remote, &[&admin, &late]);
        let expected = if is_own { "first, old, second" } else { "first, second" };
        assert_eq!(late.query(SELECT_NOTES), expected);
    }
}

#[test]
fn merge_leaves_the_check_of_own_late_commits_to_the_sync_also_after_a_retirement() {
    for is_retired in [false, true] {
        let cleanup = "DELETE FROM notes WHERE id = 'spam'";
        let remote = Remote::start(
            &[MIGRATIONS[0], MIGRATIONS[1], cleanup],
            "INSERT INTO users VALUES ('1', 'ada', 'open')",
        );
        let oldest = remote.create_clone("oldest");
        let admin = remote.open_clone("founder", remote.get_options());
        commit_note(&oldest, "old");
        publish_version(&admin, 2);
        let late = remote.create_clone("late");
        late.commit_sql("INSERT INTO notes VALUES ('spam'), ('new')");
        publish_version(&admin, 3);
        oldest.migrate_from_remote();
        oldest.sync();
        assert!(!is_retired || try_retire(&remote, false));

        late.migrate(MigrationSource::Branch("origin/main"), None).unwrap();
        late.merge("origin/main", ConflictPolicy::Stop).unwrap();
        assert_fails(late.try_sync(), ErrorCode::Conflict);
        late.resolve(Side::Theirs, None, &[]).unwrap();
        assert_converged(&remote, &[&late, &admin]);
        assert_eq!(admin.query(SELECT_NOTES), "new, old");
    }
}

#[test]
fn write_of_a_retired_version_wins_a_branch_merge() {
    for has_seen_retirement in [true, false] {
        let migrations = [MIGRATIONS[0], MIGRATIONS[2]];
        let remote = Remote::start(&migrations, "INSERT INTO users VALUES ('1', 'ada', 'open')");
        let admin = remote.open_clone("founder", remote.get_options());
        let clone = remote.create_clone("clone");
        clone.create_branch("topic", None, false).unwrap();
        admin.commit_sql("UPDATE users SET state = 'old'");
        publish_version(&admin, 2);
        clone.switch_branch("topic").unwrap();
        clone.migrate_to(2);
        clone.commit_sql("UPDATE users SET state = 'new'; INSERT INTO notes (id) VALUES ('n')");
        clone.switch_branch(DEFAULT_BRANCH).unwrap();
        clone.migrate_from_remote();
        clone.sync();
        assert!(try_retire(&remote, true));
        if has_seen_retirement {
            clone.sync();
        }
        clone.merge("topic", ConflictPolicy::Choose(Side::Ours)).unwrap();
        assert_converged(&remote, &[&clone, &admin]);
        assert_eq!(admin.query("SELECT state, notes.id FROM users, notes"), "old|n");
    }
}

#[test]
fn delete_is_repeated_after_a_retired_move_that_defeated_its_earlier_update() {
    let (remote, admin) = start_remote();
    let late = remote.create_clone("late");
    publish_version(&admin, 2);
    admin.commit_sql("UPDATE users SET state = 'closed'");
    admin.sync();
    admin.commit_sql("DELETE FROM users");
    late.commit_sql("UPDATE users SET name = 'grace'");
    late.migrate_from_remote();
    late.pull(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    late.sync();
    assert!(try_retire(&remote, true));
    take_theirs_instead_of_ours(&remote, &admin, "moved: users, users");
    admin.commit_sql("DELETE FROM users");
    assert_converged(&remote, &[&admin, &late]);
    assert_eq!(late.query("SELECT name FROM users"), "");
}

#[test]
fn branch_that_has_a_commit_and_its_graft_separates_the_row_of_that_commit() {
    let schema = "CREATE TABLE events (id TEXT PRIMARY KEY, body TEXT);
        ALTER TABLE events REKEY id ON DUPLICATE KEEP";
    let script = r#"
        a push INSERT INTO events (body) VALUES ('equal')
        b commit INSERT INTO events (body) VALUES ('equal')
        b branch topic
        a publish CREATE TABLE notes (id INTEGER PRIMARY KEY)
        b switch topic
        b migrate
        b switch main
        b migrate
        b commit INSERT INTO notes VALUES (1)
        a retire 1
        b sync => 1 commit(s) cannot be delivered and are kept on the branch "retired-version-1": schema version 1 is retired
        b sync
        b switch topic
        b merge origin/main
        b SELECT count(*) FROM events => 3"#;
    crate::scenario::run_scenario(schema, "INSERT INTO events (body) VALUES ('old')", script);
}
