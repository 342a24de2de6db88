//! The conservative rule for a copy without lineage, if no redirect tells whether it has another source.
//!
//! A redirect compares the bases before and after one entry. So there is none for a commit that precedes
//! the upgrade, and it says nothing about an author whose own late commits were not in the earlier base.
//! Nor does it outlast the discarding of its cause. In those cases, any unseen change of a possible source conflicts.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use std::ops::Range;

use anabranch_migrate::UntracedSources;
use anabranch_table::{ColumnId, RowId, SchemaVersion, TableId, TableSchema, Value};
use itertools::{Either, Itertools};

use super::path::{Cells, PathReader};
use super::retired_sources::RetiredSources;
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::timeline::SkippedCopies;
use crate::{Entry, Result, RowDelta, RowWrite, TableWrites, WriteTarget};

enum ChangedRows {
    Listed(Cells),
    /// A bulk write to a table of a version, with the columns that matter.
    Bulk(SchemaVersion, TableId, Vec<ColumnId>, Box<TableWrites>),
}

/// A write or an amendment that may give a copy to another row.
pub(in crate::merge) struct SourceChange {
    stamp: Stamp,
    is_amendment: bool,
    rows: ChangedRows,
    /// The key values of the copies that it concerns, or `None` for all.
    key_values: Option<Vec<Value>>,
    /// The first position of its entry, if that entry has redirects for the copies.
    redirect_position: Option<u64>,
}

/// Finds the changes of the possible sources of copies. It scans the log once for each table.
pub(in crate::merge) struct PossibleSources<'a> {
    check: &'a WriteCheck<'a>,
    /// The authors had every commit below this position.
    first_position: u64,
    /// By the version that a migration creates, and a table into which it inserts copies.
    sources: BTreeMap<(SchemaVersion, TableId), UntracedSources>,
    changes: BTreeMap<(SchemaVersion, TableId), Vec<SourceChange>>,
}

impl<'a> PossibleSources<'a> {
    pub fn new(check: &'a WriteCheck<'a>, first_position: u64) -> Result<Self> {
        let (rows, mut sources) = (check.rows, BTreeMap::new());
        // An author's own late commit follows an unseen one only if the author's ancestors have a gap.
        let may_lack_redirects = check.entry.commits.iter().any(|it| it.ancestors.is_sparse())
            || !rows
                .reader
                .list_key_change_tables(first_position, &SkippedCopies::None)?
                .is_empty();
        for version in (2..=rows.version.0).map(SchemaVersion) {
            if may_lack_redirects || first_position <= rows.branch.get_first_position(version) {
                let plan = rows.history.get_plan(rows.branch, version)?;
                let find_sources = |&table| {
                    Some(((version, table), plan.get_data_flow().find_untraced_sources(table)?))
                };
                sources.extend(plan.schema().tables.keys().filter_map(find_sources));
            }
        }
        Ok(Self { check, first_position, sources, changes: BTreeMap::new() })
    }

    /// Returns the tables of the merged version that may have copies without lineage.
    pub fn list_tables(&self) -> Result<BTreeSet<TableId>> {
        let (rows, mut tables) = (self.check.rows, BTreeSet::new());
        for version in (2..=rows.version.0).map(SchemaVersion) {
            if !tables.is_empty() {
                rows.history
                    .get_plan(rows.branch, version)?
                    .get_data_flow()
                    .add_dependent_tables(&mut tables);
            }
            tables.extend(self.sources.keys().filter(|it| it.0 == version).map(|it| it.1));
        }
        Ok(tables)
    }

    /// If `author` may have had a copy of another row as the base row `row` of `version`, returns the
    /// written keys and cells that cause that.
    pub fn find_causes(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        author: &Stamp,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let mut causes = self.find_causes_at(version, row, author)?;
        for source in self.check.rows.list_exact_sources(version, row)? {
            if causes.is_none() {
                causes = self.find_causes(SchemaVersion(version.0 - 1), &source, author)?;
            }
        }
        Ok(causes)
    }

    /// Like [`Self::find_causes`], for the migration to `version` alone.
    fn find_causes_at(
        &mut self,
        version: SchemaVersion,
        row: &RowId,
        author: &Stamp,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (check, rows) = (self.check, self.check.rows);
        let Some(sources) = self.sources.get(&(version, row.table)) else { return Ok(None) };
        let key = get_table(&*rows.history.get_schema(rows.branch, version)?, row.table)?
            .decode_key(&row.key)?;
        let changes = match self.changes.entry((version, row.table)) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                entry.insert(scan_changes(check, version, sources, self.first_position)?)
            }
        };
        let changes = changes.iter().filter(|it| {
            it.key_values.as_ref().is_none_or(|all| all.iter().any(|it| key.contains(it)))
        });
        let view = |stamp: &Stamp| author.includes(stamp);
        let has_unseen_amendment = changes.clone().any(|it| it.is_amendment && !view(&it.stamp));
        let last_seen_position =
            changes.clone().filter(|it| view(&it.stamp)).map(|it| it.stamp.position).max();
        let lacks_redirect =
            |it: &&SourceChange| has_unseen_amendment || it.redirect_position <= last_seen_position;
        check.find_unseen_change(changes.filter(lacks_redirect), author)
    }
}

impl WriteCheck<'_> {
    /// Returns the keys and cells of the first of `changes` that has another status for `author`.
    pub(in crate::merge) fn find_unseen_change<'c>(
        &self,
        changes: impl Iterator<Item = &'c SourceChange>,
        author: &Stamp,
    ) -> Result<Option<Vec<WriteTarget>>> {
        let (view, retired_sources) =
            (|stamp: &Stamp| author.includes(stamp), &RetiredSources::default());
        let (rows, paths) = (self.rows, PathReader::for_author(self.rows, retired_sources, author));
        for change in
            changes.filter(|it| !view(&it.stamp) && !self.are_acknowledged(&it.stamp, author))
        {
            let schema;
            let all_cells = match &change.rows {
                ChangedRows::Listed(cells) => Either::Left([Ok(cells.clone())].into_iter()),
                &ChangedRows::Bulk(version, table, ref columns, ref writes) => {
                    schema = rows.history.get_schema(rows.branch, version)?;
                    let deltas = writes.list_deltas(rows.reader.nodes, get_table(&schema, table)?);
                    Either::Right(deltas.map_ok(move |(key, _)| Cells {
                        version,
                        row: RowId { table, key },
                        columns: columns.clone(),
                    }))
                }
            };
            for cells in all_cells {
                let mut writes = paths.list_writes(&cells?)?;
                writes.retain(|write| write.differs_in(&view));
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
        let (rows, mut sources) =
            (self.rows, UntracedSources { is_ranked: true, ..UntracedSources::default() });
        for version in (2..=rows.version.0).map(SchemaVersion) {
            let plan = rows.history.get_plan(rows.branch, version)?;
            let data_flow = plan.get_data_flow();
            for table in
                plan.previous_schema().tables.values().filter(|it| data_flow.is_input(it.id))
            {
                let columns = table.columns.iter().map(|column| column.id);
                sources
                    .tables
                    .entry(table.id)
                    .or_default()
                    .extend(columns.filter(|&it| data_flow.is_reading_column(table.id, it)));
            }
        }
        let mut changes = scan_changes(self, rows.version, &sources, positions.start)?;
        changes.retain(|change| positions.contains(&change.stamp.position));
        Ok(changes)
    }
}

/// Returns the changes of `sources` of the migration to `version`, from `first_position` on.
fn scan_changes(
    check: &WriteCheck,
    version: SchemaVersion,
    sources: &UntracedSources,
    first_position: u64,
) -> Result<Vec<SourceChange>> {
    let (rows, mut changes) = (check.rows, Ok(Vec::new()));
    let mut add_entry = |entry: &Entry| {
        if let Ok(found) = &mut changes
            && let Err(error) = add_changes(check, entry, version, sources, found)
        {
            changes = Err(error);
        }
    };
    add_entry(check.entry);
    visit_entries(rows.reader.nodes, rows.reader.branch, first_position, add_entry)?;
    changes
}

fn add_changes(
    check: &WriteCheck,
    entry: &Entry,
    version: SchemaVersion,
    sources: &UntracedSources,
    changes: &mut Vec<SourceChange>,
) -> Result<()> {
    let rows = check.rows;
    let is_late = entry.first_position >= rows.branch.get_first_position(version)
        && entry.upgrades.iter().all(|file| file.version != version);
    let redirect_position = is_late.then_some(entry.first_position);
    for (stamp, commit) in entry.list_stamped_commits() {
        for (index, changeset) in
            commit.list_affected_changesets().enumerate().filter(|it| it.1.version < version)
        {
            let schema = rows.history.get_schema(rows.branch, changeset.version)?;
            let is_amendment = index >= commit.changesets.len();
            // Unless rows are ranked, a key passes to another row only if some row loses it.
            let includes_inserts =
                sources.is_ranked || sources.key_columns.is_some() || is_amendment;
            for (id, writes) in &changeset.tables {
                let Some((selecting, table)) = sources.tables.get(id).zip(schema.get_table(*id))
                else {
                    continue;
                };
                let mut add_change = |changed_rows, key_values| {
                    rows.reader.budget.reserve(size_of::<SourceChange>())?;
                    changes.push(SourceChange {
                        stamp: stamp.clone(),
                        is_amendment,
                        rows: changed_rows,
                        key_values,
                        redirect_position,
                    });
                    Result::<()>::Ok(())
                };
                let TableWrites::Rows(writes) = writes else {
                    add_change(
                        ChangedRows::Bulk(
                            changeset.version,
                            *id,
                            selecting.clone(),
                            Box::new(writes.clone()),
                        ),
                        None,
                    )?;
                    continue;
                };
                for write in writes {
                    let columns = write.delta.select_written_columns(selecting);
                    if (write.is_structural() || !columns.is_empty())
                        && (includes_inserts || !matches!(write.delta, RowDelta::Insert(_)))
                    {
                        let columns = if write.is_structural() { Vec::new() } else { columns };
                        let cells = Cells {
                            version: changeset.version,
                            row: RowId { table: *id, key: write.key.clone() },
                            columns,
                        };
                        let is_key_column = |column| {
                            sources.key_columns.iter().any(|it| it.contains(&(*id, column)))
                        };
                        let values = list_values(table, write, is_key_column)?;
                        add_change(
                            ChangedRows::Listed(cells),
                            sources.key_columns.as_ref().map(|_| values),
                        )?;
                    }
                }
            }
        }
    }
    Ok(())
}

/// Returns the values that `write` gives to the columns which `is_selected` accepts, or takes from them.
fn list_values(
    table: &TableSchema,
    write: &RowWrite,
    is_selected: impl Fn(ColumnId) -> bool,
) -> Result<Vec<Value>> {
    let (encoded_row, changes) = match &write.delta {
        RowDelta::Insert(row) | RowDelta::Delete(row) => (Some(row), &[][..]),
        RowDelta::Update(cells) => (write.get_inserted_bytes(), &cells[..]),
    };
    let row = encoded_row.map(|row| table.decode_row(&write.key, row)).transpose()?;
    let cells = table.columns.iter().map(|column| column.id).zip(row.unwrap_or_default());
    let changes = changes
        .iter()
        .flat_map(|it| [(it.column, it.before.clone()), (it.column, it.after.clone())]);
    Ok(cells.chain(changes).filter(|it| is_selected(it.0)).map(|it| it.1).collect())
}
