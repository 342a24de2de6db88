//! Keeps a prepared merge valid across late and bulk commits to unrelated tables.
//!
//! Two tables are related if a foreign key or a step of a migration links them, at any held version and
//! through any other tables. A merge reads and changes only the tables that are related to those which
//! its commits write, so the results of merges with disjoint sets combine table by table.

use std::collections::BTreeSet;

use anabranch_table::TableId;

use super::Merged;
use super::window::list_entries;
use crate::branch::has_equal_trees;
use crate::effect::TreeEffect;
use crate::{Branch, Commit, Entry, History, Result, TableWrites};

impl History {
    /// Returns the tables that `commits` write or amend, and those that are related to them.
    pub fn list_related_tables<'a>(
        &self,
        branch: &Branch,
        commits: impl IntoIterator<Item = &'a Commit>,
    ) -> Result<BTreeSet<TableId>> {
        let mut links: Vec<Vec<TableId>> = Vec::new();
        for &version in branch.versions.keys() {
            for table in self.get_schema(branch, version)?.tables.values() {
                links.extend(table.foreign_keys.iter().map(|key| vec![table.id, key.parent_table]));
            }
            if version > branch.get_oldest_held_version() {
                links.extend(self.get_plan(branch, version)?.get_data_flow().list_linked_tables());
            }
        }
        let changesets = commits.into_iter().flat_map(|it| it.list_affected_changesets());
        let mut tables = BTreeSet::from_iter(changesets.flat_map(|it| &it.tables).map(|it| it.0));
        loop {
            let is_reached = |link: &mut Vec<_>| link.iter().any(|table| tables.contains(table));
            let reached = Vec::from_iter(links.extract_if(.., is_reached).flatten());
            if reached.is_empty() {
                return Ok(tables);
            }
            tables.extend(reached);
        }
    }

    /// Returns `prepared` with the rows that `branch`, a later state, has in all tables but `related`.
    /// Returns `None` unless only listed writes to the newest version have changed `related` since.
    pub(super) fn adopt_unrelated_tables(
        &self,
        prepared: &Merged,
        branch: &Branch,
        related: &BTreeSet<TableId>,
    ) -> Result<Option<Merged>> {
        for entry in list_entries(self.get_nodes(), branch, prepared.entry.first_position)? {
            if list_invalidated_tables(&entry?, branch).iter().any(|it| related.contains(it)) {
                return Ok(None);
            }
        }
        let mut merged = prepared.clone();
        for (&version, current) in &branch.versions {
            let state = merged.branch.get_state_mut(version)?;
            replace_unrelated(&mut state.head, &current.head, related);
            if version > branch.get_oldest_held_version() {
                let mut expected_base = state.base.clone();
                replace_unrelated(&mut expected_base, &current.base, related);
                let is_rebased =
                    prepared.entry.get_effect(version).is_some_and(|it| it.base.is_some());
                let source = if is_rebased { &prepared.branch } else { branch };
                let Some((plan, run)) = self.find_current_run(source, version)? else {
                    return Ok(None);
                };
                let input = self.get_head_at(&merged.branch, plan.previous_schema().version)?;
                let Ok(run) = self.propagate(&plan, run, &input)? else { return Ok(None) };
                merged.branch.set_run(&plan, run)?;
                let base = &merged.branch.get_state(version)?.base;
                if !has_equal_trees(self.get_nodes(), base, &expected_base)? {
                    return Ok(None);
                }
            }
        }
        for effect in &mut merged.entry.effects {
            effect.root_hash = self.get_head_at(&merged.branch, effect.version)?.get_root_hash();
            if let Some(base) = &mut effect.base {
                base.hash = merged.branch.compute_base_hash(self.get_nodes(), effect.version)?;
            }
        }
        Ok(Some(merged))
    }
}

fn replace_unrelated<T: Clone>(
    trees: &mut std::collections::BTreeMap<TableId, T>,
    source: &std::collections::BTreeMap<TableId, T>,
    related: &BTreeSet<TableId>,
) {
    trees.retain(|table, _| related.contains(table));
    let unrelated = source.iter().filter(|(table, _)| !related.contains(table));
    trees.extend(unrelated.map(|(table, value)| (*table, value.clone())));
}

/// Returns the tables that `entry` affects other than by listed writes to the newest version of `branch`.
fn list_invalidated_tables(entry: &Entry, branch: &Branch) -> Vec<TableId> {
    let (newest, mut tables) = (branch.get_version(), Vec::new());
    for changeset in entry.commits.iter().flat_map(|it| it.commit.list_affected_changesets()) {
        let is_listed =
            |writes: &_| changeset.version == newest && matches!(writes, TableWrites::Rows(_));
        tables.extend(changeset.tables.iter().filter(|it| !is_listed(&it.1)).map(|it| it.0));
    }
    for effect in &entry.effects {
        let is_listed =
            |change: &_| effect.version == newest && matches!(change, TreeEffect::Keys(_));
        tables.extend(effect.head.iter().filter(|it| !is_listed(it.1)).map(|it| *it.0));
        tables.extend(effect.base.iter().flat_map(|base| base.tables.keys()));
    }
    tables
}
