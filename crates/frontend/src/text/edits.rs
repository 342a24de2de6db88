//! Rewrites SQL text token by token, and keeps the text between the tokens.

use std::collections::BTreeMap;

use super::Token;

/// Replacement text for some tokens of a statement, by token index.
#[derive(Default)]
pub struct TokenEdits(BTreeMap<usize, String>);

impl TokenEdits {
    /// Replaces the `count` tokens from `start` with `text`.
    pub fn replace(&mut self, start: usize, count: usize, text: String) {
        self.0.insert(start, text);
        self.0.extend((start + 1..start + count).map(|index| (index, String::new())));
    }

    /// Returns the current text of `tokens[index]` for editing.
    pub fn get_text(&mut self, tokens: &[Token<'_>], index: usize) -> &mut String {
        self.0.entry(index).or_insert_with(|| tokens[index].text.to_owned())
    }

    /// Returns `source`, whose tokens are `tokens`, with the edits applied.
    pub fn apply(&self, source: &str, tokens: &[Token<'_>]) -> String {
        let mut output = String::with_capacity(source.len());
        let mut offset = tokens.first().map_or(0, |token| token.offset);
        for (&index, text) in &self.0 {
            if !text.is_empty() {
                output += &source[offset..tokens[index].offset];
                output += text;
            }
            offset = tokens[index].get_end_offset();
        }
        // A trailing line comment is dropped: it would hide text that a caller appends.
        output + &source[offset..tokens.last().map_or(0, Token::get_end_offset)]
    }
}
