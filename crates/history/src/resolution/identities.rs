//! Checks that a resolution has given no child another parent.
//!
//! A row is identified by its origin, which is found by following its key updates back. A reference
//! must lead to the row that its author, or a side that has the child, had under that key. Whatever
//! the commits do not record is unknown, and is not reported.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{
    ColumnId, ForeignKey, ForeignKeyAction, Row, RowId, SchemaVersion, TableSchema, Value,
};
use itertools::Itertools;

use super::reused_keys::find_parent_key;
use super::sides::Sides;
use super::{ConflictedMerge, Resolution, Side};
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::merge::{AmendedWrite, DecodedWrite, WriteReader, WriteStatus, list_amended_writes};
use crate::stamp::{Stamp, find_heads};
use crate::timeline::WriteFilter;
use crate::{AmendmentKind, Conflict, ConflictKind, Result, WriteKind};

/// The origin of a row.
enum Identity {
    /// The row had this key before the writes that were read.
    Original(RowId),
    /// The row was inserted with this key and these cells. Equal inserts are one row.
    Inserted {
        row: RowId,
        cells: PlainCells,
        /// Whether its author had seen another row leave the key. Otherwise the insert can have joined
        /// a concurrent one that precedes the writes that were read.
        has_predecessor: bool,
    },
    Unknown,
}

/// The cells of the columns without a merge rule.
type PlainCells = BTreeMap<ColumnId, Value>;

impl Identity {
    fn may_equal(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Unknown, _) | (_, Self::Unknown) => true,
            (Self::Original(left), Self::Original(right)) => left == right,
            (Self::Original(original), Self::Inserted { row, has_predecessor, .. })
            | (Self::Inserted { row, has_predecessor, .. }, Self::Original(original)) => {
                row == original && !has_predecessor
            }
            (
                Self::Inserted { row: left, cells: left_cells, .. },
                Self::Inserted { row: right, cells: right_cells, .. },
            ) => left == right && are_equal(left_cells, right_cells),
        }
    }
}

fn are_equal(left: &PlainCells, right: &PlainCells) -> bool {
    left.iter().all(|(column, value)| right.get(column).is_none_or(|it| it == value))
}

/// A set of commits.
#[derive(Clone)]
enum View {
    Merged,
    Side(Side),
    /// A commit and its ancestors.
    After(Stamp),
    /// The same without the writes of that commit.
    Before(Stamp),
}

/// The writes to one key at one version, retracted or not.
struct KeyLog {
    version: SchemaVersion,
    first_position: u64,
    writes: Vec<DecodedWrite>,
    amended: Vec<AmendedWrite>,
}

/// A key that several rows have had.
struct ReusedKey {
    /// The row that has it after the merge.
    identity: Identity,
    /// The position and the version from which its writes were read.
    first_position: u64,
    first_version: SchemaVersion,
}

pub(super) struct ReferenceCheck<'a> {
    pub merge: &'a ConflictedMerge<'a>,
    pub sides: &'a Sides<'a>,
    pub resolution: &'a Resolution,
}

impl ReferenceCheck<'_> {
    /// Returns a conflict for each child of `version` that the resolution has given another parent.
    pub fn list_redirected_children(&self, version: SchemaVersion) -> Result<Vec<Conflict>> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        let (nodes, rows) = (history.get_nodes(), history.get_head_at(merged, version)?);
        let amended =
            self.resolution.amendments.iter().filter(|it| it.1.0 != AmendmentKind::Confirm);
        let affected =
            amended.map(|(part, _)| (part.0, &part.2)).chain(self.resolution.writes.list_rows());
        let affected = BTreeSet::from_iter(affected.filter(|it| it.0 <= version).map(|it| it.1));
        // A newer write can have corrected a reference, so it is checked at the last version with its keys.
        let next_version = (version < merged.get_version()).then_some(SchemaVersion(version.0 + 1));
        let next = next_version.map(|it| history.get_record(merged, it)).transpose()?;
        let keeps_keys = |table: &TableSchema| {
            next.as_ref().is_some_and(|it| {
                it.schema.get_table(table.id).is_some() && it.lineage_map.is_identity(table.id)
            })
        };
        let (mut conflicts, mut reused_keys) = (Vec::new(), BTreeMap::new());
        for table in rows.schema.tables.values().filter(|table| table.content_key.is_none()) {
            let references = rows.schema.list_references_to(table.id);
            for (child_table, reference) in references.filter(|(child, _)| !child.is_local) {
                if keeps_keys(table) && keeps_keys(child_table) {
                    continue;
                }
                // Each parent with its affected children, or with `None` if it is affected itself.
                let mut parents = BTreeMap::new();
                for row in affected.iter().filter(|row| row.table == child_table.id) {
                    if let Some(cells) = rows.get_row(nodes, row.table, &row.key)?
                        && let Some(key) = find_parent_key(child_table, reference, table, &cells)
                        && let Some(children) = parents.entry(key).or_insert(Some(Vec::new()))
                    {
                        children.push(row.key.clone());
                    }
                }
                let affected_parents = affected.iter().filter(|row| row.table == table.id);
                parents.extend(affected_parents.map(|row| (row.key.clone(), None)));
                for (key, children) in parents {
                    let parent = RowId { table: table.id, key };
                    let Some(cells) = rows.get_row(nodes, table.id, &parent.key)? else { continue };
                    if !reused_keys.contains_key(&parent) {
                        reused_keys.insert(parent.clone(), self.find_reused_key(version, &parent)?);
                    }
                    let Some(reused_key) = &reused_keys[&parent] else { continue };
                    let indexes = table.get_column_indexes(&reference.parent_columns);
                    let values = indexes.map(|index| cells[index].clone()).collect_vec();
                    let columns = &reference.columns;
                    let children = match children {
                        Some(children) => children,
                        None if table
                            .primary_key
                            .iter()
                            .all(|it| reference.parent_columns.contains(it)) =>
                        {
                            rows.find_keys(nodes, child_table, columns, &values, usize::MAX)?
                        }
                        None => continue,
                    };
                    for key in children {
                        let child = RowId { table: child_table.id, key };
                        if self.is_redirected(version, &child, reference, &parent, reused_key)? {
                            conflicts.push(Conflict {
                                version,
                                kind: ConflictKind::ReusedKey,
                                message: format!(
                                    "row {} of {} refers to the key {} of {}, which belongs to another row after the choices so far",
                                    child_table.format_key(&child.key),
                                    child_table.name,
                                    table.format_key(&parent.key),
                                    table.name
                                ),
                                rows: vec![child, parent.clone()],
                                columns: child_table.get_column_names(columns),
                                consequences: Vec::new(), causes: Vec::new(),
                            });
                        }
                    }
                }
            }
        }
        Ok(conflicts)
    }

    /// Returns `None` if only one row has had the key of `parent`, or if a user has written that row.
    fn find_reused_key(&self, version: SchemaVersion, parent: &RowId) -> Result<Option<ReusedKey>> {
        let logs = self.read_logs(version, parent, None)?;
        let mut writes = logs.iter().flat_map(|log| &log.writes);
        if self.resolution.scope.assigned_rows.contains(parent) || writes.all(|it| it.is_delete()) {
            return Ok(None);
        }
        let first_position = logs.iter().map(|log| log.first_position).min().unwrap_or(u64::MAX);
        let first_version = logs.last().map_or(version, |log| log.version);
        Ok(match self.identify_row(version, parent.clone(), View::Merged)? {
            Identity::Unknown => None,
            identity => Some(ReusedKey { identity, first_position, first_version }),
        })
    }

    fn is_redirected(
        &self,
        version: SchemaVersion,
        child: &RowId,
        reference: &ForeignKey,
        parent: &RowId,
        ReusedKey { identity, first_position, first_version }: &ReusedKey,
    ) -> Result<bool> {
        let last_version = self.sides.find_last_version(version, child)?;
        let mut logs = self.read_logs(last_version, child, Some((reference, *first_position)))?;
        let reference_version = self.find_reference_version(version, child, reference)?;
        logs.retain(|log| log.version >= reference_version);
        let authors = self.find_newest_writes(&logs, &View::Merged, &reference.columns);
        if authors.as_ref().is_some_and(|(write_version, _)| *write_version > version) {
            return Ok(false);
        }
        let mut is_redirected = authors.is_none();
        if authors.is_none() {
            // A migration has computed the reference from the merged rows before it.
            let expected = match reference_version > *first_version {
                true => self.identify_row(
                    SchemaVersion(reference_version.0 - 1),
                    parent.clone(),
                    View::Merged,
                )?,
                false => Identity::Original(parent.clone()),
            };
            if identity.may_equal(&expected) {
                return Ok(false);
            }
        }
        for DecodedWrite { stamp, .. } in authors.into_iter().flat_map(|(_, writes)| writes) {
            // A choice writes only references that a side has, or the result of a foreign key action.
            if self.sides.is_resolving(stamp)
                && !self.resolution.scope.assigned_rows.contains(child)
                && ![reference.on_delete, reference.on_update]
                    .contains(&ForeignKeyAction::SetDefault)
            {
                continue;
            }
            let view = View::After(stamp.clone());
            if identity.may_equal(&self.identify_row(version, parent.clone(), view)?) {
                return Ok(false);
            }
            is_redirected = true;
        }
        let (child_identity, keys) = self.trace_row(version, child.clone(), View::Merged)?;
        for (row, side) in keys.iter().cartesian_product([Side::Ours, Side::Theirs]) {
            let Some(branch) = self.merge.get_side_branch(side) else { continue };
            let version = version.min(branch.get_version());
            let identify_row = |row| self.identify_row(version, row, View::Side(side));
            let schema = self.merge.history.get_schema(branch, version)?;
            if version >= *first_version
                && logs.iter().any(|log| log.version == version)
                && let Some(child_table) = schema.get_table(child.table)
                && child_table.foreign_keys.contains(reference)
                && let table = get_table(&schema, parent.table)?
                && let Some(cells) = self.merge.find_side_row(side, version, row)?.flatten()
                && let Some(key) = find_parent_key(child_table, reference, table, &cells)
                && child_identity.may_equal(&identify_row(row.clone())?)
            {
                if identity.may_equal(&identify_row(RowId { table: table.id, key })?) {
                    return Ok(false);
                }
                // A graft hides the lost key updates that the incoming side had.
                is_redirected |= side != self.merge.incoming_side
                    || self.sides.get_reader().recovery_grafts.is_empty();
            }
        }
        Ok(is_redirected)
    }

    /// Returns the oldest version from which the migrations copy `reference` of `child` under its key.
    fn find_reference_version(
        &self,
        mut version: SchemaVersion,
        child: &RowId,
        reference: &ForeignKey,
    ) -> Result<SchemaVersion> {
        let ConflictedMerge { history, merged, .. } = *self.merge;
        loop {
            let record = history.get_record(merged, version)?;
            let Some(primary_key) = record.schema.get_table(child.table).map(|it| &it.primary_key)
            else {
                return Ok(SchemaVersion(version.0 + 1));
            };
            let is_copied = record.lineage_map.is_identity(child.table)
                && LineageView::new(history, merged).list_sources(version, child)?.iter().any(
                    |source| {
                        let mut columns = reference.columns.iter();
                        columns.all(|&id| {
                            primary_key.contains(&id) || source.copied_columns.contains(&(id, id))
                        })
                    },
                );
            if !is_copied {
                return Ok(version);
            }
            version.0 -= 1;
        }
    }

    /// Returns the origin of the row that has the key of `row` in `view`.
    fn identify_row(&self, version: SchemaVersion, row: RowId, view: View) -> Result<Identity> {
        Ok(self.trace_row(version, row, view)?.0)
    }

    /// Like [`Self::identify_row`], and returns the keys that the row has had.
    fn trace_row(
        &self,
        mut version: SchemaVersion,
        mut row: RowId,
        mut view: View,
    ) -> Result<(Identity, BTreeSet<RowId>)> {
        let mut cache = BTreeMap::new();
        let identity = loop {
            let cache_key = (version, row.clone());
            if !cache.contains_key(&cache_key) {
                cache.insert(cache_key.clone(), self.read_logs(version, &row, None)?);
            }
            let logs = &cache[&cache_key];
            let Some((write_version, newest)) = self.find_newest_writes(logs, &view, &[]) else {
                break Identity::Original(row);
            };
            let [write] = newest[..] else { break Identity::Unknown };
            // Concurrent inserts are one row, also if they were made at different versions.
            let older_logs = &logs[logs.partition_point(|log| log.version >= write_version)..];
            if let Some((_, older)) = self.find_newest_writes(older_logs, &view, &[])
                && older.iter().any(|it| !it.is_delete() && !write.stamp.includes(&it.stamp))
            {
                break Identity::Unknown;
            }
            (version, view) = (write_version, View::Before(write.stamp.clone()));
            if let Some(key) = &write.write.original_key {
                row.key = key.clone();
                continue;
            }
            let (WriteKind::Edit, Some(inserted)) = (write.write.kind, write.get_inserted_row())
            else {
                break Identity::Unknown;
            };
            let cells = self.list_plain_cells(version, &row, inserted)?;
            let previous = self.find_newest_writes(logs, &view, &[]);
            // A row that is deleted and inserted again with equal cells stays the same row.
            if let Some((version, ref previous)) = previous
                && let Some(deleted) = previous[0].get_deleted_row()
                && !previous[0].is_former_key()
                && are_equal(&cells, &self.list_plain_cells(version, &row, deleted)?)
            {
                view = View::Before(previous[0].stamp.clone());
            } else {
                break Identity::Inserted { row, cells, has_predecessor: previous.is_some() };
            }
        };
        Ok((identity, cache.into_keys().map(|(_, row)| row).collect()))
    }

    fn list_plain_cells(
        &self,
        version: SchemaVersion,
        id: &RowId,
        row: &Row,
    ) -> Result<PlainCells> {
        let schema = self.merge.history.get_schema(self.merge.merged, version)?;
        let columns = &get_table(&schema, id.table)?.columns;
        let cells = columns.iter().zip(row).filter(|(column, _)| column.merge_rule.is_none());
        Ok(cells.map(|(column, value)| (column.id, value.clone())).collect())
    }

    /// Returns the newest writes of `logs` that are live in `view`, with their version. Unless `columns`
    /// is empty, only the retraction of one of those cells counts for an update.
    fn find_newest_writes<'l>(
        &self,
        logs: &'l [KeyLog],
        view: &View,
        columns: &[ColumnId],
    ) -> Option<(SchemaVersion, Vec<&'l DecodedWrite>)> {
        let has_seen = |stamp: &Stamp| match view {
            View::Merged => true,
            View::Side(side) => self.sides.has_commit(*side, stamp),
            View::After(commit) | View::Before(commit) => commit.includes(stamp),
        };
        logs.iter().find_map(|log| {
            let retracted = log.amended.iter().filter(|it| {
                it.column.is_none_or(|column| columns.is_empty() || columns.contains(&column))
                    && it.get_status_in_view(has_seen) == WriteStatus::Retracted
            });
            let mut excluded = BTreeSet::from_iter(retracted.map(|it| it.target.position));
            if let View::Before(commit) = view {
                excluded.insert(commit.position);
            }
            let live = log.writes.iter();
            let live =
                live.filter(|it| has_seen(&it.stamp) && !excluded.contains(&it.stamp.position));
            let newest = find_heads(live, |write| &write.stamp);
            (!newest.is_empty()).then_some((log.version, newest))
        })
    }

    /// Reads the writes that change which row has the key of `row`, back to the last migration that
    /// changed keys. With `reference`, reads the writes of that instead, from the given position at the latest.
    fn read_logs(
        &self,
        version: SchemaVersion,
        row: &RowId,
        reference: Option<(&ForeignKey, u64)>,
    ) -> Result<Vec<KeyLog>> {
        let (ConflictedMerge { history, merged, incoming_side, .. }, reader) =
            (*self.merge, self.sides.get_reader());
        let side_position = self.sides.get_first_position(incoming_side.to_opposite());
        let position = reference.map_or(side_position, |(_, position)| position.min(side_position));
        let mut logs = Vec::new();
        for version in (1..=version.0).rev().map(SchemaVersion) {
            let record = history.get_record(merged, version)?;
            let Some(table) = record.schema.get_table(row.table) else { break };
            let mut amended = list_amended_writes(reader, version, table, &row.key, position)?;
            let first_position =
                amended.iter().map(|it| it.target.position).fold(position, u64::min);
            if first_position < position {
                amended = list_amended_writes(reader, version, table, &row.key, first_position)?;
            }
            let filter = WriteFilter {
                includes_overwrites: reference.is_some(),
                drops_superseded_values: reference.is_some(),
                ..WriteFilter::from_position(first_position)
            };
            let mut writes = WriteReader { history, branch: merged, reader }
                .select_all(version, table, &row.key, filter)?;
            writes.retain(|write| match reference {
                _ if write.is_provisional() => false,
                Some((key, _)) => key.columns.iter().any(|&column| write.is_writing(column)),
                None => !write.is_update() || write.write.kind.is_key_update(),
            });
            logs.push(KeyLog { version, first_position, writes, amended });
            if !record.lineage_map.is_identity(row.table) {
                break;
            }
        }
        Ok(logs)
    }
}
