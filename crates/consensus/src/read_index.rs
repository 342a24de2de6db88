//! Linearizable reads on any node.
//!
//! A read index is at least every index that was committed when it was requested. The leader
//! confirms it with a round of heartbeats, not with a lease. Readers share a request only if they
//! arrived before it was sent.

use std::time::Duration;

use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};

use crate::ConsensusError;
use crate::network::{Request, TrafficClass};
use crate::session::Session;

const RETRY_DELAY: Duration = Duration::from_millis(5);

pub(crate) type ReadRequest = oneshot::Sender<u64>;

/// Answers each request with a read index, retrying for as long as its reader waits.
pub(crate) async fn serve_reads(
    session: &Session,
    mut requests: mpsc::UnboundedReceiver<ReadRequest>,
) {
    let mut readers = Vec::new();
    loop {
        if readers.is_empty() && requests.recv_many(&mut readers, usize::MAX).await == 0 {
            return;
        }
        readers.extend(std::iter::from_fn(|| requests.try_recv().ok()));
        let result = fetch_read_index(session).await;
        if let Some(index) = result {
            let mut counters = session.context.counters.lock();
            counters.read_index_count += 1;
            counters.read_barrier_count += readers.len() as u64;
            readers.drain(..).for_each(|reader| _ = reader.send(index));
        } else {
            readers.retain(|reader| !reader.is_closed());
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns `None` if the leader fails, or is lost or replaced during the request.
async fn fetch_read_index(session: &Session) -> Option<u64> {
    let leader_address = session.get_leader_address()?;
    let config = &session.context.config;
    let request = async {
        if leader_address == config.address {
            return confirm_read_index(session).await;
        }
        let timeout = config.timeouts.get_silence_timeout();
        let links = &session.context.links;
        links
            .send_request(&leader_address, TrafficClass::Control, &Request::ReadIndex, timeout)
            .await
    };
    let has_other_leader = || session.get_leader_address().as_ref() != Some(&leader_address);
    tokio::select! {
        biased;
        result = request => result.ok(),
        () = session.wait_until(has_other_leader) => None,
    }
}

/// Returns a read index if this node is the leader.
pub(crate) async fn confirm_read_index(session: &Session) -> Result<u64, ConsensusError> {
    let linearizer = session.raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
    Ok(linearizer.map_err(ConsensusError::unavailable)?.read_log_id().index())
}
