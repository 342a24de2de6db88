//! Passes a request to the leader, for a client that can reach only other nodes.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anabranch_base::Record;
use anabranch_protocol::{Failure, TokenHash};
use anabranch_transport::Service;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::peer::PeerRequest;
use crate::response::{decode_response, encode_failure};
use crate::service::ClientService;

/// The call also ends as soon as the leader falls silent.
const RELAY_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// Each request occupies one of the 512 threads on which the consensus module calls this node.
const MAX_RELAYED_REQUEST_COUNT: usize = 128;
/// The leader's score gains 1 for each push that failed to reach it, and loses [`DIRECT_PUSH_WEIGHT`] for
/// each that did. It hands over if the score has reached [`MAX_FAILURE_SCORE`] at the end of an interval.
const COUNT_INTERVAL: Duration = Duration::from_secs(1);
const DIRECT_PUSH_WEIGHT: u64 = 2;
const MAX_FAILURE_SCORE: u64 = 5;
/// It does not if it has handed over, or was lagging, within this time.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(10);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the leader's encoded response to the encoded `request`, or a redirect if the leader is no
/// longer the one at `leader_address`.
pub(crate) async fn relay_request(
    cluster: &ClusterHandle,
    token: TokenHash,
    leader_address: String,
    request: Bytes,
    follows_failure: bool,
) -> Result<Bytes> {
    let (node, source) = (cluster.get_node()?, cluster.get_own_address().to_owned());
    let known_address = node.get_leader_address();
    if known_address.as_ref() != Some(&leader_address) || leader_address == source {
        return Err(Failure::NotLeader { leader_address: known_address }.into());
    }
    let source = follows_failure.then_some(source);
    let request = PeerRequest::Relay { token, request, source }.to_record().into();
    let response = node.get_peer(&leader_address).call(request, RELAY_TIMEOUT).await;
    let response = response.map_err(|error| Failure::OutcomeUnknown(error.to_string()))?;
    decode_response(&response).map_err(|error| Failure::OutcomeUnknown(error.to_string()).into())
}

/// The leader's end of [`relay_request`].
pub(crate) struct RelayTarget {
    /// Set once the node serves clients.
    service: OnceLock<(Handle, ClientService)>,
    permits: Semaphore,
    pub direct_push_count: Arc<AtomicU64>,
    failed_push_count: Arc<AtomicU64>,
    last_relay_address: Mutex<Option<String>>,
}

impl RelayTarget {
    pub fn new() -> Self {
        Self {
            service: OnceLock::new(),
            permits: Semaphore::new(MAX_RELAYED_REQUEST_COUNT),
            direct_push_count: Arc::default(),
            failed_push_count: Arc::default(),
            last_relay_address: Mutex::default(),
        }
    }

    /// Has `service` handle the requests on the current runtime.
    pub fn set_service(&self, service: ClientService) {
        self.service.get_or_init(|| (Handle::current(), service));
    }

    fn was_lagging(&self, period: Duration) -> bool {
        self.service.get().is_some_and(|(_, service)| service.get_pacer().was_lagging(period))
    }

    /// Blocks until the response is ready. `source` is that of [`PeerRequest::Relay`].
    pub fn handle_request(
        &self,
        token: TokenHash,
        request: Bytes,
        source: Option<String>,
    ) -> Result<Bytes> {
        let target = self.service.get().filter(|_| !self.was_lagging(COUNT_INTERVAL));
        let (Some((runtime, service)), Ok(_permit)) = (target, self.permits.try_acquire()) else {
            return Ok(encode_failure(&Failure::Busy { retry_delay: BUSY_RETRY_DELAY }));
        };
        let mut service = ClientService { push_count: Arc::default(), ..service.clone() };
        if source.is_some() {
            *self.last_relay_address.lock() = source;
            service.push_count = Arc::clone(&self.failed_push_count);
        }
        let (sender, receiver) = mpsc::channel();
        runtime.spawn(async move { sender.send(service.handle_request(&token, request).await) });
        receiver.recv().map_err(|_| ServerError::create_unavailable("the leader has stopped"))
    }
}

/// Hands the leadership to a relaying node if most attempts to reach this one fail. The clients that then
/// need a relay are a minority, so the leadership does not move back.
///
/// Only attempts count, because one lost packet makes a client relay all its pushes for a while. An
/// overloaded leader looks unreachable too, and its successor would be no better off.
pub(crate) async fn follow_relayed_pushes(cluster: Arc<ClusterHandle>, target: Arc<RelayTarget>) {
    let (mut score, mut earliest_transfer_time) = (0, Instant::now());
    loop {
        tokio::time::sleep(COUNT_INTERVAL).await;
        let [direct_count, failed_count] = [&target.direct_push_count, &target.failed_push_count]
            .map(|count| count.swap(0, Ordering::Relaxed));
        score = (score + failed_count).saturating_sub(DIRECT_PUSH_WEIGHT * direct_count);
        if target.was_lagging(MIN_TRANSFER_INTERVAL) || Instant::now() < earliest_transfer_time {
            score = 0;
        }
        let relay_address = target.last_relay_address.lock().clone();
        if score >= MAX_FAILURE_SCORE
            && let (Ok(node), Some(address)) = (cluster.get_node(), relay_address)
        {
            tracing::warn!(address, "most clients cannot reach this leader");
            node.transfer_leadership_to(&address).await;
            earliest_transfer_time = Instant::now() + MIN_TRANSFER_INTERVAL;
        }
    }
}
