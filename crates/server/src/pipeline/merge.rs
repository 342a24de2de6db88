//! Merges the pushes of a round, in one batch for each branch.
//!
//! Every merge has a budget of work. A batch that exceeds it, or that would wait long for chunks outside
//! the page cache, is discarded, and its pushes return to `crate::push`. See `journal/decisions/merge-budget.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_history::{
    BatchOutcome, History, HistoryError, LateResolution, Push, PushResult, Upgrade,
};
use anabranch_protocol::{BranchPath, Failure, PushStatus};
use anabranch_store::PackedChunks;
use anabranch_tree::{Direction, Tree, WorkBudget};
use rayon::ThreadPool;

use super::push::{PreparationBasis, PushJob, PushOutcome, PushRequest, convert_result, get_basis};
use super::round::Round;
use crate::backlog::CheckpointBacklog;
use crate::clock::get_wall_time;
use crate::error::{Result, ServerError};
use crate::metrics::Metrics;
use crate::state::{BranchLog, Command, EncodedEntries};
use crate::task::catch_panic;

/// A smaller batch is merged on the pipeline's thread, which saves two thread switches.
const POOLED_PUSH_COUNT: usize = 8;
/// The budget of a batch, and what each of its pushes adds. A push of three rows counts about 320.
const BATCH_WORK: u64 = 1 << 10;
const PUSH_WORK: u64 = 1 << 10;
/// How often a batch may poll its reads, and what each of its pushes adds. Waiting that long for a fast disk
/// costs less than rehearsing the pushes. See `journal/decisions/bursts-on-the-leader.md`.
const BATCH_POLL_COUNT: u64 = 10;
const PUSH_POLL_COUNT: u64 = 2;
/// A batch may also block on one read for this many pushes, which costs less than merging them again.
const PUSHES_PER_DISK_READ: u64 = 16;
/// What a batch of rehearsed pushes may read besides: their edits together can reach a further node.
const REHEARSED_DISK_READ_COUNT: u64 = 4;
/// The budget for bringing a preparation up to the head, and for the commits of scripts.
const PREPARED_WORK: u64 = 48 << 10;

pub(crate) struct PushMerger {
    pub backlog: Arc<CheckpointBacklog>,
    pub merge_threads: Arc<ThreadPool>,
    pub metrics: Arc<Metrics>,
}

/// The status of each push of a merge, or `None` if the merge exceeded its budget and was discarded.
type Statuses = Option<Vec<Result<PushStatus>>>;

impl PushMerger {
    pub(super) fn merge_pushes(&self, round: &mut Round, jobs: Vec<PushJob>) {
        // Rehearsed pushes go first and apart, so that no further push gets them deferred again.
        let mut batches: BTreeMap<(BranchPath, bool), Vec<PushJob>> = BTreeMap::new();
        for job in jobs.into_iter().filter(|job| !job.reply.is_closed()) {
            match job.request.find_refusal(&round.state, round.history, &self.backlog).transpose() {
                Some(refusal) => round.add_result(
                    job.reply,
                    refusal.map(PushOutcome::Decided).map_err(Failure::from),
                ),
                None => {
                    let key = (job.request.path.clone(), job.rehearsal.is_none());
                    batches.entry(key).or_default().push(job);
                }
            }
        }
        for ((path, _), jobs) in batches {
            let start_time = Instant::now();
            self.merge_batch(round, &path, jobs);
            self.metrics.merge_duration.record(start_time.elapsed());
        }
    }

    fn merge_batch(&self, round: &mut Round, path: &BranchPath, mut jobs: Vec<PushJob>) {
        let mut pushes =
            Vec::from_iter(jobs.iter_mut().map(|it| std::mem::take(&mut it.request.push)));
        let rehearsed_work: u64 =
            jobs.iter().flat_map(|job| &job.rehearsal).map(|it| it.work).sum();
        if let [job] = &mut jobs[..]
            && let Some((prepared, basis)) = job.rehearsal.take().and_then(|it| it.result)
            && get_basis(&round.state, path).is_ok_and(|current| current == basis)
            && (round.state.get_log(path))
                .is_ok_and(|log| prepared.is_current(&log.branch, round.find_staged(path)))
        {
            pushes[0].prepared = Some(Arc::unwrap_or_clone(prepared));
        }
        let disk_read_count = pushes.len() as u64 / PUSHES_PER_DISK_READ
            + if rehearsed_work > 0 { REHEARSED_DISK_READ_COUNT } else { 0 };
        let mut merge = |pushes: &[Push]| {
            let work = BATCH_WORK + PUSH_WORK * pushes.len() as u64 + rehearsed_work;
            let budget = WorkBudget::new(work)
                .with_disk_reads(disk_read_count)
                .with_read_polls(BATCH_POLL_COUNT + PUSH_POLL_COUNT * pushes.len() as u64);
            catch_panic(|| self.merge_into_log(round, path, pushes, budget))
        };
        // After a panic, merging each push alone confines the failure to the one that causes it.
        let statuses: Vec<Option<_>> = match merge(&pushes) {
            Ok(Some(statuses)) => statuses.into_iter().map(Some).collect(),
            Ok(None) => pushes.iter().map(|_| None).collect(),
            Err(_) => (pushes.chunks(1).map(merge))
                .map(|result| result.transpose().map(|statuses| statuses?.remove(0)))
                .collect(),
        };
        for ((job, mut push), status) in jobs.into_iter().zip(pushes).zip(statuses) {
            let PushJob { request, reply, permit, .. } = job;
            if let Some(Err(ServerError::History(HistoryError::DeferredResolution))) = status {
                push.late_resolution = LateResolution::Allowed;
            }
            match status {
                None
                | Some(Err(ServerError::History(
                    HistoryError::ExpensiveCheck | HistoryError::DeferredResolution,
                ))) => {
                    self.metrics.deferred_pushes.add(1);
                    let request = PushRequest { push: Push { prepared: None, ..push }, ..request };
                    // This says nothing about the head, so it need not wait for the round.
                    drop(reply.send(Ok(PushOutcome::Deferred(Box::new(request), permit))));
                }
                Some(status) => {
                    // Replication holds copies of the commits until the round is committed.
                    round.completions.push(Box::new(|_| drop(request.reservation)));
                    round
                        .add_result(reply, status.map(PushOutcome::Decided).map_err(Failure::from));
                }
            }
        }
    }

    /// Merges `pushes`, the first of which has their preparation on `basis`, and returns their common
    /// status. Returns `None` if they must be prepared again. `requests` are theirs.
    pub fn merge_prepared(
        &self,
        round: &mut Round,
        requests: &[PushRequest],
        pushes: &[Push],
        basis: PreparationBasis,
    ) -> Result<Option<PushStatus>> {
        let (path, start_time) = (&requests[0].path, Instant::now());
        let is_admitted = |request: &PushRequest| {
            matches!(request.find_refusal(&round.state, round.history, &self.backlog), Ok(None))
        };
        if !requests.iter().all(is_admitted) || get_basis(&round.state, path)? != basis {
            return Ok(None);
        }
        let statuses = self.merge_into_log(round, path, pushes, WorkBudget::new(PREPARED_WORK))?;
        self.metrics.merge_duration.record(start_time.elapsed());
        match statuses.map(|mut statuses| statuses.remove(0)) {
            Some(Ok(status @ PushStatus::Accepted(_))) => Ok(Some(status)),
            Some(Err(ServerError::History(HistoryError::ExpensiveCheck))) => Ok(None),
            Some(status) if pushes.len() == 1 => status.map(Some),
            _ => Ok(None),
        }
    }

    /// Merges `pushes`, each of which descends from the one before, and returns the statuses of a
    /// non-empty prefix of them.
    pub fn merge_series(
        &self,
        round: &mut Round,
        path: &BranchPath,
        pushes: &[Push],
    ) -> Result<Vec<Result<PushStatus>>> {
        match self.merge_into_log(round, path, pushes, WorkBudget::new(PREPARED_WORK))? {
            Some(statuses) => Ok(statuses),
            None if pushes.len() > 1 => self.merge_series(round, path, &pushes[..1]),
            None => Ok(vec![Err(HistoryError::ExpensiveCheck.into())]),
        }
    }

    /// If the first of `pushes` has a preparation, all are merged as one, and there is one status.
    fn merge_into_log(
        &self,
        round: &mut Round,
        path: &BranchPath,
        pushes: &[Push],
        budget: WorkBudget,
    ) -> Result<Statuses> {
        let (budget, nodes) = (Arc::new(budget), round.history.get_nodes());
        let history = round.history.with_nodes(&nodes.with_budget(&budget));
        let log = round.state.get_log(path)?;
        let outcome = self.run_merge(&history, log, pushes, round.find_staged(path));
        let attachment = create_attachment(&history, pushes, &outcome);
        self.metrics.merge_work.add(budget.get_work());
        self.metrics.merge_disk_reads.add(budget.get_disk_read_count());
        if budget.is_exceeded() {
            return Ok(None);
        }
        let Some(attachment) = attachment? else { return Ok(None) };
        let convert = |result: PushResult| convert_result(nodes, &outcome.branch, result);
        let statuses = outcome.results.into_iter().map(convert).collect();
        let new_indexes = log.branch.get_tip().index + 1..=u64::MAX;
        let records =
            outcome.branch.read_encoded_entries(nodes, new_indexes, Direction::Forward)?;
        let records = records.collect::<Result<_, _>>()?;
        let upgrade_id = round.state.find_active_upgrade(path).map(|upgrade| upgrade.id);
        let log = round.state.get_log_mut(path)?;
        (log.branch, log.index) = (outcome.branch, outcome.index);
        round.staged.extend(upgrade_id.zip(outcome.staged));
        if !outcome.entries.is_empty() {
            let entries = EncodedEntries { decoded: outcome.entries, records };
            assert_eq!(
                entries.decoded.len(),
                entries.records.len(),
                "followers must get each entry"
            );
            if let Some(Command::PutChunks { hashes, .. }) = &attachment {
                self.metrics.carried_chunks.add(hashes.len() as u64);
            }
            attachment.into_iter().for_each(|command| round.add_applied(command));
            round.add_applied(Command::AppendEntries { path: path.clone(), entries });
        }
        Ok(Some(statuses))
    }

    fn run_merge(
        &self,
        history: &History,
        BranchLog { branch, index, .. }: &BranchLog,
        pushes: &[Push],
        staged: Option<&Upgrade>,
    ) -> BatchOutcome {
        let time = get_wall_time().as_micros() as i64;
        let merge = || match pushes[0].prepared {
            Some(_) => history.merge_prepared_pushes((branch, index), pushes, staged, time),
            None => history.merge_pushes(branch, index, pushes, staged, time),
        };
        // Outside a pool, a large catch-up would wait for the global one, which preparations fill.
        let is_catch_up =
            pushes[0].prepared.as_ref().is_some_and(|it| !it.is_current(branch, staged));
        if is_catch_up || pushes.len() >= POOLED_PUSH_COUNT {
            self.merge_threads.install(merge)
        } else {
            merge()
        }
    }
}

/// Returns the command, if one is needed, that carries the chunks of the new entries' trees which the
/// preparation has not made durable. Returns `None` if those trees have no preparation.
fn create_attachment(
    history: &History,
    pushes: &[Push],
    outcome: &BatchOutcome,
) -> Result<Option<Option<Command>>> {
    let Some(entry) = outcome.entries.iter().find(|entry| !entry.list_trees().is_empty()) else {
        return Ok(Some(None));
    };
    let Some(prepared) = &pushes[0].prepared else { return Ok(None) };
    let create_command = |chunks: Vec<_>| {
        let base_roots = prepared.list_trees().iter().filter_map(Tree::root_hash).collect();
        let hashes = chunks.iter().map(anabranch_store::Chunk::hash).collect();
        (!chunks.is_empty()).then(|| Command::PutChunks {
            base_roots,
            hashes,
            chunks: PackedChunks::pack(&chunks),
        })
    };
    Ok(prepared.list_added_chunks(history.get_nodes(), entry)?.map(create_command))
}
