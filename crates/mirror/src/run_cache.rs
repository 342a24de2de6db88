//! Runs each large migration once for a whole store.
//!
//! A result is a run on some input; its users propagate it to their own rows. The store also keeps
//! the input of an unfinished run, so that any process can resume it from its checkpoints.
//!
//! One process at a time runs the migration, or propagates the result over the fleet's commits, because
//! either can take the whole memory limit. It writes a heartbeat. If that stops, a waiting process
//! replaces it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anabranch_base::{ErrorCode, decode_prefix, encode};
use anabranch_history::{Branch, Entry, History, HistoryError, Upgrade};
use anabranch_migrate::{MigrateError, MigrationRun, Plan};
use anabranch_store::{
    BulkPriority, ChunkHash, ChunkStore, CopyOptions, Lock, OpenMode, WriteGuard,
    copy_missing_chunks, poll_until_some,
};
use anabranch_table::{ChainHash, SchemaVersion, Snapshot};
use anabranch_tree::{BulkContext, NodeStore, persist_trees};
use parking_lot::Mutex;

use crate::catalog::list_reference_hashes;
use crate::hint_file::HintFile;
use crate::memory_budget::run_within_budget;
use crate::work_lock::{POLL_INTERVALS, WorkLock};
use crate::{MirrorError, MirrorStore, Progress, Result, get_scratch_directory};

const RESULT_PREFIX: &str = "migration-";
/// The run on the first rows of the input version. Its name ends with that version, because only clones of
/// older ones need it.
const INITIAL_PREFIX: &str = "initial-run-";
/// The index of the entries before the upgrade. Each remote branch has its own.
const ENTRY_INDEX_PREFIX: &str = "entry-index-";
const SOURCE_PREFIX: &str = "source-";
/// The lock of a command that waits for a result.
const WAITER_PREFIX: &str = "waiter-";
/// The hint file with the last result that a plan with strict conversions has written. Such a plan has the
/// hashes of the lenient one, which converts the rows that it rejects.
const CHECKED_RESULT_FILE: &str = "checked-result";

/// A migration of fewer rows takes milliseconds, so each process runs it by itself.
const SHARED_ROW_COUNT: u64 = 5000;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// A migrator without a heartbeat for this long is taken as paused.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for a process that propagates the result, which usually takes milliseconds.
const PROPAGATION_STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A run of a migration on some input.
pub struct CachedRun {
    /// The run.
    pub run: MigrationRun,
    /// The root in the shared store that the run's user must pin.
    pub pin: Option<ChunkHash>,
}

/// The store's result of one migration. The caller holds write guards, unless a method takes them.
pub struct RunCache<'a> {
    store: &'a MirrorStore,
    plan: &'a Plan,
    is_cancelled: &'a (dyn Fn() -> bool + Sync),
    is_background: bool,
    /// Whether nothing else reads through the handle of `store`.
    owns_view: bool,
}

/// The end of a wait for the process that works on the store's result.
enum WaitOutcome {
    /// The store has the awaited result.
    Stored(CachedRun),
    /// This process does the work. The flag says whether it replaces a process that has stalled.
    Locked(Lock, bool),
}

/// Returns the upgrades that bring `start` to `version` of the chain of `source`, and their pins.
/// Both branches are read through `history`.
pub fn find_upgrades(
    store: &MirrorStore,
    history: &History,
    start: &Branch,
    source: &Branch,
    version: SchemaVersion,
) -> Result<(Vec<Upgrade>, Vec<ChunkHash>)> {
    let (mut upgrades, mut pins) = (Vec::new(), Vec::new());
    let mut input = history.get_head(start)?;
    for version in (start.get_version().0 + 1..=version.0).map(SchemaVersion) {
        let plan = history.get_plan(source, version)?;
        let CachedRun { run, pin } = match source.get_run(version) {
            Some(run) => CachedRun { run: run.clone(), pin: None },
            None => RunCache::new(store, &plan).get_or_compute_run(history, &input, &[])?,
        };
        input = run.get_output(&plan);
        pins.extend(pin);
        upgrades.push(Upgrade { file: history.get_migration(source, version)?, run });
    }
    Ok((upgrades, pins))
}

fn get_suffix(chain_hash: &ChainHash) -> String {
    format!("{chain_hash:.24}")
}

fn get_work_directory(store: &MirrorStore, chain_hash: &ChainHash) -> PathBuf {
    get_scratch_directory(&store.chunks).join(format!("{RESULT_PREFIX}{}", get_suffix(chain_hash)))
}

fn get_heartbeat_path(store: &MirrorStore, chain_hash: &ChainHash) -> PathBuf {
    get_work_directory(store, chain_hash).with_extension("progress")
}

/// Returns the heartbeat's counter and progress. The file is advisory, so any error is `None`.
fn read_heartbeat(store: &MirrorStore, chain_hash: &ChainHash) -> Option<(u64, Progress)> {
    let bytes =
        store.chunks.get_file_system().read_file(&get_heartbeat_path(store, chain_hash)).ok()?;
    decode_prefix("heartbeat", &bytes).ok()
}

fn remove_heartbeat(store: &MirrorStore, chain_hash: &ChainHash) {
    store.chunks.get_file_system().remove_file(&get_heartbeat_path(store, chain_hash)).ok();
}

impl<'a> RunCache<'a> {
    /// Returns the cache of the migration that `plan` runs.
    pub fn new(store: &'a MirrorStore, plan: &'a Plan) -> Self {
        Self { store, plan, is_cancelled: &|| false, is_background: false, owns_view: false }
    }

    /// Returns this cache with a test that ends a run, or the wait for one, when it becomes true.
    pub fn with_cancellation(self, is_cancelled: &'a (dyn Fn() -> bool + Sync)) -> Self {
        Self { is_cancelled, ..self }
    }

    /// Like [`Self::with_cancellation`], for a run that no command waits for. It is also cancelled
    /// when one does, and then that command, or a later run, resumes from the checkpoints. The
    /// caller must be the only user of the store's handle.
    pub(crate) fn with_suspension(self, is_cancelled: &'a (dyn Fn() -> bool + Sync)) -> Self {
        Self { is_cancelled, is_background: true, owns_view: true, ..self }
    }

    /// Returns the roots of all finished results.
    pub(crate) fn list_roots(store: &MirrorStore) -> Result<Vec<ChunkHash>> {
        list_reference_hashes(store, RESULT_PREFIX)
    }

    /// Returns whether the store has the result of the migration that ends the chain `chain_hash`.
    pub fn contains(store: &MirrorStore, chain_hash: &ChainHash) -> Result<bool> {
        let prefix = format!("{RESULT_PREFIX}{}", get_suffix(chain_hash));
        Ok(!store.chunks.list_references(&prefix)?.is_empty())
    }

    /// Returns whether the store has a result of `plan`, or the input of an unfinished run.
    pub(crate) fn has_started(store: &MirrorStore, plan: &Plan) -> Result<bool> {
        let source_name = RunCache::new(store, plan).get_name(SOURCE_PREFIX);
        Ok(Self::contains(store, &plan.schema().chain_hash)?
            || store.chunks.read_reference(&source_name)?.is_some())
    }

    /// Removes the results, finished or not, of the migrations to `version` and to older ones.
    pub fn release_through(store: &MirrorStore, version: SchemaVersion) -> Result<()> {
        for prefix in [RESULT_PREFIX, SOURCE_PREFIX, INITIAL_PREFIX, ENTRY_INDEX_PREFIX] {
            for (name, _) in store.chunks.list_references(prefix)? {
                let number = name.rsplit('-').next().and_then(|number| number.parse().ok());
                if number.is_some_and(|number| SchemaVersion(number) <= version) {
                    store.chunks.delete_reference(&name)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the last progress of an unfinished run.
    pub fn read_progress(store: &MirrorStore, chain_hash: &ChainHash) -> Option<Progress> {
        read_heartbeat(store, chain_hash).map(|(_, progress)| progress)
    }

    /// Removes the checkpoints and the input of an unfinished run, unless a process is running it.
    pub fn discard_unfinished(
        store: &MirrorStore,
        version: SchemaVersion,
        chain_hash: &ChainHash,
    ) -> Result<()> {
        match store.chunks.try_polled_lock(&get_name(RESULT_PREFIX, version, chain_hash))? {
            Some(_lock) => clear_work(store, version, chain_hash),
            None => Ok(()),
        }
    }

    /// Removes a finished result. The clones that use it have pinned it.
    pub(crate) fn discard_result(
        store: &MirrorStore,
        version: SchemaVersion,
        chain_hash: &ChainHash,
    ) -> Result<()> {
        store.chunks.delete_reference(&get_name(RESULT_PREFIX, version, chain_hash))?;
        for (name, _) in store.chunks.list_references(&get_entry_index_prefix(chain_hash))? {
            store.chunks.delete_reference(&name)?;
        }
        Ok(store.chunks.delete_reference(&get_initial_name(version, chain_hash))?)
    }

    /// Makes the store's result a run on `input`, which the shared store holds, and returns that run.
    fn advance_result(
        &self,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
    ) -> Result<MigrationRun> {
        let history = &self.store.history;
        let cached = self.get_or_compute_run(history, input, complete_roots)?;
        if cached.pin.is_none() || self.store.lazy_source.is_some() {
            return Ok(cached.run);
        }
        let root = input.compute_root_hash(history.get_nodes()).map_err(HistoryError::from)?;
        let is_current = |run: &MigrationRun| run.get_input_root() == root;
        let _lock = match self.wait_for_lock(history, PROPAGATION_STALL_TIMEOUT, is_current)? {
            WaitOutcome::Stored(cached) => return Ok(cached.run),
            WaitOutcome::Locked(lock, _) => lock,
        };
        let start = self.read_result()?.unwrap_or(cached);
        let nodes = self.store.create_bulk_nodes()?;
        let current = store_run(&nodes, &self.propagate_run(&nodes, &start.run, input)?)?;
        self.write_result(&current).map(|()| current.run)
    }

    /// Like [`Self::advance_result`] for a store that has a result, but without stopping garbage collection.
    /// `guard` has kept `input`. The input stays pinned until [`Self::discard_unfinished`].
    pub(crate) fn follow_input(&self, input: &Snapshot, guard: WriteGuard) -> Result<()> {
        let history = &self.store.history;
        let root = input.compute_root_hash(history.get_nodes()).map_err(HistoryError::from)?;
        let is_current = |run: &MigrationRun| run.get_input_root() == root;
        let outcome = self.wait_for_lock(history, PROPAGATION_STALL_TIMEOUT, is_current)?;
        let (WaitOutcome::Locked(_lock, _), Some(start)) = (outcome, self.read_result()?) else {
            return Ok(());
        };
        let source = self.write_source(history, input, &[])?;
        drop(guard);
        let job = self.store.chunks.begin_job()?;
        let nodes = self.store.with_handle(job.get_store().clone()).create_bulk_nodes()?;
        let run = self.propagate_run(&nodes, &start.run, input);
        let _guard = job.finish()?;
        // Without either reference, the run may refer to collected chunks. A process that has replaced this
        // one may also have stored the run on the final input.
        if self.read_source()? == Some(source) && self.read_reference(RESULT_PREFIX)? == start.pin {
            self.write_result(&store_run(&nodes, &run?)?)?;
        }
        Ok(())
    }

    /// Stores a second run, whose input is the store's result of `previous`, the preceding migration. Those
    /// are the rows of every clone that skips the input version and cannot pull its commits.
    ///
    /// It takes no lock, so no command waits for it, and it does not stop garbage collection.
    pub(crate) fn prepare_initial_run(&self, previous: &Plan) -> Result<()> {
        let guard = self.store.chunks.begin_write()?;
        let previous_cache = RunCache::new(self.store, previous);
        let (Some(source), Some(CachedRun { run: start, pin: Some(start_hash) })) =
            (previous_cache.read_result()?, self.read_result()?)
        else {
            return Ok(());
        };
        let (chunks, name, input) =
            (&self.store.chunks, self.get_initial_name(), source.run.get_output(previous));
        let root = input.compute_root_hash(self.store.history.get_nodes());
        let root = root.map_err(HistoryError::from)?;
        if self.read_initial_run()?.is_some_and(|run| run.get_input_root() == root) {
            return Ok(());
        }
        // The result moves on meanwhile, so this reference keeps the start. Its users accept a run on any
        // input. An eviction of the result removes it, unless it precedes this write.
        chunks.write_reference(&name, &start_hash)?;
        if self.read_reference(RESULT_PREFIX)?.is_none() {
            return Ok(chunks.delete_reference(&name)?);
        }
        drop(guard);
        let job = self.store.chunks.begin_job()?;
        let nodes = self.store.with_handle(job.get_store().clone()).create_bulk_nodes()?;
        let context = self.store.history.get_context().clone().with_nodes(&nodes);
        let row_count = self.plan.count_input_rows(&input);
        let run = run_within_budget(&self.store.chunks, &context, row_count, || {
            self.store.run_in_full_pool(context.get_priority(), || {
                self.propagate_and_persist(&context, &start, &input)
            })
        });
        let _guard = job.finish()?;
        // Without either reference, the run may refer to collected chunks or derive from a diverged result.
        let has_sources = || -> Result<bool> {
            Ok(previous_cache.read_reference(RESULT_PREFIX)? == source.pin
                && chunks.read_reference(&name)? == Some(start_hash))
        };
        if has_sources()?
            && let Some(hash) = store_run(&nodes, &run?)?.pin
            && has_sources()?
        {
            chunks.write_reference(&name, &hash)?;
            if self.read_reference(RESULT_PREFIX)?.is_none() {
                chunks.delete_reference(&name)?;
            }
        }
        Ok(())
    }

    fn get_initial_name(&self) -> String {
        get_initial_name(self.plan.schema().version, &self.plan.schema().chain_hash)
    }

    /// Returns the run that [`Self::prepare_initial_run`] has stored, if the plan may use it.
    fn read_initial_run(&self) -> Result<Option<MigrationRun>> {
        let hash = self.store.chunks.read_reference(&self.get_initial_name())?;
        let run = hash.map(|it| self.store.history.get_nodes().get_object(&it)).transpose()?;
        Ok(run.filter(|run| self.plan.is_current(run) && !self.plan.has_strict_conversions()))
    }

    fn propagate_and_persist(
        &self,
        context: &BulkContext,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        let run = self.plan.propagate(context, run, input)?;
        persist_trees(context.nodes(), [&run])?;
        Ok(run)
    }

    /// Propagates `run` to `input` through `nodes`, which writes to the shared store.
    fn propagate_run(
        &self,
        nodes: &NodeStore,
        run: &MigrationRun,
        input: &Snapshot,
    ) -> Result<MigrationRun> {
        let history = &self.store.history;
        // Commands wait for this, because it has no checkpoints. It must therefore not starve.
        let priority = self.store.get_awaited_priority();
        let context = history.get_context().clone().with_nodes(nodes).with_priority(priority);
        let result = self.run_with_heartbeat(context, input, self.is_cancelled, |context| {
            self.store.run_in_pool(priority, || self.propagate_and_persist(context, run, input))
        });
        remove_heartbeat(self.store, &self.plan.schema().chain_hash);
        result
    }

    fn get_name(&self, prefix: &str) -> String {
        get_name(prefix, self.plan.schema().version, &self.plan.schema().chain_hash)
    }

    fn read_reference(&self, prefix: &str) -> Result<Option<ChunkHash>> {
        Ok(self.store.chunks.read_reference(&self.get_name(prefix))?)
    }

    /// Returns the object of the input that the store keeps for an unfinished run.
    fn read_source(&self) -> Result<Option<ChunkHash>> {
        self.read_reference(SOURCE_PREFIX)
    }

    /// Makes `input` the one of [`Self::read_source`], and returns its object.
    fn write_source(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
    ) -> Result<ChunkHash> {
        let source = self.store_input(history, input, complete_roots)?;
        self.store.chunks.write_reference(&self.get_name(SOURCE_PREFIX), &source)?;
        Ok(source)
    }

    /// Returns the store's result, unless another release computed it or it lacks a check of the plan.
    pub(crate) fn read_result(&self) -> Result<Option<CachedRun>> {
        let Some(hash) = self.read_reference(RESULT_PREFIX)? else { return Ok(None) };
        if self.plan.has_strict_conversions()
            && HintFile::new(self.store, CHECKED_RESULT_FILE).read() != Some(hash)
        {
            return Ok(None);
        }
        let run = self.store.history.get_nodes().get_object(&hash)?;
        Ok(self.plan.is_current(&run).then_some(CachedRun { run, pin: Some(hash) }))
    }

    /// Appends the remote's upgrade `entry` to the mirror `branch`. A stored result that does not
    /// match the entry is evicted and computed once more, before the migration counts as diverged.
    pub fn apply_upgrade(
        &self,
        branch: &Branch,
        entry: &Entry,
        complete_roots: &[ChunkHash],
    ) -> Result<Branch> {
        let (history, version) = (&self.store.history, self.plan.schema().version);
        let input = history.get_head(branch)?;
        let apply = || -> Result<Branch> {
            let upgraded = (self.advance_result(&input, complete_roots))
                .and_then(|run| Ok(history.apply_upgrade(branch, entry, &run)?));
            if upgraded.as_ref().is_err_and(is_divergence) {
                Self::discard_result(self.store, version, &self.plan.schema().chain_hash)?;
            }
            upgraded
        };
        let was_stored = self.read_result()?.is_some();
        let result = apply().or_else(|error| match was_stored && is_divergence(&error) {
            true => apply(),
            false => Err(error),
        });
        result.map_err(|error| match is_divergence(&error) {
            true => HistoryError::DivergedMigration { version, cause: error.to_string() }.into(),
            false => error,
        })
    }

    fn write_result(&self, stored: &CachedRun) -> Result<()> {
        let Some(hash) = stored.pin else { return Ok(()) };
        if self.plan.has_strict_conversions() {
            HintFile::new(self.store, CHECKED_RESULT_FILE).write(&hash);
        }
        Ok(self.store.chunks.write_reference(&self.get_name(RESULT_PREFIX), &hash)?)
    }

    fn publish(&self, run: &MigrationRun) -> Result<CachedRun> {
        let stored = store_run(self.store.history.get_nodes(), run)?;
        self.write_result(&stored).map(|()| stored)
    }

    /// Returns the store's result, after running the migration if there is none. `input` is read
    /// through `history`, and the shared store holds all of `complete_roots`.
    pub fn get_or_compute_run(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
    ) -> Result<CachedRun> {
        if let Some(source) = &self.store.lazy_source {
            let mut cached = source.find_run(self.store, self.plan)?;
            if cached.is_none() && is_large(input) && !self.plan.describe_steps().is_empty() {
                cached = source.fetch_run(self.store, self.plan)?;
            }
            if let Some(cached) = cached {
                return Ok(cached);
            }
        }
        if !is_large(input) || self.store.lazy_source.is_some() {
            return Ok(CachedRun { run: self.plan.run(history.get_context(), input)?, pin: None });
        }
        let (_lock, is_replacement) = match self.wait_for_lock(history, STALL_TIMEOUT, |_| true)? {
            WaitOutcome::Stored(cached) => return Ok(cached),
            WaitOutcome::Locked(lock, is_replacement) => (lock, is_replacement),
        };
        let run_and_publish = |source| {
            let run = self.run_migration(self.store, source, is_replacement);
            self.end_run(run.and_then(|run| self.publish(&run)), is_replacement)
        };
        if is_replacement {
            return run_and_publish(self.store_input(history, input, complete_roots)?);
        }
        if let Some(source) = self.read_source()? {
            match run_and_publish(source) {
                // The rows may have been corrected since that input.
                Err(MirrorError::Migrate(MigrateError::RowsRejected { .. })) => {}
                result => return result,
            }
        }
        run_and_publish(self.write_source(history, input, complete_roots)?)
    }

    /// Does the bulk work of [`Self::get_or_compute_run`], or waits for it, without stopping garbage
    /// collection. `guards` have kept `input`, and are dropped first.
    ///
    /// The store can still lack a result afterwards, if another process has discarded the work.
    pub fn prepare_result<G>(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
        guards: G,
    ) -> Result<()> {
        if !self.needs_preparation(input)? {
            return Ok(());
        }
        let mut own_source = None;
        if let Some(_lock) = self.store.chunks.try_polled_lock(&self.get_name(RESULT_PREFIX))?
            && self.read_source()?.is_none()
            && self.read_result()?.is_none()
        {
            own_source = Some(self.write_source(history, input, complete_roots)?);
        }
        drop(guards);
        // The caller's view would keep open every segment that it sees meanwhile.
        let store = self.store.with_handle(self.store.chunks.reopen()?);
        let cache = RunCache { store: &store, owns_view: true, ..*self };
        if self.owns_view { self } else { &cache }.run_on_source(history, own_source)
    }

    /// Runs the migration as a job on the stored input, or waits for the process that does. `own_source` is
    /// the input that this process has stored.
    fn run_on_source(&self, history: &History, own_source: Option<ChunkHash>) -> Result<()> {
        let outcome = self.wait_for_lock(history, STALL_TIMEOUT, |_| true)?;
        let (WaitOutcome::Locked(_lock, is_replacement), Some(source)) =
            (outcome, self.read_source()?)
        else {
            return Ok(());
        };
        let job = self.store.chunks.begin_job()?;
        let store = self.store.with_handle(job.get_store().clone());
        let run = self.run_migration(&store, source, is_replacement);
        // The mirror keeps the input, and a collection is requested when its version is released.
        if self.is_background && run.is_ok() {
            job.count_as_live();
        }
        let _guard = job.finish()?;
        let is_obsolete = self.read_source()? != Some(source) || self.read_result()?.is_some();
        let result = match run {
            // The run may refer to collected chunks, or would replace one on a later input.
            _ if is_obsolete => Ok(()),
            run => {
                run.and_then(|run| self.write_result(&store_run(store.history.get_nodes(), &run)?))
            }
        };
        match self.end_run(result, is_replacement) {
            // The rows may have been corrected since the input that another process has stored.
            Err(MirrorError::Migrate(MigrateError::RowsRejected { .. }))
                if own_source != Some(source) && !(is_replacement && self.is_background) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Returns whether [`Self::prepare_result`] has anything to do for `input`.
    pub fn needs_preparation(&self, input: &Snapshot) -> Result<bool> {
        Ok(self.store.lazy_source.is_none() && is_large(input) && self.read_result()?.is_none())
    }

    /// Like [`Self::get_or_compute_run`], but the run is on `input`, which may lack many of the commits
    /// of the store's result. Its trees go to the shared store, where clones with similar rows share them.
    /// `pulled_version` is the version of the last remote entry that `input` has.
    pub fn propagate_in_store(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
        pulled_version: SchemaVersion,
    ) -> Result<CachedRun> {
        let (cached, shared) =
            (self.get_or_compute_run(history, input, complete_roots)?, &self.store.history);
        if cached.pin.is_none() || self.store.local_source.is_none() {
            return Ok(cached);
        }
        let input =
            shared.get_nodes().get_object(&self.store_input(history, input, complete_roots)?)?;
        let _turn = self.wait_for_lock(history, PROPAGATION_STALL_TIMEOUT, |_| false)?;
        // A bulk writer would store again the chunks that another clone's propagation has written.
        let nodes = shared.get_nodes();
        let is_skipping = pulled_version < self.plan.previous_schema().version;
        let initial = is_skipping.then(|| self.read_initial_run()).transpose()?.flatten();
        store_run(nodes, &self.propagate_run(nodes, &initial.unwrap_or(cached.run), &input)?)
    }

    /// Waits until the store has a result that `is_usable` accepts, or until this process may work on one.
    /// Meanwhile `history` receives the progress of the process that does.
    fn wait_for_lock(
        &self,
        history: &History,
        stall_timeout: Duration,
        is_usable: impl Fn(&MigrationRun) -> bool,
    ) -> Result<WaitOutcome> {
        let (chunks, schema) = (&self.store.chunks, self.plan.schema());
        let mut work_lock = WorkLock::new(chunks, self.get_name(RESULT_PREFIX), stall_timeout);
        let (mut heartbeat, mut waiter_lock) = (None, None);
        let find_result = || self.read_result().map(|it| it.filter(|it| is_usable(&it.run)));
        poll_until_some(POLL_INTERVALS, || {
            if let Some(cached) = find_result()? {
                return Ok(Some(WaitOutcome::Stored(cached)));
            }
            self.close_removed_segments();
            let latest = read_heartbeat(self.store, &schema.chain_hash);
            if latest != heartbeat {
                let previous = std::mem::replace(&mut heartbeat, latest).map(|(_, it)| it);
                work_lock.record_progress();
                if let Some((_, progress @ Progress { phase, done, total })) = &heartbeat
                    && !phase.is_empty()
                    && previous.as_ref() != Some(progress)
                {
                    let progress =
                        anabranch_tree::bulk::Progress { phase, done: *done, total: *total };
                    history.get_context().report_progress(progress);
                }
            }
            if self.should_yield() {
                return Err(MirrorError::CancelledMigration(schema.version));
            }
            if let Some(lock) = work_lock.try_acquire()? {
                // The previous holder stores its result before it releases the lock.
                let locked = WaitOutcome::Locked(lock, work_lock.has_replaced_holder());
                return Ok(Some(find_result()?.map_or(locked, WaitOutcome::Stored)));
            }
            if (self.is_cancelled)() {
                return Err(MirrorError::CancelledMigration(schema.version));
            }
            if !self.is_background && waiter_lock.is_none() {
                waiter_lock = chunks.try_polled_lock(&self.get_name(WAITER_PREFIX))?;
            }
            Ok(None)
        })
    }

    /// Returns whether this is a background run whose result a command waits for.
    fn should_yield(&self) -> bool {
        let is_awaited = || self.store.chunks.is_polled_lock_held(&self.get_name(WAITER_PREFIX));
        self.is_background && is_awaited().unwrap_or(false)
    }

    /// Frees the space of collected segments during long work, which reads only what references reach.
    fn close_removed_segments(&self) {
        if self.owns_view {
            // The run's own reads report a directory that cannot be listed.
            self.store.chunks.close_removed_segments().ok();
        }
    }

    /// Makes `input` durable in the shared store.
    fn store_input(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
    ) -> Result<ChunkHash> {
        let hash = history.get_nodes().put_object(input, &[])?;
        if self.store.local_source.is_some() {
            let options = CopyOptions { complete_roots, ..CopyOptions::default() };
            let source = history.get_nodes().get_chunk_store();
            copy_missing_chunks(source, &*self.store.chunks, &[hash], &options)?;
        } else {
            // `history` writes to the same store, but may delay its puts until a sync.
            history.get_nodes().get_chunk_store().sync()?;
        }
        Ok(self.store.chunks.sync().map(|()| hash)?)
    }

    /// Calls `run` with `context` once the store has the memory for `input`. Meanwhile another thread writes
    /// its progress as the heartbeat, and cancels it once `is_cancelled`.
    fn run_with_heartbeat<T>(
        &self,
        context: BulkContext,
        input: &Snapshot,
        is_cancelled: &(dyn Fn() -> bool + Sync),
        run: impl FnOnce(&BulkContext) -> Result<T>,
    ) -> Result<T> {
        let (file_system, outer) = (self.store.chunks.get_file_system(), context.clone());
        let path = get_heartbeat_path(self.store, &self.plan.schema().chain_hash);
        let (progress, cancellation) =
            (Arc::new(Mutex::new(Progress::default())), Arc::new(AtomicBool::new(false)));
        let latest = Arc::clone(&progress);
        let context =
            context.with_cancellation(Arc::clone(&cancellation)).with_progress(move |progress| {
                *latest.lock() = progress.into();
                outer.report_progress(progress);
            });
        std::thread::scope(|scope| {
            let (_sender, receiver) = channel::<()>();
            scope.spawn(move || {
                let mut counter = 0_u64;
                while receiver.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    // Without a heartbeat, waiting processes only repeat the work.
                    if counter == 0 {
                        let directory = get_scratch_directory(&self.store.chunks);
                        file_system.create_directory_all(&directory).ok();
                    }
                    counter += 1;
                    let bytes = encode(&(counter, progress.lock().clone()));
                    let file = file_system.open(&path, OpenMode::OpenOrCreate);
                    file.and_then(|file| file.write_all_at(&bytes, 0)).ok();
                    cancellation.fetch_or(is_cancelled(), Ordering::Relaxed);
                    self.close_removed_segments();
                }
            });
            let row_count = self.plan.count_input_rows(input);
            run_within_budget(&self.store.chunks, &context, row_count, || run(&context))
        })
    }

    /// Runs the migration on the object `source` through the view `store`. A process that replaces a stalled
    /// one leaves the checkpoints to that.
    fn run_migration(
        &self,
        store: &MirrorStore,
        source: ChunkHash,
        is_replacement: bool,
    ) -> Result<MigrationRun> {
        let input: Snapshot = store.history.get_nodes().get_object(&source)?;
        let is_cancelled = || (self.is_cancelled)() || self.should_yield();
        let context = match is_replacement {
            true => store.history.get_context().clone(),
            false => create_context(store, &self.plan.schema().chain_hash),
        };
        self.run_with_heartbeat(context, &input, &is_cancelled, |it| {
            Ok(self.plan.run(it, &input)?)
        })
    }

    /// Returns the `result` of a run, after removing its checkpoints unless they serve another attempt.
    fn end_run<T>(&self, result: Result<T>, is_replacement: bool) -> Result<T> {
        let (store, schema) = (self.store, self.plan.schema());
        // After a failure of the disk, the checkpoints still serve the next attempt.
        let is_resumable = |error: &MirrorError| match error.get_code() {
            ErrorCode::Cancelled => self.is_background,
            code => matches!(code, ErrorCode::DiskFull | ErrorCode::Io),
        };
        if !is_replacement && !result.as_ref().is_err_and(is_resumable) {
            clear_work(store, schema.version, &schema.chain_hash)?;
        }
        result
    }
}

/// Makes `run` durable through `nodes`.
fn store_run(nodes: &NodeStore, run: &MigrationRun) -> Result<CachedRun> {
    let hash = nodes.put_object(run, &[])?;
    nodes.get_chunk_store().sync()?;
    Ok(CachedRun { run: run.to_stored(), pin: Some(hash) })
}

/// Returns the start of the names of all entry indexes for the migration that ends the chain `chain_hash`.
pub(crate) fn get_entry_index_prefix(chain_hash: &ChainHash) -> String {
    format!("{ENTRY_INDEX_PREFIX}{}-", get_suffix(chain_hash))
}

fn get_name(prefix: &str, version: SchemaVersion, chain_hash: &ChainHash) -> String {
    format!("{prefix}{}-{version}", get_suffix(chain_hash))
}

fn get_initial_name(version: SchemaVersion, chain_hash: &ChainHash) -> String {
    get_name(INITIAL_PREFIX, SchemaVersion(version.0.saturating_sub(1)), chain_hash)
}

/// Returns whether `error` is a wrong result, or a failure on rows that the remote has migrated.
fn is_divergence(error: &MirrorError) -> bool {
    matches!(error, MirrorError::History(HistoryError::HashMismatch { .. }))
        || matches!(error.get_code(), ErrorCode::Constraint | ErrorCode::Sql)
}

pub(crate) fn is_large(input: &Snapshot) -> bool {
    input.count_rows() >= SHARED_ROW_COUNT
}

fn create_context(store: &MirrorStore, chain_hash: &ChainHash) -> BulkContext {
    let context = store.history.get_context().clone();
    let directory = get_work_directory(store, chain_hash);
    context
        .with_scratch_directory(Arc::clone(store.chunks.get_file_system()), directory)
        .with_checkpoints(&store.chunks)
        .with_default_priority(BulkPriority::Low)
}

fn clear_work(store: &MirrorStore, version: SchemaVersion, chain_hash: &ChainHash) -> Result<()> {
    create_context(store, chain_hash).clear_checkpoints()?;
    remove_heartbeat(store, chain_hash);
    Ok(store.chunks.delete_reference(&get_name(SOURCE_PREFIX, version, chain_hash))?)
}
