//! Bounds the memory that all processes of a store use for migrations.
//!
//! Each migration runs once for a store, but its clones and branches may have any number of different ones,
//! and each can take the whole memory limit. See `journal/bugs/fixed/different-migrations-exhaust-memory.md`.

use std::time::Duration;

use anabranch_store::{DiskStore, poll_until_some};
use anabranch_tree::BulkContext;
use anabranch_tree::bulk::Progress;

use crate::Result;
use crate::work_lock::{POLL_INTERVALS, WorkLock};

/// The number of large runs and propagations at a time. With one, a slow trial would delay a rollout.
const SLOT_COUNT: usize = 4;
/// Work on fewer rows takes a small part of the memory limit, and never waits.
const MIN_ROW_COUNT: u64 = 100_000;
/// A slot whose holder has had no heartbeat for this long is given to another process.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const WAITING_PHASE: &str = "waiting for other migrations of the store";

/// Calls `work`, which reads `row_count` rows, once the store's budget has room for it. `context` learns of
/// the wait, and can cancel it.
pub(crate) fn run_within_budget<T>(
    store: &DiskStore,
    context: &BulkContext,
    row_count: u64,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if row_count < MIN_ROW_COUNT {
        return work();
    }
    let create_slot = |index| WorkLock::new(store, format!("memory-slot{index}"), STALL_TIMEOUT);
    let (mut slots, mut has_waited) = (Vec::from_iter((0..SLOT_COUNT).map(create_slot)), false);
    let (index, _lock) = poll_until_some(POLL_INTERVALS, || -> Result<_> {
        for (index, slot) in slots.iter_mut().enumerate() {
            if let Some(lock) = slot.try_acquire()? {
                return Ok(Some((index, lock)));
            }
        }
        if !std::mem::replace(&mut has_waited, true) {
            context.report_progress(Progress { phase: WAITING_PHASE, done: 0, total: 0 });
        }
        Ok(context.check_cancellation().map(|()| None)?)
    })?;
    slots[index].run_with_heartbeat(work)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;

    use anabranch_store::SimulatedFileSystem;
    use anabranch_tree::NodeStore;

    use super::*;

    /// Starts up to `max_count` works inside each other, and returns how many have started without a wait.
    fn count_admitted(store: &DiskStore, row_count: u64, max_count: usize) -> usize {
        let context = BulkContext::new(&NodeStore::new(Arc::new(store.clone())))
            .with_cancellation(Arc::new(AtomicBool::new(true)));
        let work = || Ok(1 + count_admitted(store, row_count, max_count - 1));
        match max_count {
            0 => 0,
            _ => run_within_budget(store, &context, row_count, work).unwrap_or(0),
        }
    }

    #[test]
    fn only_large_work_waits_for_a_slot_and_releases_it_afterwards() {
        let file_system = SimulatedFileSystem::new(0).to_shared();
        let store = DiskStore::create(file_system, Path::new("/store")).unwrap();
        let row_counts = [MIN_ROW_COUNT, MIN_ROW_COUNT - 1, MIN_ROW_COUNT];
        assert_eq!(row_counts.map(|it| count_admitted(&store, it, 9)), [SLOT_COUNT, 9, SLOT_COUNT]);
    }
}
