//! Pushes the commits that a stale clone lacks. They are too many for one process each, so they are
//! made in memory, in rounds in which every agent pushes once and then pulls.

use std::sync::atomic::Ordering;

use anabranch_protocol::DEFAULT_BRANCH;
use anabranch_table::RootHash;
use anyhow::Result;
use rayon::prelude::*;

use super::Benchmark;
use crate::cluster::Cluster;
use crate::throughput::clients::{Clients, Endpoint, ScheduledPush};
use crate::throughput::commits::CommitFactory;
use crate::time::get_time;

const COMMITS_PER_PUSH: u32 = 200;

/// Pushes `commit_count` commits, and returns the root hash that replaying them gives.
pub fn push_backlog(
    benchmark: &Benchmark,
    cluster: &Cluster,
    commit_count: u32,
) -> Result<RootHash> {
    let endpoint = Endpoint::from_cluster(cluster)?;
    let (client, factory) = (endpoint.create_client(None)?, CommitFactory::new());
    let (history, agent_count) = (&factory.history, benchmark.workload.get_agent_count());
    let version = client.get_branch(DEFAULT_BRANCH, None)?.newest_version.0;
    let mut branch = factory.download_branch(&client, version)?;
    let round_length = agent_count * COMMITS_PER_PUSH;
    for round_start in (0..commit_count).step_by(round_length as usize) {
        let chunks = &**history.get_nodes().get_chunk_store();
        let clients = Clients::new(&endpoint, chunks, &branch, 0, false);
        let first_sequence = benchmark.sequence.fetch_add(COMMITS_PER_PUSH, Ordering::Relaxed);
        let create_push = |agent: u32| {
            let remaining_count = commit_count - round_start - agent * COMMITS_PER_PUSH;
            let sequences = first_sequence..first_sequence + remaining_count.min(COMMITS_PER_PUSH);
            let edits: Vec<_> =
                sequences.map(|sequence| benchmark.create_edit(agent, sequence, version)).collect();
            let commits = factory.create_commits(&branch, agent, &edits)?;
            Ok(ScheduledPush { agent, commits, offset: None })
        };
        let send_push =
            |push| clients.run_schedule(vec![push], client.get_leader_hint(), get_time());
        let push_count = (commit_count - round_start).div_ceil(COMMITS_PER_PUSH).min(agent_count);
        (0..push_count)
            .into_par_iter()
            .try_for_each(|agent| create_push(agent).and_then(send_push).map(drop))?;

        let end_count =
            branch.get_commit_count() + u64::from(round_length.min(commit_count - round_start));
        while branch.get_commit_count() < end_count {
            let entries =
                client.get_entries(DEFAULT_BRANCH, branch.get_tip().index + 1..=u64::MAX)?;
            branch = history.apply_entries(&branch, &entries)?;
        }
        branch.release_log();
    }
    benchmark.progress.print_message(format_args!("Pushed {commit_count} commits"));
    Ok(history.compute_root_hash(&branch)?)
}
