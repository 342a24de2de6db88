//! Builds a store's next schema version in the background, so that no clone's upgrade waits for it.
//!
//! The build starts when a reply announces the version. Until the remote switches, the result is
//! propagated to the mirror's head again and again, so the switch adds only the last few commits.
//! Nothing depends on it: it only fills the [`RunCache`]. See `journal/decisions/building-ahead.md`.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::Plan;
use anabranch_protocol::{BuildReport, SyncReply};
use anabranch_table::{ChainHash, SchemaVersion};
use serde::{Deserialize, Serialize};

use crate::catalog::get_sibling_prefix;
use crate::catch_up::{CatchUp, FOLLOW_INTERVAL};
use crate::hint_file::HintFile;
use crate::run_cache::is_large;
use crate::skipping_clones::SkipPreparation;
use crate::space_limit::get_free_bytes;
use crate::{
    MirrorError, MirrorStore, Mirrors, RemoteLog, Result, RunCache, VersionRange, Warning,
};

/// A pause is this many times as long as the propagation before it, within its limits.
const FOLLOW_PAUSE_FACTOR: u32 = 2;
/// The commits of a pause lengthen the next propagation, so unlimited pauses could grow without end.
const MAX_FOLLOW_PAUSE: Duration = Duration::from_secs(2);
/// The longest delay of the switch by the preparation for clones that skip a version.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A low estimate of the disk space that a migration needs for each row that it reads.
const BYTES_PER_ROW: u64 = 128;

/// The version that a store needs next.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Target {
    version: SchemaVersion,
    chain_hash: ChainHash,
}

/// What a build's thread shares with the daemon.
#[derive(Default)]
struct BuildState {
    should_stop: Arc<AtomicBool>,
    /// Whether the remote has dropped the upgrade, so that the build removes what it has written.
    is_abandoned: AtomicBool,
    /// Whether the remote has switched to the version.
    is_published: AtomicBool,
    /// Whether the switch need not wait for this store any longer.
    is_finished: AtomicBool,
    /// Whether the [`SkipPreparation`] has yet to do each part once.
    is_preparing: Arc<AtomicBool>,
    /// When a report first waited only for that.
    preparation_wait_start: OnceLock<Instant>,
    progress_count: AtomicU64,
}

struct Build {
    target: Target,
    state: Arc<BuildState>,
    thread: JoinHandle<()>,
}

/// Runs one build at a time for a fetch daemon. Dropping it stops the build and keeps its checkpoints.
pub(crate) struct UpgradeBuilder {
    id: u64,
    /// The chain hash of the remote's staged version.
    staged: Option<ChainHash>,
    /// The last build. It may have been told to stop.
    build: Option<Build>,
    /// Whether a reply has been compared with what an earlier daemon has built.
    has_checked_owned_result: bool,
}

impl UpgradeBuilder {
    pub fn new() -> Self {
        Self { id: rand::random(), staged: None, build: None, has_checked_owned_result: false }
    }

    /// Starts or stops a build according to `reply`, which has brought a mirror to `branch`.
    pub fn follow_reply(&mut self, mirrors: &Mirrors, branch: &Branch, reply: &SyncReply) {
        let version = SchemaVersion(branch.get_version().0 + 1);
        let published = reply.chain.get(version.0 as usize - 1).map(|info| info.chain_hash);
        let staged = reply.staged.filter(|staged| staged.0 == version).map(|staged| staged.1);
        let target = (published.or(staged).map(|chain_hash| Target { version, chain_hash }))
            .filter(|_| !reply.irreproducible_versions.contains(&version));
        self.staged = reply.staged.filter(|_| target.is_some()).map(|staged| staged.1);
        if !std::mem::replace(&mut self.has_checked_owned_result, true) {
            let is_announced = |hash| {
                reply.staged.is_some_and(|staged| staged.1 == hash)
                    || reply.chain.iter().any(|info| info.chain_hash == hash)
            };
            let (store, file_name) = (mirrors.get_store(), format_owned_file_name(mirrors));
            let owned = read_owned_target(store, &file_name);
            if let Some(target) = owned.filter(|it| !is_announced(it.chain_hash)) {
                discard_build(store, &file_name, target);
            }
        }
        if let Some(build) = self.build.as_ref().filter(|build| !build.state.should_stop()) {
            let is_published =
                reply.chain.iter().any(|it| it.chain_hash == build.target.chain_hash);
            let was_published = build.state.is_published.swap(is_published, Ordering::Relaxed);
            // A build that failed on earlier rows gets another attempt on the final ones.
            let should_retry = is_published && !was_published && build.thread.is_finished();
            if target == Some(build.target) && !should_retry {
                return;
            }
            build.state.is_abandoned.store(!is_published, Ordering::Relaxed);
            build.stop();
        }
        let Some(target) = target else { return };
        let state =
            Arc::new(BuildState { is_published: published.is_some().into(), ..Default::default() });
        let (store, remote) = (mirrors.get_store().clone(), mirrors.get_remote_log().clone());
        let mut job = BuildJob {
            owned_file_name: format_owned_file_name(mirrors),
            store,
            remote,
            target,
            state: Arc::clone(&state),
            plan: None,
            catch_up: CatchUp::default(),
            skip_preparation: None,
        };
        let previous = self.build.take();
        let run = move || {
            previous.map(|build| build.thread.join());
            job.run_until_stopped();
        };
        // This starts the global pool, which would otherwise inherit the priority of a bulk thread.
        rayon::current_num_threads();
        // If no thread can start, the next reply tries again.
        let thread = std::thread::Builder::new().name("upgrade-builder".into()).spawn(run);
        self.build = thread.ok().map(|thread| Build { target, state, thread });
    }

    /// Returns the progress toward the remote's staged version, which may follow the one being built.
    pub fn create_report(&self) -> Option<BuildReport> {
        let (chain_hash, Build { target, state, .. }) = (self.staged?, self.build.as_ref()?);
        Some(BuildReport {
            builder_id: self.id,
            chain_hash,
            progress_count: state.progress_count.load(Ordering::Relaxed),
            is_finished: target.chain_hash == chain_hash
                && state.is_finished()
                && !state.waits_for_preparation(),
        })
    }
}

impl Drop for UpgradeBuilder {
    fn drop(&mut self) {
        if let Some(build) = self.build.take() {
            build.stop();
            drop(build.thread.join());
        }
    }
}

impl Build {
    fn stop(&self) {
        self.state.should_stop.store(true, Ordering::Release);
        self.thread.thread().unpark();
    }
}

impl BuildState {
    fn should_stop(&self) -> bool {
        self.should_stop.load(Ordering::Acquire)
    }

    fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::Relaxed)
    }

    /// The timeout starts with the first call, so the build must have finished.
    fn waits_for_preparation(&self) -> bool {
        self.is_preparing.load(Ordering::Relaxed)
            && self.preparation_wait_start.get_or_init(Instant::now).elapsed() < PREPARATION_TIMEOUT
    }

    fn record_progress(&self) {
        self.progress_count.fetch_add(1, Ordering::Relaxed);
    }
}

struct BuildJob {
    store: MirrorStore,
    remote: RemoteLog,
    target: Target,
    state: Arc<BuildState>,
    plan: Option<Arc<Plan>>,
    owned_file_name: String,
    catch_up: CatchUp,
    skip_preparation: Option<SkipPreparation>,
}

/// What one pass of a build has achieved.
enum PassOutcome {
    /// The migration has run, or waited for another process's run, on some earlier head.
    Built,
    /// The result was propagated to the head at the start of the pass.
    Propagated,
    /// Later heads are not worth following.
    Ended,
}

impl BuildJob {
    fn run_until_stopped(&mut self) {
        let (Target { version, chain_hash }, state) = (self.target, Arc::clone(&self.state));
        if !RunCache::contains(&self.store, &chain_hash).unwrap_or(true) {
            HintFile::new(&self.store, &self.owned_file_name).write(&Some(self.target));
        }
        let result = self.follow_mirror();
        state.is_finished.store(true, Ordering::Relaxed);
        self.skip_preparation = None;
        match result {
            Err(error) if !state.should_stop() => {
                let cause = error.to_string();
                self.store.report_warning(&Warning::BuildFailed { version, cause });
                // The clones need the space more than a later attempt needs the checkpoints.
                RunCache::discard_unfinished(&self.store, version, &chain_hash).ok();
                self.store.chunks.request_garbage_collection().ok();
                return;
            }
            _ => {}
        }
        if RunCache::contains(&self.store, &chain_hash).unwrap_or(false) {
            // This releases the input of the last propagation.
            RunCache::discard_unfinished(&self.store, version, &chain_hash).ok();
        }
        while !state.should_stop() && !state.is_published.load(Ordering::Relaxed) {
            self.store.chunks.close_removed_segments().ok();
            std::thread::park_timeout(RETRY_INTERVAL);
        }
        if state.is_abandoned.load(Ordering::Relaxed) {
            discard_build(&self.store, &self.owned_file_name, self.target);
        }
    }

    fn follow_mirror(&mut self) -> Result<()> {
        while !self.state.should_stop() {
            let (start_time, is_final) =
                (Instant::now(), self.state.is_published.load(Ordering::Relaxed));
            match self.advance_result() {
                Ok(PassOutcome::Built) => continue,
                Ok(PassOutcome::Propagated) if !is_final => self.state.record_progress(),
                Ok(_) => break,
                // A cancellation leaves the run to a command that waits for it. A retry is no progress,
                // because that command may be paused.
                Err(error)
                    if matches!(
                        error.get_code(),
                        ErrorCode::Unavailable | ErrorCode::Cancelled
                    ) =>
                {
                    std::thread::park_timeout(RETRY_INTERVAL);
                    continue;
                }
                Err(error) => return Err(error),
            }
            let duration = start_time.elapsed();
            if self.catch_up.record_pass(duration) || self.state.is_finished() {
                self.state.is_finished.store(true, Ordering::Relaxed);
                let pause = duration * FOLLOW_PAUSE_FACTOR;
                std::thread::park_timeout(pause.clamp(FOLLOW_INTERVAL, MAX_FOLLOW_PAUSE));
            }
        }
        Ok(())
    }

    /// Runs the migration, or brings its result to the mirror's head.
    fn advance_result(&mut self) -> Result<PassOutcome> {
        let (store, state) = (self.reopen_store()?, Arc::clone(&self.state));
        let guard = store.chunks.begin_write()?;
        let mirrors = Mirrors::open(&store, self.remote.clone())?;
        let range = VersionRange::from_version(SchemaVersion(self.target.version.0 - 1));
        let Some(mirror) = mirrors.get_catalog().read_mirror(range)? else {
            return Ok(PassOutcome::Ended);
        };
        if !is_large(&store.history.get_head(&mirror.branch)?) {
            return Ok(PassOutcome::Ended);
        }
        let Some(mirror) = mirrors.compact_mirror(range)? else { return Ok(PassOutcome::Ended) };
        let input = store.history.get_head(&mirror.branch)?;
        let Some(plan) = self.find_plan(&mirror.branch)? else { return Ok(PassOutcome::Ended) };
        if !RunCache::has_started(&store, &plan)? {
            require_free_space(&store, plan.count_input_rows(&input) * BYTES_PER_ROW)?;
        }
        let should_stop = || state.should_stop();
        let cache = RunCache::new(&store, &plan).with_suspension(&should_stop);
        // Each propagation of such a plan repeats a bulk step, so only the final head is worth one.
        let is_followed = !plan.needs_recomputation();
        if is_followed && self.skip_preparation.is_none() {
            self.skip_preparation =
                Some(SkipPreparation::start(&store, &self.remote, &plan, &state.is_preparing));
        }
        if cache.needs_preparation(&input)? {
            cache.prepare_result(&store.history, &input, &[], guard)?;
            let is_published = state.is_published.load(Ordering::Relaxed);
            let needs_pass = is_followed || is_published || cache.needs_preparation(&input)?;
            return Ok(if needs_pass { PassOutcome::Built } else { PassOutcome::Ended });
        }
        cache.follow_input(&input, guard)?;
        Ok(if is_followed { PassOutcome::Propagated } else { PassOutcome::Ended })
    }

    /// Replaces the view of the store, because an old one would keep removed segments open.
    fn reopen_store(&mut self) -> Result<MirrorStore> {
        let (store, state) = (self.store.open_background_view()?, Arc::clone(&self.state));
        let context = (store.history.get_context().clone())
            .with_priority(self.catch_up.get_priority())
            .with_cancellation(Arc::clone(&state.should_stop))
            .with_progress(move |_| state.record_progress());
        self.store = MirrorStore { history: store.history.with_context(context), ..store };
        Ok(self.store.clone())
    }

    /// Returns `None` if the remote no longer has the target's migration.
    fn find_plan(&mut self, branch: &Branch) -> Result<Option<Arc<Plan>>> {
        if self.plan.is_none() {
            let RemoteLog { client, branch_name, .. } = &self.remote;
            let migrations = client.get_migration_page(branch_name, branch.get_version())?;
            let file = migrations.published.first().or(migrations.staged.as_ref());
            let plan =
                file.map(|file| self.store.history.compile_plan(branch, file)).transpose()?;
            self.plan = plan.filter(|plan| plan.schema().chain_hash == self.target.chain_hash);
        }
        Ok(self.plan.clone())
    }
}

/// Returns the name of the hint file with the target whose result the store has only because a daemon of
/// this branch has built it. It lets a later daemon release the result of a cancelled upgrade.
fn format_owned_file_name(mirrors: &Mirrors) -> String {
    let reference =
        mirrors.get_catalog().get_reference_name(VersionRange::from_version(SchemaVersion(0)));
    format!("build-{}", get_sibling_prefix(&reference).trim_end_matches('-'))
}

fn read_owned_target(store: &MirrorStore, owned_file_name: &str) -> Option<Target> {
    HintFile::new(store, owned_file_name).read().flatten()
}

/// Releases what daemons have written for the cancelled upgrade to `target`. What remains after an error is
/// released when the store's clones pass the version.
fn discard_build(store: &MirrorStore, owned_file_name: &str, target: Target) {
    RunCache::discard_unfinished(store, target.version, &target.chain_hash).ok();
    if read_owned_target(store, owned_file_name) == Some(target)
        && RunCache::discard_result(store, target.version, &target.chain_hash).is_ok()
    {
        HintFile::new(store, owned_file_name).write(&None::<Target>);
    }
    store.chunks.request_garbage_collection().ok();
}

pub(crate) fn require_free_space(store: &MirrorStore, required_bytes: u64) -> Result<()> {
    match get_free_bytes(&store.chunks) {
        free_bytes if free_bytes < required_bytes => {
            Err(MirrorError::LowDiskSpace { free_bytes, required_bytes })
        }
        _ => Ok(()),
    }
}
