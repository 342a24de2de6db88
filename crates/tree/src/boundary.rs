//! The rule that decides where a node ends. It is part of the storage format.
//!
//! The decision depends only on the level, the entry's key and the node's size before and after
//! the entry, so equal entries give equal nodes. The probability of a boundary grows with the
//! size, which makes sizes follow a Weibull distribution instead of a geometric one. The
//! alternatives are measured in `journal/decisions/tree-boundary-rule.md`.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A node ends at the first entry that brings it to this size, whatever its keys.
pub(crate) const FORCED_BOUNDARY_SIZE: usize = 16 << 10;

/// The base-2 logarithm of the scale of the leaf size distribution, in bytes.
const LEAF_SCALE_BITS: u32 = 12;

/// Internal nodes are smaller, because an edit rewrites several and hashes do not compress.
const INTERNAL_SCALE_BITS: u32 = 11;

/// The shape parameter of the size distribution.
const SHAPE: u32 = 3;

/// Returns whether the entry with `key`, which grows a node at `level` from `size_before` to
/// `size_after` bytes, is the last entry of that node.
#[inline]
pub(crate) fn is_boundary(level: u8, key: &[u8], size_before: usize, size_after: usize) -> bool {
    // Two entries per internal node guarantee that each level is shorter than the one below.
    if level > 0 && size_before == 0 {
        return false;
    }
    if size_after >= FORCED_BOUNDARY_SIZE {
        return true;
    }
    let scale_bits = if level == 0 { LEAF_SCALE_BITS } else { INTERNAL_SCALE_BITS };
    let threshold = (size_after as u64).pow(SHAPE) - (size_before as u64).pow(SHAPE);
    xxh3_64_with_seed(key, level.into()) >> (64 - SHAPE * scale_bits) < threshold
}
