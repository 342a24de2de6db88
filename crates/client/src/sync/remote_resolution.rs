//! Lets the remote resolve the plain conflicts of a sync, and reports that as the clone's own resolution.
//!
//! An answered push records it as an outcome. The last commit of an unanswered one stays in the clone's state,
//! even after its doubt has ended, until a sync, a push or a pull has asked the remote for its resolution.

use anabranch_history::resolve::WriteReport;
use anabranch_history::{Commit, CommitId, PushPolicy};
use anabranch_protocol::{PushStatus, SyncReply, SyncRequest};

use super::exchange::Exchange;
use crate::commit_factory::CommitFactory;
use crate::pending::PendingCommit;
use crate::storage::{MAX_UNREPORTED_COUNT, Update};
use crate::{ConflictPolicy, Result, WriteListing};

/// Returns what the remote needs to resolve by `policy`, if the upstream has the branch's pulled entries.
pub(super) fn create_push_policy(update: &Update, policy: ConflictPolicy) -> Option<PushPolicy> {
    let (ConflictPolicy::Choose(winner), branch) = (policy, &update.state.branch) else {
        return None;
    };
    let options = update.storage.get_options();
    let unreported = update.state.delivery.list_unreported_commits(branch.upstream.as_ref()?);
    let has_pulled_entries = branch.progress.common_index == branch.published.index;
    (has_pulled_entries && unreported.len() < MAX_UNREPORTED_COUNT).then(|| PushPolicy {
        winner,
        author: options.get_author(),
        time: CommitFactory::new(options).get_time(),
        pulled_entry: branch.published,
    })
}

/// Returns the last commits of the unanswered pushes whose resolutions `exchange` is to report.
pub(super) fn list_unreported_commits(exchange: &Exchange) -> Vec<CommitId> {
    match exchange.is_reported {
        true => exchange.update.state.delivery.list_unreported_commits(&exchange.remote.upstream),
        false => Vec::new(),
    }
}

/// Reports the resolutions of `reply`, which answers the push of `batch`.
pub(super) fn record_push_outcome(
    exchange: &mut Exchange,
    batch: &[PendingCommit],
    reply: &SyncReply,
) -> Result<()> {
    // After a refusal the commits stay in doubt, so a later request asks again.
    if !matches!(reply.push_status, Some(PushStatus::Accepted(_))) {
        return Ok(());
    }
    exchange.unpulled_resolution_count += report_resolutions(exchange, &reply.resolutions)?;
    if exchange.is_reported {
        let ids = Vec::from_iter(batch.iter().map(|pending| pending.commit.id()));
        exchange.update.state.delivery.record_report(&exchange.remote.upstream, &ids);
    }
    Ok(())
}

/// Reports the resolutions of the unanswered pushes whose doubt has ended without a further push.
pub(super) fn report_missed_resolutions(exchange: &mut Exchange) -> Result<()> {
    let ids = list_unreported_commits(exchange);
    if ids.is_empty() || exchange.update.state.branch.progress.has_commits_in_doubt() {
        return Ok(());
    }
    let request = SyncRequest { unreported_commits: ids.clone(), ..SyncRequest::default() };
    // The command has succeeded, so a failed request leaves the report to the next one.
    if let (Ok(response), false) =
        exchange.run_unlocked(|it, stores| it.send_request(stores, request))?
    {
        let later_writes = std::mem::take(&mut exchange.report.writes);
        let result = report_resolutions(exchange, &response.reply.resolutions);
        exchange.report.add_resolution(0, later_writes);
        result?;
        exchange.update.state.delivery.record_report(&exchange.remote.upstream, &ids);
    }
    Ok(())
}

/// Adds those of `resolutions` to the report that it lacks, and returns their number.
fn report_resolutions(exchange: &mut Exchange, resolutions: &[Commit]) -> Result<u64> {
    let (Exchange { update, report, reported_resolutions, .. }, mut added_count) = (exchange, 0);
    for commit in resolutions {
        if !reported_resolutions.insert(commit.id()) {
            continue;
        }
        let writes = WriteReport::from_plain_resolution(commit);
        let listing = WriteListing::from_report(update.get_history(), update.get_head(), &writes)?;
        report.acknowledged_commits.push(commit.id());
        report.record_resolution(update, writes.count_discarded_rows(), listing)?;
        added_count += 1;
    }
    Ok(added_count)
}
