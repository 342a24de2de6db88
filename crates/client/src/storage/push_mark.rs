//! The marks of commits in doubt that a clone's state itself may lack.
//!
//! Clone state 2 had its newest mark in the annotation of the state file. And a copy of a clone lacks
//! the marks that the original has made since, so every unacknowledged commit of a copy is in doubt.

use anabranch_base::{Record, decode};
use anabranch_history::Branch;
use anabranch_store::State;
use anabranch_tree::{Direction, NodeStore};

use super::{CloneState, PushProgress};
use crate::Result;

fn apply_mark(state: &mut CloneState, mark: &[u8]) -> Result<()> {
    let (progress, push_count): (PushProgress, u64) = decode("push mark", mark)?;
    state.push_count = push_count;
    state.branch.progress.copy_commits_in_doubt(&progress);
    Ok(())
}

/// Returns the state in `stored`, with its mark.
pub(super) fn decode_state(stored: &State) -> Result<CloneState> {
    let mut state = CloneState::from_record(&stored.payload)?;
    if !stored.annotation.is_empty() {
        apply_mark(&mut state, &stored.annotation)?;
    }
    Ok(state)
}

/// Marks every commit as in doubt that a lost mark may have named.
pub(super) fn restore_lost_mark(nodes: &NodeStore, state: &mut CloneState) -> Result<()> {
    // A branch gets an upstream of its own name durably, before its first push.
    if state.branch.upstream.as_ref().is_none_or(|upstream| upstream.branch != state.branch_name) {
        return Ok(());
    }
    let (head, progress) =
        (nodes.get_object::<Branch>(&state.branch.head)?, &mut state.branch.progress);
    if progress.pushed_position >= head.get_end_position() {
        return Ok(());
    }
    let first_index = head.find_first_held_index(nodes)?.max(progress.common_index + 1);
    for entry in head.read_entries(nodes, first_index..=u64::MAX, Direction::Backward)? {
        if let Some(last) = entry?.commits.last() {
            progress.mark_in_doubt([&last.commit]);
            break;
        }
    }
    Ok(())
}
