//! A remote of real processes: a rolled-back disk, a restore from a backup, and refused credentials.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anabranch_base::{ErrorCode, decode};
use anabranch_transport::Refusal;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{
    BINARY, CLUSTER_DIRECTORY, CloneDirectory, Output, Process, Sandbox, wait_until,
};

pub const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY)";

pub fn list_nodes(sandbox: &Sandbox) -> Vec<Value> {
    let report = sandbox.run_json(&["cluster", "status", "--data", CLUSTER_DIRECTORY]);
    report["nodes"].as_array().unwrap().clone()
}

pub fn get_text<'a>(object: &'a Value, key: &str) -> &'a str {
    object[key].as_str().unwrap()
}

pub fn kill_node(sandbox: &Sandbox, index: usize) {
    let pid = list_nodes(sandbox)[index]["pid"].as_i64().unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("the node has exited", || list_nodes(sandbox)[index]["pid"].is_null());
}

pub fn start_node(sandbox: &Sandbox, node: &Value) -> Process {
    let arguments = ["server", "--config", get_text(node, "config_file")];
    Process::spawn_piped(&mut sandbox.create_command(BINARY, &arguments))
}

pub fn commit_row(clone: &CloneDirectory, id: usize) {
    let sql = format!("INSERT INTO t VALUES ({id})");
    clone.run_json(&["sql", &sql, "--commit", &format!("Add {id}")]);
}

fn list_commit_ids(clone: &CloneDirectory) -> Vec<String> {
    let log = clone.run_json(&["log"]);
    log["commits"].as_array().unwrap().iter().map(|it| get_text(it, "id").to_owned()).collect()
}

/// A and B hold an acknowledged push, C lags, A goes down, B restarts from an older disk.
#[test]
fn rolled_back_node_and_lagging_node_answer_nothing_until_the_third_returns() {
    for has_witness in [false, true] {
        let sandbox = Sandbox::with_cluster(3);
        let writer = sandbox.publish_clone("writer", SCHEMA);
        let reader = sandbox.create_clone("reader");
        let ([a, b, c], nodes) = ([0, 1, 2], list_nodes(&sandbox));
        let disk = get_text(&nodes[b], "data_directory");
        kill_node(&sandbox, b);
        sandbox.run_shell(&format!("cp -a '{disk}' old-disk")).expect_success();
        sandbox.run_json(&["cluster", "up", "--data", CLUSTER_DIRECTORY]);
        kill_node(&sandbox, c);
        commit_row(&writer, 1);
        writer.run_json(&["push"]);

        kill_node(&sandbox, b);
        kill_node(&sandbox, a);
        sandbox.run_shell(&format!("rm -r '{disk}' && mv old-disk '{disk}'")).expect_success();
        if !has_witness {
            std::fs::remove_file(get_text(&nodes[b], "witness_file")).unwrap();
        }
        let _processes = [b, c].map(|index| start_node(&sandbox, &nodes[index]));
        wait_until("B and C run", || list_nodes(&sandbox)[b..].iter().all(|it| it["pid"].is_u64()));
        commit_row(&reader, 2);
        for command in ["pull", "push"] {
            reader.expect_error(&[command, "--retry-timeout", "3s"], "unavailable");
        }

        let _process = start_node(&sandbox, &nodes[a]);
        reader.run_json(&["sync"]);
        for (index, node) in nodes.iter().enumerate() {
            let url = format!("anabranch://{}/tracker", get_text(node, "address"));
            let name = format!("copy-{index}");
            sandbox.run_json(&["clone", &url, &name]);
            assert_eq!(
                sandbox.get_clone(&name).query_cell("SELECT group_concat(id) FROM t"),
                "1,2"
            );
        }
    }
}

/// Stops the threads of a scope, also when the test panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

#[test]
fn backup_under_load_restores_root_and_history_and_clones_push_the_lost_commits_again() {
    let sandbox = Sandbox::with_cluster(3);
    let original = sandbox.publish_clone("original", SCHEMA);
    let writers = ["a", "b", "c"].map(|name| sandbox.create_clone(name));
    let (is_stopped, next_id) = (AtomicBool::new(false), AtomicUsize::new(0));
    let wait_for_commits = || {
        let count = next_id.load(Ordering::SeqCst) + 12;
        wait_until("the writers have advanced", || next_id.load(Ordering::SeqCst) >= count);
    };
    let backup = std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        for writer in &writers {
            scope.spawn(|| {
                while !is_stopped.load(Ordering::SeqCst) {
                    commit_row(writer, next_id.fetch_add(1, Ordering::SeqCst));
                    writer.run_json(&["sync"]);
                }
            });
        }
        wait_for_commits();
        let backup = sandbox.run_json(&["backup", sandbox.get_database_url(), "backup"]);
        wait_for_commits();
        backup
    });
    original.run_json(&["pull"]);
    let commit_ids = list_commit_ids(&original);

    let url = format!("{}-restored", sandbox.get_database_url());
    sandbox.run_json(&["restore", "backup", &url]);
    sandbox.run_json(&["clone", &url, "restored"]);
    let restored = sandbox.get_clone("restored");
    assert_eq!(restored.get_root_hash(), backup["branches"][0]["root_hash"]);
    let restored_ids = list_commit_ids(&restored);
    assert_eq!(restored_ids.len(), backup["branches"][0]["commit_count"]);
    assert!(restored_ids.len() < commit_ids.len() && commit_ids.ends_with(&restored_ids));

    for writer in &writers {
        writer.run_json(&["pull"]);
        writer.run_json(&["remote", "set-url", "origin", &url]);
        writer.expect_error(&["sync"], "history_mismatch");
        writer.run_json(&["push", "--recover"]);
    }
    for clone in writers.iter().chain([&restored]) {
        clone.run_json(&["sync"]);
        assert_eq!(clone.get_root_hash(), original.get_root_hash());
        let ids = list_commit_ids(clone);
        assert_eq!(ids.len(), commit_ids.len());
        assert_eq!(BTreeSet::from_iter(&ids), BTreeSet::from_iter(&commit_ids));
    }
}

#[test]
fn commands_refuse_missing_wrong_revoked_and_too_weak_tokens() {
    let sandbox = Sandbox::with_cluster(3);
    let clone = sandbox.publish_clone("a", SCHEMA);
    let url = sandbox.get_database_url();
    sandbox.run_json(&["backup", url, "backup"]);
    let initial_status = clone.run_json(&["remote", "status"]);
    commit_row(&clone, 1);
    let [revoked, reader, writer] =
        ["admin", "read", "write"].map(|role| clone.run_json(&["token", "create", "--role", role]));
    clone.run_json(&["token", "revoke", &revoked["id"].to_string()]);
    let [revoked, reader, writer] = [&revoked, &reader, &writer].map(|it| get_text(it, "token"));
    let address = get_text(&list_nodes(&sandbox)[0], "address").to_owned();

    let read_commands = format!(
        "pull; fetch; remote status; remote clones; clone {url} copy; backup {url} ../backup"
    );
    let write_commands = "push; sync; remote delete-branch other";
    let admin_commands = format!(
        "remote freeze; remote unfreeze; remote retire-version 0; remote cancel-upgrade; \
         remote add-node {address} --replica; remote remove-node {address}; token list; \
         token create --role read; token revoke 1; restore {} {url}-restored",
        sandbox.get_directory().join("backup").display()
    );
    let tokens = ["", "anb_wrong", revoked, reader, writer];
    for (commands, refused_count) in
        [(&*read_commands, 3), (write_commands, 4), (&admin_commands, 5)]
    {
        for command in commands.split("; ") {
            for token in &tokens[..refused_count] {
                let arguments: Vec<&str> = command.split(' ').chain(["--json"]).collect();
                Output::collect(clone.create_command(&arguments).env("ANABRANCH_TOKEN", token))
                    .expect_error("unauthorized");
            }
        }
    }
    assert_eq!(clone.run_json(&["remote", "status"])["databases"], initial_status["databases"]);
    assert!(initial_status["databases"].is_array(), "{initial_status}");
}

/// Asks for a read index on the channel between nodes. Returns the refusal's code, if it is refused.
fn call_as_node(address: &str, credential: &str) -> Option<ErrorCode> {
    const READ_INDEX_REQUEST: &[u8] = &[2];
    let [credential_kind, request_kind, response_kind, refusal_kind] = [1, 2, 4, 6];
    let mut bytes = b"ANBR\x04\x00\x01\x00".to_vec();
    for (kind, payload) in
        [(credential_kind, credential.as_bytes()), (request_kind, READ_INDEX_REQUEST)]
    {
        bytes.extend(
            [&(payload.len() as u32).to_le_bytes(), &[0; 4], &[kind][..], payload].concat(),
        );
    }
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(&bytes).unwrap();
    loop {
        let mut header = [0; 9];
        stream.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u32::from_le_bytes(header[..4].try_into().unwrap()) as usize];
        stream.read_exact(&mut payload).unwrap();
        if header[8] == response_kind {
            return None;
        } else if header[8] == refusal_kind {
            return Some(decode::<Refusal>("refusal", &payload).unwrap().code);
        }
    }
}

#[test]
fn calls_between_nodes_need_the_node_credential() {
    let sandbox = Sandbox::with_cluster(3);
    let read_file = |name: &str| {
        let path = sandbox.get_directory().join(CLUSTER_DIRECTORY).join(name);
        std::fs::read_to_string(path).unwrap().trim().to_owned()
    };
    let config: toml::Table = read_file("node1/config.toml").parse().unwrap();
    let [sender, cluster_id] = ["address", "cluster_id"].map(|key| config[key].as_str().unwrap());
    let (secret, admin_token) = (read_file("node1/node.credential"), read_file("admin.token"));
    for node in list_nodes(&sandbox) {
        let address = get_text(&node, "address");
        assert_eq!(call_as_node(address, &format!("{sender}\n{cluster_id}\n{secret}")), None);
        let refused_credentials = [
            String::new(),
            admin_token.clone(),
            format!("{sender}\n{cluster_id}\n"),
            format!("{sender}\n{cluster_id}\nanb_wrong"),
            format!("{sender}\n{cluster_id}\n{admin_token}"),
            format!("{sender}\nother\n{secret}"),
        ];
        for credential in refused_credentials {
            assert_eq!(call_as_node(address, &credential), Some(ErrorCode::Unauthorized));
        }
    }
}
