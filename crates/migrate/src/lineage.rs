//! Traces a row of a migration's output to the input rows that it is a copy of.
//!
//! Each step that changes keys or copies rows has a lineage tree with one entry for each produced
//! row, survivor or not:
//!
//! | Part | Bytes |
//! |---|---|
//! | Key | The target's primary key, the producer's index (2 bytes, big-endian), the origin |
//! | Value | Empty if [`Annotation`] has its default value, else its encoding |
//!
//! The tree is a function of the step's input. Rows that keep their key have no entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use anabranch_base::{DecodeError, decode, encode};
use anabranch_table::{ColumnId, Key, RowId, Schema, TableId, split_key_cells};
use anabranch_tree::{Direction, LayeredTree, NodeStore, Tree};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Result;

/// The lineage trees of a run, by the index of their transition. Empty trees are omitted.
///
/// A run has canonical trees. A mirror of a branch can have [`LayeredTree`]s.
pub type Lineage<T = Tree> = BTreeMap<u32, T>;

/// An input row that an output row is a copy of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// The row of the input.
    pub row: RowId,
    /// The target and source column of each non-key cell that is only copied: no step computes it,
    /// its merge rule is unchanged and, if the row was collapsed, it equals the survivor's.
    pub copied_columns: Vec<(ColumnId, ColumnId)>,
    /// Whether the row is one of several identical rows that took ordinals.
    pub is_one_of_identical: bool,
}

/// Interprets a [`Lineage`]. It needs neither SQL nor the trees of the input.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineageMap {
    transitions: Vec<Transition>,
    /// For each table of the input and of the output, its non-key columns with their merge rules.
    input_columns: BTreeMap<TableId, ColumnRules>,
    output_columns: BTreeMap<TableId, ColumnRules>,
}

type ColumnRules = BTreeMap<ColumnId, Option<anabranch_table::MergeRule>>;

/// The effect of one step on the identity of rows and cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Transition {
    Compute {
        table: TableId,
        columns: Vec<ColumnId>,
    },
    Regroup {
        table: TableId,
        key_cell_count: usize,
        unmoved: Unmoved,
        producers: Vec<Option<Copying>>,
    },
}

/// What a row without a lineage entry is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unmoved {
    /// It is not in the step's output.
    Absent,
    /// It is a row that was in the table before an INSERT.
    Existing,
    /// It is the first producer's copy of the row with the same key.
    Produced,
}

/// The source table of a producer, and the target and source of each column that it copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Copying {
    pub table: TableId,
    pub columns: Vec<(ColumnId, ColumnId)>,
}

/// The value of a lineage entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Annotation {
    /// The ordinal in the target's key.
    pub ordinal: u64,
    /// The columns in which the produced row differs from the survivor.
    pub differing_columns: Vec<ColumnId>,
    /// Whether the survivor is a row that was already in the table.
    pub is_existing_kept: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct LineageEntry {
    pub target: Key,
    pub producer: u16,
    pub origin: Key,
    pub annotation: Annotation,
}

impl Annotation {
    pub fn to_bytes(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { encode(self) }
    }
}

pub(crate) fn append_entry_key(target: &[u8], producer: u16, origin: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(target);
    output.extend_from_slice(&producer.to_be_bytes());
    output.extend_from_slice(origin);
}

/// Returns the key that is `offset` ordinals after `key`, which is one UUID cell unless `offset` is 0.
pub(crate) fn shift_ordinal(key: &[u8], offset: i64) -> Key {
    let mut shifted = key.to_vec();
    if let Some(uuid) = shifted.last_chunk_mut::<16>() {
        *uuid = u128::from_be_bytes(*uuid).wrapping_add_signed(offset.into()).to_be_bytes();
    }
    Key(shifted.into())
}

impl LineageEntry {
    pub fn decode(key_cell_count: usize, key: &[u8], value: &[u8]) -> Result<Self> {
        const NAME: &str = "lineage entry";
        let (target, remainder, _) = split_key_cells(key, key_cell_count)?;
        let (producer, origin) = remainder.split_first_chunk().ok_or_else(|| {
            DecodeError::Malformed { record: NAME, reason: "the key is truncated".into() }
        })?;
        let annotation =
            if value.is_empty() { Annotation::default() } else { decode(NAME, value)? };
        Ok(Self {
            target: Key::from_slice(target),
            producer: u16::from_be_bytes(*producer),
            origin: Key::from_slice(origin),
            annotation,
        })
    }

    pub fn encode_key(&self) -> Vec<u8> {
        let mut key = Vec::new();
        append_entry_key(&self.target, self.producer, &self.origin, &mut key);
        key
    }

    /// Returns the key that the row was produced with, before it took an ordinal.
    pub fn get_group_key(&self) -> Key {
        shift_ordinal(&self.target, self.annotation.ordinal.cast_signed().wrapping_neg())
    }
}

/// The lineage tree of one step.
pub(crate) struct LineageReader<'a> {
    pub nodes: &'a NodeStore,
    pub tree: LayeredTree,
    pub key_cell_count: usize,
}

impl LineageReader<'_> {
    fn scan_from(
        &self,
        key: &[u8],
        direction: Direction,
    ) -> impl Iterator<Item = Result<LineageEntry>> {
        let (start, end) = match direction {
            Direction::Forward => (Bound::Included(key), Bound::Unbounded),
            _ => (Bound::Unbounded, Bound::Excluded(key)),
        };
        let entries = self.tree.range(self.nodes, start, end, direction).into_entries();
        entries.map(|entry| {
            entry
                .map_err(Into::into)
                .and_then(|(key, value)| LineageEntry::decode(self.key_cell_count, &key, &value))
        })
    }

    /// Returns the entries of the rows that were produced with the key `group_key`.
    pub fn list_group(&self, group_key: &Key) -> Result<Vec<LineageEntry>> {
        self.scan_group(group_key).collect()
    }

    /// Like [`Self::list_group`], one entry at a time.
    pub fn scan_group(&self, group_key: &Key) -> impl Iterator<Item = Result<LineageEntry>> {
        self.scan_from(group_key, Direction::Forward).take_while(|entry| {
            !entry.as_ref().is_ok_and(|entry| entry.get_group_key() != *group_key)
        })
    }

    /// Returns the first entry at or after `target`.
    pub fn find_next(&self, target: &Key) -> Result<Option<LineageEntry>> {
        self.scan_from(target, Direction::Forward).next().transpose()
    }

    /// Returns the first entry of `target`.
    pub fn find_entry(&self, target: &Key) -> Result<Option<LineageEntry>> {
        Ok(self.find_next(target)?.filter(|entry| entry.target == *target))
    }
}

impl LineageMap {
    pub(crate) fn new(input: &Schema, output: &Schema, transitions: Vec<Transition>) -> Self {
        let list_columns = |schema: &Schema| {
            let tables = schema.tables.values().filter(|table| !table.is_local).map(|table| {
                let columns =
                    table.columns.iter().filter(|column| !table.primary_key.contains(&column.id));
                (table.id, columns.map(|column| (column.id, column.merge_rule)).collect())
            });
            tables.collect()
        };
        Self {
            transitions,
            input_columns: list_columns(input),
            output_columns: list_columns(output),
        }
    }

    /// Returns whether no step changes the keys of `table` or copies rows into or out of it.
    pub fn is_identity(&self, table: TableId) -> bool {
        self.transitions.iter().all(|transition| match transition {
            Transition::Compute { .. } => true,
            Transition::Regroup { table: target, producers, .. } => {
                *target != table && producers.iter().flatten().all(|copying| copying.table != table)
            }
        })
    }

    /// Returns whether a step assigns to `column` of the rows of `table` that keep their keys.
    pub fn is_computed(&self, table: TableId, column: ColumnId) -> bool {
        self.transitions.iter().any(|transition| match transition {
            Transition::Compute { table: target, columns } => {
                *target == table && columns.contains(&column)
            }
            Transition::Regroup { .. } => false,
        })
    }

    /// Returns whether every output row of `table` is a copy of an input row.
    pub fn has_only_copied_rows(&self, table: TableId) -> bool {
        let mut tables: BTreeMap<_, _> = self.input_columns.keys().map(|&it| (it, true)).collect();
        for transition in &self.transitions {
            if let Transition::Regroup { table: target, producers, .. } = transition {
                let is_copied = |copying: &Copying| tables.get(&copying.table) == Some(&true);
                let are_copied = producers.iter().all(|it| it.as_ref().is_some_and(is_copied));
                *tables.entry(*target).or_insert(true) &= are_copied;
            }
        }
        tables.get(&table) == Some(&true)
    }

    /// Returns the columns of the input table `source` that `columns` of the output `table` are copies
    /// of, or `None` if a step computes one of them.
    pub fn find_source_columns(
        &self,
        table: TableId,
        columns: &[ColumnId],
        source: TableId,
    ) -> Option<Vec<ColumnId>> {
        let cells = self.trace_columns(columns.iter().map(|it| (table, *it)).collect())?;
        Some(cells.into_iter().filter(|cell| cell.0 == source).map(|cell| cell.1).collect())
    }

    /// Returns the non-key column of the input table `source` that `column` of the output `table` is
    /// a copy of, if it has the same merge rule.
    pub fn find_copied_column(
        &self,
        table: TableId,
        column: ColumnId,
        source: TableId,
    ) -> Option<ColumnId> {
        let copied =
            self.find_source_columns(table, &[column], source)?.into_iter().exactly_one().ok()?;
        let rule = self.output_columns.get(&table)?.get(&column)?;
        (self.input_columns.get(&source)?.get(&copied)? == rule).then_some(copied)
    }

    /// Like [`Self::find_source_columns`], for columns of any tables.
    pub fn trace_columns(
        &self,
        mut cells: BTreeSet<(TableId, ColumnId)>,
    ) -> Option<BTreeSet<(TableId, ColumnId)>> {
        for transition in self.transitions.iter().rev() {
            for cell @ (table, column) in std::mem::take(&mut cells) {
                match transition {
                    Transition::Compute { table: target, columns }
                        if *target == table && columns.contains(&column) =>
                    {
                        return None;
                    }
                    Transition::Regroup { table: target, unmoved, producers, .. }
                        if *target == table =>
                    {
                        for copying in producers.iter().flatten() {
                            let copy = copying.columns.iter().find(|copy| copy.0 == column)?;
                            cells.insert((copying.table, copy.1));
                        }
                        cells.extend((*unmoved == Unmoved::Existing).then_some(cell));
                    }
                    _ => _ = cells.insert(cell),
                }
            }
        }
        Some(cells)
    }

    /// Returns the input tables whose rows are copied to the output `tables`, or `None` if one row
    /// can be copied there more than once.
    pub fn find_distinct_source_tables(
        &self,
        mut tables: BTreeSet<TableId>,
    ) -> Option<BTreeSet<TableId>> {
        for transition in self.transitions.iter().rev() {
            if let Transition::Regroup { table, unmoved, producers, .. } = transition
                && tables.remove(table)
            {
                let existing = (*unmoved == Unmoved::Existing).then_some(*table);
                let mut sources = producers.iter().flatten().map(|it| it.table).chain(existing);
                if !sources.all(|source| tables.insert(source)) {
                    return None;
                }
            }
        }
        tables.retain(|table| self.input_columns.contains_key(table));
        Some(tables)
    }

    /// Returns the input rows that the output row `target` is a copy of, in order.
    ///
    /// That is the row with the same ID if no step moved it, and all members of a COLLAPSE or KEEP
    /// group. Constant and aggregate rows have none. Whether the rows exist is not checked.
    pub fn get_sources(
        &self,
        nodes: &NodeStore,
        lineage: &Lineage<impl Clone + Into<LayeredTree>>,
        target: &RowId,
    ) -> Result<Vec<Source>> {
        let Some(target_rules) = self.output_columns.get(&target.table) else {
            return Ok(Vec::new());
        };
        let copied_columns = target_rules.keys().map(|&column| (column, column)).collect();
        let start = Source { row: target.clone(), copied_columns, is_one_of_identical: false };
        let mut sources = self.trace(nodes, lineage, self.transitions.len(), start, true)?;
        for Source { row, copied_columns, .. } in &mut sources {
            let source_rules = &self.input_columns[&row.table];
            copied_columns
                .retain(|(target, source)| source_rules.get(source) == target_rules.get(target));
        }
        Ok(sources)
    }

    /// Like [`Self::get_sources`], without the other members of a KEEP group.
    pub fn get_exact_sources(
        &self,
        nodes: &NodeStore,
        lineage: &Lineage<impl Clone + Into<LayeredTree>>,
        target: &RowId,
    ) -> Result<Vec<RowId>> {
        let start =
            Source { row: target.clone(), copied_columns: Vec::new(), is_one_of_identical: false };
        let sources = self.trace(nodes, lineage, self.transitions.len(), start, false)?;
        Ok(sources.into_iter().map(|source| source.row).collect())
    }

    /// Returns the input rows behind the entries that differ between two lineages.
    pub fn list_remapped_sources(
        &self,
        nodes: &NodeStore,
        before: &Lineage,
        after: &Lineage,
    ) -> Result<BTreeSet<RowId>> {
        self.stream_remapped_sources(nodes, before, after).collect()
    }

    /// Like [`Self::list_remapped_sources`] in bounded memory, with some rows more than once.
    pub fn stream_remapped_sources(
        &self,
        nodes: &NodeStore,
        before: &Lineage,
        after: &Lineage,
    ) -> impl Iterator<Item = Result<RowId>> {
        self.stream_sources(nodes, before, after, true)
    }

    /// Like [`Self::stream_remapped_sources`], without the rows that stay among identical rows and at
    /// most get another ordinal.
    pub fn stream_regrouped_sources(
        &self,
        nodes: &NodeStore,
        before: &Lineage,
        after: &Lineage,
    ) -> impl Iterator<Item = Result<RowId>> {
        self.stream_sources(nodes, before, after, false)
    }

    fn stream_sources(
        &self,
        nodes: &NodeStore,
        before: &Lineage,
        after: &Lineage,
        includes_renumbered: bool,
    ) -> impl Iterator<Item = Result<RowId>> {
        let regroups = self.transitions.iter().enumerate().filter_map(|(index, it)| match it {
            Transition::Regroup { key_cell_count, producers, .. } => {
                Some((index, *key_cell_count, producers))
            }
            Transition::Compute { .. } => None,
        });
        let groups = regroups.flat_map(move |(index, key_cell_count, producers)| {
            let get_tree = |lineage: &Lineage| lineage.get(&(index as u32)).cloned();
            let [old_tree, tree] = [before, after].map(|it| get_tree(it).unwrap_or_default());
            let mut group = None;
            old_tree.diff(nodes, &tree).map(move |difference| {
                let difference = difference?;
                let value = difference.after.as_deref().or(difference.before.as_deref());
                let entry = LineageEntry::decode(
                    key_cell_count,
                    &difference.key,
                    value.unwrap_or_default(),
                )?;
                if !includes_renumbered {
                    let key = entry.get_group_key();
                    let (_, renumbered) = match group.take().filter(|(cached, _)| *cached == key) {
                        Some(cached) => group.insert(cached),
                        None => {
                            let readers = [&old_tree, &tree].map(|tree| LineageReader {
                                nodes,
                                tree: tree.clone().into(),
                                key_cell_count,
                            });
                            let members = list_common_identical_members(readers, &key)?;
                            group.insert((key, members))
                        }
                    };
                    if renumbered.contains(&(entry.producer, entry.origin.clone())) {
                        return Ok(Vec::new());
                    }
                }
                let Some(Some(copying)) = producers.get(usize::from(entry.producer)) else {
                    return Ok(Vec::new());
                };
                let lineage = if difference.after.is_some() { after } else { before };
                let origin = RowId { table: copying.table, key: entry.origin };
                self.trace_rows(nodes, lineage, index, vec![origin])
            })
        });
        groups.flatten_ok()
    }

    /// Returns the input rows behind `rows`, which exist after `transition_count` transitions.
    pub(crate) fn trace_rows(
        &self,
        nodes: &NodeStore,
        lineage: &Lineage,
        transition_count: usize,
        rows: Vec<RowId>,
    ) -> Result<Vec<RowId>> {
        let (mut traced, mut seen) = (Vec::new(), BTreeSet::new());
        for row in rows {
            let start = Source { row, copied_columns: Vec::new(), is_one_of_identical: false };
            let sources = self.trace(nodes, lineage, transition_count, start, true)?.into_iter();
            traced.extend(sources.map(|source| source.row).filter(|row| seen.insert(row.clone())));
        }
        Ok(traced)
    }

    fn trace(
        &self,
        nodes: &NodeStore,
        lineage: &Lineage<impl Clone + Into<LayeredTree>>,
        transition_count: usize,
        start: Source,
        includes_identical: bool,
    ) -> Result<Vec<Source>> {
        let mut sources = vec![start];
        for (index, transition) in self.transitions[..transition_count].iter().enumerate().rev() {
            let mut earlier = Vec::new();
            for mut source in sources {
                match transition {
                    Transition::Compute { table, columns } if *table == source.row.table => {
                        source.copied_columns.retain(|(_, column)| !columns.contains(column));
                        earlier.push(source);
                    }
                    &Transition::Regroup { table, key_cell_count, unmoved, ref producers }
                        if table == source.row.table =>
                    {
                        let tree = lineage
                            .get(&(index as u32))
                            .cloned()
                            .map(Into::into)
                            .unwrap_or_default();
                        trace_regroup(
                            LineageReader { nodes, tree, key_cell_count },
                            unmoved,
                            producers,
                            source,
                            includes_identical,
                            &mut earlier,
                        )?;
                    }
                    _ => earlier.push(source),
                }
            }
            sources = merge_sources(earlier);
        }
        sources.retain(|source| self.input_columns.contains_key(&source.row.table));
        Ok(sources)
    }
}

/// Returns the producer and the origin of each row that both lineages have in the group with `key`,
/// if its rows take ordinals.
fn list_common_identical_members(
    readers: [LineageReader<'_>; 2],
    key: &Key,
) -> Result<BTreeSet<(u16, Key)>> {
    let groups = [readers[0].list_group(key)?, readers[1].list_group(key)?];
    if groups.iter().flatten().all(|entry| entry.annotation.ordinal == 0) {
        return Ok(BTreeSet::new());
    }
    let [old, new] =
        groups.map(|it| BTreeSet::from_iter(it.into_iter().map(|it| (it.producer, it.origin))));
    Ok(&old & &new)
}

/// Appends to `earlier` the rows before a step that `source`, a row after it, is a copy of.
fn trace_regroup(
    reader: LineageReader<'_>,
    unmoved: Unmoved,
    producers: &[Option<Copying>],
    source: Source,
    includes_identical: bool,
    earlier: &mut Vec<Source>,
) -> Result<()> {
    let mut entries = match (reader.find_entry(&source.row.key)?, unmoved) {
        (Some(entry), _) => reader.list_group(&entry.get_group_key())?,
        (None, Unmoved::Produced) => {
            let key = source.row.key.clone();
            vec![LineageEntry {
                target: key.clone(),
                producer: 0,
                origin: key,
                annotation: Annotation::default(),
            }]
        }
        (None, _) => Vec::new(),
    };
    let is_one_of_identical =
        source.is_one_of_identical || entries.iter().any(|entry| entry.annotation.ordinal > 0);
    entries.retain(|entry| includes_identical || entry.target == source.row.key);
    for entry in &entries {
        let Some(Some(Copying { table, columns })) = producers.get(usize::from(entry.producer))
        else {
            continue;
        };
        let compose = |&(target, column): &(ColumnId, ColumnId)| {
            let copy = columns.iter().find(|copy| {
                copy.0 == column && !entry.annotation.differing_columns.contains(&column)
            });
            Some((target, copy?.1))
        };
        let copied_columns = source.copied_columns.iter().filter_map(compose).collect();
        earlier.push(Source {
            row: RowId { table: *table, key: entry.origin.clone() },
            copied_columns,
            is_one_of_identical,
        });
    }
    if unmoved == Unmoved::Existing && entries.iter().all(|entry| entry.annotation.is_existing_kept)
    {
        earlier.push(source);
    }
    Ok(())
}

/// Sorts `sources` and combines those that name one row.
fn merge_sources(mut sources: Vec<Source>) -> Vec<Source> {
    sources.sort_by(|left, right| left.row.cmp(&right.row));
    sources.dedup_by(|next, kept| {
        let is_same_row = next.row == kept.row;
        if is_same_row {
            kept.is_one_of_identical |= next.is_one_of_identical;
            kept.copied_columns.append(&mut next.copied_columns);
            kept.copied_columns.sort();
            kept.copied_columns.dedup();
        }
        is_same_row
    });
    sources
}
