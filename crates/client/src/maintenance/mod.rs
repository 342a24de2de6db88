//! Garbage collection, verification and repair.

mod completion;
mod garbage;
mod lazy_verification;
mod rebuild;
mod repair;
mod sources;
mod verify;

use std::sync::Arc;

use anabranch_mirror::Connector;
use anabranch_protocol::RemoteError;

pub(crate) use completion::complete_clone;
pub use garbage::GarbageReport;
pub(crate) use garbage::{collect_due_garbage, collect_garbage};
pub(crate) use repair::{explain_failed_repair, remove_damaged_caches, repair_clone};
pub use verify::VerifyReport;
pub(crate) use verify::verify_clone;

use crate::Result;
use crate::connections::ConnectionCache;
use crate::storage::{CloneLock, CloneStorage, Maintenance, StateReader, Stores};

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
        collect_due_garbage(storage, false).map(drop)
    }

    fn create_connector(&self, read_state: StateReader) -> Connector {
        let connections = self.connections.clone();
        Arc::new(move || {
            let client = read_state().and_then(|state| connections.get_default_client(&state));
            client.map_err(|error| RemoteError::new(error.get_code(), error.to_string()))
        })
    }
}
