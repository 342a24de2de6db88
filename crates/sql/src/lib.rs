//! Queries and DML over a [`Snapshot`](anabranch_table::Snapshot).
//!
//! SQLite plans and runs queries over read-only virtual tables. A DML statement is rewritten as a
//! query, and its rows are written in Rust, where defaults, keys and constraints are enforced.
//!
//! | Task | Entry point |
//! |---|---|
//! | Split and classify a script | [`parse_statements`] |
//! | Run a user's statement | [`Engine`], [`Transaction`] |
//! | Run a migration's query | [`DeterministicEngine`], [`Dml`] |
//! | Evaluate defaults and CHECK constraints | [`evaluate_constant`], [`find_check_violations`] |
//! | Parse other statements | [`tokenize`], [`TokenReader`] |

mod description;
mod deterministic;
mod dml;
mod engine;
mod error;
mod evaluator;
mod extension;
mod inference;
pub mod limits;
mod optimizer;
mod range_set;
mod read_log;
mod read_set;
mod result;
mod scan;
mod sqlite;
mod syntax;
mod transaction;
mod violation;

pub use deterministic::{DeterministicEngine, QueryInfo, QueryLimits, RowSelection, SourceRows};
pub use dml::Selection;
pub use engine::{Engine, InterruptHandle, describe_views};
pub use error::SqlError;
pub use evaluator::{CheckEvaluator, evaluate_constant, find_check_violations};
pub use extension::{ExternalFunction, ExternalRows, ExternalTable};
pub use range_set::{MAX_RANGE_COUNT, RangeSet};
pub use read_log::{ReadColumns, ReadLog};
pub use read_set::{ReadSet, Scan, TableReads};
pub use result::{Description, Outcome, ResultColumn, ResultSet, RowSink};
pub use scan::{KEY_COLUMN, SOURCE_TABLE};
pub use sqlite::DETERMINISTIC_FUNCTIONS;
pub use syntax::{
    Assignment, ConflictPolicy, Dml, DmlAction, DmlVerb, InsertSource, Statement, StatementKind,
    Token, TokenEdits, TokenKind, TokenReader, Upsert, contains_phrase, get_source_text,
    parse_statements, quote_identifier, split_list, split_statements, tokenize, translate_dialect,
};
pub use transaction::Transaction;
