//! Garbage collection, verification and repair.

mod garbage;
mod repair;
mod verify;

pub use garbage::GarbageReport;
pub(crate) use repair::{has_shared_chunks, rebuild_branches, remove_damaged_caches};
pub use verify::VerifyReport;
