//! Naming, reading and returning to earlier states.
//!
//! A revision is `HEAD`, a branch, `REMOTE/BRANCH` or a prefix of a commit ID, optionally followed
//! by `~N` or `^`, which leave out its last `N` commits. A commit names the rows that its author
//! saw: the commit and its ancestors. The module `state_id` names the other states of a branch.

mod amendments;
mod branches;
mod checkout;
mod diff;
mod entries;
mod log;
mod merge_base;
mod read_view;
mod recovery;
mod related_databases;
mod reset;
mod revert;
mod rewrite;
mod row_history;
mod selection;
mod shared_commits;
mod state_id;
mod unknown_tables;
mod unretracted_originals;

use anabranch_base::ErrorCode;

pub use branches::BranchInfo;
pub(crate) use branches::{
    RECOVERY_BRANCH, create_branch, delete_branch, keep_on_new_branch, list_branches, switch_branch,
};
pub(crate) use checkout::{RevisionReader, merge_selection, read_snapshot};
pub use diff::RowDifference;
pub(crate) use diff::{Visitor, describe_commit, read_diff, show_commit};
pub use log::CommitInfo;
pub(crate) use log::read_log;
pub(crate) use read_view::ReadView;
pub(crate) use recovery::{has_recovery_branch, require_complete_merge};
pub(crate) use related_databases::require_related_database;
pub use reset::ResetMode;
pub(crate) use reset::reset_branch;
pub use revert::RevertReport;
pub(crate) use revert::revert_commits;
pub(crate) use rewrite::{CommitRewriter, record_reads, set_uncommitted_changes};
pub use row_history::RowRevision;
pub(crate) use row_history::read_row_history;
pub(crate) use shared_commits::{
    forget_sent_commits, list_shared_commits, record_pushed_commits, record_sent_commits,
};
pub(crate) use unknown_tables::list_reachable_tables;

use crate::{Error, Result};

const MAX_NAME_LENGTH: usize = 100;

/// Checks the name of a branch or a remote. `subject` says which.
pub(crate) fn validate_name(subject: &str, name: &str) -> Result<()> {
    let punctuation = if subject == "branch" { "._-/" } else { "._-" };
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || punctuation.contains(character);
    let has_valid_start = name.starts_with(|character: char| character.is_ascii_alphanumeric());
    if has_valid_start
        && name.len() <= MAX_NAME_LENGTH
        && name.chars().all(is_allowed)
        && name != "HEAD"
    {
        return Ok(());
    }
    let message = format!(
        "{name:?} is not a {subject} name: it must start with a letter or a digit, have at most \
         {MAX_NAME_LENGTH} letters, digits or characters of {punctuation:?}, and not be HEAD"
    );
    Err(Error::refuse(ErrorCode::Usage, message))
}
