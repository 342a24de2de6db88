//! The delivery of a lazy clone's work after the remote has lost everything that it was based on.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anabranch_client::{ConflictPolicy, ErrorCode, Options, Side};
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;

use super::{MIGRATIONS, create_lazy_clone, format_rows, remove_cache};
use crate::support::{Remote, SWITCH, assert_fails};

const ROW_COUNT: usize = 12_000;
const NAMES: [&str; 7] =
    ["pending", "bulk", "uncommitted", "conflicting", "unacknowledged", "claiming", "mixed"];

/// Every kind of work adds its own power of ten to one counter, so the sum shows how often each arrived.
fn format_increment(name: &str) -> String {
    let amount = 10_u64.pow(NAMES.iter().position(|it| *it == name).unwrap() as u32);
    format!("UPDATE issues SET view_count = view_count + {amount} WHERE id = 1")
}

/// Syncs the clone `name`, and returns it to its state while the request was in flight.
fn lose_acknowledgement(remote: &Remote, name: &str) {
    let path = remote.get_path(name).join(".anabranch/state");
    let (watched_path, in_flight) = (path.clone(), Arc::new(Mutex::new(None)));
    let captured = Arc::clone(&in_flight);
    // The first chunks arrive with the reply to the push.
    let capture_state = move |_: &mut _, _| {
        captured.lock().unwrap().get_or_insert_with(|| std::fs::read(&watched_path).unwrap());
        Ok(())
    };
    remote
        .open_clone(
            name,
            Options { reply_filter: Some(Arc::new(capture_state)), ..remote.get_options() },
        )
        .sync();
    std::fs::write(path, in_flight.lock().unwrap().take().unwrap()).unwrap();
}

fn check_delivery(has_upgrades: bool) {
    let limits = Limits { root_rebuild_commit_count: 0, cache_mib: 64, ..Limits::default() };
    let cluster = TestCluster::start_for_failover_with(3, limits);
    let mut remote = Remote::start_on(cluster, &MIGRATIONS, &format_rows(ROW_COUNT));
    let writer = remote.open_clone("founder", remote.get_options());
    // This replaces every leaf of the issues, so that each clone's root has leaves of its own.
    let rewrite_issues = |text: &str| {
        writer.commit_sql(&format!("UPDATE issues SET title = '{text}' WHERE id % 10 = 0"));
        writer.sync();
    };
    for name in NAMES {
        rewrite_issues(name);
        create_lazy_clone(&remote, name);
    }
    let open = |remote: &Remote, name| remote.open_clone(name, remote.get_options());
    for name in ["pending", "conflicting", "unacknowledged", "mixed"] {
        open(&remote, name).commit_sql(&format_increment(name));
    }
    let bulk_update = "UPDATE comments SET text = text || '+'";
    open(&remote, "bulk").commit_sql(&format!("{bulk_update}; {}", format_increment("bulk")));
    open(&remote, "uncommitted").run_sql(&format_increment("uncommitted"));
    open(&remote, "conflicting").commit_sql("UPDATE issues SET title = 'ours' WHERE id = 20");
    open(&remote, "mixed").run_sql("UPDATE events SET kind = 'edited' WHERE id = 'e7'");
    lose_acknowledgement(&remote, "unacknowledged");
    assert_eq!(open(&remote, "unacknowledged").count_unpushed(), 1);

    let claim = "UPDATE issues SET assignee = 'claiming' WHERE id = 2 AND assignee IS NULL";
    let claim = format!("{claim}; {}", format_increment("claiming"));
    open(&remote, "claiming").query("SELECT * FROM issues WHERE id < 3");
    (0..3).for_each(|index| remote.cluster.stop_node(index));
    let retry_timeout = Some(Duration::from_millis(100));
    let claiming = remote.open_clone("claiming", Options { retry_timeout, ..remote.get_options() });
    assert_fails(claiming.claim(&claim), ErrorCode::Unavailable);
    assert!(claiming.get_status_without_root().unwrap().claim_in_doubt.is_some());
    (0..3).for_each(|index| remote.cluster.start_node(index));

    rewrite_issues("last");
    writer.commit_sql("UPDATE comments SET issue_id = 5 WHERE id % 10 = 0");
    writer.sync();
    if has_upgrades {
        writer.migrate_to(3);
        writer.push(SWITCH).unwrap();
    }
    remote.cluster.expire_roots();
    let leader = remote.cluster.wait_until_serving();
    remote.cluster.kill_node(leader);
    remote.cluster.wait_until_serving();

    let clones = NAMES.map(|name| {
        remove_cache(&open(&remote, name));
        open(&remote, name)
    });
    for clone in &clones {
        let read = clone.connect_sql().unwrap().query("SELECT max(title) FROM issues", &[]);
        assert_fails(read, ErrorCode::RootExpired);
    }
    for (name, clone) in std::iter::zip(NAMES, &clones) {
        // The remote refuses a claim of an older version, which is then made again.
        let is_claim_refused = name == "claiming" && has_upgrades;
        if is_claim_refused {
            assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
            assert_eq!(clone.get_status_without_root().unwrap().claim_in_doubt, None);
            // An accepted claim gives that error too, so the first complete sync reports the loss.
            let result = clone.migrate_and_sync(None, ConflictPolicy::Stop);
            assert!(matches!(result, Err(anabranch_client::Error::ClaimLost(_))), "{result:?}");
        }
        let result = clone.migrate_and_sync(None, ConflictPolicy::Choose(Side::Ours));
        result.unwrap_or_else(|error| panic!("{name}: {error}"));
        if is_claim_refused {
            clone.claim(&claim).unwrap();
        }
        if clone.get_status_without_root().unwrap().is_dirty {
            clone.commit_sql("SELECT 1");
        }
        clone.sync();
    }
    let full = remote.create_clone("full");
    assert_eq!(full.query("SELECT view_count FROM issues WHERE id = 1"), "1111111");
    assert_eq!(full.query("SELECT assignee FROM issues WHERE id = 2"), "claiming");
    assert_eq!(full.query("SELECT title FROM issues WHERE id IN (10, 20)"), "last, ours");
    assert_eq!(full.query("SELECT issue_id FROM events WHERE kind = 'edited'"), "7");
    let edited_comments = "SELECT count(*) FROM comments WHERE text = 'comment ' || id || '+'";
    assert_eq!(full.query(edited_comments), ROW_COUNT.to_string());
    for clone in &clones {
        clone.sync();
        assert_eq!(clone.get_root(), full.get_root());
    }
}

#[test]
fn work_arrives_once_after_every_root_has_expired_and_the_leader_was_killed() {
    check_delivery(false);
}

#[test]
fn work_on_expired_roots_also_arrives_once_through_two_upgrades() {
    check_delivery(true);
}
