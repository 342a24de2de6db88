//! Proposals, reads, checkpoints and failover with intact disks.

use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_consensus::{Config, ConsensusError, MemberRole, Role};
use futures_util::future::{join_all, try_join_all};

use crate::application::{BLOB_FLAG, encode_value};
use crate::harness::{Cluster, TIMEOUT, lengthen_timeouts};

#[tokio::test]
async fn proposals_are_applied_in_order_and_survive_a_restart_of_all_nodes() {
    for voter_count in [1, 3, 5] {
        let cluster = Cluster::start(voter_count).await;
        cluster.write_values(0..2000).await;
        cluster.assert_values(0..voter_count, 0..2000).await;
        for index in 0..voter_count {
            let counters = cluster.get_status(index).counters;
            assert!(counters.log_sync_count < 1000, "no group commit: {counters:?}");
        }
        for index in 0..voter_count {
            cluster.kill_node(index).await;
        }
        for index in 0..voter_count {
            cluster.start_node(index).await;
        }
        cluster.write_values([2000]).await;
        cluster.assert_values(0..voter_count, 0..2001).await;
        assert!((0..voter_count).all(|index| cluster.get_status(index).counters.join_count == 0));
    }
}

#[tokio::test]
async fn concurrent_readers_share_read_index_requests() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    let [_, follower, _] = cluster.wait_for_roles().await;
    let process = cluster.get_process(follower);
    let reads = try_join_all((0..1000).map(|_| process.read_values(TIMEOUT))).await.unwrap();
    assert!(reads.iter().all(|values| *values == [1]));
    let counters = cluster.get_status(follower).counters;
    assert!(counters.read_index_count < 1000, "{counters:?}");
}

#[tokio::test]
async fn isolated_leader_is_replaced_and_neither_acknowledges_nor_reads() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    let (leader, process, leadership) = cluster.wait_for_leader().await;
    cluster.isolate_node(leader);
    let proposals = (10..20).map(|value| process.propose_value(leadership, value));
    assert!(process.read_values(Duration::from_millis(100)).await.is_err());
    assert!(join_all(proposals).await.iter().all(Result::is_err));
    cluster.write_values([2]).await;
    cluster.assert_unavailable(&[leader]).await;

    cluster.heal_network();
    let result = process.propose_value(leadership, 20).await;
    assert!(matches!(result, Err(ConsensusError::NotLeader { .. })), "{result:?}");
    cluster.assert_values(0..3, [1, 2]).await;
}

#[tokio::test]
async fn leader_behind_a_one_way_partition_is_replaced() {
    for can_send in [false, true] {
        let cluster = Cluster::start(3).await;
        let [leader, first, second] = cluster.wait_for_roles().await;
        for follower in [first, second] {
            let (sender, receiver) = if can_send { (follower, leader) } else { (leader, follower) };
            cluster.block_route(sender, receiver);
        }
        cluster
            .wait_until("a new leader", || cluster.find_leader().filter(|new| new.0 != leader))
            .await;
        cluster.write_values([1]).await;
        cluster.assert_values([first, second], [1]).await;
    }
}

#[tokio::test]
async fn isolated_follower_does_not_raise_its_term() {
    let cluster = Cluster::start(3).await;
    let [_, follower, _] = cluster.wait_for_roles().await;
    cluster.isolate_node(follower);
    let term = cluster.wait_for_status(follower, |status| !status.is_serving).await.term;
    cluster.assert_unavailable(&[follower]).await;
    assert_eq!(cluster.get_status(follower).term, term);
}

#[tokio::test]
async fn blocked_apply_and_fetch_cause_no_election() {
    let cluster = Cluster::start_with(3, 1, lengthen_timeouts).await;
    let (leader, process, leadership) = cluster.wait_for_leader().await;
    process.node.set_member(cluster.get_address(3), MemberRole::Replica).await.unwrap();
    cluster.start_node(3).await;
    let initial_status = cluster.wait_for_status(3, |status| status.is_serving).await;
    let mut guards = Vec::new();
    for index in 0..3 {
        let application = cluster.get_process(index).application;
        guards.push(application.apply_gate.clone().write_owned().await);
        guards.push(application.fetch_gate.clone().write_owned().await);
    }
    let values: Vec<u64> = (0..3000).chain([BLOB_FLAG, 3000]).collect();
    let proposals: Vec<_> =
        values.iter().map(|&value| process.propose_value(leadership, value)).collect();
    for follower in (0..3).filter(|index| *index != leader) {
        let fetch_count = &cluster.get_process(follower).application.started_fetch_count;
        cluster.wait_until("a fetch", || (*fetch_count.borrow() > 0).then_some(())).await;
    }
    // A control: once this replica has given up on the leader, so would a voter without heartbeats.
    cluster.isolate_node(3);
    let attempt_count = initial_status.counters.recovery_attempt_count;
    cluster
        .wait_for_status(3, |status| status.counters.recovery_attempt_count > attempt_count)
        .await;

    let status = cluster.get_status(leader);
    assert!(status.committed_index + 2 <= status.last_log_index, "acknowledged before the fetch");
    for index in 0..3 {
        assert_eq!(cluster.get_status(index).term, initial_status.term, "node {index}");
        let retained = cluster.get_process(index).node.get_retained_payloads().unwrap();
        assert!(retained.payloads.contains(&encode_value(BLOB_FLAG)), "node {index}");
    }
    drop(guards);
    try_join_all(proposals).await.unwrap();
    assert_eq!(process.get_leadership(), Some(leadership));
    cluster.assert_values(0..3, values).await;
}

#[tokio::test]
async fn new_leader_that_cannot_apply_its_log_transfers_the_leadership() {
    let cluster = Cluster::start(3).await;
    let [leader, blocked, lagging] = cluster.wait_for_roles().await;
    let guard = cluster.get_process(blocked).application.apply_gate.clone().write_owned().await;
    // Only the blocked node has the entry, so only it can win the election.
    cluster.isolate_node(lagging);
    cluster.write_values([1]).await;
    cluster.kill_node(leader).await;
    cluster.heal_network();
    cluster.write_values([2]).await;
    drop(guard);
    cluster.assert_values([blocked, lagging], [1, 2]).await;
}

#[tokio::test]
async fn lagging_follower_receives_a_checkpoint_and_segments_are_removed() {
    let cluster = Cluster::start_with(3, 0, |config| config.checkpoint_entry_count = 100).await;
    let [_, follower, _] = cluster.wait_for_roles().await;
    cluster.kill_node(follower).await;
    cluster.write_values([BLOB_FLAG]).await;
    let (leader, ..) = cluster.wait_for_leader().await;
    let first_segment = cluster.list_segments(leader).remove(0);
    let mut value_count = 0;
    while first_segment.exists() {
        assert!(value_count < 100_000, "the first segment was never removed");
        cluster.write_values(value_count..value_count + 200).await;
        value_count += 200;
    }
    cluster.start_node(follower).await;
    cluster.assert_values(0..3, [BLOB_FLAG].into_iter().chain(0..value_count)).await;
    cluster
        .wait_for_status(follower, |status| status.counters.installed_checkpoint_count > 0)
        .await;
    assert_eq!(cluster.get_status(follower).counters.join_count, 0);
}

fn limit_backlog(config: &mut Config) {
    lengthen_timeouts(config);
    (config.checkpoint_entry_count, config.max_backlog_bytes) = (100, 500);
}

#[tokio::test]
async fn follower_that_cannot_apply_stops_taking_entries_and_catches_up_later() {
    let cluster = Cluster::start_with(3, 0, limit_backlog).await;
    let [_, follower, _] = cluster.wait_for_roles().await;
    let guard = cluster.get_process(follower).application.apply_gate.clone().write_owned().await;
    for first in (0..4000).step_by(100) {
        cluster.write_values(first..first + 100).await;
    }
    let status = cluster.get_status(follower);
    drop(guard);
    assert!(status.last_log_index < 2000, "{status:?}");
    cluster.assert_values(0..3, 0..4000).await;
    assert_eq!(cluster.get_status(follower).counters.join_count, 0);
}

#[tokio::test]
async fn slow_follower_does_not_keep_the_leader_from_purging_its_log() {
    let cluster = Cluster::start_with(3, 0, limit_backlog).await;
    let [leader, follower, _] = cluster.wait_for_roles().await;
    let guard = cluster.get_process(follower).application.fetch_gate.clone().write_owned().await;
    let first_segment = cluster.list_segments(leader).remove(0);
    cluster.write_values([BLOB_FLAG]).await;
    let mut value_count = 0;
    while first_segment.exists() {
        assert!(value_count < 100_000, "the first segment was never removed");
        cluster.write_values(value_count..value_count + 200).await;
        value_count += 200;
    }
    drop(guard);
    cluster.assert_values(0..3, [BLOB_FLAG].into_iter().chain(0..value_count)).await;
    assert_eq!(cluster.get_status(follower).counters.join_count, 0);
}

#[tokio::test]
async fn requested_checkpoint_is_retained_and_restored() {
    let cluster = Cluster::start(1).await;
    cluster.write_values([7]).await;
    let node = cluster.get_process(0).node;
    node.request_checkpoint();
    cluster.wait_for_status(0, |status| status.checkpoint_index == status.last_log_index).await;
    assert_eq!(node.get_retained_payloads().unwrap().manifests, [&[1, 7][..]]);
    cluster.kill_node(0).await;
    assert_eq!(node.get_retained_payloads(), None);
    cluster.start_node(0).await;
    cluster.assert_values([0], [7]).await;
}

#[tokio::test]
async fn shutdown_finishes_proposals_and_transfers_the_leadership() {
    let cluster = Cluster::start_with(3, 0, lengthen_timeouts).await;
    let (leader, process, leadership) = cluster.wait_for_leader().await;
    let proposal = process.propose_value(leadership, 1);
    let term = cluster.get_status(leader).term;
    cluster.shut_down_node(leader).await;
    proposal.await.unwrap();
    let successors = (0..3).map(|index| cluster.get_status(index));
    let successors =
        successors.filter(|status| status.role == Role::Leader || status.role == Role::Candidate);
    assert_eq!(successors.map(|status| status.term).collect::<Vec<_>>(), [term + 1]);
}

#[tokio::test]
async fn wrong_cluster_or_credential_is_refused() {
    let mut cluster = Cluster::start_with(1, 2, |_| {}).await;
    cluster.hosts[1].config.cluster_id = "other".into();
    cluster.hosts[2].config.node_credential = "other".into();
    for index in [1, 2] {
        cluster.start_node(index).await;
        let peer = cluster.get_process(index).node.get_peer(cluster.get_address(0));
        let error = peer.call(encode_value(1), TIMEOUT).await.unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Unauthorized, "{error}");
    }
    cluster.kill_node(0).await;
    cluster.hosts[0].config.cluster_id = "other".into();
    let error = cluster.try_start_node(0).await.unwrap_err();
    assert!(error.to_string().ends_with("of cluster other"), "{error}");
}
