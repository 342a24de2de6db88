//! Runs one [`ScanPlan`], once for each set of operands that SQLite passes.
//!
//! Parameters, IN lists and join operands are unknown when a statement is planned. So a search that
//! has several routes counts the entries of each in its tree, and takes the cheapest.

use std::cell::Cell;
use std::ops::Bound;
use std::sync::Arc;

use anabranch_table::{KeyRange, RowReader, TableError, TableTrees, Value, decode_key_cells};
use anabranch_tree::{BulkContext, Direction, LayeredCursor, LayeredTree, NodeStore};
use bytes::Bytes;
use rusqlite::vtab::Filters;

use super::join_index::JoinIndex;
use super::key_ranges::{Condition, build_key_ranges, read_conditions};
use super::plan::{Route, ScanPlan, compute_cost};
use super::read_ahead::{MAX_WORKER_COUNT, RangeReader, ReadAhead};
use super::read_recorder::ReadRecorder;
use super::table::{Definition, StoredTable};
use crate::SqlError;
use crate::metered::{charge_lookup, is_metered};
use crate::sqlite::Mode;

/// A route that reads no more rows than this costs about as much as counting the others.
const CHEAP_ROW_COUNT: u64 = 16;
/// The parts of a range that are read before threads start. Workers read up to two parts each in
/// vain if SQLite stops early, so this bounds the waste of a scan under LIMIT.
const SERIAL_PART_COUNT: u64 = 4;

/// Over a store that fetches, each absent row of an index scan is fetched with this many times more rows than
/// the previous one, up to the maximum.
const FETCH_GROWTH_FACTOR: usize = 4;
const MAX_FETCHED_KEY_COUNT: usize = 1024;

/// The current entry of a scan.
pub(super) enum Entry {
    Row { key: Bytes, value: Bytes },
    Index { layout: usize, key: Bytes, is_covering: bool },
}

/// What remains to be read, in reverse order.
enum Remainder {
    Ranges {
        ranges: Vec<KeyRange>,
        /// The range that is being read, and the `read_count` at which `read_ahead` may take it.
        current: Option<(KeyRange, u64)>,
        read_ahead: Option<Box<ReadAhead>>,
        read_count: u64,
    },
    Ranks(Vec<u32>),
    Keys(Vec<Bytes>),
}

pub(super) struct Search<'a> {
    table: &'a StoredTable,
    plan: Arc<ScanPlan>,
    nodes: NodeStore,
    rows: LayeredTree,
    /// The tree of each route, with a cursor over it.
    trees: Vec<(LayeredTree, LayeredCursor)>,
    route_index: usize,
    conditions: Vec<Condition>,
    remainder: Remainder,
    join_index: JoinIndex,
    recorder: Option<ReadRecorder<'a>>,
    /// The number of rows in the last call of [`Search::fetch_next_rows`].
    fetched_row_count: Cell<usize>,
}

impl<'a> Search<'a> {
    pub(super) fn new(
        table: &'a StoredTable,
        plan: Arc<ScanPlan>,
        nodes: &NodeStore,
        trees: &TableTrees,
    ) -> Self {
        let open_route = |route: &Route| {
            let tree = table.layouts[route.layout].get_tree(trees);
            let cursor = tree.scan(nodes);
            (tree, cursor)
        };
        Self {
            table,
            nodes: nodes.clone(),
            rows: trees.rows.clone(),
            trees: plan.routes.iter().map(open_route).collect(),
            recorder: ReadRecorder::new(table, &plan),
            plan,
            route_index: 0,
            conditions: Vec::new(),
            remainder: Remainder::Ranks(Vec::new()),
            join_index: JoinIndex::default(),
            fetched_row_count: Cell::new(1),
        }
    }

    /// Starts again with the operands `arguments`.
    pub(super) fn start(&mut self, arguments: &Filters<'_>) -> Result<(), SqlError> {
        let schema = &self.table.definition.schema;
        let conditions = read_conditions(schema, &self.plan.terms, arguments)?;
        let mut was_cheap = false;
        if let Remainder::Ranges { read_count, .. } = self.remainder {
            self.join_index.record_scan(read_count);
            was_cheap = read_count <= CHEAP_ROW_COUNT;
        }
        if self.plan.allows_join_index
            && let Some(ranks) =
                self.join_index.find_ranks(&self.nodes, schema, &self.rows, &conditions)?
        {
            self.remainder =
                Remainder::Ranks(order_for_popping(ranks, self.plan.routes[0].direction));
            self.record_whole_route(&conditions);
            return Ok(());
        }
        if self.plan.routes.len() > 1 && !was_cheap {
            self.route_index = self.find_cheapest_route(&conditions)?;
        }
        let route = &self.plan.routes[self.route_index];
        let ranges = build_route_ranges(route, &conditions);
        let terms = route.terms.iter().map(|&position| &conditions[position]);
        let numbers = terms.enumerate().filter_map(|(i, term)| Some((i, term.get_equal_number()?)));
        let numbers: Vec<_> = numbers.collect();
        if !numbers.is_empty() && !self.plan.order.is_empty() {
            let keys = self.sort_numeric_matches(&numbers, &ranges)?;
            self.remainder = Remainder::Keys(order_for_popping(keys, Direction::Forward));
            self.record_whole_route(&conditions);
            return Ok(());
        }
        let ranges = order_for_popping(ranges, route.direction);
        self.remainder =
            Remainder::Ranges { ranges, current: None, read_ahead: None, read_count: 0 };
        self.conditions = conditions;
        Ok(())
    }

    fn record_whole_route(&mut self, conditions: &[Condition]) {
        if let Some(recorder) = &mut self.recorder {
            let ranges = build_route_ranges(&self.plan.routes[self.route_index], conditions);
            recorder.record_ranges(self.route_index, conditions, ranges);
        }
    }

    /// Ends a search of which SQLite has read the entries up to `last`.
    pub(super) fn stop_at(&mut self, last: &Entry) {
        if let (Some(recorder), Remainder::Ranges { current, .. }) =
            (&mut self.recorder, &mut self.remainder)
            && let Some((range, _)) = current.take()
        {
            let route = &self.plan.routes[self.route_index];
            let range = recorder.truncate_range(route, range.clone(), last).unwrap_or(range);
            recorder.record_ranges(self.route_index, &self.conditions, [range]);
        }
    }

    /// A route's order assumes that an equality fixes its column, but a number can equal several
    /// texts. Returns the primary keys of the entries in `ranges` whose cells may equal
    /// `numbers`, which are given by position, in the plan's order.
    fn sort_numeric_matches(
        &self,
        numbers: &[(usize, f64)],
        ranges: &[KeyRange],
    ) -> Result<Vec<Bytes>, SqlError> {
        let index = &self.table.layouts[self.plan.routes[self.route_index].layout].index;
        let (tree, mut matches) = (&self.trees[self.route_index].0, Vec::new());
        for range in ranges {
            let mut entries = range.open_cursor(&self.nodes, tree, Direction::Forward);
            while let Some((entry, _)) = entries.next_shared()? {
                charge_lookup(entry.len())?;
                let cells = decode_key_cells(&entry)?;
                if numbers
                    .iter()
                    .all(|&(position, number)| may_equal_number(&cells[position], number))
                {
                    let key = index
                        .as_ref()
                        .map_or(Ok(&*entry), |index| index.get_primary_key(&entry))?;
                    let value = self.rows.get(&self.nodes, key)?.unwrap_or_default();
                    charge_lookup(value.len())?;
                    let row = self.table.definition.schema.decode_row(key, &value)?;
                    matches.push((entry.slice_ref(key), row));
                }
            }
        }
        for &(column, direction) in self.plan.order.iter().rev() {
            matches.sort_by(|left, right| {
                let order = column.map_or(left.0.cmp(&right.0), |i| left.1[i].cmp(&right.1[i]));
                if direction == Direction::Forward { order } else { order.reverse() }
            });
        }
        Ok(matches.into_iter().map(|(key, _)| key).collect())
    }

    fn find_cheapest_route(&self, conditions: &[Condition]) -> Result<usize, SqlError> {
        let (mut best_index, mut best_cost) = (0, f64::INFINITY);
        for (index, (route, (tree, _))) in self.plan.routes.iter().zip(&self.trees).enumerate() {
            let ranges = build_route_ranges(route, conditions);
            let get_cost = |row_count: u64| {
                compute_cost(
                    route.layout,
                    route.is_covering,
                    tree.len() as f64,
                    ranges.len() as f64,
                    row_count as f64,
                )
            };
            let mut row_count = 0;
            for range in &ranges {
                charge_lookup(0)?;
                if get_cost(row_count) >= best_cost {
                    break;
                }
                row_count += tree
                    .get_rank(&self.nodes, &range.end)?
                    .saturating_sub(tree.get_rank(&self.nodes, &range.start)?);
            }
            if get_cost(row_count) < best_cost {
                (best_index, best_cost) = (index, get_cost(row_count));
                if row_count + ranges.len() as u64 <= CHEAP_ROW_COUNT {
                    break;
                }
            }
        }
        Ok(best_index)
    }

    pub(super) fn read_next_entry(&mut self) -> Result<Option<Entry>, SqlError> {
        match &mut self.remainder {
            Remainder::Keys(keys) => {
                keys.pop().map_or(Ok(None), |key| find_row(&self.nodes, &self.rows, key))
            }
            Remainder::Ranks(ranks) => {
                let Some(rank) = ranks.pop() else { return Ok(None) };
                let key = self.join_index.get_key(&self.nodes, &self.rows, rank)?;
                key.map_or(Ok(None), |key| find_row(&self.nodes, &self.rows, key))
            }
            Remainder::Ranges { ranges, current, read_ahead, read_count } => loop {
                let (route, (tree, cursor)) =
                    (&self.plan.routes[self.route_index], &mut self.trees[self.route_index]);
                if let Some(workers) = read_ahead {
                    match workers.read_next_entry(route, read_count)? {
                        None => *read_ahead = None,
                        entry => return Ok(entry),
                    }
                } else if let Some((_, read_ahead_count)) = current
                    && let Some((key, value)) = cursor.next_shared()?
                {
                    *read_count += 1;
                    let Route { layout, is_covering, .. } = *route;
                    if read_count == read_ahead_count {
                        self.start_read_ahead(&key)?;
                    }
                    return Ok(Some(match layout {
                        0 => Entry::Row { key, value },
                        _ => Entry::Index { layout, key, is_covering },
                    }));
                }
                if let (Some((range, _)), Some(recorder)) = (current.take(), &mut self.recorder) {
                    recorder.record_ranges(self.route_index, &self.conditions, [range]);
                }
                let Some(range) = ranges.pop() else { return Ok(None) };
                charge_lookup(0)?;
                if !ranges.is_empty() && tree.needs_fetch(&self.nodes, &range.start)? {
                    let next = std::iter::once(&range).chain(ranges.iter().rev());
                    let keys = next.take(MAX_FETCHED_KEY_COUNT).map(|range| &range.start);
                    tree.get_canonical_layer().prefetch_keys(&self.nodes, keys)?;
                }
                let (start, end) = range.get_bounds();
                cursor.seek(start, end, route.direction);
                *current = Some((range, *read_count + SERIAL_PART_COUNT * get_part_length(route)));
            },
        }
    }

    /// Fetches the absent rows of the current index entry `entry_key` and of the next ones in one request.
    #[cold]
    pub(super) fn fetch_next_rows(&self, entry_key: &[u8]) -> Result<(), TableError> {
        let route = &self.plan.routes[self.route_index];
        let (Remainder::Ranges { current: Some((range, _)), .. }, Some(index)) =
            (&self.remainder, &self.table.layouts[route.layout].index)
        else {
            return Ok(());
        };
        let (start, end) = match (route.direction, range.get_bounds()) {
            (Direction::Forward, (_, end)) => (Bound::Included(entry_key), end),
            (Direction::Backward, (start, _)) => (start, Bound::Included(entry_key)),
        };
        let row_count =
            (self.fetched_row_count.get() * FETCH_GROWTH_FACTOR).min(MAX_FETCHED_KEY_COUNT);
        self.fetched_row_count.set(row_count);
        let entries =
            self.trees[self.route_index].0.range(&self.nodes, start, end, route.direction);
        let mut keys = Vec::new();
        for entry in entries.into_entries().take(row_count) {
            keys.push(index.get_primary_key(&entry?.0)?.to_vec());
        }
        Ok(self.rows.get_canonical_layer().prefetch_keys(&self.nodes, keys)?)
    }

    /// Hands the current range after `last_key` to worker threads, if enough of it remains.
    #[cold]
    fn start_read_ahead(&mut self, last_key: &[u8]) -> Result<(), SqlError> {
        let Definition { schema, mode, .. } = &self.table.definition;
        // Migrations are parallel already, and their instruction count must not depend on threads.
        let (Mode::Interactive, Remainder::Ranges { current: Some((range, _)), read_ahead, .. }) =
            (mode, &mut self.remainder)
        else {
            return Ok(());
        };
        let (route, (tree, _)) =
            (&self.plan.routes[self.route_index], &self.trees[self.route_index]);
        let get_rank = |key| tree.get_rank(&self.nodes, key);
        let ranks = match route.direction {
            Direction::Forward => get_rank(last_key)? + 1..get_rank(&range.end)?,
            Direction::Backward => get_rank(&range.start)?..get_rank(last_key)?,
        };
        let part_length = get_part_length(route);
        let part_count = ranks.end.saturating_sub(ranks.start) / part_length;
        let core_count = BulkContext::new(&self.nodes).get_thread_count();
        let worker_count = core_count.min(MAX_WORKER_COUNT).min(part_count as usize / 2);
        // A budget counts only the work of its own thread.
        // Over a store that fetches, workers would fetch the rows of an index one at a time.
        if worker_count < 2 || is_metered() || self.nodes.get_fetcher().is_some() {
            return Ok(());
        }
        let filters = (self.conditions.iter().enumerate())
            .filter(|(position, _)| !route.terms.contains(position))
            .map(|(_, it)| (it.term.column, build_key_ranges(std::iter::once(it))));
        let index = self.table.layouts[route.layout].index.clone();
        let reader = RangeReader {
            nodes: self.nodes.clone(),
            tree: tree.clone(),
            ranks,
            direction: route.direction,
            part_length,
            is_primary: route.layout == 0,
            lookup: index.filter(|_| !route.is_covering).map(|index| (index, self.rows.clone())),
            row_reader: RowReader::new(schema),
            filters: filters.collect(),
        };
        *read_ahead = ReadAhead::start(&reader, worker_count).map(Box::new);
        Ok(())
    }
}

/// Returns the number of entries of `route` that take about half a millisecond to read.
fn get_part_length(route: &Route) -> u64 {
    if route.is_covering { 2048 } else { 64 }
}

/// Returns the entry of `key` in the primary tree `rows`.
pub(super) fn find_row(
    nodes: &NodeStore,
    rows: &LayeredTree,
    key: Bytes,
) -> Result<Option<Entry>, SqlError> {
    Ok(rows.get(nodes, &key)?.map(|value| Entry::Row { key, value }))
}

fn build_route_ranges(route: &Route, conditions: &[Condition]) -> Vec<KeyRange> {
    build_key_ranges(route.terms.iter().map(|&position| &conditions[position]))
}

/// Arranges ascending `items` so that popping yields them in `direction`.
fn order_for_popping<T>(mut items: Vec<T>, direction: Direction) -> Vec<T> {
    if direction == Direction::Forward {
        items.reverse();
    }
    items
}

/// The tolerance covers SQLite's rounding in either conversion between `cell` and `number`.
fn may_equal_number(cell: &Value, number: f64) -> bool {
    let is_close = |value: f64| value == number || (value - number).abs() <= number.abs() * 1e-9;
    cell.to_string().trim().parse().is_ok_and(is_close)
}
