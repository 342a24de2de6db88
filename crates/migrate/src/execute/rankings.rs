//! Finds the copies that a ranking may have given to another row, where no trial shows that.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use anabranch_table::{CanonicalTables, Key, RowChange, RowId, Snapshot, Value};
use itertools::Itertools;

use super::attribution::{RESTORED_ROW_COUNT, evaluate_rows, restore_cells};
use super::evaluator::{Evaluator, Sink};
use super::{Previous, StepExecutor};
use crate::Result;
use crate::identity::RowIdentity;
use crate::run::StepState;
use crate::step::Producer;

impl StepExecutor<'_> {
    /// Returns the rows whose [ranked cells](RowIdentity::ranked_cells) differ without the inserts, the
    /// deletes and the updates of selecting columns since `old_tables`. They may have other sources.
    pub fn list_possibly_reranked_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        old_tables: &CanonicalTables,
    ) -> Result<Vec<RowId>> {
        let identity = RowIdentity::new(self.step, producer);
        if identity.tables.is_empty() || identity.ranked_cells.is_empty() {
            return Ok(Vec::new());
        }
        let old_input = Snapshot::from_canonical(self.step.input_schema.clone(), old_tables);
        let (mut input, mut tables) = (self.input.clone(), self.tables.clone());
        for (id, references) in producer.references.iter().into_group_map_by(|it| it.table) {
            let table = self.input.schema.require_table(id)?;
            let columns =
                references.iter().flat_map(|it| &it.selecting_columns).copied().collect_vec();
            let undo_change = |change: RowChange| match change.before.is_some()
                && change.after.is_some()
            {
                true => restore_cells(table, &change, &columns),
                false => {
                    Some(RowChange { key: change.key, before: change.after, after: change.before })
                }
            };
            let changes =
                old_input.diff_table(self.nodes, table, &self.input).filter_map_ok(undo_change);
            for batch in &changes.chunks(RESTORED_ROW_COUNT) {
                input.apply_changes(self.nodes, &[(id, batch.collect::<Result<Vec<_>, _>>()?)])?;
                tables.insert(id, input.get_table_trees(id).compact(self.nodes)?);
            }
        }
        self.list_differing_rows(producer, state, &tables, &identity.ranked_cells)
    }

    /// Returns the rows that are equal in `old_state` and `state`, and that `producer` copies from a row
    /// with another [source key](crate::step::SourceKeyQuery) than before, or from one of `replaced_rows`.
    pub fn list_equal_reranked_rows(
        &self,
        producer: &Producer,
        state: &StepState,
        (old_tables, old_state): (&CanonicalTables, &StepState),
        replaced_rows: &BTreeSet<RowId>,
    ) -> Result<Vec<RowId>> {
        let (identity, mut rows) = (RowIdentity::new(self.step, producer), Vec::new());
        let query = producer.query.as_ref().and_then(|query| query.source_keys.as_ref());
        // A replaced row can be in no difference.
        let has_replaced_source =
            replaced_rows.iter().any(|it| identity.tables.contains(&it.table));
        let can_select = producer.is_ranking() || !identity.is_identified || has_replaced_source;
        let Some(query) = query.filter(|_| can_select && !identity.tables.is_empty()) else {
            return Ok(rows);
        };
        let input = Snapshot::from_canonical(self.step.input_schema.clone(), old_tables);
        let previous = Previous { tables: old_tables, input, state: old_state, states: &[] };
        let origins = match self.list_changes(&previous)?.filter(|_| !has_replaced_source) {
            Some(changes) => self.find_affected_origins(producer, &changes)?,
            None => None,
        };
        let evaluate = |input, sink: Sink<'_>| {
            let mut evaluator = Evaluator::new(self.context, input, producer, &self.step.table)?;
            evaluator.source_keys = Some(query);
            evaluate_rows(evaluator, origins.as_ref(), sink)
        };
        let list_sources = |source_keys: &[u8]| -> Result<Vec<RowId>> {
            let keys = query.tables.iter().zip(Key::from_slice(source_keys).to_values()?);
            let sources =
                keys.filter(|it| identity.tables.contains(it.0)).filter_map(|(&table, key)| {
                    match key {
                        Value::Blob(key) => Some(RowId { table, key: Key::from_slice(&key) }),
                        _ => None,
                    }
                });
            Ok(sources.collect())
        };
        let (hasher, mut old_copies) = (RandomState::new(), Vec::new());
        evaluate(&previous.input, &mut |source_keys, (key, _)| {
            old_copies.push(hasher.hash_one((key, list_sources(source_keys)?)));
            Ok(())
        })?;
        old_copies.sort_unstable();
        let [old_output, output] =
            [old_state, state].map(|state| state.trees.clone().unwrap_or_default().rows);
        evaluate(&self.input, &mut |source_keys, (key, value)| {
            let sources = list_sources(source_keys)?;
            if (old_copies.binary_search(&hasher.hash_one((key, &sources))).is_err()
                || sources.iter().any(|source| replaced_rows.contains(source)))
                && old_output.get(self.nodes, key)?.as_deref() == Some(value)
                && output.get(self.nodes, key)?.as_deref() == Some(value)
            {
                rows.push(RowId { table: self.step.table.id, key: Key::from_slice(key) });
            }
            Ok(())
        })?;
        Ok(rows)
    }
}

impl Producer {
    /// Returns whether the query has a window or a `LIMIT` with an order, or compares rows of one table.
    pub(crate) fn is_ranking(&self) -> bool {
        self.references.iter().any(|reference| !reference.ranking_columns.is_empty())
    }
}
