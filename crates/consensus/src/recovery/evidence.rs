//! Evidence from peers and clients that this node's log is old.
//!
//! Nothing is committed without a sole voter, so any committed entry that it lacks proves a
//! rollback. So does an entry of its own, for a node that may have become the sole voter. For other
//! nodes the same evidence only shows that they lag.

use anabranch_base::{compute_hash, encode};

use crate::context::Context;
use crate::storage::Log;
use crate::summary::LogSummary;
use crate::term::get_generation;
use crate::types::{LeaderId, LogId};
use crate::{Config, ConsensusError};

/// A receipt is a log ID, as three little-endian integers, followed by its authentication code.
const LOG_ID_LENGTH: usize = 24;
const CODE_LENGTH: usize = 16;

/// Records that the node at `address` has a log with `summary`, and returns this node to recovery
/// if that shows its own log to be old.
pub(crate) fn observe_peer(context: &Context, address: &str, summary: &LogSummary) {
    context.peer_addresses.lock().insert(address.to_owned());
    let Some(log) = context.get_log() else { return };
    if summary.get_generation() > log.get_generation() {
        // The first entry of a generation is committed by its sole voter.
        let is_later = |start: &&LogId| get_generation(Some(**start)) == summary.get_generation();
        context.report_missing_entry(&log, summary.term_starts.iter().find(is_later).copied());
    } else if let Some(log_id) = summary.committed
        && log.could_have_committed_alone(log_id)
        && lacks_committed_entry(&log, log_id)
    {
        context.report_missing_entry(&log, summary.committed);
    }
}

/// Returns a receipt for the last committed entry of `log`.
pub(crate) fn create_receipt(config: &Config, log: &Log) -> Option<Vec<u8>> {
    log.get_committed().map(|log_id| encode_receipt(config, log_id))
}

/// Fails, and returns the node to recovery, if `receipt` proves that its log was rolled back.
pub(crate) fn check_receipt(context: &Context, receipt: &[u8]) -> Result<(), ConsensusError> {
    let (Some(log), [term, node_id, index, ..]) = (context.get_log(), receipt.as_chunks().0) else {
        return Ok(());
    };
    let [term, node_id, index] = [*term, *node_id, *index].map(u64::from_le_bytes);
    let log_id = LogId::new(LeaderId { term, node_id }, index);
    // A recovering node cannot know whether it had become the sole voter when it wrote the entry.
    let may_be_only_holder = log.could_have_committed_alone(log_id)
        || (node_id == log.get_node_id() && !log.is_verified());
    // Comparing hashes takes a time that reveals nothing about the expected value.
    if !(may_be_only_holder && lacks_committed_entry(&log, log_id))
        || compute_hash(receipt) != compute_hash(&encode_receipt(&context.config, log_id))
    {
        return Ok(());
    }
    context.report_missing_entry(&log, Some(log_id));
    let message = format!("the node's log lacks acknowledged entry {index}");
    Err(ConsensusError::Unavailable(message))
}

/// Only nodes can compute the authentication code, so no client can stop a node with a false claim.
fn encode_receipt(config: &Config, log_id: LogId) -> Vec<u8> {
    let fields = [log_id.leader_id.term, log_id.leader_id.node_id, log_id.index];
    let input = ("receipt", &config.node_credential, &config.cluster_id, fields);
    let mut receipt = Vec::with_capacity(LOG_ID_LENGTH + CODE_LENGTH);
    receipt.extend(fields.map(u64::to_le_bytes).as_flattened());
    receipt.extend(&compute_hash(&encode(&input))[..CODE_LENGTH]);
    receipt
}

fn lacks_committed_entry(log: &Log, log_id: LogId) -> bool {
    // A node with a floor has already found the later history, and is receiving it.
    !log.contains_entry(log_id)
        && log.get_floor().is_none()
        && get_generation(Some(log_id)) >= log.get_generation()
        && log.get_summary().lacks_entry(Some(log_id))
}
