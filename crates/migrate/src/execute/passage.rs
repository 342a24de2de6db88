//! Follows single rows through one step, for [`crate::passage`].

use std::collections::BTreeSet;

use anabranch_table::{Key, RowChange, RowId, Snapshot};

use super::StepExecutor;
use super::changes::Changes;
use super::evaluator::Evaluator;
use super::row_builder::Entry;
use crate::Result;
use crate::identity::RowIdentity;
use crate::run::StepState;
use crate::step::{CollisionRule, Origin, Producer, Regroup};

/// The keys and values of produced rows.
type Entries = BTreeSet<(Key, Vec<u8>)>;

/// What a producer yields without one row and with it.
struct Probe {
    before: Entries,
    after: Entries,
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
        Ok(self.list_changed_rows(&self.evaluate_probe(producer, source, |_| Ok(true))?))
    }

    /// Like [`Self::probe_producer`] for an `INSERT`, without the keys at which `state` stores the
    /// values of another row, as after a deduplication. Aggregates and lookups may differ.
    pub fn probe_surviving_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        source: &RowId,
    ) -> Result<BTreeSet<RowId>> {
        let (table, output) = (&self.step.table, state.trees.clone().unwrap_or_default().rows);
        let identity = RowIdentity::new(self.step, producer);
        let is_copied =
            identity.tables.contains(&source.table) || producer.origin == Origin::Row(source.table);
        let list_replaced_rows = |probe: &Probe| -> Result<BTreeSet<RowId>> {
            let mut rows = BTreeSet::new();
            for (key, value) in probe.list_new_entries().filter(|it| is_copied && !it.1.is_empty())
            {
                let Some(stored) = output.get(self.nodes, key)? else { continue };
                let (own, stored) =
                    (table.decode_row(key, value)?, table.decode_row(key, &stored)?);
                if identity.own_cells.iter().any(|&it| !own[it].is_null() && own[it] != stored[it])
                {
                    rows.insert(RowId { table: table.id, key: key.clone() });
                }
            }
            Ok(rows)
        };
        let probe = self
            .evaluate_probe(producer, source, |probe| Ok(list_replaced_rows(probe)?.is_empty()))?;
        Ok(&self.list_changed_rows(&probe) - &list_replaced_rows(&probe)?)
    }

    fn list_changed_rows(&self, probe: &Probe) -> BTreeSet<RowId> {
        let entries = probe.after.symmetric_difference(&probe.before);
        entries.map(|(key, _)| RowId { table: self.step.table.id, key: key.clone() }).collect()
    }

    /// Evaluates `producer` on ever more of the other rows, until it yields a copy of `source` that
    /// `is_stored`. Without such a copy, returns the first probe that has any.
    fn evaluate_probe(
        &self,
        producer: &Producer,
        source: &RowId,
        is_stored: impl Fn(&Probe) -> Result<bool>,
    ) -> Result<Probe> {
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
        let compare = |input: Snapshot| -> Result<Probe> {
            Ok(Probe { before: evaluate(&input)?, after: evaluate(&add_source(input)?)? })
        };
        // A whole query runs for each probe, so it gets other rows only if its copy needs them.
        let mut inputs = vec![without_source];
        if origins.is_none() {
            let schema = self.input.schema.clone();
            inputs.retain(|_| producer.references.iter().any(|it| it.table != source.table));
            inputs.insert(0, Snapshot { schema, tables: Default::default() });
        }
        let mut probe = compare(inputs.remove(0))?;
        let has_copy = |probe: &Probe| probe.list_new_entries().any(|it| !it.1.is_empty());
        if (has_copy(&probe) && is_stored(&probe)?)
            || !self.step.is_insert()
            || !RowIdentity::new(self.step, producer).tables.contains(&source.table)
        {
            return Ok(probe);
        }
        if producer.references.iter().filter(|it| it.table == source.table).count() > 1 {
            let RowChange { key, after: before, .. } = insertion.clone();
            let deletion = [(source.table, [RowChange { key, before, after: None }])];
            inputs.push_mut(self.input.clone()).apply_changes(self.nodes, &deletion)?;
        }
        for input in inputs {
            let wider = compare(input)?;
            if has_copy(&wider) && is_stored(&wider)? {
                return Ok(wider);
            }
            if !has_copy(&probe) {
                probe = wider;
            }
        }
        Ok(probe)
    }
}
