//! Prints a resolved query in SQLite's dialect.
//!
//! No name in the output can be captured. Every item has an alias that is unique in the statement,
//! every column is qualified with it, stored tables are qualified with the schema, and all common
//! tables are in one leading `WITH` clause under unique names. That also holds for a common table
//! that refers to an enclosing query, because SQLite resolves one where it is used.

mod expansion;
mod expression;
mod names;
mod pruning;
mod query;

use std::collections::{BTreeSet, HashMap};
use std::fmt::{Display, Write};

use expansion::Expansion;
use names::Names;
use pruning::Pruning;

use crate::limits::run_with_stack;
use crate::{Column, ExpressionKind, NodeId, Query, Select, SubqueryKind};

/// A query in SQLite's dialect, with what is necessary to run it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PrintedQuery {
    /// The text. It is equal for trees that differ only in their [`NodeId`]s.
    pub sql: String,
    /// The result columns, with those of each [`SubqueryKind::Assignment`] in its place.
    pub columns: Vec<Column>,
    /// The indexes of SQLite's result columns that are results of [`crate::PACK_FUNCTION`] or NULL,
    /// each with the number of `columns` that it stands for.
    pub packed_columns: Vec<(usize, usize)>,
    /// The names of the functions that the tree calls.
    pub functions: BTreeSet<String>,
    /// The names of the tables, views and table-valued functions that it reads.
    pub tables: BTreeSet<String>,
    /// Whether SQLite must prepare and run it inside [`crate::limits::run_with_large_stack`].
    pub is_deep: bool,
    /// Whether it must also run there because a pattern of `LIKE` or `GLOB` can be long.
    pub has_long_pattern: bool,
}

/// Prints `query`.
pub fn print_query(query: &Query) -> PrintedQuery {
    print_query_with(query, &|_, _| None)
}

/// Prints `query`. Each SELECT in it, also in views, is passed to `replace_select` with the query of
/// which it is an arm, and a SELECT that is returned is printed in its place.
pub fn print_query_with(query: &Query, replace_select: SelectReplacer<'_>) -> PrintedQuery {
    print_root(query, replace_select, false, None)
}

/// As [`print_query`], but each row that a recursion produces passes the row that it comes from to
/// [`crate::CHARGE_FUNCTION`], and each row that it starts with goes to [`crate::EXEMPT_FUNCTION`].
pub fn print_metered_query(query: &Query) -> PrintedQuery {
    print_root(query, &|_, _| None, true, None)
}

/// As [`print_metered_query`], for a tree in which the uses of one view differ in their columns.
pub fn print_unpruned_query(query: &Query) -> PrintedQuery {
    print_root(query, &|_, _| None, true, Some(Pruning::default()))
}

fn print_root(
    query: &Query,
    replace_select: SelectReplacer<'_>,
    is_metered: bool,
    pruning: Option<Pruning>,
) -> PrintedQuery {
    let mut printer = Printer {
        sql: String::with_capacity(256),
        depth: 0,
        root: query,
        pruning,
        expansion: Expansion::new(query),
        is_metered,
        names: Names::default(),
        common_table_names: HashMap::new(),
        common_tables: Vec::new(),
        functions: BTreeSet::new(),
        tables: BTreeSet::new(),
        replace_select,
    };
    query::write_query(&mut printer, query);
    let Expansion { is_deep, has_long_pattern, .. } = printer.expansion;
    let Printer { mut sql, common_tables, functions, tables, .. } = printer;
    if !common_tables.is_empty() {
        sql = format!("WITH {} {sql}", common_tables.join(", "));
    }
    let mut printed = PrintedQuery {
        sql,
        functions,
        tables,
        is_deep,
        has_long_pattern,
        ..PrintedQuery::default()
    };
    let results = query.get_select().map_or(&[][..], |select| &select.results);
    for (index, column) in query.list_columns().into_iter().enumerate() {
        match results.get(index).map(|result| &result.expression.kind) {
            Some(ExpressionKind::Subquery(SubqueryKind::Assignment, row)) => {
                printed.packed_columns.push((index, row.get_column_count()));
                printed.columns.extend(row.list_columns());
            }
            _ => printed.columns.push(column),
        }
    }
    printed
}

type SelectReplacer<'a> = &'a dyn Fn(&Query, &Select) -> Option<Select>;

/// The output so far.
struct Printer<'a> {
    sql: String,
    /// The number of expressions and queries that enclose the end of `sql`.
    depth: usize,
    root: &'a Query,
    /// Computed from `root` when the first view is printed.
    pruning: Option<Pruning>,
    expansion: Expansion,
    is_metered: bool,
    names: Names,
    /// The quoted name of each common table that is printed.
    common_table_names: HashMap<NodeId, String>,
    /// The elements of the leading `WITH` clause.
    common_tables: Vec<String>,
    functions: BTreeSet<String>,
    tables: BTreeSet<String>,
    replace_select: SelectReplacer<'a>,
}

impl Printer<'_> {
    /// Runs `write` for an expression or a query.
    fn write_nested(&mut self, write: impl FnOnce(&mut Self)) {
        self.depth += 1;
        run_with_stack(self.depth, || write(self));
        self.depth -= 1;
    }

    fn write_text(&mut self, text: &str) {
        self.sql.push_str(text);
    }

    fn write_value(&mut self, value: impl Display) {
        write!(self.sql, "{value}").expect("writing to a string cannot fail");
    }

    /// Writes `text` between two `quote` characters, which it escapes by doubling.
    fn write_quoted(&mut self, text: &str, quote: char) {
        self.sql.push(quote);
        if text.contains(quote) {
            self.sql.push_str(&text.replace(quote, &String::from_iter([quote; 2])));
        } else {
            self.sql.push_str(text);
        }
        self.sql.push(quote);
    }

    /// Writes `prefix` and then `elements` with commas between them, unless there are none.
    fn write_list<T>(
        &mut self,
        prefix: &str,
        elements: impl IntoIterator<Item = T>,
        mut write_element: impl FnMut(&mut Self, T),
    ) {
        let mut separator = prefix;
        for element in elements {
            self.write_text(std::mem::replace(&mut separator, ", "));
            write_element(self, element);
        }
    }
}
