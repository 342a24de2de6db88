//! Keeps the runs of published migrations current in the background.
//!
//! Replay leaves runs behind, and a follower propagates them so that its first merge as the leader
//! is short. Every node also checks, once, each migration that an earlier release computed. Nodes
//! reach the same status without a command, because the inputs of a migration that fails the check
//! never change again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_table::SchemaVersion;

use crate::context::Context;
use crate::error::Result;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn maintain_runs(context: Arc<Context>) {
    loop {
        let start_time = Instant::now();
        if let Err(error) = context.run_blocking(refresh_runs).await {
            tracing::warn!(%error, "cannot propagate the runs of old migrations");
        }
        tokio::time::sleep(REFRESH_INTERVAL.max(start_time.elapsed())).await;
    }
}

fn refresh_runs(context: &Context) -> Result<()> {
    let (history, is_leader) = (&context.storage.history, context.cluster.get_leadership().is_ok());
    let _guard = context.storage.get_disk().begin_write()?;
    for (database, contents) in &context.replica.get_state().databases {
        for (branch, log) in &contents.branches {
            if is_leader && !history.has_outdated_runs(&log.branch)? {
                continue;
            }
            let refreshed = history.refresh_runs(&log.branch)?;
            for version in (1..=refreshed.get_version().0).map(SchemaVersion) {
                let run = refreshed.get_run(version);
                if run == log.branch.get_run(version) {
                    continue;
                }
                if run.is_none() {
                    tracing::warn!(database, branch, %version, "a migration is irreproducible");
                }
                context.amend_log(log.id, &|log| log.branch.replace_run(version, run.cloned()));
            }
        }
    }
    Ok(())
}
