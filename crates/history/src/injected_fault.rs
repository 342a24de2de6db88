//! A deliberately wrong replay, which shows that a checker detects one although the store repairs it.
//!
//! This module exists only with the cargo feature `injected-faults`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anabranch_table::{RowChange, TableId};
use anabranch_tree::{DeltaScope, NodeStore};

/// With `ANABRANCH_INJECTED_FAULT=wrong-delta`, omits one update from the tails that this process writes.
pub(crate) fn drop_update(
    nodes: &NodeStore,
    mut table_changes: Vec<(TableId, Vec<RowChange>)>,
) -> Vec<(TableId, Vec<RowChange>)> {
    static IS_PENDING: LazyLock<AtomicBool> = LazyLock::new(|| {
        std::env::var("ANABRANCH_INJECTED_FAULT").is_ok_and(|name| name == "wrong-delta").into()
    });
    if nodes.get_delta_scope() == Some(DeltaScope::Shared) {
        for (_, changes) in &mut table_changes {
            changes.retain(|change| {
                let is_update = change.before.is_some() && change.after.is_some();
                !(is_update && IS_PENDING.swap(false, Ordering::Relaxed))
            });
        }
    }
    table_changes
}
