//! A resolution lists the writes that it discards and keeps, and its choices outlast other work.

use anabranch_client::{ConflictPolicy, ErrorCode, ListedWrite, SchemaVersion, Side};
use itertools::Itertools;

use crate::backups::{RECOVER, back_up, push_long_history, restore_backup};
use crate::scenario::run_scenario;
use crate::support::{Remote, TestClone, assert_converged, assert_fails};

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)";
const ROWS: &str =
    "INSERT INTO issues VALUES (1, 'old'), (2, 'old'); INSERT INTO comments VALUES (7, 1)";
const THEIRS: &str = "DELETE FROM issues WHERE id = 1; UPDATE issues SET title = 'theirs'";
const OURS: &str = "UPDATE issues SET title = 'ours'";

/// Returns a remote with [`THEIRS`], and a clone with the uncommitted changes [`OURS`].
fn start_conflict() -> (Remote, TestClone) {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql(THEIRS);
    other.sync();
    clone.run_sql(OURS);
    (remote, clone)
}

fn format_writes(writes: &[ListedWrite]) -> String {
    let format_write = |write: &ListedWrite| {
        format!("{} {} {}", write.table, write.key[0].1, write.column.as_deref().unwrap_or("key"))
    };
    writes.iter().map(format_write).sorted().join(", ")
}

#[test]
fn policy_lists_the_losing_operation_and_the_winning_writes() {
    for (is_committed, is_merge) in [(true, false), (true, true), (false, false)] {
        let (_remote, clone) = start_conflict();
        let commit = is_committed.then(|| clone.commit("Retitle").unwrap().unwrap());
        let policy = ConflictPolicy::Choose(Side::Ours);
        let writes = match is_merge {
            true => clone.merge("origin/main", policy).unwrap().writes,
            false => clone.repository.sync(None, policy).unwrap().writes,
        };
        assert_eq!(
            format_writes(&writes.discarded),
            "comments 7 key, issues 1 key, issues 2 title"
        );
        assert_eq!(format_writes(&writes.kept), "issues 1 title, issues 2 title");
        if is_committed {
            assert!(writes.kept.iter().all(|write| Some(write.commit) == commit));
            assert!(writes.discarded.iter().all(|write| Some(write.commit) != commit));
        }
    }
}

#[test]
fn sql_functions_list_the_writes() {
    for function in ["sync('theirs')", "merge('origin/main', 'theirs')", "resolve('theirs')"] {
        let (_remote, clone) = start_conflict();
        let commit = clone.commit("Retitle").unwrap().unwrap();
        assert_fails(clone.try_sync(), ErrorCode::Conflict);
        let report = clone.query(&format!("SELECT anabranch_{function}"));
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        let expected = [1, 2].map(|id| {
            serde_json::json!({
                "commit": commit.to_string(),
                "schema_version": 1,
                "table": "issues",
                "key": { "id": id },
                "column": "title",
            })
        });
        assert_eq!(report["discarded_writes"], serde_json::json!(expected), "{function}");
        assert_eq!(report["kept_writes"].as_array().unwrap().len(), 2, "{function}");
    }
}

#[test]
fn last_resolve_lists_the_writes_of_all_earlier_ones() {
    let (remote, clone) = start_conflict();
    clone.commit("Retitle").unwrap();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    let report = clone.resolve_with_sql("INSERT INTO issues VALUES (1, 'both')").unwrap();
    assert_eq!((report.remaining_count, report.writes), (1, Default::default()));

    let writes = clone.resolve(Side::Theirs, None, &[]).unwrap().writes;
    assert_eq!(format_writes(&writes.discarded), "comments 7 key, issues 1 key, issues 2 title");
    assert_eq!(format_writes(&writes.kept), "issues 1 title, issues 2 title");
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT title FROM issues"), "both, theirs");
    assert_eq!(clone.query("SELECT * FROM comments"), "7|1");
}

#[test]
fn choices_for_commits_outlast_later_writes_and_commits() {
    for choice in ["resolve ours issues 1", "attempt INSERT INTO issues VALUES (1, 'ours')"] {
        for command in ["edit", "commit"] {
            let script = format!(
                "a push {THEIRS}
                 b commit {OURS}
                 b sync => conflict
                 b {choice}
                 b {command} INSERT INTO issues VALUES (3, 'later')
                 b resolve theirs
                 b commit
                 b sync
                 remote SELECT title FROM issues => ours, theirs, later
                 remote SELECT * FROM comments => 7|1"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn choices_for_uncommitted_changes_are_reported_as_discarded_after_a_write() {
    let (_remote, clone) = start_conflict();
    assert_fails(clone.try_pull(), ErrorCode::Conflict);
    let report = clone.resolve(Side::Ours, Some("issues"), &["1".to_owned()]).unwrap();
    assert!(!report.has_discarded_choices);
    clone.run_sql("INSERT INTO issues VALUES (3, 'later')");

    let report = clone.resolve(Side::Theirs, None, &[]).unwrap();
    assert_eq!((report.has_discarded_choices, report.remaining_count), (true, 1));
    clone.resolve(Side::Ours, None, &[]).unwrap();
    assert_eq!(clone.query("SELECT title FROM issues"), "ours, theirs, later");
}

#[test]
fn reinsert_does_not_cancel_a_stashed_delete_without_its_cascade() {
    let script = "b edit DELETE FROM issues WHERE id = 1
        a publish UPDATE issues SET title = upper(title)
        b migrate
        b edit INSERT INTO issues VALUES (1, 'OLD')
        b commit
        a push UPDATE issues SET title = 'new' WHERE id = 1
        b stop => existence: issues 1
        b choose theirs
        remote SELECT title, comments.id FROM issues JOIN comments ON issue = issues.id => new|7";
    run_scenario(SCHEMA, ROWS, script);
}

/// The second migration gives the row another key, whose lineage the retirement releases.
#[test]
fn write_of_a_retired_version_that_a_choice_supersedes_is_listed() {
    let migrations =
        ["ALTER TABLE issues ADD COLUMN note TEXT", "ALTER TABLE issues REKEY id FROM (name)"];
    for migration in migrations {
        let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, name TEXT, title TEXT)";
        let remote =
            Remote::start(&[schema, migration], "INSERT INTO issues VALUES (1, 'a', 'old')");
        let late = remote.create_clone("late");
        let clone = remote.upgrade_to(2);
        let late_commit = late.commit_sql("UPDATE issues SET title = 'late'");
        late.migrate_from_remote();
        late.sync();
        let client = remote.cluster.create_client("tracker");
        client.retire_version("main", SchemaVersion(1), true).unwrap();
        clone.commit_sql(OURS);

        let writes =
            clone.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap().writes;
        assert_eq!(format_writes(&writes.discarded), "issues 1 title", "{migration}");
        let ListedWrite { commit, schema_version, .. } = writes.discarded[0];
        assert_eq!((commit, schema_version), (late_commit, SchemaVersion(1)));
        assert_eq!(remote.create_clone("fresh").query("SELECT title FROM issues"), "ours");
    }
}

#[test]
fn write_that_a_recovery_supersedes_is_listed() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT)";
    let mut remote = Remote::start(&[schema], "INSERT INTO issues VALUES (1, 'old'), (2, 'old')");
    back_up(&remote);
    let mut old = remote.create_clone("old");
    let commit = old.commit_sql("UPDATE issues SET title = 'older'");
    old.sync();
    let mut writer = remote.create_clone("writer");
    push_long_history(&writer, 1);
    writer.commit_sql("UPDATE issues SET title = 'newer' WHERE id = 1");
    writer.sync();
    let mut recent = remote.create_clone("recent");
    restore_backup(&mut remote, &mut [&mut old, &mut writer, &mut recent]);
    recent.push(RECOVER).unwrap();
    assert_fails(old.push(RECOVER), ErrorCode::Conflict);

    let writes = old.resolve(Side::Theirs, None, &[]).unwrap().writes;
    assert_eq!(format_writes(&writes.discarded), "issues 1 title");
    assert_eq!(writes.discarded[0].commit, commit);
    assert_eq!(old.query("SELECT title FROM issues"), "newer, older");
}

#[test]
fn rows_whose_loss_a_policy_accepts_are_listed() {
    let cleanup = "DELETE FROM issues WHERE title = 'closed'";
    let remote = Remote::start(&[SCHEMA, cleanup], ROWS);
    let late = remote.create_clone("late");
    remote.upgrade_to(2);
    late.commit_sql("UPDATE issues SET title = 'closed' WHERE id = 1");
    late.migrate_from_remote();

    let report = late.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    let expected = [("issues", 1), ("comments", 7)].map(|(table, id)| {
        serde_json::json!({ "schema_version": 1, "table": table, "key": { "id": id } })
    });
    assert_eq!(report.to_json()["accepted_losses"], serde_json::json!(expected));
    assert_eq!(remote.create_clone("fresh").query("SELECT id FROM issues"), "2");
}

#[test]
fn choice_against_an_opposite_resolution_lists_the_write_that_returns() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [first, second, third] = ["first", "second", "third"].map(|name| remote.create_clone(name));
    let commits =
        [(&first, "first"), (&second, "second"), (&third, "third")].map(|(clone, title)| {
            clone.commit_sql(&format!("UPDATE issues SET title = '{title}' WHERE id = 1"))
        });
    first.sync();
    third.pull(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
    second.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();

    let writes = third.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap().writes;
    let list_commits = |writes: &[ListedWrite]| writes.iter().map(|it| it.commit).collect_vec();
    assert_eq!(list_commits(&writes.discarded), [commits[1]]);
    assert_eq!(list_commits(&writes.kept), [commits[0]]);
    assert_eq!(remote.create_clone("fresh").query("SELECT title FROM issues"), "first, old");
}

#[test]
fn choice_against_statements_discards_the_older_writes_beneath_them() {
    let script = "b commit UPDATE issues SET title = 'older' WHERE id = 1
        a publish CREATE TABLE labels (id INTEGER PRIMARY KEY)
        a push UPDATE issues SET title = 'reverted' WHERE id = 1
        b migrate
        b pull => conflict
        b resolve UPDATE issues SET title = 'both' WHERE id = 1
        a revert HEAD
        a sync
        b choose theirs
        remote SELECT title FROM issues => old, old";
    run_scenario(SCHEMA, ROWS, script);
}

/// The merge moves our insert, and the choice against their delete then leaves our child without its parent.
#[test]
fn side_that_a_renumbered_insert_blocks_wins_without_renumbering() {
    let schema = "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
        CREATE TABLE notes (id INTEGER PRIMARY KEY, event UUID REFERENCES events ON DELETE CASCADE)";
    for command in ["choose ours", "finish ours => events"] {
        let script = format!(
            "b commit INSERT INTO events (kind) VALUES ('x')
             b commit INSERT INTO notes SELECT 1, id FROM events
             a commit INSERT INTO events (kind) VALUES ('x')
             a push DELETE FROM events
             b {command}
             remote SELECT notes.id, kind FROM events LEFT JOIN notes ON event = events.id => 1|x"
        );
        run_scenario(schema, "INSERT INTO notes VALUES (2, NULL)", &script);
    }
}

#[test]
fn statement_at_an_older_version_conflicts_with_a_newer_delete_of_its_row() {
    for (side, expected) in [("ours", "1"), ("theirs", "0")] {
        let script = format!(
            "b commit UPDATE issues SET title = 'ours' WHERE id = 1
             a push UPDATE issues SET title = 'theirs' WHERE id = 1
             a publish CREATE TABLE labels (id INTEGER PRIMARY KEY)
             a push DELETE FROM issues WHERE id = 1
             b migrate
             b sync => conflict
             b attempt UPDATE issues SET title = 'both' WHERE id = 1
             b conflicts => existence
             b resolve {side}
             b conflicts
             b sync
             remote SELECT count(*) FROM issues WHERE title = 'both' => {expected}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

/// The resolution moves the event and discards a write of version 1. The revert retracts the moved event.
/// A reverted write never returns, so the reverted commit is undeliverable too.
#[test]
fn revert_of_a_row_that_an_undeliverable_resolution_has_moved_is_undeliverable() {
    let schema = format!(
        "{SCHEMA}; CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)"
    );
    let script = "c commit UPDATE issues SET title = 'theirs' WHERE id = 1
        a publish CREATE TABLE labels (id INTEGER PRIMARY KEY)
        b migrate
        c migrate
        c push INSERT INTO events (kind) VALUES ('x')
        b commit UPDATE issues SET title = 'ours' WHERE id = 1
        b commit INSERT INTO events (kind) VALUES ('x'); INSERT INTO issues VALUES (3, 'reverted')
        b branch insert
        b pull ours
        b revert insert
        a retire 1
        b sync => version
        b finish ours => issues 1 title
        remote SELECT count(*), (SELECT count(*) FROM events) FROM issues WHERE id = 3 => 0|1";
    run_scenario(&schema, ROWS, script);
}

#[test]
fn update_that_depends_on_a_losing_swap_loses_without_the_earlier_insert_of_its_key() {
    let script = "a commit INSERT INTO issues VALUES (3, 'inserted')
        a commit UPDATE issues SET id = 5 - id WHERE id IN (2, 3)
        a push UPDATE issues SET title = 'moved' WHERE id = 3
        b commit INSERT INTO comments VALUES (8, 2)
        b finish ours => issues 2, issues 3, issues 3 title
        remote SELECT * FROM issues => 1|old, 2|old, 3|inserted";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn commits_that_depend_on_each_other_are_reverted_together() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    let commits = [&first, &second].map(|clone| {
        let sql =
            format!("UPDATE issues SET title = '{}' WHERE id = 1", clone.get_directory().display());
        [clone.commit_sql(&sql), clone.commit_sql("DELETE FROM issues WHERE id = 1")]
    });
    assert_converged(&remote, &[&first, &second]);
    let ids = commits.as_flattened().iter().map(ToString::to_string).collect_vec();
    ids.iter().for_each(|id| assert_fails(first.revert(id), ErrorCode::Conflict));
    // Without both deletes, the two titles would conflict.
    assert_fails(first.revert_commits(&[&ids[1], &ids[3]]), ErrorCode::Conflict);

    let report = first.revert_commits(&[&ids[0], &ids[1], &ids[2], &ids[3], &ids[0]]).unwrap();
    assert_converged(&remote, &[&first, &second]);
    assert_eq!(
        second.query("SELECT title, comments.id FROM issues JOIN comments ON issue = issues.id"),
        "old|7"
    );
    second.revert(&report.commit.unwrap().to_string()).unwrap();
    assert_converged(&remote, &[&second, &first]);
    assert_eq!(first.query("SELECT id FROM issues"), "2");
}

#[test]
fn two_reverts_of_one_commit_are_not_reverted_together() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    let commit = first.commit_sql(OURS).to_string();
    assert_converged(&remote, &[&first, &second]);
    let reverts = [&first, &second].map(|it| it.revert(&commit).unwrap().unwrap().to_string());
    assert_converged(&remote, &[&first, &second]);
    assert_fails(first.revert_commits(&[&reverts[0], &reverts[1]]), ErrorCode::Usage);
    assert_eq!(first.revert_commits(&[&commit, &reverts[0]]).unwrap().commit, None);
    assert_eq!(first.query("SELECT title FROM issues"), "old, old");
}
