//! The analysis's form of expressions and FROM items, with the facts that it derives for them.
//!
//! Unlike the resolved tree, it has a separate item for each use of a view or common table.

use anabranch_frontend::{NodeId, Operator, ValueType};
use anabranch_table::{ColumnId, TableId};

use super::functions::FunctionKind;
use super::{Provenance, Variation};

/// A column of an [`Item`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ItemColumn {
    /// The index of the item among all items of the query.
    pub item: usize,
    pub index: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Term {
    pub kind: TermKind,
    /// For a subquery, the columns of enclosing queries that it reads.
    pub operands: Vec<Term>,
    pub value_type: ValueType,
    /// Whether a `COLLATE` inside the term decides how SQLite compares it.
    pub has_collation: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum TermKind {
    Column(ItemColumn),
    /// A result column of a subquery, which has an item that is in no FROM clause.
    Subquery(ItemColumn),
    Null,
    Text(Box<str>),
    /// Any other literal.
    Literal(Box<str>),
    Operation(Operator),
    Collate(Box<str>),
    Function(Box<str>),
    Aggregate(Box<RowFunction>),
    Window(Box<RowFunction>),
}

/// An aggregate or window function. The operands of its term are the arguments, the `PARTITION BY`
/// terms, the `ORDER BY` terms, and then the filter and the frame offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct RowFunction {
    pub name: String,
    pub kind: FunctionKind,
    pub is_distinct: bool,
    pub argument_count: usize,
    pub partition_count: usize,
    /// For each `ORDER BY` term, whether it descends and whether NULL sorts first.
    pub directions: Vec<(bool, bool)>,
    pub has_row_frame: bool,
    /// The frame, as a text that distinguishes it from others.
    pub frame_label: String,
}

impl Term {
    pub fn new(kind: TermKind, operands: Vec<Term>, value_type: ValueType) -> Self {
        let has_collation = matches!(kind, TermKind::Collate(_))
            || operands.iter().any(|operand| operand.has_collation);
        Self { kind, operands, value_type, has_collation }
    }

    pub fn get_column(&self) -> Option<ItemColumn> {
        if let TermKind::Column(column) = self.kind { Some(column) } else { None }
    }

    /// Returns this term and all terms inside it.
    pub fn list_subterms(&self) -> Vec<&Term> {
        let mut terms = vec![self];
        let mut index = 0;
        while let Some(term) = terms.get(index).copied() {
            terms.extend(&term.operands);
            index += 1;
        }
        terms
    }

    pub fn list_columns(&self) -> impl Iterator<Item = ItemColumn> {
        self.list_subterms().into_iter().filter_map(Term::get_column)
    }

    /// Returns the elements of a row value, or else the term itself.
    pub fn list_elements(&self) -> &[Term] {
        match self.kind {
            TermKind::Operation(Operator::Row) => &self.operands,
            _ => std::slice::from_ref(self),
        }
    }

    /// Returns whether a comparison with this term may convert the other side to one of `kinds`.
    pub fn has_affinity(&self, kinds: ValueType) -> bool {
        match self.kind {
            TermKind::Column(_)
            | TermKind::Subquery(_)
            | TermKind::Operation(Operator::Cast(_) | Operator::MergedColumn) => {
                self.value_type.intersects(kinds) && !self.value_type.contains(ValueType::DYNAMIC)
            }
            TermKind::Collate(_) | TermKind::Operation(Operator::Row) => {
                self.operands.iter().any(|operand| operand.has_affinity(kinds))
            }
            _ => false,
        }
    }
}

/// The columns and unique keys of a table or of the result of a query.
#[derive(Clone, Debug, Default)]
pub(super) struct Relation {
    pub columns: Vec<RelationColumn>,
    pub keys: Vec<UniqueKey>,
    /// Whether its rows derive from those of the migration's input, and not from constants alone.
    pub has_input_rows: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RelationColumn {
    pub name: String,
    pub value_type: ValueType,
    pub is_non_null: bool,
    pub has_collation: bool,
    /// The value is an implementation detail of SQLite.
    pub is_unstable: bool,
    /// The table reference and its column, if a filter on this column filters that reference.
    pub origin: Option<(usize, ColumnId)>,
    pub variation: Variation,
    pub provenance: Provenance,
}

#[derive(Clone, Debug)]
pub(super) struct UniqueKey {
    pub columns: Vec<usize>,
    /// Whether rows with a NULL in the key may repeat, as in a unique index.
    pub exempts_null: bool,
}

impl UniqueKey {
    /// Returns a key in which NULL counts as one value, as it does for `DISTINCT`.
    pub fn new(columns: impl IntoIterator<Item = usize>) -> Self {
        Self { columns: Vec::from_iter(columns), exempts_null: false }
    }
}

/// One item of a FROM clause, or the result of a subquery in an expression.
#[derive(Debug, Default)]
pub(super) struct Item {
    pub relation: Relation,
    /// The arguments of a table-valued function. Keys are unique only for equal arguments.
    pub arguments: Option<Vec<Term>>,
    /// Whether it is the current row of a recursive common table.
    pub is_recursion: bool,
    /// Whether an outer join can put NULLs in the place of its row.
    pub is_nullable: bool,
    /// The terms that decide whether it does, if they are known.
    pub match_inputs: Option<Vec<Term>>,
}

/// A column that has one value once `inputs` are fixed.
#[derive(Debug)]
pub(super) struct Equality {
    pub column: ItemColumn,
    pub inputs: Vec<Term>,
}

/// What is known about the rows of one SELECT, without its compound operators.
#[derive(Debug, Default)]
pub(super) struct Core {
    pub items: Vec<usize>,
    /// The ID in the resolved tree of each of `items`.
    pub item_ids: Vec<NodeId>,
    /// The table that the FROM clause starts with, if each row of the join has one of its rows.
    pub first_table: Option<TableId>,
    pub has_right_join: bool,
    pub is_distinct: bool,
    /// The ON and WHERE conditions.
    pub conditions: Vec<Term>,
    pub equalities: Vec<Equality>,
    /// The `GROUP BY` terms of an aggregate query; empty if it has a single group.
    pub grouping: Option<Vec<Term>>,
    pub having: Option<Term>,
    pub outputs: Vec<Term>,
    pub order: Vec<Term>,
}

impl Core {
    pub fn has_window(&self) -> bool {
        let mut terms = self.outputs.iter().chain(&self.order).flat_map(Term::list_subterms);
        terms.any(|term| matches!(term.kind, TermKind::Window(_)))
    }
}
