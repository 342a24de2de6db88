//! Tests of the public interface, on the simulated and the real file system.

mod chunks;
mod copy;
mod crashes;
mod damage;
mod failed_syncs;
mod garbage_collection;
mod inline;
mod interleavings;
mod inventory;
mod jobs;
mod leases;
mod peak_size;
mod processes;
mod state_file;
mod support;
