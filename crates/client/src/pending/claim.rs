//! The record of a claim.
//!
//! A claim stays outside the branch until the remote has acknowledged it, so discarding one leaves
//! no trace and no later commit can descend from it. Its writes to local tables wait too, and
//! nothing else may change those tables meanwhile. They apply in the same change of the clone as
//! its other rows, so a claim in doubt that has them stays recorded until a pull brings its commit.

use anabranch_base::{DecodeError, ErrorCode, Record, decode};
use anabranch_history::{ClaimGuard, Commit, Parent};
use anabranch_table::{Snapshot, TableId};
use anabranch_tree::{Direction, LayeredTree, VisitTrees};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::outcomes::{ClaimLoss, Outcome, Ticket};
use crate::storage::{CloneState, LocalTables, Workspace};
use crate::{Error, Result};

/// A claim whose outcome is unknown.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The earlier writes of a claim that a delete has divided. They are accepted only with `commit`.
    pub stashed: Vec<Commit>,
    pub commit: Commit,
    pub guard: ClaimGuard,
    /// The local tables before and after the claim's statements.
    pub local_tables: [LocalTables; 2],
    pub ticket: Ticket,
    /// Its last result, unless that is too long.
    pub result_set: Option<crate::ResultSet>,
}

impl Claim {
    /// Returns the commits to send, oldest first.
    pub fn list_commits(&self) -> impl Iterator<Item = &Commit> {
        self.stashed.iter().chain([&self.commit])
    }
}

impl Record for Claim {
    const NAME: &'static str = "claim";
    const FORMAT_VERSION: u8 = 3;

    fn decode_older_version(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        let (stashed, commit, guard, local_tables): (_, Commit, _, _) = match version {
            1 => {
                let (commit, local_tables) = decode(Self::NAME, body)?;
                let guard = ClaimGuard::from_guarded_columns(&commit);
                (Vec::new(), commit, guard, local_tables)
            }
            2 => decode(Self::NAME, body)?,
            _ => return Err(DecodeError::from_unsupported_version::<Self>(version)),
        };
        let seed = commit.id().0.first_chunk().copied().map_or(0, u64::from_be_bytes);
        let ticket = Ticket::from_older_record(seed, 0);
        Ok(Self { stashed, commit, guard, local_tables, ticket, result_set: None })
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
        let object = self.state.delivery.claim_in_doubt;
        Ok(object.map(|hash| self.stores.get_nodes().get_object(&hash)).transpose()?)
    }

    /// Replaces the record of `claim` by that of its outcome. Without a `loss`, the remote has accepted it.
    pub(crate) fn settle_claim(&mut self, claim: &Claim, loss: Option<ClaimLoss>) -> Result<()> {
        let commit = claim.guard.has_matched_rows.then(|| claim.commit.id());
        let (message, result) = (claim.commit.message.clone(), loss.map_or(Ok(commit), Err));
        let result_set = claim.result_set.clone().filter(|_| result.is_ok());
        let outcome = Outcome::Claim { message, result, result_set };
        self.record_outcomes([(claim.ticket.clone(), outcome)])?;
        self.state.delivery.claim_in_doubt = None;
        Ok(())
    }

    /// Returns whether a claim is in doubt that writes to a local table.
    pub(crate) fn has_claim_with_local_writes(&self) -> Result<bool> {
        let Some(claim) = self.read_claim()? else { return Ok(false) };
        Ok(!self.list_different_tables(claim.local_tables.each_ref())?.is_empty())
    }

    /// Returns the local tables whose rows differ between `left` and `right`.
    fn list_different_tables(&self, [left, right]: [&LocalTables; 2]) -> Result<Vec<TableId>> {
        let mut different = Vec::new();
        for &table in left.keys().chain(right.keys().filter(|it| !left.contains_key(it))) {
            let [left, right] = [left, right].map(|tables| {
                let tables = tables.get(&table).map(|trees| (table, trees.clone()));
                Snapshot { tables: tables.into_iter().collect(), ..Snapshot::default() }
            });
            if !left.has_equal_tables(self.stores.get_nodes(), &right)? {
                different.push(table);
            }
        }
        Ok(different)
    }

    /// Returns the local tables that `claim` writes, or `None` if its writes no longer apply: the
    /// schema, one of those tables, or a table that a foreign key relates to one has changed.
    fn find_applicable_tables(&self, claim: &Claim) -> Result<Option<Vec<TableId>>> {
        let [before, after] = &claim.local_tables;
        let written = self.list_different_tables([before, after])?;
        if claim.commit.chain_hash != self.get_head().get_chain_hash() {
            return Ok(written.is_empty().then_some(written));
        }
        if self.has_local_tables(before.clone())? {
            return Ok(Some(written));
        }
        let changed = self.list_different_tables([before, &self.get_local_tables()])?;
        let schema = self.get_history().get_schema(self.get_head(), self.get_version())?;
        let refers_to = |child: TableId, parent: TableId| {
            let table = schema.get_table(child);
            table.is_some_and(|it| it.foreign_keys.iter().any(|key| key.parent_table == parent))
        };
        let are_related =
            |(&left, &right)| left == right || refers_to(left, right) || refers_to(right, left);
        let is_affected = written.iter().cartesian_product(&changed).any(are_related);
        Ok((!is_affected).then_some(written))
    }

    /// Fails if the change from `saved` to this workspace leaves a claim in doubt whose writes to
    /// local tables could not be applied any more.
    pub(crate) fn require_applicable_claim(&self, saved: &CloneState) -> Result<()> {
        let is_changed = (saved.working_set, saved.branch.head)
            != (self.state.working_set, self.state.branch.head);
        if is_changed
            && let Some(claim) = self.read_claim()?
            && self.find_applicable_tables(&claim)?.is_none()
        {
            return self
                .require_no_claim("change the local tables that a claim writes, or their schema,");
        }
        Ok(())
    }

    /// Settles the recorded claim, which the remote has accepted, unless its local writes must wait
    /// for the pull of its other rows.
    pub(crate) fn record_claim_acceptance(&mut self) -> Result<()> {
        let Some(claim) = self.read_claim()? else { return Ok(()) };
        if self.is_settled_by_pull(&claim)? { Ok(()) } else { self.accept_local_tables(&claim) }
    }

    /// Settles the recorded claim if it has local writes and the branch has its commit.
    pub(crate) fn settle_pulled_claim(&mut self) -> Result<()> {
        let Some(claim) = self.read_claim()? else { return Ok(()) };
        if !self.is_settled_by_pull(&claim)? {
            return Ok(());
        }
        let parent_entry = claim.commit.parents.iter().find_map(|parent| match parent {
            Parent::Entry(entry) => Some(*entry),
            _ => None,
        });
        let (nodes, head) = (self.stores.get_nodes(), self.get_head());
        let parent_entry = parent_entry.unwrap_or_default();
        // A log without `parent_entry` has other indexes, so any of its entries can have the claim.
        let first_index = match head.contains_entry(nodes, &parent_entry)? {
            true => parent_entry.index + 1,
            false => head.find_first_held_index(nodes)?,
        };
        let indexes = first_index..=head.get_tip().index;
        if indexes.is_empty() {
            return Ok(());
        }
        for entry in head.read_entries(nodes, indexes, Direction::Forward)? {
            if entry?.commits.iter().any(|accepted| accepted.commit.id() == claim.commit.id()) {
                return self.accept_local_tables(&claim);
            }
        }
        Ok(())
    }

    /// Returns whether `claim` has both a commit for the remote's log and applicable local writes.
    fn is_settled_by_pull(&self, claim: &Claim) -> Result<bool> {
        Ok(claim.guard.has_matched_rows
            && self.find_applicable_tables(claim)?.is_some_and(|tables| !tables.is_empty()))
    }

    /// Applies the writes to local tables of `claim`, which the remote has accepted, and removes
    /// its record.
    pub(crate) fn accept_local_tables(&mut self, claim: &Claim) -> Result<()> {
        self.settle_claim(claim, None)?;
        let Some(written) = self.find_applicable_tables(claim)? else {
            return Err(Error::refuse_with_hint(
                ErrorCode::Conflict,
                format!(
                    "the remote accepted the claim {:.12}, but an earlier release has changed the \
                     local tables that it writes, so those writes were not applied",
                    claim.commit.id()
                ),
                "run `anabranch sync`, then repeat the claim's statements on local tables",
            ));
        };
        let mut tables = self.get_local_tables();
        tables.retain(|table, _| !written.contains(table));
        let after = claim.local_tables[1].iter().filter(|(table, _)| written.contains(table));
        tables.extend(after.map(|(&table, trees)| (table, trees.clone())));
        self.set_local_tables(self.get_head().get_chain_hash(), tables);
        Ok(())
    }

    /// Fails if a claim is in doubt. `action` names what the caller is about to do.
    pub(crate) fn require_no_claim(&self, action: &str) -> Result<()> {
        match self.state.delivery.claim_in_doubt {
            None => Ok(()),
            Some(_) => Err(Error::refuse_with_hint(
                ErrorCode::Usage,
                format!("cannot {action} while the outcome of an earlier claim is unknown"),
                "run `anabranch sync` to settle that claim",
            )),
        }
    }
}
