//! The record of a claim.
//!
//! A claim stays outside the branch until the remote has acknowledged it, so discarding one leaves
//! no trace and no later commit can descend from it.

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_history::{ClaimGuard, Commit};
use anabranch_tree::{LayeredTree, VisitTrees};
use serde::{Deserialize, Serialize};

use crate::storage::{LocalTables, Workspace};
use crate::{Error, Result};

/// A claim whose outcome is unknown.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The deletes of rows that the claim inserts again. They are accepted only with `commit`.
    pub stashed: Vec<Commit>,
    pub commit: Commit,
    pub guard: ClaimGuard,
    /// The local tables before and after the claim's statements.
    pub local_tables: [LocalTables; 2],
}

impl Claim {
    /// Returns the commits to send, oldest first.
    pub fn list_commits(&self) -> impl Iterator<Item = &Commit> {
        self.stashed.iter().chain([&self.commit])
    }
}

impl Record for Claim {
    const NAME: &'static str = "claim";
    const FORMAT_VERSION: u8 = 2;

    fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let (commit, local_tables) = decode(Self::NAME, body)?;
        Ok(Self {
            guard: ClaimGuard::from_guarded_columns(&commit),
            stashed: Vec::new(),
            commit,
            local_tables,
        })
    }
}

impl VisitTrees for Claim {
    fn visit_trees(&self, visit: &mut dyn FnMut(&LayeredTree)) {
        self.local_tables
            .iter()
            .flat_map(LocalTables::values)
            .for_each(|trees| trees.visit_trees(visit));
    }
}

impl Workspace {
    pub(crate) fn read_claim(&self) -> Result<Option<Claim>> {
        let object = self.state.claim_in_doubt;
        Ok(object.map(|hash| self.stores.get_nodes().get_object(&hash)).transpose()?)
    }

    /// Fails if a claim is in doubt. `action` names what the caller is about to do.
    pub(crate) fn require_no_claim(&self, action: &str) -> Result<()> {
        match self.state.claim_in_doubt {
            None => Ok(()),
            Some(_) => Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!("cannot {action} while the outcome of an earlier claim is unknown"),
                "run `anabranch sync` to settle that claim",
            )),
        }
    }
}
