//! What a clone keeps on disk, and how it changes atomically.
//!
//! One small state file names everything else by hash. Readers take no lock: they read the state
//! file and then immutable chunks. A writer takes the file's lock and replaces the state with one
//! `fdatasync`. The state includes the new chunks if they are few. Otherwise they are synced first.

mod cache;
mod clone_storage;
mod collection;
mod delivery;
mod identity;
mod inherited_changes;
mod lazy;
mod lease_payload;
mod lock;
mod pin_check;
mod push_mark;
mod push_progress;
mod registration;
mod retention;
mod state;
mod store_owners;
mod stores;
mod update;
mod upstream;
mod version_1;
mod workspace;

pub(crate) use cache::{StateCache, load_state};
pub(crate) use clone_storage::{CloneStorage, METADATA_DIRECTORY, Maintenance, StateReader};
pub(crate) use collection::{acquire_write_lock, list_clone_versions};
pub(crate) use delivery::{DeliveryState, MAX_UNREPORTED_COUNT, PushTicket};
pub(crate) use identity::{Fingerprint, Location, require_own_files};
pub(crate) use inherited_changes::are_inherited_edits_included;
pub(crate) use lease_payload::find_store_upstreams;
pub(crate) use lock::CloneLock;
pub(crate) use push_progress::PushProgress;
pub(crate) use registration::{
    MissingChunkPolicy, PIN_ID, has_shared_chunks, is_data_loss, register_clone,
    register_complete_clone, try_register_clone,
};
pub(crate) use state::{BranchState, CloneState, MigrationMarker, RemoteConfig, SavedBranches};
pub(crate) use store_owners::{require_shareable_store, require_sole_owner};
pub(crate) use stores::{OpenStore, Stores};
pub(crate) use update::{Update, edit_configuration};
pub(crate) use upstream::Upstream;
pub(crate) use workspace::{LocalTables, WorkingSet, Workspace};
