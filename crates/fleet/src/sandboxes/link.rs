//! A loopback TCP proxy that delays bytes as a distant network does, and counts what it carries.
//!
//! A new connection waits one further round trip, for TCP's handshake. Bandwidth, loss and TCP's slow
//! start are not modelled. All links share a few threads: with threads for each connection, their
//! creation stalls the process at about 200 connections a second.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::timer::sleep_until;

static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()
});

/// What a link has carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// One for each connection, and one for each time that a server answers.
    pub round_trip_count: u64,
    /// In both directions, with TLS.
    pub byte_count: u64,
}

#[derive(Default)]
struct Counters {
    round_trip_count: AtomicU64,
    byte_count: AtomicU64,
}

/// The proxies of one client, one for each server.
pub struct DelayedLink {
    /// The port of each server with the port of its proxy.
    pub port_map: Vec<(u16, u16)>,
    counters: Arc<Counters>,
    /// Dropping them closes the listeners.
    acceptors: JoinSet<()>,
}

impl DelayedLink {
    pub fn start(servers: &[SocketAddr], round_trip: Duration) -> Result<Self> {
        let runtime = RUNTIME.as_ref().map_err(|error| anyhow!("starting the proxies: {error}"))?;
        let mut link =
            Self { port_map: Vec::new(), counters: Arc::default(), acceptors: JoinSet::new() };
        for &server in servers {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
            link.port_map.push((server.port(), listener.local_addr()?.port()));
            let counters = Arc::clone(&link.counters);
            let accept_connections = async move {
                while let Ok((client, _)) = listener.accept().await {
                    counters.round_trip_count.fetch_add(1, Ordering::Relaxed);
                    tokio::spawn(forward_connection(
                        client,
                        server,
                        round_trip,
                        Arc::clone(&counters),
                    ));
                }
            };
            link.acceptors.spawn_on(accept_connections, runtime.handle());
        }
        Ok(link)
    }

    /// Returns the traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        Traffic {
            round_trip_count: self.counters.round_trip_count.swap(0, Ordering::Relaxed),
            byte_count: self.counters.byte_count.swap(0, Ordering::Relaxed),
        }
    }
}

/// If the server is down, the client sees its connection close after the handshake's round trip.
async fn forward_connection(
    mut client: TcpStream,
    address: SocketAddr,
    round_trip: Duration,
    counters: Arc<Counters>,
) -> io::Result<()> {
    sleep_until(Instant::now() + round_trip).await;
    let (mut server, has_request) = (TcpStream::connect(address).await?, AtomicBool::new(false));
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let count_request = |length: usize| {
        counters.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        has_request.store(true, Ordering::Relaxed);
    };
    let count_response = |length: usize| {
        counters.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        let is_first = has_request.swap(false, Ordering::Relaxed);
        counters.round_trip_count.fetch_add(u64::from(is_first), Ordering::Relaxed);
    };
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::select! {
        () = forward_bytes(from_client, to_server, round_trip / 2, count_request) => Ok(()),
        () = forward_bytes(from_server, to_client, round_trip / 2, count_response) => Ok(()),
    }
}

/// Calls `count` with the length of each part when it arrives at `destination`. Returns when the end
/// of `source` has arrived.
async fn forward_bytes(
    mut source: ReadHalf<'_>,
    mut destination: WriteHalf<'_>,
    delay: Duration,
    count: impl Fn(usize),
) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_parts = async move {
        loop {
            let mut bytes = Vec::with_capacity(16 << 10);
            let length = source.read_buf(&mut bytes).await.unwrap_or(0);
            if sender.send((Instant::now() + delay, bytes)).is_err() || length == 0 {
                break;
            }
        }
    };
    let write_parts = async move {
        while let Some((arrival_time, bytes)) = receiver.recv().await {
            sleep_until(arrival_time).await;
            if !bytes.is_empty() {
                count(bytes.len());
            }
            if destination.write_all(&bytes).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read_parts, write_parts);
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn link_delays_and_counts_the_handshake_and_each_answer() {
        let (listener, round_trip) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(20));
        let link = DelayedLink::start(&[listener.local_addr().unwrap()], round_trip).unwrap();
        let start_time = Instant::now();
        let mut client = TcpStream::connect(("127.0.0.1", link.port_map[0].1)).unwrap();
        let (mut server, mut buffer) = (listener.accept().unwrap().0, vec![0; 200_000]);
        for _ in 0..2 {
            client.write_all(b"request").unwrap();
            server.read_exact(&mut buffer[..7]).unwrap();
            server.write_all(&buffer).unwrap();
            client.read_exact(&mut buffer).unwrap();
        }
        assert!(start_time.elapsed() >= 3 * round_trip);
        assert_eq!(link.take_traffic(), Traffic { round_trip_count: 3, byte_count: 400_014 });
    }
}
