//! An update conflicts with a concurrent delete even if the key has been inserted again.

use anabranch_client::{ConflictKind, ErrorCode, ResetMode, Side};
use itertools::iproduct;

use crate::crashes::checker::map_in_parallel;
use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, TestClone, assert_converged, assert_fails};

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE stock (id TEXT PRIMARY KEY, status TEXT MERGE LATEST, quantity INTEGER DEFAULT 0 MERGE SUM)",
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
];

const INSERT: &str = "INSERT INTO stock VALUES ('1', 'open', 5)";

/// Commits each of `statements`, and migrates before the one with `migration_index` or at the end.
fn commit_all(clone: &TestClone, statements: &[&str], migration_index: usize) {
    statements[..migration_index].iter().for_each(|sql| _ = clone.commit_sql(sql));
    clone.migrate_to(2);
    statements[migration_index..].iter().for_each(|sql| _ = clone.commit_sql(sql));
}

#[test]
fn reinsert_stands_against_an_older_resolution_that_follows_the_delete() {
    let schema = "CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, title TEXT)";
    for (migration, key) in [(MIGRATIONS[1], "'1'"), ("ALTER TABLE t REKEY id FROM (name)", "NULL")]
    {
        for [first, second] in [["a", "b"], ["b", "a"]] {
            let script = format!(
                "b commit UPDATE t SET title = 'b'
                 a push UPDATE t SET title = 'a'
                 a publish {migration}
                 a push DELETE FROM t
                 a commit INSERT INTO t VALUES ({key}, 'x', 'new')
                 b migrate
                 b sync => conflict
                 b attempt UPDATE t SET title = 'a'
                 b conflicts => existence
                 b resolve theirs
                 {first} sync
                 {second} sync
                 remote SELECT name, title FROM t => x|new"
            );
            run_scenario(schema, "INSERT INTO t VALUES ('1', 'x', 'old')", &script);
        }
    }
}

#[test]
fn update_conflicts_with_delete_and_reinsert_in_any_order_and_at_any_versions() {
    let updates = [
        ("UPDATE stock SET quantity = quantity - 5", "1|open|0"),
        ("UPDATE stock SET status = 'closed'", "1|closed|5"),
    ];
    let cases = iproduct!(updates, 0..=1, 0..=2, [false, true], [Side::Ours, Side::Theirs]);
    map_in_parallel(&Vec::from_iter(cases), |&case| {
        let ((update, updated_row), update_index, delete_index, is_update_first, side) = case;
        let remote = Remote::start(&MIGRATIONS, INSERT);
        let [updater, deleter] = ["updater", "deleter"].map(|name| remote.create_clone(name));
        remote.upgrade_to(2);
        commit_all(&updater, &[update], update_index);
        commit_all(&deleter, &["DELETE FROM stock", INSERT], delete_index);
        let [first, second] =
            if is_update_first { [&updater, &deleter] } else { [&deleter, &updater] };
        first.sync();
        assert_fails(second.try_sync(), ErrorCode::Conflict);
        assert_eq!(second.list_conflicts().unwrap()[0].kind, ConflictKind::Existence);

        second.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[first, second]);
        let does_update_win = is_update_first == (side == Side::Theirs);
        assert_eq!(
            first.query("SELECT * FROM stock"),
            if does_update_win { updated_row } else { "1|open|5" },
            "{case:?}"
        );
    });
}

#[test]
fn update_of_the_reinserted_row_merges() {
    let remote = Remote::start(&MIGRATIONS, INSERT);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    first.commit_sql("DELETE FROM stock");
    first.commit_sql(INSERT);
    assert_converged(&remote, &[&first, &second]);
    _ = [&first, &second].map(|clone| clone.commit_sql("UPDATE stock SET quantity = quantity - 1"));
    assert_converged(&remote, &[&first, &second]);
    assert_eq!(first.query("SELECT * FROM stock"), "1|open|3");
}

#[test]
fn delete_does_not_remove_a_concurrently_reinserted_row_at_any_versions() {
    map_in_parallel(&Vec::from_iter(iproduct!(0..=1, 0..=2)), |&(delete_index, reinsert_index)| {
        let remote = Remote::start(&MIGRATIONS, INSERT);
        let [deleter, inserter] = ["deleter", "inserter"].map(|name| remote.create_clone(name));
        remote.upgrade_to(2);
        commit_all(&deleter, &["DELETE FROM stock"], delete_index);
        commit_all(&inserter, &["DELETE FROM stock", INSERT], reinsert_index);
        inserter.sync();
        // Two deletes of the older version merge there, and leave the key free at the newer one.
        if (delete_index, reinsert_index) != (1, 1) {
            assert_fails(deleter.try_sync(), ErrorCode::Conflict);
            deleter.resolve(Side::Theirs, None, &[]).unwrap();
        }
        assert_converged(&remote, &[&deleter, &inserter]);
        assert_eq!(deleter.query("SELECT * FROM stock"), "1|open|5");
    });
}

#[test]
fn revert_of_an_increment_of_the_deleted_row_is_refused() {
    let remote = Remote::start(&MIGRATIONS, INSERT);
    let clone = remote.create_clone("clone");
    commit_all(
        &clone,
        &["UPDATE stock SET quantity = quantity + 1", "DELETE FROM stock", INSERT],
        1,
    );
    assert_fails(clone.revert("HEAD~2"), ErrorCode::Conflict);
    assert_eq!(clone.query("SELECT * FROM stock"), "1|open|5");
}

#[test]
fn revert_of_an_update_of_the_deleted_row_does_not_reach_the_reinserted_one() {
    let endings = [
        "b revert HEAD\n b sync\n a stop => existence: t 1\n a choose ours\n remote SELECT * FROM t => 1|new",
        "a push UPDATE t SET title = 'newer'\n b revert HEAD\n b stop => existence: t 1\n b choose theirs
         b SELECT * FROM t => 1|newer",
        "a revert HEAD~2 => conflict\n a sync\n remote SELECT * FROM t => 1|new",
    ];
    map_in_parallel(&endings, |ending| {
        run_scenario_with_migrations(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT)",
            "INSERT INTO t VALUES (1, 'initial')",
            &format!(
                "a push UPDATE t SET title = 'updated'
                b sync
                a commit DELETE FROM t
                a commit INSERT INTO t VALUES (1, 'new')
                {ending}"
            ),
        );
    });
}

#[test]
fn reinsert_in_the_commit_of_its_delete_is_no_decrement() {
    for (should_pull, should_reset) in iproduct!([false, true], [false, true]) {
        let remote = Remote::start(&MIGRATIONS, INSERT);
        let [reverter, inserter] = ["reverter", "inserter"].map(|name| remote.create_clone(name));
        let increment = reverter.commit_sql("UPDATE stock SET quantity = quantity + 1");
        assert_converged(&remote, &[&reverter, &inserter]);
        inserter.run_sql("DELETE FROM stock");
        inserter.run_sql(INSERT);
        reverter.commit_sql("INSERT INTO stock VALUES ('2', 'open', 0)");
        reverter.sync();
        should_pull.then(|| inserter.try_pull().unwrap());
        inserter.commit("reinsert").unwrap();
        if should_reset {
            inserter.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
            inserter.commit("reinsert").unwrap();
        }
        reverter.revert(&increment.to_string()).unwrap().unwrap();
        reverter.sync();
        assert_fails(inserter.try_sync(), ErrorCode::Conflict);
        assert_eq!(inserter.list_conflicts().unwrap()[0].kind, ConflictKind::Existence);
        inserter.resolve(Side::Ours, None, &[]).unwrap();
        assert_converged(&remote, &[&reverter, &inserter]);
        assert_eq!(reverter.query("SELECT quantity FROM stock WHERE id = '1'"), "5");
    }
}

#[test]
fn late_update_conflicts_with_a_newer_delete_although_no_version_inherits_it() {
    let schema = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT, summary TEXT)";
    let (compute, drop) =
        ("UPDATE notes SET body = upper(body)", "ALTER TABLE notes DROP COLUMN body");
    let read_and_drop = format!("UPDATE notes SET summary = upper(body); {drop}");
    for (before_delete, after_delete, expected) in [
        (MIGRATIONS[1], compute, " => conflict"),
        (MIGRATIONS[1], drop, " => conflict"),
        (compute, MIGRATIONS[1], " => conflict"),
        (&read_and_drop, MIGRATIONS[1], " => conflict"),
        (drop, MIGRATIONS[1], ""),
    ] {
        for side in ["ours", "theirs"] {
            let row_count = usize::from(side == "ours" && !expected.is_empty());
            let script = format!(
                "b commit UPDATE notes SET body = 'b'
                 a push UPDATE notes SET body = 'a'
                 a publish {before_delete}
                 a push DELETE FROM notes
                 a publish {after_delete}
                 b migrate
                 b sync{expected}
                 b pull {side}
                 b sync
                 remote SELECT count(*) FROM notes => {row_count}"
            );
            run_scenario(schema, "INSERT INTO notes VALUES (1, 'old', NULL)", &script);
        }
    }
}
