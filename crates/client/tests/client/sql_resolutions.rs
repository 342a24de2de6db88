//! `resolve --sql` resolves only the conflicts whose cells or rows its statements write.

use anabranch_client::{ConflictKind, ConflictPolicy, ErrorCode};

use crate::support::{Remote, assert_converged, assert_fails};

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE titles (id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE items (id TEXT PRIMARY KEY, name TEXT, quantity INTEGER)",
    "ALTER TABLE items REKEY id FROM (name)",
];

/// Makes the commits `theirs` at version 1 and `ours` at `our_version` conflict beside a conflict of
/// `titles`. Resolves that one first, then the other with `resolution`, and returns the items.
fn resolve_separately(
    theirs: &[&str],
    (ours, our_version): (&str, u32),
    kind: ConflictKind,
    resolution: &str,
) -> String {
    let rows = "INSERT INTO titles VALUES (1, ''); INSERT INTO items VALUES ('1', 'bolt', 0)";
    let remote = Remote::start(&MIGRATIONS, rows);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE titles SET title = 'theirs'");
    theirs.iter().for_each(|sql| _ = other.commit_sql(sql));
    if our_version == 2 {
        remote.upgrade_to(2);
        _ = [&other, &clone].map(|clone| clone.migrate_to(2));
    }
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
        let rows =
            resolve_separately(&[increment], (increment, 1), ConflictKind::Cell, &resolution);
        assert_eq!(rows, format!("bolt|{quantity}"));
    }
}

#[test]
fn update_of_a_reinserted_row_needs_a_statement_of_its_own() {
    let theirs = ["DELETE FROM items", "INSERT INTO items VALUES ('1', 'bolt', 3)"];
    let ours = ("UPDATE items SET quantity = 7", 1);
    for quantity in [3, 7, 10] {
        let resolution = format!("UPDATE items SET quantity = {quantity}");
        let rows = resolve_separately(&theirs, ours, ConflictKind::Existence, &resolution);
        assert_eq!(rows, format!("bolt|{quantity}"));
    }
}

#[test]
fn delete_of_a_moved_row_needs_a_statement_of_its_own() {
    let (theirs, ours) = (["UPDATE items SET name = 'nut'"], ("DELETE FROM items", 2));
    for (resolution, expected) in [(ours.0, ""), ("UPDATE items SET quantity = 0", "nut|0")] {
        assert_eq!(resolve_separately(&theirs, ours, ConflictKind::Moved, resolution), expected);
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
    assert_eq!(resolve("UPDATE items SET name = 'washer' WHERE name <> 'nail'").unwrap(), 1);
    assert_eq!(clone.list_conflicts().unwrap()[0].kind, ConflictKind::Moved);

    let update = "UPDATE items SET quantity = 7";
    assert_fails(resolve(update), ErrorCode::Usage);
    assert_eq!(resolve(&format!("{update}; DELETE FROM items WHERE name = 'nail'")).unwrap(), 0);
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT name, quantity FROM items"), "washer|7");
}
