//! Minimal histories in which an old-version commit changes the key of a row.

use anabranch_history::ConflictKind::Moved;
use anabranch_history::{
    Commit, CommitContent, ConflictKind, HistoryError, LogTimeline, MergeOutcome, MergeRequest,
    Parent, PushResult,
};

use anabranch_table::SchemaVersion;

use crate::fixture::Database;

const REKEY: &str = "ALTER TABLE t REKEY id FROM (a) ON DUPLICATE COLLAPSE";
const ADD_COLUMN: &str = "ALTER TABLE t ADD c INTEGER";

fn create_database() -> Database {
    Database::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); \
         CREATE TABLE u (id INTEGER PRIMARY KEY, a INTEGER)",
    )
    .execute("INSERT INTO t VALUES (1, 1, 0); INSERT INTO u VALUES (1, 1)")
}

#[test]
fn late_edit_does_not_undo_a_delete_two_versions_later() {
    let old = create_database();
    let new = old.migrate(REKEY).migrate(ADD_COLUMN);
    let commits = [new.commit("DELETE FROM t"), old.commit("UPDATE t SET a = 2")];
    assert_eq!(new.list_conflict_kinds(&commits), [Moved]);
}

#[test]
fn removing_one_of_identical_rows_moves_them_all() {
    let old = create_database().execute("INSERT INTO t VALUES (2, 1, 0)");
    let new = old.migrate("ALTER TABLE t REKEY id ON DUPLICATE KEEP");
    let edit = new.commit("UPDATE t SET b = 5 WHERE id = (SELECT min(id) FROM t)");
    assert_eq!(new.list_conflict_kinds(&[edit, old.commit("DELETE FROM t WHERE id = 1")]), [Moved]);
}

#[test]
fn claim_that_follows_colliding_inserts_succeeds_once_they_are_renumbered() {
    let old = create_database();
    let new = old.migrate("ALTER TABLE t REKEY id ON DUPLICATE KEEP");
    let inserts = [
        old.commit("INSERT INTO t VALUES (2, 2, 0)"),
        new.commit("INSERT INTO t (a, b) VALUES (2, 0)"),
    ];
    let request = MergeRequest { commits: &inserts, skips_guard: true, ..MergeRequest::default() };
    let Ok(MergeOutcome::Merged(fused)) =
        new.history.merge(&new.branch, &LogTimeline::default(), request)
    else {
        panic!("the inserts have no merged rows");
    };
    let sql = "UPDATE t SET b = 0 WHERE a = 2; UPDATE u SET a = 2";
    let mut push = Database { branch: fused.branch, ..new.clone() }.create_claim(sql);
    let parents = inserts.iter().map(Commit::to_parent).collect();
    let claim = Commit::new(CommitContent { parents, ..CommitContent::clone(&push.commits[0]) });
    push.commits = [&inserts[..], &[claim]].concat();

    let (history, index) = (&new.history, new.build_write_index());
    let outcome = history.merge_pushes(&new.branch, &index, &[push], None, 0);
    let [PushResult::Conflicted(conflicts)] = &outcome.results[..] else {
        panic!("{:?}", outcome.results)
    };
    // The clone takes this kind for a stale claim, so it pulls and runs the claim again.
    assert_eq!(Vec::from_iter(conflicts.iter().map(|it| it.kind)), [ConflictKind::KeyCollision]);
    assert_eq!(outcome.branch.get_tip(), new.branch.get_tip());

    let pulled = new.merge_and_renumber(&inserts);
    let (index, pushes) = (pulled.build_write_index(), [pulled.create_claim(sql)]);
    let outcome = history.merge_pushes(&pulled.branch, &index, &pushes, None, 0);
    assert!(matches!(outcome.results[..], [PushResult::Accepted { .. }]), "{:?}", outcome.results);
    let expected = new.execute("INSERT INTO t (a, b) VALUES (2, 0), (2, 0); UPDATE u SET a = 2");
    let [actual, expected] = [outcome.branch, expected.branch]
        .map(|it| history.get_head(&it).unwrap().compact(history.get_nodes()).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn row_that_reuses_the_key_of_a_moved_row_has_not_moved() {
    let new = create_database()
        .migrate("INSERT INTO u SELECT id + 1, a FROM t WHERE a = 1; DELETE FROM t WHERE a = 1")
        .execute("INSERT INTO t VALUES (1, 5, 0)")
        .migrate(ADD_COLUMN);
    assert_eq!(new.list_conflict_kinds(&[new.commit("UPDATE t SET b = 1")]), []);
}

#[test]
fn lookup_moves_a_row_that_nobody_wrote() {
    // The moved row loses against its duplicates, so no row of the output changes.
    let old = create_database().execute(
        "UPDATE t SET b = 9; INSERT INTO t VALUES (2, 1, 1), (3, 2, 1); INSERT INTO u VALUES (2, 1), (3, 2)",
    );
    let new =
        old.migrate(&format!("UPDATE t SET a = (SELECT a FROM u WHERE u.id = t.id); {REKEY}"));
    let new = new.execute("DELETE FROM t WHERE a = 1");
    assert_eq!(new.list_conflict_kinds(&[old.commit("UPDATE u SET a = 2 WHERE id = 1")]), [Moved]);
}

#[test]
fn row_that_returns_under_another_key_conflicts_with_a_bulk_delete() {
    let old = create_database();
    let new = old.migrate(REKEY).with_bulk_writes().execute("DELETE FROM t");
    let new = Database { history: old.history.clone(), ..new };
    let delete = old.commit("DELETE FROM t");
    let mut insert =
        CommitContent::clone(&old.merge(delete.clone()).commit("INSERT INTO t VALUES (1, 2, 0)"));
    insert.parents = vec![delete.to_parent()];
    let insert = Commit::new(insert);
    assert_eq!(new.merge(delete).list_conflict_kinds(&[insert]), [Moved]);
}

#[test]
fn write_to_a_filtered_row_does_not_reach_a_row_with_its_key() {
    let old = create_database();
    let new = old.migrate("DELETE FROM t WHERE a = 1").execute("INSERT INTO t VALUES (1, 5, 0)");
    let new = new.migrate(ADD_COLUMN);
    let commits = [new.commit("UPDATE t SET b = 1")];
    let Database { history, branch } = &mut new.merge(old.commit("UPDATE t SET b = 2"));

    branch.release_versions_below(SchemaVersion(2));
    let request = MergeRequest { commits: &commits, ..MergeRequest::default() };
    crate::fixture::merge(history, branch, &commits, &[]);
    branch.release_versions_below(SchemaVersion(3));
    let outcome = history.merge(branch, &LogTimeline::default(), request);
    assert!(matches!(outcome, Err(HistoryError::VersionNotHeld(SchemaVersion(2)))), "{outcome:?}");
}

#[test]
fn late_delete_leaves_a_reinserted_row_with_or_without_a_log_that_accepted_both() {
    let old = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT)")
        .execute("INSERT INTO t VALUES (1, 'x')");
    let restored = old.migrate("ALTER TABLE t ADD b TEXT").execute("DELETE FROM t").migrate(REKEY);
    let commits = [restored.commit("INSERT INTO t (a) VALUES ('x')"), old.commit("DELETE FROM t")];
    let lost = crate::fixture::merge(&old.history, &restored.branch, &commits, &[]).entry;
    let header = lost.to_header(SchemaVersion(3), vec![SchemaVersion(2), SchemaVersion(3)]);
    for headers in [&[][..], &[header]] {
        let commits = &[&commits[..], headers].concat();
        let request =
            MergeRequest { commits, checks_late_commits: true, ..MergeRequest::default() };
        let outcome =
            old.history.merge(&restored.branch, &LogTimeline::default(), request).unwrap();
        let MergeOutcome::Merged(merged) = outcome else { panic!("unexpected {outcome:?}") };
        let [actual, expected] = [merged.branch, restored.merge(commits[0].clone()).branch]
            .map(|it| old.history.get_head(&it).unwrap().get_root_hash().unwrap());
        assert_eq!(actual, expected);
    }
}

const KEEP_EVENTS: &str = "ALTER TABLE events REKEY id ON DUPLICATE KEEP";
const DELETE_EVENTS: &str = "DELETE FROM events";

fn create_events() -> Database {
    Database::new("CREATE TABLE events (id TEXT PRIMARY KEY DEFAULT 'e1', kind TEXT)")
}

/// Returns `commits` and the header of an entry in which an earlier release has accepted them.
fn append_header(database: &Database, commits: &[Commit]) -> Vec<Commit> {
    let entry =
        crate::fixture::merge(&database.history, &database.branch, &commits[..1], &[]).entry;
    let version = database.branch.get_version();
    let mut content = CommitContent::clone(&entry.to_header(version, vec![version]));
    content.parents.extend(commits[1..].iter().map(Commit::to_parent));
    [commits, &[Commit::new(content)]].concat()
}

/// Returns `commit` with `parent` in place of its parents.
fn replace_parent(commit: &Commit, parent: &Commit) -> Commit {
    Commit::new(CommitContent { parents: vec![parent.to_parent()], ..CommitContent::clone(commit) })
}

#[test]
fn deletes_of_different_identical_rows_that_a_log_has_accepted_do_not_conflict() {
    let old = create_events();
    let new = old.migrate(KEEP_EVENTS);
    let format_insert = |id| format!("INSERT INTO events VALUES ('{id}', 'ping')");
    let [left, right] = ["b", "c"].map(|id| {
        let insert = old.commit(&format_insert(id));
        let delete = new.merge(insert.clone()).commit(DELETE_EVENTS);
        let parents = vec![Parent::Entry(new.branch.get_tip()), insert.to_parent()];
        [insert, Commit::new(CommitContent { parents, ..CommitContent::clone(&delete) })]
    });
    let commits = [left, right].concat();
    assert_eq!(new.list_conflict_kinds(&commits), [Moved]);
    let accepted =
        crate::fixture::merge(&new.history, &new.branch, &append_header(&new, &commits), &[]);
    let timeline = LogTimeline::default();
    let request =
        MergeRequest { commits: &[old.commit(&format_insert("d"))], ..MergeRequest::default() };
    let outcome = new.history.merge(&accepted.branch, &timeline, request).unwrap();
    assert!(matches!(outcome, MergeOutcome::Merged(_)), "{outcome:?}");
}

#[test]
fn reinserts_of_an_identical_row_that_a_log_has_accepted_do_not_conflict() {
    let insert_sql = "INSERT INTO events (kind) VALUES ('ping')";
    let old = create_events().execute(insert_sql);
    let new = old.migrate(KEEP_EVENTS);
    let [late, newer] = [&old, &new].map(|database| {
        let delete = database.commit(DELETE_EVENTS);
        let insert = replace_parent(&database.merge(delete.clone()).commit(insert_sql), &delete);
        [delete, insert]
    });
    let commits = [newer, late].concat();
    for (commits, expected) in [(&commits, false), (&append_header(&new, &commits), true)] {
        let request = MergeRequest { commits, ..MergeRequest::default() };
        let outcome = new.history.merge(&new.branch, &LogTimeline::default(), request).unwrap();
        assert_eq!(matches!(outcome, MergeOutcome::Merged(_)), expected);
    }
}
