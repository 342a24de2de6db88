//! Deltas change no result, and small operations neither compact them nor read all of them.

use std::sync::Arc;

use anabranch_base::Record;
use anabranch_history::{Branch, History, HistoryError};
use anabranch_sql::{Engine, ResultSet, Statement, Transaction};
use anabranch_store::MemoryStore;
use anabranch_table::{Row, RowChange};
use anabranch_tree::{BulkContext, DeltaScope, NodeStore, Tree, VisitTrees};
use rand::prelude::*;

use crate::fixture::Database;

const SCHEMA: &str = "
    CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b TEXT, total INTEGER NOT NULL MERGE SUM);
    CREATE INDEX by_a ON t (a);
    CREATE TABLE events (id TEXT PRIMARY KEY, kind INTEGER)";

/// Adds the schema, and `row_count` rows with even keys.
fn populate(history: History, row_count: u32) -> Database {
    let database = Database { history, branch: Branch::default() }.migrate(SCHEMA);
    let mut database = database.migrate("ALTER TABLE events REKEY id ON DUPLICATE KEEP");
    database.branch.release_versions_below(database.branch.get_version());
    database.execute(&format!(
        "INSERT INTO t WITH RECURSIVE series (n) AS
           (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n + 1 < {row_count})
         SELECT 2 * n, n % 17, printf('%040d', n), 0 FROM series"
    ))
}

/// Returns statements that also add `step + 1` to a counter, so that no two commits are equal.
fn generate_write(random: &mut StdRng, step: u32) -> String {
    let (id, value) = (random.random_range(1..600), random.random_range(0..17));
    let range = format!("id BETWEEN {id} AND {id} + {}", [1, 1, 9, 90].choose(random).unwrap());
    let sql = match random.random_range(0..7) {
        0 => format!("DELETE FROM t WHERE {range}"),
        1 => format!("UPDATE t SET a = {value} WHERE {range}"),
        2 => format!("UPDATE t SET a = -a WHERE {range}; UPDATE t SET a = -a WHERE {range}"),
        3 => format!("INSERT OR IGNORE INTO t SELECT id + 31, a, b, 0 FROM t WHERE {range}"),
        4 => format!(
            "DELETE FROM events WHERE id = (SELECT min(id) FROM events WHERE kind = {value} % 2)"
        ),
        _ => format!("INSERT INTO events (kind) VALUES ({value} % 2), (0)"),
    };
    format!("{sql}; UPDATE t SET total = total + {step} + 1 WHERE id = 0")
}

fn run_queries(Database { history, branch }: &Database) -> Vec<Vec<Row>> {
    let mut engine = Engine::new(history.get_nodes().clone());
    let mut transaction = Transaction::new(history.get_head(branch).unwrap(), b"");
    let queries = [
        "SELECT count(*) FROM t",
        "SELECT * FROM t WHERE a IN (3, 4) ORDER BY a DESC, id DESC",
        "SELECT t.id, u.id FROM t JOIN t u ON u.b = t.b ORDER BY 1, 2",
        "SELECT * FROM events",
    ];
    Vec::from(queries.map(|sql| {
        let mut result = ResultSet::default();
        engine
            .execute(&mut transaction, &Statement::parse(sql).unwrap(), &[], &mut result)
            .unwrap();
        result.rows
    }))
}

/// Returns the changes since the entry with `index`.
fn list_changes(Database { history, branch }: &Database, index: u64) -> Vec<RowChange> {
    let before = history.get_head(&history.rewind(branch, index).unwrap()).unwrap();
    let after = history.get_head(branch).unwrap();
    let tables = after.schema.tables.values();
    let changes = tables.flat_map(|table| before.diff_table(history.get_nodes(), table, &after));
    changes.map(Result::unwrap).collect()
}

#[test]
fn queries_commits_merges_and_diffs_over_deltas_equal_those_over_canonical_trees() {
    let (mut conflict_count, mut bulk_count, mut layered_count) = (0, 0, 0);
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let start = populate(crate::fixture::create_history().with_bulk_row_count(30), 300);
        let first_index = start.branch.get_tip().index;
        let mut states = vec![[start.clone(), start.with_deferred_edits(DeltaScope::Shared)]];
        for step in 0..50 {
            let sql = generate_write(random, step);
            let context = format!("seed {seed}, step {step}: {sql}");
            let authors = states[states.len().saturating_sub(6)..].choose(random).unwrap();
            let [commit, layered_commit] = authors.each_ref().map(|it| it.commit(&sql));
            assert_eq!(layered_commit.id(), commit.id(), "{context}");

            let current = states.last().unwrap().each_ref();
            let conflicts = current.map(|it| it.list_conflict_kinds(std::slice::from_ref(&commit)));
            assert_eq!(conflicts[0], conflicts[1], "{context}");
            if !conflicts[0].is_empty() {
                conflict_count += 1;
                continue;
            }
            let [eager, merged] = current.map(|it| it.merge(commit.clone()));
            let (nodes, last_index) = (eager.history.get_nodes(), eager.branch.get_tip().index);
            let entry = eager.branch.get_entry(nodes, last_index).unwrap();
            let mut pulled = current[1].clone();
            pulled.branch = pulled.history.apply_entries(&pulled.branch, &[entry]).unwrap();
            let index = random.random_range(first_index..last_index);
            let observe = |database: &Database| {
                let head = database.history.get_head(&database.branch).unwrap();
                assert_eq!(head.verify(eager.history.get_context(), 1).unwrap(), [], "{context}");
                let trees = (head.compute_root_hash(nodes).unwrap(), head.compact(nodes).unwrap());
                (trees, run_queries(database), list_changes(database, index))
            };
            let expected = observe(&eager);
            assert!(observe(&merged) == expected && observe(&pulled) == expected, "{context}");

            bulk_count += usize::from(!commit.list_trees().is_empty());
            let head = merged.history.get_head(&merged.branch).unwrap();
            layered_count += usize::from(head.get_root_hash().is_none());
            let scope = if step < 30 { DeltaScope::Shared } else { DeltaScope::Private };
            states.push([eager, pulled.with_deferred_edits(scope)]);
        }
    }
    let counts = [conflict_count, bulk_count, layered_count];
    assert!(counts.iter().all(|&count| count >= 10), "{counts:?}");
}

#[test]
fn replay_over_deltas_verifies_the_root_hash() {
    let start = populate(crate::fixture::create_history(), 300);
    let remote = start.execute("UPDATE t SET b = 'first' WHERE id = 2");
    let entry = remote.branch.get_entry(remote.history.get_nodes(), remote.branch.get_tip().index);
    let (entries, layered) = ([entry.unwrap()], start.with_deferred_edits(DeltaScope::Shared));
    layered.history.apply_entries(&layered.branch, &entries).unwrap();

    // This branch has the log of `start` and another row.
    let wrong = layered.execute("UPDATE t SET b = 'wrong' WHERE id = 4").branch;
    let encode_head =
        |branch| anabranch_base::encode(&start.history.get_head(branch).unwrap().tables);
    start.history.get_nodes().put_object(&wrong, &[]).unwrap();
    let (record, head) = (layered.branch.to_record(), encode_head(&layered.branch));
    let offset = record.windows(head.len()).position(|window| window == head).unwrap();
    let record = [&record[..offset], &encode_head(&wrong), &record[offset + head.len()..]].concat();
    start.history.get_nodes().put_object(&layered.branch, &[]).unwrap();
    let wrong = Branch::from_record(&record).unwrap();

    let deferred = start.history.defer_entries(&wrong, &entries, DeltaScope::Shared).unwrap();
    for result in
        [layered.history.apply_entries(&wrong, &entries), start.history.compact_branch(&deferred)]
    {
        assert!(matches!(result, Err(HistoryError::HashMismatch { .. })), "{result:?}");
    }
}

#[test]
fn edits_during_a_compaction_move_onto_its_trees() {
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut remote = populate(crate::fixture::create_history().with_bulk_row_count(60), 300);
        let (history, mut mirror) = (remote.history.clone(), remote.branch.clone());
        let nodes = &history.get_nodes().with_deferred_edits(DeltaScope::Shared);
        let mut compaction = None;
        for step in 0..40 {
            remote = remote.execute(&generate_write(random, step));
            let entry = remote.branch.get_entry(nodes, remote.branch.get_tip().index).unwrap();
            mirror = history.defer_entries(&mirror, &[entry], DeltaScope::Shared).unwrap();
            compaction = match compaction {
                _ if random.random_ratio(3, 4) => compaction,
                None => Some((mirror.clone(), history.compact_branch(&mirror).unwrap())),
                Some((source, compacted)) => {
                    mirror = mirror.move_edits(nodes, &source, &compacted).unwrap();
                    assert_eq!(mirror.get_compacted_log(), compacted.get_compacted_log());
                    None
                }
            };
            let compacted = history.compact_branch(&mirror).unwrap();
            assert!(!compacted.has_deltas());
            assert_eq!(
                compacted.to_record(),
                remote.branch.to_record(),
                "seed {seed}, step {step}"
            );
        }
    }
}

fn list_canonical_layers(branch: &Branch) -> Vec<Tree> {
    let mut trees = Vec::new();
    branch.visit_trees(&mut |tree| trees.push(tree.get_canonical_layer().clone()));
    trees
}

/// Makes a small commit on a mirror that has `edit_count` buffered row edits, and merges it after
/// another commit. Returns the bytes that were read and written.
fn measure_commit_and_merge(edit_count: u32) -> [usize; 2] {
    let store = Arc::new(MemoryStore::default());
    let start = populate(History::new(BulkContext::new(&NodeStore::new(store.clone()))), 40_000);
    let mut mirror = start.with_deferred_edits(DeltaScope::Shared);
    for batch in 0..edit_count / 1000 {
        mirror = mirror.execute(&format!("UPDATE t SET a = a + 1 WHERE id / 2 % 40 = {batch}"));
    }
    let mirror = mirror.execute("UPDATE t SET b = 'earlier' WHERE id = 2");
    let pulled = mirror.execute("UPDATE t SET b = 'theirs' WHERE id = 40000");
    let [author, pulled] = [mirror, pulled].map(|it| it.with_deferred_edits(DeltaScope::Private));

    let count_bytes = || {
        let sizes = store.list_chunks().into_iter().map(|chunk| chunk.bytes().len());
        [store.get_read_bytes(), sizes.sum()]
    };
    let before = count_bytes();
    let sql = "UPDATE t SET a = 99, total = (SELECT count(*) FROM t) WHERE id = 40000";
    let (commit, edited) = (author.commit(sql), author.record_writes(sql).1.snapshot);
    let committed = author.history.append_commit(&author.branch, commit.clone(), &edited).unwrap();
    for (database, branch) in [(&author, committed), (&pulled, pulled.merge(commit).branch)] {
        assert_eq!(list_canonical_layers(&branch), list_canonical_layers(&start.branch));
        database.history.get_nodes().put_object(&branch, &[]).unwrap();
    }
    let after = count_bytes();
    [after[0] - before[0], after[1] - before[1]]
}

#[test]
fn small_commit_and_merge_do_not_follow_the_number_of_buffered_edits() {
    let [few, many] = [2000, 32_000].map(measure_commit_and_merge);
    println!("bytes read and written: {few:?} and {many:?}");
    assert!(many[0] < 3 * few[0] && many[1] < 8 << 10, "{few:?} {many:?}");
}
