//! Walks the arms of a query, and combines their results.

use std::collections::BTreeSet;

use anabranch_frontend::{
    Arm, CompoundOperator, Expression, ExpressionKind, NodeId, Query, Select, ValueType,
};

use super::closure::{Prover, mixes_numbers};
use super::dependency::LinkCandidate;
use super::term::{Core, Item, ItemColumn, Relation, RelationColumn, UniqueKey};
use super::variation::{COLLATION_CAUSE, COLLATION_HINT};
use super::{Reference, StoredValues};
use crate::Result;
use crate::rules::Rules;

/// What the enclosing statement or expression does with the rows of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    /// The statement takes all rows.
    Result,
    /// The statement takes one row for each value of the last column, as `UPDATE ... FROM` does.
    OnePerSource,
    /// A FROM clause or a compound query takes all rows.
    Item,
    /// An expression takes the first row.
    Scalar,
    /// An expression tests whether there is a row.
    Existence,
    /// An expression tests whether there is a row with given values.
    Membership,
}

/// A SELECT whose expressions are being analyzed.
#[derive(Default)]
pub(super) struct Scope {
    /// `None` for `VALUES` and `LIMIT`.
    pub select: Option<NodeId>,
    pub core: Core,
}

pub(super) struct Analyzer<'a> {
    pub stored: &'a StoredValues,
    pub rules: &'a Rules,
    pub items: Vec<Item>,
    pub scopes: Vec<Scope>,
    /// The first arm of each recursive common table whose later arms are being analyzed.
    pub anchors: Vec<(NodeId, Relation)>,
    pub references: Vec<Reference>,
    pub link_candidates: Vec<LinkCandidate>,
    /// Every column that an expression has read, in order.
    pub read_columns: Vec<ItemColumn>,
    pub is_recursive: bool,
    pub is_ordered: bool,
    pub non_null_sets: BTreeSet<NodeId>,
}

impl<'a> Analyzer<'a> {
    pub fn new(stored: &'a StoredValues, rules: &'a Rules) -> Self {
        Self {
            stored,
            rules,
            items: Vec::new(),
            scopes: Vec::new(),
            anchors: Vec::new(),
            references: Vec::new(),
            link_candidates: Vec::new(),
            read_columns: Vec::new(),
            is_recursive: false,
            is_ordered: false,
            non_null_sets: BTreeSet::new(),
        }
    }

    pub fn get_core(&mut self) -> &mut Core {
        &mut self.scopes.last_mut().expect("expressions are analyzed inside a scope").core
    }

    pub fn analyze_query(&mut self, query: &Query, usage: Usage) -> Result<Relation> {
        Ok(self.analyze_query_with_core(query, usage, None)?.0)
    }

    /// Returns the result of `query`, and its core if it is one SELECT. `recursion` is the ID of
    /// the recursive common table that it defines.
    pub fn analyze_query_with_core(
        &mut self,
        query: &Query,
        usage: Usage,
        recursion: Option<NodeId>,
    ) -> Result<(Relation, Option<Core>)> {
        self.is_ordered |= self.scopes.is_empty() && !query.order_by.is_empty();
        let selection = match usage {
            Usage::Existence => None,
            _ if query.limit.is_some() => {
                Some("LIMIT without an ORDER BY that orders the rows totally keeps arbitrary rows")
            }
            Usage::Scalar => Some(
                "a scalar subquery may return several rows, of which an arbitrary one would be used",
            ),
            _ => None,
        };
        let (mut relation, core) = match query.get_select() {
            Some(select) => {
                let core = self.analyze_select(select, query)?;
                (self.describe_core(&core, usage, selection)?, Some(core))
            }
            None => (self.analyze_compound(query, selection, recursion)?, None),
        };
        let mut is_search = core.is_none() && !matches!(usage, Usage::Result | Usage::Item);
        if let Some(limit) = &query.limit {
            let bounds = [limit].into_iter().chain(&query.offset).map(|bound| &**bound);
            let bounds = self.analyze_row(bounds)?;
            self.add_selecting_columns(&bounds);
            self.add_ranking_terms(core.iter().flat_map(|core| &core.order));
            let takes_one = matches!(&limit.kind, ExpressionKind::Number(text) if &**text == "1");
            let has_several_rows = relation.keys.iter().all(|key| !key.columns.is_empty());
            is_search |= has_several_rows
                && (usage == Usage::Membership || usage == Usage::Item && takes_one);
            // With `ORDER BY id DESC LIMIT 1`, `id` is `max(id)`. With a larger limit, a value that
            // is computed from `id` continues the sequence, but a copy still identifies its row.
            for (index, column) in relation.columns.iter_mut().enumerate() {
                let is_copy = column.origin.take().is_some() && !takes_one;
                column.variation.depends_on_other_rows |= has_several_rows
                    && relation.has_input_rows
                    && !is_copy
                    && !core.as_ref().is_some_and(|core| self.is_constant_output(core, index));
            }
            relation.keys.extend(takes_one.then(|| UniqueKey::new([])));
        }
        for column in &mut relation.columns {
            column.variation.depends_on_other_rows |= is_search && relation.has_input_rows;
        }
        Ok((relation, core))
    }

    fn is_constant_output(&self, core: &Core, index: usize) -> bool {
        let prover = Prover { items: &self.items, core, rules: self.rules };
        prover.fix_terms(&[]).are_equal(&core.outputs[index..=index])
    }

    fn describe_core(
        &self,
        core: &Core,
        usage: Usage,
        selection: Option<&str>,
    ) -> Result<Relation> {
        let prover = Prover { items: &self.items, core, rules: self.rules };
        Ok(prover.describe_result(prover.check_select(usage, selection)?))
    }

    /// Returns the terms of `select` and of the `ORDER BY` of `query`.
    fn analyze_select(&mut self, select: &Select, query: &Query) -> Result<Core> {
        self.enter_from_clause(select)?;
        for result in &select.results {
            // The subquery of a row assignment yields several values.
            let term = self.analyze_expression(&result.expression)?;
            self.get_core().outputs.extend_from_slice(term.list_elements());
        }
        if let Some(filter) = &select.filter {
            self.analyze_filter(filter)?;
        }
        let grouping = self.analyze_expressions(&select.group_by)?;
        let having = self.analyze_expressions(&select.having)?.pop();
        let order = self.analyze_order(&query.order_by)?;
        let Scope { core, .. } = self.scopes.pop().expect("the FROM clause pushed a scope");
        let (grouping, is_distinct) = (select.is_aggregate.then_some(grouping), select.is_distinct);
        let core = Core { grouping, having, order, is_distinct, ..core };
        self.add_selecting_terms(&core);
        Ok(core)
    }

    fn analyze_arm(&mut self, arm: &Arm) -> Result<Relation> {
        match arm {
            Arm::Values(rows) => self.analyze_values(rows),
            Arm::Select(select) => {
                let core = self.analyze_select(select, &Query::default())?;
                self.describe_core(&core, Usage::Item, None)
            }
        }
    }

    fn analyze_compound(
        &mut self,
        query: &Query,
        selection: Option<&str>,
        recursion: Option<NodeId>,
    ) -> Result<Relation> {
        let mut relation = self.analyze_arm(&query.arms[0])?;
        // SQLite returns the rows of VALUES in the order in which they are written.
        if query.operators.is_empty() {
            return Ok(relation);
        }
        let is_ordered_by = |index| {
            query
                .order_by
                .iter()
                .any(|term| term.expression.kind == ExpressionKind::Position(index))
        };
        if let Some(cause) = selection.filter(|_| !(0..relation.columns.len()).all(is_ordered_by)) {
            self.rules.refuse(cause, "order the compound query by all of its columns")?;
        }
        let keeps_one = selection.is_some()
            || query.operators.iter().any(|operator| *operator != CompoundOperator::UnionAll);
        relation.keys.clear();
        for (index, column) in relation.columns.iter_mut().enumerate() {
            (column.origin, column.value_type) = (None, query.get_column_type(index));
            column.provenance.is_grouped |= keeps_one;
            column.variation.is_tied |= keeps_one && mixes_numbers(column.value_type, self.rules);
        }

        let anchor_count = self.anchors.len();
        if let Some(id) = recursion {
            let anchor = &mut self.anchors.push_mut((id, relation.clone())).1;
            anchor.columns.iter_mut().for_each(|column| column.is_non_null = false);
        }
        for arm in &query.arms[1..] {
            let other = self.analyze_arm(arm)?;
            relation.has_input_rows |= other.has_input_rows;
            merge_columns(&mut relation.columns, other.columns);
        }
        self.anchors.truncate(anchor_count);
        // The anchor's provenance lacks the later arms, which can pass any column to a condition.
        if keeps_one || recursion.is_some() {
            self.add_selecting_columns(&relation.columns);
        }

        let is_collated_text = |column: &RelationColumn| {
            column.has_collation && column.value_type.intersects(ValueType::ANY_TEXT)
        };
        if keeps_one && relation.columns.iter().any(is_collated_text) {
            self.rules.refuse(COLLATION_CAUSE, COLLATION_HINT)?;
        }
        if query.operators.last() != Some(&CompoundOperator::UnionAll) {
            relation.keys.push(UniqueKey::new(0..relation.columns.len()));
        }
        Ok(relation)
    }

    fn analyze_values(&mut self, rows: &[Vec<Expression>]) -> Result<Relation> {
        let mut columns = self.analyze_row(&rows[0])?;
        for row in &rows[1..] {
            merge_columns(&mut columns, self.analyze_row(row)?);
        }
        // A column of distinct strings or integers is a key, which makes VALUES a lookup table.
        let is_key = |&index: &usize| {
            let literals = rows.iter().filter_map(|row| match &row[index].kind {
                ExpressionKind::Text(text) => Some(text.to_string()),
                ExpressionKind::Number(text) => Some(text.parse::<u64>().ok()?.to_string()),
                _ => None,
            });
            rows.len() == literals.collect::<BTreeSet<_>>().len()
        };
        let keys = (0..columns.len()).filter(is_key).map(|index| UniqueKey::new([index])).collect();
        Ok(Relation { columns, keys, has_input_rows: false })
    }

    /// Describes expressions that have no FROM clause.
    fn analyze_row<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expression>,
    ) -> Result<Vec<RelationColumn>> {
        self.scopes.push(Scope::default());
        let core = Core { outputs: self.analyze_expressions(expressions)?, ..Core::default() };
        self.scopes.pop();
        Ok(self.describe_core(&core, Usage::Item, None)?.columns)
    }
}

/// Extends `columns` by the values of another arm or row.
fn merge_columns(columns: &mut [RelationColumn], others: Vec<RelationColumn>) {
    for (column, other) in columns.iter_mut().zip(others) {
        column.value_type |= other.value_type;
        column.is_non_null &= other.is_non_null;
        column.has_collation |= other.has_collation;
        column.variation |= other.variation;
        column.provenance.add_inputs(&other.provenance);
    }
}
