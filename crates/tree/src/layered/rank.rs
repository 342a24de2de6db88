//! Exact ranks in a layered tree.

use bytes::Bytes;

use super::LayeredTree;
use crate::error::Result;
use crate::node_store::NodeStore;
use crate::tree::KeyRange;

/// A search bisects after this many guesses, which assume that no edit is near.
const GUESS_COUNT: usize = 6;

impl LayeredTree {
    /// Returns the number of keys that are less than `key`.
    pub fn get_rank(&self, nodes: &NodeStore, key: &[u8]) -> Result<u64> {
        self.adjust_rank(nodes, key, self.canonical.get_rank(nodes, key)?)
    }

    /// Returns the rank of `key`, given its rank in the canonical tree.
    fn adjust_rank(&self, nodes: &NodeStore, key: &[u8], canonical_rank: u64) -> Result<u64> {
        self.get_deltas().iter().try_fold(canonical_rank, |rank, link| {
            Ok(rank.saturating_add_signed(link.load(nodes)?.get_rank_change(nodes, key)?))
        })
    }

    /// Returns the key that has `rank` smaller keys, or `None` if `rank` is not below the length.
    /// With deltas this is a search that computes several ranks.
    pub fn get_key_at(&self, nodes: &NodeStore, rank: u64) -> Result<Option<Bytes>> {
        if let Some(tree) = self.as_canonical() {
            return tree.get_key_at(nodes, rank);
        }
        if rank >= self.len() {
            return Ok(None);
        }
        // The result is the greatest key of any layer whose rank is at most `rank`. It is at least
        // `lower_key` and less than `upper_key`, whose canonical ranks are `low - 1` and `high`.
        let (mut lower_key, mut upper_key) = (None, None);
        let (mut low, mut high) = (0, self.canonical.len());
        let (mut guess, mut step_count) = (rank, 0);
        while low < high {
            step_count += 1;
            let probe = if step_count <= GUESS_COUNT { guess } else { low.midpoint(high) };
            let probe = probe.clamp(low, high - 1);
            let key = self.canonical.get_key_at(nodes, probe)?.unwrap_or_default();
            let key_rank = self.adjust_rank(nodes, &key, probe)?;
            guess = probe.saturating_add(rank).saturating_sub(key_rank);
            if key_rank == rank
                && self.find_edit(nodes, &key)?.is_none_or(|it| it.value().is_some())
            {
                return Ok(Some(key));
            } else if key_rank <= rank {
                (low, lower_key) = (probe + 1, Some(key));
            } else {
                (high, upper_key) = (probe, Some(key));
            }
        }
        for link in self.get_deltas() {
            let mut error = None;
            let mut is_candidate = |key: &[u8]| {
                lower_key.as_deref() >= Some(key)
                    || upper_key.as_deref().is_none_or(|upper_key| key < upper_key)
                        && (self.adjust_rank(nodes, key, low).map_err(|it| error = Some(it)))
                            .is_ok_and(|key_rank| key_rank <= rank)
            };
            let blocks = &link.load(nodes)?.blocks;
            let block_count = blocks.partition_point(|block| is_candidate(&block.first_key));
            if let Some(block) = blocks[..block_count].last() {
                let block = block.load(nodes)?;
                let index = block.partition_point(is_candidate).saturating_sub(1);
                lower_key = lower_key.max(Some(block.share_slice(block.get_key(index))));
            }
            error.map_or(Ok(()), Err)?;
        }
        Ok(lower_key)
    }

    /// Divides all keys into at least one and at most `count` ascending ranges that hold equal
    /// numbers of entries.
    pub fn split_ranges(&self, nodes: &NodeStore, count: usize) -> Result<Vec<KeyRange>> {
        KeyRange::split_by_rank(self.len(), count, |rank| self.get_key_at(nodes, rank))
    }
}
