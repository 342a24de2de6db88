//! Creates the components of a node and passes each one the others that it uses.
//!
//! Only [`crate::node`] holds the [`Components`], to start and stop them. Logic belongs in a
//! component, whose fields list everything that it can reach.

use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_store::IoResultExt;
use rayon::ThreadPool;
use tokio::runtime::Handle;

use crate::admission::Admission;
use crate::backlog::CheckpointBacklog;
use crate::builds::Builds;
use crate::chunk_access::ChunkProofs;
use crate::cluster_handle::ClusterHandle;
use crate::collector::GarbageCollector;
use crate::config::Config;
use crate::disk_monitor::DiskMonitor;
use crate::error::{Result, ServerError};
use crate::integrity::{DamageRecovery, Scrubber};
use crate::last_seen::LastSeenTracker;
use crate::machine::{Checkpointer, Machine, ProposalApplier};
use crate::metrics::Metrics;
use crate::monitoring::MonitoringServer;
use crate::page_cache::PageCacheLoader;
use crate::peer_service::PeerService;
use crate::pipeline::{JobQueue, MAX_PENDING_ROUND_COUNT, Pipeline, PushMerger, RoundRunner};
use crate::preload::CacheWarmer;
use crate::push::{Preparer, PushScheduler};
use crate::relay::{RelayTarget, follow_relayed_pushes};
use crate::roots::{RootBuilder, RootRetainer};
use crate::scripts::ScriptRunner;
use crate::service::{
    BranchHandler, ClientService, DownloadHandler, FeedHandler, Handlers, LazyHandler, PageReader,
    SyncHandler, UpgradeHandler, UploadHandler,
};
use crate::state::State;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::{Repairer, Storage};
use crate::task::StopSignal;
use crate::upgrade::{RunRefresher, UpgradeCoordinator};

const MAX_MERGE_THREAD_COUNT: usize = 8;
const MAX_TRACE_COUNT: usize = 16;
/// A checkpoint of up to this many times `checkpoint_mib` leaves a part of the disk to pushes.
const MAX_PACED_BACKLOG: u64 = 2;

/// The components that several others share.
pub(crate) struct Components {
    pub cluster: Arc<ClusterHandle>,
    pub pipeline: Arc<Pipeline>,
    pub builds: Arc<Builds>,
    pub reporter: Arc<StatusReporter>,
    pub checkpointer: Arc<Checkpointer>,
    pub stop_signal: StopSignal,
    pub relay_target: Arc<RelayTarget>,
    pub root_retainer: Arc<RootRetainer>,
    disk_monitor: Arc<DiskMonitor>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    backlog: Arc<CheckpointBacklog>,
    last_seen: Arc<LastSeenTracker>,
    /// Merges pushes on the leader and replays entries on a follower. No background work runs on
    /// these threads.
    merge_threads: Arc<ThreadPool>,
    pub metrics: Arc<Metrics>,
}

impl Components {
    /// Opens the store. The queue is the argument of [`RoundRunner::run_rounds`].
    pub fn open(config: &Config) -> Result<(Self, JobQueue)> {
        let initial_token_hash = config.initial_token_hash.parse().map_err(|_| {
            let message = "initial_token_hash is not 64 hexadecimal digits";
            ServerError::refuse(ErrorCode::InvalidInput, message)
        })?;
        let (directory, limits) = (&config.data_directory, &config.limits);
        let create_pool = |name: &'static str, thread_count| {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
            let pool = builder.thread_name(move |_| name.into()).build();
            pool.map_err(std::io::Error::other).with_path("start threads for", directory)
        };
        let (metrics, stop_signal) = (Arc::<Metrics>::default(), StopSignal::default());
        let cluster = Arc::new(ClusterHandle::new(config.address.clone()));
        let repairer = Repairer {
            cluster: cluster.clone(),
            metrics: metrics.clone(),
            damage: Default::default(),
        };
        let storage = Arc::new(Storage::open(config, repairer)?);
        let states = Arc::new(StateStore::new(cluster.clone(), State::new(initial_token_hash)));
        let builds = Arc::new(Builds::new(
            storage.clone(),
            states.clone(),
            metrics.clone(),
            stop_signal.clone(),
            directory.join("upgrades"),
        ));
        let (pipeline, queue) = Pipeline::new(cluster.clone(), limits.max_pending_push_count);
        let pipeline = Arc::new(pipeline);
        let last_seen = LastSeenTracker::new(
            cluster.clone(),
            storage.clone(),
            states.clone(),
            pipeline.clone(),
            metrics.clone(),
        );
        let reporter = StatusReporter {
            cluster: cluster.clone(),
            storage: storage.clone(),
            states: states.clone(),
            builds: builds.clone(),
        };
        let checkpointer = Checkpointer {
            last_objects: Default::default(),
            #[cfg(feature = "testing")]
            gate: Arc::default(),
            last_start_time: std::time::Instant::now().into(),
            cluster: cluster.clone(),
            storage: storage.clone(),
            states: states.clone(),
            builds: builds.clone(),
            metrics: metrics.clone(),
            stop_signal: stop_signal.clone(),
            max_paced_bytes: (limits.checkpoint_mib << 20).saturating_mul(MAX_PACED_BACKLOG),
            initial_token_hash,
        };
        let disk_monitor = DiskMonitor {
            cluster: cluster.clone(),
            storage: storage.clone(),
            builds: builds.clone(),
            data_directory: directory.clone(),
            tls: (config.load_server_tls()?.zip(config.load_consensus_config()?.tls))
                .map(|(server, client)| (server, client, config.address.clone())),
            is_hung: Default::default(),
            problem: Default::default(),
        };
        let root_retainer = RootRetainer {
            cluster: cluster.clone(),
            storage: storage.clone(),
            states: states.clone(),
            builder: Arc::new(RootBuilder::new(storage.clone(), states.clone(), metrics.clone())),
            stop_signal: stop_signal.clone(),
            retention_seconds: limits.root_retention_seconds,
            max_distance: limits.root_rebuild_commit_count,
            queues: Default::default(),
        };
        let merge_thread_count = get_core_count().min(MAX_MERGE_THREAD_COUNT);
        let components = Self {
            merge_threads: Arc::new(create_pool("merge", merge_thread_count)?),
            backlog: Arc::new(CheckpointBacklog::new(states.clone(), limits.checkpoint_mib << 20)),
            relay_target: Arc::new(RelayTarget::new()),
            root_retainer: Arc::new(root_retainer),
            disk_monitor: Arc::new(disk_monitor),
            last_seen: Arc::new(last_seen),
            reporter: Arc::new(reporter),
            checkpointer: Arc::new(checkpointer),
            cluster,
            pipeline,
            builds,
            stop_signal,
            storage,
            states,
            metrics,
        };
        Ok((components, queue))
    }

    pub fn create_machine(&self) -> Machine {
        let applier = ProposalApplier {
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            backlog: self.backlog.clone(),
            merge_threads: self.merge_threads.clone(),
            metrics: self.metrics.clone(),
        };
        let peer_service = PeerService {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            backlog: self.backlog.clone(),
            last_seen: self.last_seen.clone(),
            reporter: self.reporter.clone(),
            relay_target: self.relay_target.clone(),
            root_retainer: self.root_retainer.clone(),
        };
        Machine {
            checkpointer: self.checkpointer.clone(),
            storage: self.storage.clone(),
            applier,
            peer_service,
        }
    }

    fn create_merger(&self) -> Arc<PushMerger> {
        Arc::new(PushMerger {
            backlog: self.backlog.clone(),
            merge_threads: self.merge_threads.clone(),
            metrics: self.metrics.clone(),
        })
    }

    pub fn create_round_runner(&self) -> Arc<RoundRunner> {
        let runner = Arc::new(RoundRunner {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            merge_threads: self.merge_threads.clone(),
            builds: self.builds.clone(),
            runtime: Handle::current(),
            scripts: ScriptRunner::new(&self.storage.history).into(),
            merger: self.create_merger(),
            round_permits: Arc::new(tokio::sync::Semaphore::new(MAX_PENDING_ROUND_COUNT)),
        });
        self.pipeline.set_runner(&runner);
        runner
    }

    pub fn create_client_service(&self, config: &Config) -> ClientService {
        let admission = Arc::new(Admission::new(config.limits.get_request_memory()));
        let handlers = self.create_handlers(config, &admission);
        ClientService {
            cluster: self.cluster.clone(),
            states: self.states.clone(),
            pipeline: self.pipeline.clone(),
            metrics: self.metrics.clone(),
            disk_monitor: self.disk_monitor.clone(),
            push_count: self.relay_target.direct_push_count.clone(),
            admission,
            handlers,
        }
    }

    fn create_handlers(&self, config: &Config, admission: &Arc<Admission>) -> Handlers {
        let commit_count = config.limits.tree_difference_commit_count;
        let pages =
            Arc::new(PageReader::new(self.storage.clone(), admission.clone(), commit_count));
        let scheduler = PushScheduler::new(
            Preparer {
                cluster: self.cluster.clone(),
                storage: self.storage.clone(),
                states: self.states.clone(),
                backlog: self.backlog.clone(),
                pipeline: self.pipeline.clone(),
                merger: self.create_merger(),
                limits: Default::default(),
                cold_pushes: Default::default(),
            },
            pages.pacer.clone(),
        );
        let feed = FeedHandler::new(self.storage.clone(), self.states.clone(), admission.clone());
        let lazy = Arc::new(LazyHandler {
            storage: self.storage.clone(),
            retainer: self.root_retainer.clone(),
            admission: admission.clone(),
            script_traces: create_trace_limit(),
            merge_traces: create_trace_limit(),
        });
        Handlers {
            chunk_proofs: Arc::new(ChunkProofs::new(self.storage.clone(), self.states.clone())),
            feed: Arc::new(feed),
            sync: Arc::new(SyncHandler {
                cluster: self.cluster.clone(),
                storage: self.storage.clone(),
                states: self.states.clone(),
                last_seen: self.last_seen.clone(),
                metrics: self.metrics.clone(),
                pages: pages.clone(),
                lazy: lazy.clone(),
                builds: self.builds.clone(),
                scheduler,
            }),
            downloads: Arc::new(DownloadHandler {
                storage: self.storage.clone(),
                states: self.states.clone(),
                reporter: self.reporter.clone(),
                rewind_lock: Default::default(),
            }),
            uploads: Arc::new(UploadHandler {
                cluster: self.cluster.clone(),
                storage: self.storage.clone(),
                admission: admission.clone(),
            }),
            branches: Arc::new(BranchHandler {
                cluster: self.cluster.clone(),
                storage: self.storage.clone(),
                states: self.states.clone(),
            }),
            upgrades: UpgradeHandler {
                cluster: self.cluster.clone(),
                storage: self.storage.clone(),
                states: self.states.clone(),
                builds: self.builds.clone(),
                last_seen: self.last_seen.clone(),
            },
            last_seen: self.last_seen.clone(),
            reporter: self.reporter.clone(),
            pages,
            lazy,
        }
    }

    pub fn create_monitoring_server(&self) -> MonitoringServer {
        MonitoringServer {
            disk_monitor: self.disk_monitor.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            pipeline: self.pipeline.clone(),
            reporter: self.reporter.clone(),
            metrics: self.metrics.clone(),
        }
    }

    pub fn create_collector(&self) -> GarbageCollector {
        GarbageCollector {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            metrics: self.metrics.clone(),
            stop_signal: self.stop_signal.clone(),
        }
    }

    /// Starts the background tasks, which end with the current runtime.
    pub fn spawn_background_tasks(&self, config: &Config) {
        let refresher = RunRefresher {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
        };
        let coordinator = UpgradeCoordinator {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            pipeline: self.pipeline.clone(),
        };
        let scrubber = Scrubber {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            metrics: self.metrics.clone(),
            stop_signal: self.stop_signal.clone(),
            chunks_per_second: config.limits.scrub_chunks_per_second,
        };
        let recovery = DamageRecovery {
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            states: self.states.clone(),
            reporter: self.reporter.clone(),
        };
        let warmer = CacheWarmer {
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            max_size: (config.limits.cache_mib << 20) / 2,
        };
        let loader = PageCacheLoader {
            storage: self.storage.clone(),
            states: self.states.clone(),
            builds: self.builds.clone(),
            metrics: self.metrics.clone(),
            stop_signal: self.stop_signal.clone(),
        };
        let collector = Arc::new(self.create_collector());
        tokio::spawn(Arc::new(loader).load_periodically());
        tokio::spawn(Arc::new(warmer).preload_periodically());
        tokio::spawn(self.backlog.clone().request_checkpoints(self.cluster.clone()));
        tokio::spawn(follow_relayed_pushes(self.cluster.clone(), self.relay_target.clone()));
        tokio::spawn(self.last_seen.clone().replicate_periodically());
        tokio::spawn(self.root_retainer.clone().send_notices());
        tokio::spawn(self.root_retainer.clone().retain_roots());
        tokio::spawn(collector.clone().collect_periodically());
        tokio::spawn(collector.request_collections());
        tokio::spawn(self.disk_monitor.clone().check_periodically());
        tokio::spawn(Arc::new(refresher).refresh_periodically());
        tokio::spawn(coordinator.coordinate_upgrades());
        tokio::spawn(Arc::new(scrubber).scrub_repeatedly());
        tokio::spawn(Arc::new(recovery).recover_repeatedly());
    }
}

fn create_trace_limit() -> Arc<tokio::sync::Semaphore> {
    tokio::sync::Semaphore::new(get_core_count().div_ceil(2).min(MAX_TRACE_COUNT)).into()
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
