//! Committing the working set, and adding commits to a branch.

use anabranch_history::{
    Branch, Commit, CommitContent, CommitId, CommitKind, Conflict, History, LogTimeline,
    MergeOutcome, MergeRequest, Upgrade,
};

use crate::commit_factory::CommitFactory;
use crate::storage::{CloneLock, CloneStorage, Update, Workspace};
use crate::{Error, ErrorCode, Result};

/// A push cannot divide a commit, so its message must fit in one request beside its writes.
const MAX_MESSAGE_LENGTH: usize = 1 << 20;

impl Workspace {
    /// Makes `commit`, which records the whole working set, the tip of the branch.
    pub(crate) fn append_commit(&mut self, commit: Commit) -> Result<()> {
        let tip = commit.to_parent();
        let head = self.get_history().append_commit(
            self.get_clean_branch(),
            commit,
            &self.get_snapshot()?,
        )?;
        self.set_head(head);
        self.state.branch.tips = vec![tip];
        self.edit_working_set().clear();
        Ok(())
    }

    /// Like [`Workspace::record_commit`], but returns a commit without writes if nothing changed.
    pub(crate) fn create_commit(&self, content: CommitContent) -> Result<Commit> {
        let create_empty =
            || Commit::new(CommitContent { parents: self.list_parents(), ..content.clone() });
        Ok(self.record_commit(content.clone())?.unwrap_or_else(create_empty))
    }

    /// Commits the working set, unless it is clean. `content` has all but parents and writes.
    pub(crate) fn commit(&mut self, content: CommitContent) -> Result<Option<CommitId>> {
        if !self.get_working_set().is_dirty() {
            return Ok(None);
        }
        // Without changes of its own, the commit only delivers the stashed ones.
        let commit = self.create_commit(content)?;
        let id = commit.id();
        self.append_commit(commit)?;
        Ok(Some(id))
    }
}

/// Implements [`crate::Repository::commit`].
pub(crate) fn commit_changes(storage: &CloneStorage, message: &str) -> Result<Option<CommitId>> {
    // Only writes that do not depend on a running claim are uncommitted meanwhile.
    let mut update =
        Update::begin_with_lock(storage, CloneLock::acquire_despite_claim(storage, || Ok(()))?)?;
    let id = commit_workspace(&CommitFactory::new(storage.get_options()), &mut update, message)?;
    update.finish()?;
    Ok(id)
}

pub(crate) fn commit_workspace(
    factory: &CommitFactory,
    workspace: &mut Workspace,
    message: &str,
) -> Result<Option<CommitId>> {
    check_message_length(message)?;
    let _permit = workspace.stores.permit_rebuilds();
    workspace.commit(factory.describe_commit(workspace.get_head(), CommitKind::Regular, message))
}

/// Fails if `message` is longer than [`MAX_MESSAGE_LENGTH`].
pub(crate) fn check_message_length(message: &str) -> Result<()> {
    if message.len() <= MAX_MESSAGE_LENGTH {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Limit,
        format!(
            "the commit message has {} bytes, and the limit is {MAX_MESSAGE_LENGTH}",
            message.len()
        ),
        "repeat the command with a shorter message",
    ))
}

/// Returns `start` with `commits` and `upgrades` merged in, or else the first conflict.
pub(crate) fn merge_commits(
    factory: &CommitFactory,
    history: &History,
    start: &Branch,
    commits: &[Commit],
    upgrades: &[Upgrade],
) -> Result<Result<Branch, Conflict>> {
    let request =
        MergeRequest { commits, upgrades, time: factory.get_time(), ..MergeRequest::default() };
    run_merge(history, start, request)
}

/// Returns `start` with `request` merged in, or else the first conflict.
pub(crate) fn run_merge(
    history: &History,
    start: &Branch,
    request: MergeRequest,
) -> Result<Result<Branch, Conflict>> {
    let timeline = LogTimeline::for_commits(history, start, request.commits);
    Ok(match history.merge_and_separate(start, &timeline, request)?.0 {
        MergeOutcome::Merged(merged) => Ok(merged.branch),
        MergeOutcome::Unchanged => Ok(start.clone()),
        MergeOutcome::Conflicted(mut conflicted) => Err(conflicted.conflicts.swap_remove(0)),
    })
}
