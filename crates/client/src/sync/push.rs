//! Delivering commits.
//!
//! A commit is marked as in doubt before it is sent, and stays so until a push status excludes
//! every earlier attempt. Pushing it again is always safe, because the remote skips known commits.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, CommitKind, Conflict, ConflictKind, EntryReference, LogTimeline};
use anabranch_mirror::VersionRange;
use anabranch_protocol::{DEFAULT_BRANCH, PushStatus};
use anabranch_store::ChunkHash;
use anabranch_table::SchemaVersion;

use super::batches::{PushPlan, push_batches};
use super::claim::{push_claim, settle_outdated_claim, settle_pushes};
use super::exchange::{Exchange, Interruption, StepResult};
use super::other_remotes::select_upstream;
use super::remote_resolution::create_push_policy;
use super::remote_upgrade::{UpgradeMode, upgrade_remote};
use super::round_trip::{FetchedMirror, PullTarget, ReceivedReply};
use super::upstream::Attachment;
use crate::ConflictPolicy;
use crate::pending::PendingCommit;
use crate::remote::{create_version_error, require_same_version};
use crate::storage::Workspace;

/// The settings of a push.
#[derive(Clone, Copy, Debug, Default)]
pub struct PushOptions<'a> {
    /// The remote. By default `origin`, or else the first one that was added.
    pub remote: Option<&'a str>,
    /// What to do with migrations that the remote lacks. Upgrading needs an admin token.
    pub upgrade: UpgradeMode,
    /// How long the remote delays a switch for stores that build the version. By default 30 minutes.
    pub store_timeout: Option<std::time::Duration>,
    /// Whether to push again the commits that the remote lost in a restore from a backup.
    pub recovers_lost_commits: bool,
}

/// The outcome of a push that did not fail.
pub(super) enum PushResult {
    /// The mirror is present if the reply had its entries.
    Accepted(Option<Box<FetchedMirror>>),
    /// A pull resolves the conflicts, or takes an undeliverable commit out of the branch.
    Refused(Refusal),
}

/// The remote's answer to commits that it did not accept.
pub(super) struct Refusal {
    /// The conflicts that a pull must treat as open, even if it does not find them itself.
    pub conflicts: Vec<Conflict>,
    /// The last entry of the branch when the commits were read.
    pub tip: EntryReference,
    /// If `conflicts` are those of the uncommitted changes, the working set that has them.
    pub working_set: Option<ChunkHash>,
    /// The mirror, if the refusal had its entries.
    pub fetched: Option<Box<FetchedMirror>>,
}

/// Delivers everything. With the `sync_policy` of a sync, the last request also asks for new entries, and
/// lets the remote resolve conflicts.
pub(super) fn push_commits(
    exchange: &mut Exchange,
    options: PushOptions,
    sync_policy: Option<ConflictPolicy>,
) -> StepResult<PushResult> {
    let attachment =
        if options.recovers_lost_commits { Attachment::Recover } else { Attachment::Push };
    // A clone that has used another database may have its migrations, and late commits for them.
    let state = &exchange.update.state;
    let is_new_database = state.branch.published.index == 0
        && state.remotes.len() == 1
        && !options.recovers_lost_commits;
    let is_remote_empty = select_upstream(exchange, attachment)?;
    exchange.is_first_push |= is_new_database
        && is_remote_empty
        && (exchange.remote.get_name() == DEFAULT_BRANCH
            || is_older_than_first_push(exchange.update)?);
    settle_outdated_claim(exchange)?;
    match options.upgrade {
        // The first push creates the database, with all of its versions.
        UpgradeMode::Refuse if is_remote_empty => {
            upgrade_remote(exchange, UpgradeMode::Switch, options.store_timeout)?
        }
        UpgradeMode::Refuse
            if options.recovers_lost_commits && follows_default_branch(exchange)? =>
        {
            upgrade_remote(exchange, UpgradeMode::Switch, options.store_timeout)?
        }
        UpgradeMode::Refuse => match verify_local_upgrade(exchange) {
            // The claim cannot be sent again, so only a settlement ends its doubt.
            Err(Interruption::Failure(error))
                if error.get_code() == ErrorCode::SchemaVersion
                    && exchange.update.state.delivery.claim_in_doubt.is_some() =>
            {
                settle_pushes(exchange)?;
                return request_pull_of_claim(exchange).ok_or(error.into());
            }
            result => result?,
        },
        mode => upgrade_remote(exchange, mode, options.store_timeout)?,
    }
    if exchange.report.staged_version.is_some() {
        return Ok(PushResult::Accepted(None));
    }

    let mut pending = exchange.update.list_unacknowledged_commits()?;
    if let Some(first_live_version) = find_retirement_before_upload(exchange, &pending)? {
        // An unanswered push may have delivered the commits before the retirement.
        settle_pushes(exchange)?;
        pending = exchange.update.list_unacknowledged_commits()?;
        if has_write_below(&pending, first_live_version) {
            let tip = exchange.update.get_head().get_tip();
            let refusal = Refusal { conflicts: Vec::new(), tip, working_set: None, fetched: None };
            return Ok(PushResult::Refused(refusal));
        }
    }
    if let Some(claim) = exchange.update.read_claim()? {
        push_claim(exchange, &pending, &claim, None)?;
        // An earlier attempt may have delivered the claim, while this one was refused.
        pending = exchange.update.list_unacknowledged_commits()?;
        if pending.is_empty() {
            return Ok(PushResult::Accepted(None));
        }
        if let Some(result) = request_pull_of_claim(exchange) {
            return Ok(result);
        }
    }
    let (head, range) = (exchange.update.get_head(), exchange.update.get_pull_range([]));
    let target = sync_policy.map(|_| PullTarget::new(exchange.update, range, false)).transpose()?;
    let tip = head.get_tip();
    let policy = sync_policy.and_then(|policy| create_push_policy(exchange.update, policy));
    let policy = policy.as_ref().filter(|_| !pending.is_empty());
    let plan = PushPlan { target: target.as_ref(), policy, ..PushPlan::default() };
    let ReceivedReply { reply, fetched } = push_batches(exchange, &pending, plan, &mut false)?;

    let remote_version = SchemaVersion(reply.chain.len() as u32);
    exchange.update.state.branch.progress.upstream_version = remote_version;
    let head = exchange.update.get_head();
    // Without commits, an older clone still pulls up to the upgrade before it fails.
    if reply.push_status.is_none() && (fetched.is_none() || head.get_version() > remote_version) {
        require_same_version(head, &reply.chain)?;
    }
    match reply.push_status {
        Some(PushStatus::Accepted(_)) | None => Ok(PushResult::Accepted(fetched.transpose()?)),
        Some(PushStatus::Conflicted(mut conflicts)) => {
            // The pull resolves key collisions by itself, and finds the consequences of late
            // commits again together with their causes.
            conflicts
                .retain(|it| it.kind != ConflictKind::KeyCollision && it.consequences.is_empty());
            Ok(PushResult::Refused(Refusal {
                conflicts,
                tip,
                working_set: None,
                fetched: fetched.transpose()?,
            }))
        }
        Some(PushStatus::RetiredVersion(_) | PushStatus::IrreproducibleMigration(_)) => {
            Ok(PushResult::Refused(Refusal {
                conflicts: Vec::new(),
                tip,
                working_set: None,
                fetched: None,
            }))
        }
        Some(_) => Err(create_version_error(head, &reply.chain).into()),
    }
}

/// Returns the remote's first live version, if a lazy clone has a bulk write among `pending` and the remote would
/// refuse those commits for an older one. The upload of the trees precedes that refusal, and can need chunks of a
/// root that no node rebuilds.
fn find_retirement_before_upload(
    exchange: &mut Exchange,
    pending: &[PendingCommit],
) -> StepResult<Option<SchemaVersion>> {
    if !exchange.update.state.mode.is_lazy
        || pending.iter().all(|it| it.commit.list_trees().is_empty())
    {
        return Ok(None);
    }
    let status = exchange.call_remote(|remote, stores| remote.request_status(stores))?;
    Ok(Some(status.first_live_version).filter(|&version| has_write_below(pending, version)))
}

fn has_write_below(pending: &[PendingCommit], version: SchemaVersion) -> bool {
    pending.iter().filter_map(|it| it.commit.get_oldest_written_version()).any(|it| it < version)
}

/// Returns the result that causes a pull, if an accepted claim waits for one. That claim blocks
/// `migrate`, so the pull must precede a version error.
fn request_pull_of_claim(exchange: &Exchange) -> Option<PushResult> {
    let tip = exchange.update.get_head().get_tip();
    let refusal = Refusal { conflicts: Vec::new(), tip, working_set: None, fetched: None };
    exchange.update.state.delivery.claim_in_doubt.map(|_| PushResult::Refused(refusal))
}

/// Returns whether the remote branch lacks migrations that it had published and that the default branch
/// has. A lost branch starts again from an entry that can precede them.
fn follows_default_branch(exchange: &mut Exchange) -> StepResult<bool> {
    let (state, chain_hash) =
        (&exchange.update.state.branch, exchange.update.get_head().get_chain_hash());
    let version = exchange.update.get_version();
    if version != state.published_version || version <= state.progress.upstream_version {
        return Ok(false);
    }
    let status = exchange.call_remote(|remote, _| Ok(remote.client.get_database_status()?))?;
    let default = status.branches.iter().filter(|branch| branch.name == DEFAULT_BRANCH);
    Ok(default.flat_map(|branch| &branch.chain).any(|info| info.chain_hash == chain_hash))
}

/// Before commits written on a locally computed version leave, checks that version against the
/// remote's root hash. A store that has a mirror of the version has done so already.
fn verify_local_upgrade(exchange: &mut Exchange) -> StepResult<()> {
    let (update, version) = (&exchange.update, exchange.update.get_version());
    let range = VersionRange::from_version(version);
    // A lazy clone has no mirror that could differ, and needs only to know that the version is published.
    let is_known =
        update.state.mode.is_lazy && update.state.branch.progress.upstream_version >= version;
    if update.state.branch.published_version == version
        || is_known
        || exchange.remote.open_mirrors(&update.stores)?.get_catalog().read_mirror(range)?.is_some()
    {
        return Ok(());
    }
    let chain = exchange.call_remote(|remote, stores| remote.request_status(stores))?.chain;
    exchange.update.state.branch.progress.upstream_version = SchemaVersion(chain.len() as u32);
    require_same_version(exchange.update.get_head(), &chain)?;
    exchange.call_remote(|remote, stores| {
        let _guard = stores.shared.begin_write()?;
        Ok(remote.open_mirrors(stores)?.fetch_mirror(range).map(drop)?)
    })
}

/// Returns whether the current branch, which has never pulled, has only such uncommitted changes from before
/// its migrations as the default branch has too. The first push of that branch has accepted their loss.
fn is_older_than_first_push(workspace: &Workspace) -> crate::Result<bool> {
    let Some(state) = workspace.read_saved_branches()?.0.remove(DEFAULT_BRANCH) else {
        return Ok(false);
    };
    let main: Branch = workspace.stores.get_nodes().get_object(&state.head)?;
    for pending in workspace.list_unacknowledged_commits()? {
        let (commit, timeline) = (pending.commit, LogTimeline::default());
        if commit.kind == CommitKind::Stashed
            && !workspace
                .get_history()
                .contains_commit(&main, &timeline, &commit.to_parent())
                .unwrap_or(false)
        {
            return Ok(false);
        }
    }
    Ok(true)
}
