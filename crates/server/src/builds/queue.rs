//! Orders the bulk work of a node's builds, so that all of them together need the memory of one.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::state::UpgradeId;

#[derive(Default)]
pub(crate) struct BuildQueue(Mutex<VecDeque<UpgradeId>>);

/// A position in the queue. Dropping it admits the next build.
pub(crate) struct QueueTicket {
    queue: Arc<BuildQueue>,
    id: UpgradeId,
}

impl BuildQueue {
    /// Appends the build of the upgrade `id`, which must have no other ticket.
    pub fn create_ticket(self: &Arc<Self>, id: UpgradeId) -> QueueTicket {
        self.0.lock().push_back(id);
        QueueTicket { queue: Arc::clone(self), id }
    }
}

impl QueueTicket {
    pub fn is_first(&self) -> bool {
        self.queue.0.lock().front() == Some(&self.id)
    }
}

impl Drop for QueueTicket {
    fn drop(&mut self) {
        let mut ids = self.queue.0.lock();
        if let Some(index) = ids.iter().position(|id| *id == self.id) {
            ids.remove(index);
        }
    }
}
