//! Authenticated calls with opaque payloads over TCP or TLS.
//!
//! A connection starts with a plaintext preamble that selects the protocol version, the channel
//! and TLS. The credential and the first request follow without waiting for a reply, so a call on
//! a new plaintext connection takes one round trip after TCP's.
//!
//! Invariants:
//! - Neither side uses a plaintext connection with a peer that is not on a loopback address.
//! - No request is read before the credential is accepted, or buffered beyond its length limit.
//! - The server sends keepalives while a call is pending, so a client distinguishes a slow call
//!   from a paused or partitioned server within [`ConnectOptions::silence_timeout`].

mod blocking;
mod connection;
mod error;
mod frame;
mod frame_io;
mod handshake;
mod multiplexed;
mod options;
mod server;
#[cfg(test)]
mod tests;
mod tls;

pub use blocking::BlockingConnection;
pub use error::{Refusal, TransportError};
pub use frame::{Channel, PROTOCOL_VERSION};
pub use multiplexed::{MultiplexedConnection, PendingCall};
pub use options::{ConnectOptions, ServiceLimits, parse_host};
pub use server::{Server, Service};
pub use tls::{ClientTls, ServerTls};
