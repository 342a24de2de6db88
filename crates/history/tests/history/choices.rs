//! The choice of a side and the revert of a commit, with the rows and the work that they give.

use std::sync::Arc;

use anabranch_history::resolve::{ResolveOptions, WriteReport};
use anabranch_history::{
    Branch, Commit, CommitContent, Conflict, ConflictKind, History, HistoryError, LogTimeline,
    MergeOutcome, MergeRequest, Parent, Side, Timeline,
};
use anabranch_sql::{Engine, ResultSet, Transaction, parse_statements};
use anabranch_store::MemoryStore;
use anabranch_tree::{BulkContext, NodeStore};
use itertools::Itertools;

use crate::cost::CountingTimeline;
use crate::fixture::{Database, create_history, describe_commit, merge};

fn create_database(schema: &str, rows: &str) -> Database {
    let empty = Database { history: create_history(), branch: Branch::default() };
    empty.migrate(schema).execute(rows)
}

/// Returns a statement that runs `select` for each `i` from 1 to `count`.
fn insert_series(table: &str, count: usize, select: &str) -> String {
    format!(
        "INSERT INTO {table} WITH RECURSIVE s (i) AS \
         (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {count}) SELECT {select} FROM s"
    )
}

/// Returns the rows of `sql`, as in `1 'a', 2 'b'`.
fn query(Database { history, branch }: &Database, sql: &str) -> String {
    let mut transaction = Transaction::with_start_time(history.get_head(branch).unwrap(), 0, b"");
    let (statements, mut result) = (parse_statements(sql).unwrap(), ResultSet::default());
    let mut engine = Engine::new(history.get_nodes().clone());
    engine.execute(&mut transaction, &statements[0], &[], &mut result).unwrap();
    result.rows.iter().map(|row| row.iter().map(|it| it.to_sql_literal()).join(" ")).join(", ")
}

/// Our commits, and the remote that lacks them.
struct Divergence {
    commits: Vec<Commit>,
    ours: Database,
    theirs: Database,
}

/// The result of resolving a [`Divergence`].
struct Resolved {
    /// The merged state, unless a conflict was left undecided.
    database: Option<Database>,
    commit: Option<Commit>,
    report: WriteReport,
    /// The conflicts of all rounds.
    kinds: Vec<ConflictKind>,
}

impl Divergence {
    /// Commits each of `statements` on `base`.
    fn new(base: &Database, statements: &[impl AsRef<str>], theirs: Database) -> Self {
        let (mut ours, mut commits) = (base.clone(), Vec::<Commit>::new());
        for sql in statements {
            let parent =
                commits.last().map_or(Parent::Entry(base.branch.get_tip()), Commit::to_parent);
            let content = CommitContent::clone(&ours.commit(sql.as_ref()));
            commits.push(Commit::new(CommitContent { parents: vec![parent], ..content }));
            ours = ours.merge(commits[commits.len() - 1].clone());
        }
        Self { commits, ours, theirs }
    }

    fn resolve_with(
        &self,
        timeline: &dyn Timeline,
        is_unattended: bool,
        mut choose_winner: impl FnMut(&Conflict) -> Side,
    ) -> Result<Resolved, HistoryError> {
        let Database { history, branch } = &self.theirs;
        let parents =
            vec![Parent::Entry(branch.get_tip()), self.commits.last().unwrap().to_parent()];
        let options = ResolveOptions {
            header: &describe_commit(branch, parents, 0),
            incoming_side: Side::Ours,
            incoming_branch: Some(&self.ours.branch),
            is_unattended,
        };
        let (commits, mut kinds) = (&self.commits, Vec::new());
        let request = MergeRequest { commits, checks_late_commits: true, ..Default::default() };
        let resolved =
            history.resolve_conflicts(branch, timeline, request, &options, |conflict| {
                kinds.push(conflict.kind);
                Some(choose_winner(conflict))
            })?;
        let database = match resolved.outcome {
            MergeOutcome::Merged(it) => {
                Some(Database { history: history.clone(), branch: it.branch })
            }
            MergeOutcome::Unchanged | MergeOutcome::Conflicted(_) => None,
        };
        Ok(Resolved { database, commit: resolved.commit, report: resolved.report, kinds })
    }

    fn resolve(&self, winner: Side) -> Resolved {
        self.resolve_with(&LogTimeline::default(), false, |_| winner).unwrap()
    }

    fn resolve_unattended(&self, winner: Side) -> Resolved {
        self.resolve_with(&LogTimeline::default(), true, |_| winner).unwrap()
    }

    /// Returns the number of conflicts that `winner` decides, and the number of records that it reads
    /// from the remote's index. The result must have the rows of the winner.
    fn count_work(&self, winner: Side) -> (usize, usize) {
        let inner = self.theirs.build_write_index();
        let timeline = CountingTimeline { inner, ..CountingTimeline::default() };
        let resolved = self.resolve_with(&timeline, true, |_| winner).unwrap();
        let expected = if winner == Side::Ours { &self.ours } else { &self.theirs };
        let sql = "SELECT * FROM t ORDER BY id";
        assert_eq!(resolved.query(sql), query(expected, sql));
        (resolved.kinds.len(), timeline.record_count.into_inner())
    }
}

impl Resolved {
    fn query(&self, sql: &str) -> String {
        query(self.database.as_ref().expect("a conflict is undecided"), sql)
    }
}

const CELLS: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT, c TEXT)";
const TREE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t (id))";
const POSITIONS: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, position INTEGER UNIQUE)";

#[test]
fn one_round_discards_only_the_conflicting_cells() {
    let base = create_database(CELLS, "INSERT INTO t VALUES (1, '', '', '')");
    let theirs = base.execute("UPDATE t SET a = 'theirs', b = 'theirs', c = 'theirs'");
    let divergence = Divergence::new(&base, &["UPDATE t SET a = 'ours', b = 'ours'"], theirs);
    let resolved = divergence.resolve(Side::Ours);
    assert_eq!(resolved.query("SELECT * FROM t"), "1 'ours' 'ours' 'theirs'");
    assert_eq!(resolved.kinds, [ConflictKind::Cell]);
    let WriteReport { discarded, kept, .. } = resolved.report;
    assert_eq!(kept.iter().map(|it| it.commit).collect_vec(), [divergence.commits[0].id(); 2]);
    assert!(discarded.iter().map(|it| &it.target).eq(kept.iter().map(|it| &it.target)));
}

#[test]
fn equal_choices_merge_and_opposite_ones_conflict() {
    let base = create_database(POSITIONS, "INSERT INTO t VALUES (1, 1)");
    let theirs = base.execute("INSERT INTO t VALUES (2, 7)");
    let divergence = Divergence::new(&base, &["INSERT INTO t VALUES (3, 7)"], theirs);
    let first = divergence.resolve(Side::Ours).database.unwrap();
    assert_eq!(query(&first, "SELECT * FROM t ORDER BY id"), "1 1, 3 7");
    for (winner, is_merged) in [(Side::Ours, true), (Side::Theirs, false)] {
        let content = CommitContent::clone(&divergence.resolve(winner).commit.unwrap());
        let second = Commit::new(CommitContent { nonce: 1, ..content });
        assert_eq!(first.list_conflict_kinds(&[second]).is_empty(), is_merged, "{winner:?}");
    }
}

#[test]
fn choice_is_refused_if_an_earlier_one_gave_its_key_to_the_other_side() {
    let base = create_database(TREE, "INSERT INTO t VALUES (1, NULL), (2, NULL)");
    let theirs = base.execute("INSERT INTO t VALUES (3, 1)");
    let statements = ["INSERT INTO t VALUES (3, 2)", "UPDATE t SET parent = NULL WHERE id = 3"];
    let mut winners = [Side::Theirs, Side::Ours].into_iter();
    let divergence = Divergence::new(&base, &statements, theirs);
    let result =
        divergence.resolve_with(&LogTimeline::default(), false, |_| winners.next().unwrap());
    assert!(matches!(result, Err(HistoryError::RefusedChoice(_))));
}

#[test]
fn write_that_our_side_has_pulled_after_its_last_commit_does_not_lose() {
    let base = create_database(CELLS, "INSERT INTO t VALUES (1, 'first', '', '')");
    let pulled = base.execute("INSERT INTO t VALUES (2, 'second', '', '')");
    let theirs = pulled.execute("UPDATE t SET id = id + 1");
    let mut divergence = Divergence::new(&base, &["UPDATE t SET b = 'ours'"], theirs);
    divergence.ours = pulled.merge(divergence.commits[0].clone());
    let resolved = divergence.resolve(Side::Ours);
    assert_eq!(
        resolved.query("SELECT id, a, b FROM t ORDER BY id"),
        "1 'first' 'ours', 2 'second' ''"
    );
}

/// Asserts that the conflicts do not grow with the length of a chain, and the records only in proportion.
#[track_caller]
fn assert_linear_work(winner: Side, create_divergence: impl Fn(usize) -> Divergence) {
    let [short, long] = [50, 200].map(|length| create_divergence(length).count_work(winner));
    assert!(short.0 == long.0 && long.0 <= 3, "{short:?} {long:?}");
    assert!(long.1 <= 4 * short.1 + 50, "{short:?} {long:?}");
}

#[test]
fn chain_of_inserted_children_is_discarded_in_one_round() {
    assert_linear_work(Side::Ours, |length| {
        let base = create_database(TREE, "INSERT INTO t VALUES (0, NULL)");
        let theirs = base.execute(&insert_series("t", length, "i, i - 1"));
        Divergence::new(&base, &["DELETE FROM t"], theirs)
    });
}

#[test]
fn chain_of_deleted_parents_returns_in_one_round() {
    assert_linear_work(Side::Ours, |length| {
        let base = create_database(TREE, &insert_series("t", length, "i, nullif(i - 1, 0)"));
        let delete = |it: Database, id| it.execute(&format!("DELETE FROM t WHERE id = {id}"));
        let theirs = (1..=length).rev().fold(base.clone(), delete);
        Divergence::new(&base, &[format!("INSERT INTO t VALUES (0, {length})")], theirs)
    });
}

/// Returns the statements that move each of `length` rows to the next position.
fn list_shifts(length: usize) -> Vec<String> {
    (1..=length)
        .rev()
        .map(|id| format!("UPDATE t SET position = position + 1 WHERE id = {id}"))
        .collect()
}

#[test]
fn unattended_theirs_follows_a_chain_of_unique_values_in_one_round() {
    assert_linear_work(Side::Theirs, |length| {
        let base = create_database(POSITIONS, &insert_series("t", length, "i, i"));
        let theirs = base.execute(&format!("INSERT INTO t VALUES (0, {length} + 1)"));
        Divergence::new(&base, &list_shifts(length), theirs)
    });
}

#[test]
fn unattended_ours_stops_at_a_unique_value_that_its_choice_has_restored() {
    let base = create_database(POSITIONS, &insert_series("t", 2, "i, i"));
    let theirs = list_shifts(2).iter().fold(base.clone(), |it, sql| it.execute(sql));
    let divergence = Divergence::new(&base, &["INSERT INTO t VALUES (0, 3)"], theirs);
    let stopped = divergence.resolve_unattended(Side::Ours);
    assert!(stopped.database.is_none());
    assert_eq!(stopped.report.discarded.len(), 1);
    let resolved = divergence.resolve(Side::Ours);
    assert_eq!(resolved.query("SELECT * FROM t ORDER BY id"), "0 3, 1 1, 2 2");
}

#[test]
fn resolution_reads_equally_many_records_with_a_hundredfold_backlog() {
    let schema = format!("{TREE}; CREATE TABLE other (id INTEGER PRIMARY KEY)");
    let base = create_database(&schema, "INSERT INTO t VALUES (1, NULL), (2, NULL), (3, NULL)");
    for winner in [Side::Ours, Side::Theirs] {
        let counts = [3, 300].map(|commit_count| {
            let changed =
                base.execute("UPDATE t SET id = 4 WHERE id = 1; DELETE FROM t WHERE id = 2");
            let insert = |it: Database, id| it.execute(&format!("INSERT INTO other VALUES ({id})"));
            let theirs = (0..commit_count).fold(changed, insert);
            let statements =
                ["UPDATE t SET parent = 3 WHERE id = 1", "INSERT INTO t VALUES (5, 2)"];
            Divergence::new(&base, &statements, theirs).count_work(winner)
        });
        assert_eq!(counts[0], counts[1], "{winner:?}");
    }
}

/// The remote's commit, our commit, and the kind of their conflict. The migration copies each row.
const BACKLOG_CASES: [(&str, &str, ConflictKind); 6] = [
    (
        "UPDATE t SET title = 'a' WHERE id = 1",
        "UPDATE t SET title = 'b' WHERE id = 1",
        ConflictKind::Cell,
    ),
    (
        "DELETE FROM t WHERE id = 1",
        "UPDATE t SET title = 'b' WHERE id = 2",
        ConflictKind::Existence,
    ),
    (
        "UPDATE t SET id = 4 WHERE id = 1",
        "UPDATE t SET title = 'b' WHERE id = 1",
        ConflictKind::Existence,
    ),
    (
        "DELETE FROM t WHERE id = 3",
        "INSERT INTO t (id, parent) VALUES (4, 3)",
        ConflictKind::ForeignKey,
    ),
    (
        "UPDATE t SET slug = 7 WHERE id = 1",
        "UPDATE t SET slug = 7 WHERE id = 3",
        ConflictKind::Unique,
    ),
    (
        "UPDATE t SET stock = 0 WHERE id = 1",
        "UPDATE t SET stock = 1 WHERE id = 1",
        ConflictKind::Check,
    ),
];

/// Returns the lookups, the index records and the chunks that a clone without a cache reads to make `winner` win.
fn measure_resolution(
    store: &Arc<MemoryStore>,
    divergence: &mut Divergence,
    winner: Side,
) -> [usize; 3] {
    let Database { history, branch } = &divergence.theirs;
    let timeline = CountingTimeline::new(divergence.theirs.build_write_index());
    let nodes = history.get_nodes();
    let branch = nodes.get_object(&nodes.put_object(branch, &[]).unwrap()).unwrap();
    let history = history.with_context(BulkContext::new(&NodeStore::new(store.clone())));
    divergence.theirs = Database { history, branch };
    let initial_count = store.get_read_count();
    let resolved = divergence.resolve_with(&timeline, true, |_| winner).unwrap();
    assert!(resolved.database.is_some() && !resolved.report.discarded.is_empty());
    let chunk_count = store.get_read_count() - initial_count;
    [timeline.lookup_count.into_inner(), timeline.record_count.into_inner(), chunk_count]
}

/// The backlog follows the conflicting commit, and updates other rows of the same table.
#[test]
fn work_of_each_kind_of_resolution_does_not_follow_the_backlog() {
    let store = Arc::new(MemoryStore::default());
    let history = History::new(BulkContext::new(&NodeStore::new(store.clone())));
    let base = Database { history, branch: Branch::default() }
        .migrate(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, slug INTEGER UNIQUE,
             stock INTEGER NOT NULL DEFAULT 2 MERGE SUM CHECK (stock >= 0),
             parent INTEGER REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE)",
        )
        .execute("INSERT INTO t (id, parent) VALUES (1, NULL), (2, 1), (3, NULL), (9, NULL)");
    for (their_sql, our_sql, kind) in BACKLOG_CASES {
        let update =
            |it: Database, index| it.execute(&format!("UPDATE t SET title = {index} WHERE id = 9"));
        let short = (0..10).fold(base.execute(their_sql), update);
        let long = (10..1000).fold(short.clone(), update);
        for is_late in [false, true] {
            let mut divergences = [&short, &long].map(|theirs| {
                let migrate = || theirs.migrate("ALTER TABLE t ADD COLUMN note TEXT");
                Divergence::new(&base, &[our_sql], if is_late { migrate() } else { theirs.clone() })
            });
            assert_eq!(divergences[0].resolve(Side::Theirs).kinds, [kind]);
            for winner in [Side::Ours, Side::Theirs] {
                let [short, long] =
                    divergences.each_mut().map(|it| measure_resolution(&store, it, winner));
                let context = format!("{our_sql}, {is_late}, {winner:?}: {short:?}, {long:?}");
                // The search for a commit doubles its range, and the tree of the longer log has more levels.
                assert!(
                    long[0] <= 2 * short[0] && long[1] == short[1] && long[2] <= short[2] + 12,
                    "{context}"
                );
            }
        }
    }
}

#[test]
fn only_the_newest_decrements_that_violate_a_check_lose() {
    let schema =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, n INTEGER MERGE SUM CHECK (n >= 0))";
    let base = create_database(schema, "INSERT INTO t VALUES (1, '', 30), (2, '', 30)");
    let theirs = base.execute("UPDATE t SET n = n - 10 * id");
    let mut statements = vec!["UPDATE t SET n = n - 1"; 25];
    statements.push("UPDATE t SET n = n + 2, note = 'ours'");
    let resolved = Divergence::new(&base, &statements, theirs).resolve_unattended(Side::Theirs);
    assert_eq!(resolved.query("SELECT * FROM t ORDER BY id"), "1 'ours' 0, 2 'ours' 0");
    assert_eq!((resolved.kinds.len(), resolved.report.discarded.len()), (2, 3 + 13));
}

#[test]
fn search_finds_the_write_that_changed_a_key_through_a_lookup() {
    let old = create_database(
        "CREATE TABLE teams (id INTEGER PRIMARY KEY, prefix TEXT, note TEXT);
         CREATE TABLE issues (id INTEGER PRIMARY KEY, team INTEGER, title TEXT)",
        "INSERT INTO teams VALUES (1, 'a', ''), (2, 'b', ''); INSERT INTO issues VALUES (1, 1, '')",
    );
    let new = old.migrate(
        "CREATE TABLE t (id TEXT PRIMARY KEY, title TEXT);
         INSERT INTO t SELECT (SELECT prefix FROM teams WHERE teams.id = team) || id, title FROM issues;
         DROP TABLE issues",
    );
    let late = [
        "UPDATE teams SET note = 'first'",
        "UPDATE teams SET prefix = prefix || 'x', note = 'second'",
        "UPDATE teams SET note = 'third' WHERE id = 2",
    ];
    let update = "UPDATE t SET title = 'new'";
    let sql = "SELECT t.*, prefix, note FROM t, teams ORDER BY teams.id";
    let expected = "'a1' 'new' 'a' 'second', 'a1' 'new' 'bx' 'third'";
    let divergence = Divergence::new(&old, &late, new.execute(update));
    assert_eq!(divergence.resolve_unattended(Side::Theirs).query(sql), expected);

    let branch = merge(&new.history, &new.branch, &divergence.commits, &[]).branch;
    let divergence = Divergence::new(&new, &[update], Database { branch, ..new.clone() });
    assert!(divergence.resolve_unattended(Side::Ours).commit.is_none());
    assert_eq!(divergence.resolve(Side::Ours).query(sql), expected);
}

#[test]
fn cascade_is_discarded_with_its_cause_and_without_the_other_deletes() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, \
                  parent INTEGER REFERENCES t (id) ON DELETE CASCADE)";
    let rows =
        "INSERT INTO t VALUES (1, '', NULL), (2, '', 1), (3, '', 1), (4, '', NULL), (5, '', 4)";
    let listed = create_database(schema, rows);
    for base in [listed.with_bulk_writes(), listed] {
        let theirs = base.execute("DELETE FROM t WHERE parent IS NULL");
        let divergence = Divergence::new(&base, &["UPDATE t SET note = 'x' WHERE id = 2"], theirs);
        let resolved = divergence.resolve_unattended(Side::Ours);
        assert_eq!(resolved.query("SELECT id, note FROM t ORDER BY id"), "1 '', 2 'x', 3 ''");
    }
}

/// Returns `database` with the revert of `commit`, that revert, and the number of skipped writes.
fn revert(database: &Database, commit: &Commit) -> Result<(Database, Commit, usize), String> {
    let Database { history, branch } = database;
    let result =
        history.create_revert(branch, &LogTimeline::default(), std::slice::from_ref(commit));
    let (amendments, report) = result.unwrap().map_err(|conflict| conflict.message)?;
    let header = describe_commit(branch, vec![Parent::Entry(branch.get_tip())], 0);
    let revert = Commit::new(CommitContent { amendments, ..header });
    Ok((database.merge(revert.clone()), revert, report.skipped.len()))
}

#[test]
fn revert_skips_the_writes_that_have_lost_and_its_revert_does_not_restore_them() {
    let listed = create_database(CELLS, "INSERT INTO t VALUES (1, '', '', ''), (2, '', '', '')");
    for base in [listed.with_bulk_writes(), listed] {
        let theirs = base.execute("UPDATE t SET a = 'theirs' WHERE id = 1");
        let divergence = Divergence::new(&base, &["UPDATE t SET a = 'ours', b = 'ours'"], theirs);
        let Resolved { database, commit, .. } = divergence.resolve(Side::Theirs);
        let (database, sql) = (database.unwrap(), "SELECT a, b FROM t ORDER BY id");
        let refusal = revert(&database, &commit.unwrap()).err();
        assert_eq!(refusal.as_deref(), Some("it resolves a conflict, which would return"));

        let (reverted, commit, skipped_count) = revert(&database, &divergence.commits[0]).unwrap();
        assert_eq!((&*query(&reverted, sql), skipped_count), ("'theirs' '', '' ''", 1));
        let (_, repeated, skipped_count) = revert(&reverted, &divergence.commits[0]).unwrap();
        assert_eq!((repeated.amendments.len(), skipped_count), (0, 4));
        let (restored, _, skipped_count) = revert(&reverted, &commit).unwrap();
        assert_eq!((query(&restored, sql), skipped_count), (query(&database, sql), 0));
    }
}

#[test]
fn revert_of_an_overwritten_cell_needs_a_merge_rule() {
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, plain INTEGER, \
                  greatest INTEGER MERGE MAX, total INTEGER MERGE SUM)";
    let listed = create_database(schema, "INSERT INTO t VALUES (1, 0, 0, 0)");
    for base in [listed.with_bulk_writes(), listed] {
        let revert_first = |column: &str| {
            let first = base.commit(&format!("UPDATE t SET {column} = 5"));
            let second = base.merge(first.clone()).commit(&format!("UPDATE t SET {column} = 7"));
            let (database, ..) = revert(&base.merge(first.clone()).merge(second.clone()), &first)?;
            let sql = format!("SELECT {column} FROM t");
            Ok::<_, String>([query(&database, &sql), query(&revert(&database, &second)?.0, &sql)])
        };
        assert!(
            revert_first("plain").unwrap_err().contains("has since written plain of row id = 1")
        );
        assert_eq!(revert_first("greatest").unwrap(), ["7", "0"]);
        assert_eq!(revert_first("total").unwrap(), ["2", "0"]);
    }
}
