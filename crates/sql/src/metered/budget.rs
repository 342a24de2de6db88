//! The work that the script on this thread may still do. Without a script, every charge is free.

use std::cell::Cell;
use std::time::Duration;

use anabranch_table::Value;
use rusqlite::ffi;
use rustix::time::{ClockId, clock_gettime};

use crate::SqlError;

/// The budget of one script.
const UNIT_COUNT: u64 = 1_000_000;
/// Instructions that only compare or measure long values allocate nothing, so the count alone bounds
/// them too loosely. No script of short values reaches this within its count, even in a debug build.
pub const MAX_SCRIPT_PROCESSOR_TIME: Duration =
    Duration::from_millis(if cfg!(debug_assertions) { 200 } else { 50 });

const READ_ROW_UNIT_COUNT: u64 = 16;
const LOOKUP_UNIT_COUNT: u64 = 100;
/// It covers the merge and the replication of the row, and allows fewer than 1,000 rows.
const WRITTEN_ROW_UNIT_COUNT: u64 = 1000;
const BYTES_PER_UNIT: u64 = 8;
/// The size of a stored row is not the script's work, so this many times the largest one that it meets is
/// free. An update of a row that a subquery selects reads or copies it up to five times.
const FREE_ROW_COPY_COUNT: usize = 8;

/// The length of a text or blob that an expression reads or computes.
pub(crate) const MAX_VALUE_BYTES: usize = 256 << 10;
/// The number of nodes that expanding views, common table expressions and aliases may add.
pub(crate) const MAX_EXPANDED_NODE_COUNT: usize = 8192;

#[derive(Clone, Copy)]
struct Budget {
    /// `None` once a charge has failed.
    remaining_count: Option<u64>,
    /// The thread's processor time at which the script fails.
    deadline: Duration,
    /// The size of the largest stored row so far, and what remains of its [`FREE_ROW_COPY_COUNT`] copies.
    max_row_bytes: usize,
    free_row_bytes: usize,
    /// Whether SQLite gets no more memory once a charge has failed.
    fails_allocations: bool,
    /// The connection of the running statement, or null.
    connection: *mut ffi::sqlite3,
}

thread_local! {
    static BUDGET: Cell<Option<Budget>> = const { Cell::new(None) };
}

/// Applies `edit` to the budget, if there is one, and returns its result.
#[inline]
fn edit_budget<T>(edit: impl FnOnce(&mut Budget) -> T) -> Option<T> {
    let mut budget = BUDGET.get()?;
    let result = edit(&mut budget);
    BUDGET.set(Some(budget));
    Some(result)
}

/// Calls a function when it is dropped, also during a panic.
struct Cleanup<F: FnMut()>(F);

impl<F: FnMut()> Drop for Cleanup<F> {
    fn drop(&mut self) {
        self.0();
    }
}

fn get_processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cold]
fn create_budget_error() -> SqlError {
    SqlError::Limit("the script needs more work than the remote allows".into())
}

/// Runs `body` with a full budget. Beyond it, the result is [`SqlError::Limit`], whichever error the
/// failed charge has caused.
pub(super) fn run_with_budget<T>(
    body: impl FnOnce() -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    BUDGET.set(Some(Budget {
        remaining_count: Some(UNIT_COUNT),
        deadline: get_processor_time() + MAX_SCRIPT_PROCESSOR_TIME,
        max_row_bytes: 0,
        free_row_bytes: 0,
        fails_allocations: false,
        connection: std::ptr::null_mut(),
    }));
    let _cleanup = Cleanup(|| BUDGET.set(None));
    let result = body();
    charge_work(0).and(result)
}

pub(crate) fn is_metered() -> bool {
    BUDGET.get().is_some()
}

#[inline]
pub(super) fn charge_work(unit_count: u64) -> Result<(), SqlError> {
    let remaining_count = edit_budget(|budget| {
        budget.remaining_count = budget.remaining_count.and_then(|it| it.checked_sub(unit_count));
        budget.remaining_count
    });
    if remaining_count == Some(None) { Err(create_budget_error()) } else { Ok(()) }
}

pub(super) fn charge_bytes(byte_count: usize) -> Result<(), SqlError> {
    charge_work(byte_count as u64 / BYTES_PER_UNIT)
}

/// Charges `unit_count`, and one read or copy of a stored row with `byte_count` bytes.
#[inline]
fn charge_stored_row(unit_count: u64, byte_count: usize) -> Result<(), SqlError> {
    let charged_bytes = edit_budget(|budget| {
        if byte_count > budget.max_row_bytes {
            let added_bytes = FREE_ROW_COPY_COUNT * (byte_count - budget.max_row_bytes);
            let added_budgets = added_bytes as f64 / (BYTES_PER_UNIT * UNIT_COUNT) as f64;
            budget.deadline += MAX_SCRIPT_PROCESSOR_TIME.mul_f64(added_budgets);
            budget.free_row_bytes += added_bytes;
            budget.max_row_bytes = byte_count;
        }
        let free_bytes = budget.free_row_bytes.min(byte_count);
        budget.free_row_bytes -= free_bytes;
        (byte_count - free_bytes) as u64
    });
    charged_bytes.map_or(Ok(()), |count| charge_work(unit_count + count / BYTES_PER_UNIT))
}

/// Also checks the processor time.
pub(crate) fn charge_instructions(instruction_count: u64) -> Result<(), SqlError> {
    let is_late = BUDGET.get().is_some_and(|budget| get_processor_time() > budget.deadline);
    charge_work(if is_late { u64::MAX } else { instruction_count })
}

#[inline]
pub(crate) fn charge_read_row(byte_count: usize) -> Result<(), SqlError> {
    charge_stored_row(READ_ROW_UNIT_COUNT, byte_count)
}

/// Charges a search of a tree that has found a row with `byte_count` bytes.
#[inline]
pub(crate) fn charge_lookup(byte_count: usize) -> Result<(), SqlError> {
    charge_stored_row(LOOKUP_UNIT_COUNT, byte_count)
}

/// Like [`charge_lookup`], for a row that has been decoded.
pub(crate) fn charge_fetched_row(row: Option<&[Value]>) -> Result<(), SqlError> {
    let cells = row.filter(|_| is_metered()).unwrap_or_default();
    charge_lookup(cells.iter().map(Value::estimate_size).sum())
}

/// Every node and every clone stores the changed cells of a written row, so they cost more than memory.
/// The commit omits the `unchanged_byte_count` of the `byte_count` bytes, which are only copied.
pub(crate) fn charge_written_row(
    byte_count: usize,
    unchanged_byte_count: usize,
) -> Result<(), SqlError> {
    // The count covers the old and the new row.
    (0..2).try_for_each(|_| charge_stored_row(0, unchanged_byte_count / 2))?;
    charge_work(WRITTEN_ROW_UNIT_COUNT + byte_count.saturating_sub(unchanged_byte_count) as u64)
}

pub(crate) fn charge_lookups(row_count: usize) -> Result<(), SqlError> {
    charge_work(LOOKUP_UNIT_COUNT * row_count as u64)
}

/// Returns a number of rows whose lookups exceed the budget.
pub(crate) fn get_row_limit() -> usize {
    let Some(budget) = BUDGET.get() else { return usize::MAX };
    (budget.remaining_count.unwrap_or(0) / LOOKUP_UNIT_COUNT) as usize + 1
}

/// Runs `body`, in which an allocation of SQLite beyond the budget fails if `should_fail`.
///
/// Only that ends the preparation of a statement. While one runs, no allocation may fail, because
/// rusqlite panics on a value that SQLite cannot convert.
pub(crate) fn with_failing_allocations<T>(should_fail: bool, body: impl FnOnce() -> T) -> T {
    let replace = |value| edit_budget(|it| std::mem::replace(&mut it.fails_allocations, value));
    let previous = replace(should_fail).unwrap_or_default();
    let _cleanup = Cleanup(|| _ = replace(previous));
    body()
}

/// Until the result is dropped, an allocation beyond the budget ends the statement of `connection`.
pub(crate) fn watch_connection(connection: &rusqlite::Connection) -> impl Drop {
    let set_connection = |handle| _ = edit_budget(|budget| budget.connection = handle);
    // SAFETY: The result borrows the connection, and removes its handle when it is dropped.
    set_connection(unsafe { connection.handle() });
    Cleanup(move || set_connection(std::ptr::null_mut()))
}

/// Charges an allocation of SQLite, and returns whether it may proceed.
#[inline]
pub(super) fn charge_allocation(byte_count: usize) -> bool {
    let unit_count = byte_count as u64 / BYTES_PER_UNIT;
    let is_allowed = edit_budget(|budget| {
        budget.remaining_count = budget.remaining_count.and_then(|it| it.checked_sub(unit_count));
        if budget.remaining_count.is_none() && !budget.connection.is_null() {
            // SQLite calls its progress handler only in loops. Without this, one long expression
            // could compute any number of long values first.
            // SAFETY: The connection is open and used by this thread. The call sets one field.
            unsafe { ffi::sqlite3_limit(budget.connection, ffi::SQLITE_LIMIT_LENGTH, 0) };
        }
        budget.remaining_count.is_some() || !budget.fails_allocations
    });
    is_allowed.unwrap_or(true)
}
