//! Limits on one statement, which bound the stack, time and memory that its tree takes.

use crate::{Result, StatementError};

/// The depth of nested parentheses, and of queries inside one another through subqueries, views and
/// common table expressions.
pub const MAX_NESTING_DEPTH: usize = 200;
/// The depth of an expression, including that of the expressions in its subqueries.
pub const MAX_EXPRESSION_DEPTH: usize = 1000;
/// The largest parameter number.
pub const MAX_PARAMETER_COUNT: usize = 32_766;
/// The number of items in a FROM clause.
pub const MAX_JOIN_ITEM_COUNT: usize = 64;
/// The number of arms of a compound query.
pub const MAX_ARM_COUNT: usize = 500;
/// The number of result columns, and the length of most other lists. Rows and `IN` lists are exempt.
pub const MAX_LIST_LENGTH: usize = 2000;
/// The number of nodes that expanding views, common table expressions, aliases, windows and `*` may
/// add to a statement.
pub const MAX_EXPANDED_NODE_COUNT: usize = 2_000_000;
/// A long literal counts as one further node for each part of this length.
pub(crate) const LITERAL_BYTES_PER_NODE: usize = 64;

/// Fails if `value`, which is the `quantity` of a statement, is greater than `limit`.
pub(crate) fn check_limit(quantity: &str, value: usize, limit: usize) -> Result<()> {
    if value <= limit { Ok(()) } else { Err(create_limit_error(quantity, limit)) }
}

#[cold]
fn create_limit_error(quantity: &str, limit: usize) -> StatementError {
    StatementError::Limit(format!("the {quantity} exceeds the limit of {limit}"))
}

/// Runs `body` with enough stack for SQLite to prepare and run any statement within the limits, or to
/// match its longest pattern, whatever the size of the thread's own stack.
pub fn run_with_large_stack<T>(body: impl FnOnce() -> T) -> T {
    const MIN_FREE_BYTES: usize = 16 << 20;
    const SEGMENT_BYTES: usize = 24 << 20;
    stacker::maybe_grow(MIN_FREE_BYTES, SEGMENT_BYTES, body)
}

/// Runs `recurse`, which is `depth` levels deep, on a new stack segment if little stack is left.
///
/// An unoptimized build needs several MiB for a statement at the limits. Shallow statements skip the
/// check, because finding the bounds of the main thread's stack reads `/proc`.
pub(crate) fn run_with_stack<T>(depth: usize, recurse: impl FnOnce() -> T) -> T {
    const UNCHECKED_DEPTH: usize = 16;
    /// Enough to copy or drop the deepest expression.
    const MIN_FREE_BYTES: usize = 1 << 20;
    const SEGMENT_BYTES: usize = 4 << 20;
    if depth < UNCHECKED_DEPTH {
        recurse()
    } else {
        stacker::maybe_grow(MIN_FREE_BYTES, SEGMENT_BYTES, recurse)
    }
}
