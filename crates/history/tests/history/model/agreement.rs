//! Compares what the engine has recorded or refused with the oracle.

use anabranch_history::{Commit, Conflict, ConflictKind, TableWrites};
use anabranch_table::{RowId, SchemaVersion};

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
                let earlier = recorded.clone();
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
                if matches!(writes, TableWrites::Bulk(_)) {
                    self.bulk_writes.extend(&recorded - &earlier);
                }
            }
        }
        let missing = list_labels(log, &(&expected - &recorded));
        assert!(missing.is_empty(), "the engine does not record a write: {missing:?}");
    }

    fn is_named(&self, key: Target, version: SchemaVersion, row: &RowId) -> bool {
        get_version_index(version) == key.version
            && self.translators[key.version].convert_address(key.address) == *row
    }

    fn get_table_name(&self, version: SchemaVersion, row: &RowId) -> &str {
        let schema = &self.translators[get_version_index(version)].engine_schema;
        &schema.require_table(row.table).unwrap().name
    }

    /// Returns whether `conflict` is about a ranked copy, or about a row for which one of `commits` has
    /// written a reference to one.
    pub fn concerns_ranked_copy(&self, commits: CommitSet, conflict: &Conflict) -> bool {
        let is_reference = |write: &Write| {
            commits.contains(write.commit)
                && write.seen_parents.contains_key("ranking_id")
                && self.is_named(write.target, conflict.version, &conflict.rows[0])
        };
        self.get_table_name(conflict.version, &conflict.rows[0]) == "ranking"
            || self.oracle.log.writes.iter().any(is_reference)
    }

    /// Returns whether a migration drops `row` of `version` in the state of `commits`, or a later one numbers
    /// the rows of its table.
    fn is_dropped_or_numbered(
        &self,
        commits: CommitSet,
        (version, row): &(SchemaVersion, RowId),
    ) -> bool {
        let table = self.get_table_name(*version, row);
        let version_index = get_version_index(*version);
        let migrations = &self.oracle.migrations[..self.oracle.published.len()];
        // The engine names a ranked copy that disappears by its own key.
        if table == "ranking"
            && matches!(migrations[version_index - 1], Migration::Ranking(_))
            && let Ok(state) = self.oracle.compute_state(commits, version_index)
            && !state.base.values().any(|it| self.is_named(it.path[0], *version, row))
        {
            return true;
        }
        migrations.iter().enumerate().skip(version_index).any(
            |(index, migration)| match migration {
                Migration::Cleanup => {
                    self.oracle.compute_state(commits, index + 1).is_ok_and(|state| {
                        let mut sources = state.base.values().flat_map(|it| &it.path);
                        !sources.any(|&key| self.is_named(key, *version, row))
                    })
                }
                Migration::Ranking(_) => table == "issue",
                Migration::Keep => table == "event",
                _ => false,
            },
        )
    }

    /// Returns the conservative rule by which the engine may report `conflict` for `commits` although the
    /// oracle has none, if there is one. Each rule holds only for certain rows of the conflict.
    fn find_conservative_rule(
        &self,
        commits: CommitSet,
        conflict: &Conflict,
    ) -> Option<&'static str> {
        let log = &self.oracle.log;
        if !conflict.consequences.is_empty()
            && conflict.consequences.iter().all(|row| self.is_dropped_or_numbered(commits, row))
        {
            // The engine compares the rows before and after each merge, and not with those of the publication.
            return Some("a row that a migration drops");
        }
        let is_late = |write: &Write| {
            let version = write.target.version;
            commits.contains(write.commit)
                && version < get_version_index(conflict.version)
                && !self.oracle.published[version].contains(write.commit)
        };
        if conflict.kind == ConflictKind::UntracedMove
            && (self.concerns_ranked_copy(commits, conflict)
                || self.get_table_name(conflict.version, &conflict.rows[0]) == "summary")
            && log.writes.iter().any(is_late)
        {
            return Some("a ranked copy or group behind a late commit");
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
        let is_named = |key, version, row: &RowId| self.is_named(key, version, row);
        let is_update_of_copy_reference = |write: &Write| {
            commits.contains(write.commit)
                && write.target.column == Some("ranking_id")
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
        let is_conflicting = |&index: &usize| {
            let Write { commit, target, .. } = log.writes[index];
            commits.contains(commit)
                && (conflict.rows.iter().any(|row| is_named(target, conflict.version, row))
                    || conflict.causes.iter().any(|it| is_named(target, it.version, &it.row)))
        };
        self.bulk_writes.iter().any(is_conflicting).then_some("a row of a bulk write")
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
            self.count_event(&format!("excused conflicts for {rule}"));
        }
    }
}
