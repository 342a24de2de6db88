//! Prints queries and their FROM clauses.

use super::Printer;
use super::expression::{write_expression, write_order_by};
use super::names::ResultNames;
use super::pruning::Pruning;
use crate::operators::Keywords;
use crate::{Arm, CommonTable, Item, Join, JoinKind, Query, Select, Source, get_table_name};

pub(super) fn write_query(printer: &mut Printer<'_>, query: &Query) {
    for (index, arm) in query.arms.iter().enumerate() {
        if let Some(previous) = index.checked_sub(1) {
            printer.write_value(format_args!(" {} ", query.operators[previous].get_keywords()));
        }
        match arm {
            Arm::Select(select) => {
                let names = printer.names.find_used_results(select);
                let replacement = (printer.replace_select)(query, select).map(Box::new);
                write_select(printer, replacement.as_ref().unwrap_or(select), names);
            }
            Arm::Values(rows) => printer.write_list("VALUES ", rows, |printer, row| {
                printer.write_list("(", row, write_expression);
                printer.write_text(")");
            }),
        }
    }
    write_order_by(printer, &query.order_by);
    printer.write_list(" LIMIT ", query.limit.as_deref(), write_expression);
    printer.write_list(" OFFSET ", query.offset.as_deref(), write_expression);
}

fn write_select(printer: &mut Printer<'_>, select: &Select, names: Option<ResultNames>) {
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
    if !select.from.is_empty() {
        printer.write_text(" FROM ");
        write_joins(printer, &select.from);
    }
    printer.write_list(" WHERE ", &select.filter, write_expression);
    printer.write_list(" GROUP BY ", &select.group_by, write_expression);
    printer.write_list(" HAVING ", &select.having, write_expression);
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
            write_subquery(printer, query);
            printer.common_table_names = enclosing_names;
        }
        Source::Subquery(query) => write_subquery(printer, query),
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

/// Adds `table` to the leading `WITH` clause, unless it is there.
fn define_common_table(printer: &mut Printer<'_>, table: &CommonTable) {
    if printer.common_table_names.contains_key(&table.id) {
        return;
    }
    let name = printer.names.add_common_table(&table.name);
    printer.common_table_names.insert(table.id, name.clone());
    let enclosing_sql = std::mem::replace(&mut printer.sql, name);
    printer.write_list("(", 0..table.query.get_column_count(), |printer, index| {
        printer.write_value(ResultNames::Values.format_name(index));
    });
    printer.write_text(match table.is_materialized {
        None => ") AS ",
        Some(true) => ") AS MATERIALIZED ",
        Some(false) => ") AS NOT MATERIALIZED ",
    });
    write_subquery(printer, &table.query);
    printer.common_tables.push(std::mem::replace(&mut printer.sql, enclosing_sql));
}
