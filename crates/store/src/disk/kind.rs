//! Keeps one kind of owner from taking over the store of another.
//!
//! A collection keeps only the roots that its own kind of owner knows, so it would destroy the data
//! of any other. Nodes and backups mark their stores. Those of earlier releases have no mark, and are
//! recognized by the files in and beside them.

use std::path::Path;
use std::sync::Arc;

use anabranch_base::ErrorCode;

use super::{PINS_DIRECTORY, REFERENCES_DIRECTORY, inventory};
use crate::{FileSystem, IoResultExt, Result, StateFile, StoreError};

/// The owner of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// One clone, or the clones that share it.
    Clones,
    /// A node of a remote.
    Node,
    /// A backup of one database.
    Backup,
}

impl StoreKind {
    /// Fails if the store in `directory` belongs to another kind of owner. It writes nothing.
    pub fn require(self, file_system: &Arc<dyn FileSystem>, directory: &Path) -> Result<()> {
        let Some(actual) = find_kind(file_system, directory).filter(|kind| *kind != self) else {
            return Ok(());
        };
        let message = format!(
            "{} is the store of {}, so it cannot be used for {}; use another directory",
            directory.display(),
            actual.get_description(),
            self.get_description()
        );
        Err(StoreError::External { code: ErrorCode::Usage, message })
    }

    /// Durably records this kind in the existing store `directory`, unless clones use that too.
    pub fn write_mark(self, file_system: &dyn FileSystem, directory: &Path) -> Result<()> {
        let Some(path) = self.get_mark_name().map(|name| directory.join(name)) else {
            return Ok(());
        };
        if has_clones(file_system, directory)
            || file_system.exists(&path).with_path("examine", &path)?
        {
            return Ok(());
        }
        file_system.write_file_atomically(&path, &[]).with_path("write", &path)
    }

    fn get_mark_name(self) -> Option<&'static str> {
        match self {
            Self::Clones => None,
            Self::Node => Some("owned-by-node"),
            Self::Backup => Some("owned-by-backup"),
        }
    }

    fn get_description(self) -> &'static str {
        match self {
            Self::Clones => "clones",
            Self::Node => "a node",
            Self::Backup => "a backup",
        }
    }
}

/// A store that an earlier release let two kinds use belongs to the one that has more to lose. Files
/// that cannot be read, as in another user's directory beside the store, show nothing.
fn find_kind(file_system: &Arc<dyn FileSystem>, directory: &Path) -> Option<StoreKind> {
    let contains = |name: &str| file_system.exists(&directory.join(name)).unwrap_or(false);
    let is_marked = |kind: StoreKind| kind.get_mark_name().is_some_and(contains);
    // The parent of a symbolic link's target is reached only through `..`, and only if that exists.
    let get_identity = |path: &Path| file_system.get_metadata(path).ok().map(|it| it.identity);
    let physical_parent = Some(directory.join("..")).filter(|parent| {
        get_identity(&parent.join("store")).is_some_and(|it| Some(it) == get_identity(directory))
    });
    let parent = directory.parent().filter(|_| directory.ends_with("store"));
    let mut parents = physical_parent.as_deref().into_iter().chain(parent);
    let has_raft_log = |parent: &Path| {
        let names = file_system.list_directory(&parent.join("raft")).unwrap_or_default();
        let mut numbers = names.iter().filter_map(|name| name.strip_suffix(".log"));
        numbers.any(|number| number.len() == 12 && number.parse::<u64>().is_ok())
    };
    let has_state_file = |parent: &Path, name: &str| {
        let file = StateFile::open(Arc::clone(file_system), &parent.join(name));
        file.and_then(|file| file.read()).is_ok()
    };
    if is_marked(StoreKind::Node)
        || contains(inventory::FILE_NAME)
        || parents.clone().any(has_raft_log)
    {
        Some(StoreKind::Node)
    } else if is_marked(StoreKind::Backup)
        || parents.clone().any(|it| has_state_file(it, "manifest"))
    {
        Some(StoreKind::Backup)
    } else {
        // The private store of a clone has neither a pin nor a lease.
        let is_private = parents.any(|it| has_state_file(it, "state"));
        (is_private || has_clones(&**file_system, directory)).then_some(StoreKind::Clones)
    }
}

/// Every clone has a pin or a lease, and a lease creates a sentinel pin. A node pins only upgrades.
fn has_clones(file_system: &dyn FileSystem, directory: &Path) -> bool {
    let list = |name| file_system.list_directory(&directory.join(name)).unwrap_or_default();
    !list(REFERENCES_DIRECTORY).is_empty()
        || list(PINS_DIRECTORY).iter().any(|name| !name.starts_with("upgrade-"))
}
