//! Prints expressions.

use anabranch_table::ColumnType;

use super::Printer;
use super::names::ColumnNames;
use super::query::write_subquery;
use crate::operators::{Keywords, Precedence};
use crate::{
    Arm, Call, ColumnReference, Expression, ExpressionKind, NORMALIZE_FUNCTION, Operator,
    PACK_FUNCTION, Query, SortTerm, SubqueryKind, ValueType, Window,
};

pub(super) fn write_expression(printer: &mut Printer<'_>, expression: &Expression) {
    printer.write_nested(|printer| write_node(printer, expression));
}

fn write_node(printer: &mut Printer<'_>, expression: &Expression) {
    let operands = &expression.operands[..];
    match &expression.kind {
        ExpressionKind::Null => printer.write_text("NULL"),
        // A plain 1 would be a column number in ORDER BY.
        ExpressionKind::Boolean(value) if printer.names.has_boolean_name => {
            printer.write_text(if *value { "(NOT 0)" } else { "(NOT 1)" });
        }
        ExpressionKind::Boolean(value) => printer.write_value(value),
        ExpressionKind::Number(text) | ExpressionKind::Blob(text) => printer.write_text(text),
        ExpressionKind::Text(text) => printer.write_quoted(text, '\''),
        ExpressionKind::Parameter(index) => {
            printer.write_text("?");
            printer.write_value(index + 1);
        }
        ExpressionKind::Column(column) => write_column(printer, *column),
        // The clauses of an arm see a result as it was before the compound query converted it.
        ExpressionKind::Alias { select, index }
            if printer
                .names
                .find_result_type(*select, *index)
                .is_some_and(|converted| converted != expression.value_type) =>
        {
            write_operand(printer, &operands[0], Precedence::Primary)
        }
        ExpressionKind::Alias { select, index } => {
            let names = printer.names.get_select_results(*select);
            printer.write_value(names.format_name(*index));
        }
        ExpressionKind::Position(index) => printer.write_value(index + 1),
        ExpressionKind::Operation(Operator::MergedColumn) => {
            write_merged_column(printer, expression)
        }
        ExpressionKind::Operation(Operator::InQuery) if !is_searchable(operands) => {
            // The unary plus keeps SQLite from passing the condition to a virtual table.
            printer.write_text("+(");
            write_operation(printer, Operator::InQuery, operands);
            printer.write_text(")");
        }
        ExpressionKind::Operation(Operator::Equal) => write_equality(printer, operands),
        ExpressionKind::Operation(operator) => write_operation(printer, *operator, operands),
        ExpressionKind::Collate(name) => {
            write_operand(printer, &operands[0], Precedence::Primary);
            printer.write_text(" COLLATE ");
            printer.write_quoted(name, '"');
        }
        ExpressionKind::Call(call) => write_call(printer, call, operands),
        ExpressionKind::Subquery(SubqueryKind::Assignment, query) => {
            write_packed_row(printer, query)
        }
        ExpressionKind::Subquery(kind, query) => {
            printer.write_text(if *kind == SubqueryKind::Exists { "EXISTS " } else { "" });
            write_subquery(printer, query);
        }
    }
}

fn write_column(printer: &mut Printer<'_>, ColumnReference { item, index }: ColumnReference) {
    let names = printer.names.get_item(item);
    printer.sql.extend([&names.alias, "."]);
    match names.columns.clone() {
        ColumnNames::Declared(columns) => printer.write_quoted(&columns[index].name, '"'),
        ColumnNames::Generated(results) => printer.write_value(results.format_name(index)),
    }
}

/// Writes `operand` in parentheses unless it is primary or has the precedence `exempt`. Only the
/// left operand in a chain such as `a OR b OR c` is exempt, which keeps long chains flat.
fn write_operand(printer: &mut Printer<'_>, operand: &Expression, exempt: Precedence) {
    let precedence = match operand.kind {
        ExpressionKind::Operation(operator) => operator.get_syntax().1,
        ExpressionKind::Collate(_) => Precedence::Collate,
        _ => Precedence::Primary,
    };
    let has_parentheses = precedence != Precedence::Primary && precedence != exempt;
    printer.write_text(if has_parentheses { "(" } else { "" });
    write_expression(printer, operand);
    printer.write_text(if has_parentheses { ")" } else { "" });
}

fn write_operation(printer: &mut Printer<'_>, operator: Operator, operands: &[Expression]) {
    let (spelling, precedence) = operator.get_syntax();
    match operator {
        Operator::Case { has_base } => write_case(printer, operands, has_base),
        Operator::Row => write_enclosed(printer, "(", operands, &[")"]),
        Operator::Cast(target) => {
            write_enclosed(printer, "CAST(", operands, &[" AS ", target.as_str(), ")"])
        }
        Operator::Normalize(target) => {
            printer.write_text(NORMALIZE_FUNCTION);
            write_enclosed(printer, "(", operands, &[", '", target.as_str(), "')"]);
        }
        Operator::Not | Operator::Negate | Operator::Plus | Operator::BitNot => {
            printer.sql.extend([spelling, " "]);
            write_operand(printer, &operands[0], Precedence::Primary);
        }
        Operator::InList => {
            write_operand(printer, &operands[0], precedence);
            write_enclosed(printer, " IN (", &operands[1..], &[")"]);
        }
        _ => {
            write_operand(printer, &operands[0], precedence);
            let last_keyword = if operator == Operator::Between { "AND" } else { "ESCAPE" };
            for (keyword, operand) in [spelling, last_keyword].into_iter().zip(&operands[1..]) {
                printer.sql.extend([" ", keyword, " "]);
                write_operand(printer, operand, Precedence::Primary);
            }
        }
    }
}

/// Writes an equality. SQLite passes no condition on a normalized column to its table, which would
/// make a join quadratic. So the [`crate::SPELLING_FUNCTION`] is added as one that it does pass.
fn write_equality(printer: &mut Printer<'_>, operands: &[Expression]) {
    let is_column = |value: &Expression, value_type: ValueType| {
        matches!(value.kind, ExpressionKind::Column(_)) && value.value_type == value_type
    };
    let is_join = |[text, typed]: &[&Expression; 2]| {
        matches!(text.kind, ExpressionKind::Operation(Operator::Normalize(target @ (ColumnType::Timestamp | ColumnType::Uuid)))
            if is_column(&text.operands[0], ValueType::TEXT) && is_column(typed, target.into()))
    };
    let orders = [[&operands[0], &operands[1]], [&operands[1], &operands[0]]];
    let Some([text, typed]) = orders.into_iter().find(is_join) else {
        return write_operation(printer, Operator::Equal, operands);
    };
    write_enclosed(printer, "(", &text.operands, &[" MATCH "]);
    write_expression(printer, typed);
    printer.write_text(" AND ");
    write_operation(printer, Operator::Equal, operands);
    printer.write_text(")");
}

/// Returns whether a virtual table finds all matches of `IN (SELECT ...)` with these `operands`.
///
/// SQLite does not report a collation of the subquery to the table. It also presents each element of
/// a row value as a plain equality, which it checks with the affinity of the left side alone.
fn is_searchable(operands: &[Expression]) -> bool {
    let [left, Expression { kind: ExpressionKind::Subquery(_, query), .. }] = operands else {
        return true;
    };
    let is_row = left.kind == ExpressionKind::Operation(Operator::Row);
    let mut elements = left.operands.iter().enumerate().filter(|_| is_row);
    let needs_affinity = elements.any(|(index, element)| {
        let kinds = element.value_type | query.get_column_type(index);
        kinds.intersects(ValueType::ANY_TEXT)
            && kinds.intersects(ValueType::ANY_NUMBER)
            && query.arms.iter().any(|arm| match arm {
                Arm::Select(select) => may_have_affinity(&select.results[index].expression),
                Arm::Values(rows) => rows.iter().any(|row| may_have_affinity(&row[index])),
            })
    });
    let needs_collation = query.arms.iter().any(|arm| match arm {
        Arm::Select(select) => {
            select.results.iter().any(|result| result.expression.has_collation(&[]))
        }
        Arm::Values(rows) => rows.iter().flatten().any(|value| value.has_collation(&[])),
    });
    // A search drops the elements that no tree serves from the query, which changes an EXCEPT.
    let needs_all_elements = is_row && query.arms.len() > 1;
    !needs_affinity && !needs_collation && !needs_all_elements
}

fn may_have_affinity(value: &Expression) -> bool {
    matches!(
        value.skip_collations().kind,
        ExpressionKind::Column(_)
            | ExpressionKind::Alias { .. }
            | ExpressionKind::Subquery(..)
            | ExpressionKind::Operation(Operator::Cast(_) | Operator::MergedColumn)
    )
}

fn write_enclosed(printer: &mut Printer<'_>, prefix: &str, list: &[Expression], suffix: &[&str]) {
    printer.write_text(prefix);
    printer.write_list("", list, write_expression);
    printer.sql.extend(suffix.iter().copied());
}

fn write_case(printer: &mut Printer<'_>, operands: &[Expression], has_base: bool) {
    printer.write_text("CASE");
    for (index, operand) in operands.iter().enumerate() {
        printer.write_text(match index.checked_sub(has_base.into()) {
            None => " ",
            _ if index + 1 == operands.len() => " ELSE ",
            Some(position) => [" WHEN ", " THEN "][position % 2],
        });
        write_expression(printer, operand);
    }
    printer.write_text(" END");
}

/// Writes a `coalesce` that has the affinity of its first argument, as that of SQLite's `USING` has.
fn write_merged_column(printer: &mut Printer<'_>, merged: &Expression) {
    let first = &merged.operands[0];
    let is_declared = matches!(first.kind, ExpressionKind::Column(column)
        if matches!(printer.names.get_item(column.item).columns, ColumnNames::Declared(_)));
    let storage_classes = [
        (ValueType::ANY_INTEGER, ColumnType::Integer),
        (ValueType::ANY_REAL, ColumnType::Real),
        (ValueType::ANY_TEXT, ColumnType::Text),
    ];
    match storage_classes.iter().find(|(kinds, _)| is_declared && kinds.contains(merged.value_type))
    {
        // The cast changes no value.
        Some((_, affinity)) => {
            let suffix = [") AS ", affinity.as_str(), ")"];
            write_enclosed(printer, "CAST(coalesce(", &merged.operands, &suffix);
        }
        // A compound subquery has the value of its first arm and the affinity of its last.
        None => {
            write_enclosed(printer, "(SELECT coalesce(", &merged.operands, &[")"]);
            write_enclosed(printer, " UNION ALL SELECT ", &merged.operands[..1], &[")"]);
        }
    }
}

/// Writes the subquery that yields the first row of `query` as one value, so that all its columns
/// come from the same row.
fn write_packed_row(printer: &mut Printer<'_>, query: &Query) {
    let names = printer.names.get_query_results(query);
    printer.sql.extend(["(SELECT ", PACK_FUNCTION]);
    printer.write_list("(", 0..query.get_column_count(), |printer, index| {
        printer.write_value(names.format_name(index));
    });
    printer.write_text(") FROM ");
    write_subquery(printer, query);
    printer.write_text(")");
}

fn write_call(printer: &mut Printer<'_>, call: &Call, arguments: &[Expression]) {
    if !printer.functions.contains(&call.name) {
        printer.functions.insert(call.name.clone());
    }
    printer.write_quoted(&call.name, '"');
    write_enclosed(printer, if call.is_distinct { "(DISTINCT " } else { "(" }, arguments, &[]);
    write_order_by(printer, &call.order_by);
    printer.write_text(")");
    if call.filter.is_some() {
        write_enclosed(printer, " FILTER (WHERE ", call.filter.as_slice(), &[")"]);
    }
    printer.write_list(" OVER ", &call.window, write_window);
}

fn write_window(printer: &mut Printer<'_>, window: &Window) {
    printer.write_text("(");
    printer.write_list("PARTITION BY ", &window.partition_by, write_expression);
    write_order_by(printer, &window.order_by);
    if let Some(frame) = &window.frame {
        printer.sql.extend([" ", frame.unit.get_keywords()]);
        for (keyword, bound) in [" BETWEEN", " AND"].into_iter().zip(&frame.bounds) {
            printer.write_text(keyword);
            if bound.offset.is_some() {
                write_enclosed(printer, " (", bound.offset.as_slice(), &[")"]);
            }
            printer.sql.extend([" ", bound.keywords]);
        }
        printer.write_list(" EXCLUDE ", frame.exclusion, Printer::write_text);
    }
    printer.write_text(")");
}

pub(super) fn write_order_by(printer: &mut Printer<'_>, terms: &[SortTerm<Expression>]) {
    printer.write_list(" ORDER BY ", terms, |printer, term| {
        write_expression(printer, &term.expression);
        printer.write_text(match (term.is_descending, term.has_nulls_first) {
            (false, true) => "",
            (false, false) => " NULLS LAST",
            (true, false) => " DESC",
            (true, true) => " DESC NULLS FIRST",
        });
    });
}
