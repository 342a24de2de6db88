//! Batch edits and concatenation.
//!
//! An edit walks the old tree once and feeds the chunker: untouched subtrees by reference, touched
//! leaves as runs of encoded entries around the edits. A large batch is divided by key, each part
//! of the old tree is edited into a tree of its own, and the parts are concatenated.

use bytes::Bytes;

use crate::batch::map_batch;
use crate::chunker::Chunker;
use crate::error::{Result, TreeError};
use crate::node::Node;
use crate::node_store::{CachePolicy, NodeStore};
use crate::parallel::get_core_count;
use crate::tree::Tree;

/// The fewest rewritten leaves that repay a task and the nodes rewritten where two parts meet.
const MIN_LEAVES_PER_PART: usize = 48;

/// The rewritten leaves of a part that is written at once. Its nodes fit in a core's cache.
const LEAVES_PER_WRITTEN_PART: usize = 128;

/// An insert, update or delete of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    /// The key.
    pub key: Bytes,
    /// The new value, or `None` to delete the key if it is present.
    pub value: Option<Bytes>,
}

impl Edit {
    /// Returns an edit that sets `key` to `value`.
    pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: Some(value.into()) }
    }

    /// Returns an edit that deletes `key`.
    pub fn delete(key: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: None }
    }

    pub(crate) fn get_size(&self) -> u64 {
        (self.key.len() + self.value.as_ref().map_or(0, Bytes::len)) as u64
    }
}

/// Returns an error unless the keys of `edits` are strictly ascending.
pub(crate) fn check_key_order<'a>(edits: impl Iterator<Item = &'a Edit> + Clone) -> Result<()> {
    match edits.clone().zip(edits.skip(1)).find(|(previous, edit)| previous.key >= edit.key) {
        Some((_, edit)) => Err(TreeError::UnsortedKey { key: edit.key.to_vec() }),
        None => Ok(()),
    }
}

/// The keys from `start` inclusive to `end` exclusive. `None` is unbounded.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bounds<'a> {
    pub start: Option<&'a [u8]>,
    pub end: Option<&'a [u8]>,
}

impl Tree {
    /// Returns this tree with `edits` applied. Their keys must be strictly ascending.
    ///
    /// New nodes stay in memory until [`persist_trees`](crate::persist_trees), unless `nodes` is
    /// [write-through](NodeStore::with_write_through). A batch that rewrites about a hundred leaves
    /// or more uses the thread pool.
    pub fn apply(&self, nodes: &NodeStore, edits: &[Edit]) -> Result<Tree> {
        check_key_order(edits.iter())?;
        if edits.is_empty() {
            return Ok(self.clone());
        }
        let leaf_count = self.estimate_rewritten_leaves(nodes, edits)?;
        let writes_parts = nodes.is_write_through() && leaf_count >= 2 * LEAVES_PER_WRITTEN_PART;
        let part_count = match leaf_count / MIN_LEAVES_PER_PART {
            0 | 1 => 1,
            _ if writes_parts => leaf_count / LEAVES_PER_WRITTEN_PART,
            part_count => part_count.min(get_core_count()),
        };
        let cache_policy =
            if nodes.is_write_through() { CachePolicy::LookupOnly } else { CachePolicy::Insert };
        let get_first_edit = |part: usize| edits.len() * part / part_count;
        let get_split_key = |part: usize| {
            (0 < part && part < part_count).then(|| &edits[get_first_edit(part)].key[..])
        };
        let edit_part = |&part: &usize| {
            let bounds = Bounds { start: get_split_key(part), end: get_split_key(part + 1) };
            let part_edits = &edits[get_first_edit(part)..get_first_edit(part + 1)];
            let mut chunker = Chunker::new(nodes, cache_policy);
            chunker.push_edited_tree(self, bounds, part_edits)?;
            if writes_parts {
                chunker.write_finished_nodes()?;
            }
            chunker.finish()
        };
        let tree = if part_count == 1 {
            edit_part(&0)?
        } else {
            let part_indexes = Vec::from_iter(0..part_count);
            let parts: Result<Vec<_>> = map_batch(&part_indexes, edits.len(), 0, edit_part);
            Tree::concatenate(nodes, &parts?)?
        };
        Ok(if tree == *self { self.clone() } else { tree })
    }

    /// Returns about how many leaves `edits` rewrite, which determines their cost. A batch of
    /// adjacent keys, such as an append, counts for less than its length.
    fn estimate_rewritten_leaves(&self, nodes: &NodeStore, edits: &[Edit]) -> Result<usize> {
        const ENTRIES_PER_LEAF: u64 = 16;
        if edits.len() < 2 * MIN_LEAVES_PER_PART {
            return Ok(edits.len());
        }
        let first_rank = self.get_rank(nodes, &edits[0].key)?;
        let last_rank = self.get_rank(nodes, &edits[edits.len() - 1].key)?;
        let spanned_entries =
            last_rank.saturating_sub(first_rank).saturating_add(edits.len() as u64);
        Ok((spanned_entries / ENTRIES_PER_LEAF).min(edits.len() as u64) as usize)
    }

    /// Returns the tree of all entries of `parts`, whose key ranges must be disjoint and
    /// ascending. It rewrites a few nodes per level where two parts meet, and keeps them in memory.
    pub fn concatenate(nodes: &NodeStore, parts: &[Tree]) -> Result<Tree> {
        let parts: Vec<_> = parts.iter().filter(|part| !part.is_empty()).collect();
        if let [only_part] = parts[..] {
            return Ok(only_part.clone());
        }
        let mut chunker = Chunker::new(nodes, CachePolicy::LookupOnly);
        let mut previous_root: Option<std::sync::Arc<Node>> = None;
        for part in parts {
            if let Some(previous_root) = &previous_root
                && let Some(first_key) = part.get_key_at(nodes, 0)?
                && *first_key <= *previous_root.get_last_key()
            {
                return Err(TreeError::UnsortedKey { key: first_key.into() });
            }
            previous_root = part.load_root(nodes)?;
            if let Some(root) = &previous_root {
                chunker.push_tree(root)?;
            }
        }
        chunker.finish()
    }
}

impl Chunker {
    /// Appends the entries of `tree` within `bounds`, with `edits` applied. The edits must be
    /// ascending and within `bounds`. If `bounds` has no end, nothing may be appended afterwards.
    pub(crate) fn push_edited_tree(
        &mut self,
        tree: &Tree,
        bounds: Bounds<'_>,
        edits: &[Edit],
    ) -> Result<()> {
        tree.fetch_keys(self.nodes(), edits.iter().map(|edit| &edit.key))?;
        match tree.load_root(self.nodes())? {
            Some(root) => self.push_edited_node(&root, bounds, edits),
            None => edits.iter().try_for_each(|edit| self.push_edit(edit)),
        }
    }

    fn push_edit(&mut self, edit: &Edit) -> Result<()> {
        edit.value.as_ref().map_or(Ok(()), |value| self.push_entry(&edit.key, value))
    }

    fn push_edited_leaf(&mut self, leaf: &Node, bounds: Bounds<'_>, edits: &[Edit]) -> Result<()> {
        let mut next_index = bounds.start.map_or(0, |start| leaf.find_lower_bound(start));
        for edit in edits {
            let (run_end, resume_index) = match leaf.find_key(&edit.key) {
                Ok(index) => (index, index + 1),
                Err(index) => (index, index),
            };
            self.push_run(leaf, next_index..run_end)?;
            self.push_edit(edit)?;
            next_index = resume_index;
        }
        let end_index = bounds.end.map_or(leaf.len(), |end| leaf.find_lower_bound(end));
        self.push_run(leaf, next_index..end_index)
    }

    fn push_edited_node(
        &mut self,
        node: &Node,
        mut bounds: Bounds<'_>,
        mut edits: &[Edit],
    ) -> Result<()> {
        if node.is_leaf() {
            return self.push_edited_leaf(node, bounds, edits);
        }
        let mut next_index = bounds.start.map_or(0, |start| node.find_child(start));
        let last_index = bounds.end.map_or(node.len() - 1, |end| node.find_child(end));
        while next_index <= last_index {
            // The next child that holds a bound or an edit. Those before it are reused whole.
            let next_key = bounds.start.or(edits.first().map(|edit| &edit.key[..])).or(bounds.end);
            let Some(next_key) = next_key else {
                return self.push_run(node, next_index..last_index + 1);
            };
            let index = node.find_child(next_key).clamp(next_index, last_index);
            self.push_run(node, next_index..index)?;
            let (edit_count, end) = if index == last_index {
                (edits.len(), bounds.end)
            } else {
                (edits.partition_point(|edit| *edit.key <= *node.get_key(index)), None)
            };
            let child_bounds = Bounds { start: bounds.start.take(), end };
            let child = self.load_child(node, index)?;
            self.push_edited_node(&child, child_bounds, &edits[..edit_count])?;
            edits = &edits[edit_count..];
            next_index = index + 1;
        }
        Ok(())
    }
}
