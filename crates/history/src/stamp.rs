//! Causality inside one log.
//!
//! A log numbers its commits in the order it accepted them; that number is a commit's *position*.
//! A commit's ancestors are stored as a set of positions, so the ancestor test reads no history.
//! An ordinary commit descends from a prefix of the log, and the test is one integer comparison.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::CommitId;

/// The sequences that a commit belongs to. A *sequence* is a series of commits in which each is a
/// parent of the next, and is identified by the position of its first commit.
///
/// It is encoded as one integer, so that without a source it has the bytes of format version 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub(crate) struct Sequence {
    /// The commit's own sequence, in which it has at most one successor.
    pub first: u64,
    /// For a commit that was copied from another log, the sequence of that log's headers. The commit
    /// counts as a member of that too, because every later member descends from it.
    pub source: Option<u64>,
}

impl Sequence {
    /// Returns whether the commit is a header whose sequence is the source of its log's commits.
    pub fn is_source(self) -> bool {
        self.source == Some(self.first)
    }

    fn list_ids(self) -> impl Iterator<Item = u64> {
        [self.first].into_iter().chain(self.source)
    }
}

impl From<u128> for Sequence {
    fn from(packed: u128) -> Self {
        Self { first: packed as u64, source: ((packed >> 64) as u64).checked_sub(1) }
    }
}

impl From<Sequence> for u128 {
    fn from(Sequence { first, source }: Sequence) -> Self {
        source.map_or(0, |source| (Self::from(source) + 1) << 64) | Self::from(first)
    }
}

/// A commit's position in the causal order of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub position: u64,
    pub sequence: Sequence,
    pub ancestors: Ancestors,
    pub time: i64,
    pub id: CommitId,
}

impl Stamp {
    /// Returns whether `other` is an ancestor of this commit.
    pub fn descends_from(&self, other: &Stamp) -> bool {
        self.ancestors.contains(other)
    }

    /// Returns whether `other` is this commit or an ancestor of it.
    pub fn includes(&self, other: &Stamp) -> bool {
        self.position == other.position || self.descends_from(other)
    }
}

/// The positions of a commit's ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestors {
    /// Every position below this one is an ancestor.
    prefix: u64,
    /// Sorted, disjoint, non-adjacent half-open ranges above `prefix`. They cover the copied commits
    /// that have no source.
    ranges: Vec<(u64, u64)>,
    /// Sorted pairs of a sequence and its last position that is an ancestor. One pair covers any
    /// number of commits that a clone pushed without pulling, or that were copied from one log.
    sequences: Vec<(u64, u64)>,
}

impl Ancestors {
    /// Returns the set of all positions below `prefix`.
    pub(crate) fn from_prefix(prefix: u64) -> Self {
        Self { prefix, ..Self::default() }
    }

    /// Returns the first position that may be absent from the set.
    pub fn get_prefix(&self) -> u64 {
        self.prefix
    }

    /// Returns whether the set has positions above its prefix.
    pub(crate) fn is_sparse(&self) -> bool {
        !self.ranges.is_empty() || !self.sequences.is_empty()
    }

    /// Returns a position above every member.
    pub(crate) fn get_upper_bound(&self) -> u64 {
        let range_ends = self.ranges.last().map(|&(_, end)| end);
        let sequence_ends = self.sequences.iter().map(|&(_, last)| last + 1);
        sequence_ends.chain(range_ends).fold(self.prefix, u64::max)
    }

    pub(crate) fn contains(&self, stamp: &Stamp) -> bool {
        self.contains_position(stamp.position, stamp.sequence)
    }

    pub(crate) fn contains_position(&self, position: u64, sequence: Sequence) -> bool {
        self.is_in_ranges(position)
            || sequence.list_ids().any(|id| self.find_last_position(id) >= Some(position))
    }

    /// Returns each sequence that the set names, with [`Self::find_last_position`].
    pub(crate) fn list_sequences(&self) -> impl Iterator<Item = (u64, u64)> {
        self.sequences.iter().copied()
    }

    /// Returns the memory of the part above the prefix, in bytes.
    pub(crate) fn get_size(&self) -> usize {
        size_of_val(&self.ranges[..]) + size_of_val(&self.sequences[..])
    }

    /// Returns the last position up to which the set has every member of `sequence`.
    pub(crate) fn find_last_position(&self, sequence: u64) -> Option<u64> {
        let index = self.sequences.binary_search_by_key(&sequence, |&(first, _)| first).ok()?;
        Some(self.sequences[index].1)
    }

    fn is_in_ranges(&self, position: u64) -> bool {
        let index = || self.ranges.partition_point(|&(_, end)| end <= position);
        position < self.prefix
            || self.ranges.get(index()).is_some_and(|&(start, _)| start <= position)
    }

    /// Adds `positions`. Their ancestors must be among them or in the set.
    pub(crate) fn add_range(&mut self, positions: Range<u64>) {
        if !positions.is_empty() {
            self.ranges.push((positions.start, positions.end));
            self.normalize();
        }
    }

    /// Adds the members of `source` up to `last_position`. Their other ancestors must be in the set.
    pub(crate) fn add_source(&mut self, source: u64, last_position: u64) {
        self.sequences.push((source, last_position));
        self.normalize();
    }

    /// Adds `stamp` and its ancestors, in a form that stays compact along its sequence.
    pub(crate) fn add_sequence(&mut self, stamp: &Stamp) {
        self.sequences.push((stamp.sequence.first, stamp.position));
        self.add_all(&stamp.ancestors);
    }

    /// Adds `stamp` and its ancestors, in a form that stays compact along a copied log.
    pub(crate) fn add_copied(&mut self, stamp: &Stamp) {
        match self.contains(stamp) {
            true => {}
            false if stamp.sequence.is_source() => self.add_sequence(stamp),
            false => {
                self.add_all(&stamp.ancestors);
                self.add_range(stamp.position..stamp.position + 1);
            }
        }
    }

    /// Returns whether the set has each member of `other`. It can return `false` for a subset that
    /// names its members by other sequences.
    pub(crate) fn contains_all(&self, other: &Self) -> bool {
        let mut union = self.clone();
        union.add_all(other);
        union == *self
    }

    fn add_all(&mut self, other: &Self) {
        for &(first, last) in &other.sequences {
            // The set has the ancestors of its members, so a sequence is covered if its end is.
            if !self.is_in_ranges(last) {
                self.sequences.push((first, last));
            }
        }
        self.prefix = self.prefix.max(other.prefix);
        self.ranges.extend(&other.ranges);
        self.normalize();
    }

    fn normalize(&mut self) {
        self.ranges.sort_unstable();
        let mut merged: Vec<(u64, u64)> = Vec::new();
        for &(start, end) in &self.ranges {
            match merged.last_mut() {
                _ if start <= self.prefix => self.prefix = self.prefix.max(end),
                Some(last) if start <= last.1 => last.1 = last.1.max(end),
                _ => merged.push((start, end)),
            }
        }
        self.ranges = merged;
        self.sequences.retain(|&(_, last)| last >= self.prefix);
        self.sequences.sort_unstable_by_key(|&(first, last)| (first, std::cmp::Reverse(last)));
        self.sequences.dedup_by_key(|&mut (first, _)| first);
    }
}

/// Returns the items that no other item descends from. `items` is in position order.
pub(crate) fn find_heads<'a, T>(
    items: impl DoubleEndedIterator<Item = &'a T>,
    get_stamp: impl Fn(&'a T) -> &'a Stamp,
) -> Vec<&'a T> {
    let mut heads = Vec::new();
    let mut heads_with_ranges: Vec<&Stamp> = Vec::new();
    // The last position of each sequence that a head descends from.
    let mut seen_sequences = BTreeMap::new();
    let mut prefix = 0;
    for item in items.rev() {
        let stamp = get_stamp(item);
        if stamp.position < prefix {
            break;
        }
        // Ancestry is transitive, so testing against the heads alone is enough.
        if stamp.sequence.list_ids().any(|id| seen_sequences.get(&id) >= Some(&stamp.position))
            || heads_with_ranges.iter().any(|head| head.descends_from(stamp))
        {
            continue;
        }
        prefix = prefix.max(stamp.ancestors.prefix);
        for &(sequence, last) in &stamp.ancestors.sequences {
            let seen = seen_sequences.entry(sequence).or_default();
            *seen = last.max(*seen);
        }
        if !stamp.ancestors.ranges.is_empty() {
            heads_with_ranges.push(stamp);
        }
        heads.push(item);
    }
    heads
}

#[cfg(test)]
mod tests {
    use anabranch_base::{decode, encode};

    use super::*;

    fn create_stamp(position: u64, sequence: u128, ancestors: Ancestors) -> Stamp {
        Stamp { position, sequence: sequence.into(), ancestors, time: 0, id: CommitId::default() }
    }

    #[test]
    fn adjacent_positions_join_the_prefix() {
        let mut ancestors = Ancestors::from_prefix(2);
        for position in [5, 3, 7, 4] {
            ancestors.add_range(position..position + 1);
        }
        assert_eq!(ancestors.ranges, [(3, 6), (7, 8)]);
        assert_eq!(ancestors.get_upper_bound(), 8);
        ancestors.add_range(2..3);
        assert_eq!((ancestors.prefix, ancestors.ranges), (6, vec![(7, 8)]));
    }

    #[test]
    fn sequence_takes_constant_space_and_excludes_interleaved_commits() {
        let mut ancestors = Ancestors::from_prefix(10);
        for position in (10..1000).step_by(2) {
            ancestors.add_sequence(&create_stamp(position, 10, Ancestors::default()));
        }
        assert_eq!(ancestors.sequences, [(10, 998)]);
        assert!(ancestors.contains_position(500, 10.into()));
        assert!(!ancestors.contains_position(501, 501.into()));
        assert!(!ancestors.contains_position(1000, 10.into()));
    }

    #[test]
    fn sequence_without_a_source_is_encoded_as_its_first_position() {
        for first in [0, 300, u64::MAX] {
            assert_eq!(encode(&Sequence { first, source: None }), encode(&first));
            let sequence = Sequence { first, source: Some(first / 2) };
            assert_eq!(decode::<Sequence>("sequence", &encode(&sequence)).unwrap(), sequence);
        }
    }

    #[test]
    fn heads_are_the_commits_without_descendants() {
        let first = create_stamp(0, 0, Ancestors::default());
        let left = create_stamp(1, 1, Ancestors::from_prefix(1));
        let right = create_stamp(2, 2, Ancestors::from_prefix(1));
        let mut ancestors = Ancestors::from_prefix(1);
        ancestors.add_sequence(&right);
        let stamps = [first, left, right, create_stamp(3, 2, ancestors)];
        let heads = find_heads(stamps.iter(), |stamp| stamp);
        assert_eq!(heads.iter().map(|stamp| stamp.position).collect::<Vec<_>>(), [3, 1]);
    }
}
