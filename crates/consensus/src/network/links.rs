//! The outgoing connections of a node, which are opened on demand and replaced after a failure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_base::{ErrorCode, decode, encode};
use anabranch_transport::{Channel, ConnectOptions, Refusal};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use super::messages::{Request, format_credential};
use crate::platform::MultiplexedConnection;
use crate::{Config, ConsensusError};

/// A class of traffic with its own connection, so that a long message delays no urgent one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TrafficClass {
    Control,
    Replication,
    Application,
}

#[derive(Clone)]
pub(crate) struct Links(Arc<LinkTable>);

struct LinkTable {
    options: ConnectOptions,
    reply_timeout: Duration,
    runtime: Handle,
    connections: Mutex<BTreeMap<(String, TrafficClass), MultiplexedConnection>>,
}

impl Links {
    pub fn new(config: &Config, runtime: Handle) -> Self {
        let options = ConnectOptions {
            tls: config.tls.clone(),
            silence_timeout: config.timeouts.get_silence_timeout(),
            ..ConnectOptions::new(format_credential(config, &config.address))
        };
        let reply_timeout = config.timeouts.get_reply_timeout();
        Self(Arc::new(LinkTable { options, reply_timeout, runtime, connections: Mutex::default() }))
    }

    pub fn get_peer(&self, address: &str) -> Peer {
        Peer { links: self.clone(), address: address.to_owned() }
    }

    /// Queues `request` at once, and returns a future of its response.
    pub fn send_request<T: DeserializeOwned>(
        &self,
        address: &str,
        class: TrafficClass,
        request: &Request,
        timeout: Duration,
    ) -> impl Future<Output = Result<T, ConsensusError>> + Send + use<T> {
        let call = self.get_connection(address, class).start_call(encode(request).into());
        let address = address.to_owned();
        async move {
            let response = match tokio::time::timeout(timeout, call).await {
                Ok(Ok(bytes)) => decode::<Result<T, Refusal>>("node response", &bytes)
                    .unwrap_or_else(|error| Err(Refusal::new(error.get_code(), error.to_string()))),
                Ok(Err(error)) => Err(Refusal::new(error.get_code(), error.to_string())),
                Err(_) => {
                    Err(Refusal::new(ErrorCode::Unavailable, format!("no response in {timeout:?}")))
                }
            };
            response.map_err(|refusal| ConsensusError::Peer { address, refusal })
        }
    }

    fn get_connection(&self, address: &str, class: TrafficClass) -> MultiplexedConnection {
        let mut connections = self.0.connections.lock();
        let key = (address.to_owned(), class);
        if let Some(connection) = connections.get(&key).filter(|known| !known.is_closed()) {
            return connection.clone();
        }
        let _runtime = self.0.runtime.enter();
        let connection = MultiplexedConnection::open(address, Channel::Node, &self.0.options);
        connections.insert(key, connection.clone());
        connection
    }
}

/// Calls [`StateMachine::handle_peer_call`](crate::StateMachine::handle_peer_call) on another node.
/// Any number of calls may be pending.
#[derive(Clone)]
pub struct Peer {
    links: Links,
    address: String,
}

impl Peer {
    /// Returns the `HOST:PORT` of the node.
    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the result of [`Node::get_reply_timeout`](crate::Node::get_reply_timeout).
    pub fn get_reply_timeout(&self) -> Duration {
        self.links.0.reply_timeout
    }

    /// Returns the response to `request`.
    pub async fn call(&self, request: Bytes, timeout: Duration) -> Result<Bytes, ConsensusError> {
        let request = Request::Application(request);
        self.links.send_request(&self.address, TrafficClass::Application, &request, timeout).await
    }

    /// The form of [`Self::call`] for a thread that may block.
    pub fn call_blocking(
        &self,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, ConsensusError> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let peer = self.clone();
        self.links
            .0
            .runtime
            .spawn(async move { _ = sender.send(peer.call(request, timeout).await) });
        receiver.recv().map_err(|_| ConsensusError::unavailable("the node has stopped"))?
    }
}
