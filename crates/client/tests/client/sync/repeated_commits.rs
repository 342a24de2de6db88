//! One copy of a clone rewrites a commit, and another pushes the original.

use anabranch_client::{ConflictPolicy, ErrorCode, ResetMode, Side};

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

const EDITS_SCHEMA: &str = "
    CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, view_count INTEGER DEFAULT 0 MERGE SUM);
    CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)";
const EDITS: &str =
    "UPDATE issues SET view_count = view_count + 1; INSERT INTO events (kind) VALUES ('viewed')";
const TOTALS: &str = "SELECT view_count, (SELECT count(*) FROM events), title FROM issues";

/// Returns a remote, a clone in which `sql` is uncommitted, and a copy of that clone.
fn copy_uncommitted_changes(sql: &str) -> (Remote, [TestClone; 2]) {
    let migrations = [EDITS_SCHEMA, "CREATE TABLE other (id INTEGER PRIMARY KEY)"];
    let remote = Remote::start(&migrations, "INSERT INTO issues VALUES ('a', 'old', 0)");
    let original = remote.create_clone("original");
    original.run_sql(sql);
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    let copy = remote.open_clone("copy", remote.get_options());
    (remote, [original, copy])
}

#[test]
fn copied_uncommitted_changes_apply_once_in_either_order_with_the_writes_of_the_copy() {
    for (first, pulls_first) in [(0, false), (1, false), (0, true), (1, true)] {
        let (remote, clones) = copy_uncommitted_changes(EDITS);
        clones[1].run_sql("UPDATE issues SET title = 'new', view_count = view_count + 10");
        clones[first].commit("first").unwrap().unwrap();
        clones[first].sync();
        if pulls_first {
            clones[1 - first].sync();
        }
        clones[1 - first].commit("second").unwrap();
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(clones[0].query(TOTALS), "11|1|new", "{first}, {pulls_first}");
    }
}

#[test]
fn uncommitted_changes_of_an_image_apply_once_for_all_its_copies() {
    let (remote, [original, _]) = copy_uncommitted_changes(EDITS);
    for name in ["first", "second", "third"] {
        copy_directory(original.get_directory(), &remote.get_path(name));
        let copy = remote.open_clone(name, remote.get_options());
        copy.commit_sql("UPDATE issues SET view_count = view_count + 10");
        copy.sync();
    }
    assert_eq!(remote.create_clone("new").query(TOTALS), "31|1|old");
}

#[test]
fn copied_uncommitted_changes_that_the_original_has_extended_are_reported() {
    let (remote, [original, copy]) = copy_uncommitted_changes(EDITS);
    original.commit_sql("UPDATE issues SET view_count = view_count + 10");
    original.sync();
    copy.commit_sql("UPDATE issues SET title = 'new'");
    assert_fails(copy.try_sync(), ErrorCode::Conflict);
    assert_converged(&remote, &[&original, &copy]);
    assert_eq!(copy.query(TOTALS), "11|1|new");
}

#[test]
fn copied_uncommitted_changes_apply_once_across_a_migration_and_a_reset() {
    for migrated in 0..2 {
        let (remote, clones) = copy_uncommitted_changes(EDITS);
        remote.upgrade_to(2);
        clones[migrated].migrate_to(2);
        for clone in &clones {
            clone.commit("edits").unwrap().unwrap();
            squash_commits(clone, 1);
            clone.migrate_to(2);
        }
        clones[0].sync();
        // The writes of the two commits have different versions.
        assert_fails(clones[1].try_sync(), ErrorCode::Conflict);
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(clones[0].query(TOTALS), "1|1|old");
    }
}

#[test]
fn copied_uncommitted_insert_does_not_restore_a_deleted_row() {
    let (remote, [original, copy]) =
        copy_uncommitted_changes("INSERT INTO issues (id) VALUES ('b')");
    original.commit("insert").unwrap();
    original.commit_sql("DELETE FROM issues WHERE id = 'b'");
    original.sync();
    copy.commit("insert").unwrap();
    assert_converged(&remote, &[&original, &copy]);
    assert_eq!(copy.query("SELECT id FROM issues"), "a");
}

#[test]
fn copied_uncommitted_changes_apply_if_the_original_has_discarded_them() {
    let (remote, [original, copy]) = copy_uncommitted_changes(EDITS);
    original.reset("HEAD", ResetMode::Hard).unwrap();
    original.run_sql(EDITS);
    [&original, &copy].iter().for_each(|clone| _ = clone.commit("edits").unwrap().unwrap());
    assert_converged(&remote, &[&original, &copy]);
    assert_eq!(copy.query(TOTALS), "2|2|old");
}

#[test]
fn copied_uncommitted_assignment_is_no_repetition() {
    let (remote, [original, copy]) = copy_uncommitted_changes("UPDATE issues SET title = 'new'");
    original.commit_sql("UPDATE issues SET view_count = view_count + 1");
    copy.commit_sql("UPDATE issues SET view_count = view_count + 10");
    assert_converged(&remote, &[&copy, &original]);
    assert_eq!(copy.query(TOTALS), "11|0|new");
}

#[test]
fn copied_uncommitted_changes_apply_once_if_the_original_has_added_other_rows() {
    let (remote, [original, copy]) = copy_uncommitted_changes(EDITS);
    original.commit_sql("INSERT INTO events (kind) VALUES ('other')");
    original.sync();
    copy.commit_sql("UPDATE issues SET title = 'new'");
    assert_converged(&remote, &[&copy, &original]);
    assert_eq!(copy.query(TOTALS), "1|2|new");
}

#[test]
fn copy_deletes_and_rekeys_inherited_inserts_in_either_order_of_the_pushes() {
    const INSERTS: &str = "INSERT INTO issues (id) VALUES ('b'), ('c')";
    for (sql, expected) in [
        ("DELETE FROM issues WHERE id > 'a'", "a"),
        ("DELETE FROM issues WHERE id = 'b'", "a, c"),
        ("UPDATE issues SET id = 'd' WHERE id = 'b'", "a, c, d"),
    ] {
        for (first, is_stashed) in [(0, false), (1, false), (0, true), (1, true)] {
            let (remote, [original, mut copy]) = copy_uncommitted_changes(INSERTS);
            if is_stashed {
                // The second copy inherits a commit that the first one has stashed.
                copy.run_sql("UPDATE issues SET title = 'new' WHERE id = 'a'");
                copy_directory(copy.get_directory(), &remote.get_path("second"));
                copy = remote.open_clone("second", remote.get_options());
            }
            copy.run_sql(sql);
            let clones = [&original, &copy];
            for clone in [clones[first], clones[1 - first]] {
                clone.commit("edits").unwrap().unwrap();
                clone.sync();
            }
            assert_converged(&remote, &clones);
            let context = format!("{sql}, {first}, {is_stashed}");
            assert_eq!(copy.query("SELECT id FROM issues ORDER BY id"), expected, "{context}");
        }
    }
}

const USERS_MIGRATIONS: [&str; 2] = [
    "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT UNIQUE, role TEXT, level INTEGER MERGE MAX);
     CREATE TABLE grants (name TEXT PRIMARY KEY, user_id INTEGER REFERENCES users);
     CREATE TABLE notes (text TEXT PRIMARY KEY, user_name TEXT REFERENCES users (name))",
    "ALTER TABLE users ADD COLUMN email TEXT",
];
const INSERT_BOB: &str = "INSERT INTO users VALUES (2, 'Bob', NULL, 5)";
const USERS: &str = "SELECT id, users.name, coalesce(role, '-'), level, coalesce(grants.name, '-')
    FROM users LEFT JOIN grants ON user_id = id ORDER BY id";

fn start_users_remote() -> Remote {
    Remote::start(&USERS_MIGRATIONS, "INSERT INTO users VALUES (1, 'Ann', NULL, 5)")
}

/// Returns a copy of a clone with the uncommitted [`INSERT_BOB`]. The original has then pulled a commit
/// of `pulled_sql`, and has pushed the insert in one commit with `added_sql`.
fn copy_uncommitted_insert(
    remote: &Remote,
    pulled_sql: Option<&str>,
    added_sql: Option<&str>,
) -> TestClone {
    let original = remote.create_clone("original");
    original.run_sql(INSERT_BOB);
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    if let Some(sql) = pulled_sql {
        push_from_new_clone(remote, "third", sql);
        original.try_pull().unwrap();
    }
    added_sql.inspect(|sql| original.run_sql(sql));
    original.commit("insert").unwrap().unwrap();
    original.sync();
    remote.open_clone("copy", remote.get_options())
}

fn push_from_new_clone(remote: &Remote, name: &str, sql: &str) {
    let clone = remote.create_clone(name);
    clone.commit_sql(sql);
    clone.sync();
}

/// Asserts that the sync of `clone` stops at a conflict, and returns [`USERS`] after `winner` has won it.
fn resolve_conflict(remote: &Remote, clone: &TestClone, winner: Side) -> String {
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    clone.abort_merge().unwrap();
    clone.pull(None, ConflictPolicy::Choose(winner)).unwrap();
    assert_converged(remote, &[clone]);
    clone.query(USERS)
}

#[test]
fn write_of_a_copy_conflicts_with_one_that_the_original_has_pulled_or_added() {
    let unseen = Some("UPDATE users SET role = 'unseen' WHERE id = 1");
    for (pulled_sql, added_sql) in [(unseen, None), (None, unseen)] {
        for (sql, winner, expected) in [
            ("UPDATE users SET role = 'own' WHERE id = 1", Side::Ours, "1|Ann|own|5|-"),
            ("DELETE FROM users WHERE id = 1", Side::Theirs, "1|Ann|unseen|5|-"),
        ] {
            let remote = start_users_remote();
            let copy = copy_uncommitted_insert(&remote, pulled_sql, added_sql);
            copy.commit_sql(sql);
            assert_eq!(
                resolve_conflict(&remote, &copy, winner),
                format!("{expected}, 2|Bob|-|5|-")
            );
        }
    }
}

#[test]
fn copy_edits_and_refers_to_its_inherited_row_although_the_original_has_written_others() {
    let unseen = Some("UPDATE users SET role = 'unseen' WHERE id = 1");
    for (pulled_sql, added_sql) in [(unseen, None), (None, unseen)] {
        for is_committed in [false, true] {
            let remote = start_users_remote();
            let copy = copy_uncommitted_insert(&remote, pulled_sql, added_sql);
            copy.run_sql(
                "UPDATE users SET role = 'admin', level = 6 WHERE id = 2;
                 INSERT INTO grants VALUES ('deploy', 2); INSERT INTO notes VALUES ('new', 'Bob')",
            );
            if !is_committed {
                copy.sync();
            }
            copy.commit("edit").unwrap().unwrap();
            assert_converged(&remote, &[&copy]);
            assert_eq!(copy.query(USERS), "1|Ann|unseen|5|-, 2|Bob|admin|6|deploy");
        }
    }
}

#[test]
fn write_of_a_copy_to_its_inherited_row_is_not_lost_to_the_insert_of_the_original() {
    for (sql, expected) in [
        ("DELETE FROM users WHERE id = 2", "1|Ann|unseen|5|-"),
        ("UPDATE users SET id = 3 WHERE id = 2", "1|Ann|unseen|5|-, 3|Bob|-|5|-"),
    ] {
        let remote = start_users_remote();
        let unseen = Some("UPDATE users SET role = 'unseen' WHERE id = 1");
        let copy = copy_uncommitted_insert(&remote, unseen, None);
        copy.commit("insert").unwrap().unwrap();
        copy.commit_sql(sql);
        assert_eq!(resolve_conflict(&remote, &copy, Side::Ours), expected);
    }
}

#[test]
fn merge_rule_does_not_restore_the_inherited_value_that_a_copy_has_replaced() {
    let (remote, sql) = (start_users_remote(), "UPDATE users SET level = 3 WHERE id = 2");
    let copy = copy_uncommitted_insert(&remote, None, Some("DELETE FROM users WHERE id = 1"));
    copy.commit_sql(sql);
    assert_eq!(resolve_conflict(&remote, &copy, Side::Theirs), "2|Bob|-|5|-");
    copy.commit_sql(sql);
    assert_converged(&remote, &[&copy]);
    assert_eq!(copy.query(USERS), "2|Bob|-|3|-");
}

#[test]
fn descendant_of_a_left_out_insert_does_not_reach_another_row_under_its_key() {
    let statements = [
        "UPDATE users SET role = 'admin' WHERE id = 2",
        "DELETE FROM users WHERE id = 2",
        "UPDATE users SET id = 3 WHERE id = 2",
        "INSERT INTO grants VALUES ('deploy', 2)",
    ];
    for sql in statements {
        for version in [1, 2] {
            let remote = start_users_remote();
            let replacement =
                "DELETE FROM users WHERE id = 2; INSERT INTO users VALUES (2, 'Cy', NULL, 5)";
            let copy = copy_uncommitted_insert(&remote, None, Some(replacement));
            copy.commit("insert").unwrap().unwrap();
            if version == 2 {
                remote.upgrade_to(2);
                copy.migrate_to(2);
            }
            copy.commit_sql(sql);
            assert_fails(copy.try_sync(), ErrorCode::Conflict);
            assert_eq!(
                resolve_conflict(&remote, &copy, Side::Theirs),
                "1|Ann|-|5|-, 2|Cy|-|5|-",
                "{sql} at version {version}"
            );
            // This author has seen the row that the remote has.
            copy.commit_sql(sql);
            assert_converged(&remote, &[&copy]);
        }
    }
}

#[test]
fn descendant_that_arrives_after_the_graft_of_a_key_swap_does_not_delete_another_row() {
    let remote = start_users_remote();
    push_from_new_clone(&remote, "third", INSERT_BOB);
    let [original, copy] = create_copies(&remote, &["UPDATE users SET id = 3 - id"]);
    copy_directory(original.get_directory(), &remote.get_path("late"));
    original.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
    original
        .commit_sql("UPDATE users SET id = 3 - id; INSERT INTO users VALUES (3, 'Cy', NULL, 5)");
    original.sync();
    copy.commit_sql("INSERT INTO grants VALUES ('none', NULL)");
    assert_fails(copy.try_sync(), ErrorCode::Conflict);
    copy.sync();

    let late = remote.open_clone("late", remote.get_options());
    late.commit_sql("DELETE FROM users WHERE name = 'Bob'");
    assert_fails(late.try_sync(), ErrorCode::Conflict);
    assert_eq!(
        resolve_conflict(&remote, &late, Side::Theirs),
        "1|Ann|-|5|-, 2|Bob|-|5|-, 3|Cy|-|5|-"
    );
}

#[test]
fn edit_of_the_content_of_an_inherited_row_makes_no_second_row() {
    let (remote, [original, copy]) = copy_uncommitted_changes(EDITS);
    original.commit_sql("INSERT INTO events (kind) VALUES ('other')");
    original.sync();
    copy.commit_sql("UPDATE events SET kind = 'edited'");
    assert_converged(&remote, &[&copy]);
    assert_eq!(copy.query("SELECT kind FROM events ORDER BY kind"), "edited, other");
}
