//! A losing delete returns with the children that were still uncommitted when it ran.

use anabranch_client::{ConflictPolicy, ScriptOptions, Side};

use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, TestClone};

const SCHEMA: &str = "
    CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
    CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE);
    CREATE TABLE scopes (id INTEGER PRIMARY KEY, token INTEGER REFERENCES tokens ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')";
const INSERT: &str = "INSERT INTO issues VALUES (7, 1); INSERT INTO tokens VALUES (8, 1); INSERT INTO scopes VALUES (9, 8)";
const DELETE: &str = "DELETE FROM users WHERE id = 1";
const RENAME: &str = "UPDATE users SET name = 'kept' WHERE id = 1";
const CHILDREN: &str =
    "SELECT * FROM issues UNION ALL SELECT * FROM tokens UNION ALL SELECT * FROM scopes";

#[test]
fn children_return_however_the_statements_are_grouped() {
    let second = "INSERT INTO tokens VALUES (3, 2); DELETE FROM users WHERE id = 2";
    for edits in [
        format!("b edit {INSERT}\nb commit {DELETE}"),
        format!("b commit {INSERT}; {DELETE}"),
        format!("b commit {INSERT}; {DELETE}\nb reset HEAD~1\nb commit"),
        format!("b commit {INSERT}; {DELETE}; {second}"),
        format!("b commit {second}; {INSERT}; {DELETE}; INSERT INTO users VALUES (4, 'dan')"),
    ] {
        let script =
            format!("a push {RENAME}\n{edits}\nb choose theirs\nfresh {CHILDREN} => 7|1, 8|1, 9|8");
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn children_return_on_another_clone_and_in_a_pull() {
    for script in [
        format!(
            "a push {INSERT}; {DELETE}\nb commit {RENAME}\nb choose ours\nb {CHILDREN} => 7|1, 8|1, 9|8"
        ),
        format!(
            "a push {RENAME}\nb edit {INSERT}; {DELETE}\nb pull theirs\nb {CHILDREN} => 7|1, 8|1, 9|8"
        ),
    ] {
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn divided_commit_is_delivered_and_reverted_whole() {
    let script = format!(
        "a push UPDATE users SET name = 'ben' WHERE id = 2
         b push {INSERT}; {DELETE}
         fresh SELECT count(*), count(owner) FROM (SELECT * FROM issues UNION ALL SELECT * FROM tokens) => 1|0
         b revert HEAD
         b sync
         fresh {CHILDREN}
         fresh SELECT name FROM users => ann, ben"
    );
    run_scenario(SCHEMA, ROWS, &script);
}

#[test]
fn edit_that_is_undone_after_a_division_meets_no_concurrent_write() {
    let theirs = "UPDATE users SET name = 'ben' WHERE id = 2; INSERT INTO users VALUES (5, 'eve')";
    let edit = "UPDATE users SET name = 'busy' WHERE id = 2; INSERT INTO users VALUES (5, 'temp')";
    let undo = "UPDATE users SET name = 'bob' WHERE id = 2; DELETE FROM users WHERE id = 5";
    for edits in [
        format!("b commit {edit}; {INSERT}; {DELETE}; {undo}"),
        format!("b edit {edit}; {INSERT}; {DELETE}\nb commit {undo}"),
    ] {
        for ending in [
            "b sync\nfresh SELECT name FROM users => ben, eve".to_owned(),
            format!(
                "a push {RENAME}\nb choose theirs\nfresh {CHILDREN} => 7|1, 8|1, 9|8\nfresh SELECT name FROM users => kept, ben, eve"
            ),
        ] {
            run_scenario(SCHEMA, ROWS, &format!("a push {theirs}\n{edits}\n{ending}"));
        }
    }
}

/// Calls `write` with a clone, in which it must deliver [`INSERT`] and [`DELETE`]. Asserts that the children
/// return if that delete loses, and that the writes are listed and reverted as one commit.
fn assert_children_return(write: impl Fn(&TestClone)) {
    for is_reverted in [false, true] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        let count_commits = || first.query("SELECT count(*) FROM anabranch_log").parse::<u64>();
        let commit_count = count_commits().unwrap();
        write(&first);
        first.sync();
        assert_eq!(count_commits(), Ok(commit_count + 1));
        assert_eq!(remote.create_clone("deleted").query(CHILDREN), "7|NULL");
        if is_reverted {
            first.revert("HEAD").unwrap();
            first.sync();
        } else {
            second.commit_sql(RENAME);
            second.repository.sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
        }
        let expected = if is_reverted { "" } else { "7|1, 8|1, 9|8" };
        assert_eq!(remote.create_clone("fresh").query(CHILDREN), expected);
    }
}

#[test]
fn children_of_a_claim_return() {
    assert_children_return(|clone| _ = clone.claim(&format!("{INSERT}; {DELETE}")).unwrap());
}

fn run_on_remote(clone: &TestClone, sql: &str) {
    let options = ScriptOptions {
        commit_message: Some("edits"),
        is_on_remote: true,
        ..ScriptOptions::default()
    };
    clone.run_script(sql, options).unwrap();
}

#[test]
fn children_of_a_script_on_the_remote_return() {
    assert_children_return(|clone| run_on_remote(clone, &format!("{INSERT}; {DELETE}")));
}

#[test]
fn update_that_a_divided_script_undoes_meets_no_concurrent_write() {
    const SCHEMA: &str = "
        CREATE TABLE users (id INTEGER PRIMARY KEY, code TEXT UNIQUE, low INTEGER MERGE MAX, high INTEGER, CHECK (low <= high));
        CREATE TABLE badges (id INTEGER PRIMARY KEY, code TEXT REFERENCES users (code) ON UPDATE CASCADE);
        CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)";
    const ROWS: &str = "INSERT INTO users VALUES (1, 'a', 5, 8), (2, 'b', 5, 8), (3, 'c', 5, 8); INSERT INTO badges VALUES (1, 'b')";
    let update = |cells: &str| format!("UPDATE users SET {cells} WHERE id = 2");
    let second_division = "INSERT INTO tokens VALUES (9, 3); DELETE FROM users WHERE id = 3";
    for (edit, undo, concurrent, expected) in [
        (update("low = 7"), update("low = 5"), "low = 2", "b|2|8|b"),
        (update("low = 7, high = 9"), update("high = 8"), "high = 20", "b|7|20|b"),
        // Without the undone write, the first part violates the CHECK or the UNIQUE constraint.
        (update("low = 1, high = 2"), update("low = 5, high = 6"), "low = 3", "b|3|6|b"),
        (
            update("code = 'x'") + "; UPDATE users SET code = 'b' WHERE id = 1",
            format!("UPDATE users SET low = 6 WHERE id = 3; {}", update("code = 'b'")),
            "high = 9",
            "b|5|9|b",
        ),
        (update("code = 'x'"), update("code = 'b'"), "code = 'y'", "y|5|8|y"),
        (
            update("low = 7"),
            format!("{}; {second_division}; {}", update("low = 8"), update("low = 5")),
            "low = 2",
            "b|2|8|b",
        ),
        // The cascade to the badge is not undone, so its cause remains a write.
        (
            update("code = 'x', low = 7"),
            format!("UPDATE badges SET code = 'c'; {}", update("code = 'b', low = 5")),
            "low = 2",
            "b|2|8|c",
        ),
    ] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        second.commit_sql(&update(concurrent));
        let sql = format!("{edit}; INSERT INTO tokens VALUES (8, 1); {DELETE}; {undo}");
        run_on_remote(&first, &sql);
        second.sync();
        let query =
            "SELECT users.code, low, high, badges.code FROM users, badges WHERE users.id = 2";
        assert_eq!(remote.create_clone("fresh").query(query), expected, "{sql}");
    }
}

#[test]
fn row_under_a_reused_key_undoes_no_update_of_the_deleted_row() {
    const SCHEMA: &str = "
        CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, credit INTEGER MERGE SUM);
        CREATE TABLE tokens (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE CASCADE)";
    let edits =
        format!("UPDATE users SET credit = credit + 7; INSERT INTO tokens VALUES (8, 1); {DELETE}");
    let insert = "INSERT INTO users VALUES (1, 'bob', 0)";
    let corrected_insert =
        "INSERT INTO users VALUES (1, 'bob', 3)\na edit UPDATE users SET credit = 0";
    for edits in [
        format!("a edit {edits}; {insert}"),
        format!("a edit {edits}\na edit {insert}"),
        format!("a edit {edits}; {corrected_insert}"),
    ] {
        let script = format!(
            "{edits}\na commit\na sync\nb commit {RENAME}\nb choose ours\nfresh SELECT * FROM users, tokens => 1|kept|7|8|1"
        );
        run_scenario(SCHEMA, "INSERT INTO users VALUES (1, 'ann', 0)", &script);
    }
}

#[test]
fn children_of_a_transaction_that_overlaps_another_writer_return() {
    assert_children_return(|clone| {
        let mut connection = clone.connect_sql().unwrap();
        let sql = format!("BEGIN; {INSERT}; {DELETE}");
        sql.split("; ").for_each(|statement| _ = connection.query(statement, &[]).unwrap());
        clone.run_sql("UPDATE users SET name = 'ben' WHERE id = 2");
        connection.query("COMMIT", &[]).unwrap();
        assert_eq!(clone.query("SELECT name FROM users"), "ben");
        clone.commit("edits").unwrap();
    });
}

#[test]
fn lost_claim_delivers_none_of_its_parts() {
    for concurrent in [RENAME, "UPDATE users SET name = 'ben' WHERE id = 2"] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
        second.commit_sql(concurrent);
        second.sync();
        let sql = format!("UPDATE users SET name = 'busy' WHERE id = 2; {INSERT}; {DELETE}");
        assert!(first.claim(&sql).is_err());
        first.sync();
        assert_eq!(first.query(CHILDREN), "");
        assert_eq!(first.query("SELECT count(*) FROM users WHERE name <> 'busy'"), "2");
    }
}

#[test]
fn claim_stays_undivided_if_a_part_would_exceed_its_row_limit() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let clone = remote.create_clone("clone");
    let row_count = anabranch_history::BULK_ROW_COUNT + 1;
    let sql = format!(
        "UPDATE users SET name = 'ben' WHERE id = 2;
         WITH RECURSIVE series (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < {row_count})
         INSERT INTO tokens SELECT id, 1 FROM series; {DELETE}"
    );
    clone.claim(&sql).unwrap();
    assert_eq!(remote.create_clone("fresh").query("SELECT name FROM users"), "ben");
}

#[test]
fn savepoint_undoes_a_division_of_an_explicit_transaction() {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    first.commit_sql(RENAME);
    first.try_sync().unwrap();
    let mut connection = second.connect_sql().unwrap();
    let sql = format!(
        "BEGIN; {INSERT}; SAVEPOINT inserted; INSERT INTO tokens VALUES (3, 1); {DELETE}; ROLLBACK TO inserted; {DELETE}; COMMIT"
    );
    sql.split("; ").for_each(|statement| _ = connection.query(statement, &[]).unwrap());
    second.commit("edits").unwrap();
    second.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
    assert_eq!(second.query(CHILDREN), "7|1, 8|1, 9|8");
}
