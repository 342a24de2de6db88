//! The SQL front end, which gives a query or a DML statement its one meaning.
//!
//! ```text
//! text ──lexer──► tokens ──parser──► syntax tree ──resolver──► resolved tree ──printer──► SQLite
//! ```
//!
//! The resolver binds each name as SQLite would, types each expression, and lowers DML to queries.
//! Whatever depends on the meaning of a statement reads or edits that [tree](Query), never the text.
//! The printer leaves SQLite no name that it could bind differently.
//!
//! | Task | Entry point |
//! |---|---|
//! | Resolve a statement | [`resolve_statement`], [`resolve_query`] |
//! | Resolve a CHECK constraint or a default | [`resolve_check`], [`resolve_constant`] |
//! | Give a query to SQLite | [`print_query`] |
//! | Find the columns that a query reads | [`find_reads`] |
//! | Find the names that denote a table or a column | [`find_occurrences`] |
//! | Parse other statements | [`tokenize`], [`TokenReader`] |

mod dialect;
mod error;
pub mod limits;
mod operators;
mod parser;
mod printer;
mod reads;
mod resolver;
mod runtime;
mod syntax;
mod text;
mod tree;
mod typing;

pub use dialect::{get_stored_role, has_equal_rows, mark_spelled, mark_translated, strip_marker};
pub use error::StatementError;
pub use operators::{
    CompoundOperator, ConflictPolicy, DmlVerb, Frame, FrameBound, FrameUnit, JoinKind, Operator,
    SortTerm, SubqueryKind,
};
pub use parser::{LOCKING_CLAUSES, cast_parameters};
pub use printer::{
    PrintedQuery, print_metered_query, print_query, print_query_with, print_unpruned_query,
};
pub use reads::{
    Clauses, ColumnReads, ResultReads, find_clause_reads, find_expression_reads, find_reads,
    find_result_reads, find_value_reads, list_queries,
};
pub use resolver::{
    Action, Catalog, Resolved, SchemaObject, ViewCache, find_occurrences, resolve_check,
    resolve_constant, resolve_default, resolve_new_check, resolve_query, resolve_statement,
    resolve_stored_check,
};
pub use runtime::*;
pub use text::{
    Lexer, Token, TokenEdits, TokenKind, TokenReader, contains_phrase, get_source_text, is_keyword,
    quote_identifier, split_list, split_statements, tokenize,
};
pub use tree::{
    Arm, Call, Column, ColumnReference, CommonTable, Expression, ExpressionKind, Item, Join,
    Mutation, NodeId, Output, Query, Select, Source, TableRows, Upsert, Window,
};
pub use typing::{Parameter, TextRole, ValueType};

type Result<T> = std::result::Result<T, StatementError>;
