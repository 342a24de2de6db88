//! Extends the query of an `INSERT` by the keys of the input rows that each result is a copy of.
//!
//! The extended query only compares two runs. No row or lineage entry is stored from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_frontend::{
    Expression, ExpressionKind, Join, NodeId, Query, Source, print_unpruned_query,
};
use anabranch_table::TableId;

use super::Compiler;
use crate::step::{Origin, Producer, SourceKeyQuery};

/// The most queries that one extension enters. A chain of common tables can reach one many times.
const MAX_QUERY_COUNT: usize = 64;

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
        let (mut query, tables) =
            [key_indexes, (0..result_count).collect()].iter().find_map(|indexes| {
                let (mut query, mut remaining_count) = (query.clone(), MAX_QUERY_COUNT);
                let tables = append_source_keys(&mut query, indexes, &mut remaining_count);
                (!tables.is_empty()).then_some((query, tables))
            })?;
        query.get_select_mut()?.results[result_count..].rotate_left(origin_count);
        let (schema, printed) = (self.freeze_schema(), print_unpruned_query(&query));
        // The added columns can exceed a limit of SQLite, which must not fail the migration.
        self.engine.check_query(&schema, &printed, producer.origin.get_table()).ok()?;
        Some(SourceKeyQuery { printed, tables })
    }
}

/// Appends the key of each table row that the results at `indexes` read, and returns their tables.
/// No key passes through a group, `DISTINCT` or a compound query.
fn append_source_keys(
    query: &mut Query,
    indexes: &BTreeSet<usize>,
    remaining_count: &mut usize,
) -> Vec<TableId> {
    let select = query.get_select_mut().filter(|it| !it.is_aggregate && !it.is_distinct);
    let Some(select) = select.filter(|_| *remaining_count > 0) else { return Vec::new() };
    *remaining_count -= 1;
    let mut pending = Vec::from_iter(indexes.iter().map(|&it| &select.results[it].expression));
    let mut columns = BTreeMap::<_, BTreeSet<_>>::new();
    while let Some(expression) = pending.pop() {
        if let ExpressionKind::Column(column) = expression.kind {
            columns.entry(column.item).or_default().insert(column.index);
        }
        pending.extend(expression.list_children());
    }
    let (tables, keys): (Vec<_>, Vec<_>) =
        list_source_keys(&mut select.from, &columns, remaining_count).into_iter().unzip();
    select.results.extend(keys.into_iter().map(Into::into));
    tables
}

/// Returns an expression for the key of each table row that supplies `columns` of the items of `joins`.
fn list_source_keys(
    joins: &mut [Join],
    columns: &BTreeMap<NodeId, BTreeSet<usize>>,
    remaining_count: &mut usize,
) -> Vec<(TableId, Expression)> {
    let mut keys = Vec::new();
    for Join { item, .. } in joins {
        let column_count = item.columns.len();
        let (query, indexes) = match (&mut item.source, columns.get(&item.id)) {
            (Source::Joins(inner), _) => {
                keys.extend(list_source_keys(inner, columns, remaining_count));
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
        let tables = append_source_keys(query, indexes, remaining_count);
        let added = query.list_columns().split_off(column_count);
        item.columns = item.columns.iter().cloned().chain(added).collect();
        keys.extend(
            tables.into_iter().zip(column_count..).map(|it| (it.0, item.read_column(it.1))),
        );
    }
    keys
}
