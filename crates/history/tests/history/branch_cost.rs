//! The work of merging a fleet's log into a branch and back, counted in records and bytes.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_base::Record;
use anabranch_history::{
    Commit, CommitContent, History, LogTimeline, MergeOutcome, MergeRequest, Merged, Parent,
    Timeline, WriteIndex,
};
use anabranch_store::MemoryStore;
use anabranch_tree::{BulkContext, Direction, NodeStore, VisitTrees};
use bytes::Bytes;

use crate::cost::CountingTimeline;
use crate::fixture::{Database, describe_commit, merge};

const CLONE_COUNT: usize = 50;
const ROUND_COUNT: usize = 16;
const SCHEMA: &str =
    "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, last INTEGER MERGE LATEST)";

/// A remote whose clones each make two commits and sync, in turn. All of them write row 0.
struct Fleet {
    store: Arc<MemoryStore>,
    main: Database,
    clones: Vec<Database>,
}

impl Fleet {
    fn new() -> Self {
        let store = Arc::new(MemoryStore::default());
        let main = Database { history: open_history(&store), branch: Default::default() };
        let rows: Vec<_> = (0..CLONE_COUNT + 2).map(|id| format!("({id}, 0, 0)")).collect();
        let main =
            main.migrate(SCHEMA).execute(&format!("INSERT INTO t VALUES {}", rows.join(", ")));
        Self { store, clones: vec![main.clone(); CLONE_COUNT], main }
    }

    /// Lets each clone sync once, and returns a copy of the new entries.
    fn run_round(&mut self) -> Vec<Commit> {
        let index = self.main.branch.get_tip().index;
        for (id, clone) in (2..).zip(&mut self.clones) {
            let sql = format!(
                "UPDATE t SET n = n + 1 WHERE id = {id}; UPDATE t SET last = last + {id} WHERE id = 0"
            );
            let first = clone.commit(&sql);
            let mut second = CommitContent::clone(&clone.merge(first.clone()).commit(&sql));
            second.parents = vec![first.parents[0], first.to_parent()];
            let commits = [first, Commit::new(second)];
            self.main.branch = merge(&self.main.history, &self.main.branch, &commits, &[]).branch;
            *clone = self.main.clone();
        }
        copy_entries(&self.main, index)
    }

    /// Merges `commits` with a cold cache. Returns the result, the number of records that the merge
    /// visited, and the bytes that it read from the store.
    fn measure_merge(
        &self,
        target: &Database,
        inner: impl Timeline,
        commits: &[Commit],
    ) -> (Merged, [usize; 2]) {
        target.history.get_nodes().put_object(&target.branch, &[]).unwrap();
        let (history, branch) = (open_history(&self.store), target.branch.to_stored().unwrap());
        let timeline = CountingTimeline::new(inner);
        let initial_bytes = self.store.get_read_bytes();
        let request = MergeRequest { commits, ..MergeRequest::default() };
        let MergeOutcome::Merged(merged) = history.merge(&branch, &timeline, request).unwrap()
        else {
            panic!("the commits did not merge");
        };
        (*merged, [timeline.record_count.into_inner(), self.store.get_read_bytes() - initial_bytes])
    }
}

fn open_history(store: &Arc<MemoryStore>) -> History {
    History::new(BulkContext::new(&NodeStore::new(store.clone())).with_thread_count(1))
}

/// Returns the commits and the headers of the entries after `index`.
fn copy_entries(source: &Database, index: u64) -> Vec<Commit> {
    let (nodes, mut commits) = (source.history.get_nodes(), Vec::new());
    for entry in
        source.branch.read_entries(nodes, index + 1..=u64::MAX, Direction::Forward).unwrap()
    {
        let entry = entry.unwrap();
        commits.extend(entry.commits.iter().map(|accepted| accepted.commit.clone()));
        commits.push(entry.to_commit());
    }
    commits
}

#[test]
fn repeated_merges_of_a_fleet_cost_the_same_each_time() {
    let mut fleet = Fleet::new();
    let (mut topic, fork_index) = (fleet.main.clone(), fleet.main.branch.get_tip().index);
    let (mut costs, mut first_back_bytes) = (Vec::new(), None);
    for _ in 0..ROUND_COUNT {
        topic = topic.execute("UPDATE t SET n = n + 1 WHERE id = 1");
        let mut commits = fleet.run_round();
        let parents =
            vec![Parent::Entry(topic.branch.get_tip()), commits.last().unwrap().to_parent()];
        commits.push(Commit::new(describe_commit(&topic.branch, parents, 0)));

        let index = WriteIndex::rebuild(topic.history.get_nodes(), &topic.branch).unwrap();
        let (on_node, [node_records, _]) =
            fleet.measure_merge(&topic, WriteIndex::from(index), &commits);
        let (merged, [records, bytes]) =
            fleet.measure_merge(&topic, LogTimeline::default(), &commits);
        assert_eq!(merged.entry, on_node.entry);
        topic.branch = merged.branch;

        let returning = copy_entries(&topic, fork_index);
        let (back, [back_records, back_bytes]) =
            fleet.measure_merge(&fleet.main, LogTimeline::default(), &returning);
        let round_count = costs.len() + 1;
        let expected = fleet.main.execute(&format!("UPDATE t SET n = {round_count} WHERE id = 1"));
        let get_tables = |branch| {
            topic.history.get_head(branch).unwrap().compact(topic.history.get_nodes()).unwrap()
        };
        assert_eq!(get_tables(&topic.branch), get_tables(&expected.branch));
        assert_eq!(get_tables(&back.branch), get_tables(&expected.branch));
        // A long scan bypasses the cache, so the log of `main` is read up to twice.
        let bytes_per_round = *first_back_bytes.get_or_insert(back_bytes);
        assert!(
            back_bytes <= 2 * bytes_per_round * round_count,
            "merging back read {back_bytes} bytes"
        );
        costs.push([
            ("records visited on a node", node_records),
            ("records visited on a clone", records),
            ("bytes read on a clone", bytes),
            ("bytes of the entry", merged.entry.to_record().len()),
            ("records visited merging back, for each round", back_records / round_count),
            ("bytes merged back, for each round", back.entry.to_record().len() / round_count),
        ]);
    }
    for ((name, early), (_, late)) in costs[ROUND_COUNT / 4].iter().zip(costs[ROUND_COUNT - 1]) {
        assert!((1..early * 5 / 4).contains(&late), "{name} grew from {early} to {late}");
    }
}

#[test]
fn entry_of_one_merge_grows_with_the_number_of_commits() {
    let mut fleet = Fleet::new();
    let topic = fleet.main.execute("UPDATE t SET n = n + 1 WHERE id = 1");
    let commits: Vec<_> = (0..8).flat_map(|_| fleet.run_round()).collect();
    let [short, long] = [commits.len() / 4, commits.len()].map(|count| {
        merge(&topic.history, &topic.branch, &commits[..count], &[]).entry.to_record().len()
    });
    assert!(long < short * 9 / 2, "{long} bytes for 4 times the commits of {short} bytes");
}

#[test]
fn rewinding_gives_the_same_index_by_removing_and_by_copying_records() {
    let mut fleet = Fleet::new();
    let mut topic = fleet.main.execute("UPDATE t SET n = n + 1 WHERE id = 1");
    let mut states = Vec::new();
    for commits in fleet.run_round().chunks(6) {
        states.push(topic.branch.clone());
        topic.branch = merge(&topic.history, &topic.branch, commits, &[]).branch;
    }
    let nodes = topic.history.get_nodes();
    let index = WriteIndex::from(WriteIndex::rebuild(nodes, &topic.branch).unwrap());
    for expected in states {
        let entry_index = expected.get_tip().index;
        let branch = topic.history.rewind(&topic.branch, entry_index).unwrap();
        assert_eq!(branch.to_record(), expected.to_record());
        let rewound = index.rewind(nodes, &topic.branch, entry_index).unwrap();
        let rebuilt = WriteIndex::rebuild(nodes, &expected).unwrap();
        assert_eq!(rewound.get_stored().to_record(), rebuilt.to_record());
    }
}

/// Indexes the log of `source` in a new store, with a checkpoint after every ten entries. Returns the
/// index, its store, and the bytes that had been written after each checkpoint.
fn write_index(source: &Database, partition_size: u64) -> (WriteIndex, NodeStore, Vec<usize>) {
    let store = Arc::new(MemoryStore::default());
    let (nodes, mut index, mut byte_counts) =
        (NodeStore::new(store.clone()), WriteIndex::default(), Vec::new());
    let entries =
        source.branch.read_entries(source.history.get_nodes(), 1..=u64::MAX, Direction::Forward);
    for batch in Vec::from_iter(entries.unwrap().map(Result::unwrap)).chunks(10) {
        batch.iter().for_each(|entry| index.add_entry(entry));
        let flushed = index.flush_with_partition_size(&nodes, partition_size).unwrap();
        nodes.put_object(&flushed, &[]).unwrap();
        index.adopt_flushed(&flushed);
        byte_counts.push(store.list_chunks().iter().map(|chunk| chunk.bytes().len()).sum());
    }
    (index, nodes, byte_counts)
}

fn list_index_records(nodes: &NodeStore, index: &WriteIndex) -> BTreeSet<(Bytes, Bytes)> {
    let mut records = BTreeSet::new();
    index.get_stored().visit_trees(&mut |tree| {
        tree.scan(nodes).into_entries().for_each(|record| assert!(records.insert(record.unwrap())));
    });
    records
}

#[test]
fn checkpoints_write_index_bytes_in_proportion_to_the_commits() {
    let mut fleet = Fleet::new();
    (0..ROUND_COUNT).for_each(|_| drop(fleet.run_round()));
    let [partitioned, single] = [256, u64::MAX].map(|partition_size| {
        let (.., byte_counts) = write_index(&fleet.main, partition_size);
        (byte_counts[byte_counts.len() / 4], byte_counts[byte_counts.len() - 1])
    });
    println!("bytes after a quarter and at the end: {partitioned:?}, and {single:?} in one tree");
    // Four times the commits, and a merge of partitions that the first quarter has not reached.
    let is_linear = |(quarter_bytes, all_bytes)| all_bytes < quarter_bytes * 6;
    assert!(is_linear(partitioned), "{partitioned:?}");
    assert!(!is_linear(single), "one tree must fail this check: {single:?}");
}

#[test]
fn partitioned_index_has_the_records_of_one_tree_at_every_entry() {
    let mut fleet = Fleet::new();
    (0..3).for_each(|_| drop(fleet.run_round()));
    let Database { history, branch } = &fleet.main;
    let indexes = [16, 64, u64::MAX].map(|size| write_index(&fleet.main, size));
    history.get_nodes().put_object(branch, &[]).unwrap();
    for (_, nodes, _) in &indexes {
        nodes.get_chunk_store().put_chunks(&fleet.store.list_chunks()).unwrap();
    }
    for entry_index in 1..=branch.get_tip().index {
        let [small, large, expected] = indexes.each_ref().map(|(index, nodes, _)| {
            list_index_records(nodes, &index.rewind(nodes, branch, entry_index).unwrap())
        });
        assert!(entry_index == 1 || !expected.is_empty());
        assert!(small == expected && large == expected, "entry {entry_index}");
    }
}
