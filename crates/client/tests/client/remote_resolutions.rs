//! The leader resolves the plain conflicts of a sync with a policy, as the clone would.

use std::collections::BTreeMap;

use anabranch_client::{
    ConflictPolicy, Error, ErrorCode, ListedWrite, Options, Result, Side, SyncReport,
};
use anabranch_protocol::{Role, TokenRestrictions};
use anabranch_server::testing::TestCluster;
use rand::prelude::*;

use crate::model::seeds::{list_seeds, run_seeds};
use crate::support::{
    CloneKind, Remote, TRACKER_MIGRATIONS, TRACKER_ROWS, TestClone, assert_converged, assert_fails,
    copy_directory, run_with_both_stores,
};

const OURS: ConflictPolicy = ConflictPolicy::Choose(Side::Ours);
const THEIRS: ConflictPolicy = ConflictPolicy::Choose(Side::Theirs);
const TITLE_QUERY: &str = "SELECT title FROM issues WHERE id = 'a'";

fn format_title_update(title: &str) -> String {
    format!("UPDATE issues SET title = '{title}' WHERE id = 'a'")
}

/// Returns a clone that has committed `our_sql`, and has not pulled another's `their_sql`.
fn create_conflict(remote: &Remote, our_sql: &str, their_sql: &str) -> TestClone {
    let [clone, rival] = ["clone", "rival"].map(|name| remote.create_clone(name));
    rival.commit_sql(their_sql);
    rival.sync();
    clone.commit_sql(our_sql);
    clone
}

fn create_title_conflict(remote: &Remote) -> TestClone {
    create_conflict(remote, &format_title_update("ours"), &format_title_update("theirs"))
}

/// Returns a copy of `clone` in the directory `name`. Its unacknowledged commits are in doubt, as after a
/// lost reply.
fn copy_clone(remote: &Remote, clone: &TestClone, name: &str) -> TestClone {
    std::fs::remove_dir_all(remote.get_path(name)).ok();
    copy_directory(clone.get_directory(), &remote.get_path(name));
    remote.open_clone(name, remote.get_options())
}

/// Returns the result of `operation`, and the pushes and the pulls of entries that it has made.
fn count_requests<T>(remote: &Remote, operation: impl FnOnce() -> T) -> (T, [u64; 2]) {
    let count = || [remote.cluster.count_pushes(), remote.cluster.count_pulls()];
    let (before, result, after) = (count(), operation(), count());
    (result, [after[0] - before[0], after[1] - before[1]])
}

#[test]
fn cell_conflict_takes_one_request_and_is_reported() {
    for (policy, expected) in [(OURS, "ours"), (THEIRS, "theirs")] {
        run_with_both_stores(|remote| {
            let clone = create_title_conflict(remote);
            let own_id = clone.describe_commit("HEAD").unwrap().id;
            let (report, counts) = count_requests(remote, || clone.repository.sync(None, policy));
            let report = report.unwrap();
            assert_eq!(counts, [1, 1]);
            assert_eq!(clone.query(TITLE_QUERY), expected);
            assert_eq!((report.resolved_conflict_count, report.pulled_commit_count), (1, 1));
            let resolution = clone.describe_commit("HEAD").unwrap();
            assert_eq!(resolution.message, "Resolve conflicts with the remote");
            assert_eq!(report.acknowledged_commits, [own_id, resolution.id]);
            let ([discarded], [kept]) = (&report.writes.discarded[..], &report.writes.kept[..])
            else {
                panic!("{report:?}");
            };
            assert_eq!(discarded.column.as_deref(), Some("title"));
            assert_eq!([kept.commit == own_id, discarded.commit != own_id], [policy == OURS; 2]);
            assert_converged(remote, &[&clone]);
        });
    }
}

#[test]
fn conflict_with_a_write_of_an_older_version_takes_one_request() {
    for (policy, expected) in [(OURS, "ours"), (THEIRS, "theirs")] {
        // At version 2 the push is late itself.
        for written_version in [2, 3] {
            let remote = Remote::start_tracker();
            let rival = remote.create_clone("rival");
            rival.commit_sql(&format_title_update("theirs"));
            remote.upgrade_to(written_version);
            let clone = remote.create_clone("clone");
            clone.commit_sql(&format_title_update("ours"));
            if written_version < 3 {
                remote.upgrade_to(3);
                clone.migrate_from_remote();
            }
            rival.migrate_and_sync(None, ConflictPolicy::Stop).unwrap();
            let (report, counts) = count_requests(&remote, || clone.repository.sync(None, policy));
            let report = report.unwrap();
            assert_eq!((report.resolved_conflict_count, counts), (1, [1, 1]));
            let [discarded] = &report.writes.discarded[..] else { panic!("{report:?}") };
            let losing_version = if policy == OURS { 1 } else { written_version };
            assert_eq!(discarded.schema_version.0, losing_version);
            assert_converged(&remote, &[&clone, &rival]);
            assert_eq!(rival.query(TITLE_QUERY), expected);
        }
    }
}

#[test]
fn other_conflict_takes_two_requests() {
    run_with_both_stores(|remote| {
        let insert = "INSERT INTO comments VALUES ('c', 'a')";
        let clone = create_conflict(remote, insert, "DELETE FROM issues WHERE id = 'a'");
        let (report, counts) = count_requests(remote, || clone.repository.sync(None, OURS));
        assert_eq!((report.unwrap().resolved_conflict_count, counts), (1, [2, 2]));
        assert_eq!(clone.query("SELECT id FROM issues ORDER BY id"), "a, b");
    });
}

#[test]
fn conflict_of_a_key_takes_one_request() {
    let insert = |title| format!("INSERT INTO issues (id, title) VALUES ('c', '{title}')");
    let (update, deletion) = (format_title_update("edited"), "DELETE FROM issues WHERE id = 'a'");
    for (our_sql, their_sql, expected) in [
        (&*insert("ours"), &*insert("theirs"), ["a|, b|, c|ours", "a|, b|, c|theirs"]),
        (&update, deletion, ["a|edited, b|", "b|"]),
        (deletion, &update, ["b|", "a|edited, b|"]),
    ] {
        for (policy, expected) in [OURS, THEIRS].into_iter().zip(expected) {
            let remote = Remote::start_tracker();
            let clone = create_conflict(&remote, our_sql, their_sql);
            let (report, counts) = count_requests(&remote, || clone.repository.sync(None, policy));
            assert_eq!((report.unwrap().writes.discarded.len(), counts), (1, [1, 1]));
            assert_eq!(clone.query("SELECT id, title FROM issues ORDER BY id"), expected);
        }
    }
}

#[test]
fn sync_without_a_policy_stops_after_one_request() {
    let remote = Remote::start_tracker();
    let clone = create_title_conflict(&remote);
    let (result, counts) = count_requests(&remote, || clone.try_sync());
    assert_fails(result, ErrorCode::Conflict);
    assert_eq!(counts, [1, 1]);
    assert_eq!(remote.create_clone("fresh").query(TITLE_QUERY), "theirs");
}

#[test]
fn conflict_that_has_ended_since_the_last_fetch_discards_nothing() {
    let remote = Remote::start_tracker();
    let clone = create_title_conflict(&remote);
    clone.fetch(None).unwrap();
    let rival = remote.open_clone("rival", remote.get_options());
    rival.revert("HEAD").unwrap();
    rival.sync();
    assert_eq!(clone.repository.sync(None, THEIRS).unwrap().resolved_conflict_count, 0);
    assert_eq!(clone.query(TITLE_QUERY), "ours");
}

#[test]
fn contending_clones_push_once_each() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let clones =
        Vec::from_iter((0..48).map(|index| remote.create_clone(&format!("clone-{index}"))));
    let mut titles = BTreeMap::new();
    for (index, clone) in clones.iter().enumerate() {
        titles.insert(clone.commit_sql(&format_title_update(&index.to_string())), index);
    }
    let (reports, [push_count, _]) = count_requests(&remote, || {
        std::thread::scope(|scope| {
            let spawn =
                |clone| scope.spawn(move || anabranch_client::Repository::sync(clone, None, OURS));
            let threads = Vec::from_iter(clones.iter().map(|clone| spawn(&clone.repository)));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap().unwrap()))
        })
    });
    assert_eq!(push_count, 48);
    for write in reports.iter().flat_map(|report| &report.writes.discarded) {
        assert!(titles.remove(&write.commit).is_some(), "{write} is discarded twice");
    }
    let remaining = Vec::from_iter(titles.values().map(usize::to_string));
    assert_eq!(remaining, [remote.create_clone("fresh").query(TITLE_QUERY)]);
}

#[test]
fn new_leader_answers_a_repeated_push_with_the_same_resolution() {
    let cluster = TestCluster::start_for_failover();
    let mut remote = Remote::start_on(cluster, &TRACKER_MIGRATIONS, TRACKER_ROWS);
    let clone = create_title_conflict(&remote);
    let [repeating, extending, pulling] =
        ["repeating", "extending", "pulling"].map(|name| copy_clone(&remote, &clone, name));
    let expected = clone.repository.sync(None, THEIRS).unwrap();
    let leader = remote.cluster.wait_until_serving();
    remote.cluster.kill_node(leader);

    assert_eq!(repeating.repository.sync(None, OURS).unwrap().writes, expected.writes);
    assert_eq!(pulling.try_pull().unwrap().writes, expected.writes);
    assert_eq!(
        repeating.get_status().unwrap().commit_count,
        clone.get_status().unwrap().commit_count
    );
    extending.commit_sql("UPDATE issues SET title = 'later' WHERE id = 'b'");
    let report = extending.sync();
    assert_eq!((report.resolved_conflict_count, report.writes), (1, expected.writes));
    for clone in [&clone, &repeating, &extending, &pulling] {
        assert_eq!(clone.sync().resolved_conflict_count, 0);
        assert_eq!(clone.query("SELECT title FROM issues ORDER BY id"), "theirs, later");
    }
}

#[test]
fn policy_cannot_commit_as_an_author_that_the_token_lacks() {
    let remote = Remote::start_tracker();
    let restrictions = TokenRestrictions { author: Some("ada".into()), ..Default::default() };
    let token = remote.cluster.create_client("tracker").create_restricted_token(
        Role::Write,
        "ada",
        None,
        restrictions,
    );
    let mut credentials = remote.cluster.get_credentials();
    credentials.token = token.unwrap().0;
    let open_as = |author: &str| {
        let (author, credentials) = (Some(author.to_owned()), Some(credentials.clone()));
        remote.open_clone("clone", Options { author, credentials, ..remote.get_options() })
    };
    let [_, rival] = ["clone", "rival"].map(|name| remote.create_clone(name));
    // Without a conflict, the author of the policy does not matter.
    open_as("ada").commit_sql(&format_title_update("first"));
    open_as("bob").repository.sync(None, OURS).unwrap();
    for (author, expected) in [("ada", "ada"), ("bob", "before bob")] {
        rival.sync();
        rival.commit_sql(&format_title_update(&format!("before {author}")));
        rival.sync();
        open_as("ada").commit_sql(&format_title_update(author));
        let code = open_as(author).repository.sync(None, OURS).err().map(|it| it.get_code());
        assert_eq!(code, (author == "bob").then_some(ErrorCode::Unauthorized));
        rival.sync();
        assert_eq!(rival.query(TITLE_QUERY), expected);
    }
}

/// What a sync and the clone's own resolution must agree on.
#[derive(Debug, PartialEq)]
struct Outcome {
    rows: [String; 3],
    resolved_conflict_count: usize,
    discarded: Vec<String>,
    kept: Vec<String>,
}

impl Outcome {
    fn new(clone: &TestClone, report: &SyncReport) -> Self {
        // Each merge makes new commits of the uncommitted changes.
        let format_writes = |writes: &[ListedWrite]| {
            let is_committed =
                |it: &&ListedWrite| clone.describe_commit(&it.commit.to_string()).is_ok();
            Vec::from_iter(writes.iter().filter(is_committed).map(ListedWrite::to_string))
        };
        let read_rows = |table| clone.query(&format!("SELECT * FROM {table} ORDER BY id"));
        Self {
            rows: ["issues", "comments", "events"].map(read_rows),
            resolved_conflict_count: report.resolved_conflict_count,
            discarded: format_writes(&report.writes.discarded),
            kept: format_writes(&report.writes.kept),
        }
    }
}

fn draw_statement(random: &mut StdRng) -> String {
    let (issue, value) = (["a", "b"].choose(random).unwrap(), random.random_range(0..5));
    let update =
        |assignments: String| format!("UPDATE issues SET {assignments} WHERE id = '{issue}'");
    match random.random_range(0..24) {
        0..6 => update(format!("title = 't{value}'")),
        6..9 => update(format!("title = 't{value}', status = 's{value}'")),
        9..11 => format!("UPDATE issues SET assignee = 'a{value}'"),
        11 => update(format!("view_count = view_count + 1, updated_at = {value}")),
        12 => update(format!("slug = 's{value}'")),
        13..16 => format!("UPDATE events SET kind = 'k{value}' WHERE issue_id = '{issue}'"),
        16 => format!("INSERT INTO comments VALUES ('c{value}', '{issue}')"),
        17 => format!("UPDATE comments SET issue_id = '{issue}'"),
        20 => format!("DELETE FROM events WHERE issue_id = '{issue}'"),
        21 => format!("UPDATE issues SET id = 'i{value}' WHERE id = '{issue}'"),
        22 => format!("REPLACE INTO issues (id, title) VALUES ('i{value}', '{issue}')"),
        18 => format!("DELETE FROM issues WHERE id = '{issue}'"),
        _ => format!("INSERT INTO issues (id, title) VALUES ('{issue}', 't{value}')"),
    }
}

/// Syncs `clone` with `policy`, and compares that with a copy that has resolved in a pull. Returns the name
/// of the way in which the sync has ended.
fn compare_sync(
    remote: &Remote,
    clone: &TestClone,
    policy: ConflictPolicy,
    random: &mut StdRng,
) -> Result<&'static str, String> {
    let [twin, repeating] = ["twin", "repeating"].map(|name| copy_clone(remote, clone, name));
    let expected = twin.pull(None, policy).map(|report| Outcome::new(&twin, &report));
    let (result, [push_count, _]) = count_requests(remote, || clone.repository.sync(None, policy));
    let (report, expected) = match (result, expected) {
        (Ok(report), Ok(expected)) => (report, expected),
        (Err(error), Err(expected)) if error.get_code() == expected.get_code() => {
            return Ok("stopped");
        }
        (result, expected) => {
            return Err(format!("results differ: {result:?}, expected {expected:?}"));
        }
    };
    let actual = Outcome::new(clone, &report);
    if actual != expected {
        return Err(format!("outcomes differ: {actual:#?}, expected {expected:#?}"));
    }
    if report.resolved_conflict_count == 0 || push_count != 1 {
        return Ok(if push_count > 1 { "resolved by the clone" } else { "other" });
    }
    // Only the uncommitted changes still need the policy.
    let policy =
        if repeating.get_status().unwrap().is_dirty { policy } else { ConflictPolicy::Stop };
    let repeated = match random.random() {
        true => repeating.repository.sync(None, policy),
        false => repeating.pull(None, policy),
    };
    match repeated.map(|report| Outcome::new(&repeating, &report)) {
        Ok(repeated) if repeated == expected => {}
        repeated => {
            return Err(format!("repetition differs: {repeated:#?}, expected {expected:#?}"));
        }
    }
    let version = clone.get_status().unwrap().schema_version;
    Ok(
        match report
            .writes
            .discarded
            .iter()
            .chain(&report.writes.kept)
            .any(|it| it.schema_version < version)
        {
            true => "late, resolved by the leader",
            false => "resolved by the leader",
        },
    )
}

fn run_history(seed: u64) -> Result<crate::model::Counts, String> {
    let (mut random, mut counts) = (StdRng::seed_from_u64(seed), crate::model::Counts::new());
    let mut remote = Remote::start(&TRACKER_MIGRATIONS, TRACKER_ROWS);
    let clones = [CloneKind::Full, CloneKind::Full, CloneKind::Full, CloneKind::Lazy].map(|kind| {
        remote.clone_kind = kind;
        remote.create_clone(&format!("clone-{}", random.random::<u64>()))
    });
    remote.clone_kind = CloneKind::Full;
    let mut version = 1;
    for step in 1..=90 {
        if step % 30 == 0 && version < 3 {
            version += 1;
            remote.upgrade_to(version);
        }
        let clone = clones.choose(&mut random).unwrap();
        // A statement can violate a constraint, and the other commands can stop at a conflict.
        let result: Result<(), Error> = match random.random_range(0..20) {
            0..10 => {
                let sql = draw_statement(&mut random);
                let result = clone.run_script(&sql, Default::default());
                result.and_then(|_| clone.commit(&sql)).map(drop)
            }
            10 => clone.run_script(&draw_statement(&mut random), Default::default()).map(drop),
            11 => clone.revert("HEAD").map(drop),
            12 => clone
                .pull(None, *[ConflictPolicy::Stop, OURS, THEIRS].choose(&mut random).unwrap())
                .map(drop),
            _ => {
                let migrated = clone.migrate(anabranch_client::MigrationSource::Remote, None);
                if migrated.is_ok() {
                    let policy = *[OURS, THEIRS].choose(&mut random).unwrap();
                    let name = compare_sync(&remote, clone, policy, &mut random);
                    *counts
                        .entry(name.map_err(|it| format!("{it} at step {step}"))?.into())
                        .or_default() += 1;
                }
                migrated.map(drop)
            }
        };
        if let Err(error) = result
            && matches!(error.get_code(), ErrorCode::Internal | ErrorCode::Corrupt)
        {
            return Err(format!("unexpected error: {error} at step {step}"));
        }
    }
    Ok(counts)
}

#[test]
fn random_syncs_equal_the_resolutions_of_the_clones() {
    let leader_count = std::sync::atomic::AtomicU64::new(0);
    run_seeds(list_seeds("ANABRANCH_RESOLUTION_SEEDS", 0..24, &[]), |seed| {
        let counts = run_history(seed)?;
        let count = counts.get("late, resolved by the leader").copied().unwrap_or(0);
        leader_count.fetch_add(count as u64, std::sync::atomic::Ordering::Relaxed);
        Ok(counts)
    });
    assert!(leader_count.into_inner() > 0, "the leader has resolved no late commit");
}
