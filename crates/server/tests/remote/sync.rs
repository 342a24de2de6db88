//! Pushes and pulls on a healthy cluster.

use anabranch_base::{ErrorCode, Record};
use anabranch_history::{Commit, CommitContent, CommitId, EntryReference, Parent, TableWrites};
use anabranch_protocol::{
    DEFAULT_BRANCH, DatabaseId, EntryBlock, PushStatus, Request, SyncRequest,
};
use anabranch_server::testing::TestCluster;
use anabranch_store::{ChunkHash, PackedChunks};
use anabranch_table::TableId;

use crate::access::{connect, send};
use crate::clone::TestClone;
use crate::{clone_tracker, create_node_client, create_tracker, format_bulk_insert, wait_until};

#[test]
fn pull_from_any_node_includes_every_acknowledged_push() {
    let cluster = TestCluster::start(3);
    let mut writer = create_tracker(&cluster);
    let mut readers: Vec<_> = (0..3)
        .map(|index| TestClone::download(create_node_client(&cluster, index), None))
        .collect();
    for id in 1..=30 {
        writer.write(&format!("INSERT INTO issues (id) VALUES ({id})"));
        let reader = &mut readers[id % 3];
        reader.pull();
        assert_eq!(reader.query_integer("SELECT count(*) FROM issues"), id as i64);
        assert_eq!(reader.compute_root_hash(), writer.compute_root_hash());
    }
}

#[test]
fn reply_omits_a_backlog_above_max_entry_count_but_names_its_end() {
    let cluster = TestCluster::start(1);
    let (mut writer, reader) = (create_tracker(&cluster), clone_tracker(&cluster));
    for id in 1..=3 {
        writer.write(&format!("INSERT INTO issues (id) VALUES ({id})"));
    }
    for (max_entry_count, expected_count) in [(2, 0), (3, 3)] {
        let mut request = reader.create_request(&[]);
        request.pull.as_mut().unwrap().max_entry_count = Some(max_entry_count);
        let pulled = reader.send(request).unwrap().pulled.unwrap();
        assert_eq!(pulled.last_index, writer.branch.get_tip().index);
        assert_eq!(EntryBlock::decode_entries(&pulled.blocks).unwrap().len(), expected_count);
    }
}

#[test]
fn push_through_a_follower_is_redirected() {
    let cluster = TestCluster::start(3);
    create_tracker(&cluster);
    let follower = (cluster.wait_until_serving() + 1) % 3;
    let mut clone = TestClone::download(create_node_client(&cluster, follower), None);
    clone.write("INSERT INTO issues (id) VALUES (1)");
    assert!(clone.client.get_leader_hint().is_some());
    assert!(clone.client.get_bytes_sent() > 0 && clone.client.get_bytes_received() > 0);
}

#[test]
fn concurrent_pushes_merge_and_each_race_has_one_winner() {
    let cluster = TestCluster::start(3);
    let mut first = create_tracker(&cluster);
    first.write("INSERT INTO issues (id) VALUES (0)");
    let clones: Vec<_> = (0..16).map(|_| clone_tracker(&cluster)).collect();
    let winner_count: usize = std::thread::scope(|scope| {
        let run = |(index, mut clone): (usize, TestClone)| {
            scope.spawn(move || {
                let race = clone.commit(&format!("UPDATE issues SET title = '{index}'"));
                let is_winner = matches!(clone.push(&race), PushStatus::Accepted(_));
                (0..10).for_each(|_| drop(clone.write("UPDATE issues SET views = views + 1")));
                usize::from(is_winner)
            })
        };
        let threads: Vec<_> = clones.into_iter().enumerate().map(run).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    first.pull();
    assert_eq!(winner_count, 1);
    assert_eq!(first.query_integer("SELECT views FROM issues"), 160);
}

#[test]
fn repeated_push_is_applied_once() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    clone.write("INSERT INTO issues (id) VALUES (1)");
    let commit = clone.write("UPDATE issues SET views = views + 1");
    let tip = clone.branch.get_tip();
    assert_eq!(clone.push(&commit), PushStatus::Accepted(tip));
    assert_eq!(clone.query_integer("SELECT views FROM issues"), 1);
}

#[test]
fn settlement_fences_delayed_attempts_but_not_deliberate_pushes() {
    let cluster = TestCluster::start(3);
    let mut clone = create_tracker(&cluster);
    let delivered = clone.write("INSERT INTO issues (id) VALUES (1)");
    let delayed = clone.commit("INSERT INTO issues (id) VALUES (2)");
    let commits = [delivered.to_parent(), delayed.to_parent()];
    let settlement = clone.client.settle_commits(DEFAULT_BRANCH, clone.id, 0, &commits).unwrap();
    assert_eq!((&settlement.accepted[..], settlement.push_epoch), (&[delivered.id()][..], 1));
    assert_eq!(clone.push(&delayed), PushStatus::Fenced { push_epoch: 1 });
    assert_eq!(clone.query_integer("SELECT count(*) FROM issues"), 1);
    clone.push_epoch = settlement.push_epoch;
    assert!(matches!(clone.push(&delayed), PushStatus::Accepted(_)));
}

#[test]
fn unknown_history_is_an_error_and_nothing_is_pushed() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let commit = clone.commit("INSERT INTO issues (id) VALUES (1)");
    let request = clone.create_request(std::slice::from_ref(&commit));
    let mut requests =
        vec![SyncRequest { database_id: Some(DatabaseId([1; 32])), ..request.clone() }];
    for index in [1, 9, u64::MAX] {
        let entry = EntryReference { index, id: CommitId([1; 32]) };
        let mut unknown_position = request.clone();
        unknown_position.pull.as_mut().unwrap().after = entry;
        let orphan = CommitContent { parents: vec![Parent::Entry(entry)], ..(*commit).clone() };
        requests.extend([unknown_position, clone.create_request(&[Commit::new(orphan)])]);
    }
    for request in requests {
        let error = clone.send(request).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::HistoryMismatch, "{error}");
        assert!(!error.may_have_been_delivered());
    }
    clone.pull();
    assert_eq!(clone.branch.get_commit_count(), 0);
}

#[test]
fn commit_that_does_not_fit_the_schema_is_refused() {
    let cluster = TestCluster::start(1);
    let mut clone = create_tracker(&cluster);
    let mut content = (*clone.commit("INSERT INTO issues (id) VALUES (1)")).clone();
    content.changesets[0].tables[0].0 = TableId(99);
    let error = clone.sync(&[Commit::new(content)]).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::InvalidInput);
    clone.write("INSERT INTO issues (id) VALUES (1)");
}

#[test]
fn bulk_commit_uploads_only_the_difference_and_reaches_every_node() {
    let cluster = TestCluster::start(3);
    let mut writer = create_tracker(&cluster);
    let mut other = clone_tracker(&cluster);
    let bulk = writer.commit(&format_bulk_insert(1, 200_000));
    assert!(matches!(bulk.changesets[0].tables[0].1, TableWrites::Bulk(_)));
    other.write("INSERT INTO issues (id) VALUES (0)");
    assert!(matches!(writer.push(&bulk), PushStatus::Accepted(_)));
    let first_length = writer.client.get_bytes_sent();
    writer.write(&format_bulk_insert(200_001, 230_000));
    assert!(writer.client.get_bytes_sent() - first_length < first_length / 3);
    other.pull();
    assert_eq!(other.query_integer("SELECT count(*) FROM issues"), 230_001);
    for index in 0..3 {
        let clone = TestClone::download(create_node_client(&cluster, index), None);
        assert_eq!(clone.compute_root_hash(), other.compute_root_hash());
    }
}

#[test]
fn long_log_is_paged() {
    let cluster = TestCluster::start(1);
    let mut writer = create_tracker(&cluster);
    let mut reader = clone_tracker(&cluster);
    for id in 0..80 {
        writer.write(&format!("INSERT INTO issues (id) VALUES ({id})"));
    }
    let mut random = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    for _ in 0..7 {
        let letters = (0..1 << 20).map(|_| rand::RngExt::random_range(&mut random, 'a'..='z'));
        let content =
            CommitContent { message: letters.collect(), ..(*writer.commit("SELECT 1")).clone() };
        writer.push(&Commit::new(content));
    }
    let pulled = reader.send(reader.create_request(&[])).unwrap().pulled.unwrap();
    assert_eq!(pulled.last_index, 88);
    assert!(EntryBlock::decode_entries(&pulled.blocks).unwrap().len() < 87);
    reader.pull();
    assert_eq!(reader.branch.get_tip(), writer.branch.get_tip());
}

#[test]
fn waiting_pull_returns_the_next_entry() {
    let cluster = TestCluster::start(3);
    let mut writer = create_tracker(&cluster);
    let reader = clone_tracker(&cluster);
    let mut request = reader.create_request(&[]);
    request.pull.as_mut().unwrap().should_wait = true;
    let wait = || reader.send(request.clone()).unwrap().pulled.unwrap().blocks;
    assert_eq!(wait(), []);
    let blocks = std::thread::scope(|scope| {
        scope.spawn(|| writer.write("INSERT INTO issues (id) VALUES (1)"));
        std::iter::repeat_with(wait).find(|blocks| !blocks.is_empty()).unwrap()
    });
    let entries = EntryBlock::decode_entries(&blocks).unwrap();
    assert_eq!(entries[0].compute_reference(), writer.branch.get_tip());
    assert_eq!(entries[0].commits[0].token_id, Some(1));
}

#[test]
fn branch_starts_at_an_entry_of_its_source() {
    let cluster = TestCluster::start(3);
    let mut main = create_tracker(&cluster);
    main.write("INSERT INTO issues (id, title) VALUES (1, 'a')");
    let mut fork = clone_tracker(&cluster);
    main.write("UPDATE issues SET title = 'b'");
    let client = &cluster.create_client(crate::DATABASE);
    for _ in 0..2 {
        client.create_branch("feature/x", DEFAULT_BRANCH, fork.branch.get_tip()).unwrap();
    }
    fork.branch_name = "feature/x".into();
    fork.write("UPDATE issues SET title = 'c'");
    for index in 0..3 {
        let branches = create_node_client(&cluster, index).get_database_status().unwrap().branches;
        let roots: Vec<_> = branches.iter().map(|branch| branch.root_hash).collect();
        assert_eq!(roots, [fork.compute_root_hash(), main.compute_root_hash()]);
    }
    let error = client.create_branch("feature/x", DEFAULT_BRANCH, main.branch.get_tip());
    assert_eq!(error.unwrap_err().get_code(), ErrorCode::Usage);
    assert_eq!(client.delete_branch(DEFAULT_BRANCH).unwrap_err().get_code(), ErrorCode::Usage);
    client.delete_branch("feature/x").unwrap();
    assert_eq!(fork.sync(&[]).unwrap_err().get_code(), ErrorCode::NotFound);
}

#[test]
fn request_for_an_unknown_chunk_does_not_damage_the_node() {
    let cluster = TestCluster::start(3);
    let mut clone = create_tracker(&cluster);
    let result = anabranch_store::ChunkFetcher::fetch_chunks(&*clone.client, &[ChunkHash([1; 32])]);
    assert_eq!(result.unwrap_err().get_code(), ErrorCode::Missing);
    clone.write("INSERT INTO issues (id) VALUES (1)");
}

#[test]
fn upload_whose_root_arrived_without_its_children_is_completed() {
    let cluster = TestCluster::start(3);
    let mut clone = create_tracker(&cluster);
    let bulk = clone.commit(&format_bulk_insert(1, 30_000));
    let root_hash = bulk.list_trees()[0].root_hash().unwrap();
    let root = clone.history.get_nodes().get_chunk_store().get_chunk(&root_hash).unwrap();
    let request = Request::PutChunks { chunks: PackedChunks::pack(&[root]) };
    let token = cluster.get_credentials().token;
    wait_until("the leader has the root", || {
        let mut connection = connect(&cluster, cluster.wait_until_serving(), &token);
        send(&mut connection, &request.to_record()).is_ok_and(|code| code.is_none())
    });
    assert!(matches!(clone.push(&bulk), PushStatus::Accepted(_)));
    assert_eq!(clone_tracker(&cluster).query_integer("SELECT count(*) FROM issues"), 30_000);
}
