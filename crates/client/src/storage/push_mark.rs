//! Records without a sync that commits are about to be pushed.
//!
//! The mark is the annotation of the state file. It survives the death of a process, and the next
//! state includes it. A power loss can drop it, and a copy of the clone can lack it. In those cases
//! the clone is registered again, and every unacknowledged commit is then in doubt.

use anabranch_base::{Record, decode, encode};
use anabranch_history::Branch;
use anabranch_store::{MAX_ANNOTATION_LENGTH, State};
use anabranch_tree::{Direction, NodeStore};

use super::{CloneState, PushProgress};
use crate::Result;

/// Returns the annotation that turns `saved` into `state`, unless they differ in more than a mark.
pub(super) fn encode_mark(saved: &CloneState, state: &CloneState) -> Result<Option<Vec<u8>>> {
    let (mark, mut marked) = (encode(&(&state.branch.progress, state.push_count)), saved.clone());
    apply_mark(&mut marked, &mark)?;
    Ok((marked == *state && mark.len() <= MAX_ANNOTATION_LENGTH).then_some(mark))
}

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
