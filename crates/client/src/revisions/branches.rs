//! Local branches.

use anabranch_base::ErrorCode;
use anabranch_history::{Branch, Commit, HistoryError, LogTimeline};
use anabranch_table::SchemaVersion;

use super::recovery::{is_recovery_branch, require_no_lost_commits};
use super::{RevisionReader, record_pushed_commits, validate_name};
use crate::commit::commit_workspace;
use crate::commit_factory::CommitFactory;
use crate::connections::ConnectionCache;
use crate::pending::list_pending_commits;
use crate::storage::{BranchState, CloneStorage, Update, Upstream, Workspace, is_data_loss};
use crate::sync::record_unsettled_push;
use crate::upgrade::{keep_local_writes, prepare_local_tables};
use crate::{Error, Result};

/// One local branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchInfo {
    /// The name.
    pub name: String,
    /// Whether it is the current branch.
    pub is_current: bool,
    /// Its schema version.
    pub schema_version: SchemaVersion,
    /// The number of its commits.
    pub commit_count: u64,
    /// The number of its commits that no remote has acknowledged.
    pub unpushed_commit_count: u64,
}

/// Implements [`crate::Repository::list_branches`].
pub(crate) fn list_branches(workspace: &Workspace) -> Result<Vec<BranchInfo>> {
    let mut branches = workspace.read_saved_branches()?.0;
    branches.insert(workspace.state.branch_name.clone(), workspace.state.branch.clone());
    let describe = |(name, state): (String, BranchState)| -> Result<BranchInfo> {
        let branch: Branch = workspace.stores.get_nodes().get_object(&state.head)?;
        Ok(BranchInfo {
            is_current: name == workspace.state.branch_name,
            name,
            schema_version: branch.get_version(),
            commit_count: branch.get_commit_count(),
            unpushed_commit_count: branch
                .get_commit_count()
                .saturating_sub(state.progress.pushed_commit_count),
        })
    };
    branches.into_iter().map(describe).collect()
}

/// Implements [`crate::Repository::create_branch`].
pub(crate) fn create_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    name: &str,
    revision: Option<&str>,
    should_switch: bool,
) -> Result<()> {
    validate_name("branch", name)?;
    let mut update = Update::begin(storage)?;
    if update.is_reserved_name(name) {
        let message =
            format!("{name:?} is not a branch name: it means HEAD or a branch of a remote");
        return Err(Error::refuse(ErrorCode::Usage, message));
    }
    // Only the branch that sent a commit can settle it, so none may be in doubt on two.
    update.settle_commits(connections)?;
    let mut branches = update.read_saved_branches()?;
    if name == update.state.branch_name || branches.0.contains_key(name) {
        return Err(Error::refuse(ErrorCode::Usage, format!("the branch {name:?} already exists")));
    }
    let state = match revision {
        None => update.state.branch.clone(),
        Some(revision) => {
            let mut checkout = RevisionReader::new(&update, connections).check_out(revision)?;
            checkout.store(&mut update)?;
            checkout.state
        }
    };
    branches.0.insert(name.to_owned(), state);
    update.write_saved_branches(&branches)?;
    if should_switch {
        update.switch_branch(connections, name)?;
    }
    update.finish()
}

/// The branch that keeps the rows of lost commits which the clone cannot push.
pub(crate) const RECOVERY_BRANCH: &str = "before-recovery";

/// Implements [`crate::Repository::delete_branch`].
pub(crate) fn delete_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    name: &str,
    is_forced: bool,
) -> Result<()> {
    let mut update = Update::begin(storage)?;
    let saved = update.read_saved_branches()?.0.remove(name);
    let fences = match &saved {
        Some(state) if is_forced || !update.has_unmerged_commits(state)? => {
            update.request_fences(connections, name, Some(state))?
        }
        _ => Vec::new(),
    };
    if name == update.state.branch_name {
        return Err(Error::refuse(ErrorCode::Usage, format!("{name:?} is the current branch")));
    }
    let mut branches = update.read_saved_branches()?;
    let state = branches.0.remove(name).ok_or_else(|| update.create_unknown_branch_error(name))?;
    // The commits that wrote those rows are in no log, so nothing shows whether another branch has them.
    if !is_forced && is_recovery_branch(name) {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("the branch {name:?} may have the only copy of rows that a restore lost"),
            format!(
                "compare them with `anabranch diff {name}`; `anabranch branch -D {name}` discards them"
            ),
        ));
    }
    if !is_forced && update.has_unmerged_commits(&state)? {
        return Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("the branch {name:?} has commits that are neither pushed nor merged"),
            format!(
                "run `anabranch merge {name}`, or `anabranch branch -D {name}` to discard them"
            ),
        ));
    }
    if !is_forced {
        require_no_lost_commits(&update, name, &state)?;
    }
    record_unsettled_push(&mut update.state, &state);
    update.fence_unsettled_pushes(connections, name, &fences)?;
    // Only this branch may show that a remote has commits of the others. It may be damaged.
    let (head, current_state) = (update.get_head().clone(), update.state.branch.clone());
    match record_pushed_commits(&mut update, &head, &current_state) {
        Err(error) if is_data_loss(error.get_code()) => {}
        result => result?,
    }
    update.write_saved_branches(&branches)?;
    if !is_forced {
        let deleted = update.stores.get_nodes().get_object(&state.head)?;
        keep_local_writes(&mut update, name, &deleted)?;
    }
    update.release_unused_local_tables()?;
    update.finish()
}

/// Implements [`crate::Repository::switch_branch`].
pub(crate) fn switch_branch(
    storage: &CloneStorage,
    connections: &ConnectionCache,
    name: &str,
) -> Result<()> {
    let mut update = Update::begin(storage)?;
    let mut branches = update.read_saved_branches()?;
    if name == update.state.branch_name {
        return Ok(());
    }
    if !branches.0.contains_key(name) {
        if update.state.remotes.is_empty() {
            return Err(update.create_unknown_branch_error(name));
        }
        let upstream = Upstream {
            branch: name.to_owned(),
            ..connections.get_remote_branch(&update, None)?.upstream
        };
        let checkout = RevisionReader::new(&update, connections)
            .check_out_remote_branch(upstream)
            .map_err(|error| match error.get_code() {
                ErrorCode::NotFound => update.create_unknown_branch_error(name),
                _ => error,
            })?;
        branches.0.insert(name.to_owned(), checkout.state);
        update.write_saved_branches(&branches)?;
    }
    update.switch_branch(connections, name)?;
    update.finish()
}

/// Commits the uncommitted changes of `kept`, and saves its branch in `workspace` under a new name
/// that starts with `prefix`. Returns that name.
pub(crate) fn keep_on_new_branch(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    mut kept: Workspace,
    prefix: &str,
) -> Result<String> {
    commit_workspace(factory, &mut kept, "Keep uncommitted changes")?;
    kept.store_objects()?;
    workspace.add_branch(prefix, kept.state.branch)
}

impl Workspace {
    /// Saves `state` as a new branch whose name starts with `prefix`. Returns that name.
    pub(crate) fn add_branch(&mut self, prefix: &str, state: BranchState) -> Result<String> {
        let mut branches = self.read_saved_branches()?;
        let names =
            [prefix.to_owned()].into_iter().chain((2..).map(|number| format!("{prefix}-{number}")));
        let mut free_names =
            names.filter(|name| !branches.0.contains_key(name) && *name != self.state.branch_name);
        let name = free_names.next().unwrap_or_default();
        branches.0.insert(name.clone(), state);
        self.write_saved_branches(&branches)?;
        Ok(name)
    }

    /// Fails if there are uncommitted changes. `operation` is the subject of the message.
    pub(crate) fn require_clean(&self, operation: &str) -> Result<()> {
        if !self.get_working_set().is_dirty() {
            return Ok(());
        }
        Err(Error::refuse_with_hint(
            ErrorCode::Usage,
            format!("{operation} needs a clone without uncommitted changes"),
            "run `anabranch commit`, or `anabranch reset --hard` to discard them",
        ))
    }

    fn switch_branch(&mut self, connections: &ConnectionCache, name: &str) -> Result<()> {
        self.require_no_claim("switch branches")?;
        let mut branches = self.read_saved_branches()?;
        let state =
            branches.0.remove(name).ok_or_else(|| self.create_unknown_branch_error(name))?;
        let head: Branch = self.stores.get_nodes().get_object(&state.head)?;
        // A tail and its compaction give one commit several objects.
        if head.get_tip() != self.get_head().get_tip() || head.get_version() != self.get_version() {
            self.require_clean(&format!("a switch to {name:?}, which is at another commit,"))?;
        }
        prepare_local_tables(self, connections, &head, &state)?;
        let old_name = std::mem::replace(&mut self.state.branch_name, name.to_owned());
        branches.0.insert(old_name, self.state.branch.clone());
        let old_pins = if self.get_working_set().is_dirty() {
            self.state.branch.pins.clone()
        } else {
            Vec::new()
        };
        self.set_stored_branch(state, head);
        self.add_pins(old_pins)?;
        self.state.stopped_merge = None;
        self.write_saved_branches(&branches)
    }

    fn has_unmerged_commits(&self, state: &BranchState) -> Result<bool> {
        let (history, nodes) = (self.get_history(), self.stores.get_nodes());
        let branch: Branch = nodes.get_object(&state.head)?;
        let pending = list_pending_commits(nodes, &branch, state, state.published.index)?;
        let unpushed = pending.into_iter().filter(|pending| !pending.is_acknowledged(state));
        let unpushed: Vec<_> = unpushed.map(|pending| pending.commit).collect();
        // This reads the log only back to the commits' parents, and a clone rarely has all of it.
        match history.list_missing_commits(self.get_head(), &LogTimeline::default(), &unpushed) {
            Ok(missing) => Ok(missing.iter().any(Commit::is_visible)),
            Err(
                HistoryError::EntryNotHeld(_)
                | HistoryError::UnknownParent { .. }
                | HistoryError::RepeatedCommit { .. },
            ) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether `name` means HEAD or a branch of a remote.
    fn is_reserved_name(&self, name: &str) -> bool {
        let names_remote = |(remote, _)| self.state.remotes.contains_key::<str>(remote);
        name.eq_ignore_ascii_case("HEAD") || name.split_once('/').is_some_and(names_remote)
    }

    fn create_unknown_branch_error(&self, name: &str) -> Error {
        let alternative = if validate_name("branch", name).is_err() || self.is_reserved_name(name) {
            format!("`anabranch switch -c NAME {name}` to start one there, if that is a revision")
        } else {
            format!("`anabranch switch -c {name}` to create it")
        };
        let hint = format!("run `anabranch branch` to list the branches, or {alternative}");
        Error::refuse_with_hint(ErrorCode::NotFound, format!("there is no branch {name:?}"), hint)
    }
}
