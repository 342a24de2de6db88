//! The names that are visible at one position in a statement.

use std::cell::Cell;

use super::bindings::{Bindings, format_column_name};
use super::common_tables::WithClause;
use super::context::{Budget, Size};
use crate::syntax::{self, ColumnName, Name};
use crate::{Expression, ExpressionKind, NodeId, Output, Result, StatementError, ValueType};

/// The innermost scope and the innermost `WITH` clause, each of which links to the enclosing ones.
#[derive(Clone, Copy, Default)]
pub(super) struct Environment<'e> {
    pub scope: Option<&'e Scope<'e>>,
    pub with: Option<&'e WithClause<'e>>,
}

/// What one clause of a SELECT can refer to.
#[derive(Clone, Copy)]
pub(super) struct Scope<'e> {
    pub bindings: &'e Bindings,
    /// Absent in the result columns themselves.
    pub results: Option<&'e Results>,
    pub windows: &'e [(Name<'e>, Box<syntax::Window<'e>>)],
    pub allows_aggregate: bool,
    pub allows_window: bool,
    pub outer: Environment<'e>,
}

/// The result columns of a SELECT, as its other clauses see them.
pub(super) struct Results {
    pub select: NodeId,
    pub columns: Vec<ResultColumn>,
    pub is_referenced: Cell<bool>,
}

pub(super) struct ResultColumn {
    pub output: Output,
    /// Whether its name is an alias, which is also true of the columns of `*`.
    pub has_alias: bool,
    pub is_from_star: bool,
    pub has_aggregate: bool,
    pub has_window: bool,
    pub size: Size,
}

impl Results {
    pub fn find_alias(&self, name: &str) -> Option<usize> {
        let is_match = |column: &ResultColumn| {
            column.has_alias && column.output.name.eq_ignore_ascii_case(name)
        };
        self.columns.iter().position(is_match)
    }

    pub fn into_outputs(self) -> Vec<Output> {
        self.columns.into_iter().map(|column| column.output).collect()
    }
}

impl<'e> Scope<'e> {
    /// Returns a scope that has only columns.
    pub fn new(bindings: &'e Bindings, outer: Environment<'e>) -> Self {
        let (allows_aggregate, allows_window) = (false, false);
        Self { bindings, results: None, windows: &[], allows_aggregate, allows_window, outer }
    }

    pub fn get_environment(&self) -> Environment<'_> {
        Environment { scope: Some(self), with: self.outer.with }
    }

    /// Returns the expression that stands for the column `index` of `results`.
    pub fn read_result(
        &self,
        budget: &mut Budget,
        results: &Results,
        index: usize,
    ) -> Result<Expression> {
        let ResultColumn { output, has_aggregate, has_window, size, .. } = &results.columns[index];
        if *has_aggregate && !self.allows_aggregate || *has_window && !self.allows_window {
            let kind = if *has_window { "window function" } else { "aggregate" };
            let message = format!("misuse of aliased {kind} {}", output.name);
            return Err(StatementError::Invalid(message));
        }
        budget.add_subtree(*size)?;
        results.is_referenced.set(true);
        let kind = ExpressionKind::Alias { select: results.select, index };
        Ok(Expression::new(kind, vec![output.expression.clone()], output.expression.value_type))
    }
}

impl<'e> Environment<'e> {
    /// Returns the scopes from the innermost to the outermost.
    pub fn list_scopes(self) -> impl Iterator<Item = &'e Scope<'e>> {
        std::iter::successors(self.scope, |scope| scope.outer.scope)
    }

    /// Returns how many names each scope has resolved. A later call shows which were used meanwhile.
    pub fn list_reference_counts(self) -> Vec<usize> {
        self.list_scopes().map(|scope| scope.bindings.reference_count.get()).collect()
    }

    /// Resolves a name in the innermost scope that has it. There, a column hides an alias.
    pub fn resolve_column(self, budget: &mut Budget, column: &ColumnName<'_>) -> Result<Output> {
        let (table, name) = (column.table.as_deref(), &*column.name);
        for (level, scope) in self.list_scopes().enumerate() {
            let mut found = scope.bindings.find_column(table, name)?;
            if let (None, None, Some(results)) = (&found, table, scope.results)
                && let Some(index) = results.find_alias(name)
            {
                let scope = Scope { allows_window: scope.allows_window && level == 0, ..*scope };
                let expression = scope.read_result(budget, results, index)?;
                found = Some(Output { name: name.to_owned(), expression });
            }
            if let Some(output) = found {
                scope.bindings.reference_count.update(|count| count + 1);
                return Ok(output);
            }
        }
        let is_true = name.eq_ignore_ascii_case("true");
        if table.is_some() || column.is_quoted || !is_true && !name.eq_ignore_ascii_case("false") {
            let mut name = format_column_name(table, name);
            if table.is_none() && column.is_quoted {
                name = format!("\"{name}\" - should this be a string literal in single-quotes?");
            }
            return Err(StatementError::UnknownColumn(name));
        }
        let kind = ExpressionKind::Boolean(is_true);
        let expression = Expression::new(kind, Vec::new(), ValueType::TRUTH);
        Ok(Output { name: name.to_owned(), expression })
    }
}
