//! One copy of a clone rewrites a commit, and another pushes the original.

use anabranch_client::{ConflictPolicy, ErrorCode, ResetMode};

use crate::support::{
    INCREMENT, Remote, TestClone, assert_converged, assert_fails, copy_directory,
};

const VIEW_COUNT: &str = "SELECT view_count FROM issues WHERE id = 'a'";

/// Returns a clone with a commit of each of `statements`, and a copy of it.
fn create_copies(remote: &Remote, statements: &[&str]) -> [TestClone; 2] {
    let original = remote.create_clone("original");
    statements.iter().for_each(|sql| _ = original.commit_sql(sql));
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    [original, remote.open_clone("copy", remote.get_options())]
}

fn squash_commits(clone: &TestClone, count: usize) {
    clone.reset(&format!("HEAD~{count}"), ResetMode::KeepChanges).unwrap();
    clone.commit("squashed").unwrap().unwrap();
}

#[test]
fn reworded_commit_applies_once_in_either_order_together_with_later_commits() {
    for (first, rewording_count) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
        let remote = Remote::start_tracker();
        let clones = create_copies(
            &remote,
            &[&format!("{INCREMENT}; INSERT INTO issues (id) VALUES ('c')")],
        );
        for clone in &clones[..rewording_count] {
            squash_commits(clone, 1);
            squash_commits(clone, 1);
        }
        clones[first].sync();
        clones[1 - first]
            .commit_sql("UPDATE issues SET view_count = view_count + 10, title = 'later'");
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(
            clones[0].query("SELECT title, view_count FROM issues"),
            "later|11, later|11, later|10"
        );
    }
}

#[test]
fn uncommitted_changes_that_the_remote_has_are_not_committed_again() {
    let remote = Remote::start_tracker();
    let [original, copy] = create_copies(&remote, &[INCREMENT]);
    original.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
    copy.sync();
    original.sync();
    assert_eq!(
        (original.query(VIEW_COUNT).as_str(), original.commit("again").unwrap()),
        ("1", None)
    );
}

#[test]
fn different_commit_that_comes_second_is_kept_on_a_branch_and_later_ones_are_delivered() {
    for (first, expected_count) in [(0, "1111"), (1, "1011")] {
        let remote = Remote::start_tracker();
        let clones =
            create_copies(&remote, &[INCREMENT, "UPDATE issues SET view_count = view_count + 10"]);
        clones[0].reset("HEAD~2", ResetMode::KeepChanges).unwrap();
        clones[0].commit_sql("UPDATE issues SET view_count = view_count + 100");
        let second = &clones[1 - first];
        second.commit_sql("UPDATE issues SET view_count = view_count + 1000");
        let old_count = second.query(VIEW_COUNT);
        clones[first].sync();
        assert_fails(second.try_sync(), ErrorCode::Conflict);
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(second.query(VIEW_COUNT), expected_count);
        assert_eq!(
            second.query_at(&second.list_branches().unwrap()[1].name, VIEW_COUNT),
            old_count
        );
    }
}

#[test]
fn branches_that_have_a_commit_and_its_replacement_merge_it_once() {
    let remote = Remote::start_tracker();
    let [original, copy] = create_copies(&remote, &[INCREMENT]);
    copy.create_branch("topic", None, true).unwrap();
    copy.sync();
    squash_commits(&original, 1);
    original.sync();
    copy.merge("origin/main", ConflictPolicy::Stop).unwrap();
    copy.sync();
    original.merge("origin/topic", ConflictPolicy::Stop).unwrap();
    original.sync();
    assert_eq!([original, copy].map(|clone| clone.query(VIEW_COUNT)), ["1", "1"]);
}

#[test]
fn commit_that_an_abort_has_converted_applies_once() {
    let remote = Remote::start_tracker();
    let original = remote.create_clone("original");
    original.migrate_to(2);
    original.commit_sql(INCREMENT);
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    let copy = remote.open_clone("copy", remote.get_options());
    original.abort_migration().unwrap();
    copy.push(crate::support::SWITCH).unwrap();
    original.migrate_from_remote();
    assert_converged(&remote, &[&original, &copy]);
    assert_eq!(original.query(VIEW_COUNT), "1");
}

#[test]
fn copy_that_has_never_pushed_needs_no_settlement_after_a_pull() {
    let remote = Remote::start_tracker();
    create_copies(&remote, &[INCREMENT]);
    let copy = remote.open_clone("copy", remote.get_options());
    copy.try_pull().unwrap();
    // A settlement would need a write token.
    let received_count = copy.get_bytes_received();
    copy.reset("HEAD~1", ResetMode::Hard).unwrap();
    assert_eq!((copy.query(VIEW_COUNT).as_str(), copy.get_bytes_received()), ("0", received_count));
}
