//! One table of a version's base, with the lineage that traces its rows to older versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use anabranch_migrate::{Lineage, Source};
use anabranch_table::{Key, Row, RowId, SchemaVersion, TableSchema};
use anabranch_tree::LayeredTree;

use crate::changeset::get_column_index;
use crate::{Branch, History, ObservedBase, Origin, Result, RowDelta};

/// The lineage of a branch, or the lineage that the author of a bulk write saw.
#[derive(Clone, Copy)]
pub(crate) struct LineageView<'a> {
    pub history: &'a History,
    /// Supplies the migration chain.
    pub branch: &'a Branch,
    /// Replaces the lineage of `branch`.
    pub bulk_lineage: Option<&'a BTreeMap<SchemaVersion, Lineage>>,
}

impl<'a> LineageView<'a> {
    pub fn new(history: &'a History, branch: &'a Branch) -> Self {
        Self { history, branch, bulk_lineage: None }
    }

    /// Returns whether one of `versions` has a lineage.
    fn has_lineage(&self, versions: impl RangeBounds<SchemaVersion>) -> bool {
        match self.bulk_lineage {
            Some(lineage) => lineage.range(versions).next().is_some(),
            None => self.branch.lineage.range(versions).next().is_some(),
        }
    }

    /// Returns the rows of the previous version that the base row `target` is a copy of.
    pub fn list_sources(&self, version: SchemaVersion, target: &RowId) -> Result<Vec<Source>> {
        if version.0 <= 1 {
            return Ok(Vec::new());
        }
        let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
        // A bulk write keeps its lineage after a retirement.
        let is_released =
            version <= self.branch.first_live_version && !self.has_lineage(version..=version);
        if is_released && !lineage_map.is_identity(target.table) {
            return Ok(Vec::new());
        }
        let nodes = self.history.get_nodes();
        Ok(match (self.bulk_lineage, self.branch.lineage.get(&version)) {
            (None, Some(lineage)) => lineage_map.get_sources(nodes, lineage, target)?,
            (bulk_lineage, _) => {
                let lineage = bulk_lineage.and_then(|lineage| lineage.get(&version));
                lineage_map.get_sources(nodes, lineage.unwrap_or(&Lineage::new()), target)?
            }
        })
    }

    /// Returns whether the lineage up to `version` can give rows of `row`'s table other keys.
    pub fn is_traced(&self, version: SchemaVersion, row: &RowId) -> Result<bool> {
        let record = self.history.get_record(self.branch, version)?;
        let has_lineage = version > self.branch.first_live_version || self.has_lineage(..=version);
        Ok(has_lineage && record.traced_tables.contains(&row.table))
    }

    /// Returns whether a retirement has released lineage of `row`'s table.
    pub fn has_retired_lineage(&self, row: &RowId) -> Result<bool> {
        for version in (2..=self.branch.first_live_version.0).map(SchemaVersion) {
            if !self.history.get_record(self.branch, version)?.lineage_map.is_identity(row.table) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn add_origins(
        &self,
        version: SchemaVersion,
        target: &RowId,
        origins: &mut Vec<Origin>,
    ) -> Result<()> {
        if !self.is_traced(version, target)? {
            return Ok(());
        }
        let lineage_map = &self.history.get_record(self.branch, version)?.lineage_map;
        for Source { row: source, is_one_of_identical, .. } in self.list_sources(version, target)? {
            self.add_origins(SchemaVersion(version.0 - 1), &source, origins)?;
            if !lineage_map.is_identity(target.table) {
                origins.push(Origin {
                    version,
                    source,
                    target: target.clone(),
                    is_one_of_identical,
                });
            }
        }
        Ok(())
    }
}

/// One table of `base(version)`.
pub(crate) struct BaseView<'a> {
    pub lineage: LineageView<'a>,
    pub version: SchemaVersion,
    pub table: &'a TableSchema,
    pub rows: LayeredTree,
}

impl<'a> BaseView<'a> {
    pub fn new(
        history: &'a History,
        branch: &'a Branch,
        version: SchemaVersion,
        table: &'a TableSchema,
    ) -> Result<Self> {
        let rows = branch.get_state(version)?.get_base_tree(table.id);
        Ok(Self { lineage: LineageView::new(history, branch), version, table, rows })
    }

    /// Returns the base row with `key` and its digest.
    pub fn get_row(&self, key: &Key) -> Result<Option<(Row, [u8; 16])>> {
        let Some(encoded) = self.rows.get(self.lineage.history.get_nodes(), &key.0)? else {
            return Ok(None);
        };
        Ok(Some((self.table.decode_row(key, &encoded)?, ObservedBase::compute_digest(&encoded))))
    }

    /// Returns what a write of `delta` has underneath it.
    pub fn observe(&self, key: &Key, delta: &RowDelta) -> Result<Option<ObservedBase>> {
        let Some((base_row, digest)) = self.get_row(key)? else { return Ok(None) };
        let mut columns = BTreeSet::new();
        match delta {
            RowDelta::Update(cells) => {
                for cell in cells {
                    if cell.before != base_row[get_column_index(self.table, cell.column)?] {
                        columns.insert(cell.column);
                    }
                }
            }
            RowDelta::Insert(encoded) | RowDelta::Delete(encoded) => {
                let row = self.table.decode_row(key, encoded)?;
                let cells = itertools::izip!(&self.table.columns, &row, &base_row);
                columns.extend(cells.filter(|(_, a, b)| a != b).map(|(column, ..)| column.id));
            }
        }
        let get_cell =
            |column| Ok((column, base_row[get_column_index(self.table, column)?].clone()));
        let cells = columns.into_iter().map(get_cell).collect::<Result<_>>()?;
        Ok(Some(ObservedBase { digest, cells, origins: self.trace_row(key)? }))
    }

    /// Returns the origins of the base row with `key`, or none if there is no such row.
    pub fn list_origins(&self, key: &Key) -> Result<Vec<Origin>> {
        match self.rows.contains_key(self.lineage.history.get_nodes(), key)? {
            true => self.trace_row(key),
            false => Ok(Vec::new()),
        }
    }

    fn trace_row(&self, key: &Key) -> Result<Vec<Origin>> {
        let (row, mut origins) = (RowId { table: self.table.id, key: key.clone() }, Vec::new());
        self.lineage.add_origins(self.version, &row, &mut origins)?;
        Ok(origins)
    }
}
