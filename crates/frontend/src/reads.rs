//! Finds the stored columns on which the result of a query can depend.
//!
//! A result column of a view or subquery counts only if something uses it, so `SELECT id FROM v`
//! and `EXISTS (SELECT * ...)` do not read every column.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_table::{ColumnId, TableId};

use crate::{
    Arm, ColumnReference, CompoundOperator, Expression, ExpressionKind, Join, NodeId, Operator,
    Query, Select, Source, SubqueryKind, TableRows,
};

/// The columns that are read from each table. A table of which only the existence of rows matters
/// has an empty set.
pub type ColumnReads = BTreeMap<TableId, BTreeSet<ColumnId>>;

/// A part of the outermost SELECT of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clauses {
    /// The clauses that select the rows, which are all but the result columns.
    Selection,
    /// The result columns. If they use an item other than the first, the FROM clause counts too.
    Results,
}

/// Returns the columns that `query` reads, also through subqueries and views.
pub fn find_reads(query: &Query) -> ColumnReads {
    let mut collector = Collector::default();
    collector.add_whole_query(query);
    collector.into_reads()
}

/// Returns the columns that `clauses` of `query` read. Unless it is one SELECT, all clauses count.
pub fn find_clause_reads(query: &Query, clauses: Clauses) -> ColumnReads {
    let mut collector = Collector::default();
    match (query.get_select(), clauses) {
        (None, _) => collector.add_whole_query(query),
        (Some(_), Clauses::Selection) => collector.add_selection(query),
        (Some(select), Clauses::Results) => {
            collector.pending.extend(select.results.iter().map(|result| &result.expression));
            let (first, others) = select.from.split_at(select.from.len().min(1));
            collector.add_joins(first);
            collector.visit_pending();
            if !collector.unknown_columns.is_empty() {
                collector.add_joins(others);
                let columns = std::mem::take(&mut collector.unknown_columns);
                columns.into_iter().for_each(|column| collector.add_column(column));
            }
        }
    }
    collector.into_reads()
}

/// Returns the columns from which the results of `query` are computed, and the tables that they
/// aggregate. What only selects or joins rows does not count.
pub fn find_value_reads(query: &Query) -> ColumnReads {
    let mut collector = Collector { ignores_selection: true, ..Collector::default() };
    collector.add_selection(query);
    collector.add_results(query);
    collector.into_reads()
}

/// What some result columns of a query are computed from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultReads {
    /// As [`find_value_reads`] gives them.
    pub columns: ColumnReads,
    /// Whether a value comes from an aggregate of a query without GROUP BY, or of a window without partitions.
    pub has_ungrouped_aggregate: bool,
    /// Whether a value can be a number that no source row has, and that a further row would change: a count,
    /// a sum, a rank, or the result of arithmetic on a maximum or on the rows within a `LIMIT`.
    pub depends_on_row_set: bool,
    /// Whether such a value comes from an aggregate.
    pub has_derived_aggregate: bool,
    /// Whether a value comes from `max`.
    pub has_maximum: bool,
    /// Whether a value can be the sum or the difference of a `count` and a number that is no count or sum.
    pub has_offset_count: bool,
}

/// Like [`find_value_reads`], for the result columns with `indexes`.
pub fn find_result_reads(query: &Query, indexes: &[usize]) -> ResultReads {
    let mut collector = Collector::with_sources(query, true);
    indexes.iter().for_each(|&index| collector.add_result(query, index));
    collector.visit_pending();
    let Collector { reads, features: it, .. } = collector;
    let has_derived_aggregate = it.has_total || (it.has_maximum && it.has_arithmetic);
    ResultReads {
        columns: reads,
        has_ungrouped_aggregate: (it.has_ungrouped_query && it.has_aggregate)
            || it.has_window_aggregate,
        depends_on_row_set: has_derived_aggregate
            || it.has_rank
            || (it.has_limit && it.has_arithmetic),
        has_derived_aggregate,
        has_maximum: it.has_maximum,
        has_offset_count: it.has_count && it.has_offset,
    }
}

/// Returns the columns that `expressions`, which are parts of `query`, read.
pub fn find_expression_reads<'q>(
    query: &'q Query,
    expressions: impl IntoIterator<Item = &'q Expression>,
) -> ColumnReads {
    let mut collector = Collector::with_sources(query, false);
    collector.pending.extend(expressions);
    collector.into_reads()
}

/// Returns `query`, and the subqueries, views and common tables on which its result can depend.
pub fn list_queries(query: &Query) -> Vec<&Query> {
    let mut collector = Collector::default();
    collector.add_whole_query(query);
    collector.visit_pending();
    collector.queries
}

/// Returns whether `expression` only adds and subtracts the results of `count` and `sum`.
fn is_total(expression: &Expression) -> bool {
    match &expression.kind {
        ExpressionKind::Operation(Operator::Add | Operator::Subtract) => {
            expression.operands.iter().all(is_total)
        }
        ExpressionKind::Call(call) => matches!(call.name.as_str(), "count" | "sum"),
        ExpressionKind::Subquery(_, query) => query
            .get_select()
            .is_some_and(|select| select.results.iter().all(|it| is_total(&it.expression))),
        _ => false,
    }
}

/// What the visited expressions and their queries contain.
#[derive(Default)]
struct Features {
    /// An aggregate query without GROUP BY.
    has_ungrouped_query: bool,
    has_limit: bool,
    has_arithmetic: bool,
    /// Arithmetic on anything but counts and sums.
    has_offset: bool,
    has_aggregate: bool,
    has_window_aggregate: bool,
    has_maximum: bool,
    has_count: bool,
    /// An aggregate other than `min` and `max`.
    has_total: bool,
    /// A window function that numbers its rows.
    has_rank: bool,
}

impl Features {
    fn add_expression(&mut self, expression: &Expression) {
        match &expression.kind {
            ExpressionKind::Operation(Operator::Add | Operator::Subtract) => {
                self.has_arithmetic = true;
                self.has_offset |= !is_total(expression);
            }
            ExpressionKind::Call(call) if call.is_aggregate || call.window.is_some() => {
                let name = call.name.as_str();
                if matches!(name, "row_number" | "rank" | "dense_rank" | "ntile") {
                    self.has_rank = true;
                    return;
                }
                self.has_aggregate |= call.is_aggregate;
                self.has_window_aggregate |=
                    call.window.as_ref().is_some_and(|it| it.partition_by.is_empty());
                self.has_maximum |= name == "max";
                self.has_count |= name == "count";
                self.has_total |= !matches!(name, "min" | "max" | "first_value");
            }
            _ => {}
        }
    }
}

#[derive(Default)]
struct Collector<'q> {
    features: Features,
    ignores_selection: bool,
    reads: ColumnReads,
    sources: BTreeMap<NodeId, &'q Source>,
    /// The queries whose selection has been added.
    queries: Vec<&'q Query>,
    /// The expressions that are evaluated but not yet visited.
    pending: Vec<&'q Expression>,
    visited_columns: BTreeSet<ColumnReference>,
    /// The columns that were used although their items are not in `sources`.
    unknown_columns: Vec<ColumnReference>,
}

impl<'q> Collector<'q> {
    /// Returns a collector that has no reads, and knows the FROM items of `query`.
    fn with_sources(query: &'q Query, ignores_selection: bool) -> Self {
        let mut all = Self { ignores_selection: true, ..Self::default() };
        all.add_selection(query);
        all.visit_pending();
        Self { ignores_selection, sources: all.sources, ..Self::default() }
    }

    fn into_reads(mut self) -> ColumnReads {
        self.visit_pending();
        self.reads
    }

    fn visit_pending(&mut self) {
        while let Some(expression) = self.pending.pop() {
            self.features.add_expression(expression);
            match &expression.kind {
                ExpressionKind::Column(column) => self.add_column(*column),
                ExpressionKind::Subquery(SubqueryKind::Exists, query) => self.add_selection(query),
                ExpressionKind::Subquery(_, query) => self.add_whole_query(query),
                _ => self.pending.extend(expression.list_children()),
            }
        }
    }

    fn add_whole_query(&mut self, query: &'q Query) {
        self.add_selection(query);
        if !selects_by_results(query) {
            self.add_results(query);
        }
    }

    /// Adds what determines the rows of `query` and their order.
    fn add_selection(&mut self, query: &'q Query) {
        self.queries.push(query);
        for arm in &query.arms {
            if let Arm::Select(select) = arm {
                let Select { from, filter, group_by, having, .. } = &**select;
                self.add_joins(from);
                if let (true, Some(Source::Table(table, _))) =
                    (select.is_aggregate, from.first().map(|join| &join.item.source))
                {
                    self.reads.entry(table.id).or_default();
                }
                self.add_conditions(filter.iter().chain(group_by).chain(having));
            }
        }
        self.add_conditions(query.list_ordering_expressions());
        if selects_by_results(query) {
            self.add_results(query);
        }
    }

    fn add_conditions(&mut self, expressions: impl IntoIterator<Item = &'q Expression>) {
        if !self.ignores_selection {
            self.pending.extend(expressions);
        }
    }

    fn add_results(&mut self, query: &'q Query) {
        (0..query.get_column_count()).for_each(|index| self.add_result(query, index));
    }

    fn add_result(&mut self, query: &'q Query, index: usize) {
        self.features.has_limit |= query.limit.is_some();
        for arm in &query.arms {
            match arm {
                Arm::Select(select) => {
                    self.features.has_ungrouped_query |=
                        select.is_aggregate && select.group_by.is_empty();
                    self.pending.push(&select.results[index].expression);
                }
                Arm::Values(rows) => self.pending.extend(rows.iter().map(|row| &row[index])),
            }
        }
    }

    fn add_joins(&mut self, joins: &'q [Join]) {
        for Join { item, condition, .. } in joins {
            if self.sources.insert(item.id, &item.source).is_some() {
                continue;
            }
            self.add_conditions(condition);
            match &item.source {
                Source::Table(..) if self.ignores_selection => {}
                Source::Table(table, _) => _ = self.reads.entry(table.id).or_default(),
                Source::Function { arguments, .. } => self.pending.extend(arguments),
                Source::Joins(joins) => self.add_joins(joins),
                source => {
                    source.get_query().into_iter().for_each(|query| self.add_selection(query))
                }
            }
            // The rows of each step are computed from any columns of the step before it.
            if let Source::CommonTable(table) = &item.source
                && table.is_recursive
                && !selects_by_results(&table.query)
            {
                self.add_results(&table.query);
            }
        }
    }

    fn add_column(&mut self, column: ColumnReference) {
        match self.sources.get(&column.item).copied() {
            None => self.unknown_columns.push(column),
            _ if !self.visited_columns.insert(column) => {}
            Some(Source::Table(_, TableRows::Excluded)) => {}
            Some(Source::Table(table, _)) => {
                let id = table.columns.get(column.index).map(|stored| stored.id);
                self.reads.entry(table.id).or_default().extend(id);
            }
            Some(source) => {
                source
                    .get_query()
                    .into_iter()
                    .for_each(|query| self.add_result(query, column.index));
            }
        }
    }
}

/// Returns whether a result column can affect the rows of `query` or its other columns. In an
/// aggregate query, `max` chooses the row from which a bare column comes.
pub(crate) fn selects_by_results(query: &Query) -> bool {
    let combines_rows =
        |arm: &Arm| matches!(arm, Arm::Select(select) if select.is_distinct || select.is_aggregate);
    query.arms.iter().any(combines_rows)
        || query.operators.iter().any(|operator| *operator != CompoundOperator::UnionAll)
}
