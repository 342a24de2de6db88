//! Choosing a side changes the conflicting writes and no others, at every schema version.

use anabranch_client::{ConflictPolicy, ErrorCode, SchemaVersion, ScriptOptions, Side};

use crate::scenario::{insert_migration, run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, SWITCH, TestClone, assert_converged, assert_fails};

const ISSUES: &str = "CREATE TABLE issues (id TEXT PRIMARY KEY, title TEXT, body TEXT,
    state TEXT MERGE LATEST, priority INTEGER MERGE MAX, total INTEGER NOT NULL MERGE SUM);
    CREATE TABLE comments (id TEXT PRIMARY KEY, issue_id TEXT REFERENCES issues ON UPDATE CASCADE)";
const ISSUE: &str = "INSERT INTO issues VALUES ('1', 'old', 'text', 'open', 5, 1)";

#[test]
fn rejected_delete_does_not_defeat_the_write_of_a_third_clone() {
    let (update, delete) = ("UPDATE issues SET title = 'new'", "DELETE FROM issues");
    for (theirs, ours, resolution) in [
        (update, delete, "b choose theirs"),
        (delete, update, "b choose ours"),
        (update, delete, "b sync => conflict\nb resolve UPDATE issues SET body = 'kept'\nb sync"),
    ] {
        let run =
            if resolution.contains('\n') { run_scenario } else { run_scenario_with_migrations };
        let script = format!(
            "a push {theirs}
             b commit {ours}
             c commit UPDATE issues SET state = 'closed', priority = 2, total = total + 1
             {resolution}
             c sync
             remote SELECT title, state, priority, total FROM issues => new|closed|2|2"
        );
        run(ISSUES, ISSUE, &script);
    }
}

#[test]
fn rejected_delete_is_undone_with_its_foreign_key_actions() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, parent_id INTEGER REFERENCES t ON DELETE CASCADE);
        CREATE TABLE links (
          id INTEGER PRIMARY KEY,
          source_id INTEGER REFERENCES t ON DELETE CASCADE,
          target_id INTEGER REFERENCES t ON DELETE SET NULL)";
    let rows =
        "INSERT INTO t (id, parent_id) VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, NULL);
        INSERT INTO links VALUES (1, 3, 5), (2, 5, 1), (3, 1, 4), (4, 5, 4)";
    let (update, delete) =
        ("UPDATE t SET title = 'x' WHERE id = 1", "DELETE FROM t WHERE id IN (1, 4)");
    for (theirs, ours, side) in [(update, delete, "theirs"), (delete, update, "ours")] {
        let script = format!(
            "a push {theirs}
             b commit {ours}
             b choose {side}
             remote SELECT * FROM links => 1|3|5, 2|5|1, 3|1|4, 4|5|4
             b repeat DELETE FROM t WHERE id = 4
             remote SELECT id FROM t => 1, 2, 3, 5
             remote SELECT * FROM links => 1|3|5, 2|5|1, 3|1|NULL, 4|5|NULL"
        );
        run_scenario_with_migrations(schema, rows, &script);
    }
}

const CASCADING_SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, owner TEXT);
    CREATE TABLE children (id INTEGER PRIMARY KEY, t_id INTEGER REFERENCES t ON DELETE CASCADE)";
const CASCADING_ROWS: &str =
    "INSERT INTO t VALUES (1, 'old', NULL); INSERT INTO children VALUES (1, 1)";

#[test]
fn restored_delete_returns_with_its_foreign_key_actions() {
    for line_count in 1..=7 {
        // Their update precedes the version of our insert, so it is a conflict of its own.
        let choice = match line_count {
            2..=4 => "c stop ours => existence: t 1\nc resolve ours\nc sync",
            _ => "c choose ours",
        };
        let script = format!(
            "a push DELETE FROM t
             b commit UPDATE t SET title = 'b'
             c sync
             b choose ours
             c commit INSERT INTO t VALUES (1, 'c', NULL)
             {choice}
             remote SELECT title, (SELECT count(*) FROM children) FROM t => c|0"
        );
        run_scenario(CASCADING_SCHEMA, CASCADING_ROWS, &insert_migration(&script, line_count));
    }
}

#[test]
fn winning_revert_undoes_the_opposing_deletes_of_its_version() {
    for line_count in 1..=9 {
        // A delete at a newer version conflicts with nothing, so it needs a revert of its own.
        let revert = match line_count {
            1 | 2 => "remote SELECT count(*) FROM t => 0\nc sync\nc revert second\nc sync",
            _ => "a sync",
        };
        let script = format!(
            "a push DELETE FROM t
             b commit UPDATE t SET title = 'b'
             c commit DELETE FROM t
             a revert HEAD
             b merge origin/main theirs
             b sync
             c sync
             a choose ours
             {revert}
             remote SELECT title, (SELECT count(*) FROM children) FROM t => old|1"
        );
        let script =
            insert_migration(&script, line_count).replace("a revert", "c branch second\na revert");
        run_scenario(CASCADING_SCHEMA, CASCADING_ROWS, &script);
    }
}

#[test]
fn revert_of_a_delete_merges_with_a_second_delete_that_follows_an_update() {
    for line_count in 1..=6 {
        // A delete at a newer version does not settle the conflict of the update.
        let delete = match line_count {
            2 | 3 => "b commit DELETE FROM t\nb stop => existence: t 1\nb resolve ours\nb sync",
            _ => "b push DELETE FROM t",
        };
        let script = format!(
            "a push DELETE FROM t
             b commit UPDATE t SET title = 'b'
             a revert HEAD
             {delete}
             a sync
             remote SELECT count(*) FROM t => 0"
        );
        run_scenario(CASCADING_SCHEMA, CASCADING_ROWS, &insert_migration(&script, line_count));
    }
}

#[test]
fn restored_parent_returns_without_the_update_that_has_lost_to_its_delete() {
    let script = "
        a push DELETE FROM t
        b commit UPDATE t SET title = 'b'
        c commit UPDATE t SET title = 'c'
        c merge origin/main theirs
        b choose ours
        b push UPDATE t SET owner = 'b'
        c choose ours
        b commit INSERT INTO children VALUES (2, 1)
        b choose ours
        remote SELECT owner, (SELECT count(*) FROM children) FROM t => NULL|2
        b repeat UPDATE t SET owner = 'b'
        remote SELECT owner, (SELECT count(*) FROM children) FROM t => b|2";
    run_scenario_with_migrations(CASCADING_SCHEMA, CASCADING_ROWS, script);
}

#[test]
fn sync_of_an_older_clone_reports_no_conflict_that_ended_after_the_upgrade() {
    let script = "
        c edit INSERT INTO children VALUES (2, 1)
        b commit UPDATE t SET title = 'b'
        a push DELETE FROM t
        a publish CREATE TABLE unrelated (id INTEGER PRIMARY KEY)
        b migrate
        b choose ours
        c sync => this clone is at schema version 1, but the remote is at version 2
        c migrate
        c commit
        c sync
        remote SELECT id FROM children => 1, 2";
    run_scenario(CASCADING_SCHEMA, CASCADING_ROWS, script);
}

#[test]
fn two_deletes_merge_whatever_either_side_did_before_at_their_version() {
    let format_stop = |name, kind| format!("{name} stop => {kind}: issues 1\n{name} choose theirs");
    for line_count in 1..=7 {
        let (first_sync, second_sync) = match line_count {
            2 => (format_stop("b", "cell"), "c sync".to_owned()),
            3 => (format_stop("b", "cell"), format_stop("c", "existence")),
            4 => (format_stop("b", "existence"), "c sync".to_owned()),
            _ => ("b sync".to_owned(), "c sync".to_owned()),
        };
        let script = format!(
            "a commit UPDATE issues SET title = 'a'; INSERT INTO comments VALUES ('c', '1')
             b commit UPDATE issues SET title = 'b'
             c commit DELETE FROM issues
             a push DELETE FROM comments; DELETE FROM issues
             b commit DELETE FROM issues
             {first_sync}
             {second_sync}
             remote SELECT count(*) FROM issues => 0"
        );
        run_scenario(ISSUES, ISSUE, &insert_migration(&script, line_count));
    }
}

#[test]
fn update_returns_with_its_row_after_a_choice_in_a_conflict_that_a_delete_had_made_obsolete() {
    let schema = "CREATE TABLE parents (id INTEGER PRIMARY KEY, title TEXT, note TEXT);
        CREATE TABLE children (id INTEGER PRIMARY KEY REFERENCES parents ON DELETE CASCADE, body TEXT)";
    let rows = "INSERT INTO parents (id) VALUES (1); INSERT INTO children VALUES (1, 'old')";
    let writes = "b commit DELETE FROM parents; INSERT INTO parents (id) VALUES (2)
         b branch deletion
         a commit UPDATE children SET body = 'a'
         c sync
         a commit DELETE FROM parents
         a branch deletion
         a sync";
    let (query, overruling) = (
        "remote SELECT body FROM children => a",
        "c commit UPDATE parents SET title = 'c'\nc choose ours",
    );
    for undo in [
        "a sync\na revert deletion => conflict\nb revert deletion\nb sync\na sync\na revert deletion\na sync",
        "a revert deletion\na sync => conflict\na choose ours",
        &overruling
            .replace("c choose ours", "c stop => existence: parents 1\nc resolve ours\nc sync"),
    ] {
        run_scenario(schema, rows, &format!("{writes}\nb sync\n{undo}\n{query}"));
    }
    // The delete of a newer version does not settle the conflict of the older one.
    let writes = writes.replace("c sync", "all migrate");
    for undo in ["a sync\na revert deletion\na sync", overruling] {
        let choice = "b stop => existence: children 1\nb resolve theirs\nb sync";
        run_scenario(schema, rows, &format!("{writes}\n{choice}\n{undo}\n{query}"));
    }
    // The merge stops at the split parent, and resolves the conflict of its child.
    let script = "
        b commit DELETE FROM parents
        a push UPDATE children SET body = 'a'; UPDATE parents SET title = 'a'
        a publish CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes SELECT id, note FROM parents
        a push DELETE FROM parents
        b migrate
        b choose theirs
        a revert HEAD
        a choose ours
        remote SELECT body FROM children => a";
    run_scenario(schema, rows, script);
}

#[test]
fn delete_conflicts_with_another_that_won_against_the_update_it_saw() {
    let script = "
        a push UPDATE issues SET title = 'a'
        c sync
        b commit DELETE FROM issues
        c commit DELETE FROM issues
        b choose ours
        c stop => existence: issues 1
        c resolve theirs
        c sync
        remote SELECT count(*) FROM issues => 0";
    run_scenario_with_migrations(ISSUES, ISSUE, script);
}

#[test]
fn uncommitted_update_that_wins_against_a_delete_merges_with_a_third_clone() {
    let script = "
        a push DELETE FROM issues
        b edit UPDATE issues SET title = 'b'
        c commit UPDATE issues SET state = 'closed'
        b pull ours
        b commit
        b sync
        c sync
        remote SELECT title, state FROM issues => b|closed";
    run_scenario_with_migrations(ISSUES, ISSUE, script);
}

#[test]
fn theirs_keeps_their_later_writes_and_our_earlier_ones() {
    let script = "
        b commit UPDATE issues SET body = 'earlier'
        b commit DELETE FROM issues
        a push UPDATE issues SET title = 'new'
        a push UPDATE issues SET state = 'closed', priority = 1
        b choose theirs
        remote SELECT * FROM issues => 1|new|earlier|closed|1|1";
    run_scenario_with_migrations(ISSUES, ISSUE, script);
}

#[test]
fn theirs_retracts_our_later_writes_that_depend_on_the_conflicting_one() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, slug TEXT UNIQUE, n INTEGER MERGE SUM);
        CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES t)";
    let script = "
        a push INSERT INTO t VALUES (2, 'taken', 1)
        b commit INSERT INTO t VALUES (3, 'taken', 1); UPDATE t SET n = 7 WHERE id = 1
        b commit UPDATE t SET n = n + 1; INSERT INTO children VALUES (1, 1), (3, 3)
        b choose theirs
        remote SELECT t.*, children.id FROM t LEFT JOIN children ON parent_id = t.id => 1|NULL|8|1, 2|taken|1|NULL";
    run_scenario_with_migrations(schema, "INSERT INTO t VALUES (1, NULL, 0)", script);
}

#[test]
fn theirs_retracts_a_reinsert_together_with_its_delete() {
    let script = "
        a push UPDATE t SET n = n + 1
        b commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 50)
        b choose theirs
        remote SELECT n FROM t => 6";
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM)";
    let script = script.replace("b commit INSERT", "all migrate\nb commit INSERT");
    run_scenario(schema, "INSERT INTO t VALUES (1, 5)", &script);
}

#[test]
fn either_side_keeps_the_other_cells_of_both_updates() {
    for (side, title) in [("ours", "b"), ("theirs", "a")] {
        let script = format!(
            "a push UPDATE issues SET title = 'a', state = 'closed', total = total + 1
             b commit UPDATE issues SET title = 'b', body = 'b', total = total + 1
             b choose {side}
             remote SELECT title, body, state, total FROM issues => {title}|b|closed|3"
        );
        run_scenario_with_migrations(ISSUES, ISSUE, &script);
    }
}

#[test]
fn late_edit_of_a_rekeyed_parent_never_duplicates_it_or_deletes_its_child() {
    let script = "
        a publish ALTER TABLE issues REKEY id
        a push INSERT INTO comments SELECT 'c', id FROM issues
        b commit UPDATE issues SET title = 'new'
        b migrate
        b choose ours => conflict
        b choose theirs
        remote SELECT title, comments.id FROM issues LEFT JOIN comments ON issue_id = issues.id => old|c";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn rejected_late_delete_keeps_both_halves_of_a_split_row() {
    let script = "
        a publish CREATE TABLE bodies (id TEXT PRIMARY KEY REFERENCES issues, body TEXT); INSERT INTO bodies SELECT id, body FROM issues; ALTER TABLE issues DROP body
        a push UPDATE issues SET title = 'new'
        b commit DELETE FROM issues
        b migrate
        b choose theirs
        remote SELECT title, body FROM issues LEFT JOIN bodies USING (id) => new|text";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn ours_keeps_a_rekeyed_row_that_three_clones_updated() {
    let script = "
        a publish ALTER TABLE issues REKEY id
        b commit UPDATE issues SET title = 'b'
        c commit UPDATE issues SET body = 'c'
        c migrate
        c sync
        a sync
        a push UPDATE issues SET state = 'a'
        b migrate
        b choose ours
        remote SELECT title, body FROM issues => b|c";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn rejected_move_keeps_the_updates_that_do_not_affect_the_key() {
    for migration in ["a sync", "a publish CREATE TABLE unrelated (id TEXT PRIMARY KEY)"] {
        for resolution in ["b sync\na choose ours", "a sync\nb choose theirs"] {
            let script = format!(
                "a publish ALTER TABLE issues REKEY id FROM (title)
                 {migration}
                 a commit UPDATE issues SET state = 'a'
                 c commit UPDATE issues SET total = total + 2
                 c migrate
                 c sync
                 b commit UPDATE issues SET title = 'b', body = 'b'
                 b migrate
                 {resolution}
                 remote SELECT title, body, state, total FROM issues => old|b|a|3"
            );
            run_scenario(ISSUES, ISSUE, &script);
        }
    }
}

#[test]
fn update_is_discarded_with_the_move_of_its_row_and_can_be_repeated() {
    for is_confirmed in [false, true] {
        let remote = Remote::start(&[ISSUES, "ALTER TABLE issues REKEY id FROM (title)"], ISSUE);
        let late = remote.create_clone("late");
        let other = remote.upgrade_to(2);
        let deleter = remote.create_clone("deleter");
        late.commit_sql("UPDATE issues SET title = 'moved'");
        late.migrate_from_remote();
        if is_confirmed {
            other.commit_sql("UPDATE issues SET total = total + 1");
            other.sync();
            late.merge("origin/main", ConflictPolicy::Choose(Side::Ours)).unwrap();
        }
        other.commit_sql("INSERT INTO comments SELECT 'c', id FROM issues");
        other.sync();
        late.commit_sql("UPDATE issues SET body = 'late'");
        assert_fails(late.try_sync(), ErrorCode::Conflict);

        while let Some(conflict) = late.list_conflicts().unwrap().first() {
            late.resolve(Side::Theirs, Some(&conflict.table), &[]).unwrap();
        }
        assert_eq!(late.query("SELECT title, body FROM issues"), "old|text");
        late.commit_sql("UPDATE issues SET body = 'late'");
        assert_converged(&remote, &[&late, &other]);
        let select = "SELECT title, body, total FROM issues JOIN comments ON issue_id = issues.id";
        assert_eq!(other.query(select), format!("old|late|{}", 1 + u8::from(is_confirmed)));
        deleter.commit_sql("DELETE FROM issues");
        assert_fails(deleter.try_sync(), ErrorCode::Conflict);
    }
}

#[test]
fn update_cannot_win_against_a_delete_of_the_row_that_an_undeliverable_commit_moved() {
    let (unrelated, rekey) =
        ("CREATE TABLE t (id TEXT PRIMARY KEY)", "ALTER TABLE issues REKEY id FROM (title)");
    for is_branch_merge in [false, true] {
        let remote = Remote::start(&[ISSUES, unrelated, rekey], ISSUE);
        let late = remote.create_clone("late");
        late.commit_sql("UPDATE issues SET title = 'moved'");
        let deleter = remote.upgrade_to(3);
        let third = remote.create_clone("third");
        let client = remote.cluster.create_client("tracker");
        client.retire_version("main", SchemaVersion(1), true).unwrap();
        if is_branch_merge {
            late.create_branch("topic", None, true).unwrap();
        }
        late.migrate_from_remote();
        late.commit_sql("UPDATE issues SET body = 'late'");
        third.commit_sql("UPDATE issues SET total = total + 1");
        deleter.commit_sql("DELETE FROM issues");
        deleter.sync();
        late.switch_branch("main").unwrap();
        late.migrate_from_remote();
        assert_fails(late.try_sync(), ErrorCode::SchemaVersion);
        if is_branch_merge {
            late.sync();
            assert_fails(late.merge("topic", ConflictPolicy::Stop), ErrorCode::SchemaVersion);
            assert_fails(
                late.merge("topic", ConflictPolicy::Choose(Side::Theirs)),
                ErrorCode::Conflict,
            );
            late.merge("topic", ConflictPolicy::Choose(Side::Ours)).unwrap();
        }
        let sync =
            |clone: &TestClone, side| clone.repository.sync(None, ConflictPolicy::Choose(side));
        if !is_branch_merge {
            let root = late.get_root();
            assert_fails(sync(&late, Side::Ours), ErrorCode::Conflict);
            assert_eq!(late.list_conflicts().unwrap()[0].table, "issues");
            assert_eq!(late.get_root(), root);
        }
        sync(&late, Side::Theirs).unwrap();
        sync(&third, Side::Ours).unwrap();
        late.sync();
        assert_eq!(late.query("SELECT title, body, total FROM issues"), "old|text|2");
        late.commit_sql("UPDATE issues SET body = 'late'");
        assert_converged(&remote, &[&late, &third, &deleter]);
        assert_eq!(deleter.query("SELECT title, body, total FROM issues"), "old|late|2");
    }
}

#[test]
fn ours_restores_only_the_move_that_another_resolution_retracted_beneath_our_update() {
    let split =
        "CREATE TABLE titles (id TEXT PRIMARY KEY); INSERT INTO titles SELECT id FROM issues";
    for (winner, repeated, expected) in [
        (Side::Ours, "total = total + 1", "ours|ours|2"),
        (Side::Theirs, "total = total + 1, body = 'ours'", "theirs|ours|2"),
    ] {
        let remote =
            Remote::start(&[ISSUES, split, "ALTER TABLE issues REKEY id FROM (title)"], ISSUE);
        let late = remote.create_clone("late");
        late.commit_sql("UPDATE issues SET title = 'theirs'");
        let clone = remote.upgrade_to(2);
        clone.commit_sql("UPDATE issues SET title = 'ours'");
        clone.migrate_to(3);
        clone.commit_sql("UPDATE issues SET total = total + 1");
        clone.push(SWITCH).unwrap();
        clone.sync();
        clone.commit_sql("UPDATE issues SET body = 'ours'");
        late.migrate_from_remote();
        late.merge("origin/main", ConflictPolicy::Choose(Side::Ours)).unwrap();
        late.sync();
        assert_fails(clone.try_sync(), ErrorCode::Conflict);
        while let Some(conflict) = clone.list_conflicts().unwrap().first() {
            clone.resolve(winner, Some(&conflict.table), &[]).unwrap();
        }
        assert_eq!(clone.query("SELECT total FROM issues"), "1");
        clone.commit_sql(&format!("UPDATE issues SET {repeated}"));
        assert_converged(&remote, &[&clone, &late]);
        assert_eq!(late.query("SELECT title, body, total FROM issues"), expected);
    }
}

#[test]
fn ours_keeps_a_pushed_value_after_undoing_the_resolution_that_replaced_it() {
    let insert =
        |title| format!("INSERT INTO issues (id, title, total) VALUES ('2', '{title}', 0)");
    let update = |column, value| format!("UPDATE issues SET {column} = '{value}'");
    for (late_write, computation, our_write, id) in [
        (insert("theirs"), "", insert("ours"), 2),
        (update("body", "theirs"), "UPDATE issues SET title = body", update("title", "ours"), 1),
    ] {
        for resolution in ["merge origin/main ours", "pull ours"] {
            let script = format!(
                "b commit {late_write}
                 a publish CREATE TABLE unrelated (id TEXT PRIMARY KEY); {computation}
                 a commit {our_write}
                 a publish ALTER TABLE issues REKEY id FROM (title)
                 a sync
                 a commit UPDATE issues SET priority = 9 WHERE title = 'ours'
                 b migrate
                 b {resolution}
                 b sync
                 a stop ours => cell: issues {id}
                 a resolve ours
                 a sync
                 remote SELECT title, priority FROM issues WHERE title <> 'old' => ours|9"
            );
            run_scenario(ISSUES, ISSUE, &script);
        }
    }
}

#[test]
fn theirs_restores_a_reverted_write_whose_revert_moved_the_row() {
    let script = "
        b push UPDATE issues SET title = 'first'
        b push UPDATE issues SET title = 'second', body = 'second'
        a sync
        a publish ALTER TABLE issues REKEY id FROM (title)
        a push UPDATE issues SET state = 'a'
        b revert HEAD
        b migrate
        b choose theirs
        remote SELECT title, body, state FROM issues => second|text|a";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn theirs_retracts_only_the_late_write_that_reaches_the_cell_through_a_lookup() {
    let rows = format!("{ISSUE}; INSERT INTO comments VALUES ('c', '1')");
    let script = "
        a publish ALTER TABLE comments ADD title TEXT; UPDATE comments SET title = (SELECT title FROM issues WHERE issues.id = issue_id)
        a push UPDATE comments SET title = 'theirs'
        b commit UPDATE issues SET title = 'ours', body = 'ours'; INSERT INTO comments VALUES ('d', '1')
        b migrate
        b choose theirs
        remote SELECT issues.title, body, comments.title FROM issues, comments => old|ours|theirs, old|ours|old";
    run_scenario(ISSUES, &rows, script);
}

#[test]
fn retracted_write_neither_conflicts_with_a_later_push_nor_hides_its_conflict() {
    let script = "
        b commit UPDATE issues SET title = 'discarded'
        c commit DELETE FROM issues
        a push DELETE FROM issues
        b choose theirs
        c sync
        remote SELECT count(*) FROM issues => 0";
    run_scenario_with_migrations(ISSUES, ISSUE, script);
    let script = "
        b commit DELETE FROM issues
        c commit DELETE FROM issues
        a push UPDATE issues SET title = 'new'
        b choose theirs
        c sync => conflict
        remote SELECT title FROM issues => new";
    run_scenario_with_migrations(ISSUES, ISSUE, script);
}

#[test]
fn equal_resolutions_on_two_branches_count_once_and_opposite_ones_conflict() {
    for topic_sql in ["UPDATE issues SET title = 'topic'", "DELETE FROM issues"] {
        let create_script = |topic_side: &str, last_merge: &str| {
            format!(
                "a branch topic
                 a commit UPDATE issues SET title = 'main'
                 a branch unmerged
                 a switch topic
                 a commit {topic_sql}
                 a switch main
                 a merge topic ours
                 a switch topic
                 a merge unmerged {topic_side}
                 a switch main
                 {last_merge}
                 a sync
                 remote SELECT title, total FROM issues => main|1"
            )
        };
        run_scenario(ISSUES, ISSUE, &create_script("theirs", "a merge topic"));
        let script = create_script("ours", "a merge topic => conflict\na merge topic ours");
        run_scenario(ISSUES, ISSUE, &script);
    }
}

#[test]
fn restoring_a_move_does_not_restore_the_increments_that_depended_on_it() {
    for [first_pull, second_pull] in [["c pull"; 2], ["b pull", "c pull"], ["b pull"; 2]] {
        let script = format!(
            "c commit UPDATE issues SET title = 'moved'
             a publish ALTER TABLE issues REKEY id FROM (title)
             a branch topic
             c migrate
             c sync
             b migrate
             b sync
             c push UPDATE issues SET total = total + 10
             {first_pull}
             c push UPDATE issues SET total = total + 100
             {second_pull}
             b commit UPDATE issues SET priority = 9
             a switch topic
             a commit UPDATE issues SET body = 'topic'
             a switch main
             a sync
             a merge topic theirs
             a sync
             remote SELECT title, body, total FROM issues => old|topic|1
             b choose ours
             remote SELECT title, body, priority, total FROM issues => moved|text|9|1
             b repeat UPDATE issues SET total = total + 110
             remote SELECT title, body, priority, total FROM issues => moved|text|9|111"
        );
        run_scenario(ISSUES, ISSUE, &script);
        run_scenario(
            ISSUES,
            ISSUE,
            &script.replace("a switch topic", "all migrate\na switch topic"),
        );
        // With a migration between the increments, the conflict also names the first one if `b` has it.
        let script = match first_pull {
            "b pull" => script.replace("9|1\n", "9|11\n").replace("+ 110", "+ 100"),
            _ => script,
        };
        run_scenario(ISSUES, ISSUE, &insert_migration(&script, 9));
    }
}

#[test]
fn retracting_a_move_does_not_restore_the_writes_that_it_defeated_in_the_same_merge() {
    for (other_assignment, expected_body) in [("", "text"), (", body = 'c'", "c")] {
        let script = format!(
            "c commit UPDATE issues SET title = 'moved'{other_assignment}
             a publish ALTER TABLE issues REKEY id FROM (title)
             a push INSERT INTO comments SELECT 'child', id FROM issues
             a push UPDATE issues SET title = 'new', total = total + 10
             c migrate
             c sync => conflict
             c resolve ours issues
             c resolve theirs comments
             c sync
             remote SELECT title, body, total FROM issues => old|{expected_body}|1
             c repeat UPDATE issues SET title = 'new', total = total + 10
             remote SELECT title, body, total FROM issues => new|{expected_body}|11"
        );
        run_scenario(ISSUES, ISSUE, &script);
    }
}

#[test]
fn our_child_wins_against_a_late_move_of_its_parent() {
    let script = "
        a branch topic
        a switch topic
        a commit UPDATE issues SET title = 'moved', body = 'topic'
        a switch main
        a publish ALTER TABLE issues REKEY id FROM (title)
        a push INSERT INTO comments SELECT 'child', id FROM issues
        a merge topic ours
        a sync
        remote SELECT title, body FROM issues JOIN comments ON issue_id = issues.id => old|topic";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn our_child_wins_against_a_move_that_has_defeated_other_writes() {
    let script = "
        c commit UPDATE issues SET title = 'moved'
        a publish ALTER TABLE issues REKEY id FROM (title)
        a push UPDATE issues SET total = total + 10
        b migrate
        b sync
        b commit INSERT INTO comments SELECT 'child', id FROM issues
        c migrate
        c choose ours
        b stop ours => moved: issues, issues
        b resolve ours
        b sync
        remote SELECT title, total FROM issues JOIN comments ON issue_id = issues.id => old|11";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn restoring_an_insert_restores_no_dependent_write() {
    for retraction in [
        "c sync\na revert HEAD\na choose ours",
        "c sync\nb pull\na revert HEAD\na choose ours",
        "a revert HEAD\na sync\nc choose theirs",
        "c revert HEAD\nc sync\na revert HEAD\na sync",
    ] {
        let script = format!(
            "a push INSERT INTO issues (id, total) VALUES ('2', 1)
             b sync
             c sync
             c commit UPDATE issues SET total = total + 10 WHERE id = '2'
             {retraction}
             b commit UPDATE issues SET priority = 9 WHERE id = '2'
             b choose ours
             remote SELECT priority, total FROM issues WHERE id = '2' => 9|1"
        );
        run_scenario(ISSUES, ISSUE, &script);
    }
}

#[test]
fn concurrent_resolutions_with_theirs_do_not_conflict_with_each_other() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, owner INTEGER, n INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO t VALUES (1, NULL, 0)");
    let clones: Vec<_> = (0..6).map(|index| remote.create_clone(&format!("c{index}"))).collect();
    for (index, clone) in clones.iter().enumerate() {
        clone.commit_sql(&format!("UPDATE t SET owner = {index}, n = 1 WHERE n < 1"));
    }
    clones[0].sync();
    for clone in &clones[1..] {
        let report = clone.pull(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
        assert_eq!(report.resolved_conflict_count, 1);
    }
    assert_converged(&remote, &Vec::from_iter(&clones));
    assert_eq!(clones[5].query("SELECT owner, n FROM t"), "0|1");
}

#[test]
fn merge_reports_both_rows_of_a_conflict_at_an_older_version() {
    let remote = Remote::start_tracker();
    let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
    clone.create_branch("topic", None, true).unwrap();
    clone.commit_sql("UPDATE issues SET title = 'topic' WHERE id = 'a'");
    other.commit_sql("UPDATE issues SET title = 'main' WHERE id = 'a'");
    other.sync();
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    assert_fails(clone.merge("origin/main", ConflictPolicy::Stop), ErrorCode::Conflict);
    let conflict = clone.list_conflicts().unwrap().remove(0);
    assert!(conflict.ours.unwrap().contains(&("title".into(), "topic".into())));
    assert!(conflict.theirs.unwrap().contains(&("title".into(), "main".into())));
    clone.resolve(Side::Theirs, None, &[]).unwrap();
    assert_eq!(clone.query("SELECT title FROM issues WHERE id = 'a'"), "main");
}

#[test]
fn uncommitted_and_stashed_changes_are_resolved_one_row_at_a_time() {
    for version in [1, 2] {
        let remote = Remote::start_tracker();
        let clone = remote.create_clone("clone");
        clone.run_sql("UPDATE issues SET title = 'O', status = 'edited'");
        let other = remote.upgrade_to(version);
        other.commit_sql("UPDATE issues SET title = 'T'");
        other.sync();
        clone.migrate_to(version);
        assert_fails(clone.try_sync(), ErrorCode::Conflict);
        for (side, key, remaining_count) in [(Side::Theirs, "a", 1), (Side::Ours, "b", 0)] {
            let report = clone.resolve(side, Some("issues"), &[key.into()]).unwrap();
            assert_eq!(report.remaining_count, remaining_count);
        }
        clone.commit("edits").unwrap();
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(other.query("SELECT title, status FROM issues"), "T|edited, O|edited");
    }
}

#[test]
fn only_a_claim_keeps_a_counter_exact_when_two_clones_delete_one_comment() {
    const DELETE: &str = "DELETE FROM comments WHERE id = 'c'; UPDATE issues SET total = total - 1";
    for (is_claim, expected) in [(false, "-1"), (true, "0")] {
        let remote =
            Remote::start(&[ISSUES], &format!("{ISSUE}; INSERT INTO comments VALUES ('c', '1')"));
        let clones = ["a", "b"].map(|name| remote.create_clone(name));
        let options = || ScriptOptions {
            commit_message: Some(""),
            is_claim,
            expected_row_count: Some(1),
            ..Default::default()
        };
        let results = clones.each_ref().map(|clone| clone.run_script(DELETE, options()).is_ok());
        assert_eq!(results, [true, !is_claim]);
        assert_converged(&remote, &clones.each_ref());
        assert_eq!(clones[0].query("SELECT total FROM issues"), expected);
    }
}

#[test]
fn resolution_of_a_bulk_commit_is_delivered_even_if_its_rows_exceed_a_message() {
    for (side, expected) in [(Side::Ours, "100|1048576"), (Side::Theirs, "100|1")] {
        let remote = Remote::start(
            &["CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB, title TEXT NOT NULL)"],
            "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 100) SELECT n, NULL, 'a' FROM s",
        );
        let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
        other.commit_sql("UPDATE t SET body = x'01', title = 'b'");
        other.sync();
        clone.commit_sql("UPDATE t SET body = zeroblob(1048576)");
        clone.repository.sync(None, ConflictPolicy::Choose(side)).unwrap();
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(
            other.query("SELECT count(*), length(body) FROM t WHERE title = 'b' GROUP BY 2"),
            expected
        );
    }
}

#[test]
fn undoing_a_move_does_not_restore_the_update_that_had_lost_to_it() {
    let script = "
        c commit UPDATE issues SET title = 'moved'
        a publish ALTER TABLE issues REKEY id FROM (title)
        a sync
        b migrate
        b push UPDATE issues SET body = 'b'
        a commit UPDATE issues SET total = total + 4
        c migrate
        c choose ours
        a choose ours
        remote SELECT title, body, total FROM issues => old|text|5
        a repeat UPDATE issues SET body = 'b'
        remote SELECT title, body, total FROM issues => old|b|5";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn update_under_the_key_of_a_discarded_move_cannot_win() {
    for migration in ["a sync", "a publish CREATE TABLE unrelated (id TEXT PRIMARY KEY)"] {
        let script = format!(
            "c commit UPDATE issues SET title = 'moved'
             a publish ALTER TABLE issues REKEY id FROM (title)
             a push UPDATE issues SET total = total + 1; INSERT INTO comments SELECT 'c', id FROM issues
             {migration}
             c migrate
             c commit UPDATE issues SET title = 'new'
             c sync => conflict
             c resolve ours issues
             c resolve theirs comments
             c resolve ours issues => conflict
             c choose theirs
             remote SELECT title, total FROM issues => old|2
             c repeat UPDATE issues SET title = 'new'
             remote SELECT title, total FROM issues => new|2"
        );
        run_scenario(ISSUES, ISSUE, &script);
    }
}
