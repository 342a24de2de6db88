//! The restrictions of a token, and the part of the remote that each request touches.

use serde::{Deserialize, Serialize};

use super::{BranchPath, Change, DEFAULT_BRANCH, Request, Role};

/// What a token may not do although its role allows it. The default restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRestrictions {
    /// The only database that it may read or write.
    pub database: Option<String>,
    /// Unless this is empty, it may write only the branches that match one of these patterns, in
    /// which `*` stands for any text.
    pub branches: Vec<String>,
    /// The author of every commit that it brings to the remote.
    pub author: Option<String>,
}

impl TokenRestrictions {
    /// Returns whether the token may read the database `name`.
    pub fn allows_database(&self, name: &str) -> bool {
        self.database.as_ref().is_none_or(|database| database == name)
    }

    /// Returns whether the token may write a branch with `name`.
    pub fn allows_branch(&self, name: &str) -> bool {
        self.branches.is_empty()
            || self.branches.iter().any(|pattern| matches_pattern(pattern, name))
    }
}

fn matches_pattern(pattern: &str, name: &str) -> bool {
    let mut parts = pattern.split('*');
    let Some(mut rest) = name.strip_prefix(parts.next().unwrap_or_default()) else { return false };
    let Some(suffix) = parts.next_back() else { return rest.is_empty() };
    for part in parts {
        let Some((_, after)) = rest.split_once(part) else { return false };
        rest = after;
    }
    rest.ends_with(suffix)
}

/// What a request touches. A node compares it with the token's restrictions before any handler runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope<'a> {
    /// No database, or only what the handler selects for the token: chunks and status reports.
    Filtered,
    /// It reads a database, and changes none of its branches.
    Database(&'a str),
    /// It writes one branch.
    Branch {
        /// The branch's database.
        database: &'a str,
        /// The branch's name.
        branch: &'a str,
    },
    /// It changes a database as a whole.
    AllBranches(&'a str),
    /// It concerns the nodes or the tokens.
    Cluster,
}

impl<'a> From<&'a BranchPath> for Scope<'a> {
    fn from(path: &'a BranchPath) -> Self {
        Self::Branch { database: &path.database, branch: &path.branch }
    }
}

// Neither match has a wildcard, so that a new request does not compile without a scope.
impl Request {
    /// Returns what the request touches. A request that names chunks by hash must also pass them
    /// through the node's `ChunkAccess`.
    pub fn get_scope(&self) -> Scope<'_> {
        match self {
            Self::Sync(path, _) if self.get_required_role() > Role::Read => path.into(),
            Self::Sync(path, _)
            | Self::GetEntries { path, .. }
            | Self::GetBranch { path, .. }
            | Self::GetMigrations { path, .. }
            | Self::SettleCommits { path, .. }
            | Self::PollUpgrade { path, .. }
            | Self::GetFence { deleted_branch: Some(path) }
            | Self::GetRoot { path, .. }
            | Self::ScanTimeline { path, .. }
            | Self::Trace { path, .. }
            | Self::ReadFeed(path, _) => Scope::Database(&path.database),
            Self::GetDatabaseStatus { database }
            | Self::ListClones { database }
            | Self::GetBackup { database }
            | Self::GetPaths { database, .. } => Scope::Database(database),
            Self::GetChunks { .. }
            | Self::FindMissingChunks { .. }
            | Self::PutChunks { .. }
            | Self::GetClusterStatus
            | Self::GetNodeStatus
            | Self::GetFence { deleted_branch: None }
            | Self::ListMembers
            | Self::Relay { .. } => Scope::Filtered,
            Self::ListTokens => Scope::Cluster,
            Self::Change(_, change) => change.get_scope(),
        }
    }
}

impl Change {
    fn get_scope(&self) -> Scope<'_> {
        match self {
            Self::StartUpgrade { path, .. }
            | Self::CancelUpgrade { path }
            | Self::RetireVersion { path, .. }
            | Self::CreateBranch { path, .. }
            | Self::RecoverBranch { path, .. }
            | Self::DeleteBranch { path } => path.into(),
            Self::CreateDatabase { database, .. } => {
                Scope::Branch { database, branch: DEFAULT_BRANCH }
            }
            Self::DeleteDatabase { database, .. }
            | Self::SetFrozen { database, .. }
            | Self::RestoreDatabase { database, .. }
            | Self::RecoverDatabase { database, .. }
            | Self::ForgetClones { database, .. } => Scope::AllBranches(database),
            Self::AddNode { .. }
            | Self::RemoveNode { .. }
            | Self::CreateToken { .. }
            | Self::RevokeToken { .. } => Scope::Cluster,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_matches_the_whole_name() {
        for (pattern, name) in
            [("a", "a"), ("*", "a/b"), ("a/*", "a/"), ("*a*a", "aa"), ("a*b*c", "abcbc")]
        {
            assert!(matches_pattern(pattern, name), "{pattern} {name}");
        }
        for (pattern, name) in
            [("a", "ab"), ("b", "ab"), ("a/*", "a"), ("a*a", "a"), ("*a*a", "a"), ("a*b", "abc")]
        {
            assert!(!matches_pattern(pattern, name), "{pattern} {name}");
        }
    }
}
