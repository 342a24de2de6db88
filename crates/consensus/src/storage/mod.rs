//! The durable state of a node: vote, entries and checkpoint in one sequence of records.
//!
//! Because they share a sequence, a crash leaves a state that the node once had. A checkpoint
//! cannot be durable before the entries and truncations that preceded it.

mod bootstrap;
mod format;
mod image;
mod log;
mod rollback_detector;
mod segments;
#[cfg(test)]
mod tests;
mod writer;

pub use bootstrap::prepare_bootstrap;
pub(crate) use bootstrap::{create_empty_log, open_log};
pub(crate) use image::{Incarnations, Position};
pub(crate) use log::Log;
#[cfg(test)]
pub(crate) use rollback_detector::BOOT_ID_PATH;
pub use rollback_detector::is_witness_owner;
pub(crate) use segments::LogDirectory;
pub(crate) use writer::WriterStep;
