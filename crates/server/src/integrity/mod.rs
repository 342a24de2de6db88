//! Finds damage to the node's store before a request does, and applies the cheapest remedy.
//!
//! 1. A chunk is copied from any peer that has it ([`crate::storage::scrub_chunks`]).
//! 2. A write index is rebuilt from its log ([`scrubber`]).
//! 3. A node that still lacks more than the leader rejoins the cluster, which replaces its state. A
//!    leader that lacks more than a follower first hands the leadership over ([`replacement`]).
//!
//! Whatever remains is reported, fails only the requests that need it, and is asked for again.

mod inspection;
mod recovery;
mod replacement;
mod scrubber;

pub(crate) use self::recovery::DamageRecovery;
pub(crate) use self::scrubber::Scrubber;
