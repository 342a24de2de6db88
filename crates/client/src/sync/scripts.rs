//! Sends a request for scripts, pulls its commits, and settles one that is in doubt.

use anabranch_base::ErrorCode;
use anabranch_protocol::{
    RequestId, ScriptOutcome, ScriptRequest, ScriptStatus, SyncReply, SyncRequest,
};
use anabranch_sql::{ScriptFailure, SqlError};

use super::exchange::{Exchange, Interruption, LockPolicy, StepResult};
use super::other_remotes::select_upstream;
use super::pull::pull_entries;
use super::round_trip::{FetchedMirror, PullTarget, ReceivedReply, make_round_trip};
use super::upstream::Attachment;
use super::{PushOptions, push_or_stop};
use crate::connections::ConnectionCache;
use crate::outcomes::{ReportScope, wait_for_earlier_sessions};
use crate::remote::{create_identity, require_same_version};
use crate::requests::{FinishedScript, RecordedRequest, ScriptBatch, lock_settlements, lock_slot};
use crate::sql::require_branch;
use crate::storage::{CloneStorage, Update, Upstream, Workspace};
use crate::{ConflictPolicy, Error, Result, SyncReport, VersionError};

/// How often a request gets a new ID because the remote has refused the previous one.
const MAX_RENEWAL_COUNT: usize = 3;

/// One call of [`run_scripts`].
struct RequestRun {
    batch: ScriptBatch,
    /// Whether the clone's saved state may have the request.
    is_recorded: bool,
    /// The outcomes, or the error with which the remote has refused all attempts.
    result: Result<Vec<ScriptOutcome>>,
    /// The error of a script that the remote refused for its version.
    version_error: Option<VersionError>,
}

/// Has the leader run the scripts of `batch` after the clone's commits, and returns the result of each.
pub(crate) fn run_scripts(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    batch: ScriptBatch,
) -> Result<Vec<Result<FinishedScript>>> {
    let _lock = lock_slot(storage, batch.slot)?;
    let mut run =
        RequestRun { batch, is_recorded: false, result: Ok(Vec::new()), version_error: None };
    let update = Update::begin(storage)?;
    run.check_clone(&update)?;
    update.require_no_request_in_doubt()?;
    let _running = update.mark_request_running(run.batch.slot)?;
    let report = Exchange::run_operation(update, connections, None, LockPolicy::Release, |it| {
        run.make_request(it)
    });
    let report =
        report.map_err(|error| if run.is_recorded { error.into_in_doubt() } else { error })?;
    let version_hint = run.version_error.map(Error::from).map(|it| (it.to_string(), it.get_hint()));
    let convert_outcome = |outcome: ScriptOutcome| match (outcome, &version_hint) {
        (Ok((output, commit)), _) => {
            let mut report = report.clone();
            report.acknowledged_commits.extend(commit);
            Ok(FinishedScript { output, commit, report })
        }
        (Err(ScriptFailure::Other(code @ ErrorCode::SchemaVersion, _)), Some((message, hint))) => {
            Err(Error::Refused { code, message: message.clone(), hint: hint.clone() })
        }
        (Err(failure), _) => Err(convert_failure(failure)),
    };
    Ok(run.result?.into_iter().map(convert_outcome).collect())
}

fn convert_failure(failure: ScriptFailure) -> Error {
    let ScriptFailure::Other(code, message) = failure else {
        return SqlError::from(failure).into();
    };
    let hint = match code {
        ErrorCode::Limit => {
            "add an index for its search or divide it; a claim with --push has wider limits"
        }
        ErrorCode::RowCountMismatch => {
            "nothing was committed; repeat it when the rows have changed"
        }
        _ => return Error::refuse(code, message),
    };
    Error::refuse_with_hint(code, message, hint)
}

impl RequestRun {
    fn check_clone(&self, update: &Update) -> Result<()> {
        require_branch(update, self.batch.target.branch_name.as_deref())?;
        let ((expected, chain_hash), local) = (self.batch.target.version, update.get_version());
        if chain_hash != update.get_head().get_chain_hash() {
            return Err(VersionError::Unexpected { local, expected }.into());
        }
        update.require_no_claim("run a script on the remote")?;
        update.require_clean("a script for the remote")
    }

    fn make_request(&mut self, exchange: &mut Exchange) -> Result<()> {
        exchange.run_with_restarts(|exchange| {
            self.check_clone(exchange.update)?;
            let is_remote_empty = select_upstream(exchange, Attachment::Push)?;
            if is_remote_empty || exchange.update.has_unacknowledged_commits() {
                push_or_stop(exchange, PushOptions::default())?;
            }
            Ok(())
        })?;
        let mut min_sequence = 0;
        for _ in 0..=MAX_RENEWAL_COUNT {
            let Some(next_sequence) = self.send_request(exchange, min_sequence)? else {
                return Ok(());
            };
            min_sequence = next_sequence;
        }
        self.result =
            Err(Error::refuse(ErrorCode::Unavailable, "the remote refused the request's ID"));
        Ok(())
    }

    /// Records and sends the request. It fails if that stays in doubt, and returns the smallest
    /// sequence of a new request if the remote has certainly not run this one.
    fn send_request(&mut self, exchange: &mut Exchange, min_sequence: u64) -> Result<Option<u64>> {
        let request = self.record_request(exchange, min_sequence)?;
        let range = exchange.update.get_pull_range([]);
        let (target, mut is_unanswered) = (PullTarget::new(exchange.update, range, false)?, false);
        let (result, must_restart) = exchange.run_unlocked(|remote, stores| {
            make_round_trip(remote, stores, request, Some(&target), &mut is_unanswered)
        })?;
        let ReceivedReply { mut reply, fetched } = match result {
            Err(error) if !is_unanswered && error.get_code() != ErrorCode::Unavailable => {
                exchange.update.set_request(self.batch.slot, None)?;
                self.result = Err(error);
                return Ok(None);
            }
            result => result?,
        };
        let pull = |exchange: &mut Exchange, reply: &SyncReply| {
            pull_reply(exchange, reply, fetched.transpose()?, must_restart)
        };
        match take_status(&mut reply, self.batch.scripts.len())? {
            ScriptStatus::Finished(outcomes) => {
                let count =
                    outcomes.iter().flatten().filter(|(_, commit)| commit.is_some()).count();
                // A script that assigns the remote's current values makes no commit, but the clone may
                // have older ones.
                let requires_pull = outcomes.iter().flatten().any(|(output, _)| {
                    output.changed_row_count > 0 || self.batch.target.requires_pull
                });
                // A caller that waits for the next commit after a failure must not miss one.
                if count > 0 || requires_pull {
                    pull(exchange, &reply)?;
                }
                let pulled_count = &mut exchange.report.pulled_commit_count;
                *pulled_count = pulled_count.saturating_sub(count as u64);
                if let Err(Error::SchemaVersion(error)) =
                    require_same_version(exchange.update.get_head(), &reply.chain)
                {
                    self.version_error = Some(error);
                }
                exchange.update.record_script_outcomes(self.batch.slot, outcomes.clone())?;
                self.result = Ok(outcomes);
                Ok(None)
            }
            ScriptStatus::Forgotten { .. } if is_unanswered => {
                Err(SqlError::from(create_forgotten_failure()).into())
            }
            ScriptStatus::Forgotten { next_sequence } => {
                pull(exchange, &reply)?;
                exchange.update.set_request(self.batch.slot, None)?;
                Ok(Some(next_sequence))
            }
        }
    }

    fn record_request(
        &mut self,
        exchange: &mut Exchange,
        min_sequence: u64,
    ) -> Result<SyncRequest> {
        let (update, (version, chain_hash)) = (&mut *exchange.update, self.batch.target.version);
        let (options, required_entry) =
            (update.storage.get_options(), update.state.branch.get_last_upstream_entry());
        let mut clone = update.state.id;
        clone.0[0] ^= self.batch.slot as u8;
        let id = RequestId {
            clone,
            sequence: update.state.ancestry.generation.max(min_sequence),
            nonce: options.file_system.generate_nonce(),
        };
        let request = ScriptRequest {
            id,
            last_entry: required_entry.unwrap_or_default(),
            branch_id: update.state.branch.upstream.as_ref().and_then(|it| it.branch_id),
            is_repeated: false,
            version,
            chain_hash,
            author: options.get_author(),
            scripts: self.batch.scripts.clone(),
        };
        let Upstream { remote: remote_name, branch: branch_name, .. } =
            exchange.remote.upstream.clone();
        let reservations = self.batch.reservations.iter();
        let tickets = reservations.map(|it| it.issue_ticket(&mut update.state)).collect();
        let record =
            RecordedRequest { remote_name, branch_name, request: request.clone(), tickets };
        let previous = update.state.delivery.request_in_doubt;
        update.set_request(self.batch.slot, Some(record))?;
        // The operation saves the state again when it ends, so that must not have an unsent request.
        update.save().inspect_err(|_| update.state.delivery.request_in_doubt = previous)?;
        self.is_recorded = true;
        Ok(SyncRequest { required_entry, scripts: Some(request.into()), ..SyncRequest::default() })
    }
}

/// Pulls at least the entries of `reply`. `must_restart` says that `fetched` may be older than the clone.
fn pull_reply(
    exchange: &mut Exchange,
    reply: &SyncReply,
    mut fetched: Option<Box<FetchedMirror>>,
    mut must_restart: bool,
) -> Result<()> {
    let pull = |exchange: &mut Exchange| -> StepResult<()> {
        let fetched = fetched.take();
        if std::mem::take(&mut must_restart) {
            return Err(Interruption::Restart);
        }
        let state = &exchange.update.state.branch;
        if fetched.is_none()
            && state.progress.common_index.min(state.published.index) >= reply.tip.index
        {
            return Ok(());
        }
        pull_entries(exchange, fetched, ConflictPolicy::Stop, None)
    };
    match exchange.run_with_restarts(pull) {
        // The commits precede the remote's upgrade, so they have been pulled.
        Err(Error::SchemaVersion(VersionError::Older { .. })) => Ok(()),
        result => result,
    }
}

fn take_status(reply: &mut SyncReply, script_count: usize) -> Result<ScriptStatus> {
    let is_complete = |status: &ScriptStatus| match status {
        ScriptStatus::Finished(outcomes) => outcomes.len() == script_count,
        ScriptStatus::Forgotten { .. } => true,
    };
    reply.script_status.take().filter(is_complete).ok_or_else(|| {
        Error::refuse(ErrorCode::Corrupt, "the remote's reply lacks the outcome of a script")
    })
}

fn create_forgotten_failure() -> ScriptFailure {
    let message = "the remote no longer knows whether it ran the script, so check the rows";
    ScriptFailure::new(ErrorCode::InDoubt, message)
}

/// Runs `sync` on `update`, records the outcomes of the requests in doubt, and adds those of its own
/// requester to the report. The requests stay in doubt if the sync fails.
pub(super) fn settle_request(
    update: Update,
    connections: &ConnectionCache,
    sync: impl FnOnce(Update) -> Result<SyncReport>,
) -> Result<SyncReport> {
    let update = wait_for_earlier_sessions(update)?;
    if update.state.delivery.request_in_doubt.is_none() {
        return sync(update);
    }
    let storage = update.storage.clone();
    drop(update);
    let lock = lock_settlements(&storage)?;
    let update = Update::begin(&storage)?;
    let records = update.list_requests_in_doubt()?;
    if records.is_empty() {
        drop(lock);
        return sync(update);
    }
    let workspace = Workspace::clone(&update);
    drop(update);
    let mut settled = Vec::new();
    for (slot, record) in records {
        settled.push((slot, repeat_request(&workspace, connections, record)?));
    }
    let mut report = sync(Update::begin(&storage)?)?;
    let mut update = Update::begin(&storage)?;
    for (slot, outcomes) in settled {
        let count = outcomes.iter().flatten().filter(|(_, commit)| commit.is_some()).count();
        report.pulled_commit_count = report.pulled_commit_count.saturating_sub(count as u64);
        update.record_script_outcomes(slot, outcomes)?;
    }
    report.add_records(&mut update, ReportScope::Sync)?;
    update.finish().map(|()| report)
}

fn repeat_request(
    workspace: &Workspace,
    connections: &ConnectionCache,
    record: RecordedRequest,
) -> Result<Vec<ScriptOutcome>> {
    let (Workspace { stores, state, .. }, upstream) =
        (workspace, Upstream::new(&record.remote_name, &record.branch_name));
    let mut remote = connections.get_anonymous_branch(stores, state, upstream)?;
    remote.identity = Some(create_identity(workspace, &record.remote_name)?);
    let script_count = record.request.scripts.len();
    let scripts = Some(ScriptRequest { is_repeated: true, ..record.request }.into());
    let status = match remote.send_request(stores, SyncRequest { scripts, ..Default::default() }) {
        Ok(mut response) => take_status(&mut response.reply, script_count)?,
        // The branch or the database is deleted, or the token may not write to it. With a token that
        // may not read either, the sync fails too, and the request stays recorded.
        Err(error)
            if matches!(
                error.get_code(),
                ErrorCode::NotFound | ErrorCode::HistoryMismatch | ErrorCode::Unauthorized
            ) =>
        {
            ScriptStatus::Forgotten { next_sequence: 0 }
        }
        Err(error) => return Err(error.into()),
    };
    Ok(match status {
        ScriptStatus::Finished(outcomes) => outcomes,
        ScriptStatus::Forgotten { .. } => vec![Err(create_forgotten_failure()); script_count],
    })
}
