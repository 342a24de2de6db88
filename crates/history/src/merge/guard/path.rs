//! Follows a row back through key changes and migrations.
//!
//! A row's *path* is its key and those of its sources at older versions. No row stores an identity: two
//! views mean one row if its paths in both lead to the same insert, or to the same key from before
//! the writes that are read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_migrate::Source;
use anabranch_table::{ColumnId, Key, RowId, SchemaVersion, TableId, TableSchema, Value};

use super::retired_sources::RetiredSources;
use super::target_history::KeyHistory;
use super::violation::Witness;
use crate::history::get_table;
use crate::merge::amended::{AmendedWrite, WriteStatus};
use crate::merge::cell::DecodedWrite;
use crate::merge::row::RowMerger;
use crate::stamp::{Stamp, find_heads};
use crate::{Origin, Result, RowDelta, WriteTarget};

/// Accepts the commits that an author had.
pub(in crate::merge) type View<'a> = &'a dyn Fn(&Stamp) -> bool;

/// The keys that one row has had at one version. It can return to a key many times.
type KeyHistories = BTreeMap<Key, Arc<KeyHistory>>;

/// Some cells of one row.
#[derive(Clone)]
pub(super) struct Cells {
    pub version: SchemaVersion,
    pub row: RowId,
    pub columns: Vec<ColumnId>,
}

/// A write to a key or cell on a path.
pub(super) struct PathWrite {
    pub target: WriteTarget,
    pub stamp: Stamp,
    pub amended: Option<AmendedWrite>,
    /// Whether the commit may have given children another parent without writing their references.
    pub has_unlisted_children: bool,
    /// Whether the write creates a row, also in place of another one.
    pub is_insert: bool,
    /// Whether the write creates a row under a free key.
    pub is_plain_insert: bool,
    /// The new value of a cell.
    pub value: Option<Value>,
    /// The cells of the path in the row that the write inserts.
    pub inserted_cells: Vec<(ColumnId, Value)>,
    /// Whether the write belongs to an operation, as a foreign key action does, if that was recorded.
    pub is_linked: Option<bool>,
}

impl PathWrite {
    /// Returns whether the write is in effect for an author with `view`.
    pub fn is_effective(&self, view: View) -> bool {
        Witness { stamp: &self.stamp, amended: self.amended.as_ref() }.get_status(view)
            != WriteStatus::Retracted
    }

    /// Returns whether the write is in effect either in `view` or in the merged rows, but not in both.
    pub fn differs_in(&self, view: View) -> bool {
        self.is_effective(view) != self.is_effective(&|_| true)
    }
}

/// Where the row under some key came from, within one version.
pub(super) struct RowStart {
    /// The row's key before its key changes.
    pub row: RowId,
    /// The positions of the equal inserts that made the row.
    pub inserts: BTreeSet<u64>,
    /// Whether the row that had that key before the writes that were read has left it.
    pub is_replaced: bool,
    /// If the row has changed its key, the origins that the author of the first change saw.
    origins: Option<Vec<Origin>>,
    /// The position of the earliest write that was read. An amendment can lower it.
    first_position: u64,
}

/// Reads the writes at `first_position` or later. Every view must have all earlier commits.
#[derive(Clone, Copy)]
pub(super) struct PathReader<'a> {
    pub rows: &'a RowMerger<'a>,
    pub retired_sources: &'a RetiredSources,
    pub first_position: u64,
}

impl<'a> PathReader<'a> {
    /// Returns a reader of the writes that the author of `commit` may lack.
    pub fn for_author(
        rows: &'a RowMerger<'a>,
        retired_sources: &'a RetiredSources,
        commit: &Stamp,
    ) -> Self {
        Self { rows, retired_sources, first_position: commit.ancestors.get_prefix() }
    }

    /// Returns whether a view may lack a write to a version before the merged one.
    pub fn may_lack_older_writes(self) -> bool {
        self.rows.version.0 > 1 && self.first_position < self.rows.older_write_end_position
    }

    fn read_key(
        self,
        version: SchemaVersion,
        row: &RowId,
        histories: &mut KeyHistories,
    ) -> Result<Arc<KeyHistory>> {
        if !histories.contains_key(&row.key) {
            histories.insert(
                row.key.clone(),
                self.rows.get_writes().read_key(version, row, self.first_position)?,
            );
        }
        Ok(Arc::clone(&histories[&row.key]))
    }

    /// Follows the row that has the key of `row` in `view` back through its key changes.
    pub fn find_start(self, version: SchemaVersion, row: &RowId, view: View) -> Result<RowStart> {
        let (mut target, mut key_change) = (WriteTarget::from_key(version, row.clone()), None);
        let (schema, mut histories) =
            (self.rows.history.get_schema(self.rows.branch, version)?, KeyHistories::new());
        loop {
            let history = self
                .read_key(version, &target.row, &mut histories)?
                .select_target(get_table(&schema, row.table)?, None);
            let mut writes = history.list_effective(|stamp| match &key_change {
                Some(key_change) => Stamp::descends_from(key_change, stamp),
                None => view(stamp),
            });
            writes.retain(|write| !write.is_provisional());
            let heads = find_heads(writes.iter().copied(), |write| &write.stamp);
            if let Some((head, key)) =
                heads.iter().find_map(|it| Some((it, it.get_former_key()?.clone())))
            {
                (target.row.key, key_change) = (key, Some(head.stamp.clone()));
                continue;
            }
            let departure = history.list_writes().find(|it| Some(&it.stamp) == key_change.as_ref());
            let inserts = heads.iter().filter(|head| !head.is_delete());
            let is_replacing = |it: &&DecodedWrite| {
                it.is_delete() || it.is_row_removal() || it.write.kind.is_resolution()
            };
            return Ok(RowStart {
                inserts: inserts.map(|head| head.stamp.position).collect(),
                is_replaced: writes.iter().any(is_replacing),
                origins: departure.map(|it| it.list_origins().cloned().collect()),
                first_position: (histories.values().filter_map(|it| it.writes.first()))
                    .map(|it| it.stamp.position)
                    .fold(self.first_position, u64::min),
                row: target.row,
            });
        }
    }

    /// Returns whether the merged row `merged` of `version` is the one that had the key of `seen` in
    /// `view`, where it had `origins`. Equal inserts may have joined it since.
    pub fn is_same_row(
        self,
        version: SchemaVersion,
        [seen, merged]: [&RowId; 2],
        origins: &[Origin],
        view: View,
    ) -> Result<bool> {
        let rows = [seen, merged];
        let [seen, merged] = &self.find_starts(version, rows, view)?;
        let start_origins = seen.origins.as_deref().unwrap_or(origins);
        if !merged.inserts.is_subset(&seen.inserts)
            && self.rows.get_writes().has_replacing_insert(version, &merged.row, view)?
        {
            return Ok(false);
        }
        if !seen.inserts.is_empty() || seen.is_replaced || merged.is_replaced {
            return Ok(seen.row == merged.row
                && !seen.inserts.is_empty()
                && seen.inserts.is_subset(&merged.inserts)
                && !self.has_lost_joined_insert(version, &seen.row, start_origins, view)?);
        }
        if version.0 <= 1 || !self.may_lack_older_writes() {
            return Ok(seen.row == merged.row);
        }
        if (merged.inserts.is_empty()
            || self.rows.has_base_row(version, &merged.row, self.first_position)?)
            && self.have_same_source(version, [&seen.row, &merged.row], start_origins, view)?
        {
            return Ok(true);
        }
        // The row has another source, or none, if it got its key at this version before `first_position`.
        let first_position = self.rows.branch.get_first_position(version);
        Ok(first_position < self.first_position
            && Self { first_position, ..self }.is_same_row(version, rows, origins, view)?)
    }

    /// Follows `seen` back in `view` and `merged` in the merged rows, both to the same position.
    fn find_starts(
        mut self,
        version: SchemaVersion,
        [seen, merged]: [&RowId; 2],
        view: View,
    ) -> Result<[RowStart; 2]> {
        loop {
            let starts = [
                self.find_start(version, seen, view)?,
                self.find_start(version, merged, &|_| true)?,
            ];
            let first_position = starts[0].first_position.min(starts[1].first_position);
            if first_position == self.first_position {
                return Ok(starts);
            }
            self.first_position = first_position;
        }
    }

    /// Returns whether `row` in `view` was an insert of `version` together with an equal late insert,
    /// and the latter has since been discarded or removed.
    pub fn has_lost_joined_insert(
        self,
        version: SchemaVersion,
        row: &RowId,
        origins: &[Origin],
        view: View,
    ) -> Result<bool> {
        let list_older_writes = |paths: Self| -> Result<_> {
            let key = Cells { version, row: row.clone(), columns: Vec::new() };
            let mut writes = paths.list_source_writes(&key)?;
            for origin in origins.iter().filter(|it| it.version == version && it.target == *row) {
                let (version, row) = (SchemaVersion(version.0 - 1), origin.source.clone());
                writes.extend(paths.list_writes(&Cells { version, row, columns: Vec::new() })?);
            }
            Ok(writes)
        };
        if !self.may_lack_older_writes()
            || !list_older_writes(self)?.iter().any(|it| it.differs_in(view))
        {
            return Ok(false);
        }
        let key = WriteTarget::from_key(version, row.clone());
        let history = self
            .rows
            .get_writes()
            .read_target(&key, self.rows.branch.get_first_position(version))?;
        for insert in history.list_newest(view).into_iter().filter(|it| !it.has_base_row()) {
            let writes = list_older_writes(Self::for_author(
                self.rows,
                self.retired_sources,
                &insert.stamp,
            ))?;
            let is_newest = |write: &PathWrite, view: View| {
                write.is_effective(view)
                    && !writes
                        .iter()
                        .any(|it| it.stamp.descends_from(&write.stamp) && it.is_effective(view))
            };
            let mut late =
                writes.iter().filter(|it| it.is_insert && !insert.stamp.includes(&it.stamp));
            if late.any(|it| is_newest(it, view) && !is_newest(it, &|_| true)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Like [`Self::is_same_row`], for rows of the base of `version`.
    pub fn have_same_source(
        self,
        version: SchemaVersion,
        [seen, merged]: [&RowId; 2],
        origins: &[Origin],
        view: View,
    ) -> Result<bool> {
        let RowMerger { history, branch, .. } = *self.rows;
        let previous = SchemaVersion(version.0 - 1);
        if seen.table == merged.table
            && history.get_record(branch, version)?.lineage_map.is_identity(seen.table)
        {
            return match history.get_schema(branch, previous)?.get_table(seen.table) {
                Some(_) => self.is_same_row(previous, [seen, merged], origins, view),
                None => Ok(seen == merged),
            };
        }
        if seen != merged && history.has_untraced_copies(branch, version, merged.table)? {
            return Ok(false);
        }
        let key = Cells { version, row: merged.clone(), columns: Vec::new() };
        let seen_sources = origins.iter().filter(|it| it.version == version && it.target == *seen);
        let seen_sources = Vec::from_iter(seen_sources.map(|origin| &origin.source));
        if seen_sources.is_empty() {
            return Ok(seen == merged && self.has_unchanged_source(&key, view)?);
        }
        if self.rows.is_lineage_released(version, merged.table)? {
            for source in seen_sources.into_iter().filter(|_| seen == merged) {
                if self.is_unchanged(self.find_source_cells(&key, source)?, view)? {
                    return Ok(true);
                }
            }
            return Ok(false);
        }
        let sources = self.rows.get_lineage().list_sources(version, merged)?;
        if sources.iter().any(|source| source.is_one_of_identical)
            || origins.iter().any(|it| it.is_one_of_identical && it.version == version)
        {
            return match self.rows.find_source_of_equal_rank(version, merged, &seen_sources)? {
                Some(source) => self.is_same_row(previous, [&source, &source], origins, view),
                None => Ok(false),
            };
        }
        // A row that collapses several is the same while one of its author's sources remains.
        for Source { row, .. } in &sources {
            let is_seen = seen_sources.contains(&row);
            for &seen in seen_sources.iter().filter(|&&it| !is_seen || it == row) {
                if self.is_same_row(previous, [seen, row], origins, view)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether `view` had the merged row of `cells`, and no other writes to those cells. This is
    /// the conservative test for an author who recorded neither the row's key nor its origins.
    pub fn is_unchanged(self, mut cells: Cells, view: View) -> Result<bool> {
        let (mut key_change, mut histories) = (None::<DecodedWrite>, KeyHistories::new());
        loop {
            let history = self.read_key(cells.version, &cells.row, &mut histories)?;
            let schema = self.rows.history.get_schema(self.rows.branch, cells.version)?;
            let table = get_table(&schema, cells.row.table)?;
            let is_merged =
                |it: &Stamp| key_change.as_ref().is_none_or(|write| write.stamp.descends_from(it));
            if let Some(arrival) = &key_change {
                let departure = history.writes.iter().find(|it| it.stamp == arrival.stamp);
                if !departure.is_some_and(|it| has_equal_cells(table, it, arrival, &cells.columns))
                {
                    return Ok(false);
                }
            }
            let key = history.select_target(table, None);
            let (seen, merged) = (key.list_newest(view), key.list_newest(is_merged));
            // The earlier updates of a key to which the row has since moved are those of another row.
            let unseen_arrival =
                merged.iter().find(|it| it.get_former_key().is_some() && !view(&it.stamp));
            for &column in &cells.columns {
                let cell = history.select_target(table, Some(column));
                let differs = |it: &DecodedWrite| match unseen_arrival {
                    Some(arrival) => {
                        cell.is_effective(it, is_merged) && !arrival.stamp.includes(&it.stamp)
                    }
                    None => cell.is_effective(it, view) != cell.is_effective(it, is_merged),
                };
                if cell.list_writes().any(differs) {
                    return Ok(false);
                }
            }
            if !seen.is_empty()
                && seen.iter().all(|it| merged.iter().any(|head| head.stamp == it.stamp))
            {
                return Ok(!seen[0].is_delete()
                    && !self.has_lost_joined_insert(cells.version, &cells.row, &[], view)?);
            }
            match merged[..] {
                [] if seen.is_empty() => {
                    return Ok(!self.has_omitted_write(&cells, view)?
                        && self.has_unchanged_source(&cells, view)?);
                }
                [head] if let Some(original_key) = head.get_former_key() => {
                    (cells.row.key, key_change) = (original_key.clone(), Some(head.clone()));
                }
                _ => return Ok(false),
            }
        }
    }

    /// Like [`Self::is_unchanged`], for a row of the base and the inputs of its key.
    fn has_unchanged_source(self, cells: &Cells, view: View) -> Result<bool> {
        if cells.version.0 <= 1 || !self.may_lack_older_writes() {
            return Ok(true);
        }
        if self.rows.is_lineage_released(cells.version, cells.row.table)? {
            return Ok(!self.retired_sources.may_differ(self, cells, view)?);
        }
        let mut sources = self.rows.get_lineage().list_sources(cells.version, &cells.row)?;
        // Each of the identical rows up to its own source decides the ordinal of a row.
        let needs_all = sources.iter().all(|source| source.is_one_of_identical);
        if needs_all
            && let Some(last) = self.rows.list_exact_sources(cells.version, &cells.row)?.pop()
        {
            sources.retain(|source| source.row <= last);
        }
        for Source { row, .. } in &sources {
            if self.is_unchanged(self.find_source_cells(cells, row)?, view)? != needs_all {
                return Ok(!needs_all);
            }
        }
        Ok(needs_all)
    }

    /// Returns whether `view` may lack a write to a source of the base's `cells` whose lineage is released.
    pub fn may_lack_released_source(self, cells: &Cells, view: View) -> Result<bool> {
        if self.rows.is_lineage_released(cells.version, cells.row.table)? {
            return self.retired_sources.may_differ(self, cells, view);
        }
        for source in self.rows.list_exact_sources(cells.version, &cells.row)? {
            let source = self.find_source_cells(cells, &source)?;
            if source.version.0 > 1 && self.may_lack_released_source(&source, view)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `view` had an undeliverable commit that inserted the row of `cells` or wrote them.
    fn has_omitted_write(self, cells: &Cells, view: View) -> Result<bool> {
        if cells.version >= self.rows.branch.first_live_version {
            return Ok(false);
        }
        let grafts =
            self.rows.reader.list_omitted_writes(cells.version, &cells.row, self.first_position)?;
        let mut writes =
            grafts.iter().filter(|(graft, _)| view(graft)).flat_map(|(_, writes)| writes);
        Ok(writes.any(|write| write.may_write(&cells.columns)))
    }

    /// Returns the writes to the key of `cells` and to those cells, and then the same for its sources.
    pub fn list_writes(self, cells: &Cells) -> Result<Vec<PathWrite>> {
        let history =
            self.rows.get_writes().read_key(cells.version, &cells.row, self.first_position)?;
        let schema = self.rows.history.get_schema(self.rows.branch, cells.version)?;
        let (table, mut writes) = (get_table(&schema, cells.row.table)?, Vec::new());
        for column in [None].into_iter().chain(cells.columns.iter().copied().map(Some)) {
            let target = history.select_target(table, column);
            writes.extend(
                target.list_writes().map(|write| PathWrite {
                    target: WriteTarget { version: cells.version, row: cells.row.clone(), column },
                    stamp: write.stamp.clone(),
                    amended: target.find_amended(write).map(|it| it.select_amendments(|_| true)),
                    has_unlisted_children: write.write.metadata.is_none()
                        || write.write.kind.is_resolution(),
                    is_insert: write.get_inserted_row().is_some() && !write.is_key_change(),
                    is_plain_insert: write.is_plain_insert(),
                    value: column
                        .and_then(|it| write.find_cell_change(it))
                        .map(|cell| cell.after.clone()),
                    inserted_cells: Vec::from_iter(write.get_inserted_row().into_iter().flat_map(
                        |row| {
                            let indexes = table.get_column_indexes(&cells.columns);
                            indexes.map(|index| (table.columns[index].id, row[index].clone()))
                        },
                    )),
                    is_linked: write
                        .write
                        .metadata
                        .as_ref()
                        .map(|it| it.get_operation_index(column).is_some()),
                }),
            );
        }
        writes.extend(self.list_source_writes(cells)?);
        Ok(writes)
    }

    /// Returns the part of [`Self::list_writes`] that belongs to older versions.
    pub fn list_source_writes(self, cells: &Cells) -> Result<Vec<PathWrite>> {
        let mut writes = Vec::new();
        if self.may_lack_older_writes() {
            for source in self.rows.list_exact_sources(cells.version, &cells.row)? {
                writes.extend(self.list_writes(&self.find_source_cells(cells, &source)?)?);
            }
        }
        Ok(writes)
    }

    /// Returns the cells of `source` from which the migration derives `cells` and their row's key.
    pub fn find_source_cells(self, cells: &Cells, source: &RowId) -> Result<Cells> {
        let tables = [cells.row.table, source.table];
        let columns = self.rows.list_input_columns(cells.version, tables, &cells.columns)?;
        Ok(Cells { version: SchemaVersion(cells.version.0 - 1), row: source.clone(), columns })
    }
}

impl RowMerger<'_> {
    /// Returns whether a retirement has released lineage that the migration to `version` had for `table`.
    pub(in crate::merge) fn is_lineage_released(
        &self,
        version: SchemaVersion,
        table: TableId,
    ) -> Result<bool> {
        Ok(version <= self.branch.first_live_version
            && !self.history.get_record(self.branch, version)?.lineage_map.is_identity(table))
    }
}

/// Returns whether the key change with the writes `departure` and `arrival` has kept `columns`.
fn has_equal_cells(
    table: &TableSchema,
    departure: &DecodedWrite,
    arrival: &DecodedWrite,
    columns: &[ColumnId],
) -> bool {
    let Some((before, after)) = departure
        .get_deleted_row()
        .or(departure.get_inserted_row())
        .zip(arrival.get_inserted_row())
    else {
        return false;
    };
    // If another row has taken the key, the delta has the cells in which the two differ.
    let changes =
        if let RowDelta::Update(cells) = &departure.write.delta { &cells[..] } else { &[] };
    table.get_column_indexes(columns).all(|index| {
        let change = changes.iter().find(|cell| cell.column == table.columns[index].id);
        *change.map_or(&before[index], |cell| &cell.before) == after[index]
    })
}
