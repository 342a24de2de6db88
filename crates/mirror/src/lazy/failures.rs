//! Attributes failed fetches to the operations that made them.
//!
//! Code that treats an unreadable chunk as absent data would turn a failed fetch into a wrong answer.
//! So the failure is recorded where it happens, and the operation checks the record before it stores or
//! returns anything. A failure on a thread without an operation, such as a worker of a pool, counts
//! for all operations.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::thread::ThreadId;

use anabranch_base::ErrorCode;
use anabranch_store::StoreError;
use parking_lot::Mutex;

/// The failed fetches of one handle to a clone.
#[derive(Default)]
pub struct FailureLog(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    failure_count: u64,
    last_failure: Option<Failure>,
    operations: HashMap<ThreadId, Record>,
}

#[derive(Default)]
struct Record {
    /// The number of nested operations on the thread.
    depth: usize,
    first_failure: Option<Failure>,
}

#[derive(Clone)]
struct Failure(ErrorCode, String);

impl From<Failure> for StoreError {
    fn from(Failure(code, message): Failure) -> Self {
        Self::External { code, message }
    }
}

/// One call on one thread. Nested calls share their failures.
pub struct Operation<'a> {
    log: &'a FailureLog,
    not_send: PhantomData<*const ()>,
}

impl FailureLog {
    /// Attributes the failures of this thread to the result, until that is dropped.
    pub fn begin_operation(&self) -> Operation<'_> {
        self.0.lock().operations.entry(std::thread::current().id()).or_default().depth += 1;
        Operation { log: self, not_send: PhantomData }
    }

    /// Returns whether this thread is in an operation.
    pub fn has_operation(&self) -> bool {
        self.0.lock().operations.contains_key(&std::thread::current().id())
    }

    /// Returns the number of failures so far, on all threads.
    pub fn get_failure_count(&self) -> u64 {
        self.0.lock().failure_count
    }

    /// Returns the first failure of this thread's operation. Without an operation, it returns any
    /// failure since [`Self::get_failure_count`] was `earlier_count`.
    pub fn require_no_failure(&self, earlier_count: u64) -> Result<(), StoreError> {
        let contents = self.0.lock();
        let failure = match contents.operations.get(&std::thread::current().id()) {
            Some(record) => record.first_failure.as_ref(),
            None => {
                contents.last_failure.as_ref().filter(|_| contents.failure_count > earlier_count)
            }
        };
        failure.map_or(Ok(()), |failure| Err(failure.clone().into()))
    }

    /// Runs `attempt` within this thread's operation. Returns `None` if its first failed fetch was that of an
    /// expired root. The operation then continues without that failure, so the caller must discard every effect
    /// of `attempt`.
    pub fn run_unless_expired<T>(
        &self,
        attempt: impl FnOnce() -> T,
    ) -> Result<Option<T>, StoreError> {
        self.require_no_failure(u64::MAX)?;
        let value = attempt();
        let mut contents = self.0.lock();
        let expiry = (contents.operations.get_mut(&std::thread::current().id()))
            .and_then(|record| record.first_failure.take_if(|it| it.0 == ErrorCode::RootExpired));
        Ok(expiry.is_none().then_some(value))
    }

    pub(super) fn record_failure(&self, error: &StoreError) {
        let (mut contents, thread) = (self.0.lock(), std::thread::current().id());
        let failure = Failure(error.get_code(), error.to_string());
        let is_attributed = contents.operations.contains_key(&thread);
        for (_, record) in
            contents.operations.iter_mut().filter(|it| !is_attributed || *it.0 == thread)
        {
            record.first_failure.get_or_insert_with(|| failure.clone());
        }
        contents.failure_count += 1;
        contents.last_failure = Some(failure);
    }
}

impl Operation<'_> {
    /// Ends the operation, and returns its first failure.
    pub fn finish(self) -> Result<(), StoreError> {
        self.log.require_no_failure(u64::MAX)
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let (operations, thread) = (&mut self.log.0.lock().operations, std::thread::current().id());
        if let Some(record) = operations.get_mut(&thread) {
            record.depth -= 1;
            if record.depth == 0 {
                operations.remove(&thread);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail_on_other_thread(log: &FailureLog, has_operation: bool) {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let operation = has_operation.then(|| log.begin_operation());
                log.record_failure(&StoreError::Cancelled);
                assert!(operation.is_none_or(|it| it.finish().is_err()));
            });
        });
    }

    #[test]
    fn failure_of_a_worker_fails_the_operation_and_that_of_another_operation_does_not() {
        let log = FailureLog::default();
        let operation = log.begin_operation();
        fail_on_other_thread(&log, true);
        assert!(log.begin_operation().finish().is_ok());
        fail_on_other_thread(&log, false);
        assert_eq!(operation.finish().unwrap_err().get_code(), ErrorCode::Cancelled);
        assert!(log.begin_operation().finish().is_ok());
    }

    #[test]
    fn caller_without_an_operation_sees_every_later_failure() {
        let log = FailureLog::default();
        fail_on_other_thread(&log, true);
        assert!(log.require_no_failure(0).is_err());
        assert!(log.require_no_failure(log.get_failure_count()).is_ok());
    }
}
