//! Supplies what a new commit takes from its environment: the author, the time and a nonce.

use std::sync::Arc;

use anabranch_history::{Branch, CommitContent, CommitKind};
use serde::{Deserialize, Serialize};

use crate::Options;

#[derive(Clone)]
pub(crate) struct CommitFactory {
    options: Arc<Options>,
}

impl CommitFactory {
    pub fn new(options: &Arc<Options>) -> Self {
        Self { options: Arc::clone(options) }
    }

    /// Returns the fields of a commit at the newest version of `branch`, without parents or writes.
    pub fn describe_commit(
        &self,
        branch: &Branch,
        kind: CommitKind,
        message: &str,
    ) -> CommitContent {
        self.create_signature().describe_commit(branch, kind, message)
    }

    pub fn create_signature(&self) -> Signature {
        Signature {
            author: self.options.get_author(),
            time: self.get_time(),
            nonce: self.options.file_system.generate_nonce(),
        }
    }

    pub fn get_time(&self) -> i64 {
        (self.options.clock)()
    }
}

/// The author, time and nonce of a commit. A merge keeps one for all its attempts, because the
/// resolution of uncommitted changes amends its commits, whose IDs must not change.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Signature {
    author: String,
    time: i64,
    nonce: u64,
}

impl Signature {
    /// Returns the fields of a commit at the newest version of `branch`, without parents or writes.
    pub fn describe_commit(
        &self,
        branch: &Branch,
        kind: CommitKind,
        message: &str,
    ) -> CommitContent {
        let Self { author, time, nonce } = self.clone();
        let (schema_version, chain_hash) = (branch.get_version(), branch.get_chain_hash());
        let message = message.to_owned();
        CommitContent {
            kind,
            schema_version,
            chain_hash,
            author,
            time,
            nonce,
            message,
            ..CommitContent::default()
        }
    }
}
