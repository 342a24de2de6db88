//! The HTTP endpoints `/health` and `/metrics`. They need no token and show no rows.

use std::sync::Arc;
use std::time::Duration;

use anabranch_protocol::NodeRole;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::disk_monitor::DiskMonitor;
use crate::metrics::{Exposition, Metrics};
use crate::pipeline::Pipeline;
use crate::state_store::StateStore;
use crate::status::StatusReporter;
use crate::storage::Storage;

const MAX_HEADER_LENGTH: u64 = 16 << 10;
const MAX_CONNECTION_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct MonitoringServer {
    pub disk_monitor: Arc<DiskMonitor>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub pipeline: Arc<Pipeline>,
    pub reporter: Arc<StatusReporter>,
    pub metrics: Arc<Metrics>,
}

impl MonitoringServer {
    /// Answers requests on `listener` until the runtime stops.
    pub async fn serve_requests(self: Arc<Self>, listener: TcpListener) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            };
            let server = Arc::clone(&self);
            tokio::spawn(async move {
                let result = tokio::time::timeout(REQUEST_TIMEOUT, server.answer_request(stream));
                drop((result.await, permit));
            });
        }
    }

    async fn answer_request(&self, mut stream: TcpStream) -> std::io::Result<()> {
        let mut lines = BufReader::new((&mut stream).take(MAX_HEADER_LENGTH)).lines();
        let request_line = lines.next_line().await?.unwrap_or_default();
        while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
        let (status, body) = match request_line.split([' ', '?']).take(2).collect::<Vec<_>>()[..] {
            ["GET", "/metrics"] => ("200 OK", self.render_metrics()),
            ["GET", "/health"] => match self.check_health().await {
                Ok(()) => ("200 OK", format!("{}\n", self.reporter.get_node_status().role)),
                Err(error) => ("503 Service Unavailable", format!("{error}\n")),
            },
            _ => ("404 Not Found", "expected GET /health or GET /metrics\n".to_owned()),
        };
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(response.as_bytes()).await
    }

    /// Returns why the node cannot serve a current read or store a push.
    async fn check_health(&self) -> Result<(), String> {
        if let Some(problem) = self.disk_monitor.problem.lock().clone() {
            return Err(problem);
        }
        self.states.read_current().await.map(drop).map_err(|error| error.to_string())
    }

    fn render_metrics(&self) -> String {
        let mut exposition = Exposition::default();
        let metrics = &self.metrics;
        exposition.add_metrics(metrics);
        let (status, state) = (self.reporter.get_node_status(), self.states.get_applied());
        let store_bytes = self.storage.get_disk().get_usage().map_or(0, |usage| usage.total_bytes);
        for (name, help, value) in [
            ("is_leader", "1 on the leader.", u64::from(status.role == NodeRole::Leader)),
            ("is_serving", "1 once the node has caught up.", u64::from(status.is_serving)),
            (
                "is_diverged",
                "1 if the cluster lacks its commits.",
                u64::from(status.alarm.is_some()),
            ),
            ("raft_term", "The Raft term.", status.term),
            ("raft_applied_index", "The last applied Raft entry.", status.applied_index),
            ("pending_pushes", "Pushes that await their merge.", self.pipeline.get_pending_count()),
            ("unpersisted_bytes", "Tree nodes only in memory.", state.get_unpersisted_bytes()),
            ("store_bytes", "The size of the chunk store.", store_bytes),
            ("retained_roots", "Roots of lazy clones.", self.storage.roots.count_roots() as u64),
            ("scrub_progress_chunks", "Chunks read by this scrub.", metrics.scrub_progress.get()),
            ("last_scrub_chunks", "Chunks read by the last scrub.", metrics.last_scrub_size.get()),
            (
                "unrepairable_chunks",
                "Needed chunks that no peer has.",
                status.damage.unrepairable_chunk_count,
            ),
            ("suspended_databases", "Databases stopped by damage.", state.suspended.len() as u64),
        ] {
            exposition.add_gauge(name, help, value);
        }
        exposition.add_header("schema_version", "gauge", "The newest version of each branch.");
        for (name, database) in &state.databases {
            for (branch_name, log) in &database.branches {
                let labels = format!("{{database={name:?},branch={branch_name:?}}}");
                exposition.add_sample("schema_version", &labels, log.branch.get_version());
            }
        }
        exposition.0
    }
}
