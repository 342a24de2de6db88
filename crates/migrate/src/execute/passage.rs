//! Follows single rows through one step, for [`crate::passage`].

use std::collections::BTreeSet;

use anabranch_table::{Key, RowChange, RowId, Snapshot};
use itertools::izip;

use super::StepExecutor;
use super::changes::Changes;
use super::evaluator::Evaluator;
use super::row_builder::Entry;
use crate::Result;
use crate::run::StepState;
use crate::step::{CollisionRule, Origin, Producer, Regroup};

/// The keys and values of produced rows.
type Entries = BTreeSet<(Key, Vec<u8>)>;

/// What a producer yields if one table is empty, and if it has one of its rows.
struct Probe {
    before: Entries,
    after: Entries,
    /// Whether the other tables had their rows.
    is_complete: bool,
}

impl Probe {
    /// Returns the entries whose keys exist only with that row.
    fn list_new_entries(&self) -> impl Iterator<Item = &(Key, Vec<u8>)> {
        let old_keys: BTreeSet<_> = self.before.iter().map(|(key, _)| key).collect();
        self.after.iter().filter(move |(key, _)| !old_keys.contains(key))
    }
}

impl StepExecutor<'_> {
    /// Like [`Self::follow_rows`], without the keys at which `INSERT OR IGNORE` or
    /// `INSERT OR REPLACE` stored a different row.
    pub fn follow_surviving_rows(
        &self,
        regroup: &Regroup,
        state: &StepState,
        rows: BTreeSet<RowId>,
    ) -> Result<BTreeSet<RowId>> {
        let targets = self.follow_rows(regroup, state, rows.clone())?;
        if !matches!(regroup.on_collision, CollisionRule::Ignore | CollisionRule::Replace) {
            return Ok(targets);
        }
        let (input, output) = (self.get_input_rows(), state.trees.clone().unwrap_or_default().rows);
        let mut survivors = BTreeSet::new();
        for target in &targets | &rows {
            let mut survives = target.table != self.step.table.id
                || (rows.contains(&target)
                    && input.get(self.nodes, &target.key)?
                        == output.get(self.nodes, &target.key)?);
            if !survives {
                for entry in self.read_lineage(state).list_group(&target.key)? {
                    let origin = regroup.producers[usize::from(entry.producer)].origin;
                    let Origin::Row(table) = origin else { continue };
                    survives |= entry.annotation.differing_columns.is_empty()
                        && rows.contains(&RowId { table, key: entry.origin });
                }
            }
            survivors.extend(survives.then_some(target));
        }
        Ok(survivors)
    }

    /// Returns the rows that `producer` computes from `source`: those whose result differs if the
    /// table of `source` has that one row instead of none.
    pub fn probe_producer(&self, producer: &Producer, source: &RowId) -> Result<BTreeSet<RowId>> {
        Ok(self.list_changed_rows(&self.evaluate_probe(producer, source)?))
    }

    /// Like [`Self::probe_producer`] for an `INSERT`, without the keys at which `state` stores the
    /// values of another row, as after a deduplication. Aggregates and lookups may differ.
    pub fn probe_surviving_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        source: &RowId,
    ) -> Result<BTreeSet<RowId>> {
        let (probe, table) = (self.evaluate_probe(producer, source)?, &self.step.table);
        let (mut rows, output) =
            (self.list_changed_rows(&probe), state.trees.clone().unwrap_or_default().rows);
        for (key, value) in
            probe.list_new_entries().filter(|it| probe.is_complete && !it.1.is_empty())
        {
            let Some(stored) = output.get(self.nodes, key)? else { continue };
            let cells = izip!(
                &producer.cells,
                table.decode_row(key, value)?,
                table.decode_row(key, &stored)?
            );
            let mut cells = cells.filter(|(cell, ..)| !producer.is_aggregated(cell));
            if cells.any(|(_, own, stored)| !own.is_null() && own != stored) {
                rows.remove(&RowId { table: table.id, key: key.clone() });
            }
        }
        Ok(rows)
    }

    fn list_changed_rows(&self, probe: &Probe) -> BTreeSet<RowId> {
        let entries = probe.after.symmetric_difference(&probe.before);
        entries.map(|(key, _)| RowId { table: self.step.table.id, key: key.clone() }).collect()
    }

    /// Returns the rows that `producer` yields only with `source`, and that `state` stores as they are
    /// without the other rows of that table. A group with several members is none of them.
    pub fn probe_copies(
        &self,
        producer: &Producer,
        state: &StepState,
        source: &RowId,
    ) -> Result<Vec<RowId>> {
        let (output, mut copies) = (state.trees.clone().unwrap_or_default().rows, Vec::new());
        for (key, value) in self.evaluate_probe(producer, source)?.list_new_entries() {
            if output.get(self.nodes, key)?.is_some_and(|stored| stored == value) {
                copies.push(RowId { table: self.step.table.id, key: key.clone() });
            }
        }
        Ok(copies)
    }

    fn evaluate_probe(&self, producer: &Producer, source: &RowId) -> Result<Probe> {
        let after = self.input.get_row(self.nodes, source.table, &source.key)?;
        let insertion = RowChange { key: source.key.clone(), before: None, after };
        let add_source = |mut snapshot: Snapshot| -> Result<Snapshot> {
            snapshot.apply_changes(self.nodes, &[(source.table, [insertion.clone()])])?;
            Ok(snapshot)
        };
        let mut without_source = self.input.clone();
        without_source.tables.remove(&source.table);

        let mut changes: Changes =
            self.step.list_read_tables().map(|id| (id, Vec::new())).collect();
        changes.insert(source.table, vec![insertion.clone()]);
        let executor = StepExecutor { input: add_source(without_source.clone())?, ..*self };
        let origins = executor.find_affected_origins(producer, &changes)?;
        if origins.is_none() {
            // The whole query runs for each probe, which is affordable only without other rows.
            without_source.tables.clear();
        }
        let evaluate = |input: &Snapshot| -> Result<Entries> {
            let mut evaluator = Evaluator::new(self.context, input, producer, &self.step.table)?;
            let mut entries = BTreeSet::new();
            let sink = &mut |_: &[u8], (key, value): Entry<'_>| {
                entries.insert((Key::from_slice(key), value.to_vec()));
                Ok(())
            };
            match &origins {
                Some(origins) => evaluator.evaluate_origins(origins, sink)?,
                None => evaluator.evaluate_all(sink)?,
            }
            // A row can be invalid on this partial input, which is a result too.
            let rejected = evaluator.finish().into_sorted().0.into_iter().flat_map(|it| it.rows);
            let rejected = rejected.filter(|row| row.table == self.step.table.id);
            entries.extend(rejected.map(|row| (row.key, Vec::new())));
            Ok(entries)
        };
        let is_complete =
            origins.is_some() || producer.references.iter().all(|it| it.table == source.table);
        let before = evaluate(&without_source)?;
        Ok(Probe { before, after: evaluate(&add_source(without_source)?)?, is_complete })
    }
}
