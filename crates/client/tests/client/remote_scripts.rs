//! Scripts that the leader runs on its newest rows.

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_client::{
    CloneRequest, CommitMode, ConflictPolicy, Credentials, Error, ErrorCode, Options, PushOptions,
    Result, ResultSet, SettledScript, SqlError, UpgradeMode,
};
use anabranch_protocol::{Role, TokenRestrictions};
use anabranch_server::back_up_database;
use anabranch_server::testing::TestCluster;
use itertools::Itertools;

use crate::backups::{RECOVER, restore_backup};
use crate::support::{
    INCREMENT, Remote, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged, assert_fails,
    copy_directory, format_rows, run_with_both_stores,
};

pub const TAKE_ISSUE: &str = "UPDATE issues SET assignee = $1
    WHERE id = (SELECT min(id) FROM issues WHERE assignee IS NULL) RETURNING id";

pub fn take_issue(clone: &TestClone, name: &str) -> Result<String> {
    let (mut connection, mut result) = (clone.connect_sql()?, ResultSet::default());
    connection.execute_on_remote(TAKE_ISSUE, &[name.into()], "Take", Some(1), &mut result)?;
    Ok(format_rows(&result))
}

fn run_on_remote(clone: &TestClone, script: &str) -> Result<String> {
    let mut result = ResultSet::default();
    clone.connect_sql()?.execute_on_remote(script, &[], script, None, &mut result)?;
    Ok(format_rows(&result))
}

/// Returns the rows of a settled script, or the code of its error.
pub fn describe_outcome(script: &SettledScript) -> String {
    script.error.as_ref().map_or_else(|| format_rows(&script.results[0]), |it| it.0.to_string())
}

fn settle_scripts(clone: &TestClone) -> String {
    clone.sync().settled_scripts.iter().map(describe_outcome).join("; ")
}

fn format_issue_insert(issue_count: usize) -> String {
    format!(
        "INSERT INTO issues (id) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
         SELECT printf('%05d', i) FROM n LIMIT {issue_count}"
    )
}

/// Returns a clone and copies of it, whose one request is in doubt and has not reached the remote.
fn create_request_in_doubt<const COUNT: usize>(remote: &mut Remote) -> [TestClone; COUNT] {
    let clone = remote.create_clone("clone");
    let node_indexes = 0..remote.cluster.get_report().nodes.len();
    node_indexes.clone().for_each(|index| remote.cluster.stop_node(index));
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    let error = take_issue(&remote.open_clone("clone", options), "ada").unwrap_err();
    assert!(matches!(error, Error::InDoubt(_)) && error.get_code() == ErrorCode::Unavailable);
    node_indexes.for_each(|index| remote.cluster.start_node(index));
    std::array::from_fn(|index| {
        let name = if index == 0 { "clone".to_owned() } else { format!("copy-{index}") };
        if index > 0 {
            copy_directory(clone.get_directory(), &remote.get_path(&name));
        }
        remote.open_clone(&name, remote.get_options())
    })
}

#[test]
fn script_reads_the_newest_rows_in_one_request_and_the_clone_pulls_its_commit() {
    run_with_both_stores(|remote| {
        let (ada, bob) = (remote.create_clone("ada"), remote.create_clone("bob"));
        let bob = remote
            .open_clone("bob", Options { author: Some("Bob".into()), ..bob.get_options().clone() });
        assert_eq!(take_issue(&ada, "ada").unwrap(), "a");
        let client = bob.get_remote_client(None).unwrap();
        let request_count = client.get_request_count();
        assert_eq!(take_issue(&bob, "bob").unwrap(), "b");
        assert_eq!(client.get_request_count(), request_count + 1);
        assert_eq!(bob.query("SELECT assignee FROM issues"), "ada, bob");
        let commit = bob.describe_commit("HEAD").unwrap();
        assert_eq!((&*commit.message, &*commit.author), ("Take", "Bob"));

        assert_fails(take_issue(&ada, "ada"), ErrorCode::RowCountMismatch);
        // A wait for the next commit must return at once, because that commit may have added work.
        assert_eq!(ada.try_pull().unwrap().pulled_commit_count, 1);
        assert_converged(remote, &[&ada, &bob]);
    });
}

#[test]
fn script_follows_the_commits_of_its_clone_and_needs_a_clean_and_current_one() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.run_sql("INSERT INTO issues (id) VALUES ('0')");
    assert_fails(take_issue(&clone, "ada"), ErrorCode::Usage);
    clone.commit("Add an issue").unwrap();
    assert_eq!(take_issue(&clone, "ada").unwrap(), "0");

    remote.upgrade_to(2);
    let error = take_issue(&clone, "ada").unwrap_err();
    assert_eq!(error.get_hint().unwrap(), "run `anabranch migrate`, then repeat the command");
    clone.migrate_to(3);
    assert_fails(take_issue(&clone, "ada"), ErrorCode::SchemaVersion);
    clone.abort_migration().unwrap();
    assert_eq!(take_issue(&clone, "ada").unwrap(), "a");

    clone.create_branch("side", None, true).unwrap();
    assert_eq!(take_issue(&clone, "side").unwrap(), "b");
    clone.switch_branch("main").unwrap();
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT assignee FROM issues"), "ada, ada, NULL");
}

#[test]
fn failed_script_has_no_effect_and_keeps_the_class_of_its_error() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let duplicate = run_on_remote(&clone, &format!("{INCREMENT}; UPDATE issues SET slug = 'x'"));
    assert!(matches!(duplicate, Err(Error::Sql(SqlError::Constraint(_)))));
    let endless =
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
    for (statement, code) in [
        (endless, ErrorCode::Limit),
        ("INSERT INTO leases VALUES ('a')", ErrorCode::Sql),
        ("SELECT anabranch_sync()", ErrorCode::Sql),
        ("CREATE TABLE labels (id TEXT)", ErrorCode::Sql),
        ("ROLLBACK", ErrorCode::Sql),
    ] {
        assert_fails(run_on_remote(&clone, &format!("{INCREMENT}; {statement}")), code);
    }
    let script = format!("BEGIN; {INCREMENT}; SELECT view_count FROM issues; COMMIT");
    assert_eq!(run_on_remote(&clone, &script).unwrap(), "1, 1");
    assert_converged(&remote, &[&clone]);
}

#[test]
fn commit_records_its_operations_as_that_of_a_clone_does() {
    for (script, concurrent) in [
        ("UPDATE issues SET assignee = 'ada'", "UPDATE issues SET assignee = 'bob'"),
        ("DELETE FROM issues WHERE id = 'a'", "INSERT INTO comments VALUES ('d', 'a')"),
        ("UPDATE issues SET id = 'c' WHERE id = 'b'", "UPDATE issues SET title = 'x'"),
        (
            "DELETE FROM issues WHERE id = 'b'; INSERT INTO issues (id, slug) VALUES ('b', 's')",
            "UPDATE issues SET title = 'x'",
        ),
    ] {
        let [local, on_remote] = [false, true].map(|is_on_remote| {
            let rows = format!("{TRACKER_ROWS} INSERT INTO comments VALUES ('c', 'a')");
            let remote = Remote::start(&TRACKER_MIGRATIONS, &rows);
            let (author, other) = (remote.create_clone("author"), remote.create_clone("other"));
            other.commit_sql(concurrent);
            match is_on_remote {
                true => drop(run_on_remote(&author, script).unwrap()),
                false => drop(author.commit_sql(script)),
            }
            author.sync();
            let (conflicts, root) = (remote.sync_until_conflict(&other), author.get_root());
            author.revert("HEAD").unwrap();
            (conflicts, root, author.get_root())
        });
        assert_eq!(local, on_remote, "{script}");
    }
}

#[test]
fn concurrent_scripts_take_each_issue_once_and_in_order_beside_pushes_and_slow_scripts() {
    const AGENT_COUNT: usize = 12;
    const ISSUE_COUNT: usize = 300;
    let remote = Remote::start(&TRACKER_MIGRATIONS, &format_issue_insert(ISSUE_COUNT));
    let clones = ["a", "b", "c", "slow"].map(|name| remote.create_clone(name));
    let run_agent = |index: usize| {
        let (clone, name, mut taken) = (&clones[index % 3], index.to_string(), Vec::new());
        loop {
            match take_issue(clone, &name) {
                Err(error) if error.get_code() == ErrorCode::RowCountMismatch => return taken,
                result => taken.push(format!("{}|{name}", result.unwrap())),
            }
            if index < 4 {
                clone.commit_sql(&format!(
                    "INSERT INTO events (id) VALUES ('{index}-{}')",
                    taken.len()
                ));
                clone.sync();
            }
        }
    };
    let taken = std::thread::scope(|scope| {
        let agents = (0..AGENT_COUNT).map(|it| scope.spawn(move || run_agent(it))).collect_vec();
        let product = "SELECT sum(a.id < b.id AND b.id < c.id) FROM issues a, issues b, issues c";
        (0..3).for_each(|_| assert_fails(run_on_remote(&clones[3], product), ErrorCode::Limit));
        agents.into_iter().map(|agent| agent.join().unwrap()).collect_vec()
    });
    assert!(taken.iter().all(|issues| issues.is_sorted()));
    assert_converged(&remote, &clones.each_ref());
    let expected = taken.concat().iter().sorted().join(", ");
    assert_eq!(clones[3].query("SELECT id, assignee FROM issues"), expected);
    assert_eq!(clones[3].query("SELECT count(*) FROM anabranch_log WHERE message = 'Take'"), "300");
}

#[test]
fn script_that_breaks_the_staged_migration_fails_alone() {
    let migrations = [TRACKER_MIGRATIONS[0], "CREATE UNIQUE INDEX one_each ON issues (assignee)"];
    let remote = Remote::start(&migrations, &format_issue_insert(100));
    let (admin, clone) = (remote.create_clone("admin"), remote.create_clone("clone"));
    admin.migrate_to(2);
    admin.push(PushOptions { upgrade: UpgradeMode::Stage, ..PushOptions::default() }).unwrap();
    let barrier = Barrier::new(24);
    let results = std::thread::scope(|scope| {
        let run_agent = |index: usize| {
            barrier.wait();
            take_issue(&clone, &(index / 2).to_string()).map_err(|error| error.get_code())
        };
        let agents = (0..24).map(|index| scope.spawn(move || run_agent(index))).collect_vec();
        agents
            .into_iter()
            .map(|agent| agent.join().unwrap())
            .sorted_by_key(|it| it.clone().ok())
            .collect_vec()
    });
    let issues = (1..=12).map(|number| Ok(format!("{number:05}")));
    assert_eq!(
        results,
        vec![Err(ErrorCode::Constraint); 12].into_iter().chain(issues).collect_vec()
    );
    assert_eq!(
        clone.query("SELECT count(assignee), count(DISTINCT assignee) FROM issues"),
        "12|12"
    );
}

#[test]
fn scripts_that_recompute_a_staged_aggregate_take_each_issue_once_beside_pushes() {
    const TOTALS: &str = "
        CREATE TABLE totals (is_taken INTEGER PRIMARY KEY, n INTEGER, CHECK (NOT is_taken OR n <= 6));
        INSERT INTO totals SELECT is_taken, count(*) FROM jobs GROUP BY is_taken";
    const TAKE_JOB: &str = "UPDATE jobs SET is_taken = 1, token = random()
        WHERE id = (SELECT id FROM jobs WHERE NOT is_taken ORDER BY id LIMIT 1) RETURNING id";
    let schema = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, is_taken INTEGER, token INTEGER);
        CREATE TABLE notes (id INTEGER PRIMARY KEY)";
    let rows = "INSERT INTO jobs WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
        SELECT i, 0, NULL FROM n LIMIT 100000";
    let remote = Remote::start(&[schema, TOTALS], rows);
    let (admin, writer) = (remote.create_clone("admin"), remote.create_clone("writer"));
    let clones = ["ada", "bob", "eve"].map(|name| remote.create_clone(name));
    admin.migrate_to(2);
    admin.push(PushOptions { upgrade: UpgradeMode::Stage, ..PushOptions::default() }).unwrap();
    let results = std::thread::scope(|scope| {
        let take_job = |clone| run_on_remote(clone, TAKE_JOB).map_err(|error| error.get_code());
        let agents = clones.iter().cycle().take(9).map(|it| scope.spawn(move || take_job(it)));
        let agents = agents.collect_vec();
        // Every tenth push makes the first pass of a script stale.
        for id in (1..=50).take_while(|_| !agents.iter().all(|agent| agent.is_finished())) {
            writer.commit_sql(&format!("INSERT INTO notes VALUES ({id})"));
            if id % 10 == 1 {
                writer.commit_sql(&format!("UPDATE jobs SET token = {id} WHERE id = 100000"));
            }
            writer.sync();
        }
        let results = agents.into_iter().map(|agent| agent.join().unwrap());
        results.sorted_by_key(|it| it.clone().ok()).collect_vec()
    });
    let jobs = (1..=6).map(|id| Ok(id.to_string()));
    let expected = vec![Err(ErrorCode::Constraint); 3].into_iter().chain(jobs);
    assert_eq!(results, expected.collect_vec());
    admin.push(PushOptions { upgrade: UpgradeMode::Switch, ..PushOptions::default() }).unwrap();
    admin.sync();
    assert_eq!(admin.query("SELECT n FROM totals"), "99994, 6");
}

#[test]
fn script_updates_one_cell_of_a_row_of_any_size() {
    let schema = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, owner TEXT, log BLOB)";
    let remote = Remote::start(&[schema], "INSERT INTO jobs VALUES (1, NULL, zeroblob(30000000))");
    let clone = remote.create_clone("clone");
    let script = "UPDATE jobs SET owner = 'ada'
        WHERE id = (SELECT min(id) FROM jobs WHERE owner IS NULL) RETURNING id";
    assert_eq!(run_on_remote(&clone, script).unwrap(), "1");
    assert_eq!(clone.query("SELECT owner, length(log) FROM jobs"), "ada|30000000");
}

#[test]
fn repeated_request_returns_the_same_rows_after_a_failover_a_restart_and_an_upgrade() {
    let mut remote =
        Remote::start_on(TestCluster::start_for_failover(), &TRACKER_MIGRATIONS, TRACKER_ROWS);
    let [clone, after_failover, after_restart, after_upgrade] =
        create_request_in_doubt(&mut remote);
    assert!(clone.get_status().unwrap().has_request_in_doubt);
    assert_fails(take_issue(&clone, "ada"), ErrorCode::Usage);
    assert_eq!(settle_scripts(&clone), "a");
    assert_eq!(settle_scripts(&clone), "");

    let leader = remote.cluster.wait_until_serving();
    remote.cluster.stop_node(leader);
    assert_eq!(settle_scripts(&after_failover), "a");
    (0..3).filter(|index| *index != leader).for_each(|index| remote.cluster.stop_node(index));
    (0..3).for_each(|index| remote.cluster.start_node(index));
    assert_eq!(settle_scripts(&after_restart), "a");

    remote.upgrade_to(2);
    assert_fails(after_upgrade.try_sync(), ErrorCode::SchemaVersion);
    let (_, report) = after_upgrade.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
    assert_eq!(describe_outcome(&report.settled_scripts[0]), "a");
    assert_eq!(after_upgrade.query("SELECT assignee FROM issues"), "ada, NULL");
}

#[test]
fn delayed_attempt_runs_neither_after_a_failure_nor_after_a_later_request() {
    let mut remote = Remote::start_tracker();
    let [clone, delayed, superseded] = create_request_in_doubt(&mut remote);
    let other = remote.create_clone("other");
    run_on_remote(&other, "UPDATE issues SET assignee = 'bob'").unwrap();
    assert_eq!(settle_scripts(&clone), "row_count_mismatch");
    run_on_remote(&other, "UPDATE issues SET assignee = NULL").unwrap();
    assert_eq!(settle_scripts(&delayed), "row_count_mismatch");
    assert_eq!(take_issue(&clone, "ada").unwrap(), "a");
    assert_eq!(settle_scripts(&superseded), "in_doubt");
    assert_eq!(take_issue(&superseded, "copy").unwrap(), "b");
    assert_eq!(superseded.query("SELECT assignee FROM issues"), "ada, copy");
}

#[test]
fn request_from_before_an_upgrade_does_not_run_after_it() {
    let mut remote = Remote::start_tracker();
    let [clone] = create_request_in_doubt(&mut remote);
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    assert_eq!(settle_scripts(&clone), "schema_version");
    assert_eq!(clone.query("SELECT assignee FROM issues"), "NULL, NULL");
}

#[test]
fn remote_mode_runs_each_write_on_the_remote_and_none_in_a_transaction() {
    let remote = Remote::start_tracker();
    let (clone, other) = (remote.create_clone("clone"), remote.create_clone("other"));
    take_issue(&other, "bob").unwrap();
    let mut connection = clone.connect_sql().unwrap();
    connection.set_commit_mode(CommitMode::Remote).unwrap();
    for expected in ["b", ""] {
        assert_eq!(format_rows(&connection.query(TAKE_ISSUE, &["ada".into()]).unwrap()), expected);
    }
    connection.query("BEGIN", &[]).unwrap();
    assert_fails(connection.query(INCREMENT, &[]), ErrorCode::Usage);
    connection.query("ROLLBACK", &[]).unwrap();
    assert_eq!(clone.query("SELECT assignee, view_count FROM issues"), "bob|0, ada|0");
}

#[test]
fn script_needs_a_token_that_may_write_its_branch_as_its_author() {
    let mut remote = Remote::start_tracker();
    let [clone] = create_request_in_doubt(&mut remote);
    let open_with_token = |role, database: &str, branch: &str, author: &str| {
        let restrictions = TokenRestrictions {
            database: Some(database.into()),
            branches: Vec::from_iter((role != Role::Read).then(|| branch.into())),
            author: (role != Role::Read).then(|| author.into()),
        };
        let client = remote.cluster.create_client("tracker");
        let (token, _) = client.create_restricted_token(role, "agent", None, restrictions).unwrap();
        let credentials = Some(Credentials { token, ..remote.cluster.get_credentials() });
        let author = Some("ada".into());
        remote.open_clone("clone", Options { credentials, author, ..remote.get_options() })
    };
    assert_fails(
        open_with_token(Role::Write, "other", "*", "ada").try_sync(),
        ErrorCode::Unauthorized,
    );
    assert_eq!(settle_scripts(&open_with_token(Role::Write, "tracker", "side", "ada")), "in_doubt");
    for (role, database, branch, author) in [
        (Role::Read, "tracker", "main", "ada"),
        (Role::Write, "other", "main", "ada"),
        (Role::Write, "tracker", "side", "ada"),
        (Role::Write, "tracker", "main", "bob"),
    ] {
        let restricted = open_with_token(role, database, branch, author);
        assert_fails(take_issue(&restricted, "bob"), ErrorCode::Unauthorized);
    }
    assert_eq!(
        take_issue(&open_with_token(Role::Write, "tracker", "main", "ada"), "ada").unwrap(),
        "a"
    );
    assert_eq!(clone.query("SELECT token_id > 1 FROM anabranch_log WHERE message = 'Take'"), "1");
}

#[test]
fn lazy_clone_takes_an_issue_in_one_request() {
    let remote = Remote::start(&TRACKER_MIGRATIONS, &format_issue_insert(20_000));
    let request = CloneRequest { is_lazy: true, is_ephemeral: true, ..CloneRequest::default() };
    let (clone, other) = (remote.create_clone_with("lazy", request), remote.create_clone("other"));
    let client = clone.get_remote_client(None).unwrap();
    for number in [2, 4] {
        take_issue(&other, "bob").unwrap();
        let request_count = client.get_request_count();
        assert_eq!(take_issue(&clone, "ada").unwrap(), format!("{number:05}"));
        assert_eq!(client.get_request_count(), request_count + 1);
    }
    assert_eq!(clone.query("SELECT assignee FROM issues LIMIT 5"), "bob, ada, bob, ada, NULL");
}

#[test]
fn sync_settles_a_request_while_other_threads_are_refused_because_of_it() {
    let mut remote = Remote::start_tracker();
    for clone in create_request_in_doubt::<8>(&mut remote) {
        let is_settled = AtomicBool::new(false);
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_settled.load(Ordering::Relaxed)
                    && run_on_remote(&clone, "SELECT 1").is_err()
                {
                    std::hint::spin_loop()
                }
            });
            let outcome = clone.try_sync().map(|it| it.settled_scripts.len());
            is_settled.store(true, Ordering::Relaxed);
            outcome
        });
        assert_eq!(outcome.unwrap(), 1);
    }
}

#[test]
fn request_is_not_run_again_after_a_restore_that_lost_its_record() {
    for is_in_backup in [true, false] {
        let mut remote = Remote::start_tracker();
        let [mut clone, mut copy] = create_request_in_doubt(&mut remote);
        let back_up = || {
            let client = remote.cluster.create_client("tracker");
            back_up_database(&client, &remote.get_path("backup"), &|_| {}).unwrap();
        };
        if !is_in_backup {
            back_up();
        }
        assert_eq!(settle_scripts(&copy), "a");
        if is_in_backup {
            back_up();
        }
        restore_backup(&mut remote, &mut [&mut clone, &mut copy]);
        copy.push(RECOVER).unwrap();
        clone.collect_garbage(false).unwrap();
        assert_eq!(settle_scripts(&clone), if is_in_backup { "a" } else { "in_doubt" });
        assert_eq!(take_issue(&clone, "bob").unwrap(), "b");
        assert_eq!(clone.query("SELECT assignee FROM issues"), "ada, bob");
    }
}

#[test]
fn request_is_not_run_again_on_a_later_branch_of_the_same_name() {
    let mut remote = Remote::start_tracker();
    let (clone, admin) = (remote.create_clone("clone"), remote.create_clone("admin"));
    clone.create_branch("side", None, true).unwrap();
    clone.sync();
    remote.cluster.stop_node(0);
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    assert_fails(take_issue(&remote.open_clone("clone", options), "ada"), ErrorCode::Unavailable);
    remote.cluster.start_node(0);
    copy_directory(clone.get_directory(), &remote.get_path("copy"));
    assert_eq!(settle_scripts(&remote.open_clone("copy", remote.get_options())), "a");

    admin.merge("origin/side", ConflictPolicy::Stop).unwrap();
    admin.sync();
    remote.cluster.create_client("tracker").delete_branch("side").unwrap();
    admin.create_branch("side", None, true).unwrap();
    admin.sync();
    assert_eq!(settle_scripts(&clone), "in_doubt");
    assert_eq!(clone.query("SELECT assignee FROM issues"), "ada, NULL");
}

#[test]
fn sync_settles_the_requests_of_all_threads_that_a_stopped_node_has_interrupted() {
    let mut remote = Remote::start(&TRACKER_MIGRATIONS, &format_issue_insert(5000));
    remote.create_clone("clone");
    let options = Options { retry_timeout: Some(Duration::ZERO), ..remote.get_options() };
    let (clone, barrier) = (remote.open_clone("clone", options), Barrier::new(9));
    let run_agent = || {
        let first = take_issue(&clone, "ada");
        barrier.wait();
        let mut taken = vec![first.unwrap()];
        loop {
            match take_issue(&clone, "ada") {
                Ok(issue) => taken.push(issue),
                Err(error) => return (taken, matches!(error, Error::InDoubt(_))),
            }
        }
    };
    let (taken, doubts): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let agents = (0..8).map(|_| scope.spawn(run_agent)).collect_vec();
        barrier.wait();
        remote.cluster.stop_node(0);
        agents.into_iter().map(|agent| agent.join().unwrap()).unzip()
    });
    remote.cluster.start_node(0);
    let clone = remote.open_clone("clone", remote.get_options());
    let settled = clone.sync().settled_scripts;
    assert_eq!(settled.len(), doubts.into_iter().filter(|is_in_doubt| *is_in_doubt).count());
    let reported = taken.concat().into_iter().chain(settled.iter().map(describe_outcome));
    assert_eq!(
        clone.query("SELECT id FROM issues WHERE assignee = 'ada'"),
        reported.sorted().join(", ")
    );
}
