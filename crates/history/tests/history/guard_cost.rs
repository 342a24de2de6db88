//! The lookups and history records that pushes and resolutions need with the guard.

use anabranch_history::{Commit, MergeOutcome, MergeRequest, Parent, Side};

use crate::cost::CountingTimeline;
use crate::fixture::{Database, describe_commit};
use crate::guard::Author;

const SCHEMA: &str = "CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, owner TEXT,
        views INTEGER NOT NULL DEFAULT 0 MERGE SUM, peak INTEGER MERGE MAX);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, body TEXT,
        issue_id INTEGER REFERENCES issues ON DELETE CASCADE)";

const RETITLE: &str = "UPDATE issues SET title = 'ours' WHERE id = 1";
const INCREMENT: &str = "UPDATE issues SET views = views + 1, peak = views WHERE id = 1";
const INSERT: &str = "INSERT INTO issues (id, title) VALUES (4, 'new')";
const COMMENT: &str = "INSERT INTO comments VALUES (2, 'new', 1)";
const DELETE: &str = "DELETE FROM issues WHERE id = 2";
const REKEY: &str = "UPDATE comments SET id = 3 WHERE id = 1";
const ORDINARY_STATEMENTS: [&str; 6] = [RETITLE, INCREMENT, INSERT, COMMENT, DELETE, REKEY];

/// Returns a tracker whose rows are in the base of its second version.
fn create_tracker() -> Database {
    Database::new(SCHEMA)
        .execute(
            "INSERT INTO issues (id) VALUES (1), (2), (3); INSERT INTO comments VALUES (1, '', 2)",
        )
        .migrate("ALTER TABLE issues ADD note TEXT")
}

/// Adds `commit_count` commits that write other rows of both tables.
fn add_backlog(database: &Database, commit_count: usize) -> Database {
    (100..100 + commit_count).fold(database.clone(), |database, id| {
        database.execute(&format!(
            "UPDATE issues SET views = views + 1 WHERE id = 3; INSERT INTO comments VALUES ({id}, '', 3)"
        ))
    })
}

/// Returns the numbers of lookups and records with which the remote merges `commits`. `winner` decides
/// their conflicts, of which there must be some exactly if it is given.
fn measure_merge(remote: &Database, commits: &[Commit], winner: Option<Side>) -> [usize; 2] {
    let Database { history, branch } = remote;
    assert_eq!(remote.list_conflict_kinds(commits).is_empty(), winner.is_none());
    let timeline = CountingTimeline::new(remote.build_write_index());
    let request = MergeRequest { commits, ..MergeRequest::default() };
    let outcome = match winner {
        None => history.merge(branch, &timeline, request),
        Some(winner) => {
            let parents =
                vec![Parent::Entry(branch.get_tip()), commits.last().unwrap().to_parent()];
            history.merge_and_resolve(
                branch,
                &timeline,
                request,
                &describe_commit(branch, parents, 0),
                winner,
            )
        }
    };
    assert!(matches!(outcome, Ok(MergeOutcome::Merged(_))), "{outcome:?}");
    [timeline.lookup_count.into_inner(), timeline.record_count.into_inner()]
}

#[test]
fn serial_push_needs_no_lookup() {
    let tracker = add_backlog(&create_tracker().execute(INCREMENT), 2);
    for sql in ORDINARY_STATEMENTS {
        assert_eq!(measure_merge(&tracker, &[tracker.commit(sql)], None), [0, 0], "{sql}");
    }
}

#[test]
fn ordinary_push_reads_no_more_than_without_the_guard() {
    // The lookups and records of release 0.2.0.
    let limits = [[9, 20], [7, 0], [7, 0], [7, 0], [11, 0], [10, 0]];
    let start = create_tracker();
    let missed_sql = "UPDATE issues SET views = views + 1, owner = views WHERE id = 1";
    let remote = (0..20).fold(add_backlog(&start, 2), |it, _| it.execute(missed_sql));
    let counts = ORDINARY_STATEMENTS.map(|sql| measure_merge(&remote, &[start.commit(sql)], None));
    let is_within_limits =
        counts.as_flattened().iter().zip(limits.as_flattened()).all(|(a, b)| a <= b);
    assert!(is_within_limits, "{counts:?}");
}

#[test]
fn pushes_and_direct_resolutions_read_the_same_with_a_hundredfold_backlog() {
    let start = create_tracker();
    let conflicts = [
        (RETITLE, "UPDATE issues SET title = 'theirs' WHERE id = 1"),
        (INCREMENT, "DELETE FROM issues WHERE id = 1"),
        (DELETE, "UPDATE issues SET title = 'theirs' WHERE id = 2"),
        (INSERT, "INSERT INTO issues (id, title) VALUES (4, 'theirs')"),
        (COMMENT, "DELETE FROM issues WHERE id = 1"),
    ];
    let [short, long] = [3, 300].map(|commit_count| {
        let remote = add_backlog(&start, commit_count);
        let mut counts = Vec::from(
            ORDINARY_STATEMENTS.map(|sql| measure_merge(&remote, &[start.commit(sql)], None)),
        );
        for (ours, theirs) in conflicts {
            // Half of the backlog follows the opposing write.
            let remote = (0..commit_count).fold(remote.execute(theirs), |it, _| {
                it.execute("UPDATE issues SET views = views + 1 WHERE id = 3")
            });
            let commits = [start.commit(ours)];
            counts.extend(
                [Side::Ours, Side::Theirs].map(|it| measure_merge(&remote, &commits, Some(it))),
            );
        }
        counts
    });
    for ([short_lookups, short_records], [long_lookups, long_records]) in short.iter().zip(&long) {
        assert_eq!(short_records, long_records, "{short:?}, {long:?}");
        // The search for an amended commit doubles its range, so it takes logarithmically many lookups.
        assert!(*long_lookups <= 2 * short_lookups, "{short:?}, {long:?}");
    }
}

#[test]
fn revert_of_an_increment_reads_no_earlier_increment() {
    let [short, long] = [2, 200].map(|earlier_count| {
        let increment = "UPDATE issues SET views = views + 1 WHERE id = 1";
        let before = (0..earlier_count).fold(create_tracker(), |it, _| it.execute(increment));
        let reverted = before.commit(increment);
        let remote = before.merge(reverted.clone()).execute(increment);
        measure_merge(&remote, &Author::new(&remote).revert(&reverted, 0).commits, None)
    });
    assert_eq!(short, long);
}
