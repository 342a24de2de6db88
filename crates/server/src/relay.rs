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
/// The leader hands over if, in one such interval, it gets at least [`MIN_RELAYED_PUSH_COUNT`] pushes
/// by relay, and more than [`RELAYED_PUSH_FACTOR`] times as many as directly.
const COUNT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RELAYED_PUSH_COUNT: u64 = 3;
const RELAYED_PUSH_FACTOR: u64 = 2;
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
) -> Result<Bytes> {
    let (node, source) = (cluster.get_node()?, cluster.get_own_address().to_owned());
    let known_address = node.get_leader_address();
    if known_address.as_ref() != Some(&leader_address) || leader_address == source {
        return Err(Failure::NotLeader { leader_address: known_address }.into());
    }
    let request = PeerRequest::Relay { token, request, source }.to_record().into();
    let response = node.get_peer(&leader_address).call(request, RELAY_TIMEOUT).await;
    let response = response.map_err(|error| Failure::OutcomeUnknown(error.to_string()))?;
    decode_response(&response).map_err(|error| Failure::OutcomeUnknown(error.to_string()).into())
}

/// The leader's end of [`relay_request`].
pub(crate) struct RelayTarget {
    /// Set once the node serves clients.
    service: OnceLock<(Handle, Arc<ClientService>)>,
    permits: Semaphore,
    pub direct_push_count: Arc<AtomicU64>,
    relayed_push_count: Arc<AtomicU64>,
    last_relay_address: Mutex<Option<String>>,
}

impl RelayTarget {
    pub fn new() -> Self {
        Self {
            service: OnceLock::new(),
            permits: Semaphore::new(MAX_RELAYED_REQUEST_COUNT),
            direct_push_count: Arc::default(),
            relayed_push_count: Arc::default(),
            last_relay_address: Mutex::default(),
        }
    }

    /// Has `service` handle the requests on the current runtime.
    pub fn set_service(&self, service: ClientService) {
        let service = ClientService { push_count: self.relayed_push_count.clone(), ..service };
        self.service.get_or_init(|| (Handle::current(), Arc::new(service)));
    }

    fn was_lagging(&self, period: Duration) -> bool {
        self.service.get().is_some_and(|(_, service)| service.get_pacer().was_lagging(period))
    }

    /// Blocks until the response to the node at `source` is ready.
    pub fn handle_request(
        &self,
        token: TokenHash,
        request: Bytes,
        source: String,
    ) -> Result<Bytes> {
        *self.last_relay_address.lock() = Some(source);
        let target = self.service.get().filter(|_| !self.was_lagging(COUNT_INTERVAL));
        let (Some((runtime, service)), Ok(_permit)) = (target, self.permits.try_acquire()) else {
            return Ok(encode_failure(&Failure::Busy { retry_delay: BUSY_RETRY_DELAY }));
        };
        let (service, (sender, receiver)) = (Arc::clone(service), mpsc::channel());
        runtime.spawn(async move { sender.send(service.handle_request(&token, request).await) });
        receiver.recv().map_err(|_| ServerError::create_unavailable("the leader has stopped"))
    }
}

/// Hands the leadership to the node through which most pushes arrive, since their clients cannot reach
/// this one. The clients that then need a relay are a minority, so the leadership does not move back.
/// An overloaded leader looks unreachable too, and its successor would be no better off.
pub(crate) async fn follow_relayed_pushes(cluster: Arc<ClusterHandle>, target: Arc<RelayTarget>) {
    let mut earliest_transfer_time = Instant::now();
    loop {
        tokio::time::sleep(COUNT_INTERVAL).await;
        let [direct_count, relayed_count] = [&target.direct_push_count, &target.relayed_push_count]
            .map(|count| count.swap(0, Ordering::Relaxed));
        let relay_address = target.last_relay_address.lock().take();
        if relayed_count >= MIN_RELAYED_PUSH_COUNT
            && relayed_count > RELAYED_PUSH_FACTOR * direct_count
            && Instant::now() >= earliest_transfer_time
            && !target.was_lagging(MIN_TRANSFER_INTERVAL)
            && let (Ok(node), Some(address)) = (cluster.get_node(), relay_address)
        {
            tracing::warn!(direct_count, relayed_count, address, "most pushes arrive by relay");
            node.transfer_leadership_to(&address).await;
            earliest_transfer_time = Instant::now() + MIN_TRANSFER_INTERVAL;
        }
    }
}
