//! Parses `CAST`, `::` and typed literals.

use std::ops::ControlFlow;

use anabranch_table::ColumnType;

use super::Parser;
use super::expression::parse_expression;
use super::postgresql::{append_interval_unit, create_conversion};
use crate::syntax::{Expression, ExpressionKind};
use crate::typing::INTERVAL_TYPE;
use crate::{
    ARRAY_CONSTRUCTOR, ARRAY_SUFFIX, CAST_FUNCTION, CHARACTER_CAST, DATE_CAST, FLOAT4_CAST,
    JSONB_CAST, LOCAL_TIME_CAST, NUMERIC_CAST, Operator, Result, SUBSCRIPT_FUNCTION,
    StatementError, Token, TokenKind,
};

/// The types whose name may precede a string. SQLite would read a column with an alias.
const LITERAL_TYPES: [&str; 10] = [
    "BOOLEAN",
    "BYTEA",
    "DATE",
    "INTERVAL",
    "JSON",
    "JSONB",
    "TIME",
    "TIMESTAMP",
    "TIMESTAMPTZ",
    "UUID",
];

/// The types of PostgreSQL's catalog that only a cast can name.
const CATALOG_TYPES: [(&str, ColumnType); 2] =
    [("OID", ColumnType::Integer), ("NAME", ColumnType::Text)];

struct TypeName {
    column_type: ColumnType,
    /// The argument of [`CAST_FUNCTION`].
    target: &'static str,
    /// Whether SQLite's own `CAST` to this name yields `column_type`.
    is_native: bool,
    has_size: bool,
}

impl TypeName {
    /// PostgreSQL would cut or round the value to the size.
    fn refuse_size(&self) -> Result<()> {
        if self.has_size {
            Err(StatementError::Unsupported("a size in a :: cast".into()))
        } else {
            Ok(())
        }
    }

    fn create_strict_cast<'a>(&self, operand: Expression<'a>) -> Expression<'a> {
        let target = ExpressionKind::Text(self.target.into()).into();
        Expression::from_call(CAST_FUNCTION.into(), vec![operand, target])
    }
}

/// Parses what follows `CAST`.
pub(super) fn parse_cast<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    parser.parse_parenthesized(|parser| {
        let operand = parse_expression(parser)?;
        parser.expect("AS")?;
        let (operand, type_name) = match parse_target(parser, operand)? {
            ControlFlow::Continue(cast) => cast,
            ControlFlow::Break(cast) => return Ok(cast),
        };
        Ok(if type_name.is_native {
            Expression::from_operator(Operator::Cast(type_name.column_type), vec![operand])
        } else if type_name.target == NUMERIC_CAST
            && !matches!(operand.kind, ExpressionKind::Parameter(_))
        {
            // Arithmetic reads text as leniently as SQLite's own cast, which stored SQL may rely on.
            let negate = |operand| Expression::from_operator(Operator::Negate, vec![operand]);
            type_name.create_strict_cast(negate(negate(operand)))
        } else {
            type_name.create_strict_cast(operand)
        })
    })
}

/// Parses what follows `operand::`.
pub(super) fn parse_cast_operator<'a>(
    parser: &mut Parser<'_, 'a>,
    operand: Expression<'a>,
) -> Result<Expression<'a>> {
    if parser.accept(SUBSCRIPT_FUNCTION) {
        let subscript = parser.parse_parenthesized(parse_expression)?;
        return Ok(Expression::from_call(SUBSCRIPT_FUNCTION.into(), vec![operand, subscript]));
    }
    match parse_target(parser, operand)? {
        ControlFlow::Continue((operand, type_name)) => {
            type_name.refuse_size().map(|()| type_name.create_strict_cast(operand))
        }
        ControlFlow::Break(cast) => Ok(cast),
    }
}

/// Parses the type of a cast of `operand`. Returns the whole cast if no column can have that type.
fn parse_target<'a>(
    parser: &mut Parser<'_, 'a>,
    mut operand: Expression<'a>,
) -> Result<ControlFlow<Expression<'a>, (Expression<'a>, TypeName)>> {
    parser.accept("pg_catalog .");
    if let Some(function) = parser.accept_any(&["regclass", "regproc", "regtype"]) {
        return Ok(ControlFlow::Break(Expression::from_call(function.into(), vec![operand])));
    }
    if parser.accept(INTERVAL_TYPE) {
        return Ok(ControlFlow::Break(create_conversion(
            append_interval_unit(parser, operand)?,
            INTERVAL_TYPE,
        )));
    }
    let type_name = parse_type(parser)?;
    if !parser.accept("ARRAY") {
        return Ok(ControlFlow::Continue((operand, type_name)));
    }
    type_name.refuse_size()?;
    if operand.is_call_of(ARRAY_CONSTRUCTOR) && !operand.operands.is_empty() {
        operand.operands =
            operand.operands.into_iter().map(|it| type_name.create_strict_cast(it)).collect();
        return Ok(ControlFlow::Break(operand));
    }
    Ok(ControlFlow::Break(create_conversion(
        operand,
        &format!("{}{ARRAY_SUFFIX}", type_name.target),
    )))
}

/// Parses a literal such as `DATE '2026-03-01'`, if one is next.
pub(super) fn accept_typed_literal<'a>(
    parser: &mut Parser<'_, 'a>,
) -> Result<Option<Expression<'a>>> {
    let has_zone = parser.reader.is_next(&["TIMESTAMP WITH TIME", "TIMESTAMP WITHOUT TIME"]);
    match parser.reader.get_remaining() {
        _ if has_zone => {}
        [word, Token { kind: TokenKind::String, .. }, ..]
            if word.is_any_keyword(&LITERAL_TYPES) => {}
        // SQLite reads `E'a'` as the column `E` with the alias `a`.
        [word, Token { kind: TokenKind::String, offset, .. }, ..]
            if word.is_any_keyword(&["E", "B", "N"]) && word.get_end_offset() == *offset =>
        {
            return Err(StatementError::Unsupported(format!("the string prefix {}", word.text)));
        }
        _ => return Ok(None),
    }
    let type_name = if parser.accept(INTERVAL_TYPE) { None } else { Some(parse_type(parser)?) };
    let text = parser.reader.peek().and_then(Token::get_string);
    let text = text.ok_or_else(|| parser.reader.create_error("a string"))?;
    parser.reader.take(1);
    let text = ExpressionKind::Text(text).into();
    Ok(Some(match type_name {
        Some(type_name) => type_name.create_strict_cast(text),
        None => create_conversion(append_interval_unit(parser, text)?, INTERVAL_TYPE),
    }))
}

fn parse_type(parser: &mut Parser<'_, '_>) -> Result<TypeName> {
    let name = parser.expect_name()?;
    let alias = CATALOG_TYPES.iter().find(|(alias, _)| name.eq_ignore_ascii_case(alias));
    let column_type = ColumnType::from_sql_name(&name)
        .or(alias.map(|(_, column_type)| *column_type))
        .ok_or_else(|| StatementError::Unsupported(format!("a cast to type {name}")))?;
    let is_varying = parser.accept_any(&["PRECISION", "VARYING"]).is_some();
    let has_size = parser.reader.is_next(&["("]);
    if has_size {
        parser.reader.take_group()?;
    }
    let zone = parser.accept_any(&["WITH TIME ZONE", "WITHOUT TIME ZONE"]);
    let (target, is_native) = match (name.to_ascii_uppercase().as_str(), column_type) {
        (DATE_CAST, _) => (DATE_CAST, false),
        (NUMERIC_CAST | "DECIMAL", _) => (NUMERIC_CAST, false),
        (FLOAT4_CAST, _) => (FLOAT4_CAST, true),
        ("CHAR" | CHARACTER_CAST, _) if !is_varying => (CHARACTER_CAST, true),
        (JSONB_CAST, _) => (JSONB_CAST, false),
        ("TIMESTAMP", _) if zone != Some("WITH TIME ZONE") => (LOCAL_TIME_CAST, false),
        ("STRING", _) => (column_type.as_str(), false),
        ("BLOB", _) | (_, ColumnType::Integer | ColumnType::Real | ColumnType::Text) => {
            (column_type.as_str(), true)
        }
        _ => (column_type.as_str(), false),
    };
    Ok(TypeName { column_type, target, is_native, has_size })
}
