//! A claim is acknowledged or discarded whole.

use std::time::Duration;

use anabranch_client::{
    Error, ErrorCode, Options, Repository, ResetMode, ResultSet, ScriptOptions, Value,
};
use anabranch_sql::ExternalFunction;

use crate::support::{Remote, TestClone, assert_converged, assert_fails, format_rows};

fn format_claim(name: &str) -> String {
    format!(
        "UPDATE issues SET assignee = '{name}' WHERE id = 'a' AND status = 'open' AND assignee IS NULL;
         INSERT INTO events VALUES ('by-{name}', 'a', 'claimed'); INSERT INTO leases VALUES ('a')"
    )
}

/// Returns a handle to `clone` that gives up quickly on a stopped remote.
fn open_with_short_timeout(remote: &Remote, clone: &TestClone) -> TestClone {
    let options =
        Options { retry_timeout: Some(Duration::from_millis(100)), ..remote.get_options() };
    remote.wrap(Repository::open(clone.get_directory(), options).unwrap())
}

#[test]
fn loser_keeps_its_earlier_commits_and_nothing_of_the_claim() {
    let remote = Remote::start_tracker();
    let (winner, loser) = (remote.create_clone("winner"), remote.create_clone("loser"));
    loser.commit_sql("UPDATE issues SET title = 'kept' WHERE id = 'b'");
    assert!(winner.claim(&format_claim("winner")).unwrap().commit.is_some());
    assert_eq!((winner.query("SELECT * FROM leases").as_str(), winner.count_unpushed()), ("a", 0));
    assert_fails(loser.claim(&format_claim("loser")), ErrorCode::Conflict);
    assert_eq!(loser.query("SELECT * FROM leases"), "");
    assert_converged(&remote, &[&winner, &loser]);
    assert_eq!(loser.query("SELECT assignee, title FROM issues"), "winner|, NULL|kept");
    assert_eq!(loser.query("SELECT id FROM events WHERE kind = 'claimed'"), "by-winner");
    assert_fails(loser.claim(&format_claim("loser")), ErrorCode::Conflict);
}

#[test]
fn claim_is_refused_when_a_column_that_it_only_read_was_written() {
    let remote = Remote::start_tracker();
    let (other, clone) = (remote.create_clone("other"), remote.create_clone("clone"));
    other.commit_sql("UPDATE issues SET status = 'closed' WHERE id = 'a'");
    other.commit_sql("UPDATE issues SET status = 'open' WHERE id = 'a'");
    other.sync();
    assert_fails(clone.claim(&format_claim("clone")), ErrorCode::Conflict);
    clone.sync();
    other.commit_sql("UPDATE issues SET title = 'unrelated' WHERE id = 'a'");
    other.sync();
    clone.claim(&format_claim("clone")).unwrap();
}

#[test]
fn claim_needs_a_clean_and_current_clone() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.run_sql("UPDATE issues SET title = 'dirty'");
    assert_fails(clone.claim(&format_claim("clone")), ErrorCode::Usage);
    clone.reset("HEAD", ResetMode::Hard).unwrap();
    remote.upgrade_to(2);
    assert_fails(clone.claim(&format_claim("clone")), ErrorCode::SchemaVersion);
    assert_eq!(clone.count_unpushed(), 0);
}

#[test]
fn next_sync_settles_a_claim_in_doubt() {
    let mut remote = Remote::start_tracker();
    let clones = ["first", "second"].map(|name| remote.create_clone(name));
    remote.cluster.stop_node(0);
    for (clone, name) in clones.iter().zip(["first", "second"]) {
        assert_fails(
            open_with_short_timeout(&remote, clone).claim(&format_claim(name)),
            ErrorCode::Unavailable,
        );
        assert!(clone.get_status().unwrap().claim_in_doubt.is_some());
    }
    remote.cluster.start_node(0);
    let [first, second] = &clones;
    assert_eq!(first.sync().acknowledged_commits.len(), 1);
    assert_eq!(first.query("SELECT * FROM leases"), "a");
    assert_fails(second.try_sync(), ErrorCode::Conflict);
    assert_converged(&remote, &clones.each_ref());
    assert_eq!(second.query("SELECT assignee FROM issues WHERE id = 'a'"), "first");
}

#[test]
fn reset_settles_a_commit_whose_acknowledgement_was_lost() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.commit_sql("UPDATE issues SET view_count = view_count + 1");
    // The state while the request is in flight is what a crash at that moment leaves.
    let state_path = clone.get_directory().join(".anabranch/state");
    let (watched_path, in_flight) =
        (state_path.clone(), std::sync::Arc::new(std::sync::Mutex::new(None)));
    let captured = std::sync::Arc::clone(&in_flight);
    let progress: anabranch_client::ProgressCallback = std::sync::Arc::new(move |_| {
        captured.lock().unwrap().get_or_insert_with(|| std::fs::read(&watched_path).unwrap());
    });
    let options = Options { progress: Some(progress), ..remote.get_options() };
    remote.wrap(Repository::open(clone.get_directory(), options).unwrap()).sync();
    std::fs::write(&state_path, in_flight.lock().unwrap().take().unwrap()).unwrap();

    let clone = remote.wrap(Repository::open(clone.get_directory(), remote.get_options()).unwrap());
    assert_eq!(clone.count_unpushed(), 1);
    assert_fails(clone.reset("HEAD~1", ResetMode::KeepChanges), ErrorCode::Usage);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT view_count FROM issues"), "1, 1");
}

const QUEUE_SCHEMA: &str = "
    CREATE TABLE issues (id INTEGER PRIMARY KEY, priority INTEGER, owner TEXT, title TEXT,
        slug TEXT UNIQUE, updated_at INTEGER DEFAULT 0 MERGE MAX, view_count INTEGER DEFAULT 0 MERGE SUM);
    CREATE TABLE events (id UUID, kind TEXT, CONTENT KEY id ON DUPLICATE KEEP);
    CREATE INDEX issues_by_owner ON issues (owner, priority);
    CREATE TABLE blockers (issue_id INTEGER PRIMARY KEY REFERENCES issues (id) ON DELETE CASCADE);";

const QUEUE_ROWS: &str = "INSERT INTO issues (id, priority, owner, slug)
    VALUES (1, 10, NULL, NULL), (2, 20, NULL, NULL), (3, 30, NULL, NULL), (4, 40, 'ann', 's')";

const CLAIM_TOP_ISSUE: &str = "UPDATE issues SET owner = 'me' WHERE id = (
        SELECT id FROM issues WHERE owner IS NULL
        AND NOT EXISTS (SELECT 1 FROM blockers WHERE issue_id = id) ORDER BY priority LIMIT 1)
    RETURNING id";

fn create_claim_options() -> ScriptOptions<'static> {
    ScriptOptions { commit_message: Some("claim"), is_claim: true, ..Default::default() }
}

#[track_caller]
fn describe_outcome(
    result: anabranch_client::Result<anabranch_client::ScriptReport>,
) -> &'static str {
    match result {
        Ok(report) if report.rerun_count == 0 => "won",
        Ok(_) => "rerun",
        Err(Error::ClaimLost(_)) => "lost",
        Err(error) => panic!("{error}"),
    }
}

/// Makes `claim` in a clone that has not pulled `missed`. Returns the outcome, and then the owners
/// that the remote has.
fn claim_after(missed: &str, claim: &str) -> String {
    let remote = Remote::start(&[QUEUE_SCHEMA], QUEUE_ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    other.commit_sql(missed);
    other.sync();
    let outcome = describe_outcome(clone.run_script(claim, create_claim_options()));
    assert_converged(&remote, &[&other, &clone]);
    let claim_count = other.query("SELECT count(*) FROM anabranch_log WHERE claim");
    assert_eq!(claim_count, if outcome == "lost" { "0" } else { "1" });
    format!(
        "{outcome}: {}",
        other.query("SELECT id, owner FROM issues WHERE owner NOTNULL ORDER BY id")
    )
}

#[test]
fn claim_of_the_top_issue_depends_on_the_range_and_the_columns_that_it_read() {
    for (missed, expected) in [
        ("UPDATE issues SET owner = 'bob' WHERE id = 1", "lost: 1|bob, 4|ann"),
        ("DELETE FROM issues WHERE id = 1", "lost: 4|ann"),
        ("INSERT INTO issues (id, priority) VALUES (5, 0)", "rerun: 4|ann, 5|me"),
        ("UPDATE issues SET priority = 0 WHERE id = 3", "rerun: 3|me, 4|ann"),
        ("INSERT INTO blockers VALUES (1)", "rerun: 2|me, 4|ann"),
        ("INSERT INTO blockers VALUES (2)", "won: 1|me, 4|ann"),
        ("INSERT INTO issues (id, priority) VALUES (5, 15)", "won: 1|me, 4|ann"),
        ("UPDATE issues SET owner = 'bob' WHERE id = 2", "won: 1|me, 2|bob, 4|ann"),
        ("UPDATE issues SET title = 'unread'", "won: 1|me, 4|ann"),
    ] {
        assert_eq!(claim_after(missed, CLAIM_TOP_ISSUE), expected, "{missed}");
    }
}

#[test]
fn rerun_must_match_as_many_rows() {
    let claim = "UPDATE issues SET owner = 'x'
        WHERE NOT EXISTS (SELECT 1 FROM issues WHERE owner = 'x') AND id =";
    assert_eq!(claim_after(&format!("{claim} 1"), &format!("{claim} 2")), "lost: 1|x, 4|ann");
    let claim = "UPDATE issues SET owner = 'me' WHERE id = 1 AND (SELECT count(*) FROM blockers) <";
    let missed = "INSERT INTO blockers VALUES (3)";
    assert_eq!(claim_after(missed, &format!("{claim} 1")), "lost: 4|ann");
    assert_eq!(claim_after(missed, &format!("{claim} 2")), "rerun: 1|me, 4|ann");
}

#[test]
fn claim_that_changes_no_value_reaches_the_remote() {
    let renewal =
        "UPDATE issues SET owner = 'ann' WHERE id = 4 AND (owner IS NULL OR owner = 'ann')";
    assert_eq!(claim_after("UPDATE issues SET title = 'unread'", renewal), "won: 4|ann");
    for (claim, expected) in [
        (renewal, "lost: 4|bob"),
        (&format!("{renewal}; INSERT INTO issues (id, owner) VALUES (5, 'ann')"), "lost: 4|bob"),
        ("UPDATE issues SET owner = coalesce(owner, 'me') WHERE id = 4", "lost: 4|bob"),
        ("UPDATE issues SET owner = 'ann' WHERE id = 4", "rerun: 4|ann"),
        (
            "REPLACE INTO issues (id, priority, owner, slug) VALUES (4, 40, 'ann', 's')",
            "rerun: 4|ann",
        ),
    ] {
        let missed = "UPDATE issues SET owner = 'bob' WHERE id = 4";
        assert_eq!(claim_after(missed, claim), expected, "{claim}");
    }
}

#[test]
fn claim_guards_the_reads_that_no_where_clause_makes() {
    for (missed, claim, expected) in [
        (
            "UPDATE issues SET owner = 'bob' WHERE id = 1",
            "SELECT owner FROM issues WHERE id = 1; UPDATE issues SET owner = 'bob' WHERE id = 1",
            "lost: 1|bob, 4|ann",
        ),
        (
            "UPDATE issues SET slug = NULL",
            "INSERT OR IGNORE INTO issues (id, owner, slug) VALUES (5, 'me', 's')",
            "lost: 4|ann",
        ),
        (
            "UPDATE issues SET owner = NULL",
            "INSERT INTO issues (id) VALUES (4) ON CONFLICT DO UPDATE SET owner = 'me' WHERE owner IS NULL",
            "lost: ",
        ),
        ("INSERT INTO blockers VALUES (4)", "DELETE FROM issues WHERE id = 4", "rerun: "),
        (
            "UPDATE issues SET updated_at = 9",
            "UPDATE issues SET owner = 'me', updated_at = max(updated_at, 5) WHERE id = 1",
            "rerun: 1|me, 4|ann",
        ),
    ] {
        assert_eq!(claim_after(missed, claim), expected, "{claim}");
    }
}

#[test]
fn late_commit_makes_a_range_stale() {
    let remote = Remote::start(&[QUEUE_SCHEMA, "ALTER TABLE issues ADD note TEXT"], QUEUE_ROWS);
    let old = remote.create_clone("old");
    old.commit_sql("INSERT INTO issues (id, priority) VALUES (5, 0)");
    let clone = remote.upgrade_to(2);
    clone.sync();
    old.migrate_from_remote();
    old.sync();
    let mut result = ResultSet::default();
    let report = clone.connect_sql().unwrap().execute_script(
        CLAIM_TOP_ISSUE,
        create_claim_options(),
        &mut result,
    );
    assert_eq!((report.unwrap().rerun_count, format_rows(&result).as_str()), (1, "5"));
}

#[test]
fn interactive_claim_fails_when_it_is_stale() {
    let remote = Remote::start(&[QUEUE_SCHEMA], QUEUE_ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    let claim_with = |concurrent_work: &dyn Fn()| {
        let mut connection = clone.connect_sql().unwrap();
        connection.query("BEGIN", &[]).unwrap();
        connection.query(CLAIM_TOP_ISSUE, &[]).unwrap();
        concurrent_work();
        connection.commit_as_claim("claim")
    };
    other.commit_sql("INSERT INTO blockers VALUES (1)");
    assert!(matches!(claim_with(&|| _ = other.sync()), Err(Error::ClaimStale(_))));
    assert!(matches!(claim_with(&|| _ = clone.sync()), Err(Error::Serialization(_))));
    claim_with(&|| ()).unwrap();
    assert_converged(&remote, &[&other, &clone]);
    assert_eq!(other.query("SELECT id FROM issues WHERE owner = 'me'"), "2");
}

#[test]
fn equal_read_modify_writes_conflict() {
    let schema = "CREATE TABLE counters (id INTEGER PRIMARY KEY, n INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO counters VALUES (1, 0), (2, 0)");
    let [first, second] = ["first", "second"].map(|name| remote.create_clone(name));
    for clone in [&first, &second] {
        let mut connection = clone.connect_sql().unwrap();
        for sql in
            ["BEGIN", "SELECT n FROM counters WHERE id = 1", "UPDATE counters SET n = 1", "COMMIT"]
        {
            connection.query(sql, &[]).unwrap();
        }
        clone.commit("increment").unwrap();
    }
    first.sync();
    assert_fails(second.try_sync(), ErrorCode::Conflict);
    let messages = second.list_conflicts().unwrap().into_iter().map(|conflict| conflict.message);
    assert_eq!(Vec::from_iter(messages), ["row id = 1 of counters has concurrent writes to n"]);
}

#[test]
fn claim_that_matches_no_row_is_checked_and_makes_no_commit() {
    let claim = "UPDATE issues SET owner = 'me' WHERE id = 4 AND owner IS NULL";
    assert_eq!(claim_after("UPDATE issues SET owner = NULL", claim), "lost: ");

    let remote = Remote::start(&[QUEUE_SCHEMA], QUEUE_ROWS);
    let clone = remote.create_clone("clone");
    let pending = clone.commit_sql("UPDATE issues SET title = 'pending'");
    let report = clone.run_script(claim, create_claim_options()).unwrap();
    assert_eq!((report.commit, report.push.unwrap().acknowledged_commits), (None, vec![pending]));
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT count(*) FROM anabranch_log"), "2");
}

#[test]
fn writes_that_commute_do_not_make_a_claim_stale() {
    let claim = "UPDATE issues SET owner = 'me' WHERE id = 1 AND owner IS NULL";
    let increment = "UPDATE issues SET view_count = 2 + view_count - 1";
    for (write, expected) in [
        (increment, "won"),
        (
            "INSERT INTO issues (id) VALUES (4) ON CONFLICT DO UPDATE SET view_count = view_count + 1",
            "won",
        ),
        ("INSERT INTO events (kind) VALUES ('claimed')", "rerun"),
        ("INSERT INTO events (kind) VALUES ('claimed') RETURNING id", "rerun"),
        (&format!("{increment} RETURNING view_count"), "rerun"),
        (&format!("{increment} + view_count"), "rerun"),
        ("UPDATE issues SET view_count = 1 - view_count", "rerun"),
    ] {
        let outcome = claim_after(write, &format!("{claim}; {write}"));
        assert_eq!(outcome, format!("{expected}: 1|me, 4|ann"), "{write}");
    }
    assert_eq!(claim_after(increment, &format!("{increment} WHERE view_count < 5")), "lost: 4|ann");
}

#[test]
fn script_runs_again_at_most_eight_times() {
    let remote = Remote::start(&[QUEUE_SCHEMA], QUEUE_ROWS);
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    let mut connection = clone.connect_sql().unwrap();
    let body = std::sync::Arc::new(move |_: &_, _: &_| {
        other.commit_sql("INSERT INTO events (kind) VALUES ('run')");
        other.sync();
        Ok(Value::Null)
    });
    connection.register_function(ExternalFunction {
        name: "push_event".into(),
        argument_count: Some(0),
        body,
    });
    let script = format!("SELECT count(*), push_event() FROM events; {CLAIM_TOP_ISSUE}");
    let result =
        connection.execute_script(&script, create_claim_options(), &mut ResultSet::default());
    assert!(matches!(result, Err(Error::ClaimStale(_))), "{result:?}");
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query("SELECT count(*) FROM events"), "9");
    assert_eq!(clone.query("SELECT count(*) FROM issues WHERE owner = 'me'"), "0");
}

#[test]
fn claim_that_assigns_a_constant_to_a_counter_leaves_that_constant() {
    let schema = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, note TEXT, n INTEGER MERGE SUM)";
    for sql in [
        "UPDATE jobs SET n = 0 WHERE id = 1",
        "UPDATE jobs SET n = 5",
        "UPDATE jobs SET (note, n) = (SELECT 'reset', 0) WHERE id = 1",
        "INSERT INTO jobs VALUES (1, NULL, 0) ON CONFLICT DO UPDATE SET n = excluded.n",
        "REPLACE INTO jobs VALUES (1, NULL, 0)",
    ] {
        let remote = Remote::start(&[schema], "INSERT INTO jobs VALUES (1, NULL, 5)");
        let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        other.claim("UPDATE jobs SET n = n + 2").unwrap();
        if let Err(error) = clone.claim(sql) {
            assert_eq!(error.get_code(), ErrorCode::Conflict, "{sql}");
            clone.sync();
            clone.claim(sql).unwrap();
        }
        other.sync();
        let expected = if sql.ends_with('5') { "5" } else { "0" };
        assert_eq!(other.query("SELECT n FROM jobs"), expected, "{sql}");
    }
}

#[test]
fn claim_with_an_outdated_read_fails_after_a_version_control_function() {
    let schema = "CREATE TABLE tickets (owner TEXT PRIMARY KEY, number INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO tickets VALUES ('cy', 1)");
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN", &[]).unwrap();
    connection.query("SELECT count(*) + 1 FROM tickets", &[]).unwrap();
    other.commit_sql("INSERT INTO tickets VALUES ('bob', 2)");
    other.sync();
    clone.sync();
    connection.query("SELECT anabranch_commit('nothing')", &[]).unwrap();
    connection.query("INSERT INTO tickets VALUES ('ada', 2)", &[]).unwrap();
    assert!(matches!(connection.commit_as_claim("claim"), Err(Error::Serialization(_))));
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT owner FROM tickets WHERE number = 2"), "bob");
}

#[test]
fn claim_guards_the_cells_by_which_a_constraint_skips_or_replaces_a_row() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, note TEXT,
        UNIQUE (a, b), CHECK (a <= b + 1))";
    for (missed, claim, expected) in [
        ("b = 7", "UPDATE OR IGNORE t SET a = 3 WHERE id = 1", "lost: 0|7, 1|0"),
        ("b = 7", "UPDATE OR IGNORE t SET a = 1 WHERE id = 1", "lost: 0|7, 1|0"),
        ("b = 7", "UPDATE OR REPLACE t SET a = 1 WHERE id = 1", "rerun: 1|7, 1|0"),
        ("note = 'unread'", "UPDATE OR IGNORE t SET a = 3 WHERE id = 1", "won: 0|0, 1|0"),
        ("note = 'unread'", "UPDATE OR REPLACE t SET a = 1 WHERE id = 1", "won: 1|0"),
    ] {
        let remote =
            Remote::start(&[schema], "INSERT INTO t (id, a, b) VALUES (1, 0, 0), (2, 1, 0)");
        let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        other.commit_sql(&format!("UPDATE t SET {missed} WHERE id = 1"));
        other.sync();
        let outcome = describe_outcome(clone.run_script(claim, create_claim_options()));
        assert_converged(&remote, &[&other, &clone]);
        let rows = other.query("SELECT a, b FROM t ORDER BY id");
        assert_eq!(format!("{outcome}: {rows}"), expected, "{missed}: {claim}");
    }
}

#[test]
fn claim_guards_the_constraints_of_a_write_that_fails_or_is_rolled_back() {
    let schema = "CREATE TABLE teams (id INTEGER PRIMARY KEY, code TEXT UNIQUE, size INTEGER MERGE SUM,
            capacity INTEGER, CHECK (size <= capacity), UNIQUE (id, capacity));
        CREATE TABLE members (id INTEGER PRIMARY KEY, code TEXT REFERENCES teams (code), seat INTEGER,
            UNIQUE (code, seat));
        CREATE TABLE attempts (id INTEGER PRIMARY KEY)";
    let rows = "INSERT INTO teams VALUES (1, 'a', 5, 5), (2, 'b', 0, 5);
        INSERT INTO members VALUES (1, 'a', 1), (2, 'a', 2)";
    let unrelated =
        "INSERT INTO teams VALUES (9, 'z', 0, 1); INSERT INTO members VALUES (9, 'z', 9)";
    for (attempt, succeeds, missed) in [
        (
            "UPDATE teams SET size = size + 1 WHERE id = 1",
            false,
            "UPDATE teams SET size = size - 1 WHERE id = 1",
        ),
        (
            "UPDATE members SET seat = 1 WHERE id = 2",
            false,
            "UPDATE members SET code = 'b' WHERE id = 2",
        ),
        (
            "INSERT INTO members VALUES (3, 'c', 1)",
            false,
            "UPDATE teams SET code = 'c' WHERE id = 2",
        ),
        ("DELETE FROM teams WHERE id = 1", false, "UPDATE members SET code = 'b'"),
        (
            "UPDATE teams SET size = size + 1 WHERE id = 2",
            true,
            "UPDATE teams SET capacity = 0 WHERE id = 2",
        ),
        (
            "INSERT INTO members VALUES (3, 'a', 3)",
            true,
            "UPDATE members SET seat = 3 WHERE id = 2",
        ),
        ("INSERT INTO members VALUES (3, 'b', 3)", true, "DELETE FROM teams WHERE id = 2"),
        ("DELETE FROM teams WHERE id = 2", true, "INSERT INTO members VALUES (3, 'b', 3)"),
    ] {
        let remote = Remote::start(&[schema], rows);
        let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        for (index, (sql, is_stale)) in [(unrelated, false), (missed, true)].into_iter().enumerate()
        {
            other.commit_sql(sql);
            other.sync();
            let mut connection = clone.connect_sql().unwrap();
            connection.query("BEGIN", &[]).unwrap();
            connection.query("SAVEPOINT attempt", &[]).unwrap();
            assert_eq!(connection.query(attempt, &[]).is_ok(), succeeds, "{attempt}");
            connection.query("ROLLBACK TO attempt", &[]).unwrap();
            connection.query(&format!("INSERT INTO attempts VALUES ({index})"), &[]).unwrap();
            let result = connection.commit_as_claim("claim");
            assert_eq!(
                matches!(result, Err(Error::ClaimStale(_))),
                is_stale,
                "{attempt} after {sql}"
            );
        }
        assert_converged(&remote, &[&other, &clone]);
        assert_eq!(other.query("SELECT id FROM attempts"), "0", "{attempt}");
    }
}

#[test]
fn claim_guards_the_constraints_of_a_write_that_a_later_one_replaces() {
    let schema = "CREATE TABLE teams (id INTEGER PRIMARY KEY, code TEXT UNIQUE, size INTEGER MERGE SUM,
            capacity INTEGER, visits INTEGER MERGE SUM, CHECK (size <= capacity));
        CREATE TABLE members (id INTEGER PRIMARY KEY, code TEXT REFERENCES teams (code), seat INTEGER,
            UNIQUE (code, seat));
        CREATE TABLE attempts (id INTEGER PRIMARY KEY)";
    let rows = "INSERT INTO teams VALUES (1, 'a', 2, 5, 0), (2, 'b', 0, 5, 0);
        INSERT INTO members VALUES (1, 'a', 1), (2, 'a', 2)";
    let insert = ["INSERT INTO members VALUES (3, 'b', 3)", "DELETE FROM members WHERE seat = 3"];
    let seat =
        ["UPDATE members SET seat = 3 WHERE id = 1", "UPDATE members SET seat = 4 WHERE id = 1"];
    let code =
        ["UPDATE teams SET code = 'c' WHERE id = 2", "UPDATE teams SET code = 'b' WHERE id = 2"];
    let grow = "UPDATE teams SET size = size + 2 WHERE id = 1";
    let shrink = "UPDATE teams SET size = size - 2 WHERE id = 1";
    let visit = "UPDATE teams SET visits = visits + 1 WHERE id = 1";
    let increment = "UPDATE teams SET size = size + 1, visits = visits + 1 WHERE id = 1";
    let unrelated =
        "INSERT INTO teams VALUES (9, 'z', 0, 1, 0); INSERT INTO members VALUES (9, 'z', 9)";
    for (writes, missed, is_stale) in [
        (insert, "DELETE FROM teams WHERE id = 2", true),
        (insert, unrelated, false),
        (seat, "INSERT INTO members VALUES (3, 'a', 3)", true),
        (seat, "INSERT INTO members VALUES (3, 'a', 5)", false),
        (code, "INSERT INTO members VALUES (3, 'b', 3)", true),
        (code, "INSERT INTO teams VALUES (3, 'c', 0, 1, 0)", true),
        (code, unrelated, false),
        ([grow, shrink], grow, true),
        ([grow, shrink], "UPDATE teams SET capacity = 3 WHERE id = 1", true),
        ([grow, shrink], visit, false),
        ([visit, visit], increment, false),
        ([visit, grow], increment, false),
        ([grow, visit], increment, false),
    ] {
        let remote = Remote::start(&[schema], rows);
        let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
        other.commit_sql(missed);
        other.sync();
        let mut connection = clone.connect_sql().unwrap();
        for sql in ["BEGIN", writes[0], writes[1], "INSERT INTO attempts VALUES (1)"] {
            connection.query(sql, &[]).unwrap();
        }
        match connection.commit_as_claim("claim") {
            Err(Error::ClaimStale(_)) if is_stale => {}
            Ok(_) if !is_stale => {}
            result => panic!("{writes:?} after {missed}: {:?}", result.map(drop)),
        }
        assert_converged(&remote, &[&other, &clone]);
        assert_eq!(other.query("SELECT count(*) FROM attempts"), if is_stale { "0" } else { "1" });
    }
}

#[test]
fn claim_that_counts_commits_is_stale_after_one_without_writes() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)";
    let remote = Remote::start(&[schema], "INSERT INTO t VALUES (1, 0), (2, 0)");
    let [other, clone] = ["other", "clone"].map(|name| remote.create_clone(name));
    for (query, expected) in [
        ("SELECT count(*) FROM anabranch_log", 1),
        ("SELECT commit_count FROM anabranch_status", 1),
        ("SELECT commit_count FROM anabranch_branches", 1),
        ("SELECT count(*) FROM anabranch_diff('t', 'HEAD~1', 'HEAD')", 1),
        ("SELECT root_hash, schema_version FROM anabranch_status", 0),
        ("SELECT name FROM anabranch_branches", 0),
    ] {
        clone.sync();
        // The clone's own commits, pushed or not, are no unseen ones.
        clone.claim("UPDATE t SET n = n + 1 WHERE id = 1").unwrap();
        clone.commit_sql("UPDATE t SET n = n + 1 WHERE id = 1");
        let claim = format!("{query}; UPDATE t SET n = n + 1 WHERE id = 1");
        assert_eq!(clone.claim(&claim).unwrap().rerun_count, 0, "{query}");
        assert!(other.claim("UPDATE t SET n = 0 WHERE id = 2").unwrap().commit.is_some());
        assert_eq!(clone.claim(&claim).unwrap().rerun_count, expected, "{query}");
    }
}
