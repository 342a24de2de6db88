//! The number of history records that a merge reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anabranch_base::encode;
use anabranch_history::{
    Branch, Commit, CommitContent, History, HistoryError, LogTimeline, Lookup, MergeOutcome,
    MergeRequest, Parent, Push, PushResult, RecordVisitor, Side, Timeline,
};
use anabranch_store::MemoryStore;
use anabranch_tree::{BulkContext, NodeStore};

use crate::fixture::{Database, describe_commit};

#[derive(Default)]
pub struct CountingTimeline<T = LogTimeline> {
    pub inner: T,
    pub lookup_count: AtomicUsize,
    pub record_count: AtomicUsize,
}

impl<T> CountingTimeline<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, lookup_count: AtomicUsize::new(0), record_count: AtomicUsize::new(0) }
    }
}

impl<T: Timeline> Timeline for CountingTimeline<T> {
    fn scan(
        &self,
        nodes: &NodeStore,
        branch: &Branch,
        lookup: &Lookup,
        visit: RecordVisitor,
    ) -> Result<(), HistoryError> {
        self.lookup_count.fetch_add(1, Ordering::Relaxed);
        self.inner.scan(nodes, branch, lookup, &mut |value| {
            self.record_count.fetch_add(1, Ordering::Relaxed);
            visit(value)
        })
    }

    fn is_complete(&self) -> bool {
        self.inner.is_complete()
    }
}

#[test]
fn late_commit_reads_the_same_number_of_records_however_often_its_row_was_written() {
    const LATE_UPDATE: &str = "UPDATE t SET n = n + 7, time = max(time, 5), title = 'late'";
    let old = Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, owner INTEGER, \
         n INTEGER NOT NULL MERGE SUM, time INTEGER MERGE MAX)",
    )
    .execute("INSERT INTO t VALUES (1, 'first', 0, 0, 0)");
    let commits = [old.commit(LATE_UPDATE)];
    let mut new = old.migrate("ALTER TABLE t ADD a TEXT").migrate("ALTER TABLE t ADD b TEXT");
    let record_counts = [50, 250].map(|update_count| {
        for _ in 0..update_count {
            new = new.execute("UPDATE t SET n = n + 1, time = time + 1, owner = owner + 1");
        }
        let (history, timeline) = (&new.history, <CountingTimeline>::default());
        let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
        let Ok(MergeOutcome::Merged(merged)) = history.merge(&new.branch, &timeline, request)
        else {
            panic!("the late commit was not merged");
        };
        let compute_root = |branch| history.get_head(branch).unwrap().get_root_hash().unwrap();
        let expected = new.execute(LATE_UPDATE);
        assert_eq!(compute_root(&merged.branch), compute_root(&expected.branch));
        timeline.record_count.into_inner()
    });
    assert_eq!(record_counts[0], record_counts[1]);
    assert!((1..50).contains(&record_counts[0]), "{record_counts:?}");
}

#[test]
fn merge_holds_no_record_for_most_missed_writes_to_other_rows() {
    let old = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)").execute(
        "INSERT INTO t WITH RECURSIVE series (n) AS
           (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 500) SELECT n, 0 FROM series",
    );
    let insert = [old.commit("INSERT INTO t VALUES (-1, 0)")];
    let update = [old.commit("UPDATE t SET n = 1 WHERE id = 0")];
    let mut new = old.execute("UPDATE t SET n = 2 WHERE id = 0");
    for _ in 0..80 {
        new = new.execute("UPDATE t SET n = n + 1 WHERE id > 0");
    }
    let is_merged = |timeline: &LogTimeline, commits: &[Commit]| {
        let request = MergeRequest { commits, ..MergeRequest::default() };
        let outcome = new.history.merge(&new.branch, timeline, request).unwrap();
        matches!(outcome, MergeOutcome::Merged(_))
    };
    let [insert_timeline, update_timeline] =
        [&insert, &update].map(|it| LogTimeline::for_commits(&new.history, &new.branch, it));
    assert!(is_merged(&insert_timeline, &insert) && !is_merged(&update_timeline, &update));
    let record_counts = [insert_timeline.count_records(), update_timeline.count_records()];
    assert!(record_counts.iter().all(|&count| count < 10_000), "{record_counts:?}");
    // A lookup of an omitted row still finds its oldest write.
    assert!(!is_merged(&insert_timeline, &update));
    assert!(insert_timeline.count_records() > 40_000);
}

/// Pushes a claim of `sql` on `row_count` issues that missed `missed_count` unrelated commits.
/// Returns whether it was accepted, the length of its guard, and the chunks that the remote read.
fn measure_claim(sql: &str, row_count: usize, missed_count: usize) -> (bool, usize, usize) {
    let store = Arc::new(MemoryStore::default());
    let create_context = || BulkContext::new(&NodeStore::new(store.clone()));
    let mut remote = Database {
        history: History::new(create_context()),
        branch: Branch::default(),
    }
    .migrate(
        "CREATE TABLE issues (id INTEGER PRIMARY KEY, priority INTEGER, owner TEXT, title TEXT);
             CREATE INDEX issues_by_owner ON issues (owner, priority);
             CREATE TABLE blockers (issue_id INTEGER PRIMARY KEY)",
    )
    .execute(&format!(
        "INSERT INTO issues (id, priority) WITH RECURSIVE series (n) AS
               (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
             SELECT n, n FROM series"
    ));
    let claims = [remote.create_claim(sql)];
    for index in 0..missed_count {
        remote = remote
            .execute(&format!("UPDATE issues SET title = {index} WHERE id = {}", index % 999 + 1));
    }
    let (index, nodes) = (remote.build_write_index(), remote.history.get_nodes());
    let branch: Branch = nodes.get_object(&nodes.put_object(&remote.branch, &[]).unwrap()).unwrap();
    let (cold_history, initial_count) =
        (remote.history.with_context(create_context()), store.get_read_count());
    let outcome = cold_history.merge_pushes(&branch, &index, &claims, None, 0);
    let read_count = store.get_read_count() - initial_count;
    let is_accepted = matches!(outcome.results[0], PushResult::Accepted { .. });
    (is_accepted, encode(&claims[0].claim_guard).len(), read_count)
}

#[test]
fn size_and_cost_of_a_claim_do_not_grow_with_its_table() {
    // The second order is not that of the index, so the claim reads every issue and its blockers.
    for (order, max_guard_length) in [("priority", 200), ("abs(priority)", 16_000)] {
        let sql = format!(
            "UPDATE issues SET owner = 'me' WHERE id = (SELECT id FROM issues WHERE owner IS NULL
             AND NOT EXISTS (SELECT 1 FROM blockers WHERE issue_id = id) ORDER BY {order} LIMIT 1)"
        );
        for row_count in [1000, 100_000] {
            let (is_accepted, guard_length, read_count) = measure_claim(&sql, row_count, 20);
            assert!(is_accepted && guard_length <= max_guard_length, "{guard_length} bytes");
            assert!((1..=30).contains(&read_count), "{read_count} chunks");
        }
    }
}

#[test]
fn only_a_claim_with_scans_is_stale_above_the_limit_of_missed_commits() {
    let format_claim = |condition| format!("UPDATE issues SET owner = 'me' WHERE {condition}");
    let (is_accepted, _, read_count) = measure_claim(&format_claim("id = 1"), 1000, 1100);
    assert!(is_accepted && read_count <= 30, "{read_count} chunks");
    let (is_accepted, _, read_count) = measure_claim(&format_claim("id < 2"), 1000, 1100);
    assert!(!is_accepted && read_count <= 30, "{read_count} chunks");
}

const OWNERS: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT, n INTEGER MERGE SUM)";

#[test]
fn resolving_conflicts_reads_records_in_proportion_to_their_number() {
    let record_counts = [6_000, 24_000].map(|row_count| {
        let mut base = Database::new(OWNERS);
        base.history = base.history.with_bulk_row_count(usize::MAX);
        let base = base.execute(&format!(
            "INSERT INTO t WITH RECURSIVE s (i) AS \
             (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {row_count}) SELECT i, NULL, 0 FROM s"
        ));
        let commits = [base.commit("UPDATE t SET owner = 'ours'")];
        let Database { history, branch } = base.execute("UPDATE t SET owner = 'theirs'");
        let parents = vec![Parent::Entry(branch.get_tip()), commits[0].to_parent()];
        let header = describe_commit(&branch, parents, 0);
        let timeline = <CountingTimeline>::default();
        for (side, expected) in [(Side::Ours, &base.merge(commits[0].clone()).branch), (Side::Theirs, &branch)] {
            let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
            let outcome = history.merge_and_resolve(&branch, &timeline, request, &header, side);
            let Ok(MergeOutcome::Merged(merged)) = outcome else { panic!("{side:?} did not win") };
            let compute_root = |branch| history.get_head(branch).unwrap().get_root_hash().unwrap();
            assert_eq!(compute_root(&merged.branch), compute_root(expected));
            assert_eq!(merged.entry.commits.len(), 2);
        }
        timeline.record_count.into_inner()
    });
    assert!(record_counts[1] <= 4 * record_counts[0], "{record_counts:?}");
}

#[test]
fn revert_needs_no_entry_from_before_the_reverted_commit() {
    let mut before = Database::new(OWNERS).execute("INSERT INTO t VALUES (1, 'first', 0)");
    for _ in 0..20 {
        before = before.execute("UPDATE t SET n = n + 1");
    }
    for sql in ["UPDATE t SET owner = 'second', n = n + 5", "DELETE FROM t"] {
        let reverted = [before.commit(sql)];
        let Database { history, mut branch } = before.merge(reverted[0].clone());
        let entry = branch.get_entry(history.get_nodes(), branch.get_tip().index).unwrap();
        branch.release_log();
        branch.prepend_entries(history.get_nodes(), &[entry]).unwrap();
        let amendments = history.create_revert(&branch, &LogTimeline::default(), &reverted);
        let revert = Commit::new(CommitContent {
            amendments: amendments.unwrap().unwrap().0,
            ..describe_commit(&branch, vec![Parent::Entry(branch.get_tip())], 0)
        });
        let after = Database { history, branch }.merge(revert);
        let compute_root =
            |it: &Database| it.history.get_head(&it.branch).unwrap().get_root_hash().unwrap();
        assert_eq!(compute_root(&after), compute_root(&before));
    }
}

#[test]
fn push_whose_merged_row_has_an_expensive_check_is_merged_only_after_a_preparation() {
    let start = Database::new(
        "CREATE TABLE rules (id INTEGER PRIMARY KEY, pattern TEXT, example TEXT, note TEXT,
             CHECK (example NOT LIKE pattern), CHECK (length(note) < 100000))",
    )
    .execute("INSERT INTO rules VALUES (1, 'x', 'y', ''), (2, 'x', 'y', '')");
    let database = start.execute(
        "UPDATE rules SET note = printf('%.*c', 9000, 'a'),
             example = iif(id = 1, printf('%.*c', 9000, 'a'), 'y')",
    );
    let (Database { history, branch }, index) = (&database, database.build_write_index());
    let mut pushes = [1, 2].map(|id| Push {
        commits: vec![start.commit(&format!("UPDATE rules SET pattern = '%ab' WHERE id = {id}"))],
        ..Push::default()
    });
    let results = history.merge_pushes(branch, &index, &pushes, None, 0).results;
    assert!(matches!(
        results[..],
        [PushResult::Failed(HistoryError::ExpensiveCheck), PushResult::Accepted { .. }]
    ));
    pushes[0].prepared =
        history.prepare_pushes((branch, &index), &pushes[..1], None, 0).into_ready();
    let results = history.merge_pushes(branch, &index, &pushes, None, 0).results;
    assert!(results.iter().all(|result| matches!(result, PushResult::Accepted { .. })));
}

#[test]
fn new_children_read_the_missed_writes_of_their_parent_once() {
    const WRITE_COUNT: usize = 100;
    let old = Database::new(
        "CREATE TABLE parents (id INTEGER PRIMARY KEY, n INTEGER);
         CREATE TABLE children (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES parents)",
    )
    .execute("INSERT INTO parents VALUES (1, 0), (2, 0)");
    let commits = [old.commit(
        "INSERT INTO children WITH RECURSIVE series (n) AS
           (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 50) SELECT n, 1 FROM series",
    )];
    let mut new = old.execute("UPDATE parents SET id = 3 WHERE id = 2");
    for _ in 0..WRITE_COUNT {
        new = new.execute("UPDATE parents SET n = n + 1 WHERE id = 1");
    }
    let timeline = <CountingTimeline>::default();
    let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
    let outcome = new.history.merge(&new.branch, &timeline, request).unwrap();
    assert!(matches!(outcome, MergeOutcome::Merged(_)));
    let record_count = timeline.record_count.into_inner();
    assert!(record_count < 5 * WRITE_COUNT, "{record_count}");
}

#[test]
fn new_child_reads_the_missed_key_updates_of_its_parent_once() {
    const UPDATE_COUNT: usize = 100;
    let old = Database::new(
        "CREATE TABLE parents (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
         CREATE TABLE children (id INTEGER PRIMARY KEY, parent TEXT REFERENCES parents (name))",
    )
    .execute("INSERT INTO parents VALUES (1, 'open'), (2, 'done')");
    let commits = [old.commit("INSERT INTO children VALUES (1, 'open')")];
    let new = (0..UPDATE_COUNT).fold(old, |it, _| it.execute("UPDATE parents SET id = 3 - id"));
    let timeline = <CountingTimeline>::default();
    let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
    let outcome = new.history.merge(&new.branch, &timeline, request).unwrap();
    assert!(matches!(outcome, MergeOutcome::Merged(_)));
    let record_count = timeline.record_count.into_inner();
    assert!(record_count < 10 * UPDATE_COUNT, "{record_count}");
}

#[test]
fn winning_update_reads_the_same_number_of_records_however_often_its_row_was_written() {
    let mut remote =
        Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, n INTEGER)")
            .execute("INSERT INTO t VALUES (1, 'first', 0)");
    let record_counts = [50, 250].map(|update_count| {
        for _ in 0..update_count {
            remote = remote.execute("UPDATE t SET title = n, n = n + 1");
        }
        let commits = [remote.commit("UPDATE t SET title = 'ours'")];
        let expected = remote.merge(commits[0].clone());
        remote = remote.execute("UPDATE t SET title = 'theirs'");
        let (history, branch) = (&remote.history, &remote.branch);
        let parents = vec![Parent::Entry(branch.get_tip()), commits[0].to_parent()];
        let (header, timeline) = (
            describe_commit(branch, parents, 0),
            CountingTimeline::new(remote.build_write_index()),
        );
        let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
        let outcome = history.merge_and_resolve(branch, &timeline, request, &header, Side::Ours);
        let Ok(MergeOutcome::Merged(merged)) = outcome else { panic!("{outcome:?}") };
        let compute_root = |branch| history.get_head(branch).unwrap().get_root_hash().unwrap();
        assert_eq!(compute_root(&merged.branch), compute_root(&expected.branch));
        timeline.record_count.into_inner()
    });
    assert_eq!(record_counts[0], record_counts[1]);
}

#[test]
fn timeline_for_a_new_child_holds_no_writes_of_other_parents() {
    let old = Database::new(
        "CREATE TABLE parents (id INTEGER PRIMARY KEY, n INTEGER);
         CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parents (id))",
    )
    .execute(
        "INSERT INTO parents WITH RECURSIVE series (n) AS
           (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 500) SELECT n, 0 FROM series",
    );
    let commits = [old.commit("INSERT INTO children VALUES (1, 1)")];
    // The key update makes the guard read the writes of each referenced parent.
    let mut new = old.execute("UPDATE parents SET id = -1 WHERE id = 0");
    for _ in 0..40 {
        new = new.execute("UPDATE parents SET n = n + 1");
    }
    let timeline = LogTimeline::for_commits(&new.history, &new.branch, &commits);
    let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
    let outcome = new.history.merge(&new.branch, &timeline, request);
    assert!(matches!(outcome, Ok(MergeOutcome::Merged(_))));
    assert!((40..1000).contains(&timeline.count_records()), "{}", timeline.count_records());
}
