//! The table references of a query, and the equalities that connect them to its source table.

use std::collections::BTreeSet;

use anabranch_table::{ColumnId, TableId};

/// One occurrence of a table in a query.
#[derive(Clone, Debug)]
pub(crate) struct Reference {
    pub table: TableId,
    /// Whether this is the occurrence whose rows the executor selects.
    pub is_source: bool,
    /// A change to a row that leaves these columns as they were cannot affect the result.
    pub read_columns: BTreeSet<ColumnId>,
    /// The columns that can decide which rows the query selects, joins, groups or ranks first.
    pub selecting_columns: BTreeSet<ColumnId>,
    /// Those of `selecting_columns` that a window, the order of a `LIMIT` or a comparison with other
    /// rows of the table reads.
    pub ranking_columns: BTreeSet<ColumnId>,
    /// Without a link, a change to the table may affect the result for any source row.
    pub link: Option<Link>,
    /// Columns that the query equates with values that vary by row.
    pub lookup_columns: BTreeSet<ColumnId>,
    /// Columns that the query equates with constants.
    pub constant_columns: BTreeSet<ColumnId>,
}

impl Reference {
    pub fn new(table: TableId, is_source: bool) -> Self {
        let [read_columns, selecting_columns, ranking_columns, lookup_columns, constant_columns] =
            Default::default();
        Self {
            table,
            is_source,
            read_columns,
            selecting_columns,
            ranking_columns,
            link: None,
            lookup_columns,
            constant_columns,
        }
    }

    /// Returns whether a change to the table can be traced to the source rows that it affects.
    pub fn is_traceable(&self) -> bool {
        self.is_source || self.link.is_some()
    }
}

/// A row of a reference affects only results that involve matching rows of the parent reference.
/// The chain of parents ends at the source.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    pub parent: usize,
    pub conditions: Vec<LinkCondition>,
}

/// `parent_column = column`, or `parent_column IS NULL` without a `column`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkCondition {
    pub column: Option<ColumnId>,
    pub parent_column: ColumnId,
}

/// A condition that every contributing row of `reference` meets.
#[derive(Clone, Copy, Debug)]
pub(super) struct LinkCandidate {
    pub reference: usize,
    pub parent: usize,
    pub condition: LinkCondition,
}

/// Links each reference that `candidates` connect to the source, by a shortest chain.
pub(super) fn resolve_links(references: &mut [Reference], candidates: &[LinkCandidate]) {
    let mut linked: Vec<usize> =
        references.iter().position(|reference| reference.is_source).into_iter().collect();
    let mut next = 0;
    while let Some(&parent) = linked.get(next) {
        next += 1;
        for &LinkCandidate { reference, condition, .. } in
            candidates.iter().filter(|candidate| candidate.parent == parent)
        {
            if references[reference].is_source {
                continue;
            }
            let link = references[reference].link.get_or_insert_with(|| {
                linked.push(reference);
                Link { parent, conditions: Vec::new() }
            });
            let is_new =
                link.conditions.iter().all(|other| other.parent_column != condition.parent_column);
            if link.parent == parent && is_new {
                link.conditions.push(condition);
            }
        }
    }
}
