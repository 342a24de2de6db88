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
use anabranch_tree::NodeStore;

use super::preparation::PreparedScript;
use super::worker::{BatchResults, Task, TaskResult, WorkerPool};
use super::{JobOutcome, MIN_SCRIPT_TIMEOUT, ScriptCall, ScriptJob};
use crate::error::{Result, ServerError};
use crate::pipeline::{PushMerger, Round};
use crate::state::{Command, RequestProgress, RequestRecord, State};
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
            let nodes = round.history.get_nodes();
            let progress = catch_panic(|| find_progress(merger, &round.state, nodes, &job.call));
            let outcome = match progress {
                Ok(RequestProgress::Known(outcomes)) if outcomes.len() >= request.scripts.len() => {
                    Ok(JobOutcome::Decided(ScriptStatus::Finished(outcomes)))
                }
                // The earlier job of this clone is about to change its record.
                Ok(_) if !clones.insert(request.id.clone) => Ok(JobOutcome::Unfinished(None)),
                Ok(RequestProgress::Known(outcomes)) if job.prepared.is_some() => {
                    let mark = round.create_mark();
                    let outcome = catch_panic(|| adopt_prepared(merger, round, &job, outcomes));
                    outcome.inspect_err(|_| round.roll_back(mark)).map_err(Failure::from)
                }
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
            let mut interruption = Ok(None);
            if index == 0 || Instant::now() < last_start_time {
                let (mark, path) = (round.create_mark(), jobs[0].job.call.path.clone());
                let run = || self.run_batch(merger, round, &path, &mut jobs, last_start_time);
                // A commit must not stay without the record of its request.
                interruption =
                    catch_panic(run).inspect_err(|_| round.roll_back(mark)).map_err(Failure::from);
            }
            for OpenJob { job, outcomes } in jobs {
                let outcome = match &mut interruption {
                    Err(failure) => Err(failure.clone()),
                    Ok(_) if outcomes.len() == job.call.request.scripts.len() => {
                        Ok(JobOutcome::Decided(ScriptStatus::Finished(outcomes)))
                    }
                    Ok(interruption) => match interruption.take() {
                        // The preparation starts from the applied state, which must have the earlier outcomes.
                        Some(JobOutcome::Expensive) => Ok(JobOutcome::Expensive),
                        // The job continues at once. Its last round commits only after this one.
                        outcome => {
                            job.reply
                                .send(Ok(outcome.unwrap_or(JobOutcome::Unfinished(None))))
                                .ok();
                            continue;
                        }
                    },
                };
                round.add_result(job.reply, outcome);
            }
        }
    }

    /// Adds outcomes to the first of `jobs`. Returns what has kept the next script from getting one.
    fn run_batch(
        &mut self,
        merger: &PushMerger,
        round: &mut Round,
        path: &BranchPath,
        jobs: &mut [OpenJob],
        last_start_time: Instant,
    ) -> Result<Option<JobOutcome>> {
        let branch = &round.state.get_log(path)?.branch;
        let tasks = Vec::from_iter(jobs.iter().flat_map(|job| job.list_tasks(branch)));
        let token_ids = Vec::from_iter(tasks.iter().map(|it| it.token_id));
        let (batch, mut outcomes) =
            (self.workers.start_batch(branch, tasks, last_start_time)?, Vec::new());
        let interruption = loop {
            let BatchResults { results, is_last, overrun } = batch.take_results(MERGE_INTERVAL);
            match merge_results(merger, round, path, results, &token_ids, &mut outcomes)? {
                SeriesEnd::Complete if !is_last => {}
                SeriesEnd::Complete => break Some(JobOutcome::Unfinished(overrun)),
                SeriesEnd::Interrupted => break None,
                SeriesEnd::Expensive => break Some(JobOutcome::Expensive),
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
        Ok(interruption)
    }
}

/// Records the prepared outcome of `job`, whose earlier scripts have `outcomes`, if that still holds.
fn adopt_prepared(
    merger: &PushMerger,
    round: &mut Round,
    job: &ScriptJob,
    mut outcomes: Vec<ScriptOutcome>,
) -> Result<JobOutcome> {
    let ScriptCall { path, request, .. } = &*job.call;
    let adopt = |it: &PreparedScript| it.adopt_outcome(merger, round, path, outcomes.len());
    let Some(outcome) = job.prepared.as_ref().map(adopt).transpose()?.flatten() else {
        return Ok(JobOutcome::Expensive);
    };
    outcomes.push(outcome);
    let records = vec![RequestRecord { id: request.id, outcomes: outcomes.clone() }];
    round.execute_command(Command::RecordRequests { path: path.clone(), records })?;
    Ok(match outcomes.len() == request.scripts.len() {
        true => JobOutcome::Decided(ScriptStatus::Finished(outcomes)),
        false => JobOutcome::Unfinished(None),
    })
}

/// Returns what `state` knows of `call`, or the error that keeps its scripts from running.
pub(super) fn find_progress(
    merger: &PushMerger,
    state: &State,
    nodes: &NodeStore,
    call: &ScriptCall,
) -> Result<RequestProgress> {
    let request = &call.request;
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
        list_tasks(call, branch, self.outcomes.len()).map(|task| {
            let known = known_failure.as_ref().filter(|(index, _)| *index == task.index);
            let failure = task.failure.or_else(|| known.map(|(_, failure)| failure.clone()));
            Task { timeout: *timeout, failure, ..task }
        })
    }
}

/// Returns the scripts of `call` from `first_index` on, for the head of `branch`.
pub(super) fn list_tasks(
    call: &ScriptCall,
    branch: &Branch,
    first_index: usize,
) -> impl Iterator<Item = Task> {
    let failure = find_version_failure(&call.request, branch);
    (first_index..call.request.scripts.len()).map(move |index| {
        let (request, token_id) = (Arc::clone(&call.request), call.authorization.token.id);
        Task { request, token_id, index, timeout: MIN_SCRIPT_TIMEOUT, failure: failure.clone() }
    })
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

/// Why the outcomes of a series of scripts end.
enum SeriesEnd {
    /// Each result has become an outcome.
    Complete,
    /// The remaining scripts run again.
    Interrupted,
    /// The merge of the next script's commit exceeds the budget of a round.
    Expensive,
}

/// Merges the commits of `results`, and adds the `outcomes` that hold. A commit that is refused ends them,
/// because the later scripts have read its rows.
fn merge_results(
    merger: &PushMerger,
    round: &mut Round,
    path: &BranchPath,
    results: Vec<TaskResult>,
    token_ids: &[u64],
    outcomes: &mut Vec<ScriptOutcome>,
) -> Result<SeriesEnd> {
    let (expected_count, mut pushes, mut positions) =
        (outcomes.len() + results.len(), Vec::new(), Vec::new());
    for (result, &token_id) in results.into_iter().zip(&token_ids[outcomes.len()..]) {
        let (outcome, commits) = match result {
            // The script runs again as the first of a round.
            Err(_) if !outcomes.is_empty() => break,
            result => result?,
        };
        if !commits.is_empty() {
            pushes.push(Push { commits, token_id: Some(token_id), ..Push::default() });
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
        match status {
            Ok(PushStatus::Accepted(_)) => continue,
            _ => outcomes.truncate(position),
        }
        match status {
            // The merge has divided the series, and tried this commit before its parent.
            Err(ServerError::History(HistoryError::UnknownParent { .. })) if position > 0 => {}
            Err(ServerError::History(HistoryError::ExpensiveCheck)) => {
                return Ok(SeriesEnd::Expensive);
            }
            status => outcomes.push(Err(convert_refusal(status)?)),
        }
        return Ok(SeriesEnd::Interrupted);
    }
    Ok(if outcomes.len() == expected_count { SeriesEnd::Complete } else { SeriesEnd::Interrupted })
}

/// Returns the failure of a script whose commit got `status`, or the error if that lies in this node.
pub(super) fn convert_refusal(status: Result<PushStatus>) -> Result<ScriptFailure> {
    Ok(match status {
        // Its rows make the staged migration fail.
        Ok(PushStatus::Conflicted(conflicts)) if !conflicts.is_empty() => {
            ScriptFailure::new(ErrorCode::Constraint, &conflicts[0].message)
        }
        Ok(status) => ScriptFailure::new(ErrorCode::Internal, format!("{status:?}")),
        Err(error) if error.is_local() => return Err(error),
        Err(error) => ScriptFailure::new(error.get_code(), error),
    })
}
