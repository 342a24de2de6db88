//! Clones with very many or very large unpushed commits.

use anabranch_client::{ConflictPolicy, ErrorCode, Options, ResetMode, Side};
use anabranch_server::Limits;

use crate::support::{INCREMENT, Remote, TestClone, assert_converged, assert_fails, start_node};

const VIEW_COUNT: &str = "SELECT view_count FROM issues WHERE id = 'a'";

#[test]
fn any_number_of_failed_syncs_can_be_settled_and_delivered() {
    const COMMIT_COUNT: u64 = 1100;
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut credentials = remote.cluster.get_credentials();
    credentials.token.push('0');
    let options = Options { credentials: Some(credentials), ..remote.get_options() };
    let unauthorized = remote.open_clone("clone", options);
    for _ in 0..COMMIT_COUNT {
        unauthorized.commit_sql(INCREMENT);
        assert_fails(unauthorized.try_sync(), ErrorCode::Unauthorized);
    }
    clone.reset("HEAD~1", ResetMode::Hard).unwrap();
    assert_eq!(clone.count_unpushed(), COMMIT_COUNT - 1);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query(VIEW_COUNT), (COMMIT_COUNT - 1).to_string());
}

const BLOB_SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)";

/// Makes `count` commits of 3 MiB each.
fn commit_blobs(clone: &TestClone, count: u32) {
    for id in 1..=count {
        clone.commit_sql(&format!("INSERT INTO t VALUES ({id}, zeroblob(3 << 20))"));
    }
}

#[test]
fn backlog_above_the_limit_of_a_tree_value_passes_through_pull_migrate_and_merge() {
    let migrations = [BLOB_SCHEMA, "CREATE TABLE unrelated (id TEXT PRIMARY KEY)"];
    let remote = Remote::start(&migrations, "INSERT INTO t VALUES (0, NULL)");
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    clone.create_branch("topic", None, true).unwrap();
    commit_blobs(&clone, 24);
    clone.switch_branch("main").unwrap();
    assert_eq!(clone.merge("topic", ConflictPolicy::Stop).unwrap().merged_commit_count, 24);
    other.commit_sql("UPDATE t SET body = x'0a'");
    other.sync();
    assert_eq!(clone.try_pull().unwrap().pulled_commit_count, 1);
    assert_eq!(clone.query_at("HEAD~4", "SELECT count(*) FROM t"), "21");
    remote.upgrade_to(2);
    clone.migrate_from_remote();
    assert_converged(&remote, &[&clone]);
    let expected = format!("25|{}", 24 * (3 << 20) + 1);
    assert_eq!(clone.query("SELECT count(*), sum(length(body)) FROM t"), expected);
}

/// Starts a remote that cannot take more than 12.8 MiB of commits in one request.
fn start_small_remote(schema: &str, rows_sql: &str) -> Remote {
    let limits = Limits { request_memory_mib: 128, cache_mib: 64, ..Limits::default() };
    Remote::start_on(start_node(limits), &[schema], rows_sql)
}

#[test]
fn conflicts_throughout_a_backlog_that_exceeds_one_request_are_resolved_and_delivered() {
    let schema = format!(
        "{BLOB_SCHEMA}; CREATE TABLE s (id INTEGER PRIMARY KEY, name TEXT, n INTEGER MERGE SUM)"
    );
    let cases = [
        (false, Some(Side::Theirs), "remote|9"),
        (false, Some(Side::Ours), "backlog 9|9"),
        (false, None, "chosen|109"),
        (true, Some(Side::Theirs), "backlog 9|9"),
        (true, Some(Side::Ours), "remote|9"),
    ];
    for (is_branch, side, expected) in cases {
        let remote = start_small_remote(&schema, "INSERT INTO s VALUES (0, '', 0)");
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        other.commit_sql("UPDATE s SET name = 'remote'");
        other.sync();
        clone.create_branch("topic", None, is_branch).unwrap();
        for id in 1..=9 {
            clone.commit_sql(&format!(
                "INSERT INTO t VALUES ({id}, zeroblob(3 << 20));
                 UPDATE s SET name = 'backlog {id}', n = n + 1"
            ));
        }
        if is_branch {
            clone.switch_branch("main").unwrap();
            clone.sync();
            assert_fails(clone.merge("topic", ConflictPolicy::Stop), ErrorCode::Conflict);
        } else {
            assert_fails(clone.try_sync(), ErrorCode::Conflict);
        }
        match side {
            Some(side) => clone.resolve(side, None, &[]),
            None => clone.resolve_with_sql("UPDATE s SET name = 'chosen', n = n + 100"),
        }
        .unwrap();
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(other.query("SELECT name, n FROM s"), expected);
        assert_eq!(other.query("SELECT count(*) FROM t"), "9");
        assert_eq!(other.get_status().unwrap().commit_count, 12);
    }
}

#[test]
fn claim_follows_a_backlog_that_exceeds_one_request() {
    let remote = start_small_remote(BLOB_SCHEMA, "INSERT INTO t VALUES (0, NULL)");
    let clone = remote.create_clone("clone");
    commit_blobs(&clone, 6);
    clone.claim("UPDATE t SET body = x'01' WHERE id = 0 AND body IS NULL").unwrap();
    assert_eq!(remote.create_clone("other").query("SELECT count(body) FROM t"), "7");
}

#[test]
fn small_commits_to_large_rows_are_pushed_in_as_many_requests_as_the_remote_needs() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, body BLOB)";
    let rows = "INSERT INTO t WITH RECURSIVE series (i) AS
                  (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 40)
                SELECT i, 0, zeroblob((1 << 20) + i) FROM series";
    let remote = start_small_remote(schema, rows);
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    let client = remote.cluster.create_client("tracker");
    let count_entries = || client.get_database_status().unwrap().branches[0].tip.index;
    let initial_count = count_entries();
    for id in 1..=40 {
        clone.commit_sql(&format!("UPDATE t SET n = 1 WHERE id = {id}"));
    }
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT sum(n) FROM t"), "40");
    assert!((3..10).contains(&(count_entries() - initial_count)));
}

#[test]
fn identical_insert_at_the_start_of_a_long_backlog_stays_a_row_of_its_own() {
    let schema = format!(
        "{BLOB_SCHEMA}; CREATE TABLE e (id UUID PRIMARY KEY, n INTEGER,
                                        CONTENT KEY id FROM (n) ON DUPLICATE KEEP)"
    );
    let remote = start_small_remote(&schema, "INSERT INTO t VALUES (0, NULL)");
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    // The remote separates the rows of a small batch itself, and leaves a large one to the clone.
    for (first, last, pulls_first) in [(1, 1, false), (2, 2, true), (3, 2000, false)] {
        let insert = format!(
            "INSERT INTO e (n) WITH RECURSIVE series (i) AS
               (SELECT {first} UNION ALL SELECT i + 1 FROM series WHERE i < {last}) SELECT i FROM series"
        );
        other.commit_sql(&insert);
        other.sync();
        clone.commit_sql(&format!("{insert}; DELETE FROM t"));
        commit_blobs(&clone, 6);
        if pulls_first {
            clone.try_pull().unwrap();
        }
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(other.query("SELECT count(*) FROM e"), (2 * last).to_string());
    }
}

#[test]
fn sql_resolution_of_a_constraint_is_delivered_with_the_first_request_of_a_backlog() {
    let schema = format!(
        "{BLOB_SCHEMA}; CREATE TABLE s (id INTEGER PRIMARY KEY, slug TEXT UNIQUE,
           parent_id INTEGER REFERENCES s, n INTEGER MERGE SUM CHECK (n >= 0))"
    );
    let decrement = "UPDATE s SET n = n - 4";
    for (theirs, ours, resolution, expected) in [
        (
            "DELETE FROM s",
            "INSERT INTO s VALUES (2, 'b', 1, 0)",
            "INSERT INTO s VALUES (1, 'restored', NULL, 3)",
            "restored|3, b|0",
        ),
        (
            "UPDATE s SET slug = 'b'",
            "INSERT INTO s VALUES (2, 'b', 1, 0)",
            "UPDATE s SET slug = 'c', n = n + 1 WHERE id = 1",
            "c|6, b|0",
        ),
        (decrement, decrement, "UPDATE s SET n = 1", "a|1"),
    ] {
        let remote = start_small_remote(&schema, "INSERT INTO s VALUES (1, 'a', NULL, 5)");
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        other.commit_sql(theirs);
        other.sync();
        clone.commit_sql(ours);
        commit_blobs(&clone, 7);
        assert_fails(clone.try_sync(), ErrorCode::Conflict);
        assert_eq!(clone.resolve_with_sql(resolution).unwrap().remaining_count, 0);
        assert_converged(&remote, &[&clone, &other]);
        assert_eq!(other.query("SELECT slug, n FROM s ORDER BY id"), expected);
    }
}

#[test]
fn resolution_of_more_bytes_than_one_request_has_is_delivered() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB, priority INTEGER MERGE MAX)";
    let format_insert = |length: u32, priority: u32| {
        format!(
            "WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 40)
             INSERT INTO t SELECT n, zeroblob({length}), {priority} FROM s"
        )
    };
    let cases = [(None, "500001|1"), (Some("UPDATE t SET body = zeroblob(500000)"), "500000|2")];
    for (sql, expected) in cases {
        let remote = start_small_remote(schema, "INSERT INTO t VALUES (0, zeroblob(500000), 0)");
        let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
        other.commit_sql(&format_insert(500_000, 2));
        other.sync();
        clone.commit_sql(&format_insert(500_001, 1));
        assert_fails(clone.try_pull(), ErrorCode::Conflict);
        let report = match sql {
            Some(sql) => clone.resolve_with_sql(sql),
            None => clone.resolve(Side::Ours, None, &[]),
        };
        assert_eq!(report.unwrap().remaining_count, 0);
        assert_converged(&remote, &[&clone, &other]);
        let rows = other.query("SELECT DISTINCT length(body), priority FROM t WHERE id > 0");
        assert_eq!(rows, expected);
    }
}

#[test]
fn small_commit_is_delivered_after_many_rewrites_of_a_large_cell() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, status TEXT, body TEXT)";
    let select = "SELECT status, substr(body, 1, 2), length(body) FROM t";
    let remote = start_small_remote(schema, "INSERT INTO t VALUES (1, 'open', '')");
    let [other, status_writer, body_writer] =
        ["other", "status", "body"].map(|name| remote.create_clone(name));
    status_writer.commit_sql("UPDATE t SET status = 'closed'");
    body_writer.commit_sql("UPDATE t SET body = 'ours'");
    for index in 10..35 {
        other.commit_sql(&format!("UPDATE t SET body = printf('{index}%.*c', 1000000, 'x')"));
        other.sync();
    }
    status_writer.sync();
    assert_eq!(status_writer.query(select), "closed|34|1000002");
    // The value that the revert exposes is one that a later write had superseded.
    other.revert("HEAD").unwrap();
    other.sync();
    assert_fails(body_writer.try_sync(), ErrorCode::Conflict);
    body_writer.resolve(Side::Theirs, None, &[]).unwrap();
    assert_converged(&remote, &[&body_writer, &status_writer, &other]);
    assert_eq!(other.query(select), "closed|33|1000002");
}

#[test]
fn large_values_of_one_push_all_count_under_a_merge_rule() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT MERGE MAX)";
    let remote = Remote::start(&[schema], "INSERT INTO t VALUES (1, '')");
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    other.commit_sql("UPDATE t SET body = '5'");
    other.sync();
    clone.sync();
    // The last value is below the one that the clone had pulled, and still replaces it.
    for digit in [6, 7, 8, 2, 1] {
        clone.commit_sql(&format!("UPDATE t SET body = printf('{digit}%.*c', 600000, 'x')"));
    }
    other.commit_sql("INSERT INTO t VALUES (2, '')");
    other.sync();
    assert_converged(&remote, &[&clone, &other]);
    assert_eq!(other.query("SELECT substr(body, 1, 2) FROM t WHERE id = 1"), "1x");
}

#[test]
fn page_of_compressible_entries_has_a_bounded_decoded_size() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for index in 0..30 {
        clone.commit_sql(&format!(
            "UPDATE issues SET title = printf('%0500000d', {index}) WHERE id = 'a'"
        ));
        clone.sync();
    }
    let client = remote.cluster.create_client("tracker");
    let last_index = client.get_database_status().unwrap().branches[0].tip.index;
    let entry_count = client.get_entries("main", last_index - 28..=last_index).unwrap().len();
    // Each entry has the 1 MB of its old and its new value, and each block has two entries.
    assert!(entry_count <= 18, "{entry_count}");
}
