//! The tables of a revision whose rows only an earlier release could compute.
//!
//! Such a revision has a late commit which that release passed through an irreproducible migration. A read
//! takes a graft for that commit, and may use only the tables that the commit cannot have affected.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_history::{Branch, Commit, History, HistoryError};
use anabranch_table::{SchemaVersion, TableId};

use crate::Result;

/// Replaces the `commits` that cannot pass a migration of `start` by grafts, and returns them.
pub(super) fn graft_irreproducible_commits<'c>(
    history: &History,
    start: &Branch,
    commits: impl Iterator<Item = &'c mut Commit>,
) -> Vec<Commit> {
    let is_refused = |commit: &&mut Commit| {
        matches!(
            history.require_deliverable(start, commit),
            Err(HistoryError::IrreproducibleMigration { .. })
        )
    };
    commits.filter(is_refused).map(|commit| std::mem::replace(commit, commit.to_graft())).collect()
}

/// Returns the tables of `branch` that can lack an effect of the `omitted` commits.
pub(super) fn list_unknown_tables(
    history: &History,
    branch: &Branch,
    omitted: &[Commit],
) -> Result<BTreeSet<TableId>> {
    if omitted.is_empty() {
        return Ok(BTreeSet::new());
    }
    let mut written = BTreeMap::<_, BTreeSet<_>>::new();
    for changeset in omitted.iter().flat_map(|it| it.list_affected_changesets()) {
        written
            .entry(changeset.version)
            .or_default()
            .extend(changeset.tables.iter().map(|(table, _)| *table));
    }
    // The earlier release can have written tables that the steps of this one do not name.
    for version in branch.list_irreproducible_versions() {
        let tables = history.list_changed_tables(branch, version)?;
        written.entry(SchemaVersion(version.0 - 1)).or_default().extend(tables);
    }
    // Later commits can have foreign key actions too.
    written.entry(branch.get_version()).or_default();
    Ok(list_reachable_tables(history, branch, &written, branch.get_version())?)
}

/// Returns the tables at `version` that can depend on the `written` tables of the versions up to it. Unless
/// `written` has `version`, that concerns only the result of its migration.
pub(crate) fn list_reachable_tables(
    history: &History,
    branch: &Branch,
    written: &BTreeMap<SchemaVersion, BTreeSet<TableId>>,
    version: SchemaVersion,
) -> Result<BTreeSet<TableId>, HistoryError> {
    let (mut tables, oldest) = (BTreeSet::new(), *written.keys().next().unwrap_or(&version));
    for current in (oldest.0..=version.0).map(SchemaVersion) {
        let schema = history.get_schema(branch, current)?;
        if current > oldest {
            let plan = history.get_plan(branch, current)?;
            // The data flow of a refused migration can lack steps.
            if plan.is_refused() {
                return Ok(history.get_schema(branch, version)?.tables.keys().copied().collect());
            }
            plan.get_data_flow().add_dependent_tables(&mut tables);
        }
        tables.extend(written.get(&current).into_iter().flatten());
        // A merge applies the foreign key actions of a parent to concurrent children.
        while let Some(child) = schema.tables.values().find(|table| {
            !tables.contains(&table.id)
                && table.foreign_keys.iter().any(|key| tables.contains(&key.parent_table))
                && (current < version || written.contains_key(&version))
        }) {
            tables.insert(child.id);
        }
    }
    Ok(tables)
}
