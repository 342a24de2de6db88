//! Mutated migrations and records give errors, never panics.

use anabranch_base::{ErrorCode, Record};
use anabranch_migrate::MigrationRun;
use anabranch_sql::tokenize;
use anabranch_tree::{Edit, Tree};
use rand::prelude::*;

use crate::fixture::{TRACKER_SCHEMA, create_tracker};
use crate::propagation::{DATA_STATEMENTS, OTHER_STATEMENTS};

#[test]
fn mutated_statements_compile_and_run_or_fail_cleanly() {
    let schema = TRACKER_SCHEMA.replace("TABLE ", "TABLE new_");
    let statements: Vec<&str> = [DATA_STATEMENTS, OTHER_STATEMENTS]
        .concat()
        .into_iter()
        .chain(schema.split_inclusive(';'))
        .collect();
    let statements: Vec<Vec<&str>> = statements
        .iter()
        .map(|sql| tokenize(sql).unwrap().iter().map(|token| token.text).collect())
        .collect();
    let (vocabulary, database, random) =
        (statements.concat(), create_tracker(), &mut StdRng::seed_from_u64(1));
    let mut success_count = 0;
    for _ in 0..12_000 {
        let mut tokens = statements.choose(random).unwrap().clone();
        for _ in 0..random.random_range(1..3).min(tokens.len()) {
            let (index, other) =
                (random.random_range(0..tokens.len()), random.random_range(0..tokens.len()));
            match random.random_range(0..5) {
                0 => drop(tokens.remove(index)),
                1 => tokens.insert(index, vocabulary.choose(random).unwrap()),
                2 => tokens[index] = vocabulary.choose(random).unwrap(),
                3 => tokens[index] = tokens[other],
                _ => tokens.swap(index, other),
            }
        }
        let sql = tokens.join(" ");
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            database.try_migrate(&sql).map(|migration| migration.get_output())
        })) {
            Ok(Ok(_)) => success_count += 1,
            Ok(Err(error)) => assert!(
                [ErrorCode::Sql, ErrorCode::Constraint, ErrorCode::Nondeterministic]
                    .contains(&error.get_code()),
                "{sql}: {error}"
            ),
            Err(_) => panic!("{sql}"),
        }
    }
    assert!(success_count > 200, "{success_count}");
}

#[test]
fn deep_and_exponential_statements_are_refused() {
    let doubling: String = (1..40)
        .map(|level| format!(", t{level} AS (SELECT 1 FROM t{0}, t{0} AS other)", level - 1))
        .collect();
    for sql in [
        format!("UPDATE issues SET priority = {}1{}", "(".repeat(100_000), ")".repeat(100_000)),
        format!("UPDATE issues SET priority = 1{}", " + 1".repeat(100_000)),
        format!("UPDATE issues SET priority = 1{}", " + 1".repeat(1000)),
        format!(
            "WITH t0 AS (SELECT 1 FROM issues){doubling} INSERT INTO notes SELECT count(*) FROM t39"
        ),
    ] {
        create_tracker().get_compile_error(&sql);
    }
}

#[test]
fn statements_at_the_depth_limits_compile() {
    let subqueries = format!("{}990{}", "(SELECT ".repeat(40), ")".repeat(40));
    for expression in [format!("0{}", " + 1".repeat(990)), subqueries] {
        let migration =
            create_tracker().migrate(&format!("UPDATE issues SET priority = {expression}"));
        assert_eq!(migration.query("SELECT DISTINCT priority FROM issues"), "990");
    }
    let query = format!("{}issues{}", "(SELECT id FROM ".repeat(190), ")".repeat(190));
    let migration = create_tracker().migrate(&format!("INSERT INTO notes SELECT id FROM {query}"));
    assert_eq!(migration.query("SELECT * FROM notes"), "a; b; c");
}

#[test]
fn damaged_runs_and_lineage_entries_do_not_panic() {
    let migration =
        create_tracker().migrate("ALTER TABLE events REKEY id FROM (kind) ON DUPLICATE COLLAPSE");
    let (record, nodes) = (migration.run.to_record(), &migration.input.nodes);
    assert_eq!(MigrationRun::from_record(&record).unwrap(), migration.run);
    let target = migration.find_targets(&migration.input.get_row_id("events", &["1"])).remove(0);
    let random = &mut StdRng::seed_from_u64(2);
    for _ in 0..2000 {
        let mut damaged = record.clone();
        *damaged.choose_mut(random).unwrap() = random.random();
        drop(MigrationRun::from_record(&damaged));

        let [suffix, value] = [(); 2].map(|()| {
            Vec::from_iter((0..random.random_range(0..6)).map(|_| random.random::<u8>() & 0x83))
        });
        let tree = Tree::default()
            .apply(nodes, &[Edit::put([&target.key[..], &suffix].concat(), value)])
            .unwrap();
        drop(migration.plan.lineage_map().get_sources(nodes, &[(0, tree)].into(), &target));
    }
}
