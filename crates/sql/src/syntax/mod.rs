//! The text rewriting that the migration compiler uses.

mod dialect;
mod dml;
mod edits;
mod rewrite;

use anabranch_frontend::{
    Token, TokenKind, TokenReader, contains_phrase, get_source_text, quote_identifier, split_list,
    tokenize,
};
pub use dialect::translate_dialect;
pub use dml::{Assignment, Dml, DmlAction, InsertSource, Upsert};
pub use edits::TokenEdits;
pub use rewrite::Selection;

use crate::statement;
