//! Finds damage to the node's store before a request does, and applies the cheapest remedy.
//!
//! 1. A chunk is copied from any peer that has it ([`scrub`]).
//! 2. A write index is rebuilt from its log ([`background`]).
//! 3. A node that still lacks more than the leader rejoins the cluster, which replaces its state. A
//!    leader that lacks more than a follower first hands the leadership over ([`replacement`]).
//!
//! Whatever remains is reported, fails only the requests that need it, and is asked for again.

mod background;
mod replacement;
mod scrub;
mod startup;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_protocol::NodeDamage;
use anabranch_store::{ChunkFetcher, ChunkHash, ChunkStore, InventoryStatus};

use self::background::scrub_store;
use self::replacement::replace_worse_state;
pub(crate) use self::scrub::scrub_chunks;
pub(crate) use self::startup::repair_lost_files;
use crate::context::Context;
use crate::error::Result;
use crate::state::State;
use crate::storage::Storage;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between the end of one routine scrub and the start of the next.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) fn describe_damage(storage: &Storage, state: &State) -> NodeDamage {
    let (damage, suspended) = (&storage.repairer.damage, state.suspended.iter());
    NodeDamage {
        is_scrub_pending: damage.is_scrub_requested(),
        unrepairable_chunk_count: damage.count_lost_chunks(),
        suspended_databases: suspended
            .map(|(name, it)| (name.clone(), it.id.to_string()))
            .collect(),
    }
}

/// Runs until the runtime stops.
pub(crate) async fn maintain_integrity(context: Arc<Context>) {
    tokio::join!(scrub_repeatedly(&context), recover_repeatedly(&context));
}

async fn scrub_repeatedly(context: &Arc<Context>) {
    let mut due_time = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let damage = &context.storage.repairer.damage;
        if damage.is_scrub_requested()
            || Instant::now() >= due_time && context.get_node_status().is_serving
        {
            match context.run_blocking(scrub_store).await {
                Ok(()) => due_time = Instant::now() + SCRUB_INTERVAL,
                Err(error) if error.get_code() == ErrorCode::Cancelled => {}
                Err(error) => tracing::warn!(%error, "cannot scrub the store"),
            }
        }
    }
}

async fn recover_repeatedly(context: &Arc<Context>) {
    loop {
        // Nodes with the same damage must not act at the same moment.
        tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(1.0..3.0))).await;
        let start_time = Instant::now();
        let recover = async {
            context.run_blocking(look_for_changes).await?;
            context.run_blocking(resume_databases).await?;
            replace_worse_state(context).await
        };
        if let Err(error) = recover.await {
            tracing::debug!(%error, "a recovery step failed and will be retried");
        }
        // A backlog that keeps failing may be long, and may include a migration.
        tokio::time::sleep(start_time.elapsed() * 4).await;
    }
}

/// Requests a scrub if a file has disappeared, or if a lost chunk has become available.
fn look_for_changes(context: &Context) -> Result<()> {
    let (disk, repairer) = (context.storage.get_disk(), &context.storage.repairer);
    let status = disk.check_inventory()?;
    if let InventoryStatus::Incomplete(path) = &status {
        tracing::error!(?path, "the store is damaged: a file was deleted or truncated");
        disk.remove_inventory()?;
    }
    let is_available = |hash: &ChunkHash| {
        disk.find_chunk(hash).is_some() || repairer.fetch_chunks(&[*hash]).is_ok()
    };
    if !repairer.damage.is_scrub_requested()
        && (status != InventoryStatus::Complete
            || repairer.damage.sample_lost_chunks(8).iter().any(is_available))
    {
        repairer.damage.request_scrub();
    }
    Ok(())
}

/// Serves each suspended database again whose backlog can be applied now.
fn resume_databases(context: &Context) -> Result<()> {
    let _guard = context.storage.get_disk().begin_write()?;
    for (name, reference) in &context.replica.get_state().suspended {
        let Ok(database) = reference.apply_backlog(&context.storage.history, name) else {
            continue;
        };
        context.amend_state(&|state| {
            if state.suspended.get(name) == Some(reference) {
                state.suspended.remove(name);
                state.databases.insert(name.clone(), Arc::clone(&database));
            }
        });
    }
    Ok(())
}
