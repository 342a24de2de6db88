//! Follows single rows through one step, for [`crate::passage`].

use std::collections::BTreeSet;

use anabranch_table::{Key, RowChange, RowId, Snapshot};

use super::StepExecutor;
use super::changes::Changes;
use super::evaluator::Evaluator;
use super::row_builder::Entry;
use crate::Result;
use crate::run::StepState;
use crate::step::{CollisionRule, Origin, Producer, Regroup};

/// The keys and values of produced rows.
type Entries = BTreeSet<(Key, Vec<u8>)>;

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
        let ([before, after], table) = (self.evaluate_probe(producer, source)?, self.step.table.id);
        Ok(after
            .symmetric_difference(&before)
            .map(|(key, _)| RowId { table, key: key.clone() })
            .collect())
    }

    /// Returns the rows that `producer` yields only with `source`, and that `state` stores as they are
    /// without the other rows of that table. A group with several members is none of them.
    pub fn probe_copies(
        &self,
        producer: &Producer,
        state: &StepState,
        source: &RowId,
    ) -> Result<Vec<RowId>> {
        let [before, after] = self.evaluate_probe(producer, source)?;
        let old_keys: BTreeSet<_> = before.into_iter().map(|(key, _)| key).collect();
        let (output, mut copies) = (state.trees.clone().unwrap_or_default().rows, Vec::new());
        for (key, value) in after.into_iter().filter(|(key, _)| !old_keys.contains(key)) {
            if output.get(self.nodes, &key)?.is_some_and(|stored| stored == value) {
                copies.push(RowId { table: self.step.table.id, key });
            }
        }
        Ok(copies)
    }

    /// Returns the keys and values that `producer` yields if the table of `source` is empty, and if it
    /// has that one row.
    fn evaluate_probe(&self, producer: &Producer, source: &RowId) -> Result<[Entries; 2]> {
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
        Ok([evaluate(&without_source)?, evaluate(&add_source(without_source)?)?])
    }
}
