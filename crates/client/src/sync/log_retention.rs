//! Keeps a download from shortening the clone's log, from which `push --recover` delivers lost commits.
//!
//! A clone takes the log of its store's mirror. That starts again with each download, so the clone adds
//! the older entries from the state that it has pinned.

use anabranch_history::Branch;
use anabranch_mirror::{MAX_GAP_COMMIT_COUNT, Mirror, Mirrors};
use anabranch_store::ChunkStore;

use super::exchange::{Exchange, StepResult};
use super::round_trip::FetchedMirror;
use crate::Result;
use crate::storage::Workspace;

impl Workspace {
    /// Returns `mirror`, which is one of `mirrors`, with the published entries that only the current
    /// branch holds.
    pub(crate) fn continue_own_log(&self, mirrors: &Mirrors, mirror: Mirror) -> Result<Mirror> {
        let Some(pinned) = find_longer_log(self, &mirror.branch) else { return Ok(mirror) };
        Ok(mirrors
            .continue_pinned_log(&mirror.branch, &pinned, get_max_gap(self))?
            .unwrap_or(mirror))
    }
}

/// Returns the most missed commits that the clone downloads in order to continue its log. One that has
/// pushed may hold the only copy of its own commits after a restore.
fn get_max_gap(workspace: &Workspace) -> u64 {
    if workspace.state.delivery.has_pushed() { u64::MAX } else { MAX_GAP_COMMIT_COUNT }
}

/// Gives the mirror of `fetched` the published entries that only the clone holds. Returns whether it
/// has released the lock, so that the branch can have new commits.
pub(super) fn retain_own_log(
    exchange: &mut Exchange,
    fetched: &mut FetchedMirror,
) -> StepResult<bool> {
    let Some(pinned) = find_longer_log(exchange.update, &fetched.mirror.branch) else {
        return Ok(false);
    };
    // Without the lock, another process can remove the pin.
    if fetched.guard.is_none() {
        fetched.guard = Some(exchange.update.stores.shared.begin_write()?);
    }
    let max_gap = get_max_gap(exchange.update);
    let continued = exchange.call_remote(|remote, stores| {
        Ok(remote.open_mirrors(stores)?.continue_pinned_log(
            &fetched.mirror.branch,
            &pinned,
            max_gap,
        )?)
    })?;
    if let Some(mirror) = continued {
        fetched.mirror = mirror;
    }
    Ok(true)
}

/// Returns the pinned state of the upstream, if it is readable and holds older history than `mirror`.
pub(super) fn find_longer_log(workspace: &Workspace, mirror: &Branch) -> Option<Branch> {
    let (stores, state) = (&workspace.stores, &workspace.state.branch);
    let is_longer = |branch: &Branch| {
        let last_index = state.progress.common_index;
        branch.holds_more_history(stores.get_nodes(), mirror, last_index).unwrap_or(false)
    };
    // Each root of a lazy clone has the whole log.
    if workspace.state.mode.is_lazy || !is_longer(workspace.get_head()) {
        return None;
    }
    let (nodes, mut pins) = (stores.mirror_store.history.get_nodes(), state.pins.clone());
    // The clone may have applied the last published entries by itself, on top of that state.
    let is_on_log = |branch: &Branch| {
        branch.contains_entry(nodes, &state.published).unwrap_or(false)
            || workspace
                .get_head()
                .contains_entry(stores.get_nodes(), &branch.get_tip())
                .unwrap_or(false)
    };
    while let Some(pin) = pins.pop() {
        let Ok(chunk) = stores.shared.get_chunk(&pin) else { continue };
        if chunk.payload().is_empty() {
            pins.extend(chunk.references());
        } else if let Ok(branch) = nodes.get_object::<Branch>(&pin)
            && is_on_log(&branch)
            && is_longer(&branch)
        {
            return Some(branch);
        }
    }
    None
}
