//! Runs each large migration once for a whole store.
//!
//! A result is a run on some input; its users propagate it to their own rows. The store also keeps
//! the input of an unfinished run, so that any clone can resume it from its checkpoints. The
//! process that runs it writes a heartbeat. If that stops, a waiting process does the work itself.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anabranch_base::{ErrorCode, decode_prefix, encode};
use anabranch_history::{Branch, Entry, History, HistoryError, Upgrade};
use anabranch_migrate::{MigrateError, MigrationRun, Plan};
use anabranch_store::{BulkPriority, ChunkHash, ChunkStore, OpenMode};
use anabranch_table::{ChainHash, SchemaVersion, Snapshot};
use anabranch_tree::BulkContext;
use parking_lot::Mutex;

use crate::storage::{Stores, Workspace, get_scratch_directory};
use crate::{Error, Progress, Result};

const RESULT_PREFIX: &str = "migration-";
const SOURCE_PREFIX: &str = "source-";

/// A migration of fewer rows takes milliseconds, so each clone runs it by itself.
const SHARED_ROW_COUNT: u64 = 5000;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A migrator without a heartbeat for this long is taken as paused.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A run of a migration on some input.
pub(crate) struct CachedRun {
    pub run: MigrationRun,
    /// The root in the shared store that the run's user must pin.
    pub pin: Option<ChunkHash>,
}

/// The store's result of one migration. The caller holds write guards.
pub(crate) struct RunCache<'a> {
    pub stores: &'a Stores,
    pub plan: &'a Plan,
    pub is_cancelled: &'a (dyn Fn() -> bool + Sync),
}

/// Returns the upgrades that bring `start` to `version` of the chain of `source`, and their pins.
pub(crate) fn find_upgrades(
    stores: &Stores,
    start: &Branch,
    source: &Branch,
    version: SchemaVersion,
) -> Result<(Vec<Upgrade>, Vec<ChunkHash>)> {
    let history = &stores.history;
    let (mut upgrades, mut pins) = (Vec::new(), Vec::new());
    let mut input = history.get_head(start)?;
    for version in (start.get_version().0 + 1..=version.0).map(SchemaVersion) {
        let plan = history.get_plan(source, version)?;
        let CachedRun { run, pin } = match source.get_run(version) {
            Some(run) => CachedRun { run: run.clone(), pin: None },
            None => RunCache::new(stores, &plan).obtain(history, &input, &[])?,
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

fn get_work_directory(stores: &Stores, chain_hash: &ChainHash) -> PathBuf {
    get_scratch_directory(&stores.shared).join(format!("{RESULT_PREFIX}{}", get_suffix(chain_hash)))
}

fn get_heartbeat_path(stores: &Stores, chain_hash: &ChainHash) -> PathBuf {
    get_work_directory(stores, chain_hash).with_extension("progress")
}

/// Returns the heartbeat's counter and progress. The file is advisory, so any error is `None`.
fn read_heartbeat(stores: &Stores, chain_hash: &ChainHash) -> Option<(u64, Progress)> {
    let bytes = stores.file_system.read_file(&get_heartbeat_path(stores, chain_hash)).ok()?;
    decode_prefix("heartbeat", &bytes).ok()
}

impl<'a> RunCache<'a> {
    pub fn new(stores: &'a Stores, plan: &'a Plan) -> Self {
        Self { stores, plan, is_cancelled: &|| false }
    }

    /// Returns the roots of all finished results.
    pub fn list_roots(stores: &Stores) -> Result<Vec<ChunkHash>> {
        Ok(stores
            .shared
            .list_references(RESULT_PREFIX)?
            .into_iter()
            .map(|(_, hash)| hash)
            .collect())
    }

    /// Returns whether the store has the result of the migration that ends the chain `chain_hash`.
    pub fn contains(stores: &Stores, chain_hash: &ChainHash) -> Result<bool> {
        let prefix = format!("{RESULT_PREFIX}{}", get_suffix(chain_hash));
        Ok(!stores.shared.list_references(&prefix)?.is_empty())
    }

    /// Removes the results, finished or not, of the migrations to `version` and to older ones.
    pub fn release_through(stores: &Stores, version: SchemaVersion) -> Result<()> {
        for prefix in [RESULT_PREFIX, SOURCE_PREFIX] {
            for (name, _) in stores.shared.list_references(prefix)? {
                let number = name.rsplit('-').next().and_then(|number| number.parse().ok());
                if number.is_some_and(|number| SchemaVersion(number) <= version) {
                    stores.shared.delete_reference(&name)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the last progress of an unfinished run.
    pub fn read_progress(stores: &Stores, chain_hash: &ChainHash) -> Option<Progress> {
        read_heartbeat(stores, chain_hash).map(|(_, progress)| progress)
    }

    /// Removes the checkpoints and the input of an unfinished run, unless a process is running it.
    pub fn discard_unfinished(
        stores: &Stores,
        version: SchemaVersion,
        chain_hash: &ChainHash,
    ) -> Result<()> {
        match stores.shared.try_polled_lock(&get_name(RESULT_PREFIX, version, chain_hash))? {
            Some(_lock) => clear_work(stores, version, chain_hash),
            None => Ok(()),
        }
    }

    fn get_name(&self, prefix: &str) -> String {
        get_name(prefix, self.plan.schema().version, &self.plan.schema().chain_hash)
    }

    /// Returns the store's result, unless another release computed it.
    pub fn read(&self) -> Result<Option<CachedRun>> {
        let Some(hash) = self.stores.shared.read_reference(&self.get_name(RESULT_PREFIX))? else {
            return Ok(None);
        };
        let run = self.stores.shared_history.get_nodes().get_object(&hash)?;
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
        let (history, version) = (&self.stores.shared_history, self.plan.schema().version);
        let input = history.get_head(branch)?;
        let apply = || -> Result<Branch> {
            let run = self.obtain(history, &input, complete_roots)?.run;
            let upgraded = history.apply_upgrade(branch, entry, &run).map_err(Error::from);
            if upgraded.as_ref().is_err_and(is_divergence) {
                self.stores.shared.delete_reference(&self.get_name(RESULT_PREFIX))?;
            }
            // Clones are closer to this state than to the one that the result was first built from.
            if let Some(current) = upgraded.as_ref().ok().and_then(|it| it.get_run(version))
                && is_large(&input)
                && current.get_input_root() != run.get_input_root()
            {
                self.publish(current)?;
            }
            upgraded
        };
        let was_stored = self.read()?.is_some();
        let result = apply().or_else(|error| match was_stored && is_divergence(&error) {
            true => apply(),
            false => Err(error),
        });
        result.map_err(|error| match is_divergence(&error) {
            true => HistoryError::DivergedMigration { version, cause: error.to_string() }.into(),
            false => error,
        })
    }

    fn publish(&self, run: &MigrationRun) -> Result<CachedRun> {
        let hash = self.stores.shared_history.get_nodes().put_object(run, &[])?;
        self.stores.shared.sync()?;
        self.stores.shared.write_reference(&self.get_name(RESULT_PREFIX), &hash)?;
        Ok(CachedRun { run: run.to_stored(), pin: Some(hash) })
    }

    /// Like [`RunCache::obtain`], with the commits of `workspace` as the input.
    pub fn obtain_for(&self, workspace: &Workspace) -> Result<CachedRun> {
        let history = workspace.get_history();
        self.obtain(history, &history.get_head(workspace.get_head())?, &workspace.state.branch.pins)
    }

    /// Returns the store's result, after running the migration if there is none. `input` is read
    /// through `history`, and the shared store holds all of `complete_roots`.
    pub fn obtain(
        &self,
        history: &History,
        input: &Snapshot,
        complete_roots: &[ChunkHash],
    ) -> Result<CachedRun> {
        if !is_large(input) {
            return Ok(CachedRun { run: self.plan.run(history.get_context(), input)?, pin: None });
        }
        let chain_hash = &self.plan.schema().chain_hash;
        let (mut heartbeat, mut heartbeat_time) = (None, Instant::now());
        let lock = loop {
            if let Some(cached) = self.read()? {
                return Ok(cached);
            }
            let lock = self.stores.shared.try_polled_lock(&self.get_name(RESULT_PREFIX))?;
            if lock.is_some() || heartbeat_time.elapsed() > STALL_TIMEOUT {
                break lock;
            }
            if (self.is_cancelled)() {
                return Err(Error::refuse(ErrorCode::Cancelled, "the migration was aborted"));
            }
            let latest = read_heartbeat(self.stores, chain_hash);
            if let Some((_, Progress { phase, done, total })) = &latest {
                history.get_context().report_progress(anabranch_tree::bulk::Progress {
                    phase,
                    done: *done,
                    total: *total,
                });
            }
            if latest != heartbeat {
                (heartbeat, heartbeat_time) = (latest, Instant::now());
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        if let Some(cached) = self.read()? {
            return Ok(cached);
        }
        let store_input = || -> Result<ChunkHash> {
            let hash = history.get_nodes().put_object(input, &[])?;
            self.stores.copy_to_shared(&[hash], complete_roots).map(|()| hash)
        };
        if lock.is_none() {
            let source = self.stores.shared_history.get_nodes().get_object(&store_input()?)?;
            return self
                .publish(&self.plan.run(self.stores.shared_history.get_context(), &source)?);
        }
        if let Some(source) = self.stores.shared.read_reference(&self.get_name(SOURCE_PREFIX))? {
            match self.run_with_checkpoints(source) {
                // The rows may have been corrected since that input.
                Err(Error::Migrate(MigrateError::RowsRejected { .. })) => {}
                result => return result,
            }
        }
        let source = store_input()?;
        self.stores.shared.write_reference(&self.get_name(SOURCE_PREFIX), &source)?;
        self.run_with_checkpoints(source)
    }

    fn run_with_checkpoints(&self, source: ChunkHash) -> Result<CachedRun> {
        let (stores, schema) = (self.stores, self.plan.schema());
        let input: Snapshot = stores.shared_history.get_nodes().get_object(&source)?;
        let (progress, cancellation) =
            (Arc::new(Mutex::new(Progress::default())), Arc::new(AtomicBool::new(false)));
        let (outer, latest) = (stores.shared_history.get_context().clone(), Arc::clone(&progress));
        let context =
            create_context(stores, &schema.chain_hash).with_cancellation(Arc::clone(&cancellation));
        let context = context.with_progress(move |progress| {
            *latest.lock() = anabranch_tree::bulk::Progress { ..progress }.into();
            outer.report_progress(progress);
        });
        let result = std::thread::scope(|scope| {
            let (_sender, receiver) = channel::<()>();
            scope.spawn(move || {
                let mut counter = 0_u64;
                while receiver.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    counter += 1;
                    let path = get_heartbeat_path(stores, &schema.chain_hash);
                    let bytes = encode(&(counter, progress.lock().clone()));
                    // Without a heartbeat, waiting processes only repeat the work.
                    let file = stores.file_system.open(&path, OpenMode::OpenOrCreate);
                    file.and_then(|file| file.write_all_at(&bytes, 0)).ok();
                    cancellation.fetch_or((self.is_cancelled)(), Ordering::Relaxed);
                }
            });
            self.plan.run(&context, &input).map_err(Error::from).and_then(|run| self.publish(&run))
        });
        // After a failure of the disk, the checkpoints still serve the next attempt.
        if !result
            .as_ref()
            .is_err_and(|error| matches!(error.get_code(), ErrorCode::DiskFull | ErrorCode::Io))
        {
            clear_work(stores, schema.version, &schema.chain_hash)?;
        }
        result
    }
}

fn get_name(prefix: &str, version: SchemaVersion, chain_hash: &ChainHash) -> String {
    format!("{prefix}{}-{version}", get_suffix(chain_hash))
}

/// Returns whether `error` is a wrong result, or a failure on rows that the remote has migrated.
fn is_divergence(error: &Error) -> bool {
    matches!(error, Error::History(HistoryError::HashMismatch { .. }))
        || matches!(error.get_code(), ErrorCode::Constraint | ErrorCode::Sql)
}

fn is_large(input: &Snapshot) -> bool {
    input.count_rows() >= SHARED_ROW_COUNT
}

fn create_context(stores: &Stores, chain_hash: &ChainHash) -> BulkContext {
    let context = stores.shared_history.get_context().clone();
    let directory = get_work_directory(stores, chain_hash);
    context
        .with_scratch_directory(Arc::clone(&stores.file_system), directory)
        .with_checkpoints(&stores.shared)
        .with_default_priority(BulkPriority::Low)
}

fn clear_work(stores: &Stores, version: SchemaVersion, chain_hash: &ChainHash) -> Result<()> {
    create_context(stores, chain_hash).clear_checkpoints()?;
    stores.file_system.remove_file(&get_heartbeat_path(stores, chain_hash)).ok();
    Ok(stores.shared.delete_reference(&get_name(SOURCE_PREFIX, version, chain_hash))?)
}
