//! Gives the types and the syntax that only PostgreSQL has PostgreSQL's answer, or refuses them.
//!
//! A text that an earlier release stored keeps its meaning, so it is [not translated](crate::dialect).

mod arrays;
mod casts;
mod extended;
mod json;
mod json_functions;
mod patterns;
mod spelling;
mod times;

use anabranch_table::ColumnType;
pub(crate) use arrays::{
    ANY_FUNCTION, ARRAY_QUERY_FUNCTION, SUBSCRIPTS_FUNCTION, add_affinity, create_arrays_item,
    create_lateral_item,
};
pub(super) use casts::{check_compared_casts, translate_cast, unify_time_literals};
pub(super) use extended::{refuse_extended, unify_extended};
pub(super) use json::{
    check_json_condition, compare_json_values, convert_extracted_values, translate_json_call,
};
pub(crate) use json::{
    collate_json_values, convert_json_key, convert_json_position, convert_json_results,
};
pub(crate) use json_functions::JSON_OPERATORS;
pub(super) use spelling::format_alternative_dates;
pub(crate) use spelling::{convert_group_keys, convert_set_operands, convert_stored_value};
pub(super) use times::infer_field_arithmetic;
pub(crate) use times::{EXTRACT_FUNCTION, INTERVAL_TYPE};

use super::{Inference, ValueType, convert_condition};
use crate::{
    CAST_FUNCTION, CONVERT_FUNCTION, Call, Expression, ExpressionKind, Operator, Result,
    StatementError,
};

/// What a text is resolved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextRole {
    /// A migration, view, constraint or default of dialect 1, whose result must never change.
    Untranslated,
    /// Such a text of dialect 2. It has the meaning of a statement, but does not
    /// [spell values](Self::spells_values).
    Definition,
    /// A view, constraint or default of dialect 3. Unlike one of dialect 2, it [spells dates](Self::spells_dates).
    SpelledDefinition,
    /// An INSERT, UPDATE or DELETE of a migration of dialect 3.
    DataMigration,
    /// A statement of the command line or the library.
    Statement,
    /// A statement of a PostgreSQL client.
    WireStatement,
}

impl TextRole {
    /// Returns whether the text runs once and is not stored.
    pub(crate) fn is_statement(self) -> bool {
        matches!(self, Self::Statement | Self::WireStatement)
    }

    /// Returns whether `->>` yields text in a stored value, a compound query, `nullif` and a cast to JSON.
    pub(crate) fn spells_values(self) -> bool {
        self.spells_dates() && self != Self::SpelledDefinition
    }

    /// Returns whether a date has no time in a TEXT column and as an alternative to text.
    pub(crate) fn spells_dates(self) -> bool {
        !matches!(self, Self::Untranslated | Self::Definition)
    }

    /// Returns whether PostgreSQL's types and syntax have its meaning.
    pub(crate) fn is_translated(self) -> bool {
        self != Self::Untranslated
    }
}

/// Returns the node for `operator` if it is no operation of SQLite. Otherwise it may change
/// `operator` and `operands` into SQLite's.
pub(super) fn translate_operation(
    inference: &mut Inference,
    operator: &mut Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    if inference.role.is_translated()
        && let Some(node) = extended::translate_extended_operation(inference, *operator, operands)?
    {
        return Ok(Some(node));
    }
    if inference.role.is_translated()
        && let Some(node) = json::translate_json_operation(inference, *operator, operands)?
    {
        return Ok(Some(node));
    }
    if inference.role.is_translated()
        && matches!(operator, Operator::Concatenate | Operator::Cast(ColumnType::Text))
    {
        operands.iter_mut().try_for_each(casts::format_implicit_text)?;
    }
    if *operator == Operator::Concatenate {
        return casts::translate_bytea_concatenation(inference, operands);
    }
    patterns::translate_pattern_match(inference, operator, operands)
}

/// Returns the node for `call` if it is no function of SQLite, and takes its clauses and `arguments`.
pub(super) fn translate_call(
    inference: &mut Inference,
    call: &mut Box<Call>,
    arguments: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    if !inference.role.is_translated() && call.name == CONVERT_FUNCTION {
        return Err(StatementError::Unsupported("an interval or an array in dialect 1".into()));
    }
    if !inference.role.is_translated() {
        return Ok(None);
    }
    for translate in [
        arrays::translate_array_call,
        json_functions::translate_json_function,
        times::translate_time_call,
    ] {
        if let Some(node) = translate(inference, call, arguments)? {
            if call.window.is_some()
                || call.filter.is_some()
                || call.is_distinct
                || !call.order_by.is_empty()
            {
                return Err(StatementError::Invalid(format!(
                    "{}() is no aggregate function",
                    call.name
                )));
            }
            return Ok(Some(node));
        }
    }
    match (call.name.as_str(), &mut arguments[..]) {
        (name @ ("bool_and" | "bool_or" | "every"), [condition]) => {
            convert_condition(inference, condition)?;
            for _ in 0..2 {
                let kind = ExpressionKind::Operation(Operator::Not);
                *condition =
                    Expression::new(kind, vec![std::mem::take(condition)], ValueType::TRUTH);
            }
            call.name = if name == "bool_or" { "max" } else { "min" }.into();
            let kind = ExpressionKind::Call(std::mem::take(call));
            return Ok(Some(Expression::new(kind, std::mem::take(arguments), ValueType::BOOLEAN)));
        }
        (name @ ("greatest" | "least"), values) => {
            values.iter_mut().for_each(json::use_extracted_text);
            if values.iter().any(|value| value.value_type.contains(ValueType::JSON)) {
                return Err(StatementError::Unsupported(format!("{name}() of JSON")));
            }
            refuse_extended(&format!("{name}() of"), &*values)?;
            casts::promote_integers(values);
        }
        ("concat" | "concat_ws", values) if !values.iter().any(extended::is_extended) => {
            values.iter_mut().try_for_each(casts::format_implicit_text)?;
        }
        (CAST_FUNCTION, [_, target]) if target.get_text() == Some(ColumnType::Text.as_str()) => {}
        ("coalesce" | "first_value" | "lag" | "last_value" | "lead", _) => {}
        ("count", _) if !call.is_distinct => {}
        (name, values) if values.iter().any(extended::is_extended) => {
            let subject =
                if name == CAST_FUNCTION { "this cast of".into() } else { format!("{name}() of") };
            refuse_extended(&subject, &*values)?;
        }
        _ => {}
    }
    Ok(None)
}

/// Returns the aggregate with the clauses of `call`, which it takes, that joins `text` with commas.
fn join_rows(call: &mut Box<Call>, text: Expression) -> Expression {
    let call = Call { name: "group_concat".into(), ..*std::mem::take(call) };
    Expression::new(ExpressionKind::Call(call.into()), vec![text], ValueType::TEXT)
}

/// Returns `texts`, none of which is NULL or empty, with commas between them.
fn join_values(mut texts: Vec<Expression>) -> Expression {
    /// SQLite limits the arguments of a function.
    const MAX_ARGUMENT_COUNT: usize = 100;
    while texts.len() > 1 {
        let mut rest = texts.into_iter().peekable();
        texts = Vec::new();
        while rest.peek().is_some() {
            let arguments = [Expression::from_text(",")]
                .into_iter()
                .chain(rest.by_ref().take(MAX_ARGUMENT_COUNT));
            texts.push(Expression::from_call("concat_ws", arguments.collect(), ValueType::TEXT));
        }
    }
    texts.pop().unwrap_or_else(|| Expression::from_text(""))
}

/// Returns `text` between `prefix` and `suffix`, or NULL if it is NULL.
fn enclose_text(prefix: &str, text: Expression, suffix: &str, value_type: ValueType) -> Expression {
    let kind = ExpressionKind::Operation(Operator::Concatenate);
    let start =
        Expression::new(kind.clone(), vec![Expression::from_text(prefix), text], ValueType::TEXT);
    Expression::new(kind, vec![start, Expression::from_text(suffix)], value_type)
}

/// Replaces `value` by the call of `function` on it and `arguments`.
fn apply_function(
    value: &mut Expression,
    function: &str,
    arguments: impl IntoIterator<Item = Expression>,
    value_type: ValueType,
) {
    let arguments = [std::mem::take(value)].into_iter().chain(arguments).collect();
    *value = Expression::from_call(function, arguments, value_type);
}
