//! Clones of a database and of its restored backup, which has the same ID, in one store.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_client::{CloneRequest, Options, Repository};
use anabranch_server::{back_up_database, restore_database};
use anabranch_store::SimulatedFileSystem;

use super::checker::map_in_parallel;
use crate::support::Remote;

#[test]
fn pull_has_only_its_own_remotes_rows_whenever_a_clone_of_the_restored_database_pulls() {
    let remote = Remote::start_tracker();
    let backup = remote.get_path("backup");
    back_up_database(&remote.cluster.create_client("tracker"), &backup, &|_| {}).unwrap();
    restore_database(&backup, &remote.cluster.create_client("staging")).unwrap();
    let (disk, staging_url) = (SimulatedFileSystem::new(0), remote.cluster.get_url("staging"));
    let get_options = |process: &SimulatedFileSystem| Options {
        file_system: process.to_shared(),
        thread_count: Some(1),
        ..remote.get_options()
    };
    let request = CloneRequest { store_directory: Some(Path::new("/store")), ..Default::default() };
    for (url, path) in [(remote.get_url(), "/production"), (staging_url.to_string(), "/staging")] {
        Repository::clone_from(&url, Path::new(path), request, get_options(&disk)).unwrap();
    }
    let production_writer = remote.create_clone("production-writer");
    production_writer.commit_sql("INSERT INTO issues (id) VALUES ('production')");
    production_writer.sync();
    let staging_url = staging_url.to_string();
    let path = remote.get_path("staging-writer");
    let writer =
        Repository::clone_from(&staging_url, &path, Default::default(), remote.get_options());
    let staging_writer = remote.wrap(writer.unwrap());

    // The staging log is first as long as the production log, and then longer.
    for sql in ["DELETE FROM issues", "INSERT INTO issues (id) VALUES ('staging')"] {
        staging_writer.commit_sql(sql);
        staging_writer.sync();
        let pull_with_interruption = |step: u64, shares_name: bool| {
            let process = disk.copy_disk(step);
            let open = |path, process| Repository::open(Path::new(path), get_options(process));
            let (other_process, count) = (process.spawn_process(), Arc::new(AtomicU64::new(0)));
            let production = remote.wrap(open("/production", &process).unwrap());
            let staging = remote.wrap(open("/staging", &other_process).unwrap());
            production.get_status().unwrap();
            let hook_count = Arc::clone(&count);
            process.set_operation_hook(move || {
                if hook_count.fetch_add(1, Ordering::Relaxed) == step {
                    staging.try_pull().unwrap();
                    if shares_name {
                        copy_staging_mirror(&other_process);
                    }
                }
            });
            production.try_pull().unwrap();
            process.set_operation_hook(|| {});
            assert_eq!(
                production.query("SELECT id FROM issues"),
                "a, b, production",
                "step {step}"
            );
            count.load(Ordering::Relaxed)
        };
        let steps = Vec::from_iter((0..pull_with_interruption(u64::MAX, false)).step_by(3));
        map_in_parallel(&steps, |&step| [false, true].map(|it| pull_with_interruption(step, it)));
    }
}

/// Gives every mirror the value of the staging clone's, as if both URLs were equal.
fn copy_staging_mirror(process: &SimulatedFileSystem) {
    let store = anabranch_store::DiskStore::open(process.to_shared(), Path::new("/store")).unwrap();
    let state = anabranch_store::StateFile::open(
        process.to_shared(),
        Path::new("/staging/.anabranch/state"),
    );
    let (roots, references) =
        (state.unwrap().read_roots().unwrap(), store.list_references("mirror-").unwrap());
    let (_, staging_mirror) = references.iter().find(|(_, hash)| roots.contains(hash)).unwrap();
    references.iter().for_each(|(name, _)| store.write_reference(name, staging_mirror).unwrap());
}
