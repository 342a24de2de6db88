//! Clones with very many or very large unpushed commits.

use anabranch_client::{ConflictPolicy, ErrorCode, Options, ResetMode};

use crate::support::{INCREMENT, Remote, TestClone, assert_converged, assert_fails};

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
        clone.commit_sql(&format!("INSERT INTO t VALUES ({id}, randomblob(3 << 20))"));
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
