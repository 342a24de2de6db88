//! A bounded set of key ranges. It may hold more keys than were added, never fewer.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use anabranch_table::KeyRange;
use serde::{Deserialize, Serialize};

/// A set with more ranges than this becomes the one range that spans them.
pub const MAX_RANGE_COUNT: usize = 1024;
/// A longer bound is shortened, which widens its range.
const MAX_BOUND_LENGTH: usize = 256;

/// Disjoint ranges of encoded keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSet {
    /// The exclusive end of each range, by its start.
    ends: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whether the set is one range that grows to span whatever is added.
    is_spanning: bool,
}

impl RangeSet {
    /// Returns the number of ranges.
    pub fn count_ranges(&self) -> usize {
        self.ends.len()
    }

    /// Returns whether a range holds `key`.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.find_preceding_range(key).is_some_and(|(_, end)| key < &end[..])
    }

    /// Adds the keys of `range`.
    pub fn add_range(&mut self, range: KeyRange) {
        let preceding = self.find_preceding_range(&range.start);
        if range.start >= range.end || preceding.is_some_and(|(_, end)| range.end <= *end) {
            return;
        }
        let KeyRange { mut start, mut end } = shorten_bounds(range);
        if self.is_spanning
            && let Some(mut only) = self.ends.first_entry().filter(|only| *only.key() <= start)
        {
            *only.get_mut() = end;
            return;
        }
        while let Some((other_start, other_end)) = self.find_preceding_range(&end)
            && start <= *other_end
        {
            let other_start = other_start.clone();
            end = end.max(self.ends.remove(&other_start).unwrap_or_default());
            start = start.min(other_start);
        }
        self.ends.insert(start, end);
        if self.is_spanning || self.ends.len() > MAX_RANGE_COUNT {
            self.fill_gaps();
        }
    }

    /// Replaces the ranges with the one that spans them.
    pub(crate) fn fill_gaps(&mut self) {
        if let Some((start, first_end)) = self.ends.pop_first() {
            let end = self.ends.pop_last().map_or(first_end, |(_, end)| end);
            *self = Self { ends: BTreeMap::from([(start, end)]), is_spanning: true };
        }
    }

    /// Returns the ranges in ascending order.
    pub fn into_ranges(self) -> impl Iterator<Item = KeyRange> {
        self.ends.into_iter().map(|(start, end)| KeyRange { start, end })
    }

    /// Returns the last range that starts at `key` or before it.
    fn find_preceding_range(&self, key: &[u8]) -> Option<(&Vec<u8>, &Vec<u8>)> {
        self.ends.range::<[u8], _>((Unbounded, Included(key))).next_back()
    }
}

impl Extend<KeyRange> for RangeSet {
    fn extend<T: IntoIterator<Item = KeyRange>>(&mut self, ranges: T) {
        ranges.into_iter().for_each(|range| self.add_range(range));
    }
}

fn shorten_bounds(KeyRange { mut start, mut end }: KeyRange) -> KeyRange {
    if start.len() > MAX_BOUND_LENGTH {
        start = start[..MAX_BOUND_LENGTH].to_vec();
    }
    // A key starts with a type tag, which is below `u8::MAX`, so the search succeeds.
    if end.len() > MAX_BOUND_LENGTH
        && let Some(index) = end[..MAX_BOUND_LENGTH].iter().rposition(|&byte| byte < u8::MAX)
    {
        end = [&end[..index], &[end[index] + 1]].concat();
    }
    KeyRange { start, end }
}

#[cfg(test)]
mod tests {
    use anabranch_table::{Key, Value};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn small_set_holds_exactly_the_added_keys() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut set, mut expected) = (RangeSet::default(), [false; 64]);
            for _ in 0..12 {
                let start: u8 = random.random_range(0..54);
                let end = start + random.random_range(0..10);
                set.add_range(KeyRange { start: vec![start], end: vec![end] });
                expected[start.into()..end.into()].fill(true);
                assert_eq!(std::array::from_fn(|key| set.contains_key(&[key as u8])), expected);
            }
        }
    }

    #[test]
    fn large_set_is_bounded_and_loses_no_key() {
        let create_key = |n: usize| Key::from_values([Value::Text(format!("{n}").repeat(n % 300))]);
        let mut set = RangeSet::default();
        set.extend((0..5000).map(|n| KeyRange::from_encoded_prefix(&create_key(n))));
        assert!((0..5000).all(|n| set.contains_key(&create_key(n))));
        assert!(set.count_ranges() <= MAX_RANGE_COUNT);
        assert!(set.into_ranges().all(|it| it.start.len().max(it.end.len()) <= MAX_BOUND_LENGTH));
    }
}
