//! Prints queries and their FROM clauses.

use super::Printer;
use super::expression::{write_expression, write_order_by};
use super::names::ResultNames;
use super::pruning::Pruning;
use crate::limits::MAX_LIST_LENGTH;
use crate::operators::Keywords;
use crate::{
    Arm, CHARGE_FUNCTION, CommonTable, EXEMPT_FUNCTION, Expression, Item, Join, JoinKind, NodeId,
    Query, Select, Source, get_table_name,
};

pub(super) fn write_query(printer: &mut Printer<'_>, query: &Query) {
    write_arms(printer, query, None);
}

/// Writes `query`. If it is that of the recursive table `metered_table`, it gets a further column,
/// which is always 0 and computes the charge. The other columns so keep their affinity and collation.
fn write_arms(printer: &mut Printer<'_>, query: &Query, metered_table: Option<NodeId>) {
    for (index, arm) in query.arms.iter().enumerate() {
        if let Some(previous) = index.checked_sub(1) {
            printer.write_value(format_args!(" {} ", query.operators[previous].get_keywords()));
        }
        match arm {
            Arm::Select(select) => {
                let names = printer.names.find_used_results(select);
                let replacement = (printer.replace_select)(query, select).map(Box::new);
                write_select(printer, replacement.as_ref().unwrap_or(select), names, metered_table);
            }
            Arm::Values(rows) => printer.write_list("VALUES ", rows, |printer, row| {
                printer.write_list("(", row, write_expression);
                if metered_table.is_some() {
                    write_meter(printer, EXEMPT_FUNCTION, &Vec::from_iter(row));
                }
                printer.write_text(")");
            }),
        }
    }
    write_order_by(printer, &query.order_by);
    printer.write_list(" LIMIT ", query.limit.as_deref(), write_expression);
    printer.write_list(" OFFSET ", query.offset.as_deref(), write_expression);
}

fn write_select(
    printer: &mut Printer<'_>,
    select: &Select,
    names: Option<ResultNames>,
    metered_table: Option<NodeId>,
) {
    printer.names.add_select(select);
    let keywords = if select.is_distinct { "SELECT DISTINCT " } else { "SELECT " };
    let results = printer.pruning.as_ref().unwrap_or(&Pruning::default()).list_results(select);
    printer.write_list(keywords, results, |printer, (index, result)| {
        write_expression(printer, result);
        printer.write_list(
            " AS ",
            names.map(|names| names.format_name(index)),
            Printer::write_value,
        );
    });
    if let Some(table) = metered_table {
        write_charge(printer, select, table);
    }
    if !select.from.is_empty() {
        printer.write_text(" FROM ");
        write_joins(printer, &select.from);
    }
    printer.write_list(" WHERE ", &select.filter, write_expression);
    printer.write_list(" GROUP BY ", &select.group_by, write_expression);
    printer.write_list(" HAVING ", &select.having, write_expression);
}

/// Writes the result column that charges the current row of the recursive `table`, or that exempts the
/// other results if `select` does not read that row.
fn write_charge(printer: &mut Printer<'_>, select: &Select, table: NodeId) {
    let mut items = select.from.iter().map(|join| &join.item);
    if let Some(item) = items.find(|item| item.source == Source::Recursion(table)) {
        let columns: Vec<_> = (0..item.columns.len()).map(|it| item.read_column(it)).collect();
        write_meter(printer, CHARGE_FUNCTION, &Vec::from_iter(&columns));
    } else {
        let results: Vec<_> = select.results.iter().map(|result| &result.expression).collect();
        write_meter(printer, EXEMPT_FUNCTION, &results);
    }
}

/// Writes a further result column, which passes `values` to `function`.
fn write_meter(printer: &mut Printer<'_>, function: &str, values: &[&Expression]) {
    const MAX_ARGUMENT_COUNT: usize = 100;
    for (index, arguments) in values.chunks(MAX_ARGUMENT_COUNT).enumerate() {
        printer.write_text(if index == 0 { ", " } else { " + " });
        printer.write_text(function);
        printer.write_list("(", arguments.iter().copied(), write_expression);
        printer.write_text(")");
    }
}

fn write_joins(printer: &mut Printer<'_>, joins: &[Join]) {
    for (index, join) in joins.iter().enumerate() {
        printer.write_text(match join.kind {
            _ if index == 0 => "",
            JoinKind::Inner => " JOIN ",
            JoinKind::Cross => " CROSS JOIN ",
            JoinKind::Left => " LEFT JOIN ",
            JoinKind::Right => " RIGHT JOIN ",
            JoinKind::Full => " FULL JOIN ",
        });
        write_item(printer, &join.item);
        printer.write_list(" ON ", &join.condition, write_expression);
    }
}

fn write_item(printer: &mut Printer<'_>, item: &Item) {
    match &item.source {
        Source::Table(table, rows) => write_table_name(printer, get_table_name(table, *rows)),
        Source::Function { name, arguments } => {
            write_table_name(printer, name.clone());
            printer.write_list("(", arguments, write_expression);
            printer.write_text(if arguments.is_empty() { "" } else { ")" });
        }
        Source::View { name, query } => {
            printer.tables.insert(name.clone());
            printer.pruning.get_or_insert_with(|| Pruning::new(printer.root));
            // Each use of a view gets its own common tables. SQLite would materialize a shared one.
            let enclosing_names = std::mem::take(&mut printer.common_table_names);
            write_item_query(printer, query, None);
            printer.common_table_names = enclosing_names;
        }
        Source::Subquery(query) => write_item_query(printer, query, None),
        Source::CommonTable(table) => {
            define_common_table(printer, table);
            printer.sql.push_str(&printer.common_table_names[&table.id]);
        }
        Source::Recursion(id) => printer.sql.push_str(&printer.common_table_names[id]),
        Source::Joins(joins) => {
            printer.write_text("(");
            write_joins(printer, joins);
            return printer.write_text(")");
        }
    }
    printer.write_text(" AS ");
    printer.sql.push_str(&printer.names.get_item(item.id).alias);
}

fn write_table_name(printer: &mut Printer<'_>, name: String) {
    printer.write_text("main.");
    printer.write_quoted(&name, '"');
    printer.tables.insert(name);
}

pub(super) fn write_subquery(printer: &mut Printer<'_>, query: &Query) {
    printer.write_text("(");
    printer.write_nested(|printer| write_query(printer, query));
    printer.write_text(")");
}

fn write_item_query(printer: &mut Printer<'_>, query: &Query, metered_table: Option<NodeId>) {
    // SQLite neither merges a query that has an OFFSET nor copies a condition into it.
    let is_separate = printer.expansion.is_separate(query);
    printer.write_text(if is_separate { "(SELECT * FROM (" } else { "(" });
    printer.write_nested(|printer| write_arms(printer, query, metered_table));
    printer.write_text(if is_separate { ") LIMIT -1 OFFSET 0)" } else { ")" });
}

/// Adds `table` to the leading `WITH` clause, unless it is there.
fn define_common_table(printer: &mut Printer<'_>, table: &CommonTable) {
    if printer.common_table_names.contains_key(&table.id) {
        return;
    }
    let name = printer.names.add_common_table(&table.name);
    printer.common_table_names.insert(table.id, name.clone());
    let enclosing_sql = std::mem::replace(&mut printer.sql, name);
    let column_count = table.query.get_column_count();
    let is_metered = printer.is_metered && table.is_recursive && column_count < MAX_LIST_LENGTH;
    printer.write_list("(", 0..column_count + usize::from(is_metered), |printer, index| {
        printer.write_value(ResultNames::Values.format_name(index));
    });
    printer.write_text(match table.is_materialized {
        None => ") AS ",
        Some(true) => ") AS MATERIALIZED ",
        Some(false) => ") AS NOT MATERIALIZED ",
    });
    write_item_query(printer, &table.query, is_metered.then_some(table.id));
    printer.common_tables.push(std::mem::replace(&mut printer.sql, enclosing_sql));
}
