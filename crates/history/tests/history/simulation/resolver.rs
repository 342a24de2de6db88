//! Resolves conflicts by choosing a side or by writing random rows.

use std::collections::BTreeSet;

use anabranch_history::{
    CommitContent, Conflict, ConflictKind, ConflictedMerge, HistoryError, Resolution, RowDelta,
    RowWrite, Side, TableWrites,
};
use anabranch_table::{ColumnId, Key, MergeRule, RowId, SchemaVersion, TableId};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::checker::{Checker, find_column};
use super::replica::{compute_written_value, create_write};
use super::statement::generate_value;
use crate::oracle::amendment::Amendment;
use crate::oracle::schema::{Cells, ColumnNumber};
use crate::oracle::{WriteKind, Writes};

/// The resolution of one merge.
pub struct Resolver {
    pub resolution: Resolution,
    /// The side that wins every conflict, until that fails. Without one, rows are written.
    winner: Option<Side>,
    written_rows: BTreeSet<(SchemaVersion, RowId)>,
}

impl Resolver {
    pub fn new(random: &mut StdRng) -> Self {
        let winner = *[None, Some(Side::Ours), Some(Side::Theirs)].choose(random).unwrap();
        Self { resolution: Resolution::default(), winner, written_rows: BTreeSet::new() }
    }

    /// Adds to the resolution. Returns `false` to abandon the merge.
    pub fn resolve(
        &mut self,
        checker: &Checker,
        random: &mut StdRng,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<bool, HistoryError> {
        super::trace!("  {:?} wins {:?}", self.winner, checker.convert_conflicts(conflicts));
        let previous = self.resolution.to_commit_content(CommitContent::default());
        if self.winner != Some(Side::Theirs)
            && self.resolution.resolve_obsolete_conflicts(merge, conflicts)?
        {
            return Ok(!self.has_outdated_write(&previous));
        }
        if let Some(winner) = self.winner {
            let is_resolved = match self.resolution.choose_side(merge, conflicts, winner) {
                Err(HistoryError::RefusedChoice(_)) if winner == Side::Ours => false,
                result => result?,
            };
            if (winner, merge.incoming_side) == (Side::Theirs, Side::Ours) {
                // Only the clone's own migration can fail on the remote's rows.
                let is_own_upgrade = conflicts[0].version >= merge.branch.get_version()
                    && !merge.request.upgrades.is_empty();
                let content = self.resolution.to_commit_content(CommitContent::default());
                assert!(is_resolved || is_own_upgrade, "theirs left {conflicts:?}");
                assert_eq!(content.changesets, [], "theirs must only undo");
            }
            checker.count_event(&format!("resolution: {winner:?}"));
            self.winner = is_resolved.then_some(winner);
        }
        if self.winner.is_none() {
            if conflicts.iter().any(|conflict| conflict.rows.is_empty()) {
                return Ok(false);
            }
            self.write_rows(checker, random, merge, conflicts)?;
        }
        Ok(!self.has_outdated_write(&previous))
    }

    /// The oracle derives the base underneath a write from the write's whole commit. So it cannot
    /// follow a resolution that changes an older version after it has written a newer one.
    fn has_outdated_write(&self, previous: &CommitContent) -> bool {
        let current = self.resolution.to_commit_content(CommitContent::default());
        previous.changesets.last().is_some_and(|newest| {
            let [previous, current] = [previous, &current].map(|content| {
                content.list_affected_changesets().filter(|it| it.version < newest.version)
            });
            previous.ne(current)
        })
    }

    /// Writes one row of each conflict. A row that conflicts again is deleted.
    fn write_rows(
        &mut self,
        checker: &Checker,
        random: &mut StdRng,
        merge: &ConflictedMerge,
        conflicts: &[Conflict],
    ) -> Result<(), HistoryError> {
        let (history, version) = (&checker.history, conflicts[0].version);
        let rows = checker.read_rows(&history.get_head_at(merge.merged, version)?);
        for conflict in conflicts.iter().unique_by(|conflict| &conflict.rows[0]) {
            let row = &conflict.rows[0];
            let name = checker.get_row_name(version, row);
            let table = &checker.oracle.schemas[version.0 as usize][&name.0];
            let is_repeated = !self.written_rows.insert((version, row.clone()));
            assert!(
                !is_repeated || conflict.kind > ConflictKind::Moved,
                "a resolution left {conflict:?}"
            );
            let mut chosen: Cells = table
                .columns
                .keys()
                .map(|&c| (c, generate_value(random, table, c, &rows)))
                .collect();
            chosen.extend(table.key.iter().copied().zip(name.1.iter().cloned()));
            let mut columns = table.list_value_columns();
            if conflict.kind == ConflictKind::Cell {
                columns.retain(|&column| {
                    conflict.columns.iter().any(|name| name == table.get_name(column))
                });
            }
            let has_counter =
                columns.iter().any(|column| table.columns[column].rule == Some(MergeRule::Sum));
            let needs_whole_row =
                matches!(conflict.kind, ConflictKind::Existence | ConflictKind::Moved)
                    || (conflict.kind == ConflictKind::Cell && has_counter);
            let indexes =
                table.columns.keys().positions(|column| columns.contains(column)).collect_vec();
            let is_deleted = is_repeated || random.random_bool(0.25);
            let chosen = (!is_deleted).then(|| chosen.into_values().collect_vec());
            let indexes = (!needs_whole_row).then_some(&indexes[..]);
            let writes = &mut self.resolution.writes;
            writes.set_row(history, merge.merged, version, row, chosen.as_ref(), indexes)?;
        }
        Ok(())
    }
}

impl Checker {
    /// Returns the writes of a resolving commit in the oracle's form.
    pub fn convert_resolving_writes(&self, commit: &CommitContent) -> Writes {
        let mut converted = Writes::new();
        for changeset in &commit.changesets {
            let version = changeset.version;
            let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
            for (table_id, writes) in &changeset.tables {
                let definition = schema.require_table(*table_id).unwrap();
                let table = self.find_table(version, definition).1;
                let TableWrites::Rows(writes) = writes.clone() else { unreachable!() };
                for RowWrite { key, delta, kind, relative_columns, .. } in writes {
                    let mut write = match delta {
                        RowDelta::Delete(_) => create_write(WriteKind::Delete, Cells::new()),
                        RowDelta::Insert(row) => {
                            let row = definition.decode_row(&key, &row).unwrap();
                            let cells = table.columns.keys().copied().zip(row);
                            create_write(
                                if kind.is_resolution() {
                                    WriteKind::Restore
                                } else {
                                    WriteKind::Insert
                                },
                                cells.collect(),
                            )
                        }
                        RowDelta::Update(cells) => {
                            let cells = cells.iter().map(|cell| {
                                let column =
                                    self.get_column_number(version, *table_id, cell.column);
                                (
                                    column,
                                    compute_written_value(table, column, &cell.before, &cell.after),
                                )
                            });
                            create_write(WriteKind::Update, cells.collect())
                        }
                    };
                    let get_number = |id| self.get_column_number(version, *table_id, id);
                    write.is_provisional = kind == anabranch_history::WriteKind::Provisional;
                    write.relative_columns.extend(relative_columns.into_iter().map(get_number));
                    let name = self.get_row_name(version, &RowId { table: *table_id, key });
                    converted.entry(version.0).or_default().insert(name, write);
                }
            }
        }
        converted
    }

    pub fn convert_amendments(&self, commit: &CommitContent) -> Vec<Amendment> {
        let mut converted = Vec::new();
        for amendment in &commit.amendments {
            let (version, kind) = (amendment.writes.version, amendment.kind);
            let target = self.oracle.commits.iter().position(|it| it.id == amendment.target);
            for &(table, ref writes) in &amendment.writes.tables {
                for (key, delta) in self.list_deltas(version, table, writes) {
                    let row = self.get_row_name(version, &RowId { table, key });
                    converted.extend(delta.list_amendable_parts().into_iter().map(|column| {
                        Amendment {
                            version: version.0,
                            row: row.clone(),
                            target: target.unwrap(),
                            column: column.map(|id| self.get_column_number(version, table, id)),
                            kind,
                        }
                    }));
                }
            }
        }
        converted
    }

    fn get_column_number(
        &self,
        version: SchemaVersion,
        table: TableId,
        id: ColumnId,
    ) -> ColumnNumber {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table = schema.require_table(table).unwrap();
        find_column(self.find_table(version, table).1, &table.get_column(id).unwrap().name)
    }

    fn list_deltas(
        &self,
        version: SchemaVersion,
        table: TableId,
        writes: &TableWrites,
    ) -> Vec<(Key, RowDelta)> {
        let schema = self.history.get_schema(&self.empty_branch, version).unwrap();
        let table = schema.require_table(table).unwrap();
        writes.list_deltas(self.history.get_nodes(), table).map(Result::unwrap).collect()
    }
}
