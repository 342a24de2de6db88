//! A resolution discards only what a reported conflict names, and what depends on that.

use anabranch_client::{ErrorCode, Side};

use crate::scenario::{run_scenario, run_scenario_with_migrations};
use crate::support::{Remote, TestClone, assert_converged, assert_fails};

const SCHEMA: &str = "CREATE TABLE agents (name TEXT PRIMARY KEY, host TEXT);
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, notes TEXT, slug TEXT UNIQUE,
      owner TEXT REFERENCES agents ON DELETE SET NULL, total INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id INTEGER REFERENCES issues ON UPDATE CASCADE);
    CREATE LOCAL TABLE drafts (title TEXT);
    CREATE VIEW titles AS SELECT title FROM drafts";
const ROWS: &str = "INSERT INTO agents (name) VALUES ('ada'), ('bob');
    INSERT INTO issues (id, slug, owner) VALUES (1, 'first', 'ada'), (2, 'second', NULL)";

/// Returns the script in which `loser` commits each of its statements, and loses to `winner`.
pub fn format_choice(loser: &[&str], winner: &str, side: &str) -> String {
    let (losing, winning) =
        if side == "ours" { ("a push", "b commit") } else { ("b commit", "a push") };
    let commits: String = loser.iter().map(|sql| format!("{losing} {sql}\n")).collect();
    format!("{commits}{winning} {winner}\nb choose {side}")
}

#[test]
fn update_that_violates_a_constraint_loses_without_the_insert_of_its_row() {
    for (update, winner) in [
        ("UPDATE issues SET owner = 'bob' WHERE id = 3", "DELETE FROM agents WHERE name = 'bob'"),
        ("UPDATE issues SET slug = 'x' WHERE id = 3", "UPDATE issues SET slug = 'x' WHERE id = 1"),
    ] {
        for side in ["ours", "theirs"] {
            let insert = "INSERT INTO issues (id, slug) VALUES (3, 'third')";
            let script = format!(
                "{}\nremote SELECT slug, owner FROM issues WHERE id = 3 => third|NULL",
                format_choice(&[insert, update], winner, side)
            );
            run_scenario_with_migrations(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn earlier_value_of_a_unique_cell_loses_too_and_needs_a_choice_for_its_successor() {
    let loser = [
        "UPDATE issues SET slug = 'renamed' WHERE id = 1",
        "INSERT INTO issues (id, slug) VALUES (3, 'first')",
        "UPDATE issues SET slug = 'x' WHERE id = 1",
    ];
    for side in ["ours", "theirs"] {
        let choice = format_choice(&loser, "UPDATE issues SET slug = 'x' WHERE id = 2", side);
        let rounds = match side {
            "ours" => "b stop ours => unique: issues 1, issues 3",
            _ => "b stop => unique: issues 1, issues 2\nb resolve theirs\nb conflicts => unique",
        };
        let script = format!(
            "{}
             b resolve {}
             b sync
             remote SELECT slug FROM issues ORDER BY id => renamed, x, first",
            choice.replace(&format!("b choose {side}"), rounds),
            loser[0]
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_stops_before_it_deletes_the_row_that_took_a_restored_value() {
    for (theirs, ours) in [
        ("UPDATE issues SET slug = 'x' WHERE id = 1", "UPDATE issues SET slug = 'x' WHERE id = 2"),
        ("DELETE FROM issues WHERE id = 1", "UPDATE issues SET title = 'b' WHERE id = 1"),
    ] {
        let script = format!(
            "a push {theirs}
             a push INSERT INTO issues (id, slug) VALUES (3, 'first')
             b commit {ours}
             b choose ours => conflict
             b conflicts => unique
             b resolve UPDATE issues SET slug = 'third' WHERE id = 3
             b sync
             remote SELECT slug FROM issues WHERE id <> 2 ORDER BY id => first, third"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_stops_before_it_discards_the_writes_that_followed_a_key_update() {
    let script = "
        a push UPDATE issues SET id = 3 WHERE id = 1
        a push UPDATE issues SET notes = 'a' WHERE id = 3
        b commit UPDATE issues SET title = 'b' WHERE id = 1
        b choose ours => conflict
        b conflicts => existence
        b resolve ours
        b sync
        remote SELECT id, title, notes FROM issues ORDER BY id => 1|b|NULL, 2|NULL|NULL";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn assignment_after_set_null_is_discarded_with_the_rejected_delete_of_its_version() {
    let loser = ["DELETE FROM agents WHERE name = 'ada'", "UPDATE issues SET owner = 'bob'"];
    let query = "remote SELECT owner, (SELECT count(*) FROM agents) FROM issues";
    for side in ["ours", "theirs"] {
        let choice = format_choice(&loser, "UPDATE agents SET host = 'h' WHERE name = 'ada'", side);
        let script = format!(
            "{choice}
             {query} => ada|2, bob|2
             b repeat {}
             {query} => bob|2, bob|2",
            loser[1]
        );
        run_scenario_with_migrations(SCHEMA, ROWS, &script);
    }
}

#[test]
fn resolve_decides_dependent_conflicts_and_no_revealed_one() {
    let script = "
        a push UPDATE issues SET title = 'a' WHERE id = 1; UPDATE issues SET slug = 'x' WHERE id = 2
        b commit UPDATE issues SET title = 'b' WHERE id = 1; INSERT INTO issues (id, slug) VALUES (3, 'x')
        b commit INSERT INTO comments VALUES (1, 3); UPDATE issues SET notes = 'b' WHERE id = 3
        b sync => conflict
        b conflicts => cell
        b resolve theirs
        b conflicts => unique
        b resolve theirs
        b sync
        remote SELECT title, slug FROM issues ORDER BY id => a|first, NULL|x";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn resolve_decides_no_conflict_of_a_write_that_followed_the_stop() {
    for table in ["", " issues"] {
        let script = format!(
            "a push UPDATE issues SET title = 'a'
             b commit UPDATE issues SET title = 'b' WHERE id = 1
             b sync => conflict
             b commit UPDATE issues SET title = 'b' WHERE id = 2
             b resolve theirs{table}
             b conflicts => cell
             b resolve ours
             b SELECT title FROM issues ORDER BY id => a, b"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn ours_accepts_no_loss_of_rows_that_another_conflict_hid() {
    for choice in ["b sync => conflict\nb resolve ours", "b pull ours => conflict"] {
        let script = format!(
            "a push UPDATE agents SET host = 'a'
             a publish DELETE FROM issues WHERE title = 'obsolete'
             b commit UPDATE agents SET host = 'b'; UPDATE issues SET title = 'obsolete' WHERE id = 1
             b migrate
             {choice}
             b conflicts => migration
             remote SELECT count(*) FROM issues => 2"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn resolve_of_a_table_also_decides_its_computed_cells() {
    let script = "
        b commit UPDATE issues SET title = 'b' WHERE id = 1; UPDATE issues SET notes = 'b' WHERE id = 2
        a publish ALTER TABLE issues ADD heading TEXT; UPDATE issues SET heading = upper(title); ALTER TABLE issues DROP title
        a push UPDATE issues SET heading = 'a', notes = 'a'
        b migrate
        b sync => conflict
        b conflicts => cell, cell
        b resolve theirs issues
        b conflicts";
    run_scenario(SCHEMA, ROWS, script);
}

/// Stops a sync at the conflict of `sql`, in which each side replaces `SIDE` by its name.
fn stop_at_conflict(sql: &str) -> (Remote, TestClone) {
    let remote = Remote::start(&[SCHEMA], ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql(&sql.replace("SIDE", "theirs"));
    other.sync();
    clone.commit_sql(&sql.replace("SIDE", "ours"));
    assert_fails(clone.try_sync(), ErrorCode::Conflict);
    (remote, clone)
}

#[test]
fn sql_resolves_only_the_cells_that_it_assigns() {
    for (side, notes) in [(Side::Ours, "ours"), (Side::Theirs, "theirs")] {
        let (remote, clone) =
            stop_at_conflict("UPDATE issues SET title = 'SIDE', notes = 'SIDE' WHERE id = 1");
        let report = clone.resolve_with_sql("UPDATE issues SET title = 'both' WHERE title > ''");
        assert_eq!(report.map(|it| (it.resolved_count, it.remaining_count)).unwrap(), (0, 1));
        assert_eq!(clone.list_conflicts().unwrap()[0].columns, ["notes"]);
        clone.resolve(side, None, &[]).unwrap();
        assert_converged(&remote, &[&clone]);
        assert_eq!(clone.query("SELECT notes FROM issues WHERE title = 'both'"), notes);
    }
}

#[test]
fn sql_on_one_of_two_inserted_rows_lists_the_other_as_discarded() {
    let (remote, clone) =
        stop_at_conflict("INSERT INTO issues (id, title, notes) VALUES (3, 'SIDE', 'SIDE')");
    let our_commit = clone.query("SELECT id FROM anabranch_log LIMIT 1");
    let report =
        clone.resolve_with_sql("UPDATE issues SET title = 'both' WHERE title > ''").unwrap();
    assert_eq!((report.resolved_count, report.remaining_count), (1, 0));
    let discarded =
        report.writes.discarded.iter().map(|it| (it.commit.to_string(), it.column.clone()));
    assert_eq!(Vec::from_iter(discarded), [(our_commit, None)]);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT notes FROM issues WHERE title = 'both'"), "theirs");
}

#[test]
fn sql_that_resolves_a_counter_must_assign_the_other_conflicting_cells() {
    let (remote, clone) = stop_at_conflict(
        "UPDATE issues SET total = 9000000000000000000, notes = 'SIDE' WHERE id = 1",
    );
    let update = |cells| clone.resolve_with_sql(&format!("UPDATE issues SET {cells} WHERE id = 1"));
    assert_fails(update("total = 7"), ErrorCode::Usage);
    assert_eq!(update("total = 7, notes = 'both'").unwrap().remaining_count, 0);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT total, notes FROM issues WHERE id = 1"), "7|both");
}

#[test]
fn sql_resolution_refuses_local_tables() {
    let (_remote, clone) = stop_at_conflict("UPDATE issues SET title = 'SIDE'");
    for sql in [
        "UPDATE issues SET title = (SELECT title FROM drafts)",
        "UPDATE issues SET title = (SELECT title FROM titles)",
        "INSERT INTO Drafts SELECT title FROM issues; UPDATE issues SET title = 'both'",
    ] {
        let error = clone.resolve_with_sql(sql).unwrap_err();
        assert!(error.to_string().contains("local table"), "{sql}: {error}");
    }
    assert_eq!(clone.list_conflicts().unwrap().len(), 2);
}

#[test]
fn only_the_cell_that_makes_a_migration_fail_loses() {
    for migration in [
        "ALTER TABLE issues RENAME title TO heading; CREATE UNIQUE INDEX headings ON issues (heading)",
        "ALTER TABLE issues ADD heading TEXT; UPDATE issues SET heading = lower(title), slug = notes; \
         CREATE UNIQUE INDEX headings ON issues (heading)",
    ] {
        let losing = "UPDATE issues SET title = 'x', notes = 'kept', total = 100 WHERE id = 2";
        let winning = "UPDATE issues SET title = 'x' WHERE id = 1";
        for (theirs, ours, side) in [(losing, winning, "ours"), (winning, losing, "theirs")] {
            let script = format!(
                "a push {theirs}
                 a publish {migration}
                 b commit {ours}
                 b migrate
                 b choose {side}
                 remote SELECT heading, notes, total FROM issues ORDER BY id => x|NULL|0, NULL|kept|100"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn only_the_cell_that_makes_a_migration_drop_its_row_loses() {
    for earlier in ["a sync", "a publish UPDATE issues SET slug = upper(notes)"] {
        for first_write in ["b sync", "b commit INSERT INTO issues (id) VALUES (3)"] {
            let script = format!(
                "{first_write}
                 {earlier}
                 a publish DELETE FROM issues WHERE title = 'obsolete'
                 b commit UPDATE issues SET title = 'new', notes = id, total = total + 5
                 b commit UPDATE issues SET title = 'obsolete' WHERE id > 1
                 b migrate
                 b pull theirs
                 b sync
                 remote SELECT DISTINCT title, notes = id, total FROM issues => new|1|5, NULL|1|5
                 b repeat UPDATE issues SET title = 'new'
                 remote SELECT DISTINCT title, notes = id, total FROM issues => new|1|5"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn policy_resolves_a_refusal_that_names_no_row() {
    let script = "
        b commit UPDATE issues SET total = 60 WHERE id = 1
        c commit UPDATE issues SET total = 70 WHERE id = 2
        a publish CREATE TABLE budget (id INTEGER PRIMARY KEY, total INTEGER CHECK (total <= 100)); INSERT INTO budget SELECT 1, sum(total) FROM issues
        c migrate
        c sync
        b migrate
        b choose theirs
        remote SELECT total FROM budget => 70";
    run_scenario(SCHEMA, ROWS, script);
}

#[test]
fn winning_write_does_not_conflict_with_our_own_later_one() {
    for (later_write, merge) in [
        (
            "b branch topic\nb switch topic\nb commit UPDATE issues SET title = 'later'\nb switch main",
            "b merge topic",
        ),
        ("b edit UPDATE issues SET title = 'later'", "b commit"),
    ] {
        let script = format!(
            "a push UPDATE issues SET title = 'a'
             b commit UPDATE issues SET title = 'b'
             {later_write}
             b sync => conflict
             b resolve ours
             {merge}
             b sync
             remote SELECT title FROM issues => later, later"
        );
        run_scenario(SCHEMA, ROWS, &script);
    }
}

#[test]
fn winning_cell_is_not_written_over_a_key_update_that_another_conflict_undoes() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, peak INTEGER MERGE MAX)";
    let script = "
        a push UPDATE t SET id = 2
        b commit UPDATE t SET peak = 7; INSERT INTO t VALUES (2, 'b', 1)
        b pull ours
        b sync
        c sync
        b revert HEAD~1
        b SELECT * FROM t => 1|old|5";
    run_scenario(schema, "INSERT INTO t VALUES (1, 'old', 5)", script);
}

#[test]
fn check_conflict_retracts_only_the_increments_that_violate_it() {
    for (loser, winner, side) in [("a push", "b commit", "ours"), ("b commit", "a push", "theirs")]
    {
        let script = format!(
            "{loser} UPDATE t SET n = n + 500
            {loser} UPDATE t SET n = n - 10
            {loser} UPDATE t SET n = n - 550
            {loser} UPDATE t SET n = n - 2
            {loser} UPDATE t SET n = n + 1
            {winner} UPDATE t SET n = n - 60
            b choose {side}
            remote SELECT n FROM t => 531"
        );
        run_scenario(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM CHECK (n >= 0))",
            "INSERT INTO t VALUES (1, 100)",
            &script,
        );
    }
}

#[test]
fn conflict_across_a_migration_retracts_only_the_increments_that_cause_it() {
    let checked = "(id INTEGER PRIMARY KEY, n INTEGER MERGE SUM CHECK (n >= 0))";
    let rebuild = format!(
        "CREATE TABLE u {checked}; INSERT INTO u SELECT * FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"
    );
    for (columns, migration) in [
        ("(id INTEGER PRIMARY KEY, n INTEGER MERGE SUM)", "ALTER TABLE t ADD CHECK (n >= 0)"),
        (checked, rebuild.as_str()),
    ] {
        let script = format!(
            "b commit UPDATE t SET n = n + 500
            b commit UPDATE t SET n = n - 10
            b commit UPDATE t SET n = n - 550
            a push UPDATE t SET n = n - 30
            a publish {migration}
            a push UPDATE t SET n = n - 30
            b apply
            b choose theirs
            remote SELECT n FROM t => 530"
        );
        run_scenario(
            &format!("CREATE TABLE t {columns}"),
            "INSERT INTO t VALUES (1, 100)",
            &script,
        );
    }
}

#[test]
fn each_row_loses_its_own_number_of_increments() {
    let loser = ["UPDATE t SET n = n - 1"; 30];
    let winner = "UPDATE t SET n = n - CASE id WHEN 1 THEN 71 WHEN 2 THEN 83 ELSE 100 END";
    for side in ["ours", "theirs"] {
        run_scenario(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM CHECK (n >= 0))",
            "INSERT INTO t VALUES (1, 100), (2, 100), (3, 100)",
            &format!("{}\nremote SELECT n FROM t => 0, 0, 0", format_choice(&loser, winner, side)),
        );
    }
}

#[test]
fn unique_conflict_retracts_only_the_newest_increment() {
    let loser = ["UPDATE t SET n = n + 5 WHERE id = 1"; 2];
    for side in ["ours", "theirs"] {
        let choice = format_choice(&loser, "INSERT INTO t VALUES (2, 10)", side);
        run_scenario(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER MERGE SUM UNIQUE)",
            "INSERT INTO t VALUES (1, 0)",
            &format!("{choice}\nremote SELECT n FROM t ORDER BY id => 5, 10"),
        );
    }
}

#[test]
fn resolve_lists_a_unique_conflict_that_an_undone_delete_hid() {
    let script = "
        a push DELETE FROM issues WHERE id = 1; INSERT INTO issues (id, slug) VALUES (3, 'x')
        b commit UPDATE issues SET slug = 'x' WHERE id = 1
        b sync => conflict
        b resolve ours
        b conflicts => unique
        b resolve theirs
        b sync
        remote SELECT slug FROM issues ORDER BY id => first, second, x";
    run_scenario(SCHEMA, ROWS, script);
}

const PROJECT_SCHEMA: &str =
    "CREATE TABLE projects (id INTEGER PRIMARY KEY, views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE issues (project INTEGER REFERENCES projects ON DELETE CASCADE ON UPDATE CASCADE,
      number INTEGER, title TEXT, PRIMARY KEY (project, number))";
const PROJECT_ROWS: &str =
    "INSERT INTO projects VALUES (1, 0); INSERT INTO issues VALUES (1, 1, 'one'), (1, 2, 'two')";

#[test]
fn resolve_lists_the_later_delete_of_the_parent_of_a_restored_row() {
    for (choice, rest) in [
        (
            "b sync => conflict\nb resolve ours\nb conflicts => foreign_key",
            "b resolve ours\nb sync",
        ),
        ("b choose ours", "b conflicts"),
    ] {
        let script = format!(
            "a push DELETE FROM issues WHERE number = 1
             a push DELETE FROM projects
             b commit UPDATE issues SET title = 'b' WHERE number = 1
             {choice}
             {rest}
             remote SELECT title FROM issues ORDER BY number => b, two"
        );
        run_scenario(PROJECT_SCHEMA, PROJECT_ROWS, &script);
    }
}

#[test]
fn ours_stops_before_a_restored_key_update_discards_an_increment() {
    let script = "
        a push UPDATE projects SET id = 6
        b commit UPDATE projects SET views = views + 1
        b choose ours
        a commit UPDATE issues SET number = 3 WHERE number = 1
        a choose ours => conflict
        a conflicts => existence
        remote SELECT * FROM projects => 1|1";
    run_scenario(PROJECT_SCHEMA, PROJECT_ROWS, script);
}

#[test]
fn increments_lose_only_the_conflict_of_their_own_column() {
    let columns = "id INTEGER PRIMARY KEY, slug TEXT UNIQUE,
        m INTEGER MERGE SUM CHECK (m >= 0), n INTEGER MERGE SUM CHECK (n BETWEEN 0 AND 100)";
    let mut loser =
        vec!["UPDATE t SET n = n - 95 WHERE id = 1", "UPDATE t SET n = n + 90 WHERE id = 1"];
    loser.extend(["UPDATE t SET m = m - 5, n = n - 5 WHERE id = 1"; 12]);
    loser.push("UPDATE t SET slug = 'x' WHERE id = 1");
    let winner =
        "UPDATE t SET m = m - 45, n = n - 80 WHERE id = 1; UPDATE t SET slug = 'x' WHERE id = 2";
    for side in ["ours", "theirs"] {
        run_scenario(
            &format!("CREATE TABLE t ({columns})"),
            "INSERT INTO t VALUES (1, 'a', 100, 100), (2, 'b', 0, 0)",
            &format!(
                "{}\nremote SELECT * FROM t => 1|a|0|0, 2|x|0|0",
                format_choice(&loser, winner, side)
            ),
        );
    }
}

#[test]
fn restored_child_keeps_its_reference_while_a_listed_conflict_can_restore_the_parent() {
    let schema = "CREATE TABLE users (id INTEGER PRIMARY KEY);
        CREATE TABLE issues (id INTEGER PRIMARY KEY, owner INTEGER REFERENCES users ON DELETE SET NULL);
        CREATE TABLE watches (issue INTEGER PRIMARY KEY REFERENCES issues ON DELETE CASCADE,
          watcher INTEGER REFERENCES users ON DELETE CASCADE, note TEXT)";
    let rows = "INSERT INTO users VALUES (7); INSERT INTO issues VALUES (1, 7); INSERT INTO watches VALUES (1, 7, NULL)";
    let script = "
        a push DELETE FROM issues
        a push DELETE FROM users
        b commit UPDATE watches SET note = 'b'
        b sync => conflict
        b resolve ours
        b resolve ours
        b sync
        remote SELECT owner, watcher FROM issues, watches => 7|7";
    run_scenario(schema, rows, script);
}
