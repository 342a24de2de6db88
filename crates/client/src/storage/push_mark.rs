//! The marks of commits in doubt that a clone's state itself may lack.
//!
//! A push may write its mark to the annotation of the state file, which is not synced. Wherever that
//! mark may be lost, and in a copy, every unacknowledged commit is in doubt. See
//! `journal/decisions/deferred-push-mark.md`.

use anabranch_base::Record;
use anabranch_history::Branch;
use anabranch_store::{MAX_ANNOTATION_LENGTH, State, StateFile};
use anabranch_tree::{Direction, NodeStore};

use super::CloneState;
use crate::Result;

/// Returns the state in `stored`, with its mark.
pub(super) fn decode_state(stored: &State) -> Result<CloneState> {
    let mut state = CloneState::from_record(&stored.payload)?;
    state.delivery.apply_annotation(&mut state.branch.progress, &stored.annotation)?;
    Ok(state)
}

/// Returns the annotation that turns `saved`, a loaded state, into `marked`, if it has only gained marks
/// that [`restore_lost_mark`] would restore.
pub(super) fn encode_annotation(saved: &CloneState, marked: &CloneState) -> Option<Vec<u8>> {
    let (mark, mut annotated) =
        (marked.delivery.encode_mark(&marked.branch.progress), saved.clone());
    annotated.delivery.apply_annotation(&mut annotated.branch.progress, &mark).ok()?;
    let is_possible = saved.delivery.permits_annotation() && has_own_upstream(saved);
    (is_possible && annotated == *marked && mark.len() <= MAX_ANNOTATION_LENGTH).then_some(mark)
}

/// Makes `state`, which was read from `state_file`, independent of an annotation that may be lost.
pub(super) fn restore_lost_mark(
    nodes: &NodeStore,
    state_file: &StateFile,
    state: &mut CloneState,
) -> Result<()> {
    if state.delivery.is_mark_lost(|| state_file.get_mount_id()) {
        mark_all_in_doubt(nodes, state)?;
        state.delivery.record_restored_mark(&state.branch.progress);
    }
    Ok(())
}

/// A branch gets an upstream of its own name durably, before its first push.
fn has_own_upstream(state: &CloneState) -> bool {
    state.branch.upstream.as_ref().is_some_and(|upstream| upstream.branch == state.branch_name)
}

/// Marks every commit as in doubt that an unknown push may have sent.
pub(super) fn mark_all_in_doubt(nodes: &NodeStore, state: &mut CloneState) -> Result<()> {
    if !has_own_upstream(state) {
        return Ok(());
    }
    let (head, progress) =
        (nodes.get_object::<Branch>(&state.branch.head)?, &mut state.branch.progress);
    if progress.pushed_position >= head.get_end_position() {
        return Ok(());
    }
    // A lazy clone holds the whole log, but has retained only its end, and may be offline.
    let first_held_index = if state.mode.is_lazy { 1 } else { head.find_first_held_index(nodes)? };
    let first_index = first_held_index.max(progress.common_index + 1);
    for entry in head.read_entries(nodes, first_index..=u64::MAX, Direction::Backward)? {
        if let Some(last) = entry?.commits.last() {
            progress.mark_in_doubt([&last.commit]);
            break;
        }
    }
    Ok(())
}
