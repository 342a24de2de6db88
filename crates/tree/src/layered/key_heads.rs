//! Speeds up a binary search of sorted keys.
//!
//! A seek searches every delta, and each comparison of whole keys would miss the processor's cache.
//! So a search first compares *heads*: the eight bytes after the prefix that all the keys share.

use std::cmp::Ordering;

/// The number of heads for each one in the upper level. They fill four cache lines.
const GROUP_LENGTH: usize = 32;

pub(super) struct KeyHeads {
    prefix: Box<[u8]>,
    heads: Box<[u64]>,
    /// The last head of each full group.
    group_heads: Box<[u64]>,
}

#[inline]
fn compute_head(suffix: &[u8]) -> u64 {
    let pad = || std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(suffix.first_chunk().copied().unwrap_or_else(pad))
}

impl KeyHeads {
    /// Returns the heads of the ascending keys of `items`.
    pub fn new<'a, T>(items: &'a [T], get_key: impl Fn(&'a T) -> &'a [u8]) -> Self {
        let [first, last] = [items.first(), items.last()].map(|it| it.map_or(&[][..], &get_key));
        let length = first.iter().zip(last).take_while(|(left, right)| left == right).count();
        let heads: Box<[_]> = items.iter().map(|it| compute_head(&get_key(it)[length..])).collect();
        let group_heads = heads.chunks_exact(GROUP_LENGTH).map(|it| it[GROUP_LENGTH - 1]).collect();
        Self { prefix: first[..length].into(), heads, group_heads }
    }

    /// Returns the number of `items`, as passed to [`KeyHeads::new`], that come before `key`.
    /// `is_before` decides that for an item with an equal head.
    #[inline]
    pub fn partition_point<T>(
        &self,
        items: &[T],
        key: &[u8],
        is_before: impl Fn(&T) -> bool,
    ) -> usize {
        let (prefix, suffix) = key.split_at(self.prefix.len().min(key.len()));
        let head = match prefix.cmp(&self.prefix) {
            Ordering::Less => return 0,
            Ordering::Equal => compute_head(suffix),
            Ordering::Greater => return items.len(),
        };
        // The loads of a count are independent, so their cache misses overlap.
        let group_start = self.group_heads.partition_point(|&other| other < head) * GROUP_LENGTH;
        let group = &self.heads[group_start..items.len().min(group_start + GROUP_LENGTH)];
        let start = group_start + group.iter().filter(|&&other| other < head).count();
        let mut tie_bound = 0;
        while self.heads.get(start + tie_bound) == Some(&head) {
            tie_bound = 2 * tie_bound + 1;
        }
        let ties = &items[start..items.len().min(start + tie_bound)];
        start + ties.partition_point(is_before)
    }
}
