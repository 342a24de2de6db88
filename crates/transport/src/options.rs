//! Settings of clients and services.

use std::fmt;
use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use crate::frame::KEEPALIVE_INTERVAL;
use crate::{ClientTls, TransportError};

/// The settings of an outgoing connection.
#[derive(Clone)]
pub struct ConnectOptions {
    /// The secret that the service authenticates.
    pub credential: String,
    /// The trusted certificate authorities. Without them only loopback addresses are allowed.
    pub tls: Option<ClientTls>,
    /// The greatest accepted response length in bytes.
    pub max_response_length: usize,
    /// How long the server may go without any sign of progress while a call is pending. It must
    /// exceed the network's round-trip time.
    pub silence_timeout: Duration,
}

impl ConnectOptions {
    /// The default of `silence_timeout`.
    pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
    /// With a shorter `silence_timeout`, a server that sends its keepalives on time counts as silent.
    pub const MIN_SILENCE_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(2);

    /// Returns the default settings, without TLS.
    pub fn new(credential: impl Into<String>) -> Self {
        Self {
            credential: credential.into(),
            tls: None,
            max_response_length: 1 << 30,
            silence_timeout: Self::DEFAULT_SILENCE_TIMEOUT,
        }
    }

    /// Fails if a connection to `address` would expose the credential.
    pub(crate) fn check_address(&self, address: SocketAddr) -> Result<(), TransportError> {
        check_plaintext_address(address, self.tls.is_some())
    }
}

impl fmt::Debug for ConnectOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ConnectOptions")
            .field("uses_tls", &self.tls.is_some())
            .field("max_response_length", &self.max_response_length)
            .field("silence_timeout", &self.silence_timeout)
            .finish_non_exhaustive()
    }
}

pub(crate) fn check_plaintext_address(
    address: SocketAddr,
    uses_tls: bool,
) -> Result<(), TransportError> {
    if uses_tls || address.ip().to_canonical().is_loopback() {
        Ok(())
    } else {
        Err(TransportError::TlsRequired(address))
    }
}

/// Fails for a socket that is connected to itself. Connecting to a closed local port has that result
/// if the kernel picks the same port as the source.
pub(crate) fn check_distinct_endpoints(local: SocketAddr, peer: SocketAddr) -> io::Result<()> {
    if local == peer { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(()) }
}

/// Validates `address` as `HOST:PORT` and returns the host, without the brackets of an IPv6 one.
pub fn parse_host(address: &str) -> Result<&str, TransportError> {
    let is_name_character =
        |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
    let parse = || {
        let (host, port) = address.rsplit_once(':')?;
        port.parse::<u16>().ok().filter(|&port| port != 0)?;
        match host.strip_prefix('[') {
            Some(host) => host.strip_suffix(']').filter(|host| host.parse::<Ipv6Addr>().is_ok()),
            None => (!host.is_empty() && host.chars().all(is_name_character)).then_some(host),
        }
    };
    parse().ok_or_else(|| TransportError::InvalidAddress(address.to_owned()))
}

/// The resources that the connections of one service may use. A connection that would exceed one
/// is refused at once.
#[derive(Clone, Debug)]
pub struct ServiceLimits {
    /// The greatest request length in bytes.
    pub max_request_length: usize,
    /// The greatest number of open connections.
    pub max_connection_count: usize,
    /// The greatest number of pending calls on one connection.
    pub max_call_count: usize,
    /// The greatest total length of pending requests and unsent responses.
    pub max_buffered_bytes: u32,
    /// How long a handshake may take, and a frame in either direction may make no progress.
    pub stall_timeout: Duration,
    /// How long a connection without a pending call stays open.
    pub idle_timeout: Duration,
}

impl Default for ServiceLimits {
    fn default() -> Self {
        Self {
            max_request_length: 64 << 20,
            max_connection_count: 16_384,
            max_call_count: 16,
            max_buffered_bytes: 2 << 30,
            stall_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(600),
        }
    }
}
