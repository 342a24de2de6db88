//! The order-preserving encoding of primary keys and index entries.
//!
//! A key is the concatenation of its cells. Each cell starts with a type tag and is prefix-free, so
//! byte order is the order of the values, column by column, and a key can be decoded without its
//! schema. No tag is `0xff`, so appending that byte to whole cells bounds all their extensions.
//! `docs/internals/storage-format.md` specifies the bytes.

use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::value::get_canonical_bits;
use crate::{AsValueRef, Result, TableError, TableId, Value, ValueRef};

const NULL_TAG: u8 = 0x00;
/// A negative integer of `n` bytes has the tag `ZERO_TAG - 1 - n`, any other `ZERO_TAG + n`.
const ZERO_TAG: u8 = 0x19;
const MIN_INTEGER_TAG: u8 = ZERO_TAG - 9;
const MAX_INTEGER_TAG: u8 = ZERO_TAG + 8;
const REAL_TAG: u8 = 0x22;
const TEXT_TAG: u8 = 0x23;
const BLOB_TAG: u8 = 0x24;
const FALSE_TAG: u8 = 0x25;
const TRUE_TAG: u8 = 0x26;
const TIMESTAMP_TAG: u8 = 0x27;
const JSON_TAG: u8 = 0x28;
const UUID_TAG: u8 = 0x29;
const ABOVE_ALL_TAGS: u8 = 0xff;

const TERMINATOR: u8 = 0x00;
/// The bytes 0 and 1 of a string are written as `ESCAPE` and the byte plus one.
const ESCAPE: u8 = 0x01;
const SIGN_BIT: u64 = 1 << 63;

/// An encoded primary key. `Display` gives its values as SQL literals.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub Bytes);

/// Identifies a row within one schema version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowId {
    /// The table of the row.
    pub table: TableId,
    /// The primary key of the row.
    pub key: Key,
}

impl Key {
    /// Encodes `values`, which must have the exact types of their columns.
    pub fn from_values(values: impl IntoIterator<Item = impl AsValueRef>) -> Self {
        let mut bytes = Vec::with_capacity(32);
        values.into_iter().for_each(|value| append_key_cell(value.as_value_ref(), &mut bytes));
        Self(bytes.into())
    }

    /// Copies an encoded key.
    pub fn from_slice(bytes: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(bytes))
    }

    /// Decodes the values.
    pub fn to_values(&self) -> Result<Vec<Value>> {
        decode_key_cells(&self.0)
    }
}

impl std::ops::Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_values() {
            Ok(values) => formatter.write_str(&format_values(&values)),
            Err(_) => write!(formatter, "<malformed key {}>", hex::encode(&self.0)),
        }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Key({self})")
    }
}

/// Returns `values` as a comma-separated list of abbreviated SQL literals.
pub(crate) fn format_values(values: &[Value]) -> String {
    let literals = values.iter().map(|value| value.as_value_ref().to_abbreviated_literal());
    literals.collect::<Vec<_>>().join(", ")
}

/// The keys of a primary tree or an index from `start`, inclusive, to `end`, exclusive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    /// The smallest key in the range.
    pub start: Vec<u8>,
    /// The smallest key above the range.
    pub end: Vec<u8>,
}

impl KeyRange {
    /// Returns the keys whose leading cells are `values`. NULL matches NULL.
    pub fn from_prefix(values: impl IntoIterator<Item = impl AsValueRef>) -> Self {
        Self::from_encoded_prefix(&Key::from_values(values))
    }

    /// Returns the keys that start with the whole cells in `prefix`.
    pub fn from_encoded_prefix(prefix: &[u8]) -> Self {
        Self { start: prefix.to_vec(), end: [prefix, &[ABOVE_ALL_TAGS]].concat() }
    }

    /// Returns the keys whose leading cells are `prefix` and whose next cell lies between `lower`
    /// and `upper`. NULL is the smallest value: `Excluded(Null)` as `lower` omits it.
    pub fn from_bounds(
        prefix: impl IntoIterator<Item = impl AsValueRef>,
        lower: Bound<ValueRef<'_>>,
        upper: Bound<ValueRef<'_>>,
    ) -> Self {
        let Self { mut start, mut end } = Self::from_prefix(prefix);
        if let Bound::Included(value) | Bound::Excluded(value) = lower {
            append_key_cell(value, &mut start);
            start.extend(matches!(lower, Bound::Excluded(_)).then_some(ABOVE_ALL_TAGS));
        }
        if let Bound::Included(value) | Bound::Excluded(value) = upper {
            end.pop();
            append_key_cell(value, &mut end);
            end.extend(matches!(upper, Bound::Included(_)).then_some(ABOVE_ALL_TAGS));
        }
        Self { start, end }
    }

    /// Returns the bounds in the form that a tree cursor takes.
    pub fn get_bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.start), Bound::Excluded(&self.end))
    }
}

/// Appends the key encoding of `value` to `output`.
#[inline]
pub fn append_key_cell(value: ValueRef<'_>, output: &mut Vec<u8>) {
    let mut append_tagged = |tag: u8, payload: &[u8]| {
        output.push(tag);
        output.extend_from_slice(payload);
    };
    match value {
        ValueRef::Null => output.push(NULL_TAG),
        ValueRef::Integer(integer) => {
            let magnitude = if integer < 0 { !integer } else { integer };
            let length = 8 - (magnitude.leading_zeros() / 8) as u8;
            let tag = if integer < 0 { ZERO_TAG - 1 - length } else { ZERO_TAG + length };
            append_tagged(tag, &integer.to_be_bytes()[usize::from(8 - length)..]);
        }
        ValueRef::Real(real) => {
            let bits = get_canonical_bits(real);
            let ordered_bits = if bits & SIGN_BIT == 0 { bits ^ SIGN_BIT } else { !bits };
            append_tagged(REAL_TAG, &ordered_bits.to_be_bytes());
        }
        ValueRef::Boolean(boolean) => output.push(if boolean { TRUE_TAG } else { FALSE_TAG }),
        ValueRef::Timestamp(time) => {
            append_tagged(TIMESTAMP_TAG, &(time.cast_unsigned() ^ SIGN_BIT).to_be_bytes());
        }
        ValueRef::Uuid(bytes) => append_tagged(UUID_TAG, &bytes),
        ValueRef::Text(text) => append_string(TEXT_TAG, text.as_bytes(), output),
        ValueRef::Json(text) => append_string(JSON_TAG, text.as_bytes(), output),
        ValueRef::Blob(bytes) => append_string(BLOB_TAG, bytes, output),
    }
}

#[inline]
fn append_string(tag: u8, mut bytes: &[u8], output: &mut Vec<u8>) {
    output.reserve(bytes.len() + 2);
    output.push(tag);
    while let Some(offset) = memchr::memchr2(TERMINATOR, ESCAPE, bytes) {
        output.extend_from_slice(&bytes[..offset]);
        output.extend_from_slice(&[ESCAPE, bytes[offset] + 1]);
        bytes = &bytes[offset + 1..];
    }
    output.extend_from_slice(bytes);
    output.push(TERMINATOR);
}

/// Returns an upper bound of the length of the key encoding of `value`.
#[inline]
pub(crate) fn get_max_key_cell_length(value: ValueRef<'_>) -> usize {
    17 + 2 * value.get_variable_length()
}

pub(crate) fn create_key_error(reason: &'static str) -> TableError {
    TableError::Malformed { subject: "key", reason }
}

/// Splits the encoded cell at the start of `bytes` from the cells after it.
#[inline]
pub(crate) fn split_key_cell(bytes: &[u8]) -> Result<(&[u8], &[u8])> {
    let payload_length = match *bytes.first().ok_or_else(|| create_key_error("too few cells"))? {
        NULL_TAG | FALSE_TAG | TRUE_TAG => 0,
        tag @ MIN_INTEGER_TAG..ZERO_TAG => usize::from(ZERO_TAG - 1 - tag),
        tag @ ZERO_TAG..=MAX_INTEGER_TAG => usize::from(tag - ZERO_TAG),
        REAL_TAG | TIMESTAMP_TAG => 8,
        UUID_TAG => 16,
        TEXT_TAG | BLOB_TAG | JSON_TAG => memchr::memchr(TERMINATOR, bytes).unwrap_or(bytes.len()),
        _ => return Err(create_key_error("unknown type tag")),
    };
    bytes.split_at_checked(1 + payload_length).ok_or_else(|| create_key_error("truncated cell"))
}

/// Splits `bytes` after its first `cell_count` cells. Also returns whether one of them is NULL.
pub fn split_key_cells(bytes: &[u8], cell_count: usize) -> Result<(&[u8], &[u8], bool)> {
    let (mut remainder, mut has_null) = (bytes, false);
    for _ in 0..cell_count {
        has_null |= remainder.first() == Some(&NULL_TAG);
        remainder = split_key_cell(remainder)?.1;
    }
    Ok((&bytes[..bytes.len() - remainder.len()], remainder, has_null))
}

/// If `cell`, from [`split_key_cell`], is a string with escapes, appends it to `output` without
/// them and returns true.
#[inline]
pub(crate) fn unescape_key_cell(cell: &[u8], output: &mut Vec<u8>) -> Result<bool> {
    if !matches!(cell[0], TEXT_TAG | BLOB_TAG | JSON_TAG) || !cell.contains(&ESCAPE) {
        return Ok(false);
    }
    let mut bytes = cell.iter();
    while let Some(&byte) = bytes.next() {
        output.push(match byte {
            ESCAPE => match bytes.next() {
                Some(escaped @ (1 | 2)) => escaped - 1,
                _ => return Err(create_key_error("invalid escape")),
            },
            _ => byte,
        });
    }
    Ok(true)
}

/// Decodes a cell from [`split_key_cell`] that has no escapes, or from [`unescape_key_cell`].
#[inline]
pub(crate) fn decode_key_cell(cell: &[u8]) -> Result<ValueRef<'_>> {
    let (tag, payload) = (cell[0], &cell[1..]);
    let read_bits = |initial| payload.iter().fold(initial, |bits, &b| bits << 8 | u64::from(b));
    let read_string = || &payload[..payload.len() - 1];
    let read_text = || str::from_utf8(read_string()).map_err(|_| create_key_error("invalid UTF-8"));
    Ok(match tag {
        NULL_TAG => ValueRef::Null,
        MIN_INTEGER_TAG..ZERO_TAG => ValueRef::Integer(read_bits(u64::MAX).cast_signed()),
        ZERO_TAG..=MAX_INTEGER_TAG => ValueRef::Integer(read_bits(0).cast_signed()),
        REAL_TAG => {
            let bits = read_bits(0);
            ValueRef::Real(f64::from_bits(if bits & SIGN_BIT == 0 {
                !bits
            } else {
                bits ^ SIGN_BIT
            }))
        }
        TEXT_TAG => ValueRef::Text(read_text()?),
        JSON_TAG => ValueRef::Json(read_text()?),
        BLOB_TAG => ValueRef::Blob(read_string()),
        FALSE_TAG | TRUE_TAG => ValueRef::Boolean(tag == TRUE_TAG),
        TIMESTAMP_TAG => ValueRef::Timestamp((read_bits(0) ^ SIGN_BIT).cast_signed()),
        _ => ValueRef::Uuid(payload.try_into().map_err(|_| create_key_error("truncated cell"))?),
    })
}

/// Decodes the cell at the start of `bytes`, and advances `bytes` past it.
pub(crate) fn read_key_cell(bytes: &mut &[u8]) -> Result<Value> {
    let (cell, remainder) = split_key_cell(bytes)?;
    *bytes = remainder;
    let mut unescaped = Vec::new();
    let cell = if unescape_key_cell(cell, &mut unescaped)? { &unescaped } else { cell };
    Ok(decode_key_cell(cell)?.to_value())
}

/// Decodes all the cells of a key or an index entry.
pub fn decode_key_cells(mut bytes: &[u8]) -> Result<Vec<Value>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        values.push(read_key_cell(&mut bytes)?);
    }
    Ok(values)
}
