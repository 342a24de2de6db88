//! Garbage collection, verification and repair.

mod garbage;
mod rebuild;
mod repair;
mod sources;
mod verify;

use std::sync::Arc;

pub use garbage::GarbageReport;
pub(crate) use garbage::{collect_due_garbage, collect_garbage};
pub(crate) use repair::{explain_failed_repair, remove_damaged_caches, repair_clone};
pub use verify::VerifyReport;
pub(crate) use verify::verify_clone;

use crate::Result;
use crate::connections::ConnectionCache;
use crate::storage::{CloneLock, CloneStorage, Maintenance, Stores};

/// Maintains a clone with the help of its remotes.
pub(crate) struct RemoteMaintenance {
    pub connections: ConnectionCache,
}

impl Maintenance for RemoteMaintenance {
    fn remove_damaged_caches(&self, stores: &Stores) -> Result<()> {
        remove_damaged_caches(stores)
    }

    fn rebuild_branches(&self, storage: &CloneStorage, lock: &Arc<CloneLock>) -> Result<()> {
        repair::rebuild_branches(storage, &self.connections, lock).map(drop)
    }

    fn collect_due_garbage(&self, storage: &CloneStorage) -> Result<()> {
        collect_due_garbage(storage, &|| ()).map(drop)
    }
}
