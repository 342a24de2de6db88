//! One run of openraft on one log, and the tasks that accompany it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::FutureExt;
use futures_util::future::select_ok;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, ServerState};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::applier::Applier;
use crate::context::Context;
use crate::failure_detector::FailureDetector;
use crate::network::NetworkFactory;
use crate::read_index::{self, ReadRequest};
use crate::recovery::{self, Decision, NodeReport};
use crate::round_trips::RoundTrips;
use crate::storage::Log;
use crate::supervisor::Interruption;
use crate::types::{LeaderId, MemberRole, NodeId, Raft, RaftMetrics, is_sole_voter};
use crate::{ConsensusError, leadership, membership, platform};

pub(crate) struct Session {
    pub context: Arc<Context>,
    pub log: Log,
    pub raft: Raft,
    applier: Applier,
    read_requests: mpsc::UnboundedSender<ReadRequest>,
    pub checkpoint_request: Notify,
    /// See [`NetworkFactory::purge_end_index`].
    purge_end_index: Arc<AtomicU64>,
    /// Serializes the leader's membership changes.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// The last leader whose log was found to continue this node's history.
    pub admitted_leader: parking_lot::Mutex<Option<LeaderId>>,
    pub failure_detector: FailureDetector,
    pub round_trips: RoundTrips,
}

impl Session {
    /// Starts openraft, and returns the session with the future that drives its tasks.
    pub async fn start(
        context: &Arc<Context>,
        log: &Log,
        applier: &Applier,
    ) -> Result<(Arc<Self>, impl Future<Output = Interruption> + use<>), ConsensusError> {
        // A sole voter asks nobody for a vote, so only this setting holds it to its floor.
        let enable_elect = log.get_floor().is_none();
        let config =
            Arc::new(openraft::Config { enable_elect, ..context.config.to_raft_config()? });
        let purge_end_index = Arc::<AtomicU64>::default();
        let network = NetworkFactory {
            context: context.clone(),
            log: log.clone(),
            purge_end_index: purge_end_index.clone(),
        };
        let raft =
            Raft::new(log.get_node_id(), config, network, log.clone(), applier.clone()).await;
        let (read_requests, read_receiver) = mpsc::unbounded_channel();
        let session = Arc::new(Self {
            context: context.clone(),
            log: log.clone(),
            raft: raft.map_err(ConsensusError::unavailable)?,
            applier: applier.clone(),
            read_requests,
            checkpoint_request: Notify::new(),
            purge_end_index,
            membership_lock: tokio::sync::Mutex::new(()),
            admitted_leader: parking_lot::Mutex::default(),
            failure_detector: FailureDetector::default(),
            round_trips: RoundTrips::default(),
        });
        Ok((session.clone(), async move { session.run_tasks(read_receiver).await }))
    }

    async fn run_tasks(&self, read_requests: mpsc::UnboundedReceiver<ReadRequest>) -> Interruption {
        // openraft closes this channel when it stops, also by a panic.
        let mut changes = self.raft.server_metrics();
        tokio::select! {
            biased;
            () = self.wait_until_unverified() => {
                return Interruption::Retry("the log must be verified again".into());
            }
            interruption = self.monitor_isolation() => return interruption,
            () = async { while changes.changed().await.is_ok() {} } => {}
            never = self.failure_detector.run(self) => match never {},
            never = self.round_trips.measure_repeatedly(self) => match never {},
            () = self.compact_log() => {}
            () = recovery::copy_incarnations(self) => {}
            () = self.run_leader_duties() => {}
            // These two can exhaust the task's budget, so they come last.
            () = read_index::serve_reads(self, read_requests) => {}
            () = leadership::maintain_leadership(self) => {}
        }
        let state = self.read_metrics(|metrics| metrics.running_state.clone());
        Interruption::Retry(format!("Raft has stopped: {state:?}"))
    }

    async fn wait_until_unverified(&self) {
        while self.log.is_verified() {
            self.context.verification_withdrawn.notified().await;
        }
    }

    pub fn get_metrics(&self) -> RaftMetrics {
        self.read_metrics(RaftMetrics::clone)
    }

    pub fn read_metrics<T>(&self, read: impl FnOnce(&RaftMetrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// Returns this node's leader ID if it leads and has heard from a quorum recently.
    pub fn get_own_leader_id(&self) -> Option<LeaderId> {
        let timeout = self.context.config.timeouts.get_leader_timeout();
        self.read_metrics(|metrics| {
            // A sole voter sends no heartbeat that would advance `last_quorum_acked`.
            let has_quorum = is_sole_voter(&metrics.membership_config, metrics.id)
                || metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < timeout);
            (metrics.state == ServerState::Leader && has_quorum).then_some(metrics.vote.leader_id)
        })
    }

    /// Returns the leader's address unless the leader has failed or fallen silent. A client that has just
    /// given up on a paused leader must not be sent back to it.
    pub fn get_leader_address(&self) -> Option<String> {
        if self.get_own_leader_id().is_some() {
            return Some(self.context.config.address.clone());
        }
        let timeout = self.context.config.timeouts.election_timeout_max;
        self.read_metrics(|metrics| {
            metrics.last_leader_contact.filter(|time| time.elapsed() < timeout)?;
            let leader_id = metrics.current_leader.filter(|leader_id| *leader_id != metrics.id);
            let leader_id = leader_id.filter(|id| !self.failure_detector.has_failed(*id))?;
            Some(metrics.membership_config.get_node(&leader_id)?.address.clone())
        })
    }

    /// On a follower: returns when it last heard from its leader.
    pub fn get_leader_contact_time(&self) -> Option<Instant> {
        let age = self.read_metrics(|metrics| metrics.last_leader_contact)?.elapsed();
        Instant::now().checked_sub(age)
    }

    /// On the leader: returns the last index that `node_id` has acknowledged.
    pub fn get_matched_index(&self, node_id: NodeId) -> Option<u64> {
        self.read_metrics(|metrics| {
            Some(metrics.replication.as_ref()?.get(&node_id)?.as_ref()?.index)
        })
    }

    /// On the leader: returns whether `node_id` has acknowledged a recent message.
    pub fn is_answering(&self, node_id: NodeId) -> bool {
        let timeout = self.context.config.timeouts.get_silence_timeout();
        self.read_metrics(|metrics| {
            let time = metrics.heartbeat.as_ref().and_then(|times| *times.get(&node_id)?);
            node_id == metrics.id || time.is_some_and(|time| time.elapsed() < timeout)
        })
    }

    pub fn get_applied_index(&self) -> Option<u64> {
        *self.applier.watch_applied_index().borrow()
    }

    pub fn get_committed_index(&self) -> Option<u64> {
        self.read_metrics(|metrics| metrics.local_committed.map(|log_id| log_id.index))
    }

    /// Fails while this node has to apply and checkpoint its entries before it takes more. Only those
    /// that openraft knows to be committed count, so the backlog shrinks without any further message.
    pub fn check_backlog(&self) -> Result<(), ConsensusError> {
        let max_length = self.context.config.max_backlog_bytes;
        let indexes = self.read_metrics(|metrics| {
            metrics.snapshot.next_index()..metrics.local_committed.next_index()
        });
        if !self.log.exceeds_length(indexes, max_length) {
            return Ok(());
        }
        self.checkpoint_request.notify_one();
        let message = format!("more than {max_length} bytes of entries await a checkpoint");
        Err(ConsensusError::Unavailable(message))
    }

    /// Evaluates `condition` on each change of role or vote, and periodically for the timeouts.
    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        let interval = self.context.config.timeouts.heartbeat_interval / 5;
        let mut changes = self.raft.server_metrics();
        while !condition() {
            if let Ok(Err(_)) = tokio::time::timeout(interval, changes.changed()).await {
                tokio::time::sleep(interval).await;
            }
        }
    }

    /// Waits until this node has applied every entry that was committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<u64, ConsensusError> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.read_requests.send(sender);
        let stopped = || self.context.create_recovering_error();
        let index = receiver.await.map_err(|_| stopped())?;
        let mut applied_index = self.applier.watch_applied_index();
        tokio::select! {
            biased;
            () = self.read_requests.closed() => Err(stopped()),
            _ = applied_index.wait_for(|applied| *applied >= Some(index)) => Ok(index),
        }
    }

    /// Asks the first voter that proves able to lead to take over, and waits for the result.
    pub async fn transfer_leadership(&self) {
        self.transfer_leadership_to(&|_| true).await;
    }

    /// Runs while a new leader applies earlier entries, which takes seconds after a restart. A voter
    /// that has already applied them takes over. It never returns.
    pub async fn transfer_leadership_while_lagging(&self) -> Infallible {
        loop {
            tokio::time::sleep(self.context.config.timeouts.heartbeat_interval).await;
            let committed_index = self.get_committed_index();
            tokio::time::sleep(self.context.config.timeouts.heartbeat_interval / 2).await;
            if self.get_applied_index() < committed_index {
                self.transfer_leadership_to(&|report| {
                    report.applied_index >= committed_index && !report.is_impaired
                })
                .await;
            }
        }
    }

    /// Like [`Self::transfer_leadership`], among the voters whose report `is_eligible`.
    pub async fn transfer_leadership_to(&self, is_eligible: &(dyn Fn(&NodeReport) -> bool + Sync)) {
        let (membership, _) = self.log.get_memberships();
        let own_index = self.get_committed_index();
        let probes: Vec<_> = membership
            .voter_ids()
            .filter_map(|id| Some((id, membership.get_node(&id)?)))
            .filter(|(id, member)| {
                *id != self.log.get_node_id() && member.role == MemberRole::Voter
            })
            .map(|(id, member)| {
                async move {
                    self.wait_until(|| self.get_matched_index(id) >= own_index).await;
                    let answer = recovery::send_probe(&self.context, &self.log, &member.address, 0);
                    let report = answer.await.ok().flatten();
                    report
                        .filter(|report| report.node_id == id && report.can_lead)
                        .filter(|report| is_eligible(report))
                        .map(|_| id)
                        .ok_or(())
                }
                .boxed()
            })
            .collect();
        if probes.is_empty() {
            return;
        }
        let transfer = async {
            let (target, _) = select_ok(probes).await.ok()?;
            self.raft.trigger().transfer_leader(target).await.ok()?;
            let own_address = &self.context.config.address;
            self.wait_until(|| self.get_leader_address().is_some_and(|new| new != *own_address))
                .await;
            Some(())
        };
        let _ = tokio::time::timeout(self.context.config.timeouts.get_silence_timeout(), transfer)
            .await;
    }

    async fn run_leader_duties(&self) {
        self.wait_until(|| self.log.get_floor().is_none()).await;
        self.raft.runtime_config().elect(true);
        loop {
            tokio::time::sleep(self.context.config.timeouts.heartbeat_interval).await;
            if self.get_own_leader_id().is_none() {
                continue;
            }
            if self.log.get_write_error().is_some() {
                self.transfer_leadership().await;
                continue;
            }
            if self.context.is_impaired.load(Ordering::Relaxed) {
                self.transfer_leadership_to(&|report| !report.is_impaired).await;
            }
            let interval = self.context.config.timeouts.heartbeat_interval;
            let faster_ids = self.round_trips.list_faster_voters(interval);
            if !faster_ids.is_empty() {
                self.transfer_leadership_to(&|report| {
                    faster_ids.contains(&report.node_id) && !report.is_impaired
                })
                .await;
            }
            if let Err(error) = membership::reconcile_voters(self).await {
                tracing::debug!(%error, "a membership change failed and will be retried");
            }
        }
    }

    /// Creates checkpoints, and purges the log up to the previous one: a follower that lags by
    /// less than one interval still receives entries.
    async fn compact_log(&self) {
        let config = &self.context.config;
        let mut previous_checkpoint = None;
        let mut requested_index = 0;
        let mut is_requested = false;
        let mut fraction = draw_checkpoint_fraction();
        loop {
            let request = self.checkpoint_request.notified();
            is_requested |=
                tokio::time::timeout(config.timeouts.heartbeat_interval, request).await.is_ok();
            let (checkpoint, applied) =
                self.read_metrics(|metrics| (metrics.snapshot, metrics.last_applied));
            if checkpoint != previous_checkpoint {
                if let Some(log_id) = previous_checkpoint {
                    self.purge_end_index.store(log_id.index + 1, Ordering::Relaxed);
                    let _ = self.raft.trigger().purge_log(log_id.index).await;
                }
                previous_checkpoint = checkpoint;
                fraction = draw_checkpoint_fraction();
            }
            let [checkpoint_index, applied_index] =
                [checkpoint, applied].map(|log_id| log_id.map_or(0, |log_id| log_id.index));
            let entry_count = applied_index.saturating_sub(checkpoint_index);
            let has_reached = |count: u64, limit: u64| count as f64 >= limit as f64 * fraction;
            let is_due = is_requested
                || has_reached(entry_count, config.checkpoint_entry_count)
                || has_reached(self.applier.get_bytes_since_checkpoint(), config.checkpoint_bytes);
            let is_building = checkpoint_index < requested_index;
            if is_due && entry_count > 0 && !is_building {
                let _ = self.raft.trigger().snapshot().await;
                requested_index = checkpoint_index + 1;
            }
            is_requested &= is_building;
        }
    }

    /// While no leader is heard: finds out whether this node was removed, and renews the floor,
    /// which may have come from an uncommitted entry that no node holds any more.
    async fn monitor_isolation(&self) -> Interruption {
        let timeout = self.context.config.timeouts.get_silence_timeout();
        loop {
            let has_leader = self.wait_until(|| self.get_leader_address().is_some());
            if tokio::time::timeout(timeout, has_leader).await.is_ok() {
                self.context.clear_alarm();
                self.wait_until(|| self.get_leader_address().is_none()).await;
                continue;
            }
            let floor = self.log.get_floor();
            match recovery::consult_peers(&self.context, &self.log, floor.is_some()).await {
                Decision::Rejoin(reason) => return Interruption::Rejoin(reason),
                Decision::Resume { bound, .. } if bound.last_log_id < floor => {
                    let _ = self.log.lower_floor(bound.last_log_id);
                }
                _ => {}
            }
        }
    }
}

/// Returns the fraction of a checkpoint limit at which the next checkpoint starts. All nodes apply
/// the same entries, so with a fixed limit their checkpoints would load every disk of a quorum at once.
pub fn draw_checkpoint_fraction() -> f64 {
    platform::draw_random(750..1001) as f64 / 1000.0
}
