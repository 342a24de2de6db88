//! The oracle: the merge rules of `docs/merging.md` as a function of a set of commits.
//!
//! It is deliberately naive. Every state is computed from all writes of the whole history, ancestors
//! are explicit sets, and no code of the engine is used.

pub mod executor;
pub mod log;
pub mod merge;
pub mod revert;
mod row;
