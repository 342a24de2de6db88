//! Lets the remote resolve the plain conflicts of a sync, and reports that as the clone's own resolution.
//!
//! The clone stores nothing for it. If the reply is lost, the commits stay in doubt, and the push or the
//! pull that finds them in the remote's log reports their resolution.

use anabranch_history::resolve::WriteReport;
use anabranch_history::{Branch, Commit, LogTimeline, PushPolicy};

use super::exchange::Exchange;
use crate::commit_factory::CommitFactory;
use crate::storage::Update;
use crate::{ConflictPolicy, Result, WriteListing};

/// Returns what the remote needs to resolve by `policy`, if the upstream has the branch's pulled entries.
pub(super) fn create_push_policy(update: &Update, policy: ConflictPolicy) -> Option<PushPolicy> {
    let (ConflictPolicy::Choose(winner), branch) = (policy, &update.state.branch) else {
        return None;
    };
    let options = update.storage.get_options();
    (branch.progress.common_index == branch.published.index).then(|| PushPolicy {
        winner,
        author: options.get_author(),
        time: CommitFactory::new(options).get_time(),
        pulled_entry: branch.published,
    })
}

/// Adds `resolutions`, which the remote has made for the clone's commits, to the report.
pub(super) fn report_resolutions(exchange: &mut Exchange, resolutions: &[Commit]) -> Result<()> {
    let Exchange { update, report, unpulled_resolution_count, .. } = exchange;
    for commit in resolutions {
        if report.acknowledged_commits.contains(&commit.id()) {
            continue;
        }
        let writes = WriteReport::from_plain_resolution(commit);
        let listing = WriteListing::from_report(update.get_history(), update.get_head(), &writes)?;
        report.acknowledged_commits.push(commit.id());
        report.resolved_conflict_count += writes.count_discarded_rows();
        report.writes.append_listing(listing);
        *unpulled_resolution_count += 1;
    }
    Ok(())
}

/// Reports the resolutions that `mirror` has for those of `pending` that an unanswered push has delivered.
pub(super) fn report_missed_resolutions(
    exchange: &mut Exchange,
    mirror: &Branch,
    pending: &[Commit],
) -> Result<()> {
    if !exchange.update.state.branch.progress.has_commits_in_doubt() {
        return Ok(());
    }
    let history = exchange.update.get_history();
    let timeline = LogTimeline::for_commits(history, mirror, &[]);
    report_resolutions(exchange, &history.list_plain_resolutions(mirror, &timeline, pending)?)
}
