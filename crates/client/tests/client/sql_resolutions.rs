//! `resolve --sql` resolves only the conflicts whose cells or rows its statements write.

use anabranch_client::{ConflictKind, ConflictPolicy, ErrorCode, SchemaVersion, Side};
use anabranch_protocol::DEFAULT_BRANCH;

use crate::scenario::run_scenario;
use crate::support::{Remote, TestClone, assert_converged, assert_fails};

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE titles (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE items (id TEXT PRIMARY KEY, name TEXT, quantity INTEGER)",
    "ALTER TABLE items REKEY id FROM (name)",
];
const ROWS: &str = "INSERT INTO titles VALUES (1, ''); INSERT INTO items VALUES ('1', 'bolt', 0)";

/// Makes the commits `theirs` and `ours` conflict beside a conflict of
/// `titles`. Resolves that one first, then the other with `resolution`, and returns the items.
fn resolve_separately(theirs: &[&str], ours: &str, kind: ConflictKind, resolution: &str) -> String {
    let remote = Remote::start(&MIGRATIONS, ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE titles SET title = 'theirs'");
    theirs.iter().for_each(|sql| _ = other.commit_sql(sql));
    other.sync();
    clone.commit_sql(&format!("UPDATE titles SET title = 'ours'; {ours}"));
    assert_fails(clone.try_sync(), ErrorCode::Conflict);

    let report = clone.resolve_with_sql("UPDATE titles SET title = 'both'").unwrap();
    assert_eq!((report.resolved_count, report.remaining_count), (1, 1));
    assert_eq!(clone.list_conflicts().unwrap()[0].kind, kind);
    assert_eq!(clone.resolve_with_sql(resolution).unwrap().remaining_count, 0);
    assert_converged(&remote, &[&clone, &other]);
    other.query("SELECT name, quantity FROM items")
}

#[test]
fn equal_increments_need_a_statement_of_their_own() {
    let increment = "UPDATE items SET quantity = quantity + 1";
    for quantity in [1, 2] {
        let resolution = format!("UPDATE items SET quantity = {quantity}");
        let rows = resolve_separately(&[increment], increment, ConflictKind::Cell, &resolution);
        assert_eq!(rows, format!("bolt|{quantity}"));
    }
}

#[test]
fn update_of_a_reinserted_row_needs_a_statement_of_its_own() {
    let theirs = ["DELETE FROM items", "INSERT INTO items VALUES ('1', 'bolt', 3)"];
    let ours = "UPDATE items SET quantity = 7";
    for quantity in [3, 7, 10] {
        let resolution = format!("UPDATE items SET quantity = {quantity}");
        let rows = resolve_separately(&theirs, ours, ConflictKind::Existence, &resolution);
        assert_eq!(rows, format!("bolt|{quantity}"));
    }
}

#[test]
fn delete_of_a_moved_row_needs_a_side() {
    for (sql, expected) in [("DELETE FROM items", ""), ("UPDATE items SET quantity = 0", "nut|0")] {
        let script = format!(
            "a commit UPDATE titles SET title = 'theirs'
             a commit UPDATE items SET name = 'nut'
             c publish {}
             a migrate
             b migrate
             a sync
             b commit UPDATE titles SET title = 'ours'; DELETE FROM items
             b stop => cell: titles 1; moved: items, items
             b attempt UPDATE titles SET title = 'both'
             b conflicts => moved
             b resolve {sql} => refused
             b resolve theirs
             b edit {sql}
             b commit
             b sync
             remote SELECT title FROM titles => both
             remote SELECT name, quantity FROM items => {expected}",
            MIGRATIONS[1]
        );
        run_scenario(MIGRATIONS[0], ROWS, script.trim_end_matches(" => "));
    }
}

#[test]
fn moved_row_is_not_kept_under_both_keys() {
    let remote = Remote::start(&MIGRATIONS, "INSERT INTO items VALUES ('1', 'bolt', 0)");
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE items SET name = 'nut'");
    clone.commit_sql("UPDATE items SET name = 'nail'");
    remote.upgrade_to(2);
    _ = [&other, &clone].map(|clone| clone.migrate_to(2));
    other.commit_sql("UPDATE items SET name = 'washer'");
    other.sync();
    clone.commit_sql("UPDATE items SET quantity = 7");
    assert_fails(clone.merge("origin/main", ConflictPolicy::Stop), ErrorCode::Conflict);
    let resolve = |sql: &str| clone.resolve_with_sql(sql).map(|report| report.remaining_count);
    assert_eq!(resolve("UPDATE items SET name = 'nut'").unwrap(), 2);
    assert_fails(
        resolve("UPDATE items SET name = 'washer' WHERE name <> 'nail'"),
        ErrorCode::Usage,
    );
    let update = "UPDATE items SET quantity = 7";
    assert_fails(resolve(update), ErrorCode::Usage);
    assert_eq!(clone.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
    clone.commit_sql(update);
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT name, quantity FROM items"), "washer|7");
}

#[test]
fn unchanged_assignments_resolve_no_conflict_of_a_neighboring_key() {
    // A read set merges more than 1,024 ranges, and truncates keys to 256 bytes.
    for (row_count, prefix) in [(3000, String::new()), (3, "x".repeat(300))] {
        let rows = format!(
            "INSERT INTO items WITH RECURSIVE numbers(n) AS
                (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count})
            SELECT '{prefix}' || n, 'item ' || n, iif(n = 2, 0, 1) FROM numbers"
        );
        let remote = Remote::start(&MIGRATIONS, &rows);
        let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        let increment = "UPDATE items SET quantity = quantity + 1 WHERE name = 'item 2'";
        other.commit_sql(increment);
        other.sync();
        clone.commit_sql(increment);
        assert_fails(clone.try_sync(), ErrorCode::Conflict);

        let update = "UPDATE items SET quantity = 1";
        let update_others = format!("{update} WHERE name <> 'item 2'");
        assert_fails(clone.resolve_with_sql(&update_others), ErrorCode::Usage);
        assert_eq!(clone.resolve_with_sql(update).unwrap().remaining_count, 0);
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(other.query("SELECT DISTINCT quantity FROM items"), "1");
    }
}

const SELECT_QUANTITIES: &str = "SELECT quantity FROM items ORDER BY quantity";

/// Stops a sync of `ours` at two untraced moves, which `theirs` causes at a retired version.
fn stop_at_untraced_moves(theirs: &str, ours: &str) -> (Remote, TestClone) {
    let rows =
        "INSERT INTO items VALUES ('1', 'a', 1), ('2', 'b', 2), ('3', 'c', 3), ('4', 'd', 4)";
    let remote = Remote::start(&MIGRATIONS, rows);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql(theirs);
    other.sync();
    clone.migrate_to(2);
    clone.commit_sql(ours);
    remote.upgrade_to(2);
    let client = remote.cluster.create_client("tracker");
    client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap();
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    let kinds = clone.list_conflicts().unwrap().into_iter().map(|conflict| conflict.kind);
    assert_eq!(Vec::from_iter(kinds), [ConflictKind::UntracedMove; 2]);
    (remote, clone)
}

#[test]
fn untraced_updates_remain_until_a_side_is_chosen() {
    let (remote, clone) = stop_at_untraced_moves(
        "UPDATE items SET name = substr('cdab', quantity, 1)",
        "UPDATE items SET quantity = quantity + 10 WHERE quantity <= 2",
    );
    let resolve = |sql| clone.resolve_with_sql(sql).unwrap().remaining_count;
    let script = "UPDATE items SET quantity = 11 WHERE quantity % 10 = 1;
        INSERT INTO items (name, quantity) VALUES ('e', 5)";
    assert_eq!(resolve(script), 2);
    assert_eq!(resolve("UPDATE items SET quantity = 12 WHERE quantity % 10 = 2"), 2);
    assert_eq!(clone.resolve(Side::Theirs, None, &[]).unwrap().remaining_count, 0);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query(SELECT_QUANTITIES), "3, 4, 5, 11, 12");
}

#[test]
fn untraced_deletes_remain_after_deletes_of_other_rows() {
    let delete = "DELETE FROM items WHERE quantity <= 2";
    let (remote, clone) = stop_at_untraced_moves("UPDATE items SET name = name || '+'", delete);
    let report = clone.resolve_with_sql("DELETE FROM items WHERE quantity IN (1, 3)").unwrap();
    assert_eq!(report.remaining_count, 2);
    clone.resolve(Side::Theirs, None, &[]).unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query(SELECT_QUANTITIES), "2, 4");
}

#[test]
fn untraced_write_is_not_superseded_by_a_write_to_the_row_that_took_its_key() {
    let update = "UPDATE items SET quantity = 11 WHERE quantity % 10 = 1";
    for write in ["DELETE FROM items", "UPDATE items SET quantity = 12"] {
        let (remote, clone) = stop_at_untraced_moves(
            "UPDATE items SET name = substr('bacd', quantity, 1)",
            &format!("{update}; {write} WHERE quantity = 2"),
        );
        let hint = clone.resolve_with_sql(update).unwrap_err().get_hint().unwrap();
        assert!(hint.contains("resolve --ours|--theirs"), "{hint}");
        assert_eq!(clone.list_conflicts().unwrap().len(), 2);
        clone.resolve(Side::Theirs, None, &[]).unwrap();
        clone.commit_sql(update);
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.query(SELECT_QUANTITIES), "2, 3, 4, 11");
    }
}

/// Returns a remote with `their_sql`, and a clone whose sync of `our_sql` has stopped.
fn stop_sync_of_issues(their_sql: &str, our_sql: &str) -> (Remote, TestClone) {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, n INTEGER MERGE SUM);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues);
        CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP)";
    let remote = Remote::start(&[schema], "INSERT INTO issues VALUES (1, 'old', 0)");
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql(their_sql);
    other.sync();
    clone.commit_sql(our_sql);
    assert_eq!(clone.try_sync().unwrap_err().get_code(), ErrorCode::Conflict);
    (remote, clone)
}

#[test]
fn second_statement_assigns_a_counter_that_a_choice_has_changed() {
    let (_remote, clone) = stop_sync_of_issues(
        "UPDATE issues SET title = 'a'; INSERT INTO issues VALUES (2, 'a', 1)",
        "UPDATE issues SET title = 'b'; INSERT INTO issues VALUES (2, 'b', 10)",
    );
    clone.resolve_with_sql("UPDATE issues SET n = n + 1 WHERE id = 2").unwrap();
    assert_eq!(clone.list_conflicts().unwrap().len(), 1);
    let sql = "UPDATE issues SET title = 'c' WHERE id = 1; UPDATE issues SET n = 50 WHERE id = 2";
    clone.resolve_with_sql(sql).unwrap();
    clone.sync();
    assert_eq!(clone.query("SELECT title, n FROM issues"), "c|0, a|50");
}

#[test]
fn choice_keeps_a_child_that_a_statement_has_moved() {
    for side in [Side::Ours, Side::Theirs] {
        let (_remote, clone) = stop_sync_of_issues(
            "INSERT INTO issues VALUES (2, 'a', 0)",
            "INSERT INTO issues VALUES (2, 'b', 0); INSERT INTO comments VALUES (1, 2)",
        );
        let sql = "INSERT INTO issues VALUES (3, 'b', 0); UPDATE comments SET issue = 3";
        clone.resolve_with_sql(sql).unwrap();
        clone.resolve(side, None, &[]).unwrap();
        clone.sync();
        assert_eq!(clone.query("SELECT * FROM comments"), "1|3");
    }
}

#[test]
fn sql_assigns_a_counter_that_a_migration_computes_from_our_older_writes() {
    let schema =
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, balance INTEGER MERGE SUM);
        CREATE TABLE payments (id INTEGER PRIMARY KEY, account INTEGER)";
    let count = "(SELECT count(*) FROM payments WHERE account = accounts.id)";
    for (migrated, incremented) in [("balance * 100", 1501), ("balance + 100", 116), (count, 2)] {
        for (assigned, expected) in [("50", 50), ("balance + 1", incremented)] {
            let script = format!(
                "b commit UPDATE accounts SET balance = balance + 5; INSERT INTO payments VALUES (1, 1)
                 a publish UPDATE accounts SET balance = {migrated}
                 b migrate
                 b commit DELETE FROM accounts
                 a push UPDATE accounts SET name = 'new'
                 b sync => conflict
                 b resolve UPDATE accounts SET balance = {assigned}
                 b sync
                 remote SELECT balance FROM accounts => {expected}"
            );
            run_scenario(schema, "INSERT INTO accounts VALUES (1, 'old', 10)", &script);
        }
    }
}

#[test]
fn equal_resolutions_do_not_both_increment_more_counters_than_a_commit_lists() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER MERGE SUM)";
    let rows = "INSERT INTO t WITH RECURSIVE s (i) AS
        (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10001) SELECT i, 'old', 0 FROM s";
    let resolution = "UPDATE t SET name = 'both' WHERE id = 1; UPDATE t SET n = n + 1";
    let script = format!(
        "a push UPDATE t SET name = 'a' WHERE id = 1
         b commit UPDATE t SET name = 'b' WHERE id = 1
         c commit UPDATE t SET name = 'c' WHERE id = 1
         b sync => conflict
         c sync => conflict
         b resolve {resolution}
         c resolve {resolution}
         b sync
         c sync => conflict
         c choose theirs
         remote SELECT min(name), sum(n) FROM t => both|10001"
    );
    run_scenario(schema, rows, &script);
}

#[test]
fn key_update_of_one_inserted_row_does_not_take_the_child_of_the_other() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT); CREATE TABLE comments
        (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE)";
    let keep_both = "UPDATE issues SET id = 9 WHERE id = 7; INSERT INTO issues VALUES (7, 'b')";
    let script = format!(
        "a push INSERT INTO issues VALUES (7, 'a'); INSERT INTO comments VALUES (1, 7)
         b commit INSERT INTO issues VALUES (7, 'b'); INSERT INTO comments VALUES (2, 7)
         b stop => cell: issues 7
         b resolve {keep_both} => refused
         b resolve {keep_both}; UPDATE comments SET issue = 7 WHERE id = 2
         b sync
         remote SELECT c.id, title FROM comments c JOIN issues i ON issue = i.id ORDER BY 1 => 1|a, 2|b"
    );
    run_scenario(schema, "INSERT INTO issues VALUES (1, 'old')", &script);
}

#[test]
fn statements_of_an_older_version_do_not_write_the_row_that_we_inserted_in_its_place() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, n INTEGER MERGE SUM)";
    let script = "a push UPDATE t SET title = 'a'
        b commit UPDATE t SET title = 'b'
        b apply CREATE TABLE unrelated (id INTEGER PRIMARY KEY)
        b commit DELETE FROM t
        b commit INSERT INTO t VALUES (1, 'again', 1)
        b pull => conflict
        b attempt UPDATE t SET title = 'both', n = n + 10
        b resolve ours => conflict
        b conflicts => existence
        b pull ours
        b SELECT title, n FROM t => again|1";
    run_scenario(schema, "INSERT INTO t VALUES (1, 'old', 0)", script);
}

const ISSUES: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT, state TEXT);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON UPDATE CASCADE)";
const ISSUE: &str = "INSERT INTO issues (id, title) VALUES (1, 'one')";

#[test]
fn later_update_of_the_losing_row_does_not_pass_to_the_written_one() {
    let script = "a push INSERT INTO issues (id, title) VALUES (3, 'theirs')
        b commit INSERT INTO issues (id, title) VALUES (3, 'ours')
        b commit UPDATE issues SET owner = 'bob' WHERE id = 3
        b sync => conflict
        b resolve UPDATE issues SET state = 'open' WHERE id = 3
        b sync
        remote SELECT * FROM issues WHERE id = 3 => 3|theirs|NULL|open";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn update_of_a_row_under_its_old_and_its_new_key_is_refused() {
    let script = "a push UPDATE issues SET owner = 'ann'
        b commit UPDATE issues SET id = 2
        b stop => existence: issues 1
        b resolve UPDATE issues SET owner = 'bob' => refused
        b resolve UPDATE issues SET owner = 'bob' WHERE id = 1
        b sync
        remote SELECT id, owner FROM issues => 1|bob";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn cascade_does_not_follow_a_reference_whose_key_has_passed_to_another_row() {
    let script = "a push UPDATE issues SET id = 2; INSERT INTO issues (id, title) VALUES (1, 'new')
        b commit INSERT INTO comments VALUES (7, 1)
        b stop => foreign_key: comments 7, issues 1
        b resolve UPDATE issues SET id = 3 WHERE id = 1 => refused
        b resolve UPDATE issues SET id = 3 WHERE id = 1; UPDATE comments SET issue = 2 => refused
        b resolve UPDATE comments SET issue = 2; UPDATE issues SET id = 3 WHERE id = 1
        b sync
        remote SELECT title FROM comments JOIN issues ON issues.id = issue => one";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn statement_resolves_a_cell_whose_write_was_both_confirmed_and_reverted() {
    for title in ["first", "", "third"] {
        let remote = Remote::start(&MIGRATIONS, ROWS);
        let [author, other] = ["author", "other"].map(|name| remote.create_clone(name));
        author.commit_sql("UPDATE titles SET title = 'first'");
        author.sync();
        other.commit_sql("UPDATE titles SET title = 'second'");
        other.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
        author.revert("HEAD").unwrap();
        assert_fails(author.try_sync(), ErrorCode::Conflict);

        let report = author.resolve_with_sql(&format!("UPDATE titles SET title = '{title}'"));
        assert_eq!(report.unwrap().remaining_count, 0);
        assert_converged(&remote, &[&author, &other]);
        assert_eq!(other.query("SELECT title FROM titles"), title);
    }
}

#[test]
fn update_does_not_bring_a_discarded_child_back_under_another_parent() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues, body TEXT)";
    let script = "a push INSERT INTO comments VALUES (7, 1, NULL)
        b commit DELETE FROM issues; INSERT INTO issues VALUES (1, 'new')
        b stop => foreign_key: comments 7, issues 1
        b attempt UPDATE comments SET body = 'first'
        b resolve ours comments
        b attempt UPDATE comments SET body = 'second' => refused
        b resolve theirs
        b sync
        remote SELECT title, (SELECT count(*) FROM comments) FROM issues => new|0";
    run_scenario(schema, "INSERT INTO issues VALUES (1, 'old')", script);
}

const USERS: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, login TEXT REFERENCES users (login))";
const USER: &str = "INSERT INTO users VALUES (9, 'root', 'Root')";

#[test]
fn duplicate_is_renamed_together_with_its_children() {
    let rename = "UPDATE users SET login = 'samantha' WHERE id = 2";
    let script = format!(
        "a push INSERT INTO users VALUES (1, 'sam', 'Samuel'); INSERT INTO grants VALUES (6, 'sam')
         b commit INSERT INTO users VALUES (2, 'sam', 'Samantha'); INSERT INTO grants VALUES (7, 'sam')
         b sync => conflict
         b resolve {rename} => refused
         b resolve DELETE FROM users WHERE id = 1 => refused
         b resolve {rename}; UPDATE grants SET login = 'samantha' WHERE id = 7
         b sync
         remote SELECT grants.id, name FROM grants JOIN users USING (login) ORDER BY 1 => 6|Samuel, 7|Samantha"
    );
    run_scenario(USERS, USER, &script);
}

#[test]
fn duplicate_without_children_is_renamed_beside_the_children_of_the_other_row() {
    let script = "a push INSERT INTO users VALUES (1, 'sam', 'Samuel')
        b commit INSERT INTO users VALUES (2, 'sam', 'Samantha'); INSERT INTO grants VALUES (7, 'sam')
        b sync => conflict
        b attempt INSERT INTO grants VALUES (8, 'sam') => refused
        b resolve UPDATE users SET login = 'samuel' WHERE id = 1
        b sync
        remote SELECT name FROM grants JOIN users USING (login) => Samantha";
    run_scenario(USERS, USER, script);
}

#[test]
fn row_that_has_lost_its_key_is_neither_written_nor_referred_to() {
    let script = "a push INSERT INTO issues (id, title) VALUES (3, 'theirs')
        a push UPDATE issues SET owner = 'ann' WHERE id = 3
        b commit INSERT INTO issues (id, title) VALUES (3, 'ours')
        b sync => conflict
        b resolve ours issues 3
        b attempt UPDATE issues SET state = 'open' WHERE title = 'theirs' => refused
        b attempt DELETE FROM issues WHERE title = 'theirs' => refused
        b attempt INSERT INTO comments SELECT 1, id FROM issues WHERE title = 'theirs' => refused
        b resolve ours
        b sync
        remote SELECT * FROM issues WHERE id = 3 => 3|ours|NULL|NULL";
    run_scenario(ISSUES, ISSUE, script);
}

#[test]
fn assignment_that_a_newer_version_would_override_is_refused() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, owner TEXT,
        peak INTEGER MERGE MAX, total INTEGER MERGE SUM)";
    for migration in ["CREATE TABLE other (id INTEGER PRIMARY KEY)", "UPDATE t SET id = id + 10"] {
        let script = format!(
            "a push UPDATE t SET title = 'a'
             b commit UPDATE t SET title = 'b'
             b apply {migration}
             b commit UPDATE t SET owner = 'bob', peak = 50, total = total + 50
             b pull => conflict
             b attempt UPDATE t SET title = 'both', peak = 7 => refused
             b attempt UPDATE t SET title = 'both', peak = 0 => refused
             b attempt UPDATE t SET title = 'both', total = 7 => refused
             b attempt UPDATE t SET title = 'both', owner = 'ann' => refused
             b resolve UPDATE t SET title = 'both', total = total + 1
             b SELECT title, owner, peak, total FROM t => both|bob|50|51"
        );
        run_scenario(schema, "INSERT INTO t VALUES (1, 'old', 'ann', 0, 0)", &script);
    }
}
