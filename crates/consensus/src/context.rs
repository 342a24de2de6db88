//! The state that the tasks of a node share for the life of the process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::leadership::LeadershipSlot;
use crate::network::Links;
use crate::recovery::ForcedStart;
use crate::retention::Retention;
use crate::session::Session;
use crate::storage::Log;
use crate::summary::LogSummary;
use crate::types::LogId;
use crate::{BusyPoller, Config, ConsensusError, Counters, StateMachine};

/// A failure that is not repeated within this time has ended.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// How far the node has come toward taking part in the cluster.
#[derive(Clone)]
pub(crate) enum Phase {
    /// The node does not know yet whether it has a log, or has stopped. It answers no probe.
    Closed,
    /// The node has no usable log and is asking to join under a new ID.
    Joining,
    /// The node has a log that it does not trust yet. It answers probes only.
    Verifying(Log),
    Running(Arc<Session>),
}

impl Phase {
    pub fn get_log(&self) -> Option<Log> {
        match self {
            Self::Closed | Self::Joining => None,
            Self::Verifying(log) => Some(log.clone()),
            Self::Running(session) => Some(session.log.clone()),
        }
    }
}

pub(crate) struct Context {
    pub config: Config,
    pub poller: BusyPoller,
    pub application: Arc<dyn StateMachine>,
    pub links: Links,
    pub retention: Retention,
    pub leadership: LeadershipSlot,
    pub counters: Mutex<Counters>,
    /// The reason for which the node is not running.
    pub recovery_reason: Mutex<Option<String>>,
    /// The first damage that was reported since the log was opened.
    pub damage: watch::Sender<Option<String>>,
    /// Set while the log holds proposals that another node's history lacks.
    alarm: Mutex<Option<String>>,
    /// The nodes that have shown a log, whether or not this node's membership names them.
    pub peer_addresses: Mutex<BTreeSet<String>>,
    /// Notified when the log's verification is withdrawn.
    pub verification_withdrawn: Notify,
    pub forced_start: Mutex<Option<ForcedStart>>,
    /// Held while openraft starts, and while the vote is written without openraft.
    pub startup_lock: tokio::sync::Mutex<()>,
    /// Set by a graceful shutdown, after which the node neither campaigns nor takes proposals.
    pub is_resigning: AtomicBool,
    /// See [`crate::Node::set_impaired`].
    pub is_impaired: AtomicBool,
    /// The last failure to apply or to fetch an entry, with its time.
    last_stall: Mutex<Option<(Instant, String)>>,
    phase: Mutex<Phase>,
}

impl Context {
    pub fn new(
        config: Config,
        application: Arc<dyn StateMachine>,
        runtime: tokio::runtime::Handle,
    ) -> Arc<Self> {
        Arc::new(Self {
            poller: BusyPoller::new(runtime.clone()),
            links: Links::new(&config, runtime),
            config,
            application,
            retention: Retention::default(),
            leadership: LeadershipSlot::default(),
            counters: Mutex::default(),
            recovery_reason: Mutex::new(Some("the node is starting".into())),
            damage: watch::Sender::new(None),
            alarm: Mutex::default(),
            peer_addresses: Mutex::default(),
            verification_withdrawn: Notify::new(),
            forced_start: Mutex::default(),
            startup_lock: tokio::sync::Mutex::new(()),
            is_resigning: AtomicBool::new(false),
            is_impaired: AtomicBool::new(false),
            last_stall: Mutex::default(),
            phase: Mutex::new(Phase::Closed),
        })
    }

    pub fn get_phase(&self) -> Phase {
        self.phase.lock().clone()
    }

    pub fn set_phase(&self, phase: Phase) {
        // The previous phase is dropped after the lock is released, since it may close a log.
        let _previous = std::mem::replace(&mut *self.phase.lock(), phase);
    }

    pub fn get_log(&self) -> Option<Log> {
        self.get_phase().get_log()
    }

    pub fn get_session(&self) -> Result<Arc<Session>, ConsensusError> {
        match self.get_phase() {
            Phase::Running(session) => Ok(session),
            _ => Err(self.create_recovering_error()),
        }
    }

    pub fn create_recovering_error(&self) -> ConsensusError {
        let reason = self.recovery_reason.lock().clone().unwrap_or_default();
        ConsensusError::Unavailable(format!("the node is not serving: {reason}"))
    }

    pub fn set_recovery_reason(&self, reason: String) {
        if self.recovery_reason.lock().replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::info!(address = self.config.address, reason, "the node is not serving");
        }
    }

    /// Returns the node to recovery, where `log` counts as old if `missing_entry` is given.
    pub fn report_missing_entry(&self, log: &Log, missing_entry: Option<LogId>) {
        if log.set_unverified(missing_entry) {
            if let Some(LogId { index, .. }) = missing_entry {
                tracing::warn!(
                    address = self.config.address,
                    index,
                    "the log lacks a committed entry"
                );
            }
            self.verification_withdrawn.notify_one();
        }
    }

    /// Raises the alarm, and fails with its text, if `log` holds possibly acknowledged proposals
    /// that are lost to the history `other` of the node at `address`.
    pub fn check_lost_proposals(
        &self,
        log: &Log,
        address: &str,
        other: &LogSummary,
    ) -> Result<(), String> {
        let has_diverged = log.get_summary().has_entries_lost_by(other);
        let Some(index) = log.find_proposal_absent_from(other).filter(|_| has_diverged) else {
            return Ok(());
        };
        let alarm = format!(
            "this node holds committed entries up to index {index} that the history of {address} \
             lacks; it keeps them and does not serve; see \"Diverged nodes\" in docs/operations.md"
        );
        if self.alarm.lock().replace(alarm.clone()).is_none() {
            tracing::error!(address = self.config.address, alarm, "the histories have diverged");
        }
        Err(alarm)
    }

    pub fn get_alarm(&self) -> Option<String> {
        self.alarm.lock().clone()
    }

    pub fn clear_alarm(&self) {
        *self.alarm.lock() = None;
    }

    /// Sets or clears the reason why this node cannot follow the log.
    pub fn set_stall_reason(&self, reason: Option<String>) {
        *self.last_stall.lock() = reason.map(|reason| (Instant::now(), reason));
    }

    /// A failed fetch is never cleared if its entry is replaced, so only a recent failure counts.
    pub fn get_stall_reason(&self) -> Option<String> {
        let stall = self.last_stall.lock().clone();
        stall.filter(|(time, _)| time.elapsed() < STALL_TIMEOUT).map(|(_, reason)| reason)
    }

    pub fn report_damage(&self, reason: &str) {
        tracing::error!(address = self.config.address, reason, "local data is damaged");
        self.damage.send_modify(|damage| _ = damage.get_or_insert_with(|| reason.to_owned()));
    }
}
