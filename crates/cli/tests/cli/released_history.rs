//! Continues the key updates, resolutions and reverts that `scripts/fixtures/undoing.sh` archived.

use crate::compatibility::{Fixture, query_csv};
use crate::support::Sandbox;

const ARCHIVE: &str = "undoing/f550863.txt";
const ISSUES_QUERY: &str = "SELECT id, title, views FROM issues";
const COMMENTS_QUERY: &str = "SELECT * FROM comments";
const ACKNOWLEDGED_ISSUES: &str = "3,ours,0\n4,issue 4,4\n6,issue 6,0\n7,issue 7,0\n8,issue 8,0\n\
    9,issue 9,0\n10,theirs,0\n11,theirs,0\n12,issue 12,0\n101,issue 1,0\n102,issue 2,0";

#[test]
fn a_released_backup_keeps_its_resolutions_and_reverts() {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let sandbox = Sandbox::with_cluster(1);
    let backup = fixture.sandbox.get_directory().join("backup");
    sandbox.run_json(&["restore", backup.to_str().unwrap(), sandbox.get_database_url()]);
    let clone = sandbox.create_clone("restored");
    assert_eq!(clone.run_json(&["verify"])["root_hash"], fixture.get_root_hash("backup"));
    assert_eq!(query_csv(&clone, ISSUES_QUERY), ACKNOWLEDGED_ISSUES);
    assert_eq!(query_csv(&clone, COMMENTS_QUERY), "1,101\n4,4\n9,8");
}

#[test]
fn a_branch_merges_released_key_updates_and_resolutions_without_a_conflict() {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let (url, _node) = fixture.start_node();
    let clone = fixture.verify_clone("branched");
    clone.run_json(&["remote", "set-url", "origin", &url]);
    for arguments in [&["switch", "main"][..], &["fetch"], &["switch", "topic"]] {
        clone.run_json(arguments);
    }
    clone.run_json(&["merge", "origin/main"]);
    assert_eq!(query_csv(&clone, ISSUES_QUERY), ACKNOWLEDGED_ISSUES.replace("issue 12", "topic"));
    assert_eq!(query_csv(&clone, COMMENTS_QUERY), "1,101\n4,4\n9,8");
    assert_eq!(query_csv(&clone, "SELECT * FROM leases"), "1,branched");
}

#[test]
fn pending_key_updates_reverts_and_resolutions_are_delivered_through_a_staged_upgrade() {
    let fixture = Fixture::unpack_scenario(ARCHIVE);
    let (url, _node) = fixture.start_node();
    fixture.sandbox.run_json(&["clone", &url, "node"]);
    let admin = fixture.verify_clone("node");
    assert_eq!(query_csv(&admin, ISSUES_QUERY), ACKNOWLEDGED_ISSUES);
    let clones = ["pending", "stopped"].map(|name| fixture.verify_clone(name));
    let [pending, stopped] = &clones;
    let report = stopped.run_json(&["resolve", "--theirs"]);
    assert_eq!(report["resolved_conflict_count"], 1);
    assert_eq!(report["discarded_earlier_choices"], true);
    assert_eq!(stopped.run_json(&["resolve", "--ours", "issues", "10"])["conflict_count"], 0);

    admin.run_json(&["migrate", "--from", "migrations"]);
    admin.run_json(&["push", "--upgrade"]);
    for clone in &clones {
        clone.run_json(&["remote", "set-url", "origin", &url]);
        clone.run_json(&["migrate"]);
        clone.run_json(&["sync"]);
    }
    admin.run_json(&["pull"]);
    let expected_issues =
        ACKNOWLEDGED_ISSUES.replace("8,issue 8,0\n", "").replace("10,theirs", "10,ours");
    assert_eq!(query_csv(&admin, ISSUES_QUERY), expected_issues + "\n108,issue 8,0");
    assert_eq!(query_csv(&admin, COMMENTS_QUERY), "1,101\n4,4\n9,108");
    assert_eq!(query_csv(pending, "SELECT * FROM leases"), "1,pending");
    for clone in &clones {
        clone.run_json(&["pull"]);
        assert_eq!(clone.run_json(&["verify"])["root_hash"], admin.get_root_hash());
    }
}

/// `scripts/fixtures/reinsert.sh` describes the archive.
fn check_child_of_released_reinsert(is_restored: bool) {
    let fixture = Fixture::unpack_scenario("reinsert/f550863.txt");
    let (url, _node) = fixture.start_node();
    let clone = fixture.verify_clone("stale");
    clone.run_json(&["remote", "set-url", "origin", &url]);
    if is_restored {
        let status = clone.run_json(&["remote", "status"]);
        let id = status["databases"][0]["id"].as_str().unwrap();
        clone.run_json(&["remote", "delete-database", "--id", id]);
        fixture.sandbox.run_json(&["restore", "backup", &url]);
    }
    clone.run_json(&["sql", "INSERT INTO comments VALUES (1, 1)", "--commit", "Comment"]);
    clone.expect_error(&["sync"], "conflict");
    clone.run_json(&["resolve", "--theirs"]);
    clone.run_json(&["sync"]);
    assert_eq!(query_csv(&clone, "SELECT * FROM issues"), "1,unrelated");
    assert_eq!(query_csv(&clone, COMMENTS_QUERY), "");
}

#[test]
fn child_conflicts_with_the_reinsert_of_its_parent_in_a_released_checkpoint() {
    check_child_of_released_reinsert(false);
}

#[test]
fn child_conflicts_with_the_reinsert_of_its_parent_in_a_released_backup() {
    check_child_of_released_reinsert(true);
}
