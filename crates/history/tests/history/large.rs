//! Merges that are large enough to run in parallel and in several batches.

use std::sync::Arc;

use anabranch_history::{Commit, ConflictKind};

use crate::fixture::Database;

fn compute_root(database: &Database) -> anabranch_table::RootHash {
    database.history.get_head(&database.branch).unwrap().get_root_hash().unwrap()
}

#[test]
fn listed_and_bulk_writes_give_the_root_of_serial_execution() {
    const REKEY: &str = "ALTER TABLE t REKEY id FROM (a)";
    const STATEMENTS: [&str; 3] = [
        "UPDATE t SET n = n + a",
        "UPDATE t SET n = n + 1 WHERE a % 20 != 0",
        "UPDATE t SET n = n + 2, b = a WHERE a % 30 != 0",
    ];
    let old = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER UNIQUE, n INTEGER MERGE SUM)",
    )
    .execute(
        "WITH RECURSIVE numbers (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM numbers WHERE i < 9000) \
         INSERT INTO t SELECT i, i, NULL, 0 FROM numbers",
    );
    let expected = compute_root(&old.execute(&STATEMENTS.join("; ")).migrate(REKEY));
    for old in [old.with_bulk_writes(), old] {
        let new = old.migrate(REKEY);
        let mut commits =
            [old.commit(STATEMENTS[0]), new.commit(STATEMENTS[1]), new.commit(STATEMENTS[2])];
        let merge_all = |commits: &[Commit]| {
            commits.iter().fold(new.clone(), |database, commit| database.merge(commit.clone()))
        };
        assert_eq!(compute_root(&merge_all(&commits)), expected);
        commits.reverse();
        let merged = merge_all(&commits);
        assert_eq!(compute_root(&merged), expected);
        let duplicate = new.commit("UPDATE t SET n = n + 1, b = iif(a = 30, 8999, NULL)");
        assert_eq!(merged.list_conflict_kinds(&[duplicate]), [ConflictKind::Unique]);
    }
}

#[test]
fn long_migrations_do_not_stay_cached() {
    let mut database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY)");
    let first_version = database.branch.get_version();
    let get_first_plan = |it: &Database| it.history.get_plan(&it.branch, first_version).unwrap();
    let first_plan = Arc::downgrade(&get_first_plan(&database));
    assert!(first_plan.upgrade().is_some(), "the plan was not cached");
    let comment = "x".repeat(15 << 20);
    for number in 0..5 {
        database =
            database.migrate(&format!("ALTER TABLE t ADD COLUMN c{number} TEXT; -- {comment}"));
    }
    assert!(first_plan.upgrade().is_none(), "the plan is still cached");
    assert_eq!(get_first_plan(&database).schema().version, first_version);
}

#[test]
fn commit_of_many_tables_lists_a_bounded_size() {
    let format_statements = |template: &str| -> String {
        (0..20).map(|index| template.replace('#', &index.to_string())).collect()
    };
    let database =
        Database::new(&format_statements("CREATE TABLE t# (id INTEGER PRIMARY KEY, body BLOB);"));
    let commit =
        database.commit(&format_statements("INSERT INTO t# VALUES (1, zeroblob(3 << 20));"));
    assert!(commit.as_bytes().len() <= 40 << 20, "{} bytes", commit.as_bytes().len());
    let merged = database.merge(commit);
    assert_eq!(merged.history.get_head(&merged.branch).unwrap().count_rows(), 20);
}
