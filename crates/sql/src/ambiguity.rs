//! The checks of a parameter that arrives as text, which the command line and the wire protocol share.

use anabranch_table::Value;

use crate::Description;

/// A parameter value that has two readings with different results.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ParameterAmbiguity {
    /// Names the parameter and its readings.
    pub message: String,
    /// How to select one reading.
    pub hint: String,
}

impl ParameterAmbiguity {
    /// Returns the ambiguity of the parameter with `index`, of which `problem` is the predicate.
    pub fn new(index: usize, problem: &str, hint: String) -> Self {
        Self { message: format!("parameter ${} {problem}", index + 1), hint }
    }
}

impl Description {
    /// Checks `value`, the parameter with `index`. `spelling` is the text from which it was parsed, if any.
    pub fn find_ambiguity(
        &self,
        index: usize,
        spelling: Option<&str>,
        value: &Value,
    ) -> Option<ParameterAmbiguity> {
        let number = index + 1;
        let is_number = |text: &str| text.parse().is_ok_and(f64::is_finite);
        let (problem, hint) = match (value, spelling) {
            // SQLite orders every number before every text, so a wrong guess would give a wrong answer.
            (Value::Text(text), _)
                if self.ambiguous_parameters.contains(&index) && is_number(text) =>
            {
                (
                    "could be a number or text".to_owned(),
                    format!("write ${number}::int, ::float8 or ::text"),
                )
            }
            (Value::Text(text), _) if self.blob_parameters.contains(&index) && !text.is_empty() => {
                (
                    "is used both as text and as a BLOB".into(),
                    format!(
                        "pass the value in two parameters, or write unhex(${number}) for the BLOB"
                    ),
                )
            }
            (Value::Integer(_), Some(text))
                if self.has_division && text.contains(['.', 'e', 'E']) =>
            {
                (
                    "could be divided as an integer or as a real number".into(),
                    format!("write ${number}::float8, or pass it without a fraction"),
                )
            }
            (_, Some(text))
                if self.respelled_parameters.contains(&index) && value.to_string() != text =>
            {
                (
                    format!("is used both as text and as {}", value.get_type()?),
                    "pass the value in two parameters".into(),
                )
            }
            _ => return None,
        };
        Some(ParameterAmbiguity::new(index, &problem, hint))
    }
}
