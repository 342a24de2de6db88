//! A clone's own work is recoverable from its directory and any current state of the remote.

use anabranch_client::{
    ConflictPolicy, ErrorCode, Repository, ResetMode, Result, SchemaVersion, VerifyReport,
};

use crate::support::{
    INCREMENT, Remote, TestClone, assert_converged, assert_fails, format_event_insert,
};

const WRITE_TITLE: &str = "UPDATE issues SET title = 'unpushed' WHERE id = 'a'";

fn start_remote() -> Remote {
    Remote { shares_store: true, ..Remote::start_tracker() }
}

fn push_increments(remote: &Remote, count: usize) {
    let writer = remote.create_clone("writer");
    for _ in 0..count {
        writer.commit_sql(INCREMENT);
        writer.sync();
    }
    std::fs::remove_dir_all(writer.get_directory()).unwrap();
}

/// Deletes the shared store and repairs the clone. Returns a new handle, and the repair's result.
fn repair_without_store(remote: &Remote) -> (TestClone, Result<VerifyReport>) {
    std::fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();
    let clone = Repository::open_for_repair(&remote.get_path("clone"), remote.get_options());
    let result = clone.unwrap().repair();
    (remote.open_clone("clone", remote.get_options()), result)
}

fn retire_version_1(remote: &Remote) {
    let client = remote.cluster.create_client("tracker");
    client.retire_version("main", SchemaVersion(1), true).unwrap();
}

#[test]
fn work_on_a_log_that_is_longer_than_a_download_is_repaired() {
    let remote = start_remote();
    push_increments(&remote, 260);
    let clone = remote.create_clone("clone");
    clone.commit_sql(WRITE_TITLE);
    // The entry of this commit is split into parts.
    clone.commit_sql("INSERT INTO issues (id, title) VALUES ('long', hex(zeroblob(700000)))");
    clone.run_sql(
        "UPDATE issues SET title = 'dirty' WHERE id = 'b'; INSERT INTO leases VALUES ('a')",
    );
    push_increments(&remote, 1);
    let (clone, result) = repair_without_store(&remote);
    result.unwrap();
    let titles = "SELECT substr(title, 1, 8), view_count FROM issues";
    assert_eq!(clone.query(titles), "unpushed|260, dirty|260, 00000000|0");
    assert_eq!(clone.query("SELECT * FROM leases"), "a");
    clone.commit("dirty").unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query(titles), "unpushed|261, dirty|261, 00000000|0");
}

#[test]
fn branches_and_uncommitted_changes_at_earlier_revisions_are_repaired() {
    let remote = start_remote();
    let clone = remote.create_clone("clone");
    push_increments(&remote, 2);
    clone.commit_sql("DELETE FROM events WHERE id = 'e1'");
    clone.sync();
    clone.create_branch("earlier", Some("HEAD~2"), false).unwrap();
    clone.reset("HEAD~1", ResetMode::Hard).unwrap();
    clone.run_sql("DELETE FROM events WHERE id = 'e1'; UPDATE events SET issue_id = 'a'");
    let (clone, result) = repair_without_store(&remote);
    result.unwrap();
    assert_eq!(clone.query("SELECT id FROM events WHERE issue_id = 'a'"), "e2");
    assert_eq!(clone.query_at("earlier", "SELECT view_count FROM issues"), "1, 1");
    clone.commit("dirty").unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT id, issue_id FROM events"), "e2|a");
}

#[test]
fn bulk_commit_that_was_merged_from_a_remote_branch_is_repaired() {
    let remote = start_remote();
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    other.create_branch("import", None, true).unwrap();
    for sql in [INCREMENT, &format_event_insert(12_000)] {
        other.commit_sql(sql);
        other.sync();
    }
    clone.merge("origin/import", ConflictPolicy::Stop).unwrap();
    let (clone, result) = repair_without_store(&remote);
    assert_eq!(result.unwrap().row_count, 12_004);
    assert_converged(&remote, &[&clone]);
}

#[test]
fn branch_that_the_remote_has_deleted_blocks_neither_the_others_nor_its_deletion() {
    for has_own_commit in [false, true] {
        let remote = start_remote();
        let clone = remote.create_clone("clone");
        clone.create_branch("feature", None, true).unwrap();
        clone.commit_sql(INCREMENT);
        clone.sync();
        clone.switch_branch("main").unwrap();
        clone.merge("feature", ConflictPolicy::Stop).unwrap();
        clone.commit_sql("UPDATE issues SET status = 'closed'");
        clone.sync();
        if has_own_commit {
            clone.switch_branch("feature").unwrap();
            clone.commit_sql(INCREMENT);
            clone.switch_branch("main").unwrap();
        }
        remote.cluster.create_client("tracker").delete_branch("feature").unwrap();
        clone.commit_sql(WRITE_TITLE);

        let (clone, result) = repair_without_store(&remote);
        assert!(result.unwrap_err().to_string().contains("\"feature\""));
        assert_eq!(clone.list_branches().unwrap().len(), 2);
        clone.sync();
        if has_own_commit {
            clone.merge("feature", ConflictPolicy::Stop).unwrap();
        }
        clone.delete_branch("feature", true).unwrap();
        assert_converged(&remote, &[&clone]);
        let row = clone.query("SELECT title, view_count FROM issues WHERE id = 'a'");
        assert_eq!(row, format!("unpushed|{}", 1 + u8::from(has_own_commit)));
    }
}

#[test]
fn rows_that_a_deleted_branch_has_in_common_with_a_restored_one_survive_a_collection() {
    let remote = start_remote();
    let clone = remote.create_clone("clone");
    clone.create_branch("feature", None, true).unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    clone.switch_branch("main").unwrap();
    clone.merge("feature", ConflictPolicy::Stop).unwrap();
    clone.sync();
    remote.cluster.create_client("tracker").delete_branch("feature").unwrap();
    let (clone, result) = repair_without_store(&remote);
    result.unwrap();
    clone.commit_sql(INCREMENT);
    clone.sync();
    clone.collect_garbage(false).unwrap();
    let clone = remote.open_clone("clone", remote.get_options());
    assert_eq!(clone.query_at("feature", "SELECT view_count FROM issues"), "1, 1");
}

#[test]
fn work_at_a_live_version_is_repaired_after_the_version_that_the_clone_had_pulled_is_retired() {
    let remote = start_remote();
    let clone = remote.create_clone("clone");
    clone.create_branch("old", None, false).unwrap();
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    clone.commit_sql(WRITE_TITLE);
    clone.run_sql("DELETE FROM issues WHERE id = 'b'; INSERT INTO leases VALUES ('a')");
    retire_version_1(&remote);
    let (clone, result) = repair_without_store(&remote);
    assert_fails(result, ErrorCode::Missing);
    assert_eq!(
        clone.query("SELECT title FROM issues UNION ALL SELECT * FROM leases"),
        "unpushed, a"
    );
    clone.delete_branch("old", true).unwrap();
    clone.commit("dirty").unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT title FROM issues"), "unpushed");
}

#[test]
fn commit_is_delivered_after_the_store_and_the_remote_have_lost_its_parent() {
    let remote = start_remote();
    let (client, backup) = (remote.cluster.create_client("tracker"), remote.get_path("backup"));
    anabranch_server::back_up_database(&client, &backup, &|_| {}).unwrap();
    push_increments(&remote, 1);
    remote.create_clone("clone").commit_sql(WRITE_TITLE);
    client.delete_database(client.get_database_status().unwrap().id).unwrap();
    anabranch_server::restore_database(&backup, &client).unwrap();
    let (clone, result) = repair_without_store(&remote);
    assert!(result.unwrap_err().get_hint().unwrap().contains("push --recover"));
    clone
        .push(anabranch_client::PushOptions { recovers_lost_commits: true, ..Default::default() })
        .unwrap();
    clone.sync();
    assert_eq!(clone.query("SELECT title FROM issues WHERE id = 'a'"), "unpushed");
}

#[test]
fn failed_repair_does_not_ask_for_a_repair() {
    let remote = Remote::start_tracker();
    remote.create_clone("clone").commit_sql(&format_event_insert(12_000));
    let directory = remote.get_path("clone");
    let assert_hint = || {
        let clone = Repository::open_for_repair(&directory, remote.get_options());
        let hint = clone.and_then(|clone| clone.repair()).unwrap_err().get_hint().unwrap();
        assert!(hint.contains("`anabranch clone`") && !hint.contains("--repair"), "{hint}");
    };
    std::fs::remove_dir_all(directory.join(".anabranch/store")).unwrap();
    assert_hint();
    let state_path = directory.join(".anabranch/state");
    std::fs::write(&state_path, vec![1; state_path.metadata().unwrap().len() as usize]).unwrap();
    assert_hint();
}
