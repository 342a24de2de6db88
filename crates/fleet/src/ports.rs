//! Reserves the loopback ports of nodes against other `fleet` processes.

use std::net::{TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// Keeps every other reservation off a TCP port, also while the node that uses it is down.
pub struct PortReservation {
    pub address: String,
    /// The UDP port of the same number is the lock. The kernel releases it when its process ends.
    _socket: UdpSocket,
}

/// Reserves a free port below the ephemeral range, so that no outgoing connection takes it while
/// its node is down. On some hosts that range starts at 16384. `FLEET_PORTS=FIRST..END` replaces
/// the ports to choose from.
pub fn reserve_port() -> Result<PortReservation> {
    let ports = std::env::var("FLEET_PORTS").unwrap_or("7000..10000".into());
    let (first, end) = ports.split_once("..").context("FLEET_PORTS must be FIRST..END")?;
    try_reserve_port(first.parse()?..end.parse()?)
        .with_context(|| format!("no loopback port in {ports} is free"))
}

fn try_reserve_port(ports: Range<u16>) -> Option<PortReservation> {
    // Each process starts elsewhere, so that a port is rarely reused while the nodes of a killed run exit.
    let first_index = std::process::id() as usize * 997 % ports.len().max(1);
    ports.clone().cycle().skip(first_index).take(ports.len()).find_map(|port| {
        let address = format!("127.0.0.1:{port}");
        let socket = UdpSocket::bind(&address).ok()?;
        TcpListener::bind(&address).ok()?;
        Some(PortReservation { address, _socket: socket })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_port_is_not_offered_again_although_nothing_listens_on_it() {
        let reservation = reserve_port().unwrap();
        let port: u16 = reservation.address.rsplit(':').next().unwrap().parse().unwrap();
        assert!(try_reserve_port(port..port + 1).is_none());
        assert_ne!(reserve_port().unwrap().address, reservation.address);
    }
}
