//! A count, a partial copy or a common table in a migration must not hide what a late commit loses.

use anabranch_client::ErrorCode;

use crate::scenario::run_scenario;
use crate::support::Remote;

const SCHEMA: &str = "CREATE TABLE issues (
    id INTEGER PRIMARY KEY, title TEXT, body TEXT, owner TEXT, state TEXT);
    CREATE TABLE people (name TEXT PRIMARY KEY, issue_count INTEGER)";
const ROWS: &str = "INSERT INTO issues VALUES (5, 'live', 'text', 'ann', 'open'),
    (6, 'old', 'text', 'bob', 'closed'); INSERT INTO people VALUES ('ann', 0), ('bob', 0)";

const CREATE_TASKS: &str =
    "CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT, body TEXT, owner TEXT, state TEXT)";
const CLOSE_ISSUE: &str = "UPDATE issues SET state = 'closed' WHERE id = 5";
const INSERT_CLOSED: &str = "INSERT INTO issues VALUES (7, 'late', 'text', 'ann', 'closed')";

/// Statements that keep a trace of each issue, and not the issue.
const ADDITIONS: [&str; 8] = [
    "CREATE TABLE unrelated (id INTEGER PRIMARY KEY)",
    "UPDATE people SET issue_count = (SELECT count(*) FROM issues WHERE owner = name)",
    "CREATE TABLE c (owner TEXT PRIMARY KEY, n INTEGER); \
     INSERT INTO c SELECT owner, count(*) FROM issues GROUP BY owner",
    "CREATE TABLE c (name TEXT PRIMARY KEY); INSERT OR IGNORE INTO c SELECT owner FROM issues",
    "CREATE TABLE c (id INTEGER PRIMARY KEY, state TEXT); INSERT INTO c SELECT id, state FROM issues",
    "CREATE TABLE c (id INTEGER PRIMARY KEY); \
     INSERT INTO c SELECT id FROM issues WHERE state = 'closed'",
    "CREATE TABLE c (id INTEGER PRIMARY KEY, owner TEXT); \
     WITH w AS (SELECT id, owner FROM issues) INSERT INTO c SELECT id, owner FROM w",
    "CREATE TABLE c (name TEXT PRIMARY KEY); INSERT INTO c SELECT DISTINCT owner FROM issues",
];

/// Asserts that each of `writes` conflicts with `cleanup` after each addition, in one file or two.
fn check_cleanup(cleanup: &str, table: &str, writes: &[&str]) {
    for addition in ADDITIONS {
        for separator in ["; ", "\na publish "] {
            for write in writes {
                let script = format!(
                    "a publish {addition}{separator}{cleanup}
                    b commit {write}; INSERT INTO people VALUES ('cy', 0)
                    b migrate
                    b sync => conflict
                    b conflicts => migration
                    b resolve theirs issues
                    b sync
                    remote SELECT title, state FROM {table} WHERE id <> 6 => live|open
                    remote SELECT count(*) FROM people => 3"
                );
                run_scenario(SCHEMA, ROWS, &script);
            }
        }
    }
}

#[test]
fn addition_to_a_cleanup_removes_no_conflict() {
    check_cleanup(
        "DELETE FROM issues WHERE state = 'closed'",
        "issues",
        &[CLOSE_ISSUE, INSERT_CLOSED],
    );
}

#[test]
fn addition_to_a_deduplication_removes_no_conflict() {
    check_cleanup(
        "DELETE FROM issues WHERE id NOT IN (SELECT min(id) FROM issues GROUP BY owner)",
        "issues",
        &["INSERT INTO issues VALUES (1, 'late', 'text', 'ann', 'open')"],
    );
}

#[test]
fn addition_to_a_filtered_rebuild_removes_no_conflict() {
    let rebuild = format!(
        "{CREATE_TASKS}; INSERT INTO tasks SELECT * FROM issues WHERE state <> 'closed'; \
         DROP TABLE issues; ALTER TABLE tasks RENAME TO issues"
    );
    check_cleanup(&rebuild, "issues", &[CLOSE_ISSUE, INSERT_CLOSED]);
}

#[test]
fn addition_to_a_copy_through_a_common_table_removes_no_conflict() {
    let rebuild = format!(
        "{CREATE_TASKS}; WITH w AS (SELECT * FROM issues WHERE state <> 'closed') \
         INSERT INTO tasks SELECT * FROM w; DROP TABLE issues"
    );
    check_cleanup(&rebuild, "tasks", &[CLOSE_ISSUE, INSERT_CLOSED]);
}

#[test]
fn row_that_loses_a_deduplication_in_a_copy_conflicts() {
    let numbered = "SELECT *, row_number() OVER (PARTITION BY owner ORDER BY id) AS n FROM issues";
    for query in [
        "SELECT owner, title FROM issues WHERE id IN (SELECT min(id) FROM issues GROUP BY owner)"
            .into(),
        format!("WITH w AS ({numbered}) SELECT owner, title FROM w WHERE n = 1"),
        format!("SELECT owner, title FROM ({numbered}) WHERE n = 1"),
    ] {
        for (write, outcome, expected) in [
            (
                "INSERT INTO issues (id, title, owner) VALUES (9, 'late', 'ann')",
                " => conflict",
                "live, old",
            ),
            (
                "INSERT INTO issues (id, title, owner) VALUES (1, 'late', 'ann')",
                " => conflict",
                "live, old",
            ),
            (
                "INSERT INTO issues (id, title, owner) VALUES (1, 'late', 'cy')",
                "",
                "live, old, late",
            ),
            ("UPDATE issues SET title = 'late' WHERE id = 5", "", "late, old"),
            ("DELETE FROM issues WHERE id = 5", "", "old"),
        ] {
            let script = format!(
                "a publish CREATE TABLE tasks (owner TEXT PRIMARY KEY, title TEXT); \
                    INSERT INTO tasks {query}; DROP TABLE issues
                b commit {write}
                b migrate
                b sync{outcome}
                b pull theirs
                b sync
                remote SELECT title FROM tasks => {expected}"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn row_that_a_migration_moves_whole_is_delivered() {
    let copy = "INSERT INTO tasks SELECT * FROM";
    for addition in ADDITIONS {
        for copy in [
            format!("{copy} issues WHERE state = 'closed'"),
            format!("WITH w AS (SELECT * FROM issues WHERE state = 'closed') {copy} w"),
        ] {
            let script = format!(
                "a publish {addition}; {CREATE_TASKS}; {copy}; DELETE FROM issues WHERE state = 'closed'
                b commit {CLOSE_ISSUE}; {INSERT_CLOSED}
                b migrate
                b sync
                remote SELECT title FROM tasks => live, old, late"
            );
            run_scenario(SCHEMA, ROWS, &script);
        }
    }
}

#[test]
fn write_to_a_column_that_a_move_omits_conflicts() {
    run_scenario(
        SCHEMA,
        ROWS,
        "a publish CREATE TABLE tasks (id INTEGER PRIMARY KEY, title TEXT, owner TEXT); \
            INSERT INTO tasks SELECT id, title, owner FROM issues WHERE state = 'closed'; \
            DELETE FROM issues WHERE state = 'closed'
        b commit UPDATE issues SET body = 'lost', title = 'new' WHERE id = 6
        b migrate
        b sync => conflict
        b pull ours
        b sync
        remote SELECT title FROM tasks => new",
    );
}

/// Returns whether the late `write` conflicts with `migrations`, or with the `newer_write` that follows them.
fn has_conflict(migrations: &[&str], write: &str, newer_write: Option<&str>) -> bool {
    let remote = Remote::start(&[&[SCHEMA], migrations].concat(), ROWS);
    let clone = remote.create_clone("clone");
    clone.commit_sql(write);
    let admin = remote.upgrade_to(migrations.len() as u32 + 1);
    if let Some(newer_write) = newer_write {
        admin.commit_sql(newer_write);
        admin.sync();
    }
    clone.migrate_from_remote();
    let result = clone.try_sync().map(drop).map_err(|error| error.get_code());
    assert!(
        matches!(result, Ok(()) | Err(ErrorCode::Conflict)),
        "{migrations:?}, {write}: {result:?}"
    );
    result.is_err()
}

/// The expected outcome is not given: it is that of the same history without the addition.
#[test]
fn addition_removes_no_conflict_of_any_migration_and_write() {
    let rebuild = |query: &str| {
        format!("{CREATE_TASKS}; {query}; DROP TABLE issues; ALTER TABLE tasks RENAME TO issues")
    };
    let migrations = [
        "DELETE FROM issues WHERE state = 'closed'".to_owned(),
        "DELETE FROM issues WHERE id NOT IN (SELECT max(id) FROM issues GROUP BY owner)".to_owned(),
        "DELETE FROM issues WHERE owner NOT IN (SELECT name FROM people)".to_owned(),
        "ALTER TABLE issues REKEY uid FROM (title)".to_owned(),
        "UPDATE issues SET body = title || body".to_owned(),
        rebuild("INSERT INTO tasks SELECT * FROM issues WHERE state = 'open'"),
        rebuild("INSERT INTO tasks SELECT issues.* FROM issues JOIN people ON name = owner"),
    ];
    let writes = [
        CLOSE_ISSUE,
        INSERT_CLOSED,
        "UPDATE issues SET owner = 'bob' WHERE id = 5",
        "UPDATE issues SET owner = 'nobody' WHERE id = 5",
        "UPDATE issues SET title = 'renamed' WHERE id = 5",
        "DELETE FROM issues WHERE id = 5",
    ];
    let newer_writes = [None, Some("UPDATE issues SET body = 'newer' WHERE id = 5")];
    let mut conflict_count = 0;
    for (migration, write, newer_write) in itertools::iproduct!(&migrations, writes, newer_writes) {
        if !has_conflict(&[migration], write, newer_write) {
            continue;
        }
        // Consecutive conflicts take consecutive additions, so that each meets every kind of conflict.
        conflict_count += 1;
        let addition = ADDITIONS[1 + conflict_count % (ADDITIONS.len() - 1)];
        for files in [&[&format!("{addition}; {migration}")[..]][..], &[addition, migration]] {
            assert!(has_conflict(files, write, newer_write), "{files:?}, {write}, {newer_write:?}");
        }
    }
    assert!(conflict_count >= 3 * ADDITIONS.len(), "only {conflict_count} histories conflict");
}

#[test]
fn late_commit_of_another_branch_conflicts_if_it_drops_a_row_that_only_this_one_has() {
    let schema = "CREATE TABLE issues (id INTEGER PRIMARY KEY, state TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues ON DELETE CASCADE)";
    for (side, expected) in [("ours", "1|1"), ("theirs", "0|0")] {
        let script = format!(
            "b branch topic
            b switch topic
            b commit INSERT INTO comments VALUES (1, 5)
            b push
            c commit {CLOSE_ISSUE}
            a publish DELETE FROM issues WHERE state = 'closed'
            b publish
            c migrate
            c finish ours
            b switch main
            b pull
            b switch topic
            b merge main => conflict
            b merge main {side}
            b push
            b SELECT (SELECT count(*) FROM issues), count(*) FROM comments => {expected}"
        );
        run_scenario(schema, "INSERT INTO issues VALUES (5, 'open')", &script);
    }
}
