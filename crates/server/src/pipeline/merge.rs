//! Merges the pushes of a round, in one batch for each branch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_history::{HistoryError, Push};
use anabranch_protocol::{BranchPath, Failure, PushStatus};
use anabranch_tree::Direction;
use rayon::ThreadPool;

use super::push::{PushJob, PushOutcome, PushRequest, convert_result};
use super::round::Round;
use crate::backlog::CheckpointBacklog;
use crate::clock::get_wall_time;
use crate::error::{Result, ServerError};
use crate::metrics::Metrics;
use crate::state::{Command, EncodedEntries, UpgradeId};
use crate::task::catch_panic;

/// A smaller batch is merged on the pipeline's thread, which saves two thread switches.
const POOLED_PUSH_COUNT: usize = 8;

pub(crate) struct PushMerger {
    pub backlog: Arc<CheckpointBacklog>,
    pub merge_threads: Arc<ThreadPool>,
    pub metrics: Arc<Metrics>,
}

impl PushMerger {
    pub(super) fn merge_pushes(&self, round: &mut Round, jobs: Vec<PushJob>) {
        let mut batches: BTreeMap<BranchPath, Vec<PushJob>> = BTreeMap::new();
        for job in jobs.into_iter().filter(|job| !job.reply.is_closed()) {
            match job.request.find_refusal(&round.state, round.history, &self.backlog).transpose() {
                Some(refusal) => round.add_result(
                    job.reply,
                    refusal.map(PushOutcome::Decided).map_err(Failure::from),
                ),
                None => batches.entry(job.request.path.clone()).or_default().push(job),
            }
        }
        for (path, jobs) in batches {
            let start_time = Instant::now();
            self.merge_batch(round, &path, jobs);
            self.metrics.merge_duration.record(start_time.elapsed());
        }
    }

    fn merge_batch(&self, round: &mut Round, path: &BranchPath, jobs: Vec<PushJob>) {
        let upgrade_id = round.state.find_active_upgrade(path).map(|upgrade| upgrade.id);
        let log_id = round.state.get_log(path).map(|log| log.id).ok();
        let (mut pushes, mut replies) = (Vec::new(), Vec::new());
        for PushJob { mut request, basis, reply, .. } in jobs {
            let mut push = std::mem::take(&mut request.push);
            push.prepared.take_if(|_| basis != log_id.map(|log_id| (log_id, upgrade_id)));
            pushes.push(push);
            replies.push((reply, request));
        }
        let statuses = catch_panic(|| self.merge_into_log(round, path, upgrade_id, &pushes));
        // After a panic, merging each push alone confines the failure to the one that causes it.
        let statuses = statuses.unwrap_or_else(|_| {
            let merge_alone = |push| {
                catch_panic(|| self.merge_into_log(round, path, upgrade_id, push))?.remove(0)
            };
            pushes.chunks(1).map(merge_alone).collect()
        });
        for (((reply, request), push), status) in replies.into_iter().zip(pushes).zip(statuses) {
            if let Err(ServerError::History(HistoryError::ExpensiveCheck)) = status {
                let request = Box::new(PushRequest { push, ..request });
                round.add_result(reply, Ok(PushOutcome::Unprepared(request)));
                continue;
            }
            // Replication holds copies of the commits until the round is committed.
            round.completions.push(Box::new(|_| drop(request.reservation)));
            round.add_result(reply, status.map(PushOutcome::Decided).map_err(Failure::from));
        }
    }

    /// Merges `pushes`, each of which descends from the one before, and returns their statuses.
    pub fn merge_series(
        &self,
        round: &mut Round,
        path: &BranchPath,
        pushes: &[Push],
    ) -> Result<Vec<Result<PushStatus>>> {
        let upgrade_id = round.state.find_active_upgrade(path).map(|upgrade| upgrade.id);
        self.merge_into_log(round, path, upgrade_id, pushes)
    }

    fn merge_into_log(
        &self,
        round: &mut Round,
        path: &BranchPath,
        upgrade_id: Option<UpgradeId>,
        pushes: &[Push],
    ) -> Result<Vec<Result<PushStatus>>> {
        let (history, nodes) = (round.history, round.history.get_nodes());
        let staged = upgrade_id.and_then(|id| round.staged.get(&id));
        let log = round.state.get_log_mut(path)?;
        let time = get_wall_time().as_micros() as i64;
        let merge = || history.merge_pushes(&log.branch, &log.index, pushes, staged, time);
        let is_pooled = pushes.len() >= POOLED_PUSH_COUNT;
        let outcome = if is_pooled { self.merge_threads.install(merge) } else { merge() };
        let convert = |result| convert_result(nodes, &outcome.branch, result);
        let statuses = outcome.results.into_iter().map(convert).collect();
        let first_index = log.branch.get_tip().index + 1;
        let records = outcome.branch.read_encoded_entries(
            nodes,
            first_index..=u64::MAX,
            Direction::Forward,
        )?;
        let records = records.collect::<Result<_, _>>()?;
        (log.branch, log.index) = (outcome.branch, outcome.index);
        round.staged.extend(upgrade_id.zip(outcome.staged));
        if !outcome.entries.is_empty() {
            let entries = EncodedEntries { decoded: outcome.entries, records };
            assert_eq!(
                entries.decoded.len(),
                entries.records.len(),
                "followers must get each entry"
            );
            round.add_applied(Command::AppendEntries { path: path.clone(), entries });
        }
        Ok(statuses)
    }
}
