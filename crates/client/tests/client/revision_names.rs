//! A name of a branch denotes the state that its user means.

use std::sync::Arc;

use anabranch_client::{
    CloneRequest, ConflictPolicy, ErrorCode, MigrationSource, PushOptions, Repository,
    ScriptOptions,
};
use anabranch_store::{DiskStore, OsFileSystem};
use parking_lot::Mutex;

use crate::support::{Remote, assert_fails};

#[test]
fn branch_cannot_take_the_name_of_another_revision() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for name in ["head", "origin/main"] {
        assert_fails(clone.create_branch(name, None, false), ErrorCode::Usage);
    }
    clone.create_branch("feature/head", None, false).unwrap();
    assert_fails(clone.add_remote("feature", &remote.get_url()), ErrorCode::Usage);
}

#[test]
fn offline_remote_revision_is_refused_if_it_lacks_an_acknowledged_push() {
    let mut remote = Remote::start_tracker();
    for is_fetched in [false, true] {
        let clone = remote.create_clone(&format!("clone-{is_fetched}"));
        clone.create_branch("topic", None, false).unwrap();
        clone.commit_sql(&format!("INSERT INTO issues (id) VALUES ('{is_fetched}')"));
        clone.push(PushOptions::default()).unwrap();
        if is_fetched {
            clone.try_pull().unwrap();
        }
        clone.switch_branch("topic").unwrap();
    }
    remote.cluster.stop_node(0);
    let options = || {
        let retry_timeout = Some(std::time::Duration::from_millis(100));
        anabranch_client::Options { retry_timeout, ..remote.get_options() }
    };
    let [stale, current] = ["clone-false", "clone-true"].map(|it| remote.open_clone(it, options()));
    assert_fails(stale.merge("origin/main", ConflictPolicy::Stop), ErrorCode::Unavailable);
    current.merge("origin/main", ConflictPolicy::Stop).unwrap();
    assert_eq!(current.query("SELECT id FROM issues"), "a, b, false, true");
}

#[test]
fn script_writes_only_to_the_branch_that_it_switched_to() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let names = ["x", "y"];
    names.iter().for_each(|name| clone.create_branch(name, None, false).unwrap());
    let handles = names.map(|name| (name, remote.open_clone("clone", remote.get_options())));
    std::thread::scope(|scope| {
        for (name, handle) in &handles {
            scope.spawn(move || {
                for index in 0..200 {
                    let sql = format!(
                        "SELECT anabranch_switch('{name}');
                        INSERT INTO events VALUES ('{name}{index}', '{name}', 'switched');
                        SELECT anabranch_commit('Insert')"
                    );
                    while let Err(error) = handle.run_script(&sql, ScriptOptions::default()) {
                        assert!(error.to_string().contains("switched to the branch"), "{error}");
                    }
                }
            });
        }
    });
    for name in names {
        clone.switch_branch(name).unwrap();
        let sql = "SELECT issue_id, count(*) FROM events WHERE kind = 'switched' GROUP BY 1";
        assert_eq!(clone.query(sql), format!("{name}|200"));
    }
}

#[test]
fn hint_for_an_unknown_branch_names_only_a_branch_that_can_be_created() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    for (name, expected) in [
        ("topic", "`anabranch switch -c topic`"),
        ("feature/topic", "`anabranch switch -c feature/topic`"),
        ("origin/main", "`anabranch switch -c NAME origin/main`"),
        ("HEAD~1", "`anabranch switch -c NAME HEAD~1`"),
        ("head", "`anabranch switch -c NAME head`"),
    ] {
        let hint = clone.switch_branch(name).unwrap_err().get_hint().unwrap().to_string();
        assert!(hint.contains(expected), "{hint}");
    }
    clone.create_branch("NAME", Some("origin/main"), true).unwrap();
}

#[test]
fn hint_for_a_clone_of_an_unknown_branch_says_how_to_list_the_branches() {
    let remote = Remote::start_tracker();
    let request = CloneRequest { branch: Some("mian"), ..CloneRequest::default() };
    let path = remote.get_path("clone");
    let result = Repository::clone_from(&remote.get_url(), &path, request, remote.get_options());
    let error = result.map(drop).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::NotFound);
    let hint = error.get_hint().unwrap();
    assert!(hint.contains("remote status") && !hint.contains("switch -c"), "{hint}");
}

#[test]
fn sync_of_a_script_fails_if_another_process_has_left_its_branch() {
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    clone.create_branch("draft", None, false).unwrap();
    let options = ScriptOptions { commit_message: Some("edit"), ..ScriptOptions::default() };
    let report = clone.run_script("INSERT INTO issues (id) VALUES ('c')", options).unwrap();
    remote.open_clone("clone", remote.get_options()).switch_branch("draft").unwrap();
    assert_fails(clone.sync_script(&report, ConflictPolicy::Stop), ErrorCode::Cancelled);
    let script = "SELECT anabranch_switch('main'); INSERT INTO issues (id) VALUES ('d')";
    let report = clone.run_script(script, options).unwrap();
    clone.sync_script(&report, ConflictPolicy::Stop).unwrap();
    assert_eq!(remote.create_clone("new").query("SELECT id FROM issues"), "a, b, c, d");
}

#[test]
fn migrate_is_cancelled_if_another_process_has_left_its_branch() {
    let remote = Remote::start_tracker();
    let other = remote.create_clone("clone");
    other.create_branch("draft", None, false).unwrap();
    let directory = other.get_directory().join(".anabranch/store");
    let store = DiskStore::open(Arc::new(OsFileSystem), &directory).unwrap();
    let migrator_lock = Mutex::new(store.try_lock("migrator").unwrap());
    // The first report is that of the wait for this lock.
    let progress = Arc::new(move |_: &_| {
        if migrator_lock.lock().take().is_some() {
            other.switch_branch("draft").unwrap();
        }
    });
    let options = anabranch_client::Options { progress: Some(progress), ..remote.get_options() };
    let clone = remote.open_clone("clone", options);
    let result = clone.migrate(MigrationSource::Files(&clone.migrations), None);
    assert_fails(result, ErrorCode::Cancelled);
    assert!(clone.list_branches().unwrap().iter().all(|branch| branch.schema_version.0 == 1));
    clone.switch_branch("main").unwrap();
    assert_eq!(clone.migrate_to(3).applied.len(), 2);
}
