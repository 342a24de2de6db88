//! Selects the chunks that accompany a root, to save its clone the next round trips.

use std::collections::HashMap;

use anabranch_history::{Branch, History};
use anabranch_protocol::WarmPath;
use anabranch_store::{Chunk, ChunkHash};
use anabranch_tree::{Direction, LayeredTree, PathCollector, PathQuery, PathTarget, Tree};

use crate::error::Result;

/// The uncompressed size at which the chunks end.
const MAX_LENGTH: usize = 256 << 10;

/// Returns the end of the log, the schemas, and the successors of `warm_paths`, without what the
/// `previous` root shares with them. They are only a prefetch, so an error ends the list.
pub(super) fn collect_root_chunks(
    history: &History,
    root: &Branch,
    previous: Option<&Branch>,
    warm_paths: &[WarmPath],
) -> Vec<Chunk> {
    let mut collector = PathCollector::new(history.get_nodes(), MAX_LENGTH);
    if let Err(error) = add_paths(history, &mut collector, root, previous, warm_paths) {
        tracing::debug!(%error, "cannot read the chunks that accompany a root");
    }
    collector.into_chunks()
}

fn add_paths(
    history: &History,
    collector: &mut PathCollector,
    root: &Branch,
    previous: Option<&Branch>,
    warm_paths: &[WarmPath],
) -> Result<()> {
    let last = PathTarget::Rank(u64::MAX);
    let get_log = |branch: &Branch| branch.get_log_tree().get_canonical_layer().clone();
    if let Some(previous) = previous {
        collector.omit_tree_path(&get_log(previous), last.clone())?;
    }
    collector.add_tree_path(&get_log(root), last.clone())?;

    let records = root.get_version_records();
    if let Some(hash) = records.root_hash()
        && previous.is_none_or(|previous| previous.get_version_records() != records)
    {
        let (direction, read_ahead_bytes) = (Direction::Backward, MAX_LENGTH as u32 / 4);
        let query = PathQuery { direction, read_ahead_bytes, ..PathQuery::new(hash, last) };
        collector.add_query(history.get_nodes().get_chunk_store().get_chunk(&hash)?, &query)?;
    }

    let Some(previous) = previous.filter(|_| !warm_paths.is_empty()) else { return Ok(()) };
    let successors = map_successors(history, previous, root)?;
    for WarmPath { tree, key } in warm_paths {
        if let Some((old, new)) = successors.get(tree).filter(|_| !collector.is_full()) {
            collector.omit_tree_path(old, PathTarget::Key(key.clone()))?;
            collector.add_tree_path(new, PathTarget::Key(key.clone()))?;
        }
    }
    Ok(())
}

/// Returns the old and the new tree of each changed table and index, by the hash of the old one.
fn map_successors(
    history: &History,
    previous: &Branch,
    root: &Branch,
) -> Result<HashMap<ChunkHash, (Tree, Tree)>> {
    let (old_head, new_head) = (history.get_head(previous)?, history.get_head(root)?);
    let mut successors = HashMap::new();
    let mut add_pair = |old: &LayeredTree, new: &LayeredTree| {
        let (old, new) = (old.get_canonical_layer(), new.get_canonical_layer());
        let hash = old.root_hash().filter(|_| old != new);
        successors.extend(hash.map(|hash| (hash, (old.clone(), new.clone()))));
    };
    for (table, old) in &old_head.tables {
        let Some(new) = new_head.tables.get(table) else { continue };
        add_pair(&old.rows, &new.rows);
        for (index, old) in &old.indexes {
            new.indexes.get(index).inspect(|new| add_pair(old, new));
        }
    }
    Ok(successors)
}
