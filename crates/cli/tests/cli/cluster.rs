//! The commands that start and stop processes.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{CLUSTER_DIRECTORY, Process, Sandbox, wait_until};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY)";

fn run_cluster_command(sandbox: &Sandbox, action: &str) -> Vec<Value> {
    let report = sandbox.run_json(&["cluster", action, "--data", CLUSTER_DIRECTORY]);
    assert_eq!(format!("{}/tracker", report["url"].as_str().unwrap()), sandbox.get_database_url());
    report["nodes"].as_array().unwrap().clone()
}

#[test]
fn cluster_up_restarts_only_the_nodes_that_are_down_and_down_keeps_the_data() {
    let sandbox = Sandbox::with_cluster(3);
    let clone = sandbox.publish_clone("a", SCHEMA);
    let mut nodes = Vec::new();
    wait_until("one node leads and two follow", || {
        nodes = run_cluster_command(&sandbox, "status");
        let count_nodes = |role: &str| nodes.iter().filter(|node| node["role"] == role).count();
        (count_nodes("leader"), count_nodes("follower")) == (1, 2)
    });
    let leader_index = nodes.iter().position(|node| node["role"] == "leader").unwrap();
    let leader_pid = Pid::from_raw(nodes[leader_index]["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(leader_pid, Signal::KILL).unwrap();
    wait_until("the leader is down", || {
        let node = &run_cluster_command(&sandbox, "status")[leader_index];
        node["role"] == "down" && node["pid"].is_null()
    });
    clone.run_json(&["sql", "INSERT INTO t VALUES (1)", "--commit", "Add 1", "--push"]);

    for (index, node) in run_cluster_command(&sandbox, "up").iter().enumerate() {
        assert_eq!(node["address"], nodes[index]["address"]);
        assert_eq!(node["data_directory"], nodes[index]["data_directory"]);
        assert_eq!(node["pid"] != nodes[index]["pid"], index == leader_index, "{node}");
    }

    let stopped = run_cluster_command(&sandbox, "down");
    assert!(stopped.iter().all(|node| node["role"] == "down" && node["pid"].is_null()));
    clone.run_json(&["sql", "INSERT INTO t VALUES (2)", "--commit", "Add 2"]);
    clone.expect_error(&["sync", "--retry-timeout", "0"], "unavailable");

    run_cluster_command(&sandbox, "up");
    assert_eq!(clone.run_json(&["sync"])["acknowledged_commits"].as_array().unwrap().len(), 1);
    assert_eq!(sandbox.create_clone("b").query_cell("SELECT sum(id) FROM t"), 3);
}

#[test]
fn fetch_follow_updates_only_the_store_until_a_signal_arrives() {
    let sandbox = Sandbox::with_cluster(1);
    let writer = sandbox.publish_clone("writer", "CREATE TABLE t (id TEXT PRIMARY KEY)");
    let reader = sandbox.create_clone("reader");
    // Text without repetitions is stored literally, so the files show when a commit has arrived.
    for (markers, signal) in
        [(["QZXJKVWP", "BF7391MH"], Signal::TERM), (["UYTC8502", "GRNDLA46"], Signal::INT)]
    {
        let mut daemon =
            Process::spawn_piped(&mut reader.create_command(&["fetch", "--follow", "--json"]));
        for marker in markers {
            writer.run_json(&[
                "sql",
                &format!("INSERT INTO t VALUES ('{marker}')"),
                "--commit",
                "Add",
                "--push",
            ]);
            let search = format!("grep -rq {marker} reader");
            wait_until("the store has the commit", || sandbox.run_shell(&search).status.success());
        }
        daemon.send_signal(signal);
        daemon.wait_for_output().expect_success().parse_json();
    }
    assert_eq!(reader.query_cell("SELECT count(*) FROM t"), 0);
    assert_eq!(reader.run_json(&["pull"])["pulled_commit_count"], 4);
}

#[test]
fn the_memory_of_a_migration_does_not_follow_its_statement_count() {
    let sandbox = Sandbox::with_cluster(1);
    let clone = sandbox.publish_clone("author", SCHEMA);
    let inserts: String = (0..4000).map(|id| format!("INSERT INTO t VALUES ({id});")).collect();
    sandbox.write_file("migrations/0002_fill.sql", inserts);
    clone.run_json(&["migrate", "--from", "migrations"]);
    clone.run_json(&["push", "--upgrade"]);
    let process_id = &run_cluster_command(&sandbox, "status")[0]["pid"];
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    let peak_kib: u64 = words.nth(1).unwrap().parse().unwrap();
    assert!(peak_kib < 256 << 10, "the node took {peak_kib} KiB");
    assert_eq!(sandbox.create_clone("fresh").query_cell("SELECT count(*) FROM t"), 4000);
}
