//! The builds, switches and collections that the logs of a local cluster show.

use std::fmt::{self, Display};
use std::fs;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Node};
use crate::dataset::schema::FINAL_VERSION;
use crate::time::convert_to_seconds;

const BUILD_MESSAGE: &str = "built a schema version";
const SWITCH_MESSAGE: &str = "switching to a schema version";
const COLLECTION_MESSAGE: &str = "collected garbage";

#[derive(Deserialize)]
struct LogLine {
    timestamp: String,
    message: String,
    version: Option<u32>,
}

/// Returns the time of each line of the node's log with `message` and `version`.
fn list_times(node: &Node, message: &str, version: Option<u32>) -> Result<Vec<u64>> {
    let log = fs::read_to_string(&node.log_path)?;
    // The last line can be incomplete.
    let lines = log.lines().filter_map(|line| serde_json::from_str::<LogLine>(line).ok());
    lines
        .filter(|line| line.message == message && line.version == version)
        .map(|line| Ok(line.timestamp.parse::<jiff::Timestamp>()?.as_microsecond() as u64))
        .collect()
}

/// Returns whether every node has built `version`, or the leader has switched to it without one.
pub fn is_version_built(cluster: &Cluster, version: u32) -> Result<bool> {
    let mut is_built = true;
    for node in &cluster.nodes {
        if !list_times(node, SWITCH_MESSAGE, Some(version))?.is_empty() {
            return Ok(true);
        }
        is_built &= !list_times(node, BUILD_MESSAGE, Some(version))?.is_empty();
    }
    Ok(is_built)
}

/// Times are seconds since the start of the run.
#[derive(Serialize)]
pub struct NodeJobs {
    upgrades: Vec<UpgradeJobs>,
    collection_counts: Vec<usize>,
    leader_kill_seconds: Option<f64>,
}

#[derive(Serialize)]
struct UpgradeJobs {
    version: u32,
    /// For each node, the end of each build. A restarted node logs one if it adopts its saved result.
    build_seconds: Vec<Vec<f64>>,
    /// A leader that is killed during its switch adds one.
    switch_seconds: Vec<f64>,
}

impl NodeJobs {
    pub fn read(cluster: &Cluster, start_time: u64, kill_time: Option<u64>) -> Result<Self> {
        let convert_time = |time: u64| convert_to_seconds(time.saturating_sub(start_time));
        let list_seconds = |message, version| {
            let convert_times =
                |times: Vec<u64>| Vec::from_iter(times.into_iter().map(convert_time));
            let times = cluster.nodes.iter().map(|node| list_times(node, message, version));
            times.map(|times| times.map(convert_times)).collect::<Result<Vec<_>>>()
        };
        let read_upgrade = |version| {
            let mut switch_seconds = list_seconds(SWITCH_MESSAGE, Some(version))?.concat();
            switch_seconds.sort_by(f64::total_cmp);
            let build_seconds = list_seconds(BUILD_MESSAGE, Some(version))?;
            Ok(UpgradeJobs { version, build_seconds, switch_seconds })
        };
        Ok(Self {
            upgrades: (2..=FINAL_VERSION).map(read_upgrade).collect::<Result<_>>()?,
            collection_counts: Vec::from_iter(
                list_seconds(COLLECTION_MESSAGE, None)?.iter().map(Vec::len),
            ),
            leader_kill_seconds: kill_time.map(convert_time),
        })
    }
}

impl Display for NodeJobs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for UpgradeJobs { version, build_seconds, switch_seconds } in &self.upgrades {
            write!(
                formatter,
                "version {version} built at {build_seconds:.2?} s, switch at {switch_seconds:.2?} s; "
            )?;
        }
        if let Some(seconds) = self.leader_kill_seconds {
            write!(formatter, "leader killed at {seconds:.2} s; ")?;
        }
        write!(formatter, "{:?} collections", self.collection_counts)
    }
}
