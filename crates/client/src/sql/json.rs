//! How values and rows are spelled in JSON.

use std::collections::HashSet;

use serde::{Serialize, Serializer};

use crate::{NamedRow, Value};

/// Serializes a row as an object of [`JsonCell`] values.
pub struct JsonRow<'a>(pub &'a NamedRow);

impl Serialize for JsonRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, JsonCell(value))))
    }
}

/// Serializes a value. One that JSON has no type for is a string in its output spelling. So is a
/// JSON document, which keeps its exact text and tells the document `null` from NULL.
pub struct JsonCell<'a>(pub &'a Value);

impl Serialize for JsonCell<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Null => serializer.serialize_none(),
            Value::Integer(integer) => serializer.serialize_i64(*integer),
            Value::Real(real) if real.is_finite() => serializer.serialize_f64(*real),
            Value::Boolean(boolean) => serializer.serialize_bool(*boolean),
            Value::Text(text) | Value::Json(text) => serializer.serialize_str(text),
            value => serializer.collect_str(value),
        }
    }
}

/// Returns `document` as an SQL value.
pub(super) fn convert_json(document: serde_json::Value) -> Value {
    if document.is_null() { Value::Null } else { Value::Json(document.to_string()) }
}

/// Appends `:1`, `:2` and so on to repeated names, so that no cell is lost from an object.
pub fn make_names_distinct<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut used_names = HashSet::new();
    let make_distinct = |name: &str| {
        let (mut candidate, mut suffix) = (name.to_owned(), 0);
        while !used_names.insert(candidate.clone()) {
            suffix += 1;
            candidate = format!("{name}:{suffix}");
        }
        candidate
    };
    names.map(make_distinct).collect()
}
