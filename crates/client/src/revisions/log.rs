//! Listing commits.

use anabranch_history::{AcceptedCommit, CommitId, CommitKind, Parent};
use anabranch_table::SchemaVersion;

use super::ReadView;
use super::entries::EntryReader;
use crate::Result;

/// A commit without its writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitInfo {
    /// The ID that names the described revision. It equals `commit_id`, unless that revision is a
    /// branch with commits or migrations that the author of its newest commit had not seen.
    pub id: CommitId,
    /// The commit's own ID, which names the rows that its author saw.
    pub commit_id: CommitId,
    /// The IDs of its parents: a log entry, and the author's own earlier commits.
    pub parents: Vec<CommitId>,
    /// The version that it was written at.
    pub schema_version: SchemaVersion,
    /// The author.
    pub author: String,
    /// Microseconds since the Unix epoch, by the author's clock.
    pub time: i64,
    /// The message.
    pub message: String,
    /// Whether it was made as a claim.
    pub is_claim: bool,
    /// Whether the remote has acknowledged it.
    pub is_pushed: bool,
    /// The ID of the token that pushed it, once it has been pulled.
    pub token_id: Option<u64>,
}

impl CommitInfo {
    pub(super) fn new(accepted: &AcceptedCommit, is_pushed: bool) -> Self {
        let commit = &accepted.commit;
        Self {
            id: commit.id(),
            commit_id: commit.id(),
            parents: commit.parents.iter().map(Parent::get_id).collect(),
            schema_version: commit.schema_version,
            author: commit.author.clone(),
            time: commit.time,
            message: commit.message.clone(),
            is_claim: commit.kind == CommitKind::Claim,
            is_pushed,
            token_id: accepted.token_id,
        }
    }
}

/// Implements [`crate::Repository::read_log`].
pub(crate) fn read_log(
    view: &ReadView,
    revision: Option<&str>,
) -> Result<impl Iterator<Item = Result<CommitInfo>> + use<>> {
    let workspace = &view.workspace;
    let checkout = view.get_revision_reader().check_out(revision.unwrap_or("HEAD"))?;
    let pushed_position = checkout.state.progress.pushed_position;
    let entries =
        EntryReader::new(&view.connections, workspace, &checkout.branch, &checkout.state)?;
    let commits = entries.flat_map(move |entry| match entry {
        Err(error) => vec![Err(error)],
        Ok(entry) => {
            let commits =
                entry.commits.iter().enumerate().rev().filter(|(_, a)| a.commit.is_visible());
            let is_pushed = |offset| entry.first_position + (offset as u64) < pushed_position;
            commits
                .map(|(offset, accepted)| Ok(CommitInfo::new(accepted, is_pushed(offset))))
                .collect()
        }
    });
    // Entries before the first commit need not be fetched.
    Ok(commits.take(usize::try_from(checkout.branch.get_commit_count()).unwrap_or(usize::MAX)))
}
