//! Keeps large pushes from arriving faster than the nodes' checkpoints write them.
//!
//! A push stays in each node's memory, several times over, until a checkpoint has written it. A long
//! series of large pushes would otherwise fill that memory. Ordinary pushes never wait here.

use std::time::{Duration, Instant};

use anabranch_protocol::Failure;

use crate::backlog::CheckpointBacklog;
use crate::cluster_handle::ClusterHandle;
use crate::error::Result;
use crate::peer::PeerRequest;

/// The decoded size above which a push is throttled.
const MAX_UNTHROTTLED_SIZE: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Another node delays a push for at most this long, since a quorum does not need it.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Waits until the nodes have room for a push of `decoded_size` bytes.
pub(super) async fn throttle_push(
    cluster: &ClusterHandle,
    backlog: &CheckpointBacklog,
    decoded_size: usize,
) -> Result<()> {
    if decoded_size <= MAX_UNTHROTTLED_SIZE {
        return Ok(());
    }
    let start_time = Instant::now();
    while backlog.is_behind()
        || (start_time.elapsed() < FOLLOWER_TIMEOUT && is_any_follower_behind(cluster).await?)
    {
        if start_time.elapsed() > LEADER_TIMEOUT {
            let message = format!("a large push has waited {LEADER_TIMEOUT:?} for a checkpoint");
            return Err(Failure::Overloaded(message).into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn is_any_follower_behind(cluster: &ClusterHandle) -> Result<bool> {
    let replies = cluster.ask_members(&PeerRequest::IsCheckpointBehind).await?;
    Ok(replies.iter().any(|(_, is_behind)| *is_behind == Some(true)))
}
