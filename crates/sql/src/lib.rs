//! Queries and DML over a [`Snapshot`](anabranch_table::Snapshot).
//!
//! SQLite plans and runs queries over read-only virtual tables. The front end resolves each statement
//! and lowers DML to a query, whose rows are written in Rust, where keys and constraints are enforced.
//!
//! | Task | Entry point |
//! |---|---|
//! | Split and classify a script | [`parse_statements`] |
//! | Run a user's statement | [`Engine`], [`Transaction`] |
//! | Run a client's script on a server | [`ScriptEngine`] |
//! | Run a migration's query | [`DeterministicEngine`] |
//! | Evaluate defaults and CHECK constraints | [`evaluate_constant`], [`find_check_violations`] |
//! | Parse other statements | [`tokenize`], [`TokenReader`] |

mod ambiguity;
mod deterministic;
mod divided_edits;
mod dml;
mod engine;
mod error;
mod evaluator;
mod extended;
mod extension;
pub mod limits;
mod metered;
mod numbered_tables;
mod operation_log;
mod optimizer;
mod range_set;
mod read_log;
mod read_set;
mod recent_deletes;
mod result;
mod scan;
mod session;
mod sqlite;
mod statement;
mod transaction;
mod violation;

pub use ambiguity::ParameterAmbiguity;
pub use anabranch_frontend::{
    ARRAY_CONSTRUCTOR, ConflictPolicy, DmlVerb, KEY_COLUMN, SOURCE_TABLE, SUBSCRIPT_FUNCTION,
    StatementError, Token, TokenEdits, TokenKind, TokenReader, contains_phrase, get_source_text,
    is_keyword, quote_identifier, split_list, split_statements, strip_marker, tokenize,
};
pub use deterministic::{DeterministicEngine, QueryInfo, QueryLimits, RowSelection, SourceRows};
pub use divided_edits::{DividedEdits, EditStart, FinishedPart};
pub use dml::SequenceLog;
pub use engine::{Engine, InterruptHandle, describe_views, require_synced_table};
pub use error::SqlError;
pub use evaluator::{
    CheckEvaluator, estimate_check_cost, evaluate_constant, evaluate_expression,
    find_check_violations,
};
pub use extended::{Array, ExtendedType, Interval};
pub use extension::{ExternalFunction, ExternalRows, ExternalTable, UsedColumns};
pub use metered::{
    MAX_SCRIPT_PROCESSOR_TIME, Script, ScriptEngine, ScriptFailure, ScriptOutput, ScriptStatement,
};
pub use numbered_tables::NumberedTables;
pub use operation_log::{LinkedCells, OperationLog, OperationRecorder, RowSource};
pub use range_set::{MAX_RANGE_COUNT, RangeSet};
pub use read_log::{ReadColumns, ReadLog};
pub use read_set::{ReadSet, Scan, TableReads};
pub use recent_deletes::RecentDeletes;
pub use result::{Description, Outcome, ResultColumn, ResultSet, RowSink};
pub use sqlite::{DETERMINISTIC_FUNCTIONS, require_pinned_sqlite};
pub use statement::{Statement, StatementKind, parse_statements};
pub use transaction::{Transaction, UnchangedRows};
