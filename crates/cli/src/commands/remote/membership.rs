//! Confirms that an added node runs.

use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_protocol::{NodeRole, RemoteClient};

use crate::error::{CommandError, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Fails unless the member at `address` answers its peers within the client's retry timeout.
pub fn wait_until_node_answers(client: &RemoteClient, address: &str) -> Result<()> {
    let (start_time, timeout) = (Instant::now(), client.get_retry_timeout());
    loop {
        let nodes = client.get_cluster_status()?.nodes;
        if nodes.iter().any(|node| node.address == address && node.role != NodeRole::Down) {
            return Ok(());
        }
        if start_time.elapsed() >= timeout {
            let message = format!(
                "no node of this cluster has answered at {address} within {timeout:?}; \
                 the address stays a member, and its node joins when it starts"
            );
            return Err(CommandError::new(ErrorCode::Unavailable, message).with_hint(format!(
                "start that node and repeat the command, or run `anabranch remote remove-node {address}`"
            )));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
