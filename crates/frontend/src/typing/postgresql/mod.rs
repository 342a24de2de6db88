//! Gives the types and the syntax that only PostgreSQL has PostgreSQL's answer, or refuses them.
//!
//! A text that an earlier release stored keeps its meaning, so it is [not translated](crate::dialect).

mod casts;
mod json;
mod patterns;

pub(super) use casts::{check_compared_casts, translate_cast};
pub(super) use json::{
    check_json_condition, compare_json_values, convert_extracted_values, translate_json_call,
};
pub(crate) use json::{
    collate_json_values, convert_json_key, convert_json_position, convert_json_results,
};

use super::Inference;
use crate::{Expression, Operator, Result};

/// What a text is resolved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextRole {
    /// A migration, view, constraint or default of dialect 1, whose result must never change.
    Untranslated,
    /// Such a text of dialect 2, which has the meaning of a statement.
    Definition,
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
        && let Some(node) = json::translate_json_operation(inference, *operator, operands)?
    {
        return Ok(Some(node));
    }
    if *operator == Operator::Concatenate {
        return casts::translate_bytea_concatenation(inference, operands);
    }
    patterns::translate_pattern_match(inference, operator, operands)
}

/// Replaces `value` by the call of `function` on it and `arguments`.
fn apply_function(
    value: &mut Expression,
    function: &str,
    arguments: impl IntoIterator<Item = Expression>,
    value_type: crate::ValueType,
) {
    let arguments = [std::mem::take(value)].into_iter().chain(arguments).collect();
    *value = Expression::from_call(function, arguments, value_type);
}
