//! Parses queries.

use super::expression::{parse_expression, parse_expression_list, parse_row};
use super::postgresql::{UNNEST_FUNCTION, accept_locking_clause, expand_result_arrays, into_arm};
use super::{Parser, get_name};
use crate::limits::{MAX_ARM_COUNT, MAX_JOIN_ITEM_COUNT, check_limit};
use crate::syntax::{
    Arm, CommonTable, Expression, ExpressionKind, Join, JoinConstraint, Ordering, Output, Query,
    Select, Source, Window,
};
use crate::{
    CompoundOperator, Frame, FrameBound, JoinKind, Operator, Result, SortTerm, StatementError,
    TokenReader, get_source_text,
};

/// Returns whether a query in parentheses is next.
pub(super) fn is_query_next(parser: &Parser<'_, '_>) -> bool {
    let (tokens, starts) = (parser.reader.get_remaining(), ["SELECT", "WITH", "VALUES"]);
    let depth = tokens.iter().take_while(|token| token.is_symbol("(")).count();
    if depth == 0 || !tokens.get(depth).is_some_and(|token| token.is_any_keyword(&starts)) {
        return false;
    }
    // More parentheses start an expression or joins, unless they enclose the first arm.
    let mut reader = TokenReader::new(&tokens[1..]);
    depth == 1 || reader.take_group().is_ok() && reader.is_next(&["UNION", "INTERSECT", "EXCEPT"])
}

pub(super) fn parse_query<'a>(parser: &mut Parser<'_, 'a>) -> Result<Box<Query<'a>>> {
    let with = parse_with(parser)?;
    parse_arms(parser, with)
}

pub(super) fn parse_with<'a>(parser: &mut Parser<'_, 'a>) -> Result<Vec<CommonTable<'a>>> {
    // As in SQLite, a common table is recursive if it refers to itself, with or without the keyword.
    if parser.accept_any(&["WITH RECURSIVE", "WITH"]).is_none() {
        return Ok(Vec::new());
    }
    parser.parse_list(|parser| {
        let name = parser.expect_name()?;
        let column_names = parser.accept_name_list()?.unwrap_or_default();
        parser.expect("AS")?;
        let hint = parser.accept_any(&["MATERIALIZED", "NOT MATERIALIZED"]);
        let is_materialized = hint.map(|hint| hint == "MATERIALIZED");
        let query = parser.parse_parenthesized(parse_query)?;
        Ok(CommonTable { name, column_names, is_materialized, query })
    })
}

/// Parses the part of a query that follows `with`.
pub(super) fn parse_arms<'a>(
    parser: &mut Parser<'_, 'a>,
    with: Vec<CommonTable<'a>>,
) -> Result<Box<Query<'a>>> {
    parser.has_query = true;
    let mut query = Box::new(Query { with, ..Query::default() });
    let mut has_parentheses = false;
    while query.arms.len() == query.operators.len() {
        query.arms.push(if parser.accept("VALUES") {
            Arm::Values(parser.parse_unbounded_list(parse_row)?)
        } else if parser.reader.is_next(&["("]) {
            has_parentheses = true;
            into_arm(parser.parse_parenthesized(parse_query)?)
        } else {
            Arm::Select(parse_select(parser)?)
        });
        check_limit("number of arms of a compound query", query.arms.len(), MAX_ARM_COUNT)?;
        query.operators.extend(parser.accept_keywords::<CompoundOperator>());
    }
    // Only PostgreSQL has arms in parentheses, and it evaluates INTERSECT first.
    let is_intersection = |operator: &&CompoundOperator| **operator == CompoundOperator::Intersect;
    if has_parentheses
        && query.operators.iter().skip_while(is_intersection).any(|it| is_intersection(&it))
    {
        let message = "INTERSECT after UNION or EXCEPT is ambiguous; put one of the two operations in parentheses";
        return Err(StatementError::Invalid(message.into()));
    }
    if let Some(Arm::Select(_)) = query.arms.last() {
        query.ordering = parse_ordering(parser)?;
        accept_locking_clause(parser)?;
    }
    Ok(query)
}

fn parse_select<'a>(parser: &mut Parser<'_, 'a>) -> Result<Box<Select<'a>>> {
    parser.expect("SELECT")?;
    let mut select = Box::<Select<'a>>::default();
    select.is_distinct = parser.accept_any(&["DISTINCT", "ALL"]) == Some("DISTINCT");
    select.results = parser.parse_list(parse_output)?;
    select.from = parser.parse_clause("FROM", parse_joins)?.unwrap_or_default();
    select.filter = parser.parse_clause("WHERE", parse_expression)?;
    if parser.accept("GROUP BY") {
        select.group_by = parser.parse_list(parse_expression)?;
    }
    select.having = parser.parse_clause("HAVING", parse_expression)?;
    if parser.accept("WINDOW") {
        select.windows = parser.parse_list(|parser| {
            let name = parser.expect_name()?;
            parser.expect("AS")?;
            Ok((name, parse_window(parser)?))
        })?;
    }
    expand_result_arrays(&mut select).map(|()| select)
}

pub(super) fn parse_output<'a>(parser: &mut Parser<'_, 'a>) -> Result<Output<'a>> {
    let tokens = parser.reader.get_remaining();
    if parser.accept("*") {
        return Ok(Output::Star(None));
    }
    if let [table, dot, star, ..] = tokens
        && dot.is_symbol(".")
        && star.is_symbol("*")
        && let Some(table) = get_name(table)
    {
        parser.reader.take(3);
        return Ok(Output::Star(Some((table, tokens[0].offset))));
    }
    let expression = parse_expression(parser)?;
    let token_count = tokens.len() - parser.reader.get_remaining().len();
    let text = get_source_text(parser.source, &tokens[..token_count]);
    Ok(Output::Expression { expression, alias: parser.accept_alias()?, text })
}

pub(super) fn parse_ordering<'a>(parser: &mut Parser<'_, 'a>) -> Result<Ordering<'a>> {
    let terms = parse_order_by(parser)?;
    let (mut limit, mut offset) = (accept_limit(parser)?, None);
    // In `LIMIT a, b`, the offset comes first.
    if limit.is_some()
        && let Some(count) = parser.parse_clause(",", parse_expression)?
    {
        offset = limit.replace(count);
    } else if parser.accept("OFFSET") {
        offset = Some(parse_expression(parser)?);
        parser.accept_any(&["ROWS", "ROW"]);
        limit = Some(match limit {
            Some(count) => count,
            None => accept_limit(parser)?.unwrap_or_else(create_absent_limit),
        });
    }
    Ok(Ordering { terms, limit: limit.map(Box::new), offset: offset.map(Box::new) })
}

fn accept_limit<'a>(parser: &mut Parser<'_, 'a>) -> Result<Option<Expression<'a>>> {
    if parser.accept("LIMIT ALL") {
        return Ok(Some(create_absent_limit()));
    }
    if parser.accept_any(&["FETCH FIRST", "FETCH NEXT"]).is_none() {
        return parser.parse_clause("LIMIT", parse_expression);
    }
    let count = match parser.reader.is_next(&["ROWS", "ROW"]) {
        true => ExpressionKind::Number("1").into(),
        false => parse_expression(parser)?,
    };
    parser.accept_any(&["ROWS", "ROW"]);
    parser.expect("ONLY").map(|()| Some(count))
}

/// Returns SQLite's limit for all rows.
fn create_absent_limit<'a>() -> Expression<'a> {
    Expression::from_operator(Operator::Negate, vec![ExpressionKind::Number("1").into()])
}

pub(super) fn parse_order_by<'a>(
    parser: &mut Parser<'_, 'a>,
) -> Result<Vec<SortTerm<Expression<'a>>>> {
    if !parser.accept("ORDER BY") {
        return Ok(Vec::new());
    }
    parser.parse_list(|parser| {
        let expression = parse_expression(parser)?;
        let is_descending = parser.accept_any(&["ASC", "DESC"]) == Some("DESC");
        let nulls = parser.accept_any(&["NULLS FIRST", "NULLS LAST"]);
        let has_nulls_first = nulls.map_or(!is_descending, |nulls| nulls == "NULLS FIRST");
        Ok(SortTerm { expression, is_descending, has_nulls_first })
    })
}

/// Parses the definition of a window in parentheses.
pub(super) fn parse_window<'a>(parser: &mut Parser<'_, 'a>) -> Result<Box<Window<'a>>> {
    parser.parse_parenthesized(|parser| {
        let mut window = Box::<Window<'a>>::default();
        if !parser.reader.is_next(&["PARTITION", "ROWS", "RANGE", "GROUPS"]) {
            window.base = parser.accept_name();
        }
        if parser.accept("PARTITION BY") {
            window.partition_by = parser.parse_list(parse_expression)?;
        }
        window.order_by = parse_order_by(parser)?;
        window.frame = accept_frame(parser)?;
        Ok(window)
    })
}

fn accept_frame<'a>(parser: &mut Parser<'_, 'a>) -> Result<Option<Frame<Expression<'a>>>> {
    let Some(unit) = parser.accept_keywords() else { return Ok(None) };
    let has_end = parser.accept("BETWEEN");
    let mut bounds =
        [parse_frame_bound(parser)?, FrameBound { offset: None, keywords: "CURRENT ROW" }];
    if has_end {
        parser.expect("AND")?;
        bounds[1] = parse_frame_bound(parser)?;
    }
    let exclusion = parser.parse_clause("EXCLUDE", |parser| {
        let keywords = parser.accept_any(&["NO OTHERS", "CURRENT ROW", "GROUP", "TIES"]);
        keywords.ok_or_else(|| parser.reader.create_error("NO OTHERS, CURRENT ROW, GROUP or TIES"))
    })?;
    Ok(Some(Frame { unit, bounds, exclusion }))
}

fn parse_frame_bound<'a>(parser: &mut Parser<'_, 'a>) -> Result<FrameBound<Expression<'a>>> {
    let fixed_bounds = ["UNBOUNDED PRECEDING", "UNBOUNDED FOLLOWING", "CURRENT ROW"];
    if let Some(keywords) = parser.accept_any(&fixed_bounds) {
        return Ok(FrameBound { offset: None, keywords });
    }
    let offset = Some(parse_expression(parser)?);
    let keywords = parser.accept_any(&["PRECEDING", "FOLLOWING"]);
    let keywords = keywords.ok_or_else(|| parser.reader.create_error("PRECEDING or FOLLOWING"))?;
    Ok(FrameBound { offset, keywords })
}

/// Parses the items of a FROM clause.
pub(super) fn parse_joins<'a>(parser: &mut Parser<'_, 'a>) -> Result<Vec<Join<'a>>> {
    let mut joins = match parse_item(parser)? {
        // Joins apply from left to right, so leading parentheses change nothing.
        Join { source: Source::Joins(joins), alias: None, .. } => joins,
        first => vec![first],
    };
    while let Some((kind, is_natural)) = accept_join_operator(parser)? {
        let join = joins.push_mut(parse_item(parser)?);
        join.kind = kind;
        join.constraint =
            if is_natural { Some(JoinConstraint::Natural) } else { accept_constraint(parser)? };
        check_limit("number of tables in a join", joins.len(), MAX_JOIN_ITEM_COUNT)?;
    }
    Ok(joins)
}

/// Consumes a join operator, and returns its kind and whether it has `NATURAL`.
fn accept_join_operator(parser: &mut Parser<'_, '_>) -> Result<Option<(JoinKind, bool)>> {
    const MODIFIERS: [&str; 7] = ["LEFT", "INNER", "OUTER", "CROSS", "NATURAL", "RIGHT", "FULL"];
    if parser.accept_any(&[",", "JOIN"]).is_some() {
        return Ok(Some((JoinKind::Inner, false)));
    }
    // SQLite accepts up to three modifiers in any order.
    let words: Vec<_> = std::iter::from_fn(|| parser.accept_any(&MODIFIERS)).take(3).collect();
    if words.is_empty() {
        return Ok(None);
    }
    parser.expect("JOIN")?;
    let has_any = |modifiers: &[&str]| words.iter().any(|word| modifiers.contains(word));
    let is_inner = has_any(&["INNER", "CROSS"]);
    let kind = match (has_any(&["LEFT", "FULL"]), has_any(&["RIGHT", "FULL"])) {
        (true, true) if !is_inner => JoinKind::Full,
        (true, false) if !is_inner => JoinKind::Left,
        (false, true) if !is_inner => JoinKind::Right,
        (false, false) if !has_any(&["OUTER"]) && has_any(&["CROSS"]) => JoinKind::Cross,
        (false, false) if !has_any(&["OUTER"]) => JoinKind::Inner,
        _ => return Err(StatementError::Syntax(format!("unknown join type {}", words.join(" ")))),
    };
    Ok(Some((kind, has_any(&["NATURAL"]))))
}

fn accept_constraint<'a>(parser: &mut Parser<'_, 'a>) -> Result<Option<JoinConstraint<'a>>> {
    // `ON conflict.id = ...` is a join condition.
    let is_upsert = parser.reader.is_next(&["ON CONFLICT (", "ON CONFLICT DO", "ON CONFLICT ON"]);
    if !is_upsert && parser.accept("ON") {
        return Ok(Some(JoinConstraint::On(parse_expression(parser)?.into())));
    }
    Ok(parser.parse_clause("USING", Parser::expect_name_list)?.map(JoinConstraint::Using))
}

fn parse_item<'a>(parser: &mut Parser<'_, 'a>) -> Result<Join<'a>> {
    let mut item: Join<'a> = if is_query_next(parser) {
        Source::Subquery(parser.parse_parenthesized(parse_query)?).into()
    } else if parser.reader.is_next(&["LATERAL ( SELECT", "LATERAL ( WITH", "LATERAL ( VALUES"]) {
        parser.reader.take(1);
        Source::Lateral(parser.parse_parenthesized(parse_query)?).into()
    } else if parser.reader.is_next(&["("]) {
        let mut joins = parser.parse_parenthesized(parse_joins)?;
        if joins.len() == 1 { joins.remove(0) } else { Source::Joins(joins).into() }
    } else {
        // A function can always read the items before it.
        if matches!(parser.reader.get_remaining(), [first, _, third, ..] if first.is_keyword("LATERAL") && third.is_symbol("("))
        {
            parser.reader.take(1);
        }
        match parse_named_source(parser)? {
            Source::Named { name, arguments: Some(arrays), .. }
                if name.eq_ignore_ascii_case(UNNEST_FUNCTION) =>
            {
                let has_ordinality = parser.accept("WITH ORDINALITY");
                Source::Arrays { arrays, has_ordinality, is_from_results: false }.into()
            }
            source => source.into(),
        }
    };
    if let Some(alias) = parser.accept_alias()? {
        (item.alias, item.column_names) =
            (Some(alias), parser.accept_name_list()?.unwrap_or_default());
    }
    if parser.accept_any(&["INDEXED BY", "NOT INDEXED"]) == Some("INDEXED BY") {
        return Err(StatementError::Unsupported("INDEXED BY".into()));
    }
    Ok(item)
}

/// Parses the name of a table, or the call of a table-valued function.
pub(super) fn parse_named_source<'a>(parser: &mut Parser<'_, 'a>) -> Result<Source<'a>> {
    let (name, has_schema) = parser.expect_table_name()?;
    let offset = parser.name_offset;
    let has_arguments = parser.reader.is_next(&["("]);
    let arguments = has_arguments.then(|| parse_expression_list(parser)).transpose()?;
    Ok(Source::Named { name, offset, has_schema, arguments })
}
