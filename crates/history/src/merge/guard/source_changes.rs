//! Lists the writes and amendments that may give a copy without lineage to another row.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_migrate::{Candidates, UntracedSources};
use anabranch_table::{ColumnId, RowId, SchemaVersion, TableId, TableSchema, Value};
use itertools::{Either, Itertools};

use super::path::{Cells, PathReader, View};
use super::retired_sources::RetiredSources;
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::{Entry, Result, RowDelta, RowWrite, TableWrites, WriteTarget};

/// What decides the sources of the copies of one migration, at each version before it.
pub(super) type SourcesByVersion = BTreeMap<SchemaVersion, UntracedSources>;

/// Some cells of a row.
pub(super) type PartialRow = BTreeMap<ColumnId, Value>;

/// One commit's write to a row, its bulk write to a table, or its amendment of either.
pub(in crate::merge) struct SourceChange {
    pub(super) stamp: Stamp,
    is_amendment: bool,
    /// Whether it only inserts a row that displaces no other.
    pub(super) is_additive: bool,
    /// Whether it only deletes a row.
    pub(super) is_delete: bool,
    version: SchemaVersion,
    table: TableId,
    /// The selecting columns that it updates. A structural write has none.
    columns: Vec<ColumnId>,
    rows: ChangedRows,
}

enum ChangedRows {
    /// One row, with those of its cells before and after that [`Candidates`] have in their keys.
    Listed(RowId, Vec<PartialRow>),
    Bulk(Box<TableWrites>),
}

impl SourceChange {
    /// Returns whether the change may add or remove a candidate for the key of `copy`, or shift its list.
    pub(super) fn is_changing_candidates(
        &self,
        sources: &SourcesByVersion,
        copy: &PartialRow,
    ) -> bool {
        let Some(all) = &sources[&self.version].candidates else { return !self.is_additive };
        all.iter().filter(|it| it.table == self.table).any(|candidates| {
            let ChangedRows::Listed(_, states) = &self.rows else { return true };
            let Candidates { key_columns, is_positional, .. } = candidates;
            let has_key = |state: &PartialRow| {
                key_columns.iter().all(|it| {
                    state.get(&it.1).zip(copy.get(&it.0)).is_none_or(|(input, key)| input == key)
                })
            };
            let is_writing_key = key_columns.iter().any(|it| self.columns.contains(&it.1));
            (self.columns.is_empty() || is_writing_key || *is_positional)
                && states.iter().any(has_key)
        })
    }

    /// Returns how many present members of the group `copy` the change may have written. Returns `None` if
    /// that is any number, if `copy` is no group, or if one member can displace another.
    pub(super) fn count_members(
        &self,
        sources: &SourcesByVersion,
        copy: &PartialRow,
    ) -> Option<usize> {
        let UntracedSources { candidates, displacing_tables, .. } = &sources[&self.version];
        let mut own = candidates.iter().flatten().filter(|it| it.table == self.table).peekable();
        let is_member = own.peek().is_some() && own.all(|it| it.member_columns.is_some());
        let is_written = !self.columns.is_empty() || self.is_changing_candidates(sources, copy);
        (is_member && displacing_tables.is_empty() && matches!(self.rows, ChangedRows::Listed(..)))
            .then(|| usize::from(is_written && !self.is_delete))
    }
}

impl WriteCheck<'_> {
    /// Returns the keys and cells of the first of `changes` that has another status in `view`, which has
    /// the commits of `author`.
    pub(in crate::merge) fn find_unseen_change<'c>(
        &self,
        changes: impl Iterator<Item = &'c SourceChange>,
        author: &Stamp,
        view: View,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (rows, retired_sources) = (self.rows, &RetiredSources::default());
        let paths = PathReader::for_author(rows, retired_sources, author);
        for change in changes.filter(|it| !view(&it.stamp)) {
            let &SourceChange { version, table, ref columns, .. } = change;
            let schema = rows.history.get_schema(rows.branch, version)?;
            // A row that returns as the author had it can have lost an update while it was absent.
            let columns = match change.is_amendment && columns.is_empty() {
                true => &get_table(&schema, table)?.columns.iter().map(|it| it.id).collect(),
                false => columns,
            };
            let changed_rows = match &change.rows {
                ChangedRows::Listed(row, _) => Either::Left([Ok(row.clone())].into_iter()),
                ChangedRows::Bulk(writes) => {
                    let deltas = writes.list_deltas(rows.reader.nodes, get_table(&schema, table)?);
                    Either::Right(deltas.map_ok(move |(key, _)| RowId { table, key }))
                }
            };
            for row in changed_rows {
                let cells = Cells { version, row: row?, columns: columns.clone() };
                let mut writes = paths.list_writes(&cells)?;
                writes.retain(|write| write.differs_in(view));
                if !writes.is_empty() {
                    return Ok(Some(writes.into_iter().map(|write| write.target).collect()));
                }
            }
        }
        Ok(None)
    }

    /// Returns the changes that the entry at `positions` has made to what the migrations up to the
    /// merged version read. Any of them can be the cause of a redirect that names none.
    pub(in crate::merge) fn list_input_changes(
        &self,
        positions: &Range<u64>,
    ) -> Result<Vec<SourceChange>> {
        let (rows, mut inputs, mut sources) =
            (self.rows, UntracedSources::default(), SourcesByVersion::new());
        for version in (2..=rows.version.0).rev().map(SchemaVersion) {
            let plan = rows.history.get_plan(rows.branch, version)?;
            let (data_flow, previous) = (plan.get_data_flow(), plan.previous_schema());
            for table in previous.tables.values().filter(|it| data_flow.is_input(it.id)) {
                let columns = table.columns.iter().map(|column| column.id);
                let columns = columns.filter(|&it| data_flow.is_reading_column(table.id, it));
                inputs.tables.entry(table.id).or_default().extend(columns);
                inputs.displacing_tables.insert(table.id);
            }
            sources.insert(previous.version, inputs.clone());
        }
        let mut changes = self.scan_changes(&sources, positions.start)?;
        changes.retain(|change| positions.contains(&change.stamp.position));
        Ok(changes)
    }

    /// Returns the changes of `sources`, from `first_position` on.
    pub(super) fn scan_changes(
        &self,
        sources: &SourcesByVersion,
        first_position: u64,
    ) -> Result<Vec<SourceChange>> {
        let (reader, mut changes) = (self.rows.reader, Ok(Vec::new()));
        let mut add_entry = |entry: &Entry| {
            if let Ok(found) = &mut changes
                && let Err(error) = self.add_changes(entry, sources, found)
            {
                changes = Err(error);
            }
        };
        add_entry(self.entry);
        visit_entries(reader.nodes, reader.branch, first_position, add_entry)?;
        changes
    }

    fn add_changes(
        &self,
        entry: &Entry,
        sources: &SourcesByVersion,
        changes: &mut Vec<SourceChange>,
    ) -> Result<()> {
        let rows = self.rows;
        for (stamp, commit) in entry.list_stamped_commits() {
            for (index, changeset) in commit.list_affected_changesets().enumerate() {
                let (version, is_amendment) = (changeset.version, index >= commit.changesets.len());
                let Some(sources) = sources.get(&version) else { continue };
                let schema = rows.history.get_schema(rows.branch, version)?;
                for &(table, ref writes) in &changeset.tables {
                    let Some(selecting) = sources.tables.get(&table) else { continue };
                    let selecting = Vec::from_iter(selecting.iter().copied());
                    let mut add_change = |columns, changed_rows, write: Option<&RowWrite>| {
                        let delta = write.filter(|it| !it.kind.is_key_update()).map(|it| &it.delta);
                        let is_delete = matches!(delta, Some(RowDelta::Delete(_))) && !is_amendment;
                        changes.push(SourceChange {
                            stamp: stamp.clone(),
                            is_amendment,
                            is_delete,
                            is_additive: matches!(delta, Some(RowDelta::Insert(_)))
                                && !is_amendment
                                && !sources.displacing_tables.contains(&table),
                            version,
                            table,
                            columns,
                            rows: changed_rows,
                        });
                        rows.reader.budget.reserve(size_of::<SourceChange>())
                    };
                    let TableWrites::Rows(writes) = writes else {
                        add_change(selecting, ChangedRows::Bulk(Box::new(writes.clone())), None)?;
                        continue;
                    };
                    for write in writes {
                        let columns = match write.is_structural() {
                            true => Vec::new(),
                            false => write.delta.select_written_columns(&selecting),
                        };
                        if write.is_structural() || !columns.is_empty() {
                            let states = list_states(get_table(&schema, table)?, write, sources)?;
                            let row = RowId { table, key: write.key.clone() };
                            add_change(columns, ChangedRows::Listed(row, states), Some(write))?;
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// Returns the key cells of candidates that the row of `write` has before and after it, as far as it tells.
fn list_states(
    table: &TableSchema,
    write: &RowWrite,
    sources: &UntracedSources,
) -> Result<Vec<PartialRow>> {
    let candidates = sources.candidates.iter().flatten().filter(|it| it.table == table.id);
    let is_in_key = |(column, _): &(ColumnId, Value)| {
        candidates.clone().flat_map(|it| &it.key_columns).any(|it| it.1 == *column)
    };
    Ok(match &write.delta {
        RowDelta::Insert(row) | RowDelta::Delete(row) => {
            let columns = table.columns.iter().map(|column| column.id);
            vec![columns.zip(table.decode_row(&write.key, row)?).filter(is_in_key).collect()]
        }
        RowDelta::Update(cells) => {
            let key = table.primary_key.iter().copied().zip(table.decode_key(&write.key)?);
            let before = cells.iter().map(|cell| (cell.column, cell.before.clone()));
            let after = cells.iter().map(|cell| (cell.column, cell.after.clone()));
            vec![
                key.clone().chain(before).filter(is_in_key).collect(),
                key.chain(after).filter(is_in_key).collect(),
            ]
        }
    })
}
