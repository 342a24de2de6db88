//! Resolves conflicts by choosing a side or by writing random rows.

use std::collections::BTreeSet;

use anabranch_history::{
    AmendmentKind, CommitContent, Conflict, ConflictKind, ConflictedMerge, HistoryError,
    Resolution, RowDelta, RowWrite, Side, TableWrites,
};
use anabranch_table::{ColumnId, DuplicateRule, Key, MergeRule, RowId, SchemaVersion, TableId};
use itertools::{Itertools, iproduct};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::checker::{Checker, find_column};
use super::replica::{compute_written_value, create_write};
use super::statement::generate_value;
use crate::oracle::amendment::Amendment;
use crate::oracle::schema::{Cells, ColumnNumber, RowName, list_references};
use crate::oracle::{Commit, CommitSet, WriteKind, Writes};

/// The resolution of one merge.
pub struct Resolver {
    pub resolution: Resolution,
    /// The side that wins every conflict, until that fails. Without one, rows are written.
    winner: Option<Side>,
    written_rows: BTreeSet<(SchemaVersion, RowId)>,
    /// The version, the row and the column of each cell that has conflicted so far.
    conflicting_cells: BTreeSet<(u32, RowName, ColumnNumber)>,
}

impl Resolver {
    pub fn new(random: &mut StdRng) -> Self {
        let winner = *[None, Some(Side::Ours), Some(Side::Theirs)].choose(random).unwrap();
        let (resolution, written_rows, conflicting_cells) = Default::default();
        Self { resolution, winner, written_rows, conflicting_cells }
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
                Err(HistoryError::RefusedChoice(reason)) if winner == Side::Ours => {
                    assert!(
                        is_refusal_justified(checker, merge, &reason),
                        "ours was refused without a cause in the model: {reason}"
                    );
                    assert!(
                        self.resolution.clone().choose_side(merge, conflicts, Side::Theirs)?,
                        "neither side can win {conflicts:?}: {reason}"
                    );
                    false
                }
                result => result?,
            };
            if (winner, merge.incoming_side) == (Side::Theirs, Side::Ours) {
                // Only the clone's own migration can fail on the remote's rows.
                let is_own_upgrade = conflicts[0].version >= merge.branch.get_version()
                    && !merge.request.upgrades.is_empty();
                let content = self.resolution.to_commit_content(CommitContent::default());
                assert!(is_resolved || is_own_upgrade, "theirs left {conflicts:?}");
                let (version, converted) = checker.convert_conflicts(conflicts);
                let cells = converted.iter().flat_map(|it| iproduct!(&it.rows, &it.columns));
                self.conflicting_cells.extend(cells.map(|(row, &id)| (version, row.clone(), id)));
                assert_only_undoes(checker, merge, &content, &self.conflicting_cells);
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

/// Asserts that `theirs` writes nothing, except the remote's values of `conflicting_cells` in a row that
/// both sides have inserted with equal cells.
fn assert_only_undoes(
    checker: &Checker,
    merge: &ConflictedMerge,
    content: &CommitContent,
    conflicting_cells: &BTreeSet<(u32, RowName, ColumnNumber)>,
) {
    let oracle = &checker.oracle;
    for (version, rows) in checker.convert_resolving_writes(content) {
        let [ours, theirs] = list_side_commits(checker, merge);
        let their_state = oracle.compute_state(&theirs, version);
        for (name, write) in rows {
            let is_their_value = |(column, value)| {
                conflicting_cells.contains(&(version, name.clone(), column))
                    && their_state.rows.get(&name).is_some_and(|cells| cells[&column] == value)
            };
            assert!(
                write.kind == WriteKind::Update
                    && write.cells.clone().into_iter().all(is_their_value)
                    && have_equal_inserts(checker, [&ours, &theirs], &name),
                "theirs must only undo, but writes {name:?} of version {version}: {write:?}"
            );
        }
    }
}

/// Returns whether each of `sides` has its own insert of the row `name`, and the newest two are equal in
/// all columns without a rule.
fn have_equal_inserts(checker: &Checker, sides: [&CommitSet; 2], name: &RowName) -> bool {
    let oracle = &checker.oracle;
    let find_insert = |own: &CommitSet, other: &CommitSet| {
        (1..oracle.schemas.len()).rev().find_map(|version| {
            let writes = oracle.collect_writes(own, version as u32).remove(name)?;
            let mut inserts = writes.into_iter().filter(|it| {
                matches!(it.write.kind, WriteKind::Insert | WriteKind::Restore)
                    && !other.contains(&it.commit.number)
            });
            let mut cells = inserts.next_back()?.write.cells;
            cells.retain(|id, _| oracle.schemas[version][&name.0].columns[id].rule.is_none());
            Some(cells)
        })
    };
    find_insert(sides[0], sides[1]).zip(find_insert(sides[1], sides[0])).is_some_and(
        |(left, right)| left.iter().all(|(id, cell)| right.get(id).is_none_or(|it| it == cell)),
    )
}

/// Returns our commits and their commits in `merge`.
fn list_side_commits(checker: &Checker, merge: &ConflictedMerge) -> [CommitSet; 2] {
    let (oracle, nodes) = (&checker.oracle, checker.history.get_nodes());
    let entries = merge.branch.read_history(nodes, merge.branch.get_tip().index).unwrap();
    let logged = entries.map_while(Result::ok).flat_map(|entry| entry.commits.clone());
    let incoming = merge.request.commits.iter().filter(|commit| {
        Some(commit.id()) != merge.resolving_commit
            && !merge.separating_commits.contains(&commit.id())
    });
    let [mut ours, mut theirs] =
        [incoming.map(|it| it.id()).collect_vec(), logged.map(|it| it.commit.id()).collect()].map(
            |ids| -> CommitSet {
                let commits = oracle.commits.iter().filter(|commit| ids.contains(&commit.id));
                commits.flat_map(|commit| commit.list_seen()).collect()
            },
        );
    if merge.incoming_side == Side::Theirs {
        std::mem::swap(&mut ours, &mut theirs);
    }
    [ours, theirs]
}

/// Returns whether the oracle's commits have the cause that `reason` gives for refusing `ours`.
fn is_refusal_justified(checker: &Checker, merge: &ConflictedMerge, reason: &str) -> bool {
    let (oracle, [ours, theirs]) = (&checker.oracle, list_side_commits(checker, merge));
    let losing = theirs.difference(&ours).map(|&number| &oracle.commits[number]).collect_vec();
    (1..=merge.merged.get_version().0).any(|version| {
        let schema = checker.history.get_schema(merge.merged, SchemaVersion(version)).unwrap();
        let describe_row = |name: &RowName| {
            let row = checker.get_row_id(SchemaVersion(version), name);
            let table = schema.require_table(row.table).unwrap();
            (table.name.clone(), table.format_key(&row.key))
        };
        let [our_state, their_state] = [&ours, &theirs].map(|it| oracle.compute_state(it, version));
        let mut shared_keys = their_state.rows.keys().filter(|it| our_state.rows.contains_key(it));
        let is_moved_by_us = |name: &RowName| {
            let mut writes =
                ours.difference(&theirs).flat_map(|&it| oracle.commits[it].writes.values());
            writes.any(|rows| rows.get(name).is_some_and(|write| write.is_former_key))
        };
        // They have inserted the named row, and we have moved a row from its key.
        let writes = losing.iter().filter_map(|commit| commit.writes.get(&version)).flatten();
        for (name, insert) in writes.filter(|(_, write)| write.kind == WriteKind::Insert) {
            let mut own_writes = ours
                .difference(&theirs)
                .flat_map(|&it| oracle.commits[it].writes.get(&version)?.get(name));
            let (table, key) = describe_row(name);
            if reason.contains(&format!("new row {key} of {table}, although"))
                && is_moved_by_us(name)
                && own_writes.all(|it| it.kind != WriteKind::Insert || it.cells != insert.cells)
                && (version..=merge.merged.get_version().0)
                    .any(|it| !oracle.compute_state(&ours, it).rows.contains_key(name))
            {
                return true;
            }
        }
        // One of their commits has changed both the key of a row that we have and each named cell of it.
        let writes = oracle.collect_writes(&theirs, version);
        for (row, it) in writes.iter().flat_map(|(row, writes)| iproduct!([row], writes)) {
            let Some(original) = &it.write.original_row else { continue };
            let ((name, key), table) =
                (describe_row(original), &oracle.schemas[version as usize][&original.0]);
            let prefix =
                format!("changed the key of row {key} of {name} would also lose its writes to ");
            let is_written_by_us = |column| {
                (version..=merge.merged.get_version().0).any(|version| {
                    let writes = oracle.collect_writes(&ours, version).remove(original);
                    (writes.iter().flatten()).any(|it| {
                        !theirs.contains(&it.commit.number)
                            && !it.write.is_former_key
                            && it.is_writing(column)
                    })
                })
            };
            // Whether the rule of the column may prefer their value to the one that we have written.
            let may_prevail = |id| {
                let own_writes =
                    ours.difference(&theirs).flat_map(|&it| &oracle.commits[it].writes);
                let own_cells = own_writes
                    .filter_map(|(at, rows)| Some((*at, rows.get(original)?.cells.get(&id)?)));
                let cell = own_cells
                    .max_by_key(|it| it.0)
                    .filter(|it| it.0 == version && !is_moved_by_us(original));
                let cells = cell.map(|(_, cell)| cell).zip(it.write.cells.get(&id));
                match (table.columns[&id].rule, cells) {
                    (None, _) => false,
                    (Some(MergeRule::Sum), _) | (_, None) => true,
                    (Some(MergeRule::Latest), Some((own, other))) => own != other,
                    (Some(rule), Some((own, other))) => {
                        !other.is_null()
                            && own != other
                            && (own.is_null() || (own < other) == (rule == MergeRule::Max))
                    }
                }
            };
            if let Some((_, columns)) = reason.split_once(&prefix)
                && !ours.contains(&it.commit.number)
                && (our_state.rows.contains_key(original)
                    || is_moved_by_us(original)
                    || !is_written_by_us(table.key[0]))
                && let Some(before) =
                    oracle.compute_state(&it.commit.ancestors, version).rows.get(original)
                && let Some(after) =
                    oracle.compute_state(&it.commit.list_seen(), version).rows.get(row)
                && columns.split(", ").map(|name| find_column(table, name)).all(|id| {
                    !table.key.contains(&id)
                        && after[&id] != before[&id]
                        && (!is_written_by_us(id) || may_prevail(id))
                })
            {
                return true;
            }
        }
        [&our_state, &their_state].iter().all(|state| state.version == version)
            && shared_keys.any(|name| {
                let is_inserting = |commit: &Commit| {
                    let mut writes = commit.writes.values().filter_map(|rows| rows.get(name));
                    writes.any(|it| matches!(it.kind, WriteKind::Insert | WriteKind::Restore))
                };
                // They have moved our row from its content key, and another row has that key.
                let is_moved = losing.iter().flat_map(|commit| &commit.amendments).any(|it| {
                    (it.kind, &it.row) == (AmendmentKind::Retract, name)
                        && ours.contains(&it.target)
                        && is_inserting(&oracle.commits[it.target])
                });
                // They have inserted their own row under the key, and only they have this child of it.
                let references = list_references(&oracle.schemas[version as usize], name.0);
                let is_named_child = |(child, cells): (&RowName, &Cells)| {
                    let (table, key) = describe_row(child);
                    reason
                        .starts_with(&format!("row {key} of {table} refers to a row of the losing"))
                        && references.iter().filter(|it| it.0 == child.0).any(|(_, column, _)| {
                            let is_referring = |cells: &Cells| name.1 == [cells[column].clone()];
                            is_referring(cells)
                                && !our_state.rows.get(child).is_some_and(is_referring)
                        })
                };
                let table = checker.get_row_id(SchemaVersion(version), name).table;
                let is_keeping_duplicates = (schema.tables[&table].content_key.as_ref())
                    .is_some_and(|key| key.on_duplicate == DuplicateRule::Keep);
                let suffix = format!("the key {} belongs to another row", describe_row(name).1);
                (is_moved && reason.ends_with(&suffix))
                    || (losing.iter().any(|commit| is_inserting(commit))
                        && (is_keeping_duplicates
                            || !have_equal_inserts(checker, [&ours, &theirs], name))
                        && their_state.rows.iter().any(is_named_child))
            })
    })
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
                        RowDelta::Delete(row) => {
                            let row = definition.decode_row(&key, &row).unwrap();
                            let mut write = create_write(WriteKind::Delete, Cells::new());
                            write.deleted_cells = table.columns.keys().copied().zip(row).collect();
                            write
                        }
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
