//! A PostgreSQL wire endpoint for one clone. See `docs/postgresql.md`.
//!
//! Each client has one thread and one [`anabranch_client::Connection`], so a statement runs on the
//! thread that read it and a slow reader slows only its own query. The `pgwire` crate supplies the
//! message codecs and SCRAM.

mod catalog;
mod command;
mod error;
mod extended_types;
mod literals;
mod numeric;
mod registry;
mod results;
mod server;
mod session;
mod settings;
mod startup;
mod transport;
mod values;

pub use error::ServeError;
pub use server::{Certificate, Server, ServerOptions, generate_password};
