//! Respells the strings and comments whose extent PostgreSQL and SQLite disagree on: escape
//! strings, dollar-quoted strings and nested comments. Brackets, with which SQLite quotes a name, become
//! the syntax of arrays that needs none. This precedes tokenizing.

use anabranch_sql::{ARRAY_CONSTRUCTOR, SUBSCRIPT_FUNCTION, SqlError};

/// Returns `source` with standard string literals, and with a space for each block comment.
pub(crate) fn normalize_literals(source: &str) -> Result<String, SqlError> {
    let mut output = String::with_capacity(source.len());
    let mut rest = source;
    while let Some(first) = rest.chars().next() {
        let (length, replacement) = match rest.as_bytes() {
            [b'\'' | b'"' | b'`', ..] => {
                (rest[1..].find(first).map_or(rest.len(), |end| end + 2), None)
            }
            [b'-', b'-', ..] => (rest.find('\n').unwrap_or(rest.len()), None),
            [b'/', b'*', ..] => (measure_comment(rest)?, Some(" ".to_owned())),
            [b'E' | b'e', b'\'', ..] => {
                let (length, value) = read_escape_string(rest)?;
                (length, Some(quote_string(&value)))
            }
            [b'$', ..] if let Some(delimiter) = find_dollar_delimiter(rest) => {
                let (value, _) =
                    rest[delimiter.len()..].split_once(delimiter).ok_or_else(|| {
                        SqlError::Syntax(format!("unterminated string after {delimiter}"))
                    })?;
                (value.len() + 2 * delimiter.len(), Some(quote_string(value)))
            }
            [b'[', ..] => match rest[1..].trim_start().strip_prefix(']') {
                Some(suffix) => (rest.len() - suffix.len(), Some(" ARRAY ".to_owned())),
                None => (1, Some(format!("::{SUBSCRIPT_FUNCTION}("))),
            },
            [b']', ..] => (1, Some(")".to_owned())),
            _ if is_word_character(first) => {
                let is_end = |character| !is_word_character(character) && character != '$';
                let (word, suffix) = rest.split_at(rest.find(is_end).unwrap_or(rest.len()));
                match suffix
                    .trim_start()
                    .strip_prefix('[')
                    .filter(|_| word.eq_ignore_ascii_case("ARRAY"))
                {
                    Some(elements) => {
                        (rest.len() - elements.len(), Some(format!("{ARRAY_CONSTRUCTOR}(")))
                    }
                    None => (word.len(), None),
                }
            }
            _ => (1, None),
        };
        output += replacement.as_deref().unwrap_or(&rest[..length]);
        rest = &rest[length..];
    }
    Ok(output)
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_' || !character.is_ascii()
}

/// The spaces keep the literal from joining a neighboring string or the prefix `X`.
fn quote_string(value: &str) -> String {
    format!(" '{}' ", value.replace('\'', "''"))
}

fn measure_comment(text: &str) -> Result<usize, SqlError> {
    let (mut depth, mut offset) = (0, 0);
    loop {
        let (change, length) = match &text.as_bytes()[offset..] {
            [b'/', b'*', ..] => (1, 2),
            [b'*', b'/', ..] => (-1, 2),
            [_, ..] => (0, 1),
            [] => return Err(SqlError::Syntax("unterminated comment".into())),
        };
        (depth, offset) = (depth + change, offset + length);
        if depth == 0 {
            return Ok(offset);
        }
    }
}

/// Returns the `$tag$` at the start of `text`.
fn find_dollar_delimiter(text: &str) -> Option<&str> {
    let end = 1 + text[1..].find(|character| !is_word_character(character))?;
    let is_parameter = text.as_bytes()[1].is_ascii_digit();
    (text.as_bytes()[end] == b'$' && !is_parameter).then(|| &text[..=end])
}

/// Returns the length and the value of the `E'...'` at the start of `text`.
fn read_escape_string(text: &str) -> Result<(usize, String), SqlError> {
    let create_error = |problem: &str| SqlError::Syntax(format!("{problem} in {text:.20}"));
    let (mut value, mut rest) = (Vec::new(), &text.as_bytes()[2..]);
    loop {
        let length = match rest {
            [b'\'', b'\'', ..] => {
                value.push(b'\'');
                2
            }
            [b'\'', ..] => break,
            [b'\\', escape @ ..] => {
                1 + append_escape(escape, &mut value)
                    .ok_or_else(|| create_error("invalid escape"))?
            }
            [byte, ..] => {
                value.push(*byte);
                1
            }
            [] => return Err(create_error("unterminated string")),
        };
        rest = &rest[length..];
    }
    let value = String::from_utf8(value).map_err(|_| create_error("invalid UTF-8"))?;
    Ok((text.len() - rest.len() + 1, value))
}

/// Appends what the text after a backslash denotes, and returns the length of that text.
fn append_escape(escape: &[u8], value: &mut Vec<u8>) -> Option<usize> {
    let read_number = |start: usize, radix: u32, max_length: usize| {
        let digits = escape[start..].iter().map_while(|&byte| char::from(byte).to_digit(radix));
        digits
            .take(max_length)
            .fold((0, start), |(number, end), digit| (number * radix + digit, end + 1))
    };
    let (number, length) = match *escape {
        [b'0'..=b'7', ..] => read_number(0, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => read_number(1, 16, 2),
        [prefix @ (b'u' | b'U'), ..] => {
            let digit_count = if prefix == b'u' { 4 } else { 8 };
            let (number, length) = read_number(1, 16, digit_count);
            value.extend(char::from_u32(number)?.encode_utf8(&mut [0; 4]).bytes());
            return (length == 1 + digit_count).then_some(length);
        }
        [letter, ..] => {
            let index = b"bfnrt".iter().position(|known| *known == letter);
            (index.map_or(letter, |index| b"\x08\x0c\n\r\t"[index]).into(), 1)
        }
        [] => return None,
    };
    value.push(u8::try_from(number).ok()?);
    Some(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_and_comments_are_respelled() {
        for (source, expected) in [
            (r"E'a\'b''\n\x41\101\u00e9\\'", " 'a''b''\nAAé\\' "),
            ("$$a'b$$ || $t$ $$ $t$ || $1 || a$b$c", " 'a''b'  ||  ' $$ '  || $1 || a$b$c"),
            ("a/* b /* c */ d */e -- /* E'", "a e -- /* E'"),
            (r#"'E''\' "$$" name'\'"#, r#"'E''\' "$$" name'\'"#),
        ] {
            assert_eq!(normalize_literals(source).unwrap(), expected);
        }
        for source in [r"E'a\'", r"E'\xff'", r"E'\u12'", "$a$ b", "/* /* */"] {
            assert!(normalize_literals(source).is_err(), "{source}");
        }
    }
}
