//! Follows one row of a branch through consecutive migrations.

use std::collections::BTreeSet;

use anabranch_migrate::Source;
use anabranch_table::{DuplicateRule, RowId, SchemaVersion};
use bytes::Bytes;

use super::VersionedRow;
use crate::base_view::LineageView;
use crate::history::get_table;
use crate::{Branch, History, Result};

/// The rows that represent one older row directly before and after the checked migration.
#[derive(PartialEq)]
pub(super) struct Successors {
    pub inputs: BTreeSet<RowId>,
    pub outputs: BTreeSet<RowId>,
}

impl Successors {
    /// Returns whether the checked migration, and no earlier one, leaves the row without any.
    pub fn is_dropped(&self) -> bool {
        !self.inputs.is_empty() && self.outputs.is_empty()
    }
}

/// Traces rows of `branch` up to the base of `version`.
#[derive(Clone, Copy)]
pub(super) struct SuccessorTracer<'a> {
    pub history: &'a History,
    pub branch: &'a Branch,
    pub version: SchemaVersion,
}

impl SuccessorTracer<'_> {
    /// Returns the successors of `row`, or `None` if a commit has deleted it or one of them.
    pub fn trace_row(self, row: &VersionedRow) -> Result<Option<Successors>> {
        let (mut inputs, mut outputs) = ([row.1.clone()].into(), BTreeSet::from([row.1.clone()]));
        if row.0 == self.version && !self.is_in_base(row)? {
            outputs.clear();
        }
        for version in (row.0.0..self.version.0).map(SchemaVersion) {
            inputs = std::mem::take(&mut outputs);
            let Some(groups) = self.group_identical_rows(version, &inputs)? else {
                return Ok(None);
            };
            for group in groups {
                outputs.extend(self.pass_migration(SchemaVersion(version.0 + 1), group)?);
            }
        }
        Ok(Some(Successors { inputs, outputs }))
    }

    /// Groups the ascending `rows` of `version` that are identical under `ON DUPLICATE KEEP`. Returns `None`
    /// if a commit has deleted one.
    pub fn group_identical_rows<'r>(
        self,
        version: SchemaVersion,
        rows: impl IntoIterator<Item = &'r RowId>,
    ) -> Result<Option<Vec<Vec<RowId>>>> {
        let schema = self.history.get_schema(self.branch, version)?;
        let (mut groups, mut previous) = (Vec::<Vec<RowId>>::new(), None);
        for row in rows {
            let Some(value) = self.read_head_value(&(version, row.clone()))? else {
                return Ok(None);
            };
            let key = get_table(&schema, row.table)?.content_key.as_ref();
            let content =
                key.filter(|it| it.on_duplicate == DuplicateRule::Keep).map(|_| (row.table, value));
            match groups.last_mut().filter(|_| content.is_some() && content == previous) {
                Some(group) => group.push(row.clone()),
                None => groups.push(vec![row.clone()]),
            }
            previous = content;
        }
        Ok(Some(groups))
    }

    /// Returns the base rows of `version` that represent the identical `rows` of the version before it.
    fn pass_migration(self, version: SchemaVersion, rows: Vec<RowId>) -> Result<Vec<RowId>> {
        // Late commits reach only those tables of an irreproducible migration that it leaves alone.
        let Some(run) = self.branch.get_run(version) else { return Ok(rows) };
        let record = self.history.get_record(self.branch, version)?;
        let (mut successors, mut moved) = (Vec::new(), Vec::new());
        for row in rows {
            let keeps_key = record.lineage_map.is_identity(row.table)
                && self.is_in_base(&(version, row.clone()))?;
            if keeps_key { &mut successors } else { &mut moved }.push(row);
        }
        if !moved.is_empty() {
            let plan = self.history.get_plan(self.branch, version)?;
            let passage = plan.get_passage(self.history.get_context(), run)?;
            successors.extend(passage.find_successors(&moved)?);
        }
        Ok(successors)
    }

    /// Returns the rows of the previous version that the base row `row` is a copy of.
    pub fn list_sources(self, row: &VersionedRow) -> Result<Vec<Source>> {
        let mut sources = Vec::new();
        if self.is_in_base(row)? {
            let previous = SchemaVersion(row.0.0 - 1);
            for source in LineageView::new(self.history, self.branch).list_sources(row.0, &row.1)? {
                if self.read_head_value(&(previous, source.row.clone()))?.is_some() {
                    sources.push(source);
                }
            }
        }
        Ok(sources)
    }

    /// Like [`Self::list_sources`], without the rows that are only identical to a source.
    pub fn list_exact_sources(self, row: &VersionedRow) -> Result<Vec<VersionedRow>> {
        let mut sources = Vec::new();
        if row.0.0 > 1 && self.is_in_base(row)? {
            let lineage = self.branch.lineage.get(&row.0).cloned().unwrap_or_default();
            let lineage_map = &self.history.get_record(self.branch, row.0)?.lineage_map;
            for source in
                lineage_map.get_exact_sources(self.history.get_nodes(), &lineage, &row.1)?
            {
                let source = (SchemaVersion(row.0.0 - 1), source);
                sources.extend(self.read_head_value(&source)?.map(|_| source));
            }
        }
        Ok(sources)
    }

    pub fn read_head_value(self, (version, row): &VersionedRow) -> Result<Option<Bytes>> {
        let rows = self.branch.get_state(*version)?.get_head_tree(row.table);
        Ok(rows.get(self.history.get_nodes(), &row.key)?)
    }

    pub fn is_in_base(self, (version, row): &VersionedRow) -> Result<bool> {
        let rows = self.branch.get_state(*version)?.get_base_tree(row.table);
        Ok(rows.contains_key(self.history.get_nodes(), &row.key)?)
    }
}
