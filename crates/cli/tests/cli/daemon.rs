//! The fetch daemon that commands start.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::forwarding::{
    list_open_files, read_process_file, repeat_until_forwarded, wait_for_exit,
};
use crate::lazy::create_lazy_clone;
use crate::support::{BINARY, CloneDirectory, Output, Process, Sandbox, wait_until};

const INCREMENT: [&str; 5] = ["sql", "UPDATE t SET n = n + 1", "--commit", "Increment", "--sync"];

/// Returns a sandbox with the clone `writer`, and the clone `agent` on the store `store`. No daemon runs.
fn create_sandbox() -> Sandbox {
    let sandbox = Sandbox::with_cluster(1);
    let setup =
        "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER MERGE SUM); INSERT INTO t VALUES ('a', 0)";
    sandbox.publish_clone("writer", setup);
    sandbox
        .run_shell("ANABRANCH_DAEMON=off anabranch clone $URL agent --store store")
        .expect_success();
    sandbox
}

fn get_status(clone: &CloneDirectory) -> Value {
    clone.run_json(&["daemon", "status"])
}

fn find_daemon(clone: &CloneDirectory) -> Option<Pid> {
    get_status(clone)["process_id"].as_i64().and_then(|id| Pid::from_raw(id as i32))
}

/// Returns the processes of the sandbox's daemons whose subcommand is `role`.
fn list_processes(sandbox: &Sandbox, role: &str) -> Vec<Pid> {
    let arguments = format!("\0daemon\0{role}\0{}/", sandbox.get_directory().display());
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let ids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    ids.filter(|id| read_process_file(*id, "cmdline").contains(&arguments)).collect()
}

fn wait_until_all_exit(sandbox: &Sandbox) {
    wait_until("the daemon and its workers have exited", || {
        ["run", "worker"].iter().all(|role| list_processes(sandbox, role).is_empty())
    });
}

/// Waits until the store has a new commit of `writer`, although no command has used the store since.
fn wait_until_followed(sandbox: &Sandbox, writer: &CloneDirectory) {
    let read_references = || sandbox.run_shell("cat store/references/mirror-* | cksum").stdout;
    let initial_references = read_references();
    wait_until("the daemon has applied a commit", || {
        writer.run_json(&INCREMENT);
        read_references() != initial_references
    });
}

#[test]
fn concurrent_commands_start_one_daemon_that_exits_with_its_store() {
    let sandbox = create_sandbox();
    let (writer, agent) = (sandbox.get_clone("writer"), sandbox.get_clone("agent"));
    writer.run_json(&["sync"]);
    for arguments in ["gc", "verify", "daemon stop"] {
        sandbox.run_shell(&format!("anabranch -C agent {arguments}")).expect_success();
    }
    assert_eq!((find_daemon(&writer), find_daemon(&agent)), (None, None));
    let script = "for i in 1 2 3 4 5 6 7 8; do anabranch -C agent status & done; wait";
    sandbox.run_shell(script).expect_success();
    let daemon = find_daemon(&agent).unwrap();
    wait_until("the workers run", || list_processes(&sandbox, "worker").len() >= 4);
    assert_eq!(list_processes(&sandbox, "run"), [daemon]);
    assert!(!read_process_file(daemon, "environ").contains("ANABRANCH_TOKEN"));
    repeat_until_forwarded(&mut agent.create_command(&["sync"])).expect_success();
    wait_until_followed(&sandbox, &writer);
    fs::rename(sandbox.get_directory().join("store"), sandbox.get_directory().join("moved"))
        .unwrap();
    wait_until_all_exit(&sandbox);
}

#[test]
fn the_daemon_exits_when_idle_stopped_or_outdated() {
    let sandbox = create_sandbox();
    let agent = sandbox.get_clone("agent");
    sandbox.run_shell("ANABRANCH_DAEMON_IDLE_TIMEOUT=1s anabranch -C agent log").expect_success();
    wait_until_all_exit(&sandbox);

    agent.run_json(&["log"]);
    kill_process(find_daemon(&agent).unwrap(), Signal::STOP).unwrap();
    assert_eq!(agent.run_json(&["daemon", "stop"])["was_running"], true);
    assert_eq!(get_status(&agent), json!({ "is_running": false }));
    wait_until_all_exit(&sandbox);

    sandbox.run_shell(&format!("cp {BINARY} copy && ./copy -C agent log")).expect_success();
    wait_until("the workers run", || list_processes(&sandbox, "worker").len() >= 4);
    sandbox.run_shell(&format!("cp {BINARY} new && mv new copy")).expect_success();
    wait_until_all_exit(&sandbox);
}

#[test]
fn a_daemon_whose_workers_cannot_run_the_commands_is_replaced() {
    let sandbox = create_sandbox();
    let agent = sandbox.get_clone("agent");
    let script = "umask 057; ANABRANCH_DAEMON_IDLE_TIMEOUT=8s anabranch -C agent status";
    sandbox.run_shell(script).expect_success();
    // Each attempt is a use, so the first daemon does not become idle.
    repeat_until_forwarded(&mut agent.create_command(&["status"])).expect_success();
}

#[test]
fn the_daemon_keeps_no_file_of_the_command_that_starts_it() {
    let sandbox = create_sandbox();
    // `cat` ends only when no process has the pipe as descriptor 7.
    sandbox.run_shell("anabranch -C agent status 7>&1 | cat").expect_success();
    let daemon = find_daemon(&sandbox.get_clone("agent")).unwrap();
    let directory = fs::read_link(format!("/proc/{}/cwd", daemon.as_raw_nonzero()));
    assert_eq!(directory.unwrap().to_str(), Some("/"));
}

#[test]
fn a_killed_or_paused_daemon_changes_no_result() {
    let sandbox = create_sandbox();
    let (writer, agent) = (sandbox.get_clone("writer"), sandbox.get_clone("agent"));
    for (signal, initial_value) in [(Signal::STOP, 0), (Signal::KILL, 6)] {
        repeat_until_forwarded(&mut agent.create_command(&["status"])).expect_success();
        let processes =
            [list_processes(&sandbox, "run"), list_processes(&sandbox, "worker")].concat();
        processes.iter().for_each(|id| _ = kill_process(*id, signal));
        for step in 1..=3 {
            writer.run_json(&INCREMENT);
            agent.run_json(&INCREMENT);
            assert_eq!(agent.query_cell("SELECT n FROM t"), initial_value + 2 * step);
        }
        processes
            .iter()
            .filter(|_| signal == Signal::STOP)
            .for_each(|id| _ = kill_process(*id, Signal::CONT));
    }
    wait_until_followed(&sandbox, &writer);
}

#[test]
fn the_daemon_follows_each_branch_and_remote_and_outlasts_a_clone_and_a_token() {
    let sandbox = create_sandbox();
    let (writer, url) = (sandbox.get_clone("writer"), sandbox.get_database_url());
    let token = sandbox.run_json(&["-C", "writer", "token", "create", "--role", "read"]);
    let mut first_use = sandbox.create_command(BINARY, &["-C", "agent", "pull"]);
    Output::collect(first_use.env("ANABRANCH_TOKEN", token["token"].as_str().unwrap()))
        .expect_success();
    let script = "set -e; anabranch -C writer switch -c topic; anabranch -C writer push; anabranch -C writer switch main
        anabranch clone $URL topic --branch topic --store store
        anabranch init other --store store; anabranch -C other sql 'CREATE TABLE u (id INTEGER PRIMARY KEY)'
        anabranch -C other remote add origin $URL-2; anabranch -C other push";
    sandbox.run_shell(script).expect_success();
    let topic = sandbox.get_clone("topic");
    let expected = json!([
        { "url": url, "name": "main" },
        { "url": url, "name": "topic" },
        { "url": format!("{url}-2"), "name": "main" },
    ]);
    wait_until("three branches are followed", || get_status(&topic)["branches"] == expected);

    writer.run_json(&["token", "revoke", &token["id"].to_string()]);
    wait_until("the revoked token ends a follower", || get_status(&topic)["messages"] != json!([]));
    sandbox.run_json(&["clone", url, "second", "--store", "store"]);
    wait_until("the follower is replaced", || {
        sandbox.get_clone("second").run_json(&["log"]);
        get_status(&topic)["branches"] == expected
    });
    fs::remove_dir_all(sandbox.get_directory().join("second")).unwrap();
    wait_until_followed(&sandbox, &writer);
    // An open file would keep the clone's volume from being unmounted.
    let daemon = find_daemon(&topic).unwrap();
    wait_until("the daemon has no file of a clone", || {
        list_open_files(daemon).iter().all(|(_, path)| !path.contains("/.anabranch"))
    });
}

#[test]
fn a_lazy_clone_has_few_workers_and_follows_nothing() {
    let sandbox = Sandbox::with_cluster(1);
    let agent = create_lazy_clone(&sandbox);
    repeat_until_forwarded(&mut agent.create_command(&["sync"])).expect_success();
    assert_eq!(get_status(&agent)["branches"], json!([]));
    assert!(list_processes(&sandbox, "worker").len() < 4);
    fs::remove_dir_all(sandbox.get_directory().join("agent")).unwrap();
    wait_until_all_exit(&sandbox);
}

#[test]
fn fetch_follow_replaces_an_automatic_daemon() {
    let sandbox = create_sandbox();
    let agent = sandbox.get_clone("agent");
    assert_eq!(agent.run_json(&["daemon", "start"])["is_automatic"], true);
    sandbox.get_clone("writer").expect_error(&["daemon", "start"], "usage");
    let automatic_daemon = find_daemon(&agent).unwrap();
    let mut daemon = Process::spawn_piped(&mut agent.create_command(&["fetch", "--follow"]));
    wait_for_exit(automatic_daemon);
    let expected = Some(Pid::from_child(daemon.get_child()));
    wait_until("`fetch --follow` has the address", || find_daemon(&agent) == expected);
    agent.run_json(&["daemon", "stop"]);
    daemon.wait_for_output().expect_success();
}

#[test]
fn invalid_settings_are_usage_errors() {
    let sandbox = Sandbox::new();
    for name in ["ANABRANCH_DAEMON", "ANABRANCH_DAEMON_IDLE_TIMEOUT"] {
        let mut command = sandbox.create_command(BINARY, &["status", "--json"]);
        assert!(Output::collect(command.env(name, "no")).expect_error("usage").contains(name));
    }
}
