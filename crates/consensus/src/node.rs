//! The application's handle to a node.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_transport::{Channel, Server};
use bytes::Bytes;
use tokio::sync::watch;

use crate::context::Context;
use crate::error::WithPath;
use crate::membership::{self, MembershipChange};
use crate::network::NodeService;
use crate::storage::{self, LogDirectory};
use crate::supervisor::Supervisor;
use crate::{
    BusyPollGuard, Config, ConsensusError, Leadership, MemberRole, Peer, Proposal, Retained,
    StateMachine, Status, recovery,
};

/// The threads that run Raft and its connections. The application's calls run on others.
const WORKER_THREAD_COUNT: usize = 3;

/// One member of a cluster. Clones share the node, and dropping the last one stops it.
///
/// The node has its own runtime. Its asynchronous methods may be awaited on any tokio runtime.
#[derive(Clone)]
pub struct Node {
    pub(crate) context: Arc<Context>,
    /// Changing or dropping the value stops the node, which then drops its receiver.
    stop: Arc<watch::Sender<()>>,
}

impl Node {
    /// Reads the log and starts the node in the background, serving the node channel of `server`.
    ///
    /// It fails if the settings are invalid, or the log is inaccessible, locked, of another format
    /// or of another node. An absent or damaged log and a full disk are not errors: the node
    /// recovers from them, and [`Self::get_status`] shows its progress.
    pub fn start(
        config: Config,
        application: Arc<dyn StateMachine>,
        server: &Server,
    ) -> Result<Self, ConsensusError> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("raft")
            .enable_all()
            .build()
            .with_path(&config.data_directory)?;
        let (node, service, task) = match Self::create(config, application, runtime.handle()) {
            Ok(parts) => parts,
            Err(error) => {
                // The caller may be asynchronous, and then must not wait for the threads.
                runtime.shutdown_background();
                return Err(error);
            }
        };
        {
            let _runtime = runtime.enter();
            server.register(Channel::Node, service, NodeService::get_limits());
        }
        let (task, stop_receiver) = (runtime.spawn(task), node.stop.subscribe());
        let owner = std::thread::Builder::new().name("raft-owner".into()).spawn(move || {
            let _ = runtime.block_on(task);
            // The log is closed. A fetch or a checkpoint writer of the application may linger.
            runtime.shutdown_timeout(Duration::from_secs(1));
            drop(stop_receiver);
        });
        owner.with_path(&node.context.config.data_directory)?;
        Ok(node)
    }

    /// Reads the log. Returns the node, the handler of its calls and the task that runs it.
    pub(crate) fn create(
        config: Config,
        application: Arc<dyn StateMachine>,
        runtime: &tokio::runtime::Handle,
    ) -> Result<(Self, Arc<NodeService>, impl Future<Output = ()> + use<>), ConsensusError> {
        config.validate()?;
        config.to_raft_config()?;
        let directory = LogDirectory::open(&config)?;
        let opened = match storage::open_log(&config, &directory) {
            Err(error) if !matches!(error.get_code(), ErrorCode::Corrupt | ErrorCode::DiskFull) => {
                return Err(error.into());
            }
            opened => opened,
        };
        let context = Context::new(config, application, runtime.clone());
        let service = Arc::new(NodeService::new(context.clone()));
        let (stop, mut stop_receiver) = watch::channel(());
        let node = Self { context: context.clone(), stop: Arc::new(stop) };
        let task = async move {
            let mut supervisor = Supervisor::new(context.clone(), directory);
            tokio::select! {
                biased;
                _ = stop_receiver.changed() => {}
                () = supervisor.run(opened) => {}
            }
            context.set_recovery_reason("the node has stopped".into());
            supervisor.stop_run().await;
        };
        Ok((node, service, task))
    }

    /// Returns a receiver of this node's current leadership.
    pub fn watch_leadership(&self) -> watch::Receiver<Option<Leadership>> {
        self.context.leadership.subscribe()
    }

    /// Queues `payload` behind the earlier proposals of `leadership`. The caller bounds the number
    /// of pending proposals.
    ///
    /// With `has_dependencies`, each follower calls [`StateMachine::fetch_dependencies`] before it
    /// acknowledges. The dependencies must already be durable on this node.
    pub fn propose(
        &self,
        leadership: Leadership,
        payload: Bytes,
        has_dependencies: bool,
    ) -> Proposal {
        let retention = has_dependencies.then_some(&self.context.retention);
        self.context.leadership.queue_proposal(leadership, payload, retention).unwrap_or_else(
            || {
                Proposal::from_error(ConsensusError::NotLeader {
                    leader_address: self.get_leader_address(),
                })
            },
        )
    }

    /// Keeps a thread of this node awake for a proposal that is about to be made.
    pub fn start_polling(&self) -> Option<BusyPollGuard> {
        self.context.poller.start_polling()
    }

    /// Waits until this node has applied every proposal that any node had applied before the call,
    /// and returns a log index that covers them.
    ///
    /// A later [`StateMachine::restore_checkpoint`] may move the state backward, so a reader must
    /// fail if one happened between this call and its read.
    pub async fn wait_for_read_barrier(&self, timeout: Duration) -> Result<u64, ConsensusError> {
        let session = self.context.get_session()?;
        tokio::time::timeout(timeout, session.wait_for_read_barrier()).await.map_err(|_| {
            ConsensusError::Unavailable(format!(
                "the node could not catch up with a leader in {timeout:?}"
            ))
        })?
    }

    /// Returns a proof of what is committed, for a client to show with its later requests.
    pub fn create_receipt(&self) -> Option<Vec<u8>> {
        recovery::create_receipt(&self.context.config, &self.context.get_log()?)
    }

    /// Fails if `receipt` proves that this node is a sole voter whose disk was rolled back. The node
    /// then stops serving. Bytes that no node of this cluster created are ignored.
    pub fn check_receipt(&self, receipt: &[u8]) -> Result<(), ConsensusError> {
        recovery::check_receipt(&self.context, receipt)
    }

    /// Returns the leader's address, if this node has heard from it recently.
    pub fn get_leader_address(&self) -> Option<String> {
        self.context.get_session().ok()?.get_leader_address()
    }

    /// Waits while the leader is suspected or being replaced, for at most `election_timeout_max`.
    /// Returns whether it has waited.
    pub async fn wait_for_leader_change(&self) -> bool {
        let Ok(session) = self.context.get_session() else { return false };
        let limit = self.context.config.timeouts.election_timeout_max;
        let change = session.failure_detector.wait_for_leader_change();
        tokio::time::timeout(limit, change).await.unwrap_or(true)
    }

    /// Returns a handle for the application's calls to the node at `address`.
    pub fn get_peer(&self, address: &str) -> Peer {
        self.context.links.get_peer(address)
    }

    /// Adds `address` to the cluster or changes its role. It returns when the assignment is
    /// committed; a node started there with an empty directory then joins and is promoted.
    pub async fn set_member(&self, address: &str, role: MemberRole) -> Result<(), ConsensusError> {
        self.change_membership(MembershipChange::SetRole { address: address.to_owned(), role })
            .await
    }

    /// Removes `address` from the cluster. The node there cannot join until it is added again.
    pub async fn remove_member(&self, address: &str) -> Result<(), ConsensusError> {
        self.change_membership(MembershipChange::Remove { address: address.to_owned() }).await
    }

    /// Like [`Self::set_member`], or [`Self::remove_member`] without `role`. The change is never passed
    /// to another node, so it precedes everything that a later leadership commits, or has no effect.
    pub async fn change_member_as_leader(
        &self,
        leadership: Leadership,
        address: &str,
        role: Option<MemberRole>,
    ) -> Result<(), ConsensusError> {
        let (session, address) = (self.context.get_session()?, address.to_owned());
        if *self.watch_leadership().borrow() != Some(leadership) {
            return Err(ConsensusError::NotLeader { leader_address: self.get_leader_address() });
        }
        let change = match role {
            Some(role) => MembershipChange::SetRole { address, role },
            None => MembershipChange::Remove { address },
        };
        membership::request_change(&session, change, false).await.map(drop)
    }

    async fn change_membership(&self, change: MembershipChange) -> Result<(), ConsensusError> {
        membership::request_change(&*self.context.get_session()?, change, true).await.map(drop)
    }

    /// Returns the time within which a healthy node answers a request from memory. It grows with
    /// the election timeout.
    pub fn get_reply_timeout(&self) -> Duration {
        self.context.config.timeouts.get_reply_timeout()
    }

    /// Returns this node's view of itself and the cluster.
    pub fn get_status(&self) -> Status {
        Status::collect(&self.context)
    }

    /// Returns the members that a pending forced recovery does without. The application must restore its
    /// checkpoint without them, because the recovery takes effect only afterwards.
    pub fn list_abandoned_addresses(&self) -> Vec<String> {
        let forced_start = self.context.forced_start.lock();
        forced_start.as_ref().and_then(|it| it.get_abandoned_addresses()).unwrap_or_default()
    }

    /// Returns the garbage collection roots, or `None` while the log is not open and they are
    /// unknown. They do not cover the current state or a checkpoint whose writer has not returned.
    pub fn get_retained_payloads(&self) -> Option<Retained> {
        let log = self.context.get_log()?;
        Some(self.context.retention.list_roots(|| {
            // An entry is purged only after a checkpoint covers it, so the entries are read first.
            let payloads = log.list_dependent_payloads();
            let manifest = log.get_checkpoint().map(|checkpoint| checkpoint.data.manifest.clone());
            Retained { manifests: manifest.into_iter().collect(), payloads }
        }))
    }

    /// Starts a checkpoint soon, unless nothing was applied since the last one.
    pub fn request_checkpoint(&self) {
        if let Ok(session) = self.context.get_session() {
            session.checkpoint_request.notify_one();
        }
    }

    /// Has the effect of [`ApplicationError::Damaged`](crate::ApplicationError::Damaged).
    pub fn report_damage(&self, reason: &str) {
        self.context.report_damage(reason);
    }

    /// An impaired node goes on voting, but leads only while no other voter that is unimpaired can.
    pub fn set_impaired(&self, is_impaired: bool) {
        self.context.is_impaired.store(is_impaired, Ordering::Relaxed);
    }

    /// If this node leads, asks another voter to take over and waits briefly for the result.
    pub async fn transfer_leadership(&self) {
        if let Ok(session) = self.context.get_session()
            && session.get_own_leader_id().is_some()
        {
            session.transfer_leadership().await;
        }
    }

    /// Like [`Self::transfer_leadership`], but only to an unimpaired voter at `address`.
    pub async fn transfer_leadership_to(&self, address: &str) {
        if let Ok(session) = self.context.get_session()
            && session.get_own_leader_id().is_some()
        {
            session
                .transfer_leadership_to(&|report| {
                    let member = report.membership.get_node(&report.node_id);
                    member.is_some_and(|member| member.address == address) && !report.is_impaired
                })
                .await;
        }
    }

    /// Finishes the pending proposals, transfers the leadership, and stops the node. When it
    /// returns, the log is closed and nothing more is applied.
    pub async fn shutdown(&self) {
        self.context.is_resigning.store(true, Ordering::Relaxed);
        if let Ok(session) = self.context.get_session()
            && session.get_own_leader_id().is_some()
        {
            let leadership = &self.context.leadership;
            leadership.close_queue();
            let timeout = self.context.config.timeouts.election_timeout_min;
            let _ = tokio::time::timeout(timeout, leadership.wait_until_inactive()).await;
            session.transfer_leadership().await;
        }
        self.stop.send_replace(());
        self.stop.closed().await;
    }
}
