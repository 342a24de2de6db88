//! Nodes that are restored from old copies, voters that are gone, and `cluster recover`.

use serde_json::Value;

use crate::remote_failures::{SCHEMA, commit_row, get_text, kill_node, list_nodes, start_node};
use crate::support::{CLUSTER_DIRECTORY, CloneDirectory, Sandbox, wait_until};

const FIRST_CONFIG_FILE: &str = "node1/config.toml";

fn run_in_cluster_directory(sandbox: &Sandbox, script: &str) {
    sandbox.run_shell(&format!("cd {CLUSTER_DIRECTORY} && {script}")).expect_success();
}

fn start_all_nodes(sandbox: &Sandbox) {
    sandbox.run_json(&["cluster", "up", "--data", CLUSTER_DIRECTORY]);
}

/// Copies the whole directory of the first node.
fn take_snapshot(sandbox: &Sandbox) {
    kill_node(sandbox, 0);
    run_in_cluster_directory(sandbox, "cp -a node1 snapshot");
    start_all_nodes(sandbox);
}

fn restore_snapshot(sandbox: &Sandbox) {
    run_in_cluster_directory(sandbox, "rm -r node1 && cp -a snapshot node1");
}

/// A reboot loses the default witness.
fn simulate_reboot(node: &Value) {
    std::fs::remove_file(get_text(node, "witness_file")).unwrap();
}

fn push_row(clone: &CloneDirectory, id: usize) {
    commit_row(clone, id);
    clone.run_json(&["sync"]);
}

/// Returns the rows of a new clone from the node at `address`.
fn query_node(sandbox: &Sandbox, address: &str) -> Value {
    sandbox.run_shell("rm -rf copy").expect_success();
    sandbox.run_json(&["clone", &format!("anabranch://{address}/tracker"), "copy"]);
    sandbox.get_clone("copy").query_cell("SELECT group_concat(id) FROM t")
}

fn assert_rows_on_all_nodes(sandbox: &Sandbox, expected: &str) {
    for node in list_nodes(sandbox) {
        assert_eq!(query_node(sandbox, get_text(&node, "address")), expected, "{node}");
    }
}

/// Waits until the field `key` in the first node's status contains `expected`.
fn wait_for_status(sandbox: &Sandbox, key: &str, expected: &str) {
    wait_until(&format!("{key} contains {expected:?}"), || {
        list_nodes(sandbox)[0][key].as_str().is_some_and(|text| text.contains(expected))
    });
}

fn wait_until_all_nodes_vote(sandbox: &Sandbox) {
    let is_voting = |node: &Value| node["is_serving"] == true && node["role"] != "learner";
    wait_until("all nodes vote", || list_nodes(sandbox).iter().all(is_voting));
}

fn list_recover_arguments(node: &Value) -> Vec<&str> {
    vec!["cluster", "recover", "--config", get_text(node, "config_file"), "--accept-data-loss"]
}

#[test]
fn node_restored_to_a_sole_voter_is_stopped_by_its_witness_a_client_or_a_peer() {
    for evidence in ["witness", "client", "peer"] {
        let sandbox = Sandbox::with_cluster(1);
        let current = sandbox.publish_clone("current", SCHEMA);
        let outdated = sandbox.create_clone("outdated");
        take_snapshot(&sandbox);
        let addresses = anabranch_server::testing::create_addresses(2);
        let list = addresses.join(",");
        sandbox.run_json(&["cluster", "init", "--data", CLUSTER_DIRECTORY, "--addresses", &list]);
        for address in &addresses {
            let arguments = ["remote", "add-node", address, "--retry-timeout", "1s", "--json"];
            current.run_command(&arguments).expect_error("unavailable");
        }
        start_all_nodes(&sandbox);
        wait_until_all_nodes_vote(&sandbox);
        push_row(&current, 1);
        commit_row(&outdated, 2);

        let nodes = list_nodes(&sandbox);
        let stopped_count = if evidence == "peer" { 1 } else { 3 };
        (0..stopped_count).for_each(|index| kill_node(&sandbox, index));
        restore_snapshot(&sandbox);
        if evidence != "witness" {
            simulate_reboot(&nodes[0]);
        }
        let _process = start_node(&sandbox, &nodes[0]);
        if evidence != "peer" {
            let clone = if evidence == "client" { &current } else { &outdated };
            wait_until("the node knows that its log is old", || {
                clone.expect_error(&["sync", "--retry-timeout", "1s"], "unavailable");
                list_nodes(&sandbox)[0]["recovery_reason"].to_string().contains("old copy")
            });
            outdated.expect_error(&["sync", "--retry-timeout", "3s"], "unavailable");
            start_all_nodes(&sandbox);
        }
        outdated.run_json(&["sync"]);
        assert_rows_on_all_nodes(&sandbox, "1,2");
    }
}

#[test]
fn restored_node_directory_loses_no_claim() {
    for is_configured_by_first_release in [false, true] {
        let sandbox = Sandbox::with_cluster(3);
        if is_configured_by_first_release {
            kill_node(&sandbox, 0);
            let script = format!("sed -i '1i witness_file = \"witness\"' {FIRST_CONFIG_FILE}");
            run_in_cluster_directory(&sandbox, &script);
            start_all_nodes(&sandbox);
        }
        let ada =
            sandbox.publish_clone("ada", "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT)");
        ada.run_json(&["sql", "INSERT INTO t (id) VALUES (1)", "--commit", "Add", "--push"]);
        let bob = sandbox.create_clone("bob");
        let create_claim = |sql| ["sql", sql, "--commit", "Claim", "--push"];
        take_snapshot(&sandbox);
        let nodes = list_nodes(&sandbox);
        kill_node(&sandbox, 1);
        ada.run_json(&create_claim("UPDATE t SET owner = 'ada' WHERE owner IS NULL"));
        [0, 2].into_iter().for_each(|index| kill_node(&sandbox, index));
        restore_snapshot(&sandbox);

        let _processes = [0, 1].map(|index| start_node(&sandbox, &nodes[index]));
        wait_for_status(&sandbox, "recovery_reason", "too few voters have answered");
        let claim = create_claim("UPDATE t SET owner = 'bob' WHERE owner IS NULL");
        bob.expect_error(&[&claim[..], &["--retry-timeout", "2s"]].concat(), "unavailable");
        let _process = start_node(&sandbox, &nodes[2]);
        assert_eq!(sandbox.create_clone("copy").query_cell("SELECT owner FROM t"), "ada");
    }
}

#[test]
fn cluster_resumes_after_a_power_loss_and_after_a_restart_with_one_voter_down() {
    for node_count in [1, 3] {
        let sandbox = Sandbox::with_cluster(node_count);
        let (clone, nodes) = (sandbox.publish_clone("clone", SCHEMA), list_nodes(&sandbox));
        push_row(&clone, 1);
        (0..node_count).for_each(|index| kill_node(&sandbox, index));
        nodes.iter().for_each(simulate_reboot);
        start_all_nodes(&sandbox);

        (0..node_count.min(2)).rev().for_each(|index| kill_node(&sandbox, index));
        let _process = start_node(&sandbox, &nodes[0]);
        push_row(&clone, 2);
        assert_eq!(query_node(&sandbox, get_text(&nodes[0], "address")), "1,2");
    }
}

#[test]
fn restored_sole_voter_waits_until_the_operator_accepts_the_loss() {
    let sandbox = Sandbox::with_cluster(1);
    let (clone, nodes) = (sandbox.publish_clone("clone", SCHEMA), list_nodes(&sandbox));
    push_row(&clone, 1);
    take_snapshot(&sandbox);
    push_row(&clone, 2);
    let recover = list_recover_arguments(&nodes[0]);
    assert!(clone.expect_error(&recover, "usage").contains("needs no recovery"));
    kill_node(&sandbox, 0);
    restore_snapshot(&sandbox);
    let _process = start_node(&sandbox, &nodes[0]);
    wait_for_status(&sandbox, "recovery_reason", "`anabranch cluster recover`");

    sandbox.run_json(&recover);
    assert_rows_on_all_nodes(&sandbox, "1");
    clone.expect_error(&["sync"], "history_mismatch");
    clone.run_json(&["push", "--recover"]);
    assert_rows_on_all_nodes(&sandbox, "1,2");
}

/// Follows the steps under "Lost voters" and "Diverged nodes" in `docs/operations.md`.
#[test]
fn returning_node_keeps_the_commits_that_a_recovered_cluster_lacks() {
    let sandbox = Sandbox::with_cluster(3);
    let (first, nodes) = (sandbox.publish_clone("first", SCHEMA), list_nodes(&sandbox));
    push_row(&first, 1);
    let second = sandbox.create_clone("second");
    assert_rows_on_all_nodes(&sandbox, "1");
    kill_node(&sandbox, 2);
    push_row(&first, 2);
    assert_eq!(query_node(&sandbox, get_text(&nodes[0], "address")), "1,2");
    [0, 1].into_iter().for_each(|index| kill_node(&sandbox, index));
    nodes.iter().for_each(simulate_reboot);
    let _survivor = start_node(&sandbox, &nodes[2]);
    wait_until("the survivor runs", || list_nodes(&sandbox)[2]["role"] != "down");
    let report = sandbox.run_json(&list_recover_arguments(&nodes[2]));
    assert_eq!(report["unreachable_addresses"].as_array().unwrap().len(), 2, "{report}");
    push_row(&second, 3);

    let returned = start_node(&sandbox, &nodes[0]);
    wait_for_status(&sandbox, "alarm", "holds committed entries");
    let status = second.run_command(&["remote", "status"]).expect_success().stdout;
    assert!(status.contains("holds committed entries"), "{status}");
    kill_node(&sandbox, 0);
    let log = returned.wait_for_output().stderr;
    assert!(log.lines().any(|it| it.contains("ERROR") && it.contains("diverged")), "{log}");

    // Another credential and port separate the node from the cluster and from its clients.
    let address = anabranch_server::testing::create_addresses(1).remove(0);
    let edit = format!("sed -i '1i listen_address = \"{address}\"' rescue/config.toml");
    run_in_cluster_directory(
        &sandbox,
        &format!("cp -a node1 rescue && echo other >rescue/node.credential && {edit}"),
    );
    let rescue =
        serde_json::json!({"config_file": format!("{CLUSTER_DIRECTORY}/rescue/config.toml")});
    let process = start_node(&sandbox, &rescue);
    let recover = [list_recover_arguments(&rescue), vec!["--address", &address]].concat();
    wait_until("the copy is recovered", || {
        sandbox.run_command(&recover).stdout.contains("Resumed")
    });
    assert_eq!(query_node(&sandbox, &address), "1,2");
    drop(process);

    run_in_cluster_directory(&sandbox, "rm -r node1/data node2/data");
    start_all_nodes(&sandbox);
    wait_until_all_nodes_vote(&sandbox);
    assert_rows_on_all_nodes(&sandbox, "1,3");
    first.run_json(&["push", "--recover"]);
    assert_rows_on_all_nodes(&sandbox, "1,2,3");
}
