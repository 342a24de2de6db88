//! Finds the rows of a step's former output that are not confirmed to have the same source in its present one.
//!
//! Only the lineage or the source keys confirm a source. Equal cells do not.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use anabranch_table::{Key, RowId, Snapshot, Value};
use itertools::Itertools;

use super::evaluator::{Evaluator, Sink};
use super::{Previous, StepExecutor};
use crate::Result;
use crate::data_flow::list_selecting_inputs;
use crate::identity::RowIdentity;
use crate::lineage::LineageEntry;
use crate::run::StepState;
use crate::step::{CollisionRule, Producer, Regroup};

/// Beyond this many, a row that loses one source counts as unconfirmed even if it keeps another.
const MAX_LOST_KEY_COUNT: usize = 1 << 16;

/// Receives the key of an unconfirmed row, perhaps more than once.
type KeySink<'a> = &'a mut dyn FnMut(&[u8]);

/// Receives the key of a stored row and the rows that it is a copy of.
type CopySink<'a> = &'a mut dyn FnMut(&[u8], Vec<RowId>);

impl StepExecutor<'_> {
    /// Visits the unconfirmed rows of `regroup`, which has `state` after `previous`. The input rows
    /// `unconfirmed_inputs` may be other rows than before.
    pub fn visit_unconfirmed_rows(
        &self,
        regroup: &Regroup,
        (previous, state): (&Previous, &StepState),
        unconfirmed_inputs: &BTreeSet<RowId>,
        sink: KeySink,
    ) -> Result<()> {
        for producer in regroup.producers.iter().filter(|_| regroup.is_insert) {
            let states = (previous, state);
            self.visit_unconfirmed_copies(regroup, producer, states, unconfirmed_inputs, sink)?;
        }
        let (lineage, output) = (self.read_lineage(state), state.get_rows());
        for difference in previous.state.lineage.diff(self.nodes, &state.lineage) {
            let difference = difference?;
            let value = difference.before.as_ref().or(difference.after.as_ref());
            let value = value.map_or(&[][..], |it| it);
            let entry = LineageEntry::decode(lineage.key_cell_count, &difference.key, value)?;
            let has_changed_source = match (difference.before, difference.after) {
                (Some(_), None) => true,
                // A row without an entry has kept its key.
                (None, _) => self.read_lineage(previous.state).find_entry(&entry.target)?.is_none(),
                _ => false,
            };
            if has_changed_source
                && output.contains_key(self.nodes, &entry.target)?
                && previous.state.get_rows().contains_key(self.nodes, &entry.target)?
            {
                sink(&entry.target);
            }
        }
        Ok(())
    }

    fn visit_unconfirmed_copies(
        &self,
        regroup: &Regroup,
        producer: &Producer,
        (previous, state): (&Previous, &StepState),
        unconfirmed_inputs: &BTreeSet<RowId>,
        sink: KeySink,
    ) -> Result<()> {
        let identity = RowIdentity::new(self.step, producer);
        let query = producer.query.as_ref().and_then(|it| it.all_source_keys.as_ref());
        let mut has_unconfirmed_source = false;
        for RowId { table, key } in unconfirmed_inputs {
            has_unconfirmed_source = has_unconfirmed_source
                || (identity.identifying_tables.contains(table)
                    && self.input.get_rows_tree(*table).contains_key(self.nodes, key)?);
        }
        if !identity.has_untraced_copies(producer)
            || !(producer.is_ranking() || !identity.has_source_in_key || has_unconfirmed_source)
        {
            return Ok(());
        }
        let origins = match has_unconfirmed_source {
            true => None,
            false => self.find_reselected_origins(producer, previous)?,
        };
        let visit_copies = |input: &Snapshot, state: &StepState, visit: CopySink| -> Result<bool> {
            let mut evaluator = Evaluator::new(self.context, input, producer, &self.step.table)?;
            evaluator.source_keys = query;
            let output = state.get_rows();
            let sink: Sink = &mut |source_keys, (key, value)| {
                // A collision rule stores one of several rows.
                if regroup.on_collision != CollisionRule::Fail
                    && output.get(self.nodes, key)?.is_none_or(|stored| stored != value)
                {
                    return Ok(());
                }
                let mut sources = Vec::new();
                if let Some(query) = query {
                    let keys = query.tables.iter().zip(Key::from_slice(source_keys).to_values()?);
                    for (&table, key) in
                        keys.filter(|it| identity.identifying_tables.contains(it.0))
                    {
                        if let Value::Blob(key) = key {
                            sources.push(RowId { table, key: Key::from_slice(&key) });
                        }
                    }
                }
                visit(key, sources);
                Ok(())
            };
            match &origins {
                Some(origins) => evaluator.evaluate_origins(origins, sink)?,
                None => evaluator.evaluate_all(sink)?,
            }
            Ok(evaluator.finish().is_empty())
        };
        let (hasher, mut copies) = (RandomState::new(), Vec::new());
        if query.is_some() {
            visit_copies(&self.input, state, &mut |key, sources| {
                if !sources.iter().any(|source| unconfirmed_inputs.contains(source)) {
                    copies.push(hasher.hash_one((key, sources)));
                }
            })?;
            copies.sort_unstable();
        }
        // Equal results are one row, which is the same while one of its sources remains.
        let (mut lost_keys, mut confirmed_keys) = (Vec::new(), Vec::new());
        let is_complete =
            visit_copies(&previous.input, previous.state, &mut |key, sources| match copies
                .binary_search(&hasher.hash_one((key, sources)))
            {
                Ok(_) => confirmed_keys.push(hasher.hash_one(key)),
                Err(_) if query.is_some() && lost_keys.len() < MAX_LOST_KEY_COUNT => {
                    lost_keys.push(Key::from_slice(key))
                }
                Err(_) => sink(key),
            })?;
        // The further columns can make a query exceed a limit, so that it yields only some of its rows.
        if !is_complete {
            for entry in previous.state.get_rows().scan(self.nodes).into_entries() {
                sink(&entry?.0);
            }
        }
        confirmed_keys.sort_unstable();
        lost_keys.retain(|key| confirmed_keys.binary_search(&hasher.hash_one(&key[..])).is_err());
        lost_keys.iter().for_each(|key| sink(key));
        Ok(())
    }

    /// Returns the origins for which `producer` may select other rows than in `previous`, or `None` for all.
    fn find_reselected_origins(
        &self,
        producer: &Producer,
        previous: &Previous,
    ) -> Result<Option<BTreeSet<Key>>> {
        let Some(mut changes) = self.list_changes(previous)? else { return Ok(None) };
        let mut selecting =
            list_selecting_inputs(self.step, producer, |_| false).into_iter().into_group_map();
        for (id, changes) in &mut changes {
            let table = self.input.schema.require_table(*id)?;
            let columns = selecting.remove(id).unwrap_or_default();
            changes.retain(|change| change.affects_columns(table, &columns));
        }
        self.find_affected_origins(producer, &changes)
    }
}
