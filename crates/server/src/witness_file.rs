//! Where a node keeps the witness file that proves its disk current.
//!
//! The default is in memory, so that no copy of the node's directory or disk includes it. Its path
//! does not depend on the environment: a node that alternated between two paths could trust an
//! outdated file.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anabranch_base::{compute_hash, encode, format_hash};
use anabranch_consensus::{WitnessLocation, is_witness_owner};
use anabranch_store::{FileSystem, OpenMode, OsFileSystem};

use crate::config::Config;

const VOLATILE_DIRECTORY: &str = "/dev/shm";

pub(crate) fn get_witness_location(config: &Config) -> WitnessLocation {
    // A copy of the node that listens on another port of the same host must not share the file.
    let listen_port = config.listen_address.as_deref().map(get_port);
    let other_port = listen_port.filter(|port| *port != get_port(&config.address));
    let is_owner = |path: &Path| {
        is_witness_owner(&OsFileSystem, path, &config.cluster_id, &config.data_directory)
    };
    if let Some(path) = &config.witness_file {
        // A node that has once used the path of its port keeps it, and so never trusts an outdated file.
        let port_path = other_port
            .map(|port| path.with_added_extension(port))
            .filter(|port_path| is_owner(port_path) == Some(true) || is_owner(path) == Some(false));
        return WitnessLocation::Persistent(port_path.unwrap_or_else(|| path.clone()));
    }
    let node = encode(&(&config.cluster_id, &config.address));
    let path = format_default_path(&node);
    WitnessLocation::Volatile(match other_port.filter(|_| is_owner(&path) != Some(true)) {
        Some(port) => format_default_path(&[node, encode(&port)].concat()),
        None => path,
    })
}

fn get_port(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(_, port)| port)
}

fn format_default_path(identity: &[u8]) -> PathBuf {
    let name = format_hash(&compute_hash(identity));
    let path = format!("anabranch-{}/{name:.32}.witness", rustix::process::geteuid().as_raw());
    Path::new(VOLATILE_DIRECTORY).join(path)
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
        let copy = Config {
            listen_address: Some("127.0.0.1:1".into()),
            data_directory: config.data_directory.with_file_name("copy"),
            ..config.clone()
        };
        assert_ne!(get_witness_location(&config), get_witness_location(&copy));
    }

    #[test]
    fn configured_witness_is_avoided_only_by_another_directory_on_another_port() {
        let cluster = crate::testing::TestCluster::start(1);
        let config = Config::load(&cluster.get_report().nodes[0].config_file).unwrap();
        let path = config.data_directory.with_file_name("configured.witness");
        let node = Config {
            witness_file: Some(path.clone()),
            listen_address: Some("127.0.0.1:1".into()),
            ..config.clone()
        };
        let copy =
            Config { data_directory: config.data_directory.with_file_name("copy"), ..node.clone() };
        assert_eq!(get_witness_location(&copy).get_path(), path);

        std::fs::copy(get_witness_location(&config).get_path(), &path).unwrap();
        assert_eq!(get_witness_location(&node).get_path(), path);
        let copy_path = path.with_file_name("configured.witness.1");
        assert_eq!(get_witness_location(&copy).get_path(), copy_path);

        std::fs::rename(&path, &copy_path).unwrap();
        assert_eq!(get_witness_location(&node).get_path(), copy_path);
    }

    #[test]
    fn node_keeps_its_witness_under_another_listen_address_or_spelling_of_its_directory() {
        let cluster = crate::testing::TestCluster::start(1);
        let config = Config::load(&cluster.get_report().nodes[0].config_file).unwrap();
        let directory = &config.data_directory;
        let link = directory.with_file_name("link");
        std::os::unix::fs::symlink(directory, &link).unwrap();
        for data_directory in [directory.clone(), directory.join("raft/.."), link] {
            for port in ["1", get_port(&config.address)] {
                let changed = Config {
                    listen_address: Some(format!("0.0.0.0:{port}")),
                    data_directory: data_directory.clone(),
                    ..config.clone()
                };
                assert_eq!(get_witness_location(&changed), get_witness_location(&config));
            }
        }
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
