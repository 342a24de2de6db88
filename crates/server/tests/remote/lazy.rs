//! The roots, paths and history records that nodes serve to lazy clones.

use std::collections::HashSet;
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, TimelineQuery};
use anabranch_protocol::{
    DEFAULT_BRANCH, MAX_QUERY_COUNT, PushStatus, RemoteClient, RemoteError, Root, RootId,
    RootRequest, SyncRequest, WarmPath,
};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use anabranch_store::{Chunk, ChunkHash, ChunkStore, MemoryStore};
use anabranch_table::SchemaVersion;
use anabranch_tree::{NodeStore, PathQuery, PathTarget, Tree, VisitTrees};

use crate::clone::TestClone;
use crate::{clone_tracker, create_node_client, create_tracker, format_bulk_insert, wait_until};

fn create_issues(cluster: &TestCluster) -> TestClone {
    let mut clone = create_tracker(cluster);
    clone.write(&format_bulk_insert(1, 5000));
    clone
}

/// Makes `count` commits, each of which replaces other leaves.
fn edit_issues(clone: &mut TestClone, count: u64) {
    for _ in 0..count {
        let index = clone.branch.get_tip().index;
        clone.write(&format!("UPDATE issues SET title = '{index}' WHERE id % 1000 = {index}"));
    }
}

fn get_root(client: &RemoteClient, request: RootRequest) -> Root {
    client.get_root(DEFAULT_BRANCH, Default::default(), request).unwrap()
}

fn list_tree_hashes(root: &Branch) -> Vec<ChunkHash> {
    let mut hashes = Vec::new();
    root.visit_trees(&mut |tree| hashes.extend(tree.list_references()));
    hashes
}

/// Fetches every chunk of `root` by its hash, and returns their number.
fn read_all_chunks(client: &RemoteClient, root: &Branch) -> Result<usize, RemoteError> {
    let (mut pending, mut read) = (list_tree_hashes(root), HashSet::new());
    while !pending.is_empty() {
        let queries = pending.iter().map(|hash| PathQuery::new(*hash, PathTarget::Node));
        let ids = [RootId::new(DEFAULT_BRANCH, root)];
        for chunk in client.get_paths(&ids, &Vec::from_iter(queries))? {
            read.insert(chunk.hash());
            pending.extend(chunk.references());
        }
        pending.retain(|hash| !read.contains(hash));
    }
    Ok(read.len())
}

fn get_rows_tree(clone: &TestClone) -> Tree {
    let head = clone.history.get_head(&clone.branch).unwrap();
    head.tables.values().next().unwrap().rows.as_canonical().unwrap().clone()
}

fn create_nodes(chunks: &[Chunk]) -> NodeStore {
    let store = MemoryStore::default();
    store.put_chunks(chunks).unwrap();
    NodeStore::new(Arc::new(store))
}

#[test]
fn nodes_write_only_the_roots_that_clients_have_received() {
    let cluster = TestCluster::start(3);
    let mut clone = create_issues(&cluster);
    edit_issues(&mut clone, 20);
    clone.upgrade("ALTER TABLE issues ADD COLUMN body TEXT");
    clone_tracker(&cluster);
    assert!((0..3).all(|index| cluster.count_root_work(index) == (0, 0)));

    get_root(&clone.client, RootRequest::default());
    wait_until("all nodes retain it", || (0..3).all(|it| cluster.count_retained_roots(it) == 1));
    edit_issues(&mut clone, 20);
    assert!((0..3).all(|index| cluster.count_root_work(index) == (1, 0)));
}

#[test]
fn root_outlasts_collections_the_loss_of_its_node_and_a_restart_of_all() {
    let limits = Limits { root_rebuild_commit_count: 10, cache_mib: 64, ..Limits::default() };
    let mut cluster = TestCluster::start_for_failover_with(3, limits);
    let mut clone = create_issues(&cluster);
    edit_issues(&mut clone, 1);
    let leader = cluster.wait_until_serving();
    let root = get_root(&create_node_client(&cluster, leader), RootRequest::default()).branch;
    wait_until("all nodes retain it", || (0..3).all(|it| cluster.count_retained_roots(it) == 1));
    let chunk_count = read_all_chunks(&clone.client, &root).unwrap();
    assert!(chunk_count > 20, "{chunk_count}");
    edit_issues(&mut clone, 20);

    let check_node = |cluster: &TestCluster, index| {
        cluster.get_node(index).collect_garbage().unwrap();
        assert_eq!(read_all_chunks(&create_node_client(cluster, index), &root), Ok(chunk_count));
    };
    cluster.stop_node(leader);
    cluster.wait_until_serving();
    (0..3).filter(|&index| index != leader).for_each(|index| check_node(&cluster, index));
    (0..3).for_each(|index| cluster.stop_node(index));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_serving();
    (0..3).for_each(|index| check_node(&cluster, index));

    cluster.expire_roots();
    let error = read_all_chunks(&clone.client, &root).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::RootExpired, "{error}");
    // A request by name goes any distance, and the client finds the node that has served it.
    let max_entry_index = Some(root.get_tip().index);
    let request = RootRequest { max_entry_index, ..RootRequest::default() };
    get_root(&create_node_client(&cluster, 1), request);
    assert_eq!(read_all_chunks(&clone.client, &root), Ok(chunk_count));
}

#[test]
fn unused_roots_expire_and_used_ones_stay_on_every_node() {
    let limits = Limits { root_retention_seconds: 8, cache_mib: 64, ..Limits::default() };
    let cluster = TestCluster::start_with(3, false, limits);
    let (mut clone, client) = (create_issues(&cluster), create_node_client(&cluster, 0));
    let used = get_root(&client, RootRequest::default()).branch;
    edit_issues(&mut clone, 1);
    get_root(&client, RootRequest::default());
    let has_count = |count| (0..3).all(|index| cluster.count_retained_roots(index) == count);
    wait_until("all nodes retain both roots", || has_count(2));
    wait_until("the newer root expires", || {
        read_all_chunks(&client, &used).is_ok() && has_count(1)
    });
    assert!((0..3).all(|index| cluster.count_root_work(index).0 == 2));
    wait_until("the older root expires", || has_count(0));
}

#[test]
fn root_of_each_entry_is_rebuilt_with_the_same_chunks() {
    let cluster = TestCluster::start(3);
    let mut clone = create_issues(&cluster);
    let mut roots = Vec::new();
    let mut add_roots = |clone: &TestClone| {
        for oldest_version in [None, Some(SchemaVersion(1))] {
            let request = RootRequest { oldest_version, ..RootRequest::default() };
            roots.push(get_root(&clone.client, request).branch);
        }
    };
    let migrations = ["UPDATE issues SET id = id + 10000", "UPDATE issues SET views = id % 7"];
    for (number, migration) in migrations.into_iter().enumerate() {
        edit_issues(&mut clone, 1);
        add_roots(&clone);
        let late = clone.commit(&format!("INSERT INTO issues (id) VALUES (-{number})"));
        clone.upgrade(migration);
        add_roots(&clone);
        assert!(matches!(clone.push(&late), PushStatus::Accepted(_)));
        add_roots(&clone);
        clone.write("UPDATE issues SET title = title || '+'");
        add_roots(&clone);
    }
    let counts = Vec::from_iter(roots.iter().map(|it| read_all_chunks(&clone.client, it).unwrap()));
    clone.write("DELETE FROM issues");

    // Ascending roots are replayed from their predecessors, and descending ones are rewound.
    for (node_index, is_ascending) in [(0, true), (1, false)] {
        cluster.expire_roots();
        let (client, work) =
            (create_node_client(&cluster, node_index), cluster.count_root_work(node_index));
        let mut order = Vec::from_iter(roots.iter().zip(&counts));
        order.sort_by_key(|(root, _)| root.get_tip().index ^ if is_ascending { 0 } else { !0 });
        for (root, &count) in order {
            assert_eq!(read_all_chunks(&client, root), Ok(count), "{:?}", root.get_tip());
        }
        assert!(cluster.count_root_work(node_index).0 > work.0 + 1, "nothing was rebuilt");
    }
}

#[test]
fn rebuilding_many_roots_costs_the_distance_between_them() {
    let cluster = TestCluster::start(1);
    let mut clone = create_issues(&cluster);
    let first_index = clone.branch.get_tip().index;
    edit_issues(&mut clone, 40);
    for index in first_index..first_index + 20 {
        let request = RootRequest { max_entry_index: Some(index), ..RootRequest::default() };
        assert_eq!(get_root(&clone.client, request).branch.get_tip().index, index);
    }
    assert_eq!(cluster.count_root_work(0), (20, 40 + 19));
}

#[test]
fn roots_around_an_upgrade_are_built_for_the_clones_before_it() {
    let cluster = TestCluster::start(1);
    let mut clone = create_issues(&cluster);
    get_root(&clone.client, RootRequest::default());
    edit_issues(&mut clone, 1);
    let before = clone.branch.clone();
    clone.upgrade("UPDATE issues SET id = id + 10000");
    let upgraded = clone.branch.clone();
    wait_until("both roots are built", || cluster.count_retained_roots(0) == 3);
    edit_issues(&mut clone, 5);

    let work = cluster.count_root_work(0);
    let oldest_version = Some(SchemaVersion(1));
    let request = RootRequest { max_version: oldest_version, ..RootRequest::default() };
    let root = get_root(&clone.client, request.clone()).branch;
    assert_eq!(root.get_tip(), before.get_tip());
    let max_entry_index = Some(upgraded.get_tip().index);
    let root_request = RootRequest { max_entry_index, oldest_version, ..RootRequest::default() };
    let root = get_root(&clone.client, root_request).branch;
    assert_eq!(root.get_run(SchemaVersion(2)), upgraded.get_run(SchemaVersion(2)));
    assert_eq!(cluster.count_root_work(0), work);

    clone.client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap();
    let reply = clone.send(SyncRequest { root: Some(request), ..SyncRequest::default() }).unwrap();
    assert!(reply.root.is_none() && reply.first_live_version == SchemaVersion(2));
}

#[test]
fn root_of_any_node_has_every_acknowledged_commit_also_after_a_refused_push() {
    let cluster = TestCluster::start(3);
    let mut clone = create_issues(&cluster);
    let conflicting = clone.commit("UPDATE issues SET title = 'other' WHERE id = 1");
    let request = SyncRequest { root: Some(RootRequest::default()), ..SyncRequest::default() };
    let (clients, store) =
        ([0, 1, 2].map(|it| create_node_client(&cluster, it)), MemoryStore::default());
    for number in 0..60 {
        clone.write(&format!("UPDATE issues SET title = '{number}' WHERE id = 1"));
        let reply = clients[number % 3].sync(DEFAULT_BRANCH, request.clone(), &store).unwrap();
        assert_eq!(reply.root.unwrap().branch.get_tip(), clone.branch.get_tip());
    }
    let push = clone.create_request(&[conflicting]);
    let reply = clone.send(SyncRequest { pull: None, root: request.root, ..push }).unwrap();
    assert!(matches!(reply.push_status, Some(PushStatus::Conflicted(_))));
    let root = reply.root.unwrap().branch;
    assert_eq!(
        clone.history.get_head(&root).unwrap().get_root_hash(),
        Some(clone.compute_root_hash())
    );
}

#[test]
fn root_comes_with_the_end_of_its_log_its_schemas_and_the_changed_warm_paths() {
    let cluster = TestCluster::start(1);
    let mut clone = create_issues(&cluster);
    edit_issues(&mut clone, 1);
    let first = get_root(&clone.client, RootRequest::default());
    let mut chunks = first.chunks.unpack(usize::MAX).unwrap();
    let nodes = create_nodes(&chunks);
    first.branch.get_entry(&nodes, first.branch.get_tip().index).unwrap();
    let history = anabranch_history::History::new(anabranch_tree::BulkContext::new(&nodes));
    history.get_schema(&first.branch, SchemaVersion(1)).unwrap();

    let (tree, id) = (get_rows_tree(&clone), RootId::new(DEFAULT_BRANCH, &first.branch));
    let keys = [0, 4000].map(|rank| tree.get_key_at(clone.history.get_nodes(), rank));
    let keys = keys.map(|key| key.unwrap().unwrap());
    let hash = tree.root_hash().unwrap();
    let queries = keys.clone().map(|key| PathQuery::new(hash, PathTarget::Key(key)));
    let paths = clone.client.get_paths(std::slice::from_ref(&id), &queries).unwrap();
    chunks.extend(paths.clone());
    clone.write("UPDATE issues SET views = 1 WHERE id = 1");
    let warm_paths = keys.clone().map(|key| WarmPath { tree: hash, key }).to_vec();
    let request = RootRequest { previous: Some(id), warm_paths, ..RootRequest::default() };
    let changed = get_root(&clone.client, request).chunks.unpack(usize::MAX).unwrap();
    assert!(changed.iter().all(|chunk| chunks.iter().all(|known| known.hash() != chunk.hash())));
    let (nodes, tree) = (create_nodes(&[chunks, changed].concat()), get_rows_tree(&clone));
    for key in keys {
        let expected = tree.get(clone.history.get_nodes(), &key).unwrap();
        assert_eq!(tree.to_stored().get(&nodes, &key).unwrap(), expected);
    }
}

#[test]
fn requests_are_bounded_and_an_unknown_hash_is_no_damage() {
    let cluster = TestCluster::start(3);
    let mut clone = create_issues(&cluster);
    clone.write("UPDATE issues SET title = hex(zeroblob(1000)) || id");
    let client = create_node_client(&cluster, 0);
    let id = RootId::new(DEFAULT_BRANCH, &get_root(&client, RootRequest::default()).branch);
    let query = PathQuery::new(get_rows_tree(&clone).root_hash().unwrap(), PathTarget::Rank(0));
    let scans = vec![PathQuery { read_ahead_bytes: u32::MAX, ..query }; MAX_QUERY_COUNT];
    let chunks = client.get_paths(std::slice::from_ref(&id), &scans).unwrap();
    let length: usize = chunks.iter().map(|chunk| chunk.bytes().len()).sum();
    assert!((2 << 20..2200 << 10).contains(&length), "{length}");

    let unknown = PathQuery::new(ChunkHash([7; 32]), PathTarget::Node);
    let error = client.get_paths(std::slice::from_ref(&id), &[unknown]).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::RootExpired, "{error}");
    assert!(!cluster.get_node(0).get_status().damage.is_scrub_pending);
    assert_eq!((cluster.count_retained_roots(0), cluster.count_root_work(0)), (1, (1, 0)));

    let queries = [TimelineQuery { subject: "G".into(), first_position: 0 }];
    let scan = |entry| client.scan_timeline("deleted", entry, &queries).unwrap();
    assert_eq!(scan(id.entry), Some(vec![Default::default()]));
    assert_eq!(scan(anabranch_history::EntryReference { index: 1, ..id.entry }), None);
}

#[test]
fn concurrent_requests_write_the_newest_root_once() {
    let cluster = TestCluster::start(1);
    let (mut clone, barrier) = (create_issues(&cluster), std::sync::Barrier::new(8));
    for round in 1..=10 {
        clone.write(&format!("UPDATE issues SET title = '{round}' WHERE id % 100 = 0"));
        let request_root = || {
            barrier.wait();
            get_root(&clone.client, RootRequest::default())
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(request_root))));
        assert_eq!(cluster.count_root_work(0), (round, 0));
    }
}
