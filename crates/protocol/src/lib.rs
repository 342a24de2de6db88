//! Messages between clones and nodes, and the client of a remote.
//!
//! [`RemoteClient`] makes each [`Request`] over the transport, on whichever node can answer it.
//! `docs/internals/protocol.md` describes the calls and their guarantees.

mod client;
mod credentials;
mod error;
mod message;
mod url;

pub use client::{ClientOptions, Relay, RemoteClient, Response, UpgradeGoal};
pub use credentials::{Credentials, TokenHash, compute_token_hash, generate_token};
pub use error::RemoteError;
pub use message::*;
pub use url::{RemoteUrl, parse_host, validate_database_name};
