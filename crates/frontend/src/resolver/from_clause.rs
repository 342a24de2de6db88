//! Resolves a FROM clause.
//!
//! That takes two steps. The items come first. ON conditions and the arguments of table-valued
//! functions follow with the WHERE clause, because they can refer to every item and to aliases.

use super::bindings::{Binding, Bindings, make_names_unique, merge_columns};
use super::common_tables::{resolve_common_table, resolve_view};
use super::context::{Context, Definition, Size};
use super::environment::{Environment, Scope};
use super::expression::{resolve_condition, resolve_expressions};
use super::query::resolve_query;
use crate::limits::{MAX_EXPRESSION_DEPTH, MAX_LIST_LENGTH, check_limit};
use crate::parser::UNNEST_FUNCTION;
use crate::syntax::{self, JoinConstraint};
use crate::typing::{create_arrays_item, create_lateral_item, create_operation};
use crate::{
    Expression, Item, Join, JoinKind, Operator, Result, SOURCE_TABLE, Source, StatementError,
    TableRows,
};

/// A FROM clause after the first step.
#[derive(Default)]
pub(super) struct FromClause {
    pub bindings: Bindings,
    pub joins: IncompleteJoins,
}

/// Joins that lack their ON conditions and function arguments.
#[derive(Default)]
pub(super) struct IncompleteJoins(Vec<Join>);

impl FromClause {
    pub fn from_item(item: Item) -> Self {
        let bindings = Bindings { operands: vec![Binding::new(&item)], ..Bindings::default() };
        Self { bindings, joins: IncompleteJoins(vec![item.into()]) }
    }

    /// Resolves the items of `joins` and their `USING` columns. Only `LATERAL` and `unnest` see other items.
    pub fn resolve_items(
        context: &mut Context<'_>,
        outer: Environment<'_>,
        joins: &[syntax::Join<'_>],
    ) -> Result<Self> {
        let has_right_join = joins.iter().any(|join| join.kind.keeps_right_rows());
        let mut clause = Self::default();
        for join in joins {
            let (item, mut binding) = resolve_item(context, outer, &clause.bindings, join)?;
            context.budget.add_subtree(Size::from_node_count(1))?;
            binding.join_kind = join.kind;
            let left = &clause.bindings.operands;
            let condition = resolve_using(context, left, &mut binding, join, has_right_join)?;
            clause.bindings.operands.push(binding);
            clause.joins.0.push(Join { kind: join.kind, item, condition });
        }
        check_merged_collations(&clause.joins.0)?;
        Ok(clause)
    }
}

impl IncompleteJoins {
    /// Returns the joins of a clause that came from [`FromClause::from_item`].
    pub fn into_unconditional(self) -> Vec<Join> {
        self.0
    }

    /// Takes the second step for `syntax`, from which these joins came.
    pub fn resolve_conditions(
        mut self,
        context: &mut Context<'_>,
        environment: Environment<'_>,
        syntax: &[syntax::Join<'_>],
    ) -> Result<Vec<Join>> {
        for (join, syntax) in self.0.iter_mut().zip(syntax) {
            if let Some(JoinConstraint::On(condition)) = &syntax.constraint {
                join.condition = resolve_condition(context, environment, Some(condition))?;
            }
            if let syntax::Source::Named { name, arguments: Some(written), .. } = &syntax.source {
                let Source::Function { arguments, .. } = &mut join.item.source else {
                    return Err(StatementError::Invalid(format!("'{name}' is not a function")));
                };
                *arguments = resolve_expressions(context, environment, written)?;
            }
        }
        Ok(self.0)
    }
}

fn resolve_item(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    left: &Bindings,
    join: &syntax::Join<'_>,
) -> Result<(Item, Binding)> {
    let (left_scope, mut names) = (Scope::new(left, outer), Vec::new());
    let mut item = match &join.source {
        syntax::Source::Named { name, has_schema, .. } => {
            let environment = if *has_schema { Environment::default() } else { outer };
            resolve_named_item(context, environment, name)?
        }
        syntax::Source::Subquery(query) => {
            let query = resolve_query(context, outer, query)?;
            let columns = make_names_unique(query.list_columns());
            Item::new(String::new(), Source::Subquery(query.into()), columns)
        }
        syntax::Source::Lateral(query) => {
            let query = resolve_query(context, left_scope.get_environment(), query)?;
            names = query.list_columns().into_iter().map(|column| column.name).collect();
            create_lateral_item(query)?
        }
        syntax::Source::Arrays { arrays, has_ordinality, .. } => {
            let name = join.alias.as_deref().filter(|_| arrays.len() == 1);
            names = vec![name.unwrap_or(UNNEST_FUNCTION).to_owned(); arrays.len()];
            let arrays = resolve_expressions(context, left_scope.get_environment(), arrays)?;
            create_arrays_item(&mut context.inference, arrays, *has_ordinality)?
        }
        syntax::Source::Joins(_) if !join.column_names.is_empty() => {
            return Err(StatementError::Unsupported("a list of columns for joins".into()));
        }
        syntax::Source::Joins(joins) => {
            let alias = join.alias.as_deref().unwrap_or_default();
            return context
                .enter_node(Size::QUERY, |context| resolve_group(context, outer, joins, alias));
        }
    };
    context.occurrences.record_item(join, &item);
    context.inference.record_item(&item);
    if let Some(alias) = &join.alias {
        item.name = alias.to_string();
    }
    let mut binding = Binding::new(&item);
    binding.rename_columns(&names)?;
    binding.rename_columns(&join.column_names)?;
    if let syntax::Source::Arrays { is_from_results: true, .. } = join.source {
        binding.hide_columns();
    }
    Ok((item, binding))
}

/// Resolves joins in parentheses, whose conditions cannot see the items outside them.
fn resolve_group(
    context: &mut Context<'_>,
    outer: Environment<'_>,
    syntax: &[syntax::Join<'_>],
    alias: &str,
) -> Result<(Item, Binding)> {
    let FromClause { bindings, joins } = FromClause::resolve_items(context, outer, syntax)?;
    let scope = Scope::new(&bindings, outer);
    let joins = joins.resolve_conditions(context, scope.get_environment(), syntax)?;
    let item = Item::new(alias.to_owned(), Source::Joins(joins), [].into());
    let binding = Binding::from_nested(&item, &bindings)?;
    let column_count = binding.list_visible_columns().count();
    check_limit("number of columns of joins in parentheses", column_count, MAX_LIST_LENGTH)?;
    context.budget.add_subtree(Size::from_node_count(column_count)).map(|()| (item, binding))
}

/// Resolves the name of a common table, a table, a view or a table-valued function, in this order.
fn resolve_named_item(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    written_name: &str,
) -> Result<Item> {
    let (catalog, name) = (context.catalog, written_name.to_ascii_lowercase());
    let create_item =
        |Definition { source, columns, .. }| Item::new(written_name.to_owned(), source, columns);
    let source_table = catalog.source_table.filter(|_| name == SOURCE_TABLE);
    if let Some(definition) = resolve_common_table(context, environment, &name)? {
        Ok(create_item(definition))
    } else if let Some(table) = catalog.schema.find_table(&name) {
        let list_columns = || Item::from_table(table, TableRows::All).columns;
        let columns = context.table_columns.entry(table.id).or_insert_with(list_columns).clone();
        Ok(Item::new(table.name.clone(), Source::Table(table.clone(), TableRows::All), columns))
    } else if let Some(view) = catalog.schema.find_view(&name) {
        resolve_view(context, view).map(create_item)
    } else if let Some(table) = source_table.and_then(|table| catalog.schema.get_table(table)) {
        Ok(Item { name, ..Item::from_table(table, TableRows::Source) })
    } else if let Some(columns) = catalog.find_function(&name) {
        let unqualified = written_name.rsplit('.').next().unwrap_or_default().to_owned();
        Ok(Item::new(unqualified, Source::Function { name, arguments: Vec::new() }, columns.into()))
    } else {
        Err(StatementError::UnknownTable(written_name.to_owned()))
    }
}

/// Records the `USING` or `NATURAL` columns of `join` in `right`, and returns their equalities.
fn resolve_using(
    context: &mut Context<'_>,
    left: &[Binding],
    right: &mut Binding,
    join: &syntax::Join<'_>,
    has_right_join: bool,
) -> Result<Option<Expression>> {
    let includes_hidden = matches!(join.constraint, Some(JoinConstraint::Using(_)));
    let list_inputs = |name: &str| -> Vec<_> {
        let find_input =
            |binding| Some((binding, Binding::find_column(binding, name, includes_hidden)?));
        left.iter().filter_map(find_input).collect()
    };
    right.merged_names = match &join.constraint {
        Some(JoinConstraint::Using(names)) => names.iter().map(|name| name.to_string()).collect(),
        Some(JoinConstraint::Natural) => {
            let names = right.list_visible_columns().map(|(_, column)| &column.name);
            names.filter(|name| !list_inputs(name).is_empty()).cloned().collect()
        }
        _ => return Ok(None),
    };
    check_limit("number of columns to join on", right.merged_names.len(), MAX_EXPRESSION_DEPTH)?;
    let mut condition = None;
    for name in &right.merged_names {
        // Only beside a RIGHT JOIN can the first input be NULL where a later one is not.
        let mut inputs = list_inputs(name);
        inputs.truncate(if has_right_join { usize::MAX } else { 1 });
        let right_column = right.find_column(name, includes_hidden).filter(|_| !inputs.is_empty());
        let Some(right_column) = right_column else {
            let message = format!("cannot join using column {name}, which is not in both tables");
            return Err(StatementError::Invalid(message));
        };
        if !inputs[1..].iter().all(|(binding, _)| binding.merges_column(name)) {
            return Err(StatementError::Invalid(format!("ambiguous reference to {name} in USING")));
        }
        context.budget.add_subtree(Size::from_node_count(inputs.len()))?;
        let left_column = merge_columns(inputs.into_iter().map(|(_, column)| column).collect());
        let inference = &mut context.inference;
        let equality =
            create_operation(inference, Operator::Equal, vec![left_column, right_column])?;
        condition = Some(match condition {
            Some(earlier) => create_operation(inference, Operator::And, vec![earlier, equality])?,
            None => equality,
        });
    }
    Ok(condition)
}

/// Refuses a `USING` column with a collation where [`Operator::MergedColumn`] would lose it. The
/// conditions of `joins` are only those of `USING`.
fn check_merged_collations(joins: &[Join]) -> Result<()> {
    let has_merged_column = |join: &Join| {
        join.kind == JoinKind::Full || join.kind == JoinKind::Right && joins.len() > 2
    };
    let mut conditions = joins.iter().flat_map(|join| &join.condition);
    if joins.iter().any(has_merged_column) && conditions.any(|using| using.has_collation(joins)) {
        let subject =
            "USING or NATURAL on a column with COLLATE in a FULL or RIGHT JOIN (write ON)";
        return Err(StatementError::Unsupported(subject.into()));
    }
    Ok(())
}
