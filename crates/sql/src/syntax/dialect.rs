//! Translates the constructs that SQLite would misread into SQL that it reads correctly.
//!
//! Everything else is copied unchanged, so SQLite's result column names and error messages quote
//! the user's text. Translating the output again changes nothing.

use std::collections::BTreeMap;

use anabranch_frontend::{CAST_FUNCTION, DATE_CAST};
use anabranch_table::ColumnType;

use super::TokenEdits;
use super::statement::check_parentheses;
use super::{Token, TokenKind, TokenReader, quote_identifier, tokenize};
use crate::SqlError;
use crate::limits::{MAX_NESTING_DEPTH, MAX_PARAMETER_COUNT};

/// The types whose name may precede a string. SQLite would read a column with an alias.
const LITERAL_TYPES: [&str; 10] = [
    "BOOLEAN",
    "BYTEA",
    "DATE",
    "INTERVAL",
    "JSON",
    "JSONB",
    "TIME",
    "TIMESTAMP",
    "TIMESTAMPTZ",
    "UUID",
];

/// Keywords that may precede a parenthesis without being a function name.
const OPERATOR_KEYWORDS: [&str; 31] = [
    "ALL",
    "AND",
    "AS",
    "BETWEEN",
    "BY",
    "CASE",
    "DISTINCT",
    "ELSE",
    "ESCAPE",
    "FROM",
    "GLOB",
    "HAVING",
    "ILIKE",
    "IN",
    "IS",
    "LIKE",
    "LIMIT",
    "NOT",
    "OFFSET",
    "ON",
    "OR",
    "REGEXP",
    "RETURNING",
    "SELECT",
    "SET",
    "THEN",
    "VALUES",
    "WHEN",
    "WHERE",
    "DEFAULT",
    "CHECK",
];

/// Returns `source`, a statement or an expression, in SQLite's dialect.
pub fn translate_dialect(source: &str) -> Result<String, SqlError> {
    let tokens = tokenize(source)?;
    check_parentheses(&tokens)?;
    let mut translator = Translator {
        tokens: &tokens,
        edits: TokenEdits::default(),
        open_parentheses: Vec::new(),
        cast_starts: BTreeMap::new(),
        parameter_names: BTreeMap::new(),
        parameter_count: 0,
    };
    let mut index = 0;
    while index < tokens.len() {
        index += translator.translate_token(index)?;
    }
    Ok(translator.edits.apply(source, &tokens))
}

struct Translator<'t, 'a> {
    tokens: &'t [Token<'a>],
    edits: TokenEdits,
    /// The parentheses that enclose the current token, outermost first.
    open_parentheses: Vec<usize>,
    /// The first token of each translated cast, by its last token.
    cast_starts: BTreeMap<usize, usize>,
    parameter_names: BTreeMap<&'a str, usize>,
    parameter_count: usize,
}

impl Translator<'_, '_> {
    /// Translates the construct at `index` and returns the number of tokens that it consumed.
    fn translate_token(&mut self, index: usize) -> Result<usize, SqlError> {
        let token = &self.tokens[index];
        match token.kind {
            TokenKind::Parameter => self.number_parameter(index)?,
            TokenKind::Symbol if token.text == "(" => self.open_parentheses.push(index),
            TokenKind::Symbol if token.text == ")" => drop(self.open_parentheses.pop()),
            TokenKind::Symbol if token.text == "::" => return self.translate_cast_operator(index),
            TokenKind::Symbol if token.text == ";" => {
                return Err(SqlError::Syntax("expected 1 statement, found a semicolon".into()));
            }
            TokenKind::Symbol if token.text.contains('~') => {
                self.translate_match_operator(index)?
            }
            TokenKind::Word => return self.translate_word(index),
            // SQLite reads `tags[1]` as `tags AS "1"`.
            TokenKind::QuotedIdentifier
                if matches!(token.text.as_bytes(), [b'[', b'0'..=b'9' | b'\'' | b']', ..])
                    && index > 0
                    && self.tokens[index - 1].get_end_offset() == token.offset
                    && (self.tokens[index - 1].kind != TokenKind::Symbol
                        || self.tokens[index - 1].text == ")") =>
            {
                return Err(SqlError::Unsupported(format!("array syntax {}", token.text)));
            }
            _ => {}
        }
        Ok(1)
    }

    fn number_parameter(&mut self, index: usize) -> Result<(), SqlError> {
        let text = self.tokens[index].text;
        let next_number = self.parameter_count + 1;
        let number = if text == "?" {
            next_number
        } else if text.starts_with(['?', '$'])
            && text[1..].bytes().all(|byte| byte.is_ascii_digit())
        {
            text[1..].parse().unwrap_or(usize::MAX)
        } else if text[1..].contains('$') {
            return Err(SqlError::Unsupported("a dollar-quoted string".into()));
        } else {
            *self.parameter_names.entry(text).or_insert(next_number)
        };
        if !(1..=MAX_PARAMETER_COUNT).contains(&number) {
            return Err(SqlError::Limit(format!(
                "parameter {text} is not between 1 and {MAX_PARAMETER_COUNT}"
            )));
        }
        self.parameter_count = self.parameter_count.max(number);
        self.edits.replace(index, 1, format!("?{number}"));
        Ok(())
    }

    /// Translates the operators that match a regular expression. A prefix `~` is SQLite's own.
    fn translate_match_operator(&mut self, index: usize) -> Result<(), SqlError> {
        let operator = self.tokens[index].text;
        let follows_operand = self.tokens[..index].last().is_some_and(|previous| {
            previous.is_symbol(")")
                || previous.kind != TokenKind::Symbol
                    && !previous.is_any_keyword(&OPERATOR_KEYWORDS)
        });
        if operator == "~" && !follows_operand {
            return Ok(());
        }
        if self.tokens.get(index + 1).is_some_and(|next| next.text.starts_with('~')) {
            return Err(SqlError::Unsupported("the operator ~~".into()));
        }
        let negation = if operator.starts_with('!') { " NOT" } else { "" };
        let flags = if operator.ends_with('*') { "'(?i)' || " } else { "" };
        self.edits.replace(index, 1, format!("{negation} REGEXP {flags}"));
        Ok(())
    }

    fn translate_word(&mut self, index: usize) -> Result<usize, SqlError> {
        let rest = &self.tokens[index..];
        let previous = index.checked_sub(1).map(|previous| &self.tokens[previous]);
        let is_table_name =
            previous.is_some_and(|token| token.is_any_keyword(&["FROM", "JOIN", "INTO", "UPDATE"]));
        match rest {
            [word, ..] if word.is_keyword("ILIKE") => self.edits.replace(index, 1, "LIKE".into()),
            [word, ..] if word.is_keyword("AS") => return self.translate_cast_type(index),
            // SQLite reads `E'a'` as the column `E` with the alias `a`.
            [word, string, ..]
                if string.kind == TokenKind::String
                    && word.is_any_keyword(&["E", "B", "N"])
                    && word.get_end_offset() == string.offset =>
            {
                return Err(SqlError::Unsupported(format!("the string prefix {}", word.text)));
            }
            [word, string, ..]
                if string.kind == TokenKind::String
                    && word.is_any_keyword(&LITERAL_TYPES)
                    && !previous.is_some_and(|token| token.is_symbol(".")) =>
            {
                let (target, _) = parse_type(&rest[..1])?;
                self.edits.replace(
                    index,
                    2,
                    format!("{CAST_FUNCTION}({}, '{target}')", string.text),
                );
                self.cast_starts.insert(index + 1, index);
                return Ok(2);
            }
            [_, _, name, ..] if starts_with_phrase(rest, "information_schema .") => {
                let name =
                    format!("information_schema.{}", name.get_identifier().unwrap_or_default());
                self.edits.replace(index, 3, quote_identifier(&name));
                return Ok(3);
            }
            _ if starts_with_phrase(rest, "pg_catalog .")
                || is_table_name && starts_with_phrase(rest, "public .") =>
            {
                self.edits.replace(index, 2, " ".into());
                return Ok(2);
            }
            _ => {}
        }
        Ok(1)
    }

    /// Translates `CAST(x AS type)` for the types that SQLite would turn into a number.
    /// `index` is that of an `AS`.
    fn translate_cast_type(&mut self, index: usize) -> Result<usize, SqlError> {
        let Some(&open @ 1..) = self.open_parentheses.last() else { return Ok(1) };
        if !self.tokens[open - 1].is_keyword("CAST") {
            return Ok(1);
        }
        let (target, length) = parse_type(&self.tokens[index + 1..])?;
        TokenReader::new(&self.tokens[index + 1 + length..]).expect(")")?;
        let name = &self.tokens[index + 1];
        if has_affinity(target) && !name.is_keyword("STRING") || name.is_keyword("BLOB") {
            return Ok(1);
        }
        self.edits.replace(open - 1, 1, CAST_FUNCTION.into());
        self.edits.replace(index, 1 + length, format!(", '{target}'"));
        Ok(1 + length)
    }

    fn translate_cast_operator(&mut self, index: usize) -> Result<usize, SqlError> {
        let (target, length) = parse_type(&self.tokens[index + 1..])?;
        // PostgreSQL would cut or round the value to the size.
        if self.tokens[index..=index + length].iter().any(|token| token.is_symbol("(")) {
            return Err(SqlError::Unsupported("a size in a :: cast".into()));
        }
        let start = index.checked_sub(1).and_then(|end| self.find_operand_start(end));
        let start =
            start.ok_or_else(|| SqlError::Syntax("expected an expression before ::".into()))?;
        // The outer CAST gives the result the affinity of its type.
        let (prefix, suffix) = if has_affinity(target) {
            ("CAST(", format!(" AS {target})"))
        } else {
            ("", String::new())
        };
        let operand = self.edits.get_text(self.tokens, start);
        if operand.bytes().take_while(|byte| *byte != b'\'').filter(|byte| *byte == b'(').count()
            > MAX_NESTING_DEPTH
        {
            return Err(SqlError::Limit(format!(
                "casts are nested deeper than {MAX_NESTING_DEPTH}"
            )));
        }
        operand.insert_str(0, &format!(" {prefix}{CAST_FUNCTION}("));
        self.edits.replace(index, 1 + length, format!(", '{target}'){suffix}"));
        self.cast_starts.insert(index + length, start);
        Ok(1 + length)
    }

    /// Returns the first token of the primary expression whose last token is `end`.
    fn find_operand_start(&self, mut end: usize) -> Option<usize> {
        let tokens = self.tokens;
        let is_keyword_at = |index: Option<usize>, keywords: &[&str]| {
            index.is_some_and(|index| tokens[index].is_any_keyword(keywords))
        };
        let mut start = loop {
            if let Some(&start) = self.cast_starts.get(&end) {
                return Some(start);
            }
            // Without a matching CASE, END is the name of a column.
            if tokens[end].is_keyword("END")
                && let Some(start) = find_group_start(tokens, end, "CASE", "END")
            {
                return Some(start);
            }
            let is_group = tokens[end].is_symbol(")");
            let start = if is_group { find_group_start(tokens, end, "(", ")")? } else { end };
            let previous = start.checked_sub(1);
            if is_keyword_at(previous, &["OVER", "FILTER"]) {
                end = start.checked_sub(2)?;
            } else if !is_group {
                break Some(start).filter(|_| tokens[end].kind != TokenKind::Symbol)?;
            } else if previous.is_some_and(|index| tokens[index].kind == TokenKind::Word)
                && !is_keyword_at(previous, &OPERATOR_KEYWORDS)
            {
                break start - 1;
            } else {
                return Some(start);
            }
        };
        while start >= 2 && tokens[start - 1].is_symbol(".") {
            start -= 2;
        }
        Some(start)
    }
}

/// Returns whether SQLite's own CAST knows the type `target`.
fn has_affinity(target: &str) -> bool {
    matches!(target, "INTEGER" | "REAL" | "TEXT")
}

/// Returns the canonical name of the type that `tokens` starts with, and the number of its tokens.
fn parse_type(tokens: &[Token<'_>]) -> Result<(&'static str, usize), SqlError> {
    let mut reader = TokenReader::new(tokens);
    reader.accept("pg_catalog .");
    let name = reader.expect_identifier()?;
    let column_type = ColumnType::from_sql_name(&name)
        .ok_or_else(|| SqlError::Unsupported(format!("a cast to type {name}")))?;
    let _ = reader.accept("PRECISION") || reader.accept("VARYING");
    if reader.is_next(&["("]) {
        reader.take_group()?;
    }
    let _ = reader.accept("WITH TIME ZONE") || reader.accept("WITHOUT TIME ZONE");
    let target =
        if name.eq_ignore_ascii_case(DATE_CAST) { DATE_CAST } else { column_type.as_str() };
    Ok((target, tokens.len() - reader.get_remaining().len()))
}

/// Returns the index of the token that opens the group which `tokens[end]` closes.
fn find_group_start(tokens: &[Token<'_>], end: usize, open: &str, close: &str) -> Option<usize> {
    let mut depth = 0;
    (0..=end).rev().find(|&index| {
        depth += i32::from(starts_with_phrase(&tokens[index..], close));
        depth -= i32::from(starts_with_phrase(&tokens[index..], open));
        depth == 0
    })
}

fn starts_with_phrase(tokens: &[Token<'_>], phrase: &str) -> bool {
    TokenReader::new(tokens).is_next(&[phrase])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn translation_is_idempotent() {
        for (source, expected) in [
            ("$2 + $1 + ? + :a + :a -- end", "?2 + ?1 + ?3 + ?4 + ?4"),
            ("a ~ b AND ~c!~*d", "a  REGEXP  b AND ~c NOT REGEXP '(?i)' || d"),
            ("date '2026-03-01'", "anabranch_cast('2026-03-01', 'DATE')"),
            ("-t.a::uuid", "- anabranch_cast(t.a, 'UUID')"),
            ("a IN (1) AND (b)::bool", "a IN (1) AND  anabranch_cast((b), 'BOOLEAN')"),
            ("f(a)::json::uuid", " anabranch_cast( anabranch_cast(f(a), 'JSON'), 'UUID')"),
            ("$1::int", " CAST(anabranch_cast(?1, 'INTEGER') AS INTEGER)"),
            ("CAST(a AS TIMESTAMP WITH TIME ZONE)", "anabranch_cast(a , 'TIMESTAMP')"),
            ("CAST(a AS INTEGER), (SELECT 1 AS uuid)", "CAST(a AS INTEGER), (SELECT 1 AS uuid)"),
        ] {
            assert_eq!(translate_dialect(source).unwrap(), expected);
            assert_eq!(translate_dialect(expected).unwrap(), expected.trim_start());
        }
    }
}
