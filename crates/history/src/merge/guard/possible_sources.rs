//! The conservative rule for a copy without lineage, if no redirect tells whether it has another source.
//!
//! A redirect compares the bases before and after one entry. So there is none for a commit that precedes
//! the upgrade, and it says nothing about an author whose own late commits were not in the earlier base.
//! In those cases, any unseen change of a possible source conflicts.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use anabranch_migrate::UntracedSources;
use anabranch_table::{ColumnId, RowId, SchemaVersion, TableId, TableSchema, Value};

use super::path::{Cells, PathReader};
use super::retired_sources::RetiredSources;
use crate::history::get_table;
use crate::merge::visit_entries;
use crate::merge::write_check::WriteCheck;
use crate::stamp::Stamp;
use crate::{Entry, Result, RowDelta, RowWrite, TableWrites, WriteTarget};

/// A write or an amendment that may give a copy to another row.
struct SourceChange {
    stamp: Stamp,
    /// `None` for a bulk write.
    cells: Option<Cells>,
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
        let has_gap = check.entry.commits.iter().any(|accepted| accepted.ancestors.is_sparse());
        for version in (2..=rows.version.0).map(SchemaVersion) {
            if has_gap || first_position <= rows.branch.get_first_position(version) {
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
        let last_seen_position =
            changes.clone().filter(|it| view(&it.stamp)).map(|it| it.stamp.position).max();
        let retired_sources = &RetiredSources::default();
        for change in
            changes.filter(|it| !view(&it.stamp) && it.redirect_position <= last_seen_position)
        {
            if check.are_acknowledged(&change.stamp, author) {
                continue;
            }
            let Some(cells) = &change.cells else { return Ok(Some(Vec::new())) };
            let mut writes =
                PathReader::for_author(rows, retired_sources, author).list_writes(cells)?;
            writes.retain(|write| write.differs_in(&view));
            if !writes.is_empty() {
                return Ok(Some(writes.into_iter().map(|write| write.target).collect()));
            }
        }
        Ok(None)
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
            // Unless rows are ranked, a key passes to another row only if some row loses it.
            let includes_inserts = sources.is_ranked
                || sources.key_columns.is_some()
                || index >= commit.changesets.len();
            for (id, writes) in &changeset.tables {
                let Some((selecting, table)) = sources.tables.get(id).zip(schema.get_table(*id))
                else {
                    continue;
                };
                let mut add_change = |cells, key_values| {
                    rows.reader.budget.reserve(size_of::<SourceChange>())?;
                    changes.push(SourceChange {
                        stamp: stamp.clone(),
                        cells,
                        key_values,
                        redirect_position,
                    });
                    Result::<()>::Ok(())
                };
                let TableWrites::Rows(writes) = writes else {
                    add_change(None, None)?;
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
                        add_change(Some(cells), sources.key_columns.as_ref().map(|_| values))?;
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
