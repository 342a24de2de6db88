//! Keeps a lazy clone from migrating a root that is far behind the remote's upgrade.
//!
//! It would propagate the remote's result backward over each missed commit, with several fetches for each row.

use anabranch_base::ErrorCode;
use anabranch_history::Branch;
use anabranch_migrate::Plan;
use anabranch_mirror::CachedRun;

use crate::storage::Workspace;
use crate::{Error, Result};

/// The most missed commits over which a lazy clone propagates the remote's result.
const MAX_MISSED_COMMIT_COUNT: u64 = 256;

/// Fails if `cached`, the run of `plan`, is the remote's, and a pull would bring `workspace` much closer to it.
pub(super) fn require_short_backlog(
    workspace: &Workspace,
    plan: &Plan,
    cached: &CachedRun,
) -> Result<()> {
    let (state, branch) = (&workspace.state, &workspace.state.branch);
    let can_pull = branch.upstream.as_ref().is_some_and(|it| it.branch == state.branch_name);
    let is_costly = state.mode.is_lazy && can_pull && !plan.describe_steps().is_empty();
    let Some(pin) = cached.pin.filter(|_| is_costly) else { return Ok(()) };
    let (nodes, version) = (workspace.stores.get_nodes(), plan.schema().version);
    let root: Branch = nodes.get_object(&pin)?;
    let missed_count =
        root.get_commit_count().saturating_sub(workspace.get_head().get_commit_count());
    // The default branch can have published a migration that the upstream lacks.
    let has_migration = state.branch_name == anabranch_protocol::DEFAULT_BRANCH
        || branch.progress.upstream_version >= version;
    if missed_count <= MAX_MISSED_COMMIT_COUNT || !has_migration {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Limit,
        format!(
            "this lazy clone lacks {missed_count} commits from before migration {version}, but can \
             migrate without at most {MAX_MISSED_COMMIT_COUNT}"
        ),
        "run `anabranch pull`, which stops before the migration, and resolve any conflict; then repeat the command",
    ))
}
