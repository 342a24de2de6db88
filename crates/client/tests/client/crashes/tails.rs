//! A mirror's tail of deltas is bounded, survives every fault, and is repaired if it is wrong.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anabranch_base::Record;
use anabranch_client::{
    ErrorCode, GarbageCollector, Options, PushOptions, Repository, Result, TailPolicy, Warning,
};
use anabranch_history::Branch;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, DiskStore};
use anabranch_tree::VisitTrees;
use itertools::Itertools;

use super::checker::{Scenario, map_in_parallel};
use super::host::{FAULTLESS_SEED, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use super::pauses::run_while_paused;
use super::{create_busy_victim, push_from_neighbor, upgrade_from_neighbor};
use crate::support::{
    INCREMENT, Remote, TRACKER_ROWS, TestClone, assert_fails, format_event_insert,
};

pub fn start_remote(shares_store: bool) -> Remote {
    Remote { shares_store, keeps_tails: true, ..Remote::start_tracker() }
}

fn create_host(remote: &Remote) -> Host<'_> {
    Host::create(remote, INITIAL_SEED, &format!("{TRACKER_ROWS} {}", format_event_insert(2000)))
}

/// Pushes an update of 200 events and of their index entries.
pub fn push_event_update(host: &Host, digit: u32) {
    let sql = format!("UPDATE events SET issue_id = 'b', kind = 'x' WHERE id LIKE 'n%{digit}'");
    push_from_neighbor(host, &sql);
}

pub fn open_store(host: &Host) -> DiskStore {
    let path = if host.remote.shares_store { "/store" } else { "/victim/.anabranch/store" };
    DiskStore::open(host.process.to_shared(), Path::new(path)).unwrap()
}

/// Returns the name and the hash of the mirror of the oldest version.
fn find_mirror(store: &DiskStore) -> (String, ChunkHash) {
    store.list_references("mirror-").unwrap().remove(0)
}

/// Returns the largest number of deltas in a tree of the mirror of the oldest version.
fn count_deltas(host: &Host) -> usize {
    let (store, mut count) = (open_store(host), 0);
    let chunk = store.get_chunk(&find_mirror(&store).1).unwrap();
    let branch = Branch::from_record(chunk.payload()).unwrap();
    branch.visit_trees(&mut |tree| count = count.max(tree.get_delta_count()));
    count
}

fn open_victim(host: &Host, options: Options) -> TestClone {
    host.remote.wrap(Repository::open(Path::new(VICTIM), options).unwrap())
}

fn fetch_and_pull(host: &Host) -> Result<()> {
    let victim = host.open_clone(VICTIM)?;
    victim.fetch(None)?;
    victim.try_pull().map(drop)
}

/// Checks `operation` with every fault at every step. The mirror lacks one batch, and has the shortest
/// tail with which the operation changes [`count_deltas`] from the first of `delta_counts` to the second.
fn check_tail_operation(delta_counts: [usize; 2], operation: impl Fn(&Host) -> Result<()> + Sync) {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let template = create_host(&remote);
        create_busy_victim(&template);
        let is_prepared = (0..10).any(|digit| {
            fetch_and_pull(&template).unwrap();
            push_event_update(&template, digit);
            let finished = template.copy(FAULTLESS_SEED);
            operation(&finished).unwrap();
            [&template, &finished].map(count_deltas) == delta_counts
        });
        assert!(is_prepared, "no tail gives {delta_counts:?}");
        Scenario { prepare: &|seed| template.copy(seed), operation: &operation }.assert_recovers();
    }
}

#[test]
fn append_is_atomic_and_durable_at_every_step() {
    check_tail_operation([0, 1], fetch_and_pull);
}

#[test]
fn append_that_merges_deltas_is_atomic_and_durable_at_every_step() {
    check_tail_operation([2, 1], fetch_and_pull);
}

#[test]
fn background_compaction_is_atomic_at_every_step() {
    let compact = |host: &Host| host.open_clone(VICTIM)?.collect_due_garbage().map(drop);
    check_tail_operation([2, 0], compact);
}

#[test]
fn pull_that_compacts_is_atomic_and_durable_at_every_step() {
    let pull = |host: &Host| {
        let tail_policy = TailPolicy { commit_count: 0, ..host.get_options().tail_policy };
        let options = Options { tail_policy, ..host.get_options() };
        let victim = Repository::open(Path::new(VICTIM), options)?;
        host.remote.wrap(victim).try_pull().map(drop)
    };
    check_tail_operation([2, 0], pull);
}

#[test]
fn short_sync_writes_only_the_state_file_and_survives_every_fault() {
    for shares_store in [false, true] {
        let remote = start_remote(shares_store);
        let prepare = |seed| {
            let host = Host::create(&remote, seed, TRACKER_ROWS);
            host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
            push_from_neighbor(&host, INCREMENT);
            host
        };
        let sync = |host: &Host| host.open_clone(VICTIM)?.try_sync().map(drop);
        let host = prepare(FAULTLESS_SEED).spawn_process();
        let mirror = find_mirror(&open_store(&host));
        sync(&host).unwrap();
        assert_eq!(host.process.get_sync_count(), 1);
        assert_eq!(find_mirror(&open_store(&host)), mirror);
        assert_eq!(host.open_clone(VICTIM).unwrap().query("SELECT view_count FROM issues"), "2, 2");
        Scenario { prepare: &prepare, operation: &sync }.assert_recovers();
    }
}

#[test]
fn sync_advances_the_mirror_once_its_daemon_has_fallen_behind() {
    let remote = start_remote(true);
    let host = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
    let victim = host.create_clone(VICTIM).unwrap();
    let advances_mirror = |_: &u32| {
        let mirror = find_mirror(&open_store(&host));
        victim.commit_sql(INCREMENT);
        victim.sync();
        find_mirror(&open_store(&host)) != mirror
    };
    assert_eq!((1..=520).filter(advances_mirror).collect_vec(), [257, 514]);
    assert_eq!(victim.query("SELECT view_count FROM issues"), "520, 520");
    assert_eq!(victim.verify().unwrap().root_hash, host.get_remote_root());
}

#[test]
fn compaction_that_is_paused_at_any_step_blocks_no_pull_and_loses_no_entry() {
    let remote = start_remote(true);
    let prepare = || {
        let host = create_host(&remote);
        host.create_clone(VICTIM).unwrap();
        push_event_update(&host, 0);
        fetch_and_pull(&host).unwrap();
        host
    };
    let compact = |host: &Host| host.open_clone(NEIGHBOR)?.collect_due_garbage().map(drop);
    map_in_parallel(&Vec::from_iter(0..=prepare().count_steps(compact)), |&step| {
        let host = prepare();
        let append = || {
            push_from_neighbor(&host, "DELETE FROM events WHERE id LIKE 'n%00'");
            push_event_update(&host, 1);
            fetch_and_pull(&host).unwrap();
        };
        run_while_paused(&host, step, compact, append).unwrap();
        fetch_and_pull(&host).unwrap();
        let victim = host.open_clone(VICTIM).unwrap();
        victim.collect_garbage(false).unwrap();
        assert_eq!(victim.query("SELECT count(*) FROM events WHERE issue_id = 'b'"), "381");
        assert_eq!(victim.verify().unwrap().root_hash, host.get_remote_root(), "step {step}");
    });
}

#[test]
fn pull_compacts_a_tail_that_is_too_long_or_too_old() {
    let remote = start_remote(true);
    let host = create_host(&remote);
    host.create_clone(VICTIM).unwrap();
    let tail_policy =
        TailPolicy { commit_count: 1, age: Duration::from_secs(1), assumes_daemon: true };
    let fetch_commit = || {
        push_from_neighbor(&host, INCREMENT);
        open_victim(&host, Options { tail_policy, ..host.get_options() }).fetch(None).unwrap();
        count_deltas(&host) > 0
    };
    // A background compaction that is merely late never makes a pull compact.
    assert_eq!([(); 19].map(|()| fetch_commit()), [true; 19]);
    assert_eq!([(); 2].map(|()| fetch_commit()), [false, true]);
    host.process.advance_time(Duration::from_secs(19));
    assert!(fetch_commit());
    host.process.advance_time(Duration::from_secs(1));
    assert_eq!([(); 2].map(|()| fetch_commit()), [false, true]);
}

#[test]
fn pull_without_a_daemon_leaves_a_tail_only_to_a_compaction_that_it_starts() {
    let remote = Remote { keeps_tails: false, ..start_remote(true) };
    let host = create_host(&remote);
    host.create_clone(VICTIM).unwrap();
    let pull_commits = |commit_count: u32, has_collector: bool| {
        (0..commit_count).for_each(|_| push_from_neighbor(&host, INCREMENT));
        let (request_count, mut options) = (Arc::new(Mutex::new(0)), host.get_options());
        let counter = Arc::clone(&request_count);
        if has_collector {
            let count_request = move |_: &Path| *counter.lock().unwrap() += 1;
            options.garbage_collector = GarbageCollector::External(Arc::new(count_request));
        }
        open_victim(&host, options).try_pull().unwrap();
        (count_deltas(&host), *request_count.lock().unwrap())
    };
    assert_eq!(pull_commits(2, true), (0, 0));
    assert_eq!(pull_commits(40, false), (0, 0));
    assert_eq!(pull_commits(40, true), (1, 1));
    // That compaction has not run, so each pull requests it again or does it itself.
    assert_eq!([pull_commits(0, true), pull_commits(40, false)], [(1, 1), (0, 0)]);
    assert_eq!(host.open_clone(VICTIM).unwrap().query("SELECT view_count FROM issues"), "122, 122");
}

#[test]
fn pull_leaves_no_tail_in_the_own_store_of_a_clone_to_another_process() {
    let remote = Remote { keeps_tails: false, ..start_remote(false) };
    let host = create_host(&remote);
    host.create_clone(VICTIM).unwrap();
    (0..40).for_each(|_| push_from_neighbor(&host, INCREMENT));
    let garbage_collector = GarbageCollector::External(Arc::new(|_| panic!("a process starts")));
    open_victim(&host, Options { garbage_collector, ..host.get_options() }).try_pull().unwrap();
    assert_eq!(count_deltas(&host), 0);
    assert_eq!(host.open_clone(VICTIM).unwrap().query("SELECT view_count FROM issues"), "40, 40");
}

#[test]
fn uncommitted_bulk_change_keeps_the_chunks_of_the_former_mirror() {
    let remote = start_remote(true);
    let [writer, clone] = ["writer", "clone"].map(|name| remote.create_clone(name));
    let push_sql = |sql: &str| {
        writer.commit_sql(sql);
        writer.sync();
        clone.fetch(None).unwrap();
    };
    push_sql(&format_event_insert(15_000));
    clone.collect_garbage(false).unwrap();
    clone.sync();
    clone.run_sql("UPDATE events SET kind = 'archived' WHERE id > 'n11'");
    let expected_root = clone.get_root();
    // The compacted trees lose the leaf of this row, and the tail restores the row.
    push_sql("UPDATE events SET issue_id = 'b' WHERE id = 'e1'");
    clone.collect_garbage(false).unwrap();
    push_sql("UPDATE events SET issue_id = 'a' WHERE id = 'e1'");
    clone.try_pull().unwrap();
    writer.sync();
    clone.collect_garbage(false).unwrap();
    let clone = remote.open_clone("clone", remote.get_options());
    assert_eq!(clone.verify().unwrap().root_hash, expected_root);
}

#[test]
fn migration_leaves_the_last_mirror_of_the_old_version_compacted() {
    let remote = start_remote(true);
    let host = create_host(&remote);
    let victim = create_busy_victim(&host);
    push_event_update(&host, 0);
    fetch_and_pull(&host).unwrap();
    assert_eq!(count_deltas(&host), 1);
    upgrade_from_neighbor(&host);
    victim.migrate_from_remote();
    assert_eq!(count_deltas(&host), 0);
    victim.sync();
    assert_eq!(victim.query("SELECT count(*) FROM events WHERE issue_id = 'b'"), "201");
    victim.verify().unwrap();
}

/// Replaces the bytes `old` by `new` in the mirror's deltas, as faulty memory could before they are hashed.
fn inject_wrong_delta(host: &Host, old: &[u8], new: &[u8]) {
    let replace = |bytes: &[u8], old: &[u8], new: &[u8]| {
        let mut bytes = bytes.to_vec();
        while let Some(start) = bytes.windows(old.len()).position(|window| window == old) {
            bytes[start..][..old.len()].copy_from_slice(new);
        }
        bytes
    };
    let store = open_store(host);
    let (name, hash) = find_mirror(&store);
    let object = store.get_chunk(&hash).unwrap();
    let (mut references, mut payload) = (object.references().to_vec(), object.payload().to_vec());
    for reference in &mut references {
        let chunk = store.get_chunk(reference).unwrap();
        // The log's block precedes the table's in their pack, and stays intact.
        let start = chunk.payload().windows(old.len()).rposition(|window| window == old);
        if let Some(start) = start {
            let (head, tail) = chunk.payload().split_at(start);
            let wrong = Chunk::new(&[], &[head, &replace(tail, old, new)].concat());
            payload = replace(&payload, &reference.0, &wrong.hash().0);
            *reference = wrong.hash();
            store.put_chunks(&[wrong]).unwrap();
        }
    }
    let object = Chunk::new(&references, &payload);
    store.put_chunks(std::slice::from_ref(&object)).unwrap();
    store.write_reference(&name, &object.hash()).unwrap();
}

#[test]
fn wrong_delta_is_reported_and_replaced_by_the_rows_of_the_remote() {
    const QUERY: &str = "SELECT title FROM issues WHERE id = 'a'";
    for (is_in_background, shares_store) in itertools::iproduct!([false, true], [false, true]) {
        let remote = start_remote(shares_store);
        let host = create_host(&remote);
        let victim = host.create_clone(VICTIM).unwrap();
        push_from_neighbor(&host, "UPDATE issues SET title = 'right title' WHERE id = 'a'");
        victim.fetch(None).unwrap();
        inject_wrong_delta(&host, b"right title", b"wrong title");
        victim.try_pull().unwrap();
        victim.commit_sql(INCREMENT);
        assert_eq!(victim.query(QUERY), "wrong title");
        assert_fails(victim.verify(), ErrorCode::Corrupt);

        push_event_update(&host, 0);
        let warnings = Arc::new(Mutex::new(Vec::new()));
        let list = Arc::clone(&warnings);
        let options = Options {
            warnings: Some(Arc::new(move |it: &Warning| list.lock().unwrap().push(it.clone()))),
            tail_policy: TailPolicy { commit_count: 0, ..host.get_options().tail_policy },
            ..host.get_options()
        };
        let victim = open_victim(&host, options);
        let error = match is_in_background {
            true => victim.collect_due_garbage().unwrap_err(),
            false => victim.try_pull().unwrap_err(),
        };
        assert_eq!(error.get_code(), ErrorCode::Corrupt);
        assert!(error.to_string().contains("this host computed wrong rows"), "{error}");
        victim.sync();
        let reported = std::mem::take(&mut *warnings.lock().unwrap());
        assert!(matches!(reported[..], [Warning::WrongRows(_), ..]), "{reported:?}");
        assert_eq!(victim.query("SELECT title, view_count FROM issues"), "right title|1, |1");
        assert_eq!(victim.verify().unwrap().root_hash, host.get_remote_root());
        victim.sync();
        assert_eq!(*warnings.lock().unwrap(), []);
    }
}

/// Opens a clone, and returns it with the number of its warnings of wrong rows.
fn open_with_warning_count(host: &Host, directory: &str) -> (TestClone, Arc<Mutex<usize>>) {
    let count = Arc::new(Mutex::new(0));
    let counter = Arc::clone(&count);
    let count_warning = move |warning: &Warning| {
        assert!(matches!(warning, Warning::WrongRows(_)), "{warning}");
        *counter.lock().unwrap() += 1;
    };
    let options = Options { warnings: Some(Arc::new(count_warning)), ..host.get_options() };
    (host.remote.wrap(Repository::open(Path::new(directory), options).unwrap()), count)
}

/// Creates clones in `directories` that have pulled a wrong tail and committed on it.
fn pull_wrong_tail(host: &Host, directories: &[&str]) {
    let clones = directories.iter().map(|it| host.create_clone(it).unwrap()).collect_vec();
    push_from_neighbor(host, "UPDATE issues SET title = 'right title' WHERE id = 'a'");
    clones[0].fetch(None).unwrap();
    inject_wrong_delta(host, b"right title", b"wrong title");
    for clone in clones {
        clone.try_pull().unwrap();
        clone.commit_sql(INCREMENT);
        assert_eq!(clone.query("SELECT title FROM issues WHERE id = 'a'"), "wrong title");
    }
}

#[test]
fn repair_replaces_a_wrong_delta_that_no_compaction_has_found_and_warns_every_reader() {
    let remote = start_remote(true);
    let host = create_host(&remote);
    pull_wrong_tail(&host, &[VICTIM, "/other"]);
    let (victim, warning_count) = open_with_warning_count(&host, VICTIM);
    assert!(victim.repair().unwrap().is_repaired);
    assert_eq!(victim.query("SELECT title, view_count FROM issues"), "right title|1, |1");
    assert_eq!(*warning_count.lock().unwrap(), 1);

    let (other, warning_count) = open_with_warning_count(&host, "/other");
    other.sync();
    assert_eq!(std::mem::take(&mut *warning_count.lock().unwrap()), 1);
    assert_eq!(other.query("SELECT title, view_count FROM issues"), "right title|1, |1");
    other.sync();
    assert_eq!(*warning_count.lock().unwrap(), 0);
}

#[test]
fn new_branch_of_a_wrong_tail_gets_the_warning() {
    let remote = start_remote(true);
    let host = create_host(&remote);
    pull_wrong_tail(&host, &[VICTIM]);
    let (victim, warning_count) = open_with_warning_count(&host, VICTIM);
    victim.create_branch("task", None, true).unwrap();
    assert_fails(host.open_clone(NEIGHBOR).unwrap().collect_due_garbage(), ErrorCode::Corrupt);
    victim.sync();
    // The library warns at each request, and the command line prints the warning once.
    assert_eq!(*warning_count.lock().unwrap(), 2);
    assert_eq!(victim.query("SELECT title, view_count FROM issues"), "right title|1, |1");
}

#[test]
fn clones_with_tails_keep_their_work_when_the_store_is_deleted() {
    let remote = start_remote(true);
    let [writer, small, bulk, extended] =
        ["writer", "small", "bulk", "extended"].map(|name| remote.create_clone(name));
    writer.commit_sql(&format_event_insert(50_000));
    writer.sync();
    let append_to_tail = |clone: &TestClone, digit: u32| {
        writer.commit_sql(&format!("UPDATE events SET kind = 'x' WHERE id LIKE 'n%00{digit}'"));
        writer.push(PushOptions::default()).unwrap();
        clone.fetch(None).unwrap();
    };
    writer.collect_garbage(false).unwrap();
    append_to_tail(&writer, 0);
    for (clone, pattern) in [(&small, "n1000"), (&bulk, "n%"), (&extended, "n1001")] {
        clone.sync();
        // This clone's head is then not the stored mirror.
        if pattern == "n1001" {
            clone.commit_sql(INCREMENT);
            clone.sync();
        }
        clone.run_sql(&format!(
            "UPDATE events SET issue_id = 'b' WHERE id LIKE '{pattern}' AND id < 'n5'"
        ));
    }
    let roots = [&small, &bulk, &extended].map(|clone| clone.get_root());
    append_to_tail(&writer, 1);
    drop((small, bulk, extended));
    std::fs::remove_dir_all(remote.get_store_directory().unwrap()).unwrap();

    // The new mirror has a tail too.
    let writer = remote.create_clone("second-writer");
    writer.commit_sql("UPDATE events SET kind = 'y' WHERE id LIKE 'n9%00'");
    writer.push(PushOptions::default()).unwrap();
    writer.fetch(None).unwrap();
    for (name, root) in ["small", "bulk", "extended"].into_iter().zip(roots) {
        assert_eq!(remote.open_clone(name, remote.get_options()).verify().unwrap().root_hash, root);
    }
}
