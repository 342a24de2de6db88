//! A child does not pass to a row that one commit inserts under the key of the deleted parent.

use anabranch_client::ErrorCode;
use itertools::iproduct;

use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, assert_fails};

const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, login TEXT UNIQUE, name TEXT,
      visits INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE grants (id INTEGER PRIMARY KEY, holder INTEGER REFERENCES users ON DELETE CASCADE,
      login TEXT REFERENCES users (login) ON UPDATE CASCADE ON DELETE CASCADE)";
const ROWS: &str = "INSERT INTO users VALUES (1, 'al', 'Alice', 0), (2, 'bo', 'Bob', 0)";
const DELETE: &str = "DELETE FROM users WHERE id = 1";
const INSERT: &str = "INSERT INTO users VALUES (1, 'al', 'Albert', 0)";
const GRANTS: [&str; 2] =
    ["INSERT INTO grants VALUES (1, 1, NULL)", "INSERT INTO grants VALUES (1, NULL, 'al')"];
const HOLDERS: &str = "remote SELECT g.id, name FROM grants g \
    JOIN users u ON holder = u.id OR g.login = u.login ORDER BY 1";

#[test]
fn each_child_stays_with_its_row_whichever_side_wins() {
    let cases = [
        ("a", "b", "theirs", "2|Albert, 3|Albert"),
        ("b", "a", "ours", "2|Albert, 3|Albert"),
        ("b", "a", "theirs", "1|Alice"),
    ];
    let inserts = [INSERT.to_owned(), INSERT.replace("0)", "5)")];
    for (grant, insert, (first, second, side, holders)) in iproduct!(GRANTS, &inserts, cases) {
        let script = format!(
            "a commit {DELETE}; {insert}; INSERT INTO grants VALUES (2, 1, NULL)
             a commit INSERT INTO grants VALUES (3, NULL, 'al')
             b commit {grant}
             {first} sync
             {second} sync => conflict
             {second} choose {side}
             {HOLDERS} => {holders}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_can_keep_its_row_or_take_the_new_one() {
    let resolutions = [
        ("choose ours", "Alice"),
        ("resolve UPDATE grants SET holder = holder, login = login", "Albert"),
    ];
    for (grant, (resolution, name)) in iproduct!(GRANTS, resolutions) {
        let script = format!(
            "a push {DELETE}; {INSERT}
             b commit {grant}
             b sync => conflict
             b {resolution}
             b sync
             {HOLDERS} => 1|{name}"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn reinsert_is_kept_by_a_pull_a_reset_and_a_migration() {
    for writes in [
        format!("a edit {DELETE}\na edit {INSERT}\nc push DELETE FROM users WHERE id = 2\na pull"),
        format!("a commit {DELETE}\na commit {INSERT}\na reset HEAD~2"),
    ] {
        let script =
            format!("b commit {}\n{writes}\na commit\na sync\nb sync => conflict", GRANTS[0]);
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn uncommitted_reinsert_conflicts_with_a_pulled_child() {
    let resolutions = [
        ("ours", "Albert|NULL"),
        ("theirs", "Alice|1"),
        ("UPDATE grants SET holder = 1", "Albert|1"),
    ];
    for (visits, separator, (resolution, rows)) in iproduct!([0, 5], [";", "\nb edit"], resolutions)
    {
        let script = format!(
            "b edit {DELETE}{separator} INSERT INTO users VALUES (1, 'al', 'Albert', {visits})
             a push {}
             b pull => conflict
             b resolve {resolution}
             b commit DELETE FROM users WHERE id = 2
             b sync
             remote SELECT name, g.id FROM users u LEFT JOIN grants g ON holder = u.id => {rows}",
            GRANTS[0]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_merges_with_a_write_that_keeps_its_row() {
    let writes = [
        INSERT.replace("INSERT", "REPLACE"),
        format!("{INSERT} ON CONFLICT (id) DO UPDATE SET name = excluded.name"),
        format!("DELETE FROM users; {ROWS}; UPDATE users SET name = 'Albert' WHERE id = 1"),
    ];
    for (write, grant) in iproduct!(&writes, GRANTS) {
        run_scenario(
            SCHEMA,
            ROWS,
            &format!("a push {write}\nb push {grant}\n{HOLDERS} => 1|Albert"),
        );
    }
}

#[test]
fn child_merges_with_an_equal_reinsert() {
    for (grant, (first, second)) in iproduct!(GRANTS, [("a", "b"), ("b", "a")]) {
        let script = format!(
            "a commit {DELETE}; {INSERT}
             b commit {DELETE}; {INSERT}; {grant}
             {first} sync
             {second} sync
             {HOLDERS} => 1|Albert"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_of_a_reinsert_does_not_give_its_child_to_the_former_row() {
    for grant in GRANTS {
        let script = format!(
            "a push {DELETE}; {INSERT}
             b sync
             b commit {grant}
             b revert HEAD~1 => conflict
             a revert HEAD
             a sync
             b sync => conflict
             b choose ours
             {HOLDERS} => 1|Albert"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn revert_of_a_reinsert_restores_the_former_row_with_its_child() {
    for grant in GRANTS {
        let script = format!(
            "a push {grant}
             a push {DELETE}; {INSERT}; INSERT INTO grants VALUES (2, 1, NULL)
             a revert HEAD
             a sync
             {HOLDERS} => 1|Alice
             a revert HEAD
             a sync
             {HOLDERS} => 2|Albert"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn child_conflicts_with_an_import_only_if_its_row_differs() {
    for (holder, is_conflict) in [(1, true), (2, false)] {
        let remote = Remote::start(&[SCHEMA], ROWS);
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        clone.run_sql("DELETE FROM users");
        let input = b"id,login,name\n1,al,Albert\n2,bo,Bob\n";
        clone.import_rows("users", &input[..], &Default::default()).unwrap();
        clone.commit_sql("UPDATE users SET name = upper(name)");
        clone.sync();
        other.commit_sql(&format!("INSERT INTO grants VALUES (1, {holder}, NULL)"));
        match other.try_sync() {
            result if is_conflict => assert_fails(result, ErrorCode::Conflict),
            result => drop(result.unwrap()),
        }
    }
}

#[test]
fn new_child_follows_our_rename_after_a_reload() {
    let grants = "INSERT INTO grants SELECT id + 1, id, NULL FROM users";
    let reload = format!("DELETE FROM users; {ROWS}, (3, 'cy', 'Cy', 0)");
    let (many_users, delete) = (render_user_inserts(5000), "DELETE FROM users WHERE id > 2");
    for (rows, edit) in [
        ("", &*reload),
        (grants, &format!("{reload}; {grants}")),
        (&many_users, delete),
        (&format!("{many_users}; {grants}"), delete),
    ] {
        let script = format!(
            "a push {}
             b edit {edit}
             b commit UPDATE users SET login = 'alice' WHERE id = 1
             b choose ours
             remote SELECT login FROM grants WHERE id = 1 => alice",
            GRANTS[1]
        );
        run_scenario(SCHEMA, &format!("{ROWS}; {rows}"), &script);
    }
}

#[test]
fn reinsert_that_arrives_after_the_child_conflicts_whatever_its_size() {
    for row_count in [3, 10_100] {
        let script = format!(
            "b push {}
             a commit {DELETE}; {INSERT}; {}
             a sync => conflict
             a choose theirs
             {HOLDERS} => 1|Alice",
            GRANTS[0],
            render_user_inserts(row_count)
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

/// Returns a statement that inserts the users from 3 to `last_id`.
fn render_user_inserts(last_id: usize) -> String {
    format!(
        "WITH RECURSIVE s(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM s WHERE i < {last_id}) \
         INSERT INTO users (id) SELECT i FROM s"
    )
}

#[test]
fn reinsert_conflicts_if_a_migration_has_replaced_a_column() {
    let (add, drop) =
        ("ALTER TABLE users ADD COLUMN title TEXT", "ALTER TABLE users DROP COLUMN name");
    for (migration, cells, outcome) in [
        (&*format!("{add}; UPDATE users SET title = name; {drop}"), "0, 'Albert'", " => conflict"),
        (add, "'Alice', 0, 'Dr'", ""),
        (drop, "0", ""),
    ] {
        let script = format!(
            "b commit {}
             a push {DELETE}
             a publish {migration}
             a push INSERT INTO users VALUES (1, 'al', {cells})
             b migrate
             b sync{outcome}",
            GRANTS[0]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}
