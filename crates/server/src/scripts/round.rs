//! The part of a round that runs scripts, merges their commits and records their outcomes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, History, HistoryError, Push};
use anabranch_protocol::{
    BranchPath, Failure, PushStatus, ScriptOutcome, ScriptRequest, ScriptStatus,
};
use anabranch_sql::ScriptFailure;
use tokio::sync::oneshot;

use super::worker::{BatchResults, Overrun, Task, TaskResult, WorkerPool};
use super::{JobOutcome, ScriptCall, ScriptJob};
use crate::error::{Result, ServerError};
use crate::pipeline::{PushMerger, Round};
use crate::state::{Command, RequestProgress, RequestRecord};
use crate::task::catch_panic;

/// How long a round starts further scripts.
const ROUND_DURATION: Duration = Duration::from_millis(8);
/// How long a round collects commits. It merges them while the worker runs the next scripts.
const MERGE_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct ScriptRunner {
    workers: WorkerPool,
}

/// A job whose request has scripts left.
struct OpenJob {
    job: ScriptJob,
    outcomes: Vec<ScriptOutcome>,
}

impl ScriptRunner {
    pub fn new(history: &History) -> Self {
        Self { workers: WorkerPool::new(history) }
    }

    /// Runs `jobs` on the head of `round`, in one batch for each branch.
    pub fn run_jobs(&mut self, merger: &PushMerger, round: &mut Round, jobs: Vec<ScriptJob>) {
        // The branches are served in the order of their first jobs.
        let mut batches: Vec<Vec<OpenJob>> = Vec::new();
        let (mut batch_indexes, mut clones) = (BTreeMap::new(), HashSet::new());
        for job in jobs.into_iter().filter(|job| !job.reply.is_closed()) {
            let ScriptCall { path, request, .. } = &*job.call;
            let outcome = match catch_panic(|| find_progress(merger, round, &job.call)) {
                Ok(RequestProgress::Known(outcomes)) if outcomes.len() >= request.scripts.len() => {
                    Ok(JobOutcome::Decided(ScriptStatus::Finished(outcomes)))
                }
                // The earlier job of this clone is about to change its record.
                Ok(_) if !clones.insert(request.id.clone) => Ok(JobOutcome::Unfinished(None)),
                Ok(RequestProgress::Known(outcomes)) => {
                    let index = *batch_indexes.entry(path.clone()).or_insert(batches.len());
                    batches.resize_with(batches.len().max(index + 1), Vec::new);
                    batches[index].push(OpenJob { job, outcomes });
                    continue;
                }
                Ok(RequestProgress::Forgotten { next_sequence }) => {
                    Ok(JobOutcome::Decided(ScriptStatus::Forgotten { next_sequence }))
                }
                Err(error) => Err(error.into()),
            };
            round.add_result(job.reply, outcome);
        }
        let last_start_time = Instant::now() + ROUND_DURATION;
        for (index, mut jobs) in batches.into_iter().enumerate() {
            let mut overrun = Ok(None);
            if index == 0 || Instant::now() < last_start_time {
                let (mark, path) = (round.create_mark(), jobs[0].job.call.path.clone());
                let run = || self.run_batch(merger, round, &path, &mut jobs, last_start_time);
                // A commit must not stay without the record of its request.
                overrun =
                    catch_panic(run).inspect_err(|_| round.roll_back(mark)).map_err(Failure::from);
            }
            for OpenJob { job, outcomes } in jobs {
                let outcome = match &mut overrun {
                    Err(failure) => Err(failure.clone()),
                    Ok(_) if outcomes.len() == job.call.request.scripts.len() => {
                        Ok(JobOutcome::Decided(ScriptStatus::Finished(outcomes)))
                    }
                    // The job continues at once. Its last round commits only after this one.
                    Ok(overrun) => {
                        job.reply.send(Ok(JobOutcome::Unfinished(overrun.take()))).ok();
                        continue;
                    }
                };
                round.add_result(job.reply, outcome);
            }
        }
    }

    /// Adds outcomes to the first of `jobs`. Returns the overrun of the first script without one.
    fn run_batch(
        &mut self,
        merger: &PushMerger,
        round: &mut Round,
        path: &BranchPath,
        jobs: &mut [OpenJob],
        last_start_time: Instant,
    ) -> Result<Option<oneshot::Receiver<Overrun>>> {
        let branch = &round.state.get_log(path)?.branch;
        let tasks = Vec::from_iter(jobs.iter().flat_map(|job| job.list_tasks(branch)));
        let token_ids = Vec::from_iter(tasks.iter().map(|it| it.token_id));
        let (batch, mut outcomes) =
            (self.workers.start_batch(branch, tasks, last_start_time)?, Vec::new());
        let overrun = loop {
            let BatchResults { results, is_last, overrun } = batch.take_results(MERGE_INTERVAL);
            if !merge_results(merger, round, path, results, &token_ids, &mut outcomes)? {
                break None;
            }
            if is_last {
                break overrun;
            }
        };
        let (mut outcomes, mut records) = (outcomes.into_iter().peekable(), Vec::new());
        for OpenJob { job, outcomes: known } in jobs {
            if outcomes.peek().is_none() {
                break;
            }
            let request = &job.call.request;
            known.extend(outcomes.by_ref().take(request.scripts.len() - known.len()));
            records.push(RequestRecord { id: request.id, outcomes: known.clone() });
        }
        if !records.is_empty() {
            round.execute_command(Command::RecordRequests { path: path.clone(), records })?;
        }
        Ok(overrun)
    }
}

/// Returns what the head of `round` knows of `call`, or the error that keeps its scripts from running.
fn find_progress(merger: &PushMerger, round: &Round, call: &ScriptCall) -> Result<RequestProgress> {
    let (state, nodes, request) = (&round.state, round.history.get_nodes(), &call.request);
    call.authorization.check_revocation(state)?;
    if state.get_database(&call.path.database)?.id != call.database_id {
        return Err(ServerError::create_unavailable("the database has just been replaced"));
    }
    let log = state.get_log(&call.path)?;
    let is_replaced =
        request.is_repeated && request.branch_id.is_some_and(|id| Some(id) != log.branch_id);
    let is_same_log = !is_replaced && log.branch.contains_entry(nodes, &request.last_entry)?;
    let progress = log.requests.find_progress(nodes, request, is_same_log)?;
    if matches!(&progress, RequestProgress::Known(it) if it.len() < request.scripts.len()) {
        merger.backlog.require_free_memory()?;
        state.check_unfrozen(&call.path.database)?;
    }
    Ok(progress)
}

impl OpenJob {
    fn list_tasks(&self, branch: &Branch) -> impl Iterator<Item = Task> {
        let ScriptJob { call, timeout, known_failure, .. } = &self.job;
        let version_failure = find_version_failure(&call.request, branch);
        (self.outcomes.len()..call.request.scripts.len()).map(move |index| {
            let known = known_failure.as_ref().filter(|(failed_index, _)| *failed_index == index);
            let failure = version_failure.as_ref().or(known.map(|(_, failure)| failure)).cloned();
            let (request, token_id) = (Arc::clone(&call.request), call.authorization.token.id);
            Task { request, token_id, index, timeout: *timeout, failure }
        })
    }
}

fn find_version_failure(request: &ScriptRequest, branch: &Branch) -> Option<ScriptFailure> {
    let (version, expected) = (branch.get_version(), request.version);
    ((version, branch.get_chain_hash()) != (expected, request.chain_hash)).then(|| {
        let message = format!(
            "the script is for schema version {expected} of the clone, and the remote was at its \
             version {version}"
        );
        ScriptFailure::new(ErrorCode::SchemaVersion, message)
    })
}

/// Merges the commits of `results`, and adds the `outcomes` that hold. Returns whether all do. A commit
/// that is refused ends them, because the later scripts have read its rows.
fn merge_results(
    merger: &PushMerger,
    round: &mut Round,
    path: &BranchPath,
    results: Vec<TaskResult>,
    token_ids: &[u64],
    outcomes: &mut Vec<ScriptOutcome>,
) -> Result<bool> {
    let (expected_count, mut pushes, mut positions) =
        (outcomes.len() + results.len(), Vec::new(), Vec::new());
    for (result, &token_id) in results.into_iter().zip(&token_ids[outcomes.len()..]) {
        let (outcome, commit) = match result {
            // The script runs again as the first of a round.
            Err(_) if !outcomes.is_empty() => break,
            result => result?,
        };
        if let Some(commit) = commit {
            pushes.push(Push {
                commits: vec![commit],
                token_id: Some(token_id),
                ..Push::default()
            });
            positions.push(outcomes.len());
        }
        outcomes.push(outcome);
    }
    let statuses =
        if pushes.is_empty() { Vec::new() } else { merger.merge_series(round, path, &pushes)? };
    // The scripts whose commits have no status run again.
    if let Some(&position) = positions.get(statuses.len()) {
        outcomes.truncate(position);
    }
    for (status, position) in statuses.into_iter().zip(positions) {
        let failure = match status {
            Ok(PushStatus::Accepted(_)) => continue,
            // Its rows make the staged migration fail.
            Ok(PushStatus::Conflicted(conflicts)) if !conflicts.is_empty() => {
                ScriptFailure::new(ErrorCode::Constraint, &conflicts[0].message)
            }
            // The merge has divided the series, and tried this commit before its parent.
            Err(ServerError::History(HistoryError::UnknownParent { .. })) if position > 0 => {
                outcomes.truncate(position);
                return Ok(false);
            }
            Ok(status) => ScriptFailure::new(ErrorCode::Internal, format!("{status:?}")),
            Err(ServerError::History(HistoryError::ExpensiveCheck)) => ScriptFailure::new(
                ErrorCode::Limit,
                "checking the script's rows against the constraints and a staged migration needs more \
                 work than the remote allows",
            ),
            Err(error) if error.is_local() => return Err(error),
            Err(error) => ScriptFailure::new(error.get_code(), error),
        };
        outcomes.truncate(position);
        outcomes.push(Err(failure));
        return Ok(false);
    }
    Ok(outcomes.len() == expected_count)
}
