//! Blocking work, and the signal that cancels it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_base::ErrorCode;

use crate::error::{Result, ServerError};

/// The stack that the SQL front end assumes. Scripts and traces run statements.
pub(crate) const SQL_STACK_BYTES: usize = 8 << 20;

/// Turns a panic into an error, so that one database cannot stop a thread that others depend on.
pub(crate) fn catch_panic<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        Err(ServerError::refuse(ErrorCode::Internal, "the node failed; its log has the cause"))
    })
}

/// Runs `work`, which may read the disk, off the threads that serve connections. It runs to its
/// end even if the returned future is dropped.
pub(crate) async fn run_blocking<Input: Send + Sync + 'static, T: Send + 'static>(
    input: &Arc<Input>,
    work: impl FnOnce(&Input) -> Result<T> + Send + 'static,
) -> Result<T> {
    let input = Arc::clone(input);
    tokio::task::spawn_blocking(move || work(&input)).await?
}

/// Is set when the node begins to shut down. Clones share the flag.
#[derive(Clone, Default)]
pub(crate) struct StopSignal(Arc<AtomicBool>);

impl StopSignal {
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
