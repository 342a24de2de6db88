//! Splits SQL text into tokens.
//!
//! Token boundaries equal SQLite's, so text that is cut at a token and given to SQLite keeps its
//! meaning. The exceptions are PostgreSQL's operators `::`, `~*`, `!~`, `!~*`, `#>`, `#>>` and `@>`, which the dialect
//! translates.

use std::borrow::Cow;

use crate::StatementError;

/// The lexical class of a [`Token`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// A keyword or an unquoted identifier.
    Word,
    /// An identifier in double quotes, backticks or brackets.
    QuotedIdentifier,
    /// A literal in single quotes.
    String,
    /// A literal of the form `X'..'`.
    Blob,
    /// A decimal or hexadecimal literal, without a sign.
    Number,
    /// `?`, `?1`, `$1`, `:name`, `@name` or `$name`.
    Parameter,
    /// An operator or punctuation.
    Symbol,
}

/// One token. Whitespace and comments are not tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    /// The lexical class.
    pub kind: TokenKind,
    /// The text as written, with its quotes.
    pub text: &'a str,
    /// The byte offset of `text` in the tokenized source.
    pub offset: usize,
}

impl<'a> Token<'a> {
    /// Returns whether this token is the unquoted word `keyword`, ignoring case.
    pub fn is_keyword(&self, keyword: &str) -> bool {
        self.kind == TokenKind::Word && self.text.eq_ignore_ascii_case(keyword)
    }

    /// Returns whether this token is one of `keywords`.
    pub fn is_any_keyword(&self, keywords: &[&str]) -> bool {
        keywords.iter().any(|keyword| self.is_keyword(keyword))
    }

    /// Returns whether this token is the operator or punctuation `symbol`.
    pub fn is_symbol(&self, symbol: &str) -> bool {
        self.kind == TokenKind::Symbol && self.text == symbol
    }

    /// Returns the name that a word or quoted identifier denotes.
    pub fn get_identifier(&self) -> Option<Cow<'a, str>> {
        match self.kind {
            TokenKind::Word => Some(Cow::Borrowed(self.text)),
            TokenKind::QuotedIdentifier => Some(remove_quotes(self.text)),
            _ => None,
        }
    }

    /// Returns the value of a string literal.
    pub fn get_string(&self) -> Option<Cow<'a, str>> {
        (self.kind == TokenKind::String).then(|| remove_quotes(self.text))
    }

    /// Returns the byte offset that follows this token.
    pub fn get_end_offset(&self) -> usize {
        self.offset + self.text.len()
    }
}

fn remove_quotes(text: &str) -> Cow<'_, str> {
    let (quote, inner) = (&text[..1], &text[1..text.len() - 1]);
    if quote != "[" && inner.contains(quote) {
        Cow::Owned(inner.replace(&quote.repeat(2), quote))
    } else {
        Cow::Borrowed(inner)
    }
}

/// Returns `name` in double quotes.
pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the part of `source` from the first to the last of `tokens`.
pub fn get_source_text<'a>(source: &'a str, tokens: &[Token<'_>]) -> &'a str {
    match (tokens.first(), tokens.last()) {
        (Some(first), Some(last)) => &source[first.offset..last.get_end_offset()],
        _ => "",
    }
}

/// Returns the tokens of `source`.
pub fn tokenize(source: &str) -> Result<Vec<Token<'_>>, StatementError> {
    Lexer::new(source).collect()
}

/// Returns the tokens of each non-empty statement, without the semicolons.
pub fn split_statements<'t, 'a>(tokens: &'t [Token<'a>]) -> impl Iterator<Item = &'t [Token<'a>]> {
    tokens.split(|token| token.is_symbol(";")).filter(|statement| !statement.is_empty())
}

/// An iterator over tokens. It ends after the first error.
pub struct Lexer<'a> {
    source: &'a str,
    offset: usize,
}

const LONG_SYMBOLS: [&str; 17] = [
    "#>>", "#>", "@>", "!~*", "!~", "~*", "->>", "->", "::", "||", "<=", ">=", "<>", "!=", "==",
    "<<", ">>",
];
const BYTE_ORDER_MARK: &str = "\u{feff}";

impl<'a> Lexer<'a> {
    /// Returns a lexer at the start of `source`.
    pub fn new(source: &'a str) -> Self {
        Self { source, offset: 0 }
    }

    fn skip_whitespace_and_comments(&mut self) {
        loop {
            let rest = &self.source[self.offset..];
            self.offset += match rest.as_bytes() {
                [byte, ..] if byte.is_ascii_whitespace() => 1,
                [b'-', b'-', ..] if let Some(length) = measure_line_comment(rest) => length,
                // An unterminated comment is left for `measure_token` to report.
                [b'/', b'*', ..] if let Some(length) = rest[2..].find("*/") => length + 4,
                _ if rest.starts_with(BYTE_ORDER_MARK) => BYTE_ORDER_MARK.len(),
                _ => return,
            };
        }
    }
}

impl<'a> Iterator for Lexer<'a> {
    type Item = Result<Token<'a>, StatementError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.skip_whitespace_and_comments();
        let offset = self.offset;
        let rest = self.source.get(offset..).filter(|rest| !rest.is_empty())?;
        Some(match measure_token(rest) {
            // SQLite reads a statement only up to its first NUL character.
            Ok((kind, length)) if !rest[..length].contains('\0') => {
                self.offset += length;
                Ok(Token { kind, text: &rest[..length], offset })
            }
            result => {
                self.offset = self.source.len();
                let reason = result.err().unwrap_or("NUL character");
                let excerpt: String = rest.chars().take(20).collect();
                Err(StatementError::Syntax(format!("{reason} at {excerpt:?}")))
            }
        })
    }
}

/// Returns the kind and byte length of the token at the start of `text`.
fn measure_token(text: &str) -> Result<(TokenKind, usize), &'static str> {
    let bytes = text.as_bytes();
    Ok(match bytes {
        [b'\'', ..] => (TokenKind::String, measure_quoted(bytes).ok_or("unterminated string")?),
        [b'x' | b'X', b'\'', ..] => {
            (TokenKind::Blob, 1 + measure_quoted(&bytes[1..]).ok_or("unterminated blob")?)
        }
        [b'"' | b'`', ..] => {
            (TokenKind::QuotedIdentifier, measure_quoted(bytes).ok_or("unterminated identifier")?)
        }
        [b'[', ..] => {
            (TokenKind::QuotedIdentifier, 1 + text.find(']').ok_or("unterminated identifier")?)
        }
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (TokenKind::Number, measure_number(bytes)?),
        [b'?', rest @ ..] => (TokenKind::Parameter, 1 + count_while(rest, u8::is_ascii_digit)),
        [b'$' | b':' | b'@', next, ..] if is_word_byte(next) => {
            (TokenKind::Parameter, 1 + count_while(&bytes[1..], is_word_byte))
        }
        [first, ..] if is_word_byte(first) && *first != b'$' => {
            let length = count_while(bytes, is_word_byte);
            if text[..length].contains(char::is_whitespace) {
                return Err("no-break space or other non-ASCII whitespace outside quotes");
            }
            (TokenKind::Word, length)
        }
        [b'-', b'-', ..] => return Err("comment whose line ends with CR alone, not LF or CRLF"),
        [b'/', b'*', ..] => return Err("unterminated comment"),
        [b'(' | b')' | b',' | b';' | b'.' | b'+' | b'*' | b'/' | b'%' | b'&', ..] => {
            (TokenKind::Symbol, 1)
        }
        _ if let Some(symbol) = LONG_SYMBOLS.iter().find(|symbol| text.starts_with(**symbol)) => {
            (TokenKind::Symbol, symbol.len())
        }
        [b'-' | b'=' | b'<' | b'>' | b'|' | b'~', ..] => (TokenKind::Symbol, 1),
        _ => return Err("unrecognized token"),
    })
}

/// SQLite ends a comment only at LF, so it would silently skip the statements after a lone CR.
fn measure_line_comment(text: &str) -> Option<usize> {
    let length = text.find('\n').unwrap_or(text.len());
    (!text[..length].trim_end().contains('\r')).then_some(length)
}

fn is_word_byte(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn count_while(bytes: &[u8], predicate: impl Fn(&u8) -> bool) -> usize {
    bytes.iter().take_while(|byte| predicate(byte)).count()
}

/// Returns the length of a token that ends with its first byte, which is escaped by doubling.
fn measure_quoted(bytes: &[u8]) -> Option<usize> {
    let mut length = 0;
    while bytes.get(length) == Some(&bytes[0]) {
        length += 2 + bytes[length + 1..].iter().position(|byte| *byte == bytes[0])?;
    }
    Some(length)
}

fn measure_number(bytes: &[u8]) -> Result<usize, &'static str> {
    let skip_digits =
        |start| start + count_while(&bytes[start..], |byte| byte.is_ascii_digit() || *byte == b'_');
    let mut length;
    if let [b'0', b'x' | b'X', rest @ ..] = bytes {
        length = 2 + count_while(rest, |byte| byte.is_ascii_hexdigit() || *byte == b'_');
    } else {
        length = skip_digits(0);
        if bytes.get(length) == Some(&b'.') {
            length = skip_digits(length + 1);
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] =
            bytes[length..]
        {
            length = skip_digits(length + 2);
        }
    }
    if bytes.get(length).is_some_and(is_word_byte) { Err("malformed number") } else { Ok(length) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_texts(source: &str) -> Vec<&str> {
        tokenize(source).unwrap().iter().map(|token| token.text).collect()
    }

    #[test]
    fn tokens_exclude_comments_and_keep_quotes() {
        let source = "\u{feff}SELECT 'a;''b'/* ; */,\"c\"\"d\",[e f] -- ;\r\n x'0A'->>$1::é";
        let expected =
            ["SELECT", "'a;''b'", ",", "\"c\"\"d\"", ",", "[e f]", "x'0A'", "->>", "$1", "::", "é"];
        assert_eq!(get_texts(source), expected);
        let tokens = tokenize(source).unwrap();
        assert_eq!(tokens[1].get_string().unwrap(), "a;'b");
        assert_eq!(tokens[3].get_identifier().unwrap(), "c\"d");
    }

    #[test]
    fn numbers_include_fraction_and_exponent() {
        assert_eq!(
            get_texts("1.5e-3-.5 0x1F 1_000 2."),
            ["1.5e-3", "-", ".5", "0x1F", "1_000", "2."]
        );
    }

    #[test]
    fn malformed_tokens_are_syntax_errors() {
        for source in [
            "'a", "'a''", "\"a", "[a", "x'0", "/* a", "1a", "a ^ b", "'a\0'", "$", "a\u{a0}b",
            "-- a\rb",
        ] {
            assert!(matches!(tokenize(source), Err(StatementError::Syntax(_))), "{source:?}");
        }
    }
}
