//! Gives each copy of a clone its own ID.
//!
//! The state records where the clone was last opened. A copy of the files differs from that in an
//! inode or a timestamp. A copy of the disk differs only as the original does after a reboot, so
//! both take a new ID and name the former one, and the remote decides whether another clone still
//! uses it. See `journal/decisions/copied-clones.md`.

use std::path::Path;

use anabranch_base::{ErrorCode, Hasher};
use anabranch_protocol::{CloneAncestry, CloneId, FormerId, MAX_FORMER_ID_COUNT};
use anabranch_store::{
    FileIdentity, FileSystem, IoResultExt, OpenMode, StateFile, open_with_owner,
};
use serde::{Deserialize, Serialize};

use super::CloneState;
use crate::{Error, Result};

/// An empty file beside the state file. Only other programs change its timestamps.
const SENTINEL_FILE: &str = "sentinel";

/// Where a clone was last opened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Location {
    /// The creation of the clone has not finished.
    Unrecorded,
    /// The inode number of the state file, which is all that format version 1 has.
    Inode(u64),
    Recorded {
        fingerprint: Fingerprint,
        machine_id: Option<u64>,
    },
}

/// The attributes of a clone's files and host that copying can change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    state_file: FileIdentity,
    /// The times of the sentinel, unless it is absent.
    modification_time: Option<i64>,
    change_time: Option<i64>,
    boot_id: Option<u64>,
}

impl Fingerprint {
    pub fn read(file_system: &dyn FileSystem, state_file: &StateFile) -> Result<Self> {
        let path = state_file.path().with_file_name(SENTINEL_FILE);
        let sentinel = file_system.find_metadata(&path).with_path("stat", &path)?;
        Ok(Self {
            state_file: state_file.get_identity(),
            modification_time: sentinel.map(|sentinel| sentinel.modification_time),
            change_time: sentinel.map(|sentinel| sentinel.change_time),
            boot_id: file_system.get_boot_id(),
        })
    }

    /// Like [`Fingerprint::read`], after making the sentinel and the state file's name durable.
    pub fn create(file_system: &dyn FileSystem, state_file: &StateFile) -> Result<Self> {
        let path = state_file.path().with_file_name(SENTINEL_FILE);
        if !file_system.exists(&path).with_path("stat", &path)? {
            open_with_owner(file_system, &path, OpenMode::OpenOrCreate, state_file.path())
                .with_path("create", &path)?;
        }
        let directory = path.parent().unwrap_or(Path::new("."));
        file_system.sync_directory(directory).with_path("sync", directory)?;
        Self::read(file_system, state_file)
    }
}

impl Location {
    pub fn matches(&self, current: &Fingerprint) -> bool {
        matches!(self, Self::Recorded { fingerprint, .. } if fingerprint == current)
    }

    /// Returns whether the clone at `current` may be a copy of the one that recorded this location.
    pub fn may_be_copied_to(&self, current: &Fingerprint) -> bool {
        match self {
            Self::Unrecorded => false,
            Self::Inode(inode) => *inode != current.state_file.inode,
            Self::Recorded { .. } => !self.matches(current),
        }
    }

    /// Returns whether the clone at `current` has other files than the one that recorded this location.
    pub fn was_copied_to(&self, current: &Fingerprint) -> bool {
        self.may_be_copied_to(current) && self.excludes(current, None)
    }

    /// Returns whether the clone at `current` cannot be the one that recorded this location.
    fn excludes(&self, current: &Fingerprint, current_machine_id: Option<u64>) -> bool {
        match *self {
            Self::Unrecorded => true,
            Self::Inode(inode) => inode != current.state_file.inode,
            Self::Recorded { fingerprint, machine_id } => {
                // The containers of one machine have different machine IDs but one boot ID.
                let is_other_machine = fingerprint.boot_id != current.boot_id
                    && machine_id.zip(current_machine_id).is_some_and(|(old, new)| old != new);
                let (old, new) = (fingerprint.state_file, current.state_file);
                // An unprivileged overlay mount gives the same file another inode number.
                let is_other_file = match old.birth_time.zip(new.birth_time) {
                    Some((old_time, new_time)) => old_time != new_time,
                    None => old.inode != new.inode,
                };
                is_other_machine
                    || is_other_file
                    || fingerprint.modification_time != current.modification_time
            }
        }
    }
}

/// Fails if the clone shares its files with a copy that was made with hard links. Nothing tells the
/// two apart, and a write to one would change the other.
pub(crate) fn require_own_files(
    file_system: &dyn FileSystem,
    state_file: &StateFile,
) -> Result<()> {
    // A store of release 0.1.0 has a link to the state file, but none to the sentinel.
    let path = state_file.path().with_file_name(SENTINEL_FILE);
    let find_sentinel = || file_system.find_metadata(&path).with_path("stat", &path);
    if !state_file.had_other_links() || find_sentinel()?.is_none_or(|it| it.link_count == 1) {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("{} is a hard link that a copy of this clone shares", state_file.path().display()),
        "delete one of the two clones, or replace it by a copy without hard links, as `cp -a` makes",
    ))
}

/// Records `fingerprint` in `state`, with a new ID if another clone may have the current one.
/// `has_push_in_doubt` covers all branches and remotes.
pub(crate) fn relocate_clone(
    state: &mut CloneState,
    fingerprint: Fingerprint,
    has_push_in_doubt: bool,
    file_system: &dyn FileSystem,
) {
    if state.location.matches(&fingerprint) {
        return;
    }
    let machine_id = file_system.get_machine_id();
    let fence_id = Some(state.ancestry.fence_id.unwrap_or(state.id));
    if state.location.excludes(&fingerprint, machine_id) {
        // Only a settlement under the old ID excludes the delayed pushes of that ID.
        let fence_id = fence_id.filter(|_| has_push_in_doubt);
        if fence_id.is_none() {
            state.delivery.reset_push_epochs();
        }
        state.ancestry = CloneAncestry { fence_id, ..CloneAncestry::default() };
        state.id = generate_clone_id(file_system);
    } else if matches!(state.location, Location::Recorded { .. }) {
        let CloneAncestry { generation, former_ids, .. } = &mut state.ancestry;
        former_ids.insert(0, FormerId { id: state.id, last_generation: *generation });
        former_ids.truncate(MAX_FORMER_ID_COUNT);
        (state.id, state.ancestry.fence_id) = (generate_clone_id(file_system), fence_id);
    }
    state.location = Location::Recorded { fingerprint, machine_id };
}

fn generate_clone_id(file_system: &dyn FileSystem) -> CloneId {
    let nonces = [(); 2].map(|()| file_system.generate_nonce().to_le_bytes());
    CloneId(Hasher::with_domain("clone").update(nonces.as_flattened()).finalize())
}
