//! The reads of a library client that pulls roots, as a lazy clone does.

use anabranch_history::Branch;
use anabranch_protocol::{DEFAULT_BRANCH, RemoteClient, RootId};
use anabranch_tree::{PathQuery, PathTarget, VisitTrees, count_leaf_entries};
use anyhow::{Result, ensure};

/// Reads the path to one entry of a tree of `root`. `seed` selects both. Fails if the path is incomplete.
pub fn read_path(client: &RemoteClient, root: &Branch, seed: u64) -> Result<()> {
    let mut trees = Vec::new();
    root.visit_trees(&mut |tree| {
        trees.extend(tree.get_canonical_layer().root_hash().map(|hash| (hash, tree.len())));
    });
    let (hash, length) = trees[(seed % trees.len() as u64) as usize];
    // Commits change the end of most trees, so that is where a root has chunks of its own.
    let rank = if seed.is_multiple_of(2) { length - 1 } else { seed % length };
    let query = PathQuery::new(hash, PathTarget::Rank(rank));
    let chunks = client.get_paths(&[RootId::new(DEFAULT_BRANCH, root)], &[query])?;
    ensure!(
        chunks.iter().any(|it| count_leaf_entries(it) > 0),
        "the path below {hash} has no leaf"
    );
    Ok(())
}
