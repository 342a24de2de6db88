//! A node's chunk store.
//!
//! Garbage collection keeps what [`crate::collector`] lists as roots. Work that reads a state and
//! later publishes chunks or trees derived from it must hold a write guard in between, unless it
//! runs under a guard of the [`crate::state_store`].

#[cfg(feature = "testing")]
pub(crate) mod cold_disk;
mod damage;
mod leases;
mod lost_files;
mod paced_writes;
mod repair;
mod scrub;
mod store;
mod view;

pub(crate) use self::leases::LeasePurpose;
pub(crate) use self::repair::Repairer;
pub(crate) use self::scrub::scrub_chunks;
pub(crate) use self::store::Storage;
