//! What a lease keeps, and when it ends.

use std::path::Path;
use std::time::Duration;

use anabranch_store::*;

use crate::support::*;

const STATE_PATH: &str = "/clone/state";

/// A state file with a lease on one tree of eight leaves.
struct Holder {
    store: DiskStore,
    state_file: StateFile,
}

impl Holder {
    fn create(process: &SimulatedFileSystem) -> Self {
        let store = create_store(process);
        process.create_directory_all(Path::new("/clone")).unwrap();
        let state_file =
            StateFile::create(process.to_shared(), STATE_PATH.as_ref(), &[], b"").unwrap();
        Lease::new(&store, &state_file).acquire(&[], b"").unwrap();
        let holder = Self { store, state_file };
        holder.replace_tree(0).unwrap();
        holder
    }

    /// Returns a holder that collectors can reach by neither its path nor a link, as in a container.
    fn create_hidden(process: &SimulatedFileSystem) -> Self {
        let holder = Self::create(process);
        let mut paths = process.list_files().into_iter().map(|(path, _)| path);
        process
            .remove_file(&paths.find(|path| path.extension() == Some("link".as_ref())).unwrap())
            .unwrap();
        process.sync_directory(Path::new("/store/leases")).unwrap();
        move_clone(process);
        holder
    }

    /// Replaces the tree by one that shares no chunk with those of other values of `tree_index`.
    fn replace_tree(&self, tree_index: u64) -> Result<()> {
        let _guard = self.store.begin_write()?;
        let (root, chunks) = build_tree(create_leaves(tree_index * 8..tree_index * 8 + 8, 100));
        self.store.put_chunks(&chunks)?;
        self.store.sync()?;
        self.get_lease()
            .update(&[root], b"payload", || self.state_file.write(&[root], b"").map(drop))
    }

    fn get_lease(&self) -> Lease<'_> {
        Lease::new(&self.store, &self.state_file)
    }

    fn check_lease(&self) -> LeaseStatus {
        let roots = self.state_file.read().unwrap().contents.references;
        self.get_lease().check(&roots, self.store.read_fingerprint().unwrap()).unwrap()
    }

    fn open_moved(process: &SimulatedFileSystem) -> Self {
        let state_file = StateFile::open(process.to_shared(), "/moved/state".as_ref()).unwrap();
        Self { store: open_store(process), state_file }
    }

    fn is_tree_readable(&self) -> bool {
        let root = self.state_file.read().unwrap().references[0];
        read_leaves(&self.store.reopen().unwrap(), &root).is_ok()
    }
}

fn move_clone(process: &SimulatedFileSystem) {
    process.rename(Path::new("/clone"), Path::new("/moved")).unwrap();
    process.sync_directory(Path::new("/")).unwrap();
}

fn collect(process: &SimulatedFileSystem) -> GcReport {
    let options = GcOptions { is_exhaustive: true, ..GcOptions::inline() };
    open_store(process).collect_garbage(&options).unwrap()
}

#[test]
fn lease_survives_a_move_without_a_timeout_and_ends_with_its_directory() {
    let process = SimulatedFileSystem::new(0);
    Holder::create(&process).replace_tree(1).unwrap();
    move_clone(&process);
    process.advance_time(DEFAULT_LEASE_TIMEOUT * 10);
    assert_eq!(collect(&process).live_chunk_count, 9);
    process.remove_directory_all(Path::new("/moved")).unwrap();
    let report = collect(&process);
    assert_eq!((report.removed_pin_count, report.bytes_after), (1, 0));
    assert!(process.list_directory(Path::new("/store/leases")).unwrap().is_empty());
}

#[test]
fn update_adds_no_sync() {
    let process = SimulatedFileSystem::new(0);
    let holder = Holder::create(&process);
    let sync_count = process.get_sync_count();
    holder.replace_tree(1).unwrap();
    holder.get_lease().renew().unwrap();
    assert_eq!(
        process.get_sync_count() - sync_count,
        2,
        "one for the segment and one for the state"
    );
}

#[test]
fn lease_of_a_hidden_holder_lasts_until_the_timeout_after_its_last_use() {
    let process = SimulatedFileSystem::new(0);
    let holder = Holder::create_hidden(&process);
    // Another holder at the same path says nothing about the first.
    Holder::create(&process).replace_tree(1).unwrap();
    for _ in 0..3 {
        process.advance_time(DEFAULT_LEASE_TIMEOUT - Duration::from_secs(1));
        assert_eq!(collect(&process).live_chunk_count, 18);
        assert_eq!(holder.check_lease(), LeaseStatus::RenewalDue);
        holder.get_lease().renew().unwrap();
        assert_eq!(holder.check_lease(), LeaseStatus::Valid);
    }
    process.advance_time(DEFAULT_LEASE_TIMEOUT);
    let payloads = holder.store.read_lease_payloads(DEFAULT_LEASE_TIMEOUT).unwrap();
    assert_eq!(payloads, [Some(b"payload".to_vec())]);
    assert_eq!(collect(&process).live_chunk_count, 9);
    assert_eq!(holder.check_lease(), LeaseStatus::Absent);
}

#[test]
fn timeout_is_an_hour_on_a_nearly_full_disk() {
    let process = SimulatedFileSystem::new(0);
    Holder::create_hidden(&process);
    process.report_capacity();
    process.set_capacity(Some(process.get_used_bytes()));
    process.advance_time(Duration::from_mins(59));
    assert_eq!(collect(&process).live_chunk_count, 9);
    process.advance_time(Duration::from_mins(1));
    assert_eq!(collect(&process).bytes_after, 0);
}

#[test]
fn copy_of_the_store_does_not_take_its_holders_as_deleted() {
    let process = SimulatedFileSystem::new(0);
    Holder::create(&process);
    move_clone(&process);
    for (path, _) in process.list_files().iter().filter(|(path, _)| path.starts_with("/store")) {
        process.write_file_atomically(path, &process.read_file(path).unwrap()).unwrap();
    }
    collect(&process);
    let holder = Holder::open_moved(&process);
    assert!(holder.is_tree_readable());
    assert_eq!(holder.check_lease(), LeaseStatus::StoreOverwritten);
}

#[test]
fn hidden_holder_keeps_its_chunks_through_a_crash_at_any_step_of_an_update() {
    for seed in 0..2000 {
        let mut disk = SimulatedFileSystem::new(seed);
        Holder::create_hidden(&disk);
        for tree_index in 1..4 {
            let process = disk.spawn_process();
            let holder = Holder::open_moved(&process);
            let nonce = disk.generate_nonce();
            match nonce % 16 {
                15 => process.set_operation_hook({
                    let process = process.clone();
                    move || {
                        if process.get_sync_count() == 1 {
                            process.fail_next_sync();
                        }
                    }
                }),
                mutation_count => process.kill_after(mutation_count + 6),
            }
            let _ = holder.replace_tree(tree_index);
            process.set_operation_hook(|| {});
            process.kill();
            if nonce & 16 != 0 {
                collect(&disk);
            }
        }
        disk = disk.lose_power();
        collect(&disk);
        assert!(Holder::open_moved(&disk).is_tree_readable(), "seed {seed}");
    }
}

#[test]
fn hold_keeps_only_the_segments_from_before_the_power_loss_until_the_holder_returns() {
    let process = SimulatedFileSystem::new(0);
    Holder::create_hidden(&process).replace_tree(1).unwrap();
    // The host is off for longer than the timeout.
    let process = process.lose_all_unsynced();
    process.advance_time(DEFAULT_LEASE_TIMEOUT);
    let held_bytes = collect(&process).bytes_after;
    put_tree(&open_store(&process), create_leaves(100..200, 100));
    assert_eq!(collect(&process).bytes_after, held_bytes);

    let holder = Holder::open_moved(&process);
    assert_eq!(holder.check_lease(), LeaseStatus::Absent);
    holder.state_file.make_durable(&holder.state_file.read().unwrap()).unwrap();
    holder.get_lease().acquire(&holder.state_file.read_roots().unwrap(), b"").unwrap();
    assert!(collect(&process).bytes_after < held_bytes);
    assert!(holder.is_tree_readable());
}

#[test]
fn damaged_lease_keeps_its_chunks_until_the_timeout() {
    let template = SimulatedFileSystem::new(0);
    Holder::create_hidden(&template);
    let mut files = template.list_files().into_iter();
    let (path, length) = files.find(|(path, _)| path.starts_with("/store/leases")).unwrap();
    for offset in 0..length {
        let process = template.copy_disk(offset);
        process.flip_byte(&path, offset).unwrap();
        collect(&process);
        assert!(Holder::open_moved(&process).is_tree_readable(), "offset {offset}");
        process.advance_time(DEFAULT_LEASE_TIMEOUT);
        assert_eq!(collect(&process).bytes_after, 0, "offset {offset}");
    }
}

#[test]
fn version_1_path_pin_keeps_everything_until_the_timeout_unless_it_leads_to_its_clone() {
    // Release 0.1.0 wrote this pin.
    const ID: &str = "7cbfcd25696ea3ea4045287a477e2e63c5dd6ff9a4189328489a02f1c52bbf98";
    const PIN: &[u8] =
        b"\x12\xa9\xf1\xfc\xa0\xe8\xdd\x74ABpp\x01\0\0\0\x1f\0\0\0/dev/shm/clone/.anabranch/state";
    let own_id = ID.parse::<ChunkHash>().unwrap().0;
    for visible_id in [None, Some([7; 32]), Some(own_id)] {
        let process = SimulatedFileSystem::new(0);
        let root = put_tree(&create_store(&process), create_leaves(0..8, 100));
        process.write_file_atomically(format!("/store/pins/{ID}.path").as_ref(), PIN).unwrap();
        if let Some(id) = visible_id {
            let (path, roots) =
                (Path::new("/dev/shm/clone/.anabranch/state"), (id == own_id).then_some(root));
            process.create_directory_all(path.parent().unwrap()).unwrap();
            let payload = [&[1], &id[..]].concat();
            StateFile::create(process.to_shared(), path, roots.as_slice(), &payload).unwrap();
        }
        collect(&process);
        assert_eq!(read_leaves(&open_store(&process), &root).unwrap().len(), 8);
        process.advance_time(DEFAULT_LEASE_TIMEOUT);
        assert_eq!(collect(&process).bytes_after > 0, visible_id == Some(own_id));
    }
}
