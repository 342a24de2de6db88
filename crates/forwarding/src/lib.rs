//! Forwards a command to a worker process of the fetch daemon. See `journal/decisions/command-forwarding.md`.
//!
//! A worker runs one command at a time, with the client's stdout, stderr, current directory, token
//! and author. Invariants:
//!
//! - A command takes effect once: the client runs it only if no worker has had an effect or still can.
//! - A command lives no longer than its client, so neither do its locks.

mod channel;
mod client;
mod daemon;
mod identity;
mod kill_pipe;

pub use channel::{Channel, Event, Listener, Message, Request, wait_for_events};
pub use client::{Loss, Outcome, can_forward, forward_command};
pub use daemon::{
    CloneUse, DaemonAddress, DaemonListener, DaemonRequest, DaemonStatus, RemoteAccess,
};
pub use identity::{Privileges, Process, compute_fingerprint, list_addresses, read_file_id};
pub use kill_pipe::KillGuard;

/// The most workers of a daemon, and the number of socket addresses of a store. A command that finds all
/// workers busy runs in its own process.
pub const MAX_WORKER_COUNT: usize = 12;

/// Sent with each request, so it may differ between a client and its worker.
pub const AUTHOR_VARIABLE: &str = "ANABRANCH_AUTHOR";
/// Sent with each request, so it may differ between a client and its worker.
pub const TOKEN_VARIABLE: &str = "ANABRANCH_TOKEN";
/// `off` keeps commands from starting a daemon. The variables with this prefix may differ between a
/// client and its worker.
pub const DAEMON_VARIABLE: &str = "ANABRANCH_DAEMON";
/// The time without a command after which a daemon that a command has started exits.
pub const IDLE_TIMEOUT_VARIABLE: &str = "ANABRANCH_DAEMON_IDLE_TIMEOUT";
/// Makes `anabranch` report that `anabranch-forward` has lost its worker, instead of running the
/// command. The value is the name of a [`Loss`].
pub const LOST_WORKER_VARIABLE: &str = "ANABRANCH_LOST_WORKER";

/// Returns whether the environment allows forwarding.
pub fn is_enabled() -> bool {
    anabranch_base::get_variable("ANABRANCH_NO_FORWARDING").is_none()
}
