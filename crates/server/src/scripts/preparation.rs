//! The path of a script that is within its budget but too expensive for a round, because of the size of its
//! rows or because a staged migration recomputes a step for its commit.
//!
//! Another thread runs it on the applied state and prepares its commit as it would a push. A round adopts that
//! result if the tables that the script has read and written are unchanged. Otherwise a second pass excludes the
//! other writes of the branch.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_history::{CommitSeries, HistoryError, Preparation, Push};
use anabranch_protocol::{BranchPath, PushStatus, ScriptOutcome};
use anabranch_sql::ScriptEngine;
use anabranch_table::{Snapshot, TableId};
use anabranch_tree::DeltaScope;
use tokio::sync::OwnedSemaphorePermit;

use super::round::{convert_refusal, find_progress, list_tasks};
use super::worker::{convert_task_error, run_task};
use super::{JobOutcome, ScriptCall, ScriptJob};
use crate::clock::get_wall_time;
use crate::error::Result;
use crate::pipeline::{PreparationBasis, PushMerger, Round, convert_result, get_basis};
use crate::push::Preparer;
use crate::state::RequestProgress;
use crate::task::{catch_panic, run_blocking};

/// The result of one script on an earlier state of its branch.
pub(super) struct PreparedScript {
    /// Its index in its request.
    index: usize,
    outcome: ScriptOutcome,
    /// Its commit, with the prepared merge.
    push: Option<Push>,
    basis: PreparationBasis,
    /// The rows on which it ran, and the tables that it has read or written.
    rows: Snapshot,
    tables: BTreeSet<TableId>,
}

impl PreparedScript {
    /// Merges the commit and returns the outcome, unless the script with `index` has to run again.
    pub fn adopt_outcome(
        &self,
        merger: &PushMerger,
        round: &mut Round,
        path: &BranchPath,
        index: usize,
    ) -> Result<Option<ScriptOutcome>> {
        let head = round.history.get_head(&round.state.get_log(path)?.branch)?;
        if (index, get_basis(&round.state, path)?, head.schema.chain_hash)
            != (self.index, self.basis, self.rows.schema.chain_hash)
        {
            return Ok(None);
        }
        for &table in &self.tables {
            let is_equal = head.has_equal_rows(round.history.get_nodes(), table, &self.rows);
            if !is_equal.map_err(HistoryError::from)? {
                return Ok(None);
            }
        }
        if let Some(push) = &self.push {
            let statuses = merger.merge_series(round, path, std::slice::from_ref(push))?;
            if !matches!(statuses[..], [Ok(PushStatus::Accepted(_))]) {
                return Ok(None);
            }
        }
        Ok(Some(self.outcome.clone()))
    }
}

/// Tries to give the next script of `call` its outcome. Returns what the last round did with the call.
pub(super) async fn prepare_and_submit(
    preparer: Arc<Preparer>,
    call: Arc<ScriptCall>,
    permit: Arc<OwnedSemaphorePermit>,
) -> Result<JobOutcome> {
    let switch_lock = Arc::clone(&preparer.states.get_applied().get_log(&call.path)?.switch_lock);
    for is_exclusive in [false, true] {
        let long_permit = preparer.limits.acquire_permit(true).await;
        let exclusive_lock = if is_exclusive { Some(switch_lock.write().await) } else { None };
        let _write_guard = preparer.storage.get_disk().begin_write()?;
        let prepare = {
            let call = Arc::clone(&call);
            move |preparer: &Preparer| catch_panic(|| prepare_script(preparer, &call))
        };
        let Some(prepared) = run_blocking(&preparer, prepare).await? else { break };
        drop(long_permit);
        let merges = prepared.push.iter().flat_map(|push| &push.prepared);
        preparer.store_trees(merges.flat_map(|it| it.list_trees()).collect()).await?;
        let _shared_lock =
            if exclusive_lock.is_none() { Some(switch_lock.read().await) } else { None };
        let create_job =
            |reply| ScriptJob { prepared: Some(prepared), ..ScriptJob::new(&call, reply, &permit) };
        match preparer.pipeline.submit_scripts(create_job).await? {
            JobOutcome::Expensive => {}
            outcome => return Ok(outcome),
        }
    }
    Ok(JobOutcome::Unfinished(None))
}

/// Runs the next script of `call` on the applied state. Returns `None` if none is left to run.
fn prepare_script(preparer: &Preparer, call: &ScriptCall) -> Result<Option<PreparedScript>> {
    let Preparer { states, storage, merger, .. } = preparer;
    let (state, history, nodes) = (states.get_applied(), &storage.history, storage.get_nodes());
    let RequestProgress::Known(outcomes) = find_progress(merger, &state, nodes, call)? else {
        return Ok(None);
    };
    let (log, basis) = (state.get_log(&call.path)?, get_basis(&state, &call.path)?);
    let Some(task) = list_tasks(call, &log.branch, outcomes.len()).next() else { return Ok(None) };
    merger.metrics.long_preparations.add(1);

    let script_history = history.with_nodes(&nodes.with_deferred_edits(DeltaScope::Private));
    let mut engine = ScriptEngine::new(script_history.get_nodes().clone());
    let mut series = CommitSeries::new(&script_history, log.branch.clone());
    let (rows, mut tables) = (series.get_rows()?, BTreeSet::new());
    let (mut outcome, commits) =
        run_task(&mut engine, &mut series, &task, Some(&mut tables)).or_else(convert_task_error)?;
    let mut push = None;
    if !commits.is_empty() {
        let changesets = commits.iter().flat_map(|it| &it.changesets);
        tables.extend(changesets.flat_map(|it| &it.tables).map(|(table, _)| *table));
        let pushes = [Push { commits, token_id: Some(task.token_id), ..Push::default() }];
        let staged = basis.1.and_then(|id| states.find_staged(id));
        let (target, time) = ((&log.branch, &log.index), get_wall_time().as_micros() as i64);
        // Running inside the global thread pool makes the merge divide small batches too.
        match rayon::scope(|_| history.prepare_pushes(target, &pushes, staged.as_ref(), time)) {
            Preparation::Ready(prepared) => {
                let [unprepared] = pushes;
                push = Some(Push { prepared: Some(*prepared), ..unprepared });
            }
            Preparation::Decided(result) => {
                outcome = Err(convert_refusal(convert_result(nodes, &log.branch, result))?);
            }
            Preparation::Divided(_) => unreachable!("one push is not divided"),
        }
    }
    Ok(Some(PreparedScript { index: task.index, outcome, push, basis, rows, tables }))
}
