//! Tests `tests/regressions/run` on scripts that only exit with a given status.

use std::os::unix::fs::PermissionsExt;

use crate::support::{Output, Sandbox};

const RUNNER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/regressions/run");

const FAILING_COMMAND: &str = "echo 'actual:   1'; echo 'actual:   conflict'; exit 1";
const LISTED_FAILURE: &str = "area/case 2: conflict\n";

/// Creates a suite of one passing script and of `area/case`, which runs `command`.
fn create_suite(command: &str, expected_failures: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_file("expected_failures.txt", expected_failures);
    for (path, command) in [("area/case.sh", command), ("area/other.sh", "exit 0")] {
        sandbox.write_file(path, format!("#!/bin/sh\n{command}\n"));
        let permissions = PermissionsExt::from_mode(0o755);
        std::fs::set_permissions(sandbox.get_directory().join(path), permissions).unwrap();
    }
    sandbox
}

fn run_suite(command: &str, expected_failures: &str, variables: &[(&str, &str)]) -> Output {
    run_scripts(&create_suite(command, expected_failures), &[], variables)
}

fn run_scripts(suite: &Sandbox, arguments: &[&str], variables: &[(&str, &str)]) -> Output {
    let mut command = suite.create_command(RUNNER, arguments);
    Output::collect(command.env("SUITE_DIRECTORY", ".").envs(variables.iter().copied()))
}

#[track_caller]
fn expect_failure(output: Output, expected_label: &str) {
    assert_eq!(output.status.code(), Some(1), "{output:#?}");
    assert!(output.stdout.starts_with(&format!("{expected_label} area/case\n")), "{output:#?}");
    assert!(output.stdout.ends_with("1 passed, 1 failed, 0 skipped\n"), "{output:#?}");
}

#[test]
fn expected_results_pass() {
    run_suite("exit 0", "# A comment.\n\n", &[]).expect_success();
    run_suite(FAILING_COMMAND, LISTED_FAILURE.trim_end(), &[]).expect_success();
    for command in ["exit 0", FAILING_COMMAND] {
        let expected_failures = format!("{LISTED_FAILURE}area/case timing: a race\n");
        run_suite(command, &expected_failures, &[]).expect_success();
    }
}

#[test]
fn another_wrong_result_fails_until_it_is_recorded() {
    for line in
        ["area/case", "area/case 1: conflict", "area/case 2: ok", "area/case timing: a race"]
    {
        expect_failure(run_suite(FAILING_COMMAND, line, &[]), "CHANGED FAILURE");
    }
    expect_failure(run_suite("exit 1", "area/case\n", &[]), "CHANGED FAILURE");

    let suite = create_suite(FAILING_COMMAND, "# A comment.\narea/case 2: ok\n");
    run_scripts(&suite, &["--record"], &[]).expect_success();
    let list = std::fs::read_to_string(suite.get_directory().join("expected_failures.txt"));
    assert_eq!(list.unwrap(), format!("# A comment.\n{LISTED_FAILURE}"));
}

#[test]
fn the_runner_does_not_signal_the_id_of_a_job_that_has_ended() {
    let wait_for_job = "until [ -s job ] && [ ! -e /proc/$(cat job) ]; do sleep 0.05; done";
    let suite = create_suite(wait_for_job, "");
    // The parent of a script is `timeout`, whose parent is the job.
    suite.write_file("area/other.sh", "#!/bin/sh\ncut -d ' ' -f 4 /proc/$PPID/stat >job\n");
    let variables = [("JOB_COUNT", "2"), ("BASH_FUNC_kill%%", "() { echo kill \"$@\"; }")];
    let output = run_scripts(&suite, &[], &variables).expect_success().stdout;
    let job_id = std::fs::read_to_string(suite.get_directory().join("job")).unwrap();
    let (_, signaled_ids) = output.split_once("kill").unwrap();
    assert!(signaled_ids.split_whitespace().all(|id| id != job_id.trim()), "{output}");
}

#[test]
fn each_script_is_either_timed_or_untimed() {
    let suite = create_suite("require_idle_machine\nexit 1", "");
    let summaries = [("--timed", "0 passed, 1 failed"), ("--untimed", "1 passed, 0 failed")];
    for (option, summary) in summaries {
        let output = run_scripts(&suite, &[option], &[]);
        assert!(output.stdout.contains(summary), "{output:#?}");
    }
}

#[test]
fn an_unexpected_failure_fails() {
    expect_failure(run_suite("exit 1", "", &[]), "UNEXPECTED FAILURE");
    expect_failure(run_suite("exit 1", "area/case\n", &[("CONTROL", "1")]), "UNEXPECTED FAILURE");
}

#[test]
fn an_unexpected_pass_fails() {
    expect_failure(run_suite("exit 0", "area/case\n", &[]), "UNEXPECTED PASS");
}

#[test]
fn a_setup_error_fails_whatever_the_list_says() {
    for expected_failures in ["", "area/case\n", "area/case timing: a race\n"] {
        expect_failure(run_suite("exit 2", expected_failures, &[]), "SETUP ERROR");
    }
}

#[test]
fn a_timeout_is_no_expected_failure() {
    expect_failure(run_suite("exec sleep 60", "area/case\n", &[("TIMEOUT_S", "5")]), "TIMEOUT");
}

#[test]
fn a_missing_prerequisite_is_skipped_except_in_ci() {
    let output = run_suite("exit 77", "area/case\n", &[]).expect_success();
    assert!(output.stdout.ends_with("1 passed, 0 failed, 1 skipped\n"), "{output:#?}");
    expect_failure(run_suite("exit 77", "area/case\n", &[("CI", "true")]), "MISSING PREREQUISITE");
}

#[test]
fn an_invalid_list_is_refused() {
    for expected_failures in ["area/absent\n", "area/case timing:\n"] {
        assert_eq!(run_suite("exit 1", expected_failures, &[]).status.code(), Some(2));
    }
}
