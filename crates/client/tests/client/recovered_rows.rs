//! The rows after a recent clone and an older one have each recovered a part of a lost history.

use anabranch_client::{ErrorCode, PushOptions, Side};

use crate::backups::{RECOVER, back_up, push_long_history, restore_backup};
use crate::support::{Remote, SWITCH, TestClone, assert_converged, assert_fails};

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE jobs (id INTEGER PRIMARY KEY, name TEXT UNIQUE, priority INTEGER MERGE MAX,
         runs INTEGER MERGE SUM);
     CREATE TABLE steps (id INTEGER PRIMARY KEY, job_id INTEGER
         REFERENCES jobs (id) ON DELETE CASCADE ON UPDATE CASCADE);
     CREATE TABLE comments (id INTEGER PRIMARY KEY, job_id TEXT)",
    "ALTER TABLE jobs ADD COLUMN note TEXT",
    "ALTER TABLE jobs ADD COLUMN owner TEXT",
];
const JOBS: &str = "SELECT id, name, priority, runs FROM jobs";
const STEPS: &str = "SELECT id, job_id FROM steps";

/// Statements for the jobs `{a}` and `{b}`, of which the backup has the first. Each keeps the constraints.
const OPERATIONS: [&str; 9] = [
    "",
    "DELETE FROM jobs WHERE id IN ({a}, {b})",
    "INSERT OR IGNORE INTO jobs (id, name, priority, runs) VALUES ({a}, 'a{a}.{part}', 9 - {part}, 1)",
    "INSERT OR IGNORE INTO jobs (id, name, priority, runs) VALUES ({b}, 'name{a}', 9 - {part}, 2)",
    "INSERT OR IGNORE INTO jobs (id, name, priority, runs) VALUES ({b}, 'b{a}.{part}', 9 - {part}, 3)",
    "UPDATE jobs SET runs = runs + 100 * {part} WHERE id IN ({a}, {b})",
    "UPDATE jobs SET name = id || '.{part}', priority = priority - 1 WHERE id IN ({a}, {b})",
    "UPDATE OR IGNORE jobs SET id = {b} WHERE id = {a}",
    "INSERT INTO steps SELECT id * 10 + {part}, id FROM jobs WHERE id IN ({a}, {b})",
];

/// Commits, for each combination of `part_count` operations, the one of `part`, which counts from 1.
fn commit_part(clone: &TestClone, part: u32, part_count: u32) {
    let mut sql = String::new();
    for case in 0..OPERATIONS.len().pow(part_count) {
        let operation = OPERATIONS[case / OPERATIONS.len().pow(part - 1) % OPERATIONS.len()];
        sql += &operation
            .replace("{a}", &(2 * case).to_string())
            .replace("{b}", &(2 * case + 1).to_string())
            .replace("{part}", &part.to_string());
        sql += if operation.is_empty() { "" } else { ";" };
    }
    clone.commit_sql(&sql);
    clone.sync();
}

fn start_remote(case_count: usize) -> Remote {
    start_remote_with_migrations(&MIGRATIONS, case_count)
}

fn start_remote_with_migrations(migrations: &[&str], case_count: usize) -> Remote {
    let rows_sql = format!(
        "WITH RECURSIVE series(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM series LIMIT {case_count})
         INSERT INTO jobs SELECT 2 * i, 'name' || (2 * i), 9, 10 FROM series;
         INSERT INTO steps SELECT id * 10, id FROM jobs"
    );
    let remote = Remote::start(migrations, &rows_sql);
    back_up(&remote);
    remote
}

fn upgrade(clone: &TestClone, version: u32) {
    clone.migrate_to(version);
    clone.push(SWITCH).unwrap();
    clone.sync();
}

/// Recovers the commits of `clone`, and makes `side` win every conflict.
fn recover(clone: &TestClone, side: Side) {
    let mut result = clone.push(RECOVER);
    while result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Conflict) {
        while clone.resolve(side, None, &[]).unwrap().remaining_count > 0 {}
        result = clone.push(PushOptions { recovers_lost_commits: false, ..RECOVER });
    }
    result.unwrap();
}

#[track_caller]
fn assert_rows(clone: &TestClone, expected: &[String; 2]) {
    for (query, expected) in [JOBS, STEPS].into_iter().zip(expected) {
        let actual = clone.query(query);
        let [actual, expected] = [&actual, expected].map(|rows| Vec::from_iter(rows.split(", ")));
        let surplus = Vec::from_iter(actual.iter().filter(|row| !expected.contains(row)));
        let missing = Vec::from_iter(expected.iter().filter(|row| !actual.contains(row)));
        assert_eq!((surplus, missing), Default::default(), "{query}");
    }
}

/// Parts 1 and 2 are lost to the recent clone, which has part 3. `upgrades` are the parts after
/// which a migration is published.
fn check_recovery(upgrades: &[u32]) {
    [false, true]
        .into_iter()
        .for_each(|has_final_update| check_history(upgrades, has_final_update));
}

fn check_history(upgrades: &[u32], has_final_update: bool) {
    let mut remote = start_remote(OPERATIONS.len().pow(3));
    let mut old = remote.create_clone("old");
    for part in 1..=3 {
        if part == 3 {
            push_long_history(&old, 1);
        }
        commit_part(&old, part, 3);
        if let Some(index) = upgrades.iter().position(|it| *it == part) {
            upgrade(&old, index as u32 + 2);
        }
    }
    if has_final_update {
        old.commit_sql("UPDATE jobs SET priority = priority - 1, runs = runs + 1000");
        old.sync();
    }
    let mut recent = remote.create_clone("recent");
    let expected = [JOBS, STEPS].map(|query| recent.query(query));
    old.commit_sql("INSERT INTO comments VALUES (0, 'unpushed')");
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    recover(&recent, Side::Ours);
    recover(&old, Side::Theirs);
    assert_converged(&remote, &[&old, &recent]);
    assert_rows(&recent, &expected);
}

#[test]
fn both_parts_of_a_lost_history_give_its_rows() {
    check_recovery(&[]);
}

#[test]
fn both_parts_of_a_lost_history_give_its_rows_with_a_migration_between_them() {
    check_recovery(&[2]);
}

#[test]
fn both_parts_of_a_lost_history_give_its_rows_with_a_migration_after_them() {
    check_recovery(&[3]);
}

#[test]
fn both_parts_of_a_lost_history_give_its_rows_with_a_migration_in_each() {
    check_recovery(&[1, 3]);
}

/// The commits of part 2 stay lost, so only the rows that part 3 inserted have a known state.
#[test]
fn inserted_row_takes_no_value_from_an_older_row_whose_delete_stays_lost() {
    for (is_recent_first, version) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut remote = start_remote(2);
        let mut old = remote.create_clone("old");
        old.commit_sql(
            "UPDATE jobs SET runs = runs + 5; UPDATE jobs SET id = 3 WHERE id = 2;
             INSERT INTO jobs VALUES (1, 'one', 9, 10)",
        );
        old.sync();
        let lost = remote.create_clone("lost");
        lost.commit_sql("DELETE FROM jobs");
        upgrade(&lost, version);
        push_long_history(&lost, 1);
        let mut recent = remote.create_clone("recent");
        recent.commit_sql(
            "INSERT INTO jobs (id, name, priority, runs)
             VALUES (0, 'name0', 3, 1), (1, 'one', 3, 1), (3, 'name2', 3, 1)",
        );
        recent.sync();
        let expected = recent.query(JOBS);
        restore_backup(&mut remote, &mut [&mut old, &mut recent]);
        if is_recent_first {
            recover(&recent, Side::Ours);
            assert_eq!(remote.create_clone("observer").query(JOBS), expected);
        }
        old.migrate_to(if is_recent_first { version } else { 1 });
        recover(&old, Side::Theirs);
        recover(&recent, Side::Ours);
        old.migrate_to(version);
        assert_converged(&remote, &[&old, &recent]);
        assert_eq!(old.query(JOBS), expected);
    }
}

#[test]
fn recent_clone_supplies_the_rows_that_its_commits_of_older_versions_depend_on() {
    let mut remote = start_remote(1);
    let lost = remote.create_clone("lost");
    lost.commit_sql("INSERT INTO jobs VALUES (1, 'updated', 9, 10), (2, 'parent', 9, 10)");
    push_long_history(&lost, 1);
    lost.commit_sql("INSERT INTO steps VALUES (20, 2)");
    for version in 1..=3 {
        upgrade(&lost, version);
        lost.commit_sql("UPDATE jobs SET runs = runs + 1, priority = priority - 1 WHERE id = 1");
        lost.sync();
    }
    let mut recent = remote.create_clone("recent");
    restore_backup(&mut remote, &mut [&mut recent]);
    recover(&recent, Side::Ours);
    assert_converged(&remote, &[&recent]);
    assert_eq!(recent.query(JOBS), "0|name0|9|10, 1|updated|6|13, 2|parent|9|10");
    assert_eq!(recent.query(STEPS), "0|0, 20|2");
}

/// Recovers three parts in `order`, where 0 is the oldest. `version` is published after that one.
fn check_three_parts(order: [usize; 3], version: u32) {
    check_three_parts_with_migrations(&MIGRATIONS, order, version);
}

fn check_three_parts_with_migrations(migrations: &[&str], order: [usize; 3], version: u32) {
    let mut remote = start_remote_with_migrations(migrations, OPERATIONS.len().pow(3));
    let mut first = remote.create_clone("first");
    commit_part(&first, 1, 3);
    upgrade(&first, version);
    push_long_history(&first, 1);
    let mut second = remote.create_clone("second");
    commit_part(&second, 2, 3);
    push_long_history(&second, 1000);
    let mut third = remote.create_clone("third");
    commit_part(&third, 3, 3);
    let expected = [JOBS, STEPS].map(|query| third.query(query));
    restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
    for (step, &part) in order.iter().enumerate() {
        let is_newest = order[..step].iter().all(|recovered| *recovered < part);
        recover([&first, &second, &third][part], if is_newest { Side::Ours } else { Side::Theirs });
    }
    assert_converged(&remote, &[&first, &second, &third]);
    assert_rows(&first, &expected);
}

#[test]
fn three_parts_of_a_lost_history_give_its_rows() {
    [1, 2].into_iter().for_each(|version| check_three_parts([2, 1, 0], version));
}

#[test]
fn three_parts_of_a_lost_history_give_its_rows_if_the_newest_is_last() {
    for order in [[1, 0, 2], [0, 1, 2]] {
        [1, 2].into_iter().for_each(|version| check_three_parts(order, version));
    }
}

#[test]
fn three_parts_of_a_lost_history_give_its_rows_if_the_middle_one_is_last() {
    for order in [[2, 0, 1], [0, 2, 1]] {
        [1, 2].into_iter().for_each(|version| check_three_parts(order, version));
    }
}

#[test]
fn three_parts_of_a_lost_history_give_its_rows_if_only_the_oldest_is_out_of_order() {
    [1, 2].into_iter().for_each(|version| check_three_parts([1, 2, 0], version));
}

#[test]
fn three_parts_of_a_lost_history_give_its_rows_in_a_table_without_merge_rules() {
    let schema = MIGRATIONS[0].replace(" MERGE MAX", "").replace(" MERGE SUM", "");
    for (order, version) in [([2, 1, 0], 1), ([1, 2, 0], 2)] {
        check_three_parts_with_migrations(&[&schema, MIGRATIONS[1]], order, version);
    }
}

#[test]
fn last_part_of_a_lost_history_does_not_lose_to_the_resolutions_of_the_others() {
    let newest_last = [(1, Side::Ours), (0, Side::Theirs), (2, Side::Ours)];
    let middle_last = [(2, Side::Ours), (0, Side::Theirs), (1, Side::Theirs)];
    for recoveries in [newest_last, middle_last] {
        let mut remote = start_remote(1);
        let mut first = remote.create_clone("first");
        first.commit_sql("DELETE FROM steps");
        first.commit_sql("DELETE FROM jobs");
        first.commit_sql("INSERT INTO jobs VALUES (0, 'again', 9, 1), (1, 'new', 9, 1)");
        push_long_history(&first, 1);
        let update = "UPDATE jobs SET runs = runs + 10 WHERE id = 0;
            UPDATE jobs SET priority = priority - 1 WHERE id = 1";
        let mut second = remote.create_clone("second");
        second.commit_sql(update);
        second.sync();
        if recoveries == middle_last {
            push_long_history(&second, 1000);
        }
        let mut third = remote.create_clone("third");
        third.commit_sql(update);
        third.sync();
        restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
        for (index, side) in recoveries {
            recover([&first, &second, &third][index], side);
        }
        assert_converged(&remote, &[&first, &second, &third]);
        assert_eq!(first.query(JOBS), "0|again|9|21, 1|new|7|1");
    }
}

#[test]
fn key_update_that_is_recovered_last_across_a_migration_removes_the_former_key() {
    let mut remote = start_remote(1);
    let mut first = remote.create_clone("first");
    first.commit_sql("UPDATE jobs SET name = 'first'");
    push_long_history(&first, 1);
    let mut second = remote.create_clone("second");
    second.commit_sql("UPDATE jobs SET id = 1");
    second.sync();
    upgrade(&second, 2);
    push_long_history(&second, 1000);
    let mut third = remote.create_clone("third");
    third.commit_sql("UPDATE jobs SET runs = runs + 300");
    third.sync();
    restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
    recover(&third, Side::Ours);
    first.migrate_to(2);
    recover(&first, Side::Theirs);
    recover(&second, Side::Theirs);
    assert_converged(&remote, &[&first, &second, &third]);
    assert_rows(&first, &["1|first|9|310", "0|1"].map(str::to_owned));
}

#[test]
fn unpushed_delete_that_loses_to_a_newer_part_restores_its_children() {
    let mut remote = start_remote(1);
    let mut old = remote.create_clone("old");
    old.commit_sql("INSERT INTO comments VALUES (0, 'pushed')");
    old.sync();
    old.commit_sql("DELETE FROM jobs");
    push_long_history(&remote.create_clone("lost"), 1);
    let mut recent = remote.create_clone("recent");
    recent.commit_sql("UPDATE jobs SET name = 'recent'");
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    recover(&recent, Side::Ours);
    recover(&old, Side::Theirs);
    assert_rows(&old, &["0|recent|9|10", "0|0"].map(str::to_owned));
}

#[test]
fn revert_after_a_recovery_wins_against_a_part_that_is_recovered_later() {
    let mut remote = start_remote(1);
    let mut first = remote.create_clone("first");
    let id = first.commit_sql("UPDATE jobs SET name = 'first'");
    push_long_history(&first, 1);
    let mut second = remote.create_clone("second");
    second.commit_sql("UPDATE jobs SET name = 'second'");
    push_long_history(&second, 1000);
    let mut third = remote.create_clone("third");
    restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
    recover(&third, Side::Ours);
    recover(&first, Side::Theirs);
    first.sync();
    first.revert(&id.to_string()).unwrap();
    first.sync();
    recover(&second, Side::Theirs);
    second.sync();
    assert_eq!(second.query("SELECT name FROM jobs"), "name0");
}

#[test]
fn later_edit_of_a_cell_wins_against_the_recovery_of_its_value() {
    let mut remote = start_remote(1);
    let mut first = remote.create_clone("first");
    first.commit_sql("UPDATE jobs SET name = 'first'");
    first.sync();
    let mut third = remote.create_clone("third");
    push_long_history(&third, 1);
    let mut second = remote.create_clone("second");
    second.commit_sql("UPDATE jobs SET name = 'second'");
    second.sync();
    third.sync();
    third.commit_sql("UPDATE jobs SET name = 'third'");
    third.sync();
    restore_backup(&mut remote, &mut [&mut first, &mut second, &mut third]);
    first.push(RECOVER).unwrap();
    recover(&second, Side::Ours);
    let root = third.get_root();
    assert_fails(third.push(RECOVER), ErrorCode::Conflict);
    assert_eq!(third.get_root(), root);
    let conflicts = third.list_conflicts().unwrap().into_iter().map(|it| it.message);
    assert_eq!(Vec::from_iter(conflicts), ["row id = 0 of jobs has concurrent writes to name"]);
    recover(&third, Side::Ours);
    assert_eq!(remote.create_clone("new").query("SELECT name FROM jobs"), "third");
}

#[test]
fn recent_clone_supplies_a_lost_child_of_a_key_that_an_older_part_has_updated() {
    let migration = "CREATE TABLE parents (id INTEGER PRIMARY KEY);
        CREATE TABLE children (id INTEGER PRIMARY KEY,
            parent_id INTEGER REFERENCES parents ON UPDATE CASCADE, name TEXT);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, text TEXT)";
    let mut remote = Remote::start(&[migration], "INSERT INTO parents VALUES (1)");
    back_up(&remote);
    let mut old = remote.create_clone("old");
    old.commit_sql("UPDATE parents SET id = 2");
    old.sync();
    let lost = remote.create_clone("lost");
    lost.commit_sql("INSERT INTO children VALUES (1, 2, 'old')");
    lost.sync();
    push_long_history(&lost, 1);
    let mut recent = remote.create_clone("recent");
    recent.commit_sql("UPDATE children SET name = 'new'");
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    old.push(RECOVER).unwrap();
    recover(&recent, Side::Ours);
    assert_eq!(remote.create_clone("new").query("SELECT * FROM children"), "1|2|new");
}

#[test]
fn child_from_after_the_restore_does_not_overwrite_a_renumbered_row() {
    let schema = MIGRATIONS[0].replace(" MERGE MAX", "").replace(" MERGE SUM", "");
    let rows_sql = "INSERT INTO jobs (id, name) VALUES (1, 'first'), (2, 'second')";
    let mut remote = Remote::start(&[&schema.replace(" UNIQUE", "")], rows_sql);
    back_up(&remote);
    let mut old = remote.create_clone("old");
    old.commit_sql("UPDATE jobs SET id = 3 WHERE id = 1");
    old.commit_sql("UPDATE jobs SET id = 1 WHERE id = 2");
    push_long_history(&old, 1);
    let mut recent = remote.create_clone("recent");
    recent.commit_sql("INSERT INTO steps VALUES (1, 1)");
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    recover(&recent, Side::Ours);
    let other = remote.create_clone("other");
    other.commit_sql("INSERT INTO steps VALUES (2, 1)");
    other.sync();
    assert_fails(old.push(RECOVER), ErrorCode::Conflict);
    assert_fails(old.resolve(Side::Theirs, None, &[]), ErrorCode::Conflict);
    old.resolve_with_sql("UPDATE steps SET job_id = iif(id = 1, 1, 3)").unwrap();
    assert_converged(&remote, &[&old, &recent, &other]);
    let query =
        "SELECT jobs.id, name, steps.id FROM jobs JOIN steps ON job_id = jobs.id ORDER BY 1";
    assert_eq!(old.query(query), "1|second|1, 3|first|2");
}

#[test]
fn newer_part_cannot_win_by_discarding_a_delete_from_before_a_rekey() {
    let schema = "CREATE TABLE parents (id TEXT PRIMARY KEY, code TEXT, name TEXT);
        CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id TEXT REFERENCES parents ON DELETE CASCADE);
        CREATE TABLE comments (id INTEGER PRIMARY KEY, text TEXT)";
    let rows_sql =
        "INSERT INTO parents VALUES ('1', 'x', 'first'); INSERT INTO children VALUES (1, '1')";
    let mut remote = Remote::start(&[schema, "ALTER TABLE parents REKEY id FROM (code)"], rows_sql);
    back_up(&remote);
    let mut old = remote.create_clone("old");
    old.commit_sql("DELETE FROM parents");
    upgrade(&old, 2);
    let lost = remote.create_clone("lost");
    lost.commit_sql("INSERT INTO parents (code, name) VALUES ('x', 'second')");
    push_long_history(&lost, 1);
    let mut recent = remote.create_clone("recent");
    recent.commit_sql("UPDATE parents SET name = 'third'");
    recent.sync();
    restore_backup(&mut remote, &mut [&mut old, &mut recent]);
    recover(&recent, Side::Ours);
    assert_fails(old.push(RECOVER), ErrorCode::Conflict);
    assert_fails(old.resolve(Side::Theirs, None, &[]), ErrorCode::Conflict);
    old.resolve(Side::Ours, None, &[]).unwrap();
    old.commit_sql("INSERT INTO parents (code, name) VALUES ('x', 'third')");
    assert_converged(&remote, &[&old, &recent]);
    assert_eq!(old.query("SELECT name, (SELECT count(*) FROM children) FROM parents"), "third|0");
}
