//! Raft replication that tolerates lost, rolled-back and damaged disks.
//!
//! An application implements [`StateMachine`] and starts one [`Node`] in each process. openraft
//! runs the protocol. This crate adds the log, the network, ordered proposals, batched reads, and
//! the checks that make it safe to restart a node whose disk may have lost acknowledged writes.
//!
//! No safety property depends on a clock. `docs/internals/replication.md` describes the behavior,
//! and `journal/decisions/disk-loss-safety.md` gives the safety argument.

mod application;
mod applier;
mod busy_poll;
mod config;
mod context;
mod error;
mod failure_detector;
mod leadership;
mod membership;
mod network;
mod node;
#[cfg(not(test))]
mod platform;
mod read_index;
mod recovery;
mod retention;
mod round_trips;
mod session;
#[cfg(test)]
mod simulation;
mod status;
mod storage;
mod succession;
mod summary;
mod supervisor;
mod term;
mod types;

pub use application::{ApplicationError, CheckpointWriter, StateMachine};
pub use busy_poll::{BusyPollGuard, BusyPoller};
pub use config::{Config, Timeouts, WitnessLocation};
pub use error::{ConsensusError, LogError};
pub use leadership::{Leadership, MAX_PAYLOAD_LENGTH, Proposal};
pub use network::Peer;
pub use node::Node;
pub use recovery::{RecoveryReport, request_forced_recovery};
pub use retention::Retained;
pub use session::draw_checkpoint_fraction;
#[cfg(test)]
use simulation::platform;
pub use status::{Counters, MemberStatus, Role, Status};
pub use storage::{is_witness_owner, prepare_bootstrap};
pub use types::{MemberRole, NodeId};
