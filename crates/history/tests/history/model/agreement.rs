//! Compares what the engine has recorded or refused with the oracle.

use anabranch_history::{Commit, Conflict, ConflictKind, TableWrites};
use anabranch_table::RowId;

use super::migration::Migration;
use super::restores::list_labels;
use super::rules::log::{CommitSet, Kind, Target, Write, Writes};
use super::translation::{Translator, get_version_index};
use super::world::World;

impl World {
    /// Asserts that `commit` writes the same keys and cells as the oracle's commit `index`.
    pub fn check_recorded_writes(&mut self, index: usize, commit: &Commit) {
        let log = &self.oracle.log;
        let (expected, mut recorded) =
            (Writes::from_iter(log.commits[index].writes.clone()), Writes::new());
        for changeset in &commit.changesets {
            let translator = &self.translators[get_version_index(changeset.version)];
            for (table, writes) in &changeset.tables {
                if matches!(writes, TableWrites::Bulk(_)) {
                    self.bulk_commits = self.bulk_commits.with_commit(index);
                }
                let definition = translator.engine_schema.require_table(*table).unwrap();
                for delta in writes.list_deltas(self.history.get_nodes(), definition) {
                    let (key, delta) = delta.unwrap();
                    let row = RowId { table: *table, key };
                    recorded.extend(delta.list_amendable_parts().into_iter().map(|column| {
                        let write = translator.find_write(log, index, &row, column);
                        write.unwrap_or_else(|| {
                            panic!(
                                "the engine records a further write: {} {delta:?}",
                                definition.name
                            )
                        })
                    }));
                }
            }
        }
        let missing = list_labels(log, &(&expected - &recorded));
        assert!(missing.is_empty(), "the engine does not record a write: {missing:?}");
    }

    /// Returns the conservative rule by which the engine may report `conflict` for `commits` although the
    /// oracle has none, if there is one.
    fn find_conservative_rule(
        &self,
        commits: CommitSet,
        conflict: &Conflict,
    ) -> Option<&'static str> {
        let can_drop_rows = |it: &Migration| {
            matches!(it, Migration::Cleanup | Migration::Ranking(_) | Migration::Keep)
        };
        if !conflict.consequences.is_empty() && self.oracle.migrations.iter().any(can_drop_rows) {
            // The engine compares the rows before and after each merge, and not with those of the publication.
            return Some("a row that a migration drops");
        }

        if conflict.kind == ConflictKind::UntracedMove
            && self.oracle.published.iter().any(|it| commits.union(*it) != *it)
        {
            return Some("a key that a late commit may have given to another row");
        }
        let Translator { schema, engine_schema } =
            &self.translators[get_version_index(conflict.version)];
        let is_converted = |column: &String| {
            let table = schema
                .get_table(&engine_schema.require_table(conflict.rows[0].table).unwrap().name);
            table.columns.iter().any(|it| {
                it == column && schema.is_converted(&self.translators[0].schema, table.name, it)
            })
        };
        if conflict.kind == ConflictKind::Cell && conflict.columns.iter().all(is_converted) {
            return Some("a reference that a migration computes");
        }
        let log = &self.oracle.log;
        let is_named = |key: Target, version, row: &RowId| {
            get_version_index(version) == key.version
                && self.translators[key.version].convert_address(key.address) == *row
        };
        let is_update_of_copy_reference = |write: &Write| {
            write.target.column == Some("ranking_id")
                && is_named(write.target, conflict.version, &conflict.rows[0])
        };
        if conflict.kind == ConflictKind::Existence
            && log.writes.iter().any(is_update_of_copy_reference)
        {
            return Some("equal inserts whose parent is a copy without lineage");
        }
        let deletes = log.writes.iter().filter(|it| {
            it.kind == Kind::Delete && is_named(it.target, conflict.version, &conflict.rows[0])
        });
        let sources =
            Vec::from_iter(deletes.flat_map(|it| &it.seen_base_row).flat_map(|it| &it.path));
        let is_reusing_source = |write: &Write| {
            commits.contains(write.commit)
                && write.kind == Kind::Insert
                && (write.history.len() > 1 || write.seen_row.is_some())
                && write.target.version < get_version_index(conflict.version)
                && (sources.contains(&&write.target)
                    || conflict.causes.iter().any(|it| is_named(write.target, it.version, &it.row)))
        };
        if matches!(conflict.kind, ConflictKind::Existence | ConflictKind::Moved)
            && log.writes.iter().any(is_reusing_source)
        {
            return Some("a source whose key an older version has reused");
        }
        self.bulk_commits.iter().any(|commit| commits.contains(commit)).then_some("a bulk write")
    }

    /// Asserts that the oracle has a conflict for `commits` at `version`, given the engine's `conflicts`.
    pub fn check_conflicts(
        &mut self,
        commits: CommitSet,
        version: usize,
        conflicts: &[Conflict],
        command: &str,
    ) {
        if self.oracle.compute_state(commits, version).is_err() {
            return self.count_event("conflicts that both report");
        }
        for conflict in conflicts {
            let Conflict { kind, version, message, .. } = conflict;
            let Some(rule) = self.find_conservative_rule(commits, conflict) else {
                panic!(
                    "the engine has a false {kind:?} conflict in a {command}: v{version} {message}"
                );
            };
            self.count_event(&format!("conservative conflicts for {rule}"));
        }
    }
}
