//! Pushing and pulling at one schema version.

mod claims_in_doubt;
mod remotes;
mod repeated_commits;

use anabranch_client::{ConflictPolicy, ErrorCode, PushOptions, ScriptOptions};
use anabranch_server::{back_up_database, restore_database};

use crate::support::{Remote, assert_converged, assert_fails, run_with_both_stores};

const INSERT_MANY_EVENTS: &str = "INSERT INTO events WITH RECURSIVE n(i) AS \
     (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) SELECT 'n' || i, 'a', 'k' || i FROM n";

#[test]
fn concurrent_commits_merge_by_cell_without_a_pull_first() {
    run_with_both_stores(|remote| {
        let (left, right) = (remote.create_clone("left"), remote.create_clone("right"));
        left.commit_sql("UPDATE issues SET title = 'L', view_count = view_count + 2, updated_at = 9 WHERE id = 'a'");
        let id = right.commit_sql("UPDATE issues SET status = 'done', view_count = view_count + 3, updated_at = 5 WHERE id = 'a'");
        assert_eq!(left.sync().pulled_commit_count, 0);
        let report = right.sync();
        assert_eq!((report.acknowledged_commits, report.pulled_commit_count), (vec![id], 1));
        assert_eq!(
            right.query("SELECT title, status, view_count, updated_at FROM issues WHERE id = 'a'"),
            "L|done|5|9"
        );
        assert_converged(remote, &[&left, &right]);
    });
}

#[test]
fn pull_keeps_unpushed_commits_uncommitted_changes_and_local_rows() {
    run_with_both_stores(|remote| {
        let (left, right) = (remote.create_clone("left"), remote.create_clone("right"));
        right.commit_sql("UPDATE issues SET view_count = view_count + 1");
        right.run_sql(
            "UPDATE issues SET view_count = view_count + 10; INSERT INTO leases VALUES ('a')",
        );
        for _ in 0..2 {
            left.commit_sql("UPDATE issues SET view_count = view_count + 100");
            left.sync();
            assert_eq!(right.try_pull().unwrap().pulled_commit_count, 1);
        }
        assert_eq!(right.query("SELECT view_count FROM issues"), "211, 211");
        assert_eq!(right.count_unpushed(), 1);
        assert!(right.sync().has_uncommitted_changes);
        left.sync();
        assert_eq!(left.query("SELECT view_count FROM issues"), "201, 201");
        right.commit("rest").unwrap();
        assert_converged(remote, &[&left, &right]);
        assert_eq!(left.query("SELECT view_count FROM issues"), "211, 211");
        assert_eq!([&left, &right].map(|clone| clone.query("SELECT * FROM leases")), ["", "a"]);
    });
}

#[test]
fn push_and_fetch_do_not_move_the_view() {
    run_with_both_stores(|remote| {
        let (left, right) = (remote.create_clone("left"), remote.create_clone("right"));
        left.commit_sql("INSERT INTO issues (id) VALUES ('c')");
        left.sync();
        for _ in 0..3 {
            right.commit_sql("UPDATE issues SET view_count = view_count + 1 WHERE id = 'a'");
            assert_eq!(right.push(PushOptions::default()).unwrap().acknowledged_commits.len(), 1);
        }
        // Beside a fetch daemon, the short sync of `left` has not written to the store.
        assert_eq!(
            right.fetch(None).unwrap().pulled_commit_count,
            3 + u64::from(!remote.shares_store || remote.keeps_tails)
        );
        assert_eq!(right.query("SELECT id, view_count FROM issues"), "a|3, b|0");
        assert_eq!(right.try_pull().unwrap().pulled_commit_count, 1);
        assert_converged(remote, &[&left, &right]);
    });
}

#[test]
fn bulk_commit_merges_with_concurrent_writes() {
    run_with_both_stores(|remote| {
        let clones = ["bulk", "early", "late"].map(|name| remote.create_clone(name));
        let [bulk, early, late] = &clones;
        bulk.commit_sql(INSERT_MANY_EVENTS);
        early.commit_sql(
            "DELETE FROM events WHERE id = 'e1'; INSERT INTO events VALUES ('x', 'a', 'x')",
        );
        late.commit_sql("INSERT INTO events VALUES ('n7', 'b', 'other')");
        early.sync();
        bulk.sync();
        assert_fails(late.try_sync(), ErrorCode::Conflict);
        late.resolve(anabranch_client::Side::Ours, None, &[]).unwrap();
        assert_converged(remote, &clones.each_ref());
        assert_eq!(bulk.query("SELECT count(*) FROM events WHERE issue_id = 'a'"), "30000");
    });
}

#[test]
fn first_push_creates_the_database_with_every_version() {
    let remote = Remote::start_tracker();
    let founder = remote.init("second-founder");
    founder.migrate_to(1);
    founder.commit_sql(INSERT_MANY_EVENTS);
    founder.migrate_to(3);
    founder.commit_sql("INSERT INTO issues (id) VALUES ('z')");
    let (url, root) = (remote.cluster.get_url("other").to_string(), founder.get_root());
    founder.add_remote("origin", &url).unwrap();
    assert_eq!(founder.sync().acknowledged_commits.len(), 2);
    let path = remote.get_path("copy");
    let copy = anabranch_client::Repository::clone_from(
        &url,
        &path,
        Default::default(),
        remote.get_options(),
    );
    assert_eq!([founder.get_root(), remote.wrap(copy.unwrap()).get_root()], [root, root]);
}

#[test]
fn first_push_has_no_conflict_with_the_migrations_that_it_publishes() {
    let remote = Remote::start_tracker();
    let founder = remote.init("second-founder");
    founder.run_sql("CREATE TABLE issues (id INTEGER PRIMARY KEY)");
    for id in 1..=2 {
        founder.run_sql(&format!(
            "CREATE TABLE staging (line TEXT); INSERT INTO staging VALUES ('{id}');
             INSERT INTO issues SELECT line FROM staging"
        ));
        founder.commit_sql("DROP TABLE staging");
    }
    let (url, root) = (remote.cluster.get_url("other").to_string(), founder.get_root());
    founder.add_remote("origin", &url).unwrap();
    founder.sync();
    assert_eq!((founder.get_root(), &founder.query("SELECT id FROM issues")[..]), (root, "1, 2"));
}

#[test]
fn push_to_an_empty_second_remote_accepts_no_loss_of_a_late_row() {
    let migrations = ["CREATE TABLE staging (line TEXT)", "DROP TABLE staging"];
    let remote = Remote::start(&migrations, "INSERT INTO staging VALUES ('old')");
    let clone = remote.create_clone("late");
    remote.upgrade_to(2);
    clone.run_sql("INSERT INTO staging VALUES ('late')");
    clone.migrate_from_remote();
    clone.commit("edit").unwrap();
    clone.add_remote("mirror", &remote.cluster.get_url("other").to_string()).unwrap();
    assert_fails(clone.repository.sync(Some("mirror"), ConflictPolicy::Stop), ErrorCode::Conflict);
}

#[test]
fn independent_database_with_the_same_migrations_joins_a_remote() {
    let remote = Remote::start_tracker();
    let newcomer = remote.init("newcomer");
    newcomer.migrate_to(1);
    newcomer.commit_sql("INSERT INTO issues (id) VALUES ('z')");
    newcomer.add_remote("origin", &remote.get_url()).unwrap();
    assert_converged(&remote, &[&newcomer]);
    assert_eq!(newcomer.query("SELECT id FROM issues"), "a, b, z");
}

#[test]
fn history_moves_to_a_second_remote() {
    let remote = Remote::start_tracker();
    let (left, right) = (remote.create_clone("left"), remote.create_clone("right"));
    for clone in [&left, &right, &left] {
        clone.commit_sql("UPDATE issues SET view_count = view_count + 1");
        clone.sync();
    }
    let url = remote.cluster.get_url("other").to_string();
    left.add_remote("other", &url).unwrap();
    left.push(PushOptions { remote: Some("other"), ..PushOptions::default() }).unwrap();
    let path = remote.get_path("copy");
    let copy = anabranch_client::Repository::clone_from(
        &url,
        &path,
        Default::default(),
        remote.get_options(),
    );
    let copy = remote.wrap(copy.unwrap());
    assert_eq!((copy.get_root(), copy.read_log(None).unwrap().count()), (left.get_root(), 4));
    assert_converged_with(&left, &copy);
}

fn assert_converged_with(left: &crate::support::TestClone, right: &crate::support::TestClone) {
    left.commit_sql("UPDATE issues SET view_count = view_count + 1");
    left.repository.sync(Some("other"), anabranch_client::ConflictPolicy::Stop).unwrap();
    right.sync();
    assert_eq!(right.query("SELECT view_count FROM issues"), "4, 4");
}

#[test]
fn commit_that_was_acknowledged_but_not_pulled_is_pushed_again_after_a_restore() {
    run_with_both_stores(|remote| {
        let clone = remote.create_clone("clone");
        let backup = remote.get_path("backup");
        back_up_database(&remote.cluster.create_client("tracker"), &backup, &|_| {}).unwrap();
        clone.commit_sql("UPDATE issues SET view_count = view_count + 1");
        clone.push(PushOptions::default()).unwrap();
        let client = remote.cluster.create_client("tracker");
        client.delete_database(client.get_database_status().unwrap().id).unwrap();
        restore_database(&backup, &client).unwrap();

        assert_fails(clone.try_sync(), ErrorCode::HistoryMismatch);
        assert_fails(clone.push(PushOptions::default()), ErrorCode::HistoryMismatch);
        clone.push(PushOptions { recovers_lost_commits: true, ..PushOptions::default() }).unwrap();
        assert_converged(remote, &[&clone]);
        assert_eq!(clone.query("SELECT view_count FROM issues"), "1, 1");
    });
}

#[test]
fn commit_message_is_refused_above_the_limit_and_delivered_at_it() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let (message, sql) = ("m".repeat((1 << 20) + 1), "INSERT INTO issues (id) VALUES ('c')");
    for is_claim in [false, true] {
        let options =
            ScriptOptions { commit_message: Some(&message), is_claim, ..ScriptOptions::default() };
        assert_fails(clone.run_script(sql, options), ErrorCode::Limit);
    }
    clone.run_sql(sql);
    assert_fails(clone.commit(&message), ErrorCode::Limit);
    let call = format!("SELECT anabranch_commit('{message}')");
    assert_fails(clone.run_script(&call, ScriptOptions::default()), ErrorCode::Limit);
    assert_eq!(clone.count_unpushed(), 0);
    clone.commit(&message[1..]).unwrap();
    clone.sync();
    assert_eq!(remote.create_clone("new").query("SELECT id FROM issues"), "a, b, c");
}
