//! A temporary hash index for equalities that no stored index serves.
//!
//! SQLite builds no automatic index on a virtual table, and its planner cannot be told about a
//! one-time cost. So the cursor decides: it repeats the planned scan until that has read the table
//! twice over, and only then builds the index. A join is linear, and a single scan pays nothing.

use std::hash::{DefaultHasher, Hasher};

use anabranch_table::{AsValueRef, ColumnType, RowReader, TableSchema, ValueRef, append_key_cell};
use anabranch_tree::{LayeredTree, NodeStore};
use bytes::Bytes;

use super::key_ranges::Condition;
use super::plan::Operator;
use crate::SqlError;

/// The cost of fetching a row by its rank, in rows of a scan.
const RANK_LOOKUP_COST: u64 = 8;

/// The index of one plan for one execution of a statement.
#[derive(Default)]
pub(super) struct JoinIndex {
    scan_count: u64,
    scanned_row_count: u64,
    /// The hash of the compared cells and the rank in the primary tree of each row, sorted.
    entries: Option<Vec<(u32, u32)>>,
    /// Empty unless the primary tree has deltas, which make a search by rank about ten times slower.
    keys: KeyList,
}

/// The primary keys, by rank.
#[derive(Default)]
struct KeyList {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl KeyList {
    fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.end_offsets.push(self.bytes.len());
    }

    fn get(&self, rank: usize) -> Option<&[u8]> {
        let (&end, earlier) = self.end_offsets.get(..=rank)?.split_last()?;
        Some(&self.bytes[earlier.last().copied().unwrap_or(0)..end])
    }
}

impl JoinIndex {
    /// Records that the planned scan ran once and read `row_count` rows.
    pub(super) fn record_scan(&mut self, row_count: u64) {
        self.scan_count += 1;
        self.scanned_row_count += row_count;
    }

    /// Returns the key of a rank that [`Self::find_ranks`] returned for `rows`.
    pub(super) fn get_key(
        &self,
        nodes: &NodeStore,
        rows: &LayeredTree,
        rank: u32,
    ) -> Result<Option<Bytes>, SqlError> {
        match self.keys.get(rank as usize) {
            Some(key) => Ok(Some(Bytes::copy_from_slice(key))),
            None => Ok(rows.get_key_at(nodes, rank.into())?),
        }
    }

    /// Returns the ascending ranks of the rows that may satisfy `conditions`, or `None` if the planned
    /// scan is cheaper.
    pub(super) fn find_ranks(
        &mut self,
        nodes: &NodeStore,
        schema: &TableSchema,
        rows: &LayeredTree,
        conditions: &[Condition],
    ) -> Result<Option<Vec<u32>>, SqlError> {
        let rows_per_scan = self.scanned_row_count / self.scan_count.max(1);
        let is_due = self.scanned_row_count >= 2 * rows.len() && rows_per_scan > RANK_LOOKUP_COST;
        if !is_due && self.entries.is_none() || u32::try_from(rows.len()).is_err() {
            return Ok(None);
        }
        let equalities: Vec<_> =
            conditions.iter().filter(|condition| condition.term.operator.is_hashable()).collect();
        let entries = match &mut self.entries {
            Some(entries) => entries,
            None => self.entries.insert(build_entries(
                nodes,
                schema,
                rows,
                &equalities,
                &mut self.keys,
            )?),
        };
        let bucket = find_bucket(entries, &equalities)
            .filter(|bucket| bucket.len() as u64 * RANK_LOOKUP_COST <= rows_per_scan);
        Ok(bucket.map(|bucket| bucket.iter().map(|&(_, rank)| rank).collect()))
    }
}

fn build_entries(
    nodes: &NodeStore,
    schema: &TableSchema,
    rows: &LayeredTree,
    equalities: &[&Condition],
    keys: &mut KeyList,
) -> Result<Vec<(u32, u32)>, SqlError> {
    let (mut reader, mut cursor) = (RowReader::new(schema), rows.scan(nodes));
    let (mut entries, mut cells) = (Vec::with_capacity(rows.len() as usize), Vec::new());
    while let Some((key, value)) = cursor.next()? {
        cells.clear();
        let row = reader.read_row(key, value)?;
        for Condition { term, .. } in equalities {
            match term.operator {
                Operator::Spells => append_spelled_value(row.get_cell(term.column)?, &mut cells),
                _ => row.append_key_cells(&[term.column], &mut cells)?,
            }
        }
        entries.push((hash_cells(&cells), entries.len() as u32));
        if rows.as_canonical().is_none() {
            keys.push(key);
        }
    }
    entries.sort_unstable();
    Ok(entries)
}

/// Returns the entries that may match, or `None` if an operand may equal any value.
fn find_bucket<'a>(
    entries: &'a [(u32, u32)],
    equalities: &[&Condition],
) -> Option<&'a [(u32, u32)]> {
    let mut cells = Vec::new();
    for equality in equalities {
        if let Some(value) = equality.get_spelled_value() {
            if value == ValueRef::Null {
                return Some(&[]);
            }
            append_spelled_value(value, &mut cells);
            continue;
        }
        let Some(&value) = equality.get_matching_values()?.first() else { return Some(&[]) };
        append_key_cell(value, &mut cells);
    }
    let hash = hash_cells(&cells);
    let entries = &entries[entries.partition_point(|entry| entry.0 < hash)..];
    Some(&entries[..entries.partition_point(|entry| entry.0 == hash)])
}

/// Appends the UUID or the TIMESTAMP that `cell` spells. Any other cell appends nothing.
fn append_spelled_value(cell: ValueRef<'_>, cells: &mut Vec<u8>) {
    if let ValueRef::Text(text) = cell
        && let Ok(value) =
            ColumnType::Uuid.parse_text(text).or_else(|_| ColumnType::Timestamp.parse_text(text))
    {
        append_key_cell(value.as_value_ref(), cells);
    }
}

fn hash_cells(cells: &[u8]) -> u32 {
    let mut hasher = DefaultHasher::new();
    hasher.write(cells);
    hasher.finish() as u32
}
