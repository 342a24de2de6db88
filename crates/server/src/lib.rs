//! The remote: a replicated state machine of databases that merges pushes and serves pulls.
//!
//! A push travels through these modules:
//!
//! 1. `service` authorizes it, and `admission` decodes it and reserves its memory.
//! 2. `push` delays or prepares it if it is large or expensive.
//! 3. `pipeline` merges it, in a batch, on the leader's speculative head and proposes the entry.
//! 4. `machine` applies the committed command to the in-memory `state` on every node.
//! 5. `service` answers with the status and the entries that the client lacks.
//!
//! `state_store` owns the speculative and the applied states. Only the Raft log is synced on that
//! path. In the background, `backlog` has the state checkpointed to `storage`, `collector` and
//! `integrity` maintain that store, and `builds` and `upgrade` run migrations. `assembly` connects
//! these components.

// The layout of the future that handles a request nests deeper than the default limit of 128.
#![recursion_limit = "256"]

mod admission;
mod assembly;
mod authorization;
mod backlog;
mod backup;
mod builds;
mod chunk_access;
mod clock;
pub mod cluster;
mod cluster_handle;
mod collector;
mod config;
mod disk_monitor;
mod error;
#[cfg(feature = "injected-faults")]
mod injected_fault;
mod integrity;
mod last_seen;
mod machine;
mod metrics;
mod monitoring;
mod node;
mod pacing;
mod page_cache;
mod peer;
mod peer_service;
mod pipeline;
mod preload;
mod process;
mod push;
mod relay;
mod response;
mod restrictions;
mod roots;
mod scripts;
mod service;
mod state;
mod state_store;
mod status;
mod storage;
mod task;
#[cfg(feature = "testing")]
pub mod testing;
mod upgrade;
mod witness_file;

pub use backup::{back_up_database, restore_database};
pub use config::{Config, Limits, Timeouts, TlsFiles};
pub use error::ServerError;
pub use node::RunningNode;
pub use process::run_server;
