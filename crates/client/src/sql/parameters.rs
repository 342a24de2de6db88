//! The parameters of a script, which all of its statements share.

use std::borrow::Cow;

use anabranch_base::ErrorCode;
use anabranch_sql::{Description, Statement};
use anabranch_table::{ColumnType, Value};

use super::{Connection, ScriptOptions};
use crate::{Error, Result};

/// Fails if no statement uses the last of `parameters`, as when a shell has expanded `$1`.
pub(super) fn require_used_parameters(
    statements: &[Statement],
    parameters: &[Value],
) -> Result<()> {
    let mut used_count = 0;
    for statement in statements {
        if used_count >= parameters.len() {
            break;
        }
        used_count = used_count.max(statement.count_parameters());
    }
    if used_count >= parameters.len() {
        return Ok(());
    }
    Err(Error::refuse_with_hint(
        ErrorCode::Sql,
        format!(
            "the script has {used_count} parameter(s), but {} value(s) were given",
            parameters.len()
        ),
        "in a shell, write \\$1 inside double quotes, or put the script in single quotes",
    ))
}

impl Connection {
    /// Returns the values that `statement` gets from the parameters in `options`.
    pub(super) fn bind_parameters<'a>(
        &mut self,
        statement: &Statement,
        options: &ScriptOptions<'a>,
    ) -> Result<Cow<'a, [Value]>> {
        if !options.infers_parameter_types || options.parameters.is_empty() {
            return Ok(options.parameters.into());
        }
        let description = self.describe(statement, &[])?;
        let values = options.parameters.iter().take(description.parameter_types.len());
        let convert = |(index, value): (usize, &Value)| match value {
            Value::Text(text) => parse_parameter(&description, index, text),
            value => Ok(value.clone()),
        };
        values.enumerate().map(convert).collect()
    }
}

/// Returns `text` as a value of the type that `description` has for the parameter with `index`.
fn parse_parameter(description: &Description, index: usize, text: &str) -> Result<Value> {
    let number = index + 1;
    let is_blob = !text.is_empty() && description.nullable_blob_parameters.contains(&index);
    let value = match is_blob.then_some(ColumnType::Blob).or(description.parameter_types[index]) {
        Some(column_type) => column_type.parse_text(text).map_err(|cause| {
            Error::refuse(cause.get_code(), format!("parameter ${number}: {cause}"))
        })?,
        None => text.into(),
    };
    match description.find_ambiguity(index, Some(text), &value) {
        Some(found) => Err(Error::refuse_with_hint(ErrorCode::Sql, found.message, found.hint)),
        None => Ok(value),
    }
}
