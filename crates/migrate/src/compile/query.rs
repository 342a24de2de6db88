//! Validates the SQL inside statements, and compiles queries to producers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_base::ErrorCode;
use anabranch_frontend::{
    self as frontend, Action, CAST_FUNCTION, Catalog, Expression, ExpressionKind, Mutation,
    NUMERIC_CAST, Operator, PrintedQuery, Select, ValueType, print_metered_query, resolve_check,
    resolve_default, resolve_statement, resolve_stored_check,
};
use anabranch_sql::{CheckEvaluator, SqlError, evaluate_expression};
use anabranch_table::{
    Check, ColumnId, ColumnType, Index, IndexId, Schema, TableId, TableSchema, Value,
};

use super::Compiler;
use super::omission::collect_names;
use super::selection::correlate_subqueries;
use super::spelling::check_spelling;
use crate::analysis::{Analysis, Reference, Shape, TIE_CAUSE, TIE_HINT, Usage, analyze_query};
use crate::rules::Rules;
use crate::step::{Cell, Origin, Producer, Query, Validation};
use crate::{MigrateError, Result};

impl Compiler {
    /// Resolves an INSERT, UPDATE or DELETE against the working schema.
    pub(super) fn resolve_mutation(&self, sql: &str) -> Result<Mutation> {
        let (is_new_text, role) = (self.rules.is_new, self.get_role());
        let catalog = Catalog { is_new_text, role, ..Catalog::new(&self.schema) };
        self.check_statement_dialect(catalog, sql)?;
        let resolved = match resolve_statement(&catalog, sql, &[]) {
            // An earlier release accepted operations on the wrong types.
            Err(_) if !self.rules.is_new => {
                self.rules.mark_refused();
                resolve_statement(&Catalog { is_lenient: true, ..catalog }, sql, &[])?
            }
            result => result?,
        };
        match resolved.action {
            Action::Mutation(mutation) if mutation.returning.is_none() => {
                if is_new_text {
                    check_spelling(&catalog, sql, &mutation)?;
                }
                Ok(*mutation)
            }
            Action::Mutation(_) => Err(MigrateError::unsupported("RETURNING")),
            Action::Query(_) => Err(MigrateError::unsupported("a query")),
        }
    }

    pub(super) fn analyze_query(&self, query: &frontend::Query, usage: Usage) -> Result<Analysis> {
        analyze_query(query, usage, &self.stored, &self.rules)
    }

    /// Prints and analyzes `query`, and fails unless SQLite accepts it and it is deterministic.
    pub(super) fn check_query(
        &mut self,
        query: &frontend::Query,
        source: Option<TableId>,
        usage: Usage,
    ) -> Result<(PrintedQuery, Analysis)> {
        let (schema, printed) = (self.freeze_schema(), print_metered_query(query));
        match self.engine.check_query(&schema, &printed, source) {
            Ok(_) => Ok((printed, self.analyze_query(query, usage)?)),
            // The analysis names the cause more precisely.
            Err(error @ SqlError::Nondeterministic(_)) => {
                self.analyze_query(query, usage).and(Err(error.into()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the value that an insert by a migration stores in an omitted column.
    pub(super) fn evaluate_default(
        &self,
        table: &TableSchema,
        column_index: usize,
    ) -> Result<Value> {
        let column = &table.columns[column_index];
        let Some(default) = &column.default else { return Ok(Value::Null) };
        let column = format!("{}.{}", table.name, column.name);
        let expression = resolve_default(table, column_index)?;
        let value = evaluate_expression(expression.clone());
        if !value.as_ref().is_err_and(|error| error.get_code() != ErrorCode::Nondeterministic) {
            let select = Select::new(vec![expression.into()], Vec::new());
            self.analyze_query(&select.into(), Usage::Result)
                .map_err(|error| error.qualify_cause(&format!("in the default of {column}")))?;
        }
        let column_type = table.columns[column_index].column_type;
        column_type.coerce(value?).map_err(|cause| MigrateError::InvalidDefault {
            column,
            default: default.clone(),
            cause: cause.into(),
        })
    }

    /// Returns the value that existing rows have in an added column. No root hash covers it, so it
    /// must be the one that 0.1.0 computed. A new default is refused unless it has that value today.
    pub(super) fn evaluate_absent_value(
        &self,
        table: &TableSchema,
        column_index: usize,
    ) -> Result<Value> {
        let column = &table.columns[column_index];
        let Some(default) = &column.default else { return Ok(Value::Null) };
        let current = match self.evaluate_default(table, column_index) {
            Err(error) if self.rules.is_new || error.get_code() == ErrorCode::Nondeterministic => {
                return Err(error);
            }
            result => result.ok().filter(|_| self.rules.is_new),
        };
        let mut expression = resolve_default(table, column_index)?;
        restore_original_casts(&mut expression);
        let value = match (evaluate_expression(expression)?, column.column_type) {
            (real @ Value::Real(_), ColumnType::Text) => Value::Text(real.to_string()),
            (value, _) => table.coerce_cell(column_index, value)?,
        };
        match current.filter(|current| *current != value) {
            Some(current) => Err(MigrateError::invalid(format!(
                "the default ({default}) of column {}.{} has another value in release 0.1.0; write {}",
                table.name,
                column.name,
                current.to_sql_literal()
            ))),
            None => Ok(value),
        }
    }

    /// Fails unless the default is a value of the column's type. It may read the clock or a random
    /// source as long as no migration uses it.
    pub(super) fn validate_default(&self, table: &TableSchema, column_index: usize) -> Result<()> {
        let Some(default) =
            table.columns[column_index].default.as_ref().filter(|_| self.rules.is_new)
        else {
            return Ok(());
        };
        self.check_expression_dialect(None, default)?;
        match self.evaluate_default(table, column_index) {
            Err(error) if error.get_code() != ErrorCode::Nondeterministic => Err(error),
            _ => Ok(()),
        }
    }

    /// Fails unless `expression` is a deterministic function of one row of `table`. Returns the
    /// columns that it reads.
    pub(super) fn validate_check(
        &mut self,
        table: &Arc<TableSchema>,
        expression: &str,
    ) -> Result<Vec<ColumnId>> {
        let analyze = |compiler: &mut Self| compiler.analyze_check(table, expression);
        if let Some(columns) = self.compile_or_omit(expression, analyze)? {
            return Ok(columns);
        }
        let names = collect_names(expression)?;
        let columns =
            table.columns.iter().filter(|it| names.contains(&it.name.to_ascii_lowercase()));
        Ok(columns.map(|column| column.id).collect())
    }

    fn analyze_check(&self, table: &Arc<TableSchema>, expression: &str) -> Result<Vec<ColumnId>> {
        let is_new = self.rules.is_new && table.checks.iter().all(|it| it.expression != expression);
        if is_new {
            self.check_expression_dialect(Some(table), expression)?;
        }
        let resolve = if is_new { resolve_check } else { resolve_stored_check };
        let analysis = self
            .analyze_query(&resolve(table, expression)?, Usage::Result)
            .map_err(|error| error.qualify_cause("in a CHECK constraint"))?;
        // Otherwise an empty table would accept a constraint that fails every write.
        let check = Check { name: String::new(), expression: expression.to_owned() };
        CheckEvaluator::new(&TableSchema { checks: vec![check], ..TableSchema::clone(table) })?;
        Ok(analysis.references[0].read_columns.iter().copied().collect())
    }

    /// Refuses a result that is 0 or 0.0 by the query plan, if its column would store the difference.
    pub(super) fn check_stored_ties(&self, table: &TableSchema, producer: &Producer) -> Result<()> {
        for (column, cell) in table.columns.iter().zip(&producer.cells) {
            if let (Cell::Result(index), Some(query)) = (cell, &producer.query)
                && query.variations[*index].is_tied
                && matches!(column.column_type, ColumnType::Text | ColumnType::Json)
            {
                self.rules.refuse(TIE_CAUSE, TIE_HINT)?;
            }
        }
        Ok(())
    }

    /// Compiles `query` for a step that writes `target`.
    pub(super) fn compile_producer(
        &mut self,
        target: &TableSchema,
        origin: Origin,
        usage: Usage,
        query: &frontend::Query,
    ) -> Result<Producer> {
        let (mut printed, mut analysis) = self.check_query(query, origin.get_table(), usage)?;
        if matches!(origin, Origin::Row(_)) && !matches!(analysis.shape, Shape::PerRow(_)) {
            return Err(MigrateError::unsupported(
                "a window function directly in UPDATE or DELETE",
            ));
        }
        for reference in &analysis.references {
            let table = self.schema.require_table(reference.table)?;
            if table.is_local && !target.is_local {
                let cause = format!(
                    "it writes the synced table {} and reads the local table {}, whose rows differ between clones",
                    target.name, table.name
                );
                return Err(MigrateError::nondeterministic(
                    cause,
                    "move the rows with an ordinary commit on each clone",
                ));
            }
        }
        let variations = analysis.columns.iter().map(|column| column.variation).collect();
        // A correlated form that no index serves would be quadratic, so it must be linked throughout.
        if let Some(select) = query.get_select().filter(|_| origin != Origin::Whole)
            && let Some(correlated) =
                correlate_subqueries(select, usage == Usage::OnePerSource, &analysis.non_null_sets)
            && let correlated = correlated.into()
            && let Ok(other) =
                analyze_query(&correlated, usage, &self.stored, &Rules::for_applied_migration())
            && self.is_batchable(&other.references)
            && count_untraceable(&other.references) < count_untraceable(&analysis.references)
        {
            (printed, analysis) = (print_metered_query(&correlated), other);
        }
        let Analysis { references, is_recursive, columns, .. } = analysis;
        let is_batchable = !is_recursive && self.is_batchable(&references);
        let query = Some(Query {
            printed,
            variations,
            provenances: columns.into_iter().map(|column| column.provenance).collect(),
            is_batchable,
            is_recursive,
            is_one_per_source: usage == Usage::OnePerSource,
            source_keys: None,
            all_source_keys: None,
            engines: Arc::clone(&self.idle_engines),
        });
        Ok(Producer {
            origin,
            query,
            references,
            cells: Vec::new(),
            keeps_unmatched: false,
            content_key: None,
            validation: Validation::Reject,
        })
    }

    fn is_batchable(&self, references: &[Reference]) -> bool {
        references.iter().all(|reference| {
            let primary_key = &self.schema.tables[&reference.table].primary_key;
            reference.is_traceable()
                || primary_key.iter().all(|column| reference.constant_columns.contains(column))
        })
    }

    /// Returns the input schema for a step with `producers`, after adding steps that build the
    /// hidden indexes which their lookups and links need.
    pub(super) fn prepare_input(
        &mut self,
        producers: &mut [Producer],
        is_local: bool,
    ) -> Result<Arc<Schema>> {
        let mut schema = Arc::unwrap_or_clone(self.freeze_schema());
        for (table, index) in
            self.hidden_indexes.iter().filter(|(table, _)| self.schema.tables.contains_key(table))
        {
            schema.get_table_mut(*table)?.indexes.push(index.clone());
        }
        let mut new_indexes: BTreeMap<TableId, Vec<IndexId>> = BTreeMap::new();
        let mut require_index = |table: TableId,
                                 columns: BTreeSet<ColumnId>|
         -> Result<Vec<ColumnId>> {
            let indexed_columns = find_indexed_columns(schema.require_table(table)?, &columns);
            if !indexed_columns.is_empty() || columns.is_empty() {
                return Ok(indexed_columns);
            }
            let (id, columns) = (IndexId(self.allocate_temporary_id()), Vec::from_iter(columns));
            let index = Index {
                id,
                name: format!("anabranch_lookup_{id}"),
                columns: columns.clone(),
                is_unique: false,
                is_implicit: true,
            };
            self.hidden_indexes.extend((!is_local).then(|| (table, index.clone())));
            schema.get_table_mut(table)?.indexes.push(index);
            new_indexes.entry(table).or_default().push(id);
            Ok(columns)
        };
        for Producer { origin, references, .. } in producers {
            if let Origin::Partition(table, column) = *origin {
                require_index(table, [column].into())?;
            }
            let tables: Vec<TableId> = references.iter().map(|reference| reference.table).collect();
            for reference in references.iter_mut().filter(|reference| !reference.is_source) {
                let Some(link) = &mut reference.link else {
                    require_index(reference.table, reference.lookup_columns.clone())?;
                    continue;
                };
                require_index(
                    reference.table,
                    link.conditions.iter().filter_map(|condition| condition.column).collect(),
                )?;
                // Local tables are migrated once, so their links are never followed.
                if !is_local {
                    let parent_columns =
                        link.conditions.iter().map(|condition| condition.parent_column);
                    let indexed_columns =
                        require_index(tables[link.parent], parent_columns.collect())?;
                    link.conditions
                        .retain(|condition| indexed_columns.contains(&condition.parent_column));
                }
            }
        }
        for (table, indexes) in new_indexes {
            self.push_index_step(schema.require_table(table)?, indexes, is_local);
        }
        Ok(Arc::new(schema))
    }
}

fn count_untraceable(references: &[Reference]) -> usize {
    references.iter().filter(|reference| !reference.is_traceable()).count()
}

/// Returns the longest prefix of the primary key or of an index that consists of `columns`.
fn find_indexed_columns(table: &TableSchema, columns: &BTreeSet<ColumnId>) -> Vec<ColumnId> {
    let paths = table.indexes.iter().map(|index| &index.columns).chain([&table.primary_key]);
    let prefixes = paths.map(|path| {
        path.iter().copied().take_while(|column| columns.contains(column)).collect::<Vec<_>>()
    });
    prefixes.max_by_key(Vec::len).unwrap_or_default()
}

/// Gives the casts in `expression` their results in 0.1.0, which made no REAL of a NUMERIC and did
/// not know the type of the operand.
fn restore_original_casts(expression: &mut Expression) {
    expression.operands.iter_mut().for_each(restore_original_casts);
    if expression.value_type.contains(ValueType::DECIMAL) {
        expression.value_type |= ValueType::UNKNOWN_NUMBER;
    }
    let is_strict_cast = |it: &Expression| matches!(&it.kind, ExpressionKind::Call(call) if call.name == CAST_FUNCTION);
    if is_strict_cast(expression) {
        expression.operands.truncate(2);
    }
    // `CAST(x AS NUMERIC)` resolves to `CAST(anabranch_cast(- -x, 'NUMERIC') AS REAL)`.
    let is_negation = |it: &Expression| it.kind == ExpressionKind::Operation(Operator::Negate);
    if expression.kind == ExpressionKind::Operation(Operator::Cast(ColumnType::Real))
        && is_strict_cast(&expression.operands[0])
        && let [operand, target] = &mut expression.operands[0].operands[..]
        && target.get_text() == Some(NUMERIC_CAST)
        && is_negation(operand)
        && is_negation(&operand.operands[0])
    {
        *expression = std::mem::take(operand);
    }
}
