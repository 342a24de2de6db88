//! SQL text as tokens.

mod edits;
mod keywords;
mod lexer;
mod reader;

pub use edits::TokenEdits;
pub use keywords::is_keyword;
pub(crate) use keywords::{KeywordClass, classify_keyword};
pub use lexer::{
    Lexer, Token, TokenKind, get_source_text, quote_identifier, split_statements, tokenize,
};
pub use reader::{TokenReader, contains_phrase, split_list};
