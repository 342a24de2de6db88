//! Writes that supersede conflicting ones, even if they leave the merged row as it is.

use std::collections::BTreeMap;

use anabranch_table::{Row, RowId, SchemaVersion};
use itertools::Itertools;
use serde::Serialize;

use crate::base_view::BaseView;
use crate::history::get_table;
use crate::{Branch, CellChange, Changeset, History, Result, RowDelta, RowWrite, WriteKind};

/// The state that a resolution gives one row.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Assignment {
    /// The row.
    pub row: RowId,
    /// Its cells, or `None` to delete it.
    pub cells: Option<Row>,
    /// The indexes of the cells to update. `None`, or an absent row, writes the whole row.
    pub column_indexes: Option<Vec<usize>>,
    /// Whether the row only substitutes for the result of commits that a restore has lost.
    pub is_provisional: bool,
}

impl History {
    /// Returns the writes that make `assignments` in the head of `branch` at `version`.
    pub fn record_assignments(
        &self,
        branch: &Branch,
        version: SchemaVersion,
        assignments: &[Assignment],
    ) -> Result<Changeset> {
        let (head, mut writes) = (self.get_head_at(branch, version)?, BTreeMap::new());
        for Assignment { row, cells, column_indexes, is_provisional } in assignments {
            let table = get_table(&head.schema, row.table)?;
            let current = head.get_row(self.get_nodes(), row.table, &row.key)?;
            let delta = match (current, cells, column_indexes) {
                (Some(current), Some(cells), Some(indexes)) => {
                    let create_change = |&index: &usize| CellChange {
                        column: table.columns[index].id,
                        before: current[index].clone(),
                        after: cells[index].clone(),
                    };
                    RowDelta::Update(indexes.iter().sorted().dedup().map(create_change).collect())
                }
                (_, Some(cells), _) => RowDelta::Insert(table.encode_row(cells)),
                (Some(current), None, _) => RowDelta::Delete(table.encode_row(&current)),
                (None, None, _) => {
                    let cells = table.columns.iter().map(|column| column.absent_value.clone());
                    RowDelta::Delete(table.encode_row(&cells.collect_vec()))
                }
            };
            let base = BaseView::new(self, branch, version, table)?;
            let write = RowWrite {
                kind: if *is_provisional { WriteKind::Provisional } else { WriteKind::Resolution },
                observed_base: base.observe(&row.key, &delta)?,
                ..RowWrite::from_delta(row.key.clone(), delta)
            };
            writes.insert(row.clone(), write);
        }
        Ok(Changeset::from_rows(version, &writes))
    }
}
