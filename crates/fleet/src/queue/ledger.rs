//! What the agents of the queue have been told.

use parking_lot::{Condvar, Mutex};

use super::check::Claim;

pub struct Ledger {
    state: Mutex<State>,
    limit_removal: Condvar,
}

#[derive(Default)]
struct State {
    claims: Vec<Claim>,
    failed_attempt_count: u64,
    /// An agent that adds a claim beyond this number waits until the limit is removed.
    claim_limit: Option<usize>,
}

impl Ledger {
    pub fn new(claim_limit: Option<usize>) -> Self {
        Self {
            state: State { claim_limit, ..State::default() }.into(),
            limit_removal: Condvar::new(),
        }
    }

    pub fn add_claim(&self, claim: Claim) {
        let mut state = self.state.lock();
        state.claims.push(claim);
        let is_beyond_limit =
            |it: &mut State| it.claim_limit.is_some_and(|limit| it.claims.len() > limit);
        self.limit_removal.wait_while(&mut state, is_beyond_limit);
    }

    pub fn add_failed_attempt(&self) {
        self.state.lock().failed_attempt_count += 1;
    }

    pub fn remove_claim_limit(&self) {
        self.state.lock().claim_limit = None;
        self.limit_removal.notify_all();
    }

    pub fn get_claim_count(&self) -> usize {
        self.state.lock().claims.len()
    }

    pub fn get_failed_attempt_count(&self) -> u64 {
        self.state.lock().failed_attempt_count
    }

    pub fn list_claims(&self) -> Vec<Claim> {
        self.state.lock().claims.clone()
    }
}
