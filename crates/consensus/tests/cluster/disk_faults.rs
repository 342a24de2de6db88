//! Nodes that return with an empty, rolled-back or damaged disk.

use std::cell::Cell;

use anabranch_consensus::{Config, Role, Status, prepare_bootstrap};
use anabranch_store::{FileSystem, SimulatedFileSystem};

use crate::application::BLOB_FLAG;
use crate::harness::{Cluster, DiskImage, enable_witness, lengthen_timeouts};

/// A and B hold an acknowledged write, C lags, A goes down, B restarts from an older disk.
#[tokio::test]
async fn rolled_back_voter_and_lagging_voter_do_not_form_a_quorum() {
    for configure in [|_: &mut _| {}, enable_witness] {
        let cluster = Cluster::start_with(3, 0, configure).await;
        cluster.write_values([1]).await;
        cluster.assert_values(0..3, [1]).await;
        let [a, b, c] = cluster.wait_for_roles().await;
        let old_disk = cluster.copy_disk(b);
        cluster.kill_node(c).await;
        cluster.write_values([2]).await;
        cluster.kill_node(b).await;
        cluster.kill_node(a).await;
        cluster.replace_disk(b, &old_disk);
        cluster.start_node(b).await;
        cluster.start_node(c).await;
        cluster.assert_unavailable(&[b, c]).await;
        assert_eq!(cluster.get_status(b).role, Role::Recovering);

        cluster.start_node(a).await;
        cluster.write_values([3]).await;
        cluster.wait_until_serving(0..3).await;
        cluster.assert_values(0..3, [1, 2, 3]).await;
    }
}

/// The same history, but C keeps running, and A is back only for long enough to answer B.
#[tokio::test]
async fn rolled_back_voter_supports_no_candidate_below_its_floor() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    cluster.assert_values(0..3, [1]).await;
    let [a, b, c] = cluster.wait_for_roles().await;
    let old_disk = cluster.copy_disk(b);
    cluster.isolate_node(c);
    cluster.write_values([2]).await;
    cluster.kill_node(b).await;
    cluster.kill_node(a).await;
    cluster.replace_disk(b, &old_disk);
    // A still cannot reach C, so it stays in recovery and replicates nothing.
    cluster.restore_routes(b, c);
    cluster.start_node(a).await;
    cluster.start_node(b).await;
    cluster.wait_for_status(b, |status| status.role != Role::Recovering).await;
    cluster.kill_node(a).await;
    cluster.assert_unavailable(&[b, c]).await;

    cluster.heal_network();
    cluster.start_node(a).await;
    cluster.assert_values(0..3, [1, 2]).await;
}

#[tokio::test]
async fn node_with_a_lost_disk_rejoins_under_a_new_id() {
    // Only the leader that received an acknowledgement can prove a rollback.
    let cluster = Cluster::start_with(3, 0, lengthen_timeouts).await;
    let mut values = Vec::new();
    for fault in 0..5 {
        let [leader, follower, _] = cluster.wait_for_roles().await;
        let victim = if fault == 0 { leader } else { follower };
        let (old_id, old_disk) = (cluster.get_status(victim).node_id, cluster.copy_disk(victim));
        values.push(BLOB_FLAG | fault);
        cluster.write_values(values.clone()).await;
        cluster.assert_values(0..3, values.clone()).await;
        // A follower can apply an entry before its own acknowledgement has reached the leader.
        let is_replicated = |status: &Status| {
            status.members.iter().all(|member| member.matched_index == Some(status.last_log_index))
        };
        cluster.wait_for_status(leader, is_replicated).await;
        if fault == 4 {
            cluster.get_process(victim).node.report_damage("a test");
        } else {
            cluster.kill_node(victim).await;
            match fault {
                0 => cluster.replace_disk(victim, &DiskImage::default()),
                1 => cluster.replace_disk(victim, &old_disk),
                2 => cluster.damage_disk(victim),
                _ => cluster.hosts[victim].blobs.lock().clear(),
            }
            cluster.start_node(victim).await;
        }
        cluster
            .wait_for_status(victim, |status| status.node_id.is_some_and(|id| Some(id) != old_id))
            .await;
        cluster.wait_until_serving(0..3).await;
        cluster.assert_values(0..3, values.clone()).await;
    }
}

#[tokio::test]
async fn all_nodes_restart_and_one_disk_is_empty() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    for index in 0..3 {
        cluster.kill_node(index).await;
    }
    cluster.replace_disk(0, &DiskImage::default());
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.wait_until_serving(0..3).await;
    cluster.assert_values(0..3, [1]).await;
}

#[tokio::test]
async fn emptied_majority_does_not_start_a_new_history() {
    let cluster = Cluster::start(3).await;
    cluster.write_values([1]).await;
    cluster.assert_values(0..3, [1]).await;
    for index in 0..3 {
        cluster.kill_node(index).await;
    }
    for index in [0, 1] {
        cluster.replace_disk(index, &DiskImage::default());
        cluster.start_node(index).await;
    }
    cluster.assert_unavailable(&[0, 1]).await;

    // Even markers that are deployed again create only rolled-back logs.
    for index in [0, 1] {
        cluster.kill_node(index).await;
        prepare_bootstrap(&cluster.hosts[index].config).unwrap();
        cluster.start_node(index).await;
    }
    cluster.assert_unavailable(&[0, 1]).await;
    cluster.start_node(2).await;
    cluster.assert_values(0..3, [1]).await;
}

#[tokio::test]
async fn only_voter_keeps_its_log_when_damage_is_reported() {
    let cluster = Cluster::start(1).await;
    cluster.write_values([1]).await;
    cluster.get_process(0).node.report_damage("a test");
    let status = cluster.wait_for_status(0, |status| status.role == Role::Recovering).await;
    assert_eq!(status.recovery_reason.as_deref(), Some("a test"));
    cluster.assert_values([0], [1]).await;
}

#[tokio::test]
async fn only_an_authentic_receipt_stops_a_rolled_back_sole_voter() {
    let cluster = Cluster::start(1).await;
    let old_disk = cluster.copy_disk(0);
    cluster.write_values([1]).await;
    let receipt = cluster.get_process(0).node.create_receipt().unwrap();
    cluster.get_process(0).node.check_receipt(&receipt).unwrap();
    cluster.kill_node(0).await;
    cluster.replace_disk(0, &old_disk);
    cluster.start_node(0).await;
    cluster.wait_until_serving([0]).await;

    let node = cluster.get_process(0).node;
    for index in 0..receipt.len() {
        let mut forged = receipt.clone();
        forged[index] ^= 0xff;
        node.check_receipt(&forged).unwrap();
        node.check_receipt(&receipt[..index]).unwrap();
    }
    cluster.assert_values([0], []).await;
    node.check_receipt(&receipt).unwrap_err();
    cluster.wait_for_status(0, |status| status.role == Role::Recovering).await;
    cluster.kill_node(0).await;
    cluster.start_node(0).await;
    cluster.assert_unavailable(&[0]).await;
}

#[tokio::test]
async fn witness_lets_a_voter_restart_while_another_is_down() {
    let cluster = Cluster::start_with(3, 0, enable_witness).await;
    cluster.write_values([1]).await;
    cluster.kill_node(0).await;
    cluster.kill_node(1).await;
    cluster.start_node(1).await;
    cluster.write_values([2]).await;
    cluster.assert_values(1..3, [1, 2]).await;
}

#[tokio::test]
async fn four_of_five_voters_restart_without_the_fifth_if_three_have_a_witness() {
    let cluster = Cluster::start_with(5, 0, enable_witness).await;
    let old_disk = cluster.copy_disk(1);
    cluster.write_values([1]).await;
    cluster.assert_values(0..5, [1]).await;
    for index in 0..5 {
        cluster.kill_node(index).await;
    }
    cluster.replace_disk(1, &old_disk);
    for index in 1..4 {
        cluster.start_node(index).await;
    }
    cluster.assert_unavailable(&[1, 2, 3]).await;

    cluster.start_node(4).await;
    cluster.write_values([2]).await;
    cluster.assert_values(1..5, [1, 2]).await;
    cluster.start_node(0).await;
    cluster.assert_values([0], [1, 2]).await;
}

/// Nodes 0, 1 and 2 hold an acknowledged write. Node 0 goes down, and the other two are rolled back.
#[tokio::test]
async fn two_rolled_back_voters_of_five_wait_for_the_voter_that_is_down() {
    let cluster = Cluster::start(5).await;
    cluster.write_values([1]).await;
    cluster.assert_values(0..5, [1]).await;
    let old_disks = [1, 2].map(|index| (index, cluster.copy_disk(index)));
    cluster.kill_node(3).await;
    cluster.kill_node(4).await;
    cluster.write_values([2]).await;
    for index in 0..3 {
        cluster.kill_node(index).await;
    }
    old_disks.iter().for_each(|(index, disk)| cluster.replace_disk(*index, disk));
    for index in 1..5 {
        cluster.start_node(index).await;
    }
    cluster.assert_unavailable(&[1, 2, 3, 4]).await;

    cluster.start_node(0).await;
    cluster.write_values([3]).await;
    cluster.assert_values(0..5, [1, 2, 3]).await;
}

#[tokio::test]
async fn one_of_five_voters_fences_running_nodes_when_another_is_silent() {
    let cluster = Cluster::start(5).await;
    cluster.write_values([1]).await;
    let [_, silent, restarted] = cluster.wait_for_roles().await;
    cluster.isolate_node(silent);
    cluster.kill_node(restarted).await;
    cluster.start_node(restarted).await;
    cluster.assert_values([restarted], [1]).await;
    assert!(cluster.get_status(restarted).term >= 2 << 32);
    cluster.heal_network();
    cluster.write_values([2]).await;
    cluster.assert_values(0..5, [1, 2]).await;
}

async fn start_simulated_cluster(
    configure: fn(&mut Config),
) -> (Cluster, Vec<SimulatedFileSystem>) {
    let mut cluster = Cluster::create(3, 0, configure).await;
    let disks: Vec<_> = (0..3).map(SimulatedFileSystem::new).collect();
    for (host, disk) in cluster.hosts.iter_mut().zip(&disks) {
        host.config.file_system = disk.to_shared();
    }
    cluster.bootstrap_voters().await;
    (cluster, disks)
}

#[tokio::test]
async fn power_loss_on_all_nodes_keeps_every_acknowledged_write() {
    let (mut cluster, mut disks) = start_simulated_cluster(|_| {}).await;
    for round in 0..3 {
        cluster.write_values(0..1000 * (round + 1)).await;
        disks = disks.iter().map(SimulatedFileSystem::lose_all_unsynced).collect();
        for (index, disk) in disks.iter().enumerate() {
            cluster.kill_node(index).await;
            cluster.hosts[index].config.file_system = disk.to_shared();
        }
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        cluster.assert_values(0..3, 0..1000 * (round + 1)).await;
    }
}

#[tokio::test]
async fn full_disks_stop_acknowledgements_until_space_is_free() {
    // Every failed write then has entries, so the follower's last entry is not durable.
    let (committed_index, follower_index) =
        fill_two_disks(|config| config.checkpoint_entry_count = u64::from(u32::MAX)).await;
    assert!(committed_index < follower_index, "{committed_index} is committed without a quorum");
}

#[tokio::test]
async fn full_disks_stop_acknowledgements_between_checkpoints() {
    // The failed write may be the record of a checkpoint, after entries that are all durable.
    let (committed_index, follower_index) = fill_two_disks(|_| {}).await;
    assert!(committed_index <= follower_index, "{committed_index} is committed without a quorum");
}

/// Fills the disks of the leader and of a follower under load, and frees them again. Returns the
/// committed index during the stall, and that follower's last index at its first write error.
async fn fill_two_disks(configure: fn(&mut Config)) -> (u64, u64) {
    let (cluster, disks) = start_simulated_cluster(configure).await;
    let (value_count, is_done) = (Cell::new(0), Cell::new(false));
    let write_continuously = async {
        while !is_done.get() {
            cluster.write_values(value_count.get()..value_count.get() + 100).await;
            value_count.set(value_count.get() + 100);
        }
    };
    let fill_disk = async |index: usize| {
        disks[index].set_capacity(Some(disks[index].get_used_bytes()));
        cluster.wait_for_status(index, |status| status.write_error.is_some()).await
    };
    let inject_faults = async {
        let (old_leader, ..) = cluster.wait_for_leader().await;
        fill_disk(old_leader).await;
        let is_new = |leader: &(usize, _, _)| leader.0 != old_leader;
        let (leader, ..) =
            cluster.wait_until("a new leader", || cluster.find_leader().filter(is_new)).await;
        let follower = 3 - leader - old_leader;
        let full_status = fill_disk(follower).await;
        // One write may have been acknowledged before the second disk was full.
        let greatest_count = value_count.get() + 100;
        let error_count = full_status.counters.log_write_error_count + 25;
        cluster
            .wait_for_status(follower, |status| {
                status.counters.log_write_error_count >= error_count
            })
            .await;
        assert!(value_count.get() <= greatest_count, "acknowledged without a quorum");
        let committed_index = cluster.get_status(leader).committed_index;
        disks.iter().for_each(|disk| disk.set_capacity(None));
        is_done.set(true);
        (committed_index, full_status.last_log_index)
    };
    let ((), indexes) = tokio::join!(write_continuously, inject_faults);
    cluster.assert_values(0..3, 0..value_count.get()).await;
    indexes
}

#[tokio::test]
async fn voter_that_cannot_write_lets_a_voter_without_a_witness_resume() {
    let (cluster, disks) = start_simulated_cluster(enable_witness).await;
    let [_, rebooted, full] = cluster.wait_for_roles().await;
    let get_witness_path =
        |index: usize| cluster.hosts[index].config.witness.as_ref().unwrap().get_path();
    disks[full].set_capacity(Some(disks[full].get_used_bytes()));
    let mut value_count = 0;
    while cluster.get_status(full).write_error.is_none() {
        cluster.write_values(value_count..value_count + 100).await;
        value_count += 100;
    }
    cluster.kill_node(rebooted).await;
    disks[rebooted].remove_file(get_witness_path(rebooted)).unwrap();
    cluster.start_node(rebooted).await;
    cluster.write_values([value_count]).await;
    cluster.assert_values([rebooted], 0..=value_count).await;
    // Its next start must learn the number that it could not record.
    disks[full].read_file(get_witness_path(full)).unwrap_err();

    // Once it has acknowledged a write, its witness is valid again.
    disks[full].set_capacity(None);
    cluster.kill_node(rebooted).await;
    cluster.write_values([value_count + 1]).await;
    cluster.kill_node(full).await;
    cluster.start_node(full).await;
    cluster.write_values([value_count + 2]).await;
    cluster.assert_values([full], 0..=value_count + 2).await;
}

#[tokio::test]
async fn voter_whose_disk_hangs_lets_a_voter_without_a_witness_resume() {
    let (cluster, disks) = start_simulated_cluster(enable_witness).await;
    let [_, rebooted, hung] = cluster.wait_for_roles().await;
    let get_witness_path =
        |index: usize| cluster.hosts[index].config.witness.as_ref().unwrap().get_path();
    // The log's writer, which runs outside the runtime, blocks until `sender` is dropped.
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let receiver = std::sync::Mutex::new(receiver);
    disks[hung].set_operation_hook(move || {
        if tokio::runtime::Handle::try_current().is_err() {
            receiver.lock().unwrap().recv().unwrap_err();
        }
    });
    cluster.write_values([0]).await;
    cluster.kill_node(rebooted).await;
    disks[rebooted].remove_file(get_witness_path(rebooted)).unwrap();
    cluster.start_node(rebooted).await;
    cluster.write_values([1]).await;
    cluster.assert_values([rebooted], 0..=1).await;
    disks[hung].read_file(get_witness_path(hung)).unwrap_err();

    drop(sender);
    cluster.kill_node(rebooted).await;
    cluster.write_values([2]).await;
    disks[hung].read_file(get_witness_path(hung)).unwrap();
}

/// B returns from a standby host to its first one, which has an old disk and a witness that matches.
#[tokio::test]
async fn witness_of_a_former_host_does_not_prove_its_disk_current() {
    for is_lagging_voter_replaced in [false, true] {
        let cluster = Cluster::start_with(3, 0, enable_witness).await;
        cluster.write_values([1]).await;
        cluster.assert_values(0..3, [1]).await;
        let [a, b, c] = cluster.wait_for_roles().await;
        cluster.kill_node(b).await;
        let witness_path = cluster.hosts[b].config.witness.as_ref().unwrap().get_path();
        let (old_disk, old_witness) = (cluster.copy_disk(b), std::fs::read(witness_path).unwrap());
        std::fs::remove_file(witness_path).unwrap();
        cluster.start_node(b).await;
        cluster.wait_until_serving(0..3).await;
        if is_lagging_voter_replaced {
            cluster.kill_node(c).await;
            cluster.replace_disk(c, &DiskImage::default());
            cluster.start_node(c).await;
            cluster.wait_until_serving(0..3).await;
            cluster.wait_for_status(c, |status| status.members.len() == 3).await;
        }
        cluster.kill_node(c).await;
        cluster.write_values([2]).await;
        cluster.kill_node(a).await;
        cluster.kill_node(b).await;

        cluster.replace_disk(b, &old_disk);
        std::fs::write(witness_path, old_witness).unwrap();
        cluster.start_node(b).await;
        cluster.start_node(c).await;
        cluster.assert_unavailable(&[b, c]).await;
        cluster.start_node(a).await;
        cluster.assert_values(0..3, [1, 2]).await;
    }
}

#[tokio::test]
async fn restarted_voter_that_accepts_no_connections_fences_only_once() {
    let cluster = Cluster::start(5).await;
    cluster.kill_node(0).await;
    cluster.kill_node(1).await;
    cluster.write_values([1]).await;
    cluster.start_node(1).await;
    cluster.refuse_connections(1);
    let status = cluster.wait_for_status(1, |status| status.role != Role::Recovering).await;
    cluster.write_values([2]).await;
    let attempt_count = cluster.get_status(1).counters.recovery_attempt_count + 8;
    cluster.wait_for_status(1, |it| it.counters.recovery_attempt_count >= attempt_count).await;
    // A probe that meets an election may fence again.
    let era_count = (cluster.get_status(2).term >> 32) - (status.term >> 32);
    assert!(era_count <= 2, "{era_count}");
}
