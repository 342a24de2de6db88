//! Amendments: the one way in which a commit undoes the writes of its ancestors.
//!
//! A retracted write counts as never made, at its own version and at every later one. The amendments
//! of one write supersede each other by ancestry, like the writes of one cell, so their effect
//! depends only on the set of commits.

use serde::{Deserialize, Serialize};

use crate::{Changeset, CommitId, TableWrites};

/// What an amendment does to the writes that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AmendmentKind {
    /// The writes count as never made.
    Retract,
    /// The writes count again after a retraction.
    Restore,
    /// The writes won a conflict. No row changes, but a concurrent retraction of them conflicts.
    Confirm,
}

/// A decision on some writes of one ancestor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    /// The commit that made the writes.
    pub target: CommitId,
    /// The decision.
    pub kind: AmendmentKind,
    /// A copy of the writes. An update lists only the cells that are amended.
    pub writes: Changeset,
}

impl Amendment {
    /// Returns the amendment of `writes`, a whole changeset of the commit `target`.
    pub fn new(target: CommitId, kind: AmendmentKind, writes: &Changeset) -> Self {
        let mut writes = writes.clone();
        for (_, writes) in &mut writes.tables {
            match writes {
                TableWrites::Rows(writes) => {
                    writes.iter_mut().for_each(|it| it.observed_base = None)
                }
                TableWrites::Bulk(write) => (write.base, write.lineage) = Default::default(),
            }
        }
        Self { target, kind, writes }
    }
}
