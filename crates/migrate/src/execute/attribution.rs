//! Finds the input rows that an inserted row is a copy of, where the lineage does not tell.
//!
//! The query is evaluated again on its real input, less some of the rows in question. That works for
//! every shape of query, since all other rows stay in place for its joins, groups and recursions.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};

use anabranch_table::{
    CanonicalTables, ColumnId, Key, RowChange, RowId, Snapshot, TableId, TableSchema, Value,
};
use anabranch_tree::Difference;
use anabranch_tree::bulk::{SortedRecords, Stage};
use itertools::{Itertools, izip};

use super::changes::Changes;
use super::evaluator::{Evaluator, Sink};
use super::row_builder::Entry;
use super::{Previous, StepExecutor};
use crate::Result;
use crate::identity::RowIdentity;
use crate::run::StepState;
use crate::step::{Origin, Producer};

/// Each source has its own trial as long as all trials read at most this many rows.
const CHEAP_TRIAL_ROW_COUNT: u64 = 1 << 14;

/// The same for the rows of a whole query that have several sources, which no other test finds.
const TRIAL_ROW_COUNT: u64 = 1 << 20;

/// The number of updated rows whose former selecting cells one evaluation restores.
pub(super) const RESTORED_ROW_COUNT: usize = 1 << 16;

/// The length of the filter that keeps most rows which were not updated out of a sort.
const KEY_FILTER_LENGTH: usize = 1 << 18;

/// The alternative sets of sources that yield a row. Without any, its sources are unknown.
pub type SourceSets = BTreeSet<BTreeSet<RowId>>;

/// A hash of the key and the [own cells](RowIdentity::own_cells) of a row.
type Fingerprint = u64;

/// A stored row that the producer does not yield without the sources.
#[derive(Clone)]
struct DependentRow {
    key: Key,
    origins: Vec<Key>,
}

type DependentRows = BTreeMap<Fingerprint, DependentRow>;

/// The index of a source, and the origins of dependent rows that it can affect, or `None` for all.
type Trial = (usize, Option<BTreeSet<Key>>);

/// The evaluations of one producer without subsets of `sources`, which are given by their indexes.
struct Trials<'a> {
    executor: &'a StepExecutor<'a>,
    producer: &'a Producer,
    identity: RowIdentity,
    /// The deletion of each source.
    sources: Vec<(TableId, RowChange)>,
}

impl StepExecutor<'_> {
    /// Returns the rows that `state` stores and that `producer` does not yield without `sources`.
    pub fn attribute_rows<'r>(
        &self,
        producer: &Producer,
        state: &StepState,
        sources: impl IntoIterator<Item = &'r RowId>,
    ) -> Result<BTreeMap<RowId, SourceSets>> {
        let (identity, mut deletions) = (RowIdentity::new(self.step, producer), Vec::new());
        for source in sources.into_iter().filter(|it| identity.tables.contains(&it.table)) {
            let before = self.input.get_row(self.nodes, source.table, &source.key)?;
            let deletion = RowChange { key: source.key.clone(), before, after: None };
            deletions.push((source.table, deletion));
        }
        if deletions.is_empty() {
            return Ok(BTreeMap::new());
        }
        Trials { executor: self, producer, identity, sources: deletions }.attribute_rows(state)
    }

    /// Returns the rows that `state` stores and that `producer` copies from another row if it selects
    /// them by the cells of `old_tables`, as a deduplication or a ranking can.
    pub fn list_reselected_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        old_tables: &CanonicalTables,
    ) -> Result<Vec<RowId>> {
        let identity = RowIdentity::new(self.step, producer);
        if identity.tables.is_empty() || identity.own_cells.is_empty() {
            return Ok(Vec::new());
        }
        let (mut tables, mut has_changed_lookup) = (self.tables.clone(), false);
        let old_input = Snapshot::from_canonical(self.step.input_schema.clone(), old_tables);
        let is_lookup =
            |table| !identity.tables.contains(&table) && producer.origin != Origin::Row(table);
        for reference in producer.references.iter().filter(|it| is_lookup(it.table)) {
            let table = self.input.schema.require_table(reference.table)?;
            let columns = Vec::from_iter(reference.selecting_columns.iter().copied());
            let changes = old_input.diff_table(self.nodes, table, &self.input);
            has_changed_lookup = has_changed_lookup
                || changes
                    .process_results(|mut all| all.any(|it| it.affects_columns(table, &columns)))?;
            tables.insert(table.id, old_tables.get(&table.id).cloned().unwrap_or_default());
        }
        let mut rows = Vec::new();
        if has_changed_lookup && !identity.copied_cells.is_empty() {
            rows = self.list_differing_rows(producer, state, &tables, &identity.copied_cells)?;
        }
        if has_changed_lookup && identity.is_ambiguous {
            // Only the lookups that no compared cell reads keep their former rows.
            let mut indexes = identity.own_cells.clone();
            indexes.retain(|&index| {
                let provenance = producer.get_provenance(self.step, &producer.cells[index]);
                for table in provenance.columns.iter().map(|it| producer.references[it.0].table) {
                    tables.insert(table, self.tables.get(&table).cloned().unwrap_or_default());
                }
                !provenance.has_unlisted_inputs
            });
            rows = self.list_differing_rows(producer, state, &tables, &indexes)?;
        }
        let lookups = producer.references.iter().map(|reference| reference.table);
        let lookups = lookups.filter(|&table| identity.is_ambiguous && is_lookup(table));
        for table in identity.tables.iter().copied().chain(lookups.unique()) {
            let table = self.input.schema.require_table(table)?;
            rows.extend(self.list_reranked_rows(producer, state, &identity, table, &old_input)?);
        }
        Ok(rows)
    }

    /// Returns the rows that differ between `old_state` and `state`, and that `producer` copies from
    /// another row than before, according to its [source keys](crate::step::SourceKeyQuery).
    pub fn list_rows_with_other_source(
        &self,
        producer: &Producer,
        state: &StepState,
        (old_tables, old_state): (&CanonicalTables, &StepState),
    ) -> Result<Vec<RowId>> {
        let identity = RowIdentity::new(self.step, producer);
        let query = producer.query.as_ref().and_then(|query| query.source_keys.as_ref());
        let is_compared = |table: &TableId| identity.tables.contains(table);
        let query = query.filter(|_| !identity.has_source_in_key);
        let Some(query) = query.filter(|it| it.tables.iter().any(is_compared)) else {
            return Ok(Vec::new());
        };
        let [old_output, output] =
            [old_state, state].map(|state| state.trees.clone().unwrap_or_default().rows);
        let input = Snapshot::from_canonical(self.step.input_schema.clone(), old_tables);
        let previous = Previous { tables: old_tables, input, state: old_state, states: &[] };
        // A sort brings each updated row together with the rows that both inputs yield for its key.
        let (hasher, mut job) = (RandomState::new(), self.context.start_job());
        let hash_bytes = |bytes: &[u8]| hasher.hash_one(bytes).to_le_bytes();
        let get_filter_index = |key: &[u8]| hasher.hash_one(key) as usize % KEY_FILTER_LENGTH;
        let (mut writer, mut key_filter) = (job.create_stream_writer(1), Vec::new());
        for difference in old_output.diff(self.nodes, &output) {
            if let Difference { key, before: Some(before), after: Some(after) } = difference? {
                key_filter.resize(KEY_FILTER_LENGTH, false);
                key_filter[get_filter_index(&key)] = true;
                for (input_index, value) in [(0, before), (1, after)] {
                    writer.emit(0, &key, &[&[input_index][..], &hash_bytes(&value)].concat())?;
                }
            }
        }
        if key_filter.is_empty() {
            return Ok(Vec::new());
        }
        let origins = match self.list_changes(&previous)? {
            Some(changes) => self.find_affected_origins(producer, &changes)?,
            None => None,
        };
        let inputs = [&previous.input, &self.input];
        for (input_index, input) in (0..).zip(inputs) {
            let mut evaluator = Evaluator::new(self.context, input, producer, &self.step.table)?;
            evaluator.source_keys = Some(query);
            evaluate_rows(evaluator, origins.as_ref(), &mut |source_keys, (key, value)| {
                if key_filter[get_filter_index(key)] {
                    let record = [&[input_index][..], &hash_bytes(value), source_keys].concat();
                    writer.emit(0, key, &record)?;
                }
                Ok(())
            })?;
        }
        let has_other_source = |sources: &[BTreeSet<Key>; 2]| -> Result<bool> {
            let ([Some(old), Some(new)], true) =
                (sources.each_ref().map(BTreeSet::first), sources[0].is_disjoint(&sources[1]))
            else {
                return Ok(false);
            };
            for (table, old, new) in izip!(&query.tables, old.to_values()?, new.to_values()?) {
                // An earlier statement may have changed the key of one row. The trials cover that.
                if let (true, Value::Blob(old), Value::Blob(new)) =
                    (old != new && is_compared(table), old, new)
                {
                    for (input, key) in inputs.into_iter().zip([new, old]) {
                        if input.get_rows_tree(*table).get(self.nodes, &key)?.is_some() {
                            return Ok(true);
                        }
                    }
                }
            }
            Ok(false)
        };
        let stage = Stage::new(format!("trace {}", self.step.table.name));
        let output = job.reduce(&stage, writer.finish()?.swap_remove(0), |records, _| {
            let mut keys = Vec::new();
            while let Some((key, sources)) = read_stored_sources(records)? {
                keys.extend(has_other_source(&sources)?.then_some(key));
            }
            Ok::<_, crate::MigrateError>(keys)
        })?;
        let table = self.step.table.id;
        Ok(output.results.into_iter().flatten().map(|key| RowId { table, key }).collect())
    }

    /// Like [`Self::list_reselected_rows`], for the updates of `table`. A trial cannot tell a
    /// row that selects the source of a copy from that source, since the copy requires both.
    fn list_reranked_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        identity: &RowIdentity,
        table: &TableSchema,
        old_input: &Snapshot,
    ) -> Result<Vec<RowId>> {
        let is_in_key = |column: &ColumnId| identity.key_columns.contains(&(table.id, *column));
        let references = producer.references.iter().filter(|it| it.table == table.id);
        let columns = references.flat_map(|it| &it.selecting_columns).filter(|it| !is_in_key(it));
        let (columns, mut rows) = (columns.copied().unique().collect_vec(), Vec::new());
        if columns.is_empty() || table.primary_key.iter().all(is_in_key) {
            return Ok(rows);
        }
        let updates = old_input.diff_table(self.nodes, table, &self.input).filter_ok(|it| {
            it.before.is_some() && it.after.is_some() && it.affects_columns(table, &columns)
        });
        for batch in &updates.chunks(RESTORED_ROW_COUNT) {
            let updates: Vec<_> = batch.try_collect()?;
            let is_changed =
                |id: &ColumnId| updates.iter().any(|it| it.affects_columns(table, &[*id]));
            let changed = columns.iter().copied().filter(is_changed).collect_vec();
            let list_compared_cells = |restored: &[ColumnId]| {
                // Without other evidence, a cell that changes with the selection counts as another row's.
                if !identity.tables.contains(&table.id) {
                    return identity.own_cells.clone();
                }
                let is_unaffected = |index: &usize| {
                    let sources =
                        producer.get_provenance(self.step, &producer.cells[*index]).columns;
                    sources.iter().all(|(reference, column)| {
                        producer.references[*reference].table != table.id
                            || !restored.contains(column)
                    })
                };
                identity.copied_cells.iter().copied().filter(is_unaffected).collect_vec()
            };
            // The cells that one restored column hides are compared when another is restored alone.
            let common = list_compared_cells(&changed);
            let single_columns = changed.chunks(1).map(|column| {
                let indexes = list_compared_cells(column).into_iter();
                (column, indexes.filter(|index| !common.contains(index)).collect_vec())
            });
            for (restored, indexes) in single_columns.chain([(&changed[..], common.clone())]) {
                if indexes.is_empty() {
                    continue;
                }
                let changes = updates.iter().filter_map(|it| restore_cells(table, it, restored));
                let (mut input, mut tables) = (self.input.clone(), self.tables.clone());
                input.apply_changes(self.nodes, &[(table.id, changes.collect_vec())])?;
                tables.insert(table.id, input.tables[&table.id].compact(self.nodes)?);
                rows.extend(self.list_differing_rows(producer, state, &tables, &indexes)?);
            }
        }
        Ok(rows)
    }

    /// Returns the rows that `state` stores and that `producer` yields from `tables` with other cells
    /// at `indexes`.
    pub(super) fn list_differing_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        tables: &CanonicalTables,
        indexes: &[usize],
    ) -> Result<Vec<RowId>> {
        let input = Snapshot::from_canonical(self.step.input_schema.clone(), tables);
        let previous = Previous { tables, input, state, states: &[] };
        let origins = match self.list_changes(&previous)? {
            Some(changes) => self.find_affected_origins(producer, &changes)?,
            None => None,
        };
        let output = state.trees.clone().unwrap_or_default().rows;
        let compute_fingerprint = |entry: Entry<'_>| self.compute_fingerprint(entry, indexes);
        // Several rows can have one key, of which a collision rule stores one.
        let (mut keys, mut kept) = (BTreeSet::new(), HashSet::new());
        self.evaluate_valid_rows(producer, &previous.input, origins.as_ref(), &mut |_, entry| {
            if let Some(stored) = output.get(self.nodes, entry.0)? {
                match compute_fingerprint((entry.0, &stored))? == compute_fingerprint(entry)? {
                    true => kept.insert(Key::from_slice(entry.0)),
                    false => keys.insert(Key::from_slice(entry.0)),
                };
            }
            Ok(())
        })?;
        keys.retain(|key| !kept.contains(key));
        Ok(keys.into_iter().map(|key| RowId { table: self.step.table.id, key }).collect())
    }

    /// A row that is invalid on `input` is skipped, so it counts as dependent on what `input` lacks.
    fn evaluate_valid_rows(
        &self,
        producer: &Producer,
        input: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
        sink: Sink<'_>,
    ) -> Result<()> {
        evaluate_rows(
            Evaluator::new(self.context, input, producer, &self.step.table)?,
            origins,
            sink,
        )
    }

    fn compute_fingerprint(
        &self,
        (key, value): Entry<'_>,
        indexes: &[usize],
    ) -> Result<Fingerprint> {
        let cells = self.step.table.decode_row(&Key::from_slice(key), value)?;
        let mut hasher = DefaultHasher::new();
        (key, &Key::from_values(indexes.iter().map(|&it| &cells[it]))[..]).hash(&mut hasher);
        Ok(hasher.finish())
    }
}

impl Trials<'_> {
    fn attribute_rows(&self, state: &StepState) -> Result<BTreeMap<RowId, SourceSets>> {
        let (StepExecutor { input, step, .. }, source_count) = (self.executor, self.sources.len());
        let deletions = self.list_deletions(0..source_count);
        let origins = self.executor.find_affected_origins(self.producer, &deletions)?;
        let remainder = self.delete_sources(0..source_count)?;
        let rows = self.list_dependent_rows(state, &remainder, origins.as_ref())?;
        let mut sets = BTreeMap::new();
        if source_count == 1 {
            sets.extend(rows.keys().map(|&row| (row, [[self.get_source(0)].into()].into())));
        } else if !rows.is_empty() {
            let references = self.producer.references.iter();
            let row_count: u64 =
                references.clone().map(|it| input.get_rows_tree(it.table).len()).sum();
            let bit_count = source_count.next_power_of_two().ilog2();
            let (mut remaining, mut trials) = (rows.clone(), self.plan_trials(&rows)?);
            let are_few = |trials: &[Trial], max_row_count| {
                let pass_count = count_passes(trials) as u64;
                pass_count <= 2 * u64::from(bit_count)
                    || row_count.saturating_mul(pass_count) <= max_row_count
            };
            if !are_few(&trials, CHEAP_TRIAL_ROW_COUNT) {
                sets = self.test_index_bits(&rows, bit_count)?;
                remaining.retain(|row, _| !sets.contains_key(row));
                trials = self.plan_trials(&remaining)?;
            }
            if references.into_iter().all(|it| it.is_traceable())
                || are_few(&trials, TRIAL_ROW_COUNT)
            {
                sets.extend(self.test_each_source(&remaining, &trials, &remainder)?);
            }
        }
        let attribute = |(row, DependentRow { key, .. })| {
            (RowId { table: step.table.id, key }, sets.remove(&row).unwrap_or_default())
        };
        Ok(rows.into_iter().map(attribute).collect())
    }

    /// Returns the stored rows that the producer does not yield from `remainder`.
    fn list_dependent_rows(
        &self,
        state: &StepState,
        remainder: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
    ) -> Result<DependentRows> {
        let (remaining, mut rows) = (self.list_fingerprints(remainder, origins)?, BTreeMap::new());
        let output = state.trees.clone().unwrap_or_default().rows;
        self.visit_rows(&self.executor.input, origins, |row, origin, key| {
            if remaining.binary_search(&row).is_err()
                && let Some(stored) = output.get(self.executor.nodes, key)?
                && self.compute_fingerprint((key, &stored))? == row
            {
                let key = Key::from_slice(key);
                let listed = rows.entry(row).or_insert(DependentRow { key, origins: Vec::new() });
                listed.origins.push(Key::from_slice(origin));
            }
            Ok(())
        })?;
        Ok(rows)
    }

    /// Returns a trial for each source that can affect an origin of `rows`.
    fn plan_trials(&self, rows: &DependentRows) -> Result<Vec<Trial>> {
        let (all, mut trials) = (list_origins(rows), Vec::new());
        for index in (0..self.sources.len()).filter(|_| !all.is_empty()) {
            let deletions = self.list_deletions([index]);
            let linked = self.executor.find_linked_origins(self.producer, &deletions)?;
            let origins = linked.map(|linked| &linked & &all);
            if origins.as_ref().is_none_or(|it| !it.is_empty()) {
                trials.push((index, origins));
            }
        }
        Ok(trials)
    }

    /// Gives each of `rows` the sources that suffice to yield it, or else those that it requires.
    fn test_each_source(
        &self,
        rows: &DependentRows,
        trials: &[Trial],
        remainder: &Snapshot,
    ) -> Result<BTreeMap<Fingerprint, SourceSets>> {
        let mut sets = BTreeMap::<_, SourceSets>::new();
        let all = list_origins(rows);
        for (index, origins) in trials {
            let (table, RowChange { key, before, .. }) = &self.sources[*index];
            let insertion = RowChange { key: key.clone(), before: None, after: before.clone() };
            let mut input = remainder.clone();
            input.apply_changes(self.executor.nodes, &[(*table, [insertion])])?;
            for row in self.list_fingerprints(&input, origins.as_ref().or(Some(&all)))? {
                if rows.contains_key(&row) {
                    sets.entry(row).or_default().insert([self.get_source(*index)].into());
                }
            }
        }
        let mut joined = rows.clone();
        joined.retain(|row, _| !sets.contains_key(row));
        let pairs = joined.iter().flat_map(|(row, it)| it.origins.iter().map(move |it| (it, row)));
        let (rows_by_origin, mut required) =
            (pairs.into_group_map(), BTreeMap::<_, BTreeSet<_>>::new());
        let all = list_origins(&joined);
        for (index, origins) in self.plan_trials(&joined)? {
            let origins = origins.as_ref().unwrap_or(&all);
            let remaining =
                self.list_fingerprints(&self.delete_sources([index])?, Some(origins))?;
            for &&row in origins.iter().filter_map(|it| rows_by_origin.get(it)).flatten() {
                if remaining.binary_search(&row).is_err() {
                    required.entry(row).or_default().insert(self.get_source(index));
                }
            }
        }
        sets.extend(required.into_iter().map(|(row, sources)| (row, [sources].into())));
        Ok(sets)
    }

    /// Finds those of `rows` that have one source, with two trials for each bit of its index.
    fn test_index_bits(
        &self,
        rows: &DependentRows,
        bit_count: u32,
    ) -> Result<BTreeMap<Fingerprint, SourceSets>> {
        let origins = list_origins(rows);
        let mut indexes: BTreeMap<_, _> = rows.keys().map(|&row| (row, 0)).collect();
        for bit in 0..bit_count {
            let keep_sources = |value| {
                let others = (0..self.sources.len()).filter(|index| (index >> bit) & 1 != value);
                self.list_fingerprints(&self.delete_sources(others)?, Some(&origins))
            };
            let results = [keep_sources(0)?, keep_sources(1)?];
            indexes.retain(|row, index| {
                let [is_clear, is_set] = results.each_ref().map(|it| it.binary_search(row).is_ok());
                *index |= usize::from(is_set) << bit;
                is_clear != is_set && *index < self.sources.len()
            });
        }
        let create_sets = |(row, index)| (row, [[self.get_source(index)].into()].into());
        Ok(indexes.into_iter().map(create_sets).collect())
    }

    fn get_source(&self, index: usize) -> RowId {
        let (table, deletion) = &self.sources[index];
        RowId { table: *table, key: deletion.key.clone() }
    }

    fn list_deletions(&self, indexes: impl IntoIterator<Item = usize>) -> Changes {
        let tables = self.executor.step.list_read_tables();
        let mut changes: Changes = tables.map(|table| (table, Vec::new())).collect();
        for (table, deletion) in indexes.into_iter().map(|index| &self.sources[index]) {
            changes.entry(*table).or_default().push(deletion.clone());
        }
        changes
    }

    fn delete_sources(&self, indexes: impl IntoIterator<Item = usize>) -> Result<Snapshot> {
        let mut changes = Vec::from_iter(self.list_deletions(indexes));
        changes.retain(|(_, deletions)| !deletions.is_empty());
        let mut input = self.executor.input.clone();
        input.apply_changes(self.executor.nodes, &changes)?;
        Ok(input)
    }

    /// Returns the sorted fingerprints of the rows of `origins`.
    fn list_fingerprints(
        &self,
        input: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
    ) -> Result<Vec<Fingerprint>> {
        let mut rows = Vec::new();
        self.visit_rows(input, origins, |row, _, _| {
            rows.push(row);
            Ok(())
        })?;
        rows.sort_unstable();
        Ok(rows)
    }

    fn visit_rows(
        &self,
        input: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
        mut visit: impl FnMut(Fingerprint, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.executor.evaluate_valid_rows(self.producer, input, origins, &mut |origin, entry| {
            visit(self.compute_fingerprint(entry)?, origin, entry.0)
        })
    }

    fn compute_fingerprint(&self, entry: Entry<'_>) -> Result<Fingerprint> {
        self.executor.compute_fingerprint(entry, &self.identity.own_cells)
    }
}

/// Consumes the records of the next key. Returns that key, and for each of two inputs the source keys
/// of the rows that equal its stored row. Several can, of which a collision rule stores one.
///
/// A record has the index of an input and the hash of a row. Source keys follow unless that is the
/// stored row, whose record therefore sorts directly before those of the equal rows.
fn read_stored_sources(records: &mut SortedRecords) -> Result<Option<(Key, [BTreeSet<Key>; 2])>> {
    const PREFIX_LENGTH: usize = 1 + size_of::<u64>();
    let Some(key) = records.peek()?.map(|(key, _)| Key::from_slice(key)) else { return Ok(None) };
    let (mut sources, mut stored) = (<[BTreeSet<Key>; 2]>::default(), None);
    while let Some((_, record)) = records.peek()?.filter(|(other, _)| **other == key[..]) {
        let (prefix, source_keys) = record.split_first_chunk::<PREFIX_LENGTH>().expect("a prefix");
        if source_keys.is_empty() {
            stored = Some(*prefix);
        } else if stored == Some(*prefix) {
            sources[usize::from(prefix[0])].insert(Key::from_slice(source_keys));
        }
        records.next()?;
    }
    Ok(Some((key, sources)))
}

/// Passes the valid rows of `origins`, or of all origins, to `sink`.
pub(super) fn evaluate_rows(
    mut evaluator: Evaluator,
    origins: Option<&BTreeSet<Key>>,
    sink: Sink<'_>,
) -> Result<()> {
    match origins {
        Some(origins) => evaluator.evaluate_origins(origins, sink)?,
        None => evaluator.evaluate_all(sink)?,
    }
    evaluator.finish();
    Ok(())
}

/// Returns the change that undoes `update` in `columns`, if it changed any of them.
pub(super) fn restore_cells(
    table: &TableSchema,
    update: &RowChange,
    columns: &[ColumnId],
) -> Option<RowChange> {
    let (old_row, mut row) = (update.before.as_ref()?, update.after.clone()?);
    table.get_column_indexes(columns).for_each(|index| row[index] = old_row[index].clone());
    let change =
        RowChange { key: update.key.clone(), before: update.after.clone(), after: Some(row) };
    (change.before != change.after).then_some(change)
}

fn list_origins(rows: &DependentRows) -> BTreeSet<Key> {
    rows.values().flat_map(|row| &row.origins).cloned().collect()
}

/// Returns the most times that `trials` evaluate one origin.
fn count_passes(trials: &[Trial]) -> usize {
    let linked = trials.iter().flat_map(|(_, origins)| origins).flatten();
    trials.iter().filter(|(_, origins)| origins.is_none()).count()
        + linked.counts().into_values().max().unwrap_or(0)
}
