//! The errors of this crate.

/// The reason why a statement is refused before it runs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    /// The text is not SQL.
    #[error("syntax error: {0}")]
    Syntax(String),
    /// No table or view has this name.
    #[error("no such table: {0}")]
    UnknownTable(String),
    /// No column in scope has this name.
    #[error("no such column: {0}")]
    UnknownColumn(String),
    /// The statement uses a feature that the dialect lacks.
    #[error("{0} is not supported")]
    Unsupported(String),
    /// The statement is well-formed but has no meaning, for example with an ambiguous column.
    #[error("{0}")]
    Invalid(String),
    /// One of the [`limits`](crate::limits) is exceeded.
    #[error("{0}")]
    Limit(String),
}
