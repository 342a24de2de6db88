//! Pushes, pulls and the settlement of commits in doubt.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitId, EntryReference, Parent, Push};
use anabranch_protocol::{
    BranchPath, CloneId, CloneIdentity, DatabaseId, ExpectedHistory, Failure, MAX_HASH_COUNT,
    PullRequest, PushStatus, Role, RootRequest, ScriptStatus, Settlement, SyncReply, SyncRequest,
    TokenHash,
};
use anabranch_table::SchemaVersion;
use bytes::Bytes;

use super::lazy::LazyHandler;
use super::pages::{PageReader, get_last_index};
use crate::admission::Reservation;
use crate::authorization::authorize_token;
use crate::cluster_handle::ClusterHandle;
use crate::error::{Result, ServerError, check_limit};
use crate::last_seen::LastSeenTracker;
use crate::metrics::Metrics;
use crate::pipeline::{Pipeline, PushRequest, Round};
use crate::push::PushScheduler;
use crate::response::encode_reply;
use crate::restrictions::require_author;
use crate::scripts::ScriptCall;
use crate::state::{BranchLog, Command, State};
use crate::state_store::StateStore;
use crate::storage::Storage;
use crate::task::run_blocking;

/// How long a pull with `should_wait` waits for an entry.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A thread that serves connections looks up the resolutions of at most this many commits.
const MAX_INLINE_COMMIT_COUNT: usize = 4;
/// A reply lists at most this many rows that `ON DUPLICATE COLLAPSE` dropped.
const MAX_DROPPED_ROW_COUNT: usize = 100;
/// Each of these commits is sought in the whole log.
const MAX_UNREPORTED_COUNT: usize = 64;

/// What a sync asks about, apart from its push.
struct SyncScope {
    path: BranchPath,
    database_id: Option<DatabaseId>,
    required_entry: Option<EntryReference>,
    pull: Option<PullRequest>,
    root: Option<RootRequest>,
    /// The log before the push and the IDs of its late commits, if it has any.
    earlier_log: Option<(Arc<BranchLog>, HashSet<CommitId>)>,
    script_status: Option<ScriptStatus>,
    /// The accepted commits, if a policy may have resolved conflicts of them.
    resolvable_commits: Vec<Commit>,
    unreported_commits: Vec<CommitId>,
}

pub(crate) struct SyncHandler {
    pub cluster: Arc<ClusterHandle>,
    pub storage: Arc<Storage>,
    pub states: Arc<StateStore>,
    pub scheduler: PushScheduler,
    pub pages: Arc<PageReader>,
    pub lazy: Arc<LazyHandler>,
    pub last_seen: Arc<LastSeenTracker>,
    pub metrics: Arc<Metrics>,
    pub builds: Arc<crate::builds::Builds>,
}

impl SyncHandler {
    pub(super) async fn handle_sync(
        self: &Arc<Self>,
        token_hash: TokenHash,
        path: BranchPath,
        request: SyncRequest,
        reservation: Reservation,
    ) -> Result<Bytes> {
        let SyncRequest {
            database_id,
            required_entry,
            clone,
            commits,
            claim_guard,
            pull,
            receipt,
            root,
            scripts,
            policy,
            unreported_commits,
        } = request;
        check_limit("unreported commits", unreported_commits.len(), MAX_UNREPORTED_COUNT)?;
        self.cluster.get_node()?.check_receipt(&receipt)?;
        let mut scope = SyncScope {
            path,
            database_id,
            required_entry,
            pull,
            root,
            earlier_log: None,
            script_status: None,
            resolvable_commits: Vec::new(),
            unreported_commits,
        };
        if commits.is_empty() && scripts.is_none() {
            if let Some(report) = scope.pull.as_ref().and_then(|pull| pull.build) {
                self.builds.record_store_build(&scope.path, report);
            }
            let state = self.read_pull_state(&scope).await?;
            authorize_token(&state, token_hash, Role::Read)?;
            let result = self.check_scope(&state, &scope);
            result
                .inspect_err(|error| self.record_mismatch(&state, &scope, clone.as_ref(), error))?;
            if let Some(clone) = &clone {
                self.record_request(&state, &scope, clone, None);
                self.last_seen.wait_for_registration(&scope.path.database, clone).await;
            }
            return self.create_sync_reply(state, scope, None).await;
        }

        let start_time = Instant::now();
        let check = |state: &State| {
            Ok((authorize_token(state, token_hash, Role::Write)?, self.check_scope(state, &scope)?))
        };
        let (state, (authorization, database_id)) =
            self.states.check_state(check).await.inspect_err(|error| {
                self.record_mismatch(&self.states.get_applied(), &scope, clone.as_ref(), error);
            })?;
        let clone = clone.ok_or_else(|| {
            ServerError::refuse(ErrorCode::InvalidInput, "a push must identify its clone")
        })?;
        if let Some(request) = scripts {
            check_limit("commits beside scripts", commits.len(), 0)?;
            let (path, request) = (scope.path.clone(), request.into());
            let call =
                ScriptCall { path, database_id, authorization, request, _reservation: reservation };
            return self.handle_scripts(&state, scope, &clone, call).await;
        }
        let token_id = Some(authorization.token.id);
        let resolvable_commits = policy.is_some().then(|| commits.clone());
        let policy = policy.filter(|it| require_author(&authorization.token, &it.author).is_ok());
        let policy = policy.map(|policy| *policy);
        let push = Push { commits, claim_guard, policy, token_id, ..Push::default() };
        let log = state.get_log(&scope.path)?;
        let late_ids = HashSet::from_iter(push.list_late_commits(&log.branch).map(Commit::id));
        let earlier_log = (!late_ids.is_empty()).then(|| (Arc::clone(log), late_ids));
        let (path, sender) = (scope.path.clone(), clone.clone());
        let request =
            PushRequest { path, database_id, clone: sender, authorization, push, reservation };
        let status = self.scheduler.process_push(&state, request).await;
        let status = status.inspect_err(|_| self.record_request(&state, &scope, &clone, None))?;
        if let PushStatus::Accepted(_) = status {
            scope.earlier_log = earlier_log;
            scope.resolvable_commits = resolvable_commits.unwrap_or_default();
        }
        let refusal = self.record_push_status(&status, start_time);
        self.record_request(&state, &scope, &clone, refusal);
        self.last_seen.wait_for_registration(&scope.path.database, &clone).await;

        // Any other status was reached in a round that is now applied, or on a current state.
        let state = match status {
            PushStatus::VersionMismatch => self.states.read_current().await,
            _ => self.states.get_successor(&state),
        };
        let reply = async { self.create_sync_reply(state?, scope, Some(status)).await }.await;
        reply.map_err(|error| Failure::OutcomeUnknown(error.to_string()).into())
    }

    async fn handle_scripts(
        self: &Arc<Self>,
        state: &State,
        mut scope: SyncScope,
        clone: &CloneIdentity,
        call: ScriptCall,
    ) -> Result<Bytes> {
        let is_older = call.request.version < state.get_log(&scope.path)?.branch.get_version();
        let status = self.scheduler.process_scripts(state, call).await;
        self.record_request(state, &scope, clone, is_older.then_some(ErrorCode::SchemaVersion));
        scope.script_status = Some(status?);
        self.last_seen.wait_for_registration(&scope.path.database, clone).await;
        let state = self.states.get_successor(state);
        let reply = async { self.create_sync_reply(state?, scope, None).await }.await;
        reply.map_err(|error| Failure::OutcomeUnknown(error.to_string()).into())
    }

    /// Records the contact of `clone`. Commits that a restore has lost may be of any version.
    fn record_request(
        &self,
        state: &State,
        scope: &SyncScope,
        clone: &CloneIdentity,
        refusal: Option<ErrorCode>,
    ) {
        let database = state.databases.get(&scope.path.database);
        let has_lost_entry = clone.delivered_entry.as_ref().is_some_and(|(branch, entry)| {
            let log = database.and_then(|database| database.branches.get(branch));
            log.is_some_and(|it| {
                !it.branch.contains_entry(self.storage.get_nodes(), entry).unwrap_or(false)
            })
        });
        self.last_seen.record_request(&scope.path, clone, has_lost_entry, refusal);
    }

    /// Records a clone of this database that is ahead of a restored backup, so that a retirement
    /// waits for its commits.
    fn record_mismatch(
        &self,
        state: &State,
        scope: &SyncScope,
        clone: Option<&CloneIdentity>,
        error: &ServerError,
    ) {
        let code = error.get_code();
        let id = state.find_database_id(&scope.path.database);
        if let Some(clone) =
            clone.filter(|_| code == ErrorCode::HistoryMismatch && id == scope.database_id)
        {
            // The entry of a pull is that of a store, whose clone then repeats the request without it.
            self.record_request(state, scope, clone, scope.pull.is_none().then_some(code));
        }
    }

    /// Counts `status`, and returns the class of the refusal if it is one.
    fn record_push_status(&self, status: &PushStatus, start_time: Instant) -> Option<ErrorCode> {
        self.metrics.push_duration.record(start_time.elapsed());
        let (counter, refusal) = match status {
            PushStatus::Accepted(_) => (&self.metrics.accepted_pushes, None),
            PushStatus::Conflicted(_) => {
                (&self.metrics.conflicted_pushes, Some(ErrorCode::Conflict))
            }
            PushStatus::VersionMismatch
            | PushStatus::RetiredVersion(_)
            | PushStatus::IrreproducibleMigration(_) => {
                (&self.metrics.version_refused_pushes, Some(ErrorCode::SchemaVersion))
            }
            PushStatus::Fenced { .. } => return None,
        };
        counter.add(1);
        refusal
    }

    /// Returns a current state. A waiting pull first waits until this node has a further entry.
    async fn read_pull_state(&self, scope: &SyncScope) -> Result<Arc<State>> {
        if let Some(pull) = scope.pull.as_ref().filter(|pull| pull.should_wait) {
            let has_entry = |state: &Arc<State>| {
                let last_index =
                    state.get_log(&scope.path).map(|log| get_last_index(&log.branch, pull));
                last_index.is_ok_and(|last_index| last_index > pull.after.index)
            };
            let mut states = self.states.watch_applied();
            let wait = async { states.wait_for(has_entry).await.is_ok() };
            drop(tokio::time::timeout(WAIT_TIMEOUT, wait).await);
        }
        // A removed or diverged node has entries too, and tokens that have since been revoked.
        self.states.read_current().await
    }

    /// Checks that the caller's database and last entry are the remote's. Returns the database ID.
    fn check_scope(&self, state: &State, scope: &SyncScope) -> Result<DatabaseId> {
        let (nodes, path) = (self.storage.get_nodes(), &scope.path);
        let after = scope.pull.as_ref().map(|pull| pull.after);
        let history = ExpectedHistory { database_id: scope.database_id, entry: after };
        state.require_history(nodes, path, &history)?;
        if let Some(entry) = scope.required_entry.filter(|it| Some(*it) != after) {
            state.get_log(path)?.require_entry(nodes, path, &entry)?;
        }
        Ok(state.get_database(&path.database)?.id)
    }

    async fn create_sync_reply(
        self: &Arc<Self>,
        state: Arc<State>,
        mut scope: SyncScope,
        push_status: Option<PushStatus>,
    ) -> Result<Bytes> {
        let (root, state) = self.lazy.pull_root(state, &scope.path, scope.root.take()).await?;
        let log = state.get_log(&scope.path)?;
        let tip = log.branch.get_tip();
        self.metrics.pulls.add(u64::from(scope.pull.is_some()));
        let is_cheap = scope.pull.iter().all(|pull| self.pages.is_pull_cheap(log, pull))
            && scope.resolvable_commits.len() <= MAX_INLINE_COMMIT_COUNT
            && scope.unreported_commits.is_empty()
            && scope.earlier_log.is_none();
        let create_reply = move |handler: &Self| {
            let log = state.get_log(&scope.path)?;
            let staged = state.find_active_upgrade(&scope.path);
            let dropped_rows = scope.earlier_log.map(|(earlier, ids)| {
                let history = &handler.storage.history;
                history.list_dropped_rows(&earlier.branch, &log.branch, &ids, MAX_DROPPED_ROW_COUNT)
            });
            let pulled_versions = scope.pull.iter().flat_map(|pull| {
                let newest = log.branch.get_version();
                let last = pull.max_version.map_or(newest, |version| version.min(newest));
                (log.branch.get_version_at(pull.after.index).0 + 1..=last.0).map(SchemaVersion)
            });
            let irreproducible_versions =
                handler.storage.history.list_copied_versions(&log.branch, pulled_versions)?;
            Ok(encode_reply(&SyncReply {
                database_id: state.get_database(&scope.path.database)?.id,
                branch_id: log.branch_id,
                push_status,
                dropped_rows: dropped_rows.transpose()?.unwrap_or_default(),
                tip,
                chain: log.branch.get_chain().to_vec(),
                first_live_version: log.branch.get_first_live_version(),
                irreproducible_versions,
                staged: staged.map(|upgrade| (upgrade.migration.version, upgrade.chain_hash)),
                pulled: scope
                    .pull
                    .map(|pull| handler.pages.pull_entries(log, &pull))
                    .transpose()?,
                receipt: handler.cluster.get_node()?.create_receipt().unwrap_or_default(),
                leader_address: root.as_ref().and(handler.cluster.get_node()?.get_leader_address()),
                root,
                script_status: scope.script_status,
                resolutions: handler.storage.history.list_plain_resolutions(
                    &log.branch,
                    &log.index,
                    &scope.resolvable_commits,
                    &scope.unreported_commits,
                )?,
            }))
        };
        match is_cheap {
            true => create_reply(self),
            false => run_blocking(self, create_reply).await,
        }
    }
}

/// Raises the clone's push epoch and looks its commits up in the same round, so that no attempt
/// that the lookup misses can be merged afterwards.
pub(super) async fn settle_commits(
    pipeline: &Pipeline,
    path: BranchPath,
    clone: CloneId,
    push_epoch: u64,
    commits: Vec<Parent>,
) -> Result<Settlement> {
    check_limit("commits", commits.len(), MAX_HASH_COUNT)?;
    let change = move |round: &mut Round| {
        let (history, log) = (round.history, round.state.get_log(&path)?);
        let mut accepted = Vec::new();
        for commit in commits {
            if history.contains_commit(&log.branch, &log.index, &commit)? {
                accepted.push(commit.get_id());
            }
        }
        let clones = &round.state.get_database(&path.database)?.clones;
        let known_epoch = clones.get_push_epoch(history.get_nodes(), &clone)?;
        let epoch = known_epoch.max(push_epoch.saturating_add(1));
        round.execute_command(Command::SetPushEpoch { database: path.database, clone, epoch })?;
        Ok(Settlement { accepted, push_epoch: epoch })
    };
    pipeline.submit_change(change).await
}
