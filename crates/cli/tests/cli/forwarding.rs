//! Commands that run in the fetch daemon's workers.
//!
//! A client runs its own command whenever no worker answers in time, as on a loaded machine. The
//! tests therefore repeat a command until it is forwarded.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::support::{
    BINARY, CLUSTER_DIRECTORY, CloneDirectory, NUMBERS, Output, Process, Sandbox, wait_until,
};

const PROGRAMS: [&str; 2] = ["anabranch-forward", "anabranch"];
const INCREMENT: &str = "UPDATE t SET n = n + 1";

/// A fetch daemon in the clone `daemon`, which shares its store with the clone `agent`.
struct Fixture {
    daemon: Process,
    daemon_id: u32,
    sandbox: Sandbox,
}

impl Fixture {
    fn start() -> Self {
        let mut sandbox = Sandbox::with_cluster(1);
        sandbox.set_variable("ANABRANCH_DAEMON", "off");
        let setup =
            "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('a', 0)";
        sandbox.publish_clone("outsider", setup);
        for name in ["daemon", "agent"] {
            sandbox.run_json(&["clone", sandbox.get_database_url(), name, "--store", "store"]);
        }
        let mut command = sandbox.get_clone("daemon").create_command(&["fetch", "--follow"]);
        let mut daemon = Process::spawn_piped(command.env("ANABRANCH_AUTHOR", "daemon"));
        let fixture = Self { daemon_id: daemon.get_child().id(), daemon, sandbox };
        fixture.run_forwarded(&["status"]).expect_success();
        fixture
    }

    fn get_agent(&self) -> CloneDirectory<'_> {
        self.sandbox.get_clone("agent")
    }

    fn run_forwarded(&self, arguments: &[&str]) -> Output {
        repeat_until_forwarded(&mut self.get_agent().create_command(arguments))
    }

    fn list_workers(&self) -> Vec<Pid> {
        let parent_line = format!("\nPPid:\t{}\n", self.daemon_id);
        let entries = fs::read_dir("/proc").unwrap().flatten();
        let ids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        ids.filter(|id| read_process_file(*id, "status").contains(&parent_line)).collect()
    }

    /// Returns a client and its worker, which holds the clone's lock in an endless transaction.
    fn start_endless_write(&self, program: &str) -> (Process, Pid) {
        let script = format!("{INCREMENT}; {NUMBERS} SELECT count(*) FROM numbers");
        let mut command =
            self.sandbox.create_command(program, &["-C", "agent", "sql", &script, "--json"]);
        self.start_in_worker(&mut command, holds_clone_lock)
    }

    /// Returns a client and its worker, as soon as that satisfies `is_running`.
    fn start_in_worker(
        &self,
        command: &mut Command,
        is_running: impl Fn(Pid) -> bool,
    ) -> (Process, Pid) {
        let (mut client, mut worker) = (Process::spawn_piped(command), None);
        wait_until("a worker runs the command", || {
            if has_store_file(Pid::from_child(client.get_child())) {
                client = Process::spawn_piped(command);
            }
            worker = self.list_workers().into_iter().find(|id| is_running(*id));
            worker.is_some()
        });
        (client, worker.unwrap())
    }

    /// Returns the open files of all workers.
    fn list_paths(&self) -> Vec<String> {
        self.list_workers().into_iter().flat_map(list_open_files).map(|file| file.1).collect()
    }

    fn list_connections(&self) -> Vec<String> {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        let inodes = table.lines().filter_map(|line| line.split_whitespace().nth(9));
        let sockets: Vec<_> = inodes.map(|inode| format!("socket:[{inode}]")).collect();
        self.list_paths().into_iter().filter(|path| sockets.contains(path)).collect()
    }

    fn find_node(&self) -> Pid {
        let status = self.sandbox.run_json(&["cluster", "status", "--data", CLUSTER_DIRECTORY]);
        Pid::from_raw(status["nodes"][0]["pid"].as_i64().unwrap() as i32).unwrap()
    }

    /// Checks that the clone is not locked, and that no other increment has taken effect.
    #[track_caller]
    fn check_next_increment(&self, expected_value: u64) {
        self.get_agent().run_json(&["sql", INCREMENT]);
        assert_eq!(self.get_agent().query_cell("SELECT n FROM t"), expected_value);
    }
}

/// Returns an empty text if the process has ended.
pub fn read_process_file(id: Pid, name: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{name}", id.as_raw_nonzero())).unwrap_or_default()
}

/// Returns the descriptor and the path of each open file.
pub fn list_open_files(id: Pid) -> Vec<(String, String)> {
    let entries = fs::read_dir(format!("/proc/{}/fd", id.as_raw_nonzero())).into_iter().flatten();
    let describe_file = |entry: fs::DirEntry| {
        let path = fs::read_link(entry.path()).ok()?;
        Some((entry.file_name().into_string().ok()?, path.display().to_string()))
    };
    entries.flatten().filter_map(describe_file).collect()
}

/// Returns whether the process is running a command on the clone.
fn has_store_file(id: Pid) -> bool {
    list_open_files(id).iter().any(|(_, path)| path.contains("agent/.anabranch/store/"))
}

fn holds_clone_lock(id: Pid) -> bool {
    list_open_files(id).iter().any(|(descriptor, path)| {
        path.ends_with("agent/.anabranch/state")
            && read_process_file(id, &format!("fdinfo/{descriptor}")).contains("WRITE")
    })
}

pub fn wait_for_exit(id: Pid) {
    wait_until("the process has exited", || read_process_file(id, "cmdline").is_empty());
}

/// Also returns whether the command was forwarded, in which case its process has written nothing.
fn run_and_detect_forwarding(command: &mut Command) -> (Output, bool) {
    let mut process = Process::spawn_piped(command);
    let id = Pid::from_child(process.get_child());
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
    wait_until("the command has ended", || waitid(WaitId::Pid(id), options).unwrap().is_some());
    let is_forwarded = read_process_file(id, "io").contains("\nwchar: 0\n");
    (process.wait_for_output(), is_forwarded)
}

pub fn repeat_until_forwarded(command: &mut Command) -> Output {
    let mut last_run = None;
    wait_until("the command is forwarded", || {
        last_run.insert(run_and_detect_forwarding(command)).1
    });
    last_run.unwrap().0
}

#[test]
fn forwarded_commands_have_the_same_output_and_exit_status() {
    let fixture = Fixture::start();
    fixture.sandbox.write_file("agent/nested/file", "");
    for script in [
        "cd agent/nested && exec anabranch status --json",
        "exec anabranch -C agent status --color always",
        "exec anabranch -C agent sql 'SELECT * FROM t'",
        "exec anabranch -C agent sql 'SELECT * FROM t' > /dev/full",
        "exec anabranch -C agent sql 'SELECT * FROM t' --format csv",
        "exec anabranch -C agent sql 'SELECT * FROM missing'",
        "exec anabranch -C agent sql 'DELETE FROM t' --expect-rows 2 --json",
        "exec anabranch -C agent commit -m Empty",
        "exec anabranch -C agent push",
        "exec anabranch -C agent pull unknown",
        "exec anabranch -C agent sync",
        "exec anabranch -Cagent migrate",
    ] {
        for program in PROGRAMS {
            let script = script.replace("anabranch", program);
            let mut command = fixture.sandbox.create_command("sh", &["-c", &script]);
            let actual = repeat_until_forwarded(&mut command);
            let (expected, is_forwarded) =
                run_and_detect_forwarding(command.env("ANABRANCH_NO_FORWARDING", "1"));
            assert!(!is_forwarded, "{script}");
            assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "{script}");
        }
    }
}

#[test]
fn a_command_that_a_worker_would_run_differently_is_not_forwarded() {
    let fixture = Fixture::start();
    let long_script = format!("exec anabranch -C agent sql 'SELECT 1{}'", " ".repeat(70_000));
    for script in [
        "exec anabranch -C outsider status",
        "exec anabranch -C agent log",
        "umask 057; exec anabranch -C agent status",
        "ulimit -n 99; exec anabranch -C agent status",
        "TMPDIR=. exec anabranch -C agent status",
        "exec anabranch -C agent sql <<END\nSELECT 1\nEND",
        &format!("cp {BINARY} copy; exec ./copy -C agent status"),
        &long_script,
    ] {
        fixture.run_forwarded(&["status"]).expect_success();
        let (output, is_forwarded) =
            run_and_detect_forwarding(&mut fixture.sandbox.create_command("sh", &["-c", script]));
        output.expect_success();
        assert!(!is_forwarded, "{script:.80}");
    }
}

#[test]
fn a_forwarded_command_has_the_token_and_the_author_of_its_client() {
    let fixture = Fixture::start();
    let agent = fixture.get_agent();
    fixture.run_forwarded(&["sync"]).expect_success();
    let mut sync = agent.create_command(&["sync", "--json"]);
    repeat_until_forwarded(sync.env("ANABRANCH_TOKEN", "anb_wrong")).expect_error("unauthorized");
    repeat_until_forwarded(sync.env_remove("ANABRANCH_TOKEN")).expect_error("unauthorized");
    let mut commit = agent.create_command(&["sql", INCREMENT, "--commit", "Increment"]);
    for (variable, expected_author) in [("Ada", "Ada"), ("", "tester")] {
        repeat_until_forwarded(commit.env("ANABRANCH_AUTHOR", variable)).expect_success();
        assert_eq!(agent.run_json(&["log"])["commits"][0]["author"], expected_author);
    }
}

#[test]
fn a_signal_to_the_client_cancels_its_command_even_in_a_paused_worker() {
    let fixture = Fixture::start();
    for (signal, is_paused, expected_value) in [(Signal::TERM, false, 1), (Signal::KILL, true, 2)] {
        let (mut client, worker) = fixture.start_endless_write(BINARY);
        if is_paused {
            kill_process(worker, Signal::STOP).unwrap();
        }
        client.send_signal(signal);
        assert_eq!(client.wait_for_output().status.signal(), Some(signal.as_raw()));
        wait_for_exit(worker);
        fixture.check_next_increment(expected_value);
    }
}

#[test]
fn a_write_whose_worker_is_killed_or_paused_is_in_doubt_and_releases_the_clone() {
    let fixture = Fixture::start();
    let cases = itertools::iproduct!(PROGRAMS, [Signal::KILL, Signal::STOP]);
    for ((program, signal), expected_value) in cases.zip(1..) {
        let (client, worker) = fixture.start_endless_write(program);
        kill_process(worker, signal).unwrap();
        wait_for_exit(worker);
        client.wait_for_output().expect_error("in_doubt");
        fixture.check_next_increment(expected_value);
    }
    wait_until("the workers are replaced", || fixture.list_workers().len() == 4);
}

#[test]
fn a_sync_whose_worker_is_lost_during_its_request_is_repeated() {
    let fixture = Fixture::start();
    let (agent, node) = (fixture.get_agent(), fixture.find_node());
    let cases = itertools::iproduct!(PROGRAMS, [Signal::KILL, Signal::STOP]);
    for ((program, signal), expected_value) in cases.zip(1..) {
        let outsider = fixture.sandbox.get_clone("outsider");
        outsider.run_json(&["sql", INCREMENT, "--commit", "Increment", "--sync"]);
        kill_process(node, Signal::STOP).unwrap();
        let mut command =
            fixture.sandbox.create_command(program, &["-C", "agent", "sync", "--json"]);
        let (client, worker) = fixture.start_in_worker(&mut command, has_store_file);
        kill_process(worker, signal).unwrap();
        wait_for_exit(worker);
        kill_process(node, Signal::CONT).unwrap();
        assert_eq!(
            client.wait_for_output().expect_success().parse_json()["pulled_commit_count"],
            1
        );
        assert_eq!(agent.query_cell("SELECT n FROM t"), expected_value);
    }
}

#[test]
fn a_command_that_finds_all_workers_busy_adds_one() {
    let fixture = Fixture::start();
    let endless_query = format!("{NUMBERS} SELECT count(*) FROM numbers");
    let count_busy_workers =
        || fixture.list_workers().into_iter().filter(|id| has_store_file(*id)).count();
    let mut clients = Vec::new();
    while count_busy_workers() < 4 {
        let mut command = fixture.get_agent().create_command(&["sql", &endless_query]);
        let busy_count = count_busy_workers();
        clients.push(fixture.start_in_worker(&mut command, |id| {
            has_store_file(id) && count_busy_workers() > busy_count
        }));
    }
    let mut status = fixture.get_agent().create_command(&["status"]);
    repeat_until_forwarded(status.env("ANABRANCH_DAEMON", "on")).expect_success();
}

#[test]
fn commands_need_neither_the_daemon_nor_its_workers() {
    let mut fixture = Fixture::start();
    fixture.daemon.send_signal(Signal::STOP);
    fixture.check_next_increment(1);
    let workers = fixture.list_workers();
    let signal_workers = |signal| workers.iter().for_each(|id| _ = kill_process(*id, signal));
    signal_workers(Signal::STOP);
    (2..6).for_each(|expected_value| fixture.check_next_increment(expected_value));
    signal_workers(Signal::CONT);
    fixture.check_next_increment(6);
    fixture.daemon.send_signal(Signal::KILL);
    workers.into_iter().for_each(wait_for_exit);
    fixture.check_next_increment(7);
}

#[test]
fn no_command_runs_twice_while_workers_are_killed() {
    let fixture = Fixture::start();
    let run_inserts = |thread_index| {
        let run_insert = |index| {
            // A second run would violate the primary key.
            let id = format!("{thread_index}-{index}");
            let script = format!("INSERT INTO t VALUES ('{id}', 0)");
            let output = fixture.get_agent().run_command(&["sql", &script, "--commit", "Insert"]);
            assert!(matches!(output.status.code(), Some(0 | 6)), "{output:#?}");
            output.status.success().then_some(id)
        };
        (0..25).filter_map(run_insert).collect::<Vec<_>>()
    };
    let confirmed_ids: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..6).map(|index| scope.spawn(move || run_inserts(index))).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            fixture.list_workers().first().map(|id| kill_process(*id, Signal::KILL));
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    fixture.run_forwarded(&["sync"]).expect_success();
    let outsider = fixture.sandbox.get_clone("outsider");
    outsider.run_json(&["pull"]);
    let ids = outsider.run_command(&["sql", "SELECT id FROM t", "--format", "csv"]).stdout;
    assert!(!confirmed_ids.is_empty());
    assert!(confirmed_ids.iter().all(|id| ids.lines().any(|line| line == id)), "{ids}");
}

#[test]
fn a_worker_keeps_its_connection_and_no_file_of_a_clone() {
    let fixture = Fixture::start();
    fixture.run_forwarded(&["sql", INCREMENT, "--commit", "Increment", "--push"]).expect_success();
    wait_until("the workers have closed the clones and the store", || {
        fixture
            .list_paths()
            .iter()
            .all(|path| !path.contains("/store") && !path.contains("/.anabranch"))
    });
    wait_until("a sync reuses a connection", || {
        let connections = fixture.list_connections();
        fixture.run_forwarded(&["sync"]).expect_success();
        !connections.is_empty() && fixture.list_connections() == connections
    });
}

#[test]
fn a_worker_does_not_use_a_connection_that_the_remote_has_closed() {
    let fixture = Fixture::start();
    let sync = ["sync", "--retry-timeout=0s"];
    wait_until("a worker has a connection", || fixture.run_forwarded(&sync).status.success());
    for action in ["down", "up"] {
        fixture.sandbox.run_json(&["cluster", action, "--data", CLUSTER_DIRECTORY]);
    }
    fixture.sandbox.get_clone("outsider").run_json(&["sync"]);
    // On a loaded machine the only attempt can time out.
    let output = fixture.run_forwarded(&sync);
    assert!(output.status.success() || output.stderr.contains("did not respond"), "{output:#?}");
}

#[test]
fn workers_replace_their_closed_connections_without_a_command() {
    let fixture = Fixture::start();
    wait_until("each worker has a connection", || fixture.list_connections().len() >= 4);
    let closed = fixture.list_connections();
    for action in ["down", "up"] {
        fixture.sandbox.run_json(&["cluster", action, "--data", CLUSTER_DIRECTORY]);
    }
    wait_until("each worker has a new connection", || {
        fixture.list_connections().iter().filter(|it| !closed.contains(it)).count() >= 4
    });
}

#[test]
fn a_worker_parses_each_command_as_a_new_process_does() {
    let fixture = Fixture::start();
    for _ in 0..3 {
        fixture.run_forwarded(&["sql", "SELECT 1", "--json"]).expect_success().parse_json();
        let output = fixture.run_forwarded(&["sql", "SELECT 1 AS n", "--format", "csv"]);
        assert_eq!(Vec::from_iter(output.stdout.lines()), ["n", "1"]);
    }
}

#[test]
fn the_forwarder_executes_the_full_program_for_a_command_that_workers_refuse() {
    let fixture = Fixture::start();
    for arguments in ["sql <<END\nSELECT 1\nEND", "status --help", "sync --wrong", "log status", ""]
    {
        let [actual, expected] = PROGRAMS
            .map(|program| fixture.sandbox.run_shell(&format!("{program} -C agent {arguments}")));
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "{arguments}");
    }
}
