//! Amendments: the one way in which a commit undoes the writes of its ancestors.
//!
//! A retracted write counts as never made, at its own version and at every later one. The amendments
//! of one write supersede each other by ancestry, like the writes of one cell, so their effect
//! depends only on the set of commits.

use serde::{Deserialize, Serialize};

use crate::{Changeset, Commit, CommitId, RowWrite, TableWrites};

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

impl Commit {
    /// Returns the amendments with which a descendant undoes everything that this commit did.
    pub fn list_undoing_amendments(&self) -> Vec<Amendment> {
        let retract = |changeset: &Changeset| {
            let mut writes = changeset.clone();
            writes.tables.iter_mut().for_each(|(_, writes)| remove_observed_base(writes));
            Amendment { target: self.id(), kind: AmendmentKind::Retract, writes }
        };
        let invert = |amendment: &Amendment| {
            let kind = match amendment.kind {
                AmendmentKind::Retract => AmendmentKind::Restore,
                AmendmentKind::Restore => AmendmentKind::Retract,
                AmendmentKind::Confirm => return None,
            };
            Some(Amendment { kind, ..amendment.clone() })
        };
        let retractions = self.changesets.iter().map(retract);
        retractions.chain(self.amendments.iter().filter_map(invert)).collect()
    }
}

fn remove_observed_base(writes: &mut TableWrites) {
    match writes {
        TableWrites::Rows(writes) => {
            writes.iter_mut().for_each(|write: &mut RowWrite| write.observed_base = None);
        }
        TableWrites::Bulk(write) => (write.base, write.lineage) = Default::default(),
    }
}
