//! A loopback TCP proxy that delays bytes as a distant network does, and counts what it carries.
//!
//! A new connection waits one further round trip, for TCP's handshake. Bandwidth, loss and TCP's slow
//! start are not modelled.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

/// What a link has carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// One for each connection, and one for each time that a server answers.
    pub round_trip_count: u64,
    /// In both directions, with TLS.
    pub byte_count: u64,
}

#[derive(Default)]
struct Shared {
    round_trip_count: AtomicU64,
    byte_count: AtomicU64,
    is_stopped: AtomicBool,
}

/// The proxies of one client, one for each server.
pub struct DelayedLink {
    /// The port of each server with the port of its proxy.
    pub port_map: Vec<(u16, u16)>,
    shared: Arc<Shared>,
}

impl DelayedLink {
    pub fn start(servers: &[SocketAddr], round_trip: Duration) -> Result<Self> {
        let mut link = Self { port_map: Vec::new(), shared: Arc::default() };
        for &server in servers {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            link.port_map.push((server.port(), listener.local_addr()?.port()));
            let shared = Arc::clone(&link.shared);
            thread::spawn(move || {
                let clients = listener.incoming().flatten();
                for client in clients.take_while(|_| !shared.is_stopped.load(Ordering::SeqCst)) {
                    shared.round_trip_count.fetch_add(1, Ordering::Relaxed);
                    let shared = Arc::clone(&shared);
                    thread::spawn(move || forward_connection(client, server, round_trip, &shared));
                }
            });
        }
        Ok(link)
    }

    /// Returns the traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        Traffic {
            round_trip_count: self.shared.round_trip_count.swap(0, Ordering::Relaxed),
            byte_count: self.shared.byte_count.swap(0, Ordering::Relaxed),
        }
    }
}

impl Drop for DelayedLink {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::SeqCst);
        for &(_, proxy_port) in &self.port_map {
            // Wakes the accepting thread, which then sees `is_stopped`.
            let _ = TcpStream::connect(("127.0.0.1", proxy_port));
        }
    }
}

/// If the server is down, the client sees its connection close after the handshake's round trip.
fn forward_connection(
    client: TcpStream,
    address: SocketAddr,
    round_trip: Duration,
    shared: &Shared,
) -> std::io::Result<()> {
    thread::sleep(round_trip);
    let (server, has_request) = (TcpStream::connect(address)?, AtomicBool::new(false));
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let count_request = |length: usize| {
        shared.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        has_request.store(true, Ordering::SeqCst);
    };
    let count_response = |length: usize| {
        shared.byte_count.fetch_add(length as u64, Ordering::Relaxed);
        let is_first = has_request.swap(false, Ordering::SeqCst);
        shared.round_trip_count.fetch_add(u64::from(is_first), Ordering::Relaxed);
    };
    thread::scope(|scope| {
        scope.spawn(|| forward_bytes(&client, &server, round_trip / 2, count_request));
        forward_bytes(&server, &client, round_trip / 2, count_response);
    });
    Ok(())
}

/// Calls `count` with the length of each part when it arrives at `destination`.
fn forward_bytes(
    mut source: &TcpStream,
    mut destination: &TcpStream,
    delay: Duration,
    count: impl Fn(usize) + Send,
) {
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::scope(|scope| {
        scope.spawn(move || {
            for (arrival_time, bytes) in receiver {
                thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
                if bytes.is_empty() {
                    break;
                }
                count(bytes.len());
                if destination.write_all(&bytes).is_err() {
                    break;
                }
            }
            let _ = destination.shutdown(Shutdown::Both);
        });
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = source.read(&mut buffer).unwrap_or(0);
            let part = (Instant::now() + delay, buffer[..length].to_vec());
            if sender.send(part).is_err() || length == 0 {
                break;
            }
        }
    });
}

#[cfg(test)]
mod tests {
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
