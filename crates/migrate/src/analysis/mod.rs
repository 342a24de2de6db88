//! Static analysis of a resolved query: whether its result is a function of the rows, and which
//! rows of its source table a change to another table can affect.
//!
//! The analysis is conservative. It refuses a query unless it can prove that the result does not
//! depend on the order in which SQLite visits rows, and it reports a link only where an equality
//! restricts a table reference.

mod closure;
mod dependency;
mod expression;
mod from_clause;
mod functions;
mod provenance;
mod query;
mod result;
mod term;
mod variation;

use std::collections::BTreeSet;

use anabranch_frontend::{NodeId, Query};
use anabranch_table::{ColumnId, TableId};
use closure::Prover;
pub(crate) use dependency::Reference;
use dependency::resolve_links;
pub(crate) use provenance::{Expansion, Provenance};
use query::Analyzer;
pub(crate) use query::Usage;
use term::{Core, Item};
pub(crate) use variation::{TIE_CAUSE, TIE_HINT, Variation};

use crate::Result;
use crate::rules::Rules;

/// What the earlier statements of a migration have stored.
#[derive(Debug, Default)]
pub(crate) struct StoredValues {
    /// The tables whose rows are the same for every input of the migration.
    pub constant_tables: BTreeSet<TableId>,
    /// The columns with values that [depend on other rows](Variation::depends_on_other_rows).
    pub dependent_columns: BTreeSet<(TableId, ColumnId)>,
}

/// What a query reads, and how its result rows derive from the first table of its FROM clause.
pub(crate) struct Analysis {
    /// Every occurrence of a table, through views and common table expressions.
    pub references: Vec<Reference>,
    pub is_recursive: bool,
    /// Whether the query, or one that its FROM clause reads, has an `ORDER BY`.
    pub is_ordered: bool,
    /// The uncorrelated SELECTs on the right of `IN` that never yield NULL.
    pub non_null_sets: BTreeSet<NodeId>,
    pub shape: Shape,
    pub columns: Vec<OutputColumn>,
    items: Vec<Item>,
    /// `None` unless the query is one SELECT.
    core: Option<Core>,
}

/// How the result rows of a query divide among the rows of its first table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// Each result row derives from one row of the table.
    PerRow(TableId),
    /// Each result row derives from rows that are equal in this column.
    PerPartition(TableId, ColumnId),
    /// No such division is known.
    Whole,
}

#[derive(Debug)]
pub(crate) struct OutputColumn {
    /// The column of the query's first table that this column repeats.
    pub copied_from: Option<ColumnId>,
    pub variation: Variation,
    pub provenance: Provenance,
}

/// Analyzes `query`, and passes every dependence on row order to `rules`.
pub(crate) fn analyze_query(
    query: &Query,
    usage: Usage,
    stored: &StoredValues,
    rules: &Rules,
) -> Result<Analysis> {
    let mut analyzer = Analyzer::new(stored, rules);
    let (relation, core) = analyzer.analyze_query_with_core(query, usage, None)?;
    let Analyzer {
        items,
        mut references,
        link_candidates,
        is_recursive,
        is_ordered,
        non_null_sets,
        ..
    } = analyzer;
    resolve_links(&mut references, &link_candidates);
    let prover = core.as_ref().map(|core| Prover { items: &items, core, rules });
    let prover = prover.filter(|_| query.limit.is_none());
    let columns = relation.columns.iter().enumerate().map(|(index, column)| OutputColumn {
        copied_from: prover.and_then(|it| it.find_first_table_column(&it.core.outputs[index])),
        variation: column.variation,
        provenance: column.provenance.clone(),
    });
    let (columns, shape) = (columns.collect(), prover.and_then(Prover::find_shape));
    let shape = shape.unwrap_or(Shape::Whole);
    Ok(Analysis {
        references,
        is_recursive,
        is_ordered,
        non_null_sets,
        shape,
        columns,
        items,
        core,
    })
}

impl Analysis {
    /// Returns whether result rows that agree in the columns at `indexes` are known to be equal.
    pub fn is_determined_by(&self, indexes: &[usize], rules: &Rules) -> bool {
        self.core.as_ref().is_some_and(|core| {
            let terms: Vec<_> = indexes.iter().map(|&index| core.outputs[index].clone()).collect();
            Prover { items: &self.items, core, rules }.fix_terms(&terms).determines(&core.outputs)
        })
    }
}
