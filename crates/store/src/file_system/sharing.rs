//! Gives the new files of a store the permissions of that store.
//!
//! A [`FileSystem`] creates private files. A store that several users write, or that root writes
//! for its owner, needs files that all of them can use from the moment that they have their names.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::{File, FileMetadata, FileSystem, OpenMode, Permissions, generate_temporary_path};
use crate::error::ignore_not_found;

const SET_GROUP_ID: u32 = 0o2000;
const GROUP_WRITE: u32 = 0o020;
const OTHER_WRITE: u32 = 0o002;

/// Opens or creates `path`. If root creates it, it gets the permissions of the file `template_path`.
pub fn open_with_owner(
    file_system: &dyn FileSystem,
    path: &Path,
    mode: OpenMode,
    template_path: &Path,
) -> io::Result<Arc<dyn File>> {
    if file_system.get_user_id() == Some(0)
        && let Some(template) = file_system.find_metadata(template_path)?
        && template.permissions.user_id != 0
    {
        match create_file(file_system, path, template.permissions) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => return result,
        }
    }
    file_system.open(path, mode)
}

fn create_file(
    file_system: &dyn FileSystem,
    path: &Path,
    permissions: Permissions,
) -> io::Result<Arc<dyn File>> {
    let temporary = generate_temporary_path(file_system, path);
    let file = file_system.open(&temporary, OpenMode::CreateNew)?;
    let permissions = Permissions { mode: permissions.mode & 0o666, ..permissions };
    let result = file_system.publish_with_permissions(&temporary, path, permissions);
    result.map(|()| file).inspect_err(|_| drop(file_system.remove_file(&temporary)))
}

/// Differs from `inner` only in what it creates below `directory`.
pub(crate) struct SharingFileSystem {
    pub inner: Arc<dyn FileSystem>,
    pub directory: PathBuf,
    /// The subdirectory whose writers are the users of the store.
    pub template_name: &'static str,
}

impl SharingFileSystem {
    /// Returns the permissions of a new directory at `path`, unless they are those of `inner`.
    fn find_permissions(&self, path: &Path) -> io::Result<Option<Permissions>> {
        let Some(user_id) = self.inner.get_user_id() else { return Ok(None) };
        if path == self.directory || !path.starts_with(&self.directory) {
            return Ok(None);
        }
        let template = match self.inner.find_metadata(&self.directory.join(self.template_name))? {
            Some(metadata) => metadata.permissions,
            // A umask or a container's volume can make a directory writable for others by accident,
            // so a new store is shared only with the group of a set-group-ID directory.
            None => {
                let permissions = self.inner.get_metadata(&self.directory)?.permissions;
                let mask = if permissions.mode & SET_GROUP_ID == 0 { 0 } else { GROUP_WRITE };
                Permissions { mode: permissions.mode & mask, ..permissions }
            }
        };
        let grant = |write_bit, bits| if template.mode & write_bit == 0 { 0 } else { bits };
        let mode = 0o700 | grant(GROUP_WRITE, SET_GROUP_ID | 0o070) | grant(OTHER_WRITE, 0o007);
        let is_default = mode == 0o700 && template.user_id == user_id;
        Ok((!is_default).then_some(Permissions { mode, ..template }))
    }
}

impl FileSystem for SharingFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let open_existing = || self.inner.open(path, OpenMode::ReadWrite);
        match mode {
            OpenMode::OpenOrCreate if let Some(file) = ignore_not_found(open_existing())? => {
                Ok(file)
            }
            OpenMode::OpenOrCreate | OpenMode::CreateNew
                if let Some(permissions) = self.find_permissions(path)? =>
            {
                create_file(&*self.inner, path, permissions).or_else(|error| {
                    match (error.kind(), mode) {
                        (io::ErrorKind::AlreadyExists, OpenMode::OpenOrCreate) => open_existing(),
                        _ => Err(error),
                    }
                })
            }
            _ => self.inner.open(path, mode),
        }
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        match self.find_permissions(path)? {
            Some(permissions) if !self.inner.exists(path)? => {
                let temporary = generate_temporary_path(&*self.inner, path);
                self.inner.create_directory(&temporary)?;
                let result = self.inner.publish_with_permissions(&temporary, path, permissions);
                result.inspect_err(|_| drop(self.inner.remove_directory(&temporary)))
            }
            _ => self.inner.create_directory(path),
        }
    }

    fn get_metadata(&self, path: &Path) -> io::Result<FileMetadata> {
        self.inner.get_metadata(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.inner.rename(source, destination)
    }

    fn publish_with_permissions(
        &self,
        source: &Path,
        destination: &Path,
        permissions: Permissions,
    ) -> io::Result<()> {
        self.inner.publish_with_permissions(source, destination, permissions)
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.inner.create_hard_link(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_directory(path)
    }

    fn generate_nonce(&self) -> u64 {
        self.inner.generate_nonce()
    }

    fn get_free_bytes(&self, path: &Path) -> Option<u64> {
        self.inner.get_free_bytes(path)
    }

    fn get_time(&self) -> Duration {
        self.inner.get_time()
    }

    fn get_boot_id(&self) -> Option<u64> {
        self.inner.get_boot_id()
    }

    fn get_machine_id(&self) -> Option<u64> {
        self.inner.get_machine_id()
    }

    fn get_user_id(&self) -> Option<u32> {
        self.inner.get_user_id()
    }
}
