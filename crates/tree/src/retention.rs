//! Lists the stored chunks that trees depend on, without writing the trees.

use anabranch_store::ChunkHash;

use crate::layered::collect_new_chunks;
use crate::{LayeredTree, NodeStore, VisitTrees};

/// Returns roots that reach every stored chunk of the trees of `value`, without reading or writing `nodes`.
/// Those of the roots that exist only in memory are absent from the chunk store.
pub fn list_retained_chunks(nodes: &NodeStore, value: &impl VisitTrees) -> Vec<ChunkHash> {
    let (mut trees, mut unwritten) = (Vec::new(), Vec::new());
    value.visit_trees(&mut |tree| trees.push(tree.clone()));
    for tree in &trees {
        nodes.collect_unwritten(tree.get_canonical_layer().get_memory_root(), &mut unwritten);
    }
    // This gives the new deltas their addresses, so it precedes `list_references`.
    let delta_chunks = collect_new_chunks(&trees);
    let chunks = unwritten.iter().map(|node| node.chunk());
    let chunks = chunks.chain(delta_chunks.iter().map(|it| &it.chunk));
    let references = chunks.flat_map(|chunk| chunk.references()).copied();
    references.chain(trees.iter().flat_map(LayeredTree::list_references)).collect()
}
