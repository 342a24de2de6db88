//! Edits of a layered tree, and the policy that merges its deltas. `journal/decisions/deltas.md` has the
//! measurements behind the constants.

use std::sync::Arc;

use super::LayeredTree;
use super::block::Summary;
use super::builder::{build_delta, merge_deltas};
use super::delta::{Delta, DeltaLink, DeltaScope};
use crate::apply::{Edit, check_key_order};
use crate::error::Result;
use crate::node_store::NodeStore;

/// A delta is merged with the newer ones once it is at most this many times their size.
const MERGE_RATIO: u64 = 2;
/// Up to this size, deltas are merged whatever their ratio.
const SMALL_MERGE_SIZE: u64 = 1 << 10;
/// The largest merge, which bounds the latency of an edit.
const MAX_MERGE_SIZE: u64 = 1 << 20;
/// The same through a handle [with short merges](NodeStore::with_short_merges).
const MAX_SHORT_MERGE_SIZE: u64 = 128 << 10;
/// From this many deltas on, `MAX_MERGE_SIZE` does not apply, so the count stays logarithmic even
/// if no compaction runs.
const MANY_DELTAS_COUNT: usize = 16;
/// The most edits and bytes in the private deltas of one tree.
const MAX_PRIVATE_ENTRY_COUNT: u64 = 32_768;
const MAX_PRIVATE_SIZE: u64 = 8 << 20;

/// An edit whose author knows whether the tree has the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The key and its new value.
    pub edit: Edit,
    /// Whether the tree has the key before the edit. Lengths, ranks and diffs depend on it.
    pub existed: bool,
}

impl LayeredTree {
    /// Returns this tree with `edits` applied. Their keys must be strictly ascending.
    ///
    /// If `nodes` [defers edits](NodeStore::with_deferred_edits), they become a delta, which stays
    /// in memory until [`persist_trees`](crate::persist_trees). Otherwise any edit compacts the tree.
    pub fn apply(&self, nodes: &NodeStore, edits: &[Edit]) -> Result<Self> {
        let Some(scope) = self.choose_scope(nodes, edits.iter()) else {
            return self.apply_eagerly(nodes, edits);
        };
        self.canonical.fetch_keys(nodes, edits.iter().map(|edit| &edit.key))?;
        let create_change = |edit: &Edit| {
            Ok(Change { edit: edit.clone(), existed: self.contains_key(nodes, &edit.key)? })
        };
        self.defer_changes(
            nodes,
            scope,
            &edits.iter().map(create_change).collect::<Result<Vec<_>>>()?,
        )
    }

    /// Like [`LayeredTree::apply`], but deferring `changes` reads no node of the canonical tree.
    pub fn apply_changes(&self, nodes: &NodeStore, changes: &[Change]) -> Result<Self> {
        let edits = changes.iter().map(|change| &change.edit);
        match self.choose_scope(nodes, edits.clone()) {
            Some(scope) => self.defer_changes(nodes, scope, changes),
            None => self.apply_eagerly(nodes, &Vec::from_iter(edits.cloned())),
        }
    }

    /// Returns the scope of the delta for `edits`, or `None` if they are not deferred.
    fn choose_scope<'a>(
        &self,
        nodes: &NodeStore,
        edits: impl ExactSizeIterator<Item = &'a Edit>,
    ) -> Option<DeltaScope> {
        nodes.get_delta_scope().filter(|&scope| {
            let links = self.get_deltas().iter().filter(|link| link.scope == scope);
            let total = links.map(|link| link.summary).fold(Summary::default(), Summary::add);
            scope == DeltaScope::Shared
                || total.entry_count.saturating_add(edits.len() as u64) <= MAX_PRIVATE_ENTRY_COUNT
                    && edits.map(Edit::get_size).fold(total.size, u64::saturating_add)
                        <= MAX_PRIVATE_SIZE
        })
    }

    fn apply_eagerly(&self, nodes: &NodeStore, edits: &[Edit]) -> Result<Self> {
        if edits.is_empty() {
            return Ok(self.clone());
        }
        Ok(self.compact(nodes)?.apply(nodes, edits)?.into())
    }

    fn defer_changes(
        &self,
        nodes: &NodeStore,
        scope: DeltaScope,
        changes: &[Change],
    ) -> Result<Self> {
        check_key_order(changes.iter().map(|change| &change.edit))?;
        let Some(delta) = build_delta(changes)? else { return Ok(self.clone()) };
        let (kept, merged) =
            self.get_deltas().split_at(self.count_kept_deltas(nodes, scope, &delta)?);
        let delta = if merged.is_empty() {
            Some(delta)
        } else {
            let inputs = merged.iter().map(|link| link.load(nodes).cloned()).chain([Ok(delta)]);
            merge_deltas(nodes, &inputs.collect::<Result<Vec<_>>>()?)?
        };
        let link = delta.map(|delta| DeltaLink::new(scope, delta));
        let tree = self.with_deltas(kept.iter().cloned().chain(link).collect());
        Ok(if tree.is_empty() { Self::default() } else { tree })
    }

    /// Returns how many of the oldest deltas are not merged with `new_delta`.
    fn count_kept_deltas(
        &self,
        nodes: &NodeStore,
        scope: DeltaScope,
        new_delta: &Arc<Delta>,
    ) -> Result<usize> {
        let links = self.get_deltas();
        let max_size = if nodes.has_short_merges() { MAX_SHORT_MERGE_SIZE } else { MAX_MERGE_SIZE };
        let mut merged_size = new_delta.summary.size;
        for (index, link) in links.iter().enumerate().rev() {
            let is_similar = link.summary.size / MERGE_RATIO <= merged_size;
            merged_size = merged_size.saturating_add(link.summary.size);
            if link.scope != scope || !is_similar && merged_size > SMALL_MERGE_SIZE {
                return Ok(index + 1);
            }
            if merged_size > max_size && links.len() < MANY_DELTAS_COUNT {
                // Appends are exempt, because their merge reuses the blocks.
                let delta = link.load(nodes)?;
                let newer_deltas = links[index + 1..].iter().map(|link| link.load(nodes));
                for newer in newer_deltas.chain([Ok(new_delta)]) {
                    if delta.find_block(&newer?.blocks[0].first_key) < delta.blocks.len() {
                        return Ok(index + 1);
                    }
                }
            }
        }
        Ok(0)
    }
}
