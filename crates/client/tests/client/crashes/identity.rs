//! Reboots and disk images, which a clone cannot tell apart by itself.

use anabranch_client::PushOptions;

use super::checker::allocate_seed;
use super::host::{Host, NEIGHBOR, VICTIM};
use crate::support::{INCREMENT, TRACKER_ROWS, run_with_both_stores};

#[test]
fn lease_adds_no_sync_to_a_read_a_commit_or_a_pull() {
    run_with_both_stores(|remote| {
        let host = Host::create(remote, allocate_seed(), TRACKER_ROWS);
        host.create_clone(VICTIM).unwrap().commit_sql(INCREMENT);
        host.open_clone(VICTIM).unwrap().sync();
        let neighbor = host.open_clone(NEIGHBOR).unwrap();
        neighbor.commit_sql(INCREMENT);
        neighbor.push(PushOptions::default()).unwrap();
        let count_syncs = |operation: fn(crate::support::TestClone)| {
            let host = host.spawn_process();
            host.process.advance_time(std::time::Duration::from_hours(1));
            operation(host.open_clone(VICTIM).unwrap());
            host.process.get_sync_count()
        };
        assert_eq!(count_syncs(|clone| _ = clone.query("SELECT * FROM issues")), 0);
        assert_eq!(count_syncs(|clone| _ = clone.try_pull().unwrap()), 2);
        assert_eq!(count_syncs(|clone| _ = clone.commit_sql(INCREMENT)), 2);
    });
}
