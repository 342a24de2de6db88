//! A process that is paused at any step blocks no other clone of its store.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use anabranch_client::{MigrationSource, Result, SchemaVersion};

use super::checker::map_in_parallel;
use super::host::{FAULTLESS_SEED, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use super::{CHECKPOINTED_ROW_COUNT, create_busy_victim, migrate_from_files, push_from_neighbor};
use crate::support::{INCREMENT, Remote, TRACKER_ROWS, format_event_insert};

/// Runs `operation` in a new process, and `other` to its end while all threads of that process
/// are paused after `step` writes, syncs and directory changes.
pub fn run_while_paused(
    host: &Host,
    step: u64,
    operation: impl FnOnce(&Host) -> Result<()> + Send,
    other: impl FnOnce(),
) -> Result<()> {
    let paused = host.spawn_process();
    let (gate, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
    let (process, hook_gate, hook_sender) = (paused.process.clone(), gate.clone(), sender.clone());
    paused.process.set_operation_hook(move || {
        if process.get_mutation_count() >= step {
            hook_sender.send(()).ok();
            drop(hook_gate.lock());
        }
    });
    std::thread::scope(|scope| {
        let closed_gate = gate.lock().unwrap();
        let thread = scope.spawn(move || {
            let result = operation(&paused);
            paused.process.set_operation_hook(|| {});
            sender.send(()).ok();
            result
        });
        receiver.recv().unwrap();
        other();
        drop(closed_gate);
        thread.join().unwrap()
    })
}

#[test]
fn sync_that_is_paused_at_any_step_does_not_block_another_clone() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let create_host = || {
        let host = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
        create_busy_victim(&host);
        push_from_neighbor(&host, INCREMENT);
        host
    };
    let sync = |host: &Host| host.open_clone(VICTIM)?.try_sync().map(drop);
    let step_count = create_host().count_steps(sync);
    map_in_parallel(&Vec::from_iter(0..=step_count), |&step| {
        let host = create_host();
        let neighbor = host.open_clone(NEIGHBOR).unwrap();
        let use_store = || {
            neighbor.commit_sql(INCREMENT);
            neighbor.sync();
            assert_eq!(host.create_clone("/new").unwrap().get_root(), neighbor.get_root());
            host.read_contents(VICTIM).unwrap().unwrap();
        };
        run_while_paused(&host, step, sync, use_store).unwrap();
        for clone in [host.open_clone(VICTIM).unwrap(), neighbor] {
            clone.sync();
            clone.collect_garbage(false).unwrap();
            clone.verify().unwrap();
            assert_eq!(clone.query("SELECT view_count FROM issues"), "3, 3", "step {step}");
        }
    });
}

#[test]
fn paused_pull_makes_only_the_first_later_sync_wait() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let host = Host::create(&remote, INITIAL_SEED, TRACKER_ROWS);
    host.create_clone(VICTIM).unwrap();
    // A sync that waits polls a lock and a reference, which are file operations.
    let count_sync_operations = || {
        let (active, count) = (host.spawn_process(), Arc::new(AtomicU64::new(0)));
        let (neighbor, hook_count) = (active.open_clone(NEIGHBOR).unwrap(), Arc::clone(&count));
        neighbor.commit_sql(INCREMENT);
        active.process.set_operation_hook(move || _ = hook_count.fetch_add(1, Ordering::Relaxed));
        neighbor.sync();
        count.load(Ordering::Relaxed)
    };
    let idle_count = count_sync_operations();
    push_from_neighbor(&host, INCREMENT);
    let pull = |host: &Host| host.open_clone(VICTIM)?.try_pull().map(drop);
    let mut counts = [0; 3];
    run_while_paused(&host, 1, pull, || counts.fill_with(count_sync_operations)).unwrap();
    let has_waited = counts.map(|count| count > idle_count + 30);
    // Beside a fetch daemon, a short sync takes no lock of the mirror.
    assert_eq!(
        has_waited,
        [!remote.keeps_tails, false, false],
        "{counts:?} operations, and {idle_count} idle"
    );
    assert_eq!(host.open_clone(NEIGHBOR).unwrap().query("SELECT view_count FROM issues"), "5, 5");
}

#[test]
fn paused_migrator_blocks_neither_its_own_clone_nor_the_migration_of_another() {
    let remote = Remote { shares_store: true, ..Remote::start_tracker() };
    let rows_sql = format!("{TRACKER_ROWS} {}", format_event_insert(CHECKPOINTED_ROW_COUNT));
    let host = Host::create(&remote, INITIAL_SEED, &rows_sql);
    let (victim, neighbor) =
        (host.create_clone(VICTIM).unwrap(), host.open_clone(NEIGHBOR).unwrap());
    let step_count = host.copy(FAULTLESS_SEED).count_steps(migrate_from_files);
    let use_store = || {
        let status = victim.get_migration_status().unwrap();
        assert_eq!((status.pending_version, status.is_running), (Some(SchemaVersion(2)), true));
        let report =
            victim.migrate(MigrationSource::Files(&remote.migrations), Some(SchemaVersion(1)));
        assert!(report.unwrap().applied.is_empty());
        victim.commit_sql("DELETE FROM events WHERE id = 'e1'");
        victim.sync();
        neighbor.sync();
        assert_eq!(neighbor.migrate_to(2).applied, [SchemaVersion(2)]);
    };
    run_while_paused(&host, step_count / 2, migrate_from_files, use_store).unwrap();
    neighbor.collect_garbage(false).unwrap();
    assert_eq!(victim.verify().unwrap().root_hash, neighbor.verify().unwrap().root_hash);
}
