//! A timeline with an entry index finds the same records, and decodes only the entries that have them.

use anabranch_history::{
    Branch, Commit, EntryIndex, History, HistoryError, LogTimeline, Lookup, MergeOutcome,
    MergeRequest, RecordVisitor, Result, Timeline,
};
use anabranch_tree::NodeStore;

use crate::fixture::Database;

/// Checks that each lookup has the same records with each of `indexes` as without an index.
pub struct ComparingTimeline {
    plain: LogTimeline,
    indexes: Vec<EntryIndex>,
}

impl ComparingTimeline {
    /// The indexes cover the whole log of `branch` and, if that can be rewound, its middle.
    pub fn new(history: &History, branch: &Branch) -> Self {
        let (nodes, last_index) = (history.get_nodes(), branch.get_tip().index);
        let build_middle = || {
            let later = history.rewind(branch, last_index - last_index / 5).ok()?;
            let mut earlier = history.rewind(&later, last_index / 2).ok()?;
            earlier.release_log();
            let empty = EntryIndex::build(nodes, &earlier, None).unwrap();
            Some(EntryIndex::build(nodes, &later, Some(&empty)).unwrap())
        };
        let whole = EntryIndex::build(nodes, branch, None).unwrap();
        Self {
            plain: LogTimeline::default(),
            indexes: build_middle().into_iter().chain([whole]).collect(),
        }
    }
}

fn list_values(
    timeline: &LogTimeline,
    nodes: &NodeStore,
    branch: &Branch,
    lookup: &Lookup,
) -> Result<Vec<Vec<u8>>> {
    let mut values = Vec::new();
    let mut add_value = |value: &[u8]| {
        values.push(value.to_vec());
        Ok(())
    };
    timeline.scan(nodes, branch, lookup, &mut add_value).map(|()| values)
}

impl Timeline for ComparingTimeline {
    fn scan(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<()> {
        let expected = list_values(&self.plain, nodes, branch, lookup)?;
        for index in &self.indexes {
            // A timeline that has decoded much no longer uses its index.
            let timeline = LogTimeline::default().with_entry_index(Some(index.clone()));
            assert_eq!(list_values(&timeline, nodes, branch, lookup).unwrap(), expected);
        }
        expected.iter().try_for_each(|value| visit(value))
    }
}

fn create_database() -> Database {
    Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)")
        .execute("INSERT INTO t VALUES (0, 0), (1, 0)")
}

fn append_inserts(database: &Database, ids: std::ops::Range<u32>) -> Database {
    ids.fold(database.clone(), |it, id| it.execute(&format!("INSERT INTO t VALUES ({id}, 0)")))
}

fn build_index(database: &Database, earlier: Option<&EntryIndex>) -> EntryIndex {
    EntryIndex::build(database.history.get_nodes(), &database.branch, earlier).unwrap()
}

/// Returns whether `commit` merges into `database`, and the number of records that its timeline then holds.
fn merge_with_index(database: &Database, commit: &Commit, index: &EntryIndex) -> (bool, usize) {
    let (Database { history, branch }, commits) = (database, std::slice::from_ref(commit));
    let timeline =
        LogTimeline::for_commits(history, branch, commits).with_entry_index(Some(index.clone()));
    let request = MergeRequest { commits, ..MergeRequest::default() };
    let outcome = history.merge(branch, &timeline, request).unwrap();
    (matches!(outcome, MergeOutcome::Merged(_)), timeline.count_records())
}

#[test]
fn records_of_a_merge_do_not_grow_with_the_indexed_entries() {
    let old = create_database();
    let commits = [0, 1].map(|id| old.commit(&format!("UPDATE t SET n = 1 WHERE id = {id}")));
    let [short, long] = [10, 200].map(|count| {
        let middle = append_inserts(&old.execute("UPDATE t SET n = 2 WHERE id = 0"), 2..count);
        let indexed = append_inserts(&middle, count..2 * count);
        let index = build_index(&indexed, Some(&build_index(&middle, None)));
        let new = append_inserts(&indexed, 1000..1002);
        commits.each_ref().map(|commit| merge_with_index(&new, commit, &index))
    });
    assert_eq!(short, long);
    assert_eq!(long.map(|(is_merged, _)| is_merged), [false, true]);
}

#[test]
fn index_of_another_log_hides_no_conflict_and_is_not_extended() {
    let old = create_database();
    let commit = old.commit("UPDATE t SET n = 1 WHERE id = 0");
    let foreign_index = build_index(&append_inserts(&old, 2..6), None);
    for insert_count in [0, 3, 10] {
        let new = old.execute("UPDATE t SET n = 2 WHERE id = 0");
        let new = append_inserts(&new, 2..2 + insert_count);
        for index in [&foreign_index, &build_index(&new, Some(&foreign_index))] {
            assert!(!merge_with_index(&new, &commit, index).0);
        }
    }
}

#[test]
fn timeline_finds_entries_that_were_fetched_after_its_first_lookup() {
    let old = create_database();
    let commits = [old.commit("UPDATE t SET n = 1 WHERE id = 0")];
    let edited = old.execute("UPDATE t SET n = 2 WHERE id = 0");
    let whole = append_inserts(&edited, 2..6);
    let (history, mut short) = (&whole.history, whole.clone());
    let released_index = edited.branch.get_tip().index;
    short.branch.release_entries_through(history.get_nodes(), released_index).unwrap();
    let index = build_index(&short, None);
    let timeline =
        LogTimeline::for_commits(history, &short.branch, &commits).with_entry_index(Some(index));
    let scan =
        |branch| list_values(&timeline, history.get_nodes(), branch, &Lookup::new(b"unused", 0));
    assert!(matches!(scan(&short.branch), Err(HistoryError::EntryNotHeld(_))));
    assert!(scan(&whole.branch).unwrap().is_empty());
    let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
    let outcome = history.merge(&whole.branch, &timeline, request).unwrap();
    assert!(matches!(outcome, MergeOutcome::Conflicted(_)));
}
