//! Parses the expressions that only PostgreSQL has into calls, which [typing](crate::typing) translates.
//!
//! Each is a syntax error in SQLite, or the call of a function that SQLite lacks. Brackets quote a name here,
//! so a PostgreSQL client's are respelled before they reach the parser.

use super::Parser;
use super::expression::{parse_expression, parse_expression_list};
use super::query::{is_query_next, parse_query};
use crate::syntax::{Arm, Expression, ExpressionKind, Join, Output, Query, Select, Source};
use crate::typing::{
    ANY_FUNCTION, ARRAY_QUERY_FUNCTION, EXTRACT_FUNCTION, INTERVAL_TYPE, SUBSCRIPTS_FUNCTION,
};
use crate::{
    ARRAY_CONSTRUCTOR, CONVERT_FUNCTION, Operator, Result, StatementError, SubqueryKind, TokenKind,
};

pub(crate) const UNNEST_FUNCTION: &str = "unnest";

/// The clauses with which a query locks its rows.
pub const LOCKING_CLAUSES: [&str; 4] =
    ["FOR UPDATE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR KEY SHARE"];

/// The parameters of `make_interval`, each with its unit.
const INTERVAL_PARAMETERS: [(&str, &str); 7] = [
    ("years", "1 year"),
    ("months", "1 month"),
    ("weeks", "1 week"),
    ("days", "1 day"),
    ("hours", "1 hour"),
    ("mins", "1 minute"),
    ("secs", "1 second"),
];

pub(super) fn create_text<'a>(text: impl Into<String>) -> Expression<'a> {
    ExpressionKind::Text(text.into().into()).into()
}

/// Returns the cast of `operand` to `target`, which names an interval or an array.
pub(super) fn create_conversion<'a>(operand: Expression<'a>, target: &str) -> Expression<'a> {
    Expression::from_call(CONVERT_FUNCTION.into(), vec![operand, create_text(target)])
}

/// Parses `ANY (...)` or `ALL (...)` after `left operator`, which is then the returned comparison.
pub(super) fn parse_quantified<'a>(
    parser: &mut Parser<'_, 'a>,
    left: Expression<'a>,
    operator: Operator,
) -> Result<Expression<'a>> {
    let quantifier = parser.accept_any(&["ANY", "SOME", "ALL"]).unwrap_or_default();
    if operator != if quantifier == "ALL" { Operator::NotEqual } else { Operator::Equal } {
        let subject = format!("{} {quantifier}, unlike = ANY and <> ALL,", operator.get_syntax().0);
        return Err(StatementError::Unsupported(subject));
    }
    let membership = if is_query_next(parser) {
        let query = parser.parse_parenthesized(parse_query)?;
        let set = ExpressionKind::Subquery(SubqueryKind::Set, query).into();
        Expression::from_operator(Operator::InQuery, vec![left, set])
    } else {
        let array = parser.parse_parenthesized(parse_expression)?;
        // SQLite would read a list of one subquery as a test against all its rows.
        let is_query = |it: &Expression<'_>| matches!(it.kind, ExpressionKind::Subquery(..));
        if array.is_call_of(ARRAY_CONSTRUCTOR) && !array.operands.iter().any(is_query) {
            Expression::from_operator(
                Operator::InList,
                [left].into_iter().chain(array.operands).collect(),
            )
        } else {
            Expression::from_call(ANY_FUNCTION.into(), vec![left, array])
        }
    };
    Ok(match operator {
        Operator::Equal => membership,
        _ => Expression::from_operator(Operator::Not, vec![membership]),
    })
}

/// Parses the parentheses after `name`, if that function has a syntax of its own.
pub(super) fn accept_special_call<'a>(
    parser: &mut Parser<'_, 'a>,
    name: &str,
) -> Result<Option<Expression<'a>>> {
    let (name, operands) = match &*name.to_ascii_lowercase() {
        ARRAY_CONSTRUCTOR => (ARRAY_CONSTRUCTOR, parse_expression_list(parser)?),
        "array" if is_query_next(parser) => {
            let query = parser.parse_parenthesized(parse_query)?;
            (
                ARRAY_QUERY_FUNCTION,
                vec![ExpressionKind::Subquery(SubqueryKind::Scalar, query).into()],
            )
        }
        EXTRACT_FUNCTION => {
            let operands = parser.parse_parenthesized(|parser| {
                let field = create_text(parser.expect_name()?);
                parser.expect("FROM")?;
                Ok(vec![field, parse_expression(parser)?])
            })?;
            (EXTRACT_FUNCTION, operands)
        }
        "make_interval" => return parser.parse_parenthesized(parse_interval_parts).map(Some),
        _ => return Ok(None),
    };
    Ok(Some(Expression::from_call(name.into(), operands)))
}

/// Parses the arguments of `make_interval` into a sum.
fn parse_interval_parts<'a>(parser: &mut Parser<'_, 'a>) -> Result<Expression<'a>> {
    let mut sum = create_conversion(create_text("0"), INTERVAL_TYPE);
    for (_, next_unit) in INTERVAL_PARAMETERS {
        let mut parameters = INTERVAL_PARAMETERS.into_iter();
        let named = parameters.find(|(name, _)| parser.accept(&format!("{name} = >")));
        let unit = create_text(named.map_or(next_unit, |(_, unit)| unit));
        let factors = vec![parse_expression(parser)?, create_conversion(unit, INTERVAL_TYPE)];
        let product = Expression::from_operator(Operator::Multiply, factors);
        sum = Expression::from_operator(Operator::Add, vec![sum, product]);
        if !parser.accept(",") {
            break;
        }
    }
    Ok(sum)
}

/// Returns the text of an interval that may be followed by its unit, as in `INTERVAL '1' DAY`. SQLite would
/// take that unit as an alias.
pub(super) fn append_interval_unit<'a>(
    parser: &mut Parser<'_, 'a>,
    operand: Expression<'a>,
) -> Result<Expression<'a>> {
    let units = ["YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND"];
    match (parser.accept_any(&units), &operand.kind) {
        (None, _) => Ok(operand),
        (Some(unit), ExpressionKind::Text(text)) if text.parse::<i32>().is_ok() => {
            Ok(create_text(format!("{text} {unit}")))
        }
        (Some(unit), _) => Err(StatementError::Unsupported(format!(
            "the unit {unit} after an interval that is no whole number"
        ))),
    }
}

/// Returns whether a clause is next whose first word SQLite would take as an alias.
pub(super) fn is_clause_next(parser: &Parser<'_, '_>) -> bool {
    let is_offset = matches!(parser.reader.get_remaining(), [keyword, count, ..]
        if keyword.is_keyword("OFFSET")
            && (matches!(count.kind, TokenKind::Number | TokenKind::Parameter) || count.is_symbol("(")));
    is_offset
        || parser.reader.is_next(&["FETCH FIRST", "FETCH NEXT"])
        || parser.reader.is_next(&LOCKING_CLAUSES)
}

/// Consumes a locking clause, if one is next. It selects no other rows, because the lock covers all of them.
pub(super) fn accept_locking_clause(parser: &mut Parser<'_, '_>) -> Result<()> {
    if parser.accept_any(&LOCKING_CLAUSES).is_some() {
        parser.parse_clause("OF", |parser| parser.parse_list(Parser::expect_name))?;
        if parser.accept_any(&["SKIP LOCKED", "NOWAIT"]) == Some("NOWAIT") {
            return Err(StatementError::Unsupported("NOWAIT".into()));
        }
    }
    Ok(())
}

/// Returns `SELECT * FROM source`.
pub(super) fn select_all(source: Source<'_>) -> Arm<'_> {
    let (results, from) = (vec![Output::Star(None)], vec![source.into()]);
    Arm::Select(Select { results, from, ..Select::default() }.into())
}

/// Returns `query` as the operand of a compound query.
pub(super) fn into_arm(query: Box<Query<'_>>) -> Arm<'_> {
    select_all(Source::Subquery(query))
}

/// Moves the arrays of the result columns that are `unnest` or `generate_subscripts` into one more FROM item.
pub(super) fn expand_result_arrays(select: &mut Select<'_>) -> Result<()> {
    let (mut arrays, mut column_names) = (Vec::new(), Vec::new());
    for output in &mut select.results {
        let Output::Expression { expression, alias, .. } = output else { continue };
        let functions = [UNNEST_FUNCTION, "generate_subscripts"];
        let Some(function) = functions.into_iter().find(|it| expression.is_call_of(it)) else {
            continue;
        };
        let name = format!("anabranch_element_{}", arrays.len());
        let mut operands =
            std::mem::replace(expression, Expression::from_column(name.clone())).operands;
        arrays.push(match (function, operands.len()) {
            (UNNEST_FUNCTION, 1) => operands.remove(0),
            (UNNEST_FUNCTION, _) => {
                return Err(StatementError::Invalid(
                    "unnest() outside FROM takes one array".into(),
                ));
            }
            _ => Expression::from_call(SUBSCRIPTS_FUNCTION.into(), operands),
        });
        column_names.push(name.into());
        alias.get_or_insert(function.into());
    }
    if !arrays.is_empty() {
        let source = Source::Arrays { arrays, has_ordinality: false, is_from_results: true };
        select.from.push(Join { column_names, ..source.into() });
    }
    Ok(())
}
