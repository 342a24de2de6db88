//! The disk space of `migrate check --run`.

use anabranch_client::{ErrorCode, MigrationSource, Options, Repository};
use anabranch_store::SimulatedFileSystem;

use crate::support::{
    Remote, TRACKER_MIGRATIONS, TRACKER_ROWS, assert_fails, create_migrations, format_event_insert,
};

#[test]
fn a_rehearsal_leaves_room_for_other_commits() {
    let (remote, disk) =
        (Remote::start(&TRACKER_MIGRATIONS[..1], TRACKER_ROWS), SimulatedFileSystem::new(0));
    let options = Options { file_system: disk.to_shared(), ..remote.get_options() };
    let clone = remote.wrap(Repository::init("/clone".as_ref(), None, options).unwrap());
    let files = create_migrations(&TRACKER_MIGRATIONS[..2]);
    clone.migrate(MigrationSource::Files(&files[..1]), None).unwrap();
    clone.commit_sql(&format_event_insert(20_000));
    disk.report_capacity();
    disk.set_capacity(Some(disk.get_used_bytes() + (48 << 20)));
    assert_fails(clone.check_migrations(&files, true), ErrorCode::DiskFull);
    clone.commit_sql(TRACKER_ROWS);
    disk.set_capacity(None);
    clone.check_migrations(&files, true).unwrap();
}
