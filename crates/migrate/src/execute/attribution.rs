//! Finds the input rows that an inserted row is a copy of, where the lineage does not tell.
//!
//! The query is evaluated again on its real input, less some of the rows in question. That works for
//! every shape of query, since all other rows stay in place for its joins, groups and recursions.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use anabranch_table::{Key, RowChange, RowId, Snapshot, TableId};
use itertools::Itertools;

use super::StepExecutor;
use super::changes::Changes;
use super::evaluator::Evaluator;
use super::row_builder::Entry;
use crate::Result;
use crate::identity::RowIdentity;
use crate::run::StepState;
use crate::step::Producer;

/// Each source has its own trial as long as all trials of a whole query read at most this many rows.
const TRIAL_ROW_COUNT: u64 = 1 << 20;

/// The alternative sets of sources that yield a row. Without any, its sources are unknown.
pub type SourceSets = BTreeSet<BTreeSet<RowId>>;

/// A hash of the key and the [own cells](RowIdentity::own_cells) of a row.
type Fingerprint = u64;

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
}

impl Trials<'_> {
    fn attribute_rows(&self, state: &StepState) -> Result<BTreeMap<RowId, SourceSets>> {
        let (StepExecutor { input, step, .. }, source_count) = (self.executor, self.sources.len());
        let origins = self.find_origins(0..source_count)?;
        let remainder = self.delete_sources(0..source_count)?;
        let rows = self.list_dependent_rows(state, &remainder, origins.as_ref())?;
        let references = self.producer.references.iter();
        let row_count: u64 = references.clone().map(|it| input.get_rows_tree(it.table).len()).sum();
        let bit_count = source_count.next_power_of_two().ilog2();
        let mut sets = if source_count == 1 || rows.is_empty() {
            rows.keys().map(|&row| (row, [[self.get_source(0)].into()].into())).collect()
        } else if references.into_iter().all(|it| it.is_traceable())
            || source_count <= 2 * bit_count as usize
            || row_count.saturating_mul(source_count as u64) <= TRIAL_ROW_COUNT
        {
            self.test_each_source(&rows, &remainder)?
        } else {
            self.test_index_bits(&rows, origins.as_ref(), bit_count)?
        };
        let attribute = |(row, key)| {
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
    ) -> Result<BTreeMap<Fingerprint, Key>> {
        let (remaining, mut rows) = (self.list_fingerprints(remainder, origins)?, BTreeMap::new());
        let output = state.trees.clone().unwrap_or_default().rows;
        self.visit_rows(&self.executor.input, origins, |row, key| {
            if remaining.binary_search(&row).is_err()
                && let Some(stored) = output.get(self.executor.nodes, key)?
                && self.compute_fingerprint((key, &stored))? == row
            {
                rows.insert(row, Key::from_slice(key));
            }
            Ok(())
        })?;
        Ok(rows)
    }

    /// Gives each of `rows` the sources that suffice to yield it, or else those that it requires.
    fn test_each_source(
        &self,
        rows: &BTreeMap<Fingerprint, Key>,
        remainder: &Snapshot,
    ) -> Result<BTreeMap<Fingerprint, SourceSets>> {
        let mut sets = BTreeMap::<_, SourceSets>::new();
        for (index, (table, RowChange { key, before, .. })) in self.sources.iter().enumerate() {
            let insertion = RowChange { key: key.clone(), before: None, after: before.clone() };
            let mut input = remainder.clone();
            input.apply_changes(self.executor.nodes, &[(*table, [insertion])])?;
            let executor = StepExecutor { input, ..*self.executor };
            let origins =
                executor.find_affected_origins(self.producer, &self.list_deletions([index]))?;
            for row in self.list_fingerprints(&executor.input, origins.as_ref())? {
                if rows.contains_key(&row) {
                    sets.entry(row).or_default().insert([self.get_source(index)].into());
                }
            }
        }
        let joined = rows.keys().filter(|row| !sets.contains_key(row)).collect_vec();
        let mut required = BTreeMap::<_, BTreeSet<_>>::new();
        for index in (0..self.sources.len()).filter(|_| !joined.is_empty()) {
            let (input, origins) = (self.delete_sources([index])?, self.find_origins([index])?);
            let all = match &origins {
                Some(origins) => self.list_fingerprints(&self.executor.input, Some(origins))?,
                None => joined.iter().copied().copied().collect(),
            };
            let remaining = self.list_fingerprints(&input, origins.as_ref())?;
            for row in all.into_iter().filter(|row| joined.binary_search(&row).is_ok()) {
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
        rows: &BTreeMap<Fingerprint, Key>,
        origins: Option<&BTreeSet<Key>>,
        bit_count: u32,
    ) -> Result<BTreeMap<Fingerprint, SourceSets>> {
        let mut indexes: BTreeMap<_, _> = rows.keys().map(|&row| (row, 0)).collect();
        for bit in 0..bit_count {
            let keep_sources = |value| {
                let others = (0..self.sources.len()).filter(|index| (index >> bit) & 1 != value);
                self.list_fingerprints(&self.delete_sources(others)?, origins)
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

    /// Returns the origins that the sources can affect, or `None` for all.
    fn find_origins(
        &self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Option<BTreeSet<Key>>> {
        self.executor.find_affected_origins(self.producer, &self.list_deletions(indexes))
    }

    /// Returns the sorted fingerprints of the rows of `origins`.
    fn list_fingerprints(
        &self,
        input: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
    ) -> Result<Vec<Fingerprint>> {
        let mut rows = Vec::new();
        self.visit_rows(input, origins, |row, _| {
            rows.push(row);
            Ok(())
        })?;
        rows.sort_unstable();
        Ok(rows)
    }

    /// A row that is invalid on `input` is skipped, so it counts as dependent on what `input` lacks.
    fn visit_rows(
        &self,
        input: &Snapshot,
        origins: Option<&BTreeSet<Key>>,
        mut visit: impl FnMut(Fingerprint, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let StepExecutor { context, step, .. } = self.executor;
        let mut evaluator = Evaluator::new(context, input, self.producer, &step.table)?;
        let sink =
            &mut |_: &[u8], entry: Entry<'_>| visit(self.compute_fingerprint(entry)?, entry.0);
        match origins {
            Some(origins) => evaluator.evaluate_origins(origins, sink)?,
            None => evaluator.evaluate_all(sink)?,
        }
        evaluator.finish();
        Ok(())
    }

    fn compute_fingerprint(&self, (key, value): Entry<'_>) -> Result<Fingerprint> {
        let cells = self.executor.step.table.decode_row(&Key::from_slice(key), value)?;
        let own_cells = Key::from_values(self.identity.own_cells.iter().map(|&it| &cells[it]));
        let mut hasher = DefaultHasher::new();
        (key, &own_cells[..]).hash(&mut hasher);
        Ok(hasher.finish())
    }
}
