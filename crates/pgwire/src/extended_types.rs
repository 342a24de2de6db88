//! Arrays and intervals on the wire. The engine holds each as its text format.

use anabranch_sql::{Array, ExtendedType, Interval, SqlError, tokenize};
use anabranch_table::{ColumnType, Value};
use bytes::Buf;

use crate::error::{Result, WireError, sqlstate};
use crate::values::{Format, WIRE_TYPES, WireType, encode_value};

pub(crate) const CHAR_OID: u32 = 18;
pub(crate) const INTERVAL_OID: u32 = 1186;
pub(crate) const OID_ARRAY_OID: u32 = 1028;
pub(crate) const VECTOR_OID: u32 = 22;
pub(crate) const VECTOR_ELEMENT_OID: u32 = 21;
/// The length that stands for NULL.
const NULL_LENGTH: i32 = -1;

#[derive(Clone, Copy, Debug)]
pub(crate) enum ExtendedWireType {
    /// An array with elements of this type.
    Array(WireType),
    /// An `int2vector`, which only results from the catalog have.
    Vector,
    Interval,
}

impl ExtendedWireType {
    pub fn find_by_oid(oid: u32) -> Option<Self> {
        let element = WIRE_TYPES.into_iter().find(|element| element.array_oid == oid);
        element.map(Self::Array).or((oid == INTERVAL_OID).then_some(Self::Interval))
    }

    pub fn from_type(extended_type: ExtendedType) -> Self {
        match extended_type {
            ExtendedType::Array(element) => Self::Array(WireType::from_column_type(element)),
            ExtendedType::Interval => Self::Interval,
            ExtendedType::Vector => Self::Vector,
        }
    }

    /// Returns the array that `text` casts the parameter `index` to, if it names the type as `pg_type` does.
    /// asyncpg needs `oid[]` to look up any other.
    pub fn find_cast(text: &str, index: usize) -> Option<Self> {
        let (tokens, parameter) = (tokenize(text).ok()?, format!("${}", index + 1));
        let mut casts = tokens.windows(4).filter(|it| {
            it[0].text == parameter && it[1].is_symbol("::") && it[3].is_keyword("ARRAY")
        });
        let name = casts.next()?[2];
        WIRE_TYPES.into_iter().find(|element| name.is_keyword(element.name)).map(Self::Array)
    }

    pub fn get_oid(self) -> u32 {
        match self {
            Self::Array(element) => element.array_oid,
            Self::Vector => VECTOR_OID,
            Self::Interval => INTERVAL_OID,
        }
    }

    /// Returns the name of the type in a cast.
    pub fn format_name(self) -> String {
        match self {
            Self::Array(element) if element.column_type == ColumnType::Timestamp => {
                format!("{} ARRAY", element.name)
            }
            Self::Array(element) => format!("{} ARRAY", element.column_type),
            Self::Vector => "int2vector".into(),
            Self::Interval => "interval".into(),
        }
    }

    /// Returns the text of a parameter in the binary format.
    pub fn decode_binary(self, mut bytes: &[u8]) -> Result<Value> {
        let create_error = || {
            let message =
                format!("a parameter is no binary {} of at most one dimension", self.format_name());
            WireError::new(sqlstate::INVALID_BINARY_REPRESENTATION, message)
        };
        let text = match self {
            Self::Interval => decode_interval(&mut bytes).ok_or_else(create_error)?.to_string(),
            Self::Vector => return Err(create_error()),
            Self::Array(element) => {
                let decode = |bytes: Option<&[u8]>| {
                    bytes.map_or(Ok(Value::Null), |it| element.decode_value(it, Format::Binary))
                };
                let elements = split_elements(&mut bytes, element.oid).ok_or_else(create_error)?;
                Array::from_values(elements.into_iter().map(decode).collect::<Result<Vec<_>>>()?)
                    .to_string()
            }
        };
        if bytes.is_empty() { Ok(text.into()) } else { Err(create_error()) }
    }

    /// Appends the binary format of the value that `text` spells.
    pub fn encode_binary(self, text: &str, output: &mut Vec<u8>) -> Result<(), SqlError> {
        match self {
            Self::Array(element) => encode_array(element, text, output)?,
            Self::Vector => encode_vector(text, output)?,
            Self::Interval => {
                let Interval { months, days, microseconds } = Interval::parse(text)?;
                output.extend(microseconds.to_be_bytes());
                output.extend([days, months].into_iter().flat_map(i32::to_be_bytes));
            }
        }
        Ok(())
    }
}

fn encode_array(element: WireType, text: &str, output: &mut Vec<u8>) -> Result<(), SqlError> {
    let array = Array::parse(text)?;
    let values = array.parse_values(element.column_type.as_str())?;
    let header =
        [!values.is_empty() as i32, values.iter().any(Value::is_null) as i32, element.oid as i32];
    let dimension =
        (!values.is_empty()).then_some([values.len() as i32, array.first_subscript as i32]);
    output.extend(
        header.into_iter().chain(dimension.into_iter().flatten()).flat_map(i32::to_be_bytes),
    );
    for value in values {
        let mut bytes = Vec::new();
        if !value.is_null() {
            encode_value(&value, Format::Binary, &mut bytes);
        }
        output.extend(if value.is_null() { NULL_LENGTH } else { bytes.len() as i32 }.to_be_bytes());
        output.extend(bytes);
    }
    Ok(())
}

/// Appends `text`, such as `1 2`, as an array of `int2` whose subscripts start at 0.
fn encode_vector(text: &str, output: &mut Vec<u8>) -> Result<(), SqlError> {
    let elements: Result<Vec<i16>, _> = text.split_whitespace().map(str::parse).collect();
    let elements =
        elements.map_err(|_| SqlError::Evaluation(format!("'{text:.40}' is not an int2vector")))?;
    let header = [1, 0, VECTOR_ELEMENT_OID, elements.len() as u32, 0];
    output.extend(header.into_iter().flat_map(u32::to_be_bytes));
    for element in elements {
        output.extend(2_i32.to_be_bytes().into_iter().chain(element.to_be_bytes()));
    }
    Ok(())
}

fn decode_interval(bytes: &mut &[u8]) -> Option<Interval> {
    let (microseconds, days) = (bytes.try_get_i64().ok()?, bytes.try_get_i32().ok()?);
    Some(Interval { months: bytes.try_get_i32().ok()?, days, microseconds })
}

/// Consumes a binary array of `element_oid`, and returns its elements.
fn split_elements<'b>(bytes: &mut &'b [u8], element_oid: u32) -> Option<Vec<Option<&'b [u8]>>> {
    let [dimension_count, _has_null, oid] = [(); 3].map(|()| bytes.try_get_u32().ok());
    let count = match dimension_count.filter(|_| oid == Some(element_oid))? {
        0 => 0,
        // Some drivers number the elements from 0, which only a subscript would show.
        1 => bytes.try_get_u32().ok().zip(bytes.try_get_i32().ok())?.0,
        _ => return None,
    };
    let take_element = |_| match bytes.try_get_i32().ok()? {
        NULL_LENGTH => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    };
    (0..count).map(take_element).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn damaged_arrays_fail_or_survive_a_round_trip() {
        let (mut random, mut original) = (StdRng::seed_from_u64(1), Vec::new());
        let array_type = ExtendedWireType::Array(WireType::from_column_type(ColumnType::Text));
        array_type.encode_binary("{a,NULL,\"b c\"}", &mut original).unwrap();
        assert_eq!(array_type.decode_binary(&original).unwrap(), "{a,NULL,\"b c\"}".into());
        for _ in 0..20_000 {
            let mut bytes = original.clone();
            *bytes.choose_mut(&mut random).unwrap() = random.random();
            let Ok(value) = array_type.decode_binary(&bytes) else { continue };
            if !value.to_string().contains('\0') {
                let mut encoded = Vec::new();
                array_type.encode_binary(&value.to_string(), &mut encoded).unwrap();
                assert_eq!(array_type.decode_binary(&encoded).unwrap(), value);
            }
        }
    }
}
