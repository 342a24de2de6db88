//! Statements and merges that the remote repeats, so that their reads take few requests.

use anabranch_client::{Credentials, Options};
use anabranch_protocol::{Role, TokenRestrictions};

use super::{create_lazy_clone, remove_cache, start_remote};
use crate::support::{Remote, SWITCH, TestClone};

const JOIN: &str =
    "SELECT count(*), max(issues.title) FROM comments JOIN issues ON issues.id = issue_id
                    WHERE comments.id BETWEEN 1000 AND 1100";

/// Returns the number of requests of `operation` in a new process, and the bytes that they send.
fn measure_requests(
    remote: &Remote,
    options: Options,
    operation: impl FnOnce(&TestClone),
) -> (u64, u64) {
    let clone = remote.open_clone("agent", options);
    operation(&clone);
    let client = clone.get_remote_client(None).unwrap();
    (client.get_request_count(), client.get_bytes_sent())
}

#[test]
fn join_and_script_take_few_requests_also_with_a_token_for_one_database() {
    let remote = start_remote(30_000);
    let (clone, full) = (create_lazy_clone(&remote, "agent"), remote.create_clone("full"));
    let restrictions = TokenRestrictions { database: Some("tracker".into()), ..Default::default() };
    let client = full.get_remote_client(None).unwrap();
    let (token, _) =
        client.create_restricted_token(Role::Read, "agent", None, restrictions).unwrap();
    let credentials = Some(Credentials { token, ..remote.cluster.get_credentials() });
    for options in [remote.get_options(), Options { credentials, ..remote.get_options() }] {
        remove_cache(&clone);
        let join = |clone: &TestClone| assert_eq!(clone.query(JOIN), full.query(JOIN));
        assert_eq!(measure_requests(&remote, options.clone(), join).0, 2);
        let script = "UPDATE issues SET priority = 0 WHERE slug = 'slug-20000';
                      UPDATE comments SET issue_id = 25000 WHERE id = 15000";
        assert_eq!(measure_requests(&remote, options, |it| it.run_sql(script)).0, 1);
    }
}

#[test]
fn trace_of_a_script_has_the_lineage_that_its_commit_reads() {
    let remote = start_remote(30_000);
    let writer = remote.open_clone("founder", remote.get_options());
    writer.migrate_to(3);
    writer.push(SWITCH).unwrap();
    let clone = create_lazy_clone(&remote, "agent");
    let script = "UPDATE issues SET title = 'edited' WHERE id = 20000;
                  UPDATE events SET kind = 'edited' WHERE issue_id = 20000";
    assert_eq!(
        measure_requests(&remote, remote.get_options(), |it| _ = it.commit_sql(script)).0,
        1
    );
    clone.sync();
    writer.sync();
    assert_eq!(writer.query("SELECT issue_id FROM events WHERE kind = 'edited'"), "20000");
}

#[test]
fn statement_that_names_a_local_table_is_not_sent() {
    let remote = start_remote(3000);
    let clone = create_lazy_clone(&remote, "agent");
    let secret = "secret ".repeat(4000);
    let measure_sent_bytes = |table: &str| {
        remove_cache(&clone);
        let sql = format!("SELECT '{secret}', * FROM ({JOIN}), (SELECT count(*) FROM {table})");
        measure_requests(&remote, remote.get_options(), |it| drop(it.query(&sql))).1 as usize
    };
    assert!(measure_sent_bytes("events") > secret.len());
    assert!(measure_sent_bytes("\"Leases\"") < secret.len());
}

#[test]
fn merge_that_is_too_large_for_a_trace_does_not_make_a_request_for_each_row() {
    let remote = start_remote(30_000);
    let (clone, writer) = (create_lazy_clone(&remote, "agent"), remote.create_clone("writer"));
    clone.commit_sql("UPDATE issues SET body = body || body WHERE id % 5 = 0");
    for number in 0..30 {
        writer
            .commit_sql(&format!("UPDATE issues SET title = '{number}' WHERE id % 30 = {number}"));
        writer.sync();
    }
    let (request_count, _) =
        measure_requests(&remote, remote.get_options(), |it| _ = it.try_pull().unwrap());
    assert!(request_count < 100, "{request_count}");
    let sql = "SELECT sum(length(body)), sum(title) FROM issues";
    let merged = clone.query(sql);
    clone.sync();
    writer.sync();
    assert_eq!(merged, writer.query(sql));
}
