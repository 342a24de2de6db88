//! `migrate abort` replays each write whole or keeps it whole, and keeps the order of writes.

use crate::scenario::run_scenario;

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, legacy TEXT, peak INTEGER MERGE MAX)";
const ROW: &str = "INSERT INTO t VALUES (1, 'old', 3)";
const INSERT_MANY: &str = "INSERT INTO t (id) WITH RECURSIVE s (n) AS \
    (SELECT 10 UNION ALL SELECT n + 1 FROM s WHERE n < 12000) SELECT n FROM s";

#[test]
fn a_delete_of_a_row_that_the_migration_inserted_stays_on_the_kept_branch() {
    for insert in ["INSERT INTO t (id) VALUES (10)", INSERT_MANY] {
        let script = format!(
            "a apply INSERT INTO t (id) VALUES (2)
             a commit DELETE FROM t WHERE id = 2; {insert}
             a abort
             a publish
             a merge aborted-migration-2
             a sync
             remote SELECT id FROM t WHERE id <= 10 => 1, 10"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn an_uncommitted_write_still_follows_a_skipped_commit() {
    let small = ["INSERT INTO t (id) VALUES (2)", "DELETE FROM t WHERE id > 1"];
    for [insert, delete] in [small, [INSERT_MANY, small[1]], [INSERT_MANY, "SELECT 1"]] {
        let script = format!(
            "a apply ALTER TABLE t ADD team TEXT
             a commit UPDATE t SET team = 'core', peak = 9; {insert}
             a edit UPDATE t SET peak = 5 WHERE id = 1; {delete}
             a abort
             a publish
             a commit
             a merge aborted-migration-2
             a sync
             remote SELECT peak, team FROM t WHERE id = 1 => 5|core"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn a_conflict_that_only_the_migration_hid_returns_with_the_next_sync() {
    let script = "
        a commit UPDATE t SET legacy = 'a'; INSERT INTO t (id) VALUES (2)
        b push UPDATE t SET legacy = 'b'
        a apply ALTER TABLE t DROP COLUMN legacy
        a pull
        a commit INSERT INTO t (id) VALUES (3)
        a edit INSERT INTO t (id) VALUES (4)
        a abort
        a sync => conflict
        a choose theirs
        remote SELECT id, legacy FROM t => 1|b, 2|NULL
        a publish
        a merge aborted-migration-2
        a sync
        remote SELECT id FROM t => 1, 2, 3, 4";
    run_scenario(SCHEMA, ROW, script);
}

/// Runs `script` after `a` has committed `writes` on a migration, and `b` has taken its number with `other`.
fn run_renumbered(writes: &[&str], other: &str, script: &str) {
    let own = "ALTER TABLE t ADD team TEXT; CREATE TABLE teams (name TEXT PRIMARY KEY)";
    let commits = writes.iter().map(|write| format!("a commit {write}\n")).collect::<String>();
    let script = format!(
        "a apply {own}\n{commits}a abort\na withdraw\nb publish {other}\na migrate\na publish {own}
         b migrate\n{}",
        script.trim()
    );
    run_scenario(SCHEMA, ROW, &script);
}

const ADD_OWNER: &str =
    "ALTER TABLE t ADD owner TEXT DEFAULT 'ann'; CREATE TABLE owners (id INTEGER)";
const SET_TEAM: &str = "UPDATE t SET team = 'core' WHERE id = 1";

#[test]
fn work_on_a_renumbered_migration_is_merged_once() {
    let writes = [
        "INSERT INTO t (id, legacy) VALUES (2, 'fits')",
        SET_TEAM,
        "INSERT INTO teams VALUES ('core'); INSERT INTO t (id, team) VALUES (3, 'web')",
    ];
    let script = "a merge aborted-migration-2
        a sync
        remote SELECT id, legacy, owner, team FROM t => 1|old|ann|core, 2|fits|ann|NULL, 3|NULL|ann|web
        a push DELETE FROM teams; DELETE FROM t WHERE id = 3; UPDATE t SET team = NULL
        a merge aborted-migration-2
        a SELECT count(*), count(team), (SELECT count(*) FROM teams) FROM t => 2|0|0";
    run_renumbered(&writes, ADD_OWNER, script);
}

#[test]
fn any_work_in_an_empty_table_of_a_renumbered_migration_is_merged() {
    let writes = [
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 12000) INSERT INTO teams SELECT i FROM n",
        "UPDATE teams SET name = 'core' WHERE name = '1'; DELETE FROM teams WHERE name IN ('2', '3')",
        "INSERT INTO teams VALUES ('2')",
    ];
    let script = "a merge aborted-migration-2
        a sync
        remote SELECT count(*), max(name), sum(name IN ('1', '2', '3')) FROM teams => 11999|core|1";
    run_renumbered(&writes, ADD_OWNER, script);
}

#[test]
fn work_on_a_renumbered_migration_conflicts_with_a_concurrent_write() {
    let script =
        "a merge aborted-migration-2\nb push UPDATE t SET team = 'web'\na sync => conflict";
    run_renumbered(&[SET_TEAM], ADD_OWNER, script);
}

#[test]
fn work_on_a_renumbered_migration_is_refused_unless_its_copy_means_the_same() {
    let reinsert = [
        "DELETE FROM t; INSERT INTO teams VALUES ('x')",
        "INSERT INTO t (id, team) VALUES (1, 'x')",
    ];
    for (writes, other, later_write) in [
        (&[SET_TEAM][..], ADD_OWNER, "UPDATE t SET legacy = 'new'"),
        (&[SET_TEAM], "UPDATE t SET peak = peak * 2", "SELECT 1"),
        (
            &[SET_TEAM],
            "ALTER TABLE t RENAME legacy TO note; ALTER TABLE t ADD legacy TEXT DEFAULT 'old'",
            "SELECT 1",
        ),
        (&["UPDATE t SET team = 'core', id = 2"], ADD_OWNER, "SELECT 1"),
        (&reinsert, ADD_OWNER, "SELECT 1"),
        (
            &[SET_TEAM],
            ADD_OWNER,
            "UPDATE t SET team = 'web'\na commit\na edit UPDATE t SET team = NULL",
        ),
    ] {
        let script = format!(
            "a edit {later_write}\na commit\na merge aborted-migration-2 => version
             a SELECT id, team FROM t => 1|NULL"
        );
        run_renumbered(writes, other, &script);
    }
}

const FAMILY_SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, email TEXT UNIQUE);
    CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER REFERENCES users, contact TEXT REFERENCES users (email))";
const USERS: &str = "INSERT INTO users VALUES (1, 'ann', 'a'), (2, 'bob', 'b')";
const ADD_TOPIC: &str = "ALTER TABLE posts ADD topic TEXT";
const ADD_TABLE: &str = "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)";

#[test]
fn work_on_a_renumbered_migration_keeps_its_parents() {
    let swap_emails = "UPDATE users SET email = NULL WHERE id = 2; \
        UPDATE users SET email = 'b' WHERE id = 1";
    let reinsert =
        "DELETE FROM users WHERE id = 2\na commit\na edit INSERT INTO users VALUES (2, 'bob', 'b')";
    for (column, other, later_write, is_copied) in [
        ("author", ADD_TABLE, "UPDATE users SET name = 'robert' WHERE id = 2", true),
        ("contact", ADD_TABLE, "DELETE FROM users WHERE id = 1", true),
        ("author", "UPDATE users SET name = upper(name)", "SELECT 1", true),
        ("author", "INSERT INTO users VALUES (3, 'cy', 'c')", "SELECT 1", true),
        ("author", ADD_TABLE, "UPDATE users SET id = 3 - id", false),
        ("author", ADD_TABLE, reinsert, false),
        ("author", "UPDATE users SET id = 3 - id", "SELECT 1", false),
        ("contact", ADD_TABLE, swap_emails, false),
    ] {
        let value = if column == "author" { "2" } else { "'b'" };
        let script = format!(
            "a apply {ADD_TOPIC}
             a commit INSERT INTO posts (id, {column}, topic) VALUES (1, {value}, 'x')
             a abort
             a withdraw
             b publish {other}
             a migrate
             a publish {ADD_TOPIC}
             a edit {later_write}
             a commit
             a merge aborted-migration-2{}
             a SELECT count(*) FROM posts => {}",
            if is_copied { "" } else { " => version" },
            u8::from(is_copied)
        );
        run_scenario(FAMILY_SCHEMA, USERS, &script);
    }
}

#[test]
fn work_on_a_renumbered_migration_is_refused_if_the_source_of_its_table_is_rewritten() {
    let own = "CREATE TABLE peaks (id INTEGER PRIMARY KEY, peak INTEGER); \
        INSERT INTO peaks SELECT id, peak FROM t; DROP TABLE t";
    for (other, result, ids) in
        [("UPDATE t SET peak = peak * 100", " => version", "1"), (ADD_TABLE, "", "1, 2")]
    {
        let script = format!(
            "a apply {own}
             a commit INSERT INTO peaks VALUES (2, 7)
             a abort
             a withdraw
             b publish {other}
             a migrate
             a publish {own}
             a merge aborted-migration-2{result}
             a SELECT id FROM peaks => {ids}"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn a_renumbered_delete_is_copied_only_if_no_added_cell_is_written() {
    let writes = ["DELETE FROM t; INSERT INTO teams VALUES ('core')"];
    let script = "a merge aborted-migration-2\na SELECT count(*) FROM t => 0";
    run_renumbered(&writes, ADD_OWNER, script);
    let script = "a commit UPDATE t SET owner = 'bob'\na merge aborted-migration-2 => version";
    run_renumbered(&writes, ADD_OWNER, script);
}

#[test]
fn a_later_merge_of_renumbered_work_copies_only_the_new_commits() {
    let writes = ["INSERT INTO teams VALUES ('core'), ('web'), ('data')", SET_TEAM];
    // `switch` applies the scenario's migrations, so `withdraw` leaves only the common one.
    let script = "a merge aborted-migration-2
         a push DELETE FROM teams WHERE name = 'core'
         a withdraw
         a withdraw
         a switch aborted-migration-2
         a revert HEAD
         a commit DELETE FROM teams WHERE name = 'web'; INSERT INTO teams VALUES ('new')
         a switch main
         a merge aborted-migration-2
         a merge aborted-migration-2
         a sync
         remote SELECT name FROM teams => data, new
         remote SELECT team FROM t => NULL";
    run_renumbered(&writes, ADD_OWNER, script);
}

#[test]
fn abort_replays_a_reference_only_if_it_keeps_its_parent() {
    let swap_emails = "UPDATE users SET email = CASE id WHEN 1 THEN 'b' ELSE 'a' END";
    for (migration, column, value, is_replayed) in [
        (ADD_TOPIC, "author", "2", true),
        ("UPDATE users SET name = upper(name)", "contact", "'b'", true),
        ("INSERT INTO users VALUES (3, 'cy', 'c')", "author", "2", true),
        ("UPDATE users SET email = lower(email)", "contact", "'b'", true),
        ("UPDATE users SET id = id + 1", "author", "2", false),
        (swap_emails, "contact", "'b'", false),
    ] {
        let script = format!(
            "a apply {migration}
             a commit INSERT INTO posts (id, {column}) VALUES (1, {value})
             a abort
             a SELECT count(*) FROM posts => {}
             a publish
             a {}
             a SELECT {column} = {value} FROM posts => 1",
            u8::from(is_replayed),
            if is_replayed { "sync" } else { "merge aborted-migration-2" }
        );
        run_scenario(FAMILY_SCHEMA, USERS, &script);
    }
}

#[test]
fn abort_keeps_an_update_of_a_column_whose_merge_rule_changes() {
    let script = "a apply ALTER TABLE t ALTER peak MERGE SUM
        a commit UPDATE t SET peak = peak + 1
        a commit UPDATE t SET legacy = 'new'
        a abort
        a SELECT legacy, peak FROM t => new|3
        a publish
        a merge aborted-migration-2
        a SELECT legacy, peak FROM t => new|4";
    run_scenario(SCHEMA, ROW, script);
}

#[test]
fn abort_skips_a_delete_that_conflicts_with_an_update_which_the_migration_hid() {
    for migration in ["ALTER TABLE t DROP legacy", "DELETE FROM t WHERE legacy = 'new'"] {
        let script = format!(
            "a apply {migration}
             a commit DELETE FROM t
             b push UPDATE t SET legacy = 'new'
             a pull
             a abort
             a sync
             remote SELECT legacy FROM t => new"
        );
        run_scenario(SCHEMA, ROW, &script);
    }
}

#[test]
fn repeated_migration_keeps_a_local_edit_and_replaces_the_other_rows() {
    let script = "a commit INSERT INTO t (id, legacy) VALUES (2, 'old')
        a apply CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY, body TEXT); INSERT INTO notes SELECT id, legacy FROM t
        a edit UPDATE notes SET body = 'local' WHERE id = 1
        a commit UPDATE t SET legacy = 'new'
        a abort
        a apply
        a SELECT * FROM notes => 1|local, 2|new";
    run_scenario(SCHEMA, ROW, script);
}
