//! The thread that runs one migration on this node and then follows the branch's head.
//!
//! A state file, which pins its chunks, records first the input and then the result. After a
//! restart the bulk run therefore resumes on the same input, or is not repeated at all.
//!
//! A build starts from another branch's run of the same migration if there is one. Bulk work waits in
//! the node's queue. Neither that wait nor the work holds a write guard, so the state file pins all that
//! they need.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anabranch_base::{ErrorCode, Record};
use anabranch_history::Branch;
use anabranch_migrate::{MigrationRun, Plan};
use anabranch_protocol::{BranchPath, DEFAULT_BRANCH, UpgradeProgress};
use anabranch_store::{
    ChunkHash, ChunkStore, FileSystem, IoResultExt, OsFileSystem, StateFile, StoreError, StoreJob,
    WriteGuard,
};
use anabranch_table::Snapshot;
use anabranch_tree::{BulkContext, LayeredTree, VisitTrees, WorkBudget};
use serde::{Deserialize, Serialize};

use super::build::{Build, BuildStatus, describe_failure};
use super::queue::{BuildQueue, QueueTicket};
use super::space_shortage::SpaceShortage;
use super::{BuildMap, Builds};
use crate::error::{Result, ServerError, is_damage};
use crate::metrics::Metrics;
use crate::state::PendingUpgrade;
use crate::state_store::StateStore;
use crate::storage::{Storage, scrub_chunks};
use crate::task::catch_panic;

const STATE_FILE_NAME: &str = "state";
/// The pause between two propagations. The switch propagates what arrived during one pause.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time after which a followed run is written again, which releases its memory.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// The time over which that write is spread. The run does not follow the head meanwhile.
const SAVE_SPREAD_TIME: Duration = Duration::from_secs(2);
/// The same before the run is first reported. The switch waits for those writes, so they take the rate of the build.
const BUILD_SPREAD_TIME: Duration = Duration::from_millis(1);
/// The most propagations that may shrink the lag before the run is first reported.
const MAX_CATCH_UP_COUNT: usize = 8;
/// A run on fewer input rows, or a propagation with less work, does not wait in the queue.
const MIN_QUEUED_ROW_COUNT: u64 = 20_000;
const MIN_QUEUED_WORK: u64 = 256 << 10;
/// A bulk run leaves this fraction of the store's size free, for the commits that arrive until a collection
/// has freed its partial result.
const RESERVE_DIVISOR: u64 = 8;

#[derive(Serialize, Deserialize)]
enum Milestone {
    /// The bulk run has started on the head of this branch.
    Started(Box<Branch>),
    Built(MigrationRun),
}

impl Record for Milestone {
    const NAME: &'static str = "upgrade milestone";
    const FORMAT_VERSION: u8 = 1;
}

impl VisitTrees for Milestone {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        match self {
            Self::Started(branch) => branch.visit_trees(visit),
            Self::Built(run) => run.visit_trees(visit),
        }
    }
}

pub(super) struct Builder {
    storage: Arc<Storage>,
    states: Arc<StateStore>,
    metrics: Arc<Metrics>,
    builds: Arc<BuildMap>,
    queue: Arc<BuildQueue>,
    /// Held until the run is published, so that the next build can start from it.
    ticket: Option<QueueTicket>,
    /// Keeps what this thread has read or written and not pinned, until the run is published.
    guard: Option<WriteGuard>,
    build: Arc<Build>,
    path: BranchPath,
    upgrade: PendingUpgrade,
    bulk: BulkContext,
    save_time: Instant,
    /// Whether the result was discarded as damaged, and none has been built since.
    is_rebuilding: bool,
    /// Whether this attempt has started a bulk run and not finished it, so that the state file pins no result.
    is_in_bulk_run: bool,
}

impl Builder {
    pub fn new(
        Builds { storage, states, metrics, builds, queue, .. }: &Builds,
        build: &Arc<Build>,
        path: &BranchPath,
        upgrade: &PendingUpgrade,
    ) -> Self {
        let (observed, limited) = (Arc::clone(build), Arc::clone(build));
        let report_excess = move |message: String| {
            let failure = describe_failure(ServerError::refuse(ErrorCode::Limit, message));
            limited.update_status(|status| status.exceeded_limit = Some(failure));
        };
        let mut limits = storage.history.create_limited_context().get_evaluation_limits().cloned();
        if let Some(limits) = &mut limits {
            limits.report_excess = Some(Arc::new(report_excess));
        }
        let bulk = (storage.history.get_context().clone())
            .with_evaluation_limits(limits)
            .with_scratch_directory(Arc::new(OsFileSystem), build.directory.join("scratch"))
            .with_priority(anabranch_store::BulkPriority::Low)
            .with_cancellation(Arc::clone(&build.is_cancelled))
            .with_progress(move |progress| {
                let (phase, done, total) = (progress.phase.into(), progress.done, progress.total);
                observed.update_status(|status| {
                    status.progress = UpgradeProgress { phase, done, total };
                });
            });
        Self {
            storage: Arc::clone(storage),
            states: Arc::clone(states),
            metrics: Arc::clone(metrics),
            builds: Arc::clone(builds),
            queue: Arc::clone(queue),
            ticket: None,
            guard: None,
            build: Arc::clone(build),
            path: path.clone(),
            upgrade: upgrade.clone(),
            bulk,
            save_time: Instant::now(),
            is_rebuilding: false,
            is_in_bulk_run: false,
        }
    }

    pub fn run_until_cancelled(mut self) {
        let mut pause = Duration::ZERO;
        let mut shortage: Option<SpaceShortage> = None;
        while self.build.wait_unless_cancelled(pause) {
            let (start_time, free_bytes) = (Instant::now(), self.get_free_bytes());
            if !self.is_switched()
                && shortage.as_ref().is_some_and(|it| !it.should_retry(free_bytes))
            {
                continue;
            }
            self.is_in_bulk_run = false;
            let result = self.advance_run();
            (self.ticket, self.guard, shortage) = (None, None, None);
            let is_disk_full =
                result.as_ref().is_err_and(|it| it.get_code() == ErrorCode::DiskFull);
            if is_disk_full && !self.is_switched() && self.is_in_bulk_run {
                // Commits would fill the rest of the disk, and every node would stop.
                self.build.discard_result();
                drop(self.storage.get_disk().request_garbage_collection());
                shortage = Some(SpaceShortage::new(start_time, free_bytes));
            }
            let disk_error = (result.as_ref().err())
                .filter(|error| matches!(error.get_code(), ErrorCode::DiskFull | ErrorCode::Io));
            self.build
                .update_status(|status| status.disk_error = disk_error.map(ToString::to_string));
            pause = result.unwrap_or_else(|error| {
                if self.build.wait_unless_cancelled(Duration::ZERO) {
                    tracing::warn!(%error, branch = %self.path, "retrying an upgrade");
                }
                let phase = format!("retrying after an error: {error}");
                self.build.update_status(|status| status.progress.phase = phase);
                RETRY_INTERVAL
            });
        }
    }

    fn get_free_bytes(&self) -> u64 {
        OsFileSystem.get_free_bytes(self.storage.get_disk().directory()).unwrap_or(u64::MAX)
    }

    fn is_switched(&self) -> bool {
        self.build.is_switched.load(Ordering::Relaxed)
    }

    /// Brings the run up to the applied head, and returns the pause before the next call.
    fn advance_run(&mut self) -> Result<Duration> {
        let start_time = Instant::now();
        let branch = self.get_branch()?;
        let history = &self.storage.history;
        let plan = history.compile_applied_plan(&branch, &self.upgrade.migration)?;
        let root = history.compute_root_hash(&branch)?;
        let BuildStatus { run, failure, .. } = self.build.get_status();
        let known_roots =
            [run.as_ref().map(MigrationRun::get_input_root), failure.map(|(root, _)| root)];
        if known_roots.contains(&Some(root)) {
            return Ok(FOLLOW_INTERVAL);
        }
        self.guard = Some(self.storage.get_disk().begin_write()?);
        // Without a result or a failure, the replay of a switch would wait for this thread forever.
        let result = catch_panic(|| match run {
            Some(run) => self.follow_head(&plan, &run),
            None => self.create_run(&plan),
        });
        // In both cases the next call repeats a bulk run, which gets a fifth of the time.
        let is_costly = plan.needs_recomputation() || result.is_err();
        match result {
            Ok(run) => {
                self.is_rebuilding = false;
                self.build.update_status(|status| (status.run, status.failure) = (Some(run), None))
            }
            Err(error) if is_damage(error.get_code()) => {
                self.build.discard_result();
                if !std::mem::replace(&mut self.is_rebuilding, true) {
                    return Err(error);
                }
                // A run that has reused nothing failed too, so the damage is in its input.
                let message = format!("no node has all rows that the migration reads: {error}");
                let failure = describe_failure(ServerError::refuse(error.get_code(), message));
                self.build.update_status(|status| status.failure = Some((root, failure)));
            }
            Err(error) if error.is_local() => return Err(error),
            // A later commit may correct the rows, and the leader may have built on that one.
            Err(error) => {
                self.build
                    .update_status(|status| status.failure = Some((root, describe_failure(error))));
            }
        }
        Ok(if is_costly { FOLLOW_INTERVAL + start_time.elapsed() * 4 } else { FOLLOW_INTERVAL })
    }

    fn get_branch(&self) -> Result<Branch> {
        let state = self.states.get_applied();
        match state.find_active_upgrade(&self.path) {
            Some(upgrade) if upgrade.id == self.upgrade.id => {
                Ok(state.get_log(&self.path)?.branch.clone())
            }
            _ => Err(ServerError::create_unavailable("the upgrade has ended")),
        }
    }

    /// Returns a durable run on a recent head.
    fn create_run(&mut self, plan: &Plan) -> Result<MigrationRun> {
        let mut run = match self.load_milestone() {
            Some(Milestone::Built(run)) => {
                let outdated_run = (!plan.is_current(&run)).then(|| run.clone());
                self.build.update_status(|status| status.outdated_run = outdated_run);
                run
            }
            Some(Milestone::Started(input)) => {
                self.run_migration(plan, &input).or_else(|error| {
                    // The rows that fail may have been corrected since that input.
                    if error.is_local() { Err(error) } else { self.start_migration(plan) }
                })?
            }
            None => self.start_run(plan)?,
        };
        let mut previous_duration = Duration::MAX;
        for _ in 0..if plan.needs_recomputation() { 1 } else { MAX_CATCH_UP_COUNT } {
            let start_time = Instant::now();
            run = self.propagate(plan, &run)?;
            let duration = start_time.elapsed();
            if duration < FOLLOW_INTERVAL || duration >= previous_duration {
                break;
            }
            previous_duration = duration;
        }
        self.build.record_unready_quorum();
        let (version, duration) = (plan.schema().version.0, self.build.start_time.elapsed());
        tracing::info!(branch = %self.path, version, ?duration, "built a schema version");
        Ok(run)
    }

    /// Returns a durable run on any input.
    fn start_run(&mut self, plan: &Plan) -> Result<MigrationRun> {
        if let Some(run) = self.adopt_shared_run(plan)? {
            return Ok(run);
        }
        self.wait_before_bulk_run(plan, &self.get_branch()?)?;
        self.adopt_shared_run(plan)?.map_or_else(|| self.start_migration(plan), Ok)
    }

    /// Saves and returns the run of `plan` that another branch of the database has published or built.
    fn adopt_shared_run(&mut self, plan: &Plan) -> Result<Option<MigrationRun>> {
        // That run may be the cause of the damage.
        if self.is_rebuilding {
            return Ok(None);
        }
        let state = self.states.get_applied();
        let branches = &state.get_database(&self.path.database)?.branches;
        let logs = branches.get(DEFAULT_BRANCH).into_iter().chain(branches.values());
        let published = logs.filter_map(|log| log.branch.get_run(plan.schema().version).cloned());
        let upgrades = state.list_active_upgrades();
        let built = (upgrades.filter(|(path, _)| path.database == self.path.database))
            .filter_map(|(_, upgrade)| self.builds.lock().get(&upgrade.id)?.get_status().run);
        let run = published.chain(built).find(|run| plan.is_current(run));
        if let Some(run) = &run {
            self.save_milestone(&Milestone::Built(run.clone()))?;
        }
        Ok(run)
    }

    /// Enters the queue, and returns whether this build may do bulk work now.
    fn is_admitted(&mut self) -> bool {
        let ticket = self.ticket.get_or_insert_with(|| self.queue.create_ticket(self.upgrade.id));
        ticket.is_first() || self.is_switched()
    }

    /// Afterwards only what the state file pins may still be used.
    fn wait_until_admitted(&mut self) -> Result<()> {
        while !self.is_admitted() {
            self.guard = None;
            let phase = "waiting for another upgrade".into();
            let progress = UpgradeProgress { phase, ..UpgradeProgress::default() };
            self.build.update_status(|status| status.progress = progress);
            if !self.build.wait_unless_cancelled(FOLLOW_INTERVAL) {
                return Err(ServerError::create_unavailable("the upgrade has ended"));
            }
        }
        self.restore_guard()
    }

    fn restore_guard(&mut self) -> Result<()> {
        if self.guard.is_none() {
            self.guard = Some(self.storage.get_disk().begin_write()?);
        }
        Ok(())
    }

    /// Calls `work` without a write guard. It may read only what the state file pins.
    fn run_job(
        &mut self,
        work: impl FnOnce(BulkContext, &StoreJob) -> Result<MigrationRun>,
    ) -> Result<MigrationRun> {
        let job = self.storage.get_disk().begin_job()?;
        self.guard = None;
        let result = work(self.bulk.clone().with_nodes(&self.storage.create_job_nodes(&job)), &job);
        self.restore_guard()?;
        drop(job.finish()?);
        result
    }

    fn wait_before_bulk_run(&mut self, plan: &Plan, input: &Branch) -> Result<()> {
        match plan.count_input_rows(&self.storage.history.get_head(input)?) {
            ..MIN_QUEUED_ROW_COUNT => Ok(()),
            _ => self.wait_until_admitted(),
        }
    }

    fn start_migration(&mut self, plan: &Plan) -> Result<MigrationRun> {
        self.restore_guard()?;
        self.run_migration(plan, &self.get_branch()?)
    }

    fn run_migration(&mut self, plan: &Plan, input: &Branch) -> Result<MigrationRun> {
        self.save_milestone(&Milestone::Started(Box::new(input.clone())))?;
        self.is_in_bulk_run = true;
        self.wait_before_bulk_run(plan, input)?;
        self.metrics.full_builds.add(1);
        let head = self.storage.history.get_head(&input.to_stored()?)?;
        let store_bytes = self.storage.get_disk().get_usage()?.total_bytes;
        let reserve_bytes = if self.is_switched() { 0 } else { store_bytes / RESERVE_DIVISOR };
        let run = self.run_job(|bulk, job| {
            let bulk = bulk.with_min_reserve(reserve_bytes);
            let run = plan.run(&bulk.with_checkpoints(job.get_store()), &head)?;
            job.count_as_live();
            Ok(run)
        })?;
        self.save_milestone(&Milestone::Built(run.clone()))?;
        self.is_in_bulk_run = false;
        self.bulk.clone().with_checkpoints(&self.storage.get_disk()).clear_checkpoints()?;
        Ok(run)
    }

    fn follow_head(&mut self, plan: &Plan, run: &MigrationRun) -> Result<MigrationRun> {
        // The leader's rounds have done the work already.
        let staged = self.states.find_staged(self.upgrade.id).map(|staged| staged.run);
        let staged = staged.filter(|run| plan.is_current(run));
        let run = staged.map_or_else(|| self.propagate(plan, run), Ok)?;
        if self.save_time.elapsed() > SAVE_INTERVAL {
            self.save_milestone(&Milestone::Built(run.clone()))?;
        }
        Ok(run)
    }

    /// A large difference repeats whole steps. Only a small one therefore passes the other builds in the
    /// queue, and is propagated under the write guard.
    fn propagate(&mut self, plan: &Plan, run: &MigrationRun) -> Result<MigrationRun> {
        let metrics = Arc::clone(&self.metrics);
        let propagate_to = |context: &BulkContext, run: &MigrationRun, head: &Snapshot| {
            let start_time = Instant::now();
            let run = plan.propagate(context, run, head)?;
            metrics.propagation_duration.record(start_time.elapsed());
            Ok(run)
        };
        let budget = Arc::new(WorkBudget::new(MIN_QUEUED_WORK));
        let limited = self.bulk.clone().with_nodes(&self.bulk.nodes().with_budget(&budget));
        let result = propagate_to(&limited, run, &self.get_head()?);
        if !budget.is_exceeded() {
            return result;
        }
        let milestone = Milestone::Built(run.clone());
        if !self.is_admitted() {
            self.save_milestone(&milestone)?;
            self.wait_until_admitted()?;
        }
        let head = self.get_head()?;
        let input = self.run_write(|storage| Ok(storage.get_nodes().put_object(&head, &[])?))?;
        self.save_milestone_with_roots(&milestone, &[input])?;
        self.run_job(|bulk, _| {
            propagate_to(&bulk, &run.to_stored(), &bulk.nodes().get_object(&input)?)
        })
    }

    fn get_head(&self) -> Result<Snapshot> {
        Ok(self.storage.history.get_head(&self.get_branch()?)?)
    }

    /// Returns `None` after unrepairable damage too, because the work can be done again. No scrub
    /// reads a result before the switch, after which it can no longer be recomputed. This one ends early
    /// if another voter has the result, because that can then repair it.
    fn load_milestone(&self) -> Option<Milestone> {
        let path = self.build.directory.join(STATE_FILE_NAME);
        let state = StateFile::open(Arc::new(OsFileSystem), &path).ok()?.read().ok()?;
        let storage = &self.storage;
        let chunk = storage.get_disk().find_chunk(state.references.first()?)?;
        self.build.is_only_copy.store(true, Ordering::Relaxed);
        let is_needed = || {
            !self.build.is_cancelled.load(Ordering::Relaxed)
                && self.build.is_only_copy.load(Ordering::Relaxed)
        };
        let pace = |_| if is_needed() { Ok(()) } else { Err(StoreError::Cancelled) };
        let result = scrub_chunks(storage, &state.references, self.bulk.get_thread_count(), &pace);
        self.build.is_only_copy.store(false, Ordering::Relaxed);
        match result {
            Ok(lost_chunks) if !lost_chunks.is_empty() => {
                tracing::warn!(branch = %self.path, "discarded a damaged migration result");
                self.build.discard_result();
                None
            }
            _ => Milestone::from_record(chunk.payload()).ok(),
        }
    }

    /// Calls `write`, which persists trees. It is paced unless the node waits for this build.
    fn run_write<T: Send>(&self, write: impl FnOnce(&Storage) -> Result<T> + Send) -> Result<T> {
        let spread_time = match (self.is_switched(), self.build.is_durable()) {
            (true, _) => Duration::ZERO,
            (false, true) => SAVE_SPREAD_TIME,
            (false, false) => BUILD_SPREAD_TIME,
        };
        let storage = &*self.storage;
        storage.background_writer.run_write(spread_time, || write(storage))
    }

    fn save_milestone(&mut self, milestone: &Milestone) -> Result<()> {
        self.save_milestone_with_roots(milestone, &[])
    }

    /// Records `milestone`, and pins `roots` until the next one.
    fn save_milestone_with_roots(
        &mut self,
        milestone: &Milestone,
        roots: &[ChunkHash],
    ) -> Result<()> {
        let (storage, directory) = (&self.storage, &self.build.directory);
        let references = self.run_write(|storage| {
            let references = [storage.get_nodes().put_object(milestone, roots)?];
            storage.get_disk().sync()?;
            Ok(references)
        })?;
        let (file_system, path) = (Arc::new(OsFileSystem), directory.join(STATE_FILE_NAME));
        let existing = StateFile::open(file_system.clone(), &path).ok();
        let file = match existing.filter(|file| file.read().is_ok()) {
            Some(file) => file.write(&references, &[]).map(|_| file)?,
            None => {
                file_system.create_directory_all(directory).with_path("create", directory)?;
                // If a damaged file cannot be removed, creating its successor reports that.
                drop(file_system.remove_file(&path));
                StateFile::create(file_system, &path, &references, &[])?
            }
        };
        storage.get_disk().register_pin(&format!("upgrade-{:016x}", self.upgrade.id.0), &file)?;
        self.save_time = Instant::now();
        Ok(())
    }
}
