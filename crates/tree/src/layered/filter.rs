//! A Bloom filter that sets all bits of a key in one 64-bit word, so a probe loads one cache line.

use bytes::Bytes;

/// Gives about 1% false positives.
const BITS_PER_KEY: usize = 12;
const WORD_LENGTH: usize = size_of::<u64>();

/// The hash of a key, which serves the filters of all deltas.
#[derive(Clone, Copy)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    pub fn new(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    fn get_word_index(self, word_count: usize) -> usize {
        (((self.0 >> 32) * word_count as u64) >> 32) as usize
    }

    fn get_mask(self) -> u64 {
        (0..4).fold(0, |mask, index| mask | 1 << (self.0 >> (6 * index) & 63))
    }
}

/// Returns the filter of `keys`.
pub(super) fn build_filter<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Bytes {
    let mut words = vec![[0; WORD_LENGTH]; (keys.len() * BITS_PER_KEY).div_ceil(64)];
    for hash in keys.map(KeyHash::new) {
        let index = hash.get_word_index(words.len());
        words[index] = (u64::from_le_bytes(words[index]) | hash.get_mask()).to_le_bytes();
    }
    words.into_flattened().into()
}

/// Returns whether `filter` may have the key with `hash`. An empty filter may have any key.
#[inline]
pub(super) fn may_contain(filter: &[u8], hash: KeyHash) -> bool {
    let (words, _) = filter.as_chunks::<WORD_LENGTH>();
    let word = words.get(hash.get_word_index(words.len()));
    word.is_none_or(|&word| !u64::from_le_bytes(word) & hash.get_mask() == 0)
}
