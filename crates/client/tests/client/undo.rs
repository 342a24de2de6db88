//! `revert`, `reset` and `migrate abort` lose no write and apply none twice.

mod aborts;

use anabranch_client::{ConflictPolicy, ErrorCode, ResetMode, RowDifference, Side};

use crate::scenario::{resolve_with_checked_refusal, run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, assert_fails, copy_directory};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, peak INTEGER MERGE MAX,
    state TEXT MERGE LATEST, total INTEGER NOT NULL DEFAULT 0 MERGE SUM)";
const ROW: &str = "INSERT INTO t VALUES (1, 'first', 4, 'open', 0)";
const INSERT_MANY: &str = "INSERT INTO t (id) WITH RECURSIVE s (n) AS \
    (SELECT 2 UNION ALL SELECT n + 1 FROM s WHERE n < 12000) SELECT n FROM s";

#[test]
fn two_reverts_of_one_commit_count_once() {
    for sql in ["DELETE FROM t", "UPDATE t SET total = total + 3"] {
        let script = format!(
            "a commit UPDATE t SET total = 5
             a push {sql}
             b sync
             a revert HEAD
             b revert HEAD
             a sync
             b sync
             remote SELECT total FROM t => 5"
        );
        run_scenario_with_migrations(SCHEMA, ROW, &script);
    }
}

#[test]
fn revert_undoes_a_commit_that_wrote_one_cell_twice_and_can_itself_be_reverted() {
    let script = "
        a edit UPDATE t SET title = 'second'; INSERT INTO t (id) VALUES (2)
        a commit UPDATE t SET title = 'third'
        a revert HEAD
        a SELECT title FROM t => first
        a sync
        a revert HEAD
        a sync
        remote SELECT title FROM t => third, third";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

#[test]
fn revert_keeps_later_writes_under_a_rule_and_conflicts_with_the_others() {
    let script = "
        a commit UPDATE t SET title = 'second', peak = 1, state = 'started', total = 1
        a commit UPDATE t SET peak = 2, state = 'closed', total = 3
        a commit UPDATE t SET title = 'third'
        a revert HEAD~2 => conflict
        a revert HEAD
        a revert HEAD~3
        a sync
        remote SELECT * FROM t => 1|first|2|closed|2";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

#[test]
fn revert_conflicts_with_a_concurrent_write_that_builds_on_the_commit() {
    for (side, expected) in [("ours", "1|first"), ("theirs", "1|first, 2|edited")] {
        let script = format!(
            "a push INSERT INTO t (id) VALUES (2)
             b sync
             a revert HEAD
             b push UPDATE t SET title = 'edited' WHERE id = 2
             a sync => conflict
             a choose {side}
             remote SELECT id, title FROM t => {expected}"
        );
        run_scenario_with_migrations(SCHEMA, ROW, &script);
    }
}

#[test]
fn revert_follows_an_insert_that_took_another_key() {
    let schema =
        "CREATE TABLE t (id TEXT PRIMARY KEY, kind TEXT); ALTER TABLE t REKEY id ON DUPLICATE KEEP";
    let script = "
        a push INSERT INTO t (kind) VALUES ('twin')
        b push INSERT INTO t (kind) VALUES ('twin')
        b SELECT count(*) FROM t => 3
        b revert HEAD~1
        b sync
        remote SELECT count(*) FROM t => 2
        b revert HEAD
        b sync
        remote SELECT count(*) FROM t => 3";
    run_scenario(schema, "INSERT INTO t (kind) VALUES ('other')", script);
}

#[test]
fn reverting_a_revert_does_not_restore_what_a_resolution_retracted() {
    let script = "
        a push UPDATE t SET title = 'a'
        b commit UPDATE t SET title = 'b', total = 5
        b branch mine
        b choose theirs
        b revert mine
        b SELECT title, total FROM t => a|0
        b revert HEAD
        b sync
        remote SELECT title, total FROM t => a|5";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn revert_refuses_a_commit_of_another_branch() {
    let script = "
        a branch other
        a commit UPDATE t SET total = 5
        a switch other
        a revert main => refused";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn revert_of_a_bulk_write_keeps_other_increments() {
    let script = format!(
        "a commit {INSERT_MANY}
         a push UPDATE t SET total = total + 1
         b push UPDATE t SET total = total + 5
         a revert HEAD
         a sync
         remote SELECT count(*), sum(total) FROM t => 12000|5"
    );
    run_scenario(SCHEMA, ROW, &script);
}

#[test]
fn revert_is_shown_as_the_inverse_and_loses_a_concurrent_claim() {
    let remote = Remote::start(&[SCHEMA], ROW);
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    clone.commit_sql("UPDATE t SET state = 'ready'");
    clone.sync();
    other.sync();
    let id = clone.revert("HEAD").unwrap().unwrap();
    assert_eq!(clone.revert("HEAD~1").unwrap(), None);
    let mut shown = Vec::<RowDifference>::new();
    let mut visit = |difference| {
        shown.push(difference);
        Ok(())
    };
    clone.show("HEAD", &mut visit).unwrap();
    assert_eq!(shown[0].after, Some(vec![("state".into(), "open".into())]));
    let newest = clone.read_row_history(None, "t", &["1"]).unwrap().next().unwrap().unwrap();
    assert_eq!((newest.commit.id, &[newest.difference][..]), (id, &shown[..]));
    clone.sync();
    assert_fails(
        other.claim("UPDATE t SET title = 'mine' WHERE state = 'ready'"),
        ErrorCode::Conflict,
    );
}

#[test]
fn reset_refuses_to_recommit_a_commit_that_was_merged_from_the_remote() {
    let script = "
        a commit INSERT INTO t (id) VALUES (2)
        a branch before
        b push UPDATE t SET total = total + 5
        a merge origin/main
        a reset before => refused
        a reset HEAD~1
        a commit
        a sync
        remote SELECT id, total FROM t => 1|5, 2|0";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

#[test]
fn reset_commit_that_another_branch_has_applies_once() {
    let script = "
        a commit UPDATE t SET total = total + 5
        a branch other
        a commit UPDATE t SET total = total + 2
        a reset HEAD~2
        a SELECT total, (SELECT count(*) FROM anabranch_log) FROM t => 7|1
        a commit
        a merge other
        a sync
        remote SELECT total FROM t => 7";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

/// Runs `script`, after which the last commit of `a` adds 5 and is on the remote, and resets that commit.
fn assert_pushed_commit_applies_once(script: &str) {
    let script = format!(
        "{script}
         a reset HEAD~1
         a commit
         a switch main
         a sync
         remote SELECT total FROM t WHERE id = 1 => 5"
    );
    run_scenario(SCHEMA, ROW, &script);
}

/// `a` merges one entry with two commits, of which the first is `HEAD~2`.
const MERGE_ENTRY: &str = "
    a commit INSERT INTO t (id) VALUES (2)
    b commit UPDATE t SET total = total + 5
    b push UPDATE t SET title = 'b'
    a merge origin/main";

#[test]
fn pushed_commit_applies_once_after_a_hard_reset_into_its_entry() {
    assert_pushed_commit_applies_once(&format!("{MERGE_ENTRY}\n a reset --hard HEAD~2"));
}

#[test]
fn pushed_commit_applies_once_on_a_branch_that_starts_within_its_entry() {
    assert_pushed_commit_applies_once(&format!(
        "{MERGE_ENTRY}
         a branch part HEAD~2
         a reset --hard HEAD~3
         a merge part
         a branch -D part"
    ));
}

#[test]
fn pushed_commit_applies_once_after_a_merge_of_a_part_of_its_entry() {
    assert_pushed_commit_applies_once(
        "b commit UPDATE t SET total = total + 5
         b push UPDATE t SET title = 'b'
         a merge origin/main~1",
    );
}

#[test]
fn commit_that_another_branch_pushed_applies_once() {
    for commands in ["a branch other\n a push", "a push\n a branch other"] {
        assert_pushed_commit_applies_once(&format!(
            "a commit UPDATE t SET total = total + 5
             {commands}
             a switch other
             a branch -D main
             a branch main other~1
             a switch main
             a merge other
             a branch -D other"
        ));
    }
}

#[test]
fn commit_that_was_merged_between_two_pushes_applies_once() {
    assert_pushed_commit_applies_once(
        "a branch other
         a switch other
         a commit UPDATE t SET total = total + 5
         a switch main
         a push UPDATE t SET title = 'a'
         a merge other
         a sync
         a reset --hard other
         a branch -D other",
    );
}

#[test]
fn commit_that_only_another_remote_branch_has_applies_once() {
    let script = "
        a commit UPDATE t SET total = total + 5
        a branch topic
        a switch topic
        a sync
        a switch main
        a branch -D topic
        a reset HEAD~1
        a commit
        a merge origin/topic
        a sync
        remote SELECT total FROM t => 5";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn reset_commit_that_a_branch_with_a_shorter_log_has_merged_applies_once() {
    let script = "
        a branch other
        a push UPDATE t SET title = 'second'
        a push UPDATE t SET title = 'third'
        a commit UPDATE t SET total = total + 5
        a switch other
        a merge main
        a switch main
        a reset HEAD~1
        a commit
        a merge other
        a sync
        remote SELECT total FROM t => 5";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn commit_that_a_copy_of_the_clone_pushed_applies_once() {
    for should_fetch in [true, false] {
        let remote = Remote::start(&[SCHEMA], ROW);
        let original = remote.create_clone("original");
        original.commit_sql("UPDATE t SET total = total + 5");
        copy_directory(original.get_directory(), &remote.get_path("copy"));
        remote.open_clone("copy", remote.get_options()).sync();
        if should_fetch {
            original.fetch(None).unwrap();
        }
        original.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
        original.commit("again").unwrap();
        original.sync();
        assert_eq!(remote.create_clone("new").query("SELECT total FROM t"), "5");
    }
}

#[test]
fn squash_that_equals_its_first_commit_is_reported_if_a_copy_pushed_two_originals() {
    for is_committed in [true, false] {
        let remote = Remote::start(&[SCHEMA], ROW);
        let original = remote.create_clone("original");
        original.commit_sql("UPDATE t SET total = total + 1");
        original.commit_sql("UPDATE t SET total = total + 1");
        copy_directory(original.get_directory(), &remote.get_path("copy"));
        remote.open_clone("copy", remote.get_options()).sync();
        original.run_sql("UPDATE t SET total = total - 1");
        if is_committed {
            original.commit("third").unwrap();
        }
        let revision = if is_committed { "HEAD~3" } else { "HEAD~2" };
        original.reset(revision, ResetMode::KeepChanges).unwrap();
        original.commit("squash").unwrap();
        assert_fails(original.try_pull(), ErrorCode::Conflict);
        original.sync();
        assert_eq!(original.query("SELECT total FROM t"), "2");
    }
}

#[test]
fn reverted_commit_that_a_copy_pushed_with_another_message_is_reported() {
    let remote = Remote::start(&[SCHEMA], ROW);
    let original = remote.create_clone("original");
    original.commit_sql("UPDATE t SET total = total + 5");
    copy_directory(original.get_directory(), &remote.get_path("copy"));
    remote.open_clone("copy", remote.get_options()).sync();
    original.reset("HEAD~1", ResetMode::KeepChanges).unwrap();
    original.commit("again").unwrap();
    original.revert("HEAD").unwrap();
    assert_fails(original.try_pull(), ErrorCode::Conflict);
    original.sync();
    assert_eq!(original.query("SELECT total FROM t"), "5");
}

#[test]
fn revision_before_the_retraction_of_a_replayed_commit_is_readable() {
    let remote = Remote::start(&[SCHEMA, "ALTER TABLE t ADD COLUMN remark TEXT"], ROW);
    let clone = remote.create_clone("clone");
    clone.migrate_to(2);
    clone.commit_sql("UPDATE t SET title = 'replayed'");
    clone.commit_sql("UPDATE t SET remark = 'kept'");
    clone.abort_migration().unwrap();
    assert_eq!(clone.query_at("aborted-migration-2~1", "SELECT remark FROM t"), "kept");
}

#[test]
fn reset_removes_a_commit_of_a_deleted_branch_that_the_remote_refused() {
    let script = "
        a commit UPDATE t SET title = 'a'
        a branch other
        b push UPDATE t SET title = 'b'
        a push => conflict
        a branch -D other
        a reset HEAD~1
        a commit
        a SELECT count(*) FROM anabranch_log => 2";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn abort_does_not_replay_a_commit_that_a_deleted_branch_pushed() {
    let script = "
        a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
        a commit UPDATE t SET total = total + 5
        a branch topic
        a switch topic
        a publish
        a switch main
        a branch -D topic
        a abort
        a publish
        a merge origin/topic
        a sync
        remote SELECT total FROM t => 5";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn abort_does_not_copy_the_older_commits_of_an_upgraded_remote_branch() {
    let script = "
        a branch topic
        a switch topic
        a sync
        b push UPDATE t SET total = total + 2
        b push UPDATE t SET total = total + 3
        b publish CREATE TABLE aborted (id TEXT PRIMARY KEY)
        b push UPDATE t SET total = total + 10
        a apply
        a merge origin/main
        a abort
        a SELECT total FROM t => 5
        a sync
        a publish
        a merge origin/main
        a sync
        b merge origin/topic
        b sync
        remote SELECT total FROM t => 15";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn reset_revert_still_counts_once() {
    let script = "
        a push UPDATE t SET total = total + 5
        b sync
        a revert HEAD
        b revert HEAD
        a reset HEAD~1
        a commit
        b sync
        a sync
        remote SELECT total FROM t => 0";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

#[test]
fn reset_late_edits_of_a_rekeyed_row_stay_edits_of_one_row() {
    let script = "
        a publish ALTER TABLE t REKEY id
        b commit UPDATE t SET title = 'b'
        c commit UPDATE t SET state = 'c'
        b migrate
        b pull
        b reset HEAD~1
        b commit
        b sync
        c migrate
        c reset HEAD~1
        c commit
        c sync
        remote SELECT title, state FROM t => b|c";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn replayed_commits_merge_with_pulled_and_merged_ones_by_the_rules() {
    for command in ["pull", "merge origin/main"] {
        let script = format!(
            "a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
             a commit UPDATE t SET peak = 5, state = 'earlier'; INSERT INTO t (id, total) VALUES (2, 1)
             b push UPDATE t SET peak = 9, state = 'later', total = 5; INSERT INTO t (id, total) VALUES (2, 1)
             a {command}
             a abort
             a sync
             remote SELECT id, peak, state, total FROM t => 1|9|later|5, 2|NULL|NULL|2"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn abort_keeps_the_resolutions_of_both_versions() {
    for (side, expected) in [("ours", "older, newer"), ("theirs", "b, b")] {
        let script = format!(
            "a push INSERT INTO t (id) VALUES (2)
             b sync
             a commit UPDATE t SET title = 'older' WHERE id = 1
             a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
             a commit UPDATE t SET title = 'newer' WHERE id = 2
             b push UPDATE t SET title = 'b'
             a pull {side}
             a abort
             a sync
             remote SELECT title FROM t => {expected}"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn abort_keeps_a_delete_of_a_row_whose_older_conflict_was_resolved() {
    for delete in
        ["commit DELETE FROM t", &format!("commit {INSERT_MANY}\n a commit DELETE FROM t")]
    {
        for resolution in [
            "pull ours",
            "merge origin/main ours",
            "pull => conflict\n a attempt UPDATE t SET title = 'a'\n a conflicts => existence\n a resolve ours",
        ] {
            let script = format!(
                "a commit UPDATE t SET title = 'a'
                 b push UPDATE t SET title = 'b'
                 a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
                 a {delete}
                 a {resolution}
                 a SELECT count(*) FROM t => 0
                 a abort
                 a sync
                 remote SELECT count(*) FROM t => 0"
            );
            run_scenario(SCHEMA, ROW, &script);
        }
    }
}

/// Every combination of an older conflict, its resolution, and newer writes before and after it.
#[test]
fn abort_of_an_unrelated_migration_changes_no_row_after_a_resolution() {
    const QUERY: &str = "SELECT title, peak, state, total FROM t";
    let newer_writes: [&[&str]; 4] = [
        &["DELETE FROM t"],
        &["DELETE FROM t", "INSERT INTO t VALUES (1, 'again', 1, 'again', 1, NULL)"],
        &["UPDATE t SET total = total + 1, peak = 7", "UPDATE t SET total = total + 2"],
        &["UPDATE t SET title = 'newer', state = 'newer'"],
    ];
    let resolutions = [
        "ours",
        "theirs",
        "INSERT INTO t (id, title, peak, state, total) VALUES (1, 'a', 4, 'open', 3)
         ON CONFLICT (id) DO UPDATE SET title = 'a'",
        "INSERT INTO t (id, title, peak, state, total) VALUES (1, 'both', 5, 'both', 10)
         ON CONFLICT (id) DO UPDATE SET title = 'both', peak = 5, total = total + 10",
        "INSERT INTO t (id) VALUES (1) ON CONFLICT DO NOTHING; DELETE FROM t",
    ];
    let their_writes = ["UPDATE t SET title = 'b'", "DELETE FROM t"];
    let migrations = [SCHEMA, "ALTER TABLE t ADD extra TEXT"];
    let endings = ["none", "revert", "uncommitted"];
    let cases = itertools::iproduct!(newer_writes, their_writes, resolutions, endings);
    for case @ (newer_writes, their_write, resolution, ending) in cases {
        let remote = Remote::start(&migrations, "INSERT INTO t VALUES (1, 'first', 4, 'open', 3)");
        let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
        other.commit_sql(their_write);
        other.sync();
        let write = |sql: &str| match ending {
            "uncommitted" => clone.run_sql(sql),
            _ => drop(clone.commit_sql(sql)),
        };
        write("UPDATE t SET title = 'a'");
        clone.migrate_to(2);
        newer_writes.iter().for_each(|sql| write(sql));
        let last_id = clone.read_log(None).unwrap().next().unwrap().unwrap().id;
        let mut later_edit = None;
        let assert_refused = || {
            let error = resolve_with_checked_refusal(&clone, resolution).unwrap_err();
            assert_eq!(error.get_code(), ErrorCode::Usage, "{case:?}");
            assert!(error.to_string().contains("row id = 1 of t"), "{case:?}: {error}");
        };
        if clone.pull(None, ConflictPolicy::Stop).is_err() && resolution.contains(' ') {
            // An assignment that a committed update of the newer version would override is refused. The hint
            // is to make it once the merge is complete.
            let may_override = newer_writes[0].starts_with("UPDATE") && ending != "uncommitted";
            if may_override && their_write.contains("DELETE") && resolution.contains("DO UPDATE") {
                assert_refused();
                later_edit = Some(resolution);
            } else if may_override
                && newer_writes[0].contains("peak")
                && resolution.contains("peak = 5")
            {
                assert_refused();
                later_edit = Some("UPDATE t SET peak = 5");
                clone.resolve_with_sql(&resolution.replace("peak = 5, ", "")).unwrap();
            } else {
                clone.resolve_with_sql(resolution).unwrap();
            }
        }
        let side = if resolution == "theirs" { Side::Theirs } else { Side::Ours };
        while !clone.list_conflicts().unwrap().is_empty() {
            // A side cannot win against its own writes. The hint is then to start again.
            if let Err(error) = clone.resolve(side, None, &[]) {
                let has_delete = [their_write, newer_writes[0], resolution]
                    .iter()
                    .any(|it| it.contains("DELETE"));
                assert!(has_delete && resolution.contains(' '), "{case:?}");
                assert!(error.get_hint().unwrap().contains("merge --abort"), "{case:?}");
                clone.abort_merge().unwrap();
                clone.pull(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
            }
        }
        if let Some(sql) = later_edit {
            clone.run_sql(sql);
            clone.commit("later edit").unwrap();
            let expected_title = if resolution.contains("'both'") { "both" } else { "a" };
            if sql == resolution {
                assert_eq!(clone.query("SELECT title FROM t"), expected_title, "{case:?}");
            }
            if sql.contains("peak = 5") {
                assert_eq!(clone.query("SELECT peak FROM t"), "5", "{case:?}");
            }
        }
        if ending == "revert" && clone.revert(&last_id.to_string()).is_err() {
            clone.abort_merge().unwrap();
        }
        let expected = clone.query(QUERY);
        let report = clone.abort_migration().unwrap();
        assert!(report.skipped_commits.is_empty() && !report.has_skipped_changes, "{case:?}");
        assert_eq!(clone.query(QUERY), expected, "{case:?}");
        clone.commit("edits").unwrap();
        clone.sync();
        other.sync();
        assert_eq!(other.query(QUERY), expected, "{case:?}");
    }
}

#[test]
fn abort_counts_an_increment_once_between_two_resolutions_of_its_cell() {
    let remote = Remote::start(&[SCHEMA, "ALTER TABLE t ADD extra TEXT"], ROW);
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    other.commit_sql("UPDATE t SET title = 'b'");
    other.sync();
    clone.commit_sql("UPDATE t SET title = 'older'");
    clone.migrate_to(2);
    clone.commit_sql("UPDATE t SET title = 'newer', total = total + 1");
    assert_fails(clone.pull(None, ConflictPolicy::Stop), ErrorCode::Conflict);
    for _version in [1, 2] {
        clone.resolve_with_sql("UPDATE t SET title = 'both', total = total + 10").unwrap();
    }
    assert_eq!(clone.query("SELECT total FROM t"), "21");
    clone.abort_migration().unwrap();
    assert_eq!(clone.query("SELECT total FROM t"), "21");
}

#[test]
fn abort_keeps_a_delete_that_merged_with_an_equal_update() {
    for command in ["pull ours", "merge origin/main ours"] {
        for their_title in ["a", "b"] {
            let script = format!(
                "a commit UPDATE t SET title = 'a', peak = 5
                 b push UPDATE t SET title = '{their_title}', peak = 5
                 a apply ALTER TABLE t ADD extra TEXT
                 a commit DELETE FROM t; INSERT INTO t (id) VALUES (2)
                 a commit INSERT INTO t (id, extra) VALUES (3, 'skipped')
                 a {command}
                 a abort
                 a sync
                 remote SELECT id FROM t => 2
                 a publish
                 a merge aborted-migration-2
                 a sync
                 remote SELECT id FROM t => 2, 3"
            );
            run_scenario(SCHEMA, ROW, &script);
        }
    }
}

#[test]
fn merge_of_an_upgrade_alone_makes_no_commit() {
    let script = "
        a commit UPDATE t SET total = total + 5
        all migrate
        a merge origin/main
        a SELECT count(*) FROM anabranch_log => 2
        a reset --hard HEAD~1
        a sync
        remote SELECT total FROM t => 0";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn abort_keeps_uncommitted_changes_of_every_version() {
    let script = "
        a edit INSERT INTO t (id) VALUES (2)
        a publish CREATE TABLE unrelated (id TEXT PRIMARY KEY)
        a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
        a edit UPDATE t SET total = 3
        a abort
        a SELECT id, total FROM t => 1|3, 2|3
        a commit
        a sync
        remote SELECT id, total FROM t => 1|3, 2|3";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn merging_the_kept_branch_adds_only_what_was_skipped() {
    for insert in ["INSERT INTO t (id) VALUES (2), (3)", INSERT_MANY] {
        let script = format!(
            "a apply ALTER TABLE t ADD extra TEXT
             a commit UPDATE t SET total = total + 5; {insert}
             a commit UPDATE t SET extra = 'x', total = total + 1 WHERE id < 3
             a commit UPDATE t SET total = total + 10
             a edit UPDATE t SET extra = 'y', total = total + 100 WHERE id = 1
             a abort
             a push UPDATE t SET title = 'later'
             remote SELECT total FROM t WHERE id < 4 => 15, 10, 10
             a publish
             a merge aborted-migration-2
             a sync
             remote SELECT title, total, extra FROM t WHERE id < 4 => later|116|y, later|11|x, later|10|NULL"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn abort_does_not_replay_a_commit_that_another_branch_has() {
    let script = "
        a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
        a commit UPDATE t SET total = total + 5
        a branch other
        a commit UPDATE t SET total = total + 2
        a edit UPDATE t SET total = total + 1
        a abort
        a SELECT total FROM t => 3
        a commit
        a publish
        a merge other
        a merge aborted-migration-2
        a sync
        remote SELECT total FROM t => 8";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn abort_does_not_copy_the_increment_of_a_resolution_that_another_branch_has() {
    for [first, second] in [["other", "aborted-migration-2"], ["aborted-migration-2", "other"]] {
        let script = format!(
            "a commit UPDATE t SET title = 'a'
             b push UPDATE t SET title = 'b'
             a apply CREATE TABLE aborted (id TEXT PRIMARY KEY)
             a commit INSERT INTO aborted VALUES ('1')
             a pull => conflict
             a resolve UPDATE t SET title = 'both', total = total + 10
             a branch other
             a abort
             a SELECT title, total FROM t => a|0
             a sync => conflict
             remote SELECT title, total FROM t => b|0
             a apply
             a merge {first}
             a SELECT title, total FROM t => both|10
             a merge {second}
             a publish
             remote SELECT title, total FROM t => both|10"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn reset_keeps_the_ancestors_of_a_merge_that_another_branch_has() {
    let script = "
        a commit UPDATE t SET total = total + 5
        all migrate
        a merge origin/main
        a commit UPDATE t SET title = 'merged'
        a branch other
        a reset HEAD~2
        a commit
        a merge other
        a sync
        remote SELECT total FROM t => 5";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn resolution_of_uncommitted_changes_is_a_write_even_if_it_has_the_remote_value() {
    let script = "
        b push UPDATE t SET title = 'theirs'
        a edit UPDATE t SET title = 'ours', total = total + 1
        a pull => conflict
        a resolve UPDATE t SET title = 'theirs'
        a commit
        b push UPDATE t SET title = 'later'
        a sync => conflict";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn reverted_increment_does_not_change_a_reinserted_row() {
    let script = "
        a push UPDATE t SET total = total + 5
        b sync
        b revert HEAD
        a commit DELETE FROM t
        a push INSERT INTO t (id) VALUES (1)
        b stop => existence: t 1
        b choose theirs
        remote SELECT total FROM t => 0";
    run_scenario_with_migrations(SCHEMA, ROW, script);
}

#[test]
fn uncommitted_write_outlasts_the_revert_of_a_greater_value() {
    let script = "
        a edit UPDATE t SET priority = 1
        b push UPDATE t SET priority = 2
        a edit INSERT INTO t VALUES (2, 0)
        a sync
        b revert HEAD
        b sync
        a commit
        a sync
        remote SELECT priority FROM t WHERE id = 1 => 1";
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, priority INTEGER MERGE MAX)";
    run_scenario(schema, "INSERT INTO t VALUES (1, 0)", script);
}

#[test]
fn revert_retracts_a_write_that_another_commit_hides() {
    let script = "
        a commit DELETE FROM t
        a branch first
        b push DELETE FROM t
        a sync
        a revert first
        a sync
        b branch second
        b revert second
        b stop => existence: t 1
        b choose theirs
        b revert second
        b sync
        remote SELECT count(*) FROM t => 1
        b commit UPDATE t SET state = 'wrong'
        b branch older
        b commit UPDATE t SET state = 'worse'
        b branch newer
        b revert older
        b revert newer
        b SELECT state FROM t => open";
    run_scenario(SCHEMA, "INSERT INTO t VALUES (1, 'first', 4, 'open', 3)", script);
}

#[test]
fn revert_of_a_bulk_commit_leaves_out_the_writes_that_have_lost() {
    let rows = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10005)
        INSERT INTO t SELECT i, 'old', 0, 'open', 0 FROM s";
    let remote = Remote::start(&[SCHEMA], rows);
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    other.commit_sql("UPDATE t SET title = 'theirs' WHERE id = 5");
    other.sync();
    let id = clone.commit_sql("UPDATE t SET title = 'ours', total = 1").to_string();
    clone.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
    let revert = clone.revert(&id).unwrap().unwrap();
    assert_eq!(clone.revert(&id).unwrap(), None);
    clone.revert(&revert.to_string()).unwrap().unwrap();
    clone.sync();
    other.sync();
    let rows = other.query("SELECT title, sum(total) FROM t GROUP BY title ORDER BY title");
    assert_eq!(rows, "ours|10004, theirs|1");
}

#[test]
fn revert_of_a_merge_commit_is_refused() {
    let script = "a branch topic
        a commit UPDATE t SET state = 'ready'
        a switch topic
        a commit UPDATE t SET title = 'topic'
        a switch main
        a merge topic
        a revert HEAD => refused
        a SELECT title, state FROM t => topic|ready";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn hard_reset_does_not_remove_only_a_merge_commit() {
    let script = "a branch topic
        a commit UPDATE t SET state = 'ready'
        a switch topic
        a commit UPDATE t SET title = 'topic'
        a switch main
        a merge topic
        a commit UPDATE t SET state = 'done'
        a reset --hard HEAD~2 => refused
        a reset --hard HEAD~1
        a reset --hard HEAD~1 => refused
        a SELECT title, state FROM t => topic|ready";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn reverted_insert_is_a_delete_in_the_history_after_a_bulk_write_of_other_rows() {
    let script = "a commit INSERT INTO users VALUES (0)
        a commit WITH RECURSIVE s(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM s WHERE i < 11000) INSERT INTO users SELECT i FROM s
        a revert HEAD~1
        a SELECT after IS NULL FROM anabranch_history('users', 0) LIMIT 1 => 1";
    run_scenario(
        "CREATE TABLE users (id INTEGER PRIMARY KEY)",
        "INSERT INTO users VALUES (1)",
        script,
    );
}
