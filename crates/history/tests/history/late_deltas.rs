//! A mirror defers what late commits do to its base and its lineage, and that changes no result.

use std::sync::Arc;

use anabranch_base::{Record, encode};
use anabranch_history::{Branch, Entry, History, HistoryError};
use anabranch_store::{ChunkHash, ChunkStore, MemoryStore};
use anabranch_table::SchemaVersion;
use anabranch_tree::{BulkContext, DeltaScope, LayeredTree, NodeStore, Tree, VisitTrees};
use rand::prelude::*;

use crate::fixture::{Database, create_history};

const ROW_COUNT: u32 = 600;

/// Returns a database at each of three versions. The second changes every key.
fn create_versions(history: History) -> [Database; 3] {
    let first = Database { history, branch: Branch::default() }
        .migrate("CREATE TABLE events (id TEXT PRIMARY KEY, number INTEGER, status TEXT)")
        .execute(&format!(
            "INSERT INTO events WITH RECURSIVE series (n) AS
               (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n + 1 < {ROW_COUNT})
             SELECT 'event ' || n, n, 'open' FROM series"
        ));
    let second = first.migrate("ALTER TABLE events REKEY id FROM (number)");
    let third = second.migrate(
        "ALTER TABLE events ADD COLUMN label TEXT; UPDATE events SET label = upper(status)",
    );
    [first, second, third]
}

/// Returns `remote` with the versions from `oldest` on.
fn create_mirror(remote: &Database, oldest: u32) -> Branch {
    let mut mirror = remote.branch.clone();
    mirror.release_versions_below(SchemaVersion(oldest));
    mirror
}

/// Returns a write to rows that no other `step` writes.
fn generate_write(random: &mut StdRng, step: u32) -> String {
    let last = step * 10 + [0, 2, 9].choose(random).unwrap();
    let range = format!("number BETWEEN {} AND {last}", step * 10);
    match random.random_range(0..4) {
        0 => format!("DELETE FROM events WHERE {range}"),
        1 => format!("UPDATE events SET status = 'closed' WHERE {range}"),
        2 => format!("UPDATE events SET number = number + 2000 WHERE {range}"),
        _ => format!(
            "INSERT INTO events SELECT 'new ' || id, number + 1000, status FROM events WHERE {range}"
        ),
    }
}

fn get_last_entry(Database { history, branch }: &Database) -> Entry {
    branch.get_entry(history.get_nodes(), branch.get_tip().index).unwrap()
}

fn list_trees(branch: &Branch) -> Vec<LayeredTree> {
    let mut trees = Vec::new();
    branch.visit_trees(&mut |tree| trees.push(tree.clone()));
    trees
}

fn list_canonical_layers(branch: &Branch) -> Vec<Tree> {
    list_trees(branch).iter().map(|tree| tree.get_canonical_layer().clone()).collect()
}

fn copy_reachable_chunks(source: &dyn ChunkStore, target: &dyn ChunkStore, root: ChunkHash) {
    let chunk = source.get_chunk(&root).unwrap();
    for &hash in chunk.references() {
        copy_reachable_chunks(source, target, hash);
    }
    target.put_chunks(&[chunk]).unwrap();
}

#[test]
fn late_entries_rewrite_no_canonical_tree_and_their_deltas_are_reachable() {
    let [first, _, mut remote] = create_versions(create_history());
    let (history, start) = (remote.history.clone(), create_mirror(&remote, 3));
    let (random, mut mirror) = (&mut StdRng::seed_from_u64(0), start.clone());
    for step in 0..20 {
        remote = remote.merge(first.commit(&generate_write(random, step)));
        let entries = [get_last_entry(&remote)];
        mirror = history.defer_entries(&mirror, &entries, DeltaScope::Shared).unwrap();
    }
    assert_eq!(list_canonical_layers(&mirror), list_canonical_layers(&start));

    let (nodes, copy) = (history.get_nodes(), Arc::new(MemoryStore::default()));
    let hash = nodes.put_object(&mirror, &[]).unwrap();
    copy_reachable_chunks(&**nodes.get_chunk_store(), &*copy, hash);
    let history = History::new(BulkContext::new(&NodeStore::new(copy)));
    let copied: Branch = history.get_nodes().get_object(&hash).unwrap();
    list_trees(&copied).iter().for_each(|tree| tree.validate(history.get_nodes()).unwrap());
    let compacted = history.compact_branch(&copied).unwrap();
    assert_eq!(compacted.to_record(), create_mirror(&remote, 3).to_record());
    assert_eq!([&start, &mirror, &compacted].map(|it| it.to_record()[0]), [1, 2, 1]);
}

#[test]
fn commits_rewinds_and_compactions_over_a_layered_base_equal_those_over_canonical_trees() {
    for seed in 0..6 {
        let random = &mut StdRng::seed_from_u64(seed);
        // The largest writes replace whole trees.
        let [first, second, mut remote] = create_versions(create_history().with_bulk_row_count(8));
        let (history, start) = (remote.history.clone(), create_mirror(&remote, 3));
        let nodes = &history.get_nodes().with_deferred_edits(DeltaScope::Shared);
        let (mut mirror, mut compaction) = (start.clone(), None);
        for step in 0..24 {
            let (context, sql) =
                (format!("seed {seed}, step {step}"), generate_write(random, step));
            let author =
                if sql.starts_with("INSERT") || random.random() { &first } else { &second };
            remote = remote.merge(author.commit(&sql));
            let entries = [get_last_entry(&remote)];
            mirror = history.defer_entries(&mirror, &entries, DeltaScope::Shared).unwrap();
            compaction = match compaction {
                _ if random.random_ratio(2, 3) => compaction,
                None => Some((mirror.clone(), history.compact_branch(&mirror).unwrap())),
                Some((source, compacted)) => {
                    mirror = mirror.move_edits(nodes, &source, &compacted).unwrap();
                    None
                }
            };
            let eager = Database { branch: create_mirror(&remote, 3), ..remote.clone() };
            history.verify_head(&mirror).unwrap();
            let compacted = history.compact_branch(&mirror).unwrap();
            assert_eq!(compacted.to_record(), eager.branch.to_record(), "{context}");

            // A commit records the base rows and the origins that its author has seen.
            let clone = Database { branch: mirror.clone(), ..remote.clone() };
            let clone = clone.with_deferred_edits(DeltaScope::Private);
            for condition in
                [format!("number % 1000 IN (599, {step} * 10)"), "number < 3000".into()]
            {
                let sql = format!("UPDATE events SET status = 'seen' WHERE {condition}");
                let commit = clone.commit(&sql);
                assert_eq!(commit.id(), eager.commit(&sql).id(), "{context}: {sql}");
                let hashes = [&clone, &eager].map(|it| {
                    it.history.compute_root_hash(&it.merge(commit.clone()).branch).unwrap()
                });
                assert_eq!(hashes[0], hashes[1], "{context}: {sql}");
            }
            let rewound = clone.history.rewind(&clone.branch, start.get_tip().index).unwrap();
            let rewound = clone.history.compact_branch(&rewound).unwrap();
            assert_eq!(list_canonical_layers(&rewound), list_canonical_layers(&start), "{context}");
        }
    }
}

#[test]
fn mirror_of_several_versions_merges_late_commits_after_deferring_others() {
    let [first, _, mut remote] = create_versions(create_history());
    let (history, earlier) = (remote.history.clone(), remote.branch.clone());
    let (mut wide, mut narrow) = (earlier.clone(), create_mirror(&remote, 3));
    let random = &mut StdRng::seed_from_u64(1);
    for step in 0..12 {
        let commit = first.commit(&generate_write(random, step));
        remote = remote.merge(commit.clone());
        let expected = history.compute_root_hash(&remote.branch).unwrap();
        let run = earlier.get_run(SchemaVersion(3)).cloned();
        let composed = history.add_older_versions(&narrow, &earlier, run).unwrap();
        for branch in [&wide, &composed] {
            let clone = Database { branch: branch.clone(), ..remote.clone() };
            let merged = clone.with_deferred_edits(DeltaScope::Private).merge(commit.clone());
            assert_eq!(merged.history.compute_root_hash(&merged.branch).unwrap(), expected);
            assert_eq!(merged.branch.list_irreproducible_versions().count(), 0);
        }
        let entries = [get_last_entry(&remote)];
        [wide, narrow] = [wide, narrow]
            .map(|it| history.defer_entries(&it, &entries, DeltaScope::Shared).unwrap());
    }
}

/// Returns `record` with the last occurrence of `old` replaced by `new`.
fn replace_last_bytes(record: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let offset = record.windows(old.len()).rposition(|window| window == old).unwrap();
    [&record[..offset], new, &record[offset + old.len()..]].concat()
}

#[test]
fn wrong_delta_of_a_base_or_a_lineage_fails_the_compaction_and_the_retirement() {
    let [first, second, _] = create_versions(create_history());
    let (history, nodes) = (&second.history, second.history.get_nodes());
    let [mirror, other] = [1000, 1001].map(|number| {
        let sql = format!("INSERT INTO events VALUES ('late', {number}, 'open')");
        let entries = [get_last_entry(&second.merge(first.commit(&sql)))];
        let start = create_mirror(&second, 2);
        let mirror = history.defer_entries(&start, &entries, DeltaScope::Shared).unwrap();
        nodes.get_object::<Branch>(&nodes.put_object(&mirror, &[]).unwrap()).unwrap()
    });
    let (_, retirement) = history.retire_version(&mirror, SchemaVersion(1), 0).unwrap();
    let defer_retirement = |branch| {
        history.defer_entries(branch, std::slice::from_ref(&retirement), DeltaScope::Shared)
    };
    defer_retirement(&mirror).unwrap();

    // The last two trees with deltas are the base and the lineage.
    let [trees, other_trees] = [&mirror, &other].map(|branch| {
        let trees = list_trees(branch).into_iter().rev();
        Vec::from_iter(trees.filter(|tree| tree.as_canonical().is_none()).take(2))
    });
    let wrong_mirrors = [0, 1].map(|index| {
        let [old, new] = [&trees, &other_trees].map(|trees| encode(&trees[index]));
        Branch::from_record(&replace_last_bytes(&mirror.to_record(), &old, &new)).unwrap()
    });
    for wrong in &wrong_mirrors {
        let results =
            [history.compact_branch(wrong), defer_retirement(wrong)].map(|it| it.map(drop));
        for result in results.into_iter().chain([history.verify_head(wrong)]) {
            let is_detected =
                matches!(result, Err(HistoryError::HashMismatch { subject: "base hash", .. }));
            assert!(is_detected, "{result:?}");
        }
    }
}
