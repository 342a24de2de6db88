//! Supplies what a new commit takes from its environment: the author, the time and a nonce.

use std::sync::Arc;

use anabranch_history::{Branch, CommitContent, CommitKind};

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
        CommitContent {
            kind,
            schema_version: branch.get_version(),
            chain_hash: branch.get_chain_hash(),
            author: self.options.get_author(),
            time: self.get_time(),
            nonce: self.options.file_system.generate_nonce(),
            message: message.to_owned(),
            ..CommitContent::default()
        }
    }

    pub fn get_time(&self) -> i64 {
        (self.options.clock)()
    }
}
