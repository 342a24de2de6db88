//! The work of merging late commits and bulk commits.

use std::sync::Arc;

use anabranch_history::{
    Commit, CommitContent, LogTimeline, MergeOutcome, MergeRequest, Push, PushResult,
};
use anabranch_tree::WorkBudget;

use crate::fixture::Database;

const ROW_COUNT: u32 = 6000;

const TOTALS: &str = "CREATE TABLE totals (project INTEGER PRIMARY KEY, size INTEGER);
    INSERT INTO totals SELECT project, count(*) FROM issues GROUP BY project";
const JOIN: &str =
    "SELECT issues.id, name, title FROM projects JOIN issues ON project = projects.id";

fn create_database() -> Database {
    Database::new(
        "CREATE TABLE projects (id INTEGER PRIMARY KEY, name TEXT);
         CREATE TABLE issues (id INTEGER PRIMARY KEY, project INTEGER, title TEXT)",
    )
    .execute(&format!(
        "INSERT INTO projects VALUES (0, 'web'), (1, 'api');
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {ROW_COUNT})
         INSERT INTO issues SELECT i, i % 2, 'old' FROM series"
    ))
}

fn create_copy(query: &str) -> String {
    format!(
        "CREATE TABLE tasks (id INTEGER PRIMARY KEY, project TEXT, title TEXT);
         INSERT INTO tasks {query}; DROP TABLE issues"
    )
}

/// Merges `late` with at most the work of `max_pass_count` evaluations of the issues.
fn check_work(old: &Database, migration: &str, late: &str, max_pass_count: u32) {
    let (commits, new) = ([old.commit(late)], old.migrate(migration));
    let context = new.history.get_context().clone().with_work_limit(max_pass_count * ROW_COUNT);
    let request =
        MergeRequest { commits: &commits, checks_late_commits: true, ..MergeRequest::default() };
    let history = new.history.with_context(context);
    let merged = match history.merge(&new.branch, &LogTimeline::default(), request) {
        Ok(MergeOutcome::Merged(merged)) => merged,
        result => panic!("{migration}; {late}: {:?}", result.err()),
    };
    let compute_root = |branch| history.get_head(branch).unwrap().get_root_hash().unwrap();
    let expected = old.execute(late).migrate(migration);
    assert_eq!(compute_root(&merged.branch), compute_root(&expected.branch));
}

#[test]
fn late_commit_does_not_evaluate_a_step_for_each_of_its_rows() {
    let old = create_database();
    let retitle = "UPDATE issues SET title = 'new' WHERE id <= 150";
    let common_table = create_copy("WITH kept AS (SELECT * FROM issues) SELECT * FROM kept");
    for (migration, late, max_pass_count) in [
        (
            TOTALS,
            "INSERT INTO issues SELECT -id, iif(id = 1, 7, project), '' FROM issues WHERE id <= 600",
            10,
        ),
        (&common_table, retitle, 10),
        (&common_table, &format!("{retitle}; INSERT INTO issues VALUES (0, 0, '')"), 20),
        (&create_copy(JOIN), retitle, 30),
        (&create_copy(JOIN), "UPDATE issues SET project = 1 - project WHERE id <= 500", 150),
    ] {
        check_work(&old, migration, late, max_pass_count);
    }
}

#[test]
fn late_push_with_much_work_is_merged_only_after_a_preparation() {
    let old = create_database().execute(
        "INSERT INTO projects VALUES (2, 'docs');
         INSERT INTO issues SELECT issues.id + 10000 * value, 0, '' FROM issues, json_each('[1,2,3,4,5,6]')",
    );
    let migration = "ALTER TABLE issues ADD COLUMN name TEXT;
        UPDATE issues SET name = (SELECT name FROM projects WHERE id = project)";
    let mut pushes = [0, 2].map(|id| Push {
        commits: vec![old.commit(&format!("UPDATE projects SET name = 'new' WHERE id = {id}"))],
        ..Push::default()
    });
    let new = old.migrate(migration);
    let (Database { history, branch }, index) = (&new, new.build_write_index());
    let merge_with_budget = |pushes: &[Push]| {
        let budget = Arc::new(WorkBudget::new(1 << 15));
        let history = history.with_nodes(&history.get_nodes().with_budget(&budget));
        let outcome = match pushes[0].prepared {
            Some(_) => history.merge_prepared_pushes((branch, &index), pushes, None, 0),
            None => history.merge_pushes(branch, &index, pushes, None, 0),
        };
        !budget.is_exceeded() && matches!(outcome.results[..], [PushResult::Accepted { .. }])
    };
    assert!(!merge_with_budget(&pushes[..1]) && merge_with_budget(&pushes[1..]));
    pushes[0].prepared =
        history.prepare_pushes((branch, &index), &pushes[..1], None, 0).into_ready();
    assert!(merge_with_budget(&pushes[..1]));
    let merged = history.merge_pushes(branch, &index, &pushes, None, 0).branch;
    let expected = old.execute("UPDATE projects SET name = 'new' WHERE id <> 1").migrate(migration);
    let compute_root = |branch| history.get_head(branch).unwrap().get_root_hash().unwrap();
    assert_eq!(compute_root(&merged), compute_root(&expected.branch));
}

#[test]
fn late_write_to_one_of_many_identical_rows_has_linear_work() {
    let old = create_database();
    let rekey = "ALTER TABLE issues REKEY id ON DUPLICATE KEEP";
    for migration in [rekey, &format!("{rekey}; DELETE FROM issues WHERE title = 'spam'")] {
        for late in [
            "UPDATE issues SET title = 'new' WHERE id = 1",
            "DELETE FROM issues WHERE id = 1",
            "INSERT INTO issues VALUES (0, 0, 'old')",
        ] {
            check_work(&old, migration, late, 100);
        }
    }
}

#[test]
fn late_insert_of_an_identical_row_passes_a_rekey_and_a_move_with_linear_work() {
    let old = create_database();
    let commits = [old.commit("INSERT INTO issues VALUES (0, 0, 'old')")];
    let new = old.migrate("ALTER TABLE issues REKEY id ON DUPLICATE KEEP").migrate(
        "CREATE TABLE tasks (id UUID, project INTEGER, title TEXT, CONTENT KEY id ON DUPLICATE KEEP);
         INSERT INTO tasks (project, title) SELECT project, title FROM issues WHERE project = 0;
         DELETE FROM issues WHERE project = 0",
    );
    let context = new.history.get_context().clone().with_work_limit(100 * ROW_COUNT);
    let request =
        MergeRequest { commits: &commits, checks_late_commits: true, ..MergeRequest::default() };
    let result =
        new.history.with_context(context).merge(&new.branch, &LogTimeline::default(), request);
    assert!(matches!(result, Ok(MergeOutcome::Merged(_))), "{:?}", result.err());
}

/// Returns the work of merging `commits` into `database`, whose result must equal `expected`.
fn count_work(database: &Database, commits: &[Commit], expected: &Database) -> u64 {
    let budget = Arc::new(WorkBudget::new(u64::MAX));
    let history = database.history.with_nodes(&database.history.get_nodes().with_budget(&budget));
    let request = MergeRequest { commits, checks_late_commits: true, ..MergeRequest::default() };
    let outcome = history.merge(&database.branch, &database.build_write_index(), request);
    let Ok(MergeOutcome::Merged(merged)) = outcome else { panic!("{outcome:?}") };
    let compute_root = |branch| database.history.compute_root_hash(branch).unwrap();
    assert_eq!(compute_root(&merged.branch), compute_root(&expected.branch));
    budget.get_work()
}

fn format_series(count: u32) -> String {
    format!(
        "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {count})"
    )
}

#[test]
fn late_row_that_shifts_every_rank_has_linear_work() {
    const RANKS: &str = "CREATE TABLE ranks (id INTEGER PRIMARY KEY, position INTEGER);
        INSERT INTO ranks SELECT id, row_number() OVER (ORDER BY amount, id) FROM items";
    const LATE: &str = "INSERT INTO items VALUES (0, -1)";
    let [small, large] = [50_000, 200_000].map(|row_count| {
        let old = Database::new("CREATE TABLE items (id INTEGER PRIMARY KEY, amount INTEGER)")
            .execute(&format!(
                "{} INSERT INTO items SELECT i, i * 7919 % 100003 FROM series",
                format_series(row_count)
            ));
        count_work(&old.migrate(RANKS), &[old.commit(LATE)], &old.execute(LATE).migrate(RANKS))
    });
    assert!(large < 5 * small, "{small} and {large}");
}

#[test]
fn series_of_bulk_commits_has_linear_work() {
    let [short, long] = [4, 16].map(|commit_count| {
        let mut start = Database::new("CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER)");
        start.history = start.history.with_bulk_row_count(100);
        let (mut author, mut commits) = (start.clone(), Vec::new());
        for index in 0..commit_count {
            let bulk = format!(
                "{} INSERT INTO events SELECT i + {index} * 1000, 0 FROM series",
                format_series(1000)
            );
            for sql in [bulk, format!("UPDATE events SET kind = 1 WHERE id = {}", index + 1)] {
                author = author.execute(&sql);
                let tip = author.branch.get_tip().index;
                let mut entry = author.branch.get_entry(author.history.get_nodes(), tip).unwrap();
                let content = CommitContent::clone(&entry.commits.remove(0).commit);
                let parents = commits
                    .last()
                    .map_or(content.parents.clone(), |it: &Commit| vec![it.to_parent()]);
                commits.push(Commit::new(CommitContent { parents, ..content }));
            }
        }
        let concurrent = "INSERT INTO events VALUES (0, 2)";
        count_work(&start.execute(concurrent), &commits, &author.execute(concurrent))
    });
    assert!(long < 5 * short, "{short} and {long}");
}

#[test]
fn preparation_survives_late_and_bulk_commits_only_to_unrelated_tables() {
    let old = create_database()
        .migrate(
            "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
             CREATE TABLE labels (id INTEGER PRIMARY KEY, project INTEGER REFERENCES projects (id))",
        )
        .execute("INSERT INTO notes VALUES (1, 'first')");
    let migrate = |database: &Database| {
        let lookup = "ALTER TABLE issues ADD COLUMN name TEXT;
            UPDATE issues SET name = (SELECT name FROM projects WHERE id = project)";
        database.migrate(lookup).migrate("ALTER TABLE notes REKEY id FROM (body)")
    };
    let (late, new) = ("UPDATE projects SET name = 'new' WHERE id = 0", migrate(&old));
    let mut pushes = [Push { commits: vec![old.commit(late)], ..Push::default() }];
    let start = (&new.branch, &new.build_write_index());
    pushes[0].prepared = new.history.prepare_pushes(start, &pushes, None, 0).into_ready();
    let newest =
        "UPDATE issues SET title = 'new' WHERE id = 2; INSERT INTO notes (body) VALUES ('third')";
    for (other, is_related) in [
        ("INSERT INTO notes VALUES (2, 'second')", false),
        ("INSERT INTO issues VALUES (0, 0, '')", true),
        ("INSERT INTO labels VALUES (1, 1)", true),
    ] {
        for author in [old.clone(), old.with_bulk_writes()] {
            let current = new.merge(author.commit(other)).execute(newest);
            let budget = Arc::new(WorkBudget::new(u64::MAX));
            let history = new.history.with_nodes(&new.history.get_nodes().with_budget(&budget));
            let state = (&current.branch, &current.build_write_index());
            let outcome = history.merge_prepared_pushes(state, &pushes, None, 0);
            let replayed = new.history.apply_entries(&current.branch, &outcome.entries).unwrap();
            let expected = migrate(&old.execute(late).execute(other)).execute(newest);
            let compute_root = |branch| new.history.compute_root_hash(branch).unwrap();
            assert_eq!(compute_root(&outcome.branch), compute_root(&expected.branch), "{other}");
            assert_eq!(compute_root(&replayed), compute_root(&expected.branch), "{other}");
            let work = budget.get_work();
            assert_eq!(work > 10 * u64::from(ROW_COUNT), is_related, "{other}: {work}");
        }
    }
}

#[test]
fn catch_up_of_a_preparation_costs_only_the_commits_that_have_passed_it() {
    let old = create_database();
    let new = old.migrate("ALTER TABLE issues ADD COLUMN size INTEGER DEFAULT 0");
    let current = new.execute("UPDATE projects SET name = 'new' WHERE id = 0");
    let [small, large] = [1, 100].map(|push_count| {
        let mut pushes = Vec::from_iter((1..=push_count).map(|index| Push {
            commits: vec![
                old.commit(&format!("UPDATE issues SET title = '' WHERE id = {index} * 60")),
            ],
            ..Push::default()
        }));
        let start = (&new.branch, &new.build_write_index());
        pushes[0].prepared = new.history.prepare_pushes(start, &pushes, None, 0).into_ready();
        let budget = Arc::new(WorkBudget::new(u64::MAX));
        let history = new.history.with_nodes(&new.history.get_nodes().with_budget(&budget));
        let state = (&current.branch, &current.build_write_index());
        assert!(pushes[0].prepared.is_some());
        assert_eq!(history.merge_prepared_pushes(state, &pushes, None, 0).entries.len(), 1);
        budget.get_work()
    });
    assert!(
        large < 2 * small,
        "the catch-up repeats work of the late commits: {small} and {large}"
    );
}
