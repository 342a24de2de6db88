//! Starts and stops one node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anabranch_protocol::{MAX_REQUEST_LENGTH, NodeStatus};
use anabranch_store::{GcReport, IoResultExt};
use anabranch_transport::{Channel, Server, ServiceLimits, TransportError};
use tokio::runtime::Runtime;

use crate::assembly::{Components, get_core_count};
use crate::cluster_handle::Node;
use crate::config::Config;
use crate::error::Result;
use crate::witness_file::prepare_witness_file;

const MAX_WORKER_COUNT: usize = 8;
/// Bounds the requests that read the disk at once, and so their memory.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// How long a shutdown waits for pending pushes, and then again for other running work.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// A node that runs on threads of this process. Dropping it shuts it down.
pub struct RunningNode {
    pub(crate) components: Components,
    monitoring_address: Option<SocketAddr>,
    server: Option<Server>,
    pipeline_thread: Option<JoinHandle<()>>,
    runtime: Option<Runtime>,
}

impl RunningNode {
    /// Opens the node's data directory and starts to listen. The node serves once it has caught up
    /// with a quorum. This must not be called from an asynchronous task.
    pub fn start(config: Config) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(get_core_count().clamp(2, MAX_WORKER_COUNT))
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .thread_name("service")
            .thread_stack_size(crate::task::SQL_STACK_BYTES)
            .enable_all()
            .build()
            .with_path("start a runtime for", &config.data_directory)?;
        let handle = runtime.handle().clone();
        let _scope = handle.enter();
        // Binding first keeps a second process for the same node away from its files.
        let listen_address = config.listen_address.as_ref().unwrap_or(&config.address);
        let server = Server::bind(listen_address, config.load_server_tls()?)?;
        let monitoring = config.monitoring_address.as_deref().map(bind_monitoring).transpose()?;
        let mut consensus_config = config.load_consensus_config()?;
        consensus_config.witness = prepare_witness_file(&config);
        let (components, queue) = Components::open(&config)?;

        let machine = Arc::new(components.create_machine());
        components.cluster.set_node(Some(Node::start(consensus_config, machine, &server)?));
        let runner = components.create_round_runner();
        let pipeline_thread = (std::thread::Builder::new().name("pipeline".into()))
            .spawn(|| runner.run_rounds(queue))
            .with_path("start a thread for", &config.data_directory)?;
        let limits = ServiceLimits {
            max_request_length: MAX_REQUEST_LENGTH,
            max_connection_count: config.limits.max_connection_count,
            max_buffered_bytes: config.limits.get_request_memory() as u32,
            ..ServiceLimits::default()
        };
        let service = components.create_client_service(&config);
        tokio::spawn(Arc::clone(service.get_pacer()).measure_lag());
        components.relay_target.set_service(service.clone());
        #[cfg(feature = "injected-faults")]
        let service = crate::injected_fault::FaultyService {
            applied: service.states.watch_applied(),
            service,
        };
        server.register(Channel::Client, Arc::new(service), limits);
        components.spawn_background_tasks(&config);
        let monitoring_address =
            monitoring.as_ref().and_then(|listener| listener.local_addr().ok());
        if let Some(listener) = monitoring {
            tokio::spawn(Arc::new(components.create_monitoring_server()).serve_requests(listener));
        }
        tracing::info!(
            address = config.address,
            monitoring_address = monitoring_address.map(|address| address.to_string()),
            version = env!("CARGO_PKG_VERSION"),
            "started"
        );
        let (server, pipeline_thread, runtime) =
            (Some(server), Some(pipeline_thread), Some(runtime));
        Ok(Self { components, monitoring_address, server, pipeline_thread, runtime })
    }

    /// Returns the address of `/health` and `/metrics`.
    pub fn get_monitoring_address(&self) -> Option<SocketAddr> {
        self.monitoring_address
    }

    /// Returns the node's view of itself.
    pub fn get_status(&self) -> NodeStatus {
        self.components.reporter.get_node_status()
    }

    /// Returns how many checkpoints of a leader the node has installed since its start.
    pub fn count_installed_checkpoints(&self) -> Result<u64> {
        Ok(self.components.cluster.get_node()?.get_status().counters.installed_checkpoint_count)
    }

    /// Returns the index of the last Raft entry that the node has purged from its log.
    pub fn get_purged_index(&self) -> Result<u64> {
        Ok(self.components.cluster.get_node()?.get_status().purged_index)
    }

    /// Deletes all chunks that the node no longer needs, without waiting for the automatic
    /// collection, and closes the deleted files at once.
    pub fn collect_garbage(&self) -> Result<GcReport> {
        self.components.create_collector().collect_garbage(true)
    }

    /// Lets pending pushes finish, hands the leadership over, and stops.
    pub fn shut_down(self) {}

    /// Stops as a crash would: it neither finishes a request nor hands the leadership over.
    #[cfg(feature = "testing")]
    pub(crate) fn kill(mut self) {
        self.server = None;
        self.components.stop_signal.set();
        self.components.cluster.set_node(None);
        self.components.pipeline.stop();
        self.components.builds.stop();
        self.runtime.take().into_iter().for_each(|it| it.shutdown_timeout(SHUTDOWN_TIMEOUT));
        self.pipeline_thread.take().map(JoinHandle::join);
    }
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        let components = &self.components;
        tracing::info!("shutting down");
        components.stop_signal.set();
        runtime.block_on(async {
            // The result of a job that is queued now follows those of all earlier ones.
            let drain = components.pipeline.submit_change(|_| Ok(()));
            drop(tokio::time::timeout(SHUTDOWN_TIMEOUT, drain).await);
            if let Ok(node) = components.cluster.get_node() {
                node.shutdown().await;
            }
        });
        components.cluster.set_node(None);
        self.server = None;
        components.pipeline.stop();
        components.builds.stop();
        runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        self.pipeline_thread.take().map(JoinHandle::join);
        components.storage.restore_files_before_exit();
        if let Err(error) = components.storage.save_root_list() {
            tracing::warn!(%error, "cannot save the list of retained roots");
        }
    }
}

fn bind_monitoring(address: &str) -> Result<tokio::net::TcpListener> {
    let bind = || {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        tokio::net::TcpListener::from_std(listener)
    };
    let address = address.to_owned();
    Ok(bind().map_err(|error| TransportError::Bind { address, source: Arc::new(error) })?)
}
