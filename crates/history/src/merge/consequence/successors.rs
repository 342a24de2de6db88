//! Follows one row of a branch through consecutive migrations.

use std::collections::BTreeSet;

use anabranch_migrate::Source;
use anabranch_table::{RowId, SchemaVersion};
use bytes::Bytes;

use super::VersionedRow;
use crate::base_view::LineageView;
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
            for input in &inputs {
                if self.read_head_value(&(version, input.clone()))?.is_none() {
                    return Ok(None);
                }
                outputs.extend(self.pass_migration(SchemaVersion(version.0 + 1), input)?);
            }
        }
        Ok(Some(Successors { inputs, outputs }))
    }

    /// Returns the base rows of `version` that represent `row` of the version before it.
    fn pass_migration(self, version: SchemaVersion, row: &RowId) -> Result<Vec<RowId>> {
        let record = self.history.get_record(self.branch, version)?;
        let keeps_key = record.lineage_map.is_identity(row.table)
            && self.is_in_base(&(version, row.clone()))?;
        // Late commits reach only those tables of an irreproducible migration that it leaves alone.
        let Some(run) = self.branch.get_run(version).filter(|_| !keeps_key) else {
            return Ok(vec![row.clone()]);
        };
        let plan = self.history.get_plan(self.branch, version)?;
        Ok(plan.get_passage(self.history.get_context(), run)?.find_successors(row)?)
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
