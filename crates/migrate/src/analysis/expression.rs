//! Converts expressions to terms, and refuses those that read the clock or a random source.

use anabranch_frontend::{
    Call, Expression, ExpressionKind, FrameUnit, JSON_COLLATION, NodeId, Operator, Query, SortTerm,
    SubqueryKind, ValueType,
};

use super::Usage;
use super::functions::{FunctionKind, check_date_arguments, classify_function};
use super::query::Analyzer;
use super::term::{Item, ItemColumn, RelationColumn, RowFunction, Term, TermKind};
use super::variation::{COLLATION_CAUSE, COLLATION_HINT, JSON_TIE_CAUSE, JSON_TIE_HINT};
use crate::{MigrateError, Result};

impl Analyzer<'_> {
    pub fn analyze_expressions<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expression>,
    ) -> Result<Vec<Term>> {
        expressions.into_iter().map(|expression| self.analyze_expression(expression)).collect()
    }

    pub fn analyze_expression(&mut self, expression: &Expression) -> Result<Term> {
        self.create_term(expression, false)
    }

    pub fn analyze_order(&mut self, terms: &[SortTerm<Expression>]) -> Result<Vec<Term>> {
        terms.iter().map(|term| self.create_term(&term.expression, true)).collect()
    }

    /// Only a compared or sorted expression `allows_collation`. Elsewhere a collation could make
    /// different values tie for `min`, `GROUP BY` or `DISTINCT`.
    fn create_term(&mut self, expression: &Expression, allows_collation: bool) -> Result<Term> {
        use Operator::{Glob, Like, Regexp};
        let kind = match &expression.kind {
            ExpressionKind::Null => TermKind::Null,
            ExpressionKind::Boolean(value) => TermKind::Literal(value.to_string().into()),
            ExpressionKind::Number(text) | ExpressionKind::Blob(text) => {
                TermKind::Literal(text.clone())
            }
            ExpressionKind::Text(text) => TermKind::Text(text.clone()),
            ExpressionKind::Operation(operator) => TermKind::Operation(*operator),
            ExpressionKind::Collate(name) if allows_collation => TermKind::Collate(name.clone()),
            ExpressionKind::Collate(name) if &**name == JSON_COLLATION => {
                return Err(MigrateError::nondeterministic(JSON_TIE_CAUSE, JSON_TIE_HINT));
            }
            ExpressionKind::Collate(_) => {
                return Err(MigrateError::nondeterministic(COLLATION_CAUSE, COLLATION_HINT));
            }
            ExpressionKind::Parameter(_) => return Err(MigrateError::unsupported("a parameter")),
            ExpressionKind::Column(column) => {
                return self.read_column(ItemColumn {
                    item: self.find_item(column.item),
                    index: column.index,
                });
            }
            ExpressionKind::Alias { select, index } => {
                let scope = self.scopes.iter().rfind(|scope| scope.select == Some(*select));
                let Some(term) = scope.and_then(|scope| scope.core.outputs.get(*index)) else {
                    return self.create_term(&expression.operands[0], false);
                };
                self.read_columns.extend(term.list_columns());
                return Ok(term.clone());
            }
            ExpressionKind::Call(call) => return self.analyze_call(call, expression),
            ExpressionKind::Subquery(kind, query) => return self.analyze_subquery(*kind, query),
            ExpressionKind::Position(_) => unreachable!("only a compound query has positions"),
        };
        let compares = matches!(kind, TermKind::Operation(operator)
            if operator.is_comparison() || matches!(operator, Like | Glob | Regexp));
        let mut operands = Vec::with_capacity(expression.operands.len());
        for operand in &expression.operands {
            operands.push(self.create_term(operand, compares)?);
        }
        Ok(Term::new(kind, operands, expression.value_type))
    }

    /// Returns the index of the innermost item with the ID `id`.
    pub fn find_item(&self, id: NodeId) -> usize {
        let items =
            self.scopes.iter().rev().flat_map(|it| it.core.item_ids.iter().zip(&it.core.items));
        let mut matches = items.filter(|(item_id, _)| **item_id == id);
        *matches.next().expect("a resolved column belongs to an enclosing SELECT").1
    }

    pub fn get_column(&self, column: ItemColumn) -> &RelationColumn {
        &self.items[column.item].relation.columns[column.index]
    }

    fn create_column_term(&self, column: ItemColumn) -> Term {
        let RelationColumn { value_type, has_collation, .. } = *self.get_column(column);
        Term { kind: TermKind::Column(column), operands: Vec::new(), value_type, has_collation }
    }

    #[inline(never)]
    fn read_column(&mut self, column: ItemColumn) -> Result<Term> {
        let RelationColumn { name, is_unstable, origin, .. } = self.get_column(column);
        if *is_unstable {
            let cause = format!(
                "the column {name} of json_each() and json_tree() differs between SQLite releases"
            );
            return Err(MigrateError::nondeterministic(cause, "use key or fullkey"));
        }
        if let Some((reference, column)) = *origin {
            self.references[reference].read_columns.insert(column);
        }
        self.read_columns.push(column);
        Ok(self.create_column_term(column))
    }

    /// Returns the columns that satisfy `filter` among those read since `read_columns[first]`.
    pub fn list_reads_since(
        &self,
        first: usize,
        filter: impl Fn(&ItemColumn) -> bool,
    ) -> Vec<Term> {
        let columns: std::collections::BTreeSet<_> =
            self.read_columns[first..].iter().copied().filter(filter).collect();
        columns.into_iter().map(|column| self.create_column_term(column)).collect()
    }

    /// Returns the term of the one result column, or a row value of all of them.
    #[inline(never)]
    fn analyze_subquery(&mut self, kind: SubqueryKind, query: &Query) -> Result<Term> {
        let usage = match kind {
            SubqueryKind::Scalar | SubqueryKind::Assignment => Usage::Scalar,
            SubqueryKind::Exists => Usage::Existence,
            SubqueryKind::Set => Usage::Membership,
        };
        let (first_read, outer_item_count) = (self.read_columns.len(), self.items.len());
        let mut relation = self.analyze_query(query, usage)?;
        if kind == SubqueryKind::Exists {
            let mut column = RelationColumn { value_type: ValueType::TRUTH, ..Default::default() };
            column.variation.depends_on_other_rows =
                relation.columns[0].variation.depends_on_other_rows;
            relation.columns = vec![column];
        }
        let operands = self.list_reads_since(first_read, |column| column.item < outer_item_count);
        if kind == SubqueryKind::Set && operands.is_empty() && relation.columns[0].is_non_null {
            self.non_null_sets.extend(query.get_select().map(|select| select.id));
        }
        let item = self.items.len();
        let mut terms: Vec<_> = (relation.columns.iter().enumerate())
            .map(|(index, column)| Term {
                kind: TermKind::Subquery(ItemColumn { item, index }),
                operands: operands.clone(),
                value_type: column.value_type,
                has_collation: false,
            })
            .collect();
        self.items.push(Item { relation, ..Item::default() });
        Ok(match terms.len() {
            1 => terms.remove(0),
            _ => Term::new(TermKind::Operation(Operator::Row), terms, ValueType::empty()),
        })
    }

    #[inline(never)]
    fn analyze_call(&mut self, call: &Call, expression: &Expression) -> Result<Term> {
        let kind = classify_function(&call.name, expression.operands.len())?;
        let mut operands = self.analyze_expressions(&expression.operands)?;
        let has_collation = operands.iter().any(|argument| argument.has_collation);
        if let FunctionKind::Date(time_index) = kind {
            check_date_arguments(&call.name, operands.get(time_index..).unwrap_or_default())?;
        }
        let kind = match kind {
            FunctionKind::Scalar | FunctionKind::Date(_) => {
                TermKind::Function(call.name.as_str().into())
            }
            _ => self.analyze_row_function(call, kind, &mut operands)?,
        };
        Ok(Term { kind, operands, value_type: expression.value_type, has_collation })
    }

    /// Appends the clauses of an aggregate or window function to its arguments, `operands`.
    #[inline(never)]
    fn analyze_row_function(
        &mut self,
        call: &Call,
        kind: FunctionKind,
        operands: &mut Vec<Term>,
    ) -> Result<TermKind> {
        let (partition_by, order_by, frame) = match &call.window {
            Some(window) => (&window.partition_by[..], &window.order_by, window.frame.as_ref()),
            None => (&[][..], &call.order_by, None),
        };
        let function = Box::new(RowFunction {
            name: call.name.clone(),
            kind,
            is_distinct: call.is_distinct,
            argument_count: operands.len(),
            partition_count: partition_by.len(),
            directions: order_by.iter().map(|it| (it.is_descending, it.has_nulls_first)).collect(),
            has_row_frame: frame.is_some_and(|frame| frame.unit == FrameUnit::Rows),
            frame_label: format!("{frame:?}"),
        });
        let offsets = frame.iter().flat_map(|it| &it.bounds).filter_map(|it| it.offset.as_ref());
        operands.extend(self.analyze_expressions(partition_by)?);
        operands.extend(self.analyze_order(order_by)?);
        operands.extend(self.analyze_expressions(call.filter.iter().chain(offsets))?);
        if call.window.is_some() {
            return Ok(TermKind::Window(function));
        }
        let columns: Vec<_> = operands.iter().flat_map(Term::list_columns).collect();
        let items = &self.get_core().items;
        if !columns.is_empty() && !columns.iter().any(|column| items.contains(&column.item)) {
            return Err(MigrateError::unsupported(
                "an aggregate over only the columns of an enclosing query",
            ));
        }
        Ok(TermKind::Aggregate(function))
    }
}
