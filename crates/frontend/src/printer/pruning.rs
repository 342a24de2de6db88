//! Finds the result columns of views that need not be printed.
//!
//! SQLite parses a view again in each statement, so a query would otherwise pay for all its columns.

use std::collections::BTreeMap;

use crate::reads::selects_by_results;
use crate::{
    Arm, ColumnReference, Expression, ExpressionKind, Join, NodeId, Query, Select, Source,
};

#[derive(Default)]
pub(super) struct Pruning {
    /// For the ID of each SELECT that may be pruned, whether each result is printed.
    printed_results: BTreeMap<NodeId, Vec<bool>>,
}

impl Pruning {
    /// Prunes the views that `query` uses, directly or not.
    pub fn new(query: &Query) -> Self {
        let mut search = Search::default();
        search.add_query(query);
        while let Some(expression) = search.pending.pop() {
            match &expression.kind {
                ExpressionKind::Column(column) => search.add_column(*column),
                ExpressionKind::Subquery(_, query) => search.add_query(query),
                _ => search.pending.extend(expression.list_children()),
            }
        }
        search.pruning
    }

    /// Returns the results of `select` that are printed, with their indexes.
    pub fn list_results<'s>(
        &self,
        select: &'s Select,
    ) -> impl Iterator<Item = (usize, &'s Expression)> + use<'s> {
        let printed = self.printed_results.get(&select.id).cloned();
        let results = select.results.iter().map(|result| &result.expression).enumerate();
        results.filter(move |(index, _)| printed.as_ref().is_none_or(|printed| printed[*index]))
    }
}

/// Visits every expression that is printed.
#[derive(Default)]
struct Search<'q> {
    pruning: Pruning,
    /// The SELECT of each item that is a view and may be pruned.
    views: BTreeMap<NodeId, &'q Select>,
    pending: Vec<&'q Expression>,
}

impl<'q> Search<'q> {
    fn add_query(&mut self, query: &'q Query) {
        for arm in &query.arms {
            match arm {
                Arm::Select(select) => {
                    let Select { from, filter, group_by, having, .. } = &**select;
                    self.add_joins(from);
                    self.pending
                        .extend(self.pruning.list_results(select).map(|(_, result)| result));
                    self.pending.extend(filter.iter().chain(group_by).chain(having));
                }
                Arm::Values(rows) => self.pending.extend(rows.iter().flatten()),
            }
        }
        self.pending.extend(query.list_ordering_expressions());
    }

    fn add_joins(&mut self, joins: &'q [Join]) {
        for Join { item, condition, .. } in joins {
            self.pending.extend(condition);
            match &item.source {
                Source::Function { arguments, .. } => self.pending.extend(arguments),
                Source::Joins(joins) => self.add_joins(joins),
                Source::View { query, .. } => self.add_view(item.id, query),
                _ => {}
            }
            item.source.get_query().into_iter().for_each(|query| self.add_query(query));
        }
    }

    /// Omits the results of `query` that are plain columns until they are used. The first stays,
    /// because a SELECT needs one.
    fn add_view(&mut self, item: NodeId, query: &'q Query) {
        let Some(select) = query.get_select() else { return };
        if select.has_alias_references || selects_by_results(query) {
            return;
        }
        self.views.insert(item, select);
        let required = select.results.iter().enumerate().map(|(index, result)| {
            index == 0 || !matches!(result.expression.kind, ExpressionKind::Column(_))
        });
        self.pruning.printed_results.entry(select.id).or_insert_with(|| required.collect());
    }

    fn add_column(&mut self, ColumnReference { item, index }: ColumnReference) {
        if let Some(select) = self.views.get(&item)
            && let Some(printed) = self.pruning.printed_results.get_mut(&select.id)
            && !std::mem::replace(&mut printed[index], true)
        {
            self.pending.push(&select.results[index].expression);
        }
    }
}
