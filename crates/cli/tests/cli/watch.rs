//! The `watch` command as a process. The contents of the feed are tested in `anabranch-client`.

use std::io::{BufRead, BufReader, Lines};
use std::process::ChildStdout;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::remote_failures::{SCHEMA, commit_row, kill_node, list_nodes};
use crate::support::{CLUSTER_DIRECTORY, CloneDirectory, NUMBERS, Process, Sandbox};

fn start_watch(
    clone: &CloneDirectory,
    options: &[&str],
) -> (Process, Lines<BufReader<ChildStdout>>) {
    let mut command = clone.create_command(&[&["watch"], options].concat());
    let mut process = Process::spawn_piped(command.env_remove("ANABRANCH_RETRY_TIMEOUT"));
    let lines = BufReader::new(process.get_child().stdout.take().unwrap()).lines();
    (process, lines)
}

fn read_line(lines: &mut Lines<BufReader<ChildStdout>>) -> Value {
    serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap()
}

#[test]
fn watch_outlasts_an_outage_and_continues_from_a_cursor_after_a_signal() {
    let sandbox = Sandbox::with_cluster(1);
    let writer = sandbox.publish_clone("writer", SCHEMA);
    let reader = sandbox.create_clone("reader");
    let (mut process, mut lines) = start_watch(&reader, &[]);
    let push_row = |id| {
        commit_row(&writer, id);
        writer.run_json(&["push"])["acknowledged_commits"][0].clone()
    };
    let id = push_row(1);
    let line = read_line(&mut lines);
    assert_eq!(
        (&line["id"], &line["message"], &line["schema_version"]),
        (&id, &json!("Add 1"), &json!(1))
    );
    assert_eq!(line["changes"], writer.run_json(&["show"])["changes"]);

    kill_node(&sandbox, 0);
    let mut warnings = BufReader::new(process.get_child().stderr.take().unwrap()).lines();
    assert!(warnings.next().unwrap().unwrap().ends_with("; trying again"));
    sandbox.run_json(&["cluster", "up", "--data", CLUSTER_DIRECTORY]);
    let id = push_row(2);
    let line = read_line(&mut lines);
    assert_eq!(line["id"], id);
    process.send_signal(Signal::TERM);
    process.wait_for_output().expect_success();
    assert!(lines.next().is_none());

    let id = push_row(3);
    let cursor = line["cursor"].as_str().unwrap();
    assert_eq!(reader.run_json(&["watch", "--since", cursor, "-n", "1"])["id"], id);
    let output = sandbox.run_shell("anabranch -C reader watch | head -n 1").expect_success();
    assert_eq!(output.parse_json()["message"], "Add 1");
    reader.expect_error(&["watch", "--since", &format!("9{cursor}")], "history_mismatch");
    reader.expect_error(&["watch", "--since", "HEAD"], "usage");
    assert_eq!(reader.run_json(&["pull", "--wait", "1h"])["pulled_commit_count"], 3);
    assert_eq!(reader.run_json(&["pull", "--wait", "10ms"])["pulled_commit_count"], 0);
}

#[test]
fn watcher_that_stops_reading_makes_the_remote_send_nothing_more() {
    let sandbox = Sandbox::with_cluster(1);
    let writer =
        sandbox.publish_clone("writer", "CREATE TABLE t (id INTEGER PRIMARY KEY, text TEXT)");
    let reader = sandbox.create_clone("reader");
    let (mut process, mut lines) = start_watch(&reader, &[]);
    for index in 0..8 {
        let sql = format!(
            "{NUMBERS} INSERT INTO t SELECT {index} * 20000 + n, printf('%200d', n) FROM numbers LIMIT 20000"
        );
        writer.run_json(&["sql", &sql, "--commit", "Add 4 MB", "--sync"]);
    }
    assert_eq!(list_nodes(&sandbox)[0]["is_serving"], true);
    // The process is blocked in the first line, and has read only that commit from the remote.
    let statistics =
        std::fs::read_to_string(format!("/proc/{}/io", process.get_child().id())).unwrap();
    let written_length: u64 = statistics.split_whitespace().nth(3).unwrap().parse().unwrap();
    assert!(written_length < 12 << 20, "{statistics}");
    for index in 0..8 {
        let changes = read_line(&mut lines)["changes"].take();
        let keys = changes.as_array().unwrap().iter().map(|it| it["key"]["id"].as_u64().unwrap());
        assert!(keys.eq((1..=20_000).map(|number| index * 20_000 + number)));
    }
    assert!(process.read_peak_memory() < 100 << 20);
}
