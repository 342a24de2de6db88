//! Compiles INSERT to one step, with a producer for each operand of its `UNION ALL`.

use std::sync::Arc;

use anabranch_frontend::{CompoundOperator, ConflictPolicy, Mutation, Query};
use anabranch_table::{ChildEffect, DuplicateRule, ParentEvent, TableSchema, Value};

use super::Compiler;
use super::insert_order::has_ordered_collisions;
use super::selection::select_origin;
use crate::analysis::{Shape, Usage};
use crate::step::{Cell, CollisionRule, Operation, Origin, Producer, Regroup, Validation};
use crate::{MigrateError, Result};

impl Compiler {
    /// `has_nested_with` states that both the statement and its query start with `WITH`. Stored
    /// lineage treats such a query as a whole.
    pub(super) fn compile_insert(&mut self, insert: Mutation, has_nested_with: bool) -> Result<()> {
        let on_collision = select_collision_rule(&insert)?;
        // The operands omit a final ORDER BY, which must be valid nevertheless.
        let (_, analysis) = self.check_query(&insert.selection, None, Usage::Result)?;
        if self.rules.is_new
            && matches!(on_collision, CollisionRule::Ignore | CollisionRule::Replace)
            && has_ordered_collisions(&insert, &analysis, &self.rules)
        {
            let cause = format!(
                "several new rows of {} may have the same key, and a migration cannot choose among \
                 them by the order of VALUES, UNION ALL or ORDER BY",
                insert.table.name
            );
            let hint = "select one row for each key, or write one INSERT for each part";
            return Err(MigrateError::nondeterministic(cause, hint));
        }

        let Mutation { table, assigned_columns, conflict_policy, selection, .. } = insert;
        let content_key = table.get_migration_content_key();
        let mut defaults = vec![Cell::Constant(Value::Null); table.columns.len()];
        for index in (0..table.columns.len()).filter(|index| !assigned_columns.contains(index)) {
            if content_key.as_ref().is_none_or(|key| key.column != table.columns[index].id) {
                defaults[index] = Cell::Constant(self.evaluate_default(&table, index)?);
            }
        }
        let is_union_all = selection.operators.iter().all(|it| *it == CompoundOperator::UnionAll);
        let operands = match is_union_all && selection.limit.is_none() && !has_nested_with {
            true => selection.arms.into_iter().map(Query::from).collect(),
            false => vec![selection],
        };
        let mut producers = Vec::new();
        for mut operand in operands {
            let (mut producer, result_cells) =
                self.compile_operand(&table, &mut operand, has_nested_with)?;
            producer.cells = defaults.clone();
            for (&index, cell) in assigned_columns.iter().zip(result_cells) {
                producer.cells[index] = cell;
            }
            producer.content_key = content_key.clone();
            if producer.references.iter().any(|it| producer.has_untraced_reference(it.table)) {
                self.compile_source_keys(&table, &assigned_columns, &mut producer, &operand);
            }
            if conflict_policy == ConflictPolicy::Ignore {
                producer.validation = Validation::IgnoreConstraints;
            }
            self.check_stored_ties(&table, &producer)?;
            producers.push(producer);
        }
        self.unverified_tables.insert(table.id);
        if on_collision == CollisionRule::Replace {
            self.check_replaced_parent(&table)?;
        }
        self.push_insert_step(format!("insert into {}", table.name), table, producers, on_collision)
    }

    /// A step overwrites a replaced row in place, so it runs no `ON DELETE` action.
    fn check_replaced_parent(&mut self, table: &TableSchema) -> Result<()> {
        for (_, key) in self.list_children(table.id) {
            if self.rules.is_new && key.get_effect(ParentEvent::Delete) != ChildEffect::Verify {
                return Err(MigrateError::Unsupported {
                    feature: format!(
                        "REPLACE into {} with the ON DELETE action of foreign key {}",
                        table.name, key.name
                    ),
                    hint: "UPDATE or DELETE the existing rows, then write an INSERT OR IGNORE",
                });
            }
        }
        self.verify_unique_key_children(table);
        Ok(())
    }

    /// Adds the step that adds the rows of `producers` to those of `table`.
    pub(super) fn push_insert_step(
        &mut self,
        description: String,
        table: Arc<TableSchema>,
        mut producers: Vec<Producer>,
        on_collision: CollisionRule,
    ) -> Result<()> {
        let input = self.prepare_input(&mut producers, table.is_local)?;
        let regroup = Regroup {
            producers,
            is_insert: true,
            on_collision,
            omits_unmoved: false,
            is_traced: false,
        };
        self.push_step(description, input, table, Operation::Regroup(regroup));
        Ok(())
    }

    /// Returns the producer of `query`, without cells, and the cell for each of its result columns.
    fn compile_operand(
        &mut self,
        target: &TableSchema,
        query: &mut Query,
        is_whole: bool,
    ) -> Result<(Producer, Vec<Cell>)> {
        let analysis = self.analyze_query(query, Usage::Result)?;
        let mut cells: Vec<Cell> = (0..analysis.columns.len()).map(Cell::Result).collect();
        let (mut origin, mut is_plain_copy) = (Origin::Whole, false);
        match (analysis.shape, query.get_select_mut().filter(|_| !is_whole)) {
            (Shape::PerRow(table), Some(select)) => {
                let source = self.get_table(table)?;
                for (cell, column) in cells.iter_mut().zip(&analysis.columns) {
                    if let Some(index) =
                        column.copied_from.and_then(|id| source.get_column_index(id))
                    {
                        *cell = Cell::Source(index);
                    }
                }
                is_plain_copy = cells.iter().all(|cell| matches!(cell, Cell::Source(_)))
                    && select.from.len() == 1
                    && select.filter.is_none();
                select_origin(select, source.columns.len());
                origin = Origin::Row(table);
            }
            (Shape::PerPartition(table, column), Some(select)) => {
                let index = self.get_table(table)?.get_column_index(column);
                select_origin(select, index.expect("the analysis found the column in the table"));
                origin = Origin::Partition(table, column);
            }
            _ => {}
        }
        let mut producer = self.compile_producer(target, origin, Usage::Result, query)?;
        producer.query.take_if(|_| is_plain_copy);
        Ok((producer, cells))
    }
}

/// Returns what `insert` does with a collision in the primary key. It can resolve no other.
fn select_collision_rule(insert: &Mutation) -> Result<CollisionRule> {
    let primary_key = insert.table.primary_key.iter().copied().collect();
    for upsert in &insert.upserts {
        if upsert.update.is_some() {
            return Err(MigrateError::nondeterministic(
                "with ON CONFLICT DO UPDATE, the result depends on the order of the inserted rows",
                "write an UPDATE ... FROM, then an INSERT OR IGNORE",
            ));
        }
        if upsert.target.as_ref().is_some_and(|target| *target != primary_key) {
            return Err(MigrateError::unsupported(
                "ON CONFLICT with a target other than the primary key",
            ));
        }
    }
    let content_key = insert.table.get_migration_content_key();
    Ok(match insert.conflict_policy {
        _ if content_key.is_some_and(|key| key.on_duplicate == DuplicateRule::Keep) => {
            CollisionRule::Keep
        }
        _ if !insert.upserts.is_empty() => CollisionRule::Ignore,
        ConflictPolicy::Abort => CollisionRule::Fail,
        ConflictPolicy::Ignore => CollisionRule::Ignore,
        ConflictPolicy::Replace => CollisionRule::Replace,
    })
}
