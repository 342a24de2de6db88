//! The syntax tree, in which names are unquoted but not resolved. Only the resolver reads it.
//!
//! The types mirror those of [`crate::tree`], which documents the fields that they share.

use std::borrow::Cow;

use crate::{CompoundOperator, ConflictPolicy, Frame, JoinKind, Operator, SortTerm, SubqueryKind};

pub(crate) type Name<'a> = Cow<'a, str>;

pub(crate) enum Statement<'a> {
    Query(Box<Query<'a>>),
    Dml(Box<Dml<'a>>),
}

pub(crate) struct Dml<'a> {
    pub with: Vec<CommonTable<'a>>,
    pub table: Name<'a>,
    pub alias: Option<Name<'a>>,
    pub conflict_policy: ConflictPolicy,
    pub action: DmlAction<'a>,
    /// Empty without `RETURNING`.
    pub returning: Vec<Output<'a>>,
    pub ordering: Ordering<'a>,
}

pub(crate) enum DmlAction<'a> {
    Insert(Insert<'a>),
    Update(Change<'a>),
    Delete(Change<'a>),
}

pub(crate) struct Insert<'a> {
    pub columns: Option<Vec<Name<'a>>>,
    /// `None` for `DEFAULT VALUES`.
    pub source: Option<Box<Query<'a>>>,
    pub upserts: Vec<Upsert<'a>>,
}

pub(crate) struct Upsert<'a> {
    pub target: Option<Vec<Name<'a>>>,
    pub update: Option<Change<'a>>,
}

/// The clauses of an UPDATE, of a DELETE or of the update of an upsert.
#[derive(Default)]
pub(crate) struct Change<'a> {
    pub assignments: Vec<Assignment<'a>>,
    pub from: Vec<Join<'a>>,
    pub filter: Option<Expression<'a>>,
}

pub(crate) struct Assignment<'a> {
    pub columns: Vec<Name<'a>>,
    pub value: Expression<'a>,
}

#[derive(Default)]
pub(crate) struct Query<'a> {
    pub with: Vec<CommonTable<'a>>,
    pub arms: Vec<Arm<'a>>,
    pub operators: Vec<CompoundOperator>,
    pub ordering: Ordering<'a>,
}

/// `ORDER BY` and `LIMIT`.
#[derive(Default)]
pub(crate) struct Ordering<'a> {
    pub terms: Vec<SortTerm<Expression<'a>>>,
    pub limit: Option<Box<Expression<'a>>>,
    pub offset: Option<Box<Expression<'a>>>,
}

pub(crate) struct CommonTable<'a> {
    pub name: Name<'a>,
    /// Empty without a column list.
    pub column_names: Vec<Name<'a>>,
    pub is_materialized: Option<bool>,
    pub query: Box<Query<'a>>,
}

pub(crate) enum Arm<'a> {
    Select(Box<Select<'a>>),
    Values(Vec<Vec<Expression<'a>>>),
}

#[derive(Default)]
pub(crate) struct Select<'a> {
    pub is_distinct: bool,
    pub results: Vec<Output<'a>>,
    pub from: Vec<Join<'a>>,
    pub filter: Option<Expression<'a>>,
    pub group_by: Vec<Expression<'a>>,
    pub having: Option<Expression<'a>>,
    pub windows: Vec<(Name<'a>, Box<Window<'a>>)>,
}

pub(crate) enum Output<'a> {
    /// `*` or `table.*`.
    Star(Option<(Name<'a>, usize)>),
    Expression {
        expression: Expression<'a>,
        alias: Option<Name<'a>>,
        text: &'a str,
    },
}

pub(crate) struct Join<'a> {
    pub kind: JoinKind,
    pub source: Source<'a>,
    pub alias: Option<Name<'a>>,
    /// The new names of the first columns.
    pub column_names: Vec<Name<'a>>,
    pub constraint: Option<JoinConstraint<'a>>,
}

pub(crate) enum JoinConstraint<'a> {
    On(Box<Expression<'a>>),
    Using(Vec<Name<'a>>),
    Natural,
}

pub(crate) enum Source<'a> {
    /// A name with a schema is never that of a common table.
    Named {
        name: Name<'a>,
        /// The byte offset of the name in the text.
        offset: usize,
        has_schema: bool,
        arguments: Option<Vec<Expression<'a>>>,
    },
    Subquery(Box<Query<'a>>),
    Joins(Vec<Join<'a>>),
    /// A subquery that can read the items before it.
    Lateral(Box<Query<'a>>),
    /// `unnest(...)`.
    Arrays {
        arrays: Vec<Expression<'a>>,
        has_ordinality: bool,
        /// Whether the calls were written as result columns.
        is_from_results: bool,
    },
}

pub(crate) struct Expression<'a> {
    pub kind: ExpressionKind<'a>,
    pub operands: Vec<Expression<'a>>,
}

pub(crate) enum ExpressionKind<'a> {
    Null,
    Default,
    Number(&'a str),
    Text(Cow<'a, str>),
    Blob(&'a str),
    Parameter(usize),
    Column(Box<ColumnName<'a>>),
    Operation(Operator),
    Collate(Name<'a>),
    Call(Box<Call<'a>>),
    Subquery(SubqueryKind, Box<Query<'a>>),
}

pub(crate) struct ColumnName<'a> {
    pub table: Option<Name<'a>>,
    pub name: Name<'a>,
    /// The byte offsets of `table` and `name` in the text.
    pub table_offset: usize,
    pub offset: usize,
    /// Only a name without quotes can be `TRUE` or `FALSE`.
    pub is_quoted: bool,
}

#[derive(Default)]
pub(crate) struct Call<'a> {
    pub name: Name<'a>,
    pub is_distinct: bool,
    pub order_by: Vec<SortTerm<Expression<'a>>>,
    pub filter: Option<Expression<'a>>,
    pub window: Option<Box<Window<'a>>>,
}

#[derive(Default)]
pub(crate) struct Window<'a> {
    /// The named window that this one extends.
    pub base: Option<Name<'a>>,
    pub partition_by: Vec<Expression<'a>>,
    pub order_by: Vec<SortTerm<Expression<'a>>>,
    pub frame: Option<Frame<Expression<'a>>>,
}

impl<'a> Expression<'a> {
    pub fn from_operator(operator: Operator, operands: Vec<Self>) -> Self {
        Self { kind: ExpressionKind::Operation(operator), operands }
    }

    pub fn from_call(name: Name<'a>, operands: Vec<Self>) -> Self {
        Self { kind: ExpressionKind::Call(Call { name, ..Call::default() }.into()), operands }
    }

    /// Returns the column `name` without a table.
    pub fn from_column(name: String) -> Self {
        let column = ColumnName {
            table: None,
            name: name.into(),
            table_offset: 0,
            offset: 0,
            is_quoted: true,
        };
        ExpressionKind::Column(column.into()).into()
    }

    /// Returns whether this calls `name`, and has no clauses.
    pub fn is_call_of(&self, name: &str) -> bool {
        matches!(&self.kind, ExpressionKind::Call(call) if call.name.eq_ignore_ascii_case(name)
            && !call.is_distinct && call.order_by.is_empty() && call.filter.is_none() && call.window.is_none())
    }

    /// Returns the expression inside any collations and planner hints.
    pub fn skip_modifiers(&self) -> &Self {
        let is_hint = |name: &str| {
            ["likely", "unlikely", "likelihood"].iter().any(|hint| name.eq_ignore_ascii_case(hint))
        };
        match (&self.kind, self.operands.first()) {
            (ExpressionKind::Collate(_), Some(operand)) => operand.skip_modifiers(),
            (ExpressionKind::Call(call), Some(operand)) if is_hint(&call.name) => {
                operand.skip_modifiers()
            }
            _ => self,
        }
    }
}

impl<'a> From<ExpressionKind<'a>> for Expression<'a> {
    fn from(kind: ExpressionKind<'a>) -> Self {
        Self { kind, operands: Vec::new() }
    }
}

impl<'a> From<Source<'a>> for Join<'a> {
    fn from(source: Source<'a>) -> Self {
        Self {
            kind: JoinKind::Inner,
            source,
            alias: None,
            column_names: Vec::new(),
            constraint: None,
        }
    }
}
