//! Parses expressions by precedence climbing.

use super::cast::{accept_typed_literal, parse_cast, parse_cast_operator};
use super::postgresql::{accept_special_call, parse_quantified, select_all};
use super::query::{is_query_next, parse_named_source, parse_order_by, parse_query, parse_window};
use super::{Parser, get_name, is_schema_name};
use crate::limits::run_with_stack;
use crate::operators::Precedence;
use crate::syntax::{Call, ColumnName, Expression, ExpressionKind, Name, Query, Window};
use crate::typing::JSON_OPERATORS;
use crate::{Operator, Result, StatementError, SubqueryKind, Token, TokenKind, TokenReader};

/// The operators that are one token between two operands, besides `==` and `!=`.
const BINARY_OPERATORS: [Operator; 20] = [
    Operator::Equal,
    Operator::And,
    Operator::Or,
    Operator::NotEqual,
    Operator::Less,
    Operator::LessOrEqual,
    Operator::Greater,
    Operator::GreaterOrEqual,
    Operator::Add,
    Operator::Subtract,
    Operator::Multiply,
    Operator::Divide,
    Operator::Remainder,
    Operator::Concatenate,
    Operator::ExtractJson,
    Operator::ExtractValue,
    Operator::BitAnd,
    Operator::BitOr,
    Operator::ShiftLeft,
    Operator::ShiftRight,
];

/// The keywords and symbols that start the other constructs with the precedence of `=`.
const PREDICATE_STARTS: [&str; 14] = [
    "IS", "IN", "NOT", "BETWEEN", "LIKE", "ILIKE", "GLOB", "REGEXP", "ISNULL", "NOTNULL", "~",
    "~*", "!~", "!~*",
];

/// What can follow a complete operand.
#[derive(Clone, Copy)]
enum Suffix {
    Binary(Operator),
    Predicate,
    Collate,
    Cast,
    /// One of [`JSON_OPERATORS`].
    Json(&'static str),
    TimeZone,
}

impl Suffix {
    fn classify(reader: &TokenReader<'_, '_>) -> Option<Self> {
        let token = reader.peek()?;
        let is_spelled = |spelling: &str| token.text.eq_ignore_ascii_case(spelling);
        match token.text {
            "," | ")" => None,
            "==" => Some(Self::Binary(Operator::Equal)),
            "!=" => Some(Self::Binary(Operator::NotEqual)),
            "::" => Some(Self::Cast),
            "#>" | "#>>" | "@>" | "?" => {
                let next =
                    reader.get_remaining().get(1).filter(|_| token.text == "?").map(|it| it.text);
                let is_match = |it: &&str| {
                    it.split_once(' ').map_or(*it == token.text, |(_, last)| Some(last) == next)
                };
                JSON_OPERATORS.into_iter().find(is_match).map(Self::Json)
            }
            _ if reader.is_next(&["AT TIME ZONE"]) => Some(Self::TimeZone),
            _ if is_spelled("COLLATE") => Some(Self::Collate),
            _ if PREDICATE_STARTS.into_iter().any(is_spelled) => Some(Self::Predicate),
            _ => BINARY_OPERATORS
                .into_iter()
                .find(|operator| is_spelled(operator.get_syntax().0))
                .map(Self::Binary),
        }
    }

    fn get_precedence(self) -> Precedence {
        match self {
            Self::Binary(operator) => operator.get_syntax().1,
            Self::Predicate => Precedence::Equality,
            Self::Json("#>" | "#>>") => Precedence::Concatenation,
            Self::Json(_) => Precedence::Bitwise,
            Self::Collate | Self::TimeZone => Precedence::Collate,
            Self::Cast => Precedence::Primary,
        }
    }
}

pub(super) fn parse_expression<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    parse_operand(parser, Precedence::Lowest)
}

/// Parses an expression whose operators bind more tightly than `precedence`.
fn parse_operand<'a>(
    parser: &mut Parser<'_, 'a>,
    precedence: Precedence,
) -> Result<Expression<'a>> {
    let deepest_sibling = std::mem::take(&mut parser.deepest_leaf);
    parser.expression_depth += 1;
    let depth = parser.expression_depth;
    parser.record_leaf_depth(depth)?;
    let mut expression = run_with_stack(depth, || parse_prefixed(parser))?;
    while let Some(suffix) = Suffix::classify(&parser.reader)
        && suffix.get_precedence() > precedence
    {
        parser.record_leaf_depth(parser.deepest_leaf + 1)?;
        expression = run_with_stack(depth, || parse_suffix(parser, expression, suffix))?;
    }
    refuse_subscript(parser)?;
    parser.expression_depth -= 1;
    parser.record_leaf_depth(deepest_sibling).map(|()| expression)
}

/// SQLite would read `tags[1]` as `tags AS "1"`.
fn refuse_subscript(parser: &Parser<'_, '_>) -> Result<()> {
    match parser.reader.peek() {
        Some(Token { text, offset, .. })
            if matches!(text.as_bytes(), [b'[', b'0'..=b'9' | b'\'' | b']', ..])
                && !parser.source[..*offset].ends_with(char::is_whitespace) =>
        {
            Err(StatementError::Unsupported(format!("array syntax {text:.40}")))
        }
        _ => Ok(()),
    }
}

fn parse_suffix<'a>(
    parser: &mut Parser<'_, 'a>,
    left: Expression<'a>,
    suffix: Suffix,
) -> Result<Expression<'a>> {
    parser.reader.take(usize::from(!matches!(suffix, Suffix::Predicate)));
    match suffix {
        Suffix::Binary(operator) if parser.reader.is_next(&["ANY (", "SOME (", "ALL ("]) => {
            parse_quantified(parser, left, operator)
        }
        Suffix::Json(name) => {
            parser.reader.take(name.matches(' ').count());
            let right = parse_operand(parser, suffix.get_precedence())?;
            Ok(Expression::from_call(name.into(), vec![left, right]))
        }
        Suffix::TimeZone => {
            parser.expect("TIME ZONE")?;
            let zone = parse_operand(parser, suffix.get_precedence())?;
            Ok(Expression::from_call("timezone".into(), vec![zone, left]))
        }
        Suffix::Binary(operator) => {
            let right = parse_operand(parser, suffix.get_precedence())?;
            Ok(Expression::from_operator(operator, vec![left, right]))
        }
        Suffix::Predicate => parse_predicate(parser, left),
        Suffix::Collate => {
            let kind = ExpressionKind::Collate(parser.expect_name()?);
            Ok(Expression { kind, operands: vec![left] })
        }
        Suffix::Cast => parse_cast_operator(parser, left),
    }
}

fn parse_predicate<'a>(
    parser: &mut Parser<'_, 'a>,
    left: Expression<'a>,
) -> Result<Expression<'a>> {
    let mut operands = vec![left];
    if let Some(phrase) = parser.accept_any(&["ISNULL", "NOTNULL", "NOT NULL"]) {
        operands.push(ExpressionKind::Null.into());
        let operator = if phrase == "ISNULL" { Operator::Is } else { Operator::IsNot };
        return Ok(Expression::from_operator(operator, operands));
    }
    let has_not = parser.accept("NOT");
    if has_not && parser.reader.is_next(&["IS", "~", "~*", "!~", "!~*"]) {
        return Err(parser.reader.create_error("IN, BETWEEN, LIKE or NULL"));
    }
    let is_negated = has_not || parser.reader.is_next(&["!~", "!~*"]);
    let ignores_case = parser.reader.is_next(&["~*", "!~*"]);
    let mut operator = parse_predicate_operator(parser)?;
    if operator == Operator::InList {
        operator = parse_set(parser, &mut operands)?;
    } else {
        // The AND of BETWEEN ends its lower bound, which can therefore have any tighter operator.
        let is_between = operator == Operator::Between;
        let precedence = if is_between { Precedence::And } else { Precedence::Equality };
        let right = parse_operand(parser, precedence)?;
        operands.push(if ignores_case { ignore_case(right) } else { right });
        if is_between {
            parser.expect("AND")?;
        }
        if is_between || !operator.is_comparison() && parser.accept("ESCAPE") {
            operands.push(parse_operand(parser, Precedence::Equality)?);
        }
    }
    let predicate = Expression::from_operator(operator, operands);
    Ok(if is_negated {
        Expression::from_operator(Operator::Not, vec![predicate])
    } else {
        predicate
    })
}

fn parse_predicate_operator(parser: &mut Parser<'_, '_>) -> Result<Operator> {
    const SPELLINGS: [(&str, Operator); 10] = [
        ("IN", Operator::InList),
        ("IS NOT DISTINCT FROM", Operator::Is),
        ("IS DISTINCT FROM", Operator::IsNot),
        ("IS NOT", Operator::IsNot),
        ("IS", Operator::Is),
        ("BETWEEN", Operator::Between),
        ("LIKE", Operator::Like),
        ("ILIKE", Operator::CaseInsensitiveLike),
        ("GLOB", Operator::Glob),
        ("REGEXP", Operator::Regexp),
    ];
    if parser.accept_any(&["~", "~*", "!~", "!~*"]).is_some() {
        // PostgreSQL's `a ~~ b` is LIKE, and must not be read as `a ~ (~b)`.
        if parser.reader.is_next(&["~", "~*"]) {
            return Err(StatementError::Unsupported("the operator ~~".into()));
        }
        return Ok(Operator::PosixRegexp);
    }
    let spelling = SPELLINGS.iter().find(|(phrase, _)| parser.accept(phrase));
    spelling.map(|(_, operator)| *operator).ok_or_else(|| parser.reader.create_error("an operator"))
}

/// Returns the regular expression that matches as `pattern` does, but in either case.
fn ignore_case(pattern: Expression<'_>) -> Expression<'_> {
    let flags = ExpressionKind::Text("(?i)".into()).into();
    Expression::from_operator(Operator::Concatenate, vec![flags, pattern])
}

/// Parses what follows `IN` into `operands`, and returns the operator.
fn parse_set<'a>(
    parser: &mut Parser<'_, 'a>,
    operands: &mut Vec<Expression<'a>>,
) -> Result<Operator> {
    let query = if is_query_next(parser) {
        parser.parse_parenthesized(parse_query)?
    } else if parser.reader.is_next(&["("]) {
        let mut elements = parse_expression_list(parser)?;
        // SQLite reads `x IN ((SELECT ...))` as a test against all rows of the query.
        let mut operator = Operator::InList;
        if let [Expression { kind: ExpressionKind::Subquery(kind @ SubqueryKind::Scalar, _), .. }] =
            &mut elements[..]
        {
            (operator, *kind) = (Operator::InQuery, SubqueryKind::Set);
        }
        operands.append(&mut elements);
        return Ok(operator);
    } else {
        parse_table_as_query(parser)?
    };
    operands.push(ExpressionKind::Subquery(SubqueryKind::Set, query).into());
    Ok(Operator::InQuery)
}

fn parse_table_as_query<'a>(parser: &mut Parser<'_, 'a>) -> Result<Box<Query<'a>>> {
    parser.has_query = true;
    let arm = select_all(parse_named_source(parser)?);
    Ok(Query { arms: vec![arm], ..Query::default() }.into())
}

/// Parses any number of expressions in parentheses.
pub(super) fn parse_expression_list<'a>(
    parser: &mut Parser<'_, 'a>,
) -> Result<Vec<Expression<'a>>> {
    if parser.accept("( )") { Ok(Vec::new()) } else { parse_row(parser) }
}

/// Parses one or more expressions in parentheses.
pub(super) fn parse_row<'a>(parser: &mut Parser<'_, 'a>) -> Result<Vec<Expression<'a>>> {
    parser.parse_parenthesized(|parser| parser.parse_unbounded_list(parse_expression))
}

/// Parses a primary expression, or a prefix operator with its operand.
fn parse_prefixed<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    if let Some(literal) = accept_literal(parser)? {
        return Ok(literal.into());
    }
    let operators = [Operator::Negate, Operator::Not, Operator::Plus, Operator::BitNot];
    if let Some(operator) = operators.into_iter().find(|next| parser.accept(next.get_syntax().0)) {
        let operand = parse_operand(parser, operator.get_syntax().1)?;
        Ok(Expression::from_operator(operator, vec![operand]))
    } else if is_query_next(parser) || parser.reader.is_next(&["EXISTS"]) {
        let kind =
            if parser.accept("EXISTS") { SubqueryKind::Exists } else { SubqueryKind::Scalar };
        Ok(ExpressionKind::Subquery(kind, parser.parse_parenthesized(parse_query)?).into())
    } else if parser.reader.is_next(&["("]) {
        let mut row = parse_row(parser)?;
        Ok(if row.len() == 1 {
            row.remove(0)
        } else {
            Expression::from_operator(Operator::Row, row)
        })
    } else if parser.accept("CASE") {
        parse_case(parser)
    } else if parser.accept("CAST") {
        parse_cast(parser)
    } else if let Some(literal) = accept_typed_literal(parser)? {
        Ok(literal)
    } else {
        parse_column_or_call(parser)
    }
}

/// Consumes an expression of one token that is no name, if one is next.
fn accept_literal<'a>(parser: &mut Parser<'_, 'a>) -> Result<Option<ExpressionKind<'a>>> {
    let [token, following @ ..] = parser.reader.get_remaining() else { return Ok(None) };
    let is_qualifier = following.first().is_some_and(|next| next.is_symbol("."));
    let literal = match token.kind {
        TokenKind::Number => ExpressionKind::Number(token.text),
        TokenKind::Blob => ExpressionKind::Blob(token.text),
        TokenKind::Parameter => ExpressionKind::Parameter(parser.number_parameter(token)?),
        _ if !is_qualifier && let Some(text) = token.get_string() => ExpressionKind::Text(text),
        _ if token.is_keyword("NULL") => ExpressionKind::Null,
        _ if token.is_keyword("DEFAULT") => ExpressionKind::Default,
        _ if token.is_any_keyword(&["CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME"]) => {
            Expression::from_call(token.text.into(), Vec::new()).kind
        }
        _ => return Ok(None),
    };
    parser.reader.take(1);
    Ok(Some(literal))
}

/// Parses what follows `CASE`.
fn parse_case<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    let has_base = !parser.reader.is_next(&["WHEN"]);
    let mut operands = if has_base { vec![parse_expression(parser)?] } else { Vec::new() };
    while operands.len() < 2 || parser.reader.is_next(&["WHEN"]) {
        for keyword in ["WHEN", "THEN"] {
            parser.expect(keyword)?;
            operands.push(parse_expression(parser)?);
        }
    }
    let otherwise = parser.parse_clause("ELSE", parse_expression)?;
    operands.push(otherwise.unwrap_or(ExpressionKind::Null.into()));
    parser.expect("END")?;
    Ok(Expression::from_operator(Operator::Case { has_base }, operands))
}

fn parse_column_or_call<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    parser.accept("pg_catalog .");
    let is_quoted = parser.reader.peek().is_some_and(|token| token.kind != TokenKind::Word);
    let name = parser.accept_name().ok_or_else(|| parser.reader.create_error("an expression"))?;
    if parser.reader.is_next(&["("]) {
        return parse_call(parser, name);
    }
    let offset = parser.name_offset;
    let mut column = Box::new(ColumnName { table: None, name, table_offset: 0, offset, is_quoted });
    // The second part of `schema.table.column` replaces the first as the table.
    for _ in 0..2 {
        if column.table.as_deref().is_none_or(is_schema_name) && parser.accept(".") {
            column.table = Some(std::mem::replace(&mut column.name, parser.expect_name()?));
            column.table_offset = std::mem::replace(&mut column.offset, parser.name_offset);
        }
    }
    Ok(ExpressionKind::Column(column).into())
}

fn parse_call<'a>(parser: &mut Parser<'_, 'a>, name: Name<'a>) -> Result<Expression<'a>> {
    if let Some(call) = accept_special_call(parser, &name)? {
        return Ok(call);
    }
    let mut call = Box::new(Call { name, ..Call::default() });
    let mut operands = Vec::new();
    if parser.accept_any(&["( )", "( * )"]).is_none() {
        parser.parse_parenthesized(|parser| {
            call.is_distinct = parser.accept_any(&["DISTINCT", "ALL"]) == Some("DISTINCT");
            operands = parser.parse_list(parse_expression)?;
            parse_order_by(parser).map(|terms| call.order_by = terms)
        })?;
    }
    if parser.reader.is_next(&["FILTER ("]) {
        parser.reader.take(1);
        call.filter = Some(parser.parse_parenthesized(|parser| {
            parser.expect("WHERE").and_then(|()| parse_expression(parser))
        })?);
    }
    if let [over, next, ..] = parser.reader.get_remaining()
        && over.is_keyword("OVER")
        && (next.is_symbol("(") || get_name(next).is_some())
    {
        parser.reader.take(1);
        call.window = Some(match parser.accept_name() {
            Some(name) => Window { base: Some(name), ..Window::default() }.into(),
            None => parse_window(parser)?,
        });
    }
    Ok(Expression { kind: ExpressionKind::Call(call), operands })
}
