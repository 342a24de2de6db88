//! Where a node keeps the witness file that proves its disk current.
//!
//! The default is in memory, so that no copy of the node's directory or disk includes it. Its path
//! does not depend on the environment: a node that alternated between two paths could trust an
//! outdated file.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anabranch_base::{compute_hash, encode, format_hash};
use anabranch_consensus::WitnessLocation;
use anabranch_store::{FileSystem, OpenMode, OsFileSystem};

use crate::config::Config;

const VOLATILE_DIRECTORY: &str = "/dev/shm";

pub(crate) fn get_witness_location(config: &Config) -> WitnessLocation {
    if let Some(path) = &config.witness_file {
        return WitnessLocation::Persistent(path.clone());
    }
    // A copy of the node that listens on another port of the same host must not share the file.
    let listen_address = config.listen_address.as_ref().map(encode).unwrap_or_default();
    let node = [encode(&(&config.cluster_id, &config.address)), listen_address].concat();
    let name = format_hash(&compute_hash(&node));
    let path = format!("anabranch-{}/{name:.32}.witness", rustix::process::geteuid().as_raw());
    WitnessLocation::Volatile(Path::new(VOLATILE_DIRECTORY).join(path))
}

/// Returns the node's witness, or `None` if the default location cannot be used.
pub(crate) fn prepare_witness_file(config: &Config) -> Option<WitnessLocation> {
    let location = get_witness_location(config);
    if let WitnessLocation::Volatile(path) = &location
        && let Err(error) = create_private_file(path)
    {
        let path = path.display();
        tracing::warn!(%error, %path, "cannot use the default witness; set witness_file");
        return None;
    }
    Some(location)
}

/// Creates `path` in a directory that only this user can change, and reserves its space.
fn create_private_file(path: &Path) -> io::Result<()> {
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    let created = DirBuilder::new().mode(0o700).create(directory);
    let metadata = std::fs::symlink_metadata(directory).or_else(|error| created.and(Err(error)))?;
    let is_owned = metadata.uid() == rustix::process::geteuid().as_raw();
    if !metadata.is_dir() || !is_owned || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("other users can change its directory"));
    }
    OsFileSystem.open(path, OpenMode::OpenOrCreate)?.allocate(0..1)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn copy_on_another_port_has_its_own_witness() {
        let cluster = crate::testing::TestCluster::start(1);
        let config = Config::load(&cluster.get_report().nodes[0].config_file).unwrap();
        let copy = Config { listen_address: Some("127.0.0.1:1".into()), ..config.clone() };
        assert_ne!(get_witness_location(&config), get_witness_location(&copy));
    }

    #[test]
    fn directory_that_others_can_change_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let [directory, link] = ["directory", "link"].map(|name| root.path().join(name));
        create_private_file(&directory.join("witness")).unwrap();
        std::os::unix::fs::symlink(&directory, &link).unwrap();
        create_private_file(&link.join("witness")).unwrap_err();
        std::fs::set_permissions(&directory, PermissionsExt::from_mode(0o777)).unwrap();
        create_private_file(&directory.join("witness")).unwrap_err();
    }
}
