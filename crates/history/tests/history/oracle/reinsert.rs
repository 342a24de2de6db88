//! An update conflicts with a concurrent delete even if the key has been inserted again.

use super::amendment::AmendedWrite;
use super::existence::list_unseen_writes;
use super::row::{ObservedWrite, find_heads};
use super::schema::RowName;
use super::{CommitSet, Oracle, RowWrite, State, WriteKind};

impl Oracle {
    /// Returns whether a newest update of the row `name` is concurrent with a delete of it. `writes`
    /// are the row's writes at the version of `state`; one of the two may be at an older version.
    pub(super) fn has_update_of_deleted_row(
        &self,
        commits: &CommitSet,
        state: &State,
        name: &RowName,
        writes: &[ObservedWrite],
    ) -> bool {
        let heads = find_heads(writes.iter());
        let mut updates = heads.iter().filter(|head| head.write.kind == WriteKind::Update);
        let mut inherited = state.inherited.get(name).cloned().unwrap_or_default();
        let reinserts = find_heads(
            writes
                .iter()
                .filter(|it| it.write.kind == WriteKind::Insert && it.observed_base.is_some()),
        );
        for (column, cell) in &mut inherited {
            let base = state.base.rows.get(name).and_then(|cells| cells.get(column));
            if reinserts.iter().any(|it| it.get_observed_value(*column) == base) {
                cell.retain(|it| !it.follows_delete(&self.commits, writes));
            }
        }
        let unseen =
            list_unseen_writes(&self.commits, state.base.rows.get(name), &inherited, &heads);
        let seen = heads.iter().flat_map(|head| head.commit.list_seen()).collect();
        let amended = self.collect_amended_writes(commits, state.version).remove(name);
        // A restored update is a newest one again, unless an insert or a delete supersedes it.
        for restored in amended.iter().flatten().filter(|it| it.is_stale(&self.commits, &seen)) {
            let (Some(column), update) = (restored.column, &self.commits[restored.target]) else {
                continue;
            };
            let mut others = writes.iter().filter(|it| {
                it.write.kind != WriteKind::Update && !update.ancestors.contains(&it.commit.number)
            });
            if writes.iter().any(|it| it.commit.number == update.number && it.is_writing(column))
                && others.clone().any(|it| it.write.kind == WriteKind::Delete)
                && !others.any(|it| it.commit.ancestors.contains(&update.number))
            {
                return true;
            }
        }
        let is_removal = |it: &RowWrite| it.kind == WriteKind::Delete || it.is_former_key;
        updates.any(|it| self.has_unseen_delete(commits, it, state.version, name, true, is_removal))
            || !reinserts.is_empty() && unseen.iter().any(|it| it.is_update)
    }

    /// Returns whether one of `heads` deletes a row whose key a commit has updated that it did not have.
    pub(super) fn has_delete_of_rekeyed_row(
        &self,
        commits: &CommitSet,
        version: u32,
        name: &RowName,
        heads: &[&ObservedWrite],
    ) -> bool {
        let mut deletes = heads.iter().filter(|head| head.write.kind == WriteKind::Delete);
        let is_removal = |it: &RowWrite| it.is_former_key;
        deletes.any(|it| self.has_unseen_delete(commits, it, version, name, true, is_removal))
    }

    /// Returns whether commits that `write` did not see deleted the row, or deleted or undid all of its sources.
    fn has_unseen_delete(
        &self,
        commits: &CommitSet,
        write: &ObservedWrite,
        version: u32,
        name: &RowName,
        is_migrated: bool,
        is_removal: fn(&RowWrite) -> bool,
    ) -> bool {
        let author = write.commit;
        let (writes, seen) =
            (self.collect_writes(commits, version).remove(name), author.list_seen());
        let mut deletes = writes.iter().flatten().filter(|it| is_removal(&it.write));
        if deletes.any(|delete| !seen.contains(&delete.commit.number)) {
            return true;
        }
        let observed = self.compute_observed_base(author, version);
        let sources = observed.base.sources.get(name).filter(|it| is_migrated && !it.is_empty());
        sources.is_some_and(|sources| {
            let older = self.compute_state(&seen, version - 1);
            sources.iter().all(|source| {
                let is_migrated = !older.independent_rows.contains(&source.row);
                let amended = self.collect_amended_writes(commits, version - 1).remove(&source.row);
                let is_undone = |it: &AmendedWrite| {
                    let is_key_update = it.is_former_key
                        || (it.is_moved_row && it.is_retracted(&self.commits, None));
                    it.column.is_none() && !is_key_update && it.is_stale(&self.commits, &seen)
                };
                (write.write.kind == WriteKind::Update && amended.iter().flatten().any(is_undone))
                    || self.has_unseen_delete(
                        commits,
                        write,
                        version - 1,
                        &source.row,
                        is_migrated,
                        is_removal,
                    )
            })
        })
    }
}
