//! Chooses a strict type for each column of a dynamically typed SQLite table.

use anabranch_table::{ColumnType, TableError, Value};
use rusqlite::types::ValueRef;

/// Returns an SQLite value in its own storage class.
pub(super) fn read_value(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(bytes) => {
            str::from_utf8(bytes).map_or_else(|_| Value::Blob(bytes.into()), Value::from)
        }
        ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
    }
}

/// Returns whether an expression cannot tell `converted` from `original`.
fn is_unchanged(original: ValueRef<'_>, converted: &Value) -> bool {
    match (original, converted) {
        (ValueRef::Integer(_), Value::Integer(_) | Value::Boolean(_))
        | (ValueRef::Real(_), Value::Real(_))
        | (ValueRef::Text(_), Value::Text(_) | Value::Json(_))
        | (ValueRef::Blob(_), Value::Blob(_)) => true,
        (ValueRef::Text(bytes), Value::Timestamp(_) | Value::Uuid(_)) => {
            converted.to_string().as_bytes() == bytes
        }
        _ => false,
    }
}

/// Returns whether `value`, which is a time, has a digit other than 0 after its microseconds.
fn has_nanoseconds(value: ValueRef<'_>) -> bool {
    let ValueRef::Text(bytes) = value else { return false };
    bytes.split(|byte| matches!(byte, b'.' | b',')).skip(1).any(|fraction| {
        fraction.iter().take_while(|byte| byte.is_ascii_digit()).skip(6).any(|&digit| digit != b'0')
    })
}

/// Converts an SQLite value to `column_type`. A BLOB takes any value, as the bytes of its text.
pub(super) fn convert_value(
    value: ValueRef<'_>,
    column_type: ColumnType,
) -> Result<Value, TableError> {
    let value = read_value(value);
    if column_type == ColumnType::Blob && !matches!(value, Value::Blob(_) | Value::Null) {
        return Ok(Value::Blob(value.to_string().into_bytes()));
    }
    column_type.coerce(value)
}

/// Applies SQLite's rules of column affinity to the uppercase `declared_name`. A column without an
/// affinity, or with the NUMERIC one that any unknown name has, can hold text.
fn get_affinity_type(declared_name: &str) -> ColumnType {
    let rules: [(&[&str], _); 4] = [
        (&["INT"], ColumnType::Integer),
        (&["CHAR", "CLOB", "TEXT"], ColumnType::Text),
        (&["BLOB"], ColumnType::Blob),
        (&["REAL", "FLOA", "DOUB"], ColumnType::Real),
    ];
    let rule = rules.iter().find(|(parts, _)| parts.iter().any(|it| declared_name.contains(it)));
    rule.map_or(ColumnType::Text, |&(_, column_type)| column_type)
}

/// What the values of one column allow.
pub(super) struct TypeSurvey {
    declared_type: Option<ColumnType>,
    /// Why the declared type cannot hold the first value that it cannot hold.
    mismatch: Option<TableError>,
    /// Whether the declared type spells some value differently, as it does `2025-06-01` or 7.
    changes_values: bool,
    /// Whether the declared type is TIMESTAMP, and drops digits of some value.
    truncates_times: bool,
    /// Whether the column is NUMERIC or DECIMAL without a scale or a fractional default, and so
    /// may be meant for integers.
    is_unscaled_number: bool,
    /// The types that hold every value so far without reinterpreting text, in order of preference.
    fallback_types: Vec<ColumnType>,
    /// The type that SQLite's affinity suggests, for a column without values.
    affinity_type: ColumnType,
    has_value: bool,
    pub has_null: bool,
}

impl TypeSurvey {
    pub fn new(declared_name: &str, default: Option<&str>) -> Self {
        use ColumnType::{Blob, Integer, Real, Text};
        let name = declared_name.to_ascii_uppercase().replace(' ', "");
        Self {
            is_unscaled_number: (name.starts_with("NUMERIC") || name.starts_with("DECIMAL"))
                && name.split_once(',').is_none_or(|(_, scale)| scale == "0)")
                && default
                    .and_then(|text| text.parse::<f64>().ok())
                    .is_none_or(|number| number.fract() == 0.0),
            changes_values: false,
            truncates_times: false,
            declared_type: ColumnType::from_sql_name(declared_name),
            mismatch: None,
            fallback_types: vec![Integer, Real, Text, Blob],
            affinity_type: get_affinity_type(&declared_name.to_ascii_uppercase()),
            has_value: false,
            has_null: false,
        }
    }

    pub fn add_value(&mut self, value: ValueRef<'_>) {
        if value == ValueRef::Null {
            self.has_null = true;
            return;
        }
        self.has_value = true;
        if let (Some(declared_type), None) = (self.declared_type, &self.mismatch) {
            self.truncates_times |=
                declared_type == ColumnType::Timestamp && has_nanoseconds(value);
            match convert_value(value, declared_type) {
                Ok(_) if self.changes_values => {}
                Ok(converted) => self.changes_values = !is_unchanged(value, &converted),
                Err(error) => self.mismatch = Some(error),
            }
        }
        self.fallback_types.retain(|&column_type| match (column_type, value) {
            (ColumnType::Blob, _) => true,
            (ColumnType::Text, ValueRef::Text(bytes)) => str::from_utf8(bytes).is_ok(),
            (_, ValueRef::Text(_) | ValueRef::Blob(_)) => false,
            (ColumnType::Text, _) => true,
            (ColumnType::Integer, _) => matches!(value, ValueRef::Integer(_)),
            _ => convert_value(value, column_type).is_ok(),
        });
    }

    /// Returns the type, and the reason if it is not the declared one. `dependent` names a view or
    /// a constraint that uses the column, and whose meaning can depend on how values are spelled.
    pub fn choose_type(&self, dependent: Option<&str>) -> (ColumnType, Option<String>) {
        use ColumnType::{Integer, Real, Timestamp};
        let fallback = if self.has_value { self.fallback_types[0] } else { self.affinity_type };
        let reason = match (self.declared_type, &self.mismatch, dependent) {
            (_, Some(mismatch), _) => mismatch.to_string(),
            (None, ..) => "it has no supported declared type".into(),
            _ if self.is_unscaled_number && fallback == Integer => "it holds only integers".into(),
            // A column that is meant for fractions must still accept them.
            (Some(Real), ..) => return (Real, None),
            (Some(declared_type), _, Some(dependent))
                if self.changes_values || declared_type == Timestamp && !self.has_value =>
            {
                format!("{dependent} uses it, and {declared_type} spells its values differently")
            }
            (Some(declared_type), ..) => return (declared_type, None),
        };
        (fallback, Some(reason))
    }

    /// Returns whether the column can have `column_type` in order to match a foreign key.
    pub fn allows_type(&self, column_type: ColumnType) -> bool {
        use ColumnType::{Blob, Integer, Real, Text};
        !matches!(self.declared_type, Some(Integer | Text | Blob))
            && self.fallback_types.contains(&column_type)
            && (!self.has_value || column_type == Real || column_type == self.fallback_types[0])
    }

    /// Returns whether `column_type` drops the nanoseconds of some value.
    pub fn is_truncated_by(&self, column_type: ColumnType) -> bool {
        self.truncates_times && column_type == ColumnType::Timestamp
    }

    /// Returns whether values read differently in `column_type`, apart from the spelling of times.
    pub fn is_changed_by(&self, column_type: ColumnType) -> bool {
        self.changes_values
            && self.declared_type == Some(column_type)
            && column_type != ColumnType::Timestamp
    }
}
