//! Defines the references whose key has passed to another row.

use std::collections::BTreeSet;

use anabranch_history::ConflictKind;

use super::row::find_heads;
use super::schema::{ColumnNumber, RowName, list_references};
use super::{CommitSet, Conflict, Oracle, State, WriteKind};

impl Oracle {
    /// Returns the conflicts of the references in `state`, which violates no constraint.
    pub(super) fn list_reused_key_conflicts(
        &self,
        commits: &CommitSet,
        state: &State,
    ) -> BTreeSet<Conflict> {
        let mut conflicts = BTreeSet::new();
        for &table in state.base.schema.keys() {
            for (child_table, column, _) in list_references(&state.base.schema, table) {
                for (child, cells) in state.rows.iter().filter(|it| it.0.0 == child_table) {
                    let parent = (table, vec![cells[&column].clone()]);
                    if state.rows.contains_key(&parent)
                        && self.has_other_parent(commits, state.version, child, column, &parent)
                    {
                        conflicts.insert(Conflict::new(
                            ConflictKind::ReusedKey,
                            [child.clone(), parent],
                        ));
                    }
                }
            }
        }
        conflicts
    }

    fn has_other_parent(
        &self,
        commits: &CommitSet,
        version: u32,
        child: &RowName,
        column: ColumnNumber,
        parent: &RowName,
    ) -> bool {
        let mut all_writes = commits.iter().flat_map(|&it| self.commits[it].writes.values());
        if !all_writes.any(|rows| rows.get(parent).is_some_and(|it| it.is_former_key)) {
            return false;
        }
        let (mut key_updates, mut amended_key_updates, mut resolutions) = (vec![], vec![], vec![]);
        let older_count = self.collect_older_writes(commits, version, parent).0.len() as u32;
        for version in version - older_count..=version {
            for it in self.collect_writes(commits, version).remove(parent).unwrap_or_default() {
                key_updates.extend(it.write.is_former_key.then_some(it.commit));
                let is_resolution = it.write.kind == WriteKind::Restore && !it.write.is_provisional;
                resolutions.extend(is_resolution.then(|| it.commit.list_seen()));
            }
            let amended = self.collect_amended_writes(commits, version).remove(parent);
            amended_key_updates.extend(amended.into_iter().flatten().filter(|it| it.is_former_key));
        }

        let (mut versions, mut amended) = self.collect_older_writes(commits, version, child);
        versions.insert(0, self.collect_writes(commits, version).remove(child).unwrap_or_default());
        amended.extend(
            self.collect_amended_writes(commits, version).remove(child).into_iter().flatten(),
        );
        amended.retain(|write| write.column.is_none_or(|it| it == column));
        let (mut authors, mut seen) = (Vec::new(), CommitSet::new());
        for writes in &versions {
            let writes =
                writes.iter().filter(|it| it.is_writing(column) && !it.write.is_provisional);
            let heads = find_heads(writes).into_iter().map(|head| head.commit);
            authors.extend(heads.filter(|commit| !seen.contains(&commit.number)));
            seen.extend(authors.iter().flat_map(|commit| commit.list_seen()));
        }

        let has_returned_reference = key_updates.iter().any(|update| {
            !resolutions.iter().chain([&seen]).any(|it| it.contains(&update.number))
                && amended.iter().any(|it| it.is_stale(&self.commits, &update.list_seen()))
        });
        has_returned_reference
            || authors.iter().any(|author| {
                // A resolution that writes the parent accepts the references that it had.
                let later = resolutions.iter().filter(|it| it.contains(&author.number));
                let view: CommitSet = later.flatten().copied().chain(author.list_seen()).collect();
                key_updates
                    .iter()
                    .any(|it| !view.contains(&it.number) && !it.ancestors.contains(&author.number))
                    || amended_key_updates.iter().any(|it| it.is_stale(&self.commits, &view))
            })
    }
}
