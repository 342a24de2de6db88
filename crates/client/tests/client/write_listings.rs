//! A resolution lists the writes that it discards and keeps, and its choices outlast other work.

use anabranch_client::{ConflictPolicy, ErrorCode, ListedWrite, Side};
use itertools::Itertools;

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
