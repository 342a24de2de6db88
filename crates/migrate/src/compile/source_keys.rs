//! Extends the query of an `INSERT` by the keys of the input rows that each result is a copy of.
//!
//! The extended query only compares two runs. No row or lineage entry is stored from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_frontend::{
    Arm, Call, CommonTable, CompoundOperator, Expression, ExpressionKind, Join, NodeId, Query,
    Select, Source, ValueType, print_unpruned_query,
};
use anabranch_table::{TableId, TableSchema};
use itertools::Itertools;

use super::Compiler;
use crate::identity::RowIdentity;
use crate::step::{Origin, Producer, SourceKeyQuery};

/// The most queries that one extension enters. A chain of common tables can reach one many times.
const MAX_QUERY_COUNT: usize = 64;

/// What a key passes through on its way to the result.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    /// Joins, subqueries, views and common tables.
    PlainQueries,
    /// Also `UNION ALL` with its recursions, and `UNION` and `DISTINCT`, whose results then repeat for each source.
    Unions,
    /// Also groups, which get the least key of their members.
    Groups,
}

/// One attempt to extend a query.
struct Extension {
    depth: Depth,
    remaining_count: usize,
    /// Whether a key has not passed, other than at a group.
    is_incomplete: bool,
}

impl Compiler {
    /// Sets the source key queries of `producer`, which inserts the results of `query` into
    /// the `assigned_columns` of `table`.
    pub(super) fn compile_source_keys(
        &mut self,
        table: &TableSchema,
        assigned_columns: &[usize],
        producer: &mut Producer,
        query: &Query,
    ) {
        let identity = RowIdentity::from_schemas(&self.schema, table, producer);
        let select_results = |cells: &[usize]| {
            BTreeSet::from_iter(assigned_columns.iter().positions(|it| cells.contains(it)))
        };
        // If the key is constant or belongs to a group, the rows that supply any result take its place.
        let all_cells = Vec::from_iter(0..producer.cells.len());
        let source_keys = [&identity.key_cells, &all_cells].into_iter().find_map(|cells| {
            let extended = extend_query(query, &select_results(cells), Depth::PlainQueries)?;
            Some((extended.0, extended.1))
        });
        let identifying_results = select_results(&identity.identifying_cells);
        let all_source_keys = [Depth::Unions, Depth::Groups].into_iter().find_map(|depth| {
            let (query, tables, is_complete) = extend_query(query, &identifying_results, depth)?;
            let has_tables = identity.identifying_tables.iter().all(|it| tables.contains(it));
            (is_complete && has_tables).then_some((query, tables))
        });
        let mut compile = |(mut query, tables): (Query, Vec<TableId>)| {
            if producer.origin != Origin::Whole {
                let results = &mut query.get_select_mut()?.results;
                let origin_index = results.len() - tables.len() - 1;
                results[origin_index..].rotate_left(1);
            }
            let (schema, printed) = (self.freeze_schema(), print_unpruned_query(&query));
            // The added columns can exceed a limit of SQLite, which must not fail the migration.
            self.engine.check_query(&schema, &printed, producer.origin.get_table()).ok()?;
            Some(SourceKeyQuery { printed, tables })
        };
        let compiled = (source_keys.and_then(&mut compile), all_source_keys.and_then(compile));
        if let Some(query) = &mut producer.query {
            (query.source_keys, query.all_source_keys) = compiled;
        }
    }
}

/// Returns `query` with the keys of the rows that supply its results at `indexes`, the tables of those
/// keys, and whether the extension is complete. Returns `None` if there is no key.
fn extend_query(
    query: &Query,
    indexes: &BTreeSet<usize>,
    depth: Depth,
) -> Option<(Query, Vec<TableId>, bool)> {
    let mut extension = Extension { depth, remaining_count: MAX_QUERY_COUNT, is_incomplete: false };
    let mut query = query.clone();
    let tables = extension.append_keys(&mut query, indexes, true);
    (!tables.is_empty()).then_some((query, tables, !extension.is_incomplete))
}

impl Extension {
    /// Appends the key of each table row that the results at `indexes` read, and returns their tables.
    /// `may_repeat` states that no enclosing query counts the results.
    fn append_keys(
        &mut self,
        query: &mut Query,
        indexes: &BTreeSet<usize>,
        may_repeat: bool,
    ) -> Vec<TableId> {
        let may_repeat = may_repeat && query.limit.is_none() && self.depth >= Depth::Unions;
        let is_passable = |operator: &CompoundOperator| match operator {
            CompoundOperator::UnionAll => self.depth >= Depth::Unions,
            CompoundOperator::Union => may_repeat,
            CompoundOperator::Intersect | CompoundOperator::Except => false,
        };
        if self.remaining_count == 0 || !query.operators.iter().all(is_passable) {
            self.is_incomplete = true;
            return Vec::new();
        }
        self.remaining_count -= 1;
        query.operators.fill(CompoundOperator::UnionAll);
        let (mut tables, mut keys_by_arm) = (Vec::new(), Vec::new());
        let all_indexes = BTreeSet::from_iter(0..query.get_column_count());
        for arm in &mut query.arms {
            let mut keys = Vec::new();
            if let Arm::Select(select) = arm {
                keys = self.list_select_keys(select, indexes, may_repeat);
                // One arm can have a constant key.
                if keys.is_empty() && !query.operators.is_empty() {
                    keys = self.list_select_keys(select, &all_indexes, may_repeat);
                }
            }
            let padding = vec![Expression::default(); tables.len()];
            tables.extend(keys.iter().map(|(table, _)| *table));
            keys_by_arm
                .push(Vec::from_iter(padding.into_iter().chain(keys.into_iter().map(|it| it.1))));
        }
        for (arm, mut keys) in query.arms.iter_mut().zip(keys_by_arm) {
            keys.resize(tables.len(), Expression::default());
            match arm {
                Arm::Select(select) => select.results.extend(keys.into_iter().map(Into::into)),
                Arm::Values(rows) => rows.iter_mut().for_each(|row| row.extend(keys.clone())),
            }
        }
        tables
    }

    /// Returns an expression for the key of each table row that the results at `indexes` read.
    fn list_select_keys(
        &mut self,
        select: &mut Select,
        indexes: &BTreeSet<usize>,
        may_repeat: bool,
    ) -> Vec<(TableId, Expression)> {
        if (select.is_aggregate && self.depth < Depth::Groups)
            || (select.is_distinct && !may_repeat)
        {
            self.is_incomplete |= !select.is_aggregate || self.depth == Depth::Groups;
            return Vec::new();
        }
        select.is_distinct = false;
        let mut columns = BTreeMap::<_, BTreeSet<_>>::new();
        let results = indexes.iter().map(|&index| &select.results[index].expression);
        for expression in list_subexpressions(results) {
            if let ExpressionKind::Column(column) = expression.kind {
                columns.entry(column.item).or_default().insert(column.index);
            }
        }
        let has_window = list_subexpressions(select.results.iter().map(|it| &it.expression))
            .any(|it| matches!(&it.kind, ExpressionKind::Call(call) if call.window.is_some()));
        let may_repeat = may_repeat && !select.is_aggregate && !has_window;
        let mut keys = self.list_item_keys(&mut select.from, &columns, may_repeat);
        for (_, key) in keys.iter_mut().filter(|_| select.is_aggregate) {
            let call = Call { name: "min".into(), is_aggregate: true, ..Call::default() };
            let operands = vec![std::mem::take(key)];
            *key = Expression::new(ExpressionKind::Call(call.into()), operands, ValueType::BLOB);
        }
        keys
    }

    /// Returns an expression for the key of each table row that supplies `columns` of the items of `joins`.
    fn list_item_keys(
        &mut self,
        joins: &mut [Join],
        columns: &BTreeMap<NodeId, BTreeSet<usize>>,
        may_repeat: bool,
    ) -> Vec<(TableId, Expression)> {
        let mut keys = Vec::new();
        for Join { item, .. } in joins {
            let column_count = item.columns.len();
            let tables = match (&mut item.source, columns.get(&item.id)) {
                (Source::Joins(inner), _) => {
                    keys.extend(self.list_item_keys(inner, columns, may_repeat));
                    continue;
                }
                (Source::Table(table, _), Some(_)) => {
                    keys.push((table.id, item.read_column(column_count - 1)));
                    continue;
                }
                (Source::Subquery(query), Some(indexes)) => {
                    self.append_keys(query, indexes, may_repeat)
                }
                (Source::View { query, .. }, Some(indexes)) => {
                    self.append_keys(Arc::make_mut(query), indexes, may_repeat)
                }
                (Source::CommonTable(table), Some(indexes)) => {
                    self.append_common_table_keys(Arc::make_mut(table), indexes, may_repeat)
                }
                _ => continue,
            };
            let Some(query) = item.source.get_query() else { continue };
            let added = query.list_columns().split_off(column_count);
            item.columns = item.columns.iter().cloned().chain(added).collect();
            keys.extend(
                tables.into_iter().zip(column_count..).map(|it| (it.0, item.read_column(it.1))),
            );
        }
        keys
    }

    /// Like [`Self::append_keys`]. In a recursion, a row has the keys of its predecessor besides its own.
    fn append_common_table_keys(
        &mut self,
        table: &mut CommonTable,
        indexes: &BTreeSet<usize>,
        may_repeat: bool,
    ) -> Vec<TableId> {
        // Its other uses keep the original columns.
        let (id, column_count) = (NodeId::allocate(), table.query.get_column_count());
        let recursion = Source::Recursion(std::mem::replace(&mut table.id, id));
        let tables = match table.is_recursive {
            true => self.append_keys(&mut table.query, &(0..column_count).collect(), false),
            false => self.append_keys(&mut table.query, indexes, may_repeat),
        };
        let added = table.query.list_columns().split_off(column_count);
        for arm in &mut table.query.arms {
            let Arm::Select(select) = arm else { continue };
            for Join { item, .. } in select.from.iter_mut().filter(|it| it.item.source == recursion)
            {
                item.source = Source::Recursion(id);
                item.columns = item.columns.iter().chain(&added).cloned().collect();
                for (index, result) in select.results.iter_mut().enumerate().skip(column_count) {
                    if result.expression.kind == ExpressionKind::Null {
                        result.expression = item.read_column(index);
                    }
                }
            }
        }
        tables
    }
}

/// Returns `expressions` and all expressions inside them, except for those of subqueries.
fn list_subexpressions<'a>(
    expressions: impl Iterator<Item = &'a Expression>,
) -> impl Iterator<Item = &'a Expression> {
    let mut pending = Vec::from_iter(expressions);
    std::iter::from_fn(move || pending.pop().inspect(|it| pending.extend(it.list_children())))
}
