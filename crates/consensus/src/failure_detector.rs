//! Decides whether the leader has failed, sooner than openraft's election timeout does.
//!
//! A follower *suspects* its leader when a connection from it closes, or when it misses two
//! heartbeats, and then pings it over a connection of its own. The leader has *failed* if it refuses
//! that connection, answers that it no longer leads, or stays silent for `election_timeout_max`.
//! The verdict only starts a pre-vote (`crate::succession`), so a wrong one can cost an election, but
//! never an entry. openraft's own timeout still covers every case. See `journal/decisions/fast-failover.md`.

use std::convert::Infallible;
use std::future::pending;

use openraft::async_runtime::WatchReceiver;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::round_trips::send_ping;
use crate::session::Session;
use crate::succession;
use crate::types::{NodeId, Vote};

/// The number of heartbeat intervals of silence after which the leader is suspected.
const SUSPICION_INTERVAL_COUNT: u32 = 2;
/// The first ping may use a connection that was already broken, so only the second one counts.
const PING_ATTEMPT_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct FailureDetector {
    leader_disconnected: Notify,
    /// The vote of the leader that has failed.
    failed_vote: watch::Sender<Option<Vote>>,
    /// Whether the leader is suspected or being replaced, and the outcome is expected soon.
    is_leader_changing: watch::Sender<bool>,
}

/// The leader that this node follows.
struct FollowedLeader {
    vote: Vote,
    address: String,
}

impl FailureDetector {
    /// Records that a connection from the node at `address` has closed.
    pub fn report_disconnection(&self, session: &Session, address: &str) {
        if find_followed_leader(session).is_some_and(|leader| leader.address == address) {
            self.leader_disconnected.notify_one();
        }
    }

    pub fn has_failed(&self, leader_id: NodeId) -> bool {
        self.failed_vote.borrow().is_some_and(|vote| vote.leader_id.node_id == leader_id)
    }

    /// Waits until this node has found that the leader with `vote` has failed.
    pub async fn wait_for_failure(&self, vote: Vote) {
        let _ = self.failed_vote.subscribe().wait_for(|failed| *failed == Some(vote)).await;
    }

    /// Returns false at once unless the leader is suspected or being replaced.
    pub async fn wait_for_leader_change(&self) -> bool {
        let mut is_changing = self.is_leader_changing.subscribe();
        let was_changing = *is_changing.borrow_and_update();
        let _ = is_changing.wait_for(|is_changing| !is_changing).await;
        was_changing
    }

    pub async fn run(&self, session: &Session) -> Infallible {
        let mut changes = session.raft.server_metrics();
        let get_key = || session.read_metrics(|metrics| (metrics.vote, metrics.current_leader));
        loop {
            let key = get_key();
            let has_changed = async {
                while get_key() == key {
                    if changes.changed().await.is_err() {
                        return pending().await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = has_changed => self.failed_vote.send_replace(None),
                never = self.monitor_vote(session) => match never {},
            };
        }
    }

    /// Runs for as long as this node's vote stays the same.
    async fn monitor_vote(&self, session: &Session) -> Infallible {
        let context = &session.context;
        self.set_leader_changing(true);
        let mut leadership = context.leadership.subscribe();
        let has_other_leader =
            || session.get_leader_address().is_some_and(|it| it != context.config.address);
        tokio::select! {
            biased;
            _ = leadership.wait_for(Option::is_some) => {}
            () = session.wait_until(has_other_leader) => {}
            () = sleep(context.config.timeouts.election_timeout_max) => {}
        }
        self.set_leader_changing(false);
        match find_followed_leader(session) {
            Some(leader) => self.monitor_leader(session, &leader).await,
            None => pending().await,
        }
    }

    async fn monitor_leader(&self, session: &Session, leader: &FollowedLeader) -> Infallible {
        let timeouts = session.context.config.timeouts;
        let interval = timeouts.heartbeat_interval;
        let mut cleared_time = Instant::now();
        loop {
            // Messages that precede a disconnection can still arrive after it.
            let doubt_end_time = tokio::select! {
                biased;
                () = self.leader_disconnected.notified() => Instant::now() + interval,
                () = wait_for_silence(session, cleared_time) => Instant::now(),
            };
            self.set_leader_changing(true);
            let has_contact = || session.get_leader_contact_time() > Some(doubt_end_time);
            let replace_leader = async {
                if !confirm_failure(session, leader).await {
                    return;
                }
                let address = &session.context.config.address;
                tracing::info!(address, leader = leader.address, "the leader has failed");
                self.failed_vote.send_replace(Some(leader.vote));
                let campaign = succession::campaign_repeatedly(session, leader.vote);
                let Err(_) = timeout(timeouts.election_timeout_max, campaign).await;
                self.set_leader_changing(false);
                pending().await
            };
            tokio::select! {
                biased;
                () = session.wait_until(has_contact) => {}
                () = replace_leader => {}
            }
            self.failed_vote.send_replace(None);
            self.set_leader_changing(false);
            cleared_time = Instant::now();
        }
    }

    fn set_leader_changing(&self, value: bool) {
        self.is_leader_changing.send_if_modified(|old| std::mem::replace(old, value) != value);
    }
}

fn find_followed_leader(session: &Session) -> Option<FollowedLeader> {
    session.read_metrics(|metrics| {
        let leader_id = metrics.current_leader.filter(|leader_id| *leader_id != metrics.id)?;
        let address = metrics.membership_config.get_node(&leader_id)?.address.clone();
        let vote = metrics.vote;
        (vote.committed && vote.leader_id.node_id == leader_id)
            .then_some(FollowedLeader { vote, address })
    })
}

/// Waits until the leader has missed its heartbeats since `start_time`.
async fn wait_for_silence(session: &Session, start_time: Instant) {
    let limit = SUSPICION_INTERVAL_COUNT * session.context.config.timeouts.heartbeat_interval;
    loop {
        let contact_time = session.get_leader_contact_time().unwrap_or(start_time);
        let deadline = contact_time.max(start_time) + limit;
        if Instant::now() >= deadline {
            return;
        }
        sleep_until(deadline).await;
    }
}

/// Returns whether `leader` has failed. The time for its answer counts from now, so a follower that
/// was itself paused does not blame the leader.
async fn confirm_failure(session: &Session, leader: &FollowedLeader) -> bool {
    let timeouts = session.context.config.timeouts;
    let suspicion_delay = SUSPICION_INTERVAL_COUNT * timeouts.heartbeat_interval;
    let limit = timeouts.election_timeout_max.saturating_sub(suspicion_delay);
    let is_leading = async {
        for _ in 0..PING_ATTEMPT_COUNT {
            if let Ok(reply) = send_ping(&session.context, &leader.address).await {
                return reply.leading_term == Some(leader.vote.leader_id.term);
            }
        }
        false
    };
    !timeout(limit.max(timeouts.election_timeout_min), is_leading).await.unwrap_or(false)
}
