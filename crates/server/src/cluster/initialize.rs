//! `cluster init`: writes the configuration, credentials and certificates of each node.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anabranch_base::ErrorCode;
use anabranch_protocol::{compute_token_hash, generate_token, parse_host};
use anabranch_store::{FileSystem, IoResultExt, OsFileSystem};
use serde::Serialize;

use super::certificates::{generate_authority, generate_node_identity};
use super::{
    AbsentFiles, CA_FILE, CLUSTER_FILE, CONFIG_FILE, ClusterFile, ClusterReport, TOKEN_FILE,
    get_node_directory, read_cluster_files,
};
use crate::config::{read_text, read_toml};
use crate::error::{Result, ServerError};
use crate::witness_file::prepare_witness_file;
use crate::{Config, Limits, Timeouts, TlsFiles};

const CA_KEY_FILE: &str = "ca.key";
const CREDENTIAL_FILE: &str = "node.credential";
/// The monitoring port of a node that has its host to itself.
const MONITORING_PORT: u16 = 9464;

/// The arguments of [`initialize_cluster`].
#[derive(Clone, Debug, Default)]
pub struct InitOptions {
    /// The `HOST:PORT` of each node.
    pub addresses: Vec<String>,
    /// Whether to use TLS even if all addresses are loopback addresses.
    pub is_tls_forced: bool,
    /// The limits of each node.
    pub limits: Limits,
    /// The timeouts of each node.
    pub timeouts: Timeouts,
}

/// Writes the files of a cluster whose voters are `options.addresses` into `directory`.
///
/// If `directory` already holds a cluster, its nodes stay as they are, and each further address
/// gets the files of a node that `remote add-node` can then add. No file but `cluster.toml` is
/// ever replaced.
pub fn initialize_cluster(directory: &Path, options: &InitOptions) -> Result<ClusterReport> {
    let hosts = options.addresses.iter().map(|address| parse_host(address));
    let is_local = hosts.collect::<Result<Vec<_>, _>>()?.into_iter().all(is_loopback);
    let distinct_count = options.addresses.iter().collect::<BTreeSet<_>>().len();
    if distinct_count == 0 || distinct_count != options.addresses.len() {
        let message = "a cluster needs one or more distinct addresses";
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    let cluster_path = directory.join(CLUSTER_FILE);
    let (mut addresses, template, credential) = match read_template(directory)? {
        Some((template, credential)) if cluster_path.exists() => {
            (read_toml::<ClusterFile>(&cluster_path)?.addresses, template, credential)
        }
        // An interrupted first run has written only some of its nodes.
        Some((template, credential))
            if !options.addresses.iter().any(|it| template.initial_voters.contains(it)) =>
        {
            (template.initial_voters.clone(), template, credential)
        }
        _ => {
            let names = [CLUSTER_FILE, TOKEN_FILE, CA_FILE, CA_KEY_FILE];
            let nodes = (0..distinct_count).map(|index| get_node_directory(directory, index));
            let mut paths = names.into_iter().map(|name| directory.join(name)).chain(nodes);
            paths.try_for_each(|path| require_unused(&path))?;
            let (template, credential) = create_template(directory, options, is_local)?;
            (Vec::new(), template, credential)
        }
    };
    if template.tls.is_none() && !is_local {
        let message = "the cluster has no certificates, so its addresses must be loopback ones";
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    let first_index = addresses.len();
    let new_addresses = options.addresses.iter().filter(|it| !addresses.contains(it)).cloned();
    addresses.extend(Vec::from_iter(new_addresses));
    (first_index..addresses.len())
        .try_for_each(|index| require_unused(&get_node_directory(directory, index)))?;
    for (index, address) in addresses.iter().enumerate().skip(first_index) {
        let config = Config { address: address.clone(), ..template.clone() };
        write_node_files(directory, index, &config, &credential)?;
    }
    write_toml(&cluster_path, &ClusterFile { addresses })?;
    read_cluster_files(directory, AbsentFiles::Omit)
}

/// Fails unless `path` is absent or an empty directory, such as a mount point.
pub(super) fn require_unused(path: &Path) -> Result<()> {
    let is_empty = |path: &Path| std::fs::read_dir(path).is_ok_and(|mut it| it.next().is_none());
    let has_only_empty_directories = std::fs::read_dir(path)
        .is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(|it| is_empty(&it.path()))));
    if has_only_empty_directories || path.symlink_metadata().is_err() {
        return Ok(());
    }
    let message = format!(
        "{} exists, and `cluster init` overwrites nothing; use an empty directory for a new cluster, \
         and for a further node one with node1/{CONFIG_FILE} and without that node's directory",
        path.display()
    );
    Err(ServerError::refuse(ErrorCode::Usage, message))
}

/// Returns the settings of the first node that apply to every node, and its credential.
fn read_template(directory: &Path) -> Result<Option<(Config, String)>> {
    let first = get_node_directory(directory, 0);
    if !first.join(CONFIG_FILE).exists() {
        return Ok(None);
    }
    let config: Config = read_toml(&first.join(CONFIG_FILE))?;
    // The copy beside the configuration comes first, because its path may be one of the node's host.
    let copy = Some(first.join(CREDENTIAL_FILE)).filter(|path| path.exists());
    let credential = read_text(&copy.unwrap_or_else(|| first.join(&config.node_credential_file)))?;
    let template = Config {
        monitoring_address: config.monitoring_address,
        initial_voters: config.initial_voters,
        initial_token_hash: config.initial_token_hash,
        log_level: config.log_level,
        limits: config.limits,
        timeouts: config.timeouts,
        ..create_default_config(config.cluster_id, config.tls.is_some())
    };
    Ok(Some((template, credential)))
}

/// Returns a configuration whose files are all in its own directory.
fn create_default_config(cluster_id: String, uses_tls: bool) -> Config {
    Config {
        cluster_id,
        address: String::new(),
        listen_address: None,
        monitoring_address: None,
        initial_voters: Vec::new(),
        initial_token_hash: String::new(),
        data_directory: "data".into(),
        node_credential_file: CREDENTIAL_FILE.into(),
        bootstrap_file: "bootstrap".into(),
        witness_file: None,
        pid_file: Some("node.pid".into()),
        log_level: None,
        tls: uses_tls.then(|| TlsFiles {
            ca_file: CA_FILE.into(),
            certificate_file: "node.pem".into(),
            key_file: "node.key".into(),
        }),
        limits: Limits::default(),
        timeouts: Timeouts::default(),
    }
}

/// Writes the first token and the authority. Returns the settings and the credential that all
/// nodes share.
fn create_template(
    directory: &Path,
    options: &InitOptions,
    is_local: bool,
) -> Result<(Config, String)> {
    OsFileSystem.create_directory_all(directory).with_path("create", directory)?;
    let cluster_id = format!("{:032x}", rand::random::<u128>());
    let token = generate_token();
    write_private_file(&directory.join(TOKEN_FILE), &format!("{token}\n"))?;
    let uses_tls = options.is_tls_forced || !is_local;
    if uses_tls {
        let authority = generate_authority(&cluster_id)?;
        write_private_file(&directory.join(CA_FILE), &authority.certificate)?;
        write_private_file(&directory.join(CA_KEY_FILE), &authority.key)?;
    }
    let hosts: BTreeSet<_> = options.addresses.iter().flat_map(|a| parse_host(a)).collect();
    let shares_host = is_local || hosts.len() < options.addresses.len();
    let monitoring_port = if shares_host { 0 } else { MONITORING_PORT };
    let config = Config {
        monitoring_address: Some(format!("127.0.0.1:{monitoring_port}")),
        initial_voters: options.addresses.clone(),
        initial_token_hash: compute_token_hash(&token).to_string(),
        limits: options.limits.clone(),
        timeouts: options.timeouts,
        ..create_default_config(cluster_id, uses_tls)
    };
    Ok((config, format!("{}\n", generate_token())))
}

fn write_node_files(
    directory: &Path,
    index: usize,
    config: &Config,
    credential: &str,
) -> Result<()> {
    let node_directory = get_node_directory(directory, index);
    let get_path = |name: &PathBuf| node_directory.join(name);
    let data_directory = get_path(&config.data_directory);
    // Everything is read first, so that an absent file leaves no partial directory.
    let mut files = vec![(&config.node_credential_file, credential.to_owned())];
    if let Some(tls) = &config.tls {
        let authority_key = read_text(&directory.join(CA_KEY_FILE))?;
        let host = parse_host(&config.address)?;
        let identity = generate_node_identity(&config.cluster_id, &authority_key, host)?;
        files.extend([
            (&tls.ca_file, read_text(&directory.join(CA_FILE))?),
            (&tls.certificate_file, identity.certificate),
            (&tls.key_file, identity.key),
        ]);
    }
    OsFileSystem.create_directory_all(&data_directory).with_path("create", &data_directory)?;
    files.iter().try_for_each(|(name, text)| write_private_file(&get_path(name), text))?;
    let config_path = node_directory.join(CONFIG_FILE);
    write_toml(&config_path, config)?;
    if config.initial_voters.contains(&config.address) {
        let config = Config::load(&config_path)?;
        let mut consensus_config = config.load_consensus_config()?;
        if config.initial_voters.len() == 1 {
            // Otherwise its first start would wait for the members of a cluster that has grown.
            consensus_config.witness = prepare_witness_file(&config);
        }
        anabranch_consensus::prepare_bootstrap(&consensus_config)?;
    }
    Ok(())
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

/// Atomically writes `value`, and makes the earlier files of the same directory durable.
fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value).map_err(|error| {
        ServerError::refuse(ErrorCode::Usage, format!("cannot encode {}: {error}", path.display()))
    })?;
    Ok(OsFileSystem.write_file_atomically(path, text.as_bytes()).with_path("write", path)?)
}

/// Creates a file that only its owner can read.
fn write_private_file(path: &Path, text: &str) -> Result<()> {
    let file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path);
    let result = file.and_then(|mut file| file.write_all(text.as_bytes()).and(file.sync_all()));
    Ok(result.with_path("write", path)?)
}
