//! Enforces the restrictions of a token. They never change, so any state that has the token decides.

use std::collections::HashSet;

use anabranch_base::ErrorCode;
use anabranch_history::{Commit, CommitKind, History, Parent};
use anabranch_protocol::{NodeStatus, Request, Scope, TokenRecord, TokenRestrictions};

use crate::error::{Result, ServerError};
use crate::state::Database;

/// Fails unless the restrictions of `token` allow the scope of `request`.
pub(crate) fn require_scope(token: &TokenRecord, request: &Request) -> Result<()> {
    let TokenRecord { id, restrictions, .. } = token;
    let message = match request.get_scope() {
        _ if *restrictions == TokenRestrictions::default() => return Ok(()),
        Scope::Database(name) | Scope::AllBranches(name) | Scope::Branch { database: name, .. }
            if !restrictions.allows_database(name) =>
        {
            let allowed = restrictions.database.as_deref().unwrap_or_default();
            format!(
                "token {id} is restricted to the database {allowed:?}, and cannot use {name:.200?}"
            )
        }
        Scope::Branch { branch, .. } if !restrictions.allows_branch(branch) => {
            let patterns = &restrictions.branches;
            format!(
                "token {id} is restricted to the branches {patterns:?}, and cannot write {branch:.300?}"
            )
        }
        Scope::AllBranches(_)
            if !restrictions.branches.is_empty() || restrictions.author.is_some() =>
        {
            format!(
                "token {id} is restricted to branches or an author, and cannot change a whole database"
            )
        }
        Scope::Cluster => format!("token {id} is restricted, and cannot manage nodes or tokens"),
        Scope::Filtered | Scope::Database(_) | Scope::Branch { .. } | Scope::AllBranches(_) => {
            return Ok(());
        }
    };
    Err(ServerError::refuse(ErrorCode::Unauthorized, message))
}

/// Fails unless `token` may make a commit by `author`.
pub(crate) fn require_author(token: &TokenRecord, author: &str) -> Result<()> {
    match &token.restrictions.author {
        Some(allowed) if allowed != author => {
            let id = token.id;
            let message = format!(
                "token {id} is restricted to the author {allowed:?}, but a commit is by {author:.200?}"
            );
            Err(ServerError::refuse(ErrorCode::Unauthorized, message))
        }
        _ => Ok(()),
    }
}

/// Returns those of `commits` that `token` may push only if the database has them already.
///
/// A commit that is not listed needs no author if it has no effect, like the header of an entry. Nor
/// does it if it is a part of a later commit of the push, whose author then stands for it.
pub(crate) fn list_foreign_commits(token: &TokenRecord, commits: &[Commit]) -> Vec<Commit> {
    let Some(author) = &token.restrictions.author else { return Vec::new() };
    let (mut foreign_commits, mut part_ids) = (Vec::new(), HashSet::new());
    for commit in commits.iter().rev() {
        let is_own = *author == commit.author;
        let is_part = commit.kind == CommitKind::Stashed && part_ids.contains(&commit.id());
        let has_effect = commit.list_affected_changesets().next().is_some()
            || !commit.accepted_consequences.is_empty();
        if is_part || (is_own && commit.is_visible()) {
            part_ids.extend(commit.parents.iter().map(Parent::get_id));
        } else if !is_own && (commit.is_visible() || has_effect) {
            foreign_commits.push(commit.clone());
        }
    }
    foreign_commits
}

/// Fails unless some branch of `database` has each of the `foreign_commits` of `token`.
pub(crate) fn require_known_commits(
    history: &History,
    database: &Database,
    token: &TokenRecord,
    foreign_commits: &[Commit],
) -> Result<()> {
    let mut logs = Vec::from_iter(database.branches.values());
    'commits: for commit in foreign_commits {
        for (index, log) in logs.iter().enumerate() {
            if history.contains_commit(&log.branch, &log.index, &commit.to_parent())? {
                // The next commit is probably of the same branch.
                logs.swap(0, index);
                continue 'commits;
            }
        }
        require_author(token, &commit.author)?;
    }
    Ok(())
}

/// Removes from `status` the databases that `token` may not read.
pub(crate) fn filter_node_status(token: &TokenRecord, status: &mut NodeStatus) {
    status.damage.suspended_databases.retain(|name, _| token.restrictions.allows_database(name));
}
