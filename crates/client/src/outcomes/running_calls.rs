//! The calls of this process's sessions that can still make a claim or a request for a script.
//!
//! Such a call can wait for a lock or for a free request before the clone's state has its ticket. If its client
//! leaves meanwhile, only this list tells the client's next session that the call is an earlier one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::OutcomeId;
use crate::storage::CloneStorage;

pub(super) struct RunningCall {
    session_name: String,
    has_ended: AtomicBool,
    /// The outcomes that it has reserved.
    ids: Mutex<Vec<OutcomeId>>,
}

impl RunningCall {
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Acquire)
    }

    pub fn add_outcome(&self, id: OutcomeId) {
        self.ids.lock().push(id);
    }

    pub fn has_outcome(&self, id: OutcomeId) -> bool {
        self.ids.lock().contains(&id)
    }
}

/// The calls on one clone.
#[derive(Default)]
pub(crate) struct RunningCalls(Mutex<Vec<Arc<RunningCall>>>);

impl RunningCalls {
    pub(super) fn list_calls(&self, session_name: &str) -> Vec<Arc<RunningCall>> {
        self.0.lock().iter().filter(|it| it.session_name == session_name).cloned().collect()
    }
}

/// Ends a call of [`crate::Repository::begin_call`] when it is dropped.
pub struct CallGuard(CloneStorage, Arc<RunningCall>);

impl Drop for CallGuard {
    fn drop(&mut self) {
        let Self(storage, call) = self;
        storage.get_requester().running_call.lock().take();
        storage.get_running_calls().0.lock().retain(|it| !Arc::ptr_eq(it, call));
        call.has_ended.store(true, Ordering::Release);
    }
}

impl CloneStorage {
    /// Lists a call of this handle, if that is a session and has no other.
    pub(crate) fn begin_call(&self) -> Option<CallGuard> {
        let session_name = self.get_requester().get_session_name()?.to_owned();
        let mut running_call = self.get_requester().running_call.lock();
        if running_call.is_some() {
            return None;
        }
        let call =
            Arc::new(RunningCall { session_name, has_ended: false.into(), ids: Mutex::default() });
        *running_call = Some(Arc::clone(&call));
        self.get_running_calls().0.lock().push(Arc::clone(&call));
        Some(CallGuard(self.clone(), call))
    }
}
