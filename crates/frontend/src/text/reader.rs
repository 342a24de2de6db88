//! Sequential access to tokens, for the parsers of queries, DML, DDL and session commands.

use super::{Token, TokenKind};
use crate::StatementError;

/// A position in the tokens of one statement.
#[derive(Clone, Debug)]
pub struct TokenReader<'t, 'a> {
    tokens: &'t [Token<'a>],
}

impl<'t, 'a> TokenReader<'t, 'a> {
    /// Returns a reader at the first of `tokens`.
    pub fn new(tokens: &'t [Token<'a>]) -> Self {
        Self { tokens }
    }

    /// Returns the tokens that are not consumed.
    pub fn get_remaining(&self) -> &'t [Token<'a>] {
        self.tokens
    }

    /// Returns the next token without consuming it.
    pub fn peek(&self) -> Option<&'t Token<'a>> {
        self.tokens.first()
    }

    /// Returns whether one of `phrases`, each a space-separated list of keywords and symbols, is next.
    pub fn is_next(&self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| starts_with_phrase(self.tokens, phrase))
    }

    /// Consumes `phrase` if all of it is next.
    pub fn accept(&mut self, phrase: &str) -> bool {
        let is_next = starts_with_phrase(self.tokens, phrase);
        if is_next {
            self.take(phrase.split(' ').count());
        }
        is_next
    }

    /// Consumes `phrase` or returns a syntax error.
    pub fn expect(&mut self, phrase: &str) -> Result<(), StatementError> {
        if self.accept(phrase) { Ok(()) } else { Err(self.create_error(phrase)) }
    }

    /// Consumes an identifier and returns its name.
    pub fn expect_identifier(&mut self) -> Result<String, StatementError> {
        let name = self.peek().and_then(Token::get_identifier);
        let name = name.ok_or_else(|| self.create_error("a name"))?;
        self.take(1);
        Ok(name.into_owned())
    }

    /// Consumes a parenthesized, comma-separated list of identifiers.
    pub fn expect_identifier_list(&mut self) -> Result<Vec<String>, StatementError> {
        self.expect("(")?;
        let mut names = vec![self.expect_identifier()?];
        while self.accept(",") {
            names.push(self.expect_identifier()?);
        }
        self.expect(")")?;
        Ok(names)
    }

    /// Like [`Self::expect_identifier_list`], if a parenthesis is next.
    pub fn accept_identifier_list(&mut self) -> Result<Option<Vec<String>>, StatementError> {
        self.is_next(&["("]).then(|| self.expect_identifier_list()).transpose()
    }

    /// Returns a syntax error unless every token is consumed.
    pub fn expect_end(&self) -> Result<(), StatementError> {
        if self.tokens.is_empty() {
            Ok(())
        } else {
            Err(self.create_error("the end of the statement"))
        }
    }

    /// Consumes a parenthesized group and returns the tokens inside it.
    pub fn take_group(&mut self) -> Result<&'t [Token<'a>], StatementError> {
        self.expect("(")?;
        let inner = self.take_until(&[]);
        self.expect(")")?;
        Ok(inner)
    }

    /// Consumes tokens up to the first of `phrases` outside parentheses, an unmatched closing
    /// parenthesis, or the end. The `FROM` of `IS DISTINCT FROM` never matches.
    pub fn take_until(&mut self, phrases: &[&str]) -> &'t [Token<'a>] {
        let tokens = self.tokens;
        let mut depth = 0_usize;
        let is_end = |&index: &usize| {
            let token = &tokens[index];
            let is_operator =
                token.is_keyword("FROM") && index > 0 && tokens[index - 1].is_keyword("DISTINCT");
            let is_phrase = |phrase: &&str| starts_with_phrase(&tokens[index..], phrase);
            if depth == 0 && (token.is_symbol(")") || !is_operator && phrases.iter().any(is_phrase))
            {
                return true;
            }
            depth = depth + usize::from(token.is_symbol("(")) - usize::from(token.is_symbol(")"));
            false
        };
        self.take((0..tokens.len()).find(is_end).unwrap_or(tokens.len()))
    }

    /// Returns a syntax error that names `expected` and the next token.
    pub fn create_error(&self, expected: &str) -> StatementError {
        StatementError::Syntax(match self.peek() {
            Some(token) => format!("expected {expected}, found {:.40}", token.text),
            None => format!("expected {expected}, found the end of the statement"),
        })
    }

    /// Consumes `count` tokens, which must remain, and returns them.
    pub fn take(&mut self, count: usize) -> &'t [Token<'a>] {
        let (taken, remaining) = self.tokens.split_at(count);
        self.tokens = remaining;
        taken
    }
}

/// Returns whether `tokens` starts with `phrase`, a space-separated list of keywords and symbols.
fn starts_with_phrase(tokens: &[Token<'_>], phrase: &str) -> bool {
    // A parser tries many phrases at each token, and the first byte rejects nearly all of them.
    let get_initial = |text: &str| text.bytes().next().map(|byte| byte.to_ascii_uppercase());
    if tokens.first().is_none_or(|token| get_initial(token.text) != get_initial(phrase)) {
        return false;
    }
    phrase.split(' ').enumerate().all(|(index, part)| {
        tokens.get(index).is_some_and(|token| {
            matches!(token.kind, TokenKind::Word | TokenKind::Symbol)
                && token.text.eq_ignore_ascii_case(part)
        })
    })
}

/// Returns whether `tokens` has one of `phrases` outside parentheses.
pub fn contains_phrase(tokens: &[Token<'_>], phrases: &[&str]) -> bool {
    TokenReader::new(tokens).take_until(phrases).len() < tokens.len()
}

/// Splits `tokens` at the commas outside parentheses.
pub fn split_list<'t, 'a>(tokens: &'t [Token<'a>]) -> Vec<&'t [Token<'a>]> {
    let mut reader = TokenReader::new(tokens);
    let mut items = vec![reader.take_until(&[","])];
    while reader.accept(",") {
        items.push(reader.take_until(&[","]));
    }
    items
}
