//! Work budgets, and the chunks that one tree adds to another.

use std::sync::Arc;

use anabranch_store::{ChunkStore, DiskStore, MemoryStore, OsFileSystem};
use anabranch_tree::{Edit, NodeStore, Tree, TreeError, WorkBudget};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

#[test]
fn budget_admits_a_lookup_and_stops_scans_diffs_and_edits() {
    let nodes = create_nodes();
    let model = Shape::Rows.generate_model(&mut StdRng::seed_from_u64(0), 20_000);
    let tree = build_tree(&nodes, &model);
    let deletes = Vec::from_iter(model.keys().step_by(2).cloned().map(Edit::delete));
    type Operation<'a> = &'a dyn Fn(&NodeStore) -> Result<(), TreeError>;
    let operations: [Operation; 3] = [
        &|nodes| tree.scan(nodes).into_entries().try_for_each(|entry| entry.map(drop)),
        &|nodes| tree.diff(nodes, &Tree::default()).try_for_each(|entry| entry.map(drop)),
        &|nodes| tree.apply(nodes, &deletes).map(drop),
    ];
    for operation in operations {
        let budget = Arc::new(WorkBudget::new(1000));
        let limited = nodes.with_budget(&budget);
        assert!(tree.get(&limited, &deletes[0].key).unwrap().is_some());
        assert!(matches!(operation(&limited), Err(TreeError::Cancelled)));
        assert!(budget.is_exceeded() && budget.get_work() < 2000, "{budget:?}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn budget_without_disk_reads_stops_at_a_chunk_outside_the_page_cache() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = Arc::new(DiskStore::create(Arc::new(OsFileSystem), directory.path()).unwrap());
    let nodes = NodeStore::new(store.clone());
    let model = Shape::Rows.generate_model(&mut StdRng::seed_from_u64(0), 20_000);
    let (tree, key) =
        (store_tree(&nodes, &build_tree(&nodes, &model)), model.keys().next().unwrap());
    store.sync().unwrap();
    let needs_disk = || {
        let budget = Arc::new(WorkBudget::new(u64::MAX).without_disk_reads());
        let value = tree.get(&NodeStore::new(store.clone()).with_budget(&budget), key);
        assert_eq!(value.ok(), (!budget.is_exceeded()).then(|| model.get(key).cloned()));
        budget.is_exceeded()
    };
    assert!(!needs_disk());
    let mut is_evicted = true;
    for entry in std::fs::read_dir(directory.path().join("segments")).unwrap() {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        // A file system in memory evicts nothing, and some others cannot tell.
        let (offset, flags) =
            (file.metadata().unwrap().len() / 2, rustix::io::ReadWriteFlags::NOWAIT);
        let probe =
            rustix::io::preadv2(&file, &mut [std::io::IoSliceMut::new(&mut [0])], offset, flags);
        is_evicted &= probe == Err(rustix::io::Errno::AGAIN);
    }
    assert!(needs_disk() || !is_evicted);
    tree.get(&NodeStore::new(store.clone()), key).unwrap();
    assert!(!needs_disk());
}

#[test]
fn added_chunks_complete_the_base_and_follow_the_change() {
    let mut random = StdRng::seed_from_u64(0);
    for shape in SHAPES {
        for (row_count, edit_count) in [(0, 50), (3, 400), (400, 400), (shape.get_large_count(), 3)]
        {
            let (nodes, mut model) = (create_nodes(), shape.generate_model(&mut random, row_count));
            let old = build_tree(&nodes, &model);
            let (old_model, edits) =
                (model.clone(), shape.generate_edits(&mut random, &model, edit_count));
            apply_to_model(&mut model, &edits);
            let new = old.apply(&nodes, &edits).unwrap();
            for (base_model, base, model, tree) in
                [(&old_model, &old, &model, &new), (&model, &new, &old_model, &old)]
            {
                let store = Arc::new(MemoryStore::default());
                let copy = NodeStore::new(store.clone());
                store_tree(&copy, &build_tree(&copy, base_model));
                let chunks = tree.list_added_chunks(&nodes, base).unwrap();
                let known_count =
                    chunks.iter().filter(|it| store.contains_chunk(&it.hash()).unwrap()).count();
                assert!(known_count <= 10 + chunks.len() / 4, "{known_count} of {}", chunks.len());
                store.put_chunks(&chunks).unwrap();
                assert_eq!(read_model(&NodeStore::new(store), &tree.to_stored()), *model);
            }
        }
    }
}
