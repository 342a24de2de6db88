//! The replicated application, a list of numbers, and the safety properties that it checks.

use std::sync::Arc;

use anabranch_base::{decode, encode};
use bytes::Bytes;
use parking_lot::Mutex;

use super::platform::draw_random;
use crate::{ApplicationError, CheckpointWriter, Peer, StateMachine};

/// The values of one leadership are consecutive, and start at a multiple of this.
pub const VALUES_PER_LEADERSHIP: u64 = 10_000;

/// The log index of a proposal, and its number.
pub type Value = (u64, u64);

#[derive(Default)]
pub struct Checker {
    /// The longest list that any node has applied.
    history: Vec<Value>,
    /// The length of the longest list that a client has seen, by an acknowledgement or a read.
    pub observed_length: usize,
    /// Set by a fault after which the manual no longer promises a single history.
    pub may_diverge: bool,
}

impl Checker {
    /// `required_length` is the value that `observed_length` had when the request started.
    pub fn record_response(&mut self, length: usize, required_length: usize) {
        assert!(
            self.may_diverge || length >= required_length,
            "safety: a response covers {length} values, but {required_length} were acknowledged"
        );
        self.observed_length = self.observed_length.max(length);
    }
}

/// Extends `longest` by `values[start..]`. Returns the first index at which the two differ.
fn merge_values(longest: &mut Vec<Value>, values: &[Value], start: usize) -> Option<usize> {
    let difference = (start..values.len().min(longest.len())).find(|&i| longest[i] != values[i]);
    longest.extend(values.iter().skip(longest.len()));
    difference
}

pub struct ListApplication {
    pub values: Mutex<Vec<Value>>,
    /// The longest list that has been applied from this machine's disk.
    pub committed_values: Arc<Mutex<Vec<Value>>>,
    pub checker: Arc<Mutex<Checker>>,
}

impl ListApplication {
    fn check_values(&self, values: &[Value], start: usize) {
        let mut checker = self.checker.lock();
        if !checker.may_diverge {
            let index = merge_values(&mut checker.history, values, start);
            assert_eq!(index, None, "safety: two nodes applied different values");
        }
        let index = merge_values(&mut self.committed_values.lock(), values, start);
        assert_eq!(index, None, "safety: a node erased a committed value");
    }

    fn simulate_fetch() -> Result<(), ApplicationError> {
        match draw_random(0..20) {
            0 => Err(ApplicationError::Transient("the simulated fetch failed".into())),
            _ => Ok(()),
        }
    }
}

impl StateMachine for ListApplication {
    fn apply(&self, proposals: &[(u64, &Bytes)]) -> Result<usize, ApplicationError> {
        let count = 1 + draw_random(0..proposals.len() as u64) as usize;
        let mut values = self.values.lock();
        for &(index, payload) in &proposals[..count] {
            let value: u64 = decode("value", payload).unwrap();
            assert!(
                value.is_multiple_of(VALUES_PER_LEADERSHIP)
                    || values.last().is_some_and(|last| last.1 == value - 1),
                "safety: value {value} does not follow the previous proposal of its leadership"
            );
            values.push((index, value));
        }
        self.check_values(&values, values.len() - count);
        Ok(count)
    }

    fn try_apply(&self, index: u64, payload: &Bytes) -> bool {
        draw_random(0..2) == 0 && self.apply(&[(index, payload)]).is_ok()
    }

    fn capture_checkpoint(&self) -> CheckpointWriter {
        let manifest = encode(&*self.values.lock());
        Box::new(|| Ok(manifest.into()))
    }

    fn restore_checkpoint(&self, manifest: Option<&Bytes>) -> Result<(), ApplicationError> {
        let values = manifest.map_or(Vec::new(), |bytes| decode("values", bytes).unwrap());
        self.check_values(&values, 0);
        *self.values.lock() = values;
        Ok(())
    }

    fn fetch_checkpoint(&self, _: &Bytes, _: &Peer) -> Result<(), ApplicationError> {
        Self::simulate_fetch()
    }

    fn fetch_dependencies(&self, _: &Bytes, _: &Peer) -> Result<(), ApplicationError> {
        Self::simulate_fetch()
    }

    fn handle_peer_call(&self, request: Bytes) -> Bytes {
        request
    }
}
