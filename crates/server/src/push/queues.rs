//! The pushes that wait for a preparation.
//!
//! Pushes with the same branch and related tables share a queue, which one task serves. The pushes that arrive during one preparation
//! form the next, so they share one recomputation of a migration and one round. It starts as soon as a round has
//! merged the previous group, which need not be committed yet.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use anabranch_history::Branch;
use anabranch_protocol::{BranchPath, Failure, PushStatus};
use anabranch_table::TableId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::preparation::{Decision, Exclusion, Preparer, WaitingPush};
use crate::error::{Result, ServerError};
use crate::pipeline::PushRequest;

const MAX_WAITING_BULK_COUNT: usize = 256;
/// A group takes no further push once it has this many commits, or this decoded size.
pub(super) const MAX_GROUP_COMMIT_COUNT: usize = 256;
const MAX_GROUP_SIZE: usize = 2 << 20;

/// Late and bulk pushes invalidate other preparations of their tables. The other pushes have queues of
/// their own, in which they do not wait for those.
type QueueKey = (BranchPath, Exclusion, BTreeSet<TableId>);

pub(super) struct PreparationQueues {
    preparer: Arc<Preparer>,
    /// A queue exists as long as its task runs.
    queues: Mutex<HashMap<QueueKey, VecDeque<WaitingPush>>>,
    bulk_permits: Semaphore,
}

impl PreparationQueues {
    pub fn new(preparer: Arc<Preparer>) -> Self {
        let bulk_permits = Semaphore::new(MAX_WAITING_BULK_COUNT);
        Self { preparer, queues: Mutex::default(), bulk_permits }
    }

    /// Returns the status of `request`, once the state that it rests on is known to be current.
    /// `branch` is any committed state of its branch.
    pub async fn process_push(
        self: &Arc<Self>,
        request: PushRequest,
        branch: &Branch,
        permit: OwnedSemaphorePermit,
    ) -> Result<PushStatus> {
        let is_bulk = request.is_bulk();
        let _bulk_permit = self.bulk_permits.try_acquire_many(is_bulk.into()).map_err(|_| {
            Failure::Overloaded(format!("{MAX_WAITING_BULK_COUNT} large pushes are pending"))
        })?;
        let tables =
            self.preparer.storage.history.list_related_tables(branch, &request.push.commits)?;
        let exclusion = if request.push.is_late(branch) || is_bulk {
            Exclusion::LatePushes
        } else {
            Exclusion::None
        };
        let (key, (reply, decision)) =
            ((request.path.clone(), exclusion, tables), oneshot::channel());
        let push = WaitingPush { request, reply, permit };
        match self.queues.lock().entry(key.clone()) {
            Entry::Occupied(queue) => queue.into_mut().push_back(push),
            Entry::Vacant(queue) => {
                queue.insert([push].into());
                tokio::spawn(Arc::clone(self).serve_queue(key));
            }
        }
        let stopped = |_| Failure::OutcomeUnknown("the preparation of the push failed".into());
        match decision.await.map_err(stopped)?? {
            Decision::Committed(status) => Ok(status),
            Decision::Unconfirmed(status, leadership) => {
                let Preparer { cluster, pipeline, .. } = &*self.preparer;
                pipeline.submit_admitted_change(None, |_| Ok(())).await?;
                match cluster.get_leadership()? == leadership {
                    true => Ok(status),
                    false => Err(ServerError::create_unavailable("the leader has changed")),
                }
            }
        }
    }

    async fn serve_queue(self: Arc<Self>, key: QueueKey) {
        while let Some(group) = self.take_group(&key) {
            let (preparer, (queue_guard, release)) =
                (Arc::clone(&self.preparer), oneshot::channel());
            // A panic fails this group alone.
            tokio::spawn(preparer.process_pushes(group, key.1, key.2.clone(), queue_guard));
            let Err(_) = release.await;
        }
    }

    /// Removes the pushes of the next preparation, or else the empty queue.
    fn take_group(&self, key: &QueueKey) -> Option<Vec<WaitingPush>> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(key)?;
        queue.retain(|push| !push.reply.is_closed());
        let Some(first) = queue.pop_front() else { return queues.remove(key).and(None) };
        // A claim is checked against all earlier commits, and a bulk write is cheapest alone.
        let is_shared = |it: &PushRequest| it.push.claim_guard.is_none() && !it.is_bulk();
        let (mut group, mut commit_count, mut size) = (vec![first], 0, 0);
        while let Some(WaitingPush { request: last, .. }) = group.last()
            && is_shared(last)
        {
            commit_count += last.push.commits.len();
            size += last.reservation.decoded_size;
            let has_room = commit_count < MAX_GROUP_COMMIT_COUNT && size < MAX_GROUP_SIZE;
            match queue.pop_front_if(|next| has_room && is_shared(&next.request)) {
                Some(next) => group.push(next),
                None => break,
            }
        }
        Some(group)
    }
}
