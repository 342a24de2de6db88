//! Bounds the memory of merges and replays.
//!
//! The size of the commits does not: a write of one cell brings its whole row into memory, with the
//! row's concurrent writes, and a set of ancestors is repeated in each index record.

use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_tree::map_batch;
use itertools::Itertools;

use crate::{HistoryError, Result};

/// The most items, and about the most bytes, that [`list_batches`] puts in one batch.
pub(crate) const BATCH_ITEM_COUNT: usize = 4096;
const BATCH_SIZE: usize = 4 << 20;

/// The size of results at which [`drain_and_map`] stops.
const MAX_RESULT_SIZE: usize = 64 << 20;

/// Work that goes on for many batches writes its new tree nodes once they have this size.
pub(crate) const MAX_UNPERSISTED_SIZE: u64 = 128 << 20;

/// The memory that one merge has used apart from the commits themselves, in bytes.
pub(crate) struct MemoryBudget {
    max_size: usize,
    size: AtomicUsize,
}

impl MemoryBudget {
    pub fn new(max_size: usize) -> Self {
        Self { max_size, size: AtomicUsize::new(0) }
    }

    pub fn reserve(&self, size: usize) -> Result<()> {
        match self.size.fetch_add(size, Ordering::Relaxed) + size <= self.max_size {
            true => Ok(()),
            false => Err(HistoryError::MemoryLimit { max_size: self.max_size }),
        }
    }

    pub fn release(&self, size: usize) {
        if size > 0 {
            let previous_size = self.size.fetch_sub(size, Ordering::Relaxed);
            debug_assert!(size <= previous_size, "released {size} of {previous_size} bytes");
        }
    }
}

/// Groups `items` into batches of bounded count and size. A batch is an error if one of its items is.
pub(crate) fn list_batches<T, E>(
    items: impl Iterator<Item = Result<T, E>>,
    get_size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Result<Vec<T>, E>> {
    items.batching(move |items| {
        let mut size = 0;
        let batch = items.take(BATCH_ITEM_COUNT).take_while_inclusive(|item| {
            size += item.as_ref().map_or(0, &get_size);
            size < BATCH_SIZE
        });
        Some(batch.collect::<Result<Vec<T>, E>>())
            .filter(|it| !it.as_ref().is_ok_and(Vec::is_empty))
    })
}

/// Like [`map_batch`], for results whose size is not known in advance. Maps and removes at least one
/// of `items`, and all of them unless the results are large. The results keep their order.
pub(crate) fn drain_and_map<T: Sync, U: Send>(
    items: &mut Vec<T>,
    parallel_item_count: usize,
    map: impl Fn(&T) -> Result<U> + Send + Sync,
    get_size: impl Fn(&U) -> usize + Send + Sync,
) -> Result<Vec<U>> {
    let size = AtomicUsize::new(0);
    let map_if_fitting = |item: &T| {
        let result =
            (size.load(Ordering::Relaxed) < MAX_RESULT_SIZE).then(|| map(item)).transpose()?;
        Ok(result.inspect(|result| _ = size.fetch_add(get_size(result), Ordering::Relaxed)))
    };
    let results: Result<Vec<_>> =
        map_batch(items, items.len(), parallel_item_count, map_if_fitting);
    let results = results?;
    let mut remaining = results.iter().map(Option::is_none);
    items.retain(|_| remaining.next() == Some(true));
    Ok(results.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_ends_at_its_count_or_its_size() {
        let list_lengths = |sizes: Vec<usize>| {
            let batches = list_batches(sizes.into_iter().map(Ok::<_, ()>), |size| *size);
            batches.map(|batch| batch.unwrap().len()).collect_vec()
        };
        assert_eq!(list_lengths(vec![1; BATCH_ITEM_COUNT + 1]), [BATCH_ITEM_COUNT, 1]);
        assert_eq!(list_lengths(vec![BATCH_SIZE / 2; 5]), [2, 2, 1]);
    }

    #[test]
    fn items_remain_once_the_results_are_large() {
        let mut items = vec![1, 2, 3];
        let results = drain_and_map(&mut items, 4, |item| Ok(*item), |_| MAX_RESULT_SIZE / 2);
        assert_eq!((results.unwrap(), items), (vec![1, 2], vec![3]));
    }
}
