//! `cluster recover`: resumes a cluster whose other voters will not return.

use std::path::Path;

use anabranch_consensus::{RecoveryReport, request_forced_recovery};
use anabranch_store::IoResultExt;

use crate::Config;
use crate::error::Result;

/// Makes the running node that `config_path` describes resume with the nodes that it can reach.
/// Acknowledged writes that only other nodes hold are then no longer part of the cluster's history.
///
/// `address` replaces the configured address. This must not be called from an asynchronous task.
pub fn recover_cluster(config_path: &Path, address: Option<&str>) -> Result<RecoveryReport> {
    let config = Config::load(config_path)?.load_consensus_config()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.with_path("start a runtime for", config_path)?;
    Ok(runtime.block_on(request_forced_recovery(&config, address.unwrap_or(&config.address)))?)
}
