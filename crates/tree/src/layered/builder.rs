//! Creates a delta from a batch of changes, or from other deltas.

use std::sync::Arc;

use super::apply::Change;
use super::block::{Block, append_entry};
use super::chunk::BLOCK_SIZE;
use super::delta::{BlockLink, Delta};
use super::merge::MergedDeltas;
use crate::error::Result;
use crate::node::check_lengths;
use crate::node_store::NodeStore;

/// Divides ascending entries into blocks.
#[derive(Default)]
struct DeltaBuilder {
    blocks: Vec<Arc<BlockLink>>,
    /// The entries of the unfinished block.
    bytes: Vec<u8>,
}

impl DeltaBuilder {
    fn push_entry(&mut self, key: &[u8], value: Option<&[u8]>, existed: bool) {
        if value.is_none() && !existed {
            return;
        }
        // A long value gets a block of its own, which reads and merges of other keys skip.
        if self.bytes.len() + key.len() + value.map_or(0, <[u8]>::len) > BLOCK_SIZE {
            self.close_block();
        }
        append_entry(&mut self.bytes, key, value, existed);
    }

    fn push_block(&mut self, block: Arc<BlockLink>) {
        self.close_block();
        self.blocks.push(block);
    }

    fn close_block(&mut self) {
        if !self.bytes.is_empty() {
            let block = Block::decode(bytes::Bytes::copy_from_slice(&self.bytes));
            let block = block.expect("the entries are ascending and within the length limits");
            self.blocks.push(Arc::new(BlockLink::from_block(block)));
            self.bytes.clear();
        }
    }

    fn finish(mut self) -> Option<Arc<Delta>> {
        self.close_block();
        (!self.blocks.is_empty()).then(|| Arc::new(Delta::new(self.blocks)))
    }
}

/// Returns the delta of `changes`, whose keys are strictly ascending, unless it would be empty.
pub(super) fn build_delta(changes: &[Change]) -> Result<Option<Arc<Delta>>> {
    let mut builder = DeltaBuilder::default();
    for Change { edit, existed } in changes {
        if edit.value.is_some() || *existed {
            check_lengths(&edit.key, edit.value.as_deref().unwrap_or_default())?;
        }
        builder.push_entry(&edit.key, edit.value.as_deref(), *existed);
    }
    Ok(builder.finish())
}

/// Returns one delta with the effect of `deltas`, which are given oldest first, unless they cancel.
///
/// A block that is at least half full and that no other delta overlaps is reused unread, so an
/// append-only tree, such as a log, writes most entries once.
pub(super) fn merge_deltas(nodes: &NodeStore, deltas: &[Arc<Delta>]) -> Result<Option<Arc<Delta>>> {
    let (mut reused_blocks, mut remainders) = (Vec::new(), Vec::new());
    for delta in deltas {
        let (reused, rewritten): (Vec<_>, _) = delta.blocks.iter().cloned().partition(|block| {
            block.summary.size >= BLOCK_SIZE as u64 / 2
                && deltas.iter().filter(|delta| delta.overlaps_block(block)).count() == 1
        });
        reused_blocks.extend(reused);
        remainders.push(Arc::new(Delta::new(rewritten)));
    }
    reused_blocks.sort_by(|left, right| right.first_key.cmp(&left.first_key));
    let mut entries = MergedDeltas::new(remainders).select_all_keys(nodes)?;
    let mut builder = DeltaBuilder::default();
    while let Some(entry) = entries.read_entry(nodes)? {
        while let Some(block) = reused_blocks.pop_if(|block| *block.first_key < *entry.key()) {
            builder.push_block(block);
        }
        builder.push_entry(entry.key(), entry.value(), entry.existed);
    }
    reused_blocks.into_iter().rev().for_each(|block| builder.push_block(block));
    Ok(builder.finish())
}
