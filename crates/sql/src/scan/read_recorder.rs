//! Adds the ranges that one search reads to the [`ReadSet`](crate::ReadSet) of its statement.

use anabranch_table::{Key, KeyRange};
use anabranch_tree::Direction;

use super::key_ranges::{Condition, build_key_ranges};
use super::plan::{Route, ScanPlan};
use super::search::Entry;
use super::table::StoredTable;
use crate::{RangeSet, Scan, SqlError};

pub(super) struct ReadRecorder<'a> {
    table: &'a StoredTable,
    /// For each route, what it has read, and the positions of the terms that are filters.
    routes: Vec<(Scan, Vec<usize>)>,
}

impl<'a> ReadRecorder<'a> {
    /// Returns `None` if the running statement does not record its reads.
    pub(super) fn new(table: &'a StoredTable, plan: &ScanPlan) -> Option<Self> {
        let scope = &table.definition.context.lock().scope;
        scope.read_set.as_ref()?;
        // SQLite tells the references to a table apart, but counts columns that cannot matter.
        let read_columns = scope.read_columns.get(&table.definition.schema.id);
        let columns = &table.definition.schema.columns;
        let describe_route = |route: &Route| {
            let positions: Vec<_> =
                (0..plan.terms.len()).filter(|position| !route.terms.contains(position)).collect();
            let filtered =
                positions.iter().map(|&position| columns[plan.terms[position].column].id);
            let scan = Scan {
                index: table.layouts[route.layout].index.as_ref().map(|index| index.id),
                columns: &plan.used_columns & read_columns.unwrap_or(&plan.used_columns),
                filters: filtered.map(|column| (column, RangeSet::default())).collect(),
                ..Scan::default()
            };
            (scan, positions)
        };
        Some(Self { table, routes: plan.routes.iter().map(describe_route).collect() })
    }

    /// Records that the route with `route_index` read `ranges` under `conditions`.
    pub(super) fn record_ranges(
        &mut self,
        route_index: usize,
        conditions: &[Condition],
        ranges: impl IntoIterator<Item = KeyRange>,
    ) {
        let (scan, positions) = &mut self.routes[route_index];
        scan.keys.extend(ranges);
        for ((_, cells), &position) in scan.filters.iter_mut().zip(&*positions) {
            cells.extend(build_key_ranges(std::iter::once(&conditions[position])));
        }
    }

    /// Returns the part of `range` that `route` has read if it stops at `last`, as under `LIMIT`.
    pub(super) fn truncate_range(
        &self,
        route: &Route,
        range: KeyRange,
        last: &Entry,
    ) -> Result<KeyRange, SqlError> {
        let schema = &self.table.definition.schema;
        let key = match (last, &self.table.layouts[route.layout].index) {
            // A read-ahead worker has replaced the index entry with its row.
            (Entry::Row { key, value }, Some(index)) => {
                Key(schema.encode_index_entry(index, &schema.decode_row(key, value)?, key))
            }
            (Entry::Row { key, .. } | Entry::Index { key, .. }, _) => Key(key.clone()),
        };
        let KeyRange { start, end } = KeyRange::from_encoded_prefix(&key);
        Ok(match route.direction {
            Direction::Forward => KeyRange { end, ..range },
            Direction::Backward => KeyRange { start, ..range },
        })
    }
}

impl Drop for ReadRecorder<'_> {
    fn drop(&mut self) {
        let definition = &self.table.definition;
        let scans =
            self.routes.drain(..).map(|(scan, _)| scan).filter(|it| it.keys.count_ranges() > 0);
        definition.context.record_reads(definition.schema.id, |reads| {
            scans.for_each(|scan| reads.add_scan(scan))
        });
    }
}
