//! Seeded mutations of valid messages.

use anabranch_base::{ErrorCode, Record, decode, encode};
use anabranch_protocol::{
    BranchLease, DEFAULT_BRANCH, EntryBlock, RemoteUrl, Request, Role, SyncReply,
};
use anabranch_server::testing::TestCluster;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::access::{connect, list_requests, renew_fence, send};
use crate::clone::TestClone;
use crate::{clone_tracker, create_node_client, create_tracker};

fn mutate(random: &mut StdRng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=2) {
        let index = random.random_range(0..bytes.len());
        match random.random_range(0..10) {
            0 => bytes.truncate(index + 1),
            1 => bytes.insert(index, random.random()),
            // The largest 32-bit and 64-bit varints.
            2 => drop(bytes.splice(index..=index, [0xff; 4].into_iter().chain([0x0f]))),
            3 => drop(bytes.splice(index..=index, [0xff; 9].into_iter().chain([0x01]))),
            4..7 => bytes[index] = random.random_range(0..4),
            _ => bytes[index] ^= 1 << random.random_range(0..8),
        }
    }
    bytes
}

#[test]
fn mutated_requests_neither_stop_nor_damage_any_node() {
    let cluster = TestCluster::start(3);
    let mut clone = create_tracker(&cluster);
    clone.write("INSERT INTO issues (id, title) VALUES (1, 'a'), (2, 'b')");
    let (token, _) = clone.client.create_token(Role::Write, "faulty", None).unwrap();
    let leader = cluster.wait_until_serving();
    let initial_term = cluster.get_node(leader).get_status().term;
    let mut connection = connect(&cluster, leader, &token);
    let mut random = StdRng::seed_from_u64(1);
    for (role, mut request) in list_requests(&clone) {
        let is_push = role == Role::Write && matches!(request, Request::Sync(..));
        for _ in 0..if is_push { 4000 } else { 100 } {
            renew_fence(&mut connection, &mut request).unwrap();
            let request = mutate(&mut random, &request.to_record());
            let is_waiting = |request| match request {
                Request::Sync(_, request) => request.pull.is_some_and(|pull| pull.should_wait),
                Request::ReadFeed(_, request) => !request.max_wait.is_zero(),
                _ => false,
            };
            if !Request::from_record(&request).is_ok_and(is_waiting) {
                let code = send(&mut connection, &request).unwrap();
                assert_ne!(code, Some(ErrorCode::Internal), "{request:?}");
            }
        }
    }
    clone.push_epoch = u64::MAX;
    clone.write("INSERT INTO issues (id) VALUES (12345)");
    for index in 0..3 {
        let copy = TestClone::download(create_node_client(&cluster, index), None);
        assert_eq!(copy.compute_root_hash(), clone.compute_root_hash());
    }
    assert_eq!(cluster.get_node(leader).get_status().term, initial_term);
}

#[test]
fn mutated_replies_and_urls_do_not_panic_the_client() {
    let cluster = TestCluster::start(1);
    let (mut writer, reader) = (create_tracker(&cluster), clone_tracker(&cluster));
    writer.write("INSERT INTO issues (id, title) VALUES (1, 'a'), (2, 'b')");
    writer.write("UPDATE issues SET views = 3");
    let reply = encode(&reader.send(reader.create_request(&[])).unwrap());
    let lease = encode(&reader.client.get_branch(DEFAULT_BRANCH, None).unwrap());
    let mut random = StdRng::seed_from_u64(2);
    let mut decoded_count = 0;
    for _ in 0..50_000 {
        let reply = decode::<SyncReply>("reply", &mutate(&mut random, &reply)).ok();
        let pulled = reply.and_then(|reply| reply.pulled);
        decoded_count +=
            pulled.iter().filter(|p| EntryBlock::decode_entries(&p.blocks).is_ok()).count();
        drop(decode::<BranchLease>("lease", &mutate(&mut random, &lease)));
        let text = mutate(&mut random, b"anabranch://a.example:1,[::1]:2/name");
        if let Ok(url) = String::from_utf8_lossy(&text).parse::<RemoteUrl>() {
            assert_eq!(url.to_string().parse::<RemoteUrl>().unwrap(), url);
        }
    }
    assert!((1000..49_000).contains(&decoded_count), "{decoded_count}");
}
