//! Extends the query of an `INSERT` by the keys of the input rows that each result is a copy of.
//!
//! The extended query only compares two runs. No row or lineage entry is stored from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_frontend::{
    Call, ColumnReference, Expression, ExpressionKind, Join, NodeId, Operator, Query, Select,
    Source, print_unpruned_query,
};
use anabranch_table::TableId;

use super::Compiler;
use crate::step::{Origin, Producer, SourceKeyQuery};

/// The most queries that one extension enters. A chain of common tables can reach one many times.
const MAX_QUERY_COUNT: usize = 64;

/// The state of one extension.
struct Search {
    remaining_count: usize,
    /// Whether a group that has one source row passes its key on.
    enters_groups: bool,
}

impl Compiler {
    /// Extends `query`, that of `producer`, by the rows that supply its results at `key_indexes`. If
    /// those are constant or belong to a group, the rows that supply any result take their place.
    pub(super) fn compile_source_keys(
        &mut self,
        producer: &Producer,
        query: &Query,
        key_indexes: BTreeSet<usize>,
    ) -> Option<SourceKeyQuery> {
        let origin_count = usize::from(producer.origin != Origin::Whole);
        let result_count = query.get_column_count() - origin_count;
        let all_indexes = (0..result_count).collect();
        let attempts = [(&key_indexes, false), (&all_indexes, false), (&key_indexes, true)];
        let (mut query, tables, supplies_key) =
            attempts.into_iter().find_map(|(indexes, enters_groups)| {
                let search = &mut Search { remaining_count: MAX_QUERY_COUNT, enters_groups };
                let mut query = query.clone();
                let tables = append_source_keys(&mut query, indexes, search);
                (!tables.is_empty()).then_some((query, tables, *indexes == key_indexes))
            })?;
        query.get_select_mut()?.results[result_count..].rotate_left(origin_count);
        let (schema, printed) = (self.freeze_schema(), print_unpruned_query(&query));
        // The added columns can exceed a limit of SQLite, which must not fail the migration.
        self.engine.check_query(&schema, &printed, producer.origin.get_table()).ok()?;
        Some(SourceKeyQuery { printed, tables, supplies_key })
    }
}

/// Appends the key of each table row that the results at `indexes` read, and returns their tables.
/// No key passes through a compound query.
fn append_source_keys(
    query: &mut Query,
    indexes: &BTreeSet<usize>,
    search: &mut Search,
) -> Vec<TableId> {
    let has_limit = query.limit.is_some();
    let Some(select) = query.get_select_mut() else { return Vec::new() };
    let is_grouped = select.is_aggregate || select.is_distinct;
    if search.remaining_count == 0
        || (is_grouped && !search.enters_groups)
        || (select.is_aggregate && select.is_distinct)
    {
        return Vec::new();
    }
    search.remaining_count -= 1;
    let mut pending = Vec::from_iter(indexes.iter().map(|&it| &select.results[it].expression));
    let mut columns = BTreeMap::<_, BTreeSet<_>>::new();
    while let Some(expression) = pending.pop() {
        if let ExpressionKind::Column(column) = expression.kind {
            columns.entry(column.item).or_default().insert(column.index);
        }
        pending.extend(expression.list_children());
    }
    // A ranking selects among the rows that look another one up. Otherwise the looked-up row counts
    // unless such a row supplies a result too.
    let is_ranked = has_limit || select.results.iter().any(|it| has_window(&it.expression));
    for (item, reference) in list_lookups(select) {
        if (is_ranked || columns.contains_key(&reference.item)) && columns.remove(&item).is_some() {
            columns.entry(reference.item).or_default().insert(reference.index);
        }
    }
    let (tables, keys): (Vec<_>, Vec<_>) =
        list_source_keys(&mut select.from, &columns, search).into_iter().unzip();
    if !keys.is_empty() && std::mem::take(&mut select.is_distinct) {
        // SQLite would read a number in GROUP BY as the position of a result.
        let terms = select.results.iter().map(|it| {
            let arguments = vec![it.expression.clone(), Expression::default()];
            Expression::from_call("coalesce", arguments, it.expression.value_type)
        });
        (select.group_by, select.is_aggregate) = (terms.collect(), true);
    }
    let keys = keys.into_iter().map(|key| if is_grouped { select_only_key(key) } else { key });
    select.results.extend(keys.map(Into::into));
    tables
}

fn has_window(expression: &Expression) -> bool {
    let mut pending = vec![expression];
    while let Some(expression) = pending.pop() {
        if matches!(&expression.kind, ExpressionKind::Call(call) if call.window.is_some()) {
            return true;
        }
        pending.extend(expression.list_children());
    }
    false
}

/// Returns each table of `select` whose primary key equals a column of another item, with that column.
fn list_lookups(select: &Select) -> Vec<(NodeId, ColumnReference)> {
    let is_primary_key = |column: ColumnReference| {
        select.from.iter().filter(|join| join.item.id == column.item).any(|join| {
            matches!(&join.item.source, Source::Table(table, _)
                if table.columns.get(column.index).is_some_and(|it| table.primary_key == [it.id]))
        })
    };
    let conditions = select.from.iter().flat_map(|join| &join.condition).chain(&select.filter);
    let (mut pending, mut lookups) = (Vec::from_iter(conditions), Vec::new());
    while let Some(Expression { kind, operands, .. }) = pending.pop() {
        if *kind == ExpressionKind::Operation(Operator::And) {
            pending.extend(operands);
        } else if *kind == ExpressionKind::Operation(Operator::Equal)
            && let [&ExpressionKind::Column(left), &ExpressionKind::Column(right)] =
                [&operands[0].kind, &operands[1].kind]
            && left.item != right.item
        {
            let pair = [(left, right), (right, left)].into_iter().find(|it| is_primary_key(it.0));
            lookups.extend(pair.map(|(key, reference)| (key.item, reference)));
        }
    }
    lookups
}

/// Returns an aggregate that yields `key` if all rows of a group have the same one, and otherwise NULL.
fn select_only_key(key: Expression) -> Expression {
    let [min, max] = ["min", "max"].map(|name| {
        let call = Call { name: name.into(), is_aggregate: true, ..Call::default() };
        Expression::new(ExpressionKind::Call(call.into()), vec![key.clone()], key.value_type)
    });
    let kind = ExpressionKind::Operation(Operator::Case { has_base: true });
    Expression::new(kind, vec![min.clone(), max, min, Expression::default()], key.value_type)
}

/// Returns an expression for the key of each table row that supplies `columns` of the items of `joins`.
fn list_source_keys(
    joins: &mut [Join],
    columns: &BTreeMap<NodeId, BTreeSet<usize>>,
    search: &mut Search,
) -> Vec<(TableId, Expression)> {
    let mut keys = Vec::new();
    for Join { item, .. } in joins {
        let column_count = item.columns.len();
        let (query, indexes) = match (&mut item.source, columns.get(&item.id)) {
            (Source::Joins(inner), _) => {
                keys.extend(list_source_keys(inner, columns, search));
                continue;
            }
            (Source::Table(table, _), Some(_)) => {
                keys.push((table.id, item.read_column(column_count - 1)));
                continue;
            }
            (Source::Subquery(query), Some(indexes)) => (&mut **query, indexes),
            (Source::View { query, .. }, Some(indexes)) => (Arc::make_mut(query), indexes),
            (Source::CommonTable(table), Some(indexes)) if !table.is_recursive => {
                // Its other uses keep the original columns.
                let table = Arc::make_mut(table);
                table.id = NodeId::allocate();
                (&mut table.query, indexes)
            }
            _ => continue,
        };
        let tables = append_source_keys(query, indexes, search);
        let added = query.list_columns().split_off(column_count);
        item.columns = item.columns.iter().cloned().chain(added).collect();
        keys.extend(
            tables.into_iter().zip(column_count..).map(|it| (it.0, item.read_column(it.1))),
        );
    }
    keys
}
