//! A deterministic simulation of a whole cluster on one thread.
//!
//! The nodes run this crate's own code and openraft. Only `crate::platform`, the clock and the file
//! system are simulated. `docs/internals/testing.md` explains how to run many seeds and how to
//! replay one.
//!
//! Connections are refused, closed or silent as TCP's would be. The framing, TLS and the chunk
//! store are not part of the simulation.
//!
//! A seed chooses a cluster, a kind of witness and up to 19 faults:
//!
//! - Kills and power losses, also in the middle of a write, clean shutdowns, pauses, and restarts
//!   in any order.
//! - Partitions in one or both directions, full disks and failed syncs.
//! - Added, demoted and removed members. A third of the clusters start with one voter.
//! - One empty, damaged or rolled-back disk at a time. A rollback restores the node's directory or
//!   its whole machine.
//!
//! All nodes must apply the same values, every response must include all that were acknowledged
//! before its request, and no node may raise an alarm. Once the faults end, every member must serve
//! within 60 simulated seconds. Some seeds then exceed the limits: they lose a majority, or restore
//! a sole voter that nobody can reach. No node may then erase a committed value, and the operator's
//! steps must restore the service.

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
