//! A push costs what it touches: not the earlier resolutions of its cell, nor other writes since a switch.

use std::sync::Arc;

use anabranch_history::{
    Commit, ConflictKind, MergeOutcome, MergeRequest, Parent, PreparedMerge, Push, Side,
};
use anabranch_tree::WorkBudget;

use crate::cost::CountingTimeline;
use crate::fixture::{Database, describe_commit};

const SCHEMA: &str = "
    CREATE TABLE issues (id INTEGER PRIMARY KEY, title TEXT, hits INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE counters (id INTEGER PRIMARY KEY, hits INTEGER NOT NULL MERGE SUM)";
const BACKFILL: &str =
    "ALTER TABLE issues ADD length INTEGER; UPDATE issues SET length = length(title)";
const REKEY: &str = "ALTER TABLE issues REKEY id FROM (title)";

fn format_insert(first_id: usize, row_count: usize) -> String {
    let rows =
        Vec::from_iter((first_id..first_id + row_count).map(|id| format!("({id}, 't{id}')")));
    format!("INSERT INTO issues (id, title) VALUES {}", rows.join(", "))
}

#[track_caller]
fn assert_equal_rows(left: &Database, right: &Database) {
    let [left, right] = [left, right].map(|it| it.history.compute_root_hash(&it.branch).unwrap());
    assert_eq!(left, right);
}

/// Returns the merged state, and the number of lookups and records that the merge has read.
fn measure_merge(
    remote: &Database,
    commits: &[Commit],
    prepared: Option<&PreparedMerge>,
) -> (Database, usize) {
    let timeline = CountingTimeline::new(remote.build_write_index());
    let request = MergeRequest { commits, prepared, ..MergeRequest::default() };
    let outcome = remote.history.merge(&remote.branch, &timeline, request);
    let Ok(MergeOutcome::Merged(merged)) = outcome else { panic!("{outcome:?}") };
    let read_count = timeline.lookup_count.into_inner() + timeline.record_count.into_inner();
    (Database { branch: merged.branch, ..remote.clone() }, read_count)
}

fn prepare_commit(remote: &Database, commit: &Commit) -> PreparedMerge {
    let pushes = [Push { commits: vec![commit.clone()], ..Push::default() }];
    let state = (&remote.branch, &remote.build_write_index());
    remote.history.prepare_pushes(state, &pushes, None, 0).into_ready().unwrap()
}

#[test]
fn clones_that_keep_overruling_each_other_read_and_amend_a_constant_number_of_writes() {
    for clone_count in [2, 3] {
        let start = Database::new(SCHEMA).execute(&format_insert(1, 1));
        let (mut remote, mut clones) = (start.clone(), vec![start.clone(); clone_count]);
        let mut costs = Vec::new();
        for index in 0..=120 {
            let update = format!("UPDATE issues SET title = '{index}'");
            let commits = [clones[index % clone_count].commit(&update)];
            let (resolution, record_count) = overrule_remote(&mut remote, &commits[0]);
            costs.push((resolution.amendments.len(), record_count));
            assert_equal_rows(&remote, &start.execute(&update));
            clones[index % clone_count] = remote.clone();
            if index == 120 {
                // A revert of the winner still shows the value that its author had.
                let revert = Commit::new(remote.describe_revert(&commits[0]).unwrap());
                let previous = format!("UPDATE issues SET title = '{}'", index - clone_count);
                assert_equal_rows(&remote.merge(revert), &start.execute(&previous));
            }
        }
        assert_eq!(costs[90], costs[120], "{costs:?}");
        assert!(costs[120].0 <= 16, "{costs:?}");
    }
}

/// Merges `commit`, which wins its conflicts. Returns the last merged commit, and the number of records read.
fn overrule_remote(remote: &mut Database, commit: &Commit) -> (Commit, usize) {
    let Database { history, branch } = &*remote;
    let parents = vec![Parent::Entry(branch.get_tip()), commit.to_parent()];
    let header = describe_commit(branch, parents, 0);
    let timeline = CountingTimeline::new(remote.build_write_index());
    let request = MergeRequest { commits: std::slice::from_ref(commit), ..MergeRequest::default() };
    let outcome = history.merge_and_resolve(branch, &timeline, request, &header, Side::Ours);
    let Ok(MergeOutcome::Merged(merged)) = outcome else { panic!("{outcome:?}") };
    remote.branch = merged.branch;
    (merged.entry.commits.last().unwrap().commit.clone(), timeline.record_count.into_inner())
}

#[test]
fn dispute_that_began_before_migrations_stops_amending_the_older_versions() {
    const ADDITION: &str = "ALTER TABLE issues ADD note TEXT";
    const OTHER_REKEY: &str = "ALTER TABLE issues REKEY id FROM (hits)";
    for (clone_count, migrations) in [
        (2, &[ADDITION][..]),
        (3, &[ADDITION]),
        (2, &[BACKFILL]),
        (2, &[OTHER_REKEY]),
        (2, &[ADDITION, OTHER_REKEY]),
    ] {
        let mut remote = Database::new(SCHEMA).execute(&format_insert(1, 1));
        let mut costs = Vec::new();
        let format_update = |index| format!("UPDATE issues SET title = '{index}'");
        let mut commits =
            Vec::from_iter((0..clone_count).map(|it| remote.commit(&format_update(it))));
        for index in 0..=120 {
            // Each clone has a late commit at each switch.
            if let (0, Some(migration)) =
                (index % 6, migrations.get((index / 6usize).wrapping_sub(1)))
            {
                remote = remote.migrate(migration);
            }
            let winner = commits[index % clone_count].clone();
            let (resolution, record_count) = overrule_remote(&mut remote, &winner);
            costs.push((resolution.amendments.len(), record_count));
            let cleared = remote.execute("UPDATE issues SET title = NULL");
            assert_equal_rows(&remote, &cleared.execute(&format_update(index)));
            if index >= 60 {
                let version = Some(remote.branch.get_version());
                assert_eq!(resolution.get_oldest_written_version(), version, "{migrations:?}");
            }
            if index > 20 {
                // A revert of the winner shows the value that its author had.
                let reverted = remote.merge(Commit::new(remote.describe_revert(&winner).unwrap()));
                assert_equal_rows(&reverted, &remote.execute(&format_update(index - clone_count)));
            }
            commits[index % clone_count] = remote.commit(&format_update(index + clone_count));
        }
        assert_eq!(costs[90], costs[120], "{migrations:?}: {costs:?}");
    }
}

#[test]
fn winner_of_long_dispute_keeps_what_migrations_derived_from_its_older_write() {
    const COPY: &str = "ALTER TABLE issues ADD note TEXT; UPDATE issues SET note = 'n' || title";
    const SELECTION: &str =
        "INSERT INTO counters SELECT id, 0 FROM issues WHERE CAST(title AS INTEGER) % 2 = 0";
    const ADDITION: &str = "ALTER TABLE issues ADD other TEXT";
    for (clone_count, migrations) in [
        (2, &[COPY][..]),
        (3, &[COPY]),
        (2, &[SELECTION]),
        (2, &[ADDITION, COPY]),
        (2, &[COPY, ADDITION]),
    ] {
        let mut remote = Database::new(SCHEMA).execute(&format_insert(1, 1));
        let format_update = |index| format!("UPDATE issues SET title = '{index}'");
        let mut clones = vec![remote.clone(); clone_count];
        for index in 0..=60 {
            if let (0, Some(migration)) =
                (index % 6, migrations.get((index / 6usize).wrapping_sub(1)))
            {
                remote = remote.migrate(migration);
            }
            let clone = &mut clones[index % clone_count];
            overrule_remote(&mut remote, &clone.commit(&format_update(index)));
            if clone.branch.get_version() == remote.branch.get_version() {
                assert_equal_rows(&remote, &clone.execute(&format_update(index)));
            }
            *clone = remote.clone();
        }
    }
}

#[test]
fn catch_up_reads_no_history_of_rows_that_only_others_write() {
    let increment = "UPDATE counters SET hits = hits + 1; UPDATE issues SET hits = hits + 1 WHERE title <> 't1'";
    for migration in [BACKFILL, REKEY] {
        let old = Database::new(SCHEMA).execute(&format_insert(1, 2));
        let late = [old.commit("UPDATE issues SET hits = 7 WHERE id = 1")];
        let mut remote = old.migrate(migration).execute("INSERT INTO counters VALUES (1, 0)");
        let read_counts = [20, 100].map(|update_count| {
            (0..update_count).for_each(|_| remote = remote.execute(increment));
            let prepared = prepare_commit(&remote, &late[0]);
            remote = remote.execute(increment);
            let (merged, read_count) = measure_merge(&remote, &late, Some(&prepared));
            assert_equal_rows(
                &merged,
                &remote.execute("UPDATE issues SET hits = 7 WHERE title = 't1'"),
            );
            read_count
        });
        assert_eq!(read_counts[0], read_counts[1], "{migration}");
    }
}

/// Returns a database whose comments refer to `issue_count` issues.
fn create_comments(issue_count: usize) -> Database {
    let schema = format!(
        "{SCHEMA}; CREATE TABLE comments (id INTEGER PRIMARY KEY, issue INTEGER REFERENCES issues (id))"
    );
    let insert = format_insert(1, issue_count + 1);
    Database::new(&schema)
        .execute(&format!("{insert}; INSERT INTO comments SELECT id, id FROM issues WHERE id > 1"))
}

#[test]
fn catch_up_reads_no_history_of_parents_whose_cells_others_edit() {
    let old = create_comments(2);
    let late = [old.commit("UPDATE issues SET title = 'late' WHERE id = 2")];
    let mut remote = old.migrate(BACKFILL).execute("DELETE FROM issues WHERE id = 1");
    let increment = "UPDATE issues SET hits = hits + 1 WHERE id = 3";
    let read_counts = [20, 100].map(|update_count| {
        (0..update_count).for_each(|_| remote = remote.execute(increment));
        let prepared = prepare_commit(&remote, &late[0]);
        remote = remote.execute(increment);
        let (merged, read_count) = measure_merge(&remote, &late, Some(&prepared));
        assert_equal_rows(&merged, &remote.merge(late[0].clone()));
        read_count
    });
    assert_eq!(read_counts[0], read_counts[1]);
}

#[test]
fn late_edits_of_parents_cost_no_more_after_another_parent_is_deleted() {
    let old = create_comments(200);
    let late = [old.commit("UPDATE issues SET title = 'late' WHERE id > 1")];
    let [plain, after_delete] =
        ["UPDATE issues SET hits = 1", "DELETE FROM issues"].map(|statement| {
            let remote = old.migrate(BACKFILL).execute(&format!("{statement} WHERE id = 1"));
            let budget = Arc::new(WorkBudget::new(u64::MAX));
            let nodes = remote.history.get_nodes().with_budget(&budget);
            measure_merge(
                &Database { history: remote.history.with_nodes(&nodes), ..remote },
                &late,
                None,
            );
            budget.get_work()
        });
    assert!(after_delete < plain + 100, "{plain} and {after_delete}");
}

#[test]
fn catch_up_gives_the_entry_or_the_conflicts_of_a_merge_without_preparation() {
    let old = create_comments(3);
    let new = old.migrate(BACKFILL);
    let statements = [
        "UPDATE issues SET hits = hits + 1",
        "UPDATE issues SET hits = hits - 1 WHERE id = 2",
        "UPDATE issues SET title = 'other' WHERE id = 2",
        "DELETE FROM issues WHERE id = 1",
        "DELETE FROM issues WHERE id = 1; INSERT INTO issues (id, title) VALUES (1, 'reinserted')",
        "UPDATE issues SET id = 9 WHERE id = 1; INSERT INTO issues (id, title) VALUES (1, 'reused')",
        "INSERT INTO comments VALUES (9, 1)",
        "UPDATE comments SET issue = 1 WHERE id = 2",
    ];
    for (author, own, other) in itertools::iproduct!([&old, &new], statements, statements) {
        let commits = [author.commit(own)];
        let (prepared, remote) = (prepare_commit(&new, &commits[0]), new.execute(other));
        let [caught_up, expected] = [Some(&prepared), None].map(|prepared| {
            let request = MergeRequest {
                commits: &commits,
                prepared,
                checks_late_commits: true,
                ..MergeRequest::default()
            };
            match remote
                .history
                .merge(&remote.branch, &remote.build_write_index(), request)
                .unwrap()
            {
                MergeOutcome::Merged(merged) => Ok(Some(merged.entry)),
                MergeOutcome::Unchanged => Ok(None),
                MergeOutcome::Conflicted(result) => Err(result.conflicts),
            }
        });
        assert_eq!(caught_up, expected, "{own}; after {other}");
    }
}

#[test]
fn catch_up_finds_the_conflict_with_a_write_since_the_preparation() {
    for (migration, kind) in [(BACKFILL, ConflictKind::Cell), (REKEY, ConflictKind::Moved)] {
        let old = Database::new(SCHEMA).execute(&format_insert(1, 2));
        let late = [old.commit("UPDATE issues SET title = 'late' WHERE id = 1")];
        let remote = old.migrate(migration);
        let prepared = prepare_commit(&remote, &late[0]);
        let remote = remote.execute("UPDATE issues SET title = 'new' WHERE title = 't1'");
        let request =
            MergeRequest { commits: &late, prepared: Some(&prepared), ..MergeRequest::default() };
        let outcome = remote.history.merge(&remote.branch, &remote.build_write_index(), request);
        let Ok(MergeOutcome::Conflicted(result)) = outcome else { panic!("{outcome:?}") };
        assert_eq!(Vec::from_iter(result.conflicts.iter().map(|it| it.kind)), [kind]);
    }
}

const COUNTER_INSERT: &str = "INSERT INTO counters VALUES (NUMBER, 0)";
const ISSUE_INSERT: &str = "INSERT INTO issues (title) VALUES ('new NUMBER')";

/// Asserts that two late commits of `row_count` rows read as much after 60 runs of `other_write` as after 10.
/// A write of more than 20 rows is a bulk write, and a merge traces up to 200 rows.
fn assert_constant_backlog_cost(migration: &str, row_count: usize, other_write: &str) {
    let mut old = Database::new(SCHEMA);
    old.history = old.history.with_bulk_row_count(20);
    let late = [1000, 2000].map(|first_id| old.commit(&format_insert(first_id, row_count)));
    let mut remote = old.migrate(migration);
    let mut expected = old.merge(late[0].clone()).merge(late[1].clone()).migrate(migration);
    let read_counts = [10, 50].map(|write_count| {
        for _ in 0..write_count {
            let sql = other_write.replace("NUMBER", &remote.branch.get_tip().index.to_string());
            (remote, expected) = (remote.execute(&sql), expected.execute(&sql));
        }
        let (merged, read_count) = measure_merge(&remote, &late, None);
        assert_equal_rows(&merged, &expected);
        read_count
    });
    assert_eq!(read_counts[0], read_counts[1], "{row_count} rows read other writes: {migration}");
}

#[test]
fn long_backlog_reads_no_writes_to_other_rows() {
    for row_count in [15, 25] {
        assert_constant_backlog_cost(BACKFILL, row_count, COUNTER_INSERT);
        assert_constant_backlog_cost(REKEY, row_count, ISSUE_INSERT);
    }
    assert_constant_backlog_cost(BACKFILL, 150, COUNTER_INSERT);
    assert_constant_backlog_cost(REKEY, 150, COUNTER_INSERT);
}

/// An open bug. See `journal/bugs/fixed/late-backlog-reads-all-writes.md`.
#[test]
#[should_panic(expected = "150 rows read other writes")]
fn backlog_that_is_too_long_to_trace_reads_no_writes_to_other_rows_of_its_table() {
    assert_constant_backlog_cost(REKEY, 150, ISSUE_INSERT);
}

#[test]
fn late_rows_share_the_query_that_traces_them() {
    let migration = "
        CREATE TABLE newest (id INTEGER PRIMARY KEY, title TEXT);
        INSERT INTO newest SELECT id, title FROM issues
        WHERE (title, id) IN (SELECT title, max(id) FROM issues GROUP BY title)";
    let (mut old, row_count) = (Database::new(SCHEMA), 1000);
    old.history = old.history.with_bulk_row_count(200);
    let late = old.commit(&format_insert(1, row_count));
    let (mut remote, budget) = (old.migrate(migration), Arc::new(WorkBudget::new(u64::MAX)));
    remote.history = remote.history.with_nodes(&remote.history.get_nodes().with_budget(&budget));
    let (merged, _) = measure_merge(&remote, std::slice::from_ref(&late), None);
    let work = budget.get_work();
    assert_equal_rows(&merged, &old.merge(late).migrate(migration));
    // A query for each row would read the whole table `row_count` times.
    assert!(work < (row_count * row_count / 2) as u64, "{work} units of work");
}

#[test]
fn preloaded_push_reads_no_row_or_index_entry_in_its_merge() {
    /// The work of reading one chunk from the store.
    const READ_WORK: u64 = 24;
    let schema = format!("{SCHEMA}; CREATE INDEX issues_by_title ON issues (title)");
    let remote = Database::new(&schema).execute(&format_insert(1, 3000));
    let commits = vec![remote.commit("UPDATE issues SET title = 't2500a' WHERE id = 1000")];
    let (pushes, index) = ([Push { commits, ..Push::default() }], remote.build_write_index());
    let nodes = remote.history.get_nodes();
    let branch = nodes.get_object(&nodes.put_object(&remote.branch, &[]).unwrap()).unwrap();
    let [cold_work, preloaded_work] = [false, true].map(|is_preloaded| {
        let (nodes, budget) = (nodes.with_empty_cache(), Arc::new(WorkBudget::new(u64::MAX)));
        if is_preloaded {
            remote.history.with_nodes(&nodes).preload_push(&branch, &pushes[0]);
        }
        let history = remote.history.with_nodes(&nodes.with_budget(&budget));
        assert_eq!(history.merge_pushes(&branch, &index, &pushes, None, 0).entries.len(), 1);
        budget.get_work()
    });
    // Two roots, the leaf of the row, and the leaves of its old and new index entries.
    assert_eq!(cold_work - preloaded_work, 5 * READ_WORK);
}
