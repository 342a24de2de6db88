//! What a clone's lease tells the collectors of other clones about the caches that it needs.
//!
//! The payload is the clone's version, followed by the keys of its upstreams' mirrors. Earlier releases
//! wrote only the version, so the upstreams of such a clone are unknown.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_base::{Record, decode, encode};
use anabranch_mirror::MirrorKey;
use anabranch_table::SchemaVersion;
use anabranch_tree::NodeStore;

use super::registration::get_leased_version;
use super::{CloneState, CloneStorage, SavedBranches, Stores};
use crate::Result;

type LeasePayload = (Option<SchemaVersion>, BTreeSet<MirrorKey>);

/// Returns the payload of the lease of a clone with `state`.
pub(super) fn encode_lease_payload(nodes: &NodeStore, state: &CloneState) -> Vec<u8> {
    let version = get_leased_version(state);
    find_upstream_keys(nodes, state)
        .map_or_else(|| encode(&version), |keys| encode(&(version, keys)))
}

/// Returns whether two states of a clone may differ in their upstreams. It reads no chunk.
pub(super) fn may_differ_in_upstreams(left: &CloneState, right: &CloneState) -> bool {
    let [left_ids, right_ids] = [left, right]
        .map(|state| state.remotes.iter().map(|(name, config)| (name, config.database_id)));
    left.branch.upstream != right.branch.upstream
        || left.saved_branches != right.saved_branches
        || left_ids.ne(right_ids)
}

/// Returns the keys of the upstreams of all branches of `state`, unless its branch list is unreadable.
fn find_upstream_keys(nodes: &NodeStore, state: &CloneState) -> Option<BTreeSet<MirrorKey>> {
    let saved = state.saved_branches.map(|(object, _)| nodes.get_object(&object));
    let SavedBranches(saved) = saved.transpose().ok()?.unwrap_or_default();
    let upstreams = saved.values().chain([&state.branch]).filter_map(|it| it.upstream.as_ref());
    let keys = upstreams.filter_map(|upstream| {
        Some(MirrorKey::new(state.remotes.get(&upstream.remote)?.database_id?, &upstream.branch))
    });
    Some(keys.collect())
}

/// Returns the keys of the upstreams of all clones of the store, or `None` if those of any are unknown.
/// `stores` are handles of the clone `storage`.
pub(crate) fn find_store_upstreams(
    storage: &CloneStorage,
    stores: &Stores,
    lease_timeout: Duration,
) -> Result<Option<BTreeSet<MirrorKey>>> {
    // The clone's own branch list can be in its state file.
    stores.chunks.load_state(&*storage.get_cache().read_state()?)?;
    let states = stores.shared.read_pinned_payloads()?;
    if states.len() < stores.shared.list_pins()?.iter().filter(|pin| pin.is_alive).count() {
        return Ok(None);
    }
    let pinned = states.into_iter().map(|payload| {
        find_upstream_keys(stores.get_nodes(), &CloneState::from_record(&payload).ok()?)
    });
    let leased = (stores.shared.read_lease_payloads(lease_timeout)?.into_iter())
        .map(|payload| Some(decode::<LeasePayload>("lease payload", &payload?).ok()?.1));
    let keys: Option<Vec<_>> = pinned.chain(leased).collect();
    Ok(keys.map(|keys| keys.into_iter().flatten().collect()))
}
