//! Lowers INSERT, UPDATE and DELETE to the queries that compute their writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_table::{ColumnId, TableSchema};

use super::bindings::{Binding, Bindings};
use super::common_tables::WithClause;
use super::context::Context;
use super::environment::{Environment, Scope};
use super::expression::{resolve_condition, resolve_expression};
use super::from_clause::FromClause;
use super::query::{list_column_values, resolve_limit, resolve_stored_query};
use super::resolve_default;
use super::select::{SortKeys, resolve_results};
use crate::syntax::{self, DmlAction, ExpressionKind as Syntax, Name};
use crate::typing::{convert_group_keys, convert_stored_value};
use crate::{
    Arm, DmlVerb, Expression, ExpressionKind, Item, Join, Mutation, Operator, Output, Query,
    Result, Select, Source, StatementError, SubqueryKind, TableRows, Upsert, ValueType,
};

pub(super) fn resolve_dml(context: &mut Context<'_>, dml: &syntax::Dml<'_>) -> Result<Mutation> {
    let schema = context.catalog.schema;
    let table =
        schema.find_table(&dml.table).ok_or_else(|| match schema.find_view(&dml.table) {
            Some(view) => StatementError::Unsupported(format!("writing to the view {}", view.name)),
            None => StatementError::UnknownTable(dml.table.to_string()),
        })?;
    let with = WithClause::new(&dml.with, Environment::default())?;
    let name = dml.alias.as_deref().unwrap_or(&table.name);
    let target = Target { table, name, environment: with.get_environment() };
    let mut upserts = Vec::new();
    let (verb, (selection, assigned_columns)) = match &dml.action {
        DmlAction::Insert(insert) => {
            let rows = target.select_new_rows(context, insert)?;
            with.is_recomputed.set(true);
            for upsert in &insert.upserts {
                upserts.push(target.resolve_upsert(context, upsert)?);
            }
            (DmlVerb::Insert, rows)
        }
        DmlAction::Update(change) => {
            (DmlVerb::Update, target.select_matched_rows(context, change, &dml.ordering)?)
        }
        DmlAction::Delete(change) => {
            (DmlVerb::Delete, target.select_matched_rows(context, change, &dml.ordering)?)
        }
    };
    with.is_recomputed.set(true);
    let has_returning = !dml.returning.is_empty();
    let returning = has_returning.then(|| target.resolve_returning(context, &dml.returning));
    Ok(Mutation {
        verb,
        table: table.clone(),
        conflict_policy: dml.conflict_policy,
        selection,
        assigned_columns,
        upserts,
        returning: returning.transpose()?,
    })
}

/// The table that a statement writes. No common table hides it.
struct Target<'e> {
    table: &'e Arc<TableSchema>,
    /// The name by which expressions refer to its row.
    name: &'e str,
    /// The common tables of the statement.
    environment: Environment<'e>,
}

/// A query, and the index in the target of each column that its values are assigned to.
type Selection = (Query, Vec<usize>);

impl Target<'_> {
    fn create_item(&self, rows: TableRows) -> Item {
        Item { name: self.name.to_owned(), ..Item::from_table(self.table, rows) }
    }

    fn select_new_rows(
        &self,
        context: &mut Context<'_>,
        insert: &syntax::Insert<'_>,
    ) -> Result<Selection> {
        let columns = match &insert.columns {
            Some(names) => self.find_distinct_columns(names)?,
            None => self.table.list_visible_columns().map(|(index, _)| index).collect(),
        };
        let query = match insert.source.as_deref() {
            None => {
                let defaults = columns.iter().map(|&index| resolve_default(self.table, index));
                Arm::Values(vec![defaults.collect::<Result<_>>()?]).into()
            }
            Some(syntax::Query { with, arms, .. })
                if let ([], [syntax::Arm::Values(rows)]) = (&with[..], &arms[..]) =>
            {
                let rows = rows.iter().map(|row| self.resolve_new_row(context, &columns, row));
                Arm::Values(rows.collect::<Result<_>>()?).into()
            }
            Some(query) => {
                self.resolve_assigned_query(context, self.environment, &columns, query)?
            }
        };
        Ok((query, columns))
    }

    /// Resolves a row of VALUES. Each value is converted to its column alone, so that its meaning
    /// does not depend on the other rows.
    fn resolve_new_row(
        &self,
        context: &mut Context<'_>,
        columns: &[usize],
        row: &[syntax::Expression<'_>],
    ) -> Result<Vec<Expression>> {
        self.check_value_count(row.len(), columns)?;
        let mut values = Vec::with_capacity(row.len());
        for (&index, value) in columns.iter().zip(row) {
            let value = self.resolve_value(context, self.environment, index, value)?;
            values.push(Expression { value_type: value.value_type | ValueType::DYNAMIC, ..value });
        }
        Ok(values)
    }

    /// Resolves a query whose result columns are assigned to `columns`.
    fn resolve_assigned_query(
        &self,
        context: &mut Context<'_>,
        environment: Environment<'_>,
        columns: &[usize],
        query: &syntax::Query<'_>,
    ) -> Result<Query> {
        let mut query = resolve_stored_query(context, environment, query)?;
        self.check_value_count(query.get_column_count(), columns)?;
        for (position, &index) in columns.iter().enumerate() {
            for value in list_column_values(&mut query, position) {
                let column_type = self.table.columns[index].column_type;
                convert_stored_value(&mut context.inference, value, column_type)?;
            }
        }
        convert_group_keys(&context.inference, &mut query)?;
        Ok(query)
    }

    /// Resolves the whole value that is assigned to the column `index`.
    fn resolve_value(
        &self,
        context: &mut Context<'_>,
        environment: Environment<'_>,
        index: usize,
        value: &syntax::Expression<'_>,
    ) -> Result<Expression> {
        let mut value = match value.kind {
            Syntax::Default => return resolve_default(self.table, index),
            Syntax::Parameter(parameter) => {
                context.inference.parameters[parameter].use_count += 1;
                Expression::new(
                    ExpressionKind::Parameter(parameter),
                    Vec::new(),
                    ValueType::UNKNOWN,
                )
            }
            _ => resolve_expression(context, environment, value)?,
        };
        let column_type = self.table.columns[index].column_type;
        convert_stored_value(&mut context.inference, &mut value, column_type)?;
        Ok(value)
    }

    fn select_matched_rows(
        &self,
        context: &mut Context<'_>,
        change: &syntax::Change<'_>,
        ordering: &syntax::Ordering<'_>,
    ) -> Result<Selection> {
        let target = self.create_item(TableRows::All);
        let key = target.read_column(self.table.columns.len());
        let (bindings, from) = self.join_from_clause(context, target, &change.from)?;
        let scope = Scope::new(&bindings, self.environment);
        let select = Select::new(vec![key.into()], from);
        let (mut query, columns) = self.resolve_change(context, &scope, select, change)?;
        let mut sort_keys = SortKeys::new(&ordering.terms, false);
        sort_keys.resolve_terms(context, &scope)?;
        query.order_by = sort_keys.into_terms()?;
        resolve_limit(context, self.environment, ordering, &mut query)?;
        Ok((query, columns))
    }

    /// Joins `target` with the result of the FROM clause of an UPDATE. Inside that clause, `USING`
    /// never means the target, and a name means it only if no item has that name.
    fn join_from_clause(
        &self,
        context: &mut Context<'_>,
        target: Item,
        syntax: &[syntax::Join<'_>],
    ) -> Result<(Bindings, Vec<Join>)> {
        let FromClause { mut bindings, joins } = FromClause::from_item(target);
        let others = FromClause::resolve_items(context, self.environment, syntax)?;
        bindings.operands.extend(others.bindings.operands.iter().cloned());
        let whole_scope = Scope::new(&bindings, self.environment);
        let inner_scope = Scope::new(&others.bindings, whole_scope.get_environment());
        let scope = if syntax.len() > 1 { &inner_scope } else { &whole_scope };
        let mut other_joins =
            others.joins.resolve_conditions(context, scope.get_environment(), syntax)?;
        if syntax.len() > 1 {
            let mut group = Item::new(String::new(), Source::Joins(Vec::new()), [].into());
            bindings.operands.truncate(1);
            bindings.operands.push(Binding::from_nested(&group, &others.bindings)?);
            // Other joins associate with the target's, and SQLite plans them better without parentheses.
            if other_joins.iter().any(|join| join.kind.keeps_right_rows()) {
                group.source = Source::Joins(other_joins);
                other_joins = vec![group.into()];
            }
        }
        let mut joins = joins.into_unconditional();
        joins.append(&mut other_joins);
        Ok((bindings, joins))
    }

    /// Adds the assigned values and the condition of `change` to `select`.
    fn resolve_change(
        &self,
        context: &mut Context<'_>,
        scope: &Scope<'_>,
        mut select: Select,
        change: &syntax::Change<'_>,
    ) -> Result<Selection> {
        let environment = scope.get_environment();
        let mut values: Vec<(Vec<usize>, Expression)> = Vec::new();
        for syntax::Assignment { columns, value } in &change.assignments {
            let columns = columns.iter().map(|name| self.find_column(name));
            let columns = columns.collect::<Result<Vec<_>>>()?;
            // As in SQLite, the last assignment to a column wins.
            values.retain(|(earlier, _)| !earlier.iter().all(|index| columns.contains(index)));
            let row = match &value.kind {
                Syntax::Subquery(SubqueryKind::Scalar, query) if columns.len() > 1 => {
                    let query =
                        self.resolve_assigned_query(context, environment, &columns, query)?;
                    let kind = ExpressionKind::Subquery(SubqueryKind::Assignment, query.into());
                    values.push((columns, Expression::new(kind, Vec::new(), ValueType::UNKNOWN)));
                    continue;
                }
                Syntax::Operation(Operator::Row) => &value.operands,
                _ => std::slice::from_ref(value),
            };
            self.check_value_count(row.len(), &columns)?;
            for (index, value) in columns.into_iter().zip(row) {
                values.push((vec![index], self.resolve_value(context, environment, index, value)?));
            }
        }
        let (columns, values): (Vec<_>, Vec<_>) = values.into_iter().unzip();
        select.results.extend(values.into_iter().map(Output::from));
        select.filter = resolve_condition(context, environment, change.filter.as_ref())?;
        Ok((select.into(), columns.concat()))
    }

    fn resolve_upsert(
        &self,
        context: &mut Context<'_>,
        upsert: &syntax::Upsert<'_>,
    ) -> Result<Upsert> {
        let target = upsert.target.as_ref().map(|names| self.find_unique_key(names)).transpose()?;
        let Some(change) = &upsert.update else {
            return Ok(Upsert { target, update: None, assigned_columns: Vec::new() });
        };
        let (stored, mut excluded) =
            (self.create_item(TableRows::Bound), self.create_item(TableRows::Excluded));
        excluded.name = "excluded".into();
        let bindings = bind_row(&stored, &excluded);
        let scope = Scope::new(&bindings, self.environment);
        let select = Select::new(Vec::new(), vec![stored.into(), excluded.into()]);
        let (query, assigned_columns) = self.resolve_change(context, &scope, select, change)?;
        Ok(Upsert { target, update: Some(query), assigned_columns })
    }

    fn resolve_returning(
        &self,
        context: &mut Context<'_>,
        outputs: &[syntax::Output<'_>],
    ) -> Result<Query> {
        // PostgreSQL knows the row by its alias, and SQLite by the name of the table.
        let row = self.create_item(TableRows::Bound);
        let bindings = bind_row(&row, &Item { name: self.table.name.clone(), ..row.clone() });
        let results = resolve_results(context, &Scope::new(&bindings, self.environment), outputs)?;
        Ok(Select::new(results.into_outputs(), vec![row.into()]).into())
    }

    fn find_column(&self, name: &str) -> Result<usize> {
        let index = self.table.find_visible_column_index(name);
        index.ok_or_else(|| StatementError::UnknownColumn(format!("{}.{name}", self.table.name)))
    }

    fn find_distinct_columns(&self, names: &[Name<'_>]) -> Result<Vec<usize>> {
        let mut indexes = Vec::new();
        for name in names {
            let index = self.find_column(name)?;
            if indexes.contains(&index) {
                return Err(StatementError::Invalid(format!(
                    "column {name} is listed more than once"
                )));
            }
            indexes.push(index);
        }
        Ok(indexes)
    }

    fn find_unique_key(&self, names: &[Name<'_>]) -> Result<BTreeSet<ColumnId>> {
        let indexes = self.find_distinct_columns(names)?;
        let columns: Vec<_> = indexes.iter().map(|&index| self.table.columns[index].id).collect();
        if !self.table.is_unique_key(&columns) {
            let (names, table) = (names.join(", "), &self.table.name);
            return Err(StatementError::Invalid(format!(
                "ON CONFLICT ({names}) matches no PRIMARY KEY or UNIQUE constraint of {table}"
            )));
        }
        Ok(columns.into_iter().collect())
    }

    fn check_value_count(&self, value_count: usize, columns: &[usize]) -> Result<()> {
        let (column_count, table) = (columns.len(), &self.table.name);
        if value_count == column_count {
            return Ok(());
        }
        Err(StatementError::Invalid(format!(
            "the statement has {value_count} values for {column_count} columns of table {table}"
        )))
    }
}

/// Returns the bindings of `row`, and of `other` for names that are qualified with its name.
fn bind_row(row: &Item, other: &Item) -> Bindings {
    let mut operands = vec![Binding::new(row)];
    if !other.name.eq_ignore_ascii_case(&row.name) {
        operands.push_mut(Binding::new(other)).requires_qualifier = true;
    }
    Bindings { operands, ..Bindings::default() }
}
