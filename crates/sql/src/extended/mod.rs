//! The types of PostgreSQL that an expression can have, but no column. Their values are TEXT in its spelling.

mod array;
mod interval;

use anabranch_frontend::ValueType;
use anabranch_table::ColumnType;
pub use array::Array;
pub(crate) use array::{format_element, format_real, format_time, parse_element};
pub use interval::Interval;
pub(crate) use interval::{DAY_MICROSECONDS, SECOND_MICROSECONDS};
use serde::{Deserialize, Serialize};

/// The type of which a TEXT value is the spelling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtendedType {
    /// An [`Array`] with elements of this type.
    Array(ColumnType),
    /// An array of integers that is spelled like `1 2`, and whose subscripts start at 0.
    Vector,
    /// An [`Interval`].
    Interval,
}

impl ExtendedType {
    pub(crate) fn from_value_type(value_type: ValueType) -> Option<Self> {
        match value_type {
            ValueType::INTERVAL => Some(Self::Interval),
            _ if value_type.contains(ValueType::VECTOR) => Some(Self::Vector),
            _ => value_type.get_element_type().map(Self::Array),
        }
    }

    pub(crate) fn to_value_type(self) -> ValueType {
        match self {
            Self::Array(element_type) => ValueType::from_element_type(element_type),
            Self::Vector => ValueType::from_element_type(ColumnType::Integer) | ValueType::VECTOR,
            Self::Interval => ValueType::INTERVAL,
        }
    }
}
