//! The guard's rules on one row. Each history must have one outcome in every order and batching.

use anabranch_history::{
    Commit, CommitContent, ConflictKind, LogTimeline, MergeOutcome, MergeRequest, Timeline,
};
use anabranch_table::diff_rows;
use itertools::Itertools;

use crate::fixture::{Database, merge};

use ConflictKind::{Cell, Existence, KeyCollision};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, title TEXT, \
    views INTEGER NOT NULL DEFAULT 0 MERGE SUM, peak INTEGER MERGE MAX)";
const INSERT: &str = "INSERT INTO t (id, title, views, peak) VALUES (1, 'a', 1, 1)";
const DELETE: &str = "DELETE FROM t";
const INCREMENT: &str = "UPDATE t SET views = views + 10";
const RETITLE: &str = "UPDATE t SET title = 'b'";
const MIGRATION: &str = "ALTER TABLE t ADD note TEXT";

/// The rows of `t` as text, or the kinds of the conflicts.
type Outcome = Result<String, Vec<ConflictKind>>;

/// One author's state, and the commits that lead to it from the shared start.
#[derive(Clone)]
pub struct Author {
    pub database: Database,
    pub commits: Vec<Commit>,
}

impl Author {
    pub fn new(database: &Database) -> Self {
        Self { database: database.clone(), commits: Vec::new() }
    }

    /// Commits `sql`. `nonce` tells equal commits of different authors apart.
    pub fn execute(self, sql: &str, nonce: u64) -> Self {
        let content = CommitContent::clone(&self.database.commit(sql));
        self.add_commit(CommitContent { nonce, ..content })
    }

    pub fn revert(self, commit: &Commit, nonce: u64) -> Self {
        let content = self.database.describe_revert(commit).expect("the revert is refused");
        self.add_commit(CommitContent { nonce, ..content })
    }

    fn add_commit(mut self, mut content: CommitContent) -> Self {
        if let Some(last) = self.commits.last() {
            content.parents = vec![last.to_parent()];
        }
        let commit = Commit::new(content);
        self.database = self.database.merge(commit.clone());
        self.commits.push(commit);
        self
    }
}

fn create_database(statements: &[&str]) -> Database {
    statements.iter().fold(Database::new(SCHEMA), |it, sql| it.execute(sql))
}

fn create_author(start: &Database, statements: &[&str], nonce: u64) -> Author {
    statements.iter().fold(Author::new(start), |author, sql| author.execute(sql, nonce))
}

fn format_rows(Database { history, branch }: &Database) -> String {
    let head = history.get_head(branch).unwrap();
    let table = head.schema.tables.values().find(|table| table.name == "t").unwrap();
    let rows = head.get_rows_tree(table.id);
    let changes = diff_rows(history.get_nodes(), table, &Default::default(), &rows);
    changes.map(|change| change.unwrap().after.unwrap().iter().take(4).join(" ")).join("; ")
}

fn merge_batches(start: &Database, batches: &[Vec<Commit>], is_complete: bool) -> Outcome {
    let mut database = start.clone();
    for commits in batches {
        let timeline: &dyn Timeline =
            if is_complete { &database.build_write_index() } else { &LogTimeline::default() };
        let request = MergeRequest { commits, ..MergeRequest::default() };
        match database.history.merge(&database.branch, timeline, request).unwrap() {
            MergeOutcome::Merged(merged) => database.branch = merged.branch,
            MergeOutcome::Unchanged => {}
            MergeOutcome::Conflicted(result) => {
                assert!(
                    result.conflicts.iter().all(|it| !it.rows.is_empty() && !it.causes.is_empty())
                );
                return Err(result.conflicts.iter().map(|conflict| conflict.kind).collect());
            }
        }
    }
    Ok(format_rows(&database))
}

/// Merges the commits of two authors into `start` in both orders, in one entry and in two.
#[track_caller]
fn merge_authors(start: &Database, left: &Author, right: &Author) -> Outcome {
    let mut outcomes = Vec::new();
    for (first, second) in [(left, right), (right, left)] {
        let batches = [first.commits.clone(), second.commits.clone()];
        for is_complete in [false, true] {
            outcomes.push(merge_batches(start, &batches, is_complete));
            outcomes.push(merge_batches(start, &[batches.concat()], is_complete));
        }
    }
    assert!(outcomes.iter().all_equal(), "{outcomes:?}");
    outcomes.swap_remove(0)
}

/// Merges two lists of statements at one version, and with a migration between them in each direction.
#[track_caller]
fn merge_statements(start: &[&str], left: &[&str], right: &[&str]) -> Outcome {
    let old = create_database(start);
    let new = old.migrate(MIGRATION);
    let outcomes = [(&old, &old), (&old, &new), (&new, &old)].map(|(first, second)| {
        let [left, right] = [create_author(first, left, 1), create_author(second, right, 2)];
        merge_authors(&new, &left, &right)
    });
    assert!(outcomes.iter().all_equal(), "{outcomes:?}");
    outcomes[0].clone()
}

#[test]
fn equal_inserts_become_one_row_and_an_update_supersedes_both() {
    assert_eq!(merge_statements(&[], &[INSERT], &[INSERT]).unwrap(), "1 a 2 1");
    let old = create_database(&[]);
    for start in [&old, &old.migrate(MIGRATION)] {
        let updater = create_author(start, &[INSERT, RETITLE, INCREMENT], 1);
        let outcome = merge_authors(start, &updater, &create_author(&old, &[INSERT], 2));
        assert_eq!(outcome.unwrap(), "1 b 12 1");
    }
}

#[test]
fn different_inserts_conflict_even_if_updates_make_them_equal() {
    let other = "INSERT INTO t (id, title) VALUES (1, 'c')";
    assert_eq!(merge_statements(&[], &[INSERT], &[other]), Err(vec![Cell]));
    assert_eq!(merge_statements(&[], &[INSERT, RETITLE], &[other, RETITLE]), Err(vec![Cell]));
}

#[test]
fn removers_must_together_have_had_every_update() {
    for update in [RETITLE, INCREMENT, "UPDATE t SET peak = 0"] {
        assert_eq!(merge_statements(&[INSERT], &[update], &[DELETE]), Err(vec![Existence]));
        assert_eq!(merge_statements(&[INSERT], &[update], &[DELETE, INSERT]), Err(vec![Existence]));
        assert_eq!(merge_statements(&[INSERT], &[update, DELETE], &[DELETE]).unwrap(), "");
    }
}

#[test]
fn key_change_merges_with_no_other_write_to_its_keys() {
    let rekey = "UPDATE t SET id = 2";
    for other in [RETITLE, INCREMENT, DELETE, "INSERT INTO t VALUES (2, 'a', 1, 1)"] {
        let other = other.replace("INTO t", "INTO t (id, title, views, peak)");
        assert_eq!(merge_statements(&[INSERT], &[rekey], &[&other]), Err(vec![Existence]));
    }
}

#[test]
fn delete_merges_with_the_delete_of_a_later_row_unless_the_first_has_moved() {
    let start = create_database(&[INSERT]);
    let merge_with_delete = |statements: &[&str]| {
        merge_authors(
            &start,
            &create_author(&start, statements, 1),
            &create_author(&start, &[DELETE], 2),
        )
    };
    assert_eq!(merge_with_delete(&[DELETE, INSERT, DELETE]), Ok(String::new()));
    assert_eq!(
        merge_with_delete(&["UPDATE t SET id = 2", INSERT, "DELETE FROM t WHERE id = 1"]),
        Err(vec![Existence])
    );
}

/// Merges a revert of `reverted` with `statements`, whose author had it, at its version and the next.
#[track_caller]
fn merge_revert(start: &[&str], reverted: &str, statements: &[&str]) -> Outcome {
    let before = create_database(start);
    let commit = before.commit(reverted);
    let old = before.merge(commit.clone());
    let new = old.migrate(MIGRATION);
    let reverter = Author::new(&old).revert(&commit, 1);
    let outcomes =
        [&old, &new].map(|it| merge_authors(&new, &reverter, &create_author(it, statements, 2)));
    assert_eq!(outcomes[0], outcomes[1]);
    outcomes[0].clone()
}

#[test]
fn write_that_builds_on_a_discarded_one_conflicts() {
    assert_eq!(merge_revert(&[], INSERT, &[INCREMENT]), Err(vec![Existence]));
    assert_eq!(merge_revert(&[], INSERT, &[DELETE]), Err(vec![Existence]));
    assert_eq!(merge_revert(&[INSERT], RETITLE, &["UPDATE t SET title = 'a'"]), Err(vec![Cell]));
    let raise = "UPDATE t SET peak = peak + 1";
    assert_eq!(merge_revert(&[INSERT], raise, &[raise]), Err(vec![Cell]));
    assert_eq!(merge_revert(&[INSERT], INCREMENT, &[DELETE]), Err(vec![Existence]));
}

#[test]
fn discarded_write_does_not_affect_other_cells_or_increments() {
    assert_eq!(merge_revert(&[INSERT], RETITLE, &[INCREMENT]).unwrap(), "1 a 11 1");
    assert_eq!(
        merge_revert(&[INSERT], INCREMENT, &["UPDATE t SET views = views + 5"]).unwrap(),
        "1 a 6 1"
    );
}

/// Merges a revert of `commit` into `database`. Its author has every commit, so its own window is empty.
#[track_caller]
fn merge_revert_on_tip(database: &Database, commit: &Commit) -> Outcome {
    let revert = [vec![Commit::new(database.describe_revert(commit).unwrap())]];
    let outcome = merge_batches(database, &revert, true);
    assert_eq!(outcome, merge_batches(database, &revert, false));
    outcome
}

#[test]
fn discarding_one_of_two_deletes_exposes_the_update_that_only_it_had() {
    let start = create_database(&[INSERT]);
    let updated = start.execute(INCREMENT);
    let delete = updated.commit(DELETE);
    let deleted = updated.merge(delete.clone()).merge(start.commit(DELETE));
    assert_eq!(merge_revert_on_tip(&deleted, &delete), Err(vec![Existence]));
}

#[test]
fn discarding_a_late_delete_exposes_its_update_to_a_newer_delete() {
    let old = create_database(&[INSERT]);
    let late = create_author(&old, &[INCREMENT, DELETE], 1).commits;
    let mut new = old.migrate(MIGRATION).execute(DELETE);
    new.branch = merge(&new.history, &new.branch, &late, &[]).branch;
    assert_eq!(merge_revert_on_tip(&new, &late[1]), Err(vec![Existence]));
}

#[test]
fn equal_reinserts_conflict_instead_of_adding_up_a_copied_counter() {
    let save = "DELETE FROM t; INSERT INTO t (id, title, views, peak) VALUES (1, 'b', 1, 1)";
    assert_eq!(merge_statements(&[INSERT], &[save], &[save]), Err(vec![Existence]));
}

#[test]
fn equal_updates_merge() {
    assert_eq!(merge_statements(&[INSERT], &[RETITLE], &[RETITLE]).unwrap(), "1 b 1 1");
}

#[test]
fn restored_increment_conflicts_with_a_delete_that_precedes_it_in_the_log() {
    let start = create_database(&[INSERT]);
    let updater = create_author(&start, &[INCREMENT], 1);
    let commits = updater.clone().revert(&updater.commits[0], 2).commits;
    let mut deleted = start.execute(DELETE).execute(INSERT);
    deleted.branch = merge(&deleted.history, &deleted.branch, &commits, &[]).branch;
    assert_eq!(merge_revert_on_tip(&deleted, &commits[1]), Err(vec![Existence]));
}

#[test]
fn delete_merges_with_a_late_change_of_a_backfilled_count_but_a_key_change_does_not() {
    let old = create_database(&[INSERT])
        .migrate("CREATE TABLE notes (id INTEGER PRIMARY KEY, t_id INTEGER)")
        .execute("INSERT INTO notes VALUES (1, 1)");
    let new = old.migrate(
        "ALTER TABLE t ADD note_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
         UPDATE t SET note_count = (SELECT count(*) FROM notes WHERE t_id = t.id)",
    );
    let late = create_author(&old, &["DELETE FROM notes"], 1);
    assert_eq!(merge_authors(&new, &late, &create_author(&new, &[DELETE], 2)).unwrap(), "");
    let rekey = create_author(&new, &["UPDATE t SET id = 2"], 2);
    assert_eq!(merge_authors(&new, &late, &rekey), Err(vec![Existence]));

    let reinsert = create_author(&new, &[DELETE, INSERT], 2);
    let merged = reinsert.database.merge(late.commits[0].clone());
    let compute_root =
        |it: &Database| it.history.get_head(&it.branch).unwrap().get_root_hash().unwrap();
    assert_eq!(
        compute_root(&merged),
        compute_root(&reinsert.database.execute("DELETE FROM notes"))
    );
}

#[test]
fn delete_of_one_part_of_a_union_depends_only_on_the_column_that_it_copies() {
    let old = create_database(&[INSERT]);
    let new = old.migrate(
        "CREATE TABLE parts (id INTEGER, part INTEGER, value TEXT, PRIMARY KEY (id, part));
         ALTER TABLE t ADD note TEXT;
         INSERT INTO parts SELECT id, 0, title FROM t UNION ALL SELECT id, 1, note FROM t",
    );
    let late = create_author(&old, &[RETITLE, "UPDATE t SET title = 'a'"], 1);
    let [title, note] = [0, 1].map(|part| {
        let delete = format!("DELETE FROM parts WHERE part = {part}");
        merge_authors(&new, &late, &create_author(&new, &[&delete], 2))
    });
    assert_eq!((title, note), (Err(vec![Existence]), Ok("1 a 1 1".into())));
}

#[test]
fn inserts_of_one_content_key_collide_under_keep_or_after_an_edit() {
    let insert = "INSERT INTO t (title) VALUES ('a')";
    for (rule, left, is_collision) in [
        ("KEEP", &[insert][..], true),
        ("FAIL", &[insert], false),
        ("FAIL", &[insert, RETITLE], true),
    ] {
        let schema =
            format!("CREATE TABLE t (id UUID, title TEXT, CONTENT KEY id ON DUPLICATE {rule})");
        let start = Database::new(&schema);
        let outcome = merge_authors(
            &start,
            &create_author(&start, left, 1),
            &create_author(&start, &[insert], 2),
        );
        assert_eq!(outcome.err(), is_collision.then(|| vec![KeyCollision]));
    }
}
