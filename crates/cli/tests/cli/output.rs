//! Long results, closed pipes and full disks.

use std::io::Read;

use crate::support::{
    LARGE_RESULT_BYTES, NUMBERS, Process, Sandbox, WIDE_ROW_BYTES, format_wide_query,
};

#[test]
fn a_query_that_fails_after_many_rows_leaves_no_output_that_looks_complete() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "SELECT 1");
    let query = format!("{NUMBERS} SELECT n, json(iif(n < 100000, '1', '{{')) AS j FROM numbers");
    clone.expect_error(&["sql", &query], "sql");
    for (format, expected_ending) in [
        ("table", "(incomplete result)\n"),
        ("csv", "\"incomplete output: the command failed\n"),
        ("json", "\"incomplete output: the command failed\n"),
    ] {
        let output = clone.run_command(&["sql", &query, "--format", format]);
        assert_eq!(output.status.code(), Some(1));
        assert!(output.stdout.contains("99999") && output.stdout.ends_with(expected_ending));
        let script = format!("SELECT 1; {query}");
        assert_eq!(clone.run_command(&["sql", &script, "--format", format]).stdout, "");
    }
}

#[test]
fn a_long_json_result_replaces_an_earlier_long_one() {
    let sandbox = Sandbox::new();
    let script = format!(
        "{NUMBERS} SELECT n AS a FROM numbers LIMIT 90000; {NUMBERS} SELECT n FROM numbers LIMIT 80000"
    );
    let result = sandbox.init_clone("db", "SELECT 1").run_json(&["sql", &script]);
    let numbers = result["rows"].as_array().unwrap().iter().map(|row| row["n"].as_i64().unwrap());
    assert!(numbers.eq(1..=80_000));
}

#[test]
fn a_large_result_is_printed_in_bounded_memory() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "SELECT 1");
    // The extra rows exceed the pipe's capacity, so the process is still running when it is measured.
    let query = format_wide_query(&format!("LIMIT {}", LARGE_RESULT_BYTES / WIDE_ROW_BYTES + 1000));
    for option in ["--format=table", "--format=csv", "--format=json", "--json"] {
        let mut process = Process::spawn_piped(&mut clone.create_command(&["sql", &query, option]));
        let mut stdout = process.get_child().stdout.take().unwrap().take(LARGE_RESULT_BYTES);
        assert_eq!(std::io::copy(&mut stdout, &mut std::io::sink()).unwrap(), LARGE_RESULT_BYTES);
        let peak_bytes = process.read_peak_memory();
        assert!(peak_bytes < LARGE_RESULT_BYTES / 2, "{option} took {peak_bytes} bytes");
    }
}

#[test]
fn a_closed_pipe_ends_an_endless_query_quietly_and_does_not_abort_a_write() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    let query = format!("{NUMBERS} SELECT n FROM numbers");
    let insert = format!("INSERT INTO t {query} LIMIT 100000 RETURNING id");
    for arguments in [&["sql", &query][..], &["sql", &insert], &["export", "t"], &["diff"]] {
        let mut process = Process::spawn_piped(&mut clone.create_command(arguments));
        process.get_child().stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
        assert_eq!(process.wait_for_output().expect_success().stderr, "");
    }
    assert_eq!(clone.query_cell("SELECT count(*) FROM t"), 100_000);
}

#[cfg(target_os = "linux")]
#[test]
fn output_to_a_full_device_is_an_error() {
    let sandbox = Sandbox::new();
    sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    for command in ["export t", "status --json"] {
        let output = sandbox.run_shell(&format!("anabranch -C db {command} > /dev/full"));
        assert_eq!(output.status.code(), Some(1));
        assert!(output.stderr.starts_with("error: cannot write to stdout"), "{output:?}");
    }
}

#[test]
fn a_write_whose_result_cannot_be_printed_is_reported_as_applied() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    let write = sandbox.run_shell("anabranch -C db sql 'INSERT INTO t VALUES (1)' > /dev/full");
    assert_eq!(write.status.code(), Some(6));
    assert!(write.stderr.contains("the write was applied"), "{write:?}");
    assert_eq!(clone.query_cell("SELECT id FROM t"), 1);
    let read = sandbox.run_shell("anabranch -C db sql 'SELECT * FROM t' > /dev/full");
    assert_eq!(read.status.code(), Some(1));
}

#[test]
fn output_that_cannot_be_buffered_after_a_write_is_reported_as_in_doubt() {
    let sandbox = Sandbox::new();
    let rows =
        format!("{NUMBERS} INSERT INTO t SELECT 0, hex(zeroblob(500)) FROM numbers LIMIT 500");
    let clone = sandbox.init_clone("db", &format!("CREATE TABLE t (n INTEGER, body TEXT); {rows}"));
    let mut command = clone.create_command(&["sql", "UPDATE t SET n = n + 1 RETURNING *"]);
    let output = command.env("TMPDIR", sandbox.get_directory().join("absent")).output().unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(6), 0));
    assert_eq!(clone.query_cell("SELECT max(n) FROM t"), 1);
}

#[test]
fn a_closed_pipe_does_not_prevent_the_commit_after_a_query() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE TABLE t (n INTEGER)");
    clone.run_json(&["sql", "INSERT INTO t VALUES (1)"]);
    let query = format!("{NUMBERS} SELECT n FROM numbers LIMIT 100000");
    let mut process =
        Process::spawn_piped(&mut clone.create_command(&["sql", &query, "--commit", "Add"]));
    drop(process.get_child().stdout.take());
    assert!(process.get_child().wait().unwrap().success());
    assert_eq!(clone.query_cell("SELECT dirty FROM anabranch_status"), false);
}

#[test]
fn a_failed_sync_never_advises_to_repeat_a_script_of_local_writes() {
    let sandbox = Sandbox::new();
    let clone = sandbox.init_clone("db", "CREATE LOCAL TABLE t (n INTEGER)");
    clone.run_json(&["commit", "-m", "Create"]);
    let arguments = ["--json", "sql", "INSERT INTO t VALUES (1)", "--commit", "Add", "--sync"];
    let error = &clone.run_command(&arguments).parse_json()["error"];
    assert!(error["hint"].as_str().unwrap().starts_with("do not repeat the script"), "{error}");
}

#[test]
fn show_prints_an_unpulled_commit_of_a_remote_branch() {
    let sandbox = Sandbox::with_cluster(1);
    let clone = sandbox.publish_clone("a", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
    clone.run_json(&["sql", "INSERT INTO t VALUES (1)", "--commit", "Add 1", "--push"]);
    clone.run_json(&["sql", "INSERT INTO t VALUES (2)", "--commit", "Add 2", "--sync"]);
    let expected = clone.run_json(&["show", "HEAD"]);
    clone.run_json(&["reset", "--hard", "HEAD~1"]);
    assert_eq!(clone.run_json(&["show", "origin/main"]), expected);
}
