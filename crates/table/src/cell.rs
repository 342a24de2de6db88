//! The encoding of one non-key cell: a varint header, then a payload.
//!
//! Header 0 stands for the column's absent value, 1 for NULL, and `n + 2` for a payload of `n`
//! bytes, so a cell can be skipped without its type. The column's type says how to read the payload.

use crate::value::get_canonical_bits;
use crate::{ColumnType, Result, TableError, ValueRef};

pub(crate) const ABSENT_HEADER: u8 = 0;
const NULL_HEADER: u8 = 1;
const PAYLOAD_HEADER_BASE: usize = 2;
/// Four varint bytes hold 28 bits, which is above the length of any row.
const MAX_HEADER_LENGTH: usize = 4;

/// An upper bound of the bytes that a cell takes beyond [`ValueRef::get_variable_length`].
pub(crate) const MAX_CELL_OVERHEAD: usize = 17;

/// A cell whose payload has not been decoded.
#[derive(Clone, Copy)]
pub(crate) enum EncodedCell<'a> {
    Absent,
    Null,
    Payload(&'a [u8]),
}

pub(crate) fn create_row_error(reason: &'static str) -> TableError {
    TableError::Malformed { subject: "row", reason }
}

/// Appends the header and payload of `value` to `output`.
#[inline]
pub(crate) fn append_cell(value: ValueRef<'_>, output: &mut Vec<u8>) {
    match value {
        ValueRef::Null => output.push(NULL_HEADER),
        ValueRef::Integer(integer) | ValueRef::Timestamp(integer) => {
            append_word(((integer << 1) ^ (integer >> 63)).cast_unsigned(), output);
        }
        // Swapping puts the low mantissa bytes, which are zero in round numbers, last.
        ValueRef::Real(real) => append_word(get_canonical_bits(real).swap_bytes(), output),
        ValueRef::Boolean(boolean) => append_word(boolean.into(), output),
        ValueRef::Text(text) | ValueRef::Json(text) => append_payload(text.as_bytes(), output),
        ValueRef::Blob(bytes) => append_payload(bytes, output),
        ValueRef::Uuid(bytes) => append_payload(&bytes, output),
    }
}

/// Returns the bytes that a stored row has for `value`.
pub fn encode_cell(value: &crate::Value) -> Vec<u8> {
    let mut cell = Vec::new();
    append_cell(crate::AsValueRef::as_value_ref(value), &mut cell);
    cell
}

/// Returns the bytes of each cell of the stored `row`, up to the first malformed one.
pub fn split_encoded_cells(mut row: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let start = Some(row).filter(|row| !row.is_empty())?;
        read_cell(&mut row).ok().map(|_| &start[..start.len() - row.len()])
    })
}

/// Appends `word` in little-endian order, without trailing zero bytes.
#[inline]
fn append_word(word: u64, output: &mut Vec<u8>) {
    let zero_count = (word.leading_zeros() / 8) as usize;
    output.push((PAYLOAD_HEADER_BASE + 8 - zero_count) as u8);
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(output.len() - zero_count);
}

#[inline]
fn append_payload(payload: &[u8], output: &mut Vec<u8>) {
    let mut header = PAYLOAD_HEADER_BASE + payload.len();
    while header >= 0x80 {
        output.push(header as u8 | 0x80);
        header >>= 7;
    }
    output.push(header as u8);
    output.extend_from_slice(payload);
}

/// Reads the cell at the start of `bytes`, and advances `bytes` past it. At the end of `bytes`
/// every cell is absent.
#[inline]
pub(crate) fn read_cell<'a>(bytes: &mut &'a [u8]) -> Result<EncodedCell<'a>> {
    let header = match bytes.split_off_first() {
        None | Some(&ABSENT_HEADER) => return Ok(EncodedCell::Absent),
        Some(&NULL_HEADER) => return Ok(EncodedCell::Null),
        Some(&first @ ..0x80) => usize::from(first),
        Some(&first) => read_long_header(first, bytes)?,
    };
    let payload = bytes.split_off(..header.wrapping_sub(PAYLOAD_HEADER_BASE));
    payload.map(EncodedCell::Payload).ok_or_else(|| create_row_error("truncated cell"))
}

fn read_long_header(first: u8, bytes: &mut &[u8]) -> Result<usize> {
    let mut header = usize::from(first & 0x7f);
    for index in 1..MAX_HEADER_LENGTH {
        let Some(&byte) = bytes.split_off_first() else { break };
        header |= usize::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Ok(header);
        }
    }
    Err(create_row_error("invalid cell header"))
}

/// Decodes the payload of a cell of a column of `column_type`.
#[inline]
pub(crate) fn decode_payload(column_type: ColumnType, payload: &[u8]) -> Result<ValueRef<'_>> {
    let read_word = || match payload.len() {
        ..=8 => Ok(payload.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))),
        _ => Err(create_row_error("a number has more than 8 bytes")),
    };
    let read_integer = || read_word().map(|w| (w >> 1).cast_signed() ^ -(w & 1).cast_signed());
    let read_text = || str::from_utf8(payload).map_err(|_| create_row_error("invalid UTF-8"));
    Ok(match column_type {
        ColumnType::Integer => ValueRef::Integer(read_integer()?),
        ColumnType::Timestamp => ValueRef::Timestamp(read_integer()?),
        ColumnType::Real => ValueRef::Real(f64::from_bits(read_word()?.swap_bytes())),
        ColumnType::Boolean => ValueRef::Boolean(read_word()? != 0),
        ColumnType::Text => ValueRef::Text(read_text()?),
        ColumnType::Json => ValueRef::Json(read_text()?),
        ColumnType::Blob => ValueRef::Blob(payload),
        ColumnType::Uuid => ValueRef::Uuid(
            payload.try_into().map_err(|_| create_row_error("a UUID does not have 16 bytes"))?,
        ),
    })
}
