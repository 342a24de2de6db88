//! Parses `CAST`, `::` and typed literals.

use anabranch_table::ColumnType;

use super::Parser;
use super::expression::parse_expression;
use crate::syntax::{Expression, ExpressionKind};
use crate::{
    CAST_FUNCTION, CHARACTER_CAST, DATE_CAST, FLOAT4_CAST, JSONB_CAST, LOCAL_TIME_CAST,
    NUMERIC_CAST, Operator, Result, StatementError, Token, TokenKind,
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

struct TypeName {
    column_type: ColumnType,
    /// The argument of [`CAST_FUNCTION`].
    target: &'static str,
    /// Whether SQLite's own `CAST` to this name yields `column_type`.
    is_native: bool,
    has_size: bool,
}

impl TypeName {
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
        let type_name = parse_type(parser)?;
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
    let type_name = parse_type(parser)?;
    // PostgreSQL would cut or round the value to the size.
    if type_name.has_size {
        return Err(StatementError::Unsupported("a size in a :: cast".into()));
    }
    Ok(type_name.create_strict_cast(operand))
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
    let type_name = parse_type(parser)?;
    let text = parser.reader.peek().and_then(Token::get_string);
    let text = text.ok_or_else(|| parser.reader.create_error("a string"))?;
    parser.reader.take(1);
    Ok(Some(type_name.create_strict_cast(ExpressionKind::Text(text).into())))
}

fn parse_type(parser: &mut Parser<'_, '_>) -> Result<TypeName> {
    parser.accept("pg_catalog .");
    let name = parser.expect_name()?;
    let column_type = ColumnType::from_sql_name(&name)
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
