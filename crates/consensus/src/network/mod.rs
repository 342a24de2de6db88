//! Calls between nodes, on the node channel of the transport.

mod client;
mod links;
mod messages;
mod service;

pub(crate) use client::NetworkFactory;
pub use links::Peer;
pub(crate) use links::{Links, TrafficClass};
pub(crate) use messages::{RaftMessage, Request};
pub(crate) use service::NodeService;
