//! The ID that `show` returns for a branch names the branch's merged rows.

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, ResetMode};
use rand::prelude::*;

use crate::support::{Remote, SWITCH, TestClone, assert_fails};

const MIGRATIONS: [&str; 2] = [
    "CREATE TABLE t (id INTEGER PRIMARY KEY)",
    "ALTER TABLE t ADD COLUMN doubled INTEGER; UPDATE t SET doubled = 2 * id",
];
const ROWS: &str = "SELECT * FROM t ORDER BY id";

fn start_remote() -> Remote {
    Remote::start(&MIGRATIONS, "INSERT INTO t VALUES (0)")
}

fn get_head_id(clone: &TestClone) -> String {
    clone.show("HEAD", &mut |_| Ok(())).unwrap().id.to_string()
}

fn insert_row(clone: &TestClone, id: u64) -> String {
    clone.commit_sql(&format!("INSERT INTO t (id) VALUES ({id})")).to_string()
}

/// Returns a clone that has pulled the concurrent inserts of 1 and 2.
fn pull_concurrent_inserts(remote: &Remote) -> TestClone {
    let [first, second, poller] = ["first", "second", "poller"].map(|it| remote.create_clone(it));
    for (clone, id) in [(first, 1), (second, 2)] {
        insert_row(&clone, id);
        clone.sync();
    }
    poller.sync();
    poller
}

#[test]
fn diff_from_the_id_of_a_merged_state_has_exactly_the_later_changes() {
    let mut remote = start_remote();
    let poller = pull_concurrent_inserts(&remote);
    let id = get_head_id(&poller);
    poller.commit_sql("DELETE FROM t WHERE id = 1");
    poller.sync();
    let query = format!("SELECT kind, key ->> 'id' FROM anabranch_diff('t', '{id}', 'HEAD')");
    assert_eq!(remote.create_clone("other").query(&query), "delete|1");
    remote.cluster.stop_node(0);
    assert_eq!(poller.query(&query), "delete|1");
}

#[test]
fn show_and_revert_take_the_id_of_a_merged_state_for_its_newest_commit() {
    let remote = start_remote();
    let poller = pull_concurrent_inserts(&remote);
    let (id, newest) = (get_head_id(&poller), poller.query("SELECT id FROM anabranch_log LIMIT 1"));
    insert_row(&poller, 3);
    for revision in [&id, &id.to_uppercase(), &id[..8]] {
        assert_eq!(poller.describe_commit(revision).unwrap().commit_id.to_string(), newest);
    }
    assert_eq!(poller.describe_commit(&id).unwrap().id.to_string(), id);
    assert_eq!(poller.query_at(&newest, ROWS), "0, 2");
    assert_eq!(poller.query_at(&format!("{id}~1"), ROWS), "0, 1");
    assert_fails(poller.connect_sql_at(&id[..40]).map(drop), ErrorCode::Usage);
    poller.revert(&id).unwrap();
    assert_eq!(poller.query(ROWS), "0, 1, 3");
}

#[test]
fn linear_history_shows_the_id_of_its_newest_commit() {
    let remote = start_remote();
    let clone = remote.create_clone("clone");
    insert_row(&clone, 1);
    let id = insert_row(&clone, 2);
    assert_eq!(get_head_id(&clone), id);
    clone.sync();
    assert_eq!([get_head_id(&clone), get_head_id(&remote.create_clone("new"))], [id.clone(), id]);
}

#[test]
fn state_with_a_discarded_commit_or_migration_is_not_found() {
    let remote = start_remote();
    let poller = pull_concurrent_inserts(&remote);
    poller.migrate_to(2);
    let id = get_head_id(&poller);
    poller.abort_migration().unwrap();
    assert_fails(poller.connect_sql_at(&id).map(drop), ErrorCode::NotFound);

    insert_row(&poller, 3);
    let other = remote.create_clone("other");
    insert_row(&other, 4);
    other.sync();
    poller.try_pull().unwrap();
    let id = get_head_id(&poller);
    poller.reset("HEAD~1", ResetMode::Hard).unwrap();
    assert_fails(poller.connect_sql_at(&id).map(drop), ErrorCode::NotFound);
}

#[test]
fn every_shown_id_keeps_its_rows_through_pushes_pulls_merges_and_a_migration() {
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let remote = start_remote();
        let clones = ["a", "b", "c"].map(|name| remote.create_clone(name));
        let mut states = Vec::new();
        for step in 1..=40 {
            let clone = &clones[random.random_range(0..clones.len())];
            match random.random_range(0..8) {
                _ if step == 25 => {
                    clones.iter().for_each(|clone| _ = clone.migrate_to(2));
                    clone.push(SWITCH).unwrap();
                }
                0..3 => _ = insert_row(clone, step),
                3 => _ = clone.push(PushOptions::default()).unwrap(),
                4 | 5 => _ = clone.try_pull().unwrap(),
                6 => _ = clone.merge("origin/main", ConflictPolicy::Stop).unwrap(),
                _ => _ = clone.sync(),
            }
            let (id, rows) = (get_head_id(clone), clone.query(ROWS));
            assert_eq!(clone.query_at(&id, ROWS), rows, "seed {seed}, step {step}");
            states.push((id, rows));
        }
        clones.iter().chain(&clones).for_each(|clone| _ = clone.sync());
        for (index, (id, rows)) in states.iter().enumerate() {
            assert_eq!(&clones[0].query_at(id, ROWS), rows, "seed {seed}, step {}", index + 1);
        }
    }
}
