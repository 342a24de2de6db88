//! Sends commits in requests of a size that the remote accepts.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitContent, CommitKind, PushPolicy};
use anabranch_protocol::{PushStatus, SyncRequest};
use anabranch_table::{ChainHash, SchemaVersion};

use super::exchange::{Exchange, Interruption, StepResult};
use super::remote_resolution::{list_unreported_commits, record_push_outcome};
use super::round_trip::{PullTarget, ReceivedReply, make_round_trip};
use super::sent_commits::SentCommits;
use crate::Error;
use crate::pending::{Claim, PendingCommit, RequestSize};

/// What accompanies the commits of a push.
#[derive(Clone, Copy, Default)]
pub(super) struct PushPlan<'a> {
    /// Follows the last commit.
    pub claim: Option<&'a Claim>,
    /// The mirror whose entries the last request asks for.
    pub target: Option<&'a PullTarget>,
    /// Lets the remote resolve the conflicts of the last request. A later commit could end those of another
    /// one, so that has the policy only once it cannot grow any more.
    pub policy: Option<&'a PushPolicy>,
    /// The schema to push at, if that is not the clone's own.
    pub schema: Option<(SchemaVersion, ChainHash)>,
}

/// Pushes `pending` in order, until a request is refused, and returns the last reply. Sets
/// `has_unanswered_attempt` if an attempt may still reach the remote.
pub(super) fn push_batches(
    exchange: &mut Exchange,
    mut pending: &[PendingCommit],
    plan: PushPlan,
    has_unanswered_attempt: &mut bool,
) -> StepResult<ReceivedReply> {
    let (mut size, mut conflicted) = (RequestSize::new(pending), None);
    let mut batch_policy = None;
    loop {
        let (batch, rest) = pending.split_at(size.commit_count);
        let can_add_policy = plan.policy.is_some() && batch_policy.is_none();
        let policy = plan.policy;
        let plan = if rest.is_empty() {
            plan
        } else {
            PushPlan { schema: plan.schema, policy: batch_policy, ..PushPlan::default() }
        };
        let received = match push_batch(exchange, (batch, rest), plan, has_unanswered_attempt) {
            Err(Interruption::Failure(error)) if error.get_code() == ErrorCode::Limit => {
                match conflicted {
                    None if size.try_shrink() => continue,
                    None if plan.claim.is_none() => return Err(add_size_hint(error, batch).into()),
                    Some((commit_count, _)) if can_add_policy => {
                        (size.commit_count, batch_policy) = (commit_count, policy);
                        continue;
                    }
                    conflicted => return conflicted.map(|(_, it)| it).ok_or(error.into()),
                }
            }
            result => result?,
        };
        match (&received.reply.push_status, &mut exchange.remote.identity) {
            (Some(PushStatus::Accepted(_)), _) if !rest.is_empty() => {
                (pending, size, conflicted) = (rest, RequestSize::new(rest), None);
                batch_policy = None;
            }
            (Some(PushStatus::Conflicted(_)), _)
                if batch_policy.is_none() && size.try_grow(pending) =>
            {
                conflicted = Some((batch.len(), received));
            }
            (Some(PushStatus::Conflicted(_)), _) if can_add_policy && !rest.is_empty() => {
                (conflicted, batch_policy) = (Some((batch.len(), received)), policy);
            }
            (Some(PushStatus::Fenced { push_epoch }), Some(identity))
                if *push_epoch > identity.push_epoch =>
            {
                // A later settlement must cover the next attempt, so the epoch is saved before it.
                identity.push_epoch = *push_epoch;
                exchange.remote.record_contact(exchange.update);
            }
            _ => return Ok(received),
        }
    }
}

/// Adds a hint to `error`, with which a limit has refused `batch`, if that is one commit.
fn add_size_hint(error: Error, batch: &[PendingCommit]) -> Error {
    let ([pending], None) = (batch, error.get_hint()) else { return error };
    let id = pending.commit.id();
    let revision = match pending.commit.is_visible() {
        true => format!("{id:.12}~1"),
        false => "LAST_PUSHED_COMMIT".to_owned(),
    };
    let hint = format!(
        "if the commit is too large or meets too many other writes, run `anabranch pull`; \
         `anabranch reset {revision}` then keeps its changes and the later ones, and \
         `anabranch commit` records them in a form that fits; an operator can also raise the \
         nodes' limits"
    );
    Error::refuse_with_hint(ErrorCode::Limit, format!("commit {id:.12}: {error}"), hint)
}

/// Sends `batch`, which `rest` follows, in one request and records its outcome.
fn push_batch(
    exchange: &mut Exchange,
    (batch, rest): (&[PendingCommit], &[PendingCommit]),
    plan: PushPlan,
    has_unanswered_attempt: &mut bool,
) -> StepResult<ReceivedReply> {
    let mut request = create_request(exchange, batch, plan);
    request.commits.extend(announce_retractions(batch, rest));
    let visible = request.commits.iter().filter(|commit| commit.is_visible());
    let visible_ids: Vec<_> = visible.map(Commit::id).collect();
    let sent = SentCommits::mark_in_doubt(exchange.update, batch)?;
    // The marks are saved before the request leaves, also if the lock is kept.
    exchange.update.save_push_mark()?;

    let mut is_unanswered = false;
    let (result, must_restart) = exchange.run_unlocked(|remote, stores| {
        make_round_trip(remote, stores, request, plan.target, &mut is_unanswered)
    })?;

    *has_unanswered_attempt |= is_unanswered;
    if exchange.is_url_outdated() {
        return Err(Interruption::Restart);
    }
    match result.as_ref().map(|received| &received.reply.push_status) {
        Ok(Some(PushStatus::Accepted(entry))) => {
            sent.record_acceptance(exchange.update, *entry, must_restart)?;
            exchange.report.acknowledged_commits.extend(visible_ids);
        }
        _ if is_unanswered => exchange.update.state.record_unreported_pushes(),
        _ => sent.record_refusal(exchange.update, must_restart)?,
    }
    let received = match result {
        // The caller would send fewer commits, from a list that is out of date.
        Err(error) if must_restart && error.get_code() == ErrorCode::Limit => {
            return Err(Interruption::Restart);
        }
        result => result?,
    };
    exchange.report.record_dropped_rows(exchange.update, &received.reply.dropped_rows)?;
    record_push_outcome(exchange, batch, &received.reply)?;
    if must_restart { Err(Interruption::Restart) } else { Ok(received) }
}

/// Returns a commit that names the replaced commits of `batch` that `rest` retracts, without which
/// the remote refuses them as repetitions. It has the ID of one of them, so the remote skips it.
fn announce_retractions(batch: &[PendingCommit], rest: &[PendingCommit]) -> Option<Commit> {
    let ids: HashSet<_> = batch.iter().map(|pending| pending.commit.id()).collect();
    let originals = rest.iter().flat_map(|pending| &pending.commit.replaced_commits);
    let retracted = originals.filter(|it| it.writes_digest.is_none() && ids.contains(&it.id));
    let replaced_commits: Vec<_> = retracted.copied().collect();
    let missing = replaced_commits.first()?.id;
    let parents = batch.iter().find(|it| it.commit.id() == missing)?.commit.parents.clone();
    let kind = CommitKind::Graft { missing };
    Some(Commit::new(CommitContent { kind, parents, replaced_commits, ..CommitContent::default() }))
}

fn create_request(exchange: &Exchange, batch: &[PendingCommit], plan: PushPlan) -> SyncRequest {
    let claimed = plan.claim.into_iter().flat_map(Claim::list_commits);
    let commits: Vec<_> = batch.iter().map(AsRef::as_ref).chain(claimed).cloned().collect();
    let mut clone = exchange.remote.identity.clone();
    if let (Some(identity), Some(schema)) = (&mut clone, plan.schema) {
        (identity.version, identity.chain_hash) = schema;
    }
    SyncRequest {
        // A restored remote can have the parents of the commits behind a graft, without their ancestors.
        required_entry: exchange.update.state.branch.get_last_upstream_entry(),
        clone,
        commits,
        claim_guard: plan.claim.map(|claim| claim.guard.clone()),
        policy: plan.policy.cloned().map(Box::new),
        unreported_commits: list_unreported_commits(exchange),
        ..SyncRequest::default()
    }
}
