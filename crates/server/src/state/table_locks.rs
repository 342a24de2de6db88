//! Exclusive locks on the tables of one branch.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anabranch_table::TableId;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

#[derive(Default)]
pub(crate) struct TableLocks(Mutex<HashMap<TableId, Arc<tokio::sync::Mutex<()>>>>);

impl TableLocks {
    /// Locks `tables` in ascending order, so that no two callers wait for each other.
    pub async fn lock_tables(&self, tables: &BTreeSet<TableId>) -> Vec<OwnedMutexGuard<()>> {
        let locks: Vec<_> = {
            let mut locks = self.0.lock();
            // A client can name any table, so unused locks must not stay.
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            tables.iter().map(|table| Arc::clone(locks.entry(*table).or_default())).collect()
        };
        let mut guards = Vec::with_capacity(locks.len());
        for lock in locks {
            guards.push(lock.lock_owned().await);
        }
        guards
    }
}
