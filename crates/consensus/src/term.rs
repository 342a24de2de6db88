//! The structure of a Raft term.
//!
//! ```text
//! generation: 16 bits | era: 16 bits | election: 32 bits
//! ```
//!
//! Elections increment the term. A fence starts a new era, and a forced recovery a new generation.

use crate::platform;
use crate::types::LogId;

pub(crate) const ERA_SHIFT: u32 = 32;
const GENERATION_SHIFT: u32 = 48;
const MAX_TERM_SKIP: u64 = 1 << 20;

/// Returns the number of forced recoveries before the entry `log_id`.
pub(crate) fn get_generation(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.leader_id.term >> GENERATION_SHIFT)
}

pub(crate) fn is_same_generation(left: u64, right: u64) -> bool {
    left >> GENERATION_SHIFT == right >> GENERATION_SHIFT
}

/// Returns a random term after `term`, for a node that may have led in the following terms and
/// forgotten it. Reusing one of them would give different entries the same log ID.
pub(crate) fn draw_unused_term(term: u64) -> u64 {
    term + platform::draw_random(1..MAX_TERM_SKIP)
}

/// Returns a term in the generation after that of `term`.
pub(crate) fn draw_next_generation_term(term: u64) -> u64 {
    draw_unused_term(((term >> GENERATION_SHIFT) + 1) << GENERATION_SHIFT)
}
