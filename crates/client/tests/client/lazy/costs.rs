//! The requests and the bytes of a lazy clone's operations.

use anabranch_client::{ConflictPolicy, ErrorCode, MigrationSource, Side};
use anabranch_server::testing::TestCluster;

use super::{MIGRATIONS, create_lazy_clone, format_rows, remove_cache, start_remote};
use crate::support::{Remote, SWITCH, TestClone, assert_converged, assert_fails};

/// The commits before the clone is created.
const HISTORY_COMMIT_COUNT: usize = 2000;

/// The requests of an operation, and the bytes of their replies.
#[derive(Clone, Copy, Debug)]
struct Cost {
    request_count: u64,
    byte_count: u64,
}

fn read_total_cost(clone: &TestClone) -> Cost {
    let client = clone.get_remote_client(None).unwrap();
    Cost { request_count: client.get_request_count(), byte_count: client.get_bytes_received() }
}

/// Returns the cost of `operation` in a new process.
fn measure_cost(remote: &Remote, name: &str, operation: impl FnOnce(&TestClone)) -> Cost {
    let clone = remote.open_clone(name, remote.get_options());
    operation(&clone);
    read_total_cost(&clone)
}

/// Pushes `commit_count` commits, 10 in each entry, that change scattered rows with odd keys.
fn add_backlog(writer: &TestClone, commit_count: usize, row_count: usize) {
    let start = writer.get_status_without_root().unwrap().commit_count as usize;
    for number in start..start + commit_count {
        let id = (number * 7919 % row_count) | 1;
        writer.commit_sql(&format!(
            "UPDATE issues SET title = 'backlog {number}' WHERE id = {id};
             UPDATE comments SET text = 'backlog {number}' WHERE id = {id}"
        ));
        if number % 10 == 0 {
            writer.push(Default::default()).unwrap();
        }
    }
    writer.sync();
}

fn measure_operations(row_count: usize, backlog: usize) -> Vec<(&'static str, Cost)> {
    let remote = start_remote(row_count);
    let writer = remote.open_clone("founder", remote.get_options());
    let format_id = |number: usize| row_count / 20 * number;
    add_backlog(&writer, HISTORY_COMMIT_COUNT, row_count);
    let mut costs = vec![("clone", read_total_cost(&create_lazy_clone(&remote, "agent")))];
    let mut measure = |name, operation: &dyn Fn(&TestClone)| {
        costs.push((name, measure_cost(&remote, "agent", operation)));
    };
    measure("claim", &|clone| {
        let id = format_id(1);
        clone
            .claim(&format!(
                "UPDATE issues SET assignee = 'agent' WHERE id = {id} AND assignee IS NULL"
            ))
            .unwrap();
    });
    let update_title = |number, title: &str| {
        format!("UPDATE issues SET title = '{title}' WHERE id = {}", format_id(number))
    };
    measure("commit", &|clone| _ = clone.commit_sql(&update_title(2, "synced")));
    // A root comes with the last leaf of the log, whose length varies from one entry to a full leaf.
    measure("eight syncs", &|clone| {
        for _ in 0..8 {
            add_backlog(&writer, backlog, row_count);
            assert_eq!(clone.sync().pulled_commit_count, backlog as u64);
        }
    });

    let agent = remote.open_clone("agent", remote.get_options());
    agent.run_sql(&update_title(3, "uncommitted"));
    add_backlog(&writer, backlog, row_count);
    measure("sync with uncommitted changes", &|clone| drop(clone.sync()));

    agent.commit_sql(&update_title(4, "ours"));
    writer.commit_sql(&update_title(4, "theirs"));
    add_backlog(&writer, backlog, row_count);
    measure("conflict", &|clone| {
        assert_fails(clone.try_sync(), ErrorCode::Conflict);
        assert_eq!(clone.resolve(Side::Ours, None, &[]).unwrap().remaining_count, 0);
        clone.repository.sync(None, ConflictPolicy::Stop).unwrap();
    });

    for number in 5..15 {
        let id = format_id(number);
        agent.commit_sql(&format!(
            "UPDATE events SET kind = 'late' WHERE id = 'e{id}';
             INSERT INTO comments VALUES ({}, 'late', {id})",
            row_count + number
        ));
    }
    add_backlog(&writer, backlog, row_count);
    writer.migrate_to(3);
    writer.push(SWITCH).unwrap();
    measure("upgrade", &|clone| {
        assert_eq!(clone.migrate_from_remote().applied.len(), 2);
        assert_eq!(clone.sync().acknowledged_commits.len(), 10);
    });
    writer.sync();
    assert_eq!(agent.get_root(), writer.get_root());
    let sql = format!("SELECT title FROM issues WHERE id IN ({}, {})", format_id(3), format_id(4));
    assert_eq!(agent.query(&sql), "uncommitted, ours");
    assert_eq!(
        agent.query(&format!("SELECT comment_count FROM issues WHERE id = {}", format_id(5))),
        "2"
    );
    costs
}

/// The operations whose bytes are expected to grow more than 1.5 times, which misses the goal. See
/// `journal/decisions/lazy-clone-costs.md`.
const EXPECTED_FAILURES: [&str; 3] = ["commit", "conflict", "upgrade"];

#[test]
fn costs_stay_level_while_the_table_and_the_backlog_grow_a_hundredfold() {
    // The most requests and bytes at either size.
    let limits = [
        ("clone", 3, 8_000),
        ("claim", 2, 8_000),
        ("commit", 1, 6_000),
        ("eight syncs", 8, 40_000),
        ("sync with uncommitted changes", 4, 20_000),
        ("conflict", 9, 48_000),
        ("upgrade", 15, 600_000),
    ];
    let costs = std::iter::zip(measure_operations(6000, 20), measure_operations(600_000, 2000));
    let mut failures = Vec::new();
    for (((name, small), (_, large)), limit) in costs.zip(limits) {
        let (expected_name, max_request_count, max_byte_count) = limit;
        println!("{name}: {small:?} {large:?}");
        assert_eq!(name, expected_name);
        assert!(small.request_count.max(large.request_count) <= max_request_count, "{name}");
        assert!(small.byte_count.max(large.byte_count) <= max_byte_count, "{name}");
        assert!(large.request_count * 2 <= small.request_count * 3, "{name}");
        if large.byte_count * 2 > small.byte_count * 3 {
            failures.push(name);
        }
    }
    assert_eq!(failures, EXPECTED_FAILURES);
}

#[test]
fn reads_fetch_many_nodes_in_each_request() {
    let remote = start_remote(30_000);
    let (clone, full) = (create_lazy_clone(&remote, "agent"), remote.create_clone("full"));
    let keys = Vec::from_iter((1..100).map(|number| (number * 300).to_string())).join(", ");
    for (sql, max_request_count, max_byte_count) in [
        ("SELECT title FROM issues WHERE id = 777", 1, 16_000),
        ("SELECT title FROM issues WHERE slug = 'slug-777'", 2, 32_000),
        ("SELECT title FROM issues WHERE status = 'open' ORDER BY priority LIMIT 1", 2, 64_000),
        (
            "SELECT title FROM issues WHERE status = 'open' ORDER BY priority DESC LIMIT 50",
            4,
            400_000,
        ),
        (&format!("SELECT title FROM issues WHERE id IN ({keys})"), 4, 400_000),
        ("SELECT sum(length(body)) FROM issues", 16, 4_000_000),
        (
            "SELECT max(length(text)), min(id) FROM (SELECT * FROM comments ORDER BY id DESC LIMIT 20000)",
            8,
            1_000_000,
        ),
    ] {
        remove_cache(&clone);
        let cost = measure_cost(&remote, "agent", |it| assert_eq!(it.query(sql), full.query(sql)));
        println!("{sql:.80}: {cost:?}");
        assert!(
            cost.request_count <= max_request_count && cost.byte_count <= max_byte_count,
            "{sql}: {cost:?}"
        );
        assert_eq!(measure_cost(&remote, "agent", |it| drop(it.query(sql))).request_count, 0);
    }
}

#[test]
fn diff_fetches_each_level_of_many_differences_in_one_request() {
    let remote = start_remote(30_000);
    let writer = remote.open_clone("founder", remote.get_options());
    create_lazy_clone(&remote, "agent");
    writer.commit_sql("UPDATE issues SET title = 'changed' WHERE id % 100 = 1");
    writer.sync();
    let cost = measure_cost(&remote, "agent", |clone| {
        let differences = clone.read_diff(Some("HEAD"), Some("origin/main"), None).unwrap();
        assert_eq!(differences.map(Result::unwrap).count(), 300);
    });
    assert!(cost.request_count <= 25 && cost.byte_count <= 800_000, "{cost:?}");
}

#[test]
fn clone_with_a_long_backlog_resolves_its_conflict_before_it_migrates() {
    let remote = start_remote(6000);
    let writer = remote.open_clone("founder", remote.get_options());
    let clones = ["manual", "unattended"].map(|name| create_lazy_clone(&remote, name));
    for (clone, id) in clones.iter().zip([2, 4]) {
        clone.commit_sql(&format!("UPDATE issues SET title = 'ours' WHERE id = {id}"));
    }
    writer.commit_sql("UPDATE issues SET title = 'theirs' WHERE id IN (2, 4)");
    add_backlog(&writer, 400, 6000);
    writer.migrate_to(3);
    writer.push(SWITCH).unwrap();

    let [manual, unattended] = &clones;
    for source in [MigrationSource::Remote, MigrationSource::Files(&remote.migrations)] {
        let error = manual.migrate(source, None).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Limit, "{error}");
        assert!(error.get_hint().unwrap().contains("anabranch pull"));
        assert_eq!(manual.get_status().unwrap().migrating_to, None);
    }
    assert_fails(manual.migrate_and_sync(None, ConflictPolicy::Stop), ErrorCode::Conflict);
    manual.resolve(Side::Theirs, None, &[]).unwrap();
    manual.migrate_to(3);
    let (_, report) =
        unattended.migrate_and_sync(None, ConflictPolicy::Choose(Side::Ours)).unwrap();
    assert_eq!(report.resolved_conflict_count, 1);
    assert!(clones.iter().all(|clone| read_total_cost(clone).request_count < 200));
    assert_converged(&remote, &[manual, unattended, &writer]);
    assert_eq!(writer.query("SELECT title FROM issues WHERE id IN (2, 4)"), "theirs, ours");
}

#[test]
fn first_push_goes_to_the_leader_whichever_node_has_served_the_clone() {
    let remote = Remote::start_on(TestCluster::start(3), &MIGRATIONS, &format_rows(100));
    for id in 1..=12 {
        let name = format!("agent-{id}");
        let clone = create_lazy_clone(&remote, &name);
        clone.commit_sql(&format!("UPDATE issues SET title = 'edited' WHERE id = {id}"));
        assert_eq!(measure_cost(&remote, &name, |clone| drop(clone.sync())).request_count, 1);
    }
}
