//! The life cycle of a node: open the log, verify it, run, and start over after a failure.
//!
//! A log is discarded only after the other nodes have committed its replacement, which proves that
//! they form a quorum without it. Until then the node keeps returning to the log that it has.
//! A log with committed proposals that their history lacks is never discarded.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::Instant;

use crate::applier::Applier;
use crate::context::{Context, Phase};
use crate::membership::{CHANGE_TIMEOUT, MembershipChange};
use crate::network::{Request, TrafficClass};
use crate::session::Session;
use crate::storage::{self, Log, LogDirectory};
use crate::summary::LogSummary;
use crate::types::{NodeId, generate_node_id};
use crate::{ConsensusError, LogError, platform, recovery};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a node asks to join before it tries its own log again.
const JOIN_PERIOD: Duration = Duration::from_secs(3);

/// The reason for which a run has ended.
pub(crate) enum Interruption {
    /// The log may be fine.
    Retry(String),
    /// The node has no log that it can use.
    Rejoin(String),
}

pub(crate) struct Supervisor {
    context: Arc<Context>,
    directory: Arc<LogDirectory>,
    /// The addresses to ask when joining.
    known_addresses: BTreeSet<String>,
    /// The ID to join under. It is kept across attempts, any of which may have been committed.
    unused_node_id: NodeId,
    // What `stop_run` must stop, also when `run` is cancelled.
    log: Option<Log>,
    applier: Option<Applier>,
    session: Option<Arc<Session>>,
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    let result = platform::spawn_blocking(task).await;
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

impl Supervisor {
    pub fn new(context: Arc<Context>, directory: Arc<LogDirectory>) -> Self {
        Self {
            known_addresses: context.config.initial_voters.iter().cloned().collect(),
            context,
            directory,
            unused_node_id: generate_node_id(),
            log: None,
            applier: None,
            session: None,
        }
    }

    /// Runs the node until it is cancelled. `opened` is the result of opening the log.
    pub async fn run(&mut self, mut opened: Result<Option<Log>, LogError>) {
        loop {
            let interruption = match opened {
                Ok(Some(log)) => self.run_log(log).await,
                Ok(None) => Interruption::Rejoin("the data directory has no log".into()),
                Err(error @ LogError::Damaged { .. }) => Interruption::Rejoin(error.to_string()),
                Err(error) => Interruption::Retry(error.to_string()),
            };
            let (Interruption::Retry(reason) | Interruption::Rejoin(reason)) = &interruption;
            tracing::warn!(address = self.context.config.address, reason, "the node is recovering");
            *self.context.recovery_reason.lock() = Some(reason.clone());
            let old_log = self.log.clone();
            self.stop_run().await;
            let new_node_id = match &interruption {
                Interruption::Rejoin(reason) if self.context.get_alarm().is_none() => {
                    self.join_cluster(reason, old_log).await
                }
                _ => tokio::time::sleep(RETRY_DELAY).map(|()| None).await,
            };
            let (context, directory) = (self.context.clone(), self.directory.clone());
            opened = run_blocking(move || match new_node_id {
                Some(id) => storage::create_empty_log(&context.config, &directory, id).map(Some),
                None => storage::open_log(&context.config, &directory),
            })
            .await;
        }
    }

    /// Stops openraft and the application's calls, and closes the log.
    pub async fn stop_run(&mut self) {
        self.context.set_phase(Phase::Closed);
        let Some(log) = self.log.clone() else { return };
        let (membership, _) = log.get_memberships();
        self.known_addresses.extend(membership.nodes().map(|(_, member)| member.address.clone()));
        // Closing the log first releases an openraft task that waits for a full disk.
        let (closing_log, applier) = (log.clone(), self.applier.clone());
        run_blocking(move || {
            closing_log.close();
            applier.iter().for_each(Applier::stop);
        })
        .await;
        if let Some(session) = &self.session {
            let _ = session.raft.shutdown().await;
        }
        log.add_counters(&mut self.context.counters.lock());
        (self.log, self.applier, self.session) = (None, None, None);
    }

    async fn run_log(&mut self, log: Log) -> Interruption {
        self.log = Some(log.clone());
        self.context.damage.send_replace(None);
        self.context.set_phase(Phase::Verifying(log.clone()));
        let mut damage = self.context.damage.subscribe();
        let interruption = tokio::select! {
            biased;
            _ = damage.wait_for(Option::is_some) => Interruption::Retry(String::new()),
            result = self.verify_and_run(&log) => {
                result.unwrap_or_else(|error| Interruption::Retry(error.to_string()))
            }
        };
        self.context.damage.borrow().clone().map_or(interruption, Interruption::Rejoin)
    }

    async fn verify_and_run(&mut self, log: &Log) -> Result<Interruption, ConsensusError> {
        let context = self.context.clone();
        let applier = self.applier.insert(Applier::new(context.clone(), log.clone())).clone();
        applier
            .restore_checkpoint(log.get_checkpoint())
            .await
            .map_err(ConsensusError::unavailable)?;

        if let Some(reason) = recovery::verify_log(&context, log).await? {
            return Ok(Interruption::Rejoin(reason));
        }

        let guard = context.startup_lock.lock().await;
        let (session, tasks) = Session::start(&context, log, &applier).await?;
        self.session = Some(session.clone());
        context.set_phase(Phase::Running(session));
        drop(guard);
        Ok(tasks.await)
    }

    /// Returns the new node ID if the cluster has committed it as a learner, and `old_log` may go.
    async fn join_cluster(&mut self, reason: &str, old_log: Option<Log>) -> Option<NodeId> {
        let (address, summary) = self.request_join(reason).await?;
        if let Some(log) = old_log {
            self.context.check_lost_proposals(&log, &address, &summary).ok()?;
        }
        self.context.counters.lock().join_count += 1;
        Some(std::mem::replace(&mut self.unused_node_id, generate_node_id()))
    }

    /// Returns the address that accepted the request, and the summary of its leader's log.
    async fn request_join(&mut self, reason: &str) -> Option<(String, LogSummary)> {
        let context = &self.context;
        context.set_phase(Phase::Joining);
        let own_address = &context.config.address;
        let change =
            MembershipChange::Join { address: own_address.clone(), node_id: self.unused_node_id };
        let request = Request::ChangeMembership { change, may_forward: true };
        let deadline = Instant::now() + JOIN_PERIOD;
        while Instant::now() < deadline {
            self.known_addresses.extend(context.peer_addresses.lock().iter().cloned());
            for address in self.known_addresses.iter().filter(|address| *address != own_address) {
                let call = context.links.send_request(
                    address,
                    TrafficClass::Control,
                    &request,
                    CHANGE_TIMEOUT,
                );
                match call.await {
                    Ok(summary) => return Some((address.clone(), summary)),
                    Err(error) => {
                        *context.recovery_reason.lock() =
                            Some(format!("{reason}; cannot join: {error}"));
                    }
                }
            }
            context.counters.lock().recovery_attempt_count += 1;
            tokio::time::sleep(2 * context.config.timeouts.heartbeat_interval).await;
        }
        None
    }
}
