//! Measures trees on a disk store, and checks the results.
//!
//! ```text
//! tree_benchmark deltas DIRECTORY ENTRY_COUNT COMMIT_COUNT BATCH_LENGTH
//! tree_benchmark edits DIRECTORY ENTRY_COUNT
//! tree_benchmark rekey DIRECTORY ROW_COUNT THREAD_COUNT MEMORY_MIB
//! ```
//!
//! `DIRECTORY` must not exist, and is removed afterwards.

mod deltas;
mod edits;
mod rekey;

use std::path::Path;
use std::sync::Arc;

use anabranch_store::{DiskStore, OsFileSystem};
use anabranch_tree::bulk::Stage;
use anabranch_tree::{BulkContext, NodeStore, Tree, TreeError, persist_trees};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [command, directory, numbers @ ..] = &arguments[..] else {
        return Err("expected a command (deltas, edits or rekey) and a directory".into());
    };
    let numbers =
        numbers.iter().map(|text| text.parse()).collect::<std::result::Result<Vec<u64>, _>>()?;
    let directory = Path::new(directory);
    std::fs::create_dir(directory)?;
    let store = DiskStore::create(Arc::new(OsFileSystem), &directory.join("store"))?;
    let result = match (command.as_str(), &numbers[..]) {
        (
            "deltas",
            &[entry_count @ 1..=u64::MAX, commit_count @ 1..=u64::MAX, batch_length @ 1..=u64::MAX],
        ) => deltas::run_benchmark(&store, entry_count, commit_count, batch_length),
        ("edits", &[entry_count]) => edits::run_benchmark(&store, entry_count),
        ("rekey", &[row_count, thread_count, memory_mib]) => {
            let context = BulkContext::new(&NodeStore::new(Arc::new(store.clone())))
                .with_scratch_directory(Arc::new(OsFileSystem), directory.join("scratch"))
                .with_checkpoints(&store)
                .with_thread_count(thread_count as usize)
                .with_memory_limit((memory_mib as usize) << 20);
            rekey::run_benchmark(&store, context, row_count)
        }
        _ => {
            Err("expected `deltas ENTRY_COUNT COMMIT_COUNT BATCH_LENGTH`, `edits ENTRY_COUNT` or \
                 `rekey ROW_COUNT THREAD_COUNT MEMORY_MIB`"
                .into())
        }
    };
    std::fs::remove_dir_all(directory)?;
    result
}

/// Returns a pseudorandom function of `number`.
fn mix_bits(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

/// Stores the tree of `generate_entry(0..count)`, whose keys must ascend.
fn generate_tree(
    context: &BulkContext,
    count: u64,
    generate_entry: impl Fn(u64) -> (Vec<u8>, Vec<u8>) + Sync,
) -> Result<Tree> {
    let task_count = context.get_task_count(count);
    let get_start = |task_index: usize| count * task_index as u64 / task_count as u64;
    let stage = Stage::new("generate").with_trees(1);
    let mut output =
        context.start_job().run_tasks(&stage, task_count, count, |index, output| {
            for (key, value) in (get_start(index)..get_start(index + 1)).map(&generate_entry) {
                output.append(0, &key, &value)?;
            }
            Ok::<_, TreeError>(())
        })?;
    persist_trees(context.nodes(), &output.trees)?;
    Ok(output.trees.remove(0).to_stored())
}
