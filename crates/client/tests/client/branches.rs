//! Branches, revisions, reset and revert.

use anabranch_client::{ConflictPolicy, ErrorCode, Repository, ResetMode, RowDifference, Side};

use crate::support::{Remote, assert_converged, assert_fails, run_with_both_stores};

const ADD_VIEW: &str = "UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'";
const READ_VIEWS: &str = "SELECT view_count FROM issues WHERE id = 'a'";

fn list_differences(
    clone: &Repository,
    from: Option<&str>,
    to: Option<&str>,
) -> Vec<RowDifference> {
    let mut differences = Vec::new();
    let mut visit = |difference| {
        differences.push(difference);
        Ok(())
    };
    clone.diff(from, to, None, &mut visit).unwrap();
    differences
}

#[test]
fn local_branches_merge_each_commit_once() {
    run_with_both_stores(|remote| {
        let clone = remote.create_clone("clone");
        clone.commit_sql(ADD_VIEW);
        clone.create_branch("feature", None, true).unwrap();
        for (branch, other) in [("feature", "main"), ("main", "feature"), ("feature", "main")] {
            clone.switch_branch(branch).unwrap();
            clone.commit_sql(ADD_VIEW);
            clone.merge(other, ConflictPolicy::Stop).unwrap();
        }
        clone.switch_branch("main").unwrap();
        assert_fails(clone.delete_branch("feature", false), ErrorCode::Usage);
        clone.merge("feature", ConflictPolicy::Stop).unwrap();
        assert_eq!(clone.merge("feature", ConflictPolicy::Stop).unwrap().merged_commit_count, 0);
        clone.delete_branch("feature", false).unwrap();
        assert_converged(remote, &[&clone]);
        assert_eq!(clone.query(READ_VIEWS), "4");
    });
}

#[test]
fn merge_conflict_is_resolved_in_the_merge_commit() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.create_branch("feature", None, true).unwrap();
    clone.commit_sql("UPDATE issues SET title = 'feature'");
    clone.switch_branch("main").unwrap();
    clone.commit_sql("UPDATE issues SET title = 'main'");
    assert_fails(clone.merge("feature", ConflictPolicy::Stop), ErrorCode::Conflict);
    clone.resolve(Side::Theirs, Some("issues"), &["a".into()]).unwrap();
    assert!(clone.resolve(Side::Ours, None, &[]).unwrap().commit.is_some());
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT title FROM issues"), "feature, main");
}

#[test]
fn remote_branch_on_an_older_version_merges_into_a_newer_one() {
    run_with_both_stores(|remote| {
        let (author, helper) = (remote.create_clone("author"), remote.create_clone("helper"));
        author.create_branch("feature", None, true).unwrap();
        author.commit_sql("INSERT INTO comments VALUES ('c1', 'a'); UPDATE events SET kind = 'edited' WHERE id = 'e1'");
        author.sync();
        helper.switch_branch("feature").unwrap();
        helper.commit_sql("INSERT INTO comments VALUES ('c2', 'a')");
        helper.sync();
        remote.upgrade_to(3);

        let merger = remote.create_clone("merger");
        merger.commit_sql(ADD_VIEW);
        assert_eq!(
            merger.merge("origin/feature", ConflictPolicy::Stop).unwrap().merged_commit_count,
            2
        );
        assert_converged(remote, &[&merger]);
        helper.commit_sql("INSERT INTO comments VALUES ('c3', 'a')");
        helper.sync();
        assert_eq!(
            merger.merge("origin/feature", ConflictPolicy::Stop).unwrap().merged_commit_count,
            1
        );
        merger.try_pull().unwrap();
        assert_converged(remote, &[&merger]);
        assert_eq!(
            merger.query("SELECT comment_count, view_count FROM issues WHERE id = 'a'"),
            "3|1"
        );
        assert_eq!(merger.query("SELECT kind FROM events WHERE issue_id = 'a'"), "edited");
        assert_fails(helper.merge("origin/main", ConflictPolicy::Stop), ErrorCode::SchemaVersion);
    });
}

#[test]
fn commit_names_the_rows_that_its_author_saw_even_across_upgrades() {
    run_with_both_stores(|remote| {
        let (left, right) = (remote.create_clone("left"), remote.create_clone("right"));
        left.commit_sql("UPDATE issues SET view_count = view_count + 10");
        left.sync();
        let ids = [right.commit_sql(ADD_VIEW), right.commit_sql(ADD_VIEW)].map(|id| id.to_string());
        assert_eq!(right.query_at(&ids[0], READ_VIEWS), "1");
        right.sync();
        let admin = remote.upgrade_to(3);
        admin.commit_sql(ADD_VIEW);
        admin.sync();

        let fresh = remote.create_clone("fresh");
        assert_eq!(fresh.query_at(&ids[1][..8], READ_VIEWS), "2");
        assert_eq!(fresh.query_at(&ids[1], "SELECT id FROM events"), "e1, e2");
        assert_eq!(
            ["HEAD", "HEAD~1", "HEAD~2"].map(|revision| fresh.query_at(revision, READ_VIEWS)),
            ["13", "12", "11"]
        );
        assert_eq!(list_differences(&fresh, Some(&ids[1]), None).len(), 2);
        assert_fails(fresh.connect_sql_at("HEAD~9").map(drop), ErrorCode::NotFound);
    });
}

#[test]
fn diff_and_show_name_rows_and_cells() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.migrate_to(2);
    clone
        .run_sql("UPDATE issues SET title = 'new' WHERE id = 'a'; INSERT INTO leases VALUES ('a')");
    let differences = list_differences(&clone, None, None);
    assert_eq!(differences.len(), 1);
    assert_eq!(differences[0].key, [("id".into(), "a".into())]);
    assert_eq!(differences[0].after, Some(vec![("title".into(), "new".into())]));
    clone.migrate_to(3);
    clone.commit("stashed").unwrap();
    let mut shown = Vec::new();
    let mut visit = |difference| {
        shown.push(difference);
        Ok(())
    };
    assert_eq!(clone.show("HEAD", &mut visit).unwrap().message, "stashed");
    assert_eq!(shown, differences);
    assert_eq!(list_differences(&clone, Some("HEAD^"), Some("HEAD")).len(), 1);
}

#[test]
fn reset_keeps_or_discards_unpushed_changes_and_refuses_to_recommit_pushed_ones() {
    run_with_both_stores(|remote| {
        let clone = remote.create_clone("clone");
        clone.commit_sql(ADD_VIEW);
        clone.sync();
        for _ in 0..3 {
            clone.commit_sql(ADD_VIEW);
        }
        clone.reset("HEAD~1", ResetMode::Hard).unwrap();
        clone.reset("HEAD~2", ResetMode::KeepChanges).unwrap();
        assert_eq!((clone.query(READ_VIEWS).as_str(), clone.count_unpushed()), ("3", 0));
        clone.commit("squashed").unwrap();
        assert_fails(clone.reset("HEAD~2", ResetMode::KeepChanges), ErrorCode::Usage);
        clone.sync();
        clone.reset("HEAD~2", ResetMode::Hard).unwrap();
        assert_eq!(clone.query(READ_VIEWS), "0");
        assert_converged(remote, &[&clone]);
        assert_eq!(clone.query(READ_VIEWS), "3");
    });
}

#[test]
fn revert_passes_through_later_migrations() {
    run_with_both_stores(|remote| {
        let author = remote.create_clone("author");
        let id = author.commit_sql(&format!(
            "{ADD_VIEW}; INSERT INTO comments VALUES ('c', 'a'); DELETE FROM events WHERE id = 'e1'"
        ));
        author.commit_sql(ADD_VIEW);
        author.sync();
        remote.upgrade_to(3);
        let clone = remote.create_clone("clone");
        clone.revert(&id.to_string()).unwrap().unwrap();
        assert_converged(remote, &[&clone]);
        let query = "SELECT view_count, comment_count, (SELECT count(*) FROM events) FROM issues WHERE id = 'a'";
        assert_eq!(clone.query(query), "1|0|2");
    });
}

#[test]
fn revert_refuses_to_overwrite_a_later_change() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.commit_sql("UPDATE issues SET title = 'first'");
    clone.commit_sql("UPDATE issues SET title = 'second'");
    assert_fails(clone.revert("HEAD~1"), ErrorCode::Conflict);
    clone.revert("HEAD").unwrap();
    assert_eq!(clone.query("SELECT title FROM issues"), "first, first");
}

#[test]
fn hint_delivers_the_commits_of_a_branch_that_the_remote_has_deleted() {
    let remote =
        Remote::start(&["CREATE TABLE t (id INTEGER PRIMARY KEY)"], "INSERT INTO t VALUES (1)");
    let clone = remote.create_clone("clone");
    clone.create_branch("topic", None, true).unwrap();
    clone.commit_sql("INSERT INTO t VALUES (2)");
    clone.sync();
    remote.cluster.create_client("tracker").delete_branch("topic").unwrap();
    clone.commit_sql("INSERT INTO t VALUES (3)");
    assert!(clone.try_sync().unwrap_err().get_hint().unwrap().contains("switch -c NEW_BRANCH"));
    clone.create_branch("second", None, true).unwrap();
    clone.sync();
    assert_eq!(remote.create_clone("new").query_at("origin/second", "SELECT id FROM t"), "1, 2, 3");
}
