//! The difference of two layered trees.
//!
//! A key can differ only if the canonical trees differ in it, or if it is in a delta above the
//! layers that both trees share.

use super::LayeredTree;
use super::merge::MergedDeltas;
use crate::diff::{Diff, Difference};
use crate::error::Result;
use crate::node_store::NodeStore;

/// An iterator over the differences of two layered trees in key order. It ends after an error.
pub struct LayeredDiff {
    canonical: Diff,
    state: State,
}

enum State {
    /// No delta contributes.
    Canonical,
    /// The trees, and the number of deltas that they share.
    Unstarted(Box<[LayeredTree; 2]>, usize),
    Merging(Box<Merger>),
    Failed,
}

struct Merger {
    /// Has the value, in both trees, of each key that is neither in `edits` nor in the canonical diff.
    shared_layers: LayeredTree,
    edits: [MergedDeltas; 2],
    /// The next item of the canonical diff.
    canonical_difference: Option<Difference>,
}

impl LayeredTree {
    /// Returns the changes that turn this tree into `other`.
    ///
    /// Over one canonical tree, the cost follows the deltas that are not shared. Otherwise it
    /// follows all deltas and the difference of the canonical trees, even if the entries are equal.
    pub fn diff(&self, nodes: &NodeStore, other: &Self) -> LayeredDiff {
        let shared_count = self.count_shared_deltas(other);
        let state = match self.get_deltas().len().max(other.get_deltas().len()) == shared_count {
            true => State::Canonical,
            false => State::Unstarted(Box::new([self.clone(), other.clone()]), shared_count),
        };
        LayeredDiff { canonical: self.canonical.diff(nodes, &other.canonical), state }
    }

    /// Returns whether both have the same canonical tree and deltas, which implies equal entries.
    pub fn is_identical(&self, other: &Self) -> bool {
        let delta_count = self.get_deltas().len().max(other.get_deltas().len());
        self.canonical == other.canonical && self.count_shared_deltas(other) == delta_count
    }

    /// Returns whether both have the same entries. It reads at most up to their first difference.
    pub fn has_equal_entries(&self, nodes: &NodeStore, other: &Self) -> Result<bool> {
        if let (Some(tree), Some(other)) = (self.as_canonical(), other.as_canonical()) {
            return Ok(tree == other);
        }
        Ok(self.len() == other.len() && self.diff(nodes, other).next().transpose()?.is_none())
    }

    pub(super) fn count_shared_deltas(&self, other: &Self) -> usize {
        if self.canonical != other.canonical {
            return 0;
        }
        let pairs = self.get_deltas().iter().zip(other.get_deltas());
        pairs.take_while(|(link, other)| link.is_identical(other)).count()
    }
}

impl Merger {
    fn new(trees: &[LayeredTree; 2], shared_count: usize, canonical: &mut Diff) -> Result<Self> {
        let [before, after] = trees.each_ref().map(|tree| {
            let nodes = canonical.nodes();
            MergedDeltas::load(nodes, &tree.get_deltas()[shared_count..])?.select_all_keys(nodes)
        });
        Ok(Self {
            shared_layers: trees[0].with_deltas(trees[0].get_deltas()[..shared_count].to_vec()),
            edits: [before?, after?],
            canonical_difference: canonical.next().transpose()?,
        })
    }

    fn find_next(&mut self, canonical: &mut Diff) -> Result<Option<Difference>> {
        loop {
            let canonical_key = self.canonical_difference.as_ref().map(|it| &it.key[..]);
            let keys = [self.edits[0].peek_key(), self.edits[1].peek_key(), canonical_key];
            let Some(&smallest_key) = keys.iter().flatten().min() else { return Ok(None) };
            let [is_before_edited, is_after_edited, is_canonical_different] =
                keys.map(|key| key == Some(smallest_key));
            let mut difference = None;
            if is_canonical_different {
                let next = canonical.next().transpose()?;
                difference = std::mem::replace(&mut self.canonical_difference, next);
            }
            let nodes = canonical.nodes();
            let before = if is_before_edited { self.edits[0].read_entry(nodes)? } else { None };
            let after = if is_after_edited { self.edits[1].read_entry(nodes)? } else { None };
            let mut difference = match (difference, &before, &after) {
                (_, Some(before), Some(after)) if before.value() == after.value() => continue,
                (Some(difference), ..) => difference,
                (None, Some(entry), other) | (None, other @ None, Some(entry)) => {
                    let value = match other.is_none() && entry.existed {
                        true => self.shared_layers.get(nodes, entry.key())?,
                        false => None,
                    };
                    Difference { key: entry.share_key(), before: value.clone(), after: value }
                }
                (None, None, None) => return Ok(None),
            };
            difference.before = before.map_or(difference.before, |entry| entry.share_value());
            difference.after = after.map_or(difference.after, |entry| entry.share_value());
            if difference.before != difference.after {
                return Ok(Some(difference));
            }
        }
    }
}

impl LayeredDiff {
    fn find_next_merged(&mut self) -> Result<Option<Difference>> {
        let mut merger = match std::mem::replace(&mut self.state, State::Failed) {
            State::Unstarted(trees, shared_count) => {
                Box::new(Merger::new(&trees, shared_count, &mut self.canonical)?)
            }
            State::Merging(merger) => merger,
            State::Canonical | State::Failed => return Ok(None),
        };
        let difference = merger.find_next(&mut self.canonical)?;
        self.state = State::Merging(merger);
        Ok(difference)
    }
}

impl Iterator for LayeredDiff {
    type Item = Result<Difference>;

    fn next(&mut self) -> Option<Self::Item> {
        match self.state {
            State::Canonical => self.canonical.next(),
            _ => self.find_next_merged().transpose(),
        }
    }
}
