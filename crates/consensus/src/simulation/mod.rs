//! A deterministic simulation of a whole cluster on one thread.
//!
//! The nodes run this crate's own code and openraft. Only `crate::platform`, the clock and the file
//! system are simulated. `docs/testing.md` explains how to run many seeds and how to replay one.

mod checker;
mod cluster;
mod executor;
mod machine;
mod network;
pub(crate) mod platform;
mod schedule;
mod tests;

use std::cell::Cell;

/// A fault of release 0.1.0 that a test restores, to show that the simulation finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReintroducedFault {
    /// A node resumes at once if its own log names it as the sole voter.
    TrustedMembership,
    /// The witness is restored together with the data.
    WitnessInNodeDirectory,
}

thread_local! {
    static REINTRODUCED_FAULT: Cell<Option<ReintroducedFault>> = const { Cell::new(None) };
}

impl ReintroducedFault {
    pub fn is_active(self) -> bool {
        REINTRODUCED_FAULT.get() == Some(self)
    }
}
