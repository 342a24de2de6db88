//! Reboots and disk images, which a clone cannot tell apart by itself.

use super::host::{Host, INITIAL_SEED, VICTIM};
use crate::support::{INCREMENT, TRACKER_ROWS, run_with_both_stores};

#[test]
fn rebooted_clone_keeps_one_record_and_each_image_of_its_disk_gets_another() {
    run_with_both_stores(|remote| {
        let mut original = Host::create(remote, INITIAL_SEED, TRACKER_ROWS);
        original.create_clone(VICTIM).unwrap();
        let reboot_and_count_records = |host: &mut Host, machine_id| {
            host.process = host.process.lose_all_unsynced();
            host.process.set_machine_id(machine_id);
            let clone = host.open_clone(VICTIM).unwrap();
            clone.commit_sql(INCREMENT);
            clone.sync();
            let records = clone.get_remote_client(None).unwrap().list_clones().unwrap();
            records.iter().filter(|record| record.name == "victim").count()
        };
        for _ in 0..20 {
            assert_eq!(reboot_and_count_records(&mut original, 1), 1);
        }
        let mut images = [1, 2, 3].map(|seed| original.copy(seed));
        // The original has made no contact since, so only the machine ID reveals this copy.
        assert_eq!(reboot_and_count_records(&mut images[0], 2), 2);
        assert_eq!(reboot_and_count_records(&mut original, 1), 2);
        assert_eq!(reboot_and_count_records(&mut images[1], 1), 3);
        assert_eq!(reboot_and_count_records(&mut images[2], 1), 4);

        let mut image = original.copy(4);
        let clone = original.open_clone(VICTIM).unwrap();
        clone.commit_sql(INCREMENT);
        clone.sync();
        assert_eq!(reboot_and_count_records(&mut image, 1), 5);
        assert_eq!(
            image.open_clone(VICTIM).unwrap().query("SELECT view_count FROM issues"),
            "26, 26"
        );
    });
}
