//! Claims, and settling commits that are in doubt.
//!
//! While a new claim waits for the remote, it holds a lock of its own in place of the clone's. Other writers
//! wait for that too, because they must read the rows that it writes. `sql::running_claim` has the exception.

use std::collections::HashSet;
use std::time::Duration;

use anabranch_base::ErrorCode;
use anabranch_history::{ClaimGuard, CommitId, CommitKind, ConflictKind, EntryReference};
use anabranch_protocol::PushStatus;
use anabranch_sql::{ReadLog, ReadSet, ResultSet};

use super::batches::{PushPlan, push_batches};
use super::exchange::{Exchange, Interruption, LockPolicy, StepResult};
use super::other_remotes::select_upstream;
use super::pull::pull_entries;
use super::upstream::Attachment;
use crate::commit::check_message_length;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::outcomes::{ClaimLoss, Receipt};
use crate::pending::{Claim, PendingCommit};
use crate::remote::create_version_error;
use crate::storage::{CloneLock, Update, Workspace};
use crate::{ConflictPolicy, Error, Result, SyncReport, VersionError};

/// A writer that tests whether a claim is running holds the claims' lock for a moment.
const CLAIM_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

impl Update {
    /// Pushes the working set of `edited`, a copy of this clean workspace, as a claim. The clone
    /// takes its changes only if the remote acknowledges it. `matches` and `read_set` describe the
    /// transaction that made them. Also returns the commit, unless the claim matched no row.
    pub(crate) fn push_as_claim(
        mut self,
        connections: &ConnectionCache,
        edited: Workspace,
        matches: &ReadLog,
        read_set: ReadSet,
        message: &str,
        result_set: Option<ResultSet>,
    ) -> Result<(Option<CommitId>, SyncReport)> {
        check_message_length(message)?;
        let content = CommitFactory::new(self.storage.get_options()).describe_commit(
            edited.get_head(),
            CommitKind::Claim,
            message,
        );
        let commit = edited.create_commit(content)?;
        let stashed = edited.get_working_set().get_stashed_commits().to_vec();
        let commits = [&stashed, std::slice::from_ref(&commit)].concat();
        if commits.iter().any(|commit| !commit.list_trees().is_empty()) {
            let message = format!(
                "a claim changes at most {} rows of a table",
                anabranch_history::BULK_ROW_COUNT
            );
            return Err(Error::refuse(ErrorCode::Limit, message));
        }
        let guard =
            ClaimGuard::new(self.get_history(), self.get_head(), &commits, matches, read_set)?;
        let (storage, reservation) = (self.storage.clone(), self.storage.reserve_outcome()?);
        let claim = Claim {
            ticket: reservation.issue_ticket(&mut self.state),
            result_set,
            stashed,
            commit,
            guard,
            local_tables: [self.get_local_tables(), edited.get_local_tables()],
        };
        let id = claim.guard.has_matched_rows.then(|| claim.commit.id());
        // No root pins the chunks of `edited` while the clone's lock is released.
        let _guards = self.stores.begin_write()?;
        let claim_lock = CloneLock::lock_claims(&self.stores, CLAIM_LOCK_TIMEOUT)?;
        self.is_claiming = true;
        let result =
            Exchange::run_operation(self, connections, None, LockPolicy::Keep, |exchange| {
                exchange.update.state.delivery.claim_in_doubt =
                    Some(exchange.update.stores.get_nodes().put_object(&claim, &[])?);
                let result = exchange.run_with_restarts(|exchange| {
                    select_upstream(exchange, Attachment::Push)?;
                    let pending = exchange.update.list_unacknowledged_commits()?;
                    if claim_lock.is_some() {
                        exchange.lock_policy = LockPolicy::Release;
                    }
                    let result = push_claim(exchange, &pending, &claim, Some(&edited));
                    exchange.lock_policy = LockPolicy::Keep;
                    // A restart would take an unanswered attempt for none, so the claim stays in doubt.
                    result.map_err(|interruption| match interruption {
                        Interruption::Restart => create_concurrent_change_error("the claim").into(),
                        failure => failure,
                    })
                });
                drop(claim_lock);
                let is_overtaken = exchange.has_seen_change && id.is_some();
                let result =
                    result.and_then(|()| if is_overtaken { pull_claim(exchange) } else { Ok(()) });
                // Any other error is a refusal of the whole request, so nothing was delivered.
                let is_open = |error: &Error| match error {
                    Error::Remote(error) => {
                        error.may_have_been_delivered()
                            || error.get_code() == ErrorCode::Unavailable
                    }
                    _ => true,
                };
                let has_won =
                    id.is_some_and(|it| exchange.report.acknowledged_commits.contains(&it));
                if let Err(error) = &result
                    && !is_open(error)
                    && !has_won
                    && exchange.update.state.delivery.claim_in_doubt.is_some()
                {
                    let loss = Some(ClaimLoss::from_error(error));
                    exchange.update.settle_claim(&claim, loss).map_err(Error::into_in_doubt)?;
                }
                let may_have_won =
                    exchange.update.state.delivery.claim_in_doubt.is_some() || has_won;
                result.map_err(|error| if may_have_won { error.into_in_doubt() } else { error })
            });
        match result {
            Ok(mut report) => {
                report.outcome_ids.push(reservation.get_id());
                storage.deliver_outcomes(vec![reservation], false);
                Ok((id, report))
            }
            Err(error @ Error::InDoubt(_)) => Err(reservation.add_id_to(error)),
            // The caller may run a stale claim again, so this loss must not wait for its output. A claim
            // without a record has had no effect either.
            Err(error) => {
                Receipt::new(&storage, vec![reservation]).confirm();
                Err(error)
            }
        }
    }

    /// Learns from the remote which commits in doubt it has, and makes sure that it never accepts
    /// the others from an earlier attempt. Other processes can change the clone meanwhile.
    pub(crate) fn settle_commits(&mut self, connections: &ConnectionCache) -> Result<()> {
        self.settle_without_pull(connections)?;
        let Some(claim) = self.read_claim()? else { return Ok(()) };
        Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!(
                "the remote has accepted the claim {:.12}, whose rows this clone lacks",
                claim.commit.id()
            ),
            "run `anabranch pull` and resolve any conflict, then repeat the command",
        ))
    }

    /// Like [`Update::settle_commits`], but an accepted claim with local writes stays recorded.
    fn settle_without_pull(&mut self, connections: &ConnectionCache) -> Result<()> {
        let (name, upstream) = (self.state.branch_name.clone(), self.state.branch.upstream.clone());
        let require_same_branch =
            |update: &Update| match (&update.state.branch_name, &update.state.branch.upstream)
                == (&name, &upstream)
            {
                true => Ok(()),
                false => Err(create_concurrent_change_error("the command")),
            };
        let fences = self.request_fences(connections, &name, None)?;
        if self.state.has_push_in_doubt() {
            let remote = upstream.as_ref().map(|upstream| upstream.remote.as_str());
            let mut exchange = Exchange::new(self, connections, remote, LockPolicy::Release)?;
            let result = exchange.run_with_restarts(|exchange| {
                require_same_branch(exchange.update)?;
                settle_pushes(exchange).map(drop)
            });
            if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Unauthorized) {
                self.state.delivery.record_unauthorized_settlement();
                self.save()?;
            }
            result?;
            self.save()?;
        }
        require_same_branch(self)?;
        self.fence_unsettled_pushes(connections, &name, &fences)
    }

    /// Like [`Update::settle_without_pull`], before `command` discards commits. It fails if another
    /// process has written meanwhile, because the user did not ask to discard those writes.
    pub(crate) fn settle_before_discard(
        &mut self,
        connections: &ConnectionCache,
        command: &str,
    ) -> Result<()> {
        let get_work = |update: &Self| {
            (
                update.get_head().get_tip(),
                update.state.working_set,
                update.state.migration.is_some(),
            )
        };
        let work = get_work(self);
        self.settle_without_pull(connections)?;
        if get_work(self) == work { Ok(()) } else { Err(create_concurrent_change_error(command)) }
    }
}

fn create_concurrent_change_error(operation: &str) -> Error {
    Error::refuse_with_hint(
        ErrorCode::Cancelled,
        format!("another process changed the clone while {operation} waited for the remote"),
        "check `anabranch status` and `anabranch log`, then repeat the command",
    )
}

/// Gives the clone the rows of an accepted claim that other writers have overtaken.
fn pull_claim(exchange: &mut Exchange) -> Result<()> {
    match exchange.run_with_restarts(|it| pull_entries(it, None, ConflictPolicy::Stop, None)) {
        // The claim precedes the remote's upgrade, so it has been pulled.
        Err(Error::SchemaVersion(VersionError::Older { .. })) => Ok(()),
        result => result,
    }
}

/// Pushes `pending` and `claim` together. `edited` has the claim as its working set, if this
/// is the claim's first push. Otherwise a refusal is only recorded, because the claim can be another
/// requester's.
pub(super) fn push_claim(
    exchange: &mut Exchange,
    pending: &[PendingCommit],
    claim: &Claim,
    edited: Option<&Workspace>,
) -> StepResult<()> {
    let (plan, mut has_earlier_attempt) =
        (PushPlan { claim: Some(claim), ..PushPlan::default() }, edited.is_none());
    let reply = push_batches(exchange, pending, plan, &mut has_earlier_attempt)?.reply;
    let refusal = match reply.push_status {
        Some(PushStatus::Accepted(_)) => None,
        Some(PushStatus::Conflicted(conflicts)) => Some(match conflicts.into_iter().next() {
            Some(first)
                if matches!(first.kind, ConflictKind::StaleRead | ConflictKind::KeyCollision) =>
            {
                Error::ClaimStale(first.message)
            }
            Some(first) => Error::ClaimLost(first.message),
            None => {
                Error::ClaimLost("it follows a commit whose writes the remote already has".into())
            }
        }),
        Some(PushStatus::RetiredVersion(_) | PushStatus::IrreproducibleMigration(_)) => {
            Some(Error::refuse_with_hint(
                ErrorCode::SchemaVersion,
                "the claim follows a commit of an old schema version that cannot be delivered",
                "run `anabranch sync`, then repeat the command",
            ))
        }
        _ => Some(create_version_error(exchange.update.get_head(), &reply.chain)),
    };
    if let Some(refusal) = refusal
        && (!has_earlier_attempt || !settle_pushes(exchange)?.contains(&claim.commit.id()))
    {
        exchange.update.settle_claim(claim, Some(ClaimLoss::from_error(&refusal)))?;
        return if edited.is_some() { Err(refusal.into()) } else { Ok(()) };
    }
    let is_logged = claim.guard.has_matched_rows;
    exchange.report.acknowledged_commits.retain(|id| is_logged || *id != claim.commit.id());
    let Some(edited) = edited.filter(|_| is_logged && !exchange.has_seen_change) else {
        // The next pull brings the claim's rows, if it has any.
        return Ok(exchange.update.record_claim_acceptance()?);
    };
    exchange.update.settle_claim(claim, None)?;
    *exchange.update.edit_working_set() = edited.get_working_set().clone();
    exchange.update.append_commit(claim.commit.clone())?;
    let end_position = exchange.update.get_head().get_end_position();
    exchange
        .update
        .mark_acknowledged(&[PendingCommit { commit: claim.commit.clone(), end_position }]);
    Ok(())
}

/// A claim is checked at its own version only, so one from before a migration is not sent again.
pub(super) fn settle_outdated_claim(exchange: &mut Exchange) -> StepResult<()> {
    let chain_hash = exchange.update.get_head().get_chain_hash();
    let claim = exchange.update.read_claim()?.filter(|claim| claim.commit.chain_hash != chain_hash);
    let Some(claim) = claim else { return Ok(()) };
    if settle_pushes(exchange)?.contains(&claim.commit.id()) {
        return Ok(());
    }
    let loss = ClaimLoss::new("the clone migrated before the remote received it");
    Ok(exchange.update.settle_claim(&claim, Some(loss))?)
}

/// Returns the unacknowledged commits that the remote has, and the claim if it has that.
pub(super) fn settle_pushes(exchange: &mut Exchange) -> StepResult<HashSet<CommitId>> {
    let settlement = request_settlement(exchange)?;
    record_settlement(exchange, settlement)
}

/// The remote's answer about the commits in doubt.
struct Settlement {
    pending: Vec<PendingCommit>,
    accepted: HashSet<CommitId>,
    /// An entry that has the `accepted` commits together with their ancestors.
    tip: Option<EntryReference>,
}

fn request_settlement(exchange: &mut Exchange) -> StepResult<Settlement> {
    let claim = exchange.update.read_claim()?;
    let pending = exchange.update.list_unacknowledged_commits()?;
    let mut commits: Vec<_> = pending.iter().map(|pending| pending.commit.to_parent()).collect();
    commits.extend(claim.iter().map(|claim| claim.commit.to_parent()));
    let last_entry = exchange.update.state.branch.get_last_upstream_entry();
    // A push that this request does not fence has saved a newer epoch, which causes a restart.
    let (accepted, tip) = exchange.call_remote(|remote, stores| {
        let accepted = remote.settle_commits(&commits)?;
        match (!accepted.is_empty()).then(|| remote.request_tip(stores, last_entry)).transpose() {
            // A restored remote can have the commits behind a graft, without their ancestors. They
            // then stay unacknowledged, and the branch still requires the entry that was lost.
            Err(error) if error.get_code() == ErrorCode::HistoryMismatch => Ok((accepted, None)),
            tip => Ok((accepted, tip?)),
        }
    })?;
    exchange.remote.record_contact(exchange.update);
    Ok(Settlement { pending, accepted, tip })
}

fn record_settlement(
    exchange: &mut Exchange,
    settlement: Settlement,
) -> StepResult<HashSet<CommitId>> {
    let (Settlement { pending, accepted, tip }, claim) =
        (settlement, exchange.update.read_claim()?);
    if let Some(tip) = tip {
        exchange.update.state.branch.progress.set_acknowledging_entry(tip);
    }
    // A later commit can have arrived without the earlier ones, through another branch.
    let delivered =
        pending.iter().take_while(|it| tip.is_some() && accepted.contains(&it.commit.id()));
    let delivered = &pending[..delivered.count()];
    exchange.update.mark_acknowledged(delivered);
    let visible = delivered.iter().filter(|pending| pending.commit.is_visible());
    exchange.report.acknowledged_commits.extend(visible.map(|pending| pending.commit.id()));
    exchange.update.state.branch.progress.mark_settled();
    match claim {
        Some(claim) if accepted.contains(&claim.commit.id()) => {
            exchange.report.acknowledged_commits.push(claim.commit.id());
            exchange.update.record_claim_acceptance()?;
        }
        Some(claim) => {
            let loss = ClaimLoss::new("the remote had not accepted it when the clone settled it");
            exchange.update.settle_claim(&claim, Some(loss))?;
        }
        None => {}
    }
    Ok(accepted)
}
