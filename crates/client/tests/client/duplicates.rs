//! Different rows never fuse because they derive one content key.

use std::collections::BTreeMap;

use anabranch_client::{ConflictKind, ConflictPolicy, ErrorCode, PushOptions, ResetMode, Side};
use itertools::Itertools;
use rand::prelude::*;

use crate::crashes::checker::map_in_parallel;
use crate::scenario::run_scenario;
use crate::support::{Remote, TestClone, assert_converged, assert_fails};

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE events (id TEXT PRIMARY KEY, kind TEXT, weight INTEGER DEFAULT 1 MERGE SUM)",
    "ALTER TABLE events REKEY id ON DUPLICATE KEEP",
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
];

const INSERT: &str = "INSERT INTO events (kind) VALUES ('x')";
const COUNT_QUERY: &str =
    "SELECT kind, count(*), max(weight) FROM events WHERE kind <> 'first' GROUP BY kind";

/// Returns a remote whose table keeps identical rows, and its clones.
fn start_rekeyed<const N: usize>() -> (Remote, [TestClone; N]) {
    let remote =
        Remote::start(&[&MIGRATIONS[..2].join(";")], "INSERT INTO events (kind) VALUES ('first')");
    let clones = std::array::from_fn(|index| remote.create_clone(&format!("clone-{index}")));
    (remote, clones)
}

#[test]
fn every_insert_is_a_row_whichever_clones_and_versions_made_it() {
    let seed_count =
        std::env::var("ANABRANCH_DUPLICATE_SEED_COUNT").map_or(12, |it| it.parse().unwrap());
    map_in_parallel(&(0..seed_count).collect_vec(), |&seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let remote = Remote::start(&MIGRATIONS, "INSERT INTO events VALUES ('0', 'first', 1)");
        let clones = [0, 1, 2, 3].map(|index| remote.create_clone(&format!("clone-{index}")));
        let (mut remote_version, mut expected) = (1, BTreeMap::<_, u32>::new());
        for step in 1..60 {
            let clone = clones.choose(&mut random).unwrap();
            let version = clone.get_status().unwrap().schema_version.0;
            match random.random_range(0..16) {
                0..6 => {
                    let kind = *["x", "y"].choose(&mut random).unwrap();
                    let id = if version == 1 { step.to_string() } else { "NULL".into() };
                    clone.run_sql(&format!("INSERT INTO events VALUES ({id}, '{kind}', 1)"));
                    *expected.entry(kind).or_default() += 1;
                    random.random_bool(0.7).then(|| clone.commit("insert").unwrap());
                }
                6 if remote_version < 3 => {
                    remote_version += 1;
                    remote.upgrade_to(remote_version);
                }
                7 | 8 if version < 3 => _ = clone.migrate_to(version + 1),
                9 => _ = clone.migrate_to(version.max(remote_version)),
                10 | 11 if version == remote_version => _ = clone.try_pull().unwrap(),
                12 | 13 if version == remote_version => {
                    _ = clone.push(PushOptions::default()).unwrap()
                }
                _ if version == remote_version => _ = clone.sync(),
                _ => {}
            }
        }
        (remote_version < 3).then(|| remote.upgrade_to(3));
        for clone in &clones {
            clone.commit("insert").unwrap();
            clone.migrate_to(3);
        }
        assert_converged(&remote, &clones.each_ref());
        let expected = expected.iter().map(|(kind, count)| format!("{kind}|{count}|1")).join(", ");
        assert_eq!(clones[0].query(COUNT_QUERY), expected, "seed {seed}");
    });
}

#[test]
fn later_writes_of_each_side_apply_to_its_own_row() {
    let edits = [
        ("", "x"),
        ("UPDATE events SET kind = '{}' WHERE kind = 'x'", "{}"),
        ("DELETE FROM events WHERE kind = 'x'", ""),
    ];
    let (remote, [first, second]) = start_rekeyed();
    for (first_edit, second_edit) in edits.into_iter().cartesian_product(edits) {
        let mut expected = Vec::new();
        for (clone, name, (sql, kind)) in [(&first, "a", first_edit), (&second, "b", second_edit)] {
            clone.commit_sql(INSERT);
            clone.run_sql(&sql.replace("{}", name));
            clone.commit("edit").unwrap();
            expected.extend((!kind.is_empty()).then(|| kind.replace("{}", name)));
        }
        let first_rows = first.query("SELECT * FROM events");
        first.sync();
        // A row that was edited or deleted does not move. Two deletes leave no row, so they merge.
        let are_both_used = !first_edit.0.is_empty() && !second_edit.0.is_empty();
        if are_both_used && !expected.is_empty() {
            assert_fails(second.try_sync(), ErrorCode::Conflict);
            while second.resolve(Side::Theirs, None, &[]).unwrap().remaining_count > 0 {}
            second.commit_sql(INSERT);
            second.run_sql(&second_edit.0.replace("{}", "b"));
            second.commit("edit").unwrap();
        }
        assert_converged(&remote, &[&first, &second]);
        let kinds = first.query("SELECT kind FROM events WHERE kind <> 'first' ORDER BY kind");
        assert_eq!(kinds, expected.iter().sorted().join(", "));
        let rows = first.query("SELECT * FROM events");
        let has_kept_keys = first_rows.split(", ").all(|row| rows.contains(row));
        let is_first_moved = first_edit.0.is_empty() && !second_edit.0.is_empty();
        assert_eq!(has_kept_keys, !is_first_moved, "{first_rows} became {rows}");
        first.run_sql("DELETE FROM events WHERE kind <> 'first'");
        first.commit("clear").unwrap();
        assert_converged(&remote, &[&first, &second]);
    }
}

#[test]
fn late_insert_leaves_an_edited_row_of_the_same_content_alone() {
    for kind in ["first", "x"] {
        let remote = Remote::start(&MIGRATIONS, "INSERT INTO events VALUES ('0', 'first', 1)");
        let (old, new) = (remote.create_clone("old"), remote.upgrade_to(2));
        new.commit_sql(INSERT);
        new.commit_sql(&format!("UPDATE events SET kind = 'edited' WHERE kind = '{kind}'"));
        let edited_query = "SELECT id FROM events WHERE kind = 'edited'";
        let edited_key = new.query(edited_query);
        old.commit_sql(&format!("INSERT INTO events VALUES ('1', '{kind}', 1)"));
        old.migrate_to(2);
        // Neither a late insert nor an edited row moves.
        if kind == "x" {
            new.sync();
            assert_fails(old.try_sync(), ErrorCode::Conflict);
            assert_eq!(old.resolve(Side::Theirs, None, &[]).unwrap().writes.discarded.len(), 1);
            old.commit_sql(INSERT);
        }
        assert_converged(&remote, &[&new, &old]);
        assert_eq!(old.query("SELECT kind FROM events ORDER BY kind"), "edited, first, x");
        assert_eq!(old.query(edited_query), edited_key);
    }
}

#[test]
fn two_merges_of_the_same_inserts_add_one_copy() {
    for extra_insert_count in [0, 1] {
        let (remote, [author, first, second]) = start_rekeyed();
        author.create_branch("topic", None, true).unwrap();
        author.commit_sql(INSERT);
        author.push(PushOptions::default()).unwrap();
        first.commit_sql(INSERT);
        assert_converged(&remote, &[&first, &second]);
        // With another row, the two merges choose different ordinals.
        (0..extra_insert_count).for_each(|_| _ = second.commit_sql(INSERT));
        for clone in [&first, &second] {
            clone.merge("origin/topic", ConflictPolicy::Stop).unwrap();
        }
        author.merge("origin/main", ConflictPolicy::Stop).unwrap();
        author.push(PushOptions::default()).unwrap();
        assert_converged(&remote, &[&first, &second]);
        first.merge("origin/topic", ConflictPolicy::Stop).unwrap();
        assert_converged(&remote, &[&first, &second]);
        assert_eq!(first.query(COUNT_QUERY), format!("x|{}|1", 2 + extra_insert_count));
    }
}

#[test]
fn clone_separates_more_rows_than_the_remote_would() {
    for row_count in [1500, 12_000] {
        let (remote, clones) = start_rekeyed::<2>();
        for clone in &clones {
            clone.commit_sql(&format!(
                "INSERT INTO events (kind) WITH RECURSIVE series (n) AS
                   (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
                 SELECT n / 2 FROM series"
            ));
            clone.push(PushOptions::default()).unwrap();
            assert_eq!(clone.count_unpushed(), 0);
        }
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(
            clones[0].query("SELECT count(*) - 1, max(weight) FROM events"),
            format!("{}|1", 2 * row_count)
        );
    }
}

#[test]
fn identical_rows_that_violate_a_constraint_conflict() {
    let schema =
        "CREATE TABLE events (id UUID, kind TEXT UNIQUE, CONTENT KEY id ON DUPLICATE KEEP)";
    for side in [Side::Ours, Side::Theirs] {
        let remote = Remote::start(&[schema], "INSERT INTO events (kind) VALUES ('first')");
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        _ = [&first, &second].map(|clone| clone.commit_sql(INSERT));
        first.sync();
        assert_fails(second.try_sync(), ErrorCode::Conflict);
        assert_eq!(second.list_conflicts().unwrap()[0].kind, ConflictKind::Unique);
        second.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[&first, &second]);
        assert_eq!(first.query("SELECT kind FROM events ORDER BY kind"), "first, x");
    }
}

#[test]
fn concurrent_insert_is_no_duplicate_of_an_edited_row() {
    let schema = "CREATE TABLE labels (id UUID, label TEXT, CONTENT KEY id);
        CREATE TABLE uses (label_id UUID REFERENCES labels (id))";
    let insert = "INSERT INTO labels (label) VALUES ('bug')";
    let start = || {
        let remote = Remote::start(&[schema], "INSERT INTO labels (label) VALUES ('first')");
        let [editor, other] = ["editor", "other"].map(|name| remote.create_clone(name));
        _ = [&editor, &other].map(|clone| clone.commit_sql(insert));
        editor.commit_sql("UPDATE labels SET label = 'feature' WHERE label = 'bug'");
        (remote, editor, other)
    };
    for is_editor_first in [true, false] {
        let (remote, editor, other) = start();
        assert_converged(
            &remote,
            &if is_editor_first { [&editor, &other] } else { [&other, &editor] },
        );
        assert_eq!(other.query("SELECT label FROM labels ORDER BY label"), "bug, feature, first");
    }

    // Moving the row would make its child refer to the other label.
    let (_remote, editor, other) = start();
    other.commit_sql("INSERT INTO uses SELECT id FROM labels WHERE label = 'bug'");
    editor.sync();
    assert_fails(other.try_sync(), ErrorCode::Conflict);
}

#[test]
fn revert_of_either_insert_removes_one_row() {
    let (remote, clones) = start_rekeyed::<3>();
    let inserts = clones.each_ref().map(|clone| clone.commit_sql(INSERT));
    // The last row moves twice: in its clone, and then on the remote.
    clones[0].sync();
    clones[2].try_pull().unwrap();
    assert_converged(&remote, &clones.each_ref());
    for insert in inserts {
        let revert = clones[0].revert(&insert.to_string()).unwrap().unwrap();
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(clones[1].query(COUNT_QUERY), "x|2|1");
        clones[0].revert(&revert.to_string()).unwrap().unwrap();
        assert_eq!(clones[0].query(COUNT_QUERY), "x|3|1");
    }
}

/// Returns two clones. The first has moved the insert that is the head of the second, which has not pulled.
fn start_with_moved_insert() -> (Remote, [TestClone; 2]) {
    let (remote, [first, second]) = start_rekeyed();
    _ = [&first, &second].map(|clone| clone.commit_sql(INSERT));
    first.sync();
    second.create_branch("topic", None, true).unwrap();
    second.push(PushOptions::default()).unwrap();
    second.switch_branch("main").unwrap();
    first.merge("origin/topic", ConflictPolicy::Stop).unwrap();
    first.sync();
    assert_eq!(first.query(COUNT_QUERY), "x|2|1");
    (remote, [first, second])
}

#[test]
fn revert_that_is_concurrent_with_the_move_removes_the_row() {
    let (remote, [first, second]) = start_with_moved_insert();
    second.revert("HEAD").unwrap().unwrap();
    assert_converged(&remote, &[&first, &second]);
    assert_eq!(first.query(COUNT_QUERY), "x|1|1");
}

#[test]
fn reset_does_not_fuse_separated_rows() {
    let (remote, [cloned]) = start_rekeyed();
    let local = remote.init("local");
    local.migrate_to(1);
    for clone in [cloned, local] {
        clone.create_branch("topic", None, true).unwrap();
        clone.commit_sql(INSERT);
        clone.switch_branch("main").unwrap();
        clone.commit_sql(INSERT);
        clone.merge("topic", ConflictPolicy::Stop).unwrap();
        // The merge commit has the move. A hard reset replaces it by a separating commit.
        for mode in
            [ResetMode::KeepChanges, ResetMode::Hard, ResetMode::Hard, ResetMode::KeepChanges]
        {
            clone.reset("HEAD~1", mode).unwrap();
            assert_eq!(clone.query_at("HEAD", COUNT_QUERY), "x|2|1");
        }
    }
}

#[test]
fn revert_of_a_moved_row_also_removes_a_concurrent_copy() {
    let (remote, [first, second]) = start_rekeyed();
    first.commit_sql(INSERT);
    first.sync();
    second.commit_sql(INSERT);
    second.create_branch("topic", None, true).unwrap();
    second.merge("origin/main", ConflictPolicy::Stop).unwrap();
    second.revert("main").unwrap().unwrap();
    second.switch_branch("main").unwrap();
    second.sync();
    second.merge("topic", ConflictPolicy::Stop).unwrap();
    assert_converged(&remote, &[&second, &first]);
    assert_eq!(first.query(COUNT_QUERY), "x|1|1");
}

#[test]
fn abort_keeps_rows_that_were_separated_at_the_aborted_version() {
    let migrations = [&MIGRATIONS[..2].join(";"), MIGRATIONS[2]];
    let remote = Remote::start(&migrations, "INSERT INTO events (kind) VALUES ('first')");
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    second.migrate_to(2);
    second.commit_sql(INSERT);
    second.commit_sql(INSERT);
    first.commit_sql(INSERT);
    first.sync();
    second.try_pull().unwrap();
    assert_eq!(second.abort_migration().unwrap().skipped_commits, []);
    assert_eq!(second.query(COUNT_QUERY), "x|3|1");
    assert_converged(&remote, &[&second, &first]);
    assert_eq!(first.query(COUNT_QUERY), "x|3|1");
}

#[test]
fn reset_of_a_revert_does_not_fuse_the_restored_row() {
    for (mode, row_count) in [(ResetMode::Hard, 2), (ResetMode::KeepChanges, 1)] {
        let (remote, [first, second]) = start_rekeyed();
        _ = [&first, &second].map(|clone| clone.commit_sql(INSERT));
        first.sync();
        second.revert("HEAD").unwrap().unwrap();
        second.try_pull().unwrap();
        second.reset("HEAD~1", mode).unwrap();
        assert_eq!(second.query_at("HEAD", COUNT_QUERY), "x|2|1");
        assert_eq!(second.query(COUNT_QUERY), format!("x|{row_count}|1"));
        first.commit_sql(INSERT);
        first.sync();
        second.sync();
        second.commit("revert").unwrap();
        assert_converged(&remote, &[&second, &first]);
        assert_eq!(first.query(COUNT_QUERY), format!("x|{}|1", row_count + 1));
    }
}

#[test]
fn restore_that_is_concurrent_with_the_move_adds_no_row() {
    let (remote, [first, second]) = start_with_moved_insert();
    (0..2).for_each(|_| _ = second.revert("HEAD").unwrap().unwrap());
    assert_converged(&remote, &[&first, &second]);
    assert_eq!(first.query(COUNT_QUERY), "x|2|1");
}

#[test]
fn restored_insert_of_an_older_version_does_not_fuse_with_a_newer_one() {
    let remote = Remote::start(&MIGRATIONS, "INSERT INTO events VALUES ('0', 'first', 1)");
    let clone = remote.create_clone("clone");
    clone.commit_sql("INSERT INTO events VALUES ('1', 'x', 1)");
    let revert = clone.revert("HEAD").unwrap().unwrap();
    clone.sync();
    let other = remote.upgrade_to(2);
    clone.migrate_to(2);
    clone.commit_sql(INSERT);
    clone.sync();
    clone.revert(&revert.to_string()).unwrap().unwrap();
    assert_eq!(clone.query(COUNT_QUERY), "x|2|1");
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query(COUNT_QUERY), "x|2|1");
}

const KEEP_SCHEMA: &str = "
    CREATE TABLE events (id UUID, kind TEXT, severity INTEGER MERGE MAX, CONTENT KEY id ON DUPLICATE KEEP);
    CREATE TABLE notes (id TEXT PRIMARY KEY, event_id UUID REFERENCES events (id))";
const KEEP_ROWS: &str = "INSERT INTO events (kind, severity) VALUES ('first', 0)";
const INSERT_EVENT: &str = "INSERT INTO events (kind, severity) VALUES ('x', 1)";
const EVENT_QUERY: &str = "SELECT kind, severity FROM events WHERE kind <> 'first' ORDER BY 1, 2";

#[test]
fn write_to_a_moved_row_does_not_reach_the_row_that_has_its_old_key() {
    for (write, expected) in [
        ("DELETE FROM events WHERE kind = 'x'", "edited|1"),
        ("UPDATE events SET kind = 'ours' WHERE kind = 'x'", "edited|1, ours|1"),
    ] {
        let script = format!(
            "a push {INSERT_EVENT}
             a push UPDATE events SET kind = 'edited' WHERE kind = 'x'
             b commit {INSERT_EVENT}
             b push
             remote {EVENT_QUERY} => edited|1, x|1
             b push {write}
             remote {EVENT_QUERY} => {expected}"
        );
        run_scenario(KEEP_SCHEMA, KEEP_ROWS, &script);
    }
}

#[test]
fn edited_rows_that_cannot_be_separated_conflict() {
    let edit = "UPDATE events SET severity = 5 WHERE kind = 'x'";
    for (editor, side, expected, note_count) in [
        // The row that no commit has edited or referred to moves.
        ("b commit", "", "x|1, x|5", 1),
        ("a push", "ours", "x|1", 1),
        ("a push", "theirs", "x|5", 0),
    ] {
        let choice = match side {
            "" => "b sync\nb SELECT severity FROM notes JOIN events ON event_id = events.id => 5"
                .to_owned(),
            _ => format!("b sync => conflict\nb conflicts => existence\nb choose {side}"),
        };
        let script = format!(
            "a push {INSERT_EVENT}
             b commit {INSERT_EVENT}
             {editor} {edit}
             b commit INSERT INTO notes SELECT 'note', id FROM events WHERE kind = 'x'
             {choice}
             remote {EVENT_QUERY} => {expected}
             remote SELECT count(*) FROM notes => {note_count}"
        );
        run_scenario(KEEP_SCHEMA, KEEP_ROWS, &script);
    }
}

#[test]
fn rows_that_cannot_be_separated_conflict_across_versions() {
    let note = "INSERT INTO notes SELECT 'note', id FROM events WHERE kind = 'x'";
    let edit = "UPDATE events SET severity = 5 WHERE kind = 'x'";
    let migration = "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";
    let late_insert = format!("b migrate\nc commit {INSERT_EVENT}\nc migrate\nc sync");
    let newer_insert = format!("a push {INSERT_EVENT}");
    for (commits, resolution, expected) in [
        (&late_insert, "b sync => conflict\nb resolve ours", "x|5"),
        (&late_insert, "b sync => conflict\nb resolve theirs", "x|1"),
        // The newer insert is not used, so it moves.
        (
            &newer_insert,
            "b sync\nb SELECT severity FROM notes JOIN events ON event_id = events.id => 5",
            "x|1, x|5",
        ),
    ] {
        let script = format!(
            "a publish {migration}
             {commits}
             b commit {INSERT_EVENT}
             b commit {edit}
             b commit {note}
             b migrate
             {resolution}
             b sync
             remote {EVENT_QUERY} => {expected}"
        );
        run_scenario(KEEP_SCHEMA, KEEP_ROWS, &script);
    }
}

#[test]
fn revision_before_a_separating_commit_has_both_rows() {
    for (delivery, start) in [
        ("b sync", "b branch task HEAD~1\nb switch task"),
        ("b pull", "b branch task HEAD~1\nb switch task"),
        ("b sync", "b branch task\nb switch task\nb reset --hard HEAD~1"),
        (
            "b commit INSERT INTO unrelated VALUES (1)\nb sync",
            "b branch task HEAD~2\nb switch task",
        ),
    ] {
        let script = format!(
            "b commit {INSERT}
            a push {INSERT}
            {delivery}
            {start}
            b {COUNT_QUERY} => x|2|1
            b commit UPDATE events SET weight = weight + 1
            b switch main
            b merge task
            b sync
            remote SELECT weight FROM events WHERE kind = 'x' => 2, 2"
        );
        run_scenario(&MIGRATIONS.join(";"), "INSERT INTO events (kind) VALUES ('first')", &script);
    }
}

#[test]
fn copy_that_lacks_an_edit_yields_to_the_concurrent_copy_that_has_it() {
    let schema =
        "CREATE TABLE t (id UUID, peak INTEGER MERGE MAX, CONTENT KEY id ON DUPLICATE KEEP)";
    for merges in ["a switch x\na merge main", "a merge x"] {
        let script = format!(
            "a branch x
             a commit INSERT INTO t (peak) VALUES (50)
             a switch x
             a commit INSERT INTO t (peak) VALUES (50)
             a branch edited
             a merge main
             a switch edited
             a commit UPDATE t SET peak = 7 WHERE peak = 50
             a switch main
             a merge edited
             {merges}
             a SELECT peak FROM t ORDER BY peak => 1, 7, 50"
        );
        run_scenario(schema, "INSERT INTO t (peak) VALUES (1)", &script);
    }
}

#[test]
fn copy_with_a_reverted_edit_yields_to_the_concurrent_copy_without_it() {
    let schema = "CREATE TABLE t (id UUID, peak INTEGER, CONTENT KEY id ON DUPLICATE KEEP)";
    for merges in ["a switch x\na merge main", "a merge x"] {
        let script = format!(
            "a branch x
             a commit INSERT INTO t (peak) VALUES (50)
             a switch x
             a commit INSERT INTO t (peak) VALUES (50)
             a commit UPDATE t SET peak = 7 WHERE peak = 50
             a branch reverted
             a merge main
             a switch reverted
             a revert HEAD
             a switch main
             a merge reverted
             {merges}
             a SELECT peak FROM t ORDER BY peak => 1, 50, 50"
        );
        run_scenario(schema, "INSERT INTO t (peak) VALUES (1)", &script);
    }
}

#[test]
fn reverts_of_the_moved_and_of_the_kept_insert_need_no_choice() {
    let script = format!(
        "a push {INSERT}
         b commit {INSERT}
         b branch insertion
         b sync
         b revert insertion
         a revert HEAD
         c push INSERT INTO events (kind) VALUES ('y')
         b sync
         a sync
         remote {COUNT_QUERY} => y|1|1"
    );
    let script = [&script, &script.replace("b sync\n         a sync", "a sync\nb sync")];
    for script in script.iter().flat_map(|it| [it.to_string(), it.replacen("b sync", "b pull", 1)])
    {
        run_scenario(
            &MIGRATIONS[..2].join(";"),
            "INSERT INTO events (kind) VALUES ('first')",
            &script,
        );
    }
}

#[test]
fn late_inserts_that_collide_at_two_versions_all_stay() {
    let script = format!(
        "b commit {INSERT}
         c commit {INSERT}
         a push {INSERT}
         all migrate
         a push {INSERT}
         b commit {INSERT}
         c commit {INSERT}
         b pull
         c sync
         b sync
         remote {COUNT_QUERY} => x|6|1"
    );
    run_scenario(&MIGRATIONS[..2].join(";"), "INSERT INTO events (kind) VALUES ('first')", &script);
}

#[test]
fn delete_of_an_identical_row_conflicts_with_an_unseen_write_to_its_source() {
    let insert = "INSERT INTO events (id, kind) VALUES ('2', 'x')";
    let update_twice = |id| {
        format!(
            "UPDATE events SET kind = 'y' WHERE id = '{id}'
            b commit UPDATE events SET kind = 'x' WHERE id = '{id}'"
        )
    };
    // The delete removes the last ordinal, whose source is row 2.
    for (late, is_conflict) in
        [(insert.to_owned(), true), (update_twice(2), true), (update_twice(1), false)]
    {
        for (first, second, winner_count) in [("a", "b", 1), ("b", "a", 2)] {
            let script = format!(
                "a push {insert}
                {}
                b commit {late}
                a publish {}
                a commit DELETE FROM events WHERE id = (SELECT max(id) FROM events)
                b migrate
                {first} sync
                {second} sync{}
                {second} pull theirs
                {second} sync
                remote SELECT count(*) FROM events => {}",
                if late == insert { "c sync" } else { "b sync" },
                MIGRATIONS[1],
                if is_conflict { " => conflict" } else { "" },
                if is_conflict { winner_count } else { 1 },
            );
            run_scenario(MIGRATIONS[0], "INSERT INTO events (id, kind) VALUES ('1', 'x')", &script);
        }
    }
}

#[test]
fn late_insert_is_no_duplicate_of_an_edited_row() {
    let (insert, query) =
        ("INSERT INTO events (kind) VALUES ('x')", "SELECT kind FROM events ORDER BY 1");
    for (rule, prelude) in [("FAIL", ""), ("COLLAPSE", ""), ("FAIL", "a sync\n")] {
        for (first, second, expected) in [("a", "b", "edited, first"), ("b", "a", "first, x")] {
            let script = format!(
                "a publish ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE {rule}
                a commit {insert}
                {prelude}a commit UPDATE events SET kind = 'edited' WHERE kind = 'x'
                b commit INSERT INTO events (id, kind) VALUES ('1', 'x')
                b migrate
                {first} sync
                {second} sync => conflict
                {second} pull theirs
                {second} sync
                remote {query} => {expected}"
            );
            run_scenario(MIGRATIONS[0], "INSERT INTO events VALUES ('0', 'first', 1)", &script);
        }
    }
}

/// A move yields to a concurrent revert only if no user has written to the copy or referred to it.
#[test]
fn choice_between_a_revert_and_a_child_of_the_moved_row_lists_both() {
    let schema = "CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
        CREATE TABLE notes (id INTEGER PRIMARY KEY, event UUID REFERENCES events ON DELETE CASCADE)";
    let query = "SELECT count(*), count(notes.id) FROM events LEFT JOIN notes ON event = events.id";
    for (side, rows, expected) in
        [(Side::Ours, "1|1", ["notes", ""]), (Side::Theirs, "2|2", ["", "events, events, notes"])]
    {
        let remote = Remote::start(&[schema], "INSERT INTO notes VALUES (0, NULL)");
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        _ = [&first, &second].map(|clone| clone.commit_sql(INSERT));
        first.sync();
        second.create_branch("topic", None, true).unwrap();
        second.push(PushOptions::default()).unwrap();
        second.switch_branch("main").unwrap();
        first.merge("origin/topic", ConflictPolicy::Stop).unwrap();
        for id in [1, 2] {
            first.commit_sql(&format!(
                "INSERT INTO notes SELECT {id}, min(id) FROM events WHERE NOT EXISTS (SELECT 1 FROM notes WHERE event = events.id)"
            ));
        }
        first.sync();
        second.revert("HEAD").unwrap().unwrap();
        assert_fails(second.try_sync(), ErrorCode::Conflict);
        let report = second.resolve(side, None, &[]).unwrap();
        assert_eq!(report.remaining_count, 0);
        let tables = [&report.writes.discarded, &report.writes.kept]
            .map(|writes| writes.iter().map(|it| &it.table).sorted().join(", "));
        assert_converged(&remote, &[&second, &first]);
        assert_eq!(tables, expected, "{side:?}");
        assert_eq!(first.query(query), rows, "{side:?}");
    }
}
