//! Keeps a collector away from the work of clones that have neither a pin nor a lease in its store.

use std::path::Path;
use std::sync::Arc;

use anabranch_base::{ErrorCode, Record};
use anabranch_store::{FileSystem, IoResultExt, StateFile, StoreKind};

use super::clone_storage::STATE_FILE;
use super::stores::STORE_DIRECTORY;
use super::{CloneState, Stores};
use crate::{Error, Result};

/// An empty file in a store that a clone and its copy both reach through a symbolic link.
const COPIED_LINK_MARK: &str = "linked-by-copy";

/// Fails if `directory` is the store of a node or a backup, or the private store of a clone.
pub(crate) fn require_shareable_store(
    file_system: &Arc<dyn FileSystem>,
    directory: &Path,
) -> Result<()> {
    StoreKind::Clones.require(file_system, directory)?;
    let is_private = |store: &Path| {
        let file = StateFile::open(Arc::clone(file_system), &store.with_file_name(STATE_FILE));
        let stored = file.and_then(|file| file.read()).ok();
        let state = stored.and_then(|it| CloneState::from_record(&it.payload).ok());
        store.ends_with(STORE_DIRECTORY) && state.is_some_and(|it| it.store_directory.is_some())
    };
    if !is_private(directory) && !directory.canonicalize().is_ok_and(|path| is_private(&path)) {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("{} is the private store of a clone, so it cannot be shared", directory.display()),
        "create the clone with the `--store` that the other clone has, or with a new directory",
    ))
}

/// Records that a copy of a clone may share the store inside it with the original.
pub(super) fn mark_copied_link(stores: &Stores) -> Result<()> {
    let directory = stores.get_own_store().directory();
    if !directory.is_symlink() {
        return Ok(());
    }
    let path = directory.join(COPIED_LINK_MARK);
    Ok(stores.file_system.write_file_atomically(&path, &[]).with_path("write", &path)?)
}

/// Fails if another clone may keep its unpushed work in the store inside this one.
pub(crate) fn require_sole_owner(stores: &Stores) -> Result<()> {
    let directory = stores.get_own_store().directory();
    let path = directory.join(COPIED_LINK_MARK);
    if !directory.is_symlink() || !stores.file_system.exists(&path).with_path("examine", &path)? {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Usage,
        format!("{} is a symbolic link that a copy of this clone may share", directory.display()),
        format!(
            "replace the link with a copy of its target; if no other clone has this link, remove {} instead",
            path.display()
        ),
    ))
}
