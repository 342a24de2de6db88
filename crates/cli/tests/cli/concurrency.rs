//! Many processes on one clone or on one row.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anabranch_client::{Connection, ErrorCode, Options, Repository, SchemaVersion};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{CloneDirectory, Output, Process, Sandbox, wait_until};

const MIGRATOR_COUNT: usize = 8;
/// Lets the migration finish on a machine that is too slow to reach a checkpoint between kills.
const MAX_KILL_COUNT: usize = 200;
const EVENT_COUNT: u64 = 100_000;

/// A second application of this migration would double the weight again.
const MIGRATION: &str = "
    ALTER TABLE events REKEY id ON DUPLICATE KEEP;
    UPDATE totals SET weight = weight * 2;
    CREATE TABLE versions (number INTEGER PRIMARY KEY);";

const SCHEMA: &str = "
    CREATE TABLE events (id TEXT PRIMARY KEY, issue_id TEXT, kind TEXT);
    CREATE INDEX events_by_issue ON events (issue_id);
    CREATE TABLE totals (id INTEGER PRIMARY KEY, weight INTEGER, event_count INTEGER);";

/// Gives 1|1|0 at version 1 and 2|36|0 at version 2, on any complete state.
const INVARIANT_QUERY: &str = "
    SELECT weight || '|' || (SELECT min(length(id)) FROM events) || '|' ||
      (event_count - (SELECT count(kind) FROM events)) FROM totals";

const INVARIANTS: [&str; 2] = ["1|1|0", "2|36|0"];

/// Returns a clone at version 1, with `migrations/` holding version 2.
fn publish_events(sandbox: &Sandbox) -> CloneDirectory<'_> {
    sandbox.write_file("migrations/0001_create.sql", SCHEMA);
    sandbox.write_file("migrations/0002_rekey.sql", MIGRATION);
    sandbox.run_json(&["init", "admin"]);
    let admin = sandbox.get_clone("admin");
    admin.run_json(&["migrate", "--from", &get_migration_directory(sandbox), "--to", "1"]);
    let rows_sql = format!(
        "INSERT INTO events WITH RECURSIVE series (n) AS
           (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {EVENT_COUNT})
         SELECT '' || n, 'issue-' || (n % 1000), 'kind-' || (n % 90000) FROM series;
         INSERT INTO totals VALUES (1, 1, {EVENT_COUNT})"
    );
    admin.run_json(&["sql", &rows_sql, "--commit", "Add events"]);
    admin.run_json(&["remote", "add", "origin", sandbox.get_database_url()]);
    admin.run_json(&["push"]);
    admin
}

fn get_migration_directory(sandbox: &Sandbox) -> String {
    sandbox.get_directory().join("migrations").to_str().unwrap().to_owned()
}

/// Runs migrators, and kills, pauses and replaces them at random until all have finished.
/// Returns the number that reported to have applied the migration.
fn run_migrators(clone: &CloneDirectory, random: &mut StdRng) -> usize {
    let arguments = ["migrate", "--threads", "2", "--json"];
    let spawn_migrator = || Process::spawn_piped(&mut clone.create_command(&arguments));
    let mut migrators: Vec<_> = (0..MIGRATOR_COUNT).map(|_| spawn_migrator()).collect();
    let (mut finished, mut kill_count) = (Vec::new(), 0);
    while !migrators.is_empty() {
        std::thread::sleep(Duration::from_millis(random.random_range(0..20)));
        let mut migrator = migrators.swap_remove(random.random_range(0..migrators.len()));
        if migrator.get_child().try_wait().unwrap().is_some() {
            finished.push(migrator.wait_for_output().expect_success());
        } else if finished.is_empty() && kill_count < MAX_KILL_COUNT && random.random_bool(0.5) {
            kill_count += 1;
            drop(migrator);
            migrators.push(spawn_migrator());
        } else {
            migrator.send_signal(Signal::STOP);
            std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
            migrator.send_signal(Signal::CONT);
            migrators.push(migrator);
        }
    }
    println!("{kill_count} migrators were killed");
    let reports = finished.iter().map(Output::parse_json);
    let reports = reports.inspect(|report| assert_eq!(report["schema_version"], 2));
    reports.filter(|report| report["applied"] == json!([2])).count()
}

/// Adds events until `is_finished`, committing some, and returns the number that were reported.
fn write_events(clone: &CloneDirectory, name: &str, is_finished: &AtomicBool) -> u64 {
    let (mut written_count, mut version) = (0, 1);
    wait_until("the migrators have finished", || {
        let label = format!("'{name}-{written_count}'");
        let values = match version {
            1 => format!("VALUES ({label}, 'written', {label})"),
            _ => format!("(issue_id, kind) VALUES ('written', {label})"),
        };
        let sql =
            format!("INSERT INTO events {values}; UPDATE totals SET event_count = event_count + 1");
        let version_text = version.to_string();
        let mut arguments = vec!["sql", &sql, "--schema-version", &version_text, "--json"];
        if written_count % 3 == 0 {
            arguments.extend(["--commit", &label]);
        }
        let output = clone.run_command(&arguments);
        if output.status.success() {
            written_count += 1;
        } else {
            output.expect_error("schema_version");
            assert_eq!(std::mem::replace(&mut version, 2), 1);
        }
        version == 2 && is_finished.load(Ordering::Relaxed)
    });
    written_count
}

fn query_invariant(connection: &mut Connection) -> anabranch_client::Result<String> {
    Ok(connection.query(INVARIANT_QUERY, &[])?.rows[0][0].to_string())
}

/// Reads through one connection, which must fail at the switch and work again at the new version.
fn read_until_switch(mut connection: Connection) {
    wait_until("the connection is refused", || {
        let result = query_invariant(&mut connection).map_err(|error| error.get_code());
        assert!(
            result == Ok(INVARIANTS[0].into()) || result == Err(ErrorCode::SchemaVersion),
            "{result:?}"
        );
        result.is_err()
    });
    connection.set_schema_version(SchemaVersion(2)).unwrap();
    assert_eq!(query_invariant(&mut connection).unwrap(), INVARIANTS[1]);
    assert_eq!(connection.query("SELECT * FROM versions", &[]).unwrap().rows.len(), 0);
}

#[test]
fn eight_migrators_that_are_killed_and_paused_apply_once_beside_readers_and_writers() {
    let sandbox = Sandbox::with_cluster(1);
    let admin = publish_events(&sandbox);
    let clones =
        [("private", &[][..]), ("shared", &["--store", "store"])].map(|(name, options)| {
            sandbox.run_json(&[&["clone", sandbox.get_database_url(), name], options].concat());
            (name, sandbox.get_clone(name))
        });
    admin.run_json(&["migrate", "--from", &get_migration_directory(&sandbox)]);
    admin.run_json(&["push", "--upgrade"]);

    for (seed, (name, clone)) in (0..).zip(&clones) {
        let directory = sandbox.get_directory().join(name);
        let connect = || Repository::open(&directory, Options::default())?.connect_sql();
        let (long_lived, mut transaction) = (connect().unwrap(), connect().unwrap());
        transaction.query("BEGIN", &[]).unwrap();
        let is_finished = AtomicBool::new(false);
        let written_count: u64 = std::thread::scope(|scope| {
            let writers = ["first", "second"]
                .map(|name| scope.spawn(|| write_events(clone, name, &is_finished)));
            scope.spawn(|| read_until_switch(long_lived));
            scope.spawn(|| {
                wait_until("a new process reads version 2", || {
                    let invariant = clone.query_cell(INVARIANT_QUERY);
                    assert!(INVARIANTS.contains(&invariant.as_str().unwrap()), "{invariant}");
                    invariant == INVARIANTS[1]
                });
            });
            // The one that applies it can be killed before it prints its report.
            assert!(run_migrators(clone, &mut StdRng::seed_from_u64(seed)) <= 1);
            is_finished.store(true, Ordering::Relaxed);
            writers.map(|writer| writer.join().unwrap()).iter().sum()
        });

        clone.run_json(&["gc"]);
        assert_eq!(query_invariant(&mut transaction).unwrap(), INVARIANTS[0]);
        assert_eq!(clone.query_cell(INVARIANT_QUERY), INVARIANTS[1]);
        let written_query = "SELECT count(DISTINCT kind) FROM events WHERE issue_id = 'written'";
        assert_eq!(clone.query_cell(written_query), written_count);
        assert_eq!(clone.query_cell("SELECT event_count FROM totals"), EVENT_COUNT + written_count);
        clone.run_json(&["verify"]);
    }
    let (_, clone) = &clones[1];
    clone.run_json(&["commit", "-m", "Commit the rest"]);
    clone.run_json(&["sync"]);
    admin.run_json(&["pull"]);
    assert_eq!(admin.get_root_hash(), clone.get_root_hash());
}

/// Returns the modification time and the bytes of each file in `path`.
fn read_files(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    if path.is_dir() {
        return path
            .read_dir()
            .unwrap()
            .flat_map(|entry| read_files(&entry.unwrap().path()))
            .collect();
    }
    let modified = path.metadata().unwrap().modified().unwrap();
    BTreeMap::from([(path.to_owned(), (modified, std::fs::read(path).unwrap()))])
}

#[test]
fn a_rerun_and_a_fresh_clone_of_migrated_data_write_nothing() {
    let mut sandbox = Sandbox::with_cluster(1);
    // The daemon would move the store's mirror to the new version at any time.
    sandbox.set_variable("ANABRANCH_DAEMON", "off");
    let (admin, directory) = (publish_events(&sandbox), get_migration_directory(&sandbox));
    sandbox.run_json(&["clone", sandbox.get_database_url(), "migrated", "--store", "store"]);
    admin.run_json(&["migrate", "--from", &directory]);
    admin.run_json(&["push", "--upgrade"]);
    assert_eq!(sandbox.get_clone("migrated").run_json(&["migrate"])["applied"], json!([2]));
    sandbox.create_clone("fresh");

    for (name, directories) in [("migrated", ["migrated", "store"]), ("fresh", ["fresh"; 2])] {
        let clone = sandbox.get_clone(name);
        // This waits for any collection that the last command started in the background.
        clone.run_json(&["gc"]);
        let read_all = || directories.map(|name| read_files(&sandbox.get_directory().join(name)));
        let files = read_all();
        for arguments in [&["migrate"][..], &["migrate", "--from", &directory]] {
            assert_eq!(clone.run_json(arguments)["applied"], json!([]));
        }
        let status = clone.run_json(&["status"]);
        assert_eq!(
            (&status["dirty"], &status["unpushed_commit_count"]),
            (&json!(false), &json!(0))
        );
        assert_eq!(clone.get_root_hash(), admin.get_root_hash());
        assert!(read_all() == files, "a file of {name} changed");
    }
}

#[test]
fn exactly_one_of_48_racing_claims_wins_and_no_loser_reaches_the_remote() {
    const CLONE_COUNT: usize = 48;
    let sandbox = Sandbox::with_cluster(3);
    let admin = sandbox.publish_clone(
        "admin",
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, status TEXT);
         CREATE TABLE events (issue_id INTEGER, actor TEXT);
         INSERT INTO issues VALUES (1, 'open'), (2, 'open'), (3, 'open')",
    );
    let names: Vec<_> = (0..CLONE_COUNT).map(|index| format!("agent-{index}")).collect();
    for (index, name) in names.iter().enumerate() {
        let store = [&[][..], &["--store", "store"]][index % 2];
        sandbox.run_json(&[&["clone", sandbox.get_database_url(), name], store].concat());
    }
    let run_on_all = |get_arguments: &dyn Fn(&str) -> Vec<String>| -> Vec<Output> {
        let spawn = |name: &String| {
            let mut command = sandbox.get_clone(name).create_command(&["--json"]);
            Process::spawn_piped(command.args(get_arguments(name)))
        };
        let processes: Vec<_> = names.iter().map(spawn).collect();
        processes.into_iter().map(Process::wait_for_output).collect()
    };
    for issue_id in 1..=3 {
        // All claims write the same value, so only their condition can tell them apart.
        let outputs = run_on_all(&|name| {
            let sql = format!(
                "UPDATE issues SET status = 'taken' WHERE id = {issue_id} AND status = 'open';
                 INSERT INTO events VALUES ({issue_id}, '{name}')"
            );
            let arguments = ["sql", &sql, "--commit", name, "--push", "--expect-rows", "1"];
            arguments.map(str::to_owned).into()
        });
        let (winners, losers): (Vec<_>, Vec<_>) =
            names.iter().zip(outputs).partition(|(_, output)| output.status.success());
        assert_eq!(winners.len(), 1);
        losers.iter().for_each(|(_, output)| drop(output.expect_error("conflict")));

        for output in run_on_all(&|_| vec!["sync".to_owned()]) {
            assert_eq!(output.expect_success().parse_json()["acknowledged_commits"], json!([]));
        }
        admin.run_json(&["pull"]);
        let actor_query = format!("SELECT actor FROM events WHERE issue_id = {issue_id}");
        assert_eq!(admin.query_cell(&actor_query), **winners[0].0);
    }
    assert_eq!(admin.run_json(&["log"])["commits"].as_array().unwrap().len(), 4);
    let root_hash = admin.get_root_hash();
    for output in run_on_all(&|_| vec!["status".to_owned()]) {
        assert_eq!(output.parse_json()["root_hash"], *root_hash);
    }
}

#[test]
fn garbage_is_collected_although_every_process_is_short_lived() {
    const REWRITE_COUNT: u64 = 30;
    const TABLE_BYTES: u64 = 1 << 20;
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone(
        "clone",
        "CREATE LOCAL TABLE blobs (id INTEGER PRIMARY KEY, contents BLOB);
         INSERT INTO blobs WITH RECURSIVE series (n) AS
           (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1024) SELECT n, NULL FROM series",
    );
    let rewrite = || clone.run_json(&["sql", "UPDATE blobs SET contents = randomblob(1024)"]);
    (0..REWRITE_COUNT).for_each(|_| drop(rewrite()));
    wait_until("most of the garbage is gone", || {
        // A write that meets a running collection starts none, so each poll writes.
        clone.run_json(&["sql", "UPDATE blobs SET contents = randomblob(8) WHERE id = 1"]);
        let report = clone.run_json(&["gc", "--dry-run"]);
        report["bytes_before"].as_u64().unwrap() < REWRITE_COUNT * TABLE_BYTES / 2
    });
    clone.run_json(&["verify"]);
}

#[test]
fn import_from_a_pipe_blocks_no_writer() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("a", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    let mut command = clone.create_command(&["import", "t", "-", "--format", "csv"]);
    let mut import = Process::spawn_piped(command.stdin(std::process::Stdio::piped()));
    let mut input = import.get_child().stdin.take().unwrap();
    // This exceeds the pipe's buffer, so the import is reading when the write returns.
    let rows: String = (1..=300_000).map(|id| format!("{id}\n")).collect();
    std::io::Write::write_all(&mut input, format!("id\n{rows}").as_bytes()).unwrap();
    clone.run_json(&["sql", "INSERT INTO t VALUES (0)"]);
    drop(input);
    import.wait_for_output().expect_success();
    assert_eq!(clone.query_cell("SELECT count(*) FROM t"), 300_001);
}
