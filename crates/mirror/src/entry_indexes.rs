//! Keeps an index of the entries that precede an upgrade, under which every clone with pending work merges it.

use anabranch_history::EntryIndex;
use anabranch_migrate::Plan;
use anabranch_store::BulkPriority;
use anabranch_table::{ChainHash, SchemaVersion};

use crate::run_cache::get_entry_index_prefix;
use crate::upgrade_builder::require_free_space;
use crate::{MirrorKey, MirrorStore, Mirrors, Result, VersionRange};

/// More than the largest index takes.
const REQUIRED_FREE_BYTES: u64 = 128 << 20;

/// Two databases or branches can stage the same migration, so the name includes `key`.
fn format_index_name(key: &MirrorKey, version: SchemaVersion, chain_hash: &ChainHash) -> String {
    format!("{}{}{version}", get_entry_index_prefix(chain_hash), key.0)
}

/// Returns the index for the upgrade of the branch `key` to `version` with `chain_hash`, if the store has a
/// readable one.
pub fn read_entry_index(
    store: &MirrorStore,
    key: &MirrorKey,
    version: SchemaVersion,
    chain_hash: &ChainHash,
) -> Option<EntryIndex> {
    let name = format_index_name(key, version, chain_hash);
    store.history.get_nodes().get_object(&store.chunks.read_reference(&name).ok()??).ok()
}

/// Brings the index for `plan` to the last entry of the mirror of its input version. No command waits for that.
pub(crate) fn extend_entry_index(mirrors: &Mirrors, plan: &Plan) -> Result<()> {
    let (store, schema) = (mirrors.get_store(), plan.schema());
    let _guard = store.chunks.begin_write()?;
    let range = VersionRange::from_version(plan.previous_schema().version);
    let Some(mirror) = mirrors.get_catalog().read_mirror(range)? else { return Ok(()) };
    let key = MirrorKey::from_reference(&mirrors.get_catalog().get_reference_name(range));
    let earlier = read_entry_index(store, &key, schema.version, &schema.chain_hash);
    if earlier.as_ref().is_some_and(|it| it.get_last_entry() == mirror.branch.get_tip()) {
        return Ok(());
    }
    require_free_space(store, REQUIRED_FREE_BYTES)?;
    let nodes = store.create_bulk_nodes()?;
    // The write guard delays collections, so this must not starve.
    let hash = store.run_in_pool(BulkPriority::Low, || -> Result<_> {
        Ok(nodes.put_object(&EntryIndex::build(&nodes, &mirror.branch, earlier.as_ref())?, &[])?)
    })?;
    nodes.get_chunk_store().sync()?;
    let name = format_index_name(&key, schema.version, &schema.chain_hash);
    Ok(store.chunks.write_reference(&name, &hash)?)
}
