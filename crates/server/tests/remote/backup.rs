//! Backups and restores.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_base::ErrorCode;
use anabranch_protocol::{Credentials, DEFAULT_BRANCH, PushStatus, Role};
use anabranch_server::testing::TestCluster;
use anabranch_server::{back_up_database, restore_database};
use anabranch_store::{OsFileSystem, StateFile};
use anabranch_table::RootHash;

use crate::{
    DATABASE, clone_tracker, create_client, create_tracker, format_bulk_insert, wait_until,
};

#[test]
fn backup_under_load_restores_root_and_history_and_missing_commits_are_pushed_again() {
    let (source, target) = (TestCluster::start(3), TestCluster::start(3));
    let directory = tempfile::tempdir().unwrap();
    let mut writer = create_tracker(&source);
    writer.write(&format_bulk_insert(1, 30_000));
    let client = source.create_client(DATABASE);
    back_up_database(&client, directory.path(), &|_| {}).unwrap();
    let full_length = client.get_bytes_received();
    writer.upgrade("ALTER TABLE issues ADD COLUMN owner TEXT;");
    let mut behind = clone_tracker(&source);
    let backup = std::thread::scope(|scope| {
        let backup = scope.spawn(|| back_up_database(&client, directory.path(), &|_| {}).unwrap());
        while !backup.is_finished() {
            writer.write("UPDATE issues SET views = views + 1 WHERE id = 1");
        }
        backup.join().unwrap()
    });
    assert!(client.get_bytes_received() - full_length < full_length / 2);
    let lost = behind.commit("INSERT INTO issues (id) VALUES (0)");
    writer.push(&lost);

    let restored = Arc::new(target.create_client(DATABASE));
    for _ in 0..2 {
        let mut expected = backup.clone();
        expected.branches[0].resumption_indexes = vec![expected.branches[0].tip.index];
        assert_eq!(restore_database(directory.path(), &restored).unwrap(), expected);
    }
    let indexes = 1..=backup.branches[0].tip.index;
    let entries = restored.get_entries(DEFAULT_BRANCH, indexes.clone()).unwrap();
    assert_eq!(entries, client.get_entries(DEFAULT_BRANCH, indexes).unwrap());
    assert_eq!(clone_tracker(&target).compute_root_hash(), backup.branches[0].root_hash);

    (writer.client, behind.client) = (Arc::clone(&restored), Arc::clone(&restored));
    assert_eq!(writer.sync(&[]).unwrap_err().get_code(), ErrorCode::HistoryMismatch);
    assert!(matches!(behind.push(&lost), PushStatus::Accepted(_)));
    let error = restore_database(directory.path(), &restored).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Usage);
}

#[test]
fn backup_does_not_overwrite_that_of_another_database() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let back_up = |name| {
        let client = cluster.create_client(name);
        client.create_database().unwrap();
        back_up_database(&client, directory.path(), &|_| {})
    };
    back_up("first").unwrap();
    assert_eq!(back_up("second").unwrap_err().get_code(), ErrorCode::Usage);
}

#[test]
fn backup_replaces_that_of_an_earlier_release_but_not_that_of_a_later_one() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let client = create_tracker(&cluster).client;
    let back_up = || back_up_database(&client, directory.path(), &|_| {});
    back_up().unwrap();
    let file = StateFile::open(Arc::new(OsFileSystem), &directory.path().join("manifest")).unwrap();
    // Earlier releases replace a backup only if its payload is theirs, with version 1.
    for (version, expected) in [(1, (None, 2)), (3, (Some(ErrorCode::UnsupportedFormat), 3))] {
        let state = file.read().unwrap();
        file.write(&state.references, &[&[version], &state.payload[1..]].concat()).unwrap();
        let code = back_up().err().map(|error| error.get_code());
        assert_eq!((code, file.read().unwrap().payload[0]), expected);
    }
}

/// Backs up into `directory`, and interrupts the backup after the group of fetches `step_index` by
/// revoking its token. `killed_directory` receives the files that a kill at that point would leave.
/// Returns false if the backup had fetched everything, and so succeeded.
fn interrupt_backup(
    cluster: &TestCluster,
    [directory, killed_directory]: [&Path; 2],
    step_index: usize,
) -> bool {
    let admin = cluster.create_client(DATABASE);
    let (token, record) = admin.create_token(Role::Read, "backup", None).unwrap();
    let client = create_client(cluster.get_url(DATABASE), &Credentials::from_token(token));
    let step_count = AtomicUsize::new(0);
    let result = back_up_database(&client, directory, &|_| {
        if step_count.fetch_add(1, Ordering::Relaxed) == step_index {
            copy_directory(directory, killed_directory);
            admin.revoke_token(record.id).unwrap();
            wait_until("the token is refused", || client.get_database_status().is_err());
        }
    });
    result.inspect_err(|error| assert_eq!(error.get_code(), ErrorCode::Unauthorized)).is_err()
}

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-R").args([source, destination]).status().unwrap().success());
}

/// Restores `directory` to a cluster that has none of its chunks, and clones the result.
fn restore_root_hash(directory: &Path) -> Result<RootHash, ErrorCode> {
    let cluster = TestCluster::start(1);
    let client = cluster.create_client(DATABASE);
    restore_database(directory, &client).map_err(|error| error.get_code())?;
    Ok(clone_tracker(&cluster).compute_root_hash())
}

#[test]
fn repeated_backup_replaces_what_its_directory_has_lost() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let mut writer = create_tracker(&cluster);
    writer.write(&format_bulk_insert(1, 20_000));
    back_up_database(&writer.client, directory.path(), &|_| {}).unwrap();
    for entry in std::fs::read_dir(directory.path().join("store/segments")).unwrap() {
        let file = std::fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
    std::fs::write(directory.path().join("store/control"), []).unwrap();
    writer.write("DELETE FROM issues WHERE id = 1");
    back_up_database(&writer.client, directory.path(), &|_| {}).unwrap();
    assert_eq!(restore_root_hash(directory.path()), Ok(writer.compute_root_hash()));
}

#[test]
fn interrupted_backup_keeps_the_previous_one_and_can_be_repeated() {
    let (cluster, parent) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let [empty, previous] = ["empty", "previous"].map(|name| parent.path().join(name));
    std::fs::create_dir(&empty).unwrap();
    let mut writer = create_tracker(&cluster);
    writer.write(&format_bulk_insert(1, 500));
    back_up_database(&writer.client, &previous, &|_| {}).unwrap();
    let previous_root = writer.compute_root_hash();
    writer.write(&format_bulk_insert(501, 1500));

    for (initial, expected) in [(empty, Err(ErrorCode::NotFound)), (previous, Ok(previous_root))] {
        for step_index in 0.. {
            let step_directory = tempfile::tempdir().unwrap();
            let [failed, killed] =
                ["failed", "killed"].map(|name| step_directory.path().join(name));
            copy_directory(&initial, &failed);
            let has_failed = interrupt_backup(&cluster, [&failed, &killed], step_index);
            for directory in [killed].into_iter().chain(has_failed.then_some(failed)) {
                assert_eq!(restore_root_hash(&directory), expected, "step {step_index}");
                back_up_database(&writer.client, &directory, &|_| {}).unwrap();
                assert_eq!(restore_root_hash(&directory), Ok(writer.compute_root_hash()));
            }
            if !has_failed {
                assert!(step_index >= 2, "the backup was complete after step {step_index}");
                break;
            }
        }
    }
}

#[test]
fn backup_does_not_change_a_hard_linked_copy() {
    let (cluster, parent) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let [latest, rotated] = ["latest", "rotated"].map(|name| parent.path().join(name));
    let mut writer = create_tracker(&cluster);
    back_up_database(&writer.client, &latest, &|_| {}).unwrap();
    let rotated_root = writer.compute_root_hash();
    let status = std::process::Command::new("cp").arg("-al").args([&latest, &rotated]).status();
    assert!(status.unwrap().success());
    writer.write(&format_bulk_insert(1, 10));
    let error = back_up_database(&writer.client, &latest, &|_| {}).unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::Usage);
    assert_eq!(restore_root_hash(&rotated), Ok(rotated_root));
}
