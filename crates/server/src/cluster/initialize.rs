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
    CA_FILE, CLUSTER_FILE, CONFIG_FILE, ClusterFile, ClusterReport, TOKEN_FILE, get_node_directory,
    read_cluster,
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
/// gets the files of a node that `remote add-node` can then add.
pub fn initialize_cluster(directory: &Path, options: &InitOptions) -> Result<ClusterReport> {
    let hosts = options.addresses.iter().map(|address| parse_host(address));
    let is_local = hosts.collect::<Result<Vec<_>, _>>()?.into_iter().all(is_loopback);
    let distinct_count = options.addresses.iter().collect::<BTreeSet<_>>().len();
    if distinct_count == 0 || distinct_count != options.addresses.len() {
        let message = "a cluster needs one or more distinct addresses";
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    let cluster_path = directory.join(CLUSTER_FILE);
    let (mut addresses, (template, credential)) = if cluster_path.exists() {
        (read_toml::<ClusterFile>(&cluster_path)?.addresses, read_template(directory)?)
    } else {
        (Vec::new(), create_template(directory, options, is_local)?)
    };
    if template.tls.is_none() && !is_local {
        let message = "the cluster has no certificates, so its addresses must be loopback ones";
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    for address in &options.addresses {
        if !addresses.contains(address) {
            let config = Config { address: address.clone(), ..template.clone() };
            write_node_files(directory, addresses.len(), &config, &credential)?;
            addresses.push(address.clone());
        }
    }
    write_toml(&cluster_path, &ClusterFile { addresses })?;
    read_cluster(directory)
}

/// Returns the first node's configuration, with its paths left relative, and its credential.
fn read_template(directory: &Path) -> Result<(Config, String)> {
    let first = get_node_directory(directory, 0);
    Ok((read_toml(&first.join(CONFIG_FILE))?, read_text(&first.join(CREDENTIAL_FILE))?))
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
        cluster_id,
        address: String::new(),
        listen_address: None,
        monitoring_address: Some(format!("127.0.0.1:{monitoring_port}")),
        initial_voters: options.addresses.clone(),
        initial_token_hash: compute_token_hash(&token).to_string(),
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
        limits: options.limits.clone(),
        timeouts: options.timeouts,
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
    if std::fs::read_dir(&data_directory).is_ok_and(|mut entries| entries.next().is_some()) {
        let message = format!("{} already holds a node's data", data_directory.display());
        return Err(ServerError::refuse(ErrorCode::Usage, message));
    }
    OsFileSystem.create_directory_all(&data_directory).with_path("create", &data_directory)?;
    write_private_file(&get_path(&config.node_credential_file), credential)?;
    if let Some(tls) = &config.tls {
        let authority_key = read_text(&directory.join(CA_KEY_FILE))?;
        let host = parse_host(&config.address)?;
        let identity = generate_node_identity(&config.cluster_id, &authority_key, host)?;
        write_private_file(&get_path(&tls.ca_file), &read_text(&directory.join(CA_FILE))?)?;
        write_private_file(&get_path(&tls.certificate_file), &identity.certificate)?;
        write_private_file(&get_path(&tls.key_file), &identity.key)?;
    }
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

/// Writes a file that only its owner can read.
fn write_private_file(path: &Path, text: &str) -> Result<()> {
    let file =
        std::fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    let result = file.and_then(|mut file| file.write_all(text.as_bytes()).and(file.sync_all()));
    Ok(result.with_path("write", path)?)
}
