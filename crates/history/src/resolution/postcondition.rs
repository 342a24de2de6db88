//! Checks the result of a resolution, once the merge with it has succeeded.
//!
//! A resolution may discard only what a reported conflict names and what depends on that, and may give
//! no child another parent. A violation is reported as a further conflict, so the clone stays unchanged.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{RowId, SchemaVersion, Snapshot};
use serde::{Deserialize, Serialize};

use super::identities::ReferenceCheck;
use super::side_effects::SideEffectSearch;
use super::sides::Sides;
use super::{ConflictedMerge, Resolution, Side};
use crate::history::get_table;
use crate::{Conflict, ConflictKind, Result};

/// What a user has decided on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Scope {
    /// The rows that may lose any write, each with the version of its conflict.
    pub named_rows: BTreeMap<RowId, SchemaVersion>,
    /// The rows that violate a constraint outside their primary keys, which they must keep.
    pub violating_rows: BTreeMap<RowId, SchemaVersion>,
    /// The rows that a user's statements have written.
    pub assigned_rows: BTreeSet<RowId>,
    /// The rows of the accepted [`ConflictKind::Undone`] conflicts.
    pub accepted_rows: BTreeSet<RowId>,
}

impl Resolution {
    /// Records that a user or a policy has decided `conflict`, which is no consequence of another choice.
    pub fn record_named_conflict(
        &mut self,
        merge: &ConflictedMerge,
        conflict: &Conflict,
    ) -> Result<()> {
        let Conflict { version, kind, rows, columns, .. } = conflict;
        let mut recorded = &mut self.scope.named_rows;
        if let (ConflictKind::Unique | ConflictKind::Check, Some(row)) = (kind, rows.first()) {
            let schema = merge.history.get_schema(merge.merged, *version)?;
            let table = get_table(&schema, row.table)?;
            let key_names = table.get_column_names(&table.primary_key);
            if !columns.is_empty() && !columns.iter().any(|name| key_names.contains(name)) {
                recorded = &mut self.scope.violating_rows;
            }
        }
        recorded.extend(rows.iter().map(|row| (row.clone(), *version)));
        if matches!(kind, ConflictKind::ForeignKey | ConflictKind::ReusedKey) {
            recorded
                .extend(list_side_parents(merge, conflict)?.into_iter().map(|row| (row, *version)));
        }
        Ok(())
    }

    /// Records that a user's statements have written `row` of `version`.
    pub fn record_assigned_row(&mut self, version: SchemaVersion, row: &RowId) {
        self.scope.named_rows.insert(row.clone(), version);
        self.scope.assigned_rows.insert(row.clone());
    }

    /// Returns the violations of the oldest version that has any. `merge` has succeeded with this resolution.
    pub fn check_result(&self, merge: &ConflictedMerge) -> Result<Vec<Conflict>> {
        if self.scope == Scope::default() {
            return Ok(Vec::new());
        }
        Sides::run(merge, |sides| {
            let check = ReferenceCheck { merge, sides, resolution: self };
            for version in
                merge.merged.get_oldest_held_version().0.max(1)..=merge.merged.get_version().0
            {
                let conflicts = check.list_redirected_children(SchemaVersion(version))?;
                if !conflicts.is_empty() {
                    return Ok(conflicts);
                }
            }
            let effects =
                SideEffectSearch { merge, sides, resolution: self }.list_side_effects()?;
            let version = effects.iter().map(|(conflict, _)| conflict.version).min();
            Ok(effects
                .into_iter()
                .map(|it| it.0)
                .filter(|it| Some(it.version) == version)
                .collect())
        })
    }

    /// Accepts those of the [`ConflictKind::Undone`] `conflicts` in which the opposite of `winner` loses
    /// a write. Returns whether there are any.
    pub(super) fn accept_side_effects(
        &mut self,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
        winner: Side,
    ) -> Result<bool> {
        let mut effects = Sides::run(merge, |sides| {
            SideEffectSearch { merge, sides, resolution: self }.list_side_effects()
        })?;
        let selected = BTreeSet::from_iter(conflicts.iter().map(|conflict| &conflict.rows));
        effects.retain(|(conflict, loser)| *loser != winner && selected.contains(&conflict.rows));
        self.scope
            .named_rows
            .extend(effects.iter().map(|(it, _)| (it.rows[0].clone(), it.version)));
        self.scope.accepted_rows.extend(effects.iter().map(|(it, _)| it.rows[0].clone()));
        Ok(!effects.is_empty())
    }
}

/// Returns the rows that have, on either side, the values to which the child of `conflict` refers. The
/// conflict cannot name a parent that has lost a referenced UNIQUE value.
fn list_side_parents(merge: &ConflictedMerge, conflict: &Conflict) -> Result<Vec<RowId>> {
    let (nodes, snapshots) = (merge.history.get_nodes(), merge.list_snapshots(conflict.version)?);
    let (child, mut parents) = (&conflict.rows[0], Vec::new());
    let Some(row) = snapshots[0].get_row(nodes, child.table, &child.key)? else {
        return Ok(parents);
    };
    let table = get_table(&snapshots[0].schema, child.table)?;
    for key in table
        .foreign_keys
        .iter()
        .filter(|it| table.get_column_names(&it.columns) == conflict.columns)
    {
        let values =
            Vec::from_iter(table.get_column_indexes(&key.columns).map(|it| row[it].clone()));
        for rows in &snapshots {
            let parent = get_table(&rows.schema, key.parent_table)?;
            let found = rows.find_keys(nodes, parent, &key.parent_columns, &values, 1)?;
            parents.extend(found.into_iter().map(|key| RowId { table: parent.id, key }));
        }
    }
    Ok(parents)
}

impl ConflictedMerge<'_> {
    /// Returns the merged rows of `version`, and then those of the sides that hold it.
    pub(super) fn list_snapshots(&self, version: SchemaVersion) -> Result<Vec<Snapshot>> {
        let sides = [self.branch].into_iter().chain(self.incoming_branch);
        let sides =
            sides.filter(|it| (it.get_oldest_held_version()..=it.get_version()).contains(&version));
        [self.merged]
            .into_iter()
            .chain(sides)
            .map(|it| self.history.get_head_at(it, version))
            .collect()
    }
}
