//! Measures the round trips between voters, so that a leader on a slow link can hand over.
//!
//! Each voter pings the others. Its *quorum round trip* is the time in which it could reach a majority.
//! Only the least of several samples counts, so neither lost packets nor a busy moment move the
//! leadership. The pings also keep open the connections that an election needs.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::ServerState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::ConsensusError;
use crate::context::Context;
use crate::network::{Request, TrafficClass};
use crate::session::Session;
use crate::types::NodeId;

/// The number of heartbeat intervals between two pings.
const PING_INTERVAL_COUNT: u32 = 5;
const SAMPLE_COUNT: usize = 8;
/// A leader is slow if its quorum round trip exceeds another voter's by this factor, and by half a
/// heartbeat interval.
const SLOWNESS_FACTOR: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct PingReply {
    /// The node's term, if it leads.
    pub leading_term: Option<u64>,
    quorum_round_trip: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<Measurements>);

#[derive(Default)]
struct Measurements {
    /// This node's last quorum round trips. A round that reached no quorum clears them.
    samples: VecDeque<Duration>,
    /// What the other voters answered in the last round.
    reported: BTreeMap<NodeId, Duration>,
}

impl Measurements {
    fn list_complete_samples(&self) -> impl Iterator<Item = Duration> {
        self.samples.iter().copied().filter(|_| self.samples.len() == SAMPLE_COUNT)
    }
}

impl RoundTrips {
    /// Returns the voters that reach a quorum much sooner than this node.
    pub fn list_faster_voters(&self, heartbeat_interval: Duration) -> Vec<NodeId> {
        let measurements = self.0.lock();
        let own = measurements.list_complete_samples().min();
        let is_faster = |other| own > Some(other * SLOWNESS_FACTOR + heartbeat_interval / 2);
        let reported = measurements.reported.iter();
        reported.filter(|(_, other)| is_faster(**other)).map(|(node_id, _)| *node_id).collect()
    }

    pub async fn measure_repeatedly(&self, session: &Session) -> Infallible {
        let context = &session.context;
        let interval = PING_INTERVAL_COUNT * context.config.timeouts.heartbeat_interval;
        loop {
            let pause = sleep(interval);
            let (own_id, (membership, _)) =
                (session.log.get_node_id(), session.log.get_memberships());
            let is_voter = membership.voter_ids().any(|id| id == own_id);
            let measure = async |voter_id: NodeId| {
                let (address, start_time) =
                    (&membership.get_node(&voter_id)?.address, Instant::now());
                let limit = context.config.timeouts.get_reply_timeout();
                let reply = timeout(limit, send_ping(context, address)).await.ok()?.ok()?;
                Some((start_time.elapsed(), voter_id, reply.quorum_round_trip))
            };
            let other_ids = membership.voter_ids().filter(|id| is_voter && *id != own_id);
            let mut answers =
                Vec::from_iter(join_all(other_ids.map(measure)).await.into_iter().flatten());
            answers.sort_unstable();
            let quorum_peer_index = (membership.voter_ids().count() / 2).checked_sub(1);
            let sample = quorum_peer_index.and_then(|index| Some(answers.get(index)?.0));
            let reported = answers.into_iter().filter_map(|(_, id, time)| Some((id, time?)));
            self.record_round(sample, reported.collect());
            pause.await;
        }
    }

    fn record_round(&self, sample: Option<Duration>, reported: BTreeMap<NodeId, Duration>) {
        let mut measurements = self.0.lock();
        measurements.reported = reported;
        let Some(sample) = sample else { return measurements.samples.clear() };
        if measurements.samples.len() == SAMPLE_COUNT {
            measurements.samples.pop_front();
        }
        measurements.samples.push_back(sample);
    }
}

pub(crate) async fn send_ping(
    context: &Context,
    address: &str,
) -> Result<PingReply, ConsensusError> {
    let limit = 2 * context.config.timeouts.get_silence_timeout();
    context.links.send_request(address, TrafficClass::Control, &Request::Ping, limit).await
}

pub(crate) fn answer_ping(session: &Session) -> PingReply {
    let leading_term = session.read_metrics(|metrics| {
        (metrics.state == ServerState::Leader).then_some(metrics.current_term)
    });
    // The median is compared with the leader's minimum. After a change that slows every link, the
    // two windows therefore need not be in step.
    let mut samples = Vec::from_iter(session.round_trips.0.lock().list_complete_samples());
    samples.sort_unstable();
    PingReply { leading_term, quorum_round_trip: samples.get(SAMPLE_COUNT / 2).copied() }
}
