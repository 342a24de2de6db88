//! Continues the work that `scripts/fixtures/resolutions.sh` archived with release 0.2.0.

use crate::compatibility::{Fixture, query_csv};
use crate::support::{CloneDirectory, Sandbox};

const ARCHIVE: &str = "resolutions/0.2.0.txt";
const EDITED_ISSUES_QUERY: &str =
    "SELECT id, title, views FROM issues WHERE title <> 'issue ' || id OR views <> 0";
const EDITED_ISSUES: &str = "1,ours,0\n2,issue 2,2\n5,issue 5,5\n7,theirs,0\n8,theirs,0";
const IDS: &str = "1 2 4 5 7 8 10 11 12 13 14 15 16";
const COMMENTS: &str = "2:2 4:4 11:11 12:12 13:13";

/// Asserts the edited issues, the IDs of all issues, the comments and the kinds of the events.
#[track_caller]
fn assert_rows(clone: &CloneDirectory, expected: [&str; 4]) {
    let queries = [
        EDITED_ISSUES_QUERY,
        "SELECT group_concat(id, ' ') FROM issues",
        "SELECT group_concat(id || ':' || issue_id, ' ') FROM comments",
        "SELECT group_concat(kind, ' ') FROM (SELECT kind FROM events ORDER BY kind)",
    ];
    assert_eq!(queries.map(|sql| query_csv(clone, sql)), expected);
    clone.run_json(&["verify"]);
}

/// Calls `test` with the archived clone `name` and with a new clone of the archived node.
fn run_with_clone(name: &str, test: impl FnOnce(&CloneDirectory, &CloneDirectory)) {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let (url, _node) = fixture.start_node();
    fixture.sandbox.run_json(&["clone", &url, "node"]);
    let clone = fixture.verify_clone(name);
    clone.run_json(&["remote", "set-url", "origin", &url]);
    test(&clone, &fixture.verify_clone("node"));
}

fn push_sql(clone: &CloneDirectory, sql: &str) {
    clone.run_json(&["sql", sql, "--commit", "Edit", "--sync"]);
}

/// Syncs `clone`, and asserts that `other` then pulls the same `expected` rows.
#[track_caller]
fn assert_delivered(clone: &CloneDirectory, other: &CloneDirectory, expected: [&str; 4]) {
    clone.run_json(&["sync"]);
    other.run_json(&["pull"]);
    assert_rows(other, expected);
    assert_eq!(clone.get_root_hash(), other.get_root_hash());
}

#[test]
fn a_backup_keeps_its_resolutions_reverts_and_separated_rows() {
    let (fixture, sandbox) = (Fixture::unpack_scenario(ARCHIVE), Sandbox::with_cluster(1));
    let backup = fixture.sandbox.get_directory().join("backup");
    sandbox.run_json(&["restore", backup.to_str().unwrap(), sandbox.get_database_url()]);
    let clone = sandbox.create_clone("restored");
    assert_eq!(clone.run_json(&["verify"])["root_hash"], fixture.get_root_hash("backup"));
    assert_rows(&clone, [EDITED_ISSUES, IDS, COMMENTS, "edited ping pong"]);
}

#[test]
fn a_late_commit_merges_with_restored_and_separated_rows() {
    run_with_clone("late", |late, other| {
        late.run_json(&["migrate"]);
        let issues = "1,ours,1\n2,issue 2,3\n4,issue 4,1\n5,issue 5,5\n7,theirs,0\n8,theirs,0";
        assert_delivered(late, other, [issues, IDS, COMMENTS, "edited ping ping pong"]);
    });
}

#[test]
fn a_branch_merges_the_whole_history_without_a_conflict() {
    run_with_clone("branched", |clone, _| {
        for arguments in [&["switch", "main"][..], &["migrate"], &["pull"], &["merge", "topic"]] {
            clone.run_json(arguments);
        }
        let issues = format!("{EDITED_ISSUES}\n16,topic,0");
        assert_rows(clone, [&issues, IDS, COMMENTS, "edited ping ping pong"]);
    });
    run_with_clone("branched", |clone, _| {
        for arguments in [&["switch", "main"][..], &["migrate"], &["pull"], &["switch", "topic"]] {
            clone.run_json(arguments);
        }
        clone.run_json(&["migrate"]);
        clone.run_json(&["merge", "main"]);
        let issues = format!("{EDITED_ISSUES}\n16,topic,0");
        assert_rows(clone, [&issues, IDS, COMMENTS, "edited ping ping pong"]);
    });
}

#[test]
fn a_partly_resolved_merge_can_be_finished() {
    run_with_clone("stopped", |stopped, other| {
        stopped.expect_error(&["sync"], "conflict");
        stopped.run_json(&["resolve", "--ours", "issues", "7"]);
        stopped.run_json(&["resolve", "--theirs"]);
        let issues = EDITED_ISSUES.replace("7,theirs", "7,stopped");
        assert_delivered(stopped, other, [&issues, IDS, COMMENTS, "edited ping pong"]);
    });
}

#[test]
fn an_unpushed_resolution_and_separation_are_delivered() {
    run_with_clone("resolved", |resolved, other| {
        push_sql(other, "UPDATE issues SET views = views + 1 WHERE id = 10");
        let issues = format!("{EDITED_ISSUES}\n9,resolved,0\n10,issue 10,1");
        let (ids, comments) = (IDS.replace("8 ", "8 9 "), COMMENTS.replace("4:4", "4:4 9:9"));
        assert_delivered(resolved, other, [&issues, &ids, &comments, "edited ping pong pong"]);
    });
}

#[test]
fn uncommitted_key_updates_and_cascades_are_delivered() {
    run_with_clone("dirty", |dirty, other| {
        dirty.run_json(&["pull"]);
        dirty.run_json(&["commit", "-m", "Continue"]);
        let issues = format!("{EDITED_ISSUES}\n14,issue 15,0\n15,issue 14,0\n111,issue 11,0");
        let (ids, comments) = ("1 2 4 5 7 8 10 13 14 15 16 111", "2:2 4:4 11:111 13:13");
        assert_delivered(dirty, other, [&issues, ids, comments, "edited ping pong"]);
    });
}

#[test]
fn uncommitted_key_updates_and_cascades_conflict_and_lose_together() {
    for id in [11, 12, 14] {
        run_with_clone("dirty", |dirty, other| {
            push_sql(other, &format!("UPDATE issues SET views = 1 WHERE id = {id}"));
            dirty.run_json(&[
                "sql",
                "UPDATE issues SET views = 3 WHERE id = 1",
                "--commit",
                "Continue",
            ]);
            dirty.expect_error(&["sync"], "conflict");
            dirty.run_json(&["resolve", "--theirs"]);
            let issues =
                EDITED_ISSUES.replace("ours,0", "ours,3") + &format!("\n{id},issue {id},1");
            assert_delivered(dirty, other, [&issues, IDS, COMMENTS, "edited ping pong"]);
        });
    }
}

#[test]
fn the_branch_of_an_aborted_migration_merges_after_that_migration() {
    run_with_clone("aborted", |aborted, other| {
        aborted.run_json(&["sync"]);
        aborted.run_json(&["migrate", "--from", "aborted_migrations"]);
        aborted.run_json(&["push", "--upgrade"]);
        aborted.run_json(&["merge", "aborted-migration-3"]);
        other.run_json(&["migrate"]);
        let issues = format!("{EDITED_ISSUES}\n10,aborted,0");
        assert_delivered(aborted, other, [&issues, IDS, COMMENTS, "edited ping pong"]);
        assert_eq!(query_csv(other, "SELECT id FROM issues WHERE label = 'skipped'"), "13");
    });
}
