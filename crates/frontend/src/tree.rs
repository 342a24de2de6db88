//! The resolved tree: a statement in which no name is left to interpret.
//!
//! A column is a FROM item's ID and an index. `*`, `USING`, `NATURAL`, named windows and `DEFAULT`
//! are expanded, and each conversion that a comparison needs is a node. There is no `WITH` clause,
//! because an item holds its common table. A subtree therefore keeps its meaning wherever a rewrite
//! moves it, as long as the items that it refers to enclose it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anabranch_table::{ColumnId, TableSchema};

use crate::operators::{CompoundOperator, Frame, JoinKind, Operator, SortTerm, SubqueryKind};
use crate::{ConflictPolicy, DmlVerb, ValueType};

/// Identifies an [`Item`], a [`Select`] or a [`CommonTable`]. Printed SQL does not depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(u64);

impl NodeId {
    /// Returns an ID that no other node of this process has.
    pub fn allocate() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_ID.fetch_add(1, Ordering::Relaxed))
    }
}

/// An INSERT, UPDATE or DELETE, as the queries that compute its writes.
#[derive(Clone, Debug)]
pub struct Mutation {
    /// The operation.
    pub verb: DmlVerb,
    /// The target.
    pub table: Arc<TableSchema>,
    /// The `OR ...` clause.
    pub conflict_policy: ConflictPolicy,
    /// For INSERT, yields the value of each assigned column for each new row. For UPDATE and DELETE
    /// it is one SELECT whose first item is the target, and yields the encoded key of a matched row
    /// and then those values. With `UPDATE ... FROM`, it yields a row once for each match.
    pub selection: Query,
    /// The index in `table` of each value. If an index repeats, its last value counts.
    pub assigned_columns: Vec<usize>,
    /// The `ON CONFLICT` clauses in order.
    pub upserts: Vec<Upsert>,
    /// A query over the written row, which is a [`TableRows::Bound`] item.
    pub returning: Option<Query>,
}

/// One `ON CONFLICT` clause.
#[derive(Clone, Debug)]
pub struct Upsert {
    /// The columns of a unique key, or `None` for any key.
    pub target: Option<BTreeSet<ColumnId>>,
    /// A query over the stored and the excluded row that yields the new values, or no row if the
    /// update's WHERE is false. It is `None` for `DO NOTHING`.
    pub update: Option<Query>,
    /// As [`Mutation::assigned_columns`], for the values of `update`.
    pub assigned_columns: Vec<usize>,
}

/// One or more arms with their order and limit.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    /// At least one arm. All have the same number of columns.
    pub arms: Vec<Arm>,
    /// The operator before each arm but the first. Operators apply from left to right.
    pub operators: Vec<CompoundOperator>,
    /// With several arms, each term is an [`ExpressionKind::Position`], possibly with a collation.
    pub order_by: Vec<SortTerm<Expression>>,
    /// The largest number of rows.
    pub limit: Option<Box<Expression>>,
    /// The number of skipped rows. It requires a `limit`.
    pub offset: Option<Box<Expression>>,
}

/// An operand of a compound query.
#[derive(Clone, Debug, PartialEq)]
pub enum Arm {
    /// `SELECT ...`.
    Select(Box<Select>),
    /// `VALUES ...`, with at least one row.
    Values(Vec<Vec<Expression>>),
}

/// A SELECT without its order and limit.
#[derive(Clone, Debug, PartialEq)]
pub struct Select {
    /// What [`ExpressionKind::Alias`] refers to.
    pub id: NodeId,
    /// Whether it has `DISTINCT`.
    pub is_distinct: bool,
    /// Whether it has `GROUP BY`, or a result with an aggregate over its rows.
    pub is_aggregate: bool,
    /// Whether an [`ExpressionKind::Alias`] refers to it.
    pub has_alias_references: bool,
    /// The result columns.
    pub results: Vec<Output>,
    /// The FROM clause. Joins apply from left to right.
    pub from: Vec<Join>,
    /// The WHERE condition.
    pub filter: Option<Expression>,
    /// The `GROUP BY` terms.
    pub group_by: Vec<Expression>,
    /// The HAVING condition.
    pub having: Option<Expression>,
}

/// A result column of a [`Select`].
#[derive(Clone, Debug, PartialEq)]
pub struct Output {
    /// The alias, the column name or the text of the expression.
    pub name: String,
    /// The value.
    pub expression: Expression,
}

/// An item, and how it is joined with the items before it.
#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    /// [`JoinKind::Inner`] for the first item.
    pub kind: JoinKind,
    /// The right operand.
    pub item: Item,
    /// The ON condition, or the equalities of `USING` or `NATURAL`. The first item has none.
    pub condition: Option<Expression>,
}

/// One occurrence of a table, or of anything else that has rows, in a FROM clause.
#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    /// What a [`ColumnReference`] refers to.
    pub id: NodeId,
    /// The alias or table name, for query plans and messages. It may be empty or repeat.
    pub name: String,
    /// Where the rows come from.
    pub source: Source,
    /// For a table, its columns in order and then, unless it is one row, [`crate::KEY_COLUMN`].
    pub columns: Arc<[Column]>,
}

/// A column of an [`Item`] or of the result of a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// The name.
    pub name: String,
    /// The values that it can have.
    pub value_type: ValueType,
    /// Whether `*` and `NATURAL` omit it.
    pub is_hidden: bool,
}

/// Where the rows of an [`Item`] come from.
#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    /// Rows of a stored table.
    Table(Arc<TableSchema>, TableRows),
    /// `json_each`, `json_tree`, or a table that the caller added to the [`crate::Catalog`].
    Function {
        /// The name, in lower case.
        name: String,
        /// The arguments, which may refer to other items of the FROM clause.
        arguments: Vec<Expression>,
    },
    /// A view. All its uses in a statement share one query.
    View {
        /// The name in the schema.
        name: String,
        /// The definition.
        query: Arc<Query>,
    },
    /// A common table expression. Its uses share it, unless it refers to an enclosing query.
    CommonTable(Arc<CommonTable>),
    /// The current row of the enclosing recursive common table with this ID.
    Recursion(NodeId),
    /// A query in parentheses.
    Subquery(Box<Query>),
    /// Joins in parentheses. The item has no columns: expressions refer to the items inside it.
    Joins(Vec<Join>),
}

/// Which rows of a stored table an [`Item`] has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableRows {
    /// All rows.
    All,
    /// The rows that a migration selects when it runs the query.
    Source,
    /// The one row that a CHECK constraint, `RETURNING` or an upsert is evaluated on.
    Bound,
    /// The one row that an upsert could not insert.
    Excluded,
}

/// A common table expression.
#[derive(Clone, Debug, PartialEq)]
pub struct CommonTable {
    /// What [`Source::Recursion`] refers to.
    pub id: NodeId,
    /// The name as written.
    pub name: String,
    /// The `MATERIALIZED` or `NOT MATERIALIZED` hint.
    pub is_materialized: Option<bool>,
    /// Whether `query` has a [`Source::Recursion`] with `id`.
    pub is_recursive: bool,
    /// The definition.
    pub query: Query,
}

/// An expression with its type.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Expression {
    /// What it computes from `operands`.
    pub kind: ExpressionKind,
    /// The operands of an operator, or the arguments of a function.
    pub operands: Vec<Expression>,
    /// The values that it can have.
    pub value_type: ValueType,
}

/// What an [`Expression`] computes.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum ExpressionKind {
    /// `NULL`.
    #[default]
    Null,
    /// `TRUE` or `FALSE`.
    Boolean(bool),
    /// A number without a sign, as written.
    Number(Box<str>),
    /// The value of a string literal.
    Text(Box<str>),
    /// A blob literal as written, such as `x'00ff'`.
    Blob(Box<str>),
    /// The parameter with this index; `$1` has index 0.
    Parameter(usize),
    /// A column of an item of this SELECT or of an enclosing one.
    Column(ColumnReference),
    /// A result column that another clause names by alias or number. The operand is a copy of it
    /// from before a compound query converted it to the type of the other arms.
    Alias {
        /// The ID of the SELECT.
        select: NodeId,
        /// The index in [`Select::results`].
        index: usize,
    },
    /// The result column with this index, in the `ORDER BY` of a compound query.
    Position(usize),
    /// An operator.
    Operation(Operator),
    /// The operand with the collation of this name. Only the user's text produces this node.
    Collate(Box<str>),
    /// A function call.
    Call(Box<Call>),
    /// A query.
    Subquery(SubqueryKind, Box<Query>),
}

/// A column of a FROM item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ColumnReference {
    /// The ID of the item.
    pub item: NodeId,
    /// The index in [`Item::columns`].
    pub index: usize,
}

/// A function call without its arguments. `count(*)` and `CURRENT_DATE` are calls that have none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Call {
    /// The name, in lower case. SQLite checks that the function exists.
    pub name: String,
    /// Whether it is an aggregate without a `window`.
    pub is_aggregate: bool,
    /// Whether the arguments follow `DISTINCT`.
    pub is_distinct: bool,
    /// The order in which an aggregate receives its rows.
    pub order_by: Vec<SortTerm<Expression>>,
    /// The `FILTER` condition.
    pub filter: Option<Expression>,
    /// The `OVER` clause.
    pub window: Option<Window>,
}

/// A window, with what it inherits from a named one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    /// The `PARTITION BY` terms.
    pub partition_by: Vec<Expression>,
    /// The `ORDER BY` terms.
    pub order_by: Vec<SortTerm<Expression>>,
    /// `None` for the default frame.
    pub frame: Option<Frame<Expression>>,
}

impl Query {
    /// Returns the only arm, if there is one and it is a SELECT.
    pub fn get_select(&self) -> Option<&Select> {
        if let [Arm::Select(select)] = &self.arms[..] { Some(select) } else { None }
    }

    /// As [`Self::get_select`], for editing.
    pub fn get_select_mut(&mut self) -> Option<&mut Select> {
        if let [Arm::Select(select)] = &mut self.arms[..] { Some(select) } else { None }
    }

    /// Returns the number of result columns.
    pub fn get_column_count(&self) -> usize {
        self.arms.first().map_or(0, Arm::get_column_count)
    }

    /// Returns the values that the result column `index` can have in any arm.
    pub fn get_column_type(&self, index: usize) -> ValueType {
        let get_type = |arm: &Arm| match arm {
            Arm::Select(select) => select.results[index].expression.value_type,
            Arm::Values(rows) => rows.iter().map(|row| row[index].value_type).collect(),
        };
        self.arms.iter().map(get_type).collect()
    }

    /// Returns the expressions of `ORDER BY`, `LIMIT` and `OFFSET`.
    pub(crate) fn list_ordering_expressions(&self) -> impl Iterator<Item = &Expression> {
        let terms = self.order_by.iter().map(|term| &term.expression);
        terms.chain(self.limit.as_deref()).chain(self.offset.as_deref())
    }

    /// Returns the result columns, which have the names of the first arm.
    pub fn list_columns(&self) -> Vec<Column> {
        let describe_column = |index: usize| {
            let name = match &self.arms[0] {
                Arm::Select(select) => select.results[index].name.clone(),
                Arm::Values(_) => format!("column{}", index + 1),
            };
            Column { name, value_type: self.get_column_type(index), is_hidden: false }
        };
        (0..self.get_column_count()).map(describe_column).collect()
    }
}

impl From<Arm> for Query {
    fn from(arm: Arm) -> Self {
        Self { arms: vec![arm], ..Self::default() }
    }
}

impl From<Select> for Query {
    fn from(select: Select) -> Self {
        Arm::Select(select.into()).into()
    }
}

impl Arm {
    /// Returns the number of result columns.
    pub fn get_column_count(&self) -> usize {
        match self {
            Self::Select(select) => select.results.len(),
            Self::Values(rows) => rows.first().map_or(0, Vec::len),
        }
    }
}

impl Select {
    /// Returns `SELECT results FROM from`.
    pub fn new(results: Vec<Output>, from: Vec<Join>) -> Self {
        Self {
            id: NodeId::allocate(),
            is_distinct: false,
            is_aggregate: false,
            has_alias_references: false,
            results,
            from,
            filter: None,
            group_by: Vec::new(),
            having: None,
        }
    }

    /// Returns `SELECT * FROM (query)`.
    pub fn from_subquery(query: Query) -> Self {
        let columns = query.list_columns().into();
        let item = Item::new(String::new(), Source::Subquery(query.into()), columns);
        let results = item.columns.iter().enumerate().map(|(index, column)| Output {
            name: column.name.clone(),
            expression: item.read_column(index),
        });
        Self::new(results.collect(), vec![item.into()])
    }
}

impl From<Expression> for Output {
    fn from(expression: Expression) -> Self {
        Self { name: String::new(), expression }
    }
}

impl From<Item> for Join {
    fn from(item: Item) -> Self {
        Self { kind: JoinKind::Inner, item, condition: None }
    }
}

impl Source {
    /// Returns the query of a view, a common table or a subquery.
    pub fn get_query(&self) -> Option<&Query> {
        match self {
            Self::View { query, .. } => Some(query),
            Self::CommonTable(table) => Some(&table.query),
            Self::Subquery(query) => Some(query),
            _ => None,
        }
    }
}

impl Item {
    /// Returns an item with a new ID.
    pub fn new(name: String, source: Source, columns: Arc<[Column]>) -> Self {
        Self { id: NodeId::allocate(), name, source, columns }
    }

    /// Returns an item for `rows` of `table`.
    pub fn from_table(table: &Arc<TableSchema>, rows: TableRows) -> Self {
        let columns = table.columns.iter().map(|column| Column {
            name: column.name.clone(),
            value_type: column.column_type.into(),
            is_hidden: column.is_hidden,
        });
        let key = matches!(rows, TableRows::All | TableRows::Source).then(|| Column {
            name: crate::KEY_COLUMN.into(),
            value_type: ValueType::BLOB,
            is_hidden: true,
        });
        let source = Source::Table(table.clone(), rows);
        Self::new(table.name.clone(), source, columns.chain(key).collect())
    }

    /// Returns the expression that reads the column `index`.
    pub fn read_column(&self, index: usize) -> Expression {
        let kind = ExpressionKind::Column(ColumnReference { item: self.id, index });
        Expression::new(kind, Vec::new(), self.columns[index].value_type)
    }
}

impl Expression {
    /// Returns an expression as given. No operand is checked or converted.
    pub fn new(kind: ExpressionKind, operands: Vec<Self>, value_type: ValueType) -> Self {
        Self { kind, operands, value_type }
    }

    /// Returns a string literal.
    pub fn from_text(text: impl Into<Box<str>>) -> Self {
        Self::new(ExpressionKind::Text(text.into()), Vec::new(), ValueType::TEXT)
    }

    /// Returns a call of the scalar function `name`.
    pub fn from_call(name: &str, arguments: Vec<Self>, value_type: ValueType) -> Self {
        let call = Call { name: name.to_owned(), ..Call::default() };
        Self::new(ExpressionKind::Call(call.into()), arguments, value_type)
    }

    /// Returns the value of a string literal.
    pub fn get_text(&self) -> Option<&str> {
        if let ExpressionKind::Text(text) = &self.kind { Some(text) } else { None }
    }

    /// Returns the expression inside any [`ExpressionKind::Collate`] nodes.
    pub fn skip_collations(&self) -> &Self {
        match self.kind {
            ExpressionKind::Collate(_) => self.operands[0].skip_collations(),
            _ => self,
        }
    }

    /// Returns whether this expression, or a column of `joins` that it reads, has a `COLLATE`.
    pub(crate) fn has_collation(&self, joins: &[Join]) -> bool {
        // A chain of common tables can be far deeper than one expression, and reach a column many times.
        let (mut pending, mut visited) = (vec![(self, joins)], BTreeSet::new());
        while let Some((expression, joins)) = pending.pop() {
            let column = match expression.kind {
                ExpressionKind::Collate(_) => return true,
                ExpressionKind::Column(column) => column,
                _ => {
                    pending.extend(expression.operands.iter().map(|operand| (operand, joins)));
                    continue;
                }
            };
            for Join { item, .. } in joins {
                let query = item.source.get_query().filter(|_| item.id == column.item);
                match (query.filter(|_| visited.insert(column)).map(|it| &it.arms[0]), &item.source)
                {
                    (Some(Arm::Select(select)), _) => {
                        pending.push((&select.results[column.index].expression, &select.from))
                    }
                    (Some(Arm::Values(rows)), _) => pending.push((&rows[0][column.index], &[])),
                    (None, Source::Joins(inner)) => pending.push((expression, inner)),
                    (None, _) => {}
                }
            }
        }
        false
    }

    /// Returns the operands, and the expressions in the clauses of a call, but not of a subquery.
    pub fn list_children(&self) -> impl Iterator<Item = &Self> {
        let mut clauses = Vec::new();
        if let ExpressionKind::Call(call) = &self.kind {
            clauses.extend(call.order_by.iter().map(|term| &term.expression).chain(&call.filter));
            if let Some(Window { partition_by, order_by, frame }) = &call.window {
                clauses.extend(partition_by);
                clauses.extend(order_by.iter().map(|term| &term.expression));
                let bounds = frame.iter().flat_map(|frame| &frame.bounds);
                clauses.extend(bounds.filter_map(|bound| bound.offset.as_ref()));
            }
        }
        self.operands.iter().chain(clauses)
    }
}
