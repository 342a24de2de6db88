//! Chooses the names of items and result columns in the order in which they are printed.

use std::collections::{BTreeMap, HashSet};
use std::fmt::{self, Display};
use std::sync::Arc;

use crate::{Arm, Column, Join, NodeId, Query, Select, Source, ValueType, quote_identifier};

/// An alias is printed with every column, so a longer one would multiply the size of a statement.
const MAX_ALIAS_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Names {
    items: BTreeMap<NodeId, ItemNames>,
    select_numbers: BTreeMap<NodeId, usize>,
    /// The types of the results of each SELECT that refers to one of them.
    result_types: BTreeMap<NodeId, Vec<ValueType>>,
    /// In lower case.
    aliases: HashSet<String>,
    common_table_names: HashSet<String>,
    /// Whether SQLite could read `TRUE` or `FALSE` as a column of one of the items so far.
    pub has_boolean_name: bool,
}

pub(super) struct ItemNames {
    /// The alias in quotes.
    pub alias: String,
    pub columns: ColumnNames,
}

#[derive(Clone)]
pub(super) enum ColumnNames {
    /// Those of a virtual table, which SQLite gives the affinities of their types.
    Declared(Arc<[Column]>),
    Generated(ResultNames),
}

/// How the result columns of a query are named.
#[derive(Clone, Copy)]
pub(super) enum ResultNames {
    /// With the number of the SELECT and a prefix that no stored column can have. A clause can then
    /// refer to one without a qualifier.
    Select(usize),
    /// As SQLite names the columns of VALUES.
    Values,
}

impl ResultNames {
    pub fn format_name(self, index: usize) -> impl Display {
        fmt::from_fn(move |formatter| match self {
            Self::Select(number) => write!(formatter, "anabranch_{number}_{index}"),
            Self::Values => write!(formatter, "column{}", index + 1),
        })
    }
}

impl Names {
    /// Returns the names of an item that [`Self::add_select`] has seen.
    pub fn get_item(&self, item: NodeId) -> &ItemNames {
        self.items.get(&item).expect("a column refers to an item of an enclosing SELECT")
    }

    pub fn get_select_results(&mut self, select: NodeId) -> ResultNames {
        let next_number = self.select_numbers.len();
        ResultNames::Select(*self.select_numbers.entry(select).or_insert(next_number))
    }

    /// Returns the names of the results of `select`, unless nothing refers to them by name.
    pub fn find_used_results(&mut self, select: &Select) -> Option<ResultNames> {
        let is_used = select.has_alias_references || self.select_numbers.contains_key(&select.id);
        is_used.then(|| self.get_select_results(select.id))
    }

    pub fn get_query_results(&mut self, query: &Query) -> ResultNames {
        match query.arms.first() {
            Some(Arm::Select(select)) => self.get_select_results(select.id),
            _ => ResultNames::Values,
        }
    }

    /// Returns the type of a result that its SELECT refers to.
    pub fn find_result_type(&self, select: NodeId, index: usize) -> Option<ValueType> {
        self.result_types.get(&select)?.get(index).copied()
    }

    /// Records what the clauses of `select` can refer to.
    pub fn add_select(&mut self, select: &Select) {
        self.add_items(&select.from);
        if select.has_alias_references {
            let types = select.results.iter().map(|result| result.expression.value_type);
            self.result_types.insert(select.id, types.collect());
        }
    }

    /// Names the items of a FROM clause. An item that is printed twice keeps its names.
    fn add_items(&mut self, joins: &[Join]) {
        for Join { item, .. } in joins {
            let columns = match &item.source {
                _ if self.items.contains_key(&item.id) => continue,
                Source::Joins(joins) => {
                    self.add_items(joins);
                    continue;
                }
                Source::Table(..) | Source::Function { .. } => {
                    self.has_boolean_name |= item.columns.iter().any(|Column { name, .. }| {
                        name.eq_ignore_ascii_case("true") || name.eq_ignore_ascii_case("false")
                    });
                    ColumnNames::Declared(item.columns.clone())
                }
                Source::View { query, .. } => ColumnNames::Generated(self.get_query_results(query)),
                Source::Subquery(query) => ColumnNames::Generated(self.get_query_results(query)),
                Source::CommonTable(_) | Source::Recursion(_) => {
                    ColumnNames::Generated(ResultNames::Values)
                }
            };
            let alias = reserve_name(&mut self.aliases, &item.name);
            self.items.insert(item.id, ItemNames { alias, columns });
        }
    }

    /// Returns a quoted name that no other common table has.
    pub fn add_common_table(&mut self, name: &str) -> String {
        reserve_name(&mut self.common_table_names, name)
    }
}

/// Returns a quoted name that is not in `used`. It stays close to `name`, which query plans show.
fn reserve_name(used: &mut HashSet<String>, name: &str) -> String {
    let name = &name[..name.floor_char_boundary(MAX_ALIAS_BYTES)];
    // Inside joins in parentheses, SQLite cannot find an alias that has a dot.
    let mut name = if name.is_empty() { "subquery".into() } else { name.replace('.', "_") };
    while !used.insert(name.to_ascii_lowercase()) {
        name = format!("{name}#{}", used.len() + 1);
    }
    quote_identifier(&name)
}
