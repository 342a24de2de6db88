//! When a claim is lost. The simulation checks its other reads by running its statements again.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_history::ConflictKind;

use super::amendment::AmendedWrite;
use super::schema::{ColumnNumber, RowName};
use super::{CommitSet, Conflict, Oracle, WriteKind};

/// The rows that a claim matched, with the non-key columns that it read in each.
pub type MatchedRows = BTreeMap<RowName, BTreeSet<ColumnNumber>>;

impl Oracle {
    /// Returns the matched rows that the commits in `earlier` have taken from `claim`. The versions
    /// before `version` must have no conflicts.
    pub fn find_taken_rows(
        &self,
        earlier: &CommitSet,
        claim: usize,
        version: u32,
        matched_rows: &MatchedRows,
    ) -> BTreeSet<Conflict> {
        let (claim, state) = (&self.commits[claim], self.compute_state(earlier, version));
        let observed = self.compute_observed_base(claim, version);
        let unseen = self.collect_writes(&(earlier - &claim.ancestors), version);
        let amended = self.collect_amended_writes(earlier, version);
        let is_stale = |write: &AmendedWrite| write.is_stale(&self.commits, &claim.ancestors);
        let mut conflicts = BTreeSet::new();
        for (name, columns) in matched_rows {
            let (base, observed) = (state.base.rows.get(name), observed.base.rows.get(name));
            let unseen = unseen.get(name).into_iter().flatten();
            let conflict = Conflict::new(ConflictKind::Claim, [name.clone()]);
            if base.is_some() != observed.is_some()
                || unseen.clone().any(|write| write.write.kind != WriteKind::Update)
                || amended
                    .get(name)
                    .into_iter()
                    .flatten()
                    .any(|it| it.column.is_none() && is_stale(it))
            {
                conflicts.insert(conflict);
                continue;
            }
            let is_written = |column: &ColumnNumber| {
                let inherited = state.inherited.get(name).and_then(|heads| heads.get(column));
                let mut writers = inherited.into_iter().flatten().filter_map(|old| old.commit);
                let amended = state.amended_cells.get(name).and_then(|cells| cells.get(column));
                unseen.clone().any(|write| write.is_writing(*column))
                    || amended.into_iter().flatten().any(is_stale)
                    || base.map(|cells| &cells[column]) != observed.map(|cells| &cells[column])
                    || writers.any(|number| !claim.ancestors.contains(&number))
            };
            let columns: BTreeSet<_> = columns.iter().copied().filter(is_written).collect();
            if !columns.is_empty() {
                conflicts.insert(Conflict { columns, ..conflict });
            }
        }
        conflicts
    }
}
