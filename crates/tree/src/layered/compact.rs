//! Applies the deltas of a layered tree to its canonical tree, and checks them against it.

use std::collections::BTreeMap;

use anabranch_store::ChunkHash;

use super::block::Entry;
use super::delta::DeltaLink;
use super::filter::{KeyHash, may_contain};
use super::merge::MergedDeltas;
use super::{Change, LayeredTree};
use crate::apply::{Bounds, Edit};
use crate::chunker::Chunker;
use crate::diff::Difference;
use crate::error::Result;
use crate::node_store::{CachePolicy, NodeStore};
use crate::tree::Tree;

/// The edits whose rewritten leaves are in memory at once while a root hash is computed.
const HASH_BATCH_LENGTH: usize = 256;

impl LayeredTree {
    /// Returns the canonical tree of the entries. Its new nodes are treated as in [`Tree::apply`].
    pub fn compact(&self, nodes: &NodeStore) -> Result<Tree> {
        self.check_length(self.canonical.apply(nodes, &list_edits(nodes, self.get_deltas())?)?)
    }

    /// Returns the root hash of [`LayeredTree::compact`], without keeping or writing new nodes.
    pub fn compute_root_hash(&self, nodes: &NodeStore) -> Result<Option<ChunkHash>> {
        let edits = list_edits(nodes, self.get_deltas())?;
        if edits.is_empty() {
            return Ok(self.canonical.root_hash());
        }
        let (mut chunker, mut start) = (Chunker::new(nodes, CachePolicy::LookupOnly), None);
        for (number, batch) in (1..).zip(edits.chunks(HASH_BATCH_LENGTH)) {
            let end = edits.get(number * HASH_BATCH_LENGTH).map(|edit| &edit.key[..]);
            chunker.push_edited_tree(&self.canonical, Bounds { start, end }, batch)?;
            chunker.discard_finished_nodes();
            start = end;
        }
        Ok(self.check_length(chunker.finish()?)?.root_hash())
    }

    /// Returns the same entries as edits of `new_base`, which has the entries of `old_base`. If this
    /// tree has the canonical layer and the shared deltas of `old_base`, it reads none of those and the
    /// result does not depend on them.
    pub fn replace_base(
        &self,
        nodes: &NodeStore,
        old_base: &Self,
        new_base: &Self,
    ) -> Result<Self> {
        let old_deltas = old_base.get_deltas();
        let shared_count = old_base.get_shared_layers().map_or(0, |it| it.get_delta_count());
        if self.canonical != old_base.canonical || self.count_shared_deltas(old_base) < shared_count
        {
            return Ok(self.clone());
        }
        let edits = list_edits(nodes, &self.get_deltas()[shared_count..])?.into_iter();
        let mut values: BTreeMap<_, _> = edits.map(|edit| (edit.key, edit.value)).collect();
        let mut entries =
            MergedDeltas::load(nodes, &old_deltas[shared_count..])?.select_all_keys(nodes)?;
        while let Some(entry) = entries.read_entry(nodes)? {
            if !values.contains_key(entry.key()) {
                let value = if entry.existed { self.get(nodes, entry.key())? } else { None };
                values.insert(entry.share_key(), value);
            }
        }
        let mut edits = Vec::new();
        for (key, value) in values {
            if new_base.get(nodes, &key)? != value {
                edits.push(Edit { key, value });
            }
        }
        new_base.apply(nodes, &edits)
    }

    /// Returns the same entries as edits of `new_base`, which has the entries of `old_base`. Unlike
    /// [`Self::replace_base`], its cost follows only the deltas that this tree does not share with
    /// `old_base`. A tree with another canonical layer is returned as it is.
    pub fn move_edits(&self, nodes: &NodeStore, old_base: &Self, new_base: &Self) -> Result<Self> {
        if self.canonical != old_base.canonical {
            return Ok(self.clone());
        }
        let changes = old_base.diff(nodes, self).map(|difference| {
            let Difference { key, before, after } = difference?;
            Ok(Change { edit: Edit { key, value: after }, existed: before.is_some() })
        });
        new_base.apply_changes(nodes, &changes.collect::<Result<Vec<_>>>()?)
    }

    /// Returns the first `max_count` keys that the deltas edit.
    pub fn list_edited_keys(
        &self,
        nodes: &NodeStore,
        max_count: usize,
    ) -> Result<Vec<bytes::Bytes>> {
        let mut entries = MergedDeltas::load(nodes, self.get_deltas())?.select_all_keys(nodes)?;
        let entries = std::iter::from_fn(|| entries.read_entry(nodes).transpose());
        entries.take(max_count).map(|entry| Ok(entry?.share_key())).collect()
    }

    fn check_length(&self, compacted: Tree) -> Result<Tree> {
        match self.get_deltas().last().filter(|_| compacted.len() != self.len()) {
            Some(link) => {
                let reason = "it or an older delta miscounts the keys of the tree";
                Err(link.get_address().create_error(reason))
            }
            None => Ok(compacted),
        }
    }

    /// Checks the canonical tree as [`Tree::validate`] does, and that every delta is present, well
    /// formed and consistent with the layers below it. Stored deltas are not read from the cache.
    pub fn validate(&self, nodes: &NodeStore) -> Result<()> {
        self.canonical.validate(nodes, &Tree::default())?;
        let uncached_nodes = NodeStore::with_cache_size(nodes.get_chunk_store().clone(), 0);
        let mut links = Vec::new();
        for link in self.get_deltas() {
            let lower_layers = self.with_deltas(links.clone());
            let link = if link.get_new_delta().is_some() { link.clone() } else { link.to_stored() };
            for block_link in &link.load(&uncached_nodes)?.blocks {
                let block = block_link.load(&uncached_nodes)?;
                for entry in (0..block.len()).map(|index| Entry::new(block.clone(), index)) {
                    let reason = if !may_contain(block_link.get_filter(), KeyHash::new(entry.key()))
                    {
                        "its filter lacks one of its keys"
                    } else if lower_layers.contains_key(nodes, entry.key())? != entry.existed {
                        "it contradicts the layers below it about the existence of a key"
                    } else {
                        continue;
                    };
                    return Err(link.get_address().create_error(reason));
                }
            }
            links.push(link);
        }
        Ok(())
    }
}

/// Returns the net edits of `deltas`, in key order.
fn list_edits(nodes: &NodeStore, deltas: &[DeltaLink]) -> Result<Vec<Edit>> {
    let mut entries = MergedDeltas::load(nodes, deltas)?.select_all_keys(nodes)?;
    let mut edits = Vec::new();
    while let Some(entry) = entries.read_entry(nodes)? {
        edits.push(Edit { key: entry.share_key(), value: entry.share_value() });
    }
    Ok(edits)
}
