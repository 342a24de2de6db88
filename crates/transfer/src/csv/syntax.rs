//! CSV syntax: RFC 4180, with any delimiter and with LF, CRLF or CR line ends.
//!
//! General CSV libraries do not report whether a field was quoted, which is what separates NULL
//! from empty text. A quote opens a field only at its start; elsewhere it is an ordinary character.

use std::borrow::Cow;
use std::io::{self, Write};

use crate::RowError;
use crate::blocks::{count_line_ends, find_last_line_end};
use crate::columns::{MAX_FIELD_COUNT, create_field_count_error};

const QUOTE: u8 = b'"';

#[derive(Clone, Copy)]
pub(crate) struct Dialect {
    /// An ASCII character.
    pub delimiter: u8,
    /// Whether one space after each delimiter is padding, as in `a, b`.
    pub is_padded: bool,
}

pub(crate) struct Field<'a> {
    pub text: Cow<'a, str>,
    pub is_quoted: bool,
}

impl Field<'_> {
    pub fn is_blank(&self) -> bool {
        self.text.trim().is_empty()
    }
}

/// Returns the offset of the quote that closes the field whose content starts at `offset`.
fn find_closing_quote(bytes: &[u8], mut offset: usize) -> Option<usize> {
    loop {
        offset += memchr::memchr(QUOTE, &bytes[offset..])?;
        if bytes.get(offset + 1) != Some(&QUOTE) {
            return Some(offset);
        }
        offset += 2;
    }
}

/// Drops the second quote of each pair in the content of a quoted field.
fn unescape_quotes(content: &str) -> Cow<'_, str> {
    if !content.contains('"') {
        return content.into();
    }
    let (mut text, mut start) = (String::with_capacity(content.len()), 0);
    for quote in memchr::memchr_iter(QUOTE, content.as_bytes()).step_by(2) {
        text.push_str(&content[start..=quote]);
        start = quote + 2;
    }
    (text + &content[start..]).into()
}

impl Dialect {
    /// Returns whether a field starts after `bytes`, given that they do not end inside quotes.
    fn is_field_start(self, bytes: &[u8]) -> bool {
        match bytes {
            [] | [.., b'\n' | b'\r'] => true,
            [.., delimiter, b' '] if self.is_padded && *delimiter == self.delimiter => true,
            [.., last] => *last == self.delimiter,
        }
    }

    /// Returns the offset after the last line end of `bytes` that is outside quotes. It visits only
    /// quotes, since it runs under the lock that all parsing threads share.
    pub fn find_last_record_end(self, bytes: &[u8]) -> Option<usize> {
        // The start of each unquoted span, then its end.
        let (mut boundaries, mut earlier_end) = (vec![0], None);
        let find_end = |boundaries: &[usize]| {
            let mut spans = boundaries.as_chunks().0.iter().rev();
            spans.find_map(|&[start, end]| Some(start + find_last_line_end(&bytes[start..end])?))
        };
        visit_quotes(bytes, |quote| {
            let is_in_quotes = boundaries.len() % 2 == 0;
            if is_in_quotes {
                boundaries.push(quote + 1);
            } else if quote > 0 && boundaries.last() == Some(&quote) {
                // The previous quote was the first of a pair, and did not close the field.
                boundaries.pop();
            } else if self.is_field_start(&bytes[..quote]) {
                boundaries.push(quote);
                if boundaries.len() > MAX_FIELD_COUNT {
                    earlier_end = find_end(&boundaries).or(earlier_end);
                    boundaries.splice(.., [quote, quote]);
                }
            }
        });
        boundaries.push(bytes.len());
        find_end(&boundaries).or(earlier_end)
    }
}

/// Calls `visit` with the offset of each quote. A call of `memchr` for each is several times slower
/// where quotes are dense, as in JSON values.
fn visit_quotes(bytes: &[u8], mut visit: impl FnMut(usize)) {
    const LOW_BITS: u64 = u64::from_ne_bytes([0x7f; 8]);
    let (blocks, remainder) = bytes.as_chunks::<64>();
    for (block_index, block) in blocks.iter().enumerate() {
        let mut mask = 0;
        for (word_index, word) in block.as_chunks().0.iter().enumerate() {
            let word = u64::from_le_bytes(*word) ^ u64::from_ne_bytes([QUOTE; 8]);
            // The high bit of each zero byte, and then those eight bits gathered into one byte.
            let matches = !(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
            mask |= (matches >> 7).wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * word_index);
        }
        while mask != 0 {
            visit(block_index * 64 + mask.trailing_zeros() as usize);
            mask &= mask - 1;
        }
    }
    memchr::memchr_iter(QUOTE, remainder)
        .for_each(|index| visit(bytes.len() - remainder.len() + index));
}

/// Reads the records of a text, one at a time.
pub(crate) struct RecordReader<'a> {
    dialect: Dialect,
    text: &'a str,
    /// The offset of the next record.
    pub offset: usize,
    /// The line of the next record.
    pub line: u64,
    /// The fields of the last record.
    pub fields: Vec<Field<'a>>,
}

impl<'a> RecordReader<'a> {
    pub fn new(dialect: Dialect, text: &'a str, first_line: u64) -> Self {
        Self { dialect, text, offset: 0, line: first_line, fields: Vec::new() }
    }

    /// Reads a record into `fields`, and returns its first line and whether it is well-formed.
    pub fn read_record(&mut self) -> Option<(u64, Result<(), RowError>)> {
        let (bytes, first_line) = (self.text.as_bytes(), self.line);
        bytes.get(self.offset)?;
        self.fields.clear();
        let mut result = self.read_field();
        while bytes.get(self.offset) == Some(&self.dialect.delimiter) {
            self.offset += 1;
            self.offset +=
                usize::from(self.dialect.is_padded && bytes.get(self.offset) == Some(&b' '));
            result = result.and(self.read_field());
            if self.fields.len() > MAX_FIELD_COUNT {
                self.fields.pop();
                result = result.and_then(|()| Err(create_field_count_error()));
            }
        }
        let line_end_length = if bytes[self.offset..].starts_with(b"\r\n") { 2 } else { 1 };
        self.offset = bytes.len().min(self.offset + line_end_length);
        self.line += 1;
        Some((first_line, result))
    }

    /// Advances to the delimiter or line end after the field, even if the field is malformed.
    fn read_field(&mut self) -> Result<(), RowError> {
        const HINT: &str = "enclose the field in quotes, and double each quote inside it";
        let bytes = self.text.as_bytes();
        if bytes.get(self.offset) != Some(&QUOTE) {
            let text = self.read_unquoted_text().into();
            self.fields.push(Field { text, is_quoted: false });
            return Ok(());
        }
        let (start, field_number) = (self.offset + 1, self.fields.len() + 1);
        let Some(end) = find_closing_quote(bytes, start) else {
            self.offset = bytes.len();
            let message = format!("the quote that opens field {field_number} is not closed");
            return Err(RowError::from_syntax(message).with_hint(HINT));
        };
        let content = &self.text[start..end];
        self.line += count_line_ends(content.as_bytes());
        self.offset = end + 1;
        self.fields.push(Field { text: unescape_quotes(content), is_quoted: true });
        if self.read_unquoted_text().trim().is_empty() {
            return Ok(());
        }
        let message = format!("field {field_number} continues after its closing quote");
        Err(RowError::from_syntax(message).with_hint(HINT))
    }

    fn read_unquoted_text(&mut self) -> &'a str {
        let remainder = &self.text[self.offset..];
        let end = memchr::memchr3(self.dialect.delimiter, b'\n', b'\r', remainder.as_bytes());
        let text = &remainder[..end.unwrap_or(remainder.len())];
        self.offset += text.len();
        text
    }
}

/// Writes a field that is not NULL, in quotes if it would otherwise read back differently.
pub(crate) fn write_field(output: &mut impl Write, text: &str, delimiter: u8) -> io::Result<()> {
    let bytes = text.as_bytes();
    let is_plain = !text.is_empty()
        && text.trim().len() == text.len()
        && memchr::memchr3(delimiter, b'\n', b'\r', bytes).is_none()
        && !bytes.contains(&QUOTE);
    if is_plain {
        return output.write_all(bytes);
    }
    output.write_all(b"\"")?;
    for part in text.split_inclusive('"') {
        output.write_all(part.as_bytes())?;
        output.write_all(if part.ends_with('"') { b"\"" } else { b"" })?;
    }
    output.write_all(b"\"")
}
