//! Gives the types and the syntax that only PostgreSQL has PostgreSQL's answer, or refuses them.
//!
//! A stored text keeps the meaning that it had when it was stored, and nothing records which release
//! stored it. So only statements are translated. A new migration, view, constraint or default is
//! refused where the translation would change its result.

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
use crate::{Expression, Operator, Result, StatementError};

/// What a text is resolved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextRole {
    /// A migration, view, constraint or default, whose result must never change.
    Stored,
    /// A text that is about to be stored. It is only checked, and its tree must not be run.
    NewDefinition,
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
}

impl Inference {
    /// Fails in a new definition, in which `subject` would not have its meaning in a statement.
    fn require_statement(&self, subject: &str, replacement: &str) -> Result<()> {
        if self.role != TextRole::NewDefinition {
            return Ok(());
        }
        Err(StatementError::Invalid(format!(
            "{subject} is not supported in a migration, view, constraint or default; write {replacement}"
        )))
    }
}

/// Returns the node for `operator` if it is no operation of SQLite. Otherwise it may change
/// `operator` and `operands` into SQLite's.
pub(super) fn translate_operation(
    inference: &mut Inference,
    operator: &mut Operator,
    operands: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    if inference.role != TextRole::Stored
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
