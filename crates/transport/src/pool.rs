//! Shares the open TLS connections of a daemon with one-shot processes on its host, which
//! then need no name resolution and no handshakes. See `journal/connection-pool.md`.
//!
//! A client connects to an abstract Unix socket and makes two calls: a [`CheckoutRequest`], and the
//! call that the pool forwards. Invariants:
//!
//! - Both sides have the same user ID, and prove that they have the same credential and certificate
//!   authorities. The credential itself never crosses the socket.
//! - A client sends its request only after the pool has reserved an open connection. If there is
//!   none, or the pool is absent or paused, the client connects by itself.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anabranch_base::{HASH_LENGTH, Hasher, decode, encode, format_hash};
use parking_lot::Mutex;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::frame::FrameKind;
use crate::{BlockingConnection, ConnectOptions, PROTOCOL_VERSION, TransportError};

/// How long a client waits for the pool. It is about the cost of a connection of its own.
const CHECKOUT_TIMEOUT: Duration = Duration::from_millis(20);
/// Below the idle timeouts of nodes and of common address translators.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const REFILL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_IDLE_COUNT: usize = 2;
const MAX_IDLE_COUNT: usize = 32;

type Proof = [u8; HASH_LENGTH];
/// The address of a node, and the client's nonce.
type CheckoutRequest = (String, u128);
/// The pool's proof and nonce.
type CheckoutReply = (Proof, u128);

/// The secret that a pool and its clients derive from their credentials.
#[derive(Clone, Copy)]
pub struct PoolKey([u8; HASH_LENGTH]);

impl PoolKey {
    /// Returns the key of the current user for `credential` and the trusted `authorities_pem`.
    pub fn new(credential: &str, authorities_pem: &[u8]) -> Self {
        let user_id = rustix::process::geteuid().as_raw();
        let fields = encode(&(PROTOCOL_VERSION, user_id, credential, authorities_pem));
        Self(Hasher::with_domain("pool key").update(&fields).finalize())
    }

    /// Returns a connection to `address` that serves one call, if a pool has one.
    pub fn check_out_connection(
        self,
        address: &str,
        options: &ConnectOptions,
    ) -> Result<BlockingConnection, TransportError> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        // Connecting blocks while the backlog of a paused pool is full.
        socket.set_write_timeout(Some(CHECKOUT_TIMEOUT))?;
        socket.connect(&self.get_socket_address()?)?;
        let mut connection = wrap_local_socket(socket, options)?;
        let nonce: u128 = rand::random();
        let reply =
            connection.call(&encode(&(address, nonce)), Instant::now() + CHECKOUT_TIMEOUT)?;
        let (proof, pool_nonce): CheckoutReply = decode("checkout reply", &reply)?;
        require_permission(proof == self.compute_proof("pool", nonce))?;
        connection.queue_credential(&self.compute_proof("client", pool_nonce))?;
        Ok(connection)
    }

    fn compute_proof(self, role: &str, nonce: u128) -> Proof {
        Hasher::with_domain(role).update(&self.0).update(&nonce.to_le_bytes()).finalize()
    }

    pub(crate) fn get_socket_address(self) -> io::Result<SockAddr> {
        let name = format_hash(&self.compute_proof("pool name", 0));
        SockAddr::unix(format!("\0anabranch-pool-{name:.32}"))
    }
}

/// Keeps connections open and proxies calls over them, until it is dropped.
pub struct ConnectionPool {
    listener: Arc<Socket>,
}

impl ConnectionPool {
    /// Starts a pool for the nodes at `addresses`. Fails if the host has a pool with that `key`.
    pub fn start(key: PoolKey, addresses: &[String], options: &ConnectOptions) -> io::Result<Self> {
        let listener = Arc::new(Socket::new(Domain::UNIX, Type::STREAM, None)?);
        listener.bind(&key.get_socket_address()?)?;
        listener.listen(1024)?;
        // The client must be the first to find a node silent, so that it avoids the node.
        let options =
            ConnectOptions { silence_timeout: options.silence_timeout * 2, ..options.clone() };
        let nodes = addresses.iter().map(|address| NodePool::start(address, &options));
        let proxy = Arc::new(Proxy { key, nodes: nodes.collect::<io::Result<_>>()?, options });
        let pool = Self { listener: Arc::clone(&listener) };
        std::thread::Builder::new().spawn(move || {
            loop {
                match listener.accept() {
                    Ok((socket, _)) => {
                        let proxy = Arc::clone(&proxy);
                        // After any error the socket closes, and the client connects by itself.
                        let _ = std::thread::Builder::new().spawn(move || proxy.serve(socket));
                    }
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                    Err(_) => std::thread::sleep(CHECKOUT_TIMEOUT),
                }
            }
        })?;
        Ok(pool)
    }
}

impl Drop for ConnectionPool {
    fn drop(&mut self) {
        // `accept` then fails with EINVAL.
        let _ = self.listener.shutdown(Shutdown::Both);
    }
}

struct Proxy {
    key: PoolKey,
    nodes: Vec<NodePool>,
    options: ConnectOptions,
}

impl Proxy {
    fn serve(&self, socket: Socket) -> Result<(), TransportError> {
        let mut client = wrap_local_socket(socket, &self.options)?;
        let request = client.receive_small_frame(FrameKind::Request)?;
        let (address, client_nonce): CheckoutRequest = decode("checkout request", &request)?;
        let node = self.nodes.iter().find(|node| node.address == address);
        let node = node.ok_or(TransportError::InvalidAddress(address))?;
        let mut connection = node.take_connection().ok_or(TransportError::Closed)?;
        let nonce: u128 = rand::random();
        let reply: CheckoutReply = (self.key.compute_proof("pool", client_nonce), nonce);
        client.send_frame(FrameKind::Response, &encode(&reply))?;
        let proof = client.receive_small_frame(FrameKind::Credential)?;
        require_permission(proof == self.key.compute_proof("client", nonce))?;
        client.forward_frame(&mut connection, &[FrameKind::Request])?;
        let kinds = [FrameKind::Keepalive, FrameKind::Response, FrameKind::Refusal];
        while connection.forward_frame(&mut client, &kinds)? != FrameKind::Response {}
        let mut idle = node.idle.lock();
        if idle.len() < MAX_IDLE_COUNT {
            idle.push((connection, Instant::now()));
        }
        Ok(())
    }
}

/// The idle connections to one node, each with the time of its last use, oldest first.
struct NodePool {
    address: String,
    idle: Arc<Mutex<Vec<(BlockingConnection, Instant)>>>,
    /// Wakes the thread that opens connections. That thread ends when this is dropped.
    refill_sender: mpsc::SyncSender<()>,
}

impl NodePool {
    fn start(address: &str, options: &ConnectOptions) -> io::Result<Self> {
        let (refill_sender, receiver) = mpsc::sync_channel(1);
        let pool = Self { address: address.to_owned(), idle: Arc::default(), refill_sender };
        let (address, idle, options) = (address.to_owned(), pool.idle.clone(), options.clone());
        let refill = move || -> Result<(), TransportError> {
            idle.lock().retain_mut(|(connection, last_use)| {
                last_use.elapsed() < IDLE_TIMEOUT && connection.is_reusable()
            });
            let missing_count = MIN_IDLE_COUNT.saturating_sub(idle.lock().len());
            for _ in 0..missing_count {
                let deadline = Instant::now() + IDLE_TIMEOUT;
                let mut connection = BlockingConnection::connect(&address, &options, deadline)?;
                connection.finish_handshake()?;
                idle.lock().push((connection, Instant::now()));
            }
            Ok(())
        };
        std::thread::Builder::new().spawn(move || {
            loop {
                // Clients report a failure of the node when they connect by themselves.
                let _ = refill();
                if receiver.recv_timeout(REFILL_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        })?;
        Ok(pool)
    }

    fn take_connection(&self) -> Option<BlockingConnection> {
        let connection = std::iter::from_fn(|| self.idle.lock().pop())
            .find_map(|(mut connection, _)| connection.is_reusable().then_some(connection));
        if self.idle.lock().is_empty() {
            let _ = self.refill_sender.try_send(());
        }
        connection
    }
}

fn wrap_local_socket(socket: Socket, options: &ConnectOptions) -> io::Result<BlockingConnection> {
    let peer = rustix::net::sockopt::socket_peercred(&socket)?;
    require_permission(peer.uid == rustix::process::geteuid())?;
    Ok(BlockingConnection::from_local_socket(socket, options))
}

fn require_permission(is_permitted: bool) -> io::Result<()> {
    if is_permitted { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}
