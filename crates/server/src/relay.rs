//! Passes a request to the leader, for a client that can reach only other nodes.

use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anabranch_base::Record;
use anabranch_protocol::{Failure, TokenHash};
use anabranch_transport::Service;
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError};
use crate::peer::PeerRequest;
use crate::response::decode_response;
use crate::service::ClientService;

/// The call also ends as soon as the leader falls silent.
const RELAY_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// Each request occupies one of the 512 threads on which the consensus module calls this node.
const MAX_RELAYED_REQUEST_COUNT: usize = 128;

/// Returns the leader's encoded response to the encoded `request`.
pub(crate) async fn relay_request(
    cluster: &ClusterHandle,
    token: TokenHash,
    request: Bytes,
) -> Result<Bytes> {
    let node = cluster.get_node()?;
    let leader_address = node.get_leader_address().filter(|it| it != cluster.get_own_address());
    let leader_address = leader_address.ok_or(Failure::NotLeader { leader_address: None })?;
    let request = PeerRequest::Relay { token, request }.to_record().into();
    let response = node.get_peer(&leader_address).call(request, RELAY_TIMEOUT).await;
    let response = response.map_err(|error| Failure::OutcomeUnknown(error.to_string()))?;
    decode_response(&response).map_err(|error| Failure::OutcomeUnknown(error.to_string()).into())
}

/// The leader's end of [`relay_request`].
pub(crate) struct RelayTarget {
    /// Set once the node serves clients.
    service: OnceLock<(Handle, Arc<ClientService>)>,
    permits: Semaphore,
}

impl RelayTarget {
    pub fn new() -> Self {
        Self { service: OnceLock::new(), permits: Semaphore::new(MAX_RELAYED_REQUEST_COUNT) }
    }

    /// Has `service` handle the requests on the current runtime.
    pub fn set_service(&self, service: ClientService) {
        self.service.get_or_init(|| (Handle::current(), Arc::new(service)));
    }

    /// Blocks until the response is ready.
    pub fn handle_request(&self, token: TokenHash, request: Bytes) -> Result<Bytes> {
        let (Some((runtime, service)), Ok(_permit)) =
            (self.service.get(), self.permits.try_acquire())
        else {
            return Err(ServerError::create_unavailable(
                "the leader takes no further relayed request",
            ));
        };
        let (service, (sender, receiver)) = (Arc::clone(service), mpsc::channel());
        runtime.spawn(async move { sender.send(service.handle_request(&token, request).await) });
        receiver.recv().map_err(|_| ServerError::create_unavailable("the leader has stopped"))
    }
}
