//! Lazy clones as processes. Their answers are tested in `anabranch-client`.

use serde_json::json;

use crate::remote_failures::kill_node;
use crate::support::{CLUSTER_DIRECTORY, CloneDirectory, NUMBERS, Process, Sandbox};

/// Publishes 20,000 rows, and returns a lazy clone of them.
pub fn create_lazy_clone(sandbox: &Sandbox) -> CloneDirectory<'_> {
    let setup = format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, text TEXT, count INTEGER DEFAULT 0 MERGE SUM);
         INSERT INTO t (id, text) {NUMBERS} SELECT n, hex(randomblob(50)) FROM numbers LIMIT 20000"
    );
    sandbox.publish_clone("writer", &setup);
    let status = sandbox.run_json(&["clone", sandbox.get_database_url(), "agent", "--lazy"]);
    assert!(status["bytes_received"].as_u64().unwrap() < 20_000, "{status}");
    assert_eq!(status["root_hash"], sandbox.get_clone("writer").get_root_hash());
    sandbox.get_clone("agent")
}

#[test]
fn miss_without_the_remote_has_status_5_until_the_clone_is_complete() {
    let sandbox = Sandbox::with_cluster(1);
    let (agent, scan) = (create_lazy_clone(&sandbox), "SELECT sum(length(text)) FROM t");
    // This moves the end of the row's leaf, so the root hash needs the next one.
    agent.run_json(&["sql", "DELETE FROM t WHERE id BETWEEN 100 AND 200", "--commit", "Delete"]);
    std::fs::remove_dir_all(sandbox.get_directory().join("agent/.anabranch/cache")).unwrap();
    kill_node(&sandbox, 0);
    let run_offline = |arguments: &[&str]| {
        agent.run_command(&[arguments, &["--retry-timeout", "100ms", "--json"]].concat())
    };
    run_offline(&["sql", scan]).expect_error("not_cached");
    let status = run_offline(&["status"]).expect_success().parse_json();
    assert_eq!((&status["root_hash"], &status["unpushed_commit_count"]), (&json!(null), &json!(1)));
    run_offline(&["fetch", "--complete"]).expect_error("unavailable");

    sandbox.run_json(&["cluster", "up", "--data", CLUSTER_DIRECTORY]);
    let root_hash = agent.get_root_hash();
    agent.run_json(&["fetch", "--complete"]);
    kill_node(&sandbox, 0);
    assert_eq!(agent.query_cell(scan), json!(1_989_900));
    let report = agent.run_json(&["verify"]);
    assert_eq!((&report["root_hash"], &report["row_count"]), (&json!(root_hash), &json!(19_899)));
}

#[test]
fn processes_share_a_lazy_clone_with_its_daemon_and_collections() {
    let sandbox = Sandbox::with_cluster(1);
    let agent = create_lazy_clone(&sandbox);
    let _daemon = Process::spawn_piped(&mut agent.create_command(&["fetch", "--follow"]));
    std::thread::scope(|scope| {
        for thread_index in 0..4 {
            let agent = &agent;
            scope.spawn(move || {
                for step in 0..8 {
                    let id = 1 + step * 2000 + thread_index * 400;
                    let sql = format!("UPDATE t SET count = count + 1 WHERE id IN (19999, {id})");
                    agent.run_json(&["sql", &sql, "--commit", "Count", "--sync"]);
                    agent.run_json(&[if step % 2 == 0 { "gc" } else { "verify" }]);
                }
            });
        }
    });
    let writer = sandbox.get_clone("writer");
    writer.run_json(&["sync"]);
    assert_eq!(writer.query_cell("SELECT sum(count) || ' ' || max(count) FROM t"), json!("64 32"));
    assert_eq!(agent.get_root_hash(), writer.get_root_hash());
}
