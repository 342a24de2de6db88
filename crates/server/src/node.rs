//! Starts and stops one node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_consensus::Node;
use anabranch_protocol::{MAX_REQUEST_LENGTH, NodeStatus};
use anabranch_store::{GcReport, IoResultExt};
use anabranch_transport::{Channel, Server, ServiceLimits, TransportError};
use tokio::runtime::Runtime;

use crate::Config;
use crate::context::Context;
use crate::error::{Result, ServerError};
use crate::integrity::maintain_integrity;
use crate::maintenance::start_maintenance;
use crate::monitoring::serve_monitoring;
use crate::pipeline::{JobQueue, Pipeline};
use crate::replica::{Machine, Replica};
use crate::service::{Admission, ClientService};
use crate::storage::{Repairer, Storage};
use crate::upgrade::{Builds, coordinate_upgrades};
use crate::witness::prepare_witness;

const MAX_MERGE_THREAD_COUNT: usize = 8;
const CHECKPOINT_THREAD_COUNT: usize = 2;
const MAX_WORKER_COUNT: usize = 8;
/// Bounds the requests that read the disk at once, and so their memory.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// How long a shutdown waits for pending pushes, and then again for other running work.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// A node that runs on threads of this process. Dropping it shuts it down.
pub struct RunningNode {
    pub(crate) context: Arc<Context>,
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
        consensus_config.witness = prepare_witness(&config);
        let (context, jobs) = create_context(config)?;

        let machine = Arc::new(Machine(Arc::clone(&context)));
        context.cluster.set_node(Some(Node::start(consensus_config, machine, &server)?));
        let pipeline_thread = std::thread::Builder::new().name("pipeline".into()).spawn({
            let (context, handle) = (Arc::clone(&context), handle.clone());
            move || jobs.run_rounds(&context, &handle)
        });
        let pipeline_thread =
            pipeline_thread.with_path("start a thread for", &context.config.data_directory)?;
        let limits = ServiceLimits {
            max_request_length: MAX_REQUEST_LENGTH,
            max_connection_count: context.config.limits.max_connection_count,
            max_buffered_bytes: context.config.limits.get_request_memory() as u32,
            ..ServiceLimits::default()
        };
        server.register(Channel::Client, Arc::new(ClientService(Arc::clone(&context))), limits);
        start_maintenance(&context);
        tokio::spawn(maintain_integrity(Arc::clone(&context)));
        tokio::spawn(coordinate_upgrades(Arc::clone(&context)));
        let monitoring_address =
            monitoring.as_ref().and_then(|listener| listener.local_addr().ok());
        if let Some(listener) = monitoring {
            tokio::spawn(serve_monitoring(Arc::clone(&context), listener));
        }
        tracing::info!(
            address = context.config.address,
            monitoring_address = monitoring_address.map(|address| address.to_string()),
            version = env!("CARGO_PKG_VERSION"),
            "started"
        );
        let (server, pipeline_thread, runtime) =
            (Some(server), Some(pipeline_thread), Some(runtime));
        Ok(Self { context, monitoring_address, server, pipeline_thread, runtime })
    }

    /// Returns the address of `/health` and `/metrics`.
    pub fn get_monitoring_address(&self) -> Option<SocketAddr> {
        self.monitoring_address
    }

    /// Returns the node's view of itself.
    pub fn get_status(&self) -> NodeStatus {
        self.context.get_node_status()
    }

    /// Deletes all chunks that the node no longer needs, without waiting for the automatic
    /// collection, and closes the deleted files at once.
    pub fn collect_garbage(&self) -> Result<GcReport> {
        self.context.collect_garbage(true)
    }

    /// Lets pending pushes finish, hands the leadership over, and stops.
    pub fn shut_down(self) {}
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        let context = &self.context;
        tracing::info!("shutting down");
        context.is_stopping.store(true, std::sync::atomic::Ordering::Relaxed);
        runtime.block_on(async {
            // The result of a job that is queued now follows those of all earlier ones.
            let drain = context.pipeline.submit_change(|_| Ok(()));
            drop(tokio::time::timeout(SHUTDOWN_TIMEOUT, drain).await);
            if let Ok(node) = context.cluster.get_node() {
                node.shutdown().await;
            }
        });
        context.cluster.set_node(None);
        self.server = None;
        context.pipeline.stop();
        context.builds.stop();
        runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        self.pipeline_thread.take().map(JoinHandle::join);
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn create_context(config: Config) -> Result<(Arc<Context>, JobQueue)> {
    let initial_token_hash = config.initial_token_hash.parse().map_err(|_| {
        ServerError::refuse(
            ErrorCode::InvalidInput,
            "initial_token_hash is not 64 hexadecimal digits",
        )
    })?;
    let (cluster, metrics) = (Arc::default(), Arc::default());
    let repairer = Repairer {
        own_address: config.address.clone(),
        cluster: Arc::clone(&cluster),
        metrics: Arc::clone(&metrics),
        damage: Default::default(),
    };
    let (pipeline, jobs) = Pipeline::new(config.limits.max_pending_push_count);
    let create_pool = |name: &'static str, thread_count| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = builder.thread_name(move |_| name.into()).build().map_err(std::io::Error::other);
        pool.with_path("start threads for", &config.data_directory)
    };
    let context = Context {
        merge_threads: create_pool("merge", get_core_count().min(MAX_MERGE_THREAD_COUNT))?,
        checkpoint_threads: create_pool("checkpoint", CHECKPOINT_THREAD_COUNT)?,
        storage: Storage::open(&config, repairer)?,
        replica: Replica::new(initial_token_hash),
        builds: Builds::new(config.data_directory.join("upgrades")),
        admission: Admission::new(config.limits.get_request_memory()),
        contacts: Default::default(),
        entry_cache: Default::default(),
        rewind_lock: Default::default(),
        is_stopping: Default::default(),
        config,
        cluster,
        pipeline,
        metrics,
    };
    Ok((Arc::new(context), jobs))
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
