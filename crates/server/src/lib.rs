//! The remote: a replicated state machine of databases that merges pushes and serves pulls.
//!
//! A push travels through these modules:
//!
//! 1. `service` authenticates and decodes it.
//! 2. `pipeline` merges it, in a batch, on the leader's speculative head and proposes the entry.
//! 3. `replica` applies the committed command to the in-memory `state` on every node.
//! 4. `service` answers with the status and the entries that the client lacks.
//!
//! Only the Raft log is synced on that path. `maintenance` has the state checkpointed to `storage`
//! in the background, `integrity` checks and repairs that store, and `upgrade` runs migrations.

mod backup;
pub mod cluster;
mod config;
mod context;
mod error;
mod injected_fault;
mod integrity;
mod maintenance;
mod metrics;
mod monitoring;
mod node;
mod peer;
mod pipeline;
mod process;
mod replica;
mod service;
mod state;
mod storage;
pub mod testing;
mod upgrade;
mod witness;

pub use backup::{back_up_database, restore_database};
pub use config::{Config, Limits, TlsFiles};
pub use error::ServerError;
pub use node::RunningNode;
pub use process::run_server;
