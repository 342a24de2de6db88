//! The leader's single writer.
//!
//! One thread takes all waiting jobs, runs them on the speculative head, proposes their commands as
//! one Raft entry, and goes on without waiting for its commit.
//!
//! A job's result, a refusal too, is released only when its own round is committed. A round without
//! commands is proposed all the same, so every result is linearizable.

mod merge;
mod push;
mod queue;
mod round;
mod runner;

pub(crate) use self::merge::PushMerger;
pub(crate) use self::push::{
    PreparationBasis, PushOutcome, PushRequest, Rehearsal, convert_result, get_basis,
};
pub(crate) use self::queue::{JobQueue, PendingResult, Pipeline};
pub(crate) use self::round::{Reply, Round};
pub(crate) use self::runner::{MAX_PENDING_ROUND_COUNT, RoundRunner};
