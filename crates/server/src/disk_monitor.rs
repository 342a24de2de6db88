//! Notices that this node's disk is full, hangs or has lost writes, which the Raft log may not.
//!
//! That log is allocated in advance, and the followers' copies of it form a quorum by themselves. A
//! leader with such a disk could therefore keep leading while it fails every bulk push and upgrade.
//! An expired certificate has the same effect, because the leader's own connections need none.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anabranch_protocol::Failure;
use anabranch_store::{FileSystem, OpenMode, OsFileSystem};
use anabranch_transport::{ClientTls, ServerTls};
use parking_lot::Mutex;

use crate::builds::Builds;
use crate::cluster_handle::ClusterHandle;
use crate::error::ServerError;
use crate::storage::Storage;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A disk counts as hung once one small sync has been pending for this long.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_FILE_NAME: &str = "disk-probe";

pub(crate) struct DiskMonitor {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub builds: Arc<Builds>,
    pub data_directory: PathBuf,
    /// The node's certificate, the authorities of its peers, and its address.
    pub tls: Option<(ServerTls, ClientTls, String)>,
    pub is_hung: AtomicBool,
    /// The result of the last check.
    pub problem: Mutex<Option<String>>,
}

impl DiskMonitor {
    /// Runs until the runtime stops.
    pub async fn check_periodically(self: Arc<Self>) {
        let report_problem = |problem: Option<String>| {
            if problem.is_some() && problem != *self.problem.lock() {
                tracing::warn!(problem, "this node leads only if no other voter can");
            }
            self.cluster.get_node().inspect(|node| node.set_impaired(problem.is_some())).ok();
            *self.problem.lock() = problem;
        };
        loop {
            let monitor = Arc::clone(&self);
            // Requests that wait for the disk can occupy all of the runtime's blocking threads.
            let (sender, mut receiver) = tokio::sync::oneshot::channel();
            let thread = std::thread::Builder::new().name("disk-monitor".into());
            drop(thread.spawn(move || sender.send(monitor.find_problem())));
            let problem = match tokio::time::timeout(SYNC_TIMEOUT, &mut receiver).await {
                Ok(problem) => problem,
                Err(_) => {
                    self.is_hung.store(true, Ordering::Relaxed);
                    report_problem(Some(format!("a sync has taken more than {SYNC_TIMEOUT:?}")));
                    receiver.await
                }
            };
            self.is_hung.store(false, Ordering::Relaxed);
            report_problem(problem.ok().flatten());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns the error for a request that is still pending, once another node should serve it.
    pub async fn wait_until_hung(&self) -> ServerError {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.is_hung.load(Ordering::Relaxed) && self.cluster.get_leadership().is_err() {
                return Failure::OutcomeUnknown("the node's disk does not respond".into()).into();
            }
        }
    }

    /// This blocks while the disk hangs.
    fn find_problem(&self) -> Option<String> {
        if self.storage.get_disk().has_lost_puts() {
            // The node then loads a checkpoint, which refers to none of those chunks.
            self.cluster.get_node().ok()?.report_damage("a failed sync has lost chunks");
        }
        let path = self.data_directory.join(PROBE_FILE_NAME);
        let probe = OsFileSystem.open(&path, OpenMode::OpenOrCreate).and_then(|file| {
            file.write_all_at(&[0], 0)?;
            file.sync_data()
        });
        let probe_error = probe.err().map(|error| format!("{}: {error}", path.display()));
        let space_error = self.storage.require_free_space().err().map(|error| error.to_string());
        space_error.or(probe_error).or_else(|| self.builds.find_disk_error()).or_else(|| {
            let (server, client, address) = self.tls.as_ref()?;
            Some(format!("tls.certificate_file: {}", server.find_validity_error(client, address)?))
        })
    }
}
