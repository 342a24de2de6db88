//! An interrupted run resumes from its checkpoints and reaches the result of a clean one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anabranch_base::ErrorCode;
use anabranch_migrate::Plan;
use anabranch_store::{DiskStore, SimulatedFileSystem};
use anabranch_tree::{BulkContext, NodeStore};

use crate::fixture::{Database, create_large_tracker};

#[test]
fn run_that_is_cancelled_again_and_again_finishes() {
    const REPORTS_PER_ATTEMPT: usize = 25;
    let file_system = Arc::new(SimulatedFileSystem::new(1));
    let store = DiskStore::create(file_system.clone(), "/store".as_ref()).unwrap();
    let database = create_large_tracker(NodeStore::new(Arc::new(store.clone())), 2000);
    let migration = database.migrate(
        "UPDATE issues SET priority = (SELECT count(*) FROM events WHERE issue_id = issues.id);
         ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP;
         ALTER TABLE issues REKEY id FROM (tags)",
    );

    // No attempt lasts long enough for the whole migration, so each must keep its predecessors' work.
    for attempt in 0..200 {
        let (is_cancelled, report_count) = (Arc::new(AtomicBool::new(false)), AtomicUsize::new(0));
        let context = BulkContext::new(&database.nodes)
            .with_scratch_directory(file_system.clone(), "/scratch")
            .with_checkpoints(&store)
            .with_records_per_task(100)
            .with_thread_count(1 + attempt % 3)
            .with_cancellation(is_cancelled.clone())
            .with_progress(move |progress| {
                let is_new_work = 0 < progress.done && progress.done < progress.total;
                if is_new_work
                    && report_count.fetch_add(1, Ordering::Relaxed) >= REPORTS_PER_ATTEMPT
                {
                    is_cancelled.store(true, Ordering::Relaxed);
                }
            });
        match migration.plan.run(&context, &database.snapshot) {
            Ok(run) => return assert!(run == migration.run && attempt > 3, "attempt {attempt}"),
            Err(error) => assert_eq!(error.get_code(), ErrorCode::Cancelled, "{error}"),
        }
    }
    panic!("the attempts made no progress");
}

#[test]
fn strict_conversion_takes_no_checkpoint_of_the_lenient_one() {
    let file_system = Arc::new(SimulatedFileSystem::new(1));
    let store = DiskStore::create(file_system.clone(), "/store".as_ref()).unwrap();
    let database = Database::with_nodes(
        NodeStore::new(Arc::new(store.clone())),
        "CREATE TABLE addresses (id INTEGER PRIMARY KEY, postal_code TEXT)",
        "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 1000)
         INSERT INTO addresses SELECT i, iif(i = 1, '01234', i) FROM series",
    );
    let context = BulkContext::new(&database.nodes)
        .with_scratch_directory(file_system, "/scratch")
        .with_checkpoints(&store)
        .with_records_per_task(100);
    let file = database.create_file("ALTER TABLE addresses ALTER postal_code TYPE INTEGER");
    let schema = &database.snapshot.schema;
    Plan::compile_applied(schema, &file).unwrap().run(&context, &database.snapshot).unwrap();
    let result = Plan::compile(schema, &file).unwrap().run(&context, &database.snapshot);
    assert_eq!(result.err().map(|error| error.get_code()), Some(ErrorCode::Constraint));
}
