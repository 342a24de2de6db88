//! Loopback TCP proxies with a switch for each direction between two endpoints.
//!
//! Endpoints are the nodes and, after them, all clients together. A blocked direction holds its
//! bytes back and delivers them when it is unblocked, as TCP does across a partition.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

/// One direction between two endpoints.
#[derive(Default)]
struct Link {
    is_blocked: AtomicBool,
    /// In microseconds.
    delay: AtomicU64,
    delayed_read_count: AtomicU64,
}

pub struct Network {
    /// Indexed by source endpoint, then by destination endpoint.
    links: Vec<Vec<Arc<Link>>>,
    /// For each source endpoint, the port of each node with the port of its proxy.
    port_maps: Vec<Vec<(u16, u16)>>,
    is_stopped: Arc<AtomicBool>,
}

impl Network {
    pub fn start(node_addresses: &[SocketAddr]) -> Result<Self> {
        let endpoints = 0..=node_addresses.len();
        let create_links = |_| endpoints.clone().map(|_| Arc::default()).collect();
        let mut network = Self {
            links: endpoints.clone().map(create_links).collect(),
            port_maps: vec![Vec::new(); node_addresses.len() + 1],
            is_stopped: Arc::default(),
        };
        for source in endpoints {
            for (node, &address) in node_addresses.iter().enumerate() {
                let listener = TcpListener::bind("127.0.0.1:0")?;
                network.port_maps[source].push((address.port(), listener.local_addr()?.port()));
                let links = [(source, node), (node, source)]
                    .map(|(from, to)| Arc::clone(&network.links[from][to]));
                let is_stopped = Arc::clone(&network.is_stopped);
                thread::spawn(move || {
                    let connections = listener.incoming().flatten();
                    for client in connections.take_while(|_| !is_stopped.load(Ordering::SeqCst)) {
                        // If the node is down, the client sees its connection close.
                        let _ = forward_connection(client, address, links.clone());
                    }
                });
            }
        }
        Ok(network)
    }

    pub fn get_port_map(&self, source: usize) -> &[(u16, u16)] {
        &self.port_maps[source]
    }

    pub fn block_direction(&self, source: usize, destination: usize) {
        self.links[source][destination].is_blocked.store(true, Ordering::SeqCst);
    }

    /// Adds `delay` microseconds to each direction between `endpoint` and another one.
    pub fn delay_endpoint(&self, endpoint: usize, delay: u64) {
        let links = self.links[endpoint].iter().chain(self.links.iter().map(|it| &it[endpoint]));
        links.for_each(|link| link.delay.store(delay, Ordering::SeqCst));
    }

    /// Also ends all delays.
    pub fn unblock_all(&self) {
        for link in self.links.iter().flatten() {
            link.is_blocked.store(false, Ordering::SeqCst);
            link.delay.store(0, Ordering::SeqCst);
        }
    }

    /// Returns how often a blocked or slow direction has delayed bytes or the close of a connection.
    pub fn count_delayed_reads(&self) -> u64 {
        self.links.iter().flatten().map(|link| link.delayed_read_count.load(Ordering::SeqCst)).sum()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.unblock_all();
        self.is_stopped.store(true, Ordering::SeqCst);
        for &(_, proxy_port) in self.port_maps.iter().flatten() {
            // Wakes the accepting thread, which then sees `is_stopped`.
            let _ = TcpStream::connect(("127.0.0.1", proxy_port));
        }
    }
}

fn forward_connection(client: TcpStream, address: SocketAddr, links: [Arc<Link>; 2]) -> Result<()> {
    let server = TcpStream::connect(address)?;
    let directions = [(client.try_clone()?, server.try_clone()?), (server, client)];
    for ((source, destination), link) in directions.into_iter().zip(links) {
        destination.set_nodelay(true)?;
        thread::spawn(move || forward_bytes(source, destination, &link));
    }
    Ok(())
}

fn forward_bytes(mut source: TcpStream, mut destination: TcpStream, link: &Link) {
    let (mut buffer, mut delay_queue) = (vec![0; 64 * 1024], None);
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        let delay = Duration::from_micros(link.delay.load(Ordering::SeqCst));
        if link.is_blocked.load(Ordering::SeqCst) || !delay.is_zero() {
            link.delayed_read_count.fetch_add(1, Ordering::SeqCst);
        }
        while link.is_blocked.load(Ordering::SeqCst) {
            thread::sleep(Duration::from_millis(5));
        }
        if delay_queue.is_none() && !delay.is_zero() {
            delay_queue = destination.try_clone().ok().map(start_delay_queue);
        }
        let is_open = match &delay_queue {
            Some(queue) => queue.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok(),
            None => write_or_close(&mut destination, &buffer[..length]),
        };
        if length == 0 || !is_open {
            return;
        }
    }
}

/// Returns a queue whose bytes are written to `destination` at the given times.
fn start_delay_queue(mut destination: TcpStream) -> mpsc::Sender<(Instant, Vec<u8>)> {
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        receiver.into_iter().all(|(arrival_time, bytes)| {
            thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
            write_or_close(&mut destination, &bytes)
        })
    });
    sender
}

/// Empty `bytes` close the connection. Returns whether it is still open.
fn write_or_close(destination: &mut TcpStream, bytes: &[u8]) -> bool {
    let is_open = !bytes.is_empty() && destination.write_all(bytes).is_ok();
    if !is_open {
        let _ = destination.shutdown(Shutdown::Both);
    }
    is_open
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_direction_delays_its_bytes_and_leaves_the_other_open() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let network = Network::start(&[listener.local_addr().unwrap()]).unwrap();
        let mut client = TcpStream::connect(("127.0.0.1", network.get_port_map(1)[0].1)).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        network.block_direction(1, 0);
        let mut byte = [0];

        client.write_all(b"a").unwrap();
        server.write_all(b"b").unwrap();
        client.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"b");
        server.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        assert!(server.read_exact(&mut byte).is_err());

        network.unblock_all();
        server.set_read_timeout(None).unwrap();
        server.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"a");
    }
}
