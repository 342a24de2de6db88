//! Adding, demoting and removing members while the cluster runs.

use anabranch_base::ErrorCode;
use anabranch_consensus::{MemberRole, Role};

use crate::application::BLOB_FLAG;
use crate::harness::{Cluster, TIMEOUT};

/// Assigns `role` to a host through node `via`, or removes the host.
async fn assign_role(cluster: &Cluster, via: usize, index: usize, role: Option<MemberRole>) {
    let (node, address) = (cluster.get_process(via).node, cluster.get_address(index));
    let retry = async {
        loop {
            let result = match role {
                Some(role) => node.set_member(address, role).await,
                None => node.remove_member(address).await,
            };
            let Err(error) = result else { return };
            assert_eq!(error.get_code(), ErrorCode::Unavailable, "{error}");
            tokio::time::sleep(TIMEOUT / 1000).await;
        }
    };
    tokio::time::timeout(TIMEOUT, retry).await.unwrap();
}

async fn wait_for_members(cluster: &Cluster, index: usize, voter_count: usize, total_count: usize) {
    cluster
        .wait_for_status(index, |status| {
            status.members.len() == total_count
                && status.members.iter().filter(|member| member.is_voting).count() == voter_count
        })
        .await;
}

#[tokio::test]
async fn cluster_grows_from_one_voter_and_removes_it() {
    let cluster = Cluster::start_with(1, 3, |_| {}).await;
    cluster.write_values([BLOB_FLAG]).await;
    for index in 1..4 {
        cluster.start_node(index).await;
        assign_role(&cluster, 0, index, Some(MemberRole::Voter)).await;
    }
    cluster.wait_until_serving(0..4).await;
    assign_role(&cluster, 1, 0, None).await;
    wait_for_members(&cluster, 1, 3, 3).await;
    let is_refused = |reason: &String| reason.contains("is not a member of the cluster");
    cluster
        .wait_for_status(0, |status| status.recovery_reason.as_ref().is_some_and(is_refused))
        .await;
    cluster.kill_node(0).await;

    cluster.kill_node(1).await;
    cluster.start_node(1).await;
    cluster.write_values([1]).await;
    cluster.assert_values(1..4, [BLOB_FLAG, 1]).await;
}

#[tokio::test]
async fn replica_serves_reads_but_does_not_count_toward_a_quorum() {
    let cluster = Cluster::start_with(3, 1, |_| {}).await;
    assign_role(&cluster, 0, 3, Some(MemberRole::Replica)).await;
    cluster.start_node(3).await;
    cluster.write_values([1]).await;
    cluster.assert_values([3], [1]).await;

    // A replica restarts without hearing from every voter.
    cluster.kill_node(0).await;
    cluster.kill_node(3).await;
    cluster.start_node(3).await;
    cluster.assert_values([3], [1]).await;
    assert_eq!(cluster.get_status(3).role, Role::Learner);
    wait_for_members(&cluster, 3, 3, 4).await;

    cluster.kill_node(1).await;
    cluster.wait_until("no leader", || cluster.find_leader().is_none().then_some(())).await;
    cluster.assert_unavailable(&[2, 3]).await;
}

#[tokio::test]
async fn leader_is_demoted_and_promoted_again() {
    let cluster = Cluster::start(3).await;
    let [leader, follower, _] = cluster.wait_for_roles().await;
    assign_role(&cluster, follower, leader, Some(MemberRole::Replica)).await;
    cluster.wait_for_status(leader, |status| status.role == Role::Learner).await;
    wait_for_members(&cluster, follower, 2, 3).await;
    cluster.write_values([1]).await;
    cluster.assert_values([leader], [1]).await;
    assign_role(&cluster, leader, leader, Some(MemberRole::Voter)).await;
    wait_for_members(&cluster, follower, 3, 3).await;
}

#[tokio::test]
async fn last_voter_cannot_leave() {
    let cluster = Cluster::start(1).await;
    let (node, address) = (cluster.get_process(0).node, cluster.get_address(0));
    for result in
        [node.remove_member(address).await, node.set_member(address, MemberRole::Replica).await]
    {
        assert_eq!(result.unwrap_err().to_string(), format!("{address} is the last voter"));
    }
}

#[tokio::test]
async fn voter_that_the_quorum_needs_cannot_leave() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    cluster.assert_values(0..3, [1]).await;
    let [leader, follower, failed] = cluster.wait_for_roles().await;
    cluster.kill_node(failed).await;
    let node = cluster.get_process(leader).node;
    for address in [follower, leader].map(|index| cluster.get_address(index)) {
        node.remove_member(address).await.unwrap_err();
        node.set_member(address, MemberRole::Replica).await.unwrap_err();
    }
    cluster.write_values([2]).await;
    assign_role(&cluster, leader, failed, None).await;
    wait_for_members(&cluster, leader, 2, 2).await;
    cluster.assert_values([leader, follower], [1, 2]).await;
}

#[tokio::test]
async fn impaired_leader_hands_over_only_to_an_unimpaired_voter() {
    let cluster = Cluster::start(3).await;
    let [leader, first, second] = cluster.wait_for_roles().await;
    for index in [first, second, leader] {
        cluster.get_process(index).node.set_impaired(true);
    }
    cluster.write_values([1]).await;
    cluster.get_process(second).node.set_impaired(false);
    cluster.wait_for_status(second, |status| status.role == Role::Leader).await;
    cluster.assert_values(0..3, [1]).await;
}

#[tokio::test]
async fn promoted_replica_knows_that_a_voter_has_run_on_another_host() {
    let cluster = Cluster::start_with(3, 1, crate::harness::enable_witness).await;
    let [leader, moved, replaced] = cluster.wait_for_roles().await;
    assign_role(&cluster, leader, 3, Some(MemberRole::Replica)).await;
    cluster.start_node(3).await;
    cluster.write_values([1]).await;
    cluster.assert_values(0..4, [1]).await;
    cluster.kill_node(moved).await;
    let witness_path = cluster.hosts[moved].config.witness.as_ref().unwrap().get_path();
    let (old_disk, old_witness) = (cluster.copy_disk(moved), std::fs::read(witness_path).unwrap());
    std::fs::remove_file(witness_path).unwrap();
    cluster.start_node(moved).await;
    cluster.wait_until_serving(0..3).await;
    assign_role(&cluster, leader, 3, Some(MemberRole::Voter)).await;
    wait_for_members(&cluster, leader, 4, 4).await;
    assign_role(&cluster, leader, replaced, None).await;
    wait_for_members(&cluster, 3, 3, 3).await;
    cluster.kill_node(replaced).await;
    cluster.assert_values([3], [1]).await;
    cluster.kill_node(3).await;
    cluster.write_values([2]).await;
    cluster.kill_node(leader).await;
    cluster.kill_node(moved).await;

    cluster.replace_disk(moved, &old_disk);
    std::fs::write(witness_path, old_witness).unwrap();
    cluster.start_node(moved).await;
    cluster.start_node(3).await;
    cluster.assert_unavailable(&[moved, 3]).await;
    cluster.start_node(leader).await;
    cluster.assert_values([leader, moved, 3], [1, 2]).await;
}
