//! The change feed, and pulls that wait.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anabranch_client::{
    CloneRequest, CommitId, ConflictPolicy, Cursor, ErrorCode, FollowOptions, NamedRow, Options,
    PushOptions, ResetMode, RowDifference, Side, Value, WatchOptions, WatchStart, WatchedCommit,
    Watcher,
};
use anabranch_server::testing::TestCluster;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{
    INCREMENT, Remote, SWITCH, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_fails,
    format_event_insert,
};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(120);

fn start_remote() -> Remote {
    Remote::start(&TRACKER_MIGRATIONS, TRACKER_ROWS)
}

fn watch(clone: &TestClone, start: WatchStart, table: Option<&str>) -> Watcher {
    clone.watch(WatchOptions { remote: None, table, start }).unwrap()
}

fn read_commits(watcher: &mut Watcher) -> Vec<WatchedCommit> {
    std::iter::from_fn(|| watcher.wait_for_commit(Duration::ZERO).unwrap()).collect()
}

fn read_ids(watcher: &mut Watcher) -> Vec<CommitId> {
    read_commits(watcher).iter().map(|commit| commit.info.id).collect()
}

/// Returns one text for each new commit, without generated keys and the cells of whole rows.
fn describe_commits(watcher: &mut Watcher) -> Vec<String> {
    let describe_change = |change: RowDifference| {
        let key = if let Value::Text(key) = &change.key[0].1 { key.as_str() } else { "?" };
        let cells = change.before.iter().flatten().zip(change.after.iter().flatten());
        let cells = cells.map(|((name, before), (_, after))| format!(" {name} {before}>{after}"));
        format!("{} {} {key}{}", change.get_kind(), change.table, cells.format(""))
    };
    let describe = |it: WatchedCommit| it.changes.map(|it| describe_change(it.unwrap())).join(", ");
    read_commits(watcher).into_iter().map(describe).collect()
}

/// The rows that result from applying a feed. Each change must start from the row that it has.
#[derive(Debug, Default, PartialEq)]
struct Replica(BTreeMap<(String, String), NamedRow>);

impl Replica {
    fn read(clone: &TestClone) -> Self {
        let mut rows = BTreeMap::new();
        for table in ["issues", "comments", "events"] {
            let sql = format!("SELECT * FROM {table}");
            let result = clone.connect_sql().unwrap().query(&sql, &[]).unwrap();
            for row in result.rows {
                let names = result.columns.iter().map(|column| column.name.clone());
                rows.insert((table.to_owned(), row[0].to_string()), names.zip(row).collect());
            }
        }
        Self(rows)
    }

    /// Returns the IDs of the commits.
    fn apply(&mut self, watcher: &mut Watcher) -> Vec<CommitId> {
        self.apply_commits(&read_commits(watcher))
    }

    fn apply_commits(&mut self, commits: &[WatchedCommit]) -> Vec<CommitId> {
        for change in commits.iter().flat_map(|it| it.changes.clone()).map(Result::unwrap) {
            let id = (change.table.clone(), change.key[0].1.to_string());
            match (&change.before, change.after.clone()) {
                (None, after) => assert_eq!(self.0.insert(id, after.unwrap()), None, "{change:?}"),
                (before, None) => assert_eq!(&self.0.remove(&id), before, "{change:?}"),
                (Some(before), Some(after)) => {
                    let row = self.0.get_mut(&id).unwrap_or_else(|| panic!("{change:?}"));
                    for (before, after) in before.iter().zip(after) {
                        assert_ne!(*before, after);
                        let cell = row.iter_mut().find(|cell| *cell == before);
                        *cell.unwrap_or_else(|| panic!("{change:?}")) = after;
                    }
                }
            }
        }
        commits.iter().filter(|it| !it.info.is_part).map(|it| it.info.id).collect()
    }
}

#[test]
fn each_commit_of_one_push_has_its_own_changes_and_cursor() {
    let remote = start_remote();
    let (writer, reader) = (remote.create_clone("writer"), remote.create_clone("reader"));
    let ids = [
        "INSERT INTO issues (id) VALUES ('c')",
        "UPDATE issues SET status = 'closed' WHERE id <> 'b'",
        "DELETE FROM issues WHERE id = 'c'; UPDATE issues SET status = 'open'",
    ]
    .map(|sql| writer.commit_sql(sql));
    writer.sync();
    let root = reader.get_root();
    assert_eq!(
        describe_commits(&mut watch(&reader, WatchStart::Clone, None)),
        [
            "insert issues c",
            "update issues a status open>closed, update issues c status open>closed",
            "update issues a status closed>open, delete issues c",
        ]
    );
    for (index, commit) in
        read_commits(&mut watch(&reader, WatchStart::Clone, None)).iter().enumerate()
    {
        let start = commit.cursor.to_string().parse().unwrap();
        assert_eq!(read_ids(&mut watch(&reader, start, None)), ids[index + 1..]);
    }
    assert_eq!(read_ids(&mut watch(&reader, WatchStart::Now, None)), []);
    assert_eq!(read_ids(&mut watch(&reader, "start".parse().unwrap(), None))[1..], ids);
    assert_eq!(reader.get_root(), root);
}

#[test]
fn default_start_omits_exactly_the_commits_that_the_clone_has() {
    let remote = start_remote();
    let (founder, other) =
        (remote.open_clone("founder", remote.get_options()), remote.create_clone("other"));
    let other_id = other.commit_sql(INCREMENT);
    other.sync();
    founder.commit_sql(INCREMENT);
    founder.push(PushOptions::default()).unwrap();
    let unpushed_id = founder.commit_sql(INCREMENT);
    let mut watcher = watch(&founder, WatchStart::Clone, None);
    founder.sync();
    assert_eq!(read_ids(&mut watcher), [other_id, unpushed_id]);
}

#[test]
fn default_start_leads_from_the_rows_of_a_clone_with_unpulled_commits_to_those_of_the_remote() {
    let mut adjusted_count = 0;
    for seed in 0..40 {
        let (remote, mut random) = (start_remote(), StdRng::seed_from_u64(seed));
        let [reader, other] = ["reader", "other"].map(|name| remote.create_clone(name));
        let (mut has_other_commit, mut is_adjusted) = (false, false);
        for _ in 0..10 {
            let is_reader = random.random_bool(0.5);
            let clone = if is_reader { &reader } else { &other };
            for _ in 0..2 {
                drop(clone.run_script(&generate_statement(&mut random), Default::default()));
            }
            if !clone.get_status().unwrap().is_dirty {
                continue;
            }
            clone.commit("Edit").unwrap();
            if !is_reader {
                other.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
                has_other_commit = true;
            } else if reader.push(PushOptions::default()).is_err() {
                reader.reset("HEAD~1", ResetMode::Hard).unwrap();
            } else if random.random_bool(0.1) {
                reader.merge("origin/main", ConflictPolicy::Stop).unwrap();
            } else {
                is_adjusted |= has_other_commit;
            }
        }
        adjusted_count += usize::from(is_adjusted);
        other.sync();
        for table in [None, Some("issues")] {
            let (mut replica, mut expected) = (Replica::read(&reader), Replica::read(&other));
            replica.apply(&mut watch(&reader, WatchStart::Clone, table));
            // This reader restarts before each line, with a clone that has pulled everything.
            let mut resumed = Replica::read(&reader);
            let mut cursor = watch(&reader, WatchStart::Clone, table).get_cursor().to_string();
            while let Some(commit) =
                read_commits(&mut watch(&other, cursor.parse().unwrap(), table)).into_iter().next()
            {
                cursor = commit.cursor.to_string();
                resumed.apply_commits(&[commit]);
            }
            for rows in [&mut replica, &mut resumed, &mut expected] {
                rows.0.retain(|(name, _), _| table.is_none_or(|table| table == name));
            }
            assert_eq!(replica, expected, "seed {seed}");
            assert_eq!(resumed, expected, "seed {seed}");
        }
    }
    assert!(adjusted_count > 20, "{adjusted_count}");
}

#[test]
fn default_start_adjusts_a_line_of_several_pages() {
    let remote = start_remote();
    let [reader, other] = ["reader", "other"].map(|name| remote.create_clone(name));
    other.commit_sql(&format!("{} {INCREMENT}", format_event_insert(40_000)));
    other.sync();
    reader.commit_sql(&format!("INSERT INTO comments VALUES ('c', 'a'); {INCREMENT}"));
    reader.push(PushOptions::default()).unwrap();
    other.sync();
    let mut replica = Replica::read(&reader);
    assert_eq!(replica.apply(&mut watch(&reader, WatchStart::Clone, None)).len(), 1);
    assert!(replica == Replica::read(&other));
}

#[test]
fn cursor_is_refused_only_while_its_adjusted_rows_exceed_the_limit() {
    let remote = start_remote();
    let [reader, other] = ["reader", "other"].map(|name| remote.create_clone(name));
    let insert = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
        INSERT INTO issues (id) SELECT i FROM n";
    other.commit_sql(insert);
    other.sync();
    reader.sync();
    let increment = "UPDATE issues SET view_count = view_count + 1";
    for sql in ["INSERT INTO comments VALUES ('c', 'a')", increment] {
        other.commit_sql(sql);
        other.sync();
    }
    reader.commit_sql(increment);
    reader.push(PushOptions::default()).unwrap();
    let commits = read_commits(&mut watch(&reader, WatchStart::Clone, None));
    let start = commits[0].cursor.to_string().parse().unwrap();
    let result = reader.watch(WatchOptions { start, ..WatchOptions::default() });
    assert_fails(result.map(drop), ErrorCode::Limit);
    let start = commits[1].cursor.to_string().parse().unwrap();
    assert_eq!(read_ids(&mut watch(&reader, start, None)), []);
}

#[test]
fn default_start_asks_for_a_pull_only_if_a_bulk_commit_follows_an_unpulled_one() {
    let remote = start_remote();
    let [reader, other] = ["reader", "other"].map(|name| remote.create_clone(name));
    reader.commit_sql(&format_event_insert(12_000));
    reader.push(PushOptions::default()).unwrap();
    let other_id = other.commit_sql(INCREMENT);
    other.sync();
    assert_eq!(read_ids(&mut watch(&reader, WatchStart::Clone, None)), [other_id]);
    reader.commit_sql(INCREMENT);
    reader.push(PushOptions::default()).unwrap();
    assert_fails(reader.watch(WatchOptions::default()).map(drop), ErrorCode::Limit);
    assert_eq!(read_ids(&mut watch(&reader, WatchStart::Clone, Some("issues"))), [other_id]);
    reader.try_pull().unwrap();
    assert_eq!(read_ids(&mut watch(&reader, WatchStart::Clone, None)), []);
}

#[test]
fn changes_have_the_merged_values_and_no_discarded_write() {
    let remote = start_remote();
    let [first, second, third] = ["first", "second", "third"].map(|name| remote.create_clone(name));
    let mut watcher = watch(&first, WatchStart::Clone, None);
    for (clone, name, time, policy) in [
        (&first, "ada", 5, ConflictPolicy::Stop),
        (&second, "bob", 3, ConflictPolicy::Choose(Side::Theirs)),
        (&third, "cy", 7, ConflictPolicy::Choose(Side::Ours)),
    ] {
        clone.commit_sql(&format!(
            "UPDATE issues SET assignee = '{name}', view_count = view_count + 1, updated_at = {time}
             WHERE id = 'a'"
        ));
        clone.repository.sync(None, policy).unwrap();
    }
    assert_eq!(
        describe_commits(&mut watcher),
        [
            "update issues a assignee NULL>ada view_count 0>1 updated_at 0>5",
            "update issues a view_count 1>2",
            "",
            "update issues a assignee ada>cy view_count 2>3 updated_at 5>7",
            "",
        ]
    );
    third.commit_sql("INSERT INTO comments VALUES ('c', 'a')");
    third.sync();
    third.revert("HEAD").unwrap();
    third.sync();
    assert_eq!(describe_commits(&mut watcher), ["insert comments c", "delete comments c"]);
}

#[test]
fn clone_of_an_older_version_sees_late_commits_as_rows_of_the_newest() {
    let remote = start_remote();
    let (reader, late) = (remote.create_clone("reader"), remote.create_clone("late"));
    let mut watcher = watch(&reader, WatchStart::Clone, None);
    late.commit_sql("INSERT INTO events VALUES ('e3', 'a', 'late')");
    late.commit_sql("UPDATE issues SET title = 'late' WHERE id = 'a'");
    late.commit_sql("INSERT INTO comments VALUES ('c', 'b')");
    let admin = remote.upgrade_to(3);
    admin.commit_sql("UPDATE issues SET comment_count = comment_count + 5 WHERE id = 'b'");
    admin.sync();
    late.migrate_from_remote();
    late.sync();
    assert_eq!(
        describe_commits(&mut watcher),
        [
            "update issues b comment_count 0>5",
            "insert events ?",
            "update issues a title >late",
            "update issues b comment_count 5>6, insert comments c",
        ]
    );
    let commits = read_commits(&mut watch(&reader, WatchStart::Clone, Some("EVENTS")));
    let versions = commits.iter().map(|it| (it.info.schema_version.0, it.remote_schema_version.0));
    assert_eq!(versions.collect_vec(), [(1, 3)]);
    assert_eq!(reader.get_status().unwrap().schema_version.0, 1);
}

#[test]
fn merged_branch_is_listed_once_also_after_its_version_is_retired() {
    let remote = start_remote();
    let writer = remote.create_clone("writer");
    writer.create_branch("topic", None, true).unwrap();
    for sql in [&*format_event_insert(12_000), "DELETE FROM issues WHERE id = 'b'"] {
        writer.commit_sql(sql);
        writer.sync();
    }
    writer.switch_branch("main").unwrap();
    writer.commit_sql("UPDATE issues SET title = 'main' WHERE id = 'a'");
    writer.merge("origin/topic", ConflictPolicy::Stop).unwrap();
    writer.sync();
    let admin = remote.upgrade_to(2);
    let client = admin.get_remote_client(None).unwrap();
    client.retire_version("main", anabranch_client::SchemaVersion(1), true).unwrap();

    let mut replica = Replica::default();
    let ids = replica.apply(&mut watch(&writer, "start".parse().unwrap(), None));
    assert!(replica == Replica::read(&writer));
    let log = writer.read_log(None).unwrap().map(|commit| commit.unwrap().commit_id).collect_vec();
    assert_eq!(ids, log.into_iter().rev().collect_vec());
}

#[test]
fn lazy_clone_watches_and_waits() {
    let remote = start_remote();
    let writer = remote.create_clone("writer");
    let request = CloneRequest { is_lazy: true, ..CloneRequest::default() };
    let reader = remote.create_clone_with("reader", request);
    writer.commit_sql("DELETE FROM issues WHERE id = 'b'");
    writer.sync();
    assert_eq!(describe_commits(&mut watch(&reader, WatchStart::Clone, None)), ["delete issues b"]);
    assert!(reader.wait_for_commit(None, TIMEOUT).unwrap());
    let report = reader.pull_with_wait(None, ConflictPolicy::Stop, TIMEOUT).unwrap();
    assert_eq!((report.pulled_commit_count, &*reader.query("SELECT id FROM issues")), (1, "a"));
    assert!(!reader.wait_for_commit(None, Duration::ZERO).unwrap());
}

#[test]
fn table_must_exist_and_its_removal_ends_the_feed_after_its_last_commit() {
    let migrations = [TRACKER_MIGRATIONS[0], "ALTER TABLE events RENAME TO records;"];
    let remote = Remote::start(&migrations, TRACKER_ROWS);
    let (writer, reader) = (remote.create_clone("writer"), remote.create_clone("reader"));
    let start = |table| reader.watch(WatchOptions { table: Some(table), ..Default::default() });
    assert_fails(start("records").map(drop), ErrorCode::NotFound);
    assert_fails(start("leases").map(drop), ErrorCode::Usage);
    let mut watcher = start("events").unwrap();
    writer.commit_sql(INCREMENT);
    let id = writer.commit_sql(&format!("DELETE FROM events WHERE id = 'e1'; {INCREMENT}"));
    writer.migrate_to(2);
    writer.push(SWITCH).unwrap();
    assert_eq!(watcher.wait_for_commit(TIMEOUT).unwrap().unwrap().info.id, id);
    assert_fails(watcher.wait_for_commit(TIMEOUT).map(drop), ErrorCode::NotFound);
    assert_eq!(describe_commits(&mut start("records").unwrap()), ["delete events e1"]);
}

#[test]
fn bulk_commits_list_every_row_in_pages_that_are_read_on_demand() {
    let remote = start_remote();
    let [writer, reader] = ["writer", "reader"].map(|name| remote.create_clone(name));
    let (mut replica, mut watcher) =
        (Replica::read(&reader), watch(&reader, WatchStart::Clone, None));
    writer.commit_sql(&format!("{} {INCREMENT}", format_event_insert(40_000)));
    writer.commit_sql("DELETE FROM events WHERE id IN ('e1', 'n7')");
    writer.commit_sql("UPDATE events SET kind = 'changed' WHERE id < 'n3'");
    writer.sync();
    replica.apply(&mut watcher);
    assert!(replica == Replica::read(&writer));

    let commits = read_commits(&mut watch(&reader, WatchStart::Clone, Some("events")));
    assert!(!commits[0].changes.is_received());
    let counts = commits.into_iter().map(|commit| commit.changes.count().to_string());
    let changed_count = writer.query("SELECT count(*) FROM events WHERE kind = 'changed'");
    assert_eq!(counts.collect_vec(), ["40000", "2", &changed_count]);
}

#[test]
fn cursor_of_another_history_is_refused() {
    let [remote, other_remote] = [start_remote(), start_remote()];
    let cursor = watch(&other_remote.create_clone("other"), WatchStart::Now, None).get_cursor();
    let clone = remote.create_clone("reader");
    let own = watch(&clone, WatchStart::Now, None).get_cursor().position;
    let start = |cursor| {
        clone.watch(WatchOptions { start: WatchStart::After(cursor), ..Default::default() })
    };
    let error = start(cursor).map(drop).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::HistoryMismatch);
    assert!(error.to_string().starts_with("the cursor belongs to another history"), "{error}");
    assert_fails(start(Cursor { remaining_count: 9, ..own }.into()).map(drop), ErrorCode::Usage);
    assert_fails(
        start(Cursor { remaining_count: 1, ..Cursor::default() }.into()).map(drop),
        ErrorCode::Usage,
    );
    assert_fails("1-0-abc".parse::<WatchStart>(), ErrorCode::Usage);
    for suffix in ["", "0", "01", "0101ab", "xy"] {
        assert_fails(start(format!("{own}.{suffix}").parse().unwrap()).map(drop), ErrorCode::Usage);
    }
}

fn generate_statement(random: &mut StdRng) -> String {
    let (id, number) = (["a", "b", "c"][random.random_range(0..3)], random.random_range(0..3));
    let update = |assignment: &str| format!("UPDATE issues SET {assignment} WHERE id = '{id}'");
    match random.random_range(0..11) {
        0 => format!("INSERT INTO issues (id) VALUES ('{id}')"),
        1 => format!("DELETE FROM issues WHERE id = '{id}'"),
        2 | 3 => update(&format!("title = '{number}'")),
        4 => update(&format!("view_count = view_count + {number} - 1")),
        5 => update(&format!("updated_at = {number}")),
        6 => update(&format!("id = '{}'", ["a", "b", "c"][number])),
        7 => format!("INSERT INTO comments VALUES ('c{number}', '{id}')"),
        8 => format!("DELETE FROM comments WHERE id = 'c{number}'"),
        9 => format!("INSERT INTO events (issue_id, kind) VALUES ('{id}', 'k')"),
        _ => format!("DELETE FROM events WHERE issue_id = '{id}'"),
    }
}

/// Clones start at version 1 while the remote is at version 3, so their first commits are late.
fn check_random_history(seed: u64) {
    let (remote, mut random) = (start_remote(), StdRng::seed_from_u64(seed));
    let clones = ["first", "second", "third"].map(|name| remote.create_clone(name));
    let reference = remote.upgrade_to(3);
    reference.sync();
    let (mut replica, mut watcher) =
        (Replica::read(&reference), watch(&clones[0], WatchStart::Clone, None));
    let mut ids = Vec::new();
    for _ in 0..8 {
        let mut policies = Vec::new();
        for clone in &clones {
            for _ in 0..random.random_range(0..5) {
                match random.random_range(0..12) {
                    0 => drop(clone.revert("HEAD")),
                    1 => {
                        drop(clone.run_script(&generate_statement(&mut random), Default::default()))
                    }
                    _ => {
                        drop(
                            clone.run_script(&generate_statement(&mut random), Default::default()),
                        );
                        drop(clone.commit("Edit"));
                    }
                }
            }
            let policy = [ConflictPolicy::Choose(Side::Ours), ConflictPolicy::Choose(Side::Theirs)]
                [random.random_range(0..2)];
            policies.push(random.random_bool(0.6).then_some(policy));
        }
        // Concurrent pushes can share an entry.
        std::thread::scope(|scope| {
            for (clone, policy) in clones.iter().zip(policies) {
                let Some(policy) = policy else { continue };
                scope.spawn(move || {
                    drop(clone.migrate(anabranch_client::MigrationSource::Remote, None));
                    if clone.repository.sync(None, policy).is_err() {
                        drop(clone.repository.sync(None, ConflictPolicy::Choose(Side::Theirs)));
                    }
                });
            }
        });
        reference.sync();
        ids.extend(replica.apply(&mut watcher));
        assert_eq!(replica, Replica::read(&reference), "seed {seed}");
    }
    let log = reference.read_log(None).unwrap().map(|commit| commit.unwrap().commit_id);
    assert_eq!(ids, log.collect_vec().into_iter().rev().skip(1).collect_vec(), "seed {seed}");
}

#[test]
fn applying_the_feed_gives_the_rows_of_the_remote() {
    let seed_count = std::env::var("FEED_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    (0..seed_count).for_each(check_random_history);
}

#[test]
fn watchers_miss_and_repeat_nothing_while_each_node_stops() {
    let mut remote =
        Remote::start_on(TestCluster::start_for_failover(), &TRACKER_MIGRATIONS, TRACKER_ROWS);
    let [writer, reader] = ["writer", "reader"].map(|name| remote.create_clone(name));
    let is_done = AtomicBool::new(false);
    let read_until_done = |is_restarting: bool| {
        let (mut watcher, mut ids) = (watch(&reader, WatchStart::Clone, None), Vec::new());
        loop {
            let was_done = is_done.load(Ordering::SeqCst);
            match watcher.wait_for_commit(Duration::from_millis(50)).unwrap() {
                Some(commit) => {
                    ids.push(commit.info.id);
                    if is_restarting {
                        watcher = watch(&reader, WatchStart::After(commit.cursor), None);
                    }
                }
                None if was_done => return ids,
                None => {}
            }
        }
    };
    std::thread::scope(|scope| {
        let readers = [false, false, true].map(|it| scope.spawn(move || read_until_done(it)));
        let mut expected = Vec::new();
        let mut write = |count| {
            for _ in 0..count {
                expected.extend([writer.commit_sql(INCREMENT), writer.commit_sql(INCREMENT)]);
                writer.sync();
            }
        };
        for index in 0..3 {
            write(5);
            remote.cluster.stop_node(index);
            write(5);
            remote.cluster.start_node(index);
            remote.cluster.wait_until_serving();
        }
        is_done.store(true, Ordering::SeqCst);
        readers.into_iter().for_each(|reader| assert_eq!(reader.join().unwrap(), expected));
    });
}

#[test]
fn node_without_a_quorum_does_not_say_that_there_is_no_commit() {
    let cluster = TestCluster::start_for_failover();
    let mut remote = Remote::start_on(cluster, &TRACKER_MIGRATIONS, TRACKER_ROWS);
    drop(remote.create_clone("reader"));
    let options = Options { retry_timeout: Some(Duration::from_secs(3)), ..remote.get_options() };
    let mut watcher = watch(&remote.open_clone("reader", options), WatchStart::Clone, None);
    (0..2).for_each(|index| remote.cluster.stop_node(index));
    assert_fails(watcher.wait_for_commit(Duration::ZERO).map(drop), ErrorCode::Unavailable);
}

#[test]
fn waiting_pull_ends_with_a_commit_a_migration_or_its_timeout() {
    let remote = start_remote();
    let [writer, reader] = ["writer", "reader"].map(|name| remote.create_clone(name));
    let pull = |timeout| reader.pull_with_wait(None, ConflictPolicy::Stop, timeout);
    let (start_time, timeout) = (Instant::now(), Duration::from_millis(1200));
    assert_eq!(pull(timeout).unwrap().pulled_commit_count, 0);
    assert!(start_time.elapsed() >= timeout);
    let run_during_pull = |action: &(dyn Fn() + Sync)| {
        std::thread::scope(|scope| {
            let result = scope.spawn(|| pull(Duration::MAX));
            std::thread::sleep(Duration::from_millis(200));
            action();
            result.join().unwrap()
        })
    };
    let report = run_during_pull(&|| drop((writer.commit_sql(INCREMENT), writer.sync())));
    assert_eq!(report.unwrap().pulled_commit_count, 1);
    assert_eq!(reader.query("SELECT sum(view_count) FROM issues"), "2");
    assert_fails(run_during_pull(&|| drop(remote.upgrade_to(2))), ErrorCode::SchemaVersion);
}

#[test]
fn followed_clone_warns_of_a_conflict_and_resumes_across_a_migration() {
    let remote = start_remote();
    let writer = remote.create_clone("writer");
    drop(remote.create_clone("follower"));
    let (sender, warnings) = mpsc::channel();
    let warn =
        Arc::new(move |warning: &anabranch_client::Warning| drop(sender.send(warning.to_string())));
    let follower =
        remote.open_clone("follower", Options { warnings: Some(warn), ..remote.get_options() });
    follower.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    let should_stop = Arc::new(AtomicBool::new(false));
    let options = FollowOptions { remote: None, should_migrate: true };
    let (repository, flag) = (follower.repository.clone(), Arc::clone(&should_stop));
    let thread = std::thread::spawn(move || repository.keep_pulled(options, &flag));

    writer.commit_sql("UPDATE issues SET title = 'theirs'");
    writer.sync();
    let warning = warnings.recv_timeout(TIMEOUT).unwrap();
    assert!(warning.contains("anabranch resolve"), "{warning}");
    follower.resolve(Side::Theirs, None, &[]).unwrap();
    let admin = remote.upgrade_to(3);
    admin.commit_sql("UPDATE issues SET comment_count = 4");
    admin.sync();
    let deadline = Instant::now() + TIMEOUT;
    while follower.get_root() != admin.get_root() {
        assert!(Instant::now() < deadline, "the follower has not caught up");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(follower.query("SELECT title, comment_count FROM issues"), "theirs|4, theirs|4");
    should_stop.store(true, Ordering::Relaxed);
    thread.join().unwrap();
}
