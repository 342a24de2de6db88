//! Reserves the loopback ports of nodes against other `fleet` processes, the regression scripts and
//! `scripts/host_faults`. docs/internals/testing.md describes the locks that they share.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};

const DEFAULT_PORTS: &str = "1024..9216";
const BLOCK_SIZE: u16 = 32;

/// Keeps every other reservation off a block of TCP ports, also while their nodes are down.
pub struct PortReservation {
    pub addresses: Vec<String>,
    _lock: File,
}

/// Reserves `count` free ports. `FLEET_PORTS=FIRST..END` replaces the ports to choose from.
pub fn reserve_ports(count: usize) -> Result<PortReservation> {
    let ports = std::env::var("FLEET_PORTS").unwrap_or(DEFAULT_PORTS.into());
    let (first, end) = ports.split_once("..").context("FLEET_PORTS must be FIRST..END")?;
    reserve_ports_in(first.parse()?..end.parse()?, count)
}

fn reserve_ports_in(ports: Range<u16>, count: usize) -> Result<PortReservation> {
    let user_id = rustix::process::geteuid().as_raw();
    let directory = PathBuf::from(format!("/dev/shm/anabranch-test-ports-{user_id}"));
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let candidates = Vec::from_iter(ports.clone());
    let blocks = Vec::from_iter(candidates.chunk_by(|a, b| a / BLOCK_SIZE == b / BLOCK_SIZE));
    // Each process starts elsewhere, so that a port is rarely reused while the nodes of a killed run exit.
    let first_index = std::process::id() as usize * 997 % blocks.len().max(1);
    for block in blocks.iter().cycle().skip(first_index).take(blocks.len()) {
        let path = directory.join((block[0] / BLOCK_SIZE * BLOCK_SIZE).to_string());
        let lock =
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        if lock.try_lock().is_err() {
            continue;
        }
        let addresses = block.iter().map(|port| format!("127.0.0.1:{port}"));
        let addresses =
            Vec::from_iter(addresses.filter(|it| TcpListener::bind(it).is_ok()).take(count));
        if addresses.len() == count {
            return Ok(PortReservation { addresses, _lock: lock });
        }
    }
    bail!("no block of {BLOCK_SIZE} loopback ports in {ports:?} has {count} free ones")
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    fn get_first_port(reservation: &PortReservation) -> u16 {
        reservation.addresses[0].rsplit(':').next().unwrap().parse().unwrap()
    }

    #[test]
    fn reserved_port_is_not_offered_again_although_nothing_listens_on_it() {
        let reservation = reserve_ports(1).unwrap();
        let port = get_first_port(&reservation);
        assert!(reserve_ports_in(port..port + 1, 1).is_err());
        assert_ne!(reserve_ports(1).unwrap().addresses, reservation.addresses);
    }

    #[test]
    #[ignore = "needs Python and flock"]
    fn ports_that_scripts_have_reserved_are_not_offered() {
        let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
        let python = "import machines, sys
reservation = machines.PortReservation(); print(reservation.ports[0], flush=True); sys.stdin.read()";
        for script in [
            ". crates/cli/tests/regressions/common.sh; reserve_ports; echo $base_port; read".into(),
            format!("cd scripts/host_faults && python3 -B -c '{python}'"),
        ] {
            let mut child = Command::new("bash")
                .args(["-c", &script])
                .current_dir(root)
                .env("ANABRANCH_BINARY", "/bin/true")
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            let output = BufReader::new(child.stdout.take().unwrap());
            let port: u16 = output.lines().next().unwrap().unwrap().parse().unwrap();
            assert!(reserve_ports_in(port..port + BLOCK_SIZE, 1).is_err(), "{script}");
            child.wait().unwrap();
        }
    }
}
