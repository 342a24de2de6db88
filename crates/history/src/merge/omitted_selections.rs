//! The conservative rule for a copy whose source an undeliverable commit may have selected.
//!
//! Unless the key of a copy contains that of its source, several rows can supply it, also with equal cells.
//! The branch has no lineage of a retired version to compare with the author's. A write or a reference to
//! such a copy therefore conflicts if its author had an undeliverable write to what selects its source: to
//! that source itself, or to any row that can displace it. A graft of release 0.2.0 does not mark key
//! changes, so one that may have some counts as displacing every row of their tables.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_migrate::UntracedSources;
use anabranch_table::{RowId, SchemaVersion, TableId};

use super::visit_entries;
use super::write_check::{TableWrite, WriteCheck};
use crate::history::get_table;
use crate::omitted_write::OmittedWrite;
use crate::stamp::Stamp;
use crate::{Commit, Conflict, Entry, Origin, Parent, Result};

/// A graft, and the version of its omitted write.
type SelectingGraft<'a> = (&'a Stamp, SchemaVersion);

impl WriteCheck<'_> {
    /// Adds the conflicts of the incoming writes and references to copies that may have another source.
    pub(super) fn check_selected_copies(&self, conflicts: &mut Vec<Conflict>) -> Result<()> {
        let (grafts, schema) = (self.list_unpulled_grafts()?, &self.head.schema);
        if grafts.is_empty() {
            return Ok(());
        }
        let displacing = self.list_displacing_grafts(&grafts)?;
        for table in schema.tables.values() {
            for reference in table.foreign_keys.iter().enumerate().map(Some).chain([None]) {
                let (index, reference) = reference.unzip();
                self.visit_written_keys(table.id, false, |key| {
                    let copy = match reference {
                        Some(reference) => self.find_base_parent(table, &key, reference)?,
                        None => Some(RowId { table: table.id, key: key.clone() }),
                    };
                    let (rows, first_position) = (self.rows, self.entry.first_position);
                    let Some(copy) = copy.filter(|_| conflicts.len() < self.max_conflict_count)
                    else {
                        return Ok(());
                    };
                    let grafts = displacing.get(&copy.table).map_or(&[][..], Vec::as_slice);
                    let has_copy =
                        rows.history.get_base_row(rows.branch, rows.version, &copy)?.is_some();
                    for write in self.list_heads(table, &key, reference, first_position)? {
                        // A delete also misses a row that has another key.
                        if (has_copy || (write.is_delete() && !grafts.is_empty()))
                            && (reference.is_some() || write.has_base_row())
                            && self.may_have_other_source((table, &write), index, grafts)?
                        {
                            conflicts.push(self.create_conflict(table, &write, reference, None)?);
                            break;
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Returns the grafts of undeliverable commits that an incoming author may have without having pulled them.
    fn list_unpulled_grafts(&self) -> Result<Vec<(Stamp, Commit)>> {
        let (reader, mut first_position) = (self.rows.reader, self.entry.first_position);
        for accepted in &self.entry.commits {
            let mut pulled_end = accepted.ancestors.get_prefix();
            // The prefix also covers the author's own commits that directly follow the pulled entry.
            for parent in &accepted.commit.parents {
                if let Parent::Entry(entry) = parent
                    && let Some((reference, end)) =
                        reader.branch.find_entry_end(reader.nodes, entry.index)?
                    && reference == *entry
                {
                    pulled_end = end;
                }
            }
            if accepted.ancestors.get_upper_bound() > pulled_end {
                first_position = first_position.min(pulled_end);
            }
        }
        let mut grafts = Vec::new();
        let mut add_grafts = |entry: &Entry| {
            let found = entry.list_stamped_commits().filter(|it| !it.1.omitted_writes.is_empty());
            grafts.extend(found.map(|(stamp, commit)| (stamp, commit.clone())));
        };
        add_grafts(self.entry);
        if first_position < self.entry.first_position && reader.has_grafts(first_position)? {
            visit_entries(reader.nodes, reader.branch, first_position, add_grafts)?;
        }
        Ok(grafts)
    }

    /// Returns, for each table of the merged version, those of `grafts` that may select the source of any of its rows.
    fn list_displacing_grafts<'g>(
        &self,
        grafts: &'g [(Stamp, Commit)],
    ) -> Result<BTreeMap<TableId, Vec<SelectingGraft<'g>>>> {
        let (history, branch) = (self.rows.history, self.rows.branch);
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let mut add_grafts = |version: SchemaVersion, table, selecting: &[_]| -> Result<()> {
            let mut tables = BTreeSet::from([table]);
            for newer in (version.0 + 1..=self.rows.version.0).map(SchemaVersion) {
                history.get_plan(branch, newer)?.get_data_flow().add_dependent_tables(&mut tables);
            }
            tables.into_iter().for_each(|table| found.entry(table).or_default().extend(selecting));
            Ok(())
        };
        for (stamp, graft) in grafts {
            for (version, table) in graft.list_unmarked_tables() {
                add_grafts(version, table, &[(stamp, version)])?;
            }
        }
        for version in (2..=self.rows.version.0).map(SchemaVersion) {
            let plan = history.get_plan(branch, version)?;
            for &table in plan.schema().tables.keys() {
                if let Some(sources) = plan.get_data_flow().find_untraced_sources(table) {
                    add_grafts(
                        version,
                        table,
                        &self.select_grafts(grafts, version, sources, false)?,
                    )?;
                }
                if let Some(sources) = plan.get_data_flow().find_copy_sources(table, true)
                    && !self.has_source_key(version, table)?
                {
                    add_grafts(
                        version,
                        table,
                        &self.select_grafts(grafts, version, sources, true)?,
                    )?;
                }
            }
        }
        Ok(found)
    }

    /// Returns those of `grafts` that have written `sources`, which belong to the migration to `version`. If
    /// the copy `is_traced`, only the rows that can displace its source count.
    fn select_grafts<'g>(
        &self,
        grafts: &'g [(Stamp, Commit)],
        version: SchemaVersion,
        mut sources: UntracedSources,
        is_traced: bool,
    ) -> Result<Vec<SelectingGraft<'g>>> {
        let mut found = Vec::new();
        for older in (1..version.0).rev().map(SchemaVersion) {
            let is_selecting = |write: &OmittedWrite| {
                let columns = sources.tables.get(&write.table).map(|it| it.iter().copied());
                write.version == older
                    && (!is_traced || sources.displacing_tables.contains(&write.table))
                    && columns.is_some_and(|it| write.summary.may_write(&Vec::from_iter(it)))
            };
            let selecting = grafts.iter().filter(|it| it.1.omitted_writes.iter().any(is_selecting));
            found.extend(selecting.map(|(stamp, _)| (stamp, older)));
            if older.0 > 1 {
                let plan = self.rows.history.get_plan(self.rows.branch, older)?;
                sources = plan.get_data_flow().trace_sources(sources);
            }
        }
        Ok(found)
    }

    /// Returns whether each key that the migration to `version` puts into `table` contains the key of its source.
    fn has_source_key(&self, version: SchemaVersion, table: TableId) -> Result<bool> {
        let (history, branch) = (self.rows.history, self.rows.branch);
        let record = history.get_record(branch, version)?;
        let sources = record.lineage_map.find_distinct_source_tables([table].into());
        let [source] = Vec::from_iter(sources.into_iter().flatten())[..] else { return Ok(false) };
        let (previous, table) = (
            history.get_schema(branch, SchemaVersion(version.0 - 1))?,
            get_table(&record.schema, table)?,
        );
        let key = table.content_key.as_ref().map_or(&table.primary_key, |it| &it.source_columns);
        let inputs = record.lineage_map.find_source_columns(table.id, key, source);
        let pair = previous.get_table(source).zip(inputs);
        Ok(pair.is_some_and(|(source, inputs)| {
            source.primary_key.iter().all(|column| inputs.contains(column))
        }))
    }

    /// Returns whether the row of `write`, or the parent through the foreign key at `index`, may have had
    /// another source for its author. `grafts` may have displaced the source of any row of that table.
    fn may_have_other_source(
        &self,
        write: TableWrite,
        index: Option<usize>,
        grafts: &[SelectingGraft],
    ) -> Result<bool> {
        for &(graft, version) in grafts {
            if self.is_built_on(write, graft, version)? {
                return Ok(true);
            }
        }
        let (history, branch, stored) = (self.rows.history, self.rows.branch, &write.1.write);
        let parents = stored.metadata.iter().flat_map(|it| &it.parents);
        let parents = parents.filter(|it| Some(it.foreign_key_index as usize) == index);
        let base = stored.observed_base.iter().filter(|_| index.is_none());
        let origins = base.map(|it| &it.origins).chain(parents.map(|it| &it.origins));
        let origins = Vec::from_iter(origins.flatten());
        for &&Origin { version, ref target, ref source, .. } in &origins {
            let plan = history.get_plan(branch, version)?;
            // Rows with one content key are the same row, or are told apart by their ordinals.
            if get_table(plan.schema(), target.table)?.content_key.is_some()
                || self.has_source_key(version, target.table)?
            {
                continue;
            }
            let selecting = plan.get_data_flow().list_selecting_columns().into_iter();
            let columns =
                Vec::from_iter(selecting.filter(|it| it.0 == source.table).map(|it| it.1));
            let previous = SchemaVersion(version.0 - 1);
            if self.has_omitted_input(write, &origins, previous, source, &columns)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
