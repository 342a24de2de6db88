//! Requests that are short on the wire and large in memory.

use std::io::Read;
use std::net::TcpListener;

use anabranch_base::{ErrorCode, encode};
use anabranch_history::{Branch, Changeset, Commit, CommitContent, StoredWriteIndex, TableWrites};
use anabranch_protocol::{
    ClientOptions, DatabaseId, PushStatus, RemoteClient, RemoteUrl, SyncRequest,
};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use anabranch_store::{Chunk, ChunkStore, MemoryStore};
use anabranch_table::{SchemaVersion, TableId};

use crate::clone::TestClone;
use crate::damage::read_metric;
use crate::faults::assert_node_has_head;
use crate::{DATABASE, clone_tracker, create_tracker, wait_until};

fn start_cluster() -> TestCluster {
    let limits = Limits { request_memory_mib: 128, cache_mib: 64, ..Limits::default() };
    TestCluster::start_with(1, false, limits)
}

/// Asserts that `commits` are refused with `expected_message`, and that the remote still works.
#[track_caller]
fn assert_too_large(clone: &mut TestClone, commits: &[Commit], expected_message: &str) {
    let error = clone.sync(commits).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Limit);
    assert!(error.to_string().contains(expected_message), "{error}");
    clone.write("INSERT INTO issues (id) VALUES (1)");
    assert_eq!(clone.query_integer("SELECT count(*) FROM issues"), 1);
    assert_eq!(clone.branch.get_end_position(), 1, "the log has a refused commit");
}

#[test]
fn request_that_decodes_to_many_times_its_length_is_refused() {
    let cluster = start_cluster();
    let tables = vec![(TableId(1), TableWrites::Rows(Vec::new())); 200_000];
    let changesets = vec![Changeset { version: SchemaVersion(1), tables }];
    let commit = Commit::new(CommitContent { changesets, ..CommitContent::default() });
    let expected = "the decoded request exceeds the limit of 13421772 bytes";
    assert_too_large(&mut create_tracker(&cluster), &[commit], expected);
}

#[test]
fn commits_whose_ancestors_take_quadratic_space_are_refused() {
    let cluster = start_cluster();
    let create_commit =
        |nonce, parents| Commit::new(CommitContent { nonce, parents, ..CommitContent::default() });
    let mut commits: Vec<_> = (0..4000).map(|nonce| create_commit(nonce, Vec::new())).collect();
    let merge = create_commit(0, commits.iter().map(Commit::to_parent).collect());
    let children = (0..4000).map(|nonce| create_commit(nonce, vec![merge.to_parent()]));
    commits.extend([merge.clone()].into_iter().chain(children));
    assert_too_large(&mut create_tracker(&cluster), &commits, "more than 33554432 bytes");
}

#[test]
fn long_entry_is_left_out_of_a_page_and_served_alone() {
    let cluster = start_cluster();
    let (mut writer, reader) = (create_tracker(&cluster), clone_tracker(&cluster));
    let commits = [create_long_commit(&writer, 2, 8 << 20)];
    writer.write("INSERT INTO issues (id) VALUES (1)");
    let Some(PushStatus::Accepted(long, ..)) = writer.sync(&commits).unwrap() else {
        panic!("the long commit was refused");
    };
    let get_page = |first| reader.client.get_entries("main", first..=long.index).unwrap();
    assert_eq!(get_page(long.index - 1).len(), 1);
    assert_eq!(get_page(long.index)[0].compute_reference(), long);
}

/// Returns a commit whose message has `length` bytes.
fn create_long_commit(clone: &TestClone, id: usize, length: usize) -> Commit {
    let commit = clone.commit(&format!("INSERT INTO issues (id) VALUES ({id})"));
    Commit::new(CommitContent { message: "x".repeat(length), ..CommitContent::clone(&commit) })
}

#[test]
fn large_pushes_do_not_outrun_the_checkpoints() {
    let limits = Limits { checkpoint_mib: 1, cache_mib: 64, ..Limits::default() };
    let cluster = TestCluster::start_with(1, false, limits);
    let clone = create_tracker(&cluster);
    for id in 0..8 {
        let request = clone.create_request(&[create_long_commit(&clone, id, 2 << 20)]);
        clone.send(SyncRequest { pull: None, ..request }).unwrap();
        assert!(read_metric(&cluster, 0, "unpersisted_bytes") < 4 << 20);
    }
    assert_eq!(clone_tracker(&cluster).query_integer("SELECT count(*) FROM issues"), 8);
}

#[test]
fn follower_whose_checkpoint_is_stuck_accumulates_no_unwritten_data() {
    let limits = Limits { checkpoint_mib: 1, cache_mib: 64, ..Limits::default() };
    let mut cluster = TestCluster::start_with(3, false, limits);
    let clone = create_tracker(&cluster);
    // A voter could be elected during the test, and a leader has a higher limit.
    let follower = cluster.create_node();
    cluster.start_node(follower);
    clone.client.add_node(&cluster.get_report().nodes[follower].address, false).unwrap();
    cluster.wait_until_serving();
    let _blocked = cluster.block_checkpoints(follower);
    for id in 0..24 {
        let request = clone.create_request(&[create_long_commit(&clone, id, 512 << 10)]);
        clone.send(SyncRequest { pull: None, ..request }).unwrap();
        let get_index = |index| cluster.get_node(index).get_status().applied_index;
        let last_index = (0..3).map(get_index).max().unwrap();
        wait_until("the follower has applied the push", || get_index(follower) >= last_index);
        let byte_count = read_metric(&cluster, follower, "unpersisted_bytes");
        assert!(byte_count < 6 << 20, "{byte_count} bytes are unwritten after push {id}");
    }
    let reader = clone_tracker(&cluster);
    assert_eq!(reader.query_integer("SELECT count(*) FROM issues"), 24);
    assert_node_has_head(&cluster, follower, &reader);
}

#[test]
fn backup_whose_root_decodes_to_many_times_its_length_is_refused() {
    let cluster = start_cluster();
    let branch = ("main", Branch::default(), StoredWriteIndex::default());
    let record = encode(&(2_u8, DatabaseId::default(), false, vec![&branch; 100_000]));
    let (root, store) = (Chunk::new(&[], &record), MemoryStore::default());
    store.put_chunks(std::slice::from_ref(&root)).unwrap();
    let error = cluster.create_client(DATABASE).restore_database(root.hash(), &store).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Limit, "{error}");
    assert!(error.to_string().contains("exceeds the limit of 13421772 bytes"), "{error}");
    assert_eq!(create_tracker(&cluster).query_integer("SELECT count(*) FROM issues"), 0);
}

#[test]
fn long_migrations_are_returned_in_pages() {
    let cluster = start_cluster();
    let mut clone = create_tracker(&cluster);
    let comment = "x".repeat(2 << 20);
    let texts = ["a", "b", "c", "d"]
        .map(|column| format!("ALTER TABLE issues ADD COLUMN {column} TEXT; -- {comment}"));
    texts[..3].iter().for_each(|text| clone.upgrade(text));
    clone.request_upgrade(&texts[3], false).unwrap();

    let page = clone.client.get_migration_page("main", SchemaVersion(1)).unwrap();
    assert_eq!((page.chain.len(), page.published.len(), page.staged.is_some()), (4, 2, false));
    let migrations = clone.client.get_migrations("main", SchemaVersion(1)).unwrap();
    let files = migrations.published.iter().chain(&migrations.staged);
    assert!(files.map(|file| &file.text).eq(&texts));
}

#[test]
fn long_push_whose_connection_broke_is_not_sent_to_the_next_node() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    for (id, length, expected_error) in
        [(1, 17 << 20, Some(ErrorCode::Unavailable)), (2, 100, None)]
    {
        let failing_node = TcpListener::bind("127.0.0.1:0").unwrap();
        let failing_address = failing_node.local_addr().unwrap().to_string();
        let addresses =
            vec![failing_address.clone(), cluster.get_report().nodes[0].address.clone()];
        let url = RemoteUrl::from_addresses(addresses).unwrap().with_database(DATABASE).unwrap();
        let options = ClientOptions { leader_hint: Some(failing_address), ..Default::default() };
        clone.client = RemoteClient::new(url, &cluster.get_credentials(), options).unwrap().into();
        let failure =
            std::thread::spawn(move || failing_node.accept()?.0.read_exact(&mut [0; 200]));
        let result = clone.sync(&[create_long_commit(&clone, id, length)]);
        assert_eq!(result.err().map(|error| error.get_code()), expected_error);
        failure.join().unwrap().unwrap();
    }
    assert_eq!(clone.query_integer("SELECT sum(id) FROM issues"), 2);
}
