//! Version control from SQL, and the history of one row.

use anabranch_client::{Error, ErrorCode, SchemaVersion, ScriptOptions, TransactionStatus};
use anabranch_protocol::DEFAULT_BRANCH;

use crate::support::{Remote, assert_fails, format_rows, run_with_both_stores};

#[test]
fn tables_describe_the_transaction_and_commit_is_a_part_of_it() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connection = clone.connect_sql().unwrap();
    let mut query = |sql: &str| format_rows(&connection.query(sql, &[]).unwrap());
    let status_query = "SELECT dirty, changed_tables, unpushed_commit_count FROM anabranch_status";
    for (ending, expected_status) in [("ROLLBACK", "false|[]|0"), ("COMMIT", "false|[]|1")] {
        query("BEGIN");
        query("UPDATE issues SET title = 'New' WHERE id = 'a'");
        assert_eq!(query(status_query), r#"true|["issues"]|0"#);
        assert_eq!(
            query("SELECT key, kind, before, after FROM anabranch_diff('issues')"),
            r#"{"id":"a"}|update|{"title":""}|{"title":"New"}"#
        );
        let id = query("SELECT anabranch_commit('Set ' || 'title')");
        assert_eq!(
            query("SELECT id, message FROM anabranch_log LIMIT 1"),
            format!("{id}|Set title")
        );
        query(ending);
        assert_eq!(clone.query(status_query), expected_status);
    }
    assert_eq!(query("SELECT anabranch_commit('Nothing') AS id"), "NULL");
    assert_eq!(
        query("SELECT after ->> 'title' FROM anabranch_diff(NULL, 'HEAD~1', 'HEAD')"),
        "New"
    );
    assert_eq!(query("SELECT version, published FROM anabranch_migrations"), "1|true");
    assert_eq!(query("SELECT name FROM anabranch_remotes"), "origin");
    assert_fails(
        connection.query("SELECT * FROM anabranch_log('absent')", &[]),
        ErrorCode::NotFound,
    );
}

#[test]
fn functions_sync_resolve_migrate_and_merge() {
    let remote = Remote::start_tracker();
    let (first, second) = (remote.create_clone("first"), remote.create_clone("second"));
    for (clone, title) in [(&first, "First"), (&second, "Second")] {
        clone
            .run_sql(&format!("UPDATE issues SET title = '{title}'; SELECT anabranch_commit('x')"));
    }
    assert!(first.query("SELECT anabranch_push()").starts_with(r#"{"acknowledged_commits":[""#));
    let mut connection = second.connect_sql().unwrap();
    assert_fails(connection.query("SELECT anabranch_sync()", &[]), ErrorCode::Conflict);
    assert_fails(connection.query("SELECT anabranch_resolve('ours', NULL)", &[]), ErrorCode::Sql);
    let mut query = |sql: &str| format_rows(&connection.query(sql, &[]).unwrap());
    assert_eq!(
        query("SELECT key ->> 'id', columns, theirs ->> 'title' FROM anabranch_conflicts"),
        r#"a|["title"]|First, b|["title"]|First"#
    );
    query("SELECT anabranch_resolve('ours', 'issues', 'a')");
    query("SELECT anabranch_resolve('theirs')");
    query("SELECT anabranch_sync()");
    first.run_sql("SELECT anabranch_pull(); DELETE FROM issues WHERE title = 'First'");
    assert_eq!(first.query("SELECT id, title FROM issues"), "a|Second");

    remote.upgrade_to(2);
    assert!(query("SELECT anabranch_migrate()").starts_with(r#"{"applied":[2]"#));
    for sql in [
        "SELECT anabranch_create_branch('topic')",
        "SELECT anabranch_switch('topic')",
        "INSERT INTO issues (id) VALUES ('c')",
        "SELECT anabranch_commit('Add c')",
        "SELECT anabranch_switch('main')",
    ] {
        query(sql);
    }
    let fast_forward = r#"{"merged_commit_count":1,"resolved_conflict_count":0,"commit":null}"#;
    assert_eq!(query("SELECT anabranch_merge('topic')"), fast_forward);
    assert_eq!(query("SELECT name, current FROM anabranch_branches"), "main|true, topic|false");
    assert_eq!(query("SELECT id FROM issues"), "a, b, c");
}

#[test]
fn functions_are_refused_where_they_could_not_be_atomic() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let root = clone.get_root();
    let options = ScriptOptions::default();
    assert_fails(
        clone.run_script("DELETE FROM events; SELECT anabranch_sync()", options),
        ErrorCode::Usage,
    );
    assert_fails(clone.claim("DELETE FROM events; SELECT anabranch_commit('x')"), ErrorCode::Usage);
    for sql in [
        "SELECT anabranch_commit(id) FROM issues",
        "UPDATE issues SET title = anabranch_sync()",
        "SELECT anabranch_commit()",
        "SELECT anabranch_sync('both')",
        "SELECT anabranch_switch('a', 'b')",
    ] {
        assert_fails(clone.run_script(sql, options), ErrorCode::Sql);
    }
    assert_eq!(clone.get_root(), root);

    let local = remote.init("local");
    for sql in [
        "CREATE VIEW v AS SELECT anabranch_commit('x')",
        "CREATE TABLE t (a TEXT CHECK (anabranch_commit(a) IS NULL))",
        "CREATE TABLE t (a TEXT DEFAULT (anabranch_commit('x')))",
    ] {
        assert!(local.run_script(sql, options).is_err(), "{sql}");
    }

    let mut connection = clone.connect_sql().unwrap();
    connection.query("BEGIN READ ONLY", &[]).unwrap();
    let result = connection.query("SELECT anabranch_sync()", &[]);
    assert!(matches!(result, Err(Error::ReadOnlyTransaction)));
    for sql in ["ROLLBACK", "BEGIN", "SELECT anabranch_sync()", "SELECT * FROM issues"] {
        connection.query(sql, &[]).unwrap();
    }
    assert_eq!(connection.get_transaction_status(), TransactionStatus::Open);
    assert_fails(connection.query("SELECT anabranch_sync()", &[]), ErrorCode::Usage);
}

#[test]
fn serializable_transactions_have_no_write_skew() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut connections = [(); 2].map(|()| clone.connect_sql().unwrap());
    for (connection, id) in connections.iter_mut().zip(["a", "b"]) {
        connection.query("BEGIN ISOLATION LEVEL SERIALIZABLE", &[]).unwrap();
        let sql = "UPDATE issues SET status = 'closed'
                   WHERE id = $1 AND NOT EXISTS (SELECT 1 FROM issues WHERE status = 'closed')";
        connection.query(sql, &[id.into()]).unwrap();
    }
    connections[0].query("COMMIT", &[]).unwrap();
    assert!(matches!(connections[1].query("COMMIT", &[]), Err(Error::Serialization(_))));
}

#[test]
fn row_history_crosses_a_rekey() {
    run_with_both_stores(|remote| {
        let (old, stashing) = (remote.create_clone("old"), remote.create_clone("stashing"));
        old.commit_sql(
            "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
             INSERT INTO events SELECT 'bulk-' || i, 'issue-' || i, 'created' FROM n",
        );
        old.sync();
        stashing.sync();
        stashing.run_sql("UPDATE events SET kind = 'edited' WHERE id = 'bulk-7'");
        remote.upgrade_to(2);
        stashing.migrate_from_remote();
        stashing.commit("Stashed edit").unwrap();
        stashing.commit_sql("UPDATE events SET kind = 'closed' WHERE issue_id = 'issue-7'");
        stashing.sync();

        let sql = "SELECT substr(message, 1, 12), schema_version, length(key ->> 'id'), h.kind,
                     after ->> 'kind'
                   FROM events, anabranch_history('events', events.id) h WHERE issue_id = 'issue-7'";
        let expected = "UPDATE event|2|36|update|closed, Stashed edit|1|6|update|edited, \
                        WITH RECURSI|1|6|insert|created";
        assert_eq!(stashing.query(sql), expected);
        assert_eq!(remote.create_clone("new").query(sql), expected);
        let client = stashing.get_remote_client(None).unwrap();
        client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), true).unwrap();
        assert_eq!(remote.create_clone("after-retirement").query(sql), expected);
        assert_eq!(old.query("SELECT count(*) FROM anabranch_history('events', 'absent')"), "0");
        assert_fails(old.read_row_history(None, "leases", &["a"]).map(drop), ErrorCode::Usage);
    });
}

#[test]
fn cells_that_a_history_or_a_diff_returns_count_as_read() {
    let schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)";
    for (query, outcome) in [
        ("after FROM anabranch_history('accounts', 1)", " => conflict"),
        ("after FROM anabranch_diff('accounts', 'HEAD~1', 'HEAD')", " => conflict"),
        ("after FROM anabranch_history('accounts', 2)", ""),
        ("author FROM anabranch_history('accounts', 1)", ""),
        ("count(*) FROM anabranch_diff()", ""),
    ] {
        for sql in [
            format!("SELECT {query}; UPDATE accounts SET balance = 90 WHERE id = 1"),
            format!("UPDATE accounts SET balance = length((SELECT {query})) WHERE id = 1"),
        ] {
            let script = format!("a push {sql}\nb commit {sql}\nb sync{outcome}");
            crate::scenario::run_scenario(
                schema,
                "INSERT INTO accounts VALUES (1, 100), (2, 0)",
                &script,
            );
        }
    }
}

#[test]
fn parent_in_the_log_is_a_revision() {
    let remote =
        Remote::start(&["CREATE TABLE t (id INTEGER PRIMARY KEY)"], "INSERT INTO t VALUES (1)");
    let [clone, other] = ["clone", "other"].map(|name| remote.create_clone(name));
    other.commit_sql("INSERT INTO t VALUES (2)");
    clone.commit_sql("INSERT INTO t VALUES (3)");
    let parent = clone.query("SELECT parents ->> 0 FROM anabranch_log LIMIT 1");
    assert_eq!(clone.query_at(&parent, "SELECT id FROM t"), "1");
    let query =
        "SELECT key FROM anabranch_log c, anabranch_diff('t', c.parents ->> 0, c.id) ORDER BY 1";
    assert_eq!(clone.query(query), r#"{"id":1}, {"id":3}"#);
    other.sync();
    clone.sync();
    assert_eq!(remote.create_clone("new").query_at(&parent, "SELECT id FROM t"), "1");
}

#[test]
fn equal_content_from_a_diff_is_one_row() {
    let schema = "CREATE TABLE issues (state TEXT PRIMARY KEY);
        CREATE TABLE events (id UUID, state TEXT, CONTENT KEY id)";
    let sql =
        "INSERT INTO events (state) SELECT after ->> 'state' FROM anabranch_diff(NULL, 'HEAD~1')";
    let script = format!("a push {sql}\nb push {sql}\nremote SELECT state FROM events => open");
    crate::scenario::run_scenario(schema, "INSERT INTO issues VALUES ('open')", &script);
}
