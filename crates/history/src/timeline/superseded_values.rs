//! Drops the large values that later writes have superseded, while the writes of one row are read.
//!
//! A merge needs to know of every concurrent write, but compares only the newest values of a cell.
//! Without this, its memory would grow with the number of times that others rewrote a large cell.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, Value};

use crate::stamp::Stamp;
use crate::{CommitId, RowDelta, RowWrite, WriteKind};

/// A shorter value is kept. That includes every number, so no increment is lost.
const MIN_DROPPED_LENGTH: usize = 256;

/// Collects the writes of one row in position order.
#[derive(Default)]
pub(super) struct WriteList {
    pub writes: Vec<(Stamp, RowWrite)>,
    /// The commits whose writes may be retracted, and so supersede nothing for certain.
    pub amended_commits: BTreeSet<CommitId>,
    /// The commits because of which a value was dropped.
    pub superseding_commits: BTreeSet<CommitId>,
    /// For each column, the indexes of the updates that still have a large value of it.
    large_cells: BTreeMap<ColumnId, Vec<usize>>,
}

impl WriteList {
    /// Adds `write`, and returns the number of bytes that this frees.
    pub fn add_write(&mut self, stamp: Stamp, write: RowWrite) -> usize {
        let mut freed_size = 0;
        if let RowDelta::Update(cells) = &write.delta
            && write.get_inserted_bytes().is_none()
        {
            let is_final =
                write.kind != WriteKind::Provisional && !self.amended_commits.contains(&stamp.id);
            for cell in cells {
                if let Some(indexes) = self.large_cells.get_mut(&cell.column).filter(|_| is_final) {
                    for index in indexes
                        .extract_if(.., |it| stamp.descends_from(&self.writes[*it].0))
                        .collect::<Vec<_>>()
                    {
                        freed_size += drop_values(&mut self.writes[index].1, cell.column);
                        self.superseding_commits.insert(stamp.id);
                    }
                }
                let observed = write.observed_base.iter().flat_map(|base| &base.cells);
                let observed = observed.filter(|it| it.0 == cell.column).map(|it| &it.1);
                if observed
                    .chain([&cell.before, &cell.after])
                    .any(|it| get_length(it) >= MIN_DROPPED_LENGTH)
                {
                    self.large_cells.entry(cell.column).or_default().push(self.writes.len());
                }
            }
        }
        self.writes.push((stamp, write));
        freed_size
    }
}

fn get_length(value: &Value) -> usize {
    match value {
        Value::Text(text) | Value::Json(text) => text.len(),
        Value::Blob(bytes) => bytes.len(),
        _ => 0,
    }
}

/// Replaces the large values that `write` has of `column` by NULL, and returns their total length.
fn drop_values(write: &mut RowWrite, column: ColumnId) -> usize {
    let RowDelta::Update(cells) = &mut write.delta else { return 0 };
    let cells = cells.iter_mut().filter(|cell| cell.column == column);
    let observed = write.observed_base.iter_mut().flat_map(|base| &mut base.cells);
    let observed = observed.filter(|it| it.0 == column).map(|it| &mut it.1);
    let values = cells.flat_map(|cell| [&mut cell.before, &mut cell.after]).chain(observed);
    let large = values.filter(|value| get_length(value) >= MIN_DROPPED_LENGTH);
    large.map(|value| get_length(&std::mem::take(value))).sum()
}
