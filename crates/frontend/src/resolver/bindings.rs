//! The names that a FROM clause defines.
//!
//! As in SQLite, joins in parentheses are one operand. Its columns are those of the items inside it,
//! which keep their table names, and one more for each `USING` column.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use super::catalog::ROWID_COLUMN;
use crate::typing::add_affinity;
use crate::{
    ARRAYS_TABLE, Column, ColumnReference, Expression, ExpressionKind, Item, JoinKind, NodeId,
    Operator, Output, PACKED_ROWS_TABLE, Result, Source, StatementError,
};

/// The operands of a FROM clause, and how the expressions in its scope have used them.
#[derive(Default)]
pub(super) struct Bindings {
    pub operands: Vec<Binding>,
    /// The number of names that were resolved in this scope, also from subqueries.
    pub reference_count: Cell<usize>,
    /// The number of aggregates over the rows of this scope.
    pub aggregate_count: Cell<usize>,
    pub window_count: Cell<usize>,
}

/// One operand of a FROM clause.
#[derive(Clone)]
pub(super) struct Binding {
    name: String,
    item: NodeId,
    columns: Arc<[Column]>,
    /// For joins in parentheses, where each of `columns` comes from. Otherwise it is empty.
    nested: Vec<NestedColumn>,
    pub join_kind: JoinKind,
    /// The names in the `USING` clause that joins this operand.
    pub merged_names: Vec<String>,
    /// Whether its columns are visible only as `name.column`, like those of `excluded`.
    pub requires_qualifier: bool,
    /// Whether the columns of its item have no affinity, although they have types.
    lacks_affinity: bool,
}

#[derive(Clone)]
struct NestedColumn {
    /// The name of its item, or `None` for a `USING` column.
    table: Option<String>,
    /// The name inside the parentheses, which may repeat, and the value.
    output: Output,
    /// Whether `*` omits it because a `USING` column stands for it.
    is_merged: bool,
}

impl Binding {
    pub fn new(item: &Item) -> Self {
        Self {
            name: item.name.clone(),
            item: item.id,
            columns: item.columns.clone(),
            nested: Vec::new(),
            join_kind: JoinKind::Inner,
            merged_names: Vec::new(),
            requires_qualifier: false,
            lacks_affinity: matches!(&item.source, Source::Function { name, .. } if [ARRAYS_TABLE, PACKED_ROWS_TABLE].contains(&&**name)),
        }
    }

    /// Returns the binding of `item`, which is the joins of `inner` in parentheses.
    pub fn from_nested(item: &Item, inner: &Bindings) -> Result<Self> {
        let mut nested: Vec<NestedColumn> = Vec::new();
        let mut merged_names = HashSet::new();
        for (position, binding) in inner.operands.iter().enumerate() {
            let next = inner.operands.get(position + 1);
            for name in next.iter().flat_map(|next| &next.merged_names) {
                let expression = inner.require_column(name)?;
                let is_merged = !merged_names.insert(name.to_ascii_lowercase());
                let output = Output { name: name.clone(), expression };
                nested.push(NestedColumn { table: None, output, is_merged });
            }
            for (index, column) in binding.list_visible_columns() {
                let mut copy = binding.nested.get(index).cloned().unwrap_or_else(|| NestedColumn {
                    table: Some(binding.name.clone()),
                    output: binding.create_output(index),
                    is_merged: false,
                });
                copy.is_merged |= merged_names.contains(&column.name.to_ascii_lowercase());
                nested.push(copy);
            }
        }
        let columns = nested.iter().map(|NestedColumn { output, .. }| Column {
            name: output.name.clone(),
            value_type: output.expression.value_type,
            is_hidden: false,
        });
        Ok(Self { columns: make_names_unique(columns.collect()), nested, ..Self::new(item) })
    }

    pub fn list_visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_hidden)
    }

    /// Gives the first visible columns `names`.
    pub fn rename_columns(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        if names.len() > self.list_visible_columns().count() {
            let message = format!(
                "{} has fewer columns than the {} names in its list",
                self.name,
                names.len()
            );
            return Err(StatementError::Invalid(message));
        }
        if !names.is_empty() {
            let visible = Arc::make_mut(&mut self.columns).iter_mut().filter(|it| !it.is_hidden);
            visible.zip(names).for_each(|(column, name)| column.name = name.as_ref().into());
        }
        Ok(())
    }

    /// Makes `*` omit the columns.
    pub fn hide_columns(&mut self) {
        Arc::make_mut(&mut self.columns).iter_mut().for_each(|column| column.is_hidden = true);
    }

    pub fn merges_column(&self, name: &str) -> bool {
        self.merged_names.iter().any(|merged| merged.eq_ignore_ascii_case(name))
    }

    /// Returns the column `name` of the operand as a whole.
    pub fn find_column(&self, name: &str, includes_hidden: bool) -> Option<Expression> {
        let is_match = |column: &Column| {
            column.name.eq_ignore_ascii_case(name) && (includes_hidden || !column.is_hidden)
        };
        self.columns.iter().position(is_match).map(|index| self.read_column(index))
    }

    fn read_column(&self, index: usize) -> Expression {
        match self.nested.get(index) {
            Some(nested) => nested.output.expression.clone(),
            None => {
                let kind = ExpressionKind::Column(ColumnReference { item: self.item, index });
                let column = Expression::new(kind, Vec::new(), self.columns[index].value_type);
                if self.lacks_affinity { add_affinity(column) } else { column }
            }
        }
    }

    fn create_output(&self, index: usize) -> Output {
        Output { name: self.columns[index].name.clone(), expression: self.read_column(index) }
    }

    /// Returns the columns that `table.name` or `name` can denote.
    fn list_matches(&self, table: Option<&str>, name: &str) -> Vec<Output> {
        let mut matches = Vec::new();
        for nested in &self.nested {
            if nested.output.name.eq_ignore_ascii_case(name) && nested.has_table(table) {
                matches.push(nested.output.clone());
                // A `USING` column precedes the columns that it stands for.
                if nested.table.is_none() {
                    break;
                }
            }
        }
        let is_named = |table: &str| self.name.eq_ignore_ascii_case(table);
        if matches.is_empty() && table.map_or(!self.requires_qualifier, is_named) {
            let index =
                self.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name));
            matches.extend(index.map(|index| self.create_output(index)));
        }
        matches
    }
}

impl NestedColumn {
    fn has_table(&self, table: Option<&str>) -> bool {
        table.is_none_or(|table| {
            self.table.as_ref().is_some_and(|own| own.eq_ignore_ascii_case(table))
        })
    }
}

impl Bindings {
    /// Returns the column that `table.name` or `name` denotes, with its declared name.
    pub fn find_column(&self, table: Option<&str>, name: &str) -> Result<Option<Output>> {
        let mut inputs: Vec<Output> = Vec::new();
        let mut is_ambiguous = false;
        let declares_name = |binding: &Binding| binding.find_column(name, false).is_some();
        let hides_rowid = table.is_none()
            && name.eq_ignore_ascii_case(ROWID_COLUMN)
            && self.operands.iter().any(declares_name);
        for binding in self.operands.iter().filter(|binding| !hides_rowid || declares_name(binding))
        {
            let mut has_input = false;
            for column in binding.list_matches(table, name) {
                match binding.join_kind {
                    _ if inputs.is_empty() => inputs.push(column),
                    _ if has_input || !binding.merges_column(name) => is_ambiguous = true,
                    // Two items have the name `table`, and either can be absent.
                    JoinKind::Full if table.is_some() => is_ambiguous = true,
                    JoinKind::Right => (inputs, is_ambiguous) = (vec![column], false),
                    JoinKind::Full => inputs.push(column),
                    JoinKind::Inner | JoinKind::Cross | JoinKind::Left => continue,
                }
                has_input = true;
            }
        }
        if is_ambiguous {
            return Err(create_ambiguity_error(table, name));
        }
        if inputs.len() < 2 {
            return Ok(inputs.pop());
        }
        let expression = merge_columns(inputs.into_iter().map(|input| input.expression).collect());
        Ok(Some(Output { name: name.to_owned(), expression }))
    }

    fn require_column(&self, name: &str) -> Result<Expression> {
        let column = self.find_column(None, name)?;
        Ok(column.ok_or_else(|| StatementError::UnknownColumn(name.to_owned()))?.expression)
    }

    /// Returns the columns of the row that `name` denotes, if that is an operand and no column.
    pub fn find_row(&self, name: &str) -> Result<Option<Vec<Output>>> {
        let position = self.operands.iter().position(|it| it.name.eq_ignore_ascii_case(name));
        let (Some(position), None) = (position, self.find_column(None, name)?) else {
            return Ok(None);
        };
        if matches!(self.operands[position].join_kind, JoinKind::Left | JoinKind::Full)
            || self.operands[position + 1..].iter().any(|it| it.join_kind.keeps_right_rows())
        {
            return Err(StatementError::Unsupported(format!(
                "the whole row {name} of an outer join"
            )));
        }
        self.reference_count.update(|count| count + 1);
        self.expand_table_star(name).map(Some)
    }

    /// Returns the columns of `*`.
    pub fn expand_star(&self) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for (position, binding) in self.operands.iter().enumerate() {
            let later = &self.operands[position + 1..];
            let precedes_right_join = later.iter().any(|next| next.join_kind.keeps_right_rows());
            for (index, Column { name, .. }) in binding.list_visible_columns() {
                let is_merged = binding.nested.get(index).is_some_and(|nested| nested.is_merged);
                if is_merged || binding.merges_column(name) || binding.requires_qualifier {
                    continue;
                }
                let output = outputs.push_mut(binding.create_output(index));
                if precedes_right_join && later.iter().any(|next| next.merges_column(name)) {
                    output.expression = self.require_column(name)?;
                }
            }
        }
        if outputs.is_empty() {
            return Err(StatementError::Invalid("* requires a FROM clause".into()));
        }
        Ok(outputs)
    }

    /// Returns the columns of `table.*`, whose names must differ if several items have that name.
    pub fn expand_table_star(&self, table: &str) -> Result<Vec<Output>> {
        let (mut outputs, mut names) = (Vec::new(), HashSet::new());
        for binding in &self.operands {
            for (index, column) in binding.list_visible_columns() {
                let name = match binding.nested.get(index) {
                    Some(nested) if nested.has_table(Some(table)) => &nested.output.name,
                    None if binding.name.eq_ignore_ascii_case(table) => &column.name,
                    _ => continue,
                };
                if !names.insert(name.to_ascii_lowercase()) {
                    return Err(create_ambiguity_error(Some(table), name));
                }
                outputs.push(binding.create_output(index));
            }
        }
        if outputs.is_empty() {
            return Err(StatementError::UnknownTable(table.to_owned()));
        }
        Ok(outputs)
    }
}

/// Returns the first of `inputs` that is not NULL. There is at least one.
pub(super) fn merge_columns(mut inputs: Vec<Expression>) -> Expression {
    if inputs.len() == 1 {
        return inputs.remove(0);
    }
    let value_type = inputs.iter().map(|input| input.value_type).collect();
    Expression::new(ExpressionKind::Operation(Operator::MergedColumn), inputs, value_type)
}

fn create_ambiguity_error(table: Option<&str>, name: &str) -> StatementError {
    StatementError::Invalid(format!("ambiguous column name: {}", format_column_name(table, name)))
}

pub(super) fn format_column_name(table: Option<&str>, name: &str) -> String {
    table.map_or_else(|| name.to_owned(), |table| format!("{table}.{name}"))
}

/// Renames the columns of a query in a FROM clause as SQLite does: a repeated `id` becomes `id:1`.
pub(super) fn make_names_unique(mut columns: Vec<Column>) -> Arc<[Column]> {
    /// Up to this number of columns, comparing all pairs is faster than hashing.
    const MAX_PAIRWISE_COUNT: usize = 64;
    let is_taken = |(index, column): (usize, &Column)| {
        let earlier_names = columns[..index].iter().map(|earlier| earlier.name.as_str());
        earlier_names.chain(["true", "false"]).any(|name| name.eq_ignore_ascii_case(&column.name))
    };
    if columns.len() <= MAX_PAIRWISE_COUNT && !columns.iter().enumerate().any(is_taken) {
        return columns.into();
    }
    // The last suffix that was tried for each name, in lower case.
    let mut suffixes: HashMap<String, usize> = HashMap::new();
    for (index, Column { name, .. }) in columns.iter_mut().enumerate() {
        if name.eq_ignore_ascii_case("true") || name.eq_ignore_ascii_case("false") {
            *name = format!("column{}", index + 1);
        }
        while let Some(suffix) = suffixes.get_mut(&name.to_ascii_lowercase()) {
            *suffix += 1;
            *name = format!("{name}:{suffix}");
        }
        suffixes.insert(name.to_ascii_lowercase(), 0);
    }
    columns.into()
}
