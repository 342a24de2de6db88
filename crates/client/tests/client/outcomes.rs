//! Each outcome goes to its own requester, whoever settles it.

use std::time::Duration;

use anabranch_client::{
    CommitMode, ConflictPolicy, Error, ErrorCode, Options, Repository, ResetMode, Side,
};

use crate::remote_scripts::{describe_outcome, take_issue};
use crate::support::{INCREMENT, Remote, TestClone, assert_fails};

const CLAIM: &str = "UPDATE issues SET assignee = 'ada' WHERE id = 'a' AND assignee IS NULL";

fn create_session(remote: &Remote, repository: &Repository, name: &str) -> TestClone {
    remote.wrap(repository.create_session(name).unwrap())
}

/// Returns the error of `call` while the remote is down.
fn fail_during_outage<T>(remote: &mut Remote, call: impl FnOnce() -> Result<T, Error>) -> Error {
    remote.cluster.stop_node(0);
    let error = call().err().unwrap();
    remote.cluster.start_node(0);
    remote.cluster.wait_until_serving();
    error
}

fn create_clone(remote: &Remote) -> TestClone {
    remote.create_clone("clone");
    let retry_timeout = Some(Duration::from_secs(2));
    remote.open_clone("clone", Options { retry_timeout, ..remote.get_options() })
}

/// Syncs, confirms the delivery, and returns the rows of the settled scripts.
fn settle_scripts(clone: &TestClone) -> Vec<String> {
    let report = clone.sync();
    clone.take_receipt(true).confirm();
    report.settled_scripts.iter().map(describe_outcome).collect()
}

#[test]
fn script_of_an_open_session_is_reported_only_to_it() {
    let mut remote = Remote::start_tracker();
    let clone = create_clone(&remote);
    let [ada, earlier] = [(); 2].map(|()| create_session(&remote, &clone, "agent"));
    let error = fail_during_outage(&mut remote, || take_issue(&ada, "ada"));
    for other in [&earlier, &create_session(&remote, &clone, "agent"), &clone] {
        assert!(settle_scripts(other).is_empty());
    }
    // The settled record blocks nothing.
    assert_eq!(take_issue(&earlier, "bob").unwrap(), "b");
    clone.collect_garbage(false).unwrap();

    let id = ada.sync().settled_scripts[0].id;
    assert!(error.to_string().contains(&id.to_string()), "{error}");
    drop(ada.take_receipt(true));
    assert_eq!(ada.sync().settled_scripts[0].id, id);
    ada.take_receipt(false).confirm();
    assert_eq!(settle_scripts(&ada), ["a"]);
    assert!(settle_scripts(&ada).is_empty());
    assert!(settle_scripts(&create_session(&remote, &clone, "agent")).is_empty());
}

#[test]
fn script_of_a_closed_session_is_reported_to_a_later_one_of_its_name() {
    let mut remote = Remote::start_tracker();
    let clone = create_clone(&remote);
    let [ada, earlier] = [(); 2].map(|()| create_session(&remote, &clone, "ada"));
    fail_during_outage(&mut remote, || take_issue(&ada, "ada"));
    drop(ada);
    for other in [&earlier, &create_session(&remote, &clone, "bob"), &clone] {
        assert!(settle_scripts(other).is_empty());
    }
    assert_eq!(settle_scripts(&create_session(&remote, &clone, "ada")), ["a"]);
    assert!(settle_scripts(&create_session(&remote, &clone, "ada")).is_empty());
}

#[test]
fn script_of_a_command_is_reported_only_by_the_sync_of_a_command() {
    let mut remote = Remote::start_tracker();
    let clone = create_clone(&remote);
    fail_during_outage(&mut remote, || take_issue(&clone, "ada"));
    assert!(settle_scripts(&create_session(&remote, &clone, "")).is_empty());
    assert!(clone.try_pull().unwrap().settled_scripts.is_empty());
    assert_eq!(settle_scripts(&clone), ["a"]);
}

#[test]
fn claim_is_reported_to_its_session_whatever_settles_it() {
    let settlers: [fn(&TestClone); 4] = [
        |other| _ = other.sync(),
        |other| other.create_branch("task", None, false).unwrap(),
        |other| other.reset("HEAD~1", ResetMode::Hard).unwrap(),
        |other| {
            let mut connection = other.connect_sql().unwrap();
            connection.set_commit_mode(CommitMode::Sync).unwrap();
            connection.query(INCREMENT, &[]).unwrap();
        },
    ];
    for (index, is_taken) in [(0, false), (0, true), (1, false), (2, false), (3, false), (3, true)]
    {
        let mut remote = Remote::start_tracker();
        let clone = create_clone(&remote);
        let [ada, bob] = [(); 2].map(|()| create_session(&remote, &clone, "agent"));
        let error = fail_during_outage(&mut remote, || ada.claim(CLAIM)).to_string();
        if is_taken {
            remote.create_clone("rival").claim(&CLAIM.replace("ada", "rival")).unwrap();
        }
        if index == 2 {
            bob.commit_sql(INCREMENT);
        }
        settlers[index](&bob);
        assert!(bob.sync().settled_claims.is_empty() && clone.sync().settled_claims.is_empty());

        let has_won = clone.query("SELECT assignee FROM issues WHERE id = 'a'") == "ada";
        assert_eq!(has_won, !is_taken && matches!(index, 0 | 3));
        let (result, id) = (ada.try_sync(), error.rsplit(' ').next().unwrap());
        ada.take_receipt(result.is_ok()).confirm();
        match result {
            Ok(report) if has_won => assert_eq!(report.settled_claims[0].id.to_string(), id),
            Err(Error::ClaimLost(reason)) if !has_won => assert!(reason.ends_with(id), "{reason}"),
            result => panic!("{index}, {is_taken}: {result:?}"),
        }
        assert!(ada.sync().settled_claims.is_empty());
    }
}

#[test]
fn claim_that_an_upgrade_has_discarded_fails_the_first_sync_that_completes() {
    let mut remote = Remote::start_tracker();
    let clone = create_clone(&remote);
    fail_during_outage(&mut remote, || clone.claim(CLAIM));
    remote.upgrade_to(2);
    assert_fails(clone.try_sync(), ErrorCode::SchemaVersion);
    clone.migrate_from_remote();
    assert!(matches!(clone.try_sync(), Err(Error::ClaimLost(_))));
    clone.sync();
}

#[test]
fn undelivered_resolution_is_reported_again_with_its_id() {
    let remote = Remote::start_tracker();
    let (clone, other) = (create_clone(&remote), remote.create_clone("other"));
    other.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'a'");
    other.sync();
    clone.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
    let command =
        remote.open_clone("clone", Options { defers_receipts: true, ..remote.get_options() });
    let first = command.pull(None, ConflictPolicy::Choose(Side::Theirs)).unwrap();
    // The command is still printing.
    assert!(clone.sync().outcome_ids.is_empty());
    drop(command);
    let second = clone.try_pull().unwrap();
    assert_eq!((first.outcome_ids.len(), first.writes.discarded.len()), (1, 1));
    assert_eq!((second.outcome_ids, second.writes), (first.outcome_ids, first.writes));
    assert!(clone.sync().outcome_ids.is_empty());
}

#[test]
fn undelivered_listing_of_resolve_or_merge_is_reported_by_the_next_sync() {
    for is_merge in [false, true] {
        let remote = Remote::start_tracker();
        let (clone, other) = (create_clone(&remote), remote.create_clone("other"));
        other.commit_sql("UPDATE issues SET title = 'theirs' WHERE id = 'a'");
        other.sync();
        clone.commit_sql("UPDATE issues SET title = 'ours' WHERE id = 'a'");
        let options = Options { defers_receipts: true, ..remote.get_options() };
        let command = remote.open_clone("clone", options);
        let writes = if is_merge {
            command.merge("origin/main", ConflictPolicy::Choose(Side::Ours)).unwrap().writes
        } else {
            assert_fails(clone.try_sync(), ErrorCode::Conflict);
            command.resolve(Side::Ours, None, &[]).unwrap().writes
        };
        drop(command);
        assert_eq!((writes.discarded.len(), clone.sync().writes), (1, writes));
        assert!(clone.sync().outcome_ids.is_empty());
    }
}

#[test]
fn number_of_records_is_bounded_and_an_open_session_keeps_its_own() {
    const MAX_RECORD_COUNT: usize = 1024;
    let remote = Remote::start_tracker();
    let clone = create_clone(&remote);
    let ada = create_session(&remote, &clone, "ada");
    take_issue(&ada, "ada").unwrap();
    drop(ada.take_receipt(true));
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| {
                for _ in 0..MAX_RECORD_COUNT / 64 + 1 {
                    let mut connection =
                        clone.create_session("bob").unwrap().connect_sql().unwrap();
                    let mut rows = anabranch_client::ResultSet::default();
                    connection.execute_on_remote("SELECT 1", &[], "", None, &mut rows).unwrap();
                }
            });
        }
    });
    assert_eq!(settle_scripts(&create_session(&remote, &clone, "bob")).len(), MAX_RECORD_COUNT - 1);
    assert_eq!(settle_scripts(&ada), ["a"]);
}
